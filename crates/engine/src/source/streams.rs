//! One session's bulk streams: sharing the work among them, and replacing those that fail.
//!
//! One dispatcher waits for room on the link, and gives each batch to the stream with the fewest in
//! flight, so a slow stream gets few. Each stream's own thread reads, compresses and encrypts.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use decant_protocol::backlog::Batch;
use decant_protocol::compression::Codec;
use decant_protocol::frame::{Header, Kind};
use decant_protocol::message::ToDestination;
use decant_protocol::pages::Builder;
use decant_protocol::{BatchId, StreamId};
use parking_lot::Mutex;

use super::outbox::{Outbox, Work};
use super::session::{Dialer, REDIAL};
use super::watchdog::Watchdog;
use crate::Error;
use crate::link::Permit;
use crate::net::{self, Sender};
use crate::silence::TICK;

/// Failures to replace a stream after which the whole session is given up.
const REDIALS: u32 = 3;

/// One bulk connection, as its own thread has it.
pub struct Stream {
    id: StreamId,
    sender: Sender,
    jobs: Receiver<Job>,
    may_compress: bool,
    builder: Builder,
    codec: Codec,
}

enum Job {
    Send(BatchId, Batch),
    /// Give verdicts until there are none left to give.
    Scan,
}

pub struct Streams<'a> {
    dialer: &'a Dialer,
    outbox: &'a Outbox,
    control: Sender,
    state: Mutex<State>,
}

struct State {
    closed: bool,
    live: BTreeMap<StreamId, Live>,
    in_flight: BTreeMap<BatchId, (StreamId, Permit)>,
    watchdog: Watchdog,
}

/// One bulk connection, as the others have it. Dropping this stops its thread.
struct Live {
    sender: Sender,
    jobs: crossbeam_channel::Sender<Job>,
    in_flight: usize,
    last_batch: BatchId,
    /// It was slow, so until then it gets work only if all the others are slow too.
    resting_until: Instant,
    /// When it last had a batch acknowledged, or nothing in flight.
    moved_at: Instant,
}

impl Live {
    fn load(&self, now: Instant) -> (bool, usize) {
        // One that is stuck earns no rest, and must not pass for the only quick one.
        let is_stuck = self.in_flight > 0 && now > self.moved_at + TICK;
        (is_stuck || now < self.resting_until, self.in_flight)
    }
}

impl Drop for Live {
    fn drop(&mut self) {
        self.sender.close();
    }
}

impl<'a> Streams<'a> {
    pub fn new(dialer: &'a Dialer, outbox: &'a Outbox, control: Sender) -> Self {
        let state = State {
            closed: false,
            live: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            watchdog: Watchdog::new(),
        };
        Self { dialer, outbox, control, state: state.into() }
    }

    /// Opens as many streams as were asked for, side by side.
    pub fn dial_all(&self) -> Result<Vec<Stream>, Error> {
        let count = self.dialer.this.attempt().goals.streams;
        thread::scope(|scope| {
            let dials: Vec<_> = (0..count).map(|_| scope.spawn(|| self.dial())).collect();
            dials.into_iter().map(|dial| dial.join().expect("dialling panicked")).collect()
        })
    }

    fn dial(&self) -> Result<Stream, Error> {
        let (id, sender, may_compress) = self.dialer.dial_stream()?;
        let (give, jobs) = crossbeam_channel::unbounded();
        let live = Live {
            sender: sender.clone(),
            jobs: give,
            in_flight: 0,
            last_batch: BatchId::default(),
            resting_until: Instant::now(),
            moved_at: Instant::now(),
        };
        let mut state = self.state.lock();
        if !state.closed {
            state.live.insert(id, live);
        }
        Ok(Stream {
            id,
            sender,
            jobs,
            may_compress,
            builder: Builder::default(),
            codec: Codec::default(),
        })
    }

