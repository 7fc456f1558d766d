//! A patched host has VMs again only after its checks, and is patched only after its install.

use decant_api::VmState::Running;
use decant_api::controller::StartVm;
use decant_api::rollout::{Checks, Member, Policy, Skipped, Stage, StartRollout, State, Turn};
use decant_api::rules::SetVmRules;
use decant_api::{Failure, FailureKind, VmSpec};

use super::rollout::{handovers, unanswered};
use super::script::Script;
use crate::state::*;

const MINUTE_MS: u64 = 60_000;
const INSTALLS: Hooks = Hooks { installs: true, patches: false, checks: false, gates: false };

fn start(script: &mut Script, checks: Checks) -> Result<(), Error> {
    let policy = Policy { max_failures: Some(9), checks, ..Policy::default() };
    script.fleet.start_rollout(StartRollout { hosts: Vec::new(), policy }, script.now_ms)
}

fn one_canary() -> Checks {
    Checks { canaries: 1, min_ready_ms: 60 * MINUTE_MS, ..Checks::default() }
}

fn boots(script: &mut Script, boot_id: &str, kernel: &str) {
    let (boot_id, kernel) = (boot_id.into(), Some(kernel.into()));
    script.fleet.handle_report(Report { boot_id, kernel, ..script.report("b", None, None) });
}

/// `b` is back from its patch, a minute after its handover.
fn back(checks: Checks) -> Script {
    let mut script = Script::new();
    script.fleet.use_hooks(Hooks { checks: true, ..Hooks::default() });
    boots(&mut script, "first", "old");
    start(&mut script, checks).unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
    script.now_ms = MINUTE_MS;
    boots(&mut script, "second", "new");
    script.step();
    script.fleet.patch_done("b").unwrap();
    script
}

/// The only order must be `b`'s checks: `a` has nowhere else to send its VM.
fn expect_check(script: &mut Script) -> Order {
    let mut orders = unanswered(script);
    assert!(matches!(orders[..], [Order::Check { doctor: true, hook: true, .. }]), "{orders:?}");
    orders.remove(0)
}

fn check_after(script: &mut Script, minutes: u64, failure: Option<&str>) -> Stage {
    script.now_ms += minutes * MINUTE_MS;
    let (kind, vm_outcome, order) = (FailureKind::Host, VmOutcome::Stayed, expect_check(script));
    script
        .fleet
        .finished(&order, failure.map(|it| Failure { kind, vm_outcome, message: it.into() }));
    script.fleet.step(script.now_ms);
    b(script).stage
}

fn b(script: &Script) -> Member {
    script.fleet.rollout().unwrap().hosts.remove(1)
}

fn change_leader(script: Script, boot_id: &str) -> Script {
    let mut script = script.with_a_new_controller();
    script.says("a", Some((Running, 1)), None);
    boots(&mut script, boot_id, "new");
    script
}

fn assert_failed(script: &Script, cause: &str) {
    let stage = b(script).stage;
    assert!(matches!(&stage, Stage::Failed { reason } if reason.ends_with(cause)), "{stage:?}");
    assert!(script.fleet.host("b").unwrap().cordoned);
}

fn is_paused(script: &Script) -> bool {
    matches!(script.fleet.rollout_state(), Some(State::Paused { .. }))
}

#[test]
fn a_host_returns_once_a_repeated_check_passes_and_its_times_are_kept() {
    let mut script = back(Checks { kernel: Some("new".into()), ..Checks::default() });
    assert_eq!(check_after(&mut script, 0, Some("no\nbridge")), Stage::Returning);
    assert!(b(&script).waits_for.unwrap().ends_with("no bridge"));
    assert_eq!(unanswered(&mut script), [], "a check is not repeated at once");
    assert_eq!(check_after(&mut script, 1, None), Stage::Patched);
    let turn = Turn {
        out_ms: Some(0),
        drained_ms: Some(0),
        handed_over_ms: Some(0),
        patched_ms: Some(MINUTE_MS),
        back_ms: Some(2 * MINUTE_MS),
        kernel_before: Some("old".into()),
        kernel_after: Some("new".into()),
        ..Turn::default()
    };
    assert_eq!(b(&change_leader(script, "second")).turn, turn);
}

#[test]
fn a_host_fails_if_a_check_or_its_kernel_is_still_wrong_at_the_timeout() {
    for (kernel, failure, cause) in
        [("new", Some("no bridge"), "no bridge"), ("newer", None, "kernel new, not newer")]
    {
        let mut script = back(Checks { kernel: Some(kernel.into()), ..Checks::default() });
        assert_eq!(check_after(&mut script, 0, failure), Stage::Returning);
        script.fleet.patch_done("b").unwrap();
        check_after(&mut script, 5, failure);
        assert_failed(&script, cause);
        assert_eq!(script.fleet.rollout().unwrap().failures, 1);
    }
}

