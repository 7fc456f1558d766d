//! Bounds the files that a guest can make its VMM write to: the log and the serial console.
//!
//! The agent frees all but the end of each, every second. For QEMU each is also a small file system
//! of its own, so that it stays bounded while no agent runs. Output that does not fit is dropped.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, unmount};

pub(crate) const LOG: &str = "log";
pub(crate) const CONSOLE: &str = "console";

/// Where a file's tmpfs is mounted while the file is being made.
const STAGING: &str = "staging";

/// How much of the latest output is kept.
pub(crate) const KEPT_BYTES: u64 = 64 << 10;

/// Frees old output of the VMM in `directory`. Offsets do not change.
pub fn trim(directory: &Path) {
    let trim = |name| {
        let file = File::options().write(true).open(directory.join(name))?;
        let old = file.metadata()?.len().saturating_sub(KEPT_BYTES);
        if old > 0 {
            fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, old)?;
        }
        io::Result::Ok(())
    };
    // Not every VMM has a console.
    let _ = [LOG, CONSOLE].map(trim);
}

/// Creates the log and the console in `directory`, each limited to 2 MiB.
pub(crate) fn create_bounded(directory: &Path) -> io::Result<()> {
    let staging = directory.join(STAGING);
    fs::create_dir(&staging)?;
    for name in [LOG, CONSOLE] {
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
        mount("decant", &staging, "tmpfs", flags, c"size=2M,mode=0700")?;
        let (file, place) = (staging.join(name), directory.join(name));
        File::create(&file)?;
        File::create(&place)?;
        mount_bind(&file, &place)?;
        unmount(&staging, UnmountFlags::DETACH)?;
    }
    fs::remove_dir(staging)
}

/// Unmounts whatever a launch mounted in `directory`, which can then be removed.
pub fn release(directory: &Path) {
    for name in [LOG, CONSOLE, STAGING] {
        // It fails where nothing is mounted.
        let _ = unmount(directory.join(name), UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
    }
}
