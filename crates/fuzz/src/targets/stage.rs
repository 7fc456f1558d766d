//! Sequences of valid frames on the real stage, among faults, restarts and a full tmpfs.
//!
//! After each, every page must hold the copy of its highest round. The memory itself refuses a write
//! that is out of bounds, unallocated or on a final page, and the publishing of one that is not.

use std::cell::{Cell, RefCell, RefMut};
use std::ops::Range;

use arbitrary::{Arbitrary, Unstructured};
use decant_engine::stage::{self, Memory, Publish, Stage};
use decant_memory::Error;
use decant_protocol::pages::{Builder, Fill, Pages, Run};
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Round, Span};

/// One chunk and a bit.
const GUEST: Span = Span::new(0, CHUNK_PAGES + 40);

const ROUNDS: [Round; 5] = [Round::FINAL, Round::FIRST, Round(2), Round(3), Round::LAST];

#[derive(Arbitrary, Debug)]
enum Event {
    Frame {
        /// Its top bit puts off the publishing.
        round: u8,
        runs: [Option<Piece>; 4],
    },
    /// The guest writes a page, if its fault on it is answered.
    Write {
        page: u16,
        byte: u8,
    },
    Allocate {
        page: u16,
    },
    Tmpfs {
        full: bool,
    },
    Restart,
}

/// Some pages, all full of one byte, or a verdict on them.
#[derive(Arbitrary, Clone, Copy, Debug)]
struct Piece {
    start: u16,
    len: u16,
    byte: Option<u8>,
}

/// One final frame of zeros for the whole guest.
pub fn seeds() -> Vec<Vec<u8>> {
    vec![vec![0, 0, 0, 0, 0, 1, 0, 0, 0xff, 0xff, 1, 0, 0, 0, 0]]
}

pub fn feed(input: &[u8]) -> Option<()> {
    let ram = Ram::default();
    ram.pages.borrow_mut().resize(GUEST.len() as usize, Held::default());
    let (mut stage, mut input) = (Stage::fresh(&ram), Unstructured::new(input));
    let mut model = vec![Expected::default(); GUEST.len() as usize];
    while !input.is_empty() {
        match input.arbitrary().ok()? {
            Event::Frame { round, runs } => {
                let publish = if round < 0x80 { Publish::Now } else { Publish::Later };
                let round = ROUNDS[usize::from(round) % ROUNDS.len()];
                place(&stage, &mut model, round, publish, runs.iter().flatten())?;
            }
            Event::Write { page, byte } => write(&stage, &mut model, inside(page), byte)?,
            Event::Allocate { page } => stage.allocate(inside(page)).ok()?,
            Event::Tmpfs { full } => ram.full.set(full),
            Event::Restart => {
                stage = Stage::recovered(&ram);
                model.iter_mut().for_each(Expected::forget);
            }
        }
        for (held, expected) in ram.pages.borrow().iter().zip(&model) {
            assert_eq!((held.byte, held.is_final), (expected.byte, expected.is_final()));
        }
        assert_eq!(stage.is_whole(), model.iter().all(Expected::is_final));
    }
    stage.is_whole().then_some(())
}

/// Fails if the memory does, which ends an attempt.
fn place<'a>(
    stage: &Stage<&Ram>,
    model: &mut [Expected],
    round: Round,
    publish: Publish,
    pieces: impl Iterator<Item = &'a Piece>,
) -> Option<()> {
    let (mut body, mut sent) = (Builder::default(), Vec::new());
    for &Piece { start, len, byte } in pieces {
        let byte = byte.or((round != Round::FINAL).then_some(0));
        let len = if byte.unwrap_or(0) == 0 { u32::from(len) } else { u32::from(len % 8) };
        let span = Span::new(inside(start), inside(start) + len + 1).within(GUEST);
        match byte {
            None => body.mark(Run { span, fill: Fill::Keep }),
            Some(0) => body.mark(Run { span, fill: Fill::Zero }),
            Some(byte) => span.split(1).for_each(|it| body.page(it, true, |page| page.fill(byte))),
        }
        sent.extend(span.pages().map(|page| (page as usize, byte)));
    }
    let pages = Pages::parse(body.finish(), round, GUEST.end).expect("it is valid");
    let before = stage.memory().pages.borrow().clone();
    let outcome = stage.place(&pages, None, publish);
    let any_page = |has_changed: fn(&Held, &Held) -> bool| {
        before.iter().zip(&*stage.memory().pages.borrow()).any(|(old, new)| has_changed(old, new))
    };
    assert!(publish == Publish::Now || !any_page(|old, new| new.published && !old.published));
    let refused = match outcome {
        Ok(placed) => {
            placed.kept.into_iter().try_for_each(|span| stage.publish_rest(span.start)).ok()?;
            // A page of zeros may be a hole, which cannot be published.
            assert!(!any_page(|old, new| {
                new.is_final && !old.is_final && new.byte != 0 && !new.published
            }));
            false
        }
        Err(stage::Error::Frame(_)) => true,
        Err(stage::Error::Memory(_)) => return None,
    };
    // A false verdict ends the frame, at that page or a little before.
    let held = stage.memory().pages.borrow();
    for (page, byte) in sent {
        if byte.is_none() && !model[page].may_be_kept || refused && !held[page].is_final {
            assert!(refused, "page {page} was called clean, and never staged");
            return Some(());
        }
        model[page].receive(round, byte);
    }
    assert!(!refused, "a true verdict was refused");
    Some(())
}

