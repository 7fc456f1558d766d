//! Measures a source's paths by sending its smallest VMs down them first.
//!
//! Those VMs had to move anyway, so the link stays busy while the big ones wait for the readings.

use std::collections::HashMap;

use super::MOVES_OUT;
use super::capacity::{Assignment, CapacityTable, Fit, VmToPlace};
use super::snapshot::Patch;
use super::suitability::Strictness;
use super::timing::{SHORTLIST, overload};

/// A domain of this size counts as small beside any probe: a link of 10 Gbit/s sends it during one Prepare.
const SMALL_DOMAIN_MIB: i64 = 512;

/// Whether a reserved move waits for its source's probes, since they may find it a better path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    No,
    /// It is a small domain, so a poor path would cost less than a link that idles through its Prepare.
    WhileSupplied,
    Yes,
}

impl<'a> CapacityTable<'a> {
    /// Sends a source's smallest VMs, one down each untried path, unless its best rate is
    /// confirmed, and is enough for all its VMs.
    pub(super) fn reserve_probes(&mut self, source: usize) {
        let waiting = self.waiting(source);
        let Some(&biggest) = waiting.first() else { return };
        let best = self.path(source, source).best;
        let is_fast_enough = self.is_confirmed(source)
            && waiting.iter().all(|it| overload(self.load(it.vm, source), best) == 0.0);
        if is_fast_enough || !self.has_choice(source) {
            return;
        }
        let under_way = self.probes_under_way().filter(|probe| probe.source == source);
        let mut probed: Vec<_> = under_way.map(|probe| probe.destination).collect();
        let mut smallest_first = waiting;
        smallest_first.retain(|&subject| self.best_seed(subject).is_none());
        if self.is_confirmed(source) {
            smallest_first.retain(|it| !self.is_hot(it.vm, source));
        }
        smallest_first.sort_by_key(|it| (self.is_hot(it.vm, source), it.vm.mib()));
        for probe in smallest_first.into_iter().take(MOVES_OUT.saturating_sub(probed.len())) {
            let candidates =
                || self.candidates(probe, probe.vm.mib(), Fit::Roomiest, Strictness::KnownGood);
            let least_crowding =
                candidates().take(SHORTLIST).map(|host| self.crowding(probe.vm, host)).min();
            let untried = candidates()
                .filter(|&host| Some(self.crowding(probe.vm, host)) <= least_crowding)
                .filter(|&host| !self.path(source, host).is_tried && !probed.contains(&host))
                .find(|&host| !self.crowds_out(probe, biggest, host));
            let Some(host) = untried else { break };
            probed.push(host);
            self.reserve_move(probe, host);
        }
    }

    /// Returns a test of whether a reservation must wait.
    pub(super) fn awaits_probes(&self) -> impl Fn(&Assignment) -> Wait {
        let mut probe_mib = HashMap::new();
        for probe in self.probes_under_way().chain(self.probes.iter().copied()) {
            // The first move on a path is its probe, and a later one only keeps the link busy.
            let mib = probe_mib.entry((probe.source, probe.destination)).or_insert(i64::MAX);
            *mib = probe.vm.mib().min(*mib);
        }
        let mut small_mib = HashMap::new();
        for ((source, _), mib) in probe_mib.into_iter().filter(|it| self.has_choice(it.0.0)) {
            let small = small_mib.entry(source).or_insert(0);
            *small = (2 * mib).max(*small);
        }
        move |&Assignment { vm, source, destination, .. }| {
            let Some(&small_mib) = small_mib.get(&source) else { return Wait::No };
            let small_mib = small_mib.max(vm.engine.map_or(0, |_| SMALL_DOMAIN_MIB));
            let looks_equal =
                self.is_confirmed(source) && self.path(source, destination).is_measured;
            match () {
                () if self.probes.iter().any(|it| it.vm.name == vm.name) => Wait::No,
                () if vm.mib() > small_mib => Wait::Yes,
                () if looks_equal => Wait::No,
                () if vm.engine.is_none() || self.is_hot(vm, source) => Wait::Yes,
                () => Wait::WhileSupplied,
            }
        }
    }

    /// Whether a drain has more than one destination to choose from. A rollout's is taken to have
    /// none, since capacity is tight.
    fn has_choice(&self, source: usize) -> bool {
        self.snapshot.hosts[source].patch != Patch::Out && self.roomiest(2).count() > 1
    }

    fn probes_under_way(&self) -> impl Iterator<Item = Assignment<'a>> {
        let probing = self.transfers().filter(|it| it.1.is_probing).map(|it| it.0);
        probing.filter(|route| !self.path(route.source, route.destination).is_tried)
    }

    /// Whether a probe would take room that the biggest VM needs, should the path prove fast.
    fn crowds_out(&self, probe: VmToPlace, biggest: VmToPlace, host: usize) -> bool {
        let (free, probe, biggest) =
            (self.capacity(host).free_mib, probe.vm.mib(), biggest.vm.mib());
        probe < biggest && (biggest..biggest + probe).contains(&free)
    }
}
