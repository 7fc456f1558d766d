//! Keeps libvirt off the state of a TPM that both hosts share.
//!
//! libvirt goes by its own idea of what is shared. Any other state it takes for each host's own: Prepare
//! blanks it on the destination, and Confirm deletes it on the source. So a state that is shared may move
//! only if both libvirts know that. The source marks the state, and a destination that sees the mark has
//! the same one.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, DomainXml, XmlView};
use decant_vmm::disks::is_within;
use decant_vmm::storage::{Handle, Storage};
use xxhash_rust::xxh3::xxh3_64;

use crate::qemu_conf::qemu_conf;
use crate::storage::text;
use crate::{Libvirt, STATUS_DIR};

/// The file systems that libvirt takes for shared from its release 9.0 on.
const KNOWN: [&str; 10] = [
    "nfs",
    "nfs4",
    "ceph",
    "cifs",
    "gfs2",
    "ocfs2",
    "afs",
    "gpfs",
    "fuse.glusterfs",
    "fuse.quobyte",
];

/// Ends the name of a mark whose host's libvirt takes the state for its own.
const UNKNOWN: &str = "-own";

impl Libvirt {
    /// On the source: marks the state for as long as `storage` lives. Fails if libvirt would delete one
    /// that is in `directories`.
    pub(crate) fn mark_tpms(
        &self,
        storage: &Storage,
        connection: &mut Connection,
        domain: &Domain,
    ) -> Result<(), String> {
        // Confirm deletes the state that the definition names.
        if let Some(definition) = connection.definition(domain).map_err(text)? {
            self.find_tpm(storage, &DomainXml::parse(&definition).map_err(text)?)?;
        }
        let live = connection.xml(domain, XmlView::Live).map_err(text)?;
        self.mark_tpm(storage, domain, &DomainXml::parse(&live).map_err(text)?)
    }

    fn mark_tpm(
        &self,
        storage: &Storage,
        domain: &Domain,
        xml: &DomainXml<'_>,
    ) -> Result<(), String> {
        let Some(state) = self.find_tpm(storage, xml)? else { return Ok(()) };
        let ending = if state.is_known { "" } else { UNKNOWN };
        let name = format!("{}{:08x}{ending}", own_prefix(domain), rand::random::<u32>());
        let mark = || {
            let made = storage.mark(state.file, &state.path.with_file_name(name))?;
            let (made, state) = (storage.cached_stat(made)?, storage.cached_stat(state.file)?);
            match made.mount == state.mount && !state.is_device() {
                true => Ok(()),
                false => Err(io::Error::other("it is a device, or is mounted by itself")),
            }
        };
        match mark() {
            // A host whose disk is full must still be drained. A directory has swtpm's lock to guard it.
            Err(error) if xml.tpm_file().is_none() && !state.is_known => Err(format!(
                "nothing can tell whether other hosts share its TPM's state in `{}`: {error}",
                state.path.display()
            )),
            _ => Ok(()),
        }
    }

    /// On the destination, before Prepare: fails if libvirt on either host would destroy a state that the
    /// two share. Says whether they do.
    pub(crate) fn check_tpm(&self, domain: &Domain, xml: &DomainXml<'_>) -> Result<bool, String> {
        if xml.tpm_state().is_none() {
            return Ok(false);
        }
        let storage = Storage::spawn().map_err(text)?;
        let Some(state) = self.find_tpm(&storage, xml)? else { return Ok(false) };
        let marks = others_marks(&state.path, domain).map_err(unusable(&state.path))?;
        if marks.iter().any(|it| it.ends_with(UNKNOWN) || !state.is_known) {
            return Err(refusal(&state.path));
        }
        Ok(!marks.is_empty())
    }

    /// `None` if the domain has no TPM, or this host no state of it.
    fn find_tpm(&self, storage: &Storage, xml: &DomainXml<'_>) -> Result<Option<State>, String> {
        let Some(named) = xml.tpm_state() else { return Ok(None) };
        let mut state = match State::find(storage, &named) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            state => state.map_err(unusable(&named))?,
        };
        if state.is_listed {
            // Both came with libvirt 10.9, and an older one ignores the setting.
            let has_setting = self.connect().and_then(|mut it| it.can_detect_zeroes());
            state.is_known = has_setting.map_err(text)?;
        }
        match is_within(&state.path, &self.directories) && !state.is_known {
            true => Err(refusal(&state.path)),
            false => Ok(Some(state)),
        }
    }
}

