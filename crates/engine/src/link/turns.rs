//! The writers that wait for their turn, and which of them to wake. Time is an argument.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Instant;

use super::scheduler::{FlowId, Scheduler, Turn, Writer};

/// `W` is a way to wake a writer.
pub struct Turns<W> {
    /// After any change to it, call [`Self::grant`].
    pub scheduler: Scheduler,
    queues: BTreeMap<FlowId, WaitQueue<W>>,
}

/// One flow's writers that wait for their turn. The first keeps the timer.
struct WaitQueue<W> {
    /// How to wake each, and the size of its frame.
    writers: VecDeque<(W, usize)>,
    /// When the first is to ask again.
    alarm: Option<Instant>,
    /// The session is closing, so its writers need not wait.
    is_closed: bool,
}

impl<W> Turns<W> {
    pub fn new(cap: Option<u64>, now: Instant) -> Self {
        Self { scheduler: Scheduler::new(cap, now), queues: BTreeMap::new() }
    }

    pub fn open(&mut self, to: IpAddr, cap: Option<u64>, now: Instant) -> FlowId {
        let id = self.scheduler.open(to, cap, now);
        self.queues
            .insert(id, WaitQueue { writers: VecDeque::new(), alarm: None, is_closed: false });
        id
    }

    pub fn close(&mut self, id: FlowId, now: Instant) {
        self.queues.remove(&id);
        self.scheduler.close(id, now);
    }

    pub fn set_session_closed(&mut self, id: FlowId, is_closed: bool) {
        self.queue(id).is_closed = is_closed;
    }

    /// Says whether a frame of `bytes` may be written at once. If not, its writer joins the queue.
    pub fn request(
        &mut self,
        id: FlowId,
        from: Writer,
        waker: impl FnOnce() -> W,
        bytes: usize,
        now: Instant,
    ) -> bool {
        // A frame that need not wait is no sign of a backlog, so it is never `Ready`.
        if self.queue(id).writers.is_empty() && self.scheduler.turn(id, now) == Turn::Now {
            self.scheduler.on_writer(id, from, Writer::Writing, now);
            self.scheduler.on_sent(id, bytes, now);
            return true;
        }
        self.scheduler.on_writer(id, from, Writer::Ready, now);
        self.queue(id).writers.push_back((waker(), bytes));
        false
    }

    /// Whether a writer that joined the queue has had its turn, or else how long it should sleep.
    pub fn poll(&self, id: FlowId, is_own: impl Fn(&W) -> bool) -> Turn {
        let WaitQueue { writers, alarm, .. } = &self.queues[&id];
        match (writers.iter().position(|(waker, _)| is_own(waker)), *alarm) {
            (None, _) => Turn::Now,
            (Some(0), Some(time)) => Turn::At(time),
            (Some(_), _) => Turn::Blocked,
        }
    }

    /// Wakes every writer whose turn has come, and any whose timer must be set.
    pub fn grant(&mut self, now: Instant, mut wake: impl FnMut(&W)) {
        let Self { scheduler, queues } = self;
        while queues.iter_mut().any(|(&id, queue)| queue.grant(id, scheduler, now, &mut wake)) {}
    }

    fn queue(&mut self, id: FlowId) -> &mut WaitQueue<W> {
        self.queues.get_mut(&id).expect("the flow is open")
    }
}

impl<W> WaitQueue<W> {
    /// Says whether a writer was let go.
    fn grant(
        &mut self,
        id: FlowId,
        scheduler: &mut Scheduler,
        now: Instant,
        wake: &mut impl FnMut(&W),
    ) -> bool {
        let Some((first, bytes)) = self.writers.front() else { return false };
        match if self.is_closed { Turn::Now } else { scheduler.turn(id, now) } {
            Turn::Now => {
                scheduler.on_writer(id, Writer::Ready, Writer::Writing, now);
                scheduler.on_sent(id, *bytes, now);
                wake(first);
                self.writers.pop_front();
                self.alarm = None;
                return true;
            }
            Turn::At(time) if self.alarm.is_none_or(|alarm| time < alarm || alarm <= now) => {
                self.alarm = Some(time);
                wake(first);
            }
            Turn::Blocked => _ = self.alarm.take_if(|alarm| *alarm <= now),
            Turn::At(_) => {}
        }
        false
    }
}
