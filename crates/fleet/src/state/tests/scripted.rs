//! The state machine against scripted agents, in the orders of events that real ones seldom hit.

use decant_api::agent::{Attempt, Resolve};
use decant_api::controller::{Drain, ResolveVm, StartDrain, StartVm};
use decant_api::rollout::{Stage, StartRollout};
use decant_api::{Failure, FailureKind, Mark, Milestone, Phase, VmSpec, VmState};

use super::script::{Script, failed, going, spec};
use crate::state::*;
use VmState::{Failed, Held, Incoming, Leaving, Postcopy, Running};

fn release(resume: bool) -> [Order; 1] {
    let repair = Repair::Resolve("vm".into(), Resolve { epoch: 2, resume, is_elsewhere: false });
    [Order::Repair { host: "a".into(), repair }]
}

/// The destination gave the outcome, and has rebooted since.
#[test]
fn m19_a_new_controller_resolves_a_held_copy_by_the_stored_outcome() {
    for vm_outcome in [Some(VmOutcome::Stayed), Some(VmOutcome::Lost), None] {
        let (mut script, attempt) = Script::draining();
        script.fleet.handle_unreachable("a", "its agent is down");
        let completed = Some(going(&attempt, Phase::Completed));
        script.says("b", None, vm_outcome.map_or(completed, |it| failed(&attempt, it)));
        script.step();
        let mut script = script.with_a_new_controller();
        script.says("a", Some((Held, 2)), failed(&attempt, VmOutcome::InDoubt));
        let resumes = vm_outcome == Some(VmOutcome::Stayed);
        if resumes {
            script.fleet.handle_unreachable("b", "it reboots");
            assert_eq!(script.step(), [], "`b` has yet to show that it has no copy");
        }
        script.reboots("b");
        assert_eq!(script.step(), release(resumes), "{vm_outcome:?}");
    }
}

#[test]
fn drained_waits_for_the_last_page() {
    let (mut script, attempt) = Script::draining();
    script.says("b", Some((Postcopy, 2)), Some(going(&attempt, Phase::PostcopyActive)));
    assert_eq!(script.progress("a"), Drain::Draining);
    assert_eq!(script.fleet.vms()[0].host, "b");
    let mut done = going(&attempt, Phase::Completed);
    done.stats.downtime_us = Some(1000);
    script.says("a", None, Some(done));
    assert_eq!(script.progress("a"), Drain::Drained);
}

#[test]
fn the_next_move_does_not_wait_until_the_source_has_ended_the_last_ones_copy() {
    let mut script = Script::without_the_vm();
    let spec = |number| decant_api::VmSpec::new(&format!("vm{number}"), 1, "vmm");
    let copy = |number| {
        let (spec, host) = (spec(number), "a".into());
        decant_api::Vm { spec, host, epoch: 1, state: Running, reason: None }
    };
    let mut source = Report { vms: (0..20).map(copy).collect(), ..script.report("a", None, None) };
    script.fleet.handle_report(source.clone());
    script.fleet.handle_report(Report { capacity_mib: 99, ..script.report("b", None, None) });
    script.drain("a");
    let mut orders = script.step();
    while let Some(order) = orders.pop() {
        let Order::Move(outgoing) = &order else { panic!("{order:?}") };
        let copy = source.vms.iter_mut().find(|it| it.spec.name == outgoing.attempt.vm.name);
        let copy = copy.unwrap();
        (copy.state, copy.epoch) = (Leaving, outgoing.attempt.epoch);
        source.migrations.push(going(&outgoing.attempt, Phase::Active));
        script.fleet.handle_report(source.clone());
        script.fleet.finished(&order, None);
        orders.extend(script.step());
    }
    assert_eq!(source.migrations.len(), 12);

    source.migrations[0].phase = Phase::Completed;
    script.fleet.handle_report(source);
    assert!(matches!(script.step()[..], [Order::Move(_)]));
}

#[test]
fn a_source_that_rebooted_in_postcopy_is_drained_only_once_the_vm_has_failed() {
    let (mut script, attempt) = Script::draining();
    script.says("b", Some((Postcopy, 2)), Some(going(&attempt, Phase::PostcopyPaused)));
    script.reboots("a");
    assert_eq!(script.progress("a"), Drain::Draining);
    script.says("b", Some((Failed, 2)), failed(&attempt, VmOutcome::Lost));
    assert_eq!(script.progress("a"), Drain::Drained);
    assert_eq!(script.fleet.vms()[0].state, Failed);
}

