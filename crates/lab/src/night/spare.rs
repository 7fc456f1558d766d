//! Where the night's time goes.
//!
//! At every moment each byte of the fleet's spare capacity is somewhere: on a host that is down, on
//! one that is half drained, and so on. Each place's share, summed over the night, is its minutes.

use std::fmt;

use decant_api::rollout::{Member, Stage};
use decant_fleet::simulator::FleetSimulator;
use serde::Serialize;

/// The minutes of a night, by where the spare capacity was.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct SpareMinutes {
    /// On hosts being patched, for the time that patching takes.
    pub patching: f64,
    /// On hosts that never came back, after that time, and on those that died.
    pub lost: f64,
    /// Vacated on draining hosts.
    pub draining: f64,
    /// Held for VMs that were on their way.
    pub moving: f64,
    /// Free on patched hosts.
    pub patched: f64,
    /// Free on hosts that awaited their turn.
    pub unpatched: f64,
}

impl SpareMinutes {
    /// Shares out `minutes` as things stand. `is_overdue` tells the hosts that should be back by now.
    /// Nothing counts once all the others are.
    pub(super) fn add(
        &mut self,
        minutes: f64,
        simulator: &FleetSimulator,
        capacity_mib: u64,
        is_overdue: impl Fn(&str) -> bool,
    ) {
        let hosts = simulator.fleet.rollout().expect("it was started").hosts;
        let is_living = |host: &&Member| !is_overdue(&host.name);
        if hosts.iter().filter(is_living).all(|host| host.stage == Stage::Patched) {
            return;
        }
        let used_on =
            |host| simulator.copies_on(host).iter().map(|copy| copy.spec.memory_mib).sum();
        let used_mib: Vec<u64> = hosts.iter().map(|host| used_on(&host.name)).collect();
        let moving_mib: u64 = simulator.moves().map(|it| it.stats.total_bytes >> 20).sum();
        let spare_mib =
            capacity_mib * hosts.len() as u64 + moving_mib - used_mib.iter().sum::<u64>();
        let share = |mib: u64| minutes * mib as f64 / spare_mib as f64;
        self.moving += share(moving_mib);
        for (host, used_mib) in hosts.iter().zip(used_mib) {
            let place = match host.stage {
                _ if is_overdue(&host.name) => &mut self.lost,
                Stage::Patching | Stage::Returning | Stage::Failed { .. } => &mut self.patching,
                Stage::Draining => &mut self.draining,
                Stage::Patched => &mut self.patched,
                Stage::Waiting { .. } => &mut self.unpatched,
            };
            *place += share(capacity_mib - used_mib);
        }
    }
}

impl fmt::Display for SpareMinutes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { patching, lost, draining, moving, patched, unpatched } = self;
        write!(
            f,
            "{patching:.1} min patching, {lost:.1} lost, {draining:.1} draining, {moving:.1} moving, \
             {patched:.1} free on patched hosts, {unpatched:.1} on others"
        )
    }
}
