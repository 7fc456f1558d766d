//! Paces a source while it shares a destination that needs short queues. Time is an argument.
//!
//! The rate rises while pings meet no queue, and falls multiplicatively while they do, so the
//! sources' rates converge. It never falls far under the fair share that the destination names. If
//! pings stay slow even there, the queue is someone else's, and the tolerance doubles. So neither
//! that nor jitter can make the rate collapse.

use std::time::{Duration, Instant};

use super::estimator::Estimator;

/// The least rate, as a share of the fair one. With all sources there, the queue drains.
const FLOOR: f64 = 0.85;

/// A destination that has yet to be filled names far too low a share. No rate starts under this.
const MIN_START: f64 = 10e6;

/// The time constant of a decrease, in time and in RTTs. The times below are in these.
const RESPONSE: (Duration, u32) = (Duration::from_millis(100), 10);

/// The most time that one ping stands for.
const MAX_STEP: f64 = 0.2;

/// An increase is this much slower than a decrease. As in CUBIC, it quickens the longer there has
/// been no queue.
const INCREASE: (f64, f64) = (0.25, 1.2);

/// The queue that is left alone at first, unless half the RTT is more, and how far that can double.
pub const TOLERANCE: Duration = Duration::from_millis(5);
const MAX_BACKOFF: u32 = 4;

/// So many times the jitter is left alone besides.
const JITTERS: u32 = 2;

/// At the floor, a queue of the sources' own making drains within this time.
const PATIENCE: f64 = 2.0;

#[derive(Debug)]
pub struct Share {
    /// Bytes a second, as are all rates here.
    rate: f64,
    changed_at: Instant,
    /// For how long the rate has risen, and for how long there has lately been a queue at the floor.
    rising: f64,
    stuck: f64,
    backoff: u32,
}

impl Share {
    pub fn new(fair: f64, now: Instant) -> Self {
        let rate = MIN_START.max(FLOOR * fair);
        Self { rate, changed_at: now, rising: 0.0, stuck: 0.0, backoff: 0 }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The rate rises only if it `is_binding`, so that frames wait for the pacer.
    pub fn on_rtt(&mut self, estimator: &Estimator, fair: f64, is_binding: bool) {
        let (min_rtt, (rtt, now)) = (estimator.min_rtt(), estimator.latest_rtt());
        let elapsed = now - std::mem::replace(&mut self.changed_at, now);
        let step = elapsed.div_duration_f64(RESPONSE.0.max(RESPONSE.1 * min_rtt)).min(MAX_STEP);
        let tolerance = TOLERANCE.max(min_rtt / 2) * (1 << self.backoff);
        let has_queue = rtt - min_rtt > tolerance + JITTERS * estimator.jitter();
        if has_queue {
            (self.rate, self.rising) = ((1.0 - step) * self.rate, 0.0);
        } else if is_binding {
            self.rising += step;
            let gain = (INCREASE.0 * self.rising).clamp(INCREASE.0, INCREASE.1);
            self.rate += step * gain * self.rate.midpoint(fair);
        }
        let is_stuck = has_queue && self.rate < FLOOR * fair;
        self.rate = self.rate.max(FLOOR * fair);
        self.stuck = (self.stuck + if is_stuck { step } else { -step / 4.0 }).max(0.0);
        if self.stuck > PATIENCE && self.backoff < MAX_BACKOFF {
            (self.backoff, self.stuck) = (self.backoff + 1, 0.0);
        }
    }
}
