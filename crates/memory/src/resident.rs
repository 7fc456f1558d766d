//! Reads single pages of a VMM that is not moving, for estimates. The VMM is asked nothing, and its
//! memory stays as it is: no hole is filled, no page swapped in, and none that KSM has merged is copied.

use std::cmp::Reverse;
use std::fs::File;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;

use crate::pagemap::{Pagemap, Residence};
use crate::process::Process;
use crate::{Error, PAGE_BYTES, procfs};

/// The pages that a VMM has in memory.
#[derive(Debug)]
pub struct ResidentPages {
    pagemap: Pagemap,
    memory: File,
}

impl ResidentPages {
    /// `process` is a pidfd.
    pub fn open(process: BorrowedFd) -> Result<Self, Error> {
        const OPEN: &str = "open the VMM's memory";
        let process = Process::new(process).map_err(Error::trying(OPEN))?;
        let pagemap = Pagemap::open(process.pid())?;
        let memory = File::open(format!("/proc/{}/mem", process.pid()));
        let memory = process.check().and(memory).map_err(Error::trying(OPEN))?;
        Ok(Self { pagemap, memory })
    }

    /// Says where the page at `address` is, and copies it only if it is present.
    pub fn read(&self, address: u64, into: &mut [u8; PAGE_BYTES]) -> std::io::Result<Residence> {
        let residence = self.pagemap.residence(address)?;
        if residence == Residence::Present {
            self.memory.read_exact_at(into, address)?;
        }
        Ok(residence)
    }
}

/// Where a guest with `bytes` of RAM most likely has it in `process` (a pidfd): in the largest
/// mappings of data. That is good enough for an estimate, and not for a move.
pub fn likely_ram(process: BorrowedFd, mut bytes: u64) -> std::io::Result<Vec<Range<u64>>> {
    let maps = procfs::maps(process)?;
    let data = procfs::areas(&maps).filter(|area| area.is_writable && !area.is_code);
    let mut areas = Vec::from_iter(data.map(|area| area.addresses));
    areas.sort_by_key(|area| Reverse(area.end - area.start));
    let part = |area: Range<u64>| {
        let taken = bytes.min(area.end - area.start);
        bytes -= taken;
        (taken > 0).then_some(area.start..area.start + taken)
    };
    Ok(areas.into_iter().map_while(part).collect())
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use rustix::process::{PidfdFlags, getpid, pidfd_open};

    use super::*;
    use crate::Mapping;

    #[test]
    fn the_largest_mapping_is_found_and_read_and_its_holes_stay_holes() {
        const BYTES: usize = 1 << 40;
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        file.set_len(BYTES as u64).unwrap();
        let ram = Mapping::new(&file).unwrap();
        ram.words()[0].store(7, std::sync::atomic::Ordering::SeqCst);
        let process = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
        let found = likely_ram(process.as_fd(), BYTES as u64).unwrap();
        assert_eq!(found, std::slice::from_ref(&(ram.address()..ram.address() + BYTES as u64)));

        let (pages, mut page) = (ResidentPages::open(process.as_fd()).unwrap(), [0; PAGE_BYTES]);
        assert_eq!(pages.read(ram.address(), &mut page).unwrap(), Residence::Present);
        assert_eq!(page[..8], 7_u64.to_ne_bytes());
        for _twice in 0..2 {
            assert_eq!(
                pages.read(ram.address() + (1 << 30), &mut page).unwrap(),
                Residence::Absent
            );
        }
    }
}
