//! Promises 4 and 8, under faults of one direction, or of some connections but not all.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use decant_api::Postcopy;
use decant_protocol::Round;
use decant_protocol::handshake::Lane;
use decant_protocol::message::{LATE_CLEAN_LISTS, ToDestination};
use nix::sched::{CloneFlags, unshare};
use parking_lot::Mutex;

use crate::pair::{FILLED, Flag, Moves, Pair, SHORT_POSTCOPY_TIMEOUT_MS, loopback, until};
use crate::progress::{
    LAST, assert_guest_gets, in_postcopy, start_in_postcopy, with_every_page_missing,
};
use crate::wiretap::{self, Fate, Frame};

/// The most that a packet holds on a path with the wrong MTU.
const SMALL_PACKET_BYTES: usize = 1400;

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

/// Which connections were made after a fault began.
#[derive(Clone, Default)]
struct Redials(Arc<Mutex<Vec<usize>>>);

impl Redials {
    /// Says whether `frame` is on such a connection. It must see their greetings.
    fn note(&self, frame: &Frame) -> bool {
        if frame.is_greeting() {
            self.0.lock().push(frame.connection);
        }
        self.contain(frame)
    }

    fn contain(&self, frame: &Frame) -> bool {
        self.0.lock().contains(&frame.connection)
    }
}

/// The destination goes on complaining on the control connection, which shows only that its own
/// direction works. The guest's page is stuck on one stream, and the others are healthy.
#[test]
fn a_control_connection_that_works_only_towards_the_source_is_replaced() {
    let (pair, stuck, redials) = (with_every_page_missing(), Flag::default(), Redials::default());
    let is_stuck = stuck.clone();
    let moves = start_in_postcopy(&pair, move |frame| {
        let is_new = redials.note(frame);
        let is_lost = match frame.lane {
            _ if is_new => frame.has_data(),
            Lane::Control => frame.has_data() || is_stuck.is_raised(),
            Lane::Urgent => frame.has_data(),
            _ => frame.copy_of(LAST).is_some() && is_stuck.raise(),
        };
        if is_lost { Fate::Stall } else { Fate::Pass }
    });
    stuck.wait("the page is stuck on a stream");
    assert_guest_gets(&pair, LAST);
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// The source's connections are cut for 4 s. A new one can be made meanwhile, but nothing that the
/// destination says on it ever arrives.
#[test]
fn a_new_connection_that_never_works_does_not_close_the_old_ones() {
    let (pair, redials, cut) = (with_every_page_missing(), Redials::default(), OnceLock::new());
    let new = redials.clone();
    let cut = in_postcopy(&pair, move |frame| {
        if !new.note(frame) {
            sleep_until(*cut.get_or_init(|| Instant::now() + Duration::from_secs(4)));
        }
        Fate::Pass
    });
    let moves = pair.start_with(
        cut,
        move |frame: &mut Frame| {
            if redials.contain(frame) { Fate::Stall } else { Fate::Pass }
        },
    );
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// The only large message to a source is the bitmap of final pages, which this guest is big enough for.
#[test]
fn a_new_session_starts_though_large_packets_to_the_source_are_dropped() {
    let mut pair = Pair::with_pages(Postcopy::Force, 32_768);
    pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        (0..FILLED).for_each(|page| guest.write(page, 1));
        Ok(())
    }));
    let (redials, reset, reopened) = (Redials::default(), Flag::default(), Flag::default());
    let reset_old = in_postcopy(&pair, move |frame| {
        if frame.is_greeting() && frame.lane == Lane::Control {
            reopened.raise();
        }
        // Most pages are final by then.
        if frame.copy_of(LAST).is_some() {
            reset.raise();
        }
        let is_of_new_session = reopened.is_raised() && redials.note(frame);
        if is_of_new_session || !reset.is_raised() { Fate::Pass } else { Fate::Reset }
    });
    let moves = pair.start_with(reset_old, |frame: &mut Frame| {
        if frame.body.len() > SMALL_PACKET_BYTES { Fate::Stall } else { Fate::Pass }
    });
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// Every connection is reset at the first clean list, until the source opens a new session. Gives how many
/// pages of data it sends after the pause.
fn pages_sent_after_a_lost_clean_list(route: fn(SocketAddr) -> SocketAddr) -> usize {
    let (pair, sent) = (Pair::new(Postcopy::Auto), Arc::new(Mutex::new(0)));
    let (redials, reset, reopened) = (Redials::default(), Flag::default(), Flag::default());
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        guest.write(LAST, 1);
        Ok(())
    }));
    let (count, has_reopened) = (sent.clone(), reopened.clone());
    let tap = move |frame: &mut Frame| {
        if frame.header.round == Round::FINAL {
            reset.raise();
            *count.lock() += frame.copies().iter().filter(|copy| copy.1 != 0).count();
        }
        if reset.is_raised() && frame.is_greeting() && frame.lane == Lane::Control {
            reopened.raise();
        }
        let is_of_new_session = reopened.is_raised() && redials.note(frame);
        if is_of_new_session || !reset.is_raised() { Fate::Pass } else { Fate::Reset }
    };
    let into = pair.receive();
    let address = wiretap::start(route(loopback(pair.destination.port())), tap, wiretap::pass);
    pair.moved(&Moves { out: pair.send(address), into });
    pair.assert_differs_in(&[]);
    assert!(has_reopened.is_raised());
    *sent.lock()
}

