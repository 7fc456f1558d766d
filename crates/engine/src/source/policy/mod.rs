//! The switchover decision: whether precopy has converged, or will not. It does no I/O;
//! [`precopy`](super::precopy) calls it.
//!
//! The [`meter`] turns [`PrecopyStats`] into transfer and dirty rates. [`brownout`] decides if
//! postcopy is allowed. If it is not, [`mod@never`] decides by the downtime limit, and sets the
//! auto-converge throttle. [`tracking`] decides how dirty pages are found meanwhile, and
//! [`slowdown`] measures what that costs the guest.

mod brownout;
mod meter;
mod never;
mod ration;
mod slowdown;
#[cfg(test)]
mod tests;
mod tracking;

use std::ops::{Add, Sub};
use std::time::Duration;

use decant_api::{BrownoutMiss, Parameters, Postcopy};
use decant_memory::Usage;
use decant_protocol::Round;

use self::brownout::{Brownout, Forecast, Reason};
use self::meter::Meter;
use self::never::Never;
pub use self::ration::Ration;
use self::slowdown::Slowdown;
pub use self::tracking::{Costs, Tracking};

/// A guest is hot if its writes need more than this share of the link.
const HOT_LOAD: f64 = 0.25;

/// Precopy's counters at one moment. Holes are not counted as pages.
#[derive(Clone, Copy, Debug, Default)]
pub struct PrecopyStats {
    /// The time since precopy began.
    pub elapsed: Duration,
    /// Pages sent since precopy began.
    pub sent: u64,
    /// Pages acknowledged since precopy began.
    pub delivered: u64,
    /// The traffic of pages sent for the first time.
    pub first: Traffic,
    /// The traffic of pages sent again.
    pub resent: Traffic,
    /// Pages that would be missing after a pause now.
    pub missing: u64,
    /// Missing pages that were never sent.
    pub unsent: u64,
    pub writes: Writes,
    /// How long a dirty scan of all memory takes.
    pub scan: Duration,
    /// What the latest peek took for the memory that is tracked by page, and nearly clean.
    pub clean_scan: ScanTime,
    /// How long all the workers would take to compare the suspect chunks, beside that scan.
    pub comparison: Duration,
    /// The path's round-trip time, with no queue.
    pub rtt: Duration,
    /// Bytes a second that the path carries when this migration has the link to itself, or 0 if
    /// that is unknown.
    pub path_rate: f64,
    /// The number of the round, from 1.
    pub round: u8,
    /// The round has sent all that it will, and no other has been planned.
    pub round_over: bool,
    /// Pages are left that were never sent and are seldom written.
    pub cold_left: bool,
    /// The network limits the transfer rate, and not dirty scans or the CPU.
    pub link_bound: bool,
    /// This migration has yielded the link to another since the last sample.
    pub yielded: bool,
    /// For how long it has done so in all.
    pub held: Duration,
    /// A stream has stalled with pages in flight, so the downtime cannot be forecast.
    pub straggling: bool,
    /// The queueing delay that the latest ping met.
    pub queue: Duration,
    /// All other migrations have stopped for this one.
    pub is_link_cleared: bool,
    /// How long [`Decision::AwaitLink`] took, if the end of this round has had that answer already.
    pub link_wait: Option<Duration>,
    /// What the VMM has used in its life.
    pub guest: Usage,
}

/// Pages whose page tables were scanned, and how long that took.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanTime {
    pub pages: u64,
    pub time: Duration,
}

/// Pages that were read, and the bytes that they came to on the wire.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub pages: u64,
    pub bytes: u64,
}

/// The guest's write rate since precopy began, as sampled over all its pages, sent or not.
#[derive(Clone, Copy, Debug)]
pub struct Writes {
    pub pages_per_second: f64,
    /// The share of a dirty page's bytes that must be sent again, given deltas.
    pub resent_share: f64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    Continue,
    SwitchOver(String),
    /// The downtime would meet its goal on a cleared link with at most this queueing delay. Reserve the
    /// link, wait a while for that, and ask again.
    AwaitLink(Duration),
    /// The guest's size alone makes the downtime at least this long, which is over its limit.
    TooBig(Duration),
    /// Precopy will not converge. `downtime` is the shortest forecast downtime, and `fixed` the part
    /// of it that no round can shorten.
    GiveUp {
        downtime: Duration,
        fixed: Duration,
    },
}

pub struct Policy {
    pub tracking: Tracking,
    postcopy: Postcopy,
    meter: Meter,
    slowdown: Slowdown,
    brownout: Brownout,
    never: Never,
    forecast: Forecast,
    reason: Option<Reason>,
}

