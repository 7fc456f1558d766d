//! Dirty page tracking by a log that the VMM keeps, for writes that its page tables do not show.
//!
//! # The hazard
//!
//! Any read of the log empties it. So every bit that is read goes into one set here first, under one lock,
//! and leaves that only for a caller who has had its page watched again, and will read the page afterwards.

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use decant_protocol::{PageSet, Span};

use crate::{Error, GuestView, region};

/// The most that is asked for at once, which bounds how long the VMM stands still: 1 GiB.
const PIECE_PAGES: u32 = 1 << 18;

/// A scan takes the log as it was last synced, until so many times as long has passed as that sync took.
const REST_PER_SYNC: u32 = 20;

/// A VMM's own log of the writes to its guest's RAM. It may note a write late, but before the guest's pause ends.
///
/// A range is of the VMM's addresses. It lies in one region, starts at a multiple of 64 pages of that, and has
/// at most 1 GiB. The answer has a bit for each page, and may omit what an earlier answer had.
pub trait WriteLog: Debug + Send + Sync {
    /// Why page tables cannot track this guest, if they cannot.
    fn why_needed(&self) -> Option<&'static str>;

    /// Switches the log on. From then on the guest's balloon frees no page.
    fn start(&self) -> io::Result<()>;

    /// Gathers what KVM and the devices' backends have noted.
    fn sync(&self) -> io::Result<()>;

    /// The pages that were written until the last sync. It costs the guest no fault.
    fn peek(&self, addresses: Range<u64>) -> io::Result<Vec<u64>>;

    /// The same, and any write that a later read of those pages misses will be noted anew.
    fn take(&self, addresses: Range<u64>) -> io::Result<Vec<u64>>;

    /// Whether the vCPUs are emulated. One that races a read of the log may then write a page of that
    /// answer unnoted, until the next read.
    fn is_emulated(&self) -> bool;

    /// Switches the log off for good, and fails every call that is under way. It never blocks.
    fn stop(&self);

    /// Keeps the guest's next move from relying on the log.
    fn distrust(&self, doubt: Doubt);
}

/// Why a move has given up on a [`WriteLog`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    /// Pages that were to pass for clean differ on the two hosts.
    #[error("QEMU's dirty log has missed writes to {missed} of {sampled} sampled pages")]
    Missed {
        /// How many differ.
        missed: usize,
        /// How many were compared.
        sampled: usize,
    },
    /// The destination cannot compare pages.
    #[error("a destination's decant was too old to check QEMU's dirty log; upgrade decant there")]
    Unchecked,
}

/// What [`Tracker`](crate::Tracker) does for a guest that has a log.
#[derive(Debug)]
pub(crate) struct Logged {
    log: Arc<dyn WriteLog>,
    view: Arc<GuestView>,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    /// What has been read from the log, and not been taken.
    dirty: PageSet,
    /// Those of them that an emulated vCPU may be writing unnoted. They stay dirty until the next sync.
    racing: Vec<Span>,
    next_sync: Instant,
    /// Whether the last sync came after the guest's pause.
    is_settled: bool,
}

type Read = fn(&dyn WriteLog, Range<u64>) -> io::Result<Vec<u64>>;
const PEEK: Read = |log, addresses| log.peek(addresses);
const TAKE: Read = |log, addresses| log.take(addresses);

impl Logged {
    pub fn start(log: Arc<dyn WriteLog>, view: Arc<GuestView>) -> Result<Self, Error> {
        log.start().map_err(Error::Log)?;
        let dirty = PageSet::empty(view.all().end);
        let state =
            State { dirty, racing: Vec::new(), next_sync: Instant::now(), is_settled: false }
                .into();
        Ok(Self { log, view, state })
    }

    pub fn refresh(&self) -> Result<(), Error> {
        self.sync(&mut self.state())
    }

    pub fn settle(&self) -> Result<(), Error> {
        let mut state = self.state();
        if !state.is_settled {
            self.sync(&mut state)?;
            state.is_settled = true;
        }
        Ok(())
    }

    pub fn dirty(&self, span: Span) -> Result<Vec<Span>, Error> {
        let mut state = self.state();
        if !self.log.is_emulated() {
            self.read(&mut state, span, PEEK)?;
        }
        Ok(state.dirty.runs(span).collect())
    }

    pub fn take_dirty(&self, span: Span) -> Result<Vec<Span>, Error> {
        let mut state = self.state();
        if Instant::now() >= state.next_sync {
            self.sync(&mut state)?;
        }
        if !self.log.is_emulated() {
            self.read(&mut state, span, TAKE)?;
        }
        let State { dirty, racing, .. } = &mut *state;
        let taken = dirty.runs(span).collect();
        dirty.remove(span);
        racing
            .iter()
            .map(|run| run.within(span))
            .filter(|run| !run.is_empty())
            .for_each(|run| dirty.insert(run));
        Ok(taken)
    }

    fn sync(&self, state: &mut State) -> Result<(), Error> {
        let began = Instant::now();
        self.log.sync().map_err(Error::Log)?;
        // Each read waits for every emulated vCPU, and a throttled one stands still for long. So all RAM is
        // read here, and none for each chunk. The second read ends any race with the first.
        if self.log.is_emulated() {
            self.read(state, self.view.all(), TAKE)?;
            state.racing = self.read(state, self.view.all(), PEEK)?;
        }
        state.next_sync = began + (REST_PER_SYNC * began.elapsed()).max(Duration::from_millis(1));
        Ok(())
    }

    /// Gives what it has added to the dirty pages. It may read some on either side of `span` too.
    fn read(&self, state: &mut State, span: Span, read: Read) -> Result<Vec<Span>, Error> {
        const WORD: u32 = PageSet::WORD_PAGES;
        let mut found = Vec::new();
        for region in self.view.split(self.view.all()) {
            let inside = span.within(region.span());
            if inside.is_empty() {
                continue;
            }
            let Span { start, end } = region.to_local(inside);
            let words = Span::new(start / WORD * WORD, end.next_multiple_of(WORD));
            for local in words.within(region.local).split(PIECE_PAGES) {
                let bits = read(&*self.log, region::addresses(region.region.address, local));
                let all = local.len().next_multiple_of(WORD);
                let bits = PageSet::from_words(all, bits.map_err(Error::Log)?);
                let first = region.global(local).start;
                for run in bits.expect("a log gives a bit a page").runs(Span::new(0, local.len())) {
                    let run = Span::new(first + run.start, first + run.end);
                    state.dirty.insert(run);
                    found.push(run);
                }
            }
        }
        Ok(found)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl Drop for Logged {
    fn drop(&mut self) {
        self.log.stop();
    }
}
