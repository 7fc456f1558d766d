//! Gets a userfaultfd into a VMM that was started without one.
//!
//! A userfaultfd belongs to the address space that creates it, so the VMM has to make the call. One
//! of its idle threads is borrowed for that with `ptrace`, for about a millisecond ([`tracee`]). An
//! unprivileged process may not call `userfaultfd(2)`, so it is sent `/dev/userfaultfd`:
//!
//! ```text
//! VMM:   socketpair ─────────────> recvmsg ─> ioctl(USERFAULTFD_IOC_NEW) ──────────────> close × 3
//! agent:          pidfd_getfd, sendmsg                           pidfd_getfd, UFFDIO_API
//! ```
//!
//! The VMM keeps the descriptor for life, so it first installs a seccomp filter that forbids its use.
//!
//! An agent that dies half way leaves up to four descriptors in the VMM, which nothing uses. Only a
//! userfaultfd with decant's features counts as injected.

#![allow(
    clippy::cast_possible_truncation,
    clippy::cast_possible_wrap,
    clippy::cast_sign_loss,
    reason = "a register holds a value of any type, and no page index passes through here"
)]

pub mod injector;
mod library;
mod ptrace;
mod seccomp;
mod sigframe;
mod svirt;
mod tracee;

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Mutex;

use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{PidfdGetfdFlags, pidfd_getfd};

use self::tracee::Tracee;
use crate::process::Process;
use crate::userfault::Userfault;
use crate::{Error, Kernel};

const DEVICE: &str = "/dev/userfaultfd";

/// `_IO(0xAA, 0)`
const USERFAULTFD_IOC_NEW: u64 = 0xaa00;

/// Two injections into one process at once would give it two, and a later agent might find the wrong one.
/// Those into other processes seldom share a lock, and so seldom wait.
fn await_turn(process: BorrowedFd) -> Result<impl Sized, Error> {
    static TURNS: [Mutex<()>; 251] = [const { Mutex::new(()) }; _];
    let pid = Process::new(process).map_err(refused("find it"))?.pid();
    Ok(TURNS[usize::try_from(pid).unwrap_or_default() % TURNS.len()].lock())
}

/// Checks what injection needs of this host, without touching any VMM.
pub fn check_injection() -> Result<(), Error> {
    let scope = fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope").unwrap_or_default();
    if scope.trim() == "3" {
        return Err(refused("trace it")(io::Error::other("kernel.yama.ptrace_scope is 3")));
    }
    open_device().map(drop)
}

