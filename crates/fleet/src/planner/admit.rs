//! Chooses the hosts that a rollout takes out next.
//!
//! A host is taken only together with a reservation for each of its VMs, so one that is out never
//! waits for capacity.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use decant_api::controller::Blocker;

use super::capacity::{CapacityTable, Fit, Strictness, VmToPlace};
use super::snapshot::{Limits, Mobility, Patch};

/// How many moves it may take to empty a host. Every host is tried at one cost before any at the
/// next.
#[derive(Clone, Copy, Debug)]
enum Cost {
    /// The host's VMs go to patched hosts, and stay there.
    OneMove,
    /// Some of the VMs go to unpatched hosts, and must move again.
    TwoMoves,
    /// Other VMs move too, to make room.
    Evictions,
}

/// While other hosts are out, one plan gives up on evictions after failing for this many hosts,
/// since that search is costly.
const EVICTION_TRIES: usize = 32;

impl<'a> CapacityTable<'a> {
    pub(super) fn admit(&mut self, limits: Limits) -> Vec<usize> {
        let hosts = &self.snapshot.hosts;
        let mut out: HashMap<Option<&str>, usize> = HashMap::new();
        for host in hosts.iter().filter(|host| host.patch == Patch::Out) {
            *out.entry(host.rack).or_default() += 1;
        }
        let mut total: usize = out.values().sum();
        let mut queue: Vec<_> = (0..hosts.len()).filter(|&host| self.is_ready(host)).collect();
        let mut admitted = Vec::new();
        for cost in [Cost::OneMove, Cost::TwoMoves, Cost::Evictions] {
            self.rank(&mut queue, cost);
            let mut failed_tries = 0;
            queue.retain(|&host| {
                let in_rack = out.entry(hosts[host].rack).or_default();
                let rack_full =
                    hosts[host].rack.is_some() && *in_rack >= limits.max_unavailable_per_rack;
                let out_of_tries =
                    matches!(cost, Cost::Evictions) && total > 0 && failed_tries >= EVICTION_TRIES;
                if total >= limits.max_unavailable
                    || rack_full
                    || out_of_tries
                    || !self.is_ready(host)
                {
                    return true;
                }
                let taken = self.take_out(host, cost);
                if taken {
                    (total, *in_rack) = (total + 1, *in_rack + 1);
                    admitted.push(host);
                } else {
                    failed_tries += 1;
                }
                !taken
            });
        }
        admitted
    }

    fn is_ready(&self, index: usize) -> bool {
        let host = &self.snapshot.hosts[index];
        let free_to_go = |vm: &super::Vm| !vm.mobility.is_stuck() && self.backoff_of(vm).is_none();
        host.patch == Patch::Due
            && host.reachable
            && host.hindrance.is_none()
            && self.capacity(index).inbound_mib == 0
            && host.vms.iter().all(free_to_go)
    }

    fn rank(&self, queue: &mut [usize], cost: Cost) {
        let sizes = |host: usize| self.snapshot.hosts[host].vms.iter().map(|vm| vm.mib());
        match cost {
            // Hosts with the biggest VMs first: those fit only on hosts that are empty from
            // patching.
            Cost::OneMove => queue.sort_by_cached_key(|&host| Reverse(sizes(host).max())),
            // Hosts with small VMs first: those fit in the gaps of other hosts.
            _ => queue.sort_by_cached_key(|&host| {
                sizes(host).map(|mib| i128::from(mib).pow(2)).sum::<i128>()
            }),
        }
    }

    fn take_out(&mut self, host: usize, cost: Cost) -> bool {
        self.set_open(host, false);
        let waiting = self.waiting(host);
        let partner = waiting.first().and_then(|&biggest| self.partner_for(biggest));
        let placed = self.all_or_none(&waiting, |table, subject| match cost {
            Cost::OneMove => {
                partner.is_some_and(|partner| table.reserve_if_it_fits(subject, partner))
                    || table.place_tightest(subject, |patch| patch != Patch::Due)
            }
            Cost::TwoMoves => table.place_tightest(subject, |_| true),
            Cost::Evictions => table.place_or_evict(subject),
        });
        self.set_open(host, !placed);
        placed
    }

    /// The patched host with the most free memory. It takes all of one host's VMs that it can,
    /// since two drains that share a destination wait for its link in turn.
    fn partner_for(&self, biggest: VmToPlace<'a>) -> Option<usize> {
        let mut hosts =
            self.candidates(biggest, biggest.vm.mib(), Fit::Roomiest, Strictness::KnownGood);
        hosts.next().filter(|&host| self.snapshot.hosts[host].patch == Patch::Done)
    }

    fn reserve_if_it_fits(&mut self, subject: VmToPlace<'a>, host: usize) -> bool {
        let fits = self.capacity(host).free_mib >= subject.vm.mib()
            && self.check_host(subject, host, Strictness::KnownGood).is_ok();
        if fits {
            self.reserve_move(subject, host);
        }
        fits
    }

    fn place_tightest(&mut self, subject: VmToPlace<'a>, accept: impl Fn(Patch) -> bool) -> bool {
        let best =
            self.candidates(subject, subject.vm.mib(), Fit::Tightest, Strictness::KnownGood).next();
        let best = best.filter(|&host| accept(self.snapshot.hosts[host].patch));
        best.inspect(|&host| self.reserve_move(subject, host)).is_some()
    }

    /// Why hosts that are due have not been taken out. Lack of capacity counts only if no host is
    /// out, since one that returns brings capacity.
    pub(super) fn held_back(&mut self, admitted: &[usize]) -> BTreeMap<String, Vec<Blocker>> {
        let hosts = &self.snapshot.hosts;
        let moving = |vm: &super::Vm| matches!(vm.mobility, Mobility::Leaving | Mobility::Arriving);
        let stalled = admitted.is_empty()
            && self.reservations().is_empty()
            && !hosts.iter().any(|host| host.patch == Patch::Out)
            && !hosts.iter().any(|host| host.reachable && host.vms.iter().any(moving));
        let mut held_back = BTreeMap::new();
        for index in (0..hosts.len()).filter(|&index| hosts[index].patch == Patch::Due) {
            let stuck = |vm: &super::Vm| vm.mobility.is_stuck() || self.backoff_of(vm).is_some();
            let blockers =
                if let Some(reason) = hosts[index].hindrance.filter(|_| hosts[index].reachable) {
                    vec![Blocker { vm: None, reason: reason.into() }]
                } else if stalled {
                    self.blockers_after_packing(index)
                } else if !hosts[index].reachable || hosts[index].vms.iter().any(stuck) {
                    self.blockers(index, |vm| !hosts[index].reachable || stuck(vm))
                } else {
                    continue;
                };
            held_back.insert(hosts[index].name.into(), blockers);
        }
        held_back
    }

    /// The blockers of only those VMs that are left after the host's others have been placed.
    fn blockers_after_packing(&mut self, host: usize) -> Vec<Blocker> {
        self.set_open(host, false);
        for subject in self.waiting_on(&[host]) {
            self.place_or_evict(subject);
        }
        let blockers = self.blockers(host, |vm| !self.is_reserved(vm));
        self.roll_back(0);
        self.set_open(host, true);
        blockers
    }
}
