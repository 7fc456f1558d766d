//! The proof of a caller's disks, which the source leads: it asks the destination about each image.

use std::path::PathBuf;

use decant_api::MigrationEngine;
use decant_api::disks::{Expected, Finding, Image, ServedImage};
use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain, XmlView};
use decant_vmm::disks::{Marks, can_grow_on_fuse, find_image, is_unlocked, verify};
use decant_vmm::storage::Storage;

use crate::disks::arriving::locate;
use crate::disks::descriptors::readable_files;
use crate::disks::flattening::flatten;
use crate::disks::marking::{
    Marked, Purpose, check_fit_to_leave, check_no_snapshot, list_bitmaps, note_originals,
};
use crate::disks::network::ahead::compare_ahead;
use crate::disks::network::destination::renamed;
use crate::disks::network::source::redirect;
use crate::disks::plan::{Definition, DiskPlan, Handling, Located, Order};
use crate::disks::users::check_no_writer;
use crate::disks::{config_drive, text};
use crate::{Libvirt, find_qemu};

/// What the destination has found, once it has every image that is not copied.
pub struct Examined {
    /// Keep them until the destination has admitted the domain.
    pub marks: Marks,
    /// Those that QEMU will open, and the places of the copies.
    pub images: Vec<Image>,
    /// Whether the destination could miss the growth of an image.
    pub may_miss_growth: bool,
    /// The qcow2 files whose locks do not reach the destination.
    pub unlocked: Vec<PathBuf>,
    /// Whether a disk is copied whole, though the caller has asked for its top image alone.
    pub is_flattened: bool,
}

