//! The processes behind a domain's vhost-user disks and file systems, and what they keep from other hosts.
//!
//! vhost-user has no message that flushes or drops a backend's cache, and a guest need not flush before it
//! is moved. So a disk's backend may have no cache that is its host's own, and a file system's is written
//! out. See `journal/bug-backend-cache-stays-behind.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_vmm::storage::{Mount, Storage, open_files};
use rustix::fs::{FileType, OFlags};

use super::storage_daemon::{self, Unknown};

/// File systems whose page cache every reader goes through, or which keep their hosts' caches in step.
const COHERENT: [&str; 15] = [
    "ext2",
    "ext3",
    "ext4",
    "xfs",
    "btrfs",
    "zfs",
    "f2fs",
    "overlay",
    "tmpfs",
    "ramfs",
    "hugetlbfs",
    "gfs2",
    "ocfs2",
    "ceph",
    "lustre",
];

/// It holds the sockets that it has passed to its services, and serves none.
const ACTIVATOR: &str = "systemd";

/// Why a backend may keep a write from another host, or give the guest an older one.
#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    #[error("has no process that this host's agent can see, so its cache cannot be checked")]
    Unseen,
    #[error(
        "writes {} through its host's page cache, so the guest could read older data after a \
         move; start it with direct I/O, as by `cache.direct=on`",
        .0.display()
    )]
    PageCache(PathBuf),
    #[error(transparent)]
    Unknown(#[from] Unknown),
    #[error("names no `--shared-dir`, so what it has cached cannot be written out")]
    NoDirectory,
    #[error("cannot be inspected: {0}")]
    Io(#[from] io::Error),
}

/// The processes that serve one socket.
pub struct Servers(Vec<i32>);

impl Servers {
    /// Those that listen at `socket`, or have accepted a connection there. It never connects, since a
    /// virtiofsd serves only its first client.
    pub fn at(socket: &Path) -> io::Result<Self> {
        let real = socket.canonicalize().unwrap_or_else(|_| socket.into());
        let identity = |path: &Path| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
        let Some(file) = identity(socket) else {
            // It may have been removed since QEMU connected.
            let table = namesakes(&read_text("/proc/self/net/unix")?, socket).into_iter();
            return Self::holding(
                table.filter(|(_, bound)| bound == socket).map(|(link, _)| link).collect(),
            );
        };
        // One in a container knows the socket by another path. One in a sandbox has left the namespaces that show it.
        let (mut views, mut links) = (BTreeSet::new(), BTreeSet::new());
        for pid in [std::process::id().cast_signed()].into_iter().chain(processes()?) {
            let view =
                ["net", "mnt"].map(|kind| fs::read_link(format!("/proc/{pid}/ns/{kind}")).ok());
            if views.insert(view) {
                let table = read_text(&format!("/proc/{pid}/net/unix")).unwrap_or_default();
                let mut table = namesakes(&table, &real);
                table.retain(|link, bound| {
                    !links.contains(link) && identity(&as_seen_by(pid, bound)) == Some(file)
                });
                links.extend(table.into_keys());
            }
        }
        Self::holding(links)
    }

    /// Those with a descriptor that has one of these `links`.
    fn holding(links: BTreeSet<PathBuf>) -> io::Result<Self> {
        let holds = |pid: &i32| {
            let mut descriptors =
                fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            descriptors
                .any(|entry| fs::read_link(entry.path()).is_ok_and(|link| links.contains(&link)))
        };
        Ok(Self(processes()?.filter(holds).collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// For a disk: fails unless each write that they complete is at once what another host would read.
    pub fn check_uncached(&self) -> Result<(), Unfit> {
        let programs = self.0.iter().filter_map(|&pid| Some((pid, program_of(pid)?)));
        let servers = Vec::from_iter(programs.filter(|(_, program)| program != ACTIVATOR));
        if servers.is_empty() {
            return Err(Unfit::Unseen);
        }
        let storage = Storage::spawn()?;
        for (pid, program) in servers {
            if program != storage_daemon::PROGRAM {
                return Err(Unknown::Program(program).into());
            }
            let command = read_text(&format!("/proc/{pid}/cmdline"))?;
            storage_daemon::check(pid, &command, |path| as_seen_by(pid, path))?;
            check_page_cache(&storage, pid)?;
        }
        Ok(())
    }

    /// For a file system: a directory of each mount that they serve.
    pub fn directories(&self) -> Result<Vec<PathBuf>, Unfit> {
        let mut directories = Vec::new();
        for &pid in &self.0 {
            let mounts = mounts_of(&pid.to_string())?;
            // In either of its sandboxes, virtiofsd sees nothing but the share.
            let share = match mounts.values().any(|mount| mount.point == Path::new("/proc")) {
                true => shared_directory(&read_text(&format!("/proc/{pid}/cmdline"))?),
                false => Some("/".into()),
            };
            let served = share.iter().flat_map(|share| with_mounts_below(share, &mounts));
            directories.extend(served.map(|path| as_seen_by(pid, &path)));
        }
        match directories.is_empty() {
            true if self.is_empty() => Err(Unfit::Unseen),
            true => Err(Unfit::NoDirectory),
            false => Ok(directories),
        }
    }
}

/// The mounts of a process, or of `self`, by their IDs.
pub fn mounts_of(process: &str) -> io::Result<BTreeMap<u64, Mount>> {
    Ok(Mount::parse_all(&fs::read(format!("/proc/{process}/mountinfo"))?).collect())
}

/// A `share`, and where other storage is mounted in it.
pub fn with_mounts_below(share: &Path, mounts: &BTreeMap<u64, Mount>) -> Vec<PathBuf> {
    let points = mounts.values().map(|mount| &*mount.point);
    let mut paths = Vec::from_iter(points.filter(|point| point.starts_with(share)).chain([share]));
    paths.sort();
    paths.dedup();
    paths.into_iter().map(PathBuf::from).collect()
}

/// The file name of a process's program, even if an upgrade has replaced that. `None` if it has ended.
fn program_of(pid: i32) -> Option<String> {
    let program = fs::read_link(format!("/proc/{pid}/exe")).ok()?;
    Some(program.file_name()?.to_string_lossy().trim_end_matches(" (deleted)").into())
}

fn check_page_cache(storage: &Storage, pid: i32) -> Result<(), Unfit> {
    let mounts = mounts_of(&pid.to_string())?;
    for (fd, path) in open_files(pid)? {
        let Ok(info) = read_text(&format!("/proc/{pid}/fdinfo/{fd}")) else { continue };
        let field = |name, radix| {
            let value = info.lines().find_map(|line| line.strip_prefix(name))?;
            u32::from_str_radix(value.trim(), radix).ok()
        };
        let flags = field("flags:", 8).ok_or(io::Error::from(io::ErrorKind::InvalidData))?;
        let flags = OFlags::from_bits_retain(flags);
        // A log is only written, and a base only read.
        if !flags.contains(OFlags::RDWR) {
            continue;
        }
        let Some(file) = storage.find_open(pid, fd)? else { continue };
        let stat = storage.cached_stat(file)?;
        if stat.kind != FileType::RegularFile && !stat.is_device() {
            continue;
        }
        let mount = field("mnt_id:", 10).and_then(|id| mounts.get(&id.into()));
        let kind = match mount {
            Some(mount) => Some(mount.file_system.clone()),
            None => storage.file_system(&stat)?,
        };
        let is_coherent = !stat.is_device() && kind.is_some_and(|kind| COHERENT.contains(&&*kind));
        if !is_coherent && !flags.contains(OFlags::DIRECT) {
            return Err(Unfit::PageCache(path));
        }
    }
    Ok(())
}

/// The sockets in a `/proc/net/unix` that have the file name of `socket`: each one's link in `/proc`, and its path.
fn namesakes(table: &str, socket: &Path) -> BTreeMap<PathBuf, PathBuf> {
    let entry = |line: &str| {
        let mut rest = line;
        for _ in 0..6 {
            rest = rest.split_once(' ')?.1.trim_start();
        }
        let (inode, path) = rest.split_once(' ')?;
        (Path::new(path).file_name() == socket.file_name())
            .then(|| (format!("socket:[{inode}]").into(), path.into()))
    };
    table.lines().filter_map(entry).collect()
}

/// What a virtiofsd with that command line serves.
fn shared_directory(command: &str) -> Option<PathBuf> {
    let words = Vec::from_iter(command.split('\0'));
    let directory = words.windows(2).find_map(|pair| match *pair {
        ["--shared-dir", directory] => Some(directory),
        ["-o", options] => options.split(',').find_map(|option| option.strip_prefix("source=")),
        _ => pair[1].strip_prefix("--shared-dir="),
    });
    directory.map(PathBuf::from)
}

fn processes() -> io::Result<impl Iterator<Item = i32>> {
    Ok(fs::read_dir("/proc")?
        .flatten()
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok()))
}

fn as_seen_by(pid: i32, path: &Path) -> PathBuf {
    match path.strip_prefix("/") {
        Ok(below_root) => Path::new(&format!("/proc/{pid}/root")).join(below_root),
        Err(_) => Path::new(&format!("/proc/{pid}/cwd")).join(path),
    }
}

fn read_text(path: &str) -> io::Result<String> {
    fs::read(path).map(|bytes| String::from_utf8_lossy(&bytes).into())
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn a_server_is_found_by_any_path_to_its_socket() {
        let home = tempfile::tempdir().unwrap();
        let [socket, link, other] = ["a disk", "link", "other"].map(|name| home.path().join(name));
        let _listener = UnixListener::bind(&socket).unwrap();
        std::os::unix::fs::symlink(&socket, &link).unwrap();
        for path in [socket, link] {
            assert!(Servers::at(&path).unwrap().0.contains(&std::process::id().cast_signed()));
        }
        assert!(matches!(Servers::at(&other).unwrap().check_uncached(), Err(Unfit::Unseen)));
    }

    #[test]
    fn a_disk_of_an_unknown_program_is_refused() {
        let verdict = Servers(vec![std::process::id().cast_signed()]).check_uncached();
        assert!(matches!(verdict, Err(Unfit::Unknown(Unknown::Program(_)))));
    }

    #[test]
    fn a_share_is_read_from_each_form_of_command_line() {
        for options in ["--shared-dir\0/srv/a", "--shared-dir=/srv/a", "-o\0xattr,source=/srv/a"] {
            let command = format!("virtiofsd\0--fd=3\0{options}\0");
            assert_eq!(shared_directory(&command), Some("/srv/a".into()));
        }
        assert_eq!(shared_directory("systemd\0"), None);
    }
}
