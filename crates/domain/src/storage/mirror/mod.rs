//! Copies a domain's local disks while the engine moves its RAM. See `journal/mirror.md`.
//!
//! ```text
//! source's QEMU: a mirror job ─ NBD ─> agent ═ relay ═> agent ─> destination's QEMU: libvirt's export
//! ```
//!
//! The copies are first [seeded](super::seed), if the destination takes that. The jobs then copy only later
//! writes, and otherwise all of each disk. They start before precopy, and are completed in the pause, before the devices are saved. So no
//! commit can follow a copy that is not whole. libvirt knows nothing of them: whoever lets the guest
//! stay must clear them.

pub(crate) mod buffer;
pub(crate) mod exports;
pub(crate) mod jobs;
mod machine;
#[cfg(test)]
mod model;
pub(crate) mod other_writers;
mod seeded;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_api::disks::Outline;
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain};
use decant_sabotage::Sabotage;
use decant_vmm::blocks::Ticket;
use decant_vmm::storage::Stat;
use decant_vmm::{Error, Invitation, MirrorFigures, MirrorLimits, Relay};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::buffer::Buffer;
use self::jobs::{Jobs, MONITOR_TIMEOUT, Manner, Starter, Version, explain};
use self::machine::{Command, MAX_GAP, Machine};
use self::other_writers::OtherWriters;
use self::seeded::{Outcome, Seeder};
use crate::copy::DomainCopy;
use crate::storage::copies::estimate::check_whole_read;
use crate::storage::images::bitmaps::{self, Bitmap};
use crate::storage::kept::recordings;
use crate::storage::seed::error::SeedError;
use crate::storage::seed::source::{self as seed, Holds, Seeding};

const ACTION: &str = "copy its disks";

/// QEMU's own limit.
const MAX_NODE_NAME_BYTES: usize = 31;

/// The first and the longest interval between two looks at the jobs in the pause.
const COMPLETION_POLL: (Duration, Duration) =
    (Duration::from_micros(200), Duration::from_millis(20));

/// The invitation's cookie: the copies that the destination awaits, by their disks' targets.
type Awaited = BTreeMap<String, AwaitedCopy>;

#[derive(Serialize, Deserialize)]
struct AwaitedCopy {
    /// Its proven backing files, if it is an empty overlay. Only if those are the source's is less than
    /// the whole disk copied.
    base: Option<Chain>,
    /// Its node in the destination's QEMU, if its format can hold bitmaps.
    node: Option<String>,
    /// The unit in which its image is allocated. A destination of 0.4.0 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cluster_bytes: Option<u64>,
    /// Set for every copy, or for none. A destination of 0.3.0 takes no seed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seed: Option<AwaitedSeed>,
}

#[derive(Serialize, Deserialize)]
struct AwaitedSeed {
    /// Only the first has it. The flow has the disks in the order of their targets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ticket: Option<Ticket>,
    /// Whether a blank copy in that place reads as zeros.
    is_zeros: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    older: Option<Older>,
}

/// An earlier copy of a disk, which the destination has put in the new one's place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Older {
    /// What the source knows it by, if it may have recorded all that has changed since.
    pub version: Option<MigrationId>,
}

/// The source's end.
pub(crate) struct Mirror {
    /// In the order of their targets. Empty in the guard and in a later agent, which only clear up.
    disks: Vec<Disk>,
    /// As they were offered.
    outlines: BTreeMap<String, Outline>,
    /// Held over each query and its use, so that no report from before the pause is used after it.
    state: Mutex<State>,
    /// The images whose bitmaps go along, each after its copy's node.
    images: Mutex<Vec<(String, File)>>,
    /// `None` on a host that cannot watch for them.
    other_writers: Mutex<Option<OtherWriters>>,
}

enum State {
    Unstarted,
    /// With a connection that shows whether libvirtd is still there, and QEMU's version.
    Seeding(Box<(Seeder, Connection, Version)>),
    Running(Box<Running>),
    /// Nothing of it is left in QEMU, and nothing may be added.
    Cleared,
    /// Nothing may be added.
    Abandoned,
}

struct Running {
    monitor: Connection,
    machine: Machine,
    asked_at: Instant,
}

impl Mirror {
    pub fn new(mut disks: Vec<Disk>, outlines: BTreeMap<String, Outline>) -> Self {
        disks.sort_by_key(|disk| disk.target.clone());
        let (images, other_writers) = Default::default();
        Self { disks, outlines, state: State::Unstarted.into(), images, other_writers }
    }

