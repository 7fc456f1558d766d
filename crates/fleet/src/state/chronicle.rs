//! Turns a series of looks at a [`Fleet`] into news, and into a plot of each migration.
//!
//! It only reads, so no decision depends on it, and the fleet need not remember to tell it
//! anything.

use std::collections::{BTreeMap, HashMap, VecDeque};

use decant_api::events::News;
use decant_api::overview::{Condition, Sample, VmSummary};
use decant_api::rollout::State;
use decant_api::{Migration, MigrationId, Phase};

use super::Fleet;
use super::moves::Move;
use super::overview::summarise_vm;

/// How many ended migrations keep their plots.
const PLOTS: usize = 1000;
/// At this many samples, a plot is thinned out by half.
const MAX_SAMPLES: usize = 400;

/// What has been told so far.
#[derive(Debug, Default)]
pub struct Chronicle {
    hosts: HashMap<String, Condition>,
    troubled_vms: Vec<VmSummary>,
    rollout: Option<State>,
    /// How many migrations the fleet had heard of.
    migrations: u64,
    followed: BTreeMap<MigrationId, Story>,
    ended: VecDeque<(MigrationId, Plot)>,
}

#[derive(Debug, Default)]
struct Story {
    told: Option<Phase>,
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

impl Chronicle {
    /// What has changed since the last look.
    pub fn look(&mut self, fleet: &Fleet) -> Vec<News> {
        let mut news = Vec::new();
        if fleet.has_caught_up() {
            self.look_at_migrations(fleet, &mut news);
            self.look_at_vms(fleet, &mut news);
            self.look_at_hosts(fleet, &mut news);
            let state = fleet.rollout().ok().map(|rollout| rollout.state);
            if state != self.rollout {
                news.extend(state.clone().map(News::Rollout));
                self.rollout = state;
            }
        }
        news
    }

    /// The plot of a migration. It is empty unless the migration was seen under way.
    pub fn samples(&self, id: MigrationId) -> &[Sample] {
        let ended = || self.ended.iter().find(|(other, _)| *other == id).map(|(_, plot)| plot);
        let plot = self.followed.get(&id).map(|story| &story.plot).or_else(ended);
        plot.map_or(&[], |plot| &plot.samples)
    }

    fn look_at_hosts(&mut self, fleet: &Fleet, news: &mut Vec<News>) {
        let before = std::mem::take(&mut self.hosts);
        for host in fleet.host_summaries() {
            self.hosts.insert(host.host.clone(), host.condition);
            if host.condition != *before.get(&host.host).unwrap_or(&Condition::InService) {
                news.push(News::Host(host));
            }
        }
    }

    fn look_at_vms(&mut self, fleet: &Fleet, news: &mut Vec<News>) {
        let before = std::mem::replace(&mut self.troubled_vms, fleet.troubled_vms());
        let now = &self.troubled_vms;
        if before == *now {
            return;
        }
        news.extend(now.iter().filter(|vm| !before.contains(vm)).cloned().map(News::Vm));
        let lists = |list: &[VmSummary], name: &str| list.iter().any(|it| it.vm == name);
        let recovered = fleet.best_copies(|name| lists(&before, name) && !lists(now, name));
        news.extend(recovered.iter().map(|vm| News::Vm(summarise_vm(vm))));
    }

    fn look_at_migrations(&mut self, fleet: &Fleet, news: &mut Vec<News>) {
        let known = std::mem::replace(&mut self.migrations, fleet.moves.count());
        if known < self.migrations {
            let new = fleet.moves.witnessed_after(known);
            self.followed.extend(new.map(|record| (record.attempt.id, Story::default())));
        }
        let finished = self.followed.extract_if(.., |&id, story| {
            fleet.moves.get(id).is_none_or(|record| story.follow(fleet, record, news))
        });
        for (id, story) in finished {
            self.ended.push_front((id, story.plot));
        }
        self.ended.truncate(PLOTS);
    }
}

impl Story {
    /// Says whether the story is over.
    fn follow(&mut self, fleet: &Fleet, record: &Move, news: &mut Vec<News>) -> bool {
        let phase = record.outcome(|host| fleet.answers(host)).0;
        if self.told.is_none_or(|told| told != phase && !told.is_over()) {
            self.told = Some(phase);
            news.push(News::Migration(fleet.merged(record).into()));
        }
        let host = fleet.hosts.get(&record.attempt.source).filter(|host| host.reachable);
        let latest = record.source.as_ref().zip(host.and_then(|host| host.report.as_ref()));
        if let Some((view, report)) = latest {
            self.plot.add(report.stamp.clock_us, view);
        }
        // The destination may report the end first, and the plot's last point is the source's.
        self.told.is_some_and(Phase::is_over) && latest.is_none_or(|(view, _)| view.phase.is_over())
    }
}

impl Plot {
    fn add(&mut self, clock_us: u64, Migration { phase, figures, .. }: &Migration) {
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
            remaining_bytes: figures.remaining_bytes,
            sent_bytes: figures.sent_bytes,
            dirty_rate: figures.dirty_rate,
        });
    }
}
