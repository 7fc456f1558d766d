//! The adapter for domains that libvirt runs.
//!
//! decant plays libvirt's migration client, and replaces only Perform:
//!
//! ```text
//! source       Begin ─ precopy ─ bar, Suspend, save devices ─ commit ─ postcopy ─ Confirm, undefine
//! destination     Prepare ──────────────────────────── load ───── Finish (paused, defined), Resume
//! ```
//!
//! A domain at rest is libvirt's alone, and [`Survey`] only looks at it. For each move a
//! [`Departure`] or an [`Arrival`] stands in as its [`Vmm`].

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod carrier;
mod copy;
pub mod definition;
mod destination;
mod durable;
mod guest_events;
mod guest_state;
mod interfaces;
mod inventory;
mod job;
mod leases;
mod ledger;
mod machine;
mod metadata;
mod offer;
mod plan;
mod qemu_conf;
mod record;
mod recovery;
pub mod resume_blocker;
mod set_up;
mod shutdown;
mod source;
mod start_blocker;
mod storage;
mod survey;
pub mod suspended;
mod suspension;
mod traits;
mod veto;
pub mod workarounds;

use std::fs::{self, DirBuilder};
use std::io;
use std::num::NonZeroU32;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use decant_libvirt::vetting::{Policy, Verdict};
use decant_libvirt::{Connection, Domain, DomainXml, Status};
use serde::Deserialize;
use serde_json::json;

pub use crate::carrier::confinement::{Confinement, LIBRARIES};
pub use crate::carrier::qemu_log::{LogUse, QemuLog, Tracking, rehearse as rehearse_qemu_log};
pub use crate::destination::Arrival;
pub use crate::inventory::file_conflicts::{Reservation, check_no_mapped_file};
pub use crate::inventory::local_files::LocalFiles;
pub use crate::inventory::open_images::ImageWatch;
pub use crate::ledger::migration::take_over as take_over_records;
use crate::ledger::reserve::with_room;
pub use crate::ledger::{Asked, outcomes};
pub use crate::metadata::BELONGINGS_EXTENSION;
pub use crate::plan::Chooser;
pub use crate::plan::examination::Examiner;
use crate::record::{Record, Side};
pub use crate::recovery::{Role, Unsettled, files_in_doubt, unsettled};
pub use crate::set_up::{Description, Orderer, Request, copies_in};
pub use crate::source::Departure;
pub use crate::storage::arriving::ArrivingDisks;
pub use crate::storage::error::DiskError;
pub use crate::storage::files::own_files::{SetAside, set_aside_files};
pub use crate::storage::files::owners::DiskOwner;
pub use crate::storage::kept::keeper::SeedKeeper;
pub use crate::storage::kept::lineage::disk_lineages;
pub use crate::storage::kept::old_disks::KeptAside;
pub use crate::storage::kept::pass::seal_seeds;
pub use crate::storage::kept::recordings::drop_recordings;
pub use crate::storage::kept::sender::SeedSender;
pub use crate::storage::kept::upkeep::{SeedFile, Stock, drop_seed};
pub use crate::storage::proven_files::ProvenFiles;
pub use crate::survey::{Activity, Found, Survey};
pub use crate::traits::{Demands, HostFacts, has_operators_hook};
use decant_vmm::storage::Storage;
use decant_vmm::{Error, Process, Vmm};

/// libvirt's `NAME.pid` and `NAME.xml` of each running domain.
pub const STATUS_DIR: &str = "/run/libvirt/qemu";
/// Holds a directory for each QEMU, and is where a QEMU may make a socket.
const QEMU_DIR: &str = "/var/lib/libvirt/qemu";
/// Preloaded into an arriving QEMU. It cannot be in `/run`, which Debian mounts `noexec`.
pub const ALIGN_LIBRARY: &str = "/var/lib/libvirt/decant/align.so";

