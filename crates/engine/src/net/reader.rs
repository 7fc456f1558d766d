//! Buffered reads from a socket, which decrypt TLS records if the connection has TLS.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::records::{self, Key};
use super::socket::{Socket, Wait};

/// The least that is asked of the socket, so that one read takes many messages.
const MIN_READ_BYTES: usize = 4 << 10;

/// The most that is asked of it, so that the bytes are still in the CPU's cache when they are decrypted.
const MAX_READ_BYTES: usize = 256 << 10;

pub struct SocketReader {
    intake: Intake,
    key: Option<Key>,
    /// Decrypted bytes that did not fit in the caller's buffer.
    spare: Pending,
}

/// A socket's read buffer, before decryption.
pub struct Intake {
    socket: Arc<Socket>,
    pending: Pending,
    /// The most that `pending` grows to.
    max_bytes: usize,
}

/// Most connections carry only short messages, so this starts empty and grows as it is needed.
#[derive(Default)]
struct Pending {
    bytes: Vec<u8>,
    unread: Range<usize>,
}

impl SocketReader {
    pub fn plain(socket: Arc<Socket>) -> Self {
        Self { intake: Intake::new(socket, MIN_READ_BYTES), key: None, spare: Pending::default() }
    }

    /// A reader that takes over from a finished TLS handshake.
    pub fn decrypting(intake: Intake, key: Key) -> Self {
        Self { intake, key: Some(key), spare: Pending::default() }
    }

    pub fn has_more(&self) -> bool {
        !(self.spare.unread.is_empty() && self.intake.pending.unread.is_empty())
    }

    /// Whether TLS authenticates every byte that is read.
    pub fn is_authenticated(&self) -> bool {
        self.key.is_some()
    }

    /// Reads at least one byte. The peer must be due to send all of `into`, since `SO_RCVLOWAT` is
    /// set from its length.
    pub fn read(&mut self, into: &mut [u8], wait: Wait) -> io::Result<usize> {
        let Some(key) = &mut self.key else { return self.intake.read(into, wait) };
        if self.spare.unread.is_empty() {
            let record = self.intake.record(into.len(), wait)?;
            if records::opened_bytes(record) <= into.len() {
                return key.open(record, into).map_err(io::Error::other);
            }
            self.spare.grow_to(records::opened_bytes(record));
            let len = key.open(record, &mut self.spare.bytes).map_err(io::Error::other)?;
            self.spare.unread = 0..len;
        }
        Ok(self.spare.take_into(into))
    }

    /// The room that [`read_body`](Self::read_body) needs for so many bytes.
    pub fn room_for(&self, wanted: usize) -> usize {
        if self.opens_in_room(wanted) {
            records::MAX_BYTES + records::sealed_bytes(wanted)
        } else {
            wanted
        }
    }

    fn opens_in_room(&self, wanted: usize) -> bool {
        self.key.is_some()
            && self.spare.unread.is_empty()
            && self.intake.pending.unread.len() + records::MAX_BYTES <= wanted
    }

    /// Like [`Self::read`], for up to `wanted` bytes, which go to the start of `room`. The socket fills the
    /// room itself, and each record is decrypted to a place a little before its own. That saves a pass
    /// over the bytes, and a second buffer in the cache (journal/a-drain-at-100-gbit.md).
    pub fn read_body(&mut self, room: &mut [u8], wanted: usize, wait: Wait) -> io::Result<usize> {
        let opens_in_room = self.opens_in_room(wanted);
        let Some(key) = self.key.as_mut().filter(|_| opens_in_room) else {
            return self.read(&mut room[..wanted], wait);
        };
        let Intake { socket, pending, .. } = &mut self.intake;
        let start = records::MAX_BYTES;
        let (mut opened, mut sealed) = (0, start..start + pending.take_into(&mut room[start..]));
        let outcome = loop {
            while let Some(&header) = room[sealed.clone()].first_chunk()
                && let length = records::length(header).map_err(io::Error::other)?
                && length <= sealed.len()
            {
                let record = &mut room[opened..sealed.start + length];
                opened +=
                    key.open_within(record, sealed.start - opened).map_err(io::Error::other)?;
                sealed.start += length;
            }
            // No whole record among so few bytes can hold more than is wanted.
            let due = records::sealed_bytes(wanted - opened) - sealed.len();
            let end = room.len().min(sealed.end + due.min(MAX_READ_BYTES));
            if end == sealed.end {
                break Ok(opened);
            }
            match socket.read(&mut room[sealed.end..end], due, wait) {
                Ok(read) => sealed.end += read,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && opened > 0 => {
                    break Ok(opened);
                }
                Err(error) => break Err(error),
            }
        };
        pending.replace(&room[sealed]);
        outcome
    }
}

impl Intake {
    pub fn new(socket: Arc<Socket>, max_bytes: usize) -> Self {
        Self { socket, pending: Pending::default(), max_bytes }
    }

    fn read(&mut self, into: &mut [u8], wait: Wait) -> io::Result<usize> {
        if self.pending.unread.is_empty() && into.len() >= self.pending.bytes.len() {
            return self.socket.read(into, into.len(), wait);
        }
        self.fill(1, into.len(), wait)?;
        Ok(self.pending.take_into(into))
    }

    /// The next TLS record. The peer must be due to send `expected` bytes, counting from the
    /// record's start.
    pub fn record(&mut self, expected: usize, wait: Wait) -> io::Result<&[u8]> {
        let header = self.fill(records::HEADER_BYTES, expected, wait)?.first_chunk();
        let length = records::length(*header.expect("it was filled")).map_err(io::Error::other)?;
        self.fill(length, expected, wait)?;
        Ok(self.pending.take(length))
    }

    /// Reads until `least` bytes are buffered, and returns all that are.
    fn fill(&mut self, least: usize, expected: usize, wait: Wait) -> io::Result<&[u8]> {
        self.pending.grow_to(expected.max(least).clamp(MIN_READ_BYTES, self.max_bytes));
        let Pending { bytes, unread } = &mut self.pending;
        if unread.len() < least {
            bytes.copy_within(unread.clone(), 0);
            *unread = 0..unread.len();
            while unread.end < least {
                let expected = expected.max(least) - unread.end;
                unread.end += self.socket.read(&mut bytes[unread.end..], expected, wait)?;
            }
        }
        Ok(&bytes[unread.clone()])
    }
}

impl Pending {
    fn grow_to(&mut self, bytes: usize) {
        self.bytes.resize(self.bytes.len().max(bytes), 0);
    }

    fn replace(&mut self, unread: &[u8]) {
        self.grow_to(unread.len());
        self.bytes[..unread.len()].copy_from_slice(unread);
        self.unread = 0..unread.len();
    }

    fn take(&mut self, most: usize) -> &[u8] {
        let start = self.unread.start;
        self.unread.start = self.unread.end.min(start + most);
        &self.bytes[start..self.unread.start]
    }

    fn take_into(&mut self, into: &mut [u8]) -> usize {
        let taken = self.take(into.len());
        into[..taken.len()].copy_from_slice(taken);
        taken.len()
    }
}
