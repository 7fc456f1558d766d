use decant_protocol::StreamId;

use super::*;
use crate::MAX_CONNECTIONS;
use crate::timeout::TICK;

/// A destination in postcopy, on a fake clock.
struct Rig {
    destination: Destination,
    control: ConnectionId,
    now: Instant,
}

impl Rig {
    fn new(timeout_s: u64) -> Self {
        let parameters = Parameters {
            postcopy_timeout_ms: Some(1000 * timeout_s),
            streams: 64,
            ..Parameters::default()
        };
        let now = Instant::now();
        let mut destination = Destination::new(parameters, now);
        let control = destination.on_hello(1, Lane::Control).unwrap();
        destination.on_greeted(control, None);
        let commit = Input::Heard(Peer::Committed, None);
        for input in [Input::State(Vec::new()), Input::Loaded, commit, Input::Resumed] {
            destination.handle(input, now);
        }
        Self { destination, control, now }
    }

    /// The next agent starts after `down_ms`.
    fn restart(&mut self, down_ms: u64) {
        let parameters = self.destination.parameters;
        let silence = (self.destination.silence(), self.now);
        self.now += Duration::from_millis(down_ms);
        self.destination = Destination::recover(parameters, Step::Running, true, None, self.now);
        self.destination.resume_silence(Some(silence));
        self.destination.handle(Input::Resumed, self.now);
    }

    /// The guest's lifetime, if its source is silent and its agent is down for `down_ms` after 20 s.
    fn lifetime_with_a_restart(self, down_ms: u64) -> f64 {
        let dies_at = self.now + Duration::from_secs(20);
        self.lifetime(|rig| {
            if rig.now == dies_at {
                rig.restart(down_ms);
            }
        })
    }

    fn dial(&mut self, stream: usize) -> ConnectionId {
        self.destination.on_hello(1, Lane::Bulk(StreamId(stream as u32))).unwrap()
    }

    fn ping(&mut self) {
        self.destination.on_message(self.control, ToDestination::Ping, self.now);
    }

    /// For how many seconds the guest lives, if `source` is all that happens at each tick.
    fn lifetime(mut self, mut source: impl FnMut(&mut Self)) -> f64 {
        let began = self.now;
        while !std::iter::from_fn(|| self.destination.poll_action())
            .any(|it| it == Action::KillGuest)
        {
            assert!(self.now - began < Duration::from_secs(1000), "the guest waits for ever");
            self.now += TICK;
            source(&mut self);
            self.destination.on_tick(self.now);
        }
        (self.now - began).as_secs_f64()
    }
}

#[test]
fn a_silent_source_has_the_whole_timeout_and_then_time_to_be_heard() {
    for timeout in [2, 30] {
        let past_it = Rig::new(timeout).lifetime(|_| {}) - timeout as f64;
        assert!((2.0..3.0).contains(&past_it), "{past_it}");
    }
}

#[test]
fn a_kernel_that_cannot_cap_its_backoff_has_the_timeout_twice() {
    let mut rig = Rig::new(30);
    rig.destination.on_uncapped_rto();
    assert_eq!(rig.lifetime(|_| {}).round(), 62.0);
}

#[test]
fn a_source_that_is_heard_has_time_to_search_but_not_for_ever() {
    assert_eq!(Rig::new(2).lifetime(Rig::ping).round(), 22.0);
}

#[test]
fn y5_the_timeout_runs_only_from_the_last_caller_that_found_no_thread() {
    let rig = Rig::new(2);
    let ends_at = rig.now + Duration::from_secs(400);
    let shortage = |rig: &mut Rig| {
        if rig.now < ends_at {
            rig.destination.on_caller_dropped();
        }
    };
    assert_eq!(rig.lifetime(shortage).round(), 404.0);
}

#[test]
fn y5_callers_that_find_no_thread_do_not_hide_that_the_guest_gets_no_pages() {
    let mut rig = Rig::new(2);
    let mut shown_after = |ticks, event: fn(&mut Rig)| {
        for _ in 0..ticks {
            rig.now += TICK;
            event(&mut rig);
            rig.destination.on_tick(rig.now);
        }
        let status = rig.destination.status();
        (status.phase, status.stall.map(|it| it.seconds))
    };
    let shown = shown_after(3010, |rig| rig.destination.on_caller_dropped());
    assert_eq!(shown, (Phase::PostcopyPaused, Some(60)));
    let shown = shown_after(1, |rig| rig.destination.on_pages(0, 1, rig.now));
    assert_eq!(shown, (Phase::PostcopyActive, None));
}

#[test]
fn a_frame_that_trickles_in_is_waited_for_but_not_for_ever() {
    let (mut rig, mut bytes) = (Rig::new(2), 0);
    let stream = rig.dial(0);
    let trickle = |rig: &mut Rig| {
        bytes += 1;
        rig.destination.on_bytes(stream, bytes, rig.now);
    };
    assert_eq!(rig.lifetime(trickle).round(), 302.0);
}

#[test]
fn a_full_session_makes_room_and_keeps_its_first_connections_and_those_that_have_delivered() {
    let mut rig = Rig::new(30);
    let mut kept = Vec::from_iter((0..=65).map(|stream| rig.dial(stream)));
    rig.destination.on_delivered(kept[65], crate::LARGE_FRAME_BYTES);
    kept.push(rig.control);
    for stream in 66..1000 {
        // A batch of zero pages passes a path that drops pages.
        let replacement = rig.dial(stream);
        rig.destination.on_delivered(replacement, 52);
    }
    let closed = rig.destination.take_closed();
    assert_eq!([1001 - closed.len(), MAX_CONNECTIONS], [130; 2]);
    assert!(!closed.iter().any(|id| kept.contains(id)), "{closed:?}");
}

