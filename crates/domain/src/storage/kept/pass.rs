//! One pass of a copy ahead, on its destination: from when its seeds are opened until they are sealed.
//!
//! No domain's QEMU is there. What the agent cannot write straight into a qcow2 file goes through a `qemu-nbd`
//! of its own, which exits with its last connection, and so with the agent.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use decant_libvirt::{Domain, Uuid};
use decant_sabotage::Sabotage;
use decant_vmm::blocks::{BlockFlows, DiskReader, DiskWriter, Intake, Ticket};
use decant_vmm::storage::Storage;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::claim::Claim;
use super::register::{self, Seed, State, Version};
use super::seal::Seal;
use crate::storage::copies::long_reads::write_stamp;
use crate::storage::copies::space::is_short;
use crate::storage::nbd::{Client, Context, Pool};
use crate::storage::seed::tap::REQUEST_TIMEOUT;
use crate::storage::seed::writer::Writer;
use crate::storage::writer_watch::WriterWatch;

const SOCKETS: &str = "/run/libvirt/decant-seeds";

const CONNECTIONS: usize = 8;

/// A source is silent while it lists what to send.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(600);

/// How long `qemu-nbd` may take to listen, or to close its image.
const SERVER_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(2);

static PASSES: Mutex<BTreeMap<Uuid, Pass>> = Mutex::new(BTreeMap::new());

/// A seed that a pass is to write. Its register must have it as open.
pub(super) struct Opening {
    pub seed: Seed,
    pub bytes: u64,
    /// Its proven backing files and their formats, from the top down.
    pub chain: Vec<(PathBuf, String)>,
    /// The version that it has had so far.
    pub version: Option<Version>,
    /// Its [`write_stamp`] when it was known to hold what its source is told.
    pub write_stamp: String,
}

struct Pass {
    domain: Domain,
    intake: Arc<dyn Intake>,
    disks: Vec<OpenSeed>,
    /// `qemu-nbd` fills the rest of each new cluster from a base, and a comparison reads through them.
    bases: WriterWatch,
    _claim: Claim,
}

struct OpenSeed {
    opening: Opening,
    writer: Arc<SeedWriter>,
    server: Option<Server>,
    /// The pass's own writes would hide anyone else's from the seal.
    watch: WriterWatch,
}

/// Stops short of its file system's margin, and remembers any failure.
struct SeedWriter {
    writer: Writer,
    /// Tells where a qcow2 seed reads as zeros already.
    map: Option<Pool>,
    file: File,
    has_failed: AtomicBool,
}

struct Server {
    child: Child,
    socket: PathBuf,
    /// Keeps it from exiting.
    first: Option<Client>,
}

/// Takes blocks from the host `source` until the pass is [closed](close), or [ended](end).
pub(super) fn open(
    (flows, source): (&dyn BlockFlows, &str),
    (domain, claim): (&Domain, Claim),
    seeds: Vec<Opening>,
    bases: WriterWatch,
) -> io::Result<Ticket> {
    let mut disks = Vec::new();
    for opening in seeds {
        let Seed { file: path, format, .. } = &opening.seed;
        let watch = WriterWatch::start(std::slice::from_ref(path), &[])?;
        let is_watched = |(base, _): &(PathBuf, String)| bases.has(base);
        if write_stamp(path)? != opening.write_stamp || !opening.chain.iter().all(is_watched) {
            return Err(foreign_write(path));
        }
        let open =
            || File::options().read(true).write(true).custom_flags(libc::O_NOFOLLOW).open(path);
        let server =
            (format == "qcow2").then(|| Server::start(path, &opening.chain)).transpose()?;
        let pool = |connections, context| {
            let socket = server.as_ref()?.socket.clone();
            Some(Pool::new(connections, move || connect(&socket, context)))
        };
        let (export, map) = (pool(CONNECTIONS, None), pool(1, Some(Context::Zeros)));
        let writer = Writer::open(opening.bytes, Some((open()?, format)), export, None)?;
        let writer = SeedWriter { writer, map, file: open()?, has_failed: false.into() };
        disks.push(OpenSeed { opening, writer: Arc::new(writer), server, watch });
    }
    let writers = disks.iter().map(|disk| disk.writer.clone() as _).collect();
    let intake = flows.expect(source, writers).map_err(io::Error::other)?;
    let ticket = intake.ticket();
    PASSES
        .lock()
        .insert(domain.uuid, Pass { domain: domain.clone(), intake, disks, bases, _claim: claim });
    Ok(ticket)
}

