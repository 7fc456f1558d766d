//! libvirt's domains, which others start and stop, and which may have no engine to move them.

use decant_api::agent::{Attempt, EngineRefusal, Report};
use decant_api::controller::{MigrateVm, ResolveVm};
use decant_api::{DomainSettings, MigrationEngine, Phase, Vm, VmOutcome, VmState};

use super::script::Script;
use crate::state::{Error, Order, Repair};

fn domain(host: &str, uuid: &str, engine: Option<MigrationEngine>, state: VmState) -> Vm {
    let why = (engine != Some(MigrationEngine::Decant)).then(|| "it has a \x1b[1mTPM".into());
    let spec = DomainSettings { uuid: uuid.into(), engine, why }.into_spec("web", 4);
    Vm { spec, host: host.into(), epoch: 1, state, reason: None }
}

fn lists(script: &mut Script, host: &str, vms: Vec<Vm>) {
    let report = Report { vms, vmms: vec!["libvirt".into()], ..script.report(host, None, None) };
    script.fleet.handle_report(report);
}

/// The host finds its domains as they were, five seconds later.
fn scans(script: &mut Script, host: &str) {
    let mut report = script.fleet.hosts[host].report.clone().unwrap();
    report.vms = script.fleet.hosts[host].copies().into();
    report.watermark.clock_us += 5_000_000;
    report.scanned_us = Some(report.watermark.clock_us);
    script.fleet.handle_report(report);
    script.step();
}

fn with_a_domain(engine: Option<MigrationEngine>) -> Script {
    let mut script = Script::without_the_vm();
    lists(&mut script, "a", vec![domain("a", "1", engine, VmState::Running)]);
    lists(&mut script, "b", Vec::new());
    script
}

fn states(script: &Script) -> Vec<VmState> {
    script.fleet.vms().iter().map(|vm| vm.state).collect()
}

#[test]
fn a_domain_that_is_shut_off_is_forgotten_and_one_that_goes_down_with_its_host_has_failed() {
    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    lists(&mut script, "a", Vec::new());
    assert_eq!(states(&script), []);

    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    script.reboots("a");
    assert_eq!(states(&script), [VmState::Failed]);
}

#[test]
fn a_domain_that_autostart_may_have_started_has_not_failed_before_its_hosts_first_scan() {
    for is_started in [false, true] {
        let mut script = with_a_domain(Some(MigrationEngine::Decant));
        let (boot_id, vmms) = ("second".into(), vec!["libvirt".into()]);
        let scanned = Report { boot_id, vmms, ..script.report("a", None, None) };
        let mut first = Report { has_unscanned_domains: true, ..scanned.clone() };
        first.watermark.busy = 1;
        script.fleet.handle_report(first);
        script.step();
        assert_eq!(states(&script), [VmState::Unknown]);
        assert!(script.fleet.destroy_failed_vm("web").is_err());

        let vms = Vec::from_iter(is_started.then(|| domain("a", "1", None, VmState::Running)));
        script.fleet.handle_report(Report { vms, ..scanned });
        script.step();
        assert_eq!(states(&script), [if is_started { VmState::Running } else { VmState::Failed }]);
    }
}

