//! The report for the morning: what became of each host, and each move that ended in a period.
//!
//! The period is the latest rollout's. If a host is named and its own latest drain began after that
//! rollout did, the period starts with that drain. With neither, it is all that the store keeps.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::exposure::Exposure;
use crate::overview::MigrationSummary;
use crate::rollout::{State, Turn};

/// What to report on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct ReportQuery {
    /// The period is this many milliseconds up to now, and not the latest rollout's.
    pub last_ms: Option<u64>,
    /// The period is this rollout's, and not the latest one's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollout: Option<u64>,
    /// Only this host, and the moves that left it.
    pub host: Option<String>,
    /// Only the moves of VMs of this name, and no hosts.
    pub vm: Option<String>,
}

/// A period's hosts, and the sums of its moves. Times are in milliseconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NightReport {
    /// When the period began. With `null`, it is all that the store keeps.
    pub since_ms: Option<u64>,
    /// When the period ended, if it has.
    pub until_ms: Option<u64>,
    /// Set if the store has dropped moves of the period: those that ended up to this time.
    pub dropped_until_ms: Option<u64>,
    /// The state of the rollout that was named; or of the latest, if that falls in the period.
    pub rollout: Option<State>,
    /// The time zone of that rollout's windows.
    pub time_zone: Option<String>,
    /// Who is not on that rollout's kernel now, if it names one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exposure: Option<Exposure>,
    /// The sums of the period's moves.
    pub totals: MoveTotals,
    /// That rollout's hosts, by name.
    pub hosts: Vec<ReportedHost>,
}

/// What a rollout has done with a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportedHost {
    /// The host's name.
    pub name: String,
    /// The host's rack.
    pub rack: Option<String>,
    /// The host's stage in the rollout, or `skipped`.
    pub stage: String,
    /// Why the host has failed, was skipped or waits. One that was skipped with none had the patch.
    pub reason: Option<String>,
    /// The host's times and kernels.
    pub turn: Turn,
    /// The kernel that the host's agent last reported to this leader.
    pub kernel: Option<String>,
    /// See [`Member::is_kernel_unchanged`](crate::rollout::Member::is_kernel_unchanged).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kernel_unchanged: bool,
    /// The domains that are defined on the host, and shut off.
    pub shut_off: Vec<String>,
}

/// The sums of some moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoveTotals {
    /// The moves that completed.
    pub completed: usize,
    /// Those of them that libvirt's own migration carried, and not decant's engine.
    pub by_libvirt: usize,
    /// The moves that were cancelled.
    pub cancelled: usize,
    /// The moves that failed, and whose VMs stayed on their sources.
    pub stayed: usize,
    /// The moves whose outcome is not known.
    pub in_doubt: usize,
    /// The moves whose VMs were lost.
    pub lost: usize,
    /// The median downtime of the completed moves.
    pub median_downtime_us: Option<u64>,
    /// The 99th percentile of those downtimes.
    pub p99_downtime_us: Option<u64>,
    /// The longest of them.
    pub longest_downtime_us: Option<u64>,
    /// How many of them were not measured, and count at their upper bounds.
    #[serde(default)]
    pub downtime_bounds: usize,
}

/// A move that has ended. Times are in milliseconds since 1970, by its hosts' clocks if it reached them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PastMove {
    /// The move, and how it ended.
    #[serde(flatten)]
    pub summary: MigrationSummary,
    /// When the move started.
    pub started_ms: u64,
    /// When the move ended.
    pub ended_ms: u64,
    /// How long the guest was paused, if that is known.
    pub downtime_us: Option<u64>,
    /// `downtime_us` was not measured, and is only an upper bound.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_downtime_bound: bool,
}
