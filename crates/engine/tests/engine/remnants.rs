//! A retry sends only the pages that differ from what its failed attempt left on the destination.

use std::time::Duration;

use decant_api::{Migration, Postcopy};
use decant_engine::{Engine, LocalState, Retention};
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::Lane;
use decant_protocol::message::{self, Reason, ToDestination, ToSource};
use decant_protocol::pages::Builder;
use decant_protocol::{BatchId, CHUNK_PAGES, PAGE_BYTES, Round, Span};

use crate::pair::{FILLED, Moves, Pair, loopback, until};
use crate::peer::{BULK, Peer, hello, label};

/// What the failed attempt sends.
const SENT: Span = Span::new(0, 5 * CHUNK_PAGES);
const KEEP_ALL: Retention = Retention { lifetime: Duration::from_secs(3600), min_bytes: 0 };

fn pair(postcopy: Postcopy, retention: Retention) -> Pair {
    let pair = Pair::new(postcopy);
    (0..FILLED).for_each(|page| pair.old.write_noise(page));
    pair.destination.keep_remnants(retention);
    pair
}

/// Plays the source of an attempt as far as having `pages` acknowledged. Gives its control connection.
fn send(pair: &Pair, pages: Span) -> (decant_engine::Move, Peer) {
    let into = pair.receive();
    let [mut control, mut stream] = [Lane::Control, BULK].map(|lane| {
        let mut peer = Peer::connect(pair.destination.port(), None, label(&pair.attempt));
        peer.greet(&hello(&pair.attempt, lane));
        peer.reply().unwrap().unwrap();
        peer
    });
    // Batches are acknowledged only once the control connection has had its greeting.
    control.tell(&ToDestination::Ping);
    while !matches!(message::decode(&control.listen().unwrap().1), Ok(ToSource::Pong { .. })) {}
    for (batch, number) in pages.split(128).zip(1..) {
        let mut body = Builder::default();
        for page in batch.split(1) {
            body.page(page, true, |copy| copy.copy_from_slice(&pair.old.contents(page.start)));
        }
        stream.send_batch(BatchId(number), Round::FIRST, body.finish());
        let ack = message::encode(&ToSource::Ack(BatchId(number)));
        while control.listen().unwrap().1 != ack {}
    }
    (into, control)
}

fn fail_after(pair: &mut Pair, pages: Span, cancelled: bool) {
    let (into, mut control) = send(pair, pages);
    control.tell(&ToDestination::Step(Step::Stayed, Some(Reason { cancelled, text: "no".into() })));
    until("the attempt has failed", || into.local_state() == LocalState::Gone);
    pair.retry();
}

fn move_and_check(pair: &Pair) -> (Migration, Migration) {
    let moves = Moves { into: pair.receive(), out: pair.send(loopback(pair.destination.port())) };
    let ends = pair.moved(&moves);
    pair.assert_differs_in(&[]);
    assert!(!pair.destination.has_remnant_of(&pair.attempt.vm.name));
    ends
}

fn bytes(span: Span) -> u64 {
    span.bytes().len() as u64
}

#[test]
fn a_retry_sends_only_what_differs_and_every_page_is_right() {
    for postcopy in [Postcopy::Never, Postcopy::Force] {
        let mut pair = pair(postcopy, KEEP_ALL);
        let failed = pair.new.clone();
        fail_after(&mut pair, SENT, false);
        // The guest changes a page, a byte, and zeroes a page; and the remnant is torn in another.
        pair.old.write(3, 7);
        pair.old.poke(600, 9, !pair.old.contents(600)[9]);
        pair.old.write(1100, 0);
        let torn = std::fs::File::options().write(true).open(&failed.path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&torn, b"torn", 2000 * PAGE_BYTES as u64).unwrap();

        let (out, into) = move_and_check(&pair);
        assert_eq!((out.stats.resumed_bytes, into.stats.refused_deltas), (bytes(SENT), 3));
        let unsent = bytes(Span::new(SENT.end, FILLED));
        assert!(out.stats.sent_bytes < unsent + bytes(SENT) / 4, "{:?}", out.stats);
        assert_eq!(failed.allocated_pages(), 0, "the remnant was freed as it was copied");
    }
}

