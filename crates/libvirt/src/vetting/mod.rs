//! Two questions about a domain's XML: is it safe to start, and can decant's engine carry it?
//!
//! A destination gets the XML from another host, and libvirt would open any file and run any program
//! that it names, as root. So whatever carries the domain, XML that is not known to be safe is
//! taken only from a host that is trusted.

mod backends;
mod disks;
mod immovable;
mod list;
mod memory;
mod text;
mod verdict;

use std::path::{Component, Path, PathBuf};

use roxmltree::Node;

pub use self::disks::lists_device;
pub use self::verdict::Verdict;
use crate::DomainXml;
use crate::files::{NamedFile, Role};
use crate::xml::{QEMU_NAMESPACE, child, text_of};

/// What a host lets a domain use.
#[derive(Clone, Copy, Debug, Default)]
pub struct Policy<'a> {
    /// Storage that every host sees.
    pub directories: &'a [PathBuf],
    /// The block devices. A path that ends in `*` stands for all that begin so.
    pub devices: &'a [String],
    /// The servers of network disks, each as a host, a `host:port` or a path.
    pub storage_servers: &'a [String],
    /// The sockets of vhost-user backends, among others. One that ends in `*` stands for all that begin so.
    pub vouched_servers: &'a [String],
    /// The QEMU binaries.
    pub emulators: &'a [PathBuf],
    /// The networks, bridges and taps. A name that ends in `*` stands for all that begin so.
    pub interfaces: &'a [String],
    /// The paths of the one library that may be preloaded: see [`DomainXml::with_preload`].
    pub libraries: &'a [&'a str],
}

