//! Gives each end of a move exactly one event.
//!
//! Publishing and storing cannot be one step, so the event *is* a record in the store, under a cursor
//! that only rises. No reader sees it before it is safe there, and no later leader makes it again. A
//! reader that has missed it, as when its leader died just then, gets it from the store by the cursor.
//!
//! The same records make up [the report](crate::state::views::report), so a move costs no further write for that,
//! unless its figures come after its end. An event has no figures, so renewing them changes no event.

use std::collections::{BTreeMap, HashMap, HashSet};

use decant_api::events::{Event, EventKind};
use decant_api::overview::MigrationSummary;
use decant_api::{Migration, MigrationId, VmOutcome};

use super::history::History;
use crate::state::{Bookmark, Change, Fleet, Summary, ToldEnd};

/// A reader can catch up on this many ends, and one more for each host, which covers a change of
/// leader. The store always keeps those.
const REPLAYED: usize = 1000;
/// Beyond those, the ends may take this much of the store, and so much more for each VM: about three
/// moves. A zone's night has 1.1 for each.
const BASE_BYTES: usize = 4 << 20;
const BYTES_PER_VM: usize = 1 << 10;
/// How many records a new one pushes out at most: of those from before the latest rollout, and of any
/// while they take too much. Dropping a whole night at once would hold up the next one's handovers.
const OUTDATED_PER_END: usize = 2;
const EXCESS_PER_END: usize = 32;
/// A host that reports a longer one must not bloat the records with it.
const UUID_BYTES: usize = 36;

/// See [`Intent::told_ends`](crate::state::Intent::told_ends).
#[derive(Debug)]
pub(in crate::state) struct ToldEnds {
    pub history: History,
    /// The cursor of each end, by [its name](end_of).
    cursors: HashMap<(MigrationId, bool), u64>,
}

impl ToldEnds {
    pub fn new(by_cursor: BTreeMap<u64, ToldEnd>, gap: u64) -> Self {
        let cursors = by_cursor.iter().map(|(&cursor, it)| (end_of(&it.summary), cursor)).collect();
        Self { cursors, history: History::new(by_cursor, gap) }
    }

    pub fn cursor_of(&self, id: MigrationId, is_final: bool) -> Option<u64> {
        self.cursors.get(&(id, is_final)).copied()
    }
}

impl Fleet {
    /// The moves that have ended, with no event yet for the outcome that they have now.
    pub(in crate::state) fn untold_ends(&self) -> impl Iterator<Item = MigrationSummary> {
        let is_about_to_tell = |host: &String| {
            let report = self.hosts.get(host).and_then(|host| host.report.as_ref());
            self.is_reachable(host) && report.is_some_and(|it| it.watermark.busy > 0)
        };
        // An earlier leader's order that nobody reports is in doubt, unless it is still being carried out.
        let is_early = move |it: &Migration| {
            self.moves.get(it.id).is_none()
                && is_in_doubt(it.failure.as_ref())
                && [&it.source, &it.destination].into_iter().any(is_about_to_tell)
        };
        let ends = self.moves.untold.iter().filter_map(|&id| self.migration(id).ok());
        ends.filter(move |it| it.phase.is_over() && !is_early(it)).map(Into::into)
    }

    /// The moves that have ended, and that a report would not have yet.
    pub fn untold_moves(&self) -> HashSet<MigrationId> {
        self.untold_ends().map(|it| it.migration).collect()
    }

    /// The place in the history that parts the moves which have ended from all others.
    pub(in crate::state) fn bookmark(&self, at_ms: u64) -> Bookmark {
        let pending = self.untold_moves().into_iter().collect();
        Bookmark { at_ms, cursor: self.last_cursor(), pending }
    }

    /// The ends since a bookmark, told or not, oldest first. Those that one host could have invented are left out.
    pub(in crate::state) fn ends_since(
        &self,
        start: &Bookmark,
    ) -> impl Iterator<Item = MigrationSummary> {
        let history = &self.told_ends.history;
        let told = history.places_after(start).map(|it| &history.at(it).1);
        let untold = self
            .untold_ends()
            .filter(|it| !start.pending.contains(&it.migration) && !self.is_hearsay(it.migration));
        told.filter(|it| !it.is_hearsay).map(|it| it.summary.clone()).chain(untold)
    }

    fn is_hearsay(&self, id: MigrationId) -> bool {
        match self.moves.get(id) {
            Some(record) => record.is_hearsay(),
            None => self.moves.inherited().get(&id).is_some_and(|it| it.is_hearsay),
        }
    }

    /// Notes that the history may lack any move that has ended so far.
    pub(in crate::state) fn mark_history_gap(&mut self) {
        self.told_ends.history.gap = self.next_cursor(self.time_of_day_ms());
        self.changes.record(Change::HistoryGap(self.told_ends.history.gap));
    }

    fn last_cursor(&self) -> u64 {
        self.event_cursor().max(self.told_ends.history.gap)
    }

    /// Cursors follow the clock, so that they rise even if the store was lost or put back.
    fn next_cursor(&self, now_ms: u64) -> u64 {
        (self.last_cursor() + 1).max(now_ms * 1000)
    }

    /// Gives events their cursors, queues the ends among them for the store, and leaves out those
    /// that are there already. Publish them once [`Self::last_outcome_change`] is saved.
    pub fn tell(&mut self, events: Vec<EventKind>, now_ms: u64) -> Vec<(u64, EventKind)> {
        let with_cursor = |event: EventKind| {
            if let Some(end) = event.as_end() {
                let (id, is_final) = end_of(end);
                if self.told_ends.cursors.contains_key(&(id, is_final)) {
                    self.moves.mark_told(id, is_final, &mut self.changes);
                    return None;
                }
                self.store_end(end, now_ms);
            }
            Some((self.event_cursor(), event))
        };
        events.into_iter().filter_map(with_cursor).collect()
    }

