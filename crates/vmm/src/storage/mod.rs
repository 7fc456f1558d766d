//! Reaches the VMs' storage through a child process, `helper.c`.
//!
//! A thread that waits for a hung FUSE server cannot be killed, even in `close`. In the agent it
//! would keep the agent's locks and ports from every later agent. So the agent names files, and the
//! helper holds them. A helper that does not answer is left behind.

mod mount;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::inotify::ReadFlags;
use rustix::fs::{AtFlags, FileType, MemfdFlags, OFlags, memfd_create};

pub use self::mount::Mount;
use crate::socket::Socket;

const PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/storage-helper"));

/// The timeout of one operation.
const TIMEOUT: Duration = Duration::from_secs(15);

/// The paths on which a helper is stuck. They are not asked for again, or helpers would pile up.
static HUNG: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// What each helper calls itself.
const NAME: &str = "decant-storage";

/// The helpers that have lately opened a file for writing, and when. Their numbers are soon given again.
static LOCKERS: Mutex<BTreeMap<u32, Instant>> = Mutex::new(BTreeMap::new());
const LOCKERS_TIME: Duration = Duration::from_secs(120);

const PATH_BYTES: usize = 4096;
const REPLY_BYTES: usize = 88;

/// As in `helper.c`.
#[derive(Clone, Copy)]
enum Operation {
    Find,
    FindOpen,
    Stat,
    Open,
    Read,
    Size,
    Lock,
    TestLock,
    LockToWrite,
    TestWriteLocks,
    Mark,
    Take,
    Send,
    Copy,
    Chown,
    CachesWrites,
    Keep,
    Watch,
    Events,
    Lease,
    WatchUsers,
    NextUser,
    CountUsers,
}

/// One helper. Dropping it closes its files, and removes its markers.
pub struct Storage {
    child: Option<Child>,
    pid: u32,
    /// `None` once the helper has failed to answer.
    socket: Mutex<Option<Socket>>,
    /// The path by which each descriptor was found.
    paths: Mutex<BTreeMap<i64, PathBuf>>,
    /// The path that it failed to answer for.
    stuck_on: OnceLock<PathBuf>,
}

/// One of a helper's descriptors.
#[derive(Clone, Copy, Debug)]
pub struct Handle(i64);

/// What `statx` tells.
#[derive(Clone, Copy, Debug)]
pub struct Stat {
    /// The file's type.
    pub kind: FileType,
    /// The device of its file system.
    pub device: u64,
    /// The device that the file stands for, if it does.
    pub rdev: u64,
    /// Its inode number.
    pub inode: u64,
    /// Its size.
    pub bytes: u64,
    /// In nanoseconds, or 0 if the file system does not tell.
    pub born: u64,
    /// In nanoseconds. Only [`Storage::cached_stat`] tells.
    pub modified: u64,
    /// Its change time, likewise.
    pub changed: u64,
    /// The ID of its mount.
    pub mount: u64,
    /// Its owner.
    pub user: u32,
    /// Its group.
    pub group: u32,
}

/// Whether a process is a helper, or was one that has just opened a file for writing. A helper does that to lock
/// an image or to pass it on, and never writes to it.
pub fn is_helper(pid: u32) -> bool {
    let name = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    match name.strip_suffix(b"\0") {
        Some(name) => name == NAME.as_bytes(),
        None => LOCKERS.lock().get(&pid).is_some_and(|since| since.elapsed() < LOCKERS_TIME),
    }
}

/// The processes that have used some files. 0 stands for any that cannot be named.
#[derive(Debug, Default)]
pub struct Users {
    /// Those that have opened one, in any mode.
    pub openers: BTreeSet<u32>,
    /// Those that have written to one, or closed one which they had open for writing or mapped so.
    pub writers: BTreeSet<u32>,
}

/// Another open file's lock on a byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Locked {
    /// The byte is free.
    No,
    /// The lock covers other bytes too.
    AsPartOfRange,
    /// The lock covers just that byte.
    Alone,
}

impl Storage {
    /// Starts a helper process.
    pub fn spawn() -> io::Result<Self> {
        Self::start(Stdio::null())
    }

    /// Also gives the socket on which what is [sent](Self::send) arrives.
    pub fn spawn_sender() -> io::Result<(Self, OwnedFd)> {
        let (sender, receiver) = UnixStream::pair()?;
        Ok((Self::start(OwnedFd::from(sender).into())?, receiver.into()))
    }