#[test]
fn an_empty_host_is_not_drained_while_unsaved_silent_or_busy() {
    let mut script = Script::new();
    script.says("b", Some((Failed, 1)), None);
    script.fleet.drain("b").unwrap();
    assert_eq!(script.progress("b"), Drain::Draining);
    script.fleet.handle_saved(script.fleet.changes_made());
    assert_eq!(script.progress("b"), Drain::Drained);

    script.fleet.handle_unreachable("b", "cut off");
    assert!(matches!(script.progress("b"), Drain::Blocked { .. }));
    let mut busy = script.report("b", None, None);
    busy.watermark.busy = 1;
    script.fleet.handle_report(busy);
    assert_eq!(script.progress("b"), Drain::Draining);
}

#[test]
fn a_host_that_may_have_unlisted_guests_is_unhealthy_and_fails_a_dry_run() {
    let mut script = Script::new();
    let mut report = script.report("b", None, None);
    report.unlisted = Some("its libvirtd\ndoes not answer".into());
    script.fleet.handle_report(report);
    let host = script.fleet.overview(0).hosts.into_iter().find(|it| it.host == "b").unwrap();
    assert!(host.condition.is_unhealthy());
    assert_eq!(host.blockers[0].reason, "its libvirtd does not answer");
    assert_eq!(script.fleet.drain_plan("b", 0).unwrap().blockers, host.blockers);
}

#[test]
fn a_host_is_not_drained_while_an_order_may_yet_put_a_vm_on_it() {
    let mut script = Script::without_the_vm();
    let boot = script.fleet.start_vm(StartVm { spec: spec(), host: Some("b".into()) }).unwrap();
    script.drain("b");
    script.fleet.cordon("a").unwrap();
    assert_eq!(script.progress("b"), Drain::Draining);

    script.says("b", Some((Running, 1)), None);
    script.fleet.booted(&boot);
    assert_ne!(script.progress("b"), Drain::Drained);
}

#[test]
fn a_failed_move_is_retried_elsewhere_with_a_new_epoch_and_ticket() {
    let (mut script, first) = Script::draining();
    script.add("c");
    script.says("b", None, failed(&first, VmOutcome::Stayed));
    script.says("a", Some((Running, 2)), failed(&first, VmOutcome::Stayed));
    let second = script.expect_move();
    assert_eq!((&*second.destination, second.epoch), ("c", 3));
    assert_ne!(second.ticket, first.ticket);
}

#[test]
fn a_drains_brownout_goal_comes_before_a_rollouts() {
    let ordered = |of_drain, of_rollout| {
        let mut script = Script::new();
        let mut rollout = StartRollout { hosts: vec!["a".into()], ..StartRollout::default() };
        rollout.policy.max_brownout_ms = of_rollout;
        script.fleet.start_rollout(rollout, 0).unwrap();
        script
            .fleet
            .drain_with("a", StartDrain { max_brownout_ms: of_drain, ..StartDrain::default() })
            .unwrap();
        // Asking again without a goal keeps the first.
        script.drain("a");
        script.expect_move()
    };
    let goal = |of_drain, of_rollout| ordered(of_drain, of_rollout).parameters.max_brownout_ms;
    assert_eq!([goal(None, None), goal(None, Some(500)), goal(Some(0), Some(500))], [100, 500, 0]);
}

#[test]
fn a_vm_that_booted_by_a_slow_clock_is_not_stale_where_its_name_is_remembered() {
    let mut script = Script::new();
    let report = script.report("b", None, None);
    script.fleet.handle_report(Report { highest_epoch: 3_600_000, ..report });
    script.drain("a");
    assert_eq!(script.expect_move().epoch, 3_600_001);
}

