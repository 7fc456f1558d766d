//! The source's end of a seeding. It carries out [the machine's](super::machine) steps, and needs neither a
//! move nor libvirt's job.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain, Uuid};
use decant_sabotage::Sabotage;
use decant_threads::KeyedLock;
use decant_vmm::Process;
use decant_vmm::blocks::{BLOCK_BYTES, DiskReader, Extent, Manner, Outflow};
use decant_vmm::storage::open_files;
use parking_lot::Mutex;
use serde_json::json;

use super::error::SeedError;
use super::machine::{Answer, Bug, Machine, MirrorSigns, Slot, Step};
use super::reader::Reader;
use super::tap::{self, Node, Tap};
use crate::Libvirt;
use crate::inventory::open_images::recorded_files;
use crate::storage::filters::{image_bytes, image_node};
use crate::storage::mirror::buffer::{Buffer, Written};
use crate::storage::mirror::jobs::is_drive_of;
use crate::storage::nbd::{Context, Pool};
use crate::storage::nbd_server::{ExportError, aborts_in_io_threads, hangs_beside_jobs};

/// How many of a disk's reads QEMU is given at once.
const CONNECTIONS: usize = 8;

/// QEMU is asked for the zeros in an extent of at least this size. A smaller one is just read.
const PROBED_BYTES: u64 = 1 << 20;

/// The first and the longest interval between two looks at the mirror.
const LOOK_INTERVAL: (Duration, Duration) = (Duration::from_micros(200), Duration::from_millis(25));

/// With no job held, QEMU's NBD server is stopped once it has not been used for this long.
const IDLE_SERVER: Duration = Duration::from_millis(25);

/// A longer gap between two looks means that this host was frozen.
const MAX_GAP: Duration = Duration::from_secs(1);

/// This process's seedings. A domain has at most one.
static ACTIVE: Mutex<BTreeMap<Uuid, Weak<Tap>>> = Mutex::new(BTreeMap::new());

/// Held over a sweep, and while a seeding begins.
static TURNS: KeyedLock<Uuid> = KeyedLock::new();

/// What a disk's copy holds as its seeding begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Holds {
    Zeros,
    /// What the disk's backing images hold, but zeros in these ranges.
    Base(Vec<Range<u64>>),
    Anything,
    /// Anything, but probably much of the disk. Only blocks whose digests differ are sent.
    Similar,
    /// The disk, but for what this bitmap of its top node has recorded. The seeding never changes that bitmap.
    Recorded(String),
}