    pub fn start(
        &self,
        copy: &DomainCopy,
        relay: &Arc<dyn Relay>,
        invitation: &Invitation,
        hashed: &[Stat],
    ) -> Result<(), Error> {
        let failed = |error: &dyn ToString| copy.blame(ACTION, error.to_string());
        let awaited: Awaited =
            serde_json::from_str(&invitation.cookie).map_err(|it| failed(&it))?;
        if awaited.len() != self.disks.len()
            || !self.disks.iter().all(|it| awaited.contains_key(&it.target))
            || awaited.values().flat_map(|it| &it.node).any(|it| it.len() > MAX_NODE_NAME_BYTES)
        {
            return Err(failed(&"the destination awaits other disks"));
        }
        let (mut state, qemu) = (self.state.lock(), copy.process()?);
        if !matches!(*state, State::Unstarted) {
            return Err(ended());
        }
        let mut monitor = copy.connect(ACTION)?;
        monitor.set_timeout(Some(MONITOR_TIMEOUT)).map_err(|it| failed(&it))?;
        let mut images = Vec::new();
        for disk in self.disks.iter().filter(|it| it.format == "qcow2") {
            if let (Some(node), Some(image)) = (&awaited[&disk.target].node, &disk.image)
                && let Some(path) = monitor.path_of(image).map_err(|it| failed(&it))?
            {
                images.push((node.clone(), File::open(path).map_err(|it| failed(&it))?));
            }
        }
        *self.images.lock() = images;
        // Before a seed's own watch is asked, so that no write falls between the two.
        *self.other_writers.lock() = OtherWriters::watch(&mut monitor, qemu, &self.disks, hashed);
        self.check_other_writers(copy)?;
        let mut starter = Starter {
            monitor,
            domain: copy.domain.clone(),
            qemu: qemu.try_clone().map_err(|it| failed(&it))?,
            relay: relay.clone(),
            aliases: self.disks.iter().map(|disk| disk.alias.clone()).collect(),
            has_io_thread: self.disks.iter().any(|disk| disk.io_thread.is_some()),
            cluster_bytes: (awaited.values())
                .try_fold(1, |largest: u64, copy| Some(largest.max(copy.cluster_bytes?))),
        };
        // An earlier move's record may have been lost.
        let mut jobs = starter.jobs();
        let version = jobs.clear(self.disks.len()).and_then(|()| jobs.version());
        let version = version.map_err(|it| failed(&explain(&it)))?;

        let ticket = awaited.values().find_map(|copy| copy.seed.as_ref()?.ticket.clone());
        if let Some(ticket) = ticket
            && let Some(seeding) = self.begin_seeding(copy).map_err(|it| failed(&it))?
        {
            let flow = relay.open_blocks(ticket, seeding.readers()).map_err(|it| failed(&it))?;
            let holds = |disk: &Disk| {
                self.holds((&mut starter.monitor, &copy.domain), disk, &awaited[&disk.target])
            };
            let holds: Result<_, _> = self.disks.iter().map(holds).collect();
            let seeder = Seeder::start(seeding, flow, holds.map_err(|it| failed(&it))?, starter);
            let seeder = seeder.map_err(|it| failed(&it))?;
            *state = State::Seeding((seeder, copy.connect(ACTION)?, version).into());
            return Ok(());
        }
        let buffer = Buffer::for_whole_disk(starter.rate());
        let source = |disk: &Disk| {
            // An overlay that awaits a seed may have been laid out.
            let awaited = &awaited[&disk.target];
            let has_base = awaited.lies_on_base_of(disk) && awaited.seed.is_none();
            let manner = Manner::choose(version, &disk.format, has_base);
            if let Some(image) = disk.image.as_ref().filter(|_| !manner.is_top_only)
                && let Some(path) = starter.monitor.path_of(image)?
            {
                check_whole_read((disk, &path)).map_err(decant_libvirt::Error::Monitor)?;
            }
            Ok((starter.jobs().node_of(&disk.alias)?, manner, buffer))
        };
        let sources: Result<Vec<_>, _> = self.disks.iter().map(source).collect();
        starter
            .start_jobs(&sources.map_err(|it| failed(&explain(&it)))?)
            .map_err(|it| failed(&it))?;
        *state = State::Running(Running::new(starter.monitor, version).into());
        Ok(())
    }

