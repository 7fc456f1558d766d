//! An agent, a controller or a member of etcd, as a process: starting it, killing it and keeping
//! its accounts.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::clock::Seconds;

/// One daemon, through all its restarts.
pub struct Daemon {
    command: Mutex<Command>,
    /// The advice for the error message, if the daemon cannot be started.
    advice: &'static str,
    log: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    child: Option<Child>,
    /// What the daemon's earlier processes used.
    earlier_cpu: Seconds,
    peak_kib: u64,
}

impl Daemon {
    /// Writes the configuration for `decant ROLE`, and starts nothing.
    pub(super) fn new(
        decant: &Path,
        role: &str,
        (config, contents): (PathBuf, toml::Table),
        log: PathBuf,
    ) -> Result<Self> {
        fs::write(&config, contents.to_string())?;
        let mut command = Command::new(decant);
        command.args([role, "--config"]).arg(config);
        Self::of(command, "build it with `cargo build --workspace`", log)
    }

    /// Any other program. This starts nothing either.
    pub(crate) fn of(mut command: Command, advice: &'static str, log: PathBuf) -> Result<Self> {
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&log)?);
        Ok(Self { command: command.into(), advice, log, state: Mutex::default() })
    }

    /// Starts it in the calling thread's network namespace, unless it runs.
    pub fn start(&self) -> Result<()> {
        let (mut state, mut command) = (self.state.lock(), self.command.lock());
        if state.child.is_none() {
            let program = Path::new(command.get_program()).display().to_string();
            let advice = || format!("starting {program}: {}", self.advice);
            // In the lab's group, a frozen daemon would be hung up on when the lab's shell exits.
            state.child = Some(command.process_group(0).spawn().with_context(advice)?);
        }
        Ok(())
    }

    /// Adds to its command line, from its next start.
    pub fn add_arguments(&self, arguments: &[&str]) {
        self.command.lock().args(arguments);
    }

    /// Adds to its environment, from its next start.
    pub fn set_variable(&self, name: &str, value: &str) {
        self.command.lock().env(name, value);
    }

    /// Sets its Unix group, from its next start.
    pub(super) fn set_group(&self, id: u32) {
        self.command.lock().gid(id);
    }

    /// Kills it, and returns whether it ran.
    pub fn kill(&self) -> Result<bool> {
        let mut state = self.state.lock();
        let Some(mut child) = state.child.take() else { return Ok(false) };
        state.earlier_cpu += cpu(child.id()).unwrap_or_default();
        child.kill()?;
        child.wait()?;
        Ok(true)
    }

    /// The file that it logs to.
    pub fn log(&self) -> &Path {
        &self.log
    }

    /// Its process, if it runs.
    pub fn pid(&self) -> Option<u32> {
        self.state.lock().child.as_ref().map(Child::id)
    }

    /// The user and system time that it has used.
    pub fn cpu(&self) -> Seconds {
        let state = self.state.lock();
        state.earlier_cpu + state.child.as_ref().and_then(|child| cpu(child.id())).unwrap_or(0.0)
    }

    /// The daemon's peak memory, without guest RAM.
    pub fn peak_mib(&self) -> f64 {
        self.state.lock().peak_kib as f64 / 1024.0
    }

    /// Samples the daemon's memory. If it has died by itself, returns the cause, once.
    pub(crate) fn supervise(&self) -> Option<String> {
        let mut state = self.state.lock();
        let child = state.child.as_mut()?;
        let Some(status) = child.try_wait().ok()? else {
            let own_kib = own_kib(child.id())?;
            state.peak_kib = state.peak_kib.max(own_kib);
            return None;
        };
        state.child = None;
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        Some(format!(
            "{status}; its log ends: {}",
            lines[lines.len().saturating_sub(3)..].join(" / ")
        ))
    }
}

/// The user and system time of a process, or of a thread named as `PID/task/TID`.
pub(crate) fn cpu(pid: impl std::fmt::Display) -> Option<Seconds> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: u64 = user_and_system.filter_map(|field| field.parse::<u64>().ok()).sum();
    Some(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// Heap, stacks, code and page tables. Guest RAM is shared memory, which is counted apart.
fn own_kib(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    ["RssAnon", "RssFile", "VmPTE"].into_iter().map(|key| kib(&status, key)).sum()
}

/// Reads a line such as `RssAnon:  1234 kB`.
pub fn kib(text: &str, key: &str) -> Option<u64> {
    let line = text.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':'))?;
    line.split_whitespace().next()?.parse().ok()
}
