//! Resumes a guest whose paused QEMU still holds some of its own leases.
//!
//! libvirt leaves them if it is refused a later lease, or dies half way. virtlockd then refuses the
//! next resume in the words that it has for another host's lease. So each lease that is refused is
//! given up, which only its owner can do, and libvirt takes them all anew.

use std::fs;
use std::path::PathBuf;

use decant_libvirt::{Connection, Domain, DomainXml, Error, LeaseOwner, XmlView};
use decant_vmm::Process;

use crate::carrier::sockets::private_directory;
use crate::resume_blocker::give_file;

/// In QEMU's own directory, so it goes with the domain.
const RENEWAL_NOTE: &str = "decant-renewal";

/// Notes whether decant has suspended the guest only to take its leases again. The guest must run again
/// even if that cannot be noted.
pub(crate) fn note_renewal(domain: &Domain, qemu: Option<&Process>, is_on: bool) {
    match is_on {
        true => _ = give_file(domain, RENEWAL_NOTE, &[]),
        false => _ = renewal_note(qemu).map(fs::remove_file),
    }
}

pub(crate) fn is_renewing(qemu: Option<&Process>) -> bool {
    renewal_note(qemu).is_some_and(|note| note.symlink_metadata().is_ok())
}

fn renewal_note(qemu: Option<&Process>) -> Option<PathBuf> {
    Some(private_directory(qemu?).ok()?.join(RENEWAL_NOTE))
}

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
