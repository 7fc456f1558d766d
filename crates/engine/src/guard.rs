//! The guard: a process for each outgoing attempt, which resumes the guest if the agent dies or
//! stands still before the commit.
//!
//! Three rules keep it from running a second copy:
//!
//! 1. It resumes the guest only after changing the marker to `Stayed`. That and the
//!    commit are each a compare-and-swap, so at most one of them happens.
//! 2. It is killed before its attempt gives the guest back, or by the next agent. So it cannot act
//!    late, in another attempt.
//! 3. It asks for the resume only while the VMM serves it, and the marker is still its own. So it leaves
//!    no request behind.
//!
//! While it steps in, it has an `flock` on the RAM file. A domain's agent that wakes meanwhile waits for that.
//!
//! On a kernel whose write faults wait for the agent, it also stands in for that (`stand_in.rs`). And it
//! ends a silent agent's job in libvirt, if the guest panics or reboots in precopy.

use std::ffi::OsString;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use decant_core::recovery::Absence;
use decant_vmm::{FindDomain, Process, Vmm, Whereabouts};
use serde::{Deserialize, Serialize};

use crate::{marker, stand_in};

/// The environment variable that has a guard's [`Orders`].
const ORDERS: &str = "DECANT_GUARD";

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// An agent stands still once it has missed this many heartbeats. They are counted and not timed, so a
/// freeze of the whole host is one.
const MISSED_HEARTBEATS: u32 = 20;

/// The guard answers the guest's write faults after this many, since that does the move no harm.
const MISSED_FOR_WRITES: u32 = 2;

/// How often a silent agent's guest is asked whether it has stopped itself.
const EVENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
struct Orders {
    /// See [`Process::identity`].
    agent: String,
    vm: String,
    ram: PathBuf,
    epoch: u64,
    whereabouts: Whereabouts,
    /// Whether the guest's disks are copied through the agent.
    has_mirror: bool,
}

/// The agent's end. Dropping it ends the guard.
pub(crate) struct Guard {
    process: Process,
    /// The guard's standard input, which ends with the agent.
    socket: UnixStream,
    ram: PathBuf,
}

impl Guard {
    /// Starts this program again, with `arguments` that make it call [`run`].
    pub fn spawn(
        arguments: &[OsString],
        (vm, epoch): (&str, u64),
        ram: &Path,
        whereabouts: Whereabouts,
        has_mirror: bool,
    ) -> io::Result<Self> {
        let adopt = |pid| Process::adopt(pid)?.ok_or(io::Error::from(ErrorKind::NotFound));
        let agent = adopt(std::process::id())?.identity()?;
        let orders =
            Orders { agent, vm: vm.into(), ram: ram.into(), epoch, whereabouts, has_mirror };
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        // This path works after an upgrade has replaced the file. In a process group of its own, the
        // guard is spared a terminal's signals to the agent.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("decant").args(arguments).process_group(0);
        command.env(ORDERS, serde_json::to_string(&orders)?);
        let mut child = command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).spawn()?;
        let process =
            adopt(child.id()).inspect_err(|_| _ = child.kill().and_then(|()| child.wait()))?;
        let this = Self { process, socket, ram: ram.into() };
        if let Err(error) =
            decant_vmm::cgroup::leave_service(child.id(), decant_vmm::cgroup::GUARDS)
        {
            tracing::warn!(%error, "killing this agent's service would kill a move's guard too");
        }
        marker::note_guard(ram, &this.process.identity()?)?;
        Ok(this)
    }

    /// Tells the guard that the agent goes on. Says whether the guard is still there.
    pub fn heartbeat(&self) -> bool {
        !(&self.socket).write(&[0]).is_err_and(|error| error.kind() == ErrorKind::BrokenPipe)
    }

    /// A guard that was stopped as it stepped in may have the VMM's one connection, or libvirt's job.
    pub fn end_if_stopped(&self) {
        if self.process.is_stopped() {
            self.process.kill();
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // Or the agent's death just after this would leave the guest's writes waiting. If it fails,
        // the end of tracking releases them.
        _ = stand_in::release_writes(&self.ram);
        self.process.kill();
        self.process.reap();
    }
}

/// Ends the guard that an earlier agent may have left with the copy whose RAM file is `ram`. Call it
/// before anything else is done with that copy, whose VMM may be waiting in a write until then.
pub fn dismiss(ram: &Path) -> io::Result<()> {
    stand_in::release_writes(ram)?;
    let Some(identity) = marker::guard(ram)? else { return Ok(()) };
    Process::with_identity(&identity)?.inspect(Process::kill);
    Ok(())
}

