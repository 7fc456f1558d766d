//! Keeps a moving domain's disks open to the QEMU that goes on.
//!
//! When a QEMU ends, libvirt gives its disks back to root, unless it knows that it was part of a
//! migration. After a crash of libvirtd it does not know. The other host's QEMU then runs on with the
//! files that it has open, and fails when it next opens one, as it does to resume after a handover.

use std::io;
use std::path::PathBuf;

use decant_libvirt::DomainXml;
use serde::{Deserialize, Serialize};

use decant_vmm::storage::{Handle, Storage};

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
        let storage = Storage::spawn()?;
        let owner = |(_, path)| {
            let handle = storage.find(path)?;
            let (path, file) = (path_of(&storage, handle)?, storage.stat(handle)?);
            Ok(Self { path, inode: file.inode, user: file.user, group: file.group })
        };
        // A disk that is being copied has another name.
        let is_missing = |it: &io::Result<Self>| {
            it.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        };
        xml.writable_files().map(owner).filter(|it| !is_missing(it)).collect()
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
        if self.user == 0 {
            return Ok(());
        }
        let storage = Storage::spawn()?;
        let handle = storage.find(&self.path)?;
        let file = storage.stat(handle)?;
        if file.user == 0 && file.inode == self.inode && path_of(&storage, handle)? == self.path {
            tracing::warn!(disk = ?self.path, "giving a disk back to QEMU's user");
            storage.chown(handle, self.user, self.group)?;
        }
        Ok(())
    }
}

/// A file's real path. The kernel adds a word to that of a file whose only name is a mount.
fn path_of(storage: &Storage, file: Handle) -> io::Result<PathBuf> {
    let path = storage.real_path(file)?;
    Ok(match path.to_str().and_then(|it| it.strip_suffix(" (deleted)")) {
        Some(mount) if storage.find(&path).is_err() => mount.into(),
        _ => path,
    })
}