#[test]
fn a_domain_that_vanishes_is_unknown_until_each_host_that_could_have_it_has_looked() {
    for (is_noticed_late, has_moved) in [(false, false), (false, true), (true, false)] {
        let mut script = with_a_domain(Some(MigrationEngine::Decant));
        scans(&mut script, "b");
        script.now_ms = 10_000;
        if !is_noticed_late {
            script.fleet.handle_unreachable("b", "cut off");
        }
        script.step();
        lists(&mut script, "a", Vec::new());
        script.step();
        script.fleet.handle_unreachable("b", "cut off");
        assert_eq!(states(&script), [VmState::Unknown]);

        let mut script = script.with_a_new_controller();
        lists(&mut script, "a", Vec::new());
        script.fleet.handle_unreachable("b", "cut off");
        script.step();
        assert_eq!(script.fleet.vms()[0].host, "b");
        assert!(matches!(script.fleet.destroy_vm("web"), Err(Error::Silent { .. })));

        // Its agent is back before its libvirtd.
        let mut report = Report { vmms: vec!["libvirt".into()], ..script.report("b", None, None) };
        report.watermark.busy = 1;
        script.fleet.handle_report(report);
        script.step();
        assert_eq!(script.fleet.vms()[0].host, "b");

        let found = Vec::from_iter(has_moved.then(|| domain("b", "1", None, VmState::Running)));
        lists(&mut script, "b", found.clone());
        assert_eq!(script.fleet.vms().len(), found.len());
        script.step();
        let entries = script.with_a_new_controller().store.vms;
        assert!(entries.values().map(|it| &it.host).eq(found.iter().map(|it| &it.host)));
    }
}

#[test]
fn a_domain_that_is_shut_off_has_not_failed_once_its_host_is_removed() {
    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    lists(&mut script, "a", Vec::new());
    script.fleet.remove_host("a").unwrap();
    assert_eq!(states(&script), []);
}

#[test]
fn a_domain_that_vanishes_in_a_move_has_not_been_shut_off() {
    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    let order = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    lists(&mut script, "a", Vec::new());
    script.fleet.finished(&Order::Move(order.into()), None);
    assert_eq!(states(&script), [VmState::Failed]);
}

#[test]
fn a_domain_whose_guest_shuts_down_in_a_move_is_forgotten() {
    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    let order = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    let kind = decant_api::WarningKind::GuestShutDown;
    let warning = Some(decant_api::Warning { kind, message: "why".into() });
    let mut view = super::script::going(&order.attempt, decant_api::Phase::Completed);
    view.warning = warning;
    script.says("b", None, Some(view));
    lists(&mut script, "a", Vec::new());
    script.fleet.finished(&Order::Move(order.into()), None);
    assert_eq!(states(&script), []);
}

#[test]
fn a_dry_run_says_which_engine_and_why_and_a_domain_with_none_blocks_the_drain() {
    let script = with_a_domain(Some(MigrationEngine::Libvirt));
    let planned = script.fleet.drain_plan("a", 0).unwrap().moves.remove(0);
    assert_eq!(planned.engine, MigrationEngine::Libvirt);
    assert_eq!(planned.why.unwrap(), "it has a [1mTPM");

    let mut script = with_a_domain(None);
    let refusal = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap_err();
    assert!(refusal.to_string().contains("TPM"), "{refusal}");
    script.drain("a");
    assert!(script.step().is_empty() && script.blocker().contains("TPM"));
}

#[test]
fn a_domain_goes_by_libvirt_if_its_destination_refuses_the_engine() {
    use MigrationEngine::{Decant, Libvirt};
    for (refused, engine) in
        [(None, Some(Libvirt)), (Some("web"), Some(Libvirt)), (Some("db"), Some(Decant))]
    {
        let mut script = with_a_domain(Some(Decant));
        let refusal = EngineRefusal { vm: refused.map(Into::into), why: "AppArmor".into() };
        let vms = vec![domain("a", "1", Some(Decant), VmState::Running)];
        let a = Report { vms, ..script.report("a", None, None) };
        let b = Report { engine_refusals: vec![refusal], ..script.report("b", None, None) };
        for report in [a, b] {
            script.fleet.handle_report(Report { vmms: vec!["libvirt".into()], ..report });
        }
        let plan = script.fleet.drain_plan("a", 0).unwrap();
        assert_eq!(plan.moves.first().map(|it| it.engine), engine);
        assert!(plan.blockers.is_empty());
        let order = script.fleet.migrate_vm("web", MigrateVm::default());
        assert_eq!(order.ok().and_then(|it| it.attempt.vm.engine()), engine);
    }
}

