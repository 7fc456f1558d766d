//! A VMM's process: started so that it outlives the agent, and known by more than its pid.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;
use rustix::process::{self, Pid, PidfdFlags, PidfdGetfdFlags, Signal, WaitId, WaitIdOptions};

use crate::cgroup::Demands;
use crate::output::LOG;
use crate::sandbox::Sandbox;
use crate::{Attachment, Error, Plan, RamLayout};

const IDENTITY: &str = "process";

/// A shell script that becomes the VMM only once it has read a line, which the agent writes after
/// recording the child's identity. An agent that dies sooner closes the pipe, so no VMM is ever
/// unaccounted for. The line is empty, or a command that drops the child's privileges.
const GATE: &str = r#"read -r wrapper && exec $wrapper env "$@" </dev/null"#;

/// The most that the kernel is taken to need for freeing a GiB. Small pages have taken 100 to 170 ms.
const FREEING_PER_GIB: Duration = Duration::from_millis(250);

/// A process, held by a pidfd so that a reused pid cannot be mistaken for it.
#[derive(Debug)]
pub struct Process {
    pid: i32,
    pidfd: OwnedFd,
    directory: PathBuf,
    killed: AtomicBool,
}

/// What the engine needs of a VMM's memory.
#[derive(Debug)]
pub(crate) struct Memory {
    pub userfaultfd: OwnedFd,
    pub address: u64,
    /// Why the userfaultfd or the mapping could not be found. Those fields are then placeholders,
    /// and every use of them fails.
    pub flaw: Option<String>,
}

impl Memory {
    /// A VMM whose socket was deleted could never be paused, nor resumed.
    pub fn flawed_without(self, socket: &Path) -> Self {
        let is_lost = socket.try_exists().is_ok_and(|exists| !exists);
        let lost = is_lost.then(|| format!("its socket {} is gone", socket.display()));
        Self { flaw: self.flaw.or(lost), ..self }
    }
}

impl Process {
    /// Runs `command` in a session of its own, with `variable` (`NAME=value`) in its environment.
    pub(crate) fn spawn(
        command: &[impl AsRef<OsStr>],
        variable: &str,
        plan: Plan<'_>,
        demands: Demands,
        mut sandbox: Option<Sandbox>,
    ) -> io::Result<Self> {
        let directory = plan.directory;
        let log = File::options().create(true).append(true).open(directory.join(LOG))?;
        let mut gated = Command::new("setsid");
        gated.args(["sh", "-c", GATE, "sh", variable]).args(command);
        gated.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let mut child = match &mut sandbox {
            Some(sandbox) => sandbox.spawn(gated)?,
            None => gated.spawn()?,
        };
        let mut gate = child.stdin.take().expect("stdin is piped");
        let started = Self::open(Pid::from_child(&child), directory).and_then(|process| {
            process.record_in(directory)?;
            plan.cgroups.inspect(|cgroups| cgroups.confine(child.id(), plan, demands));
            let wrapper = sandbox.map(|sandbox| sandbox.assign_user(child.id()));
            gate.write_all((wrapper.unwrap_or_default() + "\n").as_bytes())?;
            Ok(process)
        });
        if started.is_err() {
            drop(gate);
            child.wait()?;
        }
        started
    }

    /// The process that was launched in `directory`, if it still exists, if only as a zombie.
    pub fn find(directory: &Path) -> io::Result<Option<Self>> {
        match fs::read_to_string(directory.join(IDENTITY)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            recorded => {
                let found = Self::with_identity(&recorded?)?;
                Ok(found.map(|process| Self { directory: directory.into(), ..process }))
            }
        }
    }

    /// Has [`Self::find`] give this process for `directory`.
    pub fn record_in(&self, directory: &Path) -> io::Result<()> {
        fs::write(directory.join(IDENTITY), self.identity()?)
    }

    /// The process with that [identity](Self::identity), if it still exists.
    pub fn with_identity(recorded: &str) -> io::Result<Option<Self>> {
        let pid = recorded.split(' ').next().and_then(|pid| pid.parse().ok());
        // Open first and compare after: a match then proves whom the pidfd holds.
        let Some(process) = pid.map(Self::adopt).transpose()?.flatten() else { return Ok(None) };
        let identity = unless_gone(process.identity())?;
        Ok((identity.as_deref() == Some(recorded)).then_some(process))
    }

    /// Whichever process has that pid now. It has no directory, and so no last words.
    pub fn adopt(pid: u32) -> io::Result<Option<Self>> {
        let Some(pid) = pid.try_into().ok().and_then(Pid::from_raw) else { return Ok(None) };
        unless_gone(Self::open(pid, Path::new("")))
    }

    /// Names the process for good, unlike its pid.
    pub fn identity(&self) -> io::Result<String> {
        identity(self.pid)
    }

