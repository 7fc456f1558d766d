//! Chooses the hosts that a rollout takes out next.
//!
//! A host is taken only together with a reservation for each of its VMs, so one that is out never
//! waits for capacity. Racks take turns, so that the drains share out the uplinks.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rustc_hash::FxHashMap;

use super::capacity::{CapacityTable, Fit, VmToPlace};
use super::ceilings::CEILING_PERCENTS;
use super::generations::Reach;
use super::snapshot::{Host, Limits, Patch, Service};
use super::suitability::Strictness;

/// What it may take to empty a host. Every host is tried at one cost before any at the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cost {
    /// The host's VMs all go to one empty patched host that is as big, so no host is fuller than before.
    Swap,
    /// The host's VMs go to patched hosts, and stay there.
    OneMove,
    /// Some of the VMs go to unpatched hosts, and must move again.
    TwoMoves,
    /// Other VMs move too, to make room.
    Evictions,
    /// Those other VMs displace yet others.
    Chains,
    /// The VMs take room that a newer generation needs. Only a generation with no host out does so.
    Borrowing,
}

/// After failing for this many hosts of a class at one cost, a plan tries as many at random, and
/// gives up. The bound keeps a plan quick, and the draw lets later plans get past any number of
/// hosts that cannot be emptied.
const TRIES: usize = 8;
/// The same when no host is out, and the rollout may be about to be called blocked.
const TRIES_WHEN_STALLED: usize = 64;
/// A try with chains of evictions takes so many times as long.
const CHAIN_EFFORT: usize = 8;

/// Ceilings are raised until one host in so many is out, as many as a tenth of spare memory allows.
const HOSTS_PER_LEAST_OUT: usize = 10;

/// The hosts that are out, as a plan adds to them.
#[derive(Debug)]
pub(super) struct Admission<'a> {
    limits: Limits,
    reaches: FxHashMap<usize, Reach>,
    /// The classes that have a ceiling just now. No VM is evicted for the sake of one.
    has_ceiling: Vec<bool>,
    /// The hosts that may be taken out, in order.
    ready: Vec<usize>,
    pub admitted: Vec<usize>,
    pub out: usize,
    /// A generation that has a host out takes out only those whose VMs fit on patched hosts.
    pub is_frugal: bool,
    racks: Vec<RackUse>,
    generations_out: HashSet<(Option<&'a str>, usize)>,
}

/// The rack that is least in use has the next turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct RackUse {
    draining: usize,
    out: usize,
}

impl<'a> Admission<'a> {
    /// Whether a host is ready, and the operator's limits let it out.
    pub fn may_take(&self, table: &CapacityTable, host: usize) -> bool {
        !self.is_full()
            && !self.is_held_by_others(table, host)
            && self.ready.binary_search(&host).is_ok()
    }

    /// Admits a host whose VMs all have reservations.
    pub fn take(&mut self, table: &CapacityTable<'a>, host: usize) {
        self.note_out(table, host);
        self.admitted.push(host);
    }

    pub fn is_full(&self) -> bool {
        self.out >= self.limits.max_unavailable
    }

    /// Whether a host must wait for its rack, or for the VMs that are being sent to it.
    pub fn is_held_by_others(&self, table: &CapacityTable, host: usize) -> bool {
        self.rack_use(table, host).out >= self.limits.max_unavailable_per_rack
            || table.capacity(host).inbound_mib > 0
    }

    fn note_out(&mut self, table: &CapacityTable<'a>, host: usize) {
        self.out += 1;
        self.generations_out.insert(table.generation(table.capacity(host).class));
        if let Some(rack) = table.capacity(host).rack {
            self.racks[rack].out += 1;
            self.racks[rack].draining += usize::from(!table.snapshot.hosts[host].vms().is_empty());
        }
    }

    fn rack_use(&self, table: &CapacityTable, host: usize) -> RackUse {
        table.capacity(host).rack.map(|rack| self.racks[rack]).unwrap_or_default()
    }

    /// The free memory that the VMs of a class may take at this cost. No host with more can be
    /// emptied, which spares trying nearly all of them.
    fn room_mib(&self, table: &CapacityTable, class: usize, cost: Cost) -> i64 {
        let Some(Reach { own, withheld }) = self.reaches.get(&class) else { return 0 };
        let has_one_out = || self.generations_out.contains(&table.generation(class));
        let may_borrow = || !withheld.is_empty() && !has_one_out();
        let borrowed = match cost {
            Cost::TwoMoves | Cost::Evictions | Cost::Chains if self.is_frugal && has_one_out() => {
                return 0;
            }
            Cost::Evictions | Cost::Chains | Cost::Borrowing
                if self.has_ceiling.get(class) == Some(&true) =>
            {
                return 0;
            }
            Cost::Borrowing if may_borrow() => &withheld[..],
            Cost::Borrowing => return 0,
            _ => &[],
        };
        let classes = own.iter().chain(borrowed).map(|&class| &table.classes[class]);
        let allowed = classes.filter(|it| {
            !matches!(cost, Cost::Swap | Cost::OneMove) || it.example.patch != Patch::Due
        });
        allowed.map(|class| class.free_mib).sum()
    }
}

