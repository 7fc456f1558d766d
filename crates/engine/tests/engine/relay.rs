//! A VMM's own byte streams, relayed beside a move that the test keeps in precopy.

use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::Postcopy;
use decant_api::agent::Outgoing;
use decant_protocol::frame::Kind;
use decant_protocol::handshake::Lane;
use decant_vmm::{Relay, Service};

use crate::pair::{Flag, Moves, Pair, loopback};
use crate::wiretap::{self, Fate, Frame};

pub struct Relayed {
    pub pair: Pair,
    pub moves: Moves,
    pub relay: Arc<dyn Relay>,
    /// The destination's NBD server.
    server: UnixListener,
    pub may_finish: Flag,
}

impl Relayed {
    pub fn new() -> Self {
        Self::start(Pair::new(Postcopy::Never), wiretap::pass)
    }

    fn start(pair: Pair, tap: impl Fn(&mut Frame) -> Fate + Send + Sync + 'static) -> Self {
        let server = UnixListener::bind(pair.new.socket_of(Service::Nbd)).unwrap();
        let may_finish = Flag::default();
        let flag = may_finish.clone();
        *pair.old.on_protect.lock() = Some(Box::new(move |_| {
            flag.wait("the test lets the move finish");
            Ok(())
        }));
        let moves = pair.start(tap);
        let relay = pair.old.relay.lock().clone().unwrap();
        Self { pair, moves, relay, server, may_finish }
    }

    /// The source's and the destination's end of a new stream.
    pub fn open(&self) -> (UnixStream, UnixStream) {
        let (ours, relayed) = UnixStream::pair().unwrap();
        self.relay.connect(Service::Nbd, relayed).unwrap();
        (ours, self.server.accept().unwrap().0)
    }
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise
}

fn rest_of(mut stream: &UnixStream) -> Vec<u8> {
    let mut rest = Vec::new();
    // A reset ends it as well.
    _ = stream.read_to_end(&mut rest);
    rest
}

/// Writes `bytes` at one end and closes that. Gives what comes out of the other.
fn carry(bytes: &[u8], mut from: UnixStream, to: &UnixStream) -> Vec<u8> {
    std::thread::scope(|scope| {
        scope.spawn(move || from.write_all(bytes));
        rest_of(to)
    })
}

#[test]
fn many_streams_arrive_whole_in_either_direction_and_the_move_completes() {
    let it = Relayed::new();
    std::thread::scope(|scope| {
        for number in 0..8 {
            let (source, destination) = it.open();
            let (from, to) = if number < 6 { (source, destination) } else { (destination, source) };
            scope.spawn(move || {
                let bytes = noise((1 << 20) + number);
                assert!(carry(&bytes, from, &to) == bytes, "stream {number}");
            });
        }
    });
    it.may_finish.raise();
    it.pair.moved(&it.moves);
    it.pair.assert_differs_in(&[]);
}

#[test]
fn the_last_bytes_of_a_stream_arrive_though_the_other_end_keeps_writing() {
    let it = Relayed::new();
    let ((source, destination), bytes) = (it.open(), noise(2 << 20));
    std::thread::scope(|scope| {
        scope.spawn(|| while (&destination).write_all(&[1; 4096]).is_ok() {});
        assert!(carry(&bytes, source, &destination) == bytes);
    });
}

#[test]
fn the_callers_of_a_listener_arrive_in_their_order() {
    let it = Relayed::new();
    let path = it.pair.old.socket_of(Service::Nbd);
    it.relay.serve(Service::Nbd, UnixListener::bind(&path).unwrap()).unwrap();
    (0..8).for_each(|number| UnixStream::connect(&path).unwrap().write_all(&[number]).unwrap());
    (0..8).for_each(|number| assert_eq!(rest_of(&it.server.accept().unwrap().0), [number]));
}

#[test]
fn a_service_that_the_destination_lacks_is_refused_with_the_reason() {
    let it = Relayed::new();
    let refusal = it.relay.connect(Service::Migration, UnixStream::pair().unwrap().0).unwrap_err();
    assert!(refusal.to_string().contains("No such file"), "{refusal}");
}

