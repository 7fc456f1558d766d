//! A frame on its way into a socket. Its body is encrypted where it lies, and never copied.

use std::io::{self, IoSlice};

use decant_protocol::frame::{HEADER_BYTES, Header};

use super::records::{CONTENT_BYTES, Key, Wrapping};
use super::socket::{Socket, Wait};

pub struct Parcel<'a> {
    header: [u8; HEADER_BYTES],
    pub body: &'a [u8],
    /// With TLS, one for the header and one for each piece of the body.
    wrappings: Vec<Wrapping>,
    written: usize,
}

impl<'a> Parcel<'a> {
    pub fn new(header: Header, body: &'a mut [u8], key: Option<&mut Key>) -> io::Result<Self> {
        let (mut header, mut wrappings) = (header.seal(body), Vec::new());
        if let Some(key) = key {
            for piece in [&mut header[..]].into_iter().chain(body.chunks_mut(CONTENT_BYTES)) {
                wrappings.push(key.seal(piece).map_err(io::Error::other)?);
            }
        }
        Ok(Self { header, body, wrappings, written: 0 })
    }

    /// Writes what is left of it, in one call if the socket has room.
    pub fn write(&mut self, socket: &Socket, wait: Wait) -> io::Result<()> {
        let total = HEADER_BYTES + self.body.len() + size_of_val(&self.wrappings[..]);
        while self.written < total {
            let mut slices = self.slices();
            let mut rest = &mut slices[..];
            IoSlice::advance_slices(&mut rest, self.written);
            self.written += socket.write(rest, wait)?;
        }
        Ok(())
    }

    fn slices(&self) -> Vec<IoSlice<'_>> {
        if self.wrappings.is_empty() {
            return vec![IoSlice::new(&self.header), IoSlice::new(self.body)];
        }
        let pieces = [&self.header[..]].into_iter().chain(self.body.chunks(CONTENT_BYTES));
        let records = pieces.zip(&self.wrappings);
        records.flat_map(|(piece, it)| [&it.header, piece, &it.tail]).map(IoSlice::new).collect()
    }
}
