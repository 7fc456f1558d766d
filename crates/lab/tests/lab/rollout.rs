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

/// The minutes are simulated ones, so the machine's speed does not come into it.
#[test]
fn the_full_size_night_fits_its_window() {
    let report = report(&["night", "--hosts", "400"]);
    let figure = |key: &str| report[key].as_f64().unwrap();
    assert!((figure("floor_minutes")..=4.5 * 60.0).contains(&figure("end_minutes")), "{report}");
    assert!((1.0..=1.2).contains(&figure("moves_per_vm")), "{report}");
    assert!(figure("hosts_failed") > 0.0 && figure("blips") > 0.0, "{report}");
}

#[test]
fn local_disks_that_are_copied_ahead_leave_a_night_near_its_floor() {
    let night =
        ["night", "--hosts", "100", "--away", "60s", "--disks", "10", "--never-return", "1"];
    let report = report(&night);
    let figure = |key: &str| report[key].as_f64().unwrap();
    assert!((1.0..=1.45).contains(&(figure("minutes") / figure("floor_minutes"))), "{report}");
    assert!(figure("moved_disk_share") < 0.1 && figure("hosts_failed") == 1.0, "{report}");
}

#[test]
fn short_turns_with_little_spare_memory_stay_near_their_floor() {
    let report = report(&[
        "night",
        "--hosts",
        "400",
        "--away",
        "60s",
        "--spare",
        "5",
        "--never-return",
        "0.5",
    ]);
    let figure = |key: &str| report[key].as_f64().unwrap();
    assert!((1.0..=1.3).contains(&(figure("minutes") / figure("floor_minutes"))), "{report}");
    assert!((1.0..=1.25).contains(&figure("moves_per_vm")), "{report}");
}

#[test]
fn a_tenth_of_a_zone_is_patched_near_its_floor_through_deaths_and_churn() {
    let report = report(&["night", "--zone", "--hosts", "400"]);
    let figure = |key: &str| report[key].as_f64().unwrap();
    assert!((1.0..=1.25).contains(&(figure("end_minutes") / figure("floor_minutes"))), "{report}");
    assert!((1.0..=1.2).contains(&figure("moves_per_vm")), "{report}");
    for fired in ["vms_died_with_hosts", "vms_created", "moves_at_leaders_death", "blips"] {
        assert!(figure(fired) > 0.0, "{report}");
    }
}
