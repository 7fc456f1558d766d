//! The lab's table of kills, on the fake hosts. Its [endings](ENDINGS) must be those of the real ones.

use std::collections::BTreeSet;

use decant_core::Carrier;

use super::arriving::Qemu;
use super::dice::Dice;
use super::leaving::Guest;
use super::world::World;
use crate::machine::Ending;
use crate::machine::destination::Step;
use crate::machine::source::{Call, Next};

const ENDINGS: &str = include_str!("../../../../lab/tests/lab/kills/endings.txt");

/// Whether the move is at that column's moment.
fn has_come(column: usize, carrier: Carrier, World { source, destination, .. }: &World) -> bool {
    let is_after = |call| source.last_call == Some(call);
    let is_before = |call| source.attempts().any(|attempt| attempt.next == Next::Call(call));
    let is_at = |step, is_answered| {
        let mut attempts = destination.agent.iter().flat_map(|agent| &agent.attempts);
        attempts.any(|attempt| attempt.step == step && attempt.answer.is_some() == is_answered)
    };
    match (column, carrier) {
        (0, _) => is_after(Call::BlockResume { is_late: false }),
        (1, Carrier::Engine) => is_after(Call::Suspend),
        (1, Carrier::Qemu) => is_before(Call::Perform),
        (2, Carrier::Engine) => is_after(Call::SaveDevices),
        (2, Carrier::Qemu) => is_after(Call::Perform),
        (3 | 4, _) => is_at(Step::Finish, column == 4),
        (5, _) => is_at(Step::Resume { is_first: true }, true),
        (6, _) => is_at(Step::Settle, true),
        _ => is_before(Call::Confirm { undefines: true }),
    }
}

/// Where the guest runs in the end.
fn ending(seed: u64, carrier: Carrier, victim: &str, column: usize) -> char {
    let mut world = World::of(Dice::new(seed), carrier, false, |evidence| evidence);
    (world.source.allows_postcopy, world.source.host.version) = (false, 1);
    world.destination.prepare_as_the_lab_does();
    while !has_come(column, carrier, &world) {
        world.turn().unwrap();
    }
    let World { source, destination, dice, .. } = &mut world;
    dice.has_had_fault = true;
    match victim {
        "Agent(Source)" => source.kill_agent(),
        "Agent(Destination)" => destination.kill_agent(),
        "Libvirtd(Source)" => source.kill_libvirtd(),
        "Libvirtd(Destination)" => destination.host.kill_libvirtd(),
        "Qemu(Source)" => source.host.end_qemu(),
        "Qemu(Destination)" => {
            destination.host.signal(Ending::Other);
            destination.host.reap();
        }
        "Guard" => source.guard = None,
        _ => panic!("no process is called {victim}"),
    }
    if victim.starts_with("Agent") {
        world.disconnect();
    }
    // A process takes as long to start as hundreds of calls.
    world.is_outage = true;
    (0..500).for_each(|_| world.turn().unwrap());
    world.is_outage = false;
    world.calm().unwrap();
    match (
        world.source.is_alive() && world.source.host.guest == Guest::Running,
        world.destination.host.qemu,
    ) {
        (true, _) => 's',
        (false, Qemu::Running) => 'd',
        (false, _) => 'x',
    }
}

#[test]
fn each_kill_ends_as_on_real_hosts() {
    let rows = ENDINGS.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let rows =
        Vec::from_iter(rows.map(|row| Vec::from_iter(row.split_whitespace().map(String::from))));
    let simulate = |row: &Vec<String>| {
        let carrier = if row[0] == "Decant" { Carrier::Engine } else { Carrier::Qemu };
        let endings = |column| {
            BTreeSet::from_iter((0..200).map(|seed| ending(seed, carrier, &row[1], column)))
        };
        let cells = (0..8).map(|column| String::from_iter(endings(column)));
        Vec::from_iter(row[..2].iter().cloned().chain(cells)).join(" ")
    };
    let listed = Vec::from_iter(rows.iter().map(|row| row.join(" ")));
    assert_eq!(rows.len(), 14);
    assert_eq!(Vec::from_iter(rows.iter().map(simulate)), listed);
}
