use decant_api::VmOutcome;

use super::*;

const CONTROL: StreamId = StreamId(0);

/// A source on a fake clock. Its destination answers pings, but not on the `dead` connections.
struct Rig {
    source: Source,
    now: Instant,
    readings: Readings,
    dead: Vec<StreamId>,
    /// The device state gets stuck on every connection but this one.
    narrow: Option<StreamId>,
    /// Padding does too, since it is the size of its packets that is at fault.
    drops_large: bool,
    /// The connections on which the device state has gone.
    states: Vec<StreamId>,
}

impl Rig {
    fn in_precopy(parameters: Parameters) -> Self {
        let now = Instant::now();
        let (source, (readings, dead, narrow, states)) =
            (Source::new(parameters, 1, now), Default::default());
        let mut rig = Self { source, now, readings, dead, narrow, drops_large: false, states };
        rig.run(20);
        let (peer, setup) = (Peer::Receiving, Duration::ZERO);
        let opened = Opened { peer, reason: None, setup };
        assert_eq!(rig.source.on_session(Ok(opened), rig.now), Some(CONTROL));
        rig.run(100);
        rig
    }

    fn pause(&mut self) {
        self.source.on_converged(self.now);
        self.source.handle(Input::Paused(Ok(b"registers".to_vec())), self.now);
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms / 20 {
            self.now += TICK;
            self.source.on_readings(&self.readings, self.now);
            self.run_timers(TICK);
        }
    }

    fn run_timers(&mut self, ping_interval: Duration) {
        let Self { source, now, dead, .. } = self;
        source.on_timer(ping_interval, *now);
        while let Some(action) = source.poll_action(*now) {
            match action {
                Action::Dial(id, _) if dead.is_empty() => _ = source.on_dialed(id, Ok(()), *now),
                Action::Send(id, ToDestination::Ping) if !dead.contains(&id) => {
                    source.on_message(id, ToSource::Pong { has_arrivals: false }, *now).unwrap();
                }
                Action::Send(id, ToDestination::State(_)) => {
                    self.states.push(id);
                    dead.extend(self.narrow.is_some_and(|open| open != id).then_some(id));
                }
                Action::Send(id, ToDestination::Allocate(_)) if self.drops_large => {
                    dead.extend(self.narrow.is_some_and(|open| open != id).then_some(id));
                }
                Action::ResumeGuest => source.handle(Input::Resumed(Ok(())), *now),
                _ => {}
            }
        }
    }

    /// The destination's VMM needs a page in order to load, and each answer blocks the control connection
    /// of the moment. Gives the pause in ms. As in the engine, a failover fits between two readings.
    fn wait_for_a_load_whose_answers_get_stuck(&mut self) -> u64 {
        let is_over = |ms: &u64| {
            self.now += TIMER_INTERVAL;
            if ms.is_multiple_of(600) {
                self.dead.push(self.source.pool().unwrap().control());
            }
            if ms.is_multiple_of(20) {
                self.source.on_readings(&self.readings, self.now);
            }
            self.run_timers(TIMER_INTERVAL);
            self.outcome() == Some(VmOutcome::Stayed)
        };
        (2..20_000).step_by(2).find(is_over).expect("the guest stays")
    }

    fn cut(&mut self) {
        self.dead = (0..100).map(StreamId).collect();
    }

    fn outcome(&self) -> Option<VmOutcome> {
        self.source.status().failure.map(|failure| failure.0)
    }
}

#[test]
fn a_guest_may_stay_paused_for_as_long_as_its_goal_allows_even_if_that_was_raised_later() {
    for (at_first, later) in [(20_000, None), (50, Some(20_000))] {
        let parameters = Parameters { max_downtime_ms: at_first, ..Parameters::default() };
        let mut rig = Rig::in_precopy(parameters);
        rig.readings.max_downtime_ms = later;
        rig.run(20);
        rig.pause();
        rig.run(21_000);
        assert_eq!(rig.outcome(), None);
        rig.run(20_000);
        assert_eq!(rig.outcome(), Some(VmOutcome::Stayed));
    }
}

