//! One session's open connections: which is the control connection, and which gets the next batch.
//!
//! With the `failover` feature any connection can do the work of any other, so a move goes on for
//! as long as one of them works. Each has a writer thread, which takes its [`Job`]s from here.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use decant_protocol::backlog::Batch;
use decant_protocol::handshake::Lane;
use decant_protocol::message::ToDestination;
use decant_protocol::{BatchId, StreamId};

use super::watchdog::Watchdog;
use crate::link::SocketQueues;
use crate::net::Sender;

pub enum Job {
    Send(BatchId, Batch),
    /// Give verdicts until there are none left to give.
    Scan,
    Tell(ToDestination),
    Stop,
}

/// Sends messages on a control connection, without waiting for the network.
pub struct Control(crossbeam_channel::Sender<Job>);

impl Control {
    /// If the connection has failed, the session finds that out by itself.
    pub fn tell(&self, message: ToDestination) {
        _ = self.0.send(Job::Tell(message));
    }
}

pub struct Pool {
    can_fail_over: bool,
    is_closed: bool,
    open: BTreeMap<StreamId, Member>,
    control: StreamId,
    /// When the destination last said anything on the control connection.
    pub control_heard_at: Instant,
    in_flight: BTreeMap<BatchId, InFlight>,
    watchdog: Watchdog,
}

/// A batch that was written to a socket, and has not been acknowledged.
struct InFlight {
    stream: StreamId,
    bytes: usize,
    since: Instant,
}

/// Dropping it closes the connection, which stops both its threads.
struct Member {
    lane: Lane,
    sender: Sender,
    jobs: crossbeam_channel::Sender<Job>,
    /// When the ping that it has yet to answer was sent.
    pinged_at: Option<Instant>,
    /// Its writer has no batch, and its socket has room for one.
    is_idle: bool,
    /// The batch that its writer is putting into the socket, or waiting for room after.
    writing: Option<BatchId>,
    in_flight: usize,
    last_batch: BatchId,
    /// It was slow, so until then it gets work only if all the others are slow too.
    resting_until: Instant,
    /// When it last had a batch acknowledged, or nothing in flight.
    moved_at: Instant,
}

impl Member {
    fn is_slow(&self, timeout: Duration, now: Instant) -> bool {
        // One that is stuck earns no rest, and must not pass for the only quick one.
        let is_stuck = self.in_flight > 0 && now > self.moved_at + timeout;
        is_stuck || now < self.resting_until
    }

    fn give(&self, job: Job) {
        // If its writer has failed, it is about to be removed.
        _ = self.jobs.send(job);
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.sender.close();
        self.give(Job::Stop);
    }
}

/// Connections.
impl Pool {
    pub fn new(control: StreamId, can_fail_over: bool) -> Self {
        Self {
            can_fail_over,
            is_closed: false,
            open: BTreeMap::new(),
            control,
            control_heard_at: Instant::now(),
            in_flight: BTreeMap::new(),
            watchdog: Watchdog::new(),
        }
    }

    /// Gives the jobs for its writer.
    pub fn add(&mut self, id: StreamId, lane: Lane, sender: Sender) -> Receiver<Job> {
        let ((give, jobs), now) = (crossbeam_channel::unbounded(), Instant::now());
        let member = Member {
            lane,
            sender,
            jobs: give,
            pinged_at: None,
            is_idle: true,
            writing: None,
            in_flight: 0,
            last_batch: BatchId::default(),
            resting_until: now,
            moved_at: now,
        };
        if !self.is_closed {
            self.open.insert(id, member);
        }
        jobs
    }

    pub fn remove(&mut self, id: StreamId) {
        self.open.remove(&id);
    }

    pub fn close(&mut self) {
        self.is_closed = true;
        self.open.clear();
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Closes the urgent connection, unless it also serves as the control connection.
    pub fn remove_urgent(&mut self) {
        self.open.retain(|&id, member| member.lane != Lane::Urgent || id == self.control);
    }
}

/// The control connection.
impl Pool {
    pub fn control_id(&self) -> StreamId {
        self.control
    }

    /// `None` if it has been closed.
    pub fn control(&self) -> Option<Control> {
        self.open.get(&self.control).map(|member| Control(member.jobs.clone()))
    }

    /// Pings the control connection, and `all` others too if they could take its place. Says
    /// whether any pong is due.
    pub fn ping(&mut self, all: bool) -> bool {
        let all = all && self.can_fail_over;
        let mut is_due = false;
        for (_, member) in self.open.iter_mut().filter(|(id, _)| all || **id == self.control) {
            if member.pinged_at.is_none() {
                member.pinged_at = Some(Instant::now());
                member.give(Job::Tell(ToDestination::Ping));
            }
            is_due = true;
        }
        is_due
    }

    /// Gives the RTT, unless no ping was sent on that connection.
    pub fn on_pong(&mut self, id: StreamId) -> Option<Duration> {
        Some(self.open.get_mut(&id)?.pinged_at.take()?.elapsed())
    }

