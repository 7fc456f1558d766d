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

    fn dial(&mut self, stream: usize) -> ConnectionId {
        self.destination.on_hello(1, Lane::Bulk(StreamId(stream as u32))).unwrap()
    }

    fn ping(&mut self) {
        self.destination.on_message(self.control, ToDestination::Ping, self.now);
    }

    fn under_a_controller(self) -> Self {
        Self { destination: self.destination.timed_by_controller(true), ..self }
    }

    fn is_told(&mut self, evidence: SourceLoss) {
        self.destination.on_source_lost(evidence, self.now);
    }

    /// For how many seconds the guest lives, if `source` is all that happens at each tick. Infinite if it
    /// outlives any timeout here.
    fn lifetime(mut self, mut source: impl FnMut(&mut Self)) -> f64 {
        let began = self.now;
        while !std::iter::from_fn(|| self.destination.poll_action())
            .any(|it| it == Action::KillGuest)
        {
            if self.now - began > Duration::from_secs(1000) {
                return f64::INFINITY;
            }
            self.now += TICK;
            source(&mut self);
            self.destination.on_tick(self.now);
        }
        (self.now - began).as_secs_f64()
    }
}

#[test]
fn with_no_controller_a_silent_source_has_the_whole_timeout_and_then_time_to_be_heard() {
    assert_eq!([0, 2, 600].map(|it| Rig::new(it).lifetime(|_| {}).round()), [5.0, 7.0, 605.0]);
}

#[test]
fn the_time_in_which_a_source_lacks_only_its_agent_is_not_counted() {
    let lifetime = |seconds: std::ops::Range<u64>| {
        let rig = Rig::new(30);
        let began = rig.now;
        rig.lifetime(|rig| {
            if seconds.contains(&(rig.now - began).as_secs()) {
                rig.destination.on_source_agent_down(rig.now);
            }
        })
    };
    assert_eq!([10..110, 10..u64::MAX].map(|it| lifetime(it).round()), [137.0, f64::INFINITY]);
}

#[test]
fn tcps_backoff_after_a_cut_is_not_counted_while_the_sources_kernel_answers() {
    let lifetime = |answers: std::ops::Range<u64>| {
        let rig = Rig::new(30);
        let began = rig.now;
        rig.lifetime(|rig| {
            let silence = if answers.contains(&(rig.now - began).as_secs()) { 0 } else { 5 };
            rig.destination.on_kernel_silence(Duration::from_secs(silence), rig.now);
        })
    };
    let lifetimes = [0..0, 0..u64::MAX, 20..30, 20..u64::MAX].map(|it| lifetime(it).round());
    assert_eq!(lifetimes, [35.0, 35.0, 45.0, 55.0]);
}

#[test]
fn a_slow_start_is_waited_for_only_until_the_sources_first_word() {
    let rig = |is_slow| {
        let rig = Rig::new(30);
        let destination = Destination::new(Parameters::default(), rig.now);
        Rig { destination: destination.awaiting_slow_start(is_slow), ..rig }
    };
    assert_eq!([false, true].map(|it| rig(it).lifetime(|_| {}).round()), [10.0, 120.0]);
    let rig = rig(true);
    let dials_at = rig.now + Duration::from_secs(30);
    let dial_once = |rig: &mut Rig| {
        if rig.now == dials_at {
            rig.destination.on_hello(1, Lane::Control).unwrap();
        }
    };
    assert_eq!(rig.lifetime(dial_once).round(), 40.0);
}

#[test]
fn a_source_that_is_heard_is_waited_for_though_no_page_comes() {
    assert_eq!(Rig::new(2).lifetime(Rig::ping), f64::INFINITY);
}

#[test]
fn a_frame_that_trickles_in_is_waited_for() {
    let (mut rig, mut bytes) = (Rig::new(2), 0);
    let stream = rig.dial(0);
    let trickle = |rig: &mut Rig| {
        bytes += 1;
        rig.destination.on_bytes(stream, bytes, rig.now);
    };
    assert_eq!(rig.lifetime(trickle), f64::INFINITY);
}

#[test]
fn under_a_controller_silence_ends_a_guest_only_if_both_have_heard_nothing_for_the_timeout() {
    let rig = || Rig::new(30).under_a_controller();
    assert_eq!(rig().lifetime(|_| {}), f64::INFINITY);
    assert_eq!(rig().lifetime(|rig| rig.is_told(SourceLoss::Silent)).round(), 35.0);
}

#[test]
fn evidence_ends_a_guest_at_once_unless_its_source_is_heard_or_no_longer_needed() {
    for evidence in [SourceLoss::Rebooted, SourceLoss::PagesGone, SourceLoss::Removed] {
        let rig = || Rig::new(600).under_a_controller();
        assert_eq!(rig().lifetime(|rig| rig.is_told(evidence)).round(), 2.0);
        let is_heard = |rig: &mut Rig| {
            rig.is_told(evidence);
            rig.ping();
        };
        assert_eq!(rig().lifetime(is_heard), f64::INFINITY);
        let mut whole = rig();
        whole.destination.on_pages(0, 0, whole.now);
        assert_eq!(whole.lifetime(|rig| rig.is_told(evidence)), f64::INFINITY);
    }
}

#[test]
fn a_guest_that_runs_waits_for_memory_without_end() {
    let is_full = |rig: &mut Rig| {
        rig.ping();
        rig.destination.on_out_of_memory(Cause::Host("full".into()), rig.now);
    };
    assert_eq!(Rig::new(2).lifetime(is_full), f64::INFINITY);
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
    assert_eq!(rig.lifetime(shortage).round(), 407.0);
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
fn a_full_session_makes_room_and_keeps_its_first_connections_and_those_that_have_delivered() {
    let mut rig = Rig::new(30);
    // Two replacements join before the first streams, whose greetings were held up.
    let [_, proven] = [64, 65].map(|stream| rig.dial(stream));
    let mut kept = Vec::from_iter((0..64).map(|stream| rig.dial(stream)));
    rig.destination.on_delivered(proven, crate::LARGE_FRAME_BYTES);
    kept.extend([proven, rig.control]);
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
fn a_fetch_is_repeated_if_its_connection_is_closed_to_make_room() {
    let mut rig = Rig::new(30);
    let [_, replacement] = [(); 2].map(|()| rig.destination.on_hello(1, Lane::Urgent).unwrap());
    rig.destination.on_greeted(replacement, None);
    while rig.destination.poll_action().is_some() {}
    assert_eq!(rig.destination.route_fetch(rig.now), Some(replacement));
    (0..MAX_CONNECTIONS).for_each(|stream| _ = rig.dial(stream));
    assert!(rig.destination.take_closed().contains(&replacement));
    assert_eq!(rig.destination.poll_action(), Some(Action::RepeatFaults));
    assert_eq!(rig.destination.route_fetch(rig.now), Some(rig.control));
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
