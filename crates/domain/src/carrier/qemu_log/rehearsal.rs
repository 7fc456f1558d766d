//! Tries QEMU's dirty log on a scratch QEMU, of the very program that a domain runs.
//!
//! The library calls functions that are no stable interface. If one has changed, it is the scratch QEMU
//! that crashes, or whose log is wrong. Its guest is one instruction, which keeps writing to one page.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command as Program, Stdio};
use std::time::{Duration, Instant};

use decant_vmm::Process;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};

use super::session::{self, Command, Session};
use crate::carrier::emulator::{ProgramId, id_of};

const TIMEOUT: Duration = Duration::from_secs(60);

/// A failure may have a cause that passes, such as a lack of memory.
const FAILURE_LIFETIME: Duration = Duration::from_secs(600);

const RAM_BYTES: u64 = 4 << 20;

/// `inc byte [0x5000]`, and a jump back to that.
const GUEST: [u8; 6] = [0xfe, 0x06, 0x00, 0x50, 0xeb, 0xfa];
const WRITTEN_PAGE: u64 = 5;

type Verdict = (Result<(), String>, Instant);

/// By program, and by whether it ran under KVM.
static VERDICTS: Mutex<BTreeMap<(ProgramId, bool), Verdict>> = Mutex::new(BTreeMap::new());

#[derive(Debug, thiserror::Error)]
enum Error {
    #[error("its program is not root's alone")]
    Untrusted,
    #[error("a scratch QEMU does not run: {0}")]
    Scratch(#[from] io::Error),
    #[error(transparent)]
    Log(#[from] session::Error),
    #[error("the log lacks a page that a scratch guest wrote")]
    Missed,
    #[error("the log has pages that a scratch guest did not write")]
    Invented,
}

/// Whether the log of `program` works. It takes about 0.1 s the first time, and microseconds afterwards.
pub fn rehearse(program: &str, uses_kvm: bool, libraries: &Path) -> Result<(), String> {
    let failed = |why: Error| format!("QEMU's dirty log has failed its rehearsal: {why}");
    // The path may lead to another program at any moment.
    let file = File::open(program).map_err(|error| failed(error.into()))?;
    let program = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
    let key = (id_of(&program).map_err(|error| failed(error.into()))?, uses_kvm);
    let mut verdicts = VERDICTS.lock();
    let is_current = |(outcome, at): &&Verdict| outcome.is_ok() || at.elapsed() < FAILURE_LIFETIME;
    if let Some((outcome, _)) = verdicts.get(&key).filter(is_current) {
        return outcome.clone();
    }
    let outcome = Scratch::start(&program, uses_kvm).and_then(|qemu| qemu.try_log(libraries));
    let outcome = outcome.map_err(failed);
    verdicts.insert(key, (outcome.clone(), Instant::now()));
    outcome
}

struct Scratch {
    child: Child,
    monitor: BufReader<UnixStream>,
    _firmware: File,
}

impl Scratch {
    fn start(program: &str, uses_kvm: bool) -> Result<Self, Error> {
        // A guest that has taken its QEMU over could have had it become a program of its own making.
        let file = fs::metadata(program)?;
        if file.uid() != 0 || file.mode() & 0o022 != 0 {
            return Err(Error::Untrusted);
        }
        let mut image = vec![0; 64 << 10];
        image[0xfff0..][..GUEST.len()].copy_from_slice(&GUEST);
        let mut firmware =
            File::from(memfd_create("firmware", MemfdFlags::CLOEXEC).map_err(io::Error::from)?);
        firmware.write_all(&image)?;

        let (monitor, theirs) = UnixStream::pair()?;
        monitor.set_read_timeout(Some(TIMEOUT))?;
        let child = Program::new("setpriv")
            .args(["--pdeathsig", "KILL", program, "-nodefaults", "-no-user-config"])
            .args([
                "-machine",
                "q35,memory-backend=ram,sata=off",
                "-global",
                "apic-common.vapic=off",
            ])
            .args(["-accel", if uses_kvm { "kvm" } else { "tcg,tb-size=1" }])
            .args(["-object", &format!("memory-backend-memfd,id=ram,size={RAM_BYTES}")])
            .args(["-m", &format!("{RAM_BYTES}B"), "-display", "none", "-qmp", "stdio"])
            .args(["-bios", &format!("/proc/{}/fd/{}", std::process::id(), firmware.as_raw_fd())])
            .args([
                "-sandbox",
                "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
            ])
            .stdin(OwnedFd::from(theirs.try_clone()?))
            .stdout(OwnedFd::from(theirs))
            .stderr(Stdio::null())
            .spawn()?;
        let mut this = Self { child, monitor: BufReader::new(monitor), _firmware: firmware };
        this.qmp(r#"{"execute": "qmp_capabilities"}"#)?;
        Ok(this)
    }

    fn qmp(&mut self, command: &str) -> io::Result<String> {
        writeln!(self.monitor.get_ref(), "{command}")?;
        loop {
            let mut line = String::new();
            if self.monitor.read_line(&mut line)? == 0 {
                return Err(io::Error::other("it has exited"));
            } else if line.starts_with(r#"{"return""#) {
                return Ok(line);
            } else if line.starts_with(r#"{"error""#) {
                return Err(io::Error::other(line.trim_end()));
            }
        }
    }

    fn process(&self) -> io::Result<Process> {
        Process::adopt(self.child.id())?.ok_or(io::ErrorKind::NotFound.into())
    }

    fn ram(&self) -> io::Result<Range<u64>> {
        let maps = fs::read_to_string(format!("/proc/{}/maps", self.child.id()))?;
        let area = maps.lines().find(|line| line.contains("memory-backend-memfd"));
        let start = area.and_then(|line| u64::from_str_radix(line.split_once('-')?.0, 16).ok());
        start.map(|start| start..start + RAM_BYTES).ok_or(io::Error::other("it has no RAM"))
    }

    /// Makes each of the calls that a move makes.
    fn try_log(mut self, libraries: &Path) -> Result<(), Error> {
        let (log, ram) = (Session::open(&self.process()?, libraries)?, self.ram()?);
        let read =
            |command| log.ask(Command::Sync, 0..0).and_then(|_| log.ask(command, ram.clone()));
        log.ask(Command::Start, 0..0)?;
        log.ask(Command::Drain, 0..0)?;
        read(Command::Take)?;
        // Again and again, since a log that has been cleared must show the next write.
        for command in [Command::Take, Command::Peek, Command::Take, Command::Take] {
            let deadline = Instant::now() + TIMEOUT / 6;
            let mut words = read(command)?;
            while words.iter().all(|&word| word == 0) {
                if Instant::now() > deadline {
                    return Err(Error::Missed);
                }
                std::thread::sleep(Duration::from_millis(1));
                words = read(command)?;
            }
            if words[0] != 1 << WRITTEN_PAGE || words[1..].iter().any(|&word| word != 0) {
                return Err(Error::Invented);
            }
        }
        self.qmp(r#"{"execute": "stop"}"#)?;
        read(Command::Take)?;
        if read(Command::Take)?.iter().any(|&word| word != 0) {
            return Err(Error::Invented);
        }
        // A new session ends the last, so QEMU is seen to outlive the log's end.
        self.qmp(r#"{"execute": "cont"}"#)?;
        Session::open(&self.process()?, libraries)?;
        Ok(self.qmp(r#"{"execute": "query-status"}"#).map(drop)?)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