#[test]
fn a_new_controller_gives_a_host_its_time_to_patch_whatever_its_clock_says() {
    const DAY_MS: u64 = 86_400_000;
    for new_clock_ms in [0, 2 * DAY_MS] {
        let mut script = Script::new();
        script.now_ms = DAY_MS;
        let rollout = StartRollout { hosts: vec!["b".into()], ..StartRollout::default() };
        let timeout_ms = rollout.policy.patch_timeout_ms;
        script.fleet.start_rollout(rollout, DAY_MS).unwrap();
        for _ in 0..4 {
            script.fleet.handle_saved(script.fleet.changes_made());
            script.step();
        }

        let mut script = script.with_a_new_controller();
        script.says("a", Some((Running, 1)), None);
        script.fleet.handle_unreachable("b", "rebooting");
        let mut stage_after = |ms| {
            script.now_ms = new_clock_ms + ms;
            script.step();
            script.fleet.rollout().unwrap().hosts.remove(0).stage
        };
        assert_eq!([stage_after(0), stage_after(timeout_ms - 1)], [const { Stage::Patching }; 2]);
        assert!(matches!(stage_after(timeout_ms), Stage::Failed { .. }));
    }
}

#[test]
fn a_blocked_drain_goes_on_when_its_destination_returns() {
    let (mut script, first) = Script::draining();
    script.fleet.handle_unreachable("b", "cut off");
    script.says("a", Some((Running, 2)), failed(&first, VmOutcome::Stayed));
    assert_eq!(script.progress("a"), Drain::Draining);
    script.now_ms += 1000;
    assert!(script.blocker().contains("the line broke"));
    script.reboots("b");
    assert_eq!(script.expect_move().destination, "b");
}

#[test]
fn a_new_controller_catches_up_and_then_cancels_a_half_told_attempt() {
    let (old, attempt) = Script::draining();
    let mut script = old.with_a_new_controller();
    script.says("a", Some((Running, 1)), None);
    assert_eq!(script.step(), []);

    script.says("b", Some((Incoming, 2)), Some(going(&attempt, Phase::Setup)));
    let cancel = Order::Repair { host: "b".into(), repair: Repair::Cancel(attempt.id) };
    assert_eq!(script.step(), [cancel]);
    assert_eq!(script.step(), []);
    // After an operator's cancel a VM waits a minute. After this one it must not.
    let failure = Failure {
        kind: FailureKind::Cancelled,
        vm_outcome: VmOutcome::Stayed,
        message: String::new(),
    };
    script.says(
        "b",
        None,
        Some(Migration { failure: Some(failure), ..going(&attempt, Phase::Cancelled) }),
    );
    assert_eq!(script.expect_move().epoch, 3);
}

#[test]
fn a_drain_that_is_repeated_after_a_cancel_does_not_wait_though_the_move_had_yet_to_end() {
    for is_repeated_after_it in [true, false] {
        let (mut script, attempt) = Script::draining();
        script.drain("a");
        script.fleet.note_cancel(attempt.id);
        if is_repeated_after_it {
            script.drain("a");
        }
        let (kind, vm_outcome) = (FailureKind::Cancelled, VmOutcome::Stayed);
        let failure = Some(Failure { kind, vm_outcome, message: String::new() });
        let cancelled = Some(Migration { failure, ..going(&attempt, Phase::Cancelled) });
        script.says("a", Some((Running, 2)), cancelled.clone());
        script.says("b", None, cancelled);
        assert_eq!(script.step().len(), usize::from(is_repeated_after_it));
    }
}

#[test]
fn a_cancel_backs_off_though_an_earlier_one_was_overruled_or_the_move_was_redirected() {
    for is_redirected in [false, true] {
        let (mut script, attempt) = Script::draining();
        if is_redirected {
            script.fleet.moves.get_mut(attempt.id).unwrap().redirect =
                Some(moves::record::Redirect::SlowPath);
        } else {
            script.fleet.note_cancel(attempt.id);
            script.drain("a");
        }
        script.fleet.note_cancel(attempt.id);
        let (kind, vm_outcome) = (FailureKind::Cancelled, VmOutcome::Stayed);
        let failure = Some(Failure { kind, vm_outcome, message: String::new() });
        let cancelled = Some(Migration { failure, ..going(&attempt, Phase::Cancelled) });
        script.says("a", Some((Running, 2)), cancelled.clone());
        script.says("b", None, cancelled);
        assert_eq!(script.step(), [], "{is_redirected}");
    }
}

#[test]
fn a_destination_is_not_left_waiting_in_the_handover_once_the_vm_has_stayed() {
    let (mut script, attempt) = Script::draining();
    script.says("b", Some((Incoming, 2)), Some(going(&attempt, Phase::Handover)));
    assert_eq!(script.step(), []);
    script.says("a", Some((Running, 2)), failed(&attempt, VmOutcome::Stayed));
    let cancel = Order::Repair { host: "b".into(), repair: Repair::Cancel(attempt.id) };
    assert_eq!(script.step(), [cancel]);
}

