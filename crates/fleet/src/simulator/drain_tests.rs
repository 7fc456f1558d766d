//! First drains of modelled fleets whose links differ. The controller is told no rate.

use decant_api::agent::MemoryStats;
use decant_api::controller::Drain;
use decant_api::{DomainSettings, LIBVIRT, MigrationEngine, VmState};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::*;
use crate::state::HostIntent;

const GIB: f64 = (1 << 30) as f64;
const TICK_MS: u64 = 10;
const SOURCE: &str = "source";

/// A guest's GiB, the share of that which is not zero, and the GB a second that it dirties.
type Guest = (u64, f64, f64);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Own,
    /// libvirt takes most of a second to prepare its move.
    Domain,
}

/// As in `workloads/host.toml`.
fn twelve() -> Vec<Guest> {
    let big = [(8, 1.0, 1.6), (4, 1.0, 0.04), (4, 0.9, 0.1)];
    [&big[..], &[(2, 0.7, 0.004); 4], &[(1, 0.5, 0.0); 5]].concat()
}

fn rate(gbit: f64) -> u64 {
    (gbit * 1.25e8) as u64
}

/// Precopy sends again what was dirtied, within a hot quarter, while that halves what is left.
fn work(stats: MemoryStats, rate: u64) -> Work {
    let (mut round, mut precopy_bytes) = (stats.nonzero_bytes, 0);
    loop {
        precopy_bytes += round;
        let dirtied = (round as f64 / rate as f64 * stats.dirty_rate as f64) as u64;
        let postcopy_bytes = dirtied.min(stats.nonzero_bytes / 4);
        if postcopy_bytes < rate / 100 || 2 * postcopy_bytes > round {
            return Work { setup_ms: 50, precopy_bytes, postcopy_bytes };
        }
        round = postcopy_bytes;
    }
}

/// The drain of a source with VMs `vm0`, `vm1` and so on, to hosts `h0`, `h1` and so on.
struct Trial {
    simulator: FleetSimulator<'static>,
    /// The time that the source's link needs for every page once.
    wire_s: f64,
    moves: usize,
}

impl Trial {
    /// Each destination has a capacity in GiB, and a link in Gbit/s.
    fn new(source_gbit: f64, guests: &[Guest], destinations: &[(u64, f64)]) -> Self {
        Self::of(Kind::Own, source_gbit, guests, destinations)
    }

    fn of(kind: Kind, source_gbit: f64, guests: &[Guest], destinations: &[(u64, f64)]) -> Self {
        let host = |host: String, gib: u64| Report {
            host,
            capacity_mib: gib << 10,
            vmms: vec![String::new(), LIBVIRT.into()],
            ..Report::default()
        };
        let mut source = host(SOURCE.into(), guests.iter().map(|guest| guest.0).sum());
        for (index, &(gib, nonzero, dirty)) in guests.iter().enumerate() {
            let (name, engine) = (format!("vm{index}"), Some(MigrationEngine::Decant));
            let domain = DomainSettings { uuid: name.clone(), engine, why: None };
            let spec = match kind {
                Kind::Own => VmSpec::new(&name, gib << 10, ""),
                Kind::Domain => domain.into_spec(&name, gib << 10),
            };
            let nonzero_bytes = (gib as f64 * GIB * nonzero) as u64;
            let stats = MemoryStats { nonzero_bytes, dirty_rate: (dirty * 1e9) as u64 };
            source.memory_stats.insert(spec.name.clone(), stats);
            let state = VmState::Running;
            source.vms.push(Vm { spec, host: SOURCE.into(), epoch: 0, state, reason: None });
        }
        let stats = source.memory_stats.clone();
        let bytes: u64 = stats.values().map(|it| it.nonzero_bytes).sum();
        let others = destinations.iter().enumerate().map(|(n, it)| host(format!("h{n}"), it.0));
        let reports: Vec<_> = others.chain([source]).collect();
        let nowhere = HostIntent::new(([0; 4], 0).into(), None);
        let hosts = reports.iter().map(|it| (it.host.clone(), nowhere.clone())).collect();
        let intent = Intent { hosts, ..Intent::default() };
        let model = move |vm: &VmSpec, rate| match kind {
            Kind::Own => work(stats[&vm.name], rate),
            Kind::Domain => Work { setup_ms: 750, ..work(stats[&vm.name], rate) },
        };
        let mut simulator = FleetSimulator::new(intent, reports, rate(source_gbit), model);
        for (index, destination) in destinations.iter().enumerate() {
            simulator.set_link_rate(&format!("h{index}"), rate(destination.1));
        }
        simulator.fleet.drain(SOURCE).unwrap();
        Self { simulator, wire_s: bytes as f64 / rate(source_gbit) as f64, moves: 0 }
    }

