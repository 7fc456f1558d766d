//! Sending VMs back, and spreading them.

use std::collections::BTreeMap;

use decant_api::controller::MigrateVm;
use decant_api::rebalance::{Rebalance, RebalanceGoal, RebalanceState, StartRebalance};
use decant_api::rollout::{StartRollout, State};
use decant_api::rules::SetVmRules;
use proptest::prelude::*;

use super::tests::{TICK_MS, at_rest, fleet};
use super::*;
use crate::planner::Refusals;
use crate::state::{Error, EventRecorder};

const BACK: StartRebalance = StartRebalance {
    goal: RebalanceGoal::Back,
    host: None,
    ago_ms: None,
    rollout: None,
    max_concurrent: None,
};

fn spread() -> StartRebalance {
    StartRebalance { goal: RebalanceGoal::Spread, ..BACK }
}

fn to_the_start() -> StartRebalance {
    StartRebalance { ago_ms: Some(u64::MAX), ..BACK }
}

impl FleetSimulator<'_> {
    /// A tick in which the ends of moves are stored, and hosts are patched. No rule may be broken.
    fn tick_and_tell(&mut self) -> usize {
        let events = EventRecorder::default().poll(&self.fleet);
        self.fleet.tell(events, self.now_ms);
        let orders = self.tick(TICK_MS);
        for order in &orders {
            if let Order::Patch { host } = order {
                self.patch(host);
            }
        }
        assert!(self.now_ms < 3000 * TICK_MS, "it never ends");
        assert_eq!(self.refused_moves(), 0);
        let mut groups = BTreeSet::new();
        for it in self.copies().filter(|it| it.spec.anti_affinity_group.is_some()) {
            assert!(groups.insert((&it.host, &it.spec.anti_affinity_group)), "{it:?}");
        }
        orders.iter().filter(|it| matches!(it, Order::Move(_))).count()
    }

    /// A modelled agent tells an end only once, so one that was not saved would be in doubt.
    fn save_and_elect_leader(&mut self) {
        let store = self.store.as_mut().unwrap();
        self.fleet.take_changes().0.into_iter().for_each(|change| store.apply(change));
        self.elect_leader();
    }

    fn settle(&mut self) {
        (0..20).for_each(|_| _ = self.tick_and_tell());
    }

    pub(super) fn places(&self) -> BTreeMap<String, String> {
        self.copies().map(|it| (it.spec.name.clone(), it.host.clone())).collect()
    }

    fn counts(&self) -> Vec<usize> {
        self.fleet.hosts().iter().map(|it| it.vms).collect()
    }

    fn migrate(&mut self, vm: &str, to: &str) {
        let request = MigrateVm { destination: Some(to.into()), parameters: None };
        let outgoing = self.fleet.migrate_vm(vm, request).unwrap();
        self.hosts.start(&outgoing.attempt).unwrap();
        self.deliver_reports();
        self.fleet.finished(&Order::Move(outgoing.into()), None);
        self.settle();
    }

    /// Returns the end, and how many moves were ordered. `meddle` comes after every tick.
    fn rebalance(
        &mut self,
        request: &StartRebalance,
        mut meddle: impl FnMut(&mut Self),
    ) -> (Rebalance, usize) {
        self.fleet.start_rebalance(request).unwrap();
        let mut moves = 0;
        while self.fleet.rebalance().unwrap().state == RebalanceState::Running {
            moves += self.tick_and_tell();
            meddle(self);
        }
        (self.fleet.rebalance().unwrap(), moves)
    }
}

/// `a0` and `a1` have been drained to `b`, and `a` is open again.
fn after_a_drain() -> (FleetSimulator<'static>, StartRebalance) {
    let mut simulator = at_rest(fleet(&[(9, &[3, 3]), (9, &[1])]));
    simulator.fleet.drain("a").unwrap();
    simulator.settle();
    simulator.fleet.uncordon("a").unwrap();
    (simulator, StartRebalance { host: Some("a".into()), ..BACK })
}

