//! The planner's input: a snapshot of the fleet.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use decant_api::agent::{EngineRefusal, Report};
use decant_api::controller::Refusal;
use decant_api::rules::{Labels, POOL_LABEL};
use decant_api::traits::{FreeDisk, Names, TraitKind};
use decant_api::{MigrationEngine, Postcopy, VmSpec};

use super::PathRates;
use super::occupancy::{Key, Occupancy, Vm};
use super::turn::Turn;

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
    /// Each VM's failed moves since the last that worked, by its name.
    pub failed_moves: &'a HashMap<String, Vec<FailedMoves>>,
    /// The destinations of each VM's moves that the planner has cancelled since then.
    pub redirects: &'a HashMap<String, Vec<String>>,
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
    /// How many hosts' links a rack's uplink carries.
    pub links_per_uplink: Option<usize>,
    /// Memory to leave free for new VMs.
    pub headroom_mib: u64,
    /// No host gets a VM that fills more of its memory than this.
    pub max_fill_percent: Option<u8>,
    /// No host gets a VM that gives it more vCPUs than this for every hundred processors.
    pub max_vcpu_percent: Option<u32>,
    /// How many hosts the operator wants out at once, if they have said.
    pub wanted_out: Option<usize>,
    /// Whether the hosts that are taken out now become canaries.
    pub picks_canaries: bool,
    /// Whether a canary that has no VM may be sent some.
    pub loads_canaries: bool,
    /// How many more hosts that are [`Trust::Untried`] may get their first VMs.
    pub max_untried: usize,
    /// Whether hosts are taken out by their [turns](Host::turn).
    pub follows_itinerary: bool,
}

impl<'a> Snapshot<'a> {
    /// Applies [`Limits::max_fill_percent`].
    pub(super) fn lower_capacities(&mut self) {
        let percent = u64::from(self.limits.max_fill_percent.unwrap_or(100));
        self.hosts
            .iter_mut()
            .for_each(|host| host.capacity_mib = host.capacity_mib * percent / 100);
    }

    pub(super) fn refusal(&self, vm: &Vm, destination: &str) -> Option<&'a Refusal> {
        let applies = |it: &&Refusal| it.destination.as_ref().is_none_or(|it| it == destination);
        self.refusals.get(&vm.name)?.iter().find(applies)
    }

    pub(super) fn failed_moves(&self, vm: &Vm) -> &'a [FailedMoves] {
        self.failed_moves.get(&vm.name).map_or(&[], Vec::as_slice)
    }

    /// The destination of the VM's last move, if the planner cancelled that.
    pub(super) fn redirected_from(&self, vm: &Vm) -> Option<&'a str> {
        self.redirects.get(&vm.name)?.last().map(String::as_str)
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
    /// The key of that name.
    pub key: Key,
    /// Whether the host's agent answers.
    pub reachable: bool,
    /// Whether the host is open, cordoned or draining.
    pub service: Service,
    /// Where the host stands in a rollout.
    pub patch: Patch,
    /// How far the host's patch is trusted with VMs.
    pub trust: Trust,
    /// Why the host cannot be emptied just now, whatever its VMs are doing.
    pub hindrance: Option<&'a str>,
    /// The host may be taken out only once its patch has been installed.
    pub awaits_install: bool,
    /// A move from the host may just have completed, and its copy there be about to end.
    pub is_clearing: bool,
    /// The names of the domains of which the host takes no copy, since its own has run beside another.
    pub forked_domains: &'a std::collections::BTreeSet<String>,
    /// The host's rack.
    pub rack: Option<&'a str>,
    /// The host's labels.
    pub labels: &'a Labels,
    /// What Nova says of the host, if it is a compute host.
    pub nova: Option<NovaHost<'a>>,
    /// The limit on the sum of its VMs' memory.
    pub capacity_mib: u64,
    /// The brownout goal of the host's drain or the rollout, in place of each VM's own.
    pub max_brownout_ms: Option<u64>,
    /// The host's last report, or an empty one.
    pub report: &'a Report,
    /// The space that the host has for disks.
    pub free_disk: Cow<'a, [FreeDisk]>,
    /// How the host is to be emptied, if that was planned ahead.
    pub turn: Option<&'a Turn>,
    /// The copies of VMs that the host has reported.
    pub copies: &'a [decant_api::Vm],
    /// Those that live, and those that are ordered.
    pub occupancy: Cow<'a, Occupancy>,
}

/// One of OpenStack's compute hosts.
#[derive(Clone, Copy, Debug)]
pub struct NovaHost<'a> {
    /// Its availability zone, which no server is moved out of.
    pub zone: &'a str,
    /// Why Nova would put no server there.
    pub refusal: Option<&'a str>,
}

/// What it takes to send a VM.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    pub nonzero_bytes: u64,
    pub dirty_rate: u64,
    /// Whether the VM's parameters forbid a long postcopy.
    pub must_converge: bool,
}

