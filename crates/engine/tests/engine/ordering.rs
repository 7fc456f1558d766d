//! Copies of a page that overtake each other, or never come.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use decant_api::{FailureKind, Postcopy};
use decant_engine::ZeroPages;
use decant_protocol::PAGE_BYTES;
use decant_protocol::frame::Kind;
use decant_protocol::handshake::Lane;
use parking_lot::Mutex;

use crate::deltas::{PAGE, Rewriter, with_rounds};
use crate::guest::{PAGES, Puppet};
use crate::pair::{FILLED, Flag, INITIAL, Pair, until};
use crate::wiretap::{Fate, Frame};

#[test]
fn a_round_5_copy_held_back_until_round_6_was_sent_does_not_win() {
    let mut pair = with_rounds();
    pair.attempt.parameters.streams = 16;
    // Each round's copy of the page is full of that round's number, until round 6.
    let rewriter = Rewriter::new(&pair, 5, |guest, round| {
        (PAGE..PAGE + 300).for_each(|page| guest.write(page, round + 1));
    });
    let (copies, overtaken) = (Arc::new(Mutex::new(Vec::new())), Flag::default());
    let passed = copies.clone();
    let moves = pair.start(move |frame| {
        let Some((round, byte)) = rewriter.note(frame) else { return Fate::Pass };
        if round == 5 {
            overtaken.wait("round 6's copy is on the wire");
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        passed.lock().push((round, byte, frame.connection));
        if (round, byte) == (6, 6) {
            overtaken.raise();
        }
        Fate::Pass
    });
    pair.moved(&moves);
    until("round 5's copy is released", || copies.lock().iter().any(|it| (it.0, it.1) == (5, 5)));

    let copies = copies.lock();
    let find =
        |wanted| copies.iter().position(|&(round, byte, _)| (round, byte) == (wanted, wanted));
    let (Some(new), Some(old)) = (find(6), find(5)) else { panic!("not forced: {copies:?}") };
    assert!(new < old && copies[new].2 != copies[old].2, "not forced: {copies:?}");
    assert_eq!(pair.new.read(PAGE), 6);
    pair.assert_differs_in(&[]);
}

#[test]
fn a_bulk_page_in_flight_does_not_undo_a_write_that_followed_its_fetch() {
    let pair = Pair::new(Postcopy::Force);
    let (in_flight, written, fetched) = (Flag::default(), Flag::default(), Flag::default());
    // Another frame is held until this, so that postcopy lasts. That frame is the later of the two,
    // since the page's must not queue behind it.
    let landed = Flag::default();
    let tap = {
        let (in_flight, written, fetched, landed) =
            (in_flight.clone(), written.clone(), fetched.clone(), landed.clone());
        move |frame: &mut Frame| {
            match (frame.lane, frame.copy_of(PAGE), frame.copy_of(PAGE + 64)) {
                (Lane::Urgent, Some(1), _) => drop(fetched.raise()),
                (Lane::Bulk(_), Some(1), _) => {
                    in_flight.raise();
                    written.wait("the guest has written the page");
                }
                (Lane::Bulk(_), _, Some(1)) => landed.wait("the late copy has landed"),
                _ => {}
            }
            Fate::Pass
        }
    };
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        (PAGE..=PAGE + 64).for_each(|page| guest.write(page, 1));
        Ok(())
    }));
    let moves = pair.start(tap);
    in_flight.wait("the bulk copy is in flight");
    until("the guest runs", || pair.new.is_running());
    assert_eq!(pair.new.read(PAGE), 1);
    assert!(fetched.is_raised());
    pair.new.write(PAGE, 2);
    let refused = moves.into.migration().stats.stale_pages;
    written.raise();
    until("the bulk copy is refused", || moves.into.migration().stats.stale_pages > refused);
    landed.raise();

    pair.moved(&moves);
    assert_eq!(pair.new.read(PAGE), 2);
    pair.assert_differs_in(&[PAGE]);
}

#[test]
fn a_peer_with_another_zero_page_format_is_refused_before_any_page() {
    let pair = Pair::with_destination(Postcopy::Auto, ZeroPages::Literal);
    let kinds = Arc::new(Mutex::new(Vec::new()));
    let seen = kinds.clone();
    let moves = pair.start(move |frame| {
        seen.lock().push(frame.header.kind);
        Fate::Pass
    });
    let failure = pair.stayed(&moves);
    assert_eq!((failure.kind, failure.is_of_formats()), (FailureKind::Incompatible, true));
    assert!(failure.message.contains("zero-markers") && failure.message.contains("zero-literal"));
    let kinds = kinds.lock();
    assert!(!kinds.is_empty() && kinds.iter().all(|&kind| kind == Kind::Handshake), "{kinds:?}");
}

