//! QEMU's own migration, with every favour that was found to help it.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use decant_vmm::Monitor;
use serde_json::json;

use super::trial::{Contender, connect, events_socket, listen_at, time_of};
use super::{Mover, Trial};
use crate::clock::Seconds;
use crate::qemu::Rig;
use crate::qemu::metal::{self, MAILBOX, Mailbox, VCPUS};
use crate::run::Reserve;
use crate::sandbox::DIRECTORY;
use crate::testbed::{Host, cpu, kib};

const PORT: u16 = 4444;

/// Two QEMUs. The destination has started and allocated its RAM before the clock does.
pub(super) struct Native {
    source: Qemu,
    destination: Qemu,
    destination_events: Option<Monitor>,
    uri: String,
    mover: Mover,
}

struct Qemu {
    pid: u32,
    monitor: Monitor,
    vcpu_threads: Vec<u64>,
    mailbox_address: u64,
}

impl Native {
    pub fn boot(rig: &Rig, trial: &Trial) -> Result<(Self, Mailbox)> {
        let [a, b] = ["a", "b"].map(|name| rig.testbed.host(name));
        let source = Qemu::launch(rig, a, trial, "")?;
        let mut destination = Qemu::launch(rig, b, trial, "-incoming defer")?;
        let uri = format!("tcp:{}:{PORT}", b.address.ip());
        destination.monitor.call("migrate-incoming", json!({ "uri": uri }))?;
        let mailbox = source.mailbox()?;
        mailbox.set_to(trial.work)?;
        // Postcopy discards the RAM that was allocated, and allocates it again.
        let needed = (trial.work.memory_mib + trial.work.hot_mib) << 20;
        if trial.mover == Mover::Postcopy
            && let Some(reserve) = Reserve::of(needed, 0)?
        {
            let status = format!("/proc/{}/status", destination.pid);
            let resident = move || kib(&fs::read_to_string(&status).ok()?, "RssAnon");
            reserve.release_as(move || vec![resident().unwrap_or(0) << 10]);
        }
        let destination_events = Some(connect(&events_socket("b"))?);
        Ok((Self { source, destination, destination_events, uri, mover: trial.mover }, mailbox))
    }
}

impl Contender for Native {
    fn start(&mut self) -> Result<Monitor> {
        let events = self.destination_events.take().expect("it is started once");
        let monitor = &mut self.source.monitor;
        monitor.call("migrate", json!({ "uri": self.uri }))?;
        if self.mover == Mover::Postcopy {
            // Its second look at the dirty pages marks the end of the first pass.
            monitor.await_event(|event| event["data"]["pass"] == 2)?;
            monitor.call("migrate-start-postcopy", json!({}))?;
        }
        Ok(events)
    }

    fn finish(&mut self) -> Result<(Seconds, Mailbox)> {
        let end = self.destination.monitor.await_event(|it| it["data"]["status"] == "completed")?;
        Ok((time_of(&end)?, self.destination.mailbox()?))
    }

    fn cpu(&self) -> Seconds {
        self.source.cpu() + self.destination.cpu()
    }
}

impl Qemu {
    fn launch(rig: &Rig, host: &Host, trial: &Trial, more: &str) -> Result<Self> {
        let socket = Path::new(DIRECTORY).join(format!("{}.qmp", host.name));
        let (mib, commands) = (trial.work.memory_mib, listen_at(&socket));
        let events = listen_at(&events_socket(&host.name));
        let arguments = format!(
            "-nodefaults -no-user-config -display none -no-reboot -serial null \
             -global apic-common.vapic=off \
             -machine pc-q35-10.0,memory-backend=ram,smm=off -accel kvm -cpu host,vmx=off,svm=off \
             -smp {VCPUS} -m {mib}M -qmp {commands} -qmp {events} {more} \
             -object memory-backend-ram,id=ram,size={mib}M,prealloc=on,prealloc-threads=8"
        );
        let mut command = Command::new("qemu-system-x86_64");
        command.args(arguments.split_whitespace()).arg("-kernel").arg(metal::image(rig)?);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        // It ends with the sandbox.
        let pid = host.enter(|| Ok(tune_tcp().and_then(|()| command.spawn())?.id()))?;

        let mut monitor = connect(&socket)?;
        configure(&mut monitor, trial)?;
        let vcpus = monitor.call("query-cpus-fast", json!({}))?;
        let vcpus = vcpus.as_array().into_iter().flatten();
        let vcpu_threads = vcpus.filter_map(|vcpu| vcpu["thread-id"].as_u64()).collect();
        let question = json!({ "command-line": format!("gpa2hva {MAILBOX}") });
        let answer = monitor.call("human-monitor-command", question)?;
        let (_, address) = answer.as_str().and_then(|it| it.rsplit_once("0x")).context("no RAM")?;
        let mailbox_address = u64::from_str_radix(address.trim(), 16)?;
        Ok(Self { pid, monitor, vcpu_threads, mailbox_address })
    }

    fn mailbox(&self) -> Result<Mailbox> {
        Mailbox::at(Path::new(&format!("/proc/{}/mem", self.pid)), self.mailbox_address)
    }

    fn cpu(&self) -> Seconds {
        let vcpus = self.vcpu_threads.iter().map(|thread| format!("{}/task/{thread}", self.pid));
        cpu(self.pid).unwrap_or(0.0) - vcpus.filter_map(cpu).sum::<Seconds>()
    }
}

/// With BBR its single stream is slower, and with larger buffers its faults wait longer.
fn tune_tcp() -> std::io::Result<()> {
    fs::write("/proc/sys/net/ipv4/tcp_congestion_control", "reno")?;
    fs::write("/proc/sys/net/ipv4/tcp_rmem", "4096 65536 1048576")?;
    fs::write("/proc/sys/net/ipv4/tcp_wmem", "4096 65536 1048576")
}

fn configure(monitor: &mut Monitor, trial: &Trial) -> Result<()> {
    let (capabilities, limit_ms): (&[&str], _) = match trial.mover {
        Mover::Multifd(limit_ms) => (&["events", "multifd"], limit_ms),
        Mover::AutoConverge(limit_ms) => (&["events", "multifd", "auto-converge"], limit_ms),
        Mover::Xbzrle(limit_ms) => (&["events", "xbzrle"], limit_ms),
        // The low limit keeps the first pass whole.
        _ => (&["events", "postcopy-ram", "postcopy-preempt"], 1),
    };
    monitor.enable(capabilities)?;
    let parameters = json!({
        "max-bandwidth": 1_u64 << 40,
        "max-postcopy-bandwidth": 0,
        "multifd-channels": 16,
        "downtime-limit": limit_ms,
        // The cache is direct-mapped, so this size has room for every page that the guest rewrites.
        "xbzrle-cache-size": (2 * trial.work.hot_mib).next_power_of_two() << 20,
    });
    Ok(monitor.call("migrate-set-parameters", parameters).map(drop)?)
}
