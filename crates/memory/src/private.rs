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

use decant_protocol::Span;
use decant_protocol::cast::narrow;

use crate::pagemap::{Pagemap, Query};
use crate::process::Process;
use crate::{Error, region};

/// What a process's private regions share.
#[derive(Debug)]
pub(crate) struct PrivateMemory {
    process: Process,
    pagemap: Pagemap,
    /// `/proc/PID/mem`, if KSM has merged any of the process's pages. It is three times as slow as
    /// `process_vm_readv`, but that pins each page, for which the kernel gives the process a copy.
    unpinned: Option<File>,
    has_failed: AtomicBool,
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
        Ok(Self { pagemap: Pagemap::open(pid)?, process, unpinned, has_failed: false.into() })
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
    pub fn read(&self, spans: &[Span], into: &mut [u8]) {
        let ranges: Vec<_> = spans.iter().map(|&it| region::addresses(self.address, it)).collect();
        if self.memory.read(&ranges, into).is_err() {
            self.memory.has_failed.store(true, Ordering::SeqCst);
        }
    }

    pub fn has_merged_pages(&self) -> bool {
        self.memory.unpinned.is_some()
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.memory.has_failed.load(Ordering::SeqCst) { Err(Error::Exited) } else { Ok(()) }
    }

    pub fn data_in(&self, span: Span) -> Result<Vec<Span>, Error> {
        if self.is_hugetlb {
            return Ok(vec![span]);
        }
        let PrivateMemory { process, pagemap, .. } = &*self.memory;
        let data = pagemap.scan(region::addresses(self.address, span), Query::DATA);
        process.read_at(self.address, &mut [0]).map_err(|_| Error::Exited)?;
        Ok(data?.into_iter().map(|run| region::pages(self.address, run)).collect())
    }
}
