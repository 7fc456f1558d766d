//! Compared chunks, with each test in the place of the policy and the workers.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use decant_protocol::backlog::{Backlog, Batch};
use decant_protocol::handshake::ZeroPages;
use decant_protocol::pages::Builder;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, PageSet, Round, Span};

use super::dirty_log::Tracked;
use super::{DirtyLog, DiskBarrier, Outbox, Reader};
use crate::puppet::{Backing, Puppet};
use crate::worker_pool::WorkerPool;

const CHUNK: Span = Span::new(0, CHUNK_PAGES);

/// The guest has not touched these pages.
const HOLES: Span = Span::new(500, CHUNK_PAGES);

/// A guest of one chunk, which is compared, and has been sent once.
struct Compared {
    guest: Arc<Puppet>,
    outbox: Arc<Outbox>,
    backlog: Backlog,
    /// The batches of the latest round.
    sent: Vec<Batch>,
    _home: tempfile::TempDir,
}

impl Compared {
    fn new(guest: impl FnOnce(&Path) -> Arc<Puppet>) -> Self {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let guest = guest(&home.path().join("ram"));
        (0..HOLES.start).for_each(|page| guest.write(page, 1));
        let log = DirtyLog::new(&guest.guest(), DiskBarrier::new(guest.clone())).unwrap();
        let reader = Reader::new(&guest.guest(), ZeroPages::Markers).unwrap();
        let holes = reader.holes().unwrap();
        log.start(&holes);
        log.allow_comparing(&rand::random());
        log.advise(|advice| advice.is_hot = vec![true]);
        let (outbox, backlog) =
            (Outbox::new(reader, log, WorkerPool::new().seat()).into(), Backlog::new(holes));
        let mut this = Self { guest, outbox, backlog, sent: Vec::new(), _home: home };
        this.send_round();
        assert_eq!((this.log().tracked(CHUNK), this.dirty()), (Tracked::Compared, vec![]));
        this
    }

    fn of_file() -> Self {
        Self::new(|path| Puppet::with_pages(path, CHUNK_PAGES))
    }

    fn of(backing: Backing) -> Self {
        Self::new(|path| Puppet::with_regions(path, &[("pc.ram", backing, CHUNK_PAGES)]))
    }

    fn of_each_kind() -> [Self; 3] {
        [Self::of_file(), Self::of(Backing::Memfd), Self::of(Backing::Anonymous)]
    }

    fn log(&self) -> &DirtyLog {
        self.outbox.dirty_log()
    }

    /// What the last scan would find.
    fn dirty(&self) -> Vec<Page> {
        pages(self.log().dirty(CHUNK).unwrap())
    }

    /// Returns the pages that it has queued.
    fn scan(&mut self) -> Vec<Page> {
        let (dirty, ticket) = self.log().take_dirty(&[CHUNK], self.backlog.round()).unwrap();
        while !self.log().disks.wait(ticket, decant_core::timeout::TICK).unwrap() {}
        dirty.iter().for_each(|&span| self.backlog.mark_dirty(span));
        self.backlog.cut(CHUNK);
        self.backlog.next_round();
        pages(dirty)
    }

    fn send_round(&mut self) -> Vec<Page> {
        let dirty = self.scan();
        self.sent = std::iter::from_fn(|| self.backlog.take()).collect();
        self.read_latest_round();
        dirty
    }

    fn read_latest_round(&self) {
        let read = |batch| self.outbox.read(batch, &mut Builder::default(), None).unwrap();
        self.sent.iter().for_each(read);
    }

    fn go_over_to_pages(&mut self) -> Vec<Page> {
        self.log().advise(|advice| advice.is_hot.clear());
        let dirty = self.send_round();
        assert_eq!(self.log().tracked(CHUNK), Tracked::ByPage);
        dirty
    }
}

fn pages(spans: Vec<Span>) -> Vec<Page> {
    PageSet::of(CHUNK.end, spans).runs(CHUNK).flat_map(Span::pages).collect()
}

