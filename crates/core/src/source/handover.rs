//! The source's handover: its step, the calls to the VMM that the step needs, and how an attempt ends.
//! It knows neither time nor sockets, so the model check can visit all its states.

use std::collections::VecDeque;

use decant_api::{Milestone, VmOutcome};
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::{Action as Order, Event, Step};
use decant_protocol::handshake::Refusal;
use decant_protocol::message::{MAX_STATE_BYTES, Reason, ToDestination};
use decant_sabotage::Sabotage;

use super::action::Action;
use crate::{Carrier, Cause, LocalState, TooLate};

/// What can happen to a source's handover.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// Precopy has converged, and the destination answers: pause the guest.
    Switchover,
    /// An operator has asked for postcopy, though it may have been forbidden.
    AllowPostcopy,
    /// The destination has acknowledged a final copy of every page.
    Settled,
    /// Something failed on this host, or the guest's process ended.
    Failed(Cause),
    /// The guest's pages can never be read again. A dead VMM alone is not that: a RAM file outlives it.
    PagesLost(Cause),
    /// The held copy is about to be resumed, or cannot be read.
    Released,

    /// The commit could not be recorded, and nothing that was to follow it has been done.
    CommitRefused(Cause),
    /// The result of [`Action::PauseGuest`], which is the device state.
    Paused(Result<Vec<u8>, Cause>),
    /// The result of [`Action::ResumeGuest`]. It fails only if the VMM exits.
    Resumed(Result<(), Cause>),
    /// [`Action::RestoreGuest`] is done.
    Restored,

    /// A new session has replaced the one before.
    SessionOpened,
    /// A control connection works.
    Connected,
    /// No control connection works, or a dial failed while none did.
    Disconnected(Cause),
    /// The destination told its step.
    Heard(Peer, Option<Reason>),

    /// The idle timeout has expired.
    IdleTimeout(Cause),
    /// The guest has been paused for as long as the downtime goal, and no failover is to be hoped for.
    DowntimeGoalPassed,
    /// The attempt is over, and the VMM is slow to resume the guest.
    ResumeOverdue,
}

/// What a source's handover needs done, in this order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// For the runner.
    Act(Action),
    /// Send this on the control connection, if there is one.
    Send(ToDestination),
    /// Send this last message if the destination can be reached, and end the session.
    Finish(ToDestination),
}

/// What was last asked of the VMM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Vmm {
    /// This agent has found no process.
    Absent,
    Running,
    Pausing,
    /// Or it may be, since a pause failed or an earlier agent died.
    Paused,
    Resuming,
    Restoring,
    /// The engine has no more to ask.
    Done,
}

/// How far the attempt is from being over and done with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Ending {
    /// The outcome is not public, and the step may still change.
    Open,
    /// The outcome is public, and the copy is in doubt. It goes on serving its pages,
    /// because a destination whose agent was down has not been counting the postcopy timeout.
    Held,
    Concluded,
}

/// The source's handover. It knows neither time nor sockets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Handover {
    carrier: Carrier,
    step: Step,
    vmm: Vmm,
    /// A pause or a resume that waits for the VMM to finish an earlier call.
    order: Option<Order>,
    ending: Ending,
    allows_postcopy: bool,
    is_connected: bool,
    is_loaded: bool,
    is_settled: bool,
    is_committed: bool,
    /// Whether the guest's process has ended.
    has_exited: bool,
    /// Why the control connection was lost during the pause. The device state may be lost with it.
    interruption: Option<Cause>,
    /// Why a committed guest's pages are gone. The destination may have them all, so it has the last word.
    pages_lost: Option<Cause>,
    /// Why the attempt ended, if it has and did not complete.
    cause: Cause,
    outputs: VecDeque<Output>,
}

impl Handover {
    /// A new attempt, whose first step has been recorded.
    pub fn new(allows_postcopy: bool) -> Self {
        Self {
            carrier: Carrier::Engine,
            step: Step::Precopy,
            vmm: Vmm::Running,
            order: None,
            ending: Ending::Open,
            allows_postcopy,
            is_connected: false,
            is_loaded: false,
            is_settled: false,
            is_committed: false,
            has_exited: false,
            interruption: None,
            pages_lost: None,
            cause: Cause::Restarted,
            outputs: VecDeque::new(),
        }
    }

