//! What operators are shown.

use decant_api::agent::{Report, Watermark};
use decant_api::controller;
use decant_api::lists::MigrationQuery;
use decant_api::{Migration, MigrationId, Phase, Vm, VmState};

use crate::planner::Service;
use crate::state::intent::final_phase;
use crate::state::jobs::rollout::returns::Wait;
use crate::state::moves::record::MoveRecord;
use crate::state::vms::names::is_alive;
use crate::state::{Error, Fleet, HostRecord, Intent};

/// How many of the moves that rest on one host's word are listed with all their details.
const DOUBTFUL_IN_FULL: usize = 128;
/// How many ended moves are listed. A big fleet's agents remember more than a client would read.
const MAX_ENDED: usize = 10_000;

impl Fleet {
    /// Every host, by name.
    pub fn hosts(&self) -> Vec<controller::Host> {
        self.hosts.iter().map(|(name, host)| self.describe(name, host)).collect()
    }

    /// How many hosts are known.
    pub fn host_count(&self) -> usize {
        self.hosts.len()
    }

    /// One host.
    pub fn host(&self, name: &str) -> Result<controller::Host, Error> {
        Ok(self.describe(name, self.known(name)?))
    }

    /// A VM's name, and the host of its authoritative copy.
    pub fn host_of(&self, vm: &str) -> Result<(String, String), Error> {
        let (target, _) = self.select(vm, is_alive)?;
        let best = self.copies_in(&target).max_by_key(|copy| rank(copy));
        let best = best.ok_or_else(|| Error::NoSuchVm(vm.into()))?;
        Ok((best.spec.name.clone(), best.host.clone()))
    }

    /// Migrations under way and lately ended, oldest first.
    pub fn migrations(&self) -> Vec<Migration> {
        self.migrations_where(&MigrationQuery::default())
    }

    /// Those of them that pass a query's filters.
    pub fn migrations_where(&self, query: &MigrationQuery) -> Vec<Migration> {
        let reported = self.moves.all().filter_map(|record| {
            let Migration { id, vm, source, destination, .. } = &record.attempt;
            let phase = record.outcome(|host| self.is_reachable(host)).0;
            let age = record.begun;
            query.matches(vm, [source, destination], phase).then_some((age, *id, phase))
        });
        let inherited = self.moves.inherited().iter().filter_map(|(&id, outcome)| {
            let (summary, phase) =
                (outcome.summary.as_ref(), final_phase(outcome.failure.as_ref()));
            // An earlier release stored no time for a move that did not start, except in its event.
            let by_a_clock = || summary?.started_us.or(self.told_ends.cursor_of(id, true));
            let age = outcome.age.begun.or_else(by_a_clock).unwrap_or(0);
            query
                .matches(summary.map_or("", |it| &it.vm), outcome.hosts.each_ref(), phase)
                .then_some((age, id, phase))
        });
        let mut all: Vec<_> = reported.chain(inherited).collect();
        all.sort_unstable_by_key(|&(age, id, _)| (age, id));
        let mut excess = all.iter().filter(|it| it.2.is_over()).count().saturating_sub(MAX_ENDED);
        all.retain(|(_, _, phase)| {
            let is_dropped = excess > 0 && phase.is_over();
            excess -= usize::from(is_dropped);
            !is_dropped
        });
        let mut all = Vec::from_iter(all.iter().filter_map(|it| self.migration(it.1).ok()));
        // Anybody can invent moves. Only the latest are listed in full, so that the list stays within
        // what a client reads.
        let is_doubtful =
            |it: &&mut Migration| self.moves.get(it.id).is_some_and(|it| !it.is_confirmed());
        all.iter_mut().rev().filter(is_doubtful).skip(DOUBTFUL_IN_FULL).for_each(abridge);
        all
    }

    /// The migrations that a host's agent remembers, oldest first.
    pub fn host_migrations(&self, name: &str) -> Result<Vec<Migration>, Error> {
        Ok(self.oldest_first(self.known(name)?.listed.iter().filter_map(|&id| self.moves.get(id))))
    }

