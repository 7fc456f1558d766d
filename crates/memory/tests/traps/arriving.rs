//! Staging and publishing.

use std::time::Duration;

use decant_memory::PAGE_BYTES;
use decant_protocol::Span;

use crate::guest::{ALL, Guest, chunk};

/// When the last userfaultfd closes, waiting threads wake and read whatever is there. And a fault
/// that an agent has read is never reported again.
#[test]
fn a_thread_waits_through_the_death_of_the_agent_that_had_its_fault() {
    let guest = Guest::new();
    let first = guest.hidden();
    guest.stage(Span::page(7), 1);
    let waiter = guest.read(&first, 7).unwrap_err();
    drop(first);

    let second = guest.view();
    assert_eq!(second.faults(Duration::ZERO).unwrap(), [0; 0]);
    second.repeat_faults().unwrap();
    let waiter = waiter.outcome(&second, 7).unwrap_err();
    guest.stage(Span::page(7), 2);
    second.publish(Span::page(7)).unwrap();
    assert_eq!(waiter.outcome(&second, 7).unwrap(), 2);
}

#[test]
fn pages_published_together_wake_their_threads_and_show_nothing_in_between() {
    let guest = Guest::new();
    let view = guest.hidden();
    guest.stage(Span::new(5, 10), 1);
    let [first, between, last] = [5, 7, 9].map(|page| guest.read(&view, page).unwrap_err());
    view.publish_all(&[Span::page(5), Span::page(9)]).unwrap();
    between.outcome(&view, 7).unwrap_err();
    assert_eq!([first.outcome(&view, 5).unwrap(), last.outcome(&view, 9).unwrap()], [1, 1]);
}

/// Reading a hole fills it, and a missing fault is raised only for holes.
#[test]
fn a_hole_that_the_agent_has_read_is_still_hidden() {
    let guest = Guest::new();
    let view = guest.hidden();
    guest.ram.read(Span::page(7), &mut [0; PAGE_BYTES]).unwrap();
    assert_eq!(guest.allocated_chunks(), 1);
    guest.read(&view, 7).unwrap_err();
    view.reveal_all().unwrap();
}

/// One touch maps a whole chunk, through which staged pages would show without a fault.
#[test]
fn what_the_vmm_touched_before_registration_is_hidden_and_emptied() {
    let guest = Guest::new();
    guest.write(0, 1);
    assert_eq!(guest.huge_chunks(), 1);
    let view = guest.hidden();
    guest.stage(Span::page(7), 2);
    guest.read(&view, 7).unwrap_err();
    view.reveal_all().unwrap();
    assert_eq!(guest.read(&view, 0).unwrap(), 0);
}

/// An install stops at a page that is present, and fails at a hole.
#[test]
fn publishing_goes_on_past_present_pages_and_holes_and_no_further() {
    let guest = Guest::new();
    let view = guest.hidden();
    guest.stage(chunk(0), 1);
    guest.stage(chunk(2), 2);
    view.publish(Span::page(7)).unwrap();
    let last = chunk(2).start + 9;
    view.publish(Span::new(0, last + 1)).unwrap();

    for (page, byte) in [(0, 1), (7, 1), (8, 1), (chunk(2).start, 2), (last, 2)] {
        assert_eq!(guest.read(&view, page).unwrap(), byte);
    }
    guest.read(&view, chunk(1).start).unwrap_err();
    guest.read(&view, last + 1).unwrap_err();
    assert_eq!(guest.allocated_chunks(), 2);
    view.reveal_all().unwrap();
}

#[test]
fn releasing_wakes_a_waiting_thread_and_a_late_publish_is_harmless() {
    let guest = Guest::new();
    let view = guest.hidden();
    guest.stage(chunk(0), 1);
    let waiter = guest.read(&view, 7).unwrap_err();
    view.reveal_all().unwrap();
    assert_eq!(waiter.outcome(&view, 7).unwrap(), 1);
    guest.write(7, 2);
    view.publish(ALL).unwrap();
    assert_eq!(guest.read(&view, 7).unwrap(), 2);
}

/// A collapse stops at the first empty chunk.
#[test]
fn huge_mappings_come_back_beyond_a_hole_which_stays_one() {
    let guest = Guest::new();
    let view = guest.hidden();
    for index in [0, 2, 3] {
        guest.stage(chunk(index), 1);
    }
    view.publish(ALL).unwrap();
    assert_eq!(guest.huge_chunks(), 0);
    view.reveal_all().unwrap();
    view.collapse(&guest.ram).unwrap();
    assert_eq!((guest.huge_chunks(), guest.allocated_chunks()), (3, 3));
}
