//! The transfer rate that the status shows. Time is an argument.

use std::time::{Duration, Instant};

use decant_protocol::cast::floor;

/// Acknowledgements come in bursts, so a shorter sample could exceed the link's rate.
const SAMPLE: Duration = Duration::from_secs(1);

pub struct TransferRate {
    /// When the sample began, and the bytes acknowledged by then.
    start: (Instant, u64),
    is_first: bool,
}

impl TransferRate {
    pub fn new(now: Instant) -> Self {
        Self { start: (now, 0), is_first: true }
    }

    /// Leaves out the time so far, in which there was no connection.
    pub fn restart(&mut self, acknowledged: u64, now: Instant) {
        self.start = (now, acknowledged);
    }

    /// Returns bytes a second at the end of each sample. During the first sample it returns the
    /// rate so far, since many migrations end sooner.
    pub fn update(&mut self, acknowledged: u64, now: Instant) -> Option<u64> {
        let (elapsed, bytes) = (now - self.start.0, acknowledged - self.start.1);
        let rate = floor(bytes as f64 / elapsed.as_secs_f64());
        if elapsed < SAMPLE {
            return self.is_first.then_some(rate);
        }
        (self.start, self.is_first) = ((now, acknowledged), false);
        Some(rate)
    }
}
