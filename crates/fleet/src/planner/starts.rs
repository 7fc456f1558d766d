//! Decides which reserved moves start now.
//!
//! A source's agent shares its link among the moves that it has been given, so the planner need only
//! keep every path supplied. The rest stay unstarted, where changing their destination is free.

use rustc_hash::{FxHashMap, FxHashSet};

use super::MOVES_OUT;
use super::capacity::{Assignment, CapacityTable};
use super::occupancy::Vm;
use super::probes::Wait;
use super::rates::PathEstimate;
use super::snapshot::{Host, Patch, Trust};
use super::uplinks::{Crossing, Uplinks};

/// The most moves that leave one host at once, when fewer would leave its link idle.
const MAX_MOVES_OUT: usize = 12;
/// A move starts when those ahead of it have this many seconds left to send, so that it is ready in
/// time. A domain's lead covers libvirt's Prepare, on a host that prepares several at once.
const LEAD_S: f64 = 0.3;
const DOMAIN_LEAD_S: f64 = 1.5;
/// The rate that a lead assumes until one is measured, which is 25 Gbit/s. A link that is too fast
/// for its host's cores may never give a reading.
pub(super) const UNMEASURED_RATE: f64 = 3.125e9;
/// On a slow path one move sends, and the next fills its gaps.
const MOVES_ON_SLOW_PATH: usize = 2;
/// More sources than this send to one host only while each would get [`MIN_SOURCE_RATE`], which is 100 Mbit/s.
/// Under that, their handshakes, pings and timeouts take much of the link, and of the destination's cores.
const SOURCES_ON_SLOW_LINK: usize = 4;
const MIN_SOURCE_RATE: f64 = 12.5e6;

/// The moves that reach one host from others that answer.
#[derive(Debug, Default)]
struct Inflow {
    sources: FxHashSet<usize>,
    /// The sum of the moves' rates.
    rate: f64,
}

impl Inflow {
    fn has_room_for(&self, source: usize) -> bool {
        let count = self.sources.len() + 1;
        self.sources.contains(&source)
            || count <= SOURCES_ON_SLOW_LINK
            || self.rate >= count as f64 * MIN_SOURCE_RATE
    }
}

/// The moves that leave one host.
#[derive(Debug, Default)]
struct Outflow {
    /// How many go to each destination.
    on_path: FxHashMap<usize, usize>,
    on_slow_paths: usize,
    /// The destinations to which a move is sending, at a measured rate.
    sending_to: FxHashSet<usize>,
    /// The bytes that the moves have yet to send, and the sum of their rates.
    remaining_bytes: f64,
    rate: f64,
}

impl Outflow {
    /// Whether the link could idle unless the move of `vm` starts now.
    fn runs_dry(&self, vm: &Vm, link_rate: Option<f64>) -> bool {
        let lead_s = if vm.engine.is_some() { DOMAIN_LEAD_S } else { LEAD_S };
        self.remaining_bytes < lead_s * link_rate.unwrap_or(UNMEASURED_RATE).max(self.rate)
    }

    /// Whether the source sends on all its paths side by side, as it does while its link has room.
    fn has_spare_link(&self) -> bool {
        !self.on_path.is_empty() && self.sending_to.len() == self.on_path.len()
    }
}

impl<'a> CapacityTable<'a> {
    /// The reserved moves to start now.
    pub(super) fn starts(&self, is_on_hold: impl Fn(&Assignment) -> bool) -> Vec<Assignment<'a>> {
        let (hosts, limit) = (&self.snapshot.hosts, self.snapshot.limits.moves_out);
        let mut leaving = self.moves_out();
        let mut arriving = Vec::from_iter(hosts.iter().map(|it| it.occupancy.arriving.count));
        let (mut outflows, mut uplinks) = (self.outflows(), self.uplinks());
        let mut inflows = self.inflows();
        let has_spare_link: FxHashSet<_> =
            outflows.iter().filter(|it| it.1.has_spare_link()).map(|it| *it.0).collect();

        let mut tried = FxHashSet::default();

