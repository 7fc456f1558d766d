//! The devices that another process serves by vhost-user. Such a *backend* maps the guest's RAM, and
//! writes to it past QEMU's page tables.

use roxmltree::Node;

use crate::DomainXml;
use crate::xml::child;

impl DomainXml<'_> {
    /// Whether a disk, a card or a file system of the domain's has a backend.
    pub fn has_backend(&self) -> bool {
        self.served_devices().next().is_some()
    }

    /// The sockets that the XML names for backends. libvirt chooses that of a virtiofsd which it starts.
    pub fn backend_sockets(&self) -> impl Iterator<Item = &str> {
        let sources = self.served_devices().filter_map(|device| child(device, "source"));
        sources.filter_map(|source| source.attribute("path").or(source.attribute("socket")))
    }

    /// The directories that the virtiofsds which libvirt starts give to the guest.
    pub fn served_directories(&self) -> impl Iterator<Item = &str> {
        let sources = self.served_devices().filter_map(|device| child(device, "source"));
        sources.filter_map(|source| source.attribute("dir"))
    }

    pub(crate) fn served_devices(&self) -> impl Iterator<Item = Node<'_, '_>> {
        let is_virtiofs = |device: &Node<'_, '_>| {
            child(*device, "driver").and_then(|driver| driver.attribute("type")) == Some("virtiofs")
        };
        let devices = self.all("devices/disk").chain(self.all("devices/interface"));
        (devices.filter(|device| device.attribute("type") == Some("vhostuser")))
            .chain(self.all("devices/filesystem").filter(is_virtiofs))
    }
}