/// What takes over the recording of the guest's writes.
pub(crate) enum End<'a> {
    Mirror(&'a mut dyn Successor),
    /// A new bitmap of this name on each disk's top node, which has all that its copy lacks. It is the caller's,
    /// and may be there after a failure too.
    Bitmap(&'a str),
}

/// The mirror, as a seeding drives it.
pub(crate) trait Successor {
    /// What the link would give each job, in bytes a second, if that is known.
    fn rate(&self) -> Option<u64>;

    /// Starts a job for each node, which copies only later writes.
    fn start(&mut self, nodes: &[Node], buffers: &[Buffer]) -> Result<(), SeedError>;

    /// It fails if a job has ended.
    fn look(&mut self) -> Result<MirrorSigns, SeedError>;

    fn set_held(&mut self, is_held: bool) -> Result<(), SeedError>;
}

/// One seeding of a running domain's disks. Dropping it removes all that it has in QEMU.
pub(crate) struct Seeding {
    libvirt: Libvirt,
    domain: Domain,
    qemu: Process,
    tap: Arc<Tap>,
    readers: Vec<Arc<Reader>>,
}

/// One disk's part of a pass.
struct Listed {
    manner: Manner,
    data: Vec<Range<u64>>,
    zeros: Vec<Range<u64>>,
}

impl Seeding {
    /// Unless it `is_under_job` of libvirt's, the caller must see to it that the disks still have the same top
    /// nodes when the copy is used.
    pub fn new(
        libvirt: &Libvirt,
        (domain, qemu): (&Domain, &Process),
        disks: &[Disk],
        is_under_job: bool,
    ) -> Result<Self, SeedError> {
        let (_turn, mut monitor) = (TURNS.lock(domain.uuid), libvirt.connect()?);
        if active(domain).is_some() {
            return Err(SeedError::Busy);
        }
        tap::sweep(&mut monitor, (domain, qemu))?;
        check_readable(&mut monitor, domain, disks, is_under_job)?;
        let drives = monitor.qmp(domain, "query-block", json!({}))?;
        let missing = || decant_libvirt::Error::Monitor("one of its disks has gone".into());
        let node_of = |disk: &Disk| {
            let mut all = drives.as_array().into_iter().flatten();
            let drive = all.find(|drive| is_drive_of(drive, &disk.alias)).ok_or_else(missing)?;
            let name = drive["inserted"]["node-name"].as_str().ok_or_else(missing)?.into();
            // A raw image has nothing below it, and may have no node of its format.
            let image = match disk.numbered.first().filter(|_| disk.format != "raw") {
                Some((index, _)) => format!("libvirt-{index}-format"),
                None => image_node((&mut monitor, domain), (disk, drive))?.ok_or_else(missing)?,
            };
            Ok(Node { name, image, bytes: image_bytes(drive).ok_or_else(missing)? })
        };
        let nodes = disks.iter().map(node_of).collect::<Result<_, SeedError>>()?;
        let files = open_images(&mut monitor, (domain, qemu), disks)?;
        let tap = Arc::new(Tap::new(monitor, (domain, qemu), nodes)?);

        let mut readers = Vec::new();
        for (index, (disk, file)) in disks.iter().zip(files).enumerate() {
            let (own, bytes) = (tap.clone(), tap.nodes[index].bytes);
            let export =
                Pool::new(CONNECTIONS, move || own.connect(index, None).map_err(io::Error::other));
            let image = file.map(|file| (file, &*disk.format));
            readers.push(Arc::new(Reader::open(bytes, image, export, is_under_job)?));
        }
        let (libvirt, domain, qemu) = (libvirt.clone(), domain.clone(), qemu.try_clone()?);
        ACTIVE.lock().insert(domain.uuid, Arc::downgrade(&tap));
        Ok(Self { libvirt, domain, qemu, tap, readers })
    }

    /// Fails with [`SeedError::NoServer`] if it could not run just now.
    pub fn start_server(&self) -> Result<(), SeedError> {
        self.tap.serve(&mut *self.tap.session()?)
    }

    /// What to open the flow with, in the disks' order.
    pub fn readers(&self) -> Vec<Arc<dyn DiskReader>> {
        self.readers.iter().map(|reader| reader.clone() as _).collect()
    }

    /// Returns once each copy has been flushed with all that its `end` does not know of. Cancel the `flow`
    /// to end it sooner.
    pub fn run(
        self,
        flow: &dyn Outflow,
        holds: &[Holds],
        mut end: End<'_>,
    ) -> Result<(), SeedError> {
        let (tap, disks) = (&self.tap, 0..self.readers.len());
        let mut machine = Machine::new(matches!(end, End::Mirror(_)), Bug::armed());
        let (mut listed, mut is_checked) = (Vec::new(), Sabotage::SeedReadsCache.is_on());
        let (mut step_began, mut looked_at) = (Instant::now(), Instant::now());
        let mut recording = (Slot::A, Instant::now());
        while let Some(step) = machine.step() {
            let mut answer = Answer::Done;
            match (step, &mut end) {
                (Step::Record(slot), _) => {
                    tap.record(slot.name())?;
                    recording = (slot, Instant::now());
                }
                (Step::Map | Step::List(_), _) => {
                    let list = |disk| match step {
                        Step::List(slot) => self.list(disk, &Holds::Recorded(slot.name().into())),
                        _ => self.map(disk, &holds[disk]),
                    };
                    listed = disks.clone().map(list).collect::<Result<_, _>>()?;
                    answer = Answer::Listed(listed.iter().map(Listed::bytes).sum());
                }
                (Step::Drop(slot), _) => {
                    tap.remove(slot.name())?;
                    Sabotage::SeedBitmapGap.strike(true, || std::thread::sleep(MAX_GAP));
                }
                (Step::Flush, _) => {
                    for (reader, listed) in self.readers.iter().zip(&listed) {
                        reader.flush()?;
                        (!is_checked)
                            .then(|| reader.check_against_qemu(&listed.data))
                            .transpose()?;
                    }
                    is_checked = true;
                }
                (Step::Send, End::Bitmap(_)) => self.resting(|| send(flow, &listed))?,
                (Step::Send, End::Mirror(_)) => send(flow, &listed)?,
                (Step::Keep(slot), End::Bitmap(name)) => {
                    tap.record(name).and_then(|()| tap.merge(slot.name(), name))?;
                }
                (Step::StartMirror, End::Mirror(mirror)) => {
                    let buffers = self.choose_buffers(mirror.rate(), recording)?;
                    tap.session().and_then(|_session| mirror.start(&tap.nodes, &buffers))?;
                }
                (Step::Hold | Step::Release, End::Mirror(mirror)) => {
                    tap.session().and_then(|_session| mirror.set_held(step == Step::Hold))?;
                }
                (Step::Rest, _) => tap.rest()?,
                (Step::Look(_), End::Mirror(mirror)) => {
                    let signs = tap.session().and_then(|_session| mirror.look())?;
                    answer = Answer::Mirror(signs, looked_at.elapsed().min(MAX_GAP));
                }
                _ => unreachable!("a seeding with this end has no {step:?}"),
            }
            machine.answer(answer)?;
            looked_at = Instant::now();
            let took = step_began.elapsed();
            if machine.step() == Some(step) {
                std::thread::sleep((took / 8).clamp(LOOK_INTERVAL.0, LOOK_INTERVAL.1));
            } else {
                tracing::debug!(vm = self.domain.name, ?step, ?answer, ?took, "a seeding's step");
                step_began = looked_at;
            }
        }
        tap.finish()
    }

    /// For each disk's job, by what the bitmaps in that `slot` have recorded `since` they were added.
    fn choose_buffers(
        &self,
        rate: Option<u64>,
        (slot, since): (Slot, Instant),
    ) -> Result<Vec<Buffer>, SeedError> {
        let choose = |(disk, node): (usize, &Node)| {
            let written = || {
                let ranges = self.tap.dirty(disk, slot.name());
                ranges.map(|ranges| Written { ranges, during: since.elapsed() })
            };
            let buffer = Buffer::for_later_writes(rate, tap::chunk_bytes(node.bytes), written)?;
            tracing::debug!(vm = self.domain.name, disk, rate, ?buffer, "chose a mirror's buffer");
            Ok(buffer)
        };
        self.tap.nodes.iter().enumerate().map(choose).collect()
    }

    /// Stops QEMU's NBD server whenever the `pass` does not use it. With no job held, a tenant's backup may
    /// need that server at any time.
    fn resting(&self, pass: impl FnOnce() -> Result<(), SeedError>) -> Result<(), SeedError> {
        let rest = || {
            let _held = Vec::from_iter(self.readers.iter().map(|reader| reader.hang_up()));
            self.tap.rest()
        };
        rest()?;
        let (passing, passed) = mpsc::channel::<()>();
        std::thread::scope(|scope| {
            let watch = move || {
                while passed.recv_timeout(IDLE_SERVER) == Err(mpsc::RecvTimeoutError::Timeout) {
                    let users = self.readers.iter().filter(|reader| reader.take_use_of_qemu());
                    if users.count() == 0 {
                        // A seeding that has ended fails its pass too.
                        _ = rest();
                    }
                }
            };
            decant_threads::spawn_scoped(scope, "rest-server", watch).map_err(io::Error::other)?;
            let _passing = passing;
            pass()
        })
    }

    /// What a copy lacks at the start. No bitmap shows that a disk has shrunk within its last block and grown again.
    fn map(&self, disk: usize, holds: &Holds) -> Result<Listed, SeedError> {
        let (mut listed, bytes) = (self.list(disk, holds)?, self.tap.nodes[disk].bytes);
        if matches!(holds, Holds::Recorded(_)) && bytes > 0 {
            listed.data.push((bytes - 1) / BLOCK_BYTES * BLOCK_BYTES..bytes);
        }
        Ok(listed)
    }

    /// What a copy lacks, if it `holds` that.
    fn list(&self, disk: usize, holds: &Holds) -> Result<Listed, SeedError> {
        let all = 0..self.tap.nodes[disk].bytes;
        let (manner, ranges) = match holds {
            Holds::Zeros => (Manner::OntoZeros, vec![all]),
            Holds::Anything => (Manner::Overwrite, vec![all]),
            Holds::Similar => (Manner::ByDigests, vec![all]),
            Holds::Recorded(bitmap) => (Manner::Overwrite, self.tap.dirty(disk, bitmap)?),
            Holds::Base(hidden) => {
                let mut client = self.tap.connect(disk, Some(Context::Top))?;
                let hidden = hidden.iter().map(|range| range.start..range.end.min(all.end));
                let top = client.extents(Context::Top, all.clone(), usize::MAX)?;
                (Manner::Overwrite, union(top.into_iter().chain(hidden).collect()))
            }
        };
        let (probed, mut data): (Vec<_>, Vec<_>) =
            ranges.into_iter().partition(|range| range.end - range.start >= PROBED_BYTES);
        let (mut zeros, mut client) = (Vec::new(), None);
        for range in probed {
            let client = match &mut client {
                Some(client) => client,
                none => none.insert(self.tap.connect(disk, Some(Context::Zeros))?),
            };
            let mut at = range.start;
            for zero in client.extents(Context::Zeros, range.clone(), usize::MAX)? {
                data.extend((at < zero.start).then_some(at..zero.start));
                at = zero.end;
                zeros.extend((manner != Manner::OntoZeros).then_some(zero));
            }
            data.extend((at < range.end).then_some(at..range.end));
        }
        Ok(Listed { manner, data, zeros })
    }
}

impl Drop for Seeding {
    fn drop(&mut self) {
        let _turn = TURNS.lock(self.domain.uuid);
        // Whoever has ended it has swept, and another seeding may have begun since.
        if active(&self.domain).is_some_and(|tap| Arc::ptr_eq(&tap, &self.tap))
            && let Err(error) =
                unless_deferred(end_in_turn(&self.libvirt, (&self.domain, &self.qemu)))
        {
            tracing::warn!(vm = self.domain.name, %error, "cannot clear up after a seeding yet");
        }
    }
}

impl Listed {
    fn bytes(&self) -> u64 {
        self.data.iter().chain(&self.zeros).map(|range| range.end - range.start).sum()
    }
}

/// Fails with [`SeedError::IoThread`] if to seed those `disks` could end their guest.
pub(crate) fn check_readable(
    monitor: &mut Connection,
    domain: &Domain,
    disks: &[Disk],
    is_under_job: bool,
) -> Result<(), SeedError> {
    match disks.iter().find(|disk| disk.io_thread.is_some()) {
        Some(disk) if !is_under_job && hangs_beside_jobs(monitor, domain)? => {
            Err(SeedError::IoThread(disk.target.clone(), "10.1"))
        }
        Some(disk) if aborts_in_io_threads(monitor, domain)? => {
            Err(SeedError::IoThread(disk.target.clone(), "8.2.3"))
        }
        _ => Ok(()),
    }
}

/// Disks that are sent in one manner share a pass.
fn send(flow: &dyn Outflow, listed: &[Listed]) -> Result<(), SeedError> {
    for manner in [Manner::OntoZeros, Manner::Overwrite, Manner::ByDigests] {
        let mut extents = Vec::new();
        for (disk, listed) in listed.iter().enumerate().filter(|(_, own)| own.manner == manner) {
            for (ranges, is_zero) in [(&listed.data, false), (&listed.zeros, true)] {
                extents.extend(ranges.iter().cloned().map(|range| Extent { disk, range, is_zero }));
            }
        }
        (!extents.is_empty()).then(|| flow.pass(&extents, manner)).transpose()?;
    }
    Ok(())
}

fn union(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        last.end = if touches { last.end.max(next.end) } else { last.end };
        touches
    });
    ranges
}

