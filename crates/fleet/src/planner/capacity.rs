//! The capacity table: each host's free and reserved memory, indexed by classes of like hosts.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::ptr::from_ref;

use decant_api::VmState;
use decant_api::traits::{Names, TraitKind};
use rustc_hash::{FxHashMap, FxHashSet};

use super::occupancy::{Key, Mobility, Vm, address};
use super::snapshot::{Host, Patch, Snapshot, Transfer, Trust};

/// How many copies a host may be ending beside its moves. Each keeps one of libvirtd's twenty threads, and a pause
/// must find one free.
const MAX_ENDING: usize = 8;

/// A VM that needs a host. Hosts are indices into the snapshot.
#[derive(Clone, Copy, Debug)]
pub(super) struct VmToPlace<'a> {
    pub vm: &'a Vm,
    /// None for a VM that is yet to boot.
    pub source: Option<usize>,
    /// An operator has asked for the move, so the backoff from earlier failures does not apply.
    pub is_requested: bool,
    /// The operator has named the destination too. It may then be in another pool, and it measures
    /// for itself whether the disks fit, which the planner only estimates.
    pub is_destination_named: bool,
    /// The VM is to be one of a canary's few.
    pub is_for_canary: bool,
}

impl<'a> VmToPlace<'a> {
    /// A VM that the planner moves of its own accord.
    pub fn on(source: usize, vm: &'a Vm) -> Self {
        Self {
            vm,
            source: Some(source),
            is_requested: false,
            is_destination_named: false,
            is_for_canary: false,
        }
    }

    pub fn source(&self) -> usize {
        self.source.expect("only a VM that runs somewhere is moved")
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Assignment<'a> {
    pub vm: &'a Vm,
    pub source: usize,
    pub destination: usize,
    /// The draining host that this move serves: the source, unless the VM is making room.
    pub purpose: usize,
}

impl<'a> Assignment<'a> {
    pub fn of(subject: VmToPlace<'a>, destination: usize) -> Self {
        let source = subject.source();
        Self { vm: subject.vm, source, destination, purpose: source }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct HostCapacity<'a> {
    /// Memory that is neither used nor reserved. Negative if a reservation counts on memory that is
    /// still to be vacated.
    pub free_mib: i64,
    /// Memory of VMs that are leaving, or have reservations elsewhere.
    pub vacating_mib: i64,
    /// How many such VMs there are.
    pub vacating: usize,
    /// Memory of VMs that are arriving, or have reservations here.
    pub inbound_mib: i64,
    pub reserved_in: Vec<&'a Vm>,
    /// The sources' copies of the VMs that are on their way here.
    pub moving_in: Vec<&'a Vm>,
    /// The index of the host's class.
    pub class: usize,
    /// The number of the host's rack.
    pub rack: Option<usize>,
    /// How many hosts of that rack come before this one.
    place_in_rack: usize,
}

/// Hosts that are alike in all that [`Self::key`] has. Its index of the open ones by free memory
/// spares a scan of the fleet for each VM.
#[derive(Debug)]
pub(super) struct Class<'a> {
    pub example: &'a Host<'a>,
    /// Ties go to each rack in turn, so that no uplink takes all of a wave.
    by_room: BTreeSet<(i64, usize, usize)>,
    /// The sum of the free memory in `by_room`.
    pub free_mib: i64,
}

impl<'a> Class<'a> {
    fn key(host: &Host<'a>) -> (Patch, bool, Option<&'a str>, usize, &'a [String]) {
        let cpu = address(host.traits(TraitKind::CpuFeature));
        (host.patch, host.trust == Trust::FellBack, host.pool(), cpu, &host.report.features)
    }

