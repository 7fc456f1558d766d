//! The mirror's jobs and NBD nodes in the source's QEMU. Each disk's have its index in their names.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::{Process, Relay, Service};
use serde_json::{Value, json};

use super::buffer::Buffer;
use super::machine::{Command, Job, JobState, next_in_clearing};
use crate::carrier::confinement::Confinement;
use crate::carrier::sockets::Sockets;
use crate::storage::nbd_server::{MIRROR_PREFIX, version};

/// QEMU stands still, and its guest with it, while it connects to an export or drains a job's requests.
/// No job's report then comes, so only this ends a move whose destination's QEMU does not answer.
pub const MONITOR_TIMEOUT: Duration = Duration::from_secs(10);

/// A job ends at once when its connection is cut, unless it waits for the source's own storage.
const CLEARING_TIMEOUT: Duration = Duration::from_secs(10);

/// QEMU's version: major, minor and micro.
pub type Version = (u64, u64, u64);

/// How a job copies its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Manner {
    pub is_top_only: bool,
    may_punch_holes: bool,
    /// Whether it copies only later writes.
    is_seeded: bool,
}

impl Manner {
    /// `has_base` is the destination's word that its copy lies on the same backing files.
    ///
    /// Some QEMUs miss a write that allocates a cluster while a job is listing the allocated ones. They
    /// are made to visit the whole disk instead. See `journal/mirror.md`.
    pub fn choose(version: Version, format: &str, has_base: bool) -> Self {
        let misses_writes = format != "raw"
            && matches!(version, (8, 2, _) | (9, ..) | (10, 0, ..9) | (10, 1, ..5) | (10, 2, ..2));
        Self {
            is_top_only: has_base && !misses_writes,
            // QEMU skips that listing if it may not punch holes, and from 10.1 on if it may.
            may_punch_holes: !misses_writes || version >= (10, 1, 0),
            is_seeded: false,
        }
    }

    /// For a copy that has been seeded.
    pub const SEEDED: Self = Self { is_top_only: false, may_punch_holes: true, is_seeded: true };

    fn sync(self) -> &'static str {
        match self {
            Self { is_seeded: true, .. } => "none",
            Self { is_top_only: true, .. } => "top",
            Self { .. } => "full",
        }
    }
}

/// Whether the guest's writes may be made to wait for their copies. In that mode the QEMUs listed here
/// abort at a zero write inside one chunk. See `journal/bug-dk1-zero-write-aborts-qemu.md`.
pub fn may_block_writes(version: Version) -> bool {
    !matches!(version, (10, 1, ..5) | (10, 2, ..2))
}

/// What a move needs to start its jobs, and then to watch them.
pub struct Starter {
    pub monitor: Connection,
    pub domain: Domain,
    pub qemu: Process,
    pub relay: Arc<dyn Relay>,
    /// Of each disk.
    pub aliases: Vec<String>,
    /// Whether an I/O thread serves any of them.
    pub has_io_thread: bool,
    /// The largest of the copies' clusters, if all are known.
    pub cluster_bytes: Option<u64>,
}

impl Starter {
    pub fn jobs(&mut self) -> Jobs<'_> {
        Jobs(&mut self.monitor, &self.domain)
    }

    pub fn count(&self) -> usize {
        self.aliases.len()
    }

    /// What the link gives each job just now, in bytes a second, if that is known.
    pub fn rate(&self) -> Option<u64> {
        Some(self.relay.rate()? / self.count() as u64)
    }

    /// Starts a job on each disk's node.
    pub fn start_jobs(&mut self, sources: &[(String, Manner, Buffer)]) -> Result<(), String> {
        let confinement = Confinement::of_host(&mut self.monitor).map_err(|it| it.to_string())?;
        self.relay.answer_writes_early(self.cluster_bytes);
        // The socket goes when this returns, so QEMU cannot reconnect after a cut.
        let sockets = Sockets::listen(&[Service::Nbd], (&self.qemu, confinement), &*self.relay)
            .map_err(|error| error.to_string())?;
        let mut jobs = Jobs(&mut self.monitor, &self.domain);
        let mut start = || {
            let on_error = on_error(jobs.version()?, self.has_io_thread);
            // The nodes come first, since adding one may wait for the requests of a job.
            for (index, (alias, (_, manner, _))) in self.aliases.iter().zip(sources).enumerate() {
                jobs.add_node((index, alias), *manner, sockets.path(Service::Nbd))?;
            }
            let mut all = sources.iter().enumerate();
            all.try_for_each(|(index, (node, manner, buffer))| {
                jobs.start((index, node), *manner, *buffer, on_error)
            })
        };
        start().map_err(|error| explain(&error))
    }
}