#[test]
fn a_held_domain_is_not_discarded_for_another_of_the_same_name() {
    for (uuid, discards) in [("1", 1), ("2", 0)] {
        let (mut script, engine) = (Script::without_the_vm(), Some(MigrationEngine::Decant));
        lists(&mut script, "a", vec![domain("a", "1", engine, VmState::Held)]);
        lists(&mut script, "b", vec![domain("b", uuid, engine, VmState::Running)]);
        assert_eq!(script.step().len(), discards);
    }
}

#[test]
fn a_move_that_libvirts_caller_ordered_is_not_cancelled_before_its_source_reports_it() {
    for (engine, cancels) in [(None, 0), (Some(MigrationEngine::Decant), 1)] {
        let (mut script, copy) =
            (with_a_domain(engine), domain("b", "1", engine, VmState::Incoming));
        let attempt = Attempt {
            id: decant_api::MigrationId(1),
            ticket: String::new(),
            vm: copy.spec.clone(),
            epoch: 2,
            source: "a".into(),
            destination: "b".into(),
            parameters: Default::default(),
            timed_by_controller: false,
        };
        let report = script.report("b", None, Some(attempt.unstarted(Default::default())));
        script.fleet.handle_report(Report { vms: vec![Vm { epoch: 2, ..copy }], ..report });
        assert_eq!(script.step().len(), cancels);
    }
}

/// `a` and `b` each run a `web`, with these UUIDs.
fn two_webs(uuids: [&str; 2]) -> Script {
    let mut script = Script::without_the_vm();
    script.add("c");
    lists(&mut script, "c", Vec::new());
    for (host, uuid) in ["a", "b"].into_iter().zip(uuids) {
        let web = domain(host, uuid, Some(MigrationEngine::Decant), VmState::Running);
        lists(&mut script, host, vec![web]);
    }
    script
}

fn destroy_the_one_on_b(script: &mut Script) {
    let refusal = script.fleet.destroy_vm("web").unwrap_err();
    assert!(matches!(refusal, Error::Ambiguous { .. }), "{refusal}");
    let target = script.fleet.destroy_vm("web@b").unwrap();
    assert_eq!((target.name(), script.fleet.holders(&target)), ("web", vec!["b".into()]));
    lists(script, "b", Vec::new());
    script.fleet.confirm_destroyed(&target).unwrap();
    let [left] = script.fleet.vms().try_into().unwrap();
    assert_eq!((&*left.host, left.state, left.reason), ("a", VmState::Running, None));
    script.reboots("a");
    assert_eq!(states(script), [VmState::Failed]);
}

#[test]
fn two_domains_of_one_name_are_both_listed_and_a_command_must_say_which_it_means() {
    let mut script = two_webs(["1", "2"]);
    assert_eq!(states(&script), [VmState::Running; 2]);
    assert_eq!(script.fleet.overview(0).unhealthy_vms, []);
    assert!(matches!(script.fleet.plan_move("web", None), Err(Error::Ambiguous { .. })));
    assert!(matches!(script.fleet.host_of("web"), Err(Error::Ambiguous { .. })));
    for host in ["a", "b"] {
        assert_eq!(script.fleet.plan_move(&format!("web@{host}"), None).unwrap().source, host);
    }
    destroy_the_one_on_b(&mut script);
}

#[test]
fn a_domain_that_dies_beside_its_namesake_is_failed_and_only_it_is_cleared_away() {
    for (dead, alive, uuid) in [("a", "b", "2"), ("b", "a", "1")] {
        let mut script = two_webs(["1", "2"]).with_a_new_controller();
        script.reboots("c");
        script.reboots(dead);
        lists(&mut script, alive, vec![domain(alive, uuid, None, VmState::Running)]);
        let [summary] = script.fleet.overview(0).unhealthy_vms.try_into().unwrap();
        assert_eq!((&*summary.host, summary.state), (dead, VmState::Failed));

        let (target, discards) = script.fleet.destroy_failed_vm("web").unwrap();
        assert_eq!(discards, []);
        script.fleet.confirm_destroyed(&target).unwrap();
        assert_eq!(states(&script), [VmState::Running]);
    }
}

