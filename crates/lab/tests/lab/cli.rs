//! `decant` and `decant-lab`, as a person uses them.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::support::{BUSY, LAB, eventually, lab, text, two_hosts};

fn file(contents: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, contents).unwrap();
    file
}

/// `decant-lab up`, and the variables that it printed.
struct Up {
    lab: Child,
    variables: BTreeMap<String, String>,
}

impl Up {
    fn start() -> Self {
        Self::with(&two_hosts(5.0, BUSY))
    }

    fn with(fleet: &str) -> Self {
        let file = file(fleet);
        let mut lab = lab(&["up"])
            .arg(file.path())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let exports = BufReader::new(lab.stdout.take().unwrap()).lines().take(2).map(|line| {
            let line = line.unwrap();
            let (name, value) = line.strip_prefix("export ").unwrap().split_once('=').unwrap();
            (name.into(), value.into())
        });
        Self { variables: exports.collect(), lab }
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(Path::new(LAB).with_file_name("decant"));
        command.args(arguments.split(' ')).envs(&self.variables);
        command
    }

    fn decant(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    fn json(&self, arguments: &str) -> Value {
        let output = self.decant(&format!("{arguments} --json"));
        assert!(output.status.success(), "{arguments}: {}", text(&output));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// The host and state of `vm`.
    fn vm(&self) -> String {
        let vms = self.json("vm list");
        let vm = vms.as_array().unwrap().iter().find(|vm| vm["spec"]["name"] == "vm").unwrap();
        format!("{} on {}", vm["state"].as_str().unwrap(), vm["host"].as_str().unwrap())
    }

    /// Counts the processes in its sandbox, also later.
    fn census(&self) -> impl Fn() -> usize + use<> {
        let init = self.variables["DECANT_CERTS"].split_once("/root/").unwrap().0;
        // Held open, so that no new namespace gets its number.
        let namespace = fs::File::open(format!("{init}/ns/pid")).unwrap();
        move || {
            use std::os::unix::fs::MetadataExt;
            let own = namespace.metadata().unwrap().ino();
            let processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
            let living = processes.filter(|process| process.join("exe").exists());
            living.filter(|it| it.join("ns/pid").metadata().is_ok_and(|ns| ns.ino() == own)).count()
        }
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        self.lab.kill().and(self.lab.wait()).unwrap();
    }
}

#[test]
fn bad_input_is_refused_and_the_vm_runs_on_to_be_drained() {
    let up = Up::start();
    up.json("vm start ballast --memory 240MiB --vmm lab --host b");
    for (command, code, complaint) in [
        ("vm migrate nobody", 2, "nobody"),
        ("vm destroy nobody", 2, "nobody"),
        ("vm destroy vm --if-failed", 3, "is running on host `a`"),
        ("vm migrate vm --to nowhere", 2, "nowhere"),
        ("host drain nowhere", 2, "nowhere"),
        ("vm start new --memory 1MiB --vmm lab --settings @/absent.json", 2, "/absent.json"),
        ("vm start new --memory 1GiB --vmm lab", 3, "room"),
        ("vm migrate vm --to b", 3, "room"),
        ("vm migrate vm --dry-run", 3, "room"),
        ("host drain a --dry-run", 3, "room"),
        ("host drain a", 3, "room"),
    ] {
        let output = up.decant(command);
        assert_eq!(output.status.code(), Some(code), "{command}: {}", text(&output));
        assert!(text(&output).contains(complaint), "{command}: {}", text(&output));
        assert_eq!(up.vm(), "running on a");
    }
    assert!(up.decant("vm destroy ballast").status.success());
    assert_eq!(up.json("host drain a --wait-blocked")["drain"]["state"], "drained");
    eventually("it to be tidy", || up.vm() == "running on b");
    assert_eq!(up.json("migration show vm")["phase"], "completed");
}

#[test]
fn a_dry_run_changes_nothing_and_ctrl_c_ends_only_the_waiting() {
    let up = Up::start();
    let plan = up.json("host drain a --dry-run");
    assert_eq!([&plan["moves"][0]["vm"], &plan["moves"][0]["destination"]], ["vm", "b"]);
    assert_eq!(up.json("vm migrate vm --dry-run"), plan["moves"][0]);
    let hosts = up.json("host list");
    assert!(hosts[0]["cordoned"] == false && hosts[1]["used_mib"] == 0, "{hosts}");

    // At this cap precopy takes minutes, unless postcopy ends it.
    let mut migrate = up.command("vm migrate vm --bandwidth 1mbit --postcopy never");
    let mut migrate = migrate.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(migrate.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "vm: a -> b active, 32 MiB left"));
    kill_process(Pid::from_child(&migrate), Signal::INT).unwrap();
    assert!(lines.any(|line| line.contains("the migration goes on")));
    assert_eq!(migrate.wait().unwrap().code(), Some(130));
    assert_eq!(up.json("migration show vm")["phase"], "active");

    up.json("migration cancel vm");
    assert_eq!(up.decant("migration watch vm").status.code(), Some(1));
    eventually("it to be tidy", || up.vm() == "running on a");
    let story = text(&up.decant("migration show vm"));
    assert!(story.contains("running on a") && story.contains("to try again"), "{story}");
}

/// A guest that rewrites half its memory, at three fifths of 0.4 Gbit/s.
const HOT: &str =
    "guest = { memory_mib = 128, group = [{ region = [0.5, 1], rate = 7300, write = 1 }] }";

#[test]
fn precopy_follows_the_brownout_goal_and_a_miss_is_explained() {
    let moved = |up: &Up, command: &str, to: &str| {
        up.json(command);
        eventually("it to be tidy", || up.vm() == format!("running on {to}"));
        let figures = up.json("migration show vm")["stats"].take();
        (
            figures["brownout_forecast_us"].as_u64().unwrap() / 1000,
            text(&up.decant("migration show vm")),
        )
    };
    // On this link the rounds do not shrink, so it makes no difference in which one precopy ends.
    let slow = Up::with(&two_hosts(0.15, HOT));
    let (forecast_ms, story) = moved(&slow, "host drain a --max-brownout none", "b");
    assert!(story.contains("the guest rewrote too much"), "{story}");
    assert!(
        forecast_ms > 200 && story.contains("no limit") && !story.contains("missed"),
        "{story}"
    );
    slow.json("host uncordon a");
    let (_, story) = moved(&slow, "vm migrate vm", "a");
    assert!(story.contains("goal 100") && !story.contains("rewrote too much"), "{story}");
    drop(slow);

    let up = Up::with(&two_hosts(0.4, HOT));
    let (forecast_ms, story) = moved(&up, "vm migrate vm", "b");
    assert!(forecast_ms <= 100 && story.contains("goal 100"), "{story}");

    let (_, story) = moved(&up, "vm migrate vm --bandwidth 150mbit", "a");
    assert!(story.contains("goal missed    the guest writes faster than the link"), "{story}");
}

#[test]
fn ctrl_c_leaves_nothing_by_the_time_the_lab_has_exited() {
    let mut up = Up::start();
    let census = up.census();
    // For a moment each agent has children, which save the controller's term.
    eventually("init, the lab, the controller, two agents and a guest", || census() == 6);
    kill_process(Pid::from_child(&up.lab), Signal::INT).unwrap();
    assert!(up.lab.wait().unwrap().success());
    assert_eq!(census(), 0);
    assert!(!fs::read_to_string("/proc/self/mounts").unwrap().contains("decant-lab"));
}

#[test]
fn even_sigkill_leaves_nothing() {
    let up = Up::start();
    let census = up.census();
    assert_ne!(census(), 0);
    drop(up);
    eventually("the sandbox to go", || census() == 0);
}

fn run(contents: &str, flags: &[&str]) -> (Option<i32>, Value, String) {
    let output =
        lab(&["run", "--json", "--cold"]).args(flags).arg(file(contents).path()).output().unwrap();
    (
        output.status.code(),
        serde_json::from_slice(&output.stdout).unwrap_or_default(),
        text(&output),
    )
}

#[test]
fn a_bad_file_exits_with_2() {
    for (contents, complaint) in [("drain = [", "line 1"), (&*two_hosts(0.0, BUSY), "link_gbit")] {
        let (code, report, text) = run(contents, &[]);
        assert!(code == Some(2) && report.is_null() && text.contains(complaint), "{text}");
    }
    assert_eq!(lab(&["run", "/absent.toml"]).output().unwrap().status.code(), Some(2));
}

#[test]
fn a_run_is_not_ok_for_an_unmet_expectation_an_idle_fault_no_room_or_a_late_drain() {
    let fault = "[[fault]]\nkind = 'cut'\nhost = 'b'\nafter_s = 100";
    let full = "[[vm]]\nname = 'ballast'\nhost = 'b'\nguest = { memory_mib = 256, zero_share = 1 }";
    for (contents, complaint) in [
        (two_hosts(5.0, &format!("expect = 'stayed'\n{BUSY}")), "should have stayed"),
        (two_hosts(5.0, &format!("{BUSY}\n{fault}")), r#""fired_s":null"#),
        (two_hosts(5.0, &format!("{BUSY}\n{full}")), "no fault or mismatch explains"),
        (
            two_hosts(0.01, BUSY).replace("deadline_s = 120", "deadline_s = 1"),
            "not done within 1 s",
        ),
    ] {
        let (code, report, text) = run(&contents, &[]);
        assert!(code == Some(1) && report["ok"] == false && text.contains(complaint), "{text}");
        assert_eq!(report["violations"], Value::Array(Vec::new()), "{text}");
        assert_eq!(report["vms"][0]["pages_checked"], 8192, "{text}");
    }
}

#[test]
fn plain_tcp_on_unthrottled_links_has_no_wire_limit() {
    let (code, report, text) = run(&two_hosts(0.0001, BUSY), &["--plaintext", "--unthrottled"]);
    assert!(
        code == Some(0) && report["drain_s"].is_f64() && report["wire_ratio"].is_null(),
        "{text}"
    );
}

#[test]
fn patched_hosts_come_back_and_take_vms() {
    let contents =
        two_hosts(5.0, BUSY).replace("drain = ['a']", "drain = ['a', 'b']\npatch_s = 0.3");
    let other = "[[vm]]\nname = 'other'\nhost = 'b'\nguest.memory_mib = 8";
    let (code, report, text) = run(&format!("{contents}{other}"), &[]);
    assert_eq!(code, Some(0), "{text}");
    let moves = report["vms"].as_array().unwrap().iter().map(|vm| vm["moves"].as_u64().unwrap());
    assert_eq!(moves.sum::<u64>(), 3, "{text}");
}

#[test]
fn the_labs_old_command_names_still_work() {
    for (old, new) in [
        ("inquest", "soak local"),
        ("rollout", "soak rollout"),
        ("apart run --restless 1", "soak multi-host"),
        ("apart host --doomed", "soak host"),
        ("apart judge", "soak check"),
        ("stalls", "bench stalls"),
        ("predict", "run"),
    ] {
        let output = lab(&Vec::from_iter(old.split(' '))).arg("--help").output().unwrap();
        let is_new = text(&output).contains(&format!("Usage: decant-lab {new} "));
        assert!(output.status.success() && is_new, "{}", text(&output));
    }
}
