//! QEMU's own migration, with every favour that was found to help it.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use decant_trust::Principal;
use decant_vmm::Monitor;
use rustix::process::Pid;
use serde_json::json;

use super::contender::{
    Contender, Events, connect, events_socket, fill, listen_at, time_of, tune_tcp, unpin_vcpus,
};
use super::{Mover, Trial};
use crate::clock::{self, Seconds};
use crate::qemu::Rig;
use crate::qemu::metal::{self, MAILBOX, Mailbox, VCPUS};
use crate::run::Reserve;
use crate::sandbox::DIRECTORY;
use crate::testbed::{Host, cpu, kib, tool};

const PORT: u16 = 4444;
const ZSTD_LIMIT_MS: u64 = 30;
/// The id of QEMU's credentials.
const TLS: &str = "tls";

/// The source's QEMU, and the destination's once the move has started. As under decant, that
/// starts after the clock does, and by default allocates its RAM as the pages come.
pub(super) struct Native<'a> {
    rig: &'a Rig,
    trial: &'a Trial,
    reserve: Option<Reserve>,
    source: Qemu,
    /// The destination's own arguments.
    incoming: String,
    /// With the time at which it was ready for pages.
    destination: Option<(Qemu, Seconds)>,
}

struct Qemu {
    pid: u32,
    monitor: Monitor,
    vcpu_threads: Vec<Pid>,
    mailbox_address: u64,
}

impl<'a> Native<'a> {
    pub fn boot(rig: &'a Rig, trial: &'a Trial) -> Result<(Self, Mailbox)> {
        let [a, b] = ["a", "b"].map(|name| rig.testbed.host(name));
        let source = Qemu::launch(rig, a, trial, &prepare_tls(rig, a, "client")?, None)?;
        let incoming = format!("-incoming defer {}", prepare_tls(rig, b, "server")?);
        let mailbox = source.mailbox()?;
        fill(&mailbox, trial)?;
        // Postcopy discards the dirty pages, and allocates them again.
        let again_mib = if trial.mover == Mover::Postcopy { trial.work.hot_mib } else { 0 };
        let reserve = Reserve::of((trial.work.memory_mib + again_mib) << 20, 0)?;
        Ok((Self { rig, trial, reserve, source, incoming, destination: None }, mailbox))
    }
}

impl Contender for Native<'_> {
    fn start(&mut self) -> Result<Box<dyn Events>> {
        let host = self.rig.testbed.host("b");
        let reserve = self.reserve.take();
        let mut destination = Qemu::launch(self.rig, host, self.trial, &self.incoming, reserve)?;
        let uri = json!({ "uri": format!("tcp:{}:{PORT}", host.address.ip()) });
        destination.monitor.call("migrate-incoming", uri.clone())?;
        let events = connect(&events_socket("b"))?;
        self.destination = Some((destination, clock::now()));

        let monitor = &mut self.source.monitor;
        monitor.call("migrate", uri)?;
        if self.trial.mover == Mover::Postcopy {
            await_first_pass(monitor, self.trial.work.pages())?;
            monitor.call("migrate-start-postcopy", json!({}))?;
        }
        Ok(Box::new(events))
    }

    fn finish(&mut self) -> Result<(Range<Seconds>, Mailbox)> {
        let (destination, ready) = self.destination.as_mut().expect("it was started");
        let end = destination.monitor.await_event(|it| it["data"]["status"] == "completed")?;
        Ok((*ready..time_of(&end)?, destination.mailbox()?))
    }

    fn cpu(&self) -> Seconds {
        self.source.cpu() + self.destination.as_ref().map_or(0.0, |(qemu, _)| qemu.cpu())
    }
}

