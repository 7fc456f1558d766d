//! Dirty page tracking, exact and from outside the guest's process: `UFFDIO_WRITEPROTECT` and
//! `PAGEMAP_SCAN`.
//!
//! With `UFFD_FEATURE_WP_ASYNC` the kernel itself lifts a page's write-protection at the guest's
//! first write, and wakes nobody. Without it [a thread of ours](crate::write_faults) does. A scan then
//! lists the pages that are no longer protected: the dirty ones.
//!
//! # Without `PAGEMAP_SCAN`
//!
//! A page is clean only if its entry in `/proc/PID/pagemap` is protected. So a page that was discarded,
//! one that the kernel skipped, and all memory that is no longer tracked count as dirty.

use std::sync::{Arc, OnceLock};

use decant_protocol::Span;
use decant_sabotage::Sabotage;

use crate::pagemap::{Pagemap, Query};
use crate::process::Process;
use crate::procfs::{self, Origin, Usage};
use crate::region::{self, Piece};
use crate::userfault::Mode;
use crate::view::Mapped;
use crate::write_log::Logged;
use crate::{Error, GuestView, PAGE_BYTES, WriteFaultServer, WriteFaults, WriteLog};

/// Dirty tracking of one guest. It stays on until the view is [released](GuestView::release).
#[derive(Debug)]
pub struct Tracker {
    view: Arc<GuestView>,
    pagemap: Pagemap,
    pid: i32,
    /// `None` if the kernel resolves write faults by itself.
    synchronous: Option<Synchronous>,
    /// Set if the VMM's own log takes the page tables' place.
    logged: OnceLock<Logged>,
}

/// How a chunk can be spared the faults of tracking by page, if its dirty pages are found otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coarse {
    /// It is not spared: it is on hugetlbfs, a log tracks it, or the kernel has no `PAGEMAP_SCAN`.
    Nothing,
    /// It is left unprotected. It is anonymous, and a write would split its protected huge page.
    Unprotected,
    /// It is [protected whole](Tracker::protect_whole). A write lifts that, and the mapping stays huge.
    ProtectedWhole,
}

/// What tracking takes without `UFFD_FEATURE_WP_ASYNC`.
#[derive(Debug)]
struct Synchronous {
    faults: Arc<WriteFaults>,
    _server: WriteFaultServer,
    process: Process,
}

impl Tracker {
    /// Prepares to track the process `pid`, whose view this is.
    pub fn new(view: Arc<GuestView>, pid: i32) -> Result<Self, Error> {
        let pagemap = Pagemap::open(pid)?;
        let serve = |faults: Arc<WriteFaults>| {
            let process = Process::new(view.process());
            let process = process.map_err(Error::trying("find the VMM's process"))?;
            Ok(Synchronous { _server: faults.serve()?, faults, process })
        };
        let synchronous = view.write_faults()?.map(serve).transpose()?;
        // Registering works only while the process lives, which proves that `pid` had not been
        // reused.
        view.register(Mode::TrackWrites)?;
        Ok(Self { view, pagemap, pid, synchronous, logged: OnceLock::new() })
    }

    /// Switches `log` on, and tracks the guest by that. Call it at most once, before anything is armed.
    pub fn use_log(&self, log: Arc<dyn WriteLog>) -> Result<(), Error> {
        self.logged.set(Logged::start(log, self.view.clone())?).expect("it is called once");
        Ok(())
    }

    /// Whether [`Self::use_log`] has succeeded.
    pub fn uses_log(&self) -> bool {
        self.logged.get().is_some()
    }

    /// Brings [`Self::dirty`] up to date. Under a log it may otherwise lack the latest writes.
    pub fn refresh(&self) -> Result<(), Error> {
        self.logged.get().map_or(Ok(()), Logged::refresh)
    }

    /// The same for a guest that will write no more, so only the first call takes time.
    pub fn settle(&self) -> Result<(), Error> {
        self.logged.get().map_or(Ok(()), Logged::settle)
    }

    /// The faults that the guest's writes wait in, if they wait at all. This tracker answers them, so
    /// another process must do that if this one stops.
    pub fn write_faults(&self) -> Option<&WriteFaults> {
        self.synchronous.as_ref().map(|it| &*it.faults)
    }

    /// Starts tracking `span`, with `UFFDIO_WRITEPROTECT`. This also splits a file's huge mappings,
    /// which a scan's own protection would not: one dirty page would then show as 512. On hugetlbfs
    /// it does so in any case.
    ///
    /// Under KVM a vCPU that touches `span` waits for the whole call, about 5 ms a GiB.
    pub fn arm(&self, span: Span) -> Result<(), Error> {
        if let Some(logged) = self.logged.get() {
            return logged.take_dirty(span).map(drop);
        }
        self.populate(span)?;
        self.view.write_protect(span)
    }

    /// What `chunk` allows in place of [`Self::arm`].
    pub fn coarse(&self, chunk: Span) -> Coarse {
        let any = |is: fn(&Mapped) -> bool| self.view.split(chunk).any(|piece| is(piece.region));
        match () {
            () if !self.uses_ioctl() || self.uses_log() || any(Mapped::is_hugetlb) => {
                Coarse::Nothing
            }
            () if chunk.end > self.view.real.end => Coarse::Nothing,
            () if any(|region| region.origin == Origin::Anonymous) => Coarse::Unprotected,
            () => Coarse::ProtectedWhole,
        }
    }

    /// Write-protects the huge mappings of `span` without splitting them, and leaves its other pages alone.
    pub fn protect_whole(&self, span: Span) -> Result<(), Error> {
        self.scan(span, Query::PROTECT_HUGE).map(drop)
    }

