//! The addresses at which a network disk is served.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::RangeInclusive;

use decant_api::disks::{Location, Peer};
use decant_libvirt::disks::Disk;
use decant_libvirt::network_disks::NetworkImage;
use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::disks::peers::{canonical, reach};
use serde_json::json;

use crate::Libvirt;

/// The protocols that have a proof, and the port that each has by default.
const PROTOCOLS: [(&str, u16); 3] = [("rbd", 6789), ("iscsi", 3260), ("nbd", 10809)];

/// Ceph's `ms_bind_port_min` and `ms_bind_port_max`.
const OSD_PORTS: RangeInclusive<u16> = 6800..=7568;

/// How many of a disk's addresses are tried, one after the other.
const MAX_TRIED: usize = 4;

pub(super) const VOUCH: &str = "list its server in `vouched_servers`";

/// A disk's images that have a proof.
pub(super) fn provable(disk: &Disk) -> impl Iterator<Item = &NetworkImage> {
    disk.on_network.iter().filter(|it| has_proof(it))
}

pub(super) fn has_proof(image: &NetworkImage) -> bool {
    default_port(&image.location).is_some()
}

pub(super) fn default_port(location: &Location) -> Option<u16> {
    PROTOCOLS.iter().find(|it| it.0 == location.protocol).map(|it| it.1)
}

pub(super) fn is_ceph(location: &Location) -> bool {
    location.protocol == "rbd"
}

/// The addresses that this host has for the servers, in the order in which QEMU tries them.
pub(super) fn resolve(location: &Location) -> Vec<SocketAddr> {
    let named = location.servers.iter().filter(|it| !it.is_path()).filter_map(|server| {
        let port = server.port.or(default_port(location))?;
        (server.host.trim_matches(['[', ']']), port).to_socket_addrs().ok()
    });
    named.flatten().map(canonical).collect()
}

/// The first of the addresses that takes a connection, as QEMU would choose it.
pub(super) fn reach_first(location: &Location, addresses: &[SocketAddr]) -> Result<Peer, String> {
    let mut cause = "its server's name has no address".to_owned();
    for address in addresses.iter().take(MAX_TRIED) {
        match reach(*address) {
            Ok(peer) => return Ok(peer),
            Err(error) => cause = format!("{address}: {error}"),
        }
    }
    Err(format!("{location} cannot be reached from this host ({cause})"))
}

/// Those of a QEMU's `connections` that carry the disk, whose servers are at the `resolved` addresses.
///
/// A client of Ceph may turn to any monitor, also to one that the XML does not list. But it stays
/// connected to the OSD that has the image's header.
pub(super) fn carrying(
    location: &Location,
    resolved: &[SocketAddr],
    connections: &BTreeSet<SocketAddr>,
) -> Vec<SocketAddr> {
    let carries = |it: &SocketAddr| match is_ceph(location) {
        true => OSD_PORTS.contains(&it.port()),
        false => resolved.contains(it),
    };
    connections.iter().copied().filter(carries).collect()
}

/// The size of each of a QEMU's block nodes, by its name.
pub(super) fn node_sizes(
    libvirt: &mut Connection,
    domain: &Domain,
) -> Result<BTreeMap<String, u64>, Error> {
    let nodes = libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
    let sizes = nodes.as_array().into_iter().flatten().filter_map(|node| {
        Some((node["node-name"].as_str()?.into(), node["image"]["virtual-size"].as_u64()?))
    });
    Ok(sizes.collect())
}

impl Libvirt {
    /// Whether the operator has said that an address is served on, if this host has it and goes down.
    pub fn fails_over(&self, address: SocketAddr) -> bool {
        self.check_server(&address.to_string()).is_ok()
    }

    /// Whether the operator's word takes the place of the proof by addresses.
    pub(super) fn vouches_for(&self, location: &Location) -> bool {
        location.servers.iter().any(|it| self.check_server(&it.to_string()).is_ok())
    }
}
