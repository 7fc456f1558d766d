//! Not in `stage.rs`, which `tests/interleavings` compiles with a mutex that works only under `shuttle`.

use std::cell::{Cell, RefCell};

use decant_memory::Error as MemoryError;
use decant_protocol::pages::{Builder, Pages};
use decant_protocol::{PAGE_BYTES, Round, Span};

use super::stage::*;

const ALL: Span = Span { start: 0, end: 2 };

/// Each page is its first byte. While it `is_full`, a write fails after its first page.
#[derive(Default)]
struct Punched {
    pages: RefCell<[u8; 2]>,
    is_full: Cell<bool>,
}

impl Memory for Punched {
    fn all(&self) -> Span {
        ALL
    }

    fn allocate(&self, _: Span) -> Result<(), MemoryError> {
        Ok(())
    }

    fn is_hole(&self, _: Span) -> Result<bool, MemoryError> {
        Ok(true)
    }

    fn read(&self, _: Span, _: &mut [u8]) -> Result<(), MemoryError> {
        unreachable!("no deltas are sent")
    }

    fn write(&self, span: Span, contents: &[u8]) -> Result<(), MemoryError> {
        for (page, contents) in span.pages().zip(contents.chunks(PAGE_BYTES)) {
            self.pages.borrow_mut()[page as usize] = contents[0];
            if self.is_full.get() {
                return Err(MemoryError::Full);
            }
        }
        Ok(())
    }

    fn zero(&self, span: Span) -> Result<(), MemoryError> {
        self.write(span, &vec![0; span.bytes().len()])
    }

    fn set_final(&self, _: Span) {}

    fn finals(&self, _: Span) -> Vec<Span> {
        Vec::new()
    }

    fn publish(&self, _: Span) -> Result<(), MemoryError> {
        Ok(())
    }
}

fn place(stage: &Stage<Punched>, round: Round, byte: u8) -> Result<Placement, Error> {
    let mut body = Builder::default();
    ALL.split(1).for_each(|page| body.page(page, true, |into| into.fill(byte)));
    stage.place(&Pages::parse(body.finish(), round, ALL.end).unwrap(), None, Publish::Now)
}

#[test]
fn w4_a_write_that_fails_half_way_is_repeated_or_replaced_by_zeros() {
    for (failed, last) in [(Round::FINAL, 7), (Round::FIRST, 0)] {
        let stage = Stage::fresh(Punched::default());
        stage.memory().is_full.set(true);
        assert!(place(&stage, failed, 7).is_err());
        assert_eq!((*stage.memory().pages.borrow(), stage.missing()), ([7, 0], 2));
        stage.memory().is_full.set(false);
        place(&stage, Round::FINAL, last).unwrap();
        assert_eq!((*stage.memory().pages.borrow(), stage.missing()), ([last; 2], 0));
    }
}
