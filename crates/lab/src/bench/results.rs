//! What the benchmark tries, and what it measures.

use serde::{Deserialize, Serialize};

use crate::qemu::metal::Work;
use crate::workload::Contents;

/// Who moves the guest, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mover {
    /// decant with its defaults.
    Decant,
    /// QEMU's precopy over 16 channels, with that limit on its pause in milliseconds.
    Multifd(u64),
    /// The same with auto-converge, which slows the guest's vCPUs.
    AutoConverge(u64),
    /// QEMU's precopy with zstd at level 1.
    Zstd {
        /// Each has a thread at either end.
        channels: u8,
    },
    /// QEMU's precopy with XBZRLE, which allows one channel only, and with that limit on its pause.
    Xbzrle(u64),
    /// One pass of QEMU's precopy, then its postcopy with the urgent socket.
    Postcopy,
}

/// One row of the table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    /// The name of the workload and link.
    pub case: String,
    /// What the guest does.
    pub work: Work,
    /// What its pages hold.
    pub contents: Contents,
    /// How many cores each host has for all but the vCPUs, or 0 for no limit.
    pub cores: usize,
    /// The links' rate, if they have one.
    pub gbit: Option<f64>,
    /// Whether it is a libvirt domain. QEMU's migration is then started by `virsh`.
    pub is_domain: bool,
    /// Who moves it.
    pub mover: Mover,
    /// Mutual TLS, or else plain TCP.
    pub tls: bool,
    /// QEMU's destination allocates all its RAM as it starts. decant never does.
    pub prealloc: bool,
    /// Whether decant may use postcopy. It may not against auto-converge, which does without.
    pub postcopy: decant_api::Postcopy,
}

/// What one run measured.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// From the request until the source may be switched off.
    pub total_s: f64,
    /// The part of that before copying could begin, in which the destination's QEMU starts.
    pub start_s: f64,
    /// From the source QEMU's `STOP` event to the destination's `RESUME`.
    pub pause_ms: f64,
    /// The longest that a vCPU stood still before that.
    pub stall_ms: f64,
    /// The guest's shortfall until 1 s after the end, in seconds of its pace.
    pub lost_work_s: f64,
    /// How fast the guest wrote until its pause.
    pub dirty_gb_s: f64,
    /// What the source's link carried.
    pub wire_gb: f64,
    /// Used at both ends for each GiB that the guest has filled, vCPUs left out.
    pub cpu_s_per_gib: f64,
    /// How many page checks failed in the guest, during the move or in a sweep afterwards.
    pub wrong_pages: u64,
}

/// A trial and its runs.
#[derive(Debug, Serialize)]
pub struct Row {
    /// What was tried.
    pub trial: Trial,
    /// The runs that ended. QEMU's precopy may not.
    pub samples: Vec<Sample>,
    /// The runs that were given up.
    pub unfinished: u32,
}

/// The whole benchmark.
#[derive(Debug, Serialize)]
pub struct Results {
    /// Whether every page was right.
    pub ok: bool,
    /// The table.
    pub rows: Vec<Row>,
}

impl Row {
    /// The median of a figure, and its highest.
    pub(super) fn summary(&self, figure: impl Fn(&Sample) -> f64) -> Option<(f64, f64)> {
        median_and_highest(self.samples.iter().map(figure))
    }
}

/// Of an even number of values, the median is the higher of the middle two.
pub(super) fn median_and_highest(values: impl Iterator<Item = f64>) -> Option<(f64, f64)> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    Some((*values.get(values.len() / 2)?, *values.last()?))
}

impl Trial {
    /// Names its mover and its transport.
    pub(super) fn label(&self) -> String {
        let mover = match self.mover {
            Mover::Decant => "decant".into(),
            Mover::Multifd(limit) if self.is_domain => format!("virsh --parallel, {limit} ms"),
            Mover::Multifd(limit) => format!("QEMU multifd, {limit} ms"),
            Mover::AutoConverge(_) => "QEMU auto-converge".into(),
            Mover::Zstd { channels } => format!("QEMU zstd, {channels} channels"),
            Mover::Xbzrle(limit) => format!("QEMU XBZRLE, {limit} ms"),
            Mover::Postcopy => "QEMU postcopy".into(),
        };
        format!("{mover}, {}", if self.tls { "TLS" } else { "plain" })
    }
}
