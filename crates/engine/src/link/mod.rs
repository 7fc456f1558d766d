//! Shares the host's network link among its migrations: their order, bandwidth limits and pacing.
//!
//! ```text
//!   workers ──> scheduler ──> pacer ──> TCP (CUBIC) ──> qdisc ──> path ──> destination: inflow
//!      ^        whose turn      ^            │                                  │
//!      │            ^           │ rate       │ socket full                      │ acks,
//!      │          trial    controller, share │                                  │ pongs
//!      │            ^           ^            │                                  │ with advice
//!      │            └────── estimator <──────┼──────────────────────────────────┘
//!      └─────────────────────────────────────┘
//! ```
//!
//! TCP fills the link, and its backpressure is all that limits a worker. The [`scheduler`] puts
//! migrations in order, by the rate and bottleneck that a [`trial`] measured for each path. A path
//! is paced only during a long postcopy, to keep page faults out of queues: by a [`controller`], or
//! by its [`share`] of a destination that has other sources. With postcopy forbidden, a pause needs
//! a [`reservation`] from the [`arbiter`] of each of its hosts. Those modules have no I/O; this one
//! makes threads wait.

mod arbiter;
mod controller;
mod estimator;
mod inflow;
mod pacer;
mod path;
mod reservation;
mod scheduler;
mod share;
#[cfg(test)]
mod tests;
mod trial;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::sleep;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_protocol::PAGE_BYTES;
use decant_protocol::message::{Advice, Claim, Demand, Grant};
use parking_lot::Mutex;

use self::arbiter::Arbiter;
use self::inflow::Inflow;
pub use self::path::SocketQueues;
use self::scheduler::{FlowId, Scheduler};

/// A postcopy that is forecast to meet its goal is not paced for this long. Pacing would lengthen it.
const BRIEF: Duration = Duration::from_millis(100);

/// A thread that waits for the link asks again this often, so no event has to wake it.
const POLL: Duration = Duration::from_millis(1);

/// A demand or a claim is sent again this often, since it may have been lost with its connection.
const RETELL: Duration = Duration::from_millis(100);

/// Other migrations hold back a relayed frame for at most this long. A guest's disk write may be
/// waiting for it, and a stream that stood still would be taken for a broken one.
const MAX_RELAYED_HOLD: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    scheduler: Mutex<Scheduler>,
    inflow: Mutex<Inflow>,
    arbiter: Mutex<Arbiter>,
    /// Bytes received that are not yet counted in `inflow`.
    received_bytes: AtomicUsize,
    /// Counts the frames that moves and their seeds have delivered, apart from short messages.
    frames_of_moves: AtomicUsize,
}

/// One outgoing migration's handle on the link's scheduler.
pub struct Flow {
    link: Link,
    id: FlowId,
    membership: Membership,
    /// Held by the worker whose frame is next, so that only one worker polls the scheduler.
    next_in_line: Mutex<()>,
    is_session_closed: AtomicBool,
    /// The demand that the destination was last told, and when.
    told_demand: Mutex<Option<(Demand, Instant)>>,
    /// The same of the claim.
    told_claim: Mutex<Option<(Claim, Instant)>>,
    /// Bytes of answers to page faults that are not yet counted in the scheduler. A fault must not
    /// wait for its lock.
    urgent_bytes: AtomicUsize,
    /// The scheduler's latest answers, which workers read for each task.
    frame_bytes: AtomicUsize,
    bearable_frame_bytes: AtomicUsize,
}

/// Marks a guest as in postcopy on this host, until it is dropped. Sources are then told to pace.
pub struct ArrivalGuard(Link, Instant);

/// Makes a migration known to the link's arbiter, until it is dropped.
pub struct Membership(Link, MigrationId);

impl Link {
    /// `cap` is the operator's bandwidth limit for the host, in bytes a second.
    pub fn new(cap: Option<u64>) -> Self {
        let now = Instant::now();
        Self(Arc::new(Shared {
            scheduler: Scheduler::new(cap, now).into(),
            inflow: Inflow::new(now).into(),
            arbiter: Mutex::default(),
            received_bytes: 0.into(),
            frames_of_moves: 0.into(),
        }))
    }

    /// Registers a migration to the host `to`. `cap` is its own bandwidth limit, which ends at the
    /// switchover.
    pub fn flow(&self, migration: MigrationId, to: IpAddr, cap: Option<u64>) -> Flow {
        Flow {
            link: self.clone(),
            id: self.0.scheduler.lock().open(to, cap, Instant::now()),
            next_in_line: Mutex::default(),
            is_session_closed: false.into(),
            membership: self.join(migration),
            told_demand: Mutex::default(),
            told_claim: Mutex::default(),
            urgent_bytes: 0.into(),
            frame_bytes: 0.into(),
            bearable_frame_bytes: 0.into(),
        }
    }

