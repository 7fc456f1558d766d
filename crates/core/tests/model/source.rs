//! The source's runner and VMM, around the real handover and handshake.

use decant_core::recovery::{self, Step as Recorded};
use decant_core::source::{Action, Handover, Input, Output};
use decant_core::{Carrier, Cause, LocalState};
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::{Format, Refusal, ZeroPages};
use decant_protocol::message::ToDestination;
use decant_protocol::{PageSet, Round};

use crate::dirty_log::DirtyLog;
use crate::guard::Guard;
use crate::host::{Agent, Host, Process};
use crate::outbox::{Outbox, holes};
use crate::promises::{Excuse, Rare};
use crate::scenario::{Bug, Scenario};
use crate::stream::Stream;
use crate::wire::{Packet, Session};
use crate::world::World;

/// The cause of every timeout and failure. A handover only repeats such a cause, so one will do.
pub const SOME_CAUSE: Cause = Cause::Cancelled;

const HELD: Recorded = Recorded::Source(Step::InDoubt);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    pub host: Host,
    pub dirty_log: DirtyLog,
    pub agent: Agent<Runner>,
    pub guard: Guard,
    pub stream: Stream,
    /// Whether the agent's inventory says that a held copy has been resumed.
    is_released: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Runner {
    pub handover: Handover,
    /// The output that has been polled, and has yet to be carried out.
    pub output: Option<Output>,
    /// The calls that the VMM has yet to act on.
    calls: Vec<Action>,
    /// What other threads have yet to report.
    reports: Vec<Input>,
    /// `None` once it is closed.
    pub outbox: Option<Outbox>,
}

/// What one of the source's threads, or its VMM, does next.
#[derive(Clone, Debug, PartialEq)]
pub enum Work {
    Restart,
    /// A restart after the agent's inventory has learned that the copy is held.
    RestartHeld,
    CarryOut(Output),
    Vmm(Action),
    Report(Input),
    /// A reading, a timer or precopy gives the handover an input.
    Give(Input),
    Connect,
    NoticeCut,
}

impl Source {
    pub fn new(scenario: &Scenario) -> Self {
        let mut host = Host::new(Process::Running, scenario.ram.clone());
        let first = scenario.carrier.first_record();
        let first = if scenario.has(Bug::StreamRecordedAsPrecopy) { Step::Precopy } else { first };
        host.write(Recorded::Source(first));
        let handover = Handover::new(scenario.postcopy || scenario.has(Bug::CommitBeforeSettled));
        Self {
            host,
            dirty_log: DirtyLog::new(holes(&scenario.ram)),
            agent: Agent::Busy(Runner::new(scenario, handover, Some(Outbox::new(scenario)))),
            stream: Stream::of(scenario),
            guard: if scenario.has(Bug::NoGuard) { Guard::Gone } else { Guard::Watching },
            is_released: false,
        }
    }

    pub fn handover(&self) -> Option<&Handover> {
        self.agent.runner().map(|runner| &runner.handover)
    }

    pub fn step(&self) -> Option<Step> {
        self.handover().map(Handover::step)
    }

    /// Whether the agent keeps the copy paused until the controller says otherwise.
    pub fn is_held(&self) -> bool {
        let is_held = self.handover().is_some_and(|it| it.local_state() == LocalState::Held);
        (is_held || self.agent.is_idle()) && self.host.guest == Process::Paused
    }

    pub fn outbox(&mut self) -> Option<&mut Outbox> {
        self.agent.runner_mut()?.outbox.as_mut()
    }

    pub fn runner(&mut self) -> &mut Runner {
        self.agent.runner_mut().expect("only a runner does anything")
    }

    pub fn handle(&mut self, input: Input) {
        self.runner().handover.handle(input);
    }

    /// Takes the next output that means anything here, or ends a runner that is finished.
    pub fn poll(&mut self) {
        let Some(runner) = self.agent.runner_mut().filter(|it| it.output.is_none()) else { return };
        runner.output = std::iter::from_fn(|| runner.handover.poll_output()).find(|output| {
            use Action::{EndThrottle, Mark, Publish, Save};
            !matches!(output, Output::Act(Mark(_) | Publish | Save | EndThrottle))
        });
        if runner.output.is_none() && runner.calls.is_empty() && runner.handover.is_finished() {
            self.agent = Agent::Idle;
            self.dirty_log.forget();
        }
    }
}

