//! Commands that wait for a drain or a rollout.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::site::Site;

#[test]
fn a_waiting_command_does_not_take_anothers_end_for_its_own() {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    let mut command = site.command("rollout start --timeout 60s");
    let mut waiting = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(waiting.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(said.any(|line| line.contains("handed over")));
    kill_process(Pid::from_child(&waiting), Signal::STOP).unwrap();

    site.kill("controller");
    std::fs::remove_file(site.path("store")).unwrap();
    site.launch("controller");
    site.expect_soon("rollout start", "finished");
    kill_process(Pid::from_child(&waiting), Signal::CONT).unwrap();
    assert!(said.any(|line| line.contains("another rollout has replaced this one")));
    assert_eq!(waiting.wait().unwrap().code(), Some(1));
}

#[test]
fn a_waiting_command_whose_work_is_forgotten_does_not_blame_its_input() {
    let mut site = Site::start();
    site.launch("agent");
    site.expect("host add a IP:7401", 0, "open");
    let mut command = site.command("rollout start --timeout 60s");
    let mut waiting = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(waiting.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(said.any(|line| line.contains("handed over")));
    kill_process(Pid::from_child(&waiting), Signal::STOP).unwrap();

    site.kill("controller");
    std::fs::remove_file(site.path("store")).unwrap();
    site.launch("controller");
    site.expect_soon("host list", "NAME");
    kill_process(Pid::from_child(&waiting), Signal::CONT).unwrap();
    assert!(said.any(|line| line.contains("it is not known how the work has ended")));
    assert_eq!(waiting.wait().unwrap().code(), Some(1));
}
