//! What the planner is told.

use decant_api::VmSpec;
use decant_api::agent::MemoryStats;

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
    /// What handshakes between unlike hosts have shown.
    pub compatibility: &'a [Compatibility],
    /// What a rollout may do.
    pub limits: Limits,
}

/// What a rollout may do. The default is for when there is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// Hosts that may be [`Patch::Out`] at once.
    pub max_unavailable: usize,
    /// The same, for one rack.
    pub max_unavailable_per_rack: usize,
    /// Moves that may leave one host at once. `None` leaves that to the planner.
    pub moves_out: Option<usize>,
}

impl Snapshot<'_> {
    pub(super) fn find(&self, host: &str) -> Option<usize> {
        self.hosts.binary_search_by_key(&host, |host| host.name).ok()
    }
}

/// A host.
#[derive(Clone, Debug)]
pub struct Host<'a> {
    /// Its name.
    pub name: &'a str,
    /// Whether its agent answers.
    pub reachable: bool,
    /// What operators want of it.
    pub service: Service,
    /// Where it stands in a rollout.
    pub patch: Patch,
    /// Its rack.
    pub rack: Option<&'a str>,
    /// The limit on the sum of its VMs' memory.
    pub capacity_mib: u64,
    /// The stream features that it speaks.
    pub features: &'a [String],
    /// The VMMs that it can launch.
    pub vmms: &'a [String],
    /// All that takes up its capacity. A moving VM is on both of its hosts.
    pub vms: Vec<Vm<'a>>,
}

impl Host<'_> {
    pub(super) fn is_open(&self) -> bool {
        self.reachable && self.service == Service::Open
    }

    /// The room left, were nothing booked.
    pub(super) fn free_mib(&self) -> i64 {
        self.capacity_mib as i64 - self.vms.iter().map(Vm::mib).sum::<i64>()
    }
}

/// What operators want of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// It takes VMs.
    Open,
    /// It takes none.
    Cordoned,
    /// It takes none, and its own must leave.
    Draining,
}

/// Where a host stands in a rollout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Patch {
    /// It has had its turn, or needs none. A VM that goes here can stay.
    Done,
    /// Its turn is still to come.
    Due,
    /// It is having its turn.
    Out,
}

/// A copy of a VM.
#[derive(Clone, Debug)]
pub struct Vm<'a> {
    /// What it needs.
    pub spec: &'a VmSpec,
    /// Whether it may be moved.
    pub mobility: Mobility,
    /// How much it has to send, and how fast it dirties that.
    pub stats: MemoryStats,
    /// Whether its goals forbid a long postcopy.
    pub must_converge: bool,
    /// Its failed moves since the last that worked.
    pub failed_moves: &'a [FailedMoves],
    /// The destination of its last move, if the planner cancelled that.
    pub redirected_from: Option<&'a str>,
}

impl<'a> Vm<'a> {
    /// With no failures. Until it is sampled, it counts as full and idle.
    pub fn new(spec: &'a VmSpec, mobility: Mobility, stats: Option<&MemoryStats>) -> Self {
        let bytes = spec.memory_mib << 20;
        let stats = MemoryStats {
            // Even a sample of nothing but zeros has missed something.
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
        }
    }

    pub(super) fn mib(&self) -> i64 {
        self.spec.memory_mib as i64
    }
}

/// A move under way, as its source tells of it. Rates are in bytes a second.
#[derive(Clone, Debug, Default)]
pub struct Transfer<'a> {
    /// The VM.
    pub vm: &'a str,
    /// The host that it leaves.
    pub source: &'a str,
    /// The host that it goes to.
    pub destination: &'a str,
    /// `None` until it has sent something.
    pub remaining_bytes: Option<u64>,
    /// What it gets.
    pub transfer_rate: u64,
    /// What its path can carry, or 0.
    pub path_rate: u64,
    /// It is expected to measure its path soon.
    pub is_probing: bool,
    /// The planner may cancel it, and send the VM elsewhere.
    pub may_redirect: bool,
    /// The planner has, and the source has yet to act on that.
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
    /// It may.
    Movable,
    /// It is on its way out.
    Leaving,
    /// It is on its way in.
    Arriving,
    /// It is paused, and in doubt.
    Held,
    /// Its VMM has stopped the guest.
    Paused,
}

impl Mobility {
    /// Whether it cannot be moved until something outside the plan changes.
    pub(super) fn is_stuck(self) -> bool {
        matches!(self, Self::Held | Self::Paused)
    }
}

/// The memory of a VM's failed moves to one host, or to any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailedMoves {
    /// None if no other destination would have done better.
    pub destination: Option<String>,
    /// Why the last one failed.
    pub reason: String,
    /// How many have.
    pub failures: u32,
    /// No new attempt is made before this time.
    pub until_ms: u64,
    /// The retry is near and may well work, so the wait does not make a drain `blocked`.
    pub is_transient: bool,
}

/// Whether hosts with these features can move a VM, as their engines found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Compatibility {
    /// The source's features.
    pub from: Vec<String>,
    /// The destination's.
    pub to: Vec<String>,
    /// Why they cannot.
    pub refusal: Option<String>,
}
