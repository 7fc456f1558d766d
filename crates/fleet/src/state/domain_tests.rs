//! libvirt's domains, which others start and stop, and which may have no engine to move them.

use decant_api::agent::{Attempt, EngineRefusal, Report};
use decant_api::controller::{MigrateVm, ResolveVm};
use decant_api::{
    DomainSettings, Failure, FailureKind, Migration, MigrationEngine, Phase, Vm, VmOutcome, VmState,
};

use super::script::Script;
use super::{Error, Order, Repair};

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
fn a_domain_that_vanishes_in_a_move_has_not_been_shut_off() {
    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    let order = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    lists(&mut script, "a", Vec::new());
    script.fleet.finished(&Order::Move(order.into()), None);
    assert_eq!(states(&script), [VmState::Failed]);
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
fn a_domain_goes_by_libvirt_or_stays_if_its_destination_refuses_the_engine() {
    use MigrationEngine::{Decant, Libvirt};
    for (refused, can_fall_back, engine) in [
        (None, true, Some(Libvirt)),
        (Some("web"), true, Some(Libvirt)),
        (Some("db"), false, Some(Decant)),
        (None, false, None),
    ] {
        let mut script = with_a_domain(Some(Decant));
        let refusal = EngineRefusal { vm: refused.map(Into::into), why: "AppArmor".into() };
        let vms = vec![domain("a", "1", Some(Decant), VmState::Running)];
        let a = Report { vms, can_fall_back, ..script.report("a", None, None) };
        let b = Report { engine_refusals: vec![refusal], ..script.report("b", None, None) };
        for report in [a, b] {
            script.fleet.handle_report(Report { vmms: vec!["libvirt".into()], ..report });
        }
        let plan = script.fleet.drain_plan("a", 0).unwrap();
        assert_eq!(plan.moves.first().map(|it| it.engine), engine);
        assert_eq!(plan.blockers.iter().any(|it| it.reason.contains("AppArmor")), engine.is_none());
        let order = script.fleet.migrate_vm("web", MigrateVm::default());
        assert_eq!(order.ok().and_then(|it| it.attempt.vm.engine()), engine);
    }
}

#[test]
fn no_domain_moves_to_or_from_an_earlier_release() {
    for old in ["a", "b"] {
        let engine = Some(MigrationEngine::Libvirt);
        let mut script = with_a_domain(engine);
        let vms = Vec::from_iter((old == "a").then(|| domain("a", "1", engine, VmState::Running)));
        let (report, vmms) = (script.report(old, None, None), vec!["libvirt".into()]);
        script.fleet.handle_report(Report { vms, vmms, verifies_disks: false, ..report });
        let refusal = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap_err();
        assert!(refusal.to_string().contains("upgrade decant"), "{refusal}");
        assert!(script.fleet.drain_plan("a", 0).unwrap().moves.is_empty());
        script.drain("a");
        assert!(script.step().is_empty() && script.blocker().contains("upgrade decant"));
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

/// What the controller makes of both hosts' words on libvirt's own migration. Each is the state of
/// the host's copy, its phase, and its failure. A destination with none is silent.
fn fallback_with(
    source: Word,
    destination: Option<Word>,
) -> (Option<VmOutcome>, Phase, Vec<Repair>) {
    let engine = Some(MigrationEngine::Libvirt);
    let mut script = with_a_domain(engine);
    let outgoing = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    let attempt = outgoing.attempt.clone();
    for (host, word) in [("a", Some(source)), ("b", destination)] {
        let Some((state, phase, failure)) = word else {
            script.fleet.handle_unreachable(host, "it is silent");
            continue;
        };
        let failure =
            failure.map(|(kind, vm_outcome)| Failure { kind, vm_outcome, message: "why".into() });
        let view = Migration { phase, failure, ..attempt.unstarted(Default::default()) };
        let copy = |state| Vm { epoch: attempt.epoch, ..domain(host, "1", engine, state) };
        let report = script.report(host, None, Some(view));
        script.fleet.handle_report(Report { vms: state.map(copy).into_iter().collect(), ..report });
    }
    script.fleet.finished(&Order::Move(outgoing.into()), None);
    let repair = |order| if let Order::Repair { repair, .. } = order { Some(repair) } else { None };
    let repairs = script.step().into_iter().filter_map(repair).collect();
    let Migration { failure, phase, .. } = script.fleet.migration(attempt.id).unwrap();
    (failure.map(|it| it.vm_outcome), phase, repairs)
}

type Word = (Option<VmState>, Phase, Option<(FailureKind, VmOutcome)>);

const LEFT: Word = (None, Phase::Completed, None);
const ARRIVED: Word = (Some(VmState::Running), Phase::Completed, None);

fn failed(state: Option<VmState>, kind: FailureKind, vm_outcome: VmOutcome) -> Word {
    (state, Phase::Failed, Some((kind, vm_outcome)))
}

#[test]
fn libvirts_migration_has_completed_only_if_both_hosts_bear_that_out() {
    use FailureKind::{GuestExited, Host, PeerLost};
    use VmOutcome::{InDoubt, Lost, Stayed};
    assert_eq!(fallback_with(LEFT, Some(ARRIVED)).1, Phase::Completed);
    for (source, destination, vm_outcome) in [
        (failed(Some(VmState::Running), Host, Stayed), Some(ARRIVED), InDoubt),
        (LEFT, None, InDoubt),
        (LEFT, Some(failed(None, PeerLost, Stayed)), InDoubt),
        (LEFT, Some(failed(None, GuestExited, Stayed)), Lost),
        (failed(None, GuestExited, InDoubt), Some(failed(None, GuestExited, Stayed)), Lost),
    ] {
        assert_eq!(fallback_with(source, destination).0, Some(vm_outcome), "{source:?}");
    }
}

#[test]
fn a_copy_that_libvirts_migration_left_held_is_resolved_by_the_other_hosts_word() {
    use FailureKind::{GuestExited, Host};
    use VmOutcome::{InDoubt, Lost, Stayed};
    let held = failed(Some(VmState::Held), Host, InDoubt);
    let waits = (Some(VmState::Held), Phase::Handover, None);
    let (resume, discard, undefine) =
        (Some((true, false)), Some((false, false)), Some((false, true)));
    for (source, destination, verdict) in [
        (held, ARRIVED, undefine),
        (held, failed(None, GuestExited, Stayed), resume),
        (held, failed(None, GuestExited, Lost), discard),
        (LEFT, waits, resume),
        (failed(Some(VmState::Leaving), Host, Stayed), waits, undefine),
        ((Some(VmState::Leaving), Phase::Active, None), waits, None),
        (failed(None, GuestExited, InDoubt), waits, None),
    ] {
        let resolved =
            fallback_with(source, Some(destination)).2.into_iter().find_map(|it| match it {
                Repair::Resolve(_, resolve) => Some((resolve.resume, resolve.is_elsewhere)),
                _ => None,
            });
        assert_eq!(resolved, verdict, "{source:?}, {destination:?}");
    }
}

#[test]
fn libvirts_migration_ends_in_doubt_if_its_destination_waits_for_a_source_that_has_rebooted() {
    for is_controller_new in [false, true] {
        let engine = Some(MigrationEngine::Libvirt);
        let mut script = with_a_domain(engine);
        let outgoing = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
        let attempt = outgoing.attempt.clone();
        let says = |script: &mut Script, host, state, phase| {
            let vms = vec![Vm { epoch: attempt.epoch, ..domain(host, "1", engine, state) }];
            let view = Some(super::script::going(&attempt, phase));
            script.fleet.handle_report(Report { vms, ..script.report(host, None, view) });
        };
        says(&mut script, "a", VmState::Leaving, Phase::Active);
        says(&mut script, "b", VmState::Held, Phase::Handover);
        script.fleet.finished(&Order::Move(outgoing.into()), None);
        if is_controller_new {
            script = script.with_a_new_controller();
            says(&mut script, "b", VmState::Held, Phase::Handover);
        }
        assert_eq!(script.fleet.migration(attempt.id).unwrap().phase, Phase::Handover);
        script.reboots("a");
        let failure = script.fleet.migration(attempt.id).unwrap().failure.expect("it never ends");
        assert_eq!(failure.vm_outcome, VmOutcome::InDoubt);
        assert!(failure.message.contains("decant vm resolve web"));
        assert_eq!(script.step(), []);
        script.fleet.resolve_vm("web", ResolveVm { resume: true }).unwrap();
        says(&mut script, "b", VmState::Running, Phase::Completed);
        assert_eq!(script.fleet.migration(attempt.id).unwrap().phase, Phase::Completed);
    }
}

#[test]
fn and_after_ten_seconds_if_that_source_is_silent_or_itself_in_doubt() {
    for (is_silent, advice) in [(true, "host remove"), (false, "vm resolve web --resume")] {
        let engine = Some(MigrationEngine::Libvirt);
        let mut script = with_a_domain(engine);
        let outgoing = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
        let attempt = outgoing.attempt.clone();
        let says = |script: &mut Script, host, state: Option<VmState>, view| {
            let copy = |state| Vm { epoch: attempt.epoch, ..domain(host, "1", engine, state) };
            let vms = state.map(copy).into_iter().collect();
            script.fleet.handle_report(Report { vms, ..script.report(host, None, view) });
        };
        let going = |phase| Some(super::script::going(&attempt, phase));
        says(&mut script, "a", Some(VmState::Leaving), going(Phase::Active));
        says(&mut script, "b", Some(VmState::Held), going(Phase::Handover));
        script.fleet.finished(&Order::Move(outgoing.into()), None);
        if is_silent {
            script.fleet.handle_unreachable("a", "cut off");
        } else {
            says(&mut script, "a", None, super::script::failed(&attempt, VmOutcome::InDoubt));
        }
        for wait_ms in [0, 9_000, 1_000] {
            assert_eq!(script.fleet.migration(attempt.id).unwrap().phase, Phase::Handover);
            script.now_ms += wait_ms;
            assert_eq!(script.step(), []);
        }
        let failure = script.fleet.migration(attempt.id).unwrap().failure.expect("it never ends");
        assert_eq!(failure.vm_outcome, VmOutcome::InDoubt);
        assert!(failure.message.contains(advice), "{}", failure.message);

        if is_silent {
            says(&mut script, "a", None, going(Phase::Completed));
            let resumes = |it: &Order| matches!(it, Order::Repair { repair: Repair::Resolve(_, it), .. } if it.resume);
            assert!(script.step().iter().any(resumes));
        } else {
            script.fleet.resolve_vm("web", ResolveVm { resume: true }).unwrap();
        }
        says(&mut script, "b", Some(VmState::Running), going(Phase::Completed));
        assert_eq!(script.fleet.migration(attempt.id).unwrap().phase, Phase::Completed);
    }
}

#[test]
fn only_a_held_copy_is_in_doubt_for_a_silent_source_and_it_resumes_only_once_that_is_removed() {
    let engine = Some(MigrationEngine::Libvirt);
    let mut script = with_a_domain(engine);
    let outgoing = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    let attempt = outgoing.attempt.clone();
    let says = |script: &mut Script, host, state, phase| {
        let vms = vec![Vm { epoch: attempt.epoch, ..domain(host, "1", engine, state) }];
        let view = Some(super::script::going(&attempt, phase));
        script.fleet.handle_report(Report { vms, ..script.report(host, None, view) });
    };
    let outcome_in_the_end = |script: &mut Script, state| {
        says(script, "b", state, Phase::Handover);
        for _ in 0..3 {
            script.now_ms += 10_000;
            assert_eq!(script.step(), []);
        }
        script.fleet.migration(attempt.id).unwrap().failure.map(|it| it.vm_outcome)
    };
    says(&mut script, "a", VmState::Leaving, Phase::Active);
    script.fleet.finished(&Order::Move(outgoing.into()), None);
    script.fleet.handle_unreachable("a", "cut off");
    // A destination whose source is barred needs no word.
    assert_eq!(outcome_in_the_end(&mut script, VmState::Incoming), None);
    assert_eq!(outcome_in_the_end(&mut script, VmState::Held), Some(VmOutcome::InDoubt));

    let resume = |script: &Script| script.fleet.resolve_vm("web", ResolveVm { resume: true });
    assert!(matches!(resume(&script), Err(Error::Silent { .. })));
    script = script.with_a_new_controller();
    script.fleet.handle_unreachable("a", "cut off");
    assert_eq!(outcome_in_the_end(&mut script, VmState::Held), Some(VmOutcome::InDoubt));
    assert!(matches!(resume(&script), Err(Error::Silent { .. })));
    script.fleet.remove_host("a").unwrap();
    assert_eq!(outcome_in_the_end(&mut script, VmState::Held), Some(VmOutcome::InDoubt));
    assert_eq!(resume(&script).unwrap().0.host, "b");
}

#[test]
fn libvirts_migration_is_cancelled_if_its_destination_has_given_up() {
    let copying = (Some(VmState::Leaving), Phase::Active, None);
    let given_up = failed(None, FailureKind::PeerLost, VmOutcome::Stayed);
    assert!(matches!(fallback_with(copying, Some(given_up)).2[..], [Repair::Cancel(_)]));
}

#[test]
fn l30_that_cancel_is_not_told_as_the_cause_but_an_operators_is() {
    use FailureKind::{Cancelled, GuestExited, Host};
    // A QEMU that ends on the destination may do so for what happened on the source.
    for (is_operators, kind, told, words) in [
        (false, Host, (Phase::Failed, Host), "host `b`: why"),
        (false, GuestExited, (Phase::Failed, Host), "on either host"),
        (true, GuestExited, (Phase::Cancelled, Cancelled), "host `a`: why"),
    ] {
        let engine = Some(MigrationEngine::Libvirt);
        let mut script = with_a_domain(engine);
        let outgoing = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
        let attempt = outgoing.attempt.clone();
        let says = |script: &mut Script, host, state: Option<VmState>, phase, kind: Option<_>| {
            let copy = |state| Vm { epoch: attempt.epoch, ..domain(host, "1", engine, state) };
            let failure = kind.map(|kind| Failure {
                kind,
                vm_outcome: VmOutcome::Stayed,
                message: "why".into(),
            });
            let view = Migration { phase, failure, ..attempt.unstarted(Default::default()) };
            let vms = state.map(copy).into_iter().collect();
            script.fleet.handle_report(Report { vms, ..script.report(host, None, Some(view)) });
        };
        says(&mut script, "a", Some(VmState::Leaving), Phase::Active, None);
        script.fleet.finished(&Order::Move(outgoing.into()), None);
        if is_operators {
            script.fleet.note_cancel(attempt.id);
        }
        says(&mut script, "b", None, Phase::Failed, Some(kind));
        let cancel = Order::Repair { host: "a".into(), repair: Repair::Cancel(attempt.id) };
        assert_eq!(script.step(), [cancel]);
        says(&mut script, "a", Some(VmState::Running), Phase::Cancelled, Some(Cancelled));
        let Migration { phase, failure, .. } = script.fleet.migration(attempt.id).unwrap();
        let failure = failure.unwrap();
        assert_eq!((phase, failure.kind), told);
        assert!(failure.message.contains(words), "{}", failure.message);
    }
}

#[test]
fn l32_libvirts_migration_is_cancelled_if_its_destination_stays_silent() {
    let engine = Some(MigrationEngine::Libvirt);
    let mut script = with_a_domain(engine);
    let outgoing = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    let attempt = outgoing.attempt.clone();
    let says = |script: &mut Script, state, view| {
        let vms = vec![Vm { epoch: attempt.epoch, ..domain("a", "1", engine, state) }];
        script.fleet.handle_report(Report { vms, ..script.report("a", None, Some(view)) });
    };
    says(&mut script, VmState::Leaving, super::script::going(&attempt, Phase::Active));
    script.fleet.finished(&Order::Move(outgoing.into()), None);
    script.fleet.handle_unreachable("b", "its agent has died");
    let cancel = Order::Repair { host: "a".into(), repair: Repair::Cancel(attempt.id) };
    // An agent that restarts is back sooner.
    for (wait_ms, expected) in [(0, None), (9_999, None), (1, Some(cancel))] {
        script.now_ms += wait_ms;
        assert_eq!(script.step(), expected.as_slice());
    }
    let (kind, vm_outcome) = (FailureKind::Cancelled, VmOutcome::Stayed);
    let failure = Some(Failure { kind, vm_outcome, message: "cancelled".into() });
    let view = Migration { failure, ..super::script::going(&attempt, Phase::Cancelled) };
    // `b` comes back, and tells of that cancel's effect.
    let ended = Failure { kind: FailureKind::GuestExited, vm_outcome, message: "ended".into() };
    let ended = Migration { failure: Some(ended), ..super::script::going(&attempt, Phase::Failed) };
    script.fleet.handle_report(Report { vms: Vec::new(), ..script.report("b", None, Some(ended)) });
    says(&mut script, VmState::Running, view);
    let failure = script.fleet.migration(attempt.id).unwrap().failure.unwrap();
    assert_eq!((failure.kind, failure.vm_outcome), (FailureKind::PeerLost, vm_outcome));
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
fn a_source_that_reboots_in_libvirts_migration_hears_that_the_vm_left_though_it_has_moved_on() {
    let engine = Some(MigrationEngine::Libvirt);
    let mut script = with_a_domain(engine);
    let outgoing = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    let first = outgoing.attempt.unstarted(Default::default());
    let arrived = Migration { phase: Phase::Completed, ..first.clone() };
    let (id, epoch) = (decant_api::MigrationId(1), first.epoch + 1);
    let second =
        Migration { id, epoch, source: "b".into(), destination: "c".into(), ..first.clone() };
    for (host, migrations) in [("a", vec![first.clone()]), ("b", vec![arrived, second])] {
        script.fleet.handle_report(Report { migrations, ..script.report(host, None, None) });
    }
    script.fleet.finished(&Order::Move(outgoing.into()), None);
    script.reboots("a");
    let repair = Repair::Tidy(first.id, decant_api::agent::Tidy { is_elsewhere: true });
    let tidy = Order::Repair { host: "a".into(), repair };
    assert!(script.step().contains(&tidy));
    let (kind, vm_outcome) = (decant_api::FailureKind::PeerLost, decant_api::VmOutcome::InDoubt);
    let lost = decant_api::Failure { kind, vm_outcome, message: "no answer".into() };
    script.fleet.finished(&tidy, Some(lost));
    assert!(script.step().contains(&tidy), "an order that was lost is not repeated");
    script.fleet.finished(&tidy, None);
    assert!(!script.step().contains(&tidy));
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
