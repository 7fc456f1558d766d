//! What both ends of [the relay](decant_protocol::relay) do: copy bytes between a VMM's Unix socket
//! and a connection, on a thread for each direction.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Weak};

use decant_protocol::Buffer;
use decant_protocol::frame::{Header, Kind};
use decant_protocol::relay::MAX_BODY_BYTES;
use parking_lot::Mutex;

use crate::net::{self, Connection, Receiver, Sender};

/// The most streams that a move has at once: QEMU's 256 channels, and as many disks.
const MAX_STREAMS: usize = 512;

/// One relayed stream.
pub struct Stream {
    pub local: UnixStream,
    pub sender: Sender,
}

/// The streams and listeners of one move, so that its end can close them. `None` once it has.
pub struct Streams(Mutex<Option<Open>>);

#[derive(Default)]
struct Open {
    streams: Vec<Weak<Stream>>,
    listeners: Vec<Weak<UnixListener>>,
}

/// Decides the size and the time of the frames that a stream sends.
pub trait Pacing {
    fn frame_bytes(&self) -> usize {
        MAX_BODY_BYTES
    }

    /// Returns when a frame with a body of `bytes` may be written.
    fn await_turn(&mut self, _sender: &Sender, _bytes: usize) {}
}

/// For a destination, which only sends replies.
pub struct Unpaced;

impl Pacing for Unpaced {}

impl Default for Streams {
    fn default() -> Self {
        Self(Some(Open::default()).into())
    }
}

impl Streams {
    /// Joins a VMM's socket to a connection. Gives the half that [`Stream::receive_all`] reads.
    pub fn add(
        &self,
        local: UnixStream,
        connection: Connection,
    ) -> io::Result<(Arc<Stream>, Receiver)> {
        local.set_nonblocking(false)?;
        let Connection { sender, receiver, .. } = connection.with_timeout(None);
        let stream = Arc::new(Stream { local, sender });
        let mut open = self.0.lock();
        let streams = &mut open.as_mut().ok_or_else(ended)?.streams;
        streams.retain(|it| it.strong_count() > 0);
        if streams.len() >= MAX_STREAMS {
            return Err(io::Error::other(format!("a move relays at most {MAX_STREAMS} streams")));
        }
        streams.push(Arc::downgrade(&stream));
        Ok((stream, receiver))
    }

    pub fn add_listener(&self, listener: UnixListener) -> io::Result<Arc<UnixListener>> {
        listener.set_nonblocking(false)?;
        let listener = Arc::new(listener);
        self.0.lock().as_mut().ok_or_else(ended)?.listeners.push(Arc::downgrade(&listener));
        Ok(listener)
    }

    pub fn senders(&self) -> Vec<Sender> {
        let open = self.0.lock();
        let streams = open.iter().flat_map(|open| &open.streams).filter_map(Weak::upgrade);
        streams.map(|stream| stream.sender.clone()).collect()
    }

    pub fn is_closed(&self) -> bool {
        self.0.lock().is_none()
    }

    /// Once this returns, the VMM is given no further byte.
    pub fn close(&self) {
        let Some(open) = self.0.lock().take() else { return };
        open.streams.iter().filter_map(Weak::upgrade).for_each(|stream| stream.close());
        for listener in open.listeners.iter().filter_map(Weak::upgrade) {
            // Wakes the thread that waits in `accept`.
            _ = rustix::net::shutdown(&*listener, rustix::net::Shutdown::Both);
        }
    }
}

fn ended() -> io::Error {
    io::Error::other("the move's relay is closed")
}

impl Stream {
    /// Sends what the VMM writes, until the stream ends. `vmm` reads its socket.
    pub fn send_all(&self, mut vmm: impl Read, mut pacing: impl Pacing) {
        let (header, mut body) =
            (Header::plain(Kind::Relayed, self.sender.label()), Buffer::default());
        loop {
            let bytes = match vmm.read(body.refill(0, pacing.frame_bytes())) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                // A Unix socket reports a reset only after the last byte that was written to it.
                read => read.unwrap_or(0),
            };
            body.truncate(bytes);
            pacing.await_turn(&self.sender, bytes);
            if self.sender.frame(header, &mut body).is_err() {
                // `receive_all` closes the VMM's socket, once that has the peer's last bytes.
                _ = self.local.shutdown(Shutdown::Read);
                return;
            }
            // The peer closes the connection. Closing here could reset it, and lose bytes in flight.
            if bytes == 0 {
                return;
            }
        }
    }

    /// Gives the VMM what the peer sends, and closes the stream after the last of it. `vmm` writes to its
    /// socket, and is dropped before the VMM can see the end.
    pub fn receive_all(
        &self,
        mut receiver: Receiver,
        mut vmm: impl Write,
        on_received: impl Fn(usize),
    ) {
        let mut receive = || loop {
            let (_, body) = receiver.frame(&[Kind::Relayed])?;
            if body.is_empty() {
                return Ok::<_, net::Error>(());
            }
            on_received(body.len());
            if vmm.write_all(body).is_err() {
                // `send_all` tells the peer, after the VMM's last bytes.
                _ = self.local.shutdown(Shutdown::Both);
            }
        };
        if let Err(error) = receive() {
            tracing::debug!(%error, "a relayed stream broke");
        }
        drop(vmm);
        self.close();
    }

    fn close(&self) {
        _ = self.local.shutdown(Shutdown::Both);
        self.sender.close();
    }
}
