//! The pacing rate of a source that shares a destination which needs short queues. It is
//! delay-based, with multiplicative decrease. It reads no clock.
//!
//! The rate rises while pings meet no queue, and falls multiplicatively while they do, so the
//! sources' rates converge. It never falls far under the fair share that the destination names. If
//! pings stay slow even there, though the destination's link is not full, other traffic is causing
//! the delay, and the tolerance doubles. So neither cross traffic nor jitter can make the rate
//! collapse.

use std::time::{Duration, Instant};

use decant_protocol::message::FairShare;

use super::estimator::Estimator;

/// The minimum rate, as a share of the fair rate. With all sources at it, the queue drains.
const FLOOR: f64 = 0.85;

/// The lowest starting rate, in bytes a second. A destination whose link has not yet been full
/// names far too low a share.
const MIN_START: f64 = 10e6;

/// The time constant of a decrease: this time or this many RTTs, whichever is longer. It is the
/// unit of the times below.
const RESPONSE: (Duration, u32) = (Duration::from_millis(100), 10);

/// The most time that one ping accounts for.
const MAX_STEP: f64 = 0.2;

/// The least and the most speed of an increase, relative to a decrease. As in CUBIC, it grows the
/// longer there has been no queue.
const INCREASE: (f64, f64) = (0.25, 1.2);

/// The same in slow start.
const SLOW_START: f64 = 2.0;

/// The queueing delay that is tolerated at first, unless half the RTT is more. It can double
/// `MAX_BACKOFF` times.
pub const TOLERANCE: Duration = Duration::from_millis(5);
const MAX_BACKOFF: u32 = 4;

/// Twice the jitter is tolerated too, counting at most this much jitter, since a lost ping looks
/// like a great deal.
const MAX_JITTER: Duration = Duration::from_millis(5);

/// The tolerance doubles after the first time with a queue at the minimum rate, and halves after
/// the second with a full link.
const PATIENCE: (f64, f64) = (1.0, 5.0);

#[derive(Debug)]
pub struct Share {
    /// Bytes a second, as are all rates here.
    rate: f64,
    /// Neither plain TCP nor pacing has met a queue yet, so the rate doubles quickly.
    is_slow_start: bool,
    changed_at: Instant,
    /// For how long the rate has risen.
    rising: f64,
    /// The time spent with a queue at the minimum rate, less the time with a full link.
    stuck: f64,
    backoff: u32,
}

impl Share {
    pub fn new(fair: f64, estimator: &Estimator, now: Instant) -> Self {
        let rate = MIN_START.max(FLOOR * fair);
        let is_slow_start = estimator.plain_rtt() < estimator.min_rtt() + TOLERANCE;
        Self { rate, is_slow_start, changed_at: now, rising: 0.0, stuck: 0.0, backoff: 0 }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Adjusts the rate for the latest RTT. It rises only if `is_binding`: if frames are waiting
    /// for the pacer.
    pub fn on_rtt(&mut self, estimator: &Estimator, share: FairShare, is_binding: bool) {
        let fair = share.rate.max(1) as f64;
        let (min_rtt, (rtt, now)) = (estimator.min_rtt(), estimator.latest_rtt());
        let elapsed = now - std::mem::replace(&mut self.changed_at, now);
        let step = elapsed.div_duration_f64(RESPONSE.0.max(RESPONSE.1 * min_rtt)).min(MAX_STEP);
        let tolerance = TOLERANCE.max(min_rtt / 2) * (1 << self.backoff);
        let has_queue = rtt - min_rtt > tolerance + 2 * estimator.jitter().min(MAX_JITTER);
        if has_queue {
            (self.rate, self.rising) = ((1.0 - step) * self.rate, 0.0);
            self.is_slow_start = false;
        } else if is_binding && self.is_slow_start {
            self.rate *= 1.0 + SLOW_START * step;
        } else if is_binding {
            self.rising += step;
            let gain = (INCREASE.0 * self.rising).clamp(INCREASE.0, INCREASE.1);
            self.rate += step * gain * self.rate.midpoint(fair);
        }
        let is_stuck = has_queue && self.rate < FLOOR * fair;
        self.rate = self.rate.max(FLOOR * fair);
        self.stuck += if share.is_full { -step } else { f64::from(is_stuck) * step };
        if self.stuck > PATIENCE.0 {
            (self.backoff, self.stuck) = (MAX_BACKOFF.min(self.backoff + 1), 0.0);
        } else if self.backoff == 0 {
            self.stuck = self.stuck.max(0.0);
        } else if self.stuck < -PATIENCE.1 {
            (self.backoff, self.stuck) = (self.backoff - 1, 0.0);
        }
        tracing::trace!(?rtt, ?share, self.rate, self.backoff);
    }
}
