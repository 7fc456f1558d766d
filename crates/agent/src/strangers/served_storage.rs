//! Storage that this host serves to others. A reboot would take it from the guests that run there.

use std::collections::HashMap;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use crate::processes::descriptors;

/// The protocols by which a host may serve a guest's disk, and their ports.
const PROTOCOLS: [(&str, u16); 4] =
    [("NFS", 2049), ("iSCSI", 3260), ("NVMe", 4420), ("NBD", 10809)];

/// Programs that serve them, at whatever port, by their names in `/proc/PID/comm`.
const SERVERS: [(&str, &str); 6] = [
    ("NFS", "ganesha.nfsd"),
    ("iSCSI", "tgtd"),
    ("NBD", "qemu-nbd"),
    ("NBD", "qemu-storage-da"),
    ("NBD", "nbdkit"),
    ("NBD", "nbd-server"),
];

const ESTABLISHED: &str = "01";
const LISTENING: &str = "0A";

/// A storage server's socket that another host could use. An idle client may have no connection, so a
/// listener counts as much as one.
#[derive(Debug, PartialEq)]
pub struct Offer {
    pub protocol: &'static str,
    /// This host's end. A listener's may be a wildcard.
    pub server: SocketAddr,
    /// The other end, if this is a connection.
    pub client: Option<IpAddr>,
}

/// The connections and then the listeners that the kernel's tables show, below that `/proc`.
pub fn offers(proc: &Path) -> Vec<Offer> {
    let read = |name| fs::read_to_string(proc.join("self/net").join(name)).unwrap_or_default();
    let (table, sockets) = (["tcp", "tcp6"].map(read).concat(), sockets_of_servers(proc));
    let listeners = Vec::from_iter(table.lines().filter_map(|line| listener_in(line, &sockets)));
    let ports = listeners.iter().map(|listener| (listener.protocol, listener.server.port()));
    let ports = Vec::from_iter(PROTOCOLS.into_iter().chain(ports));
    let clients = table.lines().filter_map(|line| client_in(line, &ports));
    let is_open = |listener: &Offer| !listener.server.ip().is_loopback();
    clients.chain(listeners.into_iter().filter(is_open)).collect()
}

/// The protocol of each socket that one of the [`SERVERS`] has open, by its descriptor's target.
fn sockets_of_servers(proc: &Path) -> HashMap<String, &'static str> {
    let sockets = |process: fs::DirEntry| {
        let name = fs::read_to_string(process.path().join("comm")).ok()?;
        let (protocol, _) = SERVERS.into_iter().find(|it| it.1 == name.trim_end())?;
        Some(descriptors(&process.path()).map(move |(_, to)| (to, protocol)))
    };
    fs::read_dir(proc).into_iter().flatten().flatten().filter_map(sockets).flatten().collect()
}

fn listener_in(line: &str, sockets: &HashMap<String, &'static str>) -> Option<Offer> {
    let fields = Vec::from_iter(line.split_whitespace());
    let [_, own, _, LISTENING, _, _, _, _, _, inode, ..] = fields[..] else { return None };
    let server = parse_address(own)?;
    let by_port = || Some(PROTOCOLS.into_iter().find(|&(_, port)| port == server.port())?.0);
    let protocol = sockets.get(&format!("socket:[{inode}]")).copied().or_else(by_port)?;
    Some(Offer { protocol, server, client: None })
}

fn client_in(line: &str, ports: &[(&'static str, u16)]) -> Option<Offer> {
    let [_, own, peer, ESTABLISHED, ..] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let (server, address) = (parse_address(own)?, parse_address(peer)?.ip());
    let &(protocol, _) = ports.iter().find(|it| it.1 == server.port())?;
    (address != server.ip() && !address.is_loopback()).then_some(Offer {
        protocol,
        server,
        client: Some(address),
    })
}

/// The kernel prints an address as 32-bit words in its own byte order.
fn parse_address(field: &str) -> Option<SocketAddr> {
    let (words, port) = field.split_once(':')?;
    let word = |at| Some(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let address = match <[u8; 4]>::try_from(&bytes[..]) {
        Ok(short) => IpAddr::from(short),
        Err(_) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_canonical(),
    };
    Some(SocketAddr::new(address, u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listener_at_a_storage_port_counts_with_no_client_unless_it_is_on_loopback() {
        let proc = tempfile::tempdir().unwrap();
        let listener = |address| format!("0: {address} 00000000:0000 0A 0:0 0:0 0 0 0 7\n");
        let table = ["00000000:0801", "0100007F:0CBC", "00000000:0016"].map(listener).concat();
        fs::create_dir_all(proc.path().join("self/net")).unwrap();
        fs::write(proc.path().join("self/net/tcp"), table).unwrap();
        let server = "0.0.0.0:2049".parse().unwrap();
        assert_eq!(offers(proc.path()), [Offer { protocol: "NFS", server, client: None }]);
    }

    #[test]
    fn only_another_hosts_connection_to_a_storage_port_counts() {
        let (server, address) = ("192.0.2.1:2049".parse().unwrap(), [192, 0, 2, 2].into());
        let mapped = "0000000000000000FFFF0000";
        for prefix in ["", mapped] {
            let line = format!("0: {prefix}010200C0:0801 {prefix}020200C0:0300 01 0:0");
            assert_eq!(
                client_in(&line, &PROTOCOLS),
                Some(Offer { protocol: "NFS", server, client: Some(address) })
            );
        }
        for line in [
            "0: 010200C0:0801 00000000:0000 0A",
            "0: 010200C0:0801 010200C0:0300 01",
            "0: 010200C0:0300 020200C0:0801 01",
            "sl local_address rem_address st",
        ] {
            assert_eq!(client_in(line, &PROTOCOLS), None, "{line}");
        }
    }
}
