//! `SO_PEERGROUPS`, which neither rustix nor nix offers.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// The kernel's `NGROUPS_MAX`.
const MAX_GROUPS: u32 = 65_536;

/// The supplementary groups that a Unix socket's peer had when it connected.
pub fn peer_groups(socket: BorrowedFd<'_>) -> io::Result<Vec<u32>> {
    let mut groups = vec![0_u32; MAX_GROUPS as usize];
    let mut bytes: libc::socklen_t = 4 * MAX_GROUPS;
    // SAFETY: the kernel writes at most `bytes` bytes, which is the size of `groups`.
    let result = unsafe {
        let into = groups.as_mut_ptr().cast();
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERGROUPS,
            into,
            &mut bytes,
        )
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    groups.truncate(bytes as usize / 4);
    Ok(groups)
}