#[test]
fn namesakes_on_two_draining_hosts_each_get_a_destination() {
    let mut script = two_webs(["1", "2"]);
    script.add("d");
    lists(&mut script, "d", Vec::new());
    script.drain("a");
    script.drain("b");
    let second = script.fleet.drain_plan("b", 0).unwrap();
    assert_eq!((second.moves.len(), second.blockers), (1, vec![]));
    assert_eq!(script.step().len(), 2);
}

#[test]
fn a_domain_that_runs_on_two_hosts_raises_an_alarm_and_either_copy_can_be_killed() {
    let mut script = two_webs(["1", "1"]);
    script.step();
    ["a", "b"].into_iter().for_each(|host| scans(&mut script, host));
    let alarms = script.fleet.overview(0).unhealthy_vms;
    assert_eq!(Vec::from_iter(alarms.iter().map(|it| &*it.host)), ["a", "b"]);
    assert!(alarms.iter().all(|it| it.reason.as_ref().unwrap().contains("TWO COPIES")));
    destroy_the_one_on_b(&mut script);
}

#[test]
fn a_source_whose_report_lags_raises_no_alarm() {
    let engine = Some(MigrationEngine::Decant);
    let mut script = with_a_domain(engine);
    script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    lists(&mut script, "b", vec![Vm { epoch: 2, ..domain("b", "1", engine, VmState::Running) }]);
    assert_eq!(script.fleet.overview(0).unhealthy_vms, []);
}

#[test]
fn a_destroy_that_names_a_host_spares_the_other_copy_though_that_is_not_listed() {
    let mut script = two_webs(["1", "1"]);
    lists(&mut script, "a", vec![Vm { epoch: 0, ..domain("a", "1", None, VmState::Paused) }]);
    let target = script.fleet.destroy_vm("web@b").unwrap();
    assert_eq!(script.fleet.holders(&target), ["b"]);
}

#[test]
fn a_domain_that_an_earlier_release_registered_is_not_taken_for_a_namesake() {
    let mut script = with_a_domain(None).with_a_new_controller();
    script.fleet.registry.get_mut("web").unwrap().spec.settings.take();
    lists(&mut script, "a", Vec::new());
    lists(&mut script, "b", vec![Vm { epoch: 2, ..domain("b", "1", None, VmState::Running) }]);
    assert_eq!(states(&script), [VmState::Running]);
    assert_eq!(Vec::from_iter(script.fleet.registry.values().map(|vm| &*vm.host)), ["b"]);
}

#[test]
fn a_destroy_that_names_a_host_in_mid_move_spares_a_copy_outside_that_move() {
    let mut script = two_webs(["1", "1"]);
    let order = MigrateVm { destination: Some("c".into()), parameters: None };
    script.fleet.migrate_vm("web@b", order).unwrap();
    let outgoing = script.fleet.moves.open().next().unwrap().attempt.epoch;
    lists(&mut script, "a", vec![domain("a", "1", None, VmState::Paused)]);
    lists(
        &mut script,
        "b",
        vec![Vm { epoch: outgoing, ..domain("b", "1", None, VmState::Leaving) }],
    );
    lists(
        &mut script,
        "c",
        vec![Vm { epoch: outgoing, ..domain("c", "1", None, VmState::Incoming) }],
    );
    let (target, _) = script.fleet.select("web@b", |_| true).unwrap();
    assert_eq!(script.fleet.holders(&target), ["b", "c"]);
}

