//! A trial: measures a path's rate and bottleneck, while the path has this host's link to itself.
//! It reads no clock.

use std::time::{Duration, Instant};

use super::estimator::Sample;

/// Samples are ignored for this time or this many RTTs, whichever is longer: TCP is in slow start,
/// a shaper spends its burst, and other migrations' sockets drain.
const WARM_UP: (Duration, u32) = (Duration::from_millis(20), 8);

/// After the warm-up, a trial needs this many samples that are not app-limited, and `MIN_TIME`.
const SAMPLES: usize = 3;
const MIN_TIME: Duration = Duration::from_millis(60);

/// A trial that lacks those samples ends after this time or this many RTTs, whichever is longer.
const TIMEOUT: (Duration, u32) = (Duration::from_millis(250), 24);

/// The send rate replaces the acknowledged rate only if the latter is this many times as high. The
/// send rate is noisier, since sockets refill in bursts.
const CATCHING_UP: f64 = 1.15;

/// What limits a path's rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    /// This host has too few frames ready.
    Sender,
    /// Frames wait in this host's qdisc, or for the operator's limit.
    Link,
    /// The sockets are full though the qdisc is empty.
    Remote,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Verdict {
    pub bottleneck: Bottleneck,
    /// Bytes a second, unless the trial had too few samples.
    pub rate: Option<f64>,
}

#[derive(Debug)]
pub struct Trial {
    warm_at: Instant,
    ends_by: Instant,
    samples: Vec<Sample>,
    /// How many readings have shown each [`Bottleneck`].
    readings: [u32; 3],
}

impl Trial {
    pub fn new(min_rtt: Duration, now: Instant) -> Self {
        let after = |(time, rtts): (Duration, u32)| now + time.max(rtts * min_rtt);
        Self {
            warm_at: after(WARM_UP),
            ends_by: after(TIMEOUT),
            samples: Vec::new(),
            readings: [0; _],
        }
    }

    pub fn on_sample(&mut self, sample: Sample, now: Instant) {
        if now > self.warm_at {
            self.samples.push(sample);
        }
    }

    /// Counts a reading of the bottleneck. Returns the trial's result, once it has one.
    pub fn on_reading(&mut self, bottleneck: Bottleneck, now: Instant) -> Option<Verdict> {
        self.readings[bottleneck as usize] += u32::from(now >= self.warm_at);
        let is_measured = self.samples.iter().filter(|it| !it.is_app_limited).count() >= SAMPLES;
        if !(is_measured && now >= self.warm_at + MIN_TIME || now >= self.ends_by) {
            return None;
        }
        let [sender, link, remote] = self.readings;
        self.samples.retain(|it| !(is_measured && it.is_app_limited));
        // The median leaves out a short stall. A destination that catches up after a long one
        // acknowledges faster than the path can carry, which only the send rate reveals.
        let median = |of: fn(&Sample) -> f64| {
            let mut rates = Vec::from_iter(self.samples.iter().map(of));
            rates.sort_by(f64::total_cmp);
            rates[rates.len() / 2]
        };
        let rates = (self.samples.len() >= SAMPLES)
            .then(|| (median(|it| it.rate), median(|it| it.send_rate)));
        // A slower path takes all that the link can send for as long as its buffer is filling.
        let is_filling = rates.is_some_and(|(acked, sent)| sent > CATCHING_UP * acked);
        // A stall at the destination looks like a slow path, so a third of the readings are enough
        // to blame this host's link.
        let bottleneck = match () {
            () if !is_measured && sender > link + remote => Bottleneck::Sender,
            () if 2 * link >= remote && !is_filling => Bottleneck::Link,
            () => Bottleneck::Remote,
        };
        let rate = rates.map(|(acked, sent)| if acked > CATCHING_UP * sent { sent } else { acked });
        Some(Verdict { bottleneck, rate })
    }
}

#[cfg(test)]
mod tests {
    use super::Bottleneck::*;
    use super::*;

    /// Each letter is 10 ms: the `s`ender, the `l`ink or the `r`emote end limits a sample of rate 8.
    /// In a `h`iccup of the destination's the rate is 1, and a `b`urst acknowledges 20. The last letter repeats.
    fn judge(story: &str, min_rtt_ms: u64) -> (Bottleneck, Option<f64>, u64) {
        let start = Instant::now();
        let mut trial = Trial::new(Duration::from_millis(min_rtt_ms), start);
        let letters = story.chars().chain(std::iter::repeat(story.chars().last().unwrap()));
        let verdicts = (10..).step_by(10).zip(letters).map(|(ms, letter)| {
            let (bottleneck, rate) = match letter {
                's' => (Sender, 3.0),
                'l' => (Link, 8.0),
                'r' => (Remote, 8.0),
                'h' => (Remote, 1.0),
                _ => (Link, 20.0),
            };
            let now = start + Duration::from_millis(ms);
            let sample = Sample {
                rate,
                send_rate: rate.min(8.0),
                rtt: Duration::ZERO,
                is_app_limited: letter == 's',
            };
            trial.on_sample(sample, now);
            trial.on_reading(bottleneck, now).map(|it| (it.bottleneck, it.rate, ms))
        });
        verdicts.flatten().next().unwrap()
    }

    #[test]
    fn a_verdict_outlasts_hiccups_bursts_and_slow_start() {
        let cases = [
            ("l", 0, (Link, Some(8.0), 80)),
            ("r", 0, (Remote, Some(8.0), 80)),
            ("s", 0, (Sender, Some(3.0), 250)),
            ("bbr", 0, (Remote, Some(8.0), 80)),
            ("hhhhhl", 0, (Link, Some(8.0), 80)),
            ("hhbbbbbl", 0, (Link, Some(8.0), 80)),
            ("rrrhbr", 0, (Remote, Some(8.0), 80)),
            ("ssssssssssssr", 0, (Remote, Some(8.0), 150)),
            ("hhhhhhhhhhhhhhhhl", 20, (Link, Some(8.0), 220)),
        ];
        for (story, min_rtt_ms, verdict) in cases {
            assert_eq!(judge(story, min_rtt_ms), verdict, "{story}");
        }
    }
}
