//! A file whose hash a move relies on: a local base, an ISO or a config drive.
//!
//! A hash says nothing once someone has written to the file. QEMU's image locks keep out the writers
//! that honor them. inotify tells of the others, unless they write through a mapping or by Linux's AIO.
//! Even those must open the file for writing, and give it a new change time, which no program can set.
//!
//! So the two together put the hash in *doubt*, and the file is read again while the guest runs. Neither
//! would do alone: libvirt opens a base for writing whenever a domain on it stops, and labels it whenever
//! one starts. See `journal/bug-mapped-write-behind-a-touch.md`.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::fs::inotify::ReadFlags;

use super::find_image;
use super::handover::{FORBIDS, READS, RESIZES, WRITES};
use super::hashes::{Seal, remember, sha256, sha256_if_ready};
use crate::storage::{Handle, Locked, Stat, Storage};

/// A guest's pause waits for no more than this to be read again.
const MAX_BYTES_IN_PAUSE: u64 = 128 << 20;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// A file that has been hashed, and is watched from before that until this is dropped.
pub struct Hashed {
    path: PathBuf,
    stat: Stat,
    /// Its modification time when it was hashed.
    modified: u64,
    /// The open file that has the image's locks, if any were taken.
    locks: Option<Handle>,
    watched: Arc<Watched>,
}

/// What is shared with the thread that settles doubts as they arise.
struct Watched {
    /// A helper of its own, which outlasts the proof's markers.
    storage: Storage,
    file: Handle,
    /// `None` on a host that has run out of inotify's instances.
    watch: Option<Handle>,
    sha256: String,
    history: Mutex<History>,
}

/// What is known of a file since its contents were last known to have their hash.
#[derive(Clone, Copy, Debug)]
struct History {
    then: Stamp,
    events: ReadFlags,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Stamp {
    bytes: u64,
    modified: u64,
    changed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    /// At most its attributes were set.
    None,
    /// It has been open for writing, and has a new change time, as after `touch`. Only its contents tell whether it was written to.
    Doubted,
    /// Even if it has its hash again, a copy may have been filled from it meanwhile.
    Written,
}

impl History {
    fn since(then: Stamp) -> Self {
        Self { then, events: ReadFlags::empty() }
    }

    /// For a file that is about to be read. A write to a mapped page that is already writable sets no time, so
    /// the doubt about a file that has a writer lasts until it has been read with none.
    fn begin(storage: &Storage, file: Handle, now: Stamp) -> io::Result<Self> {
        Ok(match has_local_writer(storage, file)? {
            true => Self { then: Stamp { changed: 0, ..now }, events: ReadFlags::CLOSE_WRITE },
            false => Self::since(now),
        })
    }

    fn change(self, now: Stamp) -> Change {
        if self.events.intersects(ReadFlags::MODIFY | ReadFlags::QUEUE_OVERFLOW)
            || now.bytes != self.then.bytes
            || now.modified != self.then.modified && !self.events.contains(ReadFlags::ATTRIB)
        {
            Change::Written
        } else if now != self.then && self.events.contains(ReadFlags::CLOSE_WRITE) {
            Change::Doubted
        } else {
            Change::None
        }
    }
}

impl Stamp {
    fn of(storage: &Storage, file: Handle) -> io::Result<Self> {
        let stat @ Stat { bytes, modified, changed, .. } = storage.cached_stat(file)?;
        // A device's node tells nothing of its contents.
        Ok(Self { bytes, modified, changed: if stat.is_device() { 0 } else { changed } })
    }
}

impl Hashed {
    /// Hashes a file with no lock. On a source, the guest's own QEMU has those.
    pub fn read(path: &Path) -> io::Result<Self> {
        Self::new(path, |_, _| Ok(None))
    }

    /// Hashes a file under the locks that QEMU takes on a backing file. Fails if a writer has it.
    pub fn read_locked(path: &Path) -> io::Result<Self> {
        Self::new(path, forbid_writes)
    }

