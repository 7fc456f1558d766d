//! Which chunks to allocate next, ahead of the streams.
//!
//! Allocating a whole guest at once would take memory bandwidth from the streams, even for a
//! migration that is still queued. So allocation starts a little ahead of the streams, and runs at
//! twice their pace.

use std::collections::VecDeque;

use decant_protocol::{CHUNK_PAGES, Page, Span};

/// How far ahead allocation starts.
const LEAD_PAGES: u32 = 32 * CHUNK_PAGES;

/// Pages allocated for each page that arrives. It is over 1 because the streams skip hot chunks.
const GAIN: u32 = 2;

#[derive(Default)]
pub struct Prealloc {
    /// The first page of each chunk that is still to allocate.
    chunks: VecDeque<Page>,
    credit: u32,
}

impl Prealloc {
    /// For a guest of `all` pages, of which the source says that `ranges` hold data.
    pub fn new(ranges: &[Span], all: Span) -> Self {
        let chunks = ranges.iter().flat_map(|range| range.within(all).split(CHUNK_PAGES));
        // Bound the list, which comes from the peer. A chunk that is left out is allocated on
        // demand.
        let most = all.len().div_ceil(CHUNK_PAGES) as usize;
        Self { chunks: chunks.map(|chunk| chunk.start).take(most).collect(), credit: LEAD_PAGES }
    }

    /// Records that `pages` have arrived. Returns a page of each chunk to allocate now.
    pub fn advance(&mut self, pages: u32) -> impl Iterator<Item = Page> {
        self.credit += GAIN * pages;
        let due = (self.credit / CHUNK_PAGES) as usize;
        self.credit %= CHUNK_PAGES;
        self.chunks.drain(..due.min(self.chunks.len()))
    }
}
