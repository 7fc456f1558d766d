//! Frames over TCP, with or without TLS.

mod parcel;
mod reader;
mod records;
mod socket;
mod tls;

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_protocol::frame::{HEADER_BYTES, Header, Kind, Label, Malformed};
use decant_protocol::handshake::{self, Hello, Reply};
use decant_protocol::{Buffer, message};
use decant_trust::{Identity, Principal};
use parking_lot::{Mutex, MutexGuard};
use rustls::pki_types::CertificateDer;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::parcel::Parcel;
use self::reader::Reader;
use self::records::Key;
pub use self::socket::listen;
use self::socket::{Socket, Wait};
use crate::link::SocketQueues;
use crate::silence;

/// Enough for any frame but the device state and the bitmap of final pages.
const SMALL_FRAME_BYTES: usize = 1 << 20;

/// Why a connection is of no further use.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It broke, was closed, timed out or failed TLS.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer sent nonsense.
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// The sending half of a connection, which threads may share. It can also close the whole.
#[derive(Clone)]
pub struct Sender {
    socket: Arc<Socket>,
    /// Held while a frame is sealed and written, which keeps frames whole and in order.
    key: Arc<Mutex<Option<Key>>>,
    label: Label,
    wait: Wait,
}

/// A frame that is ready for its socket.
pub struct Sealed<'a> {
    sender: &'a Sender,
    parcel: Parcel<'a>,
    _key: MutexGuard<'a, Option<Key>>,
}

/// The receiving half of a connection.
pub struct Receiver {
    reader: Reader,
    label: Label,
    wait: Wait,
    body: Buffer,
    max_body_bytes: usize,
}

/// A connection that has been through its handshake.
pub struct Connection {
    pub sender: Sender,
    pub receiver: Receiver,
    /// The certificate that the peer showed, if the connection has TLS.
    peer: Option<CertificateDer<'static>>,
}

impl Connection {
    /// Connects to the host `name`, and exchanges greetings.
    pub fn dial(
        address: SocketAddr,
        name: &str,
        identity: Option<&Identity>,
        label: Label,
        hello: &Hello,
    ) -> Result<(Self, Reply), Error> {
        let wait = Wait::Until(Instant::now() + silence::CONNECTION);
        let tls = identity.map(|identity| {
            let server = Principal::Host(name.into()).server_name();
            rustls::ClientConnection::new(identity.client_config(), server).map(Into::into)
        });
        let socket = Socket::connect(address, silence::CONNECTION / 3)?;
        let mut this = Self::new(socket, tls, label, wait)?;
        this.sender.greet(hello)?;
        let reply = handshake::decode(this.receiver.frame(&[Kind::Handshake])?.1)?;
        Ok((this, reply))
    }

    /// Takes a caller's greeting. The caller has a few seconds in all, however slowly it speaks.
    pub fn answer(socket: TcpStream, identity: Option<&Identity>) -> Result<(Self, Hello), Error> {
        let wait = Wait::Until(Instant::now() + silence::CONNECTION);
        let tls =
            identity.map(|it| rustls::ServerConnection::new(it.server_config()).map(Into::into));
        let mut this =
            Self::new(Socket::new(socket)?, tls, Label { migration: 0, epoch: 0 }, wait)?;
        let (header, body) = this.receiver.any_frame(&[Kind::Handshake])?;
        let hello = handshake::decode(body)?;
        (this.sender.label, this.receiver.label) = (header.label, header.label);
        Ok((this, hello))
    }

    fn new(
        socket: Socket,
        tls: Option<Result<rustls::Connection, rustls::Error>>,
        label: Label,
        wait: Wait,
    ) -> io::Result<Self> {
        let socket = Arc::new(socket);
        let (key, reader, peer) = match tls.transpose().map_err(io::Error::other)? {
            None => (None, Reader::plain(socket.clone()), None),
            Some(tls) => {
                let tls::Agreed { sending_key, reader, peer } =
                    tls::shake_hands(&socket, tls, wait)?;
                (Some(sending_key), reader, peer)
            }
        };
        let sender = Sender { socket, key: Arc::new(key.into()), label, wait };
        let receiver = Receiver {
            reader,
            label,
            wait,
            body: Buffer::default(),
            max_body_bytes: SMALL_FRAME_BYTES,
        };
        Ok(Self { sender, receiver, peer })
    }

    /// Whose certificate the peer showed, if the connection has TLS.
    pub fn peer(&self) -> Option<Principal> {
        Principal::of(self.peer.as_ref()?).ok()
    }

    /// Closes the connection if the peer's certificate is revoked, unless `is_spared` then says so.
    pub fn close_if_revoked(
        &self,
        identity: &Identity,
        is_spared: impl FnOnce() -> bool + Send + 'static,
    ) {
        let Some(peer) = self.peer.clone() else { return };
        identity.on_revocation(peer, &self.sender.socket, |socket| {
            if !is_spared() {
                socket.close();
            }
        });
    }

