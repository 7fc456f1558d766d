//! The agent's own mapping of a guest's RAM. Accesses through it raise no userfaultfd fault, and
//! dirty tracking does not see them.

use std::fs::File;
use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;

use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Span};

use crate::backing::Backing;
use crate::private::{PrivateMemory, PrivateRegion};
use crate::process::Process;
use crate::procfs::{FileId, Origin};
use crate::region::{Layout, Piece};
use crate::shared::SharedFile;
use crate::{Error, Region};

/// All of a guest's RAM, as one space of pages.
///
/// The VMM can take pages from under a copy, or exit. Call [`check`](Self::check) before relying on one.
#[derive(Debug)]
pub struct Ram(Layout<Part>);

/// One region.
#[derive(Debug)]
pub(crate) struct Part {
    pub origin: Origin,
    /// More than a small page's only on hugetlbfs.
    pub page_bytes: usize,
    /// The VMM no longer has this region, and a file that nobody sees stands in.
    pub is_unplugged: bool,
    access: Access,
}

#[derive(Debug)]
enum Access {
    Shared(SharedFile),
    Private(PrivateRegion),
}

impl Ram {
    /// Opens and maps the file at `path`.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open = || {
            let file = File::options().read(true).write(true).open(path)?;
            let (metadata, mut layout) = (file.metadata()?, Layout::new());
            let origin = Origin::File { id: FileId::of(&metadata), is_shared: true };
            let access = Access::Shared(SharedFile::new(file, PAGE_BYTES, false)?);
            let part = Part { origin, page_bytes: PAGE_BYTES, is_unplugged: false, access };
            match layout.push(metadata.len(), part) {
                Some(_) => Ok(Self(layout)),
                None => Err(io::Error::other("it is not a whole number of pages below 16 TiB")),
            }
        };
        open().map_err(Error::trying("map the guest's memory"))
    }

    /// The `regions` of `process` (a pidfd), end to end in that order.
    pub fn of_process(process: BorrowedFd, regions: &[Region]) -> Result<Self, Error> {
        Self::of_backings(process, regions, |_, _| false)
    }

    /// The same, for an arriving guest that has run, and may have given up a DIMM since. Such a
    /// region takes its pages, and nobody sees them. The VMM may have put another file at its address,
    /// which only the earlier [`file_ids`](Self::file_ids) can show.
    pub fn of_running_process(
        process: BorrowedFd,
        regions: &[Region],
        file_ids: Option<&[u64]>,
    ) -> Result<Self, Error> {
        Self::of_backings(process, regions, |index, origins| {
            let earlier = file_ids.and_then(|ids| ids.chunks(2).nth(index));
            !origins.iter().any(|origin| match origin {
                Origin::File { id, is_shared: true } => earlier.is_none_or(|it| it == id.numbers()),
                _ => false,
            })
        })
    }

    fn of_backings(
        process: BorrowedFd,
        regions: &[Region],
        is_unplugged: impl Fn(usize, &[Origin]) -> bool,
    ) -> Result<Self, Error> {
        let process = Process::new(process).map_err(Error::trying("find the VMM's process"))?;
        let backings = Backing::find(&process, regions, is_unplugged)?;
        let (private, mut layout) = (Arc::new(PrivateMemory::new(process)?), Layout::new());
        for (region, backing) in regions.iter().zip(backings) {
            let is_unplugged = backing.is_none();
            let backing = backing.map_or_else(|| Backing::stand_in(region), Ok)?;
            let (origin, page_bytes) = (backing.origin(), backing.page_bytes());
            let is_hugetlb = page_bytes > PAGE_BYTES;
            let access = match backing {
                Backing::Shared { file, .. } => Access::Shared(
                    SharedFile::new(file, page_bytes, true)
                        .map_err(Error::trying("map the guest's memory"))?,
                ),
                _ => Access::Private(private.region(region.address, is_hugetlb)),
            };
            let span = layout.push(region.bytes, Part { origin, page_bytes, is_unplugged, access });
            let span = span.ok_or(Error::unsupported(region, "is not whole pages below 16 TiB"))?;
            // A chunk is tracked and published at once, so it must lie in one huge page.
            if is_hugetlb && (span.start | span.end) % CHUNK_PAGES != 0 {
                let why = "is on hugetlbfs, and follows a region that is no multiple of 2 MiB";
                return Err(Error::unsupported(region, why));
            }
        }
        match regions {
            [] => Err(Error::trying("map the guest's memory")(io::Error::other("it has none"))),
            _ => Ok(Self(layout)),
        }
    }

    /// The device and the inode of each region's file.
    pub fn file_ids(&self) -> Vec<u64> {
        let numbers = |piece: Piece<Part>| match piece.region.origin {
            Origin::File { id, .. } => id.numbers(),
            Origin::Anonymous => [0; 2],
        };
        self.regions().flat_map(numbers).collect()
    }

    /// The size of its largest pages on hugetlbfs, or else of a small page.
    pub fn largest_page_bytes(&self) -> usize {
        self.regions().map(|piece| piece.region.page_bytes).fold(PAGE_BYTES, usize::max)
    }

    /// Every page.
    pub fn all(&self) -> Span {
        self.0.all()
    }

    /// Every page but a test's [phantom](crate::phantom) ones, which end a guest of one file.
    pub(crate) fn real_pages(&self) -> Span {
        self.files().next().map_or(self.all(), |file| file.phantoms.cut(self.all()).0)
    }

    /// Copies pages out. Reading a file's hole fills it, so look for holes first.
    pub fn read(&self, span: Span, into: &mut [u8]) -> Result<(), Error> {
        assert_eq!(into.len(), span.bytes().len());
        for piece in self.0.split(span) {
            let into = &mut into[piece.bytes_in(span)];
            match &piece.region.access {
                Access::Shared(file) => file.read(piece.local, into)?,
                Access::Private(region) => region.read(&[piece.local], into)?,
            }
        }
        Ok(())
    }

    /// Whether [`read`](Self::read) copies from the agent's own mapping, with no system call.
    pub fn is_mapped(&self) -> bool {
        self.regions().all(|it| it.region.shared_file().is_some_and(|file| !file.has_balloon))
    }

    /// Starts loading a page into the cache, for a [`read`](Self::read) that follows soon. It does
    /// nothing for a hole, or for a page that this mapping has never touched.
    pub fn prefetch(&self, page: Page) {
        for piece in self.0.split(Span::page(page)) {
            if let Access::Shared(file) = &piece.region.access {
                file.prefetch(piece.local);
            }
        }
    }

    /// Copies `spans` out, end to end, with system calls. That is slower, but fills no hole.
    pub fn read_sparse(&self, spans: &[Span], mut into: &mut [u8]) -> Result<(), Error> {
        let pieces: Vec<_> = spans.iter().flat_map(|&span| self.0.split(span)).collect();
        for pieces in pieces.chunk_by(|a, b| std::ptr::eq(a.region, b.region)) {
            let spans: Vec<_> = pieces.iter().map(|piece| piece.local).collect();
            let len = spans.iter().map(|span| span.bytes().len()).sum();
            let buffer = into.split_off_mut(..len).expect("the buffer has room for the spans");
            match &pieces[0].region.access {
                Access::Shared(file) => file.read_sparse(&spans, buffer)?,
                Access::Private(region) => region.read(&spans, buffer)?,
            }
        }
        assert!(into.is_empty());
        Ok(())
    }

    /// Fails if any copy so far, by any thread, may have missed the guest's memory unawares, or
    /// if the memory is gone. It never succeeds again.
    pub fn check(&self) -> Result<(), Error> {
        self.0.regions().try_for_each(|piece| match &piece.region.access {
            Access::Shared(file) => file.check(),
            Access::Private(region) => region.check(),
        })
    }

    /// How much memory its shared files take.
    pub fn allocated_bytes(&self) -> Result<u64, Error> {
        self.files().map(SharedFile::allocated_bytes).sum()
    }

    /// How much memory each shared file has: its `st_blocks`.
    pub fn footprint(&self) -> Result<Vec<u64>, Error> {
        self.files().map(SharedFile::footprint).collect()
    }

    /// The guest is paused, and its VMM has made its last write. From now on [`check`](Self::check)
    /// fails if a file falls below this `footprint`: its holes would pass for zeros.
    pub fn freeze(&self, footprint: &[u64]) -> Result<(), Error> {
        self.files().zip(footprint).try_for_each(|(file, &blocks)| file.freeze(blocks))?;
        self.keep_frozen(footprint);
        Ok(())
    }

    /// Takes over from an earlier agent's [`freeze`](Self::freeze).
    pub fn keep_frozen(&self, footprint: &[u64]) {
        self.files().zip(footprint).for_each(|(file, &blocks)| file.expect_blocks(blocks));
    }

    fn files(&self) -> impl Iterator<Item = &SharedFile> {
        self.0.regions().filter_map(|piece| piece.region.shared_file())
    }

    /// Copies pages in. They must have been [allocated](Self::allocate). If a balloon has punched one
    /// since, there may be no room for it, and the others may be half written.
    pub fn write(&self, span: Span, from: &[u8]) -> Result<(), Error> {
        assert_eq!(from.len(), span.bytes().len());
        self.0.split(span).try_for_each(|it| it.file().write(it.local, &from[it.bytes_in(span)]))
    }

    /// The same, with zeros.
    pub fn zero(&self, span: Span) -> Result<(), Error> {
        self.0.split(span).try_for_each(|piece| piece.file().zero(piece.local))
    }

    /// Gives pages their memory, ready to be written. They must be in shared files.
    pub fn allocate(&self, span: Span) -> Result<(), Error> {
        self.0.split(span).try_for_each(|piece| piece.file().allocate(piece.local))
    }

    /// Whether all of `span` is a hole. A page that is in swap, or being migrated, is not.
    pub fn is_hole(&self, span: Span) -> Result<bool, Error> {
        for piece in self.0.split(span) {
            let is_hole = match &piece.region.access {
                Access::Shared(file) => file.is_hole(piece.local)?,
                Access::Private(region) => region.data_in(piece.local)?.is_empty(),
            };
            if !is_hole {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The ranges that are not holes, in order. A hole holds zeros for certain, but not every page
    /// without memory can be found: none on hugetlbfs, nor write-protected anonymous ones.
    pub fn data(&self) -> Result<Vec<Span>, Error> {
        self.data_in(self.all())
    }

    /// The ranges of `span` that are not holes, in order.
    pub fn data_in(&self, span: Span) -> Result<Vec<Span>, Error> {
        self.find_data(span, SharedFile::data_in)
    }

    /// Like [`Self::data_in`], but quick on any kernel. It may miss a page that the kernel is migrating.
    pub fn likely_data_in(&self, span: Span) -> Result<Vec<Span>, Error> {
        self.find_data(span, SharedFile::likely_data_in)
    }

    /// Whether the holes of `span` are known only by reading them, which takes as long as reading data.
    pub fn reads_holes(&self, span: Span) -> bool {
        self.0.split(span).any(|piece| piece.region.shared_file().is_some_and(|it| it.reads_holes))
    }

    fn find_data(
        &self,
        span: Span,
        in_file: fn(&SharedFile, Span) -> Result<Vec<Span>, Error>,
    ) -> Result<Vec<Span>, Error> {
        let mut data = Vec::new();
        for piece in self.0.split(span) {
            let found = match &piece.region.access {
                Access::Shared(file) => in_file(file, piece.local)?,
                Access::Private(region) => region.data_in(piece.local)?,
            };
            data.extend(found.into_iter().map(|local| piece.global(local)));
        }
        Ok(data)
    }

    pub(crate) fn regions(&self) -> impl Iterator<Item = Piece<'_, Part>> {
        self.0.regions()
    }

    pub(crate) fn split(&self, span: Span) -> impl Iterator<Item = Piece<'_, Part>> {
        self.0.split(span)
    }

    /// Frees the memory of pages in shared files, which then read as zeros.
    pub fn discard(&self, span: Span) -> Result<(), Error> {
        self.0.split(span).try_for_each(|piece| piece.file().discard(piece.local))
    }

    /// Whether all of it is in shared files of ordinary memory, which outlive the VMM and reserve nothing.
    pub fn is_on_tmpfs(&self) -> bool {
        self.regions()
            .all(|piece| piece.region.shared_file().is_some() && !piece.region.is_hugetlb())
    }

    pub(crate) fn discard_all(&self) -> Result<(), Error> {
        self.0.regions().try_for_each(|piece| piece.file().discard(piece.local))
    }
}

impl Part {
    pub fn is_hugetlb(&self) -> bool {
        self.page_bytes > PAGE_BYTES
    }

    /// Whether `MADV_COLLAPSE` would do good. It would give the guest a copy of each page that KSM
    /// has merged, and the host may have no room for those.
    pub fn is_collapsible(&self) -> bool {
        let is_merged = matches!(&self.access, Access::Private(it) if it.has_merged_pages());
        !(self.is_hugetlb() || self.is_unplugged || is_merged)
    }

    /// The region's shared file, if a balloon may punch it.
    pub fn ballooned_file(&self) -> Option<&SharedFile> {
        self.shared_file().filter(|file| file.has_balloon)
    }

    pub fn shared_file(&self) -> Option<&SharedFile> {
        match &self.access {
            Access::Shared(file) => Some(file),
            Access::Private(_) => None,
        }
    }
}

impl Piece<'_, Part> {
    fn file(&self) -> &SharedFile {
        self.region.shared_file().expect("`hide_all` has refused private memory")
    }
}
