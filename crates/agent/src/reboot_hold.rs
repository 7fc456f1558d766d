//! Keeps a plain `reboot` from killing a host's guests.
//!
//! The hold is a unit of systemd's, so it outlasts a restart of the agent, and an operator can lift it.
//! The agent starts the unit when the first guest comes, and stops it when the last has gone.

use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// The package's unit for the agent sets it. Without it nothing is held, since another supervisor has no such unit.
pub const UNIT_VARIABLE: &str = "DECANT_REBOOT_HOLD";
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct RebootHold {
    pub unit: Option<String>,
    /// The unit may be active, or about to be.
    may_hold: AtomicBool,
}

impl RebootHold {
    /// An earlier agent may have left the unit active.
    pub fn new(unit: Option<String>) -> Self {
        Self { may_hold: unit.is_some().into(), unit }
    }

    /// While this is so, an empty host must not be called drained, since its reboot could be refused.
    /// Ask after finding the host empty.
    pub fn may_hold(&self) -> bool {
        self.may_hold.load(SeqCst)
    }

    /// Switches the unit if the host has filled or emptied since `was_held`, and returns the next
    /// `was_held`. `has_guests` gives `None` while that is not known, which changes nothing.
    pub fn follow(
        &self,
        was_held: Option<bool>,
        has_guests: impl Fn() -> Option<bool>,
        switch: impl FnOnce(&str),
    ) -> Option<bool> {
        if has_guests().is_none_or(|has_guests| Some(has_guests) == was_held) {
            return was_held;
        }
        // Look again with the flag up, or a report could call the host empty and free just before a start.
        self.may_hold.store(true, SeqCst);
        let must_hold = has_guests()?;
        switch(if must_hold { "start" } else { "stop" });
        self.may_hold.store(must_hold, SeqCst);
        Some(must_hold)
    }
}

/// A failure holds up neither a guest nor a drain. The unit may have been masked on purpose.
pub fn systemctl(verb: &str, unit: &str) {
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", "60", "systemctl", verb, "--", unit]).stdin(Stdio::null());
    let cause = match command.output() {
        Ok(output) if output.status.success() => return,
        Ok(output) => String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        Err(error) => error.to_string(),
    };
    tracing::warn!(cause, "cannot {verb} {unit}, which holds reboots while the host has guests");
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// The orders to systemd, as the host is seen to have guests or none. Each look takes one answer.
    fn orders(hold: &RebootHold, answers: &[Option<bool>]) -> String {
        let (answers, mut orders, mut was_held) = (RefCell::new(answers.iter()), Vec::new(), None);
        while answers.borrow().len() > 0 {
            let look = || *answers.borrow_mut().next().unwrap();
            was_held = hold.follow(was_held, look, |verb| {
                assert!(hold.may_hold(), "the host passes for free during a {verb}");
                orders.push(verb.to_owned());
            });
        }
        orders.join(" ")
    }

    #[test]
    fn a_reboot_is_held_from_the_first_guest_until_the_last_has_gone() {
        let (hold, [full, empty]) =
            (RebootHold::new(Some("hold".into())), [Some(true), Some(false)]);
        assert_eq!(orders(&hold, &[empty, empty, empty, full, full, full]), "stop start");
        assert!(hold.may_hold());
        assert_eq!(orders(&hold, &[full, full, None, empty, empty]), "start stop");
        assert!(!hold.may_hold());
    }

    #[test]
    fn a_guest_that_has_left_by_the_second_look_starts_no_hold() {
        let hold = RebootHold::new(Some("hold".into()));
        assert_eq!(orders(&hold, &[Some(true), Some(false)]), "stop");
        assert!(!hold.may_hold());
    }

    #[test]
    fn an_earlier_agents_hold_stays_until_libvirt_has_answered() {
        let hold = RebootHold::new(Some("hold".into()));
        assert_eq!(orders(&hold, &[None, None]), "");
        assert!(hold.may_hold());
    }
}
