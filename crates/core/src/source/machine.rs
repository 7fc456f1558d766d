//! The source's state machine: passes events between the handover and the sessions, and keeps time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use decant_api::{Milestone, Parameters, Phase, Postcopy, StallCause};
use decant_protocol::frame::Malformed;
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::Step;
use decant_protocol::message::{Advice, Grant, Reason, ToDestination, ToSource};
use decant_protocol::{BatchId, Page, PageSet, Span, StreamId};
use decant_sabotage::Sabotage;

use super::action::Action;
use super::handover::{self, Handover, Input};
use super::pool::{Guest, Pool};
use super::sessions::{self, Restart, Sessions};
use crate::status::final_phase;
use crate::timeout::{self, IdleTimer, MAX_TICK_GAP, STALL, TICK};
use crate::{Carrier, Cause, Stall, Status, TooLate, recovery};

/// The idle timeout of a guest that is paused and not committed, unless its downtime goal is longer.
const MIN_PAUSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The most that its downtime goal lengthens that timeout to.
const MAX_PAUSE_TIMEOUT: Duration = Duration::from_secs(10);

/// A guest that is not committed resumes after this much downtime, however well the destination answers.
/// Or after twice its downtime goal, if that is longer.
const MAX_DOWNTIME: Duration = Duration::from_secs(10);

/// Until this long after the VMM has given the device state, another connection may take over from the control connection.
const FAILOVER_IN_PAUSE: Duration = Duration::from_millis(1500);

/// The first failover of a pause has this long, however late it comes. A load that needs a page may be the
/// first to send a large packet on a control connection that no longer passes one.
const FIRST_FAILOVER: Duration = Duration::from_millis(600);

/// The migration fails when one drain of the guest's disks has taken this long.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

/// The migration fails when QEMU's own stream has sent nothing for this long.
const STREAM_TIMEOUT: Duration = Duration::from_secs(30);

/// How long libvirt may take to set that stream up. It may wait 30 s for another client's job, and it
/// compiles an AppArmor profile for each socket. The guest runs meanwhile, untracked.
const STREAM_SETUP_TIMEOUT: Duration = Duration::from_secs(300);

/// The throttle is lifted when the migration has been unable to send for this long, plus two RTTs.
const LIFT_THROTTLE_AFTER: Duration = Duration::from_millis(100);

/// The throttle outlasts the request to pause by this much, so that the vCPUs do not dirty pages at
/// full speed while the VMM reads the request. No longer, since they have to run in order to pause.
const THROTTLE_INTO_PAUSE: Duration = Duration::from_millis(1);

/// How often the timers of a migration that is sending run.
const TIMER_INTERVAL: Duration = Duration::from_millis(2);

/// The state that is polled, since no event reports it. The runner reads it every [`TICK`].
#[derive(Clone, Debug, Default)]
pub struct Readings {
    /// Whether any batch of pages waits for its acknowledgement.
    pub has_unacknowledged: bool,
    /// Whether the link's scheduler is giving the link to another migration.
    pub is_preempted: bool,
    /// The path's RTT with no queue.
    pub min_rtt: Duration,
    /// How long the drain of the guest's disks that is under way has taken.
    pub disk_wait: Duration,
    /// For how long libvirt has been setting up QEMU's own stream, until that sends its first byte.
    pub stream_setup: Duration,
    /// For how long that stream has sent nothing since.
    pub stream_idle: Duration,
    /// The downtime goal, if it may have changed since the migration began.
    pub max_downtime_ms: Option<u64>,
    /// Why the VMM has stopped by itself, if it has.
    pub stop_reason: Option<String>,
}

/// The result of [`Action::OpenSession`].
#[derive(Clone, Debug)]
pub struct Opened {
    /// The step that the destination told first.
    pub peer: Peer,
    /// Why the destination gave up, if it has.
    pub reason: Option<Reason>,
    /// How long the handshake took.
    pub setup: Duration,
}

