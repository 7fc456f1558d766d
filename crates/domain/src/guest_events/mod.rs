//! A guest's own events outlive a move.
//!
//! libvirt acts on a panic, a watchdog's dump and the power-off of a reboot in threads that need the
//! domain's job. They wait 30 s for it. Then the event is lost, and for a reboot libvirt kills QEMU.
//! Meanwhile libvirt calls the stop `paused (migration)`. So each job that a move holds is
//! [watched](watch), and [`decide`] says what the move does:
//!
//! | when | the guest has stopped for libvirt to act | a reboot is pending, and the guest runs on |
//! | --- | --- | --- |
//! | set-up, precopy, pause | The move fails, and ends its job. | The state carries [the reboot](reboot). |
//! | postcopy | The job is ended, and opened again once the guest runs. | libvirt on the destination has it. |
//!
//! The [`watchdog`] is held while pages are missing. See `journal/guest-events.md`.

pub mod arrival;
pub mod log;
mod ports;
pub mod reboot;
pub mod stop;
pub mod watch;
pub mod watchdog;

use decant_libvirt::{Connection, Domain, Error, QemuEvent};
use serde_json::json;

use crate::read_status;

/// What QEMU says of its guest, as far as a move cares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RunState {
    /// The guest runs, sleeps, or goes on at a resume.
    #[default]
    Sound,
    Panicked,
    PoweredOff,
    /// A watchdog has paused the guest, perhaps for a dump.
    Watchdog,
    /// KVM's internal error, or a state of a later QEMU.
    Unknown,
}

impl RunState {
    fn query(connection: &mut Connection, domain: &Domain) -> Result<Self, Error> {
        let status = connection.qmp(domain, "query-status", json!({}))?;
        Ok(Self::of_status(status["status"].as_str().unwrap_or_default()))
    }

    fn of_status(status: &str) -> Self {
        match status {
            "running" | "paused" | "suspended" | "prelaunch" | "io-error" | "debug"
            | "finish-migrate" | "postmigrate" | "save-vm" => Self::Sound,
            "guest-panicked" => Self::Panicked,
            "shutdown" => Self::PoweredOff,
            "watchdog" => Self::Watchdog,
            _ => Self::Unknown,
        }
    }

    /// The stop that an event announces, if any. QEMU's own stream overwrites the status, but not this.
    fn of_event(event: &QemuEvent) -> Option<Self> {
        match &*event.name {
            "GUEST_PANICKED" => Some(Self::Panicked),
            "SHUTDOWN" if event.data["guest"] == true => Some(Self::PoweredOff),
            "WATCHDOG" if event.data["action"] == "pause" => Some(Self::Watchdog),
            _ => None,
        }
    }
}

/// What libvirt does once the guest has powered off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtPowerOff {
    /// libvirt ends QEMU, for which it needs no job.
    End,
    /// `<on_poweroff>restart`, which goes with the domain's XML.
    Restart,
    /// Someone has said `virsh reboot`. Only this host's libvirtd knows.
    FinishReboot,
}

impl AtPowerOff {
    fn read(domain: &Domain) -> Result<Self, Error> {
        let status = read_status(domain).map_err(|error| Error::Monitor(error.to_string()))?;
        Ok(Self::of_status(&status))
    }

    fn of_status(status: &decant_libvirt::Status) -> Self {
        if status.has_pending_reboot {
            Self::FinishReboot
        } else if status.restarts_at_power_off {
            Self::Restart
        } else {
            Self::End
        }
    }
}

/// Whether libvirt would need the domain's job at the guest's power-off.
pub fn restarts_at_power_off(domain: &Domain) -> bool {
    AtPowerOff::read(domain).is_ok_and(|action| action != AtPowerOff::End)
}

/// The verdict on QEMU's status alone, for a process that has no [watch](watch::Watch).
pub fn ask(connection: &mut Connection, domain: &Domain) -> Result<Verdict, Error> {
    let (run_state, at_power_off) =
        (RunState::query(connection, domain)?, AtPowerOff::read(domain)?);
    Ok(decide(Seen { run_state, at_power_off, is_aborted: false }))
}

/// All that the decision rests on.
#[derive(Clone, Copy, Debug)]
pub struct Seen {
    pub run_state: RunState,
    pub at_power_off: AtPowerOff,
    /// Whether libvirt has accepted an abort of the job.
    pub is_aborted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    GoOn,
    /// The move goes on, and the destination's libvirt must finish the reboot.
    CarryReboot,
    GiveWay(Reason),
}

