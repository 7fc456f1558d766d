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
use crate::start_blocker;

/// Has a directory for each domain, so that nothing can be written through a link from before a reboot.
const DIRECTORY: &str = "/run/libvirt/decant-definitions";
/// Ends the name of the file that keeps room for the definition on the disk.
const ROOM: &str = "decant-room";

/// The domains of this agent's [`Claim`]s.
static CLAIMED: Mutex<Vec<Uuid>> = Mutex::new(Vec::new());

/// Held while a definition is put on the disk. If its guest is destroyed just then, the move's end does so
/// too, and the slower of the two would find its files gone.
static SAVING: Mutex<()> = Mutex::new(());

/// Keeps [`clear_up`] from a domain that a move will see to.
pub(super) struct Claim(Uuid);

impl Claim {
    pub fn new(domain: &Domain) -> Self {
        CLAIMED.lock().push(domain.uuid);
        Self(domain.uuid)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claimed = CLAIMED.lock();
        if let Some(index) = claimed.iter().position(|it| *it == self.0) {
            claimed.swap_remove(index);
        }
    }
}

/// Whether a move is bringing the domain here.
pub(crate) fn is_claimed(domain: &Domain) -> bool {
    CLAIMED.lock().contains(&domain.uuid)
}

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
pub(super) fn is_fleeting(domain: &Domain) -> bool {
    is_link(&file_of(domain))
}

/// Puts a fleeting definition on the disk, and leaves any other as it is.
pub(super) fn make_lasting(domain: &Domain) -> io::Result<()> {
    let _saving = SAVING.lock();
    if is_fleeting(domain) {
        // The definition must not outlast its blocker, nor the blocker its verdict.
        start_blocker::sync(domain)?;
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
pub(super) fn withdraw(connection: &mut Connection, domain: &Domain) -> io::Result<()> {
    if connection.is_persistent(domain).map_err(io::Error::other)? {
        start_blocker::forget_note(domain);
        start_blocker::lower(domain);
        start_blocker::clear_flag(connection, domain);
        connection.undefine_with_snapshots(domain).map_err(io::Error::other)?;
        definition::sync().map_err(io::Error::other)?;
    } else if is_fleeting(domain) {
        fs::remove_file(file_of(domain))?;
    }
    forget(domain)
}

/// Clears up after a power cut, and after a move whose record is lost. Only a domain that runs keeps its
/// fleeting definition.
pub(crate) fn clear_up(connection: &mut Connection) -> io::Result<()> {
    let list = |directory| fs::read_dir(directory).into_iter().flatten().flatten();
    let uuid_in = |path: &Path| path.file_stem()?.to_str()?.parse::<Uuid>().ok();
    for uuid in list(DIRECTORY).filter_map(|it| uuid_in(&it.path())) {
        let claimed = CLAIMED.lock();
        if claimed.contains(&uuid) {
            continue;
        }
        let domains = connection.all_domains().map_err(io::Error::other)?;
        match domains.iter().find(|it| it.uuid == uuid) {
            Some(it) if connection.is_active(it).map_err(io::Error::other)? => make_lasting(it)?,
            Some(it) if is_fleeting(it) => withdraw(connection, it)?,
            Some(it) => forget(it)?,
            None => _ = fs::remove_dir_all(directory_of(uuid)),
        }
    }
    for entry in list(DEFINITION_DIR) {
        let path = entry.path();
        let owner = match path.extension() == Some(ROOM.as_ref()) {
            true => uuid_in(&path),
            false if entry.file_type()?.is_symlink() && is_link(&path) => {
                path.read_link().ok().and_then(|it| uuid_in(it.parent()?))
            }
            false => None,
        };
        if owner.is_some_and(|it| !CLAIMED.lock().contains(&it) && !directory_of(it).exists())
            && (path.extension() == Some(ROOM.as_ref()) || !path.exists())
        {
            _ = fs::remove_file(path);
        }
    }
    Ok(())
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
