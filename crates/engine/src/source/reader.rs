//! The leaving guest's memory: what it holds, and what the guest has written. Any thread may ask.

use std::sync::Arc;

use decant_memory::{Error as MemoryError, Ram, Tracker};
use decant_protocol::backlog::Batch;
use decant_protocol::handshake::ZeroPages;
use decant_protocol::pages::{Builder, Fill, Run};
use decant_protocol::{CHUNK_PAGES, Page, PageSet, Span};
use decant_vmm::Vmm;

use crate::{Error, Guest};

/// The most threads that share a walk over the guest's page tables.
const WALKERS: u32 = 8;

/// The fewest pages that are worth a thread: a gibibyte.
const WALK_PAGES: u32 = 512 * CHUNK_PAGES;

pub struct Reader {
    ram: Ram,
    pub tracker: Tracker,
    pub vmm: Arc<dyn Vmm>,
    elide_zeros: bool,
}

impl Reader {
    pub fn new(guest: &Guest, zero_pages: ZeroPages) -> Result<Self, Error> {
        let (ram, view) = guest.memory()?;
        let tracker = Tracker::new(Arc::new(view), guest.vmm.attachment().pid)?;
        Ok(Self {
            ram,
            tracker,
            vmm: guest.vmm.clone(),
            elide_zeros: zero_pages == ZeroPages::Markers,
        })
    }

    pub fn all(&self) -> Span {
        self.ram.all()
    }

    /// Starts tracking writes, and gives the pages that are holes.
    pub fn arm(&self) -> Result<PageSet, Error> {
        self.walk(|part| self.tracker.arm(part))?;
        self.vmm.await_device_writes()?;
        // After arming, so that a hole that is filled from now on shows as written.
        self.holes()
    }

    /// The pages that can be sent without being read.
    pub fn holes(&self) -> Result<PageSet, Error> {
        let data = if self.elide_zeros { self.ram.data()? } else { vec![self.all()] };
        Ok(PageSet::of(self.all().end, self.all().without(data)))
    }

    /// How to send a page of the paused guest, without filling it if it is a hole.
    pub fn run_of(&self, page: Page) -> Run {
        let span = Span::page(page);
        let is_hole = self.elide_zeros && self.ram.is_hole(span).unwrap_or(false);
        Run { span, fill: if is_hole { Fill::Zero } else { Fill::Data } }
    }

    /// Every page written since it was last protected.
    pub fn written(&self) -> Result<Vec<Span>, Error> {
        Ok(self.walk(|part| self.tracker.written(part))?.concat())
    }

    /// Reads a batch into a frame's body.
    pub fn read(&self, batch: &Batch, body: &mut Builder) {
        body.clear();
        for &run in &batch.runs {
            if run.fill == Fill::Data {
                for page in run.span.split(1) {
                    body.page(page, self.elide_zeros, |into| self.ram.read(page, into));
                }
            } else {
                body.mark(run);
            }
        }
    }

    /// Visits all memory, in parts, side by side.
    fn walk<T: Send>(
        &self,
        visit: impl Fn(Span) -> Result<T, MemoryError> + Sync,
    ) -> Result<Vec<T>, MemoryError> {
        let size = self.all().len().div_ceil(WALKERS).next_multiple_of(WALK_PAGES);
        let (mut parts, visit) = (self.all().split(size), &visit);
        let first = parts.next();
        std::thread::scope(|scope| {
            let others: Vec<_> = parts.map(|part| scope.spawn(move || visit(part))).collect();
            let others = others.into_iter().map(|other| other.join().expect("a walker panicked"));
            first.map(visit).into_iter().chain(others).collect()
        })
    }
}
