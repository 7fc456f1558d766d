//! Another process's memory, read and written with `process_vm_readv` and `process_vm_writev`.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use decant_protocol::cast::narrow;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};

use crate::procfs;

/// The most ranges that one call takes.
const IOV_MAX: usize = 1024;

/// A process, by pidfd and by pid.
#[derive(Debug)]
pub(crate) struct Process {
    pidfd: OwnedFd,
    pid: i32,
}

impl Process {
    pub fn new(pidfd: BorrowedFd) -> io::Result<Self> {
        let pid = procfs::fdinfo(pidfd, "Pid")?.parse().ok().filter(|&pid| pid > 0);
        Ok(Self { pidfd: pidfd.try_clone_to_owned()?, pid: pid.ok_or(Errno::SRCH)? })
    }

    /// The process's ID. It may name another process by the time it is used, so
    /// [`check`](Self::check) afterwards.
    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// Fails once the process has exited. Until then its pid was its own.
    pub fn check(&self) -> io::Result<()> {
        let mut exit = [PollFd::new(&self.pidfd, PollFlags::IN)];
        match retry_on_intr(|| poll(&mut exit, Some(&Timespec::default())))? {
            0 => Ok(()),
            _ => Err(Errno::SRCH.into()),
        }
    }

    /// Copies `ranges` out, end to end. If it succeeds, every byte came from this process.
    pub fn read(&self, ranges: &[Range<u64>], mut into: &mut [u8]) -> io::Result<()> {
        let iovec = |range: &Range<u64>| libc::iovec {
            iov_base: range.start as *mut _,
            iov_len: narrow(range.end - range.start),
        };
        for ranges in ranges.chunks(IOV_MAX) {
            let remote: Vec<_> = ranges.iter().map(iovec).collect();
            let len = remote.iter().map(|it| it.iov_len).sum();
            let buffer = into.split_off_mut(..len).expect("the buffer has room for the ranges");
            let local = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: len };
            // SAFETY: the kernel writes only to `buffer`. The other addresses are not ours.
            let read = unsafe {
                libc::process_vm_readv(self.pid, &local, 1, remote.as_ptr(), remote.len() as _, 0)
            };
            transferred(read, len)?;
        }
        self.check()
    }

    pub fn read_at(&self, address: u64, into: &mut [u8]) -> io::Result<()> {
        self.read(std::slice::from_ref(&(address..address + into.len() as u64)), into)
    }

    /// Unlike `/proc/PID/mem`, it respects guard pages. The caller must be tracing the process, so
    /// that its pid cannot go to another.
    pub fn write(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        write(self.pid, address, bytes)
    }

    /// Whether the process has exited, or has been sent `SIGKILL`.
    pub fn is_doomed(&self) -> bool {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid));
        let pending =
            status.ok().and_then(|it| u64::from_str_radix(procfs::field(&it, "ShdPnd")?, 16).ok());
        pending.is_some_and(|signals| signals & 1 << (libc::SIGKILL - 1) != 0)
            || self.check().is_err_and(|it| it.raw_os_error() == Some(libc::ESRCH))
    }
}

/// If `pid` is this process, `address` must be in a [`Mapping`](crate::Mapping).
pub(crate) fn write(pid: i32, address: u64, bytes: &[u8]) -> io::Result<()> {
    let local = libc::iovec { iov_base: bytes.as_ptr() as *mut _, iov_len: bytes.len() };
    let remote = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
    // SAFETY: the kernel only reads `bytes`. No reference of ours points to the other address.
    transferred(unsafe { libc::process_vm_writev(pid, &local, 1, &remote, 1, 0) }, bytes.len())
}

fn transferred(result: isize, wanted: usize) -> io::Result<()> {
    match usize::try_from(result) {
        Ok(bytes) if bytes == wanted => Ok(()),
        Ok(_) => Err(Errno::FAULT.into()),
        Err(_) => Err(io::Error::last_os_error()),
    }
}

impl AsFd for Process {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.pidfd.as_fd()
    }
}
