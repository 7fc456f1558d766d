//! The destination's part: that it reaches the source's servers, and that its QEMU has.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use decant_api::disks::{Peer, ServedImage};
use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain, DomainXml, Error};
use decant_vmm::disks::peers::{Link, Probe, connections, links};
use serde::{Deserialize, Serialize};

use super::plan::copy_refused;
use super::servers::{VOUCH, carrying, is_ceph, node_sizes, provable, reach_first, resolve};
use crate::Libvirt;
use crate::storage::error::DiskError;

/// The guest is paused meanwhile. It allows for two lost keepalives.
const PROBE_TIMEOUT: Duration = Duration::from_millis(2500);

const PROBE_INTERVAL: Duration = Duration::from_micros(200);

/// A network disk that an arriving QEMU must have when its guest first runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProvenNode {
    name: String,
    pub(super) node: Option<String>,
    bytes: Option<u64>,
    /// Its servers that this QEMU was connected to. There may be none if the operator vouches for them.
    addresses: Vec<SocketAddr>,
    /// Whether it has one connection to itself. A client of Ceph opens and closes its own as it likes.
    #[serde(default)]
    has_own_link: bool,
    /// Whether the guest's state must bring its [proof](super::identity).
    #[serde(default)]
    pub(super) needs_proof: bool,
}

/// The first of the `nodes` that the connections to these addresses may leave without one.
fn unserved<'a>(nodes: &'a [ProvenNode], links: &[SocketAddr]) -> Option<&'a ProvenNode> {
    nodes.iter().filter(|it| !it.addresses.is_empty()).find(|node| {
        let sharers = nodes.iter().filter(|it| it.has_own_link && it.addresses == node.addresses);
        links.iter().filter(|it| node.addresses.contains(it)).count() < sharers.count().max(1)
    })
}

/// Before the commit: runs `load`, and fails unless the servers of the `nodes` meanwhile answer on the
/// connections of the QEMU with that `pid`. Finish, or the guest, would wait for one that is cut off.
pub(crate) fn while_probing<T>(
    nodes: &[ProvenNode],
    pid: i32,
    load: impl FnOnce() -> T,
) -> Result<T, DiskError> {
    if nodes.is_empty() {
        return Ok(load());
    }
    let carries = |link: &Link| nodes.iter().any(|it| it.addresses.contains(&link.address));
    let probes = links(pid)?.into_iter().filter(carries).map(Link::probe);
    let probes = probes.collect::<io::Result<Vec<_>>>()?;
    let deadline = Instant::now() + PROBE_TIMEOUT;
    let lacking = |counts: fn(&Probe) -> bool| {
        let links = probes.iter().filter(|it| counts(it)).map(|it| it.link.address);
        unserved(nodes, &Vec::from_iter(links))
    };
    let check_open = || match lacking(|it| it.link.is_open()) {
        Some(node) => Err(not_connected(&node.name)),
        None => Ok(()),
    };
    check_open()?;
    let loaded = load();
    while let Some(ProvenNode { name, .. }) = lacking(Probe::is_answered) {
        check_open()?;
        if Instant::now() > deadline {
            return Err(DiskError::Refused(format!(
                "the server of {name} does not answer QEMU here; check this host's way to it"
            )));
        }
        std::thread::sleep(PROBE_INTERVAL);
    }
    Ok(loaded)
}

