//! The files that a domain's copied disks leave on its source, or on a destination that loses power.
//!
//! From the handover on, the guest may write to other files than the source's. So once its QEMU there has
//! ended, those get names of decant's own: it cannot start on them, and it can come back to new ones. If
//! one cannot be renamed, the definition is set aside instead. Until then a [blocker](crate::start_blocker)
//! bars its start. All is put back if the guest turns out never to have run elsewhere. The record outlasts
//! a reboot.
//!
//! A destination that loses power as the guest arrives has a whole copy that no domain names. That may
//! hold the guest's newest writes, so it keeps its name until the same domain needs the place again.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::{Domain, Uuid};
use decant_vmm::disks::{find_image, place_id};
use decant_vmm::storage::{Stat, Storage};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::aside_definition;
use super::unwritten_variables;
use crate::destination::fleeting::is_claimed;
use crate::guest_state::state_copies;
use crate::inventory::users::users;
use crate::ledger::records::{all_records, find, read, record, write};
use crate::ledger::reserve::{self, with_room};
use crate::storage::copies::space::Booking;
use crate::storage::files::own_files::{OwnFiles, rename, sync_directory};
use crate::storage::images::bitmap_storage::spares;
use crate::storage::network::snapshots;
use crate::{Libvirt, find_qemu, start_blocker};

/// A source has `UUID.leaving` from the start of a move, `UUID.gone` from its handover until the files are
/// set aside, and then `UUID.aside`. `UUID.missing` has those that it has yet to find. `UUID.aside`
/// becomes `UUID.owed` if the files are to be put back, and one cannot be found yet. A destination has
/// `UUID.arriving` until its move is concluded.
const LEAVING: &str = "leaving";
const GONE: &str = "gone";
const ASIDE: &str = "aside";
const MISSING: &str = "missing";
const OWED: &str = "owed";
const ARRIVING: &str = "arriving";

/// Has a file for each domain whose old files are left to the proxy's caller: see [`note_completion`].
const COMPLETED: &str = "/run/libvirt/decant-departures";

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
    /// Whether the proxy's caller sees to it after a move that has completed.
    #[serde(default)]
    pub is_callers: bool,
    /// The identity of the QEMU that leaves it.
    #[serde(default)]
    pub qemu: Option<String>,
    /// Whether it has UEFI variables or a TPM's state. libvirt would make such a file anew, and start the
    /// guest with a blank one. So the definition is set aside, and [`state_copies`] sees to the file.
    #[serde(default)]
    pub is_state: bool,
}

/// What has been set aside.
#[derive(Serialize, Deserialize)]
struct Aside {
    /// Where the file was. `None` for the domain's definition.
    path: Option<PathBuf>,
    name: PathBuf,
    /// Of a definition, parents first.
    #[serde(default)]
    checkpoints: Vec<PathBuf>,
}

impl Aside {
    fn file(original: Original, name: PathBuf) -> Self {
        Self { path: Some(original.path), name, checkpoints: Vec::new() }
    }
}

