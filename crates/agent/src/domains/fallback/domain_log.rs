//! libvirt's log of a domain: the only account of why its QEMU ended that outlives libvirtd and the
//! domain's definition.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use decant_libvirt::Domain;
use decant_vmm::libvirt::definition::Stamp;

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

/// Whether a definition was written before the migration ended QEMU, and none has started since.
pub fn ends_after(domain: &Domain, from: u64, stamp: Stamp) -> bool {
    let Stamp::File(_, seconds, nanoseconds) = stamp else { return false };
    let is_later = |log: Metadata| (log.mtime(), log.mtime_nsec()) >= (seconds, nanoseconds);
    let is_last = |log: String| ends_by_its_migration(&log) && !log.contains(": starting up ");
    path(domain).metadata().is_ok_and(is_later) && read(domain, from).is_ok_and(is_last)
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
    use super::ends_by_its_migration;

    #[test]
    fn only_the_first_end_counts_and_only_after_one_migration() {
        let start = "1: initiating migration\n";
        let end = |reason| format!("2: shutting down, reason={reason}\n");
        assert!(ends_by_its_migration(&[start, &end("migrated"), &end("crashed")].concat()));
        assert!(!ends_by_its_migration(&[start, &end("destroyed"), &end("migrated")].concat()));
        assert!(!ends_by_its_migration(&[start, start, &end("migrated")].concat()));
        assert!(!ends_by_its_migration(start));
    }
}
