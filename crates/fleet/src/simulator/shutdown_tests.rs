//! Domains that cannot move are shut down only if that was asked for, and always run again.

use decant_api::DomainSettings;
use decant_api::agent::Definitions;
use decant_api::controller::{Drain, StartDrain};
use decant_api::overview::Condition;
use decant_api::rollout::{DryRun, Policy, Stage, StartRollout, State, Unmovable};
use decant_api::rules::SetVmRules;

use super::tests::{at_rest, fleet, start};
use super::*;

/// `a` has a VM that moves, and the domain `gpu`, which nothing can move and no other host has room for.
fn site(edit: fn(&mut Report)) -> (Intent, Vec<Report>) {
    let (intent, mut reports) = fleet(&[(9, &[2, 6]), (4, &[1])]);
    let settings =
        DomainSettings { uuid: "1".into(), engine: None, why: Some("it has a GPU".into()) };
    reports[0].vms[1].spec = settings.into_spec("gpu", 6);
    reports[0].definitions =
        Some(Definitions { shut_off: vec!["old".into()], ..Definitions::default() });
    reports[1].vmms.push(decant_api::LIBVIRT.into());
    reports[1].definitions = Some(Definitions::default());
    edit(&mut reports[0]);
    (intent, reports)
}

fn policy() -> Policy {
    Policy { unmovable: Unmovable::ShutDown, ..Policy::default() }
}

fn drain(simulator: &mut FleetSimulator, unmovable: Unmovable) {
    simulator.fleet.drain_with("a", StartDrain { unmovable, ..StartDrain::default() }).unwrap();
}

fn gpu(simulator: &FleetSimulator) -> Vec<Vm> {
    simulator.copies().filter(|it| it.spec.name == "gpu").cloned().collect()
}

/// Lets time pass, in which every command to shut down or start is answered so, and has no effect.
fn in_vain(simulator: &mut FleetSimulator, minutes: u64, refusal: Option<&str>) {
    let (kind, vm_outcome) = (decant_api::FailureKind::Host, decant_api::VmOutcome::Stayed);
    let refusal = refusal.map(|it| decant_api::Failure { kind, vm_outcome, message: it.into() });
    for _ in 0..minutes * 6 {
        simulator.now_ms += 10_000;
        simulator.fleet.handle_saved(simulator.fleet.changes_made());
        for order in simulator.fleet.step(simulator.now_ms) {
            let is_repair = matches!(order, Order::Repair { .. });
            simulator.fleet.finished(&order, refusal.clone().filter(|_| is_repair));
        }
    }
}

/// A rollout of `a` alone, which has only `gpu`.
fn lone_turn() -> FleetSimulator<'static> {
    let mut simulator = at_rest(site(|it| _ = it.vms.remove(0)));
    simulator
        .fleet
        .start_rollout(StartRollout { hosts: vec!["a".into()], policy: policy() }, 0)
        .unwrap();
    simulator
}

#[test]
fn a_rollout_shuts_the_domain_down_last_and_finishes_only_once_it_runs_again() {
    let (mut simulator, mut was_off) = (start(site(|_| ()), policy()), false);
    simulator.play(|it| {
        was_off |= gpu(it).is_empty();
        assert!(!gpu(it).is_empty() || it.copies().all(|copy| copy.host != "a"));
    });
    assert_eq!((simulator.state(), was_off, gpu(&simulator).len()), (State::Finished, true, 1));
    simulator.shut_off("a", "gpu");
    simulator.handovers(30);
    assert_eq!(gpu(&simulator), [], "its owner's own shutdown was undone");

    let ((intent, mut reports), rollout) =
        (site(|_| ()), StartRollout { hosts: vec![], policy: policy() });
    reports.iter_mut().for_each(|it| it.scanned_us = Some(0));
    let request = DryRun { rollout, link_rate: 1 << 20, patch_ms: 1000, preparation: None };
    assert_eq!(forecast(intent, reports, request).unwrap().blocked, []);
}

