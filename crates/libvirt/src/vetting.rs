//! Which domains decant's engine moves: those made only of what it has moved in a test.
//!
//! A destination vets the XML again before libvirt sees it. It comes from another host, and libvirt
//! would open any file and run any program that it names, as root.

use std::path::{Component, PathBuf};

use roxmltree::Node;

use crate::DomainXml;
use crate::files::{PATH_ATTRIBUTES, format_of};
use crate::xml::{QEMU_NAMESPACE, child, text_of};

/// Elements below `<domain>`, each with the attributes and the children that it may have. Any other
/// element may have neither. Only a child that is marked `+` may come more than once.
///
/// `*` admits any elements below, as settings that add no device, if they have only those attributes.
/// A path that starts with `*/` holds below any element.
const TESTED_ELEMENTS: &[(&str, &str, &str)] = &[
    (
        "",
        "type id",
        "name uuid title description metadata memory currentMemory maxMemory memoryBacking vcpu \
         cputune resource sysinfo+ os features cpu clock on_poweroff on_reboot on_crash pm \
         devices seclabel+ commandline",
    ),
    ("memory", "unit dumpCore", ""),
    ("currentMemory", "unit", ""),
    ("maxMemory", "unit slots", ""),
    ("memoryBacking", "", "source access hugepages"),
    ("memoryBacking/source", "type", ""),
    ("memoryBacking/access", "mode", ""),
    ("vcpu", "placement cpuset current", ""),
    ("cputune", "vcpu vcpus cpuset scheduler priority id level type size unit bandwidth", "*"),
    ("resource", "", "partition"),
    ("sysinfo", "type name file", "*"),
    ("os", "firmware", "type kernel initrd cmdline boot+ bootmenu smbios firmware loader nvram"),
    ("os/type", "arch machine", ""),
    ("os/bootmenu", "enable timeout", ""),
    ("os/smbios", "mode", ""),
    ("os/firmware", "", "feature+"),
    ("os/firmware/feature", "enabled name", ""),
    ("os/loader", "readonly secure stateless type format", ""),
    ("os/nvram", "template templateFormat format", ""),
    ("features", "state mode value retries eoi driver size unit unknown", "*"),
    (
        "cpu",
        "mode match check migratable fallback vendor_id policy name sockets dies clusters cores \
         threads level bits limit id cpus memory unit memAccess discard value associativity cache \
         initiator target type",
        "*",
    ),
    (
        "clock",
        "offset adjustment basis timezone start name present tickpolicy track frequency mode \
         threshold slew limit",
        "*",
    ),
    ("pm", "enabled", "*"),
    ("seclabel", "type model relabel", "label imagelabel"),
    ("commandline", "", "env"),
    ("commandline/env", "name value", ""),
    (
        "devices",
        "",
        "emulator disk+ controller+ interface+ serial+ console+ channel+ input+ graphics+ audio+ \
         video+ watchdog+ memballoon rng+ memory+",
    ),
    (
        "devices/disk",
        "type device model snapshot",
        "driver source backingStore target readonly serial boot alias address",
    ),
    (
        "devices/disk/driver",
        "name type cache io error_policy rerror_policy discard discard_no_unref detect_zeroes \
         copy_on_read ioeventfd event_idx queues queue_size iommu ats packed page_per_vq",
        "",
    ),
    ("devices/disk/source", "file index startupPolicy", ""),
    ("devices/disk/target", "dev bus tray removable rotation_rate", ""),
    ("devices/disk/backingStore", "type index", "format source backingStore"),
    ("devices/disk/backingStore/format", "type", ""),
    ("devices/disk/backingStore/source", "file", ""),
    (
        "devices/controller",
        "type index model ports vectors",
        "driver model target master alias address",
    ),
    (
        "devices/controller/driver",
        "queues cmd_per_lun max_sectors ioeventfd iommu ats packed page_per_vq",
        "",
    ),
    ("devices/controller/model", "name", ""),
    ("devices/controller/target", "chassis chassisNr port busNr index hotplug memReserve", ""),
    ("devices/controller/master", "startport", ""),
    (
        "devices/interface",
        "type trustGuestRxFilters",
        "mac source target model driver mtu rom boot alias address",
    ),
    ("devices/interface/mac", "address type check", ""),
    ("devices/interface/source", "bridge", ""),
    ("devices/interface/target", "dev managed", ""),
    ("devices/interface/model", "type", ""),
    (
        "devices/interface/driver",
        "name txmode ioeventfd event_idx queues rx_queue_size tx_queue_size rss rss_hash_report \
         iommu ats packed page_per_vq",
        "",
    ),
    ("devices/interface/mtu", "size", ""),
    ("devices/interface/rom", "bar enabled file", ""),
    ("devices/serial", "type", "source log target alias"),
    ("devices/serial/source", "path append", ""),
    ("devices/serial/target", "type port", "model"),
    ("devices/serial/target/model", "name", ""),
    ("devices/console", "type tty", "source log target alias"),
    ("devices/console/source", "path append", ""),
    ("devices/console/target", "type port", ""),
    ("devices/channel", "type", "target alias address"),
    ("devices/channel/target", "type name state", ""),
    ("devices/input", "type bus model", "alias address"),
    (
        "devices/graphics",
        "type port autoport websocket listen socket keymap passwd passwdValidTo connected \
         sharePolicy powerControl",
        "listen+",
    ),
    ("devices/graphics/listen", "type address network socket", ""),
    ("devices/audio", "id type timerPeriod", ""),
    ("devices/video", "", "model alias address"),
    ("devices/video/model", "type ram vram vram64 vgamem heads primary", ""),
    ("devices/watchdog", "model action", "alias"),
    ("devices/memballoon", "model autodeflate freePageReporting", "stats alias address"),
    ("devices/memballoon/stats", "period", ""),
    ("devices/rng", "model", "backend alias address"),
    ("devices/rng/backend", "model", ""),
    ("devices/memory", "model access discard", "target alias address"),
    ("devices/memory/target", "", "size node"),
    ("devices/memory/target/size", "unit", ""),
    ("*/alias", "name", ""),
    ("*/boot", "dev order", ""),
    ("*/log", "file append", ""),
    (
        "*/address",
        "type domain bus slot function multifunction controller target unit port base",
        "",
    ),
];

