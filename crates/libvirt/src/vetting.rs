//! Which domains decant's engine moves: those made only of what it has moved in a test.
//!
//! A destination vets the XML again before libvirt sees it. It comes from another host, and libvirt
//! would open any file and run any program that it names, as root.

use std::path::{Component, Path, PathBuf};

use roxmltree::Node;

use crate::DomainXml;
use crate::xml::child;

/// Elements below `<domain>`, each with the children that it may have. `*` admits a whole subtree,
/// of settings that add no device and leave RAM as it is.
const TESTED_ELEMENTS: &[(&str, &str)] = &[
    (
        "",
        "name uuid title description metadata memory currentMemory maxMemory memoryBacking vcpu \
         cputune resource sysinfo os features cpu clock on_poweroff on_reboot on_crash pm \
         devices seclabel commandline",
    ),
    ("metadata", "*"),
    ("memoryBacking", "source access hugepages"),
    ("cputune", "*"),
    ("resource", "partition"),
    ("sysinfo", "*"),
    ("os", "type kernel initrd cmdline boot bootmenu smbios firmware loader nvram"),
    ("os/firmware", "feature"),
    ("features", "*"),
    ("cpu", "*"),
    ("clock", "*"),
    ("pm", "*"),
    ("seclabel", "label imagelabel"),
    ("commandline", "env"),
    (
        "devices",
        "emulator disk controller interface serial console channel input graphics audio video \
         watchdog memballoon rng memory",
    ),
    ("devices/disk", "driver source backingStore target readonly serial boot alias address"),
    ("devices/disk/backingStore", "*"),
    ("devices/controller", "driver model target master alias address"),
    ("devices/interface", "mac source target model driver mtu rom boot alias address"),
    ("devices/serial", "source log target alias"),
    ("devices/serial/target", "model"),
    ("devices/console", "source log target alias"),
    ("devices/channel", "target alias address"),
    ("devices/input", "alias address"),
    ("devices/graphics", "listen"),
    ("devices/video", "model alias address"),
    ("devices/watchdog", "alias"),
    ("devices/memballoon", "stats alias address"),
    ("devices/rng", "backend alias address"),
    ("devices/memory", "target alias address"),
    ("devices/memory/target", "size node"),
];

/// Attributes that choose a kind of device or memory, each with the values that it may have.
const TESTED_VALUES: &[(&str, &str, &str)] = &[
    ("", "type", "kvm qemu"),
    ("memoryBacking/source", "type", "anonymous memfd"),
    ("os/type", "arch", "x86_64"),
    ("seclabel", "type", "dynamic"),
    ("seclabel", "model", "dac"),
    ("commandline/env", "name", "LD_PRELOAD"),
    ("devices/disk", "type", "file"),
    ("devices/disk", "device", "disk cdrom"),
    ("devices/disk/backingStore", "type", "file"),
    ("devices/disk/driver", "type", "raw qcow2"),
    ("devices/disk/driver", "io", "threads native io_uring"),
    ("devices/disk/target", "bus", "virtio scsi sata ide"),
    ("devices/controller", "type", "pci usb sata ide scsi virtio-serial"),
    ("devices/interface", "type", "bridge ethernet"),
    ("devices/interface/model", "type", "virtio e1000"),
    ("devices/serial", "type", "pty file"),
    ("devices/console", "type", "pty file"),
    ("devices/channel", "type", "unix"),
    ("devices/input", "type", "tablet mouse keyboard"),
    ("devices/graphics", "type", "vnc"),
    ("devices/audio", "type", "none"),
    ("devices/video/model", "type", "none vga cirrus virtio"),
    ("devices/watchdog", "model", "itco"),
    ("devices/memballoon", "model", "virtio none"),
    ("devices/rng/backend", "model", "random"),
    ("devices/memory", "model", "dimm"),
];

const PATH_ATTRIBUTES: [&str; 6] = ["file", "path", "dir", "socket", "template", "tty"];
const PATH_ELEMENTS: [&str; 5] = ["kernel", "initrd", "loader", "nvram", "backend"];

/// What a host lets a domain use.
#[derive(Clone, Copy, Debug)]
pub struct Policy<'a> {
    /// Storage that every host sees.
    pub directories: &'a [PathBuf],
    /// The QEMU binaries.
    pub emulators: &'a [PathBuf],
    /// The one library that may be preloaded: see [`DomainXml::with_shared_memory`].
    pub library: &'a str,
}