/// Ends the pass of that `flow`. Without a `version` its seeds keep the one that they had.
pub(super) fn close(uuid: Uuid, flow: u64, version: Option<Version>) -> io::Result<()> {
    let is_it = |own: &Uuid, pass: &mut Pass| *own == uuid && pass.intake.ticket().id == flow;
    let pass = PASSES.lock().extract_if(.., is_it).next();
    pass.ok_or_else(|| io::Error::other("its pass has been ended"))?.1.close(version)
}

/// Ends any pass of the domain's.
pub(super) fn end(uuid: Uuid) {
    end_if(|pass| pass.domain.uuid == uuid);
}

/// Ends the passes whose sources have gone silent, or whose seeds must give way to tenants.
pub(super) fn end_unwanted() {
    end_if(|pass| {
        pass.intake.silence() > SILENCE_TIMEOUT
            || pass.disks.iter().any(|disk| is_short(&disk.writer.file))
    });
}

/// Ends every pass of a copy ahead to this host, so that the next need not compare its seeds.
pub fn seal_seeds() {
    end_if(|_| true);
}

fn end_if(is_chosen: impl Fn(&Pass) -> bool) {
    let chosen = Vec::from_iter(PASSES.lock().extract_if(.., |_, pass| is_chosen(pass)));
    for (uuid, pass) in chosen {
        if let Err(error) = pass.close(None) {
            tracing::warn!(%uuid, %error, "a seed is not sealed, and will be compared");
        }
    }
}

impl Pass {
    /// A pass that has not come through has written only what the disk held at some time since. The source's
    /// recording has each block in which that differs, so the earlier version still holds.
    fn close(self, version: Option<Version>) -> io::Result<()> {
        self.intake.close();
        let has_changed_base = self.bases.has_seen_others(&[]) || self.bases.is_any_replaced();
        let mut outcome = Ok(());
        for OpenSeed { opening, writer, server, watch } in self.disks {
            let Opening { seed, version: earlier, chain, .. } = opening;
            let helper = server.as_ref().map(|server| server.child.id());
            let own = Vec::from_iter(helper.into_iter().chain([std::process::id()]));
            let is_sound = writer.flush().is_ok() && !writer.has_failed.load(Relaxed);
            drop(writer);
            server.map_or(Ok(()), Server::finish)?;
            // First, since it shows any write that comes too late for the watch.
            let seal = Seal::of(&seed.file)?;
            let has_others = may_have_writer(&seed.file)?
                || watch.has_seen_others(&own)
                || has_changed_base && !chain.is_empty();
            let has_others = has_others && !Sabotage::ChangedSeedTrusted.is_on();
            if has_others {
                outcome = Err(foreign_write(&seed.file));
            }
            let version = version.or(earlier).filter(|_| is_sound && !has_others);
            let seal_it = |register: &mut register::Register| {
                let own = register.seeds.iter_mut().filter(|own| own.file == seed.file);
                own.for_each(|own| {
                    own.state = State::Sealed { seal: seal.clone(), version };
                    own.booked_bytes *= u64::from(version.is_none());
                });
            };
            register::update(&self.domain, seal_it)?;
        }
        outcome
    }
}

fn may_have_writer(seed: &Path) -> io::Result<bool> {
    let storage = Storage::spawn()?;
    storage.may_have_writer(storage.find(seed)?)
}

