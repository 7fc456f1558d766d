//! Measures one path's RTT and delivery rate. It reads no clock.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use decant_protocol::cast::narrow;

/// A rate sample spans at least this time, `SAMPLE_RTTS` RTTs and `SAMPLE_ACKS` acknowledgements.
/// Acknowledgements come in bursts, which would distort a shorter one.
const SAMPLE_TIME: Duration = Duration::from_millis(10);
const SAMPLE_RTTS: u32 = 3;
const SAMPLE_ACKS: u32 = 32;

/// After this long a sample ends with fewer acknowledgements, since too low a pacing rate makes
/// them rare.
const ACK_TIMEOUT: Duration = Duration::from_millis(80);

/// The capacity is the highest mean of this many consecutive samples, among those of the last
/// `HISTORY`.
const MEAN_SAMPLES: usize = 16;
const HISTORY: Duration = Duration::from_millis(700);

/// This many samples are kept however old they are, for the sake of slow or distant paths.
const MIN_HISTORY: usize = 4;

/// The capacity counts as measured after this many samples. The first alone may be a burst that a
/// shaper let through.
const MIN_SAMPLES: usize = 3;

/// The rate is steady if the latest sample is within this share of the capacity.
const STEADY: f64 = 0.12;

/// The delivery rate over one interval.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Bytes a second that were acknowledged.
    pub rate: f64,
    /// Bytes a second that were written meanwhile.
    pub send_rate: f64,
    /// The smoothed RTT at the interval's end.
    pub rtt: Duration,
    /// The sender had too little to send for part of the interval, so the path may carry more. The
    /// term is BBR's.
    pub is_app_limited: bool,
}

#[derive(Debug)]
pub struct Estimator {
    smoothed_rtt: Duration,
    min_rtt: Option<Duration>,
    jitter: Duration,
    /// The latest ping's RTT, and when its pong came.
    latest_rtt: (Duration, Instant),
    /// If set, the current sample was dropped, and the next starts at this time.
    starts_at: Option<Instant>,
    since: Instant,
    bytes: usize,
    sent_bytes: usize,
    acks: u32,
    is_app_limited: bool,
    latest_rate: f64,
    /// Samples of plain TCP that were not app-limited, the latest first.
    history: VecDeque<(Instant, Sample)>,
    capacity: Option<f64>,
}

impl Estimator {
    pub fn new(now: Instant) -> Self {
        Self {
            smoothed_rtt: Duration::ZERO,
            min_rtt: None,
            jitter: Duration::ZERO,
            latest_rtt: (Duration::ZERO, now),
            starts_at: Some(now),
            since: now,
            bytes: 0,
            sent_bytes: 0,
            acks: 0,
            is_app_limited: true,
            latest_rate: 0.0,
            history: VecDeque::new(),
            capacity: None,
        }
    }

    /// The RTT is smoothed as in RFC 6298, and its jitter much as in RFC 3550.
    pub fn on_rtt(&mut self, rtt: Duration, now: Instant) {
        let (earlier, _) = std::mem::replace(&mut self.latest_rtt, (rtt, now));
        self.jitter = (7 * self.jitter + rtt.abs_diff(earlier)) / 8;
        self.smoothed_rtt = self.min_rtt.map_or(rtt, |_| (7 * self.smoothed_rtt + rtt) / 8);
        self.min_rtt = Some(self.min_rtt.map_or(rtt, |min| min.min(rtt)));
    }

    /// The RTT while plain TCP fills the path.
    pub fn plain_rtt(&self) -> Duration {
        self.history.iter().map(|(_, it)| it.rtt).sum::<Duration>()
            / narrow::<u32, _>(self.samples().max(1))
    }

    pub fn smoothed_rtt(&self) -> Duration {
        self.smoothed_rtt
    }

    pub fn jitter(&self) -> Duration {
        self.jitter
    }

    pub fn latest_rtt(&self) -> (Duration, Instant) {
        self.latest_rtt
    }

    pub fn min_rtt(&self) -> Duration {
        self.min_rtt.unwrap_or_default()
    }

