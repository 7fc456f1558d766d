//! One session's connections: which can be trusted, which carries what, and when to dial another.
//! No I/O: events and the time go in, and [`Action`]s come out.
//!
//! - One [congestion window](window) bounds what all connections have in flight, so that a slow link
//!   stalls none. It narrows only once the network itself has kept a batch for long.
//! - A connection *stalls* when its oldest batch or its ping times out. Its batches are
//!   retransmitted elsewhere, and it gets no more until it answers a ping. That ping queues behind
//!   the stuck frames, so the pong shows that they got through.
//! - A replacement is dialled meanwhile. It is *on probation*, with one batch at a time, until a
//!   batch of its own is acknowledged. Probation only steers batches.
//! - If nothing at all was acknowledged meanwhile, the batch is *hedged*: it goes on each idle connection
//!   in turn, up to 20 ms apart, so that their timeouts run side by side.
//! - If every stream crawls while a guest waits, the control connection takes batches too, for as long as
//!   it is much quicker.
//! - When the control connection fails, every other is pinged, and one that answers takes its place.
//!   While the destination loads the guest those pings are padded, so only one that passes large packets can.
//!
//! Silence closes no connection, since a silent one may be the last that can carry pages. Only a full
//! session closes one, to make room for a replacement that has opened.

mod window;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use decant_protocol::handshake::Lane;
use decant_protocol::{BatchId, PAGE_BYTES, StreamId};
use decant_sabotage::Sabotage;

pub use self::window::{SHORT_FRAME_BYTES, Window};
use crate::timeout::MAX_TICK_GAP;
use crate::{LARGE_FRAME_BYTES, MAX_CONNECTIONS};

/// The least is above TCP's minimum RTO, so that one lost packet stalls nothing.
const MIN_BATCH_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_BATCH_TIMEOUT: Duration = Duration::from_secs(3);

/// A late acknowledgement may have spanned an outage, and not a slow path. Once a fetch has gone
/// unanswered, it lengthens the timeouts only until TCP has delivered nothing for this long.
const STANDSTILL: Duration = Duration::from_millis(400);

const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// How often the other connections are pinged while the control connection is down.
const FAILOVER_PING_INTERVAL: Duration = Duration::from_millis(100);

/// No batch that is acknowledged sooner than this is a straggler.
const MIN_STRAGGLER: Duration = Duration::from_millis(20);

/// A hedged batch goes on every stream within this, however many there are.
const SWEEP: Duration = Duration::from_millis(320);

/// If every bulk stream takes longer than this for a batch, the control connection is tried too.
const CRAWL: Duration = Duration::from_millis(100);

/// A stream's latest latency fades this many times slower than the clock runs. So one that met a queue
/// is tried again, but seldom enough to add little to it (journal/bonds.md).
const LATENCY_FADING: u32 = 16;

/// For this long after the network has kept a batch for [`MIN_BATCH_TIMEOUT`], the path counts as slow.
const SLOW_PATH_MEMORY: Duration = Duration::from_secs(10);

/// For this long after a late batch the path counts as congested.
const CONGESTION_MEMORY: Duration = Duration::from_secs(3);

const MIN_REDIAL: Duration = Duration::from_millis(100);
const MAX_REDIAL: Duration = Duration::from_millis(400);

/// An urgent connection that opens but does not work costs the guest a timeout each time.
const MAX_URGENT_REDIAL: Duration = Duration::from_secs(6);

/// What the session must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a connection, and tell the pool how that went.
    Dial(StreamId, Lane),
    Ping(StreamId),
    /// Send something large, which the next ping must wait for.
    Pad(StreamId),
    /// Tell the destination, on this connection, that it is the control connection.
    MoveControl(StreamId),
    /// Send again whatever is in flight on this connection.
    Retransmit(StreamId),
    Close(StreamId),
    ControlDown,
    ControlUp,
}

/// What the guest is doing, which says how long a failing connection is borne.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Guest {
    /// It runs on the source.
    Running,
    /// There is still time for a failover before the pause times out.
    JustPaused,
    /// It has been paused for longer, or handed over.
    Waiting,
}

/// The connections of one session.
pub struct Pool {
    /// How many bulk streams the move should have.
    streams: usize,
    guest: Guest,
    /// The guest is paused until the destination has its device state, and the pages that loading it needs.
    /// That leaves no time to try them on one connection after another.
    is_loading: bool,
    /// The control connection has failed meanwhile.
    was_load_interrupted: bool,
    /// The guest is paused until its last page has arrived, and has been for longer than its downtime goal.
    is_overdue: bool,
    /// The batch timeout when the guest last ran.
    precopy_timeout: Duration,
    open: BTreeMap<StreamId, Member>,
    dialing: BTreeMap<StreamId, Lane>,
    /// The connections with lower numbers are the session's first, which start out trusted.
    first_replacement: StreamId,
    first_id: StreamId,
    next_id: StreamId,
    bulk_redial: Backoff,
    urgent_redial: Backoff,
    control: StreamId,
    has_control_moved: bool,
    /// The newest urgent connection, which is the one that the destination uses.
    urgent: Option<StreamId>,
    /// The next tick acts on the destination's report, so a flood of them queues no flood of actions.
    stalled_urgent: Option<StreamId>,
    /// When the destination last reported one.
    fetch_failed_at: Option<Instant>,
    control_down_since: Option<Instant>,
    /// The latest dial showed that the destination no longer has this session.
    is_refused: bool,
    in_flight: BTreeMap<BatchId, InFlight>,
    window: Window,
    /// How long the latest acknowledgement took, and the running median of those times.
    latest_latency: Duration,
    median_latency: Duration,
    min_rtt: Duration,
    latest_rtt: Duration,
    /// Until then the path counts as slow. On any other the window only grows.
    slow_until: Instant,
    /// A trusted connection has been late in the network, so until then the window lets the path's queue drain.
    congested_until: Instant,
    acked_at: Instant,
    /// When a batch was last acknowledged, or TCP was seen to deliver part of one.
    moved_at: Instant,
    /// A batch has timed out with nothing acknowledged meanwhile, and nothing has been since.
    is_searching: bool,
    ticked_at: Instant,
    /// No timeout counts time from before this host's last freeze.
    thawed_at: Instant,
    actions: VecDeque<Action>,
}

