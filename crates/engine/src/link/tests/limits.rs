//! No measurement, and nothing that a peer says, closes a path for long.

use decant_protocol::message::FairShare;

use super::super::path::Path;
use super::super::*;

#[test]
fn answers_to_faults_that_outrun_a_cap_leave_no_lasting_debt() {
    let (mut now, to) = (Instant::now(), IpAddr::from([192, 0, 2, 1]));
    let mut scheduler = Scheduler::new(Some(1 << 20), now);
    let urgent = scheduler.open(to, None, now);
    for _ in 0..1000 {
        now += Duration::from_millis(10);
        scheduler.on_sent_urgently(urgent, 256 << 10, now);
    }
    assert!(scheduler.next_turn(urgent, now) > now);
    scheduler.close(urgent, now);
    let later = scheduler.open(to, None, now);
    now += Duration::from_millis(100);
    assert_eq!(scheduler.next_turn(later, now), now);
}

#[test]
fn x10_a_suspended_guest_goes_ahead_of_an_older_move_that_does_not_converge() {
    let (now, to) = (Instant::now(), IpAddr::from([192, 0, 2, 1]));
    let mut scheduler = Scheduler::new(None, now);
    let [hot, paused] = [(); 2].map(|()| scheduler.open(to, None, now));
    assert!(scheduler.try_start(hot, now));
    scheduler.set_remaining(hot, 1 << 40);
    scheduler.set_converging(hot, true);
    assert!(!scheduler.try_start(paused, now));
    scheduler.set_suspended(paused);
    assert!(scheduler.try_start(paused, now));
    assert_eq!(scheduler.next_turn(paused, now), now);
    assert!(scheduler.next_turn(hot, now) > now);
}

#[test]
fn only_the_time_for_which_a_frame_waits_for_another_move_counts_as_held() {
    let (start, to) = (Instant::now(), IpAddr::from([192, 0, 2, 1]));
    let at = |ms| start + Duration::from_millis(ms);
    let mut scheduler = Scheduler::new(None, start);
    let [older, newer] = [(); 2].map(|()| scheduler.open(to, None, start));
    scheduler.set_sockets_full(older, true, start);
    assert!(!scheduler.on_ready(newer, 1, at(100)));
    scheduler.set_sockets_full(older, false, at(390));
    assert_eq!(scheduler.next_turn(newer, at(400)), at(400));
    scheduler.on_turn(newer, 1, at(400));
    assert!(scheduler.on_ready(newer, 1, at(900)));
    assert_eq!([older, newer].map(|id| scheduler.time_held(id).as_millis()), [0, 300]);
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
    path.update_pacing(true, false, now);
    path.on_sent(256 << 10, now);
    assert_opens_soon(&path, now);
}

#[test]
fn frames_that_were_stuck_behind_a_cut_do_not_close_a_path() {
    let (mut path, now) = measured_path(1_250_000);
    path.queues.unacknowledged = 32 << 20;
    path.update_pacing(true, false, now);
    assert_opens_soon(&path, now);
}

#[test]
fn pings_that_a_stalled_host_answered_late_do_not_close_a_path() {
    let (mut path, mut now) = measured_path(1 << 30);
    path.update_pacing(true, false, now);
    for ms in [1, 5000, 5000, 5000] {
        now += Duration::from_millis(ms);
        path.on_rtt(Duration::from_millis(ms), now);
    }
    assert_opens_soon(&path, now);
}

#[test]
fn a_worker_that_waits_for_its_turn_is_let_go_when_its_session_closes() {
    let flow = Link::new(Some(1)).flow(MigrationId(1), IpAddr::from([192, 0, 2, 1]), None);
    flow.await_turn(1 << 20, |wait| wait());
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| flow.await_turn(1, |wait| wait()));
        while !flow.next_in_line.is_locked() {
            assert!(!worker.is_finished(), "the cap did not hold it");
            std::thread::yield_now();
        }
        flow.on_session_closed();
    });
}

