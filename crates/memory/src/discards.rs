//! Finds the clean pages that a balloon has freed.
//!
//! # The hazard
//!
//! A freed page holds zeros from then on, so the copy that was sent is stale. But freeing a
//! write-protected page of a file leaves its protection behind as a marker, and no scan of the
//! guest's page tables sees a change. Nor does a search for holes, since a read fills the hole again.
//! Anonymous memory needs none of this: there the marker goes with the page.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, PageSet, Span};

use crate::pagemap::{Pagemap, Query};
use crate::region::{self, Layout};
use crate::shared::SharedFile;
use crate::userfault::{Installed, Mode, SYNCHRONOUS, Userfault};
use crate::{Error, Mapping, Ram, create_userfaultfd};

const NO_SENTINEL: Page = Page::MAX;

/// What a balloon has freed of one guest's RAM. Each method takes that [`Ram`].
#[derive(Debug)]
pub struct DiscardLog {
    witnesses: Layout<Option<Witness>>,
    /// For each hugetlbfs page, one small page in it that was read and did not hold zeros. A huge
    /// page is freed whole, so if this one holds zeros now, the rest do too. `None` for other chunks.
    sentinels: Vec<Option<AtomicU32>>,
    /// Cleared once the VMM frees no huge page any more.
    has_sentinels: AtomicBool,
}

/// A mapping of a tmpfs file that nobody touches. A punch takes its pages out of every mapping, and
/// only we put them back in this one. Swap does so too, which costs only a second copy.
#[derive(Debug)]
struct Witness {
    mapping: Mapping,
    /// `UFFDIO_CONTINUE` maps a page without filling a hole, as a touch would.
    userfault: Userfault,
    pagemap: Pagemap,
    mapped: Mutex<PageSet>,
}

impl DiscardLog {
    /// A log that watches no page yet.
    pub fn new(ram: &Ram) -> Result<Self, Error> {
        let mut witnesses = Layout::new();
        for piece in ram.regions() {
            let file = piece.region.ballooned_file().filter(|_| !piece.region.is_hugetlb());
            let witness = file.map(|file| Witness::new(file, piece.local)).transpose()?;
            witnesses.push(piece.local.bytes().len() as u64, witness);
        }
        let sentinel = |chunk| ram.split(chunk).any(|it| it.region.is_hugetlb());
        let chunks = ram.all().split(CHUNK_PAGES);
        let sentinels = chunks.map(|it| sentinel(it).then(|| NO_SENTINEL.into())).collect();
        Ok(Self { witnesses, sentinels, has_sentinels: true.into() })
    }

    /// The balloon is stopped, as under a [`WriteLog`](crate::WriteLog). Files on a tmpfs are still
    /// watched, since virtio-mem frees their pages too.
    pub fn on_balloon_stopped(&self) {
        self.has_sentinels.store(false, SeqCst);
    }

    /// Watches pages that have been write-protected, and are about to be read.
    pub fn watch(&self, ram: &Ram, spans: &[Span]) -> Result<(), Error> {
        for chunk in spans.iter().flat_map(|span| span.split(CHUNK_PAGES)) {
            self.sentinels[chunk.chunk()].iter().for_each(|it| it.store(NO_SENTINEL, SeqCst));
        }
        for (part, piece) in ram.regions().zip(self.witnesses.regions()) {
            if let Some((witness, file)) = piece.region.as_ref().zip(part.region.ballooned_file()) {
                let inside = spans.iter().map(|span| span.within(piece.span()));
                witness
                    .watch(file, inside.filter(|it| !it.is_empty()).map(|it| piece.to_local(it)))?;
            }
        }
        Ok(())
    }

    /// Call this for every page that is read to be sent.
    pub fn on_read(&self, page: Page, contents: &[u8]) {
        if let Some(sentinel) = &self.sentinels[Span::page(page).chunk()]
            && self.has_sentinels.load(SeqCst)
            && sentinel.load(SeqCst) == NO_SENTINEL
            && contents != [0; PAGE_BYTES]
        {
            sentinel.store(page, SeqCst);
        }
    }