struct InFlight {
    stream: StreamId,
    bytes: usize,
    sent_at: Instant,
}

struct Member {
    lane: Lane,
    is_on_probation: bool,
    /// It is one of the session's first, or a large batch of its own has been acknowledged.
    is_proven: bool,
    is_stalled: bool,
    /// Its batches that have been neither acknowledged nor retransmitted, oldest first.
    batches: VecDeque<BatchId>,
    /// The size of `batches` on the wire.
    bytes: usize,
    /// The bytes in its socket that wait for the network, as last read.
    undelivered_bytes: usize,
    /// When its oldest batch was last seen not to be among those.
    clear_at: Instant,
    /// When the first of `batches` became the oldest.
    waiting_since: Instant,
    /// Its `batches` have been sent on another connection too.
    is_hedged: bool,
    /// It has been stalled for turning slow after the pause, and has not been quick since. Once is enough,
    /// since the whole link may have.
    has_turned_slow: bool,
    /// It is one of the session's first, or a batch of its own has been quick.
    was_quick: bool,
    pinged_at: Option<Instant>,
    is_pong_due: bool,
    /// When that ping's timeout began.
    pong_awaited_since: Instant,
    /// That ping went before the stall, maybe ahead of the stuck frames, so its pong proves nothing.
    is_ping_stale: bool,
    /// It was a straggler, so until then it gets work only if most others are slow too.
    resting_until: Instant,
    /// Answers to fetches may be in its socket. They have no timeout here.
    may_hold_answers: bool,
    /// How long its latest acknowledgement took.
    latency: Duration,
    /// When a batch of its own was last acknowledged, or else when it opened.
    delivered_at: Instant,
    /// When TCP last delivered part of what waits in its socket.
    drained_at: Option<Instant>,
}

/// Exponential backoff between dials.
struct Backoff {
    next: Instant,
    interval: Duration,
}

impl Backoff {
    fn new(now: Instant) -> Self {
        Self { next: now, interval: MIN_REDIAL }
    }

    fn on_failure(&mut self, max: Duration, now: Instant) {
        // Dials that fail together count as one.
        if now >= self.next {
            self.next = now + self.interval.min(max);
            self.interval = max.min(2 * self.interval);
        }
    }
}

impl Member {
    fn new(lane: Lane, is_on_probation: bool, now: Instant) -> Self {
        Self {
            lane,
            is_on_probation,
            is_proven: !is_on_probation,
            is_stalled: false,
            batches: VecDeque::new(),
            bytes: 0,
            undelivered_bytes: 0,
            clear_at: now,
            waiting_since: now,
            is_hedged: false,
            has_turned_slow: false,
            was_quick: !is_on_probation,
            pinged_at: None,
            is_pong_due: false,
            pong_awaited_since: now,
            is_ping_stale: false,
            resting_until: now,
            may_hold_answers: !matches!(lane, Lane::Bulk(_)),
            latency: Duration::ZERO,
            delivered_at: now,
            drained_at: None,
        }
    }

    /// Whether its frames are getting through, however slowly.
    fn is_draining(&self, now: Instant) -> bool {
        self.drained_at.is_some_and(|at| now - at < MAX_BATCH_TIMEOUT)
    }

    fn is_trusted(&self) -> bool {
        !(self.is_on_probation || self.is_stalled)
    }
}

/// Events.
impl Pool {
    /// A session whose `control` connection has just opened, after a handshake that took `setup`.
    /// The other connections are numbered on from it.
    pub(super) fn new(control: StreamId, streams: u8, setup: Duration, now: Instant) -> Self {
        Self {
            streams: streams.into(),
            guest: Guest::Running,
            is_loading: false,
            was_load_interrupted: false,
            is_overdue: false,
            precopy_timeout: MAX_BATCH_TIMEOUT,
            open: [(control, Member::new(Lane::Control, false, now))].into(),
            dialing: BTreeMap::new(),
            first_replacement: StreamId(control.0 + 2 + u32::from(streams)),
            first_id: control,
            next_id: StreamId(control.0 + 1),
            bulk_redial: Backoff::new(now),
            urgent_redial: Backoff::new(now),
            control,
            has_control_moved: false,
            urgent: None,
            stalled_urgent: None,
            fetch_failed_at: None,
            control_down_since: None,
            is_refused: false,
            in_flight: BTreeMap::new(),
            window: Window::default(),
            latest_latency: setup,
            median_latency: MIN_STRAGGLER / 4,
            min_rtt: setup,
            latest_rtt: setup,
            slow_until: now,
            congested_until: now,
            acked_at: now,
            moved_at: now,
            is_searching: false,
            ticked_at: now,
            thawed_at: now,
            actions: VecDeque::new(),
        }
    }

