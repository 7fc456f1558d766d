//! Network namespaces, and the tools that are run in them.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use rustix::process::Pid;

/// A network namespace with no name. It lasts while this does, or a process in it.
pub struct Netns(File);

impl Netns {
    /// Moves the calling thread, and those that it starts from now on, to a new namespace.
    pub fn unshare() -> Result<Self> {
        unshare(CloneFlags::CLONE_NEWNET).context("making a network namespace")?;
        // Nothing but the workload's traffic should reach the links' counters.
        if fs::exists("/proc/sys/net/ipv6")? {
            fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1")?;
        }
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    pub fn new() -> Result<Self> {
        on_thread(Self::unshare)
    }

    /// Runs `work` in the namespace. Threads and processes that it starts stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_thread(|| {
            setns(self.0.as_fd(), CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// A name for it that `ip` understands.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// The processes in it that have not exited, and any others whose directory in `/proc` is
    /// `also_wanted`.
    pub fn processes(&self, also_wanted: impl Fn(&Path) -> bool) -> Result<Vec<Pid>> {
        let own = self.0.metadata()?.ino();
        let pids = fs::read_dir("/proc")?.filter_map(|entry| {
            let entry = entry.ok()?;
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            let namespace = fs::metadata(entry.path().join("ns/net")).ok()?.ino();
            (namespace == own || also_wanted(&entry.path())).then_some(pid)
        });
        Ok(pids.collect())
    }
}

fn on_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let result = thread::scope(|scope| scope.spawn(work).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Runs `ip` on some lines of commands, in the calling thread's namespace.
pub fn ip(commands: &str) -> Result<()> {
    tool("ip", "-batch -", commands).map(drop)
}

/// The same for `tc`.
pub fn tc(commands: &str) -> Result<()> {
    tool("tc", "-batch -", commands).map(drop)
}

/// The same for `nft`.
pub fn nft(commands: &str) -> Result<()> {
    tool("nft", "-f -", commands).map(drop)
}

/// Runs a tool and returns what it printed.
pub fn tool(program: &str, arguments: &str, input: &str) -> Result<String> {
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let mut command = Command::new(program);
    command.args(arguments.split(' ')).env("PATH", path);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command
        .spawn()
        .with_context(|| format!("running `{program}`: install iproute2, nftables and openssl"))?;
    child.stdin.take().expect("it was piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{program} {arguments}` failed on `{input}`: {complaint}");
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
