//! The fleet in brief. Unlike the full views, this stays cheap with thousands of VMs and
//! migrations.

use std::cmp::Reverse;

use decant_api::controller::{Blocker, Drain};
use decant_api::overview::{Condition, HostSummary, MigrationSummary, Overview, VmSummary};
use decant_api::preparation::SeedStage;
use decant_api::rollout::{Member, Stage, Turn};
use decant_api::{Vm, VmState};

use crate::state::vms::names::runs_twice;
use crate::state::vms::rivals::Certainty;
use crate::state::{Fleet, HostRecord};

/// An overview has this many of the latest migrations, besides those under way.
const LATEST: u64 = 20;

impl Fleet {
    /// A summary of the whole fleet.
    pub fn overview(&self, now_ms: u64) -> Overview {
        let mut rollout = self.rollout().ok();
        for Member { turn, .. } in rollout.iter_mut().flat_map(|rollout| &mut rollout.hosts) {
            if !turn.stays_in_service && turn.fallbacks.is_empty() && turn.last_lines.is_empty() {
                *turn = Turn::default();
            }
        }
        let mut preparation = self.preparation().ok();
        if let Some(preparation) = &mut preparation {
            preparation.seeds.retain(|seed| seed.stage < SeedStage::Queued);
        }
        Overview {
            now_ms,
            preparation,
            hosts: self.host_summaries().collect(),
            unhealthy_vms: self.unhealthy_vms(),
            migrations: self.latest_migrations(),
            rollout,
            rebalance: self.rebalance().ok(),
        }
    }

    pub(super) fn host_summaries(&self) -> impl Iterator<Item = HostSummary> {
        self.hosts.iter().map(|(name, host)| self.summarise(name, host))
    }

    fn summarise(&self, name: &str, host: &HostRecord) -> HostSummary {
        let view = self.describe(name, host);
        let because = |reason| vec![Blocker { vm: None, reason }];
        let (condition, blockers) = match (self.stage(name, host), view.drain) {
            (Stage::Patching | Stage::Returning, _) => {
                let hindrance = host.hindrance(&self.backoff, self.now_ms);
                (Condition::Patching, hindrance.map_or(vec![], |it| because(it.into())))
            }
            (Stage::Failed { reason }, None)
                if view.cordoned && !host.intent.turn.stays_in_service =>
            {
                (Condition::Failed, because(reason))
            }
            _ if !view.reachable => {
                let unreachable_reason =
                    view.unreachable_reason.unwrap_or_else(|| "its agent does not answer".into());
                (Condition::Unreachable, because(unreachable_reason))
            }
            (_, Some(Drain::Blocked { blockers })) => (Condition::Blocked, blockers),
            (_, Some(Drain::Draining)) => (Condition::Draining, vec![]),
            (_, Some(Drain::Drained)) => (Condition::Drained, vec![]),
            (Stage::Waiting { blockers }, _) if !blockers.is_empty() && self.is_rolling() => {
                (Condition::Blocked, blockers)
            }
            _ if host.unlisted().is_some() => {
                (Condition::Blocked, because(host.unlisted().unwrap_or_default().into()))
            }
            _ if host.power.overdue.is_some() => {
                (Condition::Blocked, because(host.power.overdue.clone().unwrap_or_default()))
            }
            _ if view.cordoned => (Condition::Cordoned, vec![]),
            (Stage::Patched, _) if !self.is_kernel_unchanged(host) => (Condition::Patched, vec![]),
            _ => (Condition::InService, vec![]),
        };
        HostSummary {
            host: view.name,
            rack: view.rack,
            migration_address: view.migration_address,
            condition,
            kernel: view.kernel,
            compute_service: view.compute_service,
            blockers,
            vms: view.vms,
            arriving_vms: view.arriving_vms,
            used_mib: view.used_mib,
            capacity_mib: view.capacity_mib,
            shut_off: view.shut_off,
            to_restart: view.to_restart,
        }
    }

    pub(in crate::state) fn is_rolling(&self) -> bool {
        self.rollout.as_ref().is_some_and(|rollout| rollout.ended_ms.is_none())
    }

    pub(in crate::state) fn unhealthy_vms(&self) -> Vec<VmSummary> {
        let is_unhealthy = |vm: &&Vm| {
            // A domain that its owner has suspended is as they want it.
            vm.state == VmState::Paused && !vm.spec.is_paused()
                || matches!(vm.state, VmState::Held | VmState::Failed | VmState::Unknown)
        };
        let best = self.best_copies(self.suspect_names(HostRecord::has_long_been_silent));
        let is_double = |vm: &Vm| {
            runs_twice(&best, vm) && self.certainty_of_rivals(vm) != Certainty::AwaitsScan
        };
        let unhealthy =
            best.iter().map(AsRef::as_ref).filter(|vm| is_unhealthy(vm) || is_double(vm));
        unhealthy.map(summarise_vm).collect()
    }

    fn latest_migrations(&self) -> Vec<MigrationSummary> {
        let latest = self.moves.started_after(self.moves.count().saturating_sub(LATEST));
        let mut records: Vec<_> = latest.chain(self.moves.open()).collect();
        records.sort_by_key(|record| Reverse(record.number));
        records.dedup_by_key(|record| record.number);
        records.into_iter().map(|record| self.merged(record).into()).collect()
    }
}

pub(in crate::state) fn summarise_vm(vm: &Vm) -> VmSummary {
    let Vm { spec, host, state, reason, .. } = vm;
    VmSummary { vm: spec.name.clone(), host: host.clone(), state: *state, reason: reason.clone() }
}
