//! Which domains the engine must finish in precopy. See `journal/big-vm-kinds.md`.

use decant_libvirt::DomainXml;

use super::layout::Layout;

/// Why a domain must have all its pages before it runs on its destination, if it must.
pub fn why_barred(xml: &DomainXml<'_>, layout: &Layout) -> Option<&'static str> {
    if xml.has_backend() {
        Some("its vhost-user backend cannot wait for pages")
    } else if layout.has_1g_pages {
        Some("a fault on one of its 1 GiB pages would wait for all of that page")
    } else {
        None
    }
}
