//! Which of one source's moves has the link.

use std::time::{Duration, Instant};

use super::*;
use crate::link::SocketQueues;
use crate::link::scheduler::Scheduler;

/// The source of `workloads/large/host-uneven.toml`, with a move to each of its destinations.
fn uneven(duration: f64) -> Scenario {
    fleet(&[25.0, 3.0, 8.0, 12.0, 25.0], duration, (1..5).map(Move::to).collect())
}

fn total(moves: &[Outcome], during: Range<f64>) -> f64 {
    moves.iter().map(|it| it.gbit(during.clone())).sum()
}

#[test]
fn the_link_goes_to_a_guest_that_waits_then_to_one_that_converges_then_to_the_oldest_move() {
    let moves = vec![
        Move { life: 0.0..2.0, ..Move::to(1) },
        Move::to(2),
        Move { life: 0.0..1.0, ..Move::to(1).postcopy_from(0.5) },
        Move { life: 0.0..1.5, converges_at: 1.0, ..Move::to(3) },
    ];
    let mut scenario = fleet(&[25.0, 40.0, 100.0, 25.0], 2.5, moves);
    scenario.hosts[3].gbit = Steps::new(40.0);
    let moves = scenario.run();
    let turns = [(0.3..0.5, 0), (0.55..0.8, 2), (1.05..1.3, 3), (1.55..1.8, 0), (2.05..2.5, 1)];
    for (during, holder) in turns {
        assert_above(moves[holder].gbit(during), PACED * 25.0);
    }
}

#[test]
fn each_path_reports_what_it_carries_alone_and_then_runs_beside_the_others() {
    let mut scenario = uneven(4.0);
    for _ in 0..4 {
        let moves = scenario.run();
        for (outcome, plan) in moves.iter().zip(&scenario.moves) {
            let gbit = scenario.hosts[plan.to].gbit.at(0.0);
            let (least, most) = outcome.path_rates(0.45..4.0);
            assert!(least > 0.95 * gbit && most < 1.05 * gbit, "{least} to {most} of {gbit}");
            assert_above(outcome.gbit(0.5..4.0), 0.6 * gbit.min(25.0 / 4.0));
        }
        assert_above(total(&moves, 0.5..4.0), 0.98 * 25.0);
        scenario.moves.rotate_left(1);
    }
}

#[test]
fn a_fast_path_whose_trial_met_a_busy_link_is_reported_as_fast_as_the_others() {
    let mut scenario = fleet(&[25.0, 40.0, 40.0], 0.25, vec![Move::to(1), Move::to(2)]);
    scenario.hosts[0].gbit = Steps::new(17.0).then(0.09, 25.0);
    assert_above(scenario.run()[0].path_rates(0.2..0.25).0, 24.0);
}

#[test]
fn a_younger_move_has_as_long_to_compress_as_the_older_one_keeps_the_link_busy() {
    let [older, younger] = run(&fleet(&[25.0, 40.0, 40.0], 0.5, vec![Move::to(1), Move::to(2)]));
    assert!(
        younger.slack.as_secs_f64() > 0.9 * older.slack.as_secs_f64(),
        "{:?}",
        (younger.slack, older.slack)
    );
    assert_above(older.slack.as_secs_f64(), 0.0005);
}

#[test]
fn a_sender_that_cannot_fill_a_path_reports_no_rate_until_it_can() {
    let slow = Move { sender_gbit: Steps::new(5.0).then(1.0, 200.0), ..Move::to(1) };
    let [ours] = run(&fleet(&[25.0, 8.0], 2.0, vec![slow]));
    assert!(ours.readings.iter().all(|&(time, _, rate)| time > 1.0 || rate.is_none()));
    assert_above(ours.path_rates(1.5..2.0).0, 0.95 * 8.0);
}

#[test]
fn a_path_whose_trial_met_a_stall_is_not_called_slow_while_its_sender_cannot_fill_it() {
    let short_of_cores = Move { sender_gbit: Steps::new(12.0), ..Move::to(1) };
    let mut scenario = fleet(&[25.0, 25.0], 1.0, vec![short_of_cores]);
    scenario.hosts[1].gbit = Steps::new(4.0).then(0.15, 25.0);
    let [ours] = run(&scenario);
    assert_below(ours.path_rates(0.12..0.15).1, 5.0);
    assert!(ours.readings.iter().all(|&(time, _, rate)| time < 0.4 || rate.is_none()));
}

