//! The link's scheduler: decides which migration's frame is written next, and when. It reads no
//! clock.
//!
//! Congestion control is TCP's. This only puts migrations in order, since sharing the link evenly
//! would give every guest longer to dirty what was sent. A migration holds back those below it:
//!
//! | a migration that | holds back |
//! | --- | --- |
//! | has a [reservation](super::reservation) | all that leave or reach either of its hosts |
//! | is about to pause its guest | all; in a long pause it only paces them |
//! | is in postcopy | all if its path is fast, or else those on its path |
//! | is converging | all if its path is fast or crowded, or else those on its path |
//! | has its path on [trial](super::trial) | all, but only briefly unless it fills the link |
//! | is older | those on its path; and if that is fast, those on other fast paths |
//!
//! A flow of disk blocks counts as a migration. It is as old as the one that it is part of. A copy ahead
//! is behind all others, on any path.
//!
//! No migration holds back one that is in postcopy, or holds back any while it has nothing to send.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use decant_protocol::message::{Advice, Claim, Demand, Grant};

use super::BRIEF;
use super::pacer::Pacer;
use super::path::{Path, SocketQueues};
use super::reservation::Reservation;
use super::trial::Bottleneck;

/// The burst that an operator's bandwidth limit allows, as time at that rate.
const CAP_BURST: Duration = Duration::from_millis(5);

/// A flow counts as backlogged for this long after its backlog has gone, while the sockets still
/// hold its last frames.
const BACKLOG_LINGER: Duration = Duration::from_millis(2);

/// The linger in a long postcopy. A migration that converges or is on trial also keeps the link
/// this long after each frame, even with no backlog: on a busy host, others would take its cores.
const LONG_LINGER: Duration = Duration::from_millis(8);

/// A path that is slower than this share of the best path is never given the link to itself to
/// converge, since it would waste it.
const MIN_LINK_SHARE: f64 = 0.25;

/// The longest that each step of a switchover keeps other migrations waiting, plus two RTTs of up
/// to 100 ms each.
const HANDOVER_STEP: Duration = Duration::from_millis(50);

/// A pause in which the guest's migration sends nothing for this long is waiting for its VMM. Other
/// migrations then go on, at a share of its path's rate that leaves the queues empty.
const QUICK_PAUSE: Duration = Duration::from_millis(4);
const SHARE_BESIDE_PAUSE: f64 = 0.9;
const BURST_BESIDE_PAUSE: Duration = Duration::from_micros(500);

/// A postcopy does not count as brief if its handover takes longer than this.
const BRIEF_HANDOVER: Duration = Duration::from_secs(1);

/// The guest may be paused once a ping meets no more queueing delay than this, or a quarter of the
/// RTT.
const HANDOVER_QUEUE: Duration = Duration::from_millis(1);

/// A flow's sockets count as empty if they hold no more than this, which may be pings, or no
/// more than its path carries in `HANDOVER_QUEUE`.
const EMPTY_SOCKETS_BYTES: f64 = 16_384.0;

/// A queued migration starts when those ahead of it have had no backlog for this long.
const IDLE_LINK: Duration = Duration::from_millis(50);

/// A queued migration also starts when those ahead have this little sending time left, since it
/// needs a moment to get going.
const NEARLY_DONE: Duration = Duration::from_millis(150);

/// A path's measurements are forgotten this long after its last migration.
const PATH_MEMORY: Duration = Duration::from_secs(60);

/// The time between pings while queues matter, unless half the RTT is more. Otherwise it is
/// `MAX_PING_INTERVAL`, or `QUEUED_PING_INTERVAL` for a queued migration.
const MIN_PING_INTERVAL: Duration = Duration::from_micros(300);
const MAX_PING_INTERVAL: Duration = Duration::from_millis(4);
const QUEUED_PING_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowId(u64);

