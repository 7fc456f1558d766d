//! The [`Source`] state machine under its lock, with the sockets that its connection ids stand for.
//! A worker leases a stream for one frame.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use decant_core::TooLate;
use decant_core::source::Source;
use decant_core::timeout::TICK;
use decant_protocol::{BatchId, StreamId};
use parking_lot::{Mutex, MutexGuard};

use crate::Error;
use crate::link::SocketQueues;
use crate::moves::Cancel;
use crate::net::{self, Poller, Sender};

/// A socket that holds no more than this holds only pings.
const EMPTY_SOCKET_BYTES: usize = 8 << 10;

/// The longest that a switchover waits for the sockets to empty.
const MAX_EMPTYING: Duration = Duration::from_secs(3);

/// So many workers may make frames for one stream at once. Its writer keeps what the socket has no room for.
pub const MAX_LEASES: usize = 4;

/// Any thread may pass it events. Only the runner carries out its actions.
pub struct Machine {
    /// What the runner waits on.
    pub poller: Poller,
    /// The pool's latest word on that, so that a page fault need not wait for the lock.
    pub doubts_answers: AtomicBool,
    connections: Mutex<Connections>,
}

pub struct Connections {
    pub source: Source,
    /// Set when a worker has parked because no stream had room. The flag says whether its batch is
    /// a retransmission.
    unserved: Option<bool>,
    /// The size of the frames that workers are making, which the window counts as in flight.
    leased_bytes: usize,
    sockets: BTreeMap<StreamId, Socket>,
}

struct Socket {
    sender: Sender,
    /// Whether the socket would take a whole frame. A write clears this, and `epoll` or the worker
    /// sets it.
    has_room: bool,
    leases: usize,
    /// How many bytes TCP had delivered when that was last read.
    delivered: Option<u64>,
}

/// A stream that one worker may write one frame to.
pub struct Lease {
    pub stream: StreamId,
    pub sender: Sender,
    pub is_bulk: bool,
    bytes: usize,
}

/// How full the send buffers of the usable streams are.
#[derive(Clone, Copy, Default)]
pub struct Backpressure {
    pub streams: usize,
    /// Those that hold a frame or more that TCP has yet to send, or that the window keeps idle.
    pub full: usize,
    /// Those that have room and no worker.
    pub free: usize,
    /// Another worker could have a lease too.
    pub has_more: bool,
}

impl Backpressure {
    /// Whether the network is what limits the move.
    pub fn is_full(self) -> bool {
        self.full > 0 && 4 * self.full >= self.streams
    }

    /// Whether the workers are not keeping up.
    pub fn is_starving(self) -> bool {
        2 * self.free >= self.streams
    }
}

impl Machine {
    pub fn new(source: Source) -> Result<Arc<Self>, Error> {
        let connections =
            Connections { source, unserved: None, leased_bytes: 0, sockets: BTreeMap::new() }
                .into();
        let poller = Poller::new().map_err(net::Error::from)?;
        Ok(Arc::new(Self { poller, doubts_answers: false.into(), connections }))
    }

    pub fn lock(&self) -> MutexGuard<'_, Connections> {
        self.connections.lock()
    }

    /// Waits while TCP delivers what the sockets still hold. A late acknowledgement settles a batch whose
    /// retransmission is still on its way, and the device state would share a slow link with all those.
    ///
    /// It keeps those that are `stuck` for the next call. A wait for them in each round would keep the rounds
    /// from getting shorter.
    pub fn await_empty_sockets(&self, min_rtt: Duration, stuck: &mut StuckSockets) {
        let mut emptying = Emptying::new(min_rtt, stuck, Instant::now());
        loop {
            let sockets = self.lock().senders();
            let fills = sockets.into_iter().map(|(id, sender)| Fill {
                id,
                held: sender.queues().unacknowledged,
                delivered: sender.traffic().delivered,
            });
            if !emptying.goes_on(&Vec::from_iter(fills), Instant::now()) {
                return;
            }
            std::thread::sleep(TICK / 10);
        }
    }

    pub fn on_broken(&self, id: StreamId, error: net::Error) {
        tracing::debug!(id = id.0, %error, "a connection ended");
        self.lock().source.on_broken(id, Error::from(error).into(), Instant::now());
    }
}

impl Cancel for Machine {
    fn cancel(&self) -> Result<(), TooLate> {
        self.lock().source.cancel(Instant::now())?;
        self.poller.wake();
        Ok(())
    }

    fn stop_waiting(&self) {
        self.lock().source.stop_waiting(Instant::now());
        self.poller.wake();
    }