#[test]
fn a_move_that_is_cancelled_leaves_no_queue_that_others_would_take_for_time_to_compress() {
    let start = Instant::now();
    let mut scheduler = Scheduler::new(None, start);
    let flows = [1, 2].map(|host| scheduler.open([10, 0, 0, host].into(), None, start));
    let (mut now, full) = (start, SocketQueues { qdisc: 16 << 20, unacknowledged: 16 << 20 });
    // Each path fills the link in its trial.
    for flow in [flows[0], flows[1]] {
        scheduler.on_socket_queues(flows[0], SocketQueues::default(), now);
        now += Duration::from_millis(20);
        for _ in 0..1000 {
            now += Duration::from_micros(200);
            scheduler.on_ready(flow, 512 << 10, now);
            scheduler.on_socket_queues(flow, full, now);
            scheduler.on_ack(flow, 512 << 10, now);
        }
    }
    assert!(scheduler.slack(flows[0], 0, now) > Duration::from_millis(5));
    scheduler.close(flows[1], now);
    assert_eq!(scheduler.slack(flows[0], 0, now), Duration::ZERO);
}

#[test]
fn a_path_is_judged_again_when_its_rate_changes_much() {
    let mut scenario = fleet(&[25.0, 40.0, 40.0], 4.0, vec![Move::to(1), Move::to(2)]);
    scenario.hosts[1].gbit = Steps::new(40.0).then(1.0, 2.0).then(3.0, 40.0);
    let [first, second] = run(&scenario);
    assert_below(second.gbit(0.3..1.0), 0.1);
    assert_below(first.path_rates(2.0..3.0).1, 2.1);
    assert_above(second.gbit(2.0..3.0), 22.0);
    assert_above(first.path_rates(3.5..4.0).0, 24.0);
    assert_below(second.gbit(3.5..4.0), 0.1);
}

#[test]
fn a_fast_path_that_no_longer_fills_the_link_lets_others_run_beside_it() {
    for (link, path) in [(25.0, 18.0), (40.0, 25.0)] {
        let mut scenario = fleet(&[25.0, 40.0, 40.0], 2.5, vec![Move::to(1), Move::to(2)]);
        scenario.hosts[0].gbit = Steps::new(25.0).then(1.0, link);
        scenario.hosts[1].gbit = Steps::new(40.0).then(1.0, path);
        assert_above(total(&scenario.run(), 1.7..2.5), 0.95 * link);
    }
}

#[test]
fn a_slow_path_does_not_pass_for_fast_while_its_buffer_fills() {
    let mut scenario = fleet(&[25.0, 15.0, 40.0], 0.4, vec![Move::to(1), Move::to(2)]);
    scenario.hosts[1].buffer = 0.05;
    assert_above(total(&scenario.run(), 0.25..0.4), 0.95 * 25.0);
}

#[test]
fn a_guest_that_waits_but_has_little_to_send_leaves_its_path_to_others() {
    let slow = Move { sender_gbit: Steps::new(1.0), ..Move::to(1).postcopy_from(0.5) };
    let [other, _] = run(&fleet(&[5.0, 40.0], 1.5, vec![Move::to(1), slow]));
    assert_above(other.gbit(0.7..1.5), 3.0);
}

#[test]
fn a_converging_move_has_the_link_to_itself_only_if_others_crowd_it() {
    for (index, gbit, is_alone) in [(0, 3.0, false), (2, 12.0, true), (3, 25.0, true)] {
        let mut scenario = uneven(2.5);
        scenario.moves[index].converges_at = 1.5;
        let moves = scenario.run();
        assert_above(moves[index].gbit(1.55..2.5), gbit * if is_alone { 0.95 } else { 0.6 });
        assert_eq!(total(&moves, 1.55..2.5) < 1.02 * gbit, is_alone, "{gbit} Gbit/s");
    }
}

#[test]
fn a_converging_move_that_lacks_cores_keeps_them() {
    let hot = Move { sender_gbit: Steps::new(10.0), converges_at: 1.0, ..Move::to(1) };
    let [_, other] = run(&fleet(&[25.0, 40.0, 40.0], 1.5, vec![hot, Move::to(2)]));
    assert_above(other.gbit(0.6..1.0), 5.0);
    assert_below(other.gbit(1.05..1.5), 0.1);
}

