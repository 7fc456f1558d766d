//! Keeps libvirt from starting a domain whose guest may run elsewhere, or whose files lack what it has written.
//!
//! The blocker is a directory in the place of the domain's managed save image. libvirt can neither restore
//! nor remove that, so every start fails, `libvirt-guests`' at a boot too. It outlasts a power
//! cut, and needs neither the agent nor a hook. See `journal/bug-f5-start-on-a-stale-disk.md`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::{Connection, Domain, Error, Uuid};
use serde::de::DeserializeOwned;

use crate::storage::files::own_files::sync_directory;

const MANAGED_SAVE_DIR: &str = "/var/lib/libvirt/qemu/save";

/// A link in a blocker, whose target is a [`Doubt`](crate::doubt::Doubt), so that it is made whole or not at all.
const NOTE: &str = "decant-move-in-doubt";

pub(crate) fn managed_save_of(domain: &Domain) -> PathBuf {
    Path::new(MANAGED_SAVE_DIR).join(format!("{}.save", domain.name))
}

/// Raises the blocker, unless it is up. It is not synced.
pub(crate) fn raise(domain: &Domain) -> io::Result<()> {
    use io::ErrorKind::{AlreadyExists, InvalidFilename};
    match crate::with_room(|| fs::create_dir_all(managed_save_of(domain))) {
        // A host that has an image there must still be drained.
        Err(error) if matches!(error.kind(), AlreadyExists | InvalidFilename) => {
            tracing::warn!(vm = domain.name, %error, "cannot keep libvirt from starting it");
            Ok(())
        }
        made => made,
    }
}

/// As [`raise`], for a blocker that must outlast a power cut.
pub(crate) fn raise_synced(domain: &Domain) -> io::Result<()> {
    let path = managed_save_of(domain);
    if path.is_dir() {
        Ok(())
    } else {
        raise(domain).and_then(|()| fs::File::open(MANAGED_SAVE_DIR)?.sync_all())
    }
}

/// Says whether the blocker has come down. It stays up while it has the note of a [doubt](crate::doubt).
pub(crate) fn lower(domain: &Domain) -> bool {
    fs::remove_dir(managed_save_of(domain)).is_ok()
}

/// Call it once a blocker is down. A libvirtd that has started meanwhile still takes it for an image.
pub(crate) fn clear_flag(connection: &mut Connection, domain: &Domain) {
    let path = managed_save_of(domain);
    if connection.has_managed_save(domain).unwrap_or(false)
        && fs::File::create_new(&path).is_ok()
        && let Err(error) = connection.remove_managed_save(domain)
    {
        tracing::warn!(vm = domain.name, %error, "libvirt shows a managed save that is none");
        _ = fs::remove_file(path);
    }
}

/// Removes the domain's definition, which libvirt refuses while the blocker is up.
pub(crate) fn undefine(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    forget_note(domain);
    let was_up = lower(domain);
    clear_flag(connection, domain);
    connection.undefine(domain).inspect_err(|_| _ = was_up.then(|| raise(domain)))
}

/// Lowers each blocker unless it `is_needed`, or its domain's QEMU is paused or leaving.
/// With none up, it asks nothing of libvirt.
pub(crate) fn lower_all(
    libvirt: &crate::Libvirt,
    is_needed: impl Fn(&Domain) -> bool,
) -> io::Result<()> {
    let is_needed = |domain: &Domain| {
        let is_held = |it: String| {
            it.contains("<domstatus state='paused'") || it.contains(" async='migration out'")
        };
        is_needed(domain) || crate::read_status(domain).is_ok_and(is_held)
    };
    let images = fs::read_dir(MANAGED_SAVE_DIR).into_iter().flatten().flatten().map(|it| it.path());
    for path in images.filter(|it| it.extension() == Some("save".as_ref()) && it.is_dir()) {
        let mut connection = libvirt.connect().map_err(io::Error::other)?;
        let domains = connection.all_domains().map_err(io::Error::other)?;
        let domain = domains.iter().find(|it| managed_save_of(it) == path);
        if !domain.is_some_and(is_needed) && fs::remove_dir(path).is_ok() {
            domain.inspect(|it| clear_flag(&mut connection, it));
        }
    }
    Ok(())
}

/// The notes of all blockers.
pub(crate) fn notes<T: DeserializeOwned>() -> impl Iterator<Item = T> {
    let blockers = fs::read_dir(MANAGED_SAVE_DIR).into_iter().flatten().flatten();
    let targets = blockers.filter_map(|blocker| fs::read_link(blocker.path().join(NOTE)).ok());
    targets.filter_map(|target| serde_json::from_str(target.to_str()?).ok())
}

/// Whether a move of the domain to this host waits for its verdict.
pub(crate) fn has_note(uuid: Uuid) -> bool {
    notes::<serde_json::Value>().any(|note| note["uuid"] == uuid.to_string())
}

/// Removes the note, so that the blocker can be lowered. It is not synced.
pub(crate) fn forget_note(domain: &Domain) {
    _ = fs::remove_file(note_of(domain));
}

/// Makes the blocker outlast a power cut as it is now, up or down.
pub(crate) fn sync(domain: &Domain) -> io::Result<()> {
    let sync_parent = |path: PathBuf| match sync_directory(&path) {
        Err(error)
            if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename) =>
        {
            Ok(())
        }
        synced => synced,
    };
    [note_of(domain), managed_save_of(domain)].into_iter().try_for_each(sync_parent)
}

pub(crate) fn note_of(domain: &Domain) -> PathBuf {
    managed_save_of(domain).join(NOTE)
}
