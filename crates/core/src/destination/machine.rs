//! The destination's state machine: passes events between the handover and the session, and keeps time.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;
use std::time::{Duration, Instant};

use decant_api::agent::SourceLoss;
use decant_api::{Parameters, Phase};
use decant_protocol::Page;
use decant_protocol::handover::destination::Step;
use decant_protocol::handover::source::Step as Peer;
use decant_protocol::handshake::{Lane, Refusal};
use decant_protocol::message::{Demand, ToDestination, ToSource};
use decant_sabotage::Sabotage;

use super::action::{Action, ConnectionId};
use super::handover::{Handover, Input, Output};
use super::session::Session;
use crate::status::final_phase;
use crate::timeout::{self, IdleTimer};
use crate::{Carrier, Cause, Stall, Status, TooLate, recovery};

/// How long the source has to hear the outcome and hang up.
const LINGER: Duration = timeout::BEFORE_COMMIT;

/// A source numbers its sessions one by one from the clock's microseconds. A number that is this close
/// below another is from the same agent, and so is older, whatever the clock has done.
const SAME_AGENT: u64 = 1000;

/// A machine that still answers is heard again within this: a lost SYN is sent again after a second.
const NEXT_PROBE: Duration = Duration::from_secs(2);

/// Before Linux 6.15, TCP waits for up to this long before it sends a lost packet again.
const MAX_BACKOFF: Duration = Duration::from_secs(120);

/// How often a resume that was refused is tried again.
const RESUME_RETRY: Duration = Duration::from_secs(1);

/// See the [module](super).
pub struct Destination {
    parameters: Parameters,
    carrier: Carrier,
    handover: Handover,
    /// Whether this agent has a place for the guest's pages. An attempt that ends at once has none.
    takes_pages: bool,
    session: Option<Session>,
    next_id: ConnectionId,
    closed: Vec<ConnectionId>,
    actions: VecDeque<Action>,
    /// These are flags, so that a peer that repeats itself cannot make a queue grow.
    must_repeat_faults: bool,
    must_tell_step: bool,
    must_tell_urgent_stalled: bool,
    is_acknowledged: bool,
    idle: IdleTimer,
    /// The part of the source's silence in which only its agent was down, or TCP was backing off.
    excused: Duration,
    /// Until when its agent counts as down.
    excused_until: Option<Instant>,
    /// Not even the source's kernel answers.
    is_cut_off: bool,
    /// A cut has ended, and by then the source's TCP will have tried again.
    backoff_until: Option<Instant>,
    was_heard: bool,
    /// Whether the source may still be taking its order.
    awaits_slow_start: bool,
    /// See [`Attempt::timed_by_controller`](decant_api::agent::Attempt::timed_by_controller).
    is_timed_by_controller: bool,
    /// How many pages were missing after the last frame.
    missing: u32,
    /// The first page of each frame that has come since one last made a page final.
    repeated: BTreeSet<Page>,
    refused_at: Option<Instant>,
    resumed_at: Option<Instant>,
    ended_at: Option<Instant>,
}

/// Events.
impl Destination {
    /// A new attempt, whose first step has been recorded.
    pub fn new(parameters: Parameters, now: Instant) -> Self {
        Self {
            parameters,
            carrier: Carrier::Engine,
            handover: Handover::default(),
            takes_pages: true,
            session: None,
            next_id: ConnectionId(0),
            closed: Vec::new(),
            actions: VecDeque::new(),
            must_repeat_faults: false,
            must_tell_step: false,
            must_tell_urgent_stalled: false,
            is_acknowledged: false,
            idle: IdleTimer::new(now),
            excused: Duration::ZERO,
            excused_until: None,
            is_cut_off: false,
            backoff_until: None,
            was_heard: false,
            awaits_slow_start: false,
            is_timed_by_controller: false,
            missing: u32::MAX,
            repeated: BTreeSet::new(),
            refused_at: None,
            resumed_at: None,
            ended_at: None,
        }
    }

    /// An attempt that an earlier agent left at `step`. If that is `Running`, the runner must have taken
    /// over the guest's memory, or give the `failure` to do so.
    pub fn recover(
        parameters: Parameters,
        step: Step,
        has_guest: bool,
        failure: Option<Cause>,
        now: Instant,
    ) -> Self {
        let handover = Handover::recover(step, has_guest, failure);
        Self {
            takes_pages: handover.step() == Step::Running,
            handover,
            ..Self::new(parameters, now)
        }
    }

