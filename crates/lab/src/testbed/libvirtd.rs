//! A host's libvirt, set up as a cloud would have it: QEMU is unprivileged and sandboxed, disks are
//! leased through virtlockd, and other hosts reach libvirtd over TCP.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use rustix::mount::{MountFlags, mount, mount_bind, mount_remount};

use super::{Daemon, Options};
use crate::qemu::{built_images, poll};
use crate::sandbox::DIRECTORY;

/// The user and group that Debian gives QEMU.
pub const QEMU_UID: u32 = 64055;

const HUGETLBFS: &str = "/run/hugepages";
const LOCKS_SOCKET: &str = "/run/libvirt/virtlockd-sock";

/// libvirt's daemons on one host.
pub struct Libvirtd {
    /// libvirtd itself.
    pub daemon: Daemon,
    /// virtlockd.
    pub locks: Daemon,
    /// `decant proxy`, if the agent's configuration has a socket for it.
    pub proxy: Option<Daemon>,
}

impl Libvirtd {
    /// Its `memory_backing_dir`, which is a tmpfs with huge pages.
    pub const MEMORY_BACKING: &str = "/var/lib/libvirt/qemu/ram";

    /// What is used of the tmpfs that a QEMU has to itself, if the engine has brought its guest.
    pub fn own_tmpfs_bytes(pid: impl std::fmt::Display) -> Option<u64> {
        let maps = fs::read_to_string(format!("/proc/{pid}/maps")).ok()?;
        let (area, _) = maps.lines().find(|it| it.contains(" /qemu_back_mem."))?.split_once(' ')?;
        let tmpfs = rustix::fs::statvfs(format!("/proc/{pid}/map_files/{area}")).ok()?;
        Some((tmpfs.f_blocks - tmpfs.f_bfree) * tmpfs.f_frsize)
    }

    /// Whether its virtlockd has a write lock on the file with that inode.
    pub fn holds_lease(&self, inode: u64) -> Result<bool> {
        let pid = self.locks.pid().context("virtlockd does not run")?;
        // A read of `/proc/locks` skips rows while any process of the machine drops a lock.
        let is_lease =
            |line: &str| line.contains(" WRITE ") && line.contains(&format!(":{inode} "));
        let mut descriptors = fs::read_dir(format!("/proc/{pid}/fdinfo"))?
            .flatten()
            .flat_map(|entry| fs::read_to_string(entry.path()));
        Ok(descriptors.any(|info| info.lines().any(is_lease)))
    }

    /// Where the proxy listens.
    pub const PROXY_SOCKET: &str = "/run/decant/libvirt-sock";

    /// A directory that every host sees, and that libvirt takes for shared storage.
    pub fn shared_directory() -> PathBuf {
        Path::new(DIRECTORY).join("shared")
    }

