//! qcow2 images whose locks do not reach the other host: on a LUN, on the network, or on a mount such
//! as NFS with `nolock`.
//!
//! A resume that the blocker refuses has opened the old copy's images for writing all the same. That
//! copy must not write their metadata, of which it has a stale view.

use decant_libvirt::disks::Source;
use decant_libvirt::{Connection, Domain, Error};
use serde_json::{Value, json};

use super::bitmap_storage::unstored_in;
use crate::Libvirt;
use decant_vmm::disks::is_within;

impl Libvirt {
    /// Refuses an image that QEMU would take for one that has crashed, and repair under the running guest.
    /// Only a destination can tell whether a file's locks reach it, as it proves the file.
    pub fn check_no_lazy_refcounts(
        &self,
        connection: &mut Connection,
        domain: &Domain,
    ) -> Result<Result<(), String>, Error> {
        let nodes = self.unlocked_images(connection, domain)?;
        let is_lazy =
            |it: &&Value| it["image"]["format-specific"]["data"]["lazy-refcounts"] == true;
        Ok(nodes.iter().find(is_lazy).map_or(Ok(()), |node| {
            Err(format!(
                "no lock guards {}, and with lazy refcounts one broken connection could corrupt it; \
                 turn them off with `qemu-img amend -o lazy_refcounts=off` while the domain is shut off",
                node["file"]
            ))
        }))
    }

    /// QEMU's account of them. It reads the disks for that, so it is asked only if there is one.
    fn unlocked_images(
        &self,
        connection: &mut Connection,
        domain: &Domain,
    ) -> Result<Vec<Value>, Error> {
        let (mut has_one, mut others) = (false, Vec::new());
        for disk in connection.disks(domain, false)? {
            if !disk.is_writable || disk.format != "qcow2" {
                continue;
            }
            let path = disk.image.as_ref().map(|it| connection.path_of(it)).transpose()?.flatten();
            let is_device = matches!(disk.image, Some(Source::Device(_)));
            match path {
                Some(path) if is_within(&path, &self.local_directories) => others.push(path),
                Some(path) if !is_device && !path.starts_with("/dev") => others.push(path),
                _ => has_one = true,
            }
        }
        if !has_one {
            return Ok(Vec::new());
        }
        let nodes = connection.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
        let is_unlocked = |node: &&Value| {
            let is_other = others.iter().any(|path| node["file"].as_str() == path.to_str());
            node["drv"] == "qcow2" && node["ro"] == false && !is_other
        };
        Ok(nodes.as_array().into_iter().flatten().filter(is_unlocked).cloned().collect())
    }
}

/// Whether a copy that has handed its images over has loaded their bitmaps again, as in a refused resume.
/// It would store them as it ends, perhaps under the guest.
pub(crate) fn has_reloaded_bitmaps(
    connection: &mut Connection,
    domain: &Domain,
) -> Result<bool, Error> {
    if !connection.disks(domain, false)?.iter().any(|it| it.is_writable && it.format == "qcow2") {
        return Ok(false);
    }
    match connection.qmp(domain, "query-named-block-nodes", json!({ "flat": true })) {
        // It cannot read a disk, and so cannot tell.
        Err(Error::Monitor(_)) => Ok(true),
        nodes => Ok(nodes?.as_array().into_iter().flatten().any(stores_bitmaps)),
    }
}

fn stores_bitmaps(node: &Value) -> bool {
    unstored_in(node).next().is_some()
}
