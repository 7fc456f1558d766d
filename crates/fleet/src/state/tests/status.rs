//! What operators are told of VMs, outcomes and obstacles is true, and the same in every view.

use decant_api::agent::{Attempt, Resolve};
use decant_api::controller::{AddHost, Drain, ResolveVm, StartVm};
use decant_api::events::EventKind;
use decant_api::{Failure, FailureKind, Mark, Milestone, Phase, VmSpec, VmState, word};

use super::script::{Script, failed, going, spec};
use crate::state::*;
use VmState::{Failed, Incoming, Running};

/// The VM moved from `a` to `c` while no controller ran. The new one hears only `a`.
fn moved_unseen() -> (Script, Attempt) {
    let mut script = Script::new();
    script.add("c");
    script.fleet.cordon("b").unwrap();
    script.drain("a");
    let attempt = script.expect_move();
    let mut script = script.with_a_new_controller();
    script.says("a", None, Some(going(&attempt, Phase::Completed)));
    script.fleet.handle_unreachable("b", "cut off");
    script.fleet.handle_unreachable("c", "cut off");
    (script, attempt)
}

/// Checks the VM's state in every view, and gives the reason that they share.
#[track_caller]
fn shown_as(script: &Script, state: &str) -> String {
    let [vm] = script.fleet.vms().try_into().unwrap();
    assert_eq!(word(vm.state), state);
    assert_eq!(script.fleet.vm_states(), [vm.state]);
    let [summary] = script.fleet.overview(0).unhealthy_vms.try_into().unwrap();
    assert_eq!((summary.state, &summary.host, &summary.reason), (vm.state, &vm.host, &vm.reason));
    assert!(EventRecorder::default().poll(&script.fleet).contains(&EventKind::Vm(summary)));
    vm.reason.unwrap()
}

fn failure(script: &Script, attempt: &Attempt) -> Option<Failure> {
    script.fleet.migration(attempt.id).unwrap().failure
}

fn ended(attempt: &Attempt, kind: FailureKind, message: &str) -> Option<Migration> {
    let failure = Failure { kind, vm_outcome: VmOutcome::Stayed, message: message.into() };
    Some(Migration { failure: Some(failure), ..going(attempt, Phase::Failed) })
}