#[test]
fn nothing_is_shut_down_by_default_nor_what_would_be_lost_nor_for_a_blocked_drain() {
    type Edit = fn(&mut Report);
    let cases: [(Unmovable, Edit); 6] = [
        (Unmovable::ShutDown, |it| {
            it.vms[1].spec.settings["why"] = DomainSettings::why_for_now("a backup runs").into()
        }),
        (Unmovable::default(), |_| ()),
        (Unmovable::ShutDown, |it| it.definitions.as_mut().unwrap().transient.push("gpu".into())),
        (Unmovable::ShutDown, |it| it.definitions = None),
        (Unmovable::ShutDown, |it| it.cloud = Some("Nova".into())),
        (Unmovable::ShutDown, |it| (it.capacity_mib, it.vms[0].spec.memory_mib) = (20, 5)),
    ];
    for (unmovable, edit) in cases {
        let mut simulator = at_rest(site(edit));
        drain(&mut simulator, unmovable);
        simulator.handovers(60);
        assert!(matches!(simulator.fleet.host("a").unwrap().drain, Some(Drain::Blocked { .. })));
        assert_eq!(gpu(&simulator).len(), 1);
    }
}

#[test]
fn the_next_leader_starts_the_domain_at_the_uncordon_unless_it_runs_elsewhere() {
    for home in ["a", "b"] {
        let (mut simulator, copy) = after_a_shutdown();
        let host = simulator.fleet.host("a").unwrap();
        assert_eq!(host.drain, Some(Drain::Drained));
        assert_eq!([host.shut_off, host.to_restart], [["old"], ["gpu"]]);
        if home == "b" {
            simulator.hosts.agent("b").add(copy, None, &DomainNeeds::default());
        }
        simulator.elect_leader();
        simulator.fleet.uncordon("a").unwrap();
        simulator.handovers(60);
        assert_eq!(Vec::from_iter(gpu(&simulator).into_iter().map(|it| it.host)), [home]);
        assert_eq!(simulator.cordoned(), [""; 0]);
    }
}

/// `gpu` has been shut down for a drain. Returns it as it would run on `b`.
fn after_a_shutdown() -> (FleetSimulator<'static>, Vm) {
    let mut simulator = at_rest(site(|_| ()));
    let mut copy = Vm { host: "b".into(), epoch: 9, ..gpu(&simulator).remove(0) };
    copy.spec.memory_mib = 1;
    drain(&mut simulator, Unmovable::ShutDown);
    simulator.handovers(60);
    (simulator, copy)
}

#[test]
fn a_domain_is_not_started_while_a_silent_host_may_run_it() {
    for home in ["a", "b"] {
        let (mut simulator, copy) = after_a_shutdown();
        simulator.set_reachable("b", false);
        if home == "b" {
            simulator.hosts.agent("b").add(copy, None, &DomainNeeds::default());
        }
        simulator.fleet.uncordon("a").unwrap();
        simulator.handovers(60);
        assert!(gpu(&simulator).iter().all(|it| it.host == "b"));
        in_vain(&mut simulator, 4, None);
        let shown = format!("{:?}", simulator.fleet.overview(simulator.now_ms).hosts);
        assert!(shown.contains("it may run on host `b`"), "{shown}");
        simulator.set_reachable("b", true);
        simulator.handovers(60);
        assert_eq!(Vec::from_iter(gpu(&simulator).into_iter().map(|it| it.host)), [home]);
    }
}

