//! Guests whose VMM has allocated their RAM: several regions, a balloon, and huge pages.

use std::thread;

use decant_api::{FailureKind, Postcopy};
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Round, Span};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::guest::Backing::{self, Anonymous, Hugetlb, Memfd};
use crate::guest::Puppet;
use crate::pair::{Flag, Moves, Pair, until};
use crate::progress::start_in_postcopy;
use crate::tracking::Vcpus;
use crate::wiretap::Fate;

/// What backs each of three regions, on the source and on the destination.
#[derive(Clone, Copy, Debug)]
pub struct Kinds([Backing; 3], [Backing; 3]);

pub const ANONYMOUS: Kinds = Kinds([Anonymous; 3], [Memfd; 3]);
const MIXED: Kinds = Kinds([Memfd, Anonymous, Memfd], [Memfd; 3]);

/// The chunks of the first region: these two hold data, and the next two were never touched.
const FIRST: Span = Span::new(0, CHUNK_PAGES);
const SECOND: Span = Span::new(CHUNK_PAGES, 2 * CHUNK_PAGES);
const UNTOUCHED: Span = Span::new(2 * CHUNK_PAGES, 4 * CHUNK_PAGES);

impl Kinds {
    /// Unless huge pages forbid it, two regions meet in the middle of a chunk.
    fn layout(self, backings: [Backing; 3]) -> [(&'static str, Backing, u32); 3] {
        let middle = if self.0.contains(&Hugetlb) { 2 * CHUNK_PAGES } else { 1100 };
        let [a, b, c] = backings;
        [("dimm0", a, 5 * CHUNK_PAGES), ("node0", b, middle), ("node1", c, 700)]
    }

    /// The destination is preallocated, with contents that must not survive.
    pub fn pair(self, postcopy: Postcopy) -> Pair {
        let pair = Pair::with_regions(postcopy, &self.layout(self.0), &self.layout(self.1));
        touched(&pair.old).for_each(|page| pair.old.write_noise(page));
        (0..pair.new.pages).for_each(|page| pair.new.write(page, 0xee));
        pair
    }

    /// A move that leaves all of the guest's data to postcopy.
    pub fn with_every_page_missing(self) -> Pair {
        let pair = self.pair(Postcopy::Force);
        *pair.old.on_pause.lock() = Some(Box::new(|guest| {
            touched(guest).for_each(|page| guest.write_noise(page));
            Ok(())
        }));
        pair
    }
}

fn touched(guest: &Puppet) -> impl Iterator<Item = Page> + use<> {
    (0..guest.pages).filter(|page| !UNTOUCHED.pages().contains(page))
}

/// Only answers to fetches bring data, until `released`.
fn start_with_only_fetches(pair: &Pair, released: &Flag) -> Moves {
    let released = released.clone();
    let moves = start_in_postcopy(pair, move |frame| {
        let is_pushed = frame.has_data() && !frame.is_answer() && !released.is_raised();
        if is_pushed { Fate::Deferred(released.clone()) } else { Fate::Pass }
    });
    until("the guest runs", || pair.new.is_running());
    moves
}

/// As a guest with `init_on_free` does. It relies on finding zeros there later.
fn free(guest: &Puppet, span: Span) {
    span.pages().for_each(|page| guest.write(page, 0));
    guest.discard(span);
}

#[test]
fn anonymous_and_shared_regions() {
    [ANONYMOUS, MIXED].into_iter().for_each(every_scenario);
}

fn every_scenario(kinds: Kinds) {
    let scenarios: [fn(Kinds); _] = [
        |kinds| a_busy_guest_with_a_balloon_arrives_whole(kinds, Postcopy::Never),
        |kinds| a_busy_guest_with_a_balloon_arrives_whole(kinds, Postcopy::Force),
        a_chunk_that_is_freed_after_it_was_sent_arrives_as_zeros,
        a_guest_fetches_pages_and_no_late_copy_undoes_its_writes,
        a_page_that_the_balloon_punches_in_postcopy_reads_as_zeros,
        loading_device_state_may_read_missing_pages,
        a_cancelled_guest_moves_at_the_next_attempt,
    ];
    for (index, scenario) in scenarios.iter().enumerate() {
        println!("{kinds:?}, scenario {index}");
        scenario(kinds);
    }
}

fn a_busy_guest_with_a_balloon_arrives_whole(kinds: Kinds, postcopy: Postcopy) {
    let pair = kinds.pair(postcopy);
    let (vcpus, seed) = (Vcpus::of(&pair), rand::random());
    println!("seed {seed}");
    let step = move |guest: &Puppet, random: &mut Xoshiro256PlusPlus| {
        let page = random.random_range(0..guest.pages);
        match random.random_range(0..100) {
            0 if page < 7 * CHUNK_PAGES => free(guest, Span::around(page, CHUNK_PAGES)),
            1..10 if kinds.0[0] != Hugetlb => free(guest, Span::page(page)),
            10..50 => guest.poke(page, random.random_range(0..PAGE_BYTES), random.random()),
            _ => guest.write_noise(page),
        }
    };
    // Each frame lets the guest work for a while, beside the source's workers. Then it rests.
    let (turn, turns) = crossbeam_channel::bounded(0);
    let vcpu = thread::spawn(move || {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        for () in turns.iter().take(100) {
            (0..50).for_each(|_| _ = vcpus.run(|guest| step(guest, &mut random)));
        }
    });
    let for_frames = turn.clone();
    pair.moved(&pair.start(move |frame| {
        _ = frame.has_data() && for_frames.send(()).is_ok();
        Fate::Pass
    }));
    while turn.send(()).is_ok() {}
    vcpu.join().unwrap();
    pair.assert_differs_in(&[]);
}

fn a_chunk_that_is_freed_after_it_was_sent_arrives_as_zeros(kinds: Kinds) {
    let pair = kinds.pair(Postcopy::Never);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        for chunk in [FIRST, Span::around(5 * CHUNK_PAGES, CHUNK_PAGES)] {
            free(guest, chunk);
        }
        Ok(())
    }));
    pair.moved(&pair.start(|_| Fate::Pass));
    pair.assert_differs_in(&[]);
}

