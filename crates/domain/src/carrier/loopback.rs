//! A TCP port in front of one of [a source's sockets](super::sockets).
//!
//! libvirt copies no disk under [QEMU's own TLS](super::qemu_tls) to a Unix socket.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::thread;

use decant_vmm::disks::peers::links;

/// Dropping it closes the port. A connection lasts until either of its ends hangs up.
pub(super) struct Loopback {
    listener: TcpListener,
    pub address: SocketAddr,
}

impl Loopback {
    /// Passes each connection of the QEMU `pid` on to `socket`, and hangs up on any other caller.
    pub fn open(socket: PathBuf, pid: i32) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (address, accepting) = (listener.local_addr()?, listener.try_clone()?);
        thread::Builder::new().name("loopback".into()).spawn(move || {
            while let Ok((caller, from)) = accepting.accept() {
                let is_qemus = links(pid).is_ok_and(|links| {
                    links.iter().any(|link| link.address == address && link.near() == Some(from))
                });
                if is_qemus && let Err(error) = pass_on(caller, &socket) {
                    tracing::warn!(%error, "cannot relay a disk's copy");
                }
            }
        })?;
        Ok(Self { listener, address })
    }
}

impl Drop for Loopback {
    fn drop(&mut self) {
        _ = rustix::net::shutdown(&self.listener, rustix::net::Shutdown::Both);
    }
}

fn pass_on(caller: TcpStream, socket: &Path) -> io::Result<()> {
    caller.set_nodelay(true)?;
    let relay = UnixStream::connect(socket)?;
    let (answers, answered) = (relay.try_clone()?, caller.try_clone()?);
    copy(answers, answered)?;
    copy(caller.try_clone()?, relay).inspect_err(|_| _ = caller.shutdown(Shutdown::Both))
}

fn copy(
    mut from: impl Read + Send + 'static,
    mut to: impl Write + AsFd + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        // QEMU reports a broken copy itself.
        _ = io::copy(&mut io::BufReader::with_capacity(1 << 20, &mut from), &mut to);
        _ = rustix::net::shutdown(to, rustix::net::Shutdown::Both);
    };
    thread::Builder::new().name("loopback".into()).spawn(run).map(drop)
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn only_its_qemu_is_passed_on() {
        let directory = tempfile::tempdir().unwrap();
        let socket = directory.path().join("socket");
        let relay = UnixListener::bind(&socket).unwrap();
        let parent = std::os::unix::process::parent_id().cast_signed();
        let others = Loopback::open(socket.clone(), parent).unwrap();
        assert_eq!(TcpStream::connect(others.address).unwrap().read(&mut [0]).unwrap(), 0);

        let own = Loopback::open(socket, std::process::id().cast_signed()).unwrap();
        let mut qemu = TcpStream::connect(own.address).unwrap();
        let mut far = relay.accept().unwrap().0;
        qemu.write_all(b"?").and_then(|()| far.read_exact(&mut [0])).unwrap();
        far.write_all(b"answer").unwrap();
        drop(far);
        assert_eq!(io::read_to_string(qemu).unwrap(), "answer");
    }
}
