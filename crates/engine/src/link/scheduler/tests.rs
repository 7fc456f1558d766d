use super::network::Network;
use super::*;

const NEAR: Duration = Duration::from_micros(100);
const SHORT: Duration = Duration::from_micros(400);

/// The least share of the link that pacing may use. It leaves some free on purpose.
const PACED: f64 = 0.93;

/// Rates in Gbit/s, and round trips.
fn paths() -> impl Iterator<Item = (u8, Duration)> {
    let trips = [NEAR, Duration::from_millis(4), Duration::from_millis(20)];
    [1, 10, 25, 100].into_iter().flat_map(move |gbit| trips.map(|trip| (gbit, trip)))
}

#[test]
fn finds_the_rate_and_keeps_the_queue_bounded() {
    for (gbit, trip) in paths() {
        let mut network = Network::new(gbit.into(), trip);
        let flow = network.open(gbit);
        network.run(20 + 20 * trip.as_millis() as u64);
        let share = &network.run(500)[&flow];
        assert!(share.gbit > 0.97 * f64::from(gbit), "{gbit} Gbit/s, {trip:?}: {share:?}");
        assert!(
            share.queue < trip + Duration::from_millis(10),
            "{gbit} Gbit/s, {trip:?}: {share:?}"
        );
    }
}

#[test]
fn empties_the_queue_but_not_the_link_while_a_guest_waits() {
    for (gbit, trip) in paths() {
        let mut network = Network::new(gbit.into(), trip);
        let flow = network.open(gbit);
        assert!(network.run(1000)[&flow].queue > 4 * SHORT);
        network.scheduler.set_urgent(flow, true);
        network.run(50);
        let share = &network.run(2000)[&flow];
        assert!(share.gbit > PACED * f64::from(gbit), "{gbit} Gbit/s, {trip:?}: {share:?}");
        assert!(share.queue < SHORT, "{gbit} Gbit/s, {trip:?}: {share:?}");
    }
}

#[test]
fn a_guest_that_is_arriving_here_gets_a_short_queue_too() {
    let mut network = Network::new(25.0, NEAR);
    let flow = network.open(25);
    network.run(200);
    network.scheduler.arrivals = 1;
    assert!(network.run(200)[&flow].queue < SHORT);
    network.scheduler.arrivals = 0;
    assert!(network.run(200)[&flow].queue > 4 * SHORT);
}

#[test]
fn the_pace_follows_a_link_that_slows_down_and_recovers() {
    let mut network = Network::new(25.0, NEAR);
    let flow = network.open(25);
    network.run(200);
    network.scheduler.set_urgent(flow, true);
    for gbit in [10.0, 25.0] {
        network.set_rate(gbit);
        network.run(500);
        let share = &network.run(500)[&flow];
        assert!(share.gbit > PACED * gbit && share.queue < SHORT, "{gbit} Gbit/s: {share:?}");
    }
}

#[test]
fn the_link_goes_to_an_urgent_flow_and_otherwise_to_the_oldest() {
    let mut network = Network::new(25.0, NEAR);
    let [first, second, third] = [40, 100, 40].map(|gbit| network.open(gbit));
    let holder = |network: &mut Network| {
        network.run(50);
        network.run(200).into_iter().find(|(_, share)| share.gbit > PACED * 25.0).map(|(id, _)| id)
    };
    assert_eq!(holder(&mut network), Some(first));
    network.scheduler.set_urgent(third, true);
    assert_eq!(holder(&mut network), Some(third));
    assert!(network.scheduler.take_yielded(first));
    network.close(third);
    assert_eq!(holder(&mut network), Some(first));
    network.close(first);
    assert_eq!(holder(&mut network), Some(second));
}

#[test]
fn the_end_of_pacing_lets_no_burst_loose() {
    let mut network = Network::new(25.0, NEAR);
    let [first, second, urgent] = [40, 100, 40].map(|gbit| network.open(gbit));
    network.run(200);
    network.scheduler.set_urgent(urgent, true);
    network.run(200);
    network.close(urgent);
    let shares = network.run(50);
    assert!(shares[&first].queue < Duration::from_millis(5), "{shares:?}");
    assert_eq!(shares[&second].gbit, 0.0);
}

