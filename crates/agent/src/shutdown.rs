//! Whether the host has been told to go down later, as by `shutdown -r +10`, and whether it has
//! soft-rebooted.

use std::path::Path;
use std::process::{Command, Stdio};

/// logind keeps this file until the shutdown has begun or is cancelled.
const SCHEDULE: &str = "/run/systemd/shutdown/scheduled";

pub fn is_scheduled() -> bool {
    std::fs::read(SCHEDULE).is_ok_and(|it| is_real(&String::from_utf8_lossy(&it)))
}

/// `shutdown -k` only warns the users, and has a mode such as `dry-reboot`.
fn is_real(schedule: &str) -> bool {
    let mode = schedule.lines().find_map(|line| line.strip_prefix("MODE="));
    mode.is_some_and(|mode| !mode.starts_with("dry-"))
}

/// See [`Report::soft_reboots`](decant_api::agent::Report::soft_reboots).
pub fn soft_reboots() -> Option<u32> {
    if !Path::new("/run/systemd/system").is_dir() {
        return None;
    }
    let output = Command::new("timeout")
        .args(["--signal=KILL", "5", "systemctl", "show", "--value", "--property=SoftRebootsCount"])
        .stdin(Stdio::null())
        .output()
        .ok()
        .filter(|output| output.status.success())?;
    match String::from_utf8_lossy(&output.stdout).trim() {
        "" => Some(0),
        count => count.parse().ok(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_warning_alone_is_no_shutdown() {
        let is_real = |mode| super::is_real(&format!("USEC=1\nWARN_WALL=1\nMODE={mode}\n"));
        assert_eq!(["reboot", "poweroff", "dry-reboot"].map(is_real), [true, true, false]);
    }
}
