//! Paces a source while it shares a destination that needs short queues. Time is an argument.
//!
//! The rate rises while pings meet no queue, and falls multiplicatively while they do, so the
//! sources' rates converge. It never falls far under the fair share that the destination names. If
//! pings stay slow even there, though the destination's link is not full, the delay is not the
//! sources' doing and the tolerance doubles. So neither that nor jitter can make the rate collapse.

use std::time::{Duration, Instant};

use decant_protocol::message::FairShare;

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

/// Twice the jitter is left alone besides, up to this. A lost ping looks like great jitter.
const MAX_JITTER: Duration = Duration::from_millis(5);

/// The tolerance doubles after this long at the floor, and halves after this long with a full link.
const PATIENCE: (f64, f64) = (1.0, 5.0);

#[derive(Debug)]
pub struct Share {
    /// Bytes a second, as are all rates here.
    rate: f64,
    changed_at: Instant,
    /// For how long the rate has risen.
    rising: f64,
    /// Time stuck at the floor, less time with a full link.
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
    pub fn on_rtt(&mut self, estimator: &Estimator, share: FairShare, is_binding: bool) {
        let fair = share.rate.max(1) as f64;
        let (min_rtt, (rtt, now)) = (estimator.min_rtt(), estimator.latest_rtt());
        let elapsed = now - std::mem::replace(&mut self.changed_at, now);
        let step = elapsed.div_duration_f64(RESPONSE.0.max(RESPONSE.1 * min_rtt)).min(MAX_STEP);
        let tolerance = TOLERANCE.max(min_rtt / 2) * (1 << self.backoff);
        let has_queue = rtt - min_rtt > tolerance + 2 * estimator.jitter().min(MAX_JITTER);
        if has_queue {
            (self.rate, self.rising) = ((1.0 - step) * self.rate, 0.0);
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
