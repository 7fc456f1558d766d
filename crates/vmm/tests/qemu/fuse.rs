//! Slow storage that is not local: a FUSE file system in `direct_io` mode, with one file, `disk`.

use std::ffi::OsStr;
use std::path::Path;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use fuser::{BackgroundSession, Config, FileAttr, FileHandle, FileType, Filesystem, FopenFlags};
use fuser::{Generation, INodeNo, LockOwner, OpenFlags, Request, SessionACL};
use fuser::{ReplyAttr, ReplyData, ReplyEntry, ReplyOpen};

const DISK: INodeNo = INodeNo(2);
const DISK_BYTES: u64 = 64 << 20;
const READ_TIME: Duration = Duration::from_millis(5);

/// Each read returns other bytes than the last, so one that tracking misses always shows.
struct Storage(AtomicU8);

pub fn mount(directory: &Path) -> BackgroundSession {
    let mut config = Config::default();
    config.acl = SessionACL::All;
    fuser::spawn_mount(Storage(AtomicU8::new(0)), directory, &config).unwrap()
}

impl Filesystem for Storage {
    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.entry(&Duration::ZERO, &attributes(DISK), Generation(0));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &attributes(inode));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        std::thread::sleep(READ_TIME);
        reply.data(&vec![self.0.fetch_add(1, Ordering::Relaxed); size as usize]);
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
