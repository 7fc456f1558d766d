//! Which of a host's domains use a file: by their XML, or by the header of one of their images.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use decant_api::disks::Expected;
use decant_libvirt::files::Role;
use decant_libvirt::{Connection, Domain};
use decant_vmm::disks::find_image;
use decant_vmm::storage::{Stat, Storage};

use super::real_paths::read_header;
use crate::inventory::Inventory;
use crate::workarounds::definition_probe;

/// libvirt follows no longer chain of backing files.
const MAX_CHAIN: usize = 200;

/// The domains that name the file at `path`, which is `place`, as they run or as they are defined.
pub(crate) fn users(
    libvirt: &mut Connection,
    path: &Path,
    place: Option<&Stat>,
    only_writers: bool,
) -> io::Result<Vec<Domain>> {
    let mut users = Vec::new();
    // A probe has the disks of whichever domain is being tried, and never runs.
    let is_real = |domain: &Domain| domain.name != definition_probe::NAME;
    for Inventory { domain, is_active, files, .. } in
        Inventory::of_host(libvirt, is_real).map_err(io::Error::other)?
    {
        // One helper would run out of descriptors on a host with many domains.
        let storage = Storage::spawn()?;
        let mut paths = BTreeSet::new();
        for file in files.into_iter().filter(|it| it.is_written || !only_writers) {
            // A definition leaves its backing files to the images' headers.
            let is_open_ended = file.is_qcow2 && file.role == Role::Image { is_open_ended: true };
            if is_open_ended && !is_active && !only_writers {
                paths.extend(chain_below(&storage, &file.path)?);
            }
            paths.insert(file.path);
        }
        let mut is_user = paths.contains(path);
        if let Some(place) = place.filter(|_| !is_user) {
            for other in &paths {
                let other = storage.find(other).and_then(|it| storage.cached_stat(it));
                is_user |= unless_hung(other)?.is_some_and(|it| it.is_same(place));
            }
        }
        users.extend(is_user.then_some(domain));
    }
    Ok(users)
}

/// Fails if an image that only has the same contents is another domain's disk. Either domain could
/// then write to the other's, as by `virsh blockcommit`.
pub(crate) fn check_no_writer(
    storage: &Storage,
    libvirt: &mut Connection,
    domain: Option<&Domain>,
    path: &Path,
    expected: &Expected,
) -> Result<(), String> {
    if !matches!(expected, Expected::Identical { .. }) {
        return Ok(());
    }
    let writers = find_image(storage, path).and_then(|it| users(libvirt, path, Some(&it.1), true));
    let writers = writers.map_err(|error| error.to_string())?;
    writers.iter().find(|it| Some(*it) != domain).map_or(Ok(()), |Domain { name, .. }| {
        let path = path.display();
        Err(format!(
            "`{path}` is a disk of the domain `{name}` here; give one of them another path"
        ))
    })
}

/// A file that is missing or unreadable is not the place, but one that hangs may be.
fn unless_hung<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

/// The files below a qcow2 image, as the headers have them.
pub(crate) fn chain_below(storage: &Storage, image: &Path) -> io::Result<Vec<PathBuf>> {
    let mut chain = Vec::<PathBuf>::new();
    while chain.len() < MAX_CHAIN
        && let Some(Some(backing)) =
            unless_hung(backing_of(storage, chain.last().map_or(image, |it| it)))?
    {
        chain.push(backing);
    }
    Ok(chain)
}

/// The backing file that an image names if it is qcow2, however odd it is otherwise.
fn backing_of(storage: &Storage, image: &Path) -> io::Result<Option<PathBuf>> {
    let header = read_header(storage, find_image(storage, image)?.0)?;
    let name = || {
        let fields = header.strip_prefix(b"QFI\xfb")?.get(4..)?;
        let (at, rest) = fields.split_first_chunk()?;
        let (at, length) = (u64::from_be_bytes(*at), u32::from_be_bytes(*rest.first_chunk()?));
        let name = header.get(at as usize..)?.get(..length as usize)?;
        (at != 0 && length != 0).then(|| image.with_file_name(OsStr::from_bytes(name)))
    };
    Ok(name())
}