    fn abandon(&self, cause: decant_core::Cause) {
        let source = &mut self.lock().source;
        if !source.status().is_committed {
            source.handle(decant_core::source::Input::Failed(cause), Instant::now());
            self.poller.wake();
        }
    }
}

impl Connections {
    pub fn add(&mut self, id: StreamId, sender: Sender) {
        self.sockets.insert(id, Socket { sender, has_room: true, leases: 0, delivered: None });
    }

    pub fn remove(&mut self, id: StreamId) -> Option<Sender> {
        self.sockets.remove(&id).map(|socket| socket.sender)
    }

    pub fn remove_all(&mut self) -> Vec<Sender> {
        std::mem::take(&mut self.sockets).into_values().map(|socket| socket.sender).collect()
    }

    pub fn sender(&self, id: StreamId) -> Option<Sender> {
        self.sockets.get(&id).map(|socket| socket.sender.clone())
    }

    pub fn control(&self) -> Option<Sender> {
        self.sender(self.source.pool()?.control())
    }

    pub fn senders(&self) -> Vec<(StreamId, Sender)> {
        self.sockets.iter().map(|(&id, socket)| (id, socket.sender.clone())).collect()
    }

    /// Leases the stream with the shortest queue, among those that have room and the fewest workers.
    /// Workers that compress spend little of their time on writing, so they `may_share` a stream.
    pub fn lease(
        &mut self,
        is_retransmission: bool,
        may_share: bool,
        bytes: usize,
        now: Instant,
    ) -> (Option<Lease>, Backpressure) {
        let Some(pool) = self.source.pool() else { return Default::default() };
        let all = pool.carriers(is_retransmission, now);
        let carriers = pool.within_window(all.clone(), is_retransmission, self.leased_bytes);
        let leases = |id: &StreamId| {
            let most = if may_share && pool.is_proven_bulk(*id) { MAX_LEASES } else { 1 };
            self.sockets.get(id).filter(|it| it.has_room && it.leases < most).map(|it| it.leases)
        };
        let fewest = carriers.iter().filter_map(leases).min();
        let best = carriers.iter().filter(|id| fewest.is_some() && leases(id) == fewest);
        let stream = pool.least_queued(best.copied(), now);
        let has_more = carriers.iter().any(|id| Some(*id) != stream && leases(id).is_some());
        self.unserved = stream.is_none().then_some(is_retransmission);
        let lease = stream.map(|stream| {
            let socket = self.sockets.get_mut(&stream).expect("it is free");
            socket.leases += 1;
            self.leased_bytes += bytes;
            Lease { stream, sender: socket.sender.clone(), is_bulk: pool.is_bulk(stream), bytes }
        });
        let sockets = carriers.iter().filter_map(|id| self.sockets.get(id));
        let full = sockets.filter(|socket| !socket.has_room && socket.leases == 0).count();
        // A window that the frames being made fill is no sign of a full network.
        let admitted = if carriers.len() < all.len() {
            pool.within_window(all.clone(), is_retransmission, 0).len()
        } else {
            all.len()
        };
        let full = full + all.len().saturating_sub(admitted);
        let free = self.free(&carriers).count();
        (lease, Backpressure { streams: all.len(), full, free, has_more })
    }

    /// A frame of `bytes` is about to be written. Says whether its stream may still carry it.
    pub fn begin_write(&mut self, lease: &Lease, batch: BatchId, bytes: usize) -> bool {
        self.sockets.entry(lease.stream).and_modify(|socket| socket.has_room = false);
        self.source.on_sent(lease.stream, batch, bytes, Instant::now())
    }

    pub fn release(&mut self, lease: &Lease, has_room: bool) {
        self.leased_bytes -= lease.bytes;
        if let Some(socket) = self.sockets.get_mut(&lease.stream) {
            socket.leases -= 1;
            socket.has_room |= has_room;
        }
    }

