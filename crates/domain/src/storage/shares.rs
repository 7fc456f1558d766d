//! Proves the shared storage that a domain writes to, and that is no disk: virtiofs shares, and UEFI variables.
//!
//! A destination that has not mounted such storage has an empty directory in its place, which would take the
//! guest's writes. So the source puts a marker in each share, which the destination must find. That marker
//! goes as an image of its own, which no QEMU opens.

use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_api::disks::{Expected, Image, marker_path};
use decant_libvirt::DomainXml;
use decant_vmm::disks::{Marks, is_within};
use decant_vmm::storage::Storage;
use rustix::fs::FileType;

use super::marking::Marked;
use super::text;
use crate::Libvirt;
use crate::carrier::backends::servers::{mounts_of, with_mounts_below};
use crate::plan::Handling;
use crate::plan::facts::Facts;

/// How many entries of a share are searched for a file to lock.
const MAX_ENTRIES: usize = 1000;

impl Libvirt {
    /// Marks that storage, for a destination that gets the XML `sent`, or else the domain's own.
    pub(crate) fn mark_shares(
        &self,
        marks: &Marks,
        facts: &Facts,
        sent: Option<&str>,
    ) -> Result<Vec<Marked>, String> {
        let live = DomainXml::parse(&facts.xml).map_err(text)?;
        let sent = DomainXml::parse(sent.unwrap_or(&facts.xml)).map_err(text)?;
        let definition = facts.definition.as_deref().map(DomainXml::parse).transpose();
        let definition = definition.map_err(text)?;
        let mut shares =
            BTreeSet::from_iter(live.served_directories().zip(sent.served_directories()));
        let defined = definition.iter().flat_map(DomainXml::served_directories);
        shares.extend(defined.map(|share| (share, share)));
        shares.retain(|(here, _)| !self.is_vouched(here));

        let mut marked = Vec::new();
        for (here, there) in shares {
            let failed =
                |error| format!("its share `{here}` cannot be proven to be shared: {error}");
            for (name, expected) in mark_share(marks, here.as_ref()).map_err(failed)? {
                marked.push(unopened(
                    Path::new(here).join(&name),
                    Path::new(there).join(name),
                    expected,
                ));
            }
        }
        let (own, theirs) = (variables_of(&live), variables_of(&sent));
        for path in own.intersection(&theirs).filter(|path| is_within(path, &self.directories)) {
            let expected = marks.add_unopened(path, false)?;
            marked.extend(expected.map(|expected| unopened(path.clone(), path.clone(), expected)));
        }
        Ok(marked)
    }

    /// On a destination: fails if a share has a mount in it that has passed no proof, which the guest would see
    /// in place of its files. `proofs` has the path of each image that passed, and the ID of its mount.
    pub(crate) fn check_mounts_in_shares(
        &self,
        xml: &DomainXml<'_>,
        proofs: &[(PathBuf, u64)],
    ) -> Result<(), String> {
        // A source that vouches for a share sends no proof of it.
        let has_proofs = |share: &&str| proofs.iter().any(|(path, _)| path.starts_with(share));
        for share in xml.served_directories().filter(|it| !self.is_vouched(it)).filter(has_proofs) {
            let unproven = unproven_mount(share.as_ref(), proofs)
                .map_err(|error| format!("cannot inspect its share `{share}`: {error}"))?;
            if let Some(point) = unproven {
                return Err(format!(
                    "`{}` is a mount within the guest's virtiofs share here, and none on its source; \
                     give both hosts the same mounts there",
                    point.display()
                ));
            }
        }
        Ok(())
    }
}

/// On a destination: words the failed proof of an image that its QEMU is not expected to open.
pub(crate) fn explain(image: &Image, why: &str) -> String {
    match (&image.expected, image.path.parent()) {
        (Expected::Marked { marker, .. }, Some(share))
            if marker_path(&image.path, *marker) == image.path =>
        {
            format!(
                "`{}` is not the directory that the guest has by virtiofs on its source; mount \
                 the same storage there ({why})",
                share.display()
            )
        }
        _ => format!("in its definition, {why}"),
    }
}