/// What a message from the destination means for the page path.
#[derive(Clone, Debug, PartialEq)]
pub enum PageEvent {
    /// A batch was placed, but for the deltas of the `refused` pages.
    Ack {
        /// The batch.
        batch: BatchId,
        /// The pages that must go again, whole.
        refused: Vec<Page>,
        /// The batch's size on the wire, if it was in flight.
        bytes: Option<usize>,
    },
    /// The guest waits for this page. Answer on the same connection.
    Fetch(Page),
    /// The destination has copies of these pages from a failed attempt, which may be out of date.
    Holds(Vec<Span>),
    /// An RTT sample, and how the destination wants its link used.
    Rtt(Duration, Advice, Option<Grant>),
    /// See [`ToSource::Checksums`].
    Checksums(Vec<u32>),
    /// See [`ToSource::IdleCores`].
    IdleCores(u32),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precopy {
    Unstarted,
    Queued,
    Copying,
    Converged,
}

/// The device state, until the destination is known to have it.
struct SentState {
    state: Vec<u8>,
    connection: StreamId,
    at: Instant,
    /// It has gone on another connection before.
    is_repeat: bool,
    /// When TCP last delivered part of it.
    drained_at: Option<Instant>,
}

/// See the [module](super).
pub struct Source {
    parameters: Parameters,
    pages: u32,
    handover: Handover,
    sessions: Sessions,
    actions: VecDeque<Action>,
    precopy: Precopy,
    /// The phase until the switchover. It stays as it is while no control connection works.
    early_phase: Phase,
    idle: IdleTimer,
    /// The part of [`Readings::disk_wait`] for which this host was awake.
    disk_wait: Duration,
    /// A pong has come since the last readings, while some connection could have carried pages.
    has_pong: bool,
    /// Why there is no control connection.
    connection_error: Option<Cause>,
    stall: Option<Stall>,
    /// When the VMM was asked to pause the guest. The downtime is measured from here.
    paused_at: Option<Instant>,
    /// The downtime before that, if QEMU's own stream had paused the guest.
    paused_earlier: Duration,
    /// The part of [`Readings::stream_setup`] for which this host was awake.
    stream_setup: Duration,
    /// The part of [`Readings::stream_idle`] for which this host was awake.
    stream_idle: Duration,
    /// When the VMM gave the device state.
    saved_at: Option<Instant>,
    sent_state: Option<SentState>,
    /// The control connection has failed since one was last known to have carried the device state.
    is_interrupted: bool,
    /// When the control connection first failed while the destination loaded the guest.
    load_interrupted_at: Option<Instant>,
    /// When the destination said that the guest runs. The downtime ends here.
    resumed_at: Option<Instant>,
    ended_at: Option<Instant>,
    /// Rises while another migration keeps this one off the link, and falls while none does.
    preempted: Duration,
    /// What the runner was last told. `None` once the throttle has ended.
    is_throttle_lifted: Option<bool>,
    /// See [`stop_waiting`](Self::stop_waiting).
    is_destination_gone: bool,
    is_pushing: bool,
    is_urgent: bool,
}

/// Events.
impl Source {
    /// A new attempt to move a guest of so many `pages`. Its first step has been recorded.
    pub fn new(parameters: Parameters, pages: u32, now: Instant) -> Self {
        Self::with(Handover::new(parameters.postcopy != Postcopy::Never), parameters, pages, now)
    }

    /// An attempt that an earlier agent left at `step`. If that is `Committed` or `InDoubt`, the runner
    /// must serve the guest's pages as frozen and pushed.
    pub fn recover(
        parameters: Parameters,
        pages: u32,
        step: Step,
        has_guest: bool,
        now: Instant,
    ) -> Self {
        let handover = Handover::recover(step, has_guest);
        let mut this = Self { is_pushing: true, ..Self::with(handover, parameters, pages, now) };
        this.advance(now);
        this
    }

    /// An attempt whose copy an earlier agent left held. The runner must serve its pages likewise.
    pub fn held(parameters: Parameters, pages: u32, now: Instant) -> Self {
        Self::with(Handover::held(), parameters, pages, now)
    }

