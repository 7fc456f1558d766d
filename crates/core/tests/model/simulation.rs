//! Random walks through large worlds. A seed decides everything, so it replays a failure:
//!
//! ```text
//! DECANT_SEEDS=17..18 cargo test -p decant-core --test model every_seed -- --nocapture
//! ```

use std::collections::BTreeSet;
use std::ops::Range;

use decant_core::Carrier;
use decant_core::source::Input;
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::ZeroPages;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Rng;

use crate::faults::{Blow, Fault};
use crate::promises::{EVERY_PAGE_RIGHT, NO_HANG, NO_STALE_PAGE, ONE_COPY, PROMISES, RARE};
use crate::scenario::{Bug, Scenario};
use crate::source::Work;
use crate::world::{Action, World};

const SEEDS: Range<u64> = 0..5600;

/// From this seed on, the VMM mostly refuses to resume. A guest goes back only after two refusals.
const FIRST_WITH_REFUSALS: u64 = 5400;

/// From this seed on, the hosts have agreed on deltas.
const FIRST_WITH_DELTAS: u64 = 3000;

/// From this seed on, about half the chunks are holes.
const FIRST_WITH_EMPTY_CHUNKS: u64 = 4500;

/// From this seed on, QEMU's own stream is the carrier.
const FIRST_STREAMED: u64 = 4800;

/// Faults stop after this many actions, if they have not run out.
const STORM: usize = 5_000;

/// The move must then end within this many more.
const CALM: usize = 20_000;

/// One run: its scenario, and how likely each kind of action is in it.
struct Run {
    rng: Rng,
    scenario: Scenario,
    /// Uneven, so that some runs have a slow network, others a slow runner or a busy guest.
    weights: [f64; 5],
    /// Faults wait for this part of the move, or else they would all be spent on its beginning.
    target: fn(&World) -> bool,
    refuses_resumes: bool,
    history: Vec<Action>,
    reached: BTreeSet<&'static str>,
}

