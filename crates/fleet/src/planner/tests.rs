//! Plans for small fleets, played out one move at a time.

use std::borrow::Cow;

use decant_api::VmSpec;
use decant_api::agent::Report;
use proptest::prelude::*;

use super::*;

struct Machine {
    name: String,
    capacity_mib: u64,
    service: Service,
    features: Vec<String>,
    vms: Vec<(VmSpec, Mobility)>,
}

#[derive(Default)]
struct HostCapacity {
    machines: Vec<Machine>,
    vmms: Vec<String>,
    compatibility: Vec<Compatibility>,
    failed_moves: Vec<FailedMoves>,
    rates: PathRates,
    /// What the moves report of their paths. Without it, none may be redirected.
    path_rate: Option<u64>,
    transfer_rate: u64,
}

impl HostCapacity {
    /// Hosts `a`, `b` and so on, each with a capacity and VMs `a0`, `a1` and so on. `a` is
    /// draining. Their paths are known to be equal, and so slow that VMs of a few MiB keep them busy.
    fn new(hosts: &[(u64, &[u64])]) -> Self {
        let machine = |(name, &(capacity_mib, sizes)): (char, &(u64, &[u64]))| Machine {
            name: name.into(),
            capacity_mib,
            service: if name == 'a' { Service::Draining } else { Service::Open },
            features: Vec::new(),
            vms: (sizes.iter().enumerate())
                .map(|(index, &mib)| (spec(format!("{name}{index}"), mib), Mobility::Movable))
                .collect(),
        };
        let machines = ('a'..).zip(hosts).map(machine).collect();
        let mut rates = PathRates::default();
        for (source, destination) in ["a", "b"].into_iter().flat_map(|it| [(it, "c"), (it, "d")]) {
            rates.observe(
                source,
                destination,
                Reading { path_rate: 1 << 20, ..Reading::default() },
                0,
            );
        }
        Self { machines, rates, vmms: vec!["vmm".into()], ..Self::default() }
    }

    fn plan(&self, earlier: &[Reservation]) -> Plan {
        let report = |machine: &Machine| Report {
            features: machine.features.clone(),
            vmms: self.vmms.clone(),
            ..Report::default()
        };
        let (reports, labels) = (Vec::from_iter(self.machines.iter().map(report)), BTreeMap::new());
        let no_names = Default::default();
        let vm = |(spec, mobility): &(VmSpec, Mobility)| Vm::new(spec, *mobility, None);
        let hosts = self.machines.iter().zip(&reports).map(|(machine, report)| Host {
            hindrance: None,
            is_clearing: false,
            forked_domains: &no_names,
            awaits_install: false,
            nova: None,
            name: &machine.name,
            key: Key::of(&machine.name),
            reachable: true,
            service: machine.service,
            patch: Patch::Done,
            trust: Trust::Full,
            rack: None,
            labels: &labels,
            capacity_mib: machine.capacity_mib,
            max_brownout_ms: None,
            report,
            free_disk: Cow::default(),
            turn: None,
            copies: &[],
            occupancy: Cow::Owned(Occupancy::new(machine.vms.iter().map(vm).collect())),
        });
        let vms = self.machines.iter().flat_map(|machine| &machine.vms);
        let failed_moves = vms.map(|vm| (vm.0.name.clone(), self.failed_moves.clone())).collect();
        let (hosts, limits) = (hosts.collect(), Limits::default());
        let (transfers, rates, compatibility) =
            (self.transfers(), &self.rates, &self.compatibility);
        plan(
            &Snapshot {
                now_ms: 1000,
                hosts,
                transfers,
                rates,
                compatibility,
                failed_moves: &failed_moves,
                redirects: &Default::default(),
                limits,
                refusals: &Default::default(),
            },
            earlier,
        )
    }

