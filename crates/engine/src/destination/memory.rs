//! The destination's real guest RAM, behind the stage's [`Memory`] trait.

use std::path::PathBuf;

use decant_memory::{Error as MemoryError, FinalBits, GuestView, Ram};
use decant_protocol::{CHUNK_PAGES, Page, Span};

use super::stage::Memory;
use crate::{Error, Guest};

/// How many pages of a hugetlbfs page are being fetched at a time.
const FETCH_WINDOW: usize = 32;

pub struct GuestMemory {
    pub ram: Ram,
    pub view: GuestView,
    pub finals: FinalBits,
}

impl GuestMemory {
    /// Unmaps a waiting VMM's RAM, so that each page faults until it is published.
    pub fn create(guest: &Guest) -> Result<Self, Error> {
        let (ram, view) = guest.memory()?;
        view.hide_all(&ram)?;
        Ok(Self { finals: FinalBits::create(&finals_path(guest), ram.all().end)?, ram, view })
    }

    /// Takes over from an earlier agent.
    pub fn reopen(guest: &Guest) -> Result<Self, Error> {
        let (ram, view) = guest.memory()?;
        Ok(Self { finals: FinalBits::open(&finals_path(guest), ram.all().end)?, ram, view })
    }

    /// What to fetch first for a fault on `page`, and the last page that it waits for. `None` if it
    /// waits only to be published.
    ///
    /// On hugetlbfs the thread waits for 512 pages, more than a source answers at once. So they are
    /// fetched through a sliding window: each answer leads to [another fetch](Self::next_fetch).
    pub fn fetches_for(&self, page: Page) -> Option<(Vec<Page>, Page)> {
        let granule = self.view.granule(page);
        let last = granule.without(self.finals.runs(granule)).last()?.end - 1;
        let window = granule.pages().take(FETCH_WINDOW);
        let fetches: Vec<_> = window.filter_map(|page| self.next_fetch(page)).collect();
        (!fetches.is_empty()).then_some((fetches, last))
    }

    /// The first page that is missing from `page` on, in steps of a window, within its granule.
    pub fn next_fetch(&self, page: Page) -> Option<Page> {
        let mut pages = (page..self.view.granule(page).end).step_by(FETCH_WINDOW);
        pages.find(|&page| self.finals.runs(Span::page(page)).is_empty())
    }

    /// What to publish for final pages of one chunk. The guest sees a hugetlbfs page whole or not at
    /// all, so it is left to whoever makes the last of its pages final.
    fn publishable(&self, span: Span) -> Option<Span> {
        match self.view.granule(span.start) {
            granule if granule.len() == 1 => Some(span),
            granule => (self.finals.runs(granule) == [granule]).then_some(granule),
        }
    }
}

pub fn finals_path(guest: &Guest) -> PathBuf {
    guest.ram.with_added_extension("final")
}

impl Memory for GuestMemory {
    fn all(&self) -> Span {
        self.ram.all()
    }

    fn allocate(&self, chunk: Span) -> Result<(), MemoryError> {
        self.ram.allocate(chunk)
    }

    fn is_hole(&self, span: Span) -> Result<bool, MemoryError> {
        self.ram.is_hole(span)
    }

    fn read(&self, span: Span, into: &mut [u8]) {
        self.ram.read(span, into);
    }

    fn prefetch(&self, page: Page) {
        self.ram.prefetch(page);
    }

    fn write(&self, span: Span, contents: &[u8]) {
        self.ram.write(span, contents);
    }

    fn zero(&self, span: Span) {
        self.ram.zero(span);
    }

    fn set_final(&self, span: Span) {
        self.finals.set(span);
    }

    fn finals(&self, span: Span) -> Vec<Span> {
        self.finals.runs(span)
    }

    fn publish(&self, span: Span) -> Result<(), MemoryError> {
        self.publish_all(&[span])
    }

    fn publish_all(&self, spans: &[Span]) -> Result<(), MemoryError> {
        if !self.view.has_hugetlb() {
            return self.view.publish_all(spans);
        }
        let chunks = spans.iter().flat_map(|span| span.split(CHUNK_PAGES));
        let mut ready: Vec<_> = chunks.filter_map(|span| self.publishable(span)).collect();
        ready.dedup();
        self.view.publish_all(&ready)
    }

    fn publish_faulted(&self, page: Page) -> Result<(), MemoryError> {
        let ready = self.publishable(Span::page(page));
        ready.map_or(Ok(()), |span| self.view.publish_or_zero(span, &self.ram))
    }
}