    fn start(output: Stdio) -> io::Result<Self> {
        let mut program = File::from(memfd_create("decant-storage", MemfdFlags::CLOEXEC)?);
        program.write_all(PROGRAM)?;
        let (socket, theirs) = UnixStream::pair()?;
        let mut command = Command::new(format!("/proc/self/fd/{}", program.as_raw_fd()));
        command.arg0(NAME).env_clear();
        let child = command.stdin(OwnedFd::from(theirs)).stdout(output).stderr(Stdio::null());
        let child = child.spawn()?;
        let (socket, (paths, stuck_on)) = (Some(Socket::new(socket)).into(), Default::default());
        Ok(Self { pid: child.id(), child: Some(child), socket, paths, stuck_on })
    }

    /// Pins a file without opening it (`O_PATH`). It follows no link in `/proc`, since those can
    /// lead to another mount namespace, where paths mean other things.
    pub fn find(&self, path: &Path) -> io::Result<Handle> {
        self.find_with(path, OFlags::empty())
    }

    fn find_with(&self, path: &Path, flags: OFlags) -> io::Result<Handle> {
        let (fd, _) = self.call(Operation::Find, Handle(0), flags.bits().into(), path)?;
        self.paths.lock().insert(fd, path.into());
        Ok(Handle(fd))
    }

    /// Whether anything has that name, if only a link that leads nowhere.
    pub fn has_entry(&self, path: &Path) -> io::Result<bool> {
        match self.find_with(path, OFlags::NOFOLLOW) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// Pins a file that another process has open. `None` if it has closed that descriptor.
    pub fn find_open(&self, pid: i32, fd: RawFd) -> io::Result<Option<Handle>> {
        match self.call(Operation::FindOpen, Handle(0), 0, format!("/proc/{pid}/fd/{fd}").as_ref())
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            found => found.map(|(fd, _)| Some(Handle(fd))),
        }
    }

    /// Pins the same file in a new helper.
    pub fn share(&self, file: Handle) -> io::Result<(Self, Handle)> {
        let other = Self::spawn()?;
        let (fd, _) = other.call(Operation::FindOpen, Handle(0), 0, self.link_to(file).as_ref())?;
        Ok((other, Handle(fd)))
    }

    /// Shares another process's open file, and with it that file's locks (`pidfd_getfd`).
    pub fn take(&self, pid: i32, fd: RawFd) -> io::Result<Handle> {
        self.on(Operation::Take, Handle(pid.into()), fd.into()).map(Handle)
    }

    /// A file's path with no link in it.
    pub fn real_path(&self, file: Handle) -> io::Result<PathBuf> {
        fs::read_link(self.link_to(file))
    }

    /// Asks the file's server, and so brings this kernel's cached attributes up to date.
    pub fn stat(&self, file: Handle) -> io::Result<Stat> {
        self.stat_with(file, AtFlags::STATX_FORCE_SYNC)
    }

    /// The file's status as this host last saw it. No file server is asked.
    pub fn cached_stat(&self, file: Handle) -> io::Result<Stat> {
        self.stat_with(file, AtFlags::STATX_DONT_SYNC)
    }

    fn stat_with(&self, file: Handle, flags: AtFlags) -> io::Result<Stat> {
        let (_, reply) = self.call(Operation::Stat, file, flags.bits().into(), Path::new(""))?;
        let [mode, device, rdev, inode, bytes, born, modified, mount, user, group, changed] =
            std::array::from_fn(|index| u64::from_ne_bytes(reply.as_chunks().0[index]));
        let (kind, user, group) = (FileType::from_raw_mode(mode as u32), user as u32, group as u32);
        Ok(Stat { kind, device, rdev, inode, bytes, born, modified, changed, mount, user, group })
    }

    /// Opens a file that has been found.
    pub fn open(&self, file: Handle, flags: OFlags) -> io::Result<Handle> {
        if flags.contains(OFlags::RDWR) {
            let mut lockers = LOCKERS.lock();
            lockers.retain(|_, since| since.elapsed() < LOCKERS_TIME);
            lockers.insert(self.pid, Instant::now());
        }
        self.on(Operation::Open, file, flags.bits().into()).map(Handle)
    }

    /// The first 88 bytes of an open file, or all of a shorter one.
    pub fn head(&self, file: Handle) -> io::Result<Vec<u8>> {
        let (length, reply) = self.call(Operation::Read, file, 0, Path::new(""))?;
        Ok(reply[..length as usize].into())
    }

    /// The size of an open file or block device.
    pub fn size(&self, file: Handle) -> io::Result<u64> {
        self.on(Operation::Size, file, 0).map(|bytes| bytes as u64)
    }

