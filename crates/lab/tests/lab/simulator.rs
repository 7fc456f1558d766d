//! With each bug that once lost or hung a VM put back, the simulator finds it from its random faults.

use std::path::Path;
use std::process::Command;

use decant_sabotage::{Sabotage, VARIABLE};
use serde_json::Value;

use crate::sabotage::armed;
use crate::support::{LAB, text};

fn simulate(lab: &Path, sabotage: Sabotage, seed: u64, runs: u64) -> Value {
    // It uses every core, and must not starve the tests that keep time.
    let mut command = Command::new("nice");
    command.args(["-n", "19"]).arg(lab).args(["simulate", "--json", "--max-violations", "1"]);
    command.args(["--seed", &seed.to_string(), "--runs", &runs.to_string()]);
    let output = command.env(VARIABLE, format!("{sabotage:?}")).output().unwrap();
    let summary: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}", text(&output)));
    assert_eq!(summary["ok"], output.status.success());
    summary
}

#[test]
fn every_old_bug_is_found_and_its_seed_replays() {
    for sabotage in [
        Sabotage::RedialsEndSession,
        Sabotage::FetchesTrusted,
        Sabotage::PingsAreProgress,
        Sabotage::AnyMessageIsPong,
        Sabotage::SessionWaitsForFinals,
        Sabotage::TimeoutCloses,
        Sabotage::HoldEndsAtLoaded,
        Sabotage::RetransmitsOnUrgent,
        Sabotage::OldRecordTrusted,
        Sabotage::ForeignFrameTaken,
        Sabotage::RemnantPassesForZeros,
    ] {
        let found = simulate(&armed("decant-lab"), sabotage, 0, 1_000_000);
        let violation = &found["violations"][0];
        let seed = violation["seed"].as_u64().unwrap_or_else(|| panic!("{sabotage:?}: {found}"));
        println!("{sabotage:?}: {violation}");
        assert_ne!(violation["promise"], 0, "{sabotage:?} only made the run panic");
        assert_eq!(&simulate(&armed("decant-lab"), sabotage, seed, 1)["violations"][0], violation);
        assert_eq!(simulate(Path::new(LAB), sabotage, seed, 1)["ok"], true, "{sabotage:?}");
    }
}
