//! The fleet at a glance: what the web page, the metrics and the events are made of.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::controller::Blocker;
use crate::rollout::Rollout;
use crate::{Failure, Migration, MigrationId, Phase, VmOutcome, VmState};

/// The whole fleet at one moment, small enough to ask for every second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The controller's clock, in milliseconds since 1970.
    pub now_ms: u64,
    /// Every host, by name.
    pub hosts: Vec<HostSummary>,
    /// The VMs that are `held` or `failed`.
    #[serde(alias = "troubled_vms")]
    pub unhealthy_vms: Vec<VmSummary>,
    /// Those under way, and the latest that this controller saw start. Newest first.
    pub migrations: Vec<MigrationSummary>,
    /// The latest rollout.
    pub rollout: Option<Rollout>,
}

/// A host in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostSummary {
    /// Its name.
    pub host: String,
    /// Its rack.
    pub rack: Option<String>,
    /// How it stands.
    pub condition: Condition,
    /// Why it is `blocked`, `failed` or `unreachable`.
    #[serde(alias = "obstacles")]
    pub blockers: Vec<Blocker>,
    /// How many VMs it holds a copy of.
    pub vms: usize,
    /// What its VMs take, and those on their way to it.
    pub used_mib: u64,
    /// The limit on that.
    pub capacity_mib: u64,
}

/// A host's cordon, drain, turn in a rollout and health, in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Condition {
    /// It takes VMs.
    InService,
    /// It takes VMs, and the latest rollout has patched it.
    Patched,
    /// It takes no further VM.
    Cordoned,
    /// Its VMs are leaving.
    Draining,
    /// It is empty, and may be rebooted.
    Drained,
    /// A rollout has handed it over, so its silence is no surprise.
    Patching,
    /// Its drain, or its turn in a rollout, cannot go on.
    Blocked,
    /// A rollout gave up on it, and it is still cordoned.
    Failed,
    /// Its agent does not answer.
    Unreachable,
}

impl Condition {
    /// Every condition.
    pub const ALL: [Self; 9] = {
        use Condition::*;
        [InService, Patched, Cordoned, Draining, Drained, Patching, Blocked, Failed, Unreachable]
    };

    /// Whether an operator should look at it.
    pub fn is_unhealthy(self) -> bool {
        matches!(self, Self::Blocked | Self::Failed | Self::Unreachable)
    }
}

/// A VM in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VmSummary {
    /// Its name.
    pub vm: String,
    /// Where the copy that counts is.
    pub host: String,
    /// What that copy is doing.
    pub state: VmState,
    /// Why it is `held`, `failed` or `unknown`.
    pub reason: Option<String>,
}

/// A migration in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MigrationSummary {
    /// Its id.
    pub migration: MigrationId,
    /// The VM that it moves.
    pub vm: String,
    /// The host that the VM leaves.
    pub source: String,
    /// The host that it goes to.
    pub destination: String,
    /// How far it has come.
    pub phase: Phase,
    /// Why it is `failed` or `cancelled`.
    pub failure: Option<Failure>,
    /// The size of the guest's RAM.
    pub total_bytes: u64,
}

impl MigrationSummary {
    /// Every word that [`Self::outcome`] gives.
    pub const OUTCOMES: [&str; 5] = ["completed", "cancelled", "stayed", "in-doubt", "lost"];

    /// How it ended, if it has. A failure is named for what became of the VM.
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
        let Migration { id, vm, source, destination, phase, failure, stats, .. } = whole;
        let total_bytes = stats.total_bytes;
        Self { migration: id, vm, source, destination, phase, failure, total_bytes }
    }
}

/// One point of a migration's plot, as its source reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// Milliseconds since the first sample, by the source's clock.
    pub at_ms: u64,
    /// How far it had come.
    pub phase: Phase,
    /// Bytes of RAM still to send, as last measured; 0 before the first measurement.
    pub remaining_bytes: u64,
    /// Bytes of frames sent so far.
    pub sent_bytes: u64,
    /// Bytes a second that the guest made stale, as last measured in precopy.
    pub dirty_rate: u64,
}
