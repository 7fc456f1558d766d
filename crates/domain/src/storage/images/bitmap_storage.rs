//! Makes sure that QEMU stores a disk's persistent bitmaps in its image. If it does not, the checkpoints
//! that rest on them stay listed, and only the next incremental backup shows the loss.

mod full_bitmap;
pub(crate) mod spares;

use std::path::Path;
use std::time::{Duration, Instant};

use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain, Error};
use serde_json::{Value, json};

use super::activation::activate;
use crate::storage::error::DiskError;

/// How long a migration that has failed may take to let go of the bitmaps that it was sending.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// A sound, persistent bitmap of a writable disk, which only QEMU's memory has up to date.
struct Unstored {
    node: Value,
    name: Value,
    file: Value,
    is_busy: bool,
}

fn unstored(libvirt: &mut Connection, domain: &Domain) -> Result<Vec<Unstored>, Error> {
    // `query-block` would show only a job's filter, while a disk has one.
    let nodes = libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
    let mut all = Vec::new();
    for node in nodes.as_array().into_iter().flatten() {
        all.extend(unstored_in(node).map(|it| Unstored {
            node: node["node-name"].clone(),
            name: it["name"].clone(),
            file: node["file"].clone(),
            is_busy: it["busy"] == true,
        }));
    }
    Ok(all)
}

/// The bitmaps that QEMU has yet to store, in its account of a block node.
pub(crate) fn unstored_in(node: &Value) -> impl Iterator<Item = &Value> {
    sound_in(node).filter(|_| node["ro"] == false)
}

fn sound_in(node: &Value) -> impl Iterator<Item = &Value> {
    let bitmaps = node["dirty-bitmaps"].as_array().into_iter().flatten();
    bitmaps.filter(|it| it["persistent"] == true && it["inconsistent"] != true)
}

/// The block nodes whose bitmaps reach the destination by way of their images.
pub(crate) struct NodesWithBitmaps(Vec<Value>);

impl NodesWithBitmaps {
    /// Finds them, and makes [`spares`] of all bitmaps. QEMU's stream itself carries those of the disks
    /// that are `sent`.
    pub fn query(job: &mut Connection, domain: &Domain, sent: &[Disk]) -> Result<Self, Error> {
        let mut disks = sound_bitmaps(job, domain)?;
        disks.retain(|(_, names)| !names.is_empty());
        let nodes = |is_sent: bool| {
            let is_meant = |disk: &&Disk| sent.iter().any(|it| it.target == disk.target) == is_sent;
            Vec::from_iter(disks.iter().map(|(disk, _)| disk).filter(is_meant).map(node_of))
        };
        if !disks.is_empty() {
            spares::make(job, domain, (&nodes(false), &nodes(true)))?;
        }
        Ok(Self(nodes(false)))
    }

    /// Call it once QEMU has given up its disks. It lets go of each bitmap that it could store, and only
    /// logs a failure.
    pub fn check_stored(&self, job: &mut Connection, domain: &Domain) -> Result<(), Error> {
        if self.0.is_empty() {
            return Ok(());
        }
        let mut left = unstored(job, domain)?;
        left.retain(|it| self.0.contains(&it.node));
        // libvirt 12 has QEMU's stream carry each bitmap that a shared image does not list yet.
        if !left.is_empty() && sends_bitmaps(job, domain)? {
            let sent = mapped_bitmaps(job, domain)?;
            left.retain(|it| !sent.contains(&(it.node.clone(), it.name.clone())));
        }
        match left.first() {
            None => Ok(()),
            Some(Unstored { name, file, .. }) => Err(Error::Monitor(format!(
                "it could not store the bitmap {name} in {file}, so a checkpoint would be lost; make \
                 room on that storage, or see `virsh checkpoint-delete`"
            ))),
        }
    }
}

/// Whether the migration that is under way carries bitmaps.
fn sends_bitmaps(job: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    let all = job.qmp(domain, "query-migrate-capabilities", json!({}))?;
    let on = json!({ "capability": "dirty-bitmaps", "state": true });
    Ok(all.as_array().is_some_and(|all| all.contains(&on)))
}

/// The node and name of each bitmap of the last migration that carried any. QEMU never forgets them.
fn mapped_bitmaps(libvirt: &mut Connection, domain: &Domain) -> Result<Vec<(Value, Value)>, Error> {
    let (parameters, mut all) =
        (libvirt.qmp(domain, "query-migrate-parameters", json!({}))?, Vec::new());
    for node in parameters["block-bitmap-mapping"].as_array().into_iter().flatten() {
        let bitmaps = node["bitmaps"].as_array().into_iter().flatten();
        all.extend(bitmaps.map(|it| (node["node-name"].clone(), it["name"].clone())));
    }
    Ok(all)
}

/// A domain's writable qcow2 disks, with each sound bitmap as `TARGET/NAME`.
pub(crate) fn sound_bitmaps(
    libvirt: &mut Connection,
    domain: &Domain,
) -> Result<Vec<(Disk, Vec<String>)>, Error> {
    Ok(all_bitmaps(libvirt, domain)?.into_iter().map(|it| (it.disk, it.sound)).collect())
}

/// The persistent bitmaps of a writable qcow2 disk, each as `TARGET/NAME`.
pub(crate) struct DiskBitmaps {
    pub disk: Disk,
    pub sound: Vec<String>,
    /// Those that QEMU has found marked as in use.
    pub broken: Vec<String>,
}

