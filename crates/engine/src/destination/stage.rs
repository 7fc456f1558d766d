//! Stores received pages in the destination's guest RAM. **The network never writes to a page that
//! the guest can see.**
//!
//! A page is *staged* (written through the agent's own mapping), perhaps many times; then marked
//! *final*, once; and only then *published* (mapped into the guest by `UFFDIO_CONTINUE`). A chunk's
//! lock is taken only when a whole frame has arrived, so a stalled stream holds no lock that an
//! urgent copy of the same page needs.
//!
//! A delta is applied to a private copy of its page, which is checked and then staged like a page that
//! came whole. So the guest's memory never holds a page that is half patched.

use std::sync::atomic::{AtomicU32, Ordering};

use decant_memory::Error as MemoryError;
use decant_protocol::delta::Hasher;
use decant_protocol::frame::Malformed;
use decant_protocol::page_versions::{Base, Claim, PageVersions};
use decant_protocol::pages::{Fill, Pages, Run};
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, PageSet, Round, Span};
use decant_sabotage::Sabotage;
use parking_lot::Mutex;

/// What the stage needs of a guest's memory.
pub trait Memory {
    /// Every page.
    fn all(&self) -> Span;
    /// Allocates a chunk (`MADV_POPULATE_WRITE`), so that writing it cannot raise SIGBUS.
    fn allocate(&self, chunk: Span) -> Result<(), MemoryError>;
    /// Whether a failed attempt has left a copy of a chunk.
    fn has_remnant(&self, _chunk: Span) -> bool {
        false
    }
    /// Gives that copy, and frees its memory.
    fn take_remnant(&self, _chunk: Span) -> Option<Vec<u8>> {
        None
    }
    /// Whether no page of `span` is allocated.
    fn is_hole(&self, span: Span) -> Result<bool, MemoryError>;
    /// Copies pages out.
    fn read(&self, span: Span, into: &mut [u8]) -> Result<(), MemoryError>;
    /// A hint that `page` will be read soon.
    fn prefetch(&self, _page: Page) {}
    /// Copies pages in. It can fail half way if the balloon has punched them, and may be repeated.
    fn write(&self, span: Span, contents: &[u8]) -> Result<(), MemoryError>;
    /// Stores zeros.
    fn zero(&self, span: Span) -> Result<(), MemoryError>;
    /// Marks pages final, in a bitmap that survives the agent's crash.
    fn set_final(&self, span: Span);
    /// The ranges of `span` that are final.
    fn finals(&self, span: Span) -> Vec<Span>;
    /// Maps pages into the guest (`UFFDIO_CONTINUE`). Holes are skipped.
    fn publish(&self, span: Span) -> Result<(), MemoryError>;
    /// Publishes several spans, which may be quicker than one by one.
    fn publish_all(&self, spans: &[Span]) -> Result<(), MemoryError> {
        spans.iter().try_for_each(|&span| self.publish(span))
    }
    /// Shows a page that a thread waits for. If the guest has discarded it since, it holds zeros.
    fn publish_faulted(&self, page: Page) -> Result<(), MemoryError> {
        self.publish(Span::page(page))
    }
}

/// Why a frame's pages were not stored.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The peer is at fault, and its connection should end.
    #[error(transparent)]
    Frame(#[from] Malformed),
    /// This host's memory failed, and the migration should end.
    #[error(transparent)]
    Memory(#[from] MemoryError),
}

/// The result of storing a frame.
#[derive(Debug, Default)]
pub struct Placement {
    /// Pages that became final, and that wait for [`Stage::publish_rest`].
    pub kept: Vec<Span>,
    /// Final pages to publish at once.
    filled: Vec<Span>,
    /// How many pages were dropped, because a newer or final copy was there.
    pub stale: u32,
    /// Pages whose deltas did not fit the copies that were there.
    pub refused: Vec<Page>,
}

/// When the pages that a frame makes final are published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Publish {
    /// As they are placed, but for those that the frame only calls clean.
    Now,
    /// When the guest faults on them, or by [`Stage::publish_rest`].
    Later,
}

/// See the [module](self).
pub struct Stage<M> {
    memory: M,
    chunks: Vec<Mutex<Chunk>>,
    /// How many pages are not final.
    missing: AtomicU32,
    /// How many pages of data the first round has brought.
    first_copies: AtomicU32,
}

struct Chunk {
    versions: PageVersions,
    allocated: bool,
    /// A write has failed half way, so a page that was never staged may not hold zeros.
    is_smudged: bool,
    /// Final pages that are not yet mapped into the guest.
    unpublished: Vec<Span>,
}

impl<M: Memory> Stage<M> {
    /// The stage of a guest whose file is empty.
    pub fn fresh(memory: M) -> Self {
        Self::new(memory, |_| PageVersions::fresh())
    }

