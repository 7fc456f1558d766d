//! Each end of a move gives one event, whichever leader dies when.

use decant_api::Milestone::{Ended, Paused, Resumed, Started};
use decant_api::VmState::{Held, Incoming, Leaving, Running};
use decant_api::agent::Attempt;
use decant_api::events::{Event, EventKind};
use decant_api::report::{NightReport, PastMove, ReportQuery};
use decant_api::rollout::StartRollout;
use decant_api::{Mark, Milestone};

use super::script::{Script, failed, going};
use crate::state::*;

/// Publishes a new recorder's events of migrations, and gives their outcomes.
fn publish(script: &mut Script) -> Vec<&'static str> {
    outcomes(&events_of_a_term(script))
}

fn events_of_a_term(script: &mut Script) -> Vec<Event> {
    let mut kinds = vec![EventKind::Leading { term: 1 }];
    kinds.extend(EventRecorder::default().poll(&script.fleet));
    let event = |(cursor, kind)| Event { number: 1, cursor, at_ms: 0, kind };
    script.fleet.tell(kinds, script.now_ms).into_iter().map(event).collect()
}

fn outcomes(events: &[Event]) -> Vec<&'static str> {
    let outcome = |event: &Event| match &event.kind {
        EventKind::Migration(it) => Some(it.outcome().unwrap_or("under way")),
        _ => None,
    };
    events.iter().filter_map(outcome).collect()
}

fn take_over_after(script: Script, attempt: &Attempt) -> Script {
    let mut completed = going(attempt, Phase::Completed);
    completed.stats.downtime_us = Some(1);
    let mut script = script.with_a_new_controller();
    script.says("a", None, Some(completed.clone()));
    script.says("b", Some((Running, 2)), Some(completed));
    script
}

#[test]
fn an_end_gives_one_event_however_many_leaders_die_before_publishing_it() {
    for (deaths, is_the_proxys) in [(0, false), (2, false), (0, true), (2, true)] {
        let (ordering, attempt) = Script::draining();
        let mut script = if is_the_proxys { Script::new() } else { ordering };
        for _ in 0..=deaths {
            script = take_over_after(script, &attempt);
        }
        assert_eq!(publish(&mut script), ["completed"]);
        assert_eq!(publish(&mut take_over_after(script, &attempt)), [""; 0]);
    }
}

#[test]
fn a_stored_end_gives_its_event_though_no_host_remembers_the_move() {
    let (script, attempt) = Script::draining();
    let mut script = take_over_after(script, &attempt);
    for expected in [&["completed"][..], &[]] {
        script = script.with_a_new_controller();
        ["a", "b"].into_iter().for_each(|host| script.reboots(host));
        assert_eq!(publish(&mut script), expected);
    }
}

#[test]
fn each_of_thousands_of_orders_that_a_dead_leader_never_sent_gives_its_end() {
    const ORDERS: usize = 2500;
    let (script, _) = Script::draining();
    let mut script = script.with_a_new_controller();
    let (_, order) = script.store.orders.pop_first().unwrap();
    script.store.orders.extend((0..ORDERS as u64).map(|id| (MigrationId(id), order.clone())));
    let mut script = script.with_a_new_controller();
    script.fleet.unheard.insert("slow".into());
    script.says("a", Some((Running, 1)), None);
    script.says("b", None, None);
    script.fleet.handle_unreachable("slow", "cut off");
    let outcomes = publish(&mut script);
    assert_eq!((outcomes.len(), BTreeSet::from_iter(outcomes)), (ORDERS, ["cancelled"].into()));
}

#[test]
fn an_end_is_not_told_again_though_a_host_still_has_the_move_under_way() {
    let (mut script, attempt) = Script::draining();
    for expected in [&["stayed"][..], &[]] {
        script.says("b", Some((Incoming, 2)), Some(going(&attempt, Phase::Active)));
        script.says("a", Some((Running, 1)), failed(&attempt, VmOutcome::Stayed));
        assert_eq!(publish(&mut script), expected);
        script = script.with_a_new_controller();
    }
}

