//! A throttle never outlives its agent, which is a third process here.

use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use decant_vmm::{Kind, Vmm};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::Home;

const HOME: &str = "THROTTLED_HOME";

#[test]
#[ignore = "the agent that the other tests launch"]
fn agent() {
    let home = PathBuf::from(env::var_os(HOME).unwrap());
    let vmm = Kind::Process.reattach(&home, &home.join("ram")).unwrap();
    let _throttle = vmm.throttle(99).unwrap();
    eprintln!("throttling");
    // Until it is killed, or the test has gone.
    std::io::stdin().lines().next();
}

struct Agent(Child);

impl Agent {
    fn start(home: &Home) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--ignored", "--nocapture", "--exact", "throttle::agent"]);
        command.env(HOME, home.0.path()).stdin(Stdio::piped()).stdout(Stdio::null());
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(child.stderr.take().unwrap()).lines().next();
        assert_eq!(said.unwrap().unwrap(), "throttling");
        Self(child)
    }

    /// Returns once all its threads have stopped.
    fn freeze(&self) {
        kill_process(Pid::from_child(&self.0), Signal::STOP).unwrap();
        waitid(WaitId::Pid(Pid::from_child(&self.0)), WaitIdOptions::STOPPED).unwrap();
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// The `status` of each thread that a signal or a tracer has stopped.
fn stopped_threads(vmm: &dyn Vmm) -> Vec<String> {
    let threads = fs::read_dir(format!("/proc/{}/task", vmm.attachment().pid)).unwrap();
    let statuses = threads.map(|it| fs::read_to_string(it.unwrap().path().join("status")).unwrap());
    statuses.filter(|it| it.contains("State:\tT") || it.contains("State:\tt")).collect()
}

fn tracer_of(status: String) -> Option<Pid> {
    let pid = status.lines().find_map(|line| line.strip_prefix("TracerPid:\t"))?;
    Pid::from_raw(pid.parse().ok()?)
}

fn is_stopped(vmm: &dyn Vmm) -> bool {
    !stopped_threads(vmm).is_empty()
}

/// Looks 50 times, a millisecond apart.
fn is_ever_stopped(vmm: &dyn Vmm) -> bool {
    (0..50).any(|_| {
        thread::sleep(Duration::from_millis(1));
        is_stopped(vmm)
    })
}

fn await_state(vmm: &dyn Vmm, stopped: bool, limit: Duration) {
    let deadline = Instant::now() + limit;
    // The time is read first, so that a test that was itself held up does not fail.
    while let (now, false) = (Instant::now(), is_stopped(vmm) == stopped) {
        assert!(now < deadline, "the VMM is still {}", if stopped { "running" } else { "stopped" });
        thread::sleep(Duration::from_micros(200));
    }
}

fn await_slice(vmm: &dyn Vmm) {
    await_state(vmm, true, Duration::from_secs(60));
}

fn assert_at_full_speed_within_a_second(vmm: &dyn Vmm) {
    await_state(vmm, false, Duration::from_secs(1));
    assert!(!is_ever_stopped(vmm));
}

#[test]
fn a_throttled_vmm_still_answers_and_runs_freely_once_the_throttle_is_dropped() {
    let home = Home::new();
    let vmm = home.launch(false);
    let throttle = vmm.throttle(99).unwrap();
    await_slice(&*vmm);
    vmm.resume().unwrap();
    await_slice(&*vmm);
    drop(throttle);
    assert!(!is_ever_stopped(&*vmm));
}

#[test]
fn only_vcpus_are_stopped_and_a_vmm_that_names_none_is_not_throttled() {
    let (home, other) = (Home::new(), Home::new());
    let vmm = home.launch(false);
    let _throttle = vmm.throttle(99).unwrap();
    for _ in 0..100 {
        await_slice(&*vmm);
        let stopped = stopped_threads(&*vmm);
        assert!(stopped.iter().all(|it| it.starts_with("Name:\tvcpu")), "{stopped:?}");
    }
    let refusal = other.launch(true).throttle(50).err().unwrap().to_string();
    assert!(refusal.contains("no thread's name begins with `vcpu`"), "{refusal}");
}

#[test]
fn a_guest_that_cannot_be_traced_is_not_throttled() {
    let home = Home::new();
    let vmm = home.launch(false);
    let _debugger = vmm.throttle(99).unwrap();
    // The first tracer lets go between its slices.
    let refusal = (0..100).find_map(|_| vmm.throttle(0).err()).unwrap().to_string();
    assert!(refusal.contains("cannot stop its vCPUs with ptrace"), "{refusal}");
}

/// As when the agent's whole cgroup is frozen.
#[test]
fn a_guest_runs_on_while_the_tracer_is_frozen_too_and_is_throttled_again_after_the_thaw() {
    let home = Home::new();
    let vmm = home.launch(false);
    let agent = Agent::start(&home);
    for _ in 0..5 {
        let tracer = loop {
            await_slice(&*vmm);
            if let Some(tracer) = stopped_threads(&*vmm).pop().and_then(tracer_of) {
                break tracer;
            }
        };
        kill_process(tracer, Signal::STOP).unwrap();
        agent.freeze();
        assert_at_full_speed_within_a_second(&*vmm);
        // It is the frozen agent's child, so the pid is still its own, dead or not.
        kill_process(tracer, Signal::CONT).unwrap();
        kill_process(Pid::from_child(&agent.0), Signal::CONT).unwrap();
    }
    await_slice(&*vmm);
}

/// The agent finds the hierarchy mounted with `access`, which is `rw` or `ro`.
fn mount_cgroup_v1s_freezer(access: &str) {
    assert!(decant_nested::is_inside());
    let mount = format!(
        "mkdir /run/first /run/freezer; mount -t cgroup -o freezer cgroup /run/first
         mount --bind /run/first /run/freezer; mount -o remount,bind,{access} /run/first
         mkdir /run/freezer/agent"
    );
    assert!(Command::new("sh").args(["-ec", &mount]).status().unwrap().success());
}

/// In a nested machine: freezes a throttling agent `rounds` times, and says whether its guest ran on
/// each time.
fn runs_on_under_cgroup_v1s_freezer(rounds: u32) -> bool {
    mount_cgroup_v1s_freezer("rw");
    let write = |file, text| fs::write(format!("/run/freezer/{file}"), text).unwrap();
    let read = |file| fs::read_to_string(format!("/run/freezer/agent/{file}")).unwrap();
    let home = Home::new();
    let vmm = home.launch(false);
    write("agent/cgroup.procs", "0");
    let _agent = Agent::start(&home);
    write("cgroup.procs", "0");
    let is_frozen = |tracer: Pid| read("cgroup.procs").lines().any(|it| it == tracer.to_string());
    let has_frozen_tracer = || {
        read("freezer.state") == "FROZEN\n"
            && stopped_threads(&*vmm).into_iter().filter_map(tracer_of).any(is_frozen)
    };
    // A tracer that is not frozen may be slow to end its slice, since the machine is emulated.
    // The deadline only turns a hang into a failure.
    let runs_on = || {
        let deadline = Instant::now() + Duration::from_secs(60);
        while is_ever_stopped(&*vmm) {
            if has_frozen_tracer() || Instant::now() > deadline {
                // Longer than its watchdog takes.
                thread::sleep(Duration::from_secs(1));
                return !is_ever_stopped(&*vmm);
            }
        }
        true
    };
    (0..rounds).all(|_| {
        await_slice(&*vmm);
        write("agent/freezer.state", "FROZEN");
        let has_run_on = runs_on();
        write("agent/freezer.state", "THAWED");
        has_run_on
    })
}

/// K27. That freezer holds back the `SIGKILL` of the tracer's watchdog.
#[test]
fn a_guest_runs_on_while_cgroup_v1_freezes_its_agent() {
    decant_nested::test("", || {
        assert!(runs_on_under_cgroup_v1s_freezer(5), "the guest is frozen with its agent");
    });
}

#[test]
fn a_guest_is_not_throttled_by_an_agent_that_may_not_move_its_tracer_out_of_the_freezer() {
    decant_nested::test("", || {
        mount_cgroup_v1s_freezer("ro");
        let home = Home::new();
        let vmm = home.launch(false);
        fs::write("/run/freezer/agent/cgroup.procs", "0").unwrap();
        let refusal = vmm.throttle(99).err().expect("a freeze could stop the guest").to_string();
        assert!(refusal.contains("v1's freezer"), "{refusal}");
        assert!(!is_ever_stopped(&*vmm));
    });
}

/// A slice and the run after it take 20 ms, so the kills fall all over them.
#[test]
fn a_guest_runs_on_whenever_its_agent_is_killed() {
    let home = Home::new();
    let vmm = home.launch(false);
    for step in 0..30 {
        let agent = Agent::start(&home);
        thread::sleep(step * Duration::from_micros(700));
        drop(agent);
        assert_at_full_speed_within_a_second(&*vmm);
    }
}

#[test]
fn a_guest_runs_on_while_its_agent_is_frozen_and_is_throttled_again_after_the_thaw() {
    let home = Home::new();
    let vmm = home.launch(false);
    let agent = Agent::start(&home);
    for _ in 0..5 {
        await_slice(&*vmm);
        agent.freeze();
        assert_at_full_speed_within_a_second(&*vmm);
        kill_process(Pid::from_child(&agent.0), Signal::CONT).unwrap();
    }
    await_slice(&*vmm);
}

#[test]
fn no_end_of_a_throttle_resumes_a_paused_guest() {
    let home = Home::new();
    let vmm = home.launch(false);
    vmm.resume().unwrap();
    let throttle = vmm.throttle(90).unwrap();
    vmm.pause().unwrap();
    drop(throttle);

    let agent = Agent::start(&home);
    await_slice(&*vmm);
    agent.freeze();
    assert_at_full_speed_within_a_second(&*vmm);
    drop(agent);
    // Saving is refused while the guest runs, and the state counts its resumes.
    assert_eq!(vmm.save().unwrap(), [1]);
}

/// K27. The real tracer, whose thread stops for a `SIGTERM`, and which dies as it lets that thread go.
#[test]
fn a_tracer_that_is_killed_at_the_end_of_a_slice_loses_no_signal() {
    const MISHAPS: &str = "
        #include <signal.h>
        long __real_ptrace(int request, int thread, long address, long data);
        long __wrap_ptrace(int request, int thread, long address, long data) {
            enum { DETACH = 17, INTERRUPT = 0x4207 };
            if (request == DETACH)
                raise(SIGKILL);
            return request == INTERRUPT ? kill(thread, SIGTERM) : __real_ptrace(request, thread, address, data);
        }
        /* On a busy machine its watchdog could kill it first, before any signal is sent. */
        int __wrap_timer_settime(void) { return 0; }";
    let directory = tempfile::tempdir().unwrap();
    let path = |name| directory.path().join(name);
    fs::write(path("tracer.c"), include_str!("../../src/throttle/tracer.c")).unwrap();
    fs::write(path("mishaps.c"), MISHAPS).unwrap();
    fs::write(path("request"), 0_u32.to_ne_bytes()).unwrap();
    let mut cc = Command::new("cc");
    cc.current_dir(&directory).args(["tracer.c", "mishaps.c", "-o", "tracer"]);
    cc.arg("-Wl,--wrap=ptrace,--wrap=timer_settime");
    assert!(cc.status().unwrap().success());

    let mut vcpu = Command::new("sleep").arg("30").spawn().unwrap();
    let (id, request) = (vcpu.id().to_string(), fs::File::open(path("request")).unwrap());
    let tracer = Command::new(path("tracer")).args([&id, &id]).stdin(request).status().unwrap();
    assert_eq!(tracer.signal(), Some(Signal::KILL.as_raw()));
    assert_eq!(vcpu.wait().unwrap().signal(), Some(Signal::TERM.as_raw()), "the signal was lost");
}
