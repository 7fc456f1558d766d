//! Decides which reserved moves start now.
//!
//! A source's agent shares its link among the moves that it has been given, so the planner need only
//! keep every path supplied. The rest stay unstarted, where changing their destination is free.

use std::cmp::Reverse;

use rustc_hash::{FxHashMap, FxHashSet};

use super::MOVES_OUT;
use super::capacity::{Assignment, CapacityTable};
use super::rates::PathEstimate;
use super::snapshot::Host;
use super::uplinks::{Crossing, Uplinks};

/// The most moves that leave one host at once, when its paths are too slow to fill its link.
const MAX_MOVES_OUT: usize = 12;
/// On a slow path one move sends, and the next fills its gaps.
const MOVES_ON_SLOW_PATH: usize = 2;

/// The moves that leave one host.
#[derive(Debug, Default)]
struct Outflow {
    /// How many go to each destination.
    on_path: FxHashMap<usize, usize>,
    on_slow_paths: usize,
    /// The destinations to which a move is sending, at a measured rate.
    sending_to: FxHashSet<usize>,
}

impl Outflow {
    /// Whether the source sends on all its paths side by side, as it does while its link has room.
    fn has_spare_link(&self) -> bool {
        !self.on_path.is_empty() && self.sending_to.len() == self.on_path.len()
    }
}

impl<'a> CapacityTable<'a> {
    /// The reserved moves to start now.
    pub(super) fn starts(&self, is_on_hold: impl Fn(&Assignment) -> bool) -> Vec<Assignment<'a>> {
        let (hosts, limit) = (&self.snapshot.hosts, self.snapshot.limits.moves_out);
        let counts =
            hosts.iter().map(|it| (it.occupancy.leaving.count, it.occupancy.arriving.count));
        let (mut leaving, mut arriving): (Vec<_>, Vec<_>) = counts.unzip();
        let mut free_mib: Vec<i64> = hosts.iter().map(Host::free_mib).collect();
        let (mut outflows, mut uplinks) = (self.outflows(), self.uplinks());
        let has_spare_link: FxHashSet<_> =
            outflows.iter().filter(|it| it.1.has_spare_link()).map(|it| *it.0).collect();

        let mut queue = self.in_starting_order();
        queue.retain(|(assignment, path)| {
            let &Assignment { vm, source, destination, .. } = assignment;
            let outflow = outflows.entry(source).or_default();
            let on_path = outflow.on_path.get(&destination).copied().unwrap_or(0);
            let is_slow = path.is_slow();
            let is_wanted = if is_slow {
                on_path < MOVES_ON_SLOW_PATH
            } else {
                // Equally fast paths may all be slower than the link, so start a move on each idle
                // one.
                leaving[source].saturating_sub(outflow.on_slow_paths) < limit.unwrap_or(MOVES_OUT)
                    || on_path == 0 && (path.is_measured || has_spare_link.contains(&source))
            };
            // More may arrive than leave, since a VM still counts as arriving while its huge pages
            // are restored.
            let can_start = is_wanted
                && !is_on_hold(assignment)
                && leaving[source] < limit.unwrap_or(MAX_MOVES_OUT)
                && arriving[destination] < limit.unwrap_or(MOVES_OUT).saturating_mul(2)
                && free_mib[destination] >= vm.mib()
                && uplinks.as_ref().is_none_or(|it| it.have_room_for(self.crossing(assignment)));
            if can_start {
                uplinks.iter_mut().for_each(|it| it.add(self.crossing(assignment)));
                leaving[source] += 1;
                arriving[destination] += 1;
                free_mib[destination] -= vm.mib();
                *outflow.on_path.entry(destination).or_default() += 1;
                outflow.on_slow_paths += usize::from(is_slow);
            }
            can_start
        });
        queue.into_iter().map(|(assignment, _)| assignment).collect()
    }

    /// The slowest paths first, since they need the most time; then the biggest VMs.
    fn in_starting_order(&self) -> Vec<(Assignment<'a>, PathEstimate)> {
        let connected = self.reservations().iter().filter(|it| self.is_connected(it));
        let mut queue =
            Vec::from_iter(connected.map(|&it| (it, self.path(it.source, it.destination))));
        queue.sort_by_cached_key(|(assignment, path)| {
            ((path.rate / path.best).min(1.0).to_bits(), Reverse(assignment.vm.mib()))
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

    fn outflows(&self) -> FxHashMap<usize, Outflow> {
        let mut outflows: FxHashMap<usize, Outflow> = FxHashMap::default();
        for (Assignment { source, destination, .. }, transfer) in self.transfers() {
            let outflow = outflows.entry(source).or_default();
            *outflow.on_path.entry(destination).or_default() += 1;
            outflow.on_slow_paths += usize::from(self.path(source, destination).is_slow());
            if transfer.transfer_rate > 0 && transfer.path_rate > 0 {
                outflow.sending_to.insert(destination);
            }
        }
        outflows
    }
}
