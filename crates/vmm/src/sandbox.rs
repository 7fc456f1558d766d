//! Confines a VMM, so that a guest that takes it over gains nothing but what the guest had.
//!
//! The process gets a user id of its own, no capabilities, no network, and a root directory that
//! holds only the system's programs and what was added here. Everything else that it needs, the
//! agent opens and passes as a descriptor.

use std::ffi::CString;
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use command_fds::{CommandFdExt, FdMapping};
use nix::sched::{CloneFlags, unshare};
use rustix::fs::{Mode, OFlags, open};
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::mount::{mount, mount_bind, mount_change, mount_remount, unmount};
use rustix::process::{chdir, pivot_root, umask};

/// Linux's pids are all below this.
pub(crate) const PID_LIMIT: u32 = 1 << 22;

/// Programs, libraries and firmware. Those that exist are shown read-only.
const SYSTEM: [&str; 4] = ["/usr", "/bin", "/lib", "/lib64"];
const DEVICES: [&str; 2] = ["/dev/null", "/dev/urandom"];

/// What the process finds at its RAM file's path too. The preloaded library knows it by this name.
const DECOY: &str = "/dev/decoy";

/// The size of the sandbox's root tmpfs, which bounds what the process can write there.
const SCRATCH_BYTES: u64 = 80 << 20;

/// What a process that is yet to be started will be able to reach.
pub(crate) struct Sandbox {
    first_uid: u32,
    /// An existing directory, on which the new root is built in the new namespace alone.
    mount_point: PathBuf,
    ram: PathBuf,
    readable: Vec<PathBuf>,
    copies: Vec<(PathBuf, Box<dyn Read + Send>)>,
    copied_bytes: u64,
    scratch_files: Vec<PathBuf>,
    descriptors: Vec<FdMapping>,
}

impl Sandbox {
    /// The process gets the file `ram` only as the descriptor `DECANT_RAM_FD`. A decoy is at its path.
    pub fn new(first_uid: u32, mount_point: &Path, ram: &Path, readable: &[PathBuf]) -> Self {
        let system = SYSTEM.into_iter().map(PathBuf::from).filter(|path| path.exists());
        Self {
            first_uid,
            mount_point: mount_point.into(),
            ram: ram.into(),
            readable: system.chain(readable.iter().cloned()).collect(),
            copies: Vec::new(),
            copied_bytes: 0,
            scratch_files: vec![DECOY.into()],
            descriptors: Vec::new(),
        }
    }

    /// Gives the process a descriptor, and returns its number there. The first is 3.
    pub fn pass(&mut self, descriptor: impl Into<OwnedFd>) -> RawFd {
        let child_fd = self.next_descriptor();
        self.descriptors.push(FdMapping { parent_fd: descriptor.into(), child_fd });
        child_fd
    }

    fn next_descriptor(&self) -> RawFd {
        3 + self.descriptors.len() as RawFd
    }

    /// Puts a read-only copy of the first `bytes` of `contents` at `path`.
    pub fn copy(&mut self, path: &str, contents: impl Read + Send + 'static, bytes: u64) {
        self.copies.push((path.into(), Box::new(contents.take(bytes))));
        self.copied_bytes += bytes;
    }

    /// Puts an empty file at `path`, which the process can write to but not replace.
    pub fn add_scratch_file(&mut self, path: PathBuf) {
        self.scratch_files.push(path);
    }