#[test]
fn a_domain_is_started_only_after_scans_that_began_once_that_was_due() {
    let (FleetSimulator { mut fleet, now_ms, .. }, _) = after_a_shutdown();
    fleet.uncordon("a").unwrap();
    let mut is_started = |after_s: u64, scanned_s: Option<u64>| {
        let mut report =
            Report { scanned_us: scanned_s.map(|it| it * 1_000_000), ..site(|_| ()).1.remove(1) };
        report.watermark.clock_us = after_s * 1_000_000;
        report.watermark.busy = scanned_s.is_none().into();
        fleet.handle_report(report);
        fleet.handle_saved(fleet.changes_made());
        let start = Order::Repair { host: "a".into(), repair: Repair::Start("1".into()) };
        fleet.step(now_ms + (after_s + 1) * 1000).contains(&start)
    };
    assert!(!(0..9).any(|after_s| is_started(after_s, (after_s > 3).then_some(0))));
    assert!(is_started(9, Some(8)));
}

#[test]
fn a_host_that_reboots_for_its_patch_keeps_no_domain_off() {
    let (intent, mut reports) = fleet(&[(9, &[6]), (4, &[])]);
    reports[0] = site(|it| _ = it.vms.remove(0)).1.remove(0);
    let mut simulator = at_rest((intent, reports));
    drain(&mut simulator, Unmovable::ShutDown);
    simulator.handovers(30);
    let policy = Policy { max_unavailable: Some(2), max_unavailable_per_rack: Some(2), ..policy() };
    simulator.fleet.start_rollout(StartRollout { hosts: vec!["b".into()], policy }, 0).unwrap();
    assert_eq!((simulator.handovers(30), gpu(&simulator)), (vec!["b".into()], vec![]));
    simulator.power_off("b");
    simulator.fleet.uncordon("a").unwrap();
    simulator.handovers(30);
    assert_eq!(gpu(&simulator).len(), 1);
}

#[test]
fn a_guest_that_may_yet_shut_down_is_not_moved() {
    let mut simulator = at_rest(site(|it| {
        let engine = Some(decant_api::MigrationEngine::Decant);
        it.vms[1].spec = DomainSettings { uuid: "1".into(), engine, why: None }.into_spec("gpu", 1);
    }));
    let pin = |pinned| SetVmRules { pinned: Some(pinned), ..SetVmRules::default() };
    simulator.fleet.set_vm_rules("gpu", pin(true)).unwrap();
    drain(&mut simulator, Unmovable::Block);
    simulator.handovers(60);
    drain(&mut simulator, Unmovable::ShutDown);
    in_vain(&mut simulator, 1, None);
    simulator.fleet.set_vm_rules("gpu", pin(false)).unwrap();
    drain(&mut simulator, Unmovable::Block);
    simulator.handovers(60);
    assert_eq!(gpu(&simulator)[0].host, "a");
    simulator.fleet.uncordon("a").unwrap();
    let refusal = simulator.fleet.plan_move("gpu", None).unwrap_err();
    assert!(refusal.to_string().contains("asked to shut down"), "{refusal}");
    in_vain(&mut simulator, 11, None);
    assert_eq!(simulator.fleet.plan_move("gpu", None).unwrap().destination, "b");
}

#[test]
fn a_failed_patch_keeps_the_domain_off_though_another_rollout_starts() {
    let mut simulator = lone_turn();
    assert_eq!(simulator.handovers(30), ["a"]);
    simulator.fleet.patch_failed("a", "it broke".into());
    simulator.fleet.cordon("a").unwrap();
    simulator.handovers(30);
    let next = StartRollout { hosts: vec!["b".into()], policy: policy() };
    simulator.fleet.start_rollout(next, simulator.now_ms).unwrap();
    simulator.handovers(30);
    assert_eq!(gpu(&simulator), []);
}

#[test]
fn a_domain_that_runs_elsewhere_under_another_name_is_not_started() {
    let (mut simulator, mut copy) = after_a_shutdown();
    copy.spec.name = "renamed".into();
    simulator.hosts.agent("b").add(copy, None, &DomainNeeds::default());
    simulator.handovers(1);
    simulator.fleet.uncordon("a").unwrap();
    simulator.handovers(60);
    assert_eq!((gpu(&simulator), simulator.cordoned().len()), (vec![], 0));
}

