//! Bulk streams that outlive their move, so that the next move between the same hosts need not dial them.
//!
//! # The hazard
//!
//! No frame of one move may pass for another's. Three things keep them apart:
//!
//! - TCP keeps the order, and a move's last frame on a stream is `Release`. Only a greeting may follow it.
//! - A stream changes hands only if nothing else holds its [`Sender`], so no thread of the earlier move can
//!   still write to it, or close it.
//! - Every frame names its move, and a receiver closes a connection on which another is named.
//!
//! A kept stream earns no trust by its past. It greets with the new move's ticket, like any connection, and
//! only a move whose own new control connection was shown the same certificate takes it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use decant_core::timeout;
use decant_protocol::frame::Label;
use decant_protocol::handshake::Hello;
use decant_protocol::message::ToDestination;
use rustls::pki_types::CertificateDer;

use super::{Connection, Error, Receiver, SMALL_FRAME_BYTES, Sender};
use crate::expiring::Expiring;

/// The most that a host keeps as a source, and as a destination. Twelve moves at once have 192.
pub const MAX_KEPT_STREAMS: usize = 256;

/// The other end of a connection: where it was dialled, and the certificate that it showed.
#[derive(Clone, PartialEq, Eq)]
pub struct FarEnd(SocketAddr, Option<CertificateDer<'static>>);

/// A source's idle streams.
#[derive(Default)]
pub struct KeptStreams(Expiring<(FarEnd, Connection)>);

impl KeptStreams {
    /// Ends a move's use of a stream that it dialled at `address`.
    pub fn release(&self, address: SocketAddr, stream: Connection) {
        stream.sender.tell(&ToDestination::Release);
        if stream.sender.unsent_bytes() == 0 {
            let kept = (stream.far_end(address), stream);
            self.0.keep(kept, timeout::KEPT_STREAM, MAX_KEPT_STREAMS);
        }
    }

    /// A stream to `far_end` for the move of this `label`, which has yet to greet on it.
    pub fn take(&self, far_end: &FarEnd, label: Label) -> Option<Connection> {
        std::iter::from_fn(|| self.0.take(|(end, _)| end == far_end))
            .filter(|(_, stream)| !stream.sender.is_closed())
            .find_map(|(_, stream)| stream.change_hands(label))
    }

    /// One stream to `far_end` has died unseen, so the others are likely to have.
    pub fn forget(&self, far_end: &FarEnd) {
        self.0.take_all(|(end, _)| end == far_end);
    }
}

impl Connection {
    /// Its other end, if it was dialled at `address`.
    pub fn far_end(&self, address: SocketAddr) -> FarEnd {
        FarEnd(address, self.peer.clone())
    }

    /// On a destination: waits for the greeting of the next move on a stream that was released.
    pub fn answer_again(self) -> Result<(Self, Hello), Error> {
        let deadline = Instant::now() + timeout::KEPT_STREAM + timeout::CONNECTION;
        let mut this = self.with_deadline(deadline);
        let hello = this.read_hello()?;
        let label = this.sender.label;
        let is_shared = || std::io::Error::other("the earlier move still holds the stream");
        Ok((this.change_hands(label).ok_or_else(is_shared)?, hello))
    }

    /// The connection as a new move's, or `None` if another thread still has its sender. Weak senders, and
    /// the earlier move's watch for a revocation, end here.
    fn change_hands(self, label: Label) -> Option<Self> {
        let Ok(writer) = Arc::try_unwrap(self.sender.writer) else {
            self.sender.socket.close();
            return None;
        };
        let Sender { socket, wait, .. } = self.sender;
        Some(Self {
            sender: Sender { socket, writer: writer.into(), label, relies_on_tls: false, wait },
            receiver: Receiver { label, max_body_bytes: SMALL_FRAME_BYTES, ..self.receiver },
            ..self
        })
    }
}
