//! A byte stream that one thread reads while others write.
//!
//! TLS keeps both directions in one object, so nobody may wait for the socket while holding it.
//! The socket therefore never blocks, and waiting is a `poll` between tries.

use std::io::{self, BufReader, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::sockopt;
use rustls::pki_types::CertificateDer;

/// The most that one TLS record carries.
const RECORD_BYTES: usize = 16 << 10;

/// How long to wait for the socket.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// Until then, in all.
    Until(Instant),
    /// This long for each bit of progress, or for ever.
    Each(Option<Duration>),
    /// For ever, and at first without sleeping, since waking a core takes longer than a fault should.
    Eagerly,
}

pub struct Transport {
    socket: TcpStream,
    tls: Option<Mutex<rustls::Connection>>,
    /// Keeps one thread's bytes together.
    writing: Mutex<()>,
}

impl Transport {
    /// Sets the socket up, and goes through the TLS handshake if there is one.
    pub fn open(
        socket: TcpStream,
        tls: Option<rustls::Connection>,
        wait: Wait,
    ) -> io::Result<Arc<Self>> {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        // BBR's probing shows in the tail of fault latency. Without cubic, the default will do.
        _ = sockopt::set_tcp_congestion(&socket, "cubic");
        let this = Self { socket, tls: tls.map(Mutex::new), writing: ().into() };
        if let Some(tls) = &this.tls {
            // A frame that goes to the kernel in one piece wakes its receiver less often.
            tls.lock().set_buffer_limit(Some(1 << 20));
            while tls.lock().is_handshaking() {
                let ready = if tls.lock().wants_write() { PollFlags::OUT } else { PollFlags::IN };
                match tls.lock().complete_io(&mut &this.socket) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        this.wait(ready, wait)?
                    }
                    other => drop(other?),
                }
            }
        }
        Ok(Arc::new(this))
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    pub fn peer_certificate(&self) -> Option<CertificateDer<'static>> {
        self.tls.as_ref()?.lock().peer_certificates()?.first().cloned()
    }

    pub fn write(&self, mut parts: &mut [IoSlice], wait: Wait) -> io::Result<()> {
        let _turn = self.writing.lock();
        while !parts.is_empty() {
            let taken = match &self.tls {
                None => {
                    self.retry(PollFlags::OUT, wait, || (&self.socket).write_vectored(parts))?
                }
                Some(tls) => {
                    let taken = tls.lock().writer().write_vectored(parts)?;
                    while tls.lock().wants_write() {
                        self.retry(PollFlags::OUT, wait, || {
                            tls.lock().write_tls(&mut &self.socket)
                        })?;
                    }
                    taken
                }
            };
            IoSlice::advance_slices(&mut parts, taken);
        }
        Ok(())
    }

    fn retry<T>(
        &self,
        ready: PollFlags,
        wait: Wait,
        mut attempt: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut began = None;
        loop {
            match attempt() {
                Err(error)
                    if error.kind() == ErrorKind::WouldBlock
                        && matches!(wait, Wait::Eagerly)
                        && began.get_or_insert_with(Instant::now).elapsed() < super::EAGER =>
                {
                    std::thread::yield_now()
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.wait(ready, wait)?,
                outcome => return outcome,
            }
        }
    }

    fn wait(&self, ready: PollFlags, wait: Wait) -> io::Result<()> {
        let patience = match wait {
            Wait::Until(deadline) => {
                Some(deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?)
            }
            Wait::Each(patience) => patience,
            Wait::Eagerly => None,
        };
        let timeout = patience.and_then(|patience| Timespec::try_from(patience).ok());
        match rustix::event::poll(&mut [PollFd::new(&self.socket, ready)], timeout.as_ref()) {
            Ok(0) => Err(ErrorKind::TimedOut.into()),
            Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// The reading end of a transport.
pub struct Reader {
    transport: Arc<Transport>,
    /// rustls would ask the kernel for 4 KiB at a time.
    socket: BufReader<Socket>,
}

struct Socket {
    transport: Arc<Transport>,
    /// How many bytes must have come before a `poll` returns.
    low_water: usize,
    /// How many more bytes the reader is sure to get.
    expected: usize,
}

sockopt_impl!(LowWater, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);

impl Read for Socket {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let read = (&self.transport.socket).read(into);
        // Sleep until the frame is here, instead of waking for each packet of it.
        if read.is_err() && self.low_water != self.expected {
            setsockopt(&self.transport.socket, LowWater, &self.expected)?;
            self.low_water = self.expected;
        }
        read
    }
}

impl Reader {
    pub fn new(transport: Arc<Transport>) -> Self {
        let capacity = if transport.tls.is_some() { 64 << 10 } else { 4 << 10 };
        let socket = Socket { transport: transport.clone(), low_water: 1, expected: 1 };
        Self { socket: BufReader::with_capacity(capacity, socket), transport }
    }

    pub fn read_exact(&mut self, mut into: &mut [u8], wait: Wait) -> io::Result<()> {
        let Self { transport, socket } = self;
        while !into.is_empty() {
            // TLS may already hold all but a byte of one record.
            socket.get_mut().expected = into.len().saturating_sub(RECORD_BYTES).max(1);
            let read = transport.retry(PollFlags::IN, wait, || match &transport.tls {
                None => socket.read(into),
                Some(tls) => decrypt(&mut tls.lock(), socket, into),
            });
            match read {
                Ok(0) => return Err(closed()),
                Ok(len) => into = &mut into[len..],
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Err(closed()),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

fn decrypt(
    tls: &mut rustls::Connection,
    socket: &mut impl Read,
    into: &mut [u8],
) -> io::Result<usize> {
    loop {
        match tls.reader().read(into) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            outcome => return outcome,
        }
        tls.read_tls(socket)?;
        tls.process_new_packets().map_err(io::Error::other)?;
    }
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "it was closed")
}
