//! Agents and their links, as a fluid: a migration is a number of bytes, and the oldest gets the
//! link first.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use decant_api::agent::{Attempt, Report};
use decant_api::{Failure, FailureKind, Fate, Migration, Phase, Vm, VmState};

use crate::state::ordered;

/// What one move takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// The time before its first byte.
    pub setup_ms: u64,
    /// Bytes on the wire while the guest runs on the source.
    pub precopy_bytes: u64,
    /// Bytes on the wire after that.
    pub postcopy_bytes: u64,
}

struct Transfer {
    migration: Migration,
    left: Work,
}

pub(super) struct Hosts {
    reports: BTreeMap<String, Report>,
    unreachable: BTreeSet<String>,
    /// Hosts with something to report.
    changed: BTreeSet<String>,
    /// Oldest first.
    transfers: Vec<Transfer>,
    link_rate: u64,
}

impl Hosts {
    pub fn new(reports: Vec<Report>, link_rate: u64) -> Self {
        let reports: BTreeMap<_, _> = reports.into_iter().map(|it| (it.host.clone(), it)).collect();
        let changed = reports.keys().cloned().collect();
        Self { reports, unreachable: BTreeSet::new(), changed, transfers: Vec::new(), link_rate }
    }

    pub fn copies(&self) -> impl Iterator<Item = &Vm> {
        self.reports.values().flat_map(|report| &report.vms)
    }

    pub fn is_moving(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn start(&mut self, attempt: &Attempt, work: Work) {
        let Attempt { vm, epoch, destination, .. } = attempt.clone();
        let host = self.edit(&destination);
        host.vms.push(Vm {
            spec: vm,
            host: destination,
            epoch,
            state: VmState::Incoming,
            reason: None,
        });
        let used_mib: u64 = host.vms.iter().map(|vm| vm.spec.memory_mib).sum();
        assert!(used_mib <= host.capacity_mib, "the planner overfilled host `{}`", host.host);

        let migration = Migration { phase: Phase::Active, ..ordered(attempt) };
        self.publish(&migration, Some(VmState::Leaving), Some(VmState::Incoming));
        self.transfers.push(Transfer { migration, left: work });
    }

    pub fn pass(&mut self, ms: u64) {
        let mut transfers = std::mem::take(&mut self.transfers);
        let per_tick = self.link_rate.saturating_mul(ms) / 1000;
        let (mut sent, mut received) = (HashMap::new(), HashMap::new());
        for Transfer { migration, left } in &mut transfers {
            let Migration { source, destination, .. } = &*migration;
            if self.unreachable.contains(source) || self.unreachable.contains(destination) {
                continue;
            }
            let sent = sent.entry(source.clone()).or_insert(0);
            let received = received.entry(destination.clone()).or_insert(0);
            let sending_ms = ms - take(&mut left.setup_ms, ms);
            let allowed = (per_tick - (*sent).max(*received)).min(per_tick / ms * sending_ms);
            let precopy = take(&mut left.precopy_bytes, allowed);
            let bytes = precopy + take(&mut left.postcopy_bytes, allowed - precopy);
            (*sent, *received) = (*sent + bytes, *received + bytes);

            if *left == Work::default() {
                migration.phase = Phase::Completed;
                self.publish(migration, None, Some(VmState::Running));
            } else if left.precopy_bytes == 0 && migration.phase == Phase::Active {
                migration.phase = Phase::PostcopyActive;
                self.publish(migration, Some(VmState::Leaving), Some(VmState::Arriving));
            }
        }
        transfers.retain(|transfer| !transfer.migration.phase.is_over());
        self.transfers = transfers;
    }

    pub fn break_precopies(&mut self, host: &str) {
        let doomed = |Transfer { migration: it, .. }: &mut Transfer| {
            it.phase == Phase::Active && (it.source == host || it.destination == host)
        };
        for Transfer { migration, .. } in self.transfers.extract_if(.., doomed).collect::<Vec<_>>()
        {
            let message = format!("host `{host}` fell silent");
            let failure =
                Some(Failure { kind: FailureKind::PeerLost, fate: Fate::Stayed, message });
            let failed = Migration { phase: Phase::Failed, failure, ..migration };
            self.publish(&failed, Some(VmState::Running), None);
        }
    }

    pub fn set_reachable(&mut self, host: &str, reachable: bool) {
        if reachable {
            self.unreachable.remove(host);
            self.changed.insert(host.into());
        } else {
            self.unreachable.insert(host.into());
        }
    }

    pub fn wipe(&mut self, host: &str) {
        let report = self.edit(host);
        report.boot.push('+');
        report.migrations.clear();
        report.vms.clear();
    }

    /// What has changed on the hosts that can be heard. Each tells of a migration's end once.
    pub fn take_reports(&mut self) -> Vec<Report> {
        let heard = &std::mem::take(&mut self.changed) - &self.unreachable;
        let mut take = |host: &String| {
            let report = self.reports.get_mut(host).expect("the host is modelled");
            let sent = report.clone();
            report.migrations.retain(|migration| !migration.phase.is_over());
            sent
        };
        heard.iter().map(&mut take).collect()
    }

    /// Shows a migration's phase on both hosts, with what becomes of each one's copy.
    fn publish(
        &mut self,
        migration: &Migration,
        source: Option<VmState>,
        destination: Option<VmState>,
    ) {
        for (host, state) in [(&migration.source, source), (&migration.destination, destination)] {
            let report = self.edit(host);
            report.migrations.retain(|other| other.id != migration.id);
            report.migrations.push(migration.clone());
            report.vms.retain_mut(|vm| {
                if vm.spec.name == migration.vm {
                    let Some(state) = state else { return false };
                    (vm.state, vm.epoch) = (state, migration.epoch);
                }
                true
            });
        }
    }

    fn edit(&mut self, host: &str) -> &mut Report {
        self.changed.insert(host.into());
        self.reports.get_mut(host).expect("the host is modelled")
    }
}

/// Takes up to `most` from `amount`, and says how much that was.
fn take(amount: &mut u64, most: u64) -> u64 {
    let taken = most.min(*amount);
    *amount -= taken;
    taken
}