    /// Drops the current sample, because the sending rate changes at `time`. The next starts one
    /// RTT after that.
    pub fn restart_sample(&mut self, time: Instant) {
        self.starts_at = Some(time + self.smoothed_rtt);
    }

    pub fn mark_app_limited(&mut self) {
        self.is_app_limited = true;
    }

    pub fn on_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes;
    }

    /// Counts answers to page faults as delivered at once, since they get no acknowledgement.
    pub fn on_sent_urgently(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Counts an acknowledgement, and returns the sample that it completes, if any.
    pub fn on_ack(&mut self, bytes: usize, now: Instant) -> Option<Sample> {
        if let Some(start) = self.starts_at {
            if now >= start {
                (self.starts_at, self.since) = (None, now);
                (self.bytes, self.sent_bytes, self.acks) = (0, 0, 0);
            }
            return None;
        }
        self.bytes += bytes;
        self.acks += 1;
        let elapsed = now - self.since;
        let least = if self.acks < SAMPLE_ACKS { ACK_TIMEOUT } else { SAMPLE_TIME };
        if elapsed < least.max(SAMPLE_RTTS * self.smoothed_rtt) {
            // Give an early estimate. Frames are sized by the rate, and the first ones are too
            // short to fill a fast link.
            if self.capacity.is_none() && self.acks >= SAMPLE_ACKS {
                self.latest_rate = self.latest_rate.max(self.bytes as f64 / elapsed.as_secs_f64());
            }
            return None;
        }
        self.latest_rate = self.bytes as f64 / elapsed.as_secs_f64();
        let send_rate = self.sent_bytes as f64 / elapsed.as_secs_f64();
        (self.since, self.bytes, self.sent_bytes, self.acks) = (now, 0, 0, 0);
        let is_app_limited = std::mem::take(&mut self.is_app_limited);
        Some(Sample { rate: self.latest_rate, send_rate, rtt: self.smoothed_rtt, is_app_limited })
    }

    /// Adds a sample that was not app-limited, and updates the capacity.
    pub fn record(&mut self, sample: Sample) {
        // `since` is when the sample ended.
        self.history.push_front((self.since, sample));
        let recent = self.history.iter().filter(|(at, _)| self.since - *at < HISTORY).count();
        self.history.truncate(recent.max(MIN_HISTORY));
        // A mean cancels out bursts of acknowledgements, and the maximum leaves out a busy host's
        // stalls.
        let rates = Vec::from_iter(self.history.iter().map(|(_, it)| it.rate));
        let means = rates.windows(MEAN_SAMPLES.min(rates.len()));
        self.capacity = means.map(|it| it.iter().sum::<f64>() / it.len() as f64).reduce(f64::max);
    }

    /// Replaces the capacity by the higher `rate` that a probe achieved.
    pub fn raise(&mut self, rate: f64) {
        let rtt = self.plain_rtt();
        self.forget_samples();
        self.record(Sample { rate, send_rate: rate, rtt, is_app_limited: false });
    }

    /// The path has changed, so the next sample replaces all those before.
    pub fn forget_samples(&mut self) {
        self.history.clear();
    }

    /// Whether the latest sample is close to the capacity.
    pub fn is_steady(&self) -> bool {
        self.capacity.is_some_and(|it| (self.latest_rate / it - 1.0).abs() <= STEADY)
    }

    pub fn samples(&self) -> usize {
        self.history.len()
    }

    /// Bytes a second that TCP gets on this path.
    pub fn capacity(&self) -> Option<f64> {
        self.capacity
    }

    /// The capacity, once it rests on enough samples.
    pub fn measured(&self) -> Option<f64> {
        self.capacity.filter(|_| self.samples() >= MIN_SAMPLES)
    }

    pub fn latest_rate(&self) -> f64 {
        self.latest_rate
    }

    /// The capacity, or the latest rate if that is higher.
    pub fn rate(&self) -> f64 {
        self.capacity.unwrap_or(0.0).max(self.latest_rate)
    }
}