/// A domain's monitor.
pub struct Jobs<'a>(pub &'a mut Connection, pub &'a Domain);

impl Jobs<'_> {
    pub fn version(&mut self) -> Result<Version, Error> {
        version(self.0, self.1)
    }

    /// The node through which the guest reaches the disk with that alias.
    pub fn node_of(&mut self, alias: &str) -> Result<String, Error> {
        let drives = self.qmp("query-block", json!({}))?;
        let drive = drives.as_array().into_iter().flatten().find(|it| is_drive_of(it, alias));
        let node = drive.and_then(|it| it["inserted"]["node-name"].as_str());
        node.map(String::from).ok_or_else(|| Error::Monitor(format!("it has no disk `{alias}`")))
    }

    /// Connects QEMU, through the relay's socket at `path`, to the export of the disk with that alias.
    ///
    /// A descriptor would not do: after a cut, QEMU closes that number twice.
    pub fn add_node(
        &mut self,
        (index, alias): (usize, &str),
        manner: Manner,
        path: &Path,
    ) -> Result<(), Error> {
        let node = json!({
            "driver": "nbd",
            "node-name": name(index),
            "server": { "type": "unix", "path": path },
            "export": format!("drive-{alias}"),
            "discard": if manner.may_punch_holes { "unmap" } else { "ignore" },
            "detect-zeroes": if manner.may_punch_holes { "unmap" } else { "on" },
        });
        self.qmp("blockdev-add", node).map(drop)
    }

    pub fn start(
        &mut self,
        (index, node): (usize, &str),
        manner: Manner,
        buffer: Buffer,
        on_error: &str,
    ) -> Result<(), Error> {
        let job = json!({
            "job-id": name(index),
            "device": node,
            "target": name(index),
            "sync": manner.sync(),
            "granularity": buffer.chunk_bytes,
            "buf-size": buffer.bytes,
            // Its error must be seen, and libvirt passes on no event of a job that is not its own.
            "auto-dismiss": false,
            "on-source-error": on_error,
            "on-target-error": on_error,
        });
        self.qmp("blockdev-mirror", job).map(drop)
    }

    /// The jobs of the first `count` disks.
    pub fn query(&mut self, count: usize) -> Result<Vec<Option<Job>>, Error> {
        let all = self.qmp("query-block-jobs", json!({}))?;
        let find = |index| all.as_array()?.iter().find(|it| it["device"] == name(index)).map(read);
        Ok((0..count).map(find).collect())
    }

    pub fn ask(&mut self, index: usize, command: Command) -> Result<(), Error> {
        let name = name(index);
        let (command, arguments) = match command {
            Command::BlockWrites => (
                "block-job-change",
                json!({ "id": name, "type": "mirror", "copy-mode": "write-blocking" }),
            ),
            // `job-complete` would switch the guest over to the NBD node.
            Command::Complete => ("block-job-cancel", json!({ "device": name })),
            Command::Abort => ("job-cancel", json!({ "id": name })),
            Command::Dismiss => ("job-dismiss", json!({ "id": name })),
            Command::DeleteNode => ("blockdev-del", json!({ "node-name": name })),
        };
        self.qmp(command, arguments).map(drop)
    }

    /// A job that is held only records the guest's writes.
    pub fn set_held(&mut self, index: usize, is_held: bool) -> Result<(), Error> {
        let command = if is_held { "job-pause" } else { "job-resume" };
        self.qmp(command, json!({ "id": name(index) })).map(drop)
    }

    /// Removes whatever there is of the first `count` disks' jobs and nodes.
    pub fn clear(&mut self, count: usize) -> Result<(), Error> {
        let (mut index, deadline) = (0, Instant::now() + CLEARING_TIMEOUT);
        // A pause waits for this, and each query lists every job. So one serves until a job has to be waited for.
        let mut jobs = self.query(count)?;
        while index < count {
            let command = next_in_clearing(jobs[index].as_ref());
            match (command, self.ask(index, command)) {
                (Command::Dismiss, Ok(())) => jobs[index] = None,
                (Command::DeleteNode, Ok(())) => index += 1,
                // Listing the nodes would wait for every disk of the guest's.
                (Command::DeleteNode, Err(Error::Monitor(why))) if why.contains("find node") => {
                    index += 1;
                }
                // A job can end, or be dismissed by another, between the query and the command.
                (_, Ok(()) | Err(Error::Monitor(_))) if Instant::now() < deadline => {
                    if command == Command::Abort {
                        std::thread::sleep(Duration::from_millis(5));
                    }
                    jobs = self.query(count)?;
                }
                (_, outcome) => return outcome.and(Err(Error::Monitor("a copy goes on".into()))),
            }
        }
        Ok(())
    }

    fn qmp(&mut self, command: &str, arguments: Value) -> Result<Value, Error> {
        self.0.qmp(self.1, command, arguments)
    }
}

