//! The engine's source (`driver` and `session`), around the real handshake and handover.

use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::{Action, Event, Step};
use decant_protocol::handshake::{Format, ZeroPages};
use decant_protocol::{PageSet, Round};

use crate::dirty_log::DirtyLog;
use crate::host::{Duty, Host, Process};
use crate::outbox::{Outbox, holes};
use crate::promises::Rare;
use crate::scenario::{Bug, Scenario};
use crate::wire::{Packet, Session};
use crate::world::World;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    pub host: Host<Step>,
    pub dirty_log: DirtyLog,
    pub agent: Option<Agent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Agent {
    pub step: Step,
    duties: Vec<Duty<Action>>,
    loaded: bool,
    /// `None` once it is closed.
    pub outbox: Option<Outbox>,
}

/// What the driver or the dialer does next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Work {
    Restart,
    Duty,
    Apply(Event),
    Connect,
    NoticeCut,
}

impl Source {
    pub fn new(scenario: &Scenario) -> Self {
        let ram = scenario.ram.clone();
        let agent = Agent::new(Step::Precopy, Outbox::new(scenario));
        Self {
            host: Host { guest: Process::Running, ram, records: vec![Step::Precopy] },
            dirty_log: DirtyLog::new(holes(&scenario.ram)),
            agent: Some(agent),
        }
    }

    /// The step of a driver that can take an event.
    pub fn idle_at(&self) -> Option<Step> {
        self.agent.as_ref().filter(|agent| agent.duties.is_empty()).map(|agent| agent.step)
    }

    pub fn duty(&self) -> Option<Duty<Action>> {
        self.agent.as_ref()?.duties.first().copied()
    }

    pub fn is_done(&self) -> bool {
        self.host.record().is_none() || self.idle_at().is_some_and(Step::is_over)
    }

    pub fn outbox(&mut self) -> &mut Outbox {
        self.agent().outbox.as_mut().expect("a session has its outbox")
    }

    fn agent(&mut self) -> &mut Agent {
        self.agent.as_mut().expect("only an agent does anything")
    }
}

impl Agent {
    fn new(step: Step, outbox: Outbox) -> Self {
        Self { step, duties: Vec::new(), loaded: false, outbox: Some(outbox) }
    }

    fn is_ready(&self, scenario: &Scenario) -> bool {
        let settled = self.outbox.as_ref().is_some_and(|outbox| outbox.backlog.is_settled());
        self.loaded && (scenario.postcopy || settled || scenario.has(Bug::CommitBeforeSettled))
    }
}

impl World {
    pub fn source_work(&self, scenario: &Scenario) -> Vec<Work> {
        let Some(agent) = &self.source.agent else {
            return self.source.host.record().map(|_| Work::Restart).into_iter().collect();
        };
        let (session, step) = (self.wire.session, agent.step);
        let mut work = Vec::new();
        if !agent.duties.is_empty() {
            work.push(Work::Duty);
        } else if !step.is_over() {
            match session {
                Session::Down if self.destination.answer().is_some() => work.push(Work::Connect),
                Session::Broken => work.push(Work::NoticeCut),
                _ => {}
            }
            // An operator can force the switchover at any moment, so the policy needs no model.
            if step == Step::Precopy && session != Session::Down {
                work.push(Work::Apply(Event::Switchover));
            }
            if step == Step::Pausing && agent.is_ready(scenario) {
                work.push(Work::Apply(Event::Ready));
            }
            if step != Step::Committed && !self.source.host.is_alive() {
                work.push(Work::Apply(Event::GuestExited));
            }
        }
        work
    }

    pub fn source_does(&mut self, scenario: &Scenario, work: Work) {
        let source = &mut self.source;
        match work {
            Work::Restart => self.restart_source(scenario),
            Work::Duty => match source.agent().duties.remove(0) {
                Duty::Act(action) => self.source_acts(scenario, action),
                Duty::Tell => self.source_tells(),
            },
            Work::Apply(event) => self.source_applies(scenario, event),
            Work::Connect => self.connect(scenario),
            Work::NoticeCut => {
                self.wire.hang_up();
                source.outbox().backlog.retransmit(|_| true);
                self.excused |= source.agent().step == Step::Pausing;
                self.source_applies(scenario, Event::Disconnected);
            }
        }
    }

