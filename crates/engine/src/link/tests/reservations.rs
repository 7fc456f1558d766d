//! With postcopy forbidden a pause has the link to itself, and no reservation closes a link for long.

use super::super::reservation::Reservation;
use super::super::*;
use super::*;

const PING_MS: u64 = 10;

/// Three sources at 20 Mbit/s. The first guest converges after a second.
fn slow_fan_in() -> Scenario {
    let mut moves = Vec::from_iter((0..3).map(|from| Move { from, ..Move::to(3) }));
    moves[0] = Move { handover_at: 1.0, pause: 0.1, forbids_postcopy: true, ..Move::to(3) };
    let mut scenario = fleet(&[0.02; 4], 8.0, moves);
    scenario.hosts[3].buffer = 0.05;
    scenario
}

#[test]
fn a_pause_waits_until_other_sources_sockets_are_empty_and_they_go_on_after_it() {
    let moves = slow_fan_in().run();
    let (paused_at, queue) = moves[0].pause.unwrap();
    assert_below(queue, 0.001);
    assert_below(paused_at, 3.0);
    let total = |during: Range<f64>| moves.iter().map(|it| it.gbit(during.clone())).sum::<f64>();
    assert_above(total(1.0..paused_at), 0.95 * 0.02);
    assert_above(total(paused_at + 0.12..paused_at + 1.0), 0.95 * 0.02);
}

#[test]
fn a_move_that_has_sent_its_last_page_is_not_waited_for() {
    let mut scenario = slow_fan_in();
    scenario.moves[1] = Move { from: 1, handover_at: 5.0, ..scenario.moves[0].clone() };
    scenario.moves.pop();
    assert_below(scenario.run()[1].pause.unwrap().0, 5.8);
}

#[test]
fn a_guest_in_postcopy_is_not_stopped_for_a_reservation() {
    let mut scenario = slow_fan_in();
    scenario.moves[1].handover_at = 0.0;
    let moves = scenario.run();
    for step in 4..32 {
        assert_above(moves[1].gbit(0.25 * f64::from(step)..0.25 * f64::from(step + 1)), 0.002);
    }
}

#[test]
fn a_move_that_foreign_traffic_keeps_from_pausing_leaves_the_others_half_of_the_time() {
    let mut scenario = Scenario { duration: 20.0, ..slow_fan_in() };
    scenario.hosts[3].other_queue = Steps::new(0.0).then(0.5, 0.03);
    let [waiting, second, third] = run(&scenario);
    assert_eq!(waiting.pause, None);
    assert_above(second.gbit(2.0..20.0) + third.gbit(2.0..20.0), 0.5 * 0.02);
}

/// An arbiter of migrations 0 and 1. Each pings in each step for which `claims` gives it a claim. Gives the
/// answers to migration 1.
fn answers(seconds: u64, claims: impl Fn(u64) -> [Option<Claim>; 2]) -> Vec<Option<Grant>> {
    let (mut arbiter, start) = (Arbiter::default(), Instant::now());
    let step = |step| {
        let ping = |(id, claim): (u64, Option<Claim>)| {
            arbiter.join(MigrationId(id));
            arbiter.on_claim(MigrationId(id), claim?);
            arbiter.on_ping(MigrationId(id), start + Duration::from_millis(step * PING_MS))
        };
        Vec::from_iter((0..).zip(claims(step * PING_MS)).map(ping))[1]
    };
    (0..1000 * seconds / PING_MS).map(step).collect()
}

fn first_ms(answers: &[Option<Grant>], wanted: Option<Grant>) -> u64 {
    PING_MS * answers.iter().position(|&it| it == wanted).unwrap() as u64
}

#[test]
fn a_source_that_always_claims_the_link_gets_half_of_the_time() {
    let answers = answers(100, |_| [Some(Claim::Reserved), Some(Claim::Stopped)]);
    assert_eq!(first_ms(&answers, None), 10_000);
    assert_eq!(answers.iter().flatten().count(), answers.len() / 2);
}

