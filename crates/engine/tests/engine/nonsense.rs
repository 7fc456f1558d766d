//! Peers that have the ticket, and send what no engine would.

use std::net::TcpListener;
use std::sync::mpsc;

use decant_api::{Postcopy, VmOutcome};
use decant_engine::{LocalState, Move};
use decant_protocol::delta::{Hasher, Signature};
use decant_protocol::frame::{Header, Kind};
use decant_protocol::handover::destination::Step;
use decant_protocol::handshake::{self, Format, Hello, Lane, Refusal, Reply, ZeroPages};
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_protocol::pages::{Builder, Fill, MAX_LARGE_DATA_PAGES, Run};
use decant_protocol::{BatchId, Round, Span, StreamId};

use crate::guest::PAGES;
use crate::pair::{FILLED, INITIAL, Moves, Pair, loopback, until};
use crate::peer::{BULK, Peer, hello, label, poison};

pub fn join(pair: &Pair, lane: Lane) -> Peer {
    let mut peer = Peer::connect(pair.destination.port(), None, label(&pair.attempt));
    peer.greet(&hello(&pair.attempt, lane));
    peer.reply().unwrap().unwrap();
    peer
}

/// Lets the true source in after the false one.
fn assert_still_moves(pair: &Pair, into: Move) {
    pair.moved(&Moves { out: pair.send(loopback(pair.destination.port())), into });
    pair.assert_differs_in(&[]);
}

/// Frames that no connection may take. Most would leave a final page behind if it did.
fn malformed_frames(peer: &Peer) -> Vec<Vec<u8>> {
    let pages = |body: &[u8]| peer.seal(Kind::Pages, Round::FINAL, body);
    let flipped = |at: usize| {
        let mut frame = pages(&poison(1));
        frame[at] ^= 1;
        frame
    };
    let mut never_staged = Builder::default();
    never_staged.mark(Run { span: Span::page(1), fill: Fill::Keep });
    let mut half_outside = Builder::default();
    for page in [1, PAGES] {
        half_outside.page(Span::page(page), true, |contents| contents.fill(1));
    }
    // This peer gave no key for deltas.
    let (hasher, mut unagreed) = (Hasher::new(&[1; _]), Builder::default());
    let encode = |copy: Option<&_>| Some(hasher.hash(copy?).delta_on(&Signature::default()));
    unagreed.page_or_delta(Span::page(1), true, |contents| contents.fill(1), encode);
    vec![
        [b"GET / HTTP/1.1\r\n".as_slice(); 3].concat(),
        flipped(28),
        flipped(50),
        pages(&[]),
        pages(&[0xff; 12]),
        pages(&poison(1)[1..]),
        pages(&poison(u32::MAX - 1)),
        pages(half_outside.finish()),
        pages(never_staged.finish()),
        pages(unagreed.finish()),
        peer.seal(Kind::Pages, Round(Round::LAST.0 + 1), &poison(1)),
        peer.seal(Kind::ZstdPages, Round::FINAL, &[0xff; 99]),
        peer.seal(Kind::WideLzPages, Round::FINAL, &[0xff; 99]),
        peer.seal(Kind::Message, Round(0), &[0xff; 9]),
        peer.seal(Kind::Handshake, Round(0), b"{}"),
    ]
}

#[test]
fn a_malformed_frame_ends_its_connection_and_leaves_nothing_behind() {
    let pair = Pair::new(Postcopy::Auto);
    let into = pair.receive();
    for frame in malformed_frames(&join(&pair, Lane::Control)) {
        for lane in [Lane::Control, Lane::Urgent, BULK] {
            let mut control = join(&pair, Lane::Control);
            // This is a sign of life, so the attempt outlasts a slow test.
            control.tell(&ToDestination::Allocate(vec![Span::new(9, 3), Span::new(0, u32::MAX)]));
            let mut peer = if lane == Lane::Control { control } else { join(&pair, lane) };
            peer.write(&frame);
            peer.hear_out();
        }
    }
    assert_still_moves(&pair, into);
}

