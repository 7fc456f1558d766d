//! A domain's XML: what it says, and the few changes that a destination makes to it.

mod restoring;

use roxmltree::{Document, Node, ParsingOptions};

use crate::writer::{Edits, escaped};
use crate::{Domain, Error};

pub(crate) const QEMU_NAMESPACE: &str = "http://libvirt.org/schemas/domain/qemu/1.0";

/// The attributes by which a part of the RAM is shared, whatever `<memoryBacking>` says.
const OWN_ACCESS: [(&str, &str); 2] =
    [("cpu/numa/cell", "memAccess"), ("devices/memory", "access")];

/// A domain with 255 disks has about 5,000.
const MAX_NODES: u32 = 100_000;

/// As in libvirt's parser.
const MAX_DEPTH: usize = 256;

/// Those that hold at any one element. Nova's domains have two.
const MAX_NAMESPACES: usize = 32;

/// A parsed `<domain>`.
#[derive(Debug)]
pub struct DomainXml<'a>(Document<'a>);

impl<'a> DomainXml<'a> {
    /// Refuses a DTD, and with it entities.
    pub fn parse(text: &'a str) -> Result<Self, Error> {
        parse_document(text, "domain").map(Self)
    }

    /// The domain that it describes.
    pub fn domain(&self) -> Result<Domain, Error> {
        let uuid = self.text("uuid")?.parse().map_err(|_| Error::Xml("bad <uuid>".into()))?;
        Ok(Domain { name: self.text("name")?, uuid })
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

    /// Whether it has a `<lease>`, which a lock manager holds for it while it runs.
    pub fn has_lease(&self) -> bool {
        self.has("devices/lease")
    }

    /// The lockspace of each `<lease>`, as virtlockd names it.
    pub fn lockspaces(&self) -> impl Iterator<Item = String> {
        self.all("devices/lease").filter_map(|lease| {
            let path = child(lease, "target")?.attribute("path")?;
            Some(format!("{path}/{}", text_of(child(lease, "lockspace")?)))
        })
    }

    /// Whether a disk or a disk controller is served by an I/O thread.
    pub fn has_device_with_io_thread(&self) -> bool {
        let mut devices = self.all("devices/disk").chain(self.all("devices/controller"));
        devices.any(has_io_thread)
    }

    /// Whether the guest keeps its free pages, though its RAM could give them up. Reporting frees nothing
    /// of RAM that is locked, on hugetlbfs or pinned for a host device.
    pub fn lacks_free_page_reporting(&self) -> bool {
        let mut balloons = self.all("devices/memballoon");
        let pinning = ["memoryBacking/locked", "memoryBacking/hugepages", "devices/hostdev"];
        !balloons.any(|it| it.attribute("freePageReporting") == Some("on"))
            && !pinning.into_iter().any(|path| self.has(path))
    }

    /// Whether the guest sees NUMA cells.
    pub fn has_numa_cells(&self) -> bool {
        self.all("cpu/numa/cell").next().is_some()
    }

    /// Whether QEMU reads every disk by `pread` on a thread, as it does by default. The other ways are
    /// Linux AIO, io_uring, and for a device that the guest has as a LUN, `SG_IO`.
    pub fn reads_disks_by_threads(&self) -> bool {
        self.all("devices/disk/driver")
            .all(|it| it.attribute("io").is_none_or(|io| io == "threads"))
            && self.all("devices/disk").all(|it| {
                it.attribute("device") != Some("lun") || it.attribute("type") == Some("network")
            })
    }

    /// Whether its `<metadata>` has the operator's word that QEMU's own stream is to carry it.
    pub fn is_pinned_to_libvirt(&self) -> bool {
        let mut marks = self.all("metadata").flat_map(|metadata| metadata.children());
        marks.any(|it| it.has_tag_name(("urn:decant:engine", "engine")) && text_of(it) == "libvirt")
    }

    /// The host's directories that its guest can mount, or the sockets of the daemons that serve them.
    pub fn exports(&self) -> impl Iterator<Item = &str> {
        let sources = self.all("devices/filesystem/source");
        sources.filter_map(|it| it.attribute("dir").or(it.attribute("socket")))
    }

    /// The options in its `<qemu:commandline>` that can give the guest storage, with their values.
    pub fn storage_arguments(&self) -> impl Iterator<Item = (&str, &str)> {
        let words = self.all("qemu:commandline/qemu:arg").filter_map(|it| it.attribute("value"));
        let words = Vec::from_iter(words);
        words.clone().into_iter().zip(words.into_iter().skip(1)).filter(|(option, value)| {
            let has = |names: &[&str]| names.iter().any(|it| value.contains(it));
            match option.strip_prefix("--").or(option.strip_prefix('-')).unwrap_or_default() {
                "drive" | "blockdev" | "hda" | "hdb" | "hdc" | "hdd" | "fda" | "fdb" | "cdrom" => {
                    true
                }
                "pflash" | "sd" | "mtdblock" | "fsdev" | "virtfs" | "readconfig" => true,
                "device" => {
                    has(&["vhost-user-blk", "vhost-user-scsi", "vhost-user-fs", "vhost-scsi"])
                }
                "object" => has(&["memory-backend-file"]),
                _ => false,
            }
        })
    }

    /// Whether its guest runs under KVM, and is not emulated.
    pub fn uses_kvm(&self) -> bool {
        self.root().attribute("type") == Some("kvm")
    }

    /// Whether libvirt has told its QEMU to shut down at a reset.
    pub fn ends_on_reboot(&self) -> bool {
        self.text("on_reboot").is_ok_and(|it| it == "destroy")
    }

    /// The model and the action of each watchdog.
    pub fn watchdogs(&self) -> impl Iterator<Item = (String, String)> {
        self.all("devices/watchdog").map(|watchdog| {
            let model = watchdog.attribute("model").unwrap_or_default();
            (model.into(), watchdog.attribute("action").unwrap_or("reset").into())
        })
    }

    /// The program that runs it.
    pub fn emulator(&self) -> Result<String, Error> {
        self.text("devices/emulator")
    }

    /// The taps that it names. libvirt makes one of its own for any other card.
    pub fn taps(&self) -> impl Iterator<Item = &str> {
        self.all("devices/interface/target").filter_map(|it| it.attribute("dev"))
    }

    /// Those that libvirt raises as it makes them. It leaves a macvtap down until the guest runs.
    pub fn raised_taps(&self) -> impl Iterator<Item = &str> {
        let is_raised = |card: &Node<'_, '_>| {
            let is_set = |name, value| card.children().any(|it| it.attribute(name) == Some(value));
            matches!(card.attribute("type"), Some("ethernet" | "bridge" | "network"))
                && !is_set("state", "down")
                && !is_set("managed", "no")
        };
        let targets = self.all("devices/interface/target");
        targets
            .filter(move |it| it.parent().as_ref().is_some_and(is_raised))
            .filter_map(|it| it.attribute("dev"))
    }

    /// The XML written afresh, with nothing in it that two parsers could read differently.
    pub fn rewritten(&self) -> String {
        Edits::default().write(self.root())
    }

    /// This definition under another name, by which libvirt can judge it. Its kernel is no file, so it
    /// cannot be started.
    pub fn as_probe(&self, Domain { name, uuid }: &Domain) -> String {
        let mut edits = Edits::default();
        // libvirt insists that the UUID in the guest's SMBIOS is the domain's.
        let smbios =
            self.all("sysinfo/system/entry").filter(|it| it.attribute("name") == Some("uuid"));
        // A define that fails deletes the state of the TPM that it names.
        edits.remove(
            ["name", "uuid", "os/kernel", "devices/tpm/backend/source"]
                .into_iter()
                .flat_map(|it| self.all(it))
                .chain(smbios),
        );
        edits.append(self.root(), &format!("<name>{}</name><uuid>{uuid}</uuid>", escaped(name)));
        self.all("os").for_each(|os| edits.append(os, "<kernel>/dev/null/placeholder</kernel>"));
        edits.write(self.root())
    }

    /// The XML for a destination, with `library` preloaded into QEMU. The domain keeps this XML until
    /// it stops, on any host, so all else stays as it is, and the library puts the RAM in shared files.
    ///
    /// Only huge pages are made shared here, which costs nothing later. Naming files as their source
    /// would fail libvirt's ABI check in a later migration to the domain's original XML.
    pub fn with_preload(&self, library: &str) -> String {
        let mut edits = Edits::default();
        edits.remove(self.all("qemu:commandline/qemu:env"));
        if let Some(backing) = self.all("memoryBacking/hugepages").find_map(|it| it.parent()) {
            edits.remove(self.all("memoryBacking/source").chain(self.all("memoryBacking/access")));
            // Nova removes `<access>` from each call's XML, and relies on its cells' own attribute.
            for (path, name) in OWN_ACCESS {
                let private = self.all(path).filter(|part| part.attribute(name) != Some("shared"));
                private.for_each(|part| edits.remove_attribute(part, name));
            }
            edits.append(backing, "<access mode='shared'/>");
        }
        self.preloading(edits, library)
    }

    /// The XML with those `edits`, and with `library` preloaded.
    pub(crate) fn preloading(&self, mut edits: Edits, library: &str) -> String {
        let (namespace, library) = (format!("xmlns:qemu='{QEMU_NAMESPACE}'"), escaped(library));
        let preload = format!("<qemu:env {namespace} name='LD_PRELOAD' value='{library}'/>");
        match self.all("qemu:commandline").next() {
            Some(line) => edits.append(line, &preload),
            None => edits.append(
                self.root(),
                &format!("<qemu:commandline {namespace}>{preload}</qemu:commandline>"),
            ),
        }
        edits.write(self.root())
    }

    /// Whether libvirt deletes the state of its TPM when it stops, unless it has a definition by then.
    pub fn has_transient_tpm(&self) -> bool {
        self.transient_tpms().next().is_some()
    }

    /// The XML of a domain whose TPM keeps its state even with no definition.
    pub fn with_persistent_tpm(&self) -> String {
        let mut edits = Edits::default();
        self.transient_tpms().for_each(|it| edits.set_attribute(it, "persistent_state", "yes"));
        edits.write(self.root())
    }

    fn transient_tpms(&self) -> impl Iterator<Item = Node<'_, 'a>> {
        self.all("devices/tpm/backend").filter(|it| {
            it.attribute("type") == Some("emulator")
                && it.attribute("persistent_state") != Some("yes")
        })
    }

    /// The XML without the preloading of any of `libraries`, which a caller copies from the running domain.
    pub fn without_preload(&self, libraries: &[&str]) -> String {
        let is_ours =
            |it: Node<'_, '_>| it.attribute("value").is_some_and(|it| libraries.contains(&it));
        let lines = self.all("qemu:commandline");
        let lines = lines.filter(|line| line.children().filter(Node::is_element).all(is_ours));
        self.without(lines.chain(self.all("qemu:commandline/qemu:env").filter(|it| is_ours(*it))))
    }

    /// The XML without the backing images of the disks that have those `targets`.
    pub fn without_chains(&self, targets: &[&str]) -> String {
        let is_meant = |disk: Node<'_, '_>| {
            let target = disk.children().find(|child| is_named(*child, "target"));
            target.and_then(|own| own.attribute("dev")).is_some_and(|own| targets.contains(&own))
        };
        let chains = self.all("devices/disk/backingStore");
        self.without(chains.filter(|chain| chain.parent().is_some_and(is_meant)))
    }

    pub(crate) fn root(&self) -> Node<'_, 'a> {
        self.0.root_element()
    }

    /// The elements at a path below `<domain>`, such as `devices/disk`.
    pub(crate) fn all(&self, path: &str) -> impl Iterator<Item = Node<'_, 'a>> {
        let below = |parents: Vec<_>, name: &str| {
            let children = parents.iter().flat_map(Node::children);
            children.filter(|it| is_named(*it, name)).collect()
        };
        path.split('/').fold(vec![self.root()], below).into_iter()
    }

    pub(crate) fn has(&self, path: &str) -> bool {
        self.all(path).next().is_some()
    }

    fn text(&self, path: &str) -> Result<String, Error> {
        let text = self.all(path).next().map(text_of).filter(|text| !text.is_empty());
        text.ok_or_else(|| Error::Xml(format!("it has no <{path}>")))
    }

    pub(crate) fn without<'b>(&'b self, elements: impl Iterator<Item = Node<'b, 'a>>) -> String {
        let mut edits = Edits::default();
        edits.remove(elements);
        edits.write(self.root())
    }
}