/// The scheduler's state for one outgoing migration.
#[derive(Debug)]
struct Flow {
    id: FlowId,
    to: IpAddr,
    /// The flow whose age it has.
    place: FlowId,
    is_background: bool,
    is_queued: bool,
    is_converging: bool,
    /// Other paths have taken much of this flow's rate while it was converging.
    was_crowded: bool,
    /// The flow's guest is paused, or waits for its writes to be sent, until its precopy ends.
    is_suspended: bool,
    /// The flow's guest waits for pages, or is about to.
    is_urgent: bool,
    is_past_handover: bool,
    /// Until this time the flow's postcopy counts as brief, and is not paced.
    brief_until: Instant,
    /// For its switchover the flow has its path to itself until this time, and the whole link until
    /// `link_reserved_until`.
    path_reserved_until: Instant,
    link_reserved_until: Instant,
    /// When the link was found clear for its pause.
    cleared_at: Option<Instant>,
    reservation: Reservation,
    /// The migration's own bandwidth limit, in bytes a second.
    cap: Option<f64>,
    pacer: Pacer,
    are_sockets_full: bool,
    /// How many of the flow's frames wait for their turn.
    waiting: usize,
    last_backlog: Instant,
    last_frame: Instant,
    /// The bytes queued in the flow's sockets, as last read, and when that was.
    queues: SocketQueues,
    read_at: Instant,
    remaining_bytes: u64,
    /// The flow has been held back since the last [`Scheduler::take_yielded`].
    has_yielded: bool,
    /// For how long its frames have been held back in all, and since when one is.
    held: Duration,
    held_since: Option<Instant>,
}

impl Flow {
    /// The bandwidth limit now in force. There is none while the guest waits for pages.
    fn cap(&self) -> Option<f64> {
        self.cap.filter(|_| !self.is_urgent)
    }

    /// Whether the flow has had more to send than the network took, within the last `time`.
    fn is_backlogged(&self, time: Duration, now: Instant) -> bool {
        self.are_sockets_full || self.waiting > 0 || now < self.last_backlog + time
    }

    fn is_sending(&self, time: Duration, now: Instant) -> bool {
        self.is_backlogged(time, now) || now < self.last_frame + time
    }

    fn end_hold(&mut self, now: Instant) {
        self.held += self.held_since.take().map_or(Duration::ZERO, |since| now - since);
    }

    /// Whether it stands still for another migration's reservation.
    fn is_stopped(&self, now: Instant) -> bool {
        !self.is_urgent && self.reservation.must_stop(now)
    }

    /// Whether its handover has nothing to send and no link to clear, as while libvirt stops or resumes the guest.
    fn only_awaits_vmm(&self, now: Instant) -> bool {
        let is_clearing = now < self.path_reserved_until && self.cleared_at.is_none();
        !(is_clearing || self.reservation.is_granted() || self.is_sending(LONG_LINGER, now))
    }

    fn is_in_long_postcopy(&self, now: Instant) -> bool {
        // Pacing would lengthen a pause that was forecast on the cleared link.
        self.is_urgent && now >= self.brief_until && !self.reservation.is_cleared(now)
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
    pause_pacer: Pacer,
}

/// Methods that update the scheduler.
impl Scheduler {
    pub fn new(cap: Option<u64>, now: Instant) -> Self {
        Self {
            flows: BTreeMap::new(),
            last_flow: FlowId(0),
            paths: BTreeMap::new(),
            cap: cap.map(|cap| cap.max(1) as f64),
            cap_pacer: Pacer::new(CAP_BURST, now),
            pause_pacer: Pacer::new(BURST_BESIDE_PAUSE, now),
        }
    }

    pub fn open(&mut self, to: IpAddr, cap: Option<u64>, now: Instant) -> FlowId {
        let is_in_use = |to: IpAddr| self.flows.values().any(|flow| flow.to == to);
        self.paths.retain(|&to, path| is_in_use(to) || now - path.last_used < PATH_MEMORY);
        self.paths.entry(to).or_insert_with(|| Path::new(now));
        self.last_flow.0 += 1;
        let flow = Flow {
            id: self.last_flow,
            to,
            place: self.last_flow,
            is_background: false,
            is_queued: false,
            is_converging: false,
            was_crowded: false,
            is_suspended: false,
            is_urgent: false,
            is_past_handover: false,
            brief_until: now,
            path_reserved_until: now,
            link_reserved_until: now,
            cleared_at: None,
            reservation: Reservation::default(),
            cap: cap.map(|cap| cap.max(1) as f64),
            pacer: Pacer::new(CAP_BURST, now),
            are_sockets_full: false,
            waiting: 0,
            last_backlog: now,
            last_frame: now,
            queues: SocketQueues::default(),
            read_at: now,
            remaining_bytes: u64::MAX,
            has_yielded: false,
            held: Duration::ZERO,
            held_since: None,
        };
        self.flows.insert(self.last_flow, flow);
        self.last_flow
    }

