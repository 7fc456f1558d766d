//! Accepts migration connections, authenticates them, and passes each to its migration.

use std::collections::BTreeMap;
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Instant;

use crossbeam_channel::Receiver;
use decant_api::MigrationId;
use decant_core::recovery::Step;
use decant_core::timeout::{self, TICK};
use decant_protocol::handshake::{Hello, Lane, Refusal, Reply};
use decant_protocol::message::{ToDestination, ToSource};
use decant_threads::{NoThread, Standby};
use decant_trust::{PendingHandshakes, Principal};
use parking_lot::Mutex;

use super::connection::{Expected, Incoming};
use super::standby::Holders;
use crate::host::Host;
use crate::net::{self, Connection, Error, MAX_KEPT_STREAMS};
use crate::{Move, priority};

/// Connections that belong to no session: those in their handshake, and those that ask for an outcome.
const MAX_PENDING: usize = 512;

/// Evicted connections whose threads have yet to end. A flood evicts faster than threads may get
/// to run, so at this many the listener waits, and new connections stay in the kernel's queue.
const MAX_EVICTED: usize = 64;

/// The incoming migrations that still take connections.
pub type Arrivals = Arc<Mutex<BTreeMap<MigrationId, Expected>>>;

/// A committed move needs one connection to finish, and a thread for it. So many moves can lose all
/// theirs at once while the host can start no thread; more take turns.
const STANDBY_THREADS: usize = 8;

/// A connection's slot among the pending handshakes, which dropping this frees.
struct Slot {
    pending: Arc<Mutex<PendingHandshakes<Weak<TcpStream>>>>,
    from: IpAddr,
    socket: Arc<TcpStream>,
    /// Holds one message for each slot that exists, evicted or not.
    taken: Receiver<()>,
}

impl Drop for Slot {
    fn drop(&mut self) {
        _ = self.taken.try_recv();
    }
}

/// The threads for callers that find no other.
pub struct StandbyThreads {
    /// For the addresses that committed moves came from, so that no stranger can hold them.
    for_sources: Standby,
    /// A source may dial again by another route.
    for_others: Standby,
}

pub fn standby_threads() -> Result<StandbyThreads, NoThread> {
    Ok(StandbyThreads {
        for_sources: Standby::new(STANDBY_THREADS)?,
        for_others: Standby::new(STANDBY_THREADS / 4)?,
    })
}

/// Whether a move whose guest needs its source may have that source at `address`.
fn may_be_source(arrivals: &Arrivals, address: IpAddr) -> bool {
    let moves = Vec::from_iter(arrivals.lock().values().map(|it| it.this.clone()));
    moves
        .iter()
        .any(|it| it.has_begun_handover() && it.source_address().is_none_or(|it| it == address))
}