#[test]
fn libvirts_setup_of_a_stream_has_its_own_timeout_and_is_not_charged_to_the_stream() {
    let failure_after = |setup_s: u64, idle_s: u64| {
        let mut rig = Rig::in_precopy(Parameters::default());
        rig.readings = Readings { stream_setup: Duration::MAX, ..Readings::default() };
        rig.run(setup_s * 1000);
        rig.readings = Readings { stream_idle: Duration::MAX, ..Readings::default() };
        rig.run(idle_s * 1000);
        rig.source.status().failure
    };
    assert!(failure_after(299, 29).is_none());
    assert!(matches!(failure_after(301, 0), Some((VmOutcome::Stayed, Cause::StreamNotStarted(_)))));
    assert!(matches!(failure_after(40, 31), Some((VmOutcome::Stayed, Cause::StreamStalled(_)))));
}

#[test]
fn the_device_state_goes_again_when_the_control_connection_fails_in_the_pause() {
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.dead = vec![CONTROL];
    rig.pause();
    // The destination's VMM takes its time.
    rig.run(3000);
    let control = rig.source.pool().unwrap().control();
    assert_eq!((rig.outcome(), &rig.states[..]), (None, &[CONTROL, control][..]));
    rig.source.on_message(control, ToSource::Step(Peer::Loaded, None), rig.now).unwrap();
    assert!(rig.source.status().is_committed);
}

#[test]
fn a_stream_that_turns_slow_in_a_pause_without_postcopy_is_relieved_once_the_goal_has_passed() {
    for (max_downtime_ms, relieved_ms) in [(50, 320), (900, 920)] {
        let (postcopy, stream) = (Postcopy::Never, StreamId(2));
        let parameters = Parameters { postcopy, max_downtime_ms, streams: 1, ..Default::default() };
        let mut rig = Rig::in_precopy(parameters);
        rig.pause();
        // Its pongs wait behind its batches, of which one gets through every 200 ms.
        rig.dead = vec![stream];
        (1..=20).for_each(|batch| assert!(rig.source.on_sent(stream, BatchId(batch), 1, rig.now)));
        let is_relieved = |ms: &u32| {
            rig.run(20);
            if ms.is_multiple_of(200) {
                let ack = ToSource::Ack(BatchId(ms / 200));
                rig.source.on_message(CONTROL, ack, rig.now).unwrap();
            }
            rig.source.pool().unwrap().is_stalled(stream)
        };
        assert_eq!((20..4000).step_by(20).find(is_relieved), Some(relieved_ms));
    }
}

#[test]
fn a_paused_guest_whose_connections_have_all_failed_resumes_after_a_second() {
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.cut();
    rig.pause();
    rig.run(1100);
    assert_eq!(rig.outcome(), Some(VmOutcome::Stayed));
}

#[test]
fn a_source_is_not_in_doubt_until_its_destination_has_had_time_to_be_heard() {
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.pause();
    rig.source.on_message(CONTROL, ToSource::Step(Peer::Loaded, None), rig.now).unwrap();
    rig.cut();
    rig.run(604_800);
    assert_eq!(rig.outcome(), None);
    rig.run(500);
    assert_eq!(rig.outcome(), Some(VmOutcome::InDoubt));
}

#[test]
fn a_source_that_hears_its_destination_waits_for_as_long_as_no_page_gets_through() {
    let mut rig =
        Rig::in_precopy(Parameters { postcopy_timeout_ms: Some(0), ..Default::default() });
    rig.pause();
    rig.source.on_message(CONTROL, ToSource::Step(Peer::Loaded, None), rig.now).unwrap();
    rig.readings.has_unacknowledged = true;
    rig.run(1_000_000);
    assert_eq!((rig.outcome(), rig.source.status().phase), (None, Phase::PostcopyPaused));
}

