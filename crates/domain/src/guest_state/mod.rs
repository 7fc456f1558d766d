//! A guest's UEFI variables and TPM state, which a move brings in its device state.
//!
//! QEMU and swtpm write them to the destination's files, but neither syncs them, and swtpm runs on from memory
//! if its write fails. The source's libvirt deletes the TPM's state with the definition, and nothing can
//! replace its keys. So the move commits only once the TPM's state is synced, the guest runs only once all is
//! written, and it is defined only once all is synced.

pub(crate) mod state_copies;
pub(crate) mod tpm;
pub(crate) mod tpm_failure;

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use decant_libvirt::{Domain, DomainXml};
use decant_vmm::disks::is_within;
use decant_vmm::storage::{Stat, Storage};
use rustix::fs::{FileType, IFlags, OFlags, ioctl_getflags, ioctl_setflags};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::state_copies::files_of;
use self::tpm::is_known_as_shared;
use crate::Libvirt;
use crate::ledger::Fingerprint;
use crate::storage::error::DiskError;
use crate::storage::files::own_files::OwnFiles;

/// The largest file of a guest's state, or log, that is read.
const MAX_BYTES: u64 = 256 << 20;

/// Where libvirt keeps the state of a domain whose XML names no other place.
const LIBVIRT_DIRECTORY: &str = "/var/lib/libvirt";

/// A file and the directories above it that libvirt may have made, as in `swtpm/UUID/tpm2/FILE`.
const SYNCED_LEVELS: usize = 4;

/// Tells one writing of a file from the next: its inode, and when it was modified.
type Version = (u64, u64);

impl Libvirt {
    /// The state that the `definition` has and the running domain lacks, as after `virsh create` of other
    /// XML. No migration carries that, so it must be shared.
    pub(crate) fn uncarried_state(
        &self,
        live: &DomainXml<'_>,
        definition: &DomainXml<'_>,
    ) -> Vec<PathBuf> {
        // Any other storage could hang, and the survey with it.
        let is_yet_to_be_made = |path: &PathBuf| {
            path.starts_with(LIBVIRT_DIRECTORY)
                && !is_within(path, &self.directories)
                && path.try_exists().is_ok_and(|exists| !exists)
        };
        let carried = files_of(live);
        let files = files_of(definition).into_iter();
        files.filter(|path| !carried.contains(path) && !is_yet_to_be_made(path)).collect()
    }

    /// On a destination, before Prepare: refuses a TPM's state that libvirt would destroy, and saves the
    /// state of an earlier stay, which may be newer than the guest's own.
    pub(crate) fn make_way_for_state(
        &self,
        domain: &Domain,
        xml: &DomainXml<'_>,
    ) -> Result<(), DiskError> {
        let mut files = files_of(xml);
        let shared_tpm = self.check_tpm(domain, xml)?.then(|| xml.tpm_state()).flatten();
        files.retain(|it| Some(it) != shared_tpm.as_ref() && !is_within(it, &self.directories));
        files.iter().try_for_each(|path| {
            let saved = Storage::spawn().and_then(|storage| save_old_contents(&storage, path));
            Ok(saved.map_err(|it| format!("cannot save what `{}` holds: {it}", path.display()))?)
        })
    }
}

/// The files that get a guest's UEFI variables and TPM state on a destination.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GuestState {
    /// The TPM's file, and what an earlier stay has left there.
    tpm: Option<(PathBuf, Option<Version>)>,
    /// In its place, for a TPM that has one file for all its state.
    #[serde(default)]
    single_tpm: Option<(PathBuf, Fingerprint)>,
    /// Those that are not on the shared storage, where the source has written the same.
    unshared: Vec<PathBuf>,
    /// Of those, the files of the UEFI variables, as Prepare has left them.
    #[serde(default)]
    pub variables: Vec<(PathBuf, Fingerprint)>,
    /// The same for [those that are not in flash](DomainXml::variable_store).
    #[serde(default)]
    store: Option<(PathBuf, Fingerprint)>,
}

impl GuestState {
    /// Call it before the waiting QEMU gets any state.
    pub fn expect(storage: &Storage, xml: &DomainXml<'_>, shared: &[PathBuf]) -> io::Result<Self> {
        let mut unshared = Vec::from_iter(xml.state_files().into_iter().chain(xml.tpm_file()));
        unshared.retain(|it| !is_within(it, shared));
        let tpm = xml.tpm_file().map(|path| version(storage, &path).map(|old| (path, old)));
        let single = xml.tpm_state().filter(|it| tpm.is_none() && !is_known_as_shared(storage, it));
        let old = single.as_ref().map(|it| fingerprint(storage, it)).transpose()?;
        let mut variables = Vec::new();
        for path in xml.writable_flash().into_iter().filter_map(|it| it.path) {
            if !is_within(&path, shared) {
                variables.extend(fingerprint(storage, &path)?.map(|old| (path, old)));
            }
        }
        let store = xml.variable_store().filter(|it| !is_within(it, shared));
        let template = store.as_ref().map(|it| fingerprint(storage, it)).transpose()?;
        Ok(Self {
            store: store.zip(template.flatten()),
            tpm: tpm.transpose()?,
            single_tpm: single.zip(old.flatten()),
            unshared,
            variables,
        })
    }

    /// Call it before the copy. A power cut must not change the files of the variables, which would then pass
    /// for written. And swtpm replaces its file with one that it has not synced, so a cut could empty that.
    pub fn guard_against_power_cuts(&self) -> Result<(), String> {
        let tpm = self.tpm.as_ref().filter(|(file, _)| self.unshared.contains(file));
        if let Some(directory) = tpm.and_then(|(file, _)| file.parent())
            && let Err(error) = make_synchronous(directory)
        {
            tracing::debug!(?directory, %error, "cannot have a TPM's writes synced");
        }
        sync_files(self.variables.iter().map(|(file, _)| file))
    }

