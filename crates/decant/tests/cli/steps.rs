//! A real agent runs its steps, and a real controller its gate and event hooks. No step here reboots anything.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use crate::site::Site;

const START: &str = "rollout start --kernel 99.1+x --reboot kexec";

/// Each step notes its run, and then runs its part of `cases`, which is that of a shell's `case`.
fn with_steps(cases: &str) -> Site {
    let mut site = Site::start();
    let (program, directory) = (site.path("step"), site.path(""));
    let note = "echo $1 $DECANT_KERNEL >>runs";
    site.write("step", &format!("#!/bin/sh\ncd {directory:?}; {note}\ncase $1 in {cases} esac"));
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    let steps = ["install", "kexec", "reboot", "confirm"]
        .map(|step| format!("{step} = [{program:?}, '{step}']\n"));
    let table =
        format!("[steps]\nrecords = {:?}\n{}[vmm.mine]", site.path("records"), steps.concat());
    site.mistype("agent.toml", "[vmm.mine]", &table);
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    site
}

fn await_text(site: &Site, file: &str, words: &str) -> String {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let text = fs::read_to_string(site.path(file)).unwrap_or_default();
        if text.contains(words) {
            return text;
        }
        assert!(Instant::now() < deadline, "{file} lacks {words}: {text}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_step_runs_once_though_its_agent_and_its_controller_are_killed() {
    let mut site = with_steps(
        "kexec) echo loading; until [ -e go ]; do sleep 0.05; done; exit 1;; reboot) echo no GRUB >&2; exit 2;;",
    );
    site.expect(&format!("{START} --no-doctor --no-wait"), 0, "running");
    site.expect_soon("rollout status", "to reboot it\n    | loading");
    for daemon in ["agent", "controller"] {
        site.kill(daemon);
        site.launch(daemon);
    }
    site.expect_soon("rollout status", "to reboot it\n    | loading");
    site.write("go", "");
    site.expect_soon("rollout status", "finished: 0 of 1 hosts patched");
    let runs = await_text(&site, "runs", "confirm");
    assert_eq!(runs, "install 99.1+x\nkexec 99.1+x\nreboot 99.1+x\nconfirm\n");
    for command in ["rollout status", "report --summary"] {
        site.expect(command, 0, "`reboot` step ended with exit status 2\n    | no GRUB");
        site.expect(command, 0, "0 VMs on 1 host are not on 99.1+x");
    }
    site.expect_soon("host list --state open", "\na ");
}

#[test]
fn an_agent_that_was_told_to_reboot_takes_no_vm_whatever_its_controller_has_forgotten() {
    let mut site = with_steps("confirm) [ -e go ];;");
    site.expect(&format!("{START} --no-wait"), 0, "running");
    site.expect_soon("rollout status", "it has not rebooted");
    site.kill("agent");
    site.kill("controller");
    fs::remove_file(site.path("store")).unwrap();
    site.launch("agent");
    site.launch("controller");
    site.expect_soon("host add a IP:7401", "host a");
    site.expect_soon("host list", "host confirm");
    site.expect_soon("host confirm", "is complete");
    site.run("host uncordon a");
    site.expect_soon("host list", "its kernel is on trial");
    site.write("go", "");
    site.expect_soon("host list --state open", "\na ");
}

#[test]
fn a_step_that_another_user_could_change_is_not_run() {
    let site = with_steps("");
    fs::set_permissions(site.path("step"), Permissions::from_mode(0o757)).unwrap();
    assert!(site.run("doctor --agent-config agent.toml").1.contains("another user could change"));
    site.expect_soon(START, "another user could change");
    assert!(!site.path("runs").exists());
}

#[test]
fn a_host_with_no_steps_is_refused_and_its_kernel_is_listed() {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    for more in ["", " --dry-run --patch-time 1m"] {
        site.expect(&format!("{START}{more}"), 2, "cannot patch themselves: `a`");
    }
    let kernel = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap().trim().to_owned();
    site.expect("host list --not-on 99", 0, &kernel);
    site.expect("host list --not-on 99", 0, "0 VMs on 1 host are not on 99");
    site.expect(&format!("host list --not-on {kernel}"), 0, "every host is on");
}

#[test]
fn a_gate_holds_a_rollout_and_a_hook_gets_each_event_and_shows_its_lines() {
    let mut site = Site::start();
    let config = fs::read_to_string(site.path("controller.toml")).unwrap();
    let hooks = [
        ("gate", "[ -e healthy ] || { echo HEALTH_WARN; exit 1; }"),
        ("patch", "echo disk full >&2; exit 1"),
        ("event", "[ -e failed-once ] && cat >>events || ! touch failed-once"),
    ];
    let hooks = hooks.map(|(name, script)| format!("\n{name}_hook = ['sh', '-c', '{script}']"));
    site.write("controller.toml", &(config + &hooks.concat()));
    site.kill("controller");
    site.launch("controller");
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    site.expect("rollout start --no-wait", 0, "running");
    site.expect_soon("rollout status", "the gate hook ended with exit status: 1 (HEALTH_WARN)");
    site.expect("rollout status", 0, "0 out");
    site.write("healthy", "");
    site.expect_soon("rollout status", "exit status: 1\n    | disk full");

    let events = await_text(&site, "events", r#""state":"finished""#);
    let number = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["number"].as_u64();
    assert!(
        events.lines().map(number).zip(1..).all(|(number, next)| number == Some(next)),
        "{events}"
    );
}
