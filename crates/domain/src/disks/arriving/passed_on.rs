//! The disks of a domain that libvirt brings by itself, in a call that the proxy has passed on.

use std::path::PathBuf;

use decant_api::disks::{Expected, Image};
use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain, DomainXml};
use decant_vmm::disks::{changed, find_image};
use decant_vmm::storage::{Stat, Storage};

use super::{ArrivingDisks, locate, unproven_base};
use crate::Libvirt;
use crate::disks::copy_targets::Place;
use crate::disks::error::DiskError;
use crate::disks::plan::Chooser;

impl Libvirt {
    /// As [`Self::verify_disks`], for a QEMU that has the files open already, so that none can be set
    /// aside. Its source has no grant, and learns nothing of any other path.
    pub(crate) fn verify_prepared_disks(
        &self,
        domain: &Domain,
        images: &[Image],
    ) -> Result<ArrivingDisks, DiskError> {
        let is_copied = |it: &Image| matches!(it.expected, Expected::Vacant { .. });
        let (copied, kept): (Vec<_>, Vec<_>) = images.iter().cloned().partition(is_copied);
        let findings = self.examine_disks(&kept, Some(domain))?;
        findings.into_iter().find_map(|it| it.difference).map_or(Ok(()), Err)?;
        let mut connection = self.connect()?;
        let own = connection.disks(domain, false)?;
        let path_of = |Disk { image, .. }: &Disk| connection.path_of(image.as_ref()?).ok()?;
        let own = Vec::from_iter(own.iter().filter_map(path_of));
        for image in &copied {
            let path = locate(&mut connection, image)?;
            if !own.contains(&path) {
                return Err(format!("{} is no image of the domain here", path.display()).into());
            }
        }
        let mut disks = self.prove_disks(domain, images, Chooser::Caller)?;
        let occupied = disks.targets.iter().find(|it| it.place == Place::Missing);
        let occupied = occupied.map(|it| it.wanted.path.display().to_string());
        disks.leave_to_libvirt();
        occupied.map_or(Ok(disks), |path| {
            let remedy = "put a blank image there, or migrate with `--p2p` to have it set aside";
            Err(format!("`{path}` holds other data, or lies on a backing file; {remedy}").into())
        })
    }
}

impl ArrivingDisks {
    /// Gives up the places of the copies. This agent may not see libvirt fill them, so it removes none.
    pub(crate) fn leave_to_libvirt(&mut self) {
        self.targets.iter_mut().for_each(|it| it.place = Place::Given);
    }

    /// Fails if the header at a copy's place would give QEMU a backing file that nothing proves.
    /// To end that QEMU as libvirt begins the copy can crash the source's libvirtd.
    pub(crate) fn check_headers(&self, xml: &DomainXml<'_>) -> Result<(), DiskError> {
        for target in &self.targets {
            let (path, Some((base, _))) = (&target.wanted.path, &target.lies_on) else { continue };
            let mut connection = self.libvirt.connect()?;
            let mut path_of = |disk: &Disk| connection.path_of(disk.image.as_ref()?).ok()?;
            // A chain that the XML names counts in place of the header's.
            let has_chain =
                |it: &Disk| it.sources().count() > 1 && path_of(it).as_ref() == Some(path);
            let is_proven = |(_, file): (_, Stat)| self.files().any(|it| it.1.is_same(&file));
            if !xml.disks().iter().any(has_chain)
                && !self.libvirt.is_vouched_file(xml, base)
                && !find_image(&Storage::spawn()?, base).is_ok_and(is_proven)
            {
                return Err(unproven_base(path, base));
            }
        }
        Ok(())
    }

    /// Fails unless the waiting QEMU has the proven images open, and no other storage.
    pub(crate) fn check_open_files(
        &mut self,
        connection: &mut Connection,
        pid: i32,
    ) -> Result<(), DiskError> {
        self.account_for_open_files(&Storage::spawn()?, connection, pid).map(drop)
    }

    /// The proven images, and the places of the copies.
    pub(crate) fn files(&self) -> impl Iterator<Item = (&PathBuf, Stat)> {
        let targets = self.targets.iter().filter_map(|it| Some((&it.wanted.path, it.found?)));
        self.proven.images.iter().map(|it| (&it.0, it.1)).chain(targets)
    }

    /// Fails if an image's path leads to another file by now. QEMU opens it again in Finish.
    pub(crate) fn check_paths(&self) -> Result<(), DiskError> {
        let storage = Storage::spawn()?;
        for (path, image) in self.files() {
            if !storage.cached_stat(storage.find(path)?)?.is_same(&image) {
                return Err(changed(path).into());
            }
        }
        Ok(())
    }
}
