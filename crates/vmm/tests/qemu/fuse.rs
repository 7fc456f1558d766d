//! Slow storage that is not local: a FUSE file system in `direct_io` mode, with one file, `disk`.
//! Like some real ones, it answers an interrupted request with `EINTR`.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant, UNIX_EPOCH};

use fuser::{BackgroundSession, Config, Errno, FileAttr, FileHandle, FileType, Filesystem};
use fuser::{FopenFlags, Generation, INodeNo, LockOwner, OpenFlags, Request, RequestId};
use fuser::{ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyWrite};
use fuser::{SessionACL, WriteFlags};
use parking_lot::Mutex;

const DISK: INodeNo = INodeNo(2);
const DISK_BYTES: u64 = 64 << 20;
const READ_TIME: Duration = Duration::from_millis(5);

/// Longer than a throttled guest runs at a time.
const WRITE_TIME: Duration = Duration::from_millis(20);

/// One kind of request.
#[derive(Clone, Default)]
pub struct Requests {
    should_hang: Arc<AtomicBool>,
    has_hung: Arc<AtomicBool>,
}

impl Requests {
    /// Returns once a request hangs. It and all later ones do until the result is dropped.
    pub fn hang(&self) -> Hang {
        self.should_hang.store(true, SeqCst);
        crate::support::wait_until("a request hangs", || self.has_hung.load(SeqCst));
        Hang(self.clone())
    }

    fn wait_while_hung(&self) {
        while self.should_hang.load(SeqCst) {
            self.has_hung.store(true, SeqCst);
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

pub struct Hang(Requests);

impl Drop for Hang {
    fn drop(&mut self) {
        self.0.should_hang.store(false, SeqCst);
    }
}

#[derive(Clone, Default)]
pub struct Storage {
    pub reads: Requests,
    pub flushes: Requests,
    pub interrupted: Arc<Mutex<HashSet<RequestId>>>,
    /// The threads that have looked the disk up or opened it.
    pub callers: Arc<Mutex<HashSet<u32>>>,
    cache_seconds: Arc<AtomicU64>,
    growth: Arc<AtomicU64>,
    /// Each read returns other bytes than the last, so one that tracking misses always shows.
    contents: Arc<AtomicU8>,
}

pub fn mount(directory: &Path) -> (BackgroundSession, Storage) {
    let storage = Storage::default();
    (storage.mount(directory), storage)
}

impl Storage {
    pub fn mount(&self, directory: &Path) -> BackgroundSession {
        let mut config = Config::default();
        config.acl = SessionACL::All;
        fuser::spawn_mount(self.clone(), directory, &config).unwrap()
    }

    pub fn let_size_be_cached(&self) {
        self.cache_seconds.store(3600, SeqCst);
    }

    /// As if another client had written beyond the end.
    pub fn grow(&self, bytes: u64) {
        self.growth.fetch_add(bytes, SeqCst);
    }

    /// A file's attributes, and for how long they may be cached.
    fn describe(&self, inode: INodeNo) -> (Duration, FileAttr) {
        let size = DISK_BYTES + self.growth.load(SeqCst);
        (
            Duration::from_secs(self.cache_seconds.load(SeqCst)),
            FileAttr { size, ..attributes(inode) },
        )
    }

    /// Calls `reply` after `time`, or sooner with an error. Other requests do not wait for it.
    fn serve(
        &self,
        request: &Request,
        (kind, time): (&Requests, Duration),
        reply: impl FnOnce(Result<(), Errno>) + Send + 'static,
    ) {
        let (id, kind, interrupted) =
            (request.request_id(), kind.clone(), self.interrupted.clone());
        let due = Instant::now() + time;
        std::thread::spawn(move || {
            while Instant::now() < due {
                std::thread::sleep(Duration::from_millis(1));
                if interrupted.lock().contains(&id) {
                    return reply(Err(Errno::EINTR));
                }
            }
            kind.wait_while_hung();
            reply(Ok(()));
        });
    }
}

impl Filesystem for Storage {
    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        self.interrupted.lock().insert(id);
        Ok(())
    }

    fn lookup(&self, request: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        self.callers.lock().insert(request.pid());
        let (lifetime, attributes) = self.describe(DISK);
        reply.entry(&lifetime, &attributes, Generation(0));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let (lifetime, attributes) = self.describe(inode);
        reply.attr(&lifetime, &attributes);
    }

    fn open(&self, request: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.callers.lock().insert(request.pid());
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let byte = self.contents.fetch_add(1, SeqCst);
        self.serve(request, (&self.reads, READ_TIME), move |outcome| match outcome {
            Ok(()) => reply.data(&vec![byte; size as usize]),
            Err(errno) => reply.error(errno),
        });
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let size = data.len() as u32;
        self.serve(request, (&Requests::default(), WRITE_TIME), move |outcome| match outcome {
            Ok(()) => reply.written(size),
            Err(errno) => reply.error(errno),
        });
    }

    fn fsync(&self, request: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.serve(request, (&self.flushes, WRITE_TIME), move |outcome| match outcome {
            Ok(()) => reply.ok(),
            Err(errno) => reply.error(errno),
        });
    }
}

fn attributes(ino: INodeNo) -> FileAttr {
    FileAttr {
        ino,
        size: DISK_BYTES,
        blocks: DISK_BYTES / 512,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: if ino == DISK { FileType::RegularFile } else { FileType::Directory },
        perm: 0o700,
        nlink: 1,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: 4096,
        flags: 0,
    }
}
