//! Resumes a guest whose paused QEMU still holds some of its own leases.
//!
//! libvirt leaves them if it is refused a later lease, or dies half way. virtlockd then refuses the
//! next resume in the words that it has for another host's lease. So each lease that is refused is
//! given up, which only its owner can do, and libvirt takes them all anew.

use std::fs;

use decant_libvirt::{Connection, Domain, DomainXml, Error, LeaseOwner, XmlView};

pub fn resume(connection: &mut Connection, domain: &Domain, qemu_pid: i32) -> Result<(), Error> {
    let mut outcome = connection.resume(domain);
    if outcome.as_ref().err().and_then(Error::busy_lease).is_none() {
        return outcome;
    }
    let lockspaces = lockspaces(connection, domain)?;
    let mut owner = LeaseOwner::connect(domain, qemu_pid)?;
    let mut own: Vec<(&str, String)> = Vec::new();
    while let Some(busy) = outcome.as_ref().err().and_then(Error::busy_lease) {
        // The resume that failed has taken the earlier ones again.
        for (lockspace, lease) in &own {
            owner.release(lockspace, lease)?;
        }
        let known = own.len();
        for lockspace in &lockspaces {
            if owner.release(lockspace, busy)? {
                own.push((lockspace, busy.into()));
            }
        }
        if own.len() == known {
            return outcome;
        }
        outcome = connection.resume(domain);
    }
    if outcome.is_err() {
        // Another client may have resumed the guest just before its leases were given up.
        own.iter().for_each(|(lockspace, lease)| _ = owner.acquire(lockspace, lease));
    }
    outcome
}

/// Where the domain may have leases. The empty name is for disks that are locked directly.
fn lockspaces(connection: &mut Connection, domain: &Domain) -> Result<Vec<String>, Error> {
    let settings = fs::read_to_string("/etc/libvirt/qemu-lockd.conf").unwrap_or_default();
    let configured = settings.lines().filter_map(|line| {
        let (key, value) = line.split_once('=')?;
        value.split(['"', '\'']).nth(1).filter(|_| key.trim().ends_with("_lockspace_dir"))
    });
    let xml = connection.xml(domain, XmlView::Live)?;
    Ok(configured
        .chain([""])
        .map(String::from)
        .chain(DomainXml::parse(&xml)?.lockspaces())
        .collect())
}
