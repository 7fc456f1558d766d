//! What moving a guest takes, worked out from how it writes. `docs/rollouts.md` has its error
//! against real drains.

use std::collections::HashMap;

use decant_api::agent::{MemoryStats, Report};
use decant_api::controller::Drain;
use decant_api::{Vm, VmSpec, VmState};
use decant_fleet::simulator::{FleetSimulator, Work};
use decant_fleet::state::{HostIntent, Intent};
use decant_memory::PAGE_BYTES;

use crate::clock::Seconds;
use crate::workload::{Fleet, Group, Guest, Invalid, Pattern};

/// 25 Gbit, in bytes a second.
pub const LINK_RATE: f64 = 3.125e9;

/// Launching the destination's VMM, and connecting.
const SETUP_MS: u64 = 50;
/// Bytes on the link for each byte of a page: frames, TLS, TCP, and gaps.
const OVERHEAD: f64 = 1.03;
/// Precopy ends when what is left takes no longer than this, or a round has not halved it.
const BRIEF: Seconds = 0.005;
/// The time between an agent's samples of a guest.
const SAMPLING: Seconds = 0.5;

/// A guest, as far as it matters to the link.
#[derive(Clone, Debug)]
pub struct Load {
    /// Its memory that is not zero.
    pub bytes: f64,
    /// What dirties it.
    pub writers: Vec<Writer>,
}

/// Writes spread evenly over part of a guest's memory.
#[derive(Clone, Copy, Debug)]
pub struct Writer {
    pub set_bytes: f64,
    pub bytes_per_second: f64,
}

impl Load {
    /// `link_rate` is in bytes a second. The move has the link to itself, as the oldest of a host's
    /// does.
    pub fn work(&self, link_rate: f64) -> Work {
        let (mut round, mut sent) = (self.bytes, 0.0);
        loop {
            sent += round;
            let missing = self.dirtied_in(round * OVERHEAD / link_rate);
            if missing / link_rate <= BRIEF || 2.0 * missing > round {
                let [precopy_bytes, postcopy_bytes] =
                    [sent, missing].map(|it| (it * OVERHEAD) as u64);
                return Work { setup_ms: SETUP_MS, precopy_bytes, postcopy_bytes };
            }
            round = missing;
        }
    }

    /// What an agent's sampling would show.
    fn stats(&self) -> MemoryStats {
        let dirty_rate = (self.dirtied_in(SAMPLING) / SAMPLING) as u64;
        MemoryStats { nonzero_bytes: self.bytes as u64, dirty_rate }
    }

    fn dirtied_in(&self, time: Seconds) -> f64 {
        let distinct =
            |it: &Writer| it.set_bytes * -(-it.bytes_per_second * time / it.set_bytes).exp_m1();
        self.writers.iter().map(distinct).sum::<f64>().min(self.bytes)
    }

    fn of(guest: &Guest) -> Self {
        let bytes = (guest.memory_mib << 20) as f64 * (1.0 - guest.zero_share);
        let writers = guest.groups.iter().flat_map(|group| writers(group, guest.pages()));
        Self { bytes, writers: writers.collect() }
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

/// A host for the simulator: its name, its capacity and its VMs.
pub struct Machine {
    pub name: String,
    pub capacity_mib: u64,
    /// Each one's name, MiB and load.
    pub vms: Vec<(String, u64, Load)>,
}

/// A real controller before these hosts, whose links carry `link_rate` bytes a second.
pub fn stage(machines: &[Machine], link_rate: f64) -> FleetSimulator<'static> {
    let nowhere = HostIntent::new(([0, 0, 0, 0], 0).into(), None);
    let hosts = machines.iter().map(|machine| (machine.name.clone(), nowhere.clone())).collect();
    let vms = machines.iter().flat_map(|machine| &machine.vms);
    let loads: HashMap<_, _> = vms.map(|(name, _, load)| (name.clone(), load.clone())).collect();
    let reports = machines.iter().map(Machine::report).collect();
    FleetSimulator::new(
        Intent { hosts, ..Intent::default() },
        reports,
        link_rate as u64,
        move |vm, rate| loads[&vm.name].work(rate as f64),
    )
}

impl Machine {
    fn report(&self) -> Report {
        let vm = |(name, memory_mib, _): &(String, u64, Load)| {
            let spec = VmSpec::new(name, *memory_mib, "");
            Vm { spec, host: self.name.clone(), epoch: 0, state: VmState::Running, reason: None }
        };
        Report {
            host: self.name.clone(),
            capacity_mib: self.capacity_mib,
            vmms: vec![String::new()],
            vms: self.vms.iter().map(vm).collect(),
            memory_stats: self.vms.iter().map(|vm| (vm.0.clone(), vm.2.stats())).collect(),
            ..Report::default()
        }
    }
}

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
            .map(|vm| (vm.name.clone(), vm.guest.memory_mib, Load::of(&vm.guest)))
            .collect(),
    });
    let mut simulator = stage(&machines.collect::<Vec<_>>(), LINK_RATE);
    for host in &fleet.hosts {
        simulator.set_link_rate(&host.name, (host.link_gbit * 1e9 / 8.0) as u64);
    }
    for host in &fleet.drain {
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
