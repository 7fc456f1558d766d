//! Runs both sides' machines against fake hosts, under `core`'s two handovers, by seeds.
//!
//! Any call can fail, hang, take effect late or lose its reply. Each agent, libvirtd and QEMU, the move's guard
//! and the destination's power can go at any step, libvirt can show any of its states, and a tenant's command
//! can fall between any two calls. [`world`] checks the [`Promise`]s, and [`kills`] holds the fake hosts against
//! real ones.
//!
//! `make simulate-domains` runs a million fresh seeds, and `make simulate-domains SEEDS=7..8` those.

mod arriving;
mod destination;
mod dice;
mod kills;
mod leaving;
mod source;
mod world;

use std::cell::Cell;
use std::collections::HashMap;
use std::mem::discriminant;
use std::ops::Range;

use decant_sabotage::Sabotage;

use self::world::World;
use super::source::{Call, Entry};
use super::{Ending, Evidence};
use crate::record::Pause;

/// What a run can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Promise {
    /// The source's copy never runs again if the guest has been used on the destination, before or after.
    OneCopy,
    /// While the guest may run elsewhere, nothing can start its domain on the source, or abort its QEMU there.
    Barred,
    /// A source whose libvirtd is back keeps changes from its old copy again, wherever Begin allows that.
    Unchanged,
    /// decant resumes no guest without its leases.
    Leased,
    /// A source leaves any later QEMU of the domain alone.
    OwnQemu,
    /// The guest arrives only on the disks that were examined.
    ProvenDisks,
    /// The source's copy is discarded only for a guest that has been used elsewhere, or has passed its checks.
    NoLostGuest,
    /// Some host keeps the definition, and a tenant's edit. One that has the guest's newest writes keeps both,
    /// but for a power cut.
    Defined,
    /// A guest that a tenant has suspended is not resumed.
    StaysSuspended,
    /// A move completes only if its guest has run on the destination, or was paused before.
    TrueOutcome,
    /// A destination that has resumed the guest can say so after a power cut.
    RunIsRemembered,
    /// A move is in doubt only after a fault.
    NoNeedlessDoubt,
    /// Once the faults end, so does the move, and no guest is left paused that should not be.
    Progress,
    /// A source that keeps its guest is as it was before the move. Any other keeps nothing of it.
    NothingLeft,
}

#[derive(Clone, Copy, Debug)]
enum Command {
    Resume,
    Suspend,
    Save,
    Migrate,
    Destroy,
    Start,
    Define,
}

/// Changes the evidence before the destination's machine sees it.
type Tamper = fn(Evidence) -> Evidence;

thread_local! {
    static PLANTED: Cell<Option<Sabotage>> = const { Cell::new(None) };
}

pub(super) fn is_planted(bug: Sabotage) -> bool {
    PLANTED.get().is_some_and(|planted| planted as usize == bug as usize)
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("SEEDS") else { return 0..100_000 };
    let bounds =
        range.split_once("..").and_then(|(from, to)| from.parse().ok().zip(to.parse().ok()));
    bounds.map(|(from, to)| from..to).expect("SEEDS must be like 0..1000000")
}

fn world(seed: u64) -> World {
    World::new(seed, |evidence| evidence)
}

/// Fails unless some seed breaks `promise`.
fn assert_found(what: impl std::fmt::Debug, promise: Promise, world: impl Fn(u64) -> World) {
    let seed = (0..1_000_000).find(|&seed| world(seed).run() == Err(promise));
    println!(
        "{what:?}: seed {}",
        seed.unwrap_or_else(|| panic!("{what:?} does not break {promise:?}"))
    );
}

