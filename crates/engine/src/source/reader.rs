//! Reads the pages of the source's guest RAM. It is thread-safe.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use decant_memory::Ram;
use decant_protocol::backlog::Batch;
use decant_protocol::handshake::ZeroPages;
use decant_protocol::pages::{Builder, Fill, Run};
use decant_protocol::{PAGE_BYTES, Page, PageSet, Span};
use decant_sabotage::Sabotage;
use decant_vmm::Vmm;

use super::deltas::Encoder;
use crate::{Error, Guest};

pub struct Reader {
    ram: Ram,
    vmm: Arc<dyn Vmm>,
    elide_zeros: bool,
    /// Whether pages are copied straight from the agent's mapping. That fills holes, so it will not
    /// do if none are looked for, or if a balloon may punch more. Private memory has no such mapping.
    is_mapped: bool,
}

thread_local! {
    /// The pages of the batch that this thread is reading, if they are not mapped.
    static GATHERED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

impl Reader {
    pub fn new(guest: &Guest, zero_pages: ZeroPages) -> Result<Self, Error> {
        let elide_zeros = zero_pages == ZeroPages::Markers;
        let is_mapped = elide_zeros && guest.regions().is_empty();
        Ok(Self { ram: guest.open_ram()?, vmm: guest.vmm.clone(), elide_zeros, is_mapped })
    }

    pub fn all(&self) -> Span {
        self.ram.all()
    }

    /// The pages that were never allocated, and can go as zero markers without being read.
    pub fn holes(&self) -> Result<PageSet, Error> {
        let data = if self.elide_zeros { self.ram.data()? } else { vec![self.all()] };
        Ok(PageSet::of(self.all().end, self.all().without(data)))
    }

    /// The run that sends one page of the paused guest: a zero marker for a hole, since a read
    /// would allocate it.
    pub fn run_of(&self, page: Page) -> Run {
        let span = Span::page(page);
        let is_hole = self.elide_zeros && self.ram.is_hole(span).unwrap_or(false);
        Run { span, fill: if is_hole { Fill::Zero } else { Fill::Data } }
    }

    /// Copies a page that is not known to be a hole.
    pub fn copy(&self, page: Page, into: &mut [u8; PAGE_BYTES]) {
        match self.is_mapped {
            true => self.ram.read(Span::page(page), into),
            false => self.ram.read_sparse(&[Span::page(page)], into),
        }
    }

    /// Reads a batch into a frame's body, with deltas if there is an encoder.
    pub fn read(&self, batch: &Batch, body: &mut Builder, encoder: Option<&Encoder>) {
        let data = batch.runs.iter().filter(|run| run.fill == Fill::Data).map(|run| run.span);
        if self.is_mapped {
            // Each page is fetched into the cache while the one before it is hashed.
            let mut next_pages = data.flat_map(Span::pages).skip(1);
            self.encode(batch, body, encoder, |page, into| {
                self.ram.read(page, into);
                if let Some(next) = next_pages.next() {
                    self.ram.prefetch(next);
                }
            });
        } else {
            // One system call for the batch is five times as fast as one for each page.
            let spans: Vec<_> = data.collect();
            GATHERED.with_borrow_mut(|gathered| {
                gathered.resize(spans.iter().map(|span| span.bytes().len()).sum(), 0);
                self.ram.read_sparse(&spans, gathered);
                let mut pages = gathered.chunks(PAGE_BYTES);
                self.encode(batch, body, encoder, |_, into| {
                    into.copy_from_slice(pages.next().expect("each page is copied once"))
                });
            });
        }
        if let Some(encoder) = encoder.filter(|_| Sabotage::TagFromLivePage.is_on()) {
            self.tag_live_pages(batch, encoder);
        }
    }

    /// `copy` is called for each page of data, in order.
    fn encode(
        &self,
        batch: &Batch,
        body: &mut Builder,
        encoder: Option<&Encoder>,
        mut copy: impl FnMut(Span, &mut [u8]),
    ) {
        body.clear();
        for &run in &batch.runs {
            if run.fill == Fill::Data {
                for page in run.span.split(1) {
                    let copy = |into: &mut [u8]| copy(page, into);
                    body.page_or_delta(page, self.elide_zeros, copy, |copy| {
                        encoder?.encode(batch, page.start, copy)
                    });
                }
            } else {
                body.mark(run);
            }
        }
    }

    /// A deliberate bug, for `make sabotage`: hashes the live page and not the copy sent. The sleep
    /// stands for a preemption between the two reads.
    fn tag_live_pages(&self, batch: &Batch, encoder: &Encoder) {
        std::thread::sleep(Duration::from_micros(200));
        let (data, mut live) = (batch.runs.iter().filter(|run| run.fill == Fill::Data), [0; _]);
        for page in data.flat_map(|run| run.span.split(1)) {
            self.ram.read(page, &mut live);
            encoder.encode(batch, page.start, Some(&live));
        }
    }

    /// Fails if what has been read so far may be wrong.
    pub fn check(&self) -> Result<(), Error> {
        if self.vmm.has_run_since_pause() {
            return Err(Error::RanSincePause);
        }
        Ok(self.ram.check()?)
    }
}
