//! A host that may be about to reboot gets no VM and no second hook, whatever the store has missed.

use decant_api::VmState::{Held, Running};
use decant_api::controller::{AddHost, ResolveVm, StartVm};
use decant_api::overview::Condition;
use decant_api::rollout::{Policy, Stage, StartRollout, State};
use decant_api::{Failure, FailureKind, VmSpec, VmState};

use super::script::{Script, going, spec};
use crate::state::*;

fn start(script: &mut Script, host: &str) -> Result<(), Error> {
    let policy = Policy { max_failures: Some(9), ..Policy::default() };
    script.fleet.start_rollout(StartRollout { hosts: vec![host.into()], policy }, script.now_ms)
}

/// Steps until the store has caught up, and gives the hosts that were handed over.
pub(super) fn handovers(script: &mut Script) -> Vec<String> {
    let orders = (0..4).flat_map(|_| {
        script.fleet.handle_saved(script.fleet.changes_made());
        script.step()
    });
    let host = |order| if let Order::Patch { host } = order { Some(host) } else { None };
    orders.filter_map(host).collect()
}

/// The hook runs for `b`.
fn patching() -> Script {
    let mut script = Script::new();
    script.fleet.use_hook();
    start(&mut script, "b").unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
    script
}

fn hook_ends(script: &mut Script, rollout_ms: u64, end: HookEnd) {
    script.fleet.handle_hook_end(
        &HookRun { id: 0, host: "b".into(), rollout_ms, is_install: false, last_lines: vec![] },
        end,
    );
    script.step();
}

fn stage(script: &Script) -> Stage {
    script.fleet.rollout().unwrap().hosts.remove(0).stage
}

fn is_cordoned(script: &Script, host: &str) -> bool {
    script.fleet.host(host).unwrap().cordoned
}

fn boot(script: &mut Script) -> Result<Boot, Error> {
    script.fleet.start_vm(StartVm { spec: spec(), host: None })
}

#[test]
fn a_host_that_once_failed_in_a_rollout_is_not_taken_for_empty() {
    let mut script = patching();
    hook_ends(&mut script, 0, HookEnd::Exited(1));
    script.fleet.uncordon("b").unwrap();
    script.says("b", Some((Running, 2)), None);
    script.says("a", None, None);
    script.drain("b");
    assert_eq!(script.fleet.overview(0).hosts[1].condition, Condition::Draining);

    let mut script = script.with_a_new_controller();
    script.says("a", None, None);
    script.fleet.handle_unreachable("b", "cut off");
    assert_eq!(script.fleet.vm_states(), [Running]);
    assert!(script.fleet.destroy_failed_vm("vm").is_err());
    assert!(matches!(boot(&mut script), Err(Error::Silent { .. })));
}

#[test]
fn a_host_whose_hook_was_not_seen_to_end_stays_closed_until_it_reboots_or_the_operator_says() {
    let cures: [fn(&mut Script); 2] =
        [|it| it.reboots("b"), |it| it.fleet.patch_done("b").unwrap()];
    for (cure, is_killed) in cures.into_iter().zip([false, true]) {
        let mut script = patching().with_a_new_controller();
        script.fleet.use_hook();
        script.says("a", Some((Running, 1)), None);
        script.says("b", None, None);
        script.step();
        if is_killed {
            hook_ends(&mut script, 0, HookEnd::Killed);
        }
        script.now_ms += Policy::default().patch_timeout_ms;
        script.step();
        assert!(matches!(stage(&script), Stage::Failed { .. }));

        let refusal = Err(Error::UnfinishedHook("b".into()));
        assert_eq!(script.fleet.uncordon("b"), refusal);
        assert_eq!(script.fleet.remove_host("b"), refusal);
        assert_eq!(start(&mut script, "b"), refusal);
        cure(&mut script);
        script.fleet.uncordon("b").unwrap();
    }
}

