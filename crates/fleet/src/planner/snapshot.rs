//! What the planner is told.

use decant_api::VmSpec;

/// The fleet at one moment.
#[derive(Clone, Debug)]
pub struct Snapshot<'a> {
    /// The time, on the scale of [`Setback::until_ms`].
    pub now_ms: u64,
    /// Every host, sorted by name.
    pub hosts: Vec<Host<'a>>,
    /// What handshakes between unlike hosts have shown.
    pub verdicts: &'a [Verdict],
    /// What a rollout may do.
    pub limits: Limits,
}

/// What a rollout may do. The default is for when there is none.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Hosts that may be [`Patch::Out`] at once.
    pub max_out: usize,
    /// The same, for one rack.
    pub max_out_per_rack: usize,
    /// Moves that may leave one host at once.
    pub moves_out: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_out: 0, max_out_per_rack: 0, moves_out: super::MOVES_OUT }
    }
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
    pub motion: Motion,
    /// Its failed moves since the last that worked.
    pub setbacks: &'a [Setback],
}

impl Vm<'_> {
    pub(super) fn mib(&self) -> i64 {
        self.spec.memory_mib as i64
    }
}

/// Whether a copy may be moved, or why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Motion {
    /// It may.
    Still,
    /// It is on its way out.
    Leaving,
    /// It is on its way in.
    Arriving,
    /// It is paused, and in doubt.
    Held,
    /// Its VMM has stopped the guest.
    Paused,
}

impl Motion {
    /// Whether it cannot be moved until something outside the plan changes.
    pub(super) fn is_stuck(self) -> bool {
        matches!(self, Self::Held | Self::Paused)
    }
}

/// The memory of a VM's failed moves to one host, or to any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setback {
    /// None if no other destination would have done better.
    pub destination: Option<String>,
    /// Why the last one failed.
    pub reason: String,
    /// How many have.
    pub failures: u32,
    /// No new attempt is made before this time.
    pub until_ms: u64,
    /// The retry is near and may well work, so the wait does not make a drain `blocked`.
    pub passing: bool,
}

/// Whether hosts with these features can move a VM, as their engines found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// The source's features.
    pub from: Vec<String>,
    /// The destination's.
    pub to: Vec<String>,
    /// Why they cannot.
    pub refusal: Option<String>,
}
