//! Keeps the source connected to the destination, one session after another.
//!
//! A session is a control connection, an urgent one and the bulk streams. A connection that fails
//! is redialled while the others carry on. When the control connection fails or falls silent, every
//! other is pinged, and the first to answer takes its place. If none does, a new session is dialled.
//!
//! A session is closed only when its successor has been accepted, so a firewall that refuses new
//! connections costs none of the old. The successor starts when all its threads have stopped, so
//! nothing that the old session heard can be mistaken for news.

use std::io;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use decant_protocol::handshake::Lane;
use decant_protocol::message::{FAILOVER, ToDestination};
use decant_protocol::{PAGE_BYTES, PageSet, Round, StreamId};

use super::dialer::{Dialer, Input, Opening};
use super::outbox::Outbox;
use super::pool::Pool;
use super::streams::{Event, Streams};
use crate::{net, silence};

/// The wait between two tries to connect.
const REDIAL: Duration = Duration::from_millis(100);

/// The most that the backoff between two tries to replace one connection grows to.
const MAX_REDIAL: Duration = Duration::from_millis(800);

/// A session starts when all its connections have been tried once, or after this.
const FIRST_DIALS: Duration = Duration::from_secs(1);

/// After this much silence on the control connection, the others are pinged.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs sessions until the outbox is closed.
pub fn keep_connected(dialer: &Dialer, outbox: &Outbox) {
    let mut successor = None;
    while !outbox.is_closed() {
        match successor.take().map_or_else(|| dialer.open_session(), Ok) {
            Ok(opening) => {
                dialer.report(Input::Heard(opening.peer, opening.reason.clone()));
                if !opening.peer.is_over() {
                    successor = run(dialer, outbox, opening);
                }
            }
            Err(error) => dialer.report(Input::Disconnected(error)),
        }
        if successor.is_none() {
            thread::sleep(REDIAL);
        }
    }
}

/// Runs one session. Gives its successor, unless the attempt is over.
fn run(dialer: &Dialer, outbox: &Outbox, opening: Opening) -> Option<Opening> {
    let Opening { session: id, control, features, finals, .. } = opening;
    let (control_id, (report, events)) = (dialer.next_stream(), crossbeam_channel::unbounded());
    let mut pool = Pool::new(control_id, features.contains(FAILOVER));
    let jobs = pool.add(control_id, Lane::Control, control.sender.clone());
    let has_deltas = features.contains(decant_protocol::delta::FEATURE);
    dialer.report(Input::Accepted {
        control: pool.control().expect("it was just added"),
        has_deltas,
    });
    // The guest may be paused while this session runs, and only then is there a last scan.
    let finals = (outbox.round() == Round::FINAL).then_some(finals);

    let streams = Streams {
        dialer,
        outbox,
        pool: pool.into(),
        idle: Default::default(),
        wire_bytes_per_page: PAGE_BYTES.into(),
        features,
        events: report,
    };
    dialer.flow.on_session_opened();
    let session = &Session { id, streams, events };
    thread::scope(|scope| {
        crate::spawn_scoped(scope, "stream", move || {
            session.streams.run(control_id, Lane::Control, control, &jobs);
            // Another connection has taken its place, and so left a place for a stream.
            if session.streams.features.contains(FAILOVER) {
                session.keep_open(Lane::Bulk, None);
            }
        });
        session.open_connections(scope);
        crate::spawn_scoped(scope, "dispatch", move || session.dispatch(finals));
        let successor = session.supervise();
        session.streams.pool.lock().close();
        dialer.flow.on_session_closed();
        successor
    })
}

struct Session<'a> {
    id: u64,
    streams: Streams<'a>,
    events: Receiver<Event>,
}

/// What came of looking for a new control connection.
enum Recovery {
    /// The old one answered after all.
    Answered,
    /// Another connection took its place.
    FailedOver,
    /// A new session was accepted, or the attempt is over.
    Ended(Option<Box<Opening>>),
}

