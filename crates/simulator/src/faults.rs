//! The faults of a run, drawn at random. None is written for any one bug.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use crate::event::{Side, ms};
use crate::network::Lanes;

/// Longer than any run.
pub const FOR_EVER: Duration = Duration::from_secs(1_000_000);

#[derive(Clone, Debug)]
pub struct Fault {
    pub trigger: Trigger,
    /// With no delay, a fault strikes between two actions of an agent.
    pub delay: Duration,
    pub kind: Kind,
    pub length: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    Start,
    /// After so many actions of the handover, by either agent: records, calls to the VMM, steps told.
    Action(u32),
    /// After the fault before it.
    Previous,
}

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// Packets are lost on the `targets`, and on the `later` lanes of new connections.
    Lose {
        targets: Targets,
        later: Lanes,
        towards: Option<Side>,
        only_large: bool,
    },
    Reset(Targets),
    /// Every connection, old or new, takes this long for a page.
    Slow(Duration),
    /// No new connection can be made.
    NoConnect,
    /// The host's whole link is down, so the controller does not hear it either.
    Isolate(Side),
    KillController,
    FreezeAgent(Side),
    KillAgent(Side, Records),
    /// The agent, the guest and its RAM are lost.
    Reboot(Side, Records),
    HangVmm(Side),
    KillVmm(Side),
    /// Reads of the source guest's disks do not end.
    HangDisks,
    /// The link's scheduler gives the link to another migration.
    Preempt,
    Cancel(Side),
    ForcePostcopy,
}

/// Some of the connections that are open.
#[derive(Clone, Copy, Debug)]
pub enum Targets {
    Lanes(Lanes),
    One,
    AllButOne,
    Half,
}

/// What a new agent finds of its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Records {
    Kept,
    RolledBack,
    Lost,
}

pub fn draw(rng: &mut impl Rng, timeout: Option<Duration>, has_controller: bool) -> Vec<Fault> {
    // As in swarm testing, each run has a mix and a moment of its own. Faults that are spread evenly
    // seldom meet, and most of them end a move before its commit.
    let host_share = pick(rng, &[0.0, 0.3, 0.3, 0.5, 1.0]);
    let (first, last) = (pick(rng, &[1, 6, 9, 9, 11]), pick(rng, &[12, 14, 18]));
    let count = rng.random_range(0..=7);
    let draw_one = |index| {
        let is_of_host = rng.random_bool(host_share);
        let kind =
            if is_of_host { draw_host_fault(rng, has_controller) } else { draw_network_fault(rng) };
        let mut length = pick(rng, &[ms(50), ms(1000), ms(4000), ms(15_000), ms(45_000)])
            .mul_f64(rng.random_range(0.1..1.0));
        // The last second before the timeout, which even lengths seldom hit.
        if let Some(timeout) = timeout.filter(|_| rng.random_bool(0.15)) {
            length = timeout.saturating_sub(ms(rng.random_range(0..1000))).max(ms(5));
        }
        if !is_of_host && rng.random_bool(0.4) {
            length = FOR_EVER;
        }
        let (trigger, longest_delay) = match rng.random_range(0..10) {
            0 => (Trigger::Start, pick(rng, &[0, 100, 1000])),
            1..5 if index > 0 => (Trigger::Previous, pick(rng, &[0, 0, 100, 2000, 10_000])),
            _ => (Trigger::Action(rng.random_range(first..=last)), pick(rng, &[0, 0, 5, 100])),
        };
        Fault { trigger, delay: ms(longest_delay).mul_f64(rng.random()), kind, length }
    };
    (0..count).map(draw_one).collect()
}

fn draw_network_fault(rng: &mut impl Rng) -> Kind {
    let lanes = Lanes { control: rng.random(), urgent: rng.random(), bulk: rng.random() };
    let (targets, later) = match rng.random_range(0..8) {
        0 | 1 => (Targets::Lanes(Lanes::ALL), Lanes::ALL),
        2 | 3 => (Targets::Lanes(lanes), lanes),
        4 => (Targets::Lanes(lanes), pick(rng, &[Lanes::default(), Lanes::ALL])),
        5 => (Targets::AllButOne, pick(rng, &[Lanes::default(), Lanes::ALL])),
        6 => (Targets::Half, lanes),
        _ => (Targets::One, Lanes::default()),
    };
    let towards = pick(rng, &[None, Some(Side::Source), Some(Side::Destination)]);
    match rng.random_range(0..5) {
        _ if rng.random_bool(0.05) => {
            Kind::Slow(pick(rng, &[ms(800), ms(4000)]).mul_f64(rng.random_range(0.1..1.0)))
        }
        0 => Kind::NoConnect,
        1 => Kind::Reset(targets),
        _ => Kind::Lose { targets, later, towards, only_large: rng.random() },
    }
}

fn draw_host_fault(rng: &mut impl Rng, has_controller: bool) -> Kind {
    let side = pick(rng, &[Side::Source, Side::Destination]);
    let records = pick(rng, &[Records::Kept, Records::RolledBack, Records::Lost]);
    match rng.random_range(0..if has_controller { 20 } else { 16 }) {
        0..4 => Kind::FreezeAgent(side),
        4..7 => Kind::KillAgent(side, Records::Kept),
        7 | 8 => Kind::KillAgent(side, records),
        9 => Kind::Reboot(side, records),
        10 => Kind::HangVmm(side),
        11 => Kind::KillVmm(side),
        12 => Kind::HangDisks,
        13 => Kind::Preempt,
        14 => Kind::Cancel(side),
        15..18 if has_controller => Kind::Isolate(side),
        18 => Kind::KillController,
        _ => Kind::ForcePostcopy,
    }
}

pub fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there are choices")
}
