//! One seed's move, from its commit on: the agent that runs the machine, the engine that gives it goals, the
//! source, the operator, and the faults.

use std::fmt::Write;
use std::ops::ControlFlow::{Break, Continue};

use decant_libvirt::{PauseReason, State};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::host::{Command, Definition, Events, Host, Late, Libvirtd, Qemu};
use super::{Promise, Tamper};
use crate::End;
use crate::machine::destination::{Answer, Call, Facts, Goal, Outcome, Step, next};
use crate::machine::{Ending, Fault, Ledger};

/// How many turns a move may take once the faults have ended.
const CALM_TURNS: u32 = 1000;

/// What libvirt may call a domain whatever it is doing.
const IDLE_STATES: [State; 8] = [
    State::ShuttingDown,
    State::Unknown(0),
    State::Unknown(8),
    State::ShutOff { has_migrated: false },
    State::Paused(PauseReason::Migration),
    State::Paused(PauseReason::StartingUp),
    State::Paused(PauseReason::ApiError),
    State::Paused(PauseReason::Other(0)),
];

/// The rest. These it may say falsely only of a domain that was never sent its Finish.
const TELLING_STATES: [State; 5] = [
    State::Running,
    State::Asleep,
    State::Crashed,
    State::Paused(PauseReason::IoError),
    State::Paused(PauseReason::User),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    /// It has committed, and has yet to hear how the move has ended.
    Waiting,
    Held,
    Resumed,
    Discarded,
}

/// What the engine has recorded. It outlives the agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Engine {
    Running,
    Over(End),
    Concluded,
}

/// One attempt at a goal, on a thread of its own.
#[derive(Clone, Copy, Debug)]
struct Attempt {
    goal: Goal,
    step: Step,
    /// `None` while the step's call has yet to be made.
    answer: Option<Answer>,
    /// Whether a tenant had suspended the guest before it began, and the seal shows that.
    must_not_resume: bool,
}

/// What is lost with an agent.
#[derive(Debug, Default)]
struct Agent {
    attempts: Vec<Attempt>,
    has_job: bool,
    has_all_events: bool,
    refusals: u32,
    has_offered: bool,
    is_killing: bool,
}

#[derive(Clone, Copy, Debug)]
enum Line {
    Call(Goal, Step, Answer),
    Ended(Goal, Outcome),
    Tenant(Command),
    Source(Source),
    Other(&'static str),
}

pub struct World {
    rng: SmallRng,
    tamper: Tamper,
    host: Host,
    ledger: Ledger,
    agent: Option<Agent>,
    engine: Engine,
    source: Source,
    /// One call in this many fails, until the faults end.
    call_odds: Option<u32>,
    /// Whether the last release has prepared the move, and so has raised no blocker.
    is_inherited: bool,
    is_job_kept: bool,
    was_finish_sent: bool,
    has_passed_checks: bool,
    has_lost_power: bool,
    was_refused: bool,
    is_whole: bool,
    has_disks: bool,
    /// Whether anything has happened that can cost the agent its events.
    has_had_fault: bool,
    story: Vec<Line>,
}

impl World {
    pub fn new(seed: u64, tamper: Tamper) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let ledger = Ledger {
            stays_paused: rng.random_ratio(1, 5),
            is_sealed: rng.random_ratio(4, 5),
            ..Ledger::default()
        };
        let is_inherited = rng.random_ratio(1, 5);
        Self {
            call_odds: [None, Some(4), Some(12), Some(40)].choose(&mut rng).copied().flatten(),
            rng,
            tamper,
            host: Host::loaded(ledger.is_sealed, !is_inherited),
            ledger,
            agent: Some(Agent { has_job: true, has_all_events: true, ..Agent::default() }),
            engine: Engine::Running,
            source: Source::Waiting,
            is_inherited,
            is_job_kept: false,
            was_finish_sent: false,
            has_passed_checks: false,
            has_lost_power: false,
            was_refused: false,
            is_whole: false,
            has_disks: true,
            has_had_fault: false,
            story: Vec::new(),
        }
    }

