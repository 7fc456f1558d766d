//! One source, and a guest that waits for pages.

use super::*;

/// One move, whose guest waits from `time` on.
fn postcopy(gbit: f64, time: f64, duration: f64) -> Scenario {
    fleet(&[gbit, 100.0], duration, vec![Move::to(1).postcopy_from(time)])
}

#[test]
fn fills_the_link_and_empties_its_queue_while_a_guest_waits() {
    for gbit in [1.0, 10.0, 25.0] {
        for rtt in [100e-6, 0.004] {
            let mut scenario = postcopy(gbit, 1.0, 4.0);
            scenario.hosts[1].rtt = rtt;
            let [ours] = run(&scenario);
            assert_above(ours.gbit(0.5..1.0), 0.99 * gbit);
            assert_above(ours.gbit(1.0..4.0), PACED * gbit);
            assert_below(ours.fault_queue(1.1..4.0, 90), SHORT);
            assert_above(scenario.plain_tcp()[0].fault_queue(1.1..4.0, 50), 2.0 * SHORT);
        }
    }
}

#[test]
fn probes_leave_the_fault_tail_short_on_a_quiet_path() {
    let mut scenario = postcopy(25.0, 0.5, 6.0);
    scenario.hosts.iter_mut().for_each(|host| host.burst = 1e6);
    let [ours] = run(&scenario);
    for (percent, limit) in [(90, 50e-6), (99, 700e-6), (100, 0.002)] {
        assert_below(ours.fault_queue(0.55..6.0, percent), limit);
    }
}

#[test]
fn a_brief_postcopy_is_paced_only_if_it_goes_on() {
    let mut scenario = postcopy(25.0, 0.5, 1.0);
    scenario.moves[0].is_brief = true;
    // An older destination reports this move's own guest.
    scenario.hosts[1].has_arrivals = Steps::new(false).then(0.51, true);
    let [ours] = run(&scenario);
    assert_above(ours.gbit(0.52..0.6), 0.99 * 25.0);
    assert_above(ours.fault_queue(0.52..0.6, 10), 2.0 * SHORT);
    assert_below(ours.fault_queue(0.63..1.0, 90), SHORT);
}

#[test]
fn jitter_costs_neither_the_link_nor_the_short_queue() {
    let mut scenario = fleet(&[100.0, 0.6], 8.0, vec![Move::to(1).postcopy_from(0.5)]);
    scenario.hosts[1] = Host { burst: 1e6, jitter: 0.004, buffer: 0.02, ..Host::new(0.6) };
    let ([ours], plain) = (run(&scenario), scenario.plain_tcp());
    assert_above(ours.gbit(0.5..8.0), 0.85 * 0.6);
    assert_below(ours.fault_queue(0.5..8.0, 50), plain[0].fault_queue(0.5..8.0, 50) / 4.0);
}

#[test]
fn a_guest_that_is_arriving_at_the_destination_gets_a_short_queue_too() {
    let mut scenario = fleet(&[25.0, 40.0], 1.5, vec![Move::to(1)]);
    scenario.hosts[1].has_arrivals = Steps::new(false).then(0.5, true).then(1.0, false);
    let [ours] = run(&scenario);
    assert_below(ours.fault_queue(0.55..1.0, 90), SHORT);
    assert_above(ours.fault_queue(1.05..1.5, 50), 2.0 * SHORT);
}

#[test]
fn the_pace_follows_a_link_that_slows_down_and_recovers() {
    let mut scenario = postcopy(25.0, 0.2, 4.0);
    scenario.hosts[0].gbit = Steps::new(25.0).then(1.0, 2.5).then(2.5, 25.0);
    let [ours] = run(&scenario);
    for (during, gbit) in [(1.5..2.5, 2.5), (3.3..4.0, 25.0)] {
        assert_above(ours.gbit(during.clone()), PACED * gbit);
        assert_below(ours.fault_queue(during, 75), SHORT);
    }
}

#[test]
fn guests_that_come_and_go_do_not_hold_tcp_to_the_rate_that_it_started_at() {
    let mut scenario = fleet(&[4.0, 0.75], 8.0, vec![Move::to(1)]);
    let toggle = |steps: Steps<_>, it: u32| steps.then(1.0 + 0.1 * f64::from(it), it % 4 < 3);
    let has_arrivals = (0..70).fold(Steps::new(false), toggle);
    // Slow start overflows the buffer, and TCP then takes seconds to fill the path.
    scenario.hosts[1] =
        Host { rtt: 0.035, buffer: 0.003, ramp: 5.0, has_arrivals, ..Host::new(0.75) };
    let ([ours], plain) = (run(&scenario), scenario.plain_tcp());
    assert_above(ours.gbit(6.0..8.0), 0.85 * plain[0].gbit(6.0..8.0));
}

#[test]
fn pages_that_shrink_cost_only_the_bytes_that_they_send() {
    let mut scenario = postcopy(0.6, 0.5, 2.0);
    scenario.moves[0].wire_share = Steps::new(1.0).then(0.8, 0.05);
    assert_above(scenario.run()[0].gbit(0.8..2.0), PACED * 0.6);
}

#[test]
fn two_guests_that_wait_get_equal_bytes_though_their_frames_differ() {
    let small = Move { wire_share: Steps::new(0.01), ..Move::to(1).postcopy_from(0.2) };
    let moves = fleet(&[25.0, 0.5], 2.0, vec![Move::to(1).postcopy_from(0.2), small]).run();
    moves.iter().for_each(|it| assert_above(it.gbit(0.5..2.0), 0.45 * 0.5));
}

#[test]
fn the_hosts_cap_holds_for_all_moves_together_even_when_a_guest_waits() {
    let moves = vec![Move::to(1), Move::to(2).postcopy_from(1.0)];
    let mut scenario = fleet(&[25.0, 40.0, 40.0], 2.0, moves);
    scenario.hosts[0].cap = Some(5.0);
    let moves = scenario.run();
    for during in [0.2..1.0, 1.2..2.0] {
        let gbit: f64 = moves.iter().map(|it| it.gbit(during.clone())).sum();
        assert!((0.95 * 5.0..5.05).contains(&gbit), "{gbit} Gbit/s in {during:?}");
    }
}

#[test]
fn a_moves_own_cap_holds_up_no_other_and_ends_when_its_guest_waits() {
    let capped = Move { cap: Some(1.0), ..Move::to(1).postcopy_from(1.0) };
    let [capped, younger] = run(&fleet(&[25.0, 40.0], 1.5, vec![capped, Move::to(1)]));
    assert!((0.9..1.02).contains(&capped.gbit(0.2..1.0)));
    assert_above(younger.gbit(0.2..1.0), 23.0);
    assert_above(capped.gbit(1.2..1.5), PACED * 25.0);
}