    /// Patched hosts first. Then the oldest CPUs, since fewer VMs can use their room.
    fn rank(host: &Host<'a>) -> impl Ord + use<'a> {
        let cpu = host.traits(TraitKind::CpuFeature);
        (
            (host.patch, host.trust == Trust::FellBack),
            cpu.map_or(usize::MAX, |it| it.len()),
            cpu,
            &host.report.features,
            host.pool(),
        )
    }

    pub fn cpu(&self) -> Option<&'a Names> {
        self.example.traits(TraitKind::CpuFeature)
    }

    /// The open hosts that have at least `free_mib`, in the order of `fit`.
    pub fn with_room(&self, free_mib: i64, fit: Fit) -> impl Iterator<Item = usize> {
        let mut hosts = self.by_room.range((free_mib, 0, 0)..).map(|&(.., host)| host);
        std::iter::from_fn(move || match fit {
            Fit::Tightest => hosts.next(),
            Fit::Roomiest => hosts.next_back(),
        })
    }
}

/// Best fit or worst fit: whether to try the hosts with the least or the most free memory first.
#[derive(Clone, Copy, Debug)]
pub(super) enum Fit {
    Tightest,
    Roomiest,
}

#[derive(Debug)]
pub(super) struct CapacityTable<'a> {
    pub snapshot: &'a Snapshot<'a>,
    hosts: Vec<HostCapacity<'a>>,
    by_key: FxHashMap<Key, usize>,
    /// The moves under way, each with its VM and hosts.
    transfers: Vec<(Assignment<'a>, &'a Transfer<'a>)>,
    /// In the order of [`Class::rank`].
    pub classes: Vec<Class<'a>>,
    /// The classes whose room is kept for VMs of other CPU generations, while one host's are placed.
    pub withheld: Vec<usize>,
    /// While a rollout spreads its VMs: the most vCPUs for every hundred processors, in each class.
    pub vcpu_ceilings: Vec<Option<u32>>,
    /// How many racks there are.
    pub racks: usize,
    /// What a host lacks of a VM's CPU features, by the addresses of the two sets.
    missing_features: RefCell<FxHashMap<(usize, usize), Option<&'a str>>>,
    /// The hosts that keep a seed of each VM.
    pub keepers: OnceCell<FxHashMap<Key, Vec<usize>>>,
    reservations: Vec<Assignment<'a>>,
    /// By address, since VMs on two hosts may share a name.
    reserved_vms: FxHashSet<*const Vm>,
    /// The reservations whose purpose is to measure a path's rate.
    pub probes: Vec<Assignment<'a>>,
    /// Each reserved move waits for the earlier ones, so a VM that they take away is in nobody's way.
    pub is_sequence: bool,
}

impl<'a> CapacityTable<'a> {
    pub fn new(snapshot: &'a Snapshot<'a>) -> Self {
        let mut hosts = Vec::from_iter(snapshot.hosts.iter().map(HostCapacity::of));
        let racks = number_racks(snapshot, &mut hosts);
        let classes = classify(snapshot, &mut hosts);
        let by_key = snapshot.hosts.iter().map(|host| host.key).zip(0..).collect();
        let (withheld, missing_features, reservations, reserved_vms, probes) = Default::default();
        let mut this = Self {
            snapshot,
            hosts,
            by_key,
            transfers: Vec::new(),
            classes,
            withheld,
            vcpu_ceilings: Vec::new(),
            racks,
            missing_features,
            keepers: OnceCell::new(),
            reservations,
            reserved_vms,
            probes,
            is_sequence: false,
        };
        for transfer in &snapshot.transfers {
            let Some(route) = this.route_of(transfer) else { continue };
            this.transfers.push((route, transfer));
            this.hosts[route.destination].moving_in.push(route.vm);
        }
        this
    }

    fn route_of(&self, transfer: &Transfer) -> Option<Assignment<'a>> {
        let source = self.find(Key::of(transfer.source))?;
        let destination = self.find(Key::of(transfer.destination))?;
        let vm = self.snapshot.hosts[source].occupancy.find(Key::of(transfer.vm))?;
        let route = Assignment { vm, source, destination, purpose: source };
        (vm.mobility == Mobility::Leaving).then_some(route)
    }

