//! Where an arriving QEMU may have the engine's files, so that AppArmor and SELinux need no rule for them.
//!
//! Both let a QEMU map libraries in `/usr/lib`. Each of libvirt's profiles lets its own domain, and no other,
//! make files below `/run/libvirt` whose names end in `.tunnelmigrate.dest.` and the domain's name.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use decant_libvirt::{Connection, Domain, Error};
use rustix::fs::{Access, StatVfsMountFlags, access, statvfs};
use rustix::io::Errno;

use crate::carrier::selinux;
use crate::{ALIGN_LIBRARY, QEMU_DIR};

/// Every path by which a domain may preload the library.
pub const LIBRARIES: [&str; 2] = [ALIGN_LIBRARY, "/usr/lib/decant/align.so"];

/// What is left of a socket's 107 bytes for the domain's name, once its NBD socket has one letter more.
const MAX_NAME_BYTES: usize = 66;

/// What this host's libvirt confines its QEMUs with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confinement {
    /// At most a user of their own.
    None,
    /// A profile for each domain.
    AppArmor,
    /// A pair of categories for each domain.
    SeLinux,
}

impl Confinement {
    pub(crate) fn of_host(connection: &mut Connection) -> Result<Self, Error> {
        // For its first answer libvirt probes every emulator, which takes seconds.
        let has_apparmor = fs::read("/sys/module/apparmor/parameters/enabled");
        if !has_apparmor.is_ok_and(|it| it.starts_with(b"Y"))
            && !Path::new("/sys/fs/selinux/enforce").exists()
        {
            return Ok(Self::None);
        }
        Ok(match &*connection.security_model()? {
            "apparmor" => Self::AppArmor,
            "selinux" => Self::SeLinux,
            _ => Self::None,
        })
    }

    /// Other hosts need no writable `/usr`, unless their `/var` is `noexec`.
    pub(crate) fn library(self) -> &'static str {
        LIBRARIES[usize::from(self != Self::None || is_noexec(ALIGN_LIBRARY))]
    }

    /// The directory from which QEMU may load a library.
    pub fn libraries(self) -> &'static Path {
        Path::new(self.library()).parent().expect("it is in a directory")
    }

    /// Fails if the host's policy forbids the engine, or leaves no place for its library.
    pub fn check_engine(self) -> Result<(), String> {
        let mut places =
            Path::new(self.library()).ancestors().map(|it| access(it, Access::WRITE_OK));
        if places.find(|it| *it != Err(Errno::NOENT)) == Some(Err(Errno::ROFS)) {
            return Err(format!(
                "the agent cannot write {}; mount a writable directory there",
                self.library()
            ));
        }
        if is_noexec(self.library()) {
            return Err(format!(
                "QEMU cannot load {}, since that is on a `noexec` mount",
                self.library()
            ));
        }
        if self == Self::SeLinux { selinux::check_policy() } else { Ok(()) }
    }

    /// How the names of QEMU's files below `/run/libvirt` must end.
    pub(crate) fn suffix(self, domain: &Domain) -> Option<String> {
        (self == Self::AppArmor).then(|| format!(".tunnelmigrate.dest.{}", domain.name))
    }

    /// Where QEMU is to listen for its devices' state.
    pub(crate) fn socket(self, domain: &Domain) -> Result<PathBuf, String> {
        let Some(suffix) = self.suffix(domain) else {
            return Ok(Path::new(QEMU_DIR).join(format!("decant-{}.sock", domain.uuid)));
        };
        let path = format!("/run/libvirt/decant/{suffix}");
        match domain.name.len() <= MAX_NAME_BYTES {
            true => Ok(path.into()),
            false => Err(format!(
                "under AppArmor, a name may have {MAX_NAME_BYTES} bytes; rename it while it is shut off"
            )),
        }
    }

    /// Lets QEMU make the socket. Only libvirt knows QEMU's user.
    pub(crate) fn make_room_for(self, socket: &Path) -> io::Result<()> {
        // Under SELinux, no QEMU may remove what an earlier one has left.
        _ = fs::remove_file(socket);
        let Some(directory) = socket.parent().filter(|_| self == Self::AppArmor) else {
            return Ok(());
        };
        fs::create_dir_all(directory)?;
        fs::set_permissions(directory, fs::Permissions::from_mode(0o1733))
    }
}

/// Whether a file that is made at this path could not be mapped as code.
fn is_noexec(path: &str) -> bool {
    let mount = Path::new(path).ancestors().find_map(|place| statvfs(place).ok());
    mount.is_some_and(|mount| mount.f_flag.contains(StatVfsMountFlags::NOEXEC))
}

impl fmt::Display for Confinement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::None => "no security module",
            Self::AppArmor => "AppArmor",
            Self::SeLinux => "SELinux",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_socket_that_an_earlier_qemu_has_left_is_removed_for_the_next() {
        let left = tempfile::NamedTempFile::new().unwrap();
        Confinement::SeLinux.make_room_for(left.path()).unwrap();
        assert!(!left.path().exists());
    }
}
