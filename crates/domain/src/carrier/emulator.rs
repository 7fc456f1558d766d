//! What a destination learns of its QEMU from the program itself, since libvirt keeps the monitor of an
//! arriving domain to itself.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use decant_vmm::Process;
use parking_lot::Mutex;

const PROBE_TIMEOUT: Duration = Duration::from_secs(90);

/// A program's device and inode, and when it last changed.
pub type ProgramId = (u64, u64, i64, i64);

/// The program that last told its major version. Asking takes 20 ms of linking.
static LAST_VERSION: Mutex<Option<(ProgramId, u64)>> = Mutex::new(None);

/// Looks at an emulator that runs with no machine. It may be a script, and only the QEMU that it starts tells.
pub fn probe<T>(
    emulator: &str,
    look: impl FnOnce(&Process) -> Result<T, String>,
) -> Result<T, String> {
    let run = || {
        let (mut monitor, theirs) = UnixStream::pair()?;
        monitor.set_read_timeout(Some(PROBE_TIMEOUT))?;
        let mut child = Command::new("setpriv")
            .args(["--pdeathsig", "KILL", emulator, "-machine", "none", "-S", "-nodefaults"])
            .args(["-no-user-config", "-display", "none", "-qmp", "stdio"])
            .stdin(OwnedFd::from(theirs.try_clone()?))
            .stdout(OwnedFd::from(theirs))
            .stderr(Stdio::null())
            .spawn()?;
        let qemu = monitor.read_exact(&mut [0]).and_then(|()| Process::adopt(child.id()));
        let seen = qemu.and_then(|it| Ok(look(&it.ok_or(io::ErrorKind::NotFound)?)));
        _ = child.kill();
        child.wait().and(seen)
    };
    run().map_err(|error| format!("{emulator} does not start: {error}"))?
}

pub fn major_version(qemu: &Process) -> Result<u64, String> {
    version_of(&format!("/proc/{}/exe", qemu.pid()))
}

/// The same, if that program has been asked already. It takes microseconds.
pub fn known_major_version(qemu: &Process) -> Option<u64> {
    let id = id_of(&format!("/proc/{}/exe", qemu.pid())).ok()?;
    LAST_VERSION.lock().filter(|last| last.0 == id).map(|last| last.1)
}

pub fn id_of(program: &str) -> io::Result<ProgramId> {
    fs::metadata(program).map(|file| (file.dev(), file.ino(), file.ctime(), file.ctime_nsec()))
}

/// Asks an emulator on another thread, so that [`major_version`] need not once libvirt has started it.
/// A script is left alone, since only the QEMU that it starts tells.
pub fn ask_version_ahead(emulator: String) {
    _ = std::thread::Builder::new().name("qemu-version".into()).spawn(move || {
        let mut magic = [0; 4];
        _ = File::open(&emulator).and_then(|mut it| it.read_exact(&mut magic));
        if magic == *b"\x7fELF" {
            _ = version_of(&emulator);
        }
    });
}

fn version_of(program: &str) -> Result<u64, String> {
    let untold = |error| format!("QEMU's version cannot be told: {error}");
    let id = id_of(program).map_err(untold)?;
    if let Some((_, major)) = LAST_VERSION.lock().filter(|it| it.0 == id) {
        return Ok(major);
    }
    let words = Command::new(program).arg("-version").output().map_err(untold)?.stdout;
    let words = String::from_utf8_lossy(&words);
    let version = words.split_once("version ").map_or("", |it| it.1);
    let major = version.split('.').next().and_then(|it| it.parse().ok());
    let major = major.ok_or("QEMU does not tell its version")?;
    // An upgrade may have replaced it meanwhile.
    if id_of(program).is_ok_and(|it| it == id) {
        *LAST_VERSION.lock() = Some((id, major));
    }
    Ok(major)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_is_asked_for_its_version_once_until_it_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let program = directory.path().join("qemu").display().to_string();
        for major in [10, 12] {
            // A child writes it, or another test's fork could hold it open for writing.
            let install = format!(
                "printf '#!/bin/sh\\necho QEMU version {major}.1 | tee -a $0.asked' >new; chmod +x new; mv new qemu"
            );
            let mut shell = Command::new("sh");
            assert!(
                shell.current_dir(&directory).args(["-ec", &install]).status().unwrap().success()
            );
            assert_eq!([version_of(&program), version_of(&program)], [Ok(major), Ok(major)]);
        }
        assert_eq!(fs::read_to_string(program + ".asked").unwrap().lines().count(), 2);
    }
}
