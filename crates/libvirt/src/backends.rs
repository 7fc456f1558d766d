//! The devices that another process serves by vhost-user. Such a *backend* maps the guest's RAM, and
//! writes to it past QEMU's page tables.

use roxmltree::Node;

use crate::DomainXml;
use crate::xml::{child, is_named};

/// A disk, a card or a file system that has a backend.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServedDevice {
    /// QEMU's id for it. Only a running domain's XML is sure to have that.
    pub alias: Option<String>,
    /// Whether it is a network card.
    pub is_card: bool,
    /// Whether it is a disk.
    pub is_disk: bool,
    /// Whether its queues are packed rings, if its backend has those.
    pub asks_for_packed_rings: bool,
    /// Whether it is behind the domain's IOMMU, if that [has one](DomainXml::has_iommu).
    pub asks_for_iommu: bool,
    /// Where its backend listens, unless libvirt has started that.
    pub socket: Option<String>,
}

/// Where QEMU and a backend meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackendSocket<'a> {
    /// As the XML has it.
    pub path: &'a str,
    /// Whether QEMU listens there, and the backend connects.
    pub is_qemus: bool,
}

impl DomainXml<'_> {
    /// Whether any of the domain's devices has a backend.
    pub fn has_backend(&self) -> bool {
        self.served_elements().next().is_some()
    }

    /// Those that have.
    pub fn served_devices(&self) -> impl Iterator<Item = ServedDevice> {
        self.served_elements().map(|device| {
            let of = |element, name| child(device, element)?.attribute(name);
            ServedDevice {
                alias: of("alias", "name").map(String::from),
                is_card: is_named(device, "interface"),
                is_disk: is_named(device, "disk"),
                asks_for_packed_rings: of("driver", "packed") == Some("on"),
                asks_for_iommu: of("driver", "iommu") == Some("on"),
                socket: of("source", "path").or(of("source", "socket")).map(String::from),
            }
        })
    }

    /// Whether the guest has an IOMMU.
    pub fn has_iommu(&self) -> bool {
        self.has("devices/iommu")
    }

    /// The sockets that the XML names for backends. libvirt chooses that of a virtiofsd which it starts.
    pub fn backend_sockets(&self) -> impl Iterator<Item = BackendSocket<'_>> {
        let sources = self.served_elements().filter_map(|device| child(device, "source"));
        sources.filter_map(|source| {
            let path = source.attribute("path").or(source.attribute("socket"))?;
            Some(BackendSocket { path, is_qemus: source.attribute("mode") == Some("server") })
        })
    }

    /// The directories that the virtiofsds which libvirt starts give to the guest.
    pub fn served_directories(&self) -> impl Iterator<Item = &str> {
        let sources = self.served_elements().filter_map(|device| child(device, "source"));
        sources.filter_map(|source| source.attribute("dir"))
    }

    fn served_elements(&self) -> impl Iterator<Item = Node<'_, '_>> {
        let is_virtiofs = |device: &Node<'_, '_>| {
            child(*device, "driver").and_then(|driver| driver.attribute("type")) == Some("virtiofs")
        };
        let devices = self.all("devices/disk").chain(self.all("devices/interface"));
        (devices.filter(|device| device.attribute("type") == Some("vhostuser")))
            .chain(self.all("devices/filesystem").filter(is_virtiofs))
    }
}
