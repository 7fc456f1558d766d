//! What a copy lies on, in a move that the proxy's caller has set up. The domain's next start must find the
//! chain on which the copy was made: in its definition, or else in the copy's header.
//!
//! That caller may ask for a copy of an overlay alone, onto a backing file that has other contents
//! on the destination. Each of Nova's hosts makes its own for swap and for ephemeral disks. The copy then
//! takes in all that the guest sees, and needs no backing file.

use std::path::{Path, PathBuf};

use decant_api::MigrationEngine;
use decant_api::disks::{Below, Expected};
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Error};

use crate::disks::marking::{Marked, thin_bytes};
use crate::disks::plan::{DiskPlan, Handling, Located};

impl DiskPlan {
    /// The disks to copy whole, so that none needs an image that differs. Fails with the difference of one
    /// that is needed all the same. The destination opens any chain that is listed in the disks `sent`,
    /// which are those of its XML and of its definition.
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
            let mut same = sent.iter().filter(|it| it.target == *target).peekable();
            self.images.iter().any(is_copied)
                && same.peek().is_some()
                && same.all(|it| it.below.is_empty())
        };
        let differing =
            self.images.iter().filter(|image| differences.iter().any(|it| it.0 == image.path));
        let targets = Vec::from_iter(differing.map(|it| it.target.as_str()).filter(can_be_flat));
        match differences.iter().find(|it| !self.is_only_below(&targets, &it.0)) {
            Some((_, why)) => Err(why.clone()),
            None => Ok(targets),
        }
    }

    /// The disks whose copies have all that the guest sees, with no proven image below them.
    pub(crate) fn flat_copies(&self) -> Vec<&str> {
        let is_flat = |image: &&Located| {
            let Handling::Copied { disk, is_top_only, .. } = &image.handling else { return false };
            let mut same = self.images.iter().filter(|it| it.target == image.target);
            (!is_top_only || disk.backing_formats.is_empty()) && same.all(Located::is_copied)
        };
        self.images.iter().filter(is_flat).map(|it| it.target.as_str()).collect()
    }

    /// Says what each copy's header may name, if the disks `sent` list its chain, so that the waiting QEMU
    /// ignores that header, and the `defined` ones do not.
    pub(crate) fn mark_below(
        &self,
        (sent, defined): (&[Disk], &[Disk]),
        carrier: Option<MigrationEngine>,
        marked: &mut [Marked],
    ) {
        for Marked { image, handling, .. } in marked {
            if let Handling::Copied { disk, is_top_only, .. } = handling
                && let Expected::Vacant { below, .. } = &mut image.expected
                && lists_chain(sent, disk)
                && !lists_chain(defined, disk)
                && disk.on_network.is_empty()
                && let Some(base) =
                    self.images.iter().find(|it| it.target == disk.target && !it.is_copied())
            {
                let path = match &base.there {
                    Source::File(path) | Source::Device(path) => path.clone(),
                    Source::Volume(..) => base.path.clone(),
                };
                // The engine copies all of the disk into an image that lies on nothing.
                let is_needed = *is_top_only && carrier != Some(MigrationEngine::Decant);
                *below = Some(Below { path, is_needed });
            }
        }
    }

    fn is_only_below(&self, targets: &[&str], path: &Path) -> bool {
        let mut uses = self.images.iter().filter(|it| it.path == path).peekable();
        uses.peek().is_some() && uses.all(|it| !it.is_copied() && targets.contains(&&*it.target))
    }
}

fn lists_chain(disks: &[Disk], disk: &Disk) -> bool {
    disks.iter().any(|it| it.target == disk.target && !it.below.is_empty())
}

/// Keeps the copies of those `targets` off any backing file that the header at their place names.
pub(crate) fn mark_flat(targets: &[&str], marked: &mut [Marked]) {
    for Marked { image, handling, .. } in marked {
        if let Handling::Copied { disk, .. } = handling
            && let Expected::Vacant { is_flat, .. } = &mut image.expected
        {
            *is_flat |= targets.contains(&&*disk.target);
        }
    }
}

