//! The userfaultfd's ioctls. Addresses are those of the process that created it.

use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use decant_protocol::cast::narrow;
use linux_raw_sys::{general as sys, ioctl as request};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use rustix::mm::UserfaultfdFlags;

use crate::{Error, interrupt, procfs};

/// A descriptor's features are set once for life, so ask for those of both ends of a migration.
const BOTH_ENDS: u32 = sys::UFFD_FEATURE_MISSING_SHMEM
    | sys::UFFD_FEATURE_MINOR_SHMEM
    | sys::UFFD_FEATURE_WP_HUGETLBFS_SHMEM;

/// The features with which the kernel resolves a write to a protected page.
pub(crate) const ASYNCHRONOUS: u32 =
    BOTH_ENDS | sys::UFFD_FEATURE_WP_UNPOPULATED | sys::UFFD_FEATURE_WP_ASYNC;

/// The features with which such a write waits for an answer.
pub(crate) const SYNCHRONOUS: u32 = BOTH_ENDS | sys::UFFD_FEATURE_THREAD_ID;

/// The kernel adds this bit to the features that were asked for.
const FEATURES_ARE_SET: u32 = 1 << 31;

const UFFD_API: u64 = 0xaa;
const WRITEPROTECT_MODE_WP: u64 = 1;

/// Creates the userfaultfd that a VMM holds for life. The agent does everything else with it.
pub fn create_userfaultfd() -> io::Result<OwnedFd> {
    let flags = UserfaultfdFlags::CLOEXEC | UserfaultfdFlags::NONBLOCK;
    // SAFETY: the descriptor alone affects no memory.
    Ok(unsafe { rustix::mm::userfaultfd(flags) }?)
}

/// The userfaultfd mode that a range is registered in. One replaces the other.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Mode {
    /// Write-protection: a write leaves its page unprotected, which marks it dirty in the page tables.
    TrackWrites,
    /// Missing and minor faults: any access to an unmapped page waits, whether or not the file has
    /// data there.
    HoldFaults,
}

/// The result of `UFFDIO_CONTINUE`.
pub(crate) enum Installed {
    /// This many bytes were mapped, which may be fewer than asked.
    Bytes(u64),
    /// The first page was mapped already.
    Present,
    /// The first page is a hole.
    Hole,
}

/// An access that waits.
#[derive(Clone, Copy)]
pub(crate) struct Fault {
    pub address: u64,
    /// The thread's ID with the [`SYNCHRONOUS`] features, and otherwise 0.
    pub thread: u32,
}

#[derive(Debug)]
pub(crate) struct Userfault(OwnedFd);

impl Userfault {
    pub(crate) fn new(descriptor: OwnedFd) -> io::Result<Self> {
        // Set `O_NONBLOCK`: polling a blocking userfaultfd reports an error, whatever there is to
        // read.
        rustix::io::ioctl_fionbio(&descriptor, true)?;
        Ok(Self(descriptor))
    }

    /// One that any process may create, since it gets no fault from inside a system call.
    pub(crate) fn unprivileged() -> Result<Self, Errno> {
        let flags = UserfaultfdFlags::CLOEXEC
            | UserfaultfdFlags::NONBLOCK
            | UserfaultfdFlags::from_bits_retain(sys::UFFD_USER_MODE_ONLY);
        // SAFETY: the descriptor alone affects no memory.
        unsafe { rustix::mm::userfaultfd(flags) }.map(Self)
    }

    /// Asks for `features` (`UFFDIO_API`), and returns all that the kernel offers. It fails if any
    /// were set already.
    pub(crate) fn enable(&self, features: u32) -> Result<u32, Errno> {
        let mut api = sys::uffdio_api { api: UFFD_API, features: features.into(), ioctls: 0 };
        // SAFETY: the request takes this structure.
        unsafe { ioctl(self.as_fd(), request::UFFDIO_API, &mut api) }?;
        Ok(narrow(api.features & u64::from(u32::MAX)))
    }

    /// The descriptor's features, if anybody has asked for any yet.
    fn features(descriptor: BorrowedFd) -> io::Result<Option<u32>> {
        // `api:features:ioctls`
        let api = procfs::fdinfo(descriptor, "API")?;
        let features = api.split(':').nth(1).unwrap_or_default();
        let features = u32::from_str_radix(features, 16).map_err(io::Error::other)?;
        Ok((features != 0).then_some(features & !FEATURES_ARE_SET))
    }

    /// QEMU's own postcopy asks for others.
    pub(crate) fn has_our_features(descriptor: BorrowedFd) -> bool {
        matches!(Self::features(descriptor), Ok(Some(ASYNCHRONOUS | SYNCHRONOUS)))
    }

    /// Gives the descriptor the `wanted` features, unless an agent has given it some. Returns those
    /// that it has.
    pub(crate) fn set_up(&self, wanted: u32) -> Result<u32, Error> {
        // Asking twice would wipe the features, so ask only if nobody has.
        match Self::features(self.as_fd())
            .map_err(Error::trying("inspect the VMM's userfaultfd"))?
        {
            None => {
                self.enable(wanted).map_err(Error::trying("set up the VMM's userfaultfd"))?;
                Ok(wanted)
            }
            Some(features @ (ASYNCHRONOUS | SYNCHRONOUS)) => Ok(features),
            Some(_) => Err(Error::WrongFeatures),
        }
    }

    pub(crate) fn register(&self, addresses: Range<u64>, mode: Mode) -> Result<(), Error> {
        let mode = match mode {
            Mode::TrackWrites => sys::UFFDIO_REGISTER_MODE_WP,
            Mode::HoldFaults => sys::UFFDIO_REGISTER_MODE_MISSING | sys::UFFDIO_REGISTER_MODE_MINOR,
        };
        let mut register =
            sys::uffdio_register { range: range(addresses), mode: mode.into(), ioctls: 0 };
        // SAFETY: the request takes this structure.
        let registered = unsafe { ioctl(self.as_fd(), request::UFFDIO_REGISTER, &mut register) };
        registered.map(drop).map_err(Error::trying("register the guest's memory"))
    }

