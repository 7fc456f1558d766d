//! What the link promises, each on a path of the simulation that is set up by hand.

use std::ops::Range;

use super::path::Path;
use super::scheduler::{Scheduler, Turn};
use super::simulation::scenario::{GBIT, Hop, Jitter, Move, Route, Scenario, Steps};
use super::simulation::verdict::percentile;
use super::simulation::world::{self, BIN, Outcome, Sender};
use super::*;

const NEAR: f64 = 100e-6;
const SHORT: f64 = 400e-6;

/// The least share of the link that pacing may use. It leaves some free on purpose.
const PACED: f64 = 0.93;

/// A host of 25 Gbit/s, and a nearby destination for each of `gbit`.
fn host(gbit: &[f64], duration: f64, moves: Vec<Move>) -> Scenario {
    let routes = gbit.iter().map(|gbit| Route::clean(gbit * GBIT, NEAR));
    Scenario::clean(25.0 * GBIT, duration, routes.collect(), moves)
}

/// One move, whose guest waits from `time` on.
fn postcopy(gbit: f64, rtt: f64, time: f64, duration: f64) -> Scenario {
    let routes = vec![Route::clean(100.0 * GBIT, rtt)];
    Scenario::clean(gbit * GBIT, duration, routes, vec![Move::precopy(0).postcopy_from(time)])
}

fn run<const MOVES: usize>(scenario: &Scenario) -> [Outcome; MOVES] {
    world::run(scenario, Sender::Decant).try_into().unwrap()
}

impl Outcome {
    fn gbit(&self, during: Range<f64>) -> f64 {
        let bins = (during.start / BIN).round() as usize..(during.end / BIN).round() as usize;
        self.delivered[bins].iter().sum::<f64>() / (during.end - during.start) / GBIT
    }

    fn fault_queue(&self, during: Range<f64>, percent: usize) -> f64 {
        let faults = self.fault_queues.iter().filter(|(time, _)| during.contains(time));
        percentile(faults.map(|&(_, queue)| queue), percent)
    }
}

#[test]
fn fills_the_link_and_empties_its_queue_while_a_guest_waits() {
    for gbit in [1.0, 10.0, 25.0] {
        for rtt in [NEAR, 0.004] {
            let scenario = postcopy(gbit, rtt, 1.0, 4.0);
            let ([ours], plain) = (run(&scenario), world::run(&scenario, Sender::PlainTcp));
            let figures = (gbit, rtt, ours.gbit(1.0..4.0), ours.fault_queue(1.1..4.0, 90));
            assert!(ours.gbit(0.5..1.0) > 0.99 * gbit, "{figures:?}");
            assert!(ours.gbit(1.0..4.0) > PACED * gbit, "{figures:?}");
            assert!(ours.fault_queue(1.1..4.0, 90) < SHORT, "{figures:?}");
            assert!(plain[0].fault_queue(1.1..4.0, 50) > 2.0 * SHORT, "{figures:?}");
        }
    }
}

#[test]
fn probes_leave_the_fault_tail_short_on_a_quiet_path() {
    let mut scenario = postcopy(25.0, NEAR, 0.5, 6.0);
    scenario.host.link.burst = 1e6;
    let [ours] = run(&scenario);
    let [p90, p99, most] = [90, 99, 100].map(|percent| ours.fault_queue(0.55..6.0, percent));
    assert!(p90 < 50e-6 && p99 < 700e-6 && most < 0.002, "{p90} {p99} {most}");
}

#[test]
fn jitter_costs_neither_the_link_nor_the_short_queue() {
    for jitter in [Jitter::PerPacket(0.004), Jitter::Slots { slot: 0.001, share: 1.0, most: 0.004 }]
    {
        let mut scenario = postcopy(0.6, NEAR, 0.5, 8.0);
        scenario.host.link.burst = 1e6;
        scenario.routes[0].jitter = jitter;
        let ([ours], plain) = (run(&scenario), world::run(&scenario, Sender::PlainTcp));
        assert!(ours.gbit(0.5..8.0) > 0.85 * 0.6, "{jitter:?}");
        assert!(ours.fault_queue(0.5..8.0, 50) < plain[0].fault_queue(0.5..8.0, 50) / 4.0);
    }
}

#[test]
fn a_guest_that_is_arriving_at_the_destination_gets_a_short_queue_too() {
    // The second move has no pages, so its faults stand for those of the other host's guest.
    let idle = Move { wire_share: Steps::new(None), ..Move::precopy(1).postcopy_from(0.0) };
    let mut scenario = host(&[40.0, 40.0], 1.5, vec![Move::precopy(0), idle]);
    scenario.routes[0].has_arrivals = Steps::new(false).then(0.5, true).then(1.0, false);
    let [_, guest] = run(&scenario);
    assert!(guest.fault_queue(0.55..1.0, 90) < SHORT);
    assert!(guest.fault_queue(1.05..1.5, 50) > 2.0 * SHORT);
}

