//! Takes over the files that releases up to 0.3.0 kept in the ledger's place.
//!
//! They are read as the agent starts, and removed only once the ledgers are synced. In between a marker
//! says so, or a crash would leave half of a move's files to pass for all. After a rollback those
//! releases write them again, and theirs are then the newer.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use decant_api::MigrationId;
use decant_libvirt::{Domain, Uuid};
use parking_lot::Mutex;
use rustix::fs::getxattr;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::outcomes::{self, Kind, Outcome};
use super::reserve::with_room;
use super::{
    Asked, DIRECTORY, Durability, Fingerprint, Leaving, Ledger, LeftDisk, Place, Placeholder, Stage,
};
use crate::definition::{Stamp, file_of};
use crate::durable::{self, entries, unless_missing};
use crate::find_qemu;

const LEAVING: &str = "var/lib/libvirt/decant-leaving";
const DEPARTURES: &str = "var/lib/libvirt/decant/departures";
const UNFINISHED: &str = "var/lib/libvirt/decant/unfinished";
const ENDING: &str = "var/lib/libvirt/decant/ending";
const UNUSED: &str = "var/lib/libvirt/decant-unused-arrivals";
const COMPLETED: &str = "run/libvirt/decant-departures";

/// `decant-leaving/UUID.json`.
#[derive(Deserialize)]
struct Leftover {
    id: MigrationId,
    name: String,
    stamp: Stamp,
    autostart: bool,
    asked: Option<OldAsked>,
    /// Release 0.1 wrote it as the destination. The stamp is `Absent` until the move is over there.
    #[serde(default)]
    is_arrival: bool,
}

#[derive(Deserialize)]
struct OldAsked {
    #[serde(flatten)]
    whom: Asked,
    keeps_definition: bool,
}

/// In `UUID.leaving`, `UUID.gone` and `UUID.missing`.
#[derive(Deserialize)]
struct Original {
    #[serde(flatten)]
    at: Place,
    #[serde(default)]
    is_callers: bool,
    qemu: Option<String>,
    #[serde(default)]
    is_state: bool,
}

/// In `UUID.aside` and `UUID.owed`.
#[derive(Deserialize)]
struct Aside {
    /// `None` for the definition.
    path: Option<PathBuf>,
    name: PathBuf,
    #[serde(default)]
    checkpoints: Vec<PathBuf>,
}

/// In `UUID.unwritten`.
#[derive(Deserialize)]
struct Unwritten {
    variables: Vec<(PathBuf, Fingerprint)>,
}

/// `ending/UUID.json`.
#[derive(Deserialize)]
struct Ending {
    name: String,
    #[serde(flatten)]
    placeholder: Placeholder,
}

/// Whether the old files have yet to be taken over, so that the ledgers lack what those say.
static IS_PENDING: AtomicBool = AtomicBool::new(false);

/// Call it as the agent starts, once no guard of an earlier agent's runs, and before any move is recovered.
///
/// A guest in postcopy needs its agent whatever the disk does. So a failure only bars the use of any
/// ledger, until a later scan succeeds.
pub fn take_over() {
    // An earlier agent may have died between a write and its sync.
    entries(DIRECTORY).chain([DIRECTORY.into()]).for_each(|path| _ = durable::sync(path));
    let outcome = take_over_within(Path::new("/"), Path::new(DIRECTORY));
    IS_PENDING.store(outcome.is_err(), Relaxed);
    if let Err(error) = outcome {
        tracing::warn!(%error, "cannot take over an earlier release's records; trying again");
    }
}

/// Says whether the ledgers can be used.
pub(crate) fn retry() -> bool {
    static RETRYING: Mutex<()> = Mutex::new(());
    let _retrying = RETRYING.lock();
    IS_PENDING.load(Relaxed).then(take_over);
    check_done().is_ok()
}

pub(super) fn check_done() -> io::Result<()> {
    match IS_PENDING.load(Relaxed) {
        true => Err(io::Error::other("the agent cannot write to /var/lib/libvirt; see its log")),
        false => Ok(()),
    }
}