    pub fn join(&self, migration: MigrationId) -> Membership {
        self.0.arbiter.lock().join(migration);
        Membership(self.clone(), migration)
    }

    pub fn on_claim(&self, migration: MigrationId, claim: Claim, max_downtime_ms: u64) {
        let mut arbiter = self.0.arbiter.lock();
        arbiter.set_downtime_goal(migration, Duration::from_millis(max_downtime_ms));
        arbiter.on_claim(migration, claim);
    }

    /// Answers a migration's claim. Call it for each of its pings.
    pub fn grant(&self, migration: MigrationId) -> Option<Grant> {
        self.0.arbiter.lock().on_ping(migration, Instant::now())
    }

    pub fn arrival(&self) -> ArrivalGuard {
        let now = Instant::now();
        self.0.inflow.lock().begin_arrival(now);
        ArrivalGuard(self.clone(), now)
    }

    /// Whether a guest here is in a long postcopy, and so needs short network queues.
    pub fn has_arrivals(&self) -> bool {
        self.0.inflow.lock().has_arrivals(Instant::now())
    }

    /// Counts a frame received from any source.
    pub fn on_received(&self, bytes: usize) {
        self.0.frames_of_moves.fetch_add((bytes >= PAGE_BYTES).into(), Relaxed);
        self.on_received_ahead(bytes);
    }

    /// The same for a frame of a copy ahead.
    pub fn on_received_ahead(&self, bytes: usize) {
        self.0.received_bytes.fetch_add(bytes, Relaxed);
    }

    /// A count that changes while moves arrive here.
    pub fn frames_of_moves(&self) -> usize {
        self.0.frames_of_moves.load(Relaxed)
    }

    /// Answers a ping from the host `source`.
    pub fn advise(&self, source: &str, demand: Demand) -> Advice {
        let (mut inflow, now) = (self.0.inflow.lock(), Instant::now());
        inflow.on_received(self.0.received_bytes.swap(0, Relaxed), now);
        inflow.on_ping(source, demand, now)
    }
}

impl Flow {
    /// Blocks until the scheduler and the pacer let a frame of `bytes` be written. Any number of
    /// threads may call it. If the frame cannot go at once, `around` is given the wait to run.
    pub fn await_turn(&self, bytes: usize, around: impl FnOnce(&dyn Fn())) {
        if !self.is_ready(bytes) {
            around(&|| {
                self.take_turn(bytes, Duration::MAX, || self.is_session_closed.load(Relaxed))
            });
        }
    }

    /// The same for a frame of a relayed stream, which waits no longer once that `is_closed`.
    pub fn await_relayed_turn(&self, bytes: usize, is_closed: impl Fn() -> bool) {
        if !self.is_ready(bytes) {
            self.take_turn(bytes, MAX_RELAYED_HOLD, is_closed);
        }
    }

    fn is_ready(&self, bytes: usize) -> bool {
        self.with(|scheduler, now| scheduler.on_ready(self.id, bytes, now))
    }

