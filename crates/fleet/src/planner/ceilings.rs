//! Keeps a rollout from packing a roomy fleet onto a part of its hosts.
//!
//! Hosts are filled only up to a *ceiling*, which is some multiple of the mean load of the hosts that
//! are like them. That also bounds how many are out at once. A tight fleet has no ceiling.

use rustc_hash::FxHashMap;

use super::capacity::CapacityTable;

/// The multiples, in percent. The first lets a fifth of the hosts be out. Each of the others is used
/// only if the one before lets too few out.
pub(super) const CEILING_PERCENTS: [i64; 4] = [125, 160, 220, 400];

/// The sums over the hosts of one CPU generation in one pool.
#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    used_mib: i64,
    capacity_mib: i64,
    vcpus: i64,
    processors: i64,
}

/// The ceilings at one multiple.
#[derive(Debug)]
pub(super) struct Ceilings {
    /// The memory of each host that lies above its ceiling.
    barred_mib: Vec<i64>,
    /// The most vCPUs for every hundred processors, in each class.
    vcpu_percents: Vec<Option<u32>>,
    /// Whether each class has a ceiling.
    pub of_class: Vec<bool>,
}

impl CapacityTable<'_> {
    /// `None` if no host has a ceiling at this multiple.
    pub(super) fn ceilings(&self, percent: i64) -> Option<Ceilings> {
        let (hosts, totals) = (&self.snapshot.hosts, self.totals());
        let has_ceiling = |it: &Totals| it.used_mib * percent < it.capacity_mib * 100;
        let of_class = Vec::from_iter(totals.iter().map(has_ceiling));
        if !of_class.contains(&true) {
            return None;
        }
        let barred_mib = Vec::from_iter(hosts.iter().enumerate().map(|(index, host)| {
            let totals = &totals[self.capacity(index).class];
            let share =
                (totals.used_mib * percent) as f64 / (totals.capacity_mib * 100).max(1) as f64;
            (host.capacity_mib as f64 * (1.0 - share).max(0.0)) as i64
        }));
        // Until vCPUs share processors, nothing is gained by spreading them.
        let vcpu_ceiling = |it: &Totals| {
            let ceiling =
                (it.vcpus * percent).checked_div(it.processors).filter(|_| has_ceiling(it))?;
            u32::try_from(ceiling.max(100)).ok()
        };
        Some(Ceilings {
            barred_mib,
            vcpu_percents: totals.iter().map(vcpu_ceiling).collect(),
            of_class,
        })
    }

    /// Calls `admit` with the room above the ceilings closed to every VM.
    pub(super) fn under(&mut self, ceilings: Ceilings, admit: impl FnOnce(&mut Self)) {
        let barred = || ceilings.barred_mib.iter().enumerate().filter(|(_, mib)| **mib > 0);
        self.vcpu_ceilings = ceilings.vcpu_percents;
        barred().for_each(|(host, &mib)| self.take_capacity(host, mib));
        admit(self);
        barred().for_each(|(host, &mib)| self.take_capacity(host, -mib));
        self.vcpu_ceilings.clear();
    }

    /// The totals of each class's generation.
    fn totals(&self) -> Vec<Totals> {
        let mut of_class = vec![Totals::default(); self.classes.len()];
        for (index, host) in self.snapshot.hosts.iter().enumerate() {
            let (totals, occupancy) = (&mut of_class[self.capacity(index).class], &host.occupancy);
            totals.used_mib += occupancy.used_mib - occupancy.arriving.mib;
            totals.capacity_mib += host.capacity_mib as i64;
            totals.vcpus += i64::from(occupancy.vcpus);
            totals.processors += i64::from(host.processors().unwrap_or(0));
        }
        let mut of_generation: FxHashMap<_, Totals> = FxHashMap::default();
        for (class, totals) in of_class.into_iter().enumerate() {
            let sum = of_generation.entry(self.generation(class)).or_default();
            sum.used_mib += totals.used_mib;
            sum.capacity_mib += totals.capacity_mib;
            sum.vcpus += totals.vcpus;
            sum.processors += totals.processors;
        }
        (0..self.classes.len()).map(|class| of_generation[&self.generation(class)]).collect()
    }
}
