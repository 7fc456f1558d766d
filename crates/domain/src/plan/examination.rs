//! The source's look at a domain's storage: it marks the images of a plan, and says what the destination
//! must find. For a move it runs under libvirt's job, so what it finds stays true. Every check belongs here.

use std::path::{Path, PathBuf};

use decant_api::MigrationEngine;
use decant_api::disks::{Expected, Finding, Image};
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain, DomainXml, Error};
use decant_vmm::disks::{Marks, find_image, hash_ahead, is_unlocked, verify};
use decant_vmm::storage::Storage;

use super::flattening::flatten;
use super::{Chooser, DiskPlan, Handling, Located, Purpose, Wishes};
use crate::carrier::backends::Backends;
use crate::inventory::open_images::recorded_files;
use crate::inventory::users::check_no_writer;
use crate::ledger::Place;
use crate::storage::absence::Absence;
use crate::storage::arriving::locate;
use crate::storage::copies::config_drive;
use crate::storage::filters::{self, Resize};
use crate::storage::marking::{
    Marked, check_ends_on_a_block, check_fit_to_leave, check_no_snapshot, find_originals,
    list_bitmaps,
};
use crate::storage::network::source::redirect;
use crate::storage::seed::error::SeedError;
use crate::storage::seed::source as seed;
use crate::storage::{shares, text};
use crate::{Libvirt, find_qemu};

/// Asks the destination what it has at the paths of some images. Only the proxy's source can.
pub type Examiner<'a> = &'a dyn Fn(Vec<Image>) -> Result<Vec<Finding>, String>;

/// What an examination has found.
pub(crate) struct Examined {
    pub marks: Marks,
    /// Those that the destination is to have, and the places of the copies.
    pub images: Vec<Image>,
    /// Whether a disk is copied whole, though the caller has asked for its top image alone.
    pub is_flattened: bool,
    /// The files that the move would leave behind.
    pub originals: Vec<Place>,
}

