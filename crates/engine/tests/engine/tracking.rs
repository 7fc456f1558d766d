//! Promise 1, for the writes that are easiest to miss. No page here is written again after the write
//! that matters, since that would cover up its loss.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use decant_api::Postcopy;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Round};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::guest::Puppet;
use crate::pair::{Flag, INITIAL, Pair, until};
use crate::wiretap::Fate;

/// Lets other threads act as the old copy's vCPUs, which stop at the pause.
#[derive(Clone)]
pub struct Vcpus(Arc<Mutex<Option<Arc<Puppet>>>>);

impl Vcpus {
    pub fn of(pair: &Pair) -> Self {
        let this = Self(Arc::new(Some(pair.old.clone()).into()));
        let running = this.0.clone();
        *pair.old.on_pause.lock() = Some(Box::new(move |_| {
            running.lock().take();
            Ok(())
        }));
        this
    }

    /// Says whether the guest was still running.
    pub fn run(&self, work: impl FnOnce(&Puppet)) -> bool {
        self.0.lock().as_deref().map(work).is_some()
    }
}

/// A disk that reads into the guest's RAM as direct I/O does. Pinning a page dirties it, and the data
/// lands later, unseen by the tracker.
#[derive(Default)]
struct Disk {
    /// The pages of the reads that were started, and how many of those have ended.
    reads: Vec<Page>,
    ended: usize,
}

impl Disk {
    const DATA: u8 = 0xd1;

    fn start_read(&mut self, guest: &Puppet, page: Page) {
        guest.write(page, INITIAL);
        self.reads.push(page);
    }

    /// Ends the reads that are under way, as late as it can.
    fn drain(this: &Mutex<Self>, guest: &Puppet) {
        let pending = {
            let disk = this.lock();
            disk.reads[disk.ended..].to_vec()
        };
        let ram = File::options().write(true).open(&guest.path).unwrap();
        for page in pending {
            thread::sleep(Duration::from_millis(50));
            let offset = u64::from(page) * PAGE_BYTES as u64;
            ram.write_all_at(&[Self::DATA; PAGE_BYTES], offset).unwrap();
            this.lock().ended += 1;
        }
    }
}

/// One read is under way as the move starts, and another starts just after the first wait for the disks.
/// From then on, each copy of a read's page starts the next read.
#[test]
fn a_page_is_read_only_after_the_disk_has_finished_writing_it() {
    const PAGES: std::ops::Range<Page> = 7..12;
    // Mostly holes, so that one scan covers these pages and many chunks that are clean.
    let mut pair = Pair::with_pages(Postcopy::Never, 128 * CHUNK_PAGES);
    PAGES.for_each(|page| pair.old.write(page, INITIAL));
    // So the rounds go on for as long as the guest writes.
    pair.attempt.parameters.max_downtime_ms = 0;
    let disk = Arc::new(Mutex::new(Disk::default()));
    disk.lock().start_read(&pair.old, PAGES.start);
    let drained = disk.clone();
    *pair.old.on_protect.lock() = Some(Box::new(move |guest| {
        Disk::drain(&drained, guest);
        let mut disk = drained.lock();
        if disk.reads.len() == 1 {
            disk.start_read(guest, PAGES.start + 1);
        }
        Ok(())
    }));
    let (guest, busy) = (pair.old.clone(), disk.clone());
    pair.moved(&pair.start(move |frame| {
        let mut disk = busy.lock();
        let latest = *disk.reads.last().unwrap();
        if frame.copy_of(latest).is_some() && PAGES.contains(&(latest + 1)) {
            disk.start_read(&guest, latest + 1);
        }
        Fate::Pass
    }));
    assert_eq!(disk.lock().ended, PAGES.len(), "a read was never waited for");
    assert_eq!(PAGES.map(|page| pair.new.read(page)).collect::<Vec<_>>(), [Disk::DATA; 5]);
    pair.assert_differs_in(&[]);
}

/// Writes each of `pages` once, one every `gap`, until the guest is paused or `stop` is raised.
/// Gives how many it wrote.
fn sweep(vcpus: &Vcpus, pages: impl Iterator<Item = Page>, gap: Duration, stop: &Flag) -> usize {
    let began = Instant::now();
    let write = |&(page, number): &(Page, u32)| {
        while began.elapsed() < gap * number {
            std::hint::spin_loop();
        }
        !stop.is_raised() && vcpus.run(|guest| guest.write(page, 1))
    };
    pages.zip(0..).take_while(write).count()
}

/// The guest fills holes from the source's first greeting until its first pages. It is large, so that
/// finding its holes and protecting them take a while.
#[test]
fn a_hole_that_is_filled_while_tracking_starts_arrives() {
    let pair = Pair::with_pages(Postcopy::Force, 131_072);
    let (vcpus, [greeted, copying]) = (Vcpus::of(&pair), std::array::from_fn(|_| Flag::default()));
    let (is_greeted, is_copying, is_filling) = (greeted.clone(), copying.clone(), Flag::default());
    let filling = is_filling.clone();
    let moves = pair.start(move |frame| {
        is_greeted.raise();
        is_filling.wait("the guest is filling holes");
        if !frame.copies().is_empty() {
            is_copying.raise();
        }
        Fate::Pass
    });
    greeted.wait("the source has dialled");
    let holes = (0..pair.old.pages).rev().inspect(|_| _ = filling.raise());
    assert!(sweep(&vcpus, holes, Duration::from_micros(10), &copying) > 0);
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// 64 MiB: chunks of data, chunks with a hole in every other page, and chunks of holes, in turn.
fn with_data_and_holes(postcopy: Postcopy) -> Pair {
    let pair = Pair::with_pages(postcopy, 32 * CHUNK_PAGES);
    let has_data =
        |page: &Page| [true, page.is_multiple_of(2), false][(page / CHUNK_PAGES % 3) as usize];
    (0..pair.old.pages).filter(has_data).for_each(|page| pair.old.write_noise(page));
    pair
}

fn shuffled(pages: u32) -> impl Iterator<Item = Page> {
    let mut pages: Vec<_> = (0..pages).collect();
    pages.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(1));
    pages.into_iter()
}

