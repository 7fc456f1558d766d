//! Has the kernel send `SIGCONT` to a process that we keep stopping, in case we no longer can.
//!
//! A descriptor with `O_ASYNC` makes the kernel send a chosen signal to a chosen process whenever
//! the descriptor becomes ready. That needs no thread of ours, and no helper that could die with us.

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::time::Duration;

use linux_raw_sys::general as sys;
use rustix::fs::{OFlags, fcntl_setfl};

use crate::Error;

const PERF_TYPE_SOFTWARE: u32 = 1;
const PERF_COUNT_SW_CPU_CLOCK: u64 = 0;
const PERF_FLAG_FD_CLOEXEC: libc::c_ulong = 8;

/// The first version of `struct perf_event_attr`.
#[repr(C)]
struct PerfEventAttr {
    kind: u32,
    size: u32,
    config: u64,
    sample_period: u64,
    unused: [u64; 5],
}

/// Sends `SIGCONT` to a process at intervals while it exists, and once more when it is dropped or
/// its own process dies.
#[derive(Debug)]
pub struct Failsafe {
    /// Whichever end closes first makes the other ready. This covers our death.
    _pipe: (PipeReader, PipeWriter),
    /// This covers our being frozen, or slow to die.
    _timer: OwnedFd,
}

impl Failsafe {
    /// The kernel holds on to the process that has `pid` now, so later reuse of the pid is harmless.
    pub fn new(pid: i32, interval: Duration) -> Result<Self, Error> {
        let timer = timer(interval).map_err(Error::trying("start a timer with perf_event_open"))?;
        let pipe = io::pipe().map_err(Error::trying("make a pipe"))?;
        for descriptor in [timer.as_fd(), pipe.0.as_fd(), pipe.1.as_fd()] {
            continue_when_ready(descriptor, pid).map_err(Error::trying("arrange for SIGCONT"))?;
        }
        Ok(Self { _pipe: pipe, _timer: timer })
    }
}

/// A software perf event on one CPU's clock, since `timerfd` does not support `O_ASYNC` and a POSIX
/// timer signals only its own process. It has no buffer, so it records nothing.
fn timer(interval: Duration) -> io::Result<OwnedFd> {
    let attributes = PerfEventAttr {
        kind: PERF_TYPE_SOFTWARE,
        size: size_of::<PerfEventAttr>() as u32,
        config: PERF_COUNT_SW_CPU_CLOCK,
        sample_period: interval.as_nanos() as u64,
        unused: [0; 5],
    };
    let (any_process, cpu, no_group) = (-1, rustix::thread::sched_getcpu(), -1);
    // SAFETY: the kernel reads `size` bytes of `attributes`.
    let descriptor = unsafe {
        libc::syscall(
            libc::SYS_perf_event_open,
            &raw const attributes,
            any_process,
            cpu,
            no_group,
            PERF_FLAG_FD_CLOEXEC,
        )
    };
    if descriptor < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the descriptor is new, so nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) })
}

fn continue_when_ready(descriptor: BorrowedFd, pid: i32) -> io::Result<()> {
    for (command, value) in [(sys::F_SETSIG, libc::SIGCONT), (sys::F_SETOWN, pid)] {
        // SAFETY: both commands take an integer, and touch no memory.
        if unsafe { libc::fcntl(descriptor.as_raw_fd(), command as i32, value) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(fcntl_setfl(descriptor, OFlags::ASYNC)?)
}
