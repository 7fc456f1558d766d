//! The userfaultfd.

use std::io;
use std::os::fd::OwnedFd;

use rustix::mm::UserfaultfdFlags;

/// Creates the userfaultfd that a VMM holds for life. The agent does everything else with it.
pub fn create_userfaultfd() -> io::Result<OwnedFd> {
    let flags = UserfaultfdFlags::CLOEXEC | UserfaultfdFlags::NONBLOCK;
    // SAFETY: the descriptor alone affects no memory.
    Ok(unsafe { rustix::mm::userfaultfd(flags) }?)
}
