//! The capacity table: each host's free and reserved memory, and which hosts suit a VM.

use std::collections::{BTreeSet, HashSet};
use std::ptr::from_ref;

use decant_api::stream::STREAM_FEATURE;
use decant_api::{MigrationEngine, Network, VmSpec};

use super::snapshot::{Compatibility, Host, Mobility, Patch, Service, Snapshot, Vm};

/// A VM that needs a host. Hosts are indices into the snapshot.
#[derive(Clone, Copy, Debug)]
pub(super) struct VmToPlace<'a> {
    pub vm: &'a Vm<'a>,
    /// None for a VM that is yet to boot.
    pub source: Option<usize>,
}

impl VmToPlace<'_> {
    pub fn source(&self) -> usize {
        self.source.expect("only a VM that runs somewhere is moved")
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Assignment<'a> {
    pub vm: &'a Vm<'a>,
    pub source: usize,
    pub destination: usize,
    /// The draining host that this move serves: the source, unless the VM is making room.
    pub purpose: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct HostCapacity<'a> {
    /// Memory that is neither used nor reserved. Negative if a reservation counts on memory that is
    /// still to be vacated.
    pub free_mib: i64,
    /// Memory of VMs that are leaving, or have reservations elsewhere.
    pub vacating_mib: i64,
    /// Memory of VMs that are arriving, or have reservations here.
    pub inbound_mib: i64,
    reserved_in: Vec<&'a VmSpec>,
}

/// Whether to consider hosts that have failed this VM before, or whose stream features differ from
/// its source's and are untried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Strictness {
    KnownGood,
    Any,
}

