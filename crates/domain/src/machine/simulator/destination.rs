//! A destination's agent, with `core`'s handover for its engine.

use std::collections::VecDeque;
use std::ops::ControlFlow::{Break, Continue};

use decant_core::destination::{Action, Handover, Input, Output};
use decant_core::recovery::{self, Ram};
use decant_core::{Carrier, Cause, LocalState};
use decant_libvirt::{PauseReason, State};
use decant_protocol::handover::destination::{Found, Step as Handed};
use decant_protocol::message::ToSource;
use decant_vmm::PostMortem;

use super::arriving::{Arriving, Definition, Events, Late, Qemu};
use super::dice::{Dice, Fate, IDLE_STATES};
use super::{Promise, Tamper};
use crate::End;
use crate::machine::destination::{Answer, Call, Facts, Goal, Outcome, Step, next};
use crate::machine::{Ending, Fault, Ledger};

/// What libvirt may say falsely only of a domain that was never sent its Finish.
pub const TELLING_STATES: [State; 5] = [
    State::Running,
    State::Asleep,
    State::Crashed,
    State::Paused(PauseReason::IoError),
    State::Paused(PauseReason::User),
];

/// One attempt at a goal, on a thread of its own.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    goal: Goal,
    pub step: Step,
    /// `None` while the step's call has yet to be made.
    pub answer: Option<Answer>,
    /// Whether a tenant had suspended the guest before it began, and the seal and QEMU show that.
    must_not_resume: bool,
}

/// What is lost with an agent.
#[derive(Debug, Default)]
pub struct Agent {
    /// `None` until a new agent has recovered the move.
    pub engine: Option<Handover>,
    pub attempts: Vec<Attempt>,
    has_job: bool,
    has_all_events: bool,
    refusals: u32,
    /// Whether its Define is for a guest that has left whole.
    is_shut_down: bool,
}

pub struct Destination {
    pub host: Arriving,
    pub ledger: Ledger,
    /// The engine's record.
    pub step: Handed,
    pub agent: Option<Agent>,
    pub outbox: VecDeque<ToSource>,
    pub is_concluded: bool,
    pub is_whole: bool,
    carrier: Carrier,
    tamper: Tamper,
    /// Whether the last release has prepared the move, and so has raised no blocker.
    pub is_inherited: bool,
    is_job_kept: bool,
    was_finish_sent: bool,
    /// Whether its source must keep the definition.
    is_undefined: bool,
    pub has_passed_checks: bool,
    pub has_lost_power: bool,
    /// Whether its disk says that the guest may have run.
    pub remembers_run: bool,
    pub was_resumed: bool,
    pub has_disks: bool,
    pub steps: Vec<Step>,
}

impl Destination {
    pub fn new(dice: &mut Dice, carrier: Carrier, stays_paused: bool, tamper: Tamper) -> Self {
        let ledger = Ledger { stays_paused, is_sealed: !dice.one_in(5), ..Ledger::default() };
        let (is_inherited, engine) =
            (dice.one_in(5), Some(Handover::default().carried_by(carrier)));
        let mut host = Arriving::prepared(ledger.is_sealed, !is_inherited);
        host.tells_activation = !dice.one_in(4);
        Self {
            host,
            ledger,
            step: Handed::Receiving,
            agent: Some(Agent { engine, has_job: true, has_all_events: true, ..Agent::default() }),
            outbox: VecDeque::new(),
            is_concluded: false,
            is_whole: false,
            carrier,
            tamper,
            is_inherited,
            is_job_kept: false,
            was_finish_sent: false,
            is_undefined: false,
            has_passed_checks: false,
            has_lost_power: false,
            remembers_run: false,
            was_resumed: false,
            has_disks: true,
            steps: Vec::new(),
        }
    }

    pub fn prepare_as_the_lab_does(&mut self) {
        (self.host, self.ledger.is_sealed, self.is_inherited) =
            (Arriving::prepared(true, true), true, false);
    }

    pub fn engine(&mut self) -> Option<&mut Handover> {
        self.agent.as_mut()?.engine.as_mut()
    }

    pub fn tell_engine(&mut self, input: Input) {
        self.engine().into_iter().for_each(|engine| engine.handle(input.clone()));
    }