/// The file that QEMU has open for each disk, if that holds the disk in its format and nothing else.
fn open_images(
    monitor: &mut Connection,
    (domain, qemu): (&Domain, &Process),
    disks: &[Disk],
) -> Result<Vec<Option<File>>, SeedError> {
    let (recorded, open) = (recorded_files(monitor, domain), open_files(qemu.pid())?);
    let id_of = |file: fs::Metadata| match file.rdev() {
        0 => (file.dev(), file.ino()),
        device => (device, 0),
    };
    let mut open_image = |disk: &Disk| {
        let is_plain = !disk.is_encrypted && disk.offset == 0 && !disk.has_data_file;
        let path = monitor.path_of(disk.image.as_ref().filter(|_| is_plain)?).ok()??;
        let real = path.canonicalize().ok()?;
        let (fd, _) = open.iter().find(|(_, name)| *name == real)?;
        let file = File::open(format!("/proc/{}/fd/{fd}", qemu.pid())).ok()?;
        // Two images may have swapped names.
        let id = id_of(file.metadata().ok()?);
        let is_at_path = id == id_of(real.metadata().ok()?);
        (is_at_path && recorded.get(&path).is_none_or(|known| *known == id)).then_some(file)
    };
    Ok(disks.iter().map(&mut open_image).collect())
}

