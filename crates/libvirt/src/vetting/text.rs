//! The characters in a domain's text and attributes that can become more than text.
//!
//! libvirt makes paths of some names, such as a channel's, and replaces what it finds there. It also
//! pastes some values into QEMU's options, where a comma begins another option. So a `/` or a `,` may
//! stand only where it is known to do neither.

use roxmltree::Node;

use super::verdict::Verdict;
use crate::DomainXml;
use crate::files::PATH_ATTRIBUTES;
use crate::xml::text_of;

/// Text that libvirt only keeps, or gives to QEMU whole: as one argument, escaped, or in JSON.
/// Those that are paths are vetted as files too.
const FREE_TEXTS: [&str; 19] = [
    "name",
    "title",
    "description",
    "metadata",
    "sysinfo",
    "blkiotune/device",
    "os/kernel",
    "os/cmdline",
    "os/loader",
    "os/nvram",
    "seclabel/label",
    "seclabel/imagelabel",
    "devices/emulator",
    "devices/disk/serial",
    "devices/disk/vendor",
    "devices/disk/product",
    "devices/disk/iotune",
    "devices/lease/key",
    "devices/rng/backend",
];

/// Attributes that QEMU's command line never has, or has whole.
const FREE_ATTRIBUTES: [&str; 4] = ["passwd", "value", "usage", "rendernode"];

/// Attributes that libvirt parses as lists of numbers.
const NUMBER_LISTS: [&str; 5] = ["cpuset", "nodeset", "cpus", "vcpus", "iothreads"];

/// Vets the attributes and the own text of an element. `path` is that of its row in the list.
pub(super) fn vet(element: Node<'_, '_>, path: &str, verdict: &mut Verdict) {
    let name = element.tag_name().name();
    let is_firmware_entry =
        path == "sysinfo" && element.ancestors().any(|it| it.attribute("type") == Some("fwcfg"));
    for attribute in element.attributes() {
        let (key, value) = (attribute.name(), attribute.value());
        let is_free = PATH_ATTRIBUTES.contains(&key)
            || FREE_ATTRIBUTES.contains(&key)
            || is_firmware_entry && key == "name"
            || key == "timezone" && is_time_zone(value)
            || path.starts_with("devices/filesystem/") && key == "dir"
            || path == "devices/disk/source" && ["dev", "name"].contains(&key);
        if value.contains('/') && !is_free {
            verdict.refuse(format!("<{name}> has a `/` in its `{key}`"));
        }
        // A feature's `value`, such as Hyper-V's vendor, goes into `-cpu`.
        let is_escaped = is_free && !is_firmware_entry && path != "features";
        if value.contains(',') && !is_escaped && !NUMBER_LISTS.contains(&key) {
            verdict.risk(format!("<{name}> has a `,` in its `{key}`, which gives QEMU options"));
        }
    }

    let text =
        String::from_iter(element.children().filter(Node::is_text).filter_map(|it| it.text()));
    let (text, forbidden): (_, &[&str]) = match path {
        // QEMU reads two commas as one that is text.
        _ if is_firmware_entry => (text_of(element).replace(",,", ""), &[","]),
        // For a Multiboot kernel QEMU reads this as a list of files, each with its arguments.
        "os/initrd" => (text, &[",", " "]),
        "resource/partition" => (text, &[".."]),
        _ if FREE_TEXTS.contains(&path) => return,
        _ => (text, &[",", "/"]),
    };
    if let Some(found) = forbidden.iter().find(|it| text.contains(**it)) {
        verdict.risk(format!("<{name}> has a `{found}`, which can name a file of this host's"));
    }
}

/// A time zone becomes QEMU's `TZ`, which can also name any file.
fn is_time_zone(value: &str) -> bool {
    !value.starts_with(['/', ':']) && !value.contains("..")
}

impl DomainXml<'_> {
    /// Refuses a name that is no file's name. libvirt names directories after a domain, and empties them.
    pub fn check_name(&self) -> Result<(), String> {
        let is_path = |name: &String| name.contains('/') || [".", ".."].contains(&name.as_str());
        self.all("name").map(text_of).find(is_path).map_or(Ok(()), |name| {
            Err(format!(
                "libvirt takes the name `{name}` for a path, and would delete other domains' \
                 files there; give the domain another name"
            ))
        })
    }
}