impl Libvirt {
    pub(crate) fn examine(
        &self,
        (libvirt, domain): (&mut Connection, &Domain),
        (wishes, carrier): (Wishes<'_>, MigrationEngine),
        purpose: Purpose,
        ask: Option<Examiner<'_>>,
    ) -> Result<Examined, String> {
        let facts = self.facts(libvirt, domain, wishes).map_err(text)?;
        let plan = &self.plan(&facts, wishes).map_err(text)?;
        plan.refusal.clone().map_or(Ok(()), Err)?;
        check_no_sharer(plan, libvirt, domain).map_err(text)??;
        Backends::query(libvirt, domain, &DomainXml::parse(&facts.xml).map_err(text)?)
            .map_err(text)?;
        let is_copied = |disk: &Disk| plan.copied().any(|target| target == disk.target);
        filters::check_in_place((libvirt, domain), &facts.live, is_copied).map_err(text)??;
        let (marks, mut marked) = self.mark((libvirt, domain), &facts, (plan, carrier))?;
        marked.iter().try_for_each(|image| check_no_snapshot(&marks, image)).map_err(text)?;
        let mut disks = facts.live.iter();
        disks.try_for_each(|disk| check_ends_on_a_block(&marks, &facts, disk)).map_err(text)?;
        let originals = find_originals(&marks, &marked).map_err(text)?;
        if wishes.destination_xml.is_some() {
            redirect(marked.iter_mut().map(|marked| &mut marked.image), &facts.sent);
        }
        marked.extend(self.mark_shares(&marks, &facts, wishes.destination_xml)?);
        let defined = facts.arriving_definition(wishes.definition).map_err(text)?;
        let mut is_flattened = false;
        match (plan.chooser, ask) {
            (Chooser::Caller, Some(ask)) => {
                let differences = settle(plan, &marks, &mut marked, ask)?;
                is_flattened = !differences.is_empty();
                if is_flattened {
                    let flat =
                        plan.flattened_for(&differences, &[&*facts.sent, &defined].concat())?;
                    flatten(libvirt, (plan, carrier), &flat, &mut marked).map_err(text)?;
                }
                plan.mark_chains((&facts.sent, &defined), carrier, &mut marked)?;
            }
            (_, Some(ask)) => send_small_disks(plan, &marks, &marked, ask).map_err(text)?,
            (_, None) => {}
        }
        check_fit_to_leave(marks.pid(), purpose).map_err(text)?;
        if plan.chooser == Chooser::Decant && carrier == MigrationEngine::Decant {
            self.offer_bases(&marks, &mut marked);
        }
        // Last, since QEMU would wait for storage that hangs, and the guest with it.
        list_bitmaps(libvirt, domain, &mut marked, purpose).map_err(text)?;
        if purpose == Purpose::Move {
            let copied = Vec::from_iter(facts.live.iter().filter(|disk| is_copied(disk)));
            self.complete_resizes((libvirt, domain), &copied).map_err(text)?;
        }
        let images = marked.into_iter().map(|marked| marked.image).collect();
        Ok(Examined { marks, images, is_flattened, originals })
    }

    /// Gives the filters of those disks the sizes that have been offered.
    fn complete_resizes(
        &self,
        (job, domain): (&mut Connection, &Domain),
        disks: &[&Disk],
    ) -> Result<(), SeedError> {
        for resize in Resize::pending((job, domain), disks)? {
            // A copy ahead may still have exports.
            seed::end(self, (domain, &find_qemu(domain)?.ok_or(SeedError::Ended)?))?;
            resize.complete((job, domain))?;
        }
        Ok(())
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
            if Absence::of(&storage, &path, image).is_some() {
                return Ok(Finding::default());
            }
            if let Expected::Identical { contents: Some(contents), .. } = expected {
                config_drive::fill(&storage, &mut libvirt, &path, contents)
                    .map_err(|error| format!("cannot use `{}`: {error}", path.display()))?;
            }
            let proof = verify(&storage, &path, expected, &self.vouched_directories);
            proof.inspect_err(|_| hash_if_asked_next(&storage, &path, expected))?;
            check_no_writer(&storage, &mut libvirt, None, &path, expected)?;
            // For its refusal of lazy refcounts.
            is_unlocked(&storage, &path, expected).map(|_| Finding::default())
        };
        let refusal = |why| Finding { difference: Some(why), ..Finding::default() };
        Ok(images.iter().map(|it| examine(it).unwrap_or_else(refusal)).collect())
    }
}

/// A source that hears that an image is not shared hashes its own, and asks again. The destination reads
/// its file meanwhile, if that may be the same.
fn hash_if_asked_next(storage: &Storage, path: &Path, expected: &Expected) {
    if let Expected::Marked { bytes, .. } | Expected::Unmarked { bytes, .. } = expected
        && find_image(storage, path).is_ok_and(|(_, own)| Some(own.bytes) == *bytes)
    {
        _ = hash_ahead(storage, path);
    }
}

/// Has the destination say which of the images that are only read are shared, and which are each host's
/// own. Leaves in `marked` those that its QEMU will open, and gives those whose contents differ.
fn settle(
    plan: &DiskPlan,
    marks: &Marks,
    marked: &mut Vec<Marked>,
    ask: Examiner<'_>,
) -> Result<Vec<(PathBuf, String)>, String> {
    let is_there = |marked: &mut Marked| !matches!(marked.image.expected, Expected::Vacant { .. });
    let (mut asked, mut differences) =
        (Vec::from_iter(marked.extract_if(.., is_there)), Vec::new());
    while !asked.is_empty() {
        // A request has room for one disk's contents.
        let has_contents = |marked: &Marked| {
            matches!(marked.image.expected, Expected::Identical { contents: Some(_), .. })
        };
        let count = asked.iter().position(has_contents).map_or(asked.len(), |index| index + 1);
        let batch = Vec::from_iter(asked.drain(..count));
        let findings = ask(batch.iter().map(|marked| marked.image.clone()).collect())?;
        if findings.len() != batch.len() {
            return Err("the destination did not answer for every image".into());
        }
        for (mut one, finding) in batch.into_iter().zip(findings) {
            match is_settled(plan, marks, &mut one, finding) {
                Ok(true) => marked.extend((!one.image.only_defined).then_some(one)),
                Ok(false) => asked.push(one),
                Err(why) if one.handling == Handling::Compared => differences.push((one.path, why)),
                Err(why) => return Err(why),
            }
        }
    }
    Ok(differences)
}

