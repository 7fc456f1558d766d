//! The bitmaps by which a source knows what the seeds of a copy ahead lack.
//!
//! A *recording* has a bitmap on each disk's top node, which is in QEMU's memory alone. That has every write and
//! discard of the guest's. It lacks three things, each of which [ends the trust](rules::check_recording) in it:
//!
//! - What passes it by while the block graph is another, as under a snapshot. libvirt counts each new node.
//! - What a shrink takes away. A second bitmap, which records nothing, has only the disk's last bits set, and a
//!   shrink clears them. No bitmap on a filter sees a shrink, so a move compares such a disk.
//! - What other processes write to the disk's files. A [`WriterWatch`] sees those.
//!
//! A watch ends with its agent, so the recordings are in the agent's memory. A marker on a tmpfs tells the next
//! agent which QEMUs may have bitmaps to remove.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain, Uuid};
use decant_sabotage::Sabotage;
use decant_threads::KeyedLock;
use decant_vmm::blocks::BLOCK_BYTES;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::now_ms;
use super::register::Version;
use super::rules::{self, Doubt, Recorded, Shape};
use crate::durable::{self, PRIVATE, entries, unless_missing};
use crate::storage::filters::image_bytes;
use crate::storage::mirror::jobs::is_drive_of;
use crate::storage::seed::error::SeedError;
use crate::storage::seed::source::Holds;
use crate::storage::seed::tap::chunk_bytes;
use crate::storage::writer_watch::WriterWatch;
use crate::{Libvirt, find_qemu, read_status};

const DIRECTORY: &str = "/run/libvirt/decant-recordings";

/// Begins the name of each bitmap.
const PREFIX: &str = "decant-kept-";

/// A node that holds nothing. A write to it is the only way to set a chosen bit.
const SCRATCH: &str = "decant-kept-scratch";
const SCRATCH_CHUNK_BYTES: u64 = 64 << 10;

static RECORDINGS: Mutex<BTreeMap<Uuid, Vec<Recording>>> = Mutex::new(BTreeMap::new());

/// Held over each change of a domain's recordings, marker or bitmaps.
static CHANGING: KeyedLock<Uuid> = KeyedLock::new();

type Monitor<'a> = (&'a mut Connection, &'a Domain);

#[derive(Default, Serialize, Deserialize)]
struct Marker {
    name: String,
    /// The identity of the QEMU that may have bitmaps.
    qemu: String,
}

#[derive(Clone)]
struct Recording {
    version: Version,
    expires_ms: u64,
    /// The identity of the QEMU that has the bitmaps.
    qemu: String,
    /// The disks as they were when it began.
    shapes: Vec<Shape>,
    /// Without one, the recording keeps a seed close to its disk, and a move compares the two.
    watch: Option<Arc<WriterWatch>>,
}

/// What a recording must vouch for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// Every difference between the seed and the disk.
    Proof,
    /// The guest's own writes, for a seed that will be compared in any case.
    Hint,
}

pub(super) fn bitmap_name(version: Version) -> String {
    format!("{PREFIX}{version}")
}

fn end_name(version: Version) -> String {
    format!("{PREFIX}{version}-end")
}

/// For a move: what a disk's seed holds, by the version that its host has named for it.
pub(crate) fn holds(
    monitor: Monitor<'_>,
    disk: &Disk,
    version: Option<Version>,
) -> Result<Holds, SeedError> {
    holds_for(monitor, disk, version, Need::Proof)
}

pub(super) fn holds_for(
    (connection, domain): Monitor<'_>,
    disk: &Disk,
    version: Option<Version>,
    need: Need,
) -> Result<Holds, SeedError> {
    let doubt = match version {
        None => Doubt::Uncompared,
        Some(version) => match stale_bytes((connection, domain), &[disk], version, need)? {
            Ok(_) => return Ok(Holds::Recorded(bitmap_name(version))),
            Err(_) if Sabotage::LostBitmapTrusted.is_on() => {
                let shapes = shapes_of((connection, domain), std::slice::from_ref(disk))?;
                for Shape { node, bytes, .. } in shapes {
                    let (name, granularity) = (bitmap_name(version), chunk_bytes(bytes));
                    let bitmap = json!({ "node": node, "name": name, "granularity": granularity });
                    _ = connection.qmp(domain, "block-dirty-bitmap-add", bitmap);
                }
                return Ok(Holds::Recorded(bitmap_name(version)));
            }
            Err(doubt) => doubt,
        },
    };
    tracing::info!(vm = domain.name, disk.target, why = %doubt, "a seed is compared by digests");
    Ok(Holds::Similar)
}

