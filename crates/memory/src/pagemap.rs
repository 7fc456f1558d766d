//! Questions about another process's page tables, by `PAGEMAP_SCAN` or else from the entries of
//! `/proc/PID/pagemap`.
//!
//! A scan of a process that has exited succeeds and finds nothing, so callers need proof of life.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::Ordering;

use decant_protocol::CHUNK_PAGES;
use decant_protocol::cast::narrow;
use linux_raw_sys::general as sys;
use zerocopy::IntoBytes;

use crate::userfault::ioctl;
use crate::{Error, HUGE_PAGE_BYTES, Kernel, Mapping, PAGE_BYTES, region};

const SCAN: &str = "scan the guest's page tables";

/// `_IOWR('f', 16, struct pm_scan_arg)`
const PAGEMAP_SCAN: u32 = 0xc060_6610;

/// The most that one call scans: 512 MiB. A scan holds the mmap read lock, so if the VMM maps or
/// unmaps anything meanwhile, that waits for the scan, and the guest's page faults wait behind it.
const SCAN_BYTES: u64 = 256 * HUGE_PAGE_BYTES as u64;

/// An entry of any kind: a page, a page in swap or in mid-migration, or a write-protection marker.
const HAS_ENTRY: u32 = sys::PAGE_IS_PRESENT | sys::PAGE_IS_SWAPPED;

/// The bits of an entry of the file.
mod entry {
    pub const PRESENT: u64 = 1 << 63;
    pub const SWAPPED: u64 = 1 << 62;
    pub const NOT_ANONYMOUS: u64 = 1 << 61;
    pub const PROTECTED: u64 = 1 << 57;
    pub const FRAME: u64 = (1 << 55) - 1;
}

/// The frame of the kernel's page of zeros. Frames show only with `CAP_SYS_ADMIN`, and without that
/// the page passes for data.
static ZERO_FRAME: LazyLock<Option<u64>> = LazyLock::new(|| {
    const KPF_ZERO_PAGE: u64 = 1 << 24;
    let (untouched, mut found, mut flags) = (Mapping::anonymous(PAGE_BYTES).ok()?, [0], 0_u64);
    std::hint::black_box(untouched.words()[0].load(Ordering::SeqCst));
    Pagemap::open("self").ok()?.entries(untouched.address(), &mut found).ok()?;
    let frame = found[0] & entry::FRAME;
    let offset = frame * size_of::<u64>() as u64;
    File::open("/proc/kpageflags").ok()?.read_exact_at(flags.as_mut_bytes(), offset).ok()?;
    (flags & KPF_ZERO_PAGE != 0).then_some(frame)
});

/// Where a page of a process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Residence {
    /// Mapped, and in memory.
    Present,
    /// In swap, or being migrated by the kernel.
    Swapped,
    /// Not mapped.
    Absent,
}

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

    /// Pages in a huge mapping, which the scan also write-protects, whole.
    pub const PROTECT_HUGE: Self =
        Self { all_of: sys::PAGE_IS_HUGE | sys::PAGE_IS_PRESENT, ..Self::TAKE_WRITTEN };

    /// Pages in a huge mapping that is write-protected.
    pub const PROTECTED_HUGE: Self = Self {
        all_of: Self::PROTECT_HUGE.all_of,
        none_of: sys::PAGE_IS_WRITTEN,
        ..Self::OF_TRACKED
    };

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

    /// Pages with an entry, in memory of any kind.
    pub const MAPPED: Self = Self { none_of: 0, ..Self::DATA };

    /// Whether a page with this entry of the file is listed.
    fn matches(self, entry: u64, zero_frame: Option<u64>) -> bool {
        let has = |bit| entry & bit != 0;
        // In anonymous memory, the one page that is not anonymous is the huge page of zeros.
        let is_zero = has(entry::NOT_ANONYMOUS) || Some(entry & entry::FRAME) == zero_frame;
        let category = |category, holds: bool| if holds { category } else { 0 };
        let found = category(sys::PAGE_IS_PRESENT, has(entry::PRESENT))
            // On hugetlbfs, a marker shows only as protected.
            | category(sys::PAGE_IS_SWAPPED, has(entry::SWAPPED | entry::PROTECTED) && !has(entry::PRESENT))
            | category(sys::PAGE_IS_WRITTEN, !has(entry::PROTECTED))
            | category(sys::PAGE_IS_PFNZERO, has(entry::PRESENT) && is_zero);
        found & (self.all_of | self.none_of) == self.all_of
            && (self.any_of == 0 || found & self.any_of != 0)
    }
}

