//! Keeps a host that can write to the shared storage from this one's own files.
//!
//! libvirt opens a domain's files by name, as root, at each start and stop, and follows links and qcow2
//! headers. No check during a move can bind those later opens. So the kernel must follow no link there,
//! and a hook judges the chains that libvirt has found, before it hands them to QEMU.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::disks::{Disk, Source, without_notes};
use decant_libvirt::files::{NamedFile, Role};
use decant_libvirt::{Domain, DomainXml};
use decant_vmm::disks::is_within;
use decant_vmm::storage::Storage;
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

use crate::Libvirt;
use crate::definition::DEFINITION_DIR;
use crate::durable;
use crate::storage::text;

/// Where the package puts `packaging/libvirt-chains-hook`.
const HOOK: &str = "/etc/libvirt/hooks/qemu.d/decant-chains";

/// Has the [`Bounds`] of each domain that an untrusted host has brought, by its UUID. The hook looks here too.
const RECORDS: &str = "/var/lib/libvirt/decant-chains";

/// What may lie below a domain's shared images.
#[derive(Serialize, Deserialize)]
struct Bounds {
    directories: Vec<PathBuf>,
    /// The images that were vetted as it arrived, wherever they are.
    images: BTreeSet<PathBuf>,
}

impl Bounds {
    /// What a header that peers can write has put below a disk, if that is out of bounds. The `defined`
    /// disks are the operator's word.
    fn stray(&self, disk: &Disk, defined: &[Disk]) -> Option<String> {
        // A disk that an operator has attached since is none of its source's making.
        disk.sources().find(|it| matches!(it, Source::File(path) | Source::Device(path) if self.images.contains(path)))?;
        let real = |path: &PathBuf| fs::canonicalize(path).ok();
        let roots = Vec::from_iter(self.directories.iter().filter_map(real));
        let is_shared = |path| real(path).is_some_and(|it| is_within(&it, &roots));
        let mut below = disk.sources();
        below.find(|it| !matches!(it, Source::File(path) if !is_shared(path)))?;
        let file = below.find_map(|source| match source {
            _ if defined.iter().flat_map(Disk::sources).any(|it| it == source) => None,
            Source::File(path) | Source::Device(path) => {
                let is_vetted = self.images.iter().any(|it| real(it) == real(path));
                (!is_shared(path) && !is_vetted).then(|| path.display().to_string())
            }
            Source::Volume(..) => None,
        });
        let servers = |disk: &Disk| {
            let images = disk.on_network.iter().map(|it| &it.location);
            let served =
                images.flat_map(|it| it.servers.iter().map(move |at| format!("{it} at {at}")));
            Vec::from_iter(served.chain(disk.local_servers.clone()))
        };
        let known = Vec::from_iter(defined.iter().flat_map(servers));
        file.or_else(|| servers(disk).into_iter().find(|it| !known.contains(it)))
    }
}

