//! Dirty page tracking on the source, by userfaultfd write-protection or by [the VMM's own log](WriteLog),
//! which then stands in for the page tables below. It is thread-safe.
//!
//! A chunk is *armed* (`UFFDIO_WRITEPROTECT`) only just before its first read, so hot memory keeps
//! its huge mappings, and costs the guest no fault, until the cold memory has gone. A chunk that is
//! a hole is never armed, unless only reading it shows that, which is then done once and not in the
//! last scan. From then on the page tables list an armed chunk's dirty pages.
//!
//! Tracking by page costs a guest a fault for each page that it touches. Where the
//! [policy](super::policy::Tracking) finds that too dear, a chunk is *compared* instead: its dirty pages are
//! found by [their digests](super::comparer). It is protected whole, once, or not at all, and is a
//! *suspect* unless the kernel shows that protection. In the end each suspect goes over to tracking by
//! page, so that little is left to compare after the pause.
//!
//! ```text
//! unarmed ─┬──────────────────────────────────────┬─> by page
//!          └─> compared: protected ──> suspect ───┘
//! ```
//!
//! # The hazards
//!
//! The page tables know nothing of writes to a chunk that is not armed, and some kernels call such
//! a chunk clean. So they are never asked: **in an unarmed chunk, every page that is not a hole is
//! dirty.** A page that is a hole holds zeros, and that is clean only if it was sent as a hole. So a
//! chunk that is sent as data is armed, even if the guest's balloon has made it a hole since.
//!
//! A comparison can miss a write that comes during it. A suspect stays one, so the next finds that
//! write. But the last has no next: **protect by page, wait for the disks, and only then compare.**

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use decant_core::timeout::TICK;
use decant_memory::{
    Coarse, DiscardLog, Doubt, Error as MemoryError, Ram, Tracker, Usage, WriteLog,
};
use decant_protocol::backlog::DiskTicket;
use decant_protocol::cast::narrow;
use decant_protocol::delta::Key;
use decant_protocol::{CHUNK_PAGES, Page, PageSet, Round, Span};
use decant_sabotage::Sabotage;
use decant_threads::spawn_scoped;
use parking_lot::Mutex;
use rustix::thread::sched_getaffinity;

use super::comparer::Comparer;
use super::disk_barrier::DiskBarrier;
use super::policy::ScanTime;
use crate::cpus::thread_cpu_time;
use crate::{Error, Guest, sample, stand_in};

/// A peek has a thread for each GiB, up to this many and the agent's cores.
const MAX_WALKERS: u32 = 8;
const WALKER_PAGES: u32 = 512 * CHUNK_PAGES;

/// Such a thread takes 256 MiB at a time.
const WALK_PAGES: u32 = 128 * CHUNK_PAGES;

/// So few dirty ranges among those add little to the time of their scan.
const MAX_CLEAN_RUNS: usize = 256;

/// A peek compares one page in this many at most. It is odd, so as not to fall in step with the guest.
const MIN_PROBE_STRIDE: u64 = 257;

/// It compares no more than about so many, which give the dirty share to a percent or two.
const MAX_PROBES: u64 = 1024;

pub struct DirtyLog {
    pub disks: DiskBarrier,
    pub discards: DiscardLog,
    tracker: Tracker,
    /// It is used only from [`Self::choose_tracker`] on, if then.
    vmms_log: Option<Arc<dyn WriteLog>>,
    ram: Ram,
    /// Whether each chunk has been write-protected.
    is_armed: Vec<AtomicBool>,
    was_hole: OnceLock<Vec<bool>>,
    comparer: OnceLock<Comparer>,
    advice: Mutex<Advice>,
    walkers: u32,
}

