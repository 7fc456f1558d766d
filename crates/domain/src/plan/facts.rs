//! All that a plan needs to know of a domain, read from libvirt once.

use std::path::PathBuf;

use decant_api::proxy::Copies;
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};

use super::{Definition, DiskPlan, Wishes};
use crate::Libvirt;

#[derive(Default)]
pub(crate) struct Facts {
    /// The running domain's XML for a migration.
    pub xml: String,
    /// Its disks, with the backing files that libvirt has found in their headers.
    pub live: Vec<Disk>,
    /// The disks in the XML that the destination gets, which lacks those files.
    pub sent: Vec<Disk>,
    /// The source's definition, if that goes along.
    pub definition: Option<String>,
    pub defined: Vec<Disk>,
    /// The paths of their volumes, but for those on the network.
    pub volumes: Vec<(Source, PathBuf)>,
    /// The targets of the network disks that are the very same images in the XML that is sent.
    pub same_images: Vec<String>,
    /// The UEFI variables and TPM state that only the definition has.
    pub uncarried_state: Vec<PathBuf>,
}

impl Facts {
    /// An image's path on this host.
    pub fn path_of(&self, source: &Source) -> Option<PathBuf> {
        match source {
            Source::File(path) | Source::Device(path) => Some(path.clone()),
            Source::Volume(..) => {
                self.volumes.iter().find(|(known, _)| known == source).map(|(_, path)| path.clone())
            }
        }
    }

    /// That disk as the destination gets it.
    pub fn sent_for(&self, disk: &Disk) -> Option<&Disk> {
        self.sent.iter().find(|sent| sent.target == disk.target)
    }

    /// Whether a caller's `copies` ask for that disk. An empty list stands for libvirt's choice.
    pub fn is_asked_for(disk: &Disk, copies: &Copies) -> bool {
        match copies {
            Copies::None => false,
            Copies::Whole(named) | Copies::Top(named) if named.is_empty() => {
                disk.is_writable && !disk.is_shareable
            }
            Copies::Whole(named) | Copies::Top(named) => named.contains(&disk.target),
        }
    }

    /// Whether libvirt would copy that disk onto itself, over the guest's newer writes.
    pub fn is_same_image(&self, disk: &Disk) -> bool {
        self.same_images.contains(&disk.target)
    }

    /// The disks in the definition that the destination gets. A transient domain's is its XML.
    pub fn arriving_definition(&self, wished: Definition<'_>) -> Result<Vec<Disk>, Error> {
        match wished {
            Definition::Stays => Ok(Vec::new()),
            Definition::Replaced(xml) => Disk::all_in(xml),
            Definition::Goes if self.definition.is_some() => Ok(self.defined.clone()),
            Definition::Goes => Ok(self.sent.clone()),
        }
    }
}

impl Libvirt {
    /// What a controller's move would do with a domain's disks. It touches no storage.
    pub(crate) fn plan_disks(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
    ) -> Result<DiskPlan, Error> {
        self.plan(&self.facts(libvirt, domain, Wishes::default())?, Wishes::default())
    }

    pub(crate) fn facts(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
        wishes: Wishes<'_>,
    ) -> Result<Facts, Error> {
        let (live, xml) = (libvirt.disks(domain, false)?, libvirt.xml(domain, XmlView::Live)?);
        let sent = Disk::all_in(wishes.destination_xml.unwrap_or(&xml))?;
        let mut facts = Facts { xml, live, sent, ..Facts::default() };
        if wishes.definition == Definition::Goes
            && let Some(definition) = libvirt.definition(domain)?
        {
            let (live, defined) = (DomainXml::parse(&facts.xml)?, DomainXml::parse(&definition)?);
            facts.uncarried_state = self.uncarried_state(&live, &defined);
            facts.defined = defined.disks();
            facts.definition = Some(definition);
        }
        for source in facts.live.iter().chain(&facts.defined).flat_map(Disk::sources) {
            if let Source::Volume(..) = source {
                facts.volumes.extend(libvirt.path_of(source)?.map(|path| (source.clone(), path)));
            }
        }
        // It may ask a name server, and only a caller's wishes need it.
        if wishes.copies.is_some() || wishes.destination_xml.is_some() {
            let is_same =
                |disk: &&Disk| self.means_same_image(disk, facts.sent_for(disk).unwrap_or(disk));
            let same = facts.live.iter().filter(is_same).map(|disk| disk.target.clone());
            facts.same_images = same.collect();
        }
        Ok(facts)
    }
}