#[test]
fn a_source_that_falls_silent_loses_its_reservation() {
    let answers = answers(2, |ms| [(ms == 0).then_some(Claim::Reserved), Some(Claim::Stopped)]);
    assert_eq!(first_ms(&answers, None), 1000);
}

#[test]
fn a_source_that_never_takes_its_offer_does_not_keep_the_next_from_one() {
    let answers = answers(2, |_| [Some(Claim::Wanted); 2]);
    assert_eq!(first_ms(&answers, Some(Grant::Offered)), 1000);
}

#[test]
fn a_source_whose_pings_a_full_queue_drops_still_counts_as_sending() {
    let answers = answers(4, |ms| [(ms == 0).then_some(Claim::Sending), Some(Claim::Reserved)]);
    assert_eq!(first_ms(&answers, Some(Grant::Clear)), 3000);
}

#[test]
fn a_source_that_stopped_for_one_reservation_does_not_pass_for_stopped_in_the_next() {
    let (mut arbiter, now) = (Arbiter::default(), Instant::now());
    let mut ping = |id, claim| {
        arbiter.join(MigrationId(id));
        arbiter.on_claim(MigrationId(id), claim);
        arbiter.on_ping(MigrationId(id), now)
    };
    ping(0, Claim::Reserved);
    assert_eq!([Claim::Sending, Claim::Stopped].map(|it| ping(1, it)), [Some(Grant::Stop); 2]);
    assert_eq!(ping(0, Claim::Reserved), Some(Grant::Clear));
    ping(0, Claim::Sending);
    assert_eq!(ping(1, Claim::Stopped), None);
    assert_eq!(ping(0, Claim::Reserved), Some(Grant::Clearing));
}

#[test]
fn a_destination_that_always_says_stop_gets_half_of_the_time() {
    let (mut reservation, mut now) = (Reservation::default(), Instant::now());
    let stops = Vec::from_iter((0..8000).map(|_| {
        now += Duration::from_millis(PING_MS);
        reservation.on_pong([None, Some(Grant::Stop)], Duration::ZERO, now);
        assert!(!reservation.must_stop(now + Duration::from_secs(2)));
        reservation.must_stop(now)
    }));
    assert_eq!(stops.iter().filter(|&&it| it).count(), 4000);
}

#[test]
fn a_move_that_never_stops_is_waited_for_only_briefly_while_it_leaves_the_link_idle() {
    let waits = [0, 100].map(|queue_ms| {
        let (mut reservation, start) = (Reservation::default(), Instant::now());
        let queue = Duration::from_millis(queue_ms);
        reservation.request();
        reservation.on_pong([Some(Grant::Offered); 2], queue, start);
        (1..10_000).find(|&ms| {
            let now = start + Duration::from_millis(ms);
            reservation.on_pong([Some(Grant::Clear), Some(Grant::Clearing)], queue, now);
            reservation.is_cleared(now)
        })
    });
    assert_eq!(waits, [Some(1000), Some(5000)]);
}

#[test]
fn a_long_pause_keeps_the_link_for_all_of_its_downtime_goal() {
    let (mut arbiter, mut now) = (Arbiter::default(), Instant::now());
    let [mut pausing, mut other] = [(); 2].map(|()| Reservation::default());
    (0..2).for_each(|id| arbiter.join(MigrationId(id)));
    arbiter.set_downtime_goal(MigrationId(0), Duration::from_secs(30));
    pausing.request();
    let mut intrusions = 0;
    for step in 0..30_000 / PING_MS {
        now += Duration::from_millis(PING_MS);
        for (id, reservation) in [(MigrationId(0), &mut pausing), (MigrationId(1), &mut other)] {
            arbiter.on_claim(id, reservation.claim(true, now));
            reservation.on_pong([arbiter.on_ping(id, now); 2], Duration::ZERO, now);
        }
        if step == 10 {
            pausing.on_switchover();
        }
        if step >= 10 {
            assert!(pausing.is_cleared(now), "it ended after {} ms", step * PING_MS);
            intrusions += u32::from(!other.must_stop(now));
        }
    }
    assert_eq!(intrusions, 1, "only the ping that renews the order lets the other move send");
}
