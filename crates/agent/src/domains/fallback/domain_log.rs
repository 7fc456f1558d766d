//! libvirt's log of a domain: the only account of why its QEMU ended that outlives libvirtd and the
//! domain's definition.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::time::SystemTime;

use decant_libvirt::Domain;

/// QEMU writes there too, as much as it likes.
const MAX_BYTES: u64 = 2 << 20;

fn path(domain: &Domain) -> PathBuf {
    format!("/var/log/libvirt/qemu/{}.log", domain.name).into()
}

pub fn length(domain: &Domain) -> Option<u64> {
    path(domain).metadata().ok().map(|file| file.len())
}

/// When the log's file was made. It is another once the log has been rotated.
pub fn birth(domain: &Domain) -> Option<SystemTime> {
    path(domain).metadata().and_then(|file| file.created()).ok()
}

/// As [`says_migrated`], though QEMU may have forged lines. Ask only once libvirt shows it as ended.
///
/// libvirt has added its own line by then, so no end may have another reason, and none may be out of sight.
pub fn proves_migrated(domain: &Domain, from: u64, born: Option<SystemTime>) -> bool {
    read(domain, from).is_ok_and(|log| ends_only_by_migration(&log))
        && is_whole(domain, from)
        && born.is_none_or(|it| birth(domain) == Some(it))
}

fn is_whole(domain: &Domain, from: u64) -> bool {
    length(domain).is_some_and(|it| (from..from + MAX_BYTES).contains(&it))
}

/// Whether the one migration since the log had that length ended QEMU. In doubt, the answer is no.
pub fn says_migrated(domain: &Domain, from: u64) -> bool {
    read(domain, from).is_ok_and(|log| ends_by_its_migration(&log))
}

/// Whether a migration has begun since then. In doubt, the answer is no.
pub fn says_begun(domain: &Domain, from: u64) -> bool {
    read(domain, from).is_ok_and(|log| log.contains(": initiating migration\n"))
}

/// Whether no migration at all has ended a QEMU since then. In doubt, the answer is no.
pub fn says_never_migrated(domain: &Domain, from: u64) -> bool {
    is_whole(domain, from) && read(domain, from).is_ok_and(|log| !log.contains("reason=migrated\n"))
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

fn ends_only_by_migration(log: &str) -> bool {
    let mut reasons = log.split(": shutting down, reason=").skip(1);
    ends_by_its_migration(log) && reasons.all(|it| it.starts_with("migrated\n"))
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

    const MIGRATED: &str = "1: initiating migration\n2: shutting down, reason=migrated\n";

    #[test]
    fn x6_libvirts_own_line_refutes_one_that_qemu_has_forged() {
        let crashed = "3: shutting down, reason=crashed\n";
        assert!(ends_only_by_migration(MIGRATED) && ends_only_by_migration(&MIGRATED.repeat(2)));
        for log in [
            [MIGRATED, crashed, ""],
            [MIGRATED, "3: starting up libvirt version: 11.3.0\n", crashed],
            [MIGRATED, crashed, MIGRATED],
        ] {
            assert!(!ends_only_by_migration(&log.concat()), "QEMU is believed: {log:?}");
        }
    }

    #[test]
    #[should_panic(expected = "QEMU is believed")]
    fn known_issue_x6_a_forged_line_passes_if_libvirt_could_not_write_its_own() {
        assert!(!ends_only_by_migration(MIGRATED), "QEMU is believed");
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
