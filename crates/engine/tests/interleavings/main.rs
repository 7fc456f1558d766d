//! The engine's own `stage.rs`, run under `shuttle`, which chooses the order of its threads.
//!
//! The guest must never see a torn or stale page, lose a write, or wait for ever.

// `stage.rs` is compiled as it stands, and this gives it the `Mutex` below for its own.
extern crate self as parking_lot;

mod machine;
#[path = "../../src/destination/stage.rs"]
#[allow(dead_code, reason = "only the engine uses all of it")]
mod stage;
mod story;

use std::cell::RefCell;
use std::collections::BTreeMap;

use shuttle::scheduler::{PctScheduler, RandomScheduler};
use shuttle::{Config, FailurePersistence, Runner};

use crate::story::Variant;

const SEED: u64 = 1;
const SCHEDULES: usize = 40_000;

struct Mutex<T>(shuttle::sync::Mutex<T>);

impl<T> Mutex<T> {
    fn new(value: T) -> Self {
        Self(shuttle::sync::Mutex::new(value))
    }

    fn lock(&self) -> shuttle::sync::MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }
}

/// A mistake that is made on purpose, around the stage, to show that the checks would find it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    FinalBeforeWhole,
    NeighbourPublished,
    FinalBitsLost,
    FaultsNotRepeated,
    FetchNotAnswered,
}

/// An order of events that the checks mean little without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rare {
    LateRoundRefused,
    LateRoundPlaced,
    VerdictAfterFetch,
    PushAfterGuestWrote,
    FetchOvertaken,
    ReleasedUnderTheGuest,
    KilledInMidCopy,
    KilledBeforePublishing,
    KilledWithFaultInHand,
    DeltaPlaced,
    DeltaRefused,
    DeltaSuperseded,
    DeltaAfterKill,
    AwaitedPageLeftHidden,
}

thread_local! {
    // All of shuttle's threads run on the thread of the test.
    static REACHED: RefCell<BTreeMap<Rare, u32>> = RefCell::default();
}

impl Rare {
    const COUNT: usize = Self::DeltaPlaced as usize;
    const COUNT_WITH_DELTAS: usize = Self::DeltaAfterKill as usize + 1;
    const COUNT_OF_ALL: usize = Self::AwaitedPageLeftHidden as usize + 1;

    fn if_so(self, happened: bool) {
        if happened {
            REACHED.with_borrow_mut(|reached| *reached.entry(self).or_default() += 1);
        }
    }
}

/// Half the schedules switch threads all the time, and half at a few points only.
fn explore(bug: Option<Bug>) {
    explore_story(bug, Variant::default());
}

fn explore_story(bug: Option<Bug>, variant: Variant) {
    let mut config = Config::new();
    if bug.is_some() {
        config.failure_persistence = FailurePersistence::None;
    }
    let story = move || story::run(bug, variant);
    Runner::new(RandomScheduler::new_from_seed(SEED, SCHEDULES / 2), config.clone()).run(story);
    Runner::new(PctScheduler::new_from_seed(SEED, 4, SCHEDULES / 2), config).run(story);
}

#[test]
fn the_guest_sees_only_right_pages_in_every_order_tried() {
    explore(None);
    let reached = REACHED.take();
    println!("{reached:#?}");
    assert_eq!(reached.len(), Rare::COUNT, "only these happened: {reached:?}");
}

#[test]
fn deltas_that_race_with_their_bases_and_with_a_kill_leave_only_right_pages() {
    explore_story(None, Variant { has_deltas: true, publishes_late: false });
    let reached = REACHED.take();
    assert_eq!(reached.len(), Rare::COUNT_WITH_DELTAS, "only these happened: {reached:?}");
}

#[test]
fn pages_that_are_published_late_are_right_and_leave_no_thread_waiting() {
    explore_story(None, Variant { has_deltas: true, publishes_late: true });
    let reached = REACHED.take();
    assert_eq!(reached.len(), Rare::COUNT_OF_ALL, "only these happened: {reached:?}");
}

#[test]
#[should_panic(expected = "wrong contents")]
fn a_page_marked_final_before_it_is_whole_is_caught() {
    explore(Some(Bug::FinalBeforeWhole));
}

#[test]
#[should_panic(expected = "wrong contents")]
fn a_page_published_before_it_is_final_is_caught() {
    explore(Some(Bug::NeighbourPublished));
}

#[test]
#[should_panic(expected = "wrong contents")]
fn final_bits_that_die_with_the_agent_are_caught() {
    explore(Some(Bug::FinalBitsLost));
}

#[test]
#[should_panic(expected = "deadlock")]
fn a_successor_that_does_not_repeat_faults_is_caught() {
    explore(Some(Bug::FaultsNotRepeated));
}

#[test]
#[should_panic(expected = "deadlock")]
fn a_fetch_that_wakes_nobody_is_caught() {
    explore(Some(Bug::FetchNotAnswered));
}
