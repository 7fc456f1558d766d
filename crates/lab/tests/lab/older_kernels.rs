//! Moves by the methods for Linux 6.1, whose write faults wait for the agent. The agents only pretend
//! to run on it; `kinds` and `paging` have tests on the real one.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use decant_api::Milestone::{Copying, Paused, Resumed};
use decant_api::controller::MigrateVm;
use decant_api::{Migration, Parameters, Phase, Postcopy};
use decant_lab::libvirt::strikes::Side::{Destination, Source};
use decant_lab::libvirt::strikes::{Action, Strike, Trial};
use decant_lab::libvirt::{self, Domain, Kind, faults};
use decant_lab::qemu::{self, to_and_fro};
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::Testbed;
use decant_lab::workload::Kind::AgentCrash;
use decant_lab::{clock, guest, run, verdict};
use decant_memory::PRETEND_KERNEL;
use rustix::process::{Pid, Signal, kill_process};

use crate::qemu::{TWO_HOSTS, has_kvm, in_sandbox};
use crate::support::{PATIENCE, eventually, fleet, migrate, options, sandboxed, two_hosts};

/// It has 16,384 pages, and writes too slowly to have dirtied most of those that were sent.
const WRITER: &str = "guest = { memory_mib = 64, group = [{ rate = 1000, write = 1 }] }";

fn pretend(testbed: &Testbed) {
    for host in &testbed.hosts {
        host.agent.set_variable(PRETEND_KERNEL, "6.1");
        if host.agent.pid().is_some() {
            (host.kill_agent().unwrap().heal)().unwrap();
        }
    }
}

/// Returns early in a precopy that takes over ten seconds.
fn in_precopy() -> Arc<Testbed> {
    let testbed = Testbed::without_agents(fleet(&two_hosts(1.0, WRITER)), options()).unwrap();
    pretend(&testbed);
    testbed.start_agents().unwrap();
    testbed.boot().unwrap();
    let parameters = Parameters { bandwidth: Some(6 << 20), ..Parameters::default() };
    let order = MigrateVm { destination: None, parameters: Some(parameters) };
    testbed.order_move("vm", &order).unwrap();
    eventually("pages to be sent", || first_move(&testbed).stats.sent_bytes > 4 << 20);
    testbed
}

fn first_move(testbed: &Testbed) -> Migration {
    testbed.insist(async |api| api.migrations().await).unwrap().remove(0)
}

/// So many that the guest's one writer must have met protected pages.
fn await_writes() {
    let ledger = || fs::read(guest::directory(Path::new(DIRECTORY), "vm").join("ledger")).unwrap();
    let before = ledger();
    eventually("the guest to go on writing", || {
        ledger().chunks(16).zip(before.chunks(16)).filter(|(now, then)| now != then).count() > 3000
    });
}

fn guard(testbed: &Testbed) -> Option<Pid> {
    let name = |pid: &Pid| fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
    testbed.host("a").processes().unwrap().into_iter().find(|it| name(it) == "decant-guard\n")
}

fn assert_ends(testbed: &Testbed, phase: Phase) {
    eventually("the move to end", || first_move(testbed).phase.is_over());
    assert_eq!(first_move(testbed).phase, phase, "{:?}", first_move(testbed).failure);
    assert_eq!(run::settle(testbed, clock::now() + PATIENCE).unwrap(), []);
    if phase != Phase::Completed {
        migrate(testbed, &MigrateVm { destination: Some("b".into()), parameters: None });
    }
    testbed.check_pages();
    assert_eq!(verdict::violations(&testbed.fleet, &testbed.log.read()), []);
}

#[test]
fn a_guest_writes_on_while_its_agent_is_frozen_and_no_write_is_lost() {
    sandboxed(|| {
        let testbed = in_precopy();
        let agent = Pid::from_raw(testbed.host("a").agent.pid().unwrap() as i32).unwrap();
        kill_process(agent, Signal::STOP).unwrap();
        await_writes();
        kill_process(agent, Signal::CONT).unwrap();
        assert_ends(&testbed, Phase::Completed);
    });
}

#[test]
fn a_guest_writes_on_once_its_agent_has_died_and_its_guard_has_left() {
    sandboxed(|| {
        let testbed = in_precopy();
        let killed = testbed.host("a").kill_agent().unwrap();
        eventually("the guard to leave", || guard(&testbed).is_none());
        await_writes();
        (killed.heal)().unwrap();
        assert_ends(&testbed, Phase::Failed);
    });
}

#[test]
fn known_issue_k53_writes_wait_for_the_next_agent_if_the_guard_dies_too() {
    sandboxed(|| {
        let testbed = in_precopy();
        let guard = guard(&testbed).unwrap();
        kill_process(guard, Signal::STOP).unwrap();
        let killed = testbed.host("a").kill_agent().unwrap();
        kill_process(guard, Signal::KILL).unwrap_or_default();
        let threads = format!("/proc/{}/task", testbed.log.read().vms["vm"].copies[0].hello.pid);
        eventually("a write to wait", || {
            let place = |it: fs::DirEntry| fs::read_to_string(it.path().join("wchan")).ok();
            let mut places = fs::read_dir(&threads).unwrap().flatten().filter_map(place);
            places.any(|place| place == "handle_userfault")
        });
        (killed.heal)().unwrap();
        await_writes();
        assert_ends(&testbed, Phase::Failed);
    });
}

#[test]
fn a_kvm_guest_moves_to_and_fro() {
    in_sandbox(|options| {
        let rig = qemu::Rig::start(TWO_HOSTS, 10.0, options)?;
        pretend(&rig.testbed);
        if has_kvm(&rig) {
            let report = to_and_fro(&rig, qemu::Guest::Metal, 512, 2);
            assert!(report.ok && report.remote_faults > 0, "{report}");
        }
        Ok(())
    });
}

/// Its RAM is anonymous until a move completes, and shared from then on.
#[test]
fn a_domain_with_a_balloon_outlives_its_agents_with_either_kind_of_ram() {
    in_sandbox(|options| {
        let trial = |(side, step)| {
            let action = Action::Fault(AgentCrash);
            let strike = Strike { action, side, step: Some(step), delay: 0.0, length: 0.2 };
            Trial { postcopy: Postcopy::Force, strikes: vec![strike] }
        };
        let trials =
            [(Source, Copying), (Source, Resumed), (Source, Paused), (Destination, Resumed)];
        let domains = Vec::from_iter((0..5).map(|number| Domain::typical(number, Kind::Ballooned)));
        let rig = libvirt::Rig::start_for(2, 0.4, &domains, options)?;
        pretend(&rig.testbed);
        let summary = faults::run(&rig, &trials.map(trial), domains);
        assert!(summary.ok && summary.faults_fired == 4 && summary.completed >= 2, "{summary}");
        Ok(())
    });
}

#[test]
#[ignore = "it takes minutes; `make paging` runs it"]
fn a_domain_with_two_queues_outlives_either_agent_in_precopy_and_in_postcopy() {
    in_sandbox(|options| crate::kinds::outlives_agents(Kind::Multiqueue, options, pretend));
}
