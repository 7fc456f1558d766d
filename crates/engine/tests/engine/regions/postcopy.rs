//! The destination in postcopy. The test plays the source, so a page comes only when it says so.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use decant_api::Postcopy;
use decant_engine::{LocalState, Move};
use decant_protocol::frame::Kind;
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::{Hello, Lane, RegionSize};
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_protocol::pages::{Builder, MAX_DATA_PAGES};
use decant_protocol::{BatchId, CHUNK_PAGES, PAGE_BYTES, Page, Round, Span, StreamId};
use decant_vmm::{Region, Vmm};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::Value;

use super::helper::{self, Helper, Role};
use super::kinds::{ANONYMOUS, Kinds, SECOND};
use super::missing::Tmpfs;
use crate::guest::Backing::{Anonymous, Hugetlb, InDirectory};
use crate::hostile::threads_named;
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
        Self { pair, control: Self::join(pair, port, Lane::Control) }
    }

    fn join(pair: &Pair, port: u16, lane: Lane) -> Peer {
        let size = |it: &Region| RegionSize { name: it.name.clone(), bytes: it.bytes };
        let (pages, regions) = (pair.old.pages, pair.old.regions.iter().map(size).collect());
        let mut peer = Peer::connect(port, None, label(&pair.attempt));
        peer.greet(&Hello { pages, regions, ..hello(&pair.attempt, lane) });
        peer.reply().unwrap().unwrap();
        peer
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
    engine.open().unwrap();
    let mut source = Source::connect(&pair, engine.port());
    source.answer_all_but_its_page(&read, Span::page(awaited));
    source.answer(awaited);
    assert!(read.outcome() == pair.old.contents(awaited));
    source.finish(&into);
    pair.assert_differs_in(&[written]);
}

/// Puts `file`, or else a read-only file of a disk, where the first region was. QEMU unmaps a DIMM
/// that is unplugged, and may map anything there later.
#[allow(unsafe_code)]
fn unplug(pair: &Pair, file: Option<&File>) {
    let Region { address, bytes, .. } = pair.new.regions[0];
    let (address, bytes) = (address as *mut libc::c_void, bytes as usize);
    let other = File::open(std::env::current_exe().unwrap()).unwrap();
    let (protection, file) = match file {
        Some(file) => (libc::PROT_READ | libc::PROT_WRITE, file),
        None => (libc::PROT_READ, &other),
    };
    let flags = libc::MAP_SHARED | libc::MAP_FIXED;
    // SAFETY: the range is the puppet's own, which does not touch it again.
    let mapped = unsafe { libc::mmap(address, bytes, protection, flags, file.as_raw_fd(), 0) };
    assert_eq!(mapped, address);
}

/// Gives the dead agent's records.
fn commit_and_kill_the_agent(pair: &Pair) -> PathBuf {
    let (records, attempt) = (pair.new.path.with_file_name("c"), pair.attempt.clone().into());
    let role = Role::Agent { records: records.clone(), attempt, guest: pair.new.handle() };
    let (_agent, port) = Helper::start(&role);
    Source::connect(pair, port).hand_over(&[]);
    pair.new.resume().unwrap();
    records
}

fn assert_has_its_other_regions(pair: &Pair) {
    assert!(pair.new.is_alive());
    let differs = |&page: &Page| pair.old.contents(page) != pair.new.contents(page);
    assert_eq!((5 * CHUNK_PAGES..pair.new.pages).find(differs), None);
}

#[test]
fn v1_a_guest_that_gives_up_a_dimm_in_postcopy_arrives() {
    let pair = patient_pair(ANONYMOUS);
    let (into, mut source) = (pair.receive(), Source::connect(&pair, pair.destination.port()));
    source.hand_over(&[]);
    unplug(&pair, None);
    source.finish(&into);
    assert_has_its_other_regions(&pair);
}