fn unproven_mount(share: &Path, proofs: &[(PathBuf, u64)]) -> io::Result<Option<PathBuf>> {
    let storage = Storage::spawn()?;
    let real = storage.real_path(storage.find(share)?)?;
    for point in with_mounts_below(&real, &mounts_of("self")?) {
        // A later mount may hide one, whose path then leads into that, or nowhere.
        let mount = match storage.find(&point) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            found => storage.cached_stat(found?)?.mount,
        };
        if !proofs.iter().any(|(path, proven)| *proven == mount && path.starts_with(share)) {
            return Ok(Some(point));
        }
    }
    Ok(None)
}

fn variables_of(xml: &DomainXml<'_>) -> BTreeSet<PathBuf> {
    let flash = xml.writable_flash().into_iter().filter_map(|chip| chip.path);
    flash.chain(xml.variable_store()).collect()
}

fn unopened(path: PathBuf, there: PathBuf, expected: Expected) -> Marked {
    let image = Image { only_defined: true, ..Image::new(there, expected) };
    Marked { image, path, handling: Handling::Shared }
}

/// What a destination must find for each mount of a share, by its path in that share.
fn mark_share(marks: &Marks, share: &Path) -> io::Result<Vec<(PathBuf, Expected)>> {
    let real = marks.storage.real_path(marks.storage.find(share)?)?;
    let mounts = with_mounts_below(&real, &mounts_of("self")?);
    let mark = |mount: &PathBuf| {
        let (path, expected) = mark_mount(marks, mount, &mounts)?;
        Ok((path.strip_prefix(&real).map_err(io::Error::other)?.into(), expected))
    };
    mounts.iter().map(mark).collect()
}

/// The regular file nearest to the top of a mount, among its first entries. The other `mounts` do not count.
fn first_file(mount: &Path, mounts: &[PathBuf]) -> io::Result<Option<PathBuf>> {
    let mut entries = VecDeque::from_iter(fs::read_dir(mount)?.flatten().take(MAX_ENTRIES));
    let mut room = MAX_ENTRIES - entries.len();
    while let Some(entry) = entries.pop_front() {
        if mounts.contains(&entry.path()) {
            continue;
        }
        let Ok(metadata) = entry.metadata() else { continue };
        if metadata.is_file() {
            return Ok(Some(entry.path()));
        } else if metadata.is_dir() {
            let below = fs::read_dir(entry.path()).into_iter().flatten().flatten();
            entries.extend(below.take(room).inspect(|_| room -= 1));
        }
    }
    Ok(None)
}

/// Where no marker can be made, one of the files stands for its directory, and is proven as a disk is.
fn mark_mount(marks: &Marks, mount: &Path, mounts: &[PathBuf]) -> io::Result<(PathBuf, Expected)> {
    let (storage, marker) = (&marks.storage, rand::random());
    let (directory, path) = (storage.find(mount)?, marker_path(&mount.join("file"), marker));
    let file = match storage.stat(directory)?.kind {
        FileType::Directory => match storage.mark(directory, &path) {
            Ok(_) => {
                let name = path.file_name().unwrap_or_default().to_string_lossy().into();
                return Ok((path, Expected::Marked { name, marker, lock: None, bytes: Some(0) }));
            }
            Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
            Err(_) => first_file(mount, mounts)?,
        },
        _ => Some(mount.into()),
    };
    let expected = file.as_ref().map(|file| marks.add_unopened(file, false)).transpose();
    file.zip(expected.map_err(io::Error::other)?.flatten()).ok_or_else(|| {
        io::Error::other(format!(
            "{} has no file, and this host can make none there; put one there, or if every host \
             mounts it, list the share in `vouched_servers`",
            mount.display()
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_file_of_another_mount_stands_for_a_share_even_on_the_same_device() {
        let share = tempfile::tempdir().unwrap();
        let path = |name| share.path().join(name);
        for file in ["bound file", "bound/file", "own/deep/file"].map(path) {
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, "")).unwrap();
        }
        let mounts = ["", "bound", "bound file"].map(path);
        assert_eq!(first_file(share.path(), &mounts).unwrap(), Some(path("own/deep/file")));
    }
}
