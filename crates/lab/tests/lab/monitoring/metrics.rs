//! The metrics, the example configuration and its alerts, with promtool and a real Prometheus.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use decant_api::Phase;
use decant_api::rollout::{Checks, Policy, StartRollout};
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::{Options, Store, Testbed};
use serde_json::Value;

use super::{
    Curl, DOCS, PARTLY_BUSY, await_phase, certs, crawling, monitor, operator, run, start_moving,
};
use crate::support::{BUSY, boot, eventually, fleet, options, sandboxed, two_hosts};

/// Starts it from the example, with the lab's addresses, and less patience. It ends with the sandbox.
fn start_prometheus(testbed: &Testbed) {
    let example = |name| fs::read_to_string(format!("{DOCS}/monitoring/{name}")).unwrap();
    let config = example("prometheus.yml")
        .replace("15s", "200ms")
        .replace("/etc/prometheus/decant", certs(testbed, &monitor()).to_str().unwrap())
        .replace("192.0.2.1:7400", &Testbed::CONTROLLER.to_string())
        .replace("192.0.2.10:7401", &testbed.host("a").address.to_string())
        .replace("192.0.2.11:7401", &testbed.host("b").address.to_string());
    fs::write(Path::new(DIRECTORY).join("prometheus.yml"), config).unwrap();
    fs::write(Path::new(DIRECTORY).join("alerts.yml"), example("alerts.yml")).unwrap();
    run(Command::new("promtool")
        .args(["check", "config", "prometheus.yml"])
        .current_dir(DIRECTORY));
    let mut prometheus = Command::new("prometheus");
    prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"]);
    prometheus.arg("--web.listen-address=127.0.0.1:9090").current_dir(DIRECTORY);
    let mut child = prometheus.stderr(Stdio::null()).spawn().unwrap();
    std::thread::spawn(move || child.wait());
}

/// Waits until Prometheus finds something for `query`.
fn await_true(query: &str) {
    eventually(query, || {
        let mut promtool = Command::new("promtool");
        promtool.args(["query", "instant", "--format=json", "http://127.0.0.1:9090", query]);
        let found = serde_json::from_slice::<Value>(&promtool.output().unwrap().stdout);
        found.is_ok_and(|found| found[0].is_object())
    });
}

/// Has promtool check a scrape, and gives the names in it.
fn lint(server: &Curl) -> Vec<String> {
    let (scrape, file) = (server.ask("GET /metrics", &[]).body, format!("{DIRECTORY}/scrape"));
    fs::write(&file, &scrape).unwrap();
    run(Command::new("promtool").args(["check", "metrics"]).stdin(File::open(file).unwrap()));
    let names = scrape.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
    names.map(String::from).collect()
}

fn names_in(document: &str) -> BTreeSet<String> {
    let text = fs::read_to_string(format!("{DOCS}/{document}")).unwrap();
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    let names = words.filter(|word| word.starts_with("decant_"));
    names.map(|name| name.trim_end_matches("_bucket").into()).collect()
}