    /// Makes `id` the control connection and closes the old one. Gives its sender, if it is open.
    pub fn move_control(&mut self, id: StreamId) -> Option<Sender> {
        let member = self.open.get(&id)?;
        member.give(Job::Tell(ToDestination::MoveControl));
        let sender = member.sender.clone();
        self.open.remove(&std::mem::replace(&mut self.control, id));
        Some(sender)
    }
}

/// Batches.
impl Pool {
    /// The connections that should carry pages now: the bulk streams, or failing those the urgent
    /// connection, or failing that the control connection.
    fn carriers(&self, avoid_streams: bool) -> impl Iterator<Item = (StreamId, &Member)> {
        let rank = move |id: StreamId, member: &Member| match member.lane {
            Lane::Bulk(_) if id != self.control => Some(if avoid_streams { 3 } else { 0 }),
            _ if !self.can_fail_over => None,
            _ => Some(if id == self.control { 2 } else { 1 }),
        };
        let open = || self.open.iter().map(|(&id, member)| (id, member));
        let best = open().filter_map(|(id, member)| rank(id, member)).min();
        open().filter(move |&(id, member)| best.is_some() && rank(id, member) == best)
    }

    pub fn has_carrier(&self) -> bool {
        self.carriers(false).next().is_some()
    }

    /// The carriers that are not slow. If most are, it is the path that is, and waiting for the few
    /// others would leave it idle.
    fn best_carriers(&self, avoid_streams: bool) -> impl Iterator<Item = (StreamId, &Member)> {
        let (timeout, now) = (self.watchdog.slow_after(), Instant::now());
        let slow = self.carriers(avoid_streams).filter(|(_, it)| it.is_slow(timeout, now)).count();
        let are_most_slow = 2 * slow > self.carriers(avoid_streams).count();
        self.carriers(avoid_streams)
            .filter(move |(_, it)| are_most_slow || !it.is_slow(timeout, now))
    }

    /// The connection that should take the next batch, if one can now.
    pub fn idle(&self, is_retransmission: bool) -> Option<StreamId> {
        let carriers = self.best_carriers(is_retransmission && self.watchdog.has_backed_off());
        let idle = carriers.filter(|(_, member)| member.is_idle);
        idle.min_by_key(|(_, member)| (member.in_flight, member.last_batch)).map(|(id, _)| id)
    }

    pub fn send(&mut self, stream: StreamId, id: BatchId, batch: Batch) {
        let member = self.open.get_mut(&stream).expect("it was idle under this lock");
        (member.is_idle, member.last_batch) = (false, id);
        member.give(Job::Send(id, batch));
    }

    pub fn on_idle(&mut self, stream: StreamId) {
        if let Some(member) = self.open.get_mut(&stream) {
            member.is_idle = true;
        }
    }

    /// Sets the connections that are not slow to give verdicts.
    pub fn start_scan(&self) {
        self.best_carriers(false).for_each(|(_, member)| member.give(Job::Scan));
    }

    /// A batch is about to be written to its socket.
    pub fn on_writing(&mut self, stream: StreamId, id: BatchId, bytes: usize) {
        let since = Instant::now();
        self.in_flight.insert(id, InFlight { stream, bytes, since });
        if let Some(member) = self.open.get_mut(&stream) {
            if member.in_flight == 0 {
                member.moved_at = since;
            }
            member.in_flight += 1;
            member.writing = Some(id);
        }
    }

    pub fn on_written(&mut self, stream: StreamId) {
        if let Some(member) = self.open.get_mut(&stream) {
            member.writing = None;
        }
    }

    /// The destination has acknowledged a batch. Gives its size, if it was in flight.
    pub fn on_placed(&mut self, id: BatchId) -> Option<usize> {
        let InFlight { stream, bytes, since } = self.in_flight.remove(&id)?;
        let rest = self.watchdog.rest_after(since.elapsed());
        if let Some(member) = self.open.get_mut(&stream) {
            member.in_flight -= 1;
            member.moved_at = Instant::now();
            member.resting_until = member.resting_until.max(member.moved_at + rest);
        }
        Some(bytes)
    }

    /// Stops waiting for the batches of the connections that are `lost`.
    pub fn forget_batches(&mut self, lost: impl Fn(StreamId) -> bool) {
        self.in_flight.retain(|_, batch| !lost(batch.stream));
        self.open.iter_mut().filter(|(id, _)| lost(**id)).for_each(|(_, it)| it.in_flight = 0);
    }

    /// Closes the connection with the oldest batch, if that has timed out. Pings judge the control
    /// connection instead.
    pub fn remove_stalled(&mut self) {
        let in_flight = self.in_flight.iter().map(|(&id, batch)| (id, batch.stream));
        // A failover forgets what is in flight, and a writer may be blocked on a dead socket still.
        let writing = self.open.iter().filter_map(|(&id, member)| Some((member.writing?, id)));
        let oldest = in_flight.chain(writing).filter(|&(_, stream)| stream != self.control).min();
        let is_stalled = self.watchdog.is_stalled(oldest.map(|(batch, _)| batch), Instant::now());
        if let Some((_, stream)) = oldest.filter(|_| is_stalled) {
            self.remove(stream);
        }
    }

    /// What all its sockets hold together.
    pub fn socket_queues(&self) -> SocketQueues {
        let queues = self.open.values().map(|member| member.sender.queues());
        queues.fold(SocketQueues::default(), |sum, it| SocketQueues {
            qdisc: sum.qdisc + it.qdisc,
            unacknowledged: sum.unacknowledged + it.unacknowledged,
        })
    }
}