    /// The same attempt, before any event, with this carrier.
    pub fn carried_by(self, carrier: Carrier) -> Self {
        Self { carrier, handover: self.handover.carried_by(carrier), ..self }
    }

    /// If so, silence ends a running guest only through [`on_source_lost`](Self::on_source_lost).
    pub fn timed_by_controller(self, is_timed_by_controller: bool) -> Self {
        Self { is_timed_by_controller, ..self }
    }

    /// If so, the source has [`SLOW_START`](timeout::SLOW_START) for its first word. Whoever orders it
    /// should cancel this end if the source fails.
    pub fn awaiting_slow_start(self, awaits_slow_start: bool) -> Self {
        Self { awaits_slow_start, ..self }
    }

    /// The source's machine has answered, and its agent does not. Its pages are safe, so for a moment its
    /// silence does not count towards the postcopy timeout.
    pub fn on_source_agent_down(&mut self, now: Instant) {
        self.excused_until = Some(now + NEXT_PROBE);
    }

    /// Whether the source has been silent for so long that its kernel is to be probed, on each connection.
    pub fn probes_source(&self) -> bool {
        self.is_waiting() && self.idle.silence() > timeout::STALL
    }

    /// The source's kernel has acknowledged nothing for this long. Say so before each tick while
    /// [`probes_source`](Self::probes_source). After a cut, TCP may wait for as long again before it brings a
    /// byte, and that does not count towards the postcopy timeout.
    pub fn on_kernel_silence(&mut self, silence: Duration, now: Instant) {
        let is_cut_off = silence.min(self.idle.silence()) > timeout::STALL + NEXT_PROBE;
        if std::mem::replace(&mut self.is_cut_off, is_cut_off) != is_cut_off {
            self.backoff_until = (!is_cut_off).then(|| now + self.idle.idle().min(MAX_BACKOFF));
        }
    }

    /// The controller holds the source to be lost. That ends a guest that waits for its pages, unless this
    /// host has heard the source itself: lately, or within the timeout if silence is the only `evidence`.
    pub fn on_source_lost(&mut self, evidence: SourceLoss, now: Instant) {
        let is_silent_here = match evidence {
            SourceLoss::Silent => self.has_waited_out_source(),
            _ => self.idle.silence() >= timeout::STALL,
        };
        let is_waiting = self.handover.step() == Step::Running && !self.handover.is_independent();
        if is_waiting && is_silent_here && !self.was_heard {
            self.handle(Input::Failed(Cause::SourceLost(evidence)), now);
        }
    }

    /// Takes an event for the handover: a failure, the last page, or an answer of the VMM.
    pub fn handle(&mut self, input: Input, now: Instant) {
        if input == Input::Resumed {
            self.resumed_at = Some(now);
        }
        let step = self.handover.step();
        if matches!(input, Input::Refused(_)) {
            self.refused_at = Some(now);
        }
        self.handover.handle(input);
        // The wait for the commit is not charged to the postcopy timeout.
        if (step, self.handover.step()) == (Step::Loaded, Step::Running) {
            self.idle.on_progress();
        }
        if self.handover.is_concluded() {
            self.ended_at.get_or_insert(now);
        }
    }

    /// Ends the attempt before the guest runs here, unless it has been committed.
    pub fn cancel(&mut self) -> Result<(), TooLate> {
        self.handover.cancel()
    }

    /// There is no memory for a page. After the commit giving up would kill the VM, so the page waits.
    pub fn on_out_of_memory(&mut self, cause: Cause, now: Instant) {
        if self.handover.step() != Step::Running {
            self.handle(Input::Failed(cause), now);
        }
    }

