//! The adapter for a stock QEMU.
//!
//! RAM is the agent's file, and a preloaded library holds the userfaultfd. QEMU's own migration,
//! told to skip shared memory, saves and loads all the rest, through a file. It also hands over
//! the disks: pausing gives up their locks, and only resuming takes them, on either host.

mod command;
mod description;
mod hazards;
mod qmp;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use serde_json::json;

pub use self::description::Installation;
pub use self::qmp::Monitor;
use crate::console::{self, Output};
use crate::process::Memory;
use crate::{Attachment, Error, Plan, Process, Vmm};

const PRELOAD: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));

// Files in the VMM's directory. The last two are empty, and tell a later agent what this one knew.
const MONITOR: &str = "qmp";
const STATE: &str = "state";
const DIRECT_IO: &str = "direct-io";
const RESUMED: &str = "resumed";

/// Pausing waits for the disks, which can be slow.
const CALL_TIME: Duration = Duration::from_secs(30);

/// The version known to drain its disks as [`Vmm::await_device_writes`] needs.
const DIRECT_IO_VERSION: (u64, u64) = (10, 0);

pub(crate) struct Qemu {
    process: Process,
    memory: Memory,
    directory: PathBuf,
    uses_direct_io: bool,
    /// Whether QEMU's own migration may have been started since the guest last resumed.
    may_be_saving: AtomicBool,
    /// Connected when needed: a QEMU that waits for a page does not answer.
    monitor: Mutex<Option<Monitor>>,
}

impl Qemu {
    pub fn launch(host: &Installation, plan: Plan<'_>) -> Result<Self, Error> {
        let failed = |error: io::Error| Error::failed("start", error);
        let vm = host.accept(plan.settings).map_err(|reason| Error::failed("start", reason))?;
        if vm.uses_direct_io() {
            File::create(plan.directory.join(DIRECT_IO)).map_err(failed)?;
        }
        let taps: Vec<_> = vm.nics.iter().map(|_| new_tap_name()).collect();
        let ram_bytes = fs::metadata(plan.ram).map_err(failed)?.len();
        let command = command::command(host, &vm, plan, ram_bytes, &taps);
        let (_preload, variable) = offer_preload().map_err(failed)?;
        let process = Process::spawn(&command, &variable, plan.directory).map_err(failed)?;
        let socket = plan.directory.join(MONITOR);
        let monitor = process.await_start(|| Monitor::connect(&socket, CALL_TIME))?;
        if vm.uses_direct_io() && monitor.version != DIRECT_IO_VERSION {
            let reason = "direct I/O is known to be safe only with QEMU 10.0";
            return Err(Error::failed("start", reason));
        }
        for (nic, tap) in vm.nics.iter().zip(&taps) {
            join_bridge(tap, &nic.bridge).map_err(|error| Error::failed("join a bridge", error))?;
        }
        let qemu = Self {
            may_be_saving: AtomicBool::new(false),
            monitor: Mutex::new(Some(monitor)),
            ..Self::reattach(process, plan.directory, plan.ram)?
        };
        qemu.talk("start", configure)?;
        Ok(qemu)
    }

    pub fn reattach(process: Process, directory: &Path, ram: &Path) -> Result<Self, Error> {
        Ok(Self {
            memory: process.inspect(ram).map_err(|error| process.blame("be inspected", error))?,
            process,
            directory: directory.into(),
            uses_direct_io: directory.join(DIRECT_IO).exists(),
            may_be_saving: AtomicBool::new(true),
            monitor: Mutex::new(None),
        })
    }

    fn talk<T>(
        &self,
        action: &'static str,
        dialogue: impl FnOnce(&mut Monitor) -> io::Result<T>,
    ) -> Result<T, Error> {
        let mut kept = self.monitor.lock();
        let talk = || {
            let mut monitor = match kept.take() {
                Some(monitor) => monitor,
                None => Monitor::connect(&self.directory.join(MONITOR), CALL_TIME)?,
            };
            monitor.allow(CALL_TIME);
            let outcome = dialogue(&mut monitor)?;
            *kept = Some(monitor);
            Ok(outcome)
        };
        talk().map_err(|error| self.process.blame(action, error))
    }