#[test]
fn the_pace_follows_a_link_that_slows_down_and_recovers() {
    let mut scenario = postcopy(25.0, NEAR, 0.2, 4.0);
    scenario.host.link.rate = Steps::new(25.0 * GBIT).then(1.0, 2.5 * GBIT).then(2.5, 25.0 * GBIT);
    let [ours] = run(&scenario);
    for (during, gbit) in [(1.5..2.5, 2.5), (3.3..4.0, 25.0)] {
        assert!(ours.gbit(during.clone()) > PACED * gbit, "{gbit} Gbit/s");
        assert!(ours.fault_queue(during, 75) < SHORT, "{gbit} Gbit/s");
    }
}

#[test]
fn guests_that_come_and_go_do_not_hold_tcp_to_the_rate_that_it_started_at() {
    // Slow start overflows the buffer, and TCP then takes seconds to fill the path.
    let route = Route { bottleneck: Hop::clean(0.75 * GBIT, 0.003), ..Route::clean(0.0, 0.035) };
    let mut scenario = Scenario::clean(4.0 * GBIT, 8.0, vec![route], vec![Move::precopy(0)]);
    let toggle = |steps: Steps<_>, it: u32| steps.then(1.0 + 0.1 * f64::from(it), it % 4 < 3);
    scenario.routes[0].has_arrivals = (0..70).fold(Steps::new(false), toggle);
    let ([ours], plain) = (run(&scenario), world::run(&scenario, Sender::PlainTcp));
    assert!(ours.gbit(6.0..8.0) > 0.85 * plain[0].gbit(6.0..8.0));
}

#[test]
fn pages_that_shrink_cost_only_the_bytes_that_they_send() {
    let mut scenario = postcopy(0.6, NEAR, 0.5, 2.0);
    scenario.moves[0].wire_share = Steps::new(Some(1.0)).then(0.8, Some(0.05));
    let [ours] = run(&scenario);
    assert!(ours.gbit(0.8..2.0) > PACED * 0.6);
}

#[test]
fn the_link_goes_to_a_guest_that_waits_and_otherwise_to_the_oldest_move() {
    let moves = vec![
        Move { life: 0.0..1.5, ..Move::precopy(0) },
        Move::precopy(1),
        Move { life: 0.0..1.0, ..Move::precopy(0).postcopy_from(0.5) },
    ];
    let moves: [_; 3] = run(&host(&[40.0, 100.0], 2.0, moves));
    for (during, holder) in [(0.2..0.5, 0), (0.55..0.8, 2), (1.05..1.3, 0), (1.55..2.0, 1)] {
        assert!(moves[holder].gbit(during.clone()) > PACED * 25.0, "{during:?}");
    }
}

#[test]
fn a_queued_move_starts_just_before_the_link_is_free() {
    let moves =
        vec![Move { life: 0.0..1.0, ..Move::precopy(0) }, Move::precopy(0), Move::precopy(0)];
    let [first, second, third] = run(&host(&[40.0], 1.5, moves));
    assert!((0.8..0.95).contains(&second.started_at.unwrap()));
    assert_eq!(third.started_at, None);
    assert!(first.gbit(0.5..1.5) + second.gbit(0.5..1.5) > 0.99 * 25.0);
}

#[test]
fn a_queued_move_starts_if_the_one_ahead_cannot_use_the_link() {
    let stalled = Move { wire_share: Steps::new(Some(1.0)).then(0.5, None), ..Move::precopy(0) };
    let [_, second] = run(&host(&[40.0], 1.0, vec![stalled, Move::precopy(0)]));
    assert!((0.5..0.6).contains(&second.started_at.unwrap()));
}

#[test]
fn a_move_passes_one_that_a_slow_destination_holds_back() {
    let [slow, fast] = run(&host(&[1.0, 40.0], 1.0, vec![Move::precopy(0), Move::precopy(1)]));
    assert!(slow.gbit(0.2..1.0) > 0.9 && fast.gbit(0.2..1.0) > 23.0);
}

#[test]
fn a_guest_on_a_slow_destination_gets_its_path_beside_a_fast_move() {
    let moves = vec![Move::precopy(0).postcopy_from(0.5), Move::precopy(1)];
    let mut scenario = host(&[1.0, 40.0], 2.0, moves);
    scenario.host.has_fair_queueing = true;
    let [slow, fast] = run(&scenario);
    assert!(slow.gbit(0.6..2.0) > 0.9 && fast.gbit(0.6..2.0) > 23.0);
    assert!(slow.fault_queue(0.6..2.0, 75) < 4.0 * SHORT);
}