impl Runner {
    fn new(scenario: &Scenario, handover: Handover, outbox: Option<Outbox>) -> Self {
        let handover = handover.carried_by(scenario.carrier);
        let outbox = outbox.filter(|_| scenario.carrier == Carrier::Engine);
        Self { handover, output: None, calls: Vec::new(), reports: Vec::new(), outbox }
    }

    pub fn report(&mut self, input: Input) {
        if !self.reports.contains(&input) {
            self.reports.push(input);
        }
    }

    /// The engine repeats such inputs at every tick. To repeat one that does nothing is not progress.
    fn heeds(&self, input: &Input) -> bool {
        let mut handover = self.handover.clone();
        handover.handle(input.clone());
        handover != self.handover
    }
}

impl World {
    pub fn source_work(&self) -> Vec<Work> {
        let Source { host, agent, .. } = &self.source;
        let runner = match agent {
            Agent::Dead if host.is_alive() && host.record() == Some(HELD) => {
                return vec![Work::Restart, Work::RestartHeld];
            }
            Agent::Dead => return vec![Work::Restart],
            Agent::Busy(runner) => runner,
            Agent::Idle => return Vec::new(),
        };
        let (session, step) = (self.wire.session, runner.handover.step());
        let mut work = Vec::from_iter(runner.output.clone().map(Work::CarryOut));
        work.extend(runner.calls.iter().cloned().map(Work::Vmm));
        work.extend(runner.reports.iter().cloned().map(Work::Report));
        if !step.is_over() || runner.handover.is_serving_held() {
            match session {
                Session::Down if self.destination.greeting().is_some() => work.push(Work::Connect),
                Session::Broken => work.push(Work::NoticeCut),
                _ => {}
            }
        }
        let inputs = [
            // An operator can force the switchover at any moment, so the policy needs no model.
            (step == Step::Precopy
                && session != Session::Down
                && self.source.stream == Stream::None)
                .then_some(Input::Switchover),
            (!host.is_alive()).then_some(Input::Failed(Cause::GuestExited)),
            // The guard has ended the stream, so no refused commit will show that it has stepped in.
            (step == Step::Precopy && host.marker() == Some(Recorded::Source(Step::Stayed)))
                .then_some(Input::Failed(SOME_CAUSE)),
            // The idle timeout is a fault instead, so that it cannot hide a hang.
            Some(Input::DowntimeGoalPassed).filter(|_| step != Step::Precopy),
            Some(Input::ResumeOverdue).filter(|_| step.is_over()),
        ];
        work.extend(inputs.into_iter().flatten().filter(|it| runner.heeds(it)).map(Work::Give));
        work
    }

    pub fn source_does(&mut self, scenario: &Scenario, work: Work) {
        let source = &mut self.source;
        let restarts = matches!(work, Work::Restart | Work::RestartHeld);
        self.restarted_early |= restarts && !self.committed;
        let dismisses_guard =
            restarts || matches!(work, Work::Vmm(Action::RestoreGuest | Action::KillGuest));
        if dismisses_guard && !scenario.has(Bug::GuardOutlivesAttempt) {
            source.guard = Guard::Gone;
        }
        match work {
            Work::Restart | Work::RestartHeld if source.is_released => source.agent = Agent::Idle,
            Work::Restart => self.restart_source(scenario),
            Work::RestartHeld => {
                let outbox = Outbox::resumed(&PageSet::empty(scenario.pages()), &source.host.ram);
                source.agent = Agent::Busy(Runner::new(scenario, Handover::held(), Some(outbox)));
            }
            Work::CarryOut(output) => {
                source.runner().output = None;
                self.source_carries_out(scenario, output);
            }
            Work::Vmm(call) => {
                source.runner().calls.retain(|it| *it != call);
                let answer = self.source_vmm_does(scenario, call);
                self.source.runner().reports.extend(answer);
            }
            Work::Report(input) => {
                // QEMU's stream does not wait for a session, and a paused guest does not either.
                if input == Input::Switchover && self.wire.session == Session::Down {
                    self.excuse = Excuse::Failure;
                }
                source.runner().reports.retain(|it| *it != input);
                source.handle(input);
            }
            Work::Give(input) => source.handle(input),
            Work::Connect => self.connect(scenario),
            Work::NoticeCut => {
                self.wire.hang_up();
                if let Some(outbox) = source.outbox() {
                    outbox.backlog.retransmit(|_| true);
                }
                self.disconnect();
            }
        }
    }

