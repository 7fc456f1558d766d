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

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};
    use std::time::Duration;

    use rustix::fs::OFlags;
    use serde_json::json;

    use super::*;
    use crate::Monitor;

    /// With `auto-read-only`, as libvirt has it, QEMU opens an image anew as it gives up its locks.
    #[test]
    #[should_panic(expected = "the claim has gone")]
    fn known_issue_k26_a_domain_loses_its_claim_as_it_is_saved() {
        let home = tempfile::tempdir().unwrap();
        let (image, socket) = (home.path().join("image"), home.path().join("qmp"));
        fs::write(&image, [0; 512]).unwrap();
        let mut qemu = Command::new("qemu-system-x86_64");
        qemu.args(["-nodefaults", "-display", "none", "-device", "virtio-blk,drive=disk"]);
        qemu.args(["-blockdev", "file,filename=image,node-name=disk,auto-read-only=on"]);
        qemu.args(["-qmp", "unix:qmp,server=on,wait=off"]).current_dir(&home);
        let mut qemu = qemu.stdin(Stdio::null()).spawn().unwrap();
        let (pid, storage) = (qemu.id().cast_signed(), Storage::spawn().unwrap());
        let is_claimed =
            || storage.has_write_lock(storage.open(storage.find(&image)?, OFlags::RDONLY)?, CLAIMS);
        let connect = |_| {
            std::thread::sleep(Duration::from_millis(10));
            Monitor::connect(&socket, Duration::from_secs(60)).ok()
        };
        let save = || {
            let mut monitor = (0..6000).find_map(connect).ok_or(io::ErrorKind::TimedOut)?;
            check_locks(pid)?;
            let before = is_claimed()?;
            monitor.call("stop", json!({}))?;
            monitor.call("xen-save-devices-state", json!({ "filename": "state", "live": true }))?;
            io::Result::Ok((before, is_claimed()?))
        };
        let claims = save();
        qemu.kill().and_then(|()| qemu.wait()).unwrap();
        let (before, after) = claims.unwrap();
        assert!(before, "it was never claimed");
        assert!(after, "the claim has gone");
    }
}
