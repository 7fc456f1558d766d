//! Decides whose frame goes into the kernel next, and when. Time is an argument.
//!
//! Congestion control is TCP's. This only puts migrations in order: those whose guest waits, then
//! the oldest. Sharing the link evenly would give every guest longer to dirty what was sent, and two
//! busy ones might both never converge.
//!
//! A migration holds a younger one back only while it has a backlog at a bottleneck that they share:
//! their common path, or this host's link if both their paths can fill that.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::pacer::Pacer;
use super::path::{Path, SocketQueues};

/// How long a frame takes the path. Long frames cost less CPU, but a fault may wait behind one.
const FRAME_TIME: Duration = Duration::from_micros(400);
const PACED_FRAME_TIME: Duration = Duration::from_micros(100);

/// How much of an operator's limit may be saved up.
const CAP_BURST: Duration = Duration::from_millis(5);

/// A backlog counts for this long after it has gone, while the sockets still hold its last frames.
const BACKLOG_LINGER: Duration = Duration::from_millis(2);

/// The same for a migration whose guest waits, which sends nothing during the handover itself.
const URGENT_LINGER: Duration = Duration::from_millis(8);

/// The longest that a handover waits for other migrations' sockets to drain.
const MAX_DRAIN: Duration = Duration::from_millis(20);

/// A postcopy that is forecast to meet its goal is not paced for this long.
const BRIEF: Duration = Duration::from_millis(100);

/// A queued migration starts when those ahead of it have had no backlog for this long.
const IDLE_LINK: Duration = Duration::from_millis(50);

/// It also starts when they have this little left, since it needs a moment to arm its dirty log.
const NEARLY_DONE: Duration = Duration::from_millis(150);

/// A path's measured rate still shows this long afterwards that it had to share the link.
const SHARE_MEMORY: Duration = Duration::from_millis(150);

/// A path's first sample may be a burst that a shaper let through. The mean of this many is close.
const MIN_SAMPLES: usize = 3;

/// What was learnt of a path is forgotten this long after its last migration.
const PATH_MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowId(u64);

/// When a migration's next frame may be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Now,
    /// Ask again then, or after any event.
    At(Instant),
    /// Ask again after any event.
    Blocked,
}

/// What one of a migration's writer threads is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    /// Waiting for a batch.
    Idle,
    /// Reading, compressing and encrypting it.
    Building,
    /// Waiting for its [`Turn`].
    Ready,
    /// Copying the frame into its socket.
    Writing,
    /// Waiting for TCP to make room in its socket.
    SocketFull,
}

/// One outgoing migration's bulk traffic.
#[derive(Debug)]
struct Flow {
    to: IpAddr,
    is_queued: bool,
    /// Its own guest waits for pages, or is about to.
    is_urgent: bool,
    unpaced_until: Instant,
    is_converging: bool,
    /// Some guest on its destination does.
    destination_has_arrivals: bool,
    /// Its own limit, in bytes a second.
    cap: Option<f64>,
    cap_pacer: Pacer,
    /// How many of its writers are in each state.
    writers: [usize; 5],
    last_backlog: Instant,
    /// Its sockets, as last read.
    queues: SocketQueues,
    /// Where its last frame ended, in the bytes that start-time fair queueing counts.
    finish_tag: u64,
    remaining_bytes: u64,
    /// It has been held back since that was last asked.
    has_yielded: bool,
}

impl Flow {
    /// A guest that waits for its pages is not held to a limit.
    fn cap(&self) -> Option<f64> {
        self.cap.filter(|_| !self.is_urgent)
    }

    fn count(&self, state: Writer) -> usize {
        self.writers[state as usize]
    }

    /// Whether more of its writers wait for the network than work on frames.
    fn is_backlogged(&self) -> bool {
        self.count(Writer::Ready) + self.count(Writer::SocketFull) > self.count(Writer::Building)
    }

    /// Until when it counts as backlogged, as far as is known now.
    fn backlogged_until(&self, linger: Duration, now: Instant) -> Instant {
        (if self.is_backlogged() { now } else { self.last_backlog }) + linger
    }
}

#[derive(Debug)]
pub struct Scheduler {
    flows: BTreeMap<FlowId, Flow>,
    last_flow: FlowId,
    paths: BTreeMap<IpAddr, Path>,
    /// The operator's limit for the host, in bytes a second.
    cap: Option<f64>,
    cap_pacer: Pacer,
}