    pub(super) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub(super) fn set_guest(&mut self, guest: Guest) {
        self.guest = guest;
    }

    pub(super) fn set_loading(&mut self, is_loading: bool) {
        self.is_loading = is_loading;
    }

    pub(super) fn set_overdue(&mut self, is_overdue: bool) {
        self.is_overdue = is_overdue;
    }

    /// Runs the timers. Call it at least as often as the control connection is to be pinged.
    pub(super) fn on_tick(&mut self, ping_interval: Duration, now: Instant) {
        let gap = now - std::mem::replace(&mut self.ticked_at, now);
        if gap > MAX_TICK_GAP {
            self.thawed_at = now;
        }
        self.watch_network(now);
        if now < self.slow_until && gap <= MAX_TICK_GAP {
            // Unless batches time out, a queue is borne: others' traffic may keep it, and would starve the move.
            let is_congested = now < self.congested_until;
            let rtt = if is_congested { self.min_rtt } else { self.latest_rtt };
            self.window.on_waited(gap.mul_f64(self.undelivered_share()), rtt, is_congested);
        }
        self.fetch_failed_at = self.stalled_urgent.map(|_| now).or(self.fetch_failed_at);
        if let Some(id) = self.stalled_urgent.take().filter(|id| self.open.contains_key(id)) {
            self.stall(id, now);
        }
        if self.doubts_answers(now) && now - self.moved_at.max(self.thawed_at) > STANDSTILL {
            self.latest_latency = self.latest_latency.min(self.min_rtt);
        }
        let batch_timeout = (4 * self.latest_latency).clamp(MIN_BATCH_TIMEOUT, MAX_BATCH_TIMEOUT);
        if self.guest == Guest::Running {
            self.precopy_timeout = batch_timeout;
        } else if self.is_overdue || self.guest == Guest::Waiting && self.may_have_quicker_way() {
            self.stall_slow_streams(now);
        }
        let is_urgent_a_carrier =
            self.guest != Guest::Running && !self.bulk_streams().any(|(_, it)| it.is_trusted());
        for id in Vec::from_iter(self.open.keys().copied()) {
            let member = &self.open[&id];
            let waited = |since: Instant| now - since.max(self.thawed_at);
            // If TCP delivers and no connection does better, the path is slow, and precopy can wait for it.
            let may_wait = self.guest == Guest::Running && self.is_only_slow(member, now);
            if may_wait
                && !member.batches.is_empty()
                && waited(member.waiting_since) > MIN_BATCH_TIMEOUT
            {
                self.congested_until = now + CONGESTION_MEMORY;
            }
            let timeout = if may_wait { MAX_BATCH_TIMEOUT } else { batch_timeout };
            let is_batch_late =
                !member.batches.is_empty() && waited(member.waiting_since) > timeout;
            let is_batch_late = is_batch_late
                && !(Sabotage::RetransmitsOnUrgent.is_on() && member.lane == Lane::Urgent);
            // The ping is queued behind the device state, which may only be slow. However slow the batches
            // were, half of the pause's timeout must be left for the failover.
            let is_early = self.guest == Guest::JustPaused;
            let hurried_timeout =
                if is_early { batch_timeout.min(PING_TIMEOUT / 2) } else { PING_TIMEOUT / 2 };
            let is_hurried = (is_early || self.is_loading && !self.was_load_interrupted)
                && id == self.control
                && member.drained_at.is_none_or(|at| waited(at) > hurried_timeout);
            let ping_timeout = if is_hurried { hurried_timeout } else { PING_TIMEOUT };
            let is_pong_late =
                member.is_pong_due && waited(member.pong_awaited_since) > ping_timeout;
            // Stuck answers would leave it trusted, with no room for the batches that wait for it.
            // The destination watches the urgent connection only while it has a fetch there.
            let is_unwatched =
                Some(id) != self.urgent || (is_urgent_a_carrier && member.batches.is_empty());
            let needs_ping = member.may_hold_answers && is_unwatched;
            if is_pong_late && id == self.control {
                self.lose_control(now);
            }
            if is_batch_late || is_pong_late {
                self.stall(id, now);
            }
            if id == self.control {
                self.ping(id, ping_interval, now);
            } else if self.control_down_since.is_some() {
                self.ping(id, FAILOVER_PING_INTERVAL, now);
            } else if needs_ping {
                self.ping(id, PING_TIMEOUT, now);
            }
        }
        if self.is_searching {
            self.hedge(now);
        }
        self.dial_what_is_missing(now);
    }

