//! What can go wrong, at any moment.

use std::collections::BTreeSet;

use decant_protocol::StreamId;
use decant_protocol::handover::{destination, source};

use crate::host::{Host, Process};
use crate::scenario::{Bug, Scenario};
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
    /// The urgent connection loses its answers. The session goes on, and the guest faults again.
    LoseAnswers,
    /// A frame arrives twice, or a step that was once recorded is told again.
    Replay(Packet),
    /// Changed blocks had kept their tags, so the deltas of this frame lack them.
    MissBlocks(Frame),
    /// A cancellation or a timeout.
    SourceSuffers(source::Event),
    DestinationSuffers(destination::Event),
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
        }
        faults.extend(self.wire.packets().filter_map(|packet| match packet {
            Packet::Pages(frame) if frame.deltas.iter().any(|delta| delta.changed != 0) => {
                Some(Fault::MissBlocks(frame.clone()))
            }
            _ => None,
        }));
        let frames = self.wire.packets().filter(|it| matches!(it, Packet::Pages(_))).cloned();
        let replays = frames
            .chain(self.source.host.records.iter().copied().map(Packet::SourceStep))
            .chain(self.destination.host.records.iter().copied().map(Packet::DestinationStep));
        faults.extend(replays.filter(|packet| self.can_deliver(packet)).map(Fault::Replay));
        faults
    }

    pub fn host_faults(&self, scenario: &Scenario) -> Vec<Fault> {
        let (this, that) = (&self.source, &self.destination);
        let rolls_back = scenario.has(Bug::SourceRecordRolledBackUnderItsGuest);
        let mut faults = Vec::new();
        faults.extend(blows(&this.host, rolls_back).map(Fault::Source));
        faults.extend(blows(&that.host, true).map(Fault::Destination));
        if !this.is_done() && this.idle_at().is_some() {
            let events = [source::Event::Abort, source::Event::TimedOut];
            faults.extend(events.map(Fault::SourceSuffers));
        }
        if !that.is_done() && that.idle_at().is_some() && !that.is_independent() {
            let events = [destination::Event::Cancel, destination::Event::Failed];
            faults.extend(events.map(Fault::DestinationSuffers));
        }
        faults
    }

    pub fn suffer(&mut self, scenario: &Scenario, fault: Fault) {
        self.excused |= !self.must_survive(&fault);
        match fault {
            Fault::Retire { stream, lost } => {
                self.wire.lose(|packet| lost && packet.stream() == Some(stream));
                if !scenario.has(Bug::LostBatchesForgotten) {
                    self.source.outbox().backlog.retransmit(|other| other == stream);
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
            Fault::SourceSuffers(event) => self.source_applies(scenario, event),
            Fault::DestinationSuffers(event) => self.destination_applies(event),
            Fault::Source(blow) => {
                if strike(&mut self.source.host, blow) {
                    self.source.agent = None;
                    self.wire.hang_up();
                }
            }
            Fault::Destination(blow) => {
                if strike(&mut self.destination.host, blow) {
                    self.destination.agent = None;
                    self.wire.cut();
                    // No connection outlives its agent, but the claims must not rely on that.
                    self.wire.lose(|packet| !packet.is_for_source() && !packet.is_copy());
                }
            }
        }
    }

    /// Whether the move has to complete in spite of `fault`.
    fn must_survive(&self, fault: &Fault) -> bool {
        let accepted = self.destination.host.records.contains(&destination::Step::Running);
        match fault {
            Fault::Retire { .. } | Fault::Cut { .. } | Fault::LoseAnswers | Fault::Replay(_) => {
                true
            }
            Fault::MissBlocks(_) => true,
            Fault::Source(Blow::KillAgent) | Fault::SourceSuffers(source::Event::Abort) => {
                self.committed
            }
            Fault::Destination(Blow::KillAgent)
            | Fault::DestinationSuffers(destination::Event::Cancel) => accepted,
            _ => false,
        }
    }
}

fn blows<Step: Copy + PartialEq>(
    host: &Host<Step>,
    rolls_back: bool,
) -> impl Iterator<Item = Blow> {
    let (records, alive) = (host.records.len(), host.is_alive());
    (std::iter::once(Blow::KillAgent).chain(alive.then_some(Blow::KillGuest)))
        .chain((0..=records).map(Blow::Reboot))
        .chain((0..records).filter(move |_| rolls_back && alive).map(Blow::RollBack))
}

/// Says whether the agent dies.
fn strike<Step: Copy + PartialEq>(host: &mut Host<Step>, blow: Blow) -> bool {
    if let Blow::KillGuest | Blow::Reboot(_) = blow {
        host.set(Process::Struck);
    }
    if let Blow::Reboot(kept) | Blow::RollBack(kept) = blow {
        host.records.truncate(kept);
    }
    blow != Blow::KillGuest
}
