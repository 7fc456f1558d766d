//! Why libvirt has ended an arrived domain's QEMU, when no agent may have been there to see it.
//!
//! From Finish on, any `virsh` command can run, save or migrate the guest, and libvirt forgets a transient
//! domain as soon as it stops. Only its line in the domain's log is left. Without that line, nothing counts
//! as proven.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use decant_libvirt::Domain;
use decant_libvirt::files::LOG_DIRECTORY;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Ending {
    /// libvirt has given up the incoming migration, so Finish never took effect.
    Aborted,
    /// The whole guest is in a file.
    Saved,
    /// The whole guest is on another host.
    Migrated,
    /// It was destroyed, has crashed, or nothing tells.
    Other,
}

/// Where the log ends now.
pub(super) fn log_offset(domain: &Domain) -> u64 {
    log_of(domain).metadata().map_or(0, |it| it.len())
}

/// The first ending that was logged after `offset`.
pub(super) fn since(domain: &Domain, offset: u64) -> Ending {
    let log = File::open(log_of(domain));
    let log = log.and_then(|mut it| it.seek(SeekFrom::Start(offset)).map(|_| it));
    log.map_or(Ending::Other, |it| first_in(BufReader::new(it)))
}

fn first_in(log: impl BufRead) -> Ending {
    let lines = log.split(b'\n').map_while(Result::ok);
    let mut lines = lines.map(|it| String::from_utf8_lossy(&it).into_owned());
    let ending = lines.find_map(|line| {
        Some(match line.split_once(": shutting down, reason=")?.1 {
            "failed" | "daemon" => Ending::Aborted,
            "saved" => Ending::Saved,
            "migrated" => Ending::Migrated,
            _ => Ending::Other,
        })
    });
    // Someone may have started the domain since, from the definition that Finish wrote before it failed.
    let is_last = !lines.any(|it| it.contains(": starting up "));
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
