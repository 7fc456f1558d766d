//! What moving a guest takes, worked out from how it writes. `docs/nights.md` has its error
//! against real drains.

use decant_api::agent::MemoryStats;
use decant_fleet::simulator::{DiskCosts, Work};
use decant_memory::PAGE_BYTES;

use crate::clock::Seconds;
use crate::workload::{Group, Guest, Pattern};

/// 25 Gbit, in bytes a second.
pub const LINK_RATE: f64 = 3.125e9;

/// Launching the destination's VMM, and connecting.
pub const SETUP_MS: u64 = 50;
/// The same for a domain, with all of libvirt's calls. `decant-lab bench model` checks it.
pub const DOMAIN_SETUP_MS: u64 = 1000;
/// The time of memory that does not compress, over the link's own: frames, TLS, TCP, and gaps.
pub const RANDOM_RATIO: f64 = 1.03;
/// Precopy ends when what is left takes no longer than this, or a round has not halved it.
const BRIEF: Seconds = 0.005;
/// The time between an agent's samples of a guest.
const SAMPLING: Seconds = 0.5;

/// What a fleet's moves cost.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// The bytes a second of a host's link.
    pub link_rate: f64,
    /// The time that a byte of memory takes, over the link's own time for it.
    pub ratio: f64,
    /// The bytes of local disk that go with each byte of memory.
    pub disk_share: f64,
    /// What those cost.
    pub disks: DiskCosts,
    /// Whether they are copied ahead.
    pub is_prepared: bool,
}

impl Costs {
    /// Memory that does not compress, and no local disks.
    pub fn plain(link_rate: f64) -> Self {
        Self {
            link_rate,
            ratio: RANDOM_RATIO,
            disk_share: 0.0,
            disks: DiskCosts::default(),
            is_prepared: false,
        }
    }

    /// The link's time that a guest's disks take in its move if all goes well, in bytes.
    pub fn disk_bytes(&self, load: &Load) -> f64 {
        let share = if self.is_prepared { self.disks.stale_share } else { 1.0 };
        load.bytes * self.disk_share * share * self.disks.ratio
    }
}

/// A guest, as far as it matters to the link.
#[derive(Clone, Debug)]
pub struct Load {
    /// Its memory that is not zero.
    pub bytes: f64,
    /// What dirties it.
    pub writers: Vec<Writer>,
    /// The part of its move's time in which nothing is sent.
    pub setup_ms: u64,
}

/// Writes spread evenly over part of a guest's memory.
#[derive(Clone, Copy, Debug)]
pub struct Writer {
    pub set_bytes: f64,
    pub bytes_per_second: f64,
}

impl Writer {
    /// The share of the set that is stale after a round of `time`, which has sent this share of it.
    /// The engine protects each chunk just before it sends it, so an earlier write to that is free.
    fn stale_share(&self, sent: f64, time: Seconds) -> f64 {
        let writes_per_page = self.bytes_per_second * time / self.set_bytes;
        if !writes_per_page.is_normal() {
            return 0.0;
        }
        let written = -(-writes_per_page).exp_m1();
        sent * (1.0 - written / writes_per_page) + (1.0 - sent) * written
    }
}

impl Load {
    /// The move has the link to itself, as the oldest of a host's does. Its disks are not counted.
    pub fn work(&self, Costs { link_rate, ratio, .. }: Costs) -> Work {
        let (mut round, mut sent) = (self.bytes, 0.0);
        // The share of each writer's set that the round sends.
        let mut dirty = vec![1.0; self.writers.len()];
        let missing = loop {
            sent += round;
            let time = round * ratio / link_rate;
            let writers = self.writers.iter().zip(&mut dirty);
            let stale = writers.map(|(writer, share)| {
                *share = writer.stale_share(*share, time);
                *share * writer.set_bytes
            });
            let missing = stale.sum::<f64>().min(self.bytes);
            if missing / link_rate <= BRIEF || 2.0 * missing > round {
                break missing;
            }
            round = missing;
        };
        Work {
            setup_ms: self.setup_ms,
            precopy_bytes: (sent * ratio) as u64,
            postcopy_bytes: (missing * ratio) as u64,
        }
    }

    /// What an agent's sampling would show.
    pub fn stats(&self) -> MemoryStats {
        let dirty_rate = (self.dirtied_in(SAMPLING) / SAMPLING) as u64;
        MemoryStats { nonzero_bytes: self.bytes as u64, dirty_rate }
    }

    fn dirtied_in(&self, time: Seconds) -> f64 {
        let distinct =
            |it: &Writer| it.set_bytes * -(-it.bytes_per_second * time / it.set_bytes).exp_m1();
        self.writers.iter().map(distinct).sum::<f64>().min(self.bytes)
    }

    pub fn of(guest: &Guest) -> Self {
        let bytes = (guest.memory_mib << 20) as f64 * (1.0 - guest.zero_share);
        let writers = guest.groups.iter().flat_map(|group| writers(group, guest.pages()));
        Self { bytes, writers: writers.collect(), setup_ms: SETUP_MS }
    }
}

/// A group as even writers: one, or for a skewed group one for each doubling of rank.
fn writers(group: &Group, guest_pages: u64) -> Vec<Writer> {
    let region = group.region(guest_pages).count() as u64;
    let pages = if group.window == 0 { region } else { group.window.min(region) };
    let on_share =
        group.on_s.zip(group.off_s).filter(|it| it.0 > 0.0).map(|(on, off)| on / (on + off));
    let bytes_per_second = group.rate * group.write * on_share.unwrap_or(1.0) * PAGE_BYTES as f64;
    let bands: Vec<(u64, f64)> = match group.pattern {
        Pattern::Zipf => (0..=pages.ilog2())
            .map(|doublings| 1 << doublings..(2 << doublings).min(pages + 1))
            .map(|ranks| {
                (ranks.end - ranks.start, ranks.map(|it| (it as f64).powf(-group.skew)).sum())
            })
            .collect(),
        _ => vec![(pages, 1.0)],
    };
    let total: f64 = bands.iter().map(|band| band.1).sum();
    let writer = |(pages, weight)| Writer {
        set_bytes: pages as f64 * PAGE_BYTES as f64,
        bytes_per_second: bytes_per_second * weight / total,
    };
    bands.into_iter().map(writer).collect()
}
