//! Tells whether anyone but a disk's own writers has had one of its files open for writing. No bitmap has such a
//! write, and the file's times do not show it beside those of its own writers.
//!
//! fanotify names each process that opens an image, writes to it, or closes it after opening it for writing. That
//! covers the kernel's own writers, such as nfsd. It tells of no write by AIO, a mapping or a loop device. So a writer
//! that has yet to close is looked for in `/proc` and among the loop devices, at the start and after each open by
//! a stranger.
//!
//! libvirt opens a base for writing whenever a domain on it stops, only to lock it. So a base's closes do not count.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_vmm::storage::{Handle, Stat, Storage, is_helper, open_files};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, makedev, statx};

/// libvirt's lock manager opens each image for writing, only to lock it.
const LOCK_MANAGER: &str = "virtlockd\n";

/// Watches some files until it is dropped, or its agent ends.
pub(crate) struct WriterWatch {
    storage: Storage,
    /// That of the plain files, and that of the devices.
    watches: [Option<Handle>; 2],
    files: Vec<Watched>,
    seen: Mutex<Seen>,
}

struct Watched {
    path: PathBuf,
    handle: Handle,
    stat: Stat,
    /// The last part of the path, once its links are followed.
    real_name: Option<OsString>,
    role: Role,
}

enum Role {
    Image,
    /// Nobody at all may write to it, or set its time.
    Base(Stamp),
    /// Its time may be set, as Nova does whenever it uses a base.
    TouchableBase,
}

impl Watched {
    /// Whether to have it open for writing counts as a write.
    fn is_exclusive(&self) -> bool {
        match self.role {
            Role::Image => true,
            // A device's times show no write.
            Role::Base(_) => self.stat.is_device(),
            Role::TouchableBase => false,
        }
    }
}

/// Shows a write by another host too.
#[derive(PartialEq)]
struct Stamp {
    bytes: u64,
    modified: u64,
    /// Only on the network, since libvirt's labels change it.
    changed: Option<u64>,
}

struct Seen {
    /// Never cleared.
    has_writer: bool,
    /// The strangers that have opened a file since the last search for writers.
    openers: BTreeSet<u32>,
    has_searched: bool,
}

/// Where a writer that has yet to close its file is looked for.
#[derive(Clone, Copy)]
enum Search {
    /// Those that have opened a file may have passed it on.
    AllProcesses,
    Openers,
}

impl WriterWatch {
    /// Watches the `images` that are being written, and the `bases` below them.
    pub fn start(images: &[PathBuf], bases: &[PathBuf]) -> io::Result<Self> {
        let seen = Seen { has_writer: false, openers: BTreeSet::new(), has_searched: false }.into();
        let mut this =
            Self { storage: Storage::spawn()?, watches: [None; 2], files: Vec::new(), seen };
        for path in images.iter().chain(bases) {
            let handle = this.storage.find(path)?;
            let role = match bases.contains(path) {
                true => Role::Base(Stamp::of(&this.storage, handle)?),
                false => Role::Image,
            };
            this.add(path, handle, role)?;
        }
        Ok(this)
    }

    /// Also watches a base for writes and for a new size, but not for a new time, unless it is one of the
    /// `excepted`. No look at it waits for its server.
    pub fn add_touchable_base(&mut self, path: &Path, excepted: &[Stat]) -> io::Result<()> {
        let handle = self.storage.find(path)?;
        let stat = self.storage.cached_stat(handle)?;
        match excepted.iter().any(|other| other.is_same(&stat)) {
            true => Ok(()),
            false => self.add(path, handle, Role::TouchableBase),
        }
    }