/// Why a move gives up its job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Reason {
    #[error("the guest panicked during the move, and was left to its `on_crash`")]
    Panic,
    #[error("the guest powered off for a reboot during the move, and was left to boot again")]
    Reboot,
    #[error("the guest's watchdog expired during the move, and was left to its action")]
    Watchdog,
    #[error("the guest has stopped; `virsh domstate --reason` says why")]
    Stopped,
    #[error("someone has aborted the move's job in libvirt")]
    Abort,
}

impl Reason {
    pub fn is_guests(self) -> bool {
        self != Self::Abort
    }
}

/// A guest's stop comes before an abort, since a guest that has stopped itself must not be resumed.
pub fn decide(Seen { run_state, at_power_off, is_aborted }: Seen) -> Verdict {
    match (run_state, at_power_off) {
        (RunState::Panicked, _) => Verdict::GiveWay(Reason::Panic),
        (RunState::Watchdog, _) => Verdict::GiveWay(Reason::Watchdog),
        (RunState::Unknown, _) => Verdict::GiveWay(Reason::Stopped),
        // QEMU's exit ends the move.
        (RunState::PoweredOff, AtPowerOff::End) => Verdict::GoOn,
        (RunState::PoweredOff, _) => Verdict::GiveWay(Reason::Reboot),
        (RunState::Sound, _) if is_aborted => Verdict::GiveWay(Reason::Abort),
        // A guest may ignore its power button for ever, so no move waits for it.
        (RunState::Sound, AtPowerOff::FinishReboot) => Verdict::CarryReboot,
        (RunState::Sound, AtPowerOff::End | AtPowerOff::Restart) => Verdict::GoOn,
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{CarryReboot, GiveWay, GoOn};
    use super::*;

    #[test]
    fn every_event_has_its_verdict() {
        const PLAIN: &str = "<domstatus><domain type='kvm'><on_poweroff>destroy</on_poweroff>";
        const RESTARTS: &str = "<domstatus><domain type='kvm'><on_poweroff>restart</on_poweroff>";
        const REBOOTING: &str = "<domstatus><fakereboot/><domain type='kvm'>";
        const IN_METADATA: &str = "<domstatus><domain type='kvm'><metadata><fakereboot/>";
        for (qemu, status, is_aborted, verdict) in [
            ("running", PLAIN, false, GoOn),
            ("paused", PLAIN, false, GoOn),
            ("suspended", PLAIN, false, GoOn),
            ("postmigrate", RESTARTS, false, GoOn),
            ("running", IN_METADATA, false, GoOn),
            ("running", REBOOTING, false, CarryReboot),
            ("paused", REBOOTING, false, CarryReboot),
            ("shutdown", PLAIN, false, GoOn),
            ("shutdown", REBOOTING, false, GiveWay(Reason::Reboot)),
            ("shutdown", RESTARTS, false, GiveWay(Reason::Reboot)),
            ("guest-panicked", PLAIN, false, GiveWay(Reason::Panic)),
            ("guest-panicked", REBOOTING, true, GiveWay(Reason::Panic)),
            ("watchdog", PLAIN, false, GiveWay(Reason::Watchdog)),
            ("internal-error", PLAIN, false, GiveWay(Reason::Stopped)),
            ("a-later-state", PLAIN, false, GiveWay(Reason::Stopped)),
            ("running", PLAIN, true, GiveWay(Reason::Abort)),
            ("paused", REBOOTING, true, GiveWay(Reason::Abort)),
        ] {
            let status = decant_libvirt::Status::parse(status).unwrap();
            let (run_state, at_power_off) =
                (RunState::of_status(qemu), AtPowerOff::of_status(&status));
            let seen = Seen { run_state, at_power_off, is_aborted };
            assert_eq!(decide(seen), verdict, "{qemu}, {seen:?}");
        }
    }

    #[test]
    fn only_the_guests_own_stops_count() {
        let stop = |name: &str, data| RunState::of_event(&QemuEvent { name: name.into(), data });
        assert_eq!(stop("SHUTDOWN", json!({ "guest": true })), Some(RunState::PoweredOff));
        assert_eq!(stop("SHUTDOWN", json!({ "guest": false })), None);
        assert_eq!(stop("WATCHDOG", json!({ "action": "pause" })), Some(RunState::Watchdog));
        assert_eq!(stop("WATCHDOG", json!({ "action": "reset" })), None);
        assert_eq!(stop("STOP", json!(null)), None);
    }
}