fn take_over_within(root: &Path, ledgers: &Path) -> io::Result<()> {
    let marker = ledgers.join("taken-over");
    let old = [LEAVING, DEPARTURES, UNFINISHED, ENDING, COMPLETED].map(|old| root.join(old));
    let uuid_in = |path: PathBuf| path.file_stem()?.to_str()?.parse::<Uuid>().ok();
    let uuids = BTreeSet::from_iter(old.iter().flat_map(entries).filter_map(uuid_in));
    let unused = read_old::<Vec<(MigrationId, String)>>(&root.join(UNUSED))?;
    if (!uuids.is_empty() || unused.is_some()) && !marker.try_exists()? {
        outcomes::update(&ledgers.join(outcomes::FILE), |all| {
            // That list has the latest first.
            for (id, source) in unused.iter().flatten().rev().cloned() {
                outcomes::add(
                    all,
                    Outcome { id, peer: Some(source), kind: Kind::NeverRan, vm: None },
                );
            }
        })?;
        uuids.iter().try_for_each(|&uuid| convert(root, ledgers, uuid))?;
        with_room(|| durable::replace(&marker, b"", durable::PUBLIC))?;
    }
    for directory in &old {
        unless_missing(
            fs::remove_dir_all(directory).and_then(|()| durable::sync_parent(directory)),
        )?;
    }
    for file in [root.join(UNUSED), marker] {
        if file.try_exists()? {
            fs::remove_file(&file).and_then(|()| durable::sync_parent(&file))?;
        }
    }
    Ok(())
}

fn convert(root: &Path, ledgers: &Path, uuid: Uuid) -> io::Result<()> {
    let old = |directory: &str, ending: &str| root.join(directory).join(format!("{uuid}{ending}"));
    let leftover = read_old::<Leftover>(&old(LEAVING, ".json"))?;
    let ending = read_old::<Ending>(&old(ENDING, ".json"))?;
    let name = leftover.as_ref().map(|old| &old.name).or(ending.as_ref().map(|old| &old.name));
    let domain = Domain { name: name.cloned().unwrap_or_default(), uuid };
    let mut departure = departure_of(&domain, leftover, |ending| old(DEPARTURES, ending))?;
    if let Some(leaving) = departure.as_mut().filter(|_| old(COMPLETED, "").exists()) {
        leaving.completed_in = Some(super::boot()?);
    }
    let copies = read_old::<Vec<Place>>(&old(DEPARTURES, ".arriving"))?;
    let unwritten = read_old::<[Unwritten; 1]>(&old(DEPARTURES, ".unwritten"))?;
    super::update(
        &ledgers.join(uuid.to_string()),
        Durability::Synced,
        &domain.name,
        |new: &mut Ledger| {
            new.departure = departure.or(new.departure.take());
            new.ending = ending.map(|old| old.placeholder).or(new.ending.take());
            copies.into_iter().for_each(|copies| new.copies = copies);
            unwritten.into_iter().for_each(|[old]| new.unwritten = old.variables);
        },
    )?;

    // Its target is the move, the agent that could have called Finish, and the source.
    let target = fs::read_link(old(UNFINISHED, "")).unwrap_or_default();
    if let [id, _, source] = Vec::from_iter(target.to_string_lossy().splitn(3, ' '))[..]
        && let Ok(id) = id.to_owned().try_into()
    {
        let outcome =
            Outcome { id, peer: Some(source.into()), kind: Kind::NeverRanOnFiles, vm: None };
        outcomes::update(&ledgers.join(outcomes::FILE), |all| outcomes::add(all, outcome.clone()))?;
    }
    Ok(())
}

fn departure_of(
    domain: &Domain,
    leftover: Option<Leftover>,
    path_of: impl Fn(&str) -> PathBuf,
) -> io::Result<Option<Leaving>> {
    let originals = |ending| read_old::<Vec<Original>>(&path_of(ending));
    let asides = |ending| read_old::<Vec<Aside>>(&path_of(ending));
    let (here, gone, missing) =
        (originals(".leaving")?, originals(".gone")?, originals(".missing")?);
    let (aside, owed) = (asides(".aside")?, asides(".owed")?);
    let mut leaving =
        leftover.map(|old| awaiting_word(domain, old)).transpose()?.flatten().unwrap_or_default();
    let is_open = leaving.id.is_some();
    (leaving.stage, leaving.has_left) = match (&gone, &aside, &missing, &owed) {
        (.., Some(_)) => (Stage::Here, Some(false)),
        // 0.2.0 wrote this only for a guest that had left, and named no QEMU.
        (Some(gone), ..) => (
            Stage::HandedOver,
            (!is_open && gone.iter().all(|old| old.qemu.is_none())).then_some(true),
        ),
        (_, Some(_), ..) => (Stage::SetAside, None),
        (_, _, Some(_), _) => (Stage::SetAside, (!is_open).then_some(true)),
        _ if is_open => (Stage::Here, None),
        // A move that has failed.
        _ => return Ok(None),
    };
    let is_set_aside = leaving.stage == Stage::SetAside;
    let listed = if owed.is_some() {
        None
    } else if is_set_aside {
        missing
    } else {
        gone.or(here)
    };
    for Original { at, is_callers, qemu, is_state } in listed.into_iter().flatten() {
        (leaving.is_callers, leaving.qemu) = (is_callers, qemu);
        leaving.has_own_state |= is_state;
        leaving
            .disks
            .extend((!is_state).then(|| LeftDisk { is_missing: is_set_aside, ..at.into() }));
    }
    for Aside { path, name, checkpoints } in owed.or(aside).into_iter().flatten() {
        match path {
            Some(path) => {
                leaving.disks.retain(|disk| disk.at.path != path);
                let at = Place { path, place: String::new() };
                leaving.disks.push(LeftDisk { at, aside: name, is_missing: false, left_by: None });
            }
            None if leaving.has_left == Some(false) => {}
            None => leaving.saved = Some((name, checkpoints)),
        }
    }
    Ok(Some(leaving))
}