/// A copy of the userfaultfd that was injected into `process` (a pidfd), if any. It stops no thread.
pub fn find_userfaultfd(process: BorrowedFd) -> Result<Option<OwnedFd>, Error> {
    let find = || {
        let process = Process::new(process)?;
        let mut numbers = Vec::<RawFd>::new();
        for entry in fs::read_dir(format!("/proc/{}/fd", process.pid()))? {
            let entry = entry?;
            match fs::read_link(entry.path()) {
                Ok(target) if target.as_os_str() == "anon_inode:[userfaultfd]" => {
                    numbers.extend(entry.file_name().to_string_lossy().parse::<RawFd>())
                }
                // It may have been closed meanwhile.
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        for number in numbers {
            match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
                Ok(copy) if Userfault::has_our_features(copy.as_fd()) => return Ok(Some(copy)),
                Ok(_) | Err(Errno::BADF) => {}
                Err(error) => return Err(error.into()),
            }
        }
        process.check().map(|()| None)
    };
    find().map_err(Error::trying("look for the VMM's userfaultfd"))
}

/// Like [`find_userfaultfd`], but injects one if there is none. If that fails, the VMM runs on as
/// before.
pub fn inject_userfaultfd(process: BorrowedFd) -> Result<OwnedFd, Error> {
    let _turn = await_turn(process)?;
    if let Some(found) = find_userfaultfd(process)? {
        return Ok(found);
    }
    let (process, device) = (Process::new(process).map_err(refused("find it"))?, open_device()?);
    let device = svirt::label_for(&process, device).map_err(refused("label /dev/userfaultfd"))?;
    let (userfaultfd, filtered) = tracee::borrow_thread(
        &process,
        |_, _| true,
        |thread| {
            let mut temporary = Vec::new();
            let created = create(&process, thread, device.as_fd(), &mut temporary);
            for number in temporary {
                // If this fails, the VMM keeps a descriptor that nothing uses.
                _ = thread.call(libc::SYS_close, [number]);
            }
            created
        },
    )?;
    // Only now, since a log that waits would keep the thread stopped.
    if let Err(error) = filtered {
        tracing::warn!(
            pid = %process.pid(),
            %error,
            "a VMM took no seccomp filter, so a guest that escapes could use its userfaultfd; \
             restart it with `seccomp_sandbox = 1` in libvirt's qemu.conf"
        );
    }
    Ok(userfaultfd)
}

/// Adds each descriptor that the VMM gains to `temporary`, but a userfaultfd that is ready.
/// With that comes the outcome of [`forbid_use`].
fn create(
    process: &Process,
    thread: &mut Tracee,
    device: BorrowedFd,
    temporary: &mut Vec<u64>,
) -> Result<(OwnedFd, io::Result<()>), Error> {
    let copy = |number| pidfd_getfd(process, number as RawFd, PidfdGetfdFlags::empty());

    let [ours, theirs] = socketpair(thread).map_err(refused("have it create a socket"))?;
    temporary.extend([ours, theirs]);
    let sent = copy(ours).and_then(|socket| send(socket.as_fd(), device));
    sent.map_err(refused("send it /dev/userfaultfd"))?;
    let device = receive(thread, theirs).map_err(refused("have it receive /dev/userfaultfd"))?;
    temporary.push(device);

    // A VMM that takes no filter is moved all the same.
    let filtered = forbid_use(thread);
    let flags = (libc::O_CLOEXEC | libc::O_NONBLOCK) as u64;
    let number = thread.call(libc::SYS_ioctl, [device, USERFAULTFD_IOC_NEW, flags]);
    let number = number.map_err(refused("have it create a userfaultfd"))?;
    let set_up = || {
        let features = Kernel::probe().map_err(io::Error::other)?.userfault_features();
        let userfaultfd = copy(number)?;
        Userfault::new(userfaultfd.try_clone()?)?.enable(features)?;
        io::Result::Ok((userfaultfd, filtered))
    };
    set_up().inspect_err(|_| temporary.push(number)).map_err(refused("set up its userfaultfd"))
}

/// With a userfaultfd, a guest that took the VMM over could stall a system call. Once it has started,
/// QEMU needs none of its own but for a background snapshot, which libvirt never takes.
fn forbid_use(thread: &mut Tracee) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET};
    // Offsets in `seccomp_data`.
    const CALL: u32 = 0;
    const ARCH: u32 = 4;
    const REQUEST: u32 = 24;
    const X32_CALL: u32 = 1 << 30;
    const UFFDIO_REGISTER: u64 = 0xc020_aa00;
    // An agent that died may have got this far, and filters pile up.
    if !thread.may_call(libc::SYS_ioctl, [0, UFFDIO_REGISTER, 0, 0]) {
        return Ok(());
    }
    let step = |code: u32, k: u32| u64::from(code) | u64::from(k) << 32;
    let skip =
        |k: u32, equal: u64, unequal: u64| step(BPF_JMP | BPF_JEQ, k) | equal << 16 | unequal << 24;
    let create = USERFAULTFD_IOC_NEW as u32;
    let filter = [
        // The two 32-bit ABIs have other numbers for `ioctl`, and QEMU uses neither.
        step(BPF_LD | BPF_ABS, ARCH),
        skip(seccomp::AUDIT_ARCH_X86_64 as u32, 0, 7),
        step(BPF_LD | BPF_ABS, CALL),
        step(BPF_JMP | libc::BPF_JSET, X32_CALL) | 5 << 16,
        skip(libc::SYS_ioctl as u32, 0, 5),
        step(BPF_LD | BPF_ABS, REQUEST),
        skip(create, 3, 0),
        step(BPF_ALU | BPF_AND, 0xff00),
        skip(create & 0xff00, 0, 1),
        step(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32),
        step(BPF_RET, libc::SECCOMP_RET_ALLOW),
    ];
    // The kernel takes a filter only with this, which a VMM that has no sandbox lacks. If it fails, so does the filter.
    _ = thread.call(libc::SYS_prctl, [libc::PR_SET_NO_NEW_PRIVS as u64, 1]);
    // A `sock_fprog`, and then its instructions.
    let program = [filter.len() as u64, thread.scratch() + 16];
    thread.write_scratch(&[&program[..], &filter].concat())?;
    let (mode, all_threads) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_TSYNC);
    match thread.call(libc::SYS_seccomp, [mode.into(), all_threads, thread.scratch()])? {
        0 => Ok(()),
        other => Err(io::Error::other(format!("its thread {other} has other filters"))),
    }
}

fn socketpair(thread: &mut Tracee) -> io::Result<[u64; 2]> {
    let kind = (libc::SOCK_DGRAM | libc::SOCK_CLOEXEC) as u64;
    thread.call(libc::SYS_socketpair, [libc::AF_UNIX as u64, kind, 0, thread.scratch()])?;
    let [both] = thread.read_scratch()?;
    Ok([both & 0xffff_ffff, both >> 32])
}

fn send(socket: BorrowedFd, descriptor: BorrowedFd) -> Result<(), Errno> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, descriptors) = (SendAncillaryBuffer::new(&mut space), [descriptor]);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    sendmsg(socket, &[IoSlice::new(&[])], &mut control, flags).map(drop)
}

/// Has the thread receive one descriptor, in a datagram that is otherwise empty.
fn receive(thread: &mut Tracee, socket: u64) -> io::Result<u64> {
    // A `cmsghdr` with room for a descriptor, and then the `msghdr` that points to it.
    const CONTROL_BYTES: u64 = 24;
    const RIGHTS: u64 = libc::SOL_SOCKET as u64 | (libc::SCM_RIGHTS as u64) << 32;
    thread.write_scratch(&[0, 0, 0, 0, 0, 0, 0, thread.scratch(), CONTROL_BYTES, 0])?;
    let flags = (libc::MSG_DONTWAIT | libc::MSG_CMSG_CLOEXEC) as u64;
    thread.call(libc::SYS_recvmsg, [socket, thread.scratch() + CONTROL_BYTES, flags])?;
    match thread.read_scratch()? {
        [_, RIGHTS, number] => Ok(number & 0xffff_ffff),
        _ => Err(io::Error::other("it has too many open files, or a security module forbids it")),
    }
}

fn open_device() -> Result<File, Error> {
    File::open(DEVICE).map_err(refused("open /dev/userfaultfd"))
}

/// For `map_err`: says which step failed.
fn refused<E: Into<io::Error>>(step: &'static str) -> impl FnOnce(E) -> Error {
    move |cause| Error::Injection { step, cause: cause.into() }
}