    fn with(handover: Handover, parameters: Parameters, pages: u32, now: Instant) -> Self {
        Self {
            parameters,
            pages,
            handover,
            sessions: Sessions::new(parameters.streams, pages, now),
            actions: VecDeque::new(),
            precopy: Precopy::Unstarted,
            early_phase: Phase::Setup,
            idle: IdleTimer::new(now),
            disk_wait: Duration::ZERO,
            has_pong: false,
            connection_error: None,
            stall: None,
            paused_at: None,
            paused_earlier: Duration::ZERO,
            stream_setup: Duration::ZERO,
            stream_idle: Duration::ZERO,
            saved_at: None,
            sent_state: None,
            is_interrupted: false,
            load_interrupted_at: None,
            resumed_at: None,
            ended_at: None,
            preempted: Duration::ZERO,
            is_throttle_lifted: Some(false),
            is_destination_gone: false,
            is_pushing: false,
            is_urgent: false,
        }
    }

    /// The same attempt, before any event, with this carrier.
    pub fn carried_by(mut self, carrier: Carrier, now: Instant) -> Self {
        if carrier == Carrier::Qemu {
            self.sessions = Sessions::new(0, self.pages, now);
        }
        Self { handover: self.handover.carried_by(carrier), ..self }
    }

    /// Takes an event for the handover: an operator's request, a failure, or an answer of the VMM.
    pub fn handle(&mut self, input: Input, now: Instant) {
        // A failover can fit between two readings. If the load waits for a page whose answer blocks each
        // control connection in turn, one would follow another for as long as a pause may last.
        let patience = FAILOVER_IN_PAUSE.max(self.patience());
        let has_failed_again = matches!(input, Input::Disconnected(_))
            && self.handover.has_reconnected_while_loading()
            && self.time_since_save(now).is_some_and(|it| it >= patience);
        match &input {
            Input::Connected => self.connection_error = None,
            Input::Disconnected(cause) => {
                self.connection_error = Some(cause.clone());
                self.is_interrupted = true;
                if self.handover.is_loading() {
                    self.load_interrupted_at.get_or_insert(now);
                }
            }
            Input::Paused(_) => self.saved_at = Some(now),
            Input::Heard(Peer::Loaded, _) => self.sent_state = None,
            Input::Heard(Peer::Running | Peer::Completed, _) => {
                self.resumed_at.get_or_insert(now);
            }
            _ => {}
        }
        self.handover.handle(input);
        if has_failed_again {
            self.handover.handle(Input::DowntimeGoalPassed);
        }
        self.advance(now);
    }

    /// Ends the attempt with the guest still here, unless it has been committed.
    pub fn cancel(&mut self, now: Instant) -> Result<(), TooLate> {
        self.handover.cancel().map(|()| self.advance(now))
    }

    /// Lets the postcopy timeout expire now, since the destination is gone for good, or has ended the move.
    pub fn stop_waiting(&mut self, now: Instant) {
        if self.handover.step() == Step::Committed {
            self.is_destination_gone = true;
            self.handle(Input::IdleTimeout(Cause::DestinationGone), now);
        }
    }

    /// The migration has its turn on the link, and precopy's first round has begun.
    pub fn on_dequeued(&mut self, now: Instant) {
        self.precopy = Precopy::Copying;
        self.advance(now);
    }

    /// Precopy's policy has decided on the switchover, and what was in flight has been acknowledged.
    pub fn on_converged(&mut self, now: Instant) {
        self.precopy = Precopy::Converged;
        self.advance(now);
    }

    /// QEMU's own stream has sent every page, and has had the guest paused for so long.
    pub fn on_streamed(&mut self, paused_for: Duration, now: Instant) {
        if self.handover.step() == Step::Precopy {
            // The stream may have kept pings from getting through, and no longer does.
            self.idle.on_progress();
            (self.paused_at, self.paused_earlier) = (Some(now), paused_for);
            self.handle(Input::Switchover, now);
        }
    }