    pub fn set_background(&mut self, id: FlowId) {
        self.flow(id).is_background = true;
    }

    pub fn stand_with(&mut self, id: FlowId, migration: FlowId) {
        self.flow(id).place = migration;
    }

    pub fn set_cap(&mut self, id: FlowId, cap: Option<u64>) {
        self.flow(id).cap = cap.map(|cap| cap.max(1) as f64);
    }

    pub fn close(&mut self, id: FlowId, now: Instant) {
        self.set_urgent(id, false, now);
        self.on_disconnected(id, now);
        self.path(id).last_used = now;
        self.flows.remove(&id);
    }

    /// Says whether a migration that has sent nothing should start. If not, it is queued.
    pub fn try_start(&mut self, id: FlowId, now: Instant) -> bool {
        let is_queued = self.rivals_ahead(&self.flows[&id], now).any(|ahead| {
            let path = &self.paths[&ahead.to];
            let nearly_done = path.estimator.rate() * NEARLY_DONE.as_secs_f64();
            let is_busy = self.is_busy(ahead, IDLE_LINK, now);
            (ahead.is_queued || (is_busy && ahead.remaining_bytes as f64 > nearly_done))
                && (ahead.to == self.flows[&id].to || !self.is_cut(ahead.to, now))
        });
        let flow = self.flow(id);
        (flow.is_queued, flow.last_backlog, flow.last_frame) = (is_queued, now, now);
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

    pub fn set_suspended(&mut self, id: FlowId) {
        self.flow(id).is_suspended = true;
    }

    pub fn set_urgent(&mut self, id: FlowId, is_urgent: bool, now: Instant) {
        self.flow(id).is_urgent = is_urgent;
        if !is_urgent {
            self.set_converging(id, false);
            self.end_handover(id, now);
            self.flow(id).brief_until = now;
        }
        self.update_pacing(id, now);
    }

    pub fn reserve(&mut self, id: FlowId) {
        self.flow(id).reservation.request();
    }

    /// Reserves the flow's path, on which its last frames of precopy are still to arrive. A hot
    /// guest reserves the link too, since it would dirty many pages while other flows' frames
    /// drained.
    pub fn begin_handover(&mut self, id: FlowId, is_brief: bool, now: Instant) {
        let until = if self.needs_no_reservation(id) { now } else { self.handover_step(id, now) };
        let keeps_link = self.flows[&id].is_converging && self.needs_link(&self.flows[&id]);
        let flow = self.flow(id);
        flow.reservation.on_switchover();
        flow.path_reserved_until = until;
        flow.link_reserved_until = if keeps_link { until } else { now };
        flow.brief_until = if is_brief { now + BRIEF_HANDOVER } else { now };
        self.set_urgent(id, true, now);
    }

    /// Reserves the link for the pause. Returns whether other flows' frames, the last of which were
    /// sent at `since`, have drained, or have been waited for long enough.
    pub fn clear_link(&mut self, id: FlowId, since: Instant, now: Instant) -> bool {
        if self.needs_no_reservation(id) && self.flows[&id].path_reserved_until <= since {
            return true;
        }
        let until = self.handover_step(id, now);
        let flow = self.flow(id);
        (flow.path_reserved_until, flow.link_reserved_until) = (until, until);
        let is_other = |it: &Flow| it.id != id && !it.is_urgent && it.queues.unacknowledged > 0;
        let path = self.path_of(id);
        let (min_rtt, (rtt, pong_at)) = (path.estimator.min_rtt(), path.estimator.latest_rtt());
        let is_clear = self.is_cleared(id, now)
            || path.is_only_source() && !self.flows.values().any(is_other)
            || pong_at >= since + rtt && rtt - min_rtt <= HANDOVER_QUEUE.max(min_rtt / 4)
            || now >= self.handover_step(id, since);
        self.flow(id).cleared_at = is_clear.then_some(now);
        is_clear
    }

    /// Ends the flow's reservations, once the commit has been sent.
    pub fn end_handover(&mut self, id: FlowId, now: Instant) {
        let flow = self.flow(id);
        (flow.path_reserved_until, flow.link_reserved_until, flow.last_frame) = (now, now, now);
        flow.brief_until = flow.brief_until.min(now + BRIEF);
        flow.is_past_handover = true;
        flow.reservation.release();
    }

    pub fn set_sockets_full(&mut self, id: FlowId, are_full: bool, now: Instant) {
        let flow = self.flow(id);
        if std::mem::replace(&mut flow.are_sockets_full, are_full) {
            flow.last_backlog = flow.last_backlog.max(now);
        }
    }

    /// Offers a frame of `bytes`, and returns whether it may go at once. If not, the frame counts
    /// as waiting.
    pub fn on_ready(&mut self, id: FlowId, bytes: usize, now: Instant) -> bool {
        let may_go = self.flows[&id].waiting == 0 && self.next_turn(id, now) <= now;
        match may_go {
            true => self.on_sent(id, bytes, now),
            false => self.flow(id).waiting += 1,
        }
        may_go
    }

    /// Records that a frame which waited is being written.
    pub fn on_turn(&mut self, id: FlowId, bytes: usize, now: Instant) {
        // One frame that waited while a precopy's frame was paced out is no backlog.
        let own = &self.flows[&id];
        let was_behind = own.is_urgent
            && self.on_path(own.to).any(|it| !it.is_urgent && it.last_frame > own.last_frame);
        let flow = self.flow(id);
        flow.waiting -= 1;
        flow.end_hold(now);
        if !was_behind {
            flow.last_backlog = now;
        }
        self.on_sent(id, bytes, now);
    }

    fn on_sent(&mut self, id: FlowId, bytes: usize, now: Instant) {
        if let Some(cap) = self.cap {
            self.cap_pacer.on_sent(bytes, cap, now);
        }
        if let Some(rate) = self.pause_limit(&self.flows[&id], now) {
            self.pause_pacer.on_sent(bytes, rate, now);
            self.pause_pacer.open_by(now + HANDOVER_STEP);
        }
        self.path(id).on_sent(bytes, now);
        let limit = self.own_limit(&self.flows[&id], now);
        let flow = self.flow(id);
        flow.last_frame = now;
        if let Some(limit) = limit {
            flow.pacer.on_sent(bytes, limit, now);
        }
        // Let a frame go at least this often, or the postcopy timeout could kill the guest.
        if flow.is_urgent {
            flow.pacer.open_by(now + BRIEF);
        }
    }

    /// Counts answers to page faults, which were sent without waiting for a turn.
    pub fn on_sent_urgently(&mut self, id: FlowId, bytes: usize, now: Instant) {
        if let Some(cap) = self.cap {
            self.cap_pacer.on_sent_urgently(bytes, cap, now);
        }
        self.path(id).on_sent_urgently(bytes, now);
        if let Some(limit) = self.own_limit(&self.flows[&id], now).filter(|_| bytes > 0) {
            self.flow(id).pacer.on_sent_urgently(bytes, limit, now);
        }
    }

    pub fn on_ack(&mut self, id: FlowId, bytes: usize, now: Instant) {
        if !self.is_saturated(self.flows[&id].to, now) {
            self.path(id).estimator.mark_app_limited();
        }
        if self.path(id).on_ack(bytes, now) {
            let paths = self.paths.values().filter(|path| path.is_delivering(now)).count();
            self.path(id).review_verdict(paths, now);
        }
    }

    pub fn on_pong(&mut self, id: FlowId, rtt: Duration, advice: Advice, now: Instant) {
        self.path(id).on_advice(advice, now);
        self.update_pacing(id, now);
        self.path(id).on_rtt(rtt, now);
    }

    /// Takes what the arbiters of the flow's two hosts have answered to its latest ping.
    pub fn on_grants(&mut self, id: FlowId, grants: [Option<Grant>; 2], now: Instant) {
        let estimator = &self.path_of(id).estimator;
        let (min_rtt, (rtt, _)) = (estimator.min_rtt(), estimator.latest_rtt());
        let queue = rtt.saturating_sub(min_rtt + HANDOVER_QUEUE.max(min_rtt / 4));
        self.flow(id).reservation.on_pong(grants, queue, now);
    }

    pub fn on_disconnected(&mut self, id: FlowId, now: Instant) {
        let to = self.flows[&id].to;
        self.set_sockets_full(id, false, now);
        self.flow(id).queues = SocketQueues::default();
        // No reading may follow on this path, and the others count its queue as theirs.
        self.add_up_queues(id);
        if self.on_path(to).all(|flow| flow.id == id || !flow.is_sending(IDLE_LINK, now)) {
            self.path(id).on_reading(None, now);
            self.path(id).on_advice(Advice::default(), now);
        }
        self.update_pacing(id, now);
    }

    /// Takes a reading of a migration's sockets.
    pub fn on_socket_queues(&mut self, id: FlowId, queues: SocketQueues, now: Instant) {
        let best = self.paths.values().filter_map(Path::rate).fold(0.0, f64::max);
        let is_worth_link = self.path_of(id).rate().is_some_and(|it| it >= MIN_LINK_SHARE * best);
        let is_crowded = self.path_of(id).is_crowded().map(|it| it && is_worth_link);
        let is_queue = self.path_of(id).is_queue(queues.qdisc);
        let flow = self.flow(id);
        (flow.queues, flow.read_at) = (queues, now);
        // A queue in the qdisc counts as a backlog: only as many workers run as are needed, so the
        // link can be full though the sockets have room.
        if is_queue && now < flow.last_frame + BACKLOG_LINGER {
            flow.last_backlog = now + BACKLOG_LINGER;
        }
        flow.is_converging &= !flow.is_in_long_postcopy(now);
        flow.was_crowded =
            flow.is_converging && is_crowded.is_some_and(|it| it || flow.was_crowded);
        let to = flow.to;
        self.add_up_queues(id);
        let bottleneck = self.bottleneck(to, now);
        if let Some(bottleneck) = bottleneck.filter(|_| self.is_alone(to, now)) {
            self.path(id).on_reading_alone(bottleneck, now);
        }
        self.path(id).on_reading(bottleneck, now);
    }

    fn add_up_queues(&mut self, id: FlowId) {
        let queues = self.on_path(self.flows[&id].to).map(|flow| flow.queues);
        self.path(id).queues = queues.fold(SocketQueues::default(), std::ops::Add::add);
    }

    fn update_pacing(&mut self, id: FlowId, now: Instant) {
        let on_path = || self.on_path(self.flows[&id].to);
        let is_waiting = on_path().any(|flow| flow.is_in_long_postcopy(now));
        let is_brief = on_path().any(|flow| now < flow.brief_until);
        self.path(id).update_pacing(is_waiting, is_brief, now);
    }

    fn flow(&mut self, id: FlowId) -> &mut Flow {
        self.flows.get_mut(&id).expect("the flow is open")
    }

    fn path(&mut self, id: FlowId) -> &mut Path {
        self.paths.get_mut(&self.flows[&id].to).expect("a path outlives its flows")
    }
}

/// Methods that answer questions.
impl Scheduler {
    /// When a frame of `id` may go, or at least when to ask again.
    pub fn next_turn(&mut self, id: FlowId, now: Instant) -> Instant {
        self.flow(id).end_hold(now);
        let flow = &self.flows[&id];
        if self.is_held_back(flow, now) {
            let flow = self.flow(id);
            (flow.has_yielded, flow.held_since) = (true, Some(now));
            return now + BACKLOG_LINGER;
        }
        self.next_paced_turn(id, now)
    }

