//! libvirt's log of a domain: the only account of why its QEMU ended that outlives libvirtd and the
//! domain's definition.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;

use decant_libvirt::Domain;

/// QEMU writes there too, as much as it likes.
const MAX_BYTES: u64 = 2 << 20;

fn path(domain: &Domain) -> PathBuf {
    format!("/var/log/libvirt/qemu/{}.log", domain.name).into()
}

pub fn length(domain: &Domain) -> Option<u64> {
    path(domain).metadata().ok().map(|file| file.len())
}

/// Whether the one migration since the log had that length ended QEMU. In doubt, the answer is no.
pub fn says_migrated(domain: &Domain, from: u64) -> bool {
    read(domain, from).is_ok_and(|log| ends_by_its_migration(&log))
}

/// Whether its last QEMU was ended by a restarted libvirtd, as one is that still waits for Finish.
pub fn says_ended_by_restart(domain: &Domain) -> bool {
    let from = length(domain).unwrap_or(0).saturating_sub(MAX_BYTES);
    read(domain, from).is_ok_and(|log| ends_by_restart(&log))
}

fn ends_by_restart(log: &str) -> bool {
    log.rsplit_once(": shutting down, reason=").is_some_and(|(_, it)| it.starts_with("daemon\n"))
}

fn read(domain: &Domain, from: u64) -> io::Result<String> {
    let (mut file, mut bytes) = (File::open(path(domain))?, Vec::new());
    file.seek(SeekFrom::Start(from))?;
    file.take(MAX_BYTES).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

fn ends_by_its_migration(log: &str) -> bool {
    log.split_once(": shutting down, reason=").is_some_and(|(before, reason)| {
        reason.starts_with("migrated\n") && before.matches(": initiating migration\n").count() == 1
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_end_counts_and_only_after_one_migration() {
        let start = "1: initiating migration\n";
        let end = |reason| format!("2: shutting down, reason={reason}\n");
        assert!(ends_by_its_migration(&[start, &end("migrated"), &end("crashed")].concat()));
        assert!(!ends_by_its_migration(&[start, &end("destroyed"), &end("migrated")].concat()));
        assert!(!ends_by_its_migration(&[start, start, &end("migrated")].concat()));
        assert!(!ends_by_its_migration(start));
    }

    #[test]
    fn l1_a_crash_is_not_taken_for_the_end_of_a_guest_that_never_ran() {
        assert!(!ends_by_restart("1: shutting down, reason=crashed\n"));
    }

    #[test]
    #[should_panic(expected = "it is vouched for")]
    fn known_issue_l1_a_guest_that_ran_unseen_and_that_libvirtd_ended_is_taken_for_unused() {
        assert!(!ends_by_restart("1: shutting down, reason=daemon\n"), "it is vouched for");
    }
}