    /// Writes its configuration in the host's `etc`, and starts nothing.
    pub(super) fn install(name: &str, index: u32, etc: &Path, options: &Options) -> Result<Self> {
        let shared = Self::shared_directory();
        fs::create_dir_all(&shared)?;
        fs::create_dir_all(etc.join("libvirt"))?;
        let files = [
            ("nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n".into()),
            ("passwd", format!("root:x:0:0::/:\nlibvirt-qemu:x:{QEMU_UID}:{QEMU_UID}::/:\n")),
            ("group", format!("root:x:0:\nlibvirt-qemu:x:{QEMU_UID}:\n")),
            (
                "swtpm_setup.conf",
                "create_certs_tool = /usr/bin/swtpm_localca\n\
                 create_certs_tool_config = /etc/swtpm-localca.conf\n\
                 create_certs_tool_options = /etc/swtpm-localca.options\n"
                    .into(),
            ),
            (
                "swtpm-localca.conf",
                "statedir = /var/tpm\nsigningkey = /var/tpm/key\n\
                 issuercert = /var/tpm/issuer\ncertserial = /var/tpm/serial\n"
                    .into(),
            ),
            (
                "swtpm-localca.options",
                "--platform-manufacturer lab\n--platform-version 1\n--platform-model lab\n".into(),
            ),
            (
                "libvirt/libvirtd.conf",
                format!(
                    "listen_tls = 0\nlisten_tcp = 1\nauth_tcp = 'none'\n\
                     auth_unix_ro = 'none'\nauth_unix_rw = 'none'\n\
                     host_uuid = '{index:08x}-dec0-4000-8000-000000000000'\n"
                ),
            ),
            // QEMU writes its console's log itself, so that what two hosts add stays in order.
            // Shared storage such as NFS has no attributes in which to remember a file's owner.
            (
                "libvirt/qemu.conf",
                format!(
                    "security_driver = 'none'\nlock_manager = 'lockd'\nstdio_handler = 'file'\n\
                     remember_owner = 0\nshared_filesystems = [{shared:?}]\n\
                     hugetlbfs_mount = '{HUGETLBFS}'\n\
                     swtpm_user = 'libvirt-qemu'\nswtpm_group = 'libvirt-qemu'\n"
                ),
            ),
            // No disk is leased there. But libvirtd calls virtlockd as it starts, to register that
            // lockspace. If a child of its made the first call, that could hang before its exec.
            ("libvirt/qemu-lockd.conf", "scsi_lockspace_dir = '/run/scsi-leases'\n".into()),
        ];
        files.iter().try_for_each(|(path, text)| fs::write(etc.join(path), text))?;

        let daemon = |program: &str, arguments: &[&str]| {
            let mut command = Command::new(Path::new("/usr/sbin").join(program));
            command.args(arguments).env_clear().env("PATH", "/usr/sbin:/usr/bin");
            let log = options.log_file(&format!("{name}-{program}"));
            Daemon::of(command, "run scripts/unpack-debian", log)
        };
        let proxy = || {
            let mut command = Command::new(&options.decant);
            command.args(["proxy", "--config"]).arg(etc.with_file_name("agent.toml"));
            Daemon::of(command, "run `cargo build`", options.log_file(&format!("{name}-proxy")))
        };
        let table = options.libvirt.as_ref().and_then(|vmms| vmms.get("libvirt"));
        let has = |key| table.is_some_and(|it| it.get(key).is_some());
        Self::install_hook(etc, "decant", include_str!("../../../../packaging/libvirt-hook"))?;
        if !has("trust_peers") && !has("proxy_socket") {
            Self::guard_against_peers(etc, options)?;
        }
        let libvirtd = daemon("libvirtd", &["--listen"])?;
        let library = built_images()?.join("orphaned-locks.so");
        libvirtd.set_variable("LD_PRELOAD", &library.to_string_lossy());
        Ok(Self {
            daemon: libvirtd,
            locks: daemon("virtlockd", &[])?,
            proxy: has("proxy_socket").then(proxy).transpose()?,
        })
    }

    /// Gives a host that does not trust its peers the mount and the hook that it needs.
    fn guard_against_peers(etc: &Path, options: &Options) -> Result<()> {
        let shared = Self::shared_directory();
        mount_bind(&shared, &shared)?;
        mount_remount(&shared, MountFlags::BIND | MountFlags::NOSYMFOLLOW | MountFlags::NODEV, "")?;
        let programs = options.decant.with_file_name("");
        let hook = include_str!("../../../../packaging/libvirt-chains-hook")
            .replace("/usr/local/bin", &programs.to_string_lossy());
        Self::install_hook(etc, "decant-chains", &hook)
    }

    fn install_hook(etc: &Path, name: &str, script: &str) -> Result<()> {
        let hooks = etc.join("libvirt/hooks/qemu.d");
        let path = hooks.join(name);
        fs::create_dir_all(hooks).and_then(|()| fs::write(&path, script))?;
        Ok(fs::set_permissions(path, fs::Permissions::from_mode(0o755))?)
    }

    /// What a host does once as it boots. The calling thread must be on the host.
    pub(super) fn mount_memory() -> Result<()> {
        fs::create_dir_all(Self::MEMORY_BACKING)?;
        mount("ram", Self::MEMORY_BACKING, "tmpfs", MountFlags::empty(), c"huge=always,mode=0755")?;
        fs::create_dir(HUGETLBFS)?;
        // It has the kernel's default size of page.
        Ok(mount("hugetlbfs", HUGETLBFS, "hugetlbfs", MountFlags::empty(), c"")?)
    }

    /// Starts the daemons that do not run. The calling thread must be on the host.
    pub(super) fn start(&self) -> Result<()> {
        if self.locks.pid().is_none() {
            self.locks.start()?;
            // libvirtd exits if it cannot register its lockspace.
            poll("virtlockd to listen", || Ok(UnixStream::connect(LOCKS_SOCKET).ok()))?;
        }
        [&self.daemon].into_iter().chain(&self.proxy).try_for_each(Daemon::start)
    }

    pub(super) fn kill(&self) -> Result<()> {
        [&self.daemon, &self.locks]
            .into_iter()
            .chain(&self.proxy)
            .try_for_each(|it| it.kill().map(drop))
    }
}