    fn transfers(&self) -> Vec<Transfer<'_>> {
        let copies = |wanted| {
            let all = self.machines.iter().flat_map(|it| it.vms.iter().map(move |vm| (it, vm)));
            all.filter(move |(_, vm)| vm.1 == wanted).map(|(host, vm)| (&*host.name, &*vm.0.name))
        };
        let transfer = |(source, vm)| {
            let (destination, _) = copies(Mobility::Arriving).find(|it| it.1 == vm)?;
            let (may_redirect, path_rate) = (self.path_rate.is_some(), self.path_rate.unwrap_or(0));
            Some(Transfer {
                vm,
                source,
                destination,
                may_redirect,
                path_rate,
                transfer_rate: self.transfer_rate,
                ..Transfer::default()
            })
        };
        copies(Mobility::Leaving).filter_map(transfer).collect()
    }

    fn machine(&mut self, name: &str) -> &mut Machine {
        self.machines.iter_mut().find(|machine| machine.name == name).unwrap()
    }

    fn vm(&mut self, host: &str, vm: &str) -> &mut (VmSpec, Mobility) {
        self.machine(host).vms.iter_mut().find(|(spec, _)| spec.name == vm).unwrap()
    }

    /// Runs moves until none is left, checking every rule on the way. Returns them and the last
    /// plan.
    fn play(&mut self) -> (Vec<Start>, Plan) {
        let (mut moves, mut finished, mut plan) = (Vec::new(), 0, Plan::default());
        loop {
            plan = self.plan(&plan.reservations);
            plan.starts.iter().for_each(|start| self.start(start));
            moves.extend(plan.starts.clone());
            assert!(moves.len() < 200, "the moves never end");
            let Some(oldest) = moves.get(finished) else { return (moves, plan) };
            self.machine(&oldest.source).vms.retain(|(spec, _)| spec.name != oldest.vm);
            self.vm(&oldest.destination, &oldest.vm).1 = Mobility::Movable;
            finished += 1;
        }
    }

    fn start(&mut self, Start { vm, source, destination, .. }: &Start) {
        let (spec, mobility) = self.vm(source, vm);
        assert_eq!(std::mem::replace(mobility, Mobility::Leaving), Mobility::Movable);
        let spec = spec.clone();
        let leaving = self.machine(source).vms.iter().filter(|vm| vm.1 == Mobility::Leaving);
        assert!(leaving.count() <= MOVES_OUT + 2, "only the two measured paths may add a move");

        let host = self.machine(destination);
        assert_eq!(host.service, Service::Open);
        assert!(
            spec.anti_affinity_group.is_none()
                || host.vms.iter().all(|vm| vm.0.anti_affinity_group != spec.anti_affinity_group)
        );
        host.vms.push((spec, Mobility::Arriving));
        assert!(host.vms.iter().map(|vm| vm.0.memory_mib).sum::<u64>() <= host.capacity_mib);
    }
}

fn spec(name: String, memory_mib: u64) -> VmSpec {
    VmSpec::new(&name, memory_mib, "vmm")
}

fn routes(moves: &[Start]) -> Vec<String> {
    moves.iter().map(|it| format!("{}>{}", it.vm, it.destination)).collect()
}

fn reason(plan: &Plan) -> &str {
    &plan.blocked["a"][0].reason
}

#[test]
fn the_biggest_start_first_and_spread_out() {
    let plan =
        HostCapacity::new(&[(99, &[1, 2, 8, 4, 3]), (500, &[]), (50, &[]), (40, &[])]).plan(&[]);
    assert_eq!(routes(&plan.starts), ["a2>b", "a3>c", "a4>d", "a1>d"]);
    let [vm, source, destination] = ["a0", "a", "c"].map(Key::of);
    assert_eq!(plan.reservations, [Reservation { vm, source, destination, purpose: source }]);
}

#[test]
fn only_a_few_hosts_send_into_one_slow_link_at_once() {
    let sources_at = |transfer_rate| {
        let mut fleet =
            HostCapacity::new(&[[(9, &[8][..]); 20].as_slice(), &[(999, &[])]].concat());
        fleet.machines[..20].iter_mut().for_each(|machine| machine.service = Service::Draining);
        fleet.transfer_rate = transfer_rate;
        let mut started = 0;
        for _ in 0..20 {
            let starts = fleet.plan(&[]).starts;
            starts.iter().for_each(|start| fleet.start(start));
            started += starts.len();
        }
        started
    };
    assert_eq!([sources_at(1 << 20), sources_at(100 << 20)], [4, 20]);
}

#[test]
fn a_packing_that_greed_misses_is_found() {
    let mut capacity = HostCapacity::new(&[(99, &[5, 4, 4, 3, 2, 2]), (10, &[]), (10, &[])]);
    assert_eq!(capacity.play().0.len(), 6);
}

#[test]
fn earlier_bookings_give_way_to_a_second_drain() {
    let mut capacity = HostCapacity::new(&[(99, &[1; 8]), (9, &[8]), (10, &[]), (6, &[])]);
    capacity.machines[1].service = Service::Cordoned;
    let first = capacity.plan(&[]);
    first.starts.iter().for_each(|start| capacity.start(start));
    capacity.machines[1].service = Service::Draining;
    assert_eq!(routes(&capacity.plan(&first.reservations).starts), ["b0>c"]);
}

#[test]
fn room_is_made_by_the_fewest_moves() {
    let mut capacity =
        HostCapacity::new(&[(9, &[8]), (10, &[1, 1, 1, 1, 1]), (10, &[2, 4]), (4, &[])]);
    assert_eq!(routes(&capacity.play().0), ["c1>d", "a0>c"]);
}

#[test]
fn what_fits_leaves_and_the_rest_is_explained() {
    let (moves, plan) = HostCapacity::new(&[(99, &[8, 2]), (6, &[])]).play();
    assert_eq!(routes(&moves), ["a1>b"]);
    assert_eq!(
        reason(&plan),
        "no host can take it: host `b` has room for 4 MiB, not 8 MiB. Mend that, or add a host"
    );
}