impl Libvirt {
    /// Fails if the source of a domain with these `files` could later reach this host's own through them.
    /// A source that is trusted can in any case.
    pub(crate) fn check_safe_from_source<'a>(
        &self,
        files: impl Iterator<Item = &'a NamedFile>,
    ) -> Result<(), String> {
        // An admitted local file is listed by itself.
        for file in
            files.filter(|it| !self.trusts_sources() && !self.directories.contains(&it.path))
        {
            let is_shared = is_within(&file.path, &self.directories);
            if is_shared {
                self.check_inert(&file.path)?;
            }
            if (is_shared || file.is_device)
                && file.is_qcow2
                && matches!(file.role, Role::Image { .. })
            {
                Self::check_chains_hook()?;
            }
        }
        Ok(())
    }

    /// Fails if the kernel would follow a link, or open a device, on the shared part of the way to `path`.
    pub fn check_inert(&self, path: &Path) -> Result<(), String> {
        let storage = Storage::spawn().map_err(text)?;
        let steps = Vec::from_iter(path.ancestors().filter(|it| is_within(it, &self.directories)));
        for step in steps.into_iter().rev() {
            let found = storage.find(step).and_then(|it| storage.cached_stat(it));
            // A file may be mounted by itself. A link in its place would be on its directory's mount.
            if found.as_ref().is_ok_and(|it| it.kind == FileType::RegularFile) {
                break;
            }
            match found.and_then(|it| storage.mount_of(&it)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                Err(error) => return Err(format!("cannot use {}: {error}", step.display())),
                Ok(Some(mount)) if mount.is_inert => {}
                Ok(_) => {
                    return Err(format!(
                        "whoever can write to {} could reach any file of this host, by a link; \
                         mount it with `nosymfollow,nodev`, or see why `systemctl status decant-storage` has not",
                        step.display()
                    ));
                }
            }
        }
        Ok(())
    }

    /// Fails unless libvirt has the hook that runs [`Self::check_chains`].
    pub fn check_chains_hook() -> Result<(), String> {
        match fs::metadata(HOOK).is_ok_and(|it| it.permissions().mode() & 0o100 != 0) {
            true => Ok(()),
            false => Err(format!(
                "whoever can write to a shared qcow2 image could reach any file of this host, by its \
                 header; install decant's {HOOK}, and reload libvirtd"
            )),
        }
    }

    /// Records what that hook is to allow an arriving domain, whose vetted `files` these are.
    pub(crate) fn bound_chains<'a>(
        &self,
        domain: &Domain,
        files: impl Iterator<Item = &'a NamedFile>,
    ) -> io::Result<()> {
        let record = record_of(domain);
        let images = Vec::from_iter(files.filter(|it| matches!(it.role, Role::Image { .. })));
        if self.trusts_sources() || !images.iter().any(|it| it.is_qcow2) {
            _ = fs::remove_file(record);
            return Ok(());
        }
        let images = images.into_iter().map(|it| it.path.clone()).collect();
        let bounds = serde_json::to_vec(&Bounds { directories: self.directories.clone(), images })?;
        durable::replace(&record, &bounds, durable::PUBLIC)
    }

    /// For libvirt's hook: fails if a domain must not start with the chains in this XML.
    pub fn check_chains(xml: String) -> Result<(), Box<dyn std::error::Error>> {
        let xml = without_notes(xml);
        let xml = DomainXml::parse(&xml)?;
        let (domain, record) = xml.domain().map(|it| (it.clone(), record_of(&it)))?;
        let bounds: Bounds = serde_json::from_slice(&fs::read(&record)?)?;
        let defined = match fs::read_to_string(format!("{DEFINITION_DIR}/{}.xml", domain.name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            definition => Disk::all_in(&without_notes(definition?))?,
        };
        xml.disks().iter().try_for_each(|disk| match bounds.stray(disk, &defined) {
            None => Ok(()),
            Some(stray) => Err(format!(
                "a header in the shared storage gives its disk {} `{stray}`, which is outside that \
                 storage; if that is meant, name it in the disk's <backingStore>, or remove {}",
                disk.target,
                record.display()
            )
            .into()),
        })
    }
}

fn record_of(domain: &Domain) -> PathBuf {
    Path::new(RECORDS).join(domain.uuid.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_header_names_nothing_outside_the_storage_but_what_was_vetted_or_is_defined() {
        let home = tempfile::tempdir().unwrap();
        let at = |name: &str| home.path().join(name);
        fs::create_dir(at("shared")).unwrap();
        for name in ["shared/top", "shared/base", "own", "vetted", "secret"] {
            fs::write(at(name), "").unwrap();
        }
        let bounds = Bounds {
            directories: vec![at("shared")],
            images: ["shared/top", "own", "vetted"].map(at).into(),
        };
        let file = |name| format!("<source file='{}'/>", at(name).display());
        let below = |source: String| format!("<backingStore>{source}</backingStore>");
        let data = format!("><dataStore>{}</dataStore></source>", file("secret"));
        let served = "<source protocol='nbd'><host name='192.0.2.1'/></source>";
        for (chain, strays) in [
            (file("shared/top") + &below(file("shared/base")), false),
            (file("shared/top") + &below(file("vetted")), false),
            (file("own") + &below(file("secret")), false),
            (file("shared/base") + &below(file("secret")), false),
            (file("shared/top") + &below(file("shared/../secret")), true),
            (file("own") + &below(file("shared/base") + &below(file("secret"))), true),
            (file("shared/top").replace("/>", &data), true),
            (file("shared/top") + &below(served.into()), true),
        ] {
            let xml = format!("<domain><devices><disk>{chain}</disk></devices></domain>");
            let disks = Disk::all_in(&xml).unwrap();
            assert_eq!(bounds.stray(&disks[0], &[]).is_some(), strays, "{chain}");
            assert_eq!(bounds.stray(&disks[0], &disks), None, "{chain}");
        }
    }
}