#[test]
fn a_wrong_ticket_reaches_no_service() {
    let pair = Pair::new(Postcopy::Never);
    let server = UnixListener::bind(pair.new.socket_of(Service::Nbd)).unwrap();
    let _into = pair.receive();
    // The move itself must not hear that its ticket is wrong, or it would close the relay.
    let address = wiretap::start(
        loopback(pair.destination.port()),
        |frame: &mut Frame| match frame.lane {
            Lane::Relay(_) => wiretap::pass(frame),
            _ => Fate::Stall,
        },
        wiretap::pass,
    );
    let mut attempt = pair.attempt.clone();
    attempt.ticket = "f".repeat(32);
    pair.source.send(Outgoing { attempt, address }, pair.old.guest()).unwrap();
    let relay = pair.old.relay.lock().clone().unwrap();
    let refusal = relay.connect(Service::Nbd, UnixStream::pair().unwrap().0).unwrap_err();
    assert!(refusal.to_string().contains("does not know this attempt"), "{refusal}");
    server.set_nonblocking(true).unwrap();
    assert!(server.accept().is_err());
}

#[test]
fn a_stream_is_closed_before_the_destination_resumes_the_guest() {
    let it = Relayed::new();
    let ((source, destination), relay, was_closed) = (it.open(), it.relay.clone(), Flag::default());
    let flag = was_closed.clone();
    *it.pair.new.on_resume.lock() = Some(Box::new(move |_| {
        destination.set_nonblocking(true).unwrap();
        let another = relay.connect(Service::Nbd, UnixStream::pair().unwrap().0);
        if matches!((&destination).read(&mut [0]), Ok(0)) && another.is_err() {
            flag.raise();
        }
        Ok(())
    }));
    it.may_finish.raise();
    it.pair.moved(&it.moves);
    assert!(was_closed.is_raised() && rest_of(&source).is_empty());
}

#[test]
fn a_cancelled_move_closes_its_streams_and_listeners() {
    let it = Relayed::new();
    let ((source, destination), path) = (it.open(), it.pair.old.socket_of(Service::Nbd));
    it.relay.serve(Service::Nbd, UnixListener::bind(&path).unwrap()).unwrap();
    it.moves.out.cancel().unwrap();
    assert!(rest_of(&source).is_empty() && rest_of(&destination).is_empty());
    crate::pair::until("the listener is closed", || UnixStream::connect(&path).is_err());
    it.may_finish.raise();
    it.pair.stayed(&it.moves);
}

#[test]
fn a_broken_connection_closes_both_ends_of_its_stream() {
    let it = Relayed::start(Pair::new(Postcopy::Never), |frame| match frame.header.kind {
        Kind::Relayed => Fate::Reset,
        _ => wiretap::pass(frame),
    });
    let (mut source, destination) = it.open();
    source.write_all(b"lost").unwrap();
    assert!(rest_of(&destination).is_empty() && rest_of(&source).is_empty());
}

#[test]
fn a_stream_whose_first_dial_fails_is_dialed_again() {
    let has_failed = Flag::default();
    let it = Relayed::start(Pair::new(Postcopy::Never), move |frame| match frame.lane {
        Lane::Relay(_) if has_failed.raise() => Fate::Reset,
        _ => wiretap::pass(frame),
    });
    let (source, destination) = it.open();
    assert_eq!(carry(b"whole", source, &destination), b"whole");
}

#[test]
fn a_listener_turns_away_another_guests_process() {
    let (it, directory) = (Relayed::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("socket");
    it.relay.serve(Service::Nbd, UnixListener::bind(&path).unwrap()).unwrap();
    for path in [directory.path(), &path] {
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o777)).unwrap();
    }
    let connect = "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])";
    let mut stranger = std::process::Command::new("/usr/bin/python3");
    assert!(stranger.uid(65534).args(["-Ic", connect]).arg(&path).status().unwrap().success());
    UnixStream::connect(&path).unwrap().write_all(b"ours").unwrap();
    assert_eq!(rest_of(&it.server.accept().unwrap().0), b"ours");
}

#[test]
fn streams_together_obey_the_hosts_bandwidth() {
    let pair = Pair::with_settings(Postcopy::Never, |it| it.bandwidth = Some(2 << 20), |_| {});
    let (it, began) = (Relayed::start(pair, wiretap::pass), Instant::now());
    std::thread::scope(|scope| {
        for (source, destination) in [it.open(), it.open()] {
            scope.spawn(move || carry(&[0; 1 << 20], source, &destination));
        }
    });
    // A busy machine only makes it longer.
    assert!(began.elapsed() > Duration::from_millis(800), "{:?}", began.elapsed());
}
