//! Removes what is left of an incoming migration whose libvirtd died just before it recorded QEMU's pid.
//!
//! That QEMU never starts. The next libvirtd passes over a domain that has no pid, and lists it as
//! starting for ever. So it cannot come to this host again, and the host cannot be drained.

use std::path::Path;
use std::time::{Duration, SystemTime};

use decant_libvirt::{Connection, Domain, DomainXml, Error, Status, XmlView, flags};

use crate::workarounds::tpm_placeholder;
use crate::{DiskOwner, STATUS_DIR, read_status};

/// Removes the domain if it is such a phantom, and says whether it did.
pub fn remove(connection: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    let driver_start =
        Path::new(STATUS_DIR).join("driver.pid").metadata().and_then(|it| it.modified());
    let (Ok(driver_start), Ok(status)) = (driver_start, read_status(domain)) else {
        return Ok(false);
    };
    if !is_phantom(&status, driver_start) {
        return Ok(false);
    }
    tracing::warn!(vm = domain.name, "removing an incoming domain whose QEMU never started");
    let xml = connection.xml(domain, XmlView::Live)?;
    let owners =
        DomainXml::parse(&xml).ok().and_then(|xml| DiskOwner::of_all(connection, &xml).ok());
    let owners = owners.unwrap_or_default();
    if let Err(error) = tpm_placeholder::prepare(connection, domain, owners.clone()) {
        tracing::warn!(vm = domain.name, %error, "cannot remove it and keep its TPM's state");
        return Ok(false);
    }
    // Its job bars a destroy. A cancelled Finish ends that job, and always fails. Unless it is that of
    // an offline migration, it crashes libvirtd.
    _ = connection.finish(domain, flags::OFFLINE, true);
    let destroyed = connection.destroy(domain);
    DiskOwner::restore_all(&owners);
    tpm_placeholder::finish(connection, domain);
    match destroyed {
        Err(error @ Error::Refused { .. }) => {
            tracing::warn!(vm = domain.name, %error, "cannot remove it");
            Ok(false)
        }
        destroyed => destroyed.map(|()| true),
    }
}

/// A Prepare that is under way has the same status, but has begun since libvirtd did.
fn is_phantom(status: &Status, driver_start: SystemTime) -> bool {
    // Once the clock has been set back, every Prepare looks older than libvirtd.
    let is_old = |ms| {
        SystemTime::UNIX_EPOCH + Duration::from_millis(ms) < driver_start
            && driver_start.elapsed().is_ok()
    };
    // With no job, an agent has died between its two calls.
    status.pid == Some(0)
        && (status.job.is_none() || status.is_incoming() && status.job_began_ms.is_some_and(is_old))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_earlier_libvirtds_arrival_that_has_no_qemu_is_a_phantom() {
        let is = |pid, job, began| {
            let status = format!(
                "<domstatus state='paused' reason='starting up' pid='{pid}'>
                 <job type='none' async='{job}' phase='prepare' asyncStarted='{began}'/>"
            );
            is_phantom(
                &Status::parse(&status).unwrap(),
                SystemTime::UNIX_EPOCH + Duration::from_secs(5),
            )
        };
        assert!(is(0, "migration in", 4000));
        assert!(is(0, "none", 4000) && !is(70, "none", 4000));
        assert!(!is(0, "migration in", 6000));
        assert!(!is(70, "migration in", 4000));
        assert!(!is(0, "start", 4000));
    }

    #[test]
    fn nothing_is_removed_once_the_clock_was_set_back() {
        const OLD: &str = "<domstatus pid='0'><job async='migration in' asyncStarted='1'/>";
        let (now, hour) = (SystemTime::now(), Duration::from_secs(3600));
        assert!(is_phantom(&Status::parse(OLD).unwrap(), now - hour));
        assert!(!is_phantom(&Status::parse(OLD).unwrap(), now + hour));
    }
}
