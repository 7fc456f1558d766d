//! Paces a source while it shares a destination that needs short queues. Time is an argument.
//!
//! The rate rises additively while pings meet no queue, and falls multiplicatively while they do, so
//! the sources' rates converge. It never falls far under the fair share that the destination
//! names. If pings stay slow even there, the delay is jitter or someone else's queue, and the
//! tolerance doubles. So neither can make the rate collapse.

use std::time::{Duration, Instant};

/// The least rate, as a share of the fair one. With all sources there, the queue drains.
const FLOOR: f64 = 0.85;

/// The time constant of a decrease, in time and in RTTs. An increase is slower by `INCREASE`.
const RESPONSE: (Duration, u32) = (Duration::from_millis(100), 10);
const INCREASE: f64 = 0.25;

/// If plain TCP has not measured the path, the destination's peak may be far too low. The rate then
/// starts at no less than this,
const MIN_START: f64 = 10e6;
/// grows by this share each time constant until a ping meets a queue,
const SLOW_START_GAIN: f64 = 1.2;
/// and then falls to this share at once.
const SLOW_START_EXIT: f64 = 0.7;

/// The most of a time constant which one ping stands for.
const MAX_STEP: f64 = 0.2;

/// The queue that is left alone at first, unless half the RTT is more, and how far that can double.
pub const TOLERANCE: Duration = Duration::from_millis(5);
const MAX_BACKOFF: u32 = 4;

/// At the floor, a queue of the sources' own making drains within this many time constants.
const PATIENCE: f64 = 2.0;

#[derive(Debug)]
pub struct Share {
    /// Bytes a second, as are all rates here.
    rate: f64,
    is_in_slow_start: bool,
    changed_at: Instant,
    /// For how many time constants pings have lately been slow though the rate was at its floor.
    slow_at_floor: f64,
    backoff: u32,
}

impl Share {
    pub fn new(fair: f64, is_measured: bool, now: Instant) -> Self {
        Self {
            rate: (FLOOR * fair).max(if is_measured { 0.0 } else { MIN_START }),
            is_in_slow_start: !is_measured,
            changed_at: now,
            slow_at_floor: 0.0,
            backoff: 0,
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The rate rises only if it `is_binding`, so that frames wait for the pacer.
    pub fn on_rtt(
        &mut self,
        rtt: Duration,
        min_rtt: Duration,
        fair: f64,
        is_binding: bool,
        now: Instant,
    ) {
        let elapsed = now - std::mem::replace(&mut self.changed_at, now);
        let step = elapsed.div_duration_f64(RESPONSE.0.max(RESPONSE.1 * min_rtt)).min(MAX_STEP);
        let has_queue = rtt - min_rtt > TOLERANCE.max(min_rtt / 2) * (1 << self.backoff);
        let rate = match (has_queue, self.is_in_slow_start) {
            (true, true) => SLOW_START_EXIT * self.rate,
            (true, false) => (1.0 - step) * self.rate,
            (false, _) if !is_binding => self.rate,
            (false, true) => (1.0 + step * SLOW_START_GAIN) * self.rate,
            (false, false) => self.rate + step * INCREASE * self.rate.midpoint(fair),
        };
        self.rate = rate.max(FLOOR * fair);
        self.is_in_slow_start &= !has_queue;

        let change = if has_queue && rate < self.rate { step } else { -step / 2.0 };
        self.slow_at_floor = (self.slow_at_floor + change).max(0.0);
        if self.slow_at_floor > PATIENCE && self.backoff < MAX_BACKOFF {
            (self.backoff, self.slow_at_floor, self.is_in_slow_start) =
                (self.backoff + 1, 0.0, true);
        }
    }
}
