//! A fluid model of hosts' links and racks' uplinks: a migration is a number of bytes.
//!
//! Of a host's migrations, those whose path is on trial get its link first, then those bound for a
//! slower link, then the oldest. An uplink that is full is shared out in proportion, as by TCP.
//! Seeds take their bandwidth before any migration. A real source has them yield, but a destination cannot.

use rustc_hash::FxHashSet;

/// A source has measured a path once it has kept it full for this long.
const MEASURING_MS: u64 = 100;

/// The time and bytes that one move takes, but for its local disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// The time before the move's first byte.
    pub setup_ms: u64,
    /// Bytes on the wire while the guest runs on the source.
    pub precopy_bytes: u64,
    /// Bytes on the wire after the switchover.
    pub postcopy_bytes: u64,
}

/// What copying local disks costs.
#[derive(Clone, Copy, Debug)]
pub struct DiskCosts {
    /// The time that a byte of a disk takes, over the link's own time for it.
    pub ratio: f64,
    /// The share of a disk's data that a move still sends to a fresh seed.
    pub stale_share: f64,
}

impl Default for DiskCosts {
    fn default() -> Self {
        Self { ratio: 1.0, stale_share: 0.0 }
    }
}

/// A seed that is being copied.
pub(super) struct Seeding {
    pub vm: String,
    pub flow: Flow,
}

/// One migration's bytes. Hosts go by their indices.
#[derive(Debug, Default)]
pub(super) struct Flow {
    pub source: usize,
    pub destination: usize,
    pub setup_ms: u64,
    pub total_bytes: u64,
    /// Set for a seed, to the most bytes a second that it may send.
    pub seed_rate: Option<u64>,
    pub sent_bytes: u64,
    /// What the flow would have sent by now, had no uplink been full.
    pub unhindered_bytes: u64,
    /// The time since the first byte.
    pub sending_ms: u64,
    /// For how long the flow has been limited only by its path.
    pub measured_ms: u64,
    /// The path's rate, once that is measured.
    pub path_rate: u64,
}

impl Flow {
    pub fn remaining_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.sent_bytes)
    }

    /// The most that the flow has to offer in `ms`.
    fn offer(&self, ms: u64) -> u64 {
        self.seed_rate.map_or(u64::MAX, |rate| bytes_in(ms, rate)).min(self.remaining_bytes())
    }
}

/// Rates are in bytes a second.
pub(super) struct Links {
    /// Each host's rate.
    pub rates: Vec<u64>,
    /// Each host's rack, by a number that is below the number of hosts.
    pub racks: Vec<Option<usize>>,
    /// Each rack's rate, each way.
    pub uplink_rate: Option<u64>,
    /// The paths that have had their trial.
    pub judged: FxHashSet<(usize, usize)>,
}

/// What the hosts' links allow one flow in one tick.
struct Grant {
    bytes: u64,
    /// The flow is the first on its path, and had all that the path gives.
    fills_path: bool,
}

impl Links {
    pub fn path_rate(&self, source: usize, destination: usize) -> u64 {
        self.rates[source].min(self.rates[destination])
    }

    /// Carries the flows, which come oldest first, for `ms`.
    pub fn carry(&mut self, mut flows: Vec<&mut Flow>, ms: u64) {
        flows.sort_by_cached_key(|it| {
            let is_judged = self.judged.contains(&(it.source, it.destination));
            (
                it.seed_rate.is_none(),
                is_judged,
                is_judged && self.rates[it.destination] >= self.rates[it.source],
            )
        });
        let mut budgets = Vec::from_iter(self.rates.iter().map(|&rate| bytes_in(ms, rate)));
        let mut grants = self.share_links(&flows, budgets.clone(), ms);
        let shares = self.share_uplinks(&flows, &grants, ms);
        if shares.iter().any(|&share| share < 1.0) {
            budgets.fill(0);
            for ((flow, grant), share) in flows.iter().zip(&grants).zip(&shares) {
                budgets[flow.source] += (grant.bytes as f64 * share).ceil() as u64;
            }
            grants = self.share_links(&flows, budgets, ms);
        }
        for ((flow, Grant { bytes, fills_path }), share) in
            flows.into_iter().zip(grants).zip(shares)
        {
            flow.setup_ms = flow.setup_ms.saturating_sub(ms);
            flow.sent_bytes += bytes;
            flow.unhindered_bytes += (bytes as f64 / share) as u64;
            flow.sending_ms += if flow.sent_bytes > 0 { ms } else { 0 };
            flow.measured_ms += if fills_path { ms } else { 0 };
            if fills_path && flow.measured_ms >= MEASURING_MS {
                flow.path_rate = bytes.saturating_mul(1000) / ms;
                self.judged.insert((flow.source, flow.destination));
            }
        }
    }

    /// `budgets` are the bytes that each host may send.
    fn share_links(&self, flows: &[&mut Flow], mut budgets: Vec<u64>, ms: u64) -> Vec<Grant> {
        let (mut received, mut busy) = (vec![0; self.rates.len()], FxHashSet::default());
        let grant = |flow: &&mut Flow| {
            let Flow { source, destination, setup_ms, .. } = **flow;
            let in_time =
                bytes_in(ms.saturating_sub(setup_ms), self.path_rate(source, destination));
            let path_allows =
                in_time.min(bytes_in(ms, self.rates[destination]) - received[destination]);
            let bytes = path_allows.min(budgets[source]).min(flow.offer(ms));
            budgets[source] -= bytes;
            received[destination] += bytes;
            let is_first_on_path =
                bytes > 0 && flow.seed_rate.is_none() && busy.insert((source, destination));
            Grant { bytes, fills_path: is_first_on_path && setup_ms == 0 && bytes == path_allows }
        };
        flows.iter().map(grant).collect()
    }

    /// The share of each grant that its two uplinks carry.
    fn share_uplinks(&self, flows: &[&mut Flow], grants: &[Grant], ms: u64) -> Vec<f64> {
        let Some(rate) = self.uplink_rate else { return vec![1.0; flows.len()] };
        // Each rack has one uplink for what it sends, and one for what it receives.
        let uplinks = |flow: &Flow| {
            let (from, to) = (self.racks[flow.source], self.racks[flow.destination]);
            let both = [from.map(|it| 2 * it), to.map(|it| 2 * it + 1)];
            both.into_iter().flatten().filter(move |_| from != to)
        };
        let mut offered = vec![0; 2 * self.racks.len()];
        for (flow, grant) in flows.iter().zip(grants) {
            uplinks(flow).for_each(|uplink| offered[uplink] += grant.bytes);
        }
        let share = |uplink: usize| bytes_in(ms, rate) as f64 / offered[uplink] as f64;
        let shares = flows.iter().zip(grants).map(|(flow, grant)| {
            let of_link = uplinks(flow).map(share).fold(1.0, f64::min);
            // A flow's last few bytes fit within its share of the link.
            let fair_bytes = of_link * bytes_in(ms, self.rates[flow.source]) as f64;
            let is_ending =
                grant.bytes == flow.remaining_bytes() && (grant.bytes as f64) < fair_bytes / 8.0;
            if is_ending { 1.0 } else { of_link }
        });
        shares.collect()
    }
}

fn bytes_in(ms: u64, rate: u64) -> u64 {
    rate.saturating_mul(ms) / 1000
}