    /// From now on, gives up only after this long without progress. `None` is never.
    pub fn with_patience(mut self, patience: Option<Duration>) -> Self {
        self.sender.wait = Wait::Each(patience);
        self.receiver.wait = Wait::Each(patience);
        self
    }

    /// From now on, waits for ever to receive.
    pub fn without_read_timeout(mut self) -> Self {
        self.receiver.wait = Wait::Each(None);
        self
    }

    /// From now on, waits for ever to receive, and without sleeping while frames come often.
    pub fn eager(mut self) -> Self {
        self.receiver.wait = Wait::Eagerly;
        self
    }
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
        self.seal(header, body)?.finish()
    }

    /// Checksums and encrypts a frame. No other can be sent until this one has been.
    pub fn seal<'a>(&'a self, header: Header, body: &'a mut Buffer) -> Result<Sealed<'a>, Error> {
        let mut key = self.key.lock();
        let parcel = Parcel::new(header, body, key.as_mut()).inspect_err(|_| self.close())?;
        Ok(Sealed { sender: self, parcel, _key: key })
    }

    /// Limits what the socket holds that TCP has not sent, to about two frames of `frame_bytes`.
    pub fn limit_unsent(&self, frame_bytes: usize) {
        self.socket.limit_unsent(frame_bytes);
    }

    /// Whether the socket would take a whole frame now.
    pub fn has_room(&self) -> bool {
        self.socket.await_room(Some(Duration::ZERO))
    }

    /// Waits until the socket would take a whole frame, or the connection has ended.
    pub fn await_room(&self) {
        self.socket.await_room(None);
    }

    pub fn queues(&self) -> SocketQueues {
        self.socket.queues()
    }

    /// Sends a [`Hello`] or a [`Reply`].
    pub fn greet(&self, greeting: &impl Serialize) -> Result<(), Error> {
        self.send(Kind::Handshake, handshake::encode(greeting))
    }

    /// Sends a message. A failure closes the connection, which is how its reader hears of it.
    pub fn tell(&self, message: &impl Serialize) {
        _ = self.send(Kind::Message, message::encode(message));
    }

    fn send(&self, kind: Kind, body: Vec<u8>) -> Result<(), Error> {
        self.frame(Header::plain(kind, self.label), &mut body.into()).map(drop)
    }

    /// Whether both send on one connection.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.socket, &other.socket)
    }

    /// Ends the connection, and wakes the threads that wait on it.
    pub fn close(&self) {
        self.socket.close();
    }
}

impl Sealed<'_> {
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.parcel.body.len()
    }

    /// Writes as much as the socket takes without waiting. [`finish`](Self::finish) tells of errors.
    pub fn start(&mut self) {
        _ = self.parcel.write(&self.sender.socket, Wait::Never);
    }

    /// Writes the rest, and gives the frame's size.
    pub fn finish(mut self) -> Result<usize, Error> {
        let Sender { socket, wait, .. } = self.sender;
        // Half a frame may have gone, so nothing can follow it.
        self.parcel.write(socket, *wait).inspect_err(|_| socket.close())?;
        Ok(self.bytes())
    }
}

impl Receiver {
    /// The next frame, whole and verified, which must be of one of `kinds`.
    pub fn frame(&mut self, kinds: &[Kind]) -> Result<(Header, &[u8]), Error> {
        let label = self.label;
        let (header, body) = self.any_frame(kinds)?;
        if header.label == label { Ok((header, body)) } else { Err(Malformed::Foreign.into()) }
    }

    pub fn message<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        Ok(message::decode(self.frame(&[Kind::Message])?.1)?)
    }

    /// Accepts messages of any length from now on. Only a control connection needs to, which bounds
    /// the memory that a peer can take with its other connections.
    pub fn allow_large_messages(&mut self) {
        self.max_body_bytes = usize::MAX;
    }

    /// Whether another frame has begun to arrive, as far as is known without asking the kernel.
    pub fn has_more(&self) -> bool {
        self.reader.has_more()
    }

    fn any_frame(&mut self, kinds: &[Kind]) -> Result<(Header, &[u8]), Error> {
        let mut header = [0; HEADER_BYTES];
        self.reader.read_exact(&mut header, self.wait)?;
        let expected = Header::open(header, kinds)?;
        if expected.body_bytes > self.max_body_bytes {
            return Err(Malformed::Invalid("it is too long for this connection").into());
        }
        // The buffer grows only as the body really comes, whatever length the header claims.
        self.body.truncate(0);
        while self.body.len() < expected.body_bytes {
            let filled = self.body.len();
            let more = self.body.refill(filled, (expected.body_bytes - filled).min(1 << 20));
            self.reader.read_exact(more, self.wait)?;
        }
        expected.verify(&self.body)?;
        Ok((expected.header, &self.body))
    }
}

#[cfg(test)]
mod tests;
