//! Waiting for pages trips no watchdog.
//!
//! QEMU's timers run on while a vCPU waits for a page. So from before the resume until the last page, a
//! watchdog that expires only writes a line to the domain's log. That needs no agent, and any later agent
//! finds the line. A watchdog expires once, so each line gets a [`Remedy`].

use std::fs;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};
use parking_lot::Mutex;
use serde_json::json;

use super::log::Log;
use super::ports::Ports;
use crate::copy::DomainCopy;
use crate::record::Side;

const INTERVAL: Duration = Duration::from_millis(50);

/// A guest that has waited less than this in its whole postcopy cannot blame an expiry on that.
const NEGLIGIBLE_WAIT: Duration = Duration::from_millis(500);

/// What QEMU logs under the action `debug`.
const EXPIRY: &str = "watchdog: timer fired";

/// What follows an expiry whose action was held back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Remedy {
    /// The guest hangs, and gets this command of QEMU's monitor in place of the action.
    Command(&'static str),
    /// The timer starts again, so a guest that hangs gets the action after the last page.
    Rearm,
}

/// libvirt makes a `dump` at any expiry, whatever QEMU's action.
fn remedy(action: &str, waited: Duration) -> Remedy {
    match action {
        _ if waited >= NEGLIGIBLE_WAIT => Remedy::Rearm,
        "reset" => Remedy::Command("system_reset"),
        "shutdown" => Remedy::Command("system_powerdown"),
        "poweroff" => Remedy::Command("quit"),
        "pause" => Remedy::Command("stop"),
        "inject-nmi" => Remedy::Command("inject-nmi"),
        _ => Remedy::Rearm,
    }
}

/// A domain's watchdogs. QEMU has one action for all of them.
struct Devices {
    models: Vec<String>,
    action: String,
}

impl Devices {
    /// A migratable XML leaves out the `itco` that libvirt gives each q35, if that has the default action.
    fn query(connection: &mut Connection, domain: &Domain) -> Result<Self, Error> {
        let xml = connection.xml(domain, XmlView::Live)?;
        let (models, actions): (Vec<_>, Vec<_>) = DomainXml::parse(&xml)?.watchdogs().unzip();
        Ok(Self { models, action: actions.into_iter().next().unwrap_or("reset".into()) })
    }

    /// Starts the timer that has expired, and no other: a guest does not feed one that it has never started.
    fn rearm(&self, mut ports: Ports<'_>) -> Result<(), Error> {
        const TCO_SECOND_STATUS: u16 = 6;
        const TCO_HAS_EXPIRED: u16 = 1 << 1;
        const IB700_START: u16 = 0x443;
        const IB700_LONGEST: u8 = 0;
        if let Some(tco) = ports.find("sm-tco")?
            && ports.read_word(tco + TCO_SECOND_STATUS)? & TCO_HAS_EXPIRED != 0
        {
            return ports.write_word(tco, 1);
        }
        if self.models.iter().filter(|model| *model != "itco").eq(["ib700"]) {
            return ports.write_byte(IB700_START, IB700_LONGEST);
        }
        tracing::warn!(
            vm = ports.1.name,
            "the guest's watchdog expired as it waited for pages, and is off until the guest starts it again"
        );
        Ok(())
    }
}

/// Call it before a guest that lacks pages is resumed.
pub fn hold(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    set_action(connection, domain, "debug")
}

fn set_action(connection: &mut Connection, domain: &Domain, action: &str) -> Result<(), Error> {
    connection.qmp(domain, "watchdog-set-action", json!({ "action": action })).map(drop)
}

/// Stands in for the action of an arriving guest's watchdog.
pub struct Watchdog {
    log: Log,
    has_expired: bool,
    /// For how long the guest may have waited for pages, up to `sampled_at`.
    waited: Duration,
    sampled_at: Instant,
    is_released: bool,
}