impl Policy<'_> {
    /// Answers both questions. It goes by the text of each path, and opens no file.
    pub fn vet(&self, xml: &DomainXml<'_>) -> Verdict {
        let mut verdict = Verdict { veto: xml.check_name().err(), ..Verdict::default() };
        if xml.is_pinned_to_libvirt() {
            verdict.block("its metadata asks for libvirt's own migration".into());
        }
        vet_element(xml.root(), "", &mut verdict);
        xml.all("devices/disk").for_each(|it| disks::vet(it, self.storage_servers, &mut verdict));
        memory::vet(xml, &mut verdict);
        vet_labels(xml, &mut verdict);
        vet_socket_modes(xml, &mut verdict);
        self.vet_programs(xml, &mut verdict);
        self.vet_interfaces(xml, &mut verdict);
        backends::vet(xml, self.vouched_servers, &mut verdict);
        let is_backends = |file: &NamedFile| {
            file.role == Role::Listener
                && xml.backend_sockets().any(|socket| file.path == Path::new(socket.path))
        };
        xml.files()
            .iter()
            .filter(|file| !is_backends(file))
            .for_each(|file| self.vet_file(file, &mut verdict));
        verdict
    }

    fn vet_programs(&self, xml: &DomainXml<'_>, verdict: &mut Verdict) {
        for emulator in xml.all("devices/emulator").map(text_of) {
            if !self.emulators.iter().any(|it| it.as_os_str() == emulator.as_str()) {
                verdict.refuse(format!("{emulator} is not among `emulators`"));
            }
        }
        let mut variables = xml.all("qemu:commandline/qemu:env");
        if variables.any(|it| !self.libraries.contains(&it.attribute("value").unwrap_or_default()))
        {
            verdict.judge(None, || "qemu:env".into());
        }
        // These add no device: ZStack's second monitor, and the data that Terraform and Ignition give a guest.
        let words = xml.all("qemu:commandline/qemu:arg").map(|it| it.attribute("value"));
        let is_known = |pair: &[Option<&str>]| match pair {
            [Some("-qmp"), Some(to)] => to.starts_with("unix:"),
            pair => matches!(pair, [Some("-fw_cfg" | "-smbios"), Some(_)]),
        };
        if !Vec::from_iter(words).chunks(2).all(is_known) {
            verdict.judge(None, || "commandline/arg".into());
        }
    }

    fn vet_interfaces(&self, xml: &DomainXml<'_>, verdict: &mut Verdict) {
        let fits = |rule: &String, name: &str| {
            rule.strip_suffix('*').map_or(rule == name, |start| name.starts_with(start))
        };
        let sources = |attribute| {
            xml.all("devices/interface/source").filter_map(move |it| it.attribute(attribute))
        };
        let displays = xml.all("devices/graphics/listen").filter_map(|it| it.attribute("network"));
        for name in sources("bridge").chain(sources("network")).chain(xml.taps()).chain(displays) {
            if !self.interfaces.iter().any(|rule| fits(rule, name)) {
                verdict.refuse(format!("{name} is not among `interfaces`"));
            }
        }
        // A macvtap joins one of the host's own cards, which no default can tell from the guests'.
        for name in sources("dev") {
            if !self.interfaces.iter().any(|rule| rule != "*" && fits(rule, name)) {
                verdict.risk(format!("{name}, its macvtap's card, is not named in `interfaces`"));
            }
        }
        for card in xml.all("devices/interface") {
            match card.attribute("type") {
                // QEMU connects for the guest to whatever the host can reach, its loopback included.
                Some("user") if !self.interfaces.iter().any(|rule| rule == "user") => {
                    verdict.risk(
                        "it has user networking, and `interfaces` does not name `user`".into(),
                    );
                }
                Some("user") => {}
                // libvirt would give that address to the host's own end.
                _ if child(card, "ip").is_some() => {
                    verdict.judge(None, || "devices/interface/ip".into())
                }
                _ => {}
            }
        }
    }

    fn vet_file(&self, file: &NamedFile, verdict: &mut Verdict) {
        let (path, shown) = (&file.path, file.path.display());
        if file.is_device {
            if !lists_device(self.devices, path) {
                verdict.risk(format!("its block device {shown} is not among `devices`"));
            }
            return;
        }
        let climbs = path.components().any(|it| it == Component::ParentDir);
        if !climbs && file.roots(self.directories).any(|root| path.starts_with(root)) {
            return;
        }
        match file.role {
            Role::Listener if !climbs && is_among_libvirts_sockets(path) => {}
            // libvirt replaces whatever is there.
            Role::Listener => verdict.risk(format!(
                "its socket {shown} is neither among libvirt's channels nor in `directories`"
            )),
            Role::Image { .. } if path.starts_with("/dev") && !path.starts_with("/dev/shm") => {
                verdict.refuse(format!(
                    "{shown} is named as a file, and is not in `directories`; a device needs type='block'"
                ));
            }
            _ if path.is_relative() => verdict.refuse(format!("{shown} is no absolute path")),
            _ => verdict
                .refuse(format!("{shown} is not in the shared storage that `directories` lists")),
        }
    }
}

/// Where libvirt and the clouds put channels. The other directories there hold monitors and flash.
fn is_among_libvirts_sockets(path: &Path) -> bool {
    const CHANNELS: [&str; 3] = [
        "/run/libvirt/qemu/channel",
        "/var/lib/libvirt/qemu/channel",
        "/var/lib/libvirt/qemu/channels",
    ];
    path.parent() == Some(Path::new("/var/lib/libvirt/qemu"))
        || CHANNELS.iter().any(|it| path.starts_with(it))
}

/// The word of the list that stands for `name`, with its marks.
fn find<'a>(words: &'a str, name: &str) -> Option<&'a str> {
    words.split(' ').find(|it| it.trim_start_matches(['~', '^']).trim_end_matches('+') == name)
}