/// Which chunks to compare. Any advice is safe.
#[derive(Default)]
pub struct Advice {
    /// For each chunk, whether the guest writes much of it. None is, beyond the list's end.
    pub is_hot: Vec<bool>,
    /// Every chunk that can be protected whole, too.
    pub spares_reads: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tracked {
    Unarmed,
    Compared,
    ByPage,
}

/// What a peek finds. It may miss a page, so it is only for planning.
#[derive(Default)]
pub struct Peek {
    pub dirty: Vec<Span>,
    pub suspects: Suspects,
    /// Of the memory that is tracked by page and nearly clean, if all walkers had a core.
    pub clean_scan: ScanTime,
}

impl Peek {
    fn add(&mut self, Self { dirty, suspects, clean_scan }: Self) {
        self.dirty.extend(dirty);
        self.suspects.chunks.extend(suspects.chunks);
        self.suspects.pages += suspects.pages;
        self.suspects.dirty += suspects.dirty;
        self.clean_scan.pages += clean_scan.pages;
        self.clean_scan.time += clean_scan.time;
    }
}

#[derive(Default)]
pub struct Suspects {
    pub chunks: Vec<Span>,
    /// How many pages of data they have; `dirty` is about how many of those are dirty.
    pub pages: u64,
    pub dirty: u64,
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
        let (was_hole, comparer, advice) = Default::default();
        let cores = sched_getaffinity(None).map_or(1, |cpus| cpus.count());
        let walkers = ram.all().len().div_ceil(WALKER_PAGES).min(MAX_WALKERS).min(cores);
        let vmms_log = guest.vmm.write_log();
        Ok(Self {
            disks,
            discards,
            tracker,
            vmms_log,
            ram,
            is_armed,
            was_hole,
            comparer,
            advice,
            walkers,
        })
    }

    /// Takes up the VMM's own log, if it has one and the destination can [check](super::audit) it. Call it
    /// before any chunk is armed.
    pub fn choose_tracker(&self, can_audit: bool) -> Result<(), Error> {
        match &self.vmms_log {
            Some(log) if can_audit => {
                self.tracker.use_log(log.clone())?;
                self.discards.on_balloon_stopped();
                tracing::info!("QEMU's own dirty log tracks the guest");
                Ok(())
            }
            Some(log) if log.why_needed().is_some() => Err(self.distrust(Doubt::Unchecked)),
            _ => Ok(()),
        }
    }

    pub fn uses_vmms_log(&self) -> bool {
        self.tracker.uses_log()
    }

    /// Every scan that needs that log fails from now on.
    pub fn stop_vmms_log(&self) {
        self.vmms_log.iter().for_each(|log| log.stop());
    }

    /// Tells the VMM of the doubt, and gives the error that ends the move.
    pub fn distrust(&self, doubt: Doubt) -> Error {
        self.vmms_log.iter().for_each(|log| log.distrust(doubt));
        Error::Doubt(doubt)
    }

    pub fn all(&self) -> Span {
        self.ram.all()
    }

    pub fn checksums(&self, pages: &[Page]) -> Result<Vec<u32>, MemoryError> {
        sample::checksums(&self.ram, pages)
    }

    /// Precopy will send these pages as holes, unless they are found dirty.
    pub fn start(&self, holes: &PageSet) {
        let chunks = self.ram.all().split(CHUNK_PAGES);
        _ = self.was_hole.set(chunks.map(|chunk| holes.count(chunk) == chunk.len()).collect());
    }

    /// Lets [advice](Self::advise) have effect. `key` is that of the deltas.
    pub fn allow_comparing(&self, key: &Key) {
        self.comparer.get_or_init(|| Comparer::new(&self.ram, key));
    }

    /// It must see every read of a batch.
    pub fn comparer(&self) -> Option<&Comparer> {
        self.comparer.get()
    }

    /// Changes the advice, which each chunk follows at its next scan. None goes back from pages.
    pub fn advise(&self, change: impl FnOnce(&mut Advice)) {
        change(&mut self.advice.lock());
    }

    /// See [`Tracker::usage`].
    pub fn usage(&self) -> Option<Usage> {
        self.tracker.usage()
    }

    pub fn is_armed(&self, chunk: Span) -> bool {
        self.is_armed[chunk.chunk()].load(Ordering::Acquire)
    }

    pub fn tracked(&self, chunk: Span) -> Tracked {
        match self.comparer() {
            _ if !self.is_armed(chunk) => Tracked::Unarmed,
            Some(comparer) if comparer.has(chunk) => Tracked::Compared,
            _ => Tracked::ByPage,
        }
    }

    /// The dirty pages of `span`, which is whole chunks, in no order. It clears no dirty bit. The guest
    /// must be paused and saved.
    pub fn dirty(&self, span: Span) -> Result<Vec<Span>, MemoryError> {
        self.tracker.settle()?;
        let (mut dirty, suspects) = self.find_dirty(span, Ram::data_in)?;
        dirty.extend(self.compare(&suspects)?);
        Ok(dirty)
    }

