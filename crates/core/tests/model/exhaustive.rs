//! Every state of some small worlds.

use std::collections::BTreeSet;

use decant_core::Carrier;
use decant_protocol::handshake::ZeroPages;
use stateright::Checker;

use crate::promises::*;
use crate::scenario::{Bug, Scenario};
use crate::search::search;

/// Copies of one page overtake each other.
fn rounds() -> Scenario {
    Scenario { rounds: 3, accesses: 3, ..Scenario::smallest() }
}

/// Streams and sessions are written off, and what they carried lands late or never.
fn stragglers() -> Scenario {
    Scenario { rounds: 2, accesses: 2, faults: 1, ..Scenario::smallest() }
}

/// A page of data and a hole share a verdict and the bitmap of final pages.
fn two_pages() -> Scenario {
    Scenario { ram: vec![1, 0], hot: vec![0, 1], faults: 1, ..Scenario::smallest() }
}

/// A chunk that is a hole stays unarmed, and is filled before, between or after its rounds.
fn hole() -> Scenario {
    Scenario { ram: vec![0], ..rounds() }
}

/// A hole is armed with the data in its chunk, and is filled before or after that.
fn hole_beside_data() -> Scenario {
    Scenario { stride: 2, rounds: 2, accesses: 2, faults: 0, ..two_pages() }
}

/// Any two things fail, at any steps.
fn handover() -> Scenario {
    Scenario { faults: 2, hosts_fail: true, ..Scenario::smallest() }
}

fn three_faults() -> Scenario {
    Scenario { faults: 3, accesses: 0, ..handover() }
}

fn no_postcopy() -> Scenario {
    Scenario { postcopy: false, ..handover() }
}

/// QEMU's own stream carries the guest, and any three things fail.
fn stream() -> Scenario {
    Scenario { carrier: Carrier::Qemu, faults: 3, ..no_postcopy() }
}

fn mismatch() -> Scenario {
    Scenario { zero_pages: ZeroPages::Literal, ..handover() }
}

/// Deltas overtake their bases. Among the writes, a page changes and changes back.
fn delta_rounds() -> Scenario {
    Scenario { deltas: true, ..rounds() }
}

/// A batch that goes again is read anew in its round, and either copy may be the one that lands.
fn delta_stragglers() -> Scenario {
    Scenario { deltas: true, ..stragglers() }
}

/// Agents die between a base and its delta, and the answers to fetches are refused.
fn delta_handover() -> Scenario {
    Scenario { deltas: true, accesses: 2, faults: 1, ..handover() }
}

/// A source keeps its backlog through any two faults, and sends clean lists to a restarted destination.
fn late_clean_lists() -> Scenario {
    Scenario { late_clean_lists: true, ..handover() }
}

/// The same, with copies of earlier rounds and deltas still on their way.
fn late_clean_lists_and_deltas() -> Scenario {
    Scenario { late_clean_lists: true, rounds: 2, ..delta_handover() }
}

#[test]
fn the_promises_hold_in_every_state_and_every_rare_branch_is_taken() {
    let mut unreached: BTreeSet<_> = RARE.iter().map(|&(name, _)| name).collect();
    let whole =
        [stream, mismatch, rounds, stragglers, two_pages, handover, no_postcopy, three_faults];
    let deltas = [delta_rounds, delta_stragglers, delta_handover];
    let others = [hole, hole_beside_data, late_clean_lists, late_clean_lists_and_deltas];
    for scenario in whole.into_iter().chain(others).chain(deltas) {
        let promises = PROMISES.map(|(name, _)| name);
        let checker = search(scenario(), promises.into());
        let (states, depth) = (checker.unique_state_count(), checker.max_depth());
        println!("{states} states, {depth} deep: {:?}", checker.model());
        let discoveries = checker.discoveries();
        for promise in promises {
            if let Some(path) = discoveries.get(promise) {
                panic!("broken: {promise}, by {:#?}", path.clone().into_actions());
            }
        }
        unreached.retain(|name| !discoveries.contains_key(name));
    }
    assert_eq!(unreached, BTreeSet::new());
}

#[test]
fn each_promise_is_broken_by_some_deliberate_bug() {
    let cases = [
        (Bug::LastCopyToArriveWins, rounds(), EVERY_PAGE_RIGHT),
        (Bug::ZeroMarkersDropped, rounds(), EVERY_PAGE_RIGHT),
        (Bug::LastScanSkipped, rounds(), NO_STALE_PAGE),
        (Bug::UnarmedChunkTrusted, hole(), EVERY_PAGE_RIGHT),
        (Bug::HolesFoundBeforeArming, hole_beside_data(), EVERY_PAGE_RIGHT),
        (Bug::BulkOverwritesFinalPages, rounds(), NO_STALE_PAGE),
        (Bug::DeltaOnWrongBase, delta_rounds(), EVERY_PAGE_RIGHT),
        (Bug::PatchedPageUnchecked, delta_stragglers(), EVERY_PAGE_RIGHT),
        (Bug::RefusalIgnored, delta_stragglers(), EVERY_PAGE_RIGHT),
        (Bug::FinalBitsForgotten, handover(), NO_STALE_PAGE),
        (Bug::RestartDoesNotResume, handover(), SOURCE_RUNS_ON),
        (Bug::LostGuestSpared, handover(), FAILURE_STOPS),
        (Bug::HandshakeSkipped, mismatch(), MISMATCH_REFUSED),
        (Bug::TimeoutResumes, handover(), ONE_COPY),
        (Bug::CommitNotRecorded, handover(), ONE_COPY),
        (Bug::MarkerIgnored, handover(), ONE_COPY),
        (Bug::NoGuard, handover(), NEEDS_NO_AGENT),
        (Bug::GuardIgnoresMarker, handover(), ONE_COPY),
        (Bug::CommitIgnoresMarker, handover(), ONE_COPY),
        (Bug::GuardOutlivesAttempt, handover(), NO_LATE_RESUME),
        (Bug::StreamOutlivesResume, stream(), SOURCE_RUNS_ON),
        (Bug::StreamRecordedAsPrecopy, stream(), GUARD_MAY_STEP_IN),
        (Bug::CommitIgnoresMarker, stream(), ONE_COPY),
        (Bug::NoGuard, stream(), NEEDS_NO_AGENT),
        (Bug::CompletedBeforeWhole, rounds(), SOURCE_MAY_GO),
        (Bug::RestartRenounces, handover(), NEVER_RAN),
        (Bug::ProofForged, handover(), NEVER_RAN),
        (Bug::GivenBackUnasked, stream(), LAST_COPY_KEPT),
        (Bug::CancelAnsweredLate, handover(), CANCEL_HOLDS),
        (Bug::CommitBeforeSettled, no_postcopy(), NO_POSTCOPY),
        (Bug::LostBatchesForgotten, stragglers(), NO_HANG),
        (Bug::CommitNotRecorded, handover(), RECOVERS),
        (Bug::HoldEndsAtLoaded, handover(), HELD_COPY_SERVES),
    ];
    for (promise, _) in PROMISES {
        assert!(cases.iter().any(|case| case.2 == promise), "no bug is aimed at {promise}");
    }
    for (bug, scenario, promise) in cases {
        let checker = search(Scenario { bug: Some(bug), ..scenario }, [promise].into());
        let path = checker.discovery(promise).unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?} breaks \"{promise}\" in {} actions", path.into_actions().len());
    }
}
