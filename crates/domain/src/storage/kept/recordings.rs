//! The bitmaps by which a source knows what other hosts' seeds lack.
//!
//! A *recording* has a bitmap on each disk's top node, which is in QEMU's memory alone. libvirt passes such a
//! bitmap over in a snapshot, a backup or a block job. It records every write and discard, but not what a shrink
//! takes away. So a second bitmap, which records nothing, has only the disk's last bits set: a shrink clears them.
//!
//! Each domain's recordings are listed on a tmpfs, so that they outlive an agent. A bitmap that is not listed is
//! removed.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain, Uuid};
use decant_sabotage::Sabotage;
use decant_threads::KeyedLock;
use decant_vmm::blocks::BLOCK_BYTES;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::now_ms;
use super::register::Version;
use super::rules::{self, Recorded, Shape};
use crate::durable::{self, PRIVATE, entries, unless_missing};
use crate::storage::mirror::jobs::is_drive_of;
use crate::storage::seed::error::SeedError;
use crate::storage::seed::source::Holds;
use crate::storage::seed::tap::chunk_bytes;
use crate::{Libvirt, find_qemu, read_status};

const DIRECTORY: &str = "/run/libvirt/decant-recordings";

/// Begins the name of each bitmap.
const PREFIX: &str = "decant-kept-";

/// A node that holds nothing. A write to it is the only way to set a chosen bit.
const SCRATCH: &str = "decant-kept-scratch";
const SCRATCH_CHUNK_BYTES: u64 = 64 << 10;

/// For how long a guest's writes are recorded for its way back.
const WAY_BACK: Duration = Duration::from_secs(7 * 24 * 3600);

static CHANGING: KeyedLock<Uuid> = KeyedLock::new();

type Monitor<'a> = (&'a mut Connection, &'a Domain);