    /// Tells the source its step, as in a new session.
    pub fn tell_source(&mut self) {
        let message = match self.engine().map(|engine| engine.step_message()) {
            Some(ToSource::Step(Handed::Completed, None)) if self.is_undefined => {
                Some(ToSource::Step(Handed::Completed, Some(Cause::Restarted.reason())))
            }
            message => message,
        };
        self.outbox.extend(message);
    }

    pub fn kill_agent(&mut self) {
        (self.agent, self.host.events) = (None, None);
        self.host.has_job &= self.is_job_kept;
    }

    pub fn start_agent(&mut self) {
        self.agent = Some(Agent::default());
        if self.is_concluded { self.recover_engine() } else { self.begin(Goal::Recover) }
    }

    pub fn cut_power(&mut self) {
        self.kill_agent();
        self.host.cut_power();
        let latest = recovery::latest_step(0, recovery::Step::Destination(self.step), Ram::Gone);
        let recovery::Step::Destination(step) = latest else { unreachable!() };
        (self.step, self.is_concluded, self.has_lost_power) = (step, true, true);
    }

    /// One of the agent's threads does the next thing.
    pub fn turn(&mut self, dice: &mut Dice) -> Result<(), Promise> {
        match dice.below(10) {
            0..2 => self.host.work(),
            _ if self.agent.is_none() => {}
            2 => self.take_readings(dice),
            3..6 if let Some(output) = self.engine().and_then(Handover::poll_output) => {
                dice.tell("the destination's engine", &output);
                self.carry_out(output, dice)
            }
            _ => return self.advance(dice),
        }
        Ok(())
    }

    fn was_taken_whole(&self) -> bool {
        self.ledger.has_finish_begun
            && matches!(self.host.ending(), Some(Ending::Saved | Ending::Migrated))
    }

    fn recover_engine(&mut self) {
        let knows_its_end = !self.ledger.may_have_run || self.was_taken_whole();
        let has_guest = !self.is_concluded && (self.host.is_alive() || knows_its_end);
        self.agent().engine =
            Some(Handover::recover(self.step, has_guest, None).carried_by(self.carrier));
    }

    fn take_readings(&mut self, dice: &mut Dice) {
        // A call that is under way reports QEMU's exit itself, as a rule.
        let is_idle = self.agent().attempts.is_empty();
        if !self.host.is_alive() && (is_idle || dice.one_in(4)) {
            self.tell_engine(Input::Failed(Cause::GuestExited));
        }
        if self.is_whole {
            self.tell_engine(Input::Whole);
        }
        self.tell_engine(Input::Retry);
        let end = match self.engine().map(|engine| engine.local_state()) {
            Some(LocalState::Running) => End::Runs,
            Some(LocalState::Gone) => End::Gone,
            Some(LocalState::Dead) => End::Dead,
            _ => return,
        };
        let is_over = self.step.is_over() && !self.is_concluded;
        if is_over && self.agent().attempts.iter().all(|attempt| attempt.goal == Goal::Resume) {
            self.begin(Goal::Conclude(end));
        }
    }

    fn carry_out(&mut self, output: Output, dice: &mut Dice) {
        let Output::Act(action) = output else { return self.tell_source() };
        match action {
            Action::Record(step) => self.step = step,
            Action::ProbeGuest => self.tell_engine(Input::Probed(if self.ledger.may_have_run {
                Found::Started
            } else {
                Found::Waiting
            })),
            Action::LoadGuest(state) => {
                self.ledger.stays_paused |= state == [1];
                let is_loaded = self.ask_on_job(dice, None, |_| Ok(())).is_ok()
                    && self.host.qemu == Qemu::Incoming;
                self.tell_engine(if is_loaded {
                    Input::Loaded
                } else {
                    Input::Failed(Cause::GuestExited)
                });
            }
            Action::ResumeGuest => self.begin(Goal::Resume),
            Action::DefineGuest => self.begin(Goal::Define),
            Action::KillGuest => self.begin(Goal::Kill),
            Action::RestoreGuest => self.tell_engine(Input::Restored),
            Action::RevealPages => self.tell_engine(Input::Revealed),
            _ => {}
        }
    }

    fn begin(&mut self, goal: Goal) {
        let must_not_resume =
            self.host.is_suspended && self.ledger.is_sealed && self.host.tells_activation;
        self.agent().attempts.push(Attempt {
            goal,
            step: Step::Start,
            answer: Some(Answer::Done),
            must_not_resume,
        });
    }