    pub fn source_receives(&mut self, scenario: &Scenario, packet: Packet) {
        match packet {
            Packet::DestinationStep(peer) => self.source_hears(scenario, peer),
            Packet::Offer(peer) => {
                // The runner looks at its guest many times while a resume is being refused.
                if !self.source.host.is_alive() {
                    self.source.handle(Input::Failed(Cause::GuestExited));
                }
                self.source.handle(Input::Heard(peer, Some(SOME_CAUSE.reason())));
            }
            Packet::Placed(_, batch, refused) => self.placed(scenario, batch, &refused),
            Packet::Fetch(page) => self.fetch(scenario, page),
            _ => unreachable!("{packet:?} is not for the source"),
        }
    }

    /// No control connection works, which may end an attempt whose guest is paused and not committed.
    pub fn disconnect(&mut self) {
        if self.source.step() == Some(Step::Pausing) {
            self.excuse = Excuse::Failure;
        }
        self.source.handle(Input::Disconnected(SOME_CAUSE));
    }

    /// The controller resumes a held copy.
    pub fn release(&mut self, scenario: &Scenario) {
        if let Some(runner) = self.source.agent.runner_mut() {
            runner.outbox = None;
            runner.report(Input::Released);
        }
        self.source.is_released = true;
        self.resume_source(scenario);
        self.rare = Some(Rare::HeldCopyReleased);
    }

    pub fn resume_source(&mut self, scenario: &Scenario) {
        if !scenario.has(Bug::StreamOutlivesResume) {
            self.source.stream.abort();
        }
        self.resumed |= self.source.host.is_alive();
        self.source.host.set(Process::Running);
    }

    fn source_hears(&mut self, scenario: &Scenario, peer: Peer) {
        if peer == Peer::Loaded && scenario.has(Bug::HoldEndsAtLoaded) {
            self.source.handle(Input::Released);
        }
        if (self.source.step(), peer) == (Some(Step::Committed), Peer::Renounced) {
            self.rare = Some(Rare::ResumedOnRenunciation);
        }
        self.source.handle(Input::Heard(peer, None));
    }

    fn source_carries_out(&mut self, scenario: &Scenario, output: Output) {
        let source = &mut self.source;
        match output {
            Output::Act(Action::Record(Step::Committed))
                // A later agent only records again the commit that it has found.
                if !self.committed
                    && !source.host.marker().is_some_and(recovery::may_commit)
                    && !scenario.has(Bug::CommitIgnoresMarker) =>
            {
                source.handle(Input::CommitRefused(SOME_CAUSE));
                self.rare = Some(Rare::CommitRefused);
            }
            Output::Act(Action::Record(step)) => {
                if !(step == Step::Committed && scenario.has(Bug::CommitNotRecorded)) {
                    source.host.write(Recorded::Source(step));
                }
                self.committed |= step == Step::Committed;
                self.called_off |= step == Step::Stayed;
            }
            Output::Act(Action::FreezePages) => source.outbox().into_iter().for_each(Outbox::pause),
            Output::Act(Action::ClosePages) => {
                source.runner().outbox = None;
                source.dirty_log.forget();
            }
            Output::Act(call) => source.runner().calls.push(call),
            Output::Send(message) => self.wire.send(packet(message)),
            Output::Finish(outcome) => {
                // It has one try, on the session or on a connection of its own.
                if self.wire.session != Session::Broken && !self.destination.agent.is_dead() {
                    self.wire.inject(packet(outcome));
                }
                self.wire.hang_up();
            }
        }
    }

