//! The handover, with a message lost or a host failing at each step.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use decant_api::{FailureKind, Phase, Postcopy, VmOutcome};
use decant_engine::LocalState;
use decant_protocol::frame::Kind;
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::Lane;
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_protocol::{Page, Round};
use decant_vmm::{Error, Vmm};
use parking_lot::Mutex;
use rustix::fs::{XattrFlags, setxattr};

use crate::guest::Puppet;
use crate::pair::{Flag, Pair, SHORT_POSTCOPY_TIMEOUT_MS, loopback, until};
use crate::wiretap::{Fate, Frame};

const PAGE: Page = 700;

fn with_a_missing_page(postcopy: Postcopy) -> Pair {
    let pair = Pair::new(postcopy);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        guest.write(PAGE, 1);
        Ok(())
    }));
    pair
}

pub fn is_commit(frame: &Frame) -> bool {
    matches!(frame.message(), Some(ToDestination::Step(Step::Committed, _)))
}

/// Loses the first frame that `cuts`, and every frame after it until `healed`.
pub fn cut_at(cuts: fn(&Frame) -> bool, healed: &Flag) -> impl Fn(&mut Frame) -> Fate + use<> {
    let (cut, healed) = (Flag::default(), healed.clone());
    move |frame| {
        if cuts(frame) {
            cut.raise();
        }
        if cut.is_raised() && !healed.is_raised() { Fate::Reset } else { Fate::Pass }
    }
}

#[test]
fn loading_device_state_may_read_a_missing_page() {
    let pair = with_a_missing_page(Postcopy::Force);
    *pair.new.on_load.lock() = Some(Box::new(|guest| {
        assert_eq!(guest.read(PAGE), 1);
        Ok(())
    }));
    let (_, into) = pair.moved(&pair.start(|_| Fate::Pass));
    assert!(into.stats.remote_faults >= 1 && into.stats.fault_latency.is_some());
}

/// The source gives up while the destination is loading, and its guest runs on and writes.
#[test]
fn loading_device_state_never_sees_a_write_from_after_the_pause() {
    let pair = with_a_missing_page(Postcopy::Force);
    let [loading, rewritten] = std::array::from_fn(|_| Flag::default());
    let seen = Arc::new(OnceLock::new());
    *pair.new.on_load.lock() = Some(Box::new({
        let (loading, rewritten, seen) = (loading.clone(), rewritten.clone(), seen.clone());
        move |guest| {
            loading.raise();
            rewritten.wait("the old copy runs again");
            seen.get_or_init(|| guest.read(PAGE));
            Ok(())
        }
    }));
    // A VMM's guest runs before its answer to `resume` is heard.
    *pair.old.on_resume.lock() = Some(Box::new(move |guest| {
        guest.write(PAGE, 2);
        rewritten.raise();
        std::thread::sleep(Duration::from_secs(1));
        Ok(())
    }));
    let moves = pair.start(|_| Fate::Pass);
    loading.wait("the destination is loading");
    moves.out.cancel().unwrap();
    pair.stayed(&moves);
    assert!(matches!(seen.get(), None | Some(1)), "`load` read {seen:?}");
}

/// The test does as the guard does while its agent stands still, and the source is not told.
#[test]
fn loading_device_state_never_sees_a_write_from_after_the_guard_has_resumed_the_guest() {
    let pair = with_a_missing_page(Postcopy::Force);
    let (seen, is_unanswered) = (Arc::new(OnceLock::new()), Flag::default());
    *pair.new.on_load.lock() = Some(Box::new({
        let (old, seen) = (pair.old.clone(), seen.clone());
        let stayed = [&pair.attempt.epoch.to_le_bytes()[..], &[Step::Stayed as u8]].concat();
        move |guest| {
            setxattr(&old.path, "trusted.decant.step", &stayed, XattrFlags::empty()).unwrap();
            old.write(PAGE, 2);
            seen.get_or_init(|| guest.read(PAGE));
            Ok(())
        }
    }));
    let stalled = is_unanswered.clone();
    let back = move |frame: &mut Frame| {
        if matches!(message::decode(&frame.body), Ok(ToSource::UrgentStalled)) {
            stalled.raise();
        }
        Fate::Pass
    };
    let moves = pair.start_with(|_: &mut Frame| Fate::Pass, back);
    until("the fetch has had its time", || {
        seen.get().is_some() || is_unanswered.is_raised() || moves.out.migration().phase.is_over()
    });
    moves.out.cancel().unwrap_or_else(|_| panic!("`load` read {seen:?}"));
    pair.stayed(&moves);
    assert!(matches!(seen.get(), None | Some(1)), "`load` read {seen:?}");
}

