//! What the survey can tell of a move by QEMU's own stream, with no QEMU started.

use decant_libvirt::{Connection, Domain, DomainXml};

use super::confinement::Confinement;
use crate::Libvirt;
use crate::offer::{HANGS, check_files};

const REMEDY: &str = "mend that, or have the hosts trust each other's XML with `trust_peers`";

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
        unsafe_xml.or_else(|| Confinement::of_host(connection).ok()?.socket(domain).err())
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
}