/// Events.
impl Scheduler {
    pub fn new(cap: Option<u64>, now: Instant) -> Self {
        Self {
            flows: BTreeMap::new(),
            last_flow: FlowId(0),
            paths: BTreeMap::new(),
            cap: cap.map(|cap| cap.max(1) as f64),
            cap_pacer: Pacer::new(CAP_BURST, now),
        }
    }

    pub fn open(&mut self, to: IpAddr, cap: Option<u64>, now: Instant) -> FlowId {
        let is_in_use = |to: IpAddr| self.flows.values().any(|flow| flow.to == to);
        self.paths.retain(|&to, path| is_in_use(to) || now - path.last_used < PATH_MEMORY);
        self.paths.entry(to).or_insert_with(|| Path::new(now)).estimator.mark_app_limited();
        self.last_flow.0 += 1;
        let flow = Flow {
            to,
            is_queued: false,
            is_urgent: false,
            unpaced_until: now,
            is_converging: false,
            destination_has_arrivals: false,
            cap: cap.map(|cap| cap.max(1) as f64),
            cap_pacer: Pacer::new(CAP_BURST, now),
            writers: [0; _],
            last_backlog: now,
            queues: SocketQueues::default(),
            finish_tag: 0,
            remaining_bytes: u64::MAX,
            has_yielded: false,
        };
        self.flows.insert(self.last_flow, flow);
        self.last_flow
    }

    pub fn close(&mut self, id: FlowId, now: Instant) {
        self.set_urgent(id, false, now);
        self.on_disconnected(id, now);
        self.path(id).last_used = now;
        self.flows.remove(&id);
    }

    /// Says whether a migration that has sent nothing should start. If not, it is queued.
    pub fn try_start(&mut self, id: FlowId, now: Instant) -> bool {
        let needs_link = |ahead: &Flow| {
            let nearly_done = self.paths[&ahead.to].estimator.rate() * NEARLY_DONE.as_secs_f64();
            let is_busy = now < ahead.backlogged_until(IDLE_LINK, now);
            ahead.is_queued || (is_busy && ahead.remaining_bytes as f64 > nearly_done)
        };
        let is_queued = self.rivals_ahead(id).any(needs_link);
        let flow = self.flow(id);
        (flow.is_queued, flow.last_backlog) = (is_queued, now);
        !is_queued
    }

    /// Takes a migration out of the queue, whatever is ahead of it.
    pub fn dequeue(&mut self, id: FlowId) {
        self.flow(id).is_queued = false;
    }

    pub fn set_remaining(&mut self, id: FlowId, bytes: u64) {
        self.flow(id).remaining_bytes = bytes;
    }

    pub fn set_converging(&mut self, id: FlowId, is_converging: bool) {
        self.flow(id).is_converging = is_converging;
    }

    pub fn begin_handover(&mut self, id: FlowId, is_brief: bool, now: Instant) {
        self.flow(id).unpaced_until = if is_brief { now + BRIEF } else { now };
        self.set_urgent(id, true, now);
    }

    pub fn set_urgent(&mut self, id: FlowId, is_urgent: bool, now: Instant) {
        self.flow(id).is_urgent = is_urgent;
        self.update_pacing(id, now);
    }

    /// Holds back the migrations behind an urgent one until their sockets have drained, and for its
    /// handover. Gives the time until then.
    pub fn clear_link(&mut self, id: FlowId, now: Instant) -> Duration {
        let own = &self.flows[&id];
        let behind = self.flows.values().filter(|it| !it.is_urgent && self.are_rivals(own, it));
        let bytes: usize = behind.map(|flow| flow.queues.unacknowledged).sum();
        let seconds = bytes as f64 / self.path_of(id).estimator.rate().max(1.0);
        let drain = Duration::from_secs_f64(seconds.min(MAX_DRAIN.as_secs_f64()));
        self.flow(id).last_backlog = now + drain;
        drain
    }

    pub fn on_writer(&mut self, id: FlowId, from: Writer, to: Writer, now: Instant) {
        let flow = self.flow(id);
        if flow.is_backlogged() {
            flow.last_backlog = flow.last_backlog.max(now);
        }
        flow.writers[from as usize] -= usize::from(from != Writer::Idle);
        flow.writers[to as usize] += usize::from(to != Writer::Idle);
    }