/// The first round takes a second, in which every chunk is written every few milliseconds.
#[test]
fn writes_before_during_and_after_the_first_read_of_a_chunk_all_arrive() {
    for postcopy in [Postcopy::Auto, Postcopy::Force] {
        let mut pair = with_data_and_holes(postcopy);
        pair.attempt.parameters.bandwidth = Some(32 << 20);
        let (vcpus, moves) = (Vcpus::of(&pair), pair.start(|_| Fate::Pass));
        let gap = Duration::from_micros(100);
        assert!(sweep(&vcpus, shuffled(pair.old.pages), gap, &Flag::default()) > 0);
        pair.moved(&moves);
        pair.assert_differs_in(&[]);
    }
}

/// The guest writes and fills holes everywhere, and precopy is cut short after its first pages.
#[test]
fn postcopy_brings_the_chunks_that_precopy_never_read() {
    let mut pair = with_data_and_holes(Postcopy::Auto);
    pair.attempt.parameters.bandwidth = Some(1 << 20);
    let (vcpus, precopied) = (Vcpus::of(&pair), Arc::new(Mutex::new(Vec::new())));
    let seen = precopied.clone();
    let moves = pair.start(move |frame| {
        if frame.header.round != Round::FINAL {
            seen.lock().extend(frame.copies().iter().map(|copy| copy.0 / CHUNK_PAGES));
        }
        Fate::Pass
    });
    until("precopy has begun", || !precopied.lock().is_empty());
    let pages = pair.old.pages;
    sweep(&vcpus, shuffled(pages).take(2000), Duration::ZERO, &Flag::default());
    moves.out.start_postcopy().unwrap();
    // The guest reads every page as soon as it can, so that some are fetched.
    until("the guest runs", || pair.new.is_running());
    let differs = |&page: &Page| pair.old.contents(page) != pair.new.contents(page);
    assert_eq!(shuffled(pages).find(differs), None);
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
    let precopied = precopied.lock();
    let unread = (0..pages / CHUNK_PAGES).filter(|chunk| !precopied.contains(chunk));
    assert!(unread.count() >= 8, "precopy read nearly every chunk");
}

/// The guest rewrites a page when a copy of it is on the wire, up to three times, and fewer pages each
/// time. So thousands of pages are stale before a round has ended, and the next follows without a gap.
/// Some frames are late, and the disks are slow, so that rounds overlap in every way that they can.
#[test]
fn rounds_that_follow_without_a_gap_lose_no_write() {
    [100 << 20, 200 << 20].into_iter().for_each(move_a_guest_that_rewrites_what_was_sent);
}

fn move_a_guest_that_rewrites_what_was_sent(bandwidth: u64) {
    let mut pair = Pair::with_pages(Postcopy::Auto, 128 * CHUNK_PAGES);
    (pair.attempt.parameters.streams, pair.attempt.parameters.max_brownout_ms) = (16, 1);
    // The first byte of a page says how often it was written.
    let rewrite = |guest: &Puppet, page, times| {
        guest.write_noise(page);
        guest.poke(page, 0, times);
    };
    (0..pair.old.pages).for_each(|page| rewrite(&pair.old, page, 1));
    pair.attempt.parameters.bandwidth = Some(bandwidth);
    *pair.old.on_protect.lock() = Some(Box::new(|_| {
        thread::sleep(Duration::from_millis(10));
        Ok(())
    }));
    let writes_to = |page: Page| [4, 3, 3, 2, 2].get(page as usize % 16).copied().unwrap_or(1);
    let (vcpus, frames, resent) =
        (Vcpus::of(&pair), AtomicU32::new(0), Arc::new(AtomicU32::new(0)));
    // These stores change nothing, but keep their chunks hot, and so last in every round.
    let hot = (126 * CHUNK_PAGES..pair.old.pages).filter(move |&page| writes_to(page) == 1);
    let count = resent.clone();
    pair.moved(&pair.start(move |frame| {
        let copies = frame.copies();
        let is_precopy = vcpus.run(|guest| {
            hot.clone().for_each(|page| guest.poke(page, 0, 1));
            for &(page, byte) in &copies {
                count.fetch_add(u32::from(byte > 1), SeqCst);
                if byte < writes_to(page) && guest.contents(page)[0] == byte {
                    rewrite(guest, page, byte + 1);
                }
            }
        });
        if is_precopy && !copies.is_empty() && frames.fetch_add(1, SeqCst) % 64 == 0 {
            thread::sleep(Duration::from_millis(100));
        }
        Fate::Pass
    }));
    assert!(resent.load(SeqCst) > 4096, "precopy sent only {resent:?} pages again");
    pair.assert_differs_in(&[]);
}
