//! Tells whether what an agent remembers of the store ever was in this store.
//!
//! Fencing tokens carry the store's position: its term, and its revision in that term. A store that
//! was put back, or lost, uses term numbers again. So each term starts at a random revision, and the
//! store keeps the gaps that it has skipped. An agent that remembers a position in a gap, or ahead
//! of the store, was told of a save that this store lacks, however many terms have passed since.

use serde::{Deserialize, Serialize};

/// A term, and a revision in it.
pub(super) type Position = (u64, u64);

const MAX_GAPS: usize = 256;

/// The open intervals of positions that a store has never had, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Gaps(Vec<(Position, Position)>);

impl Gaps {
    /// Notes a jump from one term's end to the next one's start.
    pub fn skip(&mut self, from: Position, to: Position) {
        self.0.push((from, to));
        if self.0.len() > MAX_GAPS {
            // Merging may raise a false alarm for an agent that was silent for so many terms.
            // Dropping could miss a true one.
            self.0[0].0 = self.0.remove(0).0;
        }
    }

    /// Forgets the gaps in the terms up to `term`, whose loss has been allowed for.
    pub fn forgive(&mut self, term: u64) {
        self.0.iter_mut().for_each(|(from, _)| *from = (term, u64::MAX).max(*from));
        self.0.retain(|(from, to)| from < to);
    }

    pub fn contains(&self, position: Position) -> bool {
        self.0.iter().any(|&(from, to)| from < position && position < to)
    }
}

/// Below 2^52, so that any reader of JSON keeps it exact.
pub(super) fn first_revision() -> u64 {
    rand::random::<u64>() >> 12
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_outlasts_any_number_of_terms() {
        let mut gaps = Gaps::default();
        (1..1000).for_each(|term| gaps.skip((term, 20), (term + 1, 10)));
        assert!(gaps.0.len() <= MAX_GAPS && gaps.contains((1, 21)));
        assert!(!gaps.contains((1, 20)) && !gaps.contains((999, 15)));
    }
}