    /// How many VMs are leaving each host, but for the copies whose moves have ended. libvirt takes longer to
    /// end such a copy than a small domain takes to send.
    pub(super) fn moves_out(&self) -> Vec<usize> {
        let moving: FxHashSet<_> = self.transfers().map(|(it, _)| (it.source, it.vm.key)).collect();
        let count = |(index, host): (usize, &Host)| {
            let has_ended = |copy: &&decant_api::Vm| {
                copy.state == VmState::Leaving
                    && !moving.contains(&(index, Key::of(&copy.spec.name)))
            };
            match host.occupancy.leaving.count {
                0 => 0,
                all => all
                    .saturating_sub(host.copies.iter().filter(has_ended).take(MAX_ENDING).count()),
            }
        };
        self.snapshot.hosts.iter().enumerate().map(count).collect()
    }

    pub fn transfers(&self) -> impl Iterator<Item = (Assignment<'a>, &'a Transfer<'a>)> {
        self.transfers.iter().copied()
    }

    pub fn find(&self, host: Key) -> Option<usize> {
        self.by_key.get(&host).copied()
    }

    /// Withdraws a host from the candidates, or restores it if it takes VMs at all. Says whether
    /// that has changed anything.
    pub fn set_open(&mut self, host: usize, open: bool) -> bool {
        let HostCapacity { free_mib, class, place_in_rack, .. } = self.hosts[host];
        let (class, entry) = (&mut self.classes[class], (free_mib, place_in_rack, host));
        let (has_changed, sign) = match open && self.snapshot.hosts[host].is_open() {
            true => (class.by_room.insert(entry), 1),
            false => (class.by_room.remove(&entry), -1),
        };
        class.free_mib += i64::from(has_changed) * sign * free_mib.max(0);
        has_changed
    }

    /// Whether a host is among the candidates.
    pub fn is_offered(&self, host: usize) -> bool {
        let HostCapacity { free_mib, class, place_in_rack, .. } = self.hosts[host];
        self.classes[class].by_room.contains(&(free_mib, place_in_rack, host))
    }

    /// One of the `needed` traits that a host is known to lack.
    pub fn missing(
        &self,
        kind: TraitKind,
        needed: Option<&'a Names>,
        host: &Host,
    ) -> Option<&'a str> {
        let (needed, present) = (needed?, host.traits(kind)?);
        // Only CPU features come by the hundred.
        if kind != TraitKind::CpuFeature {
            return kind.missing(needed, present);
        }
        let sets = (address(Some(needed)), address(Some(present)));
        let mut known = self.missing_features.borrow_mut();
        *known.entry(sets).or_insert_with(|| kind.missing(needed, present))
    }

    pub fn is_reserved(&self, vm: &Vm) -> bool {
        self.reserved_vms.contains(&from_ref(vm))
    }

    pub fn capacity(&self, host: usize) -> &HostCapacity<'a> {
        &self.hosts[host]
    }

    /// The reservations, oldest first.
    pub fn reservations(&self) -> &[Assignment<'a>] {
        &self.reservations
    }

    /// A host's VMs that may move and have no reservation, biggest first.
    pub fn waiting(&self, host: usize) -> Vec<VmToPlace<'a>> {
        let mut waiting: Vec<_> = (self.snapshot.hosts[host].vms().iter())
            .filter(|vm| vm.mobility == Mobility::Movable && !self.is_reserved(vm))
            .map(|vm| VmToPlace::on(host, vm))
            .collect();
        waiting.sort_by_key(|subject| -subject.vm.mib());
        waiting
    }

    pub fn reserve(&mut self, assignment: Assignment<'a>) {
        self.reserved_vms.insert(assignment.vm);
        self.hosts[assignment.destination].reserved_in.push(assignment.vm);
        self.hosts[assignment.source].vacating += 1;
        self.adjust(&assignment, assignment.vm.mib());
        self.reservations.push(assignment);
    }

    /// Cancels all reservations but the oldest `count`.
    pub fn roll_back(&mut self, count: usize) {
        for assignment in self.reservations.split_off(count) {
            self.reserved_vms.remove(&from_ref(assignment.vm));
            self.hosts[assignment.destination].reserved_in.pop();
            self.hosts[assignment.source].vacating -= 1;
            self.adjust(&assignment, -assignment.vm.mib());
        }
    }

    /// Cancels the reservations that are `unwanted`, and returns their VMs.
    pub fn unreserve(&mut self, unwanted: impl Fn(&Assignment) -> bool) -> Vec<VmToPlace<'a>> {
        let (cancelled, kept): (Vec<_>, _) = self.reservations.iter().partition(|it| unwanted(it));
        self.restore(kept);
        cancelled.iter().map(|it| VmToPlace::on(it.source, it.vm)).collect()
    }

    /// Replaces all reservations.
    pub fn restore(&mut self, reservations: Vec<Assignment<'a>>) {
        self.roll_back(0);
        reservations.into_iter().for_each(|assignment| self.reserve(assignment));
    }

    fn adjust(&mut self, assignment: &Assignment, mib: i64) {
        self.take_capacity(assignment.destination, mib);
        self.hosts[assignment.destination].inbound_mib += mib;
        self.hosts[assignment.source].vacating_mib += mib;
    }

    /// Subtracts `mib`, which may be negative, from a host's free memory.
    pub fn take_capacity(&mut self, host: usize, mib: i64) {
        let was_open = self.set_open(host, false);
        self.hosts[host].free_mib -= mib;
        if was_open {
            self.set_open(host, true);
        }
    }
}

