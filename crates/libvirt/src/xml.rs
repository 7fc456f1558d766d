//! A domain's XML: what it says, and the few changes that a destination makes to it.

use std::ops::Range;
use std::path::Path;

use roxmltree::{Document, Node, ParsingOptions};

use crate::{Domain, Error};

const QEMU_NAMESPACE: &str = "http://libvirt.org/schemas/domain/qemu/1.0";

/// What is in the namespace of each cloud's `<metadata>`, and the cloud's name.
const CLOUDS: [(&str, &str); 4] = [
    ("openstack.org", "OpenStack"),
    ("ovirt.org", "oVirt"),
    ("kubevirt.io", "KubeVirt"),
    ("opennebula.org", "OpenNebula"),
];

/// A domain with 255 disks has about 5,000.
const MAX_NODES: u32 = 100_000;

/// A parsed `<domain>`.
#[derive(Debug)]
pub struct DomainXml<'a>(Document<'a>);

impl<'a> DomainXml<'a> {
    /// Refuses a DTD, and with it entities.
    pub fn parse(text: &'a str) -> Result<Self, Error> {
        let options = ParsingOptions { nodes_limit: MAX_NODES, ..ParsingOptions::default() };
        match Document::parse_with_options(text, options) {
            Ok(document) if document.root_element().has_tag_name("domain") => Ok(Self(document)),
            Ok(_) => Err(Error::Xml("it is no <domain>".into())),
            Err(error) => Err(Error::Xml(error.to_string())),
        }
    }

    /// The domain that it describes.
    pub fn domain(&self) -> Result<Domain, Error> {
        let uuid = self.text("uuid")?.parse().map_err(|_| Error::Xml("bad <uuid>".into()))?;
        Ok(Domain { name: self.text("name")?.into(), uuid })
    }

    /// All its RAM, hot-added included, whatever its balloon holds.
    pub fn memory_mib(&self) -> Result<u64, Error> {
        let in_kib = self.all("memory").all(|it| it.attribute("unit") == Some("KiB"));
        let kib = self.text("memory")?.parse::<u64>().ok().filter(|_| in_kib);
        kib.map(|kib| kib.div_ceil(1024)).ok_or_else(|| Error::Xml("bad <memory>".into()))
    }

    /// QEMU's machine type, such as `pc-q35-10.0`.
    pub fn machine(&self) -> Result<&str, Error> {
        let machine = self.all("os/type").find_map(|it| it.attribute("machine"));
        machine.ok_or_else(|| Error::Xml("it names no machine type".into()))
    }

    /// Whether the domain has any disk or drive.
    pub fn has_disks(&self) -> bool {
        self.all("devices/disk").next().is_some()
    }

    /// Whether QEMU reads every disk on a thread, as it does by default, and not by Linux AIO or io_uring.
    pub fn reads_disks_by_threads(&self) -> bool {
        self.all("devices/disk/driver")
            .all(|it| it.attribute("io").is_none_or(|io| io == "threads"))
    }

    /// The cloud that keeps its own record of where the domain is, if one has left its mark.
    pub fn cloud(&self) -> Option<&'static str> {
        let marks = self.all("metadata").flat_map(|metadata| metadata.children());
        marks
            .filter_map(|mark| mark.tag_name().namespace())
            .find_map(|namespace| Some(CLOUDS.iter().find(|(site, _)| namespace.contains(site))?.1))
    }

    /// The target (`vda`) and the file of each disk that is a file, and that the guest may write.
    pub fn writable_files(&self) -> impl Iterator<Item = (&str, &Path)> {
        let writable = self.all("devices/disk").filter(|disk| child(*disk, "readonly").is_none());
        writable.filter_map(|disk| {
            let file = child(disk, "source")?.attribute("file")?;
            Some((child(disk, "target")?.attribute("dev")?, Path::new(file)))
        })
    }

    /// Whether both describe the same machine. The balloon may have moved.
    pub fn is_same_machine(&self, other: &Self) -> bool {
        let [this, other] = [self, other].map(|xml| {
            xml.splice(xml.all("currentMemory").map(|it| (it.range(), String::new())).collect())
        });
        this == other
    }

    /// The XML for a destination: RAM in shared files, and `library` preloaded into QEMU.
    ///
    /// Shared access alone makes libvirt use files. Naming that source would fail libvirt's ABI
    /// check in a later migration to the domain's original XML.
    pub fn with_shared_memory(&self, library: &str) -> String {
        const SHARED: &str = "<access mode='shared'/>";
        let replaced = ["memoryBacking/source", "memoryBacking/access", "commandline"];
        let mut edits: Vec<_> = (replaced.into_iter().flat_map(|path| self.all(path)))
            .map(|node| node.range())
            .chain(self.all("cpu/numa/cell").filter_map(|cell| {
                cell.attributes().find(|it| it.name() == "memAccess").map(|it| it.range())
            }))
            .map(|range| (range, String::new()))
            .collect();
        let mut additions = format!(
            "<qemu:commandline xmlns:qemu='{QEMU_NAMESPACE}'>\
             <qemu:env name='LD_PRELOAD' value='{library}'/></qemu:commandline>"
        );
        match self.all("memoryBacking").next().and_then(|backing| backing.last_child()) {
            Some(last) => edits.push((last.range().end..last.range().end, SHARED.into())),
            None => {
                edits.extend(self.all("memoryBacking").map(|it| (it.range(), String::new())));
                additions += &format!("<memoryBacking>{SHARED}</memoryBacking>");
            }
        }
        let end = self.root().last_child().map_or(0, |last| last.range().end);
        edits.push((end..end, additions));
        self.splice(edits)
    }

    /// The XML without the preloading of `library`, which a caller copies from the running domain.
    pub fn without_preload(&self, library: &str) -> String {
        let is_ours = |it: Node<'_, '_>| it.attribute("value") == Some(library);
        let ours = (self.all("commandline"))
            .filter(|line| line.children().filter(Node::is_element).all(is_ours));
        self.splice(ours.map(|it| (it.range(), String::new())).collect())
    }

    pub(crate) fn root(&self) -> Node<'_, 'a> {
        self.0.root_element()
    }

    /// The elements at a path below `<domain>`, such as `devices/disk`.
    pub(crate) fn all(&self, path: &str) -> impl Iterator<Item = Node<'_, 'a>> {
        let below = |parents: Vec<_>, name: &str| {
            let children = parents.iter().flat_map(Node::children);
            children.filter(|it| it.is_element() && it.tag_name().name() == name).collect()
        };
        path.split('/').fold(vec![self.root()], below).into_iter()
    }

    fn text(&self, path: &str) -> Result<&str, Error> {
        let text = self.all(path).next().and_then(|node| node.text());
        text.ok_or_else(|| Error::Xml(format!("it has no <{path}>")))
    }

    /// The text with each range replaced, and every other byte as it was.
    fn splice(&self, mut edits: Vec<(Range<usize>, String)>) -> String {
        edits.sort_by_key(|(range, _)| (range.start, range.end));
        let mut text = self.0.input_text().to_owned();
        for (range, replacement) in edits.into_iter().rev() {
            text.replace_range(range, &replacement);
        }
        text
    }
}

pub(crate) fn child<'a, 'input>(node: Node<'a, 'input>, name: &str) -> Option<Node<'a, 'input>> {
    node.children().find(|it| it.has_tag_name(name))
}