    fn open(pid: Pid, directory: &Path) -> io::Result<Self> {
        Ok(Self {
            pid: pid.as_raw_nonzero().get(),
            pidfd: process::pidfd_open(pid, PidfdFlags::empty())?,
            directory: directory.to_owned(),
            killed: AtomicBool::new(false),
        })
    }

    /// Another handle on the same process.
    pub fn try_clone(&self) -> io::Result<Self> {
        let (pidfd, directory) = (self.pidfd.try_clone()?, self.directory.clone());
        Ok(Self { pid: self.pid, pidfd, directory, killed: AtomicBool::new(false) })
    }

    /// The process's ID.
    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// Whether a signal such as `SIGSTOP` has stopped the process.
    pub fn is_stopped(&self) -> bool {
        let status = fs::read(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        String::from_utf8_lossy(&status).lines().any(|line| line.starts_with("State:\tT"))
    }

    /// Whether the process can still run.
    pub fn is_alive(&self) -> bool {
        !self.killed.load(Ordering::Relaxed) && !self.exits_within(Duration::ZERO)
    }

    /// Whether the process has exited, or is so far on its way that it has no memory left.
    pub fn is_ending(&self) -> bool {
        let program = std::fs::read_link(format!("/proc/{}/exe", self.pid()));
        program.is_err_and(|error| error.kind() == io::ErrorKind::NotFound) || !self.is_alive()
    }

    /// Sends `SIGKILL`, and returns once none of the process's threads can run again. Its memory
    /// may take much longer to unmap.
    pub fn kill(&self) {
        // The only possible failure is that it is gone already.
        let _ = process::pidfd_send_signal(&self.pidfd, Signal::KILL);
        // A thread that is stuck in the kernel for this long meets the signal on its way out.
        let deadline = Instant::now() + Duration::from_secs(1);
        while !self.exits_within(Duration::from_micros(100))
            && !self.all_threads_are_exiting()
            && Instant::now() < deadline
        {}
        self.killed.store(true, Ordering::Relaxed);
    }

    /// How long the kernel may take to free `mib` of memory.
    pub fn time_to_free(mib: u64) -> Duration {
        FREEING_PER_GIB.saturating_mul((mib >> 10).try_into().unwrap_or(u32::MAX))
    }

    /// How long its exit may take, for all the memory that it has mapped. Ask before it is killed.
    pub fn time_to_exit(&self) -> Duration {
        let mapped_bytes = stat_field(Path::new(&format!("/proc/{}", self.pid)), 23);
        Self::time_to_free(mapped_bytes.unwrap_or(0) >> 20)
    }

    /// Waits until the process has exited, and collects the zombie if it is our child.
    pub fn reap(&self) {
        while !self.exits_within(Duration::from_secs(60)) {}
        let _ = process::waitid(WaitId::PidFd(self.as_fd()), WaitIdOptions::EXITED);
    }

    /// The last three lines that the process launched in `directory` printed.
    pub fn last_words(directory: &Path) -> Option<String> {
        let mut log = File::open(directory.join(LOG)).ok()?;
        log.seek(SeekFrom::Start(log.metadata().ok()?.len().saturating_sub(1024))).ok()?;
        let mut tail = Vec::new();
        log.take(1024).read_to_end(&mut tail).ok()?;
        let tail = String::from_utf8_lossy(&tail);
        let lines: Vec<_> = tail.trim().lines().collect();
        lines.rchunks(3).next().map(|last| last.join("; "))
    }

    /// Repeats `attempt` until the starting process is ready for it.
    pub(crate) fn await_start<T>(&self, attempt: impl Fn() -> io::Result<T>) -> Result<T, Error> {
        let deadline = Instant::now() + Duration::from_secs(30);
        loop {
            match attempt() {
                Ok(ready) => return Ok(ready),
                Err(error) if Instant::now() > deadline => {
                    return Err(Error::failed("start in 30 s", error));
                }
                Err(_) if self.exits_within(Duration::from_micros(500)) => {
                    let words = Self::last_words(&self.directory);
                    return Err(Error::failed("start", words.as_deref().unwrap_or("it exited")));
                }
                Err(_) => {}
            }
        }
    }

    /// Turns a failed call into `Exited` if the process is dying. It stops answering some time
    /// before it is gone.
    pub fn blame(&self, action: &'static str, error: io::Error) -> Error {
        if self.all_threads_are_exiting() || self.exits_within(Duration::from_millis(100)) {
            return Error::Exited;
        }
        Error::failed(action, error)
    }

    /// Copies the process's userfaultfd (`pidfd_getfd`) and finds where it maps `ram`, with no help
    /// from the process.
    pub(crate) fn inspect(&self, ram: &Path) -> io::Result<Memory> {
        let is_userfaultfd = |entry: &fs::DirEntry| {
            fs::read_link(entry.path()).is_ok_and(|to| to == Path::new("anon_inode:[userfaultfd]"))
        };
        let number = fs::read_dir(format!("/proc/{}/fd", self.pid))?
            .flatten()
            .find(is_userfaultfd)
            .and_then(|entry| entry.file_name().to_str()?.parse().ok())
            .ok_or_else(|| io::Error::other("it holds no userfaultfd"))?;
        let maps = fs::read_to_string(format!("/proc/{}/maps", self.pid))?;
        let address = address_of(&maps, &fs::metadata(ram)?)
            .ok_or_else(|| io::Error::other("it does not map its RAM file"))?;
        let userfaultfd = process::pidfd_getfd(&self.pidfd, number, PidfdGetfdFlags::empty())?;
        Ok(Memory { userfaultfd, address, flaw: None })
    }

    /// Like [`Self::inspect`], for a VMM that a guest may have taken over. A live one that hides
    /// its memory must not keep the agent from starting, and can still be resumed, killed, or
    /// drained of its last pages.
    pub(crate) fn inspect_or_disable(&self, ram: &Path) -> Result<Memory, Error> {
        match self.inspect(ram).map_err(|error| self.blame("be inspected", error)) {
            Err(error @ Error::Failed { .. }) => {
                let null =
                    File::open("/dev/null").map_err(|it| Error::failed("be inspected", it))?;
                Ok(Memory { userfaultfd: null.into(), address: 0, flaw: Some(error.to_string()) })
            }
            inspected => inspected,
        }
    }

    pub(crate) fn attachment<'a>(&'a self, memory: &'a Memory) -> Attachment<'a> {
        let ram = RamLayout::File { address: memory.address };
        let userfaultfd = memory.userfaultfd.as_fd();
        Attachment { pid: self.pid, process: self.as_fd(), userfaultfd, ram }
    }

    /// Opens `path` for reading as the process sees it, which differs if it has a sandbox.
    pub fn open_file(&self, path: &Path) -> io::Result<File> {
        let root = File::open(format!("/proc/{}/root", self.pid))?;
        // Open first and check after, in case the pid has been reused.
        if self.exits_within(Duration::ZERO) {
            return Err(Errno::SRCH.into());
        }
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let file = openat2(root, path, flags, Mode::empty(), ResolveFlags::IN_ROOT)?;
        File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))
    }

    /// Whether the process has exited, after waiting up to `time` for that.
    pub fn exits_within(&self, time: Duration) -> bool {
        let time = Timespec::try_from(time).expect("a short time");
        poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&time)) == Ok(1)
    }

    fn all_threads_are_exiting(&self) -> bool {
        const PF_EXITING: u64 = 4;
        fs::read_dir(format!("/proc/{}/task", self.pid)).is_ok_and(|threads| {
            threads.flatten().all(|thread| {
                stat_field(&thread.path(), 9).is_ok_and(|flags| flags & PF_EXITING != 0)
            })
        })
    }
}

