//! Why libvirt has ended an arrived domain's QEMU, when no agent may have been there to see it.
//!
//! From Finish on, any `virsh` command can run, save or migrate the guest, and libvirt forgets a transient
//! domain as soon as it stops. Only its line in the domain's log is left. Without that line, nothing counts
//! as proven.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use decant_libvirt::Domain;
use decant_libvirt::files::LOG_DIRECTORY;

use crate::machine::Ending;

const STARTING: &str = ": starting up ";

/// Where the log ends now.
pub(super) fn log_offset(domain: &Domain) -> u64 {
    log_of(domain).metadata().map_or(0, |it| it.len())
}

/// The first ending that was logged after `offset`.
pub(super) fn since(domain: &Domain, offset: u64) -> Ending {
    log_from(domain, offset).map_or(Ending::Other, first_in)
}

/// Whether libvirt has begun to start a QEMU for the domain after `offset`.
pub(super) fn has_start(domain: &Domain, offset: u64) -> bool {
    log_from(domain, offset).is_ok_and(|log| lines_of(log).any(|line| line.contains(STARTING)))
}

fn log_from(domain: &Domain, offset: u64) -> io::Result<BufReader<File>> {
    let mut log = File::open(log_of(domain))?;
    log.seek(SeekFrom::Start(offset)).map(|_| BufReader::new(log))
}

fn lines_of(log: impl BufRead) -> impl Iterator<Item = String> {
    log.split(b'\n').map_while(Result::ok).map(|line| String::from_utf8_lossy(&line).into_owned())
}

fn first_in(log: impl BufRead) -> Ending {
    let mut lines = lines_of(log);
    let ending = lines.find_map(|line| {
        Some(match line.split_once(": shutting down, reason=")?.1 {
            "failed" | "daemon" => Ending::Aborted,
            "saved" => Ending::Saved,
            "migrated" => Ending::Migrated,
            _ => Ending::Other,
        })
    });
    // Someone may have started the domain since, from the definition that Finish wrote before it failed.
    let is_last = !lines.any(|line| line.contains(STARTING));
    let ending = ending.unwrap_or(Ending::Other);
    if ending != Ending::Aborted || is_last { ending } else { Ending::Other }
}

fn log_of(domain: &Domain) -> PathBuf {
    Path::new(LOG_DIRECTORY).join(format!("{}.log", domain.name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_qemus_ending_proves_nothing() {
        let line =
            |reason| format!("2027-01-09 09:00:00.000+0000: shutting down, reason={reason}\n");
        assert_eq!(first_in(line("daemon").as_bytes()), Ending::Aborted);
        assert_eq!(first_in((line("destroyed") + &line("failed")).as_bytes()), Ending::Other);
        let started = line("failed") + "2027-01-09 09:00:01.000+0000: starting up libvirt\n";
        assert_eq!(first_in(started.as_bytes()), Ending::Other);
        assert_eq!(first_in(&b"\xff\n"[..]), Ending::Other);
    }
}
