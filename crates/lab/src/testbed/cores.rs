//! Sets cores aside for the agents of hosts that have `cores`.

use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::workload::Host;

/// Where one host's processes may run.
pub(super) struct Pinning {
    /// Its agent's own cores, if it has any.
    own: Vec<usize>,
    /// The cores that are no agent's own.
    pub shared: Vec<usize>,
}

/// Gives each host's pinning. The calling thread, and all that it starts, keep to the cores left.
pub(super) fn set_aside(hosts: &[Host]) -> Result<Vec<Pinning>> {
    let allowed = sched_getaffinity(None)?;
    let mut shared: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let owners = hosts.iter().filter(|host| !host.shares_cores);
    let wanted = owners.map(|host| host.cores).fold(0, usize::saturating_add);
    ensure!(
        wanted < shared.len(),
        "the hosts' `cores` add up to {wanted}, which leaves the guests none of this machine's {}",
        shared.len()
    );
    let mut own: Vec<Vec<_>> = Vec::new();
    for host in hosts {
        let neighbours = own.last().filter(|_| host.shares_cores).cloned();
        own.push(neighbours.unwrap_or_else(|| shared.split_off(shared.len() - host.cores)));
    }
    keep_to(None, &shared)?;
    Ok(own.into_iter().map(|own| Pinning { own, shared: shared.clone() }).collect())
}

impl Pinning {
    /// Moves the calling thread, and all that it starts, to the agent's cores.
    pub fn enter(&self) -> Result<()> {
        keep_to(None, self.agent())
    }

    /// Moves a thread to the agent's cores.
    pub fn admit(&self, thread: Pid) -> Result<()> {
        keep_to(Some(thread), self.agent())
    }

    /// Moves a thread to the shared cores.
    pub fn release(&self, thread: Pid) -> Result<()> {
        keep_to(Some(thread), &self.shared)
    }

    /// The cores that the agent runs on.
    pub fn agent(&self) -> &[usize] {
        if self.own.is_empty() { &self.shared } else { &self.own }
    }

    /// For how long the agent's cores have been idle, on average.
    pub fn idle_time(&self) -> Option<Duration> {
        Some(decant_memory::idle_time(&set_of(self.agent()))? / self.agent().len() as u32)
    }

    /// A guest's command, made to leave the cores that it inherits from the agent.
    pub fn guest(&self, command: &[&str]) -> Vec<String> {
        let shared = self.shared.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        let prefix =
            if self.own.is_empty() { &[][..] } else { &["/usr/bin/taskset", "-c", &shared] };
        prefix.iter().chain(command).map(|&word| word.into()).collect()
    }
}

/// `None` is the calling thread.
fn keep_to(thread: Option<Pid>, cores: &[usize]) -> Result<()> {
    Ok(sched_setaffinity(thread, &set_of(cores))?)
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}