    fn run_until(&mut self, seconds: f64) -> Drain {
        loop {
            let orders = self.simulator.tick(TICK_MS);
            self.moves += orders.iter().filter(|order| matches!(order, Order::Move(_))).count();
            let drain = self.simulator.fleet.host(SOURCE).unwrap().drain.unwrap();
            if drain != Drain::Draining || self.seconds() >= seconds {
                return drain;
            }
        }
    }

    /// Runs to the end, and gives the drain's time over the wire's.
    fn ratio(&mut self) -> f64 {
        assert_eq!(self.run_until(1000.0), Drain::Drained);
        self.seconds() / self.wire_s
    }

    fn seconds(&self) -> f64 {
        self.simulator.now_ms() as f64 / 1e3
    }

    fn host_of(&self, vm: &str) -> String {
        self.simulator.fleet.host_of(vm).unwrap().1
    }
}

#[track_caller]
fn assert_at_most(value: f64, limit: f64) {
    assert!(value <= limit, "{value:.3} is above {limit}");
}

#[test]
fn the_hot_vm_takes_the_fast_path_and_the_slow_ones_run_beside_it() {
    let mut links = [25.0, 8.0, 12.0, 3.0];
    for _ in 0..links.len() {
        let destinations: Vec<_> = [10, 9, 9, 12].into_iter().zip(links).collect();
        let mut trial = Trial::new(25.0, &twelve(), &destinations);
        assert_at_most(trial.ratio(), 1.3);
        let fast = links.iter().position(|&gbit| gbit == 25.0).unwrap();
        assert_eq!((trial.host_of("vm0"), trial.moves), (format!("h{fast}"), 12));
        links.rotate_left(1);
    }
}

#[test]
fn learning_that_paths_are_equal_leaves_the_link_no_gap() {
    let mut trial = Trial::new(25.0, &twelve()[1..], &[(16, 25.0); 3]);
    assert_at_most(trial.ratio(), 1.04);
    assert_eq!(trial.moves, 11);
}

#[test]
fn only_the_first_domains_preparation_leaves_the_link_idle() {
    let small = [(1, 0.5, 0.0); 30];
    for (gbit, guests) in [(25.0, &twelve()[1..]), (50.0, &twelve()[1..]), (25.0, &small[..])] {
        let mut trial = Trial::of(Kind::Domain, gbit, guests, &[(16, gbit); 3]);
        assert_at_most((trial.ratio() - 1.0) * trial.wire_s, 0.9);
    }
}

#[test]
fn no_probe_takes_the_room_that_the_biggest_vm_needs() {
    let mut trial = Trial::new(25.0, &twelve(), &[(12, 8.0), (12, 12.0), (8, 25.0)]);
    assert_at_most(trial.ratio(), 1.4);
    assert_eq!(trial.host_of("vm0"), "h2");
}

#[test]
fn many_slow_paths_together_fill_the_link() {
    let mut trial = Trial::new(25.0, &[(2, 1.0, 0.0); 20], &[(8, 2.5); 10]);
    assert_at_most(trial.ratio(), 1.2);
}

#[test]
fn one_huge_vm_tries_paths_until_it_finds_the_fast_one() {
    let mut trial = Trial::new(25.0, &[(256, 1.0, 0.0)], &[(500, 3.0), (400, 8.0), (300, 25.0)]);
    assert_at_most(trial.ratio(), 1.02);
}

#[test]
fn a_slow_source_soon_stops_looking_for_a_faster_path() {
    let mut trial = Trial::new(2.0, &[(16, 1.0, 0.0)], &[(64, 25.0); 9]);
    assert_at_most(trial.ratio(), 1.02);
    assert_eq!(trial.moves, 2);
}

#[test]
fn vms_leave_a_path_that_turns_slow() {
    let mut trial = Trial::new(25.0, &twelve(), &[(24, 25.0); 3]);
    trial.run_until(1.0);
    let slowed = trial.simulator.copies().find(|it| it.spec.name == "vm0" && it.host != SOURCE);
    let slowed = slowed.unwrap().host.clone();
    trial.simulator.set_link_rate(&slowed, rate(1.0));
    assert_at_most(trial.ratio(), 1.4);
    assert_ne!(trial.host_of("vm0"), slowed);
    let migrations = trial.simulator.fleet.migrations();
    let failure = migrations.iter().find_map(|it| it.failure.as_ref()).unwrap();
    assert!(failure.message.contains("faster path"), "{failure:?}");
}