    pub fn run(&mut self) -> Result<(), Promise> {
        self.begin(Goal::Resume);
        // Each seed leaves some kinds of trouble out, or the worst would hide the rest.
        let weights: [u32; 5] = [(); _].map(|()| *[0, 0, 1, 3, 8].choose(&mut self.rng).unwrap());
        for _ in 0..self.rng.random_range(10..300) {
            match self.rng.random_range(0..5) {
                kind if self.rng.random_ratio(weights[kind], 16) => self.trouble(kind),
                _ => self.turn()?,
            }
            self.check()?;
        }
        self.call_odds = None;
        for _ in 0..CALM_TURNS {
            self.host.revive_libvirtd();
            self.turn()?;
            self.check()?;
            if self.engine == Engine::Concluded && self.source != Source::Held {
                return self.check_end();
            }
        }
        Err(Promise::Progress)
    }

    pub fn story(&self) -> String {
        let mut story = String::new();
        for line in &self.story {
            _ = match line {
                Line::Call(goal, step, answer) => writeln!(story, "{goal:?}: {step:?}, {answer:?}"),
                Line::Ended(goal, outcome) => writeln!(story, "{goal:?} ends: {outcome:?}"),
                Line::Tenant(command) => writeln!(story, "  a tenant says {command:?}"),
                Line::Source(source) => writeln!(story, "  the source is {source:?}"),
                Line::Other(words) => writeln!(story, "  {words}"),
            };
        }
        format!("{story}{:?}\n{:?}", self.host, self.ledger)
    }

    pub fn steps_taken(&self) -> impl Iterator<Item = Step> {
        let step = |line: &Line| if let Line::Call(_, step, _) = line { Some(*step) } else { None };
        self.story.iter().filter_map(step)
    }

    fn check(&self) -> Result<(), Promise> {
        match self.source {
            Source::Resumed if self.host.is_used => Err(Promise::OneCopy),
            Source::Held if !self.has_had_fault => Err(Promise::NoNeedlessDoubt),
            _ => Ok(()),
        }
    }

    /// A tenant tries one more start, and nothing may be left half done.
    fn check_end(&mut self) -> Result<(), Promise> {
        self.host.obey(Command::Start);
        self.check()?;
        let host = &self.host;
        let is_whole_here = self.ledger.is_settled && host.is_alive();
        let is_defined = host.definition == Definition::Lasting && self.has_disks;
        if host.is_used
            && !is_defined
            && !self.has_lost_power
            && host.ending() != Some(Ending::Migrated)
        {
            return Err(Promise::Defined);
        }
        // A refused resume that went unrecorded leaves just what a tenant's resume and suspend do.
        let looks_suspended = self.was_refused && self.ledger.is_sealed;
        let may_be_paused = self.ledger.stays_paused || host.is_used || looks_suspended;
        let is_stuck = match host.qemu {
            Qemu::Incoming => true,
            Qemu::Paused => !may_be_paused,
            _ => false,
        };
        let is_barred = is_whole_here && host.is_blocked;
        if is_stuck || is_barred || self.source == Source::Waiting {
            return Err(Promise::Progress);
        }
        Ok(())
    }

