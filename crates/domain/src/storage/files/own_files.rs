//! The files that have names of decant's own: copies that are not whole yet, and old files that were
//! set aside.
//!
//! Only its name makes a file decant's. No domain names such a file, so no guest can have written to
//! a partial copy, and it may be removed whatever has crashed. Each has a link in one directory, which
//! is made first, so that all are found without a search of the host's storage.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use parking_lot::Mutex;

use crate::durable::{self, PRIVATE, rename, sync_parent};

const DIRECTORY: &str = "/var/lib/libvirt/decant/files";

const PARTIAL: &str = ".decant-partial-";
const SET_ASIDE: &str = ".decant-old-";

/// Leaves room for either ending within the 255 bytes of a file's name.
const MAX_STEM_BYTES: usize = 200;

/// Held while a link leads nowhere because its file has yet to be renamed.
static RENAMING: Mutex<()> = Mutex::new(());

/// An old file that decant has kept. Only an operator removes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetAside {
    /// Where it is now.
    pub path: PathBuf,
    /// The space that it takes.
    pub bytes: u64,
    /// Its file system.
    pub(crate) device: u64,
}

/// The directory of links.
#[derive(Clone, Debug)]
pub(crate) struct OwnFiles(PathBuf);

/// The files that decant has set aside on this host, and that are still there.
pub fn set_aside_files() -> io::Result<Vec<SetAside>> {
    OwnFiles::of_host().set_aside_files()
}

/// A new name, beside `path`, for a copy that is under way.
pub(crate) fn partial_name(path: &Path) -> PathBuf {
    with_ending(path, &format!("{PARTIAL}{:08x}", rand::random::<u32>()))
}

impl OwnFiles {
    pub fn of_host() -> Self {
        Self(DIRECTORY.into())
    }

    #[cfg(test)]
    pub fn within(directory: &Path) -> Self {
        Self(directory.join("files"))
    }

    /// The path of a file that is kept in the directory itself.
    pub fn inside(&self, name: &Path) -> PathBuf {
        self.0.join(name)
    }

    /// Gives the file at `path` a name of decant's own.
    pub fn adopt(&self, path: &Path, name: &Path) -> io::Result<()> {
        self.make(name, || rename(path, name))
    }

    /// Lists a file that `make` gives a name of decant's own.
    pub fn make(&self, name: &Path, make: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _renaming = RENAMING.lock();
        self.link(name).and_then(|()| make())
    }

    /// Renames a file that holds data, and gives its new name.
    pub fn set_aside(&self, path: &Path) -> io::Result<PathBuf> {
        let name = old_name(path);
        self.set_aside_as(path, &name).map(|()| name)
    }

    /// The same, to a `name` that [`old_name`] has given.
    pub fn set_aside_as(&self, path: &Path, name: &Path) -> io::Result<()> {
        match self.adopt(path, name) {
            // A file that is not listed is better than one that a guest can start on.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => rename(path, name),
            adopted => adopted,
        }
    }

    /// Removes a file that is set aside, for good, and its link.
    pub fn remove(&self, name: &Path) -> io::Result<()> {
        let _renaming = RENAMING.lock();
        fs::remove_file(name).and_then(|()| sync_parent(name))?;
        let mut own = self.links()?.into_iter().filter(|(_, path)| path == name);
        own.try_for_each(|(link, _)| fs::remove_file(link))
    }

    /// Keeps what a small file holds, before libvirt overwrites it. Gives the copy's path.
    ///
    /// The file itself stays, since the source may have it open too. A retry makes no second copy.
    pub fn save_contents(&self, path: &Path, contents: &[u8]) -> io::Result<PathBuf> {
        let name = old_name(&self.0.join(path.file_name().unwrap_or_default()));
        let is_earlier_copy = |it: &PathBuf| {
            it.parent() == Some(&self.0) && fs::read(it).is_ok_and(|it| it == contents)
        };
        if let Some(earlier) = self.named(SET_ASIDE)?.into_iter().find(is_earlier_copy) {
            return Ok(earlier);
        }
        let _renaming = RENAMING.lock();
        self.link(&name)?;
        durable::create(&name, contents, PRIVATE).map(|()| name)
    }

    pub fn set_aside_files(&self) -> io::Result<Vec<SetAside>> {
        let describe = |path: PathBuf| {
            let file = fs::symlink_metadata(&path).ok()?;
            Some(SetAside { path, bytes: file.blocks() * 512, device: file.dev() })
        };
        Ok(self.named(SET_ASIDE)?.into_iter().filter_map(describe).collect())
    }