    /// The dirty pages of `span` that the kernel knows of, and its suspects.
    fn find_dirty(
        &self,
        span: Span,
        data_in: fn(&Ram, Span) -> Result<Vec<Span>, MemoryError>,
    ) -> Result<(Vec<Span>, Vec<Span>), MemoryError> {
        let (mut dirty, mut suspects) = (Vec::new(), Vec::new());
        for (run, tracked) in runs(span.split(CHUNK_PAGES), |it| self.tracked(it)) {
            match tracked {
                Tracked::Unarmed if Sabotage::UnarmedChunkTrusted.is_on() => {}
                Tracked::Unarmed => dirty.extend(data_in(&self.ram, run)?),
                Tracked::Compared => suspects.extend(self.suspects(run)?),
                Tracked::ByPage => dirty.extend(self.tracker.dirty(run)?),
            }
            if tracked != Tracked::Unarmed {
                dirty.extend(self.discards.discarded(&self.ram, run)?);
            }
        }
        Ok((dirty, suspects))
    }

    /// Like [`Self::dirty`], for all memory and on several threads, but it only samples the suspects.
    pub fn peek(&self) -> Result<Peek, MemoryError> {
        self.tracker.refresh()?;
        let (parts, next) = (Vec::from_iter(self.ram.all().split(WALK_PAGES)), AtomicUsize::new(0));
        let compared = self.all().split(CHUNK_PAGES).filter(|&it| self.tracked(it) == Tracked::Compared);
        let compared_pages = compared.map(|it| u64::from(it.len())).sum::<u64>();
        let probe_stride = narrow((compared_pages / crate::cpus::x("probes", MAX_PROBES as f64) as u64).max(MIN_PROBE_STRIDE) | 1);
        // A part that is armed takes far longer than one that is not, so walkers take them one by one.
        let walk = || {
            let mut found = Peek::default();
            while let Some(&part) = parts.get(next.fetch_add(1, Ordering::Relaxed)) {
                found.add(self.peek_at(part, probe_stride)?);
            }
            Ok::<_, MemoryError>(found)
        };
        std::thread::scope(|scope| {
            let others = (1..self.walkers).map(|_| spawn_scoped(scope, "walker", walk));
            let (others, mut all) = (Vec::from_iter(others.flatten()), walk()?);
            for walker in others {
                all.add(walker.join().expect("a walker panicked")?);
            }
            all.clean_scan.time /= self.walkers;
            Ok(all)
        })
    }

    fn peek_at(&self, span: Span, probe_stride: u32) -> Result<Peek, MemoryError> {
        let began = thread_cpu_time();
        let (dirty, chunks) = self.find_dirty(span, Ram::likely_data_in)?;
        let is_clean = dirty.len() <= MAX_CLEAN_RUNS
            && span.split(CHUNK_PAGES).all(|chunk| self.tracked(chunk) == Tracked::ByPage);
        let clean_scan = match is_clean {
            true => ScanTime { pages: span.len().into(), time: thread_cpu_time() - began },
            false => ScanTime::default(),
        };
        let (mut pages, mut probes) = (0, Vec::new());
        for (run, ()) in runs(chunks.iter().copied(), |_| ()) {
            for data in self.ram.likely_data_in(run)? {
                let first = data.start.next_multiple_of(probe_stride);
                probes.extend((first..data.end).step_by(probe_stride as usize));
                pages += u64::from(data.len());
            }
        }
        let changed = self.comparer().map_or(0, |it| it.count_dirty(&self.ram, &probes));
        let suspects = Suspects { chunks, pages, dirty: changed as u64 * u64::from(probe_stride) };
        Ok(Peek { dirty, suspects, clean_scan })
    }

