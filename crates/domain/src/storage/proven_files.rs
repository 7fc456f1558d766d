//! What an arriving QEMU may have open when its guest first runs.
//!
//! QEMU opens its images' paths in Prepare, and again in Finish to write to them, so only a look after
//! Finish settles which files the guest gets. The guest has not run by then, and its source can take
//! it back. This record is all that the look needs, so a restarted agent makes it too.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::{Connection, Domain, Uuid};
use decant_vmm::disks::changed;
use decant_vmm::storage::Storage;
use serde::{Deserialize, Serialize};

use super::error::DiskError;
use super::kept::lineage::Heritage;
use super::kept::register::has_seed_at;
use super::network::destination::{ProvenNode, check_nodes};
use super::network::samples::{self, Sample};
use crate::Libvirt;
use crate::durable::rename;
use crate::guest_state::GuestState;
use crate::inventory::descriptors::{FileId, readable_files};
use crate::ledger::{self, Entry};
use crate::storage::copies::space::Booking;
use crate::storage::files::own_files::OwnFiles;
use crate::storage::images::bitmap_storage::check_loaded;

/// The files that a destination has accepted for a domain. Keep it in the move's record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProvenFiles {
    pub(crate) uuid: [u8; 16],
    /// The proven images, and the targets of copies.
    pub(crate) images: Vec<ProvenImage>,
    /// The proven images that are on the network.
    #[serde(default)]
    pub(crate) nodes: Vec<ProvenNode>,
    /// What the source has read of them in the pause.
    #[serde(default)]
    pub(crate) samples: Vec<Sample>,
    /// The bitmaps that the shared images must have.
    #[serde(default)]
    pub(crate) bitmaps: Vec<String>,
    /// Set if no lock guards one of them: the bitmaps that were marked as in use on the source already.
    #[serde(default)]
    pub(crate) broken_bitmaps: Option<Vec<String>>,
    /// Firmware, UEFI variables, and storage that an operator has vouched for.
    pub(crate) others: Vec<FileId>,
    pub(crate) copies: Vec<PartialCopy>,
    /// The other places that are copied into.
    #[serde(default)]
    pub(crate) given: Vec<PathBuf>,
    pub(crate) state: GuestState,
    #[serde(default)]
    pub(crate) heritage: Heritage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProvenImage {
    /// The path by which QEMU opens it.
    pub path: PathBuf,
    pub id: FileId,
    pub is_written: bool,
}

/// A new file that a disk is copied into. It has a name of decant's own until it is whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PartialCopy {
    pub path: PathBuf,
    pub partial: PathBuf,
    pub id: FileId,
    pub pool: Option<String>,
}

impl ProvenFiles {
    /// Gives each copied disk its real name, for good. Call it once the copy is whole, before Finish.
    pub fn before_finish(&self) -> Result<(), DiskError> {
        Booking::stop_watch(Uuid(self.uuid));
        // QEMU has flushed each copy, unless its disk has `cache='unsafe'`.
        for path in &self.given {
            fs::File::open(path)
                .and_then(|it| it.sync_data())
                .map_err(DiskError::of_target(path))?;
        }
        for PartialCopy { path, partial, .. } in &self.copies {
            let synced = fs::File::open(partial).and_then(|it| it.sync_data());
            match synced.and_then(|()| rename(partial, path)) {
                // It has been renamed already. If it has gone instead, `before_resume` finds out.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                renamed => renamed.map_err(DiskError::of_target(path))?,
            }
        }
        Ok(())
    }

    /// Fails unless the QEMU with that `pid` has these files open, and no other storage. Call it between
    /// Finish and Resume. After an error the guest must never run here.
    ///
    /// It uses up a helper, since a helper keeps whatever it has found, and so a wrong mount busy.
    pub fn before_resume(&self, storage: Storage, pid: i32) -> Result<(), DiskError> {
        self.state.check_written(&storage)?;
        let open = readable_files(&storage, pid)?;
        for ProvenImage { path, id, is_written } in &self.images {
            let now = || storage.find(path).and_then(|it| storage.cached_stat(it));
            let modes = open.iter().filter(|it| id.is(&it.stat)).map(|it| it.is_writable);
            let is_copy = self.copies.iter().any(|it| it.path == *path);
            let is_proven = match modes.max() {
                None => false,
                // QEMU never opens it again.
                Some(_) if !is_written => true,
                // It may have this file in another disk's place, if the two have swapped names.
                Some(true) if !is_copy => {
                    let now = now()?;
                    id.is(&now) || !self.images.iter().any(|it| it.id.is(&now))
                }
                // QEMU will open the path again as it resumes, or at the domain's next start.
                Some(_) => id.is(&now()?),
            };
            if !is_proven {
                return Err(changed(path).into());
            }
        }
        let mut accepted = Vec::from_iter(self.images.iter().map(|it| it.id));
        accepted.extend(&self.others);
        match open
            .iter()
            .find(|file| file.is_storage && !accepted.iter().any(|it| it.is(&file.stat)))
        {
            Some(file) => Err(unproven(&file.path)),
            None => Ok(()),
        }
    }