impl Libvirt {
    /// On the source of a migration that libvirt makes by itself: has the destination
    /// [examine](Self::examine_disks) each image that is not copied.
    pub fn prove_passed_on(
        &self,
        domain: &Domain,
        order: Order<'_>,
        mut examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<Examined, String> {
        let mut libvirt = self.connect().map_err(text)?;
        let plan = self.plan_for_caller(&mut libvirt, domain, order)?;
        // No agent has a turn between the end of such a copy and the guest's start on it.
        let is_unflushed = |it: &&Located| matches!(&it.handling, Handling::Copied { disk, .. } if disk.ignores_flushes);
        if let Some(Located { target, .. }) = plan.images.iter().find(is_unflushed) {
            return Err(format!(
                "its disk {target} has `cache='unsafe'`, so libvirt's own migration would not flush \
                 its copy; restart it with another cache mode"
            ));
        }
        let examined =
            self.have_examined(&mut libvirt, domain, (&plan, order), None, &mut examine)?;
        let theirs = order.1.map(Disk::all_in).transpose().map_err(text)?.unwrap_or_default();
        compare_ahead(&mut libvirt, domain, (&examined.images, &theirs), examine)?;
        Ok(examined)
    }

    /// As [`Self::mark_disks`], for a caller's migration that decant makes itself. `examine` settles
    /// which of the images that are only read are shared, and which are each host's own.
    pub fn mark_for_caller(
        &self,
        domain: &Domain,
        carrier: MigrationEngine,
        order: Order<'_>,
        examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<Examined, String> {
        let mut libvirt = self.connect().map_err(text)?;
        let plan = self.plan_for_caller(&mut libvirt, domain, order)?;
        self.have_examined(&mut libvirt, domain, (&plan, order), Some(carrier), examine)
    }

    fn have_examined(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
        (plan, (_, destination_xml, definition)): (&DiskPlan, Order<'_>),
        carrier: Option<MigrationEngine>,
        mut examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<Examined, String> {
        let defined = definition.disks(libvirt, domain).map_err(text)?;
        let (marks, mut marked) = self.mark(libvirt, domain, (plan, carrier))?;
        let own = libvirt.xml(domain, XmlView::Live).map_err(text)?;
        let sent = Disk::all_in(destination_xml.unwrap_or(&own)).map_err(text)?;
        marked.iter().try_for_each(|it| check_no_snapshot(&marks, it)).map_err(text)?;
        note_originals(self, domain, (&marks, &marked), plan.chooser).map_err(text)?;
        let theirs = destination_xml.map(Disk::all_in).transpose().map_err(text)?;
        redirect(marked.iter_mut().map(|it| &mut it.image), &theirs.unwrap_or_default());
        if definition == Definition::GoesUnproven {
            let defined = Vec::from_iter(marked.extract_if(.., |it| it.image.only_defined));
            if let Some(Marked { path, .. }) =
                defined.iter().find(|it| it.handling == Handling::Shared)
            {
                return Err(format!(
                    "only its definition has {}; migrate it with `--p2p`, by TCP, TLS or ssh",
                    path.display()
                ));
            }
        }
        let (mut settled, mut asked): (Vec<_>, Vec<_>) =
            marked.into_iter().partition(|it| matches!(it.image.expected, Expected::Vacant { .. }));
        let (images, unlocked, is_flattened) = Default::default();
        let mut examined =
            Examined { marks, images, may_miss_growth: false, unlocked, is_flattened };
        let mut differences = Vec::new();
        while !asked.is_empty() {
            // A request has room for one disk's contents.
            let has_contents = |it: &Marked| {
                matches!(it.image.expected, Expected::Identical { contents: Some(_), .. })
            };
            let count = asked.iter().position(has_contents).map_or(asked.len(), |it| it + 1);
            let batch = Vec::from_iter(asked.drain(..count));
            let findings = examine(batch.iter().map(|it| it.image.clone()).collect())?;
            if findings.len() != batch.len() {
                return Err("the destination did not answer for every image".into());
            }
            for (mut marked, finding) in batch.into_iter().zip(findings) {
                match examined.note(plan, &mut marked, finding) {
                    Ok(true) => settled.extend((!marked.image.only_defined).then_some(marked)),
                    Ok(false) => asked.push(marked),
                    Err(why) if marked.handling == Handling::Compared && carrier.is_some() => {
                        differences.push((marked.path, why));
                    }
                    Err(why) => return Err(why),
                }
            }
        }
        if let Some(carrier) = carrier {
            if !differences.is_empty() {
                let flattened =
                    plan.flattened_for(&differences, &[&sent[..], &defined].concat())?;
                examined.is_flattened = true;
                flatten(libvirt, (plan, carrier), &flattened, &mut settled).map_err(text)?;
            }
            check_fit_to_leave(examined.marks.pid(), Purpose::Move).map_err(text)?;
            list_bitmaps(libvirt, domain, &mut settled, Purpose::Move).map_err(text)?;
        } else {
            examined.check_bitmaps_are_locked(libvirt, domain, &mut settled)?;
        }
        plan.mark_chains((&sent, &defined), carrier, &mut settled)?;
        examined.images = settled.into_iter().map(|it| it.image).collect();
        Ok(examined)
    }

    /// On the destination: compares each image with its source's. If `arriving` is set, it looks only
    /// at those of that domain.
    pub fn examine_disks(
        &self,
        images: &[Image],
        arriving: Option<&Domain>,
    ) -> Result<Vec<Finding>, String> {
        let (storage, mut libvirt) =
            (Storage::spawn().map_err(text)?, self.connect().map_err(text)?);
        let disks = arriving.map(|it| libvirt.disks(it, false)).transpose().map_err(text)?;
        let sources = disks.iter().flatten().flat_map(Disk::sources);
        let mut allowed = Vec::from_iter(sources.filter_map(|it| libvirt.path_of(it).ok()?));
        if let Some(qemu) = arriving.map(find_qemu).transpose().map_err(text)?.flatten() {
            let open = readable_files(&storage, qemu.pid()).map_err(text)?;
            allowed.extend(open.into_iter().map(|it| it.path));
        }
        let mut examine = |image @ Image { expected, .. }: &Image| {
            if let Expected::Served(served) = expected {
                let mut own = disks.iter().flatten().flat_map(|it| &it.on_network);
                // A QEMU that waits here already shows where it has looked.
                let there = match own.find(|it| it.location.is_same_name(&served.there)) {
                    Some(own) => own.location.clone(),
                    None if arriving.is_none() => served.there.clone(),
                    None => return Err(format!("{} is no image of the domain here", served.there)),
                };
                let served = ServedImage { there, ..served.clone() };
                self.verify_served(&served)?;
                let hashes =
                    served.probe.map(|it| self.probe(&served.there, &it)).unwrap_or_default();
                return Ok(Finding {
                    is_blank: served.copy.is_some(),
                    hashes,
                    ..Finding::default()
                });
            }
            let path = locate(&mut libvirt, image)?;
            if arriving.is_some() && !allowed.contains(&path) {
                return Err(format!("{} is no image of the domain here", path.display()));
            }
            if let Expected::Identical { contents: Some(contents), .. } = expected {
                config_drive::fill(&storage, &mut libvirt, &path, contents)
                    .map_err(|error| format!("cannot use `{}`: {error}", path.display()))?;
            }
            verify(&storage, &path, expected, &self.vouched_directories)?;
            check_no_writer(&storage, &mut libvirt, arriving, &path, expected)?;
            let (file, stat) = find_image(&storage, &path).map_err(text)?;
            Ok(Finding {
                may_miss_growth: can_grow_on_fuse(&storage, file, &stat).map_err(text)?,
                is_unlocked: is_unlocked(&storage, &path, expected)?,
                ..Finding::default()
            })
        };
        let refusal = |why| Finding { difference: Some(why), ..Finding::default() };
        Ok(images.iter().map(|it| examine(it).unwrap_or_else(refusal)).collect())
    }
}

impl Examined {
    /// For a call that is passed on, in which nobody can [check the bitmaps](super::bitmap_storage::check_loaded)
    /// before the guest runs.
    fn check_bitmaps_are_locked(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
        marked: &mut [Marked],
    ) -> Result<(), String> {
        let is_unlocked = |it: &Marked| {
            let has_no_locks =
                matches!(it.image.expected, Expected::Device { .. } | Expected::Served(_));
            it.handling == Handling::Shared && (has_no_locks || self.unlocked.contains(&it.path))
        };
        if marked.iter().any(is_unlocked) {
            list_bitmaps(libvirt, domain, marked, Purpose::DryRun).map_err(text)?;
        }
        let at_risk = marked.iter().find(|it| is_unlocked(it) && !it.image.bitmaps.is_empty());
        at_risk.map_or(Ok(()), |Marked { path, .. }| {
            Err(format!(
                "{} has bitmaps and no lock that both hosts see, so after libvirt's own migration \
                 the old copy could write to it; let decant move it, with `--live --p2p` and no \
                 option that decant leaves to libvirt, or delete its checkpoints",
                path.display()
            ))
        })
    }

    /// `false` if the destination is to be asked again: to compare an image that is not shared, or to take
    /// the contents of a [small one](config_drive) that differs.
    fn note(
        &mut self,
        plan: &DiskPlan,
        marked: &mut Marked,
        finding: Finding,
    ) -> Result<bool, String> {
        let Marked { image, path, handling } = marked;
        let is_file = !matches!(image.expected, Expected::Device { .. });
        // A destination of the last release passes any image on a server that is vouched for.
        if let (None, Expected::Served(ServedImage { name, there, copy, .. })) =
            (&finding.difference, &image.expected)
        {
            if copy.is_some() && !finding.is_blank {
                return Err(format!(
                    "the destination has not checked that {there} is blank; upgrade decant there"
                ));
            } else if there.to_string() != *name {
                return Err(renamed(name, there));
            }
        }
        match finding.difference {
            None if image.only_defined => {}
            None => {
                if let Expected::Identical { contents, .. } = &mut image.expected {
                    *contents = None;
                }
                self.may_miss_growth |= *handling == Handling::Shared && finding.may_miss_growth;
                self.unlocked.extend(finding.is_unlocked.then(|| path.clone()));
            }
            Some(why) if *handling == Handling::SharedOrCompared && is_file => {
                *handling = Handling::Compared;
                image.expected = match image.only_defined {
                    true => self.marks.add_unopened(path, true)?.ok_or(why)?,
                    false => self.marks.hash(path)?,
                };
                return Ok(false);
            }
            Some(why) if image.only_defined => return Err(format!("in its definition, {why}")),
            Some(why) => {
                let Expected::Identical { contents: contents @ None, .. } = &mut image.expected
                else {
                    return Err(why);
                };
                *contents = plan.contents_to_send(&self.marks.storage, path).map_err(text)?;
                return contents.as_ref().map(|_| false).ok_or(why);
            }
        }
        Ok(true)
    }
}
