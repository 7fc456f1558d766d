//! Bounds the files that a guest can make its VMM write to: the log and the serial console.
//!
//! The agent frees all but the end of each, every second. For QEMU each is also a small file system
//! of its own, so that it stays bounded while no agent runs. Output that does not fit is dropped.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, unmount};

pub(crate) const LOG: &str = "log";
pub(crate) const CONSOLE: &str = "console";

/// Where a file's tmpfs is mounted while the file is being made.
const STAGING: &str = "staging";

/// How much of the latest output is kept.
pub(crate) const KEPT_BYTES: u64 = 64 << 10;

/// Old output is freed in steps of this size, since each step costs a process.
const STEP_BYTES: u64 = 256 << 10;

/// Frees the old output of VMMs. Offsets do not change.
///
/// Punching a hole takes the inode's lock. A VMM that is stuck in a write holds that lock, and not
/// even `SIGKILL` ends the wait for it. So a child process punches the hole, and nobody waits for
/// the child.
#[derive(Default)]
pub struct Trimmer(BTreeMap<PathBuf, Progress>);

#[derive(Default)]
struct Progress {
    freed_bytes: u64,
    child: Option<Child>,
}

impl Trimmer {
    /// Trims the VMMs in these directories, and forgets all others. Call it every second or so.
    pub fn trim(&mut self, directories: &[PathBuf]) {
        let files: Vec<_> =
            directories.iter().flat_map(|it| [LOG, CONSOLE].map(|name| it.join(name))).collect();
        self.0.retain(|file, progress| progress.is_busy() || files.contains(file));
        for file in files {
            let progress = self.0.entry(file.clone()).or_default();
            if let Err(error) = progress.trim(&file) {
                tracing::warn!(?file, %error, "cannot run `fallocate` to free a VMM's old output");
            }
        }
    }
}

impl Progress {
    fn is_busy(&mut self) -> bool {
        match self.child.as_mut().map(Child::try_wait) {
            None => {}
            Some(Ok(None)) => return true,
            Some(Ok(Some(status))) if status.success() => self.child = None,
            // Try again: a full file does not grow, so there would be no next step.
            Some(_) => *self = Self::default(),
        }
        false
    }

    fn trim(&mut self, file: &Path) -> io::Result<()> {
        // Not every VMM has a console.
        let length = file.metadata().map_or(0, |it| it.len());
        let old = length.saturating_sub(KEPT_BYTES) / STEP_BYTES * STEP_BYTES;
        if self.is_busy() || old == self.freed_bytes || old == 0 {
            return Ok(());
        }
        let mut punch = Command::new("fallocate");
        punch.args(["--punch-hole", "--length", &old.to_string()]).arg(file);
        punch.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        *self = Self { freed_bytes: old, child: Some(punch.spawn()?) };
        Ok(())
    }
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
        // Ignore the error that comes where nothing is mounted.
        let _ = unmount(directory.join(name), UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
    }
}