#[test]
fn of_two_held_copies_a_resolve_takes_the_one_on_the_host_that_it_names() {
    let mut script = two_webs(["1", "1"]);
    for host in ["a", "b"] {
        lists(&mut script, host, vec![domain(host, "1", None, VmState::Held)]);
    }
    let discard = |vm: &str| script.fleet.resolve_vm(vm, ResolveVm { resume: false });
    for host in ["a", "b"] {
        assert_eq!(discard(&format!("web@{host}")).unwrap().0.host, host);
    }
    assert!(matches!(discard("web"), Err(Error::Ambiguous { .. })));
    assert!(discard("web@c").is_err());
}

#[test]
fn a_move_that_decant_did_not_order_raises_no_alarm_before_its_source_is_scanned() {
    let mut script = with_a_domain(None);
    for state in [VmState::Incoming, VmState::Running] {
        scans(&mut script, "a");
        lists(&mut script, "b", vec![Vm { epoch: 2, ..domain("b", "1", None, state) }]);
        assert_eq!(script.fleet.overview(0).unhealthy_vms, [], "a false alarm");
        script.step();
        scans(&mut script, "b");
    }
    let is_doubted = |vm: &Vm| vm.reason.as_ref().unwrap().contains("may just have moved");
    assert_eq!(script.fleet.overview(0).unhealthy_vms, [], "a false alarm");
    assert_eq!(script.fleet.vms().iter().filter(|vm| is_doubted(vm)).count(), 2);

    // The source's libvirtd hangs, so there may be two after all.
    script.now_ms += 30_000;
    script.step();
    assert_eq!(script.fleet.overview(0).unhealthy_vms.len(), 2);
    assert!(script.fleet.vms().iter().all(is_doubted));
}

#[test]
fn a_source_that_asks_hears_what_became_of_the_vm_though_the_controller_is_new() {
    use VmOutcome::{Lost, Stayed};
    for (vm_outcome, runs_on_b, asker, verdict) in [
        (None, true, "a", Some(true)),
        (None, true, "b", None),
        (Some(Stayed), false, "a", Some(false)),
        (Some(Stayed), true, "a", None),
        (Some(Lost), false, "a", None),
    ] {
        let engine = Some(MigrationEngine::Decant);
        let mut script = with_a_domain(engine);
        let attempt = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap().attempt;
        let mut script = script.with_a_new_controller();
        let view = match vm_outcome {
            Some(vm_outcome) => super::script::failed(&attempt, vm_outcome),
            None => Some(super::script::going(&attempt, Phase::Completed)),
        };
        let copy = runs_on_b.then(|| domain("b", "1", engine, VmState::Running));
        for (host, view, copy) in [("a", None, None), ("b", view, copy)] {
            let untidy = Vec::from_iter((host == asker).then_some(attempt.id));
            let vms = Vec::from_iter(copy);
            script.fleet.handle_report(Report { untidy, vms, ..script.report(host, None, view) });
        }
        let told = script.step().into_iter().find_map(|order| match order {
            Order::Repair { repair: Repair::Tidy(_, tidy), .. } => Some(tidy.is_elsewhere),
            _ => None,
        });
        assert_eq!(told, verdict, "{vm_outcome:?}, {runs_on_b}, {asker}");
    }
}

#[test]
fn a_source_that_asks_is_told_that_its_vm_never_left_though_only_the_store_knows() {
    for (is_lost, is_taken_over) in [(false, false), (false, true), (true, true)] {
        let mut script = with_a_domain(Some(MigrationEngine::Decant));
        let order = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
        let attempt = order.attempt.clone();
        script.says("a", None, Some(super::script::going(&attempt, Phase::Handover)));
        script.fleet.finished(&Order::Move(order.into()), None);
        match is_lost {
            true => script.reboots("a"),
            false => script.fleet.handle_unreachable("a", "no power"),
        }
        script.says("b", None, super::script::failed(&attempt, VmOutcome::Stayed));
        if is_taken_over {
            script = script.with_a_new_controller();
        }
        script.reboots("b");
        let (untidy, boot_id) = (vec![attempt.id], "second".into());
        script.fleet.handle_report(Report { untidy, boot_id, ..script.report("a", None, None) });
        let repair = Repair::Tidy(attempt.id, decant_api::agent::Tidy { is_elsewhere: false });
        assert_eq!(script.step(), [Order::Repair { host: "a".into(), repair }]);
    }
}

