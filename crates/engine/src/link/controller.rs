//! Keeps one path's queue empty while a guest waits for pages on it. Time is an argument.
//!
//! ```text
//!                  3 samples                  every 600 ms
//!   Measuring ───────────────────> Cruising ───────────────> Probing ──┐ the path delivered
//!   (plain TCP) <───────────────── (97%)    <─────────────── (120%+) <─┘ it: double the excess
//!                under 85%, twice              it did not
//! ```
//!
//! Percentages are of the capacity, which is what plain TCP got. A queue longer than the tolerance
//! pauses the pacer until it has drained, and never lowers the capacity. If the delay was jitter or
//! someone else's queue, pausing does not help and the delivery rate falls. Each time that it is
//! under 85% the tolerance doubles, and the second time in a row TCP measures the capacity afresh.
//! So a mistake costs faults some latency, and never the drain its link.

use std::time::{Duration, Instant};

use super::estimator::{Estimator, Sample};

/// Any nearer to the capacity, and frames that bunch make a queue.
const CRUISE_GAIN: f64 = 0.97;

/// The delivery rate is too low when this many samples average under this share of the capacity.
const LOW_SAMPLES: usize = 4;
const LOW_SHARE: f64 = 0.85;

const PROBE_INTERVAL: Duration = Duration::from_millis(600);
const FIRST_PROBE_EXCESS: f64 = 0.2;

/// How many samples of plain TCP pacing starts from.
const MEASUREMENT: usize = 3;

/// A queue delays every ping and a late thread only some, so it takes this many, over this long.
const QUEUE_PINGS: u32 = 3;
const QUEUE_TIME: Duration = Duration::from_millis(2);

/// The tolerance before any backoff, unless half the RTT is more.
const MIN_TOLERANCE: Duration = Duration::from_micros(150);
const MAX_BACKOFF: u32 = 12;

#[derive(Debug)]
pub struct Controller {
    state: State,
    /// The least RTT since pacing began, so that a delay which was there already is not chased.
    base_rtt: Option<Duration>,
    /// The pings that have all been slow: when the first came, how many, and the least delay.
    slow_pings: Option<(Instant, u32, Duration)>,
    /// How many times the tolerance has doubled.
    backoff: u32,
}

#[derive(Debug)]
enum State {
    Measuring { samples_left: usize },
    Cruising { until: Instant, rates: Vec<f64>, was_low: bool },
    Probing { excess: f64 },
}

impl Controller {
    pub fn new(estimator: &Estimator, now: Instant) -> Self {
        let mut this = Self {
            state: State::Measuring { samples_left: MEASUREMENT },
            base_rtt: None,
            slow_pings: None,
            backoff: 0,
        };
        if estimator.samples() >= MEASUREMENT {
            this.cruise(now);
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

    /// The longest queue that is left alone.
    pub fn tolerance(&self) -> Duration {
        MIN_TOLERANCE.max(self.base_rtt.unwrap_or_default() / 2) * (1 << self.backoff)
    }

    /// Gives how long to pause, if a queue has formed.
    pub fn on_rtt(&mut self, rtt: Duration, now: Instant) -> Option<Duration> {
        self.gain()?;
        let delay = rtt - *self.base_rtt.insert(self.base_rtt.map_or(rtt, |base| base.min(rtt)));
        if delay <= self.tolerance() {
            self.slow_pings = None;
            return None;
        }
        let (since, count, queue) = self.slow_pings.get_or_insert((now, 0, delay));
        (*count, *queue) = (*count + 1, delay.min(*queue));
        let is_standing = *count >= QUEUE_PINGS && now - *since >= QUEUE_TIME;
        self.slow_pings.take_if(|_| is_standing).map(|(.., queue)| queue)
    }

    pub fn on_sample(&mut self, sample: Sample, estimator: &mut Estimator, now: Instant) {
        let Sample { rate, is_app_limited } = sample;
        let capacity = estimator.rate();
        match &mut self.state {
            State::Measuring { .. } | State::Cruising { .. } if is_app_limited => {}
            State::Measuring { samples_left } => {
                estimator.record(rate);
                *samples_left -= 1;
                if *samples_left == 0 {
                    self.base_rtt = None;
                    self.cruise(now);
                }
            }
            State::Cruising { until, rates, was_low } => {
                rates.push(rate);
                if rates.len() < LOW_SAMPLES {
                    return;
                }
                let is_low =
                    rates.drain(..).sum::<f64>() < LOW_SAMPLES as f64 * LOW_SHARE * capacity;
                self.backoff = MAX_BACKOFF.min(self.backoff + u32::from(is_low));
                if std::mem::replace(was_low, is_low) && is_low {
                    estimator.forget_rates();
                    self.state = State::Measuring { samples_left: MEASUREMENT };
                } else if !is_low && now >= *until {
                    self.backoff = self.backoff.saturating_sub(1);
                    self.state = State::Probing { excess: FIRST_PROBE_EXCESS };
                }
            }
            // A sample's first RTT still has the rate before, so part of the excess must do.
            State::Probing { excess } if rate > capacity * (1.0 + 0.6 * *excess) => {
                *excess *= 2.0;
            }
            State::Probing { excess } => {
                // The last sample counts, since a shaper's burst may have inflated those before.
                if *excess > FIRST_PROBE_EXCESS && rate > capacity * (1.0 + FIRST_PROBE_EXCESS) {
                    estimator.forget_rates();
                    estimator.record(rate);
                }
                self.cruise(now);
            }
        }
    }

    fn cruise(&mut self, now: Instant) {
        self.state =
            State::Cruising { until: now + PROBE_INTERVAL, rates: Vec::new(), was_low: false };
    }
}