    fn take_turn(&self, bytes: usize, max_hold: Duration, is_closed: impl Fn() -> bool) {
        // Lower the timer slack: the default of 50 µs is half the gap between two paced frames.
        _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1000));
        let (_next_in_line, began) = (self.next_in_line.lock(), Instant::now());
        let ask = |is_closed: bool| {
            self.with(|scheduler, now| {
                let turn = match now - began < max_hold {
                    true => scheduler.next_turn(self.id, now),
                    false => scheduler.next_paced_turn(self.id, now),
                };
                if turn <= now || is_closed {
                    scheduler.on_turn(self.id, bytes, now);
                    return None;
                }
                Some(turn - now)
            })
        };
        while let Some(wait) = ask(is_closed()) {
            sleep(wait.min(POLL));
        }
    }

    /// Records whether this migration has pages to send, and is limited by full send buffers.
    pub fn set_sockets_full(&self, are_full: bool) {
        self.with(|scheduler, now| scheduler.set_sockets_full(self.id, are_full, now));
    }

    /// Returns whether this migration may start to send. If not, it is queued, and should ask again
    /// soon.
    pub fn try_start(&self) -> bool {
        self.with(|scheduler, now| scheduler.try_start(self.id, now))
    }

    /// Takes this migration out of the queue, whatever is ahead of it.
    pub fn dequeue(&self) {
        self.with(|scheduler, _| scheduler.dequeue(self.id));
    }

    /// Makes this a copy ahead, which any other flow that is busy holds back, on any path.
    pub fn set_background(&self) {
        self.with(|scheduler, _| scheduler.set_background(self.id));
    }

    /// Gives this flow of disk blocks the place in the queue of its migration's flow.
    pub fn stand_with(&self, migration: &Flow) {
        self.with(|scheduler, _| scheduler.stand_with(self.id, migration.id));
    }

    /// Records that this flow will neither send nor ping for a while, so that nobody waits for it.
    pub fn on_idle(&self) {
        self.set_remaining(0);
        let mut arbiter = self.link.0.arbiter.lock();
        arbiter.leave(self.membership.1);
        arbiter.join(self.membership.1);
    }

    /// Changes this migration's own bandwidth limit.
    pub fn set_cap(&self, cap: Option<u64>) {
        self.with(|scheduler, _| scheduler.set_cap(self.id, cap));
    }

    /// Records the bytes left to send, so that the next migration in the queue can start shortly
    /// before this one ends.
    pub fn set_remaining(&self, bytes: u64) {
        self.with(|scheduler, _| scheduler.set_remaining(self.id, bytes));
    }

    /// Records that only a hot guest's hot pages are left. The migration then gets the link to
    /// itself, if it needs that to converge.
    pub fn set_converging(&self, is_converging: bool) {
        self.with(|scheduler, _| scheduler.set_converging(self.id, is_converging));
    }

    /// Records that the guest is paused, or waits for its writes to be sent, until its precopy ends.
    /// It goes ahead of those that run.
    pub fn set_suspended(&self) {
        self.with(|scheduler, _| scheduler.set_suspended(self.id));
    }

    /// Records whether the guest is waiting for pages. Urgent flows go first, and are paced.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.with(|scheduler, now| scheduler.set_urgent(self.id, is_urgent, now));
    }

    /// Asks to have the links of both hosts to itself, until [`Self::end_handover`].
    pub fn reserve(&self) {
        self.with(|scheduler, _| scheduler.reserve(self.id));
    }

    /// Whether the other migrations have stopped for this one.
    pub fn is_cleared(&self) -> bool {
        self.with(|scheduler, now| scheduler.is_cleared(self.id, now))
    }

    /// The queueing delay that the latest ping met.
    pub fn queue(&self) -> Duration {
        self.with(|scheduler, _| scheduler.queue(self.id))
    }

    /// Ends precopy, and makes the flow urgent. If the postcopy `is_brief`, it is not paced at
    /// first.
    pub fn begin_handover(&self, is_brief: bool) {
        self.with(|scheduler, now| scheduler.begin_handover(self.id, is_brief, now));
    }

    /// Just before the pause: stops other migrations, also other hosts' to the same destination,
    /// and waits for the queues that they made to drain.
    pub fn await_drained_link(&self) {
        let since = Instant::now();
        while !self.with(|scheduler, now| scheduler.clear_link(self.id, since, now)) {
            sleep(POLL / 4);
        }
    }

    /// Lets other migrations send again, once the commit has been sent.
    pub fn end_handover(&self) {
        self.with(|scheduler, now| scheduler.end_handover(self.id, now));
    }

    /// Counts an answer to a page fault, which was sent without waiting for its turn.
    pub fn on_sent_urgently(&self, bytes: usize) {
        self.urgent_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn on_ack(&self, bytes: usize) {
        self.with(|scheduler, now| {
            scheduler.on_sent_urgently(self.id, self.urgent_bytes.swap(0, Relaxed), now);
            scheduler.on_ack(self.id, bytes, now);
        });
    }

    /// The demand to send to the destination before the next ping, if one is due.
    pub fn poll_demand(&self) -> Option<Demand> {
        let (demand, now) = self.with(|scheduler, now| (scheduler.demand(self.id, now), now));
        retell(&mut self.told_demand.lock(), demand, now)
    }

    /// The same for the claim, which this also tells to this host's arbiter.
    pub fn poll_claim(&self, max_downtime_ms: u64) -> Option<Claim> {
        let (claim, now) = self.with(|scheduler, now| (scheduler.claim(self.id, now), now));
        let mut told = self.told_claim.lock();
        if told.is_none() && claim == Claim::default() {
            return None;
        }
        retell(&mut told, claim, now)
            .inspect(|&it| self.link.on_claim(self.membership.1, it, max_downtime_ms))
    }

    /// Unless the destination `has_arbiter`, this host's decides alone.
    pub fn on_pong(&self, rtt: Duration, advice: Advice, grant: Option<Grant>, has_arbiter: bool) {
        let local = self.link.grant(self.membership.1);
        self.with(|scheduler, now| {
            scheduler.on_pong(self.id, rtt, advice, now);
            scheduler.on_grants(self.id, [local, if has_arbiter { grant } else { local }], now);
        });
    }

    pub fn on_socket_queues(&self, queues: SocketQueues) {
        self.with(|scheduler, now| scheduler.on_socket_queues(self.id, queues, now));
    }

    pub fn on_session_opened(&self) {
        self.is_session_closed.store(false, Relaxed);
    }

    /// Releases the workers that wait in [`Self::await_turn`], so that they find their sockets
    /// closed.
    pub fn on_session_closed(&self) {
        self.is_session_closed.store(true, Relaxed);
        self.with(|scheduler, now| scheduler.on_disconnected(self.id, now));
    }

    /// How long to wait before the next ping.
    pub fn ping_interval(&self) -> Duration {
        self.with(|scheduler, now| scheduler.ping_interval(self.id, now))
    }

    /// The path's minimum RTT, or zero until that is known.
    pub fn min_rtt(&self) -> Duration {
        self.with(|scheduler, _| scheduler.path_of(self.id).estimator.min_rtt())
    }

    /// Bytes a second that the path carries, once that has been measured.
    pub fn rate(&self) -> Option<f64> {
        self.with(|scheduler, _| scheduler.rate(self.id))
    }

    /// Bytes a second that the path carried in its trial, with the link to itself.
    pub fn rate_alone(&self) -> Option<f64> {
        self.with(|scheduler, _| scheduler.path_of(self.id).rate_alone())
    }

    /// Whether another migration is keeping this one off the link.
    pub fn is_held(&self) -> bool {
        self.with(|scheduler, now| scheduler.is_held(self.id, now))
    }

    /// Whether another migration has kept this one off the link since the last call.
    pub fn has_yielded(&self) -> bool {
        self.with(|scheduler, _| scheduler.take_yielded(self.id))
    }

    /// For how long other migrations have kept this one off the link.
    pub fn time_held(&self) -> Duration {
        self.with(|scheduler, _| scheduler.time_held(self.id))
    }

    /// The most bytes that a frame should have.
    pub fn frame_bytes(&self) -> usize {
        self.frame_bytes.load(Relaxed)
    }

    /// The most that it may have, if its pages do not shrink as was expected.
    pub fn bearable_frame_bytes(&self) -> usize {
        self.bearable_frame_bytes.load(Relaxed)
    }

    /// Whether the network is what limits it.
    pub fn is_link_bound(&self) -> bool {
        self.with(|scheduler, now| scheduler.is_link_bound(self.id, now))
    }

    /// How long it can go without a new frame and lose nothing, if `unsent_bytes` wait in its sockets.
    pub fn slack(&self, unsent_bytes: usize) -> Duration {
        self.with(|scheduler, now| scheduler.slack(self.id, unsent_bytes, now))
    }

    /// How long `bytes` take on its path.
    pub fn time_for(&self, bytes: usize) -> Duration {
        self.with(|scheduler, _| scheduler.path_of(self.id).time_for(bytes))
    }

    fn with<T>(&self, act: impl FnOnce(&mut Scheduler, Instant) -> T) -> T {
        let (mut scheduler, now) = (self.link.0.scheduler.lock(), Instant::now());
        let outcome = act(&mut scheduler, now);
        let path = scheduler.path_of(self.id);
        self.frame_bytes.store(path.frame_bytes(), Relaxed);
        self.bearable_frame_bytes.store(path.bearable_frame_bytes(), Relaxed);
        outcome
    }
}

/// Gives `value` if the destination is due to be told it, and notes that it was.
fn retell<T: Copy + PartialEq>(
    told: &mut Option<(T, Instant)>,
    value: T,
    now: Instant,
) -> Option<T> {
    let is_due = told.is_none_or(|(earlier, at)| earlier != value || now > at + RETELL);
    is_due.then(|| told.insert((value, now)).0)
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.0.0.arbiter.lock().leave(self.1);
    }
}

impl Drop for Flow {
    fn drop(&mut self) {
        self.link.0.scheduler.lock().close(self.id, Instant::now());
    }
}

impl Drop for ArrivalGuard {
    fn drop(&mut self) {
        self.0.0.inflow.lock().end_arrival(self.1);
    }
}
