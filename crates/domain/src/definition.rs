//! What a host keeps of a domain that is shut off: its definition, autostart and checkpoints.
//!
//! libvirt syncs no directory, so a power cut can undo any change to them. Each change here is on
//! the disk when it returns, and may be repeated.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::{Connection, Domain};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::durable::{self, PRIVATE, entries, unless_missing};
use crate::start_blocker;
use decant_vmm::Error;

pub(crate) const DEFINITION_DIR: &str = "/etc/libvirt/qemu";
/// Has a link to the definition of each domain that starts when the host boots.
pub(crate) const AUTOSTART_DIR: &str = "/etc/libvirt/qemu/autostart";
const CHECKPOINT_DIR: &str = "/var/lib/libvirt/qemu/checkpoint";
const REFUSED_DIR: &str = "/var/lib/libvirt/decant/refused";
const REFUSED_CHECKPOINT_DIR: &str = "/var/lib/libvirt/decant/refused-checkpoints";

/// Tells one writing of a definition from the next, even if both have the same text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stamp {
    /// The host has no definition of that name.
    Absent,
    /// The file's inode, and the seconds and nanoseconds at which it was written.
    File(u64, i64, i64),
}

impl Stamp {
    /// Of the domain's definition as it is now.
    pub fn of(domain: &Domain) -> Result<Self, Error> {
        match xml_file(DEFINITION_DIR, domain).metadata() {
            Ok(file) => Ok(Self::File(file.ino(), file.mtime(), file.mtime_nsec())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::Absent),
            Err(error) => Err(Error::failed("read its definition", error)),
        }
    }
}

/// A hash of the definition's text, which may hold passwords. `None` if there is no definition.
pub fn digest(
    connection: &mut Connection,
    domain: &Domain,
) -> Result<Option<u64>, decant_libvirt::Error> {
    Ok(connection.definition(domain)?.map(|xml| xxh3_64(xml.as_bytes())))
}

/// Writes a definition that libvirtd will not know of until it restarts, unless the domain has one.
/// Only libvirtd may make the directory: SELinux would label ours so that libvirtd could not write there.
pub(crate) fn create_file(domain: &Domain, xml: &str) -> io::Result<()> {
    match durable::create(&file_of(domain), xml.as_bytes(), PRIVATE) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        created => created,
    }
}

/// A definition with no devices, and with these elements as its `notes`. Its kernel is no file, so it
/// cannot be started and pass for a copy of a guest.
pub(crate) fn unstartable(Domain { name, uuid }: &Domain, notes: &str) -> String {
    let name = name.replace('&', "&amp;").replace('<', "&lt;");
    format!(
        "<domain type='qemu'><name>{name}</name><uuid>{uuid}</uuid>{notes}\
         <memory>1024</memory><os><type>hvm</type><kernel>/dev/null/placeholder</kernel></os></domain>"
    )
}

/// Undoes [`create_file`], if the file's text `is_it`.
pub(crate) fn remove_file_if(domain: &Domain, is_it: impl Fn(&str) -> bool) -> Result<(), Error> {
    let path = xml_file(DEFINITION_DIR, domain);
    let is_there = || fs::read_to_string(&path).is_ok_and(|it| is_it(&it));
    if !is_there() {
        return Ok(());
    }
    lock(domain)?;
    let removed = if is_there() { fs::remove_file(&path) } else { Ok(()) };
    unlock(domain).and(removed.map_err(|error| Error::failed("be undefined", error)))
}

/// Whether the definition is the one to which release 0.1 kept a second link, to know it for its own.
pub(crate) fn is_pinned(domain: &Domain) -> bool {
    is_pin(domain, &xml_file(DEFINITION_DIR, domain))
}

/// Removes that link, and any draft that libvirt has not used.
pub(crate) fn unpin(domain: &Domain) -> io::Result<()> {
    if is_pin(domain, &draft_of(domain)) {
        unless_missing(fs::remove_file(draft_of(domain)))?;
    }
    unless_missing(fs::remove_file(pin_file(domain)))
}

fn is_pin(domain: &Domain, path: &Path) -> bool {
    let inode = |path: &Path| path.metadata().ok().map(|it| it.ino());
    inode(path).is_some_and(|it| Some(it) == inode(&pin_file(domain)))
}

fn pin_file(domain: &Domain) -> PathBuf {
    xml_file(DEFINITION_DIR, domain).with_added_extension("decant")
}

