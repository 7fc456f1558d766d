//! Waits for the disk reads that QEMU has in flight, without stopping QEMU.
//!
//! With `aio=threads` each read is a `pread` or `preadv` on a thread of its own, which shows in
//! `/proc`. So there is no need to wait for writes and flushes, which put nothing into RAM, nor for
//! QEMU's drain, which holds the big QEMU lock and so freezes the guest for as long as it takes.

use std::time::{Duration, Instant};
use std::{fs, io};

use crate::threads::{self, Activity, Thread};

const READS: [libc::c_long; 3] = [libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2];

const WRITES: [libc::c_long; 6] = [
    libc::SYS_pwrite64,
    libc::SYS_pwritev,
    libc::SYS_pwritev2,
    libc::SYS_fdatasync,
    libc::SYS_fsync,
    libc::SYS_fallocate,
];

/// The first and the longest interval between two looks at the threads.
const POLL: (Duration, Duration) = (Duration::from_micros(100), Duration::from_millis(10));

/// Whether every disk is read by a thread. Requests to Linux AIO or io_uring cannot be seen from
/// outside. Disks are never hot-plugged, and a false "no" only costs a drain.
pub fn uses_threads_only(pid: i32) -> io::Result<bool> {
    let arguments = fs::read(format!("/proc/{pid}/cmdline"))?;
    let arguments = String::from_utf8_lossy(&arguments);
    let count = |text| arguments.matches(text).count();
    Ok(count(r#""aio":"#) > 0 && count(r#""aio":"#) == count(r#""aio":"threads""#))
}

/// Returns once every read that is in flight now has ended. `vcpus` hand their reads to other threads.
pub fn await_reads(pid: i32, vcpus: &[i32], timeout: Duration) -> io::Result<()> {
    await_calls(&READS, pid, vcpus, timeout)
}

/// The same for every request: writes and flushes too.
pub fn await_requests(pid: i32, vcpus: &[i32], timeout: Duration) -> io::Result<()> {
    await_calls(&[&READS[..], &WRITES].concat(), pid, vcpus, timeout)
}

fn await_calls(
    calls: &[libc::c_long],
    pid: i32,
    vcpus: &[i32],
    timeout: Duration,
) -> io::Result<()> {
    let began = Instant::now();
    let mut busy = Vec::new();
    for thread in threads::list(pid)? {
        if !vcpus.contains(&thread.id) && !is_vhost_worker(pid, thread) && may_be_in(calls, thread)?
        {
            busy.push((thread, thread.completed_io_calls()));
        }
    }
    while !busy.is_empty() {
        if began.elapsed() > timeout {
            return Err(io::Error::other("a disk request does not finish; check the storage"));
        }
        std::thread::sleep((began.elapsed() / 8).clamp(POLL.0, POLL.1));
        for (thread, before) in std::mem::take(&mut busy) {
            // A busy thread may be in some call at every look, but then it is not the same one.
            let has_moved_on = before.zip(thread.completed_io_calls()).is_some_and(|(a, b)| a != b);
            if !has_moved_on && may_be_in(calls, thread)? {
                busy.push((thread, before));
            }
        }
    }
    Ok(())
}

/// Like `await_requests` for a QEMU whose threads are not known, so only sleeping ones count.
pub fn await_sleeping_requests(pid: i32, timeout: Duration) -> io::Result<()> {
    let others = threads::list(pid)?.into_iter().filter(|it| !is_in_request(*it));
    await_requests(pid, &Vec::from_iter(others.map(|it| it.id)), timeout)
}

/// Whether a thread is asleep in a disk request, to tell why QEMU does not answer.
pub fn is_waiting_for_storage(pid: i32) -> bool {
    threads::list(pid).into_iter().flatten().any(is_in_request)
}

/// The kernel's thread for vhost-net makes no disk request, and may never sleep under a flood of packets.
fn is_vhost_worker(pid: i32, thread: Thread) -> bool {
    let name = std::fs::read_to_string(format!("/proc/{pid}/task/{}/comm", thread.id));
    name.is_ok_and(|it| it.starts_with("vhost-"))
}

fn is_in_request(thread: Thread) -> bool {
    let is_disk_io = |call| READS.contains(&call) || WRITES.contains(&call);
    matches!(thread.activity(), Ok(Activity::Blocked(call)) if is_disk_io(call))
}

fn may_be_in(calls: &[libc::c_long], thread: Thread) -> io::Result<bool> {
    Ok(match thread.activity()? {
        Activity::Running => true,
        Activity::Blocked(call) => calls.contains(&call),
        Activity::Exited => false,
    })
}
