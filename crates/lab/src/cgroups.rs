//! Cgroups for a host's libvirt, below the lab's own.
//!
//! They are the one thing that does not end with a sandbox, so whoever made the sandbox calls
//! [`remove_stale`] afterwards. Only version 1 will do: version 2 hands no controller down from a
//! cgroup that has processes, as the lab's has.

use std::ffi::CString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::mount::{MountFlags, mount};

const ROOT: &str = "/sys/fs/cgroup";
const CONTROLLERS: [&str; 3] = ["cpu", "cpuacct", "devices"];

const PREFIX: &str = "decant-lab-";

/// One host's cgroup in each hierarchy.
pub struct Cgroups(Vec<Cgroup>);

struct Cgroup {
    controllers: String,
    path: PathBuf,
    /// Says that it is in use, even while its host is switched off.
    _lock: File,
}

impl Cgroups {
    /// Makes them, empty.
    pub fn create() -> Result<Self> {
        let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
        let create = |(controllers, parent): (String, PathBuf)| {
            let (_no_removal, path) = (lock(&parent)?, parent.join(&name));
            fs::create_dir(&path)?;
            Ok(Cgroup { controllers, _lock: lock(&path)?, path })
        };
        own().into_iter().map(create).collect::<Result<_>>().map(Self)
    }

    /// Moves the calling thread into them.
    pub fn join(&self) -> Result<()> {
        Ok(self.0.iter().try_for_each(|it| fs::write(it.path.join("tasks"), "0"))?)
    }

    /// Mounts the hierarchies as the calling thread's cgroup namespace shows them.
    pub fn mount(&self) -> Result<()> {
        mount("cgroups", ROOT, "tmpfs", MountFlags::empty(), c"mode=0755")?;
        for Cgroup { controllers, .. } in &self.0 {
            let (path, options) =
                (Path::new(ROOT).join(controllers), CString::new(&**controllers)?);
            fs::create_dir(&path)?;
            mount("cgroup", &path, "cgroup", MountFlags::empty(), &*options)?;
        }
        Ok(())
    }
}

/// Whether libvirt has cgroups in the lab on this machine.
pub fn are_available() -> bool {
    !own().is_empty()
}

/// Removes the cgroups of sandboxes that have ended.
pub fn remove_stale() {
    for (_, parent) in own() {
        let Ok(_no_creation) = lock(&parent) else { continue };
        for entry in fs::read_dir(&parent).into_iter().flatten().flatten() {
            let is_ours = entry.file_name().to_string_lossy().starts_with(PREFIX);
            if is_ours && File::open(entry.path()).is_ok_and(|it| it.try_lock().is_ok()) {
                remove(&entry.path());
            }
        }
    }
}

fn lock(directory: &Path) -> Result<File> {
    let file = File::open(directory)?;
    file.lock()?;
    Ok(file)
}

fn remove(cgroup: &Path) {
    let children = fs::read_dir(cgroup).into_iter().flatten().flatten().map(|entry| entry.path());
    children.filter(|path| path.is_dir()).for_each(|child| remove(&child));
    // If it is still busy, the next lab tries again.
    let _ = fs::remove_dir(cgroup);
}

/// This process's cgroup in each hierarchy that has one of the [`CONTROLLERS`].
fn own() -> Vec<(String, PathBuf)> {
    let lines = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroups = lines.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let path = Path::new(ROOT).join(controllers).join(path);
        let is_wanted = controllers.split(',').any(|it| CONTROLLERS.contains(&it));
        (is_wanted && rustix::fs::access(&path, rustix::fs::Access::WRITE_OK).is_ok())
            .then(|| (controllers.to_string(), path))
    });
    cgroups.collect()
}
