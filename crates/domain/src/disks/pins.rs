//! Tells a QEMU that libvirt brings by itself which files were proven, so that it opens no other in their
//! place, even while no agent runs. `carrier/preload/images.c` reads the list.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::Domain;
use decant_vmm::storage::Stat;

use crate::disks::open_images::id_of;

/// The list for one domain. It is removed when this is dropped.
pub(crate) struct Pins(PathBuf);

impl Pins {
    /// Each entry is a link, since AppArmor lets any QEMU read those.
    pub fn write<'a>(
        domain: &Domain,
        images: impl Iterator<Item = (&'a PathBuf, Stat)>,
    ) -> io::Result<Self> {
        let list = Path::new("/run/libvirt").join(format!("decant-proven-{}", domain.uuid));
        // An earlier call's admission may be dropped after this one's is made.
        let this = Self(list.with_extension(format!("{:x}", rand::random::<u64>())));
        fs::create_dir(&this.0)?;
        fs::set_permissions(&this.0, fs::Permissions::from_mode(0o755))?;
        for (number, (path, file)) in images.enumerate() {
            let (device, inode) = id_of(&file);
            let mut entry = std::ffi::OsString::from(format!("{device} {inode} "));
            entry.push(path);
            symlink(entry, this.0.join(number.to_string()))?;
        }
        _ = fs::remove_file(&list);
        symlink(&this.0, list).map(|()| this)
    }

    /// Has libvirt's hook preload that library, if the list has an image.
    pub fn ask_for(&self, library: &str) -> io::Result<()> {
        match self.0.join("0").is_symlink() {
            true => symlink(library, self.0.join("library")),
            false => Ok(()),
        }
    }
}

impl Drop for Pins {
    fn drop(&mut self) {
        let list = self.0.with_extension("");
        if fs::read_link(&list).is_ok_and(|it| it == self.0) {
            _ = fs::remove_file(list);
        }
        _ = fs::remove_dir_all(&self.0);
    }
}
