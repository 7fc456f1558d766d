//! What shows that a network image is the guest's own, and no clone that has its name or its address.
//!
//! A clone of an idle disk may differ in a single block, so no sample proves anything. An image with no
//! proof moves only on the operator's word. See `journal/bug-f14-network-disk-of-the-same-name.md`.

use decant_api::disks::Location;
use decant_libvirt::disks::{Disk, IoThread};
use decant_libvirt::network_disks::NetworkImage;
use decant_libvirt::{Connection, Domain, Error};

use super::servers::is_ceph;
use crate::Libvirt;
use crate::storage::images::bitmap_storage::all_bitmaps;
use crate::storage::nbd_server::aborts_in_io_threads;

/// The largest image that is compared whole, which happens in the pause. A config drive is smaller.
pub(super) const WHOLE_BYTES: u64 = 16 << 20;

/// Begins an entry of `vouched_servers` that vouches only for this: each name on that server leads every
/// host to the image that the guest has open.
const UNIQUE: &str = "unique:";

/// Whether the image is proven by a [snapshot](super::snapshots). QEMU would put that of a qcow2 image
/// inside it, and makes none of an image that it only reads.
pub(super) fn takes_snapshot(disk: &Disk, image: &NetworkImage) -> bool {
    is_ceph(&image.location) && image.is_top && disk.is_writable && disk.format != "qcow2"
}

/// Which of a domain's network images have blocks compared, unless they are copied.
pub(super) struct Compared {
    /// The destination writes to these disks' images as it opens them.
    with_bitmaps: Vec<String>,
    /// Whether its QEMU could abort once a disk was read whose controller has an I/O thread.
    may_abort: bool,
}

impl Compared {
    pub fn ask(libvirt: &mut Connection, domain: &Domain, disks: &[Disk]) -> Result<Self, Error> {
        let may_abort = disks.iter().any(keeps_io_thread) && aborts_in_io_threads(libvirt, domain)?;
        Ok(Self { with_bitmaps: with_bitmaps(libvirt, domain, disks)?, may_abort })
    }

    /// Other guests write to a shareable disk, in the pause too.
    pub fn has(&self, disk: &Disk, image: &NetworkImage) -> bool {
        !(disk.is_shareable
            || image.is_top && self.with_bitmaps.contains(&disk.target)
            || self.may_abort && keeps_io_thread(disk))
    }
}

/// Blocks are compared only while the guest is paused.
fn keeps_io_thread(disk: &Disk) -> bool {
    disk.io_thread == Some(IoThread::Controller)
}

/// The targets of the `disks` whose qcow2 images have bitmaps, if any such image is on the network.
fn with_bitmaps(
    libvirt: &mut Connection,
    domain: &Domain,
    disks: &[Disk],
) -> Result<Vec<String>, Error> {
    if !disks.iter().any(|disk| disk.format == "qcow2" && disk.image.is_none()) {
        return Ok(Vec::new());
    }
    let marked = all_bitmaps(libvirt, domain)?.into_iter().filter(|own| !own.sound.is_empty());
    Ok(marked.map(|own| own.disk.target).collect())
}

/// Whether the pause proves an image of that many `bytes`, given whether its blocks are compared there.
pub(super) fn is_provable(
    disk: &Disk,
    image: &NetworkImage,
    bytes: Option<u64>,
    is_compared: bool,
) -> bool {
    takes_snapshot(disk, image) || is_compared && bytes.is_some_and(|bytes| bytes <= WHOLE_BYTES)
}

pub(super) fn remedy(location: &Location) -> String {
    let server = location.servers.first().map(ToString::to_string).unwrap_or_default();
    format!(
        "if every host gets to that one server, and no image in use is ever renamed or replaced \
         there, list `{UNIQUE}{server}` in `vouched_servers` on every host"
    )
}

impl Libvirt {
    /// Whether the operator's word takes the place of a proof.
    pub(super) fn vouches_for_names(&self, location: &Location) -> bool {
        let is_listed = |server| self.check_server(&format!("{UNIQUE}{server}")).is_ok();
        self.vouches_for(location) || location.servers.iter().any(is_listed)
    }

    /// Fails for an image that neither `is_proven` nor is vouched for.
    pub(super) fn check_identity(
        &self,
        location: &Location,
        is_proven: bool,
    ) -> Result<(), String> {
        match is_proven || self.vouches_for_names(location) {
            true => Ok(()),
            false => Err(format!("nothing can tell {location} from a clone; {}", remedy(location))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(protocol: &str, more: &str) -> Disk {
        let source = format!("<source protocol='{protocol}' name='a'><host name='san'/></source>");
        let xml = format!("<domain><devices><disk>{source}{more}</disk></devices></domain>");
        Disk::all_in(&xml).unwrap().remove(0)
    }

    #[test]
    fn only_a_snapshot_or_every_block_is_a_proof() {
        for (protocol, more, bytes, is_compared, expected) in [
            ("rbd", "", 1 << 40, true, true),
            ("rbd", "<shareable/>", 1 << 40, false, true),
            ("rbd", "<readonly/>", 1 << 20, true, true),
            ("rbd", "<readonly/>", 1 << 30, true, false),
            ("rbd", "<driver type='qcow2'/>", 1 << 30, true, false),
            ("iscsi", "", WHOLE_BYTES + 1, true, false),
            ("nbd", "", WHOLE_BYTES, true, true),
            ("nbd", "<shareable/>", WHOLE_BYTES, false, false),
        ] {
            let disk = disk(protocol, more);
            let is_proven = is_provable(&disk, &disk.on_network[0], Some(bytes), is_compared);
            assert_eq!(is_proven, expected, "{protocol} {more} {bytes}");
        }
    }

    #[test]
    fn the_word_for_names_keeps_the_check_of_addresses() {
        let location = &disk("iscsi", "").on_network[0].location;
        let refusal = Libvirt::default().check_identity(location, false).unwrap_err();
        let entry = refusal.split('`').nth(1).unwrap();
        let host = Libvirt { vouched_servers: vec![entry.into()], ..Libvirt::default() };
        assert_eq!(host.check_identity(location, false), Ok(()));
        assert!(!host.vouches_for(location));
    }
}