#[test]
fn a_check_from_before_a_reboot_does_not_open_the_host() {
    let mut script = back(Checks::default());
    let order = expect_check(&mut script);
    boots(&mut script, "third", "new");
    script.fleet.finished(&order, None);
    assert_eq!((unanswered(&mut script), b(&script).stage), (vec![], Stage::Returning));
    assert_eq!(check_after(&mut script, 1, None), Stage::Patched);
}

/// `b` is a canary that has passed its first check. `a`'s VM is pinned, so `b` is judged empty.
fn on_trial() -> Script {
    let mut script = back(one_canary());
    let pin = SetVmRules { pinned: Some(true), ..SetVmRules::default() };
    script.fleet.set_vm_rules("vm", pin).unwrap();
    assert_eq!(check_after(&mut script, 0, None), Stage::Patched);
    script
}

fn is_proven_after(script: &mut Script, minutes: u64) -> bool {
    assert_eq!(check_after(script, minutes, None), Stage::Patched);
    b(script).turn.proven_ms.is_some()
}

/// The next leader has no hook of its own, and must still ask for one.
#[test]
fn a_new_leader_checks_a_canary_for_its_whole_time_again() {
    let mut script = on_trial();
    assert!(!is_proven_after(&mut script, 59));
    let mut script = change_leader(script, "second");
    assert_eq!(
        [1, 59, 1].map(|minutes| is_proven_after(&mut script, minutes)),
        [false, false, true]
    );
}

#[test]
fn a_canary_that_does_not_stay_healthy_pauses_the_rollout_whatever_it_tolerates() {
    type Event = fn(&mut Script);
    let events: [(Event, &str); 2] = [
        (|it| _ = check_after(it, 1, Some("no bridge")), "no bridge"),
        (|it| boots(it, "third", "new"), "rebooted since its patch"),
    ];
    for (happens, cause) in events {
        let mut script = on_trial();
        happens(&mut script);
        assert_eq!(unanswered(&mut script), []);
        assert_failed(&script, &format!("{cause}; VMs on it then: 0"));
        assert!(is_paused(&script));
    }
}

#[test]
fn a_silent_canary_fails_only_after_any_patched_hosts_time() {
    let cases = [(89_000, false, false), (90_000, false, true), (90_000, true, true)];
    for (silence_ms, is_drained, has_failed) in cases {
        let mut script = on_trial();
        if is_drained {
            script.drain("b");
        }
        script.fleet.handle_unreachable("b", "cut off");
        for step_ms in [0, silence_ms] {
            script.now_ms += step_ms;
            let orders = unanswered(&mut script);
            assert!(is_drained || orders.is_empty(), "{orders:?}");
        }
        assert_eq!(is_paused(&script), has_failed);
        if has_failed {
            assert_failed(&script, "may have crashed; VMs on it then: 0");
        } else {
            boots(&mut script, "second", "new");
            assert!(is_proven_after(&mut script, 60));
        }
    }
}

#[test]
fn a_canarys_check_that_gets_no_answer_is_repeated_until_the_timeout() {
    let mut script = on_trial();
    for (minutes, has_failed) in [(1, false), (4, false), (1, true)] {
        script.now_ms += minutes * MINUTE_MS;
        let (kind, order) = (FailureKind::PeerLost, expect_check(&mut script));
        let failure = Failure { kind, vm_outcome: VmOutcome::Stayed, message: "no answer".into() };
        script.fleet.step(script.now_ms);
        script.fleet.finished(&order, Some(failure));
        script.fleet.step(script.now_ms);
        assert_eq!(is_paused(&script), has_failed);
    }
}

#[test]
fn a_canary_whose_trial_was_cut_short_is_not_skipped_for_its_kernel() {
    let mut script = on_trial();
    script.fleet.abort_rollout(script.now_ms).unwrap();
    let checks = Checks { skip_patched: true, kernel: Some("new".into()), ..one_canary() };
    start(&mut script, checks).unwrap();
    assert_eq!(script.fleet.rollout().unwrap().skipped, []);
    assert_eq!(b(&script).turn, Turn::default());
}

#[test]
fn a_guest_that_dies_on_an_aborted_rollouts_canary_bars_that_kernel_until_it_is_vouched_for() {
    let mut script = on_trial();
    script.fleet.abort_rollout(script.now_ms).unwrap();
    let mut report = script.report("b", Some((decant_api::VmState::Failed, 1)), None);
    (report.boot_id, report.kernel) = ("second".into(), Some("new".into()));
    report.vms[0].spec.name = "guest".into();
    script.fleet.handle_report(report);
    let refusal = start(&mut script, one_canary()).unwrap_err().to_string();
    assert!(refusal.contains("`guest` has died or stopped on host `b`"), "{refusal}");
    script.fleet.uncordon("b").unwrap();
    start(&mut script, one_canary()).unwrap();
}

