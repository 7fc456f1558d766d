//! Places a drain's VMs so that it ends soon, and no hot VM takes a path that it would outrun.
//!
//! Every plan places the VMs that have not started afresh, so a change in a path's rate takes
//! effect at once. A move that has started is cancelled only if that clearly pays.

use std::cmp::Reverse;
use std::collections::HashMap;

use super::capacity::{Assignment, CapacityTable, Fit, VmToPlace};
use super::occupancy::{Mobility, Vm};
use super::rates::PathEstimate;
use super::snapshot::{Host, Load, Transfer};
use super::suitability::Strictness;

/// How many hosts are compared for one VM.
pub(super) const SHORTLIST: usize = 24;
/// Where capacity is tight, each choice is checked by packing all the VMs that follow it. That is
/// quadratic, so more VMs than this are packed by size alone.
const MAX_LOOKAHEAD_VMS: usize = 48;
const LOOKAHEAD_BUDGET: usize = 16;
/// A host with more vCPUs than this for each processor is a last resort. It is Nova's default too.
const CROWDED_VCPU_RATIO: u32 = 4;
/// How many seconds of a drain one second of [`overload`] is worth.
const OVERLOAD_WEIGHT: f64 = 4.0;
/// The least share of the drain's cost that a redirect must save.
const LEAST_SAVING: f64 = 0.1;
/// The least seconds that a redirect must save. It is `LEAST_ASSUMED_SAVING_S` if the new path is
/// unmeasured.
const LEAST_SAVING_S: f64 = 1.0;
const LEAST_ASSUMED_SAVING_S: f64 = 3.0;
/// A path must have been slow for this long before a move is redirected from it, since its first
/// readings may be of TCP's slow start.
const LEAST_SLOW_S: f64 = 0.3;

/// How long each destination's link will be busy with the moves that are started or reserved.
#[derive(Debug, Default)]
struct Timetable {
    busy_s: HashMap<usize, f64>,
}

/// Seconds to send `bytes` of a VM, and what it dirties meanwhile.
fn duration(load: Load, bytes: u64, rate: f64) -> f64 {
    bytes as f64 / rate * (1.0 + (load.dirty_rate as f64 / rate).min(1.0))
}

/// A penalty for a VM whose dirty rate is too high for a path, in seconds that grow with the
/// expected brownout. Zero if each round of precopy halves the last, or if the VM's parameters
/// allow any brownout.
pub(super) fn overload(load: Load, rate: f64) -> f64 {
    let excess = 2.0 * load.dirty_rate as f64 / rate - 1.0;
    if load.must_converge { load.nonzero_bytes as f64 / rate * excess.max(0.0) } else { 0.0 }
}

impl<'a> CapacityTable<'a> {
    pub(super) fn path(&self, source: usize, destination: usize) -> PathEstimate {
        let hosts = &self.snapshot.hosts;
        self.snapshot.rates.estimate(hosts[source].key, hosts[destination].key)
    }

    pub(super) fn load(&self, vm: &Vm, source: usize) -> Load {
        self.snapshot.hosts[source].load_of(vm)
    }

    /// The bytes that a move sends once: the VM's memory, and what no seed has of its disks.
    pub(super) fn bytes_to(&self, vm: &Vm, source: usize, destination: usize) -> u64 {
        self.load(vm, source).nonzero_bytes + self.unseeded_bytes(vm, source, destination)
    }

    pub(super) fn is_confirmed(&self, source: usize) -> bool {
        self.snapshot.rates.is_confirmed(self.snapshot.hosts[source].key)
    }

    /// Whether a VM dirties so much that even a moderately slow path would hurt it.
    pub(super) fn is_hot(&self, vm: &Vm, source: usize) -> bool {
        self.load(vm, source).dirty_rate as f64 > self.path(source, source).best / 8.0
    }

    /// How many times over a host would be crowded with vCPUs, if it had `vm` too.
    pub(super) fn crowding(&self, vm: &Vm, host: usize) -> u32 {
        let crowding = |(vcpus, processors)| (vcpus - 1) / (processors * CROWDED_VCPU_RATIO);
        self.vcpus_with(vm, host).map_or(0, crowding)
    }

