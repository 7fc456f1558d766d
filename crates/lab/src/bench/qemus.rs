//! Watches libvirt's QEMUs from outside: their events, CPU time and RAM. It also keeps their
//! threads on the right cores, since libvirt gives each new QEMU all of the machine's.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::Pid;

use super::contender::Events;
use crate::clock::{self, Seconds};
use crate::libvirt::Rig;
use crate::run::Reserve;
use crate::testbed::{Host, Libvirtd, cpu, kib};

const INTERVAL: Seconds = 0.02;

/// Every QEMU that a rig's hosts have had.
pub struct Qemus {
    rig: Arc<Rig>,
    /// Where the lab finds each host's files without entering it.
    roots: Vec<String>,
    by_pid: Mutex<BTreeMap<u32, Qemu>>,
}

#[derive(Clone, Default)]
struct Qemu {
    host: usize,
    /// The last reading of each vCPU's CPU time, which outlives its thread.
    vcpus: BTreeMap<i32, Seconds>,
    /// The same for the whole process.
    cpu: Seconds,
}

impl Qemus {
    /// Watches until the sandbox ends.
    pub fn watch(rig: Arc<Rig>) -> Result<Arc<Self>> {
        let root = |host: &Host| {
            let inhabitant = host.libvirtd.as_ref().and_then(|it| it.locks.pid());
            Ok(format!("/proc/{}/root", inhabitant.context("virtlockd does not run")?))
        };
        let roots = rig.testbed.hosts.iter().map(root).collect::<Result<_>>()?;
        let qemus = Arc::new(Self { rig, roots, by_pid: Mutex::default() });
        qemus.look();
        let watched = qemus.clone();
        thread::spawn(move || {
            loop {
                clock::sleep(INTERVAL);
                watched.look();
            }
        });
        Ok(qemus)
    }

    /// The CPU time so far of the agents, the libvirtds, and all of the QEMUs but their vCPUs.
    pub fn movers_cpu(&self) -> Seconds {
        let libvirtd = |host: &Host| host.libvirtd.as_ref().map_or(0.0, |it| it.daemon.cpu());
        let daemons = self.rig.testbed.hosts.iter().map(|it| it.agent.cpu() + libvirtd(it));
        let without_vcpus = |it: &Qemu| it.cpu - it.vcpus.values().sum::<Seconds>();
        daemons.chain(self.by_pid.lock().values().map(without_vcpus)).sum()
    }

    /// Frees the reserve as the hosts allocate guests' RAM, be it anonymous or in a tmpfs.
    pub fn feed(self: Arc<Self>, reserve: Reserve) {
        let in_tmpfs = |root| {
            let tmpfs = rustix::fs::statvfs(format!("{root}{}", Libvirtd::MEMORY_BACKING));
            tmpfs.map_or(0, |it| (it.f_blocks - it.f_bfree) * it.f_frsize)
        };
        let anonymous_kib =
            |pid| kib(&fs::read_to_string(format!("/proc/{pid}/status")).ok()?, "RssAnon");
        reserve.release_as(move || {
            let mut bytes = Vec::from_iter(self.roots.iter().cloned().map(in_tmpfs));
            let qemus = Vec::from_iter(self.by_pid.lock().iter().map(|(&pid, it)| (pid, it.host)));
            // The first host is the source.
            for (pid, host) in qemus.into_iter().filter(|&(_, host)| host > 0) {
                bytes[host] += anonymous_kib(pid).unwrap_or(0) << 10;
                bytes[host] += Libvirtd::own_tmpfs_bytes(pid).unwrap_or(0);
            }
            bytes
        });
    }

    fn look(&self) {
        for (host, root) in self.roots.iter().enumerate() {
            let files = fs::read_dir(format!("{root}/run/libvirt/qemu")).into_iter().flatten();
            let pid_files = (files.flatten().map(|it| it.path()))
                .filter(|it| it.extension() == Some("pid".as_ref()) && !it.ends_with("driver.pid"));
            for pid in pid_files.filter_map(|it| fs::read_to_string(it).ok()?.trim().parse().ok()) {
                let known = self.by_pid.lock().get(&pid).cloned();
                let mut qemu = known.unwrap_or(Qemu { host, ..Qemu::default() });
                qemu.look(pid, &self.rig.testbed.hosts[host]);
                self.by_pid.lock().insert(pid, qemu);
            }
        }
    }
}

impl Qemu {
    /// A thread may end at any moment, so a failure to read or pin one means nothing.
    fn look(&mut self, pid: u32, host: &Host) {
        self.cpu = cpu(pid).unwrap_or(self.cpu);
        let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        for id in threads.filter_map(|it| it.file_name().to_str()?.parse().ok()) {
            let (task, thread) = (format!("{pid}/task/{id}"), Pid::from_raw(id).expect("not 0"));
            let name = || fs::read_to_string(format!("/proc/{task}/comm")).unwrap_or_default();
            if self.vcpus.contains_key(&id) || name().starts_with("CPU ") {
                self.vcpus.extend(cpu(&task).map(|seconds| (id, seconds)));
                _ = host.unpin(thread);
            } else {
                _ = host.pin(thread);
            }
        }
    }
}

/// The events of one host's QEMUs.
pub struct Printed(mpsc::Receiver<Event>);

/// What `virsh` prints as `event STOP at 1799116193.000123 for domain 'web': <null>`.
pub struct Event {
    pub name: String,
    pub at: Seconds,
    pub domain: String,
    pub details: String,
}

impl Event {
    fn parse(line: String) -> Option<Self> {
        let (name, rest) = line.strip_prefix("event ")?.split_once(" at ")?;
        let (time, rest) = rest.split_once(" for domain '")?;
        let (domain, details) = rest.split_once("': ")?;
        let at = clock::from_unix_us(time.replace('.', "").parse().ok()?);
        Some(Self { name: name.into(), at, domain: domain.into(), details: details.into() })
    }
}

impl Printed {
    pub fn on(rig: &Rig, host: &str) -> Result<Self> {
        let mut virsh = Command::new("stdbuf");
        virsh.args(["-oL", "virsh", "qemu-monitor-event", "--loop"]).stdout(Stdio::piped());
        // It ends with the sandbox.
        let output = rig.testbed.host(host).enter(|| Ok(virsh.spawn()?.stdout))?;
        let (output, (events, received)) = (output.expect("it was piped"), mpsc::channel());
        thread::spawn(move || {
            let lines = BufReader::new(output).lines().map_while(Result::ok);
            lines.filter_map(Event::parse).try_for_each(|it| events.send(it))
        });
        Ok(Self(received))
    }

    /// The events that have come since the last call.
    pub fn take(&self) -> Vec<Event> {
        self.0.try_iter().collect()
    }
}

impl Events for Printed {
    fn time_of_next(&mut self, name: &str, patience: Duration) -> Result<Option<Seconds>> {
        let deadline = clock::now() + patience.as_secs_f64();
        let mut events = std::iter::from_fn(|| self.0.recv_timeout(clock::until(deadline)).ok());
        Ok(events.find(|event| event.name == name).map(|event| event.at))
    }
}
