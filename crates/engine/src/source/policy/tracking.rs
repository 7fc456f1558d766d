//! Decides which chunks are *compared*, and when the dirty log goes over to tracking them by page.
//!
//! A page that is tracked costs the guest a fault or two when it is touched, 2 to 12 µs. A page that is
//! compared costs the agent 0.5 to 1.5 µs in each round, touched or not. So comparing pays for memory of
//! which more than about one page in [`PAGES_PER_FAULT`] is touched in a round, and ceases to pay as the
//! rounds grow short. See journal/compared-chunks.md.

use std::time::Duration;

use super::PrecopyStats;

/// Comparing this many pages costs about as much as the faults on one.
const PAGES_PER_FAULT: u64 = 16;

/// A sample shows that its page has changed, and not how often. So memory that has changed nearly all over is
/// worth comparing, however little is left to send.
const MIN_SPACING: u64 = 3;

/// The guest's faults are counted over at least this many pages sent.
const FAULT_WINDOW: u64 = 8192;

/// A last comparison this short is not worth another round.
const BRIEF: Duration = Duration::from_millis(3);

/// Going over to pages takes one whole round, and holds up the switchover for no more than this many.
const FINISH_ROUNDS: u8 = 3;

#[derive(Default)]
pub struct Tracking {
    /// The pages of data, which the first round sends.
    pass_pages: u64,
    latest: Costs,
    /// Where the count of faults began.
    window: Costs,
    is_faulting: bool,
    /// The round in which the finish began.
    finish: Option<u8>,
}

/// What the first round has cost so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    pub sent: u64,
    /// The VMM's page faults.
    pub faults: u64,
    /// For how long other moves had the link.
    pub held: Duration,
}

impl Tracking {
    pub fn new(pass_pages: u64) -> Self {
        Self { pass_pages, ..Self::default() }
    }

    pub fn on_costs(&mut self, now: Costs) {
        let (faults, sent) =
            (now.faults.saturating_sub(self.window.faults), now.sent - self.window.sent);
        let has_yielded = now.held != self.window.held;
        if has_yielded || sent >= FAULT_WINDOW {
            self.is_faulting |= !has_yielded && faults * PAGES_PER_FAULT > sent;
            self.window = now;
        }
        self.latest = now;
    }

    /// A chunk is worth comparing if the guest has changed one sampled page in this many around it. That
    /// comes to one in [`PAGES_PER_FAULT`] in the time of a first round. `None` if no chunk is.
    ///
    /// In that round a chunk is spared faults only while the `missing` pages go, which half way is half of
    /// them. So where all memory is as busy, its first chunks are compared and its last are not.
    pub fn hot_spacing(&self, missing: Option<u64>) -> Option<u64> {
        let sent = self.latest.sent;
        let missing = missing.filter(|_| crate::cpus::x("k", 1.0) > 0.0);
        let pages = missing.map_or(self.pass_pages.max(sent), |missing| 2 * missing);
        let spacing = (PAGES_PER_FAULT * pages).checked_div(sent).filter(|_| self.compares())?;
        Some(spacing.max(MIN_SPACING))
    }

    /// Whether chunks that the guest only reads are worth comparing too. No sample shows reads, so this
    /// goes by the faults that the chunks tracked by page have cost it.
    pub fn spares_reads(&self) -> bool {
        self.is_faulting && self.compares()
    }

    /// Whether chunks were compared, and now go over to pages.
    pub fn is_finishing(&self) -> bool {
        self.finish.is_some()
    }

    fn compares(&self) -> bool {
        self.finish.is_none() && self.latest.sent as f64 <= crate::cpus::x("upto", 1e9) * self.pass_pages as f64
    }

    /// Starts the finish once a round's comparison would outlast its sending, which takes `rest`.
    /// Returns whether a switchover must wait for it, since the last comparison falls in postcopy.
    pub fn holds_up(&mut self, stats: &PrecopyStats, rest: Duration) -> bool {
        if stats.comparison <= rest {
            return false;
        }
        let began = *self.finish.get_or_insert(stats.round);
        stats.comparison > BRIEF && stats.round - began < FINISH_ROUNDS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PASS: u64 = 100 * FAULT_WINDOW;

    fn costs(windows: u64, faults: u64) -> Costs {
        Costs { sent: windows * FAULT_WINDOW, faults, held: Duration::ZERO }
    }

    fn after(costs: &[Costs]) -> Tracking {
        let mut tracking = Tracking::new(PASS);
        costs.iter().for_each(|&costs| tracking.on_costs(costs));
        tracking
    }

    fn holds_up(tracking: &mut Tracking, round: u8, comparison_ms: u64, rest_ms: u64) -> bool {
        let [comparison, rest] = [comparison_ms, rest_ms].map(Duration::from_millis);
        tracking.holds_up(&PrecopyStats { round, comparison, ..PrecopyStats::default() }, rest)
    }

    #[test]
    fn fewer_changed_samples_make_a_chunk_hot_early_in_the_first_round() {
        let spacings = [0, 10, 100, 300].map(|windows| after(&[costs(windows, 0)]).hot_spacing(None));
        assert_eq!(spacings, [None, Some(160), Some(16), Some(16)]);
    }

    #[test]
    fn a_chunk_that_goes_late_in_the_first_round_is_compared_only_if_it_is_far_busier() {
        let spacing = |percent| {
            after(&[costs(percent, 0)]).hot_spacing(Some(PASS - percent * FAULT_WINDOW)).unwrap()
        };
        assert_eq!([10, 50, 80, 100].map(spacing), [288, 32, 8, MIN_SPACING]);
    }

    #[test]
    fn reads_are_spared_after_many_faults_unless_they_came_while_another_move_had_the_link() {
        assert!(!after(&[costs(1, 500), costs(2, 1000)]).spares_reads());
        assert!(after(&[costs(1, 0), costs(2, 1000), costs(3, 1000)]).spares_reads());
        assert!(!after(&[Costs { held: BRIEF, ..costs(1, 1000) }]).spares_reads());
    }

    #[test]
    fn the_finish_starts_by_the_forecast_and_holds_up_the_switchover_for_a_few_rounds_at_most() {
        let tracking = &mut after(&[costs(1, 1000)]);
        assert!(!holds_up(tracking, 9, 40, 100) && tracking.spares_reads());
        assert!(holds_up(tracking, 10, 40, 30));
        assert!(!holds_up(tracking, 11, 2, 1), "the suspects have gone over to pages");
        assert_eq!((tracking.hot_spacing(None), tracking.spares_reads()), (None, false));
        assert_eq!([12, 13].map(|round| holds_up(tracking, round, 40, 1)), [true, false]);
    }
}