#[test]
fn promises_hold() {
    let (mut steps, mut calls) = (HashMap::new(), HashMap::new());
    for seed in seeds() {
        let mut first = world(seed);
        if let Err(promise) = first.run() {
            let mut again = world(seed);
            again.dice.story = Some(String::new());
            _ = again.run();
            let hosts = (
                again.source.host,
                again.source.record,
                again.destination.host,
                again.destination.ledger,
            );
            panic!("seed {seed} breaks {promise:?}:\n{}{hosts:?}", again.dice.story.unwrap());
        }
        steps.extend(first.destination.steps.iter().map(|step| (discriminant(step), *step)));
        calls.extend(first.source.calls.iter().map(|call| {
            let question =
                if let Call::Ask(question) = call { Some(discriminant(question)) } else { None };
            ((discriminant(call), question), *call)
        }));
    }
    if seeds().count() >= 100_000 {
        let reached = format!("Start {:?}", steps.values());
        assert_reached(&reached, include_str!("../destination.rs"), "Step");
        for name in ["Call", "Question"] {
            assert_reached(&format!("{:?}", calls.values()), include_str!("../source.rs"), name);
        }
    }
}

/// What no seed reaches is not checked, so each variant of the enum of that `name` must have been.
fn assert_reached(reached: &str, code: &str, name: &str) {
    let words = |text| Vec::from_iter(str::split(text, |letter: char| !letter.is_alphanumeric()));
    let body =
        code.split_once(&format!("enum {name} {{\n")).unwrap().1.split_once("\n}").unwrap().0;
    let lines = body.lines().filter_map(|line| line.strip_prefix("    "));
    let variants =
        lines.filter(|line| line.starts_with(char::is_uppercase)).map(|line| words(line)[0]);
    assert_eq!(
        Vec::from_iter(variants.filter(|variant| !words(reached).contains(variant))),
        [""; 0]
    );
}

#[test]
fn finds_ds1() {
    PLANTED.set(Some(Sabotage::StateProvesRun));
    assert_found("DS1", Promise::NoLostGuest, world);
}

#[test]
fn finds_ss1() {
    PLANTED.set(Some(Sabotage::LooksBeforeLock));
    assert_found("SS1", Promise::ProvenDisks, world);
}

#[test]
fn finds_so7() {
    PLANTED.set(Some(Sabotage::DoubtAllowsStarts));
    assert_found("SO7", Promise::OneCopy, world);
}

#[test]
fn finds_a_call_that_a_source_leaves_out() {
    use Promise::*;
    for (call, promise) in [
        (Call::Record(Entry::Pause(Pause::Asked)), NothingLeft),
        (Call::Record(Entry::Stamped(true)), NothingLeft),
        (Call::Record(Entry::Suspended(true)), StaysSuspended),
        (Call::LogStops(true), StaysSuspended),
        (Call::RemoveAutostart, Barred),
        (Call::BlockStart, Barred),
        (Call::Anchor, Barred),
        (Call::Reopen, Unchanged),
        (Call::BlockResume { is_late: false }, OneCopy),
        (Call::BlockResume { is_late: true }, OneCopy),
        (Call::AllowResume, Progress),
        (Call::ReleaseJob, Progress),
        (Call::Resume, Progress),
        (Call::Wake, Progress),
        (Call::Activate, NothingLeft),
        (Call::RemoveAnchor, NothingLeft),
        (Call::RestoreAutostart { by_link: false }, NothingLeft),
    ] {
        assert_found(call, promise, |seed| {
            let mut world = world(seed);
            world.source.skipped = Some(call);
            world
        });
    }
}

#[test]
fn finds_a_false_witness() {
    use Promise::*;
    let cases: [(Promise, Tamper); 8] = [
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
        (OneCopy, |seen| Evidence { is_restarted: Some(false), is_startable: false, ..seen }),
        // SO10.
        (OneCopy, |seen| Evidence { is_startable: false, ..seen }),
        (StaysSuspended, |seen| Evidence { has_seal: None, ..seen }),
        // DR8.
        (TrueOutcome, |seen| Evidence {
            events: seen.has_seal.filter(|is_intact| !is_intact).map(|_| true).or(seen.events),
            ..seen
        }),
        (NoNeedlessDoubt, |seen| Evidence { events: None, ..seen }),
    ];
    for (index, (promise, tamper)) in cases.into_iter().enumerate() {
        assert_found(index, promise, |seed| World::new(seed, tamper));
    }
}
