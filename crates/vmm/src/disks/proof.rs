//! Proves that the file at a path on the destination is the one that the source's VMM has open.
//!
//! Device numbers differ between the clients of one server, a copy can have its original's inode
//! number, and many mounts share no locks. So the source puts a marker beside the file, and the
//! destination looks for it. A lock serves where the source cannot write, and failing that, the
//! operator's word.

use std::os::fd::RawFd;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use decant_api::disks::{Expected, marker_path};
use parking_lot::Mutex;
use rustix::fs::{FileType, OFlags};

use super::device;
use super::hashed::Hashed;
use super::hashes::sha256;
use crate::storage::{Handle, Locked, Stat, Storage, open_files};

const QCOW2: &[u8] = b"QFI\xfb";

const VOUCH: &str = "if both hosts do mount it from one server, list its directory in this host's \
                     `vouched_directories`";

/// Why an image whose path now leads to another file is refused. It follows that path.
pub const SWAPPED: &str = "has been replaced, and is no longer the file that the VM opened by \
                                  that name; put that back, or restart the VM";

const OTHER_CONTENTS: &str = "has other contents here than on the source; give both the same file";

/// The source's markers and locks for one attempt. Dropping it removes them.
pub struct Marks {
    /// The helper that keeps the marks in place.
    pub storage: Storage,
    pid: i32,
    hashed: Mutex<Vec<Hashed>>,
}

impl Marks {
    /// For the images that the process `pid` has open.
    pub fn new(pid: i32) -> io::Result<Self> {
        Ok(Self::with(Storage::spawn()?, pid))
    }

    fn with(storage: Storage, pid: i32) -> Self {
        Self { storage, pid, hashed: Mutex::default() }
    }

    /// The files that were hashed so far. Keep them until the guest has been handed over.
    pub fn take_hashed(&self) -> Vec<Hashed> {
        std::mem::take(&mut self.hashed.lock())
    }

    /// The process whose images these are.
    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// Marks the image at `path`, and says what a destination should find there.
    pub fn add(&self, path: &Path) -> Result<Expected, String> {
        let marked = self.mark(path, |real, image| self.check_open(real, image));
        marked.map_err(|error| format!("`{}`: {error}", path.display()))
    }