#[test]
fn a_destination_that_always_says_yield_gets_half_of_the_time() {
    let mut now = Instant::now();
    let mut path = Path::new(now);
    let yields = Vec::from_iter((0..2500).map(|_| {
        now += Duration::from_millis(4);
        path.on_advice(Advice { must_yield: true, ..Advice::default() }, now);
        path.must_yield(now)
    }));
    assert!(yields[..60].iter().all(|&it| it));
    assert!(yields.iter().filter(|&&it| it).count() < 1350);
    assert!(!path.must_yield(now + Duration::from_millis(300)));
}

#[test]
fn a_fair_rate_of_nothing_does_not_close_a_path() {
    let (mut path, mut now) = measured_path(1 << 30);
    let share = Some(FairShare { rate: 0, is_full: true });
    path.on_advice(Advice { share, ..Advice::default() }, now);
    path.update_pacing(true, false, now);
    for _ in 0..1000 {
        now += Duration::from_millis(100);
        path.on_rtt(Duration::from_millis(100), now);
    }
    path.on_sent(256 << 10, now);
    assert_opens_soon(&path, now);
}

#[test]
fn a_destination_forgets_a_silent_source_and_reports_only_long_postcopies() {
    let start = Instant::now();
    let (mut inflow, at) = (Inflow::new(start), |ms| start + Duration::from_millis(ms));
    inflow.on_ping("a", Demand::Handover, at(0));
    inflow.on_ping("b", Demand::ShortQueues, at(0));
    let mut advice = |ms| {
        let it = inflow.on_ping("c", Demand::Bulk, at(ms));
        (it.must_yield, it.needs_short_queues, it.share.is_some())
    };
    let expected = [(true, true, true), (false, true, true), (false, false, false)];
    assert_eq!([50, 200, 600].map(&mut advice), expected);

    inflow.begin_arrival(at(1000));
    assert_eq!([1050, 1150].map(|ms| inflow.has_arrivals(at(ms))), [false, true]);
    inflow.end_arrival(at(1000));
    assert!(!inflow.has_arrivals(at(1200)));
}

#[test]
fn a_shapers_burst_does_not_pass_for_a_slow_links_rate_while_a_source_starves() {
    let start = Instant::now();
    let mut inflow = Inflow::new(start);
    let shares = Vec::from_iter((1..300).map(|step| {
        let now = start + Duration::from_millis(10 * step);
        inflow.on_received(if step == 100 { 400_000 } else { 25_000 }, now);
        ["a", "b"].map(|source| inflow.on_ping(source, Demand::ShortQueues, now))[1]
            .share
            .unwrap()
            .rate
    }));
    assert!((1_240_000..1_400_000).contains(shares.last().unwrap()), "{shares:?}");
}

#[test]
fn a_source_counts_at_its_destination_for_as_long_as_its_sockets_send() {
    let start = Instant::now();
    let (mut scheduler, now) = (Scheduler::new(None, start), start + Duration::from_secs(1));
    let id = scheduler.open([192, 0, 2, 1].into(), None, start);
    let demands = [1 << 20, 0].map(|unacknowledged| {
        scheduler.on_socket_queues(id, SocketQueues { qdisc: 0, unacknowledged }, now);
        scheduler.demand(id, now)
    });
    assert_eq!(demands, [Demand::Bulk, Demand::Idle]);
}

/// The source's cores are the limit, but for short spells in which the destination's are. The path is
/// tried again and again, and each trial that agrees with the last doubles a `Duration`.
#[test]
fn c6_a_path_may_be_tried_any_number_of_times() {
    use std::time::{Duration, Instant};

    use super::super::scheduler::Scheduler;
    use super::super::{Advice, SocketQueues};

    let start = Instant::now();
    let mut scheduler = Scheduler::new(None, start);
    let id = scheduler.open([192, 0, 2, 1].into(), None, start);
    for ms in 0..300_000 {
        let now = start + Duration::from_millis(ms);
        scheduler.set_sockets_full(id, ms % 10 == 0, now);
        for _ in 0..4 {
            assert!(scheduler.on_ready(id, 500_000, now));
            scheduler.on_ack(id, 500_000, now);
        }
        if ms % 2 == 0 {
            scheduler.on_pong(id, Duration::from_micros(100), Advice::default(), now);
            scheduler.on_socket_queues(id, SocketQueues::default(), now);
        }
    }
}
