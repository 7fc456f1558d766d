//! The storage that a QEMU has open, whatever its XML says.
//!
//! A hook, a wrapper in `<emulator>` or an image's header can each give QEMU a disk that no XML
//! names. So every file and block device that it can read is taken for one, unless it is known to be
//! something else.

use std::cell::OnceCell;
use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use decant_libvirt::DomainXml;
use decant_libvirt::files::Role;
use decant_vmm::disks::handover::is_locked_as_image;
use decant_vmm::storage::{Stat, Storage, open_files};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

/// Where the kernel, libvirt and decant keep files of their own.
const NO_STORAGE: [&str; 5] =
    ["/proc", "/sys", "/run/libvirt", "/var/lib/libvirt/decant", "/usr/lib/decant"];

/// Each QEMU's private directory begins so. Graphics drivers keep caches there.
const PRIVATE_DIRECTORY: &str = "/var/lib/libvirt/qemu/domain-";

/// What `/proc` adds to the name of a file that has been removed or replaced.
const DELETED: &str = " (deleted)";

/// Tells a file or block device from every other of this host, until it reboots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileId {
    device: u64,
    /// 0 for a block device.
    inode: u64,
    /// 0 where that is not known. It tells a file from a later one with the same inode number.
    born: u64,
}

impl FileId {
    pub fn of(file: &Stat) -> Self {
        match file.is_device() {
            true => Self { device: file.rdev, inode: 0, born: 0 },
            false => Self { device: file.device, inode: file.inode, born: file.born },
        }
    }

    pub fn is(&self, file: &Stat) -> bool {
        let Self { device, inode, born } = Self::of(file);
        (self.device, self.inode) == (device, inode)
            && (self.born == born || self.born == 0 || born == 0)
    }
}

/// A file or block device that QEMU can read.
#[derive(Clone, Debug)]
pub(crate) struct OpenFile {
    /// The name that it has, or last had.
    pub path: PathBuf,
    pub stat: Stat,
    pub is_writable: bool,
    /// Unless it is RAM, or part of the host's software.
    pub is_storage: bool,
}

/// What the QEMU with that `pid` can read. That leaves out its logs, which it only writes.
///
/// It asks no file server, so it may be called while the guest is paused.
pub(crate) fn readable_files(storage: &Storage, pid: i32) -> io::Result<Vec<OpenFile>> {
    let (mut files, maps) = (Vec::new(), OnceCell::new());
    for (fd, name) in open_files(pid)? {
        // The link's mode is the descriptor's.
        let Ok(link) = fs::symlink_metadata(format!("/proc/{pid}/fd/{fd}")) else { continue };
        let (mode, name) = (link.permissions().mode(), name.to_string_lossy());
        let (is_readable, is_writable) = (mode & 0o400 != 0, mode & 0o200 != 0);
        if !is_readable {
            continue;
        }
        let Some(file) = storage.find_open(pid, fd)? else { continue };
        let stat = storage.cached_stat(file)?;
        if stat.kind != FileType::RegularFile && !stat.is_device() {
            continue;
        }
        let path = PathBuf::from(name.strip_suffix(DELETED).unwrap_or(&name));
        let is_software = (path.starts_with("/usr") || path.starts_with("/etc")) && !is_writable;
        let read_maps = || fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
        let is_storage = if stat.is_device() {
            true
        } else if NO_STORAGE.iter().any(|it| path.starts_with(it)) {
            false
        } else if is_locked_as_image(pid, fd) {
            // A package's upgrade leaves QEMU with firmware that has no name any more.
            !(is_software && name.ends_with(DELETED))
        } else {
            !is_software
                && !name.starts_with(PRIVATE_DIRECTORY)
                && !is_mapped(maps.get_or_init(read_maps), &name)
        };
        files.push(OpenFile { path, stat, is_writable, is_storage });
    }
    Ok(files)
}

fn is_mapped(maps: &[u8], name: &str) -> bool {
    String::from_utf8_lossy(maps).lines().any(|it| it.find('/').is_some_and(|at| it[at..] == *name))
}

/// Files that a domain is known to have, by their paths.
#[derive(Default)]
pub(crate) struct Named(Vec<(PathBuf, Option<Stat>)>);

impl Named {
    /// A domain's firmware, UEFI variables and the like, which travel with its RAM or are the host's own.
    pub fn other_than_disks(storage: &Storage, xml: &DomainXml<'_>) -> io::Result<Self> {
        let files = xml.files().into_iter().filter(|it| !matches!(it.role, Role::Image { .. }));
        let mut this = Self::default();
        files
            .map(|it| it.path)
            .chain(xml.state_files())
            .try_for_each(|it| this.add(storage, it))?;
        Ok(this)
    }

    pub fn add(&mut self, storage: &Storage, path: PathBuf) -> io::Result<()> {
        match storage.find(&path) {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
            Err(_) => {}
            Ok(file) => self.0.push((storage.real_path(file)?, Some(storage.cached_stat(file)?))),
        }
        self.0.push((path, None));
        Ok(())
    }

    /// A file that was replaced since QEMU opened it counts, by its last name.
    pub fn has(&self, file: &OpenFile) -> bool {
        let is_it = |(path, stat): &(PathBuf, Option<Stat>)| {
            *path == file.path || stat.is_some_and(|it| it.is_same(&file.stat))
        };
        self.0.iter().any(is_it)
    }
}

/// Whether an argument for QEMU names that path, as a whole option's value.
pub(crate) fn is_named_in(argument: &str, path: &Path) -> bool {
    argument.split([',', '=', '"']).any(|it| path == Path::new(it))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_file_that_is_only_written_is_a_log_and_one_that_is_read_is_storage() {
        let home = tempfile::tempdir().unwrap();
        let [log, disk] = ["log", "disk"].map(|it| home.path().canonicalize().unwrap().join(it));
        let mut qemu = Command::new("cat");
        qemu.stdin(Stdio::piped()).stdout(File::create(log).unwrap());
        qemu.stderr(File::create_new(&disk).unwrap());
        let mut qemu = qemu.spawn().unwrap();
        fs::remove_file(&disk).unwrap();
        let open = readable_files(&Storage::spawn().unwrap(), qemu.id().cast_signed()).unwrap();
        qemu.wait().unwrap();
        let ours = open.into_iter().filter(|it| it.is_storage && it.path.parent() == disk.parent());
        assert_eq!(Vec::from_iter(ours.map(|it| (it.path, it.is_writable))), [(disk, true)]);
    }

    #[test]
    fn only_a_whole_name_counts_as_mapped_or_as_named() {
        let maps = b"7f00-7f10 rw-s 00000000 00:2b 7     /ram/pc ram (deleted)\n";
        assert!(is_mapped(maps, "/ram/pc ram (deleted)") && !is_mapped(maps, "/ram/pc"));
        assert!(is_named_in("if=none,file=/srv/a,format=raw", "/srv/a".as_ref()));
        assert!(!is_named_in("if=none,file=/srv/ab", "/srv/a".as_ref()));
    }
}
