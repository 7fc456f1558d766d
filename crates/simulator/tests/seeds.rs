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