    fn add(&mut self, path: &Path, handle: Handle, role: Role) -> io::Result<()> {
        let stat = self.storage.cached_stat(handle)?;
        let real_name = fs::canonicalize(path).ok().and_then(|real| Some(real.file_name()?.into()));
        let file = Watched { path: path.into(), handle, stat, real_name, role };
        let events = match file.role {
            Role::Image => libc::FAN_MODIFY | libc::FAN_OPEN | libc::FAN_CLOSE_WRITE,
            _ if file.is_exclusive() => libc::FAN_MODIFY | libc::FAN_OPEN,
            _ => libc::FAN_MODIFY,
        };
        let watch = &mut self.watches[usize::from(stat.is_device())];
        match self.storage.watch_users(handle, events, *watch) {
            Ok(joined) => *watch = Some(joined),
            // The `/dev` of an old kernel has no handles.
            Err(error) if stat.is_device() => {
                tracing::warn!(%error, ?path, "only a device's present writers are seen");
            }
            Err(error) => {
                let why = format!("cannot watch `{}` by fanotify: {error}", path.display());
                return Err(io::Error::other(why));
            }
        }
        self.files.push(file);
        Ok(())
    }

    pub fn has(&self, path: &Path) -> bool {
        self.files.iter().any(|file| file.path == path)
    }

