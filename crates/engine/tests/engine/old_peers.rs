//! Peers of the first release, which lack the `failover` feature.

use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use decant_api::{FailureKind, Phase, Postcopy};
use decant_engine::{LocalState, Move};
use decant_protocol::Round;
use decant_protocol::frame::Kind;
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::{self, Format, Hello, Lane, Reply, ZeroPages};
use decant_protocol::message::{self, Fetch, JOINT_ANSWERS, ToDestination, ToSource};

use crate::pair::{Pair, in_time, loopback, until};
use crate::peer::{POISON, Peer, hello, label, poison};

pub fn first_release() -> Format {
    Format { offers: [JOINT_ANSWERS.into()].into(), ..Format::ours(ZeroPages::Markers) }
}

/// Plays the source as far as postcopy. Gives its control and urgent connections.
pub fn hand_over(pair: &Pair) -> (Move, Peer, Peer) {
    let into = pair.receive();
    let [mut control, urgent] = [Lane::Control, Lane::Urgent].map(|lane| {
        let mut peer = Peer::connect(pair.destination.port(), None, label(&pair.attempt));
        peer.greet(&Hello { format: first_release(), ..hello(&pair.attempt, lane) });
        peer.reply().unwrap().unwrap();
        peer
    });
    control.tell(&ToDestination::State(b"registers".to_vec()));
    let loaded = message::encode(&ToSource::Step(destination::Step::Loaded, None));
    while control.listen().unwrap().1 != loaded {}
    control.tell(&ToDestination::Step(source::Step::Committed, None));
    until("the guest runs", || pair.new.is_running());
    (into, control, urgent)
}

/// Such a source can replace its urgent connection only with the whole session.
#[test]
fn an_old_source_that_takes_a_second_to_answer_a_fetch_keeps_its_session() {
    const SESSION_TIMEOUT: Duration = Duration::from_secs(3);
    let (_pair, _control, mut urgent, read) = in_time(SESSION_TIMEOUT, || {
        let pair = Pair::new(Postcopy::Force);
        let (_into, control, mut urgent) = hand_over(&pair);
        let (guest, began) = (pair.new.clone(), Instant::now());
        let read = thread::spawn(move || guest.read(7));
        assert_eq!(urgent.listen().unwrap().1, message::encode(&Fetch(7)));
        thread::sleep(Duration::from_secs(1));
        urgent.send(Kind::Pages, Round::FINAL, &poison(7));
        (began, (pair, control, urgent, read))
    });
    urgent.tell(&ToDestination::Ping);
    assert!(urgent.listen().is_some(), "the session was closed");
    assert_eq!(read.join().unwrap(), POISON);
}

/// Its pings cannot show whether it waits for its turn, or its pages cannot pass.
#[test]
fn an_old_source_that_sends_no_page_is_asked_for_those_that_are_missing() {
    let mut pair = Pair::new(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = None;
    let (_into, _control, mut urgent) = hand_over(&pair);
    assert_eq!(urgent.listen().unwrap().1, message::encode(&Fetch(0)));
    urgent.send(Kind::Pages, Round::FINAL, &poison(0));
    while urgent.listen().unwrap().1 != message::encode(&Fetch(1)) {}
    assert_eq!(pair.new.read(0), POISON);
}

/// Such a source does not owe a page again that it sent in answer to a fetch, until a new session.
#[test]
fn the_session_of_an_old_source_ends_with_its_urgent_connection() {
    let mut pair = Pair::new(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = None;
    let (into, mut control, mut urgent) = hand_over(&pair);
    urgent.write(&[0; 64]);
    until("the session is closed", || {
        control.tell(&ToDestination::Ping);
        control.listen().is_none()
    });
    until("it waits for another", || into.migration().phase == Phase::PostcopyPaused);
}

/// Pages cannot go on its control connection, so answering pings there is no progress.
#[test]
fn a_move_ends_if_an_old_destination_takes_no_stream() {
    let mut pair = Pair::new(Postcopy::Auto);
    pair.attempt.parameters.postcopy_timeout_ms = Some(3000);
    let listener = TcpListener::bind(loopback(0)).unwrap();
    let (out, label) = (pair.send(listener.local_addr().unwrap()), label(&pair.attempt));
    thread::spawn(move || {
        let mut control = Peer::on(listener.accept().unwrap().0, None, label);
        drop(listener);
        let hello: Hello = handshake::decode(&control.listen().unwrap().1).unwrap();
        assert_eq!(hello.lane, Lane::Control);
        control.greet(&Reply::Ok(first_release()));
        control.tell(&ToSource::Step(destination::Step::Receiving, None));
        while let Some((_, body)) = control.listen() {
            if body == message::encode(&ToDestination::Ping) {
                control.tell(&ToSource::Pong { has_arrivals: false });
            }
        }
    });
    until("the guest is handed back", || out.local_state() == LocalState::Running);
    assert_eq!(out.migration().failure.unwrap().kind, FailureKind::PeerLost);
}
