//! Where an arriving QEMU may have the engine's files, so that AppArmor needs no added rule.
//!
//! libvirt's profiles let a QEMU map libraries in `/usr/lib`. And each lets its own domain, and no other,
//! make files below `/run/libvirt` whose names end in `.tunnelmigrate.dest.` and the domain's name.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, Error};

use crate::{ALIGN_LIBRARY, QEMU_DIR};

/// Every path by which a domain may preload the library.
pub const LIBRARIES: [&str; 2] = [ALIGN_LIBRARY, "/usr/lib/decant/align.so"];

/// The most that a socket's address holds.
const MAX_SOCKET_BYTES: usize = 107;

/// What this host's libvirt confines its QEMUs with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confinement {
    None,
    AppArmor,
    SeLinux,
}

impl Confinement {
    pub fn of_host(connection: &mut Connection) -> Result<Self, Error> {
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

    /// Other hosts need no writable `/usr`.
    pub fn library(self) -> &'static str {
        LIBRARIES[usize::from(self == Self::AppArmor)]
    }

    /// How the names of QEMU's files below `/run/libvirt` must end.
    pub fn suffix(self, domain: &Domain) -> Option<String> {
        (self == Self::AppArmor).then(|| format!(".tunnelmigrate.dest.{}", domain.name))
    }

    /// Where QEMU is to listen for its devices' state.
    pub fn socket(self, domain: &Domain) -> Result<PathBuf, String> {
        let Some(suffix) = self.suffix(domain) else {
            return Ok(Path::new(QEMU_DIR).join(format!("decant-{}.sock", domain.uuid)));
        };
        let path = format!("/run/libvirt/decant/{suffix}");
        // libvirt reads the path from a URI, and writes it into a QMP command.
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.+".contains(it);
        match path.len() <= MAX_SOCKET_BYTES && domain.name.chars().all(is_plain) {
            true => Ok(path.into()),
            false => Err(
                "under AppArmor, the engine needs a name of at most 67 letters, digits and `-_.+`"
                    .into(),
            ),
        }
    }

    /// Lets QEMU make the socket. Only libvirt knows QEMU's user.
    pub fn make_room_for(self, socket: &Path) -> io::Result<()> {
        let Some(directory) = socket.parent().filter(|_| self == Self::AppArmor) else {
            return Ok(());
        };
        fs::create_dir_all(directory)?;
        fs::set_permissions(directory, fs::Permissions::from_mode(0o1733))
    }
}