#[test]
fn an_unlike_host_is_tried_last_and_only_until_it_refuses() {
    let mut capacity = HostCapacity::new(&[(9, &[4, 3]), (99, &[]), (4, &[])]);
    capacity.machines[1].features = vec!["other".into()];
    assert_eq!(routes(&capacity.plan(&[]).starts), ["a0>c", "a1>b"]);

    let refusal = Some("zero pages differ".into());
    capacity.compatibility.push(Compatibility {
        from: vec![],
        to: vec!["other".into()],
        only: None,
        refusal,
    });
    let (moves, plan) = capacity.play();
    assert_eq!(routes(&moves), ["a0>c"]);
    assert!(reason(&plan).contains("zero pages differ"));
}

#[test]
fn a_failed_move_goes_elsewhere_or_waits() {
    let failed = |until_ms| FailedMoves {
        destination: Some("b".into()),
        reason: "it crashed".into(),
        failures: 2,
        until_ms,
        is_transient: false,
        is_resumable: false,
    };
    let mut capacity = HostCapacity::new(&[(9, &[4]), (99, &[]), (4, &[])]);
    capacity.failed_moves = vec![failed(1000)];
    assert_eq!(routes(&capacity.plan(&[]).starts), ["a0>c"]);
    capacity.machines.pop();
    assert_eq!(routes(&capacity.plan(&[]).starts), ["a0>b"]);
    capacity.failed_moves = vec![failed(1001)];
    assert!(reason(&capacity.plan(&[])).contains("it crashed"));
}

#[test]
fn a_retry_goes_back_to_the_host_that_kept_its_pages_while_that_is_open() {
    let failed = |until_ms| FailedMoves {
        destination: Some("c".into()),
        reason: "its agent restarted".into(),
        failures: 1,
        until_ms,
        is_transient: true,
        is_resumable: true,
    };
    let mut capacity = HostCapacity::new(&[(9, &[4]), (99, &[]), (4, &[])]);
    capacity.failed_moves = vec![failed(1001)];
    assert!(capacity.plan(&[]).starts.is_empty());
    capacity.failed_moves = vec![failed(1000)];
    assert_eq!(routes(&capacity.plan(&[]).starts), ["a0>c"]);
    capacity.failed_moves = vec![failed(1001)];
    capacity.machines[2].service = Service::Draining;
    assert_eq!(routes(&capacity.plan(&[]).starts), ["a0>b"]);
}

proptest! {
    #[test]
    fn any_fleet_ends_empty_or_explained_and_breaks_no_rule(
        hosts in prop::collection::vec((0..12u64, prop::collection::vec(1..9u64, 0..7)), 2..7),
        groups in prop::collection::vec(0..8u8, 42),
        draining in 1..3usize,
    ) {
        let sized: Vec<_> =
            hosts.iter().map(|(spare, vms)| (spare + vms.iter().sum::<u64>(), &vms[..])).collect();
        let mut capacity = HostCapacity::new(&sized);
        for (vm, group) in capacity.machines.iter_mut().flat_map(|it| &mut it.vms).zip(groups) {
            vm.0.anti_affinity_group = (group < 2).then(|| group.to_string());
        }
        capacity.machines[draining - 1].service = Service::Draining;

        let (_, plan) = capacity.play();
        prop_assert_eq!(plan.reservations, []);
        for machine in &capacity.machines[..draining] {
            let explained = plan.blocked.get(&machine.name).map_or(0, Vec::len);
            prop_assert_eq!(explained, machine.vms.len());
        }
    }
}

/// A source that is short of cores fills no path, so it measures none, or only one that has stalled.
#[test]
fn a_move_is_not_cancelled_for_a_path_that_is_not_its_limit() {
    const SLOW: u64 = 1 << 20;
    let is_cancelled = |path_rate, other_path: Option<u64>| {
        let mut fleet = HostCapacity::new(&[(64, &[64]), (64, &[]), (64, &[])]);
        fleet.start(&Start { destination: "b".into(), ..fleet.plan(&[]).starts[0].clone() });
        (fleet.rates, fleet.path_rate) = (PathRates::default(), Some(path_rate));
        for (to, path_rate) in [("b", SLOW)].into_iter().chain(other_path.map(|rate| ("c", rate))) {
            fleet.rates.observe("a", to, Reading { path_rate, inflow: 0 }, 0);
        }
        !fleet.plan(&[]).redirects.is_empty()
    };
    assert!(is_cancelled(SLOW, Some(8 * SLOW)) && is_cancelled(SLOW, None));
    assert!(!is_cancelled(0, Some(8 * SLOW)), "the engine has withdrawn its reading");
    assert!(!is_cancelled(SLOW, Some(0)), "a move has failed to fill the other path");
}