fn a_guest_fetches_pages_and_no_late_copy_undoes_its_writes(kinds: Kinds) {
    let (pair, released) = (kinds.with_every_page_missing(), Flag::default());
    let moves = start_with_only_fetches(&pair, &released);
    let pages: Vec<_> = (0..pair.new.pages).step_by(20).collect();
    for &page in pages.iter().rev() {
        assert!(pair.new.contents(page) == pair.old.contents(page), "page {page} differs");
        pair.new.write(page, 2);
    }
    released.raise();
    pair.moved(&moves);
    assert!(pages.iter().all(|&page| pair.new.read(page) == 2));
    pair.assert_differs_in(&pages);
}

fn a_page_that_the_balloon_punches_in_postcopy_reads_as_zeros(kinds: Kinds) {
    let (pair, released) = (kinds.with_every_page_missing(), Flag::default());
    let moves = start_with_only_fetches(&pair, &released);
    let freed =
        if kinds.1[0] == Hugetlb { SECOND } else { Span::new(SECOND.start + 7, SECOND.end) };
    free(&pair.new, freed);
    assert!(freed.pages().all(|page| pair.new.read(page) == 0));
    released.raise();
    pair.moved(&moves);
    pair.assert_differs_in(&Vec::from_iter(freed.pages()));
}

/// Before the commit nothing is pushed, so a whole huge page has to come by fetches.
fn loading_device_state_may_read_missing_pages(kinds: Kinds) {
    let pair = kinds.with_every_page_missing();
    let old = pair.old.clone();
    *pair.new.on_load.lock() = Some(Box::new(move |guest| {
        for page in [SECOND.start + 100, guest.pages - 1] {
            assert!(guest.contents(page) == old.contents(page), "page {page} differs");
        }
        Ok(())
    }));
    pair.moved(&pair.start(|_| Fate::Pass));
    pair.assert_differs_in(&[]);
}

fn a_cancelled_guest_moves_at_the_next_attempt(kinds: Kinds) {
    let (mut pair, sent, cancelled) =
        (kinds.pair(Postcopy::Never), Flag::default(), Flag::default());
    let (was_sent, was_cancelled) = (sent.clone(), cancelled.clone());
    let moves = pair.start(move |frame| {
        if frame.has_data() && frame.header.round != Round::FINAL {
            was_sent.raise();
            was_cancelled.wait("the move is cancelled");
        }
        Fate::Pass
    });
    sent.wait("pages are tracked");
    moves.out.cancel().unwrap();
    cancelled.raise();
    pair.stayed(&moves);

    touched(&pair.old).step_by(3).for_each(|page| pair.old.write_noise(page));
    pair.new = Puppet::with_regions(&pair.new.path.with_extension("2"), &kinds.layout(kinds.1));
    (pair.attempt.id.0, pair.attempt.epoch) = (2, 8);
    pair.moved(&pair.start(|_| Fate::Pass));
    pair.assert_differs_in(&[]);
}

#[test]
fn anonymous_memory_that_was_never_touched_takes_no_room_on_the_destination() {
    let pair = ANONYMOUS.pair(Postcopy::Never);
    pair.moved(&pair.start(|_| Fate::Pass));
    // The kernel need not have aligned the source, whose huge pages then reach into one chunk.
    assert!(pair.new.allocated_pages() <= pair.new.pages - CHUNK_PAGES);
    pair.assert_differs_in(&[]);
}

#[test]
fn unlike_regions_are_refused_before_any_page_moves() {
    let source = [("node0", Anonymous, 1024), ("node1", Anonymous, 512)];
    for destination in [
        &[("node0", Memfd, 512), ("node1", Memfd, 1024)][..],
        &[("node1", Memfd, 1024), ("node0", Memfd, 512)],
        &[("node0", Memfd, 1536)],
    ] {
        let (pair, moved) =
            (Pair::with_regions(Postcopy::Auto, &source, destination), Flag::default());
        let has_moved = moved.clone();
        let failure = pair.stayed(&pair.start(move |frame| {
            _ = !frame.is_greeting() && has_moved.raise();
            Fate::Pass
        }));
        assert_eq!((failure.kind, moved.is_raised()), (FailureKind::Incompatible, false));
        assert!(failure.message.contains("node0 (4096 KiB), node1 (2048 KiB)"), "{failure:?}");
    }
}

#[test]
fn a_destination_with_private_memory_is_refused() {
    let layout = [("pc.ram", Anonymous, 512)];
    let pair = Pair::with_regions(Postcopy::Auto, &layout, &layout);
    let refusal = pair.destination.receive(pair.attempt.clone(), pair.new.guest()).err().unwrap();
    assert!(refusal.to_string().contains("`pc.ram` is private"), "{refusal}");
}