#[test]
fn nothing_is_shut_down_while_a_silent_host_would_keep_it_off() {
    let mut simulator = at_rest(site(|it| _ = it.vms.remove(0)));
    simulator.set_reachable("b", false);
    drain(&mut simulator, Unmovable::ShutDown);
    simulator.handovers(30);
    assert_eq!(gpu(&simulator).len(), 1);
    assert!(matches!(simulator.fleet.host("a").unwrap().drain, Some(Drain::Blocked { .. })));
    simulator.set_reachable("b", true);
    simulator.handovers(30);
    assert_eq!(gpu(&simulator), []);
}

#[test]
fn a_domain_that_waited_too_long_for_a_silent_host_starts_once_that_is_back() {
    let mut simulator = lone_turn();
    assert_eq!(simulator.handovers(30), ["a"]);
    simulator.set_reachable("b", false);
    simulator.patch("a");
    in_vain(&mut simulator, 5, None);
    assert!(matches!(simulator.stage("a"), Stage::Failed { reason } if reason.contains("`b`")));
    simulator.set_reachable("b", true);
    simulator.handovers(30);
    assert_eq!(gpu(&simulator).len(), 1);
}

#[test]
fn a_destroy_after_the_drain_was_called_off_is_not_undone() {
    let mut simulator = at_rest(site(|it| _ = it.vms.remove(0)));
    drain(&mut simulator, Unmovable::ShutDown);
    in_vain(&mut simulator, 1, None);
    simulator.fleet.uncordon("a").unwrap();
    simulator.fleet.destroy_vm("gpu").unwrap();
    simulator.shut_down_domain("1");
    simulator.handovers(30);
    assert_eq!(gpu(&simulator), []);
}

#[test]
fn a_new_namesake_of_an_undefined_domain_does_not_keep_its_host_closed() {
    let mut simulator =
        at_rest(site(|it| it.definitions.as_mut().unwrap().shut_off.push("gpu".into())));
    drain(&mut simulator, Unmovable::ShutDown);
    simulator.handovers(60);
    simulator.fleet.uncordon("a").unwrap();
    in_vain(&mut simulator, 1, None);
    assert_eq!(simulator.cordoned(), [""; 0]);
}

#[test]
fn a_guest_that_has_just_halted_does_not_block_its_drain() {
    let mut simulator = at_rest(site(|it| _ = it.vms.remove(0)));
    drain(&mut simulator, Unmovable::ShutDown);
    in_vain(&mut simulator, 1, None);
    let epoch = gpu(&simulator)[0].epoch;
    simulator.hosts.agent("a").set_state("gpu", decant_api::VmState::Paused, epoch);
    simulator.deliver_reports();
    in_vain(&mut simulator, 1, None);
    assert_eq!(simulator.fleet.host("a").unwrap().drain, Some(Drain::Draining));
}

#[test]
fn a_host_stays_out_until_its_domains_run_again() {
    let mut simulator = lone_turn();
    assert_eq!(simulator.handovers(30), ["a"]);
    simulator.patch("a");
    in_vain(&mut simulator, 1, Some("no such device"));
    assert_eq!(simulator.stage("a"), Stage::Returning);
    // It has passed its checks, so a restart of its agent is no failure.
    simulator.set_reachable("a", false);
    simulator.handovers(2);
    simulator.set_reachable("a", true);
    simulator.handovers(30);
    assert_eq!((simulator.stage("a"), gpu(&simulator).len()), (Stage::Patched, 1));
}

#[test]
fn a_plain_drain_before_a_hosts_turn_is_blocked_whatever_the_rollouts_policy() {
    let mut simulator = lone_turn();
    simulator.fleet.pause_rollout("for now").unwrap();
    assert_eq!(simulator.fleet.drain_plan("a", 0).unwrap().blockers.len(), 1);
    drain(&mut simulator, Unmovable::Block);
    simulator.handovers(30);
    assert!(matches!(simulator.fleet.host("a").unwrap().drain, Some(Drain::Blocked { .. })));
}

