//! A mapping that others may write to.
//!
//! Another process or thread may write at any moment, so no `&[u8]` ever points into it.
//! Bytes are copied in and out, or seen as atomics.

use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;

use rustix::mm::{self, Advice, MapFlags, MprotectFlags, ProtFlags};

use crate::numa::Policy;

const CACHE_LINE_BYTES: usize = 64;
const PROTECTION: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// Memory that is mapped for reading and writing.
#[derive(Debug)]
pub struct Mapping {
    base: NonNull<u8>,
    len: usize,
}

// SAFETY: the mapping belongs to no thread, and every access already allows for concurrent writers.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps all of `file`, shared. An access past the end raises `SIGBUS` if it shrinks.
    pub fn new(file: &File) -> io::Result<Self> {
        Self::of_file(file, MapFlags::SHARED)
    }

    /// The same, but it reserves no huge pages for the holes of a file on hugetlbfs.
    pub(crate) fn unreserved(file: &File) -> io::Result<Self> {
        Self::of_file(file, MapFlags::SHARED | MapFlags::NORESERVE)
    }

    /// Like [`Self::new`], but writes do not reach the file.
    pub fn private(file: &File) -> io::Result<Self> {
        Self::of_file(file, MapFlags::PRIVATE)
    }

    fn of_file(file: &File, flags: MapFlags) -> io::Result<Self> {
        let len = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
        // Under `mlockall`, `mmap` fills every hole of a hugetlbfs file that it has access to, in
        // spite of `MCL_ONFAULT`. So access is given afterwards.
        let no_access = ProtFlags::empty();
        // SAFETY: the kernel chooses the address, so no existing memory is replaced.
        let base = unsafe { mm::mmap(ptr::null_mut(), len, no_access, flags, file, 0) }?;
        let this = Self::at(base, len);
        // SAFETY: this is the range just mapped.
        unsafe { mm::mprotect(base, len, MprotectFlags::READ | MprotectFlags::WRITE) }?;
        Ok(this)
    }

    /// Maps anonymous memory with transparent huge pages and KSM, as QEMU does for a guest.
    pub fn anonymous(len: usize) -> io::Result<Self> {
        // SAFETY: as in `of_file`.
        let base =
            unsafe { mm::mmap_anonymous(ptr::null_mut(), len, PROTECTION, MapFlags::PRIVATE) }?;
        let this = Self::at(base, len);
        for advice in [Advice::LinuxHugepage, Advice::LinuxMergeable] {
            // SAFETY: this is the range just mapped, and neither changes its contents. The kernel
            // may lack either feature.
            _ = unsafe { mm::madvise(base, len, advice) };
        }
        Ok(this)
    }

    fn at(base: *mut c_void, len: usize) -> Self {
        Self { base: NonNull::new(base.cast()).expect("mmap does not return null"), len }
    }

    /// The mapping's address in this process.
    pub fn address(&self) -> u64 {
        self.base.as_ptr() as u64
    }

    /// The mapping's size in bytes.
    pub fn size(&self) -> usize {
        self.len
    }

    /// Copies bytes out. A concurrent writer can tear the copy; callers have to detect that.
    pub fn read(&self, offset: usize, into: &mut [u8]) {
        let from = self.pointer(offset, into.len());
        // SAFETY: `from` is in bounds, and `into` cannot overlap memory that no slice points into.
        unsafe { ptr::copy_nonoverlapping(from, into.as_mut_ptr(), into.len()) }
    }

    /// Starts loading bytes into the cache. It never faults, so it fills no hole.
    pub fn prefetch(&self, bytes: Range<usize>) {
        let start = self.pointer(bytes.start, bytes.len());
        for offset in (0..bytes.len()).step_by(CACHE_LINE_BYTES) {
            prefetch_line(start.wrapping_add(offset));
        }
    }

    /// Copies bytes in.
    pub fn write(&self, offset: usize, from: &[u8]) {
        let into = self.pointer(offset, from.len());
        // SAFETY: as in `read`.
        unsafe { ptr::copy_nonoverlapping(from.as_ptr(), into, from.len()) }
    }

    /// Copies whole pages in, past the cache. In a [`Guarded`](crate::sigbus::Guarded) mapping it fails
    /// where a store raises `SIGBUS`, and can be repeated.
    pub(crate) fn try_write(&self, offset: usize, from: &[u8]) -> io::Result<()> {
        let into = self.pointer(offset, from.len());
        cfg_select! {
            target_arch = "x86_64" => {
                // SAFETY: as in `read`.
                let is_copied = unsafe { crate::non_temporal::copy(from, into) };
                if is_copied { Ok(()) } else { Err(rustix::io::Errno::FAULT.into()) }
            }
            _ => { crate::process::write(rustix::process::getpid().as_raw_pid(), into as u64, from) }
        }
    }

    /// Stores zeros.
    pub fn zero(&self, bytes: Range<usize>) {
        let into = self.pointer(bytes.start, bytes.len());
        // SAFETY: `into` is in bounds.
        unsafe { ptr::write_bytes(into, 0, bytes.len()) }
    }

    /// The mapping as words that processes can share.
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the base is page-aligned, any bits are a valid atomic, atomics allow for
        // concurrent writers, and the slice cannot outlive the mapping.
        unsafe { std::slice::from_raw_parts(self.base.as_ptr().cast(), self.len / 8) }
    }

    /// Allocates whole pages (`MADV_POPULATE_WRITE`). On a full tmpfs this fails, where a store
    /// would raise `SIGBUS`.
    pub fn populate(&self, bytes: Range<usize>) -> io::Result<()> {
        let start = self.pointer(bytes.start, bytes.len());
        // SAFETY: the range is in bounds, and this advice changes no contents.
        Ok(unsafe { mm::madvise(start.cast(), bytes.len(), Advice::LinuxPopulateWrite) }?)
    }

    /// Has the pages that are allocated through this mapping come from certain NUMA nodes.
    pub(crate) fn bind(&self, Policy { mode, nodes }: &Policy) -> io::Result<()> {
        let (base, bits) = (self.base.as_ptr(), 8 * size_of_val(nodes));
        // SAFETY: this is our own range, the kernel reads `bits` of the mask, and no page is moved.
        match unsafe {
            libc::syscall(libc::SYS_mbind, base, self.len, *mode, nodes.as_ptr(), bits, 0)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Frees whole pages of a private mapping, as a balloon does. They then read as zeros.
    pub fn discard(&self, bytes: Range<usize>) -> io::Result<()> {
        let start = self.pointer(bytes.start, bytes.len());
        // SAFETY: the range is in bounds, and to any reader this is one more concurrent write.
        Ok(unsafe { mm::madvise(start.cast(), bytes.len(), Advice::LinuxDontNeed) }?)
    }

    /// Whether each page is in memory and up to date (`mincore`), mapped here or not.
    pub(crate) fn resident(&self, bytes: Range<usize>) -> io::Result<Vec<bool>> {
        let start = self.pointer(bytes.start, bytes.len());
        let mut pages = vec![0_u8; bytes.len().div_ceil(crate::PAGE_BYTES)];
        // SAFETY: the range is in bounds, and the kernel writes one byte for each of its pages.
        match unsafe { libc::mincore(start.cast(), bytes.len(), pages.as_mut_ptr()) } {
            0 => Ok(pages.into_iter().map(|page| page & 1 != 0).collect()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Has the kernel work out each page's permissions anew, as it does after migrating a page.
    pub(crate) fn renew_permissions(&mut self) -> io::Result<()> {
        for flags in [MprotectFlags::READ, MprotectFlags::READ | MprotectFlags::WRITE] {
            // SAFETY: this is the range that `new` mapped, and no other thread can be writing to it.
            unsafe { mm::mprotect(self.base.as_ptr().cast(), self.len, flags) }?;
        }
        Ok(())
    }

    /// Lets the kernel swap these pages, even if the process has called `mlockall`.
    pub(crate) fn unlock(&self) -> io::Result<()> {
        // SAFETY: this is the range that `new` mapped, and the call changes no contents.
        Ok(unsafe { mm::munlock(self.base.as_ptr().cast(), self.len) }?)
    }

    fn pointer(&self, offset: usize, len: usize) -> *mut u8 {
        assert!(offset <= self.len && len <= self.len - offset, "access outside the mapping");
        self.base.as_ptr().wrapping_add(offset)
    }
}

#[cfg(target_arch = "x86_64")]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    // SAFETY: every x86-64 CPU has SSE, and a prefetch is only a hint, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the range that `new` mapped, and nothing borrows from it any more.
        unsafe { mm::munmap(self.base.as_ptr().cast(), self.len) }
            .expect("unmapping our own range");
    }
}