#[test]
fn a_large_frame_is_taken_on_a_stream_in_plain_tcp_unless_a_bit_has_flipped() {
    let pair = Pair::new(Postcopy::Auto);
    let _into = pair.receive();
    let (mut control, mut stream) = (join(&pair, Lane::Control), join(&pair, BULK));
    // The pong shows that the control connection is ready to carry acknowledgements.
    let mut acks_before_a_pong = || {
        control.tell(&ToDestination::Ping);
        let heard = std::iter::from_fn(|| message::decode(&control.listen()?.1).ok());
        let heard = heard.take_while(|it| !matches!(it, ToSource::Pong { .. }));
        Vec::from_iter(heard.filter(|it| matches!(it, ToSource::Ack(_))))
    };
    assert_eq!(acks_before_a_pong(), []);
    let mut builder = Builder::default();
    for page in Span::new(0, MAX_LARGE_DATA_PAGES).split(1) {
        builder.page(page, true, |contents| contents.fill(1));
    }
    let body = builder.finish();
    for (batch, flipped) in [(BatchId(1), 0), (BatchId(2), 1)] {
        let label = label(&pair.attempt);
        let header = Header { kind: Kind::Pages, label, round: Round::FIRST, batch }.seal(body);
        body[1_000_000] ^= flipped;
        stream.write(&[&header, &body[..]].concat());
    }
    stream.hear_out();
    assert_eq!(acks_before_a_pong(), [ToSource::Ack(BatchId(1))]);
}

/// A delta of a few bytes makes the destination hash a whole page.
#[test]
fn a_frame_has_no_more_deltas_than_it_could_have_pages() {
    let pair = Pair::new(Postcopy::Auto);
    let (_into, key) = (pair.receive(), [1; _]);
    let unchanged = |copy: Option<&_>| {
        let hashes = Hasher::new(&key).hash(copy?);
        Some(hashes.delta_on(&hashes.signature()))
    };
    for (pages, is_allowed) in [(MAX_LARGE_DATA_PAGES, true), (MAX_LARGE_DATA_PAGES + 1, false)] {
        let mut peer = Peer::connect(pair.destination.port(), None, label(&pair.attempt));
        let hello = hello(&pair.attempt, Lane::Control);
        peer.greet(&Hello { session: pages.into(), delta_key: Some(key), ..hello });
        peer.reply().unwrap().unwrap();
        let mut body = Builder::default();
        for page in 0..pages {
            body.page_or_delta(Span::page(page), true, |contents| contents.fill(1), unchanged);
        }
        peer.send_batch(BatchId(1), Round(2), body.finish());
        let is_acknowledged = std::iter::from_fn(|| peer.listen())
            .any(|(_, body)| matches!(message::decode(&body), Ok(ToSource::PartialAck(..))));
        assert_eq!(is_acknowledged, is_allowed, "{pages} deltas");
    }
}

#[test]
fn only_the_control_connection_takes_large_messages() {
    let pair = Pair::new(Postcopy::Auto);
    let _into = pair.receive();
    for lane in [Lane::Control, Lane::Urgent, BULK] {
        let control = join(&pair, Lane::Control);
        let mut peer = if lane == Lane::Control { control } else { join(&pair, lane) };
        peer.tell(&ToDestination::Allocate(vec![Span::new(u32::MAX, u32::MAX); 400_000]));
        peer.tell(&ToDestination::Ping);
        let pong = message::encode(&ToSource::Pong { has_arrivals: false });
        let is_answered = std::iter::from_fn(|| peer.listen()).any(|(_, body)| body == pong);
        assert_eq!(is_answered, lane == Lane::Control, "{lane:?}");
    }
}

#[test]
fn the_longest_greeting_is_refused_like_any_other() {
    let pair = Pair::new(Postcopy::Auto);
    let into = pair.receive();
    let mut hello = hello(&pair.attempt, Lane::Control);
    // The refusal quotes this, and quoting makes it longer.
    let room = Kind::Handshake.max_bytes() - handshake::encode(&hello).len() - r#","""#.len();
    hello.format.requires.insert("\"".repeat(room / 2));
    let mut peer = Peer::connect(pair.destination.port(), None, label(&pair.attempt));
    peer.greet(&hello);
    assert!(matches!(peer.reply(), Some(Err(Refusal::Format { .. }))));
    assert_still_moves(&pair, into);
}

