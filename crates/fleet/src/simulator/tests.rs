//! Whole rollouts over small modelled fleets.

use std::collections::BTreeSet;

use decant_api::VmState;
use decant_api::rollout::{DryRun, Policy, Stage, StartRollout, State};
use proptest::prelude::*;

use super::*;
use crate::state::{Error, HostIntent};

pub(super) const TICK_MS: u64 = 1000;
const LINK_RATE: u64 = 1 << 20;

/// Hosts `a`, `b` and so on, in two racks by turns, each with a capacity and VMs `a0`, `a1` and so
/// on.
pub(super) fn fleet(hosts: &[(u64, &[u64])]) -> (Intent, Vec<Report>) {
    let (mut intent, mut reports) = (Intent::default(), Vec::new());
    for (letter, &(capacity_mib, sizes)) in ('a'..).zip(hosts) {
        let (host, rack) = (letter.to_string(), (letter as u8 % 2).to_string());
        let vm = |(index, &memory_mib): (usize, &u64)| {
            let spec = VmSpec::new(&format!("{host}{index}"), memory_mib, "");
            Vm { spec, host: host.clone(), epoch: 0, state: VmState::Running, reason: None }
        };
        let vms = sizes.iter().enumerate().map(vm).collect();
        intent.hosts.insert(host.clone(), HostIntent::new(([0; 4], 0).into(), Some(rack)));
        reports.push(Report {
            host,
            capacity_mib,
            vmms: vec![String::new()],
            vms,
            ..Report::default()
        });
    }
    (intent, reports)
}

pub(super) fn at_rest((intent, reports): (Intent, Vec<Report>)) -> FleetSimulator<'static> {
    let once = |vm: &VmSpec, _| Work { precopy_bytes: vm.memory_mib << 20, ..Work::default() };
    FleetSimulator::new(intent, reports, LINK_RATE, once)
}

pub(super) fn start(fleet: (Intent, Vec<Report>), policy: Policy) -> FleetSimulator<'static> {
    let mut simulator = at_rest(fleet);
    simulator.fleet.start_rollout(StartRollout { hosts: Vec::new(), policy }, 0).unwrap();
    simulator
}

fn one_at_a_time() -> FleetSimulator<'static> {
    let policy = Policy { max_unavailable: Some(1), patch_timeout_ms: 60_000, ..Policy::default() };
    start(fleet(&[(9, &[3]), (9, &[2]), (9, &[1])]), policy)
}

impl FleetSimulator<'_> {
    /// The hosts that are handed over in this many ticks.
    pub(super) fn handovers(&mut self, ticks: usize) -> Vec<String> {
        let orders = (0..ticks).flat_map(|_| self.tick(TICK_MS));
        orders
            .filter_map(|order| if let Order::Patch { host } = order { Some(host) } else { None })
            .collect()
    }

    pub(super) fn patch(&mut self, host: &str) {
        assert!(
            self.copies().all(|copy| copy.host != host),
            "{host} was handed over with a VM on it"
        );
        self.power_off(host);
        self.set_reachable(host, true);
        self.fleet.patch_done(host).unwrap();
    }

    /// Patches whatever is handed over, until the rollout stops running. `check` sees every tick.
    pub(super) fn play(&mut self, mut check: impl FnMut(&Self)) {
        while self.state() == State::Running {
            assert!(self.now_ms() < 1000 * TICK_MS, "it never ends");
            self.handovers(1).iter().for_each(|host| self.patch(host));
            check(self);
        }
    }

    pub(super) fn state(&self) -> State {
        self.fleet.rollout().unwrap().state
    }

    pub(super) fn stage(&self, host: &str) -> Stage {
        self.fleet.rollout().unwrap().hosts.into_iter().find(|it| it.name == host).unwrap().stage
    }

    pub(super) fn cordoned(&self) -> Vec<String> {
        self.fleet.hosts().into_iter().filter(|it| it.cordoned).map(|it| it.name).collect()
    }
}

#[test]
fn a_host_returns_only_when_it_is_done_and_has_rebooted() {
    let mut simulator = one_at_a_time();
    assert_eq!(simulator.fleet.patch_done("a"), Err(Error::NotPatching("a".into())));
    let [host] = &simulator.handovers(9)[..] else { panic!() };
    assert_eq!(simulator.fleet.uncordon(host), Err(Error::InRollout(host.clone())));

    simulator.fleet.patch_done(host).unwrap();
    simulator.handovers(9);
    assert_eq!(simulator.stage(host), Stage::Returning);
    simulator.patch(host);
    simulator.handovers(1);
    assert_eq!(simulator.stage(host), Stage::Patched);
    assert!(!simulator.cordoned().contains(host));
}

