//! Sends VMs back to the hosts that they were on.
//!
//! Each VM that goes back leaves room for others. When full hosts wait for each other in a circle,
//! a VM that has to leave anyway makes a *detour* over a third host.

use std::collections::VecDeque;

use decant_api::VmSpec;
use decant_api::controller::Blocker;
use decant_api::rebalance::Stranded;
use rustc_hash::FxHashMap;

use crate::planner::capacity::{Assignment, CapacityTable, VmToPlace};
use crate::planner::occupancy::{Key, Mobility};
use crate::planner::suitability::Strictness;

/// The host that each VM was on at first, by its name and its UUID: others may move a domain too, or
/// make another of its name. In place of a UUID, other VMs have the host that their moves have led to.
#[derive(Debug, Default)]
pub struct Origins(FxHashMap<(Key, Key), Key>);

impl Origins {
    /// Follows a VM's next move. After one that is in doubt, it may be on either host.
    pub fn follow(&mut self, vm: &str, source: &str, destination: &str, is_in_doubt: bool) {
        let [vm, source, destination] = [vm, source, destination].map(Key::of);
        let origin = self.0.remove(&(vm, source)).unwrap_or(source);
        self.0.insert((vm, destination), origin);
        if is_in_doubt {
            self.0.insert((vm, source), origin);
        }
    }

    /// Follows a domain's next move.
    pub fn follow_domain(&mut self, vm: &str, uuid: &str, source: &str) {
        let [vm, uuid, source] = [vm, uuid, source].map(Key::of);
        let origin = self.0.remove(&(vm, source)).unwrap_or(source);
        self.0.entry((vm, uuid)).or_insert(origin);
    }

    /// The origin of a VM that is on `host`, if it has moved.
    pub fn of_spec(&self, spec: &VmSpec, host: &str) -> Option<Key> {
        self.of(Key::of(&spec.name), spec.uuid().map(Key::of), Key::of(host))
    }

    fn of(&self, vm: Key, uuid: Option<Key>, host: Key) -> Option<Key> {
        uuid.into_iter().chain([host]).find_map(|key| self.0.get(&(vm, key)).copied())
    }

    /// Forgets the VMs that were not on this host.
    pub fn keep_only(&mut self, host: &str) {
        let host = Key::of(host);
        self.0.retain(|_, origin| *origin == host);
    }
}

/// A VM that is not on its origin.
#[derive(Clone, Copy)]
struct Displaced<'a> {
    /// Its `source` is where the plan has brought it so far.
    subject: VmToPlace<'a>,
    origin: usize,
}

struct Return<'t, 'a> {
    table: &'t mut CapacityTable<'a>,
    vms: Vec<Displaced<'a>>,
    /// For each host, the places in `vms` of those that have yet to come back to it, biggest first.
    awaited: Vec<Vec<usize>>,
    /// And of those that are on it before any move. Only they make detours, so none makes two.
    lodged: Vec<Vec<usize>>,
}

impl<'a> CapacityTable<'a> {
    /// Plans for the VMs that are at rest on hosts that answer, and names those of them that must stay.
    pub(super) fn send_back(&mut self, origins: &Origins, is_requested: bool) -> Stranded {
        let (hosts, mut vms, mut homeless) = (&self.snapshot.hosts, Vec::new(), Vec::new());
        for (source, host) in hosts.iter().enumerate().filter(|(_, host)| host.reachable) {
            let runs = |it| !matches!(it, Mobility::Arriving | Mobility::Leaving | Mobility::Held);
            for vm in host.vms().iter().filter(|vm| runs(vm.mobility)) {
                let origin = origins.of(vm.key, vm.uuid, host.key).filter(|&it| it != host.key);
                let Some(origin) = origin else { continue };
                let Some(origin) = self.find(origin) else {
                    homeless.push(vm);
                    continue;
                };
                let subject = VmToPlace { is_requested, ..VmToPlace::on(source, vm) };
                vms.push(Displaced { subject, origin });
            }
        }
        vms.sort_by_cached_key(|it| -it.subject.vm.mib());
        let [mut awaited, mut lodged] = [(); 2].map(|()| vec![Vec::new(); hosts.len()]);
        for (place, it) in vms.iter().enumerate().filter(|it| self.can_leave(it.1.subject)) {
            awaited[it.origin].push(place);
            lodged[it.subject.source()].push(place);
        }
        let mut plan = Return { table: self, vms, awaited, lodged };
        plan.refill((0..hosts.len()).collect());
        while (0..hosts.len()).filter(|&host| plan.make_room_on(host)).count() > 0 {}

        let mut left = plan.vms;
        left.retain(|it| it.subject.source() != it.origin);
        let blockers =
            left.iter().take(Stranded::MAX_BLOCKERS).map(|it| self.why_stranded(it)).collect();
        let mut stranded = Stranded { count: left.len(), blockers };
        let reason = "the host that it was on has been removed";
        homeless.iter().for_each(|vm| stranded.add(Some(&vm.name), reason));
        stranded
    }

