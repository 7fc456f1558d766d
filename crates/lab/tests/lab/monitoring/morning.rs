//! The morning after a rollout of real domains with hostile names: the report, the page, and the way back.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use anyhow::Result;
use decant_api::VmState;
use decant_lab::libvirt::Rig;
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::{Options, Testbed};
use serde_json::{Value, json};

use super::browser::Browser;
use super::{Curl, operator, run};
use crate::qemu::in_sandbox;
use crate::support::{eventually, text};

const FORMULA: &str = "=SUM(1,\"2\")";
const MARKUP: &str = "<img src=x onerror=alert(1)>";
const REVERSED: &str = "web\u{202e}1";
const DOMAINS: [(&str, &str); 3] = [(FORMULA, "a"), (MARKUP, "a"), (REVERSED, "b")];

#[test]
fn the_report_outlives_the_controller_and_vms_go_back_whatever_their_names() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 5.0, Options { patch_hook: vec!["true".into()], ..options })?;
        let testbed = &*rig.testbed;
        DOMAINS.into_iter().try_for_each(|(name, host)| create(&rig, name, host))?;
        testbed.start_agents()?;
        let at_first = BTreeMap::from(DOMAINS.map(|(name, host)| (name.into(), host.into())));
        eventually("the domains to be found", || places(testbed) == at_first);
        decant(testbed, "rollout start --no-reboot --no-doctor --timeout 5m", 0);
        let report = decant(testbed, "report --json", 0);
        testbed.control.kill_controllers()?;
        testbed.control.start_controllers()?;
        eventually("the next leader", || places(testbed).len() == DOMAINS.len());
        assert_eq!(decant(testbed, "report --json", 0), report);
        let moves = check_report(testbed, &serde_json::from_str(&report)?);

        let browser = Browser::open(testbed);
        check_page(&browser, moves);
        let emptied = if places(testbed)[FORMULA] == "a" { "b" } else { "a" };
        decant(testbed, &format!("host cordon {emptied}"), 0);
        assert!(decant(testbed, "rebalance back --dry-run", 3).contains("is cordoned"));
        assert!(decant(testbed, "rebalance back", 1).contains(" cannot go back: host `"));
        browser.await_text("#rebalance", "is cordoned");
        browser.screenshot("page-morning");
        assert_eq!(browser.evaluate("$$('img').length"), 0);
        assert_eq!(browser.complaints(), json!([]));

        decant(testbed, &format!("host uncordon {emptied}"), 0);
        assert!(decant(testbed, "rebalance back --dry-run", 0).contains("MiB in all."));
        // Both hosts are nearly empty.
        assert_eq!(decant(testbed, "rebalance spread --dry-run", 0), "No VM would move.\n");
        decant(testbed, "rebalance back --max-concurrent 1 --no-wait", 0);
        testbed.control.kill_controllers()?;
        testbed.control.start_controllers()?;
        eventually("the domains to be back", || places(testbed) == at_first);
        let status = || decant(testbed, "rebalance status", 0);
        let finished = |count| format!("rebalance back: finished; moves completed: {count}\n");
        eventually("its end", || [1, 2, 3].map(finished).contains(&status()));
        assert_eq!(rig.virsh("b", "list --uuid")?.lines().count(), 1);
        Ok(())
    });
}

fn create(rig: &Rig, name: &str, host: &str) -> Result<()> {
    let (name, file) = (name.replace('<', "&lt;"), format!("{DIRECTORY}/domain.xml"));
    let rest = "<memory>65536</memory><os><type>hvm</type></os>";
    fs::write(&file, format!("<domain type='qemu'><name>{name}</name>{rest}</domain>"))?;
    rig.virsh(host, &format!("create {file}")).map(drop)
}

#[track_caller]
fn decant(testbed: &Testbed, arguments: &str, exit_code: i32) -> String {
    let output = testbed.cli().unwrap().args(arguments.split(' ')).output().unwrap();
    println!("$ decant {arguments}\n{}", text(&output));
    assert_eq!(output.status.code(), Some(exit_code));
    String::from_utf8(output.stdout).unwrap()
}

fn places(testbed: &Testbed) -> BTreeMap<String, String> {
    let vms = testbed.insist(async |api| api.vms().await).unwrap().into_iter();
    vms.filter(|vm| vm.state == VmState::Running).map(|vm| (vm.spec.name, vm.host)).collect()
}

/// Returns the number of moves.
fn check_report(testbed: &Testbed, report: &Value) -> usize {
    let (hosts, moves) = (report["hosts"].as_array().unwrap(), report["moves"].as_array().unwrap());
    let kernel = run(Command::new("uname").arg("-r"));
    assert!(hosts.iter().map(|it| &it["turn"]["kernel_after"]).eq([kernel.trim(); 2].iter()));
    let mut followed = BTreeMap::from(DOMAINS.map(|(name, host)| (name.to_owned(), json!(host))));
    for it in moves {
        let last = followed.insert(it["vm"].as_str().unwrap().into(), it["destination"].clone());
        assert_eq!(last.as_ref(), Some(&it["source"]));
        assert!(it["downtime_us"].as_u64() > Some(0), "{it}");
        assert!(it["ended_ms"].as_u64() > it["started_ms"].as_u64(), "{it}");
    }
    assert_eq!(json!(followed), json!(places(testbed)));

    let shown = decant(testbed, "report", 0);
    assert!(shown.contains("Rollout finished. Hosts: 2 patched"));
    assert!(shown.contains(MARKUP) && shown.contains("web\\u{202e}1") && !shown.contains(REVERSED));
    let api = Curl::controller(testbed, &operator());
    let [hosts_csv, moves_csv] = ["hosts", "moves"].map(|table| {
        let csv = decant(testbed, &format!("report --csv {table}"), 0);
        assert_eq!(api.ask(&format!("GET /v2/report/{table}.csv"), &[]).body, csv);
        csv
    });
    assert_eq!([hosts_csv.lines().count(), moves_csv.lines().count()], [3, moves.len() + 1]);
    assert!(moves_csv.contains("\n\"'=SUM(1,\"\"2\"\")\",a,b,"));
    moves.len()
}

fn check_page(browser: &Browser, moves: usize) {
    browser.await_text("#report", &format!("{moves} moves completed"));
    browser.await_true("$$('#vms tr').length == 3");
    browser.type_into("#search", "<IMG SRC=");
    browser.await_true("$$('#vms tr').length == 1");
    browser.await_text("#vms", MARKUP);
    browser.type_into("#search", "&host=a");
    browser.await_text("#vms", "No VM matches.");
    browser.evaluate("$$('#search')[0].value = ''");
    browser.await_true("$$('#vms tr').length == 3");
    for host in ["b", "a"] {
        browser.evaluate(&format!("$$('[data-host={host}]')[0].click()"));
        browser.await_text("#drain b", host);
    }
    browser.await_text("#drain", &format!("{MARKUP}→ b"));
    browser.await_text("#drain", ", downtime ");
    browser.await_text("#drain .draining", "drain");
    browser.await_true(
        "((track, ...moves) => Math.abs(moves[0].left - track.left) < 1 &&
            Math.abs(Math.max(...moves.map((it) => it.right)) - track.right) < 3)
         (...[$$('#drain .bar').at(-1), ...$$('#drain .bar .completed')].map((it) => it.getBoundingClientRect()))",
    );
}
