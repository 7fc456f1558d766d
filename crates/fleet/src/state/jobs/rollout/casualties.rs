//! A guest that dies or stops on a patched host is a VM that the rollout has lost, whether that host is on
//! [trial](super::trials) or has long been well.
//!
//! Owners shut domains off and suspend them all night, so only a crash counts, or a stop by the VMM. A death
//! in a move counts as that move's, and one on a canary fails the canary.

use std::collections::BTreeMap;

use decant_api::agent::Report;
use decant_api::{Vm, VmState};

use crate::state::{Fleet, HostRecord};

/// A domain's host may say that it has gone so much earlier than why.
const PATIENCE_MS: u64 = 60_000;
/// A stop counts once it has lasted so long, since libvirt makes brief ones of its own.
const STOP_MS: u64 = 5_000;

/// The guests that have ceased to run on patched hosts, by host and name, and when.
#[derive(Debug, Default)]
pub(in crate::state) struct Casualties(BTreeMap<(String, String), u64>);

impl Fleet {
    /// Has a new leader look for the guests that the store has on a patched host, which may have died
    /// while nobody led. Call it before a report is taken in.
    pub(in crate::state) fn recall_guests(&mut self, report: &Report) {
        let (name, host) = (&report.host, &self.hosts[&report.host]);
        if !(self.is_rolling() && host.is_patched() && host.report.is_none()) {
            return;
        }
        let is_live = |vm: &String| {
            report.vms.iter().any(|copy| copy.spec.name == *vm && copy.state != VmState::Failed)
        };
        let is_at_rest = |vm: &String| self.moves.open_at(name).all(|open| open.attempt.vm != *vm);
        let mut ended = self.residents(name);
        ended.retain(|vm| !is_live(vm) && is_at_rest(vm));
        if self.counts_deaths_on(host) {
            let now_ms = self.now_ms;
            self.casualties.0.extend(ended.iter().map(|vm| ((name.clone(), vm.clone()), now_ms)));
        }
        self.trials.note_guests(name, ended);
    }

    fn counts_deaths_on(&self, host: &HostRecord) -> bool {
        !(self.is_on_trial(host) && host.intent.turn.is_canary)
    }

    /// Call it before the report is taken in that has those `changed` copies, and lacks those that are `gone`.
    pub(in crate::state) fn note_ended_guests(
        &mut self,
        name: &str,
        changed: &[Vm],
        gone: &[String],
    ) {
        let host = &self.hosts[name];
        if !(self.is_rolling() && host.is_patched()) {
            return;
        }
        let has_just_stopped = |copy: &&Vm| {
            copy.has_faulted() && !host.copy(&copy.spec.name).is_some_and(Vm::has_faulted)
        };
        let stopped = changed.iter().filter(has_just_stopped).map(|copy| &copy.spec.name);
        let failed = changed.iter().filter(|copy| copy.state == VmState::Failed);
        let was_at_rest = |vm: &&String| {
            let is_running = |copy: &Vm| {
                copy.state == VmState::Running && !self.is_being_destroyed(&copy.spec, name)
            };
            host.copy(vm).is_some_and(is_running)
                && self.moves.open_at(name).all(|it| it.attempt.vm != **vm)
        };
        let ended = failed.map(|copy| &copy.spec.name).chain(gone).filter(was_at_rest);
        let ended = ended.filter(|_| self.counts_deaths_on(host)).chain(stopped);
        let ended = Vec::from_iter(ended.map(|vm| ((name.to_owned(), vm.clone()), self.now_ms)));
        self.casualties.0.extend(ended);
    }

    pub(in crate::state) fn count_casualties(&mut self) {
        let mut ended = std::mem::take(&mut self.casualties.0);
        ended.retain(|_, since_ms| self.is_rolling() && self.now_ms < *since_ms + PATIENCE_MS);
        let is_lost = |key @ (host, vm): &(String, String), since_ms: &mut u64| {
            self.hosts.get(host).is_some_and(|host| has_crashed(host, vm))
                || self.is_still_stopped(key) && self.now_ms >= *since_ms + STOP_MS
        };
        for _ in 0..ended.extract_if(.., is_lost).count() {
            self.count_failure();
        }
        self.casualties.0 = ended;
    }

    /// Whether a guest has stopped, and is about to count.
    pub(super) fn expects_casualty(&self) -> bool {
        self.casualties.0.keys().any(|key| self.is_still_stopped(key))
    }

    fn is_still_stopped(&self, (host, vm): &(String, String)) -> bool {
        self.hosts.get(host).and_then(|host| host.copy(vm)).is_some_and(Vm::has_faulted)
    }
}

fn has_crashed(host: &HostRecord, vm: &String) -> bool {
    let mut definitions = host.report.iter().flat_map(|report| &report.definitions);
    host.copy(vm).is_some_and(|copy| copy.state == VmState::Failed)
        || definitions.any(|definitions| definitions.crashed.contains(vm))
}