    /// As [`Self::add`] or [`Self::hash`], for a file that the VM will open at its next start.
    /// `None` if that is yet to be made.
    pub fn add_unopened(&self, path: &Path, is_compared: bool) -> Result<Option<Expected>, String> {
        let expected = match find_image(&self.storage, path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) => Err(error),
            Ok((_, stat)) if is_compared => self.identical(path, &stat),
            Ok(_) => self.mark(path, |_, _| Ok(false)),
        };
        expected.map(Some).map_err(|it| format!("in its definition, `{}`: {it}", path.display()))
    }

    fn mark(
        &self,
        path: &Path,
        check_open: impl Fn(&Path, &Stat) -> io::Result<bool>,
    ) -> io::Result<Expected> {
        let storage = &self.storage;
        let (file, stat) = find_image(storage, path)?;
        let real = storage.real_path(file)?;
        if stat.is_device() {
            let bytes = storage.size(storage.open(file, OFlags::RDONLY)?)?;
            check_open(&real, &stat)?;
            let (id, servers, peers) = device::id(stat.rdev)?;
            return Ok(Expected::Device { id, bytes, servers, peers });
        }
        let marker = self.put_marker(file, &real, &stat);
        // Only now: making the marker has made an NFS client check the names that it has cached.
        let is_written = check_open(&real, &find_image(storage, path)?.1)?;
        let can_grow = is_written && head(storage, file)?.starts_with(QCOW2);
        let bytes = (!can_grow).then_some(stat.bytes);
        let lock = || {
            let byte = (1 << 52) + u64::from(rand::random::<u32>());
            let opened = storage.open(file, OFlags::RDONLY);
            opened.and_then(|it| storage.lock(it, byte as i64)).ok().map(|()| byte)
        };
        Ok(match marker {
            Some(marker) => {
                let lock = (can_grow || is_on_overlay(storage, &stat)?).then(lock).flatten();
                Expected::Marked { name: name_of(&real), marker, lock, bytes }
            }
            None => {
                Expected::Unmarked { lock: lock(), inode: network_inode(storage, &stat)?, bytes }
            }
        })
    }

    /// As [`Self::add`], for a file that the VM only reads, and of which each host has its own.
    pub fn hash(&self, path: &Path) -> Result<Expected, String> {
        let hash = || {
            let (file, stat) = find_image(&self.storage, path)?;
            self.check_open(&self.storage.real_path(file)?, &stat)?;
            self.identical(path, &stat)
        };
        hash().map_err(|error| format!("`{}`: {error}", path.display()))
    }

    fn identical(&self, path: &Path, image: &Stat) -> io::Result<Expected> {
        let mut all = self.hashed.lock();
        let is_image = |hashed: &&Hashed| hashed.stat().is_same(image);
        if !all.iter().any(|hashed| is_image(&hashed)) {
            all.push(Hashed::read(path)?);
        }
        let replaced = || io::Error::other("it was replaced while the move was being set up");
        let sha256 = all.iter().find(is_image).ok_or_else(replaced)?.sha256().into();
        Ok(Expected::Identical { sha256, contents: None })
    }

    fn put_marker(&self, file: Handle, real: &Path, image: &Stat) -> Option<u32> {
        let marker = rand::random();
        let made = self.storage.mark(file, &marker_path(real, marker)).ok()?;
        // A file that is mounted by itself has nothing to do with its directory.
        (self.storage.cached_stat(made).ok()?.mount == image.mount).then_some(marker)
    }

    /// Also says whether the VM may write to it.
    fn check_open(&self, real: &Path, image: &Stat) -> io::Result<bool> {
        self.find_open(real, image)?.ok_or_else(|| {
            io::Error::other(
                "it has been replaced, and the VM still has the old file open; \
                 put that back, or restart the VM",
            )
        })
    }

    /// Whether the VM may write to an image, if it has that open.
    pub fn find_open(&self, real: &Path, image: &Stat) -> io::Result<Option<bool>> {
        let (mut files, mut is_open) = (open_files(self.pid)?, false);
        files.sort_by_key(|(_, path)| path != real);
        for (fd, path) in files {
            if is_open && path != real {
                break;
            }
            let Some(file) = self.storage.find_open(self.pid, fd)? else { continue };
            if self.storage.cached_stat(file)?.is_same(image) {
                // The link's mode is the descriptor's.
                let link = fs::symlink_metadata(format!("/proc/{}/fd/{fd}", self.pid));
                if !link.is_ok_and(|it| it.permissions().readonly()) {
                    return Ok(Some(true));
                }
                is_open = true;
            }
        }
        Ok(is_open.then_some(false))
    }
}

/// The files that a destination has proven. They are held open, so that no other gets their numbers.
pub struct Proven {
    /// The helper that keeps the images open.
    pub storage: Storage,
    /// Each image's path, and the file that was proven there.
    pub images: Vec<(PathBuf, Stat)>,
}

impl Proven {
    /// Holds `images` in a helper of their own, which has none of the proof's locks or scratch files.
    pub fn hold(images: Vec<(PathBuf, Stat)>) -> Result<Self, String> {
        let this = Self { storage: Storage::spawn().map_err(|it| it.to_string())?, images };
        for (path, image) in &this.images {
            if !leads_to(&this.storage, path, image).map_err(|it| unusable(path, &it))? {
                return Err(changed(path));
            }
        }
        Ok(this)
    }

    /// Fails unless the process `pid` has opened these very files: a mount may have changed since.
    pub fn check_opened_by(self, pid: i32) -> Result<(), String> {
        let marks = Marks::with(self.storage, pid);
        self.images.iter().try_for_each(|(path, image)| {
            let open = marks.find_open(path, image).map_err(|it| unusable(path, &it))?;
            open.map(drop).ok_or_else(|| changed(path))
        })
    }
}

fn leads_to(storage: &Storage, path: &Path, image: &Stat) -> io::Result<bool> {
    Ok(storage.cached_stat(storage.find(path)?)?.is_same(image))
}

/// The refusal of a move whose guest can stay where it is.
pub fn changed(path: &Path) -> String {
    let path = path.display();
    format!("`{path}` has changed since it was proven; mount the same storage there, and try again")
}

/// On the source: fails unless each path leads to the file behind that descriptor of the process `pid`.
/// [`Marks::add`] takes any file that the process has open, and so another of its images.
pub fn check_descriptors(pid: i32, images: &[(PathBuf, RawFd)]) -> Result<(), String> {
    if images.is_empty() {
        return Ok(());
    }
    let storage = Storage::spawn().map_err(|error| error.to_string())?;
    images.iter().try_for_each(|(path, fd)| {
        let compare = |(_, image): (Handle, Stat)| {
            let open = storage.find_open(pid, *fd)?.ok_or(io::ErrorKind::NotFound)?;
            Ok((!storage.cached_stat(open)?.is_same(&image)).then(|| SWAPPED.into()))
        };
        explain(path, find_image(&storage, path).and_then(compare))
    })
}

