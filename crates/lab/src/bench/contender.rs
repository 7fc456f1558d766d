//! What the contenders, decant and QEMU's own migration, have in common.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use decant_vmm::Monitor;
use rustix::process::Pid;
use serde_json::{Value, json};

use super::Trial;
use crate::clock::{self, Seconds};
use crate::corpus;
use crate::qemu::metal::Mailbox;
use crate::qemu::poll_every;
use crate::sandbox::DIRECTORY;
use crate::testbed::Host;

/// A precopy that has not paused the guest by then is taken not to converge.
pub const PRECOPY_TIME: Duration = Duration::from_secs(30);

/// A way to move the guest from host `a` to `b`, ready to go.
pub trait Contender {
    /// Starts the destination's QEMU and the move. Returns that QEMU's events, from before it resumes.
    fn start(&mut self) -> Result<Box<dyn Events>>;

    /// Waits until the source may be switched off. Returns the time from the start of the copying
    /// until then, and the guest's mailbox.
    fn finish(&mut self) -> Result<(Range<Seconds>, Mailbox)>;

    /// The processor time that it has used so far, vCPUs left out.
    fn cpu(&self) -> Seconds;
}

/// What one QEMU says of itself.
pub trait Events {
    /// Waits for the next event of that name. `None` means that none came in time.
    fn time_of_next(&mut self, name: &str, patience: Duration) -> Result<Option<Seconds>>;
}

impl Events for Monitor {
    fn time_of_next(&mut self, name: &str, patience: Duration) -> Result<Option<Seconds>> {
        self.allow(patience);
        match self.await_event(|event| event["event"] == name) {
            Err(error) if error.kind() == std::io::ErrorKind::TimedOut => Ok(None),
            event => time_of(&event?).map(Some),
        }
    }
}

/// With BBR QEMU's single stream is slower, and with larger buffers its faults wait longer.
pub fn tune_tcp() -> std::io::Result<()> {
    fs::write("/proc/sys/net/ipv4/tcp_congestion_control", "reno")?;
    fs::write("/proc/sys/net/ipv4/tcp_rmem", "4096 65536 1048576")?;
    fs::write("/proc/sys/net/ipv4/tcp_wmem", "4096 65536 1048576")
}

/// Gives a booting guest its contents and its orders.
pub fn fill(mailbox: &Mailbox, trial: &Trial) -> Result<()> {
    if let Some(dump) = corpus::open(DIRECTORY.as_ref(), &trial.contents)? {
        mailbox.preload(trial.work, &dump)?;
    }
    mailbox.set_to(trial.work)
}

/// Leaves a host's own cores to whatever moves the guest. Returns the vCPUs' threads.
pub fn unpin_vcpus(host: &Host, qemu: &mut Monitor) -> Result<Vec<Pid>> {
    let vcpus = qemu.call("query-cpus-fast", json!({}))?;
    let unpin = |vcpu: &Value| {
        let thread = vcpu["thread-id"].as_i64().and_then(|id| Pid::from_raw(id as i32));
        let thread = thread.context("a vCPU has no thread")?;
        host.unpin(thread).map(|()| thread)
    };
    vcpus.as_array().into_iter().flatten().map(unpin).collect()
}

/// A monitor of a host's QEMU on which the lab only listens.
pub fn events_socket(host: &str) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{host}.events"))
}

pub fn listen_at(socket: &Path) -> String {
    format!("unix:{},server=on,wait=off", socket.display())
}

/// It looks every millisecond, since the wait counts against QEMU's time.
pub fn connect(socket: &Path) -> Result<Monitor> {
    poll_every(1e-3, "QEMU to start", || Ok(Monitor::connect(socket, 20 * PRECOPY_TIME).ok()))
}

pub fn time_of(event: &Value) -> Result<Seconds> {
    let part = |name: &str| event["timestamp"][name].as_u64().context("an event has no time");
    Ok(clock::from_unix_us(part("seconds")? * 1_000_000 + part("microseconds")?))
}
