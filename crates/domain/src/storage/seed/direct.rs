//! An image's file or device, read and written past the page cache.
//!
//! A QEMU with `cache='none'` writes past it too, so what the cache holds may be stale. Where a file system
//! has no `O_DIRECT`, QEMU cannot have it either.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use decant_sabotage::Sabotage;
use decant_vmm::blocks::BLOCK_BYTES;
use rustix::fs::{FallocateFlags, fallocate, fstatfs};
use rustix::io::Errno;

use super::huge_pages::HugePages;

pub(super) const BLOCK: usize = BLOCK_BYTES as usize;

/// How many zeros are written at once, to storage that cannot make them itself.
const ZEROS_BYTES: usize = 1 << 20;

pub(crate) struct DirectFile {
    direct: File,
    /// The same file, for a write that is not aligned.
    pub cached: File,
    /// Whether zeros must keep their space.
    is_preallocated: bool,
    /// `None` for a file in memory, which has no segments.
    huge_pages: Option<Arc<HugePages>>,
}

impl DirectFile {
    /// Opens `file` again, to be written too if it `is_written`.
    pub fn new(cached: File, is_written: bool) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(is_written).custom_flags(libc::O_DIRECT);
        let direct = match options.open(format!("/proc/self/fd/{}", cached.as_raw_fd())) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => cached.try_clone()?,
            _ if Sabotage::SeedReadsCache.is_on() && !is_written => cached.try_clone()?,
            direct => direct?,
        };
        let is_in_memory =
            cached.metadata()?.is_file() && fstatfs(&cached)?.f_type == libc::TMPFS_MAGIC;
        let huge_pages = (!is_in_memory).then(HugePages::shared);
        Ok(Self { direct, cached, is_preallocated: false, huge_pages })
    }

    /// Gives the first `bytes` their space for good, if the file system can.
    pub fn preallocate(&mut self, bytes: u64) -> io::Result<()> {
        match fallocate(&self.direct, FallocateFlags::KEEP_SIZE, 0, bytes) {
            Err(Errno::OPNOTSUPP | Errno::INVAL) => Ok(()),
            outcome => Ok(outcome.map(|()| self.is_preallocated = true)?),
        }
    }

    /// What lies beyond the file's end reads as zeros, as it does for QEMU.
    pub fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        if !is_aligned(offset, into) {
            let head = (offset % BLOCK_BYTES) as usize;
            return with_aligned((head + into.len()).next_multiple_of(BLOCK), |blocks| {
                self.read(offset - head as u64, blocks)?;
                into.copy_from_slice(&blocks[head..][..into.len()]);
                Ok(())
            });
        }
        let bytes = into.len();
        let read = |blocks: &mut [u8]| {
            self.read_aligned(offset, blocks).map(|()| into.copy_from_slice(blocks))
        };
        self.in_huge_page(bytes, read).unwrap_or_else(|| self.read_aligned(offset, into))
    }

    fn in_huge_page<T>(&self, bytes: usize, work: impl FnOnce(&mut [u8]) -> T) -> Option<T> {
        self.huge_pages.as_ref()?.lend(bytes, work)
    }

    fn read_aligned(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let mut done = 0;
        while done < into.len() && done.is_multiple_of(BLOCK) {
            match self.direct.read_at(&mut into[done..], offset + done as u64) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Ok(0) => break,
                read => done += read?,
            }
        }
        if done < into.len() && offset + (done as u64) < self.cached.metadata()?.len() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        into[done..].fill(0);
        Ok(())
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if !is_aligned(offset, data) {
            return self.cached.write_all_at(data, offset);
        }
        let write = |data: &[u8]| decant_memory::write_beside_others(&self.direct, data, offset);
        let write_copy = |blocks: &mut [u8]| {
            blocks.copy_from_slice(data);
            write(blocks)
        };
        self.in_huge_page(data.len(), write_copy).unwrap_or_else(|| write(data))
    }

    pub fn zero(&self, range: Range<u64>) -> io::Result<()> {
        let manners = [FallocateFlags::PUNCH_HOLE, FallocateFlags::ZERO_RANGE];
        for manner in manners.into_iter().skip(self.is_preallocated.into()) {
            let flags = manner | FallocateFlags::KEEP_SIZE;
            match fallocate(&self.direct, flags, range.start, range.end - range.start) {
                Err(Errno::OPNOTSUPP | Errno::INVAL) => {}
                outcome => return Ok(outcome?),
            }
        }
        with_aligned(ZEROS_BYTES, |zeros| {
            range.clone().step_by(ZEROS_BYTES).try_for_each(|offset| {
                self.write(offset, &zeros[..(range.end - offset).min(ZEROS_BYTES as u64) as usize])
            })
        })
    }

    /// As [`Self::zero`], but leaves alone the blocks that read as zeros already.
    pub fn zero_data(&self, range: Range<u64>) -> io::Result<()> {
        let has_data = |block: &[u8]| block != &[0; BLOCK][..block.len()];
        with_aligned(ZEROS_BYTES.min((range.end - range.start) as usize), |buffer| {
            for offset in range.clone().step_by(ZEROS_BYTES) {
                let part = &mut buffer[..(range.end - offset).min(ZEROS_BYTES as u64) as usize];
                self.read(offset, part)?;
                let mut blocks = part.chunks(BLOCK).map(has_data);
                let first = blocks.clone().position(|has_data| has_data);
                if let Some((first, last)) = first.zip(blocks.rposition(|has_data| has_data)) {
                    let [start, end] = [first, last + 1].map(|block| part.len().min(block * BLOCK));
                    self.zero(offset + start as u64..offset + end as u64)?;
                }
            }
            Ok(())
        })
    }

    pub fn flush(&self) -> io::Result<()> {
        self.direct.sync_data()
    }
}

fn is_aligned(offset: u64, bytes: &[u8]) -> bool {
    offset.is_multiple_of(BLOCK_BYTES)
        && (bytes.as_ptr().addr() | bytes.len()).is_multiple_of(BLOCK)
}

/// Lends that many zeros, at an aligned address.
fn with_aligned<T>(bytes: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = vec![0; bytes + BLOCK];
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK;
    work(&mut buffer[start..][..bytes])
}
