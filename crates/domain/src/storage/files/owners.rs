//! Keeps a moving domain's disks open to the QEMU that goes on.
//!
//! When a QEMU ends, libvirt gives its disks back to root, unless it knows that it was part of a
//! migration. After a crash of libvirtd it does not know. The other host's QEMU then runs on with the
//! files that it has open, and fails when it next opens one, as it does to resume after a handover.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use decant_libvirt::{Connection, Domain, DomainXml};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::plan::is_device;
use decant_vmm::Process;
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
    /// Of each file that the guest may write as a disk.
    pub fn of_all(libvirt: &mut Connection, xml: &DomainXml<'_>) -> io::Result<Vec<Self>> {
        Self::of_all_but(libvirt, xml, &[])
    }

    /// The same, but for the disks that are `copied`, by their targets. No other host's QEMU has those.
    pub fn of_all_but(
        libvirt: &mut Connection,
        xml: &DomainXml<'_>,
        copied: &[&str],
    ) -> io::Result<Vec<Self>> {
        let mut paths = Vec::new();
        for disk in xml.disks().iter().filter(|it| !copied.contains(&&*it.target)) {
            // Each host has its own node for a device, and a volume of a pool that is not active has no path.
            let files = disk.sources().filter(|it| disk.writes_to(it));
            paths
                .extend(files.filter_map(|it| {
                    libvirt.path_of(it).ok()?.filter(|path| !is_device(it, path))
                }));
        }
        Self::of_files(&paths)
    }

    /// Of those files that exist.
    pub fn of_files(paths: &[PathBuf]) -> io::Result<Vec<Self>> {
        let storage = Storage::spawn()?;
        let owner = |path: &PathBuf| {
            let handle = storage.find(path)?;
            let (path, file) = (path_of(&storage, handle)?, storage.stat(handle)?);
            Ok(Self { path, inode: file.inode, user: file.user, group: file.group })
        };
        // A disk that is being copied has another name.
        let is_missing = |it: &io::Result<Self>| {
            it.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        };
        paths.iter().map(owner).filter(|it| !is_missing(it)).collect()
    }

    /// Gives back the disks that root has now.
    pub fn restore_all(owners: &[Self]) {
        for owner in owners {
            if let Err(error) = owner.restore()
                && error.kind() != io::ErrorKind::NotFound
            {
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

/// The owners from before a Prepare, until its move has a record. libvirtd may die in that call, and its
/// successor end the QEMU at any later time. A reboot loses both that QEMU and this note.
#[derive(Serialize, Deserialize)]
pub struct OwnersBeforePrepare {
    name: String,
    owners: Vec<DiskOwner>,
}

impl OwnersBeforePrepare {
    const DIRECTORY: &str = "/run/libvirt/decant-owners";

    /// Settles an earlier note first, or root would pass for the owner.
    pub fn note(libvirt: &mut Connection, domain: &Domain, xml: &DomainXml<'_>) -> io::Result<()> {
        Self::load(&Self::path(domain)).inspect(|it| DiskOwner::restore_all(&it.owners));
        let note = Self { name: domain.name.clone(), owners: DiskOwner::of_all(libvirt, xml)? };
        fs::create_dir_all(Self::DIRECTORY)?;
        fs::write(Self::path(domain), serde_json::to_vec(&note)?)
    }

    pub fn forget(domain: &Domain) {
        _ = fs::remove_file(Self::path(domain));
    }

    /// Gives back the disks of each Prepare that has failed, once libvirt has ended its QEMU.
    pub fn settle_all(connection: &mut Connection, is_moving: impl Fn(&str) -> bool) {
        for file in fs::read_dir(Self::DIRECTORY).into_iter().flatten().flatten() {
            let Some(note) = Self::load(&file.path()) else { continue };
            let has_ended = |active: Vec<Domain>| active.iter().all(|it| it.name != note.name);
            if connection.active_domains().is_ok_and(has_ended) && !is_moving(&note.name) {
                DiskOwner::restore_all(&note.owners);
                _ = fs::remove_file(file.path());
            }
        }
    }

    fn path(domain: &Domain) -> PathBuf {
        Path::new(Self::DIRECTORY).join(domain.uuid.to_string())
    }

    fn load(file: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(file).ok()?).ok()
    }
}

/// The owners that a QEMU needs, from its first move until it ends. The other host may lose power
/// after its libvirt has given the disks to root, and before its agent has given them back.
#[derive(Serialize, Deserialize)]
pub struct KeptOwners {
    qemu: String,
    since: SystemTime,
    owners: Vec<DiskOwner>,
}

impl KeptOwners {
    const DIRECTORY: &str = "/run/libvirt/decant-kept-owners";

    /// `qemu` is a [`Process::identity`].
    pub fn keep(qemu: &str, owners: &[DiskOwner]) -> io::Result<()> {
        if owners.iter().all(|it| it.user == 0) {
            return Ok(());
        }
        let note = Self { qemu: qemu.into(), since: SystemTime::now(), owners: owners.into() };
        fs::create_dir_all(Self::DIRECTORY)?;
        fs::write(Path::new(Self::DIRECTORY).join(qemu.trim()), serde_json::to_vec(&note)?)
    }

    /// Gives back the disks of QEMUs that live. It does so on a thread, since their storage may hang.
    pub fn check_all() {
        static CHECKING: Mutex<()> = Mutex::new(());
        let files = fs::read_dir(Self::DIRECTORY).into_iter().flatten().flatten();
        let due: Vec<_> = files.filter_map(|it| Self::load_if_due(it.path())).collect();
        if due.is_empty() {
            return;
        }
        _ = std::thread::Builder::new().name("disk-owners".into()).spawn(move || {
            let Some(_alone) = CHECKING.try_lock() else { return };
            due.iter().for_each(|(file, note)| _ = note.check(file));
        });
    }

    /// Checks grow rarer as the move recedes. The file's mtime is the time of the last.
    fn load_if_due(file: PathBuf) -> Option<(PathBuf, Self)> {
        let note: Self = serde_json::from_slice(&fs::read(&file).ok()?).ok()?;
        let rest = (note.since.elapsed().unwrap_or_default() / 8).min(Duration::from_secs(600));
        let checked = fs::metadata(&file).and_then(|it| it.modified()).ok()?;
        checked.elapsed().ok().is_none_or(|it| it > rest).then_some((file, note))
    }

    fn check(&self, file: &Path) -> io::Result<()> {
        if !Process::with_identity(&self.qemu)?.is_some_and(|it| it.is_alive()) {
            return fs::remove_file(file);
        }
        DiskOwner::restore_all(&self.owners);
        fs::File::open(file)?.set_modified(SystemTime::now())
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
