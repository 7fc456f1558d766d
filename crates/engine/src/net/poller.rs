//! Waits for many connections at once, with edge-triggered `epoll`.

use std::os::fd::OwnedFd;
use std::time::Duration;

use decant_protocol::cast::narrow;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

use super::socket::Socket;

/// The token of the `eventfd`. No connection has it.
const WAKE: u64 = u64::MAX;

pub struct Poller {
    epoll: OwnedFd,
    wake: OwnedFd,
}

/// A connection has become ready. It is reported again only after a read or a write would block.
pub struct Event {
    pub token: u32,
    pub is_readable: bool,
    pub is_writable: bool,
}

impl Poller {
    pub fn new() -> std::io::Result<Self> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let wake = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        // Each write is an edge, so the counter is never read.
        epoll::add(&epoll, &wake, EventData::new_u64(WAKE), EventFlags::IN | EventFlags::ET)?;
        Ok(Self { epoll, wake })
    }

    /// Ends the present [`wait`](Self::wait), or else the next.
    pub fn wake(&self) {
        _ = rustix::io::write(&self.wake, &1u64.to_ne_bytes());
    }

    /// Watches a socket until it is dropped: for room to write, and for bytes to read if `reads`.
    pub fn add(&self, socket: &Socket, token: u32, reads: bool) -> std::io::Result<()> {
        let reads = if reads { EventFlags::IN } else { EventFlags::empty() };
        let flags = reads | EventFlags::OUT | EventFlags::ET;
        Ok(epoll::add(&self.epoll, socket, EventData::new_u64(token.into()), flags)?)
    }

    /// The kernel rounds `timeout` up to a millisecond.
    pub fn wait(&self, timeout: Duration) -> impl Iterator<Item = Event> + use<> {
        let mut events = Vec::with_capacity(64);
        let timeout = Timespec::try_from(timeout).ok();
        // It fails only if a signal interrupts it, which is as good as a timeout.
        _ = epoll::wait(&self.epoll, spare_capacity(&mut events), timeout.as_ref());
        events.retain(|event| event.data.u64() != WAKE);
        events.into_iter().map(|epoll::Event { flags, data, .. }| Event {
            token: narrow(data.u64()),
            is_readable: flags.intersects(EventFlags::IN | EventFlags::ERR | EventFlags::HUP),
            is_writable: flags.contains(EventFlags::OUT),
        })
    }
}