#[test]
fn a_source_is_not_told_to_drop_a_definition_that_the_destination_has_refused() {
    for is_refused in [false, true] {
        let mut script = with_a_domain(Some(MigrationEngine::Decant));
        let attempt = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap().attempt;
        let mut end = super::script::going(&attempt, Phase::Completed);
        let kind = decant_api::WarningKind::NotDefined;
        end.warning = is_refused.then(|| decant_api::Warning { kind, message: "why".into() });
        for view in [Some(end), None] {
            script = script.with_a_new_controller();
            script.says("b", None, view);
            let untidy = vec![attempt.id];
            script.fleet.handle_report(Report { untidy, ..script.report("a", None, None) });
            assert_eq!(script.step().is_empty(), is_refused);
        }
    }
}

#[test]
fn a_domain_that_others_send_to_a_drained_host_does_not_lift_its_start_lock() {
    for (state, lifts) in [(VmState::Incoming, false), (VmState::Running, true)] {
        let mut script = Script::without_the_vm();
        script.drain("a");
        let (vms, refuses_starts) = (vec![domain("a", "1", None, state)], Some(true));
        script.fleet.handle_report(Report {
            vms,
            refuses_starts,
            ..script.report("a", None, None)
        });
        let lift = Order::Repair { host: "a".into(), repair: Repair::RefuseStarts(false) };
        assert_eq!(script.step().contains(&lift), lifts);
    }
}

#[test]
fn a_destination_that_asks_loses_its_definition_only_once_the_source_has_the_vm_again() {
    use VmOutcome::{InDoubt, Stayed};
    for (vm_outcome, on_a, verdict) in [
        (Some(InDoubt), Some(VmState::Running), Some(true)),
        (Some(InDoubt), Some(VmState::Held), None),
        (Some(InDoubt), None, None),
        // It failed before the pause, so the definition is someone else's.
        (Some(Stayed), Some(VmState::Running), Some(false)),
        (None, None, Some(false)),
    ] {
        let engine = Some(MigrationEngine::Decant);
        let mut script = with_a_domain(engine);
        let attempt = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap().attempt;
        let mut script = script.with_a_new_controller();
        let view = match vm_outcome {
            Some(vm_outcome) => super::script::failed(&attempt, vm_outcome),
            None => Some(super::script::going(&attempt, Phase::Completed)),
        };
        let vms = Vec::from_iter(on_a.map(|state| domain("a", "1", engine, state)));
        script.fleet.handle_report(Report { vms, ..script.report("a", None, view) });
        let untidy = vec![attempt.id];
        script.fleet.handle_report(Report { untidy, ..script.report("b", None, None) });
        let told = script.step().into_iter().find_map(|order| match order {
            Order::Repair { host, repair: Repair::Tidy(_, tidy) } if host == "b" => {
                Some(tidy.is_elsewhere)
            }
            _ => None,
        });
        assert_eq!(told, verdict, "{vm_outcome:?}, {on_a:?}");
    }
}

#[test]
fn e15_a_host_is_drained_only_once_libvirt_refuses_starts_there() {
    use decant_api::controller::Drain;
    let mut script = Script::without_the_vm();
    let says = |script: &mut Script, refuses| {
        let report = Report { refuses_starts: Some(refuses), ..script.report("a", None, None) };
        script.fleet.handle_report(report);
        script.step()
    };
    let order = |it| [Order::Repair { host: "a".into(), repair: Repair::RefuseStarts(it) }];
    assert_eq!(says(&mut script, false), []);
    script.drain("a");
    assert_eq!(says(&mut script, false), order(true));
    assert_eq!(script.progress("a"), Drain::Draining);
    assert_eq!(says(&mut script, true), []);
    assert_eq!(script.progress("a"), Drain::Drained);
    script.fleet.uncordon("a").unwrap();
    assert_eq!(script.step(), order(false));
}