#[test]
fn m20_a_hook_whose_ssh_lost_its_connection_has_not_been_seen_to_end() {
    let mut script = patching();
    hook_ends(&mut script, 0, HookEnd::Exited(255));
    assert!(matches!(stage(&script), Stage::Failed { .. }));
    assert_eq!(script.fleet.uncordon("b"), Err(Error::UnfinishedHook("b".into())));
    assert!(start(&mut script, "b").is_err());
    script.reboots("b");
    script.fleet.uncordon("b").unwrap();
}

#[test]
fn h17_a_host_that_only_lost_its_records_has_not_rebooted() {
    for status in [0, 255] {
        let mut script = patching();
        hook_ends(&mut script, 0, HookEnd::Exited(status));
        let before = stage(&script);
        let report = Report { boot_id: "first.2".into(), ..script.report("b", None, None) };
        script.fleet.handle_report(report);
        script.step();
        assert_eq!(stage(&script), before);
        if status == 255 {
            assert_eq!(script.fleet.uncordon("b"), Err(Error::UnfinishedHook("b".into())));
        }
    }
}

/// Steps until the store has caught up, and gives the orders, of which none is answered.
pub(super) fn unanswered(script: &mut Script) -> Vec<Order> {
    let step = |_| {
        script.fleet.handle_saved(script.fleet.changes_made());
        script.fleet.step(script.now_ms)
    };
    (0..3).flat_map(step).collect()
}

/// `b` reboots before the handover is recorded, or while that is saved. Its last report is still
/// believed, until it is asked for another.
#[test]
fn a_host_that_rebooted_just_before_its_hook_stays_closed_for_the_next_reboot() {
    for (answers, is_back) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut script = Script::new();
        script.fleet.use_hook();
        start(&mut script, "b").unwrap();
        let mut orders = unanswered(&mut script);
        for _ in 0..answers {
            script.fleet.finished(&orders[0], None);
            orders = unanswered(&mut script);
        }
        assert!(matches!(orders[..], [Order::Refresh { .. }]), "{orders:?}");
        assert_eq!(stage(&script), Stage::Draining);
        script.fleet.handle_unreachable("b", "it has rebooted");
        if is_back {
            script.reboots("b");
        }
        script.fleet.finished(&orders[0], None);
        if !is_back {
            assert_eq!(handovers(&mut script), [""; 0]);
            script.reboots("b");
        }
        assert_eq!([handovers(&mut script), handovers(&mut script)].concat(), ["b"]);
        let due = Vec::from_iter(script.fleet.take_due_hooks().iter().map(|it| Some(it.id)));
        assert_eq!(due, [script.fleet.hook_run("b")]);

        hook_ends(&mut script, 0, HookEnd::Exited(0));
        let why = "a reboot from before the hook was taken for the hook's";
        assert_eq!(stage(&script), Stage::Returning, "{why}");
        script.fleet.handle_report(script.report("b", None, None));
        script.step();
        assert_eq!(stage(&script), Stage::Patched);
    }
}

#[test]
fn a_handover_that_is_only_recorded_yields_to_a_guest_a_pause_and_the_operators_word() {
    type Event = fn(&mut Script);
    let meanwhile: [(Event, Stage); 4] = [
        (|it| it.says("b", Some((Held, 1)), None), Stage::Draining),
        (|it| it.fleet.pause_rollout("why not").unwrap(), Stage::Draining),
        (|it| it.fleet.patch_done("b").unwrap(), Stage::Returning),
        // Its hook may have been run since, so it must not be handed over afresh.
        (|it| it.fleet.handle_old_store("a", 5), Stage::Patching),
    ];
    for (happens, expected) in meanwhile {
        let mut script = Script::new();
        script.fleet.use_hook();
        start(&mut script, "b").unwrap();
        while script.fleet.hook_run("b").is_none() {
            script.fleet.handle_saved(script.fleet.changes_made());
            script.step();
        }
        happens(&mut script);
        assert_eq!((handovers(&mut script).len(), stage(&script)), (0, expected));
    }
}