    /// `None` if the mirror must copy everything.
    fn begin_seeding(&self, copy: &DomainCopy) -> Result<Option<Seeding>, SeedError> {
        let qemu = (&copy.domain, copy.process().map_err(|_| SeedError::Ended)?);
        seed::end(&copy.libvirt, qemu)?;
        let seeding = Seeding::new(&copy.libvirt, qemu, &self.disks, true);
        match seeding.and_then(|seeding| seeding.start_server().map(|()| seeding)) {
            Err(error @ (SeedError::NoServer(_) | SeedError::IoThread(..))) => {
                tracing::info!(%error, "its disks are not seeded, so QEMU copies all of them");
                Ok(None)
            }
            started => started.map(Some),
        }
    }

    fn holds(
        &self,
        monitor: (&mut Connection, &Domain),
        disk: &Disk,
        awaited: &AwaitedCopy,
    ) -> Result<Holds, SeedError> {
        Ok(match &awaited.seed {
            Some(AwaitedSeed { older: Some(older), .. }) if can_have_seed(disk) => {
                recordings::holds(monitor, disk, older.version)?
            }
            // An overlay's copy gets its zeros, since any XML of the domain's may come to list the base below it.
            Some(AwaitedSeed { is_zeros: true, .. }) if disk.backing_formats.is_empty() => {
                Holds::Zeros
            }
            _ if awaited.lies_on_base_of(disk) => {
                let outline = self.outlines.get(&disk.target).into_iter().flatten();
                Holds::Base(outline.map(|&[start, end]| start..end).collect())
            }
            _ => Holds::Anything,
        })
    }

    fn check_other_writers(&self, copy: &DomainCopy) -> Result<(), Error> {
        let checked = self.other_writers.lock().iter_mut().try_for_each(OtherWriters::check);
        checked.map_err(|error| copy.blame(ACTION, error))
    }

    pub fn poll(&self, copy: &DomainCopy, limits: MirrorLimits) -> Result<MirrorFigures, Error> {
        self.check_other_writers(copy)?;
        let mut state = self.state.lock();
        if let State::Seeding(seeding) = &mut *state {
            let (seeder, libvirtd, version) = &mut **seeding;
            copy.process()?;
            if libvirtd.is_closed() {
                return Err(copy.blame(ACTION, "libvirtd has exited"));
            }
            match seeder.poll(limits).map_err(|error| copy.blame(ACTION, error))? {
                Outcome::Seeding(figures) => return Ok(figures),
                Outcome::Seeded(starter) => {
                    *state = State::Running(Running::new(starter.monitor, *version).into());
                }
            }
        }
        let State::Running(running) = &mut *state else { return Err(ended()) };
        running.advance(copy, self.disks.len(), limits)
    }

    /// Call it once the guest is paused. It returns when every copy is whole and flushed.
    pub fn finish(&self, copy: &DomainCopy) -> Result<(), Error> {
        let count = copy.record().mirrored_disks;
        if count == 0 {
            return Ok(());
        }
        let (mut state, began) = (self.state.lock(), Instant::now());
        let State::Running(running) = &mut *state else { return Err(ended()) };
        running.machine.on_paused();
        loop {
            running.advance(copy, count, MirrorLimits::default())?;
            if running.machine.is_whole() {
                break;
            }
            std::thread::sleep((began.elapsed() / 8).clamp(COMPLETION_POLL.0, COMPLETION_POLL.1));
        }
        let checked = self.other_writers.lock().iter().try_for_each(OtherWriters::check_last);
        checked.map_err(|error| copy.blame(ACTION, error))?;
        let cleared = Jobs(&mut running.monitor, &copy.domain).clear(count);
        cleared.map(|()| *state = State::Cleared).map_err(|it| copy.blame(ACTION, it))
    }

    /// Call it once the move has ended. An old disk that is open keeps its space if it is removed.
    pub fn close_images(&self) {
        self.images.lock().clear();
        self.other_writers.lock().take();
    }

    /// The copied disks' bitmaps, each after its copy's node. Call it once QEMU has given up its disks.
    pub fn bitmaps(&self) -> io::Result<Vec<(String, Bitmap)>> {
        let (mut all, mut budget) = (Vec::new(), bitmaps::MAX_BYTES);
        for (node, image) in self.images.lock().iter() {
            let read = bitmaps::read(image, &mut budget).map_err(|why| {
                io::Error::other(format!("cannot take a disk's bitmaps along: {why}"))
            })?;
            all.extend(read.into_iter().map(|it| (node.clone(), it)));
        }
        Ok(all)
    }