#[test]
fn a_short_dip_does_not_throw_a_long_move_away() {
    let mut trial =
        Trial::new(25.0, &[(64, 1.0, 0.0), (1, 1.0, 0.0), (1, 1.0, 0.0)], &[(99, 25.0); 2]);
    for gbit in [0.1, 25.0] {
        trial.run_until(if gbit < 1.0 { 15.0 } else { 20.0 });
        let copy = trial.simulator.copies().find(|it| it.state == VmState::Incoming);
        trial.simulator.set_link_rate(&copy.unwrap().host.clone(), rate(gbit));
    }
    trial.ratio();
    assert_eq!(trial.moves, 3);
}

/// No drain is faster than this: each destination takes what its link and its room allow.
fn lower_bound_s(wire_s: f64, guests: &[Guest], source_gbit: f64, hosts: &[(u64, f64)]) -> f64 {
    let bytes = |guest: &Guest| guest.0 as f64 * GIB * guest.1;
    let alone = |guest: &Guest| {
        let fitting = hosts.iter().filter(|host| host.0 >= guest.0);
        bytes(guest)
            / rate(fitting.fold(0.0, |best, host| host.1.max(best)).min(source_gbit)) as f64
    };
    let taken = |seconds: f64| -> f64 {
        hosts.iter().map(|it| (it.0 as f64 * GIB).min(rate(it.1) as f64 * seconds)).sum()
    };
    let mut seconds = guests.iter().map(alone).fold(wire_s, f64::max);
    while taken(seconds) < guests.iter().map(bytes).sum() {
        seconds *= 1.01;
    }
    seconds
}

/// `--nocapture` shows the figures.
#[test]
fn drawn_fleets_drain_near_their_lower_bound() {
    assert_drawn_fleets_near_bound(Kind::Own, 0.0);
}

#[test]
fn drawn_fleets_of_domains_drain_near_their_lower_bound() {
    assert_drawn_fleets_near_bound(Kind::Domain, 0.75);
}

/// `setup_s` passes before any drain's first byte.
fn assert_drawn_fleets_near_bound(vm_kind: Kind, setup_s: f64) {
    // VMs, destinations, their room over what is needed, and the limit on the mean ratio.
    let kinds = [
        ("roomy", 12, 2..6, 2.5, 1.2),
        ("tight", 12, 3..6, 1.2, 1.4),
        ("many destinations", 16, 8..17, 4.0, 1.2),
        ("few VMs", 3, 3..6, 4.0, 1.4),
    ];
    for (kind, vms, hosts, room, limit) in kinds {
        let (mut ratios, mut redirects) = (Vec::new(), 0);
        for seed in 0..50 {
            let mut random = StdRng::seed_from_u64(seed);
            let guest = |_| {
                let gib = *[1, 1, 2, 2, 4, 4, 8, 16].choose(&mut random).unwrap();
                let dirty = if random.random_bool(0.15) { 0.1 * gib as f64 } else { 0.01 };
                (gib, random.random_range(0.5..1.0), dirty)
            };
            let guests: Vec<Guest> = (0..vms).map(guest).collect();
            let count = random.random_range(hosts.clone());
            let mean = guests.iter().map(|it| it.0).sum::<u64>() as f64 * room / count as f64;
            let host = |_| {
                let gbit = *[2.0, 5.0, 10.0, 25.0, 25.0].choose(&mut random).unwrap();
                ((mean * random.random_range(0.7..1.3)).ceil() as u64, gbit)
            };
            let hosts: Vec<_> = (0..count).map(host).collect();
            let source_gbit = *[10.0, 25.0, 25.0].choose(&mut random).unwrap();
            let mut trial = Trial::of(vm_kind, source_gbit, &guests, &hosts);
            // Some fleets have no room for all.
            if trial.run_until(1000.0) == Drain::Drained {
                let bound_s = lower_bound_s(trial.wire_s, &guests, source_gbit, &hosts);
                ratios.push(trial.seconds() / (setup_s + bound_s));
                redirects += trial.moves - vms;
            }
        }
        let (count, worst) = (ratios.len(), ratios.iter().copied().fold(0.0, f64::max));
        let mean = ratios.iter().sum::<f64>() / count as f64;
        println!("{kind}: {count} fleets, mean {mean:.2}, worst {worst:.2}, {redirects} redirects");
        assert!(count >= 40 && mean <= limit, "{kind}: {count} fleets, mean {mean:.2}");
    }
}