    /// Takes the result of [`Action::OpenSession`]. If the connection is wanted, gives its id: it is the
    /// control connection of a new session, and the runner must close the old session at once.
    pub fn on_session(&mut self, result: Result<Opened, Cause>, now: Instant) -> Option<StreamId> {
        if !self.sessions.on_open_ended(now) {
            return None;
        }
        let Opened { peer, reason, setup } = match result {
            Ok(opened) => opened,
            Err(cause) => {
                if self.sessions.pool().is_none_or(|pool| !pool.is_control_up()) {
                    self.handle(Input::Disconnected(cause), now);
                }
                return None;
            }
        };
        self.idle.on_heard(now);
        self.handle(Input::Heard(peer, reason), now);
        if peer.is_over() {
            return None;
        }
        self.handle(Input::SessionOpened, now);
        let restart = match (self.handover.is_committed(), peer) {
            (false, _) => Restart::Backlog,
            (true, Peer::Loaded | Peer::Running) => Restart::AwaitFinals,
            (true, _) => Restart::Finals(PageSet::empty(self.pages)),
        };
        if self.handover.step() == Step::Precopy && self.precopy == Precopy::Unstarted {
            self.precopy = Precopy::Queued;
            self.actions.push_back(Action::StartPrecopy);
        }
        Some(self.sessions.open(setup, restart, now))
    }

    /// Takes the result of [`Action::Dial`]. Says whether the connection is wanted.
    pub fn on_dialed(&mut self, id: StreamId, result: Result<(), Cause>, now: Instant) -> bool {
        if result.is_ok() {
            self.idle.on_heard(now);
        }
        self.sessions.on_dialed(id, result, now)
    }

    /// A connection has broken.
    pub fn on_broken(&mut self, id: StreamId, cause: Cause, now: Instant) {
        self.sessions.on_broken(id, cause, now);
    }

    /// A batch is being written to a connection. Says whether that is still open.
    pub fn on_sent(&mut self, id: StreamId, batch: BatchId, bytes: usize, now: Instant) -> bool {
        self.sessions.pool_mut().is_some_and(|pool| pool.on_sent(id, batch, bytes, now))
    }

    /// A connection's socket holds so many `bytes` that wait for the network. None do if the destination has
    /// closed TCP's window.
    pub fn on_undelivered(&mut self, id: StreamId, bytes: usize) {
        self.sessions.pool_mut().into_iter().for_each(|pool| pool.on_undelivered(id, bytes));
    }

    /// TCP has delivered more of the frames that wait in a connection's socket.
    pub fn on_draining(&mut self, id: StreamId, now: Instant) {
        self.idle.on_heard(now);
        let Some(pool) = self.sessions.pool_mut() else { return };
        pool.on_draining(id, now);
        if let Some(sent) = self.sent_state.as_mut().filter(|sent| sent.connection == id) {
            sent.drained_at = Some(now);
            self.idle.on_progress();
            // If two connections are slow it is the link that is, and a third copy would slow it more.
            if sent.is_repeat {
                pool.restart_ping_timeout(id, now);
            }
        }
    }

    /// A message has come on a connection. If it is malformed, that connection must be closed.
    pub fn on_message(
        &mut self,
        id: StreamId,
        message: ToSource,
        now: Instant,
    ) -> Result<Option<PageEvent>, Malformed> {
        // Batch ids start again in a later session, so an earlier one's acknowledgements must not count.
        let Some(pool) = self.sessions.pool_mut().filter(|pool| pool.owns(id)) else {
            return Ok(None);
        };
        if Sabotage::AnyMessageIsPong.is_on() {
            pool.on_pong(pool.control(), now);
        }
        match message {
            ToSource::Fetch(page) => return Ok(Some(PageEvent::Fetch(page))),
            ToSource::Ack(batch) => return Ok(Some(self.on_ack(batch, Vec::new(), now))),
            ToSource::PartialAck(batch, pages) => return Ok(Some(self.on_ack(batch, pages, now))),
            ToSource::Pong { has_arrivals } => {
                return Ok(self.on_pong(id, Advice::of_pong(has_arrivals), None, now));
            }
            ToSource::PongWith(advice) => return Ok(self.on_pong(id, advice, None, now)),
            ToSource::PongWithGrant(advice, grant) => {
                return Ok(self.on_pong(id, advice, Some(grant), now));
            }
            ToSource::Step(peer, reason) => self.handle(Input::Heard(peer, reason), now),
            ToSource::StreamLost(stream) => pool.close(stream, now),
            ToSource::Invitation { .. } => {
                return Err(Malformed::Invalid("it invites a stream out of turn"));
            }
            ToSource::IdleCores(hundredths) => return Ok(Some(PageEvent::IdleCores(hundredths))),
            ToSource::Holds(spans) => return Ok(Some(PageEvent::Holds(spans))),
            ToSource::Checksums(sums) => return Ok(Some(PageEvent::Checksums(sums))),
            ToSource::UrgentStalled => pool.on_urgent_stalled(),
            ToSource::Finals(words) => self.sessions.on_finals(
                PageSet::from_words(self.pages, words)
                    .ok_or(Malformed::Invalid("its final pages are of another guest"))?,
            ),
        }
        Ok(None)
    }

