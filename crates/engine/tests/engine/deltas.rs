//! Pages that go again as deltas, on the right base and on others.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use decant_api::{Postcopy, Stats};
use decant_engine::LocalState;
use decant_protocol::delta;
use decant_protocol::handshake::{self, Hello};
use decant_protocol::{PAGE_BYTES, Page, Round};
use parking_lot::Mutex;

use crate::guest::{PAGES, Puppet};
use crate::pair::{Flag, INITIAL, Moves, Pair, loopback, until};
use crate::peer::{Peer, label};
use crate::wiretap::{self, DELTA, Fate, Frame, Tap};

/// The page that the tests watch.
pub const PAGE: Page = 700;

/// A pair whose rounds go on for as long as its guest writes.
pub fn with_rounds() -> Pair {
    let mut pair = Pair::new(Postcopy::Never);
    pair.attempt.parameters.max_downtime_ms = 0;
    pair
}

/// A guest that writes when a new version of [`PAGE`] is on the wire, and so calls for another.
/// Versions are counted from 1, whatever the rounds that carry them are numbered.
#[derive(Clone)]
pub struct Rewriter {
    act: Arc<dyn Fn(u8) + Send + Sync>,
    /// The round of each copy, and what [`Frame::copy_of`] gave for it.
    copies: Arc<Mutex<Vec<(Round, u8)>>>,
}

impl Rewriter {
    /// The guest does `act` after each version from 1 to `last`.
    pub fn new(pair: &Pair, last: u8, act: impl Fn(&Puppet, u8) + Send + Sync + 'static) -> Self {
        let guest = pair.old.clone();
        let act = move |version| {
            if version <= last {
                act(&guest, version);
            }
        };
        Self { act: Arc::new(act), copies: Arc::default() }
    }

    /// Gives the version and the copy that `frame` carries, if any.
    pub fn note(&self, frame: &Frame) -> Option<(u8, u8)> {
        let (copy, round) = (frame.copy_of(PAGE)?, frame.header.round);
        let mut copies = self.copies.lock();
        let is_new = copies.iter().all(|it| it.0 < round);
        copies.push((round, copy));
        let rounds: BTreeSet<_> = copies.iter().map(|it| it.0).filter(|&it| it <= round).collect();
        let version = rounds.len() as u8;
        if is_new && round != Round::FINAL {
            (self.act)(version);
        }
        Some((version, copy))
    }

    fn tap(&self) -> impl Tap + use<> {
        let this = self.clone();
        move |frame: &mut Frame| {
            this.note(frame);
            Fate::Pass
        }
    }

    /// The copies of each version, in the order in which they were sent.
    fn versions(&self) -> Vec<Vec<u8>> {
        let mut copies = self.copies.lock().clone();
        copies.sort_by_key(|it| it.0);
        copies.chunk_by(|a, b| a.0 == b.0).map(|it| it.iter().map(|it| it.1).collect()).collect()
    }
}

/// Waits for the move, compares every page, and gives the source's figures and the destination's.
fn assert_moved_intact(pair: &Pair, moves: &Moves) -> (Stats, Stats) {
    let (out, into) = pair.moved(moves);
    let differs = |&page: &Page| pair.old.contents(page) != pair.new.contents(page);
    assert_eq!((0..PAGES).find(differs), None);
    (out.stats, into.stats)
}

#[test]
fn small_writes_go_as_deltas_in_precopy_and_after_the_pause() {
    let pair = with_rounds();
    let rewriter = Rewriter::new(&pair, 4, |guest, version| {
        (512..1024).for_each(|page| guest.poke(page, 300 * usize::from(version), version));
    });
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        guest.poke(PAGE, 4000, 9);
        Ok(())
    }));
    let (out, _) = assert_moved_intact(&pair, &pair.start(rewriter.tap()));
    // The sixth is the final copy.
    let versions = rewriter.versions();
    assert_eq!([versions[2][0], versions[5][0]], [DELTA, DELTA], "{versions:?}");
    assert!(out.delta_pages >= 3 * 512, "{out:?}");
    assert!(out.delta_saved_bytes > out.delta_pages * 3500, "{out:?}");
}

#[test]
fn a_page_that_changes_and_changes_back_ends_as_it_began() {
    let pair = with_rounds();
    let rewriter = Rewriter::new(&pair, 4, |guest, version| match version {
        // Between two looks, so that nothing has changed.
        1 | 2 => [1, INITIAL].into_iter().for_each(|byte| guest.poke(PAGE, 1000, byte)),
        // With a look in between, so that the way back is a change too.
        3 => guest.poke(PAGE, 1000, 1),
        _ => guest.poke(PAGE, 1000, INITIAL),
    });
    let (out, into) = assert_moved_intact(&pair, &pair.start(rewriter.tap()));
    assert_eq!(pair.new.read(PAGE), INITIAL);
    assert!(out.delta_pages > into.refused_deltas + 1, "{out:?} {into:?}");
}

#[test]
fn a_delta_that_overtakes_its_base_is_refused_and_its_page_goes_whole() {
    let mut pair = with_rounds();
    pair.attempt.parameters.streams = 16;
    let rewriter = Rewriter::new(&pair, 2, |guest, version| {
        guest.poke(PAGE, 300 * usize::from(version), version);
    });
    let into = pair.receive();
    let is_refused = Flag::default();
    let (seen, refusal) = (rewriter.clone(), is_refused.clone());
    let address = pair.tapped(move |frame| match seen.note(frame) {
        // A late delta is retransmitted whole, and that copy must not overtake it.
        Some((2, _) | (3, INITIAL)) => Fate::Deferred(refusal.clone()),
        _ => Fate::Pass,
    });
    let moves = Moves { out: pair.send(address), into };
    until("a delta is refused", || moves.into.migration().stats.refused_deltas > 0);
    is_refused.raise();
    assert_moved_intact(&pair, &moves);
    let versions = rewriter.versions();
    assert!(versions[2].contains(&DELTA) && versions[2].contains(&INITIAL), "{versions:?}");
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
    let answers = Arc::new(Mutex::new(Vec::new()));
    let seen = answers.clone();
    let moves = pair.start(move |frame| {
        seen.lock().extend(frame.copy_of(PAGE).filter(|_| frame.is_answer()));
        Fate::Pass
    });
    is_loading.wait("the guest is paused");
    meddle(&pair.new);
    may_load.raise();
    assert_moved_intact(&pair, &moves);
    answers.lock().clone()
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
    let pair = with_rounds();
    let rewriter = Rewriter::new(&pair, 3, |guest, version| guest.poke(PAGE, 1000, version));
    let into = pair.receive();
    let address = wiretap::without(delta::FEATURE, pair.tapped(rewriter.tap()));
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
        until("the guest is handed back", || out.local_state() == LocalState::Running);
        hello.delta_key.unwrap()
    });
    assert_ne!(keys[0], keys[1]);
}
