//! Two hosts, a wire and a guest, and everything that can happen next.

use decant_protocol::Page;
use decant_protocol::handover::destination::Step as DestinationStep;

use crate::destination::{self, Destination};
use crate::faults::Fault;
use crate::host::Process;
use crate::outbox;
use crate::promises::{Excuse, Rare};
use crate::scenario::Scenario;
use crate::source::{self, Source};
use crate::stream::Stream;
use crate::wire::{Packet, Session, Wire};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub source: Source,
    pub destination: Destination,
    pub wire: Wire,
    accesses_left: u32,
    pub faults_left: u32,

    // The rest is known only to the checks.
    /// What the guest last wrote to each page, on whichever host.
    pub truth: Vec<u8>,
    /// Whether the source ever committed.
    pub committed: bool,
    /// Whether the source was ever resumed.
    pub resumed: bool,
    /// Whether either host has accepted a cancellation, or ever recorded that the guest stays.
    pub called_off: bool,
    /// Whether the source's agent was restarted before any commit.
    pub restarted_early: bool,
    /// The worst outcome that the faults so far may lead to.
    pub excuse: Excuse,
    /// The rare branch that the last action took.
    pub rare: Option<Rare>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Source(source::Work),
    Outbox(outbox::Work),
    Guard,
    /// QEMU's own stream takes its next step.
    Stream,
    Destination(destination::Work),
    Deliver(Packet),
    Guest(Access),
    /// The controller resumes a held copy, because the destination says that it never ran there.
    Release,
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Access {
    Write(Page, u8),
    Fault(Page),
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            source: Source::new(scenario),
            destination: Destination::new(scenario),
            wire: Wire::default(),
            accesses_left: scenario.accesses,
            faults_left: scenario.faults,
            truth: scenario.ram.clone(),
            committed: false,
            resumed: false,
            called_off: false,
            restarted_early: false,
            excuse: Excuse::None,
            rare: None,
        }
    }

    pub fn has_ended(&self) -> bool {
        self.source.agent.is_idle() && self.destination.agent.is_idle()
    }

    /// What the agents and the network do by themselves.
    pub fn progress(&self, scenario: &Scenario) -> Vec<Action> {
        let deliverable = self.wire.packets().filter(|packet| self.can_deliver(packet));
        (self.source_work().into_iter().map(Action::Source))
            .chain(self.outbox_work(scenario).map(Action::Outbox))
            .chain(self.guard_has_work().then_some(Action::Guard))
            .chain(self.stream_has_work().then_some(Action::Stream))
            .chain(self.destination_work().into_iter().map(Action::Destination))
            .chain(deliverable.cloned().map(Action::Deliver))
            .collect()
    }

    /// Everything that can happen next.
    pub fn actions(&self, scenario: &Scenario) -> Vec<Action> {
        let mut actions = self.progress(scenario);
        if self.accesses_left > 0 {
            let accesses = scenario.hot.iter().flat_map(|&page| self.accesses(page));
            actions.extend(accesses.map(Action::Guest));
        }
        if self.source.is_held()
            && self.destination.greeting() == Some(Ok(DestinationStep::Renounced))
        {
            actions.push(Action::Release);
        }
        if self.faults_left > 0 {
            actions.extend(self.network_faults().into_iter().map(Action::Fault));
        }
        if self.faults_left > 0 && scenario.hosts_fail {
            actions.extend(self.host_faults(scenario).into_iter().map(Action::Fault));
        }
        actions
    }

    pub fn perform(&mut self, scenario: &Scenario, action: Action) {
        self.rare = None;
        match action {
            Action::Source(work) => self.source_does(scenario, work),
            Action::Outbox(work) => self.outbox_does(scenario, work),
            Action::Guard => self.guard_works(scenario),
            Action::Stream => self.stream_works(),
            Action::Destination(work) => self.destination_does(scenario, work),
            Action::Deliver(packet) => {
                self.wire.remove(&packet);
                self.deliver(scenario, packet);
            }
            Action::Guest(access) => {
                self.accesses_left -= 1;
                self.access(access);
            }
            Action::Release => self.release(scenario),
            Action::Fault(fault) => {
                self.faults_left -= 1;
                self.suffer(scenario, fault);
            }
        }
        self.source.poll();
        self.destination.poll();
    }

    pub fn can_deliver(&self, packet: &Packet) -> bool {
        match packet.is_for_source() {
            true => self.wire.session != Session::Down,
            false => !self.destination.agent.is_dead(),
        }
    }

    pub fn deliver(&mut self, scenario: &Scenario, packet: Packet) {
        if packet.is_for_source() {
            self.source_receives(scenario, packet);
        } else {
            self.destination_receives(scenario, packet);
        }
    }

    fn accesses(&self, page: Page) -> Vec<Access> {
        let there = &self.destination;
        let runs_there = there.host.guest == Process::Running && there.waiting.is_none();
        let loads = there.is_loading() && there.waiting.is_none();
        let agent = &self.source.agent;
        let is_closed = agent.is_idle() || agent.runner().is_some_and(|it| it.outbox.is_none());
        let is_closed = is_closed && self.source.stream != Stream::Running;
        let newer = Access::Write(page, self.truth[page as usize].wrapping_add(1));
        match self.source.host.guest {
            // Nothing is copied any more, so a write would tell nothing.
            Process::Running if is_closed => Vec::new(),
            Process::Running if self.truth[page as usize] == 0 => vec![newer],
            Process::Running => vec![newer, Access::Write(page, 0)],
            _ if runs_there && there.is_final(page) => vec![newer],
            _ if (runs_there || loads) && !there.is_final(page) => vec![Access::Fault(page)],
            _ => Vec::new(),
        }
    }

    fn access(&mut self, access: Access) {
        match access {
            Access::Write(page, byte) => {
                self.truth[page as usize] = byte;
                if self.source.host.guest == Process::Running {
                    self.source.host.ram[page as usize] = byte;
                    self.rare = self.source.dirty_log.on_write(page);
                } else {
                    self.destination.host.ram[page as usize] = byte;
                }
            }
            Access::Fault(page) => {
                self.destination.waiting = Some(page);
                self.repeat_faults();
            }
        }
    }
}
