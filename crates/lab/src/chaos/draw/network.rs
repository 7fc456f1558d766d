//! Runs that aim at promises 4 and 8: one VM with a long postcopy, and faults of the network that
//! always leave it a way through.
//!
//! These faults are drawn apart from the others. A further one could take the last connection that
//! they spare, and the checker would not know that for a silence.

use decant_api::{Parameters, Postcopy};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::mixed::{Dice, fleet_of};
use crate::clock::Seconds;
use crate::draw;
use crate::workload::Kind::{self, AgentCrash, Cut, DropLarge, Freeze, NoConnect, Reset};
use crate::workload::{Channel, Connection, Fault, Fleet, Group, Guest, Host, Target, Trigger, Vm};

/// Leaves room for silences that outlast an agent's own timeouts, of up to 3 s.
const POSTCOPY_TIMEOUT: Seconds = 8.0;
/// Long enough for the checker to see a crawl. The run does not wait for it if the VM moves.
const THROUGHOUT: Seconds = 30.0;
const VM: &str = "vm0";

pub fn network_fleet(seed: u64, run: u64) -> Fleet {
    let mut dice = Dice(draw::generator([seed, run]));
    let mut host = |name| {
        let delay_ms = dice.pick([0.0, 0.0, 2.0, 20.0]);
        Host { link_gbit: 0.3, delay_ms, ..Host::new(name, 1024) }
    };
    let hosts = vec![host("a"), host("b")];
    // A guest that has stopped fetches nothing, so only the source can notice a dead connection.
    let (threads, stop_s) = (dice.pick([1, 2, 4]), dice.pick([0.0, 0.0, 3.5]));
    let groups = vec![Group { write: 1.0, threads, stop_s, ..Group::at_rate(30_000.0) }];
    let vm = Vm {
        name: VM.into(),
        host: "a".into(),
        guest: Guest { seed: dice.0.random(), groups, ..Guest::idle(131) },
        postcopy: Postcopy::Force,
        max_brownout_ms: Parameters::default().max_brownout_ms,
        expect: None,
    };
    let streams = dice.pick([1, 2, 4, 16]);
    let faults = match dice.0.random_range(0..5) {
        0 | 1 => dice.all_but_some(streams),
        2 | 3 => dice.silence_with_a_bad_path(),
        _ => dice.blips_then_resets(streams),
    };
    let postcopy_timeout_ms = (POSTCOPY_TIMEOUT * 1e3) as u64;
    Fleet { postcopy_timeout_ms, ..fleet_of(vec!["a".into()], streams, hosts, vec![vm], faults) }
}

impl Dice {
    /// Most connections go bad, and so do their replacements.
    fn all_but_some(&mut self, streams: u8) -> Vec<Fault> {
        let mut spared = self.shuffled_connections(streams);
        spared.truncate(self.pick([1, 1, 2, spared.len() - 2, spared.len() - 1]));
        let (kind, target) = (self.pick([Cut, DropLarge, DropLarge]), Target::AllBut(spared));
        let when =
            self.pick([Trigger::Copy, Trigger::Postcopy, Trigger::Postcopy, Trigger::Postcopy]);
        let (direction, after_s) = (self.direction(kind, &target), self.milliseconds(300));
        let mut faults =
            vec![Fault { direction, when, ..fault(kind, target, after_s, THROUGHOUT) }];
        if self.chance(0.25) {
            faults.push(fault(NoConnect, self.end(), 0.0, POSTCOPY_TIMEOUT + 2.0));
        }
        if self.chance(0.25) {
            let (kind, after_s) = (self.pick([Cut, Freeze]), after_s + self.milliseconds(500));
            faults.push(fault(kind, self.end(), after_s, self.up_to(POSTCOPY_TIMEOUT)));
        }
        faults
    }

    /// A silence of any length up to the postcopy timeout, while a new session is impossible or hard to start.
    fn silence_with_a_bad_path(&mut self) -> Vec<Fault> {
        let (path, kind) = if self.chance(0.6) {
            (
                fault(NoConnect, self.end(), 0.0, POSTCOPY_TIMEOUT + 2.0),
                self.pick([Cut, Cut, Freeze, DropLarge]),
            )
        } else {
            let wrong_mtu = fault(DropLarge, Target::Source, 0.0, THROUGHOUT);
            (wrong_mtu, self.pick([Cut, Cut, Freeze, AgentCrash]))
        };
        let target = if kind == DropLarge { Target::Destination } else { self.end() };
        vec![path, fault(kind, target, 0.1 + self.milliseconds(700), self.up_to(POSTCOPY_TIMEOUT))]
    }

    /// With no redial, some connections go silent for a moment. Later the others are reset.
    fn blips_then_resets(&mut self, streams: u8) -> Vec<Fault> {
        let mut faults = vec![fault(NoConnect, self.end(), 0.0, POSTCOPY_TIMEOUT + 4.0)];
        let mut blipped = self.shuffled_connections(streams);
        let reset = blipped.split_off(self.0.random_range(1..blipped.len()));
        for target in blipped.into_iter().map(Target::Connection) {
            let direction = self.direction(Cut, &target);
            faults.push(Fault { direction, ..fault(Cut, target, 0.05, self.up_to(1.0)) });
        }
        let reset = reset.into_iter().map(|it| fault(Reset, Target::Connection(it), 1.1, 0.0));
        faults.extend(reset);
        faults
    }

    fn shuffled_connections(&mut self, streams: u8) -> Vec<Connection> {
        let channels = [Channel::Urgent, Channel::Control].map(Connection::Channel);
        let mut all: Vec<_> = (0..streams.into()).map(Connection::Stream).chain(channels).collect();
        all.shuffle(&mut self.0);
        all
    }
}

/// A fault in the VM's postcopy.
fn fault(kind: Kind, target: Target, after_s: Seconds, for_s: Seconds) -> Fault {
    let (when, vm, for_s) = (Trigger::Postcopy, Some(VM.into()), (for_s > 0.0).then_some(for_s));
    Fault { kind, target, direction: None, when, vm, after_s, for_s }
}
