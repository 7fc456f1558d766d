//! Pages, ranges of pages, rounds and IDs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Bytes in a page.
pub const PAGE_BYTES: usize = 4096;

/// Pages in a chunk: one 2 MiB huge page, the unit in which RAM is allocated, locked,
/// write-protected and ordered for sending.
pub const CHUNK_PAGES: u32 = 512;

/// A page's index in the guest's RAM.
pub type Page = u32;

/// Consecutive pages, from `start` up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    /// The first page.
    pub start: Page,
    /// The page after the last.
    pub end: Page,
}

impl Span {
    /// The pages `start..end`.
    pub const fn new(start: Page, end: Page) -> Self {
        Self { start, end }
    }

    /// One page.
    pub const fn page(page: Page) -> Self {
        Self::new(page, page + 1)
    }

    /// The `size` pages, aligned to `size`, among which `page` lies.
    pub const fn around(page: Page, size: u32) -> Self {
        let start = page - page % size;
        Self::new(start, start.saturating_add(size))
    }

    /// How many pages the span holds.
    pub const fn len(self) -> u32 {
        self.end.saturating_sub(self.start)
    }

    /// Whether the span holds no page.
    pub const fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// The span's page indices.
    pub const fn pages(self) -> Range<Page> {
        self.start..self.end
    }

    /// The span's byte offsets in guest RAM.
    pub const fn bytes(self) -> Range<usize> {
        self.start as usize * PAGE_BYTES..self.end as usize * PAGE_BYTES
    }

    /// The part of the span that lies in `bounds`.
    pub fn within(self, bounds: Span) -> Span {
        let start = self.start.max(bounds.start);
        Span::new(start, self.end.min(bounds.end).max(start))
    }

    /// The span in pieces, cut at every multiple of `size`.
    pub fn split(self, size: u32) -> impl Iterator<Item = Span> {
        let piece = move |page| (page < self.end).then(|| Span::around(page, size).within(self));
        std::iter::successors(piece(self.start), move |last| piece(last.end))
    }

    /// The pieces left when `holes`, which are in order and do not overlap, are taken out.
    pub fn without(self, holes: impl IntoIterator<Item = Span>) -> impl Iterator<Item = Span> {
        let mut next = self.start;
        let holes = holes.into_iter().chain([Span::new(self.end, self.end)]);
        holes
            .map(move |hole| {
                let start = std::mem::replace(&mut next, hole.end);
                Span::new(start, hole.start).within(self)
            })
            .filter(|piece| !piece.is_empty())
    }

    /// The index of the chunk in which the span starts.
    pub const fn chunk(self) -> usize {
        (self.start / CHUNK_PAGES) as usize
    }
}

/// The precopy round (QEMU's iteration) in which a page was read. Of two copies, the later round's
/// wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Round(pub u8);

impl Round {
    /// The first round of precopy.
    pub const FIRST: Round = Round(1);
    /// The last round that precopy may have.
    pub const LAST: Round = Round(200);
    /// Read after the pause, so that no newer copy can exist.
    pub const FINAL: Round = Round(u8::MAX);

    /// Whether this is a round of precopy.
    pub fn is_precopy(self) -> bool {
        (Self::FIRST..=Self::LAST).contains(&self)
    }

    /// The round after this one.
    pub fn next(self) -> Round {
        Round(self.0.saturating_add(1))
    }
}

/// One bulk connection. Its replacement gets a new number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u32);

/// Identifies a frame on a bulk stream, for its acknowledgement.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BatchId(pub u32);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_at_multiples() {
        let pieces: Vec<_> = Span::new(5, 21).split(8).collect();
        assert_eq!(pieces, [Span::new(5, 8), Span::new(8, 16), Span::new(16, 21)]);
        assert_eq!(Span::new(5, 5).split(8).count(), 0);
    }

    #[test]
    fn takes_out_holes_inside_and_across_its_ends() {
        let holes = [Span::new(0, 2), Span::new(3, 6), Span::new(8, 9), Span::new(11, 30)];
        let pieces: Vec<_> = Span::new(5, 12).without(holes).collect();
        assert_eq!(pieces, [Span::new(6, 8), Span::new(9, 11)]);
        assert_eq!(Span::new(5, 12).without([]).collect::<Vec<_>>(), [Span::new(5, 12)]);
    }
}
