//! Holds each index, and each view that rests on one, against a pass over the whole fleet.
//! [`super::random`] does so after every event.

use decant_api::VmState;
use decant_api::overview::VmSummary;

use crate::state::views::overview::summarise_vm;
use crate::state::vms::registry::is_entry_of;
use crate::state::vms::rivals::Certainty;
use crate::state::*;

impl Fleet {
    pub(super) fn check_indexes(&self) {
        self.moves.check_indexes();
        let copies = Vec::from_iter(self.hosts.values().flat_map(HostRecord::copies));
        let all = copies
            .iter()
            .copied()
            .chain(self.registry.values())
            .chain(self.boots.values().map(|it| &it.vm));
        let names = BTreeSet::from_iter(all.map(|vm| &*vm.spec.name));
        assert_eq!(self.index, self.plain_index(&copies));
        assert_eq!(self.vms(), self.plain_vms(&names));
        assert_eq!(self.unhealthy_vms(), self.plain_unhealthy_vms(&names));
        for host in self.hosts.values() {
            assert_eq!(host.used_mib(), host.occupants().map(|it| it.0.memory_mib).sum::<u64>());
            assert_eq!(host.live.0, host.live_copies().count());
            assert_eq!(host.occupancy.vms().len(), host.occupants().count());
            for (spec, mobility) in host.occupants() {
                let plain = planner::Vm::new(spec, mobility, self.rules_of(spec));
                assert_eq!(host.occupancy.find(plain.key), Some(&plain));
            }
        }
    }

    /// Panics if a look at every move finds an outcome that has been missed.
    pub(super) fn check_all_is_settled(&mut self) {
        let before = (self.changes.made, self.moves.untold.clone());
        self.moves.note_news_of_all();
        self.settle_outcomes("");
        let last = self.changes.unwritten.last();
        assert_eq!(before, (self.changes.made, self.moves.untold.clone()), "{last:?}");
    }

    /// After a whole report: panics if a move that no host can list has not been retired.
    pub(super) fn check_all_is_retired(&self) {
        for id in self.moves.ids() {
            let may_list = |host: &HostRecord| host.report.is_none() || host.listed.contains(&id);
            let is_listed =
                self.moves.hosts_of(id).iter().filter_map(|it| self.hosts.get(it)).any(may_list);
            let is_ordering = self.moves.get(id).is_some_and(|it| it.ordering);
            assert!(is_listed || is_ordering || self.moves.is_retired(id));
        }
    }

    fn plain_index(&self, copies: &[&Vm]) -> VmIndex {
        let mut index = VmIndex::default();
        for Vm { spec, host, state, .. } in copies {
            let holders = index.holders.entry(spec.name.clone()).or_default();
            holders.push(host.clone());
            if holders.len() > 1 || *state != VmState::Running {
                index.restless.insert(spec.name.clone());
            }
        }
        index.qualified_keys.extend(self.registry.keys().filter(|it| it.contains('/')).cloned());
        for entry in self.registry.values() {
            *index.entry_counts.entry(entry.host.clone()).or_default() += 1;
            if crate::state::vms::names::is_alive(entry)
                && !crate::state::vms::vanished::has_vanished(entry)
            {
                let live = index.live_entries.entry(entry.host.clone()).or_default();
                *live = (live.0 + 1, live.1 + entry.spec.memory_mib);
            }
            if !copies.iter().any(|it| it.host == entry.host && is_entry_of(entry, &it.spec)) {
                index.restless.insert(entry.spec.name.clone());
            }
        }
        index
    }

    fn plain_vms(&self, names: &BTreeSet<&str>) -> Vec<Vm> {
        let mut vms = self.annotated(names);
        for (name, host) in &self.hosts {
            for spec in &host.expected {
                if let Err(index) = vms.binary_search_by_key(&&spec.name, |vm| &vm.spec.name) {
                    let reason = Some(format!("host `{name}` has not reported it yet"));
                    let (spec, host, state) = (spec.clone(), name.clone(), VmState::Starting);
                    vms.insert(index, Vm { spec, host, epoch: 0, state, reason });
                }
            }
        }
        vms
    }

    fn plain_unhealthy_vms(&self, names: &BTreeSet<&str>) -> Vec<VmSummary> {
        use VmState::*;
        let best = self.best_copies(names.iter().copied());
        let is_unhealthy = |vm: &&Vm| {
            matches!(vm.state, Held | Failed | Unknown)
                || vm.state == Paused && !vm.spec.is_paused()
                || vms::names::runs_twice(&best, vm)
                    && self.certainty_of_rivals(vm) != Certainty::AwaitsScan
        };
        best.iter().map(AsRef::as_ref).filter(is_unhealthy).map(summarise_vm).collect()
    }
}