fn in_doubt() -> (Script, Attempt) {
    let (mut script, attempt) = Script::draining();
    script.fleet.handle_unreachable("b", "cut off");
    script.says("a", Some((Held, 2)), failed(&attempt, VmOutcome::InDoubt));
    assert_eq!(script.step(), []);
    (script, attempt)
}

#[test]
fn a_held_copy_is_settled_by_its_destinations_word() {
    let (mut script, attempt) = in_doubt();
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    assert_eq!(script.step(), release(true));

    let (mut script, attempt) = in_doubt();
    script.says("b", Some((Failed, 2)), failed(&attempt, VmOutcome::Lost));
    assert_eq!(script.step(), release(false));

    let (mut script, attempt) = in_doubt();
    script.says("b", Some((Postcopy, 2)), Some(going(&attempt, Phase::PostcopyPaused)));
    assert_eq!(script.step(), []);
    let refusal = script.fleet.resolve_vm("vm", ResolveVm { resume: true });
    assert!(matches!(refusal, Err(Error::SecondCopy { .. })));
    script.says("b", Some((Running, 2)), None);
    assert_eq!(script.step(), release(false));
}

#[test]
fn a_held_copy_is_discarded_once_a_destination_that_ran_the_guest_is_back_without_it() {
    let (mut script, attempt) = in_doubt();
    let mut view = going(&attempt, Phase::PostcopyPaused);
    view.timeline.push(Mark { milestone: Milestone::Resumed, at_us: 1 });
    script.says("b", Some((Postcopy, 2)), Some(view));
    assert_eq!(script.step(), []);
    script.fleet.handle_unreachable("b", "no power");
    assert_eq!(script.step(), []);
    script.says("b", None, None);
    assert_eq!(script.step(), release(false));
}

#[test]
fn a_held_copy_is_never_resumed_once_either_host_has_told_any_leader_that_the_guest_ran() {
    for (teller, is_removed) in [("a", false), ("a", true), ("b", false), ("b", true)] {
        let (mut script, attempt) = Script::draining();
        let (mut arrival, mut end) =
            (going(&attempt, Phase::PostcopyActive), failed(&attempt, VmOutcome::InDoubt).unwrap());
        match teller {
            "a" => end.stats.downtime_us = Some(1),
            _ => arrival.timeline.push(Mark { milestone: Milestone::Resumed, at_us: 1 }),
        }
        script.says("b", Some((Postcopy, 2)), Some(arrival.clone()));
        let mut script = script.with_a_new_controller();
        script.says("a", Some((Held, 2)), Some(end.clone()));
        match is_removed {
            true => script.fleet.remove_host("b").unwrap(),
            false => script.reboots("b"),
        }
        let refusal = script.fleet.resolve_vm("vm", ResolveVm { resume: true }).unwrap_err();
        assert!(refusal.to_string().contains("may be stale"), "{refusal}");
        assert_eq!(script.fleet.migration(attempt.id).unwrap().timeline, arrival.timeline);
        script.fleet.resolve_vm("vm", ResolveVm { resume: false }).unwrap();
        assert_eq!(script.step(), release(false)[..usize::from(!is_removed)]);
        script.says("a", None, Some(end));
        let reason = script.fleet.vms().remove(0).reason.unwrap();
        assert!(reason.contains("host `b`, where it last ran"), "{reason}");
    }
}

/// The VM has moved to `b`, which has yet to report it at rest.
fn moved() -> Script {
    let (mut script, attempt) = Script::draining();
    let mut end = going(&attempt, Phase::Completed);
    end.stats.downtime_us = Some(1);
    script.says("a", None, Some(end));
    script
}

fn listed_by_a_deaf_leader(script: Script) -> Vm {
    let mut fleet = script.with_a_new_controller().fleet;
    ["a", "b"].into_iter().for_each(|host| fleet.handle_unreachable(host, "cut off"));
    fleet.vms().remove(0)
}

#[test]
fn a_vm_is_shown_as_failed_only_once_the_next_leader_would_agree() {
    for busy in [0, 1] {
        let mut script = Script::new();
        let mut report = Report { boot_id: "second".into(), ..script.report("a", None, None) };
        report.watermark.busy = busy;
        script.fleet.handle_report(report);
        let (shown, count) = script.fleet.vm_snapshot_to_save();
        assert!(shown.iter().map(|it| it.state).eq([Failed]));
        let saved = script.fleet.take_changes().0.into_iter().take(count as usize);
        saved.for_each(|change| script.store.apply(change));
        assert_ne!(listed_by_a_deaf_leader(script).state, Running);
    }
}

