//! Several sources that feed one destination.

use super::*;

/// Four sources, each with one such move, and a noisy destination where TCP keeps a deep queue.
fn fan_in(gbit: f64, duration: f64, each: Move) -> Scenario {
    let moves = (0..4).map(|from| Move { from, to: 4, ..each.clone() });
    let mut scenario = fleet(&[0.6, 0.6, 0.6, 0.6, gbit], duration, moves.collect());
    scenario.hosts[4] = Host { jitter: 0.004, buffer: 0.02, burst: 1e6, ..Host::new(gbit) };
    scenario
}

#[test]
fn sources_keep_to_even_shares_and_a_short_queue_while_any_has_a_guest_waiting() {
    for waiting in [1, 4] {
        let mut scenario = fan_in(0.6, 5.0, Move::to(4));
        for (index, plan) in scenario.moves[..waiting].iter_mut().enumerate() {
            plan.handover_at = 1.0 + 0.1 * index as f64;
        }
        let moves = scenario.run();
        moves.iter().for_each(|it| assert_above(it.gbit(2.0..5.0), 0.9 * 0.15));
        assert_below(moves[0].fault_queue(1.3..5.0, 99), 0.02);
        assert_above(scenario.plain_tcp()[0].fault_queue(1.3..5.0, 50), 0.06);
    }
}

#[test]
fn a_destination_with_room_for_all_slows_no_source() {
    let moves = fan_in(10.0, 3.0, Move::to(4).postcopy_from(0.1)).run();
    moves.iter().for_each(|it| assert_above(it.gbit(1.0..3.0), PACED * 0.6));
}

#[test]
fn sources_that_start_in_postcopy_find_the_rate_of_a_fresh_destination() {
    for (jitter, end) in [(0.0, 1.0), (0.004, 1.0), (0.008, 1.0), (0.016, 3.0)] {
        let mut scenario = fan_in(0.6, 3.0, Move::to(4).postcopy_from(0.01));
        scenario.hosts[4].jitter = jitter;
        let moves = scenario.run();
        moves.iter().for_each(|it| assert_above(it.gbit(0.2..end), 0.7 * 0.15));
        moves.iter().for_each(|it| assert_above(it.gbit(0.2..3.0), 0.7 * 0.15));
        assert_below(moves[0].fault_queue(0.2..3.0, 100), 0.04);
    }
}

#[test]
fn a_source_takes_what_the_others_leave() {
    let mut scenario = fan_in(0.6, 4.0, Move::to(4).postcopy_from(0.5));
    scenario.moves[1..].iter_mut().for_each(|it| it.sender_gbit = Steps::new(0.03));
    assert_above(scenario.run()[0].gbit(2.0..4.0), 0.85 * 0.51);
}

#[test]
fn a_delay_that_no_source_makes_costs_each_little_of_its_share() {
    let mut scenario = fan_in(0.6, 8.0, Move::to(4).postcopy_from(1.0));
    scenario.hosts[4].other_queue = Steps::new(0.0).then(1.5, 0.012);
    scenario.run().iter().for_each(|it| assert_above(it.gbit(6.0..8.0), 0.8 * 0.15));
}

#[test]
fn other_sources_yield_for_a_handover_and_a_brief_postcopy() {
    let mut scenario = fan_in(0.6, 2.0, Move::to(4));
    scenario.moves[0] = Move { life: 0.0..1.5, is_brief: true, ..Move::to(4).postcopy_from(1.0) };
    let moves = scenario.run();
    let (paused_at, queue) = moves[0].pause.unwrap();
    assert_below(paused_at, 1.4);
    assert_below(queue, 0.001);
    assert_above(moves[0].gbit(paused_at + 0.03..paused_at + 0.09), 0.5);
    moves[1..].iter().for_each(|it| assert_above(it.gbit(1.7..2.0), 0.1));
}

#[test]
fn a_source_with_one_stream_is_not_starved_by_one_with_sixteen() {
    let moves = vec![Move { streams: 1.0, ..Move::to(2) }, Move { from: 1, ..Move::to(2) }];
    let mut scenario = fleet(&[1.0, 1.0, 0.6], 10.0, moves);
    scenario.hosts[2].buffer = 0.05;
    let [ours, _] = run(&scenario);
    for second in 1..8 {
        assert_above(ours.gbit(f64::from(second)..f64::from(second + 3)), 0.5 * 0.3);
    }
    assert_below(scenario.plain_tcp()[0].gbit(1.0..10.0), 0.25 * 0.3);
}

#[test]
fn a_source_with_one_stream_is_not_starved_after_the_destinations_link_has_slowed() {
    let moves = vec![Move { streams: 1.0, ..Move::to(2) }, Move { from: 1, ..Move::to(2) }];
    let mut scenario = fleet(&[3.0; 3], 12.0, moves);
    (scenario.hosts[2].buffer, scenario.hosts[2].gbit) = (0.05, Steps::new(3.0).then(1.0, 0.1));
    let [ours, theirs] = run(&scenario);
    for second in 4..10 {
        assert_above(ours.gbit(f64::from(second)..f64::from(second + 3)), 0.5 * 0.05);
    }
    assert_above(ours.gbit(4.0..12.0) + theirs.gbit(4.0..12.0), 0.9 * 0.1);
}
