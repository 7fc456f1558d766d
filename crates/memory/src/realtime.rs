//! Real-time scheduling, for which `rustix` and `nix` have no safe call.

use std::io;

/// Gives the calling thread `SCHED_FIFO`, so that it runs ahead of every ordinary one. It must
/// spend nearly all its time asleep.
pub fn make_thread_realtime() -> io::Result<()> {
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the kernel only reads the parameters. On Linux, pid 0 is the calling thread alone.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &raw const lowest) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
