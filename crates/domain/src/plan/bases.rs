//! The backing files of a copied overlay. The engine copies only the overlay if the destination has
//! them too, and otherwise all that the guest sees.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use decant_api::disks::{Base, Expected, Image};
use decant_libvirt::disks::Source;
use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::disks::{Marks, is_within};

use crate::Libvirt;
use crate::plan::Handling;
use crate::storage::marking::Marked;
use crate::storage::mirror::{can_copy_top_only, chain_of};

/// The most that a move reads in order to compare backing files that it can do without. A controller
/// waits only so long for the proof.
const MAX_COMPARED_BYTES: u64 = 8 << 30;

impl Libvirt {
    /// Adds to each copied overlay the proof of its backing files, where they can all be proven.
    pub(crate) fn offer_bases(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
        marks: &Marks,
        marked: &mut [Marked],
    ) -> Result<(), Error> {
        let mut known = Vec::from_iter(marked.iter().map(|it| it.image.clone()));
        known.retain(|it| !it.only_defined);
        let mut budget = MAX_COMPARED_BYTES;
        let mut prove = |source: &Source| {
            let Source::File(path) = source else { return None };
            if known.iter().all(|it| it.path != *path) {
                let expected = self.mark_base(marks, path, &mut budget)?;
                known.push(Image::new(path.clone(), expected));
            }
            known.iter().find(|it| it.path == *path).cloned()
        };
        for Marked { image, path, handling } in marked {
            if let Handling::Copied { disk, .. } = handling
                && let Expected::Vacant { base, .. } = &mut image.expected
                && let Some((_, format)) = chain_of(disk).and_then(|it| it.into_iter().next())
                && can_copy_top_only(libvirt, domain)?
                && let Ok(top_bytes) = path.metadata().map(|it| it.blocks() * 512)
                && let Some(images) = disk.below.iter().map(&mut prove).collect()
            {
                *base = Some(Base { images, format, top_bytes });
            }
        }
        Ok(())
    }

    fn mark_base(&self, marks: &Marks, path: &Path, budget: &mut u64) -> Option<Expected> {
        if !is_within(path, &self.local_directories) {
            return is_within(path, &self.directories).then(|| marks.add(path).ok())?;
        }
        *budget = budget.checked_sub(path.metadata().ok()?.len())?;
        marks.hash(path).ok()
    }
}
