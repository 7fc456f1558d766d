//! Makes seeds of the disks that a guest leaves behind.
//!
//! Only a disk that is as it was in the pause becomes one. Any later write is a second copy's, or an
//! operator's, and may be wanted. What the pause has seen is kept in memory alone: after a crash or a power cut
//! the disks are only set aside.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use decant_api::MigrationId;
use decant_api::disks::{Expected, Image};
use decant_api::seeds::SeedOrigin;
use decant_libvirt::{Domain, Uuid};
use parking_lot::Mutex;

use super::old_disks;
use super::register::{self, Seed, State};
use super::seal::{Count, Seal};
use crate::Libvirt;
use crate::ledger::LeftDisk;
use crate::storage::copies::long_reads::write_stamp;

/// Each disk as the latest pause of its domain has found it.
static PAUSED: Mutex<BTreeMap<(Uuid, PathBuf), Paused>> = Mutex::new(BTreeMap::new());

struct Paused {
    id: MigrationId,
    format: String,
    stamp: Stamp,
}

/// Changes with a write, but not as libvirt takes its labels back.
#[derive(PartialEq)]
enum Stamp {
    File(String),
    Device(Count),
}

/// The disks that one move copies, with their formats.
#[derive(Default)]
pub(crate) struct Parting {
    disks: Vec<(PathBuf, String)>,
    id: OnceLock<MigrationId>,
}

impl Parting {
    pub fn new(images: &[Image]) -> Self {
        let disk = |image: &Image| match &image.expected {
            Expected::Vacant { format, can_seed: true, .. } => {
                Some((image.path.clone(), format.clone()))
            }
            _ => None,
        };
        Self { disks: images.iter().filter_map(disk).collect(), id: OnceLock::new() }
    }

    pub fn enter(&self, id: MigrationId) {
        _ = self.id.set(id);
    }

    /// Call it in the pause, once the copies are whole and QEMU has given up its disks.
    pub fn note_pause(&self, uuid: Uuid) {
        for (path, format) in &self.disks {
            if let (Some(&id), Ok(stamp)) = (self.id.get(), Stamp::of(path)) {
                let paused = Paused { id, format: format.clone(), stamp };
                PAUSED.lock().insert((uuid, path.clone()), paused);
            }
        }
    }
}

impl Stamp {
    fn of(path: &Path) -> io::Result<Self> {
        Count::of(path)?
            .map_or_else(|| write_stamp(path).map(Self::File), |count| Ok(Self::Device(count)))
    }
}

/// Call it once a disk of a domain's that has left is set aside, or stays as a device does.
pub(crate) fn note_left(libvirt: &Libvirt, domain: &Domain, disk: &LeftDisk) -> io::Result<()> {
    let path = &disk.at.path;
    register::update(domain, |register| register.descents.retain(|descent| descent.path != *path))?;
    let paused = PAUSED.lock().remove(&(domain.uuid, path.clone()));
    if paused
        .as_ref()
        .is_none_or(|paused| Stamp::of(&disk.aside).is_ok_and(|now| now == paused.stamp))
    {
        old_disks::note(domain, disk)?;
    }
    let Some(Paused { id, format, stamp }) = paused else { return Ok(()) };
    let is_device = matches!(stamp, Stamp::Device(_));
    let file = if is_device { path } else { &disk.aside };
    let is_large = |file: std::fs::Metadata| file.blocks() * 512 >= libvirt.seed_min_bytes();
    if !(libvirt.reuse_old_disks && (is_device || file.metadata().is_ok_and(is_large))) {
        return Ok(());
    }
    let state = State::Sealed { seal: Seal::of(file, None)?, version: Some(id) };
    if Stamp::of(file)? != stamp {
        tracing::info!(?file, "an old disk is no seed, since it was written to after the pause");
        return Ok(());
    }
    let seed = Seed {
        path: path.clone(),
        file: file.clone(),
        place: disk.at.place.clone(),
        format,
        origin: SeedOrigin::LeftBehind,
        left_by: Some(id),
        state,
        booked_bytes: 0,
        expires_ms: None,
    };
    register::update(domain, |register| register.put(seed))
}