    /// The source has opened a connection. A control connection starts a new session, which ends the one
    /// before. Any other joins the current one.
    pub fn on_hello(&mut self, session: u64, lane: Lane) -> Result<ConnectionId, Refusal> {
        if !self.takes_pages || self.handover.is_concluded() {
            return Err(Refusal::Session);
        }
        // Even if it is refused, the source is alive.
        self.was_heard = true;
        let age = self.session.as_ref().and_then(|current| current.id.checked_sub(session));
        // A greeting that was stuck in the network must not end the session that has replaced it.
        if lane == Lane::Control && !age.is_some_and(|age| (1..SAME_AGENT).contains(&age)) {
            // A source in doubt would otherwise keep a loaded guest waiting with one session after another.
            if self.handover.step() != Step::Loaded {
                self.repeated.clear();
            }
            self.close_session();
            self.session = Some(Session::new(session, self.parameters.streams));
        }
        let id = self.next_id;
        self.next_id.0 += 1;
        let current = self.session.as_mut().filter(|current| current.id == session);
        let current = current.ok_or(Refusal::Session)?;
        let had_urgent = current.has_urgent();
        self.closed.extend(current.add(id, lane));
        // If the urgent connection has made room, its fetches and their timer have gone with it.
        self.must_repeat_faults |= had_urgent && !current.has_urgent();
        Ok(id)
    }

    /// This host has had no thread for a caller. That may have been the source, so no guest dies for it.
    pub fn on_caller_dropped(&mut self) {
        self.was_heard |= self.handover.step() == Step::Running;
    }

    /// The first message of a control connection, and whether the bitmap of final pages must follow.
    pub fn greeting(&self) -> (ToSource, bool) {
        (self.handover.step_message(), matches!(self.handover.told(), Step::Loaded | Step::Running))
    }

    /// A connection has been accepted, and sent its [`greeting`](Self::greeting) if it needs one.
    pub fn on_greeted(&mut self, id: ConnectionId, greeting: Option<&ToSource>) {
        let Some(session) = &mut self.session else { return };
        session.on_greeted(id);
        self.must_repeat_faults |= !matches!(session.lane(id), Some(Lane::Bulk(_)));
        self.must_tell_step |= greeting.is_some_and(|it| *it != self.handover.step_message());
    }

    /// A message has come on a connection. The runner answers a `Ping` itself, on that connection.
    pub fn on_message(&mut self, id: ConnectionId, message: ToDestination, now: Instant) {
        self.was_heard = true;
        self.session.iter_mut().for_each(|session| session.on_frame(id, false));
        let session = self.session.as_mut().filter(|session| session.lane(id).is_some());
        match (message, session) {
            (ToDestination::State(state), _) => self.handle(Input::State(state), now),
            (ToDestination::Step(peer, reason), session) => {
                // A source that has lost its pages stays to hear what became of the guest.
                let is_asking = peer == Peer::Lost && !self.handover.is_concluded();
                match session {
                    // The source releases its streams or closes them, once it sees this host hang up.
                    Some(session) if peer == Peer::Completed && self.handover.is_concluded() => {
                        let ending = BTreeSet::from_iter(session.all_but_streams().chain([id]));
                        ending.iter().for_each(|&id| _ = session.remove(id));
                        self.closed.extend(ending);
                    }
                    Some(_) if peer.is_over() && !is_asking => self.close_session(),
                    _ => {}
                }
                self.handle(Input::Heard(peer, reason), now);
                if peer.is_over() && !std::mem::replace(&mut self.is_acknowledged, true) {
                    self.actions.push_back(Action::Acknowledge);
                }
            }
            (ToDestination::Ping, Some(session)) => session.on_ping(id),
            (ToDestination::Demand(demand), Some(session)) => session.demand = Some(demand),
            (ToDestination::MoveControl, Some(session)) => {
                // The old control connection may have lost any of these.
                let has_moved = session.move_control(id);
                self.must_repeat_faults |= has_moved;
                self.must_tell_step |= has_moved;
                self.must_tell_urgent_stalled |= has_moved && session.is_urgent_stalled();
            }
            (ToDestination::Retire(stream), Some(session)) => {
                self.closed.extend(session.connections_of(stream));
            }
            _ => {}
        }
    }

    /// A connection has ended. Says whether the session was still using it.
    pub fn on_broken(&mut self, id: ConnectionId) -> bool {
        let Some(session) = &mut self.session else { return false };
        let Some(lane) = session.remove(id) else { return false };
        if self.handover.is_concluded() {
            return false;
        }
        // Fetches that went on this connection will never be answered.
        self.must_repeat_faults = true;
        if let (Lane::Bulk(stream), Some(control)) = (lane, session.control()) {
            self.actions.push_back(Action::Send(control, ToSource::StreamLost(stream)));
        }
        true
    }