/// On the destination: fails unless the image at `path` is the source's. Gives the file that it proved.
pub fn verify(
    storage: &Storage,
    path: &Path,
    expected: &Expected,
    vouched: &[PathBuf],
) -> Result<Stat, String> {
    let mut image = find_image(storage, path).map_err(|error| unusable(path, &error))?;
    let difference = compare(storage, path, &mut image, expected, is_within(path, vouched));
    explain(path, difference).map(|()| image.1)
}

/// As [`verify`], for a host's own copy that a guest is to get. Fails unless that has the hash `sha256`,
/// and keeps writers out of it for as long as the result is kept.
pub fn verify_copy(path: &Path, sha256: &str) -> Result<Hashed, String> {
    let copy = Hashed::read_locked(path).map_err(|error| unusable(path, &error))?;
    let is_same = copy.sha256() == sha256 && !copy.stat().is_device();
    explain(path, Ok((!is_same).then(|| OTHER_CONTENTS.into()))).map(|()| copy)
}

/// How the place of a copy stands to the source's own file or device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// Something says that they are one.
    Same,
    /// One is a device with no world-wide name, so only their contents can tell them apart.
    Unknown,
    /// Their names or marks differ.
    Distinct,
}

/// On the destination: whether `image` is the source's. [`verify`] takes a doubt for a difference, and
/// this never does, since the image is about to be overwritten.
pub fn relate_to_original(
    storage: &Storage,
    (file, image): (Handle, &Stat),
    original: &Expected,
) -> io::Result<Relation> {
    let own_id = image.is_device().then(|| place_id(image)).transpose()?;
    let is_unnamed = own_id.as_ref().is_some_and(|id| !device::is_named(id))
        || matches!(original, Expected::Device { id, .. } if !device::is_named(id));
    let is_same = match original {
        Expected::Device { id, .. } => own_id.as_ref() == Some(id),
        Expected::Marked { marker, lock, .. } => {
            match storage.find(&marker_path(&storage.real_path(file)?, *marker)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => sees(storage, file, *lock),
                found => found.map(|_| true)?,
            }
        }
        Expected::Unmarked { lock, inode, .. } => {
            sees(storage, file, *lock)
                || inode.is_some() && network_inode(storage, image)? == *inode
        }
        Expected::Served(_) | Expected::Identical { .. } | Expected::Vacant { .. } => false,
    };
    Ok(match (is_same, is_unnamed) {
        (true, _) => Relation::Same,
        (false, true) => Relation::Unknown,
        (false, false) => Relation::Distinct,
    })
}

/// On a domain's destination, once [`verify`] has passed: whether the VM writes to
/// a qcow2 file whose locks do not reach this host.
///
/// A resume that the bar refuses has opened such an image for writing all the same. With lazy refcounts
/// QEMU takes it for one that has crashed, and repairs it under the guest, so that is refused.
pub fn is_unlocked(storage: &Storage, path: &Path, expected: &Expected) -> Result<bool, String> {
    let (Expected::Marked { lock, bytes: None, .. } | Expected::Unmarked { lock, bytes: None, .. }) =
        expected
    else {
        return Ok(false);
    };
    let lazy = "has lazy refcounts, and its locks do not reach this host, so a fault in the move \
                could corrupt it; mount it with locks, or turn them off with \
                `qemu-img amend -o lazy_refcounts=off` while the domain is shut off";
    let mut is_unlocked = false;
    let check = |(file, _)| {
        is_unlocked = !sees(storage, file, *lock);
        Ok((is_unlocked && has_lazy_refcounts(&head(storage, file)?)).then(|| lazy.into()))
    };
    explain(path, find_image(storage, path).and_then(check)).map(|()| is_unlocked)
}

fn explain(path: &Path, difference: io::Result<Option<String>>) -> Result<(), String> {
    let shown = path.display();
    match difference {
        Ok(None) => Ok(()),
        Ok(Some(difference)) => Err(format!("`{shown}` {difference}")),
        Err(error) => Err(unusable(path, &error)),
    }
}

fn unusable(path: &Path, error: &io::Error) -> String {
    format!("cannot use `{}`: {error}", path.display())
}

