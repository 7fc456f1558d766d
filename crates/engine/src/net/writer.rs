//! Writes frames to a socket, with or without TLS. A frame is encrypted in place, and copied only
//! if the socket does not take all of it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};

use decant_protocol::Buffer;
use decant_protocol::frame::HEADER_BYTES;

use super::records::{CONTENT_BYTES, Key, Wrapping};
use super::socket::{Socket, Wait};

/// The most bytes buffered for the socket, besides two of the largest frames. Only a peer that
/// sends requests and never reads the answers reaches this, and its connection then fails.
const MAX_UNSENT_BYTES: usize = 4 << 20;

pub struct Writer {
    key: Option<Key>,
    /// Bytes that the socket had no room for. They go before any later frame.
    unsent: VecDeque<u8>,
    largest_body: usize,
}

impl Writer {
    pub fn new(key: Option<Key>) -> Self {
        Self { key, unsent: VecDeque::new(), largest_body: 0 }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Writes a frame, in one call if the socket has room. With [`Wait::Never`], whatever the socket
    /// does not take is kept for [`flush`](Self::flush).
    pub fn write(
        &mut self,
        socket: &Socket,
        mut header: [u8; HEADER_BYTES],
        body: &mut Buffer,
        wait: Wait,
    ) -> io::Result<()> {
        self.largest_body = self.largest_body.max(body.len());
        if self.unsent.len() > MAX_UNSENT_BYTES + 2 * self.largest_body {
            return Err(io::Error::other("the other host does not read what is sent to it"));
        }
        if self.key.as_ref().is_some_and(Key::needs_update) {
            self.update_key()?;
        }
        let sealed = self.key.as_mut().map(|key| seal(key, &mut header, body));
        let wrappings = sealed.transpose()?.unwrap_or_default();
        let mut slices: Vec<_> = if wrappings.is_empty() {
            vec![IoSlice::new(&header), IoSlice::new(body)]
        } else {
            let pieces = [&header[..]].into_iter().chain(body.chunks(CONTENT_BYTES));
            let records = pieces.zip(&wrappings);
            records
                .flat_map(|(piece, it)| [&it.header, piece, &it.tail])
                .map(IoSlice::new)
                .collect()
        };
        let mut rest = &mut slices[..];
        self.flush(socket, wait)?;
        while !rest.is_empty() && self.unsent.is_empty() {
            match socket.write(rest, wait) {
                Ok(written) => IoSlice::advance_slices(&mut rest, written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        self.unsent.reserve(rest.iter().map(|slice| slice.len()).sum());
        rest.iter().for_each(|slice| self.unsent.extend(&**slice));
        Ok(())
    }

    /// Encrypts later frames with TLS's next key.
    pub fn update_key(&mut self) -> io::Result<()> {
        let record = self.key.as_mut().map(Key::update).transpose().map_err(io::Error::other)?;
        self.unsent.extend(record.unwrap_or_default());
        Ok(())
    }

    /// Writes as much of what was kept as the socket takes.
    pub fn flush(&mut self, socket: &Socket, wait: Wait) -> io::Result<()> {
        while !self.unsent.is_empty() {
            let (front, back) = self.unsent.as_slices();
            match socket.write(&[IoSlice::new(front), IoSlice::new(back)], wait) {
                Ok(written) => drop(self.unsent.drain(..written)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        // Otherwise each stream would keep room for a frame or two that it seldom needs.
        if self.unsent.is_empty() {
            self.unsent.shrink_to_fit();
        }
        Ok(())
    }
}

/// Encrypts a frame in place: its header as one record, and its body as further ones.
fn seal(
    key: &mut Key,
    header: &mut [u8; HEADER_BYTES],
    body: &mut Buffer,
) -> io::Result<Vec<Wrapping>> {
    let mut room = [0; HEADER_BYTES + 1];
    room[..HEADER_BYTES].copy_from_slice(header);
    let first = key.seal(&mut room);
    header.copy_from_slice(&room[..HEADER_BYTES]);

    let len = body.len();
    body.append(&[0]);
    let starts = (0..len).step_by(CONTENT_BYTES);
    let others = starts.map(|start| key.seal(&mut body[start..=len.min(start + CONTENT_BYTES)]));
    let wrappings: Result<_, _> = [first].into_iter().chain(others).collect();
    body.truncate(len);
    wrappings.map_err(io::Error::other)
}
