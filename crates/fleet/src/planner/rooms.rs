//! The books: how much room each host has left, and which host suits a VM.

use std::collections::{BTreeSet, HashSet};

use decant_api::VmSpec;

use super::snapshot::{Host, Motion, Patch, Service, Snapshot, Vm};

/// A VM that needs a host. Hosts are indices into the snapshot.
#[derive(Clone, Copy, Debug)]
pub(super) struct Traveller<'a> {
    pub vm: &'a Vm<'a>,
    /// None for a VM that is yet to boot.
    pub source: Option<usize>,
}

impl Traveller<'_> {
    pub fn source(&self) -> usize {
        self.source.expect("only a VM that runs somewhere is moved")
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Booked<'a> {
    pub vm: &'a Vm<'a>,
    pub source: usize,
    pub destination: usize,
    /// The draining host that this move serves: the source, unless the VM is making room.
    pub purpose: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Room<'a> {
    /// Neither used nor booked. Negative if a booking counts on room that is still to be vacated.
    pub free_mib: i64,
    /// Taken by VMs that are leaving or booked to.
    pub vacating_mib: i64,
    /// Taken by VMs that are arriving or booked to.
    pub inbound_mib: i64,
    booked_in: Vec<&'a VmSpec>,
}

/// Whether to consider hosts that have failed this VM before, or whose features are unlike and
/// untried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standard {
    Proven,
    Any,
}