    /// A frame has had its turn.
    pub fn on_sent(&mut self, id: FlowId, bytes: usize, now: Instant) {
        if let Some(cap) = self.cap {
            self.cap_pacer.on_sent(bytes, cap, now);
        }
        self.path(id).on_sent(bytes, now);
        let start_tag = self.flows[&id].finish_tag.max(self.path(id).start_tag);
        self.path(id).start_tag = start_tag;
        let flow = self.flow(id);
        flow.finish_tag = start_tag + bytes as u64;
        if let Some(cap) = flow.cap() {
            flow.cap_pacer.on_sent(bytes, cap, now);
        }
    }

    /// Answers to faults have gone without waiting for a turn.
    pub fn on_sent_urgently(&mut self, id: FlowId, bytes: usize, now: Instant) {
        if let Some(cap) = self.cap {
            self.cap_pacer.on_sent_urgently(bytes, cap, now);
        }
        self.path(id).on_sent_urgently(bytes, now);
    }

    pub fn on_ack(&mut self, id: FlowId, bytes: usize, now: Instant) {
        let to = self.flows[&id].to;
        let is_saturating = |(&id, flow): (&FlowId, &Flow)| {
            flow.to == to
                && flow.cap().is_none()
                && now < flow.backlogged_until(BACKLOG_LINGER, now)
                && self.held_until(id, now).is_none()
        };
        if !self.flows.iter().any(is_saturating) {
            self.path(id).estimator.mark_app_limited();
        }
        self.path(id).on_ack(bytes, now);
    }

    pub fn on_pong(&mut self, id: FlowId, rtt: Duration, has_arrivals: bool, now: Instant) {
        self.flow(id).destination_has_arrivals = has_arrivals;
        self.update_pacing(id, now);
        self.path(id).on_rtt(rtt, now);
    }

    pub fn on_disconnected(&mut self, id: FlowId, now: Instant) {
        self.flow(id).destination_has_arrivals = false;
        self.update_pacing(id, now);
    }

    /// Takes a reading of a migration's sockets, which tells where its path's bottleneck is.
    pub fn on_socket_queues(&mut self, id: FlowId, queues: SocketQueues, now: Instant) {
        self.flow(id).queues = queues;
        // All of it counts: a path's own part of a shared queue says nothing of that path.
        let qdisc = self.flows.values().map(|flow| flow.queues.qdisc).sum();
        let is_link_full = self.path_of(id).is_queue(qdisc);
        let flow = self.flow(id);
        // If the link is full, a younger migration can only send at this one's expense.
        if is_link_full && flow.count(Writer::Building) > 0 {
            flow.last_backlog = flow.last_backlog.max(now + BACKLOG_LINGER);
        }
        let flow = &self.flows[&id];
        let are_sockets_full = flow.count(Writer::SocketFull) > flow.count(Writer::Building);
        let is_alone = self.flows.values().all(|it| it.to == flow.to || !it.is_backlogged());
        if self.held_until(id, now).is_some() {
            return;
        }
        let path = self.path(id);
        path.unacknowledged = queues.unacknowledged;
        if are_sockets_full && let Some(has_queue) = path.on_qdisc(is_link_full, now) {
            // A queue that several paths have made together does not show that this one could.
            path.fills_link = has_queue && (path.fills_link || is_alone);
        }
    }

    fn update_pacing(&mut self, id: FlowId, now: Instant) {
        let to = self.flows[&id].to;
        let mut on_path = self.flows.values().filter(|flow| flow.to == to);
        let is_waiting = on_path.any(|flow| match flow.is_urgent {
            true => now >= flow.unpaced_until,
            false => flow.destination_has_arrivals,
        });
        self.path(id).set_waiting_guest(is_waiting, now);
    }

    fn flow(&mut self, id: FlowId) -> &mut Flow {
        self.flows.get_mut(&id).expect("the flow is open")
    }

    fn path(&mut self, id: FlowId) -> &mut Path {
        self.paths.get_mut(&self.flows[&id].to).expect("a path outlives its flows")
    }
}

/// Questions.
impl Scheduler {
    /// When a [ready](Writer::Ready) frame of `id` may be written.
    pub fn turn(&mut self, id: FlowId, now: Instant) -> Turn {
        if let Some(until) = self.held_until(id, now) {
            self.flow(id).has_yielded = true;
            return Turn::At(until);
        }
        let next = self.next_frame(id, now);
        if next > now {
            return Turn::At(next);
        }
        let goes_first = |(&other, flow): (&FlowId, &Flow)| {
            self.rank(other) < self.rank(id)
                && flow.count(Writer::Ready) > 0
                && self.next_frame(other, now) <= now
                && self.held_until(other, now).is_none()
        };
        if self.flows.iter().any(goes_first) { Turn::Blocked } else { Turn::Now }
    }