#[test]
fn a_handover_that_is_taken_back_at_the_last_moment_gets_one_hook() {
    let mut script = Script::new();
    script.fleet.use_hook();
    start(&mut script, "b").unwrap();
    while script.fleet.hook_run("b").is_none() {
        script.fleet.handle_saved(script.fleet.changes_made());
        script.step();
    }
    let [undone] = script.fleet.take_due_hooks().try_into().unwrap();
    script.reboots("b");
    assert_eq!([handovers(&mut script), handovers(&mut script)].concat(), ["b"]);
    script.fleet.handle_hook_end(&undone, HookEnd::Withdrawn);
    assert_eq!(handovers(&mut script), [""; 0], "a second hook");
}

fn waits_for(script: &Script) -> String {
    script.fleet.rollout().unwrap().hosts.remove(0).waits_for.unwrap()
}

/// The controller sees the same of a hook that reboots its host and waits for it.
#[test]
fn a_host_that_rebooted_before_its_hook_ended_must_stay_up_for_a_while_under_any_leader() {
    for is_taken_over in [false, true] {
        let mut script = patching();
        script.reboots("b");
        script.step();
        hook_ends(&mut script, 0, HookEnd::Exited(0));
        if is_taken_over {
            script = take_over(script);
            script.reboots("b");
            script.step();
        }
        script.now_ms += 89_000;
        script.step();
        assert_eq!((stage(&script), is_cordoned(&script, "b")), (Stage::Returning, true));
        assert!(waits_for(&script).contains("stay up"));
        script.now_ms += 1000;
        script.step();
        assert_eq!(stage(&script), Stage::Patched);
    }
}

#[test]
fn a_reboot_opens_no_host_whose_hook_an_earlier_leader_left_running() {
    let mut script = take_over(patching());
    script.reboots("b");
    script.step();
    script.now_ms += 600_000;
    script.step();
    assert!(is_cordoned(&script, "b") && waits_for(&script).contains("hook"));
    hook_ends(&mut script, 0, HookEnd::Exited(255));
    script.reboots("b");
    assert_eq!(script.fleet.uncordon("b"), Err(Error::UnfinishedHook("b".into())));
}

#[test]
fn a_host_with_a_shutdown_scheduled_does_not_return_and_gets_no_vm() {
    let mut script = patching();
    hook_ends(&mut script, 0, HookEnd::Exited(0));
    let says = |script: &mut Script, is_shutdown_scheduled| {
        let (boot_id, report) = ("second".into(), script.report("b", None, None));
        script.fleet.handle_report(Report { boot_id, is_shutdown_scheduled, ..report });
        script.step();
    };
    says(&mut script, true);
    assert!(waits_for(&script).contains("shutdown -c"));
    says(&mut script, false);
    assert_eq!(stage(&script), Stage::Patched);
    says(&mut script, true);
    script.drain("a");
    assert!(script.blocker().contains("shutdown -c"));
}

#[test]
fn a_host_returns_though_a_domain_has_started_at_its_boot() {
    let mut script = patching();
    hook_ends(&mut script, 0, HookEnd::Exited(0));
    assert_eq!(waits_for(&script), "it has not rebooted");
    let mut report = script.report("b", Some((Running, 1)), None);
    (report.boot_id, report.vms[0].spec.name) = ("second".into(), "sleeper".into());
    script.fleet.handle_report(report);
    script.step();
    assert_eq!(stage(&script), Stage::Patched);
}

#[test]
fn a_handover_is_checked_again_though_its_leader_dies_just_after_saving_it() {
    let mut script = Script::new();
    start(&mut script, "b").unwrap();
    while script.fleet.hosts_where(HostRecord::is_patching).is_empty() {
        script.fleet.handle_saved(script.fleet.changes_made());
        assert_eq!(script.step(), []);
    }
    let mut script = take_over(script);
    assert_eq!(stage(&script), Stage::Draining);
    script.reboots("b");
    assert_eq!([handovers(&mut script), handovers(&mut script)].concat(), ["b"]);
    script.fleet.patch_done("b").unwrap();
    script.step();
    assert_eq!(stage(&script), Stage::Returning, "a reboot from before the handover counted");
}

