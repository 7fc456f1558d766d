//! `decant-lab bench full`, and what it showed to grow with a guest's size.

use std::process::Command;

use decant_sabotage::{Sabotage, VARIABLE};
use serde_json::Value;

use crate::sabotage::armed;
use crate::support::{lab, text};

fn report(command: &mut Command) -> Value {
    let output = command.output().unwrap();
    let report: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}", text(&output)));
    assert_eq!(report["ok"], output.status.success());
    report
}

const SMALL: [&str; 9] =
    ["bench", "full", "--json", "--gib", "1", "--hot-mib", "8", "--link-gbit", "5"];

#[test]
fn a_guest_of_phantom_pages_is_sent_whole_and_every_page_is_checked() {
    let report = report(&mut lab(&SMALL));
    assert!(report["ok"] == true && report["vms"][0]["pages_checked"] == 1 << 18, "{report}");
    assert!(report["wire_bytes"].as_u64().unwrap() > 1 << 30, "{report}");
    for key in ["wire_ratio", "postcopy_s", "agent_peak_mib"] {
        assert!(report[key].is_f64(), "{key} of {report}");
    }
}

#[test]
fn a_stale_phantom_page_is_caught() {
    let mut broken = Command::new(armed("decant-lab"));
    broken.args(SMALL).env(VARIABLE, format!("{:?}", Sabotage::LastScanSkipped));
    let report = report(broken.args(["--postcopy", "force"]));
    assert!(report["violations"].to_string().contains("phantom pages are stale"), "{report}");
}

#[test]
fn a_build_without_phantom_pages_is_bad_input() {
    let output = lab(&["bench", "full", "--decant", "/bin/true"]).output().unwrap();
    assert!(text(&output).contains("run `make test-programs`"), "{}", text(&output));
    assert_eq!(output.status.code(), Some(2));
}
