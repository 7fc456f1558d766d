//! What the planner is told of the fleet.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, LazyLock};

use decant_api::agent::Report;
use decant_api::traits::Names;

use super::{Fleet, HostRecord};
use crate::planner::{self, Mobility, Occupancy, Snapshot};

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
        let hosts = self.patch_statuses().map(|(name, host, patch)| planner::Host {
            name,
            reachable: host.reachable,
            service: host.service(),
            patch,
            hindrance: host.hindrance(&self.backoff, now_ms),
            is_clearing: host.completed_ms.is_some_and(|it| now_ms < it + CLEAR_TIMEOUT_MS),
            rack: host.intent.rack.as_deref(),
            labels: &host.intent.labels,
            capacity_mib: host.capacity_mib(),
            max_brownout_ms: self.brownout_goal(host),
            report: host.report.as_ref().unwrap_or(&NO_REPORT),
            copies: host.copies(),
            occupancy: self.with_departures(name, host),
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

    /// A host's VMs, with what they need and the rules that they are under.
    pub(super) fn occupancy<'a>(&self, host: &'a HostRecord) -> &'a Occupancy {
        host.occupancy.get_or_init(|| {
            let (mut vms, mut by_name) = (Vec::new(), HashMap::new());
            for (spec, mobility) in host.occupants() {
                by_name.insert(&spec.name, vms.len());
                vms.push(planner::Vm::new(spec, mobility, self.rules_of(spec)));
            }
            let needs = host.report.as_ref().and_then(|report| report.needs.as_ref());
            for needed in needs.iter().flat_map(|it| &it.traits) {
                for &index in needed.vms.iter().filter_map(|name| by_name.get(name)) {
                    vms[index].needs[needed.kind as usize] = Some(needed.names.clone());
                }
            }
            for disk in needs.iter().flat_map(|it| &it.disks) {
                by_name.get(&disk.vm).inspect(|&&index| vms[index].disks.push(disk.clone()));
            }
            Occupancy::new(vms)
        })
    }

    /// The same, but the VMs that will go with no move count as leaving: those that are being
    /// destroyed, and the held copies that a destination is fetching from.
    fn with_departures<'a>(&self, name: &str, host: &'a HostRecord) -> Cow<'a, Occupancy> {
        let occupancy = self.occupancy(host);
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
        let may_have_any = occupancy.has_stuck() || !self.destroying.is_empty();
        if !(may_have_any && occupancy.vms().iter().any(is_leaving)) {
            return Cow::Borrowed(occupancy);
        }
        let mut vms = occupancy.vms().to_vec();
        vms.iter_mut().filter(|vm| is_leaving(vm)).for_each(|vm| vm.mobility = Mobility::Leaving);
        Cow::Owned(Occupancy::new(vms))
    }
}
