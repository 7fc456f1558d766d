//! The destination's handover: its step, the calls to the VMM that the step needs, and how an attempt
//! ends. It knows neither time nor sockets, so the model check can visit all its states.

use std::collections::VecDeque;

use decant_api::{Milestone, VmOutcome};
use decant_protocol::handover::destination::{Action as Order, Event, Found, Step};
use decant_protocol::handover::source::Step as Peer;
use decant_protocol::message::{Reason, ToSource};

use super::action::Action;
use crate::{Carrier, Cause, LocalState, TooLate};

/// What can happen to a destination's handover.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// The source told its step.
    Heard(Peer, Option<Reason>),
    /// The source has paused the guest, and this is its device state.
    State(Vec<u8>),
    /// Every page is final.
    Whole,
    /// The memory or the VMM failed, or the idle timeout expired.
    Failed(Cause),

    /// The result of [`Action::ProbeGuest`].
    Probed(Found),
    /// [`Action::LoadGuest`] is done.
    Loaded,
    /// [`Action::ResumeGuest`] is done.
    Resumed,
    /// In place of `Resumed`: the guest has never run here, and cannot for now.
    Refused(Cause),
    /// It is time to try a refused resume again.
    Retry,
    /// [`Action::KillGuest`] is done.
    Killed {
        /// Whether the VMM can prove that it never ran the guest.
        never_ran: bool,
    },
    /// In place of `Killed`: the VMM has not resumed the guest, and cannot tell whether anyone else has.
    Untraced,
    /// [`Action::DefineGuest`] is done, or was refused for good for this reason.
    Defined(Option<String>),
    /// In place of `Killed`: the guest has run here, and shut itself down. The rest is as `Defined`.
    ShutDown(Option<String>),
    /// [`Action::RestoreGuest`] is done.
    Restored,
    /// [`Action::RevealPages`] is done.
    Revealed,
}

/// What a destination's handover needs done, in this order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// For the runner.
    Act(Action),
    /// The source may know of this step now. Send [`Handover::step_message`], if there is a connection.
    Tell(Step),
}

/// What was last asked of the VMM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Vmm {
    /// There is no process.
    Absent,
    Probing,
    /// For the device state.
    Waiting,
    /// Or it has loaded, and waits for the commit.
    Loading,
    Resuming,
    /// It has refused the resume, and keeps the guest.
    Refused,
    Running,
    /// The guest runs, with all its pages.
    Defining,
    Killing,
    Restoring,
    /// The engine has no more to ask.
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Pages {
    Missing,
    Whole,
    Revealed,
}

/// A guest that cannot resume is ended only at its source's word, since this copy may be the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum GiveBack {
    Unwanted,
    Offered,
    Requested,
}

/// The destination's handover. It knows neither time nor sockets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Handover {
    step: Step,
    /// The latest step that has been both recorded and acted on.
    told: Step,
    vmm: Vmm,
    pages: Pages,
    give_back: GiveBack,
    is_committed: bool,
    is_concluded: bool,
    /// Why the attempt ended, if it has and did not complete.
    cause: Cause,
    /// Why a completed attempt has left the VM undefined here. The source then keeps its definition.
    refusal: Option<String>,
    outputs: VecDeque<Output>,
}

impl Default for Handover {
    /// A new attempt, whose first step has been recorded.
    fn default() -> Self {
        Self {
            step: Step::Receiving,
            told: Step::Receiving,
            vmm: Vmm::Waiting,
            pages: Pages::Missing,
            give_back: GiveBack::Unwanted,
            is_committed: false,
            is_concluded: false,
            cause: Cause::Restarted,
            refusal: None,
            outputs: VecDeque::new(),
        }
    }
}

impl Handover {
    /// An attempt that an earlier agent left at `step`. `failure` is why the memory of a guest in
    /// postcopy could not be taken over.
    pub fn recover(step: Step, has_guest: bool, failure: Option<Cause>) -> Self {
        let mut this = Self {
            step,
            told: step,
            vmm: if has_guest { Vmm::Running } else { Vmm::Absent },
            // Only the VMM can vouch for a record from before the commit, which may be an old one.
            is_committed: step != Step::Renounced,
            ..Self::default()
        };
        match failure {
            Some(cause) => this.end_for(Event::Failed, cause),
            None if step.is_over() && !has_guest => this.is_concluded = true,
            None if !has_guest => this.take_step(Event::Restarted(Found::Nothing)),
            None if matches!(step, Step::Receiving | Step::Loaded) => {
                this.call(Vmm::Probing, Action::ProbeGuest)
            }
            // The VMM is not asked, since it may be waiting for a page.
            None => this.take_step(Event::Restarted(Found::Started)),
        }
        this.advance();
        this
    }

