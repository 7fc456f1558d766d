//! The host's link, which all its outgoing migrations share.
//!
//! ```text
//!   writer threads ──> scheduler ──> pacer ──> TCP (CUBIC) ──> qdisc ──> path ──> destination
//!         ^             whose turn     ^            │                                  │
//!         │                            │ rate       │ socket full                      │ acks,
//!         │                        controller       │                                  │ pongs
//!         │                            ^ capacity   │                                  │
//!         │                        estimator <──────┼──────────────────────────────────┘
//!         └─────────────────────────────────────────┘
//! ```
//!
//! TCP fills the link, and its backpressure is all that limits a writer. The [`scheduler`] puts
//! migrations in order. Only while a guest waits for pages does a path get a [`controller`], which
//! paces it to just under what TCP was getting. Those have no I/O; this file makes threads wait.

mod controller;
mod estimator;
mod pacer;
mod path;
mod scheduler;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;
mod turns;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

pub use self::path::SocketQueues;
use self::scheduler::{FlowId, Scheduler, Turn, Writer};
use self::turns::Turns;

#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    turns: Mutex<Turns<Arc<Condvar>>>,
    /// Guests in postcopy on this host.
    arrivals: AtomicUsize,
}

/// One outgoing migration's bulk traffic.
pub struct Flow {
    link: Link,
    id: FlowId,
    /// Answers to faults that the scheduler has yet to hear of. A fault must not wait for its lock.
    urgent_bytes: AtomicUsize,
    are_sockets_full: AtomicBool,
}

/// Marks a guest as in postcopy on this host, until it is dropped. Its sources then pace.
pub struct ArrivalGuard(Link);

impl Link {
    /// `cap` is the operator's limit, in bytes a second.
    pub fn new(cap: Option<u64>) -> Self {
        Self(Arc::new(Shared { turns: Turns::new(cap, Instant::now()).into(), arrivals: 0.into() }))
    }

    /// `cap` is a limit for this flow alone, which holds until it is urgent.
    pub fn flow(&self, to: IpAddr, cap: Option<u64>) -> Flow {
        let id = self.0.turns.lock().open(to, cap, Instant::now());
        Flow { link: self.clone(), id, urgent_bytes: 0.into(), are_sockets_full: false.into() }
    }

    pub fn arrival(&self) -> ArrivalGuard {
        self.0.arrivals.fetch_add(1, Ordering::Relaxed);
        ArrivalGuard(self.clone())
    }

    /// Whether a guest that is arriving here depends on short queues.
    pub fn has_arrivals(&self) -> bool {
        self.0.arrivals.load(Ordering::Relaxed) > 0
    }
}

impl Flow {
    /// Waits until a frame of `bytes` may be written. Any number of threads may call it.
    pub fn await_turn(&self, bytes: usize) {
        let (id, mut turns) = (self.id, self.link.0.turns.lock());
        let own = WAKE.with(Arc::clone);
        if !turns.request(id, Writer::Idle, || own.clone(), bytes, Instant::now()) {
            loop {
                turns.grant(Instant::now(), wake);
                match turns.poll(id, |it| Arc::ptr_eq(it, &own)) {
                    Turn::Now => break,
                    Turn::At(time) => _ = own.wait_until(&mut turns, time),
                    Turn::Blocked => own.wait(&mut turns),
                }
            }
        }
        turns.scheduler.on_writer(id, Writer::Writing, Writer::Idle, Instant::now());
    }

    /// Whether it has pages to send, and at least half its usable streams have no room.
    pub fn set_sockets_full(&self, are_full: bool) {
        let state = |are_full| if are_full { Writer::SocketFull } else { Writer::Idle };
        self.change(|scheduler, now| {
            let were_full = self.are_sockets_full.swap(are_full, Ordering::Relaxed);
            scheduler.on_writer(self.id, state(were_full), state(are_full), now);
        });
    }

    /// Whether only a hot guest's hot pages are left. Converging flows go before the others.
    pub fn set_converging(&self, is_converging: bool) {
        self.change(|scheduler, _| scheduler.set_converging(self.id, is_converging));
    }

    /// Precopy is over, and the flow is urgent. A brief postcopy is not paced at first.
    pub fn begin_handover(&self, is_brief: bool) {
        self.change(|scheduler, now| scheduler.begin_handover(self.id, is_brief, now));
    }

