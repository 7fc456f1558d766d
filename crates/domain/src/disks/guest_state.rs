//! An arriving guest's UEFI variables and TPM state, which the move brings in its device state.
//!
//! QEMU and swtpm write them to this host's files, but neither syncs them, and swtpm runs on from memory
//! if its write fails. The source's libvirt deletes the TPM's state with the definition, and nothing can
//! replace its keys. So the guest runs only once that state is written, and is defined only once it is synced.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use decant_libvirt::DomainXml;
use decant_vmm::disks::is_within;
use decant_vmm::storage::Storage;
use serde::{Deserialize, Serialize};

use crate::disks::error::DiskError;

/// A file and the directories above it that libvirt may have made, as in `swtpm/UUID/tpm2/FILE`.
const SYNCED_LEVELS: usize = 4;

/// Tells one writing of a file from the next: its inode, and when it was modified.
type Version = (u64, u64);

/// The files that get that state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GuestState {
    /// The TPM's file, and what an earlier stay has left there.
    tpm: Option<(PathBuf, Option<Version>)>,
    /// Those that are not on the shared storage, where the source has written the same.
    unshared: Vec<PathBuf>,
}

impl GuestState {
    /// Call it before the waiting QEMU gets any state.
    pub fn expect(storage: &Storage, xml: &DomainXml<'_>, shared: &[PathBuf]) -> io::Result<Self> {
        let mut unshared = Vec::from_iter(xml.state_files().into_iter().chain(xml.tpm_file()));
        unshared.retain(|it| !is_within(it, shared));
        let tpm = xml.tpm_file().map(|path| version(storage, &path).map(|old| (path, old)));
        Ok(Self { tpm: tpm.transpose()?, unshared })
    }

    /// Fails unless swtpm has written the state that QEMU has loaded.
    pub fn check_written(&self, storage: &Storage) -> Result<(), DiskError> {
        let Some((path, old)) = &self.tpm else { return Ok(()) };
        match version(storage, path)? {
            Some(now) if Some(now) != *old => Ok(()),
            _ => Err(DiskError::Refused(format!(
                "swtpm has not written the TPM's state to `{}`; see whether that disk is full",
                path.display()
            ))),
        }
    }

    /// Call it once the guest has been resumed, since only then does QEMU write the variables.
    pub fn sync(&self) -> Result<(), String> {
        let mut paths = self.unshared.iter().flat_map(|it| it.ancestors().take(SYNCED_LEVELS));
        paths.try_for_each(|path| match File::open(path).and_then(|it| it.sync_all()) {
            // The second is of a file system that has nothing to sync, as `/dev` or a read-only root.
            Err(it) if matches!(it.raw_os_error(), Some(libc::ENOENT | libc::EINVAL)) => Ok(()),
            synced => synced.map_err(|error| format!("cannot sync {}: {error}", path.display())),
        })
    }
}

/// `None` if the file is missing or empty.
fn version(storage: &Storage, path: &Path) -> io::Result<Option<Version>> {
    match storage.find(path).and_then(|it| storage.stat(it)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        stat => stat.map(|it| (it.bytes > 0).then_some((it.inode, it.modified))),
    }
}
