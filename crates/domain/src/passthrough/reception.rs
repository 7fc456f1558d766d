//! A destination's checks on a domain that libvirt brings by itself.

use decant_api::agent::{Offer, PassedOn};
use decant_api::stream::Stream;
use decant_libvirt::{Connection, Domain, DomainXml, XmlView};
use decant_vmm::Error;

use crate::destination::admission::{admit, failed};
use crate::disks::pins::Pins;
use crate::{ArrivingDisks, Chooser, DiskError, Libvirt, awaits_finish, find_qemu};

/// An admitted domain. It keeps other arrivals off that domain's files until it is dropped.
pub struct Reception {
    domain: Domain,
    disks: ArrivingDisks,
    _pins: Pins,
    has_seen_qemu: bool,
}

impl Reception {
    /// Puts a domain through the admission of decant's own moves. Its source must have left a grant.
    pub fn admit(libvirt: &Libvirt, passed_on: &PassedOn) -> Result<Self, Error> {
        let PassedOn { xml, definition, images } = passed_on;
        let parsed = DomainXml::parse(xml).map_err(failed)?;
        let domain = parsed.domain().map_err(failed)?;
        let disks = libvirt.verify_disks(&domain, images, Chooser::Caller).map_err(failed)?;
        disks.check_headers(&parsed).map_err(failed)?;
        Self::new(libvirt, domain, (xml.clone(), definition.clone()), disks)
    }

    /// The same, for a domain whose caller has had libvirt prepare. Only that libvirt's XML counts.
    pub fn admit_prepared(
        libvirt: &Libvirt,
        domain: &Domain,
        passed_on: &PassedOn,
    ) -> Result<Self, Error> {
        let mut connection = libvirt.connect().map_err(failed)?;
        let xml = connection.xml(domain, XmlView::Live).map_err(failed)?;
        let disks = libvirt.verify_prepared_disks(domain, &passed_on.images).map_err(failed)?;
        let mut this = Self::new(libvirt, domain.clone(), (xml, None), disks)?;
        let qemu = find_qemu(domain).map_err(failed)?.ok_or(Error::Exited)?;
        this.check(&mut connection, qemu.pid()).map_err(failed)?;
        Ok(this)
    }

    fn new(
        libvirt: &Libvirt,
        domain: Domain,
        (xml, definition): (String, Option<String>),
        mut disks: ArrivingDisks,
    ) -> Result<Self, Error> {
        let memory_mib = DomainXml::parse(&xml).and_then(|it| it.memory_mib()).map_err(failed)?;
        let offer = Offer { xml, definition, stream: Some(Stream::default()), ..Offer::default() };
        admit(libvirt, (&domain, memory_mib), &offer, &mut disks)?;
        disks.leave_to_libvirt();
        let pins = Pins::write(&domain, disks.files()).map_err(failed)?;
        pins.ask_for(libvirt.confinement().map_err(failed)?.library()).map_err(failed)?;
        Ok(Self { domain, disks, _pins: pins, has_seen_qemu: false })
    }

    /// Ends a waiting QEMU whose guest would get other storage than was proven, so that the guest stays
    /// on its source. Call it often until Finish.
    pub fn guard(&mut self, connection: &mut Connection) {
        let Ok(Some(qemu)) = find_qemu(&self.domain) else { return };
        match self.check(connection, qemu.pid()) {
            Err(why @ DiskError::Refused(_)) if qemu.is_alive() && awaits_finish(&self.domain) => {
                qemu.kill();
                tracing::error!(vm = self.domain.name, %why, "ended an incoming migration");
            }
            Err(error) => tracing::debug!(vm = self.domain.name, %error, "cannot check its disks"),
            Ok(()) => {}
        }
    }

    /// Ends a waiting QEMU whose libvirtd has exited, as the next libvirtd would. Otherwise its source would
    /// send the guest whole, and then hold its copy, since nobody could say that it never ran here.
    pub fn abandon(&self) {
        if let Ok(Some(qemu)) = find_qemu(&self.domain)
            && awaits_finish(&self.domain)
        {
            qemu.kill();
            tracing::warn!(vm = self.domain.name, "ended an incoming migration without libvirtd");
        }
    }

    fn check(&mut self, connection: &mut Connection, pid: i32) -> Result<(), DiskError> {
        if !self.has_seen_qemu {
            self.disks.check_open_files(connection, pid)?;
            self.has_seen_qemu = true;
        }
        self.disks.check_paths()
    }
}
