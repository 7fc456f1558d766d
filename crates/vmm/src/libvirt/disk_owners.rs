//! Keeps a moving domain's disks open to the QEMU that goes on.
//!
//! When a QEMU ends, libvirt gives its disks back to root, unless it knows that it was part of a
//! migration. After a crash of libvirtd it does not know. The other host's QEMU then runs on with the
//! files that it has open, and fails when it next opens one, as it does to resume after a handover.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::PathBuf;

use decant_libvirt::DomainXml;
use serde::{Deserialize, Serialize};

/// Who owned a disk's file when the move began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskOwner {
    path: PathBuf,
    inode: u64,
    user: u32,
    group: u32,
}

impl DiskOwner {
    /// Of each disk that the guest may write.
    pub fn of_all(xml: &DomainXml<'_>) -> io::Result<Vec<Self>> {
        let owner = |(_, path)| {
            let path = fs::canonicalize(path)?;
            let file = path.metadata()?;
            Ok(Self { path, inode: file.ino(), user: file.uid(), group: file.gid() })
        };
        xml.writable_files().map(owner).collect()
    }

    /// Gives back the disks that root has now.
    pub fn restore_all(owners: &[Self]) {
        for owner in owners {
            if let Err(error) = owner.restore() {
                tracing::warn!(disk = ?owner.path, %error, "cannot check who owns a disk");
            }
        }
    }

    /// Leaves alone any other file that has been put in the disk's place.
    fn restore(&self) -> io::Result<()> {
        if self.user == 0 || fs::symlink_metadata(&self.path)?.uid() != 0 {
            return Ok(());
        }
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        let file = File::options().read(true).custom_flags(flags).open(&self.path)?;
        if file.metadata()?.ino() == self.inode {
            tracing::warn!(disk = ?self.path, "giving a disk back to QEMU's user");
            fchown(&file, Some(self.user), Some(self.group))?;
        }
        Ok(())
    }
}