impl Libvirt {
    /// Fails unless this host would ask the source's server for the source's image.
    pub(crate) fn verify_served(&self, image: &ServedImage) -> Result<(), String> {
        let ServedImage { name, there, peers, .. } = image;
        // Before anything is looked up or dialled for another host.
        let unlisted = there.servers.iter().find(|it| !it.is_among(&self.storage_servers));
        if let Some(server) = unlisted.filter(|_| !self.trusts_sources()) {
            return Err(format!("its storage at `{server}` is not among `storage_servers` here"));
        }
        if image.copy.is_some() {
            return Err(copy_refused(&image.target));
        }
        // The operator's word is for a server, and not for every image on it.
        if there.to_string() != *name {
            return Err(renamed(name, there));
        }
        if self.vouches_for(there) {
            return Ok(());
        }
        let remedy = format!("if every host has the same disk there, {VOUCH}");
        let mut addresses = resolve(there);
        if is_ceph(there) {
            let has_monitor = addresses.iter().any(|it| image.resolved.contains(&it.ip()));
            if !has_monitor && !there.servers.iter().all(|it| it.is_path()) {
                return Err(format!("{name} has other monitors here than on the source; {remedy}"));
            }
            let osds = peers.iter().map(|it| it.address).collect();
            // For an image that no QEMU has open, the source has reached a monitor.
            addresses.retain(|monitor| peers.iter().any(|it| it.address == *monitor));
            addresses.extend(carrying(there, &[], &osds));
        }
        match difference(&reach_first(there, &addresses)?, peers) {
            Some(difference) => Err(format!("{name} {difference}; {remedy}")),
            None => self.check_identity(there, image.is_proven).map_err(|refusal| {
                format!("{refusal}; or upgrade decant on the source, if it is older")
            }),
        }
    }

    /// For a dry run: fails unless this host has the secrets that the disks in a domain's `xml` name.
    pub fn check_secrets(&self, xml: &str) -> Result<(), DiskError> {
        match self.connect()?.check_disk_secrets(&DomainXml::parse(xml)?) {
            Err(error @ Error::Refused { .. }) => {
                Err(format!("{error}; see `virsh secret-define`").into())
            }
            checked => Ok(checked?),
        }
    }

    /// After Prepare: fails unless each network image among a QEMU's `disks` is `proven`, and the process
    /// `pid` is connected to its server.
    pub(crate) fn account_for_network_disks(
        &self,
        (disks, pid): (&[Disk], i32),
        proven: &[ServedImage],
    ) -> Result<Vec<ProvenNode>, DiskError> {
        let mut nodes = Vec::new();
        for (disk, image) in disks.iter().flat_map(|disk| provable(disk).map(move |it| (disk, it)))
        {
            let (location, is_vouched) = (&image.location, self.vouches_for(&image.location));
            let mut own =
                proven.iter().filter(|it| it.target == disk.target && it.is_top == image.is_top);
            let Some(served) = own.find(|it| it.there.is_same_name(location)) else {
                if is_vouched {
                    continue;
                } else if proven.is_empty() {
                    return Err(DiskError::Unproven);
                }
                let remedy = "see whether a hook changes that disk";
                return Err(format!(
                    "QEMU has opened {location} here, which is no proven image; {remedy}"
                )
                .into());
            };
            let open = connections(pid)?;
            let is_proven = !is_vouched;
            let addresses = match is_proven {
                true => served
                    .peers
                    .iter()
                    .map(|it| it.address)
                    .filter(|it| open.contains(it))
                    .collect(),
                false => carrying(location, &resolve(location), &open),
            };
            if is_proven && addresses.is_empty() {
                return Err(not_connected(&served.name));
            }
            let (name, node, bytes) = (served.name.clone(), image.node_name(), served.bytes);
            nodes.push(ProvenNode {
                name,
                node,
                bytes,
                addresses,
                has_own_link: !is_ceph(location),
                needs_proof: !self.vouches_for_names(location),
            });
        }
        Ok(nodes)
    }
}

