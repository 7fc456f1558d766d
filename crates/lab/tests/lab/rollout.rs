//! Whole rollouts: a real one of 20 hosts, and the simulated night.

use serde_json::Value;

use crate::support::{lab, text};

fn report(arguments: &[&str]) -> Value {
    let output = lab(arguments).arg("--json").output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn twenty_hosts_are_patched_while_the_leader_etcd_and_agents_are_killed() {
    let report = report(&["soak", "rollout", "--hosts", "20"]);
    assert_eq!(report["pages_checked"], 20 * 36 * 256, "{report}");
    assert_eq!(report["killed"].as_array().unwrap().len(), 8, "{report}");
}

/// The hours are simulated ones, so the machine's speed does not come into it.
#[test]
fn the_full_size_night_fits_its_window() {
    let report = report(&["night", "--hosts", "400"]);
    let figure = |key: &str| report[key].as_f64().unwrap();
    assert!((figure("lower_bound_hours")..=4.5).contains(&figure("hours")), "{report}");
    assert!((1.0..=1.2).contains(&figure("moves_per_vm")), "{report}");
    assert!(figure("hosts_failed") > 0.0 && figure("blips") > 0.0, "{report}");
}