fn active(domain: &Domain) -> Option<Arc<Tap>> {
    ACTIVE.lock().get(&domain.uuid)?.upgrade()
}

/// Keeps any seeding that this process has of the domain from asking more of QEMU. A sweep must follow.
pub(crate) fn stop(domain: &Domain) {
    let _turn = TURNS.lock(domain.uuid);
    stop_in_turn(domain);
}

fn stop_in_turn(domain: &Domain) {
    active(domain).inspect(|tap| tap.end());
    ACTIVE.lock().remove(&domain.uuid);
}

/// Ends any seeding that this process has of the domain, and removes what any has left in its QEMU.
pub(crate) fn end(libvirt: &Libvirt, (domain, qemu): (&Domain, &Process)) -> Result<(), SeedError> {
    let _turn = TURNS.lock(domain.uuid);
    end_in_turn(libvirt, (domain, qemu))
}

fn end_in_turn(libvirt: &Libvirt, (domain, qemu): (&Domain, &Process)) -> Result<(), SeedError> {
    stop_in_turn(domain);
    match qemu.is_alive() && tap::is_marked(qemu) {
        true => tap::sweep(&mut libvirt.connect()?, (domain, qemu)),
        false => Ok(()),
    }
}

/// Removes what a seeding has left whose agent has died, or could not reach libvirtd.
pub(crate) fn sweep_if_orphaned(
    monitor: &mut Connection,
    (domain, qemu): (&Domain, &Process),
) -> Result<(), SeedError> {
    if active(domain).is_some() || !tap::is_marked(qemu) {
        return Ok(());
    }
    let _turn = TURNS.lock(domain.uuid);
    unless_deferred(active(domain).map_or_else(|| tap::sweep(monitor, (domain, qemu)), |_| Ok(())))
}

/// A sweep that waits for a block job is no failure: the move's end or a later survey repeats it.
fn unless_deferred(swept: Result<(), SeedError>) -> Result<(), SeedError> {
    match swept {
        Err(SeedError::Export(ExportError::JobRuns(_))) => Ok(()),
        swept => swept,
    }
}