    /// The stage of a guest that an earlier agent was filling.
    pub fn recovered(memory: M) -> Self {
        Self::new(memory, |finals| PageVersions::recovered(finals.iter().copied()))
    }

    fn new(memory: M, versions: impl Fn(&[Span]) -> PageVersions) -> Self {
        let mut missing = memory.all().len();
        let chunk = |span| {
            let finals = memory.finals(span);
            missing -= finals.iter().map(|span| span.len()).sum::<u32>();
            Mutex::new(Chunk {
                versions: versions(&finals),
                allocated: false,
                is_smudged: false,
                unpublished: finals,
            })
        };
        let chunks = memory.all().split(CHUNK_PAGES).map(chunk).collect();
        Self { memory, chunks, missing: missing.into(), first_copies: 0.into() }
    }

    /// The guest's memory.
    pub fn memory(&self) -> &M {
        &self.memory
    }

    /// Every page.
    pub fn all(&self) -> Span {
        self.memory.all()
    }

    /// Whether every page is final.
    pub fn is_whole(&self) -> bool {
        self.missing() == 0
    }

    /// How many pages are not final.
    pub fn missing(&self) -> u32 {
        self.missing.load(Ordering::Acquire)
    }

    /// The bytes of the pages that the first round has brought.
    pub fn first_round_bytes(&self) -> u64 {
        u64::from(self.first_copies.load(Ordering::Relaxed)) * PAGE_BYTES as u64
    }

    /// Stores a frame. Deltas need the session's `hasher`.
    pub fn place(
        &self,
        pages: &Pages,
        hasher: Option<&Hasher>,
        publish: Publish,
    ) -> Result<Placement, Error> {
        let mut placed = Placement::default();
        let outcome = self.place_runs(pages, hasher, publish, &mut placed);
        // Publish even if the frame failed half way, since no later copy of a final page is
        // accepted.
        self.memory.publish_all(&std::mem::take(&mut placed.filled))?;
        outcome.map(|()| placed)
    }

    fn place_runs(
        &self,
        pages: &Pages,
        hasher: Option<&Hasher>,
        publish: Publish,
        placed: &mut Placement,
    ) -> Result<(), Error> {
        let round = pages.round();
        for (run, contents) in pages.runs().filter(|(run, _)| run.fill != Fill::Delta) {
            self.place_run(run, round, contents, publish, placed)?;
        }
        let mut copy = [0; PAGE_BYTES];
        let mut deltas = pages.deltas().peekable();
        while let Some((page, delta, blocks)) = deltas.next() {
            let hasher = hasher.ok_or(Malformed::Invalid("deltas were not agreed"))?;
            let span = Span::page(page);
            match self.base(page, round)? {
                Base::Superseded => placed.stale += 1,
                Base::Missing => placed.refused.push(page),
                Base::Staged => {
                    // Without the lock, so that streams hash side by side. If another writes the
                    // page meanwhile, the torn copy fails the delta's checks.
                    if self.memory.read(span, &mut copy).is_err() {
                        placed.refused.push(page);
                        continue;
                    }
                    if let Some(&(next, ..)) = deltas.peek() {
                        self.memory.prefetch(next);
                    }
                    match hasher.patch(&mut copy, delta, blocks) {
                        Ok(()) => {
                            let run = Run { span, fill: Fill::Data };
                            self.place_run(run, round, &copy, publish, placed)?
                        }
                        Err(_) => placed.refused.push(page),
                    }
                }
            }
        }
        Ok(())
    }

    fn base(&self, page: Page, round: Round) -> Result<Base, MemoryError> {
        let chunk = &mut *self.chunks[Span::page(page).chunk()].lock();
        if !chunk.allocated && self.memory.has_remnant(self.chunk_of(page)) {
            self.allocate_locked(chunk, page)?;
        }
        Ok(match chunk.versions.base(page, round) {
            // Reading a hole would fill it, or raise SIGBUS if the tmpfs is full.
            Base::Staged if !chunk.allocated => Base::Missing,
            base => base,
        })
    }

    fn chunk_of(&self, page: Page) -> Span {
        Span::around(page, CHUNK_PAGES).within(self.all())
    }

    /// The chunks that are worth keeping if the attempt fails.
    pub fn filled_chunks(&self) -> PageSet {
        let is_filled = |span: &Span| {
            let chunk = self.chunks[span.chunk()].lock();
            chunk.allocated && chunk.versions.holds_pages()
        };
        PageSet::of(self.all().end, self.all().split(CHUNK_PAGES).filter(is_filled))
    }