    fn on_ack(&mut self, batch: BatchId, refused: Vec<Page>, now: Instant) -> PageEvent {
        let bytes = self.sessions.pool_mut().and_then(|pool| pool.on_ack(batch, now));
        if bytes.is_some() {
            self.idle.on_progress();
        }
        PageEvent::Ack { batch, refused, bytes }
    }

    fn on_pong(
        &mut self,
        id: StreamId,
        advice: Advice,
        grant: Option<Grant>,
        now: Instant,
    ) -> Option<PageEvent> {
        let pool = self.sessions.pool_mut()?;
        let rtt = pool.on_pong(id, now);
        // With no connection that could carry pages, none is ever unacknowledged.
        self.has_pong = self.has_pong || !pool.carriers(false, now).is_empty();
        self.idle.on_heard(now);
        // The control connection's ping was queued behind the device state, if it went later.
        if rtt.is_some_and(|rtt| self.sent_state.as_ref().is_none_or(|sent| sent.at + rtt < now)) {
            (self.sent_state, self.is_interrupted) = (None, false);
        }
        rtt.map(|rtt| PageEvent::Rtt(rtt, advice, grant))
    }

    /// Runs the short timers. Gives the longest time until the next call.
    pub fn on_timer(&mut self, ping_interval: Duration, now: Instant) -> Duration {
        let is_early = self.time_since_save(now).is_some_and(|it| it < MIN_PAUSE_TIMEOUT);
        let guest = match self.handover.step() {
            Step::Precopy => Guest::Running,
            Step::Pausing if is_early => Guest::JustPaused,
            _ => Guest::Waiting,
        };
        let is_overdue = self.handover.needs_all_pages()
            && self.paused_at.is_some_and(|at| now - at > self.downtime_goal());
        if let Some(pool) = self.sessions.pool_mut() {
            pool.set_guest(guest);
            pool.set_overdue(is_overdue);
            pool.set_loading(self.handover.is_loading());
        }
        self.sessions.on_tick(self.handover.needs_session(), ping_interval, now);
        self.advance(now);
        if self.paused_at.is_some() && self.is_throttle_lifted.is_some() {
            THROTTLE_INTO_PAUSE
        } else if ping_interval > 2 * TIMER_INTERVAL && !self.sessions.is_starting() {
            // A migration that is queued pings seldom, and has nothing else to wake for.
            ping_interval.min(TICK)
        } else {
            ping_interval.min(TIMER_INTERVAL)
        }
    }