/// Why a host cannot take a VM, room aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Misfit<'a> {
    #[error("does not answer (`decant host list` says why)")]
    Unreachable,
    #[error("is cordoned (`decant host uncordon` opens it)")]
    Cordoned,
    #[error("has a copy of it already")]
    HasCopy,
    #[error("has no VMM called `{0}` (its agent needs a `[vmm.{0}]` table)")]
    NoVmm(&'a str),
    #[error("has `{0}`, which is in the same anti-affinity group")]
    SameGroup(&'a str),
    #[error("is incompatible: {0}")]
    Incompatible(&'a str),
    #[error("will be tried again after this failure: {0}")]
    BackingOff(&'a str),
    #[error("is not proven")]
    Unproven,
}

/// Open hosts that differ only in room, in order of it. Finding a host thus takes no scan of the
/// fleet.
#[derive(Debug)]
struct Class<'a> {
    kind: (Patch, &'a [String]),
    by_room: BTreeSet<(i64, usize)>,
}

/// Which end of the hosts with enough room to start from.
#[derive(Clone, Copy, Debug)]
pub(super) enum Fit {
    Tightest,
    Roomiest,
}

#[derive(Debug)]
pub(super) struct Rooms<'a> {
    pub snapshot: &'a Snapshot<'a>,
    rooms: Vec<Room<'a>>,
    /// Sorted by kind.
    classes: Vec<Class<'a>>,
    bookings: Vec<Booked<'a>>,
    booked_vms: HashSet<&'a str>,
    /// Those of the bookings that are to measure a path.
    pub probes: Vec<Booked<'a>>,
}

impl<'a> Rooms<'a> {
    pub fn new(snapshot: &'a Snapshot<'a>) -> Self {
        let rooms = snapshot.hosts.iter().map(Room::of).collect();
        let (classes, bookings, booked_vms, probes) = Default::default();
        let mut this = Self { snapshot, rooms, classes, bookings, booked_vms, probes };
        (0..snapshot.hosts.len()).for_each(|host| this.set_open(host, true));
        this
    }

    /// Withdraws a host from the candidates, or restores it if it takes VMs at all.
    pub fn set_open(&mut self, host: usize, open: bool) {
        let entry = (self.rooms[host].free_mib, host);
        if open && self.snapshot.hosts[host].is_open() {
            self.class_of(host).insert(entry);
        } else {
            self.class_of(host).remove(&entry);
        }
    }

    pub fn is_booked(&self, vm: &Vm) -> bool {
        self.booked_vms.contains(&*vm.spec.name)
    }

    pub fn room(&self, host: usize) -> &Room<'a> {
        &self.rooms[host]
    }

    /// Oldest first.
    pub fn bookings(&self) -> &[Booked<'a>] {
        &self.bookings
    }

    /// A host's VMs that may move and are not booked, biggest first.
    pub fn waiting(&self, host: usize) -> Vec<Traveller<'a>> {
        let mut waiting: Vec<_> = (self.snapshot.hosts[host].vms.iter())
            .filter(|vm| vm.motion == Motion::Still && !self.is_booked(vm))
            .map(|vm| Traveller { vm, source: Some(host) })
            .collect();
        waiting.sort_by_key(|traveller| -traveller.vm.mib());
        waiting
    }

    pub fn book(&mut self, booked: Booked<'a>) {
        self.booked_vms.insert(&booked.vm.spec.name);
        self.rooms[booked.destination].booked_in.push(booked.vm.spec);
        self.shift(&booked, booked.vm.mib());
        self.bookings.push(booked);
    }

    /// Cancels all bookings but the oldest `count`.
    pub fn roll_back(&mut self, count: usize) {
        for booked in self.bookings.split_off(count) {
            self.booked_vms.remove(&*booked.vm.spec.name);
            self.rooms[booked.destination].booked_in.pop();
            self.shift(&booked, -booked.vm.mib());
        }
    }

    /// Cancels the bookings that are `unwanted`, and gives their VMs.
    pub fn unbook(&mut self, unwanted: impl Fn(&Booked) -> bool) -> Vec<Traveller<'a>> {
        let (cancelled, kept): (Vec<_>, _) = self.bookings.iter().partition(|it| unwanted(it));
        self.restore(kept);
        cancelled.iter().map(|it| Traveller { vm: it.vm, source: Some(it.source) }).collect()
    }

    /// Replaces all bookings.
    pub fn restore(&mut self, bookings: Vec<Booked<'a>>) {
        self.roll_back(0);
        bookings.into_iter().for_each(|booked| self.book(booked));
    }

    fn shift(&mut self, booked: &Booked, mib: i64) {
        self.take_room(booked.destination, mib);
        self.rooms[booked.destination].inbound_mib += mib;
        self.rooms[booked.source].vacating_mib += mib;
    }

    /// Takes from a host's free room, or gives back to it.
    pub fn take_room(&mut self, host: usize, mib: i64) {
        let before = self.rooms[host].free_mib;
        let class = self.class_of(host);
        if class.remove(&(before, host)) {
            class.insert((before - mib, host));
        }
        self.rooms[host].free_mib -= mib;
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
    /// kind by `fit`.
    pub fn candidates(
        &self,
        traveller: Traveller<'a>,
        free_mib: i64,
        fit: Fit,
        standard: Standard,
    ) -> impl Iterator<Item = usize> {
        (self.classes.iter())
            .filter(move |class| self.speaks(traveller, class.kind.1, standard).is_ok())
            .flat_map(move |class| {
                let mut hosts = class.by_room.range((free_mib, 0)..).map(|&(_, host)| host);
                std::iter::from_fn(move || match fit {
                    Fit::Tightest => hosts.next(),
                    Fit::Roomiest => hosts.next_back(),
                })
            })
            .filter(move |&host| self.suits(traveller, host, standard).is_ok())
    }

    /// The roomiest open hosts of each kind, whether or not they suit anyone.
    pub fn roomiest(&self, of_each: usize) -> impl Iterator<Item = usize> {
        let classes = self.classes.iter();
        classes.flat_map(move |class| class.by_room.iter().rev().take(of_each).map(|entry| entry.1))
    }

    pub fn suits(
        &self,
        traveller: Traveller<'a>,
        to: usize,
        standard: Standard,
    ) -> Result<(), Misfit<'a>> {
        let (host, spec) = (&self.snapshot.hosts[to], traveller.vm.spec);
        if !host.reachable {
            return Err(Misfit::Unreachable);
        } else if host.service != Service::Open {
            return Err(Misfit::Cordoned);
        } else if !host.vmms.contains(&spec.vmm) {
            return Err(Misfit::NoVmm(&spec.vmm));
        }
        let booked_in = self.rooms[to].booked_in.iter().copied();
        for other in host.vms.iter().map(|vm| vm.spec).chain(booked_in) {
            if other.name == spec.name {
                return Err(Misfit::HasCopy);
            } else if spec.anti_affinity_group.is_some()
                && other.anti_affinity_group == spec.anti_affinity_group
            {
                return Err(Misfit::SameGroup(&other.name));
            }
        }
        self.speaks(traveller, host.features, standard)?;
        for setback in traveller.vm.setbacks {
            let applies = setback.destination.as_ref().is_none_or(|name| name == host.name);
            if applies && setback.until_ms > self.snapshot.now_ms {
                return Err(Misfit::BackingOff(&setback.reason));
            } else if applies && standard == Standard::Proven {
                return Err(Misfit::Unproven);
            }
        }
        Ok(())
    }

    /// Unlike features may still share a format, as two releases do. Only the engines can tell.
    fn speaks(
        &self,
        traveller: Traveller,
        to: &[String],
        standard: Standard,
    ) -> Result<(), Misfit<'a>> {
        let from = traveller.source.map_or(to, |source| self.snapshot.hosts[source].features);
        if from == to {
            return Ok(());
        }
        match self.snapshot.verdicts.iter().find(|known| known.from == from && known.to == to) {
            Some(known) => {
                known.refusal.as_deref().map_or(Ok(()), |r| Err(Misfit::Incompatible(r)))
            }
            None if standard == Standard::Proven => Err(Misfit::Unproven),
            None => Ok(()),
        }
    }
}

impl Room<'_> {
    fn of(host: &Host) -> Self {
        let mib_of = |motion| host.vms.iter().filter(|vm| vm.motion == motion).map(Vm::mib).sum();
        Self {
            free_mib: host.free_mib(),
            vacating_mib: mib_of(Motion::Leaving),
            inbound_mib: mib_of(Motion::Arriving),
            booked_in: Vec::new(),
        }
    }

    /// What will be free once all that is under way or booked has happened.
    pub fn free_soon_mib(&self) -> i64 {
        self.free_mib + self.vacating_mib
    }
}
