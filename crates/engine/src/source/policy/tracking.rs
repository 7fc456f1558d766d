//! Decides which chunks are *compared*, and when the dirty log goes over to tracking them by page.
//!
//! A page that is tracked costs the guest a fault or two when it is touched, 2 to 12 µs. A page that is
//! compared costs the agent about 0.3 µs in each round, touched or not. So comparing pays for memory of
//! which more than about one page in [`PAGES_PER_FAULT`] is touched in a round, and ceases to pay as the
//! rounds grow short. See journal/compared-chunks.md.

use std::time::Duration;

use super::PrecopyStats;

/// Comparing this many pages costs about as much as the faults on one.
const PAGES_PER_FAULT: u64 = 16;

/// The guest's faults are counted over at least this many pages sent.
const FAULT_WINDOW: u64 = 8192;

/// With fewer cores to spare than this, comparing would take them from the sending.
const SPARE_CORES: f64 = 2.0;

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
    /// How many of its cores the agent has left idle, on average.
    pub spare_cores: f64,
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
    /// comes to one in [`PAGES_PER_FAULT`] by the end of the first round. `None` if no chunk is.
    pub fn hot_spacing(&self) -> Option<u64> {
        let sent = self.latest.sent;
        (PAGES_PER_FAULT * self.pass_pages.max(sent)).checked_div(sent).filter(|_| self.compares())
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
        self.finish.is_none() && self.latest.spare_cores >= SPARE_CORES
    }

    /// Nothing holds up a switchover: the last comparison falls in postcopy.
    pub fn holds_up(&mut self, _: &PrecopyStats, _: Duration) -> bool {
        false
    }
}