/// What the `disks`' bitmaps have recorded since that version, or why they cannot be trusted.
pub(super) fn stale_bytes(
    (connection, domain): Monitor<'_>,
    disks: &[&Disk],
    version: Version,
    need: Need,
) -> Result<Result<u64, Doubt>, SeedError> {
    let Some(recording) = read(domain.uuid).into_iter().find(|own| own.version == version) else {
        return Ok(Err(Doubt::Unrecorded));
    };
    let qemu = find_qemu(domain)?.ok_or(SeedError::Ended)?;
    let drives = connection.qmp(domain, "query-block", json!({}))?;
    let (is_same_qemu, status) = (qemu.identity()? == recording.qemu, read_status(domain)?);
    let own = [qemu.pid().cast_unsigned()];
    let has_other_writer = match &recording.watch {
        Some(watch) => Some(watch.has_seen_others(&own)),
        None => (need == Need::Hint).then_some(false),
    };
    let stale = |disk: &&Disk| {
        let then = recording.shapes.iter().find(|shape| shape.target == disk.target);
        let now = shape_in((&drives, status.nodes_made), disk);
        let (then, (shape, bitmaps)) = then.zip(now).ok_or(Doubt::Graph)?;
        let find = |name: String| bitmaps.as_array()?.iter().find(|bitmap| bitmap["name"] == name);
        let (bitmap, end) = (find(bitmap_name(version)), find(end_name(version)));
        let now = Recorded {
            has_its_end: end.is_some_and(|end| end["count"] == end_bytes(shape.bytes)),
            is_recording: bitmap.is_some_and(|bitmap| bitmap["recording"] == true),
            has_block_job: status.has_block_job,
            shape,
            is_same_qemu,
            has_other_writer,
        };
        rules::check_recording(then, &now)?;
        bitmap.and_then(|bitmap| bitmap["count"].as_u64()).ok_or(Doubt::Unrecorded)
    };
    Ok(disks.iter().map(stale).sum())
}

/// Begins a recording, whose seeding is to make the bitmaps. The only others that stay are those of the `earlier`
/// versions. It says what the new one can vouch for, and so what an earlier one must, to be built on.
pub(super) fn begin(
    (connection, domain): Monitor<'_>,
    (version, earlier): (Version, &[Version]),
    (disks, is_seed_watched): (&[Disk], bool),
    expires_ms: u64,
) -> Result<Need, SeedError> {
    let (qemu, shapes) =
        (qemu_of(domain).ok_or(SeedError::Ended)?, shapes_of((connection, domain), disks)?);
    let can_prove = is_seed_watched
        && shapes.iter().all(|shape| shape.nodes_made.is_some() && !shape.is_filter);
    let watch = watch(connection, disks).unwrap_or_else(|error| {
        tracing::warn!(vm = domain.name, %error, "its move will compare its seeds");
        None
    });
    let watch = watch.filter(|_| can_prove).map(Arc::new);
    let need = if watch.is_some() { Need::Proof } else { Need::Hint };
    let recording = Recording { version, expires_ms, qemu: qemu.clone(), shapes, watch };
    {
        let _changing = CHANGING.lock(domain.uuid);
        let marker = serde_json::to_vec(&Marker { name: domain.name.clone(), qemu });
        durable::replace(&path_of(domain.uuid), &marker.expect("it is plain data"), PRIVATE)?;
        retain(domain.uuid, |own| earlier.contains(&own.version));
        RECORDINGS.lock().entry(domain.uuid).or_default().push(recording.clone());
    }
    prune((connection, domain))?;
    mark_ends((connection, domain), &recording).map(|()| need)
}

/// `None` if not every writer of the disks would be seen.
fn watch(connection: &mut Connection, disks: &[Disk]) -> io::Result<Option<WriterWatch>> {
    let (mut images, mut bases) = (Vec::new(), Vec::new());
    for disk in disks {
        for source in disk.sources() {
            let Some(path) = connection.path_of(source).map_err(io::Error::other)? else {
                return Ok(None);
            };
            if disk.writes_to(source) { &mut images } else { &mut bases }.push(path);
        }
    }
    let watch = WriterWatch::start(&images, &bases)?;
    Ok((!watch.has_blind_spot()?).then_some(watch))
}

/// Removes the recordings of the `earlier` versions, since their seeds have a later one.
pub(super) fn supersede(monitor: Monitor<'_>, earlier: &[Version]) -> Result<(), SeedError> {
    retain(monitor.1.uuid, |own| !earlier.contains(&own.version));
    prune(monitor)
}

/// Sets when a domain's recordings are removed.
pub(super) fn expire(uuid: Uuid, expires_ms: u64) {
    let mut all = RECORDINGS.lock();
    all.get_mut(&uuid).into_iter().flatten().for_each(|own| own.expires_ms = expires_ms);
}

/// Has the recordings of the domain of that name removed soon.
pub fn drop_recordings(name: &str) {
    marked().filter(|(domain, _)| domain.name == name).for_each(|(own, _)| expire(own.uuid, 0));
}

