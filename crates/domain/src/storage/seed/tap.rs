//! What a seeding has in the source's QEMU: dirty bitmaps, and an NBD server that shows them and the disks.
//!
//! libvirt knows of neither, and its backups need that one server. So a *marker* in QEMU's own directory lists
//! the disks' nodes for as long as anything may be there, and whoever finds it with no seeding [sweeps](sweep).

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::Process;
use decant_vmm::blocks::BLOCK_BYTES;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde_json::{Value, json};

use super::error::SeedError;
use super::machine::Slot;
use crate::carrier::sockets::{connect_to, private_directory};
use crate::storage::nbd::{Client, Context};
use crate::storage::nbd_server::{self, Beside, ExportError};

const MARKER: &str = "decant-seeding";

/// A dead agent's marker, from its first sweep to its second. libvirtd may pass on that agent's last command after
/// the first. One that lives marks again [by itself](Tap::end).
const SWEPT_MARKER: &str = "decant-seeding-swept";

/// Begins the marker's line that has its agent's process ID.
const AGENT: &str = "agent ";

/// It is there for as long as QEMU's NBD server is a seeding's.
const SOCKET: &str = decant_vmm::SEED_SOCKET;

/// A bitmap must be disabled to be read, so a copy is.
const COPY: &str = "decant-seed-copy";

/// A bitmap has at most this many bits, which take 64 MiB, unless each would stand for over [`MAX_CHUNK_BYTES`].
const MAX_BITS: u64 = 1 << 29;
const MAX_CHUNK_BYTES: u64 = 64 << 10;

/// How long QEMU may take over one request for a disk. A flush waits for all that the guest has written.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// How long an export that was deleted may keep its bitmap busy.
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);

/// A disk in QEMU.
pub(crate) struct Node {
    /// The node through which the guest reaches it.
    pub name: String,
    /// The node that is read. It lies below any filter, since a read through `copy_on_read` writes.
    pub image: String,
    /// The size of that node.
    pub bytes: u64,
}

pub(super) struct Tap {
    domain: Domain,
    qemu: Process,
    directory: PathBuf,
    pub nodes: Vec<Node>,
    /// `None` once the seeding has ended. Held over each call, so that nothing is added after that, and over
    /// each handshake, so that the server is never stopped in one.
    session: Mutex<Option<Session>>,
}

pub(super) struct Session {
    monitor: Connection,
    is_serving: bool,
}

/// What one bit of a disk's bitmaps stands for.
pub(crate) fn chunk_bytes(disk_bytes: u64) -> u64 {
    disk_bytes.div_ceil(MAX_BITS).next_power_of_two().clamp(BLOCK_BYTES, MAX_CHUNK_BYTES)
}

impl Slot {
    pub fn name(self) -> &'static str {
        match self {
            Self::A => "decant-seed-a",
            Self::B => "decant-seed-b",
        }
    }
}

impl Tap {
    pub fn new(
        monitor: Connection,
        (domain, qemu): (&Domain, &Process),
        nodes: Vec<Node>,
    ) -> io::Result<Self> {
        let (directory, session) =
            (private_directory(qemu)?, Session { monitor, is_serving: false });
        let (domain, qemu) = (domain.clone(), qemu.try_clone()?);
        Ok(Self { domain, qemu, directory, nodes, session: Some(session).into() })
    }