    /// Tells a slow path from a host that is short of processor time. Batches are late on both, but such a
    /// host's kernel takes them at once, or else closes TCP's window. On a path that is cut, nothing moves.
    fn watch_network(&mut self, now: Instant) {
        for member in self.open.values_mut() {
            let oldest = member.batches.front().and_then(|id| self.in_flight.get(id));
            match oldest.filter(|it| member.undelivered_bytes > member.bytes - it.bytes) {
                Some(it) => {
                    let since = it.sent_at.max(member.clear_at).max(self.thawed_at);
                    if now - since >= MIN_BATCH_TIMEOUT && self.moved_at > since + CRAWL {
                        self.slow_until = now + SLOW_PATH_MEMORY;
                    }
                }
                None => member.clear_at = now,
            }
        }
    }

    /// Each late acknowledgement restarts a stream's timeout, and lengthens it. So one that turns slow would
    /// draw out the pause, or postcopy, by all that its socket holds.
    fn stall_slow_streams(&mut self, now: Instant) {
        let timeout = if self.is_overdue { self.precopy_timeout } else { MAX_BATCH_TIMEOUT };
        let is_old = |batch: &BatchId| {
            let sent_at = self.in_flight.get(batch).map_or(now, |it| it.sent_at);
            now - sent_at.max(self.thawed_at) > timeout
        };
        // Postcopy can be long, and on a link that is slow as a whole each replacement would stall in its turn.
        let slow = self
            .bulk_streams()
            .filter(|(_, it)| self.is_overdue || it.was_quick)
            .filter(|(_, it)| !it.has_turned_slow && it.batches.front().is_some_and(is_old));
        for id in Vec::from_iter(slow.map(|(id, _)| id)) {
            self.stall(id, now);
            // Its pong will show only that its socket has drained, so in postcopy that earns it no retransmissions.
            self.open.entry(id).and_modify(|member| {
                member.has_turned_slow = true;
                member.is_on_probation |= !self.is_overdue;
            });
        }
    }

    /// Sends a waiting batch on an idle connection too, before it has timed out. Otherwise sixteen dead
    /// streams would take sixteen timeouts to find.
    fn hedge(&mut self, now: Instant) {
        if self.carriers(true, now).into_iter().all(|id| self.batches_in_flight(id) > 0) {
            return;
        }
        let interval = MIN_STRAGGLER.min(SWEEP.div_f64(self.streams.max(1) as f64));
        let is_waiting = |it: &Member| {
            !it.batches.is_empty() && !it.is_hedged && now - it.waiting_since >= interval
        };
        if let Some((&id, member)) = self.open.iter_mut().find(|(_, it)| is_waiting(it)) {
            member.is_hedged = true;
            self.actions.push_back(Action::Retransmit(id));
        }
    }

    pub(super) fn on_dialed(&mut self, id: StreamId, now: Instant) {
        let lane = self.dialing.remove(&id).expect("the pool asked for this dial");
        self.is_refused = false;
        if let Some(id) = self.least_useful_if_full(now) {
            self.close(id, now);
        }
        if lane == Lane::Urgent {
            self.urgent = Some(id);
        }
        self.open.insert(id, Member::new(lane, id >= self.first_replacement, now));
    }

    /// No destination may make this host keep connections, and their threads, without limit.
    fn least_useful_if_full(&self, now: Instant) -> Option<StreamId> {
        let others = self.open.iter().filter(|&(&id, _)| id != self.control);
        let worth = |it: &Member| {
            let is_at_work = it.is_trusted() && it.lane != Lane::Urgent;
            (it.is_proven, is_at_work, it.is_draining(now), it.delivered_at)
        };
        let least = others.min_by_key(|(_, it)| worth(it)).map(|(&id, _)| id);
        least.filter(|_| self.open.len() >= MAX_CONNECTIONS)
    }

    pub(super) fn on_draining(&mut self, id: StreamId, now: Instant) {
        self.open.entry(id).and_modify(|member| member.drained_at = Some(now));
        self.moved_at = now;
    }

    pub(super) fn on_undelivered(&mut self, id: StreamId, bytes: usize) {
        self.open.entry(id).and_modify(|member| member.undelivered_bytes = bytes);
    }

    pub(super) fn restart_ping_timeout(&mut self, id: StreamId, now: Instant) {
        self.open.entry(id).and_modify(|member| member.pong_awaited_since = now);
    }

    /// `is_refused` says that the destination answered, and does not have this session.
    pub(super) fn on_dial_failed(&mut self, id: StreamId, is_refused: bool, now: Instant) {
        let lane = self.dialing.remove(&id).expect("the pool asked for this dial");
        self.is_refused = is_refused;
        self.redial(lane).on_failure(MAX_REDIAL, now);
        if Sabotage::RedialsEndSession.is_on() && self.redial(lane).interval >= MAX_REDIAL {
            Vec::from_iter(self.open.keys().copied())
                .into_iter()
                .for_each(|id| self.close(id, now));
        }
    }

    /// A connection has broken.
    pub(super) fn close(&mut self, id: StreamId, now: Instant) {
        let Some(member) = self.open.remove(&id) else { return };
        self.in_flight.retain(|_, batch| batch.stream != id);
        self.actions.extend([Action::Close(id), Action::Retransmit(id)]);
        if member.is_on_probation && !member.is_stalled {
            self.redial(member.lane).on_failure(MAX_REDIAL, now);
        }
        if id == self.control {
            self.lose_control(now);
        }
    }

    /// The destination's fetches on the urgent connection go unanswered.
    pub(super) fn on_urgent_stalled(&mut self) {
        self.stalled_urgent = self.urgent;
    }

