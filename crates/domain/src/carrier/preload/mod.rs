//! The library that is preloaded into an arriving QEMU, whose sources are beside this file.

use std::ffi::CString;
use std::fs;
use std::io;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use decant_libvirt::Domain;
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, unmount};

use crate::Libvirt;
use crate::carrier::confinement::Confinement;
use crate::carrier::selinux::label_as_tmpfs;

const LINKS: &str = "/run/libvirt";
const PREFIX: &str = "decant-ram-";

/// While it is kept, the library puts the RAM of a domain that starts here in shared files. At any
/// other start it leaves the RAM as the XML has it.
///
/// The files are sparse, and a tmpfs reserves nothing. So they get a tmpfs of their own, which is detached
/// once QEMU has them: no other file can take the room of their holes, and it goes with its QEMU.
pub struct RamFiles {
    link: PathBuf,
    directory: PathBuf,
}

impl RamFiles {
    /// Also installs the library.
    pub fn request(
        libvirt: &Libvirt,
        domain: &Domain,
        confinement: Confinement,
    ) -> io::Result<Self> {
        install_library(confinement)?;
        let this = Self::named(libvirt, &format!("{PREFIX}{}", domain.uuid));
        // An agent may have died with one.
        this.remove();
        let make = || {
            fs::create_dir(&this.directory)?;
            let options = decant_memory::huge_tmpfs_options(&libvirt.memory_backing_dir);
            let options = CString::new(options.map_err(io::Error::other)?)?;
            let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
            mount("decant", &this.directory, "tmpfs", flags, &*options)?;
            // Only libvirt knows QEMU's user. Each file has a random name, which it loses at once.
            fs::set_permissions(&this.directory, fs::Permissions::from_mode(0o1733))?;
            match confinement.suffix(domain) {
                Some(suffix) => symlink(suffix, this.directory.join("suffix"))?,
                None if confinement == Confinement::SeLinux => label_as_tmpfs(&this.directory)?,
                None => return symlink(&this.directory, &this.link),
            }
            // AppArmor goes by where a link leads, and SELinux may not let QEMU read one here.
            fs::create_dir(&this.link)?;
            Ok(mount_bind(&this.directory, &this.link)?)
        };
        make().map_err(named(&this.directory))?;
        Ok(this)
    }

    fn named(libvirt: &Libvirt, name: &str) -> Self {
        Self { link: Path::new(LINKS).join(name), directory: libvirt.memory_backing_dir.join(name) }
    }

    fn remove(&self) {
        if fs::remove_file(&self.link).is_err() && self.link.exists() {
            _ = unmount(&self.link, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
            _ = fs::remove_dir(&self.link);
        }
        _ = unmount(&self.directory, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
        _ = fs::remove_dir_all(&self.directory);
    }
}

impl Drop for RamFiles {
    fn drop(&mut self) {
        self.remove();
    }
}

impl Libvirt {
    /// For an agent that is starting: removes the RAM's directories of one that died in a Prepare.
    pub fn remove_left_ram_files(&self) {
        let names = fs::read_dir(LINKS).into_iter().flatten().flatten().map(|it| it.file_name());
        for name in names.filter_map(|it| it.into_string().ok()).filter(|it| it.starts_with(PREFIX))
        {
            drop(RamFiles::named(self, &name));
        }
    }
}

fn install_library(confinement: Confinement) -> io::Result<()> {
    let library = confinement.library();
    crate::install(library, include_bytes!(concat!(env!("OUT_DIR"), "/align.so")))
        .map_err(named(library.as_ref()))
}

fn named(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// Whether a QEMU was told to lock its RAM, or to allocate it all. `ram.c` then trims none of it.
pub fn is_preallocated(qemu: &decant_vmm::Process) -> bool {
    let arguments = fs::read(format!("/proc/{}/cmdline", qemu.pid())).unwrap_or_default();
    let says_so = |it: &str| it == "mem-lock=on" || it.contains("\"prealloc\":true");
    String::from_utf8_lossy(&arguments).split('\0').any(says_so)
}
