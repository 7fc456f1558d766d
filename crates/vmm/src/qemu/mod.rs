//! The adapter for a stock QEMU.
//!
//! RAM is the agent's file, and an `LD_PRELOAD` library holds the userfaultfd. QEMU's own
//! migration, told to skip shared memory (`x-ignore-shared`), saves and loads all the rest, through
//! a file. It also hands over the disks: pausing gives up their locks, and only resuming takes
//! them, on either host.

mod command;
mod description;
mod disk_io;
mod files;
mod hazards;
mod qmp;
mod status;
mod virtqueues;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use serde_json::json;

use self::command::Command;
pub use self::description::Installation;
pub(crate) use self::description::images;
use self::disk_io::await_requests;
pub use self::disk_io::{await_reads, await_sleeping_requests};
use self::files::Files;
pub use self::qmp::Monitor;
pub use self::qmp::vcpu_threads;
use self::status::Status;
pub use self::virtqueues::await_completions;
use crate::attach::message::MAX_STATE_BYTES;
use crate::console::{self, Output};
use crate::disks::handover;
use crate::process::Memory;
use crate::storage::Storage;
use crate::{Attachment, Error, Kind, Plan, Process, Throttle, Vmm, Whereabouts, output};

// Files in the VMM's directory.
const MONITOR: &str = "qmp";
/// Device state on its way out. It exists only in QEMU's sandbox. The agent only reads it, since
/// QEMU could hold the lock that a write needs.
const STATE: &str = "state";
/// An empty file that tells a later agent that the guest may have run here.
const RESUMED: &str = "resumed";
/// Tells a later agent why the guest has stopped, until that agent has asked QEMU.
const STOPPED: &str = "stopped";

const FROZEN: &str = "QEMU's process has been stopped by a signal; send it SIGCONT";

/// The timeout of a QMP call. It is long because pausing waits for the disks.
const CALL_TIME: Duration = Duration::from_secs(30);

/// A QEMU that takes longer than this to say how it is counts as unresponsive.
const POLL_TIME: Duration = Duration::from_secs(10);

/// The versions on which [`Vmm::await_device_writes`] has been seen to work, by `make try-qemu`.
const TESTED_VERSIONS: [(u64, u64); 2] = [(10, 0), (11, 1)];

/// Whether decant may move a VM with disks under this major and minor version of QEMU.
pub fn is_tested_qemu(version: (u64, u64)) -> bool {
    TESTED_VERSIONS.contains(&version)
}

pub(crate) struct Qemu {
    process: Process,
    memory: Memory,
    directory: PathBuf,
    /// How to wait for disk reads, found out when first needed.
    disks: OnceLock<Disks>,
    /// Whether QEMU's own migration may have been started since the guest last resumed.
    may_be_saving: AtomicBool,
    /// Whether the guest has been throttled since it was last paused.
    was_throttled: AtomicBool,
    /// The QMP connection. It is made when needed, since a QEMU that waits for a page does not
    /// answer.
    monitor: Mutex<Option<Monitor>>,
    /// Written only under the monitor's lock, so that an old poll cannot overwrite a resume.
    stop_reason: Mutex<Option<String>>,
    /// Why QEMU did not answer the last poll.
    unresponsive: Mutex<Option<&'static str>>,
}

/// How to wait for the disk reads in flight.
pub enum Disks {
    /// No read can be in flight.
    None,
    /// Watch QEMU's threads in `/proc`, all but these vCPU threads.
    Threads {
        /// The IDs of the vCPU threads.
        vcpus: Vec<i32>,
    },
    /// Have QEMU drain all its I/O.
    Drain,
}

impl Disks {
    /// See [`Vmm::check_before_pause`]. QEMU's pause waits for every request with its big lock held.
    pub fn check_before_pause(&self, pid: i32, timeout: Duration) -> io::Result<()> {
        match self {
            Self::None => return Ok(()),
            Self::Threads { vcpus } => await_requests(pid, vcpus, timeout)?,
            Self::Drain => {}
        }
        handover::check_locks(pid)
    }
}