    /// Keeps the seeding from ending. It fails if it has.
    pub fn session(&self) -> Result<MappedMutexGuard<'_, Session>, SeedError> {
        let session = MutexGuard::try_map(self.session.lock(), Option::as_mut);
        // The domain's name may lead to another QEMU by now.
        session.ok().filter(|_| self.qemu.is_alive()).ok_or(SeedError::Ended)
    }

    /// Adds a bitmap to each disk.
    pub fn record(&self, name: &str) -> Result<(), SeedError> {
        self.nodes.iter().try_for_each(|node| self.add(&mut *self.session()?, node, name, false))
    }

    /// Gives each disk's bitmap `to` all that `from` has.
    pub fn merge(&self, from: &str, to: &str) -> Result<(), SeedError> {
        self.nodes.iter().try_for_each(|node| {
            let merge = json!({ "node": node.name, "target": to, "bitmaps": [from] });
            self.qmp(&mut *self.session()?, "block-dirty-bitmap-merge", merge)
        })
    }

    pub fn remove(&self, name: &str) -> Result<(), SeedError> {
        let remove = |node: &Node| {
            Ok(remove_bitmap(&mut self.session()?.monitor, &self.domain, &node.name, name)?)
        };
        self.nodes.iter().try_for_each(remove)
    }

    /// What a disk's bitmap has recorded up to now. It records on.
    pub fn dirty(&self, disk: usize, bitmap: &str) -> Result<Vec<Range<u64>>, SeedError> {
        let (node, id) = (&self.nodes[disk], format!("decant-seed-{:08x}", rand::random::<u32>()));
        let mut session = self.session()?;
        self.serve(&mut session)?;
        self.add(&mut session, node, COPY, true)?;
        let merge = json!({ "node": node.name, "target": COPY, "bitmaps": [bitmap] });
        self.qmp(&mut session, "block-dirty-bitmap-merge", merge)?;
        self.export(&mut session, &id, json!({ "node-name": node.name, "bitmaps": [COPY] }))?;
        let context = Context::Dirty(COPY);
        let mut client = self.open(&session, &id, Some(context))?;
        drop(session);

        // The guest writes nothing beyond a filter that has missed a resize.
        let dirty = client.extents(context, 0..node.bytes.min(client.bytes), usize::MAX)?;
        drop(client);
        let mut session = self.session()?;
        nbd_server::remove_export(&mut session.monitor, (&self.domain, &id), Beside::HeldMirror)?;
        remove_bitmap(&mut session.monitor, &self.domain, &node.name, COPY)?;
        Ok(dirty)
    }

    /// Connects to a disk's export, and starts the server for that if need be.
    pub fn connect(&self, disk: usize, context: Option<Context<'_>>) -> Result<Client, SeedError> {
        let mut session = self.session()?;
        self.serve(&mut session)?;
        let client = self.open(&session, &export_name(disk), context)?;
        (client.bytes == self.nodes[disk].bytes).then_some(client).ok_or(SeedError::Resized)
    }

    /// Stops the server until it is next needed. Its exports keep the disks from being resized or detached.
    /// Beside a job that runs, this fails, and the server goes on.
    pub fn rest(&self) -> Result<(), SeedError> {
        let mut session = self.session()?;
        if session.is_serving {
            let socket = self.directory.join(SOCKET);
            nbd_server::stop(&mut session.monitor, (&self.domain, &socket), Beside::HeldMirror)?;
            session.is_serving = false;
        }
        Ok(())
    }

    /// Ends a seeding that has removed its bitmaps.
    pub fn finish(&self) -> Result<(), SeedError> {
        self.rest()?;
        let mut session = self.session.lock();
        session.take().ok_or(SeedError::Ended)?;
        _ = fs::remove_file(self.directory.join(MARKER));
        Ok(())
    }

    /// Fails every later call, and leaves the rest to a [`sweep`].
    pub fn end(&self) {
        // A guard may have swept, just before this agent added something.
        if let Some(_session) = self.session.lock().take() {
            _ = self.mark();
        }
    }

    pub fn serve(&self, session: &mut Session) -> Result<(), SeedError> {
        if session.is_serving {
            return Ok(());
        }
        self.mark()?;
        let socket = self.directory.join(SOCKET);
        match nbd_server::start(&mut session.monitor, (&self.domain, &socket), Beside::HeldMirror) {
            Err(ExportError::Libvirt(Error::Monitor(why))) => return Err(SeedError::NoServer(why)),
            started => session.is_serving = started.map(|()| true)?,
        }
        self.nodes.iter().enumerate().try_for_each(|(disk, node)| {
            let options = json!({ "node-name": node.image, "allocation-depth": true });
            self.export(session, &export_name(disk), options)
        })
    }

    fn export(&self, session: &mut Session, id: &str, options: Value) -> Result<(), SeedError> {
        let export = (&self.domain, id);
        Ok(nbd_server::add_export(&mut session.monitor, export, options, Beside::HeldMirror)?)
    }

    fn open(
        &self,
        _held: &Session,
        export: &str,
        context: Option<Context<'_>>,
    ) -> io::Result<Client> {
        let socket = connect_to(&self.directory.join(SOCKET), self.qemu.pid())?;
        socket.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        Client::open(socket, export, context)
    }

    fn add(
        &self,
        session: &mut Session,
        node: &Node,
        name: &str,
        is_disabled: bool,
    ) -> Result<(), SeedError> {
        self.mark()?;
        let bitmap = json!({
            "node": node.name, "name": name, "granularity": chunk_bytes(node.bytes), "disabled": is_disabled,
        });
        self.qmp(session, "block-dirty-bitmap-add", bitmap)
    }

    fn mark(&self) -> io::Result<()> {
        let names = String::from_iter(self.nodes.iter().map(|node| format!("{}\n", node.name)));
        match File::create_new(self.directory.join(MARKER)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            marker => {
                marker?.write_all(format!("{names}{AGENT}{}\n", std::process::id()).as_bytes())
            }
        }
    }

    fn qmp(&self, session: &mut Session, command: &str, arguments: Value) -> Result<(), SeedError> {
        Ok(session.monitor.qmp(&self.domain, command, arguments).map(drop)?)
    }
}

