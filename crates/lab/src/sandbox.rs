//! Namespaces of the lab's own, so that however it ends, the kernel takes away all that it made.
//!
//! ```text
//! caller ── decant-lab init ── command ── agents, controller, ...
//!           └ process 1 of a new PID namespace, with private mounts
//! ```
//!
//! Process 1 dies with its caller, even by SIGKILL, and every process in the namespace dies with
//! it. Mounts and network namespaces last only as long as those processes.

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Output};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::{env, fs, io};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::SigSet;
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::process::{self, Pid, Resource, Signal, WaitOptions};

use crate::cgroups;

/// The lab's working directory: a tmpfs that only the sandbox sees.
pub const DIRECTORY: &str = "/run/decant-lab";

/// Where a test [holds](decant_hold) the moves of its sandbox.
pub const HOLDS: &str = "/run/decant-lab/holds";

/// Set inside a sandbox, to the number that its process 1 has outside.
const VARIABLE: &str = "DECANT_LAB_SANDBOX";

/// Whether this process is in a sandbox.
pub fn is_inside() -> bool {
    env::var_os(VARIABLE).is_some()
}

/// The number that the sandbox's process 1 has outside.
pub fn pid_from_outside() -> String {
    env::var(VARIABLE).unwrap_or_default()
}

/// The name that a file has outside the sandbox.
pub fn path_from_outside(path: &Path) -> PathBuf {
    if !path.starts_with(DIRECTORY) {
        return path.into();
    }
    format!("/proc/{}/root{}", pid_from_outside(), path.display()).into()
}

/// A command that runs in a sandbox.
pub struct Sandbox {
    init: Pid,
    waiter: JoinHandle<io::Result<Output>>,
}

impl Sandbox {
    /// The command line that puts what is added to it in a sandbox. `lab` is `decant-lab`.
    pub fn command(lab: &Path) -> Command {
        let mut command = Command::new(lab);
        command.args(["init", &std::process::id().to_string(), "--"]);
        command
    }

    /// Starts what [`Sandbox::command`] began.
    pub fn start(mut command: Command) -> Result<Self> {
        let (started, init) = mpsc::channel();
        // A thread can make only one PID namespace, and process 1 dies when this thread does.
        let waiter = thread::spawn(move || {
            unshare(CloneFlags::CLONE_NEWPID)?;
            let child = command.spawn()?;
            started.send(Pid::from_child(&child)).expect("the caller is waiting");
            let output = child.wait_with_output();
            cgroups::remove_stale();
            output
        });
        match init.recv() {
            Ok(init) => Ok(Self { init, waiter }),
            Err(_) => Err(join(waiter).expect_err("it would have sent the process's number"))
                .context("the lab makes namespaces, so run it as root, for instance with sudo"),
        }
    }

    /// Its process 1. Killing that ends everything.
    pub fn init(&self) -> Pid {
        self.init
    }

    /// Whether nothing of it is left.
    pub fn has_ended(&self) -> bool {
        self.waiter.is_finished()
    }

    /// Waits until nothing of it is left.
    pub fn wait(self) -> io::Result<Output> {
        join(self.waiter)
    }
}

fn join<T>(thread: JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Is process 1: sets up the mounts, runs `command` and reaps orphans until it ends.
pub fn init(caller: u32, command: &[OsString]) -> Result<ExitStatus> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let orphaned =
        !fs::read_to_string("/proc/self/status")?.contains(&format!("PPid:\t{caller}\n"));
    ensure!(!orphaned, "the caller has gone");
    SigSet::empty().thread_set_mask()?;
    let outside = fs::read_link("/proc/self")?;

    unshare(CloneFlags::CLONE_NEWNS)?;
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    mount("proc", "/proc", "proc", MountFlags::empty(), None)?;
    fs::create_dir_all(DIRECTORY)?;
    // Large ledgers get huge pages, and small files do not.
    mount("lab", DIRECTORY, "tmpfs", MountFlags::empty(), c"huge=within_size,mode=0711")?;
    // What is mounted there later, such as a disk, then reaches the hosts that have mounts of their own.
    mount_change(DIRECTORY, MountPropagationFlags::SHARED)?;
    // The lab holds a socket for every guest.
    let files = process::getrlimit(Resource::Nofile);
    process::setrlimit(Resource::Nofile, process::Rlimit { current: files.maximum, ..files })?;

    let (program, arguments) = command.split_first().context("no command to run")?;
    let child =
        Pid::from_child(&Command::new(program).args(arguments).env(VARIABLE, outside).spawn()?);
    loop {
        match process::wait(WaitOptions::empty())? {
            Some((pid, status)) if pid == child => {
                return Ok(ExitStatus::from_raw(status.as_raw()));
            }
            _orphan => {}
        }
    }
}
