//! A source's processes: the agent, with `core`'s handover for its engine, and the move's guard.

use std::collections::VecDeque;

use decant_core::recovery::{self, Absence};
use decant_core::source::{Action, Handover, Input, Output};
use decant_core::{Carrier, Cause, LocalState};
use decant_libvirt::{PauseReason, State};
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::Step;
use decant_protocol::message::ToDestination;

use super::dice::{Dice, Fate, IDLE_STATES, Libvirtd};
use super::leaving::{Guest, Leaving, Stream};
use crate::End;
use crate::machine::Fault;
use crate::machine::source::{self as machine, Answer, Call, Entry, Facts, Goal, Job, Ledger};
use crate::machine::source::{Next, Question, Status, Turn};
use crate::record::Pause;

/// What the agent has recorded of the domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listed {
    /// The move has been ordered.
    Ordered,
    /// The move has failed before the engine had it.
    Unstarted,
    Leaving,
    Held,
    Resuming,
    Concluded(End),
}

#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub ledger: Ledger,
    /// The writing of the definition that the move may remove.
    stamp: Option<u32>,
}

/// One attempt at a goal, on a thread of its own.
#[derive(Debug)]
pub struct Attempt {
    pub goal: Goal,
    turns: Vec<Turn>,
    pub next: Next,
    has_lock: bool,
    is_in_perform: bool,
}

/// What is lost with a process.
#[derive(Debug)]
pub struct Process {
    /// It writes this copy whole, over whatever another process has recorded.
    record: Record,
    job: Option<Job>,
    pub attempts: Vec<Attempt>,
    /// Whether it follows the guest's events, and whether it has seen a panic.
    watch: Option<bool>,
    has_begun: bool,
    pub is_frozen: bool,
}

pub struct Source {
    pub host: Leaving,
    pub record: Record,
    pub listed: Listed,
    /// The engine's step, on the RAM file.
    pub marker: Option<Step>,
    pub agent: Option<Process>,
    pub engine: Option<Handover>,
    /// It has attempts only while it steps in.
    pub guard: Option<Process>,
    is_guarded: bool,
    has_renewal_note: bool,
    /// The move's QEMU.
    qemu: Option<u32>,
    pub serves_pages: bool,
    pub outbox: VecDeque<ToDestination>,
    pub allows_postcopy: bool,
    pub has_trace_log: bool,
    /// Whether the move's own caller has suspended the guest.
    pub is_forced: bool,
    /// Whether that was when the engine did not have the move, so that only its caller resumes the guest.
    pub is_forced_late: bool,
    /// A call that does nothing, to show that a promise needs it.
    pub skipped: Option<Call>,
    /// Whether the machine has changed the domain though it knew that its QEMU had ended.
    pub has_strayed: bool,
    pub has_left_copy_open: bool,
    pub last_call: Option<Call>,
    pub calls: Vec<Call>,
}

impl Process {
    fn new(record: Record) -> Self {
        Self {
            record,
            job: None,
            attempts: Vec::new(),
            watch: None,
            has_begun: false,
            is_frozen: false,
        }
    }

    fn has(&self, is_meant: impl Fn(Goal) -> bool) -> bool {
        self.attempts.iter().any(|attempt| is_meant(attempt.goal))
    }
}

impl Source {
    pub fn new(dice: &mut Dice, is_streamed: bool, stays_paused: bool) -> Self {
        let ledger = Ledger {
            pause: Pause::None,
            is_streamed,
            stays_paused,
            is_suspended: false,
            autostart: !dice.one_in(4),
            is_stamped: false,
            keeps_definition: false,
        };
        let record = Record { ledger, stamp: None };
        Self {
            host: Leaving::new(dice.below(3), stays_paused, ledger.autostart),
            record,
            listed: Listed::Ordered,
            marker: None,
            agent: Some(Process::new(record)),
            engine: None,
            guard: None,
            is_guarded: false,
            has_renewal_note: false,
            qemu: Some(0),
            serves_pages: false,
            outbox: VecDeque::new(),
            allows_postcopy: !dice.one_in(3),
            has_trace_log: !dice.one_in(4),
            is_forced: false,
            is_forced_late: false,
            skipped: None,
            has_strayed: false,
            has_left_copy_open: false,
            last_call: None,
            calls: Vec::new(),
        }
    }

