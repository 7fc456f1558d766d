//! A non-blocking TCP socket: its options, timeouts and busy-polling.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use decant_protocol::cast::narrow;
use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};

use crate::link::SocketQueues;
use crate::priority;

sockopt_impl!(LowWater, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);
sockopt_impl!(UnsentLowWater, SetOnly, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, usize);
sockopt_impl!(MaxRto, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, usize);
sockopt_impl!(MinRto, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);
sockopt_impl!(MemInfo, GetOnly, libc::SOL_SOCKET, libc::SO_MEMINFO, [u32; 6]);
sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u64; 17]);
sockopt_impl!(TcpInfoWords, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 58]);

/// The socket options that bound TCP's retransmission timeout. They are new in Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const TCP_RTO_MIN_US: libc::c_int = 45;

/// The least RTO, which is just above a peer's delayed ACK. A policer drops the ends of all streams' bursts at once,
/// and with Linux's 200 ms its link then idles for most of the time. See `journal/behind-a-policer.md`.
const MIN_RTO_US: usize = 50_000;

/// The cap on the RTO, and the lowest that Linux allows. Without a cap TCP's exponential backoff
/// can keep a connection silent, after a cut, for as long again as the cut.
const MAX_RTO_MS: usize = 1000;

/// `TCP_USER_TIMEOUT`. With the RTO capped, `tcp_retries2` would end a connection after 15 s; this
/// restores the usual 15 minutes.
const USER_TIMEOUT_MS: u32 = 15 * 60 * 1000;

/// How long to wait for the socket.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// Do not wait: fail with `WouldBlock`.
    Never,
    /// Wait until this deadline, whatever the progress.
    Until(Instant),
    /// Wait this long after each byte of progress; `None` is for ever.
    Each(Option<Duration>),
    /// Busy-poll, and then wait for ever.
    Eagerly,
}

/// TCP's counts of a connection's bytes, which rise while a frame is only partly through.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// Those that the peer's kernel has acknowledged.
    pub delivered: u64,
    pub received: u64,
}

/// A TCP socket. One thread may read it while another writes.
pub struct Socket {
    stream: TcpStream,
    /// `SO_RCVLOWAT`: how many bytes must have arrived before the reader is woken.
    low_water: AtomicUsize,
    /// The frame size that `TCP_NOTSENT_LOWAT` is set for.
    frame_bytes: AtomicUsize,
    busy_poll: priority::BusyPoll,
}

