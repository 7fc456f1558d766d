//! A patched host that does not stay up has failed, and stops its rollout.

use decant_api::VmState::Running;
use decant_api::report::ReportQuery;
use decant_api::rollout::{Policy, Stage, StartRollout, State};

use decant_api::{Vm, VmState};

use super::rollout::handovers;
use super::script::Script;
use crate::state::*;

fn start(script: &mut Script, hosts: &[&str], reboot: bool) {
    let policy = Policy { max_unavailable: Some(1), reboot, ..Policy::default() };
    let hosts = hosts.iter().map(|&name| name.into()).collect();
    script.fleet.start_rollout(StartRollout { hosts, policy }, script.now_ms).unwrap();
}

/// A report of `b`, which has the VM `guest` if it `is_busy`.
fn b_says(script: &mut Script, boot_id: &str, soft_reboots: u32, is_busy: bool) {
    let mut report = script.report("b", is_busy.then_some((Running, 1)), None);
    report.vms.iter_mut().for_each(|vm| vm.spec.name = "guest".into());
    (report.boot_id, report.soft_reboots) = (boot_id.into(), Some(soft_reboots));
    script.fleet.handle_report(report);
}

fn stage(script: &Script, name: &str) -> Stage {
    let mut hosts = script.fleet.rollout().unwrap().hosts.into_iter();
    hosts.find(|host| host.name == name).unwrap().stage
}

/// `b` is patched and has a guest. `a` is still to be, and its VM could go only to `b`.
fn half_patched() -> Script {
    let mut script = Script::new();
    start(&mut script, &[], true);
    assert_eq!(handovers(&mut script), ["b"]);
    script.fleet.pause_rollout("not yet").unwrap();
    b_says(&mut script, "second", 0, false);
    script.fleet.patch_done("b").unwrap();
    script.step();
    assert_eq!(stage(&script, "b"), Stage::Patched);
    b_says(&mut script, "second", 0, true);
    script.fleet.resume_rollout().unwrap();
    script
}

fn change_leader(script: Script) -> Script {
    let mut script = script.with_a_new_controller();
    script.says("a", Some((Running, 1)), None);
    script
}

fn assert_is_blamed(script: &Script) {
    let state = script.fleet.rollout_state();
    let is_blamed =
        matches!(state, Some(State::Paused { reason }) if reason.contains("may be bad"));
    assert!(is_blamed, "{state:?}");
}

fn assert_relapsed(script: &Script) {
    let rollout = script.fleet.rollout().unwrap();
    assert_is_blamed(script);
    assert!(matches!(stage(script, "b"), Stage::Failed { .. }));
    assert_eq!(rollout.failures, 1);
    assert!(script.fleet.host("b").unwrap().cordoned);
    let (report, _) = script.fleet.report(&ReportQuery::default()).unwrap();
    assert_eq!(report.hosts[1].turn.vms_at_failure, ["guest"]);
}

#[test]
fn a_guest_that_crashes_on_a_patched_host_counts_once_and_one_that_is_shut_off_does_not() {
    for has_crashed in [false, true] {
        let mut script = half_patched();
        b_says(&mut script, "second", 0, false);
        script.step();
        let mut report = script.report("b", None, None);
        (report.boot_id, report.soft_reboots) = ("second".into(), Some(0));
        let (shut_off, crashed) =
            (vec!["guest".into()], Vec::from_iter(has_crashed.then(|| "guest".into())));
        report.traits = Some(Default::default());
        report.definitions =
            Some(decant_api::agent::Definitions { shut_off, crashed, ..Default::default() });
        for _ in 0..2 {
            script.fleet.handle_report(report.clone());
            script.step();
        }
        let rollout = script.fleet.rollout().unwrap();
        let is_paused = matches!(rollout.state, State::Paused { .. });
        assert_eq!((rollout.failures, is_paused), (has_crashed.into(), has_crashed));
    }
}

/// `b` is no canary, and its trial has just begun.
fn put_on_trial(script: &mut Script) {
    script.fleet.amend_rollout(|rollout| rollout.policy.checks.canaries = 1).unwrap();
    script.step();
}

