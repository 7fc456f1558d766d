//! Frames over TCP, with or without TLS.

mod cipher;
mod kept;
mod poller;
mod reader;
mod records;
mod socket;
mod tls;
mod writer;

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_protocol::frame::{Expected, HEADER_BYTES, Header, Kind, Label, Malformed};
use decant_protocol::handshake::{self, Hello, Reply};
use decant_protocol::{Buffer, message};
use decant_trust::{CertError, Identity, Principal};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::kept::{FarEnd, KeptStreams, MAX_KEPT_STREAMS};
pub use self::poller::Poller;
use self::reader::SocketReader;
pub use self::socket::listen;
use self::socket::{Socket, Traffic, Wait};
use self::writer::Writer;
use crate::link::SocketQueues;
use crate::spares::{Shared, Spares};
use decant_core::timeout;

/// Enough for any message but the device state and the bitmap of final pages.
pub const SMALL_FRAME_BYTES: usize = 1 << 20;

/// A longer frame of pages is read into one of [`BODIES`]. A host may have hundreds of connections, of
/// which few are in the middle of a frame.
const OWN_BODY_BYTES: usize = 32 << 10;

static BODIES: Shared<Spares<Buffer>> = Shared::new();

/// What a [`Hello`]'s ticket begins with if it is only a proof of the ticket.
const PROOF: &str = "proof:";

/// Why a connection failed. It cannot be used again.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The connection broke, was closed, timed out or failed TLS.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer's bytes could not be parsed.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// No peer would take a frame of this kind and length.
    #[error("a {0:?} frame of {1} bytes is too long to send")]
    TooLong(Kind, usize),
}

impl Error {
    /// Whether a connection that is [non-blocking](Connection::non_blocking) has nothing more to read.
    pub fn would_block(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::WouldBlock)
    }
}

/// The sending half of a connection, which threads may share. It can also close both halves.
#[derive(Clone)]
pub struct Sender {
    socket: Arc<Socket>,
    /// Held while a frame is sealed and written, which keeps frames whole and in order.
    writer: Arc<Mutex<Writer>>,
    label: Label,
    /// Whether frames of pages omit their CRC, because TLS authenticates them.
    relies_on_tls: bool,
    wait: Wait,
}

/// Sends messages without waiting, and without keeping the socket open.
pub struct WeakSender {
    socket: Weak<Socket>,
    writer: Weak<Mutex<Writer>>,
    label: Label,
}

/// The receiving half of a connection.
pub struct Receiver {
    reader: SocketReader,
    label: Label,
    wait: Wait,
    /// The frame that is being read: its header's bytes, the parsed header, and how many bytes of
    /// the header or the body have arrived.
    header: [u8; HEADER_BYTES],
    expected: Option<Expected>,
    filled: usize,
    body: Buffer,
    /// What holds the body in place of `body`, until the next frame is asked for.
    borrowed: Option<Buffer>,
    spares: Arc<Spares<Buffer>>,
    max_body_bytes: usize,
}

/// A connection that has been through its handshake.
pub struct Connection {
    /// Its sending half.
    pub sender: Sender,
    /// Its receiving half.
    pub receiver: Receiver,
    /// The certificate that the peer showed, if the connection has TLS.
    peer: Option<CertificateDer<'static>>,
    binding: tls::Binding,
}

impl Connection {
    /// Connects to the host `name`, and runs the TLS and migration handshakes.
    ///
    /// If the move `is_spared`, that host's certificate may have been revoked. A thief may then have its key,
    /// so it is not told the ticket, and must prove that it knows it.
    pub fn dial(
        address: SocketAddr,
        name: &str,
        identity: Option<&Identity>,
        label: Label,
        hello: &Hello,
        is_spared: bool,
    ) -> Result<(Self, Reply), Error> {
        let wait = Wait::Until(Instant::now() + timeout::CONNECTION);
        let tls = identity.map(|identity| {
            let server = Principal::Host(name.into()).server_name();
            let config =
                if is_spared { identity.lenient_client_config() } else { identity.client_config() };
            tls::Handshake::of_client(&config, server)
        });
        let socket = Socket::connect(address, timeout::CONNECTION / 3)?;
        let mut this = Self::new(socket, tls, label, wait)?;
        match this.is_revoked(identity) {
            true if is_spared => this.exchange_proofs(hello)?,
            true => return Err(revoked()),
            false => this.sender.greet(hello)?,
        }
        let reply = this.read_reply()?;
        Ok((this, reply))
    }