#[test]
fn with_postcopy_forbidden_every_page_comes_before_the_commit() {
    let pair = with_a_missing_page(Postcopy::Never);
    let (delivered, early, sessions) = (Flag::default(), Flag::default(), Arc::new(Mutex::new(0)));
    let (too_early, count) = (early.clone(), sessions.clone());
    let moves = pair.start(move |frame| {
        *count.lock() +=
            u32::from((frame.lane, frame.header.kind) == (Lane::Control, Kind::Handshake));
        if frame.copy_of(PAGE) == Some(1) {
            std::thread::sleep(Duration::from_millis(100));
            delivered.raise();
        }
        if is_commit(frame) && !delivered.is_raised() {
            too_early.raise();
        }
        Fate::Pass
    });
    let (_, into) = pair.moved(&moves);
    assert!(!early.is_raised(), "the commit overtook a page");
    assert_eq!((*sessions.lock(), into.stats.remote_faults), (1, 0));
    pair.assert_differs_in(&[]);
}

#[test]
fn device_state_that_does_not_load_resumes_the_source() {
    let pair = Pair::new(Postcopy::Auto);
    *pair.new.on_load.lock() =
        Some(Box::new(|_| Err(Error::Failed { action: "load", reason: "wrong CPU".into() })));
    let failure = pair.stayed(&pair.start(|_| Fate::Pass));
    assert!(failure.message.contains("wrong CPU"), "{failure:?}");
    assert!(!pair.new.is_alive());
}

#[test]
fn a_guest_that_cannot_resume_after_the_commit_says_why_until_it_can() {
    let pair = Pair::new(Postcopy::Auto);
    pair.new.disk_locked.store(true, SeqCst);
    let moves = pair.start(|_| Fate::Pass);
    let says_why =
        || moves.into.migration().resume_error.is_some_and(|it| it.contains("is locked"));
    until("the destination says why", says_why);
    pair.new.disk_locked.store(false, SeqCst);
    assert_eq!(pair.moved(&moves).1.resume_error, None);
}

#[test]
fn a_destination_that_dies_after_the_commit_costs_the_vm_unless_it_provably_never_ran() {
    for (keeps_proof, outcome) in [(true, VmOutcome::Stayed), (false, VmOutcome::Lost)] {
        let pair = Pair::new(Postcopy::Auto);
        pair.new.keeps_proof.store(keeps_proof, SeqCst);
        *pair.new.on_resume.lock() = Some(Box::new(|guest| {
            guest.kill();
            Err(Error::Exited)
        }));
        let moves = pair.start(|_| Fate::Pass);
        until("the source ends", || moves.out.local_state() != LocalState::Leaving);
        let outcomes =
            [&moves.out, &moves.into].map(|it| it.migration().failure.unwrap().vm_outcome);
        assert_eq!((outcomes, pair.old.is_running()), ([outcome; 2], keeps_proof));
    }
}

#[test]
fn no_page_is_sent_of_a_source_that_someone_has_resumed_after_the_commit() {
    let (mut pair, healed) = (with_a_missing_page(Postcopy::Force), Flag::default());
    pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
    let (cut, old, leaked) = (cut_at(is_commit, &healed), pair.old.clone(), Flag::default());
    let is_leaked = leaked.clone();
    let moves = pair.start(move |frame| {
        if frame.copy_of(PAGE) == Some(2) {
            leaked.raise();
        }
        // On a busy machine the push can overtake the commit, and would leave no page missing.
        if frame.header.round == Round::FINAL && frame.copy_of(PAGE).is_some() {
            return Fate::Reset;
        }
        if is_commit(frame) && !old.was_resumed.swap(true, SeqCst) {
            old.write(PAGE, 2);
            // The session is cut, so that a page that was read before now cannot arrive.
            let fate = cut(frame);
            healed.raise();
            return fate;
        }
        cut(frame)
    });
    until("the destination ends", || moves.into.migration().phase.is_over());
    assert!(!is_leaked.is_raised() && !pair.new.is_alive());
}

#[test]
fn a_guest_that_stayed_can_be_moved_again_with_every_write() {
    let mut pair = with_a_missing_page(Postcopy::Auto);
    let is_state = |frame: &Frame| matches!(frame.message(), Some(ToDestination::State(_)));
    let failure = pair.stayed(&pair.start(cut_at(is_state, &Flag::default())));
    assert_eq!(failure.kind, FailureKind::PeerLost);

    pair.old.write(PAGE + 1, 2);
    pair.new = Puppet::new(&pair.new.path.with_extension("again"));
    (pair.attempt.id.0, pair.attempt.epoch) = (2, 8);
    pair.moved(&pair.start(|_| Fate::Pass));
    pair.assert_differs_in(&[]);
}