impl AsFd for Process {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.pidfd.as_fd()
    }
}

/// `None` if the process is gone. `INVAL` means that its pid has gone to a thread.
fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result.as_ref().map_err(Errno::from_io_error) {
        Err(Some(Errno::NOENT | Errno::SRCH | Errno::INVAL)) => Ok(None),
        _ => result.map(Some),
    }
}

/// The pid, the process's start time and the kernel's boot id, which together never recur.
fn identity(pid: i32) -> io::Result<String> {
    let started = stat_field(Path::new(&format!("/proc/{pid}")), 22)?;
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(format!("{pid} {started} {boot}"))
}

/// A field of a task's `stat`, numbered as in proc(5). The second, its name, may hold anything.
fn stat_field(task: &Path, number: usize) -> io::Result<u64> {
    let stat = fs::read(task.join("stat"))?;
    String::from_utf8_lossy(&stat)
        .rsplit_once(") ")
        .and_then(|(_, fields)| fields.split(' ').nth(number - 3)?.parse().ok())
        .ok_or_else(|| io::Error::other("unreadable process status"))
}

/// Where the start of `file` is mapped, according to the text of `/proc/PID/maps`.
fn address_of(maps: &str, file: &fs::Metadata) -> Option<u64> {
    let (major, minor) = (rustix::fs::major(file.dev()), rustix::fs::minor(file.dev()));
    let wanted = format!(" rw-s 00000000 {major:02x}:{minor:02x} {} ", file.ino());
    let (start, _) = maps.lines().find(|line| line.contains(&wanted))?.split_once('-')?;
    u64::from_str_radix(start, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_with_a_large_guest_is_given_longer_to_exit() {
        let own = identity(process::getpid().as_raw_pid()).unwrap();
        let (this, ram) =
            (Process::with_identity(&own).unwrap().unwrap(), tempfile::tempfile().unwrap());
        ram.set_len(1 << 40).unwrap();
        let small = this.time_to_exit();
        let _mapping = decant_memory::Mapping::new(&ram).unwrap();
        assert!(this.time_to_exit() - small > Duration::from_secs(200));
    }
}
