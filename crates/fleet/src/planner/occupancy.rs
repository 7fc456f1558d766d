//! A host's VMs, as the planner sees them.
//!
//! The controller updates each host's [`Occupancy`] as its VMs change. So a plan reads a few sums of
//! most hosts, and the VMs of only those that it moves something from or to.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use decant_api::memory::HugePages;
use decant_api::rules::{Labels, VmRules};
use decant_api::traits::{Names, NeededDisk, TraitKind};
use decant_api::{LIBVIRT, MigrationEngine, Postcopy, VmSpec};

/// The hash of a name. A plan compares thousands of names, and reading each would take most of its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(u64);

impl Key {
    /// The key of a host's, a VM's or a group's name.
    pub fn of(name: &str) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(name))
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
    /// An operator has pinned the VM to its host.
    Pinned,
    /// It cannot move, and will be shut down once its host has no other VMs.
    Stopping,
}

impl Mobility {
    /// Whether the copy cannot be moved until something outside the plan changes.
    pub(super) fn is_stuck(self) -> bool {
        matches!(self, Self::Held | Self::Paused | Self::Refused | Self::Pinned)
    }
}

/// A copy of a VM.
#[derive(Clone, Debug, PartialEq)]
pub struct Vm {
    /// The VM's name.
    pub name: String,
    /// The key of that name.
    pub key: Key,
    /// Whether the VM may be moved.
    pub mobility: Mobility,
    /// The traits that the VM needs, indexed by their kind.
    pub needs: [Option<Names>; TraitKind::ALL.len()],
    /// The space that the copies of its disks need.
    pub disks: Vec<NeededDisk>,
    /// The VM's vCPUs, or 0 if its host has not said.
    pub vcpus: u16,
    /// Whether Nova would be asked for the VM's move.
    pub is_novas: bool,
    /// Why the VM is refused, if its description does not say.
    pub refusal: Option<Box<str>>,
    /// The key of its UUID, if it is a domain.
    pub(super) uuid: Option<Key>,
    pub(super) vmm: String,
    /// What would move the VM, if it is a domain.
    pub(super) engine: Option<MigrationEngine>,
    pub(super) group: Option<String>,
    pub(super) host_selector: Labels,
    pub(super) postcopy: Postcopy,
    pub(super) max_brownout_ms: u64,
    /// Whether all its RAM is huge pages.
    pub(super) has_huge_pages: bool,
    /// Those that it has, if its agent says which.
    pub(super) huge_pages: Vec<HugePages>,
    memory_mib: u64,
    group_key: Option<Key>,
}

impl Vm {
    /// A VM that needs no traits or disks.
    pub fn new(spec: &VmSpec, mobility: Mobility, rules: Option<&VmRules>) -> Self {
        let group = rules.and_then(|it| it.anti_affinity_group.as_ref());
        let group = group.or(spec.anti_affinity_group.as_ref());
        let parameters = rules.and_then(|it| it.parameters).unwrap_or(spec.parameters);
        let is_pinned = mobility == Mobility::Movable && rules.is_some_and(|it| it.pinned);
        Self {
            name: spec.name.clone(),
            mobility: if is_pinned { Mobility::Pinned } else { mobility },
            needs: Default::default(),
            disks: Vec::new(),
            vcpus: 0,
            is_novas: false,
            refusal: None,
            vmm: spec.vmm.clone(),
            engine: spec.engine().filter(|_| spec.vmm == LIBVIRT),
            group: group.cloned(),
            host_selector: rules.map(|it| it.host_selector.clone()).unwrap_or_default(),
            postcopy: parameters.postcopy,
            max_brownout_ms: parameters.max_brownout_ms,
            has_huge_pages: spec.has_huge_pages(),
            huge_pages: spec.memory_layout().huge,
            memory_mib: spec.booked_mib(),
            key: Key::of(&spec.name),
            uuid: spec.uuid().map(Key::of),
            group_key: group.map(|it| Key::of(it)),
        }
    }

    /// The same VM, with this mobility.
    pub fn with_mobility(self, mobility: Mobility) -> Self {
        Self { mobility, ..self }
    }

    /// Lets its huge pages be on any node, as Nova chooses others for its servers as they move.
    pub fn unbind_memory(&mut self) {
        self.huge_pages.iter_mut().for_each(|pages| pages.nodes.clear());
    }

    pub(super) fn mib(&self) -> i64 {
        self.memory_mib as i64
    }

