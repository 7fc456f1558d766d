//! A region that is a shared file, which the agent maps too. It outlives the VMM.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use decant_protocol::Span;
use rustix::fs::{FallocateFlags, SeekFrom};
use rustix::io::Errno;

use crate::numa::Policy;
use crate::phantom::Phantoms;
use crate::sigbus::Guarded;
use crate::{Error, Kernel, Mapping, PAGE_BYTES, cachestat, holes};

const FIND_HOLES: &str = "find the holes of the guest's memory";

static ZEROS: [u8; 16 * PAGE_BYTES] = [0; _];

/// Pages are counted from the file's start. [`Ram`](crate::Ram) says what each method does.
#[derive(Debug)]
pub(crate) struct SharedFile {
    file: File,
    mapping: Guarded,
    /// `cachestat` refuses such a file, so it is taken to have no holes.
    is_hugetlb: bool,
    /// The kernel has no `cachestat`, so a hole is known only by [reading it](holes).
    pub reads_holes: bool,
    /// A balloon may punch any page at any time, and there may be no room to fill the hole. So reads
    /// are system calls, and a write that fails is repeated.
    pub has_balloon: bool,
    /// The file's `st_blocks` when its guest was paused.
    paused_blocks: OnceLock<u64>,
    is_emptied: AtomicBool,
    pub phantoms: Phantoms,
}

impl SharedFile {
    pub fn new(file: File, page_bytes: usize, has_balloon: bool) -> io::Result<Self> {
        let is_hugetlb = page_bytes > PAGE_BYTES;
        let mapping = Guarded::new(map(&file)?, page_bytes);
        let (paused_blocks, is_emptied) = Default::default();
        let reads_holes = !is_hugetlb && !Kernel::probe().map_err(io::Error::other)?.cachestat;
        let phantoms = Phantoms::of(&file);
        Ok(Self {
            phantoms,
            file,
            mapping,
            is_hugetlb,
            reads_holes,
            has_balloon,
            paused_blocks,
            is_emptied,
        })
    }

    pub fn map_again(&self) -> io::Result<Mapping> {
        map(&self.file)
    }

    pub fn read(&self, span: Span, into: &mut [u8]) -> Result<(), Error> {
        if self.has_balloon {
            return self.read_sparse(&[span], into);
        }
        let (span, into) = self.phantoms.read(span, into);
        self.mapping.access(|mapping| mapping.read(span.bytes().start, into));
        Ok(())
    }

    pub fn prefetch(&self, span: Span) {
        self.mapping.access(|mapping| mapping.prefetch(self.phantoms.cut(span).0.bytes()));
    }

    pub fn read_sparse(&self, spans: &[Span], mut into: &mut [u8]) -> Result<(), Error> {
        for &span in spans {
            let bytes = span.bytes();
            let buffer = into.split_off_mut(..bytes.len()).expect("it has room for the spans");
            let (span, buffer) = self.phantoms.read(span, buffer);
            let read = self.file.read_exact_at(buffer, bytes.start as u64);
            read.map_err(|cause| self.blame_read(span, cause))?;
        }
        Ok(())
    }

    fn blame_read(&self, span: Span, cause: io::Error) -> Error {
        if cause.kind() != io::ErrorKind::UnexpectedEof {
            return Error::Unreadable { offset: span.bytes().start, cause };
        }
        self.mapping.set_faulted();
        Error::Damaged
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.mapping.has_faulted() {
            return Err(Error::Damaged);
        }
        if let Some(&blocks) = self.paused_blocks.get() {
            // The count also falls when the kernel reclaims pages that were never written, but that
            // leaves the mtime. hugetlbfs reclaims nothing, and its punches set no mtime.
            let now = self.settled_metadata()?;
            if now.blocks() < blocks && (self.is_hugetlb || now.mtime() != 0) {
                self.is_emptied.store(true, Ordering::SeqCst);
            }
        }
        if self.is_emptied.load(Ordering::SeqCst) { Err(Error::Emptied) } else { Ok(()) }
    }

    pub fn allocated_bytes(&self) -> Result<u64, Error> {
        let metadata =
            self.file.metadata().map_err(Error::trying("inspect the guest's RAM file"))?;
        Ok(metadata.blocks() * 512)
    }

    /// Clears the mtime, so that a later punch shows, and gives the count of blocks.
    pub fn footprint(&self) -> Result<u64, Error> {
        self.file.set_modified(UNIX_EPOCH).map_err(Error::trying("mark the guest's RAM file"))?;
        Ok(self.settled_metadata()?.blocks())
    }

    pub fn freeze(&self, blocks: u64) -> Result<(), Error> {
        // With the mtime still clear, fewer blocks are the kernel's doing, as in `check`. Otherwise it
        // has to be cleared again, which would hide a punch, so the blocks alone decide.
        let is_untouched = !self.is_hugetlb && self.settled_metadata()?.mtime() == 0;
        if is_untouched || self.footprint()? >= blocks { Ok(()) } else { Err(Error::Emptied) }
    }