#[test]
fn a_session_that_opens_before_the_clean_lists_have_arrived_sends_no_clean_page_again() {
    let pages = pages_sent_after_a_lost_clean_list(|address| address);
    assert!((1..FILLED as usize / 2).contains(&pages), "{pages}");
}

#[test]
fn such_a_session_sends_every_page_to_a_destination_that_takes_no_late_clean_lists() {
    let pages = pages_sent_after_a_lost_clean_list(|to| wiretap::without(LATE_CLEAN_LISTS, to));
    assert!(pages >= FILLED as usize, "{pages}");
}

/// No new connection can be made. The only stream and the urgent connection have a blip, and when they
/// have healed the control connection is reset.
#[test]
fn a_blip_closes_no_connection_that_cannot_be_replaced() {
    let (mut pair, blip) = (with_every_page_missing(), OnceLock::new());
    pair.attempt.parameters.streams = 1;
    let moves = start_in_postcopy(&pair, move |frame| {
        if frame.is_greeting() {
            return Fate::Reset;
        }
        if frame.has_data() {
            sleep_until(*blip.get_or_init(|| Instant::now() + Duration::from_millis(900)));
        }
        let has_healed = blip.get().is_some_and(|&at| Instant::now() >= at);
        if has_healed && frame.lane == Lane::Control { Fate::Reset } else { Fate::Pass }
    });
    assert_guest_gets(&pair, LAST);
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

fn run(command: &str) {
    assert!(Command::new("sh").args(["-c", command]).status().unwrap().success(), "{command}");
}

/// Real packets are dropped here, since the danger is TCP's backoff: left to itself, it retransmits
/// about 7 s into the cut, and then not until 13 s. Linux can cap that from 6.15 on. On an older
/// kernel only a cut of under half the grace is safe.
#[test]
fn a_cut_within_the_grace_is_survived_with_no_new_connection() {
    let can_cap_backoff = Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists();
    let cut = Duration::from_secs(if can_cap_backoff { 9 } else { 5 });
    unshare(CloneFlags::CLONE_NEWNET).unwrap();
    run("ip link set lo up");
    run("nft 'table ip faults { chain in { type filter hook input priority 0; }; }'");
    let mut pair = Pair::new(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = Some(12_500);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        (0..FILLED).for_each(|page| guest.write_noise(page));
        Ok(())
    }));
    // The commit must pass and the pages must not, so large packets are cut off a little sooner.
    let began = Arc::new(OnceLock::new());
    let cut_at = began.clone();
    *pair.new.on_load.lock() = Some(Box::new(move |_| {
        cut_at.get_or_init(Instant::now);
        run(&format!("nft 'add rule faults in ip length > {SMALL_PACKET_BYTES} drop'"));
        Ok(())
    }));
    *pair.new.on_resume.lock() = Some(Box::new(|_| {
        run("nft 'add rule faults in drop'");
        Ok(())
    }));
    let moves = Moves { into: pair.receive(), out: pair.send(loopback(pair.destination.port())) };
    until("the guest runs", || pair.new.is_running());
    sleep_until(*began.wait() + cut);
    assert!(!moves.into.migration().phase.is_over());
    run("nft 'flush chain faults in; add rule faults in tcp flags syn drop'");
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// Every stream can be redialled, and stalls at its first large frame. The guest fetches nothing.
#[test]
fn pages_go_to_the_connections_that_deliver() {
    let mut pair = Pair::with_pages(Postcopy::Force, 32_768);
    pair.attempt.parameters.streams = 16;
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        (0..guest.pages).for_each(|page| guest.write_noise(page));
        Ok(())
    }));
    pair.moved(&start_in_postcopy(&pair, |frame| match frame.lane {
        Lane::Bulk(_) if frame.has_data() => Fate::Stall,
        _ => Fate::Pass,
    }));
    pair.assert_differs_in(&[]);
}

