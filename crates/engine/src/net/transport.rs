//! The two directions of a byte stream, with or without TLS.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;

use rustls::pki_types::CertificateDer;

use super::records::{self, Key};
use super::socket::{Socket, Wait};

/// The most to take from the kernel at once. It is decrypted while it is still in the cache.
const INTAKE_BYTES: usize = 128 << 10;

pub struct Writer {
    socket: Arc<Socket>,
    key: Option<Key>,
    sealed: Vec<u8>,
}

pub struct Reader {
    intake: Intake,
    key: Option<Key>,
    /// The contents of a record that had more than was asked for.
    spare: Buffer,
}

/// Bytes from the socket.
struct Intake {
    socket: Arc<Socket>,
    buffer: Buffer,
}

struct Buffer {
    bytes: Vec<u8>,
    unread: Range<usize>,
}

/// Goes through the TLS handshake if there is one, and gives the peer's certificate too.
pub fn open(
    socket: &Arc<Socket>,
    tls: Option<rustls::Connection>,
    wait: Wait,
) -> io::Result<(Writer, Reader, Option<CertificateDer<'static>>)> {
    let room = if tls.is_some() { INTAKE_BYTES } else { 4 << 10 };
    let intake = Intake { socket: socket.clone(), buffer: Buffer::new(room) };
    let mut reader = Reader { intake, key: None, spare: Buffer::new(records::MAX_BYTES) };
    let mut writer = Writer { socket: socket.clone(), key: None, sealed: Vec::new() };
    let Some(mut tls) = tls else { return Ok((writer, reader, None)) };

    shake_hands(&mut tls, &mut reader.intake, wait)?;
    let certificate = tls.peer_certificates().and_then(|chain| chain.first().cloned());
    let secrets = tls.dangerous_extract_secrets().map_err(io::Error::other)?;
    (writer.key, reader.key) = (Some(Key::new(secrets.tx)), Some(Key::new(secrets.rx)));
    Ok((writer, reader, certificate))
}

/// rustls gets one record at a time, so that it swallows nothing that follows the handshake.
fn shake_hands(tls: &mut rustls::Connection, intake: &mut Intake, wait: Wait) -> io::Result<()> {
    let mut outcome = Ok(());
    loop {
        // After a failure, this is the alert that tells the peer why.
        let mut flight = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut flight)?;
        }
        let written = intake.socket.write_all(&mut [IoSlice::new(&flight)], wait);
        outcome.and(written)?;
        if !tls.is_handshaking() {
            return Ok(());
        }
        let mut record = intake.record(1, wait)?;
        while tls.read_tls(&mut record)? > 0 && !record.is_empty() {}
        outcome = tls.process_new_packets().map(drop).map_err(io::Error::other);
    }
}

impl Writer {
    /// Gives a frame to the kernel in one piece, which wakes its receiver less often.
    pub fn write(&mut self, header: &[u8], body: &[u8], wait: Wait) -> io::Result<()> {
        let Some(key) = &mut self.key else {
            return self.socket.write_all(&mut [IoSlice::new(header), IoSlice::new(body)], wait);
        };
        let middle = records::sealed_bytes(header.len());
        let end = middle + records::sealed_bytes(body.len());
        self.sealed.resize(self.sealed.len().max(end), 0);
        key.seal(header, &mut self.sealed[..middle]).map_err(io::Error::other)?;
        key.seal(body, &mut self.sealed[middle..end]).map_err(io::Error::other)?;
        self.socket.write_all(&mut [IoSlice::new(&self.sealed[..end])], wait)
    }
}

impl Reader {
    pub fn read_exact(&mut self, mut into: &mut [u8], wait: Wait) -> io::Result<()> {
        while !into.is_empty() {
            let len = self.read(into, wait)?;
            into = &mut into[len..];
        }
        Ok(())
    }

    /// Fills some of `into`, all of which is sure to come.
    fn read(&mut self, into: &mut [u8], wait: Wait) -> io::Result<usize> {
        let Some(key) = &mut self.key else { return self.intake.read(into, wait) };
        if self.spare.unread.is_empty() {
            let record = self.intake.record(into.len(), wait)?;
            if records::opened_bytes(record) <= into.len() {
                return key.open(record, into).map_err(io::Error::other);
            }
            let len = key.open(record, &mut self.spare.bytes).map_err(io::Error::other)?;
            self.spare.unread = 0..len;
        }
        Ok(self.spare.take_into(into))
    }
}

impl Intake {
    fn read(&mut self, into: &mut [u8], wait: Wait) -> io::Result<usize> {
        if self.buffer.unread.is_empty() && into.len() >= self.buffer.bytes.len() {
            return self.socket.read(into, into.len(), wait);
        }
        self.fill(1, into.len(), wait)?;
        Ok(self.buffer.take_into(into))
    }

    /// The next TLS record. At least `expected` bytes are sure to come, counting from its start.
    fn record(&mut self, expected: usize, wait: Wait) -> io::Result<&[u8]> {
        let header = self.fill(records::HEADER_BYTES, expected, wait)?.first_chunk();
        let length = records::length(*header.expect("it was filled")).map_err(io::Error::other)?;
        self.fill(length, expected, wait)?;
        Ok(self.buffer.take(length))
    }

    /// Gives all that is unread, once that is `least` bytes.
    fn fill(&mut self, least: usize, expected: usize, wait: Wait) -> io::Result<&[u8]> {
        let Buffer { bytes, unread } = &mut self.buffer;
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

impl Buffer {
    fn new(room: usize) -> Self {
        Self { bytes: vec![0; room], unread: 0..0 }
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