    fn place_run(
        &self,
        run: Run,
        round: Round,
        contents: &[u8],
        publish: Publish,
        placed: &mut Placement,
    ) -> Result<(), Error> {
        for span in run.span.split(CHUNK_PAGES) {
            let contents = |span: Span| &contents[offset(run.span, span)..][..span.bytes().len()];
            let is_hidden = run.fill == Fill::Keep || publish == Publish::Later;
            let (claims, allocated) = self.fill(Run { span, ..run }, round, is_hidden, contents)?;
            placed.stale += span.len() - claims.iter().map(|claim| claim.span.len()).sum::<u32>();
            // A hole cannot be published. The guest's first fault on it gives it memory.
            if allocated && round == Round::FINAL {
                let finals = if is_hidden { &mut placed.kept } else { &mut placed.filled };
                finals.extend(claims.iter().map(|claim| claim.span));
            }
        }
        Ok(())
    }

    /// Raises the versions of a run that lies in one chunk, and writes the pages that were older.
    /// Returns those, and whether the chunk is allocated.
    fn fill<'a>(
        &self,
        run: Run,
        round: Round,
        is_hidden: bool,
        contents: impl Fn(Span) -> &'a [u8],
    ) -> Result<(Vec<Claim>, bool), Error> {
        let chunk = &mut *self.chunks[run.span.chunk()].lock();
        if !chunk.allocated && (run.fill == Fill::Data || !self.memory.is_hole(run.span)?) {
            self.allocate_locked(chunk, run.span.start)?;
        }
        // Versions rise only once every write has succeeded, so that a failed frame can be repeated.
        let mut versions = chunk.versions.clone();
        let claims = versions.claim(run, round)?;
        let last = round == Round::FINAL && run.fill == Fill::Data;
        Sabotage::PublishedEarly.strike(last, || self.memory.publish(run.span));
        Sabotage::BulkOverFinal.strike(last, || self.memory.write(run.span, contents(run.span)));
        let written = claims.iter().try_for_each(|&Claim { span, blank }| match run.fill {
            Fill::Zero if Sabotage::ZeroMarkerDropped.is_on() => Ok(()),
            Fill::Data => self.memory.write(span, contents(span)),
            Fill::Zero if chunk.allocated && (!blank || chunk.is_smudged) => self.memory.zero(span),
            Fill::Zero | Fill::Keep => Ok(()),
            Fill::Delta => unreachable!("a delta is placed as the page that it makes"),
        });
        written.inspect_err(|_| chunk.is_smudged = true)?;
        chunk.versions = versions;
        for &Claim { span, .. } in &claims {
            if (round, run.fill) == (Round::FIRST, Fill::Data) {
                self.first_copies.fetch_add(span.len(), Ordering::Relaxed);
            }
            if round == Round::FINAL {
                self.memory.set_final(span);
                self.missing.fetch_sub(span.len(), Ordering::Release);
                if is_hidden || !chunk.allocated {
                    chunk.unpublished.push(span);
                }
            }
        }
        Ok((claims, chunk.allocated))
    }

    /// Allocates the chunk that holds `page`.
    pub fn allocate(&self, page: Page) -> Result<(), MemoryError> {
        self.allocate_locked(&mut self.chunks[Span::page(page).chunk()].lock(), page)
    }

    fn allocate_locked(&self, chunk: &mut Chunk, page: Page) -> Result<(), MemoryError> {
        if chunk.allocated {
            return Ok(());
        }
        let whole = self.chunk_of(page);
        let remnant = self.memory.take_remnant(whole);
        self.memory.allocate(whole)?;
        chunk.allocated = true;
        let Some(remnant) = remnant else { return Ok(()) };
        // A zero marker may have come first, and left its pages as holes.
        chunk.versions.adopt_remnant(whole).into_iter().try_for_each(|blank| {
            self.memory.write(blank, &remnant[offset(whole, blank)..][..blank.bytes().len()])
        })
    }

    /// Resolves a page fault on `page` if the page is final, and returns whether it was.
    ///
    /// A final page is never fetched again: the guest may have written it, and the kernel unmapped
    /// it since.
    pub fn answer(&self, page: Page) -> Result<bool, MemoryError> {
        let is_final = !self.memory.finals(Span::page(page)).is_empty();
        if is_final {
            self.allocate(page)?;
            self.memory.publish_faulted(page)?;
        }
        Ok(is_final)
    }

    /// Whether the chunk of `page` has final pages that are not yet published.
    pub fn has_hidden(&self, page: Page) -> bool {
        !self.chunks[Span::page(page).chunk()].lock().unpublished.is_empty()
    }

    /// Publishes the remaining final pages in the chunk of `page`, which must be allocated.
    pub fn publish_rest(&self, page: Page) -> Result<(), MemoryError> {
        let hidden = std::mem::take(&mut self.chunks[Span::page(page).chunk()].lock().unpublished);
        self.memory.publish_all(&hidden)
    }
}

/// Where `part` starts in the contents of `whole`.
fn offset(whole: Span, part: Span) -> usize {
    (part.start - whole.start) as usize * PAGE_BYTES
}
