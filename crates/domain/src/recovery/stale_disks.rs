//! The files that a domain's copied disks leave on its source.
//!
//! From the handover on, the guest may write to other files. So once its QEMU here has ended, these get
//! names of decant's own: it cannot start on them, and it can come back to new ones.

use std::path::Path;
use std::{fs, io};

use decant_libvirt::Uuid;
use decant_vmm::disks::{find_image, place_id};
use decant_vmm::storage::{Stat, Storage};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::Libvirt;
use crate::durable::rename;
use crate::inventory::users::users;
use crate::ledger::{self, Fate, LeftDisk, Place};
use crate::storage::copies::space::Booking;
use crate::storage::files::own_files::{OwnFiles, old_name};

/// Where decant 0.1 noted the files that a returning domain could overwrite.
const OLD_CLAIMS: &str = "/var/lib/libvirt/decant/claims.json";

impl From<Place> for LeftDisk {
    fn from(at: Place) -> Self {
        Self { aside: old_name(&at.path), at, is_missing: false, left_by: None }
    }
}

/// Leaves alone another file at that path. No domain but the one that `has_left` may name it.
pub(super) fn set_aside(
    libvirt: &Libvirt,
    disk: &LeftDisk,
    has_left: Option<Uuid>,
) -> io::Result<Fate> {
    let (storage, Place { path, place }) = (Storage::spawn()?, &disk.at);
    let (file, stat) = match find_image(&storage, path) {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
        Err(_) if find_image(&storage, &disk.aside).is_ok() => return Ok(Fate::Harmless),
        Err(_) => return Ok(Fate::Missing),
        Ok(found) => found,
    };
    if place_id(&stat)? != *place {
        return Ok(Fate::Harmless);
    }
    // A link or a mount at the path would outlast the file, and keep a new one from being made.
    let is_plain = fs::symlink_metadata(path)?.is_file()
        && storage.cached_stat(storage.find(path.parent().unwrap_or(path))?)?.mount == stat.mount;
    let users = users(&mut libvirt.connect().map_err(io::Error::other)?, path, Some(&stat), false)?;
    let own = users.iter().filter(|user| Some(user.uuid) == has_left).count();
    if !is_plain || Booking::is_written(&storage.real_path(file)?) || users.len() > own {
        return Ok(if own > 0 { Fate::Stays } else { Fate::Harmless });
    }
    OwnFiles::of_host().set_aside_as(path, &disk.aside)?;
    tracing::info!(path = ?disk.aside, "set aside the old copy of a disk; remove it once nobody needs it");
    Ok(Fate::Harmless)
}

/// Gives the file its old name, unless that is taken, as by an operator who has seen to it.
/// `false` if it is under neither name: its file system may not be mounted yet.
pub(super) fn put_back(LeftDisk { at, aside, .. }: &LeftDisk) -> io::Result<bool> {
    let storage = Storage::spawn()?;
    match [aside, &at.path].map(|path| find_image(&storage, path).is_ok()) {
        [true, false] => rename(aside, &at.path).map(|()| true),
        [_, is_back] => Ok(is_back),
    }
}

/// A claimed file that was written after its domain had gone is someone else's, and stays.
pub(super) fn convert_old_claims(libvirt: &Libvirt) -> io::Result<()> {
    #[derive(Deserialize)]
    struct OldClaim {
        #[serde(flatten)]
        at: Place,
        /// The file's modification time once its domain had gone.
        sealed: Option<u64>,
    }
    static CONVERTING: Mutex<()> = Mutex::new(());
    let _converting = CONVERTING.lock();
    let Some(claims) = ledger::migration::read_old::<Vec<OldClaim>>(Path::new(OLD_CLAIMS))? else {
        return Ok(());
    };
    for OldClaim { at, sealed } in claims {
        let storage = Storage::spawn()?;
        let now = storage.find(&at.path).and_then(|file| storage.cached_stat(file));
        if now.is_ok_and(|Stat { modified, .. }| Some(modified) == sealed) {
            set_aside(libvirt, &at.into(), None)?;
        }
    }
    fs::remove_file(OLD_CLAIMS)
}
