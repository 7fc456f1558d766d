//! Dirty page tracking, exact and from outside the guest's process: `UFFDIO_WRITEPROTECT` and
//! `PAGEMAP_SCAN`.
//!
//! With `UFFD_FEATURE_WP_ASYNC` the kernel itself lifts a page's write-protection at the guest's
//! first write, and wakes nobody. `PAGEMAP_SCAN` then lists the pages that are no longer protected:
//! the dirty ones.

use std::fs::File;
use std::os::fd::AsFd;
use std::sync::Arc;

use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Span};
use linux_raw_sys::general as sys;

use crate::userfault::{Mode, ioctl};
use crate::{Error, GuestView};

/// `_IOWR('f', 16, struct pm_scan_arg)`
const PAGEMAP_SCAN: u32 = 0xc060_6610;

/// The most that one call scans: 512 MiB. A scan holds the mmap read lock, so if the VMM maps or
/// unmaps anything meanwhile, that waits for the scan, and the guest's page faults wait behind it.
const SCAN_BYTES: u64 = 256 * CHUNK_PAGES as u64 * PAGE_BYTES as u64;

/// Dirty tracking of one guest. It stays on until the view is [released](GuestView::release).
#[derive(Debug)]
pub struct Tracker {
    view: Arc<GuestView>,
    pagemap: File,
}

impl Tracker {
    /// Prepares to track the process `pid`, whose view this is.
    pub fn new(view: Arc<GuestView>, pid: i32) -> Result<Self, Error> {
        let pagemap = File::open(format!("/proc/{pid}/pagemap"));
        let pagemap = pagemap.map_err(Error::trying("open the guest's page map"))?;
        // This works only while the process lives, so the number was still its own.
        view.register(Mode::TrackWrites)?;
        Ok(Self { view, pagemap })
    }

    /// Starts tracking `span`. This also splits huge mappings, which a scan's own protection would
    /// not: one written page would then show as 512.
    ///
    /// Under KVM a vCPU that touches `span` waits for the whole call, about 5 ms a GiB.
    pub fn arm(&self, span: Span) -> Result<(), Error> {
        self.view.write_protect(span)
    }

    /// The pages of `span` written since they were last protected.
    pub fn dirty(&self, span: Span) -> Result<Vec<Span>, Error> {
        self.scan_checked(span, 0)
    }

    /// Returns the dirty pages of `span` and write-protects them again (`PM_SCAN_WP_MATCHING`),
    /// which clears their dirty bits.
    pub fn take_dirty(&self, span: Span) -> Result<Vec<Span>, Error> {
        self.scan_checked(span, sys::PM_SCAN_WP_MATCHING)
    }

    fn scan_checked(&self, span: Span, flags: u32) -> Result<Vec<Span>, Error> {
        let written = self.scan(span, flags, sys::PAGE_IS_WRITTEN)?;
        // A scan of a process that has exited succeeds and finds nothing, so ask for proof of life.
        match self.scan(Span::page(span.start), 0, sys::PAGE_IS_WPALLOWED)?[..] {
            [] => Err(Error::Untracked),
            _ => Ok(written),
        }
    }

    fn scan(&self, span: Span, flags: u32, category: u32) -> Result<Vec<Span>, Error> {
        let mut regions = [sys::page_region { start: 0, end: 0, categories: 0 }; 256];
        let mut found = Vec::new();
        let mut rest = self.view.addresses(span);
        while !rest.is_empty() {
            let mut request = sys::pm_scan_arg {
                size: size_of::<sys::pm_scan_arg>() as u64,
                // Without this check, a range that is not tracked looks clean.
                flags: (flags | sys::PM_SCAN_CHECK_WPASYNC).into(),
                start: rest.start,
                end: rest.end.min(rest.start + SCAN_BYTES),
                walk_end: 0,
                vec: regions.as_mut_ptr() as u64,
                vec_len: regions.len() as u64,
                max_pages: 0,
                // Ask for the one category alone. Only then does the kernel count an empty entry as
                // written, which is what a written page leaves when it is swapped out or split.
                category_inverted: 0,
                category_mask: category.into(),
                category_anyof_mask: 0,
                return_mask: category.into(),
            };
            // SAFETY: the request takes this structure, and `vec` has room for `vec_len` regions.
            let count = unsafe { ioctl(self.pagemap.as_fd(), PAGEMAP_SCAN, &mut request) }
                .map_err(Error::trying("scan the guest's page tables"))?;
            let page = |address| self.view.page_at(address);
            found.extend(regions[..count].iter().map(|it| Span::new(page(it.start), page(it.end))));
            rest.start = request.walk_end;
        }
        Ok(found)
    }
}
