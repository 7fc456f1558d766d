//! Keeps a rollout's VMs in their own CPU generation, where that helps.
//!
//! A rollout lives on its spare memory: a host's VMs take some, and the host brings it back. If an
//! old host's VMs go to a new one, what comes back is of no use to the VMs that need a new CPU. So
//! room is withheld from a host if a VM that has yet to move could use that room, and could not use
//! the host. Where every VM has a CPU model that all hosts can run, nothing is withheld.

use decant_api::traits::{Names, TraitKind};
use rustc_hash::{FxHashMap, FxHashSet};

use super::capacity::{CapacityTable, HostCapacity};
use super::occupancy::address;
use super::snapshot::Patch;

/// Where the VMs of one class of hosts may go. Each list has indices of classes.
#[derive(Debug, Default)]
pub(super) struct Reach {
    /// The classes that can run some of those VMs, and are not withheld.
    pub own: Vec<usize>,
    /// The classes that can run some of them too, and whose room other VMs need.
    pub withheld: Vec<usize>,
}

impl<'a> CapacityTable<'a> {
    /// The reach of each class that has hosts which a rollout has yet to empty.
    pub(super) fn reaches(&self) -> FxHashMap<usize, Reach> {
        let demands = self.demands();
        let host_of = |class: usize| self.classes[class].example;
        let runs = |class, cpu| self.missing(TraitKind::CpuFeature, cpu, host_of(class)).is_none();
        let reach = |source: usize| {
            let in_pool = |&class: &usize| host_of(class).pool() == host_of(source).pool();
            let others = demands.iter().filter(|it| in_pool(it.0)).flat_map(|it| it.1);
            let excluded = Vec::from_iter(others.filter(|&&cpu| !runs(source, cpu)));
            let (withheld, own) = (0..self.classes.len())
                .filter(|it| in_pool(it) && demands[&source].iter().any(|&cpu| runs(*it, cpu)))
                .partition(|&class| excluded.iter().any(|&&cpu| runs(class, cpu)));
            (source, Reach { own, withheld })
        };
        demands.keys().copied().map(reach).collect()
    }

    /// The sets of CPU features that the VMs which have yet to move need, by their hosts' class.
    fn demands(&self) -> FxHashMap<usize, Vec<Option<&'a Names>>> {
        let (mut demands, mut seen) = (FxHashMap::<_, Vec<_>>::default(), FxHashSet::default());
        for (index, host) in self.snapshot.hosts.iter().enumerate() {
            // A host that cannot be emptied must not keep room idle.
            if host.patch == Patch::Done || !host.reachable || host.occupancy.has_stuck() {
                continue;
            }
            let HostCapacity { class, vacating, .. } = *self.capacity(index);
            // These VMs have their room.
            if vacating == host.vms().len() {
                continue;
            }
            for cpu in host.occupancy.cpus.iter().map(Option::as_ref) {
                if seen.insert((class, address(cpu))) {
                    demands.entry(class).or_default().push(cpu);
                }
            }
        }
        demands
    }

    /// What the classes of one generation in one pool have in common, patched or not.
    pub(super) fn generation(&self, class: usize) -> (Option<&'a str>, usize) {
        (self.classes[class].example.pool(), address(self.classes[class].cpu()))
    }

    /// Calls `place` with these classes closed to every VM.
    pub(super) fn withholding<T>(
        &mut self,
        classes: &[usize],
        place: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.withheld = classes.to_vec();
        let outcome = place(self);
        self.withheld.clear();
        outcome
    }
}