#[test]
fn a_reboot_does_not_pass_for_a_hook_that_never_ran() {
    let (mut script, _) = dies_before_its_hook();
    script.reboots("b");
    script.step();
    script.now_ms += Policy::default().patch_timeout_ms;
    script.step();
    assert!(matches!(stage(&script), Stage::Failed { .. }));
}

/// `b` is busy whenever it is asked for a fresh report, and idle a second later.
#[test]
fn a_host_that_is_busy_whenever_it_is_asked_loses_its_turn() {
    let mut script = Script::new();
    start(&mut script, "b").unwrap();
    let reports = |script: &mut Script, busy| {
        let mut report = script.report("b", None, None);
        report.watermark.busy = busy;
        script.fleet.handle_report(report);
    };
    let keeps_turn = |_| {
        script.now_ms += 1000;
        reports(&mut script, 0);
        let orders = unanswered(&mut script);
        let [refresh @ Order::Refresh { .. }] = &orders[..] else { return false };
        reports(&mut script, 1);
        script.fleet.finished(refresh, None);
        unanswered(&mut script).is_empty() && stage(&script) == Stage::Draining
    };
    assert!(!(0..3600).all(keeps_turn), "it has kept its turn for an hour");
    script.step();
    assert!(blocker(&script).contains("never ready"));
}

#[test]
fn the_end_of_an_earlier_rollouts_hook_does_not_count() {
    let mut script = patching();
    hook_ends(&mut script, 7, HookEnd::Exited(0));
    assert_eq!(stage(&script), Stage::Patching);
}

#[test]
fn a_host_that_is_being_patched_is_not_removed_and_one_that_is_added_again_is_not_patched_again() {
    let mut script = Script::new();
    let rollout = StartRollout { hosts: vec!["a".into(), "b".into()], ..StartRollout::default() };
    script.fleet.start_rollout(rollout, 0).unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
    assert_eq!(script.fleet.remove_host("b"), Err(Error::Patching("b".into())));

    script.fleet.patch_failed("b", "it is off".into());
    script.fleet.resume_rollout().unwrap();
    script.fleet.remove_host("b").unwrap();
    script.add("b");
    assert_eq!(handovers(&mut script), [""; 0]);
}

#[test]
fn a_patch_that_works_lifts_the_cordon_of_one_that_failed_but_not_the_operators() {
    for by_operator in [false, true] {
        let mut script = patching();
        hook_ends(&mut script, 0, HookEnd::Exited(1));
        if by_operator {
            script.fleet.cordon("b").unwrap();
        }
        start(&mut script, "b").unwrap();
        assert_eq!(handovers(&mut script), ["b"]);
        hook_ends(&mut script, 0, HookEnd::Exited(0));
        script.reboots("b");
        script.step();
        assert_eq!((stage(&script), is_cordoned(&script, "b")), (Stage::Patched, by_operator));
    }
}

#[test]
fn a_new_address_keeps_the_rack() {
    let mut script = Script::new();
    let mut rack_after = |rack: Option<&str>| {
        let host =
            AddHost { rack: rack.map(String::from), ..AddHost::at(([127, 0, 0, 1], 2).into()) };
        script.fleet.add_host("a", host).unwrap();
        script.fleet.host("a").unwrap().rack
    };
    assert_eq!(
        [Some("r"), None, Some("")].map(&mut rack_after).map(|it| it.is_some()),
        [true, true, false]
    );
}

#[test]
fn after_an_old_store_an_empty_host_gets_no_hook_and_no_vm_wherever_the_rollout_had_it() {
    // The copy has `b` as waiting, draining or patching.
    for (steps, resumes) in [(0, true), (1, true), (1, false), (4, true)] {
        let mut script = Script::new();
        start(&mut script, "b").unwrap();
        for _ in 0..steps {
            script.fleet.handle_saved(script.fleet.changes_made());
            script.step();
        }
        let mut script = script.with_a_new_controller();
        script.fleet.handle_old_store("a", 1);
        script.says("a", Some((Running, 1)), None);
        script.says("b", None, None);
        if resumes { script.fleet.resume_rollout() } else { script.fleet.abort_rollout(0) }
            .unwrap();
        assert_eq!(handovers(&mut script), [""; 0]);
        let _ = script.fleet.patch_done("b");
        script.reboots("b");
        script.step();
        assert_eq!([is_cordoned(&script, "a"), is_cordoned(&script, "b")], [false, true]);
    }
}

