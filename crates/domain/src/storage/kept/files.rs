//! What is done to a seed's file. The caller has the domain's [claim](super::claim).

use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{PermissionsExt, lchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_libvirt::Domain;
use decant_vmm::disks::{find_image, place_id};
use decant_vmm::storage::{Handle, Stat, Storage};
use rustix::fs::{listxattr, removexattr};

use super::register::{self, Seed, State};
use super::seal::Seal;
use crate::durable::{PRIVATE, unless_missing};
use crate::storage::copies::copy_targets::Wanted;
use crate::storage::copies::long_reads::write_stamp;
use crate::storage::copies::occupant::Occupant;
use crate::storage::files::own_files::OwnFiles;
use crate::storage::images::qcow2::{HEADER_BYTES, Header};
use crate::storage::images::qemu_img::{Alone, Medium};

/// libvirt counts a file's users in these, and cannot count down once the file has another name.
const LABEL_ATTRIBUTES: &[u8] = b"trusted.libvirt.security.";

const LOOKS: usize = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// The file at `path`, if it is the one of that `place`.
pub(super) fn find(storage: &Storage, path: &Path, place: &str) -> Option<(Handle, Stat)> {
    find_image(storage, path).ok().filter(|(_, stat)| place_id(stat).is_ok_and(|id| id == place))
}

/// Whether another process has a file open for longer than a moment, as a dry run has.
pub(super) fn is_open(storage: &Storage, file: Handle) -> io::Result<bool> {
    for _ in 0..LOOKS {
        if !storage.may_be_open(file)? {
            return Ok(false);
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    Ok(true)
}

/// A helper would keep the file open.
fn read_start(seed: &Seed) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    File::open(&seed.file)?.take(HEADER_BYTES).read_to_end(&mut start).map(|_| start)
}

/// Says why the seed cannot become the `wanted` disk, or gives the backing file that its header names.
pub(super) fn examine(seed: &Seed, wanted: &Wanted) -> io::Result<Option<(PathBuf, String)>> {
    let start = &read_start(seed)?;
    let (medium, format) = (Medium::local(&seed.file, false), &*wanted.format);
    let is_encrypted = wanted.is_encrypted;
    let occupant = Occupant { medium, format, is_encrypted, may_be_open: true, start };
    let header = occupant.header();
    // A guest chooses all that a raw disk holds, so its header must never be taken for qcow2's.
    let fits = seed.format == format
        && match format {
            "qcow2" => header.is_plain() && header.bytes() == Some(wanted.bytes),
            "raw" => seed.file.metadata()?.len() == wanted.bytes,
            _ => false,
        };
    let backing = occupant.backing();
    match fits && backing.is_some() == header.has_backing_file() {
        true => Ok(backing),
        false => Err(io::Error::other("it has another size or format, or snapshots")),
    }
}

/// Makes a seed like a new file, but for its contents. It breaks the seal, and says whether it has written.
pub(super) fn groom(seed: &Seed) -> io::Result<bool> {
    let has_bitmaps = seed.format == "qcow2" && Header(&read_start(seed)?).has_bitmaps();
    if has_bitmaps {
        Alone::new(&seed.file, "qcow2", false).remove_bitmaps()?;
    }
    forget_labels(&seed.file).map(|()| has_bitmaps)
}

/// Keeps every QEMU out of a partial copy, which libvirt has given to their user.
pub(super) fn disown(file: &Path) -> io::Result<()> {
    lchown(file, Some(0), Some(0))?;
    fs::set_permissions(file, Permissions::from_mode(PRIVATE))
}

fn forget_labels(file: &Path) -> io::Result<()> {
    let mut names = [0; 4096];
    let length = listxattr(file, &mut names[..]).unwrap_or(0);
    let mut names = names[..length].split(|&byte| byte == 0);
    Ok(names.try_for_each(|name| match name.starts_with(LABEL_ATTRIBUTES) {
        true => removexattr(file, name),
        false => Ok(()),
    })?)
}

/// Gives a seed that was lent to a move its own name again. If it has been written to under the disk's name,
/// anyone may have done that, so it is set aside.
pub(super) fn take_back(domain: &Domain, seed: &Seed) -> io::Result<()> {
    let State::Lent { real, write_stamp: then, version } = &seed.state else { return Ok(()) };
    let (storage, own) = (Storage::spawn()?, OwnFiles::of_host());
    if find(&storage, real, &seed.place).is_some() {
        if write_stamp(real)? != *then {
            return own.set_aside(real).and_then(|_| forget(domain, seed));
        }
        own.adopt(real, &seed.file)?;
    }
    if find(&storage, &seed.file, &seed.place).is_none() {
        // An unmounted file system has neither name, and the real one must not be forgotten.
        return if is_mounted(real) { forget(domain, seed) } else { Ok(()) };
    } else if write_stamp(&seed.file)? != *then {
        return forget(domain, seed);
    } else if seed.is_partial_copy() {
        disown(&seed.file)?;
    }
    let state = State::Sealed { seal: Seal::of(&seed.file)?, version: *version };
    register::update(domain, |register| register.put(Seed { state, ..seed.clone() }))
}

/// A mount point with nothing mounted is empty.
fn is_mounted(file: &Path) -> bool {
    file.parent().and_then(|parent| fs::read_dir(parent).ok()?.next()).is_some()
}

/// Removes a partial copy. What else 0.4.0 has listed stays as it is.
pub(super) fn forget(domain: &Domain, seed: &Seed) -> io::Result<()> {
    if seed.is_partial_copy() {
        unless_missing(OwnFiles::of_host().remove(&seed.file))?;
        tracing::info!(vm = domain.name, path = ?seed.file, "removed a partial copy of a disk");
    }
    register::update(domain, |register| register.seeds.retain(|other| other.file != seed.file))
}