impl<'a> Host<'a> {
    pub(super) fn is_open(&self) -> bool {
        self.reachable && self.service == Service::Open && !self.trust.is_restricted()
    }

    /// How many processors the host has, if its agent says.
    pub(super) fn processors(&self) -> Option<u32> {
        Some(self.traits(TraitKind::Processor)?.len() as u32).filter(|&count| count > 0)
    }

    /// The host's free memory, ignoring reservations.
    pub(super) fn free_mib(&self) -> i64 {
        self.capacity_mib as i64 - self.occupancy.used_mib
    }

    pub(super) fn vms(&self) -> &[Vm] {
        self.occupancy.vms()
    }

    /// The spec of a VM that the host has reported.
    pub(super) fn spec_of(&self, vm: &Vm) -> &'a VmSpec {
        let mut specs = self.copies.iter().map(|copy| &copy.spec);
        specs.find(|spec| spec.name == vm.name).expect("only an arriving VM can be unreported")
    }

    /// A VM that the host has not sampled counts as having no zero pages, and a dirty rate of 0.
    pub(super) fn load_of(&self, vm: &Vm) -> Load {
        let (bytes, stats) = ((vm.mib() as u64) << 20, self.report.memory_stats.get(&vm.name));
        let has_goal = self.max_brownout_ms.unwrap_or(vm.max_brownout_ms) > 0;
        Load {
            // Assume some data even if every sampled page was zero.
            nonzero_bytes: stats.map_or(bytes, |it| it.nonzero_bytes.clamp(bytes / 64, bytes)),
            dirty_rate: stats.map_or(0, |it| it.dirty_rate),
            must_converge: vm.postcopy == Postcopy::Never
                || vm.postcopy == Postcopy::Auto && has_goal,
        }
    }

    pub(super) fn pool(&self) -> Option<&'a str> {
        self.labels.get(POOL_LABEL).map(String::as_str)
    }

    /// `None` if the host's agent cannot tell.
    pub(super) fn traits(&self, kind: TraitKind) -> Option<&'a Names> {
        self.report.traits.as_ref()?.0.get(&kind)
    }

    pub(super) fn engines(&self) -> Engines<'a> {
        Engines::of(self.report)
    }
}

/// What a host has said of the engine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Engines<'a> {
    /// The domains that the engine cannot bring to it.
    pub refusals: &'a [EngineRefusal],
}

impl<'a> Engines<'a> {
    /// What a report says.
    pub fn of(report: &'a Report) -> Self {
        Self { refusals: &report.engine_refusals }
    }

    /// Why the host refuses the engine for a domain, if its source would send it by `engine`.
    pub(super) fn refusal_of(&self, vm: &str, engine: Option<MigrationEngine>) -> Option<&'a str> {
        let applies = |it: &&EngineRefusal| it.vm.as_ref().is_none_or(|name| name == vm);
        let refusal = self.refusals.iter().find(applies)?;
        (engine == Some(MigrationEngine::Decant)).then_some(&refusal.why)
    }

    /// A VM as it would come to this host, whose name is `destination`.
    pub fn as_sent(&self, vm: &VmSpec, destination: &str) -> VmSpec {
        let engine = vm.domain().and_then(|it| it.engine);
        let refusal = self.refusal_of(&vm.name, engine);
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Patch {
    /// The host is patched, or needs no patch. A VM that goes here can stay.
    Done,
    /// The host is still to be patched.
    Due,
    /// The host is out of service, being drained or patched.
    Out,
}

/// How far a host's patch is trusted with VMs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The host may have any VM.
    Full,
    /// The host has had no VM since its patch. Only so many such hosts get their first at a time.
    Untried,
    /// The host is being judged, and gets only a few small VMs.
    Canary,
    /// The host's trial as a canary has ended with no verdict on guests, so it gets no VM.
    Unproven,
    /// The host has fallen back to its old kernel. It lends its room once patched hosts have none.
    FellBack,
}

impl Trust {
    /// Whether the planner keeps the VMs of drains and boots off such a host.
    pub(super) fn is_restricted(self) -> bool {
        matches!(self, Self::Canary | Self::Unproven)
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
    /// For how many seconds the move has made no progress, if it has stalled.
    pub stalled_s: Option<u64>,
    /// The move is expected to measure its path soon.
    pub is_probing: bool,
    /// The planner may cancel the move, and send the VM elsewhere.
    pub may_redirect: bool,
    /// The planner has cancelled the move, and the source has yet to act on that.
    pub is_redirected: bool,
}

impl Transfer<'_> {
    pub(super) fn remaining(&self, total_bytes: u64) -> u64 {
        self.remaining_bytes.unwrap_or(u64::MAX).min(total_bytes)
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
    /// The host has kept much of the VM's RAM, so the retry should go there if it can.
    pub is_resumable: bool,
}

impl FailedMoves {
    pub(super) fn bars_every_host(&self, now_ms: u64) -> bool {
        self.destination.is_none() && self.until_ms > now_ms
    }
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
