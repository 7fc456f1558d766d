//! The planner's input: a snapshot of the fleet.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use decant_api::agent::{EngineRefusal, MemoryStats};
use decant_api::controller::Refusal;
use decant_api::{MigrationEngine, Network, VmSpec};

use super::PathRates;

/// The fleet at one moment.
#[derive(Clone, Debug)]
pub struct Snapshot<'a> {
    /// The time, on the scale of [`FailedMoves::until_ms`].
    pub now_ms: u64,
    /// Every host, sorted by name.
    pub hosts: Vec<Host<'a>>,
    /// The moves under way.
    pub transfers: Vec<Transfer<'a>>,
    /// What moves have shown of the paths between hosts.
    pub rates: &'a PathRates,
    /// Which differing sets of stream features are compatible, as handshakes have shown.
    pub compatibility: &'a [Compatibility],
    /// What a rollout may do.
    pub limits: Limits,
    /// What hosts have said in this dry run, if it is one.
    pub refusals: &'a Refusals,
}

/// The moves that hosts have said they would refuse, by the VM's name.
pub type Refusals = BTreeMap<String, Vec<Refusal>>;

/// What a rollout may do. The default is for when there is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// Hosts that may be [`Patch::Out`] at once.
    pub max_unavailable: usize,
    /// Hosts of one rack that may be out at once.
    pub max_unavailable_per_rack: usize,
    /// Moves that may leave one host at once. `None` leaves that to the planner.
    pub moves_out: Option<usize>,
}

impl<'a> Snapshot<'a> {
    pub(super) fn refusal(&self, vm: &VmSpec, destination: &str) -> Option<&'a Refusal> {
        let applies = |it: &&Refusal| it.destination.as_ref().is_none_or(|it| it == destination);
        self.refusals.get(&vm.name)?.iter().find(applies)
    }

    pub(super) fn find(&self, host: &str) -> Option<usize> {
        self.hosts.binary_search_by_key(&host, |host| host.name).ok()
    }
}

/// A host.
#[derive(Clone, Debug)]
pub struct Host<'a> {
    /// The host's name.
    pub name: &'a str,
    /// Whether the host's agent answers.
    pub reachable: bool,
    /// Whether the host is open, cordoned or draining.
    pub service: Service,
    /// Where the host stands in a rollout.
    pub patch: Patch,
    /// Why the host cannot be emptied just now, whatever its VMs are doing.
    pub hindrance: Option<&'a str>,
    /// A move from the host may just have completed, and its copy there be about to end.
    pub is_clearing: bool,
    /// The host will go down at a time that has been set there.
    pub is_shutdown_scheduled: bool,
    /// The cloud that places VMs on the host.
    pub cloud: Option<&'a str>,
    /// What the host has for domains' NICs, if that is known.
    pub networks: Option<&'a [Network]>,
    /// The host's rack.
    pub rack: Option<&'a str>,
    /// The limit on the sum of its VMs' memory.
    pub capacity_mib: u64,
    /// The stream features that the host supports.
    pub features: &'a [String],
    /// The VMMs that the host can launch.
    pub vmms: &'a [String],
    /// How domains can come and go.
    pub engines: Engines<'a>,
    /// Every VM that takes up the host's capacity. A moving VM is on both of its hosts.
    pub vms: Vec<Vm<'a>>,
}

impl Host<'_> {
    pub(super) fn is_open(&self) -> bool {
        self.reachable && self.service == Service::Open
    }

    /// The host's free memory, ignoring reservations.
    pub(super) fn free_mib(&self) -> i64 {
        self.capacity_mib as i64 - self.vms.iter().map(Vm::mib).sum::<i64>()
    }
}

/// What a host has said of the two ways to move a domain.
#[derive(Clone, Copy, Debug, Default)]
pub struct Engines<'a> {
    /// Whether it can send a domain by libvirt's own migration in place of the engine.
    pub can_fall_back: bool,
    /// The domains that the engine cannot bring to it.
    pub refusals: &'a [EngineRefusal],
}

impl<'a> Engines<'a> {
    /// Why the host refuses the engine for a domain that its source would send that way.
    pub fn refusal_of(&self, vm: &VmSpec) -> Option<&'a str> {
        let applies = |it: &&EngineRefusal| it.vm.as_ref().is_none_or(|name| *name == vm.name);
        let refusal = self.refusals.iter().find(applies)?;
        (vm.domain()?.engine == Some(MigrationEngine::Decant)).then_some(&refusal.why)
    }

    /// A VM as it would go from this host to `destination`.
    pub fn as_sent(&self, vm: &VmSpec, (destination, its): (&str, Self)) -> VmSpec {
        let refusal = its.refusal_of(vm).filter(|_| self.can_fall_back);
        refusal.map_or_else(|| vm.clone(), |why| fall_back(vm, destination, why))
    }
}

/// A VM as it would go to a destination that refuses the engine.
pub fn fall_back(vm: &VmSpec, destination: &str, why: &str) -> VmSpec {
    let why = format!("host `{destination}` refuses decant's engine: {why}");
    vm.by_libvirt(why).unwrap_or_else(|| vm.clone())
}

