//! Keeps a definition on the images that its running domain has moved on to.
//!
//! A snapshot, and the end of a block commit, pull or copy, give a disk other images. libvirt then changes
//! the definition too, unasked, if that had the same image. It cannot while the domain has none.

use roxmltree::Node;

use crate::DomainXml;
use crate::files::format_of;
use crate::writer::Edits;
use crate::xml::{child, is_named};

/// What tells one `<source>` from another.
const ADDRESS: [&str; 6] = ["file", "dev", "pool", "volume", "protocol", "name"];

impl DomainXml<'_> {
    /// This definition, had libvirt known of it while the running domain went from `before` to `now`.
    /// `None` if that makes no difference.
    pub fn after_pivots(&self, before: &DomainXml<'_>, now: &DomainXml<'_>) -> Option<String> {
        let (mut edits, mut is_changed) = (Edits::default(), false);
        for disk in self.all("devices/disk") {
            let (Some(old), Some(new)) = (same_disk(before, disk), same_disk(now, disk)) else {
                continue;
            };
            let (defined, was, is) = (chain(disk), chain(old), chain(new));
            if is == was || is == defined || defined.first() != was.first() {
                continue;
            }
            is_changed = true;
            edits.remove(images(disk));
            images(new).for_each(|it| edits.append(disk, &Edits::default().write(it)));
            edits.set_attribute(disk, "type", new.attribute("type").unwrap_or("file"));
            if let Some((driver, format)) = child(disk, "driver").zip(format_of(new)) {
                edits.set_attribute(driver, "type", format);
            }
        }
        is_changed.then(|| edits.write(self.root()))
    }

    /// Whether the two differ in nothing but their disks.
    pub fn is_same_but_for_disks(&self, other: &Self) -> bool {
        self.without(self.all("devices/disk")) == other.without(other.all("devices/disk"))
    }
}

/// A drive's medium is changed only where its caller says, so no drive counts.
fn same_disk<'a>(xml: &'a DomainXml<'_>, disk: Node<'_, '_>) -> Option<Node<'a, 'a>> {
    let target = child(disk, "target")?.attribute("dev");
    xml.all("devices/disk")
        .filter(|it| !matches!(it.attribute("device"), Some("cdrom" | "floppy")))
        .find(|it| child(*it, "target").is_some_and(|it| it.attribute("dev") == target))
}

fn images<'a, 'input>(disk: Node<'a, 'input>) -> impl Iterator<Item = Node<'a, 'input>> {
    // The last two are of the image, though old XML has them beside its source.
    let names = ["source", "backingStore", "auth", "encryption"];
    disk.children().filter(move |it| names.iter().any(|name| is_named(*it, name)))
}

/// Where each of a disk's images is, from the top down.
fn chain<'a>(disk: Node<'a, '_>) -> Vec<[Option<&'a str>; ADDRESS.len()]> {
    let layers = std::iter::successors(Some(disk), |it| child(*it, "backingStore"));
    let sources = layers.filter_map(|it| child(it, "source"));
    sources.map(|source| ADDRESS.map(|name| source.attribute(name))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disks::{Disk, Source};

    const BASE: &str = "><driver type='raw'/><source dev='/base'/>";
    const OVERLAY: &str = " type='file'><driver type='qcow2'/><source file='/top'/>\
                           <backingStore><format type='raw'/><source dev='/base'/></backingStore>";

    fn follow(disks: [&str; 3]) -> Option<Disk> {
        let texts = disks.map(|it| {
            format!("<domain><devices><disk{it}<target dev='vda'/></disk></devices></domain>")
        });
        let [defined, before, now] = texts.each_ref().map(|it| DomainXml::parse(it).unwrap());
        defined.after_pivots(&before, &now).map(|it| Disk::all_in(&it).unwrap().remove(0))
    }

    #[test]
    fn a_definition_follows_a_snapshot_a_commit_and_a_pull() {
        let (base, top) = (Source::Device("/base".into()), Source::File("/top".into()));
        let shown = |disks| follow(disks).map(|it| (it.format, it.image.unwrap(), it.below));
        let snapshot = ("qcow2".into(), top.clone(), vec![base.clone()]);
        assert_eq!(shown([BASE, BASE, OVERLAY]), Some(snapshot));
        assert_eq!(shown([OVERLAY, OVERLAY, BASE]), Some(("raw".into(), base, vec![])));
        let pulled = "><driver type='qcow2'/><source file='/top'/><backingStore/>";
        assert_eq!(shown([OVERLAY, OVERLAY, pulled]), Some(("qcow2".into(), top, vec![])));
    }

    #[test]
    fn a_definition_keeps_another_image_and_its_own_medium() {
        assert_eq!(follow([BASE, BASE, BASE]), None);
        assert_eq!(follow([OVERLAY, BASE, OVERLAY]), None);
        assert_eq!(follow(["><source file='/other'/>", BASE, OVERLAY]), None);
        let [one, two] = ["/1", "/2"].map(|it| format!(" device='cdrom'><source file='{it}'/>"));
        assert_eq!(follow([&one, &one, &two]), None);
    }
}
