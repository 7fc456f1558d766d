//! The pacer, which rate-limits sending: a token bucket, kept as the time at which the next frame may go.

use std::time::{Duration, Instant};

/// The most that answers to page faults may delay the next paced frame. They bypass the pacer, so
/// without this limit a guest that faults for long would build up a debt for bytes that have long
/// been delivered.
const MAX_DEBT: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct Pacer {
    next: Instant,
    /// The bucket's size, as time: a worker that woke late may catch up by this much.
    pub burst: Duration,
}

impl Pacer {
    pub fn new(burst: Duration, now: Instant) -> Self {
        Self { next: now, burst }
    }

    pub fn next(&self) -> Instant {
        self.next
    }

    /// How long the writer can stay away before the bucket overflows, and some of the rate is lost.
    pub fn slack(&self, now: Instant) -> Duration {
        (self.next + self.burst).saturating_duration_since(now)
    }

    /// Charges a frame of `bytes` at `rate` bytes a second.
    pub fn on_sent(&mut self, bytes: usize, rate: f64, now: Instant) {
        let start = self.next.max(now.checked_sub(self.burst).unwrap_or(now));
        self.next = start + Duration::from_secs_f64(bytes as f64 / rate);
    }

    /// Charges bytes that bypassed the pacer, up to [`MAX_DEBT`].
    pub fn on_sent_urgently(&mut self, bytes: usize, rate: f64, now: Instant) {
        let latest = self.next.max(now + MAX_DEBT);
        self.on_sent(bytes, rate, now);
        self.next = self.next.min(latest);
    }

    /// Sends nothing for `time`, so that a queue of that length drains.
    pub fn pause(&mut self, time: Duration, now: Instant) {
        self.next = self.next.max(now + time);
    }

    /// Lets the next frame go by `deadline` at the latest, whatever the debt.
    pub fn open_by(&mut self, deadline: Instant) {
        self.next = self.next.min(deadline);
    }
}
