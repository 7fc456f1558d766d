//! One host reports what no honest agent would. The others, and their VMs, must come to no harm.

use decant_api::agent::Attempt;
use decant_api::controller::{AddHost, Drain, StartVm};
use decant_api::{Failure, FailureKind, Phase, VmSpec, VmState};

use super::script::{Script, failed, going, spec};
use crate::state::*;
use VmState::{Failed, Held, Running};

/// A move of the VM from `a` to `c` that nobody ordered.
fn forged(epoch: u64) -> Attempt {
    let (source, destination) = ("a".into(), "c".into());
    let (id, ticket, parameters) = (MigrationId(7), String::new(), Default::default());
    Attempt {
        id,
        ticket,
        vm: spec(),
        epoch,
        source,
        destination,
        parameters,
        timed_by_controller: false,
    }
}

#[test]
fn an_epoch_that_no_clock_could_give_is_not_passed_on() {
    for epoch in [u64::MAX - 1, u64::MAX, 1 << 50] {
        let mut script = Script::new();
        script.add("c");
        script.says("c", None, failed(&forged(epoch), VmOutcome::Stayed));
        script.fleet.cordon("c").unwrap();
        let report = script.report("b", None, None);
        script.fleet.handle_report(Report { highest_epoch: epoch, ..report });
        script.drain("a");
        assert_eq!(script.expect_move().epoch, 2);
    }
}

#[test]
fn a_third_host_has_no_say_in_a_migration() {
    let (mut script, attempt) = Script::draining();
    script.add("c");
    let renamed = Attempt { destination: "c".into(), ..attempt.clone() };
    for claim in [&renamed, &attempt] {
        script.says("c", None, Some(going(claim, Phase::Completed)));
        assert_eq!(script.fleet.migration(attempt.id).unwrap().phase, Phase::Active);
        script.says("c", None, None);
        assert_eq!(script.fleet.migration(attempt.id).unwrap().phase, Phase::Active);
    }
}

#[test]
fn a_third_host_cannot_have_a_held_copy_resumed_or_discarded() {
    let (mut script, attempt) = Script::draining();
    script.add("c");
    script.fleet.handle_unreachable("b", "cut off");
    script.says("a", Some((Held, 2)), failed(&attempt, VmOutcome::InDoubt));
    script.says("c", None, failed(&attempt, VmOutcome::Stayed));
    assert_eq!(script.step(), []);
    script.says("c", Some((Running, 3)), None);
    assert_eq!(script.step(), []);
}