#[test]
fn after_a_lost_store_empty_hosts_are_cordoned_and_no_guest_starts_until_the_hosts_are_confirmed() {
    let mut script = Script::without_the_vm();
    script.fleet.handle_old_store("a", 1);
    let mut script = script.with_a_new_controller();
    script.says("a", None, None);
    script.says("b", None, None);
    script.add("c");
    assert!(["a", "b", "c"].iter().all(|host| is_cordoned(&script, host)));
    script.fleet.uncordon("c").unwrap();

    let refusal = Error::Unconfirmed("a".into());
    assert_eq!(boot(&mut script), Err(refusal.clone()));
    script.says("a", Some((Held, 1)), None);
    assert_eq!(script.fleet.resolve_vm("vm", ResolveVm { resume: true }), Err(refusal));
    script.fleet.confirm_hosts();
    script.fleet.resolve_vm("vm", ResolveVm { resume: true }).unwrap();
    script.add("d");
    assert!(!is_cordoned(&script, "d"));
}

#[test]
fn a_destroy_calls_no_vm_absent_until_the_hosts_of_an_old_store_are_confirmed() {
    let mut script = Script::without_the_vm();
    let refusals =
        |it: &mut Script| [it.fleet.destroy_vm("vm").err(), it.fleet.destroy_failed_vm("vm").err()];
    script.fleet.handle_old_store("a", 1);
    assert_eq!(refusals(&mut script).to_vec(), vec![Some(Error::Unconfirmed("a".into())); 2]);
    script.fleet.confirm_hosts();
    assert_eq!(refusals(&mut script).to_vec(), vec![Some(Error::NoSuchVm("vm".into())); 2]);
}

/// Starts a rollout of `a` and then `b`, one at a time, with `c` and `d` to spare.
fn one_at_a_time(script: &mut Script) {
    ["c", "d"].into_iter().for_each(|host| script.add(host));
    let policy = Policy { max_unavailable: Some(1), ..Policy::default() };
    let hosts = vec!["a".into(), "b".into()];
    script.fleet.start_rollout(StartRollout { hosts, policy }, 0).unwrap();
}

fn blocker(script: &Script) -> String {
    let Stage::Waiting { mut blockers } = stage(script) else { panic!("{:?}", stage(script)) };
    blockers.remove(0).reason
}

#[test]
fn a_rollout_that_lacks_room_tells_of_a_capacity_that_is_not_yet_believed() {
    let mut script = Script::new();
    script.fleet.cordon("b").unwrap();
    let report = script.report("b", None, None);
    script.fleet.handle_report(decant_api::agent::Report { capacity_mib: 1 << 30, ..report });
    let rollout = StartRollout { hosts: vec!["a".into()], policy: Policy::default() };
    script.fleet.start_rollout(rollout, 0).unwrap();
    script.step();
    let Stage::Waiting { blockers } = stage(&script) else { panic!("{:?}", stage(&script)) };
    assert!(blockers.last().unwrap().reason.contains("`decant host add b "), "{blockers:?}");
}

#[test]
fn a_host_whose_moves_keep_failing_leaves_its_turn_to_another() {
    let mut script = Script::new();
    one_at_a_time(&mut script);
    let (kind, vm_outcome) = (FailureKind::Host, VmOutcome::Stayed);
    let refusal = Failure { kind, vm_outcome, message: "its state does not load".into() };
    loop {
        assert!(script.now_ms < 120_000, "`b` never had its turn");
        script.fleet.handle_saved(script.fleet.changes_made());
        match &script.step()[..] {
            [Order::Patch { host }] => break assert_eq!(host, "b"),
            orders => orders.iter().for_each(|it| script.fleet.finished(it, Some(refusal.clone()))),
        }
        script.now_ms += 250;
    }
    assert!(blocker(&script).contains("its state does not load"));
}