#[test]
fn a_path_that_is_cut_holds_up_no_other() {
    for ahead in [Move::precopy(0), Move::precopy(0).postcopy_from(0.2)] {
        let mut scenario = host(&[40.0, 40.0], 1.5, vec![ahead, Move::precopy(1)]);
        scenario.routes[0].loss = Steps::new(0.0).then(0.5, 1.0);
        let [_, other] = run(&scenario);
        assert!(other.gbit(0.3..0.5) < 1.0 && other.gbit(0.7..1.5) > 24.0);
    }
}

#[test]
fn two_guests_that_wait_get_equal_bytes_though_their_frames_differ() {
    let small = Move { wire_share: Steps::new(Some(0.01)), ..Move::precopy(0).postcopy_from(0.2) };
    let moves: [_; 2] = run(&host(&[0.5], 2.0, vec![Move::precopy(0).postcopy_from(0.2), small]));
    assert!(moves.iter().all(|it| it.gbit(0.5..2.0) > 0.45 * 0.5));
}

#[test]
fn the_hosts_cap_holds_for_all_moves_together_even_when_a_guest_waits() {
    let mut scenario =
        host(&[40.0, 40.0], 2.0, vec![Move::precopy(0), Move::precopy(1).postcopy_from(1.0)]);
    scenario.host.cap = Some((5.0 * GBIT) as u64);
    let moves: [_; 2] = run(&scenario);
    for during in [0.2..1.0, 1.2..2.0] {
        let gbit: f64 = moves.iter().map(|it| it.gbit(during.clone())).sum();
        assert!((0.95 * 5.0..5.05).contains(&gbit), "{gbit} Gbit/s in {during:?}");
    }
}

#[test]
fn a_moves_own_cap_holds_up_no_other_and_ends_when_its_guest_waits() {
    let capped = Move { cap: Some(GBIT as u64), ..Move::precopy(0).postcopy_from(1.0) };
    let [capped, younger] = run(&host(&[40.0], 1.5, vec![capped, Move::precopy(0)]));
    assert!((0.9..1.02).contains(&capped.gbit(0.2..1.0)) && younger.gbit(0.2..1.0) > 23.0);
    assert!(capped.gbit(1.2..1.5) > PACED * 25.0);
}

#[test]
fn answers_to_faults_that_outrun_a_cap_leave_no_lasting_debt() {
    let (mut now, to) = (Instant::now(), IpAddr::from([192, 0, 2, 1]));
    let mut scheduler = Scheduler::new(Some(1 << 20), now);
    let urgent = scheduler.open(to, None, now);
    for _ in 0..1000 {
        now += Duration::from_millis(10);
        scheduler.on_sent_urgently(urgent, 256 << 10, now);
    }
    assert_ne!(scheduler.turn(urgent, now), Turn::Now);
    scheduler.close(urgent, now);
    let later = scheduler.open(to, None, now);
    assert_eq!(scheduler.turn(later, now + Duration::from_millis(100)), Turn::Now);
}

/// A path with a queue, on which `bytes` were acknowledged once a second. Also gives the time.
fn measured_path(bytes: usize) -> (Path, Instant) {
    let mut now = Instant::now();
    let mut path = Path::new(now);
    [1, 50, 50].into_iter().for_each(|ms| path.on_rtt(Duration::from_millis(ms), now));
    for _ in 0..6 {
        now += Duration::from_secs(1);
        path.on_ack(bytes, now);
    }
    (path, now)
}

fn assert_opens_soon(path: &Path, now: Instant) {
    let wait = path.next_frame().expect("the path is paced") - now;
    assert!(!wait.is_zero() && wait <= Duration::from_millis(100), "{wait:?}");
}

#[test]
fn an_absurd_measurement_does_not_close_a_path() {
    let (mut path, now) = measured_path(400);
    path.set_waiting_guest(true, now);
    path.on_sent(256 << 10, now);
    assert_opens_soon(&path, now);
}

#[test]
fn frames_that_were_stuck_behind_a_cut_do_not_close_a_path() {
    let (mut path, now) = measured_path(1_250_000);
    path.unacknowledged = 32 << 20;
    path.set_waiting_guest(true, now);
    assert_opens_soon(&path, now);
}

#[test]
fn pings_that_a_stalled_host_answered_late_do_not_close_a_path() {
    let (mut path, mut now) = measured_path(1 << 30);
    path.set_waiting_guest(true, now);
    for ms in [1, 5000, 5000, 5000] {
        now += Duration::from_millis(ms);
        path.on_rtt(Duration::from_millis(ms), now);
    }
    assert_opens_soon(&path, now);
}

#[test]
fn a_writer_that_waits_for_its_turn_is_let_go_when_its_session_closes() {
    let flow = Link::new(Some(1)).flow(IpAddr::from([192, 0, 2, 1]), None);
    flow.await_turn(1 << 20);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| flow.await_turn(1));
        while !flow.is_link_bound() {
            assert!(!writer.is_finished(), "the cap did not hold it");
            std::thread::yield_now();
        }
        flow.on_session_closed();
    });
}