#[test]
fn v1_a_new_agent_takes_over_a_guest_that_gave_up_a_dimm_and_leaves_its_successor_alone() {
    helper::play_role();
    for is_replaced in [false, true] {
        let pair = patient_pair(ANONYMOUS);
        let records = commit_and_kill_the_agent(&pair);
        let dimm = File::from(memfd_create("dimm", MemfdFlags::CLOEXEC).unwrap());
        dimm.set_len(pair.new.regions[0].bytes).unwrap();
        unplug(&pair, is_replaced.then_some(&dimm));

        let engine = Pair::engine_on(records);
        let into = engine.recover(|_| Some(pair.new.guest())).unwrap().remove(0);
        engine.open().unwrap();
        Source::connect(&pair, engine.port()).finish(&into);
        assert_has_its_other_regions(&pair);
        assert_eq!(dimm.metadata().unwrap().blocks(), 0, "the new DIMM got the old one's pages");
    }
}

#[test]
fn k25_no_timeout_runs_until_the_new_agents_port_is_open() {
    helper::play_role();
    let pair = patient_pair(ANONYMOUS);
    let records = commit_and_kill_the_agent(&pair);
    let path = records.join(format!("{}.json", pair.attempt.id));
    let mut record: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    *record.pointer_mut("/attempt/goals/grace_ms").unwrap() = 1.into();
    fs::write(&path, record.to_string()).unwrap();

    let engine = Pair::engine_on(records);
    let into = engine.recover(|_| Some(pair.new.guest())).unwrap().remove(0);
    thread::sleep(decant_core::timeout::TIME_TO_BE_HEARD + Duration::from_secs(1));
    assert_eq!(into.migration().failure, None, "no source can be heard until the port opens");
    engine.open().unwrap();
    until("the guest is ended", || into.migration().failure.is_some());
}

/// Each session's thread waits for room with a page in hand, until the next session replaces it.
#[test]
fn c8_a_destination_that_waits_for_room_keeps_no_thread_of_a_closed_connection() {
    let tmpfs = Tmpfs::mount();
    let [from, to] = [Anonymous, InDirectory(tmpfs.0)].map(|it| [("pc.ram", it, CHUNK_PAGES)]);
    let mut pair = Pair::with_regions(Postcopy::Force, &from, &to);
    pair.attempt.parameters.postcopy_timeout_ms = None;
    pair.old.write_noise(0);
    let (into, port) = (pair.receive(), pair.destination.port());
    Source::connect(&pair, port).hand_over(&[]);
    let other_file = tmpfs.fill();
    for _ in 0..20 {
        Source::connect(&pair, port).answer(0);
        thread::sleep(std::time::Duration::from_millis(20));
    }
    until("only the last session has a thread", || threads_named("receive") <= 1);
    // The source hangs up on these, and the session goes on.
    let source = Source::connect(&pair, port);
    for stream in 0..20 {
        let mut bulk = Source::join(&pair, port, Lane::Bulk(StreamId(stream)));
        bulk.send_batch(BatchId(1), Round::FINAL, &source.body(Span::page(0)));
    }
    until("only the control connection has a thread", || threads_named("receive") <= 1);
    drop(other_file);
    Source::connect(&pair, port).finish(&into);
    pair.assert_differs_in(&[]);
}

#[test]
fn w5_a_new_agent_that_is_out_of_descriptors_leaves_the_guest_to_the_next() {
    helper::play_role();
    let pair = patient_pair(ANONYMOUS);
    let records = commit_and_kill_the_agent(&pair);
    let limit = getrlimit(Resource::Nofile);
    let failed = Pair::engine_on(records.clone()).recover(|_| {
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
        Some(pair.new.guest())
    });
    setrlimit(Resource::Nofile, limit).unwrap();
    assert!(failed.is_err());

    let engine = Pair::engine_on(records);
    let into = engine.recover(|_| Some(pair.new.guest())).unwrap().remove(0);
    engine.open().unwrap();
    Source::connect(&pair, engine.port()).finish(&into);
    pair.assert_differs_in(&[]);
}
