//! What is asked of QEMU's open images as they pass from one host to the other.

use std::os::fd::RawFd;
use std::{fs, io};

use rustix::fs::{FileType, OFlags};

use crate::storage::{Locked, Storage, open_files};

// QEMU locks a byte for each permission: see `RAW_LOCK_PERM_BASE` in its `block/file-posix.c`.
/// The byte of the permission to read.
pub const READS: i64 = 100;
/// The byte of the permission to write.
pub const WRITES: i64 = 101;
/// The byte of the permission to resize.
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
    look_at_locks(pid, true)
}

/// The same for a dry run, whose claims would stay for as long as the guest.
pub fn check_locks_unclaimed(pid: i32) -> io::Result<()> {
    look_at_locks(pid, false)
}

fn look_at_locks(pid: i32, claims: bool) -> io::Result<()> {
    let storage = Storage::spawn()?;
    for (fd, path) in open_files(pid)? {
        let info = fs::read_to_string(format!("/proc/{pid}/fdinfo/{fd}")).unwrap_or_default();
        if claims && has_lock(&info, WRITES) {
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

/// Claims the images that a domain's QEMU writes, through open files of their own. With
/// `auto-read-only`, as libvirt has it, QEMU closes its own as it gives up its locks.
pub fn keep_claims(pid: i32) -> io::Result<()> {
    let storage = Storage::spawn()?;
    for (fd, _) in open_files(pid)? {
        let info = fs::read_to_string(format!("/proc/{pid}/fdinfo/{fd}")).unwrap_or_default();
        if has_lock(&info, WRITES)
            && let Some(image) = storage.find_open(pid, fd)?
            && storage.cached_stat(image)?.kind == FileType::RegularFile
            // `O_EXCL` means nothing to such a file, but lets the helper open it as its owner.
            && let Ok(file) = storage.open(image, OFlags::RDWR | OFlags::EXCL)
            // This fails if an earlier move's claim is still there.
            && storage.lock_to_write(file, CLAIMS + (1 << 32) + i64::from(pid)).is_ok()
        {
            storage.keep(file, pid)?;
        }
    }
    Ok(())
}

/// Whether QEMU has locked that descriptor's file as it does an image. It need not, with `locking=off`.
pub fn is_locked_as_image(pid: i32, fd: RawFd) -> bool {
    let info = fs::read_to_string(format!("/proc/{pid}/fdinfo/{fd}")).unwrap_or_default();
    has_lock(&info, READS)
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

    use serde_json::json;

    use super::*;
    use crate::Monitor;

    /// Saves a QEMU that was started as libvirt does, with an image of that `format`, and then gives
    /// it the commands `ending`.
    fn assert_claim_lasts_until(format: Option<&str>, ending: &[(&str, serde_json::Value)]) {
        let home = tempfile::tempdir().unwrap();
        let (image, socket) = (home.path().join("image"), home.path().join("qmp"));
        let mut create = Command::new("qemu-img");
        create.args(["create", "-qf", format.unwrap_or("raw")]).arg(&image).arg("512");
        assert!(create.status().unwrap().success());
        let disk = match format {
            Some(it) => format!("{it},file.driver=file,file.filename=image,file.auto-read-only=on"),
            None => "file,filename=image,auto-read-only=on".into(),
        };
        let mut qemu = Command::new("qemu-system-x86_64");
        qemu.args(["-nodefaults", "-display", "none", "-device", "virtio-scsi"]);
        qemu.args(["-blockdev", &format!("{disk},node-name=disk")]);
        qemu.args(["-device", "scsi-hd,drive=disk,id=device"]);
        qemu.args(["-qmp", "unix:qmp,server=on,wait=off"]).current_dir(&home);
        let mut qemu = qemu.stdin(Stdio::null()).spawn().unwrap();
        let (pid, storage) = (qemu.id().cast_signed(), Storage::spawn().unwrap());
        let file = storage.find(&image).and_then(|it| storage.open(it, OFlags::RDONLY)).unwrap();
        let is_claimed = || storage.has_write_lock(file, CLAIMS);
        let connect = |_| {
            std::thread::sleep(Duration::from_millis(10));
            Monitor::connect(&socket, Duration::from_secs(60)).ok()
        };
        let save = || {
            let mut monitor = (0..6000).find_map(connect).ok_or(io::ErrorKind::TimedOut)?;
            keep_claims(pid).and_then(|()| check_locks(pid))?;
            let before = is_claimed()?;
            monitor.call("stop", json!({}))?;
            monitor.call("xen-save-devices-state", json!({ "filename": "state", "live": true }))?;
            // Longer than the claim's keeper takes to end.
            std::thread::sleep(Duration::from_secs(1));
            let after = is_claimed()?;
            let is_released = (0..6000).any(|_| {
                // QEMU may exit before it answers, and takes a while to let go of a device.
                ending.iter().for_each(|(command, with)| _ = monitor.call(command, with.clone()));
                std::thread::sleep(Duration::from_millis(10));
                is_claimed().is_ok_and(|it| !it)
            });
            io::Result::Ok((before, after, is_released))
        };
        let claims = save();
        qemu.kill().and_then(|()| qemu.wait()).unwrap();
        let (before, after, is_released) = claims.unwrap();
        assert!(before, "it was never claimed");
        assert!(after, "the claim has gone");
        assert!(is_released, "the claim outlasts QEMU's use of the image");
    }

    #[test]
    fn a_domain_keeps_its_claim_as_it_is_saved_and_until_it_exits() {
        assert_claim_lasts_until(None, &[("quit", json!({}))]);
    }

    #[test]
    fn a_domains_claim_goes_with_a_disk_that_is_detached() {
        let unplug = ("device_del", json!({ "id": "device" }));
        assert_claim_lasts_until(None, &[unplug, ("blockdev-del", json!({ "node-name": "disk" }))]);
    }

    #[test]
    fn after_a_failed_move_a_claim_goes_once_a_snapshot_makes_its_image_a_backing_file() {
        let top =
            json!({ "node-name": "disk", "snapshot-file": "top", "snapshot-node-name": "top" });
        let ending = [("cont", json!({})), ("blockdev-snapshot-sync", top)];
        for format in ["raw", "qcow2"] {
            assert_claim_lasts_until(Some(format), &ending);
        }
    }
}
