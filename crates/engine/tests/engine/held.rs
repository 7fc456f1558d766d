//! A source that has given up, and a destination that has not.

use std::thread;
use std::time::Duration;

use decant_api::{Phase, Postcopy, VmOutcome};
use decant_engine::LocalState;
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::{Hello, Lane};
use decant_protocol::message::ToDestination;
use decant_protocol::{BatchId, Round, Span};
use decant_vmm::Vmm;

use crate::floods::zeros;
use crate::guest::PAGES;
use crate::handover::{cut_at, is_commit};
use crate::pair::{Flag, Moves, Pair, SHORT_POSTCOPY_TIMEOUT_MS, until};
use crate::peer::hand_over;
use crate::peer::{Peer, hello, label};
use crate::progress::with_every_page_missing;
use crate::wiretap::{Fate, Frame, Tap};

/// Starts a move whose source has that grace, and returns once it has given up. The destination's
/// grace is for ever, like that of one whose agent is not running.
pub fn held_after(postcopy_timeout_ms: u64, pair: &mut Pair, tap: impl Tap) -> Moves {
    pair.attempt.parameters.postcopy_timeout_ms = None;
    let into = pair.receive();
    pair.attempt.parameters.postcopy_timeout_ms = Some(postcopy_timeout_ms);
    let out = pair.send(pair.tapped(tap));
    until("the source gives up", || out.local_state() == LocalState::Held);
    Moves { out, into }
}

/// A destination tells `Running` only once its VMM has answered, so the held source hears `Loaded`.
#[test]
fn a_held_copy_serves_a_destination_that_is_still_resuming_its_guest() {
    let mut pair = with_every_page_missing();
    let [resuming, healed, redialled] = std::array::from_fn(|_| Flag::default());
    *pair.new.on_resume.lock() = Some(Box::new({
        let (resuming, redialled) = (resuming.clone(), redialled.clone());
        move |_| {
            resuming.raise();
            redialled.wait("the held source is back");
            thread::sleep(Duration::from_secs(1));
            Ok(())
        }
    }));
    let is_healed = healed.clone();
    let moves = held_after(SHORT_POSTCOPY_TIMEOUT_MS, &mut pair, move |frame: &mut Frame| {
        if frame.header.round == Round::FINAL && frame.has_data() {
            resuming.wait("the destination has the commit");
        }
        if resuming.is_raised() && !is_healed.is_raised() {
            return Fate::Reset;
        }
        if is_healed.is_raised() {
            redialled.raise();
        }
        Fate::Pass
    });
    healed.raise();
    until("the destination is done", || moves.into.migration().phase.is_over());
    assert_eq!(moves.into.migration().failure, None);
    until("the guest has arrived", || moves.into.local_state() == LocalState::Running);
    assert!(pair.new.is_running() && !pair.old.is_running());
    pair.assert_differs_in(&[]);
}

/// The held source is back within the 10 s that a destination waits before the commit, and its pings
/// must not keep that wait going for ever.
#[test]
fn a_destination_that_never_got_the_commit_ends_though_the_held_source_answers() {
    let (mut pair, healed) = (with_every_page_missing(), Flag::default());
    let moves = held_after(7000, &mut pair, cut_at(is_commit, &healed));
    healed.raise();
    until("the destination is done", || moves.into.migration().phase.is_over());
    assert!(!(pair.old.is_running() && pair.new.has_run().unwrap()));
    assert!(pair.old.is_alive() || pair.new.is_running());
}

/// The held source is back some 7 s before the destination's wait ends, and the guest is paused meanwhile.
#[test]
fn i10_a_held_source_that_is_back_ends_its_destinations_wait() {
    let (mut pair, healed) = (with_every_page_missing(), Flag::default());
    let moves = held_after(0, &mut pair, cut_at(is_commit, &healed));
    healed.raise();
    until("the destination is done", || moves.into.migration().phase.is_over());
    let failure = moves.into.migration().failure;
    let timed_out = failure.filter(|it| it.message.contains("within 10s"));
    assert_eq!(timed_out, None, "it waited out its timeout");
    assert_eq!(moves.into.migration().failure.unwrap().vm_outcome, VmOutcome::Stayed);
    assert!(!pair.new.has_run().unwrap() && pair.old.is_alive());
}

