//! What can go wrong, at any moment.

use std::collections::BTreeSet;

use decant_core::recovery::{Absence, Ram, Step};
use decant_core::{destination as there, source as here};
use decant_protocol::StreamId;
use decant_protocol::handover::{destination, source};

use crate::guard::Guard;
use crate::host::{Agent, Host, Process};
use crate::promises::{Excuse, Rare};
use crate::scenario::{Bug, Scenario};
use crate::source::SOME_CAUSE;
use crate::wire::{Frame, Packet, Session};
use crate::world::World;

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// The source writes a stream off. What it carried is lost, or else lands at any later time.
    Retire {
        stream: StreamId,
        lost: bool,
    },
    /// The same, for a whole session.
    Cut {
        lost: bool,
    },
    /// The control connection loses the handover's messages, and another of the session takes over.
    FailOver,
    /// The urgent connection loses its answers. The session goes on, and the guest faults again.
    LoseAnswers,
    /// A frame arrives twice, or a step that was once recorded is told again.
    Replay(Packet),
    /// Changed blocks had kept their tags, so the deltas of this frame lack them.
    MissBlocks(Frame),
    /// An idle timeout, or a failure on the host.
    SourceSuffers(here::Input),
    /// The source's agent stands still for so long that its guard steps in. Then it goes on.
    SourceStalls,
    DestinationFails,
    ResumeRefused,
    CancelAtSource,
    CancelAtDestination,
    Source(Blow),
    Destination(Blow),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Blow {
    KillAgent,
    KillGuest,
    /// Both die, and the host returns with only its first so many records.
    Reboot(usize),
    /// The same, but the guest lives.
    RollBack(usize),
    /// The same, and the marker could not be written. Only a destination is safe from that, since its
    /// VMM can say whether it has run.
    RollBackUnmarked(usize),
}

impl World {
    pub fn network_faults(&self) -> Vec<Fault> {
        let mut faults = Vec::new();
        if self.wire.session == Session::Up {
            let busy: BTreeSet<_> = self.wire.packets().filter_map(Packet::stream).collect();
            for lost in [false, true] {
                faults.extend(busy.iter().map(|&stream| Fault::Retire { stream, lost }));
                faults.push(Fault::Cut { lost });
            }
            faults.extend(self.wire.packets().any(Packet::is_answer).then_some(Fault::LoseAnswers));
            faults.extend(self.wire.packets().any(Packet::is_handover).then_some(Fault::FailOver));
        }
        faults.extend(self.wire.packets().filter_map(|packet| match packet {
            Packet::Pages(frame) if frame.deltas.iter().any(|delta| delta.changed != 0) => {
                Some(Fault::MissBlocks(frame.clone()))
            }
            _ => None,
        }));
        let frames = self.wire.packets().filter(|it| matches!(it, Packet::Pages(_))).cloned();
        let records = self.source.host.records.iter().chain(&self.destination.host.records);
        let replays = frames.chain(records.map(|&step| match step {
            Step::Source(step) => Packet::SourceStep(step),
            Step::Destination(step) => Packet::DestinationStep(step),
        }));
        faults.extend(replays.filter(|packet| self.can_deliver(packet)).map(Fault::Replay));
        faults
    }

    pub fn host_faults(&self, scenario: &Scenario) -> Vec<Fault> {
        let (this, that) = (&self.source, &self.destination);
        let unmarked = rollbacks(&that.host).map(Blow::RollBackUnmarked);
        let mut faults = Vec::from_iter(blows(&this.host).map(Fault::Source));
        faults.extend(blows(&that.host).chain(unmarked).map(Fault::Destination));
        if this.handover().is_some() {
            let inputs = [here::Input::Failed(SOME_CAUSE), here::Input::IdleTimeout(SOME_CAUSE)];
            faults.extend(inputs.map(Fault::SourceSuffers));
            faults.push(Fault::CancelAtSource);
            let is_noticed = self.guard_may_resume(scenario, Absence::Silent);
            faults.extend(is_noticed.then_some(Fault::SourceStalls));
        }
        faults.extend(that.can_time_out().then_some(Fault::DestinationFails));
        faults.extend(that.can_refuse().then_some(Fault::ResumeRefused));
        faults.extend(that.handover().map(|_| Fault::CancelAtDestination));
        faults
    }