#[test]
fn zeros_overwrite_staged_data_and_holes_stay_holes() {
    let pair = Pair::new(Postcopy::Auto);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        guest.write(PAGE, 0);
        guest.write(PAGES - 1, 9);
        Ok(())
    }));
    pair.moved(&pair.start(|_| Fate::Pass));

    // Chunks 6 and 7 were never touched.
    let held = |guest: &Puppet| guest.path.metadata().unwrap().blocks() * 512 / PAGE_BYTES as u64;
    assert!(
        held(&pair.new) <= u64::from(PAGES - 1024) && held(&pair.old) <= u64::from(PAGES - 1024)
    );
    assert_eq!(
        [PAGE, PAGE + 1, FILLED, PAGES - 1].map(|page| pair.new.read(page)),
        [0, INITIAL, 0, 9]
    );
    pair.assert_differs_in(&[]);
}

/// Does `harm` to the first frame that carries the page, in each of two moves.
fn survives(harm: fn(&mut Frame) -> Fate) {
    is_replaced_before_the_pause(harm);
    loses_no_page_if_the_pause_does_not_wait(harm);
}

/// The handover is free to overtake the dial of the replacement stream.
fn loses_no_page_if_the_pause_does_not_wait(harm: fn(&mut Frame) -> Fate) {
    let (pair, harmed) = (Pair::new(Postcopy::Never), Flag::default());
    let first = harmed.clone();
    let is_victim = move |frame: &Frame| frame.copy_of(PAGE).is_some() && first.raise();
    pair.moved(&pair.start(move |frame| if is_victim(frame) { harm(frame) } else { Fate::Pass }));
    assert!(harmed.is_raised());
    pair.assert_differs_in(&[]);
}

fn is_replaced_before_the_pause(harm: fn(&mut Frame) -> Fate) {
    let (pair, harmed) = (Pair::new(Postcopy::Never), Flag::default());
    let is_victim = move |frame: &Frame| frame.copy_of(PAGE).is_some() && harmed.raise();
    // So small a move could otherwise be over before the replacement has been dialled.
    let replaced = Flag::default();
    let may_pause = replaced.clone();
    *pair.old.on_pause.lock() = Some(Box::new(move |_| {
        may_pause.wait("the stream is replaced");
        Ok(())
    }));
    let moves = pair.start(move |frame| if is_victim(frame) { harm(frame) } else { Fate::Pass });
    until("the stream is replaced", || moves.out.migration().stats.streams_replaced >= 1);
    replaced.raise();
    let (out, _) = pair.moved(&moves);
    assert!(out.stats.streams_replaced >= 1, "{:?}", out.stats);
    pair.assert_differs_in(&[]);
}

/// In a page's contents, so that even a compressed frame stays well formed, and only its checksum tells.
fn flip_a_bit(frame: &mut Frame) {
    // Entropy coding leaves no byte of a page in plain sight.
    if frame.header.kind == decant_protocol::frame::Kind::WideLzPages {
        frame.decompress();
    }
    *frame.body.iter_mut().find(|byte| **byte == INITIAL).unwrap() ^= 1;
}

#[test]
fn a_stream_that_is_reset_is_replaced() {
    survives(|_| Fate::Reset);
}

#[test]
fn a_stream_that_flips_a_bit_is_replaced() {
    survives(|frame| {
        flip_a_bit(frame);
        Fate::Pass
    });
}

#[test]
fn three_streams_that_fail_in_one_move_are_all_replaced() {
    let pair = Pair::new(Postcopy::Never);
    let [reset, corrupted, stalled, done] = std::array::from_fn(|_| Flag::default());
    let (struck, unstall) = ([&reset, &corrupted, &stalled].map(Flag::clone), done.clone());
    let moves = pair.start(move |frame| {
        if frame.copy_of(100).is_some() && reset.raise() {
            return Fate::Reset;
        } else if frame.copy_of(1100).is_some() && corrupted.raise() {
            flip_a_bit(frame);
        } else if frame.copy_of(2100).is_some() && stalled.raise() {
            unstall.wait("the test ends");
        }
        Fate::Pass
    });
    pair.moved(&moves);
    done.raise();
    assert!(struck.iter().all(Flag::is_raised));
    pair.assert_differs_in(&[]);
}

#[test]
fn a_stream_that_stalls_is_replaced() {
    survives(|_| {
        loop {
            std::thread::park();
        }
    });
}
