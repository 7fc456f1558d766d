//! What a domain's NICs are plugged into.

use crate::DomainXml;

impl DomainXml<'_> {
    /// The networks of libvirt's that the domain's NICs name.
    pub fn libvirt_networks(&self) -> impl Iterator<Item = &str> {
        self.all("devices/interface/source").filter_map(|source| source.attribute("network"))
    }

    /// Every bridge that its NICs name.
    pub fn bridges(&self) -> impl Iterator<Item = &str> {
        self.all("devices/interface/source").filter_map(|source| source.attribute("bridge"))
    }

    /// The bridges and macvtap parents that its other NICs name. A running domain's XML also shows the
    /// device behind a network of libvirt's, but each host has its own for that.
    pub fn network_devices(&self) -> impl Iterator<Item = &str> {
        let sources = self.all("devices/interface/source");
        sources.filter(|source| !source.has_attribute("network")).filter_map(|source| match source
            .parent()?
            .attribute("type")?
        {
            "bridge" => source.attribute("bridge"),
            "direct" => source.attribute("dev"),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_network_of_libvirts_hides_the_device_behind_it() {
        let xml = "<domain type='kvm'><name>x</name><devices>
            <interface type='bridge'><source bridge='br0'/></interface>
            <interface type='direct'><source dev='eth1' mode='bridge'/></interface>
            <interface type='network'><source network='default' bridge='virbr0'/></interface>
            <interface type='bridge'><source network='lan' bridge='br5'/></interface>
            <interface type='user'><source dev='eth0'/></interface>
            </devices></domain>";
        let xml = DomainXml::parse(xml).unwrap();
        assert_eq!(Vec::from_iter(xml.network_devices()), ["br0", "eth1"]);
        assert_eq!(Vec::from_iter(xml.libvirt_networks()), ["default", "lan"]);
    }
}