fn vet_element(element: Node<'_, '_>, path: &str, verdict: &mut Verdict) {
    let name = element.tag_name().name();
    let is_its_row = |at: &str| at == path || at.strip_prefix("*/") == Some(name);
    let row = list::ELEMENTS.iter().find(|(at, ..)| is_its_row(at));
    let (_, attributes, children) = row.unwrap_or(&("", "", ""));
    if *children == "*" {
        for setting in element.descendants().filter(Node::is_element) {
            vet_values(setting, path, verdict);
            vet_attributes(setting, attributes, verdict);
            text::vet(setting, path, verdict);
        }
        return;
    }
    // What is in a device of an unknown kind would only repeat that.
    let is_known = vet_values(element, path, verdict);
    vet_attributes(element, attributes, verdict);
    text::vet(element, path, verdict);
    if path == "metadata" || !is_known {
        return;
    }
    let mut seen = Vec::new();
    for child in element.children().filter(Node::is_element) {
        let name = child.tag_name().name();
        let path = match (path, name) {
            ("", _) => name.into(),
            ("devices/disk/backingStore", "backingStore") => path.into(),
            ("devices/disk/backingStore", "source") => "devices/disk/source".into(),
            _ => format!("{path}/{name}"),
        };
        let word = find(children, name);
        verdict.judge(word, || path.clone());
        let Some(word) = word else { continue };
        vet_element(child, &path, verdict);
        // decant and libvirt might each read another.
        if seen.contains(&name) {
            verdict.refuse(format!("it has a second <{path}>"));
        } else if !word.ends_with('+') {
            seen.push(name);
        }
    }
}

/// Vets an element's namespace and the attributes that choose its kind. Says whether that kind is known.
fn vet_values(element: Node<'_, '_>, path: &str, verdict: &mut Verdict) -> bool {
    let name = element.tag_name().name();
    let is_qemus = path.starts_with("commandline") || path.starts_with("capabilities");
    // libvirt heeds a namespace in some places, and takes `x:type` for `type` in others.
    if element.tag_name().namespace() != is_qemus.then_some(QEMU_NAMESPACE) {
        verdict.refuse(format!("<{name}> is in a foreign namespace"));
    }
    if element.attributes().any(|it| it.namespace().is_some()) {
        verdict.refuse(format!("<{name}> has an attribute with a namespace"));
    }
    let mut is_known = true;
    for (_, rule, values) in list::VALUES.iter().filter(|(at, ..)| *at == path) {
        let attribute = rule.trim_end_matches('!');
        match element.attribute(attribute) {
            None if rule.ends_with('!') => verdict.refuse(format!("<{name}> has no `{attribute}`")),
            None => {}
            Some(value) => {
                let word = find(values, value).or(find(values, "*"));
                verdict.judge(word, || format!("{name} {attribute}='{value}'"));
                is_known &= word.is_some();
            }
        }
    }
    is_known
}

fn vet_attributes(element: Node<'_, '_>, attributes: &str, verdict: &mut Verdict) {
    let name = element.tag_name().name();
    for it in element.attributes() {
        let what = || format!("{name} {}='{}'", it.name(), it.value());
        verdict.judge(find(attributes, it.name()), what);
    }
}

/// A domain may not ask to run unconfined. libvirt writes `none` twice on a host that confines nothing.
fn vet_labels(xml: &DomainXml<'_>, verdict: &mut Verdict) {
    for label in xml.all("seclabel").filter(|it| it.attribute("type") == Some("none")) {
        if label.attribute("model") != Some("none") {
            verdict.risk("<seclabel type='none'> asks for no confinement".into());
        }
    }
}

/// With a path and no `mode`, QEMU connects to the socket that is there, and makes none of its own.
fn vet_socket_modes(xml: &DomainXml<'_>, verdict: &mut Verdict) {
    let devices = xml.all("devices").flat_map(|it| it.children());
    for device in devices.filter(|it| it.attribute("type") == Some("unix")) {
        let source = child(device, "source");
        if source.is_some_and(|it| it.has_attribute("path") && !it.has_attribute("mode")) {
            verdict.judge(None, || "source mode='connect'".into());
        }
    }
}
