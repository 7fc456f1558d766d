//! Spreads VMs evenly: the fullest host gives a VM to the emptiest that suits it, again and again.
//!
//! A host's *usage* is the share of its memory that is in use. Every move brings its two hosts' usages
//! closer together, and no VM moves twice.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use crate::planner::capacity::{Assignment, CapacityTable, VmToPlace};
use crate::planner::suitability::Strictness;

/// A usage of 100%.
const FULL: i64 = 1 << 20;
/// Usages that differ by no more than this are not worth a move.
const TOLERANCE: i64 = FULL / 20;
/// How many hosts of a kind are tried for a move: this divided by the fleet's size, and 16 at least.
const PAIRS_TRIED: usize = 1 << 16;

impl<'a> CapacityTable<'a> {
    pub(super) fn spread(&mut self, is_requested: bool) {
        let hosts = &self.snapshot.hosts;
        let kinds = Vec::from_iter(hosts.iter().enumerate().map(|(index, host)| {
            (self.capacity(index).class, host.report.cloud.is_some(), host.nova.map(|it| it.zone))
        }));
        let open = (0..hosts.len()).filter(|&it| hosts[it].is_open() && hosts[it].capacity_mib > 0);
        let mut fullest = BinaryHeap::from_iter(open.map(|host| (self.usage(host), host)));
        let mut by_kind = BTreeMap::<_, BTreeSet<_>>::new();
        for &(usage, host) in &fullest {
            by_kind.entry(kinds[host]).or_default().insert((usage, host));
        }
        let tries = (PAIRS_TRIED / hosts.len().max(1)).max(16);

        while let Some((usage, source)) = fullest.pop() {
            if usage != self.usage(source) {
                continue;
            }
            let emptier =
                by_kind.values().flat_map(|it| it.range(..(usage - TOLERANCE, 0)).take(tries));
            let mut emptier = Vec::from_iter(emptier);
            // A VM keeps to its kind of CPU if it can, since not every VM could follow it.
            emptier.sort_by_key(|&&(usage, host)| (kinds[host] != kinds[source], usage));
            let mut vms = self.waiting(source);
            vms.iter_mut().for_each(|subject| subject.is_requested = is_requested);
            let best = emptier.iter().find_map(|&&(_, to)| self.best_move(&vms, source, to));
            let Some(assignment) = best else { continue };
            let before = [source, assignment.destination].map(|host| (self.usage(host), host));
            self.reserve(assignment);
            for (usage, host) in before {
                let alike = by_kind.entry(kinds[host]).or_default();
                alike.remove(&(usage, host));
                alike.insert((self.usage(host), host));
                fullest.push((self.usage(host), host));
            }
        }
    }

    /// The move that brings the two usages closest together, if any brings them closer and fits.
    fn best_move(&self, vms: &[VmToPlace<'a>], source: usize, to: usize) -> Option<Assignment<'a>> {
        let gap = |mib: i64| (self.usage_with(source, -mib) - self.usage_with(to, mib)).abs();
        let most = self.usage(source).min(FULL);
        let is_useful = |mib| gap(mib) < gap(0) && self.usage_with(to, mib) < most;
        let mut useful = Vec::from_iter(vms.iter().filter(|it| is_useful(it.vm.mib())));
        useful.sort_by_cached_key(|it| gap(it.vm.mib()));
        let suits = |it: &&VmToPlace<'a>| self.check_host(**it, to, Strictness::KnownGood).is_ok();
        useful.into_iter().find(suits).map(|&subject| Assignment::of(subject, to))
    }

    fn usage(&self, host: usize) -> i64 {
        self.usage_with(host, 0)
    }

    fn usage_with(&self, host: usize, more_mib: i64) -> i64 {
        let capacity_mib = self.snapshot.hosts[host].capacity_mib as i64;
        (capacity_mib - self.capacity(host).free_soon_mib() + more_mib) * FULL / capacity_mib
    }
}