    /// A batch is being written to a connection. Says whether that is still open.
    pub(super) fn on_sent(
        &mut self,
        stream: StreamId,
        id: BatchId,
        bytes: usize,
        now: Instant,
    ) -> bool {
        let Some(member) = self.open.get_mut(&stream) else { return false };
        if member.batches.is_empty() {
            member.waiting_since = now;
        }
        member.batches.push_back(id);
        member.bytes += bytes;
        member.is_hedged = false;
        self.in_flight.insert(id, InFlight { stream, bytes, sent_at: now });
        true
    }

    /// The destination has acknowledged a batch. Gives its size, if it was in flight.
    pub(super) fn on_ack(&mut self, id: BatchId, now: Instant) -> Option<usize> {
        let InFlight { stream, bytes, sent_at } = self.in_flight.remove(&id)?;
        let latency = now - sent_at;
        (self.acked_at, self.moved_at) = (now, now);
        let ends_search = std::mem::take(&mut self.is_searching) && bytes >= PAGE_BYTES;
        self.window.on_ack(bytes);
        let is_no_help = stream == self.control && self.crawl().is_some_and(|it| 4 * latency > it);
        let is_straggler = latency > self.straggler_latency() || is_no_help;
        // Steps of one size up and down find the median, whatever the stragglers take.
        let step = if latency > self.median_latency { 1.1 } else { 1.0 / 1.1 };
        (self.latest_latency, self.median_latency) = (latency, self.median_latency.mul_f64(step));

        let member = self.open.get_mut(&stream).expect("a connection's batches go with it");
        // An older batch whose acknowledgement was lost must still time out.
        if member.batches.front() == Some(&id) {
            member.waiting_since = now;
        }
        if let Some(index) = member.batches.iter().position(|&batch| batch == id) {
            member.batches.remove(index);
            member.bytes -= bytes;
        }
        (member.latency, member.delivered_at) = (latency, now);
        member.is_proven |= bytes >= LARGE_FRAME_BYTES;
        if latency <= CRAWL {
            (member.was_quick, member.has_turned_slow) = (true, false);
        }
        if is_straggler {
            // A slow stream that kept getting work would hold up the end of every round.
            member.resting_until = member.resting_until.max(now + 20 * latency);
        }
        // A late batch proves a replacement only if no other connection has delivered one.
        if (!member.is_stalled || ends_search) && std::mem::take(&mut member.is_on_probation) {
            let lane = member.lane;
            *self.redial(lane) = Backoff::new(now);
        }
        // An urgent connection replaces no stream, so a late batch proves it too. On probation it would
        // yield to any control connection, even to one that fails after another.
        self.open.entry(stream).and_modify(|it| it.is_on_probation &= it.lane != Lane::Urgent);
        Some(bytes)
    }

    /// Gives the RTT, if this is the control connection's pong.
    pub(super) fn on_pong(&mut self, id: StreamId, now: Instant) -> Option<Duration> {
        let member = self.open.get_mut(&id).filter(|member| member.is_pong_due)?;
        (member.is_pong_due, member.is_stalled) =
            (false, std::mem::take(&mut member.is_ping_stale));
        if member.is_stalled {
            self.ping(id, Duration::ZERO, now);
            return None;
        }
        let (rtt, is_trusted) = (now - member.pinged_at?, member.is_trusted());
        self.min_rtt = self.min_rtt.min(rtt);
        if id == self.control {
            self.latest_rtt = rtt.min(PING_TIMEOUT / 2).max(self.min_rtt);
        }
        if self.control_down_since.is_none() {
            return (id == self.control).then_some(rtt);
        }
        // A new connection may pass small packets only, so one that has carried pages is preferred.
        let is_preferred = is_trusted || self.is_loading;
        if id != self.control && (is_preferred || !self.open.values().any(Member::is_trusted)) {
            (self.control, self.has_control_moved) = (id, true);
            self.open.entry(id).and_modify(|member| member.may_hold_answers = true);
            self.actions.push_back(Action::MoveControl(id));
        }
        if id == self.control {
            self.control_down_since = None;
            self.actions.push_back(Action::ControlUp);
        }
        None
    }

    fn lose_control(&mut self, now: Instant) {
        if self.control_down_since.is_none() {
            self.control_down_since = Some(now);
            self.was_load_interrupted |= self.is_loading;
            self.actions.push_back(Action::ControlDown);
        }
    }

    fn stall(&mut self, id: StreamId, now: Instant) {
        if Sabotage::TimeoutCloses.is_on() && id != self.control {
            return self.close(id, now);
        }
        let is_only_slow = self.is_only_slow(&self.open[&id], now);
        let member = self.open.get_mut(&id).expect("it is open");
        if !std::mem::take(&mut member.batches).is_empty() {
            (member.bytes, member.is_ping_stale) = (0, member.is_pong_due);
            self.actions.push_back(Action::Retransmit(id));
            if is_only_slow {
                // The path is only slow, and a search would slow it more. The timeout doubles instead.
                self.latest_latency = self.latest_latency.max((now - member.waiting_since) / 2);
            } else if self.acked_at <= member.waiting_since {
                // The latest latency may have spanned an outage, and must not slow the search.
                self.latest_latency = self.latest_latency.min(self.median_latency);
                self.is_searching = true;
            }
        }
        if std::mem::replace(&mut member.is_stalled, true) {
            return;
        }
        match (member.is_on_probation, member.lane) {
            (false, _) if member.undelivered_bytes == 0 => {}
            (false, _) => self.congested_until = now + CONGESTION_MEMORY,
            (true, Lane::Urgent) => self.urgent_redial.on_failure(MAX_URGENT_REDIAL, now),
            (true, _) => self.bulk_redial.on_failure(MAX_REDIAL, now),
        }
        self.ping(id, Duration::ZERO, now);
    }