#[test]
fn a_guest_that_crashes_on_a_host_on_trial_counts() {
    let mut script = half_patched();
    put_on_trial(&mut script);
    let mut report = script.report("b", None, None);
    (report.boot_id, report.soft_reboots) = ("second".into(), Some(0));
    let names = vec!["guest".to_owned()];
    report.traits = Some(Default::default());
    report.definitions = Some(decant_api::agent::Definitions {
        shut_off: names.clone(),
        crashed: names,
        ..Default::default()
    });
    script.fleet.handle_report(report);
    script.step();
    assert_eq!(script.fleet.rollout().unwrap().failures, 1);
}

#[test]
fn a_guest_that_stays_stopped_on_a_patched_host_counts_once_unless_its_owner_did_that() {
    let paused = "libvirt has paused it; see `virsh domstate --reason`, and `virsh resume`";
    let cases =
        [(Vm::HALTED, 14, 1), (Vm::DISK_FAILED, 14, 1), (Vm::HALTED, 2, 0), (paused, 14, 0)];
    for is_on_trial in [false, true] {
        for (reason, stopped_s, failures) in cases {
            let mut script = half_patched();
            if is_on_trial {
                put_on_trial(&mut script);
            }
            for second in 0..15 {
                let state = if second < stopped_s { VmState::Paused } else { Running };
                let mut report = script.report("b", Some((state, 1)), None);
                (report.boot_id, report.soft_reboots) = ("second".into(), Some(0));
                (report.vms[0].spec.name, report.vms[0].reason) =
                    ("guest".into(), Some(reason.into()));
                report.vms[0].spec.vmm = decant_api::LIBVIRT.into();
                // The first stop comes while nobody leads, and the leader that has counted it is lost.
                if [0, 7].contains(&second) {
                    script = change_leader(script);
                }
                script.fleet.handle_report(report);
                script.now_ms += 1000;
                script.fleet.step(script.now_ms);
            }
            assert_eq!(script.fleet.rollout().unwrap().failures, failures, "{reason} {stopped_s}");
        }
    }
}

#[test]
fn a_reboot_fails_a_patched_host() {
    for (boot_id, soft_reboots) in [("third", 0), ("second", 1)] {
        for is_taken_over in [false, true] {
            let mut script = half_patched();
            if is_taken_over {
                script = change_leader(script);
            }
            b_says(&mut script, boot_id, soft_reboots, false);
            assert_eq!(script.step(), []);
            assert_relapsed(&script);
            assert_relapsed(&change_leader(script));
        }
    }
}

#[test]
fn a_relapse_counts_towards_the_operators_limit() {
    for (limit, pauses) in [(0, true), (1, false)] {
        let mut script = half_patched();
        script.fleet.amend_rollout(|rollout| rollout.policy.max_failures = Some(limit)).unwrap();
        b_says(&mut script, "third", 0, false);
        script.step();
        let rollout = script.fleet.rollout().unwrap();
        assert!(matches!(stage(&script, "b"), Stage::Failed { .. }));
        assert_eq!((rollout.failures, matches!(rollout.state, State::Paused { .. })), (1, pauses));
    }
}

#[test]
fn silence_fails_a_patched_host() {
    let mut script = change_leader(half_patched());
    script.fleet.handle_unreachable("b", "no route");
    script.step();
    assert_eq!(stage(&script, "b"), Stage::Patched);
    script.now_ms += 90_000;
    script.step();
    assert_relapsed(&script);
    assert!(script.fleet.hosts["b"].may_hide_a_domain(0));
}

#[test]
fn removing_a_silent_host_hides_no_relapse() {
    let mut script = half_patched();
    script.fleet.handle_unreachable("b", "no route");
    script.fleet.remove_host("b").unwrap();
    let rollout = script.fleet.rollout().unwrap();
    assert_is_blamed(&script);
    assert!(rollout.skipped[0].blocked_by.as_ref().unwrap().ends_with("1 (guest)"));
}

