//! The body of a frame of pages.
//!
//! ```text
//! the contents of each `Data` or `Delta` run, in order | deltas | runs | number of runs u32
//! a delta:  changed blocks u16 | base u32 | digest 16 bytes
//! a run:    first page u32 | pages u16 | fill u8 | zero u8
//! ```
//!
//! The runs come last because the sender learns which pages are zero only as it copies them.

use std::ops::Range;

use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::cast::narrow;
use crate::delta::{BLOCK_BYTES, Delta};
use crate::malformed::Malformed;
use crate::{Buffer, PAGE_BYTES, Page, Round, Span};

/// The most pages whose contents an ordinary frame carries.
pub const MAX_DATA_PAGES: u32 = 128;

/// The feature that lets a frame carry [`MAX_LARGE_DATA_PAGES`], unless it is compressed.
pub const LARGE_FRAMES: &str = "large-frames";

/// Any more would not stay in a core's cache between its passes (journal/page-path.md).
pub const MAX_LARGE_DATA_PAGES: u32 = 2 * MAX_DATA_PAGES;

/// The most pages that one frame covers, zero markers and clean pages included.
pub const MAX_PAGES: u32 = 1 << 15;

/// The most runs in a batch: enough for a clean list that names every other page.
pub const MAX_RUNS: usize = MAX_PAGES as usize / 2;

/// Bytes in a run.
pub const RUN_BYTES: usize = size_of::<WireRun>();

/// The longest body of an ordinary frame.
pub const MAX_BODY_BYTES: usize = max_body_bytes(MAX_DATA_PAGES);

/// The longest body with [`LARGE_FRAMES`].
pub const MAX_LARGE_BODY_BYTES: usize = max_body_bytes(MAX_LARGE_DATA_PAGES);

/// Each page that is read may turn out to be a run of its own.
const fn max_body_bytes(data_pages: u32) -> usize {
    data_pages as usize * PAGE_BYTES
        + (MAX_RUNS + data_pages as usize) * RUN_BYTES
        + size_of::<U32>()
}

/// What a run of pages holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fill {
    /// Contents that the frame carries.
    Data = 0,
    /// Zeros. Such a marker has a round and overwrites older data, like any other copy.
    Zero = 1,
    /// The copy that was last staged: the source's last scan found the page clean.
    Keep = 2,
    /// An older copy, with the blocks that the frame carries. Each page has a [`Delta`].
    Delta = 3,
}

/// Consecutive pages with the same fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Run {
    /// The pages.
    pub span: Span,
    /// What the pages hold.
    pub fill: Fill,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct WireRun {
    start: U32,
    len: U16,
    fill: u8,
    zero: u8,
}

/// Whether a page holds only zeros.
pub fn is_zero(page: &[u8; PAGE_BYTES]) -> bool {
    static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
    *page == ZEROS
}

/// Builds frame bodies, reusing one buffer.
#[derive(Debug, Default)]
pub struct Builder {
    buffer: Buffer,
    data_bytes: usize,
    /// Where in the buffer the pages are that were [loaded](Self::load) and have yet to be added.
    loaded: Range<usize>,
    deltas: Vec<Delta>,
    runs: Vec<Run>,
}

impl Builder {
    /// Starts a body.
    pub fn clear(&mut self) {
        (self.data_bytes, self.loaded) = (0, 0..0);
        self.deltas.clear();
        self.runs.clear();
    }

    /// Adds pages whose contents are not carried.
    pub fn mark(&mut self, run: Run) {
        assert!(matches!(run.fill, Fill::Zero | Fill::Keep));
        self.push(run);
    }

    /// Adds one page, which `copy` fills in. If `elide_zeros`, a page of zeros becomes a zero
    /// marker.
    pub fn page(&mut self, span: Span, elide_zeros: bool, copy: impl FnOnce(&mut [u8])) {
        self.page_or_delta(span, elide_zeros, copy, |_| None);
    }

    /// Like [`Self::page`], but `encode` may return a delta to send in place of the copy. For a
    /// zero marker, `encode` is given `None`.
    pub fn page_or_delta(
        &mut self,
        span: Span,
        elide_zeros: bool,
        copy: impl FnOnce(&mut [u8]),
        encode: impl FnOnce(Option<&[u8; PAGE_BYTES]>) -> Option<Delta>,
    ) {
        assert_eq!(span.len(), 1);
        copy(self.load(1));
        self.add_loaded(span.start, elide_zeros, encode);
    }

    /// Room for the contents of the next `pages` pages, so that one call can read them all into the
    /// body itself. Each must then go to [`Self::add_loaded`].
    pub fn load(&mut self, pages: u32) -> &mut [u8] {
        assert!(self.loaded.is_empty());
        self.loaded = self.data_bytes..self.data_bytes + pages as usize * PAGE_BYTES;
        self.buffer.refill(self.loaded.start, self.loaded.len())
    }

