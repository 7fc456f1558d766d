//! The storage's own time for an image: that of a bare copy or a bare read, with no link, guest or QEMU.
//!
//! Requests are large, in order, past the page cache and in huge pages, and a copy has its space beforehand.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags, SeekFrom, fallocate, fstatfs, seek};
use rustix::io::Errno;

use crate::clock::{self, Seconds};
use crate::threads::side_by_side;

const REQUEST_BYTES: u64 = 4 << 20;
const REQUESTS_IN_FLIGHT: usize = 8;
const BLOCK_BYTES: u64 = 4096;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Whether a file's storage is memory.
pub fn is_tmpfs(file: &File) -> Result<bool> {
    Ok(fstatfs(file)?.f_type == TMPFS_MAGIC)
}

/// Writes a file back, and takes it out of the page cache, as an image is that a guest has long used.
pub fn settle(path: &Path) -> Result<()> {
    let file = File::open(path)?;
    file.sync_all()?;
    Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Times a durable copy of all but the holes of `image`, to a file in `directory` that is then removed.
pub fn copy(image: &Path, directory: &Path) -> Result<Seconds> {
    let (source, path) = (open(image, false)?, tempfile::NamedTempFile::new_in(directory)?);
    let (copy, data) = (open(path.path(), true)?, data_of(&source)?);
    let started = clock::now();
    copy.set_len(source.metadata()?.len())?;
    // On a tmpfs that would only clear each page once more.
    if !is_tmpfs(&copy)? {
        for range in &data {
            match fallocate(&copy, FallocateFlags::empty(), range.start, range.end - range.start) {
                Err(Errno::OPNOTSUPP) => break,
                outcome => outcome?,
            }
        }
    }
    read_each(&source, &data, |offset, bytes| Ok(copy.write_all_at(bytes, offset)?))?;
    copy.sync_data()?;
    Ok(clock::now() - started)
}

/// Times one read of all but the holes of these images, side by side.
pub fn read(images: &[&Path]) -> Result<Seconds> {
    let started = clock::now();
    side_by_side(images, |image| {
        let file = open(image, false)?;
        read_each(&file, &data_of(&file)?, |_, _| Ok(()))
    })?;
    Ok(clock::now() - started)
}

fn open(path: &Path, is_written: bool) -> Result<File> {
    let mut options = fs::OpenOptions::new();
    options.read(true).write(is_written).custom_flags(OFlags::DIRECT.bits().cast_signed());
    options.open(path).with_context(|| format!("cannot open `{}` with O_DIRECT", path.display()))
}

fn data_of(file: &File) -> Result<Vec<Range<u64>>> {
    let (mut ranges, mut at) = (Vec::new(), 0);
    loop {
        let start = match seek(file, SeekFrom::Data(at)) {
            Err(Errno::NXIO) => return Ok(ranges),
            start => start?,
        };
        at = seek(file, SeekFrom::Hole(start))?;
        ranges.push(start..at);
    }
}

/// Gives `take` each request's offset and blocks.
fn read_each(
    file: &File,
    data: &[Range<u64>],
    take: impl Fn(u64, &[u8]) -> Result<()> + Sync,
) -> Result<()> {
    let requests = Mutex::new(data.iter().flat_map(|range| {
        let starts = range.clone().step_by(REQUEST_BYTES as usize);
        starts.map(|start| (start, (range.end - start).min(REQUEST_BYTES)))
    }));
    let work = |_| {
        let mut buffer = MmapMut::map_anon(REQUEST_BYTES as usize)?;
        // A kernel may have no huge pages.
        _ = buffer.advise(Advice::HugePage);
        for (offset, bytes) in std::iter::from_fn(|| requests.lock().next()) {
            let blocks = &mut buffer[..bytes.next_multiple_of(BLOCK_BYTES) as usize];
            anyhow::ensure!(file.read_at(blocks, offset)? as u64 >= bytes, "a read was short");
            take(offset, blocks)?;
        }
        Ok(())
    };
    side_by_side(0..REQUESTS_IN_FLIGHT, work).map(drop)
}
