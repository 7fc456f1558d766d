//! The controller's API, for operators.
//!
//! Its routes are listed in `decant_http::routes`.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::rules::Labels;
use crate::{MigrationEngine, Parameters, VmSpec};

/// A host, as the controller sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    /// The host's name, as in its certificate.
    pub name: String,
    /// The address of the agent's API.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// Where other hosts send it VMs, if not to the IP address of its API.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub migration_address: Option<IpAddr>,
    /// The host's rack.
    pub rack: Option<String>,
    /// The host's labels. The one called `pool` is its pool.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
    /// The version of the QEMU that the host's libvirt would start, if its agent has said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub qemu_version: Option<String>,
    /// The agent's release, once it has answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// The host's kernel, as `uname -r` gave it when its agent last answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kernel: Option<String>,
    /// Whether the host's agent answers.
    pub reachable: bool,
    /// Why the agent does not answer.
    pub unreachable_reason: Option<String>,
    /// Whether the host is closed to further VMs.
    pub cordoned: bool,
    /// Whether the host is being emptied to gather spare memory. It then opens again by itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub consolidating: bool,
    /// The `id` of the latest consolidation that chose the host, if that emptied it and lost none of its VMs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub emptied_by: Option<u64>,
    /// How it is known that a cloud places VMs on the host. The controller then puts none of its own there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cloud: Option<String>,
    /// What Nova says of the host, if it is a compute host and the controller has `[openstack]`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compute_service: Option<ComputeService>,
    /// The limit on the sum of its VMs' memory.
    pub capacity_mib: u64,
    /// A higher capacity that the host reports. It counts once the host is added again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claimed_mib: Option<u64>,
    /// The memory of the host's VMs, and of those on their way to it.
    pub used_mib: u64,
    /// How many VMs the host holds a copy of.
    pub vms: usize,
    /// How many of those are still arriving, and so count on their sources too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub arriving_vms: usize,
    /// The host's drain, from the request until the host is uncordoned.
    pub drain: Option<Drain>,
    /// Tells that drain from any other of the host's. A rollout's has that rollout's `started_ms`.
    /// Absent if a controller of f0f1ece6 has had the drain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drain_id: Option<u64>,
    /// Why the host may reboot at any moment, whatever runs on it. It takes no VM meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub may_reboot: Option<String>,
    /// Whether the host has shown that the store was lost or put back. No VM is booted, and no domain
    /// is shut down or started, until the list of hosts is confirmed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_confirm: bool,
    /// The domains that are shut off, and that this drain leaves defined on the host.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shut_off: Vec<String>,
    /// The domains that a drain has shut down. They start when the host is back in service.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub to_restart: Vec<String>,
}

/// A host's compute service in OpenStack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ComputeService {
    /// Whether Nova may put servers on the host.
    pub status: ComputeStatus,
    /// Why it is disabled, or why that is not known.
    pub reason: Option<String>,
}

/// Whether Nova may put servers on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ComputeStatus {
    /// It may.
    Enabled,
    /// decant or someone else has disabled the service.
    Disabled,
    /// The service is enabled, and Nova does not hear from it.
    Down,
    /// Nova has not said.
    Unknown,
}

/// How far a drain has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "kebab-case")]
pub enum Drain {
    /// VMs are moving, or about to.
    Draining,
    /// Nothing is moving and nothing can. The drain goes on by itself when that changes.
    Blocked {
        /// Each VM that is left, and why.
        blockers: Vec<Blocker>,
    },
    /// No VM runs here or needs a page from here. The host may be rebooted.
    Drained,
}

/// Starts a drain. The body may be left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StartDrain {
    /// Replaces each leaving VM's own goal for its brownout; 0 is no limit.
    // For 0, which is off by default, see `Parameters` in crates/api/src/migration.rs.
    pub max_brownout_ms: Option<u64>,
    /// What to do about VMs that cannot move: `block` or `shut-down`. Each request replaces the last one's.
    pub unmovable: Unmovable,
    /// Whether a drain that is under way keeps its own `unmovable` instead.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keeps_unmovable: bool,
}

/// The [`Host::drain_id`] of a drain that a controller of f0f1ece6 has begun, or has stored again.
pub const UNKNOWN_DRAIN_ID: u64 = 0;

