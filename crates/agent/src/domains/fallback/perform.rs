//! Prepares a domain for libvirt's migration, and calls Perform.

use decant_api::Postcopy;
use decant_api::agent::{Attempt, FallbackOffer};
use decant_domain::definition::{self, Stamp};
use decant_domain::{
    DiskOwner, DiskPlan, DomainQemu, Libvirt, check_no_mapped_file, overwritten_files,
    resume_blocker, workarounds::tpm_placeholder,
};
use decant_libvirt::{Connection, Domain, DomainXml, Parameter, XmlView, flags};
use serde_json::json;

use super::domain_log;
use super::status::Fallback;
use super::watcher::Trouble;
use crate::domains::leftover;
use crate::moving::Moving;

/// Perform's parameters, by name.
type Named = Vec<(&'static str, Parameter)>;

/// QEMU's default. Without postcopy, decant's own is out of reach for most guests.
const DEFAULT_DOWNTIME_MS: u64 = 300;

/// QEMU's defaults for auto-converge, in percent.
const INITIAL_THROTTLE: u8 = 20;
const MAX_THROTTLE: u8 = 99;

/// What the destination must know beside what libvirt tells it. Nothing here changes.
pub fn offer(
    libvirt: &Libvirt,
    connection: &mut Connection,
    domain: &Domain,
) -> Result<FallbackOffer, Trouble> {
    if connection.job(domain, false)?.is_some() {
        return Err("it is busy with another job; see `virsh domjobinfo`".into());
    }
    libvirt.check_no_lazy_refcounts(connection, domain)??;
    // One that only the definition has would be left behind.
    for xml in
        connection.definition(domain)?.iter().chain([&connection.xml(domain, XmlView::Live)?])
    {
        check_no_mapped_file(&DomainXml::parse(xml)?)?;
    }
    Ok(FallbackOffer {
        is_barred: resume_blocker::why_not(connection, domain)?.is_none(),
        autostart: connection.is_persistent(domain)? && connection.autostart(domain)?,
        checkpoints: connection.checkpoints(domain)?,
        has_tpm: tpm_placeholder::has_tpm(connection, domain)?,
        overwritten_files: overwritten_files(connection, domain)?,
        unlocked_files: Vec::new(),
        images_with_bitmaps: libvirt
            .plan_disks(connection, domain)?
            .with_bitmaps(connection, domain)?,
    })
}

/// Returns when libvirt's migration has ended. The watcher undoes whatever a failure leaves.
pub fn perform(
    libvirt: &Libvirt,
    fallback: &Fallback,
    (attempt, offered): (&Attempt, &FallbackOffer),
    [uri, migrate_uri]: [String; 2],
) -> Result<(), Trouble> {
    let (mut connection, domain) = (libvirt.connect()?, &fallback.domain);
    let offer = offer(libvirt, &mut connection, domain)?;
    let (unlocked_files, has_tpm) = (offered.unlocked_files.clone(), offered.has_tpm);
    let mut expected = FallbackOffer { unlocked_files, has_tpm, ..offer.clone() };
    // An earlier controller drops them.
    if offered.overwritten_files.is_empty() {
        expected.overwritten_files.clear();
    }
    if *offered != expected {
        return Err("it was changed while its destination was being prepared".into());
    }
    // libvirt sends the definition as it is at the start, and removes whichever is there at the end.
    definition::lock(domain)?;
    let stamp = Stamp::of(domain)?;
    let disks = libvirt.plan_disks(&mut connection, domain)?;
    if let Some(reason) = &disks.refusal {
        return Err(reason.clone().into());
    }
    let (mut parameters, flags) = set_up(libvirt, &mut connection, (domain, &disks), attempt)?;
    parameters.push(("migrate_uri", Parameter::Text(migrate_uri)));
    let owners = DiskOwner::of_all(&DomainXml::parse(&connection.xml(domain, XmlView::Live)?)?)?;
    let qemu = DomainQemu::find(domain)?.ok_or("its QEMU cannot be found")?;
    fallback.note(|notes| {
        notes.is_untouched = false;
        (notes.qemu, notes.disk_owners) = (Some(qemu.identity), owners);
        (notes.autostart, notes.stamp) = (offer.autostart, Some(stamp));
        notes.log_bytes = domain_log::length(domain);
    })?;
    leftover::save(fallback.id(), domain, stamp, offer.autostart)?;
    definition::put_aside_autostart_once(domain)?;
    if offer.autostart {
        // Or a reboot of this host could start a second copy.
        definition::set_autostart(&mut connection, domain, false)?;
    }
    if offer.is_barred {
        resume_blocker::raise(&mut connection, domain)?;
    }
    let limit = attempt.parameters.max_throttle_percent;
    if is_below_default(limit) {
        set_max_throttle(&mut connection, domain, limit)?;
    }
    if let Some((_, cause)) = fallback.abort_cause() {
        return Err(cause.into());
    }
    connection.set_timeout(None)?;
    Ok(connection.perform(domain, &uri, &parameters, flags | flags::PAUSED)?)
}

/// With a limit of 0 there is no auto-converge.
fn is_below_default(limit: u8) -> bool {
    (1..MAX_THROTTLE).contains(&limit)
}

/// libvirt has no parameter for it. QEMU's first step ignores the maximum.
fn set_max_throttle(
    connection: &mut Connection,
    domain: &Domain,
    percent: u8,
) -> Result<(), decant_libvirt::Error> {
    let initial = percent.min(INITIAL_THROTTLE);
    let limits = json!({ "cpu-throttle-initial": initial, "max-cpu-throttle": percent });
    connection.qmp(domain, "migrate-set-parameters", limits).map(drop)
}

/// Keeps a failed move's limit from binding the domain's next migration.
pub fn reset_max_throttle(
    connection: &mut Connection,
    fallback: &Fallback,
) -> Result<(), decant_libvirt::Error> {
    match is_below_default(fallback.migration().parameters.max_throttle_percent) {
        true => set_max_throttle(connection, &fallback.domain, MAX_THROTTLE),
        false => Ok(()),
    }
}

/// Applies the attempt's parameters, and gives those that go with Perform, and its flags.
fn set_up(
    libvirt: &Libvirt,
    connection: &mut Connection,
    (domain, disks): (&Domain, &DiskPlan),
    Attempt { parameters, destination, .. }: &Attempt,
) -> Result<(Named, u32), decant_libvirt::Error> {
    let floor_ms = if parameters.postcopy == Postcopy::Never { 1 } else { DEFAULT_DOWNTIME_MS };
    connection.set_max_downtime(domain, parameters.max_downtime_ms.max(floor_ms))?;
    let mut named = disks.copy_parameters(connection)?;
    let flag_if = |is_wanted, flags| if is_wanted { flags } else { 0 };
    let flags = flags::LIVE
        | flags::PEER2PEER
        | flag_if(!libvirt.fallback_plaintext, flags::TLS)
        | flag_if(!named.is_empty(), flags::NON_SHARED_DISK)
        | flag_if(parameters.max_throttle_percent > 0, flags::AUTO_CONVERGE)
        | flag_if(connection.is_persistent(domain)?, flags::PERSIST_DEST | flags::UNDEFINE_SOURCE);
    let mib_per_second = parameters.bandwidth.map(|bytes| (bytes >> 20).max(1));
    named.extend(mib_per_second.map(|rate| ("bandwidth", Parameter::Number(rate))));
    if !libvirt.fallback_plaintext && !libvirt.fallback_migrate_uri.contains("{host}") {
        // A certificate names its host, and seldom its address.
        named.push(("tls.destination", destination.as_str().into()));
    }
    Ok((named, flags))
}
