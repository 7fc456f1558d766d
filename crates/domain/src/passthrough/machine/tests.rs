use super::Action::*;
use super::Here::*;
use super::There::*;
use super::*;

const HERE: [Here; 10] = [
    Migrating,
    Postcopy,
    PostcopyPaused,
    Intact,
    Interrupted,
    Sent,
    Ended,
    Migrated,
    Restarted,
    Replaced,
];
const THERE: [There; 8] = [Runs, Waits, Arriving, Stopped, Absent, EndedUnused, NeverRan, Silent];
const BLOCKED: Terms = Terms { is_peer_to_peer: true, is_blocked: true, has_autostart: true };
const UNBLOCKED: Terms = Terms { is_blocked: false, ..BLOCKED };
const NOW: Duration = Duration::ZERO;
const LATE: Duration = Duration::from_secs(41);

/// One decision, with the passage as it was before.
#[derive(Debug)]
struct Case {
    passage: Passage,
    here: Here,
    there: There,
    now: Duration,
    action: Action,
    answer: Option<Answer>,
}

/// Every state, reachable or not, with every look, early and late.
fn every_case() -> Vec<Case> {
    let mut passages = Vec::new();
    for bits in 0..64 {
        let [is_peer_to_peer, is_blocked, has_autostart, may_be_queued, is_prompt, is_held] =
            [1, 2, 4, 8, 16, 32].map(|bit| bits & bit != 0);
        let new = Passage::new(Terms { is_peer_to_peer, is_blocked, has_autostart });
        let new = Passage { may_be_queued, is_prompt, is_held, idle_since: Some(NOW), ..new };
        for reply in [None, Some(false), Some(true)] {
            for verdict in [None, Some(Verdict::Resume), Some(Verdict::Discard)] {
                let exits = [
                    Exit::Awaited,
                    Exit::Unknown,
                    Exit::Died,
                    Exit::Unsent,
                    Exit::Left,
                    Exit::Yielded,
                ];
                passages.extend(exits.map(|exit| Passage { reply, verdict, exit, ..new }));
            }
        }
    }
    let mut cases = Vec::new();
    for passage in passages {
        for (here, there) in HERE.into_iter().flat_map(|here| THERE.map(|there| (here, there))) {
            cases.extend([NOW, LATE].map(|now| {
                let (action, answer) = { passage }.decide(here, there, now);
                Case { passage, here, there, now, action, answer }
            }));
        }
    }
    cases
}

/// Fails unless some case `is_it`, and `holds` for each that is.
fn check(is_it: impl Fn(&Case) -> bool, holds: impl Fn(&Case) -> bool) {
    let cases = Vec::from_iter(every_case().into_iter().filter(is_it));
    assert!(!cases.is_empty());
    cases.iter().for_each(|case| assert!(holds(case), "{case:?}"));
}

fn step(
    passage: &mut Passage,
    here: Here,
    there: There,
    now: Duration,
) -> (Action, Option<Answer>) {
    let decision = passage.decide(here, there, now);
    passage.on_done(decision);
    decision
}

#[test]
fn a_sent_guest_runs_here_again_only_on_a_binding_word_or_an_operators() {
    let is_vouched_for = |it: &Case| match it.passage.verdict {
        Some(verdict) => verdict == Verdict::Resume && it.there != Runs,
        None => it.there == NeverRan && !it.passage.is_held,
    };
    check(|it| (it.here, it.action) == (Sent, Keep), is_vouched_for);
    check(|it| it.here == Sent && it.there != Waits && is_vouched_for(it), |it| it.action == Keep);
}

#[test]
fn a_copy_is_ended_only_if_it_was_sent_and_another_has_the_guest_or_an_operator_says_so() {
    check(
        |it| it.action == End,
        |it| {
            let is_discarded = it.passage.verdict == Some(Verdict::Discard);
            it.here == Sent && (matches!(it.there, Runs | Waits) || is_discarded)
        },
    );
    check(|it| (it.here, it.there) == (Sent, Runs), |it| it.action == End);
}

#[test]
fn a_paused_arrival_is_resumed_only_if_the_source_has_ended_and_cannot_have_run_on() {
    check(|it| it.action == HandOver, |it| matches!(it.here, Ended | Migrated));
    check(
        |it| it.there == Waits && !it.passage.terms.is_blocked && it.action == HandOver,
        |it| it.passage.is_confirmed() || matches!(it.passage.exit, Exit::Left | Exit::Yielded),
    );
}

#[test]
fn nothing_is_done_under_libvirts_job() {
    check(|it| it.here.has_job(), |it| it.action == Wait && it.answer != Some(Answer::Moved));
}

#[test]
fn a_guest_that_was_never_sent_whole_needs_no_destination() {
    check(
        |it| {
            it.here == Interrupted
                || it.here == Intact && (it.now == LATE || !it.passage.may_be_queued)
        },
        |it| it.action == Keep && !it.passage.must_ask(it.here),
    );
}

