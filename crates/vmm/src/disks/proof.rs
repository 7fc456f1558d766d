//! Proves that the file at a path on the destination is the one that the source's VMM has open.
//!
//! Device numbers differ between the clients of one server, a copy can have its original's inode
//! number, and many mounts share no locks. So the source puts a marker beside the file, and the
//! destination looks for it. Locks and inode numbers serve only where the source cannot write.

use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use decant_api::disks::Expected;
use rustix::fs::{FileType, OFlags};

use super::device;
use crate::storage::{Handle, Locked, Stat, Storage, open_files};

/// File systems whose inode numbers come from a server. `fuse` stands for `fuse.glusterfs` too.
const NETWORK: [&str; 11] =
    ["nfs", "nfs4", "fuse", "ceph", "cifs", "smb3", "9p", "virtiofs", "gfs2", "ocfs2", "lustre"];

/// Seconds for reading an image to its end. The controller waits for 120.
pub(crate) const READ_TIMEOUT: &str = "90";

/// The source's markers and locks for one attempt. Dropping it removes them.
pub struct Marks {
    pub(crate) storage: Storage,
    pid: i32,
}

impl Marks {
    /// For the images that the process `pid` has open.
    pub fn new(pid: i32) -> io::Result<Self> {
        Ok(Self { storage: Storage::spawn()?, pid })
    }

    /// Marks the image at `path`, and says what a destination should find there.
    pub fn add(&self, path: &Path) -> Result<Expected, String> {
        self.mark(path).map_err(|error| format!("`{}`: {error}", path.display()))
    }

    fn mark(&self, path: &Path) -> io::Result<Expected> {
        let storage = &self.storage;
        let (file, stat) = find_image(storage, path)?;
        let real = storage.real_path(file)?;
        let expected = if stat.is_device() {
            let bytes = storage.size(storage.open(file, OFlags::RDONLY)?)?;
            Expected::Device { id: device::id(stat.rdev)?, bytes }
        } else if let Some(marker) = self.put_marker(file, &real, &stat) {
            Expected::Marked { name: name_of(&real), marker }
        } else {
            let byte = (1 << 52) + u64::from(rand::random::<u32>());
            let opened = storage.open(file, OFlags::RDONLY);
            let lock = opened.and_then(|it| storage.lock(it, byte as i64)).ok().map(|()| byte);
            Expected::Unmarked { lock, inode: network_inode(storage, &stat)? }
        };
        // Only now: making the marker has made an NFS client check the names that it has cached.
        self.check_open(&real, &find_image(storage, path)?.1).map(|()| expected)
    }

    /// As [`Self::add`], for a file that the VM only reads, and of which each host has its own.
    pub(crate) fn hash(&self, path: &Path) -> Result<Expected, String> {
        let hash = || {
            let (file, stat) = find_image(&self.storage, path)?;
            self.check_open(&self.storage.real_path(file)?, &stat)?;
            io::Result::Ok(Expected::Identical { sha256: sha256(&self.storage, file)? })
        };
        hash().map_err(|error| format!("`{}`: {error}", path.display()))
    }

    fn put_marker(&self, file: Handle, real: &Path, image: &Stat) -> Option<u32> {
        let marker = rand::random();
        let made = self.storage.mark(file, &marker_path(real, marker)).ok()?;
        // A file that is mounted by itself has nothing to do with its directory.
        (self.storage.cached_stat(made).ok()?.mount == image.mount).then_some(marker)
    }

    fn check_open(&self, real: &Path, image: &Stat) -> io::Result<()> {
        let mut files = open_files(self.pid)?;
        files.sort_by_key(|(_, path)| path != real);
        for (fd, _) in files {
            let Some(file) = self.storage.find_open(self.pid, fd)? else { continue };
            if self.storage.cached_stat(file)?.is_same(image) {
                return Ok(());
            }
        }
        Err(io::Error::other(
            "it has been replaced, and the VM still has the old file open; \
             put that back, or restart the VM",
        ))
    }
}

/// On the destination: fails unless the image at `path` is the source's.
pub(crate) fn verify(storage: &Storage, path: &Path, expected: &Expected) -> Result<(), String> {
    let shown = path.display();
    match compare(storage, path, expected) {
        Ok(None) => Ok(()),
        Ok(Some(difference)) => Err(format!("`{shown}` {difference}")),
        Err(error) => Err(format!("cannot use `{shown}`: {error}")),
    }
}

