//! What a destination checks, and sets aside, before libvirt touches a file for an arriving domain.
//!
//! The engine and QEMU's stream both come through here, so that no way
//! to move gets round another's refusal.

use decant_api::MigrationEngine;
use decant_api::agent::Offer;
use decant_libvirt::{Domain, DomainXml};
use decant_vmm::Error;

use crate::offer::{Accepted, Objection};
use crate::storage::arriving::ArrivingDisks;
use crate::workarounds::definition_probe;
use crate::{Libvirt, check_for_bitmaps, definition};

const ACTION: &str = "be prepared";

/// A domain that may come here.
pub(crate) struct Admitted {
    pub accepted: Accepted,
    /// This host's settings, with the domain's own local files allowed.
    pub settings: Libvirt,
}

/// Any error but [`Error::CannotCarry`] bars every way to move the domain here.
pub(crate) fn admit(
    libvirt: &Libvirt,
    (domain, memory_mib): (&Domain, u64),
    offer: &Offer,
    disks: &mut ArrivingDisks,
) -> Result<Admitted, Error> {
    let carrier =
        if offer.stream.is_some() { MigrationEngine::Libvirt } else { MigrationEngine::Decant };
    let settings = disks.local.admit(libvirt, offer).map_err(failed)?;
    let accepted = Accepted::for_carrier(&settings, (domain, memory_mib), offer, carrier);
    let accepted = accepted.map_err(|objection| match objection {
        Objection::CannotCarry(why) => cannot_carry(why),
        Objection::Unsafe(why) => failed(why),
    })?;
    let Offer { xml, definition, stream, .. } = &accepted.offer;
    definition::check_no_managed_save(domain).map_err(failed)?;
    stream.iter().try_for_each(|it| check_for_bitmaps(&it.images_with_bitmaps)).map_err(failed)?;
    if let Some(xml) = definition {
        let mut connection = libvirt.connect().map_err(failed)?;
        definition_probe::check(&mut connection, domain, xml).map_err(failed)?;
        definition_probe::check_accepted(&mut connection, xml).map_err(failed)?;
    }
    let xml = DomainXml::parse(xml).map_err(failed)?;
    disks.before_prepare(&xml, definition.as_deref()).map_err(failed)?;
    libvirt.bound_chains(domain, accepted.files()).map_err(failed)?;
    Ok(Admitted { accepted, settings })
}

pub(crate) fn failed(reason: impl ToString) -> Error {
    Error::failed(ACTION, reason)
}

pub(super) fn cannot_carry(reason: impl ToString) -> Error {
    Error::cannot_carry(ACTION, reason)
}