impl Qemu {
    fn launch(
        rig: &Rig,
        host: &Host,
        trial: &Trial,
        more: &str,
        reserve: Option<Reserve>,
    ) -> Result<Self> {
        let socket = Path::new(DIRECTORY).join(format!("{}.qmp", host.name));
        let (mib, commands) = (trial.work.memory_mib, listen_at(&socket));
        let events = listen_at(&events_socket(&host.name));
        let prealloc = if trial.prealloc { "on" } else { "off" };
        let arguments = format!(
            "-nodefaults -no-user-config -display none -no-reboot -serial null \
             -global apic-common.vapic=off \
             -machine pc-q35-10.0,memory-backend=ram,smm=off -accel kvm -cpu host,vmx=off,svm=off \
             -smp {VCPUS} -m {mib}M -qmp {commands} -qmp {events} {more} \
             -object memory-backend-ram,id=ram,size={mib}M,prealloc={prealloc},prealloc-threads=8"
        );
        let mut command = Command::new("qemu-system-x86_64");
        command.args(arguments.split_whitespace()).arg("-kernel").arg(metal::image(rig)?);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        // It ends with the sandbox.
        let pid = host.enter_pinned(|| Ok(tune_tcp().and_then(|()| command.spawn())?.id()))?;
        if let Some(reserve) = reserve {
            let status = format!("/proc/{pid}/status");
            let resident = move || kib(&fs::read_to_string(&status).ok()?, "RssAnon");
            reserve.release_as(move || vec![resident().unwrap_or(0) << 10]);
        }

        let mut monitor = connect(&socket)?;
        configure(&mut monitor, trial)?;
        let vcpu_threads = unpin_vcpus(host, &mut monitor)?;
        let question = json!({ "command-line": format!("gpa2hva {MAILBOX}") });
        let answer = monitor.call("human-monitor-command", question)?;
        let mailbox_address = metal::mailbox_address(answer.as_str().unwrap_or_default())?;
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

/// QEMU syncs its dirty bitmap at the end of each pass, and 11.1 does so during the first too.
fn await_first_pass(monitor: &mut Monitor, pages: u64) -> Result<()> {
    loop {
        monitor.await_event(|event| event["data"]["pass"].as_u64() >= Some(2))?;
        let ram = &monitor.call("query-migrate", json!({}))?["ram"];
        let count = |kind| ram[kind].as_u64().context("QEMU does not count its pages");
        if count("normal")? + count("duplicate")? >= pages {
            return Ok(());
        }
    }
}

/// If the testbed has TLS, gives the arguments for mutual TLS with the host's certificate and the
/// cipher that decant uses. `endpoint` is `client` or `server`.
fn prepare_tls(rig: &Rig, host: &Host, endpoint: &str) -> Result<String> {
    let Some(certs) = rig.testbed.trust.directory(&Principal::Host(host.name.clone()))? else {
        return Ok(String::new());
    };
    symlink("ca.pem", certs.join("ca-cert.pem"))?;
    for file in ["cert.pem", "key.pem"] {
        symlink(file, certs.join(format!("{endpoint}-{file}")))?;
    }
    // Without this file a server spends seconds on making its own parameters.
    let standard = tool("openssl", "genpkey -genparam -algorithm DH -pkeyopt group:ffdhe2048", "")?;
    fs::write(certs.join("dh-params.pem"), standard)?;
    // QEMU's own check wants a key that may encipher, which TLS 1.3 has no use for.
    Ok(format!(
        "-object tls-creds-x509,id={TLS},dir={},endpoint={endpoint},verify-peer=on,\
         sanity-check=off,priority=NORMAL:-CIPHER-ALL:+AES-128-GCM",
        certs.display()
    ))
}

fn configure(monitor: &mut Monitor, trial: &Trial) -> Result<()> {
    let (capabilities, limit_ms): (&[&str], _) = match trial.mover {
        Mover::Multifd(limit_ms) => (&["events", "multifd"], limit_ms),
        Mover::Zstd { .. } => (&["events", "multifd"], ZSTD_LIMIT_MS),
        Mover::AutoConverge(limit_ms) => (&["events", "multifd", "auto-converge"], limit_ms),
        Mover::Xbzrle(limit_ms) => (&["events", "xbzrle"], limit_ms),
        // The low limit keeps the first pass whole.
        _ => (&["events", "postcopy-ram", "postcopy-preempt"], 1),
    };
    monitor.enable(capabilities)?;
    let (compression, channels) = match trial.mover {
        Mover::Zstd { channels } => ("zstd", channels),
        _ => ("none", 16),
    };
    let parameters = json!({
        "max-bandwidth": 1_u64 << 40,
        "max-postcopy-bandwidth": 0,
        "tls-creds": if trial.tls { TLS } else { "" },
        "tls-hostname": Principal::Host("b".into()).server_name().to_str(),
        "multifd-channels": channels,
        "multifd-compression": compression,
        "multifd-zstd-level": 1,
        "downtime-limit": limit_ms,
        // The cache is direct-mapped, so this size has room for every page that the guest rewrites.
        "xbzrle-cache-size": (2 * trial.work.hot_mib).next_power_of_two() << 20,
    });
    Ok(monitor.call("migrate-set-parameters", parameters).map(drop)?)
}