    /// One of the agent's threads decides on its next call, or makes it.
    fn advance(&mut self, dice: &mut Dice) -> Result<(), Promise> {
        let Some(agent) = self.agent.as_mut().filter(|agent| !agent.attempts.is_empty()) else {
            return Ok(());
        };
        let mut attempt = agent.attempts.swap_remove(dice.below(agent.attempts.len()));
        if let Some(answer) = attempt.answer.take() {
            let facts = Facts {
                ledger: self.ledger,
                is_alive: self.host.is_alive(),
                has_moved_on: self.ledger.has_finish_begun
                    && self.host.ending() == Some(Ending::Migrated),
                has_job: agent.has_job,
                is_refusal_overdue: agent.refusals > 1,
            };
            match next(attempt.goal, attempt.step, answer, facts) {
                Continue(step) => attempt.step = step,
                Break(outcome) => {
                    dice.tell("the destination", (attempt.goal, outcome));
                    self.on_end(attempt.goal, outcome);
                    return Ok(());
                }
            }
            // Only an entry is made under the decision's lock.
            if !matches!(attempt.step.call(), Call::Record(_)) {
                agent.attempts.push(attempt);
                return Ok(());
            }
        }
        let call = attempt.step.call();
        if call == Call::Resume && attempt.must_not_resume && self.host.is_suspended {
            return Err(Promise::StaysSuspended);
        }
        if call == Call::Resume && !(self.has_passed_checks || self.host.is_used) {
            return Err(Promise::ProvenDisks);
        }
        let answer = self.make(call, dice).unwrap_or_else(Answer::Failed);
        dice.tell("the destination", (attempt.goal, attempt.step, answer));
        self.steps.push(attempt.step);
        self.agent().attempts.push(Attempt { answer: Some(answer), ..attempt });
        Ok(())
    }

    /// As the engine's runner does.
    fn on_end(&mut self, goal: Goal, outcome: Outcome) {
        let (ledger, is_alive) = (self.ledger, self.host.is_alive());
        let is_shut_down = self.agent().is_shut_down;
        let input = match (goal, outcome) {
            (Goal::Recover, _) => return self.recover_engine(),
            (Goal::Conclude(_), _) => return self.is_concluded = outcome != Outcome::Retry,
            (Goal::Kill, _) if ledger.post_mortem(is_alive) == PostMortem::Untraced => {
                Input::Untraced
            }
            (Goal::Kill, _) if ledger.may_have_run && self.was_taken_whole() => {
                self.agent().is_shut_down = true;
                return self.begin(Goal::Define);
            }
            (Goal::Kill, _) => Input::Killed { never_ran: !ledger.may_have_run },
            (_, Outcome::Retry) if is_alive || goal == Goal::Define && is_shut_down => {
                return self.begin(goal);
            }
            (_, Outcome::Retry | Outcome::Exited) => Input::Failed(Cause::GuestExited),
            (_, Outcome::Offered) => Input::Refused(Cause::GuestEnded("it cannot run here".into())),
            (Goal::Resume, _) => Input::Resumed,
            (Goal::Define, _) => {
                self.is_undefined = outcome == Outcome::MovedOn;
                let refusal = self.is_undefined.then(|| "it has moved on".into());
                if is_shut_down { Input::ShutDown(refusal) } else { Input::Defined(refusal) }
            }
        };
        self.tell_engine(input);
    }

    fn agent(&mut self) -> &mut Agent {
        self.agent.as_mut().expect("only an agent makes calls")
    }

    /// A call to libvirtd. If it is `late`, it may take effect after its caller has given up.
    fn ask<T>(
        &mut self,
        dice: &mut Dice,
        late: Option<Late>,
        effect: impl FnOnce(&mut Arriving) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        match dice.fate(self.host.libvirtd) {
            Fate::Answered => effect(&mut self.host),
            Fate::Fails(fault) => Err(fault),
            Fate::Hangs => {
                self.host.late = late.or(self.host.late);
                Err(Fault::Lost)
            }
            Fate::LosesReply => effect(&mut self.host).and(Err(Fault::Lost)),
        }
    }

    /// A call on the connection that has the job, which a lost one closes.
    fn ask_on_job(
        &mut self,
        dice: &mut Dice,
        late: Option<Late>,
        effect: impl FnOnce(&mut Arriving) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let answer =
            if self.host.has_job { self.ask(dice, late, effect) } else { Err(Fault::Lost) };
        self.host.has_job &= answer != Err(Fault::Lost);
        answer
    }