/// A source in doubt still has every page.
#[test]
fn a_running_guest_outlives_the_news_that_its_source_is_in_doubt() {
    let pair = Pair::new(Postcopy::Force);
    let (into, mut control, _urgent) = hand_over(&pair);
    control.tell(&ToDestination::Step(Step::InDoubt, None));
    // Ample time for the destination to act on it.
    thread::sleep(Duration::from_secs(1));
    assert!(pair.new.is_running(), "{:?}", into.migration().failure);

    let mut control = Peer::connect(pair.destination.port(), None, label(&pair.attempt));
    control.greet(&Hello { session: 2, ..hello(&pair.attempt, Lane::Control) });
    control.reply().unwrap().unwrap();
    control.send_batch(BatchId(1), Round::FINAL, &zeros(Span::new(0, PAGES)));
    until("the guest has arrived", || into.local_state() == LocalState::Running);
    assert_eq!(into.migration().phase, Phase::Completed);
}

/// Its guest ended while its agent was down, which harms nobody if every page had arrived.
#[test]
fn a_committed_source_that_restarts_without_its_guest_asks_the_destination() {
    let pair = Pair::new(Postcopy::Never);
    let (records, copy) = (pair.old.path.with_file_name("a"), pair.old.path.with_file_name("copy"));
    let (copied, to) = (Flag::default(), copy.clone());
    let moves = pair.start(move |frame| {
        if is_commit(frame) && !copied.is_raised() {
            // The commit is recorded before it is sent. A status that is being saved may be missed.
            _ = std::process::Command::new("cp").arg("-rT").args([&records, &to]).status();
            copied.raise();
        }
        Fate::Pass
    });
    pair.moved(&moves);
    std::fs::remove_file(&pair.old.path).unwrap();

    let successor = Pair::engine_on(copy);
    let recovered = successor.recover(|_| None).unwrap().remove(0);
    assert!(recovered.cancel().is_err());
    until("the source is done", || recovered.migration().phase.is_over());
    assert_eq!((recovered.migration().failure, recovered.local_state()), (None, LocalState::Gone));
}

#[test]
fn a_held_copy_is_needed_through_a_cut_and_until_the_last_page() {
    let mut pair = with_every_page_missing();
    let [resuming, healed, serving, pinged, seen] = std::array::from_fn(|_| Flag::default());
    *pair.new.on_resume.lock() = Some(Box::new({
        let (resuming, seen) = (resuming.clone(), seen.clone());
        move |_| {
            resuming.raise();
            seen.wait("the copy is needed");
            Ok(())
        }
    }));
    let (is_healed, has_pinged, is_seen) = (healed.clone(), pinged.clone(), seen.clone());
    let moves = held_after(SHORT_POSTCOPY_TIMEOUT_MS, &mut pair, move |frame: &mut Frame| {
        let has_final_pages = frame.header.round == Round::FINAL && frame.has_data();
        if has_final_pages {
            resuming.wait("the destination has the commit");
        }
        if resuming.is_raised() && !is_healed.is_raised() {
            return Fate::Reset;
        }
        if has_final_pages && !is_seen.is_raised() {
            serving.raise();
            return Fate::Deferred(is_seen.clone());
        }
        if serving.is_raised() && frame.message() == Some(ToDestination::Ping) {
            has_pinged.raise();
        }
        Fate::Pass
    });
    assert!(moves.out.is_held_copy_needed());
    healed.raise();
    pinged.wait("the source has heard its destination, and has had a tick since");
    assert!(moves.out.is_held_copy_needed());
    seen.raise();
    until("the guest has arrived", || moves.into.local_state() == LocalState::Running);
    until("the copy is needed no more", || !moves.out.is_held_copy_needed());
}
