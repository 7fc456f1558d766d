//! The [report](decant_api::report). Only its hosts are read under the fleet's lock.

use std::ops::Range;

use decant_api::report::{MoveTotals, NightReport, PastMove, ReportQuery, ReportedHost};
use decant_api::rollout::{Member, Rollout, Skipped, Stage};
use decant_api::{MigrationEngine, Phase, VmOutcome, word};
use rustc_hash::FxHashMap;

use crate::state::jobs::rollout::view::describe;
use crate::state::moves::history::History;
use crate::state::{Bookmark, Error, Fleet, HostRecord, RolloutIntent, ToldEnd};

/// The moves that had ended at one moment, and which of them are wanted.
#[derive(Debug)]
pub struct MoveSnapshot {
    history: History,
    query: ReportQuery,
    start: Option<Bookmark>,
    end: Option<Bookmark>,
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
        let MoveSnapshot { history, start, end, .. } = &moves;
        let [since_ms, until_ms] = [start, end].map(|it| it.as_ref().map(|it| it.at_ms));
        let is_in_period = |it: &&RolloutIntent| {
            it.ended_ms.is_none()
                || end.is_some()
                || query.last_ms.is_some() && it.ended_ms >= since_ms
        };
        let named = query.rollout.map(|id| self.rollout_intent(id)).transpose()?;
        let rollout = named.or(self.rollout.as_ref().filter(is_in_period));
        let view = rollout.map(|it| self.one_rollout(it.id)).transpose()?;
        let report = NightReport {
            since_ms,
            until_ms,
            dropped_until_ms: history.dropped_until_ms(&start.clone().unwrap_or_default()),
            rollout: view.as_ref().map(|it| it.state.clone()),
            time_zone: rollout.and_then(|it| Some(it.policy.schedule.as_ref()?.time_zone.clone())),
            exposure: view.as_ref().and_then(|view| view.exposure.clone()),
            totals: MoveTotals::default(),
            hosts: match view.filter(|_| query.vm.is_none()) {
                Some(view) => self.reported_hosts(view, query.host.as_ref()),
                None => Vec::new(),
            },
        };
        Ok((report, moves))
    }

    /// A snapshot of a report's moves. It costs next to nothing, unless its VM is no longer listed.
    pub fn move_snapshot(&self, query: &ReportQuery) -> Result<MoveSnapshot, Error> {
        let start = self.start_of_period(
            query.host.as_deref(),
            query.last_ms,
            query.rollout,
            RolloutIntent::start,
        )?;
        let named = query.rollout.map(|id| self.rollout_intent(id)).transpose()?;
        let rollout = named.or(self.rollout.as_ref()).filter(|it| Some(it.start()) == start);
        let end = rollout.filter(|_| query.last_ms.is_none()).and_then(RolloutIntent::end);
        let history = self.told_ends.history.clone();
        if let Some(vm) = query.vm.as_ref().filter(|vm| !self.is_listed(vm))
            && !history.from(0).any(|(_, end)| end.summary.vm == *vm)
        {
            return Err(Error::NoSuchVm(vm.clone()));
        }
        Ok(MoveSnapshot { history, query: query.clone(), start, end })
    }

    /// The time `ago_ms` before now, or the start of a `rollout`. Without those, what `of_rollout` gives for the latest rollout, or
    /// the start of the latest drain of `host` if that is later.
    pub(in crate::state) fn start_of_period(
        &self,
        host: Option<&str>,
        ago_ms: Option<u64>,
        rollout: Option<u64>,
        of_rollout: fn(&RolloutIntent) -> Bookmark,
    ) -> Result<Option<Bookmark>, Error> {
        if let Some(id) = rollout {
            let named = self.rollout_intent(id)?;
            // The host may have been removed since.
            let outsider = host.filter(|name| !named.hosts.contains(*name));
            outsider.map(|name| self.known(name)).transpose()?;
            return match ago_ms {
                Some(_) => Err(Error::Invalid("give only one of a rollout and a time".into())),
                None => Ok(Some(named.start())),
            };
        }
        let host = host.map(|name| self.known(name)).transpose()?;
        let of_drain = host.and_then(|it| it.intent.drain_start.clone());
        Ok((ago_ms.map(|ms| Bookmark::at(self.time_of_day_ms().saturating_sub(ms))))
            .or(of_drain)
            .or(self.rollout.as_ref().map(of_rollout)))
    }

    fn reported_hosts(&self, rollout: Rollout, only: Option<&String>) -> Vec<ReportedHost> {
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
        let mut hosts = Vec::from_iter(wanted.map(|(name, stage, reason)| {
            // One that was skipped may have been removed.
            let host = self.hosts.get(&name);
            let shut_off =
                host.iter().flat_map(|it| it.shut_off().chain(it.unstarted().map(|it| it.1)));
            ReportedHost {
                name,
                rack: host.and_then(|it| it.intent.rack.clone()),
                stage: stage.map_or_else(|| "skipped".into(), word),
                reason,
                turn: host.map(HostRecord::shown_turn).unwrap_or_default(),
                is_kernel_unchanged: host.is_some_and(|host| self.is_kernel_unchanged(host)),
                kernel: host.and_then(|it| it.kernel()).map(String::from),
                shut_off: shut_off.cloned().collect(),
            }
        }));
        if !self.is_latest_rollout(rollout.id) {
            for host in &mut hosts {
                let past = self.archive.turn(rollout.id, &host.name);
                host.rack = past.and_then(|it| it.rack.clone());
                host.turn = past.map(|it| it.times.clone()).unwrap_or_default();
                host.shut_off.clear();
            }
        }
        hosts.sort_by(|one, other| one.name.cmp(&other.name));
        hosts
    }
}

impl MoveSnapshot {
    /// An upper bound on the number of moves, which is quick to find.
    pub fn count_at_most(&self) -> usize {
        self.history.len
    }

    /// Finds the moves that are wanted. One that ended in doubt and then for good is listed once.
    pub fn select(self) -> MoveList {
        let Self { history, query, start, end } = self;
        let mut latest = FxHashMap::default();
        for place in history.places_after(&start.unwrap_or_default()) {
            let (cursor, ToldEnd { summary, .. }) = history.at(place);
            let id = summary.migration;
            let is_before = |end: &Bookmark| *cursor <= end.cursor || end.pending.contains(&id);
            if query.host.as_ref().is_none_or(|host| *host == summary.source)
                && query.vm.as_ref().is_none_or(|vm| *vm == summary.vm)
                && (end.as_ref().is_none_or(is_before) || latest.contains_key(&id))
            {
                latest.insert(id, place);
            }
        }
        let mut places = Vec::from_iter(latest.into_values());
        places.sort_unstable();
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
            let ToldEnd { summary, started_ms, ended_ms, downtime_us, is_downtime_bound, .. } =
                self.history.at(place).1.clone();
            PastMove { summary, started_ms, ended_ms, downtime_us, is_downtime_bound }
        })
    }

    /// Sums the moves up.
    pub fn totals(&self) -> MoveTotals {
        let (mut totals, mut downtimes) = (MoveTotals::default(), Vec::new());
        for &place in &self.places {
            let ToldEnd { summary, downtime_us, is_downtime_bound, .. } = &self.history.at(place).1;
            match summary.failure.as_ref().map(|it| it.vm_outcome) {
                None => {
                    totals.completed += 1;
                    totals.by_libvirt += usize::from(summary.engine == MigrationEngine::Libvirt);
                    totals.downtime_bounds += usize::from(*is_downtime_bound);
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