    fn make(&mut self, call: Call, dice: &mut Dice) -> Result<Answer, Fault> {
        let nothing = |_: &mut Arriving| Ok(());
        match call {
            Call::Record(_) | Call::Remember { .. } if dice.strikes() => {
                return Err(Fault::Refused);
            }
            Call::Remember { may_run } => self.remembers_run = may_run,
            Call::AskDisks => {
                return self.ask(dice, None, |host| match host.is_alive() {
                    true => Ok(Answer::AreActive(host.is_used && host.tells_activation)),
                    false => Err(Fault::Refused),
                });
            }
            Call::Record(entry) => self.ledger = self.ledger.with(entry),
            Call::Connect
            | Call::CarryEvents
            | Call::Wake
            | Call::EndJobs
            | Call::HandBack { .. } => self.ask(dice, None, nothing)?,
            Call::GetState => {
                let state = self.ask(dice, None, |host| host.state())?;
                let odd = match self.was_finish_sent || self.ledger.has_finish_begun {
                    false if dice.one_in(2) => dice.pick(&TELLING_STATES),
                    _ if dice.one_in(4) => {
                        State::Paused(dice.pick(&[PauseReason::Migration, PauseReason::ApiError]))
                    }
                    _ => dice.pick(&IDLE_STATES),
                };
                return Ok(Answer::State(if dice.strikes() { odd } else { state }));
            }
            Call::Look => {
                let has_all_events = self.agent().has_all_events;
                let seen = self.host.evidence(self.ledger.has_finish_begun, has_all_events);
                return Ok(Answer::Evidence((self.tamper)(seen)));
            }
            Call::ReadJob => {
                return Ok(Answer::IsIncoming(self.host.is_incoming() && self.host.is_blocked));
            }
            Call::FollowEvents if self.host.was_resumed().is_none() => {
                self.agent().has_all_events = false;
                self.host.events = self.host.is_up().then(Events::default);
            }
            Call::FollowEvents | Call::LiftProtection => {}
            Call::CloseGap => self.agent().has_all_events = true,
            Call::AwaitMonitor => self.ask(dice, None, |host| {
                if host.late.is_some() {
                    host.work();
                }
                if host.is_alive() { Ok(()) } else { Err(Fault::Refused) }
            })?,
            Call::ReadyFinish => {
                self.agent().has_job = false;
                if dice.strikes() {
                    return Err(Fault::Refused);
                }
            }
            Call::KeepJob => {
                self.ask_on_job(dice, None, nothing)?;
                self.is_job_kept = true;
            }
            Call::Finish => {
                self.was_finish_sent |= self.host.has_job;
                let finished = self.ask_on_job(dice, Some(Late::Finish), Arriving::finish);
                self.host.has_job = false;
                finished?
            }
            Call::Check => {
                let is_healthy =
                    matches!(self.host.qemu, Qemu::Paused | Qemu::Running | Qemu::Stopped(_));
                self.ask(dice, None, |_| if is_healthy { Ok(()) } else { Err(Fault::Refused) })?;
                self.has_passed_checks = true;
            }
            Call::Resume => {
                let resumed = self.ask(dice, Some(Late::Resume), Arriving::resume);
                if resumed == Err(Fault::Refused) {
                    self.host.break_seal();
                    self.agent().refusals += 1;
                }
                resumed?;
                self.was_resumed = true;
            }
            Call::AllowStarts | Call::ForgetNotes => self.host.is_blocked = false,
            Call::Signal { .. } => self.host.signal(Ending::Other),
            Call::Kill { .. } => {
                self.host.signal(Ending::Other);
                // A QEMU can be stuck in the kernel for longer than anyone waits.
                if !dice.strikes() {
                    self.host.reap();
                }
            }
            Call::AwaitCleanup => self.ask(dice, None, |host| {
                host.reap();
                host.clean_up();
                Ok(())
            })?,
            Call::ConcludeDisks { keeps } => self.has_disks &= keeps,
            Call::Withdraw => self.ask(dice, None, |host| {
                host.definition =
                    if host.has_later_qemu { Definition::Lasting } else { Definition::None };
                Ok(())
            })?,
            Call::Keep | Call::Settle => self.ask(dice, None, |host| {
                host.definition = Definition::Lasting;
                Ok(())
            })?,
        }
        Ok(Answer::Done)
    }
}