    /// The cursor of the latest end.
    pub fn event_cursor(&self) -> u64 {
        self.told_ends.history.from(0).next_back().map_or(0, |&(cursor, _)| cursor)
    }

    /// The `published` events as a reader is to get them who has had each end up to `cursor`.
    pub fn events_after(&self, cursor: &mut u64, published: Vec<Event>) -> Vec<Event> {
        let (mut events, history) = (Vec::new(), &self.told_ends.history);
        let oldest = history.len.saturating_sub(REPLAYED + self.hosts.len());
        for event in published {
            let is_end = event.kind.as_end().is_some();
            let missed = (history.from(history.place_of(cursor.saturating_add(1)).max(oldest)))
                .take_while(|&&(at, _)| at < event.cursor || at == event.cursor && !is_end);
            events.extend(missed.map(|&(cursor, ref end)| {
                let kind = EventKind::Migration(end.summary.clone());
                Event { number: 0, cursor, at_ms: cursor / 1000, kind }
            }));
            if !is_end || event.cursor > *cursor {
                *cursor = event.cursor.max(*cursor);
                events.push(Event { cursor: *cursor, ..event });
            }
        }
        events
    }

    fn store_end(&mut self, end: &MigrationSummary, now_ms: u64) {
        let (previous_cursor, (id, is_final)) = (self.event_cursor(), end_of(end));
        let cursor = self.next_cursor(now_ms);
        let migration = self.migration(id).ok();
        let times = migration.as_ref().map(Summary::of).unwrap_or_default();
        let ended_ms = times.ended_us.map_or(now_ms, |us| us / 1000);
        let record = ToldEnd {
            summary: end.clone(),
            uuid: self.uuid_of(end).map(String::from),
            started_ms: times.started_us.map_or(ended_ms, |us| us / 1000),
            ended_ms,
            is_downtime_bound: migration.as_ref().is_some_and(|it| it.stats.is_downtime_bound),
            downtime_us: migration.and_then(|it| it.stats.downtime_us),
            previous_cursor,
            is_hearsay: self.is_hearsay(id),
        };
        // In this order, since a leader may die between any two changes.
        self.changes.record(Change::ToldEnd(cursor, Some(record.clone())));
        self.moves.mark_told(id, is_final, &mut self.changes);
        self.told_ends.history.push((cursor, record));
        self.told_ends.cursors.insert((id, is_final), cursor);
        self.drop_old_ends();
    }

    fn uuid_of<'a>(&'a self, end: &'a MigrationSummary) -> Option<&'a str> {
        let copy_on = |host| self.hosts.get(host)?.copy(&end.vm);
        let copy = copy_on(&end.destination).or_else(|| copy_on(&end.source))?;
        copy.spec.uuid().filter(|uuid| uuid.len() <= UUID_BYTES)
    }

    /// Gives the record of a move's final end the figures that its outcome has now.
    pub(in crate::state) fn renew_end(&mut self, id: MigrationId) {
        let ToldEnds { history, cursors } = &mut self.told_ends;
        let outcome = self.moves.get(id).and_then(|record| record.settled.as_ref());
        let (Some(outcome), Some(&cursor)) = (outcome, cursors.get(&(id, true))) else { return };
        let Some(times) = &outcome.summary else { return };
        let place = history.place_of(cursor);
        let ToldEnd { started_ms, ended_ms, downtime_us, is_downtime_bound, .. } =
            history.at(place).1;
        let figures = (
            times.started_us.map_or(started_ms, |us| us / 1000),
            times.ended_us.map_or(ended_ms, |us| us / 1000),
            outcome.downtime_us.or(downtime_us),
            outcome.downtime_us.map_or(is_downtime_bound, |_| outcome.is_downtime_bound),
        );
        if figures != (started_ms, ended_ms, downtime_us, is_downtime_bound) {
            let end = &mut history.at_mut(place).1;
            (end.started_ms, end.ended_ms, end.downtime_us, end.is_downtime_bound) = figures;
            self.changes.record(Change::ToldEnd(cursor, Some(end.clone())));
        }
    }

    fn drop_old_ends(&mut self) {
        let last_outdated = self.rollout.as_ref().map_or(0, |it| it.start_of_night().cursor);
        let rebalance = self.rebalance.as_ref().filter(|it| it.ended_ms.is_none());
        let back_to = rebalance.and_then(|it| it.back_to.as_ref());
        let last_outdated = back_to.map_or(last_outdated, |it| it.cursor.min(last_outdated));
        let max_bytes = BASE_BYTES + BYTES_PER_VM * self.registry.len();
        let ToldEnds { history, cursors } = &mut self.told_ends;
        for count in 0..history.len.saturating_sub(REPLAYED + self.hosts.len()).min(EXCESS_PER_END)
        {
            let (cursor, oldest) = history.at(0);
            let is_outdated = count < OUTDATED_PER_END && *cursor <= last_outdated;
            if !is_outdated && history.bytes <= max_bytes {
                break;
            }
            cursors.remove(&end_of(&oldest.summary));
            self.changes.record(Change::ToldEnd(*cursor, None));
            history.drop_oldest();
        }
    }
}

/// Names an end. A move that ends in doubt may get a final outcome later, which is another.
pub(in crate::state) fn end_of(event: &MigrationSummary) -> (MigrationId, bool) {
    (event.migration, !is_in_doubt(event.failure.as_ref()))
}

fn is_in_doubt(failure: Option<&decant_api::Failure>) -> bool {
    failure.is_some_and(|it| it.vm_outcome == VmOutcome::InDoubt)
}
