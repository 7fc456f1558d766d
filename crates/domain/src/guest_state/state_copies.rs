//! The UEFI variables and TPM state that a move leaves on the host where the guest does not end up.
//!
//! libvirt gives any file at the variables' path to the next domain of that name, and a TPM's keys unlock
//! the guest's disks. So such a copy is renamed once no domain names it, and removed once the guest is
//! known to have its state elsewhere.
//!
//! ```text
//! source       LEFT ── completed, and synced there ──► SPENT ──► removed
//! destination  UNUSED ◄─ never ran ─ USED ◄─ Finish ─ UNUSED ──► removed
//! ```
//!
//! Hosts may share a file of variables without saying so, and then it is the only copy. So the source gives
//! the file an old modification time, the *stamp*, before the destination can write to its own. A file that
//! has lost the stamp is left alone. A TPM needs none, since [its state](super::tpm) is refused if shared.
//!
//! See `journal/bug-ss7-variables-left-behind.md`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use decant_libvirt::files::{NVRAM_DIRECTORY, TPM_DIRECTORY, VARSTORE_DIRECTORY};
use decant_libvirt::{Domain, DomainXml, Uuid, XmlView};
use decant_vmm::disks::is_within;
use decant_vmm::storage::{Stat, Storage};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::tpm::is_known_as_shared;
use crate::destination::fleeting;
use crate::inventory::Inventory;
use crate::inventory::file_conflicts::is_reserved;
use crate::inventory::users::users;
use crate::ledger::records::{all_records, find, read, record, write};
use crate::ledger::reserve::with_room;
use crate::storage::files::own_files::{OwnFiles, old_name, rename, sync_directory};
use crate::{Libvirt, start_blocker};

/// A source's record from the start of a move.
const LEFT: &str = "state-left";
/// The same, once the move is known to have completed.
const SPENT: &str = "state-spent";
/// The copies of a domain that went with no definition, whose destination may not have synced its own.
/// They go when the domain next leaves.
const SPARE: &str = "state-spare";
/// A destination's record of the files that Prepare makes, while no guest can have run on them.
const UNUSED: &str = "state-unused";
/// The same from Finish until the move is concluded.
const USED: &str = "state-used";

/// How long before the move a stamp lies, so that no write has that time.
const STAMP_AGE: Duration = Duration::from_secs(60);

/// Where libvirt keeps a domain's variables and its TPM, unless the XML names another place.
const STATE_DIRECTORIES: [&str; 3] = [NVRAM_DIRECTORY, VARSTORE_DIRECTORY, TPM_DIRECTORY];

static LOCK: Mutex<()> = Mutex::new(());

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    /// The destination writes it after the commit.
    Flash,
    /// A `<varstore>`, which the destination writes as it loads the devices' state.
    Store,
    Tpm,
}

/// One file of a guest's state.
#[derive(Debug, Serialize, Deserialize)]
struct StateFile {
    path: PathBuf,
    kind: Kind,
    /// Its name once it is set aside. The record has that first, so no crash loses the file.
    aside: PathBuf,
    /// In seconds since 1970. `None` if the file is known to be this host's own.
    stamp: Option<u64>,
    /// Whether the destination syncs its own before the move completes.
    is_synced_there: bool,
}

impl StateFile {
    /// Those of the domain's files that are not known to be shared.
    fn all_of(libvirt: &Libvirt, xml: &DomainXml<'_>) -> Vec<Self> {
        let describe = |path: PathBuf| {
            let kind = match Some(&path) {
                named if named == xml.tpm_state().as_ref() => Kind::Tpm,
                named if named == xml.variable_store().as_ref() => Kind::Store,
                _ => Kind::Flash,
            };
            Self { aside: old_name(&path), path, kind, stamp: None, is_synced_there: true }
        };
        let own = files_of(xml).into_iter().filter(|path| !is_within(path, &libvirt.directories));
        own.map(describe).collect()
    }

    /// Whether no other host has written to the file, which was last `modified` at these nanoseconds.
    fn is_unshared(&self, modified: u64) -> bool {
        self.stamp.is_none_or(|stamp| Duration::from_secs(stamp) == Duration::from_nanos(modified))
    }

    fn put_stamp(&self) {
        let Some(stamp) = self.stamp else { return };
        let stamped = File::open(&self.path).and_then(|file| {
            file.set_modified(UNIX_EPOCH + Duration::from_secs(stamp))?;
            file.sync_all()
        });
        if let Err(error) = stamped {
            tracing::warn!(path = ?self.path, %error, "cannot stamp a file, so it will stay here");
        }
    }