/// Makes libvirt refuse to write the domain's definition, until [`unlock`].
///
/// A define takes no job, and no undefine is conditional. So without this, a define that comes after
/// the last look at the [`Stamp`] is accepted and then removed. libvirt writes a draft and renames it,
/// which fails if a directory has the draft's name. That holds while the agent is down, too.
pub fn lock(domain: &Domain) -> Result<(), Error> {
    // Then nothing will be removed, and a define that is under way could rename the directory.
    if Stamp::of(domain)? == Stamp::Absent {
        return Ok(());
    }
    let locked = crate::with_room(|| replace_with_directory(&draft_of(domain)));
    locked.map_err(|error| Error::failed("have its definition locked", error))
}

/// A draft is left by a libvirtd that died, or is of a define that will now fail. Another define may make
/// a new one at any moment, and another thread the directory.
fn replace_with_directory(draft: &Path) -> io::Result<()> {
    loop {
        match unless_missing(fs::remove_file(draft)).and_then(|()| fs::create_dir(draft)) {
            Err(error) if error.kind() == io::ErrorKind::IsADirectory => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            outcome => return outcome,
        }
    }
}

/// Undoes [`lock`].
pub fn unlock(domain: &Domain) -> Result<(), Error> {
    let draft = draft_of(domain);
    if !draft.is_dir() {
        return Ok(());
    }
    let unlocked = unless_missing(fs::remove_dir(draft));
    unlocked.map_err(|error| Error::failed("have its definition unlocked", error))?;
    sync()
}

/// Removes the locks that a power cut has left: those of domains that are not `is_moving`, by name.
pub fn unlock_all(is_moving: impl Fn(&str) -> bool) {
    for file in fs::read_dir(DEFINITION_DIR).into_iter().flatten().flatten() {
        let name = file.file_name();
        let name = name.to_str().and_then(|it| it.strip_suffix(".xml.new"));
        if name.is_some_and(|name| !is_moving(name)) {
            _ = fs::remove_dir(file.path());
        }
    }
}

pub(crate) fn file_of(domain: &Domain) -> PathBuf {
    xml_file(DEFINITION_DIR, domain)
}

pub(crate) fn draft_of(domain: &Domain) -> PathBuf {
    xml_file(DEFINITION_DIR, domain).with_added_extension("new")
}

/// Keeps the next boot from starting the domain, even while a job bars libvirt's own call.
/// libvirtd goes on saying that autostart is on, until [`set_autostart`] or its restart.
pub fn remove_autostart_link(domain: &Domain) -> Result<(), Error> {
    unless_missing(fs::remove_file(xml_file(AUTOSTART_DIR, domain)))
        .and_then(|()| sync_directory(AUTOSTART_DIR))
        .map_err(|error| Error::failed("be kept from autostart", error))
}

pub(crate) fn has_autostart_link(domain: &Domain) -> bool {
    xml_file(AUTOSTART_DIR, domain).is_symlink()
}

/// Undoes [`remove_autostart_link`], while libvirtd still says that autostart is on.
pub(crate) fn put_back_autostart_link(domain: &Domain) -> Result<(), Error> {
    let link = xml_file(AUTOSTART_DIR, domain);
    let linked = match link.is_symlink() {
        true => Ok(()),
        false => std::os::unix::fs::symlink(xml_file(DEFINITION_DIR, domain), link),
    };
    let synced = linked.and_then(|()| sync_directory(AUTOSTART_DIR));
    synced.map_err(|error| Error::failed("have its autostart set", error))
}

/// As [`remove_autostart_link`], for `virsh autostart --once`, which has a link of its own.
pub fn put_aside_autostart_once(domain: &Domain) -> Result<(), Error> {
    // An earlier move's must not be put back.
    let asides = asides_of(domain);
    (asides.iter().try_for_each(|it| unless_missing(fs::remove_file(it))))
        .and_then(|()| rename_link(&once_link(domain), &asides[0]))
        .map_err(|error| Error::failed("be kept from autostart", error))
}

/// Undoes [`put_aside_autostart_once`].
pub fn put_back_autostart_once(domain: &Domain) -> Result<(), Error> {
    let put_back = asides_of(domain).iter().try_for_each(|it| rename_link(it, &once_link(domain)));
    put_back.map_err(|error| Error::failed("have its autostart set", error))
}

/// Keeps the next boot from starting a domain that is shut down for a drain. It may be repeated.
pub fn suspend_autostart(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let [always, once] = suspended_links(domain);
    rename_link(&xml_file(AUTOSTART_DIR, domain), &always)
        .and_then(|()| rename_link(&once_link(domain), &once))
        .map_err(|error| Error::failed("be kept from autostart", error))?;
    // Otherwise libvirtd would say that it is on, and ignore `virsh autostart`.
    set_autostart(connection, domain, false)
}

