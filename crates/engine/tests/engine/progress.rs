//! Promise 8: every move ends, and no one connection decides a VM's fate.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use decant_api::agent::Outgoing;
use decant_api::{FailureKind, Milestone, Phase, Postcopy};
use decant_engine::LocalState;
use decant_protocol::frame::Kind;
use decant_protocol::handshake::Lane;
use decant_protocol::message::ToDestination;
use decant_protocol::{Page, Round};
use decant_vmm::Vmm;

use crate::held::held_after;
use crate::pair::{FILLED, Flag, Moves, Pair, SHORT_POSTCOPY_TIMEOUT_MS, until};
use crate::wiretap::{Fate, Frame, Tap};

/// The last page that postcopy would push.
pub const LAST: Page = FILLED - 1;

/// A move that leaves all of the guest's data to postcopy.
pub fn with_every_page_missing() -> Pair {
    let mut pair = Pair::new(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        (0..FILLED).for_each(|page| guest.write(page, 1));
        Ok(())
    }));
    pair
}

pub fn start_in_postcopy(
    pair: &Pair,
    tap: impl Fn(&Frame) -> Fate + Send + Sync + 'static,
) -> Moves {
    pair.start(in_postcopy(pair, tap))
}

/// `tap` sees only what is sent once the guest runs on the destination, which includes every page
/// that it is missing.
pub fn in_postcopy<T>(pair: &Pair, tap: T) -> impl Tap + use<T>
where
    T: Fn(&Frame) -> Fate + Send + Sync + 'static,
{
    let new = pair.new.clone();
    move |frame: &mut Frame| {
        if frame.header.round == Round::FINAL && frame.has_data() {
            until("the guest runs", || new.has_run().unwrap());
        }
        if new.has_run().unwrap() { tap(frame) } else { Fate::Pass }
    }
}

/// Reads a page on another thread, since the read may never return.
pub fn assert_guest_gets(pair: &Pair, page: Page) {
    until("the guest runs", || pair.new.has_run().unwrap());
    let guest = pair.new.clone();
    let read = std::thread::spawn(move || guest.read(page));
    until("the guest has its page", || read.is_finished());
    assert_eq!(read.join().unwrap(), 1);
}

#[test]
fn a_stream_that_cannot_be_redialled_leaves_the_others_alone() {
    let (pair, reset, refused) = (with_every_page_missing(), Flag::default(), AtomicU32::new(0));
    let moves = start_in_postcopy(&pair, move |frame| {
        if frame.header.kind == Kind::Handshake {
            refused.fetch_add(1, SeqCst);
            return Fate::Reset;
        }
        if frame.has_data() && reset.raise() {
            return Fate::Reset;
        }
        if frame.copy_of(LAST).is_some() {
            until("the source has redialled in vain", || refused.load(SeqCst) >= 4);
        }
        Fate::Pass
    });
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

#[test]
fn a_wait_for_one_slow_dial_does_not_count_against_the_pause() {
    let (pair, lost) = (Pair::new(Postcopy::Auto), Flag::default());
    let moves = pair.start(move |frame| {
        if matches!(frame.lane, Lane::Bulk(_)) && lost.raise() {
            return Fate::BlackHole;
        }
        // On a slow path the guest is paused before the first pong.
        if frame.header.kind == Kind::Message {
            std::thread::sleep(Duration::from_millis(100));
        }
        Fate::Pass
    });
    _ = moves.out.start_postcopy();
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

#[test]
fn a_session_starts_with_the_streams_that_did_connect() {
    let (pair, first) = (Pair::new(Postcopy::Auto), OnceLock::new());
    pair.moved(&pair.start(move |frame| match frame.lane {
        Lane::Bulk(stream) if *first.get_or_init(|| stream) != stream => Fate::Reset,
        _ => Fate::Pass,
    }));
    pair.assert_differs_in(&[]);
}

#[test]
fn a_page_whose_fetch_is_never_answered_still_comes() {
    let (pair, fetched) = (with_every_page_missing(), Flag::default());
    let moves = start_in_postcopy(&pair, move |frame| {
        if frame.lane == Lane::Urgent && frame.has_data() {
            fetched.raise();
            return Fate::BlackHole;
        }
        if frame.has_data() {
            fetched.wait("the guest has asked for its page");
        }
        Fate::Pass
    });
    // Once the verdicts are in, a fetch takes the page out of the bulk streams' way.
    until("postcopy is under way", || moves.out.migration().phase == Phase::PostcopyActive);
    std::thread::sleep(Duration::from_millis(100));
    assert_guest_gets(&pair, LAST);
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

#[test]
fn a_page_whose_answers_all_get_stuck_is_pushed_before_the_rest() {
    let mut pair = Pair::with_settings(Postcopy::Force, |it| it.bandwidth = Some(400_000), |_| {});
    pair.attempt.parameters.postcopy_timeout_ms = None;
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        (0..LAST).for_each(|page| guest.write_noise(page));
        guest.write(LAST, 1);
        Ok(())
    }));
    let pushed = Arc::new(AtomicU32::new(0));
    let count = pushed.clone();
    let moves = start_in_postcopy(&pair, move |frame| {
        if frame.is_answer() {
            return Fate::Stall;
        }
        count.fetch_add(frame.copies().len() as u32, SeqCst);
        Fate::Pass
    });
    _ = moves.out.start_postcopy();
    until("the push has begun", || pushed.load(SeqCst) > 0);
    let guest = pair.new.clone();
    let read = std::thread::spawn(move || guest.read(LAST));
    until("the guest has its page", || {
        assert!(pushed.load(SeqCst) < FILLED * 3 / 4, "it waits for all the others");
        read.is_finished()
    });
}

