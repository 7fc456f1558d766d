//! Ends a child of libvirtd that hangs between its fork and its exec, and libvirtd with it.
//!
//! Such a child calls virtlockd, and so takes locks of GLib's. If another thread had one at the fork, the
//! child waits for ever: it has no other thread that could wake it. Its end fails only that one start.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use decant_vmm::Process;

/// libvirtd's and virtqemud's.
const PID_FILE: &str = "/run/libvirt/qemu/driver.pid";

const INTERVAL: Duration = Duration::from_secs(5);

/// Never returns. A child is ended if two looks in a row find it stuck.
pub fn watch() {
    let mut suspects: Vec<Process> = Vec::new();
    loop {
        let stuck = find().unwrap_or_default();
        for child in suspects.iter().filter(|it| stuck.iter().any(|now| now.pid() == it.pid())) {
            tracing::warn!(
                pid = child.pid(),
                "ending a child of libvirtd that hangs before its exec"
            );
            child.kill();
        }
        suspects = stuck;
        std::thread::sleep(INTERVAL);
    }
}

fn find() -> Option<Vec<Process>> {
    let daemon: u32 = fs::read_to_string(PID_FILE).ok()?.trim().parse().ok()?;
    let program =
        |pid| fs::metadata(format!("/proc/{pid}/exe")).ok().map(|it| (it.dev(), it.ino()));
    let read = |pid, file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
    let is_stuck = |&pid: &u32| {
        // It has the name of the worker that forked it.
        read(pid, "comm").starts_with("rpc-")
            && program(pid) == program(daemon)
            && read(pid, "status").contains("\nThreads:\t1\n")
            && read(pid, "syscall").starts_with(&format!("{} ", libc::SYS_futex))
    };
    let host = |pid| fs::read_link(format!("/proc/{pid}/ns/net")).ok();
    // libvirtd forks twice, so the child has another parent by now.
    let all = fs::read_dir("/proc").ok()?.flatten();
    let all = all.filter_map(|it| it.file_name().to_str()?.parse().ok());
    let stuck = all.filter(is_stuck).filter(|&pid| host(pid) == host(daemon));
    Some(stuck.filter_map(|pid| Process::adopt(pid).ok()?).collect())
}