#[test]
fn a_vm_that_moved_out_of_sight_is_unknown_and_only_its_destination_is_named() {
    let (mut script, attempt) = moved_unseen();
    let refusal = script.fleet.destroy_vm("vm").unwrap_err().to_string();
    for words in [shown_as(&script, "unknown"), refusal] {
        assert!(words.contains("`c`") && !words.contains("`b`"), "{words}");
    }
    script.says("c", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
    assert_eq!(script.fleet.vms()[0].state, Running);
}

#[test]
fn with_no_record_of_a_move_every_host_that_was_never_heard_is_named() {
    let mut script = Script::new();
    script.add("c");
    script.add("d");
    let mut script = script.with_a_new_controller();
    script.reboots("a");
    script.reboots("d");
    script.fleet.handle_unreachable("b", "cut off");
    script.fleet.handle_unreachable("c", "cut off");
    let refusal = script.fleet.destroy_vm("vm").unwrap_err().to_string();
    for words in [shown_as(&script, "unknown"), refusal] {
        assert!(
            words.contains("`b`") && words.contains("`c`") && !words.contains("`d`"),
            "{words}"
        );
    }
    script.reboots("b");
    script.fleet.remove_host("c").unwrap();
    shown_as(&script, "failed");
}

#[test]
fn a_vm_that_died_in_postcopy_is_plainly_failed_though_its_source_is_silent() {
    let (mut script, attempt) = Script::draining();
    script.fleet.handle_unreachable("a", "cut off");
    script.says("b", Some((Failed, 2)), failed(&attempt, VmOutcome::Lost));
    let reason = script.fleet.vms().remove(0).reason.unwrap_or_default();
    assert!(script.fleet.vms()[0].state == Failed && !reason.contains("may"), "{reason}");
}

#[test]
fn a_stop_that_is_only_for_a_failed_vm_touches_no_other() {
    let (mut script, attempt) = moved_unseen();
    assert!(matches!(script.fleet.destroy_failed_vm("vm"), Err(Error::Unknown { .. })));
    script.reboots("b");
    script.says("c", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
    assert!(matches!(script.fleet.destroy_failed_vm("vm"), Err(Error::NotFailed { .. })));
    script.says("c", Some((Failed, 2)), Some(going(&attempt, Phase::Completed)));
    let discard = ("c".into(), Resolve { epoch: 2, resume: false, is_elsewhere: false });
    assert_eq!(script.fleet.destroy_failed_vm("vm").unwrap().1, [discard]);
}

#[test]
fn stayed_is_final_though_the_source_turns_out_to_have_died() {
    let (mut script, attempt) = Script::draining();
    script.fleet.handle_unreachable("a", "cut off");
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    let told = failure(&script, &attempt);
    script.reboots("a");
    assert_eq!(told.as_ref().unwrap().vm_outcome, VmOutcome::Stayed);
    assert_eq!(failure(&script, &attempt), told);
}

#[test]
fn a_new_controller_tells_the_same_outcome_and_cause() {
    let (mut script, attempt) = Script::draining();
    script.reboots("a");
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    let told = failure(&script, &attempt);
    assert_eq!(told.as_ref().unwrap().vm_outcome, VmOutcome::Lost);

    // The second never hears of the move, and must keep its outcome for the third.
    let mut script = script.with_a_new_controller();
    script.reboots("a");
    script.fleet.handle_unreachable("b", "cut off");
    let mut script = script.with_a_new_controller();
    script.reboots("a");
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    assert_eq!(failure(&script, &attempt), told);
}

#[test]
fn no_outcome_is_told_while_the_source_is_about_to_give_its_cause() {
    let (mut script, attempt) = Script::draining();
    script.says("b", None, ended(&attempt, FailureKind::Host, "the other host gave up"));
    assert_eq!(failure(&script, &attempt), None);
    script.says("a", Some((Running, 2)), ended(&attempt, FailureKind::NotConverging, "too fast"));
    assert_eq!(failure(&script, &attempt).unwrap().kind, FailureKind::NotConverging);
}

#[test]
fn no_cause_is_made_up_for_a_move_that_its_source_has_forgotten() {
    let (old, attempt) = Script::draining();
    let mut script = old.with_a_new_controller();
    script.reboots("a");
    script.says("b", None, ended(&attempt, FailureKind::Cancelled, "cancelled by an operator"));
    let message = failure(&script, &attempt).unwrap().message;
    assert_eq!(message, "host `b`: cancelled by an operator");
}

#[test]
fn a_drain_is_blocked_by_the_true_cause_and_not_by_what_the_failed_move_left() {
    let (mut script, attempt) = Script::draining();
    script.says("a", Some((Running, 2)), ended(&attempt, FailureKind::Incompatible, "zero pages"));
    script.says("b", Some((Incoming, 2)), Some(going(&attempt, Phase::Setup)));
    assert_eq!(script.progress("a"), Drain::Draining);
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    assert!(script.blocker().contains("zero pages"));
}

/// A view whose milestones are at these milliseconds, by its host's clock.
fn timed(attempt: &Attempt, phase: Phase, marks: &[(Milestone, u64)]) -> Option<Migration> {
    let timeline = marks.iter().map(|&(milestone, ms)| Mark { milestone, at_us: ms * 1000 });
    Some(Migration { timeline: timeline.collect(), ..going(attempt, phase) })
}

/// The guest was paused for 30 ms. The source never measured that, as when its agent restarts.
fn unmeasured(attempt: &Attempt, skew_ms: i64) -> [Option<Migration>; 2] {
    use Milestone::{Committed, Paused, Resumed, Started};
    let at = |ms: u64| (5_000_000 + ms).strict_add_signed(skew_ms);
    let source = [(Started, 5_000_010), (Paused, 5_000_500), (Committed, 5_000_505)];
    let destination = [(Started, at(0)), (Committed, at(528)), (Resumed, at(530))];
    [timed(attempt, Phase::PostcopyPaused, &source), timed(attempt, Phase::Completed, &destination)]
}

fn downtime_ms(script: &Script, attempt: &Attempt) -> Option<u64> {
    let migration = script.fleet.migration(attempt.id).unwrap();
    assert_eq!(migration.phase, Phase::Completed);
    migration.stats.downtime_us.map(|us| us / 1000)
}

#[test]
fn a_move_is_not_completed_before_its_downtime_is_known() {
    let (mut script, attempt) = Script::draining();
    script.says("b", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
    assert!(!script.fleet.migration(attempt.id).unwrap().phase.is_over());
    let mut view = going(&attempt, Phase::Completed);
    view.stats.downtime_us = Some(4000);
    script.says("a", None, Some(view));
    assert_eq!(downtime_ms(&script, &attempt), Some(4));

    // It outlives the source's records and the controller.
    let mut script = script.with_a_new_controller();
    script.reboots("a");
    script.says("b", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
    assert_eq!(downtime_ms(&script, &attempt), Some(4));
}

#[test]
fn an_unmeasured_downtime_is_a_bound() {
    // The pause took 30 ms. No clock makes it shorter, by however much or little it is off.
    for skew_ms in [0, -5, 3_600_000, -3_600_000] {
        let (mut script, attempt) = Script::draining();
        let [source, destination] = unmeasured(&attempt, skew_ms);
        script.says("a", Some((VmState::Leaving, 2)), source);
        script.says("b", Some((Running, 2)), destination);
        assert_eq!(downtime_ms(&script, &attempt), Some(40));
        assert!(script.fleet.migration(attempt.id).unwrap().stats.is_downtime_bound);
        assert!(
            script
                .with_a_new_controller()
                .fleet
                .migration(attempt.id)
                .unwrap()
                .stats
                .is_downtime_bound
        );
    }
}

#[test]
fn a_cut_that_keeps_the_source_from_hearing_of_the_resume_is_no_downtime() {
    for (measured_ms, skew_ms, expected_ms) in
        [(42_000, 0, 40), (42_000, 3_600_000, 40), (900, 0, 900)]
    {
        let (mut script, attempt) = Script::draining();
        let [source, destination] = unmeasured(&attempt, skew_ms);
        let mut source = Migration { phase: Phase::Completed, failure: None, ..source.unwrap() };
        source.stats.downtime_us = Some(measured_ms * 1000);
        script.says("b", Some((Running, 2)), destination);
        script.says("a", None, Some(source.clone()));
        assert_eq!(downtime_ms(&script, &attempt), Some(expected_ms));

        let mut script = script.with_a_new_controller();
        script.reboots("b");
        script.says("a", None, Some(source));
        assert_eq!(downtime_ms(&script, &attempt), Some(expected_ms));
    }
}

#[test]
fn a_cut_that_holds_up_the_commit_is_downtime_whatever_the_clocks_say() {
    for skew_ms in [0, 3_600_000, -3_600_000] {
        let (mut script, attempt) = Script::draining();
        let [source, mut destination] = unmeasured(&attempt, skew_ms).map(Option::unwrap);
        let mut source = Migration { phase: Phase::Completed, failure: None, ..source };
        source.stats.downtime_us = Some(42_031_000);
        destination.timeline[1..].iter_mut().for_each(|mark| mark.at_us += 42_000_000);
        script.says("b", Some((Running, 2)), Some(destination));
        script.says("a", None, Some(source));
        assert_eq!(downtime_ms(&script, &attempt), Some(42_031));
    }
}

#[test]
fn an_outcome_is_still_told_once_its_hosts_have_rebooted_and_the_controller_has_restarted() {
    let (mut script, attempt) = Script::draining();
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    script.says("a", Some((Running, 2)), failed(&attempt, VmOutcome::Stayed));
    let mut told = script.fleet.migration(attempt.id).unwrap();
    (told.stats.lacks_source_counts, told.stats.lacks_destination_counts) = (true, true);
    for _ in 0..2 {
        script = script.with_a_new_controller();
        script.reboots("a");
        script.reboots("b");
        assert_eq!(script.fleet.migration(attempt.id), Ok(told.clone()));
        assert_eq!(script.fleet.migrations(), std::slice::from_ref(&told));
    }
}

#[test]
fn a_vm_neither_moves_nor_boots_while_it_is_being_destroyed() {
    let mut script = Script::new();
    let target = script.fleet.destroy_vm("vm").unwrap();
    script.drain("a");
    assert_eq!(script.step(), []);
    let refusal = Error::Destroying("vm".into());
    assert_eq!(script.fleet.migrate_vm("vm", Default::default()), Err(refusal.clone()));
    script.says("a", None, None);
    assert_eq!(script.fleet.start_vm(StartVm { spec: spec(), host: None }), Err(refusal));
    assert_eq!(script.fleet.vms(), []);
    script.fleet.confirm_destroyed(&target).unwrap();
    script.fleet.start_vm(StartVm { spec: spec(), host: None }).unwrap();
}

#[test]
fn a_vm_that_could_not_be_destroyed_is_still_listed_by_the_next_controller() {
    let mut script = Script::new();
    script.fleet.handle_unreachable("a", "cut off");
    let target = script.fleet.destroy_vm("vm").unwrap();
    assert!(matches!(script.fleet.confirm_destroyed(&target), Err(Error::Silent { .. })));
    assert_eq!(script.with_a_new_controller().fleet.vm_states(), [Running]);
}

#[test]
fn a_vm_that_has_booted_is_listed_though_its_host_has_not_reported_since() {
    let mut script = Script::without_the_vm();
    let boot = script.fleet.start_vm(StartVm { spec: spec(), host: Some("b".into()) }).unwrap();
    script.fleet.handle_unreachable("b", "cut off");
    script.fleet.booted_as(&boot, 1);
    let [vm] = script.fleet.vms().try_into().expect("it is not listed");
    assert_eq!((&*vm.host, vm.state), ("b", Running));
    assert!(vm.reason.unwrap().contains("does not answer"));
    script.reboots("b");
    shown_as(&script, "failed");
}

#[test]
fn a_vm_is_unknown_once_its_host_has_long_been_silent() {
    let mut script = Script::new();
    script.fleet.handle_unreachable("a", "cut off");
    script.step();
    assert_eq!(script.fleet.vm_states(), [Running]);
    script.now_ms += hosts::silences::LAST_WORD_MS;
    script.step();
    assert!(shown_as(&script, "unknown").contains("`a`"));
    script.says("a", Some((Running, 1)), None);
    assert_eq!(script.fleet.vm_states(), [Running]);
}

#[test]
fn a_vm_that_only_an_old_store_tells_of_is_unknown_until_its_host_is_heard() {
    let mut script = Script::new();
    script.add("c");
    let mut script = script.with_a_new_controller();
    script.fleet.handle_old_store("b", 5);
    let mut script = script.with_a_new_controller();
    script.says("b", None, None);
    ["a", "c"].into_iter().for_each(|host| script.fleet.handle_unreachable(host, "cut off"));
    assert!(shown_as(&script, "unknown").contains("`a` or `c`"));
    script.fleet.confirm_hosts();
    script.fleet.uncordon("a").unwrap();
    shown_as(&script, "unknown");

    script.says("a", Some((Running, 1)), None);
    let mut script = script.with_a_new_controller();
    script.fleet.handle_unreachable("a", "cut off");
    assert_eq!(script.fleet.vm_states(), [Running]);
}

#[test]
fn a_held_copy_whose_pages_a_guest_needs_is_not_discarded_and_its_drain_waits() {
    let (mut script, attempt) = Script::draining();
    script.says("b", Some((VmState::Postcopy, 2)), Some(going(&attempt, Phase::PostcopyActive)));
    script.says("a", Some((VmState::Held, 2)), failed(&attempt, VmOutcome::InDoubt));
    let discard = |script: &Script| script.fleet.resolve_vm("vm", ResolveVm { resume: false });
    assert!(matches!(discard(&script), Err(Error::Serving { .. })));
    assert_eq!(script.progress("a"), Drain::Draining);

    script.fleet.handle_unreachable("b", "cut off");
    assert!(matches!(discard(&script), Err(Error::Silent { .. })));
    script.fleet.remove_host("b").unwrap();
    discard(&script).unwrap();
}

#[test]
fn nor_is_it_discarded_because_another_host_holds_a_copy_with_a_higher_epoch() {
    let (mut script, attempt) = Script::draining();
    script.says("b", Some((VmState::Postcopy, 2)), Some(going(&attempt, Phase::PostcopyActive)));
    script.says("a", Some((VmState::Held, 2)), failed(&attempt, VmOutcome::InDoubt));
    script.add("c");
    script.says("c", Some((VmState::Held, 9)), None);
    let discard = |vm| script.fleet.resolve_vm(vm, ResolveVm { resume: false });
    assert!(matches!(discard("vm@a"), Err(Error::Serving { .. })));
    assert_eq!(discard("vm@c").unwrap().0.host, "c");
}

#[test]
fn a_vm_that_could_not_be_reported_or_moved_is_not_booted() {
    let mut script = Script::without_the_vm();
    let flaws: [fn(&mut VmSpec); 3] = [
        |it| it.settings = (0..124).fold(it.settings.take(), |inner, _| vec![inner].into()),
        |it| it.parameters.streams = 0,
        |it| it.parameters.bandwidth = Some(0),
    ];
    for flaw in flaws {
        let mut spec = spec();
        flaw(&mut spec);
        let boot = script.fleet.start_vm(StartVm { spec, host: None });
        assert!(matches!(boot, Err(Error::Invalid(_))));
    }
}

#[test]
fn a_big_fleets_list_has_only_the_latest_moves_and_the_others_are_found_by_their_ids() {
    let (mut script, attempt) = Script::draining();
    for number in 1..=6 {
        let source = format!("h{number}");
        script.add(&source);
        let view = |id| {
            let attempt =
                Attempt { id: MigrationId(id), source: source.clone(), ..attempt.clone() };
            going(&attempt, Phase::Completed)
        };
        let migrations = (number * 2000..(number + 1) * 2000).map(view).collect();
        script.fleet.handle_report(Report { migrations, ..script.report(&source, None, None) });
    }
    let listed = script.fleet.migrations();
    assert_eq!((listed.len(), listed[0].id), (10_001, attempt.id));
    script.fleet.migration(MigrationId(2000)).unwrap();
}

#[test]
fn a_move_gets_an_outcome_though_its_controller_and_both_hosts_forget_it() {
    let (mut script, attempt) = Script::draining();
    for _ in 0..2 {
        script = script.with_a_new_controller();
        script.reboots("a");
        script.reboots("b");
        assert_eq!(failure(&script, &attempt).unwrap().vm_outcome, VmOutcome::InDoubt);
        assert_eq!(Vec::from_iter(script.fleet.migrations().iter().map(|it| &*it.vm)), ["vm"]);
    }
}

fn is_busy(script: &mut Script, host: &str, copy: Option<(VmState, u64)>) {
    let mut busy = script.report(host, copy, None);
    busy.watermark.busy = 1;
    script.fleet.handle_report(busy);
}

#[test]
fn a_move_that_its_controller_never_sent_has_stayed_once_its_source_vouches_for_that() {
    let mut script = Script::new();
    script.drain("a");
    let attempt = script.expect_move();
    let vm_outcome = |script: &Script| failure(script, &attempt).unwrap().vm_outcome;
    let mut script = script.with_a_new_controller();
    script.fleet.handle_unreachable("a", "cut off");
    script.says("b", None, None);
    assert_eq!(vm_outcome(&script), VmOutcome::InDoubt);
    script.fleet.handle_unreachable("b", "cut off");
    is_busy(&mut script, "a", Some((Running, 1)));
    assert_eq!(vm_outcome(&script), VmOutcome::InDoubt);
    script.says("a", Some((Running, 1)), None);
    let script = script.with_a_new_controller();
    assert_eq!((vm_outcome(&script), script.store.orders.len()), (VmOutcome::Stayed, 0));
}

#[test]
fn c22_a_source_with_no_postcopy_timeout_is_told_that_its_destination_was_removed() {
    let (mut script, attempt) = Script::draining();
    let mut view = going(&attempt, Phase::PostcopyPaused);
    view.parameters.postcopy_timeout_ms = None;
    script.says("a", Some((VmState::Leaving, 2)), Some(view));
    script.fleet.handle_unreachable("b", "switched off");
    assert_eq!(script.step(), []);
    script.fleet.remove_host("b").unwrap();
    let repair = Repair::StopWaiting(attempt.id);
    assert_eq!(script.step(), [Order::Repair { host: "a".into(), repair }]);
}

#[test]
fn m29_a_move_that_was_never_sent_has_stayed_though_its_vm_moves_before_its_source_is_idle() {
    let mut script = Script::new();
    script.drain("a");
    let unsent = script.expect_move();
    let mut script = script.with_a_new_controller();
    script.says("b", None, None);
    is_busy(&mut script, "a", Some((Running, 1)));
    let next = script.expect_move();
    assert_eq!(failure(&script, &unsent).unwrap().vm_outcome, VmOutcome::InDoubt);
    let mut script = script.with_a_new_controller();
    script.fleet.handle_unreachable("b", "cut off");
    script.says("a", None, Some(going(&next, Phase::Completed)));
    assert_eq!(failure(&script, &unsent).unwrap().vm_outcome, VmOutcome::Stayed);
}

#[test]
fn a_move_whose_hosts_were_silent_at_first_gets_its_true_outcome() {
    let (script, attempt) = Script::draining();
    let mut script = script.with_a_new_controller();
    ["a", "b"].into_iter().for_each(|host| script.fleet.handle_unreachable(host, "cut off"));
    assert_eq!(failure(&script, &attempt).unwrap().vm_outcome, VmOutcome::InDoubt);
    script.says("b", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
    let script = script.with_a_new_controller();
    assert_eq!((failure(&script, &attempt), script.store.orders.len()), (None, 0));
}

#[test]
fn e26_a_drain_waits_for_the_last_source_to_end_its_copy() {
    drain_just_after_a_move(false);
}

#[test]
fn e26_so_does_a_leader_that_took_over_after_that_move() {
    drain_just_after_a_move(true);
}

fn drain_just_after_a_move(is_taken_over: bool) {
    let (mut script, attempt) = Script::draining();
    let complete = |script: &mut Script| {
        script.says("b", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
        script.says("a", Some((VmState::Leaving, 2)), Some(going(&attempt, Phase::Completed)));
    };
    script.now_ms += 10_000;
    complete(&mut script);
    if is_taken_over {
        script = script.with_a_new_controller();
        complete(&mut script);
    }
    script.fleet.uncordon("a").unwrap();
    script.drain("b");
    let progress = script.progress("b");
    assert!(!matches!(progress, Drain::Blocked { .. }), "{progress:?}");

    // As when its libvirtd is down.
    script.now_ms += 10_000;
    let Drain::Blocked { blockers } = script.progress("b") else { panic!("it waits for ever") };
    assert!(blockers[0].reason.contains("has a copy of it already"), "{blockers:?}");
}

#[test]
fn a_vm_that_died_with_a_removed_host_stays_failed_when_that_name_is_added_again() {
    let mut script = Script::new();
    script.fleet.handle_unreachable("a", "off");
    script.fleet.remove_host("a").unwrap();
    script.fleet.add_host("a", AddHost::at(([127, 0, 0, 1], 1).into())).unwrap();
    shown_as(&script, "failed");
}

#[test]
fn a_vm_is_not_listed_on_the_host_that_it_has_left_though_nobody_answers() {
    let (script, _) = moved_unseen();
    let mut script = script.with_a_new_controller();
    ["a", "b", "c"].into_iter().for_each(|host| script.fleet.handle_unreachable(host, "cut off"));
    shown_as(&script, "unknown");
    assert_eq!(script.fleet.vms()[0].host, "c");
}

#[test]
fn with_an_old_store_a_vm_may_have_gone_on_to_any_host_that_was_not_heard() {
    let (mut script, attempt) = moved_unseen();
    script.fleet.handle_old_store("a", 5);
    let mut script = script.with_a_new_controller();
    script.says("a", None, Some(going(&attempt, Phase::Completed)));
    ["b", "c"].into_iter().for_each(|host| script.fleet.handle_unreachable(host, "cut off"));
    assert!(shown_as(&script, "unknown").contains("`c` or `b`"));
}

#[test]
fn a_silence_is_timed_across_leaders_and_then_both_hosts_of_a_move_are_named() {
    let (mut script, _) = Script::draining();
    for _ in 0..=10 {
        ["a", "b"].into_iter().for_each(|host| script.fleet.handle_unreachable(host, "cut off"));
        assert_eq!(script.fleet.vm_states(), [VmState::Leaving]);
        script.step();
        script.now_ms += hosts::silences::LAST_WORD_MS / 10;
        script = script.with_a_new_controller();
    }
    // Not even a leader whose clock is far behind believes the last word again.
    script.now_ms = 0;
    ["a", "b"].into_iter().for_each(|host| script.fleet.handle_unreachable(host, "cut off"));
    script.step();
    assert!(shown_as(&script, "unknown").contains("`a` or `b`"));
}

#[test]
fn a_reason_stays_short_however_many_hosts_may_have_the_vm() {
    let mut script = Script::new();
    let hosts = Vec::from_iter((0..200).map(|number| format!("host{number}")));
    hosts.iter().for_each(|host| script.add(host));
    let mut script = script.with_a_new_controller();
    ["a", "b"].into_iter().for_each(|host| script.reboots(host));
    hosts.iter().for_each(|host| script.fleet.handle_unreachable(host, "cut off"));
    let reason = shown_as(&script, "unknown");
    assert!(reason.len() < 300 && reason.contains("any other that does not answer"), "{reason}");
}

#[test]
fn a_lost_vm_is_one_failure_of_the_rollout_whichever_leaders_see_its_move_end() {
    for is_the_proxys in [false, true] {
        let (ordering, attempt) = Script::draining();
        let mut script = if is_the_proxys { Script::new() } else { ordering };
        script.says("b", Some((Incoming, 2)), Some(going(&attempt, Phase::Active)));
        script.says("a", Some((VmState::Leaving, 2)), Some(going(&attempt, Phase::Active)));
        script.fleet.start_rollout(Default::default(), 0).unwrap();
        for _ in 0..2 {
            script = script.with_a_new_controller();
            script.reboots("a");
            script.says("b", Some((Failed, 2)), failed(&attempt, VmOutcome::Lost));
            assert_eq!(script.fleet.rollout().unwrap().failures, 1);
        }
    }
}

#[test]
fn a_vms_moves_keep_their_order_under_any_leader_and_any_clock() {
    let (mut script, first) = Script::draining();
    let mut stayed = failed(&first, VmOutcome::Stayed).unwrap();
    stayed.timeline.push(Mark { milestone: Milestone::Started, at_us: u64::MAX / 2 });
    script.says("b", None, Some(stayed.clone()));
    script.says("a", Some((Running, 2)), Some(stayed.clone()));
    let second = script.fleet.migrate_vm("vm", Default::default()).unwrap();
    let ids = [first.id, second.attempt.id];
    script.fleet.finished(&Order::Move(second.into()), stayed.failure);
    let listed = script.with_a_new_controller().fleet.migrations();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.id)), ids);
}

#[test]
fn a_destroy_that_cannot_reach_the_destination_says_that_it_killed_the_held_copy() {
    let (mut script, attempt) = Script::draining();
    script.fleet.handle_unreachable("b", "cut off");
    script.says("a", Some((VmState::Held, 2)), failed(&attempt, VmOutcome::InDoubt));
    let target = script.fleet.destroy_vm("vm").unwrap();
    script.says("a", None, failed(&attempt, VmOutcome::InDoubt));
    let words = script.fleet.confirm_destroyed(&target).unwrap_err().to_string();
    assert!(words.starts_with("the copy on host `a` was killed, but VM `vm` may be on host `b`"));
}

#[test]
fn a_doubt_that_a_leader_of_f0f1ece6_has_counted_and_not_yet_told_is_not_counted_again() {
    let (mut script, attempt) = Script::draining();
    script.fleet.start_rollout(Default::default(), 0).unwrap();
    for _ in 0..2 {
        script.fleet.handle_unreachable("b", "off");
        script.says("a", Some((VmState::Held, 2)), failed(&attempt, VmOutcome::InDoubt));
        assert_eq!(script.fleet.rollout().unwrap().failures, 1);
        let Fleet { moves, changes, .. } = &mut script.fleet;
        moves.amend_order(attempt.id, changes, |it| (it.is_counted, it.testimony) = (None, None));
        script = script.with_a_new_controller();
    }
}