    /// Takes a shared lock on one byte, which lasts for as long as any process has `file` open.
    pub fn lock(&self, file: Handle, byte: i64) -> io::Result<()> {
        self.on(Operation::Lock, file, byte).map(drop)
    }

    /// Whether a byte is locked through any other open file than this one.
    pub fn test_lock(&self, file: Handle, byte: i64) -> io::Result<Locked> {
        let answers = [Locked::No, Locked::AsPartOfRange, Locked::Alone];
        self.on(Operation::TestLock, file, byte).map(|index| answers[index as usize])
    }

    /// Takes an exclusive lock on a byte, which only a file that is open for writing can.
    pub fn lock_to_write(&self, file: Handle, byte: i64) -> io::Result<()> {
        self.on(Operation::LockToWrite, file, byte).map(drop)
    }

    /// Whether another open file has an exclusive lock on any byte from `first` on.
    pub fn has_write_lock(&self, file: Handle, first: i64) -> io::Result<bool> {
        self.on(Operation::TestWriteLocks, file, first).map(|found| found != 0)
    }

    /// Leaves an open file, and so its locks, with a process of its own. That ends once the process
    /// `pid` has exited, has closed the file of that path, or has made it a backing file.
    pub fn keep(&self, file: Handle, pid: i32) -> io::Result<()> {
        self.on(Operation::Keep, file, pid.into()).map(drop)
    }

    /// Has the kernel note each write to a file, and each change of its attributes.
    pub fn watch(&self, file: Handle) -> io::Result<Handle> {
        self.on(Operation::Watch, file, 0).map(Handle)
    }

    /// The kinds of event that a [watch](Self::watch) has noted since it was last asked.
    pub fn events(&self, watch: Handle) -> io::Result<ReadFlags> {
        self.on(Operation::Events, watch, 0).map(|kinds| ReadFlags::from_bits_retain(kinds as u32))
    }

    /// `false` only if no process of this host has the file open for writing, or mapped so.
    pub fn may_have_writer(&self, file: Handle) -> io::Result<bool> {
        self.on(Operation::Lease, file, libc::F_RDLCK.into()).map(|is_granted| is_granted == 0)
    }

    /// `false` only if no process of this host has the file open, this helper included.
    pub fn may_be_open(&self, file: Handle) -> io::Result<bool> {
        self.on(Operation::Lease, file, libc::F_WRLCK.into()).map(|is_granted| is_granted == 0)
    }

    /// Has the kernel note each process that causes one of fanotify's `events` on a file. The file joins an
    /// `earlier` watch, if there is one. A device can join only another device's.
    pub fn watch_users(
        &self,
        file: Handle,
        events: u64,
        earlier: Option<Handle>,
    ) -> io::Result<Handle> {
        let group = earlier.map_or(-1, |watch| watch.0);
        self.on(Operation::WatchUsers, file, group << 32 | events.cast_signed()).map(Handle)
    }

    /// The processes that such a [watch](Self::watch_users) has noted since it was last asked.
    pub fn users(&self, watch: Handle) -> io::Result<Users> {
        let mut users = Users::default();
        // A busy writer would never let the queue run empty.
        for _ in 0..self.on(Operation::CountUsers, watch, 0)? {
            match self.on(Operation::NextUser, watch, 0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
                Ok(event) if event % 2 == 0 => users.openers.insert((event / 2) as u32),
                Ok(event) => users.writers.insert((event / 2) as u32),
            };
        }
        Ok(users)
    }

    /// Makes an empty file near `image`, which the helper removes when it ends.
    pub fn mark(&self, image: Handle, path: &Path) -> io::Result<Handle> {
        self.call(Operation::Mark, image, 0, path).map(|(fd, _)| Handle(fd))
    }

    /// Makes a scratch file near `image`, and says whether a write to it stays in the page cache.
    pub fn caches_writes(&self, image: Handle, path: &Path) -> io::Result<bool> {
        self.call(Operation::CachesWrites, image, 0, path).map(|(answer, _)| answer != 0)
    }

    /// Hands an open file over, with the number that its receiver is to give it.
    pub fn send(&self, file: Handle, number: RawFd) -> io::Result<()> {
        self.on(Operation::Send, file, number.into()).map(drop)
    }

    /// A copy in memory of the first `bytes` of an open file.
    pub fn copy(&self, file: Handle, bytes: u64) -> io::Result<File> {
        let bytes = bytes.try_into().map_err(io::Error::other)?;
        File::open(self.link_to(Handle(self.on(Operation::Copy, file, bytes)?)))
    }