/// Says what is wrong, if anything is.
fn compare(storage: &Storage, path: &Path, expected: &Expected) -> io::Result<Option<String>> {
    let (mut file, mut stat) = find_image(storage, path)?;
    let is_proven = match expected {
        Expected::Device { id, bytes } if stat.is_device() => {
            let (own_id, size) = (device::id(stat.rdev)?, storage.open(file, OFlags::RDONLY)?);
            let difference = match storage.size(size)? {
                _ if own_id != *id => format!(
                    "is the device `{own_id}` here, and `{id}` on the source; \
                     both hosts need the same one, with a world-wide name"
                ),
                own if own != *bytes => {
                    format!("has {own} bytes here, and {bytes} on the source; rescan it on both")
                }
                _ => return Ok(None),
            };
            return Ok(Some(difference));
        }
        Expected::Device { .. } | Expected::Vacant { .. } => false,
        _ if stat.is_device() => false,
        Expected::Identical { sha256: theirs } => {
            let other = "has other contents here than on the source; give both the same file";
            return Ok((sha256(storage, file)? != *theirs).then(|| other.into()));
        }
        Expected::Marked { name, marker } => {
            let real = storage.real_path(file)?;
            let found = match storage.find(&marker_path(&real, *marker)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                found => Some(storage.cached_stat(found?)?),
            };
            // Looking for the marker has made an NFS client check the names that it has cached.
            (file, stat) = find_image(storage, path)?;
            found.is_some_and(|it| it.mount == stat.mount)
                && storage.real_path(file)? == real
                && name_of(&real) == *name
        }
        Expected::Unmarked { lock, inode } => {
            let test = |byte| storage.test_lock(storage.open(file, OFlags::RDONLY)?, byte);
            let byte = lock.and_then(|byte| byte.try_into().ok());
            byte.is_some_and(|byte| test(byte).is_ok_and(|it| it == Locked::Alone))
                || (inode.is_some() && network_inode(storage, &stat)? == *inode)
        }
    };
    let other = "is not the file that the VM has open on its source; mount the same storage there";
    if !is_proven {
        return Ok(Some(other.into()));
    }
    let stale = "can grow, but this host's FUSE mount has `writeback_cache`, and so would never \
                 learn its new size; mount it without that";
    Ok(would_miss_growth(storage, file, &stat)?.then(|| stale.into()))
}

/// With `writeback_cache`, the kernel never takes a file's size from a FUSE server. No mount option
/// shows that mode, so a write to a scratch file has to.
fn would_miss_growth(storage: &Storage, file: Handle, image: &Stat) -> io::Result<bool> {
    if !can_grow_on_fuse(storage, file, image)? {
        return Ok(false);
    }
    let scratch = marker_path(&storage.real_path(file)?, rand::random());
    match storage.caches_writes(file, &scratch) {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => Err(error),
        answer => Ok(answer.unwrap_or(false)),
    }
}

/// Whether an image is qcow2, on a mount where another host's kernel may keep an old size for it.
pub(crate) fn can_grow_on_fuse(storage: &Storage, file: Handle, image: &Stat) -> io::Result<bool> {
    let kind = storage.file_system(image)?.unwrap_or_default();
    Ok((kind.starts_with("fuse") || kind == "virtiofs")
        && storage.head(storage.open(file, OFlags::RDONLY)?)?.starts_with(b"QFI\xfb"))
}

fn sha256(storage: &Storage, file: Handle) -> io::Result<String> {
    let mut command = Command::new("timeout");
    command.args([READ_TIMEOUT, "sha256sum", &storage.link_to(file)]).stdin(Stdio::null());
    let output = command.output()?;
    match (output.status.code(), output.stdout.get(..64)) {
        (Some(0), Some(hash)) => Ok(String::from_utf8_lossy(hash).into()),
        (Some(124), _) => Err(io::Error::other("it is too big to compare; use a shared one")),
        _ => Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim())),
    }
}

/// Finds a file or a block device, and has this kernel learn its present size.
pub(crate) fn find_image(storage: &Storage, path: &Path) -> io::Result<(Handle, Stat)> {
    let file = storage.find(path)?;
    match storage.stat(file)? {
        stat if stat.is_device() || stat.kind == FileType::RegularFile => Ok((file, stat)),
        _ => Err(io::Error::other("it is neither a file nor a block device")),
    }
}

/// Tells a file or device of this host from any other that has had its path.
pub(crate) fn place_id(image: &Stat) -> io::Result<String> {
    match image.is_device() {
        true => device::id(image.rdev),
        false => Ok(format!("{} {}", image.inode, image.born)),
    }
}

fn network_inode(storage: &Storage, image: &Stat) -> io::Result<Option<String>> {
    let kind = storage.file_system(image)?;
    let is_network = |kind: &String| NETWORK.contains(&kind.split('.').next().unwrap_or_default());
    Ok(kind.filter(is_network).map(|kind| format!("{kind} {} {}", image.inode, image.born)))
}

fn marker_path(image: &Path, marker: u32) -> PathBuf {
    image.with_file_name(format!(".decant-{marker:08x}"))
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}