/// Between Finish and Resume: fails unless the QEMU with that `pid` has these disks as the source had them.
/// Until Finish, libvirt lets nobody ask for their sizes.
pub(crate) fn check_nodes(
    nodes: &[ProvenNode],
    libvirt: &mut Connection,
    (domain, pid): (&Domain, i32),
) -> Result<(), DiskError> {
    if nodes.is_empty() {
        return Ok(());
    }
    let open = links(pid)?.into_iter().filter(Link::is_open).map(|it| it.address);
    if let Some(node) = unserved(nodes, &Vec::from_iter(open)) {
        return Err(not_connected(&node.name));
    }
    let sizes = node_sizes(libvirt, domain)?;
    for ProvenNode { name, node, bytes, .. } in nodes {
        match (node.as_ref().and_then(|it| sizes.get(it)), bytes) {
            (None, _) => return Err(format!("QEMU does not have {name} open here").into()),
            (Some(own), Some(bytes)) if own != bytes => {
                return Err(DiskError::Refused(format!(
                    "{name} has {own} bytes here, and {bytes} on the source; if it has been \
                     resized, tell the guest with `virsh blockresize`"
                )));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Why a disk that is not copied may not have another name on the destination.
pub(crate) fn renamed(here: &dyn Display, there: &dyn Display) -> String {
    format!("{here} on the source would be {there} on the destination; keep its name")
}

fn not_connected(name: &str) -> DiskError {
    DiskError::Refused(format!(
        "QEMU here is not connected to the server from which the source has {name}; check that \
         server, and whether a hook or this host's configuration names another"
    ))
}

/// Why the machine that this host has reached is none of the source's `peers`.
fn difference(own: &Peer, peers: &[Peer]) -> Option<String> {
    let address = own.address;
    match (peers.iter().find(|it| it.address == address), peers.first()) {
        (Some(same), _) => own.difference(same).map(|it| format!("is served from {address}, {it}")),
        (None, Some(other)) => {
            Some(format!("is served from {address} here, and from {} on the source", other.address))
        }
        (None, None) => Some("is vouched for on the source, but not here".into()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use decant_api::disks::{Location, Server};
    use decant_vmm::disks::peers::describe;

    use super::*;

    /// An export as a source in this very network namespace would describe it.
    fn export(server: &TcpListener) -> ServedImage {
        let address = server.local_addr().unwrap();
        let servers = vec![Server { host: "127.0.0.1".into(), port: Some(address.port()) }];
        let there = Location { protocol: "nbd".into(), name: "web".into(), servers };
        ServedImage {
            target: "vda".into(),
            is_top: true,
            name: there.to_string(),
            there,
            resolved: vec![address.ip()],
            peers: vec![describe(address).unwrap()],
            bytes: None,
            is_proven: true,
            copy: None,
        }
    }

    #[test]
    fn only_the_same_name_on_the_same_machine_is_the_same_disk() {
        let host = Libvirt { storage_servers: vec!["127.0.0.1".into()], ..Libvirt::default() };
        let servers = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (one, two) = (export(&servers[0]), export(&servers[1]));
        assert_eq!(host.verify_served(&one), Ok(()));
        let elsewhere = Peer { local_to: Some("another host".into()), ..one.peers[0].clone() };
        let vouching = Libvirt { vouched_servers: vec!["127.0.0.1:*".into()], ..host.clone() };
        for (image, named) in [
            (ServedImage { there: two.there, ..one.clone() }, "here, and from"),
            (ServedImage { peers: vec![elsewhere], ..one.clone() }, "each host's own"),
            (ServedImage { peers: vec![], ..one.clone() }, "but not here"),
            (ServedImage { is_proven: false, ..one.clone() }, "from a clone"),
        ] {
            let reason = host.verify_served(&image).expect_err(named);
            assert!(reason.contains(named), "{reason}");
            assert_eq!(vouching.verify_served(&image), Ok(()));
        }
        let other = ServedImage { name: "nbd:db".into(), ..one };
        for host in [host, vouching] {
            assert!(host.verify_served(&other).unwrap_err().contains("would be nbd:web"));
        }
    }

    #[test]
    fn each_disk_on_one_server_needs_a_connection_of_its_own() {
        let server = "192.0.2.1:10809".parse().unwrap();
        let (name, addresses) = (String::new(), vec![server]);
        let node = ProvenNode {
            name,
            node: None,
            bytes: None,
            addresses,
            has_own_link: true,
            needs_proof: true,
        };
        let nodes = [node.clone(), node];
        assert!(unserved(&nodes, &[server]).is_some());
        assert!(unserved(&nodes, &[server, server]).is_none());
    }

    #[test]
    fn a_server_that_is_not_listed_is_not_dialled() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let reason = Libvirt::default().verify_served(&export(&server)).unwrap_err();
        assert!(reason.contains("`storage_servers`"), "{reason}");
        server.set_nonblocking(true).unwrap();
        server.accept().unwrap_err();
    }
}
