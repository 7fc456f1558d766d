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
use decant_libvirt::{Connection, Domain, DomainXml, Error};

use crate::plan::{DiskPlan, Handling, Located};
use crate::storage::copies::estimate::thin_bytes;
use crate::storage::error::DiskError;
use crate::storage::marking::Marked;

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

    /// The disks whose copies have all that the guest sees, and no chain in the disks `sent`.
    pub(crate) fn flat_copies(&self, sent: &[Disk]) -> Vec<&str> {
        let is_flat = |image: &&Located| match &image.handling {
            Handling::Copied { disk, is_top_only: true, .. } => disk.backing_formats.is_empty(),
            Handling::Copied { disk, .. } => !lists_chain(sent, disk),
            _ => false,
        };
        self.images.iter().filter(is_flat).map(|it| it.target.as_str()).collect()
    }

    /// What the header of a copy that is not flat may name. `None` if the disks `sent` and the `defined`
    /// ones both list its chain, so that nothing follows that header.
    fn below(
        &self,
        (disk, is_top_only): (&Disk, bool),
        (sent, defined): (&[Disk], &[Disk]),
        carrier: MigrationEngine,
    ) -> Result<Option<Below>, String> {
        let is_sent = lists_chain(sent, disk);
        let Some(format) = disk.backing_formats.first().cloned() else { return Ok(None) };
        if is_sent && lists_chain(defined, disk) {
            return Ok(None);
        }
        let mut own = self.images.iter().filter(|it| it.target == disk.target);
        let base = own.find(|it| !it.is_copied()).filter(|_| disk.on_network.is_empty());
        let path = base.map(|base| match &base.there {
            Source::File(path) | Source::Device(path) => path.clone(),
            Source::Volume(..) => base.path.clone(),
        });
        if is_sent && is_top_only && path.is_none() && !defined.is_empty() {
            return Err(format!(
                "only the live XML lists the backing image of {} on the network, so nothing proves the \
                 one that its next start would get; list it in the definition too, or copy the whole disk",
                disk.target
            ));
        }
        // The engine copies all of the disk into an image that lies on nothing.
        let is_needed = is_top_only && carrier != MigrationEngine::Decant;
        Ok(Some(Below { path, format, is_needed }))
    }

    /// Tells the destination what each copy must lie on. `defined` is empty if no definition goes along.
    pub(crate) fn mark_chains(
        &self,
        (sent, defined): (&[Disk], &[Disk]),
        carrier: MigrationEngine,
        marked: &mut [Marked],
    ) -> Result<(), String> {
        let flat = self.flat_copies(sent);
        // The engine writes the zeros too, if either XML lists a base: see `Exported::invite`.
        let skips_zeros = carrier != MigrationEngine::Decant;
        if skips_zeros {
            check_nothing_shows_through(&flat, defined)?;
        }
        for Marked { image, handling, .. } in marked {
            if let Handling::Copied { disk, is_top_only, .. } = handling
                && let Expected::Vacant { is_flat, below, meets_own_definition, .. } =
                    &mut image.expected
            {
                *is_flat |= flat.contains(&&*disk.target);
                *meets_own_definition = *is_flat && skips_zeros && defined.is_empty();
                if !*is_flat {
                    *below = self.below((disk, *is_top_only), (sent, defined), carrier)?;
                }
            }
        }
        Ok(())
    }

    fn is_only_below(&self, targets: &[&str], path: &Path) -> bool {
        let mut uses = self.images.iter().filter(|it| it.path == path).peekable();
        uses.peek().is_some() && uses.all(|it| !it.is_copied() && targets.contains(&&*it.target))
    }
}

fn lists_chain(disks: &[Disk], disk: &Disk) -> bool {
    disks.iter().any(|it| it.target == disk.target && !it.backing_formats.is_empty())
}

/// Fails if the `defined` disks put a backing file below one of the `flat` copies. libvirt's copy may leave
/// zeros unwritten in an image that lies on nothing, so that file would show through at the next start.
fn check_nothing_shows_through(flat: &[&str], defined: &[Disk]) -> Result<(), String> {
    let mut overlays = defined.iter().filter(|it| !it.backing_formats.is_empty());
    overlays.find(|it| flat.contains(&&*it.target)).map_or(Ok(()), |Disk { target, .. }| {
        Err(format!(
            "the definition that the destination would have lists a backing file for {target}, whose data \
             would show through the whole copy at the next start; take that `<backingStore>` out \
             of the definition, or pass `--persistent-xml` without it"
        ))
    })
}