    /// Returns the dirty pages of `chunks`, to be queued in `round`. They count as clean from now on,
    /// and may be read once the ticket has passed. Two threads must not take one chunk at once.
    pub fn take_dirty(
        &self,
        chunks: &[Span],
        round: Round,
    ) -> Result<(Vec<Span>, DiskTicket), Error> {
        let (mut dirty, mut suspects) = (Vec::new(), Vec::new());
        // One call for neighbouring chunks, since each call flushes the TLBs of all the guest's cores.
        for (run, tracked) in runs(chunks.iter().copied(), |it| self.tracked(it)) {
            match tracked {
                Tracked::Unarmed => dirty.extend(self.arm(run)?),
                Tracked::Compared => suspects.extend(self.suspects(run)?),
                Tracked::ByPage => dirty.extend(self.tracker.take_dirty(run)?),
            }
            dirty.extend(self.discards.take_discarded(&self.ram, run)?);
        }
        let (staying, leaving): (Vec<_>, Vec<_>) =
            suspects.into_iter().partition(|&it| self.advised(it) != Coarse::Nothing);
        dirty.extend(self.compare(&staying)?);
        dirty.extend(self.go_over_to_pages(&leaving)?);
        if let Some(comparer) = self.comparer().filter(|it| chunks.iter().any(|&at| it.has(at))) {
            dirty.iter().for_each(|&span| comparer.on_queued(span, round));
        }
        self.discards.watch(&self.ram, &dirty)?;
        // A VMM's own log notes a disk's read when that ends.
        let may_read = dirty.is_empty() || self.uses_vmms_log();
        let ticket = if may_read { DiskTicket::default() } else { self.disks.request() };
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
        for (run, coarse) in runs(chunks, |it| self.advised(it)) {
            match coarse {
                Coarse::Nothing => self.tracker.arm(run)?,
                Coarse::ProtectedWhole => self.tracker.protect_whole(run)?,
                Coarse::Unprotected => {}
            }
            for chunk in run.split(CHUNK_PAGES) {
                if coarse != Coarse::Nothing {
                    self.compared().begin(chunk);
                }
                self.is_armed[chunk.chunk()].store(true, Ordering::Release);
            }
            // List the pages after arming, so that a hole that is filled from now on shows as
            // dirty.
            data.extend(self.ram.data_in(run)?);
        }
        Ok(data)
    }

    fn advised(&self, chunk: Span) -> Coarse {
        let (coarse, advice) = (self.tracker.coarse(chunk), self.advice.lock());
        let is_advised = advice.is_hot.get(chunk.chunk()) == Some(&true)
            || advice.spares_reads && coarse == Coarse::ProtectedWhole;
        if is_advised && self.comparer().is_some() { coarse } else { Coarse::Nothing }
    }

    /// Those chunks of a compared `run` that may have been written.
    fn suspects(&self, run: Span) -> Result<Vec<Span>, MemoryError> {
        let unwritten = self.tracker.unwritten_whole(run)?;
        let is_unwritten = |chunk: &Span| {
            let place = unwritten.partition_point(|it| it.end < chunk.end);
            unwritten.get(place).is_some_and(|it| it.start <= chunk.start)
        };
        Ok(run.split(CHUNK_PAGES).filter(|chunk| !is_unwritten(chunk)).collect())
    }

    fn compare(&self, chunks: &[Span]) -> Result<Vec<Span>, MemoryError> {
        if chunks.is_empty() { Ok(Vec::new()) } else { self.compared().dirty(&self.ram, chunks) }
    }

    /// Tracks compared `chunks` by page from now on, and gives the pages that were dirtied until then.
    fn go_over_to_pages(&self, chunks: &[Span]) -> Result<Vec<Span>, Error> {
        if chunks.is_empty() {
            return Ok(Vec::new());
        }
        let too_early = Sabotage::ComparedBeforeProtected.is_on().then(|| self.compare(chunks));
        // As if the thread had been preempted.
        too_early.iter().for_each(|_| std::thread::sleep(Duration::from_millis(2)));
        for (run, ()) in runs(chunks.iter().copied(), |_| ()) {
            self.tracker.arm(run)?;
        }
        // A page that passes for clean may have been a hole when its chunk was last watched.
        self.discards.watch(&self.ram, chunks)?;
        let ticket = self.disks.request();
        while !(Sabotage::ComparedBeforeDisks.is_on() || self.disks.wait(ticket, TICK)?) {}
        let dirty = too_early.unwrap_or_else(|| self.compare(chunks))?;
        chunks.iter().for_each(|&chunk| self.compared().end(chunk));
        Ok(dirty)
    }

    fn compared(&self) -> &Comparer {
        self.comparer().expect("no chunk is compared until that is allowed")
    }
}

/// Merges neighbouring chunks that are of one `kind`.
fn runs<T: PartialEq>(
    chunks: impl IntoIterator<Item = Span>,
    kind: impl Fn(Span) -> T,
) -> Vec<(Span, T)> {
    let mut runs: Vec<(Span, T)> = Vec::new();
    for (chunk, kind) in chunks.into_iter().map(|chunk| (chunk, kind(chunk))) {
        match runs.last_mut() {
            Some((run, last)) if run.end == chunk.start && *last == kind => run.end = chunk.end,
            _ => runs.push((chunk, kind)),
        }
    }
    runs
}