    /// As [`Self::before_resume`], for what only QEMU can tell: of network disks, and of bitmaps.
    pub fn check_nodes(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
        pid: i32,
    ) -> Result<(), DiskError> {
        check_nodes(&self.nodes, libvirt, (domain, pid))?;
        samples::compare((&self.samples, &self.nodes), libvirt, (domain, pid))?;
        let written = self.images.iter().filter(|image| image.is_written);
        let written = Vec::from_iter(written.map(|image| image.path.as_path()));
        check_loaded((&self.bitmaps, self.broken_bitmaps.as_deref()), &written, libvirt, domain)
    }

    /// Call it when the move has ended, and a failed one's QEMU too. It may be repeated.
    /// Unless the guest `may_have_run` here, it removes the copies, or keeps them as seeds.
    pub fn conclude(&self, (libvirt, domain): (&Libvirt, &Domain), may_have_run: bool) {
        for copy in &self.copies {
            if !may_have_run && let Err(error) = copy.discard(domain.uuid) {
                tracing::warn!(path = ?copy.path, %error, "cannot remove the copy of a disk");
            }
            // A pool that was refreshed meanwhile knows the file by its other name.
            if let Some(pool) = &copy.pool {
                _ = libvirt.connect().and_then(|mut it| it.refresh_pool(pool));
            }
        }
        if let Err(error) = libvirt.conclude_seeds(domain, may_have_run) {
            tracing::warn!(vm = domain.name, %error, "cannot see to its seeds yet");
        }
        if !self.copies.is_empty() {
            _ = ledger::append(domain, Entry::CopiesConcluded { keeps: may_have_run });
        }
        Booking::release(Uuid(self.uuid));
    }
}

impl PartialCopy {
    fn discard(&self, uuid: Uuid) -> io::Result<()> {
        let storage = Storage::spawn()?;
        let is_at = |path| storage.find(path).and_then(|it| storage.cached_stat(it));
        let is_seed = has_seed_at(uuid, &self.partial);
        if is_at(&self.partial).is_ok() {
            if is_seed { Ok(()) } else { fs::remove_file(&self.partial) }
        } else if !is_at(&self.path).is_ok_and(|it| self.id.is(&it)) {
            Ok(())
        } else if Booking::is_written(&self.partial) {
            let keep = || OwnFiles::of_host().adopt(&self.path, &self.partial).is_ok();
            if is_seed && keep() { Ok(()) } else { fs::remove_file(&self.path) }
        } else {
            // It had its real name while no agent was here, so anyone may have used it.
            OwnFiles::of_host().set_aside(&self.path).map(drop)
        }
    }
}

/// The refusal of a file that QEMU has open, and nothing accounts for.
pub(crate) fn unproven(path: &Path) -> DiskError {
    DiskError::Refused(format!(
        "QEMU has opened `{}` here, which is no proven image; see whether a mount, a hook, a wrapper \
         in `<emulator>` or an image's header gives it that file",
        path.display()
    ))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::process::{Command, Stdio};

    use decant_vmm::disks::find_image;

    use super::*;

    fn image(path: &Path, is_written: bool) -> ProvenImage {
        let id = FileId::of(&find_image(&Storage::spawn().unwrap(), path).unwrap().1);
        ProvenImage { path: path.into(), id, is_written }
    }

    /// Another process stands for QEMU, since this one's descriptors come and go. The record goes
    /// through JSON, as it does for a restarted agent.
    fn may_resume(images: &[ProvenImage], [one, two]: [&File; 2]) -> bool {
        let proven = ProvenFiles { images: images.into(), ..ProvenFiles::default() };
        let proven: ProvenFiles =
            serde_json::from_slice(&serde_json::to_vec(&proven).unwrap()).unwrap();
        let mut qemu = Command::new("cat");
        qemu.stdin(Stdio::piped()).stdout(one.try_clone().unwrap());
        let mut qemu = qemu.stderr(two.try_clone().unwrap()).spawn().unwrap();
        let checked = proven.before_resume(Storage::spawn().unwrap(), qemu.id().cast_signed());
        qemu.wait().unwrap();
        assert!(matches!(checked, Ok(()) | Err(DiskError::Refused(_))), "{checked:?}");
        checked.is_ok()
    }

    #[test]
    fn a_guest_resumes_only_on_the_proven_files_and_on_all_of_them() {
        let directory = tempfile::tempdir().unwrap();
        let [path, new] = ["disk", "new"].map(|it| directory.path().join(it));
        let [writer, other] = [&path, &new].map(|it| File::create_new(it).unwrap());
        let (reader, null) = (File::open(&path).unwrap(), File::open("/dev/null").unwrap());
        let (written, read, second) =
            ([image(&path, true)], [image(&path, false)], image(&new, true));
        assert!(may_resume(&written, [&reader, &null]));
        assert!(!may_resume(&written, [&writer, &other]), "nobody has proven the other");
        assert!(!may_resume(&[], [&reader, &null]), "nobody has proven anything");
        assert!(!may_resume(&written, [&null, &null]), "it has its disk from elsewhere");

        fs::rename(&new, &path).unwrap();
        assert!(may_resume(&read, [&reader, &null]), "it is never opened again");
        assert!(may_resume(&written, [&writer, &null]), "it has been taken over");
        assert!(!may_resume(&written, [&reader, &null]), "it will be opened again");
        assert!(!may_resume(&read, [&other, &null]) && !may_resume(&written, [&other, &null]));
        let swapped = [written[0].clone(), second];
        assert!(!may_resume(&swapped, [&writer, &other]), "its path is another disk's");
    }
}
