//! The soak test for separate machines, on this one: its hosts share only loopback, and each has its own clock.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use nix::sched::{CloneFlags, unshare};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{LAB, eventually, lab, sandboxed, text};

const ACCESS: [&str; 4] = ["--controller", "127.0.0.1:7400", "--certs", "certs"];
const CONTROLLER: &str = "listen = '127.0.0.1:7400'\ncerts = 'certs/controller'\nstore = 'store'";

fn decant() -> Command {
    Command::new(Path::new(LAB).with_file_name("decant"))
}

/// Each start is a new boot, with a clock that is hours from any other.
fn power_on(host: u32, hours: u32) -> Child {
    let mut command = Command::new("unshare");
    command.args(["--time", "--fork", "--kill-child", "--monotonic", &(hours * 3600).to_string()]);
    command.args([LAB, "soak", "host", "--capacity-mib", "32", "--reboot-s", "1"]).args(ACCESS);
    command.args(["--name", &format!("h{host}"), "--disk", &format!("disk{host}")]);
    command.args(["--listen", &format!("127.0.0.1{host}:7401")]);
    command.stderr(Stdio::null()).spawn().unwrap()
}

fn power_off(host: &mut Child) {
    host.kill().unwrap();
    host.wait().unwrap();
    thread::sleep(Duration::from_secs(1));
}

fn is_rolling_out() -> bool {
    let mut status = decant();
    status.args(["rollout", "status", "--certs", "certs/operator"]).args(&ACCESS[..2]);
    status.output().unwrap().status.success()
}

/// Enters a new directory and network, and makes certificates for `h0` to `h3`.
#[expect(clippy::zombie_processes, reason = "it ends with the sandbox")]
fn start_controller() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    std::env::set_current_dir(&directory).unwrap();
    unshare(CloneFlags::CLONE_NEWNET).unwrap();
    assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
    let names = (0..4).map(|host| format!("--host=h{host}"));
    assert!(
        decant()
            .args(["certs", "init", "--dir", "certs"])
            .args(names)
            .output()
            .unwrap()
            .status
            .success()
    );
    fs::write("controller.toml", CONTROLLER).unwrap();
    let mut controller = decant();
    controller.args(["controller", "--config", "controller.toml"]);
    controller.stderr(Stdio::null()).spawn().unwrap();
    directory
}

#[test]
fn a_run_outlasts_a_power_loss_and_a_new_disk_and_its_records_cannot_be_forged() {
    sandboxed(|| {
        let _directory = start_controller();
        let mut hosts = [0, 1, 2, 3].map(|host| power_on(host, 1 + host));

        let addresses = [0, 1, 2, 3].map(|host| format!("h{host}=127.0.0.1{host}:7401")).join(",");
        let mut run =
            lab(&["soak", "multi-host", "--hosts", &addresses, "--record", "record", "--json"]);
        run.args([
            "--vms-mib",
            "4,2,2",
            "--seed",
            "1",
            "--seconds",
            "15",
            "--postcopy-timeout-s",
            "5",
        ]);
        run.arg("--churn=100").args(ACCESS).stdout(Stdio::piped()).stderr(Stdio::piped());
        let run = run.spawn().unwrap();
        eventually("the first rollout", is_rolling_out);
        power_off(&mut hosts[3]);
        hosts[3] = power_on(3, 5);
        thread::sleep(Duration::from_secs(4));
        power_off(&mut hosts[0]);
        fs::remove_dir_all("disk0").unwrap();
        hosts[0] = power_on(0, 6);

        let output = run.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", text(&output));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let count = |key: &str| report[key].as_u64().unwrap();
        // A host that loses its power just after its patch has rightly failed. No other may.
        let relapsed: Vec<String> = serde_json::from_value(report["relapsed"].clone()).unwrap();
        assert!(["", "h0", "h3", "h0h3", "h3h0"].contains(&&*relapsed.concat()), "{report}");
        let patched = count("patched") + relapsed.len() as u64;
        assert!(count("faults") >= 2 && patched >= 4 && count("pages_swept") > 0, "{report}");
        assert!(fs::read_to_string("record/timeline.txt").unwrap().contains(r#"Erased("h0")"#));

        for (from, to, violation) in [
            (r#""steps":1"#, r#""steps":2"#, "promises 1 or 2"),
            (r#""turn":2}"#, r#""turn":1}"#, "promise 6"),
        ] {
            let traces = fs::read_dir("record").unwrap().map(|file| file.unwrap().path());
            for trace in traces.filter(|path| path.extension() == Some("trace".as_ref())) {
                let forged = fs::read_to_string(&trace).unwrap().replace(from, to);
                fs::write(trace, forged).unwrap();
            }
            let output = lab(&["soak", "check", "record"]).output().unwrap();
            assert!(
                !output.status.success() && text(&output).contains(violation),
                "{}",
                text(&output)
            );
        }
    });
}

#[test]
#[expect(clippy::zombie_processes, reason = "they end with the sandbox")]
fn the_hosts_of_one_machine_reboot_one_by_one_and_lose_their_power_together() {
    sandboxed(|| {
        let _directory = start_controller();
        let machine = |names: &str, address: &str| {
            let mut command = lab(&["soak", "host", "--capacity-mib=4", "--reboot-s=1"]);
            command.args(["--name", names, "--disk", names, "--listen", address]).args(ACCESS);
            command.stderr(Stdio::null()).spawn().unwrap()
        };
        let _steady = machine("h0,h1", "127.0.0.10:7401");
        let mut struck = machine("h2,h3", "127.0.0.11:7401");
        let hosts = "h0=127.0.0.10:7401,h1=127.0.0.10:7403,h2=127.0.0.11:7401,h3=127.0.0.11:7403";
        let mut run = lab(&["soak", "multi-host", "--hosts", hosts, "--record=record", "--json"]);
        run.args(["--vms-mib=2", "--seed=1"]).args(ACCESS);
        let run = run.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        eventually("the rollout", is_rolling_out);
        power_off(&mut struck);
        let _back = machine("h2,h3", "127.0.0.11:7401");

        let output = run.wait_with_output().unwrap();
        let report: Value =
            serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}", text(&output)));
        assert_eq!((&report["violations"], &report["patched"]), (&json!([]), &json!(4)));
    });
}
