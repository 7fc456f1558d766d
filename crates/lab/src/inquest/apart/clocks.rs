//! Puts hosts' times on the recorder's clock, to within a known doubt.
//!
//! A host read its clock after a question left, and before the answer came. That, and a limit on how
//! fast two monotonic clocks drift apart, is all that is assumed. The time of day is never used.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::clock::Seconds;
use crate::inquest::diary::Diary;

/// Linux lets NTP slew a clock's frequency by 500 parts in a million, and each may go its own way.
const DRIFT: f64 = 1e-3;
/// Only the quickest sounding of so long a time is kept.
const STRETCH: Seconds = 2.0;

/// A clock `read` so much, at some point between two times of the recorder's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sounding {
    pub read: Seconds,
    pub between: Range<Seconds>,
}

/// The soundings of each clock, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clocks(BTreeMap<u64, Vec<Sounding>>);

impl Clocks {
    pub fn note(&mut self, clock: u64, new: Sounding) {
        let soundings = self.0.entry(clock).or_default();
        let stretch = |it: &Sounding| (it.read / STRETCH).floor();
        let took = |it: &Sounding| it.between.end - it.between.start;
        match soundings.last_mut() {
            Some(last) if stretch(last) < stretch(&new) => soundings.push(new),
            Some(last) if stretch(last) == stretch(&new) && took(&new) < took(last) => *last = new,
            Some(_) => {}
            None => soundings.push(new),
        }
    }

    pub fn translate(&self, diary: &mut Diary) -> Result<()> {
        let host = diary.cover.host.clone();
        let soundings = self.0.get(&diary.cover.clock);
        let soundings = soundings.with_context(|| format!("a clock of {host} was never read"))?;
        let mut doubt = 0.0f64;
        for time in diary.times() {
            let Range { start, end } = bounds(soundings, *time);
            ensure!(start <= end, "the monotonic clock of {host} jumped, near its {time:.3} s");
            (*time, doubt) = (start.midpoint(end), doubt.max((end - start) / 2.0));
        }
        diary.doubt = doubt;
        Ok(())
    }
}

/// The earliest and the latest that it can have been, by the soundings around it.
fn bounds(soundings: &[Sounding], time: Seconds) -> Range<Seconds> {
    let next = soundings.partition_point(|it| it.read < time);
    let near = &soundings[next.saturating_sub(16)..soundings.len().min(next + 16)];
    near.iter().fold(f64::NEG_INFINITY..f64::INFINITY, |bounds, Sounding { read, between }| {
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
        let sounding = |at: Seconds| {
            let (out, back) = (rand::random_range(0.0..0.001), rand::random_range(0.0..0.2));
            Sounding { read: host_time(at), between: at - out..at + back }
        };
        let mut clocks = Clocks::default();
        let heard = (0..1000).filter(|tenth| !(300..600).contains(tenth));
        heard.for_each(|tenth| clocks.note(1, sounding(f64::from(tenth) / 10.0)));
        for time in (0..110).map(f64::from) {
            let bounds = bounds(&clocks.0[&1], host_time(time));
            assert!(bounds.contains(&time) && bounds.end - bounds.start < 0.2, "{bounds:?}");
        }
    }
}
