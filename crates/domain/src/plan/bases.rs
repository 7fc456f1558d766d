//! The backing files of a copied overlay. The engine copies only the overlay if the destination has
//! them too, and otherwise all that the guest sees.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use decant_api::MigrationEngine;
use decant_api::disks::{Base, Expected, Image};
use decant_libvirt::Domain;
use decant_libvirt::disks::Source;
use decant_vmm::disks::{Marks, hash_ahead, is_within};
use decant_vmm::storage::Storage;

use crate::Libvirt;
use crate::plan::Handling;
use crate::storage::error::DiskError;
use crate::storage::marking::Marked;
use crate::storage::mirror::chain_of;

impl Libvirt {
    /// On a source: begins to hash the files that a domain's move would compare, and lists those that it
    /// would have to wait for. The destination does well to [begin too](Self::hash_ahead).
    pub fn hash_compared(
        &self,
        domain: &Domain,
        carrier: MigrationEngine,
    ) -> Result<Vec<PathBuf>, DiskError> {
        if self.local_directories.is_empty() {
            return Ok(Vec::new());
        }
        let mut disks = self.connect()?.disks(domain, false)?;
        // QEMU's stream copies a disk with its backing files.
        disks.retain(|disk| carrier == MigrationEngine::Decant || !disk.is_writable);
        let read = disks.iter().flat_map(|disk| disk.sources().filter(|it| !disk.writes_to(it)));
        let files = read.filter_map(|source| match source {
            Source::File(path) => Some(path.clone()),
            _ => None,
        });
        Ok(self.hash_ahead(files.collect())?)
    }

    /// Begins to hash those of the files that are large and local, and lists those that it is not done with.
    pub fn hash_ahead(&self, mut files: Vec<PathBuf>) -> io::Result<Vec<PathBuf>> {
        files.retain(|path| is_within(path, &self.local_directories));
        if !files.is_empty() {
            let storage = Storage::spawn()?;
            files.retain(|path| hash_ahead(&storage, path).unwrap_or(false));
        }
        Ok(files)
    }

    /// Adds to each copied overlay the proof of its backing files, where they can all be proven.
    pub(crate) fn offer_bases(&self, marks: &Marks, marked: &mut [Marked]) {
        let mut known = Vec::from_iter(marked.iter().map(|it| it.image.clone()));
        known.retain(|it| !it.only_defined);
        let mut prove = |source: &Source| {
            let Source::File(path) = source else { return None };
            if known.iter().all(|it| it.path != *path) {
                let expected = self.mark_base(marks, path)?;
                known.push(Image::new(path.clone(), expected));
            }
            known.iter().find(|it| it.path == *path).cloned()
        };
        for Marked { image, path, handling } in marked {
            if let Handling::Copied { disk, .. } = handling
                && let Expected::Vacant { base, .. } = &mut image.expected
                && let Some((_, format)) = chain_of(disk).and_then(|it| it.into_iter().next())
                && let Ok(top_bytes) = path.metadata().map(|it| it.blocks() * 512)
                && let Some(images) = disk.below.iter().map(&mut prove).collect()
            {
                *base = Some(Base { images, format, top_bytes });
            }
        }
    }

    fn mark_base(&self, marks: &Marks, path: &Path) -> Option<Expected> {
        if !is_within(path, &self.local_directories) {
            return is_within(path, &self.directories).then(|| marks.add(path).ok())?;
        }
        marks.hash(path).ok()
    }
}
