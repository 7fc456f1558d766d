//! The secrets that a domain names. Each host's libvirt has its own, and no migration carries them.

use roxmltree::Node;

use crate::message::Procedure;
use crate::xdr::{Decoder, Encoder};
use crate::xml::is_named;
use crate::{Connection, DomainXml, Error, Uuid};

const LOOKUP_BY_UUID: Procedure = Procedure::remote(141);
const GET_VALUE: Procedure = Procedure::remote(145);
const LOOKUP_BY_USAGE: Procedure = Procedure::remote(147);

// As in `virSecretUsageType`.
const VOLUME: u32 = 1;
const CEPH: u32 = 2;
const ISCSI: u32 = 3;

impl Connection {
    /// Fails unless this host has every secret that a domain's disks name. It reads none of them.
    pub fn check_disk_secrets(&mut self, xml: &DomainXml<'_>) -> Result<(), Error> {
        let below = xml.all("devices/disk").flat_map(|it| it.descendants());
        let mut lookups = below.filter(|it| is_named(*it, "secret")).filter_map(lookup);
        lookups.try_for_each(|(procedure, arguments)| self.call(procedure, arguments).map(drop))
    }

    /// The value of the secret with that UUID or usage, for a disk of that `protocol`. libvirt gives
    /// out no private one.
    pub fn secret_value(&mut self, name: &str, protocol: &str) -> Result<Vec<u8>, Error> {
        let (procedure, arguments) = match name.parse() {
            Ok(uuid) => by_uuid(uuid),
            Err(_) => by_usage(if protocol == "rbd" { CEPH } else { ISCSI }, name),
        };
        let secret = self.call(procedure, arguments)?;
        let reply = self.call(GET_VALUE, Encoder::default().fixed(&secret).u32(0))?;
        Ok(Decoder::new(&reply).bytes()?.into())
    }
}

fn lookup(secret: Node<'_, '_>) -> Option<(Procedure, Encoder)> {
    if let Some(uuid) = secret.attribute("uuid") {
        return uuid.parse().ok().map(by_uuid);
    }
    let kind = match secret.attribute("type")? {
        "passphrase" => VOLUME,
        "ceph" => CEPH,
        "iscsi" => ISCSI,
        _ => return None,
    };
    Some(by_usage(kind, secret.attribute("usage")?))
}

fn by_uuid(uuid: Uuid) -> (Procedure, Encoder) {
    (LOOKUP_BY_UUID, Encoder::default().fixed(&uuid.0))
}

fn by_usage(kind: u32, usage: &str) -> (Procedure, Encoder) {
    (LOOKUP_BY_USAGE, Encoder::default().u32(kind).bytes(usage))
}