#[test]
fn autostart_does_not_come_back_for_a_guest_that_has_left() {
    let has_left = |it: &Case| it.passage.has_left(it.here) || it.passage.is_confirmed();
    check(
        |it| matches!(it.here, Ended | Migrated | Restarted | Replaced) && has_left(it),
        |it| it.action != Keep,
    );
    check(
        |it| matches!(it.here, Ended | Migrated) && it.action == Keep,
        |it| {
            let is_unused = matches!(it.there, NeverRan | EndedUnused)
                || (it.there, it.now) == (Absent, NOW)
                || it.passage.exit == Exit::Unsent && !matches!(it.there, Runs | Waits);
            it.here == Ended && (is_unused || it.passage.verdict == Some(Verdict::Resume))
        },
    );
}

fn is_unsent(case: &Case) -> bool {
    (case.here, case.passage.exit) == (Ended, Exit::Unsent) && case.passage.reply != Some(true)
}

#[test]
fn autostart_comes_back_on_the_proxys_word_that_the_guest_was_never_sent() {
    check(|it| is_unsent(it) && !matches!(it.there, Runs | Waits), |it| it.action == Keep);
}

#[test]
fn an_unsent_guest_that_was_booted_on_the_destination_gets_no_autostart_and_has_not_moved() {
    check(
        |it| is_unsent(it) && matches!(it.there, Runs | Waits),
        |it| (it.action, it.answer) == (Forget, Some(Answer::AsReplied)),
    );
}

#[test]
fn autostart_is_given_up_only_for_a_guest_that_has_left_or_on_an_operators_word() {
    check(
        |it| (it.here, it.action, it.passage.terms.has_autostart) == (Ended, Forget, true),
        |it| {
            it.passage.has_left(Ended)
                || it.passage.verdict == Some(Verdict::Discard)
                || it.passage.exit == Exit::Unsent && matches!(it.there, Runs | Waits)
        },
    );
    let mut passage = Passage::recovered(BLOCKED, false);
    assert_eq!(step(&mut passage, Ended, Absent, NOW), (Wait, Some(Answer::AsReplied)));
    assert_eq!({ passage }.decide(Restarted, Absent, LATE).0, Keep);
    assert!(passage.on_verdict(Verdict::Resume));
    assert_eq!(step(&mut passage, Ended, Absent, LATE).0, Keep);
}

#[test]
fn every_caller_is_answered_in_time_once_the_job_has_ended() {
    check(|it| !it.here.has_job() && it.now == LATE, |it| it.answer.is_some() || it.action == End);
    check(|it| it.here == Sent && it.now == LATE, |it| it.action != Wait);
}

#[test]
fn a_success_stands_and_none_is_made_up() {
    check(
        |it| {
            it.passage.is_confirmed() && matches!(it.here, Ended | Migrated | Restarted | Replaced)
        },
        |it| it.answer == Some(Answer::Moved),
    );
    check(
        |it| it.answer == Some(Answer::Moved),
        |it| it.action == HandOver || it.passage.is_confirmed() || it.passage.has_left(it.here),
    );
}

#[test]
fn a_queued_call_keeps_the_blocker_until_it_has_run_or_cannot() {
    let waits = |change: fn(&mut Passage)| {
        let mut passage = Passage::recovered(BLOCKED, false);
        change(&mut passage);
        step(&mut passage, Intact, Silent, NOW) == (Wait, None)
    };
    assert!(waits(|_| {}) && waits(|it| it.on_gap(false)));
    assert!(!waits(|it| it.on_gap(true)));
    assert!(!waits(|it| it.on_reply(false)));
    assert!(!waits(|it| it.on_look(Migrating, NOW)));
}

#[test]
fn only_an_unbroken_run_of_events_shows_that_this_migration_ended_the_source() {
    let after = |events: &[Option<Lifecycle>]| {
        let mut passage = Passage::new(UNBLOCKED);
        for event in events {
            match event {
                Some(event) => passage.on_event(*event),
                None => passage.on_gap(false),
            }
        }
        step(&mut passage, Migrated, Waits, NOW).0
    };
    let [used, resumed, left] = [Lifecycle::Used, Lifecycle::Resumed, Lifecycle::Left].map(Some);
    assert_eq!(after(&[used, left]), HandOver);
    assert_eq!(after(&[used, resumed, used, left]), Wait);
    assert_eq!(after(&[None, left]), Wait);
}

#[test]
fn a_lost_reply_of_finish_ends_in_success_though_the_destination_then_falls_silent() {
    let mut passage = Passage::new(BLOCKED);
    passage.on_reply(false);
    assert_eq!(step(&mut passage, Sent, Silent, NOW), (Wait, None));
    assert_eq!(step(&mut passage, Sent, Runs, NOW), (End, None));
    assert_eq!(step(&mut passage, Ended, Silent, NOW), (Wait, Some(Answer::Moved)));
    assert_eq!(step(&mut passage, Ended, Runs, LATE), (HandOver, Some(Answer::Moved)));
}

