//! The files that a VM's description names. Each path is resolved once, and that same file is
//! checked and given to QEMU, so nothing can be swapped in between.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};

use super::description::{Description, Disk, Format, Installation};

/// A VM's files, checked.
pub struct Files {
    pub kernel: Option<Checked>,
    pub initrd: Option<Checked>,
    /// Of each disk, its image and then its backing chain.
    pub disks: Vec<Vec<(Checked, Format)>>,
}

/// A regular file or a block device in one of the host's `directories`.
pub struct Checked {
    /// `O_PATH`, which pins the file without opening it.
    handle: File,
    pub path: PathBuf,
    pub is_device: bool,
}

impl Installation {
    /// Whether this host can run a VM with these settings, and has its files.
    pub(crate) fn check(&self, settings: &serde_json::Value) -> Result<(), String> {
        Files::open(&self.accept(settings)?, &self.directories).map(drop)
    }
}

impl Files {
    pub fn open(vm: &Description, directories: &[PathBuf]) -> Result<Self, String> {
        let open = |path: &Option<PathBuf>| {
            path.as_ref().map(|path| Checked::new(path, directories)).transpose()
        };
        let disks = vm.disks.iter().map(|disk| open_chain(disk, directories));
        Ok(Self {
            kernel: open(&vm.kernel)?,
            initrd: open(&vm.initrd)?,
            disks: disks.collect::<Result<_, _>>()?,
        })
    }
}

impl Checked {
    fn new(path: &Path, directories: &[PathBuf]) -> Result<Self, String> {
        let shown = path.display();
        if path.is_relative() {
            return Err(format!("`{shown}` must be an absolute path"));
        }
        let resolve = || {
            // A link in /proc can lead to another mount namespace, where paths mean other things.
            let (flags, rules) = (OFlags::PATH | OFlags::CLOEXEC, ResolveFlags::NO_MAGICLINKS);
            let handle = File::from(openat2(CWD, path, flags, Mode::empty(), rules)?);
            io::Result::Ok((fs::read_link(link_to(&handle))?, handle.metadata()?, handle))
        };
        let (real, metadata, handle) = resolve().map_err(|error| unusable(path, error))?;
        let mut allowed = directories.iter().filter_map(|it| it.canonicalize().ok());
        if !allowed.any(|directory| real.starts_with(directory)) {
            return Err(format!("`{shown}` is outside this host's `directories`"));
        }
        let is_device = metadata.file_type().is_block_device();
        if !is_device && !metadata.is_file() {
            return Err(format!("`{shown}` is neither a file nor a block device"));
        }
        Ok(Self { handle, path: path.into(), is_device })
    }

    /// Opens the file. `direct` is for `O_DIRECT`.
    pub fn open(&self, writable: bool, direct: bool) -> io::Result<File> {
        let flags = if direct { OFlags::DIRECT } else { OFlags::empty() };
        let mut options = File::options();
        options.read(true).write(writable).custom_flags(flags.bits() as i32);
        let opened = options.open(link_to(&self.handle));
        opened.map_err(|error| io::Error::other(unusable(&self.path, error)))
    }

    /// Takes the locks by which QEMU and `qemu-img` know not to write to an image that is being
    /// read. They last for as long as any process has `file` open.
    ///
    /// QEMU would take the same, but would first look for the locks of writers. Any reader can
    /// forge those, and so stop every VM that shares the image.
    pub fn lock_out_writers(&self, file: &File) -> io::Result<()> {
        // A byte for each permission: see `RAW_LOCK_PERM_BASE` in QEMU's `block/file-posix.c`.
        const READS: i64 = 100;
        const FORBIDS_WRITE: i64 = 201;
        const FORBIDS_RESIZE: i64 = 203;
        for l_start in [READS, FORBIDS_WRITE, FORBIDS_RESIZE] {
            let (l_type, l_whence) = (libc::F_RDLCK as _, libc::SEEK_SET as _);
            let lock = libc::flock { l_type, l_whence, l_start, l_len: 1, l_pid: 0 };
            fcntl(file, FcntlArg::F_OFD_SETLK(&lock)).map_err(|error| {
                io::Error::other(format!("cannot lock `{}`: {error}", self.path.display()))
            })?;
        }
        Ok(())
    }
}

/// QEMU could not open a file that an image names in any case. But it would show the guest zeros
/// in place of a backing file that is not described, so such an image is refused.
fn open_chain(disk: &Disk, directories: &[PathBuf]) -> Result<Vec<(Checked, Format)>, String> {
    let backing = disk.backing.iter().map(|image| (&image.path, image.format));
    let mut chain = Vec::new();
    for (path, format) in [(&disk.path, disk.format)].into_iter().chain(backing) {
        let image = Checked::new(path, directories)?;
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
    fn read(image: &Checked) -> Result<Self, String> {
        const DATA_FILE: u64 = 1 << 2;
        let mut header = [0; 80];
        let mut file = image.open(false, false).map_err(|error| error.to_string())?;
        match file.read_exact(&mut header) {
            Ok(()) if header.starts_with(b"QFI\xfb") => {}
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                return Err(unusable(&image.path, error));
            }
            _ => return Err(format!("`{}` is not a qcow2 image", image.path.display())),
        }
        let word = |offset: usize| u64::from_be_bytes(header.as_chunks().0[offset / 8]);
        let (version, backing_file_offset, incompatible) = (word(0) as u32, word(8), word(72));
        Ok(Self {
            has_backing_file: backing_file_offset != 0,
            has_data_file: version >= 3 && incompatible & DATA_FILE != 0,
        })
    }
}

fn link_to(handle: &File) -> String {
    format!("/proc/self/fd/{}", handle.as_raw_fd())
}

fn unusable(path: &Path, error: io::Error) -> String {
    format!("cannot use `{}`: {error}", path.display())
}
