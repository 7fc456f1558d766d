//! What the list cannot say about a disk: whose devices and servers it may name, and which of its
//! settings go together.

use std::path::{Component, Path};

use decant_api::disks::Server;
use roxmltree::Node;

use super::verdict::Verdict;
use crate::files::format_of;
use crate::network_disks::{NetworkImage, config_of};
use crate::xml::child;

/// Each type of image, and the attribute of its `<source>` by which decant knows that type.
const TYPES: [(&str, &str); 4] =
    [("file", "file"), ("block", "dev"), ("network", "protocol"), ("volume", "pool")];

const RESERVATIONS: &str = "its guest may hold SCSI reservations on a LUN, and only QEMU's own \
                            stream takes those back if a move fails";

/// Vets a `<disk>`, which may name the `servers`.
pub(super) fn vet(disk: Node<'_, '_>, servers: &[String], verdict: &mut Verdict) {
    for image in std::iter::successors(Some(disk), |it| child(*it, "backingStore")) {
        if let Err(reason) = vet_image(image, image == disk) {
            verdict.refuse(reason.into());
        }
        child(image, "source").into_iter().for_each(|it| vet_servers(it, servers, verdict));
    }
    if may_hold_reservations(disk) {
        verdict.block(RESERVATIONS.into());
    }
}

/// libvirt would guess a format that is not named, and takes a `<backingStore>` with no type for
/// the end of the chain, whatever is in it.
fn vet_image(image: Node<'_, '_>, is_top: bool) -> Result<(), &'static str> {
    let has = |attribute| {
        child(image, "source")
            .and_then(|it| it.attribute(attribute))
            .is_some_and(|it| !it.is_empty())
    };
    let types = Vec::from_iter(TYPES.iter().filter(|it| has(it.1)).map(|it| it.0));
    if !types.is_empty() && format_of(image).is_none() {
        return Err("a disk does not name its format");
    }
    let is_whole = match image.has_attribute("type") {
        true => !types.is_empty(),
        false => image.first_element_child().is_none(),
    };
    if !is_top && !is_whole {
        return Err("a <backingStore> lacks its type or its source");
    }
    // decant would look for the header at the start of the file, and QEMU at that of the slice.
    let is_sliced = child(image, "source").and_then(|it| child(it, "slices")).is_some();
    if is_sliced && format_of(image) != Some("raw") {
        return Err("a slice holds an image that is not raw");
    }
    match types.iter().all(|it| *it == image.attribute("type").unwrap_or("file")) {
        true => Ok(()),
        false => Err("a disk's <source> does not fit its type"),
    }
}

/// QEMU connects to whatever a `<source>` names, and there uses any of this host's secrets.
fn vet_servers(source: Node<'_, '_>, allowed: &[String], verdict: &mut Verdict) {
    let Some(NetworkImage { location, is_raw, .. }) = NetworkImage::read(source) else { return };
    if location.servers.is_empty() {
        verdict.refuse(format!("its disk {location} names no server"));
    }
    let config = config_of(source).map(Server::at_path);
    for server in location.servers.iter().chain(&config) {
        if !server.is_among(allowed) {
            verdict.risk(format!("its storage at `{server}` is not among `storage_servers`"));
        }
    }
    if !is_raw {
        verdict.risk(format!(
            "the header of {location} can name any file or server, and only QEMU can read it"
        ));
    }
}

/// A reservation belongs to one host's session. From QEMU 11 on, a destination takes it over as it loads
/// the device, and the source takes it back only when a migration of QEMU's own fails.
fn may_hold_reservations(disk: Node<'_, '_>) -> bool {
    let says = |attribute, value| disk.attribute(attribute) == Some(value);
    let has_helper = child(disk, "source").and_then(|it| child(it, "reservations")).is_some();
    // The kernel keeps those commands from a device, but nothing keeps them from QEMU's own iSCSI.
    let is_clustered = says("type", "network") && child(disk, "shareable").is_some();
    says("device", "lun")
        && (has_helper || is_clustered || says("sgio", "unfiltered") || says("rawio", "yes"))
}

/// Whether `devices` has the block device at `path`. A `*` at the end of a rule stands for any rest.
pub fn lists_device(devices: &[String], path: &Path) -> bool {
    let text = path.to_string_lossy();
    let fits =
        |rule: &String| rule.strip_suffix('*').map_or(*rule == text, |it| text.starts_with(it));
    path.components().all(|it| it != Component::ParentDir) && devices.iter().any(fits)
}