#[test]
fn a_host_that_lost_its_turn_to_a_silent_one_gets_another_once_that_is_back() {
    let mut simulator = lone_turn();
    simulator.set_reachable("b", false);
    in_vain(&mut simulator, 2, None);
    assert!(matches!(simulator.stage("a"), Stage::Waiting { blockers } if !blockers.is_empty()));
    simulator.set_reachable("b", true);
    assert_eq!(simulator.handovers(60), ["a"]);
}

#[test]
fn the_next_leader_finishes_a_start_that_was_not_confirmed() {
    let (mut simulator, _) = after_a_shutdown();
    simulator.start_domain("1");
    simulator.fleet.uncordon("a").unwrap();
    let store = simulator.store.as_mut().unwrap();
    simulator.fleet.take_changes().0.into_iter().for_each(|change| store.apply(change));
    simulator.elect_leader();
    let start = Order::Repair { host: "a".into(), repair: Repair::Start("1".into()) };
    assert!((0..30).any(|_| simulator.tick(1000).contains(&start)));
}

#[test]
fn a_guest_is_asked_only_once_the_store_knows() {
    let mut simulator = lone_turn();
    assert_eq!([0, 1, 2].map(|ms| simulator.fleet.step(ms)), [[], [], []]);
    simulator.fleet.handle_saved(simulator.fleet.changes_made());
    let order = Order::Repair { host: "a".into(), repair: Repair::ShutDown("1".into()) };
    assert_eq!(simulator.fleet.step(3), [order]);
}

#[test]
fn a_guest_that_ignores_the_request_fails_its_host_and_is_started_if_it_obeys_late() {
    let mut simulator = lone_turn();
    in_vain(&mut simulator, 15, None);
    assert!(
        matches!(simulator.stage("a"), Stage::Failed { reason } if reason.contains("`gpu` was asked"))
    );
    simulator.shut_down_domain("1");
    simulator.handovers(30);
    assert_eq!(gpu(&simulator).len(), 1);
}

#[test]
fn a_domain_that_does_not_start_again_fails_its_host_until_that_is_uncordoned() {
    let mut simulator = lone_turn();
    assert_eq!(simulator.handovers(30), ["a"]);
    simulator.power_off("a");
    simulator.set_reachable("a", true);
    simulator.fleet.patch_done("a").unwrap();
    in_vain(&mut simulator, 5, Some("no such device"));
    assert!(
        matches!(simulator.stage("a"), Stage::Failed { reason } if reason.contains("no such device"))
    );
    simulator.handovers(30);
    assert_eq!(gpu(&simulator), []);
    simulator.fleet.uncordon("a").unwrap();
    simulator.handovers(30);
    assert_eq!((gpu(&simulator).len(), simulator.cordoned()), (1, vec![]));
}

#[test]
fn a_host_is_blocked_by_a_domain_that_does_not_start_until_that_is_undefined() {
    let mut simulator = at_rest(site(|_| ()));
    drain(&mut simulator, Unmovable::ShutDown);
    simulator.handovers(60);
    simulator.fleet.uncordon("a").unwrap();
    for (refusal, condition) in
        [(Some("no such device"), Condition::Blocked), (None, Condition::InService)]
    {
        in_vain(&mut simulator, 5, refusal);
        assert_eq!(simulator.fleet.overview(0).hosts[0].condition, condition);
    }
}

#[test]
fn a_repeated_drain_keeps_its_id_and_its_leave_to_shut_down_and_a_new_one_has_neither() {
    for is_new in [false, true] {
        let mut simulator = at_rest(site(|_| ()));
        drain(&mut simulator, Unmovable::ShutDown);
        let id = simulator.fleet.host("a").unwrap().drain_id;
        if is_new {
            simulator.fleet.uncordon("a").unwrap();
        }
        let request = StartDrain { keeps_unmovable: true, ..StartDrain::default() };
        simulator.fleet.drain_with("a", request).unwrap();
        simulator.handovers(60);
        assert_eq!(gpu(&simulator).len(), usize::from(is_new));
        assert_eq!(simulator.fleet.host("a").unwrap().drain_id != id, is_new);
    }
}

