//! Counts what a rebalance has not done.
//!
//! The stored history of moves is the list of what it must do. A plan covers only the VMs that run on hosts
//! that answer. Each other VM of the list is named here, unless it is known to be where it should.

use std::collections::{BTreeMap, BTreeSet};

use decant_api::rebalance::Stranded;
use decant_api::{FailureKind, Vm, VmOutcome, VmState, word};

use crate::planner::{Key, Mobility, Origins};
use crate::state::vms::registry::is_entry_of;
use crate::state::{Bookmark, Fleet, HostRecord};

/// A VM, a source and a destination.
pub(in crate::state) type Route = [String; 3];

impl Fleet {
    /// Names the VMs that are not back, and that no plan can move. Returns those whose last move has ended,
    /// and whose hosts are about to say so.
    pub(super) fn add_not_back(&self, origins: &Origins, stranded: &mut Stranded) -> Vec<Route> {
        let (moving, cut_off) = self.moving_and_cut_off();
        let mut settling = Vec::new();
        for vm in
            self.best_copies(self.suspect_names(|host| !host.reachable || host.is_in_motion()))
        {
            let (Vm { spec, host, state, reason, .. }, name) = (vm.as_ref(), &vm.spec.name);
            let traces = self.entries_of(name).map(|it| it.1).chain(self.copies_of(name));
            let traces = traces.filter(|it| is_entry_of(it, spec)).map(|it| &it.host);
            let origin = [host].into_iter().chain(traces).find_map(|it| origins.of_spec(spec, it));
            let Some(origin) = origin else { continue };
            let runs = matches!(state, VmState::Running | VmState::Paused);
            let is_at_rest = |it: &HostRecord| {
                it.reachable && it.occupant(name).is_none_or(|(_, it)| it != Mobility::Leaving)
            };
            let is_settling = || {
                (!runs || self.hosts.get(host).is_some_and(|it| it.departing.contains(name)))
                    && self.copies_of(name).all(|it| self.is_reachable(&it.host))
                    && self.is_settling(name)
            };
            let why = match cut_off.get(name) {
                _ if runs && self.hosts.get(host).is_some_and(is_at_rest)
                    || moving.iter().any(|it| it[0] == *name) =>
                {
                    continue;
                }
                Some(why) => why.clone(),
                None if is_settling() => {
                    settling.push([name, host, host].map(String::clone));
                    continue;
                }
                None if runs && origin == Key::of(host) => continue,
                None if runs && self.is_reachable(host) => "Nova is busy with it".into(),
                None if runs => format!("its host `{host}` does not answer"),
                None => {
                    let reason = reason.as_ref().map_or(String::new(), |it| format!(": {it}"));
                    format!("it is listed as {} on host `{host}`{reason}", word(state))
                }
            };
            stranded.add(Some(name), &why);
        }
        settling
    }

    /// The VMs whose latest moves in a spread have failed, or were left open by a silent host. This leader
    /// began its part of the spread at `began_ms`.
    pub(super) fn not_spread(&self, start: Option<&Bookmark>, began_ms: u64) -> Stranded {
        let mut reasons = BTreeMap::new();
        for end in start.into_iter().flat_map(|start| self.ends_since(start)) {
            // A change of leader cancels moves that the next plan may not need.
            let is_cancel =
                |kind, outcome| (kind, outcome) == (FailureKind::Cancelled, VmOutcome::Stayed);
            match end.failure.filter(|it| !is_cancel(it.kind, it.vm_outcome)) {
                Some(failure) => {
                    reasons.insert(end.vm, format!("its move failed: {}", failure.message))
                }
                None => reasons.remove(&end.vm),
            };
        }
        // Only the backoff has Nova's refusals, and tells an operator's cancel from any other.
        reasons.extend(self.backoff.by_vm.iter().filter_map(|(vm, failed)| {
            Some((vm.clone(), failed.last().filter(|it| it.until_ms > began_ms)?.reason.clone()))
        }));
        reasons.extend(self.moving_and_cut_off().1);
        let mut stranded = Stranded::default();
        reasons.iter().for_each(|(vm, reason)| stranded.add(Some(vm), reason));
        stranded
    }

    /// The moves that are under way, whoever has ordered them. Those that a silent host has left open are
    /// given apart, as each one's VM and the cause.
    pub(super) fn moving_and_cut_off(&self) -> (Vec<Route>, BTreeMap<String, String>) {
        let routes = self.transfers().into_iter().map(|it| [it.vm, it.source, it.destination]);
        let routes = routes.map(|it| it.map(String::from)).chain(self.asked_of_nova().cloned());
        let (moving, rest): (_, Vec<_>) =
            BTreeSet::from_iter(routes).into_iter().partition(|it| self.is_moving(it));
        let cut_off = rest.into_iter().filter_map(|[vm, hosts @ ..]| {
            let silent = hosts.iter().find(|host| !self.is_reachable(host))?;
            Some((vm, format!("host `{silent}` fell silent during its move")))
        });
        (moving, cut_off.collect())
    }

    pub(super) fn is_moving(&self, [vm, source, destination]: &Route) -> bool {
        self.is_reachable(source)
            && self.is_reachable(destination)
            && (self.hosts[source].departing.contains(vm)
                || self.moves.open_at(source).any(|it| it.attempt.vm == *vm && !it.is_hearsay())
                || self.is_settling(vm))
    }
}