/// Why a host cannot take a VM, apart from its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Unsuitable<'a> {
    #[error("does not answer (`decant host list` says why)")]
    Unreachable,
    #[error("is cordoned (`decant host uncordon` opens it)")]
    Cordoned,
    #[error("has a shutdown scheduled (`shutdown -c` there cancels it)")]
    GoingDown,
    #[error("is a cloud's, which would not know of the VM: {0}")]
    Cloud(&'a str),
    #[error("has no {0}")]
    NoNetwork(&'a Network),
    #[error("has a copy of it already")]
    HasCopy,
    #[error("has no VMM called `{0}` (its agent needs a `[vmm.{0}]` table)")]
    NoVmm(&'a str),
    #[error("cannot take it by libvirt's own migration until you upgrade decant on `{0}`")]
    NoStream(&'a str),
    #[error("has `{0}`, which is in the same anti-affinity group")]
    SameGroup(&'a str),
    #[error("refuses decant's engine, and the source has no `fallback_uri` that it can use: {0}")]
    NoEngine(&'a str),
    #[error("would not get it: {0}")]
    Refused(&'a str),
    #[error("is incompatible: {0}")]
    Incompatible(&'a str),
    #[error("will be tried again after this failure: {0}")]
    BackingOff(&'a str),
    #[error("is not proven")]
    NotKnownGood,
}

/// An index of open hosts with the same patch state and features, sorted by free memory. Finding a
/// host thus takes no scan of the fleet.
#[derive(Debug)]
struct Class<'a> {
    kind: (Patch, &'a [String]),
    by_room: BTreeSet<(i64, usize)>,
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
    /// Sorted by kind.
    classes: Vec<Class<'a>>,
    reservations: Vec<Assignment<'a>>,
    /// By address, since VMs on two hosts may share a name.
    reserved_vms: HashSet<*const VmSpec>,
    /// The reservations whose purpose is to measure a path's rate.
    pub probes: Vec<Assignment<'a>>,
}

impl<'a> CapacityTable<'a> {
    pub fn new(snapshot: &'a Snapshot<'a>) -> Self {
        let hosts = snapshot.hosts.iter().map(HostCapacity::of).collect();
        let (classes, reservations, reserved_vms, probes) = Default::default();
        let mut this = Self { snapshot, hosts, classes, reservations, reserved_vms, probes };
        (0..snapshot.hosts.len()).for_each(|host| this.set_open(host, true));
        this
    }

    /// Withdraws a host from the candidates, or restores it if it takes VMs at all.
    pub fn set_open(&mut self, host: usize, open: bool) {
        let entry = (self.hosts[host].free_mib, host);
        if open && self.snapshot.hosts[host].is_open() {
            self.class_of(host).insert(entry);
        } else {
            self.class_of(host).remove(&entry);
        }
    }

    pub fn is_reserved(&self, vm: &Vm) -> bool {
        self.reserved_vms.contains(&from_ref(vm.spec))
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
        let mut waiting: Vec<_> = (self.snapshot.hosts[host].vms.iter())
            .filter(|vm| vm.mobility == Mobility::Movable && !self.is_reserved(vm))
            .map(|vm| VmToPlace { vm, source: Some(host) })
            .collect();
        waiting.sort_by_key(|subject| -subject.vm.mib());
        waiting
    }

    pub fn reserve(&mut self, assignment: Assignment<'a>) {
        self.reserved_vms.insert(assignment.vm.spec);
        self.hosts[assignment.destination].reserved_in.push(assignment.vm.spec);
        self.adjust(&assignment, assignment.vm.mib());
        self.reservations.push(assignment);
    }

    /// Cancels all reservations but the oldest `count`.
    pub fn roll_back(&mut self, count: usize) {
        for assignment in self.reservations.split_off(count) {
            self.reserved_vms.remove(&from_ref(assignment.vm.spec));
            self.hosts[assignment.destination].reserved_in.pop();
            self.adjust(&assignment, -assignment.vm.mib());
        }
    }

    /// Cancels the reservations that are `unwanted`, and returns their VMs.
    pub fn unreserve(&mut self, unwanted: impl Fn(&Assignment) -> bool) -> Vec<VmToPlace<'a>> {
        let (cancelled, kept): (Vec<_>, _) = self.reservations.iter().partition(|it| unwanted(it));
        self.restore(kept);
        cancelled.iter().map(|it| VmToPlace { vm: it.vm, source: Some(it.source) }).collect()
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
        let before = self.hosts[host].free_mib;
        let class = self.class_of(host);
        if class.remove(&(before, host)) {
            class.insert((before - mib, host));
        }
        self.hosts[host].free_mib -= mib;
    }

    fn class_of(&mut self, host: usize) -> &mut BTreeSet<(i64, usize)> {
        let Host { patch, features, .. } = self.snapshot.hosts[host];
        let known = self.classes.binary_search_by_key(&(patch, features), |class| class.kind);
        let index = known.unwrap_or_else(|index| {
            self.classes.insert(index, Class { kind: (patch, features), by_room: BTreeSet::new() });
            index
        });
        &mut self.classes[index].by_room
    }

    /// The open hosts that suit a VM and have at least `free_mib`: patched ones first, and each
    /// class in the order of `fit`.
    pub fn candidates(
        &self,
        subject: VmToPlace<'a>,
        free_mib: i64,
        fit: Fit,
        strictness: Strictness,
    ) -> impl Iterator<Item = usize> {
        (self.classes.iter())
            .filter(move |class| self.check_features(subject, class.kind.1, strictness).is_ok())
            .flat_map(move |class| {
                let mut hosts = class.by_room.range((free_mib, 0)..).map(|&(_, host)| host);
                std::iter::from_fn(move || match fit {
                    Fit::Tightest => hosts.next(),
                    Fit::Roomiest => hosts.next_back(),
                })
            })
            .filter(move |&host| self.check_host(subject, host, strictness).is_ok())
    }

    /// The open hosts of each class with the most free memory, whether or not they suit any VM.
    pub fn roomiest(&self, of_each: usize) -> impl Iterator<Item = usize> {
        let classes = self.classes.iter();
        classes.flat_map(move |class| class.by_room.iter().rev().take(of_each).map(|entry| entry.1))
    }

    pub fn check_host(
        &self,
        subject: VmToPlace<'a>,
        to: usize,
        strictness: Strictness,
    ) -> Result<(), Unsuitable<'a>> {
        let (host, spec) = (&self.snapshot.hosts[to], subject.vm.spec);
        if !host.reachable {
            return Err(Unsuitable::Unreachable);
        } else if host.service != Service::Open {
            return Err(Unsuitable::Cordoned);
        } else if host.is_shutdown_scheduled {
            return Err(Unsuitable::GoingDown);
        } else if let Some(cloud) = host.cloud {
            return Err(Unsuitable::Cloud(cloud));
        } else if let Some(network) = subject.vm.missing_network(host) {
            return Err(Unsuitable::NoNetwork(network));
        } else if !host.vmms.contains(&spec.vmm) {
            return Err(Unsuitable::NoVmm(&spec.vmm));
        }
        let reserved_in = self.hosts[to].reserved_in.iter().copied();
        for other in host.vms.iter().map(|vm| vm.spec).chain(reserved_in) {
            if other.name == spec.name {
                return Err(Unsuitable::HasCopy);
            } else if spec.anti_affinity_group.is_some()
                && other.anti_affinity_group == spec.anti_affinity_group
            {
                return Err(Unsuitable::SameGroup(&other.name));
            }
        }
        self.check_features(subject, host.features, strictness)?;
        if let Some(source) = subject.source.map(|source| &self.snapshot.hosts[source]) {
            if let Some(why) =
                host.engines.refusal_of(spec).filter(|_| !source.engines.can_fall_back)
            {
                return Err(Unsuitable::NoEngine(why));
            }
            let sent = source.engines.as_sent(spec, (host.name, host.engines));
            let is_old = |it: &&Host| !it.features.iter().any(|it| it == STREAM_FEATURE);
            if sent.engine() == Some(MigrationEngine::Libvirt)
                && let Some(old) = [source, host].into_iter().find(is_old)
            {
                return Err(Unsuitable::NoStream(old.name));
            }
            match self.snapshot.refusal(spec, host.name) {
                Some(it) if !it.is_of_engine => return Err(Unsuitable::Refused(&it.reason)),
                Some(it) if !source.engines.can_fall_back => {
                    return Err(Unsuitable::NoEngine(&it.reason));
                }
                _ => {}
            }
            let applies = |known: &&Compatibility| {
                known.only.as_ref().is_some_and(|only| *only == [source.name, host.name])
                    && (&*known.from, &*known.to) == (source.features, host.features)
            };
            let mut known = self.snapshot.compatibility.iter().filter(applies);
            if let Some(refusal) = known.find_map(|known| known.refusal.as_deref()) {
                return Err(Unsuitable::Incompatible(refusal));
            }
        }
        for failed in subject.vm.failed_moves {
            let applies = failed.destination.as_ref().is_none_or(|name| name == host.name);
            if applies && failed.until_ms > self.snapshot.now_ms {
                return Err(Unsuitable::BackingOff(&failed.reason));
            } else if applies && strictness == Strictness::KnownGood {
                return Err(Unsuitable::NotKnownGood);
            }
        }
        Ok(())
    }

    /// Checks that two hosts' stream features are compatible. Different sets may be, as those of
    /// two releases are, and only a handshake can tell.
    fn check_features(
        &self,
        subject: VmToPlace,
        to: &[String],
        strictness: Strictness,
    ) -> Result<(), Unsuitable<'a>> {
        let from = subject.source.map_or(to, |source| self.snapshot.hosts[source].features);
        if from == to {
            return Ok(());
        }
        let mut general = self.snapshot.compatibility.iter().filter(|known| known.only.is_none());
        match general.find(|known| known.from == from && known.to == to) {
            Some(known) => {
                known.refusal.as_deref().map_or(Ok(()), |r| Err(Unsuitable::Incompatible(r)))
            }
            None if strictness == Strictness::KnownGood => Err(Unsuitable::NotKnownGood),
            None => Ok(()),
        }
    }
}

impl HostCapacity<'_> {
    fn of(host: &Host) -> Self {
        let mib_of =
            |mobility| host.vms.iter().filter(|vm| vm.mobility == mobility).map(Vm::mib).sum();
        Self {
            free_mib: host.free_mib(),
            vacating_mib: mib_of(Mobility::Leaving),
            inbound_mib: mib_of(Mobility::Arriving),
            reserved_in: Vec::new(),
        }
    }

    /// The memory that will be free once every move that is under way or reserved has ended.
    pub fn free_soon_mib(&self) -> i64 {
        self.free_mib + self.vacating_mib
    }
}
