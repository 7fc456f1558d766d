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
pub(in crate::state) struct Casualties {
    /// Those that have ended, until their hosts say whether they crashed.
    ended: BTreeMap<(String, String), u64>,
    /// Those that stand still, and have not been counted yet.
    stopped: BTreeMap<(String, String), u64>,
}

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
            self.casualties
                .ended
                .extend(ended.iter().map(|vm| ((name.clone(), vm.clone()), now_ms)));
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
        let failed = changed.iter().filter(|copy| copy.state == VmState::Failed);
        let was_at_rest = |vm: &&String| {
            let is_running = |copy: &Vm| {
                copy.state == VmState::Running && !self.is_being_destroyed(&copy.spec, name)
            };
            host.copy(vm).is_some_and(is_running)
                && self.moves.open_at(name).all(|it| it.attempt.vm != **vm)
        };
        let ended = failed.map(|copy| &copy.spec.name).chain(gone).filter(was_at_rest);
        let ended = ended.filter(|_| self.counts_deaths_on(host));
        let ended = Vec::from_iter(ended.map(|vm| ((name.to_owned(), vm.clone()), self.now_ms)));
        self.casualties.ended.extend(ended);
    }

    pub(in crate::state) fn count_casualties(&mut self) {
        let mut ended = std::mem::take(&mut self.casualties.ended);
        ended.retain(|_, since_ms| self.is_rolling() && self.now_ms < *since_ms + PATIENCE_MS);
        let has_died = |(host, vm): &(String, String), _: &mut u64| {
            self.hosts.get(host).is_some_and(|host| has_crashed(host, vm))
        };
        for _ in 0..ended.extract_if(.., has_died).count() {
            self.count_failure();
        }
        self.casualties.ended = ended;
        self.count_stops();
    }

    /// The store has each stop that was counted, so any leader counts each guest once.
    fn count_stops(&mut self) {
        let earlier = std::mem::take(&mut self.casualties.stopped);
        let is_uncounted = |copy: &&Vm| {
            let host = &self.hosts[&copy.host];
            copy.has_faulted()
                && host.is_patched()
                && !host.intent.counted_stops.contains(&copy.spec.name)
        };
        let stopped = self.restless_copies().filter(|_| self.is_rolling()).filter(is_uncounted);
        for key in Vec::from_iter(stopped.map(|copy| (copy.host.clone(), copy.spec.name.clone()))) {
            let since_ms = earlier.get(&key).copied().unwrap_or(self.now_ms);
            if self.now_ms < since_ms + STOP_MS {
                self.casualties.stopped.insert(key, since_ms);
            } else {
                self.count_failure();
                self.amend(&key.0, |intent| _ = intent.counted_stops.insert(key.1));
            }
        }
    }

    /// Whether a guest has stopped, and is about to count.
    pub(super) fn expects_casualty(&self) -> bool {
        !self.casualties.stopped.is_empty()
    }
}

fn has_crashed(host: &HostRecord, vm: &String) -> bool {
    let mut definitions = host.report.iter().flat_map(|report| &report.definitions);
    host.copy(vm).is_some_and(|copy| copy.state == VmState::Failed)
        || definitions.any(|definitions| definitions.crashed.contains(vm))
}
