//! Room that the agent keeps in `/var`, so that domains can leave a host whose disk is full.
//!
//! A source must record a move before it hands a guest over, or a power cut would let that guest start
//! on its old disks. See `journal/bug-ar4-full-var-bars-a-departure.md`.

use std::fs::File;
use std::io;
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

const FILE: &str = "/var/lib/libvirt/decant-reserve";
const BYTES: u64 = 16 << 20;
/// Whatever has filled the disk may take the room first, so it is given up a little at a time.
const STEP_BYTES: u64 = 128 << 10;

static RESIZING: Mutex<()> = Mutex::new(());

/// Repeats a small `write` that finds the disk full, with more of the reserve each time.
pub fn with_room<T>(write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    with_room_of(FILE.as_ref(), write)
}

fn with_room_of<T>(reserve: &Path, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match write() {
            Err(error)
                if error.kind() == io::ErrorKind::StorageFull
                    && shrink(reserve).unwrap_or(false) => {}
            outcome => return outcome,
        }
    }
}

/// Says whether anything was left to give up.
fn shrink(reserve: &Path) -> io::Result<bool> {
    let _resizing = RESIZING.lock();
    let file = File::options().write(true).open(reserve)?;
    let bytes = file.metadata()?.len();
    file.set_len(bytes.saturating_sub(STEP_BYTES))?;
    // A file system may use freed blocks only once its journal has them.
    file.sync_all().map(|()| bytes > 0)
}

/// Makes the reserve whole, unless that would take the disk's last room from the guests.
pub(crate) fn refill() -> io::Result<()> {
    let _resizing = RESIZING.lock();
    let file = File::options().write(true).create(true).truncate(false).open(FILE)?;
    if file.metadata()?.len() < BYTES
        && fstatvfs(&file).map(|it| it.f_bavail * it.f_frsize)? > 2 * BYTES
    {
        fallocate(&file, FallocateFlags::empty(), 0, BYTES)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_disk_takes_from_the_reserve_and_only_while_that_lasts() {
        use io::ErrorKind::{PermissionDenied, StorageFull};
        let reserve = tempfile::NamedTempFile::new().unwrap();
        reserve.as_file().set_len(3 * STEP_BYTES).unwrap();
        let write = |errors: &[io::ErrorKind]| {
            let mut errors = errors.iter().copied();
            let written =
                with_room_of(reserve.path(), || errors.next().map_or(Ok(()), |it| Err(it.into())));
            (written.is_ok(), reserve.path().metadata().unwrap().len() / STEP_BYTES)
        };
        assert_eq!(write(&[PermissionDenied]), (false, 3));
        assert_eq!(write(&[StorageFull; 2]), (true, 1));
        assert_eq!(write(&[StorageFull; 2]), (false, 0));
    }
}