impl Qemu {
    pub fn launch(host: &Installation, plan: Plan<'_>) -> Result<Self, Error> {
        let refused = |reason: String| Error::failed("start", reason);
        let failed = |error: io::Error| Error::failed("start", error);
        let vm = host.accept(plan.settings).map_err(refused)?;
        let (storage, images) = Storage::spawn_sender().map_err(failed)?;
        let files = Files::open(&storage, &vm, &host.directories).map_err(refused)?;
        output::create_bounded(plan.directory).map_err(failed)?;
        let command = Command::new(host, &vm, (&files, images), plan).map_err(failed)?;
        // QEMU takes its images until the helper hangs up.
        drop(files);
        drop(storage);
        let restore_paths = command.path_restorer();
        let process = command.spawn(plan, vm.vcpus).map_err(failed)?;
        let socket = plan.directory.join(MONITOR);
        let monitor = match process.await_start(|| Monitor::connect(&socket, CALL_TIME)) {
            Err(Error::Failed { action, reason }) => {
                return Err(Error::Failed { action, reason: restore_paths(reason) });
            }
            started => started?,
        };
        let memory = process.inspect(plan.ram).map_err(|it| process.blame("be inspected", it))?;
        let version @ (major, minor) = monitor.version;
        let qemu = Self {
            may_be_saving: AtomicBool::new(false),
            monitor: Mutex::new(Some(monitor)),
            ..Self::new(process, memory, plan.directory)
        };
        qemu.talk("start", configure)?;
        if !matches!(qemu.disks()?, Disks::None) && !is_tested_qemu(version) && !host.is_on_trial {
            let tested = TESTED_VERSIONS.map(|(major, minor)| format!("{major}.{minor}"));
            return Err(refused(format!(
                "QEMU {major}.{minor} is not known to finish its disk reads as a move needs; use {}",
                tested.join(" or ")
            )));
        }
        Ok(qemu)
    }

    pub fn reattach(process: Process, directory: &Path, ram: &Path) -> Result<Self, Error> {
        let memory = process.inspect_or_disable(ram)?.flawed_without(&directory.join(MONITOR));
        Ok(Self::new(process, memory, directory))
    }

    fn new(process: Process, memory: Memory, directory: &Path) -> Self {
        Self {
            memory,
            process,
            directory: directory.into(),
            disks: OnceLock::new(),
            may_be_saving: AtomicBool::new(true),
            was_throttled: AtomicBool::new(false),
            monitor: Mutex::new(None),
            stop_reason: Mutex::new(fs::read_to_string(directory.join(STOPPED)).ok()),
            unresponsive: Mutex::new(None),
        }
    }

    fn talk<T>(
        &self,
        action: &'static str,
        dialogue: impl FnOnce(&mut Monitor) -> io::Result<T>,
    ) -> Result<T, Error> {
        let outcome = self.talk_on(&mut self.monitor.lock(), CALL_TIME, dialogue);
        outcome.map_err(|error| {
            let cause = self.explain_timeout(&error);
            self.process.blame(action, cause.map_or(error, io::Error::other))
        })
    }

    fn talk_on<T>(
        &self,
        kept: &mut Option<Monitor>,
        time: Duration,
        dialogue: impl FnOnce(&mut Monitor) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut monitor = match kept.take() {
            Some(monitor) => monitor,
            None => Monitor::connect(&self.directory.join(MONITOR), time)?,
        };
        monitor.allow(time);
        let outcome = dialogue(&mut monitor)?;
        *kept = Some(monitor);
        Ok(outcome)
    }

    /// The likely cause of a QMP timeout. `None` if `error` is not a timeout.
    fn explain_timeout(&self, error: &io::Error) -> Option<&'static str> {
        (error.kind() == io::ErrorKind::TimedOut).then(|| {
            if self.process.is_stopped() {
                FROZEN
            } else if disk_io::is_waiting_for_storage(self.process.pid()) {
                "QEMU waits for disk I/O that does not finish; check the storage of its disks"
            } else {
                "QEMU does not answer its monitor"
            }
        })
    }

    fn disks(&self) -> Result<&Disks, Error> {
        if let Some(disks) = self.disks.get() {
            return Ok(disks);
        }
        let disks = self.talk("wait for its disks", |monitor| {
            if monitor.call("query-block", json!({}))? == json!([]) {
                Ok(Disks::None)
            } else if disk_io::uses_threads_only(self.process.pid())? {
                Ok(Disks::Threads { vcpus: monitor.vcpu_threads()? })
            } else {
                Ok(Disks::Drain)
            }
        })?;
        Ok(self.disks.get_or_init(|| disks))
    }

    fn refresh_status(&self, monitor: &mut Monitor) -> io::Result<Status> {
        let status = Status::query(monitor)?;
        self.set_stop_reason(status.reason(monitor)?);
        Ok(status)
    }

    fn set_stop_reason(&self, reason: Option<String>) {
        let mut known = self.stop_reason.lock();
        if *known != reason {
            let path = self.directory.join(STOPPED);
            // A failure only leaves the next agent wrong until its first poll.
            let _ =
                reason.as_ref().map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it));
            *known = reason;
        }
    }
}

