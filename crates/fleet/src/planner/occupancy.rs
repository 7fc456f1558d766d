//! A host's VMs, as the planner sees them.
//!
//! The controller keeps each host's [`Occupancy`] until its VMs change. So a plan reads a few sums of
//! most hosts, and the VMs of only those that it moves something from or to.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use decant_api::rules::{Labels, VmRules};
use decant_api::traits::{Names, NeededDisk, TraitKind};
use decant_api::{LIBVIRT, MigrationEngine, Postcopy, VmSpec};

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
    /// An operator has pinned the VM to its host.
    Pinned,
}

impl Mobility {
    /// Whether the copy cannot be moved until something outside the plan changes.
    pub(super) fn is_stuck(self) -> bool {
        matches!(self, Self::Held | Self::Paused | Self::Refused | Self::Pinned)
    }
}

/// A copy of a VM.
#[derive(Clone, Debug)]
pub struct Vm {
    /// The VM's name.
    pub name: String,
    /// Whether the VM may be moved.
    pub mobility: Mobility,
    /// The traits that the VM needs, indexed by their kind.
    pub needs: [Option<Names>; TraitKind::ALL.len()],
    /// The space that the copies of its disks need.
    pub disks: Vec<NeededDisk>,
    pub(super) vmm: String,
    /// What would move the VM, if it is a domain.
    pub(super) engine: Option<MigrationEngine>,
    pub(super) group: Option<String>,
    pub(super) host_selector: Labels,
    pub(super) postcopy: Postcopy,
    pub(super) max_brownout_ms: u64,
    memory_mib: u64,
    /// Hashes of the name and the group, so that most hosts are passed without reading their VMs.
    hashes: (u64, Option<u64>),
}

impl Vm {
    /// A VM that needs no traits or disks.
    pub fn new(spec: &VmSpec, mobility: Mobility, rules: Option<&VmRules>) -> Self {
        let group = rules.and_then(|it| it.anti_affinity_group.as_ref());
        let group = group.or(spec.anti_affinity_group.as_ref());
        let parameters = rules.and_then(|it| it.parameters).unwrap_or(spec.parameters);
        let is_pinned = mobility == Mobility::Movable && rules.is_some_and(|it| it.pinned);
        let hash = |text| BuildHasherDefault::<DefaultHasher>::new().hash_one(text);
        Self {
            name: spec.name.clone(),
            mobility: if is_pinned { Mobility::Pinned } else { mobility },
            needs: Default::default(),
            disks: Vec::new(),
            vmm: spec.vmm.clone(),
            engine: spec.engine().filter(|_| spec.vmm == LIBVIRT),
            group: group.cloned(),
            host_selector: rules.map(|it| it.host_selector.clone()).unwrap_or_default(),
            postcopy: parameters.postcopy,
            max_brownout_ms: parameters.max_brownout_ms,
            memory_mib: spec.memory_mib,
            hashes: (hash(&spec.name), group.map(hash)),
        }
    }

    pub(super) fn mib(&self) -> i64 {
        self.memory_mib as i64
    }

    pub(super) fn cpu(&self) -> Option<&Names> {
        self.needs[TraitKind::CpuFeature as usize].as_ref()
    }

    /// Whether the two have one name or one anti-affinity group, and so cannot share a host.
    pub(super) fn clashes_with(&self, other: &Self) -> bool {
        self.hashes.0 == other.hashes.0 && self.name == other.name
            || self.group.is_some() && self.group == other.group
    }
}

/// A count of VMs, and their memory.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tally {
    pub count: usize,
    pub mib: i64,
}

/// Every VM that takes up a host's capacity. A moving VM is on both of its hosts.
#[derive(Clone, Debug, Default)]
pub struct Occupancy {
    vms: Vec<Vm>,
    hashes: Vec<u64>,
    has_stuck: bool,
    pub(super) used_mib: i64,
    pub(super) biggest_mib: i64,
    /// The sum of the squares of the VMs' sizes, which is low if they are easy to pack.
    pub(super) bulk: i128,
    pub(super) leaving: Tally,
    pub(super) arriving: Tally,
    /// Each set of CPU features that a VM needs, once. `None` stands for the VMs that need none.
    pub(super) cpus: Vec<Option<Names>>,
}

impl Occupancy {
    /// Sums up a host's VMs.
    pub fn new(mut vms: Vec<Vm>) -> Self {
        vms.shrink_to_fit();
        let mut this = Self::default();
        for vm in &vms {
            this.hashes.extend([vm.hashes.0].into_iter().chain(vm.hashes.1));
            this.has_stuck |= vm.mobility.is_stuck();
            this.used_mib += vm.mib();
            this.biggest_mib = this.biggest_mib.max(vm.mib());
            this.bulk += i128::from(vm.mib()).pow(2);
            if !this.cpus.iter().any(|it| address(it.as_ref()) == address(vm.cpu())) {
                this.cpus.push(vm.cpu().cloned());
            }
            let tally = match vm.mobility {
                Mobility::Leaving => &mut this.leaving,
                Mobility::Arriving => &mut this.arriving,
                _ => continue,
            };
            *tally = Tally { count: tally.count + 1, mib: tally.mib + vm.mib() };
        }
        Self { vms, ..this }
    }

    /// The VMs.
    pub fn vms(&self) -> &[Vm] {
        &self.vms
    }

    /// Whether a VM cannot be moved until something outside the plan changes.
    pub fn has_stuck(&self) -> bool {
        self.has_stuck
    }

    /// Whether a VM is booting, arriving or leaving.
    pub fn is_in_motion(&self) -> bool {
        self.leaving.count + self.arriving.count > 0
    }

    /// A VM here that `vm` cannot share a host with.
    pub(super) fn clash(&self, vm: &Vm) -> Option<&Vm> {
        let (name, group) = vm.hashes;
        let may_clash =
            self.hashes.contains(&name) || group.is_some_and(|it| self.hashes.contains(&it));
        may_clash.then(|| self.vms.iter().find(|it| vm.clashes_with(it)))?
    }
}

/// Tells sets of names apart without reading them, since the controller keeps each only once.
pub(super) fn address(names: Option<&Names>) -> usize {
    names.map_or(0, |names| Arc::as_ptr(names).addr())
}