#[test]
fn a_rebalance_counts_the_moves_since_its_start_under_any_number_of_leaders() {
    let (mut simulator, request) = after_a_drain();
    let (end, ordered) = simulator.rebalance(&request, FleetSimulator::save_and_elect_leader);
    assert_eq!((end.moves_completed, ordered), (Some(2), 2));
}

#[test]
fn vms_that_have_swapped_hosts_go_back_by_a_detour_if_room_or_their_group_is_in_the_way() {
    for (capacity_mib, group) in [(4, None), (9, Some("db"))] {
        let (intent, mut reports) = fleet(&[(capacity_mib, &[4]), (capacity_mib, &[4]), (4, &[])]);
        let vms = reports.iter_mut().flat_map(|it| &mut it.vms);
        vms.for_each(|it| it.spec.anti_affinity_group = group.map(Into::into));
        let mut simulator = at_rest((intent, reports));
        let before = simulator.places();
        for (vm, to) in [("a0", "c"), ("b0", "a"), ("a0", "b")] {
            simulator.migrate(vm, to);
        }
        let plan = simulator.fleet.rebalance_plan(&to_the_start(), &Refusals::new()).unwrap();
        let moves = plan.moves.iter().map(|it| [&*it.vm, &it.source, &it.destination].join(" "));
        assert_eq!(Vec::from_iter(moves), ["b0 a c", "a0 b a", "b0 c b"]);
        assert_eq!(simulator.rebalance(&to_the_start(), |it| it.elect_leader()).1, 3);
        assert_eq!(simulator.places(), before);
    }
}

#[test]
fn a_vm_that_a_rule_keeps_from_going_back_is_named_with_that_rule_whenever_it_was_made() {
    fn set(simulator: &mut FleetSimulator, rules: SetVmRules) {
        let both = ["a0", "a1"].map(|vm| simulator.fleet.set_vm_rules(vm, rules.clone()));
        assert!(both.iter().all(Result::is_ok));
    }
    let rules: [(_, fn(&mut FleetSimulator)); 5] = [
        ("is cordoned", |it| it.fleet.cordon("a").unwrap()),
        ("is in pool `x`", |it| it.label("a", "pool", Some("x"))),
        ("is pinned", |it| set(it, SetVmRules { pinned: Some(true), ..Default::default() })),
        ("no label `disk=ssd`", |it| {
            let host_selector = Some([("disk".into(), "ssd".into())].into());
            set(it, SetVmRules { host_selector, ..Default::default() })
        }),
        ("anti-affinity", |it| {
            set(it, SetVmRules { anti_affinity_group: Some("db".into()), ..Default::default() })
        }),
    ];
    for (words, make_rule) in rules {
        let (mut simulator, request) = after_a_drain();
        let request = StartRebalance { max_concurrent: Some(1), ..request };
        let (end, moves) = simulator.rebalance(&request, make_rule);
        assert_eq!((moves, end.stranded.count), (1, 1), "{words}");
        assert!(end.stranded.blockers[0].reason.contains(words), "{end:?}");
        let plan = simulator.fleet.rebalance_plan(&request, &Refusals::new()).unwrap();
        assert_eq!((plan.move_count, plan.stranded), (0, end.stranded));
    }
}

#[test]
fn only_the_vms_that_a_hosts_latest_drain_found_there_go_back_to_it() {
    let (mut simulator, request) = after_a_drain();
    simulator.migrate("b0", "a");
    simulator.fleet.drain("a").unwrap();
    simulator.settle();
    simulator.fleet.uncordon("a").unwrap();
    simulator.rebalance(&request, |_| ());
    assert_eq!(String::from_iter(simulator.places().into_values()), "bba");
}