        let mut queue = self.in_starting_order();
        queue.retain(|(assignment, path, wait)| {
            let &Assignment { vm, source, destination, .. } = assignment;
            let outflow = outflows.entry(source).or_default();
            let inflow = inflows.entry(destination).or_default();
            let on_path = outflow.on_path.get(&destination).copied().unwrap_or(0);
            let is_slow = path.is_slow();
            let runs_dry = outflow.runs_dry(vm, self.snapshot.rates.best(hosts[source].key));
            let usual = limit.unwrap_or(if runs_dry { MAX_MOVES_OUT } else { MOVES_OUT });
            let is_wanted = if is_slow {
                on_path < MOVES_ON_SLOW_PATH
            } else {
                // Equally fast paths may all be slower than the link, so start a move on each idle
                // one.
                leaving[source].saturating_sub(outflow.on_slow_paths) < usual
                    || on_path == 0 && (path.is_measured || has_spare_link.contains(&source))
            };
            let is_trial = self.is_trial(assignment);
            let may_try =
                tried.len() < self.snapshot.limits.max_untried || tried.contains(&destination);
            // More may arrive than leave, since a VM still counts as arriving while its huge pages
            // are restored.
            let can_start = is_wanted
                && (*wait == Wait::No || runs_dry)
                && !is_on_hold(assignment)
                && (may_try || !is_trial)
                && leaving[source] < limit.unwrap_or(MAX_MOVES_OUT)
                && arriving[destination] < usual.saturating_mul(2)
                && inflow.has_room_for(source)
                && uplinks.as_ref().is_none_or(|it| it.have_room_for(self.crossing(assignment)));
            if can_start {
                uplinks.iter_mut().for_each(|it| it.add(self.crossing(assignment)));
                tried.extend(is_trial.then_some(destination));
                leaving[source] += 1;
                arriving[destination] += 1;
                inflow.sources.insert(source);
                *outflow.on_path.entry(destination).or_default() += 1;
                outflow.on_slow_paths += usize::from(is_slow);
                outflow.remaining_bytes += self.bytes_to(vm, source, destination) as f64;
            }
            can_start
        });
        queue.into_iter().map(|(assignment, ..)| assignment).collect()
    }

    /// Whether a rollout's move would bring a patched host its first VM.
    fn is_trial(&self, assignment: &Assignment) -> bool {
        let hosts = &self.snapshot.hosts;
        hosts[assignment.destination].trust == Trust::Untried
            && hosts[assignment.purpose].patch != Patch::Done
    }

    /// The slowest paths first, since they need the most time; then the biggest VMs. Those that go
    /// only to keep the link busy come last, and the smallest of them first. A host's trial begins
    /// with the smallest too, so that a guest runs there soon.
    fn in_starting_order(&self) -> Vec<(Assignment<'a>, PathEstimate, Wait)> {
        let awaits_probes = self.awaits_probes();
        // Room goes to the oldest reservation first, so no two moves can wait for each other.
        let mut free_mib = Vec::from_iter(self.snapshot.hosts.iter().map(Host::free_mib));
        let connected = self.reservations().iter().filter(|it| {
            free_mib[it.destination] -= it.vm.mib();
            free_mib[it.destination] >= 0 && self.is_connected(it)
        });
        let all =
            connected.map(|it| (*it, self.path(it.source, it.destination), awaits_probes(it)));
        let mut queue = Vec::from_iter(all.filter(|(.., wait)| *wait != Wait::Yes));
        queue.sort_by_cached_key(|(assignment @ Assignment { vm, .. }, path, wait)| {
            let as_filler = (*wait == Wait::WhileSupplied).then(|| vm.mib());
            let size = if self.is_trial(assignment) { vm.mib() } else { -vm.mib() };
            (as_filler, (path.rate / path.best).min(1.0).to_bits(), size)
        });
        queue
    }

    /// The load of the moves under way, if uplinks are limited.
    pub(super) fn uplinks(&self) -> Option<Uplinks> {
        let mut uplinks = Uplinks::new(self.racks, self.snapshot.limits.links_per_uplink?);
        for (route, _) in self.transfers().filter(|it| self.is_connected(&it.0)) {
            uplinks.add(self.crossing(&route));
        }
        Some(uplinks)
    }

    pub(super) fn crossing(
        &self,
        &Assignment { source, destination, .. }: &Assignment,
    ) -> Crossing {
        Crossing { source, from: self.capacity(source).rack, to: self.capacity(destination).rack }
    }

    fn inflows(&self) -> FxHashMap<usize, Inflow> {
        let mut inflows: FxHashMap<usize, Inflow> = FxHashMap::default();
        for (route, transfer) in self.transfers().filter(|(route, _)| self.is_connected(route)) {
            let inflow = inflows.entry(route.destination).or_default();
            inflow.sources.insert(route.source);
            inflow.rate += transfer.transfer_rate as f64;
        }
        inflows
    }

    fn outflows(&self) -> FxHashMap<usize, Outflow> {
        let mut outflows: FxHashMap<usize, Outflow> = FxHashMap::default();
        for (Assignment { vm, source, destination, .. }, transfer) in self.transfers() {
            let outflow = outflows.entry(source).or_default();
            *outflow.on_path.entry(destination).or_default() += 1;
            outflow.on_slow_paths += usize::from(self.path(source, destination).is_slow());
            outflow.remaining_bytes +=
                transfer.remaining(self.bytes_to(vm, source, destination)) as f64;
            outflow.rate += transfer.transfer_rate as f64;
            if transfer.transfer_rate > 0 && transfer.path_rate > 0 {
                outflow.sending_to.insert(destination);
            }
        }
        outflows
    }
}