    pub fn suffer(&mut self, scenario: &Scenario, fault: Fault) {
        self.excuse = self.excuse.max(match fault {
            _ if self.must_survive(&fault) => Excuse::None,
            Fault::SourceSuffers(here::Input::IdleTimeout(_)) if self.committed => Excuse::Doubt,
            _ => Excuse::Failure,
        });
        match fault {
            Fault::Retire { stream, lost } => {
                self.wire.lose(|packet| lost && packet.stream() == Some(stream));
                let outbox = self.source.outbox();
                if let Some(outbox) = outbox.filter(|_| !scenario.has(Bug::LostBatchesForgotten)) {
                    outbox.backlog.retransmit(|other| other == stream);
                }
            }
            Fault::FailOver => {
                self.wire.lose(Packet::is_handover);
                self.disconnect();
                self.source.handle(here::Input::Connected);
                if let Some(Ok(step)) = self.destination.greeting() {
                    self.wire.send(Packet::DestinationStep(step));
                }
            }
            Fault::Cut { lost } => {
                self.wire.cut();
                self.wire.lose(|_| lost);
            }
            Fault::LoseAnswers => {
                self.wire.lose(Packet::is_answer);
                self.repeat_faults();
            }
            Fault::Replay(packet) => self.deliver(scenario, packet),
            Fault::MissBlocks(mut frame) => {
                self.wire.remove(&Packet::Pages(frame.clone()));
                frame.deltas.iter_mut().for_each(|delta| delta.changed = 0);
                self.wire.inject(Packet::Pages(frame));
            }
            Fault::SourceSuffers(here::Input::IdleTimeout(_))
                if scenario.has(Bug::TimeoutResumes) =>
            {
                self.source.handle(here::Input::Heard(destination::Step::Renounced, None))
            }
            Fault::SourceSuffers(input) => self.source.handle(input),
            Fault::ResumeRefused => self.refuse_resume(scenario),
            Fault::SourceStalls => self.guard_steps_in(),
            Fault::DestinationFails => {
                self.destination.handle(there::Input::Failed(crate::destination::SOME_CAUSE))
            }
            Fault::CancelAtSource => {
                let is_accepted = self.source.runner().handover.cancel().is_ok();
                self.rare = (!is_accepted && !self.committed).then_some(Rare::CancelLostToCommit);
                // The bug answers from the record, which is behind the handover.
                self.called_off |=
                    is_accepted || (scenario.has(Bug::CancelAnsweredLate) && !self.committed);
            }
            Fault::CancelAtDestination => {
                self.called_off |= self.destination.runner().handover.cancel().is_ok();
            }
            Fault::Source(blow) => {
                if let Blow::Reboot(_) = blow {
                    self.source.guard = Guard::Gone;
                }
                if strike(&mut self.source.host, blow) {
                    self.source.agent = Agent::Dead;
                    self.wire.hang_up();
                }
            }
            Fault::Destination(blow) => {
                if strike(&mut self.destination.host, blow) {
                    self.destination.agent = Agent::Dead;
                    self.wire.cut();
                    // No connection outlives its agent, but the claims must not rely on that.
                    self.wire.lose(|packet| !packet.is_for_source() && !packet.is_copy());
                }
            }
        }
    }

    /// Whether the move has to complete in spite of `fault`.
    fn must_survive(&self, fault: &Fault) -> bool {
        let accepted = self.destination.has_run
            || self.destination.host.says(Step::Destination(destination::Step::Running));
        match fault {
            Fault::Retire { .. } | Fault::Cut { .. } | Fault::LoseAnswers | Fault::FailOver => true,
            Fault::Replay(_) | Fault::MissBlocks(_) => true,
            Fault::Source(Blow::KillAgent | Blow::RollBack(1..))
            | Fault::SourceSuffers(here::Input::Failed(_)) => self.committed,
            Fault::CancelAtSource => {
                self.committed || self.source.step() == Some(source::Step::Committed)
            }
            Fault::Destination(Blow::KillAgent | Blow::RollBack(1..))
            | Fault::CancelAtDestination => accepted,
            _ => false,
        }
    }
}

fn blows(host: &Host) -> impl Iterator<Item = Blow> {
    (std::iter::once(Blow::KillAgent).chain(host.is_alive().then_some(Blow::KillGuest)))
        .chain((0..=host.records.len()).map(Blow::Reboot))
        .chain(rollbacks(host).map(Blow::RollBack))
}

/// How many records may be left under a live guest.
fn rollbacks(host: &Host) -> std::ops::Range<usize> {
    0..if host.is_alive() { host.records.len() } else { 0 }
}

/// Says whether the agent dies.
fn strike(host: &mut Host, blow: Blow) -> bool {
    if let Blow::KillGuest | Blow::Reboot(_) = blow {
        host.set(Process::Struck);
    }
    if let Blow::Reboot(kept) | Blow::RollBack(kept) | Blow::RollBackUnmarked(kept) = blow {
        host.records.truncate(kept);
    }
    match blow {
        Blow::Reboot(_) => host.file = Ram::Gone,
        Blow::RollBackUnmarked(_) => host.file = Ram::Unmarked,
        _ => {}
    }
    blow != Blow::KillGuest
}
