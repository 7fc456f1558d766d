//! The pacing rate of a path in postcopy: just under its capacity, so that page faults meet no
//! queue. Like BBR, it cruises and probes. It reads no clock.
//!
//! ```text
//!             3 samples, a queue              on a timer
//!   Measuring ───────────────────> Cruising ───────────────> Probing ──┐ the path delivered
//!   (plain TCP) <───────────────── (97%)    <─────────────── (120%+) <─┘ it: double the excess
//!               it is not working             it did not
//! ```
//!
//! Percentages are of the capacity, which is what plain TCP got. A queue longer than the tolerance
//! pauses the pacer until it has drained, and never lowers the capacity. If the delay was jitter or
//! someone else's queue, pausing does not help and the delivery rate falls. Each time that it is
//! under 85% the tolerance doubles.
//!
//! Pacing is not working if, twice in a row, the rate is that low or the RTT is hardly shorter than
//! plain TCP's. So a mistake costs faults some latency, and never the drain its link.

use std::time::{Duration, Instant};

use decant_protocol::cast::narrow;

use super::estimator::{Estimator, Sample};

/// The pacing rate while cruising, as a share of the capacity. Any higher, and bursts of frames
/// make a queue.
const CRUISE_GAIN: f64 = 0.97;

/// Pacing is judged by the mean of this many samples.
const JUDGED_SAMPLES: usize = 4;

/// The delivery rate is too low under this share of the capacity.
const LOW_SHARE: f64 = 0.85;

/// Pacing must shorten the RTT to this share of plain TCP's. If it does not, other traffic is
/// making the queue.
const RTT_SHARE: f64 = 0.75;

/// A path that has just changed may well change again, so probes start early and back off.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(75);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(600);
const FIRST_PROBE_EXCESS: f64 = 0.2;

/// How many samples of plain TCP are taken before pacing starts.
const MEASUREMENT: usize = 3;

/// The number of samples after pacing failed to shorten the RTT. Plain TCP then costs faults
/// nothing, so it runs for longer.
const LONG_MEASUREMENT: usize = 12;

/// A standing queue is inferred from this many slow pings in a row, over at least `QUEUE_TIME` and
/// one RTT. A late thread delays only some pings.
const QUEUE_PINGS: u32 = 3;
const QUEUE_TIME: Duration = Duration::from_millis(3);

/// The queueing delay that is tolerated before any backoff, unless half the RTT is more.
const MIN_TOLERANCE: Duration = Duration::from_micros(150);
const MAX_BACKOFF: u32 = 12;

#[derive(Debug)]
pub struct Controller {
    state: State,
    /// The minimum RTT since pacing began. Queueing delay is measured from it, so that a delay
    /// which pacing cannot remove is ignored.
    base_rtt: Option<Duration>,
    /// The current run of slow pings: when the first came, how many, and the least delay.
    slow_pings: Option<(Instant, u32, Duration)>,
    /// When the pacer's last pause ended. Pings sent before then met the old queue, and are
    /// ignored.
    drained_at: Instant,
    /// How many times the tolerance has doubled.
    backoff: u32,
    probe_interval: Duration,
    /// The samples taken while cruising that have yet to be judged.
    samples: Vec<Sample>,
    was_failing: bool,
}

#[derive(Debug)]
enum State {
    Measuring { samples_left: usize },
    Cruising { until: Instant },
    Probing { excess: f64 },
}

impl Controller {
    pub fn new(estimator: &Estimator, now: Instant) -> Self {
        let mut this = Self {
            state: State::Measuring { samples_left: MEASUREMENT },
            base_rtt: None,
            slow_pings: None,
            drained_at: now,
            backoff: 0,
            probe_interval: MIN_PROBE_INTERVAL,
            samples: Vec::new(),
            was_failing: false,
        };
        if estimator.samples() >= MEASUREMENT && has_queue(estimator) {
            this.cruise(
                if estimator.is_steady() { MAX_PROBE_INTERVAL } else { MIN_PROBE_INTERVAL },
                now,
            );
        }
        this
    }

    /// The pacing rate as a share of the capacity. `None` is plain TCP.
    pub fn gain(&self) -> Option<f64> {
        match self.state {
            State::Measuring { .. } => None,
            State::Cruising { .. } => Some(CRUISE_GAIN),
            State::Probing { excess } => Some(1.0 + excess),
        }
    }

