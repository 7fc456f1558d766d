//! Finds out what backs a region, from the kernel and not from the VMM.

use std::fs::File;
use std::io::ErrorKind;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use decant_protocol::handshake::RegionSize;
use rustix::fs::{MemfdFlags, Mode, OFlags, fstatfs, memfd_create};

use crate::process::Process;
use crate::procfs::{self, FileId, Origin};
use crate::{Error, HUGE_PAGE_BYTES, PAGE_BYTES, Ram, Region};

/// This only keeps a VMM that never stops changing its mappings from holding the caller for ever.
const MAX_LISTINGS: u32 = 10_000;

const GIGANTIC_PAGE_BYTES: usize = 1 << 30;

/// What backs a region.
#[derive(Debug)]
pub(crate) enum Backing {
    /// Private memory with no file, which is QEMU's default.
    Anonymous,
    /// A private mapping of hugetlbfs. The guest's writes do not reach the file.
    PrivateHugetlb { id: FileId, page_bytes: usize },
    /// A shared mapping of a file on a tmpfs or of a memfd, or else on hugetlbfs.
    Shared { file: File, id: FileId, page_bytes: usize },
}

/// Checks that a guest with these regions in `process` (a pidfd) could leave. It changes nothing.
pub fn check_regions(process: BorrowedFd, regions: &[Region]) -> Result<(), Error> {
    let size = |it: &Region| RegionSize { name: it.name.clone(), bytes: it.bytes };
    if !RegionSize::fit_a_greeting(&Vec::from_iter(regions.iter().map(size))) {
        return Err(Error::TooManyRegions);
    }
    Ram::of_process(process, regions).map(drop)
}

impl Backing {
    /// What backs each of `regions`, or `None` if it `is_unplugged`, given its index and its areas.
    pub fn find(
        process: &Process,
        regions: &[Region],
        is_unplugged: impl Fn(usize, &[Origin]) -> bool,
    ) -> Result<Vec<Option<Self>>, Error> {
        let list =
            || procfs::maps(process.as_fd()).map_err(Error::trying("list the VMM's mappings"));
        let mut maps = list()?;
        let mut find = |(index, region): (usize, &Region)| {
            if is_unplugged(index, &procfs::origins_in(&maps, region)) {
                return Ok(None);
            }
            // A file is opened by its area's addresses, which change when the kernel splits or joins it.
            let mut found = Self::of(region, process, &maps);
            for _ in 0..MAX_LISTINGS {
                let is_refused = match &found {
                    Err(Error::System { cause, .. }) if cause.kind() == ErrorKind::NotFound => {
                        false
                    }
                    Err(Error::Unsupported { .. }) => true,
                    _ => break,
                };
                // A listing is not atomic, so a refusal counts only if the next listing is the same.
                let last = std::mem::replace(&mut maps, list()?);
                if is_refused && last == maps {
                    break;
                }
                found = Self::of(region, process, &maps);
            }
            found.map(Some)
        };
        let found = regions.iter().enumerate().map(&mut find).collect();
        if process.is_doomed() { Err(Error::Exited) } else { found }
    }

    /// A file of the region's size that no guest maps.
    pub fn stand_in(region: &Region) -> Result<Self, Error> {
        let create = || {
            let file = File::from(memfd_create("unplugged", MemfdFlags::CLOEXEC)?);
            file.set_len(region.bytes)?;
            let id = FileId::of(&file.metadata()?);
            std::io::Result::Ok(Self::Shared { file, id, page_bytes: PAGE_BYTES })
        };
        create().map_err(Error::trying("make room for an unplugged region's pages"))
    }

    fn of(region: &Region, process: &Process, maps: &str) -> Result<Self, Error> {
        let refuse = |why| Error::unsupported(region, why);
        let end = region.address.checked_add(region.bytes);
        let area = end
            .filter(|_| region.address.is_multiple_of(PAGE_BYTES as u64))
            .and_then(|end| procfs::mapping_of(maps, region.address..end))
            .ok_or(refuse("is neither anonymous memory nor one file, mapped from its start"))?;
        let Origin::File { id, is_shared } = area.origin else { return Ok(Self::Anonymous) };

        let (pid, addresses) = (process.pid(), area.addresses);
        let path = format!("/proc/{pid}/map_files/{:x}-{:x}", addresses.start, addresses.end);
        let inspect = || {
            // Opening a device could act on it, so the file system is looked at first.
            let found = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let path = format!("/proc/thread-self/fd/{}", found.as_raw_fd());
            let is_ram =
                [libc::TMPFS_MAGIC, libc::HUGETLBFS_MAGIC].contains(&fstatfs(&found)?.f_type);
            if !(is_ram && std::fs::metadata(&path)?.is_file()) {
                return Ok(None);
            }
            let file = File::options().read(true).write(is_shared).open(&path)?;
            std::io::Result::Ok(Some((fstatfs(&file)?, file.metadata()?, file)))
        };
        let (system, metadata, file) = inspect()
            .map_err(Error::trying("open a file of guest memory"))?
            .ok_or(refuse("is not a file on a tmpfs or on hugetlbfs"))?;
        let is_hugetlb = system.f_type == libc::HUGETLBFS_MAGIC;
        let page_bytes =
            if is_hugetlb { usize::try_from(system.f_bsize).unwrap_or(0) } else { PAGE_BYTES };
        if FileId::of(&metadata) != id || metadata.len() < region.bytes {
            Err(Error::WrongMapping)
        } else if is_hugetlb && ![HUGE_PAGE_BYTES, GIGANTIC_PAGE_BYTES].contains(&page_bytes) {
            Err(refuse("has huge pages of another size than 2 MiB or 1 GiB"))
        } else if is_shared {
            Ok(Self::Shared { file, id, page_bytes })
        } else if is_hugetlb {
            Ok(Self::PrivateHugetlb { id, page_bytes })
        } else {
            Err(refuse("is a private mapping of a tmpfs, which reading would fill"))
        }
    }

    /// How `/proc/PID/maps` shows it.
    pub fn origin(&self) -> Origin {
        match *self {
            Self::Anonymous => Origin::Anonymous,
            Self::PrivateHugetlb { id, .. } => Origin::File { id, is_shared: false },
            Self::Shared { id, .. } => Origin::File { id, is_shared: true },
        }
    }

    /// More than a small page's only on hugetlbfs.
    pub fn page_bytes(&self) -> usize {
        match *self {
            Self::Anonymous => PAGE_BYTES,
            Self::PrivateHugetlb { page_bytes, .. } | Self::Shared { page_bytes, .. } => page_bytes,
        }
    }
}