#[test]
fn a_move_to_a_host_that_schedules_its_shutdown_is_cancelled_while_it_is_in_precopy() {
    for phase in [Phase::Active, Phase::PostcopyActive] {
        let (mut script, attempt) = Script::draining();
        script.says("a", Some((Leaving, 2)), Some(going(&attempt, phase)));
        let report = script.report("b", Some((Incoming, 2)), Some(going(&attempt, phase)));
        script.fleet.handle_report(Report { is_shutdown_scheduled: true, ..report });
        let cancel = Order::Repair { host: "a".into(), repair: Repair::Cancel(attempt.id) };
        let orders = [script.step(), script.step()].concat();
        assert_eq!(orders, Vec::from_iter((phase == Phase::Active).then_some(cancel)));
        assert!(script.fleet.host("b").unwrap().may_reboot.is_some());
    }
}

#[test]
fn an_old_move_does_not_carry_off_a_later_vm_of_that_name_whatever_its_epoch() {
    let mut script = moved();
    script.says("b", Some((Running, 2)), None);
    let target = script.fleet.destroy_vm("vm").unwrap();
    script.says("b", None, None);
    script.fleet.confirm_destroyed(&target).unwrap();
    script.says("a", Some((Running, 1)), None);
    let vm = listed_by_a_deaf_leader(script);
    assert_eq!((&*vm.host, vm.state), ("a", Running));
}

#[test]
fn a_vm_may_be_on_either_host_of_a_move_that_was_stored_with_no_change_to_the_registry() {
    let before = Script::new().with_a_new_controller().store.vms;
    let mut script = moved().with_a_new_controller();
    script.store.vms = before;
    for outcome in script.store.outcomes.values_mut() {
        let mut stored = serde_json::to_value(&outcome).unwrap();
        stored.as_object_mut().unwrap().remove("is_registered");
        *outcome = serde_json::from_value(stored).unwrap();
    }
    let vm = listed_by_a_deaf_leader(script);
    assert_eq!(vm.state, VmState::Unknown);
    assert!(vm.reason.as_ref().unwrap().contains("host `a` or `b`"), "{vm:?}");
}

#[test]
fn a_vm_whose_move_to_a_silent_host_has_completed_is_not_listed_as_incoming() {
    let mut script = moved();
    script.fleet.handle_unreachable("b", "cut off");
    assert_eq!(script.fleet.vm_states(), [VmState::Unknown]);
    assert_eq!(listed_by_a_deaf_leader(script).host, "b");
}

#[test]
fn a_vm_whose_move_to_a_silent_host_has_completed_is_named_as_not_back() {
    use decant_api::rebalance::{RebalanceGoal, StartRebalance};
    let mut script = moved();
    script.fleet.handle_unreachable("b", "cut off");
    script.fleet.uncordon("a").unwrap();
    script.step();
    script.fleet.tell(EventRecorder::default().poll(&script.fleet), 1);
    let (goal, host) = (RebalanceGoal::Back, Some("a".into()));
    let request = StartRebalance { goal, host, ago_ms: None, rollout: None, max_concurrent: None };
    script.fleet.start_rebalance(&request).unwrap();
    script.step();
    assert_eq!(script.fleet.rebalance().unwrap().stranded.count, 1);
}

#[test]
fn a_guest_that_its_vmm_has_stopped_is_as_alive_as_one_that_runs() {
    let (mut script, _) = in_doubt();
    script.says("b", Some((VmState::Paused, 2)), None);
    let refusal = script.fleet.resolve_vm("vm", ResolveVm { resume: true });
    assert!(matches!(refusal, Err(Error::SecondCopy { .. })));
    assert_eq!(script.step(), release(false));

    let mut script = Script::new();
    script.says("a", Some((VmState::Paused, 1)), None);
    script.says("b", Some((Failed, 9)), None);
    let [vm] = script.fleet.vms().try_into().unwrap();
    assert_eq!((&*vm.host, vm.state), ("a", VmState::Paused));
}