    fn new(
        path: &Path,
        lock: impl FnOnce(&Storage, Handle) -> io::Result<Option<Handle>>,
    ) -> io::Result<Self> {
        let storage = Storage::spawn()?;
        let (file, stat) = find_image(&storage, path)?;
        let locks = lock(&storage, file)?;
        let watch = if_supported(storage.watch(file))?;
        let then = Stamp::of(&storage, file)?;
        let history = History::begin(&storage, file, then)?.into();
        let sha256 = sha256(&storage, file)?;
        let watched = Arc::new(Watched { storage, file, watch, sha256, history });
        let weak = Arc::downgrade(&watched);
        decant_threads::spawn("watch-hashed", move || keep_settling(&weak))
            .map_err(io::Error::other)?;
        Ok(Self { path: path.into(), stat, modified: then.modified, locks, watched })
    }

    /// The SHA-256 of the whole file, in hexadecimal.
    pub fn sha256(&self) -> &str {
        &self.watched.sha256
    }

    /// The file that was hashed.
    pub fn stat(&self) -> &Stat {
        &self.stat
    }

    /// Leaves the locks with a process that outlives the agent, until the QEMU with that `pid` has
    /// taken its own or has ended. A QEMU that waits for a guest forbids nothing yet.
    pub fn hold_for(&self, pid: i32) -> io::Result<()> {
        self.locks.map_or(Ok(()), |locks| self.watched.storage.keep(locks, pid))
    }

    /// Before anything is copied: fails unless the file has its hash. It reads the file again if anything is in doubt.
    pub fn confirm(&self) -> Result<(), String> {
        let Watched { storage, file, sha256: hash, history, .. } = &*self.watched;
        let has_its_hash = || {
            let mut history = history.lock();
            // First, so that what is seen next holds for this seal too.
            let seal = Seal::of(storage, *file)?;
            let (change, now) = self.watched.look(&mut history)?;
            // On a network file system, another host's write can hide behind a label.
            let is_sure =
                change == Change::None && (seal.is_some() || now.modified == self.modified);
            let next = History::begin(storage, *file, now)?;
            if !is_sure && sha256(storage, *file)? != *hash {
                return Ok(false);
            }
            // libvirt has labelled the file since, which would have the next move read it again.
            seal.filter(|_| is_sure).inspect(|&seal| remember(seal, hash));
            *history = next;
            Ok(true)
        };
        self.explain(has_its_hash())
    }

    /// Before the pause: as [`Self::check`], but waits until the `deadline` for a large file to be read again.
    pub fn check_by(&self, deadline: Instant) -> Result<(), String> {
        while matches!(self.watched.settle(), Ok(Change::Doubted))
            && self.stat.bytes > MAX_BYTES_IN_PAUSE
            && Instant::now() < deadline
        {
            std::thread::sleep(LOOK_INTERVAL);
        }
        self.check()
    }

    /// Fails if the file may have been written to. It reads only a small file, and only if that is in doubt, so
    /// a paused guest can wait for it.
    pub fn check(&self) -> Result<(), String> {
        let Watched { storage, file, sha256: hash, .. } = &*self.watched;
        let is_unchanged = || match self.watched.settle()? {
            Change::None => Ok(true),
            Change::Written => Ok(false),
            Change::Doubted if self.stat.bytes <= MAX_BYTES_IN_PAUSE => {
                Ok(sha256(storage, *file)? == *hash)
            }
            Change::Doubted => Err(io::Error::other(
                "someone has just had it open for writing, and it is yet to be compared anew; try \
                 again",
            )),
        };
        self.explain(is_unchanged())
    }

    fn explain(&self, is_unchanged: io::Result<bool>) -> Result<(), String> {
        let path = self.path.display();
        match is_unchanged {
            Ok(true) => Ok(()),
            Ok(false) => Err(format!(
                "`{path}` was written to after it had been compared; give both hosts the same \
                 file, and try again"
            )),
            Err(error) => Err(format!("cannot use `{path}`: {error}")),
        }
    }
}

impl Watched {
    /// Ends a doubt if the file has been read again, and has that begun otherwise. It waits for no reading.
    fn settle(&self) -> io::Result<Change> {
        let mut history = self.history.lock();
        let (mut change, now) = self.look(&mut history)?;
        if change == Change::Doubted {
            match sha256_if_ready(&self.storage, self.file)? {
                Some(hash) if hash == self.sha256 => change = Change::None,
                Some(_) => {
                    history.events |= ReadFlags::MODIFY;
                    change = Change::Written;
                }
                None => {}
            }
        }
        // An open and a label that are far apart make no doubt. But the events may be those of a later stamp.
        if change == Change::None && Stamp::of(&self.storage, self.file)? == now {
            *history = History::since(now);
        }
        Ok(change)
    }