/// What has become of an [`Original`].
enum Fate {
    /// Its path means another file.
    Absent,
    Renamed(PathBuf),
    /// Its file system may not be mounted yet.
    Missing,
    /// It cannot be renamed, or another domain needs it. It says whether the domain that has left may name it.
    Stays(bool),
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
pub(crate) fn note_departure(domain: &Domain, originals: &[Original]) -> io::Result<()> {
    let _tidying = TIDYING.lock();
    for state in [LEAVING, GONE, ASIDE, MISSING, OWED] {
        _ = fs::remove_file(record(domain.uuid, state));
    }
    _ = fs::remove_file(completion(domain.uuid));
    if originals.is_empty() {
        return Ok(());
    }
    with_room(|| write(&record(domain.uuid, LEAVING), originals))
}

/// Records whether the guest may run elsewhere. Call it before it may, and before it runs here again.
pub(crate) fn note_handover(domain: &Domain, may_run_elsewhere: bool) -> io::Result<()> {
    let (from, to) = if may_run_elsewhere { (LEAVING, GONE) } else { (GONE, LEAVING) };
    if !may_run_elsewhere {
        start_blocker::lower(domain);
    }
    if let Some(path) = find(domain.uuid, from) {
        with_room(|| fs::rename(&path, path.with_extension(to)))?;
        sync_directory(&path)?;
    }
    if may_run_elsewhere { start_blocker::raise_synced(domain) } else { Ok(()) }
}

/// The move has completed. Call it before the source's QEMU is ended.
///
/// Files that the proxy's caller sees to are then left to it, unless the host loses power first. In that
/// case the definition may still be there, and the caller has heard of no success.
pub(crate) fn note_completion(domain: &Domain) {
    if let Some(path) = find(domain.uuid, GONE)
        && read::<Original>(&path).is_ok_and(|all| all.iter().any(|it| it.is_callers))
    {
        _ = write(&completion(domain.uuid), &[(); 0]);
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

/// What has been set aside for guests that are not known to have arrived elsewhere.
pub fn files_in_doubt() -> Vec<PathBuf> {
    let asides =
        all_records(ASIDE).chain(all_records(OWED)).flat_map(|it| read::<Aside>(&it.1)).flatten();
    asides
        .flat_map(|it| it.checkpoints.into_iter().chain([it.name]))
        .chain(state_copies::in_doubt())
        .collect()
}

impl Libvirt {
    /// Call it once a domain has left for good with its definition, and has no QEMU here. A definition that
    /// was edited meanwhile is set aside too, if it names those files. It may be repeated.
    /// What cannot be done now is left to [`Self::tidy_disks`].
    pub fn set_aside_disks(&self, domain: &Domain) {
        match note_handover(domain, true).and_then(|()| state_copies::note_completion(domain.uuid))
        {
            Err(error) => tracing::warn!(vm = domain.name, %error, "cannot set its disks aside"),
            Ok(()) => self.tidy_disks(),
        }
        _ = fs::remove_file(record(domain.uuid, ASIDE));
    }

    /// Call it once a domain whose QEMU ended in a move is known not to have run elsewhere.
    /// A file that cannot be found now is left to [`Self::tidy_disks`].
    pub fn put_back_disks(&self, domain: &Domain) -> io::Result<()> {
        let _tidying = TIDYING.lock();
        state_copies::put_back(domain.uuid)?;
        note_handover(domain, false)?;
        let mut libvirt = self.connect().map_err(io::Error::other)?;
        start_blocker::clear_flag(&mut libvirt, domain);
        _ = fs::remove_file(record(domain.uuid, MISSING));
        let Some(record) = find(domain.uuid, ASIDE) else { return Ok(()) };
        let asides = read::<Aside>(&record)?;
        let has_all = put_back_files(&asides)?;
        // An operator may have seen to it.
        for it in asides.iter().filter(|it| it.path.is_none() && it.name.exists()) {
            aside_definition::put_back(&mut libvirt, domain, (&it.name, &it.checkpoints))?;
        }
        if has_all {
            return fs::remove_file(record);
        }
        with_room(|| fs::rename(&record, record.with_extension(OWED)))?;
        sync_directory(&record)
    }

    /// Removes the partial copies that no move is writing, sets aside what domains have left, and puts
    /// back what they are owed.
    /// With nothing to do it asks nothing of libvirt.
    pub fn tidy_disks(&self) {
        let _tidying = TIDYING.lock();
        let own = OwnFiles::of_host();
        let tidied = (own.remove_partial_copies(Booking::is_written))
            .and(self.finish_departures(&own))
            .and(self.find_missing(&own))
            .and(put_back_owed())
            .and(spares::use_up_stored(self, |uuid| {
                [GONE, ASIDE].iter().any(|state| find(uuid, state).is_some())
            }))
            .and(snapshots::sweep(self))
            .and(state_copies::settle_all(self, |uuid| find(uuid, GONE).is_some()))
            .and(unwritten_variables::settle_all(self))
            .and(start_blocker::lower_all(self, |it| {
                is_claimed(it)
                    || find(it.uuid, GONE).is_some()
                    || unwritten_variables::is_noted(it.uuid)
            }))
            .and(self.convert_old_claims(&own));
        if let Err(error) = tidied {
            tracing::warn!(%error, "cannot clear up after copies of disks; trying again");
        }
        _ = reserve::refill();
    }

    /// Call it before a domain comes back. What it has left here would otherwise be set aside once its
    /// new QEMU has ended, and its definition with that.
    pub(crate) fn finish_last_departure(&self, domain: &Domain) -> io::Result<()> {
        let _tidying = TIDYING.lock();
        let Some(record) = find(domain.uuid, GONE) else { return Ok(()) };
        self.finish_departure(&OwnFiles::of_host(), domain.uuid, &record)?;
        match record.exists() {
            true => Err(io::Error::other("the copy that last left this host has yet to end")),
            false => Ok(()),
        }
    }

    fn finish_departures(&self, own: &OwnFiles) -> io::Result<()> {
        let mut outcome = Ok(());
        for (uuid, record) in all_records(GONE) {
            outcome = outcome.and(self.finish_departure(own, uuid, &record));
        }
        outcome
    }

    fn finish_departure(&self, own: &OwnFiles, uuid: Uuid, record: &Path) -> io::Result<()> {
        let mut libvirt = self.connect().map_err(io::Error::other)?;
        let active = libvirt.active_domains().map_err(io::Error::other)?;
        if let Some(domain) = active.iter().find(|domain| domain.uuid == uuid) {
            // Another QEMU proves nothing, since the guest may run elsewhere too. But an operator who
            // has removed the blocker in order to start one has chosen these files, as the hook offers.
            if start_blocker::managed_save_of(domain).try_exists().is_ok_and(|is_up| !is_up) {
                let then = read::<Original>(record)?.into_iter().find_map(|original| original.qemu);
                let now = find_qemu(domain)?.and_then(|qemu| qemu.identity().ok());
                if then.zip(now).is_some_and(|(then, now)| then != now) {
                    tracing::error!(
                        vm = domain.name,
                        "it was started on disks that it may have left"
                    );
                    with_room(|| fs::rename(record, record.with_extension(LEAVING)))?;
                    sync_directory(record)?;
                }
            }
            return Ok(());
        }
        if completion(uuid).exists() {
            crate::definition::sync().map_err(io::Error::other)?;
            state_copies::set_aside(self, uuid)?;
            return fs::remove_file(record).and_then(|()| fs::remove_file(completion(uuid)));
        }
        let note = record.with_extension(ASIDE);
        let mut asides = read::<Aside>(&note).unwrap_or_default();
        let mut originals = read::<Original>(record)?;
        originals.retain(|it| asides.iter().all(|done| done.path.as_ref() != Some(&it.path)));
        let (mut missing, mut is_startable) = (Vec::new(), false);
        for original in originals {
            match set_aside(own, self, &original, (Some(uuid), None))? {
                Fate::Absent => {}
                Fate::Renamed(name) => asides.push(Aside::file(original, name)),
                Fate::Missing => missing.push(original),
                Fate::Stays(is_named) => is_startable |= is_named,
            }
            // Without it, only an operator can put them back.
            _ = with_room(|| write(&note, &asides));
        }
        // libvirt cannot tell which volume a missing path is, so the definition goes whatever it names.
        if is_startable || !missing.is_empty() {
            let defined = libvirt.inactive_domains().map_err(io::Error::other)?;
            if let Some(domain) = defined.iter().find(|it| it.uuid == uuid)
                && let Some((name, checkpoints)) = aside_definition::save(&mut libvirt, domain)?
            {
                asides.push(Aside { path: None, name: name.clone(), checkpoints });
                _ = with_room(|| write(&note, &asides));
                aside_definition::remove(&mut libvirt, domain, &name)?;
            }
        }
        state_copies::set_aside(self, uuid)?;
        if !missing.is_empty() {
            _ = with_room(|| write(&record.with_extension(MISSING), &missing));
        }
        fs::remove_file(record)
    }

    /// Sets aside the files that have turned up since their domains left. One that any domain names by
    /// now stays.
    fn find_missing(&self, own: &OwnFiles) -> io::Result<()> {
        for (uuid, record) in all_records(MISSING) {
            let (originals, mut missing) = (read::<Original>(&record)?, Vec::new());
            let count = originals.len();
            for original in originals {
                match set_aside(own, self, &original, (None, None))? {
                    Fate::Renamed(name) => {
                        let Some(note) = find(uuid, ASIDE) else { continue };
                        let mut asides = read::<Aside>(&note)?;
                        asides.push(Aside::file(original, name));
                        _ = with_room(|| write(&note, &asides));
                    }
                    Fate::Missing => missing.push(original),
                    _ => {}
                }
            }
            if missing.is_empty() {
                fs::remove_file(record)?;
            } else if missing.len() < count {
                with_room(|| write(&record, &missing))?;
            }
        }
        Ok(())
    }

    /// A claimed file that was written after its domain had gone is someone else's, and stays.
    fn convert_old_claims(&self, own: &OwnFiles) -> io::Result<()> {
        if !fs::exists(OLD_CLAIMS)? {
            return Ok(());
        }
        let claims = read::<OldClaim>(OLD_CLAIMS.as_ref())?;
        for OldClaim { original, sealed } in claims.iter().filter(|it| it.sealed.is_some()) {
            set_aside(own, self, original, (None, *sealed))?;
        }
        fs::remove_file(OLD_CLAIMS)
    }
}

/// Gives the files their old names, unless those are taken, as by an operator who has seen to them.
/// `false` if one is under neither name: its file system may not be mounted yet.
fn put_back_files(asides: &[Aside]) -> io::Result<bool> {
    let mut has_all = true;
    for Aside { path, name, .. } in asides {
        let Some(path) = path else { continue };
        let storage = Storage::spawn()?;
        match [name, path].map(|it| find_image(&storage, it).is_ok()) {
            [_, true] => {}
            [true, false] => rename(name, path)?,
            [false, false] => has_all = false,
        }
    }
    Ok(has_all)
}

/// Puts back the files that have turned up since [`Libvirt::put_back_disks`] looked for them.
fn put_back_owed() -> io::Result<()> {
    for (_, record) in all_records(OWED) {
        if put_back_files(&read(&record)?)? {
            fs::remove_file(record)?;
        }
    }
    Ok(())
}

/// Leaves alone another file at that path, or one that was not last written at `modified`.
/// No domain but the one that `has_left` may name it.
fn set_aside(
    own: &OwnFiles,
    libvirt: &Libvirt,
    Original { path, place, is_state, .. }: &Original,
    (has_left, modified): (Option<Uuid>, Option<u64>),
) -> io::Result<Fate> {
    if *is_state {
        return Ok(Fate::Stays(true));
    }
    let storage = Storage::spawn()?;
    let (file, stat) = match find_image(&storage, path) {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
        Err(_) => return Ok(Fate::Missing),
        Ok(found) => found,
    };
    let now = storage.cached_stat(file)?.modified;
    // A link or a mount at the path would outlast the file, and keep a new one from being made.
    let is_plain = fs::symlink_metadata(path)?.is_file()
        && storage.cached_stat(storage.find(path.parent().unwrap_or(path))?)?.mount == stat.mount;
    if place_id(&stat)? != *place || modified.is_some_and(|then| then != now) {
        return Ok(Fate::Absent);
    }
    let users = users(&mut libvirt.connect().map_err(io::Error::other)?, path, Some(&stat), false)?;
    if !is_plain
        || Booking::is_written(&storage.real_path(file)?)
        || users.iter().any(|it| Some(it.uuid) != has_left)
    {
        return Ok(Fate::Stays(users.iter().any(|it| Some(it.uuid) == has_left)));
    }
    let name = own.set_aside(path)?;
    tracing::info!(path = ?name, "set aside the old copy of a disk; remove it once nobody needs it");
    Ok(Fate::Renamed(name))
}

fn completion(uuid: Uuid) -> PathBuf {
    Path::new(COMPLETED).join(uuid.to_string())
}