#[test]
fn a_spare_that_has_passed_empty_is_the_next_rollouts_canary() {
    let mut script = Script::new();
    script.fleet.use_hooks(Hooks { checks: true, ..Hooks::default() });
    let checks = Checks { skip_patched: true, kernel: Some("new".into()), ..one_canary() };
    let policy = Policy { checks: checks.clone(), ..Policy::default() };
    script.fleet.cordon("b").unwrap();
    script.fleet.start_rollout(StartRollout { hosts: vec!["b".into()], policy }, 0).unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
    boots(&mut script, "second", "new");
    script.fleet.patch_done("b").unwrap();
    for _ in 0..9 {
        script.now_ms += 20 * MINUTE_MS;
        script.step();
    }
    assert_eq!(script.fleet.rollout_state(), Some(&State::Finished));
    script.fleet.uncordon("b").unwrap();
    start(&mut script, checks).unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
}

#[test]
fn a_silent_host_is_not_skipped_for_its_last_known_kernel() {
    let mut script = Script::new();
    boots(&mut script, "first", "new");
    script.fleet.handle_unreachable("b", "cut off");
    let checks = Checks { skip_patched: true, kernel: Some("new".into()), ..Checks::default() };
    start(&mut script, checks).unwrap();
    assert_eq!(script.fleet.rollout().unwrap().skipped, []);
}

#[test]
fn hosts_that_run_the_kernel_already_are_skipped() {
    let mut script = Script::new();
    boots(&mut script, "first", "new");
    let checks = Checks { skip_patched: true, ..Checks::default() };
    for kernel in [None, Some("new\n".into()), Some(String::new())] {
        assert!(start(&mut script, Checks { kernel, ..checks.clone() }).is_err());
    }
    start(&mut script, Checks { kernel: Some("new".into()), ..checks }).unwrap();
    let skipped = script.fleet.rollout().unwrap().skipped;
    assert_eq!(skipped, [Skipped { name: "b".into(), blocked_by: None }]);
    assert_eq!(script.expect_move().destination, "b");
}

/// The next orders must be one install, of which this gives the run.
fn expect_install(script: &mut Script) -> HookRun {
    let step = |_| {
        script.fleet.handle_saved(script.fleet.changes_made());
        script.step()
    };
    let orders = Vec::from_iter((0..5).flat_map(step));
    let [run] = &script.fleet.take_due_hooks()[..] else { panic!("{orders:?}") };
    assert_eq!(orders, [Order::Install { host: run.host.clone(), run: run.id }]);
    run.clone()
}

#[test]
fn a_canary_installs_once_it_is_out_and_a_failure_there_reaches_no_other_host() {
    let mut script = Script::new();
    script.fleet.use_hooks(INSTALLS);
    start(&mut script, one_canary()).unwrap();
    let run = expect_install(&mut script);
    assert_eq!((&*run.host, b(&script).stage), ("b", Stage::Draining));
    script.fleet.handle_hook_end(&run, HookEnd::Exited(100));
    assert_eq!(unanswered(&mut script), []);
    assert_failed(&script, "exit status: 100");
    assert!(is_paused(&script));
}

#[test]
fn a_canary_that_has_begun_its_install_stays_closed_after_an_abort() {
    let mut script = Script::new();
    script.fleet.use_hooks(INSTALLS);
    start(&mut script, one_canary()).unwrap();
    expect_install(&mut script);
    script.fleet.abort_rollout(0).unwrap();
    assert_failed(&script, "before its checks");
    assert_eq!(start(&mut script, one_canary()), Err(Error::RolloutAtWork));
}

#[test]
fn an_install_whose_end_was_lost_is_run_again_only_once_it_must_be_over() {
    let mut script = Script::new();
    script.fleet.use_hooks(INSTALLS);
    start(&mut script, Checks::default()).unwrap();
    assert_eq!([script.step(), script.step()], [[], []], "the store does not have it yet");
    let first = expect_install(&mut script);
    let mut script = change_leader(script, "first");
    for minutes in [0, 30] {
        script.now_ms += minutes * MINUTE_MS;
        assert_eq!(unanswered(&mut script), []);
        assert_eq!(script.fleet.rollout().unwrap().state, State::Running);
    }
    script.now_ms += MINUTE_MS;
    let second = expect_install(&mut script);
    assert_eq!(second.host, first.host);
    script.fleet.handle_hook_end(&first, HookEnd::Exited(0));
    assert_eq!(unanswered(&mut script), []);
    script.fleet.handle_hook_end(&second, HookEnd::Exited(0));
    assert_eq!(script.expect_move().source, first.host);
}