#[test]
fn a_held_copy_does_not_linger_behind_a_successor_that_died_with_no_record_of_the_move() {
    let mut script = Script::new();
    script.says("a", Some((Held, 2)), None);
    script.says("b", Some((Failed, 1)), None);
    assert!(!script.step().contains(&release(false)[0]));
    script.says("b", Some((Failed, 2)), None);
    assert_eq!(script.step(), release(false));
}

/// Epochs start from the clock of the host that boots a VM, so an earlier VM's may be as high.
#[test]
fn a_held_copy_is_not_discarded_for_a_dead_vm_of_the_same_name() {
    for epoch in [2, 3_600_000] {
        let (mut script, attempt) = in_doubt();
        script.add("c");
        script.says("c", Some((Failed, epoch)), None);
        assert_eq!(script.step(), []);
        script.says("b", None, failed(&attempt, VmOutcome::Stayed));
        assert_eq!(script.step(), release(true));
    }
    let mut script = Script::new();
    script.says("a", Some((Held, 2)), None);
    script.says("b", Some((Failed, 3_600_000)), None);
    assert_eq!(script.step(), []);
}

#[test]
fn a_held_copy_whose_destination_forgot_is_left_to_an_operator() {
    let (mut script, _) = in_doubt();
    script.reboots("b");
    assert_eq!(script.step(), []);
    assert!(script.blocker().contains("decant vm resolve vm"));
}

#[test]
fn a_destination_that_reboots_in_precopy_raises_no_doubt() {
    let (mut script, attempt) = Script::draining();
    script.reboots("b");
    assert_eq!(script.fleet.migration(attempt.id).unwrap().failure, None);
    script.says("a", Some((Running, 2)), failed(&attempt, VmOutcome::Stayed));
    assert_eq!(
        script.fleet.migration(attempt.id).unwrap().failure.unwrap().vm_outcome,
        VmOutcome::Stayed
    );
}

#[test]
fn a_vm_that_went_down_with_its_host_is_listed_until_stopped() {
    let mut script = Script::new();
    script.reboots("a");
    assert_eq!(script.fleet.vms()[0].state, Failed);
    let target = script.fleet.destroy_vm("vm").unwrap();
    assert_eq!(script.fleet.holders(&target), [""; 0]);
    script.fleet.confirm_destroyed(&target).unwrap();
    assert_eq!(script.fleet.vms(), []);
}

#[test]
fn a_vm_whose_host_died_is_still_listed_by_the_next_controller() {
    let listed = |script: &Script| {
        let [vm] = script.fleet.vms().try_into().unwrap();
        (vm.state, vm.reason.unwrap())
    };
    let mut script = Script::new().with_a_new_controller();
    script.says("b", None, None);
    script.fleet.handle_unreachable("a", "cut off");
    assert!(matches!(script.fleet.destroy_vm("vm"), Err(Error::Silent { .. })));
    assert!(matches!(listed(&script), (Running, reason) if reason.contains("does not answer")));
    script.reboots("a");
    assert!(matches!(listed(&script), (Failed, reason) if reason.contains("no longer has it")));
    script.fleet.remove_host("a").unwrap();
    assert!(matches!(listed(&script), (Failed, reason) if reason.contains("removed")));
}

#[test]
fn a_vm_that_died_with_its_host_stays_dead_to_a_controller_that_cannot_hear_that_host() {
    let mut script = Script::new();
    script.reboots("a");
    script.step();
    let mut script = script.with_a_new_controller();
    script.says("b", None, None);
    script.fleet.handle_unreachable("a", "cut off");
    assert_eq!(script.fleet.vm_states(), [Failed]);
}

#[test]
fn a_vm_that_was_taken_for_dead_lives_to_the_next_controller_once_any_host_has_reported_it() {
    for (host, other, epoch) in [("a", "b", 1), ("b", "a", 1), ("b", "a", 2)] {
        let mut script = Script::new();
        script.says("a", None, None);
        script.step();
        script.says(host, Some((Running, epoch)), None);
        let mut script = script.with_a_new_controller();
        script.says(other, None, None);
        script.fleet.handle_unreachable(host, "cut off");
        let [vm] = script.fleet.vms().try_into().unwrap();
        assert_eq!((&*vm.host, vm.state), (host, Running));
    }
}

