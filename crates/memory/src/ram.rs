//! The agent's own mapping of a guest's RAM. Accesses through it raise no userfaultfd fault, and
//! dirty tracking does not see them.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use decant_protocol::{PAGE_BYTES, Page, Span};
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use crate::procfs::FileId;
use crate::sigbus::Guarded;
use crate::{Error, Mapping, cachestat};

/// A RAM file and a mapping of it.
///
/// The VMM can take pages from under a copy. Call [`check`](Self::check) before relying on one.
#[derive(Debug)]
pub struct Ram {
    file: File,
    mapping: Guarded,
    all: Span,
}

impl Ram {
    /// Opens and maps the file at `path`.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open = || {
            let file = File::options().read(true).write(true).open(path)?;
            let mapping = Mapping::new(&file)?;
            mapping.unlock()?;
            match Page::try_from(mapping.size() / PAGE_BYTES) {
                Ok(pages) if mapping.size() % PAGE_BYTES == 0 => {
                    Ok(Self { file, mapping: Guarded::new(mapping), all: Span::new(0, pages) })
                }
                _ => Err(io::Error::other("it is not a whole number of pages below 16 TiB")),
            }
        };
        open().map_err(Error::trying("map the guest's memory"))
    }

    /// Every page.
    pub fn all(&self) -> Span {
        self.all
    }

    /// Copies pages out. Reading a hole fills it, so look for holes first.
    pub fn read(&self, span: Span, into: &mut [u8]) {
        assert_eq!(into.len(), span.bytes().len());
        self.mapping.access(|mapping| mapping.read(span.bytes().start, into));
    }

    /// Starts loading a page into the cache, for a [`read`](Self::read) that follows soon. It does
    /// nothing for a hole, or for a page that this mapping has never touched.
    pub fn prefetch(&self, page: Page) {
        self.mapping.access(|mapping| mapping.prefetch(Span::page(page).bytes()));
    }

    /// Copies pages out with a system call, which is slower but fills no hole.
    pub fn read_sparse(&self, span: Span, into: &mut [u8]) {
        assert_eq!(into.len(), span.bytes().len());
        if self.file.read_exact_at(into, span.bytes().start as u64).is_err() {
            self.mapping.set_faulted();
        }
    }

    /// Fails if any copy so far, by any thread, may have missed the file.
    pub fn check(&self) -> Result<(), Error> {
        if self.mapping.has_faulted() { Err(Error::Damaged) } else { Ok(()) }
    }

    /// Copies pages in. They must have been [allocated](Self::allocate).
    pub fn write(&self, span: Span, from: &[u8]) {
        assert_eq!(from.len(), span.bytes().len());
        self.mapping.access(|mapping| mapping.write(span.bytes().start, from));
    }

    /// Stores zeros in pages that have been [allocated](Self::allocate).
    pub fn zero(&self, span: Span) {
        self.mapping.access(|mapping| mapping.zero(span.bytes()));
    }

    /// Gives pages their memory, so that writing them cannot fail.
    pub fn allocate(&self, span: Span) -> Result<(), Error> {
        let populated = self.mapping.access(|mapping| mapping.populate(span.bytes()));
        let is_cut_off = || self.file.metadata().is_ok_and(|it| it.len() < span.bytes().end as u64);
        populated.map_err(|cause| match Errno::from_io_error(&cause) {
            Some(Errno::FAULT) if is_cut_off() => Error::Damaged,
            Some(Errno::FAULT) => Error::Full,
            _ => Error::trying("allocate guest memory")(cause),
        })
    }

    /// Whether all of `span` is a hole. A page that is in swap, or being migrated, is not.
    pub fn is_hole(&self, span: Span) -> Result<bool, Error> {
        let allocated = cachestat::allocated_pages(self.file.as_fd(), span);
        Ok(allocated.map_err(Error::NoCachestat)? == 0)
    }

    /// The stretches that are not holes, in order.
    pub fn data(&self) -> Result<Vec<Span>, Error> {
        self.data_in(self.all)
    }

    /// The ranges of `span` that are not holes, in order.
    pub fn data_in(&self, span: Span) -> Result<Vec<Span>, Error> {
        cachestat::extents(self.file.as_fd(), span).map_err(Error::NoCachestat)
    }

    pub(crate) fn id(&self) -> io::Result<FileId> {
        let metadata = self.file.metadata()?;
        Ok(FileId { device: metadata.dev(), inode: metadata.ino() })
    }

    pub(crate) fn discard_all(&self) -> Result<(), Error> {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&self.file, punch, 0, self.all.bytes().end as u64)
            .map_err(Error::trying("empty the guest's memory"))
    }
}
