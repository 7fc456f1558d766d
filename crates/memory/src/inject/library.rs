//! Has a running QEMU load a library.
//!
//! One idle thread is sent into `dlopen`, and let go at once. It returns into the
//! [signal frame](super::sigframe) that restores it, as it would after an agent's death. So that death can
//! come at any step: the library is then loaded whole, or not at all.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use elf::ElfBytes;
use elf::endian::NativeEndian;
use zerocopy::IntoBytes;

use super::sigframe::SCRATCH_WORDS;
use super::tracee::{self, MAX_LIBRARY_BYTES};
use crate::process::Process;
use crate::{Error, procfs};

/// What `dlopen` calls, and the thread that a library of ours starts. A sandbox may kill for any other.
const CALLS: [i64; 12] = [
    libc::SYS_openat,
    libc::SYS_read,
    libc::SYS_newfstatat,
    libc::SYS_mmap,
    libc::SYS_mprotect,
    libc::SYS_close,
    libc::SYS_socketpair,
    libc::SYS_dup3,
    libc::SYS_prctl,
    libc::SYS_poll,
    libc::SYS_recvfrom,
    libc::SYS_sendto,
];

/// Has `process` (a pidfd) begin to load the library at `path`. Only the library can tell that it has.
pub fn load_library(process: BorrowedFd, path: &Path) -> Result<(), Error> {
    let failed = |step| move |cause| Error::Loading { step, cause };
    let process = Process::new(process).map_err(failed("find it"))?;
    let dlopen = find_dlopen(&process).map_err(failed("find its `dlopen`"))?;
    let (mut text, path) = ([0_u64; SCRATCH_WORDS], path.as_os_str().as_bytes());
    let room = text.as_mut_bytes().get_mut(..=path.len());
    let room =
        room.ok_or(io::ErrorKind::InvalidFilename.into()).map_err(failed("name the library"))?;
    room[..path.len()].copy_from_slice(path);

    let loaded = tracee::borrow_thread(&process, holds_no_lock, |thread| {
        let forbidden = CALLS.into_iter().find(|&call| !thread.may_call(call, [0; 4]));
        let forbidden = forbidden.map(|call| format!("its seccomp filter forbids call {call}"));
        let spared = forbidden.map_or(Ok(()), |why| Err(io::Error::other(why)));
        spared.map_err(failed("make sure that its sandbox would spare it"))?;
        thread.write_scratch(&text).map_err(failed("name the library"))?;
        let arguments = [thread.scratch(), libc::RTLD_NOW as u64];
        thread.leave_in(dlopen, arguments).map_err(failed("have it call `dlopen`"))
    });
    loaded.map_err(|error| match error {
        Error::Injection { step, cause } => Error::Loading { step, cause },
        error => error,
    })
}

/// `dlopen` takes the C library's locks, so the thread must not be waiting inside that. QEMU waits for an
/// event by a futex that is not private, with all bits set, which glibc never does.
fn holds_no_lock(call: i64, [_, operation, value]: [u64; 3]) -> bool {
    match call {
        libc::SYS_futex => operation as i32 == libc::FUTEX_WAIT && value as u32 == u32::MAX,
        _ => call == libc::SYS_clock_nanosleep,
    }
}

/// By the file that the process has mapped, which an upgrade may have replaced on the disk.
fn find_dlopen(process: &Process) -> io::Result<u64> {
    let maps = procfs::maps(process.as_fd())?;
    let first =
        procfs::areas(&maps).find(|area| area.offset == 0 && area.path.contains("/libc.so"));
    let area = first.ok_or(io::Error::other("it has no glibc"))?.addresses;
    let path = format!("/proc/{}/map_files/{:x}-{:x}", process.pid(), area.start, area.end);
    // Opening a device could act on it.
    if !fs::metadata(&path)?.is_file() {
        return Err(io::Error::other("its glibc is no file"));
    }
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_LIBRARY_BYTES).read_to_end(&mut bytes)?;
    let tables = ElfBytes::<NativeEndian>::minimal_parse(&bytes)
        .and_then(|library| library.dynamic_symbol_table())
        .map_err(io::Error::other)?;
    let symbol = tables.and_then(|(symbols, names)| {
        symbols.iter().find(|symbol| {
            !symbol.is_undefined()
                && names.get(symbol.st_name as usize).is_ok_and(|name| name == "dlopen")
        })
    });
    let symbol = symbol.ok_or(io::Error::other("its glibc is older than 2.34"))?;
    Ok(area.start.wrapping_add(symbol.st_value))
}
