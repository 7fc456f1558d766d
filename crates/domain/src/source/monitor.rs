//! Lets a guest that stays run again by QEMU's own commands, where libvirt cannot.

use std::io;
use std::time::Duration;

use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};
use decant_vmm::Process;
use decant_vmm::qemu::Monitor;
use serde_json::{Value, json};

use crate::carrier::sockets::private_directory;
use crate::machine::source::Status;
use crate::resume_blocker;
use crate::storage::nbd_server;
use crate::storage::network::samples;

/// QEMU serves one client at a time, and a libvirtd that has just started may be that one.
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
const RESUME_TIMEOUT: Duration = Duration::from_secs(30);

impl Status {
    /// From the reply to `query-status`.
    pub(super) fn of(reply: &Value) -> Self {
        match reply["status"].as_str() {
            Some("paused") => Self::Paused,
            Some("postmigrate") => Self::Sent,
            _ => Self::Other,
        }
    }
}

pub(super) fn open(qemu: &Process) -> io::Result<Monitor> {
    Monitor::connect(&private_directory(qemu)?.join("monitor.sock"), GREETING_TIMEOUT)
}

pub(super) fn resume(mut monitor: Monitor, qemu: &Process, domain: &Domain) -> io::Result<()> {
    monitor.allow(RESUME_TIMEOUT);
    // QEMU's stream waits in its pause for a word from libvirtd.
    monitor.call("migrate_cancel", json!({}))?;
    if Status::of(&monitor.call("query-status", json!({}))?) != Status::Other {
        if samples::has_server(qemu) {
            nbd_server::STOP.iter().for_each(|command| _ = monitor.call(command, json!({})));
        }
        // The blocker may be down already. If it stays up, `cont` says so.
        _ = monitor.call("blockdev-del", json!({ "node-name": resume_blocker::BLOCKER }));
        monitor.call("cont", json!({}))?;
        tracing::warn!(vm = domain.name, "the guest stays, and runs without libvirtd");
    }
    Ok(())
}

/// A QEMU that has sent a sleeping guest refuses to wake it, and aborts at `cont`. But a PC wakes by a
/// reset, after which its firmware finds in the CMOS that the guest was asleep.
pub(super) fn wake_if_sent(job: &mut Connection, domain: &Domain) -> Result<(), Error> {
    if job.qmp(domain, "query-status", json!({}))?["status"] == "postmigrate" {
        // With `<on_reboot>destroy</on_reboot>`, the reset would end QEMU.
        job.qmp(domain, "set-action", json!({ "reboot": "reset" }))?;
        job.qmp(domain, "system_reset", json!({}))?;
    }
    // An earlier agent may have died before it could put that action back.
    if DomainXml::parse(&job.xml(domain, XmlView::Live)?)?.ends_on_reboot() {
        job.qmp(domain, "set-action", json!({ "reboot": "shutdown" }))?;
    }
    // QEMU makes the reset before it takes another command.
    if job.qmp(domain, "query-status", json!({}))?["status"] == "prelaunch" {
        job.qmp(domain, "cont", json!({}))?;
    }
    Ok(())
}
