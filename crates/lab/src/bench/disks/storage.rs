//! A host's local storage.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::mount::{MountFlags, mount, mount_bind};
use tempfile::TempDir;

use super::bare;
use crate::libvirt::{LOCAL_DIRECTORY, Rig};
use crate::run::Reserve;
use crate::sandbox::DIRECTORY;

/// What a host has at [`LOCAL_DIRECTORY`].
pub struct Storage<'a> {
    rig: &'a Rig,
    pub host: &'static str,
    /// Where the lab finds it without entering the host.
    pub path: PathBuf,
    /// Unless it is a tmpfs.
    on_disk: Option<TempDir>,
}

impl<'a> Storage<'a> {
    /// A tmpfs, or a new directory in `parent`.
    pub fn mount(rig: &'a Rig, host: &'static str, parent: Option<&Path>) -> Result<Self> {
        let path = Path::new(DIRECTORY).join(format!("disks-{host}"));
        fs::create_dir(&path)?;
        let on_disk = parent.map(tempfile::tempdir_in).transpose()?;
        match &on_disk {
            Some(directory) => mount_bind(directory.path(), &path)?,
            None => mount("disks", &path, "tmpfs", MountFlags::empty(), c"huge=always,size=4t")?,
        }
        fs::set_permissions(&path, Permissions::from_mode(0o711))?;
        rig.testbed.host(host).enter(|| {
            fs::create_dir_all(LOCAL_DIRECTORY)?;
            Ok(mount_bind(&path, LOCAL_DIRECTORY)?)
        })?;
        Ok(Self { rig, host, path, on_disk })
    }

    /// Runs a shell script there.
    pub fn script(&self, script: &str) -> Result<()> {
        self.rig.script(self.host, &format!("cd {LOCAL_DIRECTORY}; {script}")).map(drop)
    }

    /// Leaves none of its files in the page cache, so that no drain times their write-back.
    pub fn settle(&self) -> Result<()> {
        fs::read_dir(&self.path)?.try_for_each(|entry| bare::settle(&entry?.path()))
    }

    /// An image, under its own name or as a seed or an old disk.
    pub fn find(&self, image: &str) -> Result<PathBuf> {
        let entries = fs::read_dir(&self.path)?.collect::<Result<Vec<_>, _>>()?;
        let found = entries.iter().find(|it| it.file_name().to_string_lossy().starts_with(image));
        Ok(found.with_context(|| format!("host `{}` has no `{image}`", self.host))?.path())
    }

    /// Gives its next so many bytes the speed of real RAM, if it is in memory.
    pub fn warm(&self, bytes: u64) -> Result<()> {
        let path = self.path.clone();
        let used = move || {
            let tmpfs = rustix::fs::statvfs(&path);
            vec![tmpfs.map_or(0, |tmpfs| (tmpfs.f_blocks - tmpfs.f_bfree) * tmpfs.f_frsize)]
        };
        if self.on_disk.is_none()
            && let Some(reserve) = Reserve::of(bytes, 0)?
        {
            reserve.release_as(used);
        }
        Ok(())
    }
}