/// All but one of 18 connections go silent, and no new one can be made. No fetch shows which works.
fn all_silent_but_one(survives: fn(Lane) -> bool) -> impl Fn(&Frame) -> Fate + use<> {
    let survivor = OnceLock::new();
    move |frame| match frame.lane {
        _ if frame.is_greeting() => Fate::Reset,
        lane if survives(lane) && *survivor.get_or_init(|| lane) == lane => Fate::Pass,
        _ => Fate::BlackHole,
    }
}

fn an_idle_guest_arrives_on(survives: fn(Lane) -> bool) {
    let mut pair = with_every_page_missing();
    pair.attempt.parameters.streams = 16;
    pair.moved(&start_in_postcopy(&pair, all_silent_but_one(survives)));
    pair.assert_differs_in(&[]);
}

#[test]
fn an_idle_guest_arrives_on_the_control_connection_alone() {
    an_idle_guest_arrives_on(|lane| lane == Lane::Control);
}

#[test]
fn an_idle_guest_arrives_on_the_urgent_connection_alone() {
    an_idle_guest_arrives_on(|lane| lane == Lane::Urgent);
}

#[test]
fn an_idle_guest_arrives_on_one_stream_of_sixteen() {
    an_idle_guest_arrives_on(|lane| matches!(lane, Lane::Bulk(_)));
}

#[test]
fn precopy_finishes_on_the_control_connection_alone() {
    let (mut pair, begun) = (Pair::new(Postcopy::Auto), Flag::default());
    pair.attempt.parameters.streams = 16;
    let fault = all_silent_but_one(|lane| lane == Lane::Control);
    pair.moved(&pair.start(move |frame| {
        if frame.has_data() {
            begun.raise();
        }
        if begun.is_raised() { fault(frame) } else { Fate::Pass }
    }));
    pair.assert_differs_in(&[]);
}

#[test]
fn a_late_pong_ends_the_pause_only_if_the_downtime_goal_has_run_out() {
    for goal_ms in [50, 8000] {
        let mut pair = Pair::new(Postcopy::Force);
        pair.attempt.parameters.max_downtime_ms = goal_ms;
        let (is_paused, is_late) = (Flag::default(), Flag::default());
        let may_load = is_late.clone();
        *pair.new.on_load.lock() = Some(Box::new(move |_| {
            may_load.wait("the source has timed its ping out");
            Ok(())
        }));
        let moves = pair.start(move |frame| {
            match frame.message() {
                Some(ToDestination::State(_)) => _ = is_paused.raise(),
                Some(ToDestination::Ping) if is_paused.is_raised() && !is_late.is_raised() => {
                    std::thread::sleep(Duration::from_millis(1500));
                    is_late.raise();
                }
                _ => {}
            }
            Fate::Pass
        });
        if goal_ms == 50 {
            pair.stayed(&moves);
        } else {
            pair.moved(&moves);
            pair.assert_differs_in(&[]);
        }
    }
}