    /// Adds the next page that was loaded, as [`Self::page_or_delta`] does. Its bytes move only if a
    /// zero marker or a delta has left a gap before them.
    pub fn add_loaded(
        &mut self,
        page: Page,
        elide_zeros: bool,
        encode: impl FnOnce(Option<&[u8; PAGE_BYTES]>) -> Option<Delta>,
    ) {
        let (span, start) = (Span::page(page), self.loaded.start);
        let contents = self.next_loaded();
        // Test the copy for zeros, and not the original, which a running guest may change
        // meanwhile.
        if elide_zeros && is_zero(contents) {
            encode(None);
            self.push(Run { span, fill: Fill::Zero });
        } else if let Some(delta) = encode(Some(contents)) {
            delta.changed().for_each(|block| self.keep(start + block * BLOCK_BYTES, BLOCK_BYTES));
            self.deltas.push(delta);
            self.push(Run { span, fill: Fill::Delta });
        } else {
            self.keep(start, PAGE_BYTES);
            self.push(Run { span, fill: Fill::Data });
        }
        self.skip_loaded();
    }

    /// The next page that was loaded.
    pub fn next_loaded(&self) -> &[u8; PAGE_BYTES] {
        self.buffer[self.loaded.clone()].first_chunk().expect("it was loaded")
    }

    /// Leaves that page out of the body.
    pub fn skip_loaded(&mut self) {
        self.loaded.start += PAGE_BYTES;
    }

    /// Whether the body speaks of no page.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Makes the `len` loaded bytes at `start` the next of the body's data.
    fn keep(&mut self, start: usize, len: usize) {
        if start != self.data_bytes {
            self.buffer.copy_within(start..start + len, self.data_bytes);
        }
        self.data_bytes += len;
    }

    /// How many pages are zero markers.
    pub fn zero_pages(&self) -> u32 {
        self.runs.iter().filter(|run| run.fill == Fill::Zero).map(|run| run.span.len()).sum()
    }

    /// The deltas among the pages.
    pub fn deltas(&self) -> &[Delta] {
        &self.deltas
    }

    /// The finished body.
    pub fn finish(&mut self) -> &mut Buffer {
        self.buffer.truncate(self.data_bytes);
        self.buffer.append(self.deltas.as_bytes());
        for &Run { span, fill } in &self.runs {
            let len = u16::try_from(span.len()).expect("a batch is at most MAX_PAGES");
            let run =
                WireRun { start: span.start.into(), len: len.into(), fill: fill as u8, zero: 0 };
            self.buffer.append(run.as_bytes());
        }
        self.buffer.append(U32::new(narrow(self.runs.len())).as_bytes());
        &mut self.buffer
    }

    fn push(&mut self, run: Run) {
        match self.runs.last_mut() {
            Some(last) if last.fill == run.fill && last.span.end == run.span.start => {
                last.span.end = run.span.end;
            }
            _ => self.runs.push(run),
        }
    }
}

/// A frame's body that has been fully validated, so that storing its pages cannot fail half way.
#[derive(Debug)]
pub struct Pages<'a> {
    round: Round,
    runs: Vec<Run>,
    data: &'a [u8],
    deltas: &'a [Delta],
}

impl<'a> Pages<'a> {
    /// Checks the body of a frame of `round`, for a guest of `guest_pages` pages.
    pub fn parse(body: &'a [u8], round: Round, guest_pages: u32) -> Result<Self, Malformed> {
        let invalid = Malformed::Invalid;
        if !round.is_precopy() && round != Round::FINAL {
            return Err(invalid("no such round"));
        }
        let (rest, count) = U32::read_from_suffix(body).map_err(|_| invalid("it is too short"))?;
        let (data, table) = <[WireRun]>::ref_from_suffix_with_elems(rest, count.get() as usize)
            .map_err(|_| invalid("its runs do not fit in it"))?;
        let runs = table.iter().map(|run| run.check(round, guest_pages));
        let runs = runs.collect::<Result<Vec<_>, _>>()?;

        let pages_of = |wanted: fn(&&Run) -> bool| -> u64 {
            runs.iter().filter(wanted).map(|run| u64::from(run.span.len())).sum()
        };
        if pages_of(|_| true) > u64::from(MAX_PAGES) {
            return Err(invalid("it speaks of too many pages"));
        }
        let delta_pages = pages_of(|run| run.fill == Fill::Delta);
        // Limit the deltas: each costs the peer a few bytes, and us the hash of a whole page.
        if delta_pages > u64::from(MAX_LARGE_DATA_PAGES) {
            return Err(invalid("it has too many deltas"));
        }
        let (data, deltas) = <[Delta]>::ref_from_suffix_with_elems(data, narrow(delta_pages))
            .map_err(|_| invalid("its deltas do not fit in it"))?;
        let block_bytes: u64 = deltas.iter().map(|delta| delta.block_bytes() as u64).sum();
        let page_bytes = pages_of(|run| run.fill == Fill::Data) * PAGE_BYTES as u64;
        if page_bytes + block_bytes != data.len() as u64 {
            return Err(invalid("its data does not match its runs"));
        }
        Ok(Self { round, runs, data, deltas })
    }

