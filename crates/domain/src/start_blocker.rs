//! Keeps libvirt from starting a domain whose guest may run elsewhere, or whose files lack what it has written.
//!
//! The blocker is a directory in the place of the domain's managed save image. libvirt can neither restore
//! nor remove that, so every start fails, `libvirt-guests`' at a boot too. It outlasts a power
//! cut, and needs neither the agent nor a hook. See `journal/bug-f5-start-on-a-stale-disk.md`.
//!
//! libvirt undefines no domain that has such an image. For that call a *stand-in* takes over: a directory in
//! the place of QEMU's pid file, which fails every start too, but goes with the power.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_hold::Point;
use decant_libvirt::{Connection, Domain, Error};

use crate::durable::{self, entries, unless_missing};
use crate::{STATUS_DIR, name_of_pid_file, pid_file};

const MANAGED_SAVE_DIR: &str = "/var/lib/libvirt/qemu/save";

pub(crate) fn managed_save_of(domain: &Domain) -> PathBuf {
    path_of(&domain.name)
}

pub(crate) fn is_up(domain: &Domain) -> bool {
    managed_save_of(domain).is_dir() || pid_file(&domain.name).is_dir()
}

/// The name of each domain whose blocker is up.
pub(crate) fn names() -> Vec<String> {
    let name = |path: PathBuf| Some(path.file_name()?.to_str()?.strip_suffix(".save")?.to_owned());
    let stand_in = |path: PathBuf| name_of_pid_file(path.file_name()?.to_str()?);
    let directories = |parent| entries(parent).filter(|path| path.is_dir());
    let lasting = directories(MANAGED_SAVE_DIR).filter_map(name);
    lasting.chain(directories(STATUS_DIR).filter_map(stand_in)).collect()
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
    if managed_save_of(domain).is_dir() { Ok(()) } else { raise(domain).and_then(|()| sync()) }
}

/// Says whether the blocker was up. It is not synced.
pub(crate) fn lower(name: &str) -> bool {
    fs::remove_dir(path_of(name)).is_ok() | fs::remove_dir(pid_file(name)).is_ok()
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

/// Has libvirt `undefine` the domain, with no moment at which a blocked one could start. Its definition's
/// `file` goes first, since a power cut takes the stand-in away, and is back if libvirt refuses for good.
pub(crate) fn undefine(
    connection: &mut Connection,
    (domain, file): (&Domain, &Path),
    undefine: fn(&mut Connection, &Domain) -> Result<(), Error>,
) -> io::Result<Result<(), Error>> {
    let (was_up, stand_in) = (is_up(domain), pid_file(&domain.name));
    let mut text = None;
    if was_up {
        // A later QEMU has a file there.
        if !stand_in.exists() {
            fs::create_dir(&stand_in)?;
        }
        // A link is to a fleeting definition, which goes with the power too.
        if file.is_file() && !file.is_symlink() {
            text = Some(fs::read(file)?);
            fs::remove_file(file).and_then(|()| durable::sync_parent(file))?;
        }
        _ = fs::remove_dir(managed_save_of(domain));
    }
    clear_flag(connection, domain);
    Point::BeforeUndefine.wait(&domain.name, || false);
    let outcome = undefine(connection, domain);
    if let (true, Err(error)) = (was_up, &outcome) {
        raise_synced(domain)?;
        if let Some(text) = text.filter(|_| error.is_invalid()) {
            durable::create(file, &text, durable::PRIVATE)?;
        }
    }
    _ = fs::remove_dir(stand_in);
    Ok(outcome)
}

/// Makes the blockers outlast a power cut as they are now, up or down.
pub(crate) fn sync() -> io::Result<()> {
    unless_missing(durable::sync(MANAGED_SAVE_DIR))
}

fn path_of(name: &str) -> PathBuf {
    Path::new(MANAGED_SAVE_DIR).join(format!("{name}.save"))
}
