//! The [report](decant_api::report). Only its hosts are read under the fleet's lock.

use std::ops::Range;

use decant_api::report::{MoveTotals, NightReport, PastMove, ReportQuery, ReportedHost};
use decant_api::rollout::{Member, Skipped, Stage};
use decant_api::{MigrationEngine, Phase, VmOutcome, word};
use rustc_hash::FxHashSet;

use super::history::History;
use super::rollout_view::describe;
use super::{Error, Fleet, RolloutIntent, ToldEnd};

/// The moves that had ended at one moment, and which of them are wanted.
#[derive(Debug)]
pub struct MoveSnapshot {
    history: History,
    query: ReportQuery,
    since_ms: Option<u64>,
    until_ms: Option<u64>,
}

/// The moves of a report, in the order of their ends.
#[derive(Debug)]
pub struct MoveList {
    history: History,
    places: Vec<usize>,
}

impl Fleet {
    /// A report, but for its totals; and the moves from which to make those.
    pub fn report(&self, query: &ReportQuery) -> Result<(NightReport, MoveSnapshot), Error> {
        let moves = self.move_snapshot(query)?;
        let MoveSnapshot { since_ms, until_ms, .. } = moves;
        let is_in_period = |it: &&RolloutIntent| {
            it.ended_ms.is_none() || it.ended_ms >= since_ms || since_ms == Some(it.started_ms)
        };
        let rollout = self.rollout.as_ref().filter(is_in_period);
        let report = NightReport {
            since_ms,
            until_ms,
            dropped_until_ms: moves.history.dropped_until_ms(since_ms.unwrap_or(0)),
            rollout: rollout.map(|it| it.state.clone()),
            time_zone: rollout.and_then(|it| Some(it.policy.schedule.as_ref()?.time_zone.clone())),
            totals: MoveTotals::default(),
            hosts: match rollout.is_some() && query.vm.is_none() {
                true => self.reported_hosts(query.host.as_ref())?,
                false => Vec::new(),
            },
        };
        Ok((report, moves))
    }

    /// A snapshot of a report's moves. It costs next to nothing.
    pub fn move_snapshot(&self, query: &ReportQuery) -> Result<MoveSnapshot, Error> {
        let since_ms = self.start_of_period(query.host.as_deref(), query.last_ms)?;
        let rollout = self.rollout.as_ref().filter(|it| Some(it.started_ms) == since_ms);
        let until_ms = rollout.filter(|_| query.last_ms.is_none()).and_then(|it| it.ended_ms);
        let history = self.told_ends.history.clone();
        Ok(MoveSnapshot { history, query: query.clone(), since_ms, until_ms })
    }

    /// The time `ago_ms` before now. Without that, when the latest rollout began, or the latest drain
    /// of `host` if that is later.
    pub(super) fn start_of_period(
        &self,
        host: Option<&str>,
        ago_ms: Option<u64>,
    ) -> Result<Option<u64>, Error> {
        let host = host.map(|name| self.known(name)).transpose()?;
        let default = self.rollout_started_ms().max(host.and_then(|it| it.intent.drain_started_ms));
        Ok(ago_ms.map(|ms| self.time_of_day_ms().saturating_sub(ms)).or(default))
    }

    fn reported_hosts(&self, only: Option<&String>) -> Result<Vec<ReportedHost>, Error> {
        let rollout = self.rollout()?;
        let members = rollout.hosts.into_iter().map(|Member { name, stage, waits_for, .. }| {
            let reason = match &stage {
                Stage::Failed { reason } => Some(reason.clone()),
                Stage::Waiting { blockers } => blockers.first().map(describe),
                _ => None,
            };
            (name, Some(stage), reason.or(waits_for))
        });
        let skipped = rollout
            .skipped
            .into_iter()
            .map(|Skipped { name, blocked_by }| (name, None, blocked_by));
        let wanted = members.chain(skipped).filter(|it| only.is_none_or(|name| *name == it.0));
        let mut hosts = Vec::from_iter(wanted.filter_map(|(name, stage, reason)| {
            let host = self.hosts.get(&name)?;
            Some(ReportedHost {
                name,
                rack: host.intent.rack.clone(),
                stage: stage.map_or_else(|| "skipped".into(), word),
                reason,
                turn: host.intent.turn.clone(),
                kernel: host.kernel().map(String::from),
                shut_off: host.shut_off().chain(host.unstarted().map(|it| it.1)).cloned().collect(),
            })
        }));
        hosts.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(hosts)
    }
}

impl MoveSnapshot {
    /// An upper bound on the number of moves, which is quick to find.
    pub fn count_at_most(&self) -> usize {
        self.history.len
    }

    /// Finds the moves that are wanted. One that ended in doubt and then for good is listed once.
    pub fn select(self) -> MoveList {
        let Self { history, query, since_ms, until_ms } = self;
        let mut listed = FxHashSet::default();
        let is_wanted = |&place: &usize| {
            let (cursor, ToldEnd { summary, started_ms, .. }) = history.at(place);
            query.host.as_ref().is_none_or(|host| *host == summary.source)
                && query.vm.as_ref().is_none_or(|vm| *vm == summary.vm)
                // The moves that are under way at an abort end after it.
                && until_ms.is_none_or(|until_ms| (cursor / 1000).min(*started_ms) <= until_ms)
                && listed.insert(summary.migration)
        };
        let in_period = history.place_of_ms(since_ms.unwrap_or(0))..history.len;
        let mut places = Vec::from_iter(in_period.rev().filter(is_wanted));
        places.reverse();
        MoveList { history, places }
    }
}

impl MoveList {
    /// How many moves it has.
    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// The moves at these places in the list.
    pub fn page(&self, places: Range<usize>) -> impl Iterator<Item = PastMove> {
        self.places[places].iter().map(|&place| {
            let ToldEnd { summary, started_ms, ended_ms, downtime_us, .. } =
                self.history.at(place).1.clone();
            PastMove { summary, started_ms, ended_ms, downtime_us }
        })
    }

    /// Sums the moves up.
    pub fn totals(&self) -> MoveTotals {
        let (mut totals, mut downtimes) = (MoveTotals::default(), Vec::new());
        for &place in &self.places {
            let ToldEnd { summary, downtime_us, .. } = &self.history.at(place).1;
            match summary.failure.as_ref().map(|it| it.vm_outcome) {
                None => {
                    totals.completed += 1;
                    totals.by_libvirt += usize::from(summary.engine == MigrationEngine::Libvirt);
                    downtimes.extend(*downtime_us);
                }
                Some(VmOutcome::Stayed) if summary.phase == Phase::Cancelled => {
                    totals.cancelled += 1
                }
                Some(VmOutcome::Stayed) => totals.stayed += 1,
                Some(VmOutcome::InDoubt) => totals.in_doubt += 1,
                Some(VmOutcome::Lost) => totals.lost += 1,
            }
        }
        downtimes.sort_unstable();
        let percentile =
            |it: usize| Some(downtimes[(downtimes.len() * it).div_ceil(100).checked_sub(1)?]);
        let [median_downtime_us, p99_downtime_us, longest_downtime_us] =
            [50, 99, 100].map(percentile);
        MoveTotals { median_downtime_us, p99_downtime_us, longest_downtime_us, ..totals }
    }
}
