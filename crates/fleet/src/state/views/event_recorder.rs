//! Polls a [`Fleet`] and diffs its state, to make events and a time series for each migration.
//!
//! The recorder only reads, so no decision depends on it, and the fleet need not remember to tell it
//! anything.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use decant_api::events::EventKind;
use decant_api::overview::{Condition, Sample, VmSummary};
use decant_api::rollout::State;
use decant_api::{Migration, MigrationId, Phase};

use super::overview::summarise_vm;
use crate::state::Fleet;
use crate::state::moves::ends::end_of;
use crate::state::moves::record::MoveRecord;

/// How many ended migrations keep their plots.
const PLOTS: usize = 1000;
/// At this many samples, a plot is thinned out by half.
const MAX_SAMPLES: usize = 400;

/// The state as of the last poll.
#[derive(Debug, Default)]
pub struct EventRecorder {
    hosts: HashMap<String, Condition>,
    unhealthy_vms: Vec<VmSummary>,
    rollout: Option<State>,
    /// How many migrations the fleet had heard of.
    migrations: u64,
    /// The ends that have been given out, and that the fleet still has as untold.
    ends: HashSet<(MigrationId, bool)>,
    followed: BTreeMap<MigrationId, TrackedMigration>,
    ended: VecDeque<(MigrationId, Plot)>,
}

#[derive(Debug, Default)]
struct TrackedMigration {
    published: Option<Phase>,
    plot: Plot,
}

#[derive(Debug, Default)]
struct Plot {
    /// The source's clock at the first sample.
    origin_us: Option<u64>,
    /// The least time between samples of one phase. It grows with the migration.
    gap_ms: u64,
    samples: Vec<Sample>,
}

impl EventRecorder {
    /// The events since the last poll. Pass them to [`Fleet::tell`].
    pub fn poll(&mut self, fleet: &Fleet) -> Vec<EventKind> {
        let mut events = Vec::new();
        if fleet.has_caught_up() {
            self.diff_migrations(fleet, &mut events);
            self.diff_vms(fleet, &mut events);
            self.diff_hosts(fleet, &mut events);
            let state = fleet.rollout().ok().map(|rollout| rollout.state);
            if state != self.rollout {
                events.extend(state.clone().map(EventKind::Rollout));
                self.rollout = state;
            }
        }
        events
    }

    /// The plot of a migration. It is empty unless the migration was seen under way.
    pub fn samples(&self, id: MigrationId) -> &[Sample] {
        let ended = || self.ended.iter().find(|(other, _)| *other == id).map(|(_, plot)| plot);
        let plot = self.followed.get(&id).map(|tracked| &tracked.plot).or_else(ended);
        plot.map_or(&[], |plot| &plot.samples)
    }

    fn diff_hosts(&mut self, fleet: &Fleet, events: &mut Vec<EventKind>) {
        let before = std::mem::replace(&mut self.hosts, HashMap::with_capacity(fleet.hosts.len()));
        for (host, record) in fleet.host_summaries().zip(fleet.hosts.values()) {
            // A host that has just been added has yet to be dialled.
            if !record.reachable && record.unreachable_reason.is_none() {
                continue;
            }
            self.hosts.insert(host.host.clone(), host.condition);
            if host.condition != *before.get(&host.host).unwrap_or(&Condition::InService) {
                events.push(EventKind::Host(host));
            }
        }
    }

    fn diff_vms(&mut self, fleet: &Fleet, events: &mut Vec<EventKind>) {
        let before = std::mem::replace(&mut self.unhealthy_vms, fleet.unhealthy_vms());
        let now = &self.unhealthy_vms;
        if before == *now {
            return;
        }
        let is_new = |vm: &&VmSummary| !namesakes(&before, &vm.vm).contains(vm);
        events.extend(now.iter().filter(is_new).cloned().map(EventKind::Vm));
        let names = before.iter().map(|it| &*it.vm).filter(|it| namesakes(now, it).is_empty());
        let recovered = fleet.best_copies(BTreeSet::from_iter(names));
        events.extend(recovered.iter().map(|vm| EventKind::Vm(summarise_vm(vm))));
    }

    fn diff_migrations(&mut self, fleet: &Fleet, events: &mut Vec<EventKind>) {
        let known = std::mem::replace(&mut self.migrations, fleet.moves.count());
        if known < self.migrations {
            let new = fleet.moves.started_after(known);
            self.followed
                .extend(new.map(|record| (record.attempt.id, TrackedMigration::default())));
        }
        let finished = self.followed.extract_if(.., |&id, tracked| {
            fleet.moves.get(id).is_none_or(|record| tracked.follow(fleet, record, events))
        });
        for (id, tracked) in finished {
            self.ended.push_front((id, tracked.plot));
        }
        self.ended.truncate(PLOTS);

        let given = std::mem::take(&mut self.ends);
        for end in fleet.untold_ends() {
            self.ends.insert(end_of(&end));
            if !given.contains(&end_of(&end)) {
                events.push(EventKind::Migration(end));
            }
        }
    }
}

/// The VMs of one name in a `list` that is sorted by name.
fn namesakes<'a>(list: &'a [VmSummary], name: &str) -> &'a [VmSummary] {
    let rest = &list[list.partition_point(|it| *it.vm < *name)..];
    &rest[..rest.partition_point(|it| it.vm == name)]
}

impl TrackedMigration {
    /// Adds an event for a new phase short of the end, and a sample. Returns whether the migration is over.
    fn follow(&mut self, fleet: &Fleet, record: &MoveRecord, events: &mut Vec<EventKind>) -> bool {
        let phase = record.outcome(|host| fleet.is_reachable(host)).0;
        if self.published.is_none_or(|published| published != phase && !published.is_over()) {
            self.published = Some(phase);
            if !phase.is_over() {
                events.push(EventKind::Migration(fleet.merged(record).into()));
            }
        }
        let host = fleet.hosts.get(&record.attempt.source).filter(|host| host.reachable);
        let latest = record.source.as_ref().zip(host.and_then(|host| host.report.as_ref()));
        if let Some((view, report)) = latest {
            self.plot.add(report.watermark.clock_us, view);
        }
        // The destination may report the end first, and the plot's last point is the source's.
        self.published.is_some_and(Phase::is_over)
            && latest.is_none_or(|(view, _)| view.phase.is_over())
    }
}

impl Plot {
    fn add(&mut self, clock_us: u64, Migration { phase, stats, .. }: &Migration) {
        // A clock that has gone back is that of a rebooted host.
        let Some(at_us) = clock_us.checked_sub(*self.origin_us.get_or_insert(clock_us)) else {
            return;
        };
        let at_ms = at_us / 1000;
        let is_due = |last: &Sample| match last.phase == *phase {
            true => at_ms > last.at_ms + self.gap_ms,
            false => at_ms >= last.at_ms,
        };
        if !self.samples.last().is_none_or(is_due) {
            return;
        }
        if self.samples.len() >= MAX_SAMPLES {
            self.gap_ms = 2 * at_ms / MAX_SAMPLES as u64;
            self.samples = self.samples.iter().copied().step_by(2).collect();
        }
        self.samples.push(Sample {
            at_ms,
            phase: *phase,
            remaining_bytes: stats.remaining_bytes,
            sent_bytes: stats.sent_bytes,
            dirty_rate: stats.dirty_rate,
        });
    }
}