    /// The guest waits for a page. Says where to ask, if there is a connection to ask on.
    pub fn route_fetch(&mut self, now: Instant) -> Option<ConnectionId> {
        self.session.as_mut()?.route_fetch(now)
    }

    /// The kernel has had so many bytes on a connection. Say so before each tick while
    /// [`is_waiting`](Self::is_waiting), since one frame can take longer than any timeout.
    pub fn on_bytes(&mut self, id: ConnectionId, total: u64, now: Instant) {
        self.was_heard |= self.session.as_mut().is_some_and(|it| it.on_bytes(id, total, now));
    }

    /// A frame of pages, of so many `bytes` on the wire, has come on a connection.
    pub fn on_delivered(&mut self, id: ConnectionId, bytes: usize) {
        self.was_heard = true;
        let is_large = bytes >= crate::LARGE_FRAME_BYTES;
        self.session.iter_mut().for_each(|session| session.on_frame(id, is_large));
    }

    /// A frame that begins with page `first` has been placed, and so many pages are still `missing`.
    pub fn on_pages(&mut self, first: Page, missing: u32, now: Instant) {
        if missing < self.missing || self.handover.step() == Step::Receiving {
            self.missing = missing;
            self.repeated.clear();
        }
        // A source that does not know which pages are final sends each once more, which is progress. One
        // that sends the same frame again and again is hearing no acknowledgement, and gets nowhere.
        if self.repeated.insert(first) {
            self.idle.on_progress();
        }
        self.was_heard = true;
        if missing == 0 {
            self.handle(Input::Whole, now);
        }
    }

    /// The answer to so many fetches has come on a connection.
    pub fn on_answer(&mut self, id: ConnectionId, pages: usize) {
        if let Some(session) = &mut self.session {
            session.on_answer(id, pages);
        }
    }

    /// Runs the timeouts. Call it every [`TICK`](timeout::TICK).
    pub fn on_tick(&mut self, now: Instant) {
        if self.handover.is_concluded() {
            if now - *self.ended_at.get_or_insert(now) > LINGER {
                self.close_session();
            }
            return;
        }
        self.check_urgent(now);
        if self.refused_at.take_if(|at| now - *at >= RESUME_RETRY).is_some() {
            self.handle(Input::Retry, now);
        }
        let was_heard = take(&mut self.was_heard);
        if was_heard {
            self.idle.on_heard(now);
            (self.awaits_slow_start, self.is_cut_off, self.backoff_until) = (false, false, None);
        }
        if (was_heard && self.are_pings_progress()) || self.handover.is_independent() {
            self.idle.on_progress();
        }
        let counted = self.idle.silence().saturating_sub(self.excused);
        self.idle.on_tick(now);
        self.excused =
            match self.excused_until.max(self.backoff_until).is_some_and(|until| now <= until) {
                true => self.idle.silence().saturating_sub(counted),
                false if was_heard => Duration::ZERO,
                false => self.excused.min(self.idle.silence()),
            };
        let (step, idle) = (self.handover.step(), self.idle.idle());
        let is_overdue = match step {
            Step::Running => !self.is_timed_by_controller && self.has_waited_out_source(),
            _ if self.awaits_slow_start => idle > timeout::SLOW_START,
            _ => idle > timeout::before_commit(&self.parameters),
        };
        if is_overdue {
            let cause = match self.idle.is_peer_alive(now) {
                _ if step == Step::Running => Cause::Silent(self.idle.silence(), None),
                true if step == Step::Loaded => Cause::NotCommitted(idle),
                true => Cause::Stalled(idle),
                false => Cause::Silent(idle, None),
            };
            self.handle(Input::Failed(cause), now);
        }
    }

    fn has_waited_out_source(&self) -> bool {
        let excused_ms = self.excused.as_millis().try_into().unwrap_or(u64::MAX);
        let timeout_ms =
            self.parameters.postcopy_timeout_ms.map(|it| it.saturating_add(excused_ms));
        self.idle.has_outlasted(&Parameters { postcopy_timeout_ms: timeout_ms, ..self.parameters })
    }