#[test]
fn c22_a_source_that_would_wait_for_ever_is_in_doubt_once_it_is_told_to_stop() {
    let parameters = Parameters { postcopy_timeout_ms: None, ..Parameters::default() };
    let mut rig = Rig::in_precopy(parameters);
    rig.source.stop_waiting(rig.now);
    rig.pause();
    rig.source.on_message(CONTROL, ToSource::Step(Peer::Loaded, None), rig.now).unwrap();
    rig.cut();
    rig.run(100_000);
    assert_eq!(rig.outcome(), None);
    rig.source.stop_waiting(rig.now);
    assert_eq!(rig.outcome(), Some(VmOutcome::InDoubt));
    assert!(rig.source.status().failure.unwrap().1.to_string().contains("controller"));
}

#[test]
fn a_large_device_state_goes_again_too() {
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.dead = vec![CONTROL];
    rig.source.on_converged(rig.now);
    rig.source.handle(Input::Paused(Ok(vec![0; 8 << 20])), rig.now);
    rig.run(3000);
    assert_eq!((rig.outcome(), rig.states.len()), (None, 2));
}

#[test]
fn a_device_state_that_is_getting_through_slowly_is_not_sent_again() {
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.dead = vec![CONTROL];
    rig.pause();
    for _ in 0..8 {
        rig.run(100);
        rig.source.on_draining(CONTROL, rig.now);
    }
    assert_eq!(rig.states, [CONTROL]);
}

#[test]
fn a_device_state_that_shares_a_full_link_goes_twice_at_most_and_is_waited_for_while_it_drains() {
    // Either every connection is behind the same queue, or all but the state's answer pings.
    for (is_cut, copies) in [(true, 1), (false, 2)] {
        for (draining_ms, pause_ms) in [(4000, 5000), (60_000, 10_000)] {
            let mut rig = Rig::in_precopy(Parameters::default());
            rig.narrow = Some(StreamId(u32::MAX));
            if is_cut {
                rig.cut();
            }
            rig.pause();
            for ms in (100..pause_ms).step_by(100) {
                rig.run(100);
                assert_eq!(rig.outcome(), None, "the guest stayed after {ms} ms");
                if ms <= draining_ms {
                    rig.source.on_draining(*rig.states.last().unwrap(), rig.now);
                }
            }
            assert_eq!(rig.states.len(), copies);
            rig.run(200);
            assert_eq!(rig.outcome(), Some(VmOutcome::Stayed));
        }
    }
}

#[test]
fn the_pause_finds_the_one_connection_that_passes_large_packets_at_the_first_try() {
    for save_ms in [0, 2000] {
        let mut rig = Rig::in_precopy(Parameters::default());
        (rig.narrow, rig.drops_large) = (Some(StreamId(17)), true);
        rig.source.on_converged(rig.now);
        rig.run(save_ms);
        rig.source.handle(Input::Paused(Ok(b"registers".to_vec())), rig.now);
        rig.run(400);
        assert_eq!(rig.states, [CONTROL, StreamId(17)]);
        rig.run(2600);
        assert_eq!(rig.outcome(), None);
    }
}

#[test]
fn slow_batches_in_precopy_leave_the_pause_its_time_for_a_failover() {
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.source.on_sent(StreamId(2), BatchId(1), 1, rig.now);
    rig.run(280);
    rig.source.on_message(CONTROL, ToSource::Ack(BatchId(1)), rig.now).unwrap();
    (rig.narrow, rig.drops_large) = (Some(StreamId(17)), true);
    rig.pause();
    rig.run(600);
    assert_eq!(rig.states, [CONTROL, StreamId(17)]);
}

#[test]
fn a_pause_is_not_drawn_out_by_one_failover_after_another() {
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.pause();
    let pause_ms = rig.wait_for_a_load_whose_answers_get_stuck();
    assert!(pause_ms < 2300, "paused for {pause_ms} ms");
}

