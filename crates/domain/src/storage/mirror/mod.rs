//! Copies a domain's local disks while the engine moves its RAM. See `journal/mirror.md`.
//!
//! ```text
//! source's QEMU: a mirror job ─ NBD ─> agent ═ relay ═> agent ─> destination's QEMU: libvirt's export
//! ```
//!
//! The jobs start before precopy, and are completed in the pause, before the devices are saved. So no
//! commit can follow a copy that is not whole. libvirt knows nothing of them: whoever lets the guest
//! stay must clear them.

pub(crate) mod exports;
pub(crate) mod jobs;
mod machine;
#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain};
use decant_sabotage::Sabotage;
use decant_vmm::{Error, Invitation, MirrorFigures, MirrorLimits, Relay, Service};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::jobs::{Jobs, Manner};
use self::machine::{Command, Machine};
use crate::carrier::confinement::Confinement;
use crate::carrier::sockets::Sockets;
use crate::copy::DomainCopy;
use crate::storage::images::bitmaps::{self, Bitmap};

const ACTION: &str = "copy its disks";

/// QEMU's own limit.
const MAX_NODE_NAME_BYTES: usize = 31;

/// A longer gap between two reports means that this host was frozen, which is not the copy's fault.
const MAX_GAP: Duration = Duration::from_secs(1);

/// QEMU stands still, and its guest with it, while it connects to an export or drains a job's requests.
/// No job's report then comes, so only this ends a move whose destination's QEMU does not answer.
const MONITOR_TIMEOUT: Duration = Duration::from_secs(10);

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
}

/// The source's end.
pub(crate) struct Mirror {
    /// Empty in the guard and in a later agent, which only clear up.
    disks: Vec<Disk>,
    /// Held over each query and its use, so that no report from before the pause is used after it.
    state: Mutex<State>,
    /// The images whose bitmaps go along, each after its copy's node.
    images: OnceLock<Vec<(String, File)>>,
}

enum State {
    Unstarted,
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
    pub fn new(disks: Vec<Disk>) -> Self {
        Self { disks, state: State::Unstarted.into(), images: OnceLock::new() }
    }

    /// `rate` is what the link gives the move, in bytes a second, if that is known.
    pub fn start(
        &self,
        copy: &DomainCopy,
        (relay, rate): (&dyn Relay, Option<u64>),
        invitation: &Invitation,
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
        _ = self.images.set(images);
        let confinement = Confinement::of_host(&mut monitor).map_err(|it| failed(&it))?;
        // The socket goes when this returns, so QEMU cannot reconnect after a cut.
        let sockets = Sockets::listen(&[Service::Nbd], (qemu, confinement), relay)
            .map_err(|it| failed(&it))?;
        let socket = sockets.path(Service::Nbd);
        let mut start = || {
            let (mut jobs, mut sources) = (Jobs(&mut monitor, &copy.domain), Vec::new());
            // An earlier move's record may have been lost.
            jobs.clear(self.disks.len())?;
            let version = jobs.version()?;
            // The nodes come first, since adding one may wait for the requests of a job.
            for (index, disk @ Disk { target, alias, format, .. }) in self.disks.iter().enumerate()
            {
                let has_base =
                    awaited[target].base.is_some() && awaited[target].base == chain_of(disk);
                let manner = Manner::choose(version, format, has_base);
                sources.push((jobs.node_of(alias)?, manner));
                jobs.add_node((index, alias), manner, socket)?;
            }
            for (index, (node, manner)) in sources.iter().enumerate() {
                jobs.start((index, node), *manner, rate.map(|it| it / sources.len() as u64))?;
            }
            Ok::<_, decant_libvirt::Error>(version)
        };
        let version = start().map_err(|it| failed(&explain(&it)))?;
        let mut machine = Machine::default();
        if !jobs::may_block_writes(version) {
            machine.on_unblockable();
        }
        let running = Running { monitor, machine, asked_at: Instant::now() };
        *state = State::Running(running.into());
        Ok(())
    }

    pub fn poll(&self, copy: &DomainCopy, limits: MirrorLimits) -> Result<MirrorFigures, Error> {
        let State::Running(running) = &mut *self.state.lock() else { return Err(ended()) };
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
        let cleared = Jobs(&mut running.monitor, &copy.domain).clear(count);
        cleared.map(|()| *state = State::Cleared).map_err(|it| copy.blame(ACTION, it))
    }

    /// The copied disks' bitmaps, each after its copy's node. Call it once QEMU has given up its disks.
    pub fn bitmaps(&self) -> io::Result<Vec<(String, Bitmap)>> {
        let (mut all, mut budget) = (Vec::new(), bitmaps::MAX_BYTES);
        for (node, image) in self.images.get().into_iter().flatten() {
            let read = bitmaps::read(image, &mut budget).map_err(|why| {
                io::Error::other(format!("cannot take a disk's bitmaps along: {why}"))
            })?;
            all.extend(read.into_iter().map(|it| (node.clone(), it)));
        }
        Ok(all)
    }

    /// Removes the jobs and their nodes, whoever has made them. It may be repeated.
    /// End the relay first, since a job waits for its requests.
    pub fn clear(&self, copy: &DomainCopy) -> Result<(), Error> {
        let (count, mut state) = (copy.record().mirrored_disks, self.state.lock());
        if count == 0 || matches!(*state, State::Cleared) {
            return Ok(());
        }
        *state = State::Abandoned;
        copy.process()?;
        let cleared =
            copy.libvirt.connect().and_then(|mut it| Jobs(&mut it, &copy.domain).clear(count));
        cleared.map(|()| *state = State::Cleared).map_err(|it| copy.blame("end its copies", it))
    }
}

impl Running {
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
                    tracing::warn!(why, "the guest outpaces its disks' copies, and is not slowed");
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
            return Ok(MirrorFigures { remaining, is_in_step: false });
        }
        Ok(MirrorFigures { remaining, is_in_step: self.machine.is_in_step() })
    }
}

/// Whether the domain's QEMU can be trusted to copy an overlay without its backing files.
pub(crate) fn can_copy_top_only(
    monitor: &mut Connection,
    domain: &Domain,
) -> Result<bool, decant_libvirt::Error> {
    Ok(Manner::choose(Jobs(monitor, domain).version()?, "qcow2", true).is_top_only)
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

/// See [`chain_of`].
pub(crate) type Chain = Vec<(PathBuf, String)>;

fn explain(error: &decant_libvirt::Error) -> String {
    match error {
        decant_libvirt::Error::Disconnected(cause) if cause.kind() == io::ErrorKind::TimedOut => {
            format!(
                "its QEMU did not answer for {MONITOR_TIMEOUT:?}, as when it waits for a copy; check \
                 the destination's QEMU, the link and both hosts' storage"
            )
        }
        _ => error.to_string(),
    }
}

fn ended() -> Error {
    Error::failed(ACTION, "its move has ended")
}