/// Gives each disk of a recording the bitmap that shows a shrink.
fn mark_ends((connection, domain): Monitor<'_>, recording: &Recording) -> Result<(), SeedError> {
    let _changing = CHANGING.lock(domain.uuid);
    let mut qmp = |command, arguments| connection.qmp(domain, command, arguments).map(drop);
    for Shape { node, bytes, .. } in &recording.shapes {
        qmp("blockdev-add", json!({ "driver": "null-co", "node-name": SCRATCH, "size": bytes }))?;
        let (scratch, end) =
            (json!({ "node": SCRATCH, "name": "end" }), end_name(recording.version));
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

fn shapes_of((connection, domain): Monitor<'_>, disks: &[Disk]) -> Result<Vec<Shape>, SeedError> {
    // First, so that it counts no node that came after what is seen next.
    let nodes_made = read_status(domain)?.nodes_made;
    let drives = connection.qmp(domain, "query-block", json!({}))?;
    Ok(disks.iter().filter_map(|disk| Some(shape_in((&drives, nodes_made), disk)?.0)).collect())
}

/// A disk in the reply to `query-block`, and its node's bitmaps. A slice's seed may begin elsewhere in its file.
fn shape_in<'a>(
    (drives, nodes_made): (&'a Value, Option<u64>),
    disk: &Disk,
) -> Option<(Shape, &'a Value)> {
    let drive = drives.as_array()?.iter().find(|drive| is_drive_of(drive, &disk.alias));
    let drive = drive.filter(|_| disk.offset == 0)?;
    let node = &drive["inserted"];
    let shape = Shape {
        target: disk.target.clone(),
        node: node["node-name"].as_str()?.into(),
        bytes: node["image"]["virtual-size"].as_u64()?,
        image_bytes: image_bytes(drive)?,
        images: disk.numbered.iter().map(|(number, _)| *number).collect(),
        nodes_made,
        is_filter: !["raw", "qcow2", "file"].contains(&node["drv"].as_str()?),
    };
    Some((shape, &node["dirty-bitmaps"]))
}

/// Removes all of a domain's recordings. libvirt would have QEMU's own stream take their bitmaps along.
pub(crate) fn remove_all(libvirt: &Libvirt, domain: &Domain) -> Result<(), SeedError> {
    if !path_of(domain.uuid).exists() {
        return Ok(());
    }
    retain(domain.uuid, |_| false);
    prune((&mut libvirt.connect()?, domain))
}

/// Removes the recordings that have expired, and an earlier agent's bitmaps. It asks libvirt only then, and not
/// beside a move or a backup.
pub(crate) fn tidy(libvirt: &Libvirt) -> Result<(), SeedError> {
    for (domain, qemu) in marked() {
        let (recordings, has_expired) =
            (read(domain.uuid), |own: &Recording| own.expires_ms <= now_ms());
        if qemu_of(&domain) != Some(qemu) {
            let _changing = CHANGING.lock(domain.uuid);
            if qemu_of(&domain) != Some(read_marker(domain.uuid).qemu) {
                retain(domain.uuid, |_| false);
                unless_missing(fs::remove_file(path_of(domain.uuid)))?;
            }
        } else if (recordings.is_empty() || recordings.iter().any(has_expired))
            && read_status(&domain).is_ok_and(|status| status.job.is_none())
        {
            retain(domain.uuid, |own| !has_expired(own));
            prune((&mut libvirt.connect()?, &domain))?;
        }
    }
    Ok(())
}

/// Removes from QEMU what belongs to no recording, and then a marker that is not needed.
fn prune((connection, domain): Monitor<'_>) -> Result<(), SeedError> {
    let _changing = CHANGING.lock(domain.uuid);
    let names = Vec::from_iter(read(domain.uuid).iter().map(|own| bitmap_name(own.version)));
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

fn read(uuid: Uuid) -> Vec<Recording> {
    RECORDINGS.lock().get(&uuid).cloned().unwrap_or_default()
}

fn retain(uuid: Uuid, keeps: impl Fn(&Recording) -> bool) {
    // A watch is dropped after the lock, since that waits for its helper.
    let _before = read(uuid);
    let mut all = RECORDINGS.lock();
    all.entry(uuid).or_default().retain(keeps);
    all.retain(|_, recordings| !recordings.is_empty());
}

/// The domains that have a marker, each with the QEMU that it names.
fn marked() -> impl Iterator<Item = (Domain, String)> {
    let uuids = entries(DIRECTORY).filter_map(|path| path.file_name()?.to_str()?.parse().ok());
    uuids.map(|uuid| {
        let Marker { name, qemu } = read_marker(uuid);
        (Domain { name, uuid }, qemu)
    })
}

fn read_marker(uuid: Uuid) -> Marker {
    serde_json::from_slice(&fs::read(path_of(uuid)).unwrap_or_default()).unwrap_or_default()
}

fn qemu_of(domain: &Domain) -> Option<String> {
    find_qemu(domain).ok()??.identity().ok()
}

fn path_of(uuid: Uuid) -> PathBuf {
    Path::new(DIRECTORY).join(uuid.to_string())
}
