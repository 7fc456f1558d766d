//! Tells a file's holes from its data, with `cachestat(2)`.
//!
//! `lseek` and `mincore` will not do. They report a page that is not up to date as absent, and a
//! page is not up to date while the kernel migrates it. `cachestat` counts the slots of the page
//! cache instead, and migrating, swapping or splitting a page replaces its slot without emptying it.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use decant_protocol::{CHUNK_PAGES, Span};
use linux_raw_sys::general as sys;

/// Into how many parts the search cuts a span that has both holes and data.
const FAN_OUT: u32 = 8;

/// The search starts with gibibytes, so that its parts line up with huge pages.
const LARGEST_PART: u32 = CHUNK_PAGES * FAN_OUT.pow(3);

/// How many pages of `span` are in memory or in swap.
///
/// Only zero is exact. The count may be off while pages are split or the caller is preempted.
pub(crate) fn allocated_pages(file: BorrowedFd, span: Span) -> io::Result<u64> {
    // To the kernel, a length of zero means the rest of the file.
    if span.is_empty() {
        return Ok(0);
    }
    let bytes = span.bytes();
    let range = sys::cachestat_range { off: bytes.start as u64, len: bytes.len() as u64 };
    let mut counts = sys::cachestat {
        nr_cache: 0,
        nr_dirty: 0,
        nr_writeback: 0,
        nr_evicted: 0,
        nr_recently_evicted: 0,
    };
    let (call, file) = (sys::__NR_cachestat.into(), file.as_raw_fd());
    // SAFETY: the kernel reads `range` and writes `counts`, which are the structures that it takes.
    match unsafe { libc::syscall(call, file, &raw const range, &raw mut counts, 0) } {
        0 => Ok(counts.nr_cache + counts.nr_evicted),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The ranges of `span` that are not holes, in order. Each page left out was counted as a hole.
pub(crate) fn extents(file: BorrowedFd, span: Span) -> io::Result<Vec<Span>> {
    let mut found = Vec::new();
    search(file, span, LARGEST_PART, &mut found)?;
    Ok(found)
}

fn search(file: BorrowedFd, span: Span, part_pages: u32, found: &mut Vec<Span>) -> io::Result<()> {
    for part in span.split(part_pages) {
        match (allocated_pages(file, part)?, found.last_mut()) {
            (0, _) => {}
            (pages, _) if pages < part.len().into() => {
                search(file, part, part_pages / FAN_OUT, found)?;
            }
            (_, Some(last)) if last.end == part.start => last.end = part.end,
            _ => found.push(part),
        }
    }
    Ok(())
}