    /// Starts `command` inside, still as root, and closes our copies of its descriptors.
    pub fn spawn(&mut self, mut command: Command) -> io::Result<Child> {
        self.pass(pin_mount(&self.ram)?);
        command.env_clear().env("PATH", "/usr/local/bin:/usr/bin:/bin");
        // Namespaces belong to a thread, and pass to its children. This thread then ends.
        let spawn = move || {
            let explain = |error| io::Error::other(format!("cannot make its sandbox: {error}"));
            let ram = self.enter().map_err(explain)?;
            command.env("DECANT_RAM_FD", self.pass(ram).to_string());
            // The preloaded library closes whatever the agent's own parent left open.
            command.env("DECANT_FIRST_STRAY_FD", self.next_descriptor().to_string());
            command.fd_mappings(std::mem::take(&mut self.descriptors)).map_err(io::Error::other)?;
            command.spawn()
        };
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().name("sandbox".into());
            thread.spawn_scoped(scope, spawn)?.join().expect("making a sandbox does not panic")
        })
    }

    /// A command that becomes the user of process `pid`. A pid is unique while its process lives, so
    /// no record of users is needed.
    pub fn assign_user(self, pid: u32) -> String {
        let id = self.first_uid + pid;
        format!(
            "setpriv --reuid {id} --regid {id} --clear-groups --no-new-privs \
             --inh-caps -all --bounding-set -all"
        )
    }

    /// Moves the calling thread into new namespaces, under a new root directory. Gives the RAM file.
    fn enter(&mut self) -> io::Result<File> {
        unshare(CloneFlags::CLONE_NEWNS | CloneFlags::CLONE_NEWNET | CloneFlags::CLONE_NEWIPC)?;
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        umask(Mode::from_raw_mode(0o022));

        // The working directory keeps the RAM file in reach, even if the new root covers it.
        let (ram_directory, ram_name) =
            self.ram.parent().zip(self.ram.file_name()).ok_or(io::ErrorKind::InvalidFilename)?;
        chdir(ram_directory)?;
        let size = self.copied_bytes + SCRATCH_BYTES;
        let options = CString::new(format!("size={size},nr_inodes=1024,mode=0755"))?;
        let root = &self.mount_point;
        mount("decant", root, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, &*options)?;

        let inside = |path: &Path| root.join(path.strip_prefix("/").unwrap_or(path));
        fs::create_dir(root.join("tmp"))?;
        fs::set_permissions(root.join("tmp"), Permissions::from_mode(0o1777))?;
        for (path, contents) in &mut self.copies {
            io::copy(contents, &mut create(&inside(path))?)?;
        }
        for path in &self.scratch_files {
            create(&inside(path))?.set_permissions(Permissions::from_mode(0o666))?;
        }
        for device in DEVICES.map(Path::new) {
            create(&inside(device))?;
            mount_bind(device, inside(device))?;
        }
        create(&inside(&self.ram))?;
        mount_bind(ram_name, inside(&self.ram))?;
        // Opened here, so that the process's map shows its path whatever becomes of the agent's mounts.
        let ram = File::options().read(true).write(true).open(inside(&self.ram))?;
        mount_bind(inside(DECOY.as_ref()), inside(&self.ram))?;
        for directory in &self.readable {
            fs::create_dir_all(inside(directory))?;
            mount_bind(directory, inside(directory))?;
            let flags = MountFlags::RDONLY | MountFlags::NOSUID | MountFlags::NODEV;
            mount_remount(inside(directory), MountFlags::BIND | flags, "")?;
        }

        // As pivot_root(2) describes: the old root lands on top of the new, and is taken off.
        chdir(root)?;
        pivot_root(".", ".")?;
        unmount(".", UnmountFlags::DETACH)?;
        chdir("/")?;
        Ok(ram)
    }
}

/// Keeps the host's mount of a file busy, which the sandbox's bind mount does not. Once the tmpfs was
/// unmounted, no agent could find a guest's RAM. The descriptor gives no access: it is an `O_PATH` one, of
/// an empty file that has no name and no permissions.
fn pin_mount(file: &Path) -> io::Result<OwnedFd> {
    let directory = file.parent().ok_or(io::ErrorKind::InvalidFilename)?;
    let nameless = OFlags::TMPFILE | OFlags::WRONLY | OFlags::EXCL | OFlags::CLOEXEC;
    let empty = open(directory, nameless, Mode::empty())?;
    let path = format!("/proc/self/fd/{}", empty.as_raw_fd());
    Ok(open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

fn create(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    File::create(path)
}
