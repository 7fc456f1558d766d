//! Reads a VMM's mappings and descriptors from `/proc`, to verify what the VMM claims.

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{fs, io};

/// A file's device and inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FileId {
    pub device: u64,
    pub inode: u64,
}

/// The value of `key` in a descriptor's `fdinfo`.
pub(crate) fn fdinfo(descriptor: BorrowedFd, key: &str) -> io::Result<String> {
    let info = fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", descriptor.as_raw_fd()))?;
    let value = info.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':'));
    let value = value.ok_or_else(|| io::Error::other("the descriptor is of the wrong kind"))?;
    Ok(value.trim().to_owned())
}

/// The mappings of a `process` (a pidfd), one a line, in order of address.
pub(crate) fn maps(process: BorrowedFd) -> io::Result<String> {
    let maps = fs::read(format!("/proc/{}/maps", fdinfo(process, "Pid")?))?;
    Ok(String::from_utf8_lossy(&maps).into_owned())
}

/// Whether `maps` has all of `addresses` as a shared mapping of `file`, from the file's start on.
pub(crate) fn is_shared_mapping(maps: &str, addresses: Range<u64>, file: FileId) -> bool {
    let mut next = addresses.start;
    for area in maps.lines().filter_map(Area::parse) {
        let origin = area.addresses.start.checked_sub(area.offset);
        if area.addresses.contains(&next)
            && (area.is_shared, area.file, origin) == (true, file, Some(addresses.start))
        {
            next = area.addresses.end;
        }
    }
    next >= addresses.end
}

/// A line of `maps`: `start-end rw-s offset major:minor inode path`.
struct Area {
    addresses: Range<u64>,
    is_shared: bool,
    offset: u64,
    file: FileId,
}

impl Area {
    fn parse(line: &str) -> Option<Self> {
        let hex = |digits| u64::from_str_radix(digits, 16).ok();
        let mut fields = line.split_whitespace();
        let (start, end) = fields.next()?.split_once('-')?;
        let is_shared = fields.next()?.ends_with('s');
        let offset = hex(fields.next()?)?;
        let (major, minor) = fields.next()?.split_once(':')?;
        let device = rustix::fs::makedev(hex(major)? as u32, hex(minor)? as u32);
        let file = FileId { device, inode: fields.next()?.parse().ok()? };
        Some(Self { addresses: hex(start)?..hex(end)?, is_shared, offset, file })
    }
}