    /// When the limits on its rate let a frame of `id` go, whatever other migrations want.
    pub fn next_paced_turn(&self, id: FlowId, now: Instant) -> Instant {
        let flow = &self.flows[&id];
        let host_cap = self.cap.map(|_| self.cap_pacer.next());
        let own_limit = self.own_limit(flow, now).map(|_| flow.pacer.next());
        let pause_limit = self.pause_limit(flow, now).map(|_| self.pause_pacer.next());
        [self.path_of(id).next_frame(), host_cap, own_limit, pause_limit]
            .into_iter()
            .flatten()
            .fold(now, Ord::max)
    }

    /// Whether another migration is keeping a frame of `id` off the link, or has the reservation that
    /// it waits for.
    pub fn is_held(&self, id: FlowId, now: Instant) -> bool {
        let flow = &self.flows[&id];
        let mut parts = self.flows.values().filter(|part| part.place == flow.place);
        parts.any(|part| part.waiting > 0 && self.is_held_back(part, now))
            || flow.reservation.is_pending() && flow.is_stopped(now)
    }

    pub fn is_cleared(&self, id: FlowId, now: Instant) -> bool {
        self.flows[&id].reservation.is_cleared(now)
    }

    /// The queueing delay that the latest ping of `id` met, less what any pause tolerates.
    pub fn queue(&self, id: FlowId) -> Duration {
        self.flows[&id].reservation.queue()
    }

