//! Looks at other processes, none of which may hold the agent up.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use decant_threads::BACKGROUND;
use parking_lot::Mutex;

use crate::files::names_ram_file;

/// How long a process may keep its mmap lock before it counts as stuck.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// A process's memory map and arguments.
pub struct Image {
    /// Empty while the process exits.
    pub maps: String,
    /// Each is followed by a zero byte.
    pub arguments: String,
}

/// A process's mapping of a RAM file that some agent made.
pub struct Mapping {
    /// Leads to the file while it is mapped, even if it is deleted or in another mount namespace.
    pub link: PathBuf,
    /// The file, as the process's map shows it.
    pub ram: String,
}

impl Image {
    /// `None` if the process is stuck. Both reads take its mmap lock, which it can hold for as long as its
    /// storage hangs. Each such process keeps one thread waiting.
    pub fn of(process: &Path) -> Option<Self> {
        static STUCK: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
        if STUCK.lock().contains(process) {
            return None;
        }
        let (path, (answer, answered)) = (process.to_owned(), mpsc::channel());
        BACKGROUND.run("read-process", move || {
            let read = |name| {
                String::from_utf8_lossy(&fs::read(path.join(name)).unwrap_or_default()).into_owned()
            };
            let image = Self { maps: read("maps"), arguments: read("cmdline") };
            let mut stuck = STUCK.lock();
            _ = answer.send(image);
            stuck.remove(&path);
        });
        answered.recv_timeout(READ_TIMEOUT).ok().or_else(|| {
            let mut stuck = STUCK.lock();
            answered.try_recv().inspect_err(|_| _ = stuck.insert(process.into())).ok()
        })
    }

    pub fn ram_mappings(&self, process: &Path) -> Vec<Mapping> {
        let mapping = |line: &str| {
            let link = process.join("map_files").join(line.split(' ').next()?);
            Some(Mapping { link, ram: line[line.find('/')?..].into() })
        };
        self.maps.lines().filter(|line| names_ram_file(line)).filter_map(mapping).collect()
    }
}

impl Mapping {
    pub fn is_of(&self, ram: &Path) -> bool {
        ram.file_name().is_some_and(|name| self.ram.contains(&*name.to_string_lossy()))
    }

    /// The ID of the copy whose RAM this is.
    pub fn copy_id(&self) -> &str {
        let file = self.ram.rsplit('/').next().unwrap_or_default();
        file.split('.').next().unwrap_or_default()
    }
}

/// Each of a process's descriptors, and what it leads to. This takes no mmap lock.
pub fn descriptors(process: &Path) -> impl Iterator<Item = (PathBuf, String)> + use<> {
    let links = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
    links
        .filter_map(|it| Some((it.path(), fs::read_link(it.path()).ok()?.to_string_lossy().into())))
}
