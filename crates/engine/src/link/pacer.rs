//! A token bucket, kept as the time at which the next frame may go.

use std::time::{Duration, Instant};

/// How far answers to faults may delay the next frame. They never wait, so they can outrun the rate
/// for as long as a guest faults, and the link has long carried them by the time that it stops.
const MAX_DEBT: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct Pacer {
    next: Instant,
    /// A writer that woke late may catch up on this much.
    pub burst: Duration,
}

impl Pacer {
    pub fn new(burst: Duration, now: Instant) -> Self {
        Self { next: now, burst }
    }

    pub fn next(&self) -> Instant {
        self.next
    }

    /// `rate` is in bytes a second.
    pub fn on_sent(&mut self, bytes: usize, rate: f64, now: Instant) {
        let start = self.next.max(now.checked_sub(self.burst).unwrap_or(now));
        self.next = start + Duration::from_secs_f64(bytes as f64 / rate);
    }

    /// The same for bytes that did not wait for their turn.
    pub fn on_sent_urgently(&mut self, bytes: usize, rate: f64, now: Instant) {
        let latest = self.next.max(now + MAX_DEBT);
        self.on_sent(bytes, rate, now);
        self.next = self.next.min(latest);
    }

    /// Sends nothing for `time`, so that a queue of that length drains.
    pub fn pause(&mut self, time: Duration, now: Instant) {
        self.next = self.next.max(now + time);
    }

    /// Lets the next frame go by `deadline`, whatever is owed.
    pub fn open_by(&mut self, deadline: Instant) {
        self.next = self.next.min(deadline);
    }
}
