//! What the list cannot say about a domain's RAM: which of its settings go together.

use roxmltree::Node;

use super::verdict::Verdict;
use crate::DomainXml;

const PREALLOCATED: &str = "its virtio-mem is preallocated, as it always is on huge pages, so QEMU \
                            would touch all of it while the guest is paused";

const PRIVATE_FILE: &str =
    "its RAM is a private mapping of a file; the engine needs <access mode='shared'/> for that";

impl DomainXml<'_> {
    /// Whether its guest can plug and unplug blocks of its RAM.
    pub fn has_virtio_mem(&self) -> bool {
        self.all("devices/memory").any(|node| node.attribute("model") == Some("virtio-mem"))
    }

    /// Whether its guest changes QEMU's map of RAM as it does so.
    pub fn has_dynamic_memory_slots(&self) -> bool {
        self.all("devices/memory/target")
            .any(|node| node.attribute("dynamicMemslots") == Some("yes"))
    }
}

pub(super) fn vet(xml: &DomainXml<'_>, verdict: &mut Verdict) {
    let says = |path, name, value| xml.all(path).any(|node| node.attribute(name) == Some(value));
    let is_preallocated =
        xml.has("memoryBacking/hugepages") || says("memoryBacking/allocation", "mode", "immediate");
    if is_preallocated && xml.has_virtio_mem() {
        verdict.block(PREALLOCATED.into());
    }
    // A destination makes huge pages shared.
    if says("memoryBacking/source", "type", "file") && !xml.has("memoryBacking/hugepages") {
        let is_shared = says("memoryBacking/access", "mode", "shared");
        let is_private = |node: Node<'_, '_>| {
            let own = node.attribute("memAccess").or(node.attribute("access"));
            own.map_or(!is_shared, |access| access != "shared")
        };
        let mut parts = xml.all("cpu/numa/cell").chain(xml.all("devices/memory"));
        if parts.any(is_private) || !is_shared && !xml.has_numa_cells() {
            verdict.block(PRIVATE_FILE.into());
        }
    }
}
