//! What the host's lists say of a path or a server.

use std::path::Path;

use decant_libvirt::DomainXml;
use decant_libvirt::disks::Source;
use decant_vmm::disks::is_within;

use super::{Chooser, DiskPlan, Handling, is_device};
use crate::Libvirt;
use crate::inventory::descriptors::is_named_in;

impl Libvirt {
    /// How the destination is to have an image that is not copied, and whether this host allows that.
    pub(crate) fn handle(
        &self,
        chooser: Chooser,
        (source, path): (&Source, &Path),
        is_written: bool,
    ) -> (Handling, Result<(), String>) {
        let is_device = is_device(source, path);
        match chooser {
            Chooser::Caller if is_written => (Handling::Shared, Ok(())),
            // Each host may have its own base image, or configuration drive.
            Chooser::Caller => (Handling::SharedOrCompared, Ok(())),
            _ if is_within(path, &self.local_directories) && !is_written && !is_device => {
                (Handling::Compared, Ok(()))
            }
            Chooser::Decant => (Handling::Shared, self.check_shared(path, is_device)),
        }
    }

    /// What the XML does not show: where a volume is.
    pub(crate) fn engine_refusal_of(&self, plan: &DiskPlan) -> Option<String> {
        let mut volumes = plan
            .images
            .iter()
            .filter(|it| matches!(it.there, Source::Volume(..)) && it.handling == Handling::Shared);
        volumes.find_map(|it| self.check_shared(&it.path, is_device(&it.there, &it.path)).err())
    }

    /// Nothing can prove which disk a host's own daemon serves, so only the operator's word will do.
    pub(crate) fn check_server(&self, address: &str) -> Result<(), String> {
        match self.is_vouched(address) {
            true => Ok(()),
            false => Err(format!(
                "its storage at `{address}` is served by its own host, so another host could serve \
                 other data there; if all serve the same, list that in `vouched_servers`"
            )),
        }
    }

    pub(crate) fn is_vouched(&self, address: &str) -> bool {
        let fits =
            |it: &String| it.strip_suffix('*').map_or(it == address, |it| address.starts_with(it));
        self.vouched_servers.iter().any(fits)
    }

    /// Whether the operator has vouched for a file that is no `<disk>`, or for an argument that names it.
    pub(crate) fn is_vouched_file(&self, xml: &DomainXml<'_>, path: &Path) -> bool {
        let mut arguments = xml.storage_arguments().map(|it| it.1);
        self.is_vouched(&path.to_string_lossy())
            || arguments.any(|it| self.is_vouched(it) && is_named_in(it, path))
    }

    /// Checks the storage that is no `<disk>`.
    pub(crate) fn check_exports(&self, xml: &DomainXml<'_>) -> Result<(), String> {
        // The value may hold a password, so it is not shown.
        if let Some((option, _)) = xml.storage_arguments().find(|it| !self.is_vouched(it.1)) {
            return Err(format!(
                "its `<qemu:commandline>` gives it storage by `{option}`, which nothing proves or \
                 copies; make that a `<disk>`, or if it is the same on every host, list the \
                 option's value in `vouched_servers`"
            ));
        }
        let mut unlisted = xml.exports().filter(|it| !is_within(it.as_ref(), &self.directories));
        unlisted.try_for_each(|it| self.check_server(it))
    }

    /// A device needs no listing, since its path says nothing of who else sees it.
    pub(crate) fn check_shared(&self, path: &Path, is_device: bool) -> Result<(), String> {
        let shown = path.display();
        if is_within(path, &self.local_directories) {
            Err(format!(
                "{shown} is in `local_directories`, but can be neither copied nor compared; \
                 use one in `directories`, or `virsh blockpull` or eject it"
            ))
        } else if is_device || is_within(path, &self.directories) {
            Ok(())
        } else {
            Err(format!(
                "{shown} is in neither `local_directories` nor `directories`, so another host \
                 could have another file there; if it is on this host's own disk, list its directory \
                 in `local_directories` to have it copied. `directories` is only for what every host \
                 mounts from one server"
            ))
        }
    }
}