impl<'a> CapacityTable<'a> {
    pub(super) fn admit(&mut self, limits: Limits) -> Vec<usize> {
        if limits.max_unavailable == 0 {
            return Vec::new();
        }
        if limits.picks_canaries {
            // A host that stays cordoned would get no guests to prove its patch.
            let hosts = &self.snapshot.hosts;
            let is_open = |host: &Host| host.reachable && host.service == Service::Open;
            let admitted = self.admit_among(limits, |host| is_open(&hosts[host]));
            let is_on_its_way =
                |host: &Host| host.patch == Patch::Due && is_open(host) && host.awaits_install;
            if !admitted.is_empty() || hosts.iter().any(is_on_its_way) {
                return admitted;
            }
        }
        self.admit_among(limits, |_| true)
    }

    fn admit_among(&mut self, limits: Limits, is_meant: impl Fn(usize) -> bool) -> Vec<usize> {
        let mut admission = self.begin_admission(limits);
        admission.ready.retain(|&host| is_meant(host));
        if limits.follows_itinerary {
            self.admit_by_itinerary(&mut admission);
            // An itinerary never stops a rollout that could go on without it.
            if !(admission.admitted.is_empty() && self.is_at_rest()) {
                return admission.admitted;
            }
            admission.limits.max_unavailable = 1;
        }
        self.admit_freely(&mut admission, |_| true);
        admission.admitted
    }