    pub fn source_receives(&mut self, scenario: &Scenario, packet: Packet) {
        match packet {
            Packet::DestinationStep(peer) => self.source_hears(scenario, peer),
            Packet::Placed(_, batch, refused) => self.placed(scenario, batch, &refused),
            Packet::Fetch(page) => self.fetch(scenario, page),
            _ => unreachable!("{packet:?} is not for the source"),
        }
    }

    pub fn source_applies(&mut self, scenario: &Scenario, event: Event) {
        let before = self.source.agent().step;
        let (step, action) = match (before, event) {
            (Step::Committed, Event::TimedOut) if scenario.has(Bug::TimeoutResumes) => {
                (Step::Stayed, Some(Action::Resume))
            }
            (_, Event::Restarted { .. }) if scenario.has(Bug::RestartDoesNotResume) => {
                (before.on(event).0, None)
            }
            _ => before.on(event),
        };
        if step == before && !matches!(event, Event::Restarted { .. }) {
            return;
        }
        if !(step == Step::Committed && scenario.has(Bug::CommitNotRecorded)) {
            self.source.host.write(step);
        }
        self.committed |= step == Step::Committed;
        if (before, step) == (Step::Committed, Step::Stayed) {
            self.rare = Some(Rare::ResumedOnRenunciation);
        }
        let agent = self.source.agent();
        agent.step = step;
        agent.duties = match action {
            Some(Action::Kill) => vec![Duty::Tell, Duty::Act(Action::Kill)],
            Some(action) => vec![Duty::Act(action), Duty::Tell],
            None => vec![Duty::Tell],
        };
    }

    pub fn resume_source(&mut self) {
        self.source.host.set(Process::Running);
        self.resumed = true;
    }

    fn source_hears(&mut self, scenario: &Scenario, peer: Peer) {
        self.source.agent().loaded |= peer == Peer::Loaded;
        self.source_applies(scenario, Event::Heard(peer));
    }

    fn source_acts(&mut self, scenario: &Scenario, action: Action) {
        let source = &mut self.source;
        match action {
            Action::Kill => source.host.set(Process::Killed),
            _ if !source.host.is_alive() => self.source_applies(scenario, Event::GuestExited),
            Action::Resume => self.resume_source(),
            Action::Pause => {
                source.host.set(Process::Paused);
                source.outbox().pause();
                self.wire.send(Packet::State);
            }
        }
    }

    fn source_tells(&mut self) {
        let agent = self.source.agent();
        let packet = Packet::SourceStep(agent.step);
        if !agent.step.is_over() {
            return self.wire.send(packet);
        }
        (agent.outbox, agent.loaded) = (None, false);
        self.source.dirty_log.forget();
        // The farewell has one try, on the session or on a connection of its own.
        if self.wire.session != Session::Broken && self.destination.agent.is_some() {
            self.wire.inject(packet);
        }
        self.wire.hang_up();
    }

    fn restart_source(&mut self, scenario: &Scenario) {
        let host = &self.source.host;
        let (step, guest) = (host.record().unwrap(), host.is_alive());
        let outbox = Outbox::resumed(&PageSet::empty(scenario.pages()), &host.ram);
        self.source.agent = Some(Agent::new(step, outbox));
        self.rare = match (step, self.source.host.guest) {
            (Step::Pausing, Process::Paused) => Some(Rare::SourceRestartedInPause),
            (Step::Committed, Process::Paused) => Some(Rare::SourceRestartedCommitted),
            _ => None,
        };
        self.source_applies(scenario, Event::Restarted { guest });
    }

    fn connect(&mut self, scenario: &Scenario) {
        let agreed = Format::ours(ZeroPages::Markers).agree(&Format::ours(scenario.zero_pages));
        if agreed.is_err() && !scenario.has(Bug::HandshakeSkipped) {
            (self.excused, self.rare) = (true, Some(Rare::Refused));
            return self.source_applies(scenario, Event::Abort);
        }
        let peer = self.destination.answer().unwrap();
        self.source_hears(scenario, peer);
        if self.source.outbox().backlog.round() == Round::FINAL {
            let finals = match peer {
                Peer::Loaded | Peer::Running => self.destination.finals.clone(),
                _ => PageSet::empty(scenario.pages()),
            };
            let mut outbox = Outbox::resumed(&finals, &self.source.host.ram);
            outbox.bases = std::mem::take(&mut self.source.outbox().bases);
            *self.source.outbox() = outbox;
        }
        if !peer.is_over() {
            self.wire.session = Session::Up;
            self.wire.send(Packet::SourceStep(self.source.agent().step));
            self.repeat_faults();
        }
    }
}