/// Attributes that choose a kind of device or memory, each with the values that it may have.
/// One that is marked `!` must be there, since libvirt's default for it is not among those.
const TESTED_VALUES: &[(&str, &str, &str)] = &[
    ("", "type!", "kvm qemu"),
    ("memoryBacking/source", "type", "anonymous memfd"),
    ("os/type", "arch", "x86_64"),
    // With `yes` QEMU empties its RAM's file as it exits, while the agent may still be serving it.
    ("cpu", "discard", "no"),
    ("devices/memory", "discard", "no"),
    ("seclabel", "type!", "dynamic"),
    ("seclabel", "model!", "dac"),
    ("commandline/env", "name!", "LD_PRELOAD"),
    ("devices/disk", "type", "file"),
    ("devices/disk", "device", "disk cdrom"),
    ("devices/disk/backingStore", "type", "file"),
    ("devices/disk/backingStore/format", "type", "raw qcow2"),
    ("devices/disk/driver", "type", "raw qcow2"),
    ("devices/disk/driver", "io", "threads native io_uring"),
    ("devices/disk/target", "bus", "virtio scsi sata ide"),
    ("devices/controller", "type!", "pci usb sata ide scsi virtio-serial"),
    ("devices/interface", "type!", "bridge ethernet"),
    ("devices/interface/model", "type", "virtio e1000"),
    ("devices/serial", "type", "pty file"),
    ("devices/console", "type", "pty file"),
    ("devices/channel", "type!", "unix"),
    ("devices/channel/target", "type!", "virtio"),
    ("devices/input", "type!", "tablet mouse keyboard"),
    ("devices/graphics", "type!", "vnc"),
    ("devices/audio", "type!", "none"),
    ("devices/video/model", "type", "none vga cirrus virtio"),
    ("devices/watchdog", "model!", "itco"),
    ("devices/memballoon", "model!", "virtio none"),
    ("devices/rng/backend", "model!", "random"),
    ("devices/memory", "model!", "dimm"),
];

/// What a host lets a domain use.
#[derive(Clone, Copy, Debug)]
pub struct Policy<'a> {
    /// Storage that every host sees.
    pub directories: &'a [PathBuf],
    /// The QEMU binaries.
    pub emulators: &'a [PathBuf],
    /// The bridges and taps. A name that ends in `*` stands for all that begin so.
    pub interfaces: &'a [String],
    /// The one library that may be preloaded: see [`DomainXml::with_shared_memory`].
    pub library: &'a str,
}

impl Policy<'_> {
    /// Says what keeps decant's engine from moving the domain, if anything does. It goes by the
    /// text of each path, and opens no file.
    pub fn vet(&self, xml: &DomainXml<'_>) -> Result<(), String> {
        if xml.is_pinned_to_libvirt() {
            return Err("its metadata asks for libvirt's own migration".into());
        }
        vet_element(xml.root(), "")?;
        xml.all("devices/disk").try_for_each(vet_chain)?;
        for emulator in xml.all("devices/emulator").map(text_of) {
            if !self.emulators.iter().any(|it| it.as_os_str() == emulator.as_str()) {
                return Err(format!("{emulator} is not among `emulators`"));
            }
        }
        let mut variables = xml.all("qemu:commandline/qemu:env");
        if variables.any(|it| it.attribute("value") != Some(self.library)) {
            return Err("<qemu:env> is untested with decant's engine".into());
        }
        if let Some(name) = xml.bridges().chain(xml.taps()).find(|it| !self.has_interface(it)) {
            return Err(format!("{name} is not among `interfaces`"));
        }
        xml.files().iter().try_for_each(|file| {
            let climbs = file.path.components().any(|it| it == Component::ParentDir);
            match !climbs && file.roots(self.directories).any(|root| file.path.starts_with(root)) {
                true => Ok(()),
                false => Err(format!(
                    "{} is not in the shared storage that `directories` lists",
                    file.path.display()
                )),
            }
        })
    }

    fn has_interface(&self, name: &str) -> bool {
        let fits = |it: &String| it.strip_suffix('*').map_or(it == name, |it| name.starts_with(it));
        self.interfaces.iter().any(fits)
    }
}

