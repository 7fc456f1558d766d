//! Dirty page tracking on the source, by userfaultfd write-protection. It is thread-safe.
//!
//! A chunk is *armed* (`UFFDIO_WRITEPROTECT`) only just before its first read, so hot memory keeps
//! its huge mappings, and costs the guest no fault, until the cold memory has gone. A chunk that is
//! a hole is never armed, unless only reading it shows that, which is then done once and not in the
//! last scan. From then on the page tables list an armed chunk's dirty pages.
//!
//! # The hazard
//!
//! The page tables know nothing of writes to a chunk that is not armed, and some kernels call such
//! a chunk clean. So they are never asked: **in an unarmed chunk, every page that is not a hole is
//! dirty.** A page that is a hole holds zeros, and that is clean only if it was sent as a hole. So a
//! chunk that is sent as data is armed, even if the guest's balloon has made it a hole since.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use decant_memory::{DiscardLog, Error as MemoryError, Ram, Tracker};
use decant_protocol::backlog::DiskTicket;
use decant_protocol::{CHUNK_PAGES, PageSet, Span};
use decant_sabotage::Sabotage;
use decant_threads::spawn_scoped;

use super::disk_barrier::DiskBarrier;
use crate::{Error, Guest, stand_in};

/// A scan of all memory uses up to `WALKERS` threads, each with a multiple of `WALK_PAGES` (1 GiB).
const WALKERS: u32 = 8;
const WALK_PAGES: u32 = 512 * CHUNK_PAGES;

pub struct DirtyLog {
    pub disks: DiskBarrier,
    pub discards: DiscardLog,
    tracker: Tracker,
    ram: Ram,
    /// Whether each chunk has been write-protected.
    is_armed: Vec<AtomicBool>,
    was_hole: OnceLock<Vec<bool>>,
}

impl DirtyLog {
    pub fn new(guest: &Guest, disks: DiskBarrier) -> Result<Self, Error> {
        let (ram, view) = guest.memory()?;
        let discards = DiscardLog::new(&ram)?;
        let tracker = Tracker::new(Arc::new(view), guest.vmm.attachment().pid)?;
        if let Some(faults) = tracker.write_faults() {
            stand_in::leave_note(&guest.ram, guest.vmm.attachment().pid, faults)
                .inspect_err(|_| guest.restore())
                .map_err(Error::Guard)?;
        }
        let is_armed = ram.all().split(CHUNK_PAGES).map(|_| false.into()).collect();
        Ok(Self { disks, discards, tracker, ram, is_armed, was_hole: OnceLock::new() })
    }

    /// Precopy will send these pages as holes, unless they are found dirty.
    pub fn start(&self, holes: &PageSet) {
        let chunks = self.ram.all().split(CHUNK_PAGES);
        _ = self.was_hole.set(chunks.map(|chunk| holes.count(chunk) == chunk.len()).collect());
    }

    pub fn is_armed(&self, chunk: Span) -> bool {
        self.is_armed[chunk.chunk()].load(Ordering::Acquire)
    }

    /// The dirty pages of `span`, which is whole chunks, in no order. It clears no dirty bit, so it
    /// causes the guest no faults.
    pub fn dirty(&self, span: Span) -> Result<Vec<Span>, MemoryError> {
        self.find_dirty(span, Ram::data_in)
    }

    fn likely_dirty(&self, span: Span) -> Result<Vec<Span>, MemoryError> {
        self.find_dirty(span, Ram::likely_data_in)
    }

    fn find_dirty(
        &self,
        span: Span,
        data_in: fn(&Ram, Span) -> Result<Vec<Span>, MemoryError>,
    ) -> Result<Vec<Span>, MemoryError> {
        let mut dirty = Vec::new();
        for (run, is_armed) in self.runs(span.split(CHUNK_PAGES)) {
            dirty.extend(match is_armed {
                true => {
                    [self.tracker.dirty(run)?, self.discards.discarded(&self.ram, run)?].concat()
                }
                false if Sabotage::UnarmedChunkTrusted.is_on() => Vec::new(),
                false => data_in(&self.ram, run)?,
            });
        }
        Ok(dirty)
    }

    /// Like [`Self::dirty`], for all memory and on several threads. It may miss a page of an unarmed
    /// chunk, so it is only for planning.
    pub fn all_dirty(&self) -> Result<Vec<Span>, MemoryError> {
        let all = self.ram.all();
        let mut parts = all.split(all.len().div_ceil(WALKERS).next_multiple_of(WALK_PAGES));
        let first = parts.next();
        std::thread::scope(|scope| {
            let others: Vec<_> = parts
                .map(|part| (part, spawn_scoped(scope, "walker", move || self.likely_dirty(part))))
                .collect();
            let mut dirty = first.map_or(Ok(Vec::new()), |part| self.likely_dirty(part))?;
            for (part, walker) in others {
                dirty.extend(match walker {
                    Ok(walker) => walker.join().expect("a walker panicked")?,
                    Err(_) => self.likely_dirty(part)?,
                });
            }
            Ok(dirty)
        })
    }

    /// Returns the dirty pages of `chunks` and write-protects them, so that they count as clean
    /// from now on. They may be read once the ticket has passed. Two threads must not take one
    /// chunk at once.
    pub fn take_dirty(&self, chunks: &[Span]) -> Result<(Vec<Span>, DiskTicket), MemoryError> {
        let mut dirty = Vec::new();
        // One call for neighbouring chunks, since each call flushes the TLBs of all the guest's cores.
        for (run, is_armed) in self.runs(chunks.iter().copied()) {
            dirty.extend(if is_armed { self.tracker.take_dirty(run)? } else { self.arm(run)? });
            dirty.extend(self.discards.take_discarded(&self.ram, run)?);
        }
        self.discards.watch(&self.ram, &dirty)?;
        let ticket = if dirty.is_empty() { DiskTicket::default() } else { self.disks.request() };
        Ok((dirty, ticket))
    }

    /// Arms the chunks of `span` but those that have been holes from the start, and gives their data.
    fn arm(&self, span: Span) -> Result<Vec<Span>, MemoryError> {
        let mut chunks = Vec::new();
        for chunk in span.split(CHUNK_PAGES) {
            let was_hole = self.was_hole.get().is_some_and(|chunks| chunks[chunk.chunk()]);
            let is_spared = was_hole && !self.ram.reads_holes(chunk) && self.ram.is_hole(chunk)?;
            chunks.extend((!is_spared).then_some(chunk));
        }
        let mut data = Vec::new();
        for (run, _) in self.runs(chunks) {
            self.tracker.arm(run)?;
            for chunk in run.split(CHUNK_PAGES) {
                self.is_armed[chunk.chunk()].store(true, Ordering::Release);
            }
            // List the pages after arming, so that a hole that is filled from now on shows as
            // dirty.
            data.extend(self.ram.data_in(run)?);
        }
        Ok(data)
    }

    /// Merges neighbouring chunks that are both armed or both unarmed. The flag says which.
    fn runs(&self, chunks: impl IntoIterator<Item = Span>) -> Vec<(Span, bool)> {
        let mut runs: Vec<(Span, bool)> = Vec::new();
        for chunk in chunks {
            let is_armed = self.is_armed(chunk);
            match runs.last_mut() {
                Some((run, was_armed)) if (run.end, *was_armed) == (chunk.start, is_armed) => {
                    run.end = chunk.end
                }
                _ => runs.push((chunk, is_armed)),
            }
        }
        runs
    }
}