#[test]
fn a_host_whose_move_stands_still_leaves_its_turn_to_another_but_not_while_it_sends() {
    let mut script = Script::new();
    one_at_a_time(&mut script);
    let attempt = script.expect_move();
    for tick in 0.. {
        let mut view = going(&attempt, Phase::Active);
        view.stats.sent_bytes = tick.min(90);
        script.says("a", Some((VmState::Leaving, 2)), Some(view));
        script.now_ms += 20_000;
        if handovers(&mut script) == ["b"] {
            assert!(tick > 90);
            break;
        }
        assert!(tick < 180, "`b` never had its turn");
    }
    assert!(blocker(&script).contains("no progress"));
}

#[test]
fn an_empty_host_whose_agent_stays_busy_leaves_its_turn_to_another() {
    let mut script = Script::without_the_vm();
    let mut report = script.report("a", None, None);
    report.watermark.busy = 1;
    script.fleet.handle_report(report);
    one_at_a_time(&mut script);
    while handovers(&mut script) != ["b"] {
        assert!(script.now_ms < 120_000, "`b` never had its turn");
        script.now_ms += 1000;
    }
    assert!(blocker(&script).contains("libvirtd"));
}

#[test]
fn an_operator_cannot_take_the_room_that_a_rollout_has_reserved() {
    let mut script = Script::new();
    let mut report = script.report("a", Some((Running, 1)), None);
    report.vms.push(Vm { spec: VmSpec::new("second", 4, "vmm"), ..report.vms[0].clone() });
    script.fleet.handle_report(report);
    let policy = Policy { moves_per_host: Some(1), ..Policy::default() };
    script.fleet.start_rollout(StartRollout { hosts: vec!["a".into()], policy }, 0).unwrap();
    assert_eq!(script.step().len(), 1);
    let boot = script.fleet.start_vm(StartVm { spec: VmSpec::new("new", 4, "vmm"), host: None });
    assert!(matches!(boot, Err(Error::NoRoom { .. })));
}

/// The store gets `patching`, and the controller dies before the step that would order the hook.
fn dies_before_its_hook() -> (Script, HookRun) {
    let mut script = Script::new();
    script.fleet.use_hook();
    start(&mut script, "b").unwrap();
    while script.fleet.hook_run("b").is_none() {
        script.fleet.handle_saved(script.fleet.changes_made());
        assert_eq!(script.step(), []);
    }
    let [run] = script.fleet.take_due_hooks().try_into().unwrap();
    (take_over(script), run)
}

fn take_over(script: Script) -> Script {
    let mut script = script.with_a_new_controller();
    script.fleet.use_hook();
    script.says("a", Some((Running, 1)), None);
    script.says("b", None, None);
    script
}

#[test]
fn a_hook_that_its_controller_died_before_starting_is_run_by_the_next_and_only_once() {
    let (mut script, run) = dies_before_its_hook();
    assert!(handovers(&mut script).is_empty());
    script.fleet.handle_hook_end(&run, HookEnd::Withdrawn);
    assert_eq!(handovers(&mut script), ["b"], "its hook is never run");
    script.fleet.handle_hook_end(&run, HookEnd::Withdrawn);
    assert!(handovers(&mut script).is_empty());
    assert_eq!(stage(&script), Stage::Patching);
}

#[test]
fn a_withdrawn_hook_is_not_run_if_the_operator_or_a_lost_save_may_have_had_it_run() {
    let meanwhile: [fn(&mut Fleet); 2] = [
        |fleet| fleet.patch_done("b").unwrap(),
        |fleet| {
            fleet.handle_old_store("a", 5);
            fleet.resume_rollout().unwrap();
        },
    ];
    for happens in meanwhile {
        let (mut script, run) = dies_before_its_hook();
        happens(&mut script.fleet);
        script.fleet.handle_hook_end(&run, HookEnd::Withdrawn);
        assert!(handovers(&mut script).is_empty());
    }
}

