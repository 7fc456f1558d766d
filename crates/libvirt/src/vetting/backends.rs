//! What the list cannot say about a vhost-user device: whose socket it may name, and which of its
//! settings the engine takes.

use std::path::Path;

use super::disks::lists_device;
use super::verdict::Verdict;
use crate::DomainXml;

const OPAQUE_RINGS: &str = "a vhost-user device of its asks for packed queues or an IOMMU, \
                            which is untested with decant's engine";

const DYNAMIC_SLOTS: &str = "it has a vhost-user device, and virtio-mem with `dynamicMemslots`; once \
                             that adds or drops a slot, QEMU's dirty log misses the backend's writes";

pub(super) fn vet(xml: &DomainXml<'_>, vouched: &[String], verdict: &mut Verdict) {
    // QEMU gives all the guest's RAM to whoever is there, and as a server it replaces the socket.
    for socket in xml
        .backend_sockets()
        .map(|socket| socket.path)
        .filter(|socket| !lists_device(vouched, Path::new(socket)))
    {
        verdict.risk(format!("its backend's socket {socket} is not among `vouched_servers`"));
    }
    if xml.served_devices().any(|device| device.asks_for_packed_rings || device.asks_for_iommu) {
        verdict.block(OPAQUE_RINGS.into());
    }
    if xml.has_backend() && xml.has_dynamic_memory_slots() {
        verdict.block(DYNAMIC_SLOTS.into());
    }
    // That is what libvirt makes of one with no driver.
    if xml.all("devices/filesystem").count() > xml.all("devices/filesystem/driver").count() {
        verdict.refuse("it has a 9p file system".into());
    }
}
