//! Which of its directories a host has, and how much space there is for copied disks.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use decant_api::traits::{FreeDisk, NeededDisk};
use rustix::fs::{CWD, Dir, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;

use crate::storage::copies::space::spare_bytes;
use crate::storage::kept::upkeep::Stock;

/// How long a scan of the domains waits for a local file system.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Whether a shared directory is missing, or is a mount point with nothing mounted. The lookup stops
/// at any mount, so storage that hangs is never asked.
pub(super) fn is_absent(directory: &Path) -> bool {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    match openat2(CWD, directory, flags, Mode::empty(), ResolveFlags::NO_XDEV).and_then(Dir::new) {
        // The first two entries are `.` and `..`.
        Ok(mut entries) => entries.nth(2).is_none(),
        Err(error) => error == Errno::NOENT,
    }
}

/// A file that a move would copy.
pub(super) struct LocalDisk {
    pub vm: String,
    pub directory: String,
    pub path: PathBuf,
}

/// Measures local storage on a thread of its own, so that a disk that hangs hides no domain.
#[derive(Default)]
pub(super) struct Gauge {
    stuck: Option<JoinHandle<()>>,
}

impl Gauge {
    /// `None` while the storage does not answer.
    pub fn measure(
        &mut self,
        directories: &[PathBuf],
        disks: Vec<LocalDisk>,
    ) -> Option<(Vec<FreeDisk>, Vec<NeededDisk>)> {
        self.stuck.take_if(|thread| thread.is_finished());
        if directories.is_empty() || self.stuck.is_some() {
            return None;
        }
        let (directories, (sender, measured)) = (directories.to_vec(), mpsc::channel());
        let thread = std::thread::Builder::new().name("measure-disks".into()).spawn(move || {
            _ = sender.send((free(&directories), disks.into_iter().filter_map(needed).collect()));
        });
        measured.recv_timeout(TIMEOUT).inspect_err(|_| self.stuck = thread.ok()).ok()
    }
}

fn free(directories: &[PathBuf]) -> Vec<FreeDisk> {
    let (mut by_device, stock) = (BTreeMap::new(), Stock::take());
    for directory in directories {
        let Ok((device, bytes)) = spare_bytes(directory) else { continue };
        let free_mib = stock.plannable(device, bytes) >> 20;
        let first = FreeDisk { directories: Vec::new(), free_mib };
        by_device.entry(device).or_insert(first).directories.push(directory.display().to_string());
    }
    by_device.into_values().collect()
}

/// A copy takes about as much as its original does, or more. The destination has the last word.
fn needed(LocalDisk { vm, directory, path }: LocalDisk) -> Option<NeededDisk> {
    let mib = (path.metadata().ok()?.blocks() * 512) >> 20;
    // Only the leading bits are kept, so that a disk that grows is seldom news.
    let dropped = mib.checked_ilog2()?.saturating_sub(5);
    Some(NeededDisk { vm, directory, mib: mib >> dropped << dropped })
}