/// What operators want of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// The host takes VMs.
    Open,
    /// The host takes no VMs.
    Cordoned,
    /// The host takes no VMs, and its own must leave.
    Draining,
}

/// Where a host stands in a rollout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Patch {
    /// The host is patched, or needs no patch. A VM that goes here can stay.
    Done,
    /// The host is still to be patched.
    Due,
    /// The host is out of service, being drained or patched.
    Out,
}

/// A copy of a VM.
#[derive(Clone, Debug)]
pub struct Vm<'a> {
    /// What the VM needs of a host.
    pub spec: &'a VmSpec,
    /// Whether the VM may be moved.
    pub mobility: Mobility,
    /// The VM's non-zero bytes and dirty rate.
    pub stats: MemoryStats,
    /// Whether the VM's parameters forbid a long postcopy.
    pub must_converge: bool,
    /// The VM's failed moves since the last that worked.
    pub failed_moves: &'a [FailedMoves],
    /// The destination of the VM's last move, if the planner cancelled that.
    pub redirected_from: Option<&'a str>,
    /// Read from the spec only for a VM that is being placed.
    pub networks: OnceCell<Vec<Network>>,
}

impl<'a> Vm<'a> {
    /// A VM with no failed moves. Without `stats`, it counts as having no zero pages and a dirty
    /// rate of 0.
    pub fn new(spec: &'a VmSpec, mobility: Mobility, stats: Option<&MemoryStats>) -> Self {
        let bytes = spec.memory_mib << 20;
        let stats = MemoryStats {
            // Assume some data even if every sampled page was zero.
            nonzero_bytes: stats.map_or(bytes, |it| it.nonzero_bytes.clamp(bytes / 64, bytes)),
            dirty_rate: stats.map_or(0, |it| it.dirty_rate),
        };
        Self {
            spec,
            mobility,
            stats,
            must_converge: true,
            failed_moves: &[],
            redirected_from: None,
            networks: OnceCell::new(),
        }
    }

    /// A network that the VM needs, and that the host is known to lack.
    pub(super) fn missing_network(&self, host: &Host) -> Option<&Network> {
        let present = host.networks?;
        self.networks.get_or_init(|| self.spec.networks()).iter().find(|it| !present.contains(it))
    }

    pub(super) fn mib(&self) -> i64 {
        self.spec.memory_mib as i64
    }
}

/// A move under way, as its source reports it. Rates are in bytes a second.
#[derive(Clone, Debug, Default)]
pub struct Transfer<'a> {
    /// The VM.
    pub vm: &'a str,
    /// The host that the VM leaves.
    pub source: &'a str,
    /// The host that the VM goes to.
    pub destination: &'a str,
    /// The bytes left to send. `None` until the move has sent something.
    pub remaining_bytes: Option<u64>,
    /// The move's current rate.
    pub transfer_rate: u64,
    /// The rate that the move's path can carry, or 0 if that is unknown.
    pub path_rate: u64,
    /// The move is expected to measure its path soon.
    pub is_probing: bool,
    /// The planner may cancel the move, and send the VM elsewhere.
    pub may_redirect: bool,
    /// The planner has cancelled the move, and the source has yet to act on that.
    pub is_redirected: bool,
}

impl Transfer<'_> {
    pub(super) fn remaining(&self, vm: &Vm) -> u64 {
        self.remaining_bytes.unwrap_or(u64::MAX).min(vm.stats.nonzero_bytes)
    }
}

/// Whether a copy may be moved, or why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mobility {
    /// The copy is running, and may be moved.
    Movable,
    /// The copy is being migrated away.
    Leaving,
    /// The copy is booting, or being migrated here.
    Arriving,
    /// The copy is paused, since the VM may have run elsewhere.
    Held,
    /// The VMM has stopped the guest.
    Paused,
    /// It is a domain that no engine may move.
    Refused,
}

impl Mobility {
    /// Whether the copy cannot be moved until something outside the plan changes.
    pub(super) fn is_stuck(self) -> bool {
        matches!(self, Self::Held | Self::Paused | Self::Refused)
    }
}

/// The backoff from a VM's failed moves to one host, or to any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailedMoves {
    /// The host that the moves failed to reach. `None` if no other destination would have done
    /// better.
    pub destination: Option<String>,
    /// Why the last move failed.
    pub reason: String,
    /// How many moves have failed.
    pub failures: u32,
    /// No new attempt is made before this time.
    pub until_ms: u64,
    /// The retry is near and may well work, so the wait does not make a drain `blocked`.
    pub is_transient: bool,
}

/// Whether hosts with these stream features can move a VM, as a handshake showed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Compatibility {
    /// The source's features.
    pub from: Vec<String>,
    /// The destination's features.
    pub to: Vec<String>,
    /// The source and the destination, if this holds only for them. Either could be lying, so a
    /// refusal binds others only once two other hosts have met it too.
    pub only: Option<[String; 2]>,
    /// Why the features are incompatible. `None` if they are compatible.
    pub refusal: Option<String>,
}