/// A process's `/proc/PID/pagemap`, which stays with that process if its pid is reused.
#[derive(Debug)]
pub(crate) struct Pagemap {
    file: File,
    /// Whether `PAGEMAP_SCAN` is used. Only it can protect pages, or tell whether they are tracked.
    pub has_ioctl: bool,
}

impl Pagemap {
    pub fn open(pid: impl std::fmt::Display) -> Result<Self, Error> {
        let file = File::open(format!("/proc/{pid}/pagemap"));
        let file = file.map_err(Error::trying("open the guest's page map"))?;
        Ok(Self { file, has_ioctl: Kernel::probe()?.pagemap_scan })
    }

    /// The ranges of `addresses` that match, in order.
    pub fn scan(&self, addresses: Range<u64>, query: Query) -> Result<Vec<Range<u64>>, Error> {
        match self.has_ioctl {
            true => self.ask(addresses, query).map_err(Error::trying(SCAN)),
            false => self.read(addresses, query),
        }
    }

    /// A scan from the file's entries.
    ///
    /// It reads one page table at a time. Before Linux 6.5, a read leaves out a huge page that is
    /// freed under it, and gives the next table's entries in its place. That wrong answer is about a
    /// page that held zeros just then, and the next scan finds it unprotected. In a longer read it
    /// would be about every later page too.
    pub fn read(&self, addresses: Range<u64>, query: Query) -> Result<Vec<Range<u64>>, Error> {
        let (mut found, mut entries) = (Vec::<Range<u64>>::new(), [0; CHUNK_PAGES as usize]);
        let zero_frame = *ZERO_FRAME;
        for table in region::cut(addresses, HUGE_PAGE_BYTES as u64) {
            let entries = &mut entries[..narrow::<usize, _>(table.end - table.start) / PAGE_BYTES];
            self.entries(table.start, entries).map_err(Error::trying(SCAN))?;
            let pages = table.step_by(PAGE_BYTES).zip(entries);
            for (page, _) in pages.filter(|(_, entry)| query.matches(**entry, zero_frame)) {
                match found.last_mut() {
                    Some(last) if last.end == page => last.end += PAGE_BYTES as u64,
                    _ => found.push(page..page + PAGE_BYTES as u64),
                }
            }
        }
        Ok(found)
    }

    pub fn residence(&self, address: u64) -> io::Result<Residence> {
        let mut found = [0];
        self.entries(address, &mut found)?;
        Ok(match found {
            [it] if it & entry::PRESENT != 0 => Residence::Present,
            [it] if it & entry::SWAPPED != 0 => Residence::Swapped,
            _ => Residence::Absent,
        })
    }

    fn entries(&self, address: u64, into: &mut [u64]) -> io::Result<()> {
        let offset = address / PAGE_BYTES as u64 * size_of::<u64>() as u64;
        self.file.read_exact_at(into.as_mut_bytes(), offset)
    }

    fn ask(&self, addresses: Range<u64>, query: Query) -> io::Result<Vec<Range<u64>>> {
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
            let count = unsafe { ioctl(self.file.as_fd(), PAGEMAP_SCAN, &mut request) }?;
            found.extend(runs[..count].iter().map(|run| run.start..run.end));
            rest.start = request.walk_end;
        }
        Ok(found)
    }
}