    /// Removes the jobs, their nodes and what a seeding has added, whoever has made them. It may be repeated.
    /// End the relay first, since a job waits for its requests.
    pub fn clear(&self, copy: &DomainCopy) -> Result<(), Error> {
        let (count, mut state) = (copy.record().mirrored_disks, self.state.lock());
        if count == 0 || matches!(*state, State::Cleared) {
            return Ok(());
        }
        *state = State::Abandoned;
        let qemu = (&copy.domain, copy.process()?);
        // A seeding would start the jobs, and its server must outlast them.
        seed::stop(&copy.domain);
        let cleared = copy.libvirt.connect().map_err(SeedError::from).and_then(|mut monitor| {
            Jobs(&mut monitor, &copy.domain).clear(count)?;
            seed::end(&copy.libvirt, qemu)
        });
        cleared.map(|()| *state = State::Cleared).map_err(|it| copy.blame("end its copies", it))
    }
}

impl AwaitedCopy {
    fn lies_on_base_of(&self, disk: &Disk) -> bool {
        self.base.is_some() && self.base == chain_of(disk)
    }
}

impl Running {
    fn new(monitor: Connection, version: Version) -> Self {
        let mut machine = Machine::default();
        if !jobs::may_block_writes(version) {
            machine.on_unblockable();
        }
        Self { monitor, machine, asked_at: Instant::now() }
    }

    /// Gives the machine QEMU's report, and carries out its command.
    fn advance(
        &mut self,
        copy: &DomainCopy,
        count: usize,
        limits: MirrorLimits,
    ) -> Result<MirrorFigures, Error> {
        let failed = |error: &dyn ToString| copy.blame(ACTION, error.to_string());
        copy.process()?;
        let mut jobs = Jobs(&mut self.monitor, &copy.domain);
        let report = jobs.query(count).map_err(|it| failed(&explain(&it)))?;
        let gap = std::mem::replace(&mut self.asked_at, Instant::now()).elapsed().min(MAX_GAP);
        let was_whole = self.machine.is_whole();
        if let Some(command) =
            self.machine.on_jobs(&report, gap, limits).map_err(|it| failed(&it))?
        {
            match (command, (0..count).try_for_each(|index| jobs.ask(index, command))) {
                (Command::BlockWrites, Ok(())) => {
                    tracing::info!("the guest outpaces its disks' copies, and now waits for them");
                }
                (Command::BlockWrites, Err(decant_libvirt::Error::Monitor(why))) => {
                    tracing::info!(why, "the guest outpaces its disks' copies, so it is throttled");
                    self.machine.on_unblockable();
                }
                (_, outcome) => outcome.map_err(|it| failed(&explain(&it)))?,
            }
        }
        let remaining = report.iter().flatten().map(|it| it.backlog).sum();
        if Sabotage::MirrorEndsEarly.is_on() && !was_whole {
            // A pause that followed at once might come before the guest's next write.
            if self.machine.is_whole() {
                std::thread::sleep(Duration::from_secs(10));
            }
            return Ok(MirrorFigures { remaining, ..Default::default() });
        }
        let (is_in_step, blocks_writes) = (self.machine.is_in_step(), self.machine.blocks_writes());
        let throttle_percent = self.machine.throttle_percent();
        Ok(MirrorFigures { remaining, is_in_step, blocks_writes, throttle_percent })
    }
}

/// The path and the format of each of a running disk's backing files, from the top down. `None` unless
/// it has some, and all are plain files.
pub(crate) fn chain_of(disk: &Disk) -> Option<Chain> {
    let file = |(source, format): (&Source, &String)| match source {
        Source::File(path) => Some((path.clone(), format.clone())),
        _ => None,
    };
    let is_plain = !disk.below.is_empty() && disk.below.len() == disk.backing_formats.len();
    is_plain.then(|| disk.below.iter().zip(&disk.backing_formats).map(file).collect())?
}

/// Whether a seed can lie on what the disk does. A seed lies on nothing, or on plain files.
pub(crate) fn can_have_seed(disk: &Disk) -> bool {
    disk.backing_formats.is_empty() || chain_of(disk).is_some()
}

/// See [`chain_of`].
pub(crate) type Chain = Vec<(PathBuf, String)>;

fn ended() -> Error {
    Error::failed(ACTION, "its move has ended")
}
