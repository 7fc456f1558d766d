//! A host's certificate is revoked while it moves a VM.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;

use decant_api::{Phase, Postcopy};
use decant_engine::Settings;
use decant_protocol::frame::{HEADER_BYTES, Header, Kind};
use decant_protocol::handover::destination::Step;
use decant_protocol::handshake::{self, Hello, Lane, Reply};
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_trust::{Authority, Identity, Principal};
use rustls::{ServerConnection, StreamOwned};
use tempfile::{TempDir, tempdir};

use crate::pair::{FILLED, Flag, Moves, Pair, loopback, until};
use crate::peer::{Peer, hand_over_with, hello, label};

/// The identities of hosts `a` and `b`.
pub struct Hosts(TempDir, [Identity; 2]);

impl Hosts {
    pub fn new() -> Self {
        let dir = tempdir().unwrap();
        let identities = ["a", "b"].map(|name| {
            let (authority, home) =
                (Authority::open_or_create(&dir).unwrap(), dir.path().join(name));
            authority.issue(&Principal::Host(name.into()), &home).unwrap();
            Identity::load(home).unwrap()
        });
        Self(dir, identities)
    }

    pub fn pair(&self, postcopy: Postcopy, bandwidth: Option<u64>) -> Pair {
        let [a, b] = &self.1;
        let source = |it: &mut Settings| (it.identity, it.bandwidth) = (Some(a.clone()), bandwidth);
        Pair::with_settings(postcopy, source, |it| it.identity = Some(b.clone()))
    }

    /// How the source connects to the destination.
    pub fn tls(&self) -> crate::peer::Tls {
        (self.1[0].client_config(), "b")
    }

    /// Only the other host is told: a thief would not listen.
    pub fn revoke(&self, name: &str) {
        let authority = Authority::open_or_create(&self.0).unwrap();
        let crl = authority.revoke(&[Principal::Host(name.into())], &[]).unwrap();
        self.1[usize::from(name == "a")].accept_crl(crl).unwrap();
    }
}

fn start(pair: &Pair) -> Moves {
    Moves { into: pair.receive(), out: pair.send(loopback(pair.destination.port())) }
}

fn revoking_in_precopy_ends_the_migration(name: &str) {
    let hosts = Hosts::new();
    // The copy would take half a minute, if its pages do not compress.
    let mut pair = hosts.pair(Postcopy::Never, Some(400_000));
    (0..FILLED).for_each(|page| pair.old.write_noise(page));
    pair.attempt.parameters.postcopy_timeout_ms = Some(0);
    let moves = start(&pair);
    until("it is copying", || moves.out.migration().phase == Phase::Active);
    hosts.revoke(name);
    let failure = pair.stayed(&moves);
    assert!(failure.message.contains("certificate was revoked"), "{failure:?}");
}

#[test]
fn a_revoked_source_is_cut_off_in_precopy_and_its_vm_stays() {
    revoking_in_precopy_ends_the_migration("a");
}

#[test]
fn a_revoked_destination_is_cut_off_in_precopy_and_the_vm_stays() {
    revoking_in_precopy_ends_the_migration("b");
}

#[test]
fn a_committed_migration_finishes_though_both_hosts_are_revoked() {
    let hosts = Hosts::new();
    let pair = hosts.pair(Postcopy::Force, None);
    *pair.new.on_resume.lock() = Some(Box::new(move |_| {
        ["a", "b"].into_iter().for_each(|name| hosts.revoke(name));
        Ok(())
    }));
    pair.moved(&start(&pair));
    assert!(pair.new.on_resume.lock().is_none());
    pair.assert_differs_in(&[]);
}

/// The guest lacks pages that only this source has.
#[test]
#[should_panic(expected = "a revoked host keeps its connection")]
fn known_issue_a20_a_revoked_source_is_cut_off_in_postcopy_too() {
    let hosts = Hosts::new();
    let mut pair = hosts.pair(Postcopy::Force, None);
    pair.attempt.parameters.postcopy_timeout_ms = None;
    let (_into, mut control, _urgent) =
        hand_over_with(&pair, Some(&(hosts.1[0].client_config(), "b")));
    hosts.revoke("a");
    control.tell(&ToDestination::Ping);
    let is_pong = |body: &[u8]| matches!(message::decode(body), Ok(ToSource::Pong { .. }));
    let is_answered = std::iter::from_fn(|| control.listen()).any(|(_, body)| is_pong(&body));
    assert!(!is_answered, "a revoked host keeps its connection");
}

/// A move that is committed, and cannot end since its guest never resumes.
fn committed(hosts: &Hosts, via: impl FnOnce(SocketAddr) -> SocketAddr) -> (Pair, Moves) {
    let (mut pair, resuming) = (hosts.pair(Postcopy::Force, None), Flag::default());
    pair.attempt.parameters.postcopy_timeout_ms = None;
    let is_resuming = resuming.clone();
    *pair.new.on_resume.lock() = Some(Box::new(move |_| {
        is_resuming.raise();
        loop {
            thread::park();
        }
    }));
    let into = pair.receive();
    let out = pair.send(via(loopback(pair.destination.port())));
    resuming.wait("the destination has the commit");
    (pair, Moves { into, out })
}

