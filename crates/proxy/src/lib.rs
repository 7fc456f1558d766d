//! A socket that passes everything to libvirtd, except that decant makes its live migrations.
//!
//! ```text
//! Nova, virsh ──> proxy ── as the caller ──> libvirtd <── agent ══ pages ══> the destination's agent
//!                   └───────── orders, progress ────────────┘
//! ```
//!
//! The proxy moves nothing, holds no key and keeps no record. [`call`] picks out the few calls that
//! concern a migration, and `session` serves each of them once libvirtd has let it pass.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod agent;
pub mod call;
mod caller;
mod channel;
mod job;
mod limits;
mod order;
mod replies;
mod session;
#[cfg(test)]
mod tests;
mod upstream;
mod verdict;

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, chown};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::agent::Agent;
pub use crate::agent::resolve;
use crate::channel::Channel;
use crate::job::Jobs;
use crate::limits::Callers;
pub use crate::order::Unserved;
use crate::session::Session;

/// The first byte from one who stands by.
const READY: u8 = 1;

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The proxy's three sockets, and its stand-by.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Its own.
    pub listen: PathBuf,
    /// libvirtd's read-write socket.
    pub libvirt: PathBuf,
    /// The agent's.
    pub agent: PathBuf,
    /// The argument with which this program calls [`run_stand_by`]. The agent's socket follows it.
    pub stand_by_command: &'static str,
}

/// Why the proxy cannot start.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {path}: {cause}; run one proxy, as root, or change `proxy_socket`")]
pub struct Error {
    path: PathBuf,
    cause: io::Error,
}

/// Serves for ever, with two threads for each caller.
pub fn run(settings: Settings) -> Result<Infallible, Error> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let listener =
        listen(&settings).map_err(|cause| Error { path: settings.listen.clone(), cause })?;
    tracing::info!(socket = %settings.listen.display(), "the proxy is up");
    let agent = Agent::new(settings.agent).with_stand_by(settings.stand_by_command);
    let jobs = Arc::new(Jobs::new(agent));
    let mut callers = Callers::new();
    loop {
        let accepted = listener.accept().and_then(|(caller, _)| {
            let user = getsockopt(&caller, PeerCredentials)?.uid();
            let Some(admission) = callers.admit(user) else {
                tracing::warn!(user, "refusing a caller, since there are too many connections");
                return Ok(());
            };
            let (libvirt, jobs) = (settings.libvirt.clone(), jobs.clone());
            let thread = std::thread::Builder::new().name("caller".into()).spawn(move || {
                match upstream::connect_as(&caller, &libvirt) {
                    Ok(libvirtd) => Session::run(caller, libvirtd, jobs, admission),
                    Err(error) => tracing::warn!(%error, "cannot connect a caller to libvirtd"),
                }
            });
            thread.map(drop)
        });
        if let Err(error) = accepted {
            tracing::warn!(%error, "cannot accept a caller");
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

/// A path to the program of the proxy that listens on `socket`, even if an upgrade has unlinked that.
pub fn program_behind(socket: &Path) -> io::Result<PathBuf> {
    let pid = getsockopt(&UnixStream::connect(socket)?, PeerCredentials)?.pid();
    Ok(format!("/proc/{pid}/exe").into())
}

/// The agent's side of [`decant_api::proxy::Request::StandBy`]. `agent` is its own socket. Returns
/// when the caller has gone, or has outlived the proxy and heard how its moves ended.
pub fn stand_by(mut proxy: &UnixStream, agent: PathBuf) -> io::Result<()> {
    // The proxy may have died since it sent its child the descriptors.
    _ = proxy.write_all(&[READY]);
    let channel = Channel::new(proxy.try_clone()?);
    let (caller, notes) = (channel.receive_descriptor()?, channel.receive_descriptor()?);
    _ = proxy.read_to_end(&mut Vec::new());
    // Only one of those who stand by may serve. The other finds the socket shut down. A lock and
    // an offset belong to an open file, so each needs its own.
    let path = format!("/proc/self/fd/{}", notes.as_raw_fd());
    let notes = File::options().read(true).write(true).open(path)?;
    notes.lock()?;
    Session::take_over(caller.into(), notes.try_clone()?, Jobs::new(Agent::new(agent)).into())?;
    // A thread that still follows a move keeps the file open.
    notes.unlock()
}

/// Stands by in a process of its own, in case the agent is down when the proxy dies. Standard input
/// is the connection to the proxy.
pub fn run_stand_by(agent: PathBuf) -> io::Result<()> {
    stand_by(&io::stdin().as_fd().try_clone_to_owned()?.into(), agent)
}

/// Gives the socket the owner and mode of libvirtd's, so that whoever cannot open that one gets the
/// same error here. Nothing else rests on them: see [`upstream`].
fn listen(Settings { listen, libvirt, .. }: &Settings) -> io::Result<UnixListener> {
    if !libvirt.exists() {
        tracing::warn!(socket = %libvirt.display(), "waiting for libvirtd");
    }
    let model = loop {
        match fs::metadata(libvirt) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            found => break found?,
        }
        std::thread::sleep(RETRY_INTERVAL);
    };
    listen.parent().map(fs::create_dir_all).transpose()?;
    let is_socket = fs::metadata(listen).is_ok_and(|it| it.file_type().is_socket());
    if is_socket && UnixStream::connect(listen).is_err() {
        fs::remove_file(listen)?;
    }
    let listener = UnixListener::bind(listen)?;
    chown(listen, Some(model.uid()), Some(model.gid()))?;
    fs::set_permissions(listen, model.permissions()).map(|()| listener)
}
