//! Keeps the agent's own memory out of swap, with `mlockall(2)`.
//!
//! A guest in postcopy waits for the agent, so the agent must not wait for swap. Guest RAM stays
//! swappable: [`Ram::open`](crate::Ram::open) unlocks the agent's mapping of it.

use std::io;

use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// jemalloc's options. By default it frees memory with `MADV_DONTNEED`, which the kernel refuses for
/// locked pages, so the heap would never shrink. With `retain:false` it uses `munmap`.
// SAFETY: jemalloc defines this symbol weakly, as a pointer to a C string, for programs to replace.
#[unsafe(export_name = "_rjem_malloc_conf")]
static JEMALLOC_OPTIONS: &[u8; 13] = b"retain:false\0";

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
    setrlimit(Resource::Memlock, limit)?;
    Ok(locked?)
}
