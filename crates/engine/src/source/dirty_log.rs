//! Which pages the leaving guest has dirtied. Any thread may ask.

use std::sync::Arc;
use std::time::Duration;

use decant_memory::{Error as MemoryError, Tracker};
use decant_protocol::{CHUNK_PAGES, Span};

use super::disk_barrier::DiskBarrier;
use crate::{Error, Guest};

/// The most threads that share a walk over the guest's page tables.
const WALKERS: u32 = 8;

/// The fewest pages that are worth a thread: 256 MiB.
const WALK_PAGES: u32 = 128 * CHUNK_PAGES;

pub struct DirtyLog {
    pub tracker: Tracker,
    pub disks: Arc<DiskBarrier>,
    all: Span,
}

impl DirtyLog {
    pub fn new(guest: &Guest, disks: Arc<DiskBarrier>) -> Result<Self, Error> {
        let (ram, view) = guest.memory()?;
        let tracker = Tracker::new(Arc::new(view), guest.vmm.attachment().pid)?;
        Ok(Self { tracker, disks, all: ram.all() })
    }

    /// Write-protects every page, 2 GiB at a time.
    ///
    /// KVM merges the ranges of overlapping calls, and keeps vCPUs out of the merged range until no
    /// call is left. So the walkers all finish one stretch before any of them starts on the next.
    pub fn arm(&self) -> Result<(), Error> {
        for stretch in self.all.split(WALKERS * WALK_PAGES) {
            walk(stretch, |part| self.tracker.arm(part))?;
        }
        self.await_device_writes()
    }

    /// Call this between protecting pages and reading them. A device that was already writing to
    /// one will not dirty it again.
    pub fn await_device_writes(&self) -> Result<(), Error> {
        let ticket = self.disks.request();
        while !self.disks.is_passed(ticket) {
            self.disks.wait(ticket, Duration::from_secs(1))?;
        }
        Ok(())
    }

    /// Every page dirtied since it was last protected.
    pub fn dirty(&self) -> Result<Vec<Span>, Error> {
        Ok(walk(self.all, |part| self.tracker.written(part))?.concat())
    }
}

/// Visits `span` in parts, side by side.
fn walk<T: Send>(
    span: Span,
    visit: impl Fn(Span) -> Result<T, MemoryError> + Sync,
) -> Result<Vec<T>, MemoryError> {
    let size = span.len().div_ceil(WALKERS).next_multiple_of(WALK_PAGES);
    let (mut parts, visit) = (span.split(size), &visit);
    let first = parts.next();
    std::thread::scope(|scope| {
        let others: Vec<_> = parts.map(|part| scope.spawn(move || visit(part))).collect();
        let others = others.into_iter().map(|other| other.join().expect("a walker panicked"));
        first.map(visit).into_iter().chain(others).collect()
    })
}