    /// Says whether it should start to send. If not, it is queued, and should ask again soon.
    pub fn try_start(&self) -> bool {
        self.change(|scheduler, now| scheduler.try_start(self.id, now))
    }

    /// Leaves the queue, whatever is ahead.
    pub fn dequeue(&self) {
        self.change(|scheduler, _| scheduler.dequeue(self.id));
    }

    /// Lets the next in the queue start shortly before this one ends.
    pub fn set_remaining(&self, bytes: u64) {
        self.change(|scheduler, _| scheduler.set_remaining(self.id, bytes));
    }

    /// Whether its guest is about to wait for the link, or does. Urgent flows go first, paced.
    pub fn set_urgent(&self, urgent: bool) {
        self.change(|scheduler, now| scheduler.set_urgent(self.id, urgent, now));
    }

    /// Once it is urgent, waits for what other migrations had written to leave the link.
    pub fn await_drained_link(&self) {
        std::thread::sleep(self.change(|scheduler, now| scheduler.clear_link(self.id, now)));
    }

    /// An answer to a fault has gone ahead of everything.
    pub fn on_sent_urgently(&self, bytes: usize) {
        self.urgent_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn on_ack(&self, bytes: usize) {
        self.change(|scheduler, now| {
            scheduler.on_sent_urgently(self.id, self.urgent_bytes.swap(0, Ordering::Relaxed), now);
            scheduler.on_ack(self.id, bytes, now);
        });
    }

    pub fn on_pong(&self, rtt: Duration, has_arrivals: bool) {
        self.change(|scheduler, now| scheduler.on_pong(self.id, rtt, has_arrivals, now));
    }

    pub fn on_socket_queues(&self, queues: SocketQueues) {
        self.change(|scheduler, now| scheduler.on_socket_queues(self.id, queues, now));
    }

    pub fn on_session_opened(&self) {
        self.link.0.turns.lock().set_session_closed(self.id, false);
    }

    /// Lets the session's writers go, so that they find their sockets closed.
    pub fn on_session_closed(&self) {
        self.link.0.turns.lock().set_session_closed(self.id, true);
        self.change(|scheduler, now| scheduler.on_disconnected(self.id, now));
    }

    /// How long to wait before the next ping.
    pub fn ping_interval(&self) -> Duration {
        self.link.0.turns.lock().scheduler.ping_interval(self.id)
    }

    /// Its path's round-trip time with no queue, or zero until that is known.
    pub fn min_rtt(&self) -> Duration {
        self.link.0.turns.lock().scheduler.min_rtt(self.id)
    }

    /// The most bytes that a frame should have.
    pub fn frame_bytes(&self) -> usize {
        self.link.0.turns.lock().scheduler.frame_bytes(self.id)
    }

    /// Bytes a second that its path carries, once that has been measured.
    pub fn rate(&self) -> Option<f64> {
        self.link.0.turns.lock().scheduler.capacity(self.id, Instant::now())
    }

    /// Whether the network is what limits it, so that fewer bytes are worth some CPU.
    pub fn is_link_bound(&self) -> bool {
        self.link.0.turns.lock().scheduler.is_link_bound(self.id)
    }

    /// Whether another migration is keeping it off the link.
    pub fn is_held(&self) -> bool {
        self.link.0.turns.lock().scheduler.is_held(self.id, Instant::now())
    }

    /// Whether it has been held since this was last asked.
    pub fn has_yielded(&self) -> bool {
        self.link.0.turns.lock().scheduler.take_yielded(self.id)
    }

    fn change<T>(&self, change: impl FnOnce(&mut Scheduler, Instant) -> T) -> T {
        let (mut turns, now) = (self.link.0.turns.lock(), Instant::now());
        let outcome = change(&mut turns.scheduler, now);
        turns.grant(now, wake);
        outcome
    }
}

impl Drop for Flow {
    fn drop(&mut self) {
        let (mut turns, now) = (self.link.0.turns.lock(), Instant::now());
        turns.close(self.id, now);
        turns.grant(now, wake);
    }
}

thread_local! {
    /// Wakes this thread when its turn has come.
    static WAKE: Arc<Condvar> = {
        // By default a sleep may run 50 µs over, which is half the gap between two paced frames.
        _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1000));
        Arc::default()
    };
}

fn wake(writer: &Arc<Condvar>) {
    writer.notify_one();
}

impl Drop for ArrivalGuard {
    fn drop(&mut self) {
        self.0.0.arrivals.fetch_sub(1, Ordering::Relaxed);
    }
}