#[test]
fn a_domain_that_has_vanished_is_not_called_dead_while_others_may_have_moved_it_to_a_silent_host() {
    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    script.fleet.handle_unreachable("b", "cut off");
    for _ in 0..2 {
        script.reboots("a");
        script.step();
        assert_eq!(states(&script), [VmState::Unknown]);
        script = script.with_a_new_controller();
        script.fleet.handle_unreachable("b", "cut off");
    }
    ["a", "b"].into_iter().for_each(|host| script.reboots(host));
    assert_eq!(states(&script), [VmState::Failed]);
}

#[test]
fn a_domain_that_a_drain_has_shut_down_while_nobody_led_is_forgotten() {
    let mut script = with_a_domain(None);
    script.drain("a");
    script.fleet.amend("a", |it| it.to_restart = [("1".into(), "web".into())].into());
    let mut script = script.with_a_new_controller();
    ["a", "b"].into_iter().for_each(|host| lists(&mut script, host, Vec::new()));
    script.step();
    assert_eq!(states(&script), []);
}

#[test]
fn a_domain_that_libvirt_pauses_in_its_ordered_move_is_leaving() {
    let mut script = with_a_domain(None);
    script.fleet.host_mut("a").departing.push("web".into());
    lists(&mut script, "a", vec![domain("a", "1", None, VmState::Paused)]);
    let (_, mobility) = script.fleet.hosts["a"].occupant("web").unwrap();
    assert_eq!(mobility, crate::planner::Mobility::Leaving);
}

#[test]
fn an_owners_suspend_is_no_alarm() {
    for (is_by_owner, alarms) in [(true, 0), (false, 1)] {
        let mut script = Script::without_the_vm();
        let paused = domain("a", "1", Some(MigrationEngine::Decant), VmState::Paused);
        lists(&mut script, "a", vec![Vm { spec: paused.spec.with_pause(is_by_owner), ..paused }]);
        assert_eq!(script.fleet.overview(0).unhealthy_vms.len(), alarms);
    }
}

#[test]
fn a_doubt_gets_only_a_sure_verdict() {
    use VmOutcome::{InDoubt, Lost};
    use VmState::{Held, Running};
    use decant_api::agent::{Doubt, Verdict};
    for (vm_outcome, on_a, has_resumed, is_elsewhere) in [
        (InDoubt, Some(Held), None, None),
        // It may have been resumed, and shut down since.
        (InDoubt, None, None, None),
        (InDoubt, None, Some(true), Some(true)),
        (InDoubt, None, Some(false), Some(false)),
        // It was discarded, and booted afresh.
        (InDoubt, Some(Running), Some(false), Some(true)),
        // A source of the last release reports no verdict.
        (InDoubt, Some(Running), None, Some(true)),
        (Lost, None, None, Some(false)),
    ] {
        let engine = Some(MigrationEngine::Decant);
        let mut script = with_a_domain(engine);
        let attempt = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap().attempt;
        let (mut script, id) = (script.with_a_new_controller(), attempt.id);
        let vms = Vec::from_iter(on_a.map(|state| domain("a", "1", engine, state)));
        let verdicts = Vec::from_iter(has_resumed.map(|has_resumed| Verdict { id, has_resumed }));
        let view = super::script::failed(&attempt, vm_outcome);
        script.fleet.handle_report(Report { vms, verdicts, ..script.report("a", None, view) });
        let doubts = vec![Doubt { id, vm: "web".into(), source: "a".into() }];
        script.fleet.handle_report(Report { doubts, ..script.report("b", None, None) });
        let told = script.step().into_iter().find_map(|order| match order {
            Order::Repair { host, repair: Repair::Tidy(_, tidy) } if host == "b" => {
                Some(tidy.is_elsewhere)
            }
            _ => None,
        });
        assert_eq!(told, is_elsewhere, "{vm_outcome:?}, {on_a:?}, {has_resumed:?}");

        // An operator's word goes to b alone only if a has no held copy, and lets it start no second one.
        let alone = script.fleet.resolve_doubt("web", false).map(|told| told.is_some()).ok();
        assert_eq!(alone, (on_a != Some(Running)).then_some(on_a.is_none()), "{on_a:?}");
    }
}

