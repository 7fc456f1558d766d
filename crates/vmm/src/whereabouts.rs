//! How another process resumes a guest whose agent is dead, or stands still.

use std::fs;
use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::process::{PidfdGetfdFlags, pidfd_getfd};
use serde::{Deserialize, Serialize};

use crate::{Error, Kind, Process, Vmm};

/// How the local address of the connection that has a domain's job begins, by which another process can find and end it.
pub fn job_label(uuid: &str) -> String {
    format!("decant-job/{uuid}/")
}

/// Finds a leaving domain's VMM, given libvirtd's socket and the copy's stand-in for a RAM file.
pub type FindDomain = fn(&Path, &Path) -> Result<Arc<dyn Vmm>, Error>;

/// Where a VMM takes its orders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Whereabouts {
    /// It has a socket in the directory that it was launched in.
    Launched(Kind, PathBuf),
    /// It is a domain that is leaving.
    Domain {
        /// libvirtd's socket.
        socket: PathBuf,
        /// The domain's UUID.
        uuid: String,
        /// Its QEMU's own directory, in which the agent listens for the streams that it relays.
        directory: Option<PathBuf>,
    },
}

/// In a domain's own directory: where its QEMU serves an agent that seeds its disks' copies.
pub const SEED_SOCKET: &str = "decant-seed";

/// The same, for an agent that compares blocks of its network disks.
pub const SAMPLE_SOCKET: &str = "decant-disks";

/// Where one of those sockets is, once a guard has shut the agent out.
pub fn closed_socket(socket: &Path) -> PathBuf {
    socket.with_extension("closed")
}

impl Whereabouts {
    /// Finds the VMM whose RAM file is `ram`, as a new agent would, and [waits for a turn](Vmm::await_turn).
    pub fn reach(&self, ram: &Path, find_domain: FindDomain) -> Result<Arc<dyn Vmm>, Error> {
        let vmm: Arc<dyn Vmm> = match self {
            Self::Launched(kind, directory) => kind.reattach(directory, ram)?,
            Self::Domain { socket, .. } => find_domain(socket, ram)?,
        };
        vmm.await_turn()?;
        Ok(vmm)
    }

    /// [`Vmm::prepare_resume`], which only a domain needs. Call it before [`Self::disconnect`].
    pub fn prepare_resume(&self, ram: &Path, find_domain: FindDomain) -> Result<(), Error> {
        let Self::Domain { socket, .. } = self else { return Ok(()) };
        find_domain(socket, ram)?.prepare_resume()
    }

    /// Ends the connections by which `agent` keeps all others from the VMM: a VMM serves one at a time,
    /// and libvirt's job lasts as long as its own. If the agent goes on, it connects again.
    pub fn disconnect(&self, agent: &Process) -> io::Result<()> {
        sockets_of(agent)?
            .filter(|it| self.is_reached_by(it))
            .try_for_each(|it| it.shutdown(Shutdown::Both))?;
        self.cut_relay(agent)
    }

    /// Ends the streams that `agent` relays for the VMM, or reads its disks by. A QEMU that waits for one may answer no command.
    pub fn cut_relay(&self, agent: &Process) -> io::Result<()> {
        let Self::Domain { directory: Some(directory), .. } = self else { return Ok(()) };
        let servers = [SEED_SOCKET, SAMPLE_SOCKET].map(|name| directory.join(name));
        // An agent that goes on must not connect again: QEMU 7.2 hangs if its server is stopped in a handshake.
        servers.iter().for_each(|socket| _ = fs::rename(socket, closed_socket(socket)));
        let is_server = |path: &Path| servers.iter().any(|server| server == path);
        let is_relayed = |socket: &UnixStream| {
            socket
                .local_addr()
                .is_ok_and(|own| own.as_pathname().and_then(Path::parent) == Some(directory))
                || socket.peer_addr().is_ok_and(|peer| peer.as_pathname().is_some_and(is_server))
        };
        for mut socket in sockets_of(agent)?.filter(is_relayed) {
            socket.shutdown(Shutdown::Both)?;
            // That wakes neither a QEMU that polls for room to write, nor one that waits to be accepted.
            _ = io::copy(&mut socket, &mut io::sink());
            while rustix::net::accept(&socket).is_ok() {}
        }
        Ok(())
    }

    fn is_reached_by(&self, socket: &UnixStream) -> bool {
        match self {
            Self::Launched(_, directory) => socket
                .peer_addr()
                .is_ok_and(|peer| peer.as_pathname().and_then(Path::parent) == Some(directory)),
            Self::Domain { uuid, .. } => socket.local_addr().is_ok_and(|own| {
                own.as_abstract_name().is_some_and(|it| it.starts_with(job_label(uuid).as_bytes()))
            }),
        }
    }
}

/// Copies of the sockets that a process has open, taken without its help.
fn sockets_of(process: &Process) -> io::Result<impl Iterator<Item = UnixStream>> {
    Ok(fs::read_dir(format!("/proc/{}/fd", process.pid()))?.flatten().filter_map(|entry| {
        // Closing a copy of any other file could wait for its storage.
        fs::read_link(entry.path())
            .ok()
            .filter(|it| it.to_string_lossy().starts_with("socket:"))?;
        let number = entry.file_name().to_str()?.parse().ok()?;
        pidfd_getfd(process.as_fd(), number, PidfdGetfdFlags::empty()).ok().map(UnixStream::from)
    }))
}