    /// The same attempt, before any event, with this carrier. A VMM that has loaded QEMU's own stream
    /// has every page.
    pub fn carried_by(self, carrier: Carrier) -> Self {
        Self { pages: if carrier == Carrier::Qemu { Pages::Revealed } else { self.pages }, ..self }
    }

    /// Takes an event.
    pub fn handle(&mut self, input: Input) {
        match input {
            Input::Probed(found) => {
                self.is_committed = found != Found::Waiting;
                self.take_step(Event::Restarted(found));
            }
            Input::Killed { never_ran } => {
                self.on_killed(if never_ran { Event::NeverRan } else { Event::Failed })
            }
            Input::Untraced => self.on_killed(Event::Untraced),
            Input::ShutDown(refusal) => self.complete(Vmm::Absent, refusal),
            Input::Restored => self.vmm = Vmm::Done,
            // Until the VMM has answered, this host cannot promise that the guest never ran.
            _ if self.step.is_over() || matches!(self.vmm, Vmm::Probing | Vmm::Killing) => {}

            // Someone may have resumed the guest since the refusal, so the VMM is asked once more.
            Input::Heard(Peer::Pausing, Some(_)) if self.give_back != GiveBack::Unwanted => {
                self.give_back = GiveBack::Requested;
                self.retry();
            }
            // A guest that has all its pages no longer needs the source, whatever becomes of that.
            Input::Heard(..) if self.is_independent() => {}
            // A held source will never send its commit again. Its guest is paused until this host renounces.
            Input::Heard(Peer::Pausing, Some(reason)) if self.step != Step::Running => {
                self.end_for(Event::Failed, Cause::PeerGaveUp(reason));
            }
            Input::Heard(peer, reason) => {
                self.is_committed |= peer == Peer::Committed;
                self.end_for(Event::Heard(peer), Cause::from_peer(reason));
            }
            Input::State(state) if self.vmm == Vmm::Waiting => {
                self.call(Vmm::Loading, Action::LoadGuest(state));
                // The source answers no fetch before the pause.
                self.act(Action::RepeatFaults);
            }
            Input::Whole if self.pages == Pages::Missing => {
                self.pages = Pages::Whole;
                self.act(Action::RevealPages);
            }
            Input::State(_) | Input::Whole => {}
            Input::Failed(cause) => self.end_for(Event::Failed, cause),
            Input::Loaded => {
                self.take_step(Event::Loaded);
                self.tell();
            }
            Input::Resumed => self.on_resumed(),
            Input::Refused(cause) if self.give_back == GiveBack::Requested => {
                self.end_for(Event::Failed, cause)
            }
            Input::Refused(cause) => {
                (self.vmm, self.give_back, self.cause) = (Vmm::Refused, GiveBack::Offered, cause);
                self.outputs.push_back(Output::Tell(self.told));
            }
            Input::Retry => self.retry(),
            Input::Defined(refusal) => self.complete(Vmm::Running, refusal),
            Input::Revealed => self.pages = Pages::Revealed,
        }
        self.advance();
    }

    /// Ends the attempt before the guest runs here, unless it has been committed.
    pub fn cancel(&mut self) -> Result<(), TooLate> {
        if self.is_committed {
            return Err(TooLate);
        }
        self.handle(Input::Failed(Cause::Abandoned));
        Ok(())
    }

    /// The next thing to do. Whatever came before it must have been done.
    pub fn poll_output(&mut self) -> Option<Output> {
        let output = self.outputs.pop_front()?;
        if let Output::Tell(step) = output {
            self.told = step;
        }
        Some(output)
    }

    fn retry(&mut self) {
        if self.vmm == Vmm::Refused {
            self.call(Vmm::Resuming, Action::ResumeGuest);
        }
    }

    fn on_resumed(&mut self) {
        (self.vmm, self.give_back) = (Vmm::Running, GiveBack::Unwanted);
        self.tell();
        self.act(Action::Mark(Milestone::Resumed));
        if self.pages == Pages::Missing {
            self.act(Action::Mark(Milestone::Postcopy));
            self.act(Action::Save);
        }
    }

    /// Takes an event which, if it ends the attempt, does so for `cause`.
    fn end_for(&mut self, event: Event, cause: Cause) {
        let next = self.step.on(event).0;
        if next == self.step {
            return;
        }
        self.cause = cause;
        match (next, self.vmm) {
            // `Lost` kills the source's copy too, so it waits until this one is known to have run.
            (Step::Lost, Vmm::Resuming | Vmm::Refused | Vmm::Running | Vmm::Defining) => {
                self.call(Vmm::Killing, Action::KillGuest)
            }
            _ => self.take_step(event),
        }
    }

