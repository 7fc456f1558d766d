//! A host's own Debian: a mount namespace with one suite's QEMU and libvirt laid over `/usr`.
//!
//! `scripts/unpack-debian` fetches the suite. The host has its own name, `/etc`, `/run`, `/var` and
//! cgroups, so that libvirt runs with its ordinary paths and leaves nothing on the machine.

use std::ffi::CString;
use std::fs::{self, File, Permissions};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use parking_lot::Mutex;
use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::mount::{
    mount, mount_bind, mount_bind_recursive, mount_change, mount_remount, unmount,
};

use super::Options;
use crate::cgroups::Cgroups;
use crate::sandbox::DIRECTORY;

const UNPACKED: &str = "/var/cache/decant-lab";

const NAMESPACES: [(&str, CloneFlags); 3] = [
    ("cgroup", CloneFlags::CLONE_NEWCGROUP),
    ("uts", CloneFlags::CLONE_NEWUTS),
    ("mnt", CloneFlags::CLONE_NEWNS),
];

/// One host's system, through all its boots.
pub struct Debian {
    host: String,
    /// Holds its `/etc` and `/var`.
    disk: PathBuf,
    /// The machine's directories that must stay in view.
    kept: Vec<PathBuf>,
    cgroups: Cgroups,
    suite: Mutex<String>,
    namespaces: Mutex<Vec<File>>,
}

impl Debian {
    pub(super) fn new(host: &str, suite: &str, disk: &Path, options: &Options) -> Result<Self> {
        // The guests' images are in `target` too.
        let programs = [&options.decant, &options.lab].into_iter();
        let programs = programs.filter_map(|it| it.ancestors().nth(2));
        let is_covered =
            |path: &&Path| ["/etc", "/run", "/var"].iter().any(|it| path.starts_with(it));
        let kept =
            programs.chain([Path::new(DIRECTORY)]).filter(is_covered).map(PathBuf::from).collect();
        let (host, disk, suite) = (host.into(), disk.into(), Mutex::new(suite.into()));
        Ok(Self {
            host,
            disk,
            kept,
            cgroups: Cgroups::create()?,
            suite,
            namespaces: Mutex::default(),
        })
    }

    /// Has it run another suite from its next boot.
    pub fn upgrade(&self, suite: &str) {
        *self.suite.lock() = suite.into();
    }

    /// Makes new namespaces, and leaves the calling thread in them. It must be in the host's
    /// network namespace.
    pub(super) fn boot(&self) -> Result<()> {
        // Further sets of packages may come before its own, each with a colon, and lie under that.
        let roots = self.suite.lock().rsplit(':').map(unpacked).collect::<Result<Vec<_>>>()?;
        let layers = String::from_iter(roots.iter().map(|root| format!("{}/usr:", root.display())));
        let (root, layers) = (&roots[0], CString::new(format!("lowerdir={layers}/usr"))?);
        self.cgroups.join()?;
        NAMESPACES.into_iter().try_for_each(|(_, flag)| unshare(flag))?;
        rustix::system::sethostname(self.host.as_bytes())?;

        let handles = self.kept.iter().map(File::open).collect::<Result<Vec<_>, _>>()?;
        // A whole installation needs nothing of this machine's, whose Python would only confuse it.
        if fs::exists(root.join("var/lib/dpkg/status"))? {
            mount_bind(root.join("usr"), "/usr")?;
            mount_remount("/usr", MountFlags::BIND | MountFlags::RDONLY, "")?;
        } else {
            mount("debian", "/usr", "overlay", MountFlags::RDONLY, &*layers)?;
        }
        give_capabilities(root, &self.disk)?;
        mount_own_directories(&self.disk)?;
        for (path, handle) in self.kept.iter().zip(handles) {
            fs::create_dir_all(path)?;
            mount_bind_recursive(format!("/proc/self/fd/{}", handle.as_raw_fd()), path)?;
        }
        // libvirt looks for network devices in `/sys`, and for cgroups in the list of mounts.
        unmount("/sys", UnmountFlags::DETACH)?;
        mount("sysfs", "/sys", "sysfs", MountFlags::empty(), None)?;
        self.cgroups.mount()?;
        add_kvm_device()?;

        let open = |(name, _)| File::open(format!("/proc/thread-self/ns/{name}"));
        *self.namespaces.lock() = NAMESPACES.into_iter().map(open).collect::<Result<_, _>>()?;
        Ok(())
    }

    /// Moves the calling thread into the namespaces, for good.
    pub(super) fn join(&self) -> Result<()> {
        self.cgroups.join()?;
        unshare(CloneFlags::CLONE_FS)?;
        let namespaces = self.namespaces.lock();
        Ok(namespaces.iter().try_for_each(|it| setns(it.as_fd(), CloneFlags::empty()))?)
    }
}

pub(crate) fn unpacked(suite: &str) -> Result<PathBuf> {
    let root = Path::new(UNPACKED).join(suite);
    ensure!(root.exists(), "Debian's {suite} is not there: run `scripts/unpack-debian {suite}`");
    Ok(root)
}

/// Spares the host's libvirtd its probe of QEMU, if `scripts/probe-qemu` has made that.
fn give_capabilities(root: &Path, disk: &Path) -> Result<()> {
    let cache = disk.join("var/cache/libvirt/qemu/capabilities");
    for file in fs::read_dir(root.join("capabilities/kvm")).into_iter().flatten() {
        let file = file?;
        fs::create_dir_all(&cache)?;
        fs::copy(file.path(), cache.join(file.file_name()))?;
    }
    Ok(())
}

fn mount_own_directories(disk: &Path) -> Result<()> {
    for name in ["etc", "var"] {
        fs::create_dir_all(disk.join(name))?;
        let path = Path::new("/").join(name);
        mount_bind(disk.join(name), &path)?;
        mount_change(&path, MountPropagationFlags::PRIVATE)?;
    }
    mount("run", "/run", "tmpfs", MountFlags::empty(), c"mode=0755")?;
    fs::create_dir("/run/lock")?;
    if !fs::exists("/var/run")? {
        symlink("/run", "/var/run")?;
    }
    Ok(())
}

/// A node that QEMU's user may open, as udev's `kvm` group would allow on a real host.
fn add_kvm_device() -> Result<()> {
    let Ok(kvm) = rustix::fs::stat("/dev/kvm") else { return Ok(()) };
    mknodat(CWD, "/run/kvm", FileType::CharacterDevice, Mode::empty(), kvm.st_rdev)?;
    fs::set_permissions("/run/kvm", Permissions::from_mode(0o666))?;
    mount_bind("/run/kvm", "/dev/kvm").context("giving the host a /dev/kvm")
}