#[test]
fn exactly_the_changed_pages_are_dirty_before_and_after_going_over_to_pages() {
    for mut it in Compared::of_each_kind() {
        it.guest.poke(3, PAGE_BYTES - 1, 2);
        it.guest.write(4, 1);
        it.guest.write(5, 0);
        it.guest.poke(HOLES.start, 0, 2);
        assert_eq!([it.dirty(), it.send_round()], [[3, 5, HOLES.start]; 2]);
        it.guest.write(5, 1);
        assert_eq!((it.go_over_to_pages(), it.dirty()), (vec![5], vec![]));
        it.guest.write(7, 2);
        assert_eq!(it.dirty(), [7]);
        assert!(it.guest.allocated_pages() <= HOLES.start + 1, "a comparison has filled a hole");
    }
}

#[test]
fn a_peek_counts_each_changed_page_that_it_samples_for_many_until_that_is_queued() {
    for mut it in Compared::of_each_kind() {
        let dirty = |it: &Compared| it.log().peek().unwrap().suspects.dirty;
        it.guest.write(3, 2);
        assert_eq!(dirty(&it), 0);
        it.guest.write(257, 2);
        assert_eq!(dirty(&it), 257);
        it.scan();
        assert_eq!(dirty(&it), 0);
    }
}

#[test]
fn a_page_that_changes_back_after_a_retransmission_is_dirty() {
    for mut it in Compared::of_each_kind() {
        it.guest.write(3, 2);
        it.send_round();
        it.guest.write(3, 3);
        it.read_latest_round();
        it.guest.write(3, 2);
        assert_eq!([it.dirty(), it.send_round(), it.dirty()], [vec![3], vec![3], vec![]]);
    }
}

#[test]
fn a_page_that_is_yet_to_be_read_is_dirty_when_its_chunk_goes_over_to_pages() {
    let mut it = Compared::of_file();
    it.guest.write(3, 2);
    it.scan();
    it.guest.write(3, 1);
    assert_eq!(it.go_over_to_pages(), [3]);
}

/// Writing to the file is as invisible to tracking as DMA.
#[test]
fn the_last_comparison_follows_a_wait_for_the_disks_which_follows_the_protection() {
    let mut it = Compared::of_file();
    let first = std::sync::Once::new();
    *it.guest.on_protect.lock() = Some(Box::new(move |guest| {
        first.call_once(|| {
            let ram = std::fs::File::options().write(true).open(&guest.path).unwrap();
            ram.write_all_at(&[2], 3 * PAGE_BYTES as u64).unwrap();
            // This changes nothing, so only its page's protection can show it.
            guest.write(4, 1);
        });
        Ok(())
    }));
    assert_eq!([it.go_over_to_pages(), it.dirty()], [[3], [4]]);
}

#[test]
fn a_scan_that_waits_for_a_hung_disk_ends_with_its_move() {
    let it = Compared::of_file();
    let (outbox, (_repair, hung)) =
        (Arc::downgrade(&it.outbox), crossbeam_channel::bounded::<()>(0));
    *it.guest.on_protect.lock() = Some(Box::new(move |_| {
        outbox.upgrade().unwrap().close();
        _ = hung.recv();
        Ok(())
    }));
    it.log().advise(|advice| advice.is_hot.clear());
    assert!(it.log().take_dirty(&[CHUNK], Round(2)).is_err());
}

#[test]
fn a_page_that_the_balloon_frees_is_dirty_before_and_after_going_over_to_pages() {
    for mut it in [Backing::Memfd, Backing::Anonymous].map(Compared::of) {
        it.guest.discard(Span::page(3));
        assert_eq!(it.go_over_to_pages(), [3]);
        it.guest.discard(Span::page(4));
        assert_eq!(it.dirty(), [4]);
    }
}

/// It was a hole at the scan that queued it, and had been filled again by the time that it was read.
#[test]
fn the_balloon_is_watched_on_a_page_that_no_comparison_found_filled() {
    let mut it = Compared::of(Backing::Memfd);
    it.guest.discard(Span::page(3));
    it.scan();
    it.guest.write(3, 2);
    it.sent = Vec::from_iter(it.backlog.take());
    it.read_latest_round();
    assert_eq!(it.go_over_to_pages(), [0; 0]);
    it.guest.discard(Span::page(3));
    assert_eq!(it.dirty(), [3]);
}
