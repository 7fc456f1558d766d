//! One session of a flow of blocks, on the thread that asked for the pass: it dials, reads the answers,
//! pings, asks for digests, and at the end for the flush.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_core::timeout::{IdleTimer, TICK};
use decant_protocol::StreamId;
use decant_protocol::blocks::backlog::{Backlog, Piece};
use decant_protocol::blocks::{Failure, Pong, ToReader, ToWriter};
use decant_protocol::cast::narrow;
use decant_protocol::frame::{HEADER_BYTES, Kind, Malformed};
use decant_protocol::handshake::{Lane, Refusal};
use decant_protocol::message;
use decant_threads::Reserved;
use decant_vmm::blocks::FlowError;

use super::flow::BlockFlow;
use super::worker::Workers;
use crate::Error;
use crate::net::{self, Connection, Poller, Sender};
use crate::source::connections::socket_queues;
use crate::source::session::{MESSAGES_PER_TURN, QUEUE_READINGS};

/// A session is replaced if a ping goes unanswered for this long, or if an answer is due, and neither do
/// bytes move nor is the destination in a call to a disk.
const STUCK: Duration = Duration::from_secs(5);

/// A pass fails if sessions break for this long with nothing settled.
const GIVE_UP: Duration = Duration::from_secs(30);

/// It also fails if a call to either host's disk takes this long. A flush can take minutes.
const HUNG_DISK: Duration = Duration::from_secs(600);

/// A copy ahead waits this long after its destination last had a move's frame.
const YIELD: Duration = Duration::from_millis(100);

/// A session has a stream for so many blocks, so that a short pass costs few handshakes.
const BLOCKS_FOR_A_STREAM: u64 = 64;

/// The poller's token for the control connection. A stream's is its index.
const CONTROL: u32 = u32::MAX;

/// Why a session ended before its flush.
pub enum Ended {
    /// Another may do better.
    Broken(String),
    ForGood(FlowError),
}

/// The timers that outlast a session.
pub struct Timers {
    /// Since the first break after which nothing has been settled.
    failing_since: Option<Instant>,
}

struct Session<'a> {
    flow: &'a BlockFlow,
    workers: Arc<Workers>,
    control: Connection,
    timers: &'a mut Timers,
    /// Since the last pong, since the last sign that an answer is on its way, and since a disk last
    /// answered.
    unheard: IdleTimer,
    stuck: IdleTimer,
    unanswered: IdleTimer,
    /// When the ping went that has yet to be answered.
    pinged_at: Option<Instant>,
    next_ping: Instant,
    next_reading: Instant,
    yields_until: Instant,
    /// The bytes that TCP had delivered on the streams when that was last read, and when it is next.
    delivered: (u64, Instant),
    /// As last read.
    done_bytes: u64,
    has_unread: bool,
    is_flushing: bool,
}

impl Timers {
    pub fn new() -> Self {
        Self { failing_since: None }
    }

    /// Call this at each break.
    pub fn has_given_up(&mut self) -> bool {
        self.failing_since.get_or_insert_with(Instant::now).elapsed() >= GIVE_UP
    }
}

impl From<net::Error> for Ended {
    fn from(error: net::Error) -> Self {
        Self::Broken(error.to_string())
    }
}

impl From<Error> for Ended {
    fn from(error: Error) -> Self {
        match error {
            Error::Connection(error) => error.into(),
            Error::Refused(Refusal::Session) => Self::Broken(error.to_string()),
            Error::Refused(refusal) => Self::ForGood(FlowError::Refused(refusal.to_string())),
            _ => Self::ForGood(FlowError::Host(error.to_string())),
        }
    }
}

/// Sends `pieces` and has them flushed. After an error they are what is left.
pub fn run(
    flow: &Arc<BlockFlow>,
    number: u64,
    pieces: &mut Vec<Piece>,
    timers: &mut Timers,
) -> Result<(), Ended> {
    if flow.is_cancelled() {
        return Err(Ended::ForGood(FlowError::Cancelled));
    }
    let thread = Reserved::new("worker").map_err(Error::from)?;
    let blocks: u64 = pieces.iter().map(|piece| piece.blocks.end - piece.blocks.start).sum();
    let streams = (1 + blocks / BLOCKS_FOR_A_STREAM).min(flow.route.streams.into());
    let (control, senders, features) = dial(flow, number, narrow(streams))?;
    let poller = Poller::new().map_err(net::Error::from)?;
    control.sender.watch(&poller, CONTROL, true)?;
    (0..).zip(&senders).try_for_each(|(token, sender)| sender.watch(&poller, token, true))?;

    let backlog = Backlog::new(std::mem::take(pieces));
    let workers = Arc::new(Workers::new(flow.clone(), backlog, poller, senders, &features));
    flow.link.on_session_opened();
    let job = workers.clone();
    // Nobody waits for this thread, since a read may hang. A worker of a session that is over can only
    // write to a closed socket.
    thread.run(move || job.seat.run(job.clone()));

    let (now, done_bytes) = (Instant::now(), flow.progress.lock().done_bytes);
    let mut session = Session {
        flow,
        workers,
        control,
        timers,
        unheard: IdleTimer::new(now),
        stuck: IdleTimer::new(now),
        unanswered: IdleTimer::new(now),
        pinged_at: None,
        next_ping: now,
        next_reading: now,
        yields_until: now,
        delivered: (0, now),
        done_bytes,
        has_unread: true,
        is_flushing: false,
    };
    let outcome = session.serve();
    *pieces = session.stop();
    outcome
}