/// The `[vmm.libvirt]` table of an agent's configuration.
// The switches that are off by default are explained in `default`, below.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Libvirt {
    /// Whether the agent may put a userfaultfd into a running QEMU, which the engine needs.
    pub inject: bool,
    /// Whether the engine may carry a domain whose QEMU cannot show it a `virsh domjobabort`.
    pub allow_unseen_aborts: bool,
    /// Which domains the engine tracks by QEMU's own dirty log.
    pub qemu_log: LogUse,
    /// Storage that every host sees at the same path.
    pub directories: Vec<PathBuf>,
    /// Those of them that the operator knows to be shared, where nothing can prove it.
    pub vouched_directories: Vec<PathBuf>,
    /// Sockets and loopback addresses at which, as the operator knows, every host serves the same
    /// disks. A `*` at the end of one stands for any rest.
    pub vouched_servers: Vec<String>,
    /// The block devices that a domain may name. A `*` at the end of a path stands for any rest.
    pub devices: Vec<String>,
    /// The servers that a domain's network disks may name, as its XML has them.
    pub storage_servers: Vec<String>,
    /// The read-write socket of libvirtd, or of virtqemud.
    pub socket: PathBuf,
    /// As in libvirt's `qemu.conf`. It must be a huge-page tmpfs.
    pub memory_backing_dir: PathBuf,
    /// The QEMU binaries that an arriving domain may name.
    pub emulators: Vec<PathBuf>,
    /// The networks, bridges and taps that a domain may name. A `*` at the end of a name stands for any rest.
    /// Without a list, an untrusted host's domain may name only those that are plainly for guests.
    pub interfaces: Option<Vec<String>>,
    /// Consents to starting other hosts' XML that is not known to be safe.
    pub trust_peers: bool,
    /// Storage that no other host sees. A move copies the disks that are there.
    pub local_directories: Vec<PathBuf>,
    /// For how many seconds the partial copy of a move that has failed is kept for a retry.
    pub seed_s: u64,
    /// A failed move's partial copy is not kept if it holds less.
    pub seed_min_mib: u64,
    /// Has no effect: no old disk is overwritten. A file that was written for 0.4.0 may have the key.
    pub reuse_old_disks: bool,
    /// Where `decant proxy` listens. With this, libvirt's callers order this host's moves, and no
    /// controller may.
    pub proxy_socket: Option<PathBuf>,
    /// The postcopy timeout of the moves that they order from this host, in seconds.
    pub proxy_timeout_s: NonZeroU32,
}

impl Default for Libvirt {
    fn default() -> Self {
        Self {
            // Lets the engine move domains: at 4c027de a drain of twelve took 7.15 s, against
            // virsh's 15.89 (docs/results.md). Off because it uses `ptrace` on a customer's
            // running QEMU. Turn it on if the host's policy allows that (docs/security.md). See
            // journal/injection.md.
            inject: false,
            // Gains the engine, as `inject` does, for a QEMU that lacks the trace backend `log`. Off
            // because `virsh domjobabort` then succeeds, and the move goes on. Turn it on if moves are
            // cancelled only through decant or its proxy. See journal/bug-ss8-abort-says-done.md.
            allow_unseen_aborts: false,
            qemu_log: LogUse::default(),
            // Lets domains with shared disks move; the gain was not measured. Empty because a peer
            // may name files there. List the storage that all hosts mount. See
            // journal/bug-l4-source-gets-any-file.md.
            directories: Vec::new(),
            // Lets a disk move that no marker or lock proves to be shared; the gain was not
            // measured. Empty because a stale replica would pass too. List only what every host
            // mounts from one server. See journal/bug-l6-guest-moved-onto-another-disk.md.
            vouched_directories: Vec::new(),
            // Lets a domain move whose disk comes from a server on its own host; the gain was not
            // measured. Empty because the destination's may serve another disk. List only what
            // serves the same disks on every host. See journal/bug-l25-disk-served-by-its-host.md.
            vouched_servers: Vec::new(),
            // These let domains with block devices or network disks move between hosts that do not
            // trust each other; the gain was not measured. Empty because a peer could otherwise name
            // this host's own disks, or have its secrets used against any server. List the guests'
            // storage. See journal/network-disks.md.
            devices: Vec::new(),
            storage_servers: Vec::new(),
            socket: default_socket(),
            memory_backing_dir: Path::new(QEMU_DIR).join("ram"),
            emulators: ["/usr/bin/qemu-system-x86_64", "/usr/bin/kvm", "/usr/libexec/qemu-kvm"]
                .map(PathBuf::from)
                .into(),
            interfaces: None,
            // Moves the domains whose XML is not known to be safe. Off because other hosts' XML then
            // reaches this host's libvirtd unchecked. Set it if a dry run shows such domains. See
            // journal/one-move.md.
            trust_peers: false,
            // See `Self::default_local_directories`.
            local_directories: Vec::new(),
            seed_s: 3600,
            // Less is sent again in a fraction of a second.
            seed_min_mib: 256,
            reuse_old_disks: false,
            // Gives Nova's and virsh's moves to the engine; a gain under Nova was not measured
            // (docs/openstack-lab.md). Off because no controller can then order this host's moves.
            // Set it where a cloud keeps its own record of where VMs are. See journal/proxy.md.
            proxy_socket: None,
            // Generous, since it also ends a guest whose source's agent is only slow to come back.
            proxy_timeout_s: NonZeroU32::new(600).expect("it is not zero"),
        }
    }
}