    /// What to tell the arbiters of the flow's two hosts.
    pub fn claim(&self, id: FlowId, now: Instant) -> Claim {
        let flow = &self.flows[&id];
        // A migration with no pages left stays urgent while libvirt finishes it.
        let has_sent_all = flow.is_past_handover && !flow.is_sending(IDLE_LINK, now);
        let can_stop = !flow.is_urgent || has_sent_all;
        let is_up_to_date = flow.is_queued || flow.read_at > flow.last_frame;
        flow.reservation.claim(can_stop && is_up_to_date && self.has_empty_sockets(flow), now)
    }

    /// Whether `id` has been held back since the last call.
    pub fn take_yielded(&mut self, id: FlowId) -> bool {
        std::mem::take(&mut self.flow(id).has_yielded)
    }

    /// For how long `id` has been held back in all.
    pub fn time_held(&self, id: FlowId) -> Duration {
        self.flows[&id].held
    }

    /// How long `id` can go without a new frame, and lose none of the rate that it may have.
    /// `unsent_bytes` wait in its sockets.
    pub fn slack(&self, id: FlowId, unsent_bytes: usize, now: Instant) -> Duration {
        let (flow, path) = (&self.flows[&id], self.path_of(id));
        let host_cap = self.cap.map(|_| self.cap_pacer.slack(now));
        let own_limit = self.own_limit(flow, now).map(|_| flow.pacer.slack(now));
        // Paths that fill the link share its qdisc, so a frame also waits behind those of the others.
        let peers = self.paths.values().filter(|it| path.is_as_fast_as(it));
        let qdisc = Some(path.time_for(peers.map(|it| it.queues.qdisc).sum()));
        let slack =
            [host_cap, own_limit, qdisc].into_iter().flatten().fold(path.slack(now), Ord::max);
        slack + path.time_for(unsent_bytes + flow.waiting * path.frame_bytes())
    }

