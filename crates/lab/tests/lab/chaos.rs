//! A short, fixed set of chaos runs.

use decant_lab::chaos::Summary;

use crate::support::{lab, text};

#[test]
fn fifty_runs_keep_every_promise() {
    let output = lab(&["chaos", "--seed", "1", "--runs", "50", "--json"]).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let summary: Summary = serde_json::from_slice(&output.stdout).unwrap();
    assert!(summary.ok && summary.runs == 50 && summary.faults_fired >= 50, "{summary}");
    assert!(summary.delta_pages >= 1000 && summary.refused_deltas > 0, "{summary}");
    assert!(summary.vms_throttled >= 4, "{summary}");
}
