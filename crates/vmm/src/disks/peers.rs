//! Which machine a host reaches at a storage server's address.
//!
//! A name can lead to another address on each host, and an address to another machine: it may be each
//! host's own, or each host may have a storage network of its own with the same numbers.

mod link;

use std::io::{self, Read};
use std::net::{IpAddr, Shutdown, SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::time::Duration;
use std::{collections::BTreeSet, fs};

use decant_api::disks::Peer;
use rustix::io::Errno;
use rustix::process::{PidfdGetfdFlags, pidfd_getfd};

pub use self::link::{Link, Probe};
use crate::Process;

/// It allows for two lost SYNs.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// The far ends of the connections that the process `pid` has open.
pub fn connections(pid: i32) -> io::Result<BTreeSet<SocketAddr>> {
    Ok(links(pid)?.iter().filter(|it| it.is_open()).map(|it| it.address).collect())
}

/// The connections of the process `pid`, with those whose far end has hung up.
pub fn links(pid: i32) -> io::Result<Vec<Link>> {
    let process = Process::adopt(pid.cast_unsigned())?.ok_or(io::ErrorKind::NotFound)?;
    let mut links = Vec::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))?.flatten() {
        let name = fs::read_link(entry.path()).unwrap_or_default();
        let fd = entry.file_name().to_string_lossy().parse().ok();
        let Some(fd) = fd.filter(|_| name.to_string_lossy().starts_with("socket:")) else {
            continue;
        };
        match pidfd_getfd(process.as_fd(), fd, PidfdGetfdFlags::empty()) {
            Err(Errno::BADF) => {}
            socket => links.extend(Link::of(socket?)),
        }
    }
    Ok(links)
}

/// The form in which two hosts can compare an address.
pub fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// What this host knows of the machine at an address that it has just been in touch with.
pub fn describe(address: SocketAddr) -> io::Result<Peer> {
    let host = || {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let network = fs::read_link("/proc/thread-self/ns/net")?;
        io::Result::Ok(format!("{} {}", boot.trim(), network.display()))
    };
    let neighbours = fs::read_to_string("/proc/thread-self/net/arp")?;
    let local_to = is_local(address.ip())?.then(host).transpose()?;
    Ok(Peer { address, local_to, mac: mac_in(&neighbours, address.ip()) })
}

/// Connects to an address, and says what is there.
pub fn reach(address: SocketAddr) -> io::Result<Peer> {
    TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).and_then(|_| describe(address))
}

/// Fails unless a program serves that address. The kernel also takes connections for one that hangs, so
/// it must greet a new client, as NBD and Ceph do, or hang up on one that says nothing, as iSCSI does.
pub fn await_answer(address: SocketAddr, timeout: Duration) -> io::Result<()> {
    let client = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT.min(timeout))?;
    // It fails if the server has hung up already.
    _ = client.shutdown(Shutdown::Write);
    await_byte(&client, timeout)
}

/// Whether a server that greets its clients takes two more at once.
pub fn has_room_for_two(address: SocketAddr, timeout: Duration) -> bool {
    let clients = [(); 2].map(|()| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
    clients.iter().all(|it| it.as_ref().is_ok_and(|it| await_byte(it, timeout).is_ok()))
}

fn await_byte(mut client: &TcpStream, timeout: Duration) -> io::Result<()> {
    client.set_read_timeout(Some(timeout))?;
    client.read_exact(&mut [0]).or_else(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => Ok(()),
        io::ErrorKind::WouldBlock => Err(io::ErrorKind::TimedOut.into()),
        _ => Err(error),
    })
}

/// Whether an address is this host's own, or means something only on its own link.
pub fn is_local(address: IpAddr) -> io::Result<bool> {
    let is_link_local = match address {
        IpAddr::V4(it) => it.is_link_local(),
        IpAddr::V6(it) => it.is_unicast_link_local(),
    };
    let mut own = nix::ifaddrs::getifaddrs()?.filter_map(|it| it.address).filter_map(|it| {
        let v4 = it.as_sockaddr_in().map(|it| IpAddr::from(it.ip()));
        v4.or(it.as_sockaddr_in6().map(|it| it.ip().into()))
    });
    Ok(address.is_loopback() || is_link_local || own.any(|it| it == address))
}

/// Reads `/proc/net/arp`, which has only the IPv4 addresses that no router stands before.
fn mac_in(neighbours: &str, address: IpAddr) -> Option<String> {
    const INCOMPLETE: &str = "0x0";
    neighbours.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [ip, _, flags, mac, ..] if ip.parse() == Ok(address) && flags != INCOMPLETE => {
            Some(mac.into())
        }
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_connection_counts_until_its_server_hangs_up() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = server.local_addr().unwrap();
        let client = TcpStream::connect(address).unwrap();
        let is_open = || connections(std::process::id().cast_signed()).unwrap().contains(&address);
        assert!(is_open());
        server.accept().unwrap().0.shutdown(Shutdown::Both).unwrap();
        await_byte(&client, Duration::from_secs(60)).unwrap();
        assert!(!is_open());
    }

    #[test]
    fn a_server_that_only_listens_does_not_answer() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = server.local_addr().unwrap();
        let error = await_answer(address, Duration::from_millis(50)).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        std::thread::scope(|scope| {
            scope.spawn(|| server.incoming().take(2).for_each(drop));
            await_answer(address, Duration::from_secs(60)).unwrap();
        });
        assert!(describe(address).unwrap().local_to.is_some());
    }

    #[test]
    fn only_a_neighbour_that_has_answered_has_a_mac() {
        let table = "IP address HW type Flags HW address Mask Device\n\
                     10.0.0.1 0x1 0x0 00:00:00:00:00:00 * eth0\n\
                     10.0.0.10 0x1 0x2 52:54:00:00:00:0a * eth0\n";
        let macs = ["10.0.0.1", "10.0.0.10"].map(|it| mac_in(table, it.parse().unwrap()));
        assert_eq!(macs, [None, Some("52:54:00:00:00:0a".into())]);
    }
}