#[test]
fn a_slow_load_survives_one_late_failover_and_more_within_its_downtime_goal() {
    for (max_downtime_ms, failures) in [(50, 1), (20_000, 3)] {
        let parameters = Parameters { max_downtime_ms, ..Parameters::default() };
        let mut rig = Rig::in_precopy(parameters);
        rig.pause();
        for _ in 0..failures {
            rig.run(2000);
            let control = rig.source.pool().unwrap().control();
            rig.source.on_broken(control, Cause::Connection("reset".into()), rig.now);
            (0..2).for_each(|_| rig.run_timers(Duration::ZERO));
        }
        rig.run(2000);
        assert_eq!(rig.outcome(), None);
    }
}

#[test]
fn a_load_whose_pages_get_stuck_on_every_connection_ends_with_the_time_for_a_failover() {
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.pause();
    rig.run(20);
    // Only the device state was small enough.
    (rig.narrow, rig.drops_large) = (Some(StreamId(u32::MAX)), true);
    let pause_ms = 20 + rig.wait_for_a_load_whose_answers_get_stuck();
    assert!(pause_ms < 1600, "paused for {pause_ms} ms");
}

/// The device state has crossed, and only one bulk stream passes large packets. The load touches a missing
/// page, whose answer blocks the urgent connection, and after `fetch_ms` the control connection.
fn load_with_one_stream_left(fetch_ms: u64) -> Option<VmOutcome> {
    const WIDE: StreamId = StreamId(2);
    let mut rig = Rig::in_precopy(Parameters::default());
    rig.pause();
    rig.run(20);
    (rig.narrow, rig.drops_large) = (Some(WIDE), true);
    rig.run(fetch_ms);
    rig.dead.push(CONTROL);
    rig.run(3000);
    assert!(rig.outcome().is_some() || rig.source.pool().unwrap().control() == WIDE);
    rig.outcome()
}

#[test]
fn a_load_that_needs_a_page_late_finds_the_one_connection_that_works() {
    for fetch_ms in (0..6000).step_by(100) {
        assert_eq!(load_with_one_stream_left(fetch_ms), None, "after {fetch_ms} ms");
    }
}

#[test]
fn a_short_postcopy_timeout_does_not_end_a_precopy_that_is_still_looking_for_a_connection() {
    let parameters = Parameters { postcopy_timeout_ms: Some(2000), ..Parameters::default() };
    let mut rig = Rig::in_precopy(parameters);
    rig.readings.has_unacknowledged = true;
    rig.run(9000);
    assert_eq!(rig.outcome(), None);
    rig.run(1100);
    assert_eq!(rig.outcome(), Some(VmOutcome::Stayed));
}

#[test]
fn h14_the_time_for_which_the_agent_stood_still_is_not_charged_to_the_disks() {
    let wait_for_disks = |rig: &mut Rig, ms: u64| {
        for _ in 0..ms / 20 {
            rig.readings.disk_wait += TICK;
            rig.run(20);
        }
    };
    let mut rig = Rig::in_precopy(Parameters::default());
    let stood_still = Duration::from_secs(11);
    rig.now += stood_still;
    rig.readings.disk_wait = stood_still;
    wait_for_disks(&mut rig, 20);
    assert_eq!((rig.outcome(), rig.source.status().stall), (None, None));

    // That drain ends, and the next one hangs.
    rig.readings.disk_wait = Duration::ZERO;
    wait_for_disks(&mut rig, 10_000);
    assert_eq!(rig.outcome(), None);
    wait_for_disks(&mut rig, 20);
    let failure = rig.source.status().failure;
    assert!(matches!(failure, Some((VmOutcome::Stayed, Cause::DiskHung(_)))), "{failure:?}");
}

#[test]
fn a_paused_guest_waits_ten_seconds_at_most_for_a_silent_destination() {
    let mut rig = Rig::in_precopy(Parameters { max_downtime_ms: 40_000, ..Parameters::default() });
    rig.cut();
    rig.pause();
    rig.run(9_000);
    assert_eq!(rig.outcome(), None);
    rig.run(1_100);
    assert_eq!(rig.outcome(), Some(VmOutcome::Stayed));
}
