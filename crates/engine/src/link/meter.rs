//! Measures a rate of delivery.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// How many samples are remembered.
const SAMPLES: usize = 5;

/// Fewer bytes than this, such as a few markers, say nothing about a rate.
const LEAST_BYTES: usize = 128 << 10;

/// Bytes a second, over the last few intervals in which the network was what limited them.
#[derive(Debug)]
pub struct Meter {
    since: Instant,
    bytes: usize,
    spoilt: bool,
    samples: VecDeque<f64>,
}

impl Meter {
    pub fn new(now: Instant) -> Self {
        Self { since: now, bytes: 0, spoilt: true, samples: VecDeque::new() }
    }

    /// The present interval says nothing about the network, because too little was sent in it.
    pub fn spoil(&mut self) {
        self.spoilt = true;
    }

    /// Counts bytes, and takes a sample if `interval` has passed since the last.
    pub fn count(&mut self, bytes: usize, interval: Duration, now: Instant) {
        self.bytes += bytes;
        let elapsed = now - self.since;
        if elapsed < interval || (self.bytes < LEAST_BYTES && !self.spoilt) {
            return;
        }
        if !self.spoilt {
            self.suggest(self.bytes as f64 / elapsed.as_secs_f64());
        }
        (self.since, self.bytes, self.spoilt) = (now, 0, false);
    }

    /// Adds a sample, which later ones will push out.
    pub fn suggest(&mut self, rate: f64) {
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(rate);
    }

    pub fn is_warm(&self) -> bool {
        self.samples.len() == SAMPLES
    }

    pub fn best(&self) -> Option<f64> {
        self.samples.iter().copied().reduce(f64::max)
    }

    pub fn median(&self) -> Option<f64> {
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_by(f64::total_cmp);
        samples.get(samples.len() / 2).copied()
    }
}