#[test]
fn a_rebalance_whose_moves_keep_failing_ends_with_moves_left() {
    let (mut simulator, request) = after_a_drain();
    let (end, moves) = simulator.rebalance(&request, |it| it.break_precopies("b"));
    assert_eq!((end.state, end.moves_left + end.stranded.count), (RebalanceState::Finished, 2));
    assert!((3..=16).contains(&moves), "{moves}");
    assert_eq!(simulator.rebalance(&request, |_| ()).1, 2, "a new request waits for no backoff");
}

#[test]
fn a_rollout_ends_a_rebalance_and_allows_none() {
    let (mut simulator, request) = after_a_drain();
    let start = |it: &mut FleetSimulator| _ = it.fleet.start_rollout(StartRollout::default(), 0);
    assert_eq!(simulator.rebalance(&request, start).0.state, RebalanceState::Aborted);
    assert_eq!(simulator.fleet.start_rebalance(&spread()), Err(Error::RolloutAtWork));
}

#[test]
fn a_spread_evens_out_each_pools_shares_of_memory_and_then_has_nothing_to_do() {
    let hosts: [(u64, &[u64]); 5] = [(10, &[1; 8]), (10, &[]), (20, &[]), (10, &[]), (10, &[])];
    let mut simulator = at_rest(fleet(&hosts));
    simulator.label("d", "pool", Some("other"));
    simulator.fleet.cordon("e").unwrap();
    let pin = SetVmRules { pinned: Some(true), ..Default::default() };
    simulator.fleet.set_vm_rules("a0", pin).unwrap();
    assert_eq!(simulator.rebalance(&spread(), |it| it.elect_leader()).1, 6);
    assert_eq!((simulator.counts(), &*simulator.places()["a0"]), (vec![2, 2, 4, 0, 0], "a"));
    assert_eq!(simulator.rebalance(&spread(), |_| ()).1, 0);
}

#[test]
fn a_spread_plans_no_move_that_would_make_a_small_host_the_fullest() {
    let mut simulator = at_rest(fleet(&[(9, &[4, 4]), (3, &[]), (4, &[])]));
    let (end, moves) = simulator.rebalance(&spread(), |_| ());
    assert_eq!((end.moves_left, moves), (0, 0));
}

#[test]
fn a_spread_names_the_vms_whose_moves_have_failed() {
    let mut simulator = at_rest(fleet(&[(9, &[4, 4]), (9, &[])]));
    let (end, _) = simulator.rebalance(&spread(), |it| it.break_precopies("a"));
    assert_eq!((end.stranded.count, simulator.counts()), (2, vec![2, 0]));
}

proptest! {
    #[test]
    fn after_any_rollout_each_vm_goes_back_or_is_named_and_the_dry_run_foretells_it(
        hosts in prop::collection::vec((0..8u64, prop::collection::vec(1..6u64, 0..5)), 3..8),
        term_ticks in prop::option::of(1..9u64),
    ) {
        let hosts = Vec::from_iter(hosts.iter().map(|it| (it.0 + it.1.iter().sum::<u64>(), &*it.1)));
        let (intent, mut reports) = fleet(&hosts);
        for first in reports.iter_mut().take(2).filter_map(|it| it.vms.first_mut()) {
            first.spec.anti_affinity_group = Some("db".into());
        }
        let mut simulator = at_rest((intent, reports));
        let before = simulator.places();
        simulator.fleet.start_rollout(StartRollout::default(), 0).unwrap();
        while simulator.state() == State::Running {
            simulator.tick_and_tell();
        }
        _ = simulator.fleet.abort_rollout(simulator.now_ms);
        simulator.settle();

        let plan = simulator.fleet.rebalance_plan(&BACK, &Refusals::new()).unwrap();
        let (end, moves) = simulator.rebalance(&BACK, |it| {
            if term_ticks.is_some_and(|ticks| it.now_ms % (ticks * TICK_MS) == 0) {
                it.elect_leader();
            }
        });
        let away = simulator.places().into_iter().filter(|(vm, host)| before[vm] != *host);
        let named = BTreeSet::from_iter(end.stranded.blockers.into_iter().filter_map(|it| it.vm));
        prop_assert_eq!((&named, end.moves_left), (&away.map(|it| it.0).collect(), 0));
        if term_ticks.is_none() && plan.stranded.count == 0 {
            prop_assert_eq!((moves, named.len()), (plan.move_count, 0));
        }
        prop_assert_eq!(simulator.rebalance(&spread(), |_| ()).0.moves_left, 0);
    }
}

