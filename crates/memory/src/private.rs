//! A region that only the VMM has mapped. It is read through that process, and dies with it.
//!
//! # The hazard
//!
//! The memory of a dying process looks like holes, and holes are sent as zeros. Its page tables may
//! even be emptied while it still exists, by the OOM reaper or by `process_mrelease`. So a scan for
//! holes counts only if the region's first page can be read afterwards. The kernel empties a mapping
//! from its start on, and fails every fault once it has begun.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use decant_protocol::cast::narrow;
use decant_protocol::{CHUNK_PAGES, Span};

use crate::pagemap::{Pagemap, Query};
use crate::process::Process;
use crate::{Error, procfs, region};

/// What a process's private regions share.
#[derive(Debug)]
pub(crate) struct PrivateMemory {
    process: Process,
    pagemap: Pagemap,
    /// `/proc/PID/mem`, if KSM has merged any of the process's pages. It is three times as slow as
    /// `process_vm_readv`, but that pins each page, for which the kernel gives the process a copy.
    unpinned: Option<File>,
    /// A read has failed because the process is gone.
    has_exited: AtomicBool,
}

/// Pages are counted from the region's start. [`Ram`](crate::Ram) says what each method does.
#[derive(Debug)]
pub(crate) struct PrivateRegion {
    memory: Arc<PrivateMemory>,
    address: u64,
    /// A page that is not mapped may then have data in the file, so there are no known holes.
    is_hugetlb: bool,
}

impl PrivateMemory {
    pub fn new(process: Process) -> Result<Self, Error> {
        let pid = process.pid();
        let merged = fs::read_to_string(format!("/proc/{pid}/ksm_merging_pages"));
        let unpinned = merged.is_ok_and(|count| count.trim() != "0");
        let unpinned = unpinned.then(|| File::open(format!("/proc/{pid}/mem"))).transpose();
        let unpinned = unpinned.map_err(Error::trying("open the VMM's memory"))?;
        Ok(Self { pagemap: Pagemap::open(pid)?, process, unpinned, has_exited: false.into() })
    }

    fn read(&self, ranges: &[Range<u64>], mut into: &mut [u8]) -> io::Result<()> {
        let Some(file) = &self.unpinned else { return self.process.read(ranges, into) };
        for range in ranges {
            let buffer = into.split_off_mut(..narrow::<usize, _>(range.end - range.start));
            file.read_exact_at(buffer.expect("it has room for the ranges"), range.start)?;
        }
        self.process.check()
    }

    pub fn region(self: &Arc<Self>, address: u64, is_hugetlb: bool) -> PrivateRegion {
        PrivateRegion { memory: self.clone(), address, is_hugetlb }
    }
}

impl PrivateRegion {
    pub fn read(&self, spans: &[Span], mut into: &mut [u8]) -> Result<(), Error> {
        let ranges: Vec<_> = spans.iter().map(|&it| region::addresses(self.address, it)).collect();
        if self.memory.read(&ranges, into).is_ok() {
            return Ok(());
        }
        for span in spans.iter().flat_map(|span| span.split(CHUNK_PAGES)) {
            let buffer = into.split_off_mut(..span.bytes().len()).expect("it has room for them");
            let range = [region::addresses(self.address, span)];
            match self.memory.read(&range, buffer) {
                Err(cause) if self.is_freed_huge_page(span, &cause) => buffer.fill(0),
                // The guest may have touched a freed huge page since.
                Err(_) => self.memory.read(&range, buffer).map_err(|cause| {
                    let error = self.blame(span, cause);
                    let has_exited = matches!(error, Error::Exited);
                    self.memory.has_exited.fetch_or(has_exited, Ordering::SeqCst);
                    error
                })?,
                Ok(()) => {}
            }
        }
        Ok(())
    }

    /// Reading a huge page that the balloon has freed takes a new one, and the pool may be empty.
    /// Such a page has no entry, or a marker of its protection. The entry of a page that is being
    /// migrated looks like a marker, but a read of that waits, and does not fail.
    fn is_freed_huge_page(&self, span: Span, cause: &io::Error) -> bool {
        let huge_page = region::addresses(self.address, Span::around(span.start, CHUNK_PAGES));
        let matches = |query| {
            let found = self.memory.pagemap.scan(huge_page.clone(), query);
            found.is_ok_and(|runs| runs == std::slice::from_ref(&huge_page))
        };
        // The entries of the page map show a poisoned huge page as absent.
        let may_be_poisoned = || !self.memory.pagemap.has_ioctl && procfs::corrupted_kib() > 0;
        self.is_hugetlb
            && matches!(cause.raw_os_error(), Some(libc::EFAULT | libc::EIO))
            && (matches(Query::ABSENT) && !may_be_poisoned() || matches(Query::PROTECTED_AND_OUT))
            && !self.memory.process.is_doomed()
    }

    /// A failed read does not show that the process is dead, and a VMM that is taken for dead is killed.
    fn blame(&self, span: Span, cause: io::Error) -> Error {
        if cause.raw_os_error() == Some(libc::ESRCH) || self.memory.process.is_doomed() {
            return Error::Exited;
        }
        Error::Unreadable { offset: span.bytes().start, cause }
    }

    pub fn has_merged_pages(&self) -> bool {
        self.memory.unpinned.is_some()
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.memory.has_exited.load(Ordering::SeqCst) { Err(Error::Exited) } else { Ok(()) }
    }

    pub fn data_in(&self, span: Span) -> Result<Vec<Span>, Error> {
        if self.is_hugetlb {
            return Ok(vec![span]);
        }
        let PrivateMemory { process, pagemap, .. } = &*self.memory;
        let data = pagemap.scan(region::addresses(self.address, span), Query::DATA);
        process.read_at(self.address, &mut [0]).map_err(|it| self.blame(Span::page(0), it))?;
        Ok(data?.into_iter().map(|run| region::pages(self.address, run)).collect())
    }
}
