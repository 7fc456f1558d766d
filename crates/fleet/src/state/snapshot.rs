//! What the planner is told of the fleet.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use decant_api::agent::Report;
use decant_api::traits::{DomainNeeds, Names};

use super::hosts::compute_host::is_novas;
use super::jobs::shutdowns::WAS_ASKED;
use super::vms::rules;
use super::{Fleet, HostRecord};
use crate::planner::{self, Key, Mobility, Occupancy, Patch, Snapshot};

/// How long a source may take to end its copy after a move, before that copy blocks a drain.
const CLEAR_TIMEOUT_MS: u64 = 10_000;

static NO_REPORT: LazyLock<Report> = LazyLock::new(Report::default);

/// Interns the sets of traits that hosts report. That saves memory, and lets the planner check each
/// pair of sets once, however many VMs and hosts have them.
#[derive(Debug, Default)]
pub(super) struct TraitSets {
    sets: HashSet<Names>,
    /// How many sets were in use when the others were last dropped.
    in_use: usize,
}

impl TraitSets {
    pub fn intern(&mut self, report: &mut Report) {
        let of_host = report.traits.iter_mut().flat_map(|it| it.0.values_mut());
        let needed = report.needs.iter_mut().flat_map(|it| &mut it.traits);
        for names in of_host.chain(needed.map(|it| &mut it.names)) {
            match self.sets.get(names) {
                Some(known) => *names = known.clone(),
                None => _ = self.sets.insert(names.clone()),
            }
        }
        if self.sets.len() > 2 * self.in_use {
            self.sets.retain(|names| Arc::strong_count(names) > 1);
            self.in_use = self.sets.len();
        }
    }
}

impl Fleet {
    pub(super) fn snapshot(&self, now_ms: u64) -> Snapshot<'_> {
        let (installs_first, uses_turns) = (self.installs_first(), self.uses_turns());
        let hosts = self.patch_statuses().map(|(name, host, patch)| planner::Host {
            name,
            key: Key::of(name),
            reachable: host.reachable,
            service: host.service(),
            // Its VMs are packed, and its reservations kept, as a rollout's are.
            patch: if host.intent.is_consolidating { Patch::Out } else { patch },
            trust: self.trust(host),
            hindrance: host.hindrance(&self.backoff, now_ms),
            awaits_install: installs_first && patch == Patch::Due && self.lacks_install(host),
            forked_domains: &host.intent.forked_domains,
            is_clearing: host.completed_ms.is_some_and(|it| now_ms < it + CLEAR_TIMEOUT_MS),
            rack: host.intent.rack.as_deref(),
            labels: &host.intent.labels,
            nova: host.compute.as_ref().map(|it| it.for_planner()),
            capacity_mib: host.capacity_mib(),
            max_brownout_ms: self.brownout_goal(host),
            report: host.report.as_ref().unwrap_or(&NO_REPORT),
            free_disk: host.report.as_ref().map_or(&[][..], |it| &it.free_disk).into(),
            turn: host.intent.planned_turn.as_deref().filter(|_| uses_turns),
            copies: host.copies(),
            occupancy: self.with_departures(name, host, host.intent.drain),
        });
        Snapshot {
            now_ms,
            hosts: hosts.collect(),
            transfers: self.transfers(),
            rates: &self.rates,
            compatibility: &self.backoff.compatibility,
            failed_moves: &self.backoff.by_vm,
            redirects: &self.backoff.redirects,
            limits: self.limits(),
            refusals: &self.refusals,
        }
    }

    /// Brings the planner's view of some of a host's VMs up to date. Call it after whatever changes a
    /// VM's copy or rules, or orders it to or from the host.
    pub(super) fn refresh_occupants(&mut self, host: &str, names: &[&str]) {
        let Some(host) = self.hosts.get_mut(host) else { return };
        let mut vms = std::mem::take(&mut host.occupancy).into_vms();
        let keys = Vec::from_iter(names.iter().map(|name| Key::of(name)));
        vms.retain(|vm| !keys.contains(&vm.key));
        let changed = Vec::from_iter(names.iter().filter_map(|name| host.occupant(name)));
        vms.reserve_exact(changed.len());
        for (spec, mobility) in changed {
            let rules = self.rules.get(rules::key_of(spec));
            let mut vm = planner::Vm::new(spec, mobility, rules);
            if let Some(compute) = host.compute.as_ref().filter(|_| is_novas(spec)) {
                vm.unbind_memory();
                (vm.is_novas, vm.refusal) = (true, compute.refusal(spec, rules).map(Into::into));
                if vm.mobility == Mobility::Movable && vm.refusal.is_some() {
                    vm.mobility = Mobility::Refused;
                }
            }
            if vm.mobility == Mobility::Movable && host.is_to_restart(spec) {
                (vm.mobility, vm.refusal) = (Mobility::Refused, Some(WAS_ASKED.into()));
            }
            vms.push(vm);
        }
        attach_needs(&mut vms, host.report.as_ref().and_then(|report| report.needs.as_ref()));
        host.occupancy = Occupancy::new(vms);
    }

    /// A host's VMs. Those that will go with no move count as leaving: the ones that are being
    /// destroyed, and the held copies that a destination is fetching from. Those that may be shut
    /// down count as stopping.
    pub(super) fn with_departures<'a>(
        &self,
        name: &str,
        host: &'a HostRecord,
        has_drain: bool,
    ) -> Cow<'a, Occupancy> {
        let occupancy = &host.occupancy;
        let is_leaving = |vm: &planner::Vm| match vm.mobility {
            Mobility::Movable | Mobility::Pinned => {
                self.destroying.iter().any(|target| target.name() == vm.name)
                    && host
                        .live_copy(&vm.name)
                        .is_some_and(|it| self.is_being_destroyed(&it.spec, name))
            }
            Mobility::Held => (host.live_copy(&vm.name))
                .and_then(|held| self.fetcher_of(held))
                .is_some_and(|it| self.is_reachable(&it.host)),
            _ => false,
        };
        let is_stopping =
            |vm: &planner::Vm| host.can_shut_down(vm) && self.may_shut_down(name, host, has_drain);
        let may_have_any = occupancy.has_stuck() || !self.destroying.is_empty();
        if !(may_have_any && occupancy.vms().iter().any(|vm| is_leaving(vm) || is_stopping(vm))) {
            return Cow::Borrowed(occupancy);
        }
        let mut vms = occupancy.vms().to_vec();
        vms.iter_mut().filter(|vm| is_leaving(vm)).for_each(|vm| vm.mobility = Mobility::Leaving);
        vms.iter_mut().filter(|vm| is_stopping(vm)).for_each(|vm| vm.mobility = Mobility::Stopping);
        Cow::Owned(Occupancy::new(vms))
    }
}

fn attach_needs(vms: &mut [planner::Vm], needs: Option<&DomainNeeds>) {
    vms.iter_mut().for_each(|vm| (vm.needs, vm.disks, vm.vcpus) = Default::default());
    let Some(needs) = needs else { return };
    let keys = Vec::from_iter(vms.iter().map(|vm| vm.key));
    let index_of = |name: &String| {
        let key = Key::of(name);
        keys.iter().position(|&it| it == key)
    };
    for needed in &needs.traits {
        for index in needed.vms.iter().filter_map(index_of) {
            vms[index].needs[needed.kind as usize] = Some(needed.names.clone());
        }
    }
    vms.iter_mut().for_each(|vm| vm.vcpus = needs.vcpus.get(&vm.name).copied().unwrap_or(0));
    for disk in &needs.disks {
        index_of(&disk.vm).inspect(|&index| vms[index].disks.push(disk.clone()));
    }
}