#[derive(Default, Serialize, Deserialize)]
struct List {
    name: String,
    /// The identity of the QEMU that has the bitmaps.
    qemu: String,
    recordings: Vec<Recording>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Recording {
    version: Version,
    /// Whether it is for a copy ahead, and not for the way back.
    is_ahead: bool,
    expires_ms: u64,
    /// The disks as they were when it began. It counts for no other.
    shapes: Vec<Shape>,
}

pub(super) fn bitmap_name(version: Version) -> String {
    format!("{PREFIX}{version}")
}

fn end_name(version: Version) -> String {
    format!("{PREFIX}{version}-end")
}

/// What a disk's seed holds, by the version that its host has named for it.
pub(crate) fn holds(
    (connection, domain): Monitor<'_>,
    disk: &Disk,
    version: Option<Version>,
) -> Result<Holds, SeedError> {
    let stale_bytes = stale_bytes((connection, domain), &[(disk, version)])?[0];
    let is_planted = stale_bytes.is_none() && Sabotage::LostBitmapTrusted.is_on();
    let Some(version) = version.filter(|_| stale_bytes.is_some() || is_planted) else {
        tracing::info!(vm = domain.name, disk.target, "a seed is compared by digests");
        return Ok(Holds::Similar);
    };
    if is_planted {
        let drives = connection.qmp(domain, "query-block", json!({}))?;
        let shapes = Vec::from_iter(shape_in(&drives, disk).map(|(shape, _)| shape));
        _ = add_bitmaps((connection, domain), version, &shapes);
    }
    Ok(Holds::Recorded(bitmap_name(version)))
}

/// What each disk's bitmap has recorded since that version. `None` if it cannot be trusted.
pub(super) fn stale_bytes(
    (connection, domain): Monitor<'_>,
    seeds: &[(&Disk, Option<Version>)],
) -> Result<Vec<Option<u64>>, SeedError> {
    let list = read(domain.uuid);
    if list.recordings.is_empty() || seeds.iter().all(|(_, version)| version.is_none()) {
        return Ok(vec![None; seeds.len()]);
    }
    let drives = connection.qmp(domain, "query-block", json!({}))?;
    let (is_same_qemu, has_block_job) =
        (qemu_of(domain) == Some(list.qemu), read_status(domain)?.has_block_job);
    let stale = |&(disk, version): &(&Disk, Option<Version>)| {
        let recording = list.recordings.iter().find(|own| Some(own.version) == version)?;
        let then = recording.shapes.iter().find(|shape| shape.target == disk.target)?;
        let (shape, bitmaps) = shape_in(&drives, disk)?;
        let find = |name: String| bitmaps.as_array()?.iter().find(|bitmap| bitmap["name"] == name);
        let (bitmap, end) = (find(bitmap_name(version?))?, find(end_name(version?)));
        let has_its_end = end.is_some_and(|end| end["count"] == end_bytes(shape.bytes));
        let is_recording = bitmap["recording"] == true;
        let now = Recorded { shape, is_same_qemu, has_block_job, is_recording, has_its_end };
        bitmap["count"].as_u64().filter(|_| rules::is_trusted(then, &now))
    };
    Ok(seeds.iter().map(stale).collect())
}

/// Lists a recording for a copy ahead, whose seeding is to make the bitmaps. The only other that stays for a
/// copy ahead is that of an `earlier` version.
pub(super) fn begin_ahead(
    (connection, domain): Monitor<'_>,
    (version, earlier): (Version, &[Version]),
    disks: &[Disk],
    expires_ms: u64,
) -> Result<(), SeedError> {
    let drives = connection.qmp(domain, "query-block", json!({}))?;
    let shapes = disks.iter().filter_map(|disk| Some(shape_in(&drives, disk)?.0)).collect();
    update(domain, |all| {
        all.retain(|own| !own.is_ahead || earlier.contains(&own.version));
        all.push(Recording { version, is_ahead: true, expires_ms, shapes });
    })?;
    prune((connection, domain))?;
    mark_ends((connection, domain), version)
}

/// Removes the recordings of the `earlier` versions, since their seeds have a later one.
pub(super) fn supersede(monitor: Monitor<'_>, earlier: &[Version]) -> Result<(), SeedError> {
    update(monitor.1, |all| all.retain(|own| !earlier.contains(&own.version)))?;
    prune(monitor)
}

/// Sets when the recordings for a copy ahead are removed.
pub(super) fn expire_ahead(domain: &Domain, expires_ms: u64) -> Result<(), SeedError> {
    if !path_of(domain.uuid).exists() {
        return Ok(());
    }
    let ahead = |all: &mut Vec<Recording>| {
        all.iter_mut().filter(|own| own.is_ahead).for_each(|own| own.expires_ms = expires_ms);
    };
    update(domain, ahead)
}

/// Has the recordings for a copy ahead of the domain of that name removed soon.
pub fn drop_recordings(name: &str) {
    listed()
        .filter(|(domain, _)| domain.name == name)
        .for_each(|(own, _)| _ = expire_ahead(&own, 0));
}

/// Records the writes to the disks at those `paths` of a guest that has yet to run here. It counts only once
/// [its ends are marked](mark_ends).
pub(super) fn begin_at_arrival(
    (connection, domain): Monitor<'_>,
    version: Version,
    paths: &[&Path],
) -> Result<(), SeedError> {
    if read(domain.uuid).recordings.iter().any(|own| own.version == version) {
        return Ok(());
    }
    let mut disks = connection.disks(domain, false)?;
    disks.retain(|disk| {
        let path = disk.image.as_ref().and_then(|image| connection.path_of(image).ok()?);
        path.is_some_and(|path| paths.contains(&&*path))
    });
    let drives = connection.qmp(domain, "query-block", json!({}))?;
    let shapes = Vec::from_iter(disks.iter().filter_map(|disk| Some(shape_in(&drives, disk)?.0)));
    let expires_ms = now_ms() + WAY_BACK.as_millis() as u64;
    let recording = Recording { version, is_ahead: false, expires_ms, shapes: Vec::new() };
    update(domain, |all| *all = vec![recording.clone()])?;
    add_bitmaps((connection, domain), version, &shapes)?;

    // From Finish on, anyone can resume the guest. Once it is paused again, all its writes are counted.
    let is_paused = matches!(connection.state(domain)?, decant_libvirt::State::Paused(_));
    let counts = connection.qmp(domain, "query-blockstats", json!({}))?;
    let is_unwritten = |drive: &Value| {
        let kinds = ["wr", "unmap", "failed_wr", "failed_unmap"];
        !disks.iter().any(|disk| is_drive_of(drive, &disk.alias))
            || kinds.iter().all(|kind| drive["stats"][format!("{kind}_operations")] == 0)
    };
    let is_in_time = is_paused && counts.as_array().is_some_and(|all| all.iter().all(is_unwritten));
    match is_in_time || Sabotage::WayBackBitmapLate.is_on() {
        true => update(domain, |all| *all = vec![Recording { shapes, ..recording }]),
        false => update(domain, |all| all.iter_mut().for_each(|own| own.expires_ms = 0)),
    }
}

/// Gives each disk of a recording the bitmap that shows a shrink, unless it has that.
pub(super) fn mark_ends(
    (connection, domain): Monitor<'_>,
    version: Version,
) -> Result<(), SeedError> {
    let _changing = CHANGING.lock(domain.uuid);
    let recording = read(domain.uuid).recordings.into_iter().find(|own| own.version == version);
    let mut qmp = |command, arguments| connection.qmp(domain, command, arguments).map(drop);
    for Shape { node, bytes, .. } in recording.into_iter().flat_map(|own| own.shapes) {
        qmp("blockdev-add", json!({ "driver": "null-co", "node-name": SCRATCH, "size": bytes }))?;
        let (scratch, end) = (json!({ "node": SCRATCH, "name": "end" }), end_name(version));
        let mut add_scratch = scratch.clone();
        add_scratch["granularity"] = SCRATCH_CHUNK_BYTES.into();
        let write = format!("qemu-io {SCRATCH} \"write -q {} 1\"", bytes.saturating_sub(1));
        let add =
            json!({ "node": node, "name": end, "granularity": BLOCK_BYTES, "disabled": true });
        let merge = json!({ "node": node, "target": end, "bitmaps": [scratch] });
        let marked = qmp("block-dirty-bitmap-add", add_scratch)
            .and_then(|()| qmp("human-monitor-command", json!({ "command-line": write })))
            .and_then(|()| qmp("block-dirty-bitmap-add", add))
            .and_then(|()| qmp("block-dirty-bitmap-merge", merge));
        qmp("blockdev-del", json!({ "node-name": SCRATCH })).and(marked)?;
    }
    Ok(())
}

/// What the bitmap of a disk's end has set.
fn end_bytes(disk_bytes: u64) -> u64 {
    (disk_bytes.saturating_sub(1) % SCRATCH_CHUNK_BYTES + 1).next_multiple_of(BLOCK_BYTES)
}

/// A transaction would drain every disk.
fn add_bitmaps(
    (connection, domain): Monitor<'_>,
    version: Version,
    shapes: &[Shape],
) -> Result<(), SeedError> {
    for Shape { node, bytes, .. } in shapes {
        let (name, granularity) = (bitmap_name(version), chunk_bytes(*bytes));
        let bitmap = json!({ "node": node, "name": name, "granularity": granularity });
        connection.qmp(domain, "block-dirty-bitmap-add", bitmap)?;
    }
    Ok(())
}

/// A disk in the reply to `query-block`, and its node's bitmaps. A slice's seed may begin elsewhere in its file.
fn shape_in<'a>(drives: &'a Value, disk: &Disk) -> Option<(Shape, &'a Value)> {
    let drive = drives.as_array()?.iter().find(|drive| is_drive_of(drive, &disk.alias));
    let node = &drive.filter(|_| disk.offset == 0)?["inserted"];
    let shape = Shape {
        target: disk.target.clone(),
        node: node["node-name"].as_str()?.into(),
        bytes: node["image"]["virtual-size"].as_u64()?,
        images: disk.numbered.iter().map(|(number, _)| *number).collect(),
    };
    Some((shape, &node["dirty-bitmaps"]))
}

