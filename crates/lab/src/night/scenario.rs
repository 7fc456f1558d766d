//! The inputs of a night.

use std::collections::HashSet;

use decant_api::rollout::Policy;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::bounds::lower_bound_hours;
use super::draw::{self, HOSTS_PER_RACK, MIB_PER_GB};
use super::model::LINK_RATE;
use super::site::Machine;
use crate::draw::Generator;

pub const MINUTE_MS: u64 = 60_000;
pub const HOUR_MS: f64 = 3.6e6;

/// 125 Gbit/s of a rack's uplink are for moves.
const UPLINK_RATE: f64 = 5.0 * LINK_RATE;
/// The operator leaves room for two of the biggest VMs, and this much more for each host. That is
/// what is created in about 80 seconds.
const HEADROOM_GB: (u64, f64) = (512, 0.5);

/// Which night to simulate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Like hosts of twelve VMs, whose links drop out now and then.
    Uniform,
    /// Racks, CPU generations, groups, churn and deaths; a tenth spare, and 15 minutes to patch.
    Zone,
    /// The same with a twentieth spare, and 10 minutes to patch.
    TightZone,
}

/// A fault that is planned before the night begins.
pub enum Fault {
    /// A host that has VMs dies, for good.
    HostDies,
    /// These hosts are cut off for a minute.
    RackIsCut(Vec<String>),
}

/// Which hosts do not come back from their patch.
pub enum NeverReturn {
    ByChance(f64),
    These(HashSet<String>),
}

pub struct Scenario {
    pub machines: Vec<Machine>,
    pub policy: Policy,
    pub patch_ms: u64,
    pub uplink_rate: Option<f64>,
    pub never_return: NeverReturn,
    /// The share of the VMs that is deleted each hour, and created again.
    pub churn: f64,
    pub has_blips: bool,
    /// Whether the leader dies when the most moves are under way.
    pub kills_leader: bool,
    pub faults: Vec<(u64, Fault)>,
}

impl Scenario {
    pub fn draw(kind: Kind, hosts: usize, link_rate: f64, random: &mut Generator) -> Self {
        match kind {
            Kind::Uniform => Self {
                machines: draw::machines(hosts, random),
                policy: Policy::default(),
                patch_ms: 15 * MINUTE_MS,
                uplink_rate: None,
                never_return: NeverReturn::ByChance(0.02),
                churn: 0.0,
                has_blips: true,
                kills_leader: false,
                faults: Vec::new(),
            },
            Kind::Zone => {
                Self::zone(draw::zone(hosts, 0.1, random), 15 * MINUTE_MS, link_rate, random)
            }
            Kind::TightZone => {
                Self::zone(draw::zone(hosts, 0.05, random), 10 * MINUTE_MS, link_rate, random)
            }
        }
    }

    fn zone(machines: Vec<Machine>, patch_ms: u64, link_rate: f64, random: &mut Generator) -> Self {
        let names = Vec::from_iter(machines.iter().map(|it| it.name.clone()));
        let never_return = names.sample(random, (names.len() + 50) / 100).cloned().collect();
        let racks = Vec::from_iter(names.chunks(HOSTS_PER_RACK));
        let rack = racks.choose(random).expect("there are hosts").to_vec();
        // No night is shorter, so every fault comes while the rollout runs.
        let night_ms = (lower_bound_hours(&machines, link_rate, patch_ms) * HOUR_MS) as u64;
        let faults = [Fault::HostDies, Fault::HostDies, Fault::RackIsCut(rack)];
        let headroom_gb = HEADROOM_GB.0 + (HEADROOM_GB.1 * names.len() as f64) as u64;
        Self {
            machines,
            policy: Policy {
                links_per_uplink: Some((UPLINK_RATE / link_rate) as usize),
                headroom_mib: Some(headroom_gb * MIB_PER_GB),
                ..Policy::default()
            },
            patch_ms,
            uplink_rate: Some(UPLINK_RATE),
            never_return: NeverReturn::These(never_return),
            churn: 0.025,
            has_blips: false,
            kills_leader: true,
            faults: faults.map(|fault| (random.random_range(..night_ms), fault)).into(),
        }
    }
}
