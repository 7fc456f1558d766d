//! The destination's real guest RAM, behind the stage's [`Memory`] trait.

use std::path::PathBuf;
use std::sync::Arc;

use decant_memory::{Error as MemoryError, FinalBits, GuestView, Ram};
use decant_protocol::{CHUNK_PAGES, Page, Span};

use super::stage::Memory;
use crate::marker::Note;
use crate::remnants::Inheritance;
use crate::{Error, Guest};

pub struct GuestMemory {
    pub ram: Arc<Ram>,
    pub inheritance: Inheritance,
    pub view: GuestView,
    pub finals: FinalBits,
    /// Whether this agent emptied the RAM, which then holds zeros but for the chunks that it allocated.
    has_emptied: bool,
}

impl GuestMemory {
    /// Unmaps a waiting VMM's RAM, so that each page faults until it is published.
    pub fn create(guest: &Guest) -> Result<Self, Error> {
        let (ram, view) = guest.memory()?;
        view.hide_all(&ram)?;
        view.keep_numa_placement(&ram)?;
        Note::Files.write(&guest.ram, &ram.file_ids());
        let finals = FinalBits::create(&finals_path(guest), ram.all().end)?;
        Ok(Self {
            finals,
            ram: ram.into(),
            inheritance: Inheritance::default(),
            view,
            has_emptied: true,
        })
    }

    /// Takes over from an earlier agent.
    pub fn reopen(guest: &Guest) -> Result<Self, Error> {
        let (ram, view) = guest.arrived_memory()?;
        if let Err(error) = view.keep_numa_placement(&ram) {
            tracing::warn!(%error, "the guest may run slower than before");
        }
        let finals = FinalBits::open(&finals_path(guest), ram.all().end)?;
        Ok(Self {
            finals,
            ram: ram.into(),
            inheritance: Inheritance::default(),
            view,
            has_emptied: false,
        })
    }

    /// The pages that a fault on `page` waits for, and the stretches of them that are not final.
    pub fn awaited(&self, page: Page) -> (Span, Vec<Span>) {
        let granule = self.view.granule(page);
        (granule, granule.without(self.finals.runs(granule)).collect())
    }

    /// What to publish for final pages of one granule. The guest sees a hugetlbfs page whole or not at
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

    fn has_remnant(&self, chunk: Span) -> bool {
        self.inheritance.has(chunk)
    }

    fn take_remnant(&self, chunk: Span) -> Option<Vec<u8>> {
        self.inheritance.take(chunk)
    }

    fn is_hole(&self, span: Span) -> Result<bool, MemoryError> {
        // The stage asks only about chunks that it has not allocated, so these need not be read.
        if self.has_emptied && self.ram.reads_holes(span) {
            return Ok(self.ram.likely_data_in(span)?.is_empty());
        }
        self.ram.is_hole(span)
    }

    fn read(&self, span: Span, into: &mut [u8]) -> Result<(), MemoryError> {
        self.ram.read(span, into)
    }

    fn prefetch(&self, page: Page) {
        self.ram.prefetch(page);
    }

    fn write(&self, span: Span, contents: &[u8]) -> Result<(), MemoryError> {
        self.ram.write(span, contents)
    }

    fn zero(&self, span: Span) -> Result<(), MemoryError> {
        self.ram.zero(span)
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
        let mut widened = Vec::from_iter(chunks.map(|span| match self.view.granule(span.start) {
            granule if granule.len() == 1 => span,
            granule => granule,
        }));
        widened.dedup();
        let ready = widened.into_iter().filter_map(|span| self.publishable(span));
        self.view.publish_all(&Vec::from_iter(ready))
    }

    fn publish_faulted(&self, page: Page) -> Result<(), MemoryError> {
        let ready = self.publishable(Span::page(page));
        ready.map_or(Ok(()), |span| self.view.publish_or_zero(span, &self.ram))
    }
}
