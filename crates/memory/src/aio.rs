//! Writes a file by Linux AIO, and waits for that.
//!
//! A direct `pwrite` into a hole keeps an ext4 file's lock until the disk has answered, so all threads together
//! have one request in flight. A submitted write gives the lock back at once.
//! See `journal/requests-that-fit-the-disk.md`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, MutexGuard, PoisonError};

const IOCB_CMD_PWRITE: u16 = 1;

/// Each has room for one request, and has none. They are kept for life, since destroying one takes tens of
/// milliseconds.
static IDLE_CONTEXTS: Mutex<Vec<libc::c_ulong>> = Mutex::new(Vec::new());

/// As [`FileExt::write_all_at`], which also does whatever the host's AIO has not.
pub fn write_beside_others(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    let idle = idle_contexts().pop();
    let Some(context) = idle.or_else(new_context) else { return file.write_all_at(data, offset) };
    let written = write(context, file, data, offset);
    idle_contexts().push(context);
    let written = written?;
    file.write_all_at(&data[written..], offset + written as u64)
}

fn idle_contexts() -> MutexGuard<'static, Vec<libc::c_ulong>> {
    IDLE_CONTEXTS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn new_context() -> Option<libc::c_ulong> {
    let mut context = 0;
    // SAFETY: the kernel writes one word.
    (unsafe { libc::syscall(libc::SYS_io_setup, 1_usize, &raw mut context) } == 0)
        .then_some(context)
}

/// Says how much it has written, which is nothing if the request was not taken.
fn write(context: libc::c_ulong, file: &File, data: &[u8], offset: u64) -> io::Result<usize> {
    // SAFETY: it holds only integers.
    let mut request: libc::iocb = unsafe { std::mem::zeroed() };
    (request.aio_lio_opcode, request.aio_fildes) =
        (IOCB_CMD_PWRITE, file.as_raw_fd().cast_unsigned());
    (request.aio_buf, request.aio_nbytes) =
        (data.as_ptr().expose_provenance() as u64, data.len() as u64);
    request.aio_offset = offset.cast_signed();
    let (requests, mut event) = ([&raw mut request], [0_i64; 4]);
    // SAFETY: the kernel only reads `data`, which is borrowed until the request has ended.
    if unsafe { libc::syscall(libc::SYS_io_submit, context, 1_usize, requests.as_ptr()) } != 1 {
        return Ok(0);
    }
    let room = event.as_mut_ptr();
    // SAFETY: the kernel writes one `io_event`, of four words.
    while unsafe { libc::syscall(libc::SYS_io_getevents, context, 1_usize, 1_usize, room, 0_usize) }
        != 1
    {
        let error = io::Error::last_os_error();
        assert!(error.kind() == io::ErrorKind::Interrupted, "cannot wait for a write: {error}");
    }
    let [_, _, result, _] = event;
    let errno = |_| io::Error::from_raw_os_error(i32::try_from(-result).unwrap_or(libc::EIO));
    usize::try_from(result).map_err(errno)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_threads_each_get_their_own_outcome() {
        let file =
            File::from(rustix::fs::memfd_create("copy", rustix::fs::MemfdFlags::empty()).unwrap());
        let full = File::options().write(true).open("/dev/full").unwrap();
        std::thread::scope(|scope| {
            for byte in 0..16 {
                let (file, full) = (&file, &full);
                scope.spawn(move || {
                    let (offset, mut found) = (u64::from(byte) << 16, [0; 1 << 16]);
                    write_beside_others(file, &[byte; 1 << 16], offset).unwrap();
                    file.read_exact_at(&mut found, offset).unwrap();
                    assert!(found == [byte; 1 << 16]);
                    let refusal = write_beside_others(full, &found, 0).unwrap_err();
                    assert_eq!(refusal.kind(), io::ErrorKind::StorageFull);
                });
            }
        });
    }
}
