//! Which chunks to allocate next, ahead of the streams.
//!
//! Allocating a whole guest at once would take the memory bus from the streams, for every migration
//! that is only waiting its turn. So allocation keeps a lead, and gains on the streams from there.

use std::collections::VecDeque;

use decant_protocol::{CHUNK_PAGES, Page, Span};

/// How far ahead allocation starts.
const LEAD_PAGES: u32 = 32 * CHUNK_PAGES;

/// Pages allocated for each that arrives. The streams skip hot memory, and must not catch up.
const GAIN: u32 = 2;

#[derive(Default)]
pub struct Prealloc {
    /// A page of each chunk that will hold data.
    chunks: VecDeque<Page>,
    credit: u32,
}

impl Prealloc {
    /// For a guest of `all` pages, of which the source says that `ranges` hold data.
    pub fn new(ranges: &[Span], all: Span) -> Self {
        let chunks = ranges.iter().flat_map(|range| range.within(all).split(CHUNK_PAGES));
        // An honest source names each chunk about once. The streams allocate whatever is left out.
        let most = all.len().div_ceil(CHUNK_PAGES) as usize;
        Self { chunks: chunks.map(|chunk| chunk.start).take(most).collect(), credit: LEAD_PAGES }
    }

    /// This many pages have arrived. Gives a page of each chunk that is now due.
    pub fn advance(&mut self, pages: u32) -> impl Iterator<Item = Page> {
        self.credit += GAIN * pages;
        let due = (self.credit / CHUNK_PAGES) as usize;
        self.credit %= CHUNK_PAGES;
        self.chunks.drain(..due.min(self.chunks.len()))
    }
}
