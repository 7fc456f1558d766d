//! The cases, and the hosts on which they run.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::bare::is_tmpfs;
use crate::libvirt::HOSTS;
use crate::workload::{Fleet, Host, Invalid};

/// One row of the benchmark.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// Random data, at 25 Gbit/s. All other cases have 10
    Random,
    /// A Debian root file system and a PostgreSQL database, in qcow2
    Real,
    /// Random data, under 5,000 random writes of 8 KiB a second, with an RTT of 4 ms
    Writer,
    /// An overlay of 256 MiB, on a base of 4 GiB that both hosts have
    Overlay,
    /// The same, after another domain on that base has moved
    OverlayAgain,
    /// 512 MiB in 100 GiB of qcow2 with preallocated metadata
    Preallocated,
    /// The attempt after one that was cancelled at 90%, under 500 writes a second
    Retry,
    /// The way back to the host that the domain has just left, under 500 writes a second
    Back,
    /// A drain after `decant host drain --prepare`, under 500 writes a second
    Prepared,
    /// The comparison that ends that copy ahead, and no drain. Only decant has one
    Comparison,
}

/// What a disk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Random,
    Real,
    Overlay,
    Preallocated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Format {
    Raw,
    Qcow2,
}

/// What the user may change in every case.
#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Scene {
    /// The disk's size. Under 4, the overlay and its base shrink too. A run needs three times as much space
    #[arg(long, value_name = "N", default_value_t = 16.0)]
    size_gib: f64,
    /// The links' rate, in place of each case's
    #[arg(long, value_name = "N")]
    link_gbit: Option<f64>,
    /// The RTT, in place of each case's
    #[arg(long, value_name = "N")]
    rtt_ms: Option<u16>,
    /// The guest's writes a second, in place of each case's
    #[arg(long, value_name = "N")]
    writes: Option<u32>,
    /// The format of a random or real disk, in place of each case's
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// The attributes of the disk's `<driver>`
    #[arg(long, value_name = "TEXT", default_value = "cache='none' discard='unmap'")]
    pub driver: String,
    /// Each host's cores for all but the vCPU; 0 for no limit
    #[arg(long, default_value_t = 8)]
    cores: u16,
    /// Keep both hosts' disks in this directory. Give it twice for the first host's and the second's
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    directory: Vec<PathBuf>,
    /// Keep the disks in memory, which stands for storage that outruns the link
    #[arg(long, conflicts_with = "directory")]
    tmpfs: bool,
    /// The suite of Debian whose QEMU and libvirt the hosts run
    #[arg(long, value_name = "SUITE")]
    pub debian: Option<String>,
}

/// A case, with the user's changes.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub contents: Contents,
    pub format: Format,
    pub link_gbit: f64,
    pub rtt_ms: u16,
    /// The guest's writes a second.
    pub writes: u32,
}

impl Scene {
    pub fn check(&self) -> Result<()> {
        let (cores, machine) = (self.cores, std::thread::available_parallelism()?.get());
        let problem = if !(0.125..=1024.0).contains(&self.size_gib) {
            "--size-gib must be from 0.125 to 1024".into()
        } else if self.link_gbit.is_some_and(|gbit| !(0.01..=1000.0).contains(&gbit)) {
            "--link-gbit must be from 0.01 to 1000".into()
        } else if self.directory.len() > 2 {
            "--directory may be given only twice".into()
        } else if let Some(path) = self.directories().iter().find(|path| !is_on_disk(path)) {
            format!("`{}` is no directory on a disk: give --directory, or --tmpfs", path.display())
        } else if 2 * usize::from(cores) >= machine {
            format!("twice {cores} cores would leave the guest none of {machine}: lower --cores")
        } else {
            return Ok(());
        };
        Err(Invalid::new(problem).into())
    }

    /// Where the hosts' disks are, unless they are in memory. One serves both hosts.
    pub fn directories(&self) -> &[PathBuf] {
        if self.tmpfs { &[] } else { &self.directory }
    }

    pub fn size_mib(&self) -> u64 {
        ((self.size_gib * 1024.0) as u64).next_multiple_of(64)
    }

    pub fn plan(&self, case: Case) -> Plan {
        let (contents, format) = match case {
            Case::Real => (Contents::Real, self.format.unwrap_or(Format::Qcow2)),
            Case::Overlay | Case::OverlayAgain => (Contents::Overlay, Format::Qcow2),
            Case::Preallocated => (Contents::Preallocated, Format::Qcow2),
            _ => (Contents::Random, self.format.unwrap_or(Format::Raw)),
        };
        let (link_gbit, rtt_ms, writes) = match case {
            Case::Random => (25.0, 0, 0),
            Case::Writer => (10.0, 4, 5000),
            Case::Retry | Case::Back | Case::Prepared | Case::Comparison => (10.0, 0, 500),
            _ => (10.0, 0, 0),
        };
        Plan {
            contents,
            format,
            link_gbit: self.link_gbit.unwrap_or(link_gbit),
            rtt_ms: self.rtt_ms.unwrap_or(rtt_ms),
            writes: self.writes.unwrap_or(writes),
        }
    }

    /// Two hosts. Only what `destination` sends is delayed, so the disk's data stays in the kernel.
    pub fn fleet(&self, plan: Plan, destination: &str) -> Result<Fleet> {
        let host = |name: &str| Host {
            link_gbit: plan.link_gbit,
            cores: self.cores.into(),
            delay_ms: if name == destination { plan.rtt_ms.into() } else { 0.0 },
            ..Host::new(name, 1024)
        };
        let defaults = "drain = []\n[[host]]\nname = 'a'\ncapacity_mib = 1\nlink_gbit = 1";
        let hosts = vec![host(HOSTS[0]), host(HOSTS[1])];
        Ok(Fleet { hosts, ..Fleet::parse(defaults, Path::new(""))? })
    }
}

fn is_on_disk(directory: &Path) -> bool {
    directory.is_dir() && File::open(directory).is_ok_and(|it| is_tmpfs(&it).is_ok_and(|is| !is))
}