#[test]
fn a_source_that_keeps_moving_its_control_connection_cannot_hold_up_a_cancellation() {
    let now = Instant::now();
    let mut destination = Destination::new(Parameters::default(), now);
    let [first, second] =
        [Lane::Control, Lane::Urgent].map(|lane| destination.on_hello(1, lane).unwrap());
    destination.cancel().unwrap();
    let actions = [first, second].map(|id| {
        destination.on_message(id, ToDestination::MoveControl, now);
        destination.poll_action()
    });
    assert_eq!(actions, [Action::Record(Step::Renounced), Action::KillGuest].map(Some));
}

#[test]
fn an_agent_that_restarts_in_a_loop_ends_a_guest_whose_source_it_never_hears() {
    // It restarts every 5 s, and the source is last heard by the agent that starts at `heard_s`.
    let lifetime = |heard_s: u64| {
        let rig = Rig::new(30);
        let began = rig.now;
        rig.lifetime(|rig| {
            let age = rig.now - began;
            if age.as_millis().is_multiple_of(5000) {
                rig.restart(0);
                if age.as_secs() == heard_s {
                    rig.destination.on_hello(2, Lane::Control).unwrap();
                }
            }
        })
    };
    assert_eq!([0, 30].map(|heard_s| lifetime(heard_s).round()), [32.0, 62.0]);
}

#[test]
fn even_a_timeout_of_zero_outlasts_a_handshake_that_is_stuck_since_the_source_knocks() {
    let rig = Rig::new(0);
    let knocks_at = rig.now + Duration::from_secs(1);
    let lifetime = rig.lifetime(|rig| {
        if rig.now == knocks_at {
            let knock = rig.destination.on_hello(u64::MAX, Lane::Bulk(StreamId(0)));
            assert_eq!(knock, Err(Refusal::Session));
        }
    });
    assert!(lifetime > timeout::CONNECTION.as_secs_f64() + 0.5);
}

#[test]
fn even_a_timeout_of_zero_is_outlived_by_under_3_s() {
    assert!((2.0..3.0).contains(&Rig::new(0).lifetime(|_| {})));
}

/// How many agents it takes to end the guest, if each lives for 2 s and the next starts after `down_ms`.
fn brief_lives(down_ms: u64) -> u32 {
    let rig = Rig::new(30);
    let (mut dies_at, mut lives) = (rig.now + Duration::from_secs(2), 0);
    rig.lifetime(|rig| {
        if rig.now == dies_at {
            rig.restart(down_ms);
            (dies_at, lives) = (rig.now + Duration::from_secs(2), lives + 1);
        }
    });
    lives
}

#[test]
fn agents_that_each_live_too_briefly_to_be_sure_end_a_guest_in_the_end() {
    for lives in [0, 1900].map(brief_lives) {
        assert!((24..=26).contains(&lives), "{lives}");
    }
}

/// The source may have been there in each absence.
#[test]
#[should_panic(expected = "the guest waits for ever")]
fn known_issue_k25_agents_that_each_live_briefly_and_restart_slowly_end_a_guest() {
    brief_lives(8000);
}

#[test]
fn an_agent_that_is_back_at_once_goes_on_with_the_silence_but_not_with_its_own_absence() {
    assert_eq!(Rig::new(30).lifetime_with_a_restart(1000).round(), 33.0);
    // It always gives the source its time to be heard.
    assert_eq!(Rig::new(19).lifetime_with_a_restart(1000).round(), 23.0);
    let mut rig = Rig::new(30);
    rig.destination.on_uncapped_rto();
    assert_eq!(rig.lifetime_with_a_restart(1000).round(), 43.0);
}

/// The source may have come back while no agent ran, and been cut off anew. The next agent sees the
/// same either way, and a wrong kill cannot be undone.
#[test]
#[should_panic(expected = "the timeout began afresh")]
fn known_issue_k25_a_slow_restart_forgets_for_how_long_the_source_was_silent() {
    assert!(Rig::new(30).lifetime_with_a_restart(5000) < 38.0, "the timeout began afresh");
}

/// The path was whole while no agent ran, so each silence was shorter than the timeout.
#[test]
fn c21_silences_do_not_add_up_across_a_long_absence_of_the_agent() {
    let rig = Rig::new(10);
    let began = rig.now;
    let lifetime = rig.lifetime(|rig| match (rig.now - began).as_millis() {
        500 => rig.restart(0),
        8000 => rig.restart(12_000),
        _ => {}
    });
    assert_eq!(lifetime.round(), 32.0);
}

#[test]
fn a_loaded_guest_does_not_wait_for_a_source_that_sends_the_same_frame_in_each_new_session() {
    let (mut rig, mut session) = (Rig::new(30), 1);
    rig.destination = Destination::new(Parameters::default(), rig.now);
    for input in [Input::State(Vec::new()), Input::Loaded] {
        rig.destination.handle(input, rig.now);
    }
    let lifetime = rig.lifetime(|rig| {
        session += 1;
        rig.destination.on_hello(session, Lane::Control).unwrap();
        rig.destination.on_pages(0, 1, rig.now);
    });
    assert_eq!(lifetime.round(), 10.0);
}