/// Says what is wrong, if anything is. It may find `image` anew.
fn compare(
    storage: &Storage,
    path: &Path,
    image: &mut (Handle, Stat),
    expected: &Expected,
    is_vouched: bool,
) -> io::Result<Option<String>> {
    let (mut file, mut stat) = *image;
    let is_proven = match expected {
        Expected::Device { id, bytes, servers, peers } if stat.is_device() => {
            let ((own_id, own_servers, own_peers), size) =
                (device::id(stat.rdev)?, storage.open(file, OFlags::RDONLY)?);
            let doubtful = device::doubtful_name(&own_servers, servers).filter(|_| !is_vouched);
            let difference = match storage.size(size)? {
                _ if own_id != *id => format!(
                    "is the device `{own_id}` here, and `{id}` on the source; \
                     both hosts need the same one, with a world-wide name"
                ),
                own if own != *bytes => {
                    format!("has {own} bytes here, and {bytes} on the source; rescan it on both")
                }
                _ => match doubtful {
                    Some(name) => format!(
                        "is named `{name}` on both hosts, but other disks can have that name too, and \
                         no iSCSI target and portal is known to serve both; log in to the same \
                         portal, or if it is one disk, list it in this host's `vouched_directories`"
                    ),
                    None => match device::split_portal(&own_peers, peers).filter(|_| !is_vouched) {
                        Some(split) => format!(
                            "{split}; if it is one disk, list it in this host's `vouched_directories`"
                        ),
                        None => return Ok(None),
                    },
                },
            };
            return Ok(Some(difference));
        }
        Expected::Device { .. } | Expected::Vacant { .. } | Expected::Served(_) => false,
        _ if stat.is_device() => false,
        Expected::Identical { sha256: theirs, .. } => {
            return Ok((sha256(storage, file)? != *theirs).then(|| OTHER_CONTENTS.into()));
        }
        Expected::Marked { name, marker, .. } => {
            let real = storage.real_path(file)?;
            let found = match storage.find(&marker_path(&real, *marker)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                found => Some(storage.cached_stat(found?)?),
            };
            // Looking for the marker has made an NFS client check the names that it has cached.
            *image = find_image(storage, path)?;
            (file, stat) = *image;
            found.is_some_and(|it| it.mount == stat.mount)
                && storage.real_path(file)? == real
                && name_of(&real) == *name
        }
        Expected::Unmarked { lock, .. } if sees(storage, file, *lock) => true,
        Expected::Unmarked { inode, .. } => {
            let is_alike = inode.is_some() && network_inode(storage, &stat)? == *inode;
            if is_alike && !is_vouched {
                return Ok(Some(format!(
                    "may be a replica of the file that the VM has open: the source can make no \
                     file beside it, and its locks do not reach this host; mend either, or, {VOUCH}"
                )));
            }
            is_alike
        }
    };
    let other = "is not the file that the VM has open on its source; mount the same storage there";
    if !is_proven {
        return Ok(Some(other.into()));
    }
    if is_on_overlay(storage, &stat)? && !passes_writes_on(storage, (file, &stat), expected)? {
        let overlay = "is on an overlay here, which would keep the VM's writes from the shared \
                       storage; mount that storage by itself";
        return Ok(Some(overlay.into()));
    }
    match *expected {
        Expected::Marked { bytes: Some(bytes), .. }
        | Expected::Unmarked { bytes: Some(bytes), .. } => {
            let is_stale = stat.bytes != bytes && is_on_fuse(storage, &stat)?;
            Ok(is_stale.then(|| {
                let own = stat.bytes;
                format!(
                    "has {own} bytes here, and {bytes} on the source; if this host's FUSE mount has \
                     `writeback_cache`, mount it without that"
                )
            }))
        }
        _ => why_miss_growth(storage, file, &stat),
    }
}

/// Whether writes to an image on an overlay reach the source's file. A marker also shows through from a
/// lower layer, so it must be in the upper one with the image, unless a lock shows that the source has
/// this very overlay.
fn passes_writes_on(
    storage: &Storage,
    (file, image): (Handle, &Stat),
    expected: &Expected,
) -> io::Result<bool> {
    match expected {
        Expected::Marked { lock, .. } | Expected::Unmarked { lock, .. }
            if sees(storage, file, *lock) =>
        {
            Ok(true)
        }
        Expected::Marked { marker, .. } => {
            let (real, mount) = (storage.real_path(file)?, storage.mount_of(image)?);
            let Some(upper) = mount.and_then(|it| it.in_upper_layer(&real)) else {
                return Ok(false);
            };
            Ok(storage.has_entry(&upper)? && storage.has_entry(&marker_path(&upper, *marker))?)
        }
        _ => Ok(false),
    }
}