#[test]
fn prometheus_follows_a_move_and_alerts_on_a_dead_host() {
    sandboxed(|| {
        let testbed = &*boot(fleet(&two_hosts(5.0, PARTLY_BUSY)));
        let controller = Curl::controller(testbed, &monitor());
        start_prometheus(testbed);
        await_true("sum(up) == 3");
        await_true(r#"decant_hosts{condition="in-service"} == 2"#);
        await_true("absent(ALERTS)");

        let id = start_moving(testbed, crawling());
        await_true(r#"sum(decant_agent_migrations{phase="active"}) == 2"#);
        await_true(r#"decant_agent_brownout_forecast_seconds{vm="vm"} > 1"#);
        let mut names = BTreeSet::from_iter(lint(&Curl::agent(testbed, "a", &monitor())));
        testbed.insist(async |api| api.postcopy(id).await).unwrap();
        await_phase(testbed, id, Phase::Completed);
        await_true(r#"decant_migrations_ended_total{outcome="completed"} == 1"#);
        await_true(r#"count(decant_agent_migrations_ended_total{outcome="completed"} == 1) == 2"#);
        eventually("the source's last figures", || {
            let report = Curl::agent(testbed, "a", &operator()).json("GET /v2/report");
            report["migrations"][0]["phase"] == "completed" && report["vms"][0].is_null()
        });
        let figures = testbed.insist(async |api| api.migration(id).await).unwrap().stats;
        await_true(&format!("sum(decant_agent_sent_bytes_total) == {}", figures.sent_bytes));
        let downtime_us = figures.downtime_us.unwrap();
        await_true(&format!(
            "round(1e6 * sum(decant_agent_downtime_seconds_sum)) == {downtime_us}"
        ));
        await_true("sum(decant_agent_brownout_seconds_count) == 1");

        let checks = Checks { kernel: Some("99".into()), ..Checks::default() };
        let policy = Policy { window_ms: Some(1), checks, ..Policy::default() };
        let start = StartRollout { hosts: vec!["a".into()], policy };
        testbed.insist(async |api| api.start_rollout(&start).await).unwrap();
        await_true(r#"decant_rollout_hosts{stage="patching"} == 1"#);
        await_true(r#"decant_exposed_vms{kernel="99"} == 1 and on() decant_exposed_hosts == 2"#);
        await_true("decant_kernel_hosts == on(kernel) sum by(kernel) (decant_agent_kernel_info)");
        testbed.insist(async |api| api.pause_rollout().await).unwrap();
        let goal = decant_api::preparation::PreparationGoal::Rollout(start.into());
        let prepare = decant_api::preparation::StartPreparation { goal, terms: Default::default() };
        testbed.insist(async |api| api.prepare(&prepare).await).unwrap();
        await_true("count(decant_seeds == 0) == 5");
        let guest = testbed.log.read().running("vm").unwrap().hello.pid;
        run(Command::new("sh").args(["-c", &format!("kill -KILL {guest}")]));
        await_true(r#"ALERTS{alertname="DecantVmDown", vm="vm", host="b", state="failed"}"#);
        for host in &testbed.hosts {
            host.agent.kill().unwrap();
        }
        await_true(r#"ALERTS{alertname="DecantHostUnhealthy", host="b"}"#);
        await_true(r#"ALERTS{alertname="DecantRolloutOverran", alertstate="firing"}"#);
        await_true(r#"ALERTS{alertname="DecantRolloutStopped", state="paused"}"#);
        // Host `a` is silent too, but it is being patched.
        await_true("count(decant_host_unhealthy) == 1");

        names.extend(lint(&controller));
        assert_eq!(names, names_in("monitoring.md"));
        assert!(names_in("monitoring/alerts.yml").is_subset(&names));
        testbed.control.kill_controllers().unwrap();
        await_true(r#"ALERTS{alertname="DecantNoLeader"}"#);
    });
}

#[test]
fn each_alert_fires_when_it_should_and_no_sooner() {
    let cases = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lab/monitoring/alert-cases.yml");
    run(Command::new("promtool").args(["test", "rules", cases]));
}

#[test]
fn a_monitor_gets_metrics_alone_and_a_host_not_even_those() {
    sandboxed(|| {
        let testbed = &*boot(fleet(&two_hosts(5.0, BUSY)));
        let host = decant_trust::Principal::Host("b".into());
        for (who, metrics) in [(monitor(), 200), (host, 403)] {
            let (controller, agent) =
                (Curl::controller(testbed, &who), Curl::agent(testbed, "a", &who));
            for server in [&controller, &agent] {
                assert_eq!(server.ask("GET /metrics", &[]).status, metrics);
                for request in ["GET /v2/vms/vm/console/0", "DELETE /v2/vms/vm"] {
                    assert_eq!(server.ask(request, &[]).status, 403, "{who}: {request}");
                }
            }
            for request in ["GET /", "GET /main.js", "GET /v2/overview", "GET /v2/events/watch"] {
                assert_eq!(controller.ask(request, &[]).status, 403, "{who}: {request}");
            }
        }
    });
}

#[test]
fn of_three_controllers_all_answer_and_only_the_leader_counts_the_fleet() {
    sandboxed(|| {
        let options = Options { store: Store::Etcd, ..options() };
        let testbed = &*Testbed::start(fleet(&two_hosts(5.0, BUSY)), options).unwrap();
        let scrape = |address| {
            let controller = Curl { address, ..Curl::controller(testbed, &monitor()) };
            let text = controller.ask("GET /metrics", &[]).body;
            let leading = text.lines().find_map(|it| it.strip_prefix("decant_controller_leading "));
            (leading.unwrap() == "1", text.contains("decant_hosts{"))
        };
        eventually("one leader", || {
            let mut seen: Vec<_> = testbed.control.addresses().into_iter().map(scrape).collect();
            seen.sort();
            seen == [(false, false), (false, false), (true, true)]
        });
    });
}
