//! Plans drains or a whole rollout ahead, so that each VM's disks can be copied to its next host.
//!
//! An *itinerary* gives each host a [`Turn`]: its place in the order, and the moves that empty it, which
//! are its *legs*. [`super::waves`] finds a rollout's, so that each leg has its memory by the time of its
//! turn, though that host is full today. The rollout takes a host out as soon as that host's legs fit.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::admit::Admission;
use super::capacity::{Assignment, CapacityTable, VmToPlace};
use super::suitability::{Strictness, Unsuitable};
use super::turn::{Leg, Turn};
use super::{Key, Mobility, Patch, Reservation, Service, Snapshot, Vm};

/// The turns, by the hosts' names.
pub type Itinerary = BTreeMap<String, Turn>;

/// Plans the drains of these hosts, as if they all began now.
pub fn plan_drains(mut snapshot: Snapshot, earlier: &[Reservation], hosts: &[&str]) -> Itinerary {
    let hosts = Vec::from_iter(hosts.iter().filter_map(|name| snapshot.find(name)));
    hosts.iter().for_each(|&host| snapshot.hosts[host].service = Service::Draining);
    let mut table = CapacityTable::new(&snapshot);
    table.reserve_drains(earlier);
    let mut legs = table.legs_by_purpose();
    let turn = |&host: &usize| {
        let legs = legs.remove(&host).unwrap_or_default();
        (snapshot.hosts[host].name.into(), Turn { rank: 0, legs })
    };
    hosts.iter().map(turn).collect()
}

/// How VMs that have no leg, or cannot take it, may be placed. At most half of a host's memory is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mending {
    None,
    InGaps,
    ByEvictions,
}

/// The hosts that the turns which are still waiting will take VMs from, and bring VMs to.
///
/// A later turn waits for those, since one may bring the VM that it takes away, or make the room that it
/// needs. Turns that only bring VMs to the same host need no order.
#[derive(Debug, Default)]
pub(super) struct Waiting<'a> {
    sources: FxHashSet<&'a str>,
    destinations: FxHashSet<&'a str>,
}

impl<'a> Waiting<'a> {
    pub fn add(&mut self, host: &'a str, turn: &'a Turn) {
        self.sources.extend(turn.sources(host));
        self.destinations.extend(turn.destinations());
    }

    pub fn holds_up(&self, host: &str, turn: &Turn) -> bool {
        turn.destinations().chain(turn.sources(host)).any(|it| self.sources.contains(it))
            || turn.sources(host).any(|it| self.destinations.contains(it))
    }
}

impl<'a> CapacityTable<'a> {
    /// Takes out the hosts whose turn has come, and works as it is.
    pub(super) fn admit_by_itinerary(&mut self, admission: &mut Admission<'a>) {
        let mut waiting = Waiting::default();
        for (host, turn) in self.turns_in_order() {
            let name = self.snapshot.hosts[host].name;
            if admission.is_full() {
                break;
            } else if !waiting.holds_up(name, turn)
                && admission.may_take(self, host)
                && self.follow(host, turn, Mending::None)
            {
                admission.take(self, host);
            } else {
                waiting.add(name, turn);
            }
        }
    }

    /// The turns of the hosts that are due.
    pub(super) fn turns_in_order(&self) -> Vec<(usize, &'a Turn)> {
        let hosts = self.snapshot.hosts.iter().enumerate();
        let due = hosts.filter(|(_, host)| host.patch == Patch::Due);
        let mut turns = Vec::from_iter(due.filter_map(|(index, host)| Some((index, host.turn?))));
        turns.sort_by_key(|(_, turn)| turn.rank);
        turns
    }

    /// Withholds the memory that a later turn's legs will take of the hosts as they are now.
    pub(super) fn promise(&mut self, turn: &Turn) {
        for leg in &turn.legs {
            let destination = self.find(Key::of(&leg.destination));
            if destination.is_some_and(|host| self.is_as_planned(leg, host))
                && let Some((subject, destination)) = self.locate(leg)
            {
                self.take_capacity(destination, subject.vm.mib());
            }
        }
    }

