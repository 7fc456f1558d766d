//! What an untrusted host's domain may be plugged into here, where `interfaces` does not say.
//!
//! A network of libvirt's exists for guests. A bridge may be the host's management or storage network, and
//! a tap that is there already may be a VPN's.

use std::collections::BTreeSet;
use std::fs;

use decant_libvirt::DomainXml;

use crate::inventory::Inventory;
use crate::{Libvirt, durable};

/// Each bridge that a guest has run on here, one to a line. A drained host has no domain left to show them.
const USED_BRIDGES: &str = "/var/lib/libvirt/decant/guest-bridges";

/// How distributions and clouds name the bridges for guests, but for the number that follows.
const NUMBERED_BRIDGES: [&str; 7] = ["br", "bridge", "virbr", "vmbr", "ovsbr", "cloudbr", "onebr"];

fn used_bridges() -> BTreeSet<String> {
    fs::read_to_string(USED_BRIDGES).unwrap_or_default().lines().map(String::from).collect()
}

impl Libvirt {
    /// Notes the bridges of a domain that runs here. Only the survey calls it, again at each scan.
    pub(crate) fn remember_bridges(&self, xml: &DomainXml<'_>) {
        let mut used = used_bridges();
        let known = used.len();
        used.extend(xml.bridges().filter(|name| !name.contains('\n')).map(String::from));
        let text = || String::from_iter(used.iter().map(|name| format!("{name}\n")));
        if used.len() > known
            && self.interfaces.is_none()
            && let Err(error) =
                durable::replace(USED_BRIDGES.as_ref(), text().as_bytes(), durable::PUBLIC)
        {
            tracing::warn!(%error, "cannot note the guests' bridges in {USED_BRIDGES}");
        }
    }

    /// Fails if a domain with this XML would join a network that nothing shows to be the guests'.
    /// The `others` are this host's domains.
    pub(crate) fn check_default_interfaces(
        &self,
        xml: &DomainXml<'_>,
        others: &[Inventory],
    ) -> Result<(), String> {
        if self.interfaces.is_some() || self.trusts_sources() {
            return Ok(());
        }
        let used = used_bridges();
        let is_for_guests = |bridge: &str| {
            let stem = bridge.trim_end_matches(|it: char| it.is_ascii_digit() || it == '.');
            NUMBERED_BRIDGES.contains(&stem)
                || used.contains(bridge)
                || others.iter().any(|other| other.bridges.iter().any(|it| it == bridge))
        };
        let bridge = xml.bridges().find(|it| !is_for_guests(it));
        let tap = xml.taps().find(|it| nix::net::if_::if_nametoindex(*it).is_ok());
        bridge.or(tap).map_or(Ok(()), |name| {
            Err(format!(
                "nothing shows that `{name}` is for guests on this host; if it is, list it and the \
                 guests' other networks and taps in `interfaces`"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use decant_libvirt::{Domain, Uuid};

    use super::*;

    #[test]
    fn by_default_a_domain_joins_only_what_is_for_guests() {
        let xml = |nic| format!("<domain><devices><interface>{nic}</interface></devices></domain>");
        let (db, own) =
            (Domain { name: "db".into(), uuid: Uuid([0; 16]) }, xml("<source bridge='lan'/>"));
        let others = [Inventory::read(db, false, &DomainXml::parse(&own).unwrap(), |_| None)];
        for (nic, may_join) in [
            ("<source bridge='br0'/><target dev='tap-unmade'/>", true),
            ("<source bridge='vmbr1.100'/>", true),
            ("<source network='default'/>", true),
            ("<source bridge='lan'/>", true),
            ("<source bridge='management'/>", false),
            ("<source network='default' bridge='br-storage'/>", false),
            ("<target dev='lo' managed='no'/>", false),
        ] {
            let xml = xml(nic);
            let xml = DomainXml::parse(&xml).unwrap();
            let joins = |host: Libvirt| host.check_default_interfaces(&xml, &others).is_ok();
            assert_eq!(joins(Libvirt::default()), may_join, "{nic}");
            assert!(joins(Libvirt { proxy_socket: Some("/proxy".into()), ..Libvirt::default() }));
        }
    }
}