    /// The kernel sets a file's time before it tells of that, so the time is read first.
    fn look(&self, history: &mut History) -> io::Result<(Change, Stamp)> {
        let now = Stamp::of(&self.storage, self.file)?;
        // Before the events, in which a writer shows only once it has closed the file.
        if now != history.then
            && (self.watch.is_none() || has_local_writer(&self.storage, self.file)?)
        {
            history.events |= ReadFlags::CLOSE_WRITE;
        }
        if let Some(watch) = self.watch {
            history.events |= self.storage.events(watch)?;
        }
        Ok((history.change(now), now))
    }
}

/// A network file system does not tell.
fn has_local_writer(storage: &Storage, file: Handle) -> io::Result<bool> {
    Ok(!storage.is_on_network(&storage.cached_stat(file)?)? && storage.may_have_writer(file)?)
}

/// A destination is not told when the pause is near, so no doubt is left until then. The move's own checks report errors.
fn keep_settling(watched: &Weak<Watched>) {
    loop {
        std::thread::sleep(LOOK_INTERVAL);
        let Some(watched) = watched.upgrade() else { return };
        _ = watched.settle();
    }
}

/// As QEMU does, it takes its own locks before it looks for another's, so one of the two gives way.
fn forbid_writes(storage: &Storage, file: Handle) -> io::Result<Option<Handle>> {
    let open = storage.open(file, OFlags::RDONLY)?;
    let bytes = [READS, FORBIDS + WRITES, FORBIDS + RESIZES];
    if if_supported(bytes.into_iter().try_for_each(|byte| storage.lock(open, byte)))?.is_none() {
        return Ok(None);
    }
    for byte in [WRITES, RESIZES] {
        if storage.test_lock(open, byte)? != Locked::No {
            return Err(io::Error::other("another process has it open for writing"));
        }
    }
    Ok(Some(open))
}

/// Locks and inotify each stand in for the other, but storage that hangs ends the proof.
fn if_supported<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{File, FileTimes};
    use std::io::{BufRead, BufReader, Write};
    use std::os::unix::fs::FileExt;
    use std::process::{Command, Stdio};
    use std::time::{Duration, SystemTime};

    use tempfile::NamedTempFile;

    use super::*;

    fn base() -> NamedTempFile {
        let base = NamedTempFile::new().unwrap();
        base.as_file().set_len(4096).unwrap();
        set_times(base.as_file(), 1);
        base
    }

    fn set_times(file: &File, seconds: u64) {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        file.set_times(FileTimes::new().set_accessed(time).set_modified(time)).unwrap();
    }

    fn qemu_io(image: &Path) -> Command {
        let mut command = Command::new("qemu-io");
        command.args(["-f", "raw"]).arg(image).stdout(Stdio::piped()).stderr(Stdio::null());
        command
    }

    #[test]
    fn locks_refuse_a_later_writer() {
        let base = base();
        let can_write = || qemu_io(base.path()).args(["-c", "write 0 1"]).status().unwrap();
        let _unlocked = Hashed::read(base.path()).unwrap();
        assert!(can_write().success());
        let locked = Hashed::read_locked(base.path()).unwrap();
        assert!(!can_write().success());
        locked.check().unwrap();
    }

