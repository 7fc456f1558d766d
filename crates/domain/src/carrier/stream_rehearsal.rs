//! What the survey and a dry run can tell of a move by QEMU's own stream, with no QEMU started.

use std::path::Path;

use decant_api::MigrationEngine;
use decant_api::agent::Offer;
use decant_api::stream::Stream;
use decant_libvirt::{Connection, Domain, DomainXml, flags};

use super::confinement::Confinement;
use super::qemu::{check_harmless, services};
use crate::Libvirt;
use crate::offer::{Accepted, HANGS, check_files};
use crate::qemu_conf::qemu_conf;
use crate::veto::certificate_directory;

const REMEDY: &str = "mend that, or have the hosts trust each other's XML with `fallback_uri`";

impl Libvirt {
    /// Why the stream cannot take a domain with that live XML to a host that is set up like this one.
    pub(crate) fn stream_refusal(
        &self,
        connection: &mut Connection,
        domain: &Domain,
        live: &str,
    ) -> Option<String> {
        let unsafe_xml = self.unless_trusted(connection, domain, live, |live, defined| {
            self.vet(live).may_start(false)?;
            let vetted = defined.iter().try_for_each(|it| self.vet(it).may_start(false));
            vetted.map_err(|risk| format!("in its definition, {risk}"))
        });
        let mut for_relay = || Confinement::of_host(connection).ok()?.socket(domain).err();
        unsafe_xml.or_else(|| match self.fallback_migrate_uri {
            Some(_) => self.check_fallback_tls().err(),
            None => for_relay(),
        })
    }

    /// Why such a host would refuse the domain's files. This reads the storage.
    pub(crate) fn refusal_of_files(
        &self,
        connection: &mut Connection,
        domain: &Domain,
        live: &str,
    ) -> Option<String> {
        self.unless_trusted(connection, domain, live, |live, defined| {
            let files = [live.files(), defined.into_iter().flat_map(DomainXml::files).collect()];
            check_files(self, domain, files)
        })
    }

    /// Makes a check of the live XML and the definition that a host skips if it trusts its sources.
    fn unless_trusted(
        &self,
        connection: &mut Connection,
        domain: &Domain,
        live: &str,
        check: impl FnOnce(&DomainXml, Option<&DomainXml>) -> Result<(), String>,
    ) -> Option<String> {
        if self.trusts_sources() {
            return None;
        }
        let checked = connection.definition(domain).and_then(|defined| {
            let defined = defined.as_deref().map(DomainXml::parse).transpose()?;
            Ok(check(&DomainXml::parse(live)?, defined.as_ref()))
        });
        match checked {
            Ok(Ok(())) => None,
            Ok(Err(cause)) if cause == HANGS => Some(cause),
            Ok(Err(cause)) => Some(format!("{cause}; {REMEDY}")),
            Err(cause) => Some(format!("it cannot be inspected just now: {cause}")),
        }
    }

    /// Fails if this host could not send the stream.
    pub fn rehearse_sending(&self, stream: &Stream) -> Result<(), String> {
        let settings = qemu_conf();
        // The destination's setting decides, and is taken to be the same as this host's.
        let files: &[_] = match verifies_clients(&settings) {
            true => &["ca-cert.pem", "client-cert.pem", "client-key.pem"],
            false => &["ca-cert.pem"],
        };
        check_certificates(stream, &certificate_directory(&settings), files)
    }

    /// Fails if this host would refuse a domain that is offered with that stream.
    pub fn rehearse_receiving(
        &self,
        domain: (&Domain, u64),
        offer: &Offer,
        stream: &Stream,
    ) -> Result<(), String> {
        if !self.trusts_sources() {
            check_harmless(stream)?;
        }
        let accepted = Accepted::for_carrier(self, domain, offer, MigrationEngine::Libvirt);
        accepted.map_err(|refusal| refusal.to_string())?;
        self.check_tpm(domain.0, &DomainXml::parse(&offer.xml).map_err(|it| it.to_string())?)?;
        if !services(stream).is_empty() {
            self.confinement().map_err(|error| error.to_string())?.socket(domain.0)?;
        }
        let files = ["ca-cert.pem", "server-cert.pem", "server-key.pem"];
        check_certificates(stream, &certificate_directory(&qemu_conf()), &files)
    }
}

/// libvirt has QEMU ask for a client's certificate, unless it is told not to.
fn verifies_clients(settings: &str) -> bool {
    let find = |key: &str| {
        settings.lines().find_map(|line| {
            let value = line.trim_start().strip_prefix(key)?.trim_start().strip_prefix('=')?;
            Some(!value.trim_start().starts_with('0'))
        })
    };
    find("migrate_tls_x509_verify").or(find("default_tls_x509_verify")).unwrap_or(true)
}

fn check_certificates(stream: &Stream, directory: &Path, files: &[&str]) -> Result<(), String> {
    let mut needed = files.iter().filter(|_| stream.flags & flags::TLS != 0);
    match needed.find(|file| !directory.join(file).exists()) {
        Some(file) => Err(format!(
            "libvirt's own migration needs TLS, and there is no {}; give QEMU certificates on each \
             host, remove `fallback_migrate_uri`, or set `fallback_plaintext = true` to send the \
             guest's memory in the clear",
            directory.join(file).display()
        )),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::verifies_clients;

    #[test]
    fn the_migrations_own_setting_comes_first() {
        let all = "default_tls_x509_verify = 0\n#migrate_tls_x509_verify = 1\n";
        let own = format!("{all}migrate_tls_x509_verify=1");
        assert_eq!(["", all, &own].map(verifies_clients), [true, false, true]);
    }
}