    /// An attempt that an earlier agent left at `step`.
    pub fn recover(step: Step, has_guest: bool) -> Self {
        // Only its guest can vouch for a record from before the commit, which may be an old one.
        let is_uncommitted = matches!(step, Step::Precopy | Step::Pausing) && has_guest;
        let mut this = Self {
            step,
            vmm: if has_guest { Vmm::Paused } else { Vmm::Absent },
            is_committed: !(is_uncommitted || step == Step::Stayed),
            ..Self::new(true)
        };
        if step.is_over() && !has_guest {
            this.ending = Ending::Concluded;
        } else {
            this.take_step(Event::Restarted { guest: has_guest });
            this.advance();
        }
        this
    }

    /// An attempt that an earlier agent concluded, leaving its copy held.
    pub fn held() -> Self {
        let (step, vmm, ending) = (Step::InDoubt, Vmm::Done, Ending::Held);
        Self { step, vmm, ending, is_committed: true, ..Self::new(true) }
    }

    /// The same attempt, before any event, with this carrier.
    pub fn carried_by(self, carrier: Carrier) -> Self {
        let is_streamed = carrier == Carrier::Qemu;
        // Any end of the attempt must then resume the guest, which also ends the stream.
        let vmm = if is_streamed && self.vmm == Vmm::Running { Vmm::Paused } else { self.vmm };
        Self { carrier, vmm, is_settled: is_streamed, ..self }
    }

    /// Takes an event.
    pub fn handle(&mut self, input: Input) {
        match input {
            Input::Switchover if self.step == Step::Precopy => self.take_step(Event::Switchover),
            Input::Switchover => {}
            Input::AllowPostcopy => self.allows_postcopy = true,
            Input::Settled => self.is_settled = true,
            Input::Failed(cause) => self.fail(cause),
            Input::PagesLost(cause) => self.on_pages_lost(cause),
            Input::Released => self.end_hold(),
            Input::CommitRefused(cause) => self.on_commit_refused(cause),
            Input::Paused(state) => self.on_paused(state),
            Input::Resumed(result) => {
                self.vmm = Vmm::Running;
                result.unwrap_or_else(|cause| self.fail(cause));
            }
            Input::Restored => self.vmm = Vmm::Done,
            Input::SessionOpened => {
                // The device state and the lists of clean pages went with the old session.
                let cause = self.interruption.take().unwrap_or(Refusal::Session.into());
                self.end_for(Event::Disconnected, cause);
            }
            Input::Connected => {
                self.is_connected = true;
                self.tell();
            }
            Input::Disconnected(cause) => self.on_disconnected(cause),
            Input::Heard(peer, reason) => {
                if let (Peer::Completed, Some(refusal), true) = (peer, &reason, self.is_committed) {
                    self.act(Action::KeepDefinition(refusal.text.clone()));
                }
                if let (Peer::Loaded | Peer::Running, Some(refusal)) = (peer, &reason) {
                    self.ask_back(refusal.clone());
                }
                self.on_heard(peer, Cause::from_peer(reason))
            }
            Input::IdleTimeout(cause) => self.end_for(Event::TimedOut, cause),
            Input::DowntimeGoalPassed if self.is_loaded && self.is_connected => {}
            Input::DowntimeGoalPassed => {
                if let Some(cause) = self.interruption.take() {
                    self.end_for(Event::Disconnected, cause);
                }
            }
            Input::ResumeOverdue if self.step.is_over() => self.conclude(),
            Input::ResumeOverdue => {}
        }
        self.advance();
    }