#[test]
fn a_domain_goes_back_after_others_have_moved_it_and_a_new_namesake_does_not() {
    let spec = |uuid: &str| {
        let engine = Some(decant_api::MigrationEngine::Decant);
        decant_api::DomainSettings { uuid: uuid.into(), engine, why: None }.into_spec("web", 3)
    };
    for (host, uuid, end) in [("c", "1", "a"), ("b", "2", "b")] {
        let (intent, mut reports) = fleet(&[(9, &[3]), (9, &[]), (9, &[])]);
        reports[0].vms[0].spec = spec("1");
        reports.iter_mut().for_each(|it| it.vmms.push(decant_api::LIBVIRT.into()));
        let copy =
            Vm { spec: spec(uuid), host: host.into(), epoch: 9, ..reports[0].vms[0].clone() };
        let mut simulator = at_rest((intent, reports));
        simulator.migrate("web", "b");
        simulator.hosts.agent("b").remove("web");
        simulator.hosts.agent(host).add(copy, None, &DomainNeeds::default());
        simulator.settle();
        simulator.rebalance(&to_the_start(), |_| ());
        assert_eq!(simulator.places()["web"], end);
    }
}

#[test]
fn vms_on_a_host_that_the_leader_has_never_heard_are_named_as_not_back() {
    let (mut simulator, request) = after_a_drain();
    simulator.settle();
    simulator.set_reachable("b", false);
    simulator.elect_leader();
    assert_eq!(simulator.rebalance(&request, |_| ()).0.stranded.count, 2);
}

#[test]
fn a_vm_whose_move_is_cut_off_is_named_at_the_end_of_a_rebalance() {
    for (goal, silent) in [(None, "a"), (None, "b"), (Some(spread()), "a")] {
        let (mut simulator, back) = after_a_drain();
        simulator.settle();
        simulator.set_link_rate("b", 1);
        let (end, ordered) = simulator.rebalance(&goal.unwrap_or(back), |it| {
            if it.is_moving() {
                it.set_reachable(silent, false);
            }
        });
        assert!(ordered > 0);
        let named = end.stranded.blockers.iter().filter(|it| it.reason.contains("during its move"));
        assert_eq!(named.count(), ordered, "{end:?}");
    }
}

#[test]
fn a_rebalance_never_has_the_start_of_the_one_that_it_replaces() {
    let (mut simulator, request) = after_a_drain();
    let [first, second] = [request, spread()].map(|request| {
        simulator.fleet.start_rebalance(&request).unwrap();
        simulator.fleet.rebalance().unwrap().started_ms
    });
    assert_ne!(first, second);
}

#[test]
fn a_host_that_the_leader_has_never_heard_is_not_listed_as_empty() {
    let (mut simulator, _) = after_a_drain();
    simulator.settle();
    let usage = |it: &FleetSimulator| it.fleet.host("b").map(|it| (it.vms, it.used_mib)).unwrap();
    let before = usage(&simulator);
    simulator.set_reachable("b", false);
    simulator.elect_leader();
    assert_eq!((usage(&simulator), before.0), (before, 3));
    simulator.set_reachable("a", false);
    simulator.elect_leader();
    assert_eq!(simulator.fleet.host("a").unwrap().capacity_mib, 9);
}

