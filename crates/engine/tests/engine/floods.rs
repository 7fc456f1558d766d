//! A peer that has the ticket repeats a message, while the thread that acts on it is busy.

use std::sync::Arc;
use std::{fs, thread};

use decant_api::{Phase, Postcopy};
use decant_engine::Settings;
use decant_protocol::frame::Kind;
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::{Format, Lane, ZeroPages};
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_protocol::pages::{Builder, Fill, Run};
use decant_protocol::{Round, Span};

use crate::guest::PAGES;
use crate::nonsense::{false_destination, join};
use crate::pair::{Flag, Pair, until};
use crate::peer::Peer;

const FLOOD_BYTES: usize = 64 << 20;
const MAX_GROWTH_KIB: u64 = 16 << 10;

/// Each host's runner stops for good at its first change of phase.
fn with_stuck_runners() -> Pair {
    let stick = |settings: &mut Settings| {
        settings.on_change = Arc::new(|| {
            if matches!(thread::current().name(), Some("source" | "destination")) {
                Flag::default().wait("the test ends");
            }
        });
    };
    Pair::with_settings(Postcopy::Auto, stick, stick)
}

/// The guest is empty, so that its precopy takes no buffers.
fn with_live_runners() -> Pair {
    Pair::with_pages(Postcopy::Auto, PAGES)
}

fn anonymous_kib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

/// Measures all along, since an attempt that times out meanwhile frees what it had queued.
fn assert_takes_no_memory(mut peer: Peer, frame: &[u8]) {
    let burst = frame.repeat((1 << 20) / frame.len());
    let before = anonymous_kib();
    for _ in 0..FLOOD_BYTES / burst.len() {
        peer.write(&burst);
        assert_has_not_grown(before);
    }
    // Being hung up on shows that all of it has been read.
    peer.write(&[0; 64]);
    peer.hear_out();
    assert_has_not_grown(before);
}

fn assert_has_not_grown(before: u64) {
    let growth = anonymous_kib().saturating_sub(before);
    assert!(growth < MAX_GROWTH_KIB, "the engine grew by {growth} KiB");
}

/// The source first makes every page final, after which no job is done.
fn flood_the_destination(kind: Kind, round: Round, body: &[u8]) {
    let pair = with_stuck_runners();
    let into = pair.receive();
    let mut peer = join(&pair, Lane::Control);
    until("the runner is stuck", || into.migration().phase == Phase::Active);
    peer.send(Kind::Pages, Round::FINAL, &zeros(Span::new(0, PAGES)));
    let frame = peer.seal(kind, round, body);
    assert_takes_no_memory(peer, &frame);
}

fn flood_the_destination_with(message: &ToDestination) {
    flood_the_destination(Kind::Message, Round(0), &message::encode(message));
}

pub fn zeros(span: Span) -> Vec<u8> {
    let mut body = Builder::default();
    body.mark(Run { span, fill: Fill::Zero });
    body.finish().to_vec()
}

#[test]
fn a_source_cannot_fill_memory_with_device_state() {
    flood_the_destination_with(&ToDestination::State(vec![1; 500_000]));
}

#[test]
fn a_source_cannot_fill_memory_with_steps() {
    flood_the_destination_with(&ToDestination::Step(source::Step::Precopy, None));
}

#[test]
fn a_source_cannot_fill_memory_with_requests_to_allocate() {
    flood_the_destination_with(&ToDestination::Allocate(vec![Span::new(0, PAGES)]));
}

#[test]
fn a_source_cannot_fill_memory_with_pages_that_have_arrived_already() {
    flood_the_destination(Kind::Pages, Round::FINAL, &zeros(Span::page(0)));
}

/// Has a false destination take a whole session, and gives `flood` its end of one connection.
fn flood_the_source(pair: &Pair, lane: Lane, messages: &[ToSource], flood: fn(Peer, &[u8])) {
    let (_out, connections) = false_destination(pair, Ok(Format::ours(ZeroPages::Markers)));
    let session = 2 + usize::from(pair.attempt.parameters.streams);
    let mut peers: Vec<_> = connections.iter().take(session).collect();
    let (_, peer) = peers.remove(peers.iter().position(|it| it.0 == lane).unwrap());
    let seal = |it| peer.seal(Kind::Message, Round(0), &message::encode(it));
    let frames: Vec<_> = messages.iter().flat_map(seal).collect();
    flood(peer, &frames);
}

const STEP: [ToSource; 1] = [ToSource::Step(destination::Step::Receiving, None)];

/// Each report of a stall calls for a ping, and each pong allows another. The destination reads none.
const STALL_AND_PONG: [ToSource; 2] =
    [ToSource::UrgentStalled, ToSource::Pong { has_arrivals: false }];

/// Only the urgent connection is read while the source's runner is stuck.
#[test]
fn a_destination_cannot_fill_memory_with_steps() {
    flood_the_source(&with_stuck_runners(), Lane::Urgent, &STEP, assert_takes_no_memory);
}

#[test]
fn a_destination_cannot_fill_memory_with_steps_on_the_control_connection() {
    flood_the_source(&with_live_runners(), Lane::Control, &STEP, assert_takes_no_memory);
}

/// No thread may read them ahead of the runner into a queue.
#[test]
fn a_destination_cannot_fill_memory_with_steps_that_a_stuck_runner_does_not_read() {
    flood_the_source(&with_stuck_runners(), Lane::Control, &STEP, |mut peer, frame| {
        let burst = frame.repeat((1 << 20) / frame.len());
        let before = anonymous_kib();
        _ = (0..FLOOD_BYTES / burst.len()).all(|_| peer.write_unless_full(&burst));
        assert_has_not_grown(before);
    });
}

#[test]
fn a_destination_cannot_fill_memory_with_the_pings_that_it_provokes() {
    flood_the_source(&with_stuck_runners(), Lane::Urgent, &STALL_AND_PONG, assert_takes_no_memory);
}

/// Only the runner sends pings, so with a stuck one none waits for the socket.
#[test]
fn a_destination_cannot_fill_memory_with_the_pings_that_it_is_sent() {
    flood_the_source(&with_live_runners(), Lane::Urgent, &STALL_AND_PONG, assert_takes_no_memory);
}