    /// Ends the attempt with the guest still here, unless it has been committed.
    pub fn cancel(&mut self) -> Result<(), TooLate> {
        if self.is_committed {
            return Err(TooLate);
        }
        self.handle(Input::Failed(Cause::Cancelled));
        Ok(())
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Puts a milestone on the timeline, in order with the handover's own.
    pub(super) fn mark(&mut self, milestone: Milestone) {
        self.act(Action::Mark(milestone));
    }

    fn on_paused(&mut self, state: Result<Vec<u8>, Cause>) {
        self.vmm = Vmm::Paused;
        match state {
            Err(cause) => self.fail(cause),
            Ok(state) if state.len() > MAX_STATE_BYTES => {
                self.fail(Cause::StateTooBig(state.len()))
            }
            Ok(state) if self.step == Step::Pausing => {
                self.act(Action::FreezePages);
                self.outputs.push_back(Output::Send(ToDestination::State(state)));
                self.tell();
            }
            Ok(_) => {}
        }
    }

    /// Nobody has heard of the commit, so it is forgotten, with whatever has been decided since.
    fn on_commit_refused(&mut self, cause: Cause) {
        let (step, vmm, is_connected) = (Step::Pausing, Vmm::Paused, self.is_connected);
        *self = Self {
            carrier: self.carrier,
            step,
            vmm,
            is_connected,
            ..Self::new(self.allows_postcopy)
        };
        self.fail(cause);
    }

    fn on_pages_lost(&mut self, cause: Cause) {
        if self.step != Step::Committed {
            self.end_hold();
            self.fail(cause);
        } else if self.pages_lost.is_none() {
            self.pages_lost = Some(cause);
            self.tell();
        }
    }

    fn on_disconnected(&mut self, cause: Cause) {
        self.is_connected = false;
        match cause {
            Cause::Refused(Refusal::Unknown) => self.on_heard(Peer::Unknown, cause),
            Cause::Refused(ref refusal) if *refusal != Refusal::Session => {
                self.end_hold();
                self.fail(cause);
            }
            _ if self.step == Step::Pausing => _ = self.interruption.get_or_insert(cause),
            _ => {}
        }
    }

    fn on_heard(&mut self, peer: Peer, cause: Cause) {
        self.is_loaded |= peer == Peer::Loaded;
        self.end_for(Event::Heard(peer), cause);
        self.advance();
        // A destination that says `Loaded` may be resuming the guest at this moment.
        if peer.is_over() || (peer == Peer::Loaded && Sabotage::HoldEndsAtLoaded.is_on()) {
            self.end_hold();
        }
    }

    /// The destination cannot resume the guest. It ends its copy only on hearing that this one is alive.
    fn ask_back(&mut self, refusal: Reason) {
        let is_alive = !self.has_exited && self.vmm != Vmm::Absent;
        if is_alive && (self.step == Step::Committed || self.is_serving_held()) {
            self.outputs.push_back(Output::Send(ToDestination::Step(Step::Pausing, Some(refusal))));
        }
    }

    fn fail(&mut self, cause: Cause) {
        if cause == Cause::GuestExited {
            self.has_exited |= self.step == Step::Committed;
            self.end_hold();
            self.end_for(Event::GuestExited, cause);
        } else {
            self.end_for(Event::Abort, cause);
        }
    }

    /// Takes an event which, if it ends the attempt, does so for `cause`.
    fn end_for(&mut self, event: Event, cause: Cause) {
        if self.ending == Ending::Open && self.step.on(event).0 != self.step {
            self.cause = self.pages_lost.clone().unwrap_or(cause);
            self.take_step(event);
        }
    }

    fn take_step(&mut self, event: Event) {
        (self.step, self.order) = self.step.on(event);
        if self.step.is_over() {
            self.act(Action::EndThrottle);
        }
        // To write the first record again could overwrite the guard's.
        if (self.step, self.carrier.first_record()) != (Step::Pausing, Step::Pausing) {
            self.act(Action::Record(self.step));
        }
        // No page that a resumed guest writes may reach the destination as final.
        if self.order.is_some_and(|order| order != Order::Pause) || self.step == Step::Lost {
            self.act(Action::ClosePages);
        }
    }

    /// Does whatever the state now calls for.
    fn advance(&mut self) {
        let is_ready = self.is_loaded
            && self.is_connected
            && (self.allows_postcopy || self.is_settled)
            && self.vmm == Vmm::Paused;
        if self.step == Step::Pausing && is_ready {
            self.is_committed = true;
            self.take_step(Event::Ready);
            self.tell();
            self.act(Action::Mark(Milestone::Committed));
            self.act(Action::Save);
        }
        self.call_vmm();
        if self.step.is_over() && !matches!(self.vmm, Vmm::Pausing | Vmm::Resuming) {
            self.conclude();
            self.hand_back();
        }
    }

    fn call_vmm(&mut self) {
        match (self.order.take_if(|_| self.vmm != Vmm::Pausing), self.vmm) {
            (Some(Order::Pause), _) => {
                self.vmm = Vmm::Pausing;
                self.act(Action::Mark(Milestone::Paused));
                self.act(Action::PauseGuest);
            }
            (Some(Order::Resume), Vmm::Paused) => {
                self.vmm = Vmm::Resuming;
                self.act(Action::ResumeGuest);
            }
            // A guest is killed only once the outcome is public.
            _ => {}
        }
    }

    /// Makes the outcome public.
    fn conclude(&mut self) {
        if self.ending != Ending::Open {
            return;
        }
        self.act(Action::Publish);
        self.act(Action::Save);
        if self.step == Step::InDoubt && self.vmm != Vmm::Absent {
            self.ending = Ending::Held;
            self.tell();
        } else {
            self.finish();
        }
    }

    /// Leaves the copy as the agent expects it: dead, or untracked.
    fn hand_back(&mut self) {
        match (self.vmm, self.step) {
            (Vmm::Absent | Vmm::Restoring | Vmm::Done, _) => {}
            (_, Step::Completed | Step::Lost) => {
                self.vmm = Vmm::Done;
                self.act(Action::KillGuest);
            }
            _ => {
                self.vmm = Vmm::Restoring;
                self.act(Action::RestoreGuest);
            }
        }
    }

    fn end_hold(&mut self) {
        if self.ending == Ending::Held {
            self.act(Action::ClosePages);
            self.finish();
        }
    }

    fn finish(&mut self) {
        self.ending = Ending::Concluded;
        // To a guest that still waits for pages, a copy that is no longer held is lost.
        let step = if self.step == Step::InDoubt { Step::Lost } else { self.step };
        let reason = self.failure().map(|(_, cause)| cause.reason());
        self.outputs.push_back(Output::Finish(ToDestination::Step(step, reason)));
    }

    fn tell(&mut self) {
        if self.is_serving_held() {
            // A repeated commit could race with an operator who resumes this copy. And `InDoubt` would end the
            // session of a guest in postcopy, or in the first release the guest.
            let gave_up = ToDestination::Step(Step::Pausing, Some(self.cause.reason()));
            self.outputs.push_back(Output::Send(gave_up));
        } else if !self.step.is_over() {
            let reason = self.pages_lost.as_ref().map(Cause::reason);
            let step = if reason.is_some() { Step::Lost } else { self.step };
            self.outputs.push_back(Output::Send(ToDestination::Step(step, reason)));
        }
    }

    fn act(&mut self, action: Action) {
        self.outputs.push_back(Output::Act(action));
    }
}

/// Questions.
impl Handover {
    /// The latest step. It may have yet to be recorded.
    pub fn step(&self) -> Step {
        self.step
    }

