//! The agent's own mapping of a guest's RAM. Accesses through it raise no userfaultfd fault, and
//! dirty tracking does not see them.

use std::fs::File;
use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;

use decant_protocol::{CHUNK_PAGES, Page, Span};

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
    pub is_hugetlb: bool,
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
            let access = Access::Shared(SharedFile::new(file, false)?);
            match layout.push(metadata.len(), Part { origin, is_hugetlb: false, access }) {
                Some(_) => Ok(Self(layout)),
                None => Err(io::Error::other("it is not a whole number of pages below 16 TiB")),
            }
        };
        open().map_err(Error::trying("map the guest's memory"))
    }

    /// The `regions` of `process` (a pidfd), end to end in that order.
    pub fn of_process(process: BorrowedFd, regions: &[Region]) -> Result<Self, Error> {
        let process = Process::new(process).map_err(Error::trying("find the VMM's process"))?;
        let backings = Backing::find(&process, regions)?;
        let (private, mut layout) = (Arc::new(PrivateMemory::new(process)?), Layout::new());
        for (region, backing) in regions.iter().zip(backings) {
            let (origin, is_hugetlb) = (backing.origin(), backing.is_hugetlb());
            let access = match backing {
                Backing::Shared { file, .. } => Access::Shared(
                    SharedFile::new(file, is_hugetlb)
                        .map_err(Error::trying("map the guest's memory"))?,
                ),
                _ => Access::Private(private.region(region.address, is_hugetlb)),
            };
            let span = layout.push(region.bytes, Part { origin, is_hugetlb, access });
            let span = span.ok_or(Error::unsupported(region, "is not whole pages below 16 TiB"))?;
            // A chunk is tracked and published at once, so it must be one huge page exactly.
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

    /// Every page.
    pub fn all(&self) -> Span {
        self.0.all()
    }

    /// Copies pages out. Reading a file's hole fills it, so look for holes first.
    pub fn read(&self, span: Span, into: &mut [u8]) {
        assert_eq!(into.len(), span.bytes().len());
        for piece in self.0.split(span) {
            let into = &mut into[piece.bytes_in(span)];
            match &piece.region.access {
                Access::Shared(file) => file.read(piece.local, into),
                Access::Private(region) => region.read(&[piece.local], into),
            }
        }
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
    pub fn read_sparse(&self, spans: &[Span], mut into: &mut [u8]) {
        let pieces: Vec<_> = spans.iter().flat_map(|&span| self.0.split(span)).collect();
        for pieces in pieces.chunk_by(|a, b| std::ptr::eq(a.region, b.region)) {
            let spans: Vec<_> = pieces.iter().map(|piece| piece.local).collect();
            let len = spans.iter().map(|span| span.bytes().len()).sum();
            let buffer = into.split_off_mut(..len).expect("the buffer has room for the spans");
            match &pieces[0].region.access {
                Access::Shared(file) => file.read_sparse(&spans, buffer),
                Access::Private(region) => region.read(&spans, buffer),
            }
        }
        assert!(into.is_empty());
    }

    /// Fails if any copy so far, by any thread, may have missed the guest's memory.
    pub fn check(&self) -> Result<(), Error> {
        self.0.regions().try_for_each(|piece| match &piece.region.access {
            Access::Shared(file) => file.check(),
            Access::Private(region) => region.check(),
        })
    }

    /// Copies pages in. They must have been [allocated](Self::allocate).
    pub fn write(&self, span: Span, from: &[u8]) {
        assert_eq!(from.len(), span.bytes().len());
        for piece in self.0.split(span) {
            piece.file().write(piece.local, &from[piece.bytes_in(span)]);
        }
    }

    /// Stores zeros in pages that have been [allocated](Self::allocate).
    pub fn zero(&self, span: Span) {
        self.0.split(span).for_each(|piece| piece.file().zero(piece.local));
    }

    /// Gives pages their memory, so that writing them cannot fail. They must be in shared files.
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
        let mut data = Vec::new();
        for piece in self.0.split(span) {
            let found = match &piece.region.access {
                Access::Shared(file) => file.data_in(piece.local)?,
                Access::Private(region) => region.data_in(piece.local)?,
            };
            data.extend(found.into_iter().map(|local| piece.global(local)));
        }
        Ok(data)
    }

    pub(crate) fn regions(&self) -> impl Iterator<Item = Piece<'_, Part>> {
        self.0.regions()
    }

    pub(crate) fn discard_all(&self) -> Result<(), Error> {
        self.0.regions().try_for_each(|piece| piece.file().discard(piece.local))
    }
}

impl Part {
    /// Whether `MADV_COLLAPSE` would do good. It would give the guest a copy of each page that KSM
    /// has merged, and the host may have no room for those.
    pub fn is_collapsible(&self) -> bool {
        !(self.is_hugetlb || matches!(&self.access, Access::Private(it) if it.has_merged_pages()))
    }
}

impl Piece<'_, Part> {
    fn file(&self) -> &SharedFile {
        match &self.region.access {
            Access::Shared(file) => file,
            Access::Private(_) => unreachable!("`hide_all` has refused private memory"),
        }
    }
}
