//! The files that a domain's copied disks leave on its source, or on a destination that loses power.
//!
//! They hold data, so no later copy may overwrite them. Once the domain has gone they get names of
//! decant's own, and it can come back to a new file. The record outlasts a reboot, since a source may
//! learn only after one that the domain is elsewhere.
//!
//! A destination that loses power as the guest arrives has a whole copy that no domain names. That may
//! hold the guest's newest writes, so it keeps its name until the same domain needs the place again.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, Uuid};
use decant_vmm::disks::{find_image, place_id};
use decant_vmm::storage::{Stat, Storage};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Libvirt;
use crate::disks::own_files::{OwnFiles, rename, sync_directory};
use crate::disks::space::Booking;
use crate::disks::users::users;

/// Has `UUID.leaving` from the start of a move, and `UUID.gone` until the files are set aside.
/// A destination has `UUID.arriving` until its move is concluded.
const DIRECTORY: &str = "/var/lib/libvirt/decant/departures";
const LEAVING: &str = "leaving";
const GONE: &str = "gone";
const ARRIVING: &str = "arriving";

/// Where decant 0.1 noted the files that a returning domain could overwrite.
const OLD_CLAIMS: &str = "/var/lib/libvirt/decant/claims.json";

/// Held while files are set aside, so that an arrival finds each either done or not begun.
static TIDYING: Mutex<()> = Mutex::new(());

/// A file from which a disk is copied, or into which.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Original {
    pub path: PathBuf,
    /// See [`place_id`].
    pub place: String,
}

/// One entry of [`OLD_CLAIMS`].
#[derive(Deserialize)]
struct OldClaim {
    #[serde(flatten)]
    original: Original,
    /// The file's modification time once its domain had gone.
    sealed: Option<u64>,
}

/// Records which files a move of the domain would leave behind, in place of any earlier move's.
///
/// A host whose disk is full must still be drained, so a failure only leaves them under their names.
pub(crate) fn note_departure(domain: &Domain, originals: &[Original]) {
    let path = record(domain.uuid, LEAVING);
    _ = fs::remove_file(&path);
    if !originals.is_empty()
        && let Err(error) = write(&path, originals)
    {
        _ = fs::remove_file(&path);
        tracing::warn!(vm = domain.name, %error, "its copied disks will not be set aside");
    }
}

/// Records the new files that a move copies into, before they hold anything.
pub(crate) fn note_arrival(domain: &Domain, copies: &[Original]) -> io::Result<()> {
    if copies.is_empty() { Ok(()) } else { write(&record(domain.uuid, ARRIVING), copies) }
}

/// The move has seen to those files.
pub(crate) fn forget_arrival(uuid: Uuid) {
    _ = fs::remove_file(record(uuid, ARRIVING));
}

/// Whether a move of the domain that was never concluded has copied a disk into this very file.
pub(crate) fn is_stranded(domain: &Domain, path: &Path, file: &Stat) -> io::Result<bool> {
    match read::<Original>(&record(domain.uuid, ARRIVING)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        copies => Ok(copies?
            .iter()
            .any(|it| it.path == path && place_id(file).is_ok_and(|id| id == it.place))),
    }
}

impl Libvirt {
    /// Call it once a domain has left for good, and its definition is gone. It may be repeated.
    /// What cannot be done now is left to [`Self::tidy_disks`].
    pub fn set_aside_disks(&self, domain: &Domain) {
        let gone = record(domain.uuid, GONE);
        match fs::rename(record(domain.uuid, LEAVING), &gone).and_then(|()| sync_directory(&gone)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(vm = domain.name, %error, "cannot set its disks aside"),
            Ok(()) => self.tidy_disks(),
        }
    }

    /// Removes the partial copies that no move is writing, and sets aside what domains have left.
    /// With nothing to do it asks nothing of libvirt.
    pub fn tidy_disks(&self) {
        let _tidying = TIDYING.lock();
        let own = OwnFiles::of_host();
        let tidied = (own.remove_partial_copies(Booking::is_written))
            .and(self.finish_departures(&own))
            .and(self.convert_old_claims(&own));
        if let Err(error) = tidied {
            tracing::warn!(%error, "cannot clear up after copies of disks; trying again");
        }
    }

    fn finish_departures(&self, own: &OwnFiles) -> io::Result<()> {
        let entries = fs::read_dir(DIRECTORY).into_iter().flatten().flatten();
        for path in entries.map(|it| it.path()).filter(|it| it.extension() == Some(GONE.as_ref())) {
            let mut libvirt = self.connect().map_err(io::Error::other)?;
            let mut is_done = true;
            for original in read::<Original>(&path)? {
                is_done &= set_aside(own, &mut libvirt, &original, None)?;
            }
            // A definition that has stayed may be removed later.
            if is_done || rename(&path, &path.with_extension(LEAVING)).is_err() {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// A claimed file that was written after its domain had gone is someone else's, and stays.
    fn convert_old_claims(&self, own: &OwnFiles) -> io::Result<()> {
        if !fs::exists(OLD_CLAIMS)? {
            return Ok(());
        }
        let mut libvirt = self.connect().map_err(io::Error::other)?;
        let claims = read::<OldClaim>(OLD_CLAIMS.as_ref())?;
        for OldClaim { original, sealed } in claims.iter().filter(|it| it.sealed.is_some()) {
            set_aside(own, &mut libvirt, original, *sealed)?;
        }
        fs::remove_file(OLD_CLAIMS)
    }
}

/// Leaves alone another file at that path, or one that was not last written at `modified`.
/// Returns `false` if a domain names the file.
fn set_aside(
    own: &OwnFiles,
    libvirt: &mut Connection,
    Original { path, place }: &Original,
    modified: Option<u64>,
) -> io::Result<bool> {
    let storage = Storage::spawn()?;
    let (file, stat) = match find_image(&storage, path) {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
        Err(_) => return Ok(true),
        Ok(found) => found,
    };
    let now = storage.cached_stat(file)?.modified;
    // A link or a mount at the path would outlast the file, and keep a new one from being made.
    let is_plain = fs::symlink_metadata(path)?.is_file()
        && storage.cached_stat(storage.find(path.parent().unwrap_or(path))?)?.mount == stat.mount;
    if !is_plain || place_id(&stat)? != *place || modified.is_some_and(|then| then != now) {
        return Ok(true);
    }
    if Booking::is_written(&storage.real_path(file)?)
        || !users(libvirt, path, Some(&stat), false)?.is_empty()
    {
        return Ok(false);
    }
    let name = own.set_aside(path)?;
    tracing::info!(path = ?name, "set aside the old copy of a disk; remove it once nobody needs it");
    Ok(true)
}

fn write(path: &Path, files: &[Original]) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o755).create(DIRECTORY)?;
    let mut file = File::create(path)?;
    file.write_all(&serde_json::to_vec(files)?)?;
    file.sync_all().and_then(|()| sync_directory(path))
}

/// A damaged record names no file, so none is touched.
fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Vec<T>> {
    Ok(serde_json::from_slice(&fs::read(path)?).unwrap_or_else(|error| {
        tracing::warn!(?path, %error, "ignoring a damaged record of copied disks");
        Vec::new()
    }))
}

fn record(uuid: Uuid, state: &str) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{uuid}.{state}"))
}
