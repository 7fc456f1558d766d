//! The destination's real guest RAM, behind the stage's [`Memory`] trait.

use std::path::PathBuf;

use decant_memory::{Error as MemoryError, FinalBits, GuestView, Ram};
use decant_protocol::{Page, Span};

use super::stage::Memory;
use crate::{Error, Guest};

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
        self.view.publish(span)
    }

    fn publish_all(&self, spans: &[Span]) -> Result<(), MemoryError> {
        self.view.publish_all(spans)
    }
}