/// On the destination: the same, for its own definition and a flat copy at `path`.
pub(crate) fn check_own_definition(
    libvirt: &mut Connection,
    domain: &Domain,
    path: &Path,
) -> Result<(), DiskError> {
    let Some(definition) = libvirt.definition(domain)? else { return Ok(()) };
    let disks = Disk::all_in(&definition)?;
    let mut path_of = |disk: &Disk| libvirt.path_of(disk.image.as_ref()?).ok()?;
    let flat = disks.iter().filter(|it| path_of(it).as_deref() == Some(path));
    Ok(check_nothing_shows_through(&Vec::from_iter(flat.map(|it| &*it.target)), &disks)?)
}

/// On the destination: the definition that a domain is to get for the `offered` one. QEMU has opened the `flat` copies
/// on nothing, and leaves unwritten what a resize adds to them. So no definition may put a backing file below one.
pub(crate) fn definition_over(
    flat: &[&Disk],
    offered: Option<&str>,
    own: Option<&str>,
) -> Result<Option<String>, DiskError> {
    let Some(xml) = offered.or(own).map(DomainXml::parse).transpose()? else { return Ok(None) };
    let mut overlays = xml.disks();
    overlays.retain(|disk| {
        !disk.backing_formats.is_empty() && flat.iter().any(|copy| copy.image == disk.image)
    });
    let targets = Vec::from_iter(overlays.iter().map(|disk| &*disk.target));
    match offered {
        None => Ok(check_nothing_shows_through(&targets, &overlays).map(|()| None)?),
        Some(offered) if targets.is_empty() => Ok(Some(offered.into())),
        Some(_) => Ok(Some(xml.without_chains(&targets))),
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
                *space = thin_bytes(libvirt, (disk, path), format, false, carrier)?;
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

    const ON_NETWORK: &str = "<source file='/top'/><backingStore><format type='raw'/>\
                              <source protocol='nbd' name='base'/></backingStore>";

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
        DiskPlan { images, ..DiskPlan::new(crate::Chooser::Caller) }
    }

    #[test]
    fn a_copy_with_no_proven_image_below_it_lies_on_nothing() {
        for (disk, is_top_only, sent, is_flat) in [
            (OVERLAY, false, PLAIN, true),
            (PLAIN, false, PLAIN, true),
            (PLAIN, true, PLAIN, true),
            (OVERLAY, false, OVERLAY, false),
            (OVERLAY, true, PLAIN, false),
            (ON_NETWORK, false, ON_NETWORK, false),
        ] {
            let plan = plan(disk, is_top_only, false);
            assert_eq!(
                plan.flat_copies(&disks(sent)) == ["vda"],
                is_flat,
                "{disk} {is_top_only} {sent}"
            );
        }
    }

    #[test]
    fn a_top_images_header_must_name_its_base_unless_both_xmls_do() {
        let below = |disk, sent, defined| {
            let xmls = (&disks(sent)[..], &disks(defined)[..]);
            plan(disk, true, disk == OVERLAY).below(
                (&disks(disk)[0], true),
                xmls,
                MigrationEngine::Libvirt,
            )
        };
        let base = |path: Option<&str>| {
            Ok(Some(Below { path: path.map(Into::into), format: "raw".into(), is_needed: true }))
        };
        for (sent, defined) in [(PLAIN, PLAIN), (OVERLAY, PLAIN), (PLAIN, OVERLAY)] {
            assert_eq!(below(OVERLAY, sent, defined), base(Some("/base")));
        }
        assert_eq!(below(OVERLAY, OVERLAY, OVERLAY), Ok(None));
        assert_eq!(below(ON_NETWORK, PLAIN, PLAIN), base(None));
        below(ON_NETWORK, ON_NETWORK, PLAIN).unwrap_err();
    }

    #[test]
    fn a_definition_puts_no_backing_file_below_a_flat_copy() {
        check_nothing_shows_through(&["vda"], &disks(OVERLAY)).unwrap_err();
        check_nothing_shows_through(&["vda"], &disks(PLAIN)).unwrap();
        check_nothing_shows_through(&["vdb"], &disks(OVERLAY)).unwrap();
    }

    #[test]
    fn a_definition_loses_the_chain_of_a_flat_copy_alone_and_one_that_stays_is_refused() {
        let xml = |disk| {
            format!("<domain><devices><disk><target dev='vda'/>{disk}</disk></devices></domain>")
        };
        let (overlay, flat, other) = (xml(OVERLAY), disks(PLAIN), disks("<source file='/other'/>"));
        let over = |flat: &[Disk], offered, own| definition_over(&[&flat[0]], offered, own);
        let stripped = over(&flat, Some(&overlay), None).unwrap().unwrap();
        assert_eq!(Disk::all_in(&stripped).unwrap(), flat);
        assert_eq!(over(&other, Some(&overlay), None).unwrap().as_ref(), Some(&overlay));
        over(&flat, None, Some(&overlay)).unwrap_err();
        assert_eq!(over(&other, None, Some(&overlay)).unwrap(), None);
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
