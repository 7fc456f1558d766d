//! Reads the pages of the source's guest RAM. It is thread-safe.

use std::path::PathBuf;
use std::slice::from_mut;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use decant_core::timeout;
use decant_memory::Ram;
use decant_protocol::backlog::Batch;
use decant_protocol::handshake::ZeroPages;
use decant_protocol::pages::{Builder, Fill, Run};
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, PageSet, Span};
use decant_sabotage::Sabotage;
use decant_vmm::Vmm;
use parking_lot::Mutex;

use super::comparer::{Comparer, Reading};
use super::deltas::Encoder;
use crate::marker::{self, Note};
use crate::{Error, Guest};

pub struct Reader {
    ram: Ram,
    vmm: Arc<dyn Vmm>,
    elide_zeros: bool,
    /// Whether pages are copied straight from the agent's mapping. That fills holes, so it will not
    /// do if none are looked for, or if a balloon may punch more. Private memory has no such mapping.
    is_mapped: bool,
    ram_path: PathBuf,
    /// Why the first read that failed did so, and why one was given up.
    failed: OnceLock<String>,
    given_up: OnceLock<String>,
    /// When reads began to fail, and when one last did.
    failing: Mutex<Option<(Instant, Instant)>>,
    /// The host's corrupted memory when every page was last found readable.
    corrupted_kib: AtomicU64,
}

impl Reader {
    pub fn new(guest: &Guest, zero_pages: ZeroPages) -> Result<Self, Error> {
        let elide_zeros = zero_pages == ZeroPages::Markers;
        let is_mapped = elide_zeros && guest.regions().is_empty();
        Ok(Self {
            ram: guest.open_ram()?,
            vmm: guest.vmm.clone(),
            elide_zeros,
            is_mapped,
            ram_path: guest.ram.clone(),
            failed: OnceLock::new(),
            given_up: OnceLock::new(),
            failing: None.into(),
            corrupted_kib: 0.into(),
        })
    }

    /// The reader of a guest that an earlier agent paused, in the attempt of this `epoch`.
    pub fn of_paused(guest: &Guest, zero_pages: ZeroPages, epoch: u64) -> Result<Self, Error> {
        let this = Self::new(guest, zero_pages)?;
        match Note::Footprint.read(&guest.ram).as_deref() {
            Some([noted, footprint @ ..]) if *noted == epoch => this.ram.keep_frozen(footprint),
            _ => this.freeze(epoch, || Ok(()))?,
        }
        Ok(this)
    }

    /// From now on nothing may leave the paused guest's RAM. A VMM discards its RAM only as it exits,
    /// so one that can still `save` had not begun to when the footprint was taken.
    pub fn freeze<T>(
        &self,
        epoch: u64,
        save: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let footprint = self.ram.footprint()?;
        let saved = save()?;
        self.ram.freeze(&footprint)?;
        Note::Footprint.write(&self.ram_path, &[&[epoch], &footprint[..]].concat());
        Ok(saved)
    }

    /// If the host has had a new memory error, reads every page until `is_ended`. Postcopy would
    /// find a poisoned page only after the commit, when that costs the VM.
    pub fn look_for_poison(&self, is_ended: impl Fn() -> bool) -> Result<(), Error> {
        let corrupted = decant_memory::corrupted_kib();
        if corrupted > self.corrupted_kib.swap(corrupted, Ordering::Relaxed) {
            let mut buffer = vec![0; Span::new(0, CHUNK_PAGES).bytes().len()];
            for chunk in self.all().split(CHUNK_PAGES).take_while(|_| !is_ended()) {
                let data = self.ram.data_in(chunk)?;
                let len = data.iter().map(|span| span.bytes().len()).sum();
                self.ram.read_sparse(&data, &mut buffer[..len])?;
            }
        }
        Ok(())
    }

    /// Whether the host has had a memory error since the last look began.
    pub fn may_be_poisoned(&self) -> bool {
        decant_memory::corrupted_kib() > self.corrupted_kib.load(Ordering::Relaxed)
    }

    pub fn all(&self) -> Span {
        self.ram.all()
    }

    /// The pages that seem never to have been allocated. Precopy sends them as zero markers, unless
    /// the dirty log finds data there.
    pub fn holes(&self) -> Result<PageSet, Error> {
        self.holes_beside(Ram::likely_data_in)
    }

    fn holes_beside(
        &self,
        data_in: fn(&Ram, Span) -> Result<Vec<Span>, decant_memory::Error>,
    ) -> Result<PageSet, Error> {
        let data =
            if self.elide_zeros { data_in(&self.ram, self.all())? } else { vec![self.all()] };
        Ok(PageSet::of(self.all().end, self.all().without(data)))
    }

    /// The pages that are holes for certain, but for a guest that may have a balloon only those that are
    /// found by `deadline`. Scattered holes take up to 130 ms a GiB, and reading one of that guest
    /// fills nothing.
    pub fn holes_by(&self, deadline: Instant) -> Result<PageSet, Error> {
        if self.is_mapped || !self.elide_zeros {
            return self.holes_beside(Ram::data_in);
        }
        let mut holes = PageSet::empty(self.all().end);
        for part in self.all().split(512 * CHUNK_PAGES).take_while(|_| Instant::now() < deadline) {
            part.without(self.ram.data_in(part)?).for_each(|hole| holes.insert(hole));
        }
        Ok(holes)
    }