    /// Whether the network is what limits `id`.
    pub fn is_link_bound(&self, id: FlowId, now: Instant) -> bool {
        self.flows[&id].is_backlogged(BACKLOG_LINGER, now)
    }

    pub fn ping_interval(&self, id: FlowId, now: Instant) -> Duration {
        let (flow, path) = (&self.flows[&id], self.path_of(id));
        let is_hurried = flow.is_urgent && !flow.only_awaits_vmm(now);
        let is_hurried = is_hurried || flow.reservation.is_pending();
        match is_hurried || path.needs_short_queues() && !flow.is_queued {
            true => (path.estimator.smoothed_rtt() / 2).clamp(MIN_PING_INTERVAL, MAX_PING_INTERVAL),
            false if flow.is_queued => QUEUED_PING_INTERVAL,
            false => MAX_PING_INTERVAL,
        }
    }

    /// What this host wants of the link of `id`'s destination.
    pub fn demand(&self, id: FlowId, now: Instant) -> Demand {
        let of_flow = |flow: &Flow| match () {
            () if now < flow.path_reserved_until => Demand::Handover,
            // For sources and destinations that know no reservations.
            () if flow.reservation.is_granted() => Demand::Handover,
            () if flow.is_in_long_postcopy(now) => Demand::ShortQueues,
            () if flow.is_urgent && flow.is_sending(LONG_LINGER, now) => Demand::Handover,
            () if flow.is_queued => Demand::Idle,
            // A share of the link that it may not use would be lost to the guest that is paused.
            () if flow.is_stopped(now) && self.has_empty_sockets(flow) => Demand::Idle,
            // On a slow link the sockets go on sending long after their last frame was written.
            () if !flow.is_sending(IDLE_LINK, now) && self.has_empty_sockets(flow) => Demand::Idle,
            () if self.path_of(id).is_starved(now) => Demand::ShortQueues,
            () => Demand::Bulk,
        };
        self.on_path(self.flows[&id].to).map(of_flow).max().unwrap_or(Demand::Idle)
    }