pub fn listen(
    host: &Arc<Host>,
    listener: &TcpListener,
    arrivals: &Arrivals,
    standby: &StandbyThreads,
) {
    let pending = Arc::new(Mutex::new(PendingHandshakes::new(MAX_PENDING)));
    let (take, taken) = crossbeam_channel::bounded(MAX_PENDING + MAX_EVICTED);
    let holders = Arc::new(Holders::default());
    let idle_streams = Arc::new(AtomicUsize::new(0));
    loop {
        let accepted =
            listener.accept().and_then(|(socket, from)| Ok((socket.try_clone()?, socket, from)));
        let Ok((handle, socket, from)) = accepted else {
            // Most likely the process is out of descriptors. Handshakes that time out will free
            // some.
            std::thread::sleep(TICK);
            continue;
        };
        if !pending.lock().admits(from.ip(), Instant::now()) {
            continue;
        }
        take.send(()).expect("this thread has a receiver");
        let (pending, taken) = (pending.clone(), taken.clone());
        let slot = Slot { pending, from: from.ip(), socket: Arc::new(handle), taken };
        if !slot.enter() {
            continue;
        }
        let is_awaited = may_be_source(arrivals, from.ip());
        let standby = if is_awaited { &standby.for_sources } else { &standby.for_others };
        let dropped_callers = &host.dropped_callers;
        let (host, arrivals, on_standby) = (host.clone(), arrivals.clone(), holders.clone());
        let idle_streams = idle_streams.clone();
        let thread = standby.run("receive", move |is_on_standby| {
            let is_any_spared = || {
                let moves = Vec::from_iter(arrivals.lock().values().map(|it| it.this.clone()));
                moves.iter().any(Move::has_begun_handover)
            };
            let greeted =
                Connection::answer(socket, host.settings.identity.as_ref(), is_any_spared);
            if let Err(error) = greeted.and_then(|(connection, hello)| {
                let on_standby = is_on_standby.then_some(&*on_standby);
                let released =
                    welcome(&host, &arrivals, Some(slot), connection, &hello, on_standby)?;
                let kept = released.filter(|_| !is_on_standby);
                kept.map_or(Ok(()), |stream| {
                    serve_later_moves(&host, &arrivals, &idle_streams, stream)
                })
            }) {
                tracing::debug!(%from, %error, "turned a caller away");
            }
            // An urgent connection raises its thread's priority, and a standby thread lives on.
            priority::reset();
        });
        // A source dials again.
        if let Err(error) = thread {
            dropped_callers.fetch_add(is_awaited.into(), Relaxed);
            holders.make_room();
            tracing::warn!(%from, %error, "dropped a connection");
        }
    }
}

impl Slot {
    /// Closes a connection if there are too many. Returns false if that is this one.
    fn enter(&self) -> bool {
        let mut pending = self.pending.lock();
        pending.retain(|socket| socket.strong_count() > 0);
        let evicted = pending.enter(self.from, Arc::downgrade(&self.socket));
        let Some(evicted) = evicted.and_then(|it| it.upgrade()) else { return true };
        _ = evicted.shutdown(Shutdown::Both);
        !Arc::ptr_eq(&evicted, &self.socket)
    }
}

/// Has a stream that its move has released join one move after another, while its source sends any.
fn serve_later_moves(
    host: &Host,
    arrivals: &Arrivals,
    idle_streams: &AtomicUsize,
    mut stream: Connection,
) -> Result<(), Error> {
    loop {
        let has_room = idle_streams.fetch_add(1, Relaxed) < MAX_KEPT_STREAMS;
        let greeted = has_room.then(|| stream.answer_again());
        idle_streams.fetch_sub(1, Relaxed);
        let Some((connection, hello)) = greeted.transpose()? else { return Ok(()) };
        // Only a new handshake, which checks the certificate in whole, may open a session.
        if !matches!(hello.lane, Lane::Bulk(_)) {
            return connection.sender.greet(&Reply::Err(Refusal::Session));
        }
        match welcome(host, arrivals, None, connection, &hello, None)? {
            Some(released) => stream = released,
            None => return Ok(()),
        }
    }
}