    fn can_leave(&self, subject: VmToPlace) -> bool {
        subject.vm.mobility == Mobility::Movable
            && self.snapshot.hosts[subject.source()].reachable
            && !self.is_reserved(subject.vm)
    }

    fn why_stranded(&self, &Displaced { subject, origin }: &Displaced<'a>) -> Blocker {
        let (vm, source) = (subject.vm, subject.source());
        let is_stuck = vm.mobility.is_stuck() || !self.snapshot.hosts[source].reachable;
        let own = self.blockers(source, |it| is_stuck && it.key == vm.key).pop();
        let reason = own.map(|it| it.reason).or_else(|| self.why_not(subject, origin));
        let reason = reason.unwrap_or_else(|| "its host is being drained".into());
        Blocker { vm: Some(vm.name.clone()), reason }
    }
}

impl Return<'_, '_> {
    /// Brings back to these hosts what fits, and so on for each host that a VM leaves.
    fn refill(&mut self, mut hosts: VecDeque<usize>) {
        while let Some(host) = hosts.pop_front() {
            let mut awaited = std::mem::take(&mut self.awaited[host]);
            awaited.retain(|&place| {
                let subject = self.vms[place].subject;
                let can_return = self.can_return(place);
                if can_return {
                    self.table.reserve(Assignment::of(subject, host));
                    self.vms[place].subject.source = Some(host);
                    hosts.push_back(subject.source());
                }
                !can_return
            });
            self.awaited[host] = awaited;
        }
    }

    fn can_return(&self, place: usize) -> bool {
        let Displaced { subject, origin } = self.vms[place];
        self.table.capacity(origin).free_soon_mib() >= subject.vm.mib()
            && self.table.check_host(subject, origin, Strictness::Any).is_ok()
    }

    /// Makes the detours that let one more VM return to a host. Says whether there were any.
    fn make_room_on(&mut self, host: usize) -> bool {
        for place in self.awaited[host].clone().into_iter().rev() {
            let before = self.table.reservations().len();
            let detours = self.reserve_detours_for(place);
            if detours.is_empty() || !self.can_return(place) {
                self.table.roll_back(before);
                continue;
            }
            for (place, via) in detours {
                self.vms[place].subject.source = Some(via);
            }
            self.refill([host].into());
            return true;
        }
        false
    }

    /// Sends away the VM of the same anti-affinity group, and then the smallest until there is room.
    /// Returns each one's place, and the host that it goes to.
    fn reserve_detours_for(&mut self, place: usize) -> Vec<(usize, usize)> {
        let Displaced { subject: VmToPlace { vm, .. }, origin: host } = self.vms[place];
        let mut lodged = self.lodged[host].clone();
        lodged.retain(|&it| self.vms[it].subject.source() == host);
        lodged.sort_by_key(|&it| self.vms[it].subject.vm.clashes_with(vm));
        let mut detours = Vec::new();
        while !self.can_return(place)
            && let Some(other) = lodged.pop()
        {
            let subject = self.vms[other].subject;
            let mib = subject.vm.mib();
            let has_room = |&via: &usize| self.table.capacity(via).free_soon_mib() >= mib;
            let suits = |&via: &usize| self.table.check_host(subject, via, Strictness::Any).is_ok();
            // The search starts at another host each time, so that detours do not queue for one.
            let others = (host + 1..self.awaited.len()).chain(0..host);
            if let Some(via) = others.filter(has_room).find(suits) {
                self.table.reserve(Assignment::of(subject, via));
                detours.push((other, via));
            }
        }
        detours
    }
}