fn export_name(disk: usize) -> String {
    format!("decant-seed-disk-{disk}")
}

/// Whether a seeding may have something in that QEMU.
pub(super) fn is_marked(qemu: &Process) -> bool {
    private_directory(qemu).is_ok_and(|directory| marker_in(&directory).is_some())
}

fn marker_in(directory: &Path) -> Option<PathBuf> {
    [MARKER, SWEPT_MARKER].map(|name| directory.join(name)).into_iter().find(|path| path.exists())
}

/// Removes whatever a seeding has left. It may be repeated, and several processes may do it at once. A server
/// stays until the last block job has ended.
pub(super) fn sweep(
    monitor: &mut Connection,
    (domain, qemu): (&Domain, &Process),
) -> Result<(), SeedError> {
    let directory = private_directory(qemu)?;
    let Some(marker) = marker_in(&directory) else { return Ok(()) };
    let nodes = match read_marker(&marker) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        nodes => nodes?,
    };
    if nbd_server::is_at(&directory.join(SOCKET)) {
        nbd_server::stop(monitor, (domain, &directory.join(SOCKET)), Beside::Nothing)?;
    }
    for node in nodes.lines().filter(|line| !line.starts_with(AGENT)) {
        for name in [Slot::A.name(), Slot::B.name(), COPY] {
            remove_bitmap(monitor, domain, node, name)?;
        }
    }
    let agent = nodes.lines().find_map(|line| line.strip_prefix(AGENT)?.parse().ok());
    let agent = agent.and_then(|pid| Process::adopt(pid).ok()?);
    let is_last = !marker.ends_with(MARKER) || agent.is_some_and(|agent| agent.is_alive());
    if is_last || fs::rename(&marker, directory.join(SWEPT_MARKER)).is_err() {
        _ = fs::remove_file(marker);
    }
    Ok(())
}

/// QEMU's user can put anything in the marker's place.
fn read_marker(path: &Path) -> io::Result<String> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    io::read_to_string(File::options().read(true).custom_flags(flags).open(path)?.take(16 << 10))
}

/// A bitmap or a node that is not there counts as removed.
fn remove_bitmap(
    monitor: &mut Connection,
    domain: &Domain,
    node: &str,
    name: &str,
) -> Result<(), Error> {
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        let bitmap = json!({ "node": node, "name": name });
        match monitor.qmp(domain, "block-dirty-bitmap-remove", bitmap) {
            Err(Error::Monitor(why)) if why.contains("not found") => return Ok(()),
            Err(Error::Monitor(_)) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(1));
            }
            outcome => return outcome.map(drop),
        }
    }
}
