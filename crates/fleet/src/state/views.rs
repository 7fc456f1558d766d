//! What operators are shown.

use std::borrow::Cow;

use decant_api::agent::{Report, Watermark};
use decant_api::controller;
use decant_api::{Migration, MigrationId, Phase, Vm, VmState};

use super::moves::MoveRecord;
use super::{Error, Fleet, HostRecord, Intent};
use crate::planner::Service;

impl Fleet {
    /// Every host, by name.
    pub fn hosts(&self) -> Vec<controller::Host> {
        self.hosts.iter().map(|(name, host)| self.describe(name, host)).collect()
    }

    /// One host.
    pub fn host(&self, name: &str) -> Result<controller::Host, Error> {
        Ok(self.describe(name, self.known(name)?))
    }

    /// The host of a VM's authoritative copy.
    pub fn host_of(&self, vm: &str) -> Result<String, Error> {
        let best = self.copies_of(vm).max_by_key(|copy| rank(copy));
        best.map(|copy| copy.host.clone()).ok_or_else(|| Error::NoSuchVm(vm.into()))
    }

    /// The authoritative copy of every VM, sorted by name.
    pub fn vms(&self) -> Vec<Vm> {
        let annotate = |vm: Cow<Vm>| {
            let silent = !self.is_reachable(&vm.host) && vm.state != VmState::Failed;
            let doubt = silent
                .then(|| format!("host `{}` does not answer; this was its last word", vm.host));
            let reason = vm.reason.clone().or(doubt);
            Vm { reason, ..vm.into_owned() }
        };
        let mut vms: Vec<_> = self.best_copies(|_| true).into_iter().map(annotate).collect();
        // A VM that is ordered takes its name before any host reports it.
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

    /// Migrations under way and lately ended, oldest first.
    pub fn migrations(&self) -> Vec<Migration> {
        self.oldest_first(self.moves.all())
    }

    /// The migrations that a host's agent remembers, oldest first.
    pub fn host_migrations(&self, name: &str) -> Result<Vec<Migration>, Error> {
        Ok(self.oldest_first(self.known(name)?.listed.iter().filter_map(|&id| self.moves.get(id))))
    }

    fn oldest_first<'a>(&self, records: impl Iterator<Item = &'a MoveRecord>) -> Vec<Migration> {
        let mut all: Vec<_> = records.collect();
        all.sort_by_key(|record| {
            (record.attempt.timeline.is_empty(), started_us(record), record.number)
        });
        all.into_iter().map(|record| self.merged(record)).collect()
    }

    /// One migration.
    pub fn migration(&self, id: MigrationId) -> Result<Migration, Error> {
        self.moves.get(id).map(|record| self.merged(record)).ok_or(Error::NoSuchMigration(id))
    }

    /// Whether one host says that a migration has completed, and the other answers but has yet to
    /// report its final statistics.
    pub fn awaits_stats(&self, id: MigrationId) -> bool {
        let Some(MoveRecord {
            attempt, source: Some(source), destination: Some(destination), ..
        }) = self.moves.get(id)
        else {
            return false;
        };
        let lags = |view: &Migration, host| !view.phase.is_over() && self.is_reachable(host);
        source.phase == Phase::Completed && lags(destination, &attempt.destination)
            || destination.phase == Phase::Completed && lags(source, &attempt.source)
    }

    /// How many hosts a rollout has out of service.
    pub fn hosts_out(&self) -> usize {
        self.hosts.values().filter(|host| host.is_out()).count()
    }

    /// The intent, and the reports of the hosts that answer, as they will be if every move under
    /// way completes.
    pub fn at_rest(&self) -> (Intent, Vec<Report>) {
        let hosts = self.hosts.iter().map(|(name, host)| (name.clone(), host.intent.clone()));
        let intent =
            Intent { hosts: hosts.collect(), rollout: self.rollout.clone(), ..Intent::default() };
        let settle = |copy: &Vm| match copy.state {
            VmState::Leaving | VmState::Failed => None,
            VmState::Paused | VmState::Held => Some(copy.clone()),
            _ => Some(Vm { state: VmState::Running, ..copy.clone() }),
        };
        let reports = self.hosts.values().filter(|host| host.reachable).filter_map(|host| {
            let vms = host.copies().iter().filter_map(settle).collect();
            Some(Report { vms, watermark: Watermark::default(), ..host.report.clone()? })
        });
        (intent, reports.collect())
    }

    pub(super) fn describe(&self, name: &str, host: &HostRecord) -> controller::Host {
        controller::Host {
            name: name.into(),
            address: host.intent.address,
            rack: host.intent.rack.clone(),
            reachable: host.reachable,
            unreachable_reason: host.unreachable_reason.clone().filter(|_| !host.reachable),
            cordoned: host.service() != Service::Open,
            capacity_mib: host.capacity_mib(),
            used_mib: host.occupants().map(|(spec, _)| spec.memory_mib).sum(),
            vms: host.live_copies().count(),
            drain: (host.service() == Service::Draining).then(|| self.drain_progress(name, host)),
        }
    }
}

/// Of a VM's copies, the one with the highest rank is authoritative.
pub(super) fn rank(copy: &Vm) -> impl Ord + use<> {
    let liveliness = match copy.state {
        VmState::Running | VmState::Paused => 4,
        VmState::Postcopy => 3,
        VmState::Failed | VmState::Unknown => 2,
        VmState::Leaving | VmState::Held => 1,
        VmState::Starting | VmState::Incoming => 0,
    };
    (copy.state != VmState::Incoming, copy.epoch, liveliness)
}

/// When a move started. This is known only of moves that an earlier controller ordered.
fn started_us(record: &MoveRecord) -> Option<u64> {
    record.attempt.timeline.first().map(|mark| mark.at_us)
}