/// One end of a domain's move.
pub trait Mover: Vmm {
    /// Hands the domain back to libvirt once the engine has finished with it. This fails while
    /// libvirtd is away, and must then be repeated.
    fn conclude(&self, end: End) -> Result<(), Error>;

    /// Resumes a held copy at an operator's word, or ends it. Its definition stays, since that may be the
    /// only one.
    fn resolve(&self, resumes: bool) -> Result<(), Error> {
        self.conclude(if resumes { End::Runs } else { End::Dead })
    }

    /// Whether a QEMU that ended under an earlier agent still has something to tell the handover: that
    /// it never ran the guest, or that the guest has left it whole.
    fn knows_its_end(&self) -> bool {
        false
    }
}

/// What a move has left of this host's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// It is the VM.
    Runs,
    /// The VM is on the other host, so its definition goes too.
    Gone,
    /// It is ended, but keeps its definition, which may be the only one.
    Dead,
}

impl Libvirt {
    /// What `local_directories` is if the table leaves it out: libvirt's default pool, unless that is
    /// shared. Under the proxy, each caller says what is copied.
    pub fn default_local_directories(&self) -> Vec<PathBuf> {
        let pool = Path::new("/var/lib/libvirt/images");
        let is_shared =
            self.directories.iter().any(|it| it.starts_with(pool) || pool.starts_with(it));
        Vec::from_iter((!is_shared && self.proxy_socket.is_none()).then(|| pool.into()))
    }

    /// Whether the table makes sense.
    pub fn validate(&self) -> Result<(), String> {
        let lists = [
            &self.directories,
            &self.vouched_directories,
            &self.emulators,
            &self.local_directories,
        ];
        let singles = [&self.socket, &self.memory_backing_dir];
        let mut paths = lists.into_iter().flatten().chain(singles).chain(&self.proxy_socket);
        if let Some(path) = paths.find(|path| path.is_relative()) {
            return Err(format!("{} must be an absolute path", path.display()));
        }
        if self.proxy_socket.as_ref() == Some(&self.socket) {
            return Err("`proxy_socket` must not be libvirtd's own socket".into());
        }
        // Copying a disk that is shared would write it onto itself.
        let overlap = |a: &PathBuf, b: &PathBuf| a.starts_with(b) || b.starts_with(a);
        let is_shared = |local| self.directories.iter().any(|shared| overlap(shared, local));
        if self.local_directories.iter().any(is_shared) {
            return Err("`local_directories` and `directories` must not overlap".into());
        }
        Ok(())
    }

    /// Whether libvirt leases disks, through virtlockd or sanlock. No call tells.
    pub fn has_lock_manager(&self) -> bool {
        let settings = fs::read_to_string("/etc/libvirt/qemu.conf").unwrap_or_default();
        settings.lines().any(|line| line.trim_start().starts_with("lock_manager"))
    }

    /// Keeps libvirtd from hanging as it starts its first domains side by side.
    ///
    /// Between its fork and its exec, the child for a QEMU calls virtlockd. If libvirtd itself has
    /// never called another daemon, the child first registers the types for that, under a lock of
    /// GLib's. It waits for ever if another thread had that lock at the fork.
    pub fn prime(&self) -> Result<(), decant_libvirt::Error> {
        if self.has_lock_manager() { Connection::knock_at_virtlockd(&self.socket) } else { Ok(()) }
    }

