//! The proof of a caller's disks, which the source leads: it asks the destination about each image.

use decant_api::MigrationEngine;
use decant_api::disks::{Expected, Finding, Image};
use decant_libvirt::disks::Disk;
use decant_libvirt::{Domain, XmlView};
use decant_vmm::disks::{Marks, is_unlocked, verify};
use decant_vmm::storage::Storage;

use super::flattening::flatten;
use super::premises::{Premises, Subject};
use crate::Libvirt;
use crate::inventory::users::check_no_writer;
use crate::plan::{DiskPlan, Handling, Order};
use crate::storage::arriving::locate;
use crate::storage::copies::config_drive;
use crate::storage::marking::{
    Marked, Purpose, check_fit_to_leave, check_no_snapshot, find_originals, list_bitmaps,
};
use crate::storage::network::source::redirect;
use crate::storage::text;

/// What the destination has found, once it has every image that is not copied.
pub struct Examined {
    /// Keep them until the destination has admitted the domain.
    pub marks: Marks,
    /// Those that QEMU will open, and the places of the copies.
    pub images: Vec<Image>,
    /// Whether a disk is copied whole, though the caller has asked for its top image alone.
    pub is_flattened: bool,
}

impl Libvirt {
    /// As [`Self::mark_disks`], for a caller's migration that decant makes itself. `examine` settles
    /// which of the images that are only read are shared, and which are each host's own.
    pub(crate) fn mark_for_caller(
        &self,
        domain: &Domain,
        carrier: MigrationEngine,
        order: Order<'_>,
        mut examine: impl FnMut(Vec<Image>) -> Result<Vec<Finding>, String>,
    ) -> Result<(Premises, Examined), String> {
        let mut libvirt = self.connect().map_err(text)?;
        let subject = Subject::find(&mut libvirt, domain)?;
        let plan = self.plan_for_caller(&mut libvirt, domain, order)?;
        let (libvirt, plan, (_, destination_xml, definition)) = (&mut libvirt, &plan, order);
        let defined = definition.disks(libvirt, domain).map_err(text)?;
        let (marks, mut marked) =
            self.mark(libvirt, domain, (plan, Some(carrier)), Purpose::Move, None)?;
        let own = libvirt.xml(domain, XmlView::Live).map_err(text)?;
        let sent = Disk::all_in(destination_xml.unwrap_or(&own)).map_err(text)?;
        marked.iter().try_for_each(|it| check_no_snapshot(&marks, it)).map_err(text)?;
        let originals =
            find_originals(self, domain, (&marks, &marked), plan.chooser).map_err(text)?;
        let theirs = destination_xml.map(Disk::all_in).transpose().map_err(text)?;
        redirect(marked.iter_mut().map(|it| &mut it.image), &theirs.unwrap_or_default());
        let (mut settled, mut asked): (Vec<_>, Vec<_>) =
            marked.into_iter().partition(|it| matches!(it.image.expected, Expected::Vacant { .. }));
        let mut examined = Examined { marks, images: Vec::new(), is_flattened: false };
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
                    Err(why) if marked.handling == Handling::Compared => {
                        differences.push((marked.path, why));
                    }
                    Err(why) => return Err(why),
                }
            }
        }
        if !differences.is_empty() {
            let flattened = plan.flattened_for(&differences, &[&sent[..], &defined].concat())?;
            examined.is_flattened = true;
            flatten(libvirt, (plan, carrier), &flattened, &mut settled).map_err(text)?;
        }
        check_fit_to_leave(examined.marks.pid(), Purpose::Move).map_err(text)?;
        list_bitmaps(libvirt, domain, &mut settled, Purpose::Move).map_err(text)?;
        plan.mark_chains((&sent, &defined), carrier, &mut settled)?;
        examined.images = settled.into_iter().map(|it| it.image).collect();
        let (images, hashed) = (examined.images.clone(), examined.marks.take_hashed());
        let (carrier, plan) = (Some(carrier), plan.clone());
        Ok((Premises { carrier, subject, plan, images, hashed, originals }, examined))
    }

    /// On the destination: compares each image with its source's.
    pub fn examine_disks(&self, images: &[Image]) -> Result<Vec<Finding>, String> {
        let (storage, mut libvirt) =
            (Storage::spawn().map_err(text)?, self.connect().map_err(text)?);
        let mut examine = |image @ Image { expected, .. }: &Image| {
            if let Expected::Served(served) = expected {
                return self.verify_served(served).map(|()| Finding::default());
            }
            let path = locate(&mut libvirt, image)?;
            if let Expected::Identical { contents: Some(contents), .. } = expected {
                config_drive::fill(&storage, &mut libvirt, &path, contents)
                    .map_err(|error| format!("cannot use `{}`: {error}", path.display()))?;
            }
            verify(&storage, &path, expected, &self.vouched_directories)?;
            check_no_writer(&storage, &mut libvirt, None, &path, expected)?;
            // For its refusal of lazy refcounts.
            is_unlocked(&storage, &path, expected).map(|_| Finding::default())
        };
        let refusal = |why| Finding { difference: Some(why), ..Finding::default() };
        Ok(images.iter().map(|it| examine(it).unwrap_or_else(refusal)).collect())
    }
}

impl Examined {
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
        match finding.difference {
            None if image.only_defined => {}
            None => {
                if let Expected::Identical { contents, .. } = &mut image.expected {
                    *contents = None;
                }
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
