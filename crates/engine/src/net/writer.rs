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
    lent: VecDeque<&'static mut [u8]>,
}

static FREE: parking_lot::Mutex<Vec<&'static mut [u8]>> = parking_lot::Mutex::new(Vec::new());

#[allow(unsafe_code)]
impl Writer {
    pub fn reclaim(&mut self, in_flight: usize) {
        if self.lent.len() > in_flight {
            FREE.lock().extend(self.lent.drain(..self.lent.len() - in_flight));
        }
    }

    /// Seals into a buffer that is lent to the socket until its batch is acknowledged.
    fn splice(&mut self, socket: &Socket, header: &[u8], body: &[u8]) -> io::Result<()> {
        use nix::libc;
        use std::io::Read;
        use std::os::fd::{AsFd, AsRawFd};
        thread_local! {
            static PIPE: (io::PipeReader, io::PipeWriter) = {
                let pipe = io::pipe().unwrap();
                assert!(unsafe { libc::fcntl(pipe.0.as_raw_fd(), libc::F_SETPIPE_SZ, 1 << 20) } > 0);
                pipe
            };
        }
        let free = FREE.lock().pop();
        let buffer = free.unwrap_or_else(|| {
            let mapping = Box::leak(Box::new(decant_memory::Mapping::anonymous(16 << 20).unwrap()));
            let all =
                unsafe { std::slice::from_raw_parts_mut(mapping.address() as *mut u8, 16 << 20) };
            let mut free = FREE.lock();
            free.extend(all.chunks_exact_mut(
                (decant_protocol::experiment!("frame").unwrap_or(512) + 160) << 10,
            ));
            free.pop().unwrap()
        });
        let mut len = 0;
        for piece in [header].into_iter().chain(body.chunks(CONTENT_BYTES)) {
            len += self.key.as_mut().unwrap().seal_into(piece, &mut buffer[len..]).unwrap();
        }
        PIPE.with(|(from, to)| {
            for part in buffer[..len].chunks(768 << 10) {
                if !self.unsent.is_empty() {
                    self.unsent.extend(part);
                    continue;
                }
                let iov = libc::iovec { iov_base: part.as_ptr() as *mut _, iov_len: part.len() };
                assert_eq!(
                    unsafe { libc::vmsplice(to.as_raw_fd(), &iov, 1, 0) },
                    part.len() as isize
                );
                let (null, fd) = (std::ptr::null_mut(), socket.as_fd().as_raw_fd());
                let sent = unsafe {
                    libc::splice(
                        from.as_raw_fd(),
                        null,
                        fd,
                        null,
                        part.len(),
                        libc::SPLICE_F_NONBLOCK,
                    )
                };
                let mut rest = vec![0; part.len() - sent.max(0) as usize];
                { from }.read_exact(&mut rest).unwrap();
                self.unsent.extend(&rest);
            }
        });
        self.lent.push_back(buffer);
        Ok(())
    }
}

impl Writer {
    pub fn new(key: Option<Key>) -> Self {
        Self { key, unsent: VecDeque::new(), largest_body: 0, lent: VecDeque::new() }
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
        if decant_protocol::experiment!("splice").is_some()
            && self.key.is_some()
            && self.unsent.is_empty()
            && header[4] == 3
            && body.len() > 64 << 10
        {
            return self.splice(socket, &header, body);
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