    /// Runs the timeouts. Call it every [`TICK`].
    pub fn on_readings(&mut self, readings: &Readings, now: Instant) {
        let is_waiting = readings.has_unacknowledged && !readings.is_preempted;
        if std::mem::take(&mut self.has_pong) && (!is_waiting || Sabotage::PingsAreProgress.is_on())
        {
            self.idle.on_progress();
        }
        let gap = self.idle.on_tick(now);
        let is_precopy = self.handover.step() == Step::Precopy;
        if let Some(goal) = readings.max_downtime_ms.filter(|_| is_precopy) {
            // Precopy may have decided by the earlier goal.
            let decided = self.precopy == Precopy::Converged;
            let least = if decided { self.parameters.max_downtime_ms } else { 0 };
            self.parameters.max_downtime_ms = goal.max(least);
        }
        // A drain cannot end while this host stands still, which is not the disks' fault.
        self.disk_wait = readings.disk_wait.min(self.disk_wait + gap.min(MAX_TICK_GAP));
        let disk_wait = if is_precopy { self.disk_wait } else { Duration::ZERO };
        self.stall = self.find_stall(disk_wait, readings.stop_reason.is_some(), now);
        self.stream_setup = readings.stream_setup.min(self.stream_setup + gap.min(MAX_TICK_GAP));
        if is_precopy && self.stream_setup > STREAM_SETUP_TIMEOUT {
            self.handle(Input::Failed(Cause::StreamNotStarted(self.stream_setup)), now);
        }
        self.stream_idle = readings.stream_idle.min(self.stream_idle + gap.min(MAX_TICK_GAP));
        if is_precopy && self.stream_idle > STREAM_TIMEOUT {
            self.handle(Input::Failed(Cause::StreamStalled(self.stream_idle)), now);
        }
        self.stall = self.stall.or(Stall::after(self.stream_setup.max(self.stream_idle), None));
        self.lift_throttle_if_blocked(readings, self.idle.idle().max(disk_wait), gap);

        if disk_wait > DISK_TIMEOUT {
            let hung = readings.stop_reason.clone().map(|reason| Cause::VmmHung(disk_wait, reason));
            self.handle(Input::Failed(hung.unwrap_or(Cause::DiskHung(disk_wait))), now);
        }
        let downtime = self.paused_at.map(|at| now - at);
        let has_time = self.time_since_save(now).is_some_and(|it| it < FAILOVER_IN_PAUSE)
            || self.load_interrupted_at.is_some_and(|at| now - at < FIRST_FAILOVER);
        let may_fail_over = has_time && self.pool().is_some_and(Pool::may_fail_over);
        let drained_at = self.sent_state.as_ref().and_then(|sent| sent.drained_at);
        let is_state_draining = drained_at.is_some_and(|at| now - at < MIN_PAUSE_TIMEOUT);
        let has_no_way = self.is_interrupted && !may_fail_over && !is_state_draining;
        if has_no_way && downtime.is_some_and(|it| it >= self.patience()) {
            self.handle(Input::DowntimeGoalPassed, now);
        }
        if let Some(cause) = self.idle_timeout(now) {
            self.handle(Input::IdleTimeout(cause), now);
        }
        let max_downtime = MAX_DOWNTIME.max(2 * self.downtime_goal());
        if downtime.is_some_and(|it| it > max_downtime) {
            self.handle(Input::Failed(Cause::PauseTooLong(max_downtime)), now);
        }
        if self.ended_at.is_some_and(|at| now - at >= STALL) {
            self.handle(Input::ResumeOverdue, now);
        }
    }

    /// The part of the pause that was the network's. A slow VMM must not use up the time for a failover.
    fn time_since_save(&self, now: Instant) -> Option<Duration> {
        self.paused_at.map(|_| self.saved_at.map_or(Duration::ZERO, |at| now - at))
    }

    fn downtime_goal(&self) -> Duration {
        Duration::from_millis(self.parameters.max_downtime_ms)
    }

    /// How long a paused guest waits for a destination that it cannot reach.
    fn patience(&self) -> Duration {
        self.downtime_goal().min(MAX_PAUSE_TIMEOUT)
    }

    /// A guest may wait behind a cut of any length, so no silence shows that it needs no more pages.
    fn is_held_copy_needed(&self) -> bool {
        self.handover.is_serving_held()
            && self.handover.carrier() == Carrier::Engine
            && !self.is_destination_gone
    }

