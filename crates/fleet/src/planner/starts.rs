//! Decides which reserved moves start now.
//!
//! A source's agent shares its link among the moves that it has been given, so the planner need only
//! keep every path supplied. The rest stay unstarted, where changing their destination is free.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use super::MOVES_OUT;
use super::capacity::{Assignment, CapacityTable};
use super::snapshot::{Host, Mobility};

/// The most moves that leave one host at once, when its paths are too slow to fill its link.
const MAX_MOVES_OUT: usize = 12;
/// On a slow path one move sends, and the next fills its gaps.
const MOVES_ON_SLOW_PATH: usize = 2;

/// The moves that leave one host.
#[derive(Debug, Default)]
struct Outflow {
    /// How many go to each destination.
    on_path: HashMap<usize, usize>,
    on_slow_paths: usize,
    /// The destinations to which a move is sending, at a measured rate.
    sending_to: HashSet<usize>,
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
        let count = |mobility| -> Vec<usize> {
            hosts
                .iter()
                .map(|h| h.vms.iter().filter(|vm| vm.mobility == mobility).count())
                .collect()
        };
        let (mut leaving, mut arriving) = (count(Mobility::Leaving), count(Mobility::Arriving));
        let mut free_mib: Vec<i64> = hosts.iter().map(Host::free_mib).collect();
        let mut outflows = self.outflows();
        let has_spare_link: HashSet<_> =
            outflows.iter().filter(|it| it.1.has_spare_link()).map(|it| *it.0).collect();

        let mut queue = self.in_starting_order();
        queue.retain(|assignment| {
            let &Assignment { vm, source, destination, .. } = assignment;
            let outflow = outflows.entry(source).or_default();
            let on_path = outflow.on_path.get(&destination).copied().unwrap_or(0);
            let path = self.path(source, destination);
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
                && free_mib[destination] >= vm.mib();
            if can_start {
                leaving[source] += 1;
                arriving[destination] += 1;
                free_mib[destination] -= vm.mib();
                *outflow.on_path.entry(destination).or_default() += 1;
                outflow.on_slow_paths += usize::from(is_slow);
            }
            can_start
        });
        queue
    }

    /// The slowest paths first, since they need the most time; then the biggest VMs.
    fn in_starting_order(&self) -> Vec<Assignment<'a>> {
        let mut queue = self.reservations().to_vec();
        queue.retain(|assignment| self.is_connected(assignment));
        queue.sort_by_cached_key(|assignment| {
            let path = self.path(assignment.source, assignment.destination);
            ((path.rate / path.best).min(1.0).to_bits(), Reverse(assignment.vm.mib()))
        });
        queue
    }

    fn outflows(&self) -> HashMap<usize, Outflow> {
        let mut outflows: HashMap<usize, Outflow> = HashMap::new();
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
