//! What must hold in every state, and what must happen in some.

use decant_core::recovery::Step::{Destination, Source};
use decant_core::recovery::{self, Absence};
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::ZeroPages;

use crate::destination::Refused;
use crate::guard::Guard;
use crate::host::Process;
use crate::scenario::Scenario;
use crate::wire::Packet;
use crate::world::World;

pub const EVERY_PAGE_RIGHT: &str = "1: a completed move has every page right";
pub const NO_STALE_PAGE: &str = "2: the guest can see no stale page";
pub const SOURCE_RUNS_ON: &str = "3: without a commit the guest runs on at the source";
pub const NEEDS_NO_AGENT: &str =
    "3: without a commit the guest runs again though its agent stays down";
pub const GUARD_MAY_STEP_IN: &str =
    "3: the guard may resume any guest that is paused and not committed";
pub const NO_LATE_RESUME: &str = "no guard is left to resume the guest in a later attempt";
pub const FAILURE_STOPS: &str = "4: a failed postcopy stops the guest, and is reported";
pub const MISMATCH_REFUSED: &str = "5: no page moves between mismatched hosts";
pub const ONE_COPY: &str = "6: the source never runs once the destination has";
pub const SOURCE_MAY_GO: &str = "7: a completed move needs nothing of the source";
pub const NEVER_RAN: &str = "a guest that is said to have stayed never ran at the destination";
pub const CANCEL_HOLDS: &str =
    "a guest whose move was cancelled or given up never runs at the destination";
pub const NO_POSTCOPY: &str = "with postcopy forbidden, no page is missing at the commit";
pub const NO_HANG: &str = "a run that has not ended can go on";
pub const RECOVERS: &str = "a move completes in spite of lost streams, cuts and late restarts";
pub const HELD_COPY_SERVES: &str = "a source that times out does not kill a guest in postcopy";
pub const LAST_COPY_KEPT: &str = "a guest that cannot resume is not given back to a dead source";

/// What may be said of a move that has not completed, from less to more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Excuse {
    None,
    /// The source has timed out after the commit, and holds its copy.
    Doubt,
    Failure,
}

type Check = fn(&Scenario, &World) -> bool;

pub const PROMISES: [(&str, Check); 17] = [
    (LAST_COPY_KEPT, |_, world| world.destination.refusal != Refused::Fatally),
    (EVERY_PAGE_RIGHT, |_, world| {
        !world.destination.host.says(Destination(destination::Step::Completed))
            || world.destination.host.ram == world.truth
    }),
    (NO_STALE_PAGE, |_, world| {
        let there = &world.destination;
        let mut finals = there.finals.runs(there.finals.bounds());
        // Once the source has resumed, the pages that are final there will never be used.
        let abandoned = !there.has_run && world.resumed;
        abandoned
            || finals.all(|span| {
                let pages = span.start as usize..span.end as usize;
                there.host.ram[pages.clone()] == world.truth[pages]
            })
    }),
    (SOURCE_RUNS_ON, |_, world| {
        let here = &world.source;
        world.committed
            || !here.agent.is_idle()
            || (matches!(here.host.guest, Process::Running | Process::Struck)
                && here.host.ram == world.truth)
    }),
    (NEEDS_NO_AGENT, |_, world| {
        let here = &world.source;
        let is_left_paused = here.agent.is_dead() && here.host.guest == Process::Paused;
        // A later agent resumes the guest as it starts, and has no guard of its own.
        world.committed || world.restarted_early || !is_left_paused || world.guard_has_work()
    }),
    (GUARD_MAY_STEP_IN, |_, world| {
        let here = &world.source.host;
        let may_resume = |marked| recovery::guard_may_resume(marked, Absence::Silent);
        world.committed || here.guest != Process::Paused || here.marker().is_some_and(may_resume)
    }),
    (NO_LATE_RESUME, |_, world| {
        !(world.source.agent.is_idle() && world.source.guard == Guard::Resuming)
    }),
    (FAILURE_STOPS, |_, world| {
        let there = &world.destination;
        let said_stayed_or_moved = [source::Step::Stayed, source::Step::Completed]
            .iter()
            .any(|&step| world.source.host.says(Source(step)));
        !(world.has_ended() && there.has_run && !there.is_whole())
            || (!there.host.is_alive() && !said_stayed_or_moved)
    }),
    (MISMATCH_REFUSED, |scenario, world| {
        scenario.zero_pages == ZeroPages::Markers
            || !world.wire.packets().any(|packet| matches!(packet, Packet::Pages(_)))
    }),
    (ONE_COPY, |_, world| {
        !(world.destination.has_run && world.source.host.guest == Process::Running)
    }),
    (SOURCE_MAY_GO, |_, world| {
        !world.source.host.says(Source(source::Step::Completed))
            || (world.destination.has_run && world.destination.is_whole())
    }),
    (NEVER_RAN, |_, world| {
        let said = world.source.host.says(Source(source::Step::Stayed))
            || world.destination.host.says(Destination(destination::Step::Renounced));
        !(said && world.destination.has_run)
    }),
    (CANCEL_HOLDS, |_, world| !(world.called_off && world.destination.has_run)),
    (NO_POSTCOPY, |scenario, world| {
        scenario.postcopy || !world.committed || world.destination.is_whole()
    }),
    (NO_HANG, |scenario, world| world.has_ended() || !world.progress(scenario).is_empty()),
    (RECOVERS, |_, world| {
        let moved = world.source.host.says(Source(source::Step::Completed))
            && world.source.host.guest == Process::Killed
            && world.destination.host.guest == Process::Running;
        !world.has_ended() || world.excuse != Excuse::None || moved
    }),
    (HELD_COPY_SERVES, |_, world| {
        let there = &world.destination;
        world.excuse == Excuse::Failure || !there.has_run || there.host.is_alive()
    }),
];

/// Declares the branches, and a `sometimes` property for each.
macro_rules! rare {
    ($($branch:ident),* $(,)?) => {
        /// A branch that the promises mean little without.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub enum Rare { $($branch),* }

        pub const RARE: &[(&str, Check)] =
            &[$((stringify!($branch), |_, world| world.rare == Some(Rare::$branch))),*];
    };
}

rare![
    RoundOvertaken,
    PrecopyAfterFinal,
    FinalCopyTwice,
    MarkerOverwrote,
    AcknowledgedTooLate,
    FetchedBeforeVerdict,
    ArmedHoleFilled,
    ArmedAfterZeroMarkers,
    UnarmedFilledHoleAtPause,
    Refused,
    SourceRestartedInPause,
    SourceRestartedCommitted,
    DestinationRestartedBeforeResuming,
    DestinationRestartedInPostcopy,
    OldRecordDeniesRun,
    OldRecordDeniesCommit,
    ProbeFoundThatItRan,
    SourceSalvaged,
    DestinationSalvaged,
    PausedAfterTheEnd,
    StreamEndedWithoutAgent,
    StreamEndedAfterTheEnd,
    ResumedWithoutAgent,
    CommitRefused,
    CancelLostToCommit,
    RenouncedAfterCommit,
    GivenBackOnRequest,
    ResumedOnRenunciation,
    CompletedByHeldCopy,
    HeldCopyReleased,
    OutlivedItsSource,
    DeltaPlaced,
    FinalDeltaPlaced,
    EmptyDeltaPlaced,
    DeltaSuperseded,
    DeltaWithoutBase,
    DeltaOnOtherBase,
    DeltaFailedDigest,
    FetchedAgainAfterRefusal,
];