    /// The part of its memory that is huge pages.
    pub(super) fn huge_mib(&self) -> u64 {
        let mib = self.huge_pages.iter().map(|pages| pages.mib).fold(0, u64::saturating_add);
        if self.has_huge_pages { self.memory_mib } else { mib.min(self.memory_mib) }
    }

    pub(super) fn cpu(&self) -> Option<&Names> {
        self.needs[TraitKind::CpuFeature as usize].as_ref()
    }

    /// The processors that the VM has to itself. Nova chooses others for its servers as they move.
    pub(super) fn pinned_processors(&self) -> Option<&Names> {
        self.needs[TraitKind::Processor as usize].as_ref().filter(|_| !self.is_novas)
    }

    /// Whether the two have one name or one anti-affinity group, and so cannot share a host.
    pub(super) fn clashes_with(&self, other: &Self) -> bool {
        self.key == other.key && self.name == other.name
            || self.group_key.is_some()
                && self.group_key == other.group_key
                && self.group == other.group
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
    /// The keys of `vms`, in their order, and those of their groups.
    keys: Vec<Key>,
    group_keys: Vec<Key>,
    has_stuck: bool,
    pub(super) used_mib: i64,
    /// The sum of the VMs' vCPUs.
    pub vcpus: u32,
    pub(super) biggest_mib: i64,
    /// The sum of the squares of the VMs' sizes, which is low if they are easy to pack.
    pub(super) bulk: i128,
    pub(super) leaving: Tally,
    pub(super) arriving: Tally,
    pub(super) stopping: Tally,
    /// Each set of CPU features that a VM needs, once. `None` stands for the VMs that need none.
    pub(super) cpus: Vec<Option<Names>>,
}

impl Occupancy {
    /// Sums up a host's VMs.
    pub fn new(vms: Vec<Vm>) -> Self {
        let mut this = Self::default();
        for vm in &vms {
            this.group_keys.extend(vm.group_key);
            this.has_stuck |= vm.mobility.is_stuck();
            this.used_mib += vm.mib();
            this.vcpus += u32::from(vm.vcpus);
            this.biggest_mib = this.biggest_mib.max(vm.mib());
            this.bulk += i128::from(vm.mib()).pow(2);
            if !this.cpus.iter().any(|it| address(it.as_ref()) == address(vm.cpu())) {
                this.cpus.push(vm.cpu().cloned());
            }
            let tally = match vm.mobility {
                Mobility::Leaving => &mut this.leaving,
                Mobility::Arriving => &mut this.arriving,
                Mobility::Stopping => &mut this.stopping,
                _ => continue,
            };
            *tally = Tally { count: tally.count + 1, mib: tally.mib + vm.mib() };
        }
        Self { keys: vms.iter().map(|vm| vm.key).collect(), vms, ..this }
    }

    /// The VMs.
    pub fn vms(&self) -> &[Vm] {
        &self.vms
    }

    /// The VMs, to be changed and summed up again.
    pub fn into_vms(self) -> Vec<Vm> {
        self.vms
    }

    /// The VM whose name has this key.
    pub fn find(&self, key: Key) -> Option<&Vm> {
        self.keys.iter().position(|&it| it == key).map(|index| &self.vms[index])
    }

    /// Whether a VM cannot be moved until something outside the plan changes.
    pub fn has_stuck(&self) -> bool {
        self.has_stuck
    }

    /// Whether every VM, if there is any, is to be shut down.
    pub(super) fn needs_no_move(&self) -> bool {
        self.stopping.count == self.vms.len()
    }

    /// Whether a VM is booting, arriving or leaving.
    pub fn is_in_motion(&self) -> bool {
        self.leaving.count + self.arriving.count > 0
    }

    /// A VM that `stays` here, and that `vm` cannot share a host with.
    pub(super) fn clash(&self, vm: &Vm, stays: impl Fn(&Vm) -> bool) -> Option<&Vm> {
        let may_clash = self.keys.contains(&vm.key)
            || vm.group_key.is_some_and(|it| self.group_keys.contains(&it));
        may_clash.then(|| self.vms.iter().find(|it| vm.clashes_with(it) && stays(it)))?
    }
}

/// Tells sets of names apart without reading them, since the controller keeps each only once.
pub(super) fn address(names: Option<&Names>) -> usize {
    names.map_or(0, |names| Arc::as_ptr(names).addr())
}
