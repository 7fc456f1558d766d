//! The body of a frame of pages.
//!
//! ```text
//! the contents of each `Data` run, in order | runs | number of runs u32
//! a run:  first page u32 | pages u16 | fill u8 | zero u8
//! ```
//!
//! The runs come last because the sender learns which pages are zero only as it copies them.

use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::frame::Malformed;
use crate::{Buffer, PAGE_BYTES, Round, Span};

/// The most pages whose contents one frame carries.
pub const MAX_DATA_PAGES: u32 = 128;

/// The most pages that one frame speaks of.
pub const MAX_PAGES: u32 = 1 << 15;

/// The most runs in a batch: enough for a verdict on every other page.
pub const MAX_RUNS: usize = MAX_PAGES as usize / 2;

/// Bytes in a run.
pub const RUN_BYTES: usize = size_of::<WireRun>();

/// The longest body. Each page that is read may turn out to be a run of its own.
pub const MAX_BODY_BYTES: usize = MAX_DATA_PAGES as usize * PAGE_BYTES
    + (MAX_RUNS + MAX_DATA_PAGES as usize) * RUN_BYTES
    + size_of::<U32>();

/// What a run of pages holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fill {
    /// What the frame carries.
    Data = 0,
    /// Zeros. Such a marker has a round and overwrites older data, like any other copy.
    Zero = 1,
    /// What was last staged: the source's verdict that the guest has not written it since.
    Keep = 2,
}

/// Consecutive pages with the same fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Run {
    /// Which.
    pub span: Span,
    /// What they hold.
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

/// Builds bodies, one after another, in one buffer.
#[derive(Debug, Default)]
pub struct Builder {
    buffer: Buffer,
    data_bytes: usize,
    runs: Vec<Run>,
}

impl Builder {
    /// Starts a body.
    pub fn clear(&mut self) {
        self.data_bytes = 0;
        self.runs.clear();
    }

    /// Adds pages whose contents are not carried.
    pub fn mark(&mut self, run: Run) {
        assert_ne!(run.fill, Fill::Data);
        self.push(run);
    }

    /// Adds one page, which `copy` fills in. If `elide_zeros`, an empty one becomes a marker.
    pub fn page(&mut self, span: Span, elide_zeros: bool, copy: impl FnOnce(&mut [u8])) {
        static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
        assert_eq!(span.len(), 1);
        let contents = self.buffer.refill(self.data_bytes, PAGE_BYTES);
        // Look at the copy, not the original, which a running guest may change in between.
        copy(contents);
        if elide_zeros && *contents == ZEROS {
            self.push(Run { span, fill: Fill::Zero });
        } else {
            self.data_bytes += PAGE_BYTES;
            self.push(Run { span, fill: Fill::Data });
        }
    }

    /// How many pages are zero markers.
    pub fn zero_pages(&self) -> u32 {
        self.runs.iter().filter(|run| run.fill == Fill::Zero).map(|run| run.span.len()).sum()
    }

    /// The finished body.
    pub fn finish(&mut self) -> &mut Buffer {
        self.buffer.truncate(self.data_bytes);
        for &Run { span, fill } in &self.runs {
            let len = u16::try_from(span.len()).expect("a batch is at most MAX_PAGES");
            let run =
                WireRun { start: span.start.into(), len: len.into(), fill: fill as u8, zero: 0 };
            self.buffer.append(run.as_bytes());
        }
        self.buffer.append(U32::new(self.runs.len() as u32).as_bytes());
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

/// A body that has been checked from end to end, so that placing it cannot fail half way.
#[derive(Debug)]
pub struct Pages<'a> {
    round: Round,
    runs: Vec<Run>,
    data: &'a [u8],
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
        if pages_of(|run| run.fill == Fill::Data) * PAGE_BYTES as u64 != data.len() as u64 {
            return Err(invalid("its data does not match its runs"));
        }
        Ok(Self { round, runs, data })
    }

    /// The round in which they were read.
    pub fn round(&self) -> Round {
        self.round
    }

    /// Each run with its contents, which are empty unless its fill is `Data`.
    pub fn runs(&self) -> impl Iterator<Item = (Run, &'a [u8])> {
        let mut rest = self.data;
        self.runs.iter().map(move |&run| {
            let len = if run.fill == Fill::Data { run.span.bytes().len() } else { 0 };
            (run, rest.split_off(..len).expect("`parse` compared the lengths"))
        })
    }
}

impl WireRun {
    fn check(&self, round: Round, guest_pages: u32) -> Result<Run, Malformed> {
        let fill = match (self.fill, self.zero) {
            (0, 0) => Fill::Data,
            (1, 0) => Fill::Zero,
            (2, 0) if round == Round::FINAL => Fill::Keep,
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
    fn refuses_what_could_not_be_placed() {
        let body = sample();
        assert!(Pages::parse(&body, Round::FINAL, 29).is_err(), "outside the guest");
        assert!(Pages::parse(&body, Round::FIRST, 30).is_err(), "a verdict in precopy");
        assert!(Pages::parse(&body, Round(0), 30).is_err(), "no such round");
        assert!(Pages::parse(&body[1..], Round::FINAL, 30).is_err(), "short data");
        assert!(Pages::parse(&[0xff; 12], Round::FINAL, 30).is_err(), "endless runs");
    }
}