#[test]
fn a_host_that_never_returns_stays_cordoned_and_pauses_the_rollout() {
    let mut simulator = one_at_a_time();
    let dead = simulator.handovers(9).remove(0);
    simulator.power_off(&dead);
    assert_eq!(simulator.handovers(99), [""; 0]);
    assert!(matches!(simulator.stage(&dead), Stage::Failed { .. }));
    assert!(matches!(simulator.state(), State::Paused { .. }));

    simulator.fleet.resume_rollout().unwrap();
    simulator.play(|_| ());
    assert_eq!((simulator.state(), simulator.cordoned()), (State::Finished, vec![dead]));
}

#[test]
fn an_abort_fails_no_host_whatever_the_time_of_day() {
    let mut simulator = one_at_a_time();
    let host = simulator.handovers(9).remove(0);
    simulator.fleet.abort_rollout(u64::MAX).unwrap();
    simulator.handovers(1);
    assert_eq!(simulator.stage(&host), Stage::Patching);
}

#[test]
fn a_pause_hands_nothing_over_and_an_abort_puts_the_host_back() {
    let mut simulator = one_at_a_time();
    simulator.handovers(1);
    simulator.fleet.pause_rollout("why not").unwrap();
    assert_eq!(simulator.handovers(99), [""; 0]);
    assert_eq!(simulator.cordoned().len(), 1);
    simulator.fleet.abort_rollout(0).unwrap();
    assert_eq!((simulator.handovers(99), simulator.cordoned()), (vec![], vec![]));
}

#[test]
fn a_host_is_handed_over_only_once_the_store_knows() {
    let (intent, reports) = fleet(&[(9, &[])]);
    let mut fleet = start((intent, reports), Policy::default()).fleet;
    fleet.step(0);
    for _ in 0..2 {
        assert_eq!(fleet.step(0), []);
        fleet.handle_saved(fleet.changes_made());
        let [refresh @ Order::Refresh { .. }] = &fleet.step(0)[..] else { panic!("no refresh") };
        fleet.finished(refresh, None);
        assert_eq!(fleet.step(0), []);
    }
    assert_eq!(fleet.step(0), []);
    assert_eq!(fleet.rollout().unwrap().hosts[0].stage, Stage::Draining);
    fleet.handle_saved(fleet.changes_made());
    assert!(matches!(fleet.step(0)[..], [Order::Patch { .. }]));
    assert_eq!(fleet.rollout().unwrap().hosts[0].stage, Stage::Patching);
}

#[test]
fn a_vm_that_cannot_move_blocks_only_its_own_host() {
    let policy = Policy { max_unavailable: Some(1), ..Policy::default() };
    let mut simulator = start(fleet(&[(21, &[20, 1]), (9, &[2]), (9, &[1])]), policy);
    simulator.play(|_| ());
    assert_eq!(simulator.state(), State::Blocked);
    assert_eq!([simulator.stage("b"), simulator.stage("c")], [Stage::Patched, Stage::Patched]);
    let Stage::Waiting { blockers } = simulator.stage("a") else { panic!() };
    assert_eq!(blockers.iter().map(|it| it.vm.as_deref()).collect::<Vec<_>>(), [Some("a0")]);
}

#[test]
fn a_draining_host_keeps_its_turn_through_a_blip_but_not_through_an_outage() {
    let mut simulator = one_at_a_time();
    simulator.handovers(1);
    let cut_off = simulator.cordoned().remove(0);
    simulator.set_reachable(&cut_off, false);
    assert_eq!((simulator.handovers(20), simulator.stage(&cut_off)), (vec![], Stage::Draining));
    assert_eq!(simulator.handovers(40).len(), 1);
    assert!(
        matches!(simulator.stage(&cut_off), Stage::Waiting { blockers } if !blockers.is_empty())
    );
}

#[test]
fn room_is_made_when_no_host_has_it() {
    let crowded: [(u64, &[u64]); 4] = [(10, &[5, 1, 1]); 4];
    let mut simulator = start(fleet(&crowded), Policy::default());
    simulator.play(|_| ());
    assert_eq!(simulator.state(), State::Finished);
}

#[test]
fn a_forecast_moves_each_vm_once_if_a_host_is_spare() {
    let (intent, reports) = fleet(&[(9, &[4, 4]), (9, &[4, 4]), (9, &[])]);
    let request = DryRun {
        rollout: StartRollout::default(),
        link_rate: LINK_RATE,
        patch_ms: 100_000,
        preparation: None,
    };
    let forecast = forecast(intent, reports, request).unwrap();
    assert_eq!((forecast.patches.len(), forecast.moves.len(), forecast.blocked.len()), (3, 4, 0));
    // Three patches and two drains, one after another.
    assert!((316_000..322_000).contains(&forecast.duration_ms), "{}", forecast.duration_ms);
}