#[test]
fn nothing_that_a_host_reports_is_too_big_for_the_store() {
    let mut script = Script::new();
    let huge = "x".repeat(2 << 20);
    let mut report = script.report("b", Some((Running, 2)), None);
    report.vms.push(Vm { spec: VmSpec::new(&huge, 1, "vmm"), ..report.vms[0].clone() });
    report.vms[0].spec.settings = huge.into();
    script.fleet.handle_report(report);
    assert!(format!("{:?}", script.fleet.take_changes()).len() < 10_000);
}

#[test]
fn a_vm_is_not_called_failed_while_its_destinations_report_lags() {
    let mut script = Script::new();
    script.drain("a");
    let orders = script.step();
    let [Order::Move(outgoing)] = &orders[..] else { panic!("{orders:?}") };
    script.says("a", None, Some(going(&outgoing.attempt, Phase::Completed)));
    assert_eq!(script.fleet.unhealthy_vms(), []);
    script.says("b", Some((Incoming, 2)), Some(going(&outgoing.attempt, Phase::Handover)));
    script.fleet.finished(&orders[0], None);
    assert_eq!(script.fleet.unhealthy_vms(), []);
}

#[test]
fn a_move_that_falls_between_two_looks_is_told_once() {
    let (mut script, attempt) = Script::draining();
    let done = going(&attempt, Phase::Completed);
    let mut event_recorder = EventRecorder::default();
    let mut ends = |script: &Script| {
        let mut events = event_recorder.poll(&script.fleet);
        events.retain(|it| matches!(it, decant_api::events::EventKind::Migration(_)));
        events.len()
    };
    script.says("a", Some((Leaving, 2)), Some(going(&attempt, Phase::PostcopyActive)));
    script.says("b", Some((Running, 2)), Some(done.clone()));
    assert_eq!(ends(&script), 1);
    script.says("a", None, Some(done.clone()));
    assert_eq!(ends(&script), 0);
    script.says("a", None, Some(Migration { id: MigrationId(1), ..done }));
    assert_eq!([ends(&script), ends(&script)], [1, 0]);
}

#[test]
fn a_long_moves_plot_stays_short_and_even_and_keeps_its_end() {
    let (mut script, attempt) = Script::draining();
    let mut event_recorder = EventRecorder::default();
    for (tenths, phase) in (0..).zip([Phase::Active; 10_000].into_iter().chain([Phase::Completed]))
    {
        let mut report = script.report("a", Some((Leaving, 2)), Some(going(&attempt, phase)));
        report.watermark.clock_us = tenths * 100_000;
        script.fleet.handle_report(report);
        event_recorder.poll(&script.fleet);
    }
    let samples = event_recorder.samples(attempt.id);
    assert!((200..=400).contains(&samples.len()), "{}", samples.len());
    assert!(samples.windows(2).all(|pair| pair[1].at_ms - pair[0].at_ms <= 10_000));
    assert_eq!(samples.last().unwrap().phase, Phase::Completed);
}

#[test]
fn a_held_copy_is_not_resumed_while_its_destination_could_still_wake() {
    let (mut script, _) = in_doubt();
    let resume = ResolveVm { resume: true };
    assert!(matches!(script.fleet.resolve_vm("vm", resume), Err(Error::Silent { .. })));
    script.fleet.remove_host("b").unwrap();
    assert!(script.fleet.resolve_vm("vm", resume).is_ok());
}

#[test]
fn a_vm_is_listed_for_as_long_as_its_boot_takes_its_name() {
    let mut script = Script::without_the_vm();
    let start = || StartVm { spec: spec(), host: Some("b".into()) };
    let listed = |script: &Script| {
        Vec::from_iter(script.fleet.vms().into_iter().map(|vm| (vm.host, vm.state)))
    };
    // The agent dies in the launch, and its successor reports no VM.
    let boot = script.fleet.start_vm(start()).unwrap();
    script.says("b", None, None);
    assert_eq!(script.fleet.start_vm(start()), Err(Error::NameTaken("vm".into())));
    assert_eq!(listed(&script), [("b".into(), VmState::Starting)]);

    script.fleet.booted(&boot);
    assert_eq!(listed(&script), []);
    script.fleet.start_vm(start()).unwrap();
    script.says("b", Some((Running, 1)), None);
    assert_eq!(listed(&script), [("b".into(), Running)]);
}