/// Returns how many racks there are.
fn number_racks(snapshot: &Snapshot, hosts: &mut [HostCapacity]) -> usize {
    let mut racks: FxHashMap<&str, (usize, usize)> = FxHashMap::default();
    for (host, capacity) in snapshot.hosts.iter().zip(hosts) {
        let (Some(rack), next) = (host.rack, racks.len()) else { continue };
        let (number, size) = racks.entry(rack).or_insert((next, 0));
        (capacity.rack, capacity.place_in_rack) = (Some(*number), *size);
        *size += 1;
    }
    racks.len()
}

fn classify<'a>(snapshot: &'a Snapshot<'a>, hosts: &mut [HostCapacity]) -> Vec<Class<'a>> {
    let mut members: FxHashMap<_, Vec<usize>> = FxHashMap::default();
    for (index, host) in snapshot.hosts.iter().enumerate() {
        members.entry(Class::key(host)).or_default().push(index);
    }
    let mut members = Vec::from_iter(members.into_values());
    members.sort_by_key(|members| (Class::rank(&snapshot.hosts[members[0]]), members[0]));
    let class = |(index, members): (usize, Vec<usize>)| {
        members.iter().for_each(|&host| hosts[host].class = index);
        let open = members.iter().filter(|&&host| snapshot.hosts[host].is_open());
        let by_room: BTreeSet<_> =
            open.map(|&host| (hosts[host].free_mib, hosts[host].place_in_rack, host)).collect();
        let free_mib = by_room.iter().map(|entry| entry.0.max(0)).sum();
        Class { example: &snapshot.hosts[members[0]], by_room, free_mib }
    };
    members.into_iter().enumerate().map(class).collect()
}

impl HostCapacity<'_> {
    fn of(host: &Host) -> Self {
        Self {
            free_mib: host.free_mib(),
            vacating_mib: host.occupancy.leaving.mib,
            vacating: host.occupancy.leaving.count,
            inbound_mib: host.occupancy.arriving.mib,
            ..Self::default()
        }
    }

    /// The memory that will be free once every move that is under way or reserved has ended.
    pub fn free_soon_mib(&self) -> i64 {
        self.free_mib + self.vacating_mib
    }
}
