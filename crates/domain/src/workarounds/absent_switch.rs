//! Ends an arriving QEMU that waits for a switch which has no port for it.
//!
//! QEMU listens on a vhost-user card's socket, and does nothing more until the switch has connected.
//! libvirt waits for that QEMU with no time limit, even after its caller has gone. So the domain would stay
//! on its destination as one that is starting, and could neither come again nor let that host be drained.

use std::fs;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use decant_libvirt::{Domain, DomainXml};
use decant_vmm::Error;

use crate::find_qemu;

/// Open vSwitch tries each port once a second.
const TIMEOUT: Duration = Duration::from_secs(10);
const INTERVAL: Duration = Duration::from_millis(250);

/// Watches the QEMU of one Prepare, until it is dropped.
pub struct AbsentSwitch {
    _watching: mpsc::Sender<()>,
    /// The socket for which it has ended that QEMU.
    unserved: Arc<OnceLock<String>>,
}

impl AbsentSwitch {
    /// Call it just before Prepare.
    pub fn watch(domain: &Domain, xml: &DomainXml<'_>) -> io::Result<Self> {
        let (watching, ended) = mpsc::channel();
        let this = Self { _watching: watching, unserved: Arc::default() };
        let sockets = xml.backend_sockets().filter(|socket| socket.is_qemus);
        let sockets = Vec::from_iter(sockets.map(|socket| socket.path.to_owned()));
        // A QEMU that is there already is someone else's, and Prepare will fail.
        if sockets.is_empty() || find_qemu(domain)?.is_some() {
            return Ok(this);
        }
        let (domain, unserved) = (domain.clone(), this.unserved.clone());
        let watch = move || {
            let mut served_at = Instant::now();
            while ended.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let table = fs::read("/proc/net/unix").unwrap_or_default();
                let table = String::from_utf8_lossy(&table);
                match sockets.iter().find(|socket| awaits_peer(&table, socket)) {
                    None => served_at = Instant::now(),
                    Some(socket) if served_at.elapsed() > TIMEOUT => {
                        _ = unserved.set(socket.clone());
                        return find_qemu(&domain)
                            .into_iter()
                            .flatten()
                            .for_each(|qemu| qemu.kill());
                    }
                    Some(_) => {}
                }
            }
        };
        std::thread::Builder::new().name("await-switch".into()).spawn(watch).map(|_| this)
    }

    /// Prepare's error, or its cause if this has ended the QEMU.
    pub fn explain(&self, error: Error) -> Error {
        self.unserved.get().map_or(error, |socket| {
            let why = format!("no vhost-user backend has connected to {socket}; add its port to this host's switch");
            Error::failed("be prepared", why)
        })
    }
}

/// Whether `/proc/net/unix` has a socket that listens at `path`, and none that it has accepted.
fn awaits_peer(table: &str, path: &str) -> bool {
    const UNCONNECTED: &str = "01";
    let rows = table.lines().filter_map(|row| row.strip_suffix(path)?.strip_suffix(' '));
    let states = Vec::from_iter(rows.map(|row| row.split_whitespace().nth(5)));
    states == [Some(UNCONNECTED)]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rows are Linux's own. A live table would skip or repeat some while other tests open sockets.
    #[test]
    fn a_socket_awaits_its_peer_only_until_one_has_connected() {
        let listens = "0000000050a0346d: 00000002 00000000 00010000 0001 01 64472099 /run/port\n";
        let accepted = "00000000702990fa: 00000003 00000000 00000000 0001 03 64472103 /run/port\n";
        assert!(!awaits_peer("", "/run/port"));
        assert!(awaits_peer(listens, "/run/port"));
        assert!(!awaits_peer(listens, "/port"));
        assert!(!awaits_peer(&[listens, accepted].concat(), "/run/port"));
    }
}