    fn trouble(&mut self, kind: usize) {
        use Command::*;
        let (host, roll) = (&mut self.host, self.rng.random_range(0..8));
        let words = match kind {
            0 | 1 => {
                let commands = [Resume, Resume, Suspend, Suspend, Save, Migrate, Destroy, Start];
                let command = *commands.choose(&mut self.rng).unwrap();
                // Without a blocker, nothing can stop a start that comes after the last look.
                let mut attempts = self.agent.iter().flat_map(|agent| &agent.attempts);
                let is_weighing = attempts.any(|attempt| attempt.step == Step::Weigh);
                let is_too_late =
                    is_weighing || self.source != Source::Waiting || !self.ledger.has_finish_begun;
                if !(matches!(command, Start) && self.is_inherited && is_too_late) {
                    host.obey(command);
                    self.story.push(Line::Tenant(command));
                }
                return;
            }
            2 if roll < 3 && host.is_up() => {
                host.libvirtd = Libvirtd::Frozen;
                "libvirtd freezes"
            }
            2 if roll < 7 => {
                host.kill_libvirtd();
                "libvirtd dies"
            }
            2 => {
                host.die_in_a_resume();
                "libvirtd dies in a tenant's resume, if there is one"
            }
            3 => {
                (self.agent, host.events) = (None, None);
                host.has_job &= self.is_job_kept;
                "the agent dies"
            }
            _ if roll < 2 => {
                host.signal(Ending::Other);
                return self.story.push(Line::Other("QEMU dies"));
            }
            _ if roll < 4 => {
                let stopped = *TELLING_STATES[1..4].choose(&mut self.rng).unwrap();
                host.qemu =
                    if host.qemu == Qemu::Running { Qemu::Stopped(stopped) } else { host.qemu };
                return self.story.push(Line::Other("a guest that runs stops itself"));
            }
            _ if roll < 7 => {
                // Only a timeout or the source's word makes the engine kill a guest beside its resume.
                self.kill();
                "the engine gives up"
            }
            _ => {
                host.cut_power();
                (self.agent, self.engine) = (None, Engine::Concluded);
                if self.source == Source::Waiting {
                    self.source = Source::Held;
                }
                self.has_lost_power = true;
                "the power is cut"
            }
        };
        self.has_had_fault = true;
        self.story.push(Line::Other(words));
    }

    /// Something happens that would with no fault too.
    fn turn(&mut self) -> Result<(), Promise> {
        match self.rng.random_range(0..16) {
            0..3 => self.host.work(),
            3 if !self.host.is_up() => {
                self.host.revive_libvirtd();
                self.story.push(Line::Other("libvirtd is back"));
            }
            4 => self.operate(),
            5 if self.agent.is_none() => {
                self.agent = Some(Agent::default());
                self.story.push(Line::Other("a new agent starts"));
                if self.engine != Engine::Concluded {
                    self.begin(Goal::Recover);
                }
            }
            _ => return self.advance(),
        }
        Ok(())
    }

    /// An operator resolves a held copy, and vouches only for what is true. A source is also held once it
    /// has waited too long for a dead agent.
    fn operate(&mut self) {
        let is_unheard =
            self.source == Source::Waiting && self.agent.is_none() && !self.host.is_alive();
        if self.source == Source::Held || is_unheard {
            // A paused guest that has arrived whole is this host's, though it has never run.
            let can_vouch = !self.host.is_used && !self.host.is_alive() && !self.is_whole;
            // The last release's destination is kept from starting by nothing.
            let resumes = can_vouch && !self.is_inherited && self.rng.random();
            if resumes || !is_unheard {
                self.tell_source(if resumes { Source::Resumed } else { Source::Discarded });
            }
        }
    }

    fn tell_source(&mut self, source: Source) {
        self.source = source;
        self.story.push(Line::Source(source));
    }

    fn begin(&mut self, goal: Goal) {
        let must_not_resume = self.host.is_suspended && self.ledger.is_sealed;
        let attempt =
            Attempt { goal, step: Step::Start, answer: Some(Answer::Done), must_not_resume };
        self.agent.iter_mut().for_each(|agent| agent.attempts.push(attempt));
    }

    fn kill(&mut self) {
        let Some(agent) = self.agent.as_mut().filter(|_| self.engine == Engine::Running) else {
            return;
        };
        let is_recovering = agent.attempts.iter().any(|attempt| attempt.goal == Goal::Recover);
        if !is_recovering && !std::mem::replace(&mut agent.is_killing, true) {
            self.begin(Goal::Kill);
        }
    }

