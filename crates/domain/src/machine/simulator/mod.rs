//! Runs the real [`destination::next`](super::destination::next) against a [fake host](host), by seeds.
//!
//! Any call can fail, hang, take effect late or lose its reply. The agent, libvirtd, QEMU and the power can
//! go at any step, libvirt can show any of its states, and a tenant's command can fall between any two calls.
//! [`world`] plays the engine, the source and the operator, and checks the [`Promise`]s.
//!
//! `SEEDS=FIRST..END cargo test -p decant-domain --lib machine::simulator` runs other seeds.

mod host;
mod world;

use std::cell::Cell;
use std::ops::Range;

use decant_sabotage::Sabotage;

use self::world::World;
use super::{Ending, Evidence};

/// What a run can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Promise {
    /// The source's copy never runs again if the guest has been used here, before or after.
    OneCopy,
    /// The source's copy is discarded only for a guest that has been used here, or has passed its checks.
    NoLostGuest,
    /// A host that has the guest's newest writes keeps them and its definition, but for a power cut.
    Defined,
    /// A guest that a tenant has suspended is not resumed.
    StaysSuspended,
    /// A move is in doubt only after a fault.
    NoNeedlessDoubt,
    /// Once the faults end, so does the move, and no guest is left paused or barred that should not be.
    Progress,
}

/// Changes the evidence before the machine sees it.
type Tamper = fn(Evidence) -> Evidence;

thread_local! {
    static PLANTED: Cell<Option<Sabotage>> = const { Cell::new(None) };
}

pub(super) fn is_planted(bug: Sabotage) -> bool {
    PLANTED.get().is_some_and(|planted| planted as usize == bug as usize)
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("SEEDS") else { return 0..200_000 };
    let bounds =
        range.split_once("..").and_then(|(from, to)| from.parse().ok().zip(to.parse().ok()));
    bounds.map(|(from, to)| from..to).expect("SEEDS must be like 0..1000000")
}

/// The first seed that breaks `promise`.
fn find(promise: Promise, tamper: Tamper) -> Option<u64> {
    seeds().find(|&seed| World::new(seed, tamper).run() == Err(promise))
}

#[test]
fn promises_hold() {
    let mut reached = std::collections::HashSet::new();
    for seed in seeds() {
        let mut world = World::new(seed, |evidence| evidence);
        if let Err(promise) = world.run() {
            panic!("seed {seed} breaks {promise:?}:\n{}", world.story());
        }
        reached.extend(world.steps_taken().map(|step| std::mem::discriminant(&step)));
    }
    // All but `Start`. A step that no seed reaches is not checked.
    assert_eq!(reached.len(), 52);
}

#[test]
fn finds_ds1() {
    PLANTED.set(Some(Sabotage::StateProvesRun));
    println!("seed {}", find(Promise::NoLostGuest, |evidence| evidence).unwrap());
}

#[test]
fn finds_so7() {
    PLANTED.set(Some(Sabotage::DoubtAllowsStarts));
    println!("seed {}", find(Promise::OneCopy, |evidence| evidence).unwrap());
}

#[test]
fn finds_a_false_witness() {
    use Promise::*;
    let cases: [(Promise, Tamper); 7] = [
        (OneCopy, |seen| Evidence {
            events: seen.events.or(Some(false)),
            has_all_events: true,
            ..seen
        }),
        (OneCopy, |seen| Evidence {
            events: seen.has_seal.map(|is_intact| !is_intact),
            has_all_events: true,
            ..seen
        }),
        (OneCopy, |seen| Evidence { ending: seen.ending.map(|_| Ending::Other), ..seen }),
        (OneCopy, |seen| Evidence { is_restarted: Some(false), ..seen }),
        (StaysSuspended, |seen| Evidence { has_seal: None, ..seen }),
        (NoLostGuest, |seen| Evidence { has_seal: Some(false), ..seen }),
        (NoNeedlessDoubt, |seen| Evidence { events: None, ..seen }),
    ];
    for (index, (promise, tamper)) in cases.into_iter().enumerate() {
        assert!(find(promise, tamper).is_some(), "case {index} does not break {promise:?}");
    }
}
