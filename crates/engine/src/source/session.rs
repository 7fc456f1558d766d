//! Keeps the source connected to the destination, one session after another.
//!
//! A session is a control connection, an urgent one and the bulk streams. Its [`Pool`] decides what
//! becomes of each, and this module carries that out. A new session starts when all the threads of
//! the old one have stopped, so nothing that the old one heard can be mistaken for news.

use std::io;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handshake::{Lane, Refusal};
use decant_protocol::message::{FAILOVER, ToDestination};
use decant_protocol::{PAGE_BYTES, PageSet, Round, StreamId};

use super::dialer::{Dialer, Input, Opening};
use super::outbox::Outbox;
use super::pool::{Action, Pool};
use super::streams::{Connections, Streams};
use crate::{Error, net, silence};

/// The wait between two tries to open a session.
const REDIAL: Duration = Duration::from_millis(100);

/// Pages start to flow when all connections have been tried once, or after this.
const FIRST_DIALS: Duration = Duration::from_secs(1);

/// Without the destination's list of final pages after this long, every page is sent.
const FINALS_TIMEOUT: Duration = Duration::from_secs(1);

const CONTROL: StreamId = StreamId(0);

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
    let Opening { session: id, control, features, peer, setup, .. } = opening;
    let (wake, wakes) = crossbeam_channel::bounded(1);
    let (give_finals, finals) = crossbeam_channel::bounded(1);
    let (count, can_fail_over) = (dialer.this.attempt().goals.streams, features.contains(FAILOVER));
    let pool = Pool::new(CONTROL, count, can_fail_over, setup, Instant::now());
    let mut connections = Connections::new(pool);
    let jobs = connections.add(CONTROL, control.sender.clone());
    let has_deltas = features.contains(decant_protocol::delta::FEATURE);
    let handle = || connections.control().expect("it was just added");
    dialer.report(Input::Accepted { control: handle(), has_deltas });
    let first_control = handle();
    // The guest may be paused while this session runs, and only then is there a last scan.
    let starts_paused = outbox.round() == Round::FINAL;

    let streams = Streams {
        dialer,
        outbox,
        connections: connections.into(),
        idle: Default::default(),
        wire_bytes_per_page: PAGE_BYTES.into(),
        features,
        wake,
        finals: give_finals,
    };
    dialer.flow.on_session_opened();
    let session = &Session { id, streams, wakes };
    thread::scope(|scope| {
        crate::spawn_scoped(scope, "stream", move || {
            session.streams.run(CONTROL, Lane::Control, control, &jobs);
        });
        crate::spawn_scoped(scope, "dispatch", move || {
            session.await_first_dials();
            if session.streams.connections.lock().pool.is_control_up() {
                dialer.report(Input::Connected(first_control));
            }
            if starts_paused {
                let is_due = matches!(peer, Peer::Loaded | Peer::Running);
                let finals = is_due.then(|| finals.recv_timeout(FINALS_TIMEOUT).ok()).flatten();
                outbox.resume_from(&finals.unwrap_or_else(|| PageSet::empty(outbox.all().end)));
            }
            session.streams.dispatch();
        });
        let successor = session.supervise(scope);
        session.streams.connections.lock().close();
        dialer.flow.on_session_closed();
        successor
    })
}

struct Session<'a> {
    id: u64,
    streams: Streams<'a>,
    wakes: Receiver<()>,
}

impl Session<'_> {
    fn await_first_dials(&self) {
        let mut connections = self.streams.connections.lock();
        self.streams.idle.wait_while_for(&mut connections, |it| it.pool.is_opening(), FIRST_DIALS);
    }

    /// Runs the pool's timers, and carries out its actions. Gives the session's successor.
    fn supervise<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) -> Option<Opening> {
        let Streams { dialer, outbox, connections, .. } = &self.streams;
        while !outbox.is_closed() {
            let (interval, mut locked) = (dialer.flow.ping_interval(), connections.lock());
            locked.pool.on_tick(interval, Instant::now());
            while let Some(action) = locked.pool.poll_action() {
                self.carry_out(action, &mut locked, scope);
            }
            let needs_new_session = locked.pool.needs_new_session(Instant::now());
            drop(locked);
            if needs_new_session {
                match dialer.open_session() {
                    Ok(opening) => return Some(opening),
                    Err(error) => dialer.report(Input::Disconnected(error)),
                }
                thread::sleep(REDIAL);
            }
            _ = self.wakes.recv_timeout(interval);
        }
        // The driver's last message is still to go. The destination hangs up when it has that.
        let deadline = Instant::now() + silence::CONNECTION;
        while connections.lock().pool.is_control_up() && self.wakes.recv_deadline(deadline).is_ok()
        {
        }
        None
    }

    fn carry_out<'scope>(
        &'scope self,
        action: Action,
        connections: &mut Connections,
        scope: &'scope Scope<'scope, '_>,
    ) {
        let Streams { dialer, outbox, .. } = &self.streams;
        match action {
            Action::Dial(id, lane) => {
                crate::spawn_scoped(scope, "stream", move || self.dial_and_run(id, lane));
            }
            Action::Ping(id) => connections.tell(id, ToDestination::Ping),
            Action::MoveControl(id) => connections.tell(id, ToDestination::MoveControl),
            Action::Retransmit(id) => outbox.retransmit(|stream| stream == id),
            Action::Close(id) => {
                connections.remove(id);
                connections.tell(connections.pool.control(), ToDestination::Retire(id));
            }
            Action::ControlDown => {
                let timeout = || io::Error::from(io::ErrorKind::TimedOut).into();
                let error: net::Error = connections.control_error.take().unwrap_or_else(timeout);
                dialer.report(Input::Disconnected(error.into()));
            }
            Action::ControlUp => {
                if let Some((control, address)) =
                    connections.control().zip(connections.control_address())
                {
                    dialer.this.add_connection(Lane::Control, address);
                    dialer.report(Input::Connected(control));
                }
            }
        }
        self.streams.idle.notify_all();
    }

    fn dial_and_run(&self, id: StreamId, lane: Lane) {
        let Streams { dialer, connections, idle, .. } = &self.streams;
        let dialed = dialer.dial(self.id, lane);
        let mut locked = connections.lock();
        idle.notify_all();
        match dialed {
            Ok((connection, _)) => {
                locked.pool.on_dialed(id, Instant::now());
                if locked.pool.is_replacement(id) {
                    tracing::info!(?lane, "opened a replacement connection");
                    dialer.this.figures(|figures| figures.streams_replaced += 1);
                }
                let jobs = locked.add(id, connection.sender.clone());
                drop(locked);
                self.streams.run(id, lane, connection, &jobs);
            }
            Err(error) => {
                let is_refused = matches!(error, Error::Refused(Refusal::Session));
                locked.pool.on_dial_failed(id, is_refused, Instant::now());
                if !locked.pool.is_control_up() {
                    dialer.report(Input::Disconnected(error));
                }
            }
        }
    }
}
