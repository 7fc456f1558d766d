//! The controller over many stand-ins for agents, and when it is too busy to hear them.

use decant_api::controller::MigrateVm;
use decant_lab::clock;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{boot, eventually, fleet, lab, migrate, sandboxed, text, two_hosts};

#[test]
fn a_rollout_over_stand_ins_outlasts_a_cut_rack_and_its_leader() {
    let words = "scale --hosts 200 --speed 8 --dry-run --json";
    let output = lab(&Vec::from_iter(words.split(' '))).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["false_unreachable"], 0);
    let figures = "slot_to_order_p99_s status_p99_s takeover_s controller_cores controller_peak_mib \
                   dry_run_s moves reboots";
    for key in figures.split_whitespace() {
        assert!(report[key].as_f64().is_some_and(|it| it > 0.0), "{key}: {report}");
    }
    // With 8,000 VMs, each of those had two pages.
    assert!(report["calls"]["vm list"]["count"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_controller_that_has_stood_still_blames_only_the_host_that_is_gone() {
    sandboxed(|| {
        let testbed = boot(fleet(&two_hosts(10.0, "guest = { memory_mib = 8 }")));
        let controller = &testbed.control.controllers[0];
        let pid = Pid::from_raw(controller.pid().unwrap() as i32).unwrap();
        let blames = |host: &str| {
            let log = std::fs::read_to_string(controller.log()).unwrap();
            log.contains(&format!("unreachable host=\"{host}\""))
        };
        // By the end of this, each agent has hung up for want of an answer to its ping.
        let stand_still = |meanwhile: &dyn Fn()| {
            kill_process(pid, Signal::STOP).unwrap();
            meanwhile();
            clock::sleep(7.0);
            kill_process(pid, Signal::CONT).unwrap();
        };
        stand_still(&|| {});
        migrate(&testbed, &MigrateVm::default());
        assert!(!blames("a") && !blames("b"));

        stand_still(&|| assert!(testbed.hosts[0].agent.kill().unwrap()));
        eventually("the dead agent to be noticed", || blames("a"));
        assert!(!blames("b"));
    });
}
