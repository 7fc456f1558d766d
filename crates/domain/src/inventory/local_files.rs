//! The files outside the shared storage that a domain may name, and still go by the engine: the disks
//! that are copied, and the files of which both hosts have the same contents.
//!
//! Only those very files are admitted, not their directories, unless the source is trusted. So another
//! host cannot name a file here that it has neither brought nor shown that it has.

use std::path::{Path, PathBuf};

use decant_api::agent::Offer;
use decant_api::proxy::Copies;
use decant_libvirt::disks::Disk;
use decant_libvirt::files::{NamedFile, Role};
use decant_libvirt::{Connection, Domain, DomainXml, Error};
use decant_vmm::Process;
use decant_vmm::disks::is_within;
use serde_json::{Value, json};

use crate::Libvirt;
use crate::plan::{Chooser, Definition, DiskPlan, Handling, Wishes};

/// Why the engine leaves a domain to QEMU's stream, for which libvirt merges a chain's bitmaps.
const HAS_BITMAPS: &str = "a backing file of a disk that is copied has persistent bitmaps, and \
                           decant's engine carries only the top image's; see `virsh blockcommit`";

/// What a destination has proven or claimed outside its shared storage.
#[derive(Clone, Debug)]
pub struct LocalFiles {
    pub(crate) chooser: Chooser,
    /// The places of the copies, and whether each is qcow2.
    pub(crate) copied: Vec<(PathBuf, bool)>,
    pub(crate) proven: Vec<PathBuf>,
    /// The optional media that it lacks.
    pub(crate) ejected: Vec<PathBuf>,
    /// The proven files that no QEMU opens, such as a share's markers, and the IDs of their mounts.
    pub(crate) unopened: Vec<(PathBuf, u64)>,
}

impl LocalFiles {
    /// The offer, with empty drives for the media that this host lacks. libvirt would empty them too, unless
    /// an unproven file turned up meanwhile.
    pub(crate) fn eject(&self, libvirt: &Libvirt, offer: &Offer) -> Result<Offer, Error> {
        let without = |xml: &str, files: &[PathBuf]| match files {
            [] => Ok(xml.to_owned()),
            _ => DomainXml::parse(xml).map(|xml| xml.with_ejected(files)),
        };
        // A file that gets such a name here later could be another tenant's disk.
        let mut local = self.ejected.clone();
        local.retain(|file| !libvirt.trusts_sources() && !is_within(file, &libvirt.directories));
        let definition = offer.definition.as_deref().map(|xml| without(xml, &local)).transpose()?;
        Ok(Offer { xml: without(&offer.xml, &self.ejected)?, definition, ..offer.clone() })
    }

    /// Gives the settings by which to vet the offer of the domain that has these files.
    pub(crate) fn admit(&self, libvirt: &Libvirt, offer: &Offer) -> Result<Libvirt, String> {
        for xml in offer.definition.iter().chain([&offer.xml]) {
            self.check_uses(libvirt, &DomainXml::parse(xml).map_err(|error| error.to_string())?)?;
        }
        Ok(self.admitted_by(libvirt))
    }

    fn admitted_by(&self, libvirt: &Libvirt) -> Libvirt {
        let files = self.copied.iter().map(|it| &it.0).chain(&self.proven);
        libvirt.admitting(files.cloned().collect(), self.chooser)
    }

    /// Fails if the XML would write to a file that was only compared, or give a copy another format.
    /// A guest chooses all that is in a raw copy, and as qcow2 its header could name any file.
    fn check_uses(&self, libvirt: &Libvirt, xml: &DomainXml<'_>) -> Result<(), String> {
        let is_misused = |file: &NamedFile| match self.copied.iter().find(|it| it.0 == file.path) {
            Some((_, is_qcow2)) => {
                file.is_qcow2 != *is_qcow2 || !matches!(file.role, Role::Image { .. })
            }
            None => file.is_written && is_within(&file.path, &libvirt.local_directories),
        };
        match xml.files().into_iter().find(is_misused).filter(|_| !libvirt.trusts_sources()) {
            Some(file) => Err(format!("{} is not copied as the XML uses it", file.path.display())),
            None => Ok(()),
        }
    }
}

