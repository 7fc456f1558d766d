//! Pages that go again as deltas, on the right base and on others.

use std::fs::File;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use decant_api::{Figures, Postcopy};
use decant_engine::Custody;
use decant_protocol::delta;
use decant_protocol::handshake::{self, Hello, Lane};
use decant_protocol::{PAGE_BYTES, Page, Round};
use parking_lot::Mutex;

use crate::guest::{PAGES, Puppet};
use crate::pair::{Flag, INITIAL, Moves, Pair, loopback, until};
use crate::peer::{Peer, label};
use crate::wiretap::{self, DELTA, Fate, Frame};

/// The page that the tests watch.
const PAGE: Page = 700;

/// A pair whose guest does `act` in each round from 1 to `last`, after the round's scan and before
/// any page is read. So each of those rounds carries what it wrote, and calls for another.
/// It must write only in the chunk of `PAGE`, so that a round has one scan that finds anything.
fn with_rounds(last: u8, act: impl Fn(&Puppet, u8) + Send + 'static) -> Pair {
    let mut pair = Pair::new(Postcopy::Never);
    pair.attempt.goals.max_pause_ms = 0;
    // Pages are also protected once before round 1.
    let round = AtomicU8::new(0);
    *pair.old.on_protect.lock() = Some(Box::new(move |guest| {
        match round.fetch_add(1, SeqCst) {
            0 => guest.write(PAGE, INITIAL),
            round if round <= last => act(guest, round),
            _ => {}
        }
        Ok(())
    }));
    pair
}

/// Waits for the move, compares every page, and gives the source's figures and the destination's.
fn assert_moved_intact(pair: &Pair, moves: &Moves) -> (Figures, Figures) {
    let (out, into) = pair.moved(moves);
    let differs = |&page: &Page| pair.old.contents(page) != pair.new.contents(page);
    assert_eq!((0..PAGES).find(differs), None);
    (out.figures, into.figures)
}

/// What [`Frame::copy_of`] gave for each copy of the page.
#[derive(Clone, Default)]
struct Copies(Arc<Mutex<Vec<(Round, Lane, u8)>>>);

impl Copies {
    fn note(&self, frame: &Frame) -> Option<u8> {
        let copy = frame.copy_of(PAGE)?;
        self.0.lock().push((frame.header.round, frame.lane, copy));
        Some(copy)
    }

    fn of(&self, wanted: impl Fn(Round, Lane) -> bool) -> Vec<u8> {
        self.0.lock().iter().filter(|it| wanted(it.0, it.1)).map(|it| it.2).collect()
    }
}

#[test]
fn small_writes_go_as_deltas_in_precopy_and_after_the_pause() {
    let pair = with_rounds(4, |guest, round| {
        (512..1024).for_each(|page| guest.poke(page, 300 * usize::from(round), round));
    });
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        guest.poke(PAGE, 4000, 9);
        Ok(())
    }));
    let copies = Copies::default();
    let seen = copies.clone();
    let moves = pair.start(move |frame| {
        seen.note(frame);
        Fate::Pass
    });
    let (out, _) = assert_moved_intact(&pair, &moves);
    assert_eq!(copies.of(|round, _| round == Round(3)).first(), Some(&DELTA));
    assert_eq!(copies.of(|round, _| round == Round::FINAL).first(), Some(&DELTA));
    assert!(out.delta_pages >= 3 * 512, "{out:?}");
    assert!(out.delta_saved_bytes > out.delta_pages * 3500, "{out:?}");
}

#[test]
fn a_page_that_changes_and_changes_back_ends_as_it_began() {
    let pair = with_rounds(4, |guest, round| match round {
        // Between two looks, so that nothing has changed.
        1 | 2 => [1, INITIAL].into_iter().for_each(|byte| guest.poke(PAGE, 1000, byte)),
        // With a look in between, so that the way back is a change too.
        3 => guest.poke(PAGE, 1000, 1),
        _ => guest.poke(PAGE, 1000, INITIAL),
    });
    let (out, into) = assert_moved_intact(&pair, &pair.start(|_| Fate::Pass));
    assert_eq!(pair.new.read(PAGE), INITIAL);
    assert!(out.delta_pages > into.refused_deltas + 1, "{out:?} {into:?}");
}

