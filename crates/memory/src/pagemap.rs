//! `PAGEMAP_SCAN`: questions about another process's page tables.
//!
//! A scan of a process that has exited succeeds and finds nothing, so callers need proof of life.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsFd;

use linux_raw_sys::general as sys;

use crate::userfault::ioctl;
use crate::{Error, HUGE_PAGE_BYTES};

/// `_IOWR('f', 16, struct pm_scan_arg)`
const PAGEMAP_SCAN: u32 = 0xc060_6610;

/// The most that one call scans: 512 MiB. A scan holds the mmap read lock, so if the VMM maps or
/// unmaps anything meanwhile, that waits for the scan, and the guest's page faults wait behind it.
const SCAN_BYTES: u64 = 256 * HUGE_PAGE_BYTES as u64;

/// An entry of any kind: a page, a page in swap or in mid-migration, or a write-protection marker.
const HAS_ENTRY: u32 = sys::PAGE_IS_PRESENT | sys::PAGE_IS_SWAPPED;

/// Which pages a scan lists.
#[derive(Clone, Copy)]
pub(crate) struct Query {
    /// Categories that a page must have, must lack, and must have one of.
    all_of: u32,
    none_of: u32,
    any_of: u32,
    flags: u32,
}

impl Query {
    /// Without this flag, a range that is not tracked looks clean.
    const OF_TRACKED: Self =
        Self { all_of: 0, none_of: 0, any_of: 0, flags: sys::PM_SCAN_CHECK_WPASYNC };

    /// Pages whose writes are tracked.
    pub const TRACKED: Self = Self { all_of: sys::PAGE_IS_WPALLOWED, ..Self::OF_TRACKED };

    /// Pages without write protection. It asks for the one category alone: only then does Linux 6.12
    /// count an empty entry as written, which is what a written page leaves when it is swapped out.
    pub const WRITTEN: Self = Self { all_of: sys::PAGE_IS_WRITTEN, ..Self::OF_TRACKED };

    /// Dirty pages, which the scan also write-protects again.
    pub const TAKE_WRITTEN: Self =
        Self { flags: Self::WRITTEN.flags | sys::PM_SCAN_WP_MATCHING, ..Self::WRITTEN };

    /// Tracked pages with no entry at all.
    pub const UNMAPPED: Self = Self { none_of: HAS_ENTRY, ..Self::OF_TRACKED };

    /// Pages with no entry at all, tracked or not.
    pub const ABSENT: Self = Self { flags: 0, ..Self::UNMAPPED };

    /// Pages that are not in memory, and are write-protected. A poisoned page never is.
    pub const PROTECTED_AND_OUT: Self =
        Self { all_of: sys::PAGE_IS_SWAPPED, none_of: sys::PAGE_IS_WRITTEN, any_of: 0, flags: 0 };

    /// Pages of anonymous memory that may hold something other than zeros.
    pub const DATA: Self =
        Self { all_of: 0, none_of: sys::PAGE_IS_PFNZERO, any_of: HAS_ENTRY, flags: 0 };
}

/// A process's `/proc/PID/pagemap`, which stays with that process if its pid is reused.
#[derive(Debug)]
pub(crate) struct Pagemap(File);

impl Pagemap {
    pub fn open(pid: impl std::fmt::Display) -> Result<Self, Error> {
        let file = File::open(format!("/proc/{pid}/pagemap"));
        file.map(Self).map_err(Error::trying("open the guest's page map"))
    }

    /// The ranges of `addresses` that match, in order.
    pub fn scan(&self, addresses: Range<u64>, query: Query) -> Result<Vec<Range<u64>>, Error> {
        let mut runs = [sys::page_region { start: 0, end: 0, categories: 0 }; 256];
        let (mut found, mut rest) = (Vec::new(), addresses);
        while !rest.is_empty() {
            let mut request = sys::pm_scan_arg {
                size: size_of::<sys::pm_scan_arg>() as u64,
                flags: query.flags.into(),
                start: rest.start,
                // Cut between huge pages, which the kernel cannot protect in part.
                end: rest.end.min(rest.start - rest.start % HUGE_PAGE_BYTES as u64 + SCAN_BYTES),
                walk_end: 0,
                vec: runs.as_mut_ptr() as u64,
                vec_len: runs.len() as u64,
                max_pages: 0,
                category_inverted: query.none_of.into(),
                category_mask: (query.all_of | query.none_of).into(),
                category_anyof_mask: query.any_of.into(),
                return_mask: query.all_of.into(),
            };
            // SAFETY: the request takes this structure, and `vec` has room for `vec_len` runs.
            let count = unsafe { ioctl(self.0.as_fd(), PAGEMAP_SCAN, &mut request) }
                .map_err(Error::trying("scan the guest's page tables"))?;
            found.extend(runs[..count].iter().map(|run| run.start..run.end));
            rest.start = request.walk_end;
        }
        Ok(found)
    }
}
