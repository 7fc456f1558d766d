//! One of another process's TCP connections, and whether it still works.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, sockopt_impl};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt;

use super::canonical;

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 15]);

/// The least silence after which the kernel sends a keepalive.
const KEEPALIVE: Duration = Duration::from_secs(1);

/// A copy of a connected socket.
pub struct Link {
    /// Its far end.
    pub address: SocketAddr,
    socket: OwnedFd,
}

impl Link {
    pub(super) fn of(socket: OwnedFd) -> Option<Self> {
        let address = SocketAddr::try_from(rustix::net::getpeername(&socket).ok()??).ok()?;
        Some(Self { address: canonical(address), socket })
    }

    /// Its near end.
    pub fn near(&self) -> Option<SocketAddr> {
        rustix::net::getsockname(&self.socket).ok()?.try_into().ok().map(canonical)
    }

    /// `false` once the far end has hung up, which an idle client may not notice.
    pub fn is_open(&self) -> bool {
        let mut socket = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        poll(&mut socket, Some(&Timespec::default())) != Ok(1)
    }

    /// Has the kernel send keepalives, the first at once. Nothing else shows that a firewall or a
    /// rebooted server has forgotten an idle connection, and neither of its two programs notices.
    pub fn probe(self) -> io::Result<Probe> {
        let probe = Probe {
            began: Instant::now(),
            was_on: sockopt::socket_keepalive(&self.socket)?,
            idle: sockopt::tcp_keepidle(&self.socket)?,
            interval: sockopt::tcp_keepintvl(&self.socket)?,
            link: self,
        };
        probe.link.keep_alive(true, KEEPALIVE, KEEPALIVE).map(|()| probe)
    }

    fn keep_alive(&self, is_on: bool, idle: Duration, interval: Duration) -> io::Result<()> {
        sockopt::set_socket_keepalive(&self.socket, is_on)?;
        sockopt::set_tcp_keepintvl(&self.socket, interval)?;
        // Last, since only this option counts the silence so far.
        Ok(sockopt::set_tcp_keepidle(&self.socket, idle)?)
    }
}

/// A [probed](Link::probe) connection. It gets its own options back when this is dropped.
pub struct Probe {
    /// That connection.
    pub link: Link,
    began: Instant,
    was_on: bool,
    idle: Duration,
    interval: Duration,
}

impl Probe {
    /// Whether the far end has been heard since the probe began, or in the second before.
    pub fn is_answered(&self) -> bool {
        // `struct tcp_info` as far as `tcpi_last_data_recv` and `tcpi_last_ack_recv`.
        let silence = getsockopt(&self.link.socket, TcpInfo).map(|[.., data, ack]| data.min(ack));
        let is_recent =
            |ms: u32| Duration::from_millis(ms.into()) < self.began.elapsed() + KEEPALIVE;
        silence.is_ok_and(is_recent) && self.link.is_open()
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        _ = self.link.keep_alive(self.was_on, self.idle, self.interval);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn an_idle_connection_answers_a_probe_and_keeps_its_options() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(server.local_addr().unwrap()).unwrap();
        let options = || (sockopt::socket_keepalive(&client), sockopt::tcp_keepidle(&client));
        let before = options();
        std::thread::sleep(2 * KEEPALIVE);
        let probe = Link::of(client.try_clone().unwrap().into()).unwrap().probe().unwrap();
        while !probe.is_answered() {
            assert!(probe.began.elapsed() < Duration::from_secs(60));
            std::thread::sleep(Duration::from_millis(1));
        }
        drop(probe);
        assert_eq!(options(), before);
    }
}
