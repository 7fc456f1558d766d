//! Tells whether anyone but a disk's own writers has had one of its files open for writing. No bitmap has such a
//! write, and the file's times do not show it beside those of its own writers.
//!
//! fanotify names each process that opens a file, or closes it after opening it for writing. A writer that has
//! yet to close is looked for in `/proc`, at the start and after each open by a stranger.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_vmm::storage::{Handle, Stat, Storage, is_helper, open_files};
use parking_lot::Mutex;

/// libvirt's lock manager opens each image for writing, only to lock it.
const LOCK_MANAGER: &str = "virtlockd\n";

/// Watches some files until it is dropped, or its agent ends.
pub(crate) struct WriterWatch {
    storage: Storage,
    /// `None` if there is no file.
    watch: Option<Handle>,
    files: Vec<Watched>,
    seen: Mutex<Seen>,
}

struct Watched {
    path: PathBuf,
    handle: Handle,
    stat: Stat,
    /// Set for a base, which nobody at all may write to.
    stamp: Option<Stamp>,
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
        let (storage, mut watch, mut files) = (Storage::spawn()?, None, Vec::new());
        for path in images.iter().chain(bases) {
            let handle = storage.find(path)?;
            let unwatched = |error| {
                io::Error::other(format!("cannot watch `{}` by fanotify: {error}", path.display()))
            };
            watch = Some(storage.watch_users(handle, watch).map_err(unwatched)?);
            let stat = storage.cached_stat(handle)?;
            let stamp = bases.contains(path).then(|| Stamp::of(&storage, handle)).transpose()?;
            files.push(Watched { path: path.clone(), handle, stat, stamp });
        }
        let seen = Seen { has_writer: false, openers: BTreeSet::new(), has_searched: false }.into();
        Ok(Self { storage, watch, files, seen })
    }

    pub fn has(&self, path: &Path) -> bool {
        self.files.iter().any(|file| file.path == path)
    }

    /// Whether another host could write to one of the images unseen.
    pub fn has_blind_spot(&self) -> io::Result<bool> {
        for Watched { stat, .. } in self.files.iter().filter(|file| file.stamp.is_none()) {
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
            seen.has_writer = pids.iter().any(|&pid| self.has_open(pid) && is_stranger(pid, own));
            // A writer may have closed its file during the search.
            self.read_events(seen, own)?;
        }
        for Watched { handle, stamp, .. } in &self.files {
            if let Some(then) = stamp {
                seen.has_writer |= Stamp::of(&self.storage, *handle)? != *then;
            }
        }
        Ok(())
    }

    fn read_events(&self, seen: &mut Seen, own: &[u32]) -> io::Result<()> {
        let Some(watch) = self.watch else { return Ok(()) };
        let users = self.storage.users(watch)?;
        seen.has_writer |= users.writers.iter().any(|&pid| is_stranger(pid, own));
        seen.openers.extend(users.openers.into_iter().filter(|&pid| is_stranger(pid, own)));
        Ok(())
    }

    /// Whether that process has one of the files open for writing.
    fn has_open(&self, pid: u32) -> bool {
        let open = open_files(pid.cast_signed()).unwrap_or_default();
        open.iter().any(|(fd, name)| self.is_written_by(pid, *fd, name))
    }

    /// Follows a descriptor only if it seems to be a watched file's, since other storage may hang.
    fn is_written_by(&self, pid: u32, fd: i32, name: &Path) -> bool {
        let link = format!("/proc/{pid}/fd/{fd}");
        // The link's own mode tells how the file is open.
        if !fs::symlink_metadata(&link).is_ok_and(|link| link.mode() & libc::S_IWUSR != 0) {
            return false;
        }
        let info = fs::read_to_string(format!("/proc/{pid}/fdinfo/{fd}")).unwrap_or_default();
        let inode = info.lines().find_map(|line| line.strip_prefix("ino:")?.trim().parse().ok());
        self.files.iter().any(|Watched { path, stat, .. }| {
            // A kernel before 5.14 does not give the inode.
            inode.map_or(name.file_name() == path.file_name(), |inode: u64| inode == stat.inode)
                && fs::metadata(&link)
                    .is_ok_and(|file| (file.dev(), file.ino()) == (stat.device, stat.inode))
        })
    }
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