/// The guard's whole life. It returns when the agent has died, and the guest needs nothing more.
pub fn run(find_domain: FindDomain) -> io::Result<()> {
    let orders = std::env::var(ORDERS).map_err(|_| io::Error::other("only an agent starts it"))?;
    let orders: Orders = serde_json::from_str(&orders)?;
    _ = std::fs::write("/proc/self/comm", "decant-guard");
    let _span = tracing::error_span!("guard", vm = orders.vm).entered();
    let mut heartbeats = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    heartbeats.set_read_timeout(Some(HEARTBEAT_INTERVAL))?;
    let (mut missed, mut is_done, mut logged) = (0_u32, false, None);
    let mut write_faults = None;
    let is_silent = Arc::new(AtomicBool::new(false));
    let (watched, watch_orders) = (is_silent.clone(), orders.clone());
    // A libvirtd that hangs must not hold up the rest.
    if let Whereabouts::Domain { .. } = orders.whereabouts {
        _ = decant_threads::spawn("events", move || watch_orders.watch(&watched, find_domain));
    }
    loop {
        is_silent.store(missed >= MISSED_HEARTBEATS, Ordering::Relaxed);
        if missed < MISSED_FOR_WRITES {
            write_faults = None;
        } else if write_faults.is_none() {
            write_faults = stand_in::serve(&orders.ram).unwrap_or_default();
        }
        let absence = match heartbeats.read(&mut [0; 256]) {
            Ok(0) => Absence::Dead,
            Ok(_) => {
                (missed, is_done) = (0, false);
                continue;
            }
            Err(_) if is_done || missed < MISSED_HEARTBEATS => {
                missed = missed.saturating_add(1);
                continue;
            }
            Err(_) => Absence::Silent,
        };
        match orders.step_in(absence, find_domain) {
            Ok(_) if absence == Absence::Dead => return Ok(()),
            Ok(has_resumed) => is_done = has_resumed,
            Err(error) => {
                if logged.replace(error.to_string()) != logged {
                    tracing::warn!(%error, "cannot resume the guest; trying again");
                }
                std::thread::sleep(HEARTBEAT_INTERVAL);
            }
        }
    }
}

impl Orders {
    fn watch(&self, is_silent: &AtomicBool, find_domain: FindDomain) {
        loop {
            std::thread::sleep(EVENT_INTERVAL);
            if is_silent.load(Ordering::Relaxed)
                && let Err(error) = self.give_way(find_domain)
            {
                tracing::debug!(%error, "cannot tell whether the guest has stopped itself");
            }
        }
    }

    /// No pause passes for a guest that has stopped itself, or without the job. So this needs no marker.
    fn give_way(&self, find_domain: FindDomain) -> io::Result<()> {
        let ask = || self.whereabouts.reach(&self.ram, find_domain)?.awaits_its_manager();
        if marker::is_in_precopy(&self.ram, self.epoch)
            && ask().map_err(io::Error::other)?
            && let Some(agent) = Process::with_identity(&self.agent)?
        {
            self.whereabouts.disconnect(&agent)?;
        }
        Ok(())
    }

    /// A silent agent relays nothing, and the guest may be waiting for the copies of its disks. Their end
    /// can only fail the move, so this needs no marker. Says whether it has ended any.
    fn abandon_mirror(&self, find_domain: FindDomain) -> io::Result<bool> {
        if !self.has_mirror || !marker::is_in_precopy(&self.ram, self.epoch) {
            return Ok(false);
        }
        if let Some(agent) = Process::with_identity(&self.agent)? {
            self.whereabouts.cut_relay(&agent)?;
        }
        let abandon = |vmm: Arc<dyn Vmm>| vmm.disk_mirror().map_or(Ok(()), |it| it.abandon());
        match self.whereabouts.reach(&self.ram, find_domain).and_then(abandon) {
            Ok(()) | Err(decant_vmm::Error::Exited) => Ok(true),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    /// Says whether the guard had anything to do for the guest.
    fn step_in(&self, absence: Absence, find_domain: FindDomain) -> io::Result<bool> {
        if absence == Absence::Dead {
            stand_in::release_writes(&self.ram)?;
        }
        if !marker::take_back(&self.ram, self.epoch, absence)? {
            return self.abandon_mirror(find_domain);
        }
        let _at_work = marker::lock(&self.ram)?;
        let agent = Process::with_identity(&self.agent)?.filter(|_| absence == Absence::Silent);
        agent.iter().try_for_each(|it| self.whereabouts.cut_relay(it))?;
        if let Err(error) = self.whereabouts.prepare_resume(&self.ram, find_domain) {
            tracing::debug!(%error, "cannot prepare the guest's resume");
        }
        agent.iter().try_for_each(|it| self.whereabouts.disconnect(it))?;
        let resume = |vmm: Arc<dyn Vmm>| {
            let is_due = marker::has_stayed(&self.ram, self.epoch);
            if is_due {
                vmm.resume()?;
                tracing::warn!(agent = ?absence, "the guest stays, and runs without its agent");
            }
            Ok(is_due)
        };
        match self.whereabouts.reach(&self.ram, find_domain).and_then(resume) {
            Err(decant_vmm::Error::Exited) => Ok(true),
            outcome => outcome.map_err(io::Error::other),
        }
    }
}