    #[test]
    fn an_earlier_writer_is_found() {
        let base = base();
        let mut writer = qemu_io(base.path()).stdin(Stdio::piped()).spawn().unwrap();
        writer.stdin.as_ref().unwrap().write_all(b"length\n").unwrap();
        BufReader::new(writer.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        let refusal = Hashed::read_locked(base.path()).err();
        writer.wait().unwrap();
        assert!(refusal.unwrap().to_string().contains("open for writing"));
    }

    #[test]
    fn a_write_that_restores_the_time_is_noticed() {
        let base = base();
        let hashed = Hashed::read_locked(base.path()).unwrap();
        base.as_file().write_all_at(b"new", 0).unwrap();
        set_times(base.as_file(), 1);
        for _ in 0..2 {
            assert!(hashed.check().is_err() && hashed.confirm().is_err());
        }
    }

    #[test]
    fn a_touch_or_the_same_bytes_change_nothing() {
        let base = base();
        let hashed = Hashed::read(base.path()).unwrap();
        set_times(base.as_file(), 2);
        hashed.check().unwrap();
        base.as_file().write_all_at(&[0], 0).unwrap();
        hashed.confirm().and_then(|()| hashed.check()).unwrap();
    }

    #[test]
    fn a_write_through_a_mapping_is_noticed_whatever_time_its_writer_sets() {
        for (is_still_open, times) in
            [false, true].into_iter().flat_map(|it| [(it, "None"), (it, "(1, 1)")])
        {
            let base = base().into_temp_path();
            let hashed = Hashed::read(&base).unwrap();
            let open =
                is_still_open.then(|| File::options().read(true).write(true).open(&base).unwrap());
            let script = format!(
                "import mmap, os, sys\nfile = os.dup(0) if sys.argv[2] == 'true' else os.open(sys.argv[1], os.O_RDWR)\n\
                 mmap.mmap(file, 0)[0] = 1\nos.utime(sys.argv[1], {times})"
            );
            let mut python = Command::new("python3");
            python.args(["-c", &script]).arg(&base).arg(is_still_open.to_string());
            python.stdin(
                open.as_ref().map_or(Stdio::null(), |open| open.try_clone().unwrap().into()),
            );
            assert!(python.status().unwrap().success());
            assert!(hashed.check().unwrap_err().contains("was written to"));
            assert!(hashed.confirm().is_err());
            assert_ne!(Hashed::read(&base).unwrap().sha256(), hashed.sha256());
        }
    }

    #[test]
    fn a_write_to_a_page_that_was_mapped_before_the_hash_is_noticed() {
        let base = base().into_temp_path();
        let script = "import mmap, os, sys\npage = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)\n\
                      page[0] = 1\nprint(flush=True)\nsys.stdin.read()\npage[0] = 2";
        let mut python = Command::new("python3");
        python.args(["-c", script]).arg(&base).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut writer = python.spawn().unwrap();
        BufReader::new(writer.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        let hashed = Hashed::read(&base).unwrap();
        hashed.confirm().unwrap();
        assert!(writer.wait().unwrap().success());
        assert!(hashed.check().unwrap_err().contains("was written to"));
    }

    #[test]
    fn a_large_file_that_was_touched_is_read_again_unasked() {
        let base = base();
        base.as_file().set_len(MAX_BYTES_IN_PAUSE + 1).unwrap();
        let base = base.into_temp_path();
        let hashed = Hashed::read(&base).unwrap();
        assert!(Command::new("touch").arg(&base).status().unwrap().success());
        let touched = Stamp::of(&hashed.watched.storage, hashed.watched.file).unwrap();
        let is_settled = |_| {
            std::thread::sleep(LOOK_INTERVAL);
            hashed.watched.history.lock().then == touched
        };
        assert!((0..1000).any(is_settled));
        hashed.check().unwrap();
    }

    #[test]
    fn a_new_time_with_no_event_is_a_write() {
        let then = Stamp { bytes: 1, modified: 1, changed: 1 };
        let change = |events, now| History { then, events }.change(now);
        let (later, longer) = (Stamp { modified: 2, ..then }, Stamp { bytes: 2, ..then });
        assert_eq!(change(ReadFlags::empty(), later), Change::Written);
        assert_eq!(change(ReadFlags::ATTRIB, later), Change::None);
        assert_eq!(change(ReadFlags::ATTRIB, longer), Change::Written);
        assert_eq!(change(ReadFlags::ATTRIB, then), Change::None);
        assert_eq!(change(ReadFlags::CLOSE_WRITE, then), Change::None);
        assert_eq!(change(ReadFlags::CLOSE_WRITE, Stamp { changed: 2, ..then }), Change::Doubted);
    }
}
