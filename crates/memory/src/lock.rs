//! Keeps the agent's own memory out of swap, with `mlockall(2)`.
//!
//! A guest in postcopy waits for the agent, so the agent must not wait for swap. Guest RAM stays
//! swappable: [`Ram::open`](crate::Ram::open) unlocks the agent's mapping of it.

use std::ffi::{c_int, c_void};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use decant_protocol::cast::narrow;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

static IS_LOCKED: AtomicBool = AtomicBool::new(false);

/// Locks each page of this process when it is first touched, so nothing more becomes resident.
/// Child processes do not inherit the lock.
///
/// Fails, and locks nothing, if `RLIMIT_MEMLOCK` would bind the process. Every later `mmap` would count
/// against that limit, and guest RAM could not even be mapped.
pub fn lock_own_memory() -> io::Result<()> {
    let limit = getrlimit(Resource::Memlock);
    // Under a limit of zero, the call succeeds only with the `CAP_IPC_LOCK` that lifts all limits.
    setrlimit(Resource::Memlock, Rlimit { current: limit.current.and(Some(0)), ..limit })?;
    let locked = mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT);
    IS_LOCKED.fetch_or(locked.is_ok(), Ordering::Relaxed);
    setrlimit(Resource::Memlock, limit)?;
    Ok(locked?)
}

/// Whether [`lock_own_memory`] has succeeded.
pub(crate) fn is_locked() -> bool {
    IS_LOCKED.load(Ordering::Relaxed)
}

/// Replaces the C library's `madvise` for jemalloc, which returns free memory with `MADV_DONTNEED`.
/// The kernel refuses that advice for locked pages, so a locked heap would never shrink.
/// `MADV_DONTNEED_LOCKED` does the same and accepts them.
///
/// # Safety
///
/// As for `madvise(2)`.
// SAFETY: this has the signature and the contract of the function that it replaces.
#[unsafe(no_mangle)]
unsafe extern "C" fn madvise(start: *mut c_void, len: usize, advice: c_int) -> c_int {
    let advice = match advice {
        libc::MADV_DONTNEED if is_locked() => libc::MADV_DONTNEED_LOCKED,
        other => other,
    };
    // SAFETY: the caller vouches for the range, and either advice discards the same pages.
    narrow(unsafe { libc::syscall(libc::SYS_madvise, start, len, advice) })
}
