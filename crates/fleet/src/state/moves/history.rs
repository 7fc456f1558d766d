//! The ends of moves that the store keeps, oldest first. Events, reports and rebalancing read them.
//!
//! A clone shares the records, so a zone's night is read with no lock on the fleet.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::state::intent::{Bookmark, ToldEnd};

const CHUNK: usize = 512;
/// About what a record takes in the store, besides its names and its message.
const RECORD_BYTES: usize = 280;

/// An end, after its cursor: the controller's time in microseconds, or just above the last cursor.
pub(in crate::state) type Entry = (u64, ToldEnd);

#[derive(Clone, Debug, Default)]
pub(in crate::state) struct History {
    /// Each but the last is full.
    chunks: VecDeque<Arc<Vec<Entry>>>,
    /// How many entries of the first chunk have been dropped.
    dropped: usize,
    pub len: usize,
    /// About what the entries take in the store.
    pub bytes: usize,
    /// See [`Intent::history_gap`](crate::state::Intent::history_gap).
    pub gap: u64,
}

impl History {
    pub fn new(by_cursor: BTreeMap<u64, ToldEnd>, gap: u64) -> Self {
        let mut this = Self { gap, ..Self::default() };
        by_cursor.into_iter().for_each(|entry| this.push(entry));
        this
    }

    pub fn push(&mut self, entry: Entry) {
        (self.len, self.bytes) = (self.len + 1, self.bytes + bytes_of(&entry.1));
        match self.chunks.back_mut().filter(|last| last.len() < CHUNK) {
            Some(last) => Arc::make_mut(last).push(entry),
            None => self.chunks.push_back(vec![entry].into()),
        }
    }

    pub fn drop_oldest(&mut self) {
        self.bytes -= bytes_of(&self.at(0).1);
        (self.len, self.dropped) = (self.len - 1, (self.dropped + 1) % CHUNK);
        if self.dropped == 0 {
            self.chunks.pop_front();
        }
    }

    pub fn at(&self, place: usize) -> &Entry {
        let index = self.dropped + place;
        &self.chunks[index / CHUNK][index % CHUNK]
    }

    pub fn at_mut(&mut self, place: usize) -> &mut Entry {
        let index = self.dropped + place;
        &mut Arc::make_mut(&mut self.chunks[index / CHUNK])[index % CHUNK]
    }

    /// The entries from `place` on.
    pub fn from(&self, place: usize) -> impl DoubleEndedIterator<Item = &Entry> {
        (place..self.len).map(|place| self.at(place))
    }

    /// The place of the first entry whose cursor is at least this.
    pub fn place_of(&self, cursor: u64) -> usize {
        let whole = self.chunks.partition_point(|it| it.len() == CHUNK && it[CHUNK - 1].0 < cursor);
        let rest = self.chunks.get(whole).map_or(0, |it| it.partition_point(|it| it.0 < cursor));
        (whole * CHUNK + rest).saturating_sub(self.dropped)
    }

    /// The places of the entries after a bookmark.
    pub fn places_after(&self, start: &Bookmark) -> impl Iterator<Item = usize> {
        let places = self.place_of(start.cursor.saturating_add(1))..self.len;
        places.filter(|&place| !start.pending.contains(&self.at(place).1.summary.migration))
    }

    /// When the latest entry that has been dropped or lost was made, if that is after a bookmark.
    pub fn dropped_until_ms(&self, start: &Bookmark) -> Option<u64> {
        let previous = self.from(0).next().map_or(0, |(_, end)| end.previous_cursor).max(self.gap);
        (previous > start.cursor).then_some(previous / 1000)
    }
}

fn bytes_of(ToldEnd { summary: it, uuid, .. }: &ToldEnd) -> usize {
    let message = it.failure.as_ref().map_or(0, |failure| failure.message.len());
    let uuid = uuid.as_ref().map_or(0, String::len);
    RECORD_BYTES + it.vm.len() + uuid + it.source.len() + it.destination.len() + message
}