/// Whether this host's libvirt takes the state in that file for shared.
pub(crate) fn is_known_as_shared(storage: &Storage, state: &Path) -> bool {
    State::find(storage, state).is_ok_and(|it| it.is_known)
}

/// The file with a TPM's state.
struct State {
    file: Handle,
    /// With no link in it.
    path: PathBuf,
    /// Whether this host's libvirt takes it for shared.
    is_known: bool,
    /// Whether that is only by `shared_filesystems`.
    is_listed: bool,
}

impl State {
    fn find(storage: &Storage, named: &Path) -> io::Result<Self> {
        let file = storage.find(named)?;
        let (path, kind) = (storage.real_path(file)?, storage.file_system(&storage.stat(file)?)?);
        let is_native = kind.is_some_and(|it| KNOWN.contains(&&*it));
        let is_listed = !is_native
            && is_within(&path, &shared_filesystems(&qemu_conf()))
            && has_loaded_settings();
        Ok(Self { file, path, is_known: is_native || is_listed, is_listed })
    }
}

/// Whether libvirtd has started since `qemu.conf` was last changed. No call tells what it has read.
fn has_loaded_settings() -> bool {
    let changed = |path: &Path| path.metadata().ok().map(|it| (it.ctime(), it.ctime_nsec()));
    changed("/etc/libvirt/qemu.conf".as_ref()) < changed(&Path::new(STATUS_DIR).join("driver.pid"))
}

/// That setting of `qemu.conf`: a list of strings, which may take several lines.
fn shared_filesystems(settings: &str) -> Vec<PathBuf> {
    let lines = settings.lines().map(|it| it.split('#').next().unwrap_or_default().trim());
    let rest = String::from_iter(lines.skip_while(|it| !it.starts_with("shared_filesystems")));
    let value = rest.split(['=', ']']).nth(1).unwrap_or_default();
    let paths = value.split(['"', '\'']).skip(1).step_by(2).map(PathBuf::from);
    paths.filter(|it| it.is_absolute()).collect()
}

/// A mark of this host's own proves nothing: a power cut may have left it when the domain last left.
fn others_marks(state: &Path, domain: &Domain) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in std::fs::read_dir(state.parent().unwrap_or(state))? {
        names.push(entry?.file_name().to_string_lossy().into_owned());
    }
    let (any, own) = (prefix(domain), own_prefix(domain));
    names.retain(|it| it.starts_with(&any) && !it.starts_with(&own));
    Ok(names)
}

fn prefix(domain: &Domain) -> String {
    format!(".decant-tpm-{}-", domain.uuid)
}

/// libvirt migrates only between hosts whose names differ.
fn own_prefix(domain: &Domain) -> String {
    let host = xxh3_64(rustix::system::uname().nodename().to_bytes());
    format!("{}{host:016x}-", prefix(domain))
}

fn refusal(state: &Path) -> String {
    format!(
        "its TPM's state in `{}` is on shared storage that libvirt takes for each host's own, and \
         would blank and delete; list its directory in `shared_filesystems` in qemu.conf on every \
         host, and then restart libvirtd, which must be 10.9 or later",
        state.display()
    )
}

fn unusable(state: &Path) -> impl Fn(io::Error) -> String {
    move |error| format!("cannot look at its TPM's state in `{}`: {error}", state.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_filesystems_are_read_as_people_write_them() {
        let listed = ["/a", "/b c"].map(PathBuf::from);
        for settings in [
            "shared_filesystems=['/a',\"/b c\"]\nuser = '/no'",
            "#shared_filesystems = ['/no']\r\n shared_filesystems = [ # '/no'\r\n  \"/a\",\r\n  '/b c'\r\n]",
        ] {
            assert_eq!(shared_filesystems(settings), listed, "{settings}");
        }
        assert_eq!(shared_filesystems("shared_filesystems = '/a'\nuser = '/no'"), listed[..1]);
        assert!(
            shared_filesystems("#shared_filesystems = [\n# '/no'\n#]\nuser = '/no'").is_empty()
        );
    }
}
