//! A guest that its VMM's own dirty log tracks, and the sample of pages that checks that log.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use decant_api::Postcopy;
use decant_memory::{Doubt, PAGE_BYTES, WriteLog};
use decant_protocol::Page;
use decant_protocol::message::{PAGE_SAMPLE, ToDestination};
use parking_lot::Mutex;

use crate::guest::{Backing, Puppet};
use crate::pair::{Flag, INITIAL, Moves, Pair, loopback};
use crate::wiretap::{self, Fate};

/// The second region starts in the middle of a chunk, and of a word of the bitmap.
const REGIONS: [(&str, Backing, u32); 2] =
    [("a", Backing::Memfd, 1030), ("b", Backing::Memfd, 2000)];

/// As QEMU's under KVM, it shows a write only after the next sync.
#[derive(Debug, Default)]
struct Log {
    is_needed: bool,
    is_emulated: AtomicBool,
    syncs: AtomicUsize,
    reads: AtomicUsize,
    /// The addresses of pages.
    unsynced: Mutex<BTreeSet<u64>>,
    synced: Mutex<BTreeSet<u64>>,
    was_started: AtomicBool,
    is_stopped: AtomicBool,
    doubt: Mutex<Option<Doubt>>,
}

impl WriteLog for Log {
    fn why_needed(&self) -> Option<&'static str> {
        self.is_needed.then_some("it has a backend")
    }

    fn start(&self) -> io::Result<()> {
        self.was_started.store(true, SeqCst);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.syncs.fetch_add(1, SeqCst);
        self.synced.lock().append(&mut self.unsynced.lock());
        Ok(())
    }

    fn peek(&self, addresses: Range<u64>) -> io::Result<Vec<u64>> {
        if self.is_stopped.load(SeqCst) {
            return Err(io::Error::other("the log has stopped"));
        }
        self.reads.fetch_add(1, SeqCst);
        let (pages, mut synced) =
            (Vec::from_iter(addresses.step_by(PAGE_BYTES)), self.synced.lock());
        let word = |pages: &[u64]| {
            pages.iter().enumerate().map(|(bit, page)| u64::from(synced.remove(page)) << bit).sum()
        };
        Ok(pages.chunks(64).map(word).collect())
    }

    fn take(&self, addresses: Range<u64>) -> io::Result<Vec<u64>> {
        self.peek(addresses)
    }

    fn is_emulated(&self) -> bool {
        self.is_emulated.load(SeqCst)
    }

    fn stop(&self) {
        self.is_stopped.store(true, SeqCst);
    }

    fn distrust(&self, doubt: Doubt) {
        *self.doubt.lock() = Some(doubt);
    }
}

impl Log {
    fn note(&self, guest: &Puppet, page: Page) {
        self.unsynced.lock().insert(guest.address_of(page));
    }
}

/// As the guest pauses, it writes one page in seven. The log has those that are `noted`.
fn pair(postcopy: Postcopy, is_needed: bool, noted: fn(Page) -> bool) -> (Pair, Arc<Log>) {
    let pair = Pair::with_regions(postcopy, &REGIONS, &REGIONS);
    (0..pair.old.pages).for_each(|page| pair.old.write(page, INITIAL));
    let log = Arc::new(Log { is_needed, ..Log::default() });
    *pair.old.log.lock() = Some(log.clone());
    let noting = log.clone();
    *pair.old.on_pause.lock() = Some(Box::new(move |guest| {
        for page in (0..guest.pages).step_by(7) {
            guest.poke(page, 9, 1);
            if noted(page) {
                noting.note(guest, page);
            }
        }
        Ok(())
    }));
    (pair, log)
}

#[test]
fn the_log_alone_finds_the_last_writes_and_stops_with_the_move() {
    for postcopy in [Postcopy::Auto, Postcopy::Never] {
        let (pair, log) = pair(postcopy, true, |_| true);
        pair.moved(&pair.start(wiretap::pass));
        pair.assert_differs_in(&[]);
        crate::pair::until("the log has stopped", || log.is_stopped.load(SeqCst));
        assert!(log.was_started.load(SeqCst) && log.doubt.lock().is_none());
    }
}

/// Each read waits for every vCPU, which a throttle may have stopped.
#[test]
fn an_emulated_guests_log_is_read_for_each_sync_and_not_for_each_chunk() {
    let (pair, log) = pair(Postcopy::Never, true, |_| true);
    log.is_emulated.store(true, SeqCst);
    pair.moved(&pair.start(wiretap::pass));
    pair.assert_differs_in(&[]);
    assert_eq!(log.reads.load(SeqCst), 2 * REGIONS.len() * log.syncs.load(SeqCst));
}

/// The sample has about 60 of the pages that are missed.
#[test]
fn a_log_that_misses_writes_is_caught_before_the_commit() {
    for postcopy in [Postcopy::Auto, Postcopy::Never] {
        let (pair, log) = pair(postcopy, true, |page| page % 2 == 0);
        let failure = pair.stayed(&pair.start(wiretap::pass));
        assert!(failure.message.contains("has missed writes"), "{failure:?}");
        assert!(matches!(*log.doubt.lock(), Some(Doubt::Missed { .. })));
        assert!(log.is_stopped.load(SeqCst));
    }
}

#[test]
fn a_sample_that_is_lost_on_its_way_is_asked_for_again() {
    let ((pair, _), lost) = (pair(Postcopy::Never, true, |_| true), Flag::default());
    let was_lost = lost.clone();
    pair.moved(&pair.start(move |frame| match frame.message() {
        Some(ToDestination::Sample(_)) if lost.raise() => Fate::Reset,
        _ => Fate::Pass,
    }));
    assert!(was_lost.is_raised());
    pair.assert_differs_in(&[]);
}

fn start_towards_0_3(pair: &Pair) -> Moves {
    let into = pair.receive();
    Moves { out: pair.send(wiretap::without(PAGE_SAMPLE, loopback(pair.destination.port()))), into }
}

#[test]
fn with_a_destination_that_compares_no_sample_page_tables_track_a_guest_that_they_can() {
    let (pair, log) = pair(Postcopy::Auto, false, |_| false);
    pair.moved(&start_towards_0_3(&pair));
    pair.assert_differs_in(&[]);
    assert!(!log.was_started.load(SeqCst) && log.doubt.lock().is_none());
}

#[test]
fn with_a_destination_that_compares_no_sample_a_guest_that_needs_the_log_stays() {
    let (pair, log) = pair(Postcopy::Auto, true, |_| true);
    let failure = pair.stayed(&start_towards_0_3(&pair));
    assert!(failure.message.contains("upgrade decant there"), "{failure:?}");
    assert_eq!(*log.doubt.lock(), Some(Doubt::Unchecked));
}