/// `false` if the destination is to be asked again: to compare an image that is not shared, or to take
/// the contents of a [small one](config_drive) that differs.
fn is_settled(
    plan: &DiskPlan,
    marks: &Marks,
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
                true => marks.add_unopened(path, true)?.ok_or(why)?,
                false => marks.hash(path)?,
            };
            return Ok(false);
        }
        Some(why) if image.only_defined => return Err(shares::explain(image, &why)),
        Some(why) => {
            let Expected::Identical { contents: contents @ None, .. } = &mut image.expected else {
                return Err(why);
            };
            *contents = plan.contents_to_send(&marks.storage, path).map_err(text)?;
            return contents.as_ref().map(|_| false).ok_or(why);
        }
    }
    Ok(true)
}

/// The destination fills a blank file with each. As it prepares, it refuses one that still differs.
fn send_small_disks(
    plan: &DiskPlan,
    marks: &Marks,
    marked: &[Marked],
    ask: Examiner<'_>,
) -> std::io::Result<()> {
    for Marked { image, path, .. } in marked {
        let mut image = image.clone();
        if let Expected::Identical { contents, .. } = &mut image.expected
            && let Some(found) = plan.contents_to_send(&marks.storage, path)?
        {
            *contents = Some(found);
            if let Err(error) = ask(vec![image]) {
                tracing::warn!(?path, error, "cannot send a small disk");
            }
        }
    }
    Ok(())
}

/// Fails if the domain would get its own copy of a local image, by which it sees another
/// domain's writes, or that one its.
fn check_no_sharer(
    plan: &DiskPlan,
    libvirt: &mut Connection,
    domain: &Domain,
) -> Result<Result<(), String>, Error> {
    if plan.images.iter().all(|it| it.handling == Handling::Shared) {
        return Ok(Ok(()));
    }
    let own = recorded_files(libvirt, domain);
    for other in libvirt.active_domains()?.iter().filter(|it| it.uuid != domain.uuid) {
        let disks = match libvirt.disks(other, false) {
            Err(error) if error.is_no_domain() => continue,
            disks => disks?,
        };
        // The other domain may have one of these files by another path.
        let theirs = recorded_files(libvirt, other);
        let path_of = |source: &Source| {
            let path = libvirt.path_of(source).ok()??;
            let same = own.iter().find(|(_, file)| theirs.get(&path) == Some(file));
            Some(same.map_or(path, |it| it.0.clone()))
        };
        if let Some(path) = parted_image(plan, &disks, path_of) {
            return Ok(Err(format!(
                "`{}` has {} open too, and one of the two writes to it, so a copy would part \
                 them; use one in `directories`",
                other.name,
                path.display()
            )));
        }
    }
    Ok(Ok(()))
}

pub(super) fn parted_image(
    plan: &DiskPlan,
    others: &[Disk],
    mut path_of: impl FnMut(&Source) -> Option<PathBuf>,
) -> Option<PathBuf> {
    let mut sources = others.iter().flat_map(|disk| disk.sources().map(move |it| (disk, it)));
    sources.find_map(|(disk, source)| {
        let is_split = |it: &Located| {
            it.is_copied() || it.handling == Handling::Compared && disk.writes_to(source)
        };
        path_of(source).filter(|path| plan.images.iter().any(|it| it.path == *path && is_split(it)))
    })
}