#[test]
fn a_migration_address_is_tried_by_hosts_of_its_pool_that_answer_and_are_on_that_network() {
    let mut script = Script::new();
    for name in ["b", "c", "d", "e", "f", "g", "h", "i"] {
        script.add(name);
        script.fleet.amend(name, |it| it.migration_address = Some([127, 0, 0, 1].into()));
    }
    assert_eq!(script.fleet.path_testers("c"), ["d", "e", "f"]);
    ["d", "e"].into_iter().for_each(|it| script.fleet.cordon(it).unwrap());
    script.fleet.handle_unreachable("f", "cut off");
    script.fleet.amend("g", |it| _ = it.labels.insert("pool".into(), "other".into()));
    script.fleet.cordon("h").unwrap();
    assert_eq!(script.fleet.path_testers("c"), ["i", "b"]);
}

#[test]
fn time_in_which_a_canary_could_not_be_checked_does_not_count() {
    let mut script = on_trial();
    let mut blind = Report { boot_id: "second".into(), ..script.report("b", None, None) };
    blind.watermark.busy = 1;
    script.fleet.handle_report(blind);
    script.now_ms += 20 * MINUTE_MS;
    assert_eq!(unanswered(&mut script), []);
    boots(&mut script, "second", "new");
    assert_eq!([45, 60].map(|minutes| is_proven_after(&mut script, minutes)), [false, true]);
}

#[test]
fn a_host_is_not_skipped_while_its_install_may_yet_fail() {
    let mut script = Script::new();
    script.fleet.use_hooks(INSTALLS);
    let policy = Policy { unmovable: decant_api::rollout::Unmovable::Skip, ..Policy::default() };
    script.fleet.cordon("b").unwrap();
    script.fleet.start_rollout(StartRollout { hosts: vec!["a".into()], policy }, 0).unwrap();
    let run = expect_install(&mut script);
    for _ in 0..3 {
        script.now_ms += MINUTE_MS;
        unanswered(&mut script);
    }
    script.fleet.handle_hook_end(&run, HookEnd::Exited(1));
    let rollout = script.fleet.rollout().unwrap();
    assert_eq!((rollout.failures, rollout.skipped), (1, vec![]));
}

#[test]
fn a_host_that_has_failed_its_checks_is_not_skipped_for_its_kernel() {
    let mut script = back(Checks::default());
    script.fleet.patch_failed("b", "no bridge".into());
    script.fleet.abort_rollout(script.now_ms).unwrap();
    let checks = Checks { skip_patched: true, kernel: Some("new".into()), ..Checks::default() };
    start(&mut script, checks).unwrap();
    assert_eq!(script.fleet.rollout().unwrap().skipped, []);
}

#[test]
fn a_canary_that_has_begun_its_install_gives_no_room_to_a_new_vm() {
    let mut script = Script::new();
    script.fleet.use_hooks(INSTALLS);
    let policy = Policy { headroom_mib: Some(1), checks: one_canary(), ..Policy::default() };
    script.fleet.start_rollout(StartRollout { hosts: Vec::new(), policy }, 0).unwrap();
    expect_install(&mut script);
    let request = StartVm { spec: VmSpec::new("big", 9, "vmm"), host: None };
    assert!(matches!(script.fleet.start_vm(request), Err(Error::NoRoom { .. })));
    assert_eq!(b(&script).stage, Stage::Draining);
}

/// A rollout of `b` alone, which is removed before its turn.
fn without_its_host(started_ms: u64, clock_offset_ms: i64) -> Script {
    let mut script = Script::new();
    script.fleet.set_clock_offset(clock_offset_ms);
    let request = StartRollout { hosts: vec!["b".into()], policy: Policy::default() };
    script.fleet.start_rollout(request, started_ms).unwrap();
    script.fleet.remove_host("b").unwrap();
    script.step();
    script
}

#[test]
fn a_host_that_is_removed_before_its_patch_is_named_as_unpatched() {
    let mut script = without_its_host(0, 0);
    assert_eq!(script.fleet.report(&Default::default()).unwrap().0.hosts[0].stage, "skipped");
    script.add("b");
    let blocked_by = Some("it was removed before its patch".into());
    assert_eq!(script.fleet.rollout().unwrap().skipped, [Skipped { name: "b".into(), blocked_by }]);
}

#[test]
fn a_rollout_ends_by_the_time_of_day_and_never_before_it_began() {
    for (clock_offset_ms, ended_ms) in [(9000, 9000), (1000, 5000)] {
        let script = without_its_host(5000, clock_offset_ms);
        assert_eq!(script.fleet.rollout().unwrap().ended_ms, Some(ended_ms));
    }
}
