//! The switchover decision when postcopy is allowed. It keeps the *brownout*, the time for which
//! the resumed guest lacks pages, near its goal.
//!
//! The main input is the *waste*: the share of the link that only resends what the guest dirties
//! meanwhile. A second of precopy shortens the brownout by `1 - waste` seconds.
//!
//! | the forecast brownout | precopy goes on |
//! | --- | --- |
//! | meets the goal, or there is none | until the waste is a third |
//! | is over it, and the guest writes faster than the link | until the waste is a half |
//! | is over it, and the guest is slower than the link | for as long as the forecast falls, or until a round gains little with half the goal met |
//!
//! Tracking may also slow the guest, which then seems to converge well. Precopy also ends once such a
//! guest's rounds cost it more work than they spare it.

use std::time::Duration;

use decant_api::BrownoutMiss;

use super::PrecopyStats;
use super::meter::{Meter, Rates, cost};
use super::slowdown::Slowdown;

/// A postcopy this short is not worth another round.
const BRIEF: Duration = Duration::from_millis(3);

/// The waste at which precopy ends if only the length of the drain counts.
const CHEAP_WASTE: f64 = 1.0 / 3.0;

/// The waste above which precopy adds more to the drain than it takes off the brownout.
const BREAK_EVEN_WASTE: f64 = 0.5;

/// A guest whose writes need more of the link than this is taken not to converge.
const MAX_LOAD: f64 = 0.9;

/// Precopy has made progress if the missing pages fall below this share of their lowest count so
/// far.
const GAIN: f64 = 0.9;

/// A round has gained little if it leaves more than this share of the pages that were missing.
const POOR_ROUND: f64 = 0.8;

/// After such a round, a brownout of up to this share of the goal will do.
const FLOOR_ALLOWANCE: f64 = 0.5;

/// Sending that takes no longer than this many peeks at the dirty log is left to postcopy.
const FLOOR_PEEKS: f64 = 1.5;

/// A second of sending in postcopy counts as this many of lost work. Faults slow the sending, and the
/// guest stays slow until it has its huge mappings back (journal/cost-of-precopy.md).
const BROWNOUT_WEIGHT: u32 = 6;

/// Precopy goes on after its best moment until the guest has lost at least this much more.
const MIN_LOSS: Duration = Duration::from_millis(100);

/// Rounds after which postcopy starts whatever the rates say.
const MAX_ROUNDS: u8 = 64;

/// Why precopy ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Converged,
    GoalMet,
    Costly,
    Wasteful,
    Forced,
    Outrun,
    NoProgress,
}

impl Reason {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Converged => "it converged",
            Self::GoalMet => "the forecast brownout met the goal",
            Self::Costly => "further rounds cost the guest more work than they spared it",
            Self::Wasteful => "the guest rewrote too much of what was sent",
            Self::Forced => "postcopy was forced",
            Self::Outrun => "the guest writes faster than the link can send",
            Self::NoProgress => "further rounds no longer shortened the brownout",
        }
    }

    /// The cause to report if the brownout then misses its goal. `None` if the forecast met it.
    pub fn miss(self) -> Option<BrownoutMiss> {
        match self {
            Self::Converged | Self::GoalMet | Self::Wasteful => None,
            Self::Forced => Some(BrownoutMiss::Forced),
            Self::Outrun | Self::Costly => Some(BrownoutMiss::DirtyRate),
            Self::NoProgress => Some(BrownoutMiss::NoProgress),
        }
    }
}

/// What a switchover now would cost, at the measured rates.
#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast {
    /// How long the missing pages would take to send.
    pub rest: Duration,
    /// How long the guest would wait for pages: `rest`, and the last dirty scan and comparison.
    pub brownout: Duration,
    /// See the [module](self). It is 0 until the rates are reliable and all cold memory has been
    /// sent.
    waste: f64,
    /// The guest's write rate, as a share of the link's rate.
    pub load: f64,
    /// `load`, if this migration had the link to itself. Others may have shared the link so far.
    load_alone: f64,
    /// How long all of memory takes to send.
    pass: Duration,
}

impl Forecast {
    pub fn new(meter: &Meter, stats: &PrecopyStats) -> Self {
        // Also estimate a dirty page's cost by sampling. The pages resent so far may have had small
        // deltas, while those still dirty are rewritten whole.
        let sampled_cost = cost(stats.writes.resent_share * meter.whole_page_bytes());
        let resend_cost = meter.resend_cost.max(sampled_cost);
        let stale = stats.missing.saturating_sub(stats.unsent) as f64;
        let pending = stats.unsent as f64 * meter.first_cost + stale * resend_cost;
        let Rates { transfer, dirty, throughput, fair } = meter.rates;
        let throughput = throughput.max(1.0);
        // The first round's rate may be too low, if the link was shared then.
        let link = meter.link().max(throughput);
        // Deltas may be too small to fill the link, and then pages a second are the limit. Use the
        // peak of that, since late rounds also wait for scans, and postcopy does not.
        let (rest, waste) = if stats.link_bound || stats.resent.pages == 0 {
            (pending / throughput, dirty * resend_cost / throughput)
        } else {
            let peak = meter.peak_transfer.max(transfer).max(1.0);
            let rest = (pending / link).max(stats.missing as f64 / peak);
            (rest, (dirty * resend_cost / link).max(dirty / transfer.max(1.0)))
        };
        let rest = Duration::from_secs_f64(rest);
        let is_telling = fair && !stats.cold_left;
        let pages = (stats.first.pages + stats.unsent) as f64;
        let written = stats.writes.pages_per_second * sampled_cost;
        Self {
            rest,
            brownout: rest + stats.scan + stats.comparison,
            waste: if is_telling { waste } else { 0.0 },
            load: written / link,
            load_alone: written / link.max(stats.path_rate),
            pass: Duration::from_secs_f64(pages * meter.first_cost / link),
        }
    }

