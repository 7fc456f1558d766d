//! Write tracking.

use std::process::{Command, Stdio};
use std::sync::Arc;

use decant_memory::{Coarse, Error, Kernel, Tracker};
use decant_protocol::Span;

use crate::guest::{ALL, CHUNKS, Guest, chunk};

/// Unless its mapping is split first, one written page shows as 512. There are also more stretches
/// here than one scan has room for.
#[test]
fn tracking_of_huge_pages_is_exact() {
    let guest = Guest::new();
    ALL.pages().for_each(|page| guest.write(page, 1));
    assert_eq!(guest.huge_chunks(), CHUNKS);
    let tracker = guest.tracked();
    assert_eq!(tracker.dirty(ALL).unwrap(), []);

    let written: Vec<_> = ALL.pages().step_by(3).map(Span::page).collect();
    written.iter().for_each(|span| guest.write(span.start, 2));
    assert_eq!(tracker.dirty(ALL).unwrap(), written);
    assert_eq!(tracker.take_dirty(ALL).unwrap(), written);
    guest.write(3, 3);
    assert_eq!(tracker.dirty(ALL).unwrap(), [Span::page(3)]);
}

#[test]
fn a_chunk_that_is_protected_whole_stays_huge_and_shows_every_write() {
    let guest = Guest::new();
    ALL.pages().for_each(|page| guest.write(page, 1));
    let tracker = guest.unarmed();
    if !Kernel::probe().unwrap().pagemap_scan {
        return assert_eq!(tracker.coarse(chunk(0)), Coarse::Nothing);
    }
    assert_eq!(tracker.unwritten_whole(ALL).unwrap(), []);
    tracker.protect_whole(ALL).unwrap();
    assert_eq!(guest.read(&guest.view(), chunk(3).start).unwrap(), 1);
    assert_eq!(tracker.unwritten_whole(ALL).unwrap(), [ALL]);

    [7, chunk(1).start].into_iter().for_each(|page| guest.write(page, 2));
    assert_eq!(guest.huge_chunks(), CHUNKS);
    // As swap does: once after a write, and once before one.
    guest.unmap(Span::new(chunk(1).start, chunk(2).end));
    assert_eq!(guest.read(&guest.view(), chunk(2).start).unwrap(), 1);
    guest.write(chunk(2).start, 2);
    assert_eq!(tracker.unwritten_whole(ALL).unwrap(), [chunk(3)]);
}

#[test]
fn chunks_are_protected_whole_on_debians_kernel() {
    decant_nested::test("", a_chunk_that_is_protected_whole_stays_huge_and_shows_every_write);
}

/// Reading a hole would allocate its chunk, so holes are sent unread, and must be tracked too.
#[test]
fn holes_are_found_without_filling_them_and_a_write_to_one_is_seen() {
    let guest = Guest::new();
    guest.write(chunk(1).start, 1);
    let tracker = guest.tracked();
    assert_eq!(guest.ram.data().unwrap(), [chunk(1)]);
    assert!(guest.ram.is_hole(chunk(3)).unwrap());
    assert_eq!(guest.allocated_chunks(), 1);

    let page = chunk(3).start + 7;
    guest.write(page, 1);
    assert_eq!(tracker.dirty(ALL).unwrap(), [Span::page(page)]);
    assert!(!guest.ram.is_hole(Span::page(page)).unwrap());
}

/// `PAGEMAP_SCAN` must fail, and a scan without it must call every page dirty.
fn vouches_for_nothing(tracker: &Tracker, span: Span) -> bool {
    match Kernel::probe().unwrap().pagemap_scan {
        true => tracker.dirty(span).is_err(),
        false => tracker.dirty(span).unwrap() == [span],
    }
}

#[test]
fn a_guest_writes_on_once_its_tracker_is_gone() {
    let guest = Guest::new();
    drop(guest.tracked());
    assert!(guest.writes_end(ALL));
}

/// Before Linux 6.4, one call protects no more than one area of `/proc/PID/maps`.
#[test]
#[allow(unsafe_code)]
fn a_mapping_in_several_pieces_is_tracked() {
    let guest = Guest::new();
    let start = (guest.address() as usize + chunk(1).bytes().start) as *mut _;
    // SAFETY: the range is mapped, and this advice changes no contents.
    assert_eq!(unsafe { libc::madvise(start, chunk(1).bytes().len(), libc::MADV_DONTDUMP) }, 0);
    let (tracker, written) = (guest.tracked(), Span::new(chunk(1).start - 1, chunk(1).start + 1));
    written.pages().for_each(|page| guest.write(page, 1));
    assert_eq!(tracker.take_dirty(ALL).unwrap(), [written]);
    assert_eq!(tracker.dirty(ALL).unwrap(), []);
    drop(tracker);
    assert!(guest.writes_end(ALL));
}

/// By default, a scan of a range that is not tracked succeeds.
#[test]
fn a_scan_fails_once_tracking_has_stopped() {
    let guest = Guest::new();
    let tracker = guest.tracked();
    guest.view().release().unwrap();
    guest.write(7, 1);
    assert!(vouches_for_nothing(&tracker, ALL));
    assert!(matches!(tracker.take_dirty(ALL), Err(Error::System { .. })));
}

/// A scan of addresses where nothing is mapped succeeds, and finds nothing written. That is how a
/// guest looks as it exits, and any other process can stand in for one.
#[test]
fn a_scan_fails_once_the_guests_memory_is_gone() {
    let mut process = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let guest = Guest::new();
    let tracker = Tracker::new(Arc::new(guest.view()), process.id() as i32).unwrap();
    assert!(vouches_for_nothing(&tracker, ALL));
    process.wait().unwrap();
    assert!(tracker.dirty(ALL).is_err());
}

/// A descriptor's features can be asked for only once, and one registration replaces another.
#[test]
fn one_descriptor_serves_an_arrival_and_then_two_attempts_to_leave() {
    let guest = Guest::new();
    let view = guest.hidden();
    guest.stage(ALL, 1);
    for attempt in 0..2 {
        view.release().unwrap();
        view.collapse(&guest.ram).unwrap();
        assert_eq!(guest.huge_chunks(), CHUNKS);
        let tracker = guest.tracked();
        guest.write(attempt, 2);
        assert_eq!(tracker.dirty(ALL).unwrap(), [Span::page(attempt)]);
    }
}

/// An agent that dies in a release leaves the mapping in two: one part tracked, and one not.
#[test]
fn an_interrupted_release_can_be_finished_or_tracked_over() {
    for finish in [true, false] {
        let guest = Guest::new();
        ALL.pages().for_each(|page| guest.write(page, 1));
        let interrupted = guest.tracked();
        guest.view_of_first(1).release().unwrap();
        assert!(vouches_for_nothing(&interrupted, chunk(0)) && interrupted.dirty(chunk(1)).is_ok());
        if finish {
            guest.view().release().unwrap();
            guest.view().collapse(&guest.ram).unwrap();
            assert_eq!(guest.huge_chunks(), CHUNKS);
        }
        let (tracker, pages) = (guest.tracked(), [7, chunk(2).start]);
        pages.iter().for_each(|&page| guest.write(page, 2));
        assert_eq!(tracker.dirty(ALL).unwrap(), pages.map(Span::page));
    }
}
