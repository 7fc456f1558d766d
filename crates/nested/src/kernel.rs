//! Has the nested machine's kernel migrate, swap and compact pages, and reads how much it did.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

const CGROUPS: &str = "/sys/fs/cgroup";

/// The counters of `/proc/vmstat`.
pub fn vmstat() -> Result<BTreeMap<String, u64>> {
    let counter = |line: &str| {
        let (name, count) = line.split_once(' ').context("a line of vmstat has two words")?;
        Ok((name.to_owned(), count.parse()?))
    };
    fs::read_to_string("/proc/vmstat")?.lines().map(counter).collect()
}

/// Compacts all memory.
pub fn compact() -> Result<()> {
    set("/proc/sys/vm/compact_memory", "1")
}

/// From now on every tmpfs gets only small pages, as on a host whose memory is fragmented.
pub fn deny_huge_pages() -> Result<()> {
    set("/sys/kernel/mm/transparent_hugepage/shmem_enabled", "deny")
}

/// Writes a setting of the kernel. It refuses outside the nested machine, where others would feel it.
pub fn set(path: impl AsRef<Path>, value: &str) -> Result<()> {
    let path = path.as_ref();
    ensure!(crate::is_inside(), "only the nested machine's {} may be set", path.display());
    fs::write(path, value).with_context(|| format!("writing {value} to {}", path.display()))
}

/// Processes whose pages are to be swapped out.
pub struct Cgroup(PathBuf);

impl Cgroup {
    /// Makes an empty one.
    pub fn create(name: &str) -> Result<Self> {
        set(Path::new(CGROUPS).join("cgroup.subtree_control"), "+memory")?;
        let path = Path::new(CGROUPS).join(name);
        fs::create_dir(&path)?;
        Ok(Self(path))
    }

    /// Adds a process, and so whatever it starts or allocates from now on.
    pub fn add(&self, pid: i32) -> Result<()> {
        set(self.0.join("cgroup.procs"), &pid.to_string())
    }

    /// Its processes.
    pub fn pids(&self) -> Result<Vec<i32>> {
        let pids = fs::read_to_string(self.0.join("cgroup.procs"))?;
        pids.lines().map(|pid| Ok(pid.parse()?)).collect()
    }

    /// Pushes up to `mib` of its pages out to swap.
    pub fn swap_out(&self, mib: u64) -> Result<()> {
        match fs::write(self.0.join("memory.reclaim"), format!("{mib}M")) {
            // There was less than that to reclaim.
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            result => result.context("reclaiming memory"),
        }
    }
}

/// Migrates pages between the two NUMA nodes, through `guests/nested/move-pages.c`.
pub struct Migrator(Child);

impl Migrator {
    /// Starts the program.
    pub fn start() -> Result<Self> {
        let child = Command::new("move-pages").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        Ok(Self(child.context("only the nested machine has move-pages")?))
    }

    /// Sends what a process has mapped of the 2 MiB at `address` to the other node. Returns how many
    /// pages went.
    pub fn migrate(&mut self, pid: i32, address: u64) -> Result<u64> {
        let (requests, replies) = (self.0.stdin.as_mut(), self.0.stdout.as_mut());
        writeln!(requests.expect("it is piped"), "{pid} {address:x}")?;
        let mut reply = String::new();
        BufReader::new(replies.expect("it is piped")).read_line(&mut reply)?;
        Ok(reply.trim().parse()?)
    }
}

impl Drop for Migrator {
    fn drop(&mut self) {
        // This closes its input, at which it ends.
        _ = self.0.wait();
    }
}