    /// A new connection to libvirtd.
    pub fn connect(&self) -> Result<Connection, decant_libvirt::Error> {
        Connection::open(&self.socket)
    }

    /// What libvirtd confines its QEMUs with.
    pub fn confinement(&self) -> Result<Confinement, decant_libvirt::Error> {
        Confinement::of_host(&mut self.connect()?)
    }

    /// Whether the engine can bring domains here, as far as can be told without one.
    pub fn check_destination(&self) -> Result<(), String> {
        self.check_injection()?;
        carrier::qemu_tls::check_engine()?;
        decant_memory::check_memory_dir(&self.memory_backing_dir)
            .map_err(|error| format!("`memory_backing_dir` will not do: {error}"))
    }

    /// The mover that an earlier agent made for the copy whose stand-in for a RAM file is `file`.
    /// Its QEMU may have ended since.
    pub fn recover(&self, file: &Path) -> Result<Option<Arc<dyn Mover>>, Error> {
        let record = Record::load(file).map_err(|error| Error::failed("be found", error))?;
        let recover = |record: Record| match record.side {
            Side::Source(_) => Departure::recover(self, file, record).map(|it| it as _),
            Side::Destination { .. } => Arrival::recover(self, file, record).map(|it| it as _),
        };
        record.map(recover).transpose()
    }

    fn check_injection(&self) -> Result<(), String> {
        if !self.inject {
            return Err("`inject = true` is not set in [vmm.libvirt]".into());
        }
        decant_memory::check_injection().map_err(|error| error.to_string())
    }

    /// Whether a domain is safe to start here, and whether the engine can carry it.
    pub fn vet(&self, xml: &DomainXml<'_>) -> Verdict {
        let Self { directories, devices, storage_servers, emulators, interfaces, .. } = self;
        Policy {
            directories,
            devices,
            storage_servers,
            vouched_servers: &self.vouched_servers,
            emulators,
            interfaces: interfaces.as_deref().unwrap_or(&["*".into()]),
            libraries: &LIBRARIES,
        }
        .vet(xml)
    }

    /// Whether this host starts XML that is not known to be safe. `trust_peers` is the operator's
    /// consent to that. With `proxy_socket`, every domain that arrives has a grant, which only a
    /// host with full access to this one's libvirtd can leave.
    pub fn trusts_sources(&self) -> bool {
        self.trust_peers || self.proxy_socket.is_some()
    }
}

/// One QEMU of a domain. A handle on the domain may come to mean a later one.
pub struct DomainQemu {
    process: Process,
    /// Tells it from any other process.
    pub identity: String,
    /// Whether it was started to load a guest, and not to boot one.
    pub is_incoming: bool,
}

impl DomainQemu {
    /// The one that the domain has now, if any.
    pub fn find(domain: &Domain) -> io::Result<Option<Self>> {
        let Some(process) = find_qemu(domain)? else { return Ok(None) };
        let arguments = fs::read(format!("/proc/{}/cmdline", process.pid()))?;
        let is_incoming = String::from_utf8_lossy(&arguments).contains("\0-incoming\0");
        Ok(Some(Self { identity: process.identity()?, is_incoming, process }))
    }

    /// Call it before an arrived guest first runs, or it may read zeros where its images have grown.
    ///
    /// Finish may have activated the disks, and then QEMU has kept the size that the kernel had. So
    /// they are made inactive again, and QEMU looks anew as it resumes.
    pub fn refresh_disk_sizes(&self, libvirt: &mut Connection, domain: &Domain) -> io::Result<()> {
        decant_vmm::disks::handover::refresh_sizes(self.process.pid())?;
        let deactivate = |libvirt: &mut Connection| {
            let inactive = libvirt.qmp(domain, "blockdev-set-active", json!({ "active": false }));
            inactive.map(drop).map_err(io::Error::other)
        };
        let nodes = match libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true })) {
            // It reads each disk, and fails with any. A QEMU before 10.0 cannot deactivate.
            Err(decant_libvirt::Error::Monitor(_)) => {
                let version = libvirt.qmp(domain, "query-version", json!({}));
                let is_old =
                    version.map_err(io::Error::other)?["qemu"]["major"].as_u64() < Some(10);
                return if is_old { Ok(()) } else { deactivate(libvirt) };
            }
            nodes => nodes.map_err(io::Error::other)?,
        };
        let (nodes, storage) = (nodes.as_array().into_iter().flatten(), Storage::spawn()?);
        for node in nodes.filter(|it| it["drv"] == "file" && it["active"] == true) {
            let path = Path::new(node["file"].as_str().unwrap_or_default());
            let bytes = match storage.find(path).and_then(|it| storage.cached_stat(it)) {
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
                file => file.map_or(0, |it| it.bytes),
            };
            if node["image"]["virtual-size"].as_u64().is_some_and(|known| known < bytes) {
                return deactivate(libvirt);
            }
        }
        Ok(())
    }

    /// Ends it before it can write anything more.
    pub fn kill(&self) {
        self.process.kill();
    }
}

