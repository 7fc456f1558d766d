//! Deltas on the real stage: on the right base or another, intact or not, late or after a restart.
//!
//! A delta must be taken exactly when it is newer than the page, names the copy that this agent staged,
//! and carries the right blocks. Any other must leave the page as it was.

use std::cell::RefCell;

use arbitrary::{Arbitrary, Unstructured};
use decant_engine::stage::{Memory, Publish, Stage};
use decant_memory::Error;
use decant_protocol::delta::{BLOCK_BYTES, BLOCKS, Hasher};
use decant_protocol::pages::{Builder, Pages};
use decant_protocol::{PAGE_BYTES, PageSet, Round, Span};

const GUEST: Span = Span::new(0, 3);

type Contents = [u8; PAGE_BYTES];

#[derive(Arbitrary, Debug)]
enum Event {
    /// A frame with something for some of the pages. Rounds above the last are final.
    Frame { round: u8, copies: [Option<Copy>; GUEST.end as usize] },
    /// The agent dies, perhaps in the middle of writing a page.
    Restart { torn: Option<(u8, Flip)> },
}

/// A page as the source reads it: what the destination holds, with some changes.
#[derive(Arbitrary, Debug)]
struct Copy {
    changes: [Option<Flip>; 2],
    is_whole: bool,
    /// How the source's base differs from what the destination holds.
    wrong_base: Option<Flip>,
    /// How the blocks that are sent differ from those that were hashed.
    wrong_block: Option<Flip>,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
struct Flip {
    block: u8,
    byte: u8,
}

/// What a page should hold, and the round of that copy if this agent staged it.
struct Expected {
    contents: Contents,
    round: Option<Round>,
}

/// A whole page in round 1, and then a delta on it.
pub fn seeds() -> Vec<Vec<u8>> {
    let frame = |round, is_whole| [0, 0, 0, 0, round, 1, 1, 3, 7, 0, is_whole, 0, 0, 0, 0];
    vec![[frame(1, 1), frame(2, 0)].concat()]
}

/// Accepts an input in which some delta was taken.
pub fn feed(input: &[u8]) -> Option<()> {
    let hasher = Hasher::new(&std::array::from_fn(|index| (29 * index + 5) as u8));
    let ram = Ram {
        pages: vec![[0; _]; GUEST.end as usize].into(),
        finals: PageSet::empty(GUEST.end).into(),
    };
    let mut model: Vec<_> =
        GUEST.pages().map(|_| Expected { contents: [0; _], round: None }).collect();
    let (mut stage, mut input) = (Stage::fresh(&ram), Unstructured::new(input));
    let (mut oldest, mut taken) = (Round::FIRST, 0);
    while !input.is_empty() {
        match input.arbitrary().ok()? {
            Event::Frame { round, copies } => {
                let round = if round > Round::LAST.0 { Round::FINAL } else { Round(round) };
                taken += place(&stage, &hasher, &mut model, round.max(oldest), &copies);
            }
            Event::Restart { torn } => {
                let torn = torn.map(|(page, flip)| (usize::from(page) % model.len(), flip));
                if let Some((page, flip)) = torn.filter(|it| !model[it.0].is_final()) {
                    model[page].contents = flipped(model[page].contents, [flip]);
                    ram.pages.borrow_mut()[page] = model[page].contents;
                }
                model.iter_mut().filter(|it| !it.is_final()).for_each(|it| it.round = None);
                // Only an attempt that is past its pause outlives its agent.
                (stage, oldest) = (Stage::recovered(&ram), Round::FINAL);
            }
        }
        for (page, expected) in GUEST.split(1).zip(&model) {
            assert!(ram.pages.borrow()[page.start as usize] == expected.contents, "{page:?}");
            assert_eq!(ram.finals.borrow().count(page) == 1, expected.is_final());
        }
    }
    (taken > 0).then_some(())
}

/// Says how many deltas were taken.
fn place(
    stage: &Stage<&Ram>,
    hasher: &Hasher,
    model: &mut [Expected],
    round: Round,
    copies: &[Option<Copy>],
) -> u32 {
    let (mut body, mut refused, mut taken) = (Builder::default(), Vec::new(), 0);
    for (page, (expected, copy)) in (0..).zip(model.iter_mut().zip(copies)) {
        let Some(copy) = copy else { continue };
        let read = flipped(expected.contents, copy.changes.into_iter().flatten());
        let base = flipped(expected.contents, copy.wrong_base);
        let delta = hasher.hash(&read).delta_on(&hasher.hash(&base).signature());
        let sent = if copy.is_whole { read } else { flipped(read, copy.wrong_block) };
        let fill = |into: &mut [u8]| into.copy_from_slice(&sent);
        body.page_or_delta(Span::page(page), false, fill, |_| (!copy.is_whole).then_some(delta));

        let mut patched = base;
        for block in delta.changed().map(|index| index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES) {
            patched[block.clone()].copy_from_slice(&sent[block]);
        }
        let fits = expected.round.is_some() && base == expected.contents && patched == read;
        if expected.round < Some(round) && (copy.is_whole || fits) {
            *expected = Expected { contents: read, round: Some(round) };
            taken += u32::from(!copy.is_whole);
        } else if expected.round < Some(round) {
            refused.push(page);
        }
    }
    let pages = Pages::parse(body.finish(), round, GUEST.end).expect("it is valid");
    assert_eq!(
        stage.place(&pages, Some(hasher), Publish::Now).expect("it is valid").refused,
        refused
    );
    taken
}

fn flipped(mut contents: Contents, flips: impl IntoIterator<Item = Flip>) -> Contents {
    for Flip { block, byte } in flips {
        contents[usize::from(block) % BLOCKS * BLOCK_BYTES + usize::from(byte)] ^= 1;
    }
    contents
}

impl Expected {
    fn is_final(&self) -> bool {
        self.round == Some(Round::FINAL)
    }
}

/// Memory that is all allocated. The `stage` target has holes, and watches what is published.
struct Ram {
    pages: RefCell<Vec<Contents>>,
    finals: RefCell<PageSet>,
}

impl Memory for &Ram {
    fn all(&self) -> Span {
        GUEST
    }

    fn allocate(&self, _: Span) -> Result<(), Error> {
        Ok(())
    }

    fn is_hole(&self, _: Span) -> Result<bool, Error> {
        Ok(false)
    }

    fn read(&self, span: Span, into: &mut [u8]) -> Result<(), Error> {
        into.copy_from_slice(&self.pages.borrow().as_flattened()[span.bytes()]);
        Ok(())
    }

    fn write(&self, span: Span, contents: &[u8]) -> Result<(), Error> {
        assert_eq!(self.finals.borrow().count(span), 0);
        self.pages.borrow_mut().as_flattened_mut()[span.bytes()].copy_from_slice(contents);
        Ok(())
    }

    fn zero(&self, _: Span) -> Result<(), Error> {
        unreachable!("no markers are sent");
    }

    fn set_final(&self, span: Span) {
        self.finals.borrow_mut().insert(span);
    }

    fn finals(&self, span: Span) -> Vec<Span> {
        self.finals.borrow().runs(span).collect()
    }

    fn publish(&self, _: Span) -> Result<(), Error> {
        Ok(())
    }
}