    /// Waits for the answer to its greeting.
    pub fn read_reply(&mut self) -> Result<Reply, Error> {
        Ok(handshake::decode(self.receiver.frame(&[Kind::Handshake])?.1)?)
    }

    fn exchange_proofs(&mut self, hello: &Hello) -> Result<(), Error> {
        let [ours, theirs] =
            ["source", "destination"].map(|it| self.binding.proof(it, &hello.ticket));
        self.sender.greet(&Hello { ticket: format!("{PROOF}{ours}"), ..hello.clone() })?;
        let proof = handshake::decode::<String>(self.receiver.frame(&[Kind::Handshake])?.1);
        // The time that this takes tells nothing, since a connection has one try.
        if proof.is_ok_and(|proof| proof == theirs) { Ok(()) } else { Err(revoked()) }
    }

    /// What `hello` must have as its ticket, and the proof that it asks for in return, if any.
    pub fn expect_ticket(&self, hello: &Hello, ticket: &str) -> (String, Option<String>) {
        if self.peer.is_none() || !hello.ticket.starts_with(PROOF) {
            return (ticket.into(), None);
        }
        let [theirs, ours] = ["source", "destination"].map(|it| self.binding.proof(it, ticket));
        (format!("{PROOF}{theirs}"), Some(ours))
    }

    /// Accepts a connection, and reads its [`Hello`]. One deadline covers all of that, against
    /// slowloris attacks. If `is_any_spared`, the caller must ask [`Self::is_revoked`].
    pub fn answer(
        socket: TcpStream,
        identity: Option<&Identity>,
        is_any_spared: impl FnOnce() -> bool,
    ) -> Result<(Self, Hello), Error> {
        let wait = Wait::Until(Instant::now() + timeout::CONNECTION);
        let socket = Socket::new(socket)?;
        // Getting the settings reads the certificate's files, which a mere connection must not cost.
        socket.await_first_byte(wait)?;
        let tls = identity.map(|it| {
            let config =
                if is_any_spared() { it.lenient_server_config() } else { it.server_config() };
            tls::Handshake::of_server(&config)
        });
        let mut this = Self::new(socket, tls, Label { migration: 0, epoch: 0 }, wait)?;
        let hello = this.read_hello()?;
        Ok((this, hello))
    }

    /// Also takes the label of the move that the greeting names.
    fn read_hello(&mut self) -> Result<Hello, Error> {
        let (header, body) = self.receiver.any_frame(&[Kind::Handshake])?;
        let hello = handshake::decode(body)?;
        (self.sender.label, self.receiver.label) = (header.label, header.label);
        Ok(hello)
    }

    fn new(
        socket: Socket,
        tls: Option<io::Result<tls::Handshake>>,
        label: Label,
        wait: Wait,
    ) -> io::Result<Self> {
        let socket = Arc::new(socket);
        let (key, reader, peer, binding) = match tls.transpose()? {
            None => (None, SocketReader::plain(socket.clone()), None, Default::default()),
            Some(tls) => {
                let tls::Agreed { sending_key, reader, peer, binding } =
                    tls::shake_hands(&socket, tls, wait)?;
                (Some(sending_key), reader, peer, binding)
            }
        };
        let writer = Arc::new(Writer::new(key).into());
        let sender = Sender { socket, writer, label, relies_on_tls: false, wait };
        let receiver = Receiver {
            reader,
            label,
            wait,
            header: [0; _],
            expected: None,
            filled: 0,
            body: Buffer::default(),
            borrowed: None,
            spares: BODIES.get(),
            max_body_bytes: SMALL_FRAME_BYTES,
        };
        Ok(Self { sender, receiver, peer, binding })
    }

    /// Whose certificate the peer showed, if the connection has TLS.
    pub fn peer(&self) -> Option<Principal> {
        Principal::of(self.peer.as_ref()?).ok()
    }

    /// Whether the certificate that the peer showed has been revoked.
    pub fn is_revoked(&self, identity: Option<&Identity>) -> bool {
        identity.zip(self.peer.as_ref()).is_some_and(|(identity, peer)| identity.is_revoked(peer))
    }

    /// Arranges to close the connection when the peer's certificate is revoked, unless `is_spared`
    /// returns true at that time.
    pub fn close_if_revoked(
        &self,
        identity: &Identity,
        is_spared: impl FnOnce() -> bool + Send + 'static,
    ) {
        let Some(peer) = self.peer.clone() else { return };
        let socket = Arc::downgrade(&self.sender.socket);
        // The writer stands for this move's use of the socket, which may outlive that.
        identity.on_revocation(peer, &self.sender.writer, move |_| {
            if let Some(socket) = socket.upgrade().filter(|_| !is_spared()) {
                socket.close();
            }
        });
    }

