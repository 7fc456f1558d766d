//! Mounts the shared storage with `nosymfollow,nodev`, which [`super::peer_writes`] insists on.
//!
//! `decant-storage.service` runs this before libvirtd starts, and again whenever a mount changes. It is no
//! part of the agent, since it may hang on the storage. See `journal/storage-protects-itself.md`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use decant_vmm::storage::Mount;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::mount::{MountFlags, mount_bind_recursive, mount_remount};

use crate::{Libvirt, durable};

/// Lists the directories that have been protected. A link that shows up in one later may be a peer's, and
/// must not keep it from being protected at the next boot.
const RECORD: &str = "/var/lib/libvirt/decant-protected";

const MOUNTS: &str = "/proc/self/mountinfo";

/// What a directory needs.
#[derive(Debug, PartialEq)]
struct Change {
    directory: PathBuf,
    /// Whether it is only a part of its mount, whose other users must not be affected.
    needs_own_mount: bool,
    flags: MountFlags,
}

/// What the real path `directory`, and the mounts below it, need. A later mount hides an earlier one.
///
/// A plain directory of a local file system is left alone. It may be where the storage is yet to be
/// mounted, and with a mount of its own it would pass for that storage.
fn changes(directory: &Path, mounts: &[Mount]) -> Vec<Change> {
    let below = mounts.iter().map(|mount| &*mount.point).filter(|at| at.starts_with(directory));
    let change = |path: &Path| {
        let mount = mounts.iter().rfind(|mount| path.starts_with(&mount.point))?;
        let needs_own_mount = mount.point != path;
        let is_due = !mount.is_inert
            && mount.file_system != "autofs"
            && (mount.is_on_network() || !needs_own_mount);
        let flags = mount.restrictions | MountFlags::NOSYMFOLLOW | MountFlags::NODEV;
        is_due.then(|| Change { directory: path.into(), needs_own_mount, flags })
    };
    BTreeSet::from_iter(below.chain([directory])).into_iter().filter_map(change).collect()
}

/// A link or a device in that tree, which a guest or an operator may depend on.
fn find_link(directory: &Path) -> io::Result<Option<PathBuf>> {
    let (device, mut left) = (fs::metadata(directory)?.dev(), vec![directory.to_owned()]);
    while let Some(directory) = left.pop() {
        // What a server keeps from root, such as `lost+found`, libvirt cannot look into either.
        for entry in durable::entries(directory) {
            let Ok(found) = entry.symlink_metadata() else { continue };
            let kind = found.file_type();
            if kind.is_symlink() || kind.is_block_device() || kind.is_char_device() {
                return Ok(Some(entry));
            } else if kind.is_dir() && found.dev() == device {
                left.push(entry);
            }
        }
    }
    Ok(None)
}

impl Change {
    fn make(&self) -> io::Result<()> {
        let directory = &self.directory;
        let mut protected: BTreeSet<PathBuf> = match fs::read(RECORD) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => BTreeSet::new(),
            record => serde_json::from_slice(&record?)?,
        };
        if protected.insert(directory.clone()) {
            if let Some(link) = find_link(directory)? {
                return Err(io::Error::other(format!(
                    "{} would stop working; have the domains name real files, remove it, and run \
                     `systemctl restart decant-storage`",
                    link.display()
                )));
            }
            durable::replace(RECORD.as_ref(), &serde_json::to_vec(&protected)?, durable::PUBLIC)?;
        }
        if self.needs_own_mount {
            // A plain bind would hide the mounts below it, and their guests' disks.
            mount_bind_recursive(directory, directory)?;
        }
        Ok(mount_remount(directory, MountFlags::BIND | self.flags, "")?)
    }
}

impl Libvirt {
    /// Protects each of `directories` that is mounted, if that breaks nothing, and logs what it cannot.
    /// Open files are not affected.
    pub fn protect_storage(&self) -> io::Result<()> {
        // A source that is trusted can reach this host's files in any case.
        let directories = self.directories.iter().filter(|_| !self.trusts_sources());
        for directory in directories.filter_map(|path| fs::canonicalize(path).ok()) {
            let mounts = fs::read(MOUNTS)?;
            let mounts = Vec::from_iter(Mount::parse_all(&mounts).map(|(_, mount)| mount));
            for change in changes(&directory, &mounts) {
                let directory = change.directory.display();
                match change.make() {
                    Ok(()) => tracing::info!(%directory, "mounted it with nosymfollow,nodev"),
                    Err(error) => tracing::warn!(%directory, %error, "cannot protect it"),
                }
            }
        }
        Ok(())
    }

    /// Does so now, and whenever a mount changes, as when a pool of libvirt's starts.
    pub fn keep_storage_protected(&self) -> io::Result<Infallible> {
        let mounts = File::open(MOUNTS)?;
        loop {
            self.protect_storage()?;
            rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&mounts, PollFlags::PRI)], None))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each mount is its point, its options and its type. A change that needs a mount of its own has a `+`.
    fn plan(directory: &str, mounts: &[(&str, &str, &str)]) -> Vec<String> {
        let mounts = [("/", "rw", "ext4")].iter().chain(mounts).map(|(point, options, kind)| {
            let line = format!("9 1 0:5 / {point} {options} - {kind} x rw");
            Mount::parse_all(line.as_bytes()).next().unwrap().1
        });
        let show = |change: Change| {
            let own = if change.needs_own_mount { "+" } else { "" };
            let kept = if change.flags.contains(MountFlags::RDONLY) { " ro" } else { "" };
            format!("{own}{}{kept}", change.directory.display())
        };
        changes(directory.as_ref(), &Vec::from_iter(mounts)).into_iter().map(show).collect()
    }

    #[test]
    fn only_the_shared_storage_is_mounted_anew() {
        let (nfs, inert) = (("/vms", "rw", "nfs4"), "rw,nodev,nosymfollow");
        assert_eq!(plan("/vms", &[nfs]), ["/vms"]);
        assert_eq!(plan("/vms", &[nfs, ("/vms/iso", "ro", "xfs")]), ["/vms", "/vms/iso ro"]);
        assert_eq!(plan("/vms/part", &[nfs]), ["+/vms/part"]);
        assert_eq!(plan("/vms", &[("/vms", "rw", "autofs"), nfs]), ["/vms"]);
        assert_eq!(plan("/vms", &[("/vms", inert, "nfs4"), nfs]), ["/vms"]);
        for done in [&[][..], &[("/vms", "rw", "autofs")], &[nfs, ("/vms", inert, "nfs4")]] {
            assert!(plan("/vms", done).is_empty(), "{done:?}");
        }
        assert!(plan("/vms/part", &[nfs, ("/vms/part", inert, "nfs4")]).is_empty());
    }
}