    /// Hands out work for as long as the session lasts.
    pub fn dispatch(&self) {
        // By default a sleep may run 50 µs over, which is most of the gap between two paced frames.
        _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1000));
        let flow = &self.dialer.flow;
        while !self.is_over() {
            let work = self.outbox.work(flow.frame_bytes(), Duration::ZERO).or_else(|| {
                flow.rest();
                self.outbox.work(flow.frame_bytes(), TICK)
            });
            match work {
                Some(Work::Send(bytes)) => {
                    flow.admit(bytes, TICK).into_iter().for_each(|it| self.launch(it))
                }
                Some(Work::Scan) => self.start_scan(),
                None => {}
            }
        }
        flow.rest();
    }

    fn launch(&self, permit: Permit) {
        let mut state = self.state.lock();
        let now = Instant::now();
        let idlest = state.live.iter().min_by_key(|(_, live)| (live.load(now), live.last_batch));
        let Some((&stream, live)) = idlest else {
            drop((state, permit));
            return thread::sleep(TICK);
        };
        if let Some((id, batch)) = self.outbox.launch(stream) {
            _ = live.jobs.send(Job::Send(id, batch));
            state.depart(stream, id, permit);
        }
    }

    fn start_scan(&self) {
        let (state, now) = (self.state.lock(), Instant::now());
        let least = state.live.values().map(|live| live.load(now)).min();
        for live in state.live.values().filter(|live| Some(live.load(now)) == least) {
            _ = live.jobs.send(Job::Scan);
        }
        drop(state);
        self.outbox.await_scan(TICK);
    }

    /// Works for `stream`, and for its replacements, for as long as the session lasts.
    pub fn run(&self, stream: Stream) {
        let mut next = Some(stream);
        while let Some(mut stream) = next {
            let error = self.work(&mut stream).err().map(|error| error.to_string());
            let wanted = !self.is_over();
            if wanted {
                tracing::info!(stream = stream.id.0, error, "replacing a stream");
                self.control.tell(&ToDestination::Retire(stream.id));
                self.dialer.this.figures(|figures| figures.streams_replaced += 1);
            }
            self.retire(stream.id);
            self.state.lock().in_flight.retain(|_, (on, _)| *on != stream.id);
            self.outbox.write_off(stream.id);
            next = if wanted { self.redial() } else { None };
        }
    }

    fn work(&self, stream: &mut Stream) -> Result<(), net::Error> {
        while let Ok(job) = stream.jobs.recv() {
            match job {
                Job::Send(id, batch) => self.send(stream, id, &batch)?,
                Job::Scan => {
                    while let Some((id, verdict)) = self.outbox.verdict(stream.id) {
                        let permit = self.dialer.flow.charge(verdict.bytes());
                        self.state.lock().depart(stream.id, id, permit);
                        self.send(stream, id, &verdict)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn send(&self, stream: &mut Stream, id: BatchId, batch: &Batch) -> Result<(), net::Error> {
        self.outbox.reader.read(batch, &mut stream.builder);
        let zero_pages = stream.builder.zero_pages();
        let plain = stream.builder.finish();
        let may_pay = stream.may_compress && self.dialer.flow.is_link_bound();
        let (kind, body) = match may_pay.then(|| stream.codec.pack(plain)).flatten() {
            Some(packed) => (Kind::PackedPages, packed),
            None => (Kind::Pages, plain),
        };
        if body.len() < batch.bytes()
            && let Some((_, permit)) = self.state.lock().in_flight.get_mut(&id)
        {
            permit.shrink_to(body.len());
        }
        let header = Header { kind, label: stream.sender.label(), round: batch.round, batch: id };
        let sent = stream.sender.frame(header, body)?;
        self.dialer.this.figures(|figures| {
            figures.sent_bytes += sent as u64;
            figures.zero_pages += u64::from(zero_pages);
        });
        Ok(())
    }

    fn redial(&self) -> Option<Stream> {
        for _ in 0..REDIALS {
            match self.dial() {
                Ok(stream) => return Some(stream),
                Err(_) if self.is_over() => return None,
                Err(_) => thread::sleep(REDIAL),
            }
        }
        self.control.close();
        None
    }

    /// The destination has acknowledged a batch.
    pub fn placed(&self, id: BatchId) {
        let mut state = self.state.lock();
        let Some((stream, permit)) = state.in_flight.remove(&id) else { return };
        let rest = state.watchdog.rest_after(permit.delivered());
        if let Some(live) = state.live.get_mut(&stream) {
            live.in_flight -= 1;
            live.moved_at = Instant::now();
            live.resting_until = live.resting_until.max(Instant::now() + rest);
        }
    }

    /// Makes a stream stop. Its thread then replaces it.
    pub fn retire(&self, id: StreamId) {
        self.state.lock().live.remove(&id);
    }

    pub fn retire_stalled(&self) {
        let mut state = self.state.lock();
        let oldest =
            state.in_flight.first_key_value().map(|(&batch, &(stream, _))| (batch, stream));
        let stalled = state.watchdog.is_stalled(oldest.map(|(batch, _)| batch), Instant::now());
        if let Some((_, stream)) = oldest.filter(|_| stalled) {
            state.live.remove(&stream);
        }
    }

    /// Makes every stream stop for good.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.live.clear();
    }

    pub fn is_over(&self) -> bool {
        // In this order, so that the streams' lock is not held while waiting for the outbox's.
        self.outbox.is_closed() || self.state.lock().closed
    }
}

impl State {
    fn depart(&mut self, stream: StreamId, id: BatchId, permit: Permit) {
        self.in_flight.insert(id, (stream, permit));
        if let Some(live) = self.live.get_mut(&stream) {
            if live.in_flight == 0 {
                live.moved_at = Instant::now();
            }
            (live.in_flight, live.last_batch) = (live.in_flight + 1, id);
        }
    }
}
