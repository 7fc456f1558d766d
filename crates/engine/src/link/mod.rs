//! The host's link, which all its migrations share. The [`scheduler`] decides; this makes threads
//! wait for it.

mod crew;
mod meter;
mod pacer;
mod path;
mod scheduler;
mod turns;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

pub use self::path::Ping;
use self::scheduler::{FlowId, Scheduler, Turn};
pub use self::turns::{Quota, Turns};

#[derive(Clone)]
pub struct Link(Arc<Mutex<State>>);

struct State {
    scheduler: Scheduler,
    /// The flows that wait for room, not for a time.
    blocked: BTreeMap<FlowId, Arc<Condvar>>,
}

/// One outgoing migration's bulk traffic. Older flows go first.
pub struct Flow {
    link: Link,
    id: FlowId,
    turn: Arc<Condvar>,
    /// Urgent bytes that the scheduler has yet to hear of. A fault must not wait for its lock.
    unannounced: AtomicUsize,
}

/// Room for one frame, which is given back when this is dropped.
pub struct Permit {
    link: Link,
    to: IpAddr,
    bytes: usize,
    since: Instant,
    delivered: bool,
}

/// Keeps the link's queue short, for a guest that is arriving on this host, until it is dropped.
pub struct Hurry(Link);

impl Link {
    /// `cap` is the operator's limit, in bytes a second.
    pub fn new(cap: Option<u64>) -> Self {
        let scheduler = Scheduler::new(cap, Instant::now());
        Self(Arc::new(Mutex::new(State { scheduler, blocked: BTreeMap::new() })))
    }

    /// `cap` is a limit for this flow alone, which holds until it is urgent.
    pub fn flow(&self, to: IpAddr, cap: Option<u64>) -> Flow {
        let id = self.change(|scheduler, now| scheduler.open(to, cap, now));
        Flow { link: self.clone(), id, turn: Arc::default(), unannounced: 0.into() }
    }

    pub fn hurry(&self) -> Hurry {
        self.change(|scheduler, _| scheduler.arrivals += 1);
        Hurry(self.clone())
    }

    /// How many threads should write to it.
    pub fn quota(&self) -> Quota {
        self.0.lock().scheduler.quota(Instant::now())
    }

    /// Whether a guest that is arriving here depends on short queues.
    pub fn has_arrivals(&self) -> bool {
        self.0.lock().scheduler.arrivals > 0
    }

    /// Changes the scheduler, and wakes the flows that this lets through.
    fn change<T>(&self, change: impl FnOnce(&mut Scheduler, Instant) -> T) -> T {
        let (State { scheduler, blocked }, now) = (&mut *self.0.lock(), Instant::now());
        let outcome = change(scheduler, now);
        scheduler.review(now);
        for (_, turn) in blocked.extract_if(.., |&id, _| scheduler.turn(id, now) != Turn::Blocked) {
            turn.notify_one();
        }
        outcome
    }
}

impl Flow {
    /// Waits up to `patience` for room to send `bytes`. From now until [`rest`](Self::rest), younger
    /// flows make way for this one.
    pub fn admit(&self, bytes: usize, patience: Duration) -> Option<Permit> {
        let deadline = Instant::now() + patience;
        let mut state = self.link.0.lock();
        state.scheduler.displaced(self.unannounced.swap(0, Ordering::Relaxed), Instant::now());
        loop {
            let now = Instant::now();
            let until = match state.scheduler.ask(self.id, now) {
                Turn::Now => break,
                _ if now >= deadline => return None,
                Turn::At(time) => time.min(deadline),
                Turn::Blocked => {
                    state.blocked.insert(self.id, self.turn.clone());
                    deadline
                }
            };
            self.turn.wait_until(&mut state, until);
            state.blocked.remove(&self.id);
        }
        drop(state);
        Some(self.charge(bytes))
    }

    /// Takes room without waiting for it.
    pub fn charge(&self, bytes: usize) -> Permit {
        let (to, since) =
            self.link.change(|scheduler, now| (scheduler.sent(self.id, bytes, now), now));
        Permit { link: self.link.clone(), to, bytes, since, delivered: false }
    }

    /// An answer to a fault has gone ahead of everything.
    pub fn sent_urgently(&self, bytes: usize) {
        self.unannounced.fetch_add(bytes, Ordering::Relaxed);
    }

    /// It has nothing to send for now.
    pub fn rest(&self) {
        self.link.change(|scheduler, _| scheduler.rest(self.id));
    }

    /// Whether its guest is about to wait for the link, or does. Urgent flows go first.
    pub fn set_urgent(&self, urgent: bool) {
        self.link.change(|scheduler, _| scheduler.set_urgent(self.id, urgent));
    }

    /// Once it is urgent, waits up to `patience` for the other flows' queue to go.
    pub fn await_calm(&self, patience: Duration) {
        let calm_at = self.link.0.lock().scheduler.calm_at();
        std::thread::sleep(calm_at.saturating_duration_since(Instant::now()).min(patience));
    }

    pub fn pinged(&self, ping: Ping) {
        self.link.change(|scheduler, now| scheduler.pinged(self.id, ping, now));
    }

    /// There will be no more pings until the next session.
    pub fn hang_up(&self) {
        self.link.change(|scheduler, _| scheduler.hang_up(self.id));
    }

    /// How long to wait before the next ping.
    pub fn ping_interval(&self) -> Duration {
        self.link.0.lock().scheduler.ping_interval(self.id)
    }

    /// The most bytes that a frame should have.
    pub fn frame_bytes(&self) -> usize {
        self.link.0.lock().scheduler.frame_bytes(self.id)
    }

    /// Whether the link holds it back, so that fewer bytes would be worth some work.
    pub fn is_link_bound(&self) -> bool {
        self.link.0.lock().scheduler.is_link_bound(self.id)
    }

    /// Whether it has had to make way since this was last asked.
    pub fn has_yielded(&self) -> bool {
        self.link.0.lock().scheduler.take_yielded(self.id)
    }
}

impl Drop for Flow {
    fn drop(&mut self) {
        self.link.change(|scheduler, _| scheduler.close(self.id));
    }
}

impl Permit {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The frame came out smaller than expected.
    pub fn shrink_to(&mut self, bytes: usize) {
        let unused = self.bytes.saturating_sub(bytes);
        if unused > 0 {
            self.bytes = bytes;
            self.link.change(|scheduler, _| scheduler.refund(self.to, unused));
        }
    }

    /// The frame was acknowledged. Gives how long that took.
    pub fn delivered(mut self) -> Duration {
        self.delivered = true;
        self.since.elapsed()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let since = self.delivered.then_some(self.since);
        self.link.change(|scheduler, now| scheduler.landed(self.to, self.bytes, since, now));
    }
}

impl Drop for Hurry {
    fn drop(&mut self) {
        self.0.change(|scheduler, _| scheduler.arrivals -= 1);
    }
}