    /// Removes each partial copy, unless it `is_wanted`: a move writes it, or it is a seed.
    pub fn remove_partial_copies(&self, is_wanted: impl Fn(&Path) -> bool) -> io::Result<()> {
        for path in self.named(PARTIAL)?.into_iter().filter(|it| !is_wanted(it)) {
            match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => {
                    removed?;
                    tracing::info!(?path, "removed a partial copy of a disk");
                }
            }
        }
        Ok(())
    }

    /// The linked paths with that ending, whether or not they exist.
    fn named(&self, ending: &str) -> io::Result<Vec<PathBuf>> {
        let has_ending = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            name.rfind(".decant-").is_some_and(|at| name[at..].starts_with(ending))
        };
        let mut paths = Vec::from_iter(self.links()?.into_iter().map(|it| it.1).filter(has_ending));
        paths.sort();
        Ok(paths)
    }

    /// Each link, and where it leads.
    fn links(&self) -> io::Result<Vec<(PathBuf, PathBuf)>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let read = |entry: fs::DirEntry| Some((entry.path(), fs::read_link(entry.path()).ok()?));
        Ok(entries.into_iter().filter_map(read).collect())
    }

    /// It also drops the links to files that have gone from the same directory. Any other directory
    /// may only be unmounted.
    fn link(&self, name: &Path) -> io::Result<()> {
        durable::make_directory(self.0.parent().expect("it has a directory"))?;
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        for (link, path) in self.links()? {
            if path.parent() == name.parent() && !path.try_exists()? {
                fs::remove_file(link)?;
            }
        }
        let link = self.0.join(format!("{:016x}", rand::random::<u64>()));
        symlink(name, &link).and_then(|()| sync_parent(&link))
    }
}

/// As `web.qcow2.decant-old-20270108T111800Z-1f3c`.
pub(crate) fn old_name(path: &Path) -> PathBuf {
    let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let time = time.replace(['-', ':'], "");
    with_ending(path, &format!("{SET_ASIDE}{time}-{:04x}", rand::random::<u16>()))
}

fn with_ending(path: &Path, ending: &str) -> PathBuf {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let fits = |it: &(usize, char)| it.0 < MAX_STEM_BYTES;
    let stem = String::from_iter(name.char_indices().take_while(fits).map(|it| it.1));
    path.with_file_name(stem + ending)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_set_aside_is_listed_until_an_operator_removes_it() {
        let home = tempfile::tempdir().unwrap();
        let (own, path) = (OwnFiles::within(home.path()), home.path().join("é".repeat(127)));
        let names = ["one", "two"].map(|data| {
            fs::write(&path, data).unwrap();
            own.set_aside(&path).unwrap()
        });
        own.remove_partial_copies(|_| false).unwrap();
        assert_eq!(names.each_ref().map(|it| fs::read_to_string(it).unwrap()), ["one", "two"]);
        assert!(!path.exists());
        fs::remove_file(&names[0]).unwrap();
        let listed = Vec::from_iter(own.set_aside_files().unwrap().into_iter().map(|it| it.path));
        assert_eq!(listed, names[1..]);
    }

    #[test]
    fn a_partial_copy_is_removed_unless_it_is_being_written_or_has_got_its_real_name() {
        let home = tempfile::tempdir().unwrap();
        let own = OwnFiles::within(home.path());
        let [orphan, written, whole] = ["a", "b", "c"].map(|name| {
            let path = home.path().join(name);
            let partial = partial_name(&path);
            fs::write(&path, name).and_then(|()| own.adopt(&path, &partial)).unwrap();
            (path, partial)
        });
        rename(&whole.1, &whole.0).unwrap();
        own.remove_partial_copies(|it| it == written.1).unwrap();
        assert_eq!([orphan.1, written.1, whole.0].map(|it| it.exists()), [false, true, true]);
    }

    #[test]
    fn the_same_contents_are_saved_once() {
        let home = tempfile::tempdir().unwrap();
        let own = OwnFiles::within(home.path());
        let [first, again, other] =
            ["a", "a", "b"].map(|it| own.save_contents("/vars".as_ref(), it.as_bytes()).unwrap());
        assert!(first == again && first != other);
        assert_eq!(own.set_aside_files().unwrap().len(), 2);
    }
}