#[test]
fn a_domain_is_shut_down_only_after_a_scan_that_began_once_that_was_due() {
    let mut simulator = at_rest(site(|it| _ = it.vms.remove(0)));
    drain(&mut simulator, Unmovable::ShutDown);
    let FleetSimulator { mut fleet, now_ms, .. } = simulator;
    let mut is_asked = |after_s: u64, scanned_s: u64| {
        let mut report = site(|it| _ = it.vms.remove(0)).1.remove(0);
        report.scanned_us = Some(scanned_s * 1_000_000);
        report.watermark.clock_us = after_s * 1_000_000;
        fleet.handle_report(report);
        fleet.handle_saved(fleet.changes_made());
        !fleet.step(now_ms + (after_s + 1) * 1000).is_empty()
    };
    assert!(!(0..5).any(|after_s| is_asked(after_s, 0)));
    assert!((5..7).any(|after_s| is_asked(after_s, 5)));
}

fn overview(simulator: &FleetSimulator) -> String {
    format!("{:?}", simulator.fleet.overview(simulator.now_ms).hosts)
}

#[test]
fn after_an_old_store_nothing_is_shut_down_until_the_hosts_are_confirmed() {
    let mut simulator = at_rest(site(|it| _ = it.vms.remove(0)));
    simulator.fleet.handle_old_store("b", 5);
    drain(&mut simulator, Unmovable::ShutDown);
    simulator.handovers(30);
    assert_eq!(gpu(&simulator).len(), 1);
    assert!(overview(&simulator).contains("decant host confirm"));
    simulator.fleet.confirm_hosts();
    simulator.handovers(30);
    assert_eq!(gpu(&simulator), []);
}

#[test]
fn a_drain_that_an_old_store_brings_back_shuts_nothing_down() {
    let mut simulator = at_rest(site(|it| _ = it.vms.remove(0)));
    drain(&mut simulator, Unmovable::ShutDown);
    simulator.fleet.handle_old_store("b", 5);
    simulator.fleet.confirm_hosts();
    simulator.handovers(30);
    assert_eq!(gpu(&simulator).len(), 1);
}

#[test]
fn a_domain_that_only_its_host_remembers_is_started_after_an_old_store_and_else_forgotten() {
    for is_old in [true, false] {
        let mut simulator = at_rest(site(|it| it.vms.clear()));
        let shut_down = Some([("1".into(), "gpu".into())].into());
        simulator
            .fleet
            .handle_report(Report { shut_down, ..site(|it| it.vms.clear()).1.remove(0) });
        if is_old {
            simulator.fleet.handle_old_store("b", 5);
            simulator.fleet.uncordon("a").unwrap();
            simulator.handovers(30);
            assert!(overview(&simulator).contains("`gpu` stays shut down, since the store"));
            simulator.fleet.confirm_hosts();
        }
        let repair = if is_old { Repair::Start } else { Repair::ForgetShutdown }("1".into());
        let first = (0..30).find_map(|_| simulator.tick(1000).pop());
        assert_eq!(first, Some(Order::Repair { host: "a".into(), repair }));
    }
}

/// The command of f0f1ece6 sends that for `--unmovable block`.
#[test]
fn a_request_that_names_no_policy_ends_a_drains_leave_to_shut_down() {
    let mut simulator = at_rest(site(|_| ()));
    drain(&mut simulator, Unmovable::ShutDown);
    simulator.fleet.drain_with("a", serde_json::from_str("{}").unwrap()).unwrap();
    simulator.handovers(60);
    assert_eq!(gpu(&simulator).len(), 1);
}