    /// The longest queueing delay that does not pause the pacer.
    pub fn tolerance(&self) -> Duration {
        MIN_TOLERANCE.max(self.base_rtt.unwrap_or_default() / 2) * (1 << self.backoff)
    }

    /// Takes an RTT sample. If a standing queue has formed, returns how long the pacer should pause
    /// to drain it.
    pub fn on_rtt(&mut self, rtt: Duration, now: Instant) -> Option<Duration> {
        self.gain()?;
        let delay = rtt - *self.base_rtt.insert(self.base_rtt.map_or(rtt, |base| base.min(rtt)));
        if delay <= self.tolerance() || now < self.drained_at + rtt {
            self.slow_pings = None;
            return None;
        }
        let (since, count, queue) = self.slow_pings.get_or_insert((now, 0, delay));
        (*count, *queue) = (*count + 1, delay.min(*queue));
        let is_standing = *count >= QUEUE_PINGS && now - *since >= QUEUE_TIME.max(rtt - delay);
        let (.., queue) = self.slow_pings.take_if(|_| is_standing)?;
        // While probing the queue is growing, so use the latest delay and not the least.
        let queue = if matches!(self.state, State::Probing { .. }) { delay } else { queue };
        self.drained_at = now + queue;
        Some(queue)
    }

    pub fn on_sample(&mut self, sample: Sample, estimator: &mut Estimator, now: Instant) {
        let share = sample.rate / estimator.capacity().unwrap_or(sample.rate);
        match &mut self.state {
            State::Measuring { .. } | State::Cruising { .. } if sample.is_app_limited => {}
            State::Measuring { samples_left } => {
                estimator.record(sample);
                *samples_left = samples_left.saturating_sub(1);
                if *samples_left == 0 && has_queue(estimator) {
                    (self.base_rtt, self.was_failing) = (None, false);
                    self.cruise(MIN_PROBE_INTERVAL, now);
                }
            }
            State::Cruising { until } => {
                if now >= *until {
                    self.state = State::Probing { excess: FIRST_PROBE_EXCESS };
                    estimator.restart_sample(now);
                }
                self.samples.push(sample);
                if self.samples.len() == JUDGED_SAMPLES {
                    self.judge(estimator);
                }
            }
            State::Probing { excess } if share > 1.0 + *excess / 2.0 => *excess *= 2.0,
            // The probe has found its limit. Take the last sample as the capacity, since a shaper's
            // burst may have inflated the earlier ones.
            State::Probing { excess }
                if *excess > FIRST_PROBE_EXCESS && share > 1.0 + FIRST_PROBE_EXCESS =>
            {
                estimator.raise(sample.rate);
                self.samples.clear();
                self.cruise(MIN_PROBE_INTERVAL, now);
            }
            State::Probing { .. } => {
                if self.probe_interval == MAX_PROBE_INTERVAL && !self.was_failing {
                    self.backoff = self.backoff.saturating_sub(1);
                }
                self.cruise(MAX_PROBE_INTERVAL.min(2 * self.probe_interval), now);
            }
        }
    }

    fn judge(&mut self, estimator: &mut Estimator) {
        let count = self.samples.len();
        let rate = self.samples.iter().map(|it| it.rate).sum::<f64>() / count as f64;
        let rtt =
            self.samples.drain(..).map(|it| it.rtt).sum::<Duration>() / narrow::<u32, _>(count);
        let is_low = estimator.capacity().is_some_and(|it| rate < LOW_SHARE * it);
        let is_in_vain = rtt > estimator.plain_rtt().mul_f64(RTT_SHARE);
        let is_failing = is_in_vain || is_low;
        self.backoff = MAX_BACKOFF.min(self.backoff + u32::from(is_low));
        if std::mem::replace(&mut self.was_failing, is_failing) && is_failing {
            estimator.forget_samples();
            let samples_left = if is_in_vain { LONG_MEASUREMENT } else { MEASUREMENT };
            self.state = State::Measuring { samples_left };
        }
    }

    fn cruise(&mut self, probe_interval: Duration, now: Instant) {
        self.probe_interval = probe_interval;
        self.state = State::Cruising { until: now + probe_interval };
    }
}

/// Whether plain TCP makes a queue that pacing could shorten. If not, TCP may still be speeding up.
fn has_queue(estimator: &Estimator) -> bool {
    estimator.min_rtt() < estimator.plain_rtt().mul_f64(RTT_SHARE)
}
