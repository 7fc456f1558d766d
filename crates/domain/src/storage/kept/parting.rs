//! Lists the disks that a guest leaves behind, for [`host clean`](super::old_disks).
//!
//! A disk that has been written to since the pause is not listed. That write is a second copy's, or an
//! operator's, and may be wanted. What the pause has seen is kept in memory alone.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use decant_api::disks::{Expected, Image};
use decant_libvirt::{Domain, Uuid};
use parking_lot::Mutex;

use super::{old_disks, register};
use crate::ledger::LeftDisk;
use crate::storage::copies::long_reads::write_stamp;

/// Each disk's [`write_stamp`] in the latest pause of its domain.
static PAUSED: Mutex<BTreeMap<(Uuid, PathBuf), String>> = Mutex::new(BTreeMap::new());

/// The disks that one move copies.
#[derive(Default)]
pub(crate) struct Parting(Vec<PathBuf>);

impl Parting {
    pub fn new(images: &[Image]) -> Self {
        let is_copied =
            |image: &&Image| matches!(image.expected, Expected::Vacant { can_seed: true, .. });
        Self(images.iter().filter(is_copied).map(|image| image.path.clone()).collect())
    }

    /// Call it in the pause, once the copies are whole and QEMU has given up its disks.
    pub fn note_pause(&self, uuid: Uuid) {
        for path in &self.0 {
            if let Ok(stamp) = write_stamp(path) {
                PAUSED.lock().insert((uuid, path.clone()), stamp);
            }
        }
    }
}

/// Call it once a disk of a domain's that has left is set aside, or stays as a device does.
pub(crate) fn note_left(_: &crate::Libvirt, domain: &Domain, disk: &LeftDisk) -> io::Result<()> {
    let path = &disk.at.path;
    register::update(domain, |register| register.descents.retain(|descent| descent.path != *path))?;
    let paused = PAUSED.lock().remove(&(domain.uuid, path.clone()));
    match paused.is_none_or(|then| write_stamp(&disk.aside).is_ok_and(|now| now == then)) {
        true => old_disks::note(domain, disk),
        false => Ok(()),
    }
}