    pub fn expect_blocks(&self, blocks: u64) {
        _ = self.paused_blocks.set(blocks);
    }

    /// A punch changes the count of blocks and the mtime only when it ends.
    fn settled_metadata(&self) -> Result<Metadata, Error> {
        self.await_punches();
        self.file.metadata().map_err(Error::trying("inspect the guest's RAM file"))
    }

    /// A punch holds the inode's lock from start to end. So does this seek, which finds nothing.
    pub fn await_punches(&self) {
        _ = rustix::fs::seek(&self.file, SeekFrom::Hole(i64::MAX.unsigned_abs()));
    }

    pub fn write(&self, span: Span, from: &[u8]) -> Result<(), Error> {
        let (span, from) = self.phantoms.write(span, from);
        let offset = span.bytes().start;
        let write = || self.mapping.access(|mapping| mapping.try_write(offset, from));
        if !self.has_balloon {
            write().unwrap_or_else(|_| self.mapping.set_faulted());
            return Ok(());
        }
        // The write's own error does not say why it failed, and an allocation's does.
        write().or_else(|_| {
            self.allocate(span)?;
            write().map_err(|cause| self.blame(span, cause))
        })
    }

    pub fn zero(&self, span: Span) -> Result<(), Error> {
        let span = self.phantoms.zero(span);
        if !self.has_balloon {
            self.mapping.access(|mapping| mapping.zero(span.bytes()));
            return Ok(());
        }
        span.split(16).try_for_each(|part| self.write(part, &ZEROS[..part.bytes().len()]))
    }

    pub fn allocate(&self, span: Span) -> Result<(), Error> {
        let (span, _) = self.phantoms.cut(span);
        let populated = self.mapping.access(|mapping| mapping.populate(span.bytes()));
        populated.map_err(|cause| self.blame(span, cause))
    }

    pub fn bind(&self, policy: &Policy) -> io::Result<()> {
        self.mapping.access(|mapping| mapping.bind(policy))
    }

    fn blame(&self, span: Span, cause: io::Error) -> Error {
        let is_cut_off = || self.file.metadata().is_ok_and(|it| it.len() < span.bytes().end as u64);
        match Errno::from_io_error(&cause) {
            Some(Errno::FAULT) if is_cut_off() => Error::Damaged,
            Some(Errno::FAULT) => Error::Full,
            _ => Error::trying("allocate guest memory")(cause),
        }
    }

    pub fn is_hole(&self, span: Span) -> Result<bool, Error> {
        if self.is_hugetlb || self.reads_holes || !self.phantoms.cut(span).1.is_empty() {
            return Ok(self.likely_data_in(span)?.is_empty() && self.data_in(span)?.is_empty());
        }
        let allocated = cachestat::allocated_pages(self.file.as_fd(), span);
        Ok(allocated.map_err(Error::trying(FIND_HOLES))? == 0)
    }

    pub fn data_in(&self, span: Span) -> Result<Vec<Span>, Error> {
        let likely = self.likely_data_in(span)?;
        if !self.reads_holes {
            return Ok(likely);
        }
        holes::proven(&self.file, span, likely).map_err(|cause| self.blame_read(span, cause))
    }

    pub fn likely_data_in(&self, span: Span) -> Result<Vec<Span>, Error> {
        let (span, phantom) = self.phantoms.cut(span);
        let data = if self.is_hugetlb {
            Ok(vec![span])
        } else if self.reads_holes {
            self.mapping.access(|mapping| holes::guess(&self.file, mapping, span))
        } else {
            cachestat::extents(self.file.as_fd(), span)
        };
        let mut data = data.map_err(Error::trying(FIND_HOLES))?;
        data.extend((!phantom.is_empty()).then_some(phantom));
        Ok(data)
    }

    /// Punches a hole, which also takes the pages out of every mapping.
    pub fn discard(&self, span: Span) -> Result<(), Error> {
        let (punch, bytes) = (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, span.bytes());
        rustix::fs::fallocate(&self.file, punch, bytes.start as u64, bytes.len() as u64)
            .map_err(Error::trying("empty the guest's memory"))?;
        if self.is_hugetlb {
            // The pages have gone back to the pool, for anybody to take. Mapping the file reserves
            // them for it again, and the reservation outlasts the mapping.
            Mapping::new(&self.file).map_err(Error::trying("reserve the guest's huge pages"))?;
        }
        Ok(())
    }
}

/// A balloon's holes must not need huge pages just to be mapped.
fn map(file: &File) -> io::Result<Mapping> {
    let mapping = Mapping::unreserved(file)?;
    // A system call filter that has refused the lock would refuse this too.
    if crate::lock::is_locked() {
        mapping.unlock()?;
    }
    Ok(mapping)
}
