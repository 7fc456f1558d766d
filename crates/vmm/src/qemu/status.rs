//! Whether QEMU has stopped its guest, and why.

use std::io;

use serde_json::json;

use super::Monitor;

/// QEMU's run states, by what decant does about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// The guest runs, or waits for decant to start it or to finish a migration. Or it has suspended
    /// itself to RAM: QEMU carries that state through a migration, and `cont` leaves it asleep.
    Normal,
    /// A disk request failed. `cont` retries the request.
    IoError,
    /// Stopped through another monitor, or by a migration that QEMU could not undo.
    Paused,
    /// The guest has come to an end, for this reason. It must not be resumed or moved.
    Halted(&'static str),
}

impl Status {
    pub fn query(monitor: &mut Monitor) -> io::Result<Self> {
        Ok(match monitor.call("query-status", json!({}))?["status"].as_str().unwrap_or_default() {
            "running" | "suspended" | "prelaunch" | "inmigrate" | "finish-migrate"
            | "postmigrate" => Self::Normal,
            "io-error" => Self::IoError,
            "guest-panicked" => Self::Halted("guest-panicked: the guest's kernel has panicked"),
            "internal-error" => {
                Self::Halted("internal-error: KVM cannot run the guest any further")
            }
            "shutdown" => Self::Halted("shutdown: the guest has powered itself off"),
            "watchdog" => Self::Halted("watchdog: the guest's watchdog has expired"),
            _ => Self::Paused,
        })
    }

    /// Why the guest does not run, for an operator.
    pub fn reason(self, monitor: &mut Monitor) -> io::Result<Option<String>> {
        let cause = match self {
            Self::Normal => return Ok(None),
            Self::IoError => format!("io-error: {}; retrying every second", failed_disk(monitor)?),
            Self::Paused => "paused".into(),
            Self::Halted(cause) => cause.into(),
        };
        Ok(Some(format!("QEMU has stopped the guest ({cause})")))
    }
}

/// Describes the disk error without any of QEMU's own text, which a guest that has taken QEMU over
/// would choose.
fn failed_disk(monitor: &mut Monitor) -> io::Result<String> {
    let disks = monitor.call("query-block", json!({}))?;
    let mut disks = disks.as_array().into_iter().flatten().enumerate();
    let failed = disks.find_map(|(index, disk)| match disk["io-status"].as_str()? {
        "nospace" => Some(format!("the storage of disk {index} is full")),
        "failed" => Some(format!("the storage of disk {index} has failed")),
        _ => None,
    });
    Ok(failed.unwrap_or_else(|| "a disk request failed".into()))
}
