//! A guest that dies on a patched host is a VM that the rollout has lost, however long that host has been well.
//!
//! Owners shut domains off all night, so only a crash counts. A host on [trial](super::trials) is judged
//! more strictly, and a death in a move counts as that move's.

use std::collections::BTreeMap;

use decant_api::{Vm, VmState};

use crate::state::{Fleet, HostRecord};

/// A domain's host may say that it has gone so much earlier than why.
const PATIENCE_MS: u64 = 60_000;

/// The guests that have ceased to run on patched hosts, by host and name, and when.
#[derive(Debug, Default)]
pub(in crate::state) struct Casualties(BTreeMap<(String, String), u64>);

impl Fleet {
    /// Call it before the report is taken in that has those `changed` copies, and lacks those that are `gone`.
    pub(in crate::state) fn note_ended_guests(
        &mut self,
        name: &str,
        changed: &[Vm],
        gone: &[String],
    ) {
        let host = &self.hosts[name];
        if !(self.is_rolling() && host.is_patched()) || self.is_on_trial(host) {
            return;
        }
        let failed = changed.iter().filter(|copy| copy.state == VmState::Failed);
        let was_at_rest = |vm: &&String| {
            let is_running = |copy: &Vm| {
                copy.state == VmState::Running && !self.is_being_destroyed(&copy.spec, name)
            };
            host.copy(vm).is_some_and(is_running)
                && self.moves.open_at(name).all(|it| it.attempt.vm != **vm)
        };
        let ended = failed.map(|copy| &copy.spec.name).chain(gone).filter(was_at_rest);
        let ended = Vec::from_iter(ended.map(|vm| ((name.to_owned(), vm.clone()), self.now_ms)));
        self.casualties.0.extend(ended);
    }

    pub(in crate::state) fn count_casualties(&mut self) {
        let mut ended = std::mem::take(&mut self.casualties.0);
        ended.retain(|_, since_ms| self.is_rolling() && self.now_ms < *since_ms + PATIENCE_MS);
        let has_died = |(host, vm): &(String, String), _: &mut u64| {
            self.hosts.get(host).is_some_and(|host| has_crashed(host, vm))
        };
        for _ in 0..ended.extract_if(.., has_died).count() {
            self.count_failure();
        }
        self.casualties.0 = ended;
    }
}

fn has_crashed(host: &HostRecord, vm: &String) -> bool {
    let mut definitions = host.report.iter().flat_map(|report| &report.definitions);
    host.copy(vm).is_some_and(|copy| copy.state == VmState::Failed)
        || definitions.any(|definitions| definitions.crashed.contains(vm))
}