    /// Takes the waste to be no less than at the guest's own pace. A guest that tracking has just begun
    /// to slow dirties less, but further rounds would then cost it more than they spare it.
    pub fn expect_full_pace(&mut self) {
        self.waste = self.waste.max(self.load.min(BREAK_EVEN_WASTE));
    }

    /// With postcopy forced, there is one round at most.
    pub fn forced(&self, stats: &PrecopyStats) -> Option<Reason> {
        (stats.round_over || self.waste > CHEAP_WASTE).then_some(Reason::Forced)
    }
}

pub struct Brownout {
    pub goal: Option<Duration>,
    best: Option<Best>,
    /// The number of this round, and the missing pages as it began.
    round: (u8, u64),
    /// The work that the guest had lost, and the sending that was left, when a switchover would have cost
    /// it least.
    cheapest: Option<(Duration, Duration)>,
}

/// The moment at which the fewest pages were missing.
#[derive(Clone, Copy)]
struct Best {
    missing: u64,
    rest: Duration,
    /// [`Meter::fair_time`] at that moment.
    at: Duration,
}

impl Brownout {
    pub fn new(goal: Option<Duration>) -> Self {
        Self { goal, best: None, round: (0, u64::MAX), cheapest: None }
    }

    pub fn decide(
        &mut self,
        now: &Forecast,
        meter: &Meter,
        stats: &PrecopyStats,
    ) -> Option<Reason> {
        let is_stuck = self.is_stuck(now, meter, stats);
        let is_at_floor = self.is_at_floor(stats);
        match self.goal {
            _ if stats.round_over && now.rest <= BRIEF => Some(Reason::Converged),
            _ if stats.round >= MAX_ROUNDS => Some(Reason::NoProgress),
            _ if now.waste <= CHEAP_WASTE => None,
            None => Some(Reason::Wasteful),
            Some(goal) if now.rest <= allowance(goal, stats) => Some(Reason::GoalMet),
            Some(goal) if is_at_floor && now.brownout <= goal.mul_f64(FLOOR_ALLOWANCE) => {
                Some(Reason::GoalMet)
            }
            Some(_) if now.load_alone > MAX_LOAD && now.waste > BREAK_EVEN_WASTE => {
                Some(Reason::Outrun)
            }
            // Precopy may progress again between bursts of writes, so give up only during one.
            Some(_) => (is_stuck && now.waste > MAX_LOAD).then_some(Reason::NoProgress),
        }
    }

    /// Weighs the work that the guest loses to tracking against what it would lose in postcopy.
    pub fn weigh(
        &mut self,
        now: &Forecast,
        slowdown: &Slowdown,
        stats: &PrecopyStats,
    ) -> Option<Reason> {
        // While chunks are compared, the rate of sending says little of postcopy's.
        let is_comparing = stats.comparison > BRIEF;
        if !slowdown.is_felt() || stats.cold_left || stats.yielded || is_comparing {
            self.cheapest = None;
            return None;
        }
        let cost = |(lost, rest): (Duration, Duration)| lost + BROWNOUT_WEIGHT * rest;
        let present = (slowdown.lost, now.rest);
        let cheapest = self.cheapest.filter(|&earlier| cost(earlier) < cost(present));
        let (lost, rest) = *self.cheapest.insert(cheapest.unwrap_or(present));
        // Forecasts scatter, and a burst of writes may pass. So it takes a real loss to show that the best
        // moment is over.
        let has_waited = slowdown.lost - lost > (2 * rest).max(MIN_LOSS);
        has_waited.then_some(Reason::Costly)
    }

    /// Whether a round has just ended that gained little. Its scans take as long however few pages
    /// are dirty, so further rounds would gain still less.
    fn is_at_floor(&mut self, stats: &PrecopyStats) -> bool {
        if stats.round == self.round.0 {
            return false;
        }
        let (_, before) = std::mem::replace(&mut self.round, (stats.round, stats.missing));
        !stats.yielded && stats.missing as f64 > POOR_ROUND * before as f64
    }

    /// Whether the missing pages have not fallen for two rounds' time. The cause may be a burst of
    /// writes, so it waits longer if a long brownout is at stake, up to half the time to send all
    /// memory.
    fn is_stuck(&mut self, now: &Forecast, meter: &Meter, stats: &PrecopyStats) -> bool {
        if stats.yielded {
            self.best = None;
        }
        match self.best {
            _ if !meter.rates.fair => false,
            Some(best) if stats.missing as f64 > GAIN * best.missing as f64 => {
                let burst = (4 * now.rest).min(now.pass / 2);
                meter.fair_time - best.at > (2 * best.rest).max(burst)
            }
            _ => {
                self.best =
                    Some(Best { missing: stats.missing, rest: now.rest, at: meter.fair_time });
                false
            }
        }
    }
}

/// How much sending time may be left to postcopy: a third of the goal, less the last scan, which
/// no round shortens. The rest of the goal is for the guest to catch up with its delayed work.
///
/// A round takes at least one peek, so no round of a large guest leaves much less than a peek's time of sending.
fn allowance(goal: Duration, stats: &PrecopyStats) -> Duration {
    let floor = stats.scan.mul_f64(FLOOR_PEEKS).max(goal / 10);
    (goal / 3).saturating_sub(stats.scan + stats.comparison).max(floor)
}