/// Dials the control connection and the streams all at once. It makes do with the streams that join.
fn dial(
    flow: &BlockFlow,
    number: u64,
    streams: u32,
) -> Result<(Connection, Vec<Sender>, BTreeSet<String>), Error> {
    std::thread::scope(|scope| {
        let dials = Vec::from_iter((0..streams).map(|id| {
            let dial = move || flow.dial(number, Lane::Bulk(StreamId(id)));
            decant_threads::spawn_scoped(scope, "dial", dial)
        }));
        let (control, features) = flow.dial(number, Lane::Control)?;
        let dialled = dials.into_iter().map(|dial| dial?.join().expect("a dial does not panic"));
        let (joined, failed): (Vec<_>, Vec<_>) = dialled.partition(Result::is_ok);
        let tried = if joined.is_empty() { failed } else { joined };
        let senders = tried.into_iter().map(|stream| Ok::<_, Error>(stream?.0.sender));
        Ok((control, senders.collect::<Result<_, _>>()?, features))
    })
}

impl Session<'_> {
    fn serve(&mut self) -> Result<(), Ended> {
        loop {
            if self.flow.is_cancelled() {
                return Err(Ended::ForGood(FlowError::Cancelled));
            }
            if self.read_answers()? {
                return Ok(());
            }
            let now = Instant::now();
            self.ping(now);
            self.advance(now)?;
            if now >= self.next_reading {
                self.next_reading = now + QUEUE_READINGS;
                self.flow.follow_limit();
                self.read_socket_queues();
                self.check_timers(now)?;
            }
            self.poll()?;
        }
    }

    /// Closes every connection, and gives what is not settled.
    fn stop(self) -> Vec<Piece> {
        let mut state = self.workers.state.lock();
        state.is_stopped = true;
        let rest = state.backlog.rest();
        drop(state);
        self.workers.seat.rouse();
        self.workers.senders.iter().chain([&self.control.sender]).for_each(Sender::close);
        self.flow.link.on_session_closed();
        rest
    }

    fn poll(&mut self) -> Result<(), Ended> {
        let workers = &*self.workers;
        let timeout = if self.has_unread { Duration::ZERO } else { QUEUE_READINGS };
        for event in workers.poller.wait(timeout) {
            let Some(sender) = workers.senders.get(event.token as usize) else {
                self.has_unread |= event.is_readable;
                self.control.sender.flush();
                continue;
            };
            // Nothing comes on a stream but its end.
            if event.is_readable && sender.is_closed() {
                return Err(Ended::Broken("a stream was closed".into()));
            }
            if event.is_writable && sender.flush() {
                workers.state.lock().streams[event.token as usize].has_room = true;
                if workers.compression.is_compressing() {
                    workers.wake_another();
                }
            }
        }
        Ok(())
    }

    /// Returns whether the flush has been answered.
    fn read_answers(&mut self) -> Result<bool, Ended> {
        for _ in 0..if self.has_unread { MESSAGES_PER_TURN } else { 0 } {
            let body = match self.control.receiver.frame(&[Kind::Message]) {
                Err(error) if error.would_block() => {
                    self.has_unread = false;
                    break;
                }
                frame => frame?.1,
            };
            let answer = message::decode(body).map_err(net::Error::from)?;
            if !matches!(answer, ToReader::Pong(_)) {
                self.flow.count_wire_bytes(HEADER_BYTES + body.len());
            }
            match answer {
                ToReader::Flushed if self.is_flushing => return Ok(true),
                ToReader::Failed(Failure { is_full, text }) => {
                    let error = if is_full { FlowError::Full } else { FlowError::Write };
                    return Err(Ended::ForGood(error(text)));
                }
                answer => self.on_answer(answer).map_err(net::Error::from)?,
            }
        }
        Ok(false)
    }

    fn on_answer(&mut self, answer: ToReader) -> Result<(), Malformed> {
        match answer {
            ToReader::Pong(pong) => return self.on_pong(pong),
            ToReader::Digests(id, digests) => {
                self.workers.state.lock().backlog.on_digests(id, &digests)?;
            }
            ToReader::Written(id) => {
                let mut state = self.workers.state.lock();
                let (batch, sent) = state.backlog.on_written(id)?;
                state.streams[sent.stream].bytes_in_flight -= sent.bytes;
                drop(state);
                self.flow.on_acknowledged(sent.bytes);
                self.flow.count_settled(&batch, sent.matched);
                self.timers.failing_since = None;
            }
            _ => return Err(Malformed::Invalid("it answers a flush that was not asked for")),
        }
        self.stuck.on_progress();
        self.unanswered.on_progress();
        Ok(())
    }

    fn on_pong(&mut self, pong: Pong) -> Result<(), Malformed> {
        let (link, now) = (&self.flow.link, Instant::now());
        let pinged_at = self.pinged_at.take().ok_or(Malformed::Invalid("it answers no ping"))?;
        link.on_pong(now - pinged_at, pong.advice, pong.grant, true);
        self.next_ping = pinged_at + link.ping_interval();
        self.unheard.on_progress();
        if pong.is_busy {
            self.stuck.on_progress();
        }
        let done_bytes = self.flow.progress.lock().done_bytes;
        self.workers.request_size.on_look(pong.is_busy || self.workers.is_reading(), done_bytes);
        if pong.has_moves && self.flow.route.is_background {
            self.yields_until = now + YIELD;
        }
        if let Some(hundredths) = pong.idle_cores {
            self.workers.compression.on_idle_cores_there(f64::from(hundredths) / 100.0);
        }
        Ok(())
    }

    fn ping(&mut self, now: Instant) {
        if self.pinged_at.is_none() && now >= self.next_ping {
            let BlockFlow { link, route, .. } = self.flow;
            let (demand, claim) = (link.poll_demand(), link.poll_claim(0));
            let ping = ToWriter::Ping { demand, claim, is_background: route.is_background };
            self.control.sender.tell(&ping);
            self.pinged_at = Some(now);
        }
    }

    /// Asks for digests and for the flush when they are due, and sees that a worker is awake if one has work.
    fn advance(&mut self, now: Instant) -> Result<(), Ended> {
        let workers = &*self.workers;
        let mut state = workers.state.lock();
        if let Some(error) = state.read_error.take() {
            return Err(Ended::ForGood(FlowError::Read(error.to_string())));
        }
        state.is_yielding = now < self.yields_until;
        let asks = Vec::from_iter(std::iter::from_fn(|| state.backlog.ask(workers.batch_blocks())));
        let has_work = state.has_task() && state.backpressure(1).free > 0;
        let is_settled = state.backlog.is_empty();
        drop(state);
        for (id, batch) in asks {
            let sender = &workers.senders[id.0 as usize % workers.senders.len()];
            sender.tell(&ToWriter::Hash(id, batch.origin, batch.spans));
        }
        if has_work {
            workers.seat.wake_if_asleep();
        }
        if is_settled && !std::mem::replace(&mut self.is_flushing, true) {
            workers.senders[0].tell(&ToWriter::Flush);
        }
        Ok(())
    }

    /// Tells the link what the sockets hold, and works out what the destination holds.
    fn read_socket_queues(&self) {
        let (workers, link) = (&*self.workers, &self.flow.link);
        let state = workers.state.lock();
        let in_flight: usize = state.streams.iter().map(|stream| stream.bytes_in_flight).sum();
        let are_full = state.has_task() && state.backpressure(1).is_full();
        drop(state);
        let queues = socket_queues(&workers.senders);
        link.on_socket_queues(queues);
        // Even a destination that keeps up holds a frame for each stream.
        let of_each = workers.senders.len() * workers.frame_bytes();
        let queued = in_flight.saturating_sub(queues.unacknowledged + of_each);
        workers.compression.set_destination_queue(link.time_for(queued));
        // A slow disk there fills the sockets too. That must not keep others off an idle link, nor pass for
        // the path's rate.
        link.set_sockets_full(are_full && queued < of_each);
        let progress = *self.flow.progress.lock();
        link.set_remaining(progress.total_bytes.saturating_sub(progress.done_bytes));
    }

    fn check_timers(&mut self, now: Instant) -> Result<(), Ended> {
        let awaits_answer = self.is_flushing || self.workers.state.lock().backlog.awaits_answer();
        if !awaits_answer {
            self.stuck.on_progress();
        }
        if !(awaits_answer || self.workers.is_reading()) {
            self.unanswered.on_progress();
        }
        // A batch that the copy has already is settled with no acknowledgement.
        let done_bytes = self.flow.progress.lock().done_bytes;
        if std::mem::replace(&mut self.done_bytes, done_bytes) != done_bytes {
            self.unanswered.on_progress();
            self.timers.failing_since = None;
        }
        if self.stuck.idle() > TICK && now >= self.delivered.1 {
            let delivered = self.workers.senders.iter().map(|it| it.traffic().delivered).sum();
            if std::mem::replace(&mut self.delivered, (delivered, now + TICK)).0 != delivered {
                self.stuck.on_progress();
            }
        }
        for timer in [&mut self.unheard, &mut self.stuck, &mut self.unanswered] {
            timer.on_tick(now);
        }
        match () {
            () if self.unheard.idle() > STUCK => Err(Ended::Broken("it has gone silent".into())),
            () if self.stuck.idle() > STUCK => Err(Ended::Broken("a stream is stuck".into())),
            () if self.unanswered.idle() > HUNG_DISK => {
                let error = if awaits_answer { FlowError::Write } else { FlowError::Read };
                Err(Ended::ForGood(error(format!("it has not answered for {HUNG_DISK:?}"))))
            }
            () => Ok(()),
        }
    }
}
