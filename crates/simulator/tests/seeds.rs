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