    fn source_vmm_does(&mut self, scenario: &Scenario, call: Action) -> Option<Input> {
        let result = if self.source.host.is_alive() { Ok(()) } else { Err(Cause::GuestExited) };
        match call {
            Action::PauseGuest => {
                let is_over = self.source.step().is_some_and(Step::is_over);
                self.rare = is_over.then_some(Rare::PausedAfterTheEnd);
                self.source.host.set(Process::Paused);
                Some(Input::Paused(result.map(|()| Vec::new())))
            }
            Action::ResumeGuest => {
                self.resume_source(scenario);
                Some(Input::Resumed(result))
            }
            Action::RestoreGuest => {
                self.source.dirty_log.forget();
                Some(Input::Restored)
            }
            Action::KillGuest => {
                self.source.host.set(Process::Killed);
                None
            }
            _ => unreachable!("a handover does not ask for {call:?}"),
        }
    }

    fn restart_source(&mut self, scenario: &Scenario) {
        let host = &self.source.host;
        let found =
            if scenario.has(Bug::MarkerIgnored) { host.record() } else { host.latest_step() };
        let Some(Recorded::Source(step)) = found else { return self.salvage_source(scenario) };
        let has_guest = host.is_alive() && !scenario.has(Bug::RestartDoesNotResume);
        let outbox = (has_guest && matches!(step, Step::Committed | Step::InDoubt))
            .then(|| Outbox::resumed(&PageSet::empty(scenario.pages()), &host.ram));
        self.rare = match (step, host.guest) {
            (Step::Committed, _) if found != host.record() => Some(Rare::OldRecordDeniesCommit),
            (Step::Pausing, Process::Paused) => Some(Rare::SourceRestartedInPause),
            (Step::Committed, Process::Paused) => Some(Rare::SourceRestartedCommitted),
            _ => None,
        };
        self.source.agent =
            Agent::Busy(Runner::new(scenario, Handover::recover(step, has_guest), outbox));
    }

    fn salvage_source(&mut self, scenario: &Scenario) {
        self.source.agent = Agent::Idle;
        self.rare = self.source.host.is_alive().then_some(Rare::SourceSalvaged);
        match recovery::without_record(self.source.host.marker()) {
            LocalState::Running => self.resume_source(scenario),
            LocalState::Held => {}
            _ => self.source.host.set(Process::Killed),
        }
    }

    /// Opens a session, and gives the handover what `Source::on_session` does.
    fn connect(&mut self, scenario: &Scenario) {
        let agreed = Format::ours(ZeroPages::Markers).agree(&Format::ours(scenario.zero_pages));
        let mismatch = agreed.err().filter(|_| !scenario.has(Bug::HandshakeSkipped));
        let greeting = self.destination.greeting().expect("the destination answers");
        let peer = match greeting.and_then(|peer| mismatch.map_or(Ok(peer), Err)) {
            Ok(peer) => peer,
            Err(refusal) => {
                if refusal != Refusal::Unknown {
                    (self.excuse, self.rare) = (Excuse::Failure, Some(Rare::Refused));
                }
                return self.source.handle(Input::Disconnected(refusal.into()));
            }
        };
        self.source_hears(scenario, peer);
        if peer.is_over() {
            return;
        }
        self.source.handle(Input::SessionOpened);
        let Source { host, agent, .. } = &mut self.source;
        let outbox = agent.runner_mut().and_then(|runner| runner.outbox.as_mut());
        let outbox = outbox.filter(|outbox| !(scenario.late_clean_lists && outbox.has_precopied));
        if let Some(outbox) = outbox.filter(|it| it.backlog.round() == Round::FINAL) {
            let finals = match peer {
                Peer::Loaded | Peer::Running => self.destination.finals.clone(),
                _ => PageSet::empty(scenario.pages()),
            };
            let bases = std::mem::take(&mut outbox.bases);
            *outbox = Outbox::resumed(&finals, &host.ram);
            outbox.bases = bases;
        }
        self.wire.session = Session::Up;
        self.source.handle(Input::Connected);
        self.repeat_faults();
    }
}

fn packet(message: ToDestination) -> Packet {
    match message {
        ToDestination::State(_) => Packet::State,
        ToDestination::Step(Step::Pausing, Some(_)) => Packet::GaveUp,
        ToDestination::Step(step, _) => Packet::SourceStep(step),
        _ => unreachable!("a handover does not send {message:?}"),
    }
}