    /// The run that sends one page of the paused guest: a zero marker for a hole, since a read
    /// would allocate it.
    pub fn run_of(&self, page: Page) -> Run {
        let span = Span::page(page);
        let is_hole = self.elide_zeros && self.ram.is_hole(span).unwrap_or(false);
        Run { span, fill: if is_hole { Fill::Zero } else { Fill::Data } }
    }

    /// Copies pages that are not known to be holes, for statistics. A failure leaves anything there.
    pub fn copy(&self, pages: &[Page], into: &mut [[u8; PAGE_BYTES]]) {
        let spans = Vec::from_iter(pages.iter().map(|&page| Span::page(page)));
        match self.is_mapped {
            true => spans.iter().zip(into).for_each(|(&span, into)| _ = self.ram.read(span, into)),
            false => _ = self.ram.read_sparse(&spans, into.as_flattened_mut()),
        }
    }

    /// Reads a batch into a frame's body, with deltas if there is an encoder. `on_read` sees each
    /// page of a guest that may have a balloon, unless it becomes a zero marker.
    pub fn read(
        &self,
        batch: &Batch,
        body: &mut Builder,
        encoder: Option<&Encoder>,
        comparer: Option<&Comparer>,
        on_read: impl Fn(Page, &[u8]),
    ) -> Result<(), Error> {
        let mut reading = comparer.map(|it| it.begin_read(batch));
        let data = batch.runs.iter().filter(|run| run.fill == Fill::Data).map(|run| run.span);
        body.clear();
        let read = if self.is_mapped {
            // Each page is fetched into the cache while the one before it is hashed.
            let mut next_pages = data.flat_map(Span::pages).skip(1);
            let load = |page, body: &mut Builder| {
                self.ram.read(Span::page(page), body.load(1))?;
                next_pages.next().inspect(|&next| self.ram.prefetch(next));
                Ok(())
            };
            self.encode(batch, body, encoder, &mut reading, load, |_, _| ())
        } else {
            // One system call for the batch is five times as fast as one for each page.
            let spans = Vec::from_iter(data);
            let read =
                self.ram.read_sparse(&spans, body.load(spans.iter().map(|it| it.len()).sum()));
            read.and_then(|()| {
                self.encode(batch, body, encoder, &mut reading, |_, _| Ok(()), on_read)
            })
        };
        read.inspect_err(|error| _ = self.failed.get_or_init(|| error.to_string()))?;
        reading
            .into_iter()
            .for_each(|it| it.finish(|page, into| self.copy(&[page], from_mut(into))));
        if let Some(encoder) = encoder.filter(|_| Sabotage::TagFromLivePage.is_on()) {
            self.tag_live_pages(batch, encoder);
        }
        Ok(())
    }

    /// `load` is called before each page of data, in order.
    fn encode(
        &self,
        batch: &Batch,
        body: &mut Builder,
        encoder: Option<&Encoder>,
        reading: &mut Option<Reading>,
        mut load: impl FnMut(Page, &mut Builder) -> Result<(), decant_memory::Error>,
        on_read: impl Fn(Page, &[u8]),
    ) -> Result<(), decant_memory::Error> {
        for &run in &batch.runs {
            if run.fill == Fill::Data {
                for page in run.span.pages() {
                    load(page, body)?;
                    body.add_loaded(page, self.elide_zeros, |copy| {
                        copy.inspect(|&copy| on_read(page, copy));
                        let hashes = reading.as_mut().and_then(|it| it.on_copy(page, copy));
                        encoder?.encode(batch, page, copy, hashes)
                    });
                }
            } else {
                body.mark(run);
            }
        }
        Ok(())
    }

    /// A deliberate bug, for `make sabotage`: hashes the live page and not the copy sent. The sleep
    /// stands for a preemption between the two reads.
    fn tag_live_pages(&self, batch: &Batch, encoder: &Encoder) {
        std::thread::sleep(Duration::from_micros(200));
        let (data, mut live) = (batch.runs.iter().filter(|run| run.fill == Fill::Data), [0; _]);
        for page in data.flat_map(|run| run.span.split(1)) {
            self.copy(&[page.start], from_mut(&mut live));
            encoder.encode(batch, page.start, Some(&live), None);
        }
    }

    /// Fails if what has been read so far may be wrong, or the pages can never be read again.
    pub fn check(&self) -> Result<(), Error> {
        if self.vmm.has_run_since_pause() {
            return Err(Error::RanSincePause);
        }
        self.ram.check()?;
        self.given_up.get().map_or(Ok(()), |why| Err(Error::Unreadable(why.clone())))
    }

    /// Whether the guard may have resumed the guest of the attempt of this `epoch`. It changes the marker
    /// first, so whatever was read before a `false` is from the pause.
    pub fn is_taken_back(&self, epoch: u64) -> bool {
        marker::has_stayed(&self.ram_path, epoch)
    }

    /// Fails if any read has failed. That ends a move only before its commit.
    pub fn check_reads(&self) -> Result<(), Error> {
        self.failed.get().map_or(Ok(()), |why| Err(Error::Unreadable(why.clone())))
    }

    /// Gives up for good once reads have been failing for `patience`. A worker that fails may be
    /// replaced with its session, so no one of them can time that.
    pub fn on_failed_read(&self, error: &Error, patience: Option<Duration>) {
        let (now, mut failing) = (Instant::now(), self.failing.lock());
        let ongoing = failing.filter(|&(_, last)| now - last < timeout::CONNECTION);
        let (since, _) = *failing.insert((ongoing.map_or(now, |(since, _)| since), now));
        if patience.is_some_and(|patience| now - since > patience) {
            self.given_up.get_or_init(|| error.to_string());
        }
    }
}
