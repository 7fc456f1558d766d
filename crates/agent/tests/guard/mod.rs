//! A source's agent that dies or stands still in the handover, and stays so.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_api::agent::Outgoing;
use decant_api::{Failure, VmOutcome, VmState};
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Host, until};
use crate::{hosts, plan, ram, spec, states};

fn last_call(host: &Host) -> String {
    fs::read_to_string(host.home("vm").join("call")).unwrap_or_default()
}

async fn until_call(host: &Host, call: &str) {
    until(async || (last_call(host) == call).then_some(())).await
}

/// Starts a move, and returns when one of its VMMs is in `call`, with what lets that go on.
async fn move_until(a: &Host, b: &Host, call: &str, id: u64) -> impl FnOnce() + use<> {
    let vm = a.report_when(|it| states(it) == [VmState::Running]).await.vms.remove(0);
    let mut outgoing: Outgoing = plan(id, &vm, a, b);
    outgoing.attempt.parameters.max_downtime_ms = 60_000;
    b.api.incoming(&outgoing.attempt).await.unwrap();
    let host = if matches!(call, "pause" | "save") { a } else { b };
    let hold = host.home("vm").join(format!("hold-{call}"));
    fs::write(&hold, "").unwrap();
    a.api.outgoing(&outgoing).await.unwrap();
    until_call(host, call).await;
    move || _ = fs::remove_file(hold)
}

async fn failure(host: &Host, id: u64) -> Failure {
    let find = async || {
        let mut migrations = host.api.report().await.ok()?.migrations.into_iter();
        migrations.find(|it| it.id.0 == id)?.failure
    };
    until(find).await
}

fn guard_pids(host: &Host) -> Vec<Pid> {
    let is_its_guard = |environment: String| {
        environment.contains("DECANT_GUARD=")
            && environment.contains(host.path("memory").to_str().unwrap())
    };
    let processes = fs::read_dir("/proc").unwrap().flatten();
    processes
        .filter(|it| fs::read_to_string(it.path().join("environ")).is_ok_and(is_its_guard))
        .filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?))
        .collect()
}

fn guards(host: &Host) -> usize {
    guard_pids(host).len()
}

const MARKER: &str = "trusted.decant.step";
const COMMITTED: u8 = 2;
const STAYED: u8 = 4;

/// Returns the epoch of the attempt.
async fn until_taken_back(host: &Host) -> u64 {
    let (file, read) = (ram(host), |file| {
        let mut marker = [0; 9];
        fgetxattr(file, MARKER, &mut marker).unwrap();
        (marker[8] == STAYED).then(|| u64::from_le_bytes(*marker.first_chunk().unwrap()))
    });
    until(async || read(&file)).await
}

#[tokio::test]
async fn c5_the_guest_runs_again_though_its_agent_stays_dead() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    a.api.start_vm(&spec("vm", 2)).await.unwrap();
    for (id, call) in (1..).zip(["pause", "save", "load"]) {
        let go_on = move_until(&a, &b, call, id).await;
        a.kill_agent();
        go_on();
        until_call(&a, "resume").await;
        until(async || (guards(&a) == 0).then_some(())).await;
        a.restart().await;
        assert_eq!(failure(&a, id).await.vm_outcome, VmOutcome::Stayed);
        assert_eq!(failure(&b, id).await.vm_outcome, VmOutcome::Stayed);
        b.until_bare().await;
    }
}

/// At `load`, the agent wakes to the destination's word that it may commit.
#[tokio::test]
async fn c5_the_guest_runs_again_while_its_agent_is_frozen_and_is_not_handed_over_afterwards() {
    let ([a, b], _certs) = hosts(["a", "b"]).await;
    a.api.start_vm(&spec("vm", 2)).await.unwrap();
    for (id, call) in (1..).zip(["pause", "save", "load"]) {
        let go_on = move_until(&a, &b, call, id).await;
        kill_process(a.agent_pid(), Signal::STOP).unwrap();
        let stat = || fs::read_to_string(format!("/proc/{}/stat", a.agent_pid())).unwrap();
        until(async || stat().contains(") T ").then_some(())).await;
        go_on();
        until_call(&a, "resume").await;
        kill_process(a.agent_pid(), Signal::CONT).unwrap();
        assert_eq!(failure(&a, id).await.vm_outcome, VmOutcome::Stayed);
        assert_eq!(failure(&b, id).await.vm_outcome, VmOutcome::Stayed);
        b.until_bare().await;
        a.report_when(|report| states(report) == [VmState::Running]).await;
        assert_eq!((last_call(&a).as_str(), guards(&a)), ("resume", 0));
    }
}

#[tokio::test]
async fn c5_a_committed_guest_is_left_paused() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let go_on = move_until(&a, &b, "resume", 1).await;
    assert_eq!(guards(&a), 1);
    kill_process(a.agent_pid(), Signal::STOP).unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    a.kill_agent();
    until(async || (guards(&a) == 0).then_some(())).await;
    assert_eq!(last_call(&a), "save");
    go_on();
    a.restart().await;
    b.report_when(|report| states(report) == [VmState::Running]).await;
    a.until_bare().await;
}

