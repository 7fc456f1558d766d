//! Takes what a move has added to a running domain back out of the XML that a caller makes of it.
//!
//! Nova builds each call's XML from the running domain's, and gives that as the definition too. What differs
//! between the running domain and its definition, in a place that a move edits, is the move's.

use roxmltree::Node;

use super::{DomainXml, OWN_ACCESS, child};
use crate::writer::{Edits, escaped};

/// A running domain, and the definition that it will next start from.
type Origin<'a> = (&'a DomainXml<'a>, &'a DomainXml<'a>);

impl DomainXml<'_> {
    /// This definition of a caller's, with what is `defined` wherever a move has edited the `live`
    /// domain. A disk that `is_copied` keeps its backing files, since its new file's header may name none.
    pub fn without_edits_of_moves(
        &self,
        origin @ (live, defined): Origin<'_>,
        is_copied: impl Fn(&str) -> bool,
    ) -> String {
        let mut edits = Edits::default();
        // `packaging/libvirt-hook` adds this to a guest that comes back to a host which bars it.
        let notes = self.all("metadata").flat_map(|metadata| metadata.children());
        edits.remove(notes.filter(|note| {
            note.tag_name().namespace().is_some_and(|it| it.starts_with("urn:decant:ticket:"))
        }));
        self.restore_attribute(&mut edits, origin, ("devices/tpm/backend", "persistent_state"));
        if live.has("memoryBacking/hugepages") {
            OWN_ACCESS
                .into_iter()
                .for_each(|place| self.restore_attribute(&mut edits, origin, place));
            self.restore_backing(&mut edits, origin, ("access", "mode"));
            self.restore_backing(&mut edits, origin, ("source", "type"));
        }
        for disk in self.all("devices/disk") {
            let (target, chain) = (target_of(disk), chain_of(disk));
            if target.is_none_or(&is_copied) && chain[1..] != [None] {
                continue;
            }
            let chain_in = |xml: &DomainXml<'_>| {
                xml.all("devices/disk").find(|other| target_of(*other) == target).map(chain_of)
            };
            if chain_in(live).as_ref() == Some(&chain)
                && chain_in(defined).as_deref() == Some(&chain[..1])
            {
                edits.remove(child(disk, "backingStore").into_iter());
            }
        }
        edits.write(self.root())
    }

    /// This XML of a caller's, with the sharing of huge pages that a move by 0.4.0 has taken from the
    /// `live` domain's NUMA cells.
    pub fn with_cells_as_defined(&self, origin @ (live, _): Origin<'_>) -> String {
        let mut edits = Edits::default();
        if live.has("memoryBacking/hugepages") {
            self.restore_attribute(&mut edits, origin, OWN_ACCESS[0]);
        }
        edits.write(self.root())
    }

    /// Elements are paired by their order, so nothing is done if one has been added or removed.
    fn restore_attribute(
        &self,
        edits: &mut Edits,
        (live, defined): Origin<'_>,
        (path, name): (&str, &'static str),
    ) {
        let counts = [live, defined].map(|xml| xml.all(path).count());
        if counts != [self.all(path).count(); 2] {
            return;
        }
        for ((own, live), defined) in self.all(path).zip(live.all(path)).zip(defined.all(path)) {
            match defined.attribute(name) {
                _ if own.attribute(name) != live.attribute(name) => {}
                Some(value) => edits.set_attribute(own, name, value),
                None => edits.remove_attribute(own, name),
            }
        }
    }

    /// The same, for a child of `<memoryBacking>` that has one attribute.
    fn restore_backing(
        &self,
        edits: &mut Edits,
        (live, defined): Origin<'_>,
        (element, name): (&str, &str),
    ) {
        let path = format!("memoryBacking/{element}");
        let value_in =
            |xml: &DomainXml<'_>| xml.all(&path).find_map(|node| node.attribute(name).map(escaped));
        if value_in(self) != value_in(live) {
            return;
        }
        edits.remove(self.all(&path));
        if let Some((backing, value)) = self.all("memoryBacking").next().zip(value_in(defined)) {
            edits.append(backing, &format!("<{element} {name}='{value}'/>"));
        }
    }
}

fn target_of<'a>(disk: Node<'a, '_>) -> Option<&'a str> {
    child(disk, "target")?.attribute("dev")
}

/// The path of each image that a disk lists, from the top. The mark of a chain's end has none.
fn chain_of(disk: Node<'_, '_>) -> Vec<Option<String>> {
    let path = |image| {
        let source = child(image, "source")?;
        source.attribute("file").or(source.attribute("dev")).map(String::from)
    };
    std::iter::successors(Some(disk), |image| child(*image, "backingStore")).map(path).collect()
}
