//! The agent's end of [the library](super) that lends QEMU's dirty log. Its source is `log.c`.
//!
//! A guest may have taken its QEMU over, so each reply has a known length and a deadline.

use std::fs;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use decant_memory::{PAGE_BYTES, injector};
use decant_vmm::Process;
use parking_lot::Mutex;
use rustix::net::sockopt::{socket_domain, socket_peercred};
use rustix::process::{PidfdGetfdFlags, pidfd_getfd};

/// A hash of the library's source. A QEMU keeps a library for life, and may outlive many agents.
const VERSION: &str = env!("LOG_VERSION");

const LOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// A request waits for QEMU's big lock, which a slow disk can hold up.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

const REPLY_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Hello = 1,
    Start,
    Sync,
    Peek,
    Take,
    /// From now on, a pause waits for the requests of vhost-user disks and file systems.
    Drain,
}

/// Why QEMU's dirty log gave no answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Injection(#[from] decant_memory::Error),
    #[error("QEMU has not loaded {}; see the domain's log, and the host's audit log", .0.display())]
    NotLoaded(PathBuf),
    #[error("QEMU does not export `{0}`")]
    NoSymbol(String),
    #[error("something else has switched the log off")]
    SwitchedOff,
    #[error("QEMU has a migration of its own under way")]
    Migrating,
    #[error("QEMU does not log that RAM")]
    NoSuchRam,
    #[error("QEMU keeps its log in an unknown form")]
    OtherLayout,
    #[error("a device needs QEMU to go on freeing the guest's pages")]
    NeedsDiscards,
    #[error("QEMU could not start it, as when a device's backend has died")]
    NotStarted,
    #[error("QEMU's answer is to another request")]
    Garbled,
    #[error("QEMU does not answer: {0}")]
    Silent(#[from] io::Error),
}

impl Error {
    /// Whether the next move would only fail in the same way.
    pub fn is_lasting(&self) -> bool {
        !matches!(self, Self::Migrating | Self::NotStarted | Self::Silent(_))
    }
}

/// One agent's use of a QEMU's log, which ends any earlier one. The log stops when it is dropped.
#[derive(Debug)]
pub struct Session {
    socket: UnixStream,
    /// The number of the next request. It starts at random, since a dead agent may have left a reply unread.
    next_id: Mutex<u64>,
}

impl Session {
    /// Loads the library into `qemu`, unless it is there. The log is not yet on.
    pub fn open(qemu: &Process, libraries: &Path) -> Result<Self, Error> {
        let door = match find_door(qemu)? {
            Some(door) => door,
            None => load(qemu, libraries)?,
        };
        let socket = pidfd_getfd(qemu, door, PidfdGetfdFlags::empty()).map_err(io::Error::from)?;
        // Root must not be made to write to whatever else QEMU has open.
        if socket_domain(&socket) != Ok(rustix::net::AddressFamily::UNIX)
            || !socket_peercred(&socket).is_ok_and(|peer| peer.pid.as_raw_pid() == qemu.pid())
        {
            return Err(Error::Garbled);
        }
        let socket = UnixStream::from(socket);
        socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
        socket.set_write_timeout(Some(REPLY_TIMEOUT))?;
        let this = Self { socket, next_id: u64::from(rand::random::<u32>()).into() };
        this.ask(Command::Hello, 0..0).map(|_| this)
    }

    /// Gives a bit for each page of `addresses`. Any error ends the session.
    pub fn ask(&self, command: Command, addresses: Range<u64>) -> Result<Vec<u64>, Error> {
        let mut id = self.next_id.lock();
        *id += 1;
        self.exchange(*id, command, addresses).inspect_err(|_| self.close())
    }

    fn exchange(&self, id: u64, command: Command, range: Range<u64>) -> Result<Vec<u64>, Error> {
        let (mut socket, bytes) = (&self.socket, range.end - range.start);
        socket.write_all(
            [id, command as u64, range.start, bytes].map(u64::to_ne_bytes).as_flattened(),
        )?;
        let mut reply = [0; REPLY_BYTES];
        socket.read_exact(&mut reply)?;
        let (numbers, name) = reply.split_at(16);
        let status = match words(numbers)[..] {
            [answered, status] if answered == id => status,
            _ => return Err(Error::Garbled),
        };
        match status {
            0 => {}
            1 => {
                let letters = name.iter().take_while(|byte| byte.is_ascii_graphic());
                return Err(Error::NoSymbol(letters.map(|&byte| char::from(byte)).collect()));
            }
            2 => return Err(Error::SwitchedOff),
            3 => return Err(Error::Migrating),
            4 => return Err(Error::NoSuchRam),
            5 => return Err(Error::OtherLayout),
            6 => return Err(Error::NeedsDiscards),
            7 => return Err(Error::NotStarted),
            _ => return Err(Error::Garbled),
        }
        let mut bits = vec![0; (bytes as usize / PAGE_BYTES).div_ceil(64) * 8];
        socket.read_exact(&mut bits)?;
        Ok(words(&bits))
    }

    /// Stops the log, and fails the request that is under way. It never blocks.
    pub fn close(&self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }
}

impl Drop for Session {
    /// A child that is being started may have a copy of the socket.
    fn drop(&mut self) {
        self.close();
    }
}

fn words(bytes: &[u8]) -> Vec<u64> {
    bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect()
}

/// The number in QEMU of the socket at which the library waits, which is in the name of its thread.
fn find_door(qemu: &Process) -> io::Result<Option<i32>> {
    let (threads, prefix) =
        (fs::read_dir(format!("/proc/{}/task", qemu.pid()))?, format!("decant{VERSION}:"));
    let mut names =
        threads.flatten().flat_map(|thread| fs::read_to_string(thread.path().join("comm")));
    Ok(names.find_map(|name| i32::from_str_radix(name.trim_end().strip_prefix(&prefix)?, 16).ok()))
}

fn load(qemu: &Process, libraries: &Path) -> Result<i32, Error> {
    let library = libraries.join(format!("log-{VERSION}.so"));
    install(&library).map_err(|cause| decant_memory::Error::System {
        action: "install the library that reads QEMU's log",
        cause,
    })?;
    injector::load(qemu.as_fd(), &library, decant_vmm::cgroup::detach_tracer)?;
    let deadline = Instant::now() + LOAD_TIMEOUT;
    while Instant::now() < deadline && qemu.is_alive() {
        if let Some(door) = find_door(qemu)? {
            return Ok(door);
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Err(Error::NotLoaded(library))
}

/// Also removes other releases' libraries. A QEMU that has one keeps it.
fn install(library: &Path) -> io::Result<()> {
    crate::install(
        &library.to_string_lossy(),
        include_bytes!(concat!(env!("OUT_DIR"), "/log.so")),
    )?;
    for other in fs::read_dir(library.with_file_name(""))?.flatten().map(|entry| entry.path()) {
        let name = other.file_name().unwrap_or_default().to_string_lossy();
        if other != library && name.starts_with("log-") && name.ends_with(".so") {
            _ = fs::remove_file(&other);
        }
    }
    Ok(())
}