#[test]
fn a_delta_that_overtakes_its_base_is_refused_and_its_page_goes_whole() {
    let is_base_held = Flag::default();
    let held = is_base_held.clone();
    let mut pair = with_rounds(3, move |guest, round| {
        if round == 3 {
            held.wait("round 2's copy has been read");
        }
        guest.poke(PAGE, 300 * usize::from(round), round);
    });
    pair.attempt.goals.streams = 16;
    let (copies, into) = (Copies::default(), pair.receive());
    let (seen, destination) = (copies.clone(), into.clone());
    let address = pair.tapped(move |frame| {
        if seen.note(frame).is_some() && frame.header.round == Round(2) && is_base_held.raise() {
            until("a delta is refused", || destination.migration().figures.refused_deltas > 0);
        }
        Fate::Pass
    });
    assert_moved_intact(&pair, &Moves { out: pair.send(address), into });
    // Round 4 repeats round 3, and either may be the first to be refused.
    let later = copies.of(|round, _| round > Round(2));
    let went_again_whole = |wanted| copies.of(|round, _| round == wanted) == [DELTA, INITIAL];
    let was_resent = (3..=Round::LAST.0).map(Round).any(went_again_whole);
    assert!(later[0] == DELTA && was_resent, "{:?}", copies.0.lock());
}

/// Has the guest fetch a page of which it changed a byte just before the pause. Gives the answers.
fn answers_to_a_fetch(meddle: impl FnOnce(&Puppet)) -> Vec<u8> {
    let pair = Pair::new(Postcopy::Force);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        guest.poke(PAGE, 1000, 1);
        Ok(())
    }));
    let (is_loading, may_load) = (Flag::default(), Flag::default());
    let flags = (is_loading.clone(), may_load.clone());
    // No page is pushed before the commit, so only a fetch can bring one to a VMM that is loading.
    *pair.new.on_load.lock() = Some(Box::new(move |guest| {
        flags.0.raise();
        flags.1.wait("the test has meddled");
        assert_eq!(guest.contents(PAGE)[1000], 1);
        Ok(())
    }));
    let copies = Copies::default();
    let seen = copies.clone();
    let moves = pair.start(move |frame| {
        seen.note(frame);
        Fate::Pass
    });
    is_loading.wait("the guest is paused");
    meddle(&pair.new);
    may_load.raise();
    assert_moved_intact(&pair, &moves);
    copies.of(|_, lane| lane == Lane::Urgent)
}

#[test]
fn a_fetch_is_answered_with_a_delta() {
    assert_eq!(answers_to_a_fetch(|_| {}).first(), Some(&DELTA));
}

#[test]
fn a_fetch_whose_delta_is_refused_is_asked_again_and_answered_whole() {
    let answers = answers_to_a_fetch(|guest| {
        let ram = File::options().write(true).open(&guest.path).unwrap();
        ram.write_all_at(&[7], u64::from(PAGE) * PAGE_BYTES as u64 + 3000).unwrap();
    });
    assert_eq!(answers[..2], [DELTA, INITIAL]);
}

#[test]
fn a_destination_that_does_not_offer_deltas_gets_none() {
    let pair = with_rounds(3, |guest, round| guest.poke(PAGE, 1000, round));
    let into = pair.receive();
    let address = wiretap::without(delta::FEATURE, loopback(pair.destination.port()));
    let (out, _) = assert_moved_intact(&pair, &Moves { out: pair.send(address), into });
    assert!(out.rounds.len() >= 3 && out.delta_pages == 0, "{out:?}");
}

/// A guest that knew the key could make two different blocks hash alike.
#[test]
fn each_attempt_has_its_own_key_for_deltas() {
    let mut pair = Pair::new(Postcopy::Auto);
    let keys = [1, 2].map(|id| {
        (pair.attempt.id.0, pair.attempt.epoch) = (id, 10 + id);
        let listener = TcpListener::bind(loopback(0)).unwrap();
        let out = pair.send(listener.local_addr().unwrap());
        let mut source = Peer::on(listener.accept().unwrap().0, None, label(&pair.attempt));
        let hello: Hello = handshake::decode(&source.listen().unwrap().1).unwrap();
        out.cancel().unwrap();
        until("the guest is handed back", || out.custody() == Custody::Running);
        hello.delta_key.unwrap()
    });
    assert_ne!(keys[0], keys[1]);
}