#[test]
fn two_drains_do_not_share_a_destination_if_each_can_have_its_own() {
    let hosts = fleet(&[(9, &[3, 2]), (9, &[3, 1]), (9, &[]), (9, &[])]);
    let rollout = StartRollout { hosts: vec!["a".into(), "b".into()], ..StartRollout::default() };
    let request = DryRun { rollout, link_rate: LINK_RATE, patch_ms: 1000, preparation: None };
    let moves = forecast(hosts.0, hosts.1, request).unwrap().moves;
    let paths: BTreeSet<_> = moves.iter().map(|it| (&it.source, &it.destination)).collect();
    let destinations: BTreeSet<_> = paths.iter().map(|path| path.1).collect();
    assert_eq!((paths.len(), destinations.len()), (2, 2), "{moves:?}");
}

proptest! {
    #[test]
    fn any_rollout_keeps_its_limits_and_ends_finished_or_explained(
        hosts in prop::collection::vec((0..12u64, prop::collection::vec(1..9u64, 0..6)), 2..9),
        groups in prop::collection::vec(0..10u8, 8),
        (max_unavailable, per_rack, moves) in (1..5usize, 1..3usize, 1..4usize),
    ) {
        let sized: Vec<_> =
            hosts.iter().map(|(spare, vms)| (spare + vms.iter().sum::<u64>(), &vms[..])).collect();
        let (intent, mut reports) = fleet(&sized);
        for (vm, group) in reports.iter_mut().filter_map(|it| it.vms.first_mut()).zip(groups) {
            vm.spec.anti_affinity_group = (group < 4).then(|| (group % 2).to_string());
        }
        let limits = [max_unavailable, per_rack, moves].map(Some);
        let [max_unavailable, max_unavailable_per_rack, moves_per_host] = limits;
        let policy = Policy { max_unavailable, max_unavailable_per_rack, moves_per_host, ..Policy::default() };

        let mut simulator = start((intent, reports), policy);
        simulator.play(|simulator| {
            let out: Vec<_> = simulator.fleet.hosts().into_iter().filter(|it| it.cordoned).collect();
            assert!(Some(out.len()) <= max_unavailable);
            assert!(out.iter().all(|a| out.iter().filter(|b| a.rack == b.rack).count() <= per_rack));
            let leaving: Vec<_> = simulator.copies().filter(|it| it.state == VmState::Leaving).collect();
            assert!(leaving.iter().all(|a| leaving.iter().filter(|b| a.host == b.host).count() <= moves));
            let mut seen = BTreeSet::new();
            let mut grouped = simulator.copies().filter(|it| it.spec.anti_affinity_group.is_some());
            assert!(grouped.all(|it| seen.insert((&it.host, &it.spec.anti_affinity_group))));
        });
        prop_assert!(matches!(simulator.state(), State::Finished | State::Blocked));
        prop_assert_eq!(simulator.cordoned(), [""; 0]);
    }
}

/// `a0` fits only on `b`, once the VMs of `b` have gone to `c`. `c` dies after the first of them.
#[test]
fn a_host_goes_back_to_waiting_when_the_moves_that_make_room_for_it_cannot_start() {
    let (intent, reports) = fleet(&[(8, &[8]), (8, &[1, 1, 1, 1]), (4, &[])]);
    let once = |vm: &VmSpec, _| Work { precopy_bytes: vm.memory_mib << 20, ..Work::default() };
    let mut simulator = FleetSimulator::new(intent, reports, LINK_RATE, once);
    let policy = Policy { moves_per_host: Some(1), ..Policy::default() };
    simulator.fleet.start_rollout(StartRollout { hosts: vec!["a".into()], policy }, 0).unwrap();
    while !simulator.copies().any(|it| it.host == "c" && it.state == VmState::Running) {
        simulator.tick(TICK_MS);
    }
    simulator.set_reachable("c", false);
    simulator.handovers(3600);
    let drain = simulator.fleet.host("a").unwrap().drain;
    assert_eq!((simulator.state(), drain), (State::Blocked, None), "an hour later");
}

#[test]
fn a_big_rollout_pauses_after_ten_failures_and_one_more_for_every_fifty_patched_hosts() {
    for (good_hosts, failures) in [(0, 11), (100, 13)] {
        let policy = Policy { max_unavailable: Some(1), ..Policy::default() };
        let (mut simulator, mut turns) = (start(fleet(&[(1, &[][..]); 400]), policy), 0..);
        while simulator.state() == State::Running {
            for host in simulator.handovers(1) {
                match turns.next() < Some(good_hosts) {
                    true => simulator.patch(&host),
                    false => simulator.fleet.patch_failed(&host, "it is bad".into()),
                }
            }
        }
        assert_eq!(simulator.fleet.rollout().unwrap().failures, failures);
    }
}
