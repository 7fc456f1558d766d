//! The secrets that a domain names. Each host's libvirt has its own, and no migration carries them.

use roxmltree::Node;

use crate::message::Procedure;
use crate::xdr::Encoder;
use crate::xml::is_named;
use crate::{Connection, DomainXml, Error, Uuid};

const LOOKUP_BY_UUID: Procedure = Procedure::remote(141);
const LOOKUP_BY_USAGE: Procedure = Procedure::remote(147);

impl Connection {
    /// Fails unless this host has every secret that a domain's disks name. It reads none of them.
    pub fn check_disk_secrets(&mut self, xml: &DomainXml<'_>) -> Result<(), Error> {
        let below = xml.all("devices/disk").flat_map(|it| it.descendants());
        let mut lookups = below.filter(|it| is_named(*it, "secret")).filter_map(lookup);
        lookups.try_for_each(|(procedure, arguments)| self.call(procedure, arguments).map(drop))
    }
}

fn lookup(secret: Node<'_, '_>) -> Option<(Procedure, Encoder)> {
    if let Some(uuid) = secret.attribute("uuid") {
        return Some((LOOKUP_BY_UUID, Encoder::default().fixed(&uuid.parse::<Uuid>().ok()?.0)));
    }
    // As in `virSecretUsageType`.
    let kind = match secret.attribute("type")? {
        "passphrase" => 1,
        "ceph" => 2,
        "iscsi" => 3,
        _ => return None,
    };
    Some((LOOKUP_BY_USAGE, Encoder::default().u32(kind).bytes(secret.attribute("usage")?)))
}