/// What a job does at an error. A pause waits for the job's requests, so one that fails ends just then. An older
/// QEMU then keeps the job's filter for good, and any QEMU aborts if it is taking the disk from an I/O thread. So
/// there no job ends unasked. See `journal/bug-lk1-mirror-ends-in-a-pause.md` and
/// `journal/bug-failing-mirror-aborts-a-pause.md`.
fn on_error(version: Version, has_io_thread: bool) -> &'static str {
    if version < (9, 0, 0) || has_io_thread { "stop" } else { "report" }
}

/// Whether an entry of QEMU's `query-block` is that of the disk with this alias.
pub(crate) fn is_drive_of(drive: &Value, alias: &str) -> bool {
    drive["qdev"].as_str().is_some_and(|path| path.split('/').any(|it| it == alias))
}

pub fn explain(error: &Error) -> String {
    match error {
        Error::Disconnected(cause) if cause.kind() == io::ErrorKind::TimedOut => format!(
            "its QEMU did not answer for {MONITOR_TIMEOUT:?}, as when it waits for a copy; check the \
             destination's QEMU, the link and both hosts' storage"
        ),
        _ => error.to_string(),
    }
}

fn name(index: usize) -> String {
    format!("{MIRROR_PREFIX}{index}")
}

fn read(job: &Value) -> Job {
    let [copied, length] = ["offset", "len"].map(|it| job[it].as_u64().unwrap_or(0));
    let state = if job["status"] == "concluded" {
        JobState::Concluded(job["error"].as_str().map(String::from))
    } else if job["io-status"] == "nospace" {
        JobState::Halted("No space left on device".into())
    } else if job["io-status"] == "failed" {
        JobState::Halted("Input/output error".into())
    } else if job["ready"] != true {
        JobState::Copying
    } else if job["actively-synced"] == true {
        JobState::Synchronous
    } else {
        JobState::Ready
    };
    let is_held = job["status"] == "paused" || job["status"] == "standby";
    Job { state, copied, backlog: length.saturating_sub(copied), is_held }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_qemu_that_can_miss_an_early_write_visits_the_whole_disk() {
        let choose = |version, format| {
            let Manner { is_top_only, may_punch_holes, .. } = Manner::choose(version, format, true);
            (is_top_only, may_punch_holes)
        };
        for sound in [(7, 2, 22), (10, 0, 9), (10, 1, 5), (10, 2, 2), (11, 1, 2)] {
            assert_eq!(choose(sound, "qcow2"), (true, true), "{sound:?}");
        }
        for older in [(8, 2, 2), (9, 1, 0), (10, 0, 8)] {
            assert_eq!((choose(older, "qcow2"), choose(older, "raw").1), ((false, false), true));
        }
        assert_eq!(choose((10, 1, 4), "qcow2"), (false, true));
    }

    #[test]
    fn dk1_no_blocked_writes_where_qemu_would_abort() {
        for aborts in [(10, 1, 0), (10, 1, 4), (10, 2, 0), (10, 2, 1)] {
            assert!(!may_block_writes(aborts), "{aborts:?}");
        }
        for sound in [(8, 2, 2), (10, 0, 13), (10, 1, 5), (10, 2, 2), (11, 0, 0)] {
            assert!(may_block_writes(sound), "{sound:?}");
        }
    }
}
