//! Connects to libvirtd with a caller's own ids, so that the socket's mode and polkit judge the caller.
//! libvirtd lets root do anything, so a proxy that connected as itself would give root away.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rustix::thread::{Gid, Uid, set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// Linux keeps ids for each thread, and these end with theirs. Only the effective ones change, since
/// the caller could signal a thread that had its real one.
pub fn connect_as(caller: &UnixStream, libvirt: &Path) -> io::Result<UnixStream> {
    // A caller outside our PID namespace has the PID 0, which rustix cannot express.
    let peer = getsockopt(caller, PeerCredentials)?;
    let groups = decant_memory::peer_groups(caller.as_fd())?;
    let connect = || {
        set_thread_groups(&Vec::from_iter(groups.into_iter().map(Gid::from_raw)))?;
        set_thread_res_gid(None, Gid::from_raw(peer.gid()), None)?;
        set_thread_res_uid(None, Uid::from_raw(peer.uid()), None)?;
        UnixStream::connect(libvirt)
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, connect)?.join().expect("it does not panic")
    })
}