/// Each move spends several ticks in postcopy.
fn with_postcopy(hosts: &[(u64, &[u64])]) -> FleetSimulator<'static> {
    let (intent, reports) = fleet(hosts);
    let work = |vm: &VmSpec, _| Work { postcopy_bytes: vm.memory_mib << 20, ..Work::default() };
    FleetSimulator::new(intent, reports, (1000 << 20) / TICK_MS, work)
}

fn named(end: &Rebalance) -> Vec<&str> {
    end.stranded.blockers.iter().filter_map(|it| it.vm.as_deref()).collect()
}

#[test]
fn a_vm_that_is_lost_in_a_rebalance_is_named_at_its_end_under_any_leader() {
    for (request, is_taken_over) in
        [(to_the_start(), false), (to_the_start(), true), (spread(), false), (spread(), true)]
    {
        let mut simulator = with_postcopy(&[(9, &[4]), (9, &[4])]);
        simulator.migrate("a0", "b");
        let (end, _) = simulator.rebalance(&request, |it| {
            it.break_postcopies("a");
            it.deliver_reports();
            if is_taken_over {
                it.save_and_elect_leader();
            }
        });
        let lost = ["a0", "b0"].into_iter().filter(|vm| !simulator.places().contains_key(*vm));
        assert_eq!((named(&end), end.stranded.count), (lost.collect(), 1), "{end:?}");
    }
}

#[test]
fn vms_whose_host_has_been_removed_are_named_as_not_back() {
    let (mut simulator, _) = after_a_drain();
    simulator.fleet.remove_host("a").unwrap();
    assert_eq!(simulator.rebalance(&to_the_start(), |_| ()).0.stranded.count, 2);
}

#[test]
fn a_consolidation_counts_a_host_as_emptied_only_if_its_vms_live() {
    for loses_a_vm in [false, true] {
        let mut simulator = with_postcopy(&[(9, &[4]), (9, &[4])]);
        let plan = simulator.fleet.consolidate(Default::default()).unwrap();
        assert_eq!(
            simulator.fleet.consolidate(Default::default()).unwrap().id,
            plan.id,
            "a second joins it"
        );
        for _ in 0..20 {
            simulator.tick_and_tell();
            if loses_a_vm {
                simulator.break_postcopies("a");
            }
            simulator.save_and_elect_leader();
        }
        let host = simulator.fleet.host(&plan.hosts[0]).unwrap();
        assert_eq!((host.vms, host.consolidating), (0, false));
        assert_eq!(host.emptied_by, Some(plan.id.unwrap()).filter(|_| !loses_a_vm));
    }
}

#[test]
fn back_undoes_a_night_and_its_retries() {
    const DAY_MS: u64 = 24 * 60 * 60_000;
    // The second rollout follows at once; retries `b` days later; or is another night's.
    for (second, later_ms, is_same_night) in
        [("a", 0, true), ("b", DAY_MS, true), ("a", DAY_MS, false)]
    {
        let mut simulator = at_rest(fleet(&[(9, &[3, 3]), (9, &[1]), (9, &[])]));
        let at_dusk = simulator.places();
        simulator
            .fleet
            .set_vm_rules("b0", SetVmRules { pinned: Some(true), ..Default::default() })
            .unwrap();
        simulator.fleet.start_rollout(StartRollout::default(), simulator.now_ms).unwrap();
        (0..5).for_each(|_| simulator.settle());
        simulator.fleet.abort_rollout(simulator.now_ms).unwrap();
        simulator
            .fleet
            .set_vm_rules("b0", SetVmRules { pinned: Some(false), ..Default::default() })
            .unwrap();
        let at_dawn = simulator.places();
        assert_ne!(at_dawn, at_dusk);

        let retry = StartRollout { hosts: vec![second.into()], ..StartRollout::default() };
        simulator.fleet.start_rollout(retry, simulator.now_ms + later_ms).unwrap();
        (0..5).for_each(|_| simulator.settle());
        simulator.rebalance(&BACK, |_| ());
        assert_eq!(simulator.places(), if is_same_night { at_dusk } else { at_dawn });
    }
}
