//! Keeps the source connected to the destination, one session after another.
//!
//! A session is a control connection, an urgent one and the bulk streams. One thread polls all their
//! sockets, runs the [`Pool`]'s timers and carries out its actions. Only the urgent connection has a
//! reader of its own, so that a fault waits for nothing else.
//!
//! A new session starts when all the threads of the old one have stopped, so nothing that the old
//! one heard can be mistaken for news.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handshake::{Lane, Refusal};
use decant_protocol::message::{FAILOVER, SHARING, ToDestination};
use decant_protocol::{PageSet, Round, StreamId, delta};

use super::connections::{self, Connections};
use super::dialer::{Dialer, Input, Opening};
use super::outbox::Outbox;
use super::pool::{Action, Pool};
use super::replies::Replies;
use super::worker::{self, Workers};
use crate::net::{self, Connection, Poller};
use crate::{Error, priority, silence};

/// The wait between two tries to open a session.
const REDIAL: Duration = Duration::from_millis(100);

/// Pages start to flow when all connections have been tried once, or after this.
const FIRST_DIALS: Duration = Duration::from_secs(1);

/// Without the destination's list of final pages after this long, every page is sent.
const FINALS_TIMEOUT: Duration = Duration::from_secs(1);

/// How often the pool's timers run, and the link is told what the sockets hold.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// One connection's turn ends after this many messages, so that a flood stops no timer.
const MESSAGES_PER_TURN: usize = 256;

const FIRST_CONTROL: StreamId = StreamId(0);

/// Runs sessions until the outbox is closed.
pub fn keep_connected(dialer: &Dialer, outbox: &Outbox) {
    let mut successor = None;
    while !outbox.is_closed() {
        let opening = successor.take().map_or_else(|| dialer.open_session(), Ok);
        match opening.and_then(|opening| run(dialer, outbox, opening)) {
            Ok(next) => successor = next,
            Err(error) => dialer.report(Input::Disconnected(error)),
        }
        if successor.is_none() {
            thread::sleep(REDIAL);
        }
    }
}

/// Runs one session. Gives its successor, unless the attempt is over.
fn run(dialer: &Dialer, outbox: &Outbox, opening: Opening) -> Result<Option<Opening>, Error> {
    let Opening { session: id, control, features, peer, reason, setup } = opening;
    dialer.report(Input::Heard(peer, reason));
    if peer.is_over() {
        return Ok(None);
    }
    let (streams, can_fail_over) =
        (dialer.this.attempt().parameters.streams, features.contains(FAILOVER));
    let pool = Pool::new(FIRST_CONTROL, streams, can_fail_over, setup, Instant::now());
    let (has_deltas, first_control) =
        (features.contains(delta::FEATURE), control.sender.downgrade());
    let workers = &Workers::new(dialer, outbox, Connections::new(pool), features);
    let (finals, finals_heard) = &crossbeam_channel::bounded(1);
    let (opened, is_open) = crossbeam_channel::bounded(0);
    let poller = Poller::new().map_err(net::Error::from)?;
    // The guest may be paused while this session runs, and only then is there a last scan.
    let starts_paused = outbox.round() == Round::FINAL;
    let mut successor = None;

    dialer.flow.on_session_opened();
    thread::scope(|scope| {
        let mut session = Session {
            id,
            scope,
            workers,
            finals,
            poller,
            replies: BTreeMap::new(),
            unread: BTreeSet::new(),
            dials: crossbeam_channel::unbounded(),
            opened: Some(opened),
        };
        session.add(FIRST_CONTROL, Lane::Control, control);
        dialer.report(Input::Accepted { control: first_control, has_deltas });
        let successor = &mut successor;
        crate::spawn_scoped(scope, "session", move || {
            // The handover's messages pass through this thread.
            priority::raise();
            *successor = session.run();
            workers.stop();
            workers.connections.lock().remove_all();
            dialer.flow.on_session_closed();
        });

        // Nothing is ever sent, so this returns when the sender is dropped.
        _ = is_open.recv();
        if starts_paused {
            // Finding the holes can take seconds, in which pings and fetches are already answered.
            let is_due = matches!(peer, Peer::Loaded | Peer::Running);
            let heard = is_due.then(|| finals_heard.recv_timeout(FINALS_TIMEOUT).ok()).flatten();
            outbox.resume_from(&heard.unwrap_or_else(|| PageSet::empty(outbox.all().end)));
        }
        (0..*worker::COUNT).for_each(|_| crate::spawn_scoped(scope, "worker", || workers.run()));
    });
    outbox.retransmit(|_| true);
    Ok(successor)
}

