//! Gives each end of a move exactly one event.
//!
//! Publishing and storing cannot be one step, so the event *is* a record in the store, under a cursor
//! that only rises. No reader sees it before it is safe there, and no later leader makes it again. A
//! reader that has missed it, as when its leader died just then, gets it from the store by the cursor.

use std::collections::{BTreeMap, HashSet};
use std::ops::Bound::{Excluded, Unbounded};

use decant_api::events::{Event, EventKind};
use decant_api::overview::MigrationSummary;
use decant_api::{Migration, MigrationId, VmOutcome};

use super::{Change, Fleet, ToldEnd};

/// The store keeps this many events, and one more for each host, which covers a change of leader.
const KEPT: usize = 1000;

/// See [`Intent::told_ends`](super::Intent::told_ends).
#[derive(Debug)]
pub(super) struct ToldEnds {
    by_cursor: BTreeMap<u64, ToldEnd>,
    names: HashSet<(MigrationId, bool)>,
}

impl ToldEnds {
    pub fn new(by_cursor: BTreeMap<u64, ToldEnd>) -> Self {
        Self { names: by_cursor.values().map(|it| end_of(&it.0)).collect(), by_cursor }
    }
}

impl Fleet {
    /// The moves that have ended, with no event yet for the outcome that they have now.
    pub(super) fn untold_ends(&self) -> impl Iterator<Item = MigrationSummary> {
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

    /// Gives events their cursors, queues the ends among them for the store, and leaves out those
    /// that are there already. Publish them once [`Self::last_outcome_change`] is saved.
    pub fn tell(&mut self, mut events: Vec<EventKind>, now_ms: u64) -> Vec<(u64, EventKind)> {
        events.retain(|event| {
            event.as_end().map(end_of).is_none_or(|(id, is_final)| {
                let is_new = self.told_ends.names.insert((id, is_final));
                if !is_new {
                    self.moves.mark_told(id, is_final, &mut self.changes);
                }
                is_new
            })
        });
        let with_cursor = |event: EventKind| {
            event.as_end().into_iter().for_each(|end| self.store_end(end, now_ms));
            (self.event_cursor(), event)
        };
        events.into_iter().map(with_cursor).collect()
    }

    /// The cursor of the latest end.
    pub fn event_cursor(&self) -> u64 {
        self.told_ends.by_cursor.last_key_value().map_or(0, |(&cursor, _)| cursor)
    }

    /// The `published` events as a reader is to get them who has had each end up to `cursor`.
    pub fn events_after(&self, cursor: &mut u64, published: Vec<Event>) -> Vec<Event> {
        let mut events = Vec::new();
        for event in published {
            let is_end = event.kind.as_end().is_some();
            let missed = (self.told_ends.by_cursor.range((Excluded(*cursor), Unbounded)))
                .take_while(|&(&at, _)| at < event.cursor || at == event.cursor && !is_end);
            events.extend(missed.map(|(&cursor, ToldEnd(end))| {
                let kind = EventKind::Migration(end.clone());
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
        // Cursors follow the clock, so that they rise even if the store was lost or put back.
        let cursor = (self.event_cursor() + 1).max(now_ms * 1000);
        let (ToldEnds { by_cursor, names }, (id, is_final)) = (&mut self.told_ends, end_of(end));
        by_cursor.insert(cursor, ToldEnd(end.clone()));
        // In this order, since a leader may die between any two changes.
        self.changes.record(Change::ToldEnd(cursor, Some(ToldEnd(end.clone()))));
        self.moves.mark_told(id, is_final, &mut self.changes);
        while by_cursor.len() > KEPT + self.hosts.len()
            && let Some((cursor, ToldEnd(oldest))) = by_cursor.pop_first()
        {
            names.remove(&end_of(&oldest));
            self.changes.record(Change::ToldEnd(cursor, None));
        }
    }
}

/// Names an end. A move that ends in doubt may get a final outcome later, which is another.
pub(super) fn end_of(event: &MigrationSummary) -> (MigrationId, bool) {
    (event.migration, !is_in_doubt(event.failure.as_ref()))
}

fn is_in_doubt(failure: Option<&decant_api::Failure>) -> bool {
    failure.is_some_and(|it| it.vm_outcome == VmOutcome::InDoubt)
}
