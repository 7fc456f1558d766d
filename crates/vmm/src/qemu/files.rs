//! The files that a VM's description names. Each path is resolved once, and that same file is
//! checked and given to QEMU, so nothing can be swapped in between.

use std::fs::File;
use std::io;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{FileType, OFlags};

use super::description::{Description, Disk, Format, Installation};
use crate::disks::handover::{CLAIMS, FORBIDS, READS, RESIZES, WRITES};
use crate::storage::{Handle, Locked, Storage};

/// How long a boot waits for an image's writer to go. One that was just ended may still have it open.
const WRITER_TIMEOUT: Duration = Duration::from_secs(2);

/// A VM's files, checked.
pub struct Files<'a> {
    pub kernel: Option<Checked<'a>>,
    pub initrd: Option<Checked<'a>>,
    /// Of each disk, its image and then its backing chain.
    pub disks: Vec<Chain<'a>>,
}

type Chain<'a> = Vec<(Checked<'a>, Format)>;

/// A regular file or a block device in one of the host's `directories`.
pub struct Checked<'a> {
    storage: &'a Storage,
    handle: Handle,
    pub path: PathBuf,
    pub is_device: bool,
}

impl Installation {
    /// Whether this host can run a VM with these settings, and has its files.
    pub(crate) fn check(&self, settings: &serde_json::Value) -> Result<(), String> {
        let storage = Storage::spawn().map_err(|error| error.to_string())?;
        Files::open(&storage, &self.accept(settings)?, &self.directories).map(drop)
    }
}

impl<'a> Files<'a> {
    pub fn open(
        storage: &'a Storage,
        vm: &Description,
        directories: &[PathBuf],
    ) -> Result<Self, String> {
        let open = |path: &Option<PathBuf>| {
            path.as_ref().map(|path| Checked::new(storage, path, directories)).transpose()
        };
        let disks = vm.disks.iter().map(|disk| open_chain(storage, disk, directories));
        Ok(Self {
            kernel: open(&vm.kernel)?,
            initrd: open(&vm.initrd)?,
            disks: disks.collect::<Result<_, _>>()?,
        })
    }
}

impl<'a> Checked<'a> {
    fn new(storage: &'a Storage, path: &Path, directories: &[PathBuf]) -> Result<Self, String> {
        let shown = path.display();
        if path.is_relative() {
            return Err(format!("`{shown}` must be an absolute path"));
        }
        let resolve = || {
            let handle = storage.find(path)?;
            io::Result::Ok((storage.real_path(handle)?, storage.stat(handle)?, handle))
        };
        let (real, stat, handle) = resolve().map_err(|error| unusable(path, error))?;
        // As they are written first, so that one that hangs does not hold up the VMs of another.
        let resolved =
            directories.iter().filter_map(|it| storage.real_path(storage.find(it).ok()?).ok());
        if !directories.iter().cloned().chain(resolved).any(|it| real.starts_with(it)) {
            return Err(format!("`{shown}` is outside this host's `directories`"));
        }
        let is_device = stat.is_device();
        if !is_device && stat.kind != FileType::RegularFile {
            return Err(format!("`{shown}` is neither a file nor a block device"));
        }
        Ok(Self { storage, handle, path: path.into(), is_device })
    }

    pub fn is_on_network(&self) -> io::Result<bool> {
        let file_system = self.storage.file_system(&self.storage.cached_stat(self.handle)?)?;
        Ok(!self.is_device && file_system.is_some_and(|it| crate::cgroup::is_network(&it)))
    }

    /// A copy of the file, which is over `limit` bytes long if the file is.
    pub fn copy(&self, limit: u64) -> io::Result<File> {
        self.with_open(OFlags::RDONLY, |file| self.storage.copy(file, limit + 1))
    }

    /// Opens the file for QEMU, as its descriptor `number`. `direct` is for `O_DIRECT`.
    pub fn send(&self, number: RawFd, writable: bool, direct: bool, boots: bool) -> io::Result<()> {
        let mut flags = if writable { OFlags::RDWR } else { OFlags::RDONLY };
        flags.set(OFlags::DIRECT, direct);
        self.with_open(flags, |file| {
            let deadline = Instant::now() + WRITER_TIMEOUT;
            let taken = || io::Error::other("another VM writes to it, and has its lock");
            while boots && self.is_taken(file, writable)? {
                // Before any lock is taken: the helper would keep it a moment after the refusal.
                if Instant::now() >= deadline {
                    return Err(taken());
                }
                std::thread::sleep(Duration::from_millis(10));
            }
            if !writable {
                self.lock_out_writers(file)?;
            }
            if boots && self.is_taken(file, writable)? {
                return Err(taken());
            }
            self.storage.send(file, number)
        })
    }