/// Removes all of a domain's recordings. libvirt would have QEMU's own stream take their bitmaps along.
pub(crate) fn remove_all(libvirt: &Libvirt, domain: &Domain) -> Result<(), SeedError> {
    if !path_of(domain.uuid).exists() {
        return Ok(());
    }
    update(domain, Vec::clear)?;
    prune((&mut libvirt.connect()?, domain))
}

/// Removes the recordings that have expired. It asks libvirt only then, and not beside a move or a backup.
pub(crate) fn tidy(libvirt: &Libvirt) -> Result<(), SeedError> {
    for (domain, List { qemu, recordings, .. }) in listed() {
        let has_expired = |own: &Recording| own.expires_ms <= now_ms();
        if qemu_of(&domain) != Some(qemu) {
            let _changing = CHANGING.lock(domain.uuid);
            if qemu_of(&domain) != Some(read(domain.uuid).qemu) {
                unless_missing(fs::remove_file(path_of(domain.uuid)))?;
            }
        } else if (recordings.is_empty() || recordings.iter().any(has_expired))
            && read_status(&domain).is_ok_and(|status| status.job.is_none())
        {
            update(&domain, |all| all.retain(|own| !has_expired(own)))?;
            prune((&mut libvirt.connect()?, &domain))?;
        }
    }
    Ok(())
}