#[test]
fn an_invented_migration_neither_bars_a_vm_nor_holds_up_a_drain() {
    let mut script = Script::new();
    script.add("c");
    script.fleet.cordon("c").unwrap();
    script.drain("a");
    script.says("c", None, Some(going(&forged(1), Phase::Active)));
    let mut ended = failed(&forged(1), VmOutcome::Stayed).unwrap();
    ended.failure = ended.failure.map(|it| Failure { kind: FailureKind::NotConverging, ..it });
    script.says("c", None, Some(ended));
    let attempt = script.expect_move();
    script.says("b", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
    script.says("a", None, Some(going(&attempt, Phase::Completed)));

    let endless = Attempt { id: MigrationId(8), ..forged(1) };
    script.says("c", None, Some(going(&endless, Phase::PostcopyActive)));
    assert_eq!(script.progress("a"), Drain::Drained);
}

#[test]
fn a_dead_copy_with_a_higher_epoch_does_not_make_a_running_vm_failed() {
    let mut script = Script::new();
    script.says("b", Some((Failed, 9)), None);
    let [vm] = script.fleet.vms().try_into().unwrap();
    assert_eq!((&*vm.host, vm.state), ("a", Running));
}

#[test]
fn nor_does_an_invented_move_in_which_it_was_lost() {
    for state in [Running, VmState::Leaving] {
        let mut script = Script::new();
        script.add("c");
        script.says("a", Some((state, 1)), None);
        script.says("c", Some((Failed, 9)), failed(&forged(9), VmOutcome::Lost));
        assert_ne!(script.fleet.vms()[0].state, Failed);
    }
}

#[test]
fn a_destination_cannot_bar_a_vm_from_other_hosts_by_blaming_the_guest() {
    let (mut script, attempt) = Script::draining();
    script.add("c");
    let mut blame = failed(&attempt, VmOutcome::Stayed).unwrap();
    blame.failure = blame.failure.map(|it| Failure { kind: FailureKind::NotConverging, ..it });
    script.says("b", None, Some(blame));
    script.says("a", Some((Running, 2)), failed(&attempt, VmOutcome::Stayed));
    assert_eq!(script.expect_move().destination, "c");
}

#[test]
fn sizes_that_would_overflow_make_only_their_host_unreachable() {
    let mut script = Script::new();
    script.add("c");
    let mut report = script.report("c", Some((Running, 1)), None);
    let giant = |name| Vm { spec: VmSpec::new(name, 1 << 63, "vmm"), ..report.vms[0].clone() };
    report.vms = vec![giant("x"), giant("y")];
    script.fleet.handle_report(report);
    let report = script.report("b", None, None);
    script.fleet.handle_report(Report { capacity_mib: u64::MAX, ..report });
    script.drain("a");
    assert_eq!(script.expect_move().destination, "b");
    assert!(script.fleet.host("c").unwrap().unreachable_reason.unwrap().contains("MiB"));
}

#[test]
fn a_host_cannot_fill_the_store_with_vms_that_come_and_go() {
    let mut script = Script::new();
    for number in 0..5000 {
        let mut report = script.report("b", Some((Running, 1)), None);
        report.vms[0].spec.name = format!("vm{number}");
        script.fleet.handle_report(report);
    }
    assert!(script.fleet.take_changes().0.len() < 2000);
}

#[test]
fn a_hosts_words_reach_operators_short_and_without_control_characters() {
    let mut script = Script::new();
    let mut report = script.report("a", Some((Failed, 1)), None);
    report.vms[0].reason = Some("\x1b[2J".repeat(100_000));
    script.fleet.handle_report(report);
    let reason = script.fleet.vms().remove(0).reason.unwrap();
    assert!(reason.len() < 5000 && !reason.contains('\x1b'));
}

/// Has `c` send a whole report every 100 ms for two minutes, and returns the changes that follow.
fn flood(script: &mut Script, mut fill: impl FnMut(&mut Report, u64)) -> Vec<Change> {
    script.add("c");
    script.fleet.cordon("c").unwrap();
    for round in 0..1200 {
        let mut report = script.report("c", None, None);
        fill(&mut report, round);
        script.fleet.handle_report(report);
        script.now_ms += 100;
        script.step();
    }
    script.fleet.take_changes().0
}

/// Moves that never were, each failed with the longest message.
fn invented_failures(ids: std::ops::Range<u64>) -> Vec<Migration> {
    let invent = |id| {
        let attempt = Attempt { id: MigrationId(id), ..forged(1) };
        let mut view = failed(&attempt, VmOutcome::Stayed).unwrap();
        view.failure.as_mut().unwrap().message = "x".repeat(1000);
        view
    };
    ids.map(invent).collect()
}

#[test]
fn a_host_cannot_fill_the_store_with_invented_outcomes() {
    let mut script = Script::new();
    let changes = flood(&mut script, |report, round| {
        report.migrations = invented_failures(round * 20..(round + 1) * 20);
    });
    let outcomes = changes.iter().filter(|it| matches!(it, Change::Outcome(_, Some(_)))).count();
    // Two minutes allow under 5 MB.
    assert!(outcomes < 5000, "{outcomes} outcomes");

    // The honest hosts are unharmed, and the host is heard again once it has calmed down.
    script.drain("a");
    assert_eq!(script.expect_move().destination, "b");
    script.now_ms += 2000;
    script.step();
    script.reboots("c");
    assert_eq!(script.fleet.unreachable_reason("c"), None);
}

#[test]
fn nor_with_vms_that_keep_changing() {
    let changes = flood(&mut Script::new(), |report, round| {
        let vm = |number| {
            let (spec, reason) = (VmSpec::new(&format!("vm{number}"), 1, "vmm"), "x".repeat(1000));
            Vm { spec, host: "c".into(), epoch: round, state: Failed, reason: Some(reason) }
        };
        report.vms = (0..20).map(vm).collect();
    });
    assert!(changes.len() < 5000, "{} changes", changes.len());
}

#[test]
fn only_the_host_that_invented_outcomes_pays_for_them() {
    let mut script = Script::new();
    script.add("c");
    // A new controller fixes no outcome until the last host has been heard, and that one is honest.
    let mut script = script.with_a_new_controller();
    let migrations = invented_failures(0..2000);
    script.fleet.handle_report(Report { migrations, ..script.report("c", None, None) });
    for host in ["a", "b", "a", "b", "c"] {
        script.reboots(host);
    }
    assert_eq!(script.fleet.reachable().collect::<Vec<_>>(), ["a", "b"]);
    assert!(script.fleet.unreachable_reason("c").unwrap().contains("faster than"));
}

#[test]
fn a_report_that_lists_a_name_twice_is_rejected() {
    let mut script = Script::new();
    let mut report = script.report("b", Some((Failed, 1)), None);
    report.vms.push(report.vms[0].clone());
    script.fleet.handle_report(report);
    assert!(script.fleet.unreachable_reason("b").unwrap().contains("twice"));
}

#[test]
fn a_host_that_answers_no_repair_is_sent_only_a_few() {
    let mut script = Script::new();
    script.add("c");
    let orphan = |id| going(&Attempt { id: MigrationId(id), ..forged(1) }, Phase::Active);
    let mut orders = 0;
    for round in 0..3 {
        let migrations = (round * 500..(round + 1) * 500).map(orphan).collect();
        script.fleet.handle_report(Report { migrations, ..script.report("c", None, None) });
        orders += script.step().len();
    }
    assert!((1..100).contains(&orders), "{orders}");
}

#[test]
fn one_host_cannot_make_a_list_too_long_to_read() {
    let mut script = Script::new();
    script.add("c");
    let mut report = script.report("c", Some((Running, 1)), None);
    let mut vm = report.vms.remove(0);
    vm.spec.settings = "x".repeat(65_000).into();
    let address = "[1111:2222:3333:4444:5555:6666:7777:8888]:65535".parse().unwrap();
    for number in 0..1024 {
        vm.spec.name = format!("vm{number}");
        report.vms.push(vm.clone());
        let view = going(&Attempt { id: MigrationId(number), ..forged(1) }, Phase::Completed);
        report.migrations.push(Migration { stream_addresses: vec![address; 1024], ..view });
    }
    script.fleet.handle_report(report);
    let (vms, migrations) = (script.fleet.vms(), script.fleet.migrations());
    assert_eq!((vms.len(), migrations.len()), (1025, 1024));
    let sizes = [serde_json::to_vec(&vms), serde_json::to_vec(&migrations)];
    assert!(sizes.into_iter().all(|json| json.unwrap().len() < 16 << 20));
}

#[test]
fn an_invented_loss_does_not_make_a_vm_on_a_silent_host_failed() {
    let mut script = Script::new();
    script.add("c");
    script.says("c", Some((Failed, 9)), failed(&forged(9), VmOutcome::Lost));
    script.fleet.handle_unreachable("a", "cut off");
    assert_eq!(script.fleet.vm_states(), [VmState::Unknown]);
}

#[test]
fn nor_under_a_controller_that_has_never_heard_that_host() {
    let mut script = Script::new();
    script.add("c");
    // The second reads the move's outcome from the store.
    for _ in 0..2 {
        script = script.with_a_new_controller();
        script.fleet.handle_unreachable("a", "cut off");
        script.says("b", None, None);
        script.says("c", Some((Failed, 9)), failed(&forged(9), VmOutcome::Lost));
        assert_eq!(script.fleet.vm_states(), [VmState::Unknown], "a liar's word made it failed");
    }
}

/// The VM's move is under way, and each of two new controllers hears only `b`, which calls it lost.
fn states_once_b_calls_it_lost() -> Vec<VmState> {
    let (mut script, attempt) = Script::draining();
    let mut states = Vec::new();
    for _ in 0..2 {
        script = script.with_a_new_controller();
        script.fleet.handle_unreachable("a", "cut off");
        script.says("b", Some((Failed, 2)), failed(&attempt, VmOutcome::Lost));
        states.extend(script.fleet.vm_states());
    }
    states
}

#[test]
fn the_loss_of_a_move_that_was_ordered_is_believed_by_every_controller() {
    assert_eq!(states_once_b_calls_it_lost(), [Failed; 2]);
}

/// Here `b` lies, and `a` never committed. The controllers hear just what they do in the test above.
#[test]
#[should_panic(expected = "a liar's word made it failed")]
fn known_issue_m10_a_true_destination_cannot_call_the_vm_of_a_silent_source_lost() {
    assert!(!states_once_b_calls_it_lost().contains(&Failed), "a liar's word made it failed");
}

#[test]
fn that_lie_gets_no_second_copy_booted_and_ends_when_the_source_is_heard() {
    for is_controller_new in [false, true] {
        let (mut script, attempt) = Script::draining();
        if is_controller_new {
            script = script.with_a_new_controller();
        }
        script.fleet.handle_unreachable("a", "cut off");
        script.says("b", Some((Failed, 2)), failed(&attempt, VmOutcome::Lost));
        let (target, _) = script.fleet.destroy_failed_vm("vm").unwrap();
        script.says("b", None, failed(&attempt, VmOutcome::Lost));
        assert!(matches!(script.fleet.confirm_destroyed(&target), Err(Error::Silent { .. })));
        script.step();
        assert!(script.fleet.start_vm(StartVm { spec: spec(), host: None }).is_err());
        script.says("a", Some((Running, 2)), failed(&attempt, VmOutcome::Stayed));
        assert_eq!(script.fleet.vm_states(), [Running]);
        assert!(!script.step().iter().any(|it| matches!(it, Order::Repair { .. })));
    }
}

#[test]
fn a_host_that_takes_a_vms_name_neither_hides_it_nor_keeps_it_from_moving() {
    for state in [Running, Held, VmState::Postcopy] {
        let mut script = Script::new();
        script.add("c");
        script.says("c", Some((state, 9)), None);
        assert!(script.fleet.vms().iter().any(|vm| (&*vm.host, vm.state) == ("a", Running)));
        assert_eq!(script.fleet.plan_move("vm@a", None).unwrap().source, "a");
    }
}

#[test]
fn refusals_slow_the_moves_of_their_source_and_make_no_host_unreachable() {
    let mut script = Script::new();
    let refusal = Failure {
        kind: FailureKind::Host,
        vm_outcome: VmOutcome::Stayed,
        message: "x".repeat(1000),
    };
    let mut refused = 0;
    loop {
        script.drain("a");
        let [order] = &script.step()[..] else { break };
        script.fleet.finished(order, Some(refusal.clone()));
        script.fleet.learn_from_outcomes(0);
        refused += 1;
        assert!(refused < 1000, "the moves are not slowed");
    }
    script.says("a", Some((Running, 1)), None);
    script.says("b", None, None);
    assert_eq!((refused > 100, script.fleet.reachable().count()), (true, 2));
    script.now_ms += 1000;
    script.expect_move();
}

#[test]
fn one_hosts_refusal_does_not_rule_out_the_others_of_its_release() {
    let mut script = Script::new();
    script.add("c");
    let of_another_release = |script: &mut Script, host, view| {
        let report = script.report(host, None, view);
        script.fleet.handle_report(Report { features: vec!["new".into()], ..report });
    };
    ["b", "c"].into_iter().for_each(|host| of_another_release(&mut script, host, None));
    script.drain("a");
    let first = script.expect_move();
    let mut view = failed(&first, VmOutcome::Stayed).unwrap();
    let message = "the hosts' stream formats differ".into();
    view.failure =
        view.failure.map(|it| Failure { kind: FailureKind::Incompatible, message, ..it });
    of_another_release(&mut script, &first.destination, Some(view.clone()));
    script.says("a", Some((Running, 2)), Some(view));
    assert_ne!(script.expect_move().destination, first.destination);
}

#[test]
fn m16_only_a_refusal_of_the_hosts_formats_binds_other_vms() {
    for (message, binds) in [
        ("the hosts' stream formats differ: the source has one; the destination has another", true),
        ("the guest has 1 pages on the source but 2 on the destination", false),
        ("the guest's RAM is one file on the source but node0 (4 KiB) on the destination", false),
    ] {
        let mut script = Script::new();
        let of_another_release = |script: &mut Script, view| {
            let report = script.report("b", None, view);
            script.fleet.handle_report(Report { features: vec!["new".into()], ..report });
        };
        of_another_release(&mut script, None);
        script.drain("a");
        let mut view = failed(&script.expect_move(), VmOutcome::Stayed).unwrap();
        let (kind, message) = (FailureKind::Incompatible, message.into());
        view.failure = view.failure.map(|it| Failure { kind, message, ..it });
        of_another_release(&mut script, Some(view.clone()));
        script.says("a", Some((Running, 2)), Some(view));
        assert!(script.blocker().contains("on the source") != binds);
        let is_ruled_out = script.fleet.backoff.compatibility.iter().any(|it| it.refusal.is_some());
        assert_eq!(is_ruled_out, binds);
    }
}

#[test]
fn a_host_that_claims_room_which_it_lacks_is_sent_no_vm() {
    let add = |script: &mut Script, capacity_mib| {
        let address = "127.0.0.1:1".parse().unwrap();
        script.fleet.add_host("c", AddHost::at(address)).unwrap();
        script.fleet.handle_report(Report { capacity_mib, ..script.report("c", None, None) });
    };
    let mut script = Script::new();
    add(&mut script, 3);
    let mut script = script.with_a_new_controller();
    script.says("a", Some((Running, 1)), None);
    script.says("b", None, None);
    script.fleet.handle_report(Report { capacity_mib: 1 << 30, ..script.report("c", None, None) });
    let destination = |script: &Script| script.fleet.plan_move("vm", None).map(|it| it.destination);
    assert_eq!(destination(&script).unwrap(), "b", "the liar is sent a VM");

    // It may have been given more RAM, which the operator can vouch for.
    script.fleet.cordon("b").unwrap();
    script.drain("a");
    let Drain::Blocked { blockers } = script.progress("a") else { panic!("not blocked") };
    for why in [&destination(&script).unwrap_err().to_string(), &blockers.last().unwrap().reason] {
        assert!(why.contains("`decant host add c 127.0.0.1:1`"), "{why}");
    }
    add(&mut script, 1 << 30);
    assert_eq!(destination(&script).unwrap(), "c");
}

/// An honest host whose VM was booted by others, or by a store that is lost, says just the same.
#[test]
#[should_panic(expected = "the liar keeps the name")]
fn known_issue_m10_a_host_that_invents_a_vm_does_not_keep_its_name_from_being_booted() {
    let mut script = Script::without_the_vm();
    script.says("b", Some((Running, 9)), None);
    let start = StartVm { spec: spec(), host: Some("a".into()) };
    script.fleet.start_vm(start).expect("the liar keeps the name");
}
