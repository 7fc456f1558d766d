//! The images that a tenant has given an arrived guest before its resume.
//!
//! From Finish on libvirt accepts a snapshot or a new disk. To give the guest back for such an unproven
//! file would undo a command that has succeeded. The same command a moment later needs no proof either.

use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain};
use decant_vmm::storage::Storage;

use crate::inventory::descriptors::FileId;

/// The files that libvirt has added to the domain since it described it as `prepared_xml`.
pub(super) fn since(
    prepared_xml: &str,
    connection: &mut Connection,
    domain: &Domain,
) -> Result<Vec<FileId>, Box<dyn std::error::Error>> {
    // A command for the monitor waits for a snapshot that is under way.
    connection.qmp(domain, "query-status", serde_json::json!({}))?;
    let (before, now) = (Disk::all_in(prepared_xml)?, connection.disks(domain, false)?);
    let (storage, mut files) = (Storage::spawn()?, Vec::new());
    for source in added(&before, &now) {
        if let Some(path) = connection.path_of(source)? {
            files.push(FileId::of(&storage.cached_stat(storage.find(&path)?)?));
        }
    }
    Ok(files)
}

/// Only a disk with a new top counts. Below an old one, libvirt lists whatever a header names.
fn added<'a>(before: &'a [Disk], now: &'a [Disk]) -> impl Iterator<Item = &'a Source> {
    let is_as_before = |disk: &Disk| {
        before.iter().any(|old| (&old.target, &old.image) == (&disk.target, &disk.image))
    };
    let is_new =
        |source: &&Source| !before.iter().flat_map(Disk::sources).any(|old| old == *source);
    now.iter().filter(move |disk| !is_as_before(disk)).flat_map(Disk::sources).filter(is_new)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One disk, with this chain from the top down.
    fn chain(files: &[&str]) -> Vec<Disk> {
        let source = |file| format!("<source file='/{file}'/>");
        let below = files[1..].iter().rfold(String::new(), |inner, file| {
            format!("<backingStore type='file'>{}{inner}</backingStore>", source(file))
        });
        let disk =
            format!("<disk type='file'>{}{below}<target dev='vda'/></disk>", source(&files[0]));
        Disk::all_in(&format!("<domain><devices>{disk}</devices></domain>")).unwrap()
    }

    #[test]
    fn only_a_new_top_adds_files() {
        let count = |now: &[&str]| added(&chain(&["a"]), &chain(now)).count();
        assert_eq!(count(&["a"]), 0);
        assert_eq!(count(&["a", "named-by-a-header"]), 0);
        assert_eq!(count(&["second", "first", "a"]), 2);
    }
}