#[test]
fn a_guest_does_not_wait_for_the_bulk_streams_when_the_urgent_connection_stalls() {
    let (pair, read) = (with_every_page_missing(), Flag::default());
    let has_read = read.clone();
    let moves = start_in_postcopy(&pair, move |frame| match frame.lane {
        Lane::Urgent => Fate::BlackHole,
        _ if !frame.has_data() || frame.is_answer() => Fate::Pass,
        // Retransmissions end up here. Holding them would block the only way that an answer has left.
        Lane::Control => Fate::Deferred(has_read.clone()),
        _ => {
            has_read.wait("the guest has its page");
            Fate::Pass
        }
    });
    assert_guest_gets(&pair, LAST);
    read.raise();
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// In postcopy every connection but one meets `harm`, and no new one can be made.
fn finishes_on_one_connection(survives: fn(Lane) -> bool, harm: fn() -> Fate) {
    let (pair, survivor) = (with_every_page_missing(), OnceLock::new());
    let moves = start_in_postcopy(&pair, move |frame| match frame.lane {
        _ if frame.header.kind == Kind::Handshake => Fate::Reset,
        lane if survives(lane) && *survivor.get_or_init(|| lane) == lane => Fate::Pass,
        _ => harm(),
    });
    assert_guest_gets(&pair, LAST);
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

#[test]
fn postcopy_finishes_on_the_control_connection_alone() {
    finishes_on_one_connection(|lane| lane == Lane::Control, || Fate::Reset);
    finishes_on_one_connection(|lane| lane == Lane::Control, || Fate::BlackHole);
}

#[test]
fn postcopy_finishes_on_the_urgent_connection_alone() {
    finishes_on_one_connection(|lane| lane == Lane::Urgent, || Fate::Reset);
    finishes_on_one_connection(|lane| lane == Lane::Urgent, || Fate::BlackHole);
}

#[test]
fn postcopy_finishes_on_one_bulk_stream_alone() {
    finishes_on_one_connection(|lane| matches!(lane, Lane::Bulk(_)), || Fate::Reset);
    finishes_on_one_connection(|lane| matches!(lane, Lane::Bulk(_)), || Fate::BlackHole);
}

/// As on a path with the wrong MTU.
fn drop_data(frame: &Frame) -> Fate {
    if frame.has_data() { Fate::BlackHole } else { Fate::Pass }
}

#[test]
fn a_precopy_that_makes_no_progress_says_so_and_ends_without_a_pause() {
    for (postcopy, streams) in [(Postcopy::Auto, 4), (Postcopy::Force, 1)] {
        let mut pair = Pair::new(postcopy);
        (pair.attempt.parameters.postcopy_timeout_ms, pair.attempt.parameters.streams) =
            (Some(4000), streams);
        let moves = pair.start(|frame| drop_data(frame));
        until("the status shows it", || moves.out.migration().stalled_s.is_some());
        _ = moves.out.start_postcopy();
        assert_eq!(pair.stayed(&moves).kind, FailureKind::PeerLost);
        let migration = moves.out.migration();
        assert!(migration.timeline.iter().all(|mark| mark.milestone != Milestone::Paused));
        assert_eq!((migration.stalled_s, migration.stats.stalls), (None, 1));
    }
}

#[test]
fn a_postcopy_that_makes_no_progress_says_so_and_waits_past_the_timeout_for_a_source_that_it_hears()
{
    let mut pair = with_every_page_missing();
    pair.attempt.parameters.postcopy_timeout_ms = Some(0);
    let mended = Flag::default();
    let moves = start_in_postcopy(&pair, {
        let mended = mended.clone();
        move |frame| if mended.is_raised() { Fate::Pass } else { drop_data(frame) }
    });
    let past_the_timeout = Some(decant_core::timeout::TIME_TO_BE_HEARD.as_secs() + 2);
    for side in [&moves.out, &moves.into] {
        until("the status shows it", || side.migration().stalled_s >= past_the_timeout);
        assert_eq!(side.migration().phase, Phase::PostcopyPaused);
    }
    mended.raise();
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// The guest writes all the time, so every round ends with a batch on its way.
#[test]
fn a_slow_acknowledgement_that_is_far_within_the_goal_does_not_keep_a_move_from_pausing() {
    let pair = Pair::with_pages(Postcopy::Never, 512);
    pair.old.write(0, 1);
    let moves = pair.start(|frame| {
        if frame.header.round != Round::FINAL && !frame.copies().is_empty() {
            std::thread::sleep(Duration::from_millis(280));
        }
        Fate::Pass
    });
    until("the guest is paused, or the move ends", || {
        pair.old.poke(0, 0, 1);
        !pair.old.is_running() || moves.out.migration().phase.is_over()
    });
    let (out, _) = pair.moved(&moves);
    assert!(out.stats.rounds.len() < 20, "{:?}", out.stats.rounds);
    pair.assert_differs_in(&[]);
}

fn held_while_the_guest_waits(timeout_ms: u64, pair: &mut Pair, healed: &Flag) -> Moves {
    let healed = healed.clone();
    let cut = in_postcopy(pair, move |_| if healed.is_raised() { Fate::Pass } else { Fate::Reset });
    held_after(timeout_ms, pair, cut)
}

#[test]
fn a_held_copy_still_serves_a_guest_that_is_alive() {
    serves_when_held_after(SHORT_POSTCOPY_TIMEOUT_MS);
}

#[test]
fn a_copy_that_was_held_after_a_second_still_serves_its_guest() {
    serves_when_held_after(1000);
}

fn serves_when_held_after(timeout_ms: u64) {
    let (mut pair, healed) = (with_every_page_missing(), Flag::default());
    let moves = held_while_the_guest_waits(timeout_ms, &mut pair, &healed);
    healed.raise();
    until("the guest has arrived", || moves.into.local_state() == LocalState::Running);
    assert!(!pair.old.is_running());
    pair.assert_differs_in(&[]);
}

#[test]
fn a_held_copy_that_was_released_serves_no_page() {
    released_when_held_after(SHORT_POSTCOPY_TIMEOUT_MS);
}

#[test]
fn a_copy_that_was_held_after_a_second_and_released_serves_no_page() {
    released_when_held_after(1000);
}

fn released_when_held_after(timeout_ms: u64) {
    let (mut pair, healed) = (with_every_page_missing(), Flag::default());
    let moves = held_while_the_guest_waits(timeout_ms, &mut pair, &healed);
    moves.out.release();
    (0..FILLED).for_each(|page| pair.old.write(page, 2));
    healed.raise();
    // Ample time to redial and finish, as the test above does.
    std::thread::sleep(Duration::from_secs(3));
    assert_ne!(moves.into.migration().phase, Phase::Completed);
    assert_eq!(moves.into.migration().stats.postcopy_us, None);
}

#[test]
fn a_slow_disk_does_not_hold_up_the_network() {
    let (pair, pings) = (Pair::new(Postcopy::Auto), Arc::new(AtomicU32::new(0)));
    let (waits, heard) = (Arc::new(AtomicU32::new(0)), pings.clone());
    let counted = waits.clone();
    *pair.old.on_protect.lock() = Some(Box::new(move |guest| {
        match counted.fetch_add(1, SeqCst) {
            // As tracking starts. A dirty page calls for another wait before it is sent.
            0 => guest.write(LAST, 1),
            _ => {
                let before = heard.load(SeqCst);
                until("pings pass while the disk is busy", || heard.load(SeqCst) > before + 20);
            }
        }
        Ok(())
    }));
    pair.moved(&pair.start(move |frame| {
        pings.fetch_add(u32::from(frame.message() == Some(ToDestination::Ping)), SeqCst);
        Fate::Pass
    }));
    assert!(waits.load(SeqCst) >= 2);
    pair.assert_differs_in(&[]);
}

#[test]
fn the_transfer_rate_counts_bytes_on_the_wire() {
    let pair = Pair::new(Postcopy::Auto);
    (0..FILLED).for_each(|page| pair.old.write(page, 0));
    let (out, _) = pair.moved(&pair.start(|frame| {
        if frame.header.kind == Kind::Pages {
            std::thread::sleep(Duration::from_millis(10));
        }
        Fate::Pass
    }));
    let most = out.stats.sent_bytes * 100;
    assert!((1..=most).contains(&out.stats.transfer_rate), "{:?}", out.stats);
}

#[test]
fn x11_a_supervised_move_that_cannot_meet_its_limit_waits_until_its_guest_is_suspended() {
    let mut pair = Pair::new(Postcopy::Never);
    // The handover alone takes longer.
    pair.attempt.parameters.max_downtime_ms = 1;
    let (into, address) = (pair.receive(), pair.tapped(crate::wiretap::pass));
    let outgoing = Outgoing { attempt: pair.attempt.clone(), address };
    let out = pair.source.send_supervised(outgoing, pair.old.guest()).unwrap();
    let rounds = || out.migration().stats.rounds.len();
    until("half the rounds are spent", || rounds() >= usize::from(Round::LAST.0 / 2 - 1));
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(out.migration().phase, Phase::Active, "after {} rounds", rounds());
    pair.old.write(LAST, 7);
    pair.old.is_suspended.store(true, SeqCst);
    pair.moved(&Moves { out, into });
    pair.assert_differs_in(&[]);
}

/// A busy host can only make the move slower, so the bound needs no quiet one.
#[test]
fn precopy_on_the_control_connection_alone_keeps_its_bandwidth_limit() {
    const BYTES_PER_SECOND: u64 = 3 << 20;
    let (mut pair, is_narrowed) = (Pair::new(Postcopy::Never), Flag::default());
    pair.attempt.parameters.bandwidth = Some(BYTES_PER_SECOND);
    (0..FILLED).for_each(|page| pair.old.write_noise(page));
    let began = std::time::Instant::now();
    pair.moved(&pair.start(move |frame| {
        if frame.has_data() {
            is_narrowed.raise();
        }
        if frame.lane != Lane::Control && is_narrowed.is_raised() {
            Fate::Reset
        } else {
            Fate::Pass
        }
    }));
    let bytes = f64::from(FILLED) * decant_protocol::PAGE_BYTES as f64;
    let rate = bytes / began.elapsed().as_secs_f64();
    assert!(rate < 1.2 * BYTES_PER_SECOND as f64, "it sent {rate:.0} bytes a second");
    pair.assert_differs_in(&[]);
}
