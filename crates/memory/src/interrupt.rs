//! Cuts short a system call that should not have waited, by a timer's signal to the calling thread.

use std::ffi::c_int;
use std::ptr;

/// The timer repeats, since its first signal may come before the call has begun.
const PERIOD: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 20_000_000 };
const STOPPED: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 0 };

/// Signals the thread that created it.
struct Timer(libc::timer_t);

/// Runs `call`, in which a system call that waits soon fails with `EINTR`.
///
/// A host with no timer to spare goes without, since a guest in postcopy may depend on the call.
pub fn if_it_waits<T>(call: impl FnOnce() -> T) -> T {
    thread_local!(static TIMER: Option<Timer> = Timer::new());
    TIMER.with(|timer| {
        timer.iter().for_each(|timer| timer.set(PERIOD));
        let result = call();
        timer.iter().for_each(|timer| timer.set(STOPPED));
        result
    })
}

impl Timer {
    fn new() -> Option<Self> {
        extern "C" fn do_nothing(_: c_int) {}
        let mut timer = ptr::null_mut();
        // SAFETY: all zeros is a valid value of each structure, the pointers are to those, and the
        // handler does nothing.
        let is_created = unsafe {
            // No `SA_RESTART`, so that the call fails.
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = do_nothing as *const () as usize;
            libc::sigaddset(&raw mut action.sa_mask, libc::SIGRTMIN());
            let mut event: libc::sigevent = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::gettid();
            libc::sigaction(libc::SIGRTMIN(), &raw const action, ptr::null_mut()) == 0
                && libc::pthread_sigmask(libc::SIG_UNBLOCK, &action.sa_mask, ptr::null_mut()) == 0
                && libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer) == 0
        };
        is_created.then(|| Self(timer))
    }

    fn set(&self, period: libc::timespec) {
        let times = libc::itimerspec { it_interval: period, it_value: period };
        // SAFETY: the timer exists, and the kernel only reads the times.
        unsafe { libc::timer_settime(self.0, 0, &raw const times, ptr::null_mut()) };
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_read_that_would_wait_for_ever_is_interrupted() {
        let (reader, _writer) = std::io::pipe().unwrap();
        let read = super::if_it_waits(|| rustix::io::read(&reader, &mut [0]));
        assert_eq!(read, Err(rustix::io::Errno::INTR));
    }
}
