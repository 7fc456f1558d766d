//! What keeps a domain from moving at all, or by one carrier. None of it asks QEMU.

use std::path::{Path, PathBuf};

use decant_api::{DomainSettings, MigrationEngine, Veto};
use decant_libvirt::files::Role;
use decant_libvirt::vetting::Verdict;
use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};

use crate::guest_state::tpm_failure;
use crate::workarounds::interrupts;
use crate::{Libvirt, check_no_mapped_file, read_status};

/// A veto, with its reason for people.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub struct Vetoed {
    pub veto: Veto,
    pub why: String,
}

impl Vetoed {
    pub fn for_now(cause: &str) -> Self {
        Self { veto: Veto::ForNow, why: DomainSettings::why_for_now(cause) }
    }

    pub fn of_cloud(cloud: &str) -> Self {
        Self { veto: Veto::Cloud(cloud.into()), why: DomainSettings::why_of_cloud(cloud) }
    }

    pub fn lasting(why: impl Into<String>) -> Self {
        Self { veto: Veto::Lasting, why: why.into() }
    }
}

/// Why neither the engine nor libvirt's own migration may move the domain, if so.
pub fn of_domain(
    connection: &mut Connection,
    domain: &Domain,
    xml: &str,
) -> Result<Option<Vetoed>, Error> {
    // What may pass comes first, since it keeps a domain from being shut down for what does not.
    if let Some(reason) = why_busy(connection, domain)? {
        return Ok(Some(Vetoed::for_now(reason)));
    }
    if let Some(reason) = connection.why_chain_too_long(domain)? {
        return Ok(Some(Vetoed::lasting(reason)));
    }
    if let Some(reason) = interrupts::why_not(domain, xml) {
        return Ok(Some(Vetoed::lasting(reason)));
    }
    let xml = DomainXml::parse(xml)?;
    if let Some(reason) = check_harmless(&xml).err().or_else(|| tpm_failure::why_not(domain, &xml))
    {
        return Ok(Some(Vetoed::lasting(reason)));
    }
    const SNAPSHOTS: &str = "libvirt migrates no domain that has snapshots; \
                             see `virsh snapshot-delete --metadata`";
    Ok((connection.count_snapshots(domain)? > 0).then(|| Vetoed::lasting(SNAPSHOTS)))
}

/// Refuses a domain whose arrival would destroy files on any destination.
fn check_harmless(xml: &DomainXml<'_>) -> Result<(), String> {
    xml.check_name().and_then(|()| check_no_mapped_file(xml))
}

/// What shows that a backup or the like is under way, and keeps libvirt from migrating the domain.
fn why_busy(connection: &mut Connection, domain: &Domain) -> Result<Option<&'static str>, Error> {
    if read_status(domain).is_ok_and(|status| status.has_block_job) {
        return Ok(Some("libvirt migrates no domain that has a block job; see `virsh blockjob`"));
    }
    Ok((connection.count_disk_only_snapshots(domain)? > 0).then_some(
        "libvirt migrates no domain that has snapshots; see `virsh snapshot-delete --metadata`. \
         One is of its disks alone, as a backup's is",
    ))
}

/// Where distributions put QEMU, besides the default `emulators`.
const OTHER_EMULATORS: [&str; 3] =
    ["/usr/bin/qemu-kvm", "/usr/bin/kvm-spice", "/usr/local/bin/qemu-system-x86_64"];

/// These are each host's own, whatever storage the hosts share.
const SYSTEM_DIRECTORIES: [&str; 5] = ["/boot", "/etc", "/proc", "/sys", "/dev"];

impl Libvirt {
    /// What would carry a domain, and why, on hosts that share its storage and have its QEMU.
    pub fn forecast(text: &str) -> (Option<MigrationEngine>, Vec<String>) {
        let xml = match DomainXml::parse(text) {
            Ok(xml) => xml,
            Err(error) => return (None, vec![error.to_string()]),
        };
        let immovable = xml.immovable_parts().map(|it| format!("libvirt cannot migrate {it}"));
        let vetoes = Vec::from_iter(immovable.chain(check_harmless(&xml).err()));
        if !vetoes.is_empty() {
            return (None, vetoes);
        }
        let is_systems = |path: &Path| SYSTEM_DIRECTORIES.iter().any(|it| path.starts_with(it));
        let (sockets, stored): (Vec<_>, Vec<_>) =
            xml.files().into_iter().partition(|it| it.role == Role::Listener);
        let (devices, stored): (Vec<_>, Vec<_>) = stored.into_iter().partition(|it| it.is_device);
        let stored = stored.into_iter().map(|it| it.path);
        let mut host = Self::default();
        host.devices.extend(devices.iter().map(|it| it.path.display().to_string()));
        host.storage_servers.extend(xml.storage_servers().iter().map(ToString::to_string));
        host.directories.extend(stored.filter(|it| it.is_absolute() && !is_systems(it)));
        host.emulators.extend(OTHER_EMULATORS.map(PathBuf::from));

        let Verdict { risks, mut blockers, .. } = host.vet(&xml);
        let misplaced = sockets.iter().filter(|it| is_systems(&it.path));
        blockers
            .extend(misplaced.map(|it| format!("{} is no place for a socket", it.path.display())));
        let carrier =
            if blockers.is_empty() { MigrationEngine::Decant } else { MigrationEngine::Libvirt };
        let consent = risks.first().map(|it| format!("it needs `trust_peers` or the proxy: {it}"));
        let cloud = xml.cloud().map(|it| format!("{it} runs it, and must order its moves"));
        (Some(carrier), blockers.into_iter().chain(consent).chain(cloud).collect())
    }

    /// Why a running domain must not be asked to shut down just now, if so.
    pub fn why_no_shutdown(
        connection: &mut Connection,
        domain: &Domain,
    ) -> Result<Option<&'static str>, Error> {
        if !connection.xml(domain, XmlView::Live)?.contains("<on_poweroff>destroy<") {
            return Ok(Some("its `on_poweroff` is not `destroy`, so it would not stay off"));
        }
        if connection.job(domain, false)?.is_some() {
            return Ok(Some(
                "it has a backup, a dump or the like under way; see `virsh domjobinfo`",
            ));
        }
        why_busy(connection, domain)
    }
}
