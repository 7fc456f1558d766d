//! What a destination checks, and sets aside, before libvirt touches a file for an arriving domain.
//!
//! The engine and QEMU's stream both come through here, so that no way
//! to move gets round another's refusal.

use decant_api::MigrationEngine;
use decant_api::agent::Offer;
use decant_libvirt::{Domain, DomainXml};
use decant_vmm::Error;

use crate::carrier::{backends, qemu, qemu_tls};
use crate::inventory::local_files::LocalFiles;
use crate::offer::{Accepted, Objection};
use crate::storage::arriving::{ArrivingDisks, check_for_bitmaps};
use crate::storage::nbd_server::check_takes_copies;
use crate::workarounds::definition_probe;
use crate::{Libvirt, definition};

const ACTION: &str = "be prepared";

/// A domain that may come here.
pub(crate) struct Admitted {
    pub accepted: Accepted,
    /// This host's settings, with the domain's own local files allowed.
    pub settings: Libvirt,
    /// The name that its QEMU is to prove, if QEMU's stream needs TLS of its own.
    pub tls_name: Option<String>,
}

/// The checks that change no file, which a dry run makes too. Any error but [`Error::CannotCarry`] and
/// [`Error::Untested`] bars every way to move the domain here.
fn check(
    libvirt: &Libvirt,
    (domain, memory_mib): (&Domain, u64),
    offer: &Offer,
    local: &LocalFiles,
) -> Result<Admitted, Error> {
    let carrier =
        if offer.stream.is_some() { MigrationEngine::Libvirt } else { MigrationEngine::Decant };
    let check_stream = |stream| qemu::check_stream(stream, libvirt.trusts_sources());
    offer.stream.iter().try_for_each(check_stream).map_err(failed)?;
    let tls_name = offer.stream.as_ref().map(|stream| qemu_tls::server_name(stream.flags));
    let tls_name = tls_name.transpose().map_err(failed)?.flatten();
    let offer = &local.eject(libvirt, offer).map_err(failed)?;
    let settings = local.admit(libvirt, offer).map_err(failed)?;
    let accepted = Accepted::new(&settings, (domain, memory_mib), offer, carrier);
    let accepted = accepted.map_err(|objection| match objection {
        Objection::CannotCarry(why) => cannot_carry(why),
        Objection::Unsafe(why) => failed(why),
    })?;
    let Offer { xml, definition, stream, .. } = &accepted.offer;
    let disks = DomainXml::parse(xml).map_err(failed)?.disks();
    check_takes_copies(libvirt, &disks, &local.copied).map_err(failed)?;
    backends::check_uncached(&DomainXml::parse(xml).map_err(failed)?).map_err(failed)?;
    for xml in definition.iter().chain([xml]) {
        let xml = DomainXml::parse(xml).map_err(failed)?;
        libvirt.check_mounts_in_shares(&xml, &local.unopened).map_err(failed)?;
    }
    definition::check_no_managed_save(domain).map_err(failed)?;
    stream.iter().try_for_each(|it| check_for_bitmaps(&it.images_with_bitmaps)).map_err(failed)?;
    if let Some(xml) = definition {
        let mut connection = libvirt.connect().map_err(failed)?;
        definition_probe::check(&mut connection, domain, xml).map_err(failed)?;
        definition_probe::check_accepted(&mut connection, xml).map_err(failed)?;
    }
    Ok(Admitted { accepted, settings, tls_name })
}

/// Makes those checks, and then reserves and sets aside what Prepare would overwrite.
pub(crate) fn admit(
    libvirt: &Libvirt,
    domain: (&Domain, u64),
    offer: &Offer,
    disks: &mut ArrivingDisks,
) -> Result<Admitted, Error> {
    let admitted = check(libvirt, domain, offer, &disks.local)?;
    let Offer { xml, definition, .. } = &admitted.accepted.offer;
    let xml = DomainXml::parse(xml).map_err(failed)?;
    disks.before_prepare(&xml, definition.as_deref()).map_err(failed)?;
    libvirt.bound_chains(domain.0, admitted.accepted.files()).map_err(failed)?;
    Ok(admitted)
}

impl Libvirt {
    /// For a dry run: the admission, and what can be told of Prepare with no QEMU. It says why the
    /// engine would be refused, if only that would.
    pub fn rehearse_arrival(
        &self,
        (domain, memory_mib): (&Domain, u64),
        offer: &Offer,
        local: &LocalFiles,
    ) -> Result<Option<String>, Error> {
        if let (None, Err(refusal)) = (&offer.stream, self.check_destination()) {
            return Ok(Some(refusal));
        }
        let Admitted { accepted, .. } = check(self, (domain, memory_mib), offer, local)?;
        let xmls = offer.definition.iter().chain([&offer.xml]).map(|xml| DomainXml::parse(xml));
        let xmls = xmls.collect::<Result<Vec<_>, _>>().map_err(failed)?;
        let files = Vec::from_iter(xmls.iter().flat_map(DomainXml::overwritten_files));
        self.check_unowned(&files, |other| other.name != domain.name)
            .map_err(failed)?
            .map_err(failed)?;
        xmls.last().map(|live| self.check_tpm(domain, live)).transpose().map_err(failed)?;
        xmls.last().map(backends::check_listening).transpose().map_err(failed)?;
        self.check_secrets(&offer.xml).map_err(failed)?;
        if offer.stream.is_some() {
            return self
                .confinement()
                .map_err(failed)?
                .socket(domain)
                .map(|_| None)
                .map_err(failed);
        }
        Ok(accepted.foresee().map_err(failed)?.map(|why| Error::Untested(why).to_string()))
    }
}

pub(crate) fn failed(reason: impl ToString) -> Error {
    Error::failed(ACTION, reason)
}

pub(super) fn cannot_carry(reason: impl ToString) -> Error {
    Error::cannot_carry(ACTION, reason)
}