/// Undoes [`suspend_autostart`].
pub fn resume_autostart(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let [always, once] = suspended_links(domain);
    if always.is_symlink() {
        set_autostart(connection, domain, true)?;
    }
    unless_missing(fs::remove_file(always))
        .and_then(|()| rename_link(&once, &once_link(domain)))
        .map_err(|error| Error::failed("have its autostart set", error))
}

/// Whether [`resume_autostart`] has anything to undo.
pub fn is_autostart_suspended(domain: &Domain) -> bool {
    suspended_links(domain).iter().any(|link| link.is_symlink())
}

fn suspended_links(domain: &Domain) -> [PathBuf; 2] {
    let link = |kind| Path::new(AUTOSTART_DIR).join(format!("{}.{kind}", domain.uuid));
    ["suspended", "once-suspended"].map(link)
}

fn once_link(domain: &Domain) -> PathBuf {
    xml_file(AUTOSTART_DIR, domain).with_added_extension("once")
}

/// Where that link is put aside: by the UUID, since a name may leave no room for more. The second is
/// where release 0.1 put it.
fn asides_of(domain: &Domain) -> [PathBuf; 2] {
    let by_name = xml_file(AUTOSTART_DIR, domain).with_added_extension("once-aside");
    [Path::new(AUTOSTART_DIR).join(format!("{}.once-aside", domain.uuid)), by_name]
}

fn rename_link(from: &Path, to: &Path) -> io::Result<()> {
    unless_missing(fs::rename(from, to).and_then(|()| sync_directory(AUTOSTART_DIR)))
}

/// Does nothing to a domain that has no definition here. It waits for any job on the domain.
pub fn set_autostart(
    connection: &mut Connection,
    domain: &Domain,
    is_on: bool,
) -> Result<(), Error> {
    let mut set = || {
        if !connection.is_persistent(domain)? {
            return Ok(());
        }
        // libvirtd makes its link only on a change, and may not know that the link is gone.
        if !is_on || !xml_file(AUTOSTART_DIR, domain).is_symlink() {
            connection.set_autostart(domain, false)?;
        }
        if is_on { connection.set_autostart(domain, true) } else { Ok(()) }
    };
    set().map_err(|error| Error::failed("have its autostart set", error))?;
    sync()
}

/// Removes the definition of a domain that has left, and says whether none is there now.
///
/// The domain may have come back, or been edited. So the definition stays if the domain is active,
/// or if it is no longer the one of `stamp`. It also stays if libvirt would refuse for ever.
pub fn undefine_inactive(
    connection: &mut Connection,
    domain: &Domain,
    stamp: Option<Stamp>,
) -> Result<bool, Error> {
    lock(domain)?;
    let is_gone = undefine_locked(connection, domain, stamp);
    unlock(domain).and(is_gone)
}

fn undefine_locked(
    connection: &mut Connection,
    domain: &Domain,
    stamp: Option<Stamp>,
) -> Result<bool, Error> {
    let failed = |error| Error::failed("be undefined", error);
    if connection.is_persistent(domain).map_err(failed)? {
        let is_active = connection.is_active(domain).map_err(failed)?;
        // An earlier try has removed only the file.
        let is_half_gone = Stamp::of(domain)? == Stamp::Absent;
        if is_active || !(is_half_gone || is_unchanged(domain, stamp)?) {
            tracing::warn!(vm = domain.name, "keeping a definition that is newer than the move");
            return Ok(false);
        }
        let undefined =
            start_blocker::undefine(connection, (domain, &file_of(domain)), Connection::undefine);
        match undefined.map_err(|error| Error::failed("be undefined", error))? {
            Err(error) if error.is_invalid() => {
                tracing::warn!(vm = domain.name, %error, "keeping a definition that libvirt will not remove");
                return Ok(false);
            }
            outcome => outcome.map_err(failed)?,
        }
    }
    asides_of(domain).iter().for_each(|it| _ = fs::remove_file(it));
    forget_refused(domain);
    sync().map(|()| true)
}

/// Locks the definition, and says whether it is still the one of `stamp` and so may be removed.
pub fn lock_unchanged(domain: &Domain, stamp: Option<Stamp>) -> Result<bool, Error> {
    lock(domain)?;
    Ok(draft_of(domain).is_dir() && is_unchanged(domain, stamp)?)
}