    /// Bytes a second that the path of `id` carries. All paths that fill the link report the
    /// highest of their rates, unless those are so far apart that a trial must have been wrong.
    pub fn rate(&self, id: FlowId) -> Option<f64> {
        let (path, rate) = (self.path_of(id), self.path_of(id).rate()?);
        if path.is_doubted() {
            return None;
        }
        let peers = self.paths.values().filter(|it| path.is_as_fast_as(it));
        Some(peers.filter_map(Path::rate).fold(rate, f64::max))
    }

    pub fn path_of(&self, id: FlowId) -> &Path {
        &self.paths[&self.flows[&id].to]
    }

    fn on_path(&self, to: IpAddr) -> impl Iterator<Item = &Flow> {
        self.flows.values().filter(move |flow| flow.to == to)
    }

    fn has_empty_sockets(&self, flow: &Flow) -> bool {
        let unnoticed = self.paths[&flow.to].estimator.rate() * HANDOVER_QUEUE.as_secs_f64();
        flow.queues.unacknowledged as f64 <= EMPTY_SOCKETS_BYTES.max(unnoticed)
    }

    /// Whether a pause would gain nothing if the others stopped: its guest is cool, and its pings meet no queue.
    fn needs_no_reservation(&self, id: FlowId) -> bool {
        let (flow, path) = (&self.flows[&id], self.path_of(id));
        let rtt = path.estimator.smoothed_rtt().max(path.estimator.latest_rtt().0);
        !(flow.is_converging || flow.reservation.is_pending() || flow.reservation.is_granted())
            && path.is_only_source()
            && rtt <= path.estimator.min_rtt() + HANDOVER_QUEUE
    }

    fn handover_step(&self, id: FlowId, now: Instant) -> Instant {
        now + HANDOVER_STEP + 2 * self.path_of(id).estimator.smoothed_rtt().min(2 * HANDOVER_STEP)
    }

    /// A flow's rate limit in bytes a second: its cap in precopy, or its share of a paced path that
    /// has other guests in postcopy.
    fn own_limit(&self, flow: &Flow, now: Instant) -> Option<f64> {
        if !flow.is_urgent {
            return flow.cap;
        }
        let is_rival = |it: &&Flow| it.is_urgent && it.is_backlogged(LONG_LINGER, now);
        let rivals = self.on_path(flow.to).filter(|it| it.id != flow.id).filter(is_rival).count();
        Some(self.paths[&flow.to].pacing_rate().filter(|_| rivals > 0)? / (rivals + 1) as f64)
    }

    /// The rate that a flow which has reserved the link leaves to the others. `None` stops them.
    fn rate_beside_pause(&self, flow: &Flow, now: Instant) -> Option<f64> {
        let is_long = now >= flow.cleared_at?.max(flow.last_frame) + QUICK_PAUSE;
        self.paths[&flow.to]
            .proven_rate()
            .filter(|_| is_long)
            .map(|it| (SHARE_BESIDE_PAUSE * it).max(1.0))
    }

    /// The limit in bytes a second that other guests' pauses put on `own` and its like together.
    fn pause_limit(&self, own: &Flow, now: Instant) -> Option<f64> {
        let pausing =
            self.flows.values().filter(|it| !own.is_urgent && now < it.link_reserved_until);
        pausing.filter_map(|it| self.rate_beside_pause(it, now)).reduce(f64::min)
    }

    /// The migrations on a path that are not capped, queued or held back.
    fn unhindered(&self, to: IpAddr, now: Instant) -> impl Iterator<Item = &Flow> {
        let flows = self.on_path(to).filter(|flow| flow.cap().is_none() && !flow.is_queued);
        flows.filter(move |flow| {
            !self.is_held_back(flow, now) && self.pause_limit(flow, now).is_none()
        })
    }

    fn is_saturated(&self, to: IpAddr, now: Instant) -> bool {
        self.unhindered(to, now).any(|flow| flow.is_backlogged(BACKLOG_LINGER, now))
    }

    /// Whether a path has had frames to send for a while, and has neither taken nor delivered any.
    fn is_cut(&self, to: IpAddr, now: Instant) -> bool {
        let started = || self.on_path(to).filter(|it| !it.is_queued);
        !self.paths[&to].is_delivering(now)
            && started().any(|it| it.are_sockets_full && now > it.last_frame + IDLE_LINK)
    }