impl Policy {
    pub fn new(parameters: Parameters, missing: u64) -> Self {
        Self {
            tracking: Tracking::new(missing),
            postcopy: parameters.postcopy,
            meter: Meter::new(missing),
            slowdown: Slowdown::default(),
            brownout: Brownout::new(
                Some(Duration::from_millis(parameters.max_brownout_ms))
                    .filter(|goal| !goal.is_zero()),
            ),
            never: Never::new(parameters, missing),
            forecast: Forecast::default(),
            reason: None,
        }
    }

    pub fn decide(&mut self, stats: PrecopyStats) -> Decision {
        self.meter.update(&stats);
        self.slowdown.update(&stats);
        self.forecast = Forecast::new(&self.meter, &stats);
        tracing::debug!(?stats, rates = ?self.meter.rates, forecast = ?self.forecast, slowdown = self.slowdown.share);
        let rest = self.forecast.rest;
        self.reason = match self.postcopy {
            Postcopy::Auto => {
                let is_held_up = self.tracking.holds_up(&stats, rest);
                if self.tracking.is_finishing() && !stats.cold_left {
                    self.forecast.expect_full_pace();
                }
                let weighed = self.brownout.weigh(&self.forecast, &self.slowdown, &stats);
                let decided = self.brownout.decide(&self.forecast, &self.meter, &stats);
                decided.or(weighed).filter(|_| !is_held_up)
            }
            Postcopy::Force => self.forecast.forced(&stats),
            Postcopy::Never => return self.never.decide(&stats),
        };
        self.reason.map_or(Decision::Continue, |reason| {
            Decision::SwitchOver(format!("{}, with {rest:.1?} of sending left", reason.describe()))
        })
    }

    /// Decides for a supervised migration, whose `limits` may have changed. It never switches over
    /// beyond them, and gives up only in the last round. As in libvirt, they cover the sending of pages
    /// and not the last scan, which no round can shorten.
    pub fn decide_within(&mut self, limits: Parameters, stats: PrecopyStats) -> Decision {
        let max_brownout = Duration::from_millis(limits.max_brownout_ms);
        self.never.max_downtime = Duration::from_millis(limits.max_downtime_ms);
        self.never.counts_scans = false;
        self.brownout.goal = Some(max_brownout);
        let decision = self.decide(stats);
        let is_within_limits =
            self.postcopy == Postcopy::Never || self.forecast.rest <= max_brownout;
        if matches!(decision, Decision::SwitchOver(_) | Decision::AwaitLink(_)) && is_within_limits
        {
            return decision;
        }
        self.reason = None;
        match decision {
            _ if stats.round < Round::LAST.0 => Decision::Continue,
            Decision::Continue if self.postcopy == Postcopy::Never => decision,
            Decision::GiveUp { .. } => decision,
            _ => Decision::GiveUp { downtime: self.forecast.brownout, fixed: stats.scan },
        }
    }

    /// Whether the last decision was to switch over with a brownout that is forecast to meet its goal.
    pub fn is_brief(&self) -> bool {
        matches!(self.reason, Some(Reason::Converged | Reason::GoalMet))
    }

    /// Whether the guest's writes take so much of the link that it needs all of it to converge.
    pub fn is_hot(&self) -> bool {
        self.meter.rates.transfer > 0.0 && self.forecast.load > HOT_LOAD
    }

    /// Whether the link should be reserved already, since the last rounds need it too.
    pub fn wants_link(&self) -> bool {
        self.never.wants_link
    }

    /// The auto-converge throttle: the percentage of time for which the vCPUs should be stopped.
    pub fn throttle_percent(&self) -> u8 {
        self.never.throttle_percent()
    }

    /// Records that throttling failed, so that no decision counts on it.
    pub fn forbid_throttling(&mut self) {
        self.never.forbid_throttling();
    }

    /// Pages a second that the guest dirties after they were sent.
    pub fn dirty_rate(&self) -> f64 {
        self.meter.rates.dirty
    }

    /// The brownout that a switchover at the last decision would bring, if the rates can tell.
    pub fn forecast(&self) -> Option<Duration> {
        let is_known = self.meter.rates.transfer > 0.0 || self.forecast.rest.is_zero();
        (self.postcopy != Postcopy::Never && is_known).then_some(self.forecast.brownout)
    }

    /// Why the last decision may make the brownout miss its goal.
    pub fn miss(&self) -> Option<BrownoutMiss> {
        self.reason?.miss()
    }
}

impl Default for Writes {
    fn default() -> Self {
        Self { pages_per_second: 0.0, resent_share: 1.0 }
    }
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { pages: self.pages + other.pages, bytes: self.bytes + other.bytes }
    }
}

impl Sub for Traffic {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self { pages: self.pages - earlier.pages, bytes: self.bytes - earlier.bytes }
    }
}