impl Watchdog {
    /// `is_inherited` says that the guest may have run under an earlier agent.
    pub fn start(copy: &Arc<DomainCopy>, is_inherited: bool) -> std::io::Result<Arc<Mutex<Self>>> {
        let mut log = Log::from_start(&copy.domain);
        let lines = log.new_lines();
        let mut own = lines.iter().rev().take_while(|line| !line.contains(": starting up "));
        let this = Arc::new(Mutex::new(Self {
            log,
            has_expired: is_inherited && own.any(|line| line.ends_with(EXPIRY)),
            waited: if is_inherited { NEGLIGIBLE_WAIT } else { Duration::ZERO },
            sampled_at: Instant::now(),
            is_released: false,
        }));
        let (kept, copy) = (Arc::downgrade(&this), Arc::downgrade(copy));
        std::thread::Builder::new().name("watchdog".into()).spawn(move || {
            while Self::mind(&kept, &copy).is_some() {
                std::thread::sleep(INTERVAL);
            }
        })?;
        Ok(this)
    }

    /// Gives the action back. Call it after the last page, until it succeeds.
    pub fn release(&mut self, copy: &DomainCopy) -> Result<(), Error> {
        if self.is_released || !copy.is_alive() {
            return Ok(());
        }
        let mut connection = copy.libvirt.connect()?;
        let Devices { action, .. } = Devices::query(&mut connection, &copy.domain)?;
        set_action(
            &mut connection,
            &copy.domain,
            if action == "dump" { "pause" } else { &action },
        )?;
        self.answer_expiry(copy).map(|()| self.is_released = true)
    }

    /// `None` once there is nothing more to do.
    fn mind(this: &Weak<Mutex<Self>>, copy: &Weak<DomainCopy>) -> Option<()> {
        let (this, copy) = (this.upgrade()?, copy.upgrade().filter(|copy| copy.is_alive())?);
        let mut this = Some(this.lock()).filter(|this| !this.is_released)?;
        if let Err(error) = this.answer_expiry(&copy) {
            tracing::debug!(vm = copy.domain.name, %error, "cannot answer its watchdog yet");
        }
        Some(())
    }

    fn answer_expiry(&mut self, copy: &DomainCopy) -> Result<(), Error> {
        self.has_expired |= self.log.new_lines().iter().any(|line| line.ends_with(EXPIRY));
        let gap = std::mem::replace(&mut self.sampled_at, Instant::now()).elapsed();
        // An agent that stood still has served no page either.
        if gap >= NEGLIGIBLE_WAIT || waits_for_page(copy) {
            self.waited += gap;
        }
        if !self.has_expired {
            if !matches!(copy.side(), Side::Destination { may_have_run: true, .. }) {
                self.waited = Duration::ZERO;
            }
            return Ok(());
        }
        let (mut connection, domain) = (copy.libvirt.connect()?, &copy.domain);
        let devices = Devices::query(&mut connection, domain)?;
        let remedy = remedy(&devices.action, self.waited);
        tracing::info!(vm = domain.name, ?remedy, ?self.waited, "its watchdog has expired in postcopy");
        match remedy {
            Remedy::Command(command) => drop(connection.qmp(domain, command, json!({}))?),
            Remedy::Rearm => devices.rearm(Ports(&mut connection, domain))?,
        }
        self.has_expired = false;
        Ok(())
    }
}

/// Whether any thread sleeps on the guest's userfaultfd, or nothing tells.
fn waits_for_page(copy: &DomainCopy) -> bool {
    let descriptor = copy.attachment().userfaultfd.as_raw_fd();
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}")).unwrap_or_default();
    !info.lines().any(|line| line.split_whitespace().eq(["total:", "0"]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_guest_that_has_waited_is_forgiven() {
        let long = Duration::from_secs(1);
        assert_eq!(remedy("reset", Duration::ZERO), Remedy::Command("system_reset"));
        assert_eq!(remedy("poweroff", Duration::ZERO), Remedy::Command("quit"));
        assert_eq!(remedy("none", Duration::ZERO), Remedy::Rearm);
        assert_eq!(remedy("poweroff", long), Remedy::Rearm);
    }
}