impl Vmm for Qemu {
    fn attachment(&self) -> Attachment<'_> {
        self.process.attachment(&self.memory)
    }

    /// QEMU's own migration stops the guest, and only after its set-up, which is half of its time.
    /// A guest that had to be throttled is stopped first, or it would write flat out meanwhile.
    fn pause(&self) -> Result<(), Error> {
        // Do not send the request to a QEMU that is not answering: it would wait, and stop the
        // guest at some later time.
        if let Some(reason) = *self.unresponsive.lock() {
            return Err(Error::failed("pause", reason));
        }
        self.talk("pause", |monitor| {
            // Saving would overwrite the run state, and an abort would then revive the guest.
            if let Status::Halted(cause) = self.refresh_status(monitor)? {
                return Err(io::Error::other(format!("the guest has stopped for good ({cause})")));
            }
            self.may_be_saving.store(true, Ordering::Relaxed);
            if self.was_throttled.swap(false, Ordering::Relaxed) {
                monitor.call("stop", json!({}))?;
            }
            monitor.migrate("migrate", json!({ "channels": channels(&self.directory.join(STATE)) }))
        })
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        let read = || {
            let (file, mut devices) =
                (self.process.open_file(&self.directory.join(STATE))?, Vec::new());
            // Read only enough for the engine to see that the state is too big.
            file.take(MAX_STATE_BYTES as u64).read_to_end(&mut devices)?;
            io::Result::Ok(pack(&console::read(&self.directory, 0)?, &devices))
        };
        read().map_err(|error| self.process.blame("save its state", error))
    }

    fn load(&self, state: &[u8]) -> Result<(), Error> {
        let has_disks = self.has_untracked_writes();
        let load = |monitor: &mut Monitor| {
            let (output, devices) = unpack(state).ok_or(io::Error::other("it is not QEMU's"))?;
            console::restore(&self.directory, &output)?;
            let set = monitor.add_fd(read_only_copy(devices)?.as_fd())?;
            let channels = channels(format!("/dev/fdset/{set}").as_ref());
            let arguments = json!({ "channels": channels, "exit-on-error": false });
            // On a failure, add QEMU's log: only that says which device's state was refused.
            monitor.migrate("migrate-incoming", arguments).map_err(|error| {
                let words = Process::last_words(&self.directory).unwrap_or_default();
                io::Error::other(format!("{error}; {words}"))
            })?;
            monitor.call("remove-fd", json!({ "fdset-id": set })).map(drop)
        };
        self.talk("load the state", |monitor| match has_disks {
            true => handover::load_with_fresh_sizes(self.process.pid(), || load(monitor)),
            false => load(monitor),
        })
    }

    fn resume(&self) -> Result<(), Error> {
        self.talk("resume", |monitor| {
            if self.may_be_saving.load(Ordering::Relaxed) {
                monitor.abandon_migration()?;
                self.may_be_saving.store(false, Ordering::Relaxed);
            }
            File::create(self.directory.join(RESUMED))?;
            if let Status::Halted(_) = self.refresh_status(monitor)? {
                return Ok(());
            }
            monitor.call("cont", json!({}))?;
            self.set_stop_reason(None);
            // Announce the guest's MAC addresses to the switches (RARP). Times are in milliseconds.
            let schedule = json!({ "initial": 50, "step": 100, "max": 550, "rounds": 5 });
            monitor.call("announce-self", schedule).map(drop)
        })
    }

    fn settle_resume(&self) -> Result<bool, Error> {
        let status = self.talk("answer", |monitor| monitor.call("query-status", json!({})))?;
        Ok(!matches!(status["status"].as_str(), Some("postmigrate" | "finish-migrate" | "paused")))
    }

    fn whereabouts(&self) -> Option<Whereabouts> {
        Some(Whereabouts::Launched(Kind::Qemu, self.directory.clone()))
    }

    fn await_turn(&self) -> Result<(), Error> {
        self.talk("resume", |_| Ok(()))
    }

    /// QEMU cannot say, so this errs towards yes: it is true from just before the first `cont`.
    fn has_run(&self) -> Result<bool, Error> {
        self.directory.join(RESUMED).try_exists().map_err(|error| Error::failed("answer", error))
    }

    /// An `O_DIRECT` read pins its buffer first, which dirty tracking sees, and fills it later,
    /// which it does not. FUSE and CIFS may read that way whatever a disk's `cache` says, so every
    /// disk counts.
    fn await_device_writes(&self) -> Result<(), Error> {
        const ACTION: &str = "wait for its disks";
        match self.disks()? {
            Disks::None => Ok(()),
            Disks::Threads { vcpus } => await_reads(self.process.pid(), vcpus, CALL_TIME)
                .map_err(|error| self.process.blame(ACTION, error)),
            Disks::Drain => {
                let qmp = |command: &str, with| self.talk(ACTION, |it| it.call(command, with));
                await_completions(qmp, CALL_TIME)?;
                // QEMU has no command to drain its disks, but does so before any transaction.
                qmp("transaction", json!({ "actions": [] })).map(drop)
            }
        }
    }

    fn check_before_pause(&self) -> Result<(), Error> {
        const ACTION: &str = "hand its disks over";
        if let Disks::Drain = self.disks()? {
            await_completions(|name, with| self.talk(ACTION, |it| it.call(name, with)), CALL_TIME)?;
        }
        let checked = self.disks()?.check_before_pause(self.process.pid(), CALL_TIME);
        checked.map_err(|error| self.process.blame(ACTION, error))
    }

    fn image_descriptors(&self) -> Result<Vec<std::os::fd::RawFd>, Error> {
        self.talk("list its images", |monitor| {
            let arguments = fs::read(format!("/proc/{}/cmdline", self.process.pid()))?;
            // QEMU has given each descriptor a new number.
            let sets = monitor.call("query-fdsets", json!({}))?;
            let descriptor = |id| {
                let set = sets.as_array()?.iter().find(|it| it["fdset-id"] == id)?;
                set["fds"][0]["fd"].as_i64()?.try_into().ok()
            };
            let ids = command::image_sets(&String::from_utf8_lossy(&arguments));
            let found = ids.into_iter().map(descriptor).collect::<Option<_>>();
            found.ok_or_else(|| io::Error::other("one has no descriptor"))
        })
    }

    fn has_untracked_writes(&self) -> bool {
        !matches!(self.disks.get(), Some(Disks::None))
    }

    fn throttle(&self, percent: u8) -> Result<Throttle, Error> {
        let vcpus = self.talk("be throttled", Monitor::vcpu_threads)?;
        self.was_throttled.store(true, Ordering::Relaxed);
        Throttle::start(&self.process, vcpus, percent)
    }

    /// Polls the run state, and retries failed disk I/O with `cont`. That cannot start a second
    /// copy. On a source, `pause` holds the monitor until QEMU is in `postmigrate`, which only
    /// `resume` ends. A destination inherits `io-error` with the device state, and is left alone
    /// until its first `resume`.
    fn poll_status(&self) {
        if !self.has_run().unwrap_or(false) {
            return;
        }
        if self.process.is_stopped() {
            *self.unresponsive.lock() = Some(FROZEN);
            return;
        }
        self.unresponsive.lock().take_if(|reason| *reason == FROZEN);
        let Some(mut kept) = self.monitor.try_lock() else { return };
        let polled = self.talk_on(&mut kept, POLL_TIME, |monitor| {
            let is_saving = self.may_be_saving.load(Ordering::Relaxed) && monitor.is_migrating()?;
            if self.refresh_status(monitor)? == Status::IoError && !is_saving {
                monitor.call("cont", json!({}))?;
            }
            Ok(())
        });
        let cause = polled.err().and_then(|error| self.explain_timeout(&error));
        *self.unresponsive.lock() = cause;
    }

    fn stop_reason(&self) -> Option<String> {
        self.unresponsive.lock().map(String::from).or_else(|| self.stop_reason.lock().clone())
    }

    fn why_unmovable(&self) -> Option<&str> {
        self.memory.flaw.as_deref()
    }

    fn kill(&self) {
        self.process.kill();
    }

    fn is_alive(&self) -> bool {
        self.process.is_alive()
    }
}

fn configure(monitor: &mut Monitor) -> io::Result<()> {
    monitor.enable(&["events", "x-ignore-shared", "late-block-activate"])?;
    monitor.call("migrate-set-parameters", json!({ "max-bandwidth": 1_u64 << 40 })).map(drop)
}

/// Has QEMU's own migration use the file at `path`.
fn channels(path: &Path) -> serde_json::Value {
    let address = json!({ "transport": "file", "filename": path, "offset": 0 });
    json!([{ "channel-type": "main", "addr": address }])
}

/// A file in memory. QEMU takes a descriptor only if its mode is the one that it would ask for.
fn read_only_copy(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("state", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

/// The saved state: the console's offset, length and bytes, then QEMU's own stream.
fn pack(console: &Output, devices: &[u8]) -> Vec<u8> {
    let length = console.bytes.len() as u64;
    [&console.offset.to_le_bytes()[..], &length.to_le_bytes(), &console.bytes, devices].concat()
}

fn unpack(state: &[u8]) -> Option<(Output, &[u8])> {
    let (offset, rest) = state.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (bytes, devices) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    Some((Output { offset: u64::from_le_bytes(*offset), bytes: bytes.into() }, devices))
}