/// A parser's error, less what it quotes of the document. That may be part of a password.
pub(crate) fn without_quotes(error: &str) -> String {
    match error.split_once('\'').zip(error.rsplit_once('\'')) {
        Some(((before, _), (_, after))) => format!("{before}'...'{after}"),
        None => error.into(),
    }
}

/// Parses a document whose root must be `<root>`, and which is fit to be walked recursively.
pub(crate) fn parse_document<'a>(text: &'a str, root: &str) -> Result<Document<'a>, Error> {
    let options = ParsingOptions { nodes_limit: MAX_NODES, ..ParsingOptions::default() };
    let document = Document::parse_with_options(text, options);
    let document = document.map_err(|error| Error::Xml(without_quotes(&error.to_string())))?;
    let is_excessive = |it: Node<'_, '_>| {
        it.ancestors().nth(MAX_DEPTH).is_some() || it.namespaces().len() > MAX_NAMESPACES
    };
    if document.descendants().any(is_excessive) {
        return Err(Error::Xml("it is nested too deeply, or has too many namespaces".into()));
    }
    match is_named(document.root_element(), root) {
        true => Ok(document),
        false => Err(Error::Xml(format!("it is no <{root}>"))),
    }
}

/// Whether a `<disk>` or a `<controller>` names an I/O thread.
pub(crate) fn has_io_thread(device: Node<'_, '_>) -> bool {
    child(device, "driver")
        .is_some_and(|it| it.has_attribute("iothread") || child(it, "iothreads").is_some())
}

/// Whether `node` is the element `name`, in no namespace unless that begins with `qemu:`.
pub(crate) fn is_named(node: Node<'_, '_>, name: &str) -> bool {
    let (namespace, name) =
        name.strip_prefix("qemu:").map_or((None, name), |name| (Some(QEMU_NAMESPACE), name));
    node.is_element() && (node.tag_name().namespace(), node.tag_name().name()) == (namespace, name)
}

pub(crate) fn child<'a, 'input>(node: Node<'a, 'input>, name: &str) -> Option<Node<'a, 'input>> {
    node.children().find(|it| is_named(*it, name))
}

/// libvirt joins the text round a comment or a child, so all of it counts.
pub(crate) fn text_of(element: Node<'_, '_>) -> String {
    element.descendants().filter(Node::is_text).filter_map(|it| it.text()).collect()
}