fn foreign_write(seed: &Path) -> io::Error {
    io::Error::other(format!("someone else may have written to `{}` or its base", seed.display()))
}

impl SeedWriter {
    fn watch(&self, outcome: io::Result<()>) -> io::Result<()> {
        outcome.inspect_err(|_| self.has_failed.store(true, Relaxed))
    }
}

impl DiskReader for SeedWriter {
    fn bytes(&self) -> u64 {
        self.writer.bytes()
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.writer.read(offset, into)
    }
}

impl DiskWriter for SeedWriter {
    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if is_short(&self.file) {
            let why = "only the margin of its file system is left";
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        self.watch(self.writer.write(offset, data))
    }

    fn zero(&self, range: Range<u64>) -> io::Result<()> {
        // A comparison names all that is unused, and to mark that would fill the image's tables.
        let zeros = self.map.as_ref().map(|map| {
            map.lend(|client| client.extents(Context::Zeros, range.clone(), usize::MAX))
        });
        let mut at = range.start;
        let mut zeros = zeros.transpose()?.into_iter().flatten().chain(Some(range.end..range.end));
        self.watch(zeros.try_for_each(|zeros| {
            let from = std::mem::replace(&mut at, zeros.end);
            if from < zeros.start { self.writer.zero(from..zeros.start) } else { Ok(()) }
        }))
    }

    fn flush(&self) -> io::Result<()> {
        self.watch(self.writer.flush())
    }
}

impl Server {
    /// It is given the whole `chain`, since it runs as root and a header could name any file. It locks no base,
    /// which would bar a tenant's commit into a shared one. The pass watches them instead.
    fn start(image: &Path, chain: &[(PathBuf, String)]) -> io::Result<Self> {
        let node = |path: &Path, format: &str, backing: Value| {
            let locking = if path == image { "auto" } else { "off" };
            let file = json!({ "driver": "file", "filename": path, "locking": locking });
            let mut node = json!({ "driver": format, "file": file });
            if format == "qcow2" {
                node["backing"] = backing;
            }
            node
        };
        let below =
            chain.iter().rev().fold(Value::Null, |below, (path, format)| node(path, format, below));
        DirBuilder::new().recursive(true).mode(0o700).create(SOCKETS)?;
        let socket = Path::new(SOCKETS).join(format!("{:016x}", rand::random::<u64>()));
        let mut command = Command::new("qemu-nbd");
        command.args(["--discard=unmap", &format!("--shared={}", CONNECTIONS + 2), "--socket"]);
        command.arg(&socket).arg(format!("json:{}", node(image, "qcow2", below)));
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).spawn()?;
        let (mut this, deadline) =
            (Self { child, socket, first: None }, Instant::now() + SERVER_TIMEOUT);
        loop {
            match connect(&this.socket, None) {
                Err(_) if this.child.try_wait()?.is_some() => {
                    return Err(io::Error::other("`qemu-nbd` cannot open it; see the agent's log"));
                }
                Err(_) if Instant::now() < deadline => std::thread::sleep(POLL),
                first => {
                    this.first = Some(first?);
                    return Ok(this);
                }
            }
        }
    }

    /// Call it once every other connection is closed.
    fn finish(mut self) -> io::Result<()> {
        self.first = None;
        let deadline = Instant::now() + SERVER_TIMEOUT;
        loop {
            match self.child.try_wait()? {
                Some(status) if status.success() => return Ok(()),
                None if Instant::now() < deadline => std::thread::sleep(POLL),
                _ => return Err(io::Error::other("`qemu-nbd` has not closed the image")),
            }
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
        _ = fs::remove_file(&self.socket);
    }
}

fn connect(socket: &Path, context: Option<Context<'_>>) -> io::Result<Client> {
    let socket = UnixStream::connect(socket)?;
    socket.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    socket.set_write_timeout(Some(REQUEST_TIMEOUT))?;
    Client::open(socket, "", context)
}