    /// Changes the file's owner and group.
    pub fn chown(&self, file: Handle, user: u32, group: u32) -> io::Result<()> {
        self.on(Operation::Chown, file, i64::from(user) << 32 | i64::from(group)).map(drop)
    }

    /// The type of the file system that a file is on, such as `nfs4`.
    pub fn file_system(&self, file: &Stat) -> io::Result<Option<String>> {
        Ok(self.mount_of(file)?.map(|it| it.file_system))
    }

    /// Whether a file's inode number and times come from a server.
    pub fn is_on_network(&self, file: &Stat) -> io::Result<bool> {
        Ok(self.mount_of(file)?.is_some_and(|mount| mount.is_on_network()))
    }

    /// The mount that a file was found on.
    pub fn mount_of(&self, file: &Stat) -> io::Result<Option<Mount>> {
        let mounts = fs::read(format!("/proc/{}/mountinfo", self.pid))?;
        Ok(Mount::parse_all(&mounts).find_map(|(id, mount)| (id == file.mount).then_some(mount)))
    }

    /// A path by which another process can open a file.
    pub fn link_to(&self, file: Handle) -> String {
        format!("/proc/{}/fd/{}", self.pid, file.0)
    }

    fn on(&self, operation: Operation, file: Handle, number: i64) -> io::Result<i64> {
        self.call(operation, file, number, Path::new("")).map(|(result, _)| result)
    }

    fn call(
        &self,
        operation: Operation,
        file: Handle,
        number: i64,
        path: &Path,
    ) -> io::Result<(i64, [u8; REPLY_BYTES])> {
        let subject = self.paths.lock().get(&file.0).cloned().unwrap_or_else(|| path.into());
        let (path, mut reply) = (path.as_os_str().as_bytes(), [0; 8 + REPLY_BYTES]);
        if path.len() >= PATH_BYTES || path.contains(&0) {
            return Err(io::ErrorKind::InvalidFilename.into());
        }
        let mut request = [operation as i64, file.0, number].map(i64::to_ne_bytes).concat();
        request.extend(path.iter().chain(&[0; PATH_BYTES]).take(PATH_BYTES));
        let hung = || io::Error::new(io::ErrorKind::TimedOut, "its storage does not answer");
        if HUNG.lock().contains(&subject) {
            return Err(hung());
        }
        let mut kept = self.socket.lock();
        let mut socket = kept.take().ok_or_else(hung)?;
        socket.allow(TIMEOUT);
        match socket.write_all(&request).and_then(|()| socket.read_exact(&mut reply)) {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                if subject.is_absolute() && !subject.starts_with("/proc") {
                    HUNG.lock().insert(self.stuck_on.get_or_init(|| subject).clone());
                }
                return Err(hung());
            }
            answered => answered?,
        }
        *kept = Some(socket);
        let (result, data) = reply.split_first_chunk().expect("the reply begins with it");
        match i64::from_ne_bytes(*result) {
            errno @ ..0 => Err(io::Error::from_raw_os_error(-errno as i32)),
            result => Ok((result, data.try_into().expect("it is the rest"))),
        }
    }
}

impl Drop for Storage {
    fn drop(&mut self) {
        let mut child = self.child.take().expect("it is taken only here");
        // One that answers is left to remove its markers. A wait for NFS can be killed.
        if self.socket.lock().take().is_none() {
            _ = child.kill();
        }
        let stuck_on = self.stuck_on.take();
        let reap = move || {
            _ = child.wait();
            stuck_on.map(|path| HUNG.lock().remove(&path));
        };
        decant_threads::BACKGROUND.run("reap-storage", reap);
    }
}

impl Stat {
    /// Whether the file is a device.
    pub fn is_device(&self) -> bool {
        self.kind == FileType::BlockDevice
    }

    /// Whether both are one file, or stand for one block device.
    pub fn is_same(&self, other: &Self) -> bool {
        match self.is_device() {
            true => other.is_device() && self.rdev == other.rdev,
            false => (self.device, self.inode) == (other.device, other.inode),
        }
    }
}

/// The descriptors by which a process may have a disk image open, and their paths.
pub fn open_files(pid: i32) -> io::Result<Vec<(RawFd, PathBuf)>> {
    let read = |entry: fs::DirEntry| {
        Some((entry.file_name().to_str()?.parse().ok()?, fs::read_link(entry.path()).ok()?))
    };
    let has_name =
        |path: &Path| path.is_absolute() && !path.to_string_lossy().starts_with("/memfd:");
    let entries = fs::read_dir(format!("/proc/{pid}/fd"))?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.into_iter().filter_map(read).filter(|(_, path)| has_name(path)).collect())
}