#[test]
fn a_boot_that_went_unanswered_is_not_repeated_elsewhere() {
    let mut script = Script::without_the_vm();
    let start = || StartVm { spec: spec(), host: None };
    let boot = script.fleet.start_vm(start()).unwrap();
    script.fleet.handle_unreachable(&boot.host, "cut off");
    script.fleet.booted(&boot);
    assert!(matches!(script.fleet.start_vm(start()), Err(Error::Silent { .. })));
    script.says(&boot.host, None, None);
    assert!(script.fleet.start_vm(start()).is_ok());
}

#[test]
fn a_vm_is_not_called_stopped_while_a_host_that_may_have_it_was_never_heard() {
    let (old, attempt) = Script::draining();
    let mut script = old.with_a_new_controller();
    script.fleet.handle_unreachable("a", "cut off");
    script.says("b", Some((Incoming, 2)), Some(going(&attempt, Phase::Active)));
    let target = script.fleet.destroy_vm("vm").unwrap();
    assert_eq!(script.fleet.holders(&target), ["b"]);
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    assert!(matches!(script.fleet.confirm_destroyed(&target), Err(Error::Silent { .. })));
    assert!(matches!(script.fleet.destroy_vm("vm"), Err(Error::Silent { .. })));
}

#[test]
fn a_vm_is_not_called_dead_when_its_source_reboots_and_its_destination_is_silent() {
    let (mut script, attempt) = Script::draining();
    let vm_outcome =
        |script: &Script| script.fleet.migration(attempt.id).unwrap().failure.unwrap().vm_outcome;
    script.fleet.handle_unreachable("b", "cut off");
    script.reboots("a");
    assert_eq!(vm_outcome(&script), VmOutcome::InDoubt);
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    assert_eq!(vm_outcome(&script), VmOutcome::Lost);
}

#[test]
fn a_dead_copy_that_was_left_behind_does_not_pass_for_the_vm() {
    let (old, _) = Script::draining();
    let mut script = old.with_a_new_controller();
    script.says("a", Some((Failed, 2)), None);
    script.fleet.handle_unreachable("b", "cut off");
    assert!(script.fleet.vms()[0].reason.as_ref().is_some_and(|it| it.contains("host `b`")));
    assert_eq!(script.step(), []);
    script.says("b", Some((Running, 2)), None);
    assert_eq!(script.step(), release(false));
}

#[test]
fn a_vm_is_not_simply_called_dead_while_it_may_have_moved_to_a_host_that_is_not_known() {
    let (old, attempt) = Script::draining();
    let mut script = old.with_a_new_controller();
    let attempt = Attempt { id: MigrationId(7), destination: "c".into(), ..attempt };
    script.says("b", None, None);
    script.says("a", Some((VmState::Failed, 2)), failed(&attempt, VmOutcome::InDoubt));
    let Vm { state, reason, .. } = script.fleet.vms().remove(0);
    assert_eq!(state, VmState::Unknown);
    assert!(reason.unwrap().contains("may be on host `c`"));
}

#[test]
fn a_drain_leaves_a_destination_only_if_nobody_hears_it_and_the_running_guest_fits_elsewhere() {
    let cases = [
        (Phase::Active, Some(2), false, true, true),
        (Phase::Queued, Some(2), false, true, true),
        (Phase::Active, None, false, true, false),
        (Phase::Active, Some(2), true, true, false),
        (Phase::Active, Some(2), false, false, false),
        (Phase::Handover, Some(2), false, true, false),
        (Phase::PostcopyPaused, Some(2), false, true, false),
    ];
    for case @ (phase, stalled_s, is_reachable, has_other_host, is_cancelled) in cases {
        let (mut script, attempt) = Script::draining();
        if has_other_host {
            script.add("c");
        }
        let view = Migration { stalled_s, ..going(&attempt, phase) };
        script.says("a", Some((VmState::Leaving, 2)), Some(view));
        if !is_reachable {
            script.fleet.handle_unreachable("b", "it is silent");
        }
        let cancel = Order::Repair { host: "a".into(), repair: Repair::Cancel(attempt.id) };
        let orders = [script.step(), script.step()].concat();
        assert_eq!(orders, Vec::from_iter(is_cancelled.then_some(cancel)), "{case:?}");
        if is_cancelled {
            let mut view = failed(&attempt, VmOutcome::Stayed).unwrap();
            view.phase = Phase::Cancelled;
            view.failure.as_mut().unwrap().kind = FailureKind::Cancelled;
            script.says("a", Some((VmState::Running, 2)), Some(view));
            assert_eq!(script.expect_move().destination, "c");
        }
    }
}