#[test]
fn a_destinations_word_that_the_guest_never_ran_does_not_count_against_its_earlier_report() {
    for (has_resumed, is_taken_over) in [(false, false), (true, false), (true, true)] {
        let engine = Some(MigrationEngine::Decant);
        let mut script = with_a_domain(engine);
        let attempt = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap().attempt;
        let mut view = super::script::failed(&attempt, VmOutcome::Lost).unwrap();
        let resumed = decant_api::Mark { milestone: decant_api::Milestone::Resumed, at_us: 1 };
        view.timeline.extend(has_resumed.then_some(resumed));
        let arriving = decant_api::Migration {
            phase: decant_api::Phase::PostcopyActive,
            failure: None,
            ..view.clone()
        };
        script.fleet.handle_report(script.report("b", None, Some(arriving)));
        script.fleet.handle_report(script.report("a", None, Some(view)));
        script.step();
        if is_taken_over {
            script = script.with_a_new_controller();
        }
        let (boot_id, ids) = (String::from("second"), vec![attempt.id]);
        let (a, b) = (script.report("a", None, None), script.report("b", None, None));
        script.fleet.handle_report(Report {
            boot_id: boot_id.clone(),
            never_ran: ids.clone(),
            ..b
        });
        script.fleet.handle_report(Report { boot_id, untidy: ids, ..a });
        let is_told =
            |order: &Order| matches!(order, Order::Repair { repair: Repair::Tidy(..), .. });
        assert_eq!(
            script.step().iter().any(is_told),
            !has_resumed,
            "{has_resumed} {is_taken_over}"
        );
    }
}

#[test]
fn a_domain_that_has_run_twice_is_not_moved_over_its_other_copy() {
    let defines = |script: &mut Script, shut_off: &[&str]| {
        let shut_off = shut_off.iter().map(|&name| name.into()).collect();
        let definitions = Some(decant_api::agent::Definitions { shut_off, ..Default::default() });
        let (traits, vmms) = (Some(Default::default()), vec!["libvirt".into()]);
        let mut report = Report { definitions, traits, vmms, ..script.report("b", None, None) };
        report.watermark.clock_us = script.fleet.hosts["b"].clock_us() + 1;
        script.fleet.handle_report(report);
        script.step();
    };
    let to_b = || MigrateVm { destination: Some("b".into()), ..MigrateVm::default() };
    let mut script = two_webs(["1", "1"]);
    script.step();
    ["a", "b"].into_iter().for_each(|host| scans(&mut script, host));
    // b's copy stops, and its definition is listed only in the next scan.
    defines(&mut script, &[]);
    defines(&mut script, &["web"]);
    let mut script = script.with_a_new_controller();
    lists(&mut script, "c", Vec::new());
    lists(
        &mut script,
        "a",
        vec![domain("a", "1", Some(MigrationEngine::Decant), VmState::Running)],
    );
    defines(&mut script, &["web"]);
    scans(&mut script, "b");
    let refusal = script.fleet.migrate_vm("web", to_b()).unwrap_err().to_string();
    assert!(refusal.contains("has run beside another"), "{refusal}");

    defines(&mut script, &[]);
    scans(&mut script, "b");
    script.fleet.migrate_vm("web", to_b()).unwrap();
}
