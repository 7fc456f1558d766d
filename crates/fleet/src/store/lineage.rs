//! Tells whether what an agent remembers of the store ever was in this store.
//!
//! Fencing tokens carry the store's position: its term, and its revision in that term. A store that
//! was put back, or lost, uses term numbers again. So each term starts at a random revision, and the
//! store keeps the gaps that it has skipped. An agent that remembers a position in a gap, or ahead
//! of the store, was told of a save that this store lacks, however many terms have passed since.

use std::collections::BTreeMap;

/// A term, and a revision in it.
pub(super) type Position = (u64, u64);

const MAX_GAPS: usize = 256;

/// The first and the last revision of a term.
type Revisions = (u64, u64);

#[derive(Debug, Default)]
pub(super) struct Lineage {
    /// The open intervals of positions that the store has skipped, oldest first. They are one record,
    /// so the oldest are merged, and then cover whole terms.
    pub gaps: Vec<(Position, Position)>,
    /// What the store has of each term that has ended, in a small record for each.
    pub terms: BTreeMap<u64, Revisions>,
}

impl Lineage {
    /// Notes a jump from one term's end to the next one's start. Returns the terms that have no record yet.
    pub fn skip(&mut self, from: Position, to: Position) -> Vec<(u64, Revisions)> {
        self.gaps.push((from, to));
        let between = self.gaps.windows(2).map(|pair| (pair[0].1, pair[1].0));
        let ended =
            between.filter(|(first, last)| first.0 == last.0 && !self.terms.contains_key(&first.0));
        let ended = Vec::from_iter(ended.map(|(first, last)| (first.0, (first.1, last.1))));
        self.terms.extend(ended.iter().copied());
        if self.gaps.len() > MAX_GAPS {
            self.gaps[0].0 = self.gaps.remove(0).0;
        }
        ended
    }

    /// Forgets the gaps in the terms up to `term`, whose loss has been allowed for.
    pub fn forgive(&mut self, term: u64) {
        self.gaps.iter_mut().for_each(|(from, _)| *from = (term, u64::MAX).max(*from));
        self.gaps.retain(|(from, to)| from < to);
    }

    /// Whether the store has skipped a position.
    pub fn lacks(&self, position @ (term, revision): Position) -> bool {
        self.gaps.iter().any(|&(from, to)| from < position && position < to)
            && !self
                .terms
                .get(&term)
                .is_some_and(|&(first, last)| (first..=last).contains(&revision))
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
    fn what_a_store_has_and_lacks_is_known_after_any_number_of_terms() {
        let mut lineage = Lineage::default();
        (1..1000).for_each(|term| drop(lineage.skip((term, 20), (term + 1, 10))));
        assert!(
            lineage.gaps.len() <= MAX_GAPS && lineage.lacks((1, 21)) && !lineage.lacks((1, 20))
        );
        for term in 2..1000 {
            assert_eq!(
                [9, 10, 20, 21].map(|it| lineage.lacks((term, it))),
                [true, false, false, true]
            );
        }
    }
}
