//! The images that QEMU itself reaches over the network.

use decant_api::disks::{Location, Login, Server};
use roxmltree::Node;

use crate::DomainXml;
use crate::files::format_of;
use crate::xml::{child, is_named};

/// What librados reads unless the XML names another file.
const CEPH_CONFIG: &str = "/etc/ceph/ceph.conf";

/// A `<source>` that has a `protocol`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkImage {
    /// Where the image is.
    pub location: Location,
    /// The number that libvirt gives the image in a running domain.
    pub index: Option<u32>,
    /// Whether it is a disk's own image, and not one below that.
    pub is_top: bool,
    /// Whether it has no header, which could name further images or make it grow.
    pub is_raw: bool,
    /// As whom QEMU asks for it.
    pub login: Login,
}

impl NetworkImage {
    pub(crate) fn read(source: Node<'_, '_>) -> Option<Self> {
        let (protocol, image) = (source.attribute("protocol")?, source.parent()?);
        let mut name = source.attribute("name").unwrap_or_default().to_owned();
        if let Some(snapshot) = child(source, "snapshot").and_then(|it| it.attribute("name")) {
            name = format!("{name}@{snapshot}");
        }
        let mut servers = Vec::new();
        for host in source.children().filter(|it| is_named(*it, "host")) {
            let port = host.attribute("port").and_then(|it| it.parse().ok());
            servers.extend(host.attribute("name").map(|it| Server { host: it.into(), port }));
            servers.extend(host.attribute("socket").map(Server::at_path));
        }
        if servers.is_empty() && protocol == "rbd" {
            servers.push(Server::at_path(config_of(source).unwrap_or(CEPH_CONFIG)));
        }
        let index = source.attribute("index").or(image.attribute("index"));
        let auth = child(source, "auth").or(child(image, "auth"));
        let secret = auth.and_then(|it| child(it, "secret"));
        let iqn = child(source, "initiator").and_then(|it| child(it, "iqn"));
        let text = |node: Option<Node<'_, '_>>, name| node?.attribute(name).map(String::from);
        Some(Self {
            login: Login {
                user: text(auth, "username"),
                secret: text(secret, "uuid").or(text(secret, "usage")),
                initiator: text(iqn, "name"),
            },
            location: Location { protocol: protocol.into(), name, servers },
            index: index.and_then(|it| it.parse().ok()),
            is_top: is_named(image, "disk"),
            is_raw: format_of(image).is_none_or(|it| it == "raw"),
        })
    }

    /// The name that libvirt gives the image's block node in QEMU.
    pub fn node_name(&self) -> Option<String> {
        self.index.map(|index| format!("libvirt-{index}-storage"))
    }
}

impl DomainXml<'_> {
    /// All that a host's `storage_servers` must list for its disks.
    pub fn storage_servers(&self) -> Vec<Server> {
        let below = self.all("devices/disk").flat_map(|it| it.descendants());
        let named = below.filter_map(|source| {
            let config = config_of(source).map(Server::at_path);
            Some(NetworkImage::read(source)?.location.servers.into_iter().chain(config))
        });
        named.flatten().collect()
    }
}

/// The configuration of Ceph's that a `<source>` names.
pub(crate) fn config_of<'a>(source: Node<'a, '_>) -> Option<&'a str> {
    child(source, "config")?.attribute("file")
}
