//! What is asked of QEMU's open images as they pass from one host to the other.

use std::{fs, io};

use crate::storage::{Locked, Storage, open_files};

// QEMU locks a byte for each permission: see `RAW_LOCK_PERM_BASE` in its `block/file-posix.c`.
pub const READS: i64 = 100;
pub const WRITES: i64 = 101;
pub const RESIZES: i64 = 103;
/// Added to a permission's byte, for the one that forbids it to others.
pub const FORBIDS: i64 = 100;
/// A writer that is about to be handed over locks a byte from here on, exclusively, until it exits.
/// QEMU ignores that, so its destination can resume. But no agent boots a VM on that image, and a
/// reader cannot forge such a lock.
pub const CLAIMS: i64 = 1 << 53;

/// On the destination, once the source has flushed: has this kernel ask for the size of each file
/// that QEMU has open. The guest may have grown an image since, and a read beyond the size that
/// the kernel has cached gives zeros.
pub fn refresh_sizes(pid: i32) -> io::Result<()> {
    let storage = Storage::spawn()?;
    for (fd, path) in open_files(pid)? {
        let refreshed = storage.find_open(pid, fd)?.map(|file| storage.stat(file)).transpose();
        refreshed.map_err(|error| io::Error::other(format!("`{}`: {error}", path.display())))?;
    }
    Ok(())
}

/// Runs `load` and [`refresh_sizes`] side by side, since both count towards the downtime.
pub fn load_with_fresh_sizes(pid: i32, load: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("disk-sizes".into());
        let refresh = thread.spawn_scoped(scope, || refresh_sizes(pid))?;
        load().and(refresh.join().expect("it does not panic"))
    })
}

/// On the source, before the pause: fails if a reader has come to forbid writes to an image that
/// QEMU writes. QEMU keeps the permission that it has, but once it had given that up, neither host
/// could take it. Each such image is first [claimed](CLAIMS), so that a reader that is being booted is
/// either found here, or finds the claim.
pub fn check_locks(pid: i32) -> io::Result<()> {
    let storage = Storage::spawn()?;
    for (fd, path) in open_files(pid)? {
        let info = fs::read_to_string(format!("/proc/{pid}/fdinfo/{fd}")).unwrap_or_default();
        if has_lock(&info, WRITES) {
            // A reader's lock on that byte must not keep the guest from moving.
            _ = storage.lock_to_write(storage.take(pid, fd)?, CLAIMS + i64::from(pid));
        }
        for permission in [WRITES, RESIZES].into_iter().filter(|byte| has_lock(&info, *byte)) {
            if storage.test_lock(storage.take(pid, fd)?, FORBIDS + permission)? != Locked::No {
                return Err(io::Error::other(format!(
                    "another process forbids writes to `{}`, so no host could resume the guest; \
                     end the VM that has it as a backing file or a read-only disk",
                    path.display()
                )));
            }
        }
    }
    Ok(())
}

/// Whether a descriptor's `fdinfo` shows a lock on `byte`. Each line ends with its first and last.
fn has_lock(info: &str, byte: i64) -> bool {
    info.lines().filter(|line| line.starts_with("lock:")).any(|line| {
        let mut ends = line.rsplit(' ').map(str::parse::<i64>);
        matches!((ends.next(), ends.next()), (Some(Ok(last)), Some(Ok(first))) if (first..=last).contains(&byte))
    })
}