#[test]
fn one_crash_beside_twenty_sound_hosts_is_chance() {
    let mut script = half_patched();
    for name in (0..20).map(|number| format!("h{number}")) {
        script.add(&name);
        script.fleet.amend(&name, |intent| intent.rollout_step = Some(RolloutStep::Patched));
        script.says(&name, None, None);
        script.fleet.amend_rollout(|rollout| rollout.hosts.extend([name])).unwrap();
    }
    b_says(&mut script, "third", 0, false);
    assert!(matches!(stage(&script, "b"), Stage::Failed { .. }));
    assert_eq!(script.fleet.rollout_state(), Some(&State::Running));
    script.reboots("h0");
    assert_is_blamed(&script);
}

#[test]
fn a_doubt_holds_the_rollout() {
    let mut script = half_patched();
    script.add("c");
    script.fleet.handle_unreachable("b", "no route");
    assert_eq!(script.step(), []);
    assert!(matches!(stage(&script, "a"), Stage::Waiting { .. }));
    assert!(script.fleet.rollout().unwrap().waits_for.unwrap().contains("`b` does not answer"));
    b_says(&mut script, "second.restarted", 0, true);
    script.step();
    assert_eq!((stage(&script, "a"), stage(&script, "b")), (Stage::Draining, Stage::Patched));
}

#[test]
fn a_drain_fills_no_patched_host_after_a_relapse() {
    let mut script = half_patched();
    script.add("c");
    script.fleet.amend("c", |intent| intent.rollout_step = Some(RolloutStep::Patched));
    script.fleet.amend("a", |intent| intent.rollout_step = Some(RolloutStep::Draining));
    b_says(&mut script, "third", 0, false);
    assert_eq!(handovers(&mut script), [""; 0]);
    assert_eq!(script.fleet.migrations(), []);
    script.fleet.resume_rollout().unwrap();
    assert_eq!(script.expect_move().destination, "c");
}

#[test]
fn a_rollout_does_not_finish_in_doubt() {
    let mut script = half_patched();
    script.fleet.amend("a", |intent| intent.rollout_step = Some(RolloutStep::Patched));
    script.fleet.handle_unreachable("b", "no route");
    script.step();
    assert_eq!(script.fleet.rollout_state(), Some(&State::Running));
    script.now_ms += 90_000;
    script.step();
    assert_eq!(script.fleet.rollout_state(), Some(&State::Finished));
    assert!(matches!(stage(&script, "b"), Stage::Failed { .. }));
}

#[test]
fn a_drained_host_may_be_rebooted() {
    let mut script = half_patched();
    let target = script.fleet.destroy_vm("guest").unwrap();
    b_says(&mut script, "second", 0, false);
    script.fleet.confirm_destroyed(&target).unwrap();
    script.drain("b");
    b_says(&mut script, "third", 0, false);
    script.fleet.uncordon("b").unwrap();
    b_says(&mut script, "third", 0, false);
    assert_eq!(stage(&script, "b"), Stage::Patched);
}

/// `b`'s hook has ended well, and `b` has not gone down yet.
fn after_the_hook(reboot: bool) -> Script {
    let mut script = Script::new();
    script.fleet.use_hook();
    b_says(&mut script, "first", 0, false);
    start(&mut script, &["b"], reboot);
    assert_eq!(handovers(&mut script), ["b"]);
    let run = script.fleet.take_due_hooks().remove(0);
    script.fleet.handle_hook_end(&run, HookEnd::Exited(0));
    handovers(&mut script);
    assert_eq!(stage(&script, "b"), Stage::Returning);
    script
}

#[test]
fn a_soft_reboot_is_a_reboot() {
    let mut script = after_the_hook(true);
    b_says(&mut script, "first", 1, false);
    script.step();
    assert_eq!(stage(&script, "b"), Stage::Patched);
}

#[test]
fn no_reboot_waits_for_a_soft_one() {
    let mut script = after_the_hook(false);
    script.now_ms += 90_000;
    script.step();
    assert_eq!(stage(&script, "b"), Stage::Patched);
}