impl Session<'_> {
    fn open_connections<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) {
        let (first_try, first_tries) = crossbeam_channel::bounded(0);
        let bulk = (0..self.streams.dialer.this.attempt().goals.streams).map(|_| Lane::Bulk as _);
        let urgent: fn(StreamId) -> Lane = |_| Lane::Urgent;
        for (lane, first_try) in [urgent].into_iter().chain(bulk).zip(std::iter::repeat(first_try))
        {
            crate::spawn_scoped(scope, "stream", move || self.keep_open(lane, Some(first_try)));
        }
        // Nothing is ever sent, so this returns when every sender has been dropped.
        _ = first_tries.recv_timeout(FIRST_DIALS);
    }

    /// Keeps one connection open for as long as the session lasts.
    fn keep_open(&self, lane: fn(StreamId) -> Lane, mut first_try: Option<Sender<()>>) {
        let (Streams { dialer, pool, .. }, mut backoff) = (&self.streams, REDIAL);
        while !self.streams.is_over() {
            let id = dialer.next_stream();
            let opened = dialer.dial(self.id, lane(id)).map(|(connection, _)| {
                (pool.lock().add(id, lane(id), connection.sender.clone()), connection)
            });
            self.streams.idle.notify_one();
            first_try.take();
            let Ok((jobs, connection)) = opened else {
                self.sleep(backoff);
                backoff = (2 * backoff).min(MAX_REDIAL);
                continue;
            };
            self.streams.run(id, lane(id), connection, &jobs);
            backoff = REDIAL;
            if !self.streams.is_over() {
                tracing::info!(lane = ?lane(id), "replacing a connection");
                dialer.this.figures(|figures| figures.streams_replaced += 1);
                if let Some(control) = pool.lock().control() {
                    control.tell(ToDestination::Retire(id));
                }
            }
        }
    }

    /// Sleeps, but not past the session's end.
    fn sleep(&self, time: Duration) {
        let until = Instant::now() + time;
        while Instant::now() < until && !self.streams.is_over() {
            thread::sleep(silence::TICK);
        }
    }

    /// `finals` is what the destination has, if the session began after the pause. Finding the
    /// holes can then take seconds, in which pings and fetches are already answered.
    fn dispatch(&self, finals: Option<PageSet>) {
        if let Some(finals) = finals {
            self.streams.outbox.resume_from(&finals);
        }
        self.streams.dispatch();
    }

    /// Pings the control connection, and replaces it when it fails. Gives the session's successor.
    fn supervise(&self) -> Option<Opening> {
        let Streams { dialer, outbox, pool, .. } = &self.streams;
        let mut may_have_lost_acks = false;
        self.report_connected();
        while !outbox.is_closed() {
            match self.ping() {
                Ok(rtt) => {
                    // This pong shows that the destination has moved its acknowledgements over.
                    if std::mem::take(&mut may_have_lost_acks) {
                        self.streams.retransmit(|_| true);
                    }
                    pool.lock().remove_stalled();
                    thread::sleep(dialer.flow.ping_interval().saturating_sub(rtt));
                }
                Err(error) => {
                    dialer.report(Input::Disconnected(error.into()));
                    match self.recover() {
                        Recovery::Answered => {}
                        Recovery::FailedOver => may_have_lost_acks = true,
                        Recovery::Ended(successor) => return successor.map(|opening| *opening),
                    }
                    self.report_connected();
                }
            }
        }
        // The driver's last message is still to go. The destination hangs up when it has that.
        let deadline = Instant::now() + silence::CONNECTION;
        while pool.lock().control().is_some() && self.events.recv_deadline(deadline).is_ok() {}
        None
    }

    fn report_connected(&self) {
        if let Some(control) = self.streams.pool.lock().control() {
            self.streams.dialer.report(Input::Connected(control));
        }
    }

    /// Gives the control connection's RTT, or fails if it is closed or silent.
    fn ping(&self) -> Result<Duration, net::Error> {
        let Streams { dialer, pool, .. } = &self.streams;
        let (control, sent) = (pool.lock().control_id(), Instant::now());
        if !pool.lock().ping(false) {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it was closed").into());
        }
        let deadline = || pool.lock().control_heard_at.max(sent) + CONTROL_TIMEOUT;
        loop {
            match self.events.recv_deadline(deadline()) {
                Ok(Event::Pong { from, rtt, has_arrivals }) if from == control => {
                    dialer.flow.on_pong(rtt, has_arrivals);
                    return Ok(rtt);
                }
                Ok(Event::Closed(id, error)) if id == control => return Err(error),
                Err(_) if Instant::now() >= deadline() => {
                    return Err(io::Error::from(io::ErrorKind::TimedOut).into());
                }
                Ok(_) | Err(_) => {}
            }
        }
    }

    fn recover(&self) -> Recovery {
        let Streams { dialer, outbox, pool, .. } = &self.streams;
        // After a long cut TCP has backed off, and a new connection is quicker than the old ones.
        let redial_at = Instant::now() + silence::CONNECTION - CONTROL_TIMEOUT;
        while !outbox.is_closed() {
            let is_pong_due = pool.lock().ping(true);
            if self.events.is_empty() && (!is_pong_due || Instant::now() >= redial_at) {
                match dialer.open_session() {
                    Ok(opening) => return Recovery::Ended(Some(opening.into())),
                    Err(error) => dialer.report(Input::Disconnected(error)),
                }
            }
            let Ok(Event::Pong { from, .. }) = self.events.recv_timeout(REDIAL) else { continue };
            if from == pool.lock().control_id() {
                return Recovery::Answered;
            }
            let moved = pool.lock().move_control(from);
            if let Some(address) = moved.and_then(|sender| sender.local_address().ok()) {
                tracing::info!(%address, "another connection took over as the control connection");
                dialer.this.add_connection(Lane::Control, address);
                return Recovery::FailedOver;
            }
        }
        Recovery::Ended(None)
    }
}
