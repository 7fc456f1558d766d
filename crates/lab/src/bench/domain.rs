//! The guest as a libvirt domain, which either decant or `virsh migrate --live --parallel` moves.

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{collections::BTreeMap, fs};

use anyhow::{Context, Result, bail, ensure};
use decant_api::controller::MigrateVm;
use decant_api::{MigrationId, Milestone, Phase};
use parking_lot::Mutex;

use super::contender::{Contender, Events, fill, tune_tcp};
use super::{Mover, Trial};
use crate::clock::{self, Seconds};
use crate::libvirt::{MetalDomain, Rig};
use crate::qemu::metal::{Mailbox, VCPUS};
use crate::qemu::reached;
use crate::run::Reserve;
use crate::testbed::{Host, Libvirtd, cpu, kib};

const NAME: &str = "metal";
const METAL: MetalDomain = MetalDomain { name: NAME, vcpus: VCPUS };

pub struct Domain {
    rig: Arc<Rig>,
    mover: Mover,
    reserve: Option<Reserve>,
    destination_events: Option<Printed>,
    /// The last reading of each QEMU's CPU time, which outlives the source's.
    qemus_cpu: Arc<Mutex<BTreeMap<u32, Seconds>>>,
    under_way: Option<Move>,
}

enum Move {
    Decant(MigrationId),
    /// Gives the time at which `virsh` returned.
    Virsh(JoinHandle<Result<Seconds>>),
}

impl Domain {
    /// Starts it with `virsh`, and only then the agents. Also returns the source's events.
    pub fn boot(rig: Arc<Rig>, trial: &Trial) -> Result<(Self, Mailbox, Printed)> {
        let (source_events, destination_events) =
            (Printed::on(&rig, "a")?, Printed::on(&rig, "b")?);
        let mailbox = METAL.start(&rig, "a", trial.work.memory_mib)?;
        // Either mover would otherwise wait while the destination's libvirtd probes QEMU, once ever.
        rig.virsh("b", "domcapabilities")?;
        fill(&mailbox, trial)?;
        if let Mover::Multifd(limit_ms) = trial.mover {
            rig.testbed.hosts.iter().try_for_each(|host| host.enter(|| Ok(tune_tcp()?)))?;
            rig.virsh("a", &format!("migrate-setmaxdowntime {NAME} {limit_ms}"))?;
        } else {
            rig.testbed.start_agents()?;
            rig.retry("decant to list it", || rig.settle(NAME)?.context("it is not there"))?;
        }
        let reserve = Reserve::of(trial.work.memory_mib << 20, 0)?;
        let (qemus_cpu, destination_events) = (watch_qemus(&rig)?, Some(destination_events));
        let domain = Self {
            rig,
            mover: trial.mover,
            reserve,
            destination_events,
            qemus_cpu,
            under_way: None,
        };
        Ok((domain, mailbox, source_events))
    }
}

impl Contender for Domain {
    fn start(&mut self) -> Result<Box<dyn Events>> {
        if let Some(reserve) = self.reserve.take() {
            let root = root_of(self.rig.testbed.host("b"))?;
            reserve.release_as(move || vec![allocated_bytes(&root).unwrap_or(0)]);
        }
        let rig = self.rig.clone();
        self.under_way = Some(if self.mover == Mover::Decant {
            let request = MigrateVm { destination: Some("b".into()), parameters: None };
            Move::Decant(rig.testbed.insist(async |api| api.migrate_vm(NAME, &request).await)?.id)
        } else {
            let how =
                "--live --p2p --persistent --undefinesource --parallel --parallel-connections 16";
            let command = format!("migrate {how} {NAME} qemu+tcp://b/system");
            Move::Virsh(thread::spawn(move || rig.virsh("a", &command).map(|_| clock::now())))
        });
        Ok(Box::new(self.destination_events.take().expect("it starts once")))
    }

    fn finish(&mut self) -> Result<(Range<Seconds>, Mailbox)> {
        let copying = match self.under_way.take().expect("it was started") {
            Move::Decant(id) => {
                let migration = self.rig.await_end(id)?;
                ensure!(migration.phase == Phase::Completed, "{:?}", migration.failure);
                let at =
                    |milestone| reached(&migration, milestone).context("a milestone is missing");
                at(Milestone::Copying)?..at(Milestone::Ended)?
            }
            Move::Virsh(virsh) => {
                let end = virsh.join().expect("it does not panic")?;
                let job =
                    self.rig.virsh("b", &format!("domjobinfo {NAME} --completed --rawstats"))?;
                let bytes_and_rate = ["memory_processed", "memory_bps"].map(|key| kib(&job, key));
                let [Some(bytes), Some(rate)] = bytes_and_rate else { bail!("libvirt says {job}") };
                end - bytes as f64 / rate as f64..end
            }
        };
        Ok((copying, METAL.mailbox(&self.rig, "b")?))
    }

