//! Reads a VMM's mappings and descriptors from `/proc`, to verify what the VMM claims.

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;
use std::{fs, io};

use rustix::thread::CpuSet;

use crate::Region;

/// A file's device and inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FileId {
    device: u64,
    inode: u64,
}

impl FileId {
    pub fn of(metadata: &fs::Metadata) -> Self {
        Self { device: metadata.dev(), inode: metadata.ino() }
    }

    pub fn numbers(self) -> [u64; 2] {
        [self.device, self.inode]
    }
}

/// The value of `key` in a descriptor's `fdinfo`.
pub(crate) fn fdinfo(descriptor: BorrowedFd, key: &str) -> io::Result<String> {
    let info = fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", descriptor.as_raw_fd()))?;
    let value = field(&info, key).map(str::to_owned);
    value.ok_or_else(|| io::Error::other("the descriptor is of the wrong kind"))
}

/// The value of `key` in a file of `key: value` lines.
pub(crate) fn field<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':')).map(str::trim)
}

/// How much of this host's memory the kernel has given up after errors (`HardwareCorrupted`).
pub fn corrupted_kib() -> u64 {
    let info = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let size = field(&info, "HardwareCorrupted").and_then(|it| it.strip_suffix(" kB"));
    size.and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// For how long nothing on this host has wanted `cpus`, in all. Time that a hypervisor took counts too.
pub fn idle_time(cpus: &CpuSet) -> Option<Duration> {
    let (stat, mut ticks) = (fs::read_to_string("/proc/stat").ok()?, None);
    for line in stat.lines().skip(1).map_while(|line| line.strip_prefix("cpu")) {
        let fields = Vec::from_iter(line.split(' ').map_while(|it| it.parse::<u64>().ok()));
        let [cpu, _, _, _, idle, iowait, _, _, steal, ..] = fields[..] else { return None };
        if usize::try_from(cpu).is_ok_and(|cpu| cpu < CpuSet::MAX_CPU && cpus.is_set(cpu)) {
            *ticks.get_or_insert(0) += idle + iowait + steal;
        }
    }
    ticks.map(of_ticks)
}

/// What the threads of a process have used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Minor page faults. KVM's count as its vCPUs'.
    pub faults: u64,
    /// CPU time in the process's own code, and in its guest's.
    pub own_time: Duration,
    /// CPU time in this host's kernel, as for a fault.
    pub kernel_time: Duration,
}

pub(crate) fn usage(pid: i32) -> Option<Usage> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let stat = String::from_utf8_lossy(&stat);
    let field = |place| stat.rsplit_once(") ")?.1.split(' ').nth(place)?.parse().ok();
    Some(Usage {
        faults: field(7)?,
        own_time: of_ticks(field(11)?),
        kernel_time: of_ticks(field(12)?),
    })
}

fn of_ticks(ticks: u64) -> Duration {
    Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
}

/// The mappings of a `process` (a pidfd), one a line, in order of address.
pub(crate) fn maps(process: BorrowedFd) -> io::Result<String> {
    let maps = fs::read(format!("/proc/{}/maps", fdinfo(process, "Pid")?))?;
    Ok(String::from_utf8_lossy(&maps).into_owned())
}

/// Whether this result of [`maps`] shows that the process has exited.
pub(crate) fn are_gone(maps: io::Result<String>) -> bool {
    match maps {
        Ok(maps) => maps.is_empty(),
        Err(error) => is_exit(&error),
    }
}

/// Whether this error of [`maps`] shows that the process has exited.
pub(crate) fn is_exit(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH))
}

/// The part of `addresses` in each area of `maps`. Before Linux 6.4, `UFFDIO_WRITEPROTECT` takes no
/// more at once.
pub(crate) fn cut_by_area(maps: &str, addresses: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let Range { start, end } = addresses;
    let parts = areas(maps).map(move |it| start.max(it.addresses.start)..end.min(it.addresses.end));
    parts.filter(|part| !part.is_empty())
}

/// Where the pages of a mapping come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Anonymous,
    File { id: FileId, is_shared: bool },
}

/// The area of `maps` in which `addresses` begin, provided that they are all anonymous memory, or
/// all one mapping of one file from its start on. The kernel may have cut either into several areas.
pub(crate) fn mapping_of(maps: &str, addresses: Range<u64>) -> Option<Area<'_>> {
    let first = areas(maps).find(|area| area.addresses.contains(&addresses.start))?;
    let mut next = addresses.start;
    for area in areas(maps) {
        let is_in_place = area.origin == Origin::Anonymous
            || area.addresses.start.checked_sub(area.offset) == Some(addresses.start);
        if area.addresses.contains(&next) && area.origin == first.origin && is_in_place {
            next = area.addresses.end;
        }
    }
    (next >= addresses.end).then_some(first)
}

/// Of every area of `maps` that has any of the region's addresses.
pub(crate) fn origins_in(maps: &str, region: &Region) -> Vec<Origin> {
    let (start, end) = (region.address, region.address.saturating_add(region.bytes));
    let inside = areas(maps).filter(|it| it.addresses.start < end && start < it.addresses.end);
    inside.map(|area| area.origin).collect()
}

pub(crate) fn areas(maps: &str) -> impl Iterator<Item = Area<'_>> {
    maps.lines().filter_map(Area::parse)
}

/// A line of `maps`: `start-end rw-s offset major:minor inode path`.
pub(crate) struct Area<'a> {
    pub addresses: Range<u64>,
    pub origin: Origin,
    pub is_code: bool,
    pub is_writable: bool,
    /// Up to its first space.
    pub path: &'a str,
    pub offset: u64,
}

impl<'a> Area<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let hex = |digits| u64::from_str_radix(digits, 16).ok();
        let mut fields = line.split_whitespace();
        let (start, end) = fields.next()?.split_once('-')?;
        let permissions = fields.next()?;
        let (is_code, is_shared) = (permissions.contains('x'), permissions.ends_with('s'));
        let offset = hex(fields.next()?)?;
        let (major, minor) = fields.next()?.split_once(':')?;
        let device =
            rustix::fs::makedev(hex(major)?.try_into().ok()?, hex(minor)?.try_into().ok()?);
        let origin = match (device, fields.next()?.parse().ok()?) {
            (0, 0) => Origin::Anonymous,
            (device, inode) => Origin::File { id: FileId { device, inode }, is_shared },
        };
        let path = fields.next().unwrap_or_default();
        Some(Self {
            addresses: hex(start)?..hex(end)?,
            origin,
            is_code,
            is_writable: permissions.contains('w'),
            path,
            offset,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn e27_only_absent_mappings_are_taken_for_an_exit() {
        let failure = |errno| Err(io::Error::from_raw_os_error(errno));
        assert!([libc::ENOENT, libc::ESRCH].map(failure).into_iter().all(are_gone));
        assert!(![libc::EMFILE, libc::ENOMEM, libc::EACCES].map(failure).into_iter().any(are_gone));
        assert!(are_gone(Ok(String::new())) && !are_gone(fs::read_to_string("/proc/self/maps")));
    }
}