    /// Tells the machine which of the connections that it watches are only slow.
    pub fn read_traffic(&mut self, now: Instant) {
        for (&id, socket) in &mut self.sockets {
            let delivered = self.source.is_watched(id).then(|| socket.sender.traffic().delivered);
            let before = std::mem::replace(&mut socket.delivered, delivered);
            // The kernel of an agent that is frozen takes bytes too, but only until its buffer is full.
            if before.zip(delivered).is_some_and(|(before, after)| after > before) {
                self.source.on_draining(id, now);
            }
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
        let Some((is_retransmission, pool)) = self.unserved.zip(self.source.pool()) else {
            return false;
        };
        let carriers = pool.carriers(is_retransmission, now);
        let carriers = pool.within_window(carriers, is_retransmission, self.leased_bytes);
        let has_stream = self.free(&carriers).next().is_some();
        self.unserved.take_if(|_| has_stream).is_some()
    }

    fn free(&self, carriers: &[StreamId]) -> impl Iterator<Item = StreamId> {
        let is_free = |socket: &Socket| socket.has_room && socket.leases == 0;
        carriers.iter().copied().filter(move |id| self.sockets.get(id).is_some_and(is_free))
    }
}

/// The sockets that did not empty, and how many bytes TCP had delivered on each by then.
pub type StuckSockets = BTreeMap<StreamId, u64>;

/// How many bytes a socket holds, and how many TCP has delivered on it.
struct Fill {
    id: StreamId,
    held: usize,
    delivered: u64,
}

/// Decides for how long to wait for the sockets to empty. It reads no clock.
struct Emptying<'a> {
    /// The least that they have held together, and since when.
    least: (usize, Instant),
    stuck: &'a mut StuckSockets,
    patience: Duration,
    deadline: Instant,
}

impl<'a> Emptying<'a> {
    fn new(min_rtt: Duration, stuck: &'a mut StuckSockets, now: Instant) -> Self {
        let patience = 5 * TICK + 2 * min_rtt;
        Self { least: (usize::MAX, now), stuck, patience, deadline: now + MAX_EMPTYING }
    }

    /// Stuck sockets leave the link free, and so does one slow one. One is stuck only until it delivers again.
    fn goes_on(&mut self, sockets: &[Fill], now: Instant) -> bool {
        let busy = || sockets.iter().filter(|it| it.held > EMPTY_SOCKET_BYTES);
        let held = busy().map(|it| it.held).sum();
        if held < self.least.0 {
            self.least = (held, now);
        }
        let have_stopped = now >= self.least.1 + self.patience;
        let stuck =
            busy().filter(|it| have_stopped || self.stuck.get(&it.id) == Some(&it.delivered));
        *self.stuck = stuck.map(|it| (it.id, it.delivered)).collect();
        busy().count() > self.stuck.len() + 1 && now < self.deadline
    }
}

/// The total bytes that `senders` have queued in the kernel.
pub fn socket_queues(senders: &[Sender]) -> SocketQueues {
    senders.iter().map(Sender::queues).fold(SocketQueues::default(), std::ops::Add::add)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many ms the switchover waits for sockets of 100 kB that lose so many bytes each ms.
    fn wait_ms(rates: &[usize]) -> usize {
        wait(rates, 0, &mut StuckSockets::new()).0
    }

    /// The same if each has `delivered` so much and some are known to be stuck, and how many are afterwards.
    fn wait(rates: &[usize], delivered: usize, stuck: &mut StuckSockets) -> (usize, usize) {
        let start = Instant::now();
        let mut emptying = Emptying::new(Duration::ZERO, stuck, start);
        let is_over = |&ms: &usize| {
            let fills = (0..).zip(rates).map(|(id, rate)| {
                let gone = 100_000.min(rate * ms);
                Fill {
                    id: StreamId(id),
                    held: 100_000 - gone,
                    delivered: (delivered + gone) as u64,
                }
            });
            !emptying.goes_on(&Vec::from_iter(fills), start + Duration::from_millis(ms as u64))
        };
        ((0..60_000).find(is_over).unwrap(), stuck.len())
    }

    #[test]
    fn only_one_round_waits_for_sockets_that_are_stuck() {
        let stuck = &mut StuckSockets::new();
        assert_eq!(wait(&[0; 14], 0, stuck), (100, 14));
        assert_eq!(wait(&[0; 14], 0, stuck), (0, 14));
        assert_eq!(wait(&[], 0, stuck), (0, 0));
        assert_eq!(wait(&[0, 0], 0, stuck), (100, 2));
        assert_eq!(wait(&[0, 0, 100, 100], 0, stuck), (919, 2));
    }

    #[test]
    fn c14_sockets_that_were_stuck_once_are_waited_for_when_they_deliver_again() {
        let stuck = &mut StuckSockets::new();
        assert_eq!(wait(&[0; 16], 0, stuck), (100, 16));
        assert_eq!(wait(&[100; 16], 500_000, stuck), (919, 0));
    }

    #[test]
    fn the_switchover_waits_for_sockets_that_empty_but_not_for_one_nor_for_stuck_ones_nor_for_ever()
    {
        let rates: [&[usize]; 4] = [&[100; 16], &[1, 100_000, 100_000], &[0; 16], &[1; 16]];
        assert_eq!(rates.map(wait_ms), [919, 1, 100, 3000]);
    }
}
