//! The inputs of a night.

use std::collections::HashSet;
use std::time::Duration;

use decant_api::Bandwidth;
use decant_api::preparation::Terms;
use decant_api::rollout::{Checks, Policy};
use decant_fleet::simulator::DiskCosts;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::bounds::floor_ms;
use super::draw::{self, HOSTS_PER_RACK, MIB_PER_GB};
use super::model::{Costs, LINK_RATE, RANDOM_RATIO};
use super::site::{DISK_FILL, Machine};
use crate::draw::Generator;
use crate::workload::Invalid;

pub const MINUTE_MS: u64 = 60_000;
pub const HOUR_MS: f64 = 3.6e6;

/// The controller of a few hosts answers news this much later.
const PROMPT_TICK_MS: u64 = 100;
/// The same of hundreds. A real one is faster.
pub const TICK_MS: u64 = 1000;
/// The same in a zone. It is what a real controller of 4,000 hosts is held to, at the 99th percentile.
const ZONE_TICK_MS: u64 = 2000;
/// 125 Gbit/s of a rack's uplink are for moves.
const UPLINK_RATE: f64 = 5.0 * LINK_RATE;
/// The operator leaves room for two of the biggest VMs, and this much more for each host. That is
/// what is created in about 80 seconds.
const HEADROOM_GB: (u64, f64) = (512, 0.5);

/// `bench disks` of random data at 25 Gbit/s, over the link's time.
const DISK_RATIO: f64 = 1.2;
/// The bytes that its prepared drain sends, in percent of the disks' data.
const STALE_PERCENT: f64 = 5.0;

/// Which night to simulate.
#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// The size of the fleet [default with --zone: 4000]
    #[arg(long, required_unless_present = "zone", value_parser = clap::value_parser!(u32).range(20..=100_000))]
    hosts: Option<u32>,
    /// Simulate a zone: 40 domains a host, racks, three CPU generations, anti-affinity, churn and deaths
    // Chooses the harder of two nights, and gains nothing. Off because it takes minutes. Use it
    // after changing the planner. See journal/a-zone-in-a-night.md.
    #[arg(long)]
    zone: bool,
    /// How long a host is away, from its handover until its agent answers again; under 30m
    #[arg(long, value_name = "TIME", default_value = "15m", value_parser = humantime::parse_duration)]
    away: Duration,
    /// The spare memory, in percent, scattered over all hosts; from 4 to 90
    #[arg(long, value_name = "PERCENT", default_value_t = 10.0)]
    spare: f64,
    /// A drain's time over its link's own, as `bench drain` gives it; what the guests write meanwhile comes on top
    #[arg(long, default_value_t = RANDOM_RATIO)]
    ratio: f64,
    /// Give each VM a local disk of so many times its RAM, a third full
    #[arg(long, value_name = "TIMES", default_value_t = 0.0)]
    disks: f64,
    /// A disk's time over its link's own, as `bench disks` gives it for random data
    #[arg(long, value_name = "RATIO", default_value_t = DISK_RATIO)]
    disk_ratio: f64,
    /// What a move still sends to a fresh seed, in percent of the disk's data, as `bench disks` gives it
    #[arg(long, value_name = "PERCENT", default_value_t = STALE_PERCENT)]
    stale: f64,
    /// The bandwidth at which the disks are copied ahead, as with `rollout start --prepare` [default: 5gbit]
    #[arg(long, value_name = "RATE", value_parser = |text: &str| Bandwidth::try_from(text.to_owned()))]
    bandwidth: Option<Bandwidth>,
    /// Copy no disk ahead, and each in its move
    // Shows what preparing gains: see journal/copying-ahead.md. Off because no operator would.
    #[arg(long, conflicts_with = "bandwidth")]
    unprepared: bool,
    /// The hosts that never return from their patch, in percent [default: 2, or 1 with --zone]
    #[arg(long, value_name = "PERCENT")]
    never_return: Option<f64>,
    /// The rollout's canaries; the clock starts once they have passed
    #[arg(long, value_name = "N", default_value_t = 1)]
    canaries: u8,
    /// The share of each 25 Gbit link that migrations get
    #[arg(long, default_value_t = 1.0)]
    link_share: f64,
    /// The seed of every draw
    #[arg(long, default_value_t = 1)]
    pub(super) seed: u64,
}

impl Settings {
    fn check(&self) -> Result<(), Invalid> {
        let ranges = [
            ("--away", self.away.as_secs_f64(), 1.0..=1799.0, " seconds"),
            ("--spare", self.spare, 4.0..=90.0, ""),
            ("--ratio", self.ratio, 0.05..=20.0, ""),
            ("--disks", self.disks, 0.0..=100.0, ""),
            ("--disk-ratio", self.disk_ratio, 0.05..=20.0, ""),
            ("--stale", self.stale, 0.0..=90.0, ""),
            ("--never-return", self.never_return.unwrap_or(0.0), 0.0..=100.0, ""),
            ("--link-share", self.link_share, 0.01..=1.0, ""),
        ];
        match ranges.into_iter().find(|(_, value, range, _)| !range.contains(value)) {
            Some((flag, _, range, unit)) => {
                let (least, most) = range.into_inner();
                Err(Invalid::new(format!("`{flag}` must be from {least} to {most}{unit}")))
            }
            None => Ok(()),
        }
    }
}

