//! The SHA-256 of a local file, which is read once and kept for as long as the file is provably the same.
//!
//! The proof is the file's change time, which no program can set. It tells of every write but these, so
//! a hash is not kept or used while one of them may be:
//!
//! - A write that is under way, or through a mapping. Its process has the file open for writing.
//! - A write in the same tick of the clock as the last change.
//! - Another host's write, on a network file system.
//!
//! A child process reads the file, since [storage can hang](crate::storage). See `journal/hashing-bases.md`.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant, SystemTime};

use aws_lc_rs::digest::{Context, SHA256};
use parking_lot::{Condvar, Mutex};
use rustix::fs::FileType;

use crate::storage::{Handle, Stat, Storage};

/// For how long after it began a reading is waited for. The controller waits for 120 s.
const PATIENCE: Duration = Duration::from_secs(90);

/// A smaller file is hashed in less time than it takes to tell another host to.
const MIN_AHEAD_BYTES: u64 = 32 << 20;

/// Twice the kernel's longest tick.
const TICK: Duration = Duration::from_millis(20);

/// Some file systems keep only seconds.
const COARSE_TICK: Duration = Duration::from_secs(2);

const MAX_KEPT: usize = 4096;
const BUFFER_BYTES: usize = 1 << 20;
const BUFFERS: usize = 6;

/// The kernel reads as far ahead as it is asked for at once, and otherwise only 128 KiB on most disks.
const READ_BYTES: usize = 4 << 20;

static KEPT: Mutex<BTreeMap<Inode, (Seal, Arc<Reading>)>> = Mutex::new(BTreeMap::new());

/// A device's number and an inode's.
type Inode = (u64, u64);

/// A file has the same seal at two times only if it has the same contents all the while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Seal {
    file: Inode,
    born: u64,
    bytes: u64,
    changed: u64,
}

/// One reading of a file. It stops once nobody has it.
struct Reading {
    began: Instant,
    outcome: Mutex<Option<Result<String, String>>>,
    ended: Condvar,
}

/// The hash of a file, in hexadecimal. It is right unless the file is written to during this call.
pub(super) fn sha256(storage: &Storage, file: Handle) -> io::Result<String> {
    find_or_start(storage, file, Seal::of(storage, file)?)?.wait()
}

/// Begins to hash a large file, and says whether a proof would still have to wait for that.
pub fn hash_ahead(storage: &Storage, path: &Path) -> io::Result<bool> {
    let file = storage.find(path)?;
    match Seal::of(storage, file)?.filter(|seal| seal.bytes >= MIN_AHEAD_BYTES) {
        None => Ok(false),
        seal => Ok(find_or_start(storage, file, seal)?.outcome.lock().is_none()),
    }
}

/// The hash of a file, if that needs no wait. Otherwise a reading begins, if its result could be kept.
pub(super) fn sha256_if_ready(storage: &Storage, file: Handle) -> io::Result<Option<String>> {
    let Some(seal) = Seal::of(storage, file)? else { return Ok(None) };
    let outcome = find_or_start(storage, file, Some(seal))?.outcome.lock().clone();
    outcome.transpose().map_err(io::Error::other)
}

/// Notes that a file had this hash when it had that seal.
pub(super) fn remember(seal: Seal, sha256: &str) {
    let outcome = Some(Ok(sha256.into())).into();
    let known = Reading { began: Instant::now(), outcome, ended: Condvar::new() };
    KEPT.lock().insert(seal.file, (seal, Arc::new(known)));
}

fn find_or_start(storage: &Storage, file: Handle, seal: Option<Seal>) -> io::Result<Arc<Reading>> {
    let Some(seal) = seal else { return Reading::start(storage, file) };
    let mut kept = KEPT.lock();
    if let Some((then, reading)) = kept.get(&seal.file)
        && *then == seal
        && !matches!(*reading.outcome.lock(), Some(Err(_)))
    {
        return Ok(reading.clone());
    }
    if kept.len() >= MAX_KEPT {
        kept.pop_first();
    }
    let reading = Reading::start(storage, file)?;
    kept.insert(seal.file, (seal, reading.clone()));
    Ok(reading)
}

impl Seal {
    /// `None` unless any later change of the contents would give the file another.
    pub(super) fn of(storage: &Storage, file: Handle) -> io::Result<Option<Self>> {
        let stat = storage.cached_stat(file)?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let is_sure = stat.kind == FileType::RegularFile
            && has_settled(Duration::from_nanos(stat.changed), now)
            && !storage.is_on_network(&stat)?
            && !storage.may_have_writer(file)?;
        let Stat { device, inode, born, bytes, changed, .. } = stat;
        Ok(is_sure.then_some(Self { file: (device, inode), born, bytes, changed }))
    }
}

/// Whether a change from `now` on would get another time than the last has.
fn has_settled(changed: Duration, now: Duration) -> bool {
    now > changed + if changed.subsec_nanos() == 0 { COARSE_TICK } else { TICK }
}

impl Reading {
    fn start(storage: &Storage, file: Handle) -> io::Result<Arc<Self>> {
        // The caller's helper may end before the reading does.
        let (storage, file) = storage.share(file)?;
        let this = Self { began: Instant::now(), outcome: None.into(), ended: Condvar::new() };
        let this = Arc::new(this);
        let wanted = Arc::downgrade(&this);
        let read = move || {
            let outcome = read_through_child(&storage.link_to(file), &wanted);
            let Some(this) = wanted.upgrade() else { return };
            let (path, took) = (storage.real_path(file).unwrap_or_default(), this.began.elapsed());
            tracing::info!(?path, ?took, "read a file to compare it");
            *this.outcome.lock() = Some(outcome.map_err(|error| error.to_string()));
            this.ended.notify_all();
        };
        decant_threads::spawn("read-to-hash", read).map_err(io::Error::other)?;
        Ok(this)
    }

