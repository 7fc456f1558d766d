//! The hosts and guests that both movers get.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{disks, drawn};
use crate::draw;
use crate::libvirt::HOSTS;
use crate::qemu::metal::replay;
use crate::workload::{Fleet, Host, Invalid, Vm};

/// The host that is drained.
pub const SOURCE: &str = HOSTS[0];

/// The cores that the vCPUs and the network between the hosts need.
const SHARED_CORES: usize = 16;

/// A workload's guests, on hosts of the benchmark's own.
#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Scene {
    /// Every link's rate
    #[arg(long, value_name = "N", default_value_t = 25.0)]
    link_gbit: f64,
    /// What the guests hold
    #[arg(long, value_enum, default_value_t = Contents::Random)]
    contents: Contents,
    /// Take the guests of this fleet file's drained hosts instead; see docs/workloads.md
    #[arg(long, value_name = "FILE", conflicts_with = "contents")]
    workload: Option<PathBuf>,
    /// Draw this many unlike guests instead, and others in each turn
    #[arg(long, value_name = "N", conflicts_with_all = ["contents", "workload"],
        value_parser = clap::value_parser!(u64).range(1..=16))]
    draw: Option<u64>,
    /// Give the domains local disks with this much random data in all, and add three that write to theirs
    #[arg(long, value_name = "N", conflicts_with = "huge_pages",
        value_parser = clap::value_parser!(u64).range(1..=1024))]
    disks_gib: Option<u64>,
    /// Keep all hosts' disks in this directory
    #[arg(long, value_name = "DIR", default_value = "/var/tmp", requires = "disks_gib")]
    pub(super) directory: PathBuf,
    /// Divide each guest's RAM by this. Undivided, a run needs 60 GiB, or 75 with real memory
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=32))]
    scale: u64,
    /// Divide each guest's RAM and pace, and the links' rate, by this. Times stay as they are, and each
    /// core stands for this many
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=32))]
    shrink: u32,
    /// Threads that never idle on each host's cores, which stand for the vCPUs of VMs that stay
    #[arg(long, default_value_t = 0)]
    tenants: u16,
    /// Each host's cores for all but the vCPUs; 0 for no limit
    #[arg(long, default_value_t = 8)]
    cores: u16,
    /// How many hosts receive. They share one set of cores, if the machine has too few
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    destinations: u8,
    /// Put the guests' RAM on hugetlbfs. Allow the pages first, by `sysctl vm.nr_overcommit_hugepages`
    #[arg(long)]
    pub(super) huge_pages: bool,
    /// The agents' `qemu_log`, which says which domains QEMU's own dirty log tracks
    #[arg(long, value_parser = ["auto", "always", "never"])]
    pub(super) qemu_log: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
enum Contents {
    /// As in workloads/host.toml
    Random,
    /// As in workloads/real/real-host.toml
    Real,
    /// The same, but a quarter of each guest is noise, as in workloads/real/mixed-host.toml
    Mixed,
    /// Dumps that no codec was tuned on, as in workloads/real/untuned-host.toml
    Untuned,
}

impl Scene {
    /// The fleet, with guests whose data and accesses follow from `seed`.
    pub fn fleet(&self, seed: u64) -> Result<Fleet> {
        let built_in = match self.contents {
            Contents::Random => include_str!("../../../../../workloads/host.toml"),
            Contents::Real => include_str!("../../../../../workloads/real/real-host.toml"),
            Contents::Mixed => include_str!("../../../../../workloads/real/mixed-host.toml"),
            Contents::Untuned => include_str!("../../../../../workloads/real/untuned-host.toml"),
        };
        let file = match &self.workload {
            Some(path) => Fleet::read(path)?,
            None => Fleet::parse(built_in, Path::new(""))?,
        };
        let mut vms = file.vms.clone();
        vms.retain(|vm| file.drains(&vm.host));
        if let Some(count) = self.draw {
            let guest = |number| drawn::guest(draw::hash([seed, number, 0]));
            let vm = |number| Vm {
                name: format!("drawn-{number}"),
                guest: guest(number),
                ..vms[0].clone()
            };
            vms = (0..count).map(vm).collect();
        }
        if let (Some(_), Some(model)) = (self.disks_gib, vms.first()) {
            vms.extend(disks::writers(model));
        }
        for (vm, number) in vms.iter_mut().zip(0..) {
            vm.host = SOURCE.into();
            let divisor =
                if disks::is_writer(vm) { 1 } else { self.scale * u64::from(self.shrink) };
            vm.guest.memory_mib = (vm.guest.memory_mib / divisor).next_multiple_of(2);
            vm.guest.groups.iter_mut().for_each(|group| group.rate /= f64::from(self.shrink));
            vm.guest.seed = draw::hash([seed, number]) as i64;
            let checked = replay::check(&vm.guest).and_then(|()| vm.guest.validate());
            checked.map_err(|error| error.within(format_args!("VM `{}`", vm.name)))?;
        }
        if vms.is_empty() {
            return Err(Invalid::new("the workload's drained hosts have no VM").into());
        }
        let hosts = self.hosts(vms.iter().map(|vm| vm.guest.memory_mib).sum())?;
        let drain = vec![SOURCE.into()];
        Ok(Fleet { drain, hosts, vms, faults: Vec::new(), patch_s: 0.0, ..file })
    }

    /// The data of all local disks, if there are any.
    pub fn disks_mib(&self) -> Option<u64> {
        self.disks_gib.map(|gib| (gib << 10) / u64::from(self.shrink))
    }

    /// The rate that the links really have.
    pub fn link_gbit(&self) -> f64 {
        self.link_gbit / f64::from(self.shrink)
    }

    fn hosts(&self, capacity_mib: u64) -> Result<Vec<Host>> {
        let (link_gbit, cores) = (self.link_gbit(), usize::from(self.cores));
        if !(0.01..=1000.0).contains(&link_gbit) {
            return Err(Invalid::new("--link-gbit must be from 0.01 to 1000").into());
        }
        let machine = std::thread::available_parallelism()?.get();
        if 2 * cores >= machine {
            let problem = format!(
                "twice {cores} cores would leave the guests none of this machine's {machine}: lower --cores"
            );
            return Err(Invalid::new(problem).into());
        }
        let count = usize::from(self.destinations) + 1;
        let is_short = count * cores + SHARED_CORES > machine;
        let host = |number| {
            let shares_cores = is_short && number > 1;
            let tenants = if shares_cores { 0 } else { self.tenants };
            Host {
                link_gbit,
                cores,
                shares_cores,
                tenants,
                ..Host::new(HOSTS[number], capacity_mib)
            }
        };
        Ok((0..count).map(host).collect())
    }
}
