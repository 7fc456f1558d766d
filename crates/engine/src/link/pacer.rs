//! Spaces frames out, so that the link stays nearly full and its queue stays empty.

use std::time::{Duration, Instant};

/// A sender that woke late may catch up on this much.
const CREDIT: Duration = Duration::from_micros(300);

/// The share of the link to aim for. Any nearer to all of it, and frames that bunch make a queue.
const AIM: f64 = 0.97;

/// How far under its aim the rate drops when a queue has formed.
const RETREAT: f64 = 0.05;

/// How long it then takes to come back, if round trips are short.
const RETURN: Duration = Duration::from_millis(80);

/// How many times longer it takes if the link has never been seen to carry more.
const CAUTION: u32 = 5;

/// When the next frame may go.
#[derive(Debug)]
pub struct Clock {
    next: Instant,
    /// The rate that the last frame was charged at.
    rate: f64,
}

impl Clock {
    pub fn new(now: Instant) -> Self {
        Self { next: now, rate: f64::INFINITY }
    }

    pub fn next(&self) -> Instant {
        self.next
    }

    pub fn charge(&mut self, bytes: usize, rate: f64, now: Instant) {
        self.rate = rate;
        self.next = self.next.max(now.checked_sub(CREDIT).unwrap_or(now)) + self.time_for(bytes);
    }

    /// Charges for bytes that went without waiting. They put the next frame off by `most_debt` at most.
    pub fn charge_after(&mut self, bytes: usize, rate: f64, most_debt: Duration, now: Instant) {
        let latest = self.next.max(now + most_debt);
        self.charge(bytes, rate, now);
        self.next = self.next.min(latest);
    }

    pub fn refund(&mut self, bytes: usize) {
        self.next = self.next.checked_sub(self.time_for(bytes)).unwrap_or(self.next);
    }

    /// Sends nothing for as long as a queue takes to drain.
    pub fn drain(&mut self, queue: Duration, now: Instant) {
        self.next = self.next.max(now + queue);
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.rate)
    }
}

/// The rate to send at. Like CUBIC's window, it returns quickly to just under the rate at which a
/// queue last formed, lingers there, and then looks for more, ever faster.
#[derive(Debug)]
pub struct Pace {
    aim: f64,
    since: Instant,
    period: Duration,
    /// The aim by what the link delivered when it was full.
    first_aim: f64,
}

impl Pace {
    pub fn new(capacity: f64, round_trip: Duration, now: Instant) -> Self {
        let aim = AIM * capacity;
        Self { aim, since: now, period: RETURN.max(30 * round_trip), first_aim: aim }
    }

    /// Bytes a second.
    pub fn rate(&self, now: Instant) -> f64 {
        let has_room = self.aim < (1.0 - RETREAT) * self.first_aim;
        let period = if has_room { self.period } else { CAUTION * self.period };
        let progress = (now - self.since).div_duration_f64(period) - 1.0;
        // Long without a queue, the capacity must be far off: another sender has left, say.
        let leap = (4.0 * (progress - 1.5)).clamp(0.0, 30.0).exp2();
        self.aim * (1.0 + RETREAT * progress.min(1.0).powi(3)) * leap
    }

    /// Pings have been a little slow. That may be threads that woke late, which slowing down would
    /// not cure, so it never takes the aim further under the first.
    pub fn hesitate(&mut self, delivered: Option<f64>, now: Instant) {
        let aim = self.rate(now).min(aim_for(delivered).max(self.first_aim));
        (self.aim, self.since) = (aim.max(self.aim.min(self.first_aim)), now);
    }

    /// A real queue has formed. However it came about, it must not stop the migration.
    pub fn retreat(&mut self, delivered: Option<f64>, now: Instant) {
        let aim = self.rate(now).min(aim_for(delivered));
        (self.aim, self.since) = (aim.max(self.first_aim / 4.0), now);
    }
}

/// For a link that lately `delivered` this many bytes a second, if that is known.
fn aim_for(delivered: Option<f64>) -> f64 {
    AIM * delivered.unwrap_or(f64::INFINITY)
}