/// Starts the source against a destination that gives every connection `reply` and acknowledges no
/// page, so that the guest is never paused. Also gives those connections, as they come.
pub fn false_destination(pair: &Pair, reply: Reply) -> (Move, mpsc::Receiver<(Lane, Peer)>) {
    let listener = TcpListener::bind(loopback(0)).unwrap();
    let (out, label) = (pair.send(listener.local_addr().unwrap()), label(&pair.attempt));
    let (accepted, connections) = mpsc::channel();
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            let mut peer = Peer::on(socket.unwrap(), None, label);
            let Some((_, hello)) = peer.listen() else { continue };
            let Hello { lane, .. } = handshake::decode(&hello).unwrap();
            peer.greet(&reply);
            if lane == Lane::Control {
                peer.tell(&ToSource::Step(Step::Receiving, None));
            }
            _ = accepted.send((lane, peer));
        }
    });
    (out, connections)
}

fn assert_runs_on(pair: &Pair, out: &Move) -> String {
    until("the guest is handed back", || out.local_state() == LocalState::Running);
    assert!(pair.old.is_running() && (0..FILLED).all(|page| pair.old.read(page) == INITIAL));
    let failure = out.migration().failure.unwrap();
    assert_eq!(failure.vm_outcome, VmOutcome::Stayed);
    failure.message
}

#[test]
fn nothing_that_a_destination_says_in_precopy_harms_the_guest() {
    let control = [
        ToSource::Ack(BatchId(u32::MAX)),
        ToSource::PartialAck(BatchId(1), vec![0, 0, PAGES, u32::MAX]),
        ToSource::StreamLost(StreamId(u32::MAX)),
        ToSource::Finals(vec![u64::MAX; 3]),
    ];
    let steps = Step::ALL.map(|step| ToSource::Step(step, None));
    let control = control.iter().chain(&steps).map(|it| (Lane::Control, message::encode(it)));
    let fetches = [1, PAGES, u32::MAX].into_iter().flat_map(|page| {
        [Lane::Control, Lane::Urgent].map(|lane| (lane, message::encode(&ToSource::Fetch(page))))
    });
    for (lane, body) in control.chain(fetches) {
        let pair = Pair::new(Postcopy::Auto);
        let (out, connections) = false_destination(&pair, Ok(Format::ours(ZeroPages::Markers)));
        let session = 2 + usize::from(pair.attempt.parameters.streams);
        let mut peers: Vec<_> = connections.iter().take(session).collect();
        let (_, mut peer) = peers.remove(peers.iter().position(|it| it.0 == lane).unwrap());
        peer.send(Kind::Message, Round(0), &body);
        // Something must end the connection, or nothing would show that the message was read.
        peer.write(&[0; 64]);
        assert!(!peer.hear_out().contains(&Kind::Pages), "a running guest's page passed for final");
        _ = out.cancel();
        assert_runs_on(&pair, &out);
    }
}

#[test]
fn a_destination_of_a_release_before_0_3_is_refused_and_the_guest_runs_on() {
    let pair = Pair::new(Postcopy::Auto);
    let old = Format { offers: Default::default(), ..Format::ours(ZeroPages::Markers) };
    let message = assert_runs_on(&pair, &false_destination(&pair, Ok(old)).0);
    assert!(message.contains("the destination has a release before 0.3.0"), "{message}");
}

#[test]
fn a_destination_cannot_write_to_the_operators_terminal() {
    let pair = Pair::new(Postcopy::Auto);
    let refusal = Refusal::Format { ours: "\x1b[2J\nall is well".into(), theirs: "x".repeat(9000) };
    let message = assert_runs_on(&pair, &false_destination(&pair, Err(refusal)).0);
    assert!(message.contains("formats differ") && message.len() < 2000, "{message:?}");
    assert!(!message.contains(char::is_control), "{message:?}");
}

#[test]
fn a_move_completes_with_its_parameters_at_their_extremes() {
    for postcopy in [Postcopy::Auto, Postcopy::Force, Postcopy::Never] {
        let mut pair = Pair::new(postcopy);
        let it = &mut pair.attempt.parameters;
        (it.max_downtime_ms, it.max_brownout_ms) = (u64::MAX, u64::MAX);
        (it.postcopy_timeout_ms, it.bandwidth) = (Some(u64::MAX), Some(u64::MAX));
        (it.streams, it.max_throttle_percent) = (1, 0);
        pair.moved(&pair.start(crate::wiretap::pass));
        pair.assert_differs_in(&[]);
    }
}
