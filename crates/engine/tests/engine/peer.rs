//! One end of a connection that says whatever a test tells it to.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use decant_api::agent::Attempt;
use decant_engine::Move;
use decant_protocol::frame::{HEADER_BYTES, Header, Kind, Label};
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::{self, Format, Hello, Lane, Reply, ZeroPages};
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::pages::Builder;
use decant_protocol::{BatchId, Page, Round, Span, StreamId, message};
use decant_trust::Principal;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::Serialize;

use crate::guest::PAGES;
use crate::pair::{Pair, loopback, until};

pub const BULK: Lane = Lane::Bulk(StreamId(99));

/// What a forged page is full of.
pub const POISON: u8 = 0x66;

/// How to connect with TLS, and to which host.
pub type Tls = (Arc<ClientConfig>, &'static str);

trait Duplex: Read + Write + Send {}

impl<T: Read + Write + Send> Duplex for T {}

pub struct Peer {
    stream: Box<dyn Duplex>,
    /// What `stream` runs on.
    socket: TcpStream,
    pub label: Label,
}

/// What the true source of `attempt` would say.
pub fn hello(attempt: &Attempt, lane: Lane) -> Hello {
    let format = Format::ours(ZeroPages::Markers);
    Hello {
        format,
        ticket: attempt.ticket.clone(),
        pages: PAGES,
        session: 1,
        lane,
        delta_key: None,
        regions: Vec::new(),
    }
}

pub fn label(attempt: &Attempt) -> Label {
    Label { migration: attempt.id.0, epoch: attempt.epoch }
}

/// The body of a frame that carries one poisoned page.
pub fn poison(page: Page) -> Vec<u8> {
    let mut body = Builder::default();
    body.page(Span::page(page), true, |contents| contents.fill(POISON));
    body.finish().to_vec()
}

/// Plays the source as far as postcopy. Gives its control and urgent connections.
pub fn hand_over(pair: &Pair) -> (Move, Peer, Peer) {
    hand_over_with(pair, None)
}

pub fn hand_over_with(pair: &Pair, tls: Option<&Tls>) -> (Move, Peer, Peer) {
    let into = pair.receive();
    let [mut control, urgent] = [Lane::Control, Lane::Urgent].map(|lane| {
        let mut peer = Peer::connect(pair.destination.port(), tls.cloned(), label(&pair.attempt));
        peer.greet(&hello(&pair.attempt, lane));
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

impl Peer {
    pub fn connect(port: u16, tls: Option<Tls>, label: Label) -> Self {
        Self::on(TcpStream::connect(loopback(port)).unwrap(), tls, label)
    }

    pub fn on(socket: TcpStream, tls: Option<Tls>, label: Label) -> Self {
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let plain = socket.try_clone().unwrap();
        let Some((config, host)) = tls else {
            return Self { stream: Box::new(plain), socket, label };
        };
        let tls = ClientConnection::new(config, Principal::Host(host.into()).server_name());
        Self { stream: Box::new(StreamOwned::new(tls.unwrap(), plain)), socket, label }
    }

    /// Keeps the connection open with one descriptor.
    pub fn into_socket(self) -> TcpStream {
        self.socket
    }

    /// Gives up, and says so, if the other end has stopped reading.
    pub fn write_unless_full(&mut self, bytes: &[u8]) -> bool {
        self.socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        self.stream.write_all(bytes).is_ok()
    }

    /// Being hung up on shows when it next listens.
    pub fn write(&mut self, bytes: &[u8]) {
        _ = self.stream.write_all(bytes);
    }

    /// A whole frame, with its checksums right.
    pub fn seal(&self, kind: Kind, round: Round, body: &[u8]) -> Vec<u8> {
        [&Header { round, ..Header::plain(kind, self.label) }.seal(body), body].concat()
    }

    pub fn send(&mut self, kind: Kind, round: Round, body: &[u8]) {
        self.write(&self.seal(kind, round, body));
    }

    /// Sends pages that are to be acknowledged.
    pub fn send_batch(&mut self, batch: BatchId, round: Round, body: &[u8]) {
        let header = Header { kind: Kind::Pages, label: self.label, round, batch };
        self.write(&[&header.seal(body), body].concat());
    }

    pub fn greet(&mut self, greeting: &impl Serialize) {
        self.send(Kind::Handshake, Round(0), &handshake::encode(greeting));
    }

    pub fn tell(&mut self, message: &impl Serialize) {
        self.send(Kind::Message, Round(0), &message::encode(message));
    }

    /// The next frame, unless the other end hangs up.
    pub fn listen(&mut self) -> Option<(Kind, Vec<u8>)> {
        self.next_frame().map(|(header, body)| (header.kind, body))
    }

    pub fn next_frame(&mut self) -> Option<(Header, Vec<u8>)> {
        let mut header = [0; HEADER_BYTES];
        if let Err(error) = self.stream.read_exact(&mut header) {
            assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "it was never hung up on");
            return None;
        }
        let expected = Header::open(header, &Kind::ALL).ok()?;
        let mut body = vec![0; expected.body_bytes];
        self.stream.read_exact(&mut body).ok()?;
        Some((expected.header, body))
    }

    /// The answer to its greeting.
    pub fn reply(&mut self) -> Option<Reply> {
        self.listen().map(|(_, body)| handshake::decode(&body).unwrap())
    }

    /// Waits to be hung up on, and gives the kinds of the frames that came first.
    pub fn hear_out(mut self) -> Vec<Kind> {
        std::iter::from_fn(|| self.listen()).map(|(kind, _)| kind).collect()
    }
}
