//! A TCP connection, and the ways of waiting for it.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};

use crate::haste;

sockopt_impl!(LowWater, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);

/// How long to wait for the socket.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// Not at all.
    Never,
    /// Until then, in all.
    Until(Instant),
    /// This long for each bit of progress, or for ever.
    Each(Option<Duration>),
    /// For ever, and at first without sleeping.
    Eagerly,
}

/// One thread may read it while another writes.
pub struct Socket {
    stream: TcpStream,
    /// How many bytes must have come before the reader is woken.
    low_water: AtomicUsize,
}

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create(address)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    rustix::net::bind(&socket, &address)?;
    // Several migrations open all their streams at once, and a dropped SYN costs a second.
    rustix::net::listen(&socket, 4096)?;
    Ok(socket.into())
}

fn create(address: SocketAddr) -> io::Result<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    // BBR's probing shows in the tail of fault latency, and a socket that has once connected with
    // it keeps its pacing timers. Without cubic, the default will do.
    _ = sockopt::set_tcp_congestion(socket.as_fd(), "cubic");
    Ok(socket)
}

impl Socket {
    pub fn connect(address: SocketAddr, patience: Duration) -> io::Result<Self> {
        let this = Self::new(create(address)?.into())?;
        match rustix::net::connect(&this.stream, &address) {
            Err(Errno::INPROGRESS) => {
                let wait = Wait::Until(Instant::now() + patience);
                while !this.sleep(PollFlags::OUT, wait)? {}
            }
            outcome => outcome?,
        }
        this.stream.take_error()?.map_or(Ok(this), Err)
    }

    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        Ok(Self { stream, low_water: 1.into() })
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.stream.local_addr()
    }

    /// Ends the connection, and wakes the threads that wait on it.
    pub fn close(&self) {
        _ = self.stream.shutdown(Shutdown::Both);
    }

    /// Reads at least a byte. If it has to sleep, it sleeps until the `expected` bytes that are sure
    /// to come are here, instead of waking for each packet of them.
    pub fn read(&self, into: &mut [u8], expected: usize, wait: Wait) -> io::Result<usize> {
        let read = self.retry(PollFlags::IN, wait, || {
            let read = (&self.stream).read(into);
            if read.is_err() && self.low_water.swap(expected, Ordering::Relaxed) != expected {
                setsockopt(&self.stream, LowWater, &expected)?;
            }
            read
        })?;
        if read > 0 {
            Ok(read)
        } else {
            Err(io::Error::new(ErrorKind::UnexpectedEof, "it was closed"))
        }
    }

    /// Writes at least a byte.
    pub fn write(&self, parts: &[IoSlice], wait: Wait) -> io::Result<usize> {
        self.retry(PollFlags::OUT, wait, || (&self.stream).write_vectored(parts))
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
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            if matches!(wait, Wait::Eagerly)
                && began.get_or_insert_with(Instant::now).elapsed() < *haste::VIGIL
            {
                std::thread::yield_now();
            } else {
                self.sleep(ready, wait)?;
            }
        }
    }

    /// Says whether the socket is ready. If not, a signal came.
    fn sleep(&self, ready: PollFlags, wait: Wait) -> io::Result<bool> {
        let patience = match wait {
            Wait::Never => return Err(ErrorKind::WouldBlock.into()),
            Wait::Until(deadline) => {
                Some(deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?)
            }
            Wait::Each(patience) => patience,
            Wait::Eagerly => None,
        };
        let timeout = patience.and_then(|patience| Timespec::try_from(patience).ok());
        match rustix::event::poll(&mut [PollFd::new(&self.stream, ready)], timeout.as_ref()) {
            Ok(0) => Err(ErrorKind::TimedOut.into()),
            Ok(_) => Ok(true),
            Err(Errno::INTR) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}