/// libvirt escapes a domain's name in that of its pid file, and of no other, as if it were XML.
const PID_FILE_ESCAPES: [(&str, &str); 5] =
    [("&", "&amp;"), ("<", "&lt;"), (">", "&gt;"), ("'", "&apos;"), ("\"", "&quot;")];

fn pid_file(name: &str) -> PathBuf {
    let escape = |name: String, (plain, entity): &(&str, &str)| name.replace(plain, entity);
    let name = PID_FILE_ESCAPES.iter().fold(name.to_owned(), escape);
    Path::new(STATUS_DIR).join(format!("{name}.pid"))
}

/// The name of the domain whose pid file has this name, if it is one.
pub fn name_of_pid_file(file_name: &str) -> Option<String> {
    let unescape = |name: String, (plain, entity): &(&str, &str)| name.replace(entity, plain);
    Some(PID_FILE_ESCAPES.iter().rev().fold(file_name.strip_suffix(".pid")?.into(), unescape))
}

/// A domain's QEMU, if it has one.
pub fn find_qemu(domain: &Domain) -> io::Result<Option<Process>> {
    let find = || {
        let pid = fs::read_to_string(pid_file(&domain.name))?;
        let Some(process) = pid.trim().parse().ok().map(Process::adopt).transpose()?.flatten()
        else {
            return Ok(None);
        };
        // The file may be stale, and its pid reused.
        let arguments = fs::read(format!("/proc/{}/cmdline", process.pid()))?;
        let wanted = format!("\0-uuid\0{}\0", domain.uuid);
        let is_its_qemu = String::from_utf8_lossy(&arguments).contains(&wanted);
        io::Result::Ok(Some(process).filter(|process| is_its_qemu && process.is_alive()))
    };
    use io::ErrorKind::{IsADirectory, NotFound};
    match find() {
        // A directory is a start blocker's stand-in.
        Err(error) if matches!(error.kind(), NotFound | IsADirectory) => Ok(None),
        found => found,
    }
}

/// virtqemud's socket on a host with libvirt's modular daemons, and otherwise libvirtd's.
///
/// virtqemud passes calls about networks, secrets and storage on to their own daemons. On such a host
/// `libvirt-sock` is virtproxyd's, if it is there at all, and a job would end whenever that does.
fn default_socket() -> PathBuf {
    let modular = Path::new("/run/libvirt/virtqemud-sock");
    if modular.exists() { modular.into() } else { "/run/libvirt/libvirt-sock".into() }
}

/// What libvirtd has saved of a running domain, for its own restart.
fn read_status(domain: &Domain) -> io::Result<Status> {
    let text = fs::read_to_string(Path::new(STATUS_DIR).join(format!("{}.xml", domain.name)))?;
    Status::parse(&text).map_err(io::Error::other)
}

/// Replaces the file by `rename(2)`, since QEMUs may be using the old one.
fn install(path: &str, contents: &[u8]) -> io::Result<()> {
    let path = Path::new(path);
    if fs::read(path).is_ok_and(|installed| installed == contents) {
        return Ok(());
    }
    let directory = path.parent().expect("it has a directory");
    DirBuilder::new().recursive(true).mode(0o755).create(directory)?;
    let draft = path.with_extension(format!("{:x}", rand::random::<u64>()));
    fs::write(&draft, contents)?;
    for readable in [directory, &draft] {
        fs::set_permissions(readable, fs::Permissions::from_mode(0o755))?;
    }
    fs::rename(draft, path)
}