#[test]
fn a_handover_meets_no_queue_on_any_path_and_costs_the_link_little() {
    for to in 1..5 {
        let mut scenario = uneven(1.5);
        let leaving = Move { life: 0.0..1.06, is_brief: true, ..Move::to(to).postcopy_from(1.0) };
        scenario.moves.insert(0, leaving);
        let moves = scenario.run();
        let (paused_at, queue) = moves[0].pause.unwrap();
        assert_below(paused_at, 1.05);
        assert_below(queue, 0.001);
        assert_above(total(&moves, 0.9..1.2), 0.93 * 25.0);
    }
}

#[test]
fn a_move_that_only_just_fills_the_link_keeps_it() {
    let first = Move { sender_gbit: Steps::new(25.02), ..Move::to(1) };
    let [first, _] = run(&fleet(&[25.0, 40.0, 40.0], 1.5, vec![first, Move::to(2)]));
    assert_above(first.gbit(0.5..1.5), 24.0);
}

#[test]
fn a_queued_move_starts_just_before_the_link_is_free() {
    let moves = vec![Move { life: 0.0..1.0, ..Move::to(1) }, Move::to(1), Move::to(1)];
    let moves = fleet(&[25.0, 40.0], 1.5, moves).run();
    assert!((0.8..0.95).contains(&moves[1].started_at.unwrap()));
    assert_eq!(moves[2].started_at, None);
    assert_above(total(&moves, 0.5..1.5), 0.99 * 25.0);
}

#[test]
fn a_queued_move_starts_if_the_one_ahead_cannot_use_the_link() {
    let stalled = Move { sender_gbit: Steps::new(200.0).then(0.5, 0.0), ..Move::to(1) };
    let [_, second] = run(&fleet(&[25.0, 40.0], 1.0, vec![stalled, Move::to(1)]));
    assert!((0.5..0.6).contains(&second.started_at.unwrap()));
}

#[test]
fn a_move_passes_one_that_a_slow_destination_holds_back() {
    let [slow, fast] = run(&fleet(&[25.0, 1.0, 40.0], 1.0, vec![Move::to(1), Move::to(2)]));
    assert_above(slow.gbit(0.2..1.0), 0.9);
    assert_above(fast.gbit(0.2..1.0), 23.0);
}

#[test]
fn a_guest_on_a_slow_destination_gets_its_path_beside_a_fast_move() {
    let moves = vec![Move::to(1).postcopy_from(0.5), Move::to(2)];
    let mut scenario = fleet(&[25.0, 1.0, 40.0], 2.0, moves);
    scenario.hosts[0].has_fair_queueing = true;
    let [slow, fast] = run(&scenario);
    assert_above(slow.gbit(0.6..2.0), 0.9);
    assert_above(fast.gbit(0.6..2.0), 23.0);
    assert_below(slow.fault_queue(0.6..2.0, 75), 4.0 * SHORT);
}

#[test]
fn a_path_that_is_cut_holds_up_no_other() {
    let converging = Move { converges_at: 0.2, ..Move::to(1) };
    for ahead in [Move::to(1), Move::to(1).postcopy_from(0.2), converging] {
        let later = Move { life: 0.3..1.5, ..Move::to(2) };
        // The later move has its path's trial first.
        for (behind, held_from) in [(Move::to(2), 0.3), (later, 0.42)] {
            let mut scenario = fleet(&[25.0, 40.0, 40.0], 1.5, vec![ahead.clone(), behind]);
            scenario.hosts[1].gbit = Steps::new(40.0).then(0.5, 0.0);
            let [_, other] = run(&scenario);
            assert_below(other.gbit(held_from..0.5), 1.0);
            assert_above(other.gbit(0.7..1.5), 24.0);
        }
    }
}

