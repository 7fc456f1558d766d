//! Bodies in version 1. We must read each, and write it back as it was.

use assert_json_diff::assert_json_include;
use decant_api::agent::{Attempt, FencingToken, Report};
use decant_api::controller::{Host, MigrateVm};
use decant_api::overview::Overview;
use decant_api::rollout::{Forecast, StartRollout};
use decant_api::{VmState, v1};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

/// Gives the parsed body, and what an old peer would be sent for it.
fn round_trip<T: Serialize + DeserializeOwned>(old: &Value) -> (T, Value) {
    let parsed: T = serde_json::from_value(old.clone()).unwrap();
    let mut sent = json!(parsed);
    v1::translate(&mut sent);
    (parsed, sent)
}

/// Old peers ignore the keys that we add to a response.
fn check_response<T: Serialize + DeserializeOwned>(old: Value) -> T {
    let (parsed, sent) = round_trip(&old);
    assert_json_include!(actual: sent, expected: old);
    parsed
}

/// Old peers may refuse an unknown key in a request.
fn check_request<T: Serialize + DeserializeOwned>(old: Value) {
    assert_eq!(round_trip::<T>(&old).1, old);
}

fn goals() -> Value {
    json!({ "postcopy": "force", "max_pause_ms": 70, "grace_ms": 9000, "streams": 8 })
}

/// Its settings look like keys of the API, and must pass unchanged.
fn spec() -> Value {
    json!({
        "name": "web", "memory_mib": 128, "vmm": "lab", "group": "front", "goals": goals(),
        "settings": { "stats": { "parameters": 1 }, "state": "postcopy" },
    })
}

#[test]
fn a_report() {
    let report: Report = check_response(json!({
        "host": "b", "boot": "de2ed7b679c99a8c",
        "stamp": { "clock_us": 11470638057u64, "term": 1, "saves": 5, "busy": 0 },
        "capacity_mib": 4096, "stream_port": 7401, "features": ["crc32c"], "vmms": ["lab"],
        "highest_epoch": 7,
        "vms": [{ "spec": spec(), "host": "b", "epoch": 7, "state": "arriving", "reason": null }],
        "migrations": [{
            "id": "961b9ada98194efe", "vm": "web", "epoch": 7, "source": "a", "destination": "b",
            "goals": goals(), "phase": "failed", "hindrance": "a disk is locked",
            "failure": { "kind": "peer-lost", "fate": "in-doubt", "message": "silent" },
            "timeline": [{ "milestone": "postcopy", "at_us": 1799116215423327u64 }],
            "figures": {
                "total_bytes": 134217728, "sent_bytes": 1, "remaining_bytes": 2, "zero_pages": 3,
                "transfer_rate": 4, "dirty_rate": 5, "rounds": [{ "pages": 6, "duration_us": 7 }],
                "fences": 0, "streams_replaced": 8, "switchover": "forced", "pause_us": 3200,
                "postcopy_us": 454547, "remote_faults": 1657, "stale_pages": 27,
                "fault_latency": { "p50_us": 75, "p99_us": 2847, "max_us": 5055 },
            },
            "streams": ["192.0.2.1:40000"],
        }],
        // These two came with later releases that speak version 1.
        "goals_version": 1, "memory_stats": { "stats": { "nonzero_bytes": 1, "dirty_rate": 2 } },
    }));
    assert_eq!(report.vms[0].state, VmState::Postcopy);
    let v2 = json!({
        "boot_id": "de2ed7b679c99a8c", "watermark": { "store_revision": 5 },
        "vms": [{ "state": "postcopy", "spec": { "parameters": { "max_downtime_ms": 70 } } }],
        "migrations": [{ "stats": { "downtime_us": 3200 }, "failure": { "vm_outcome": "in-doubt" } }],
    });
    assert_json_include!(actual: report, expected: v2);
}

#[test]
fn names_that_are_not_the_apis_pass_unchanged() {
    let offer = json!({ "small_blocks": { "stats": 4096, "parameters": 8192 } });
    let mut sent = offer.clone();
    v1::translate(&mut sent);
    assert_eq!(sent, offer);
}

#[test]
fn commands_to_an_agent() {
    check_request::<FencingToken>(json!({ "term": 2, "saves": 5, "boot": "de2e", "until_us": 9 }));
    check_request::<Attempt>(json!({
        "id": "961b9ada98194efe", "ticket": "879ccff8aa63afbe5555a9a9607a4903", "vm": spec(),
        "epoch": 7, "source": "a", "destination": "b", "goals": goals(),
    }));
}

#[test]
fn requests_to_a_controller() {
    check_request::<MigrateVm>(json!({ "destination": "b", "goals": goals() }));
    check_request::<StartRollout>(json!({ "hosts": [], "policy": {
        "max_out": 40, "max_out_per_rack": 4, "moves_per_host": null, "max_failures": null,
        "patch_timeout_ms": 60000, "reboot": true, "window_ms": null,
    }}));
}

#[test]
fn a_controllers_answers() {
    let obstacles = json!([{ "vm": "web", "reason": "no room" }]);
    check_response::<Host>(json!({
        "name": "a", "address": "192.0.2.1:7401", "rack": null, "reachable": false,
        "silence": "refused", "cordoned": true, "capacity_mib": 4096, "used_mib": 128, "vms": 1,
        "drain": { "state": "blocked", "obstacles": obstacles },
    }));
    check_response::<Overview>(json!({
        "now_ms": 1, "migrations": [], "rollout": null,
        "hosts": [{
            "host": "a", "rack": null, "condition": "blocked", "obstacles": obstacles, "vms": 1,
            "used_mib": 128, "capacity_mib": 4096,
        }],
        "troubled_vms": [{ "vm": "web", "host": "a", "state": "held", "reason": null }],
    }));
    check_response::<Forecast>(json!({
        "duration_ms": 9, "most_out": 1, "moves": [],
        "turns": [{ "host": "b", "drained_ms": 1, "back_ms": 9 }],
        "blocked": [{ "name": "a", "stage": "waiting", "obstacles": obstacles }],
    }));
}
