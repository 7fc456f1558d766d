//! The fleet at a glance: what the web page, the metrics and the events are made of.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::controller::Blocker;
use crate::preparation::Preparation;
use crate::rebalance::Rebalance;
use crate::rollout::Rollout;
use crate::{Failure, Migration, MigrationEngine, MigrationId, Phase, VmOutcome, VmState};

/// The whole fleet at one moment, small enough to ask for every second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The controller's clock, in milliseconds since 1970.
    pub now_ms: u64,
    /// Every host, by name.
    pub hosts: Vec<HostSummary>,
    /// The VMs that are `held` or `failed`.
    pub unhealthy_vms: Vec<VmSummary>,
    /// The migrations under way, and the latest that this controller saw start. Newest first.
    pub migrations: Vec<MigrationSummary>,
    /// The latest rollout.
    pub rollout: Option<Rollout>,
    /// The latest rebalance.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rebalance: Option<Rebalance>,
    /// The latest preparation. It lists no seed that is queued or fresh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preparation: Option<Preparation>,
}

/// A host in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostSummary {
    /// The host's name.
    pub host: String,
    /// The host's rack.
    pub rack: Option<String>,
    /// The host's address on a migration network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub migration_address: Option<std::net::IpAddr>,
    /// The host's condition.
    pub condition: Condition,
    /// The host's kernel, as `uname -r` gave it when its agent last answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kernel: Option<String>,
    /// What Nova says of the host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compute_service: Option<crate::controller::ComputeService>,
    /// Why the host is `blocked`, `failed` or `unreachable`.
    pub blockers: Vec<Blocker>,
    /// How many VMs the host holds a copy of.
    pub vms: usize,
    /// How many of those are still arriving, and so count on their sources too.
    #[serde(default, skip_serializing_if = "crate::controller::is_default")]
    pub arriving_vms: usize,
    /// The memory of the host's VMs, and of those on their way to it.
    pub used_mib: u64,
    /// The limit on that memory.
    pub capacity_mib: u64,
    /// The domains that are shut off, and that the host's drain leaves there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shut_off: Vec<String>,
    /// The domains that a drain has shut down. They start when the host is back in service.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub to_restart: Vec<String>,
}

/// A host's cordon, drain, turn in a rollout and health, in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Condition {
    /// The host takes VMs.
    InService,
    /// The host takes VMs, and the latest rollout has patched it. One that came back on the same kernel is `in-service`.
    Patched,
    /// The host takes no further VM.
    Cordoned,
    /// The host's VMs are leaving.
    Draining,
    /// The host is empty, and may be rebooted.
    Drained,
    /// A rollout has handed the host over for patching, so its agent may be down.
    Patching,
    /// The host's drain, or its turn in a rollout, cannot go on; or it has guests that its agent does not list.
    Blocked,
    /// A rollout gave up on the host, and it is still cordoned.
    Failed,
    /// The host's agent does not answer.
    Unreachable,
}

impl Condition {
    /// Every condition.
    pub const ALL: [Self; 9] = {
        use Condition::*;
        [InService, Patched, Cordoned, Draining, Drained, Patching, Blocked, Failed, Unreachable]
    };

    /// Whether an operator should look at the host.
    pub fn is_unhealthy(self) -> bool {
        matches!(self, Self::Blocked | Self::Failed | Self::Unreachable)
    }
}

/// A VM in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VmSummary {
    /// The VM's name.
    pub vm: String,
    /// The host of the VM's newest copy.
    pub host: String,
    /// What that copy is doing.
    pub state: VmState,
    /// Why the VM is `held`, `failed` or `unknown`.
    pub reason: Option<String>,
}

/// A migration in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MigrationSummary {
    /// The migration's ID.
    pub migration: MigrationId,
    /// The VM that is being moved.
    pub vm: String,
    /// The host that the VM leaves.
    pub source: String,
    /// The host that the VM goes to.
    pub destination: String,
    /// How far the migration has come.
    pub phase: Phase,
    /// Why the migration is `failed` or `cancelled`.
    pub failure: Option<Failure>,
    /// The size of the guest's RAM.
    pub total_bytes: u64,
    /// What carries the guest's memory.
    #[serde(default)]
    pub engine: MigrationEngine,
}

impl MigrationSummary {
    /// Every word that [`Self::outcome`] gives.
    pub const OUTCOMES: [&str; 5] = ["completed", "cancelled", "stayed", "in-doubt", "lost"];

    /// How the migration ended, if it has. A failure is named for what became of the VM.
    pub fn outcome(&self) -> Option<&'static str> {
        let [completed, cancelled, stayed, in_doubt, lost] = Self::OUTCOMES;
        match (self.phase, self.failure.as_ref().map(|failure| failure.vm_outcome)) {
            (Phase::Completed, _) => Some(completed),
            (_, None) => None,
            (Phase::Cancelled, Some(VmOutcome::Stayed)) => Some(cancelled),
            (_, Some(VmOutcome::Stayed)) => Some(stayed),
            (_, Some(VmOutcome::InDoubt)) => Some(in_doubt),
            (_, Some(VmOutcome::Lost)) => Some(lost),
        }
    }
}

impl From<Migration> for MigrationSummary {
    fn from(whole: Migration) -> Self {
        let Migration { id, vm, source, destination, phase, failure, stats, engine, .. } = whole;
        let total_bytes = stats.total_bytes;
        Self { migration: id, vm, source, destination, phase, failure, total_bytes, engine }
    }
}

/// One point of a migration's plot, as its source reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// Milliseconds since the first sample, by the source's clock.
    pub at_ms: u64,
    /// The migration's phase at that time.
    pub phase: Phase,
    /// Bytes of RAM still to send, as last measured; 0 before the first measurement.
    pub remaining_bytes: u64,
    /// Bytes of frames sent so far.
    pub sent_bytes: u64,
    /// Bytes a second that the guest dirtied, as last measured in precopy.
    pub dirty_rate: u64,
}
