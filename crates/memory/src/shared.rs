//! A region that is a shared file, which the agent maps too. It outlives the VMM.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use decant_protocol::Span;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use crate::sigbus::Guarded;
use crate::{Error, HUGE_PAGE_BYTES, Mapping, PAGE_BYTES, cachestat};

/// Pages are counted from the file's start. [`Ram`](crate::Ram) says what each method does.
#[derive(Debug)]
pub(crate) struct SharedFile {
    file: File,
    mapping: Guarded,
    /// `cachestat` refuses such a file, so it is taken to have no holes.
    is_hugetlb: bool,
}

impl SharedFile {
    pub fn new(file: File, is_hugetlb: bool) -> io::Result<Self> {
        let mapping = Mapping::new(&file)?;
        mapping.unlock()?;
        let page_bytes = if is_hugetlb { HUGE_PAGE_BYTES } else { PAGE_BYTES };
        Ok(Self { file, mapping: Guarded::new(mapping, page_bytes), is_hugetlb })
    }

    pub fn read(&self, span: Span, into: &mut [u8]) {
        self.mapping.access(|mapping| mapping.read(span.bytes().start, into));
    }

    pub fn prefetch(&self, span: Span) {
        self.mapping.access(|mapping| mapping.prefetch(span.bytes()));
    }

    pub fn read_sparse(&self, spans: &[Span], mut into: &mut [u8]) {
        for bytes in spans.iter().map(|span| span.bytes()) {
            let buffer = into.split_off_mut(..bytes.len()).expect("it has room for the spans");
            if self.file.read_exact_at(buffer, bytes.start as u64).is_err() {
                self.mapping.set_faulted();
            }
        }
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.mapping.has_faulted() { Err(Error::Damaged) } else { Ok(()) }
    }

    pub fn write(&self, span: Span, from: &[u8]) {
        self.mapping.access(|mapping| mapping.write(span.bytes().start, from));
    }

    pub fn zero(&self, span: Span) {
        self.mapping.access(|mapping| mapping.zero(span.bytes()));
    }

    pub fn allocate(&self, span: Span) -> Result<(), Error> {
        let populated = self.mapping.access(|mapping| mapping.populate(span.bytes()));
        let is_cut_off = || self.file.metadata().is_ok_and(|it| it.len() < span.bytes().end as u64);
        populated.map_err(|cause| match Errno::from_io_error(&cause) {
            Some(Errno::FAULT) if is_cut_off() => Error::Damaged,
            Some(Errno::FAULT) => Error::Full,
            _ => Error::trying("allocate guest memory")(cause),
        })
    }

    pub fn is_hole(&self, span: Span) -> Result<bool, Error> {
        let allocated = || cachestat::allocated_pages(self.file.as_fd(), span);
        Ok(!self.is_hugetlb && allocated().map_err(Error::NoCachestat)? == 0)
    }

    pub fn data_in(&self, span: Span) -> Result<Vec<Span>, Error> {
        match self.is_hugetlb {
            true => Ok(vec![span]),
            false => cachestat::extents(self.file.as_fd(), span).map_err(Error::NoCachestat),
        }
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
