//! One session's sockets, and the [`Pool`] that tracks their health. A worker leases a stream for
//! one frame.

use std::collections::BTreeMap;
use std::time::Instant;

use decant_protocol::StreamId;

use super::pool::Pool;
use crate::link::SocketQueues;
use crate::net::{self, Sender};

pub struct Connections {
    pub pool: Pool,
    /// Why the control connection broke.
    pub control_error: Option<net::Error>,
    /// Set when a worker has parked because no stream had room. The flag says whether its batch is
    /// a retransmission.
    unserved: Option<bool>,
    sockets: BTreeMap<StreamId, Socket>,
}

/// A connection of the session. Dropping it closes the connection.
struct Socket {
    sender: Sender,
    /// Whether the socket would take a whole frame. A lease clears this, and `epoll` or the worker
    /// sets it.
    has_room: bool,
    is_leased: bool,
}

/// A stream that one worker may write one frame to.
pub struct Lease {
    pub stream: StreamId,
    pub sender: Sender,
    pub is_control: bool,
}

/// How the sockets of the usable streams stand.
#[derive(Clone, Copy, Default)]
pub struct Backpressure {
    /// A quarter or more are full, so the network is what limits the move.
    pub is_full: bool,
    /// Half or more have room and no worker, so the workers are not keeping up.
    pub is_starving: bool,
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.sender.close();
    }
}

impl Connections {
    pub fn new(pool: Pool) -> Self {
        Self { pool, control_error: None, unserved: None, sockets: BTreeMap::new() }
    }

    pub fn add(&mut self, id: StreamId, sender: Sender) {
        self.sockets.insert(id, Socket { sender, has_room: true, is_leased: false });
    }

    pub fn remove(&mut self, id: StreamId) {
        self.sockets.remove(&id);
    }

    pub fn remove_all(&mut self) {
        self.sockets.clear();
    }

    pub fn sender(&self, id: StreamId) -> Option<Sender> {
        self.sockets.get(&id).map(|socket| socket.sender.clone())
    }

    pub fn control(&self) -> Option<Sender> {
        self.sender(self.pool.control())
    }

    pub fn senders(&self) -> Vec<Sender> {
        self.sockets.values().map(|socket| socket.sender.clone()).collect()
    }

    /// A connection has broken.
    pub fn on_error(&mut self, id: StreamId, error: net::Error, now: Instant) {
        tracing::debug!(id = id.0, %error, "a connection ended");
        if id == self.pool.control() {
            self.control_error = Some(error);
        }
        self.pool.close(id, now);
    }

    /// Leases the stream with the fewest batches in flight, among those that have room.
    pub fn lease(
        &mut self,
        is_retransmission: bool,
        now: Instant,
    ) -> (Option<Lease>, Backpressure) {
        let carriers = self.pool.carriers(is_retransmission, now);
        let stream = self.free(&carriers).min_by_key(|&id| self.pool.batches_in_flight(id));
        self.unserved = stream.is_none().then_some(is_retransmission);
        let lease = stream.map(|stream| {
            let socket = self.sockets.get_mut(&stream).expect("it is free");
            (socket.has_room, socket.is_leased) = (false, true);
            let is_control = stream == self.pool.control();
            Lease { stream, sender: socket.sender.clone(), is_control }
        });
        let sockets = carriers.iter().filter_map(|id| self.sockets.get(id));
        let full = sockets.filter(|socket| !(socket.has_room || socket.is_leased)).count();
        let backpressure = Backpressure {
            is_full: full > 0 && 4 * full >= carriers.len(),
            is_starving: lease.is_some() && 2 * self.free(&carriers).count() >= carriers.len(),
        };
        (lease, backpressure)
    }

    pub fn release(&mut self, lease: &Lease, has_room: bool) {
        if let Some(socket) = self.sockets.get_mut(&lease.stream) {
            socket.is_leased = false;
            socket.has_room |= has_room;
        }
    }

    pub fn on_room(&mut self, id: StreamId) {
        if let Some(socket) = self.sockets.get_mut(&id) {
            socket.has_room = true;
        }
    }

    /// Whether a worker that parked for lack of a stream would find one now. It returns true only
    /// once for each such worker.
    pub fn can_serve_worker(&mut self, now: Instant) -> bool {
        let Some(is_retransmission) = self.unserved else { return false };
        let has_stream = self.free(&self.pool.carriers(is_retransmission, now)).next().is_some();
        self.unserved.take_if(|_| has_stream).is_some()
    }

    fn free(&self, carriers: &[StreamId]) -> impl Iterator<Item = StreamId> {
        let is_free = |socket: &Socket| socket.has_room && !socket.is_leased;
        carriers.iter().copied().filter(move |id| self.sockets.get(id).is_some_and(is_free))
    }
}

/// The total bytes that `senders` have queued in the kernel.
pub fn socket_queues(senders: &[Sender]) -> SocketQueues {
    senders.iter().map(Sender::queues).fold(SocketQueues::default(), |sum, it| SocketQueues {
        qdisc: sum.qdisc + it.qdisc,
        unacknowledged: sum.unacknowledged + it.unacknowledged,
    })
}