    /// The round in which the source read the pages.
    pub fn round(&self) -> Round {
        self.round
    }

    /// Each run with its contents: the pages of a `Data` run, or the blocks of a `Delta` run.
    pub fn runs(&self) -> impl Iterator<Item = (Run, &'a [u8])> {
        let (mut rest, mut deltas) = (self.data, self.deltas.iter());
        self.runs.iter().map(move |&run| {
            let len = match run.fill {
                Fill::Data => run.span.bytes().len(),
                Fill::Delta => {
                    deltas.by_ref().take(run.span.len() as usize).map(Delta::block_bytes).sum()
                }
                Fill::Zero | Fill::Keep => 0,
            };
            (run, rest.split_off(..len).expect("`parse` compared the lengths"))
        })
    }

    /// Each page of the `Delta` runs, with its delta and its blocks.
    pub fn deltas(&self) -> impl Iterator<Item = (Page, &'a Delta, &'a [u8])> {
        let runs = self.runs().filter(|(run, _)| run.fill == Fill::Delta);
        let mut deltas = self.deltas;
        runs.flat_map(move |(run, mut blocks)| {
            let own = deltas.split_off(..run.span.len() as usize).expect("`parse` counted them");
            run.span.pages().zip(own).map(move |(page, delta)| {
                (page, delta, blocks.split_off(..delta.block_bytes()).expect("`runs` summed them"))
            })
        })
    }
}

impl WireRun {
    fn check(&self, round: Round, guest_pages: u32) -> Result<Run, Malformed> {
        let fill = match (self.fill, self.zero) {
            (0, 0) => Fill::Data,
            (1, 0) => Fill::Zero,
            (2, 0) if round == Round::FINAL => Fill::Keep,
            (3, 0) => Fill::Delta,
            _ => return Err(Malformed::Invalid("a run has no such fill")),
        };
        let start = self.start.get();
        match start.checked_add(self.len.get().into()) {
            Some(end) if start < end && end <= guest_pages => {
                Ok(Run { span: Span::new(start, end), fill })
            }
            _ => Err(Malformed::Invalid("a run is empty or outside the guest")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(start: u32, end: u32, fill: Fill) -> Run {
        Run { span: Span::new(start, end), fill }
    }

    fn sample() -> Vec<u8> {
        let mut builder = Builder::default();
        for (page, byte) in [(4, 7), (5, 8), (6, 0), (9, 9)] {
            builder.page(Span::page(page), true, |contents| contents.fill(byte));
        }
        builder.mark(run(20, 30, Fill::Keep));
        builder.finish().to_vec()
    }

    #[test]
    fn zero_pages_become_markers_and_neighbours_merge() {
        let body = sample();
        let pages = Pages::parse(&body, Round::FINAL, 30).unwrap();
        let seen: Vec<_> = pages.runs().map(|(run, data)| (run, data.last().copied())).collect();
        let expected = [
            (run(4, 6, Fill::Data), Some(8)),
            (run(6, 7, Fill::Zero), None),
            (run(9, 10, Fill::Data), Some(9)),
            (run(20, 30, Fill::Keep), None),
        ];
        assert_eq!(seen, expected);
    }

    #[test]
    fn pages_that_are_loaded_together_give_the_same_body_as_one_by_one() {
        let hasher = crate::delta::Hasher::new(&[3; _]);
        let base = hasher.hash(&[5; PAGE_BYTES]).signature();
        let mut pages = [1, 0, 2, 5, 0, 5, 3, 0].map(|byte| [byte; PAGE_BYTES]);
        (pages[3][300], pages[5][1], pages[5][4000]) = (6, 7, 8);
        let encode = |copy: Option<&[u8; PAGE_BYTES]>| {
            copy.filter(|it| it[0] == 5).map(|it| hasher.hash(it).delta_on(&base))
        };
        let (mut together, mut singly) = (Builder::default(), Builder::default());
        together.load(8).copy_from_slice(pages.as_flattened());
        for (page, contents) in (0..).zip(&pages) {
            together.add_loaded(page, true, encode);
            singly.page_or_delta(Span::page(page), true, |it| it.copy_from_slice(contents), encode);
        }
        assert_eq!((together.zero_pages(), together.deltas().len()), (3, 2));
        assert_eq!(together.finish()[..], singly.finish()[..]);
    }

    #[test]
    fn refuses_what_could_not_be_placed() {
        let body = sample();
        assert!(Pages::parse(&body, Round::FINAL, 29).is_err(), "outside the guest");
        assert!(Pages::parse(&body, Round::FIRST, 30).is_err(), "a clean list in precopy");
        assert!(Pages::parse(&body, Round(0), 30).is_err(), "no such round");
        assert!(Pages::parse(&body[1..], Round::FINAL, 30).is_err(), "short data");
        assert!(Pages::parse(&[0xff; 12], Round::FINAL, 30).is_err(), "endless runs");
    }
}