fn write(stage: &Stage<&Ram>, model: &mut [Expected], page: Page, byte: u8) -> Option<()> {
    let expected = &mut model[page as usize];
    assert_eq!(stage.answer(page).ok()?, expected.is_final());
    stage.publish_rest(page).ok()?;
    let held = &mut stage.memory().pages.borrow_mut()[page as usize];
    assert_eq!(held.published, expected.is_final());
    if held.published {
        (held.byte, expected.byte) = (byte, byte);
    }
    Some(())
}

fn inside(page: u16) -> Page {
    Page::from(page) % GUEST.end
}

/// What a page should hold.
#[derive(Clone, Default)]
struct Expected {
    round: Option<Round>,
    byte: u8,
    may_be_kept: bool,
}

impl Expected {
    fn is_final(&self) -> bool {
        self.round == Some(Round::FINAL)
    }

    fn receive(&mut self, round: Round, byte: Option<u8>) {
        if self.round < Some(round) {
            *self = Self { round: Some(round), byte: byte.unwrap_or(self.byte), may_be_kept: true };
        }
    }

    /// A new agent takes only final copies, and the source's word on which pages are clean.
    fn forget(&mut self) {
        if !self.is_final() {
            (self.round, self.may_be_kept) = (Some(Round::LAST), true);
        }
    }
}

#[derive(Default)]
struct Ram {
    pages: RefCell<Vec<Held>>,
    full: Cell<bool>,
}

/// What a page does hold.
#[derive(Clone, Default)]
struct Held {
    byte: u8,
    allocated: bool,
    is_final: bool,
    published: bool,
}

impl Ram {
    /// Panics outside the guest.
    fn at(&self, span: Span) -> RefMut<'_, [Held]> {
        let range = Range { start: span.start as usize, end: span.end as usize };
        RefMut::map(self.pages.borrow_mut(), |pages| &mut pages[range])
    }

    fn store(&self, span: Span, byte: u8) {
        for held in self.at(span).iter_mut() {
            assert!(held.allocated && !held.is_final);
            held.byte = byte;
        }
    }
}

impl Memory for &Ram {
    fn all(&self) -> Span {
        GUEST
    }

    fn allocate(&self, chunk: Span) -> Result<(), Error> {
        if self.full.get() {
            return Err(Error::Full);
        }
        self.at(chunk).iter_mut().for_each(|held| held.allocated = true);
        Ok(())
    }

    fn is_hole(&self, span: Span) -> Result<bool, Error> {
        Ok(self.at(span).iter().all(|held| !held.allocated))
    }

    fn read(&self, span: Span, into: &mut [u8]) -> Result<(), Error> {
        for (held, into) in self.at(span).iter().zip(into.chunks_mut(PAGE_BYTES)) {
            assert!(held.allocated);
            into.fill(held.byte);
        }
        Ok(())
    }

    fn write(&self, span: Span, contents: &[u8]) -> Result<(), Error> {
        assert_eq!(contents.len(), span.bytes().len());
        for (page, contents) in span.split(1).zip(contents.chunks(PAGE_BYTES)) {
            assert_eq!(contents.first(), contents.last(), "{page:?} is torn");
            self.store(page, contents[0]);
        }
        Ok(())
    }

    fn zero(&self, span: Span) -> Result<(), Error> {
        self.store(span, 0);
        Ok(())
    }

    fn set_final(&self, span: Span) {
        self.at(span).iter_mut().for_each(|held| held.is_final = true);
    }

    fn finals(&self, span: Span) -> Vec<Span> {
        span.split(1).filter(|&page| self.at(page)[0].is_final).collect()
    }

    fn publish(&self, span: Span) -> Result<(), Error> {
        for held in self.at(span).iter_mut() {
            assert!(held.is_final);
            held.published |= held.allocated;
        }
        Ok(())
    }
}
