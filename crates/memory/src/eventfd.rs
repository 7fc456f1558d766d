//! Signals an eventfd that another process controls.
//!
//! `write(2)` waits if the counter is full, unless the file is non-blocking, and that process can
//! change both at any moment. A signal from the kernel never waits. So this asks Linux AIO for one, as
//! the notice that an empty read has completed.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::{Mutex, PoisonError};

const IOCB_FLAG_RESFD: u32 = 1;

/// Kept for life, since destroying it takes tens of milliseconds. 0 until it is needed.
static CONTEXT: Mutex<libc::c_ulong> = Mutex::new(0);

/// Adds one to the eventfd's counter, and never waits. It fails on a host that has no AIO to spare.
pub fn signal_eventfd(eventfd: BorrowedFd) -> io::Result<()> {
    let check = |result| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
    let mut context = CONTEXT.lock().unwrap_or_else(PoisonError::into_inner);
    if *context == 0 {
        // SAFETY: the kernel writes one word.
        check(unsafe { libc::syscall(libc::SYS_io_setup, 1_usize, &raw mut *context) })?;
    }
    let null = File::open("/dev/null")?;
    // SAFETY: it holds only integers. As zeros, it is a read of no bytes.
    let mut read: libc::iocb = unsafe { std::mem::zeroed() };
    read.aio_fildes = null.as_raw_fd().cast_unsigned();
    (read.aio_flags, read.aio_resfd) = (IOCB_FLAG_RESFD, eventfd.as_raw_fd().cast_unsigned());
    let (requests, mut event) = ([&raw mut read], [0_u64; 4]);
    // SAFETY: the read has no buffer, and is complete when the first call returns. The second
    // writes one `io_event`, of four words, and waits for none.
    unsafe {
        check(libc::syscall(libc::SYS_io_submit, *context, 1_usize, requests.as_ptr()))?;
        let event = event.as_mut_ptr();
        check(libc::syscall(libc::SYS_io_getevents, *context, 0_usize, 1_usize, event, 0_usize))
    }
}
