//! Finds the dirty pages of *compared* chunks by their digests, which costs the agent CPU time and the
//! guest no fault. It is thread-safe.
//!
//! [`ChunkDigests`] keeps the account, and the [dirty log](super::dirty_log) says which chunks are
//! compared, and when.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use decant_memory::{Error, Ram, fastest_hasher};
use decant_protocol::backlog::Batch;
use decant_protocol::cast::narrow;
use decant_protocol::delta::{Digest, Hasher, Hashes, Key};
use decant_protocol::digests::{ChunkDigests, ZEROS};
use decant_protocol::pages::Fill;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Round, Span};
use decant_sabotage::Sabotage;
use parking_lot::Mutex;

/// Pages that are read at once: enough to pay for a system call, and few enough to stay in the cache.
const READ_PAGES: u32 = 32;

/// The same from the agent's own mapping, where the next pages are prefetched while these are hashed.
const MAPPED_READ_PAGES: u32 = 4;

/// What comparing a page takes, until that has been measured.
const USUAL_NANOS: u64 = 1000;

pub struct Comparer {
    /// It has the deltas' key, so that a page is hashed once for both.
    hasher: Hasher,
    read_pages: u32,
    /// `None` for a chunk that is not compared.
    chunks: Vec<Mutex<Option<ChunkDigests>>>,
    /// The pages of data that were compared so far, and how long they took. That is not CPU time,
    /// since a busy host slows the last comparison too.
    timed_pages: AtomicU64,
    timed_nanos: AtomicU64,
}

/// One read of a batch. If it is dropped and not [finished](Self::finish), its pages count as dirty.
pub struct Reading<'a> {
    comparer: &'a Comparer,
    round: Round,
    /// The batch's pages that lie in compared chunks, in the batch's order.
    pages: Vec<Page>,
    /// Of those that have been copied.
    digests: Vec<Digest>,
}

impl Comparer {
    pub fn new(ram: &Ram, key: &Key) -> Self {
        Self {
            hasher: fastest_hasher(key),
            read_pages: if ram.is_mapped() { MAPPED_READ_PAGES } else { crate::cpus::x("rp", READ_PAGES as f64) as u32 },
            chunks: ram.all().split(CHUNK_PAGES).map(|_| Mutex::default()).collect(),
            timed_pages: 0.into(),
            timed_nanos: 0.into(),
        }
    }

    /// See [`ChunkDigests::new`].
    pub fn begin(&self, chunk: Span) {
        *self.chunks[chunk.chunk()].lock() = Some(ChunkDigests::new(chunk));
    }

    pub fn end(&self, chunk: Span) {
        *self.chunks[chunk.chunk()].lock() = None;
    }

    pub fn has(&self, chunk: Span) -> bool {
        self.chunks[chunk.chunk()].lock().is_some()
    }

    /// Records that a scan in `round` has found `span` dirty.
    pub fn on_queued(&self, span: Span, round: Round) {
        span.split(CHUNK_PAGES)
            .for_each(|part| _ = self.with(part, |it| it.on_queued(part, round)));
    }

