//! What a bad kernel costs, and a host that never returns.

use decant_api::controller::MigrateVm;
use decant_api::rollout::{Checks, Member, Policy, Stage, StartRollout, State};

use super::tests::{TICK_MS, at_rest, fleet, start};
use super::*;

fn one_canary() -> Policy {
    let checks =
        Checks { canaries: 1, min_ready_ms: 60_000, timeout_ms: 60_000, ..Checks::default() };
    Policy { checks, ..Policy::default() }
}

/// Five hosts with VMs of 1 to 4 MiB, and room for one to be out.
fn small_fleet() -> FleetSimulator<'static> {
    start(fleet(&[(14, &[1, 2, 3, 4][..]); 5]), one_canary())
}

impl FleetSimulator<'_> {
    fn members(&self) -> Vec<Member> {
        self.fleet.rollout().unwrap().hosts
    }

    fn running_on(&self, host: &str) -> usize {
        self.copies_on(host).iter().filter(|copy| copy.state == VmState::Running).count()
    }

    /// Patches the first host that is handed over, and gives its name.
    fn patch_canary(&mut self) -> String {
        let canary = (0..99).find_map(|_| self.handovers(1).pop()).unwrap();
        self.patch(&canary);
        canary
    }

    /// Plays the rollout. Each patched host that is `bad` crashes once a guest has run on it for 10 s.
    /// Gives the hosts that crashed, and the number of VMs that died.
    fn play_with_crashes(&mut self, is_bad: impl Fn(&Member) -> bool) -> (usize, usize) {
        let (mut loaded_ms, mut crashes, mut deaths) = (std::collections::BTreeMap::new(), 0, 0);
        let mut patched = BTreeSet::new();
        for _ in 0..400 {
            for host in self.handovers(1) {
                self.patch(&host);
                patched.insert(host);
            }
            for host in self
                .members()
                .into_iter()
                .filter(|host| is_bad(host) && patched.contains(&host.name))
            {
                let (guests, now_ms) = (self.running_on(&host.name), self.now_ms());
                if guests > 0
                    && now_ms
                        == *loaded_ms.entry(host.name.clone()).or_insert(now_ms) + 10 * TICK_MS
                {
                    self.power_off(&host.name);
                    (crashes, deaths) = (crashes + 1, deaths + guests);
                }
            }
        }
        (crashes, deaths)
    }
}

#[test]
fn a_kernel_that_crashes_under_guests_costs_a_canarys_few() {
    let mut simulator = small_fleet();
    assert_eq!(simulator.play_with_crashes(|_| true), (1, 3));
    assert!(matches!(simulator.state(), State::Paused { .. }));
    let touched =
        Vec::from_iter(simulator.members().into_iter().filter(|host| host.turn.out_ms.is_some()));
    let [canary] = &touched[..] else { panic!("{touched:?}") };
    assert!(canary.turn.vms_at_failure.iter().all(|vm| vm.ends_with('0')), "they are the smallest");
}

#[test]
fn a_kernel_that_spares_the_canary_costs_the_first_wave() {
    let hosts =
        Vec::from_iter((0..26).map(|host| (20, if host < 13 { &[4, 4, 4, 4][..] } else { &[] })));
    let mut simulator = start(fleet(&hosts), Policy { max_unavailable: Some(26), ..one_canary() });
    let (crashes, _) = simulator.play_with_crashes(|host| !host.turn.is_canary);
    assert_eq!(crashes, 8);
    assert!(matches!(simulator.state(), State::Paused { .. }));
}

#[test]
fn a_good_kernel_reaches_every_host() {
    let mut simulator = small_fleet();
    assert_eq!(simulator.play_with_crashes(|_| false), (0, 0));
    assert_eq!(simulator.state(), State::Finished);
}

#[test]
fn a_canary_gets_further_vms_only_by_its_name() {
    let mut simulator = small_fleet();
    let canary = simulator.patch_canary();
    simulator.handovers(9);
    let other = simulator
        .copies()
        .find(|copy| copy.host != canary && copy.spec.memory_mib == 4)
        .unwrap()
        .clone();
    simulator.fleet.drain(&other.host).unwrap();
    simulator.handovers(20);
    assert_eq!(simulator.running_on(&canary), 3);
    let vm = simulator.copies().find(|copy| copy.host != canary).unwrap().spec.name.clone();
    let request = MigrateVm { destination: Some(canary), ..MigrateVm::default() };
    simulator.fleet.migrate_vm(&vm, request).unwrap();
}

