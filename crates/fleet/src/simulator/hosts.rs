//! A fluid model of agents and their links: a migration is a number of bytes. Migrations whose path
//! is on trial get the link first, then those bound for a slower link than their source's, then the
//! oldest.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use decant_api::agent::{Attempt, Report};
use decant_api::{Failure, FailureKind, Migration, MigrationId, Phase, Vm, VmOutcome, VmState};

use crate::state::ordered;

/// A source reports its moves' progress this often.
const REPORT_INTERVAL_MS: u64 = 100;
/// A source has measured a path once it has kept it full for this long.
const MEASURING_MS: u64 = 100;

/// The time and bytes that one move takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// The time before the move's first byte.
    pub setup_ms: u64,
    /// Bytes on the wire while the guest runs on the source.
    pub precopy_bytes: u64,
    /// Bytes on the wire after the switchover.
    pub postcopy_bytes: u64,
}

struct Transfer {
    migration: Migration,
    left: Work,
    /// For how long the move has been limited only by its path.
    measured_ms: u64,
    /// The time since the move's first byte.
    sending_ms: u64,
}

pub(super) struct Hosts {
    reports: BTreeMap<String, Report>,
    unreachable: BTreeSet<String>,
    /// Hosts with something to report.
    changed: BTreeSet<String>,
    /// The moves under way, oldest first.
    transfers: Vec<Transfer>,
    /// Most hosts' link rate, in bytes a second. The next field has the exceptions.
    link_rate: u64,
    link_rates: HashMap<String, u64>,
    /// The sources and destinations of the paths that have had their trial.
    judged: HashSet<(String, String)>,
    unreported_ms: u64,
}

impl Hosts {
    pub fn new(reports: Vec<Report>, link_rate: u64) -> Self {
        let reports: BTreeMap<_, _> = reports.into_iter().map(|it| (it.host.clone(), it)).collect();
        let changed = reports.keys().cloned().collect();
        let (unreachable, transfers, link_rates, judged) = Default::default();
        Self {
            reports,
            unreachable,
            changed,
            transfers,
            link_rate,
            link_rates,
            judged,
            unreported_ms: 0,
        }
    }

    pub fn set_link_rate(&mut self, host: &str, rate: u64) {
        self.link_rates.insert(host.into(), rate);
    }

    fn link_rate(&self, host: &str) -> u64 {
        self.link_rates.get(host).copied().unwrap_or(self.link_rate)
    }

    pub fn path_rate(&self, source: &str, destination: &str) -> u64 {
        self.link_rate(source).min(self.link_rate(destination))
    }

    pub fn copies(&self) -> impl Iterator<Item = &Vm> {
        self.reports.values().flat_map(|report| &report.vms)
    }