    fn idle_timeout(&self, now: Instant) -> Option<Cause> {
        let idle = self.idle.idle();
        let is_overdue = match self.handover.step() {
            Step::Pausing => idle > self.patience().max(MIN_PAUSE_TIMEOUT),
            Step::Committed => self.idle.has_outlasted(&self.parameters),
            // A short postcopy timeout does not cut short the search for a connection that works.
            _ => {
                self.idle.silence() > timeout::before_commit(&self.parameters)
                    || idle > timeout::BEFORE_COMMIT
            }
        };
        let is_stalled = self.handover.step() != Step::Committed && self.idle.is_peer_alive(now);
        is_overdue.then(|| match is_stalled {
            true => Cause::Stalled(idle),
            false => Cause::Silent(idle, self.connection_error.clone().map(Box::new)),
        })
    }

    fn find_stall(&self, disk_wait: Duration, is_stopped: bool, now: Instant) -> Option<Stall> {
        match self.paused_at.filter(|_| self.handover.is_waiting_for_pause()) {
            Some(paused_at) => Stall::after(now - paused_at, Some(StallCause::Vmm)),
            None if disk_wait <= self.idle.idle() => Stall::after(self.idle.idle(), None),
            None if is_stopped => Stall::after(disk_wait, Some(StallCause::Vmm)),
            None => Stall::after(disk_wait, Some(StallCause::Disks)),
        }
    }

    /// Slowing the guest gains nothing while its pages cannot be sent.
    fn lift_throttle_if_blocked(&mut self, readings: &Readings, blocked: Duration, gap: Duration) {
        let limit = LIFT_THROTTLE_AFTER + 2 * readings.min_rtt;
        // A short gap in the other migration's traffic does not bring the throttle back.
        self.preempted = match readings.is_preempted {
            true => (self.preempted + gap).min(3 * limit),
            false => self.preempted.saturating_sub(gap),
        };
        let must_lift = blocked.max(self.preempted) > limit;
        if self.is_throttle_lifted == Some(!must_lift) {
            self.is_throttle_lifted = Some(must_lift);
            self.actions.push_back(Action::LiftThrottle(must_lift));
        }
    }

    /// Does whatever the state and the time now call for.
    fn advance(&mut self, now: Instant) {
        if self.handover.step() == Step::Precopy && self.handover.is_connected() {
            self.advance_precopy(now);
        }
        let step = self.handover.step();
        if step.is_over() {
            self.ended_at.get_or_insert(now);
        }
        let downtime = self.paused_at.map_or(Duration::ZERO, |at| now - at);
        if downtime >= THROTTLE_INTO_PAUSE && self.is_throttle_lifted.take().is_some() {
            self.actions.push_back(Action::EndThrottle);
        }
        // The last scan wakes every worker on both hosts, which would delay the handover's few threads.
        // So it waits until the guest runs, unless that is slow in coming.
        let is_due = step == Step::Committed && (self.resumed_at.is_some() || downtime > TICK);
        if (is_due || self.handover.needs_all_pages()) && !self.is_pushing {
            self.is_pushing = true;
            self.actions.push_back(Action::PushMissing);
        }
        let is_urgent = match step {
            _ if self.handover.carrier() == Carrier::Qemu => false,
            Step::Committed => true,
            _ => self.handover.is_serving_held() && self.handover.is_connected(),
        };
        if std::mem::replace(&mut self.is_urgent, is_urgent) != is_urgent {
            self.actions.push_back(Action::SetUrgent(is_urgent));
        }
    }

    fn advance_precopy(&mut self, now: Instant) {
        if self.precopy < Precopy::Copying {
            self.early_phase = Phase::Queued;
        } else if std::mem::replace(&mut self.early_phase, Phase::Active) != Phase::Active {
            self.handover.mark(Milestone::Copying);
        }
        // A pause that began during a silence would time out at once. One slow dial makes such a
        // silence, since the first ping waits for it.
        if self.precopy == Precopy::Converged && self.idle.idle() < MIN_PAUSE_TIMEOUT / 2 {
            self.paused_at = Some(now);
            self.handover.handle(Input::Switchover);
        }
    }

