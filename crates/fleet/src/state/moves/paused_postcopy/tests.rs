use decant_api::agent::Attempt;
use decant_api::{VmOutcome, VmState};

use super::*;
use crate::state::Order;
use crate::state::tests::script::{Script, failed, going};

const AN_HOUR_S: u64 = 3600;

fn stalled(attempt: &Attempt, seconds: u64) -> Option<Migration> {
    Some(Migration { stalled_s: Some(seconds), ..going(attempt, Phase::PostcopyPaused) })
}

/// The guest runs on `b`, and no page comes from `a`.
fn paused_postcopy() -> (Script, Attempt) {
    let (mut script, attempt) = Script::draining();
    assert!(attempt.timed_by_controller);
    script.says("a", Some((VmState::Leaving, 2)), stalled(&attempt, 2));
    script.says("b", Some((VmState::Postcopy, 2)), stalled(&attempt, 2));
    (script, attempt)
}

/// After how many seconds `b` is told that its source is lost, and why. It gives up after an hour.
fn verdict(script: &mut Script, each_second: impl Fn(&mut Fleet)) -> Option<(u64, SourceLoss)> {
    (0..AN_HOUR_S).find_map(|second| {
        each_second(&mut script.fleet);
        let orders = script.step();
        script.now_ms += 1000;
        orders.into_iter().find_map(|order| match order {
            Order::Repair { host, repair: Repair::SourceLost(_, loss) } if host == "b" => {
                Some((second, loss))
            }
            _ => None,
        })
    })
}

#[test]
fn a_source_whose_agent_answers_is_waited_for_even_once_it_holds_its_copy() {
    let (mut script, attempt) = paused_postcopy();
    assert_eq!(verdict(&mut script, |_| {}), None);
    script.says("a", Some((VmState::Held, 2)), failed(&attempt, VmOutcome::InDoubt));
    assert_eq!(verdict(&mut script, |_| {}), None);
}

#[test]
fn a_source_is_waited_for_while_its_machine_answers_and_then_for_the_timeout() {
    let (mut script, _) = paused_postcopy();
    assert_eq!(script.fleet.unreachable_sources().count(), 0);
    script.fleet.handle_unreachable("a", "connection refused");
    assert_eq!(Vec::from_iter(script.fleet.unreachable_sources().map(|it| it.0)), ["a"]);
    assert_eq!(verdict(&mut script, |fleet| fleet.handle_machine_heard("a")), None);
    assert_eq!(verdict(&mut script, |_| {}), Some((602, SourceLoss::Silent)));
}

#[test]
fn a_controller_that_is_cut_off_or_frozen_does_not_count_that_time() {
    let (mut script, attempt) = paused_postcopy();
    ["a", "b"].into_iter().for_each(|host| script.fleet.handle_unreachable(host, "no route"));
    assert_eq!(verdict(&mut script, |_| {}), None);
    script.says("b", Some((VmState::Postcopy, 2)), stalled(&attempt, AN_HOUR_S));
    script.now_ms += 1000 * AN_HOUR_S;
    assert_eq!(verdict(&mut script, |_| {}), Some((601, SourceLoss::Silent)));
}

#[test]
fn the_timeout_goes_on_across_leaders_unless_one_of_them_hears_the_source() {
    for (is_heard, left_s) in [(false, 103), (true, 603)] {
        let (mut script, attempt) = paused_postcopy();
        script.fleet.handle_unreachable("a", "no route");
        for _ in 0..5 {
            for second in 0..=100 {
                if is_heard && second == 100 {
                    script.fleet.handle_machine_heard("a");
                }
                assert_eq!(script.step(), []);
                script.now_ms += 1000;
            }
            script = script.with_a_new_controller();
            script.fleet.handle_unreachable("a", "no route");
            script.says("b", Some((VmState::Postcopy, 2)), stalled(&attempt, AN_HOUR_S));
        }
        assert_eq!(verdict(&mut script, |_| {}), Some((left_s, SourceLoss::Silent)));
    }
}