    pub(crate) fn unregister(&self, addresses: Range<u64>) -> Result<(), Errno> {
        // SAFETY: the request takes this structure.
        unsafe { ioctl(self.as_fd(), request::UFFDIO_UNREGISTER, &mut range(addresses)) }.map(drop)
    }

    pub(crate) fn write_protect(&self, addresses: Range<u64>) -> Result<(), Errno> {
        self.set_protection(addresses, WRITEPROTECT_MODE_WP)
    }

    /// Also wakes the threads that wait to write there.
    pub(crate) fn lift_protection(&self, addresses: Range<u64>) -> Result<(), Errno> {
        self.set_protection(addresses, 0)
    }

    fn set_protection(&self, addresses: Range<u64>, mode: u64) -> Result<(), Errno> {
        let mut protect = sys::uffdio_writeprotect { range: range(addresses), mode };
        // SAFETY: the request takes this structure.
        unsafe { ioctl(self.as_fd(), request::UFFDIO_WRITEPROTECT, &mut protect) }.map(drop)
    }

    pub(crate) fn wake(&self, addresses: Range<u64>) -> Result<(), Errno> {
        // SAFETY: the request takes this structure.
        unsafe { ioctl(self.as_fd(), request::UFFDIO_WAKE, &mut range(addresses)) }.map(drop)
    }

    /// Maps whatever the file holds (`UFFDIO_CONTINUE`), each page atomically, and may `wake` the
    /// threads that wait for it.
    pub(crate) fn install(&self, addresses: Range<u64>, wake: bool) -> Result<Installed, Errno> {
        const UFFDIO_CONTINUE_MODE_DONTWAKE: u64 = 1;
        let mode = if wake { 0 } else { UFFDIO_CONTINUE_MODE_DONTWAKE };
        let mut install = sys::uffdio_continue { range: range(addresses), mode, mapped: 0 };
        // SAFETY: the request takes this structure.
        match unsafe { ioctl(self.as_fd(), request::UFFDIO_CONTINUE, &mut install) } {
            Ok(_) | Err(Errno::AGAIN) => {
                Ok(Installed::Bytes(install.mapped.try_into().unwrap_or(0)))
            }
            Err(Errno::EXIST) => Ok(Installed::Present),
            Err(Errno::FAULT) => Ok(Installed::Hole),
            Err(error) => Err(error),
        }
    }

    /// Reads some pending page faults, and waits up to `timeout` for the first.
    ///
    /// `O_NONBLOCK` does not bound that wait: the VMM shares that flag, and can clear it.
    pub(crate) fn faults(&self, timeout: Duration, has_nowait: bool) -> Result<Vec<Fault>, Errno> {
        const MESSAGE_BYTES: usize = size_of::<sys::uffd_msg>();
        const ADDRESS: Range<usize> = 16..24;
        const THREAD: Range<usize> = 24..28;
        if !timeout.is_zero() {
            self.await_fault(timeout);
        }
        let mut buffer = [0; 32 * MESSAGE_BYTES];
        let read = match has_nowait {
            true => self.read_nowait(&mut buffer),
            false => interrupt::if_it_waits(|| rustix::io::read(&self.0, &mut buffer)),
        };
        let len = match read {
            Err(Errno::AGAIN | Errno::INTR) => 0,
            other => other?,
        };
        let messages = buffer[..len].chunks_exact(MESSAGE_BYTES);
        let faults = messages.filter(|message| u32::from(message[0]) == sys::UFFD_EVENT_PAGEFAULT);
        let parse = |message: &[u8]| Fault {
            address: u64::from_ne_bytes(message[ADDRESS].try_into().unwrap()),
            thread: u32::from_ne_bytes(message[THREAD].try_into().unwrap()),
        };
        Ok(faults.map(parse).collect())
    }

    /// Reads with `RWF_NOWAIT`.
    pub(crate) fn read_nowait(&self, buffer: &mut [u8]) -> Result<usize, Errno> {
        const NO_OFFSET: u64 = u64::MAX;
        preadv2(&self.0, &mut [IoSliceMut::new(buffer)], NO_OFFSET, ReadWriteFlags::NOWAIT)
    }

    fn await_fault(&self, timeout: Duration) {
        let mut readable = [PollFd::new(&self.0, PollFlags::IN)];
        // Ignore errors: the next read reports them.
        _ = rustix::event::poll(&mut readable, Timespec::try_from(timeout).ok().as_ref());
        // The VMM has cleared `O_NONBLOCK`, so every poll fails at once, and the caller would spin.
        if readable[0].revents().contains(PollFlags::ERR) {
            std::thread::sleep(timeout);
        }
    }
}

impl AsFd for Userfault {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn range(addresses: Range<u64>) -> sys::uffdio_range {
    sys::uffdio_range { start: addresses.start, len: addresses.end - addresses.start }
}

/// # Safety
///
/// `request` must take a `T`, and any pointer in `argument` must be valid for what it does.
pub(crate) unsafe fn ioctl<T>(
    file: BorrowedFd,
    request: u32,
    argument: &mut T,
) -> Result<usize, Errno> {
    // SAFETY: the caller vouches for the request and its argument.
    let result =
        unsafe { libc::ioctl(file.as_raw_fd(), request as _, std::ptr::from_mut(argument)) };
    usize::try_from(result).map_err(|_| last_errno())
}

pub(crate) fn last_errno() -> Errno {
    Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)
}