#[test]
fn a_canary_to_which_no_move_works_has_failed() {
    let mut simulator = start(fleet(&[(14, &[5, 5][..]), (14, &[5]), (14, &[5])]), one_canary());
    let canary = simulator.patch_canary();
    for _ in 0..200 {
        assert_eq!(simulator.handovers(1), [""; 0]);
        simulator.break_precopies(&canary);
    }
    let stage = simulator.stage(&canary);
    assert!(
        matches!(&stage, Stage::Failed { reason } if reason.starts_with("no move to it")),
        "{stage:?}"
    );
}

#[test]
fn a_pause_does_not_let_a_canary_pass_with_no_guest() {
    let mut simulator = small_fleet();
    let canary = (0..99).find_map(|_| simulator.handovers(1).pop()).unwrap();
    simulator.fleet.pause_rollout("why not").unwrap();
    simulator.patch(&canary);
    simulator.handovers(200);
    assert_eq!((simulator.running_on(&canary), simulator.fleet.canaries_left()), (0, 1));
    simulator.fleet.resume_rollout().unwrap();
    assert_eq!(simulator.handovers(55), [""; 0]);
    assert_eq!((simulator.running_on(&canary), simulator.fleet.canaries_left()), (3, 1));
}

#[test]
fn a_silent_host_is_given_up_sooner_once_five_are_back_unless_a_timeout_was_given() {
    const MINUTE: usize = 60;
    let given = Policy::default().patch_timeout_ms - 60_000;
    for (returns, patch_timeout_ms, minutes) in [(5, None, 10), (4, None, 30), (5, Some(given), 29)]
    {
        let patch_timeout_ms = patch_timeout_ms.unwrap_or(Policy::default().patch_timeout_ms);
        let policy = Policy { patch_timeout_ms, ..Policy::default() };
        let mut simulator = start(fleet(&vec![(9, &[][..]); returns + 1]), policy);
        let hosts = simulator.handovers(3);
        simulator.power_off(&hosts[0]);
        hosts[1..].iter().for_each(|host| simulator.patch(host));
        simulator.handovers((minutes - 1) * MINUTE);
        assert_eq!(simulator.state(), State::Running);
        simulator.handovers(MINUTE + 9);
        assert!(matches!(simulator.stage(&hosts[0]), Stage::Failed { .. }), "{minutes}");
    }
}

#[test]
fn a_host_that_has_fallen_back_gets_vms_only_if_no_patched_one_has_room() {
    let destination = |capacity_of_b| {
        let (intent, reports) = fleet(&[(4, &[2]), (capacity_of_b, &[]), (9, &[])]);
        let mut simulator = at_rest((intent, reports));
        let rollout = StartRollout { hosts: vec!["a".into()], policy: Policy::default() };
        simulator.fleet.start_rollout(rollout, 0).unwrap();
        let store = simulator.store.as_mut().unwrap();
        simulator.fleet.take_changes().0.into_iter().for_each(|change| store.apply(change));
        store.hosts.get_mut("c").unwrap().turn.stays_in_service = true;
        simulator.elect_leader();
        simulator.handovers(9);
        simulator.copies().next().unwrap().host.clone()
    };
    assert_eq!([destination(4), destination(1)], ["b", "c"]);
}

#[test]
fn a_kernel_that_kills_guests_and_stays_up_gets_no_more_of_them() {
    for spares_canary in [false, true] {
        let (mut simulator, mut patched, mut deaths) = (small_fleet(), BTreeSet::new(), 0);
        for _ in 0..400 {
            for host in simulator.handovers(1) {
                simulator.patch(&host);
                patched.insert(host);
            }
            let is_bad = |host: &Member| {
                patched.contains(&host.name) && !(spares_canary && host.turn.is_canary)
            };
            for host in simulator.members().into_iter().filter(is_bad) {
                let copies = simulator.copies_on(&host.name).to_vec();
                for copy in copies.iter().filter(|copy| copy.state == VmState::Running) {
                    simulator.shut_off(&host.name, &copy.spec.name);
                    deaths += 1;
                }
            }
        }
        assert!(matches!(simulator.state(), State::Paused { .. }), "{spares_canary}");
        // The moves that were under way arrive too.
        assert!((1..=if spares_canary { 6 } else { 3 }).contains(&deaths), "{deaths}");
    }
}

#[test]
fn a_canary_whose_guests_are_drained_away_has_not_failed() {
    let mut simulator = start(fleet(&[(20, &[1, 2, 3, 4][..]); 5]), one_canary());
    let canary = simulator.patch_canary();
    simulator.handovers(9);
    simulator.fleet.drain(&canary).unwrap();
    simulator.handovers(9);
    assert_eq!((simulator.running_on(&canary), simulator.stage(&canary)), (0, Stage::Patched));
    simulator.fleet.uncordon(&canary).unwrap();
    simulator.handovers(9);
    assert_eq!(simulator.running_on(&canary), 3);
}