#[test]
fn a_reboot_of_the_source_ends_the_guest_at_once_even_if_only_an_earlier_leader_knew_its_boot() {
    for has_new_leader in [false, true] {
        let (mut script, attempt) = paused_postcopy();
        if has_new_leader {
            script = script.with_a_new_controller();
            script.says("b", Some((VmState::Postcopy, 2)), stalled(&attempt, 2));
        }
        script.reboots("a");
        assert_eq!(verdict(&mut script, |_| {}), Some((0, SourceLoss::Rebooted)));
    }
}

#[test]
fn a_reboot_stays_evidence_though_the_source_is_switched_off_before_the_stall_shows() {
    let (mut script, attempt) = Script::draining();
    script.says("b", Some((VmState::Postcopy, 2)), Some(going(&attempt, Phase::PostcopyPaused)));
    script.reboots("a");
    assert_eq!(verdict(&mut script, |_| {}), None);
    script.fleet.handle_unreachable("a", "connection refused");
    script.says("b", Some((VmState::Postcopy, 2)), stalled(&attempt, 2));
    let verdict = verdict(&mut script, |fleet| fleet.handle_machine_heard("a"));
    assert_eq!(verdict, Some((0, SourceLoss::Rebooted)));
}

#[test]
fn a_source_that_has_lost_its_copy_or_its_record_ends_the_guest_at_once() {
    let (mut script, attempt) = paused_postcopy();
    script.says("a", None, failed(&attempt, VmOutcome::InDoubt));
    assert_eq!(verdict(&mut script, |_| {}), Some((0, SourceLoss::PagesGone)));
    let (mut script, _) = paused_postcopy();
    script.says("a", Some((VmState::Held, 2)), None);
    assert_eq!(verdict(&mut script, |_| {}), Some((0, SourceLoss::PagesGone)));
}

#[test]
fn a_report_that_may_be_older_than_the_move_is_no_evidence() {
    let mut script = Script::new();
    script.drain("a");
    let attempt = script.expect_move();
    script.says("b", Some((VmState::Postcopy, 2)), stalled(&attempt, SETTLED_S - 1));
    assert_eq!(verdict(&mut script, |_| {}), None);
    script.says("b", Some((VmState::Postcopy, 2)), stalled(&attempt, SETTLED_S));
    assert_eq!(verdict(&mut script, |_| {}), Some((0, SourceLoss::PagesGone)));
}

#[test]
fn removing_the_source_ends_the_guest_at_once_and_one_that_was_never_added_is_timed_once_no_host_is_missing()
 {
    let (mut script, attempt) = paused_postcopy();
    script.fleet.handle_unreachable("a", "switched off");
    script.fleet.remove_host("a").unwrap();
    assert_eq!(verdict(&mut script, |_| {}), Some((0, SourceLoss::Removed)));

    let (mut script, stranger) =
        (Script::without_the_vm(), Attempt { source: "c".into(), ..attempt });
    script.says("b", Some((VmState::Postcopy, 2)), stalled(&stranger, AN_HOUR_S));
    script.fleet.handle_old_store("b", 9);
    assert_eq!(verdict(&mut script, |_| {}), None);
    script.fleet.confirm_hosts();
    assert_eq!(verdict(&mut script, |_| {}), Some((602, SourceLoss::Silent)));
}

/// Its commit was lost, so the guest is paused on the source and runs nowhere.
#[test]
fn a_source_is_told_to_stop_waiting_for_a_destination_that_has_given_up() {
    let (mut script, attempt) = Script::draining();
    script.says("a", Some((VmState::Leaving, 2)), stalled(&attempt, SETTLED_S - 1));
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    assert_eq!(script.step(), []);
    script.says("a", Some((VmState::Leaving, 2)), stalled(&attempt, SETTLED_S));
    let repair = Repair::StopWaiting(attempt.id);
    assert_eq!(script.step(), [Order::Repair { host: "a".into(), repair }]);
}
