//! Tells a QEMU that libvirt brings by itself which files were proven, so that it opens no other in their
//! place, even while no agent runs. `carrier/preload/images.c` reads the list.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use decant_libvirt::{Connection, Domain, State, Uuid};
use decant_vmm::storage::Stat;
use parking_lot::Mutex;

use crate::disks::open_images::id_of;

const DIRECTORY: &str = "/run/libvirt";
const PREFIX: &str = "decant-proven-";

/// How long an earlier agent's list waits for a QEMU. libvirt lets its call wait 30 s for the domain's job.
const PREPARE_DELAY: Duration = Duration::from_secs(60);

/// The lists that this agent has. Any other has outlived its own.
static OWN: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// The list for one domain. It is removed when this is dropped.
pub(crate) struct Pins(PathBuf);

impl Pins {
    /// Each entry is a link, since AppArmor lets any QEMU read those.
    pub fn write<'a>(
        domain: &Domain,
        images: impl Iterator<Item = (&'a PathBuf, Stat)>,
    ) -> io::Result<Self> {
        let list = Path::new(DIRECTORY).join(format!("{PREFIX}{}", domain.uuid));
        // An earlier call's admission may be dropped after this one's is made.
        let this = Self(list.with_extension(format!("{:x}", rand::random::<u64>())));
        OWN.lock().push(this.0.clone());
        fs::create_dir(&this.0)?;
        fs::set_permissions(&this.0, fs::Permissions::from_mode(0o755))?;
        for (number, (path, file)) in images.enumerate() {
            let (device, inode) = id_of(&file);
            let mut entry = std::ffi::OsString::from(format!("{device} {inode} "));
            entry.push(path);
            symlink(entry, this.0.join(number.to_string()))?;
        }
        let linked = {
            let _alone = OWN.lock();
            _ = fs::remove_file(&list);
            symlink(&this.0, list)
        };
        linked.map(|()| this)
    }

    /// Has libvirt's hook preload that library, if the list has an image.
    pub fn ask_for(&self, library: &str) -> io::Result<()> {
        match self.0.join("0").is_symlink() {
            true => symlink(library, self.0.join("library")),
            false => Ok(()),
        }
    }

    /// Removes an earlier agent's list, which would hold the domain's next arrival to the files of its last.
    pub fn withdraw_left(domain: &Domain) {
        Self::remove_left(|uuid, _| uuid == domain.uuid);
    }

    /// The same, for each list whose call is over. A caller that is not peer to peer has libvirt prepare
    /// before any agent hears of its move.
    pub fn clear_up(connection: &mut Connection) {
        Self::remove_left(|uuid, list| {
            let Ok(active) = connection.active_domains() else { return false };
            match active.iter().find(|it| it.uuid == uuid) {
                Some(domain) => connection.state(domain).is_ok_and(|it| it == State::Running),
                None => (list.metadata().and_then(|it| it.modified()))
                    .is_ok_and(|it| it.elapsed().is_ok_and(|it| it > PREPARE_DELAY)),
            }
        });
    }

    fn remove_left(mut is_over: impl FnMut(Uuid, &Path) -> bool) {
        for entry in fs::read_dir(DIRECTORY).into_iter().flatten().flatten() {
            let (name, list) = (entry.file_name(), entry.path());
            let name = name.to_str().and_then(|it| it.strip_prefix(PREFIX)?.split_once('.'));
            let Some(uuid) = name.and_then(|it| it.0.parse().ok()) else { continue };
            let is_own = OWN.lock().contains(&list);
            if !is_own && is_over(uuid, &list) {
                drop(Self(list));
            }
        }
    }
}

impl Drop for Pins {
    fn drop(&mut self) {
        let (list, mut own) = (self.0.with_extension(""), OWN.lock());
        if fs::read_link(&list).is_ok_and(|it| it == self.0) {
            _ = fs::remove_file(list);
        }
        _ = fs::remove_dir_all(&self.0);
        own.retain(|it| *it != self.0);
    }
}
