//! A QEMU after 10.0 whose migration fails in the pause, while the resume blocker is up.
//!
//! It cannot activate its block nodes, and then stays in the state `finish-migrate`, which no command
//! of the monitor ends. Its debugger's `continue` does, by the very call that QEMU has skipped. See
//! `journal/bug-l38-blocker-freezes-a-failed-stream.md`. So does any QEMU whose postcopy has broken
//! before libvirt knew of it.

use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, Error};
use serde_json::json;

use crate::disks::activation;
use crate::resume_blocker::{self, give_file};

const CHARDEV: &str = "decant-continue";

/// In GDB's remote protocol.
const CONTINUE: &[u8] = b"$c#63";
/// QEMU takes both under one hold of its lock, so no vCPU runs in between.
const CONTINUE_AND_INTERRUPT: &[u8] = b"$c#63\x03";

const TIMEOUT: Duration = Duration::from_secs(5);

/// Whether a QEMU that was seen in `finish-migrate` would stay there.
pub(crate) fn is_stuck(connection: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    let migration = connection.qmp(domain, "query-migrate", json!({}))?;
    match migration["status"].as_str() {
        Some("failed" | "cancelled") => resume_blocker::follows_stream(connection, domain),
        status => Ok(status == Some("postcopy-paused")),
    }
}

/// Does what such a QEMU would have done with no blocker, which must be down by now: it takes its
/// disks back, and runs a guest that `was_running`. Any other QEMU is left as it is. It may be repeated.
pub(crate) fn release(
    connection: &mut Connection,
    domain: &Domain,
    was_running: bool,
) -> Result<(), Error> {
    detach_debugger(connection, domain)?;
    if !is_finishing(connection, domain)? || !is_stuck(connection, domain)? {
        return Ok(());
    }
    // This fails while another QEMU has the disks' locks. A write to an inactive disk would abort this one.
    activation::activate(connection, domain)?;
    let packets = if was_running { CONTINUE } else { CONTINUE_AND_INTERRUPT };
    let input = give_file(domain, CHARDEV, packets)?;
    let backend = json!({ "type": "file", "data": { "in": input, "out": "/dev/null" } });
    connection.qmp(domain, "chardev-add", json!({ "id": CHARDEV, "backend": backend }))?;
    let said = set_debugger(connection, domain, &format!("chardev:{CHARDEV}"))?;
    let deadline = Instant::now() + TIMEOUT;
    while is_finishing(connection, domain)? {
        if Instant::now() > deadline {
            return Err(Error::Monitor(format!("it stays in its failed migration: {said}")));
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    detach_debugger(connection, domain)
}

fn is_finishing(connection: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    Ok(connection.qmp(domain, "query-status", json!({}))?["status"] == "finish-migrate")
}

fn detach_debugger(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let devices = connection.qmp(domain, "query-chardev", json!({}))?;
    match devices.as_array().into_iter().flatten().find(|it| it["label"] == CHARDEV) {
        None => Ok(()),
        // The debugger takes its device with it.
        Some(device) if device["frontend-open"] == true => {
            set_debugger(connection, domain, "none").map(drop)
        }
        Some(_) => connection.qmp(domain, "chardev-remove", json!({ "id": CHARDEV })).map(drop),
    }
}

/// Gives the human monitor's answer, which does not tell a failure from a success.
fn set_debugger(libvirt: &mut Connection, domain: &Domain, device: &str) -> Result<String, Error> {
    let command = json!({ "command-line": format!("gdbserver {device}") });
    let said = libvirt.qmp(domain, "human-monitor-command", command)?;
    Ok(said.as_str().unwrap_or_default().trim().into())
}