/// The lock stands for a guard that is in the middle of taking the guest back.
#[tokio::test]
async fn c5_a_commit_that_the_marker_refuses_is_not_told() {
    let ([a, b], _certs) = hosts(["a", "b"]).await;
    a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let (go_on, file) = (move_until(&a, &b, "load", 1).await, ram(&a));
    file.lock().unwrap();
    go_on();
    let failure = failure(&a, 1).await;
    assert!(failure.message.contains("cannot mark the commit"), "{failure:?}");
    until_call(&a, "resume").await;
    b.until_bare().await;
}

/// The VMM is busy, so the guard's connections wait in its queue, and the thawed agent's comes between
/// them. The agent keeps that one, and what is behind it is served only when the agent dies.
#[tokio::test]
async fn c5_a_guard_leaves_no_request_behind_that_would_resume_a_later_move() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let go_on = move_until(&a, &b, "pause", 1).await;
    kill_process(a.agent_pid(), Signal::STOP).unwrap();
    until_taken_back(&a).await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    kill_process(a.agent_pid(), Signal::CONT).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    go_on();
    assert_eq!(failure(&a, 1).await.vm_outcome, VmOutcome::Stayed);
    b.until_bare().await;

    let _go_on = move_until(&a, &b, "resume", 2).await;
    a.kill_agent();
    until(async || (guards(&a) == 0).then_some(())).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(last_call(&a), "save", "the guest runs on both hosts");
}

/// An agent of an earlier release does not end the guard. The marker stands for its next move.
#[tokio::test]
async fn c5_a_guard_that_has_waited_for_the_vmm_spares_a_later_move() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let go_on = move_until(&a, &b, "pause", 1).await;
    a.kill_agent();
    let later = [&(until_taken_back(&a).await + 1).to_le_bytes()[..], &[COMMITTED]].concat();
    fsetxattr(ram(&a), MARKER, &later, XattrFlags::empty()).unwrap();
    go_on();
    until(async || (guards(&a) == 0).then_some(())).await;
    assert_eq!(last_call(&a), "pause");
}

#[tokio::test]
async fn c5_a_guard_that_is_frozen_as_it_steps_in_does_not_keep_its_agent_from_the_vmm() {
    let ([a, b], _certs) = hosts(["a", "b"]).await;
    a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let go_on = move_until(&a, &b, "pause", 1).await;
    kill_process(a.agent_pid(), Signal::STOP).unwrap();
    until_taken_back(&a).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    kill_process(guard_pids(&a)[0], Signal::STOP).unwrap();
    kill_process(a.agent_pid(), Signal::CONT).unwrap();
    go_on();
    until_call(&a, "resume").await;
    until(async || (guards(&a) == 0).then_some(())).await;
}

/// A cgroup for an agent, as systemd makes, in a slice of the test's own.
struct Service {
    slice: PathBuf,
}

impl Service {
    fn new() -> Self {
        let mounts = fs::read_to_string("/proc/self/mounts").unwrap();
        let top = mounts.lines().find(|it| it.contains(" cgroup2 ")).expect("cgroup v2 is mounted");
        let top = Path::new(top.split(' ').nth(1).unwrap());
        let slice = top.join(format!("decant-test-{}", std::process::id()));
        fs::create_dir_all(slice.join("agent")).unwrap();
        Self { slice }
    }

    fn file(&self, name: &str) -> PathBuf {
        self.slice.join("agent").join(name)
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = fs::write(self.slice.join("cgroup.kill"), "1");
        for cgroup in ["agent", "decant-guards", ""].map(|it| self.slice.join(it)) {
            for _ in 0..1000 {
                if fs::remove_dir(&cgroup).is_ok() || !cgroup.exists() {
                    break;
                }
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }
}

#[tokio::test]
async fn a_guard_outlives_the_kill_or_freeze_of_its_agents_whole_service() {
    for order in ["cgroup.kill", "cgroup.freeze"] {
        let ([a, b], _certs) = hosts(["a", "b"]).await;
        a.api.start_vm(&spec("vm", 2)).await.unwrap();
        let service = Service::new();
        fs::write(service.file("cgroup.procs"), a.agent_pid().to_string()).unwrap();
        let go_on = move_until(&a, &b, "save", 1).await;
        fs::write(service.file(order), "1").unwrap();
        go_on();
        until_call(&a, "resume").await;
    }
}

#[tokio::test]
#[should_panic(expected = "the guest stays paused")]
async fn known_issue_c5_a_guard_that_is_killed_with_its_agent_resumes_nothing() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let go_on = move_until(&a, &b, "save", 1).await;
    let [guard] = guard_pids(&a)[..] else { panic!("not one guard") };
    for signal in [Signal::STOP, Signal::KILL] {
        kill_process(guard, signal).unwrap();
        a.kill_agent();
    }
    go_on();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(last_call(&a), "resume", "the guest stays paused");
}