impl Libvirt {
    /// On a source: the disks that the engine would copy, or what keeps it from moving the domain.
    /// `copies` is the order of the proxy's caller, if there is one.
    pub(crate) fn disks_to_mirror(
        &self,
        connection: &mut Connection,
        (domain, qemu): (&Domain, &Process),
        copies: Option<&Copies>,
    ) -> Result<Result<Vec<Disk>, String>, Error> {
        let wishes = match copies.filter(|copies| **copies != Copies::None) {
            None => Wishes::default(),
            copies => Wishes { copies, destination_xml: None, definition: Definition::Stays },
        };
        let plan = self.plan(&self.facts(connection, domain, wishes)?, wishes)?;
        // The lists' refusals are the vetting's too, which words them for the engine.
        if let (Chooser::Caller, Some(refusal)) = (plan.chooser, &plan.refusal) {
            return Ok(Err(refusal.clone()));
        }
        let disks = Vec::from_iter(plan.images.iter().filter_map(|it| match &it.handling {
            Handling::Copied { disk, .. } => Some(Disk::clone(disk)),
            _ => None,
        }));
        if let (Some(Copies::None), Some(Disk { target, .. })) = (copies, disks.first()) {
            return Ok(Err(format!("{target} is in `local_directories`, and is not to be copied")));
        }
        let is_admitted =
            |it: &Handling| *it != Handling::Shared || plan.chooser == Chooser::Caller;
        let images = plan.images.iter().map(|it| (&it.path, &it.handling));
        let all = images.chain(plan.defined.iter().map(|it| (&it.path, &it.handling)));
        let mut files = Vec::from_iter(all.filter(|it| is_admitted(it.1)).map(|it| it.0.clone()));
        // Wherever those are, a whole copy has their contents.
        for below in disks.iter().flat_map(|it| &it.below) {
            files.extend(connection.path_of(below)?);
        }
        let refusal = self.admitting(files, plan.chooser).refusal(connection, domain, qemu)?;
        Ok(match refusal {
            Some(refusal) => Err(refusal),
            None if plan.would_lose_bitmaps(connection, domain, &disks)? => Err(HAS_BITMAPS.into()),
            None => Ok(disks),
        })
    }

    /// These settings, with `files` taken for storage that the domain may use.
    fn admitting(&self, mut files: Vec<PathBuf>, chooser: Chooser) -> Self {
        // A cloud keeps a server's console and kernel beside its disks.
        let beside =
            files.iter().filter(|_| chooser == Chooser::Caller).filter_map(|it| it.parent());
        let mut directories = Vec::from_iter(beside.map(Path::to_path_buf));
        if self.trusts_sources() {
            directories.extend(self.local_directories.iter().cloned());
        }
        files.retain(|it| it.is_absolute() && !is_within(it, &self.directories));
        // A `*` would make a pattern of the name.
        let local = files.iter().filter(|it| is_within(it, &self.local_directories));
        let devices = local.filter_map(|it| it.to_str()).filter(|it| !it.ends_with('*'));
        Self {
            devices: self.devices.iter().cloned().chain(devices.map(String::from)).collect(),
            directories: [self.directories.clone(), files, directories].concat(),
            ..self.clone()
        }
    }
}

impl DiskPlan {
    /// Whether a copied disk's backing file has some. It asks QEMU, since bitmaps outlive libvirt's record of their checkpoints.
    fn would_lose_bitmaps(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
        copied: &[Disk],
    ) -> Result<bool, Error> {
        if copied.iter().all(|it| it.backing_formats.iter().all(|format| format == "raw")) {
            return Ok(false);
        }
        // A base that lies below another disk too is still left out of the copy.
        let below = copied.iter().flat_map(|it| &it.below).map(|it| libvirt.path_of(it));
        let below = below.collect::<Result<Vec<_>, _>>()?;
        let stays = |node: &Value| {
            let path = node["file"].as_str().map(PathBuf::from);
            !below.contains(&path) && self.images.iter().any(|it| Some(&it.path) == path.as_ref())
        };
        let is_lost = |node: &Value| {
            let mut bitmaps = node["dirty-bitmaps"].as_array().into_iter().flatten();
            node["ro"] == true && bitmaps.any(|it| it["persistent"] == true) && !stays(node)
        };
        let nodes = libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
        Ok(nodes.as_array().into_iter().flatten().any(is_lost))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_names_only_what_it_has_brought_or_shown_and_only_as_that() {
        let host = Libvirt { local_directories: vec!["/local".into()], ..Libvirt::default() };
        let files = LocalFiles {
            ejected: Vec::new(),
            unopened: Vec::new(),
            chooser: Chooser::Decant,
            copied: vec![("/local/copy".into(), false)],
            proven: vec!["/local/base".into()],
        };
        let is_taken = |file: &str, format: &str, more: &str| {
            let xml = format!(
                "<domain type='qemu'><name>web</name><devices><disk type='file'>\
                 <driver type='{format}'/><source file='/local/{file}'/>{more}</disk></devices></domain>"
            );
            let xml = DomainXml::parse(&xml).unwrap();
            let vetted = files.admitted_by(&host).vet(&xml).for_engine(false);
            vetted.and(files.check_uses(&host, &xml)).is_ok()
        };
        assert!(is_taken("copy", "raw", "") && is_taken("base", "raw", "<readonly/>"));
        assert!(!is_taken("copy", "qcow2", "") && !is_taken("base", "raw", ""));
        assert!(!is_taken("other", "raw", "") && !is_taken("other", "raw", "<readonly/>"));
    }
}
