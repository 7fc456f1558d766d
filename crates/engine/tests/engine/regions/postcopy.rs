//! The destination in postcopy. The test plays the source, so a page comes only when it says so.

use std::thread::{self, JoinHandle};

use decant_api::Postcopy;
use decant_engine::{LocalState, Move};
use decant_protocol::frame::Kind;
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::{Hello, Lane, RegionSize};
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_protocol::pages::{Builder, MAX_DATA_PAGES};
use decant_protocol::{BatchId, CHUNK_PAGES, PAGE_BYTES, Page, Round, Span};
use decant_vmm::{Region, Vmm};

use super::helper::{Helper, Role};
use super::kinds::{Kinds, SECOND};
use crate::guest::Backing::Hugetlb;
use crate::pair::{Pair, until};
use crate::peer::{Peer, hello, label, poison};

/// A source with one connection, which sends the old copy's pages.
struct Source<'a> {
    pair: &'a Pair,
    control: Peer,
}

/// A thread of the new copy that reads a page.
struct Read(Page, JoinHandle<[u8; PAGE_BYTES]>);

impl<'a> Source<'a> {
    fn connect(pair: &'a Pair, port: u16) -> Self {
        let size = |it: &Region| RegionSize { name: it.name.clone(), bytes: it.bytes };
        let (pages, regions) = (pair.old.pages, pair.old.regions.iter().map(size).collect());
        let mut control = Peer::connect(port, None, label(&pair.attempt));
        control.greet(&Hello { pages, regions, ..hello(&pair.attempt, Lane::Control) });
        control.reply().unwrap().unwrap();
        Self { pair, control }
    }

    /// Stages a stale copy of each page of `stale`, and commits.
    fn hand_over(&mut self, stale: &[Page]) {
        for &page in stale {
            self.control.send_batch(BatchId(1), Round::FIRST, &poison(page));
        }
        self.control.tell(&ToDestination::State(b"registers".to_vec()));
        while self.hear() != ToSource::Step(destination::Step::Loaded, None) {}
        self.control.tell(&ToDestination::Step(source::Step::Committed, None));
        while self.hear() != ToSource::Step(destination::Step::Running, None) {}
    }

    fn hear(&mut self) -> ToSource {
        message::decode(&self.control.listen().unwrap().1).unwrap()
    }

    fn body(&self, span: Span) -> Vec<u8> {
        let mut body = Builder::default();
        for page in span.split(1) {
            body.page(page, true, |into| into.copy_from_slice(&self.pair.old.contents(page.start)));
        }
        body.finish().to_vec()
    }

    fn answer(&mut self, page: Page) {
        self.control.send(Kind::Pages, Round::FINAL, &self.body(Span::page(page)));
    }

    /// Returns once all that was sent before has been dealt with.
    fn flush(&mut self) {
        self.control.tell(&ToDestination::Ping);
        while !matches!(self.hear(), ToSource::Pong { .. } | ToSource::PongWith(_)) {}
    }

    /// Answers the fetches of all that `read` waits for but its own page, which must be fetched too.
    fn answer_all_but_its_page(&mut self, read: &Read, granule: Span) {
        let mut unasked = Vec::from_iter(granule.pages());
        while !unasked.is_empty() {
            if let ToSource::Fetch(page) = self.hear()
                && let Ok(place) = unasked.binary_search(&page)
                && unasked.remove(place) != read.0
            {
                self.answer(page);
            }
        }
        self.flush();
        assert!(!read.1.is_finished(), "page {} shows before it is final", read.0);
    }

    fn assert_fetches(&mut self, page: Page, granule: Span) {
        let read = Read::start(self.pair, page);
        self.answer_all_but_its_page(&read, granule);
        self.answer(page);
        assert!(read.outcome() == self.pair.old.contents(page), "page {page} differs");
    }

    /// Pushes every page, also those that are final already.
    fn finish(mut self, into: &Move) {
        for span in Span::new(0, self.pair.old.pages).split(MAX_DATA_PAGES) {
            self.control.send_batch(BatchId(2), Round::FINAL, &self.body(span));
        }
        until("the guest has arrived", || into.local_state() == LocalState::Running);
    }
}

impl Read {
    fn start(pair: &Pair, page: Page) -> Self {
        let guest = pair.new.clone();
        Self(page, thread::spawn(move || guest.contents(page)))
    }

    fn outcome(self) -> [u8; PAGE_BYTES] {
        until("the guest has its page", || self.1.is_finished());
        self.1.join().unwrap()
    }
}

fn patient_pair(kinds: Kinds) -> Pair {
    let mut pair = kinds.pair(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = None;
    pair
}

/// What the guest gets at once. The last region is never on hugetlbfs.
fn granule(kinds: Kinds, page: Page) -> Span {
    let is_huge = kinds.1[0] == Hugetlb && page < 7 * CHUNK_PAGES;
    Span::around(page, if is_huge { CHUNK_PAGES } else { 1 })
}

pub fn a_page_shows_only_once_it_is_final_and_no_late_copy_undoes_a_write(kinds: Kinds) {
    let pair = patient_pair(kinds);
    let (into, mut source) = (pair.receive(), Source::connect(&pair, pair.destination.port()));
    // On each side of where two regions meet.
    let last_region = pair.new.pages - 700;
    let pages = [5 * CHUNK_PAGES - 1, 5 * CHUNK_PAGES, last_region - 1, last_region];
    source.hand_over(&pages);
    for page in pages {
        source.assert_fetches(page, granule(kinds, page));
        pair.new.write(page, 2);
    }
    source.finish(&into);
    assert_eq!(pages.map(|page| pair.new.read(page)), [2; 4]);
    pair.assert_differs_in(&pages);
}

pub fn a_page_that_the_balloon_punches_reads_as_zeros(kinds: Kinds) {
    let pair = patient_pair(kinds);
    let (into, mut source) = (pair.receive(), Source::connect(&pair, pair.destination.port()));
    let (page, freed) = (SECOND.start + 7, granule(kinds, SECOND.start + 7));
    source.hand_over(&[]);
    source.assert_fetches(page, freed);
    pair.new.discard(freed);
    assert!(Read::start(&pair, page).outcome() == [0; PAGE_BYTES]);
    source.finish(&into);
    pair.assert_differs_in(&Vec::from_iter(freed.pages()));
}

/// The first agent dies with a fault in hand, and on hugetlbfs with that page all but whole.
pub fn a_new_agent_finishes_what_a_killed_one_began(kinds: Kinds) {
    let pair = patient_pair(kinds);
    let (records, attempt) = (pair.new.path.with_file_name("c"), pair.attempt.clone().into());
    let role = Role::Agent { records: records.clone(), attempt, guest: pair.new.handle() };
    let (agent, port) = Helper::start(&role);
    let mut source = Source::connect(&pair, port);
    let [written, awaited] = [7, 5 * CHUNK_PAGES + 7];
    source.hand_over(&[written, awaited]);
    pair.new.resume().unwrap();
    source.assert_fetches(written, granule(kinds, written));
    pair.new.write(written, 2);
    let read = Read::start(&pair, awaited);
    source.answer_all_but_its_page(&read, granule(kinds, awaited));
    drop(agent);

    let engine = Pair::engine_on(records);
    let into = engine.recover(|_| Some(pair.new.guest())).unwrap().remove(0);
    engine.open();
    let mut source = Source::connect(&pair, engine.port());
    source.answer_all_but_its_page(&read, Span::page(awaited));
    source.answer(awaited);
    assert!(read.outcome() == pair.old.contents(awaited));
    source.finish(&into);
    pair.assert_differs_in(&[written]);
}