    /// Reserves for each of these VMs the host where it will arrive soonest, or reserves nothing.
    pub(super) fn place_by_time(&mut self, vms: &[VmToPlace<'a>]) -> bool {
        self.place_without(vms, None)
    }

    /// Like [`Self::place_by_time`], as if the move of the VM `cancelled` were not under way.
    fn place_without(&mut self, vms: &[VmToPlace<'a>], cancelled: Option<&str>) -> bool {
        let mut vms = vms.to_vec();
        vms.sort_by_cached_key(|it| Reverse((self.is_hot(it.vm, it.source()), it.vm.mib())));
        self.place_in_order(&vms, cancelled, false)
            || vms.len() <= MAX_LOOKAHEAD_VMS && self.place_in_order(&vms, cancelled, true)
    }

    fn place_in_order(
        &mut self,
        vms: &[VmToPlace<'a>],
        cancelled: Option<&str>,
        look_ahead: bool,
    ) -> bool {
        let (mut timetable, mut rest) = (self.timetable(cancelled), vms);
        self.all_or_none(vms, |table, subject| {
            rest = &rest[1..];
            let mut hosts = table.soonest_first(subject, &timetable).into_iter();
            let chosen = hosts.find(|&host| !look_ahead || table.leaves_room(subject, host, rest));
            let Some(host) = chosen else { return false };
            let rate = table.path(subject.source(), host).rate;
            let load = table.load(subject.vm, subject.source());
            let bytes = table.bytes_to(subject.vm, subject.source(), host);
            timetable.add(host, duration(load, bytes, rate));
            table.reserve_move(subject, host);
            true
        })
    }

    fn soonest_first(&self, subject: VmToPlace<'a>, timetable: &Timetable) -> Vec<usize> {
        let (vm, source) = (subject.vm, subject.source());
        let (is_hot, load) = (self.is_hot(vm, source), self.load(vm, source));
        let hosts = self.candidates(subject, vm.mib(), Fit::Roomiest, Strictness::KnownGood);
        let mut hosts: Vec<_> = hosts.take(SHORTLIST).collect();
        let seeded = self.hosts_with_seed(subject).filter(|host| !hosts.contains(host));
        hosts.extend(Vec::from_iter(seeded));
        hosts.sort_by_cached_key(|&host| {
            let path = self.path(source, host);
            let bytes = self.bytes_to(vm, source, host);
            let done_s = timetable.busy_s(host) + duration(load, bytes, path.rate);
            // Among paths with the same overload, a hot VM takes the highest measured rate.
            let measured_rate = if is_hot && path.is_measured { path.rate } else { 0.0 };
            let Host { name, patch, .. } = self.snapshot.hosts[host];
            let was_redirected_from =
                vm.mobility == Mobility::Movable && self.snapshot.redirected_from(vm) == Some(name);
            // The bits of floats that are not negative sort as their values do.
            (
                was_redirected_from,
                patch,
                self.crowding(vm, host),
                overload(load, path.rate).to_bits(),
                // The source's link is the bottleneck, so a seed shortens the whole drain.
                bytes,
                Reverse(measured_rate.to_bits()),
                done_s.to_bits(),
            )
        });
        hosts
    }

    /// Whether the `rest` can still be packed if `subject` goes to `host`.
    fn leaves_room(&mut self, subject: VmToPlace<'a>, host: usize, rest: &[VmToPlace<'a>]) -> bool {
        let (before, mut rest) = (self.reservations().len(), rest.to_vec());
        rest.sort_by_key(|it| -it.vm.mib());
        self.reserve_move(subject, host);
        let fits = self.search_within(&rest, &mut LOOKAHEAD_BUDGET.clone());
        self.roll_back(before);
        fits
    }

    /// Every move that is started or reserved, with the bytes that it has yet to send.
    pub(super) fn moves(
        &self,
        cancelled: Option<&str>,
    ) -> impl Iterator<Item = (Assignment<'a>, u64)> {
        let bytes = |it: &Assignment| self.bytes_to(it.vm, it.source, it.destination);
        let started = self.transfers().filter(move |it| Some(it.1.vm) != cancelled);
        let assignment = self.reservations().iter().map(move |it| (*it, bytes(it)));
        started
            .map(move |(route, transfer)| (route, transfer.remaining(bytes(&route))))
            .chain(assignment)
    }

    fn timetable(&self, cancelled: Option<&str>) -> Timetable {
        let mut timetable = Timetable::default();
        for (Assignment { vm, source, destination, .. }, bytes) in self.moves(cancelled) {
            let rate = self.path(source, destination).rate;
            timetable.add(destination, duration(self.load(vm, source), bytes, rate));
        }
        timetable
    }

    /// Seconds until `source` is empty, plus a penalty for each VM that outruns its path.
    fn cost(&self, source: usize, cancelled: Option<&str>) -> f64 {
        let timetable = self.timetable(cancelled);
        let (mut sending_s, mut receiving_s, mut overloads) = (0.0, 0.0, 0.0);
        for (route, bytes) in self.moves(cancelled).filter(|it| it.0.source == source) {
            let (path, load) = (self.path(source, route.destination), self.load(route.vm, source));
            sending_s += duration(load, bytes, path.rate.max(path.best));
            receiving_s = timetable.busy_s(route.destination).max(receiving_s);
            overloads += overload(load, path.rate);
        }
        f64::max(sending_s, receiving_s) + OVERLOAD_WEIGHT * overloads
    }

    /// Whether a move from `source` is being cancelled, or has yet to free its destination's
    /// memory. The host's reservations are then about to change.
    pub(super) fn is_redirecting(&self, source: usize) -> bool {
        let snapshot = self.snapshot;
        let has_copy = |vm: &Vm| {
            let left = snapshot.redirected_from(vm).and_then(|name| snapshot.find(name));
            let left = left.map(|host| &snapshot.hosts[host]).filter(|host| host.reachable);
            left.is_some_and(|host| host.vms().iter().any(|it| it.name == vm.name))
        };
        self.transfers().any(|(route, it)| route.source == source && it.is_redirected)
            || snapshot.hosts[source]
                .vms()
                .iter()
                .any(|it| it.mobility == Mobility::Movable && has_copy(it))
    }

    /// The VM whose move from `source` is most worth cancelling, to start it again on another path.
    pub(super) fn best_redirect(&mut self, source: usize) -> Option<&'a str> {
        let is_confirmed = self.is_confirmed(source);
        let suspects: Vec<_> = (self.transfers())
            .filter(|(route, transfer)| {
                let path = self.path(route.source, route.destination);
                // A move that reports no rate is limited by its source, wherever it goes.
                let is_limit = path.is_measured && transfer.path_rate > 0;
                let is_beatable = is_limit && (path.is_slow() || !is_confirmed);
                route.source == source && transfer.may_redirect && is_beatable
            })
            .collect();
        if suspects.is_empty() {
            return None;
        }
        let (cost, assignment) = (self.cost(source, None), self.reservations().to_vec());
        let waiting = self.unreserve(|it| it.source == source && it.purpose == source);
        let savings = suspects.into_iter().filter_map(|(route, transfer)| {
            Some((self.saving(route, transfer, &waiting, cost)?, transfer.vm))
        });
        let best = savings.max_by(|one, other| one.0.total_cmp(&other.0));
        self.restore(assignment);
        best.map(|(_, vm)| vm)
    }

    /// What cancelling a move would take off `cost`, if that is worth it.
    fn saving(
        &mut self,
        route: Assignment<'a>,
        transfer: &Transfer,
        waiting: &[VmToPlace<'a>],
        cost: f64,
    ) -> Option<f64> {
        let (Assignment { vm, source, destination, .. }, before) =
            (route, self.reservations().len());
        let vms = [waiting, &[VmToPlace::on(source, vm)]].concat();
        self.take_capacity(destination, -vm.mib());
        let placed = self.place_without(&vms, Some(transfer.vm));
        self.take_capacity(destination, vm.mib());
        placed.then_some(())?;
        let saving = cost - self.cost(source, Some(transfer.vm));
        let replanned = self.reservations()[before..].iter().find(|it| it.vm.name == transfer.vm);
        let new_path = self.path(source, replanned.expect("it was placed").destination);
        self.roll_back(before);

        // A drop in rate may pass, so wait it out for as long as it would take to resend what a
        // cancellation throws away.
        let bytes = self.bytes_to(vm, source, destination);
        let redo_s = (bytes - transfer.remaining(bytes)) as f64 / new_path.rate;
        let old_path = self.path(source, destination);
        let slow_s = self.snapshot.now_ms.saturating_sub(old_path.dropped_ms) as f64 / 1e3;
        let least_s = if new_path.is_measured { LEAST_SAVING_S } else { LEAST_ASSUMED_SAVING_S };
        // The source could not fill a path that it has tried and not measured, so its speed is of no use.
        let is_faster =
            new_path.rate > old_path.rate && (new_path.is_measured || !new_path.is_tried);
        let pays = is_faster && saving >= least_s.max(LEAST_SAVING * cost);
        (pays && slow_s >= redo_s.max(LEAST_SLOW_S)).then_some(saving)
    }
}

impl Timetable {
    fn add(&mut self, destination: usize, seconds: f64) {
        *self.busy_s.entry(destination).or_default() += seconds;
    }

    fn busy_s(&self, destination: usize) -> f64 {
        self.busy_s.get(&destination).copied().unwrap_or(0.0)
    }
}