/// Whether the definition is still the one of `stamp`. An earlier release recorded none.
pub fn is_unchanged(domain: &Domain, stamp: Option<Stamp>) -> Result<bool, Error> {
    stamp.map_or(Ok(true), |stamp| Ok(Stamp::of(domain)? == stamp))
}

/// Gives an arrived domain the [checkpoints](Connection::checkpoints) that it had on its source.
/// It fails while another job keeps libvirt from taking them. Those that libvirt refuses are kept in
/// files, since the guest runs here by now, and it says so.
pub(crate) fn give_checkpoints(
    connection: &mut Connection,
    domain: &Domain,
    checkpoints: &[String],
) -> Result<Option<String>, Error> {
    let failed = |why: &dyn ToString| Error::failed("be given its checkpoints", why.to_string());
    let (kept, mut refusal) = (format!("{REFUSED_CHECKPOINT_DIR}/{}", domain.uuid), None);
    for (index, checkpoint) in checkpoints.iter().enumerate() {
        match connection.redefine_checkpoint(domain, checkpoint) {
            Ok(()) => {}
            // A transient domain's checkpoints end with it.
            Err(error) if error.is_no_domain() => break,
            Err(error) if error.is_timeout() || connection.is_closed() => {
                return Err(failed(&error));
            }
            Err(error) => {
                let path = format!("{kept}-{index:04}.xml");
                durable::replace(path.as_ref(), checkpoint.as_bytes(), PRIVATE)
                    .map_err(|it| failed(&it))?;
                refusal.get_or_insert(format!(
                    "the destination has refused a checkpoint ({error}); mend that, and run \
                     `virsh checkpoint-create --redefine` there with each of {kept}-*.xml"
                ));
            }
        }
    }
    let directories = [&format!("{CHECKPOINT_DIR}/{}", domain.name), CHECKPOINT_DIR];
    directories.into_iter().try_for_each(sync_directory).map_err(|it| failed(&it))?;
    Ok(refusal)
}

/// The same, where no report can carry a refusal.
pub fn restore_checkpoints(
    connection: &mut Connection,
    domain: &Domain,
    checkpoints: &[String],
) -> Result<(), Error> {
    let refusal = give_checkpoints(connection, domain, checkpoints)?;
    refusal.iter().for_each(|why| tracing::error!(vm = domain.name, "{why}"));
    Ok(())
}

/// Refuses a destination at which the domain's next start would restore memory from an earlier stay.
pub fn check_no_managed_save(domain: &Domain) -> Result<(), String> {
    let image = start_blocker::managed_save_of(domain);
    match image.is_file() {
        true => Err(format!(
            "this host has an old managed save image of `{}`, which its next start would restore; \
             remove {}, with `virsh managedsave-remove` if the domain is defined",
            domain.name,
            image.display()
        )),
        false => Ok(()),
    }
}

/// Keeps a definition that libvirt has refused, for an operator to mend. Says where.
pub(crate) fn keep_refused(domain: &Domain, xml: &str) -> io::Result<PathBuf> {
    let path = xml_file(REFUSED_DIR, domain);
    crate::with_room(|| durable::replace(&path, xml.as_bytes(), PRIVATE)).map(|()| path)
}

/// Counts the definitions that libvirt has refused, of domains that still have none here.
pub fn count_refused() -> usize {
    let is_defined = |file: &PathBuf| {
        Path::new(DEFINITION_DIR).join(file.file_name().unwrap_or_default()).exists()
    };
    entries(REFUSED_DIR)
        .filter(|file| file.extension() == Some("xml".as_ref()) && !is_defined(file))
        .count()
}

/// Forgets a refused definition, since the domain has been given one.
pub(crate) fn forget_refused(domain: &Domain) {
    _ = fs::remove_file(xml_file(REFUSED_DIR, domain));
}

/// Writes libvirt's own changes to definitions and autostart to the disk.
pub fn sync() -> Result<(), Error> {
    let synced = [AUTOSTART_DIR, DEFINITION_DIR].into_iter().try_for_each(sync_directory);
    synced.map_err(|error| Error::failed("have its definition synced", error))
}

fn sync_directory(path: &str) -> io::Result<()> {
    unless_missing(durable::sync(path))
}

fn xml_file(directory: &str, domain: &Domain) -> PathBuf {
    Path::new(directory).join(format!("{}.xml", domain.name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_replaces_a_draft_and_may_find_another_threads() {
        let directory = tempfile::tempdir().unwrap();
        let draft = directory.path().join("web.xml.new");
        fs::write(&draft, "<domain").unwrap();
        for _ in 0..2 {
            replace_with_directory(&draft).unwrap();
            assert!(draft.is_dir());
        }
    }
}