pub(crate) fn all_bitmaps(
    libvirt: &mut Connection,
    domain: &Domain,
) -> Result<Vec<DiskBitmaps>, Error> {
    let mut disks = libvirt.disks(domain, false)?;
    disks.retain(|it| it.is_writable && it.format == "qcow2");
    if disks.is_empty() {
        return Ok(Vec::new());
    }
    let nodes = libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
    let describe = |disk: Disk| {
        let mut nodes = nodes.as_array().into_iter().flatten();
        let node = nodes.find(|it| it["node-name"] == node_of(&disk)).unwrap_or(&Value::Null);
        let name = |it: &Value| Some(format!("{}/{}", disk.target, it["name"].as_str()?));
        let all = node["dirty-bitmaps"].as_array().into_iter().flatten();
        let broken = all.filter(|it| it["inconsistent"] == true).filter_map(name).collect();
        DiskBitmaps { sound: unstored_in(node).filter_map(name).collect(), broken, disk }
    };
    Ok(disks.into_iter().map(describe).collect())
}

/// libvirt's name for the node of a disk's own image. The guest may reach that through a filter.
fn node_of(disk: &Disk) -> Value {
    let index = match disk.on_network.iter().find(|it| it.is_top) {
        Some(image) => image.index,
        None => disk.numbered.first().map(|it| it.0),
    };
    index.map(|it| format!("libvirt-{it}-format")).into()
}

/// Between Finish and Resume: has QEMU take its disks, and fails unless it finds the `expected` bitmaps sound.
///
/// A resume that the blocker refuses on the source has loaded them again, and marked them as in use. That
/// copy would store them under the guest as it ends. So the mark serves as a lock, where storage has none.
/// For such storage, `may_be_broken` lists the only bitmaps that may have that mark, since the source may
/// have gained others after the proof, or be of a release that names none.
///
/// A tenant's snapshot may put an overlay on one of the `written` images between any two of these calls.
pub(crate) fn check_loaded(
    (expected, may_be_broken): (&[String], Option<&[String]>),
    written: &[&Path],
    libvirt: &mut Connection,
    domain: &Domain,
) -> Result<(), DiskError> {
    if expected.is_empty() && may_be_broken.is_none() {
        return Ok(());
    }
    activate(libvirt, domain)?;
    let found = all_bitmaps(libvirt, domain)?;
    let mut missing = Vec::from_iter(expected);
    missing.retain(|name| !found.iter().any(|it| it.sound.contains(name)));
    if !missing.is_empty() {
        let covered = bitmaps_in_images(libvirt, domain, (&found, written))?;
        missing.retain(|name| !covered.contains(name));
    }
    let mut broken = found.iter().flat_map(|it| &it.broken);
    let taken = broken.find(|name| may_be_broken.is_some_and(|it| !it.contains(name)));
    missing.first().copied().or(taken).map_or(Ok(()), |name| {
        Err(DiskError::Refused(format!(
            "the bitmap `{name}` is missing or in use, as after a resume on the source; try again, or \
             delete its checkpoint"
        )))
    })
}

/// The sound bitmaps, as `TARGET/NAME`, of the `written` images, even if those are read-only by now.
fn bitmaps_in_images(
    libvirt: &mut Connection,
    domain: &Domain,
    (disks, written): (&[DiskBitmaps], &[&Path]),
) -> Result<Vec<String>, Error> {
    let nodes = libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
    let mut names = Vec::new();
    for node in nodes.as_array().into_iter().flatten() {
        let is_it = |(index, _): &(u32, _)| node["node-name"] == format!("libvirt-{index}-format");
        let owner = disks.iter().find(|found| found.disk.numbered.iter().any(is_it));
        let is_written = node["file"].as_str().is_some_and(|file| written.contains(&file.as_ref()));
        if let Some(DiskBitmaps { disk, .. }) = owner.filter(|_| is_written) {
            let name =
                |bitmap: &Value| Some(format!("{}/{}", disk.target, bitmap["name"].as_str()?));
            names.extend(sound_in(node).filter_map(name));
        }
    }
    Ok(names)
}

/// Undoes what someone else's failed migration may have done to the bitmaps, before a move begins.
pub(crate) fn prepare_to_store(libvirt: &mut Connection, domain: &Domain) -> Result<(), Error> {
    if mapped_bitmaps(libvirt, domain)?.is_empty() {
        return Ok(());
    }
    match libvirt.qmp(domain, "query-status", json!({}))?["status"].as_str() {
        // The disks may be inactive. A write to them would abort QEMU, and their activation undoes it too.
        Some("postmigrate") => Ok(()),
        _ => store_again(libvirt, domain),
    }
}

/// Call it after a migration by QEMU's stream has failed. QEMU never again stores a bitmap that it has
/// begun to send, unless a transaction that would remove that bitmap is rolled back.
///
/// That frees the image's directory of bitmaps all the same. So no destination may have the image open:
/// libvirt's Finish would have it read the directory from a cluster that the guest has since been given.
pub(crate) fn store_again(libvirt: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let (mut bitmaps, deadline) = (unstored(libvirt, domain)?, Instant::now() + RELEASE_TIMEOUT);
    while bitmaps.iter().any(|it| it.is_busy) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
        bitmaps = unstored(libvirt, domain)?;
    }
    bitmaps.iter().try_for_each(|Unstored { node, name, .. }| {
        let actions = json!([
            { "type": "block-dirty-bitmap-remove", "data": { "node": node, "name": name } },
            { "type": "abort", "data": {} },
        ]);
        match libvirt.qmp(domain, "transaction", json!({ "actions": actions })) {
            Err(Error::Monitor(_)) => Ok(()),
            outcome => outcome.map(drop),
        }
    })
}