/// One destination answers each ping after 0.9 s, and takes a frame or three every 1.5 s. No timeout
/// fires. Its rate never settles, so its path keeps going on trial.
#[test]
fn a_destination_that_trickles_cannot_keep_the_link() {
    use std::time::{Duration, Instant};

    use crate::link::scheduler::Scheduler;
    use crate::link::{Advice, SocketQueues};

    let start = Instant::now();
    let mut scheduler = Scheduler::new(None, start);
    let [slow, fast] = [1, 2].map(|host| scheduler.open([192, 0, 2, host].into(), None, start));
    scheduler.set_sockets_full(slow, true, start);
    let (steps, mut held, mut frames) = (300_000, 0, 1);
    for ms in (0..2 * steps).step_by(2) {
        let now = start + Duration::from_millis(ms);
        if ms % 900 == 0 {
            scheduler.on_pong(slow, Duration::from_millis(900), Advice::default(), now);
        }
        if ms % 1500 == 0 {
            frames = if ms % 24_000 == 0 { 4 - frames } else { frames };
            assert!(scheduler.on_ready(slow, frames << 15, now));
            scheduler.on_ack(slow, frames << 15, now);
        }
        scheduler.on_socket_queues(slow, SocketQueues::default(), now);
        held += u64::from(scheduler.next_turn(fast, now) > now);
    }
    let percent = 100 * held / steps;
    assert!(percent < 10, "the other move was held back for {percent}% of ten minutes");
}

#[test]
fn a_move_that_is_queued_for_a_lost_destination_keeps_no_other_waiting() {
    let late = |to| Move { life: 0.5..model::NEVER, ..Move::to(to) };
    let moves = vec![Move::to(1), Move { life: 0.0..0.4, ..Move::to(2) }, late(1), late(2)];
    let mut scenario = fleet(&[25.0, 40.0, 40.0], 1.5, moves);
    scenario.hosts[1].gbit = Steps::new(40.0).then(1.0, 0.0);
    let moves = scenario.run();
    assert_above(moves[3].started_at.expect("it stayed in the queue"), 1.0);
    assert_above(moves[3].gbit(1.1..1.5), 24.0);
}

#[test]
fn other_moves_go_on_through_a_long_pause_and_make_no_queue() {
    for (to, gbit) in [(1, 40.0), (2, 40.0), (1, 10.0), (2, 10.0)] {
        let pausing =
            Move { life: 0.0..1.1, pause: 0.045, is_brief: true, ..Move::to(1).postcopy_from(1.0) };
        let [paused, other] = run(&fleet(&[25.0, gbit, 40.0], 1.1, vec![pausing, Move::to(to)]));
        assert_below(paused.pause.unwrap().1, 0.001);
        assert_above(other.gbit(1.03..1.05), 0.85 * gbit.min(25.0));
    }
}

#[test]
fn other_moves_go_on_through_the_pause_of_a_move_that_was_too_small_for_a_trial() {
    for to in [1, 2] {
        let small = Move { pause: 0.045, is_brief: true, ..Move::to(1).postcopy_from(0.04) };
        let [paused, other] = run(&fleet(&[25.0, 40.0, 40.0], 0.1, vec![small, Move::to(to)]));
        assert_below(paused.pause.unwrap().1, 0.001);
        assert_above(other.gbit(0.06..0.08), 0.75 * 25.0);
    }
}

#[test]
fn a_copy_ahead_has_the_link_only_while_no_younger_move_wants_it_on_any_path() {
    for (cap, to) in [(None, 1), (None, 2), (Some(5.0), 2)] {
        let ahead = Move { is_background: true, cap, ..Move::to(1) };
        let moves = vec![ahead, Move { life: 0.5..1.0, ..Move::to(to) }];
        let [ahead, real] = run(&fleet(&[25.0, 40.0, 40.0], 1.5, moves));
        assert_above(real.gbit(0.55..1.0), 0.97 * 25.0);
        for during in [0.2..0.5, 1.1..1.5] {
            assert_above(ahead.gbit(during), 0.95 * cap.unwrap_or(25.0));
        }
    }
}

#[test]
fn a_moves_disks_have_its_place_in_the_queue_and_it_knows_when_they_are_held() {
    let (now, to) = (Instant::now(), [192, 0, 2, 1].into());
    let mut scheduler = Scheduler::new(None, now);
    let [older, younger, youngers_disks, olders_disks] =
        [(); 4].map(|()| scheduler.open(to, None, now));
    scheduler.stand_with(youngers_disks, younger);
    scheduler.stand_with(olders_disks, older);
    let now = now + Duration::from_secs(1);
    scheduler.set_sockets_full(youngers_disks, true, now);
    assert!(scheduler.on_ready(olders_disks, 1, now));
    scheduler.set_sockets_full(olders_disks, true, now);
    assert!(!scheduler.on_ready(youngers_disks, 1, now));
    assert_eq!([older, younger].map(|id| scheduler.is_held(id, now)), [false, true]);
}
