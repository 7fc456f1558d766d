//! What a guest that stays needs before its move's job is ended, or while libvirtd is away.

use std::io;
use std::time::Duration;

use decant_libvirt::Connection;
use decant_vmm::Error;
use decant_vmm::qemu::Monitor;
use serde_json::json;

use super::Departure;
use crate::carrier::sockets::private_directory;
use crate::record::Pause;
use crate::resume_blocker;
use crate::storage::images::activation;
use crate::storage::network::samples;

/// QEMU serves one client at a time, and a libvirtd that has just started may be that one.
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
const RESUME_TIMEOUT: Duration = Duration::from_secs(30);

impl Departure {
    /// Removes what keeps QEMU from activating its disks: the bar, and any export for their samples.
    pub(super) fn allow_resume(&self, connection: &mut Connection) -> Result<(), Error> {
        let domain = &self.copy.domain;
        samples::stop_leftover_server(connection, (domain, self.copy.process()?));
        resume_blocker::allow_resume(connection, domain).map_err(|it| self.copy.blame("resume", it))
    }

    /// A call that waits for the job runs as soon as that ends, and aborts a QEMU before 10.0 if it finds
    /// the disks inactive.
    pub(super) fn take_disks_back(&self, connection: &mut Connection) -> Result<(), Error> {
        let (domain, failed) = (&self.copy.domain, |error| self.copy.blame("resume", error));
        let mut ask = |command| connection.qmp(domain, command, json!({})).map_err(failed);
        if ask("query-version")?["qemu"]["major"].as_u64() >= Some(10)
            || !is_stopped(&ask("query-status")?)
        {
            return Ok(());
        }
        self.allow_resume(connection)?;
        activation::forestall_abort(connection, domain).map_err(failed)
    }

    /// Lets the guest run by QEMU's own monitor, which is free while libvirtd is dead. The next libvirtd
    /// finds it running. The rest of the resume, which takes its leases again, must still follow.
    pub(super) fn resume_without_libvirtd(&self) -> Result<(), Error> {
        let record = self.copy.record();
        if self.pause_reached() == Pause::None || record.stays_paused || record.is_suspended {
            return Ok(());
        }
        let failed = |error: io::Error| self.copy.blame("resume without libvirtd", error);
        let socket = private_directory(self.copy.process()?).map_err(failed)?.join("monitor.sock");
        let mut monitor = Monitor::connect(&socket, GREETING_TIMEOUT).map_err(failed)?;
        monitor.allow(RESUME_TIMEOUT);
        self.set_pause(Pause::Asked)?;
        // QEMU's stream waits in its pause for a word from libvirtd.
        monitor.call("migrate_cancel", json!({})).map_err(failed)?;
        if is_stopped(&monitor.call("query-status", json!({})).map_err(failed)?) {
            if samples::has_server(self.copy.process()?) {
                _ = monitor.call("nbd-server-stop", json!({}));
            }
            // The blocker may be down already. If it stays up, `cont` says so.
            _ = monitor.call("blockdev-del", json!({ "node-name": resume_blocker::BLOCKER }));
            monitor.call("cont", json!({})).map_err(failed)?;
            tracing::warn!(vm = record.name, "the guest stays, and runs without libvirtd");
        }
        Ok(())
    }
}

/// Whether `query-status` shows a guest that a move has stopped, and that no stream is still sending.
fn is_stopped(status: &serde_json::Value) -> bool {
    matches!(status["status"].as_str(), Some("paused" | "postmigrate"))
}