/// What to do about VMs that cannot move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Unmovable {
    /// Wait until they can.
    #[default]
    Block,
    /// Leave their hosts in service and unpatched, once no other host is left to do.
    // Lets a night finish with nobody there. Off because those hosts then lack the patch. Use it if
    // they are patched another way. See journal/unattended-rollouts.md.
    Skip,
    /// Shut down the domains that are pinned, or that nothing can move, once their host's other VMs
    /// have left. Start them again when the host is back in service.
    // Gets a host with such a domain patched. Off because that guest is down for the whole patch. Use
    // it if its owner has agreed. See journal/unattended-rollouts.md.
    ShutDown,
}

/// A controller of an earlier release refuses keys that it does not know, so defaults are left out.
pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// What a drain would do if it were asked for now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrainPlan {
    /// The moves still to start, those that only make room on other hosts included.
    pub moves: Vec<ProposedMove>,
    /// The VMs that would be left, and why.
    pub blockers: Vec<Blocker>,
    /// The moves that their hosts would refuse, and that the plan avoids.
    #[serde(default)]
    pub refusals: Vec<Refusal>,
    /// The domains that are shut off, and would stay defined on the host.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shut_off: Vec<String>,
    /// The data of local disks that the moves would copy, since no seed has it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub disk_bytes: u64,
}

/// Gathers the spare memory that is scattered over the hosts onto a few, by emptying those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Consolidate {
    /// The most hosts to empty. With `null`, as many as the gaps on the others allow.
    pub max_hosts: Option<usize>,
}

/// The plan of a consolidation, by the hosts' reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Consolidation {
    /// Tells it from any other. Absent from a dry run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<u64>,
    /// The hosts to empty, by name.
    pub hosts: Vec<String>,
    /// How many moves that takes, those that only make room included.
    pub moves: usize,
    /// The memory of the VMs that move.
    pub moved_mib: u64,
}

/// A move that one of its hosts has said, in a dry run, that it would refuse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    /// The VM.
    pub vm: String,
    /// The host that it cannot go to; none if its source would send it nowhere.
    pub destination: Option<String>,
    /// The cause and the remedy.
    pub reason: String,
    /// Whether libvirt's own migration would do.
    pub is_of_engine: bool,
}

/// A move that a dry run would have made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposedMove {
    /// The VM.
    pub vm: String,
    /// The size of the VM's RAM.
    pub memory_mib: u64,
    /// The host that the VM leaves.
    pub source: String,
    /// The host that the VM goes to.
    pub destination: String,
    /// What would carry its memory.
    #[serde(default)]
    pub engine: MigrationEngine,
    /// Why that is not decant's engine.
    #[serde(default)]
    pub why: Option<String>,
    /// Why it is not known whether its hosts would make the move. Null if both have said so.
    pub doubt: Option<String>,
}

impl ProposedMove {
    /// The move of a VM that can be moved.
    pub fn new(vm: &VmSpec, source: &str, destination: &str) -> Self {
        Self {
            vm: vm.name.clone(),
            memory_mib: vm.memory_mib,
            source: source.into(),
            destination: destination.into(),
            engine: vm.engine().unwrap_or_default(),
            why: vm.engine().and(vm.why_not_decant()),
            doubt: None,
        }
    }
}

/// Why a VM cannot leave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Blocker {
    /// The VM; none if the trouble is with the host itself.
    pub vm: Option<String>,
    /// The cause and the remedy.
    pub reason: String,
}

/// Makes a host known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AddHost {
    /// The address of the agent's API.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// The host's rack, for a rollout's limits. Left out, it is kept; empty, it is removed.
    #[serde(default, deserialize_with = "crate::rack::deserialize")]
    pub rack: Option<String>,
    /// The host's IP address on a migration network. Left out, it is kept; empty, it is removed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration_address: Option<String>,
    /// All of the host's labels, which it has before any VM can be sent to it. Left out, they are kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub labels: Option<std::collections::BTreeMap<String, String>>,
    /// Cordons the host as it is added. `false` lifts no cordon.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cordon: bool,
}

impl AddHost {
    /// Keeps all else that is known of the host.
    pub fn at(address: SocketAddr) -> Self {
        Self { address, rack: None, migration_address: None, labels: None, cordon: false }
    }
}

/// Boots a VM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartVm {
    /// The VM.
    pub spec: VmSpec,
    /// The host; the controller chooses if this is left out.
    pub host: Option<String>,
}

/// Moves a VM once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrateVm {
    /// The destination host; the controller chooses if this is left out.
    pub destination: Option<String>,
    /// Replaces the VM's own migration parameters.
    pub parameters: Option<Parameters>,
}

/// Resolves a VM's `held` copy, when the controller cannot tell what became of its last migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ResolveVm {
    /// True resumes the copy: the operator vouches that the VM never ran elsewhere. False discards
    /// it.
    pub resume: bool,
}