#[test]
fn a_doubt_gives_one_event_whether_or_not_anybody_leads_and_its_final_outcome_another() {
    for is_led in [false, true] {
        let (mut script, attempt) = Script::draining();
        for (term, expected) in [&["in-doubt"][..], &[], &[]].into_iter().enumerate() {
            if term > 0 || !is_led {
                script = script.with_a_new_controller();
            }
            script.fleet.handle_unreachable("b", "cut off");
            script.says("a", Some((Held, 2)), failed(&attempt, VmOutcome::InDoubt));
            assert_eq!(publish(&mut script), expected);
        }
        script.says("b", None, failed(&attempt, VmOutcome::Stayed));
        assert_eq!(publish(&mut script), ["stayed"]);
    }
}

#[test]
fn the_proxys_move_that_ends_while_nobody_leads_gives_an_event_by_one_host() {
    let (script, attempt) = (Script::new(), Script::draining().1);
    let mut script = script.with_a_new_controller();
    script.fleet.handle_unreachable("a", "cut off");
    script.says("b", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
    assert_eq!(publish(&mut script), ["completed"]);
}

#[test]
fn a_move_that_both_hosts_have_forgotten_gives_an_event() {
    let mut script = Script::draining().0.with_a_new_controller();
    ["a", "b"].into_iter().for_each(|host| script.reboots(host));
    assert_eq!(publish(&mut script), ["in-doubt"]);
}

#[test]
fn an_end_is_given_out_once_while_it_waits_to_be_published() {
    let (script, attempt) = Script::draining();
    let (script, mut recorder) = (take_over_after(script, &attempt), EventRecorder::default());
    let mut ends = || {
        let events = recorder.poll(&script.fleet).into_iter();
        events.filter(|it| matches!(it, EventKind::Migration(_))).count()
    };
    assert_eq!([ends(), ends()], [1, 0]);
}

#[test]
fn a_reader_gets_an_end_once_whichever_write_its_leader_dies_after() {
    for (lost_writes, is_read) in [(2, false), (1, false), (0, false), (0, true)] {
        let (script, attempt) = Script::draining();
        let mut script = take_over_after(script, &attempt);
        let (mut cursor, mut first_term) = (0, events_of_a_term(&mut script));
        first_term.retain(|event| is_read || event.cursor == 0);
        let mut read = script.fleet.events_after(&mut cursor, first_term.clone());
        let unwritten = &mut script.fleet.changes.unwritten;
        unwritten.truncate(unwritten.len() - lost_writes);
        // Another controller leads, and then the first again, which still has its events.
        for kept in [Vec::new(), first_term] {
            script = take_over_after(script, &attempt);
            let published = [kept, events_of_a_term(&mut script)].concat();
            read.extend(script.fleet.events_after(&mut cursor, published));
        }
        assert_eq!(outcomes(&read), ["completed"], "{lost_writes} {is_read}");
    }
}

#[test]
fn the_proxys_move_that_stays_in_doubt_gives_one_event_under_any_number_of_leaders() {
    let (mut script, attempt) = (Script::new(), Script::draining().1);
    for expected in [&["in-doubt"][..], &[], &[]] {
        script = script.with_a_new_controller();
        script.fleet.handle_unreachable("b", "cut off");
        script.says("a", Some((Held, 2)), failed(&attempt, VmOutcome::InDoubt));
        assert_eq!(publish(&mut script), expected);
    }
}

fn report(script: &Script) -> (NightReport, Vec<PastMove>) {
    let (report, moves) = script.fleet.report(&ReportQuery::default()).unwrap();
    let list = moves.select();
    (NightReport { totals: list.totals(), ..report }, list.page(0..list.count()).collect())
}

/// Tells the ends of moves like `view`, and gives how many records that removes from the store.
fn tell_many(
    script: &mut Script,
    view: &Migration,
    ids: std::ops::Range<u64>,
    at_ms: u64,
) -> usize {
    let end = |id| EventKind::Migration(Migration { id, ..view.clone() }.into());
    let before = script.fleet.changes.unwritten.len();
    script.fleet.tell(ids.map(MigrationId).map(end).collect(), at_ms);
    let changes = &script.fleet.changes.unwritten[before..];
    changes.iter().filter(|it| matches!(it, Change::ToldEnd(_, None))).count()
}

#[test]
fn a_reader_catches_up_on_a_thousand_ends_and_one_for_each_host() {
    let (mut script, attempt) = Script::draining();
    tell_many(&mut script, &going(&attempt, Phase::Completed), 0..3000, 0);
    let script = script.with_a_new_controller();
    let kind = EventKind::Leading { term: 2 };
    let leading = Event { number: 1, cursor: script.fleet.event_cursor(), at_ms: 0, kind };
    let events = script.fleet.events_after(&mut 0, vec![leading]);
    let ends = events.iter().filter_map(|it| it.kind.as_end());
    assert!(ends.map(|it| it.migration.0).eq(3000 - 1002..3000));
}

#[test]
fn the_ends_in_the_store_are_bounded_in_bytes_and_the_report_says_what_it_lacks() {
    let (mut script, attempt) = Script::draining();
    tell_many(&mut script, &going(&attempt, Phase::Completed), 0..9000, 1000);
    assert_eq!((report(&script).0.dropped_until_ms, report(&script).1.len()), (None, 9000));

    let mut wordy = failed(&attempt, VmOutcome::Stayed).unwrap();
    wordy.failure.as_mut().unwrap().message = "€".repeat(1000);
    tell_many(&mut script, &wordy, 9000..12_000, 2000);
    let (report, moves) = report(&script.with_a_new_controller());
    assert!((3 << 20..4 << 20).contains(&serde_json::to_vec(&moves).unwrap().len()));
    assert!(moves.iter().map(|it| it.summary.migration.0).eq(12_000 - moves.len() as u64..12_000));
    assert_eq!((report.dropped_until_ms, report.totals.stayed), (Some(2001), moves.len()));
}

#[test]
fn a_rollout_pushes_the_moves_before_it_out_of_the_store_a_few_at_a_time() {
    let (mut script, attempt) = Script::draining();
    let completed = going(&attempt, Phase::Completed);
    tell_many(&mut script, &completed, 0..5000, 1000);
    script.fleet.start_rollout(StartRollout::default(), 2000).unwrap();
    assert_eq!(tell_many(&mut script, &completed, 5000..5001, 3000), 2);
    assert_eq!(tell_many(&mut script, &completed, 5001..9000, 3000), 4998);
    let (report, moves) = report(&script.with_a_new_controller());
    assert!(moves.iter().map(|it| it.summary.migration.0).eq(5000..9000));
    assert_eq!((report.dropped_until_ms, report.totals.completed), (None, 4000));
}

#[test]
fn a_report_lists_a_move_that_was_in_doubt_once_by_its_latest_outcome() {
    let (mut script, attempt) = Script::draining();
    let outcomes = |script: &mut Script| {
        publish(script);
        Vec::from_iter(report(script).1.iter().filter_map(|it| it.summary.outcome()))
    };
    script.fleet.handle_unreachable("b", "cut off");
    script.says("a", Some((Held, 2)), failed(&attempt, VmOutcome::InDoubt));
    assert_eq!(outcomes(&mut script), ["in-doubt"]);
    script.says("b", None, failed(&attempt, VmOutcome::Stayed));
    assert_eq!(outcomes(&mut script), ["stayed"]);
}

#[test]
fn a_report_has_a_moves_downtime_after_its_hosts_and_its_leader_have_forgotten_it() {
    let (script, attempt) = Script::draining();
    let mut script = take_over_after(script, &attempt).with_a_new_controller();
    ["a", "b"].into_iter().for_each(|host| script.reboots(host));
    publish(&mut script);
    let (report, moves) = report(&script.with_a_new_controller());
    assert_eq!((moves[0].downtime_us, report.totals.longest_downtime_us), (Some(1), Some(1)));
}

#[test]
fn no_vm_is_sent_back_on_one_hosts_word_that_it_came_from_there() {
    for (is_confirmed, moves) in [(false, 0), (true, 1)] {
        let (mut script, attempt) = (Script::new(), Script::draining().1);
        let attempt = Attempt { source: "b".into(), destination: "a".into(), ..attempt };
        if is_confirmed {
            script.says("a", Some((Running, 2)), Some(going(&attempt, Phase::Completed)));
        }
        script.says("b", None, Some(going(&attempt, Phase::Completed)));
        assert_eq!(publish(&mut script), ["completed"]);
        let request = serde_json::from_str(r#"{ "goal": "back", "ago_ms": 1000 }"#).unwrap();
        let plan = script.fleet.rebalance_plan(&request, &Refusals::new()).unwrap();
        assert_eq!(plan.move_count, moves);
    }
}

#[test]
fn a_report_has_just_its_rollouts_moves_however_the_clock_is_set() {
    for [before_ms, during_ms, after_ms] in [[9000, 10, 10], [10, 9000, 9000], [10, 20, 30]] {
        let (mut script, attempt) = (Script::new(), Script::draining().1);
        let completed = going(&attempt, Phase::Completed);
        tell_many(&mut script, &completed, 0..2, before_ms);
        script.fleet.start_rollout(StartRollout::default(), 2000).unwrap();
        tell_many(&mut script, &completed, 2..4, during_ms);
        script.fleet.abort_rollout(3000).unwrap();
        tell_many(&mut script, &completed, 4..6, after_ms);
        let (report, moves) = report(&script.with_a_new_controller());
        assert!(moves.iter().map(|it| it.summary.migration.0).eq(2..4) && report.hosts.len() == 2);
    }
}

#[test]
fn a_move_belongs_to_a_rollout_by_when_it_ran_and_not_by_when_its_end_was_stored() {
    for (has_ended_before, moves) in [(true, 0), (false, 1)] {
        let (mut script, attempt) = Script::draining();
        if has_ended_before {
            script = take_over_after(script, &attempt);
        }
        script.fleet.start_rollout(StartRollout::default(), 0).unwrap();
        script.fleet.abort_rollout(0).unwrap();
        script = take_over_after(script, &attempt);
        assert_eq!((publish(&mut script).len(), report(&script).1.len()), (1, moves));
    }
}

fn with_marks(view: Migration, marks: &[(Milestone, u64)]) -> Migration {
    let timeline = marks.iter().map(|&(milestone, at_us)| Mark { milestone, at_us }).collect();
    Migration { timeline, ..view }
}

#[test]
fn a_move_keeps_its_sources_figures_after_that_has_rebooted_whichever_host_ended_first() {
    for order in [["a", "b"], ["b", "a"]] {
        let (mut script, attempt) = Script::draining();
        let view = |phase, marks| with_marks(going(&attempt, phase), marks);
        let of_b = view(Phase::Completed, &[(Started, 10), (Resumed, 411), (Ended, 628)]);
        let mut of_a = view(Phase::Completed, &[(Started, 100), (Paused, 300), (Ended, 567)]);
        (of_a.stats.sent_bytes, of_a.stats.downtime_us) = (71 << 20, Some(113));
        let handover = view(Phase::Handover, &[(Started, 100), (Paused, 300)]);
        script.says("a", Some((Leaving, 2)), Some(handover));
        for host in order {
            match host {
                "a" => script.says("a", None, Some(of_a.clone())),
                _ => script.says("b", Some((Running, 2)), Some(of_b.clone())),
            }
        }
        let mut script = script.with_a_new_controller();
        script.reboots("a");
        script.says("b", Some((Running, 2)), Some(of_b));
        let shown = script.fleet.migrations().remove(0);
        assert_eq!((Summary::of(&shown), shown.stats.downtime_us), (Summary::of(&of_a), Some(113)));
    }
}

#[test]
fn a_report_on_a_vm_is_refused_unless_it_is_listed_or_has_moved() {
    let (mut script, attempt) = (Script::new(), Script::draining().1);
    let of_gone = Migration { vm: "gone".into(), ..going(&attempt, Phase::Completed) };
    tell_many(&mut script, &of_gone, 0..1, 1);
    let refusal = |vm: &str| {
        script.fleet.report(&ReportQuery { vm: Some(vm.into()), ..ReportQuery::default() }).err()
    };
    let expected = [None, None, Some(Error::NoSuchVm("typo".into()))];
    assert_eq!(["vm", "gone", "typo"].map(refusal), expected);
}

#[test]
fn a_move_says_whose_counts_it_lacks() {
    let (mut script, attempt) = Script::draining();
    let lacks = |script: &Script| {
        let stats = script.fleet.migration(attempt.id).unwrap().stats;
        (stats.lacks_source_counts, stats.lacks_destination_counts)
    };
    let end = || Some(going(&attempt, Phase::Completed));
    script.says("a", Some((Leaving, 2)), Some(going(&attempt, Phase::PostcopyActive)));
    assert_eq!(lacks(&script), (false, false), "under way");
    script.says("b", Some((Running, 2)), end());
    assert_eq!(lacks(&script), (true, false), "before the source's last report");
    script.says("a", None, end());
    assert_eq!(lacks(&script), (false, false), "after it");
    let mut script = script.with_a_new_controller();
    assert_eq!(lacks(&script), (true, true), "from the store alone");
    script.reboots("a");
    script.says("b", Some((Running, 2)), end());
    assert_eq!(lacks(&script), (true, false), "after the source's reboot");
}

#[test]
fn a_host_that_reboots_in_a_move_leaves_its_counts_incomplete() {
    let (mut script, attempt) = Script::draining();
    script.says("a", Some((Leaving, 2)), Some(going(&attempt, Phase::Active)));
    script.reboots("a");
    assert!(script.fleet.migration(attempt.id).unwrap().stats.lacks_source_counts);
}

#[test]
fn the_report_gets_a_downtime_that_is_measured_after_the_end_was_told() {
    for last_phase in [Phase::PostcopyActive, Phase::Completed] {
        let (mut script, attempt) = Script::draining();
        let view = |phase, marks| with_marks(going(&attempt, phase), marks);
        let downtimes =
            |script: &Script| Vec::from_iter(report(script).1.into_iter().map(|it| it.downtime_us));
        let mut of_a = view(Phase::PostcopyPaused, &[(Started, 100), (Paused, 300)]);
        let of_b = view(Phase::Completed, &[(Started, 10), (Resumed, 411)]);
        script.says("a", Some((Leaving, 2)), Some(of_a.clone()));
        script.says("b", Some((Running, 2)), Some(of_b));
        assert_eq!((publish(&mut script).len(), downtimes(&script)), (1, vec![Some(201)]));
        assert_eq!(report(&script).0.totals.downtime_bounds, 1);
        (of_a.phase, of_a.stats.downtime_us) = (last_phase, Some(113));
        script.says("a", None, Some(of_a));
        assert_eq!((publish(&mut script).len(), downtimes(&script)), (0, vec![Some(113)]));
        assert_eq!(report(&script).0.totals.downtime_bounds, 0);
        assert_eq!(downtimes(&script.with_a_new_controller()), [Some(113)]);
    }
}

#[test]
fn what_happens_between_two_steps_gets_its_own_time() {
    let mut script = Script::new();
    let later_ms = script.now_ms + 110;
    script.fleet.note_time(later_ms);
    script.drain("a");
    let query = ReportQuery { host: Some("a".into()), ..ReportQuery::default() };
    assert_eq!(script.fleet.report(&query).unwrap().0.since_ms, Some(later_ms));
}

#[test]
fn a_report_says_that_an_old_store_lacks_moves_unless_its_period_is_later() {
    let mut script = Script::new();
    script.fleet.note_time(5000);
    script.fleet.handle_old_store("a", 5);
    let mut script = script.with_a_new_controller();
    assert_eq!(report(&script).0.dropped_until_ms, Some(5000));
    script.fleet.confirm_hosts();
    let back = serde_json::from_str(r#"{ "goal": "back", "ago_ms": 1000 }"#).unwrap();
    assert!(script.fleet.rebalance_plan(&back, &Refusals::new()).is_err());
    script.fleet.uncordon("b").unwrap();
    script.fleet.start_rollout(StartRollout::default(), 0).unwrap();
    assert_eq!(report(&script).0.dropped_until_ms, None);
}

#[test]
fn a_move_that_completes_after_its_source_has_given_up_lacks_that_sources_counts() {
    let (mut script, attempt) = Script::draining();
    let ended_at = |at_us| vec![Mark { milestone: Ended, at_us }];
    let mut given_up = failed(&attempt, VmOutcome::InDoubt).unwrap();
    (given_up.stats.remaining_bytes, given_up.timeline) = (4096, ended_at(8));
    script.says("a", Some((Held, 1)), Some(given_up));
    let completed = Migration { timeline: ended_at(23), ..going(&attempt, Phase::Completed) };
    script.says("b", Some((Running, 2)), Some(completed));
    let Migration { stats, timeline, .. } = script.fleet.migration(attempt.id).unwrap();
    assert_eq!(
        (stats.lacks_source_counts, stats.remaining_bytes, timeline),
        (true, 0, ended_at(23))
    );
}