type Dialed = (StreamId, Lane, Result<Connection, Error>);

struct Session<'scope, 'env> {
    id: u64,
    scope: &'scope Scope<'scope, 'env>,
    workers: &'env Workers<'env>,
    finals: &'env Sender<PageSet>,
    poller: Poller,
    /// Of every connection but the urgent one.
    replies: BTreeMap<StreamId, Replies<'env>>,
    /// The connections that may have messages.
    unread: BTreeSet<StreamId>,
    dials: (Sender<Dialed>, Receiver<Dialed>),
    /// Dropped once the first connections have been tried.
    opened: Option<Sender<()>>,
}

impl Session<'_, '_> {
    fn run(&mut self) -> Option<Opening> {
        let Workers { dialer, outbox, connections, .. } = self.workers;
        let (began, mut next_reading) = (Instant::now(), Instant::now());
        while !outbox.is_closed() {
            let (ping_interval, now) = (dialer.flow.ping_interval(), Instant::now());
            connections.lock().pool.on_tick(ping_interval, now);
            while let Some(action) = { connections.lock().pool.poll_action() } {
                self.carry_out(action);
            }
            if now >= next_reading {
                let senders = connections.lock().senders();
                dialer.flow.on_socket_queues(connections::socket_queues(&senders));
                next_reading = now + POLL_INTERVAL;
            }
            if connections.lock().pool.needs_new_session(now) {
                match dialer.open_session() {
                    Ok(opening) => return Some(opening),
                    Err(error) => dialer.report(Input::Disconnected(error)),
                }
                thread::sleep(REDIAL);
            }
            // A move that is queued pings seldom, and has nothing else to wake for once it has dialled.
            let is_idle = ping_interval > 2 * POLL_INTERVAL && self.opened.is_none();
            self.poll(if is_idle { ping_interval } else { ping_interval.min(POLL_INTERVAL) });
            while let Ok((id, lane, outcome)) = self.dials.1.try_recv() {
                self.on_dialed(id, lane, outcome);
            }
            if self.opened.is_some()
                && (!connections.lock().pool.is_opening() || began.elapsed() > FIRST_DIALS)
            {
                self.opened = None;
                self.report_connected();
            }
            if connections.lock().can_serve_worker(Instant::now()) {
                self.workers.wake_if_all_parked();
            }
        }
        // The driver's last message is still to go. The destination hangs up when it has that.
        let deadline = Instant::now() + silence::CONNECTION;
        while connections.lock().pool.is_control_up() && Instant::now() < deadline {
            self.poll(silence::TICK);
        }
        None
    }

    /// Waits up to `timeout` for the sockets, then writes and reads what can be.
    fn poll(&mut self, timeout: Duration) {
        let connections = &self.workers.connections;
        for event in self.poller.wait(if self.unread.is_empty() { timeout } else { Duration::ZERO })
        {
            let id = StreamId(event.token);
            self.unread.extend(event.is_readable.then_some(id));
            let sender = event.is_writable.then(|| connections.lock().sender(id)).flatten();
            if sender.is_some_and(|sender| sender.flush()) {
                connections.lock().on_room(id);
            }
        }
        self.unread.retain(|&id| {
            let Some(replies) = self.replies.get_mut(&id) else { return false };
            match (0..MESSAGES_PER_TURN).try_for_each(|_| replies.receive()) {
                Ok(()) => return true,
                Err(error) if error.would_block() => {}
                Err(error) => {
                    self.replies.remove(&id);
                    connections.lock().on_error(id, error, Instant::now());
                }
            }
            false
        });
    }