    fn oldest_first<'a>(&self, records: impl Iterator<Item = &'a MoveRecord>) -> Vec<Migration> {
        let mut all: Vec<_> = records.collect();
        all.sort_by_key(|record| record.begun);
        all.into_iter().map(|record| self.merged(record)).collect()
    }

    /// One migration.
    pub fn migration(&self, id: MigrationId) -> Result<Migration, Error> {
        let inherited = || Some(self.moves.inherited().get(&id)?.show(id));
        let reported = self.moves.get(id).map(|record| self.merged(record));
        reported.or_else(inherited).ok_or(Error::NoSuchMigration(id))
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
        let mut intent = Intent {
            hosts: hosts.collect(),
            rollout: self.rollout.clone(),
            preparation: self.preparation.clone(),
            rules: (*self.rules).clone(),
            ..Intent::default()
        };
        let settle = |copy: &Vm| match copy.state {
            VmState::Leaving | VmState::Failed => None,
            VmState::Paused | VmState::Held => Some(copy.clone()),
            _ => Some(Vm { state: VmState::Running, ..copy.clone() }),
        };
        let reports = self.hosts.values().filter(|host| host.reachable).filter_map(|host| {
            let vms = host.copies().iter().filter_map(settle).collect();
            Some(Report {
                vms,
                watermark: Watermark::default(),
                refuses_starts: None,
                was_drained: None,
                shut_down: None,
                steps: host.report.as_ref()?.steps.as_ref().map(|_| Default::default()),
                ..host.report.clone()?
            })
        });
        let mut reports = Vec::from_iter(reports);
        self.model_nova(&mut intent, &mut reports);
        (intent, reports)
    }

    /// How many VMs a host has, and their MiB.
    pub(in crate::state) fn load_of(&self, name: &str, host: &HostRecord) -> (usize, u64) {
        // Only the registry knows the VMs of a host that this leader has not heard.
        let registered = host.last_boot_id().is_none().then(|| self.index.live_entries.get(name));
        registered.flatten().copied().unwrap_or((host.live.0, host.used_mib()))
    }

    pub(in crate::state) fn describe(&self, name: &str, host: &HostRecord) -> controller::Host {
        let (vms, used_mib) = self.load_of(name, host);
        let stored_capacity =
            host.report.is_none().then(|| host.intent.capacity_mib.unwrap_or(used_mib));
        let is_shutdown_scheduled = host.report.as_ref().is_some_and(|it| it.is_shutdown_scheduled);
        controller::Host {
            name: name.into(),
            address: host.intent.address,
            migration_address: host.intent.migration_address,
            rack: host.intent.rack.clone(),
            labels: host.intent.labels.clone(),
            qemu_version: host
                .report
                .as_ref()
                .and_then(|it| it.qemu_version)
                .map(|it| it.map(|part| part.to_string()).join(".")),
            consolidating: host.intent.is_consolidating,
            emptied_by: host
                .intent
                .consolidation
                .as_ref()
                .filter(|it| it.is_emptied)
                .map(|it| it.id),
            reachable: host.reachable,
            version: host.report.as_ref().and_then(|report| report.version.clone()),
            kernel: host.kernel().map(String::from),
            unreachable_reason: host.unreachable_reason.clone().filter(|_| !host.reachable),
            cordoned: host.service() != Service::Open,
            cloud: host.report.as_ref().and_then(|report| report.cloud.clone()),
            compute_service: host.compute.as_ref().map(|it| it.view()),
            capacity_mib: stored_capacity.unwrap_or(host.capacity_mib()),
            claimed_mib: Some(host.claimed_mib()).filter(|&mib| mib > host.capacity_mib()),
            used_mib,
            vms,
            arriving_vms: host.arriving_vms(),
            shut_off: host
                .shut_off()
                .take_while(|_| host.has_drain() || host.is_patching())
                .cloned()
                .collect(),
            to_restart: host.unstarted().map(|(_, name)| name.clone()).collect(),
            drain: host.has_drain().then(|| self.drain_progress(name, host)),
            drain_id: self.drain_id(host),
            may_reboot: host
                .may_reboot()
                .map(|it| it.to_string())
                .or(is_shutdown_scheduled.then(|| Wait::Shutdown.to_string())),
            needs_confirm: self.is_witness(name),
        }
    }
}

impl HostRecord {
    /// See [`controller::Host::arriving_vms`].
    pub(in crate::state) fn arriving_vms(&self) -> usize {
        let is_arriving = |vm: &&Vm| matches!(vm.state, VmState::Incoming | VmState::Postcopy);
        if self.is_in_motion() { self.copies().iter().filter(is_arriving).count() } else { 0 }
    }
}

/// Of a VM's copies, the one with the highest rank is authoritative.
pub(in crate::state) fn rank(copy: &Vm) -> impl Ord + use<> {
    let liveliness = match copy.state {
        VmState::Running | VmState::Paused => 4,
        VmState::Postcopy => 3,
        VmState::Failed | VmState::Unknown => 2,
        VmState::Leaving | VmState::Held => 1,
        VmState::Starting | VmState::Incoming => 0,
    };
    (copy.state != VmState::Incoming, copy.epoch, liveliness)
}

/// Drops the details of a move that can be long.
fn abridge(Migration { stream_addresses, resume_error, stats, .. }: &mut Migration) {
    (*stream_addresses, *resume_error) = Default::default();
    (stats.rounds, stats.switchover_reason, stats.throttle_refusal) = Default::default();
}