    /// Renames the file, unless it is shared or any domain names it.
    fn set_aside(&self, libvirt: &Libvirt, uuid: Uuid) -> io::Result<()> {
        let storage = Storage::spawn()?;
        let Some(stat) = plain_file(&storage, &self.path)? else { return Ok(()) };
        if !self.is_unshared(stat.modified)
            || is_known_as_shared(&storage, &self.path)
            || plain_file(&storage, &self.aside)?.is_some()
            || is_named(libvirt, uuid, (&self.path, &stat))?
        {
            return Ok(());
        }
        OwnFiles::of_host().set_aside_as(&self.path, &self.aside)
    }

    /// Gives the file its name back, unless that is taken, as by an operator who has seen to it.
    fn put_back(&self) -> io::Result<()> {
        let storage = Storage::spawn()?;
        match plain_file(&storage, &self.aside)?.is_some() && !storage.has_entry(&self.path)? {
            true => rename(&self.aside, &self.path),
            false => Ok(()),
        }
    }

    /// Removes the file if it is set aside. The destination may have written to it since, and then has
    /// no other.
    fn discard(&self, uuid: Uuid) -> io::Result<()> {
        match plain_file(&Storage::spawn()?, &self.aside)? {
            Some(stat) if !self.is_unshared(stat.modified) => return self.put_back(),
            Some(_) => OwnFiles::of_host().remove(&self.aside)?,
            None => {}
        }
        if self.kind == Kind::Tpm {
            remove_tpm_directory(&self.path, uuid);
        }
        Ok(())
    }
}

