//! The host's own record of the domains that a drain has shut down, and that must run again.
//!
//! The controller's store has the same list, but may be put back to a copy that lacks it. Each domain
//! is one link, named by its UUID, whose target is its name. So it is written whole or not at all.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use parking_lot::Mutex;

const DIRECTORY: &str = "/var/lib/libvirt/decant-shut-down";

#[derive(Default)]
pub struct ShutDown {
    directory: PathBuf,
    /// A copy of the directory, so that a report need not read it.
    names: Mutex<Option<BTreeMap<String, String>>>,
}

impl ShutDown {
    pub fn recover() -> Self {
        Self::open(DIRECTORY.into())
    }

    fn open(directory: PathBuf) -> Self {
        let this = Self { directory, ..Self::default() };
        // With no directory the host has no list, not an empty one: an agent of f0f1ece6 kept none.
        if let Err(error) = this.read()
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot tell which domains were shut down");
        }
        this
    }

    fn read(&self) -> io::Result<()> {
        let read = |link: io::Result<fs::DirEntry>| {
            let link = link?;
            let name = fs::read_link(link.path())?;
            Ok((link.file_name().display().to_string(), name.display().to_string()))
        };
        let names = fs::read_dir(&self.directory)?.map(read).collect::<io::Result<_>>()?;
        self.names.lock().get_or_insert(names);
        Ok(())
    }

    /// See [`decant_api::agent::Report::shut_down`].
    pub fn list(&self) -> Option<BTreeMap<String, String>> {
        self.names.lock().clone()
    }

    pub fn contains(&self, uuid: &str) -> bool {
        self.names.lock().as_ref().is_some_and(|it| it.contains_key(uuid))
    }

    pub fn add(&self, uuid: &str, name: &str) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        if self.names.lock().is_none() {
            self.read()?;
        }
        match std::os::unix::fs::symlink(name, self.directory.join(uuid)) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => self.sync()?,
        }
        self.names.lock().iter_mut().for_each(|it| _ = it.insert(uuid.into(), name.into()));
        Ok(())
    }

    /// `uuid` may be any text.
    pub fn remove(&self, uuid: &str) -> io::Result<()> {
        if self.contains(uuid) {
            match fs::remove_file(self.directory.join(uuid)) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => self.sync()?,
            }
            self.names.lock().iter_mut().for_each(|it| _ = it.remove(uuid));
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.directory.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_agent_lists_the_domains_that_were_added_and_not_removed() {
        let parent = tempfile::tempdir().unwrap();
        let open = || ShutDown::open(parent.path().join("shut-down"));
        let first = open();
        assert_eq!(first.list(), None, "an earlier release may have shut some down");
        for (uuid, name) in [("1", "web"), ("2", "db"), ("1", "web")] {
            first.add(uuid, name).unwrap();
        }
        first.remove("2").unwrap();
        first.remove("../shut-down/1").unwrap();
        assert_eq!(open().list(), Some([("1".into(), "web".into())].into()));
        assert_eq!(first.list(), open().list());
    }
}
