//! Whether this host can move VMs at all.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use linux_raw_sys::general::UFFD_FEATURE_SIGBUS;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::pagemap::{Pagemap, Query};
use crate::userfault::{Mode, SYNCHRONOUS, Userfault};
use crate::{Error, Kernel, Mapping, PAGE_BYTES, create_userfaultfd};

/// Checks the kernel, this process's privileges, and that `memory_dir` can hold guest RAM.
pub fn check_host(memory_dir: &Path) -> Result<(), Error> {
    check_kernel()?;
    check_memory_dir(memory_dir)
}

/// Checks that the kernel has what decant needs, and lets this process use it.
pub fn check_kernel() -> Result<Kernel, Error> {
    let kernel = Kernel::probe()?;
    let userfault =
        create_userfaultfd().and_then(Userfault::new).map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => Error::Privilege,
            _ => Error::trying("create a userfaultfd")(error),
        })?;
    check_protection(&userfault).map(|()| kernel)
}

/// A page that shows as protected passes for clean. Two bugs that Linux has had break that, and both
/// can be brought about on one page.
fn check_protection(userfault: &Userfault) -> Result<(), Error> {
    let pagemap = Pagemap::open("self")?;
    let find_bug = || {
        let file = File::from(memfd_create("probe", MemfdFlags::CLOEXEC)?);
        file.set_len(PAGE_BYTES as u64)?;
        let mut mapping = Mapping::new(&file)?;
        let page = mapping.address()..mapping.address() + PAGE_BYTES as u64;
        mapping.populate(0..PAGE_BYTES)?;
        // With this feature, a write that would wait fails.
        userfault.enable(SYNCHRONOUS | UFFD_FEATURE_SIGBUS)?;
        userfault.register(page.clone(), Mode::TrackWrites).map_err(io::Error::other)?;
        userfault.write_protect(page.clone())?;
        mapping.renew_permissions()?;
        if mapping.populate(0..PAGE_BYTES).is_ok() {
            return Ok(Some(
                "a fix (51d3d5eb74ff) without which writes to shared memory go unseen",
            ));
        }
        userfault.unregister(page.clone())?;
        let is_protected = pagemap.read(page, Query::WRITTEN).map_err(io::Error::other)?.is_empty();
        io::Result::Ok(
            is_protected
                .then_some("a fix (f369b07c8614) without which untracked pages pass for clean"),
        )
    };
    let bug = find_bug().map_err(Error::trying("try the kernel's write protection"))?;
    bug.map_or(Ok(()), |lacking| Err(Error::Kernel(lacking)))
}

/// Checks that a directory is on a huge-page tmpfs.
pub fn check_memory_dir(memory_dir: &Path) -> Result<(), Error> {
    huge_tmpfs_options(memory_dir).map(drop)
}

/// The options with which a directory's huge-page tmpfs is mounted, as `mount(2)` takes them.
pub fn huge_tmpfs_options(memory_dir: &Path) -> Result<String, Error> {
    let not_huge = || Error::NotHugeTmpfs(memory_dir.to_owned());
    let device = memory_dir.metadata().map_err(|_| not_huge())?.dev();
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let mounts = std::fs::read("/proc/thread-self/mountinfo");
    let mounts = mounts.map_err(Error::trying("list the mounts"))?;
    let mounts = String::from_utf8_lossy(&mounts);
    let mount = mounts.lines().find(|mount| is_huge_tmpfs(mount, &device));
    mount.and_then(|mount| mount.rsplit(' ').next()).map(String::from).ok_or_else(not_huge)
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