    /// One of the agent's threads decides on its next call, or makes it.
    fn advance(&mut self) -> Result<(), Promise> {
        let Some(agent) = self.agent.as_mut().filter(|agent| !agent.attempts.is_empty()) else {
            return Ok(());
        };
        let mut attempt =
            agent.attempts.swap_remove(self.rng.random_range(0..agent.attempts.len()));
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
                Break(outcome) => return self.on_end(attempt.goal, outcome),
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
        let answer = self.make(call).unwrap_or_else(Answer::Failed);
        self.story.push(Line::Call(attempt.goal, attempt.step, answer));
        self.agent().attempts.push(Attempt { answer: Some(answer), ..attempt });
        Ok(())
    }

    /// What the engine does next.
    fn on_end(&mut self, goal: Goal, outcome: Outcome) -> Result<(), Promise> {
        self.story.push(Line::Ended(goal, outcome));
        let (ledger, is_alive) = (self.ledger, self.host.is_alive());
        let (end, source) = match (goal, outcome) {
            (Goal::Resume | Goal::Define, _) if self.agent().is_killing => return Ok(()),
            (Goal::Recover, _) => {
                let end = if let Engine::Over(end) = self.engine { Some(end) } else { None };
                self.begin(end.map_or(Goal::Resume, Goal::Conclude));
                return Ok(());
            }
            (Goal::Resume, Outcome::Done) => {
                self.is_whole = true;
                self.begin(Goal::Define);
                return Ok(());
            }
            // The source asks for the guest, and the machine is asked once more.
            (Goal::Resume, Outcome::Offered) if !self.agent().has_offered => {
                self.agent().has_offered = true;
                self.begin(goal);
                return Ok(());
            }
            (Goal::Resume, Outcome::Offered | Outcome::Exited | Outcome::MovedOn) => {
                self.kill();
                return Ok(());
            }
            (Goal::Kill, _) if ledger.never_ran(is_alive) => (End::Gone, Source::Resumed),
            (Goal::Kill, _) if ledger.is_untraced(is_alive) => (End::Gone, Source::Held),
            (Goal::Kill, _) => (End::Dead, Source::Discarded),
            (_, Outcome::Retry) => {
                self.begin(goal);
                return Ok(());
            }
            (Goal::Conclude(_), _) => {
                self.engine = Engine::Concluded;
                return Ok(());
            }
            (Goal::Define, _) if is_alive => (End::Runs, Source::Discarded),
            (Goal::Define, _) => (End::Dead, Source::Discarded),
        };
        if self.source == Source::Waiting {
            self.tell_source(source);
            if source == Source::Discarded && !self.host.is_used && !self.has_passed_checks {
                return Err(Promise::NoLostGuest);
            }
        }
        self.engine = Engine::Over(end);
        self.begin(Goal::Conclude(end));
        Ok(())
    }

    fn agent(&mut self) -> &mut Agent {
        self.agent.as_mut().expect("only an agent makes calls")
    }

    /// Whether this call is one that goes wrong.
    fn strikes(&mut self) -> bool {
        let strikes = self.call_odds.is_some_and(|odds| self.rng.random_ratio(1, odds));
        self.has_had_fault |= strikes;
        strikes
    }

    /// A call to libvirtd. If it is `late`, it may take effect after its caller has given up.
    fn ask<T>(
        &mut self,
        late: Option<Late>,
        effect: impl FnOnce(&mut Host) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let fate = if self.strikes() { self.rng.random_range(0..5) } else { 5 };
        match (self.host.libvirtd, fate) {
            (Libvirtd::Dead, _) | (Libvirtd::Up, 0) => Err(Fault::Lost),
            (Libvirtd::Frozen, _) | (_, 1) => {
                self.host.late = late.or(self.host.late);
                Err(Fault::Lost)
            }
            (_, 2) => effect(&mut self.host).and(Err(Fault::Lost)),
            (_, 3) => Err(Fault::Refused),
            (_, 4) => Err(Fault::Busy),
            _ => effect(&mut self.host),
        }
    }

