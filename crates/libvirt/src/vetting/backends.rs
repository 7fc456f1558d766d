//! What the list cannot say about a vhost-user device: whose socket it may name, and which of its
//! settings the engine takes.

use std::path::Path;

use super::disks::lists_device;
use super::verdict::Verdict;
use crate::DomainXml;

const OPAQUE_RINGS: &str = "a vhost-user device of its has packed queues or is behind an IOMMU, and \
                            the engine cannot follow such a backend's last requests";

pub(super) fn vet(xml: &DomainXml<'_>, vouched: &[String], verdict: &mut Verdict) {
    // QEMU gives all the guest's RAM to whoever is there, and as a server it replaces the socket.
    for socket in xml
        .backend_sockets()
        .map(|socket| socket.path)
        .filter(|socket| !lists_device(vouched, Path::new(socket)))
    {
        verdict.risk(format!("its backend's socket {socket} is not among `vouched_servers`"));
    }
    if xml.served_devices().any(|device| !device.has_plain_rings) {
        verdict.block(OPAQUE_RINGS.into());
    }
    // That is what libvirt makes of one with no driver.
    if xml.all("devices/filesystem").count() > xml.all("devices/filesystem/driver").count() {
        verdict.refuse("it has a 9p file system".into());
    }
}