impl Run {
    fn new(seed: u64, bug: Option<Bug>) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let (pages, holes) = (rng.random_range(2..1500), rng.random_range(0.0..0.5));
        let mut scenario = Scenario {
            carrier: if seed >= FIRST_STREAMED { Carrier::Qemu } else { Carrier::Engine },
            ram: (0..pages).map(|_| u8::from(!rng.random_bool(holes))).collect(),
            hot: (0..rng.random_range(1..24)).map(|_| rng.random_range(0..pages)).collect(),
            stride: rng.random_range(pages / 30 + 1..=pages / 2),
            streams: rng.random_range(1..=16),
            rounds: rng.random_range(1..=12),
            postcopy: rng.random_bool(0.8),
            deltas: seed >= FIRST_WITH_DELTAS,
            late_clean_lists: seed % 2 == 1,
            zero_pages: if rng.random_bool(0.98) { ZeroPages::Markers } else { ZeroPages::Literal },
            accesses: 1000,
            faults: rng.random_range(0..12),
            hosts_fail: rng.random_bool(0.7),
            bug,
        };
        if seed >= FIRST_WITH_EMPTY_CHUNKS {
            let chunks = scenario.ram.chunks_mut(scenario.stride as usize);
            chunks.filter(|_| rng.random_bool(0.5)).for_each(|chunk| chunk.fill(0));
        }
        let targets: [fn(&World) -> bool; 4] = [
            |_| true,
            |world| world.source.host.records.len() > 1,
            |world| world.committed,
            |world| world.destination.has_run,
        ];
        Self {
            weights: std::array::from_fn(|_| 10f64.powf(rng.random_range(-1.0..1.0))),
            target: *targets.choose(&mut rng).unwrap(),
            rng,
            scenario,
            refuses_resumes: seed >= FIRST_WITH_REFUSALS,
            history: Vec::new(),
            reached: BTreeSet::new(),
        }
    }

    /// Gives the promise that was broken, if one is.
    fn play(&mut self) -> Result<(), &'static str> {
        let mut world = World::new(&self.scenario);
        while !world.has_ended() || !world.progress(&self.scenario).is_empty() {
            match self.history.len() {
                STORM => world.faults_left = 0,
                length if length == STORM + CALM => return Err(NO_HANG),
                _ => {}
            }
            let action = self.choose(&world);
            self.history.push(action.clone());
            world.perform(&self.scenario, action);
            let holds = |check: &fn(&_, &_) -> bool| check(&self.scenario, &world);
            if let Some((promise, _)) = PROMISES.iter().find(|(_, check)| !holds(check)) {
                return Err(promise);
            }
            self.reached.extend(RARE.iter().filter(|(_, check)| holds(check)).map(|it| it.0));
        }
        Ok(())
    }

    fn choose(&mut self, world: &World) -> Action {
        let [source, destination, network, guest, faults] = self.weights;
        let (faults, hot) = (if (self.target)(world) { faults } else { 0.0 }, &self.scenario.hot);
        let is_committing =
            world.source.step() == Some(Step::Committed) && !world.destination.has_run;
        let weight = |action: &Action| match action {
            Action::Source(Work::Give(Input::Switchover)) => source / 200.0,
            Action::Source(_)
            | Action::Outbox(_)
            | Action::Guard
            | Action::Stream
            | Action::Release => source,
            Action::Destination(_) => destination,
            Action::Deliver(_) => network / 10.0,
            Action::Guest(_) => guest / hot.len() as f64,
            // These are few, and leave a move that goes on.
            Action::Fault(Fault::Source(Blow::KillAgent) | Fault::Destination(Blow::KillAgent))
            | Action::Fault(Fault::Cut { .. }) => faults / 50.0,
            // These race with the commit, which is over in a few actions.
            Action::Fault(
                Fault::CancelAtSource | Fault::DestinationFails | Fault::SourceStalls,
            ) if is_committing => faults / 50.0,
            Action::Fault(Fault::ResumeRefused) if self.refuses_resumes => destination * 4.0,
            Action::Fault(_) => faults / 500.0,
        };
        let actions = world.actions(&self.scenario);
        actions.choose_weighted(&mut self.rng, weight).expect("it has not hung").clone()
    }
}

#[test]
fn every_seed_keeps_the_promises_and_ends() {
    let chosen = std::env::var("DECANT_SEEDS").ok().map(|seeds| {
        let (from, to) = seeds.split_once("..").expect("DECANT_SEEDS is a range, such as 17..18");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let mut unreached: BTreeSet<_> = RARE.iter().map(|&(name, _)| name).collect();
    let mut actions = 0;
    for seed in chosen.clone().unwrap_or(SEEDS) {
        let mut run = Run::new(seed, None);
        if let Err(promise) = run.play() {
            run.history.iter().for_each(|action| println!("{action:?}"));
            panic!("seed {seed} breaks \"{promise}\" in {:?}", run.scenario);
        }
        unreached.retain(|name| !run.reached.contains(name));
        actions += run.history.len();
    }
    println!("{actions} actions; never reached: {unreached:?}");
    assert!(chosen.is_some() || unreached.is_empty());
}

#[test]
fn deliberate_bugs_are_found_and_their_seeds_replay_them() {
    for (bug, promises) in [
        (Bug::LastCopyToArriveWins, [EVERY_PAGE_RIGHT, NO_STALE_PAGE].as_slice()),
        (Bug::FinalBitsForgotten, &[NO_STALE_PAGE]),
        (Bug::LostBatchesForgotten, &[NO_HANG]),
        (Bug::CommitNotRecorded, &[ONE_COPY]),
    ] {
        let failure = |seed| {
            let mut run = Run::new(seed, Some(bug));
            run.play().is_err_and(|promise| promises.contains(&promise)).then_some(run.history)
        };
        let found = SEEDS.clone().find_map(|seed| Some((seed, failure(seed)?)));
        let (seed, history) = found.unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?} is caught by seed {seed}, in {} actions", history.len());
        assert_eq!(failure(seed), Some(history));
    }
}
