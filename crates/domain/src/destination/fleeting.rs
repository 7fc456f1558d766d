//! A definition that outlives libvirtd, but not its host's power.
//!
//! libvirt writes a definition to a draft, and renames that. If the draft is a link into `/run`, so is the
//! definition. Then nothing waits for a disk in the pause, and a power cut leaves no definition that a
//! second copy could start from. Any later change by libvirt replaces the link with a file.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, Uuid};
use parking_lot::Mutex;

use crate::definition::{self, DEFINITION_DIR, draft_of, file_of};
use crate::durable::{entries, unless_missing};
use crate::recovery::claim::is_claimed;
use crate::start_blocker;

/// Has a directory for each domain, so that nothing can be written through a link from before a reboot.
const DIRECTORY: &str = "/run/libvirt/decant-definitions";
/// Ends the name of the file that keeps room for the definition on the disk.
const ROOM: &str = "decant-room";

/// Held while a definition is put on the disk. If its guest is destroyed just then, the move's end does so
/// too, and the slower of the two would find its files gone.
static SAVING: Mutex<()> = Mutex::new(());

/// Makes the next definition that libvirt writes for the domain a fleeting one. It fails if the disk has
/// no room for the lasting one, of which `xml` is the source's text.
pub(super) fn expect(domain: &Domain, xml: &str) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory_of(domain.uuid))?;
    // libvirt fills in its defaults.
    open_room(domain)?.write_all(&vec![b' '; 2 * xml.len() + (16 << 10)])?;
    // A draft is left by a libvirtd that died.
    _ = fs::remove_file(draft_of(domain));
    symlink(directory_of(domain.uuid).join("definition.xml"), draft_of(domain))
}

/// Undoes [`expect`], unless libvirt has written the definition.
pub(super) fn expect_no_more(domain: &Domain) {
    if is_link(&draft_of(domain)) {
        _ = fs::remove_file(draft_of(domain));
    }
}

/// Whether the domain's definition is a fleeting one.
pub(crate) fn is_fleeting(domain: &Domain) -> bool {
    is_link(&file_of(domain))
}

/// Puts a fleeting definition on the disk, and leaves any other as it is.
pub(crate) fn make_lasting(domain: &Domain) -> io::Result<()> {
    let _saving = SAVING.lock();
    if is_fleeting(domain) {
        // The definition must not outlast its blocker.
        start_blocker::sync()?;
        let (text, mut room) = (fs::read(file_of(domain))?, open_room(domain)?);
        room.write_all(&text)?;
        room.set_len(text.len() as u64).and_then(|()| room.sync_all())?;
        // The lock keeps an edit from being overwritten.
        definition::lock(domain).map_err(io::Error::other)?;
        let renamed =
            is_fleeting(domain).then(|| fs::rename(room_of(domain.uuid), file_of(domain)));
        definition::unlock(domain).map_err(io::Error::other).and(renamed.unwrap_or(Ok(())))?;
    }
    forget(domain)
}

/// Whether the host had no definition before [`expect`], and the move has yet to keep or withdraw its own.
pub(crate) fn is_expected(domain: &Domain) -> bool {
    directory_of(domain.uuid).exists()
}

/// Removes the domain's definition, fleeting or not.
pub(crate) fn withdraw(connection: &mut Connection, domain: &Domain) -> io::Result<()> {
    if connection.is_persistent(domain).map_err(io::Error::other)? {
        let undefine = Connection::undefine_with_snapshots;
        start_blocker::undefine(connection, (domain, &file_of(domain)), undefine)?
            .map_err(io::Error::other)?;
        definition::sync().map_err(io::Error::other)?;
    } else if is_fleeting(domain) {
        fs::remove_file(file_of(domain))?;
    }
    forget(domain)
}

/// The domains that are [expected](is_expected).
pub(crate) fn expected() -> impl Iterator<Item = Uuid> {
    entries(DIRECTORY).filter_map(|path| uuid_in(&path))
}

/// For a domain that libvirt does not know. [`remove_remains`] does the rest.
pub(crate) fn forget_unknown(uuid: Uuid) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(directory_of(uuid)))
}

/// Removes the links that a power cut has left dangling, and the room that was kept for their definitions.
pub(crate) fn remove_remains() {
    super::autostart::remove_remains();
    for path in entries(DEFINITION_DIR) {
        let owner = match path.extension() == Some(ROOM.as_ref()) {
            true => uuid_in(&path),
            false if is_link(&path) && !path.exists() => {
                path.read_link().ok().and_then(|target| uuid_in(target.parent()?))
            }
            false => None,
        };
        if owner.is_some_and(|uuid| !is_claimed(uuid) && !directory_of(uuid).exists()) {
            _ = fs::remove_file(path);
        }
    }
}

fn uuid_in(path: &Path) -> Option<Uuid> {
    path.file_stem()?.to_str()?.parse().ok()
}

fn forget(domain: &Domain) -> io::Result<()> {
    if !directory_of(domain.uuid).exists() {
        return Ok(());
    }
    expect_no_more(domain);
    // An earlier agent may have died with the definition locked.
    _ = fs::remove_dir(draft_of(domain));
    _ = fs::remove_file(room_of(domain.uuid));
    fs::remove_dir_all(directory_of(domain.uuid))
}

fn open_room(domain: &Domain) -> io::Result<File> {
    // A definition may hold passwords.
    File::options().write(true).create(true).truncate(false).mode(0o600).open(room_of(domain.uuid))
}

fn is_link(path: &Path) -> bool {
    path.read_link().is_ok_and(|it| it.starts_with(DIRECTORY))
}

fn room_of(uuid: Uuid) -> PathBuf {
    Path::new(DEFINITION_DIR).join(format!("{uuid}.{ROOM}"))
}

fn directory_of(uuid: Uuid) -> PathBuf {
    Path::new(DIRECTORY).join(uuid.to_string())
}
