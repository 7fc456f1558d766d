//! The userfaultfd's ioctls. Addresses are those of the process that created it.

use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use linux_raw_sys::{general as sys, ioctl as request};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use rustix::mm::UserfaultfdFlags;

use crate::{Error, procfs};

/// A descriptor's features are set once for life, so ask for those of both ends of a migration.
const FEATURES: u32 = sys::UFFD_FEATURE_MISSING_SHMEM
    | sys::UFFD_FEATURE_MINOR_SHMEM
    | sys::UFFD_FEATURE_WP_HUGETLBFS_SHMEM
    | sys::UFFD_FEATURE_WP_UNPOPULATED
    | sys::UFFD_FEATURE_WP_ASYNC;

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
    /// Asynchronous write-protection: a write marks its page dirty in the page tables, and nobody
    /// waits.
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

#[derive(Debug)]
pub(crate) struct Userfault(OwnedFd);

impl Userfault {
    pub(crate) fn new(descriptor: OwnedFd) -> io::Result<Self> {
        // Set `O_NONBLOCK`: polling a blocking userfaultfd reports an error, whatever there is to
        // read.
        rustix::io::ioctl_fionbio(&descriptor, true)?;
        Ok(Self(descriptor))
    }

    /// Asks for the features (`UFFDIO_API`). It fails if they were set already, and on an old
    /// kernel.
    pub(crate) fn enable(&self) -> Result<(), Errno> {
        let mut api = sys::uffdio_api { api: UFFD_API, features: FEATURES.into(), ioctls: 0 };
        // SAFETY: the request takes this structure.
        unsafe { ioctl(self.as_fd(), request::UFFDIO_API, &mut api) }.map(drop)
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
        Self::features(descriptor).is_ok_and(|features| features == Some(FEATURES))
    }

    pub(crate) fn register(&self, addresses: Range<u64>, mode: Mode) -> Result<(), Error> {
        // Asking twice would wipe the features, so ask only if nobody has.
        match Self::features(self.as_fd())
            .map_err(Error::trying("inspect the VMM's userfaultfd"))?
        {
            None => self.enable().map_err(Error::trying("set up the VMM's userfaultfd"))?,
            Some(FEATURES) => {}
            Some(_) => return Err(Error::WrongFeatures),
        }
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
        let mut protect =
            sys::uffdio_writeprotect { range: range(addresses), mode: WRITEPROTECT_MODE_WP };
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

    /// Reads the addresses of some pending page faults. Never blocks.
    pub(crate) fn faults(&self) -> Result<Vec<u64>, Errno> {
        const MESSAGE_BYTES: usize = size_of::<sys::uffd_msg>();
        const ADDRESS: Range<usize> = 16..24;
        let mut buffer = [0; 32 * MESSAGE_BYTES];
        let len = match self.read_without_waiting(&mut buffer) {
            Err(Errno::AGAIN | Errno::INTR) => 0,
            other => other?,
        };
        let messages = buffer[..len].chunks_exact(MESSAGE_BYTES);
        let faults = messages.filter(|message| u32::from(message[0]) == sys::UFFD_EVENT_PAGEFAULT);
        Ok(faults.map(|fault| u64::from_ne_bytes(fault[ADDRESS].try_into().unwrap())).collect())
    }

    /// Reads with `RWF_NOWAIT`. `O_NONBLOCK` is not enough: the VMM shares that flag, and can clear
    /// it.
    fn read_without_waiting(&self, buffer: &mut [u8]) -> Result<usize, Errno> {
        const NO_OFFSET: u64 = u64::MAX;
        preadv2(&self.0, &mut [IoSliceMut::new(buffer)], NO_OFFSET, ReadWriteFlags::NOWAIT)
    }

    /// Waits up to `timeout` for a fault.
    pub(crate) fn await_fault(&self, timeout: Duration) {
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