#[test]
fn a_canary_is_sent_no_suspended_domain() {
    let (intent, mut reports) = fleet(&[(14, &[]), (14, &[1, 2])]);
    let engine = Some(decant_api::MigrationEngine::Decant);
    let settings = decant_api::DomainSettings { uuid: "b0".into(), engine, why: None };
    reports[1].vms[0].spec = settings.into_spec("b0", 1).with_pause(true);
    reports[1].vms[0].state = VmState::Paused;
    reports.iter_mut().for_each(|report| report.vmms.push(decant_api::LIBVIRT.into()));
    let mut simulator = at_rest((intent, reports));
    let rollout = StartRollout { hosts: vec!["a".into()], policy: one_canary() };
    simulator.fleet.start_rollout(rollout, 0).unwrap();
    simulator.patch_canary();
    simulator.handovers(9);
    assert_eq!(Vec::from_iter(simulator.copies_on("a").iter().map(|vm| &*vm.spec.name)), ["b1"]);
}

/// As [`small_fleet`], with an empty host `a` before the others. No rollout has begun.
fn with_a_spare_host() -> FleetSimulator<'static> {
    let full = (14, &[1, 2, 3, 4][..]);
    at_rest(fleet(&[(14, &[]), full, full, full, full, (14, &[1])]))
}

impl FleetSimulator<'_> {
    fn roll_hosts(&mut self, hosts: &[&str]) {
        let hosts = hosts.iter().map(|&name| name.into()).collect();
        let request = StartRollout { hosts, policy: one_canary() };
        self.fleet.start_rollout(request, self.now_ms()).unwrap();
    }
}

#[test]
fn a_cordoned_host_is_not_the_canary() {
    let mut simulator = with_a_spare_host();
    simulator.fleet.cordon("a").unwrap();
    simulator.roll_hosts(&[]);
    assert_ne!(simulator.patch_canary(), "a");
}

#[test]
fn a_canary_that_passes_empty_proves_nothing_about_guests() {
    let mut simulator = with_a_spare_host();
    simulator.roll_hosts(&[]);
    assert_eq!((0..99).find_map(|_| simulator.handovers(1).pop()).unwrap(), "a");
    simulator.patch("a");
    simulator.fleet.cordon("a").unwrap();
    let (crashes, deaths) = simulator.play_with_crashes(|_| true);
    assert_eq!((crashes, deaths), (1, 3));
}

#[test]
fn a_canary_that_has_passed_empty_takes_no_drain_of_the_next_rollouts_canary() {
    let mut simulator = with_a_spare_host();
    simulator.fleet.cordon("a").unwrap();
    simulator.roll_hosts(&["a"]);
    simulator.play_with_crashes(|_| false);
    assert_eq!(simulator.state(), State::Finished);
    simulator.fleet.uncordon("a").unwrap();
    simulator.roll_hosts(&["b", "c"]);
    simulator.patch_canary();
    simulator.handovers(30);
    assert_eq!(simulator.running_on("a"), 0);
    simulator.play_with_crashes(|_| false);
    assert_eq!(simulator.state(), State::Finished);
}

#[test]
fn an_aborted_rollouts_canary_stays_one_until_it_is_proven_or_vouched_for() {
    let aborted = || {
        let mut simulator = with_a_spare_host();
        simulator.roll_hosts(&[]);
        assert_eq!(simulator.patch_canary(), "a");
        simulator.handovers(9);
        simulator.fleet.abort_rollout(simulator.now_ms()).unwrap();
        simulator
    };
    // Neither a rollout in between nor one that leaves it out makes it trusted.
    let mut simulator = aborted();
    simulator.roll_hosts(&["b"]);
    simulator.fleet.abort_rollout(simulator.now_ms()).unwrap();
    simulator.roll_hosts(&["b", "c", "d"]);
    simulator.patch_canary();
    simulator.handovers(30);
    assert_eq!(simulator.running_on("a"), 3);
    simulator.play_with_crashes(|_| false);
    assert_eq!(simulator.state(), State::Finished);

    for is_vouched in [false, true] {
        let mut simulator = aborted();
        if is_vouched {
            simulator.fleet.uncordon("a").unwrap();
        }
        ["c", "d", "e", "f"].iter().for_each(|host| simulator.fleet.cordon(host).unwrap());
        simulator.fleet.drain("b").unwrap();
        simulator.handovers(30);
        assert_eq!(simulator.running_on("a") > 3, is_vouched);
    }
}