    fn carry_out(&mut self, action: Action) {
        let Workers { dialer, outbox, connections, .. } = self.workers;
        let tell = |id, message| {
            if let Some(sender) = { connections.lock().sender(id) } {
                sender.tell(&message);
            }
        };
        match action {
            Action::Dial(id, lane) => {
                let (session, dialed) = (self.id, self.dials.0.clone());
                crate::spawn_scoped(self.scope, "dial", move || {
                    priority::reset();
                    _ = dialed.send((id, lane, dialer.dial(session, lane).map(|it| it.0)));
                });
            }
            Action::Ping(id) => {
                if self.workers.features.contains(SHARING)
                    && let Some(demand) = dialer.flow.poll_demand()
                {
                    tell(id, ToDestination::Demand(demand));
                }
                tell(id, ToDestination::Ping);
            }
            Action::MoveControl(id) => tell(id, ToDestination::MoveControl),
            Action::Retransmit(id) => outbox.retransmit(|stream| stream == id),
            Action::Close(id) => {
                self.replies.remove(&id);
                connections.lock().remove(id);
                let control = connections.lock().pool.control();
                tell(control, ToDestination::Retire(id));
            }
            Action::ControlDown => {
                let error = connections.lock().control_error.take();
                let error =
                    error.unwrap_or_else(|| io::Error::from(io::ErrorKind::TimedOut).into());
                dialer.report(Input::Disconnected(error.into()));
            }
            Action::ControlUp => self.report_connected(),
        }
    }

    fn report_connected(&self) {
        let Workers { dialer, connections, .. } = self.workers;
        let connections = connections.lock();
        let control = connections.control().filter(|_| connections.pool.is_control_up());
        drop(connections);
        if let Some(control) = control {
            if let Ok(address) = control.local_address() {
                dialer.this.add_connection(Lane::Control, address);
            }
            dialer.report(Input::Connected(control.downgrade()));
        }
    }

    fn on_dialed(&mut self, id: StreamId, lane: Lane, outcome: Result<Connection, Error>) {
        let (Workers { dialer, connections, .. }, now) = (self.workers, Instant::now());
        let mut connections = connections.lock();
        match outcome {
            Ok(connection) => {
                connections.pool.on_dialed(id, now);
                let is_replacement = connections.pool.is_replacement(id);
                drop(connections);
                self.add(id, lane, connection);
                if is_replacement {
                    tracing::info!(?lane, "opened a replacement connection");
                    dialer.this.stats(|stats| stats.streams_replaced += 1);
                }
            }
            Err(error) => {
                let is_refused = matches!(error, Error::Refused(Refusal::Session));
                connections.pool.on_dial_failed(id, is_refused, now);
                if !connections.pool.is_control_up() {
                    dialer.report(Input::Disconnected(error));
                }
            }
        }
    }

    fn add(&mut self, id: StreamId, lane: Lane, connection: Connection) {
        let (connections, is_urgent) = (&self.workers.connections, lane == Lane::Urgent);
        let connection = connection.non_blocking();
        if let Err(error) = connection.sender.watch(&self.poller, id.0, !is_urgent) {
            return connections.lock().on_error(id, error, Instant::now());
        }
        connections.lock().add(id, connection.sender.clone());
        let connection = if is_urgent { connection.eager() } else { connection };
        let mut replies = Replies::new(self.workers, self.finals, (id, lane), connection);
        if is_urgent {
            // It inherits this thread's priority.
            crate::spawn_scoped(self.scope, "urgent", move || {
                let error = loop {
                    if let Err(error) = replies.receive() {
                        break error;
                    }
                };
                connections.lock().on_error(id, error, Instant::now());
            });
        } else {
            self.replies.insert(id, replies);
            // The handshake may have read ahead.
            self.unread.insert(id);
        }
    }
}