#[test]
fn a_held_copy_waits_for_an_operator_who_is_heard_only_then() {
    let mut passage = Passage::new(BLOCKED);
    assert!(!passage.on_verdict(Verdict::Resume));
    assert_eq!(step(&mut passage, Sent, Absent, NOW), (Hold, Some(Answer::Held)));
    assert_eq!(step(&mut passage, Sent, NeverRan, NOW).0, Hold);
    assert!(!passage.needs_agent() && passage.on_verdict(Verdict::Resume));
    assert_eq!(step(&mut passage, Sent, Absent, NOW).0, Keep);
    assert!(passage.is_over() && !passage.on_verdict(Verdict::Discard));
}

#[test]
fn a_stop_waits_for_the_finish_of_a_caller_that_is_not_peer_to_peer() {
    for (is_peer_to_peer, here, is_needed) in [
        (false, Migrating, true),
        (false, Postcopy, true),
        (false, PostcopyPaused, false),
        (false, Intact, false),
        (true, Migrating, false),
    ] {
        let mut passage = Passage::new(Terms { is_peer_to_peer, ..BLOCKED });
        assert!(passage.needs_agent());
        passage.on_reply(true);
        step(&mut passage, here, Silent, LATE);
        assert_eq!(passage.needs_agent(), is_needed, "{here:?}");
    }
}

#[test]
fn a_domain_that_is_off_and_was_seen_without_autostart_gets_that_back_only_once_it_is_started() {
    let mut passage = Passage::recovered(BLOCKED, false);
    passage.on_ended_unsent();
    passage.on_autostart(Autostart::Off);
    for there in [NeverRan, EndedUnused, Absent, Silent] {
        assert_eq!(step(&mut passage, Ended, there, NOW).0, Wait, "{there:?}");
        assert!(passage.has_ended_here(Ended, there), "it needs its disks to be started");
    }
    assert_eq!(step(&mut passage, Restarted, Absent, NOW).0, Keep);
    assert!(passage.owes_autostart());
}

#[test]
fn autostart_that_someone_has_turned_off_stays_off() {
    let mut passage = Passage::new(BLOCKED);
    passage.on_reply(false);
    passage.on_autostart(Autostart::Off);
    assert_eq!(step(&mut passage, Intact, Silent, NOW).0, Keep);
    assert!(!passage.owes_autostart());
}

#[test]
fn an_ended_copy_that_was_in_postcopy_gets_nothing_back_for_its_absence_elsewhere() {
    let [mut unpaused, mut seen, mut told] = [Passage::new(BLOCKED); 3];
    seen.on_look(PostcopyPaused, NOW);
    told.on_event(Lifecycle::Used);
    let actions = [&mut unpaused, &mut seen, &mut told].map(|it| it.decide(Ended, Absent, NOW).0);
    assert_eq!(actions, [Keep, Wait, Wait]);
}

#[test]
fn a_suspend_is_blamed_only_if_its_guest_has_stayed() {
    let answer = |has_succeeded, here, there| {
        let mut passage = Passage::new(BLOCKED);
        passage.on_suspended();
        passage.on_reply(has_succeeded);
        passage.decide(here, there, NOW).1
    };
    assert_eq!(answer(false, Intact, Silent), Some(Answer::Suspended));
    assert_eq!(answer(false, Ended, NeverRan), Some(Answer::AsReplied));
    assert_eq!(answer(true, Migrated, Runs), Some(Answer::Moved));
}

#[test]
fn a_call_that_fails_while_its_postcopy_goes_on_is_answered_by_how_that_ends() {
    let mut passage = Passage::new(BLOCKED);
    passage.on_reply(false);
    assert_eq!(passage.decide(Postcopy, Silent, LATE), (Wait, None));
    assert_eq!({ passage }.decide(PostcopyPaused, Silent, LATE).1, Some(Answer::AsReplied));
    assert_eq!(passage.decide(Migrated, Runs, LATE).1, Some(Answer::Moved));
}

#[test]
fn a_guest_is_reported_lost_only_if_it_died_here_and_in_doubt_if_its_copy_is_held() {
    let fate = |it: &Case| it.passage.fate((it.here, it.there), (it.action, it.answer));
    check(|it| it.action == Hold, |it| fate(it) == Some(Fate::InDoubt));
    check(|it| it.here.has_job(), |it| fate(it).is_none());
    check(
        |it| fate(it) == Some(Fate::Lost),
        |it| {
            matches!(it.passage.exit, Exit::Died | Exit::Unsent)
                && matches!(it.here, Ended | Restarted)
        },
    );
}

#[test]
fn a_held_copy_that_is_destroyed_stays_in_doubt_though_the_domain_is_booted_here() {
    for there in [Stopped, Absent, Silent] {
        let mut passage = Passage::new(BLOCKED);
        passage.on_reply(false);
        assert_eq!(step(&mut passage, Sent, Absent, NOW).0, Hold);
        passage.on_event(Lifecycle::Ended);
        let decision = passage.decide(Restarted, there, LATE);
        assert_eq!(passage.fate((Restarted, there), decision), Some(Fate::InDoubt), "{there:?}");
    }
}
