//! A short set of seeds. `make simulate` runs a million fresh ones.

use decant_simulator::{simulate, trace};

#[test]
fn no_promise_is_broken_and_every_ending_is_reached() {
    let summary = simulate(0..20_000, 4, 1);
    assert!(summary.ok, "{summary}");
    let other_endings = summary.runs - summary.moved - summary.stayed;
    assert!(
        [summary.moved, summary.stayed, other_endings].iter().all(|&runs| runs > 500),
        "{summary}"
    );
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..200 {
        assert_eq!(trace(seed), trace(seed));
        assert_ne!(trace(seed), trace(seed + 1));
    }
}

/// C16, K25 and K23. Each showed its bug once in a million runs.
#[test]
fn no_promise_is_broken_by_the_seeds_that_once_lost_a_vm() {
    let with_old_peers = [1_200_759_161, 1_200_836_671, 1_200_852_455];
    for seed in
        [830_989_998, 950_005_973, 970_976_482, 970_290_138].into_iter().chain(with_old_peers)
    {
        let summary = simulate(seed..seed + 1, 1, 1);
        assert!(summary.ok, "{summary}");
    }
}

#[test]
fn c21_silences_do_not_add_up_across_a_long_absence_of_the_destinations_agent() {
    for seed in [124_150, 159_117] {
        let summary = simulate(seed..seed + 1, 1, 1);
        assert!(summary.ok, "{summary}");
    }
}

/// Without failover a session ends 3 s after its urgent connection has stalled. On a slow link that is too
/// soon for sixteen streams to time out in turn, and for a replacement to be given longer.
#[test]
fn k23_a_slow_frame_reaches_an_old_peer_though_each_session_is_short() {
    let summary = simulate(1_300_343_203..1_300_343_204, 1, 1);
    assert!(summary.ok, "{summary}");
}

/// Without a cap on TCP's backoff, a cut's silence lasts until the next outage begins.
#[test]
#[should_panic(expected = "Lost with no excuse: no page reached the destination for 80s")]
fn known_issue_c20_two_outages_that_backoff_joins_are_survived() {
    let summary = simulate(944_056_238_723..944_056_238_724, 1, 1);
    assert!(summary.ok, "{summary}");
}
