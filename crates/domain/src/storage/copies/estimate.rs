//! What a disk's copy will take. The source measures its data, and says in what units that is allocated. A place
//! with larger units may take more, since each scattered piece fills one. See `journal/bug-copy-swells.md`.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use decant_api::MigrationEngine;
use decant_api::disks::{Allocation, Qcow2Options};
use decant_libvirt::Connection;
use decant_libvirt::disks::Disk;
use decant_vmm::blocks::BLOCK_BYTES;
use decant_vmm::disks::thin_volume::ThinVolume;

use super::space::{check_room, pin, thin_volume};
use crate::storage::images::qcow2::Header;
use crate::storage::images::qemu_img;

/// qcow2's default cluster, and the chunk of a mirror that copies a whole disk.
const DEFAULT_UNIT_BYTES: u64 = 64 << 10;

/// On a source: how the copy of a disk at `path` is to be allocated.
pub(crate) fn allocation(
    (disk, path): (&Disk, &Path),
    format: &str,
    carrier: MigrationEngine,
) -> Allocation {
    let mut qcow2 = options_of((disk, path)).filter(|_| format == "qcow2");
    // Nothing keeps libvirt's mirror from splitting a cluster that is larger than its chunk.
    if let Some(options) = qcow2.as_mut().filter(|_| carrier == MigrationEngine::Libvirt) {
        options.cluster_bytes = options.cluster_bytes.min(DEFAULT_UNIT_BYTES);
    }
    Allocation { unit_bytes: unit_bytes((disk, path)), is_slice: disk.is_slice, qcow2 }
}

/// On a source: the space that a disk's copy in that `format` will take, if it stays thin.
///
/// Unless QEMU is told to detect zeros, an image with preallocated metadata arrives in full. So does
/// a raw one before QEMU 10.1, unless holes may be punched in it.
pub(crate) fn thin_bytes(
    libvirt: &mut Connection,
    (disk, path): (&Disk, &Path),
    format: &str,
    is_top_only: bool,
    carrier: MigrationEngine,
) -> Result<Option<u64>, decant_libvirt::Error> {
    let (data, file) = (|| data_bytes((disk, path)), || path.metadata().ok());
    Ok(match (format, carrier == MigrationEngine::Decant || libvirt.can_detect_zeroes()?) {
        // A hole in such a file reads as noise.
        _ if disk.is_encrypted && disk.format == "raw" => None,
        ("qcow2", _) if is_top_only => file().map(|file| {
            let unit = options_of((disk, path)).map_or(DEFAULT_UNIT_BYTES, |own| own.unit_bytes());
            let most = in_units(file.blocks() * 512, (unit.max(BLOCK_BYTES), DEFAULT_UNIT_BYTES));
            if unit < DEFAULT_UNIT_BYTES { most.min(data().unwrap_or(most)) } else { most }
        }),
        ("qcow2", true) => data(),
        ("qcow2", false) => data().zip(file()).map(|(data, file)| data.max(file.len())),
        ("raw", true) if disk.discards => data(),
        _ => None,
    })
}

/// On a source: fails if a mirror that reads all of that disk would fill its storage. A mirror must read
/// through the disk's filter, which keeps a copy of what it passes on from the backing files.
pub(crate) fn check_whole_read((disk, path): (&Disk, &Path)) -> Result<(), String> {
    if !disk.copies_on_read || disk.backing_formats.is_empty() {
        return Ok(());
    }
    let check = || {
        let file = pin(path)?;
        let taken = file.metadata()?.blocks() * 512;
        let all = qemu_img::measure(path, &disk.format, unit_bytes((disk, path)))?;
        check_room(&file, all.saturating_sub(taken))
    };
    check().map_err(|error: io::Error| {
        let target = &disk.target;
        format!("its disk {target} has `copy_on_read`, so a copy makes it grow here, and {error}")
    })
}

/// The most that `bytes` of data take, if they were counted in one unit and get another.
pub(crate) fn in_units(bytes: u64, (counted, given): (u64, u64)) -> u64 {
    bytes.saturating_mul(given.div_ceil(counted.max(1)).max(1))
}

fn data_bytes((disk, path): (&Disk, &Path)) -> Option<u64> {
    match raw_volume((disk, path)) {
        Some(volume) => Some(volume.mapped_bytes),
        None => qemu_img::measure(path, &disk.format, unit_bytes((disk, path))).ok(),
    }
}

/// The unit in which [`data_bytes`] counts.
fn unit_bytes(disk: (&Disk, &Path)) -> u64 {
    let own = options_of(disk).map(|options| options.unit_bytes());
    own.or_else(|| Some(raw_volume(disk)?.chunk_bytes)).unwrap_or(0).max(DEFAULT_UNIT_BYTES)
}

/// The thin volume of a raw disk, if that has all its data. QEMU takes all of any device for data.
fn raw_volume((disk, path): (&Disk, &Path)) -> Option<ThinVolume> {
    let volume = thin_volume(&pin(path).ok().filter(|_| disk.format == "raw")?).ok()??;
    (!volume.has_origin).then_some(volume)
}

pub(crate) fn options_of((disk, path): (&Disk, &Path)) -> Option<Qcow2Options> {
    let mut start = [0; 112];
    let mut file = (disk.format == "qcow2").then(|| File::open(path))?.ok()?;
    file.read_exact(&mut start).ok().and_then(|()| Header(&start).options())
}