    fn are_pings_progress(&self) -> bool {
        match self.handover.step() {
            // A source that is in doubt pings for ever, and will never send its commit again.
            Step::Loaded => false,
            _ if Sabotage::PingsAreProgress.is_on() => true,
            Step::Running => false,
            _ => true,
        }
    }

    fn check_urgent(&mut self, now: Instant) {
        if self.session.as_mut().is_some_and(|session| session.check_urgent(now)) {
            (self.must_repeat_faults, self.must_tell_urgent_stalled) = (true, true);
        }
    }

    fn close_session(&mut self) {
        if let Some(session) = self.session.take() {
            self.closed.extend(session.connections());
        }
    }

    /// The connections to close. Whichever thread has passed an event closes them at once, since the
    /// runner may be waiting to write to one.
    pub fn take_closed(&mut self) -> Vec<ConnectionId> {
        take(&mut self.closed)
    }

    /// The next thing for the runner to do. Whatever came before it must have been done.
    pub fn poll_action(&mut self) -> Option<Action> {
        loop {
            // The handover comes first, since a peer can raise the flags again as fast as they are taken.
            let message = match self.handover.poll_output() {
                Some(Output::Act(action)) => return Some(action),
                Some(Output::Tell(_)) => self.handover.step_message(),
                None if take(&mut self.must_tell_step) => self.handover.step_message(),
                None if take(&mut self.must_tell_urgent_stalled) => ToSource::UrgentStalled,
                None if take(&mut self.must_repeat_faults) => return Some(Action::RepeatFaults),
                None => return self.actions.pop_front(),
            };
            if let Some(control) = self.session.as_ref().and_then(Session::control) {
                return Some(Action::Send(control, message));
            }
        }
    }
}

/// Questions.
impl Destination {
    /// The status, which may be shown when [`poll_action`](Self::poll_action) has nothing more.
    pub fn status(&self) -> Status {
        let (handover, failure) = (&self.handover, self.handover.failure());
        let stall = Stall::after(self.idle.idle(), None).filter(|_| !handover.is_concluded());
        let is_connected = self.session.as_ref().and_then(Session::control).is_some();
        let phase = match handover.step() {
            _ if handover.is_concluded() => final_phase(failure.as_ref()),
            Step::Running if is_connected && stall.is_none() => Phase::PostcopyActive,
            Step::Running | Step::Lost => Phase::PostcopyPaused,
            Step::Receiving | Step::Loaded if handover.has_state() => Phase::Handover,
            _ if is_connected => Phase::Active,
            _ => Phase::Setup,
        };
        let postcopy = self.resumed_at.zip(self.ended_at).map(|(start, end)| end - start);
        Status {
            step: recovery::Step::Destination(match handover.is_concluded() {
                true => handover.step(),
                false => handover.told(),
            }),
            phase,
            local: handover.local_state(),
            failure,
            is_committed: handover.is_committed(),
            is_held_copy_needed: false,
            stall,
            downtime: None,
            postcopy: postcopy
                .filter(|_| phase == Phase::Completed && self.carrier == Carrier::Engine),
        }
    }

    /// Whether [`poll_action`](Self::poll_action) may have something.
    pub fn has_action(&self) -> bool {
        self.must_repeat_faults
            || self.must_tell_step
            || self.must_tell_urgent_stalled
            || !self.actions.is_empty()
            || self.handover.has_output()
    }

    /// Whether the runner has nothing more to do or to wait for.
    pub fn is_finished(&self) -> bool {
        self.handover.is_finished()
            && !self.has_action()
            && self.session.as_ref().is_none_or(|session| session.connections().next().is_none())
    }

    /// Whether the guest runs here, and no page has come for a while.
    pub fn is_waiting(&self) -> bool {
        self.handover.step() == Step::Running && self.idle.idle() > timeout::MAX_TICK_GAP
    }

    /// What the source wants of this host's link, if it has said.
    pub fn demand(&self) -> Option<Demand> {
        self.session.as_ref()?.demand
    }

    /// The connection on which to acknowledge a batch that came on `id`. An earlier session's batches
    /// get none, since their ids mean other batches now.
    pub fn route_ack(&self, id: ConnectionId) -> Option<ConnectionId> {
        self.session.as_ref().filter(|session| session.lane(id).is_some())?.control()
    }
}

#[cfg(test)]
mod tests;