    pub(super) fn begin_admission(&self, limits: Limits) -> Admission<'a> {
        let hosts = &self.snapshot.hosts;
        let is_backing_off = self.backoff_test();
        let is_ready = |&host: &usize| self.is_ready(host) && !is_backing_off(&hosts[host]);
        let mut admission = Admission {
            limits,
            reaches: FxHashMap::default(),
            has_ceiling: Vec::new(),
            ready: (0..hosts.len()).filter(is_ready).collect(),
            admitted: Vec::new(),
            out: 0,
            is_frugal: false,
            racks: vec![RackUse::default(); self.racks],
            generations_out: HashSet::new(),
        };
        for host in (0..hosts.len()).filter(|&host| hosts[host].patch == Patch::Out) {
            admission.note_out(self, host);
        }
        admission
    }

    /// Takes out all the further hosts that it can, of those that are meant.
    pub(super) fn admit_freely(
        &mut self,
        admission: &mut Admission<'a>,
        is_meant: impl Fn(usize) -> bool,
    ) {
        let (limits, ready) = (admission.limits, admission.ready.clone());
        let taken = HashSet::<_>::from_iter(admission.admitted.iter().copied());
        admission.ready.retain(|&host| is_meant(host) && !taken.contains(&host));
        if !admission.ready.is_empty() {
            admission.reaches = self.reaches();
            self.leaving_headroom(|table| table.admit_at_any_ceiling(admission));
        }
        // Headroom slows a rollout, and never stops it.
        if admission.out == 0 && limits.headroom_mib > 0 {
            admission.limits.max_unavailable = 1;
            self.admit_at_any_cost(admission);
        }
        (admission.limits, admission.ready) = (limits, ready);
    }

    /// Takes out all the hosts that the lowest ceilings allow, and raises those only while too few are out.
    fn admit_at_any_ceiling(&mut self, admission: &mut Admission<'a>) {
        let Limits { max_unavailable, wanted_out, .. } = admission.limits;
        let least_out = wanted_out.unwrap_or(self.snapshot.hosts.len() / HOSTS_PER_LEAST_OUT);
        let least_out = least_out.clamp(1, max_unavailable);
        for percent in CEILING_PERCENTS {
            if admission.out >= admission.limits.max_unavailable || admission.ready.is_empty() {
                return;
            }
            let Some(ceilings) = self.ceilings(percent) else { break };
            if percent == CEILING_PERCENTS[0] {
                self.admit_at(admission, &[Cost::Swap]);
            }
            admission.has_ceiling.clone_from(&ceilings.of_class);
            self.under(ceilings, |table| table.admit_at_any_cost(admission));
            admission.has_ceiling.clear();
            admission.limits.max_unavailable = least_out;
        }
        self.admit_at_any_cost(admission);
    }

    fn admit_at_any_cost(&mut self, admission: &mut Admission<'a>) {
        use Cost::*;
        self.admit_at(admission, &[OneMove, TwoMoves, Evictions, Chains, Borrowing]);
    }

    fn admit_at(&mut self, admission: &mut Admission<'a>, costs: &[Cost]) {
        let snapshot = self.snapshot;
        for &cost in costs {
            let by_merit = |host: usize| match cost {
                // Hosts with the biggest VMs first: those fit only on hosts that are empty from
                // patching.
                Cost::Swap | Cost::OneMove => {
                    -i128::from(snapshot.hosts[host].occupancy.biggest_mib)
                }
                // Hosts with small VMs first: those fit in the gaps of other hosts.
                _ => snapshot.hosts[host].occupancy.bulk,
            };
            let at_random = |host: usize| {
                BuildHasherDefault::<DefaultHasher>::new().hash_one((snapshot.now_ms, host)).into()
            };
            if !self.admit_in_order(admission, cost, by_merit) {
                self.admit_in_order(admission, cost, at_random);
            }
        }
    }

    /// Takes out what hosts it can at this cost. Says whether it has tried them all.
    fn admit_in_order(
        &mut self,
        admission: &mut Admission<'a>,
        cost: Cost,
        rank: impl Fn(usize) -> i128,
    ) -> bool {
        let hosts = &self.snapshot.hosts;
        let classes = 0..self.classes.len();
        let room_mib = Vec::from_iter(classes.map(|class| admission.room_mib(self, class, cost)));
        let lacks_room = |table: &Self, host: usize, room_mib: i64| {
            let occupancy = &hosts[host].occupancy;
            occupancy.used_mib - occupancy.stopping.mib - table.capacity(host).vacating_mib
                > room_mib
        };
        let mut queue: BinaryHeap<_> = (admission.ready.iter())
            .filter(|&&host| !lacks_room(self, host, room_mib[self.capacity(host).class]))
            .map(|&host| Reverse((admission.rack_use(self, host), rank(host), host)))
            .collect();
        let (mut failures, mut has_tried_all) = (vec![0; self.classes.len()], true);
        let before = admission.admitted.len();
        while let Some(Reverse((queued_at, rank, host))) = queue.pop() {
            let (class, rack) = (self.capacity(host).class, admission.rack_use(self, host));
            let Limits { max_unavailable, max_unavailable_per_rack, .. } = admission.limits;
            let tries = if admission.out > 0 { TRIES } else { TRIES_WHEN_STALLED };
            let tries = if cost == Cost::Chains { tries / CHAIN_EFFORT } else { tries };
            if admission.out >= max_unavailable {
                break;
            } else if failures[class] >= tries && !hosts[host].vms().is_empty() {
                has_tried_all = false;
            } else if rack.out >= max_unavailable_per_rack
                || !self.is_ready(host)
                || lacks_room(self, host, admission.room_mib(self, class, cost))
            {
            } else if rack != queued_at {
                queue.push(Reverse((rack, rank, host)));
            } else if self.take_out(host, cost, admission.reaches.get(&class)) {
                admission.take(self, host);
            } else {
                failures[class] += 1;
            }
        }
        let taken: HashSet<_> = admission.admitted[before..].iter().collect();
        admission.ready.retain(|host| !taken.contains(host));
        has_tried_all
    }

    fn is_ready(&self, index: usize) -> bool {
        let host = &self.snapshot.hosts[index];
        host.patch == Patch::Due
            && host.reachable
            && host.hindrance.is_none()
            && !host.awaits_install
            && self.capacity(index).inbound_mib == 0
            && !host.occupancy.has_stuck()
    }

    fn take_out(&mut self, host: usize, cost: Cost, reach: Option<&Reach>) -> bool {
        let reach = reach.filter(|_| cost != Cost::Borrowing);
        self.set_open(host, false);
        let waiting = self.waiting(host);
        let placed = self.withholding(reach.map_or(&[], |it| &it.withheld), |table| {
            let partner = waiting.first().and_then(|&biggest| table.partner_for(biggest));
            let hosts = &table.snapshot.hosts;
            let twin = partner.filter(|&partner| {
                hosts[partner].capacity_mib >= hosts[host].capacity_mib
                    && table.capacity(partner).free_mib == hosts[partner].capacity_mib as i64
            });
            table.all_or_none(&waiting, |table, subject| match cost {
                Cost::Swap => twin.is_some_and(|twin| table.reserve_if_it_fits(subject, twin)),
                Cost::OneMove => {
                    partner.is_some_and(|partner| table.reserve_if_it_fits(subject, partner))
                        || table.place_tightest(subject, |patch| patch != Patch::Due)
                }
                Cost::TwoMoves => table.place_tightest(subject, |_| true),
                Cost::Evictions | Cost::Borrowing => table.place_or_evict(subject),
                Cost::Chains => table.place_or_evict_in_chains(subject),
            })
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

    fn place_tightest(&mut self, subject: VmToPlace<'a>, accept: impl Fn(Patch) -> bool) -> bool {
        let best =
            self.candidates(subject, subject.vm.mib(), Fit::Tightest, Strictness::KnownGood).next();
        let best = best.filter(|&host| accept(self.snapshot.hosts[host].patch));
        best.inspect(|&host| self.reserve_move(subject, host)).is_some()
    }
}