    /// Whether another host could write to one of the images unseen.
    pub fn has_blind_spot(&self) -> io::Result<bool> {
        for Watched { stat, .. } in
            self.files.iter().filter(|file| matches!(file.role, Role::Image))
        {
            if stat.is_device() || self.storage.is_on_network(stat)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether any process but those `own` ones may have written to a file since the start. A watch that
    /// fails says so too.
    pub fn has_seen_others(&self, own: &[u32]) -> bool {
        self.judge(own, Search::AllProcesses)
    }

    /// The same, in a time that a paused guest can wait for. Call it soon after [`Self::has_seen_others`].
    pub fn has_just_seen_others(&self, own: &[u32]) -> bool {
        self.judge(own, Search::Openers)
    }

    fn judge(&self, own: &[u32], search: Search) -> bool {
        let mut seen = self.seen.lock();
        if let Err(error) = self.look(&mut seen, own, search) {
            tracing::info!(%error, "cannot tell who has written to a disk");
            seen.has_writer = true;
        }
        seen.has_writer
    }

    /// Whether another file has taken one's path. It keeps a descriptor for each, so call it only once.
    pub fn is_any_replaced(&self) -> bool {
        !self.files.iter().all(|Watched { path, stat, .. }| {
            let now = self.storage.find(path).and_then(|now| self.storage.cached_stat(now));
            now.is_ok_and(|now| now.is_same(stat))
        })
    }

    fn look(&self, seen: &mut Seen, own: &[u32], search: Search) -> io::Result<()> {
        self.read_events(seen, own)?;
        let mut pids = std::mem::take(&mut seen.openers);
        if !(seen.has_writer || seen.has_searched && pids.is_empty()) {
            if matches!(search, Search::AllProcesses) || !seen.has_searched {
                let processes = fs::read_dir("/proc")?.flatten();
                pids.extend(
                    processes.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok()),
                );
            }
            seen.has_searched = true;
            seen.has_writer = pids.iter().any(|&pid| self.has_open(pid) && is_stranger(pid, own))
                || self.has_loop_device();
            // A writer may have closed its file during the search.
            self.read_events(seen, own)?;
        }
        for Watched { handle, stat, role, .. } in &self.files {
            seen.has_writer |= match role {
                Role::Image => false,
                Role::Base(then) => Stamp::of(&self.storage, *handle)? != *then,
                Role::TouchableBase => self.storage.cached_stat(*handle)?.bytes != stat.bytes,
            };
        }
        Ok(())
    }

    fn read_events(&self, seen: &mut Seen, own: &[u32]) -> io::Result<()> {
        for &watch in self.watches.iter().flatten() {
            let users = self.storage.users(watch)?;
            seen.has_writer |= users.writers.iter().any(|&pid| is_stranger(pid, own));
            seen.openers.extend(users.openers.into_iter().filter(|&pid| is_stranger(pid, own)));
        }
        Ok(())
    }

    /// Whether a loop device can write to one of the files. The kernel holds that open, and no process does.
    fn has_loop_device(&self) -> bool {
        let devices = fs::read_dir("/sys/block").into_iter().flatten().flatten();
        devices.map(|device| device.path()).any(|device| {
            let read = |name: &str| fs::read_to_string(device.join(name));
            read("loop/backing_file").is_ok_and(|backing| {
                let backing = Path::new(backing.trim_end_matches('\n'));
                // The name comes first, since other storage may hang.
                self.exclusive_files().any(|file| {
                    file.real_name.as_deref() == backing.file_name() && is_at(&file.stat, backing)
                })
            }) && read("ro").is_ok_and(|flag| flag.trim() == "0")
        })
    }

    fn exclusive_files(&self) -> impl Iterator<Item = &Watched> {
        self.files.iter().filter(|file| file.is_exclusive())
    }

    /// Whether that process has one of the files open for writing, by a descriptor or a shared mapping.
    fn has_open(&self, pid: u32) -> bool {
        let by_descriptor = |(fd, name): (i32, PathBuf)| {
            let inode = || {
                let info = fs::read_to_string(format!("/proc/{pid}/fdinfo/{fd}")).ok()?;
                info.lines().find_map(|line| line.strip_prefix("ino:")?.trim().parse().ok())
            };
            self.is_written_through(&format!("/proc/{pid}/fd/{fd}"), inode, &name)
        };
        let by_mapping = |(start, end, inode)| {
            let link = format!("/proc/{pid}/map_files/{start:x}-{end:x}");
            self.is_written_through(&link, || Some(inode), "".as_ref())
        };
        let maps = || fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
        open_files(pid.cast_signed()).into_iter().flatten().any(by_descriptor)
            || String::from_utf8_lossy(&maps()).lines().filter_map(shared_mapping).any(by_mapping)
    }

    /// Follows a link of `/proc` only if it may be a watched file's, since other storage may hang.
    fn is_written_through(
        &self,
        link: &str,
        inode: impl FnOnce() -> Option<u64>,
        name: &Path,
    ) -> bool {
        // The link's own mode tells how the file is open.
        if !fs::symlink_metadata(link).is_ok_and(|link| link.mode() & libc::S_IWUSR != 0) {
            return false;
        }
        let inode = inode();
        self.exclusive_files().any(|Watched { path, stat, .. }| {
            // A kernel before 5.14 does not give the inode, and a device may have any number of nodes.
            let seems_it =
                inode.map_or(name.file_name() == path.file_name(), |own| own == stat.inode);
            (seems_it || stat.is_device()) && is_at(stat, link.as_ref())
        })
    }
}

/// The start, the end and the inode in a line of `/proc/PID/maps`, if that mapping is shared.
fn shared_mapping(line: &str) -> Option<(u64, u64, u64)> {
    let mut fields = line.split_whitespace();
    let (start, end) = fields.next()?.split_once('-')?;
    fields.next().filter(|rights| rights.ends_with('s'))?;
    let address = |digits| u64::from_str_radix(digits, 16).ok();
    Some((address(start)?, address(end)?, fields.nth(2)?.parse().ok()?))
}

/// It asks no file server.
fn is_at(stat: &Stat, path: &Path) -> bool {
    let wanted = StatxFlags::TYPE | StatxFlags::INO;
    statx(CWD, path, AtFlags::STATX_DONT_SYNC, wanted).is_ok_and(|file| {
        match FileType::from_raw_mode(file.stx_mode.into()) {
            FileType::BlockDevice => {
                stat.is_device() && makedev(file.stx_rdev_major, file.stx_rdev_minor) == stat.rdev
            }
            _ => {
                let device = makedev(file.stx_dev_major, file.stx_dev_minor);
                (device, file.stx_ino) == (stat.device, stat.inode)
            }
        }
    })
}

fn is_stranger(pid: u32, own: &[u32]) -> bool {
    !own.contains(&pid)
        && !is_helper(pid)
        && !fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|name| name == LOCK_MANAGER)
}

impl Stamp {
    fn of(storage: &Storage, file: Handle) -> io::Result<Self> {
        // The first asks the file's server, and only the second gives the times.
        let stat = storage.stat(file).and_then(|_| storage.cached_stat(file))?;
        let changed = storage.is_on_network(&stat)?.then_some(stat.changed);
        Ok(Self { bytes: stat.bytes, modified: stat.modified, changed })
    }
}