#[test]
fn a_flow_passes_one_that_a_slow_destination_holds_back() {
    let mut network = Network::new(25.0, NEAR);
    let [slow, fast] = [1, 25].map(|gbit| network.open(gbit));
    network.run(200);
    let shares = network.run(500);
    assert!(shares[&slow].gbit > 0.9 && shares[&fast].gbit > 16.0, "{shares:?}");
}

#[test]
fn the_operators_cap_holds_for_all_flows_together_even_when_a_guest_waits() {
    let mut network = Network::new(25.0, NEAR).capped(5.0);
    let [_, younger] = [25, 40].map(|gbit| network.open(gbit));
    for urgent in [false, true] {
        network.scheduler.set_urgent(younger, urgent);
        let gbit: f64 = network.run(500).values().map(|share| share.gbit).sum();
        assert!((4.9..5.05).contains(&gbit), "{gbit}");
    }
}

#[test]
fn an_absurd_measurement_does_not_close_the_link() {
    let now = Instant::now();
    let mut scheduler = Scheduler::new(None, now);
    let flow = scheduler.open(IpAddr::from([192, 0, 2, 1]), None, now);
    scheduler.pace = Some(Pace::new(400.0, Duration::ZERO, now));
    scheduler.sent(flow, 256 << 10, now);
    assert_eq!(scheduler.ask(flow, now + Duration::from_secs(1)), Turn::Now);
}

#[test]
fn faults_that_outrun_the_pace_leave_no_debt_for_later_moves() {
    let (mut now, to) = (Instant::now(), IpAddr::from([192, 0, 2, 1]));
    let mut scheduler = Scheduler::new(None, now);
    for _ in 0..1000 {
        now += Duration::from_millis(10);
        scheduler.pace = Some(Pace::new(SLOWEST_PACE, Duration::ZERO, now));
        scheduler.displaced(256 << 10, now);
    }
    let later = scheduler.open(to, None, now);
    assert_eq!(scheduler.ask(later, now + Duration::from_millis(100)), Turn::Now);
}

#[test]
fn frames_that_are_stuck_behind_a_cut_do_not_close_the_link_to_others() {
    let now = Instant::now();
    let mut scheduler = Scheduler::new(None, now);
    let [cut_off, urgent] = [1, 2].map(|host| scheduler.open([192, 0, 2, host].into(), None, now));
    scheduler.sent(cut_off, 32 << 20, now);
    scheduler.capacity.suggest(SLOWEST_PACE);
    scheduler.set_urgent(urgent, true);
    scheduler.review(now);
    assert_eq!(scheduler.ask(urgent, now + Duration::from_millis(100)), Turn::Now);
}

#[test]
fn a_flows_own_cap_holds_up_no_other_and_ends_when_its_guest_waits() {
    let (now, to) = (Instant::now(), IpAddr::from([192, 0, 2, 1]));
    let mut scheduler = Scheduler::new(None, now);
    let (capped, younger) = (scheduler.open(to, Some(1000), now), scheduler.open(to, None, now));
    scheduler.sent(capped, 2000, now);
    assert_eq!(scheduler.ask(capped, now), Turn::At(now + Duration::from_secs(2)));
    assert_eq!(scheduler.ask(younger, now), Turn::Now);
    scheduler.set_urgent(capped, true);
    assert_eq!(scheduler.ask(capped, now), Turn::Now);
}

#[test]
fn a_guest_on_a_slow_destination_gets_a_short_queue_beside_a_fast_flow() {
    let mut network = Network::new(25.0, NEAR);
    let [slow, fast] = [1, 25].map(|gbit| network.open(gbit));
    network.run(500);
    network.scheduler.set_urgent(slow, true);
    network.run(100);
    let shares = network.run(500);
    assert!(shares[&slow].gbit > 0.9 && shares[&slow].queue < 4 * SHORT, "{shares:?}");
    assert!(shares[&fast].gbit > 16.0, "{shares:?}");
}
