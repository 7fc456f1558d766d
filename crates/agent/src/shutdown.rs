//! Whether the host has been told to go down later, as by `shutdown -r +10`.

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

#[cfg(test)]
mod tests {
    #[test]
    fn a_warning_alone_is_no_shutdown() {
        let is_real = |mode| super::is_real(&format!("USEC=1\nWARN_WALL=1\nMODE={mode}\n"));
        assert_eq!(["reboot", "poweroff", "dry-reboot"].map(is_real), [true, true, false]);
    }
}