/// Opens a port for migration connections.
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
    // Ask for CUBIC: BBR's probing shows in the tail of fault latency, and a socket that has once
    // connected with BBR keeps its pacing timers. If CUBIC is missing, the default will do.
    _ = sockopt::set_tcp_congestion(socket.as_fd(), "cubic");
    Ok(socket)
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Socket {
    pub fn connect(address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let this = Self::new(create(address)?.into())?;
        this.retry(PollFlags::OUT, Wait::Until(Instant::now() + timeout), || {
            match rustix::net::connect(&this.stream, &address) {
                Err(Errno::INPROGRESS | Errno::ALREADY) => Err(ErrorKind::WouldBlock.into()),
                outcome => Ok(outcome?),
            }
        })?;
        Ok(this)
    }

    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        _ = setsockopt(&stream, MinRto, &MIN_RTO_US);
        if setsockopt(&stream, MaxRto, &MAX_RTO_MS).is_ok() {
            sockopt::set_tcp_user_timeout(&stream, USER_TIMEOUT_MS)?;
        }
        Ok(Self {
            stream,
            low_water: 1.into(),
            frame_bytes: 0.into(),
            busy_poll: Default::default(),
        })
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.stream.local_addr()
    }

    /// Ends the connection, and wakes the threads that wait on it.
    pub fn close(&self) {
        _ = self.stream.shutdown(Shutdown::Both);
    }

    /// Waits until the peer has sent something, and leaves that unread.
    pub fn await_first_byte(&self, wait: Wait) -> io::Result<()> {
        match self.retry(PollFlags::IN, wait, || self.stream.peek(&mut [0]))? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    /// Reads at least a byte. If it has to sleep, it sleeps until the `expected` bytes that the
    /// peer is due to send have arrived (`SO_RCVLOWAT`), instead of waking for each packet.
    pub fn read(&self, into: &mut [u8], expected: usize, wait: Wait) -> io::Result<usize> {
        let read = self.retry(PollFlags::IN, wait, || {
            (&self.stream).read(into).or_else(|dry| self.set_low_water(expected).and(Err(dry)))
        })?;
        if read > 0 {
            Ok(read)
        } else {
            Err(io::Error::new(ErrorKind::UnexpectedEof, "it was closed"))
        }
    }

    fn set_low_water(&self, bytes: usize) -> io::Result<()> {
        if self.low_water.swap(bytes, Ordering::Relaxed) != bytes {
            setsockopt(&self.stream, LowWater, &bytes)?;
        }
        Ok(())
    }

    /// Whether either end has closed the connection, though bytes may be left to read.
    pub fn is_closed(&self) -> bool {
        let mut socket = [PollFd::new(&self.stream, PollFlags::RDHUP)];
        rustix::event::poll(&mut socket, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }

    /// Linux wakes a writer when half of `TCP_NOTSENT_LOWAT` is free, which is then one frame.
    pub fn limit_unsent(&self, frame_bytes: usize) {
        if self.frame_bytes.swap(frame_bytes, Ordering::Relaxed) != frame_bytes {
            // Without the limit, the socket only buffers more.
            _ = setsockopt(&self.stream, UnsentLowWater, &(2 * frame_bytes));
        }
    }

    /// Whether a write would not block. If it would, `epoll` reports when that changes.
    pub fn has_room(&self) -> bool {
        !self.sleep(PollFlags::OUT, Some(Duration::ZERO)).unwrap_or(false)
    }

    pub fn queues(&self) -> SocketQueues {
        let counts = getsockopt(&self.stream, MemInfo).unwrap_or_default();
        let count = |index: i32| counts[narrow::<usize, _>(index)] as usize;
        SocketQueues {
            qdisc: count(libc::SK_MEMINFO_WMEM_ALLOC),
            unacknowledged: count(libc::SK_MEMINFO_WMEM_QUEUED),
        }
    }

    pub fn traffic(&self) -> Traffic {
        // `struct tcp_info` as far as `tcpi_bytes_acked` and `tcpi_bytes_received`.
        let [.., delivered, received] = getsockopt(&self.stream, TcpInfo).unwrap_or_default();
        Traffic { delivered, received }
    }

    /// Whether the peer has closed TCP's window, since it does not read fast enough. This takes the socket's lock.
    pub fn is_peer_full(&self) -> bool {
        // `struct tcp_info`, with `tcpi_snd_mss`, as far as `tcpi_snd_wnd`.
        getsockopt(&self.stream, TcpInfoWords)
            .is_ok_and(|[_, _, _, _, segment, .., window]| window < segment)
    }

    /// From now on has TCP ask the peer's kernel every second, with no backoff, while the socket holds nothing.
    /// Gives the time since that kernel last acknowledged anything.
    pub fn probe_peer(&self) -> io::Result<Duration> {
        const INTERVAL: Duration = Duration::from_secs(1);
        if !sockopt::socket_keepalive(&self.stream)? {
            // This first, or nine unanswered probes would end the connection.
            sockopt::set_tcp_user_timeout(&self.stream, USER_TIMEOUT_MS)?;
            sockopt::set_tcp_keepintvl(&self.stream, INTERVAL)?;
            sockopt::set_tcp_keepidle(&self.stream, INTERVAL)?;
            sockopt::set_socket_keepalive(&self.stream, true)?;
        }
        // `tcpi_last_ack_recv`
        Ok(Duration::from_millis(getsockopt(&self.stream, TcpInfoWords)?[14].into()))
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
        let mut is_last_try = false;
        loop {
            if matches!(wait, Wait::Until(deadline) if Instant::now() >= deadline) {
                return Err(ErrorKind::TimedOut.into());
            }
            match attempt() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            let timeout = match wait {
                Wait::Never => return Err(ErrorKind::WouldBlock.into()),
                _ if is_last_try => return Err(ErrorKind::TimedOut.into()),
                Wait::Until(deadline) => Some(deadline.saturating_duration_since(Instant::now())),
                Wait::Each(timeout) => timeout,
                Wait::Eagerly => {
                    let began = Instant::now();
                    _ = self.watch(ready)? || self.sleep(ready, None)?;
                    self.busy_poll.on_waited(began.elapsed());
                    continue;
                }
            };
            // After a timeout, try once more: bytes below `SO_RCVLOWAT` wake nobody, but count as
            // progress.
            is_last_try = self.sleep(ready, timeout)?;
        }
    }

    /// Busy-polls with `poll(2)`, and returns whether the socket became `ready`. Polling with reads
    /// would take the socket's lock, and put a writer to sleep.
    fn watch(&self, ready: PollFlags) -> io::Result<bool> {
        let began = Instant::now();
        while began.elapsed() < self.busy_poll.limit() {
            if !self.sleep(ready, Some(Duration::ZERO))? {
                return Ok(true);
            }
            std::thread::yield_now();
        }
        Ok(false)
    }

    /// Sleeps until the socket may be `ready`, and says whether `timeout` ran out first.
    fn sleep(&self, ready: PollFlags, timeout: Option<Duration>) -> io::Result<bool> {
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        match rustix::event::poll(&mut [PollFd::new(&self.stream, ready)], timeout.as_ref()) {
            Ok(events) => Ok(events == 0),
            Err(Errno::INTR) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair() -> (Socket, TcpStream) {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let socket = Socket::connect(listener.local_addr().unwrap(), Duration::from_secs(60));
        (socket.unwrap(), listener.accept().unwrap().0)
    }

    #[test]
    fn a_lost_packet_is_sent_again_sooner_than_by_default_where_linux_allows() {
        let (socket, peer) = pair();
        let [own_rto, default_rto] =
            [&socket.stream, &peer].map(|stream| getsockopt(stream, TcpInfoWords).unwrap()[2]);
        let is_allowed = setsockopt(&peer, MaxRto, &MAX_RTO_MS).is_ok();
        assert_eq!(own_rto <= default_rto / 2, is_allowed, "{own_rto} and {default_rto} us");
    }

    #[test]
    fn a_trickle_is_not_silence() {
        let (socket, mut peer) = pair();
        let wait = Wait::Each(Some(Duration::from_secs(2)));
        std::thread::scope(|scope| {
            let read = scope.spawn(|| socket.read(&mut [0; 1000], 1000, wait));
            while socket.low_water.load(Ordering::Relaxed) == 1 {
                std::thread::yield_now();
            }
            std::thread::sleep(Duration::from_millis(20));
            peer.write_all(b"a").unwrap();
            assert_eq!(read.join().unwrap().unwrap(), 1);
        });
    }

    #[test]
    fn bytes_are_counted_before_they_are_read() {
        let (socket, mut peer) = pair();
        let before = socket.traffic();
        socket.write(&[IoSlice::new(&[0; 700])], Wait::Each(None)).unwrap();
        peer.read_exact(&mut [0; 700]).unwrap();
        // This also acknowledges what it has read.
        peer.write_all(&[0; 300]).unwrap();
        socket.read(&mut [0], 1, Wait::Each(None)).unwrap();
        let after = socket.traffic();
        assert_eq!(after.delivered - before.delivered, 700);
        assert_eq!(after.received - before.received, 300);
    }

    #[test]
    fn a_peer_that_does_not_read_is_seen_to_be_full() {
        let (socket, _peer) = pair();
        assert!(!socket.is_peer_full());
        let deadline = Instant::now() + Duration::from_secs(60);
        while !socket.is_peer_full() {
            assert!(Instant::now() < deadline);
            _ = socket
                .write(&[IoSlice::new(&[0; 4096])], Wait::Each(Some(Duration::from_millis(1))));
        }
    }

    #[test]
    fn a_deadline_holds_for_a_peer_that_never_stops_talking() {
        let (socket, mut peer) = pair();
        peer.write_all(b"ab").unwrap();
        socket.read(&mut [0], 1, Wait::Each(None)).unwrap();
        let late = socket.read(&mut [0], 1, Wait::Until(Instant::now()));
        assert_eq!(late.unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