fn awaiting_word(domain: &Domain, old: Leftover) -> io::Result<Option<Leaving>> {
    let Leftover { id, mut stamp, autostart, asked, is_arrival, .. } = old;
    let mut keeps_definition = asked.as_ref().is_some_and(|asked| asked.keeps_definition);
    // Release 0.1 defined a domain before that ran. Only a definition that has its mark is the move's.
    if is_arrival {
        if stamp == Stamp::Absent {
            stamp = Stamp::of(domain).map_err(io::Error::other)?;
        }
        if stamp == Stamp::Absent || find_qemu(domain)?.is_some() {
            return Ok(None);
        }
        let mut mark = [0; 128];
        let length = getxattr(file_of(domain), "user.decant.arrived", &mut mark).unwrap_or(0);
        keeps_definition |= serde_json::from_slice(&mark[..length]).ok() != Some(stamp);
    }
    let (id, stamp, asked) = (Some(id), Some(stamp), asked.map(|asked| asked.whom));
    Ok(Some(Leaving { id, stamp, autostart, asked, keeps_definition, ..Leaving::default() }))
}

/// `None` if there is no such file. Those releases wrote some in place, so a power cut can leave half of
/// one. They went on only once it was whole.
pub(crate) fn read_old<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        json => Ok(serde_json::from_slice(&json?)
            .inspect_err(|error| tracing::warn!(?path, %error, "ignoring a damaged record"))
            .ok()),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::super::store;
    use super::*;

    const UUID: &str = "6f1c0b9e-2d4a-4c57-9a3e-0123456789ab";
    const ID: &str = "00000000000000a1";

    /// Each as its release wrote it.
    fn old_file(name: &str) -> (String, Value) {
        let disk = json!({"path": "/d/web", "place": "7 9", "is_callers": true, "qemu": "42 1", "is_state": false});
        let state = json!({"path": "/d/vars", "place": "", "is_callers": true, "qemu": "42 1", "is_state": true});
        let asides = json!([
            {"path": "/d/web", "name": "/d/web.old", "checkpoints": []},
            {"path": null, "name": "/f/web.xml", "checkpoints": ["/f/monday.xml"]},
        ]);
        let in_departures = |ending: &str, json| (format!("{DEPARTURES}/{UUID}.{ending}"), json);
        match name {
            "leftover" => (
                format!("{LEAVING}/{UUID}.json"),
                json!({
                    "id": ID, "name": "web", "uuid": UUID, "stamp": {"file": [1, 2, 3]}, "autostart": true,
                    "asked": {"destination": "b", "host": "10.0.0.2", "keeps_definition": false}, "is_arrival": false,
                }),
            ),
            "ending" => (
                format!("{ENDING}/{UUID}.json"),
                json!({
                    "name": "web", "uuid": UUID, "replaced_by": null,
                    "disk_owners": [{"path": "/s/web", "inode": 5, "user": 64055, "group": 64055}],
                }),
            ),
            "completed" => (format!("{COMPLETED}/{UUID}"), json!([])),
            "leaving" | "gone" => in_departures(name, json!([disk, state])),
            "gone-0.2" => in_departures("gone", json!([{"path": "/d/web", "place": "7 9"}])),
            "missing" => {
                in_departures(name, json!([{"path": "/m/web", "place": "8 9", "qemu": "42 1"}]))
            }
            "aside" | "owed" => in_departures(name, asides),
            "arriving" => in_departures(name, json!([{"path": "/d/new", "place": "6 9"}])),
            "unwritten" => in_departures(
                name,
                json!([{"tpm": null, "unshared": [], "variables": [["/d/vars", [1, 2]]]}]),
            ),
            _ => unreachable!(),
        }
    }

    fn host_with(names: &[&str]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        for (path, json) in names.iter().copied().map(old_file) {
            durable::replace(&root.path().join(path), json.to_string().as_bytes(), 0o644).unwrap();
        }
        root
    }

    fn ledger_of(root: &Path) -> Ledger {
        take_over_within(root, &root.join("ledger")).unwrap();
        assert!(
            [LEAVING, DEPARTURES, UNFINISHED, ENDING].iter().all(|old| !root.join(old).exists())
        );
        store::read(&root.join("ledger").join(UUID)).unwrap()
    }

    #[test]
    fn each_state_of_a_departure_is_taken_over() {
        use Stage::*;
        // The files; the stage and the word; the disks, and whether a definition is set aside.
        let rows: [(&[&str], _, &[&str], _); 9] = [
            (&["leftover"], (Here, None), &[], false),
            (&["leftover", "leaving"], (Here, None), &["/d/web"], false),
            (&["leftover", "gone"], (HandedOver, None), &["/d/web"], false),
            (&["leftover", "gone", "aside"], (HandedOver, None), &["/d/web.old"], true),
            (&["leftover", "aside", "missing"], (SetAside, None), &["/m/web", "/d/web.old"], true),
            (&["aside"], (SetAside, None), &["/d/web.old"], true),
            (&["missing"], (SetAside, Some(true)), &["/m/web"], false),
            (&["owed"], (Here, Some(false)), &["/d/web.old"], false),
            (&["gone-0.2"], (HandedOver, Some(true)), &["/d/web"], false),
        ];
        for (files, standing, disks, is_saved) in rows {
            let leaving = ledger_of(host_with(files).path()).departure.unwrap();
            let name = |disk: &LeftDisk| {
                disk.aside.to_string_lossy().split(".decant-old").next().unwrap().to_owned()
            };
            assert_eq!((leaving.stage, leaving.has_left), standing, "{files:?}");
            assert_eq!(Vec::from_iter(leaving.disks.iter().map(name)), disks, "{files:?}");
            assert_eq!(leaving.saved.is_some(), is_saved, "{files:?}");
            assert_eq!(leaving.id.is_some(), files.contains(&"leftover"), "{files:?}");
            assert_eq!(
                leaving.has_own_state,
                files.contains(&"leaving") || files.contains(&"gone")
            );
            assert_eq!(
                leaving.disks.iter().any(|disk| disk.is_missing),
                files.contains(&"missing")
            );
        }
        assert!(ledger_of(host_with(&["leaving"]).path()).departure.is_none());
    }

    #[test]
    fn every_other_note_is_taken_over() {
        let root = host_with(&["leftover", "gone", "completed", "ending", "arriving", "unwritten"]);
        fs::create_dir_all(root.path().join(UNFINISHED)).unwrap();
        std::os::unix::fs::symlink(format!("{ID} 77 a"), root.path().join(UNFINISHED).join(UUID))
            .unwrap();
        let Ledger { name, departure, copies, unwritten, ending, .. } = ledger_of(root.path());
        let Leaving { stamp, autostart, asked, qemu, completed_in, .. } = departure.unwrap();
        assert_eq!((&*name, stamp, autostart), ("web", Some(Stamp::File(1, 2, 3)), true));
        assert_eq!((&*asked.unwrap().host, &*qemu.unwrap()), ("10.0.0.2", "42 1"));
        assert_eq!(completed_in, super::super::boot().ok());
        assert_eq!(
            (&*copies[0].place, unwritten[0].1, ending.unwrap().disk_owners.len()),
            ("6 9", (1, 2), 1)
        );
        let outcomes = store::read::<Vec<Outcome>>(&root.path().join("ledger/outcomes")).unwrap();
        let id = ID.to_owned().try_into().unwrap();
        assert_eq!(
            outcomes,
            [Outcome { id, peer: Some("a".into()), kind: Kind::NeverRanOnFiles, vm: None }]
        );
    }

    #[test]
    fn a_full_list_of_unused_arrivals_is_taken_over() {
        let root = host_with(&[]);
        let old = Vec::from_iter((0..1024).map(|age| (format!("{age:016x}"), "a")));
        durable::replace(&root.path().join(UNUSED), json!(old).to_string().as_bytes(), 0o644)
            .unwrap();
        ledger_of(root.path());
        let new = store::read::<Vec<Outcome>>(&root.path().join("ledger/outcomes")).unwrap();
        assert!(new.iter().all(|outcome| outcome.kind == Kind::NeverRan));
        let listed = new
            .iter()
            .rev()
            .map(|outcome| (outcome.id.to_string(), outcome.peer.as_deref().unwrap()));
        assert_eq!(Vec::from_iter(listed), old);
        assert!(!root.path().join(UNUSED).exists());
    }

    #[test]
    fn a_crash_among_the_removals_loses_nothing() {
        let root = host_with(&["leftover", "gone"]);
        let ledgers = root.path().join("ledger");
        convert(root.path(), &ledgers, UUID.parse().unwrap()).unwrap();
        fs::write(ledgers.join("taken-over"), "").unwrap();
        fs::remove_dir_all(root.path().join(DEPARTURES)).unwrap();
        assert_eq!(ledger_of(root.path()).departure.unwrap().stage, Stage::HandedOver);
        assert!(!ledgers.join("taken-over").exists());
    }
}