#[test]
fn pages_that_have_become_holes_do_not_keep_what_the_failed_attempt_left() {
    let mut pair = pair(Postcopy::Never, KEEP_ALL);
    fail_after(&mut pair, SENT, false);
    pair.old = crate::guest::Puppet::new(&pair.old.path.with_extension("sparse"));
    decant_vmm::Vmm::resume(&*pair.old).unwrap();
    [100, 700].into_iter().for_each(|page| pair.old.write(page, 1));
    assert_eq!(move_and_check(&pair).0.stats.resumed_bytes, bytes(SENT));
}

#[test]
fn a_retry_that_fails_early_does_not_lose_what_the_attempt_before_it_sent() {
    let mut pair = pair(Postcopy::Never, KEEP_ALL);
    fail_after(&mut pair, SENT, false);
    fail_after(&mut pair, Span::new(0, 128), false);
    let (out, into) = move_and_check(&pair);
    assert_eq!((out.stats.resumed_bytes, into.stats.refused_deltas), (bytes(SENT), 0));
}

#[test]
fn a_destination_that_was_restarted_keeps_what_its_predecessor_had_staged() {
    let mut pair = pair(Postcopy::Never, Retention::default());
    let (_into, _control) = send(&pair, SENT);
    let successor = Pair::engine_on(pair.new.path.with_file_name("b"));
    successor.keep_remnants(KEEP_ALL);
    let moves = successor.recover(|_| Some(pair.new.guest())).unwrap();
    successor.open().unwrap();
    until("the attempt has failed", || moves[0].local_state() == LocalState::Gone);
    pair.destination = successor;
    pair.retry();
    assert_eq!(move_and_check(&pair).0.stats.resumed_bytes, bytes(SENT));
}

#[test]
fn no_other_vm_gets_a_remnant_nor_one_of_that_name_from_another_host() {
    let changes: [fn(&mut Pair); 2] =
        [|pair| pair.attempt.vm.name = "other".into(), |pair| pair.attempt.source = "c".into()];
    for change in changes {
        let mut pair = pair(Postcopy::Never, KEEP_ALL);
        fail_after(&mut pair, SENT, false);
        change(&mut pair);
        assert_eq!(move_and_check(&pair).0.stats.resumed_bytes, 0);
    }
}

#[test]
fn nothing_is_kept_of_a_cancelled_or_a_small_attempt_and_nothing_for_ever() {
    let has_remnant = |engine: &Engine| engine.has_remnant_of("vm");
    let large = Retention { min_bytes: bytes(SENT) + 1, ..KEEP_ALL };
    for (retention, cancelled) in [(KEEP_ALL, true), (large, false), (Retention::default(), false)]
    {
        let mut pair = pair(Postcopy::Never, retention);
        fail_after(&mut pair, SENT, cancelled);
        assert!(!has_remnant(&pair.destination));
    }
    let mut pair =
        pair(Postcopy::Never, Retention { lifetime: Duration::from_millis(1), ..KEEP_ALL });
    fail_after(&mut pair, SENT, false);
    until("it has expired", || !has_remnant(&pair.destination));
}

#[test]
fn a_remnant_makes_way_when_its_room_is_booked_unless_for_its_own_vm() {
    let mut pair = pair(Postcopy::Never, KEEP_ALL);
    fail_after(&mut pair, SENT, false);
    let (engine, room) = (&pair.destination, bytes(SENT));
    assert_eq!(engine.remnant_file_bytes(), room);
    assert!(engine.evict_remnants(room, &|_| false).is_none());
    assert!(engine.evict_remnants(0, &|name| name == "vm").is_none());
    assert!(engine.evict_remnants(room - 1, &|_| false).is_some());
    assert_eq!(engine.remnant_file_bytes(), 0);
}
