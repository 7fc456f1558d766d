//! Finds an emulated TPM that is in failure mode, whose state no other swtpm loads.
//!
//! libtpms enters that mode if it cannot write its state, as on a full disk. It then fails every command
//! until the guest is reset. The mode travels in the state, so a move would fail in its pause. QEMU holds
//! swtpm's only connections, which leaves its log to tell. See `journal/bug-ss10-failed-tpm.md`.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use decant_libvirt::{Domain, DomainXml};
use decant_vmm::storage::Storage;
use rustix::fs::{FallocateFlags, OFlags, fallocate};

const LOG_DIRECTORY: &str = "/var/log/swtpm/libvirt/qemu";

/// Holds libtpms's whole report, which has the command in hexadecimal.
const REPORT_BYTES: u64 = 16 << 10;

/// Why the running domain's TPM keeps it from moving, if so.
pub(crate) fn why_not(domain: &Domain, xml: &DomainXml<'_>) -> Option<String> {
    let state = xml.tpm_state()?;
    let log = Path::new(LOG_DIRECTORY).join(format!("{}-swtpm.log", domain.name));
    has_failed(&log, (&state, &crate::pid_file(&domain.name))).ok()?.then(|| {
        format!(
            "its TPM is in failure mode, as after a full disk, and no other host can load that \
             state (see {}); make room for {}, and reboot the guest, whose TPM fails until then",
            log.display(),
            state.display()
        )
    })
}

fn has_failed(log: &Path, (state, pid_file): (&Path, &Path)) -> io::Result<bool> {
    // swtpm's user owns the directory.
    let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let mut log = File::from(rustix::fs::open(log, flags, rustix::fs::Mode::empty())?);
    let (stat, mut tail) = (log.metadata()?, Vec::new());
    log.seek(SeekFrom::Start(stat.len().saturating_sub(REPORT_BYTES)))?;
    (&log).take(REPORT_BYTES).read_to_end(&mut tail)?;
    if !ends_in_failure(&String::from_utf8_lossy(&tail)) {
        // The disk that fills is often the log's own, so the report needs its room beforehand.
        if stat.blocks() * 512 < stat.len() + REPORT_BYTES {
            _ = fallocate(&log, FallocateFlags::KEEP_SIZE, stat.len(), 2 * REPORT_BYTES);
        }
        return Ok(false);
    }
    // A TPM that starts again logs nothing. It has a new QEMU, or else writes its state as the guest boots.
    if pid_file.metadata()?.modified()? > stat.modified()? {
        return Ok(false);
    }
    let storage = Storage::spawn()?;
    let written = storage.cached_stat(storage.find(state)?)?.modified;
    let logged = stat.modified()?.duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
    Ok(u128::from(written) <= logged.as_nanos())
}

/// Whether libtpms's report is the log's last entry, but for further writes that have failed.
fn ends_in_failure(log: &str) -> bool {
    let is_dump =
        |line: &str| line.chars().all(|letter| letter.is_ascii_hexdigit() || letter == ' ');
    let mut lines = log.lines().rev();
    let last = lines.find(|line| !is_dump(line) && !line.starts_with("SWTPM_NVRAM_"));
    last.is_some_and(|line| line.contains("libtpms") && line.contains("failure mode"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_report_at_the_logs_end_counts() {
        let report = "SWTPM_NVRAM_StoreData: Error (fatal), data write of 6191 only wrote 0\n\
                      libtpms/tpm2: Entering failure mode; code: 3, location: ExecuteCommand line 308\n\
                      libtpms/tpm2: TPM2_Process: Entered failure mode through command:\n\
                      80 02 00 00 00 27 00 00 01 37 \n";
        assert!(ends_in_failure(report));
        assert!(ends_in_failure(&format!("{report}SWTPM_NVRAM_StoreData: Error (fatal)\n")));
        assert!(!ends_in_failure(&format!("{report}Successfully authored TPM state.\n")));
        assert!(!ends_in_failure(""));
    }
}