    /// From now on, gives up only after this long without progress. `None` is never.
    pub fn with_timeout(mut self, timeout: Option<Duration>) -> Self {
        self.sender.wait = Wait::Each(timeout);
        self.receiver.wait = Wait::Each(timeout);
        self
    }

    /// From now on, waits no longer than until `deadline`, however the bytes trickle.
    pub fn with_deadline(mut self, deadline: Instant) -> Self {
        (self.sender.wait, self.receiver.wait) = (Wait::Until(deadline), Wait::Until(deadline));
        self
    }

    /// From now on, never blocks. The next read continues a partial frame, and `Sender::flush`
    /// sends what a write left over.
    pub fn non_blocking(mut self) -> Self {
        (self.sender.wait, self.receiver.wait) = (Wait::Never, Wait::Never);
        self
    }

    /// From now on, if the connection has TLS, frames of pages go without a checksum.
    pub fn rely_on_tls(&mut self) {
        self.sender.relies_on_tls = self.peer.is_some();
    }

    /// From now on, waits for ever to receive.
    pub fn without_read_timeout(mut self) -> Self {
        self.receiver.wait = Wait::Each(None);
        self
    }

    /// From now on, receives with no timeout, and busy-polls while frames come often.
    pub fn eager(mut self) -> Self {
        self.receiver.wait = Wait::Eagerly;
        self
    }
}

/// The error for a peer whose certificate has been revoked.
pub fn revoked() -> Error {
    io::Error::other(format!("its certificate {}", CertError::Revoked)).into()
}

impl Sender {
    pub fn label(&self) -> Label {
        self.label
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_address()
    }

    /// Sends a frame, whole, and gives its size. It may leave `body` encrypted.
    pub fn frame(&self, header: Header, body: &mut Buffer) -> Result<usize, Error> {
        if body.len() > header.kind.max_bytes() {
            self.close();
            return Err(Error::TooLong(header.kind, body.len()));
        }
        let is_checked =
            !self.relies_on_tls || matches!(header.kind, Kind::Handshake | Kind::Message);
        let header = if is_checked { header.seal(body) } else { header.seal_unchecked(body.len()) };
        let written = self.writer.lock().write(&self.socket, header, body, self.wait);
        // Half a frame may have gone, so nothing can follow it.
        written.inspect_err(|_| self.close())?;
        Ok(HEADER_BYTES + body.len())
    }

    /// Writes buffered bytes; call it when the socket has become writable. Returns whether the
    /// socket has room for a frame.
    pub fn flush(&self) -> bool {
        let mut writer = self.writer.lock();
        if writer.unsent_bytes() == 0 {
            return true;
        }
        _ = writer.flush(&self.socket, self.wait).inspect_err(|_| self.close());
        drop(writer);
        self.has_room()
    }

    /// The bytes that wait for room in the socket.
    pub fn unsent_bytes(&self) -> usize {
        self.writer.lock().unsent_bytes()
    }

    /// Has `poller` report this connection as `token`.
    pub fn watch(&self, poller: &Poller, token: u32, reads: bool) -> Result<(), Error> {
        Ok(poller.add(&self.socket, token, reads)?)
    }

    /// Limits the bytes that the socket holds unsent (`TCP_NOTSENT_LOWAT`) to about two frames of
    /// `frame_bytes`.
    pub fn limit_unsent(&self, frame_bytes: usize) {
        self.socket.limit_unsent(frame_bytes);
    }

    /// Whether the socket would take a whole frame now.
    pub fn has_room(&self) -> bool {
        self.unsent_bytes() == 0 && self.socket.has_room()
    }

    pub fn queues(&self) -> SocketQueues {
        self.socket.queues()
    }

    pub fn traffic(&self) -> Traffic {
        self.socket.traffic()
    }

    pub fn is_peer_full(&self) -> bool {
        self.socket.is_peer_full()
    }

    pub fn probe_peer(&self) -> Option<Duration> {
        self.socket.probe_peer().ok()
    }

    /// Sends a [`Hello`] or a [`Reply`].
    pub fn greet(&self, greeting: &impl Serialize) -> Result<(), Error> {
        self.send(Kind::Handshake, handshake::encode(greeting))
    }

    /// Sends a message. A failure closes the connection, so that its reader sees the error.
    pub fn tell(&self, message: &impl Serialize) {
        _ = self.send(Kind::Message, message::encode(message));
    }