    /// Whether the outcome is public.
    pub fn is_concluded(&self) -> bool {
        self.ending != Ending::Open
    }

    /// Whether the copy is in doubt, and serves its pages.
    pub fn is_serving_held(&self) -> bool {
        self.ending == Ending::Held
    }

    /// Whether there is nothing more to do or to wait for.
    pub fn is_finished(&self) -> bool {
        self.ending == Ending::Concluded
            && matches!(self.vmm, Vmm::Absent | Vmm::Done)
            && self.outputs.is_empty()
    }

    /// What became of the VM and why, once a failure is public.
    pub fn failure(&self) -> Option<(VmOutcome, Cause)> {
        let outcome = match self.step {
            Step::Stayed => VmOutcome::Stayed,
            Step::InDoubt => VmOutcome::InDoubt,
            Step::Lost => VmOutcome::Lost,
            _ => return None,
        };
        self.is_concluded().then(|| (outcome, self.cause.clone()))
    }

    /// The state of this host's copy.
    pub fn local_state(&self) -> LocalState {
        match (self.step, self.vmm) {
            _ if !self.is_concluded() => LocalState::Leaving,
            (Step::Completed, _) => LocalState::Gone,
            (Step::Lost, _) | (_, Vmm::Absent) => LocalState::Dead,
            (Step::Stayed, Vmm::Done) => LocalState::Running,
            (_, Vmm::Done) => LocalState::Held,
            _ => LocalState::Leaving,
        }
    }

    pub(super) fn carrier(&self) -> Carrier {
        self.carrier
    }

    pub(super) fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// Whether there is anything to say to the destination, or to hear from it.
    pub(super) fn needs_session(&self) -> bool {
        !self.step.is_over() || self.is_serving_held()
    }

    pub(super) fn is_committed(&self) -> bool {
        self.is_committed
    }

    pub(super) fn is_connected(&self) -> bool {
        self.is_connected
    }

    /// Whether the guest is paused, and the destination has yet to load it.
    pub(super) fn is_loading(&self) -> bool {
        self.step == Step::Pausing && !self.is_loaded
    }

    /// Whether the control connection has failed in the pause and is back, and the destination has yet to load.
    pub(super) fn has_reconnected_while_loading(&self) -> bool {
        self.is_loading() && self.interruption.is_some() && self.is_connected
    }

    pub(super) fn is_waiting_for_pause(&self) -> bool {
        self.vmm == Vmm::Pausing
    }

    /// Whether the guest is paused, and its commit waits for the last page.
    pub(super) fn needs_all_pages(&self) -> bool {
        self.step == Step::Pausing
            && self.vmm == Vmm::Paused
            && !self.allows_postcopy
            && self.carrier == Carrier::Engine
    }
}