impl Policy<'_> {
    /// Says what keeps decant's engine from moving the domain, if anything does.
    pub fn vet(&self, xml: &DomainXml<'_>) -> Result<(), String> {
        self.vet_element(xml.root(), "")?;
        let lacks_format = |disk| child(disk, "driver").is_none_or(|it| !it.has_attribute("type"));
        match xml
            .all("devices/disk")
            .any(|disk| child(disk, "source").is_some() && lacks_format(disk))
        {
            true => Err("a disk does not name its format".into()),
            false => Ok(()),
        }
    }

    fn vet_element(&self, element: Node<'_, '_>, path: &str) -> Result<(), String> {
        let is_among = |words: &str, word: &str| words.split(' ').any(|it| it == word);
        for (_, attribute, values) in TESTED_VALUES.iter().filter(|(at, ..)| *at == path) {
            if let Some(value) = element.attribute(*attribute).filter(|it| !is_among(values, it)) {
                let name = element.tag_name().name();
                return Err(format!(
                    "<{name} {attribute}='{value}'> is untested with decant's engine"
                ));
            }
        }
        let allowed = TESTED_ELEMENTS.iter().find(|(at, _)| *at == path).map_or("", |it| it.1);
        match (path, allowed) {
            ("metadata", _) => return Ok(()),
            (_, "*") => return element.descendants().try_for_each(|it| self.vet_files(it)),
            _ => self.vet_files(element)?,
        }
        element.children().filter(Node::is_element).try_for_each(|child| {
            let name = child.tag_name().name();
            let path = format!("{path}/{name}");
            let path = path.trim_start_matches('/');
            match is_among(allowed, name) {
                true => self.vet_element(child, path),
                false => Err(format!("<{path}> is untested with decant's engine")),
            }
        })
    }

    fn vet_files(&self, element: Node<'_, '_>) -> Result<(), String> {
        let name = element.tag_name().name();
        // libvirt would take `x:type` for `type`.
        if element.attributes().any(|it| it.namespace().is_some()) {
            return Err(format!("<{name}> has an attribute with a namespace"));
        }
        // libvirt joins the text round a comment or a child, so all of it counts.
        let text = || element.descendants().filter(Node::is_text).filter_map(|it| it.text());
        match name {
            "emulator" => {
                let emulator = PathBuf::from(String::from_iter(text()));
                if !self.emulators.contains(&emulator) {
                    return Err(format!("{} is not among `emulators`", emulator.display()));
                }
            }
            "env" if element.attribute("value") != Some(self.library) => {
                return Err("<qemu:env> is untested with decant's engine".into());
            }
            "source" | "dataStore"
                if element.has_attribute("dev") || element.has_attribute("protocol") =>
            {
                return Err("storage other than files is untested with decant's engine".into());
            }
            _ if PATH_ELEMENTS.contains(&name) && text().next().is_some() => {
                self.vet_file(element, name, &String::from_iter(text()))?
            }
            _ => {}
        }
        (element.attributes().filter(|it| PATH_ATTRIBUTES.contains(&it.name())))
            .try_for_each(|it| self.vet_file(element, it.name(), it.value()))
    }

    /// `role` is the name of the element or attribute that gives the `file`.
    fn vet_file(&self, element: Node<'_, '_>, role: &str, file: &str) -> Result<(), String> {
        let on_every_host: &[&str] = match (element.tag_name().name(), role) {
            ("loader", _) if element.attribute("readonly") == Some("yes") => &["/usr/share"],
            ("nvram", "template") => &["/usr/share"],
            ("nvram", _) => &["/var/lib/libvirt/qemu/nvram"],
            ("log", _) => &["/var/log/libvirt/qemu"],
            ("backend", _) => &["/dev/urandom", "/dev/random"],
            _ => &[],
        };
        let mut roots = self
            .directories
            .iter()
            .map(PathBuf::as_path)
            .chain(on_every_host.iter().map(Path::new));
        let climbs = Path::new(file).components().any(|it| it == Component::ParentDir);
        match !climbs && roots.any(|root| Path::new(file).starts_with(root)) {
            true => Ok(()),
            false => Err(format!("{file} is not in the shared storage that `directories` lists")),
        }
    }
}
