//! Keeps libvirt from taking a shared file away from a running guest, by its SELinux label.
//!
//! Each QEMU gets categories of its own, and so do the files that it writes. On storage that keeps
//! labels, Prepare would so give the source's disks to the waiting QEMU, and the end of either copy
//! would take them from the other. Only a host that enforces the labels is harmed, so each host
//! answers for itself, before Prepare.

use std::io;
use std::path::Path;

use decant_libvirt::{Connection, Domain, DomainXml, XmlView};
use decant_vmm::disks::is_within;
use decant_vmm::storage::Storage;

use crate::Libvirt;
use crate::carrier::confinement::Confinement;
use crate::carrier::selinux;
use crate::plan::DiskPlan;
use crate::storage::text;

impl Libvirt {
    /// On a source: fails if a file that the move shares would be relabelled.
    pub(crate) fn check_leaving_labels(
        &self,
        connection: &mut Connection,
        domain: &Domain,
        plan: &DiskPlan,
    ) -> Result<(), String> {
        if !selinux::is_enforcing() {
            return Ok(());
        }
        let xml = connection.xml(domain, XmlView::Live).map_err(text)?;
        let is_copied =
            |path: &Path| plan.images.iter().any(|it| it.is_copied() && it.path == path);
        self.check_labels(&DomainXml::parse(&xml).map_err(text)?, is_copied)
    }

    /// The same on either host, given which of the images are copied.
    pub(crate) fn check_labels(
        &self,
        xml: &DomainXml<'_>,
        is_copied: impl Fn(&Path) -> bool,
    ) -> Result<(), String> {
        if !selinux::is_enforcing() || !xml.is_relabelled() {
            return Ok(());
        }
        let mut connection = self.connect().map_err(text)?;
        if Confinement::of_host(&mut connection).map_err(text)? != Confinement::SeLinux {
            return Ok(());
        }
        let mut shared = xml.state_files();
        shared.retain(|it| is_within(it, &self.directories));
        for image in xml.privately_labelled_images() {
            shared.extend(connection.path_of(&image).map_err(text)?.filter(|it| !is_copied(it)));
        }
        let storage = Storage::spawn().map_err(text)?;
        shared.iter().try_for_each(|path| match keeps_labels(&storage, path) {
            Ok(false) => Ok(()),
            Ok(true) => Err(format!(
                "{} is on shared storage that keeps SELinux labels, so a migration would take it \
                 from the running guest; mount that with `context=system_u:object_r:nfs_t:s0`",
                path.display()
            )),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(format!("{}: {error}", path.display())),
        })
    }
}

/// A device's label is on its node, which is each host's own.
fn keeps_labels(storage: &Storage, path: &Path) -> io::Result<bool> {
    let file = storage.cached_stat(storage.find(path)?)?;
    Ok(!file.is_device() && storage.mount_of(&file)?.is_none_or(|it| it.keeps_labels))
}
