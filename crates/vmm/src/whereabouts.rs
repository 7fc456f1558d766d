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

    /// Ends the connections by which `agent` keeps all others from the VMM: a VMM serves one at a time,
    /// and libvirt's job lasts as long as its own. If the agent goes on, it connects again.
    pub fn disconnect(&self, agent: &Process) -> io::Result<()> {
        agent.shut_down_sockets(|socket| self.is_reached_by(socket))
    }

    fn is_reached_by(&self, socket: &UnixStream) -> bool {
        match self {
            Self::Launched(_, directory) => socket
                .peer_addr()
                .is_ok_and(|peer| peer.as_pathname().and_then(Path::parent) == Some(directory)),
            Self::Domain { uuid, directory, .. } => socket.local_addr().is_ok_and(|own| {
                // In its stream's pause, a QEMU that waits to write answers no command.
                let is_relayed =
                    own.as_pathname().is_some_and(|it| it.parent() == directory.as_deref());
                let label = job_label(uuid);
                is_relayed
                    || own.as_abstract_name().is_some_and(|it| it.starts_with(label.as_bytes()))
            }),
        }
    }
}

impl Process {
    /// Shuts down the sockets that it has open and that are meant, without its help.
    pub fn shut_down_sockets(&self, is_meant: impl Fn(&UnixStream) -> bool) -> io::Result<()> {
        for entry in fs::read_dir(format!("/proc/{}/fd", self.pid()))?.flatten() {
            let target = fs::read_link(entry.path()).unwrap_or_default();
            // Closing a copy of any other file could wait for its storage.
            if target.to_string_lossy().starts_with("socket:")
                && let Some(number) = entry.file_name().to_str().and_then(|it| it.parse().ok())
                && let Ok(socket) = pidfd_getfd(self.as_fd(), number, PidfdGetfdFlags::empty())
                && let socket = UnixStream::from(socket)
                && is_meant(&socket)
            {
                socket.shutdown(Shutdown::Both)?;
            }
        }
        Ok(())
    }
}
