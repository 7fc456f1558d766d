//! Dirty page tracking, exact and from outside the guest's process: `UFFDIO_WRITEPROTECT` and
//! `PAGEMAP_SCAN`.
//!
//! With `UFFD_FEATURE_WP_ASYNC` the kernel itself lifts a page's write-protection at the guest's
//! first write, and wakes nobody. `PAGEMAP_SCAN` then lists the pages that are no longer protected:
//! the dirty ones.

use std::sync::Arc;

use decant_protocol::Span;

use crate::pagemap::{Pagemap, Query};
use crate::region::{self, Piece};
use crate::userfault::Mode;
use crate::view::Mapped;
use crate::{Error, GuestView};

/// Dirty tracking of one guest. It stays on until the view is [released](GuestView::release).
#[derive(Debug)]
pub struct Tracker {
    view: Arc<GuestView>,
    pagemap: Pagemap,
}

impl Tracker {
    /// Prepares to track the process `pid`, whose view this is.
    pub fn new(view: Arc<GuestView>, pid: i32) -> Result<Self, Error> {
        let pagemap = Pagemap::open(pid)?;
        // Registering works only while the process lives, which proves that `pid` had not been
        // reused.
        view.register(Mode::TrackWrites)?;
        Ok(Self { view, pagemap })
    }

    /// Starts tracking `span`, with `UFFDIO_WRITEPROTECT`. This also splits a file's huge mappings,
    /// which a scan's own protection would not: one dirty page would then show as 512. On hugetlbfs
    /// it does so in any case.
    ///
    /// Under KVM a vCPU that touches `span` waits for the whole call, about 5 ms a GiB.
    pub fn arm(&self, span: Span) -> Result<(), Error> {
        self.view.write_protect(span)
    }

    /// The dirty pages of `span`, in order: those written since they were last write-protected.
    pub fn dirty(&self, span: Span) -> Result<Vec<Span>, Error> {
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
        let written = self.scan(span, Query::TAKE_WRITTEN)?;
        let discarded = self.discarded(span)?;
        discarded.iter().try_for_each(|&span| self.arm(span))?;
        self.prove_life(span)?;
        Ok(union(written, discarded))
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
            let runs = self.pagemap.scan(piece.addresses(), query)?;
            found.extend(runs.into_iter().map(|run| piece.global(region::pages(address, run))));
        }
        Ok(found)
    }
}

/// The pages of two ordered lists.
fn union(mut spans: Vec<Span>, others: Vec<Span>) -> Vec<Span> {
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