    /// Reserves for all of a host's VMs by its turn, or reserves nothing.
    pub(super) fn follow(&mut self, host: usize, turn: &Turn, mending: Mending) -> bool {
        let (before, may_mend) = (self.reservations().len(), mending != Mending::None);
        self.set_open(host, false);
        let mut are_reserved = turn.legs.iter().map(|leg| self.reserve_leg(host, leg));
        let may_be_whole = are_reserved.all(|is_reserved| is_reserved || may_mend);
        let left = if may_be_whole { self.waiting(host) } else { Vec::new() };
        let left_mib: i64 = left.iter().map(|subject| subject.vm.mib()).sum();
        let is_emptied = may_be_whole
            && (left.is_empty() || may_mend && left_mib <= self.capacity(host).vacating_mib)
            && left.iter().all(|&subject| {
                self.go_to_seed(subject)
                    || self.fit(subject)
                    || mending == Mending::ByEvictions && self.place_or_evict(subject)
            });
        if !is_emptied {
            self.roll_back(before);
            self.set_open(host, true);
        }
        is_emptied
    }

    /// Returns false if the VM is there and cannot make that move. One that is gone needs none.
    fn reserve_leg(&mut self, purpose: usize, leg: &Leg) -> bool {
        let Some((subject, destination)) = self.locate(leg) else { return true };
        let (vm, capacity) = (subject.vm, self.capacity(destination));
        let can_go = vm.mobility == Mobility::Movable
            && self.is_as_planned(leg, destination)
            && !self.is_reserved(vm)
            && self.is_offered(destination)
            && capacity.free_soon_mib() >= vm.mib()
            && self.check_host(subject, destination, Strictness::Any).is_ok();
        if can_go {
            self.reserve(Assignment { purpose, ..Assignment::of(subject, destination) });
        }
        can_go
    }

    pub(super) fn locate(&self, leg: &Leg) -> Option<(VmToPlace<'a>, usize)> {
        let source = self.find(Key::of(&leg.source))?;
        let vm = self.snapshot.hosts[source].occupancy.find(Key::of(&leg.vm))?;
        Some((VmToPlace::on(source, vm), self.find(Key::of(&leg.destination))?))
    }

    fn is_as_planned(&self, leg: &Leg, destination: usize) -> bool {
        leg.is_interim || self.snapshot.hosts[destination].patch != Patch::Due
    }

    /// Reserves the legs of draining hosts that have no reservation, as after a failed move or under a
    /// new leader.
    pub(super) fn keep_legs(&mut self, draining: &[usize]) {
        let hosts = &self.snapshot.hosts;
        for (host, turn) in draining.iter().filter_map(|&it| Some((&hosts[it], hosts[it].turn?))) {
            for leg in &turn.legs {
                let names = [&leg.vm, &leg.source, &leg.destination];
                let [vm, source, destination] = names.map(|name| Key::of(name));
                let reservation = Reservation { vm, source, destination, purpose: host.key };
                let renewed = self.renewal(&reservation);
                if let Some(it) = renewed.filter(|it| self.is_as_planned(leg, it.destination)) {
                    self.reserve(it);
                }
            }
        }
    }

    /// The host that a VM is to go to in the turn of `purpose`.
    pub(super) fn planned_destination(&self, purpose: usize, vm: &Vm) -> Option<usize> {
        let leg = self.snapshot.hosts[purpose].turn?.legs.iter().find(|leg| leg.vm == vm.name)?;
        self.find(Key::of(&leg.destination))
    }

    /// Whether a VM whose leg cannot be reserved just now had better wait for that than go elsewhere.
    ///
    /// In a rollout any other room is another turn's, so it waits until its move has failed twice. A host
    /// that stays blocked goes back to waiting, and gets a new turn. A drain waits only for the first retry.
    pub(super) fn awaits_leg(&self, subject: VmToPlace<'a>) -> bool {
        let Some(destination) = self.planned_destination(subject.source(), subject.vm) else {
            return false;
        };
        let failed = self.snapshot.failed_moves(subject.vm);
        if self.snapshot.hosts[subject.source()].patch == Patch::Out {
            return self.snapshot.limits.follows_itinerary
                && failed.iter().all(|it| it.is_transient);
        }
        let suitability = self.check_host(subject, destination, Strictness::Any);
        matches!(failed, [failed] if failed.is_transient)
            && matches!(suitability, Err(Unsuitable::BackingOff(_) | Unsuitable::HasCopy))
    }

    pub(super) fn legs_by_purpose(&self) -> FxHashMap<usize, Vec<Leg>> {
        let (hosts, mut legs) = (&self.snapshot.hosts, FxHashMap::<_, Vec<_>>::default());
        for &Assignment { vm, source, destination, purpose } in self.reservations() {
            legs.entry(purpose).or_default().push(Leg {
                vm: vm.name.clone(),
                source: hosts[source].name.into(),
                destination: hosts[destination].name.into(),
                is_interim: hosts[destination].patch == Patch::Due,
            });
        }
        legs
    }
}