    /// Call this before any page of `batch` is read.
    pub fn begin_read(&self, batch: &Batch) -> Reading<'_> {
        let (round, mut pages) = (batch.round, Vec::new());
        let data = batch.runs.iter().filter(|run| run.fill == Fill::Data && round.is_precopy());
        for part in data.flat_map(|run| run.span.split(CHUNK_PAGES)) {
            self.with(part, |digests| {
                part.pages().for_each(|page| digests.begin_read(page, round));
                pages.extend(part.pages());
            });
        }
        Reading { comparer: self, round, digests: Vec::with_capacity(pages.len()), pages }
    }

    /// The pages of `chunks` that may differ from the destination's copies, in their order.
    pub fn dirty(&self, ram: &Ram, chunks: &[Span]) -> Result<Vec<Span>, Error> {
        let (mut buffer, mut dirty) = (vec![[0; PAGE_BYTES]; self.read_pages as usize], Vec::new());
        for &chunk in chunks {
            dirty.extend(self.dirty_in(ram, chunk, &mut buffer)?);
        }
        Ok(dirty)
    }

    fn dirty_in(
        &self,
        ram: &Ram,
        chunk: Span,
        buffer: &mut [[u8; PAGE_BYTES]],
    ) -> Result<Vec<Span>, Error> {
        let (began, data) = (Instant::now(), ram.data_in(chunk)?);
        let mut live = [ZEROS; CHUNK_PAGES as usize];
        for part in data.iter().flat_map(|span| span.split(self.read_pages)) {
            let copies = &mut buffer[..part.len() as usize];
            ram.read(part, copies.as_flattened_mut())?;
            for (page, copy) in part.pages().zip(copies) {
                if page + part.len() < chunk.end {
                    ram.prefetch(page + part.len());
                }
                live[(page - chunk.start) as usize] = self.hasher.hash(copy).digest();
            }
        }
        ram.check()?;
        self.timed_pages.fetch_add(data.iter().map(|span| u64::from(span.len())).sum(), Relaxed);
        self.timed_nanos.fetch_add(narrow(began.elapsed().as_nanos()), Relaxed);

        let digests = self.chunks[chunk.chunk()].lock();
        let digests = digests.as_ref().expect("only a chunk's own scan ends its comparison");
        let mut dirty = Vec::<Span>::new();
        for (page, live) in chunk.pages().zip(live) {
            match dirty.last_mut() {
                _ if digests.is_clean(page, live) => {}
                Some(last) if last.end == page => last.end += 1,
                _ => dirty.push(Span::page(page)),
            }
        }
        Ok(dirty)
    }

    /// How many of `pages`, which are no holes, have been dirtied since they were queued. It is only for
    /// planning.
    pub fn count_dirty(&self, ram: &Ram, pages: &[Page]) -> usize {
        let (mut buffer, mut count) = (vec![[0; PAGE_BYTES]; READ_PAGES as usize], 0);
        for pages in pages.chunks(buffer.len()) {
            let spans = Vec::from_iter(pages.iter().map(|&page| Span::page(page)));
            let copies = &mut buffer[..pages.len()];
            if ram.read_sparse(&spans, copies.as_flattened_mut()).is_err() {
                continue;
            }
            for (&page, copy) in pages.iter().zip(copies) {
                let live = self.hasher.hash(copy).digest();
                let is_dirty = |it: &mut ChunkDigests| !(it.is_queued(page) || it.is_clean(page, live));
                count += usize::from(self.with(Span::page(page), is_dirty) == Some(true));
            }
        }
        count
    }

    /// How long one worker takes to compare so many pages of data.
    pub fn time_for(&self, pages: u64) -> Duration {
        let nanos = self.timed_nanos.load(Relaxed).checked_div(self.timed_pages.load(Relaxed));
        Duration::from_nanos(pages * nanos.unwrap_or(crate::cpus::x("usual", USUAL_NANOS as f64) as u64))
    }

    pub fn compared_bytes(&self) -> u64 {
        self.timed_pages.load(Relaxed) * PAGE_BYTES as u64
    }

    fn with<T>(&self, within: Span, act: impl FnOnce(&mut ChunkDigests) -> T) -> Option<T> {
        self.chunks[within.chunk()].lock().as_mut().map(act)
    }
}

impl Reading<'_> {
    /// Takes the very bytes that are sent of each page of data, in the batch's order. `None` is a zero
    /// marker. Returns the copy's hashes, if it needed them.
    pub fn on_copy(&mut self, page: Page, copy: Option<&[u8; PAGE_BYTES]>) -> Option<Hashes> {
        self.pages.get(self.digests.len()).filter(|&&next| next == page)?;
        let hashes = copy.map(|copy| self.comparer.hasher.hash(copy));
        self.digests.push(hashes.as_ref().map_or(ZEROS, Hashes::digest));
        hashes
    }

    /// The read has succeeded. `live` copies a page, for a deliberate bug alone.
    pub fn finish(mut self, live: impl Fn(Page, &mut [u8; PAGE_BYTES])) {
        if Sabotage::DigestFromLivePage.is_on() {
            // As if the thread had been preempted between the two reads.
            std::thread::sleep(Duration::from_millis(1));
            for (&page, digest) in self.pages.iter().zip(&mut self.digests) {
                let mut copy = [0; _];
                live(page, &mut copy);
                *digest = self.comparer.hasher.hash(&copy).digest();
            }
        }
        let mut digests = self.digests.into_iter();
        for pages in self.pages.chunk_by(|a, b| a / CHUNK_PAGES == b / CHUNK_PAGES) {
            let mut chunk = self.comparer.chunks[Span::page(pages[0]).chunk()].lock();
            for (&page, digest) in pages.iter().zip(&mut digests) {
                chunk.iter_mut().for_each(|chunk| chunk.end_read(page, self.round, digest));
            }
        }
    }
}
