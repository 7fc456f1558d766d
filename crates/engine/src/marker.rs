//! The handover's step, kept in an extended attribute of the guest's RAM file. See
//! [`decant_core::recovery`] for why the record is not enough.

use std::fs::File;
use std::io;
use std::path::Path;

use decant_core::recovery::{self, Absence, Marker, Ram, Step};
use decant_protocol::handover::source::Step as Source;
use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;

const ATTRIBUTE: &str = "trusted.decant.step";
/// The identity of the latest attempt's [guard](crate::guard).
const GUARD: &str = "trusted.decant.guard";

/// Sets the xattr, which takes no room on the tmpfs. If that fails, the record still stands.
pub fn write(ram: &Path, marker: Marker) {
    if let Err(error) = set(ram, marker) {
        tracing::warn!(%error, "cannot note the handover's step on the RAM file");
    }
}

fn set(ram: &Path, Marker { epoch, step }: Marker) -> io::Result<()> {
    let value = [&epoch.to_le_bytes()[..], &[step.byte()]].concat();
    Ok(setxattr(ram, ATTRIBUTE, &value, XattrFlags::empty())?)
}

/// The commit. Says whether it has happened: it cannot once the guard has taken the guest back.
pub fn commit(ram: &Path, epoch: u64) -> io::Result<bool> {
    swap(ram, epoch, recovery::may_commit, Source::Committed)
}

/// The guard's counterpart of the commit. Says whether it may resume the guest.
pub fn take_back(ram: &Path, epoch: u64, absence: Absence) -> io::Result<bool> {
    let may_resume = |marked| recovery::guard_may_resume(marked, absence);
    // Without the lock first, which would fail a commit that came just then.
    let is_due = read(ram).is_some_and(|it| it.epoch == epoch && may_resume(it.step));
    Ok(is_due && swap(ram, epoch, may_resume, Source::Stayed)?)
}

/// Whether that attempt is the latest, and has ended with the guest here.
pub fn has_stayed(ram: &Path, epoch: u64) -> bool {
    read(ram) == Some(Marker { epoch, step: Step::Source(Source::Stayed) })
}

/// Whether that attempt is the latest, and has yet to pause its guest.
pub fn is_in_precopy(ram: &Path, epoch: u64) -> bool {
    read(ram) == Some(Marker { epoch, step: Step::Source(Source::Precopy) })
}

/// Takes the file's `flock`. It never waits, since whoever has that may be frozen.
pub fn lock(ram: &Path) -> io::Result<File> {
    let file = File::open(ram)?;
    file.try_lock()?;
    Ok(file)
}

/// A compare-and-swap, under that lock.
fn swap(ram: &Path, epoch: u64, allows: impl Fn(Step) -> bool, to: Source) -> io::Result<bool> {
    let file = lock(ram)?;
    let swapped = match read(ram) {
        Some(found) if found.epoch == epoch && allows(found.step) => {
            set(ram, Marker { epoch, step: Step::Source(to) }).map(|()| true)
        }
        _ => Ok(false),
    };
    // Closing would not do while a child that another thread is starting has a copy.
    _ = file.unlock();
    swapped
}

pub fn note_guard(ram: &Path, identity: &str) -> io::Result<()> {
    Ok(setxattr(ram, GUARD, identity.as_bytes(), XattrFlags::empty())?)
}

pub fn guard(ram: &Path) -> io::Result<Option<String>> {
    let mut value = [0; 256];
    match getxattr(ram, GUARD, &mut value) {
        Ok(len) => Ok(Some(String::from_utf8_lossy(&value[..len]).into())),
        Err(Errno::NODATA | Errno::NOENT | Errno::NOTSUP) => Ok(None),
        Err(errno) => Err(errno.into()),
    }
}

pub fn read(ram: &Path) -> Option<Marker> {
    let mut value = [0; 9];
    getxattr(ram, ATTRIBUTE, &mut value).ok()?;
    let [epoch @ .., step] = value;
    Some(Marker { epoch: u64::from_le_bytes(epoch), step: Step::from_byte(step)? })
}

pub fn inspect(ram: &Path) -> Ram {
    match read(ram) {
        Some(marker) => Ram::Marked(marker),
        None if ram.exists() => Ram::Unmarked,
        None => Ram::Gone,
    }
}

/// What else must outlive the agent, and die with the copy.
#[derive(Clone, Copy, Debug)]
pub enum Note {
    /// The attempt's epoch, and the [footprint](decant_memory::Ram::footprint) of the paused guest.
    Footprint,
    /// The [files](decant_memory::Ram::file_ids) of an arriving guest's regions.
    Files,
}

impl Note {
    pub fn write(self, ram: &Path, numbers: &[u64]) {
        let value: Vec<_> = numbers.iter().flat_map(|it| it.to_le_bytes()).collect();
        if let Err(error) = setxattr(ram, self.attribute(), &value, XattrFlags::empty()) {
            tracing::warn!(%error, note = ?self, "cannot leave a note on the RAM file");
        }
    }

    /// `None` if an older release began the attempt.
    pub fn read(self, ram: &Path) -> Option<Vec<u64>> {
        let mut value = vec![0; 64 << 10];
        let len = getxattr(ram, self.attribute(), &mut value[..]).ok()?;
        Some(value[..len].as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    fn attribute(self) -> &'static str {
        match self {
            Self::Footprint => "trusted.decant.footprint",
            Self::Files => "trusted.decant.files",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_of_the_commit_and_the_guard_succeeds_and_only_in_its_own_attempt() {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        let (ram, pausing) =
            (file.path(), Marker { epoch: 7, step: Step::Source(Source::Pausing) });
        for absence in [Absence::Silent, Absence::Dead] {
            write(ram, pausing);
            assert!(!commit(ram, 6).unwrap() && !take_back(ram, 6, absence).unwrap());
            assert!(commit(ram, 7).unwrap() && !take_back(ram, 7, absence).unwrap());
            write(ram, pausing);
            assert!(take_back(ram, 7, absence).unwrap() && !commit(ram, 7).unwrap());
        }
    }
}
