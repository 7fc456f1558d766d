//! The hosts and guests that a simulation starts from.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use decant_api::agent::Report;
use decant_api::traits::{DomainNeeds, Names, TraitKind, Traits};
use decant_api::{LIBVIRT, Vm, VmSpec, VmState};
use decant_fleet::simulator::FleetSimulator;
use decant_fleet::state::{HostIntent, Intent};

use super::model::{Costs, Load};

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
    let (reports, known) = (machines.iter().map(Machine::report).collect(), loads.clone());
    let work = move |vm: &VmSpec, rate| {
        known.borrow()[&vm.name].work(Costs { link_rate: rate as f64, ..costs })
    };
    (FleetSimulator::new(intent, reports, costs.link_rate as u64, work), loads)
}

impl Machine {
    pub fn used_mib(&self) -> u64 {
        self.vms.iter().map(|(vm, _)| vm.memory_mib).sum()
    }

    /// The time for which the host's link is busy, if each of its VMs moves once.
    pub fn drain_s(&self, costs: Costs) -> f64 {
        let works = self.vms.iter().map(|(_, load)| load.work(costs));
        works.map(|work| work.precopy_bytes + work.postcopy_bytes).sum::<u64>() as f64
            / costs.link_rate
    }

    fn report(&self) -> Report {
        let copy = |(spec, _): &(VmSpec, _)| {
            let (spec, host) = (spec.clone(), self.name.clone());
            Vm { spec, host, epoch: 0, state: VmState::Running, reason: None }
        };
        let mut needs = DomainNeeds::default();
        self.vms.iter().for_each(|(vm, _)| needs.add(&vm.name, TraitKind::CpuFeature, &self.cpu));
        Report {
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