/// Removes from QEMU what is not listed, and then a list that is empty.
fn prune((connection, domain): Monitor<'_>) -> Result<(), SeedError> {
    let _changing = CHANGING.lock(domain.uuid);
    let names = read(domain.uuid).recordings.into_iter().map(|own| bitmap_name(own.version));
    let names = Vec::from_iter(names);
    let nodes = connection.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
    for node in nodes.as_array().into_iter().flatten() {
        let (node, bitmaps) = (&node["node-name"], node["dirty-bitmaps"].as_array());
        if node == SCRATCH {
            connection.qmp(domain, "blockdev-del", json!({ "node-name": SCRATCH }))?;
        }
        for name in bitmaps.into_iter().flatten().filter_map(|bitmap| bitmap["name"].as_str()) {
            if name.starts_with(PREFIX) && !names.iter().any(|listed| name.starts_with(listed)) {
                let bitmap = json!({ "node": node, "name": name });
                connection.qmp(domain, "block-dirty-bitmap-remove", bitmap)?;
            }
        }
    }
    match names.is_empty() {
        true => Ok(unless_missing(fs::remove_file(path_of(domain.uuid)))?),
        false => Ok(()),
    }
}

/// An earlier QEMU's recordings are dropped first.
fn update(domain: &Domain, change: impl FnOnce(&mut Vec<Recording>)) -> Result<(), SeedError> {
    let _changing = CHANGING.lock(domain.uuid);
    let (qemu, list) = (qemu_of(domain).ok_or(SeedError::Ended)?, read(domain.uuid));
    let mut recordings = if list.qemu == qemu { list.recordings } else { Vec::new() };
    change(&mut recordings);
    let list = List { name: domain.name.clone(), qemu, recordings };
    let json = serde_json::to_vec(&list).expect("it is plain data");
    Ok(durable::replace(&path_of(domain.uuid), &json, PRIVATE)?)
}

fn listed() -> impl Iterator<Item = (Domain, List)> {
    let uuids = entries(DIRECTORY).filter_map(|path| path.file_name()?.to_str()?.parse().ok());
    uuids.map(|uuid| {
        let list = read(uuid);
        (Domain { name: list.name.clone(), uuid }, list)
    })
}

fn read(uuid: Uuid) -> List {
    serde_json::from_slice(&fs::read(path_of(uuid)).unwrap_or_default()).unwrap_or_default()
}

fn qemu_of(domain: &Domain) -> Option<String> {
    find_qemu(domain).ok()??.identity().ok()
}

fn path_of(uuid: Uuid) -> PathBuf {
    Path::new(DIRECTORY).join(uuid.to_string())
}
