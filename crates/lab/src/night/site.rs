//! The hosts and guests that a simulation starts from.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use decant_api::agent::Report;
use decant_api::traits::{DomainNeeds, FreeDisk, Names, NeededDisk, TraitKind, Traits};
use decant_api::{LIBVIRT, Vm, VmSpec, VmState};
use decant_fleet::simulator::FleetSimulator;
use decant_fleet::state::{HostIntent, Intent};

use super::model::{Costs, Load};

/// The share of a local disk that holds data.
pub const DISK_FILL: f64 = 1.0 / 3.0;
const DIRECTORY: &str = "/var/lib/libvirt/images";

/// Each guest's load, by its name. The simulator reads it, and churn adds to it.
pub type Loads = Rc<RefCell<HashMap<String, Load>>>;

/// A host for the simulator.
#[derive(Default)]
pub struct Machine {
    pub name: String,
    pub capacity_mib: u64,
    pub rack: Option<String>,
    /// The features of its CPU. Each of its VMs needs them all.
    pub cpu: Names,
    pub vms: Vec<(VmSpec, Load)>,
}

/// A real controller before these hosts.
pub fn stage(machines: &[Machine], costs: Costs) -> (FleetSimulator<'static>, Loads) {
    let nowhere = ([0, 0, 0, 0], 0).into();
    let host = |it: &Machine| (it.name.clone(), HostIntent::new(nowhere, it.rack.clone()));
    let intent = Intent { hosts: machines.iter().map(host).collect(), ..Intent::default() };
    let vms = machines.iter().flat_map(|machine| &machine.vms);
    let loads =
        Loads::new(RefCell::new(vms.map(|(vm, load)| (vm.name.clone(), load.clone())).collect()));
    let (reports, known) =
        (machines.iter().map(|machine| machine.report(costs)).collect(), loads.clone());
    let work = move |vm: &VmSpec, rate| {
        known.borrow()[&vm.name].work(Costs { link_rate: rate as f64, ..costs })
    };
    let mut simulator = FleetSimulator::new(intent, reports, costs.link_rate as u64, work);
    simulator.set_disk_costs(costs.disks);
    (simulator, loads)
}

impl Machine {
    pub fn used_mib(&self) -> u64 {
        self.vms.iter().map(|(vm, _)| vm.memory_mib).sum()
    }

    /// The time for which the host's link is busy, if each of its VMs moves once.
    pub fn drain_s(&self, costs: Costs) -> f64 {
        let bytes = |(_, load): &(VmSpec, Load)| {
            let work = load.work(costs);
            (work.precopy_bytes + work.postcopy_bytes) as f64 + costs.disk_bytes(load)
        };
        self.vms.iter().map(bytes).sum::<f64>() / costs.link_rate
    }

    fn report(&self, costs: Costs) -> Report {
        let copy = |(spec, _): &(VmSpec, _)| {
            let (spec, host) = (spec.clone(), self.name.clone());
            Vm { spec, host, epoch: 0, state: VmState::Running, reason: None }
        };
        let mut needs = DomainNeeds::default();
        self.vms.iter().for_each(|(vm, _)| needs.add(&vm.name, TraitKind::CpuFeature, &self.cpu));
        let disk = |(vm, _): &(VmSpec, _)| NeededDisk {
            vm: vm.name.clone(),
            directory: DIRECTORY.into(),
            mib: (vm.memory_mib as f64 * costs.disk_share) as u64,
        };
        needs.disks.extend(self.vms.iter().map(disk).filter(|disk| disk.mib > 0));
        let has_disks = !needs.disks.is_empty();
        // The host could hold the full size of the disks of as many VMs as its memory does.
        let space_mib = (self.capacity_mib as f64 * costs.disk_share / DISK_FILL) as u64;
        let free_mib = space_mib - needs.disks.iter().map(|disk| disk.mib).sum::<u64>();
        let space = FreeDisk { directories: vec![DIRECTORY.into()], free_mib };
        Report {
            free_disk: Vec::from_iter(has_disks.then_some(space)),
            seeds: has_disks.then(Default::default),
            host: self.name.clone(),
            capacity_mib: self.capacity_mib,
            vmms: vec![String::new(), LIBVIRT.into()],
            traits: Some(Traits([(TraitKind::CpuFeature, self.cpu.clone())].into())),
            needs: Some(needs),
            vms: self.vms.iter().map(copy).collect(),
            memory_stats: self
                .vms
                .iter()
                .map(|(vm, load)| (vm.name.clone(), load.stats()))
                .collect(),
            ..Report::default()
        }
    }
}