    fn send(&mut self, message: ToDestination, now: Instant) -> Option<Action> {
        let connection = self.pool()?.control();
        if let ToDestination::State(state) = &message {
            let (state, is_repeat) = (state.clone(), self.sent_state.is_some());
            let drained_at = self.sent_state.as_ref().and_then(|sent| sent.drained_at);
            self.sent_state = Some(SentState { state, connection, at: now, is_repeat, drained_at });
        }
        Some(Action::Send(connection, message))
    }

    /// The next thing for the runner to do.
    pub fn poll_action(&mut self, now: Instant) -> Option<Action> {
        loop {
            // The sessions come first, so that the handover's messages follow a `MoveControl`.
            match self.sessions.poll_output() {
                Some(sessions::Output::Act(action)) => return Some(action),
                Some(sessions::Output::Connected) => {
                    self.handle(Input::Connected, now);
                    // The destination ignores a repeat.
                    let control = self.pool().map(Pool::control);
                    if let Some(sent) = &self.sent_state
                        && Some(sent.connection) != control
                        && self.handover.step() == Step::Pausing
                        && let Some(action) =
                            self.send(ToDestination::State(sent.state.clone()), now)
                    {
                        return Some(action);
                    }
                }
                Some(sessions::Output::Disconnected(cause)) => {
                    self.handle(Input::Disconnected(cause), now)
                }
                None => match self.handover.poll_output() {
                    Some(handover::Output::Act(action)) => return Some(action),
                    Some(handover::Output::Send(message)) => {
                        if let Some(action) = self.send(message, now) {
                            return Some(action);
                        }
                    }
                    Some(handover::Output::Finish(outcome)) => self.sessions.finish(outcome, now),
                    None => return self.actions.pop_front(),
                },
            }
        }
    }
}

/// Questions.
impl Source {
    /// The status, which may be shown when [`poll_action`](Self::poll_action) has nothing more.
    pub fn status(&self) -> Status {
        let (handover, failure) = (&self.handover, self.handover.failure());
        let is_flowing = handover.is_connected() && self.stall.is_none();
        let phase = match handover.step() {
            _ if handover.is_concluded() => final_phase(failure.as_ref()),
            Step::Committed if is_flowing => Phase::PostcopyActive,
            _ if handover.is_committed() => Phase::PostcopyPaused,
            _ if self.paused_at.is_some() => Phase::Handover,
            _ => self.early_phase,
        };
        let since = |start: Option<Instant>, end: Option<Instant>| Some(end? - start?);
        Status {
            step: recovery::Step::Source(handover.step()),
            phase,
            local: handover.local_state(),
            failure,
            is_committed: handover.is_committed(),
            is_held_copy_needed: self.is_held_copy_needed(),
            stall: self.stall.filter(|_| !handover.is_concluded()),
            downtime: since(self.paused_at, self.resumed_at).map(|it| it + self.paused_earlier),
            postcopy: since(self.paused_at.and(self.resumed_at), self.ended_at)
                .filter(|_| phase == Phase::Completed && handover.carrier() == Carrier::Engine),
        }
    }

    /// Whether the handover has anything for [`poll_action`](Self::poll_action). What the sessions have
    /// can wait for the next timer.
    pub fn has_action(&self) -> bool {
        self.handover.has_output() || !self.actions.is_empty()
    }

    /// Whether the runner has nothing more to do or to wait for.
    pub fn is_finished(&self) -> bool {
        self.handover.is_finished() && self.sessions.is_idle() && self.actions.is_empty()
    }

    /// Whether [`on_draining`](Self::on_draining) is wanted for a connection: its batches are late, or it
    /// holds the device state.
    pub fn is_watched(&self, id: StreamId) -> bool {
        self.sent_state.as_ref().is_some_and(|sent| sent.connection == id)
            || self.pool().is_some_and(|pool| pool.is_watched(id))
    }

    /// The session's connections, which say where the next batch may go.
    pub fn pool(&self) -> Option<&Pool> {
        self.sessions.pool()
    }
}

#[cfg(test)]
mod tests;
