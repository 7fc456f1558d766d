//! The moves that no agent lists any more, in the order in which they were forgotten.

use std::collections::{BTreeSet, HashMap};

use decant_api::MigrationId;

/// A move is remembered until so many more have been forgotten by their agents.
const HISTORY: u64 = 1000;

#[derive(Debug, Default)]
pub(in crate::state) struct Retired {
    /// See [`Age::retired`](crate::state::intent::Age::retired).
    places: HashMap<MigrationId, u64>,
    in_order: BTreeSet<(u64, MigrationId)>,
    /// The highest place so far.
    pub last: u64,
}

impl Retired {
    pub fn place_of(&self, id: MigrationId) -> Option<u64> {
        self.places.get(&id).copied()
    }

    pub fn insert(&mut self, id: MigrationId, place: u64) {
        self.places.insert(id, place);
        self.in_order.insert((place, id));
        self.last = self.last.max(place);
    }

    /// Returns whether the move was retired.
    pub fn remove(&mut self, id: MigrationId) -> bool {
        self.places.remove(&id).is_some_and(|place| self.in_order.remove(&(place, id)))
    }

    /// Takes out a move that has been remembered for long enough.
    pub fn pop_expired(&mut self) -> Option<MigrationId> {
        let &(_, id) = self.in_order.first().filter(|(place, _)| self.last - place >= HISTORY)?;
        self.remove(id).then_some(id)
    }
}