/// Whether this host sees the lock that the source has taken.
fn sees(storage: &Storage, file: Handle, lock: Option<u64>) -> bool {
    let test = |byte| storage.test_lock(storage.open(file, OFlags::RDONLY)?, byte);
    let byte = lock.and_then(|byte| byte.try_into().ok());
    byte.is_some_and(|byte| test(byte).is_ok_and(|it| it == Locked::Alone))
}

/// With `writeback_cache`, the kernel never takes a file's size from a FUSE server. No mount option
/// shows that mode, so a write to a scratch file has to.
fn why_miss_growth(storage: &Storage, file: Handle, image: &Stat) -> io::Result<Option<String>> {
    if !can_grow_on_fuse(storage, file, image)? {
        return Ok(None);
    }
    let scratch = marker_path(&storage.real_path(file)?, rand::random());
    match storage.caches_writes(file, &scratch) {
        Ok(false) => Ok(None),
        Ok(true) => Ok(Some(
            "can grow, but this host's FUSE mount has `writeback_cache`, and so would never learn \
             its new size; mount it without that"
                .into(),
        )),
        Err(error) if error.kind() == io::ErrorKind::TimedOut => Err(error),
        Err(error) => Ok(Some(format!(
            "can grow, and this host would never learn its new size if its FUSE mount has \
             `writeback_cache`; to tell, it must be let make a file beside it ({error})"
        ))),
    }
}

/// Whether an image is qcow2, on a mount where another host's kernel may keep an old size for it.
pub fn can_grow_on_fuse(storage: &Storage, file: Handle, image: &Stat) -> io::Result<bool> {
    Ok(is_on_fuse(storage, image)? && head(storage, file)?.starts_with(QCOW2))
}

fn is_on_fuse(storage: &Storage, image: &Stat) -> io::Result<bool> {
    Ok(storage.file_system(image)?.is_some_and(|it| it.starts_with("fuse") || it == "virtiofs"))
}

fn is_on_overlay(storage: &Storage, image: &Stat) -> io::Result<bool> {
    Ok(matches!(storage.file_system(image)?.as_deref(), Some("overlay" | "fuse.fuse-overlayfs")))
}

fn head(storage: &Storage, file: Handle) -> io::Result<Vec<u8>> {
    storage.head(storage.open(file, OFlags::RDONLY)?)
}

/// Bit 0 of `compatible_features`, in QEMU's `docs/interop/qcow2.rst`.
fn has_lazy_refcounts(header: &[u8]) -> bool {
    header.starts_with(b"QFI\xfb\0\0\0\x03") && header.get(87).is_some_and(|it| it & 1 != 0)
}

/// By the path as it is written: `/dev/vg0/web` is a link to `/dev/dm-3`.
pub fn is_within(path: &Path, directories: &[PathBuf]) -> bool {
    let mut plain = PathBuf::new();
    for part in path.components() {
        // A relative backing file is shown as `/srv/vms/web/../base`.
        match part {
            Component::ParentDir => _ = plain.pop(),
            _ => plain.push(part),
        }
    }
    directories.iter().any(|directory| plain.starts_with(directory))
}

/// Finds a file or a block device, and has this kernel learn its present size.
pub fn find_image(storage: &Storage, path: &Path) -> io::Result<(Handle, Stat)> {
    let file = storage.find(path)?;
    match storage.stat(file)? {
        stat if stat.is_device() || stat.kind == FileType::RegularFile => Ok((file, stat)),
        _ => Err(io::Error::other("it is neither a file nor a block device")),
    }
}

/// Tells a file or device of this host from any other that has had its path.
pub fn place_id(image: &Stat) -> io::Result<String> {
    match image.is_device() {
        true => Ok(device::id(image.rdev)?.0),
        false => Ok(format!("{} {}", image.inode, image.born)),
    }
}

fn network_inode(storage: &Storage, image: &Stat) -> io::Result<Option<String>> {
    let (kind, is_network) = (storage.file_system(image)?, storage.is_on_network(image)?);
    Ok(kind.filter(|_| is_network).map(|kind| format!("{kind} {} {}", image.inode, image.born)))
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}