/// Serves a connection for the move that it has named. Gives it back if that move releases it. Only a new
/// connection has a `slot`.
fn welcome(
    host: &Host,
    arrivals: &Arrivals,
    slot: Option<Slot>,
    connection: Connection,
    hello: &Hello,
    on_standby: Option<&Holders>,
) -> Result<Option<Connection>, Error> {
    let connection = connection.with_timeout(Some(timeout::CONNECTION));
    let refuse = |refusal| connection.sender.greet(&Reply::Err(refusal)).map(|()| None);
    if let Some(intake) = host.intakes.find(&connection) {
        // A flow can dial again with no harm, and must leave the standby threads to the guests that wait.
        let Some(slot) = slot.filter(|_| on_standby.is_none()) else {
            return refuse(Refusal::Session);
        };
        let source = intake.caller.host.clone();
        let on_joined = move || {
            slot.pending.lock().authenticated(slot.from, &source);
            drop(slot);
        };
        let identity = host.settings.identity.as_ref();
        return intake.welcome(connection, hello, identity, &host.format, on_joined).map(|()| None);
    }
    let identified = identify(host, &connection, hello);
    // A revoked source gets in only with the ticket of a move whose VM would die without it.
    let is_spared =
        |this: &Move| this.has_begun_handover() && arrivals.lock().contains_key(&this.id());
    if connection.is_revoked(host.settings.identity.as_ref())
        && !identified.as_ref().is_ok_and(|(this, _)| is_spared(this))
    {
        return Err(net::revoked());
    }
    let (this, proof) = match identified {
        Ok(identified) => identified,
        Err(refusal) => return refuse(refusal),
    };
    proof.iter().try_for_each(|proof| connection.sender.greet(proof))?;
    let _span = this.span().entered();
    if let Some(Slot { pending, from, .. }) = &slot {
        pending.lock().authenticated(*from, &Principal::Host(this.attempt().source.clone()));
        this.set_source_address(*from);
    }
    host.close_if_revoked(&connection, &this);
    let arrival = arrivals.lock().get(&this.id()).cloned();
    let accept = Reply::Ok(host.format_for(&this));
    match (arrival, hello.lane) {
        // Precopy can fail with no harm, and must leave those threads to the guests that wait.
        (Some(_), _) if on_standby.is_some() && !this.has_begun_handover() => {
            tracing::warn!("dropped a connection of precopy, since no thread can be started");
            Ok(None)
        }
        (Some(Expected { relay, .. }), Lane::Relay(service)) => {
            let Some(relay) = relay else { return refuse(Refusal::Session) };
            let serve = relay.join(service, connection, &accept)?;
            // The relay bounds its connections from here on.
            drop(slot);
            serve(&host.link);
            Ok(None)
        }
        (Some(arrival), _) => {
            match Incoming::join(arrival, &host.link, hello, &connection.sender) {
                Ok(incoming) => {
                    // The session bounds its connections from here on.
                    drop(slot);
                    on_standby.inspect(|holders| holders.add(&connection.sender));
                    // A failure closes the connection, and serving it then frees its slot.
                    _ = connection.sender.greet(&accept);
                    Ok(incoming.serve(connection))
                }
                Err(refusal) => refuse(refusal),
            }
        }
        (None, _) => match this.step() {
            (Step::Destination(step), reason) if hello.lane == Lane::Control && step.is_over() => {
                connection.sender.greet(&accept)?;
                tell_outcome(&this, &ToSource::Step(step, reason), connection).map(|()| None)
            }
            _ => refuse(Refusal::Session),
        },
    }
}

/// The migration that a connection's hello names, if the caller is its source. Also the proof that it
/// asks for, if any.
fn identify(
    host: &Host,
    connection: &Connection,
    hello: &Hello,
) -> Result<(Move, Option<String>), Refusal> {
    let label = connection.sender.label();
    let this =
        host.moves.lock().get(&MigrationId(label.migration)).cloned().ok_or(Refusal::Unknown)?;
    let attempt = this.attempt();
    let is_incoming = matches!(this.step().0, Step::Destination(_));
    let is_source = host.settings.identity.is_none()
        || connection.peer() == Some(Principal::Host(attempt.source.clone()));
    if !(is_incoming && is_source && label == this.label()) {
        return Err(Refusal::Unknown);
    }
    let (ticket, proof) = connection.expect_ticket(hello, &attempt.ticket);
    hello.check(&ticket, this.pages(), &this.regions(), &host.format_for(&this))?;
    Ok((this, proof))
}

fn tell_outcome(this: &Move, outcome: &ToSource, mut connection: Connection) -> Result<(), Error> {
    connection.sender.tell(outcome);
    if matches!(connection.receiver.message()?, ToDestination::Step(peer, _) if peer.is_over()) {
        this.acknowledge();
    }
    Ok(())
}