    /// A call on the connection that has the job, which a lost one closes.
    fn ask_on_job(
        &mut self,
        late: Option<Late>,
        effect: impl FnOnce(&mut Host) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let answer = if self.host.has_job { self.ask(late, effect) } else { Err(Fault::Lost) };
        self.host.has_job &= answer != Err(Fault::Lost);
        answer
    }

    fn make(&mut self, call: Call) -> Result<Answer, Fault> {
        let nothing = |_: &mut Host| Ok(());
        match call {
            Call::Record(_) if self.strikes() => return Err(Fault::Refused),
            Call::Record(entry) => self.ledger = self.ledger.with(entry),
            Call::Connect
            | Call::CarryEvents
            | Call::Wake
            | Call::EndJobs
            | Call::HandBack { .. } => self.ask(None, nothing)?,
            Call::GetState => {
                let state = self.ask(None, |host| host.state())?;
                let is_odd = self.strikes();
                let states = match self.was_finish_sent || self.ledger.has_finish_begun {
                    false if self.rng.random() => &TELLING_STATES[..],
                    _ => &IDLE_STATES[..],
                };
                let odd = *states.choose(&mut self.rng).unwrap();
                return Ok(Answer::State(if is_odd { odd } else { state }));
            }
            Call::Look => {
                let has_all_events = self.agent().has_all_events;
                let seen = self.host.evidence(self.ledger.has_finish_begun, has_all_events);
                return Ok(Answer::Evidence((self.tamper)(seen)));
            }
            Call::ReadJob => return Ok(Answer::IsIncoming(self.host.is_incoming())),
            Call::FollowEvents if self.host.was_resumed().is_none() => {
                self.agent().has_all_events = false;
                self.host.events = self.host.is_up().then(Events::default);
            }
            Call::FollowEvents | Call::LiftProtection => {}
            Call::CloseGap => self.agent().has_all_events = true,
            Call::AwaitMonitor => self.ask(None, |host| {
                if host.late.is_some() {
                    host.work();
                }
                if host.is_alive() { Ok(()) } else { Err(Fault::Refused) }
            })?,
            Call::ReadyFinish => {
                self.agent().has_job = false;
                if self.strikes() {
                    return Err(Fault::Refused);
                }
            }
            Call::KeepJob => {
                self.ask_on_job(None, nothing)?;
                self.is_job_kept = true;
            }
            Call::Finish => {
                self.was_finish_sent |= self.host.has_job;
                let finished = self.ask_on_job(Some(Late::Finish), Host::finish);
                self.host.has_job = false;
                finished?
            }
            Call::Check => {
                let is_healthy =
                    matches!(self.host.qemu, Qemu::Paused | Qemu::Running | Qemu::Stopped(_));
                self.ask(None, |_| if is_healthy { Ok(()) } else { Err(Fault::Refused) })?;
                self.has_passed_checks = true;
            }
            Call::Resume => {
                let resumed = self.ask(Some(Late::Resume), Host::resume);
                if resumed == Err(Fault::Refused) {
                    self.host.break_seal();
                    self.was_refused = true;
                    self.agent().refusals += 1;
                }
                resumed?
            }
            Call::AllowStarts | Call::ForgetNotes => self.host.is_blocked = false,
            Call::Signal { .. } => self.host.signal(Ending::Other),
            Call::Kill { .. } => {
                self.host.signal(Ending::Other);
                // A QEMU can be stuck in the kernel for longer than anyone waits.
                if !self.strikes() {
                    self.host.reap();
                }
            }
            Call::AwaitCleanup => self.ask(None, |host| {
                host.reap();
                host.clean_up();
                Ok(())
            })?,
            Call::ConcludeDisks { keeps } => self.has_disks &= keeps,
            Call::Withdraw => self.ask(None, |host| {
                host.definition =
                    if host.has_later_qemu { Definition::Lasting } else { Definition::None };
                Ok(())
            })?,
            Call::Keep | Call::Settle => self.ask(None, |host| {
                host.definition = Definition::Lasting;
                Ok(())
            })?,
        }
        Ok(Answer::Done)
    }
}