    /// libvirt destroys a waiting QEMU when libvirtd or the agent dies, even after the commit.
    fn on_killed(&mut self, event: Event) {
        self.vmm = Vmm::Absent;
        if self.step == Step::Running {
            self.take_step(event);
        }
    }

    /// The VM is this host's, and needs no page from the source: it has them all, or is shut off.
    fn complete(&mut self, vmm: Vmm, refusal: Option<String>) {
        self.vmm = vmm;
        if self.step == Step::Running {
            self.refusal = refusal;
            self.take_step(Event::Whole);
        }
    }

    fn take_step(&mut self, event: Event) {
        let order;
        (self.step, order) = self.step.on(event);
        self.act(Action::Record(self.step));
        match order.filter(|_| self.vmm != Vmm::Absent) {
            Some(Order::Resume) => {
                self.call(Vmm::Resuming, Action::ResumeGuest);
                self.act(Action::Mark(Milestone::Committed));
            }
            Some(Order::Kill) => self.call(Vmm::Killing, Action::KillGuest),
            None => {}
        }
    }

    /// Does whatever the state now calls for.
    fn advance(&mut self) {
        // The source removes its definition on hearing `Completed`.
        if (self.step, self.vmm, self.pages) == (Step::Running, Vmm::Running, Pages::Revealed) {
            self.call(Vmm::Defining, Action::DefineGuest);
        }
        // The source may resume its copy on hearing the outcome, so this one must be dead by then.
        if self.step.is_over() && self.vmm != Vmm::Killing && !self.is_concluded {
            self.is_concluded = true;
            self.act(Action::ClosePages);
            self.act(Action::Publish);
            self.tell();
            self.act(Action::Save);
            if self.vmm == Vmm::Running {
                self.call(Vmm::Restoring, Action::RestoreGuest);
            }
        }
    }

    fn call(&mut self, vmm: Vmm, action: Action) {
        self.vmm = vmm;
        self.act(action);
    }

    fn tell(&mut self) {
        self.outputs.push_back(Output::Tell(self.step));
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

    /// The latest step that the source may be told.
    pub fn told(&self) -> Step {
        self.told
    }

    /// The message that tells it.
    pub fn step_message(&self) -> ToSource {
        let failure = self.failure().filter(|_| self.told.is_over());
        let refusal = self.refusal.clone().filter(|_| self.told.is_over());
        let refusal = refusal.map(|text| Reason { cancelled: false, text });
        let is_offered = self.give_back != GiveBack::Unwanted && !self.told.is_over();
        let offer = is_offered.then(|| self.cause.reason());
        ToSource::Step(self.told, failure.map(|(_, cause)| cause.reason()).or(refusal).or(offer))
    }

    /// Whether the outcome is public.
    pub fn is_concluded(&self) -> bool {
        self.is_concluded
    }

    /// Whether the guest has been handed over, and has all its pages.
    pub fn is_independent(&self) -> bool {
        self.step == Step::Running && self.pages != Pages::Missing
    }

    /// Whether there is nothing more to do or to wait for.
    pub fn is_finished(&self) -> bool {
        self.is_concluded && self.vmm != Vmm::Restoring && self.outputs.is_empty()
    }

    /// What became of the VM and why, once a failure is public.
    pub fn failure(&self) -> Option<(VmOutcome, Cause)> {
        let outcome = match self.step {
            Step::Renounced => VmOutcome::Stayed,
            Step::Unknown => VmOutcome::InDoubt,
            Step::Lost => VmOutcome::Lost,
            _ => return None,
        };
        self.is_concluded.then(|| (outcome, self.cause.clone()))
    }

    /// The state of this host's copy.
    pub fn local_state(&self) -> LocalState {
        match (self.step, self.is_concluded, self.vmm) {
            (Step::Completed, true, Vmm::Done) => LocalState::Running,
            (Step::Completed, true, Vmm::Absent) | (Step::Lost, true, _) => LocalState::Dead,
            (Step::Running | Step::Completed | Step::Lost, ..) => LocalState::Postcopy,
            (_, true, _) => LocalState::Gone,
            (_, false, _) => LocalState::Incoming,
        }
    }

    pub(super) fn is_committed(&self) -> bool {
        self.is_committed
    }

    pub(super) fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub(super) fn has_state(&self) -> bool {
        !matches!(self.vmm, Vmm::Waiting | Vmm::Probing)
    }
}