    fn state_file(&self) -> (PathBuf, serde_json::Value) {
        let path = self.directory.join(STATE);
        let address = json!({ "transport": "file", "filename": path, "offset": 0 });
        (path, json!([{ "channel-type": "main", "addr": address }]))
    }
}

impl Vmm for Qemu {
    fn attachment(&self) -> Attachment<'_> {
        self.process.attachment(&self.memory)
    }

    /// QEMU's own migration stops the guest, and only after its set-up, which is half of its time.
    fn pause(&self) -> Result<(), Error> {
        let (_, channels) = self.state_file();
        self.may_be_saving.store(true, Ordering::Relaxed);
        self.talk("pause", |monitor| monitor.migrate("migrate", json!({ "channels": channels })))
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        let (path, _) = self.state_file();
        let read = || {
            let devices = fs::read(&path)?;
            fs::remove_file(&path)?;
            io::Result::Ok(pack(&console::read(&self.directory, 0)?, &devices))
        };
        read().map_err(|error| Error::failed("save its state", error))
    }

    fn load(&self, state: &[u8]) -> Result<(), Error> {
        let (path, channels) = self.state_file();
        self.talk("load the state", |monitor| {
            let (output, devices) = unpack(state).ok_or(io::Error::other("it is not QEMU's"))?;
            console::restore(&self.directory, &output)?;
            fs::write(&path, devices)?;
            let arguments = json!({ "channels": channels, "exit-on-error": false });
            // Only its log says which device disagreed.
            monitor.migrate("migrate-incoming", arguments).map_err(|error| {
                let words = Process::last_words(&self.directory).unwrap_or_default();
                io::Error::other(format!("{error}; {words}"))
            })?;
            fs::remove_file(&path)
        })
    }

    fn resume(&self) -> Result<(), Error> {
        self.talk("resume", |monitor| {
            if self.may_be_saving.load(Ordering::Relaxed) {
                monitor.abandon_migration()?;
                self.may_be_saving.store(false, Ordering::Relaxed);
            }
            File::create(self.directory.join(RESUMED))?;
            monitor.call("cont", json!({}))?;
            // Tells the switches where the guest's addresses are now. Times are in milliseconds.
            let schedule = json!({ "initial": 50, "step": 100, "max": 550, "rounds": 5 });
            monitor.call("announce-self", schedule).map(drop)
        })
    }

    /// QEMU cannot say, so this errs towards yes: it is whether it was ever about to be told to.
    fn has_run(&self) -> Result<bool, Error> {
        self.directory.join(RESUMED).try_exists().map_err(|error| Error::failed("answer", error))
    }

    /// A direct read pins its buffer first, which tracking sees, and fills it later, which it does
    /// not. QEMU has no command to wait for its disks, but does so before any transaction.
    fn await_device_writes(&self) -> Result<(), Error> {
        if !self.uses_direct_io {
            return Ok(());
        }
        self.talk("wait for its disks", |monitor| {
            monitor.call("transaction", json!({ "actions": [] })).map(drop)
        })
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

/// The library as a file in memory, and the variable that makes a child load it while that is open.
fn offer_preload() -> io::Result<(File, String)> {
    let mut file = File::from(memfd_create("decant-preload", MemfdFlags::CLOEXEC)?);
    file.write_all(PRELOAD)?;
    let variable = format!("LD_PRELOAD=/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
    Ok((file, variable))
}

fn new_tap_name() -> String {
    format!("vm{:012x}", rand::random::<u64>() >> 16)
}

fn join_bridge(tap: &str, bridge: &str) -> io::Result<()> {
    let mut ip = std::process::Command::new("ip");
    let output = ip.args(["link", "set", "dev", tap, "master", bridge, "up"]).output()?;
    if output.status.success() {
        return Ok(());
    }
    Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim()))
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
