//! A drain by `virsh migrate --parallel --tls`, as an operator who knows the guests would script it.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::disks::Disks;
use super::scene::SOURCE;
use crate::bench::contender::tune_tcp;
use crate::bench::disks::virsh_pacing;
use crate::bench::qemu_tls;
use crate::clock::{self, Seconds};
use crate::libvirt::Rig;
use crate::threads::side_by_side;
use crate::workload::Vm;

/// virsh's settings. The defaults are the best that were found: see `journal/drain-against-virsh.md`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "virsh's settings")]
pub struct Tuning {
    /// Connections for each move
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    channels: u8,
    /// Moves at once
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u8).range(1..))]
    at_once: u8,
    /// How pages are compressed, at level 1
    #[arg(long, value_enum, default_value_t = Compression::None)]
    compression: Compression,
    /// The limit on a pause
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(1..))]
    downtime_ms: u16,
    /// The hosts' TCP
    #[arg(long, value_enum, default_value_t = Tcp::Default)]
    tcp: Tcp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Compression {
    None,
    Zstd,
    Zlib,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Tcp {
    /// Reno, with buffers of 1 MiB
    Reno,
    /// As the kernel has it
    Default,
}

impl Tuning {
    /// Sets up the hosts. Call it before any QEMU starts, since GnuTLS reads its settings once.
    pub fn prepare_hosts(self, rig: &Rig) -> Result<()> {
        qemu_tls::install(rig)?;
        if self.tcp == Tcp::Reno {
            rig.testbed.hosts.iter().try_for_each(|host| host.enter(|| Ok(tune_tcp()?)))?;
        }
        Ok(())
    }

    /// Gives the running domains their limit, before the clock starts.
    pub fn prepare_domains(self, rig: &Rig) -> Result<()> {
        let limit = |vm: &Vm| {
            rig.virsh(SOURCE, &format!("migrate-setmaxdowntime {} {}", vm.name, self.downtime_ms))
        };
        side_by_side(&rig.testbed.fleet.vms, limit).map(drop)
    }

    /// Moves every domain to the destination with the least RAM on its way there. Returns when each
    /// `virsh` ran.
    pub fn drain(
        self,
        rig: &Rig,
        disks: Option<&Disks>,
    ) -> Result<BTreeMap<String, Range<Seconds>>> {
        let queue = Mutex::new(in_order(&rig.testbed.fleet.vms).into_iter());
        let destinations = &rig.hosts()[1..];
        let arriving_mib = Mutex::new(vec![0; destinations.len()]);
        let migrate = |vm: &Vm| {
            let mut loads = arriving_mib.lock();
            let to = (0..loads.len()).min_by_key(|&it| loads[it]).expect("there is one");
            loads[to] += vm.guest.memory_mib;
            drop(loads);
            let started = clock::now();
            rig.virsh(SOURCE, &self.command(&vm.name, destinations[to], disks))?;
            arriving_mib.lock()[to] -= vm.guest.memory_mib;
            Ok((vm.name.clone(), started..clock::now()))
        };
        let work = |_| std::iter::from_fn(|| queue.lock().next()).map(migrate).collect();
        let moves: Vec<Vec<_>> = side_by_side(0..self.at_once, work)?;
        Ok(moves.into_iter().flatten().collect())
    }

    fn command(self, domain: &str, destination: &str, disks: Option<&Disks>) -> String {
        let storage = disks.map_or(String::new(), |disks| {
            let pacing = virsh_pacing(disks.writes(domain).map_or(0, |writes| writes.rate));
            format!("--copy-storage-all --migrate-disks vda{pacing}")
        });
        let compression = match self.compression {
            Compression::None => "",
            Compression::Zstd => "--compressed --comp-methods zstd --comp-zstd-level 1",
            Compression::Zlib => "--compressed --comp-methods zlib --comp-zlib-level 1",
        };
        format!(
            "migrate --live --p2p --persistent --undefinesource --tls --parallel \
             --parallel-connections {} {compression} {storage} {domain} qemu+tcp://{destination}/system",
            self.channels
        )
    }
}

/// The guests that write most start last, since precopy converges only once they have the link alone.
fn in_order(vms: &[Vm]) -> Vec<&Vm> {
    let writes = |vm: &Vm| vm.guest.groups.iter().map(|it| it.rate * it.write).sum::<f64>();
    let mut vms = Vec::from_iter(vms);
    vms.sort_by(|one, other| writes(one).total_cmp(&writes(other)));
    vms
}

impl fmt::Display for Tuning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { channels, at_once, compression, downtime_ms, tcp } = self;
        let choices = format!("compression {compression:?}, TCP {tcp:?}").to_lowercase();
        write!(f, "{channels} channels, {at_once} at once, {downtime_ms} ms, {choices}")
    }
}
