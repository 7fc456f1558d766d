//! A move's bulk streams outlive it, and join the next move between the same hosts.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use decant_api::{Migration, Postcopy};
use decant_protocol::frame::Kind;
use decant_protocol::handshake::{Lane, Refusal, Reply};
use decant_protocol::message::ToDestination;
use decant_protocol::{BatchId, Round};

use crate::pair::{FILLED, Flag, Moves, Pair, in_time, loopback, until};
use crate::peer::{BULK, Peer, Tls, hello, label, poison};
use crate::revocation::Hosts;
use crate::wiretap::Fate;

const KEPT_FOR: Duration = Duration::from_secs(3);

fn start(pair: &Pair, address: SocketAddr) -> Moves {
    Moves { into: pair.receive(), out: pair.send(address) }
}

fn move_and_check(pair: &Pair, address: SocketAddr) -> Migration {
    let (migration, _) = pair.moved(&start(pair, address));
    pair.assert_differs_in(&[]);
    migration
}

/// A busy machine may let the streams expire between two moves, or be too slow to join them.
fn until_streams_are_kept(mut next_move: impl FnMut() -> Migration) {
    until("a move takes over four streams", || next_move().stats.kept_streams == 4);
}

#[test]
fn the_next_move_takes_the_streams_over_with_tls_or_without() {
    for mut pair in [Hosts::new().pair(Postcopy::Force, None), Pair::new(Postcopy::Auto)] {
        let (address, mut bytes) = (loopback(pair.destination.port()), (1..=u8::MAX).cycle());
        assert_eq!(move_and_check(&pair, address).stats.kept_streams, 0);
        // The second time, they are streams that have changed hands before.
        for _ in 0..2 {
            until_streams_are_kept(|| {
                pair.next_guest(bytes.next().unwrap());
                move_and_check(&pair, address)
            });
        }
    }
}

#[test]
fn streams_that_die_while_they_are_kept_are_dialled_anew() {
    let (mut pair, has_died) = (Pair::new(Postcopy::Auto), Flag::default());
    let (died, released) = (has_died.clone(), parking_lot::Mutex::new(Vec::new()));
    let address = pair.tapped(move |frame| {
        if frame.message() == Some(ToDestination::Release) {
            released.lock().push(frame.connection);
        } else if released.lock().contains(&frame.connection) {
            died.raise();
            return Fate::BlackHole;
        }
        Fate::Pass
    });
    until("a move has greeted on a dead stream", || {
        pair.next_guest(1);
        assert_eq!(move_and_check(&pair, address).stats.kept_streams, 0);
        has_died.is_raised()
    });
}

fn revoking_ends_a_precopy_on_kept_streams(name: &str) {
    let hosts = Hosts::new();
    let mut pair = hosts.pair(Postcopy::Never, None);
    let (address, mut slow) = (loopback(pair.destination.port()), None);
    until_streams_are_kept(|| {
        if let Some(moves) = slow.take() {
            let Moves { out, .. } = &moves;
            out.cancel().unwrap();
            pair.stayed(&moves);
        }
        pair.next_guest(1);
        pair.attempt.parameters.bandwidth = None;
        move_and_check(&pair, address);
        pair.next_guest(2);
        (0..FILLED).for_each(|page| pair.old.write_noise(page));
        // The copy would take half a minute.
        pair.attempt.parameters.bandwidth = Some(400_000);
        pair.attempt.parameters.postcopy_timeout_ms = Some(0);
        let moves = slow.insert(start(&pair, address));
        until("it is copying", || moves.out.migration().stats.sent_bytes > 0);
        moves.out.migration()
    });
    hosts.revoke(name);
    // A stream that stayed open would become the control connection, and the move would go on.
    let failure = pair.stayed(&slow.unwrap());
    assert!(failure.message.contains("certificate was revoked"), "{failure:?}");
}

#[test]
fn a_revoked_source_is_cut_off_on_kept_streams_too() {
    revoking_ends_a_precopy_on_kept_streams("a");
}

#[test]
fn a_revoked_destination_is_cut_off_on_kept_streams_too() {
    revoking_ends_a_precopy_on_kept_streams("b");
}

fn join(pair: &Pair, tls: Option<&Tls>, lane: Lane) -> Peer {
    let mut peer = Peer::connect(pair.destination.port(), tls.cloned(), label(&pair.attempt));
    peer.greet(&hello(&pair.attempt, lane));
    peer.reply().unwrap().unwrap();
    peer
}

/// Plays the source of two moves. Gives the second's control connection, and a stream that the first has
/// released. The stream still has the first's label.
fn release_stream(pair: &mut Pair, tls: Option<&Tls>) -> (Peer, Peer) {
    in_time(KEPT_FOR, || {
        pair.next_guest(1);
        pair.receive();
        let [_control, mut stream] = [Lane::Control, BULK].map(|lane| join(pair, tls, lane));
        pair.next_guest(2);
        pair.receive();
        let (control, released_at) = (join(pair, tls, Lane::Control), Instant::now());
        stream.tell(&ToDestination::Release);
        (released_at, (control, stream))
    })
}

fn greet_again(stream: &mut Peer, pair: &Pair, lane: Lane, ticket: &str) -> Option<Reply> {
    let mut hello = hello(&pair.attempt, lane);
    (stream.label, hello.ticket) = (label(&pair.attempt), ticket.into());
    stream.greet(&hello);
    stream.reply()
}

#[test]
fn a_kept_stream_needs_the_new_moves_ticket_and_opens_no_session() {
    let mut pair = Pair::new(Postcopy::Force);
    let (_control, mut stream) = release_stream(&mut pair, None);
    let earlier = format!("{:032x}", pair.attempt.id.0 - 1);
    assert_eq!(greet_again(&mut stream, &pair, BULK, &earlier), Some(Err(Refusal::Unknown)));

    let (_control, mut stream) = release_stream(&mut pair, None);
    let reply = greet_again(&mut stream, &pair, Lane::Control, &pair.attempt.ticket);
    assert_eq!(reply, Some(Err(Refusal::Session)));
}

#[test]
fn a_source_that_was_revoked_meanwhile_gets_no_answer_on_its_kept_stream() {
    let hosts = Hosts::new();
    let mut pair = hosts.pair(Postcopy::Force, None);
    let (_control, mut stream) = release_stream(&mut pair, Some(&hosts.tls()));
    hosts.revoke("a");
    assert_eq!(greet_again(&mut stream, &pair, BULK, &pair.attempt.ticket), None);
}

#[test]
fn a_frame_of_the_earlier_move_ends_a_kept_stream_and_reaches_neither_guest() {
    for has_greeted in [false, true] {
        let mut pair = Pair::new(Postcopy::Force);
        let (_control, mut stream) = release_stream(&mut pair, None);
        let earlier = stream.label;
        if has_greeted {
            greet_again(&mut stream, &pair, BULK, &pair.attempt.ticket).unwrap().unwrap();
        }
        stream.label = earlier;
        stream.send_batch(BatchId(1), Round::FIRST, &poison(5));
        assert_eq!(stream.hear_out(), [] as [Kind; 0]);
        let first = pair.new.path.with_file_name(format!("new{}", earlier.migration));
        for ram in [&pair.new.path, &first] {
            assert!(std::fs::read(ram).unwrap().iter().all(|&byte| byte == 0));
        }
    }
}