#[test]
fn a_lost_commit_is_sent_again() {
    let (pair, healed) = (with_a_missing_page(Postcopy::Force), Flag::default());
    let moves = pair.start(cut_at(is_commit, &healed));
    until("the source is in doubt", || moves.out.migration().phase == Phase::PostcopyPaused);
    assert!(!pair.old.is_running() && !pair.new.is_running());
    assert!(moves.out.cancel().is_err());
    healed.raise();
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

#[test]
fn a_source_in_doubt_resumes_on_the_word_that_the_guest_never_ran() {
    let (pair, healed) = (with_a_missing_page(Postcopy::Force), Flag::default());
    let moves = pair.start(cut_at(is_commit, &healed));
    until("the source is in doubt", || moves.out.migration().phase == Phase::PostcopyPaused);
    moves.into.cancel().unwrap();
    until("the destination renounces", || moves.into.local_state() == LocalState::Gone);
    assert!(!pair.old.is_running());
    healed.raise();
    assert_eq!(pair.stayed(&moves).kind, FailureKind::Cancelled);
}

#[test]
fn a_cut_past_the_grace_kills_the_guest_and_holds_the_old_copy() {
    cut_past_a_grace_of(SHORT_POSTCOPY_TIMEOUT_MS);
}

#[test]
fn a_cut_past_a_short_grace_does_the_same() {
    cut_past_a_grace_of(1500);
}

fn cut_past_a_grace_of(postcopy_timeout_ms: u64) {
    let mut pair = with_a_missing_page(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = Some(postcopy_timeout_ms);
    let (new, cut) = (Arc::clone(&pair.new), Flag::default());
    let moves = pair.start(move |frame| {
        if frame.header.round == Round::FINAL
            && frame.lane != Lane::Urgent
            && frame.copy_of(PAGE).is_some()
        {
            until("the guest runs", || new.has_run().unwrap());
            cut.raise();
        }
        if cut.is_raised() { Fate::Reset } else { Fate::Pass }
    });
    until("the destination gives up", || moves.into.local_state() == LocalState::Dead);
    assert!(!pair.new.is_alive());
    until("the source gives up", || moves.out.local_state() == LocalState::Held);
    assert!(pair.old.is_alive() && !pair.old.is_running());
    let vm_outcomes =
        [&moves.out, &moves.into].map(|it| it.migration().failure.unwrap().vm_outcome);
    assert_eq!(vm_outcomes, [VmOutcome::InDoubt, VmOutcome::Lost]);
}

#[test]
fn the_move_of_a_held_copy_is_forgotten_but_not_while_it_is_needed() {
    held_and_forgotten_after(SHORT_POSTCOPY_TIMEOUT_MS);
}

#[test]
fn so_is_that_of_a_copy_that_was_held_with_no_grace() {
    held_and_forgotten_after(0);
}

fn held_and_forgotten_after(postcopy_timeout_ms: u64) {
    let mut pair = with_a_missing_page(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = Some(postcopy_timeout_ms);
    let held = pair.start(cut_at(is_commit, &Flag::default())).out;
    until("the source gives up", || held.local_state() == LocalState::Held);
    for id in 2..70 {
        (pair.attempt.id.0, pair.attempt.epoch) = (id, 10 + id);
        let later = pair.send(loopback(1));
        later.cancel().unwrap();
        until("the guest is handed back", || later.local_state() == LocalState::Running);
    }
    let is_listed = || pair.source.moves().iter().any(|it| it.id() == held.id());
    pair.source.forget_old(|id| id == held.id());
    assert!(is_listed());
    pair.source.forget_old(|_| false);
    assert!(!is_listed());
}

/// The record may be an old one, of a move that has completed since.
#[test]
fn a_source_that_restarts_without_its_guest_does_not_claim_to_cancel() {
    let pair = Pair::new(Postcopy::Auto);
    pair.send(loopback(1));
    let recovered = pair.restarted_source().recover(|_| None).unwrap();
    assert!(recovered[0].cancel().is_err());
    until("it is in doubt", || recovered[0].migration().phase.is_over());
}

#[test]
fn a_guest_that_outruns_the_link_stays_if_postcopy_is_forbidden() {
    let mut pair = Pair::new(Postcopy::Never);
    pair.attempt.parameters.max_downtime_ms = 1;
    let guest = pair.old.clone();
    let moves = pair.start(move |frame| {
        if frame.copy_of(PAGE).is_some() {
            (0..2000).for_each(|page| guest.write(page, 1));
            std::thread::sleep(Duration::from_millis(10));
        }
        Fate::Pass
    });
    assert_eq!(pair.stayed(&moves).kind, FailureKind::NotConverging);
    until("the destination lets go", || moves.into.local_state() == LocalState::Gone);
}
