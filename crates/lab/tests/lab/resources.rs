//! The lab gives agents and guests the cores and the memory that a workload asks for.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::support::{boot, fleet, sandboxed, two_hosts};

fn cores_of(pid: i32) -> Vec<usize> {
    let allowed = sched_getaffinity(Pid::from_raw(pid)).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

#[test]
fn an_agent_with_cores_has_them_to_itself_even_after_a_restart() {
    sandboxed(|| {
        let (all, mut fleet) = (cores_of(0), fleet(&two_hosts(1.0, "guest = { memory_mib = 1 }")));
        fleet.hosts[0].cores = 1;
        let testbed = boot(fleet);
        (testbed.host("a").kill_agent().unwrap().heal)().unwrap();
        let agent = |host| cores_of(testbed.host(host).agent.pid().unwrap() as i32);
        let guest = cores_of(testbed.log.read().running("vm").unwrap().hello.pid);
        let (shared, own) = all.split_at(all.len() - 1);
        assert_eq!([agent("a"), agent("b"), guest], [own, shared, shared]);
    });
}

#[test]
fn zeros_take_memory_only_if_they_are_touched() {
    sandboxed(|| {
        let touched = "guest = { memory_mib = 32, zero_share = 1, zero_touched = true }";
        let holes =
            "[[vm]]\nname = 'holes'\nhost = 'b'\nguest = { memory_mib = 32, zero_share = 1 }";
        let testbed = boot(fleet(&two_hosts(1.0, &format!("{touched}\n{holes}"))));
        let used_mib = |host| testbed.host(host).used_bytes().unwrap() >> 20;
        assert!(used_mib("a") >= 32 && used_mib("b") <= 4, "{}, {}", used_mib("a"), used_mib("b"));
    });
}