/// A fault that is planned before the night begins.
pub enum Fault {
    /// A host that has VMs dies, for good.
    HostDies,
    /// These hosts are cut off for a minute.
    RackIsCut(Vec<String>),
}

pub struct Scenario {
    /// The controller answers news this much later.
    pub tick_ms: u64,
    pub machines: Vec<Machine>,
    pub costs: Costs,
    pub policy: Policy,
    /// The terms on which disks are copied ahead, if they are.
    pub terms: Terms,
    pub patch_ms: u64,
    pub uplink_rate: Option<f64>,
    /// The hosts that do not come back from their patch, unless they are canaries.
    pub never_return: HashSet<String>,
    /// See [`floor_ms`].
    pub floor_ms: Option<u64>,
    /// The share of the VMs that is deleted each hour, and created again.
    pub churn: f64,
    pub has_blips: bool,
    /// Whether the leader dies when the most moves are under way.
    pub kills_leader: bool,
    /// Each with its time since the canaries have passed.
    pub faults: Vec<(u64, Fault)>,
}

impl Scenario {
    /// A night with the default policy and a prompt controller, in which nothing fails.
    pub fn plain(machines: Vec<Machine>, costs: Costs, patch_ms: u64) -> Self {
        Self {
            tick_ms: PROMPT_TICK_MS,
            floor_ms: floor_ms(&machines, costs, patch_ms, &HashSet::new()),
            machines,
            costs,
            policy: Policy::default(),
            terms: Terms::default(),
            patch_ms,
            uplink_rate: None,
            never_return: HashSet::new(),
            churn: 0.0,
            has_blips: false,
            kills_leader: false,
            faults: Vec::new(),
        }
    }

    pub fn draw(settings: &Settings, random: &mut Generator) -> Result<Self, Invalid> {
        settings.check()?;
        let (hosts, spare) = (settings.hosts.unwrap_or(4000) as usize, settings.spare / 100.0);
        let (machines, lost_percent) = match settings.zone {
            true => (draw::zone(hosts, spare, random), 1.0),
            false => (draw::machines(hosts, spare, random), 2.0),
        };
        let lost = (hosts as f64 * settings.never_return.unwrap_or(lost_percent) / 100.0).round();
        let never_return =
            machines.sample(random, lost as usize).map(|it| it.name.clone()).collect();
        let costs = Costs {
            link_rate: LINK_RATE * settings.link_share,
            ratio: settings.ratio,
            disk_share: settings.disks * DISK_FILL,
            disks: DiskCosts { ratio: settings.disk_ratio, stale_share: settings.stale / 100.0 },
            is_prepared: settings.disks > 0.0 && !settings.unprepared,
        };
        let plain = Self::plain(machines, costs, settings.away.as_millis() as u64);
        let checks = Checks { canaries: settings.canaries.into(), ..Checks::default() };
        let uniform = Self {
            tick_ms: TICK_MS,
            floor_ms: floor_ms(&plain.machines, costs, plain.patch_ms, &never_return),
            policy: Policy { checks, ..Policy::default() },
            terms: Terms {
                bandwidth: settings
                    .bandwidth
                    .map_or(plain.terms.bandwidth, |it| it.bytes_per_second),
                ..plain.terms
            },
            never_return,
            has_blips: true,
            ..plain
        };
        Ok(if settings.zone { uniform.into_zone(random) } else { uniform })
    }

    fn into_zone(self, random: &mut Generator) -> Self {
        let racks = Vec::from_iter(self.machines.chunks(HOSTS_PER_RACK));
        let rack = racks.choose(random).expect("there are hosts");
        let rack = rack.iter().map(|machine| machine.name.clone()).collect();
        // No night is much shorter than its floor, so every fault comes while the rollout runs.
        let night_ms = self.floor_ms.unwrap_or(self.patch_ms) * 3 / 4;
        let faults = [Fault::HostDies, Fault::HostDies, Fault::RackIsCut(rack)];
        let headroom_gb = HEADROOM_GB.0 + (HEADROOM_GB.1 * self.machines.len() as f64) as u64;
        Self {
            policy: Policy {
                links_per_uplink: Some((UPLINK_RATE / self.costs.link_rate) as usize),
                headroom_mib: Some(headroom_gb * MIB_PER_GB),
                ..self.policy
            },
            tick_ms: ZONE_TICK_MS,
            uplink_rate: Some(UPLINK_RATE),
            churn: 0.025,
            has_blips: false,
            kills_leader: true,
            faults: faults.map(|fault| (random.random_range(..night_ms), fault)).into(),
            ..self
        }
    }
}