    /// Whether another migration is keeping `id` off the link.
    pub fn is_held(&self, id: FlowId, now: Instant) -> bool {
        self.held_until(id, now).is_some() && self.flows[&id].count(Writer::Ready) > 0
    }

    /// Whether `id` has been held since this was last asked.
    pub fn take_yielded(&mut self, id: FlowId) -> bool {
        std::mem::take(&mut self.flow(id).has_yielded)
    }

    /// Whether the network is what limits `id`, so that fewer bytes are worth some CPU.
    pub fn is_link_bound(&self, id: FlowId) -> bool {
        self.flows[&id].is_backlogged()
    }

    /// Bytes a second that its path carries, once that has been measured. `None` also while the
    /// measure may be only that path's share of this host's link.
    pub fn capacity(&self, id: FlowId, now: Instant) -> Option<f64> {
        let (to, path) = (self.flows[&id].to, self.path_of(id));
        let runs_beside = |flow: &Flow| {
            flow.to != to
                && !self.paths[&flow.to].fills_link
                && now < flow.backlogged_until(SHARE_MEMORY, now)
        };
        let is_share = path.fills_link && self.flows.values().any(runs_beside);
        path.estimator.capacity().filter(|_| path.estimator.samples() >= MIN_SAMPLES && !is_share)
    }

    pub fn min_rtt(&self, id: FlowId) -> Duration {
        self.path_of(id).estimator.min_rtt()
    }

    pub fn frame_bytes(&self, id: FlowId) -> usize {
        let path = self.path_of(id);
        let time = if path.pacing_rate().is_some() { PACED_FRAME_TIME } else { FRAME_TIME };
        (path.estimator.rate() * time.as_secs_f64()) as usize
    }

    pub fn ping_interval(&self, id: FlowId) -> Duration {
        let is_watched = self.path_of(id).has_waiting_guest() && !self.flows[&id].is_queued;
        Duration::from_micros(if is_watched { 300 } else { 4000 })
    }

    /// Guests in postcopy get equal bytes, since one that got no page would be given up for lost.
    fn rank(&self, id: FlowId) -> impl Ord {
        let flow = &self.flows[&id];
        (!flow.is_urgent, flow.is_urgent.then_some(flow.finish_tag), !flow.is_converging, id)
    }

    /// The migrations that go before `id` at a bottleneck that they share.
    fn rivals_ahead(&self, id: FlowId) -> impl Iterator<Item = &Flow> {
        let own = &self.flows[&id];
        let ahead = self.flows.iter().filter(move |(other, flow)| {
            // A capped migration cannot fill the link, so nobody waits for it.
            !own.is_urgent && self.rank(**other) < self.rank(id) && flow.cap().is_none()
        });
        let ahead = ahead.map(|(_, flow)| flow);
        ahead.filter(move |flow| self.are_rivals(flow, own))
    }

    fn are_rivals(&self, one: &Flow, other: &Flow) -> bool {
        one.to == other.to || (self.paths[&one.to].fills_link && self.paths[&other.to].fills_link)
    }

    fn held_until(&self, id: FlowId, now: Instant) -> Option<Instant> {
        let ahead = self.rivals_ahead(id).filter(|flow| !flow.is_queued);
        let linger = |flow: &Flow| if flow.is_urgent { URGENT_LINGER } else { BACKLOG_LINGER };
        ahead.map(|flow| flow.backlogged_until(linger(flow), now)).filter(|&it| it > now).max()
    }

    /// When the pacers let `id` send.
    fn next_frame(&self, id: FlowId, now: Instant) -> Instant {
        let flow = &self.flows[&id];
        let host_cap = self.cap.map(|_| self.cap_pacer.next());
        let own_cap = flow.cap().map(|_| flow.cap_pacer.next());
        [self.path_of(id).next_frame(), host_cap, own_cap].into_iter().flatten().fold(now, Ord::max)
    }

    fn path_of(&self, id: FlowId) -> &Path {
        &self.paths[&self.flows[&id].to]
    }
}
