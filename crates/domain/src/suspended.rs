//! The domains whose RAM would be lost if libvirt refused to start them.

use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};

use crate::definition::check_no_managed_save;

/// The IDs of Nova's suspended servers. When a resume fails, Nova undefines the domain together with
/// its managed save.
pub fn servers(libvirt: &mut Connection, inactive: &[Domain]) -> Result<Vec<String>, Error> {
    let mut servers = Vec::new();
    for domain in inactive.iter().filter(|it| check_no_managed_save(it).is_err()) {
        let xml = libvirt.xml(domain, XmlView::Definition)?;
        if DomainXml::parse(&xml)?.cloud() == Some("OpenStack") {
            servers.push(domain.uuid.to_string());
        }
    }
    servers.sort();
    Ok(servers)
}

/// See [`Definitions::drain_blocker`](decant_api::agent::Definitions::drain_blocker).
pub fn drain_blocker(servers: &[String]) -> Option<String> {
    (!servers.is_empty()).then(|| decant_api::agent::why_suspended(&servers.join(" ")))
}