    /// The parts of `span` that cannot have been written since [`Self::protect_whole`], in order.
    ///
    /// A file's huge mapping leaves no marker when it is split or swapped out, and some kernels call
    /// what remains clean. So this asks which pages are protected, and not which were written.
    pub fn unwritten_whole(&self, span: Span) -> Result<Vec<Span>, Error> {
        let unwritten = self.scan(span, Query::PROTECTED_HUGE)?;
        if Sabotage::UnmappedChunkTrusted.is_on() {
            return Ok(union(unwritten, self.scan(span, Query::UNMAPPED)?));
        }
        Ok(unwritten)
    }

    /// What the VMM has used in its life, or `None` if it has exited.
    pub fn usage(&self) -> Option<Usage> {
        procfs::usage(self.pid)
    }

    /// Without `UFFD_FEATURE_WP_UNPOPULATED`, an anonymous page with no entry cannot be protected, and
    /// would be dirty in every round. A read maps the kernel's page of zeros there.
    fn populate(&self, span: Span) -> Result<(), Error> {
        let Some(Synchronous { process, .. }) = &self.synchronous else { return Ok(()) };
        for piece in self.view.split(span).filter(|it| it.region.origin == Origin::Anonymous) {
            let absent = self.pagemap.scan(piece.addresses(), Query::ABSENT)?;
            let pages = absent.into_iter().flat_map(|run| run.step_by(PAGE_BYTES));
            let bytes = Vec::from_iter(pages.map(|page| page..page + 1));
            // A page that cannot be read stays dirty.
            _ = process.read(&bytes, &mut vec![0; bytes.len()]);
        }
        Ok(())
    }

    /// The dirty pages of `span`, in order: those written since they were last write-protected.
    pub fn dirty(&self, span: Span) -> Result<Vec<Span>, Error> {
        if let Some(logged) = self.logged.get() {
            return logged.dirty(span);
        }
        if !self.uses_ioctl() {
            return self.scan(span, Query::WRITTEN);
        }
        // In this order, since a read gives a discarded page an entry again, with no protection. A
        // read between the two scans would otherwise hide the page from both.
        let discarded = self.discarded(span)?;
        let written = self.scan(span, Query::WRITTEN)?;
        self.prove_life(span)?;
        Ok(union(written, discarded))
    }

    /// Returns the dirty pages of `span` and write-protects them again (`PM_SCAN_WP_MATCHING`),
    /// which clears their dirty bits.
    pub fn take_dirty(&self, span: Span) -> Result<Vec<Span>, Error> {
        if let Some(logged) = self.logged.get() {
            return logged.take_dirty(span);
        }
        if !self.uses_ioctl() {
            return self.take_dirty_in_two_steps(span);
        }
        let written = self.scan(span, Query::TAKE_WRITTEN)?;
        let discarded = self.discarded(span)?;
        discarded.iter().try_for_each(|&span| self.arm(span))?;
        self.prove_life(span)?;
        Ok(union(written, discarded))
    }

    /// Protects only the pages that the scan has listed. The caller reads those afterwards, and any
    /// other page that is written between the two steps stays dirty.
    fn take_dirty_in_two_steps(&self, span: Span) -> Result<Vec<Span>, Error> {
        let dirty = self.dirty(span)?;
        if !dirty.is_empty() {
            self.populate(span)?;
        }
        dirty.iter().try_for_each(|&run| self.view.write_protect(run))?;
        if Sabotage::ProtectedBeyondScan.is_on() {
            // As if the thread had been preempted.
            std::thread::sleep(std::time::Duration::from_millis(2));
            self.view.write_protect(span)?;
        }
        Ok(dirty)
    }

    /// `PAGEMAP_SCAN` refuses memory whose write faults wait.
    fn uses_ioctl(&self) -> bool {
        self.pagemap.has_ioctl && self.synchronous.is_none()
    }

    /// When a balloon discards a written huge page, or a whole page table, some kernels forget the
    /// write. A guest that had zeroed the page would find its old contents after the move. Every
    /// protected page has an entry, though, so a page that has none counts as dirty.
    fn discarded(&self, span: Span) -> Result<Vec<Span>, Error> {
        if self.view.may_discard() { self.scan(span, Query::UNMAPPED) } else { Ok(Vec::new()) }
    }

    /// A scan of a process that has exited succeeds and finds nothing.
    fn prove_life(&self, span: Span) -> Result<(), Error> {
        self.view.split(span).try_for_each(|piece| {
            match self.scan(Span::page(piece.span().start), Query::TRACKED)?[..] {
                [] => Err(Error::Untracked),
                _ => Ok(()),
            }
        })
    }

    fn scan(&self, span: Span, query: Query) -> Result<Vec<Span>, Error> {
        let mut found = Vec::new();
        for piece @ Piece { region: &Mapped { address, .. }, .. } in self.view.split(span) {
            let runs = match self.uses_ioctl() {
                true => self.pagemap.scan(piece.addresses(), query)?,
                false => self.pagemap.read(piece.addresses(), query)?,
            };
            found.extend(runs.into_iter().map(|run| piece.global(region::pages(address, run))));
        }
        Ok(found)
    }
}

impl Drop for Synchronous {
    /// Nobody will answer a write fault now.
    fn drop(&mut self) {
        if let Err(error) = self.faults.lift_all() {
            tracing::error!(%error, "the guest's writes may wait until its agent is restarted");
        }
    }
}

/// The pages of two ordered lists.
pub(crate) fn union(mut spans: Vec<Span>, others: Vec<Span>) -> Vec<Span> {
    if !others.is_empty() {
        spans.extend(others);
        spans.sort_by_key(|span| span.start);
        spans.dedup_by(|next, last| {
            let overlaps = next.start < last.end;
            if overlaps {
                last.end = last.end.max(next.end);
            }
            overlaps
        });
    }
    spans
}
