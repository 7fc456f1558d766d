//! Guests whose VMM has allocated their RAM: several regions, a balloon, and huge pages.

mod helper;
mod kinds;
mod missing;
mod postcopy;
mod source;

use std::thread;

use decant_api::{FailureKind, Postcopy};
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Round, Span};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::kinds::{ANONYMOUS, FIRST, HUGETLB, Kinds, MIXED, SECOND, free, touched};
use crate::guest::Backing::{Anonymous, Hugetlb, Memfd};
use crate::guest::Puppet;
use crate::pair::{Flag, Pair};
use crate::tracking::Vcpus;
use crate::wiretap::Fate;

#[test]
fn anonymous_and_shared_regions() {
    helper::play_role();
    [ANONYMOUS, MIXED].into_iter().for_each(every_scenario);
}

#[test]
fn anonymous_regions_on_debians_kernel() {
    helper::play_role();
    decant_nested::test("", || every_scenario(ANONYMOUS));
}

#[test]
fn shared_regions_on_debians_kernel() {
    helper::play_role();
    decant_nested::test("", || every_scenario(MIXED));
}

/// Linux 6.12 forgets a write to a huge page that is then discarded.
#[test]
fn hugetlbfs_regions_on_debians_kernel() {
    helper::play_role();
    decant_nested::test("hugepages=256", || every_scenario(HUGETLB));
}

fn every_scenario(kinds: Kinds) {
    let scenarios: [fn(Kinds); _] = [
        |kinds| a_busy_guest_with_a_balloon_arrives_whole(kinds, Postcopy::Never),
        |kinds| a_busy_guest_with_a_balloon_arrives_whole(kinds, Postcopy::Force),
        a_chunk_that_is_freed_after_it_was_sent_arrives_as_zeros,
        postcopy::a_page_shows_only_once_it_is_final_and_no_late_copy_undoes_a_write,
        postcopy::a_page_that_the_balloon_punches_reads_as_zeros,
        postcopy::a_new_agent_finishes_what_a_killed_one_began,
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
        assert!(!failure.is_of_formats(), "{failure:?}");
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