    /// Sends a frame that has no round or batch.
    pub fn send(&self, kind: Kind, body: Vec<u8>) -> Result<(), Error> {
        self.frame(Header::plain(kind, self.label), &mut body.into()).map(drop)
    }

    pub fn downgrade(&self) -> WeakSender {
        let (socket, writer) = (Arc::downgrade(&self.socket), Arc::downgrade(&self.writer));
        WeakSender { socket, writer, label: self.label }
    }

    /// Whether either end has closed the connection.
    pub fn is_closed(&self) -> bool {
        self.socket.is_closed()
    }

    /// Ends the connection, and wakes the threads that wait on it.
    pub fn close(&self) {
        self.socket.close();
    }
}

impl WeakSender {
    /// Sends a message, if the connection is still open. Errors are left for its reader to see.
    pub fn tell(&self, message: &impl Serialize) {
        self.upgrade().inspect(|sender| sender.tell(message));
    }

    /// A sender that never waits, if the connection is still open.
    pub fn upgrade(&self) -> Option<Sender> {
        let (socket, writer) = self.socket.upgrade().zip(self.writer.upgrade())?;
        Some(Sender { socket, writer, label: self.label, relies_on_tls: false, wait: Wait::Never })
    }
}

impl Receiver {
    /// The next frame, whole and verified, which must be of one of `kinds`.
    pub fn frame(&mut self, kinds: &[Kind]) -> Result<(Header, &[u8]), Error> {
        let label = self.label;
        let (header, body) = self.any_frame(kinds)?;
        label.admit(header.label)?;
        Ok((header, body))
    }

    pub fn message<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        Ok(message::decode(self.frame(&[Kind::Message])?.1)?)
    }

    /// Accepts messages of this length from now on. Only a control connection needs more than
    /// [`SMALL_FRAME_BYTES`], which bounds the memory that a peer can take with its other connections.
    pub fn allow_messages_of(&mut self, bytes: usize) {
        self.max_body_bytes = self.max_body_bytes.max(bytes);
    }

    /// Whether the next frame is a message of over [`SMALL_FRAME_BYTES`]. It reads only the header.
    pub fn is_next_large_message(&mut self, kinds: &[Kind]) -> Result<bool, Error> {
        let Expected { header, body_bytes, .. } = self.expect(kinds)?;
        Ok(header.kind == Kind::Message && body_bytes > SMALL_FRAME_BYTES)
    }

    /// Gives back the memory of the frame that was read last.
    pub fn free_buffer(&mut self) {
        self.body = Buffer::default();
    }

    /// Whether another frame has begun to arrive, as far as is known without asking the kernel.
    pub fn has_more(&self) -> bool {
        self.reader.has_more()
    }

    fn any_frame(&mut self, kinds: &[Kind]) -> Result<(Header, &[u8]), Error> {
        let expected = self.expect(kinds)?;
        let is_pages = !matches!(expected.header.kind, Kind::Handshake | Kind::Message);
        let body = if is_pages && expected.body_bytes > OWN_BODY_BYTES {
            self.borrowed.get_or_insert_with(|| self.spares.take().unwrap_or_default())
        } else {
            &mut self.body
        };
        while self.filled < expected.body_bytes {
            // The buffer grows only as the body really comes, whatever length the header claims.
            let wanted = (expected.body_bytes - self.filled).min(Kind::Pages.max_bytes());
            let room = body.refill(self.filled, self.reader.room_for(wanted));
            self.filled += self.reader.read_body(room, wanted, self.wait)?;
        }
        body.truncate(expected.body_bytes);
        (self.expected, self.filled) = (None, 0);
        expected.verify(body, self.reader.is_authenticated())?;
        Ok((expected.header, body))
    }

    fn expect(&mut self, kinds: &[Kind]) -> Result<Expected, Error> {
        self.expected.map_or_else(|| self.read_header(kinds), Ok)
    }

    fn read_header(&mut self, kinds: &[Kind]) -> Result<Expected, Error> {
        if let Some(borrowed) = self.borrowed.take() {
            self.spares.give_back(borrowed);
        }
        while self.filled < HEADER_BYTES {
            self.filled += self.reader.read(&mut self.header[self.filled..], self.wait)?;
        }
        let expected = Header::open(self.header, kinds)?;
        if expected.header.kind == Kind::Message && expected.body_bytes > self.max_body_bytes {
            return Err(Malformed::Invalid("it is too long for this connection").into());
        }
        self.filled = 0;
        Ok(*self.expected.insert(expected))
    }
}

#[cfg(test)]
mod tests;