    fn cpu(&self) -> Seconds {
        let libvirtd = |host: &Host| host.libvirtd.as_ref().map_or(0.0, |it| it.daemon.cpu());
        let daemons: Seconds =
            self.rig.testbed.hosts.iter().map(|it| it.agent.cpu() + libvirtd(it)).sum();
        daemons + self.qemus_cpu.lock().values().sum::<Seconds>()
    }
}

/// Where the lab finds a host's files without entering it.
fn root_of(host: &Host) -> Result<String> {
    let inhabitant = host.libvirtd.as_ref().and_then(|it| it.locks.pid());
    Ok(format!("/proc/{}/root", inhabitant.context("virtlockd does not run")?))
}

fn qemu_pid(root: &str) -> Option<u32> {
    fs::read_to_string(format!("{root}/run/libvirt/qemu/{NAME}.pid")).ok()?.trim().parse().ok()
}

/// The guest's RAM on a host, be it anonymous or in libvirt's tmpfs.
fn allocated_bytes(root: &str) -> Option<u64> {
    let tmpfs = rustix::fs::statvfs(format!("{root}{}", Libvirtd::MEMORY_BACKING)).ok()?;
    let status = fs::read_to_string(format!("/proc/{}/status", qemu_pid(root)?)).ok()?;
    Some((tmpfs.f_blocks - tmpfs.f_bfree) * tmpfs.f_frsize + (kib(&status, "RssAnon")? << 10))
}

fn watch_qemus(rig: &Rig) -> Result<Arc<Mutex<BTreeMap<u32, Seconds>>>> {
    let roots = rig.testbed.hosts.iter().map(root_of).collect::<Result<Vec<_>>>()?;
    let readings = Arc::<Mutex<BTreeMap<_, _>>>::default();
    let written = readings.clone();
    thread::spawn(move || {
        loop {
            for pid in roots.iter().filter_map(|root| qemu_pid(root)) {
                written.lock().extend(cpu_without_vcpus(pid).map(|seconds| (pid, seconds)));
            }
            clock::sleep(0.02);
        }
    });
    Ok(readings)
}

/// `None` unless every vCPU is there.
fn cpu_without_vcpus(pid: u32) -> Option<Seconds> {
    let (all, threads) = (cpu(pid)?, fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten());
    let vcpus = threads.filter_map(|thread| {
        let is_vcpu = fs::read_to_string(thread.path().join("comm")).ok()?.starts_with("CPU ");
        cpu(format!("{pid}/task/{}", thread.file_name().display())).filter(|_| is_vcpu)
    });
    let vcpus: Vec<_> = vcpus.collect();
    (vcpus.len() as u64 == VCPUS).then(|| all - vcpus.iter().sum::<Seconds>())
}

/// QEMU's events on one host, as `virsh` prints them: `event STOP at 1799116193.000123 for ...`.
pub struct Printed(mpsc::Receiver<String>);

impl Printed {
    fn on(rig: &Rig, host: &str) -> Result<Self> {
        let mut virsh = Command::new("stdbuf");
        virsh.args(["-oL", "virsh", "qemu-monitor-event", "--loop"]).stdout(Stdio::piped());
        // It ends with the sandbox.
        let output = rig.testbed.host(host).enter(|| Ok(virsh.spawn()?.stdout))?;
        let (output, (lines, received)) = (output.expect("it was piped"), mpsc::channel());
        thread::spawn(move || {
            BufReader::new(output).lines().map_while(Result::ok).try_for_each(|it| lines.send(it))
        });
        Ok(Self(received))
    }
}

impl Events for Printed {
    fn time_of_next(&mut self, name: &str, patience: Duration) -> Result<Option<Seconds>> {
        let deadline = clock::now() + patience.as_secs_f64();
        while let Ok(line) = self.0.recv_timeout(clock::until(deadline)) {
            if let Some(rest) = line.strip_prefix(&format!("event {name} at ")) {
                let (time, _) = rest.split_once(' ').context("an event has no time")?;
                return Ok(Some(clock::from_unix_us(time.replace('.', "").parse()?)));
            }
        }
        Ok(None)
    }
}