    /// Whether a VM that booted on this image could take it from its writer, in that one's handover.
    ///
    /// A writer's QEMU would find another's lock by itself, but by then that may have been given up.
    /// The claim comes before that, so it is looked for afterwards.
    fn is_taken(&self, file: Handle, writable: bool) -> io::Result<bool> {
        Ok(writable && self.storage.test_lock(file, WRITES)? != Locked::No
            || self.storage.has_write_lock(file, CLAIMS)?)
    }

    fn with_open<T>(
        &self,
        flags: OFlags,
        act: impl FnOnce(Handle) -> io::Result<T>,
    ) -> io::Result<T> {
        let outcome = self.storage.open(self.handle, flags).and_then(act);
        outcome.map_err(|error| io::Error::other(unusable(&self.path, error)))
    }

    /// Takes the locks by which QEMU and `qemu-img` know not to write to an image that is being
    /// read. They last for as long as any process has `file` open.
    ///
    /// QEMU would take the same, but would refuse the image if it found the locks of a writer. Any
    /// reader can forge those, and so stop every VM that shares the image.
    fn lock_out_writers(&self, file: Handle) -> io::Result<()> {
        for byte in [READS, FORBIDS + WRITES, FORBIDS + RESIZES] {
            let locked = self.storage.lock(file, byte);
            locked.map_err(|error| io::Error::other(format!("cannot lock it: {error}")))?;
        }
        if self.storage.test_lock(file, WRITES)? != Locked::No {
            tracing::warn!(
                image = ?self.path,
                "a read-only image seems to have a writer, whose VM cannot move while this one runs"
            );
        }
        Ok(())
    }
}

/// QEMU could not open a file that an image names in any case. But it would show the guest zeros
/// in place of a backing file that is not described, so such an image is refused.
fn open_chain<'a>(
    storage: &'a Storage,
    disk: &Disk,
    directories: &[PathBuf],
) -> Result<Chain<'a>, String> {
    let backing = disk.backing.iter().map(|image| (&image.path, image.format));
    let mut chain = Vec::new();
    for (path, format) in [(&disk.path, disk.format)].into_iter().chain(backing) {
        let image = Checked::new(storage, path, directories)?;
        let header = match format {
            Format::Raw => Qcow2Header::default(),
            Format::Qcow2 => Qcow2Header::read(&image)?,
        };
        let is_last = chain.len() == disk.backing.len();
        let fault = match (header.has_backing_file, is_last) {
            _ if header.has_data_file => "has an external data file, which is not supported",
            (true, true) => "has a backing file; list the whole chain under the disk's `backing`",
            (false, false) => "has no backing file, but the disk's `backing` lists one",
            _ => {
                chain.push((image, format));
                continue;
            }
        };
        return Err(format!("`{}` {fault}", path.display()));
    }
    Ok(chain)
}

/// The parts of a qcow2 header that name other files. See QEMU's `docs/interop/qcow2.rst`.
#[derive(Default)]
struct Qcow2Header {
    has_backing_file: bool,
    has_data_file: bool,
}

impl Qcow2Header {
    fn read(image: &Checked<'_>) -> Result<Self, String> {
        const DATA_FILE: u64 = 1 << 2;
        let header = image.with_open(OFlags::RDONLY, |file| image.storage.head(file));
        let header = header.map_err(|error| error.to_string())?;
        if header.len() < 80 || !header.starts_with(b"QFI\xfb") {
            return Err(format!("`{}` is not a qcow2 image", image.path.display()));
        }
        let word = |offset: usize| u64::from_be_bytes(header.as_chunks().0[offset / 8]);
        let (version, backing_file_offset, incompatible) = (word(0) as u32, word(8), word(72));
        Ok(Self {
            has_backing_file: backing_file_offset != 0,
            has_data_file: version >= 3 && incompatible & DATA_FILE != 0,
        })
    }
}

fn unusable(path: &Path, error: io::Error) -> String {
    format!("cannot use `{}`: {error}", path.display())
}
