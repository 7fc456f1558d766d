//! The proxy's caller may ask for a copy of an overlay alone, onto a backing file that has other contents
//! on the destination. Each of Nova's hosts makes its own for swap and for ephemeral disks. The copy then
//! takes in all that the guest sees, and needs no backing file.

use std::path::{Path, PathBuf};

use decant_api::MigrationEngine;
use decant_api::disks::Expected;
use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Error};

use crate::disks::marking::{Marked, thin_bytes};
use crate::disks::plan::{DiskPlan, Handling, Located};

impl DiskPlan {
    /// The disks to copy whole, so that none needs an image that differs. Fails with the difference of one
    /// that is needed all the same. The destination opens any chain that is listed in the disks `sent`.
    pub(crate) fn flattened_for(
        &self,
        differences: &[(PathBuf, String)],
        sent: &[Disk],
    ) -> Result<Vec<&str>, String> {
        let can_be_flat = |target: &&str| {
            let is_copied = |it: &Located| {
                matches!(&it.handling, Handling::Copied { disk, .. }
                    if disk.target == *target && disk.on_network.is_empty())
            };
            self.images.iter().any(is_copied)
                && sent.iter().any(|it| it.target == *target && it.below.is_empty())
        };
        let differing =
            self.images.iter().filter(|image| differences.iter().any(|it| it.0 == image.path));
        let targets = Vec::from_iter(differing.map(|it| it.target.as_str()).filter(can_be_flat));
        match differences.iter().find(|it| !self.is_only_below(&targets, &it.0)) {
            Some((_, why)) => Err(why.clone()),
            None => Ok(targets),
        }
    }

    fn is_only_below(&self, targets: &[&str], path: &Path) -> bool {
        let mut uses = self.images.iter().filter(|it| it.path == path).peekable();
        uses.peek().is_some() && uses.all(|it| !it.is_copied() && targets.contains(&&*it.target))
    }
}

/// Drops the proofs of what lies below those `targets`, and has the destination expect whole copies.
pub(crate) fn flatten(
    libvirt: &mut Connection,
    (plan, carrier): (&DiskPlan, MigrationEngine),
    targets: &[&str],
    marked: &mut Vec<Marked>,
) -> Result<(), Error> {
    marked.retain(|it| !plan.is_only_below(targets, &it.path));
    for Marked { image, path, handling } in marked {
        if let Handling::Copied { disk, format, .. } = handling
            && let Expected::Vacant { is_flat, thin_bytes: space, .. } = &mut image.expected
        {
            *is_flat = targets.contains(&&*disk.target);
            // QEMU's stream copies all disks in one manner.
            if *is_flat || carrier == MigrationEngine::Libvirt {
                *space = thin_bytes(libvirt, (disk, path), format, false, Some(carrier))?;
            }
        }
    }
    Ok(())
}
