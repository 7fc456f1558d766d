//! What the model expects of a real drain, so that the two can be compared.

use decant_api::VmSpec;
use decant_api::controller::Drain;
use decant_fleet::simulator::FleetSimulator;

use super::model::{Costs, LINK_RATE, Load};
use super::site::{Machine, stage};
use crate::clock::Seconds;
use crate::workload::{Fleet, Invalid};

/// The `drain_s` that the model expects of a fleet file.
pub fn predict(fleet: &Fleet) -> Result<Seconds, Invalid> {
    let mismatched = fleet.hosts.iter().any(|host| host.mismatched);
    if mismatched || !fleet.faults.is_empty() || fleet.is_rollout() {
        return Err(Invalid::new("the model needs no mismatched host, no faults and no `patch_s`"));
    }
    let machines = fleet.hosts.iter().map(|host| Machine {
        name: host.name.clone(),
        capacity_mib: host.capacity_mib,
        vms: (fleet.vms.iter().filter(|vm| vm.host == host.name))
            .map(|vm| (VmSpec::new(&vm.name, vm.guest.memory_mib, ""), Load::of(&vm.guest)))
            .collect(),
        ..Machine::default()
    });
    let (mut simulator, _) = stage(&machines.collect::<Vec<_>>(), Costs::plain(LINK_RATE));
    for host in &fleet.hosts {
        simulator.set_link_rate(&host.name, (host.link_gbit * 1e9 / 8.0) as u64);
    }
    time_drains(simulator, &fleet.drain)
}

pub(super) fn time_drains(
    mut simulator: FleetSimulator,
    hosts: &[String],
) -> Result<Seconds, Invalid> {
    for host in hosts {
        simulator.fleet.drain(host).map_err(Invalid::new)?;
    }
    loop {
        simulator.tick(1);
        let drains: Vec<_> =
            simulator.fleet.hosts().into_iter().filter_map(|host| host.drain).collect();
        if drains.iter().all(|drain| *drain == Drain::Drained) {
            return Ok(simulator.now_ms() as f64 / 1e3);
        } else if !drains.contains(&Drain::Draining) && !simulator.is_moving() {
            return Err(Invalid::new("this drain is blocked"));
        }
    }
}
