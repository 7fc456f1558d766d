//! The UEFI variables and TPM state that a move leaves on the host where the guest does not end up.
//!
//! libvirt gives any file at the variables' path to the next domain of that name, and a TPM's keys unlock
//! the guest's disks. So such a copy is renamed once no domain names it, and removed once the guest is
//! known to have its state elsewhere.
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
use decant_libvirt::{DomainXml, Uuid};
use decant_vmm::disks::is_within;
use decant_vmm::storage::{Stat, Storage};

use super::telling_name;
use super::tpm::is_known_as_shared;
use crate::Libvirt;
use crate::durable::{self, PRIVATE, entries, make_directory, rename, sync_parent, unless_missing};
use crate::inventory::Inventory;
use crate::inventory::users::users;
use crate::ledger::reserve::with_room;
use crate::ledger::{self, StateFile, StateKind as Kind};
use crate::storage::files::own_files::{OwnFiles, old_name};

/// How long before the move a stamp lies, so that no write has that time.
const STAMP_AGE: Duration = Duration::from_secs(60);

/// In the cookie of a destination whose Prepare has made its `<varstore>`. To libvirt it is a comment.
const OWN_STORE: &str = "<!--decant:own-varstore-->";

/// Where libvirt keeps a domain's variables and its TPM, unless the XML names another place.
const STATE_DIRECTORIES: [&str; 3] = [NVRAM_DIRECTORY, VARSTORE_DIRECTORY, TPM_DIRECTORY];

impl StateFile {
    /// Those of the domain's files that are not known to be shared.
    fn all_of(libvirt: &Libvirt, xml: &DomainXml<'_>) -> Vec<Self> {
        let describe = |path: PathBuf| {
            let kind = match Some(&path) {
                named if named == xml.tpm_state().as_ref() => Kind::Tpm,
                named if named == xml.variable_store().as_ref() => Kind::Store,
                _ => Kind::Flash,
            };
            Self {
                aside: old_name(&path),
                path,
                kind,
                stamp: None,
                is_superseded: false,
                is_spare: false,
                is_delivered: false,
            }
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
    pub(crate) fn set_aside(&self, libvirt: &Libvirt, uuid: Uuid) -> io::Result<()> {
        let storage = Storage::spawn()?;
        let Some(stat) = plain_file(&storage, &self.path)? else { return Ok(()) };
        if !self.is_unshared(stat.modified)
            || is_known_as_shared(&storage, &self.path)
            || plain_file(&storage, &self.aside)?.is_some()
            || is_named(libvirt, uuid, (&self.path, &stat))?
        {
            return Ok(());
        }
        move_aside(&self.path, &self.aside)
    }

    /// Whether 0.4.0 has set a TPM's state aside in its own directory, and [`Self::shelter`] is yet to be entered.
    pub(crate) fn is_exposed(&self, uuid: Uuid) -> bool {
        let is_there = |path: &Path| Storage::spawn()?.has_entry(path);
        (self.has_directory() && self.aside.parent() == self.path.parent())
            && [&self.aside, &sheltered(&self.aside, uuid)]
                .iter()
                .any(|it| is_there(it).unwrap_or(false))
    }

    /// Takes such a file out of libvirt's reach, and gives the name that it has from now on. It may be repeated.
    pub(crate) fn shelter(&self, uuid: Uuid) -> io::Result<PathBuf> {
        if !self.is_exposed(uuid) {
            return Ok(self.aside.clone());
        }
        let name = sheltered(&self.aside, uuid);
        match name.try_exists()? {
            true => unless_missing(OwnFiles::of_host().remove(&self.aside))?,
            false => move_aside(&self.aside, &name)?,
        }
        Ok(name)
    }

    fn has_directory(&self) -> bool {
        self.path.extension().is_some_and(|ending| ending == "permall")
    }

    /// Gives the file its name back, for the guest of `uuid`. A start or a migration that has failed since may
    /// have left a blank one there, which is set aside in its turn. Another domain's file is an error.
    pub(crate) fn put_back(&self, libvirt: &Libvirt, uuid: Uuid) -> io::Result<()> {
        let storage = Storage::spawn()?;
        if plain_file(&storage, &self.aside)?.is_none() {
            return Ok(());
        }
        if let Some(stat) = plain_file(&storage, &self.path)? {
            let mut connection = libvirt.connect().map_err(io::Error::other)?;
            let named = users(&mut connection, &self.path, Some(&stat), false)?;
            if let Some(other) = named.iter().find(|user| user.uuid != uuid) {
                let why = format!("`{}` has taken {}", other.name, self.path.display());
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, why));
            }
            move_aside(&self.path, &self.name_aside(&storage))?;
        }
        self.rename_back()
    }

