//! Converts each host's times to the recorder's clock, with a known error (Cristian's algorithm).
//!
//! A host read its clock between a request and its response. That, and a limit on how fast two
//! monotonic clocks drift apart, is all that is assumed. The time of day is never used.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::clock::Seconds;
use crate::soak::trace::Trace;

/// Linux lets NTP slew a clock's frequency by 500 parts in a million, and each may go its own way.
const DRIFT: f64 = 1e-3;
/// Of the samples in each window of this length, only the one with the shortest RTT is kept.
const WINDOW: Seconds = 2.0;

/// A host's clock showed `read` at some moment `between` two times of the recorder's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockSample {
    pub read: Seconds,
    pub between: Range<Seconds>,
}

/// The samples of each clock, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clocks(BTreeMap<u64, Vec<ClockSample>>);

impl Clocks {
    pub fn note(&mut self, clock: u64, new: ClockSample) {
        let samples = self.0.entry(clock).or_default();
        let window = |it: &ClockSample| (it.read / WINDOW).floor();
        let took = |it: &ClockSample| it.between.end - it.between.start;
        match samples.last_mut() {
            Some(last) if window(last) < window(&new) => samples.push(new),
            Some(last) if window(last) == window(&new) && took(&new) < took(last) => *last = new,
            Some(_) => {}
            None => samples.push(new),
        }
    }

    pub fn translate(&self, trace: &mut Trace) -> Result<()> {
        let host = trace.header.host.clone();
        let samples = self.0.get(&trace.header.clock);
        let samples = samples.with_context(|| format!("a clock of {host} was never read"))?;
        let mut clock_error = 0.0f64;
        for time in trace.times() {
            let Range { start, end } = bounds(samples, *time);
            ensure!(start <= end, "the monotonic clock of {host} jumped, near its {time:.3} s");
            (*time, clock_error) = (start.midpoint(end), clock_error.max((end - start) / 2.0));
        }
        trace.clock_error = clock_error;
        Ok(())
    }
}

/// The earliest and latest recorder's time for a host's `time`, from the 32 nearest samples.
fn bounds(samples: &[ClockSample], time: Seconds) -> Range<Seconds> {
    let next = samples.partition_point(|it| it.read < time);
    let near = &samples[next.saturating_sub(16)..samples.len().min(next + 16)];
    near.iter().fold(f64::NEG_INFINITY..f64::INFINITY, |bounds, ClockSample { read, between }| {
        let (since, drift) = (time - read, DRIFT * (time - read).abs());
        bounds.start.max(between.start + since - drift)..bounds.end.min(between.end + since + drift)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_true_time_is_within_the_bounds_whatever_the_offset_drift_and_delays() {
        let host_time = |time: Seconds| 9000.0 + time * (1.0 + 0.9 * DRIFT);
        let sample = |at: Seconds| {
            let (out, back) = (rand::random_range(0.0..0.001), rand::random_range(0.0..0.2));
            ClockSample { read: host_time(at), between: at - out..at + back }
        };
        let mut clocks = Clocks::default();
        let heard = (0..1000).filter(|tenth| !(300..600).contains(tenth));
        heard.for_each(|tenth| clocks.note(1, sample(f64::from(tenth) / 10.0)));
        for time in (0..110).map(f64::from) {
            let bounds = bounds(&clocks.0[&1], host_time(time));
            assert!(bounds.contains(&time) && bounds.end - bounds.start < 0.2, "{bounds:?}");
        }
    }
}
