//! Keeps libvirt from starting a domain whose guest may run elsewhere, or whose files lack what it has written.
//!
//! The blocker is a directory in the place of the domain's managed save image. libvirt can neither restore
//! nor remove that, so every start fails, `libvirt-guests`' at a boot too. It outlasts a power
//! cut, and needs neither the agent nor a hook. See `journal/bug-f5-start-on-a-stale-disk.md`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::{Connection, Domain, Error};

use crate::durable::{self, entries, unless_missing};

const MANAGED_SAVE_DIR: &str = "/var/lib/libvirt/qemu/save";

pub(crate) fn managed_save_of(domain: &Domain) -> PathBuf {
    path_of(&domain.name)
}

pub(crate) fn is_up(domain: &Domain) -> bool {
    managed_save_of(domain).is_dir()
}

/// The name of each domain whose blocker is up.
pub(crate) fn names() -> Vec<String> {
    let name = |path: PathBuf| Some(path.file_name()?.to_str()?.strip_suffix(".save")?.to_owned());
    entries(MANAGED_SAVE_DIR).filter(|path| path.is_dir()).filter_map(name).collect()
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
    if is_up(domain) { Ok(()) } else { raise(domain).and_then(|()| sync()) }
}

/// Says whether the blocker was up. It is not synced.
pub(crate) fn lower(name: &str) -> bool {
    fs::remove_dir(path_of(name)).is_ok()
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
    let was_up = lower(&domain.name);
    clear_flag(connection, domain);
    connection.undefine(domain).inspect_err(|_| _ = was_up.then(|| raise(domain)))
}

/// Makes the blockers outlast a power cut as they are now, up or down.
pub(crate) fn sync() -> io::Result<()> {
    unless_missing(durable::sync(MANAGED_SAVE_DIR))
}

fn path_of(name: &str) -> PathBuf {
    Path::new(MANAGED_SAVE_DIR).join(format!("{name}.save"))
}
