//! The files that a move makes for its copies. QEMU opens a disk by its own name, so each has that name
//! until Prepare has ended, and none of the guest's data.
//!
//! The domain's ledger lists them before they exist. So whatever ends the move, they are removed.

use std::path::Path;
use std::{fs, io};

use decant_libvirt::Uuid;
use decant_vmm::disks::{find_image, place_id};
use decant_vmm::storage::Storage;

use crate::Libvirt;
use crate::durable::sync_parent;
use crate::inventory::users::users;
use crate::ledger::{self, Blank};
use crate::storage::files::own_files::OwnFiles;
use crate::storage::images::qemu_img::{Alone, Contents};
use crate::storage::seed::layout;

impl Blank {
    /// For a file that is yet to be made at `path`, which has no link in it.
    pub(crate) fn planned(storage: &Storage, path: &Path, format: &str) -> io::Result<Self> {
        let (directory, boot) = (directory_of(storage, path)?, ledger::boot()?);
        Ok(Self { path: path.into(), format: format.into(), place: None, directory, boot })
    }

    /// Removes the file, unless someone has made it theirs since: it holds data, or another domain than that
    /// of `uuid` names it. Says `false` if its file system may have yet to be mounted.
    pub(crate) fn remove(&self, libvirt: &Libvirt, uuid: Uuid) -> io::Result<bool> {
        let (storage, path) = (Storage::spawn()?, &self.path);
        if !storage.has_entry(path).unwrap_or(false) {
            let is_mounted = directory_of(&storage, path).is_ok_and(|now| now == self.directory);
            return Ok(is_mounted || self.boot == ledger::boot()?);
        }
        let file = find_image(&storage, path).ok().map(|(_, file)| file);
        let Some(file) = file.filter(|file| !file.is_device()) else { return Ok(true) };
        // libvirtd may be what has ended the move.
        let named = libvirt.connect().map(|mut to| users(&mut to, path, Some(&file), false));
        if self.place.as_ref().is_some_and(|made| place_id(&file).ok().as_ref() != Some(made))
            || named.into_iter().flatten().flatten().any(|user| user.uuid != uuid)
        {
            return Ok(true);
        }
        let contents = match file.bytes == 0 || layout::is_unused(path) {
            true => Ok(Contents::Zeros),
            false => Alone::new(path, &self.format, false).glance(),
        };
        match contents {
            Ok(Contents::Zeros) => fs::remove_file(path).and_then(|()| sync_parent(path))?,
            Ok(Contents::Data) => {
                tracing::warn!(?path, "someone has written to a move's blank file")
            }
            // A power cut may have torn it.
            Ok(Contents::TooBigToTell) | Err(_) => _ = OwnFiles::of_host().set_aside(path)?,
        }
        Ok(true)
    }
}

fn directory_of(storage: &Storage, path: &Path) -> io::Result<String> {
    place_id(&storage.cached_stat(storage.find(path.parent().unwrap_or(path))?)?)
}
