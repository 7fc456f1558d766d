//! The rate of each path between two hosts, as the moves on it have measured it.
//!
//! Nothing is stored: a new controller learns the rates again from its first moves.

use rustc_hash::FxHashMap;

use super::occupancy::Key;

/// The rate assumed for a source that has measured nothing: 10 Gbit/s. Its paths then all count as
/// equal.
const DEFAULT_RATE: f64 = 1.25e9;
/// Paths with at least this share of a source's best rate count as equally fast, so that noise
/// steers nothing.
const FULL_SPEED: f64 = 0.75;
/// A source's best rate may be only that of a slow destination, until a second path has reached it.
/// Meanwhile untried paths are assumed to be this many times as fast.
const OPTIMISM: f64 = 2.0;
/// A path's rate is the highest reading of the last one or two windows this long, since a brief
/// stall lowers a reading.
const WINDOW_MS: u64 = 400;
/// A path that no move has used for this long is forgotten.
const EXPIRY_MS: u64 = 3_600_000;

/// What is known of the paths from every source. Rates are in bytes a second.
#[derive(Debug, Default)]
pub struct PathRates(FxHashMap<Key, Source>);

#[derive(Debug, Default)]
struct Source {
    paths: FxHashMap<Key, Path>,
    /// The highest rate among `paths`, or 0.
    best: f64,
    /// Whether two of the paths are at full speed.
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Path {
    /// The highest reading of this window and the one before, or 0 if there has been none.
    rate: f64,
    /// When this window began, and its highest reading.
    window: (u64, f64),
    /// The highest reading since `dropped_ms`.
    peak: f64,
    /// When the path's rate last fell by half, or from full speed.
    dropped_ms: u64,
    used_ms: u64,
}

/// What one move shows of its path, in bytes a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// What the path carries when it has the source's link to itself, or 0 if that is unknown.
    pub path_rate: u64,
    /// The sum of the rates of all paths in use into its destination.
    pub inflow: u64,
}

/// What the planner assumes of one path.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct PathEstimate {
    pub rate: f64,
    /// The rate of the source's best path.
    pub best: f64,
    /// Whether a move has used the path, with or without a reading.
    pub is_tried: bool,
    pub is_measured: bool,
    /// When the path's rate last fell by half or from full speed, or else when it was first measured.
    pub dropped_ms: u64,
}

impl PathEstimate {
    pub fn is_slow(&self) -> bool {
        self.rate < self.best
    }
}

impl PathRates {
    /// Notes that a move has used a path, and what it showed.
    pub fn observe(&mut self, source: &str, destination: &str, reading: Reading, now_ms: u64) {
        let source = self.0.entry(Key::of(source)).or_default();
        let path = source.paths.entry(Key::of(destination)).or_default();
        path.used_ms = now_ms;
        let Reading { path_rate, inflow } = reading;
        if path_rate > 0 {
            // Count the destination's total inflow: one that is busy with other sources is not
            // slow.
            let (before, full_speed) = (path.rate, source.best * FULL_SPEED);
            path.record((inflow as f64).min(source.best).max(path_rate as f64), now_ms);
            if path.rate < full_speed && full_speed <= before {
                path.dropped_ms = now_ms;
            }
        }
        source.summarise();
    }

    /// Forgets the paths that have long been unused.
    pub fn expire(&mut self, now_ms: u64) {
        self.0.retain(|_, source| {
            let count = source.paths.len();
            source.paths.retain(|_, path| now_ms < path.used_ms + EXPIRY_MS);
            if source.paths.len() < count {
                source.summarise();
            }
            !source.paths.is_empty()
        });
    }

    /// Whether two paths from `source` have reached its best rate. That is then likely the rate of
    /// its own link, and no untried path will be faster.
    pub(super) fn is_confirmed(&self, source: Key) -> bool {
        self.0.get(&source).is_some_and(|source| source.is_confirmed)
    }

    /// The highest rate that has been measured from `source`.
    pub(super) fn best(&self, source: Key) -> Option<f64> {
        self.0.get(&source).map(|it| it.best).filter(|&best| best > 0.0)
    }

    pub(super) fn estimate(&self, source: Key, destination: Key) -> PathEstimate {
        let (best, source) = (self.best(source).unwrap_or(DEFAULT_RATE), self.0.get(&source));
        let known = source.and_then(|source| source.paths.get(&destination));
        let path = known.copied().unwrap_or_default();
        let may_be_faster = source.is_some_and(|it| it.best > 0.0 && !it.is_confirmed);
        let rate = match path.rate {
            0.0 if may_be_faster => best * OPTIMISM,
            0.0 => best,
            rate if rate >= best * FULL_SPEED => best,
            rate => rate,
        };
        let (is_tried, is_measured) = (known.is_some(), path.rate > 0.0);
        PathEstimate { rate, best, is_tried, is_measured, dropped_ms: path.dropped_ms }
    }
}

impl Path {
    fn record(&mut self, rate: f64, now_ms: u64) {
        let (began_ms, highest) = self.window;
        if now_ms >= began_ms + WINDOW_MS {
            (self.rate, self.window) = (highest, (now_ms, 0.0));
        }
        (self.rate, self.window.1) = (self.rate.max(rate), self.window.1.max(rate));
        if self.peak == 0.0 || self.rate < self.peak / 2.0 {
            (self.peak, self.dropped_ms) = (self.rate, now_ms);
        }
        self.peak = self.peak.max(self.rate);
    }
}

impl Source {
    fn summarise(&mut self) {
        let rates = self.paths.values().map(|path| path.rate).filter(|&rate| rate > 0.0);
        self.best = rates.clone().fold(0.0, f64::max);
        self.is_confirmed = rates.filter(|&rate| rate >= self.best * FULL_SPEED).count() > 1;
    }
}

/// Whether two readings differ by enough to change a plan.
pub fn rates_differ(one: u64, other: u64) -> bool {
    (one.min(other) as f64) < one.max(other) as f64 * FULL_SPEED
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The planner waits out a drop before it cancels a move, and counts from that time.
    #[test]
    fn a_path_that_dips_by_less_than_half_is_slow_only_since_then() {
        let mut rates = PathRates::default();
        for now_ms in (100..6000).step_by(100) {
            let dipping = if now_ms < 5000 { 1000 } else { 700 };
            for (destination, path_rate) in [("b", 1000), ("c", dipping)] {
                rates.observe("a", destination, Reading { path_rate, inflow: 0 }, now_ms);
            }
        }
        let path = rates.estimate(Key::of("a"), Key::of("c"));
        assert!(path.is_slow() && path.dropped_ms >= 5000, "{path:?}");
    }
}
