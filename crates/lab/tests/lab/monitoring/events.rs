//! Events, logs and the audit trail.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use decant_api::controller::MigrateVm;
use decant_api::events::Resume;
use decant_lab::testbed::Testbed;
use serde_json::{Value, json};

use super::{Curl, monitor, operator, run};
use crate::support::{BUSY, boot, eventually, fleet, migrate, sandboxed, two_hosts};

fn has(value: &Value, wanted: &Value) -> bool {
    wanted.as_object().unwrap().iter().all(|(key, wanted)| value[key] == *wanted)
}

#[test]
fn a_follower_sees_a_drain_who_asked_for_it_and_the_next_controller() {
    sandboxed(|| {
        let testbed = &*boot(fleet(&two_hosts(5.0, BUSY)));
        let mut follower = testbed.cli().unwrap();
        follower.args(["events", "--follow", "--json"]).stdout(Stdio::piped());
        let mut follower = follower.spawn().unwrap();
        let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
        let (sender, events) = std::sync::mpsc::channel();
        std::thread::spawn(move || lines.for_each(|line| drop(sender.send(line.unwrap()))));
        let mut seen = Vec::<Value>::new();
        let mut expect = |wanted: Value| {
            eventually(&wanted.to_string(), || {
                seen.extend(
                    events.try_iter().map(|it| serde_json::from_str(&it).unwrap_or(it.into())),
                );
                seen.iter().any(|event| has(event, &wanted))
            });
        };

        expect(json!({ "event": "leading", "number": 1, "term": 1 }));
        let request = "POST /v2/hosts/a/drain";
        Curl::controller(testbed, &monitor()).ask(request, &["--data", "{}"]);
        expect(
            json!({ "who": "monitor.monitor", "request": request, "body": null, "status": 403 }),
        );
        Curl::controller(testbed, &operator()).json(request);
        expect(json!({ "who": "lab.operator", "request": request, "status": 200 }));
        expect(
            json!({ "event": "migration", "vm": "vm", "destination": "b", "phase": "completed" }),
        );
        expect(json!({ "event": "host", "host": "a", "condition": "drained" }));
        let told = run(testbed.cli().unwrap().arg("events"));
        assert!(told.contains("lab.operator asked POST /v2/hosts/a/drain, and got 200"), "{told}");

        testbed.control.kill_controllers().unwrap();
        testbed.control.start_controllers().unwrap();
        expect(json!({ "event": "leading", "number": 1, "term": 2 }));
        testbed.host("b").agent.kill().unwrap();
        expect(json!({ "event": "host", "host": "b", "condition": "unreachable" }));
        let ends = seen.iter().filter(|event| event["phase"] == "completed");
        assert_eq!(ends.count(), 1, "{seen:#?}");

        // A reader that lost the first leader before that end gets it from the second.
        let before_the_end = Resume { after: seen[0]["cursor"].as_u64() };
        let missed =
            testbed.insist(async |api| api.watch_events(&before_the_end).await?.next().await);
        let missed = json!(missed.unwrap());
        assert!(
            has(&missed, &json!({ "vm": "vm", "phase": "completed", "number": 0 })),
            "{missed}"
        );
        follower.kill().unwrap();
        follower.wait().unwrap();
    });
}

/// Restarts every daemon with logs in JSON, of which the controller's are cut down to errors.
fn log_json(testbed: &Testbed) {
    let controller = &testbed.control.controllers[0];
    controller.set_variable("DECANT_LOG", "error");
    for daemon in testbed.hosts.iter().map(|host| &host.agent).chain([controller]) {
        daemon.kill().unwrap();
        daemon.set_variable("DECANT_LOG_FORMAT", "json");
    }
    for host in &testbed.hosts {
        host.enter(|| host.agent.start()).unwrap();
    }
    controller.start().unwrap();
    let hosts = || testbed.insist(async |api| api.hosts().await).unwrap();
    eventually("the agents", || hosts().iter().all(|host| host.reachable));
}

#[test]
fn logs_name_the_migration_and_hold_the_audit_trail_but_no_secret() {
    sandboxed(|| {
        let testbed = &*boot(fleet(&two_hosts(5.0, BUSY)));
        log_json(testbed);
        let id =
            migrate(testbed, &MigrateVm { destination: Some("b".into()), parameters: None }).id;
        let expect = |daemon: &str, wanted: Value| {
            let path = testbed.options.logs.join(format!("{daemon}.log"));
            eventually(&format!("{wanted} from {daemon}"), || {
                let log = fs::read_to_string(&path).unwrap();
                assert!(!log.contains("ticket") && !log.contains("heartbeat_us"), "{log}");
                log.lines().flat_map(serde_json::from_str).any(|line| has(&line, &wanted))
            });
        };
        let span = json!({ "name": "migration", "id": id, "vm": "vm" });
        for (host, request) in [("a", "POST /v2/outgoing"), ("b", "POST /v2/incoming")] {
            expect(
                host,
                json!({ "who": "controller.controller", "request": request, "status": 200 }),
            );
            expect(host, json!({ "message": "the migration began", "span": span }));
            expect(host, json!({ "message": "the migration completed", "span": span }));
        }
        let (request, body) =
            ("POST /v2/vms/vm/migrate", r#"{"destination":"b","parameters":null}"#);
        expect("_controller0", json!({ "who": "lab.operator", "request": request, "body": body }));
    });
}