    fn ping(&mut self, id: StreamId, interval: Duration, now: Instant) {
        let Some(member) = self.open.get_mut(&id) else { return };
        if !member.is_pong_due && member.pinged_at.is_none_or(|at| now - at >= interval) {
            (member.pinged_at, member.is_pong_due) = (Some(now), true);
            member.pong_awaited_since = now;
            // A late `MoveControl` on an earlier control connection sends the destination's messages
            // there, and nothing here would show it.
            if id == self.control && self.has_control_moved {
                self.actions.push_back(Action::MoveControl(id));
            }
            if self.is_loading && self.control_down_since.is_some() {
                self.actions.push_back(Action::Pad(id));
            }
            self.actions.push_back(Action::Ping(id));
        }
    }

    fn dial_what_is_missing(&mut self, now: Instant) {
        let has_urgent = self.dialing.values().any(|&lane| lane == Lane::Urgent)
            || self.urgent.and_then(|id| self.open.get(&id)).is_some_and(|it| !it.is_stalled);
        // Each new one that gets stuck too would cost the paused guest a timeout.
        if !has_urgent && now >= self.urgent_redial.next && !self.is_loading {
            self.dial(|_| Lane::Urgent);
        }
        // In a full session a new stream would take the place of one that has yet to fail, and may be the
        // last that works.
        let must_wait = self.open.len() >= MAX_CONNECTIONS
            && self.is_control_up()
            && self.bulk_streams().any(|(_, it)| it.is_on_probation && !it.is_stalled);
        if now >= self.bulk_redial.next && !must_wait {
            let dialing = self.dialing.values().filter(|&&lane| lane != Lane::Urgent).count();
            let live = self.bulk_streams().filter(|(_, it)| !it.is_stalled).count();
            // If no other connection answers either, a new one is the quickest way to be heard.
            let is_unheard =
                self.control_down_since.is_some_and(|since| now - since > MIN_BATCH_TIMEOUT);
            (live + dialing..self.streams + usize::from(is_unheard))
                .for_each(|_| self.dial(Lane::Bulk));
        }
    }

    fn dial(&mut self, lane: fn(StreamId) -> Lane) {
        let id = self.next_id;
        self.next_id.0 += 1;
        self.dialing.insert(id, lane(id));
        self.actions.push_back(Action::Dial(id, lane(id)));
    }

    fn redial(&mut self, lane: Lane) -> &mut Backoff {
        if lane == Lane::Urgent { &mut self.urgent_redial } else { &mut self.bulk_redial }
    }
}

/// Questions.
impl Pool {
    /// The control connection, whether it works or not.
    pub fn control(&self) -> StreamId {
        self.control
    }

    /// The lowest id that no connection has had.
    pub(super) fn next_id(&self) -> StreamId {
        self.next_id
    }

    /// Whether a connection, open or not, is of this session.
    pub(super) fn owns(&self, id: StreamId) -> bool {
        id >= self.first_id
    }

    pub(super) fn is_dialing(&self, id: StreamId) -> bool {
        self.dialing.contains_key(&id)
    }

    pub(super) fn is_control_up(&self) -> bool {
        self.control_down_since.is_none()
    }

    /// How many batches wait for their acknowledgements on a connection.
    pub fn batches_in_flight(&self, id: StreamId) -> usize {
        self.open.get(&id).map_or(0, |member| member.batches.len())
    }

    /// Which of the `free` connections should take the next batch: one with the fewest in flight, and
    /// of those the quickest lately. Streams may cross different ports of a bond, and a page fault would
    /// wait behind the frames of one that was given more than its share.
    pub fn least_queued(
        &self,
        free: impl Iterator<Item = StreamId>,
        now: Instant,
    ) -> Option<StreamId> {
        let queue = |it: &Member| {
            // Probation and stragglers have rules of their own, in `carriers`.
            let latency =
                if it.is_on_probation { Duration::ZERO } else { it.latency.min(MIN_STRAGGLER) };
            (it.batches.len(), latency.saturating_sub((now - it.delivered_at) / LATENCY_FADING))
        };
        free.min_by_key(|id| self.open.get(id).map(queue))
    }

    /// The size on the wire of all the batches that await an acknowledgement.
    pub fn bytes_in_flight(&self) -> usize {
        self.in_flight.values().map(|batch| batch.bytes).sum()
    }

    /// Whether a batch has waited for so long that it matters what for.
    pub fn has_slow_batch(&self) -> bool {
        let mut oldest =
            self.open.values().filter_map(|it| self.in_flight.get(it.batches.front()?));
        oldest.any(|it| self.ticked_at > it.sent_at + CRAWL)
    }

