//! One run, measured in the same way whoever moves the guest.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use decant_api::{Milestone, Parameters, Phase, Postcopy};
use decant_vmm::Monitor;
use rustix::process::Pid;

use super::contender::{
    Contender, Events, PRECOPY_TIME, events_socket, fill, listen_at, unpin_vcpus,
};
use super::domain::Domain;
use super::native::Native;
use super::{Mover, Sample, Trial};
use crate::clock::{self, Seconds};
use crate::qemu::metal::{self, Mailbox};
use crate::qemu::{Rig, poll, reached};
use crate::run::Reserve;
use crate::sandbox::DIRECTORY;
use crate::testbed::{Host, Options, cpu};
use crate::{corpus, libvirt};

/// A precopy that throttles the guest is given longer, since that takes many rounds.
const THROTTLED_PRECOPY_TIME: Duration = Duration::from_secs(120);

const PAGES_PER_GIB: f64 = (1 << 18) as f64;

/// Call it once, in a sandbox. `None` means that the move did not converge.
pub fn run_one(trial: &Trial, options: Options) -> Result<Option<Sample>> {
    let (plaintext, unthrottled) = (!trial.tls, trial.gbit.is_none());
    let monitor = format!("-qmp {}", listen_at(Path::new(SANDBOXED_EVENTS)));
    let hosts: [(_, &[&str]); 2] = [("a", &[&monitor]), ("b", &[&monitor])];
    let options = Options { plaintext, unthrottled, ..options };
    corpus::load(DIRECTORY.as_ref(), [&trial.contents])?;
    if trial.is_domain {
        let rig = Arc::new(libvirt::Rig::start(2, trial.gbit.unwrap_or(1.0), options)?);
        let (mut domain, mailbox, events) = Domain::boot(rig.clone(), trial)?;
        return measure(rig.testbed.host("a"), events, trial, mailbox, &mut domain);
    }
    let rig = Rig::start_pinned(&hosts, trial.gbit.unwrap_or(1.0), trial.cores, options)?;
    let source = rig.testbed.host("a");
    match trial.mover {
        Mover::Decant => {
            let mailbox = metal::launch(&rig, trial.work.memory_mib)?;
            unpin_vcpus(source, &mut connect_to_events(source)?)?;
            fill(&mailbox, trial)?;
            let reserve = Reserve::of(trial.work.memory_mib << 20, 0)?;
            let parameters = Parameters { postcopy: trial.postcopy, ..Parameters::default() };
            let mut decant = Decant { rig: &rig, parameters, reserve, id: None };
            measure(source, connect_to_events(source)?, trial, mailbox, &mut decant)
        }
        _qemu => {
            let (mut native, mailbox) = Native::boot(&rig, trial)?;
            measure(source, connect_to_events(source)?, trial, mailbox, &mut native)
        }
    }
}

fn measure(
    host: &Host,
    mut source_events: impl Events,
    trial: &Trial,
    source: Mailbox,
    contender: &mut impl Contender,
) -> Result<Option<Sample>> {
    let sent_bytes = || host.with_link(|link| link.sent_bytes());
    let (cpu_before, sent_before) = (contender.cpu(), sent_bytes()?);
    source.take_longest_stall()?;
    let (started, written_before) = (clock::now(), source.written_gb()?);
    let mut destination_events = contender.start()?;

    let may_throttle = trial.postcopy == Postcopy::Never;
    let patience = if may_throttle { THROTTLED_PRECOPY_TIME } else { PRECOPY_TIME };
    let Some(paused) = source_events.time_of_next("STOP", patience)? else { return Ok(None) };
    let dirty_gb_s = (source.written_gb()? - written_before) / (paused - started);
    let stall_ms = source.take_longest_stall()? * 1e3;
    drop(source);
    let resumed = destination_events.time_of_next("RESUME", 20 * PRECOPY_TIME)?;
    let resumed = resumed.context("the guest did not resume")?;
    let (copying, destination) = contender.finish()?;
    let (cpu_s, wire_bytes) = (contender.cpu() - cpu_before, sent_bytes()? - sent_before);

    clock::sleep_until(copying.end + 1.0);
    let worked = (destination.written_gb()? - written_before) / trial.work.gb_s;
    Ok(Some(Sample {
        total_s: copying.end - started,
        start_s: copying.start - started,
        pause_ms: (resumed - paused) * 1e3,
        stall_ms,
        lost_work_s: (clock::now() - started - worked).max(0.0),
        dirty_gb_s,
        wire_gb: wire_bytes as f64 / 1e9,
        cpu_s_per_gib: cpu_s / (trial.work.pages() as f64 / PAGES_PER_GIB),
        wrong_pages: destination.sweep()?,
    }))
}

struct Decant<'a> {
    rig: &'a Rig,
    parameters: Parameters,
    reserve: Option<Reserve>,
    id: Option<decant_api::MigrationId>,
}

impl Contender for Decant<'_> {
    fn start(&mut self) -> Result<Box<dyn Events>> {
        if let Some(reserve) = self.reserve.take() {
            reserve.release(Arc::clone(&self.rig.testbed));
        }
        self.id = Some(self.rig.send_with("b", self.parameters)?);
        let destination = self.rig.testbed.host("b");
        let mut events = connect_to_events(destination)?;
        if self.rig.testbed.fleet.hosts.iter().any(|host| host.cores > 0) {
            unpin_vcpus(destination, &mut events)?;
        }
        Ok(Box::new(events))
    }

    fn finish(&mut self) -> Result<(Range<Seconds>, Mailbox)> {
        let id = self.id.expect("it was started");
        let migration = self.rig.until(id, |migration| migration.phase == Phase::Completed)?;
        let ended = reached(&migration, Milestone::Ended).context("the move has no end")?;
        let copying = reached(&migration, Milestone::Copying).context("the move copied nothing")?;
        self.rig.settle()?;
        Ok((copying..ended, Mailbox::on(self.rig, "b")?))
    }

    fn cpu(&self) -> Seconds {
        let agents: Seconds = self.rig.testbed.hosts.iter().map(|host| host.agent.cpu()).sum();
        // The destination's QEMU starts and loads its devices on its main thread.
        let processes = self.rig.testbed.host("b").processes().unwrap_or_default();
        let qemu = processes.into_iter().find(|&pid| sandboxed_events(pid).exists());
        agents + qemu.and_then(|pid| cpu(format!("{pid}/task/{pid}"))).unwrap_or(0.0)
    }
}

/// Where a QEMU that an agent launched has that monitor, under its own root directory.
const SANDBOXED_EVENTS: &str = "/tmp/events";

fn sandboxed_events(pid: Pid) -> PathBuf {
    format!("/proc/{pid}/root{SANDBOXED_EVENTS}").into()
}

/// Connects to that monitor of a host's one QEMU, whoever launched it.
fn connect_to_events(host: &Host) -> Result<Monitor> {
    poll("QEMU to start", || {
        let sockets = host.processes()?.into_iter().map(sandboxed_events);
        let mut sockets = sockets.chain([events_socket(&host.name)]);
        Ok(sockets.find_map(|socket| Monitor::connect(&socket, 20 * PRECOPY_TIME).ok()))
    })
}