    /// The pages of `span`, which is whole chunks, that may have been freed since they were watched.
    pub fn discarded(&self, ram: &Ram, span: Span) -> Result<Vec<Span>, Error> {
        let mut found =
            Vec::from_iter(span.split(CHUNK_PAGES).filter(|&it| self.is_zeroed(ram, it)));
        for piece in self.witnesses.split(span) {
            if let Some(witness) = piece.region {
                found.extend(witness.unmapped(piece.local)?.into_iter().map(|it| piece.global(it)));
            }
        }
        Ok(found)
    }

    /// The same, and those pages are no longer watched.
    pub fn take_discarded(&self, ram: &Ram, span: Span) -> Result<Vec<Span>, Error> {
        let found = self.discarded(ram, span)?;
        for piece in found.iter().flat_map(|&span| self.witnesses.split(span)) {
            piece.region.iter().for_each(|witness| witness.mapped().remove(piece.local));
        }
        Ok(found)
    }

    fn is_zeroed(&self, ram: &Ram, chunk: Span) -> bool {
        let sentinel = self.sentinels[chunk.chunk()].as_ref().map(|it| it.load(SeqCst));
        sentinel.filter(|&page| page != NO_SENTINEL).is_some_and(|page| {
            let mut contents = [0; PAGE_BYTES];
            let read = ram.read_sparse(&[Span::page(page)], &mut contents);
            read.is_err() || contents == [0; PAGE_BYTES]
        })
    }
}

impl Witness {
    fn new(file: &SharedFile, all: Span) -> Result<Self, Error> {
        let failed = || Error::trying("watch the guest's balloon");
        let mapping = file.map_again().map_err(failed())?;
        let userfault = create_userfaultfd().and_then(Userfault::new).map_err(failed())?;
        userfault.set_up(SYNCHRONOUS)?;
        userfault.register(region::addresses(mapping.address(), all), Mode::HoldFaults)?;
        let mapped = PageSet::empty(all.end).into();
        Ok(Self { mapping, userfault, pagemap: Pagemap::open("self")?, mapped })
    }

    fn mapped(&self) -> std::sync::MutexGuard<'_, PageSet> {
        self.mapped.lock().expect("a panic ends the process")
    }

    fn watch(&self, file: &SharedFile, spans: impl Iterator<Item = Span>) -> Result<(), Error> {
        let mapped = self.mapped();
        let gaps: Vec<_> = spans.flat_map(|span| mapped.gaps(span)).collect();
        drop(mapped);
        for &gap in &gaps {
            file.data_in(gap)?.into_iter().try_for_each(|data| self.map(data))?;
        }
        // A punch that is under way has unmapped its pages already, and may only now zero them.
        if !gaps.is_empty() {
            file.await_punches();
        }
        Ok(())
    }

    fn map(&self, span: Span) -> Result<(), Error> {
        let address = self.mapping.address();
        let mut rest = region::addresses(address, span);
        while !rest.is_empty() {
            let installed = self.userfault.install(rest.clone(), false);
            let (bytes, is_mapped) = match installed.map_err(Error::trying("map a page to send"))? {
                Installed::Bytes(bytes) => (bytes, true),
                Installed::Present => (PAGE_BYTES as u64, true),
                Installed::Hole => (PAGE_BYTES as u64, false),
            };
            if is_mapped {
                self.mapped().insert(region::pages(address, rest.start..rest.start + bytes));
            }
            rest.start += bytes;
        }
        Ok(())
    }

    fn unmapped(&self, span: Span) -> Result<Vec<Span>, Error> {
        let (address, mapped) = (self.mapping.address(), Vec::from_iter(self.mapped().runs(span)));
        if mapped.is_empty() {
            return Ok(Vec::new());
        }
        let present = self.pagemap.scan(region::addresses(address, span), Query::MAPPED)?;
        let present: Vec<_> = present.into_iter().map(|it| region::pages(address, it)).collect();
        let absent = mapped.into_iter().flat_map(|run| {
            let rest = &present[present.partition_point(|it| it.end <= run.start)..];
            run.without(rest.iter().copied().take_while(move |it| it.start < run.end))
        });
        Ok(absent.collect())
    }
}