fn vet_element(element: Node<'_, '_>, path: &str) -> Result<(), String> {
    let name = element.tag_name().name();
    let is_its_row = |at: &str| at == path || at.strip_prefix("*/") == Some(name);
    let row = TESTED_ELEMENTS.iter().find(|(at, ..)| is_its_row(at));
    let (_, attributes, children) = row.unwrap_or(&("", "", ""));
    if *children == "*" {
        let mut settings = element.descendants().filter(Node::is_element);
        return settings.try_for_each(|it| vet_tag(it, path, attributes));
    }
    vet_tag(element, path, attributes)?;
    // libvirt makes paths of some names, such as a channel's, and replaces what it finds there.
    let may_have_slash =
        |name| PATH_ATTRIBUTES.contains(&name) || ["passwd", "value"].contains(&name);
    let mut attributes = element.attributes();
    if let Some(odd) = attributes.find(|it| it.value().contains('/') && !may_have_slash(it.name()))
    {
        return Err(format!("<{name}> has a `/` in its `{}`", odd.name()));
    }
    if path == "metadata" {
        return Ok(());
    }
    let mut seen = Vec::new();
    element.children().filter(Node::is_element).try_for_each(|child| {
        let name = child.tag_name().name();
        let path = match (path, name) {
            ("", _) => name.into(),
            ("devices/disk/backingStore", "backingStore") => path.into(),
            _ => format!("{path}/{name}"),
        };
        match children.split(' ').find(|it| it.trim_end_matches('+') == name) {
            None => return Err(format!("<{path}> is untested with decant's engine")),
            Some(rule) if rule.ends_with('+') => {}
            // decant and libvirt might each read another.
            Some(_) if seen.contains(&name) => {
                vet_element(child, &path)?;
                return Err(format!("it has a second <{path}>"));
            }
            Some(_) => seen.push(name),
        }
        vet_element(child, &path)
    })
}

/// Vets an element's namespace and attributes.
fn vet_tag(element: Node<'_, '_>, path: &str, attributes: &str) -> Result<(), String> {
    let is_among = |words: &str, word: &str| words.split(' ').any(|it| it == word);
    let untested = |what| Err(format!("<{what}> is untested with decant's engine"));
    let name = element.tag_name().name();
    // libvirt heeds a namespace in some places, and takes `x:type` for `type` in others.
    if element.tag_name().namespace() != path.starts_with("commandline").then_some(QEMU_NAMESPACE) {
        return Err(format!("<{name}> is in a foreign namespace"));
    }
    if element.attributes().any(|it| it.namespace().is_some()) {
        return Err(format!("<{name}> has an attribute with a namespace"));
    }
    for (_, rule, values) in TESTED_VALUES.iter().filter(|(at, ..)| *at == path) {
        let attribute = rule.trim_end_matches('!');
        match element.attribute(attribute) {
            None if rule.ends_with('!') => return Err(format!("<{name}> has no `{attribute}`")),
            Some(value) if !is_among(values, value) => {
                return untested(format!("{name} {attribute}='{value}'"));
            }
            _ => {}
        }
    }
    match element.attributes().find(|it| !is_among(attributes, it.name())) {
        Some(attribute) => untested(format!("{name} {}='{}'", attribute.name(), attribute.value())),
        None => Ok(()),
    }
}

/// libvirt would guess a format that is not named, and takes a `<backingStore>` with no type for
/// the end of the chain, whatever is in it.
fn vet_chain(disk: Node<'_, '_>) -> Result<(), String> {
    for image in std::iter::successors(Some(disk), |it| child(*it, "backingStore")) {
        let has_file = child(image, "source").is_some_and(|it| it.has_attribute("file"));
        if has_file && format_of(image).is_none() {
            return Err("a disk does not name its format".into());
        }
        let is_typed = image.has_attribute("type");
        let is_whole = if is_typed { has_file } else { image.first_element_child().is_none() };
        if image != disk && !is_whole {
            return Err("a <backingStore> lacks its type or its file".into());
        }
    }
    Ok(())
}
