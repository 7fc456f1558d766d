//! Keeps a guest writing while its agent is away, on a kernel whose write faults wait for the agent.
//!
//! The move's guard answers them while the agent is silent, and lifts all protection once the agent
//! has died. So does the next agent, in case the guard has died too. Lifting a protection only marks
//! its page dirty, so none of this needs the marker's leave, and a thawed agent's move is still right.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

use decant_memory::{WriteFaultServer, WriteFaults, find_userfaultfd};
use decant_vmm::Process;
use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

/// The extended attribute of the RAM file that has the [`Note`].
const ATTRIBUTE: &str = "trusted.decant.tracked";

/// Enough to reach the guest's memory with no help from its VMM, which may be waiting in a write.
#[derive(Serialize, Deserialize)]
struct Note {
    /// See [`Process::identity`].
    vmm: String,
    addresses: Vec<Range<u64>>,
}

/// Call it before any page of the VMM `pid` is protected.
pub fn leave_note(ram: &Path, pid: i32, faults: &WriteFaults) -> io::Result<()> {
    let vmm = Process::adopt(pid.cast_unsigned())?.ok_or(Errno::SRCH)?.identity()?;
    let note = serde_json::to_vec(&Note { vmm, addresses: faults.addresses().into() })?;
    Ok(setxattr(ram, ATTRIBUTE, &note, XattrFlags::empty())?)
}

/// Call it once no page is protected.
pub fn remove_note(ram: &Path) {
    // A note that stays only has a later agent lift nothing.
    _ = removexattr(ram, ATTRIBUTE);
}

/// Answers the write faults of the copy whose RAM file is `ram`. `None` if it has none that wait.
pub fn serve(ram: &Path) -> io::Result<Option<WriteFaultServer>> {
    find(ram)?.map(|faults| faults.serve()).transpose().map_err(io::Error::other)
}

/// Lets that copy write without anybody's answer.
pub fn release_writes(ram: &Path) -> io::Result<()> {
    let Some(faults) = find(ram)? else { return Ok(()) };
    // Lifting takes some 5 ms a GiB, which the guest need not wait for.
    let _server = faults.serve();
    faults.lift_all().map_err(io::Error::other)
}

fn find(ram: &Path) -> io::Result<Option<Arc<WriteFaults>>> {
    let mut note = vec![0; 64 << 10];
    let Note { vmm, addresses } = match getxattr(ram, ATTRIBUTE, &mut note[..]) {
        Ok(len) => serde_json::from_slice(&note[..len])?,
        Err(Errno::NODATA | Errno::NOENT | Errno::NOTSUP) => return Ok(None),
        Err(errno) => return Err(errno.into()),
    };
    let Some(vmm) = Process::with_identity(&vmm)? else { return Ok(None) };
    let attach = |it: std::os::fd::OwnedFd| WriteFaults::new(vmm.as_fd(), it.as_fd(), addresses);
    match find_userfaultfd(vmm.as_fd()).and_then(|found| found.map(attach).transpose()) {
        Err(_) if !vmm.is_alive() => Ok(None),
        found => found.map_err(io::Error::other),
    }
}