    pub fn is_moving(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn start(&mut self, attempt: &Attempt, work: Work) {
        let Attempt { vm, epoch, destination, .. } = attempt.clone();
        let stats = self.reports[&attempt.source].memory_stats.get(&vm.name).copied();
        let host = self.edit(&destination);
        host.memory_stats.extend(stats.map(|stats| (vm.name.clone(), stats)));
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
        self.transfers.push(Transfer { migration, left: work, measured_ms: 0, sending_ms: 0 });
    }

    pub fn pass(&mut self, ms: u64) {
        let mut transfers = std::mem::take(&mut self.transfers);
        let mut queue: Vec<_> = transfers.iter_mut().collect();
        queue.sort_by_cached_key(|Transfer { migration: it, .. }| {
            let is_judged = self.judged.contains(&(it.source.clone(), it.destination.clone()));
            (is_judged, is_judged && self.link_rate(&it.destination) >= self.link_rate(&it.source))
        });
        self.unreported_ms += ms;
        let is_report_due = self.unreported_ms >= REPORT_INTERVAL_MS;
        self.unreported_ms %= REPORT_INTERVAL_MS;

        let (mut sent, mut received, mut busy) = (HashMap::new(), HashMap::new(), HashSet::new());
        for Transfer { migration, left, measured_ms, sending_ms } in queue {
            let (source, destination) = (migration.source.clone(), migration.destination.clone());
            if self.unreachable.contains(&source) || self.unreachable.contains(&destination) {
                continue;
            }
            let per_tick = |host| self.link_rate(host).saturating_mul(ms) / 1000;
            let (most_sent, most_received) = (per_tick(&source), per_tick(&destination));
            let sent = sent.entry(source.clone()).or_insert(0);
            let received = received.entry(destination.clone()).or_insert(0);
            let ready_ms = ms - take(&mut left.setup_ms, ms);
            let path_allows =
                (most_received - *received).min(most_sent.min(most_received) / ms * ready_ms);
            let allowed = path_allows.min(most_sent - *sent);
            let precopy = take(&mut left.precopy_bytes, allowed);
            let bytes = precopy + take(&mut left.postcopy_bytes, allowed - precopy);
            (*sent, *received) = (*sent + bytes, *received + bytes);

            let stats = &mut migration.stats;
            stats.sent_bytes += bytes;
            stats.remaining_bytes = left.precopy_bytes + left.postcopy_bytes;
            *sending_ms += if stats.sent_bytes > 0 { ms } else { 0 };
            stats.transfer_rate = stats.sent_bytes / ms.max(*sending_ms) * 1000;
            let is_first_on_path = bytes > 0 && busy.insert((source.clone(), destination.clone()));
            if is_first_on_path && ready_ms == ms && bytes == path_allows {
                *measured_ms += ms;
                if *measured_ms >= MEASURING_MS {
                    stats.path_rate = bytes.saturating_mul(1000) / ms;
                    self.judged.insert((source, destination));
                }
            }

            if *left == Work::default() {
                migration.phase = Phase::Completed;
                self.publish(migration, None, Some(VmState::Running));
            } else if left.precopy_bytes == 0 && migration.phase == Phase::Active {
                migration.phase = Phase::PostcopyActive;
                self.publish(migration, Some(VmState::Leaving), Some(VmState::Postcopy));
            } else if is_report_due {
                self.list(&migration.source, migration);
            }
        }
        transfers.retain(|transfer| !transfer.migration.phase.is_over());
        self.transfers = transfers;
    }

    pub fn break_precopies(&mut self, host: &str) {
        let cause = (Phase::Failed, FailureKind::PeerLost, format!("host `{host}` fell silent"));
        self.end_precopies(|it| it.source == host || it.destination == host, cause);
    }

    pub fn cancel(&mut self, id: MigrationId) {
        let cause = (Phase::Cancelled, FailureKind::Cancelled, "it was cancelled".into());
        self.end_precopies(|it| it.id == id, cause);
    }

    fn end_precopies(
        &mut self,
        is_meant: impl Fn(&Migration) -> bool,
        (phase, kind, message): (Phase, FailureKind, String),
    ) {
        let doomed =
            |it: &mut Transfer| it.migration.phase == Phase::Active && is_meant(&it.migration);
        for Transfer { migration, .. } in self.transfers.extract_if(.., doomed).collect::<Vec<_>>()
        {
            let failure =
                Some(Failure { kind, vm_outcome: VmOutcome::Stayed, message: message.clone() });
            self.publish(&Migration { phase, failure, ..migration }, Some(VmState::Running), None);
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
        report.boot_id.insert(0, '+');
        report.migrations.clear();
        report.vms.clear();
        report.memory_stats.clear();
    }

    /// The reports of the reachable hosts that have changed. Each reports a migration's end once.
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
            self.list(host, migration);
            self.edit(host).vms.retain_mut(|vm| {
                if vm.spec.name == migration.vm {
                    let Some(state) = state else { return false };
                    (vm.state, vm.epoch) = (state, migration.epoch);
                }
                true
            });
        }
    }

    fn list(&mut self, host: &str, migration: &Migration) {
        let listed = &mut self.edit(host).migrations;
        listed.retain(|other| other.id != migration.id);
        listed.push(migration.clone());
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
