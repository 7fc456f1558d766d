//! Undoes the resume with which a failed Perform ends, for a guest that had stopped itself.

use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, DomainXml, Error, State, XmlView};
use serde_json::json;

use super::Reason;

/// libvirt's handler of the panic is waiting for the job, and so starts at once.
const HANDLER_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub fn mend_after_perform(
    connection: &mut Connection,
    domain: &Domain,
    reason: Reason,
) -> Result<(), Error> {
    let xml = connection.xml(domain, XmlView::Live)?;
    let is_to_pause = DomainXml::parse(&xml)?.watchdogs().any(|(_, action)| action == "pause");
    match reason {
        Reason::Panic => mend_panic(connection, domain, xml.contains("<on_crash>preserve<")),
        Reason::Watchdog if is_to_pause => connection.suspend(domain),
        _ => Ok(()),
    }
}

/// That resume comes before libvirt's handler gets to the panic. The handler then
/// calls the domain `crashed`, and only the event of a resume would change that. So a guest that has been
/// restarted is stopped and continued, and one that is to be preserved is stopped again.
fn mend_panic(
    connection: &mut Connection,
    domain: &Domain,
    is_preserved: bool,
) -> Result<(), Error> {
    let deadline = Instant::now() + HANDLER_TIMEOUT;
    // The handler has a job of its own until it has asked for the restart.
    while connection.state(domain)? != State::Crashed || connection.job(domain, false)?.is_some() {
        if Instant::now() > deadline || !connection.is_active(domain)? {
            return Ok(());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    connection.qmp(domain, "stop", json!({}))?;
    if !is_preserved {
        connection.qmp(domain, "cont", json!({}))?;
    }
    Ok(())
}