    /// Whether a connection carries only batches, so that no fault or ping waits behind one.
    pub fn is_bulk(&self, id: StreamId) -> bool {
        id != self.control && self.open.get(&id).is_some_and(|it| it.lane != Lane::Urgent)
    }

    /// Whether a connection is a bulk stream that may have any number of batches.
    pub fn is_proven_bulk(&self, id: StreamId) -> bool {
        self.is_bulk(id) && self.open[&id].is_trusted()
    }

    /// Whether a connection's oldest batch or its ping has timed out.
    pub fn is_stalled(&self, id: StreamId) -> bool {
        self.open.get(&id).is_some_and(|member| member.is_stalled)
    }

    /// Whether it matters that TCP delivers a connection's frames, since no acknowledgement shows it.
    pub(super) fn is_watched(&self, id: StreamId) -> bool {
        let is_quiet = |it: &Member| {
            !it.batches.is_empty() && self.ticked_at > self.acked_at.max(it.waiting_since) + CRAWL
        };
        self.is_stalled(id) || self.open.get(&id).is_some_and(is_quiet)
    }

    /// Whether the answer to a fetch may get stuck even on a connection that was dialled as an urgent one.
    pub fn doubts_answers(&self, now: Instant) -> bool {
        // With no other connection, the answer's copy would only follow it on the same one.
        let has_other = || self.open.iter().any(|(&id, it)| id != self.control && it.is_trusted());
        self.fetch_failed_at.is_some_and(|at| now - at < 2 * MAX_URGENT_REDIAL)
            || self.open.get(&self.control).is_some_and(|it| {
                it.lane == Lane::Urgent
                    && (now - it.delivered_at > MIN_BATCH_TIMEOUT || has_other())
            })
    }

    /// The bulk streams that another move could take over: those that work, and on which the destination
    /// has nothing to say.
    pub(super) fn sound_streams(&self) -> impl Iterator<Item = StreamId> {
        let is_sound = |member: &Member| {
            member.is_trusted() && !member.is_pong_due && !member.may_hold_answers
        };
        self.bulk_streams().filter(move |(_, member)| is_sound(member)).map(|(id, _)| id)
    }

    /// Whether a connection replaces one that failed.
    pub fn is_replacement(&self, id: StreamId) -> bool {
        id >= self.first_replacement
    }

    /// Whether any of the session's first connections is still being dialled.
    pub(super) fn is_opening(&self) -> bool {
        self.next_id < self.first_replacement
            || self.dialing.keys().any(|&id| !self.is_replacement(id))
    }

    /// Whether another connection could take the control connection's place.
    pub(super) fn may_fail_over(&self) -> bool {
        !self.open.is_empty()
    }

