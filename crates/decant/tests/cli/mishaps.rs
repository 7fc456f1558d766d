//! Logs and outputs that cannot be written, frozen daemons, and commands that were cut short.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};

use crate::site::Site;

fn full() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

fn serves_with_log(log: impl Into<Stdio>) {
    let mut site = Site::start();
    site.launch_with_log("agent", log);
    site.run("host add a IP:7401");
    site.expect_soon("host list --json", r#""reachable": true"#);
}

#[test]
fn a_log_that_cannot_be_written_stops_no_daemon() {
    serves_with_log(full());
}

#[test]
fn a_command_that_the_log_cannot_take_is_spooled_and_logged_later() {
    let mut site = Site::start();
    site.kill("controller");
    site.launch_with_log("controller", full());
    site.expect_soon("host list --json", "[]");
    site.run("host add a IP:7401");
    site.kill("controller");
    site.launch_with_log("controller", File::create(site.path("log")).unwrap());
    site.expect_soon("host list --json", r#""name": "a""#);
    site.run("host cordon a");
    let [log, spool] =
        ["log", "controller.audit"].map(|it| fs::read_to_string(site.path(it)).unwrap());
    let asked =
        log.lines().filter(|it| it.contains("audit: asked") && it.contains("PUT /v2/hosts/a"));
    assert_eq!((asked.count(), &*spool), (1, ""), "{log}");
}

/// To open a pipe that nobody reads hangs as a disk does.
#[test]
fn an_agent_starts_though_the_disk_of_its_audit_spool_hangs() {
    let mut site = Site::start();
    rustix::fs::mkfifoat(rustix::fs::CWD, site.path("agent.audit"), 0o600.into()).unwrap();
    site.launch_with_log("agent", Stdio::null());
    site.run("host add a IP:7401");
    site.expect_soon("host list --json", r#""reachable": true"#);
}

#[test]
fn no_command_is_carried_out_while_the_audit_trail_cannot_be_written() {
    let mut site = Site::start();
    site.kill("controller");
    File::create(site.path("controller.audit")).unwrap().set_len(2 << 20).unwrap();
    site.launch_with_log("controller", full());
    site.expect_soon("host list --json", "[]");
    site.expect("host add a IP:7401", 4, "cannot be recorded");
    let (code, hosts) = site.run("host list --json");
    assert_eq!(code, 0, "{hosts}");
    assert!(!hosts.contains(r#""name": "a""#), "a command was carried out with no record");
}

#[test]
fn a_log_that_blocks_stops_no_daemon() {
    let (_unread, mut log) = std::io::pipe().unwrap();
    fcntl_setfl(&log, OFlags::NONBLOCK).unwrap();
    while log.write(&[0]).is_ok() {}
    fcntl_setfl(&log, OFlags::empty()).unwrap();
    serves_with_log(log);
}

#[test]
fn an_error_that_cannot_be_printed_keeps_its_exit_code() {
    let status = Site::start().command("vm destroy ghost --if-failed").stderr(full()).status();
    assert_eq!(status.unwrap().code(), Some(2));
}

#[test]
fn a_result_that_cannot_be_printed_is_a_failure() {
    let status = Site::start().command("vm list --json").stdout(full()).status();
    assert_eq!(status.unwrap().code(), Some(1));
}

#[test]
fn a_mistyped_command_makes_no_authority() {
    let site = Site::start();
    site.expect("certs rotate", 2, "unrecognized subcommand");
    assert!(!site.path("rotate").exists());
}

#[test]
fn a_renewal_that_was_interrupted_can_be_repeated() {
    let site = Site::start();
    site.copy("certs/hosts/b/key.pem", "certs/hosts/a/key.pem");
    site.expect("certs renew --dir certs", 0, "made certs/hosts/a");
}

#[test]
fn the_doctor_fails_a_frozen_agent() {
    let mut site = Site::start();
    let agent = site.launch_with_log("agent", Stdio::null());
    site.run("host add a IP:7401");
    site.expect_soon("host list --json", r#""reachable": true"#);
    site.expect("host remove a", 0, "removed");
    kill_process(Pid::from_raw(agent.try_into().unwrap()).unwrap(), Signal::STOP).unwrap();
    site.expect("doctor --agent-config agent.toml", 1, "does not answer");
}

/// The controller still reaches it, as it does one whose certificate has expired since they met.
#[test]
fn the_doctor_fails_a_host_that_missed_a_step_of_the_authoritys_rotation() {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    site.copy("certs", "authority");
    site.expect("certs rotate-ca --dir authority", 0, "");
    site.copy("authority/controller", "certs/controller");
    site.expect("certs renew --dir authority", 0, "");
    site.expect_soon("host list --json --certs authority/operator", r#""reachable": true"#);
    site.expect("doctor --certs authority/operator", 1, "does not trust our certificate");
}

#[test]
fn only_the_controller_can_lock_its_store() {
    let site = Site::start();
    site.expect("host list", 0, "");
    assert_eq!(fs::metadata(site.path("store")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn the_doctor_fails_a_host_that_others_would_look_for_on_loopback() {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    site.expect("host add b 0.0.0.0:1", 4, "was added");
    site.expect("doctor", 1, "other hosts cannot reach it");
}

#[test]
fn the_list_and_the_doctor_tell_of_a_capacity_that_is_not_yet_believed() {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    site.kill("agent");
    site.mistype("agent.toml", "capacity_mib = 64", "capacity_mib = 72");
    site.launch("agent");
    for command in ["host list", "doctor"] {
        site.expect_soon(command, "if that is true, say `decant host add a ");
    }
    site.expect("host add a IP:7401", 0, "open");
    site.expect("host list --json", 0, r#""capacity_mib": 72"#);
}

#[test]
fn events_that_cannot_be_printed_as_they_come_are_a_failure() {
    let status = Site::start().command("events --follow").stdout(full()).status();
    assert_eq!(status.unwrap().code(), Some(1));
}

#[test]
fn a_controller_whose_name_is_not_found_keeps_no_command_from_the_others() {
    let site = Site::start();
    // No resolver is asked about a name with an empty label.
    site.expect("host list --controller no..name:7400,IP:7400", 0, "");
    site.expect("host list --controller no..name:7400", 4, "no..name:7400: its name was not found");
    site.expect("sample-config agent --controller=", 0, "");
}