/// `None` for a missing file, a device, a link and a file that is mounted by itself.
fn plain_file(storage: &Storage, path: &Path) -> io::Result<Option<Stat>> {
    let file = match storage.find(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    // Only the second gives the time, and only the first asks the file's server.
    let stat = storage.stat(file).and_then(|_| storage.cached_stat(file))?;
    let directory = storage.cached_stat(storage.find(path.parent().unwrap_or(path))?)?;
    Ok((fs::symlink_metadata(path)?.is_file() && directory.mount == stat.mount).then_some(stat))
}

/// No XML has the path of a TPM in libvirt's own directory, which only the domain of that UUID can get.
fn is_named(libvirt: &Libvirt, uuid: Uuid, (path, stat): (&Path, &Stat)) -> io::Result<bool> {
    let mut connection = libvirt.connect().map_err(io::Error::other)?;
    let domains = connection.all_domains().map_err(io::Error::other)?;
    Ok(domains.iter().any(|domain| domain.uuid == uuid)
        || !users(&mut connection, path, Some(stat), false)?.is_empty())
}

/// Removes libvirt's `swtpm/UUID/tpm2` once the `state` has gone from it, with swtpm's passing files.
fn remove_tpm_directory(state: &Path, uuid: Uuid) {
    let own = state.ancestors().nth(2).filter(|own| own.ends_with(uuid.to_string()));
    let Some((directory, own)) = state.parent().zip(own).filter(|_| !state.exists()) else {
        return;
    };
    let passing = ["volatilestate", "savestate"].map(|ending| state.with_extension(ending));
    let others = [".lock", "TMP2-00.permall", "TMP-00.permall"].map(|name| directory.join(name));
    for file in passing.into_iter().chain(others) {
        _ = fs::remove_file(file);
    }
    _ = fs::remove_dir(directory).and_then(|()| fs::remove_dir(own));
}

fn files_in(uuid: Uuid, state: &str) -> io::Result<Vec<StateFile>> {
    find(uuid, state).map_or(Ok(Vec::new()), |record| read(&record))
}

fn change_record(uuid: Uuid, from: &str, to: &str) -> io::Result<()> {
    let Some(old) = find(uuid, from) else { return Ok(()) };
    with_room(|| fs::rename(&old, record(uuid, to))).and_then(|()| sync_directory(&old))
}

fn remove_record(uuid: Uuid, state: &str) -> io::Result<()> {
    let Some(record) = find(uuid, state) else { return Ok(()) };
    fs::remove_file(&record).and_then(|()| sync_directory(&record))
}

/// On a source, before the destination gets any state: records the domain's files. The destination syncs
/// its own if the move `brings_definition`.
pub(crate) fn note_departure(
    libvirt: &Libvirt,
    domain: &Domain,
    brings_definition: bool,
) -> io::Result<()> {
    let xml = libvirt.connect().and_then(|mut connection| connection.xml(domain, XmlView::Live));
    let xml = xml.map_err(io::Error::other)?;
    let mut files = StateFile::all_of(libvirt, &DomainXml::parse(&xml).map_err(io::Error::other)?);
    if files.is_empty() {
        return remove_record(domain.uuid, LEFT);
    }
    let since = (SystemTime::now() - STAMP_AGE).duration_since(UNIX_EPOCH).unwrap_or_default();
    let storage = Storage::spawn()?;
    files.retain(|file| !is_known_as_shared(&storage, &file.path));
    for file in &mut files {
        file.stamp = (file.kind != Kind::Tpm).then_some(since.as_secs());
        file.is_synced_there = brings_definition;
    }
    files.iter().filter(|file| file.kind == Kind::Store).for_each(StateFile::put_stamp);
    with_room(|| write(&record(domain.uuid, LEFT), &files))
}

/// In the pause, before the commit. QEMU's stream has brought the destination a `<varstore>` by then, so
/// under that only the stamp from the start of the move counts.
pub(crate) fn stamp(domain: &Domain, is_streamed: bool) {
    let files = files_in(domain.uuid, LEFT).unwrap_or_default();
    let unwritten = files.iter().filter(|file| file.kind == Kind::Flash || !is_streamed);
    unwritten.for_each(StateFile::put_stamp);
}

/// Call it once the QEMU of a domain that was handed over has ended, and its definition is set aside.
pub(crate) fn set_aside(libvirt: &Libvirt, uuid: Uuid) -> io::Result<()> {
    let _lock = LOCK.lock();
    files_in(uuid, LEFT)?.iter().try_for_each(|file| file.set_aside(libvirt, uuid))
}

/// The guest never ran elsewhere. Call it before the definition is put back.
pub(crate) fn put_back(uuid: Uuid) -> io::Result<()> {
    let _lock = LOCK.lock();
    files_in(uuid, LEFT)?.iter().try_for_each(StateFile::put_back)
}

/// The move has completed, and its destination has taken the definition.
pub(crate) fn note_completion(uuid: Uuid) -> io::Result<()> {
    let _lock = LOCK.lock();
    change_record(uuid, LEFT, SPENT)
}

/// On a destination, before Prepare: clears away what the domain's earlier moves have left, and records the
/// files that Prepare will make. Any other file may be shared, or somebody else's.
pub(crate) fn note_arrival(libvirt: &Libvirt, uuid: Uuid, xml: &DomainXml<'_>) -> io::Result<()> {
    let _lock = LOCK.lock();
    settle(libvirt, uuid)?;
    // No verdict on an earlier move may touch the files of this stay, nor its verdict those of that move.
    [LEFT, USED].into_iter().try_for_each(|state| remove_record(uuid, state))?;
    let mut new = Vec::new();
    for file in StateFile::all_of(libvirt, xml) {
        // A path that cannot be looked at is reported by what comes next.
        if Storage::spawn()?.has_entry(&file.path).is_ok_and(|exists| !exists) {
            new.push(file);
        }
    }
    if new.is_empty() { Ok(()) } else { with_room(|| write(&record(uuid, UNUSED), &new)) }
}

/// Call it before Finish, from when on the files may have the guest's newest state.
pub(crate) fn note_finish(uuid: Uuid) -> io::Result<()> {
    change_record(uuid, UNUSED, USED)
}

/// An arrival has ended, or has its verdict. Its files stay only if the guest `may_have_run` here.
pub(crate) fn conclude_arrival(uuid: Uuid, may_have_run: bool) -> io::Result<()> {
    match may_have_run {
        true if start_blocker::has_note(uuid) => Ok(()),
        true => [UNUSED, USED].into_iter().try_for_each(|state| remove_record(uuid, state)),
        false => change_record(uuid, USED, UNUSED),
    }
}

/// Whether a move to this host has made files of the guest's state, and has yet to see to them.
pub(crate) fn has_arrived(uuid: Uuid) -> bool {
    find(uuid, UNUSED).is_some() || may_be_newest(uuid)
}

/// Whether the guest may have run on those files. Only its source can then tell if they are stale.
pub(crate) fn may_be_newest(uuid: Uuid) -> bool {
    find(uuid, USED).is_some()
}

/// What is set aside for guests that are not known to have their state elsewhere.
pub(crate) fn in_doubt() -> impl Iterator<Item = PathBuf> {
    let files = all_records(LEFT).flat_map(|(_, record)| read::<StateFile>(&record)).flatten();
    files.map(|file| file.aside)
}

impl Libvirt {
    /// The files in libvirt's own directories with the variables or the TPM of no domain of this host.
    /// Nothing tells whether one is a guest's only copy, so they are left to an operator.
    pub fn ownerless_state(&self) -> io::Result<Vec<PathBuf>> {
        let list = |directory| fs::read_dir(directory).into_iter().flatten().flatten();
        let mut connection = self.connect().map_err(io::Error::other)?;
        let owners = Inventory::of_host(&mut connection, |_| true).map_err(io::Error::other)?;
        let is_owned = |path: &Path| {
            let mut named = owners.iter().flat_map(|owner| &owner.overwritten);
            named.any(|file| file.starts_with(path))
                || owners.iter().any(|owner| path.ends_with(owner.domain.uuid.to_string()))
        };
        let storage = Storage::spawn()?;
        let own = STATE_DIRECTORIES.into_iter().filter(|directory| {
            let directory = Path::new(directory);
            !is_within(directory, &self.directories) && !is_known_as_shared(&storage, directory)
        });
        let mut paths = Vec::from_iter(own.flat_map(list).map(|entry| entry.path()));
        paths.retain(|path| !is_owned(path) && !path.to_string_lossy().contains(".decant-"));
        Ok(paths)
    }
}

/// Removes the copies that no move and no guest needs. With none, it asks nothing of libvirt.
/// A domain that `is_leaving` may yet lose the definition that names its files.
pub(crate) fn settle_all(libvirt: &Libvirt, is_leaving: impl Fn(Uuid) -> bool) -> io::Result<()> {
    let (_lock, mut outcome) = (LOCK.lock(), Ok(()));
    for (uuid, _) in [SPENT, UNUSED, USED].into_iter().flat_map(all_records) {
        let is_arriving = fleeting::is_claimed(&Domain { name: String::new(), uuid });
        if !is_reserved(uuid) && !is_arriving && !is_leaving(uuid) {
            outcome = outcome.and(settle(libvirt, uuid));
        }
    }
    outcome
}

fn settle(libvirt: &Libvirt, uuid: Uuid) -> io::Result<()> {
    if [SPENT, UNUSED, USED].iter().all(|state| find(uuid, state).is_none()) {
        return Ok(());
    }
    let mut connection = libvirt.connect().map_err(io::Error::other)?;
    let domains = connection.all_domains().map_err(io::Error::other)?;
    // libvirt may still be ending the move's QEMU, or has a definition that decant is about to take back.
    if let Some(domain) = domains.iter().find(|domain| domain.uuid == uuid)
        && is_passing(&mut connection, domain).map_err(io::Error::other)?
    {
        return Ok(());
    }
    // After a power cut these may be the guest's newest, and libvirt would make blank ones in their place.
    // Only a verdict that is still to come may remove them.
    if !start_blocker::has_note(uuid) {
        remove_record(uuid, USED)?;
    }
    for state in [SPENT, UNUSED] {
        let files = files_in(uuid, state)?;
        files.iter().try_for_each(|file| file.set_aside(libvirt, uuid))?;
        if state == SPENT && !files.is_empty() {
            files_in(uuid, SPARE)?.iter().try_for_each(|file| file.discard(uuid))?;
            remove_record(uuid, SPARE)?;
        }
        if files.iter().any(|file| !file.is_synced_there) {
            change_record(uuid, state, SPARE)?;
            continue;
        }
        files.iter().try_for_each(|file| file.discard(uuid))?;
        remove_record(uuid, state)?;
    }
    Ok(())
}

fn is_passing(
    connection: &mut decant_libvirt::Connection,
    domain: &Domain,
) -> Result<bool, decant_libvirt::Error> {
    let is_placeholder = |xml: String| crate::workarounds::tpm_placeholder::is_placeholder(&xml);
    Ok(connection.state(domain)? != decant_libvirt::State::Running
        && (fleeting::is_expected(domain)
            || start_blocker::has_note(domain.uuid)
            || connection.definition(domain)?.is_none_or(is_placeholder)))
}

/// The files with a domain's UEFI variables and its TPM's state.
pub(crate) fn files_of(xml: &DomainXml<'_>) -> Vec<PathBuf> {
    let flash = xml.writable_flash().into_iter().filter_map(|it| it.path);
    flash.chain(xml.variable_store()).chain(xml.tpm_state()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_write_takes_the_stamp_off() {
        let home = tempfile::tempdir().unwrap();
        let (path, stamp) = (home.path().join("web_VARS.fd"), Some(1_700_000_000));
        let aside = old_name(&path);
        let file = StateFile { path, kind: Kind::Flash, aside, stamp, is_synced_there: true };
        let is_unshared = || {
            let since =
                file.path.metadata().unwrap().modified().unwrap().duration_since(UNIX_EPOCH);
            file.is_unshared(since.unwrap().as_nanos() as u64)
        };
        fs::write(&file.path, "keys").unwrap();
        assert!(!is_unshared());
        file.put_stamp();
        assert!(is_unshared());
        fs::write(&file.path, "keys").unwrap();
        assert!(!is_unshared());
    }
}