    /// Whether no connection is open, and none is being dialled.
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty() && self.dialing.is_empty()
    }

    /// Whether this session cannot recover. As long as it can, replacements join it, since a new
    /// session would close connections that may yet come back.
    pub(super) fn needs_new_session(&self) -> bool {
        !self.is_control_up() && (self.is_refused || self.is_empty())
    }

    /// How many bytes may be in flight, on all connections together.
    pub fn window(&self) -> Window {
        self.window
    }

    /// Those of the [`carriers`](Self::carriers) that the window lets take a batch, while frames of
    /// `unsent_bytes` are being made for others.
    pub fn within_window(
        &self,
        mut carriers: Vec<StreamId>,
        is_retransmission: bool,
        unsent_bytes: usize,
    ) -> Vec<StreamId> {
        // TCP limits a single connection by itself.
        let is_proven = |id: &&StreamId| self.open.get(id).is_some_and(|it| !it.is_on_probation);
        let mut proven = carriers.iter().filter(is_proven);
        let sole = proven.next().copied().filter(|_| proven.next().is_none());
        // A batch that is stuck on a replacement while others get through takes nothing of the link.
        let is_stuck = |it: &Member| it.is_on_probation && it.waiting_since < self.acked_at;
        let counted = self.open.values().filter(|it| !is_stuck(it));
        let (batches, bytes) = counted
            .fold((usize::from(unsent_bytes > 0), unsent_bytes), |(batches, bytes), it| {
                (batches + it.batches.len(), bytes + it.bytes)
            });
        if self.window.has_room(batches, bytes) || is_retransmission && self.is_searching {
            return carriers;
        }
        // Slow connections may have filled the window. So one batch more may go on each that was quick,
        // and on one at a time that has yet to be measured. A search or a late batch tries any.
        let is_probing = self.open.values().any(|it| it.latency.is_zero() && it.bytes > 0);
        let is_slow = self.ticked_at < self.slow_until;
        carriers.retain(|id| {
            let is_promising = |it: &Member| match it.latency.is_zero() {
                _ if self.is_searching || is_retransmission => true,
                // A full session closes those that have proved nothing, and this may be the last that works.
                _ if it.is_on_probation && !is_slow => true,
                true => !is_probing,
                false => it.latency <= MIN_STRAGGLER + self.min_rtt,
            };
            Some(*id) == sole
                || unsent_bytes == 0
                    && self.open.get(id).is_some_and(|it| it.bytes == 0 && is_promising(it))
        });
        carriers
    }

    /// The connections that may take a batch now, if the window has room.
    pub fn carriers(&self, is_retransmission: bool, now: Instant) -> Vec<StreamId> {
        if is_retransmission && Sabotage::RetransmitsOnUrgent.is_on() {
            return Vec::from_iter(self.urgent);
        }
        // Bulk streams, or failing those the urgent connection, or failing that the control one.
        let rank = |id: StreamId, member: &Member| match member.lane {
            _ if id == self.control => 2,
            Lane::Urgent => 1,
            _ => 0,
        };
        // The control connection has nothing after it to fall back on, so it skips its probation.
        let is_usable = |id, it: &Member| it.is_trusted() || id == self.control && !it.is_stalled;
        let usable = || self.open.iter().filter(|&(&id, member)| is_usable(id, member));
        let best = usable().map(|(&id, member)| rank(id, member)).min();
        let best = || usable().filter(|&(&id, member)| Some(rank(id, member)) == best);

        let is_slow = |member: &Member| {
            let is_stuck =
                !member.batches.is_empty() && now > member.waiting_since + self.straggler_latency();
            is_stuck || now < member.resting_until
        };
        // If most are slow it is the path that is, and waiting for the few others would idle it.
        let are_most_slow = 2 * best().filter(|(_, it)| is_slow(it)).count() > best().count();
        let quick = best().filter(|(_, member)| are_most_slow || !is_slow(member));
        let mut carriers: Vec<_> = quick.map(|(&id, _)| id).collect();

        // Streams that recover stay open beside their replacements. If all took batches, those on a slow
        // link would wait ever longer, time out, and be replaced in their turn.
        let is_busy = |id: &StreamId| self.batches_in_flight(*id) > 0;
        if !self.is_searching
            && carriers.iter().filter(|id| is_busy(id)).count() >= self.streams.max(1)
        {
            carriers.retain(is_busy);
        }

        // One batch at a time, since pings queue behind it. The urgent connection stays free for faults.
        let is_spare = |it: &Member| it.is_trusted() && it.batches.is_empty() && !is_slow(it);
        if self.crawl().is_some()
            && self.is_control_up()
            && self.open.get(&self.control).is_some_and(is_spare)
        {
            carriers.push(self.control);
        }

        // A batch that is late already is not risked on a connection that has yet to prove itself.
        // Nor is any while the control connection is down: a `MoveControl` would be stuck behind it.
        // While they keep failing, one is tried at a time, or the connection that works would idle.
        let is_rationed = !carriers.is_empty()
            && !self.is_searching
            && self.bulk_redial.interval > MIN_REDIAL
            && self.bulk_streams().any(|(_, it)| it.is_on_probation && !it.batches.is_empty());
        // A control connection that is on probation itself is no better than they are.
        let has_proven = best().any(|(_, it)| it.is_trusted());
        let is_needed = !is_retransmission || carriers.is_empty() || !has_proven;
        if is_needed && self.is_control_up() && !is_rationed {
            let untried = self.open.iter().filter(|&(&id, it)| {
                let is_wanted = rank(id, it) == 0 || rank(id, it) == 1 && !has_proven;
                is_wanted && it.is_on_probation && !it.is_stalled && it.batches.is_empty()
            });
            carriers.splice(..0, untried.map(|(&id, _)| id));
        }
        carriers
    }

    /// The latency of the quickest bulk stream, if even that one crawls while a guest waits. Precopy can
    /// bear it.
    fn crawl(&self) -> Option<Duration> {
        if self.guest == Guest::Running {
            return None;
        }
        let trusted = self.bulk_streams().filter(|(_, it)| it.is_trusted());
        trusted.map(|(_, it)| it.latency).min().filter(|&latency| latency > CRAWL)
    }

    /// False if the control connection was slow for a batch too, and the urgent one has not been quick for one.
    /// Then the whole path or a host is slow.
    fn may_have_quicker_way(&self) -> bool {
        let urgent =
            self.urgent.and_then(|id| self.open.get(&id)).filter(|it| !it.latency.is_zero());
        self.open
            .get(&self.control)
            .into_iter()
            .chain(urgent)
            .any(|it| it.latency < MIN_BATCH_TIMEOUT)
    }

    /// The share of the bytes in flight that wait for the network. The rest wait for a host that is short of
    /// processor time, which a narrow window and its short frames would only slow more.
    fn undelivered_share(&self) -> f64 {
        let sum = |bytes: fn(&Member) -> usize| self.open.values().map(bytes).sum::<usize>() as f64;
        sum(|it| it.bytes.min(it.undelivered_bytes)) / sum(|it| it.bytes).max(1.0)
    }

    /// Whether TCP is delivering a connection's oldest batch, and no other has been acknowledged meanwhile.
    fn is_only_slow(&self, member: &Member, now: Instant) -> bool {
        now < self.slow_until
            && self.acked_at <= member.waiting_since
            && member.drained_at.is_some_and(|at| now - at < MIN_BATCH_TIMEOUT)
    }

    fn straggler_latency(&self) -> Duration {
        MIN_STRAGGLER.max(4 * self.median_latency)
    }

    /// All connections but the urgent and the control one. A former control connection is a stream.
    fn bulk_streams(&self) -> impl Iterator<Item = (StreamId, &Member)> {
        let open = self.open.iter().map(|(&id, member)| (id, member));
        open.filter(|&(id, member)| id != self.control && member.lane != Lane::Urgent)
    }
}

#[cfg(test)]
mod tests;
