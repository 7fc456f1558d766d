//! Whether this host can move VMs at all.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use decant_protocol::Span;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::userfault::Userfault;
use crate::{Error, cachestat, create_userfaultfd, procfs};

/// Checks the kernel, this process's privileges, and that `memory_dir` can hold guest RAM.
pub fn check_host(memory_dir: &Path) -> Result<(), Error> {
    check_kernel()?;
    check_memory_dir(memory_dir)
}

/// Checks that the kernel has what decant needs, and lets this process use it.
pub fn check_kernel() -> Result<(), Error> {
    check_release(&rustix::system::uname().release().to_string_lossy())?;
    check_userfaultfd()?;
    let file = memfd_create("probe", MemfdFlags::CLOEXEC).map_err(Error::trying("make a file"))?;
    cachestat::allocated_pages(file.as_fd(), Span::page(0)).map(drop).map_err(Error::NoCachestat)
}

/// Requires Linux 6.10. Linux 6.7 has every feature, but until commit 2c7ad9a590d1 `PAGEMAP_SCAN`
/// could report a dirty page as clean while the kernel migrated that page. No probe can force that,
/// so go by the release's number. And only from 6.10 on can a userfaultfd be read with `RWF_NOWAIT`,
/// without which a VMM could block the read for ever.
fn check_release(release: &str) -> Result<(), Error> {
    let numbers =
        release.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse::<u32>().ok());
    let lacking = Error::Kernel("reliable dirty page tracking, or a userfaultfd that never blocks");
    if numbers.ge([6, 10]) { Ok(()) } else { Err(lacking) }
}

fn check_userfaultfd() -> Result<(), Error> {
    let userfault =
        create_userfaultfd().and_then(Userfault::new).map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => Error::Privilege,
            _ => Error::Kernel("userfaultfd"),
        })?;
    // `UFFD_FEATURE_WP_ASYNC` and `PAGEMAP_SCAN` came in one release, so testing the first covers
    // both.
    userfault.enable().map_err(|_| Error::Kernel("asynchronous write protection of shared memory"))
}

/// How much of this host's memory the kernel has given up after errors (`HardwareCorrupted`).
pub fn corrupted_kib() -> u64 {
    let info = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let size = procfs::field(&info, "HardwareCorrupted").and_then(|it| it.strip_suffix(" kB"));
    size.and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// Checks that a directory is on a huge-page tmpfs.
pub fn check_memory_dir(memory_dir: &Path) -> Result<(), Error> {
    let not_huge = || Error::NotHugeTmpfs(memory_dir.to_owned());
    let device = memory_dir.metadata().map_err(|_| not_huge())?.dev();
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let mounts = std::fs::read_to_string("/proc/thread-self/mountinfo");
    let mounts = mounts.map_err(Error::trying("list the mounts"))?;
    if mounts.lines().any(|mount| is_huge_tmpfs(mount, &device)) { Ok(()) } else { Err(not_huge()) }
}

/// `mount` is a line of `mountinfo`: `id parent device ... - type source options`.
fn is_huge_tmpfs(mount: &str, device: &str) -> bool {
    let Some((place, file_system)) = mount.split_once(" - ") else { return false };
    place.split(' ').nth(2) == Some(device)
        && file_system.starts_with("tmpfs ")
        && file_system
            .split([' ', ','])
            .any(|option| matches!(option, "huge=always" | "huge=within_size"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kernel_whose_scans_miss_migrating_pages_is_refused() {
        for release in ["5.15.0", "6.1.0-61-amd64", "6.7.12+bpo-amd64", "6.8.0-31-generic", ""] {
            assert!(check_release(release).is_err(), "{release}");
        }
        for release in ["6.10", "6.10.6+bpo-amd64", "6.12.95+deb12-amd64", "7.0.1"] {
            check_release(release).unwrap();
        }
    }

    #[test]
    fn a_kernel_on_which_a_vmm_can_block_its_userfaultfd_is_refused() {
        assert!(check_release("6.9").is_err() && check_release("6.9.7+bpo-amd64").is_err());
    }
}