    /// Fails unless QEMU and swtpm have written the state that QEMU has loaded.
    pub fn check_written(&self, storage: &Storage) -> Result<(), DiskError> {
        if let Some((path, old)) = &self.store {
            let is_whole = |json: &[u8]| serde_json::from_slice::<IgnoredAny>(json).is_ok();
            if !read(storage, path)?
                .is_some_and(|(stat, json)| stat.modified != old.0 && is_whole(&json))
            {
                return Err(DiskError::Refused(format!(
                    "QEMU has not written the UEFI variables to `{}`; see whether that disk is full",
                    path.display()
                )));
            }
        }
        let path = match (&self.tpm, &self.single_tpm) {
            (Some((path, old)), _) if [None, *old].contains(&version(storage, path)?) => path,
            (_, Some((path, old))) if fingerprint(storage, path)?.is_none_or(|it| it == *old) => {
                path
            }
            _ => return Ok(()),
        };
        Err(DiskError::Refused(format!(
            "swtpm has not written the TPM's state to `{}`; see whether that disk is full",
            path.display()
        )))
    }

    /// Call it once QEMU has loaded the guest, before the commit. From then on the guest's next start may be
    /// here, and a power cut would leave it an empty file, or the new TPM that Prepare has made.
    pub fn sync_tpm(&self) -> Result<(), String> {
        let tpm = self.tpm.iter().map(|it| &it.0).chain(self.single_tpm.iter().map(|it| &it.0));
        sync_files(tpm.filter(|it| self.unshared.contains(it)))
    }

    pub fn sync(&self) -> Result<(), String> {
        sync_files(self.unshared.iter())
    }
}

/// As `chattr +S`, which each new file in the directory inherits. A tmpfs and NFS have no such flag.
fn make_synchronous(directory: &Path) -> io::Result<()> {
    let directory = rustix::fs::open(directory, OFlags::DIRECTORY | OFlags::CLOEXEC, 0.into())?;
    Ok(ioctl_setflags(&directory, ioctl_getflags(&directory)? | IFlags::SYNC)?)
}

/// Makes the files, and their names, outlast a power cut.
fn sync_files<'a>(files: impl Iterator<Item = &'a PathBuf>) -> Result<(), String> {
    let mut paths = files.flat_map(|it| it.ancestors().take(SYNCED_LEVELS));
    paths.try_for_each(|path| match crate::durable::sync(path) {
        // The second is of a file system that has nothing to sync, as `/dev` or a read-only root.
        Err(it) if matches!(it.raw_os_error(), Some(libc::ENOENT | libc::EINVAL)) => Ok(()),
        synced => synced.map_err(|error| format!("cannot sync {}: {error}", path.display())),
    })
}

/// Whether a file still has the template's UEFI variables, or an earlier stay's. QEMU writes the guest's own
/// as that first runs.
pub(crate) fn lacks_variables(variables: &[(PathBuf, Fingerprint)]) -> io::Result<bool> {
    variables.iter().try_fold(false, |lacks, (path, old)| {
        Ok(lacks || fingerprint(&Storage::spawn()?, path)? == Some(*old))
    })
}

/// `None` if the file is missing or empty.
fn version(storage: &Storage, path: &Path) -> io::Result<Option<Version>> {
    match storage.find(path).and_then(|it| storage.stat(it)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        stat => stat.map(|it| (it.bytes > 0).then_some((it.inode, it.modified))),
    }
}

/// `None` if the file is missing, or is no regular file.
pub(crate) fn fingerprint(storage: &Storage, path: &Path) -> io::Result<Option<Fingerprint>> {
    Ok(read(storage, path)?.map(|(stat, contents)| (stat.modified, xxh3_64(&contents))))
}

/// Keeps what a file holds, before libvirt overwrites or deletes it. `path` may be a directory of files,
/// as a TPM's state is.
pub(crate) fn save_old_contents(storage: &Storage, path: &Path) -> io::Result<()> {
    let stat = storage.find(path).and_then(|it| storage.cached_stat(it));
    if stat.is_ok_and(|it| it.kind == FileType::Directory) {
        let mut files = std::fs::read_dir(path)?.flatten();
        return files.try_for_each(|it| match it.file_type()?.is_file() {
            true => save_old_contents(storage, &it.path()),
            false => Ok(()),
        });
    }
    if let Some((_, contents)) = read(storage, path)?
        && contents.iter().any(|it| *it != 0)
    {
        let copy = OwnFiles::of_host().save_contents(&telling_name(path), &contents)?;
        tracing::info!(?path, ?copy, "saved a file that libvirt is about to overwrite or delete");
    }
    Ok(())
}

/// Every TPM's file has the same name, and only the directories above it tell whose it is.
fn telling_name(path: &Path) -> PathBuf {
    match path.extension().is_some_and(|it| it == "permall") {
        true => path.to_string_lossy().trim_start_matches('/').replace('/', "-").into(),
        false => path.into(),
    }
}

fn read(storage: &Storage, path: &Path) -> io::Result<Option<(Stat, Vec<u8>)>> {
    let file = match storage.find(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    // Only the second gives the time, and only the first asks the file's server.
    let stat = storage.stat(file).and_then(|_| storage.cached_stat(file))?;
    let mut contents = Vec::new();
    if stat.kind != FileType::RegularFile {
        return Ok(None);
    }
    if stat.bytes > MAX_BYTES {
        return Err(io::Error::other("it is too big; if nobody needs it, remove it"));
    }
    storage.copy(storage.open(file, OFlags::RDONLY)?, stat.bytes)?.read_to_end(&mut contents)?;
    Ok(Some((stat, contents)))
}