/// Fails if the `defined` disks put a backing file below one of the `flat` copies. libvirt's copy may leave
/// zeros unwritten in an image that lies on nothing, so that file would show through at the next start.
pub(crate) fn check_nothing_shows_through(flat: &[&str], defined: &[Disk]) -> Result<(), String> {
    let mut overlays = defined.iter().filter(|it| !it.backing_formats.is_empty());
    overlays.find(|it| flat.contains(&&*it.target)).map_or(Ok(()), |Disk { target, .. }| {
        Err(format!(
            "the definition that would go along lists a backing file for {target}, whose data \
             would show through the whole copy at the next start; take that `<backingStore>` out \
             of the definition, or pass `--persistent-xml` without it"
        ))
    })
}

/// Drops the proofs of what lies below those `targets`, and has the destination expect whole copies.
pub(crate) fn flatten(
    libvirt: &mut Connection,
    (plan, carrier): (&DiskPlan, MigrationEngine),
    targets: &[&str],
    marked: &mut Vec<Marked>,
) -> Result<(), Error> {
    marked.retain(|it| !plan.is_only_below(targets, &it.path));
    mark_flat(targets, marked);
    for Marked { image, path, handling } in marked {
        if let Handling::Copied { disk, format, .. } = handling
            && let Expected::Vacant { is_flat, thin_bytes: space, .. } = &mut image.expected
        {
            // QEMU's stream copies all disks in one manner.
            if *is_flat || carrier == MigrationEngine::Libvirt {
                *space = thin_bytes(libvirt, (disk, path), format, false, Some(carrier))?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str = "<source file='/top'/>";
    const OVERLAY: &str = "<source file='/top'/>\
                           <backingStore><format type='raw'/><source file='/base'/></backingStore>";

    fn disks(disk: &str) -> Vec<Disk> {
        let xml =
            format!("<domain><devices><disk><target dev='vda'/>{disk}</disk></devices></domain>");
        Disk::all_in(&xml).unwrap()
    }

    fn plan(disk: &str, is_top_only: bool, proves_base: bool) -> DiskPlan {
        let located = |path: &str, handling| Located {
            target: "vda".into(),
            path: path.into(),
            there: Source::File(path.into()),
            handling,
        };
        let (disk, format) = (disks(disk).remove(0).into(), "qcow2".into());
        let mut images = vec![located("/top", Handling::Copied { disk, format, is_top_only })];
        images.extend(proves_base.then(|| located("/base", Handling::SharedOrCompared)));
        DiskPlan::of_images(images)
    }

    #[test]
    fn a_copy_with_no_proven_image_below_it_lies_on_nothing() {
        for (disk, is_top_only, proves_base, is_flat) in [
            (OVERLAY, false, false, true),
            (PLAIN, false, false, true),
            (PLAIN, true, false, true),
            (OVERLAY, false, true, false),
            (OVERLAY, true, true, false),
            // Its base is on the network, say.
            (OVERLAY, true, false, false),
        ] {
            let plan = plan(disk, is_top_only, proves_base);
            assert_eq!(
                plan.flat_copies() == ["vda"],
                is_flat,
                "{disk} {is_top_only} {proves_base}"
            );
        }
    }

    #[test]
    fn a_definition_puts_no_backing_file_below_a_flat_copy() {
        check_nothing_shows_through(&["vda"], &disks(OVERLAY)).unwrap_err();
        check_nothing_shows_through(&["vda"], &disks(PLAIN)).unwrap();
        check_nothing_shows_through(&["vdb"], &disks(OVERLAY)).unwrap();
    }

    #[test]
    fn a_base_that_only_the_definition_lists_may_not_differ() {
        let (plan, differences) = (plan(OVERLAY, true, true), [("/base".into(), "differs".into())]);
        let flattened =
            |defined| plan.flattened_for(&differences, &[disks(PLAIN), disks(defined)].concat());
        assert_eq!(flattened(PLAIN), Ok(vec!["vda"]));
        assert_eq!(flattened(OVERLAY), Err("differs".into()));
    }
}