#[test]
fn a_committed_move_can_reconnect_though_either_host_or_both_are_revoked() {
    for revoked in [&["a"][..], &["b"], &["a", "b"]] {
        let hosts = Hosts::new();
        let (pair, moves) = committed(&hosts, |address| address);
        revoked.iter().for_each(|name| hosts.revoke(name));
        until("a new connection is accepted", || pair.source.ask_destination(&moves.out).is_some());
    }
}

#[test]
fn a_revoked_source_gets_no_answer_without_the_ticket_of_a_move_in_its_handover() {
    let hosts = Hosts::new();
    let (mut pair, _moves) = committed(&hosts, |address| address);
    let tls = (hosts.1[0].client_config(), "b");
    let mut guessed = pair.attempt.clone();
    guessed.ticket = "proof:".into();
    // This one's ticket is good, but it has not begun.
    (pair.attempt.id.0, pair.attempt.epoch) = (pair.attempt.id.0 + 1, pair.attempt.epoch + 1);
    let other = Pair::new(Postcopy::Force);
    pair.destination.receive(pair.attempt.clone(), other.new.guest()).unwrap();
    let is_answered = |attempt| {
        let mut peer = Peer::connect(pair.destination.port(), Some(tls.clone()), label(attempt));
        peer.greet(&hello(attempt, Lane::Control));
        peer.reply().is_some()
    };
    assert_eq!([&guessed, &pair.attempt].map(is_answered), [true; 2]);
    hosts.revoke("a");
    assert_eq!([&guessed, &pair.attempt].map(is_answered), [false; 2]);
}

#[test]
fn a_revoked_host_cannot_join_another_hosts_move_even_with_its_ticket() {
    let hosts = Hosts::new();
    let (pair, _moves) = committed(&hosts, |address| address);
    let (home, other) = (hosts.0.path().join("c"), Principal::Host("c".into()));
    Authority::open_or_create(&hosts.0).unwrap().issue(&other, &home).unwrap();
    let is_answered = |identity: &Identity| {
        let tls = Some((identity.client_config(), "b"));
        let mut peer = Peer::connect(pair.destination.port(), tls, label(&pair.attempt));
        peer.greet(&hello(&pair.attempt, Lane::Urgent));
        peer.reply().is_some()
    };
    let names = ["a", "c"].map(|name| Principal::Host(name.into()));
    let crl = Authority::open_or_create(&hosts.0).unwrap().revoke(&names, &[]).unwrap();
    hosts.1[1].accept_crl(crl).unwrap();
    assert_eq!([&hosts.1[0], &Identity::load(&home).unwrap()].map(is_answered), [true, false]);
}

/// Answers a source as its destination would, and passes its own ticket back if that is a proof.
fn steal(socket: TcpStream, identity: &Identity, tickets: &mpsc::Sender<String>) -> io::Result<()> {
    let mut tls =
        StreamOwned::new(ServerConnection::new(identity.server_config()).unwrap(), socket);
    let mut sealed = [0; HEADER_BYTES];
    tls.read_exact(&mut sealed)?;
    let expected = Header::open(sealed, &Kind::ALL).unwrap();
    let mut body = vec![0; expected.body_bytes];
    tls.read_exact(&mut body)?;
    let hello: Hello = handshake::decode(&body).unwrap();
    _ = tickets.send(hello.ticket.clone());
    let proof =
        hello.ticket.strip_prefix("proof:").map(|it| (Kind::Handshake, handshake::encode(&it)));
    let reply = (Kind::Handshake, handshake::encode(&Reply::Ok(hello.format)));
    let step = (Kind::Message, message::encode(&ToSource::Step(Step::Running, None)));
    proof.into_iter().chain([reply, step]).try_for_each(|(kind, body)| {
        tls.write_all(
            &[&Header::plain(kind, expected.header.label).seal(&body)[..], &body].concat(),
        )
    })?;
    io::copy(&mut tls, &mut io::sink()).map(drop)
}

#[test]
fn a_thief_of_a_revoked_destinations_key_learns_no_ticket_and_is_not_believed() {
    let (hosts, diverted, (tickets, stolen)) = (Hosts::new(), Flag::default(), mpsc::channel());
    let (identity, is_diverted) = (hosts.1[1].clone(), diverted.clone());
    let (pair, moves) = committed(&hosts, |destination| {
        let listener = TcpListener::bind(loopback(0)).unwrap();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || {
            for source in listener.incoming().flatten() {
                if is_diverted.is_raised() {
                    let (identity, tickets) = (identity.clone(), tickets.clone());
                    thread::spawn(move || steal(source, &identity, &tickets));
                    continue;
                }
                let ends = [source, TcpStream::connect(destination).unwrap()];
                for order in [[0, 1], [1, 0]] {
                    let [mut from, mut to] = order.map(|end| ends[end].try_clone().unwrap());
                    thread::spawn(move || {
                        _ = to.set_nodelay(true).and_then(|()| io::copy(&mut from, &mut to));
                        to.shutdown(Shutdown::Both)
                    });
                }
            }
        });
        address
    });
    hosts.revoke("b");
    diverted.raise();
    until("the thief is asked", || {
        assert_eq!(pair.source.ask_destination(&moves.out), None);
        stolen.try_iter().inspect(|it| assert!(!it.contains(&pair.attempt.ticket))).count() > 0
    });
}