    pub fn is_alive(&self) -> bool {
        self.qemu.is_some() && self.qemu == self.host.qemu
    }

    pub fn is_awake(&self) -> bool {
        self.agent.as_ref().is_some_and(|agent| !agent.is_frozen)
    }

    pub fn attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.agent.iter().chain(&self.guard).flat_map(|process| &process.attempts)
    }

    pub fn tell_engine(&mut self, input: Input) {
        if self.is_awake() {
            self.engine.iter_mut().for_each(|engine| engine.handle(input.clone()));
        }
    }

    pub fn kill_agent(&mut self) {
        if self.agent.take().is_some() {
            (self.engine, self.is_guarded, self.serves_pages) = (None, false, false);
            self.host.cut_stream();
            if self.host.job.is_some_and(|job| !job.is_kept) {
                self.host.hang_up();
            }
            if self.listed == Listed::Ordered {
                self.listed = Listed::Unstarted;
            }
        }
    }

    pub fn start_agent(&mut self) {
        (self.guard, self.agent) = (None, Some(Process::new(self.record)));
        self.begin(Goal::Recover);
    }

    pub fn kill_libvirtd(&mut self) {
        self.host.kill_libvirtd();
        for process in self.agent.iter_mut().chain(&mut self.guard) {
            process.job = process.job.map(|_| Job::Lost);
            process.watch = process.watch.filter(|&has_seen| has_seen);
        }
    }

    /// Whether a committed move has lost its guest while no agent ran, and asks its destination.
    pub fn is_orphan(&self) -> bool {
        let is_idle = self.is_awake() && self.engine.is_none() && self.attempts().next().is_none();
        is_idle && self.listed == Listed::Leaving && self.marker == Some(Step::Committed)
    }

    pub fn end_orphan(&mut self, peer: Peer) {
        let step = recovery::without_guest(Some(peer));
        (self.marker, self.engine) = (Some(step), Some(Handover::recover(step, false)));
    }

    /// An operator's order for a held copy. Says whether the agent has taken it.
    pub fn resolve(&mut self, resumes: bool) -> bool {
        let is_taken =
            self.is_awake() && !self.attempts().any(|attempt| attempt.goal != Goal::Hold);
        if is_taken {
            self.tell_engine(Input::Released);
            if resumes {
                self.listed = Listed::Resuming;
            }
            self.begin(if resumes { Goal::Resolve } else { Goal::Conclude(End::Dead) });
        }
        is_taken
    }

    /// Begins the stream, or ends the engine's precopy.
    pub fn switch_over(&mut self) {
        let is_due = self.engine.as_ref().is_some_and(|engine| engine.step() == Step::Precopy);
        if !self.record.ledger.is_streamed {
            self.tell_engine(Input::Switchover);
        } else if is_due && !std::mem::replace(&mut self.serves_pages, true) {
            self.begin(Goal::Send);
        }
    }

    /// One thread of the agent's or the guard's does the next thing.
    pub fn turn(&mut self, dice: &mut Dice) {
        self.last_call = None;
        match dice.below(10) {
            0 => self.host.work(),
            1 => self.turn_of_guard(dice),
            _ if !self.is_awake() => self.turn_of_guard(dice),
            2 => self.take_readings(dice),
            3..6 if let Some(output) = self.engine.as_mut().and_then(Handover::poll_output) => {
                dice.tell("the source's engine", &output);
                self.carry_out(output)
            }
            _ => {
                let mut agent = self.agent.take().expect("it is awake");
                let ended = self.advance(&mut agent, "the source", dice);
                self.agent = Some(agent);
                ended.into_iter().for_each(|(goal, is_done)| self.on_end(goal, is_done, dice));
            }
        }
    }

    fn facts(&self, process: &Process, has_lock: bool) -> Facts {
        Facts {
            ledger: process.record.ledger,
            job: process.job.filter(|_| has_lock).unwrap_or(Job::Lost),
            is_alive: self.is_alive(),
            is_left_to_libvirt: process.watch == Some(true),
        }
    }

    fn attempt(&self, process: &Process, goal: Goal) -> Attempt {
        let turns = vec![(Answer::Done, self.facts(process, false))];
        let has_lock = matches!(goal, Goal::Begin);
        Attempt { goal, next: machine::next(goal, &turns), turns, has_lock, is_in_perform: false }
    }

    fn begin(&mut self, goal: Goal) {
        let attempt = self.attempt(self.agent.as_ref().expect("only an agent has goals"), goal);
        self.agent.as_mut().unwrap().attempts.push(attempt);
    }

    /// What the agent does by its own clock.
    fn take_readings(&mut self, dice: &mut Dice) {
        let (is_alive, agent) = (self.is_alive(), self.agent.as_mut().unwrap());
        if agent.watch == Some(false) && self.host.is_up() && self.host.guest == Guest::Panicked {
            agent.watch = Some(true);
            if self.host.job.is_some_and(|job| !job.is_kept) {
                agent.job = agent.job.map(|_| Job::Lost);
                self.host.hang_up();
            }
        }
        let is_idle = !agent.has(|goal| goal != Goal::Hold);
        let is_performing = agent.attempts.iter().any(|attempt| attempt.is_in_perform);
        let is_minded = !is_performing || agent.has(|goal| goal == Goal::Mind);
        let is_held = agent.has(|goal| matches!(goal, Goal::Hold | Goal::Recover))
            || agent.job == Some(Job::Open);
        let gives_way = agent.watch == Some(true) && !is_performing;
        let pause = agent.record.ledger.pause;
        let local = self.engine.as_ref().map(Handover::local_state);
        let goal = match (self.listed, local) {
            _ if !is_minded => Some(Goal::Mind),
            _ if is_alive
                && !is_held
                && matches!(pause, Pause::Saved | Pause::Broken)
                && dice.one_in(4) =>
            {
                Some(Goal::Hold)
            }
            _ if !is_idle => None,
            (Listed::Ordered, _) => {
                self.qemu = self.host.qemu;
                Some(Goal::Begin)
            }
            (Listed::Leaving, Some(LocalState::Running)) => Some(Goal::Conclude(End::Runs)),
            (Listed::Leaving, Some(LocalState::Gone)) => Some(Goal::Conclude(End::Gone)),
            (Listed::Leaving, Some(LocalState::Dead)) => Some(Goal::Conclude(End::Dead)),
            (Listed::Leaving, Some(LocalState::Held)) => {
                self.listed = Listed::Held;
                None
            }
            (Listed::Resuming, _) if dice.one_in(4) => Some(Goal::Settle),
            _ => None,
        };
        goal.into_iter().for_each(|goal| self.begin(goal));
        if !is_alive {
            self.tell_engine(Input::Failed(Cause::GuestExited));
        }
        if (!is_alive || pause == Pause::Broken) && !self.record.ledger.is_streamed {
            self.serves_pages = false;
            self.tell_engine(Input::PagesLost(Cause::Host("its pages are gone".into())));
        }
        if gives_way
            || self.is_guarded && (self.guard.is_none() || self.marker == Some(Step::Stayed))
        {
            self.tell_engine(Input::Failed(Cause::AgentStalled));
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Send(message) | Output::Finish(message) => self.outbox.push_back(message),
            Output::Act(Action::Record(Step::Committed))
                if self.is_guarded && !recovery::may_commit(self.marked()) =>
            {
                self.tell_engine(Input::CommitRefused(Cause::AgentStalled))
            }
            Output::Act(Action::Record(step)) => self.marker = Some(step),
            Output::Act(Action::PauseGuest) => self.begin(Goal::Pause),
            Output::Act(Action::ResumeGuest) => self.begin(Goal::Stay),
            Output::Act(Action::RestoreGuest) => {
                (self.guard, self.is_guarded) = (None, false);
                self.tell_engine(Input::Restored);
            }
            Output::Act(Action::KillGuest) => {
                let pause = self.agent.as_ref().unwrap().record.ledger.pause;
                if self.is_alive() && matches!(pause, Pause::None | Pause::Asked) {
                    self.host.end_qemu();
                }
                (self.guard, self.is_guarded) = (None, false);
            }
            Output::Act(Action::KeepDefinition(_)) => {
                let record = &mut self.agent.as_mut().unwrap().record;
                record.ledger.keeps_definition = true;
                self.record = *record;
            }
            Output::Act(Action::FreezePages) => self.serves_pages = true,
            Output::Act(Action::ClosePages) => {
                self.host.cut_stream();
                self.serves_pages &= self.record.ledger.is_streamed;
            }
            Output::Act(_) => {}
        }
    }

    fn marked(&self) -> recovery::Step {
        recovery::Step::Source(self.marker.expect("the engine has begun"))
    }

    /// What the agent and its engine do once an attempt has ended.
    fn on_end(&mut self, goal: Goal, is_done: bool, dice: &mut Dice) {
        let (is_alive, agent) = (self.is_alive(), self.agent.as_ref().unwrap());
        let cause =
            || if is_alive { Cause::Host("it has failed".into()) } else { Cause::GuestExited };
        let Ledger { is_streamed, is_suspended, .. } = agent.record.ledger;
        let carrier = if is_streamed { Carrier::Qemu } else { Carrier::Engine };
        match (goal, is_done) {
            (Goal::Begin, true) if dice.strikes() => self.begin(Goal::Abandon),
            (Goal::Begin, true) => {
                self.engine = Some(Handover::new(self.allows_postcopy).carried_by(carrier));
                (self.listed, self.marker) = (Listed::Leaving, Some(carrier.first_record()));
                (self.guard, self.is_guarded) = (Some(Process::new(self.record)), true);
            }
            (Goal::Begin | Goal::Abandon, _) => self.listed = Listed::Unstarted,
            (Goal::Recover, _) => {
                self.serves_pages =
                    is_streamed || matches!(self.marker, Some(Step::Committed | Step::InDoubt));
                self.engine = match (self.listed, self.marker) {
                    (Listed::Leaving, Some(Step::Committed)) if !is_alive => None,
                    (Listed::Leaving, Some(step)) => Some(Handover::recover(step, is_alive)),
                    (Listed::Held, _) if is_alive => Some(Handover::held()),
                    _ => None,
                };
                self.engine = self.engine.take().map(|engine| engine.carried_by(carrier));
            }
            (Goal::Send, true) => self.tell_engine(Input::Switchover),
            (Goal::Mind, true) if agent.watch != Some(true) => {}
            (Goal::Send | Goal::Mind, _) => self.tell_engine(Input::Failed(cause())),
            (Goal::Pause, true) => self.begin(Goal::Save),
            (Goal::Save, true) => self.tell_engine(Input::Paused(Ok(vec![is_suspended.into()]))),
            (Goal::Pause | Goal::Save, false) => self.tell_engine(Input::Paused(Err(cause()))),
            (Goal::Stay, true) => self.tell_engine(Input::Resumed(Ok(()))),
            (Goal::Stay, false) if is_alive => self.begin(goal),
            (Goal::Stay, false) => self.tell_engine(Input::Resumed(Err(cause()))),
            (Goal::Settle, true) => self.begin(Goal::Resolve),
            (Goal::Resolve, true) => self.listed = Listed::Concluded(End::Runs),
            (Goal::Conclude(end), true) => self.listed = Listed::Concluded(end),
            _ => {}
        }
    }

    /// As `engine/src/guard.rs`, which finds the domain anew before each of its two parts.
    fn turn_of_guard(&mut self, dice: &mut Dice) {
        let Some(mut guard) = self.guard.take() else { return };
        let absence = if self.agent.is_some() { Absence::Silent } else { Absence::Dead };
        let goal = match self.advance(&mut guard, "the guard", dice) {
            None if !guard.attempts.is_empty() => None,
            None if self.is_awake() || guard.is_frozen => {
                guard.is_frozen &= !self.is_awake() && absence == Absence::Silent;
                None
            }
            None => recovery::guard_may_resume(self.marked(), absence).then(|| {
                self.marker = Some(Step::Stayed);
                self.host.cut_stream();
                guard = Process::new(self.record);
                Goal::PrepareStay
            }),
            Some((Goal::PrepareStay, _)) => {
                if let Some(job) = self.agent.as_mut().and_then(|agent| agent.job.as_mut()) {
                    *job = Job::Lost;
                    self.host.hang_up();
                }
                guard = Process::new(self.record);
                Some(Goal::AwaitTurn)
            }
            Some((Goal::AwaitTurn, true)) if self.marker == Some(Step::Stayed) => Some(Goal::Stay),
            Some((_, is_done)) if is_done || !self.is_alive() => {
                if absence == Absence::Dead {
                    return;
                }
                // It rests until it has heard from its agent again.
                guard.is_frozen = true;
                None
            }
            Some(_) => None,
        };
        let attempt = goal.map(|goal| self.attempt(&guard, goal));
        guard.attempts.extend(attempt);
        self.guard = Some(guard);
    }

    /// One of a process's attempts makes its next call. Gives any that has ended, and whether it is done.
    fn advance(
        &mut self,
        process: &mut Process,
        who: &str,
        dice: &mut Dice,
    ) -> Option<(Goal, bool)> {
        let index = (!process.attempts.is_empty()).then(|| dice.below(process.attempts.len()))?;
        let mut attempt = process.attempts.swap_remove(index);
        let Next::Call(call) = attempt.next else {
            dice.tell(who, (attempt.goal, attempt.next));
            self.has_left_copy_open |= self.leaves_copy_open(process, &attempt);
            return Some((attempt.goal, attempt.next == Next::Done));
        };
        let answer = match self.skipped == Some(call) {
            true => Some(Answer::Done),
            false => self.make(process, &mut attempt, call, dice),
        };
        if let Some(answer) = answer {
            dice.tell(who, (attempt.goal, call, answer));
            let is_change = matches!(
                call,
                Call::Suspend | Call::Resume | Call::Cancel | Call::Anchor | Call::Confirm { .. }
            );
            self.has_strayed |= is_change && !attempt.turns[attempt.turns.len() - 1].1.is_alive;
            self.last_call = Some(call);
            self.calls.push(call);
            attempt.turns.push((answer, self.facts(process, attempt.has_lock)));
            attempt.next = machine::next(attempt.goal, &attempt.turns);
        }
        process.attempts.push(attempt);
        None
    }

    /// Whether an undisturbed `Hold` has ended with no job that keeps changes from a guest that may run elsewhere.
    fn leaves_copy_open(&self, process: &Process, attempt: &Attempt) -> bool {
        let is_undisturbed =
            attempt.turns.iter().all(|(answer, _)| !matches!(answer, Answer::Failed));
        let is_held = attempt.goal == Goal::Hold && attempt.has_lock && is_undisturbed;
        // Another job may end just after the look at it, and the next attempt then follows.
        let has_seen_job = matches!(attempt.turns.last(), Some((Answer::Is(false), _)));
        (is_held && !has_seen_job && process.job.is_some_and(|job| job != Job::Lost))
            && (self.marker == Some(Step::Committed) && self.is_alive())
            && (self.host.job.is_none() && !self.host.begin_activates())
    }

    /// `None` while the call blocks.
    fn make(
        &mut self,
        process: &mut Process,
        attempt: &mut Attempt,
        call: Call,
        dice: &mut Dice,
    ) -> Option<Answer> {
        use Question::*;
        let (is_alive, host) = (self.is_alive(), &mut self.host);
        let is_free = !process.attempts.iter().any(|other| other.has_lock);
        let is_stamped = process.record.stamp.is_none_or(|stamp| host.definition == Some(stamp));
        let fails = |fails: bool| Some(if fails { Answer::Failed } else { Answer::Done });
        let holds = match call {
            Call::Lock | Call::Ask(TryLock) => {
                attempt.has_lock = is_free;
                (is_free || call != Call::Lock).then_some(is_free)?
            }
            Call::Ask(IsExaminedQemu) => is_alive,
            Call::Ask(question @ (IsPausedUnderJob | IsPausedAsLeft)) => {
                host.read(question, process.record.ledger.stays_paused)
            }
            Call::Ask(HasLoggedSuspend) => self.has_trace_log && host.read(HasLoggedSuspend, false),
            Call::Ask(IsForced | IsForcedByCaller) => self.is_forced,
            Call::Ask(HasStoppedItself) => {
                let has_panicked = host.is_up() && host.guest == Guest::Panicked;
                process.watch = process.watch.map(|has_seen| has_seen || has_panicked);
                process.watch == Some(true)
            }
            Call::Ask(HasGuardResumed) => {
                self.record.ledger.pause == Pause::None
                    && process.record.ledger.pause != Pause::None
            }
            Call::Ask(IsGuardAtWork) => self.guard.iter().any(|guard| !guard.attempts.is_empty()),
            Call::Ask(IsPerforming) => process.attempts.iter().any(|other| other.is_in_perform),
            Call::Ask(HasLockManager) => host.has_lock_manager(),
            Call::Ask(LacksAutostartLink) if host.has_autostart_link => false,
            Call::Ask(IsDefinitionAsStamped) => is_stamped,
            Call::Ask(LockDefinition) => {
                host.is_definition_locked = host.definition.is_some();
                host.is_definition_locked && is_stamped
            }
            Call::ForgetMove
                if matches!(attempt.goal, Goal::Conclude(End::Runs) | Goal::Resolve) =>
            {
                self.has_renewal_note = false;
                std::mem::take(&mut host.is_start_blocked)
            }
            Call::Ask(HasRenewalNote) => self.has_renewal_note,
            Call::NoteRenewal(_) if process.has_begun => true,
            Call::NoteRenewal(is_on) => std::mem::replace(&mut self.has_renewal_note, is_on),
            Call::Reload => {
                process.record = self.record;
                true
            }
            Call::HangUp => {
                if matches!(process.job.take(), Some(Job::Open | Job::Reopened)) {
                    host.hang_up();
                }
                true
            }
            Call::CutMirror
            | Call::ExpectStop
            | Call::ForgetMove
            | Call::NoteCompletion
            | Call::SetAsideDisks => true,
            Call::AbortStream => {
                host.cut_stream();
                return fails(dice.strikes() || attempt.turns.len() > 40);
            }
            Call::Perform if attempt.is_in_perform => {
                let is_lost = process.job != Some(Job::Open);
                (is_lost || !host.is_streaming()).then(|| attempt.is_in_perform = false)?;
                return fails(is_lost || host.stream != Stream::Sent);
            }
            Call::OpenMonitor => return fails(host.libvirtd != Libvirtd::Dead || !is_alive),
            Call::ResumeByMonitor => {
                host.cut_stream();
                if is_alive && matches!(host.guest, Guest::Paused | Guest::Sent) {
                    host.blocker = None;
                    host.was_resumed_unleased |= host.cont().is_some() && host.has_lock_manager();
                    if host.is_up() {
                        host.revive_libvirtd();
                    }
                }
                true
            }

            // A disk can be full, or broken.
            Call::Record(_)
            | Call::RemoveAutostart
            | Call::BlockStart
            | Call::Tidy
            | Call::RestoreAutostart { by_link: true }
            | Call::FinishMirror
            | Call::ClearMirror
                if dice.strikes() =>
            {
                return fails(true);
            }
            Call::Record(entry) => {
                let Record { ledger, stamp } = &mut process.record;
                match entry {
                    Entry::Pause(pause) => {
                        ledger.pause = pause;
                        host.is_start_blocked &= matches!(pause, Pause::Saved | Pause::Broken);
                    }
                    Entry::Suspended(is_suspended) => ledger.is_suspended = is_suspended,
                    // A pause gets here only with the definition that was offered.
                    Entry::Stamped(is_on) => {
                        (ledger.is_stamped, *stamp) = (is_on, is_on.then_some(0))
                    }
                }
                self.record = process.record;
                true
            }
            Call::RemoveAutostart => std::mem::take(&mut host.has_autostart_link),
            Call::BlockStart => std::mem::replace(&mut host.is_start_blocked, true),
            Call::RestoreAutostart { .. } | Call::TurnAutostartOff
                if !process.record.ledger.autostart =>
            {
                true
            }
            Call::RestoreAutostart { by_link: true } => {
                std::mem::replace(&mut host.has_autostart_link, true)
            }
            Call::Tidy => std::mem::take(&mut host.is_definition_locked),
            Call::FinishMirror | Call::ClearMirror | Call::UseUpSpares | Call::StopSampling => true,
            _ => return self.ask_libvirtd(process, attempt, call, dice),
        };
        Some(Answer::Is(holds))
    }

    fn ask_libvirtd(
        &mut self,
        process: &mut Process,
        attempt: &mut Attempt,
        call: Call,
        dice: &mut Dice,
    ) -> Option<Answer> {
        use Question::*;
        let has_own = matches!(
            call,
            Call::Begin
                | Call::Rejoin
                | Call::LookAtGuest
                | Call::AwaitCleanup
                | Call::RestoreAutostart { .. }
        );
        let job = process.job.filter(|_| attempt.has_lock && !has_own);
        let fate = if job == Some(Job::Lost) {
            Fate::Fails(Fault::Lost)
        } else {
            dice.fate(self.host.libvirtd)
        };
        let served = match fate {
            Fate::Fails(_) => None,
            Fate::Hangs => {
                self.host.work();
                self.host.late = self.host.late.or(Some(call).filter(|_| job.is_some()));
                None
            }
            Fate::Answered | Fate::LosesReply => self.host.serve(call),
        };
        if !matches!(fate, Fate::Answered | Fate::Fails(Fault::Refused | Fault::Busy)) {
            if matches!(job, Some(Job::Open | Job::Reopened))
                || matches!(call, Call::Begin | Call::Reopen)
            {
                self.host.hang_up();
            }
            process.job = job.map(|_| Job::Lost).or(process.job);
        }
        let (is_alive, host) = (self.is_alive(), &mut self.host);
        let is_stamped = process.record.stamp.is_none_or(|stamp| host.definition == Some(stamp));
        if call == Call::Undefine && served.is_some() && host.qemu.is_none() && is_stamped {
            host.undefine();
        }
        let Some(holds) = served.filter(|_| fate == Fate::Answered) else {
            return Some(match call {
                Call::Ask(IsLibvirtdUp) => Answer::Is(false),
                Call::KeepJob | Call::Announce => Answer::Done,
                _ => Answer::Failed,
            });
        };
        Some(Answer::Is(match call {
            Call::GetState if dice.strikes() => {
                return Some(Answer::State(dice.pick(&IDLE_STATES)));
            }
            Call::GetState => return Some(Answer::State(host.state)),
            Call::GetStatus => {
                return Some(Answer::Status(match host.guest {
                    Guest::Paused => Status::Paused,
                    Guest::Sent | Guest::SentAsleep => Status::Sent,
                    _ => Status::Other,
                }));
            }
            Call::Begin => {
                // A source that has looked first finds its QEMU only now.
                self.qemu = host.examined.map_or(self.qemu, |_| host.qemu);
                process.has_begun = true;
                process.job.replace(Job::Open).is_none()
            }
            Call::Rejoin => {
                if matches!(process.job.replace(Job::Rejoined), Some(Job::Open | Job::Reopened)) {
                    host.hang_up();
                }
                true
            }
            Call::Reopen => process.job.replace(Job::Reopened).is_some(),
            Call::Watch => process.watch.replace(false).is_none(),
            Call::Track | Call::SaveDevices if !is_alive => return Some(Answer::Failed),
            Call::LookAtGuest if process.watch != Some(false) || host.guest == Guest::Panicked => {
                return Some(Answer::Failed);
            }
            Call::Perform => {
                attempt.is_in_perform = true;
                return None;
            }
            // A seed's move is of the domain as it was at first, so it fails if a tenant has changed that.
            Call::Examine => {
                let is_paused = host.state == State::Paused(PauseReason::User);
                if host.is_edited || is_paused != process.record.ledger.stays_paused {
                    return Some(Answer::Failed);
                }
                host.examined.replace(host.starts).is_none()
            }
            Call::Ask(IsDefinitionAsOffered) => !host.is_edited,
            Call::Ask(HasReloadedBitmaps) => host.has_disks,
            Call::Undefine => {
                host.is_definition_locked = false;
                host.definition.is_none()
            }
            _ => holds,
        }))
    }
}