/// Nothing is left to say whether the hook began.
#[test]
#[should_panic(expected = "its hook is never run")]
fn known_issue_k29_a_hook_is_run_though_its_controllers_machine_is_lost_just_before() {
    let (mut script, _) = dies_before_its_hook();
    assert_eq!(handovers(&mut script), ["b"], "its hook is never run");
}

#[test]
fn with_no_reboot_the_next_controller_learns_how_a_hook_ended() {
    let mut script = Script::new();
    script.fleet.use_hook();
    let policy = Policy { reboot: false, ..Policy::default() };
    script.fleet.start_rollout(StartRollout { hosts: vec!["b".into()], policy }, 0).unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
    let mut script = take_over(script);
    hook_ends(&mut script, 0, HookEnd::Exited(0));
    assert_eq!(stage(&script), Stage::Patched);
}

/// The store is a copy from before `b` returned to service.
#[test]
fn m17_a_host_that_may_have_vms_is_not_shown_as_patching() {
    let mut script = Script::new();
    start(&mut script, "b").unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
    let mut script = script.with_a_new_controller();
    let is_offered = |script: &Script| {
        let condition = script.fleet.overview(0).hosts[1].condition;
        assert_eq!(condition == Condition::Patching, stage(script) == Stage::Patching);
        stage(script) == Stage::Patching
    };
    script.says("a", None, None);
    script.fleet.handle_unreachable("b", "it reboots");
    assert!(is_offered(&script));
    script.fleet.handle_old_store("a", 5);
    assert!(!is_offered(&script), "nobody knows what it runs");
    script.says("b", Some((Running, 2)), None);
    assert!(!is_offered(&script), "it runs a VM");
    script.fleet.handle_unreachable("b", "cut off");
    assert!(!is_offered(&script), "it ran a VM");
    script.says("b", None, None);
    assert!(is_offered(&script));
}

/// The store was put back, or a domain has started by itself.
#[test]
fn m22_a_host_that_had_vms_after_its_handover_is_not_taken_for_empty() {
    let mut script = patching();
    script.says("b", Some((Running, 2)), None);
    script.says("a", None, None);
    let mut script = script.with_a_new_controller();
    script.says("a", None, None);
    script.fleet.handle_unreachable("b", "cut off");
    assert_eq!(script.fleet.vm_states(), [Running]);
    assert!(script.fleet.destroy_failed_vm("vm").is_err());
    assert!(matches!(boot(&mut script), Err(Error::Silent { .. })));
    assert_ne!(stage(&script), Stage::Patching);
}

#[test]
fn a_failed_host_is_shown_with_the_cordon_that_it_has_now() {
    let is_uncordoned = |it: &Script| it.fleet.rollout().unwrap().hosts[0].is_uncordoned;
    let mut script = patching();
    assert!(!is_uncordoned(&script));
    hook_ends(&mut script, 0, HookEnd::Exited(1));
    assert!(!is_uncordoned(&script));
    script.fleet.uncordon("b").unwrap();
    assert!(is_uncordoned(&script) && matches!(stage(&script), Stage::Failed { .. }));
    script.fleet.cordon("b").unwrap();
    assert!(!is_uncordoned(&script));
}

#[test]
fn a_rollout_whose_last_host_fails_is_never_shown_as_paused() {
    let mut script = Script::new();
    let rollout = StartRollout { hosts: vec!["b".into()], policy: Policy::default() };
    script.fleet.start_rollout(rollout, 0).unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
    script.fleet.patch_failed("b", "its hook failed".into());
    assert_eq!(script.fleet.rollout().unwrap().state, State::Running);
    script.step();
    assert_eq!(script.fleet.rollout().unwrap().state, State::Finished);
}

#[test]
fn the_report_calls_a_blocked_rollout_blocked() {
    let mut script = Script::new();
    script.fleet.cordon("b").unwrap();
    start(&mut script, "a").unwrap();
    script.step();
    let (report, _) = script.fleet.report(&Default::default()).unwrap();
    assert_eq!(report.rollout, Some(State::Blocked));
}