    fn wait(&self) -> io::Result<String> {
        let mut outcome = self.outcome.lock();
        self.ended.wait_while_until(&mut outcome, |it| it.is_none(), self.began + PATIENCE);
        let late = || Err("it is still being read, to be compared; try again later".into());
        outcome.clone().unwrap_or_else(late).map_err(io::Error::other)
    }
}

fn read_through_child(path: &str, wanted: &Weak<Reading>) -> io::Result<String> {
    let (output, theirs) = UnixStream::pair()?;
    output.set_read_timeout(Some(PATIENCE))?;
    rustix::net::sockopt::set_socket_send_buffer_size(&theirs, BUFFER_BYTES)?;
    let mut child = Command::new("dd")
        .args([&format!("if={path}"), &format!("bs={READ_BYTES}"), "status=none"])
        .stdin(Stdio::null())
        .stdout(OwnedFd::from(theirs))
        .stderr(Stdio::piped())
        .spawn()?;
    let hash = match hash_stream(output, || wanted.strong_count() > 0) {
        Ok(hash) => hash,
        Err(error) => {
            _ = child.kill();
            decant_threads::BACKGROUND.run("reap-reader", move || _ = child.wait());
            return Err(error);
        }
    };
    let ended = child.wait_with_output()?;
    match ended.status.success() {
        true => Ok(hash),
        false => Err(io::Error::other(String::from_utf8_lossy(&ended.stderr).trim())),
    }
}

/// SHA-256 cannot be split, so the thread that computes it does nothing else.
fn hash_stream(mut input: impl Read, is_wanted: impl Fn() -> bool) -> io::Result<String> {
    let ((fill, filled), (empty, emptied)) = (mpsc::channel::<Vec<u8>>(), mpsc::channel());
    (0..BUFFERS).for_each(|_| _ = empty.send(Vec::with_capacity(BUFFER_BYTES)));
    let hash = move || {
        let mut context = Context::new(&SHA256);
        for mut buffer in filled {
            context.update(&buffer);
            buffer.clear();
            _ = empty.send(buffer);
        }
        context.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
    };
    let hashing = decant_threads::spawn("hash", hash).map_err(io::Error::other)?;
    for mut buffer in emptied {
        match input.by_ref().take(BUFFER_BYTES as u64).read_to_end(&mut buffer) {
            Ok(0) => break,
            Ok(_) if is_wanted() => _ = fill.send(buffer),
            Ok(_) => return Err(io::ErrorKind::Interrupted.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(io::Error::other("its storage does not answer"));
            }
            Err(error) => return Err(error),
        }
    }
    drop(fill);
    Ok(hashing.join().expect("hashing cannot panic"))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File, FileTimes};
    use std::os::unix::fs::FileExt;

    use super::*;

    /// A file whose last change is over a tick ago.
    fn settled(contents: &[u8]) -> (tempfile::TempPath, Storage, Handle) {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::write(&path, contents).unwrap();
        let storage = Storage::spawn().unwrap();
        let file = storage.find(&path).unwrap();
        await_seal(&storage, file);
        (path, storage, file)
    }

    fn await_seal(storage: &Storage, file: Handle) -> Seal {
        let look = |_| Seal::of(storage, file).inspect(|_| std::thread::sleep(TICK)).unwrap();
        (0..1000).find_map(look).expect("nobody writes to it")
    }

    #[test]
    fn the_hash_is_that_of_sha256sum() {
        let contents = Vec::from_iter((0..3 * BUFFER_BYTES + 5).map(|at| (at % 251) as u8));
        let (path, storage, file) = settled(&contents);
        let theirs = Command::new("sha256sum").arg(&path).output().unwrap().stdout;
        assert_eq!(sha256(&storage, file).unwrap().as_bytes(), &theirs[..64]);
    }

    #[test]
    fn a_hash_is_kept_until_a_write_even_if_that_restores_the_time() {
        let (path, storage, file) = settled(b"old");
        remember(await_seal(&storage, file), "kept");
        assert_eq!(sha256(&storage, file).unwrap(), "kept");
        let modified = fs::metadata(&path).unwrap().modified().unwrap();
        let writer = File::options().write(true).open(&path).unwrap();
        writer.write_all_at(b"new", 0).unwrap();
        writer.set_times(FileTimes::new().set_modified(modified)).unwrap();
        drop(writer);
        await_seal(&storage, file);
        assert_eq!(sha256(&storage, file).unwrap(), hash_stream(&b"new"[..], || true).unwrap());
    }

    #[test]
    fn a_kept_hash_is_not_used_while_someone_may_write() {
        let (path, storage, file) = settled(b"old");
        remember(await_seal(&storage, file), "kept");
        let _writer = File::options().write(true).open(&path).unwrap();
        assert_ne!(sha256(&storage, file).unwrap(), "kept");
    }

    #[test]
    fn a_change_in_this_tick_proves_nothing() {
        let at = Duration::from_millis;
        assert!(!has_settled(at(5001), at(5010)) && has_settled(at(5001), at(5030)));
        assert!(!has_settled(at(5000), at(5900)), "the file system may keep only seconds");
    }
}