    /// libvirt may have removed a TPM's directory. It gives a new one to swtpm's user as the guest starts.
    fn rename_back(&self) -> io::Result<()> {
        self.path.parent().into_iter().try_for_each(make_directory)?;
        match rename(&self.aside, &self.path) {
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
                move_by_copy(&self.aside, &self.path)
            }
            renamed => renamed,
        }
    }

    /// A new name for the file. A TPM's is beside its directory, or among decant's own files if that is a mount:
    /// libvirt empties the directory whenever a domain of that UUID goes, even one whose start it has refused.
    fn name_aside(&self, storage: &Storage) -> PathBuf {
        let beside = || {
            let levels = if self.path.starts_with(TPM_DIRECTORY) { 2 } else { 1 };
            let directory = self.path.ancestors().nth(levels)?;
            let mount = |path| Some(storage.cached_stat(storage.find(path).ok()?).ok()?.mount);
            let mut name = directory.as_os_str().to_owned();
            name.extend(["-".as_ref(), self.path.file_name()?]);
            (mount(directory.parent()?)? == mount(&self.path)?).then(|| PathBuf::from(name))
        };
        let apart = || OwnFiles::of_host().inside(&telling_name(&self.path));
        old_name(&if self.has_directory() {
            beside().unwrap_or_else(apart)
        } else {
            self.path.clone()
        })
    }

    /// Removes the file if it is set aside. The destination may have written to it since, and then has
    /// no other.
    pub(crate) fn discard(&self, uuid: Uuid) -> io::Result<()> {
        let storage = Storage::spawn()?;
        match plain_file(&storage, &self.aside)? {
            Some(stat) if !self.is_unshared(stat.modified) => {
                return if storage.has_entry(&self.path)? { Ok(()) } else { self.rename_back() };
            }
            Some(_) => OwnFiles::of_host().remove(&self.aside)?,
            None => {}
        }
        if self.kind == Kind::Tpm {
            remove_tpm_directory(&self.path, uuid);
        }
        Ok(())
    }
}

fn sheltered(aside: &Path, uuid: Uuid) -> PathBuf {
    let name = format!("{uuid}-{}", aside.file_name().unwrap_or_default().display());
    OwnFiles::of_host().inside(name.as_ref())
}

fn move_aside(from: &Path, aside: &Path) -> io::Result<()> {
    match OwnFiles::of_host().set_aside_as(from, aside) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            with_room(|| OwnFiles::of_host().make(aside, || move_by_copy(from, aside)))
        }
        renamed => renamed,
    }
}

/// A crash may leave both files. libvirt gives a TPM's state to swtpm's user as the guest starts.
fn move_by_copy(from: &Path, to: &Path) -> io::Result<()> {
    durable::create(to, &fs::read(from)?, PRIVATE)?;
    fs::remove_file(from).and_then(|()| sync_parent(from))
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

/// On a source, before the destination gets any state. The destination syncs its own only if the move
/// `brings_definition`.
pub(crate) fn to_be_left(
    libvirt: &Libvirt,
    xml: &DomainXml<'_>,
    brings_definition: bool,
) -> io::Result<Vec<StateFile>> {
    let mut files = StateFile::all_of(libvirt, xml);
    if files.is_empty() {
        return Ok(files);
    }
    let since = (SystemTime::now() - STAMP_AGE).duration_since(UNIX_EPOCH).unwrap_or_default();
    let storage = Storage::spawn()?;
    files.retain(|file| !is_known_as_shared(&storage, &file.path));
    for file in &mut files {
        file.stamp = (file.kind != Kind::Tpm).then_some(since.as_secs());
        file.is_spare = !brings_definition;
        file.aside = file.name_aside(&storage);
    }
    files.iter().filter(|file| file.kind == Kind::Store).for_each(StateFile::put_stamp);
    Ok(files)
}

/// In the pause, before the commit. QEMU's stream has brought the destination a `<varstore>` by then, so
/// under that only the stamp from the start of the move counts, or [the destination's word](stamp_own_store).
pub(crate) fn stamp(uuid: Uuid, is_streamed: bool) {
    let files = ledger::read(uuid).unwrap_or_default().departure.unwrap_or_default().state;
    let unwritten = files.iter().filter(|file| file.kind == Kind::Flash || !is_streamed);
    unwritten.for_each(StateFile::put_stamp);
}

/// Adds to Prepare's `cookie` that this host had no file at the path of the `<varstore>`, if so. The source
/// has one, so the two are not shared.
pub(crate) fn with_word_on_store(uuid: Uuid, cookie: &str) -> String {
    let made = ledger::read(uuid).unwrap_or_default().arrival.map(|arrival| arrival.state);
    let is_new = |file: &StateFile| file.kind == Kind::Store;
    let word = if made.iter().flatten().any(is_new) { OWN_STORE } else { "" };
    format!("{}{word}\0", cookie.trim_end_matches('\0'))
}

/// After QEMU's stream: stamps a `<varstore>` that the guest may have written meanwhile, if Prepare's
/// `cookie` says that the destination has its own.
pub(crate) fn stamp_own_store(uuid: Uuid, cookie: &str) {
    if cookie.contains(OWN_STORE) {
        let files = ledger::read(uuid).unwrap_or_default().departure.unwrap_or_default().state;
        files.iter().filter(|file| file.kind == Kind::Store).for_each(StateFile::put_stamp);
    }
}

/// On a destination: the files that Prepare will make.
pub(crate) fn yet_to_be_made(libvirt: &Libvirt, xml: &DomainXml<'_>) -> io::Result<Vec<StateFile>> {
    let mut new = Vec::new();
    for file in StateFile::all_of(libvirt, xml) {
        // A path that cannot be looked at is reported by what comes next.
        if Storage::spawn()?.has_entry(&file.path).is_ok_and(|exists| !exists) {
            new.push(file);
        }
    }
    Ok(new)
}

impl Libvirt {
    /// The files in libvirt's own directories with the variables or the TPM of no domain of this host.
    /// Nothing tells whether one is a guest's only copy, so they are left to an operator.
    pub fn ownerless_state(&self) -> io::Result<Vec<PathBuf>> {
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
        let mut paths = Vec::from_iter(own.flat_map(entries));
        paths.retain(|path| !is_owned(path) && !path.to_string_lossy().contains(".decant-"));
        Ok(paths)
    }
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
        let file = StateFile {
            path,
            kind: Kind::Flash,
            aside,
            stamp,
            is_superseded: false,
            is_spare: false,
            is_delivered: false,
        };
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