    /// Whether no other path is sending.
    fn is_alone(&self, to: IpAddr, now: Instant) -> bool {
        self.flows
            .values()
            .filter(|it| it.to != to && !it.is_queued)
            .all(|other| now >= other.last_frame + LONG_LINGER && !self.is_saturated(other.to, now))
    }

    /// A path's bottleneck just now. `None` if the path is idle, or another migration holds it
    /// back.
    fn bottleneck(&self, to: IpAddr, now: Instant) -> Option<Bottleneck> {
        let path = &self.paths[&to];
        let flow = self.unhindered(to, now).find(|it| it.is_sending(IDLE_LINK, now))?;
        let is_capped = self.cap.is_some() && self.cap_pacer.next() > now;
        // A queue in the qdisc proves nothing about this path if another is sending too, as one in
        // postcopy may.
        let is_alone = self.is_alone(to, now);
        // Nor does one behind the frames that another path left there.
        let is_draining = |it: &Flow| it.to != to && path.is_queue(it.queues.qdisc);
        if is_alone && self.flows.values().any(is_draining) {
            return None;
        }
        (path.is_delivering(now) || flow.are_sockets_full).then(|| match () {
            () if is_alone && (path.is_queue(path.queues.qdisc) || is_capped) => Bottleneck::Link,
            () if self.is_saturated(to, now) => Bottleneck::Remote,
            () => Bottleneck::Sender,
        })
    }

    /// Whether the flow's guest would suffer if other paths took the link.
    fn needs_link(&self, flow: &Flow) -> bool {
        let has_claim = flow.is_urgent || flow.is_suspended || flow.is_converging;
        flow.was_crowded || has_claim && self.paths[&flow.to].is_fast()
    }

    fn is_on_trial(&self, flow: &Flow, now: Instant) -> bool {
        self.paths[&flow.to].claims_link_for_trial(now) && flow.cap().is_none()
    }

    /// The flow's sort key for priority. The lowest goes first.
    fn rank(&self, flow: &Flow, now: Instant) -> impl Ord + use<> {
        let claims =
            [flow.is_urgent, flow.is_suspended, self.needs_link(flow), self.is_on_trial(flow, now)];
        (flow.is_background, claims.map(|it| !it), !flow.is_converging, flow.place)
    }

    /// The migrations that `own` must wait for whenever they are busy.
    fn rivals_ahead(&self, own: &Flow, now: Instant) -> impl Iterator<Item = &Flow> {
        let is_peer = |other: &Flow| self.paths[&own.to].is_as_fast_as(&self.paths[&other.to]);
        self.flows.values().filter(move |it| {
            // A capped migration cannot fill the link, so nobody waits for it.
            (!own.is_urgent && it.id != own.id && it.cap().is_none())
                && self.rank(it, now) < self.rank(own, now)
                && (it.to == own.to
                    || own.is_background && !it.is_background
                    || self.needs_link(it)
                    || self.is_on_trial(it, now)
                    || is_peer(it))
        })
    }

    /// Whether the flow has used the link within the last `time`, plus its linger.
    fn is_busy(&self, flow: &Flow, time: Duration, now: Instant) -> bool {
        match () {
            () if flow.is_converging || self.is_on_trial(flow, now) => {
                flow.is_sending(time + LONG_LINGER, now)
            }
            () if flow.is_in_long_postcopy(now) => flow.is_backlogged(time + LONG_LINGER, now),
            () => flow.is_backlogged(time + BACKLOG_LINGER, now),
        }
    }

    fn is_held_back(&self, own: &Flow, now: Instant) -> bool {
        let has_reserved = |it: &Flow| {
            let until =
                if it.to == own.to { it.path_reserved_until } else { it.link_reserved_until };
            now < until && self.rate_beside_pause(it, now).is_none()
        };
        let is_in_the_way = |it: &Flow| {
            (!it.is_queued && !it.is_stopped(now) && self.is_busy(it, Duration::ZERO, now))
                && (it.to == own.to || self.paths[&it.to].is_delivering(now))
        };
        !own.is_urgent
            && (own.is_stopped(now)
                || self.paths[&own.to].must_yield(now)
                || self.flows.values().any(has_reserved)
                || self.rivals_ahead(own, now).any(is_in_the_way))
    }
}
