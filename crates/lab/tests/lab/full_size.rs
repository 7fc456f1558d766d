//! `decant-lab bench full`, and what it showed to grow with a guest's size.

use std::process::Command;

use decant_api::controller::MigrateVm;
use decant_api::{FailureKind, Parameters, Postcopy};
use decant_sabotage::{Sabotage, VARIABLE};
use serde_json::Value;

use crate::sabotage::armed;
use crate::support::{PATIENCE, attempt_within, boot, fleet, lab, sandboxed, text, two_hosts};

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

/// To meet that limit, eight cores would each have to scan 60 GB of page tables in a second.
#[test]
fn a_guest_too_big_for_its_downtime_limit_is_given_up_before_much_of_it_is_sent() {
    sandboxed(|| {
        let hosts = two_hosts(25.0, "guest = { memory_mib = 2, phantom = { mib = 262142 } }");
        let testbed = boot(fleet(&hosts.replace("capacity_mib = 256", "capacity_mib = 262144")));
        let (postcopy, max_downtime_ms) = (Postcopy::Never, 6);
        let parameters = Some(Parameters { postcopy, max_downtime_ms, ..Parameters::default() });
        let order = MigrateVm { destination: Some("b".into()), parameters };
        let migration = attempt_within(3.0 * PATIENCE, &testbed, &order);
        let failure = migration.failure.unwrap();
        assert_eq!(failure.kind, FailureKind::NotConverging, "{failure:?}");
        assert!(failure.message.contains("the guest's size and the path alone"), "{failure:?}");
        assert!(migration.stats.sent_bytes < 32 << 30, "{:?}", migration.stats);
    });
}
