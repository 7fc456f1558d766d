//! The files that a domain's XML names.

use std::path::{Path, PathBuf};

use roxmltree::Node;

use crate::DomainXml;
use crate::writer::{Edits, escaped};
use crate::xml::{child, is_named, text_of};

pub(crate) const PATH_ATTRIBUTES: [&str; 5] = ["file", "path", "socket", "template", "tty"];
const PATH_ELEMENTS: [&str; 5] = ["kernel", "initrd", "loader", "nvram", "backend"];

/// Where libvirt keeps each domain's log, as `NAME.log`.
pub const LOG_DIRECTORY: &str = "/var/log/libvirt/qemu";

/// Where libvirt keeps the state of each domain's TPM, unless its XML names a place.
pub const TPM_DIRECTORY: &str = "/var/lib/libvirt/swtpm";

/// Where libvirt keeps each domain's UEFI variables, unless its XML names a place.
pub const NVRAM_DIRECTORY: &str = "/var/lib/libvirt/qemu/nvram";
/// The same for those that are [not in flash](DomainXml::variable_store).
pub const VARSTORE_DIRECTORY: &str = "/var/lib/libvirt/qemu/varstore";

/// A file that libvirt or QEMU opens for a domain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamedFile {
    /// As the XML has it.
    pub path: PathBuf,
    /// What the domain does with it.
    pub role: Role,
    /// Whether the domain may change it.
    pub is_written: bool,
    /// Whether it is a qcow2 image, whose header can name further files.
    pub is_qcow2: bool,
    /// Whether it is a block device.
    pub is_device: bool,
    /// Whether it is the image of a `<shareable/>` disk.
    pub is_shareable: bool,
    /// Where it may be, if it is not in the shared storage.
    pub on_every_host: &'static [&'static str],
}

/// What a domain does with a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is a disk's image, or one of its backing files.
    Image {
        /// Whether the XML leaves it to the image's header to say what backs it.
        is_open_ended: bool,
    },
    /// It is a source of random numbers.
    Special,
    /// It is a socket that libvirt or QEMU makes, in place of whatever is there, or that of a vhost-user backend.
    Listener,
    /// It is a kernel, firmware or a log.
    Plain,
}

impl NamedFile {
    /// A backing file that a header names.
    pub fn backing(path: PathBuf, is_qcow2: bool) -> Self {
        let role = Role::Image { is_open_ended: true };
        let (is_written, is_device, is_shareable) = (false, false, false);
        Self { path, role, is_written, is_qcow2, is_device, is_shareable, on_every_host: &[] }
    }

    fn variables(path: PathBuf, is_qcow2: bool) -> Self {
        let (role, on_every_host) = (Role::Plain, &[NVRAM_DIRECTORY, VARSTORE_DIRECTORY]);
        Self { role, is_written: true, on_every_host, ..Self::backing(path, is_qcow2) }
    }

    /// `attribute` is `None` for the text of `element`.
    fn new(element: Node<'_, '_>, attribute: Option<&str>, path: PathBuf) -> Self {
        let plain = Self { role: Role::Plain, ..Self::backing(path, false) };
        let listener = Self { role: Role::Listener, is_written: true, ..plain.clone() };
        let parent = element.parent_element().unwrap_or(element);
        let says_qcow2 = |name| element.attribute(name) == Some("qcow2");
        let is_qcow2 = says_qcow2("format");
        match (element.tag_name().name(), attribute) {
            ("source", Some("file" | "dev")) => Self {
                is_device: attribute == Some("dev"),
                is_shareable: child(parent, "shareable").is_some(),
                role: Role::Image { is_open_ended: child(parent, "backingStore").is_none() },
                is_written: is_named(parent, "disk")
                    && child(parent, "readonly").is_none()
                    && parent.attribute("device") != Some("cdrom"),
                is_qcow2: format_of(parent) == Some("qcow2"),
                ..plain
            },
            ("loader", _) if element.attribute("readonly") == Some("yes") => {
                Self { is_qcow2, on_every_host: &["/usr/share"], ..plain }
            }
            ("nvram", Some(_)) | ("varstore", Some("template")) => {
                let is_qcow2 = is_qcow2 || says_qcow2("templateFormat");
                Self { is_qcow2, on_every_host: &["/usr/share"], ..plain }
            }
            ("nvram", None) | ("varstore", _) => Self::variables(plain.path, is_qcow2),
            ("log", _) => Self { is_written: true, on_every_host: &[LOG_DIRECTORY], ..plain },
            ("backend", _) => {
                let on_every_host = &["/dev/urandom", "/dev/random"];
                Self { role: Role::Special, on_every_host, ..plain }
            }
            (_, Some("socket")) => listener,
            ("source", Some("path"))
                if matches!(parent.attribute("type"), Some("unix" | "vhostuser")) =>
            {
                listener
            }
            ("kernel" | "initrd" | "rom" | "entry", _) => plain,
            _ => Self { is_written: true, is_qcow2, ..plain },
        }
    }

    /// The directories that it may be in, given those of the shared storage.
    pub fn roots<'a>(&self, shared: &'a [PathBuf]) -> impl Iterator<Item = &'a Path> {
        let own = self.on_every_host.iter().map(|it| -> &'a Path { Path::new(*it) });
        shared.iter().map(PathBuf::as_path).chain(own)
    }
}

impl DomainXml<'_> {
    /// Whether libvirt gave it for a domain that has a QEMU, and not for a definition.
    pub fn is_live(&self) -> bool {
        self.root().has_attribute("id")
    }

    /// Every file that it names, or leaves to libvirt to name. The list is complete only for XML that has passed vetting.
    pub fn files(&self) -> Vec<NamedFile> {
        let sections = self.root().children().filter(|it| !is_named(*it, "metadata"));
        let mut files = Vec::new();
        for element in sections.flat_map(|it| it.descendants()).filter(Node::is_element) {
            let parent = element.parent_element().unwrap_or(element);
            if PATH_ELEMENTS.contains(&element.tag_name().name()) && !is_named(parent, "tpm") {
                let path = Some(text_of(element)).filter(|it| !it.is_empty());
                files.extend(path.map(|path| NamedFile::new(element, None, path.into())));
            }
            // A network disk's socket and Ceph's configuration are vetted as servers.
            if is_named(parent, "source")
                && ["host", "config"].iter().any(|it| is_named(element, it))
            {
                continue;
            }
            // Only sanlock opens a lease's file or device, and only for a source that is trusted.
            // The same holds for running a virtiofsd.
            if is_named(parent, "lease")
                || is_named(parent, "filesystem") && is_named(element, "binary")
            {
                continue;
            }
            let is_image = is_named(element, "source")
                && (is_named(parent, "disk") || is_named(parent, "backingStore"));
            let is_path = |name| PATH_ATTRIBUTES.contains(&name) || is_image && name == "dev";
            let paths = element.attributes().filter(|it| is_path(it.name()));
            // libvirt opens a new terminal at each start, whatever the XML says of the last one.
            let is_terminal = |attribute| match (element.tag_name().name(), attribute) {
                ("console", "tty") => true,
                ("source", "path") => parent.attribute("type") == Some("pty"),
                _ => false,
            };
            // An empty drive may have `file=''`.
            let paths = paths.filter(|it| !it.value().is_empty() && !is_terminal(it.name()));
            files.extend(
                paths.map(|it| NamedFile::new(element, Some(it.name()), it.value().into())),
            );
        }
        files.extend(self.default_variables());
        files
    }

    /// The files that libvirt may choose for UEFI variables whose path is left out. Which of them
    /// depends on the host's firmware.
    fn default_variables(&self) -> Vec<NamedFile> {
        if self.has("os/varstore") {
            let default = |name| format!("{VARSTORE_DIRECTORY}/{name}.json").into();
            let name = self.all("name").next().filter(|_| self.variable_store().is_none());
            return Vec::from_iter(
                name.map(|it| NamedFile::variables(default(text_of(it)), false)),
            );
        }
        let says = |path, name, value| self.all(path).any(|it| it.attribute(name) == Some(value));
        let may_have = self.has("os/nvram")
            || says("os", "firmware", "efi")
            || says("os/loader", "type", "pflash");
        let is_named =
            self.has("os/nvram/source") || self.all("os/nvram").any(|it| !text_of(it).is_empty());
        if !may_have || is_named || says("os/loader", "stateless", "yes") {
            return Vec::new();
        }
        let choices = |name| {
            [("fd", false), ("qcow2", true)].map(|(suffix, is_qcow2)| {
                let path = format!("{NVRAM_DIRECTORY}/{name}_VARS.{suffix}");
                NamedFile::variables(path.into(), is_qcow2)
            })
        };
        self.all("name").map(text_of).flat_map(choices).collect()
    }

    /// The files that QEMU maps as a device's memory, such as an NVDIMM's. A migration takes that for
    /// RAM, so its destination writes each page to the file as it comes.
    pub fn mapped_files(&self) -> Vec<PathBuf> {
        let named = self.all("devices/memory/source/path").chain(self.all("devices/pstore/path"));
        // libvirt migrates no other role.
        let masters = self.all("devices/shmem").filter(|it| it.attribute("role") == Some("master"));
        let shared =
            masters.filter_map(|it| Some(Path::new("/dev/shm").join(it.attribute("name")?)));
        named.map(|it| text_of(it).into()).chain(shared).collect()
    }

    /// The files other than disks that a migration's destination overwrites: those with the guest's state,
    /// and what character devices write to. The XML need not have passed vetting.
    pub fn overwritten_files(&self) -> Vec<PathBuf> {
        let mut files = self.state_files();
        files.extend(self.default_variables().into_iter().map(|it| it.path));
        files.extend(self.outputs().map(|it| it.0));
        files
    }

    /// Those of them whose contents are lost by that, unless they are mapped as memory.
    pub fn replaced_files(&self) -> Vec<PathBuf> {
        let (mut files, mapped) = (self.state_files(), self.mapped_files());
        files.retain(|it| !mapped.contains(it));
        files.extend(self.default_variables().into_iter().map(|it| it.path));
        files.extend(self.outputs().filter(|it| !it.1).map(|it| it.0));
        files
    }

    /// The files that character devices write to, and whether each is appended to.
    fn outputs(&self) -> impl Iterator<Item = (PathBuf, bool)> {
        self.output_elements().map(|(it, path)| (path.into(), is_appended(it)))
    }

    pub(crate) fn output_elements(&self) -> impl Iterator<Item = (Node<'_, '_>, &str)> {
        self.all("devices").flat_map(|it| it.descendants()).filter_map(|it| {
            let path = match (it.tag_name().name(), it.parent()?.attribute("type")) {
                ("log", _) => it.attribute("file"),
                ("source", Some("file")) => it.attribute("path"),
                _ => None,
            };
            // Any number of domains may write to `/dev/null`.
            let path = path.filter(|it| it.starts_with('/') && !it.starts_with("/dev/"))?;
            Some((it, path))
        })
    }

    /// The files other than disks that hold the guest's state: those that are mapped, UEFI variables, and a TPM's.
    pub fn state_files(&self) -> Vec<PathBuf> {
        let is_written = |it: &Node<'_, '_>| {
            it.attribute("type") == Some("pflash") && it.attribute("readonly") != Some("yes")
        };
        let flash = self.all("os/nvram").chain(self.all("os/loader").filter(is_written));
        let nvram = self.all("os/nvram/source");
        let nvram = nvram.filter_map(|it| it.attribute("file").or(it.attribute("dev")));
        let tpm = self.all("devices/tpm/backend/source").filter_map(|it| it.attribute("path"));
        let named = nvram.chain(tpm).map(PathBuf::from).chain(self.variable_store());
        let files = flash.map(|it| text_of(it).into()).chain(named).chain(self.mapped_files());
        files.filter(|it: &PathBuf| it.is_absolute()).collect()
    }

    /// The file in which swtpm keeps an emulated TPM's permanent state, and which it replaces at each change.
    /// `None` too if the XML gives it one file for all its state.
    pub fn tpm_file(&self) -> Option<PathBuf> {
        let mut backends = self.all("devices/tpm/backend");
        let backend = backends.find(|it| it.attribute("type") == Some("emulator"))?;
        let (version, file) = match backend.attribute("version") {
            Some("1.2") => ("tpm1.2", "tpm-00.permall"),
            _ => ("tpm2", "tpm2-00.permall"),
        };
        let directory = match child(backend, "source") {
            Some(source) if source.attribute("type") != Some("dir") => return None,
            Some(source) => source.attribute("path")?.into(),
            None => {
                Path::new(TPM_DIRECTORY).join(self.domain().ok()?.uuid.to_string()).join(version)
            }
        };
        Some(directory.join(file))
    }

    /// The XML with each disk's backing chain written out to its end, so that libvirt reads no
    /// image's header. `backing_of` gives the files below a qcow2 image that is open-ended, or `None`
    /// if it may stay so. A chain that ends on the network or in a pool stays as it is, since nothing has
    /// read that header.
    pub fn with_closed_chains<'a>(
        &self,
        backing_of: impl Fn(&Path) -> Option<&'a [NamedFile]>,
    ) -> String {
        let mut edits = Edits::default();
        for disk in self.all("devices/disk") {
            let chain = std::iter::successors(Some(disk), |it| child(*it, "backingStore"));
            let last = chain.last().unwrap_or(disk);
            let path = |name| child(last, "source")?.attribute(name).filter(|it| !it.is_empty());
            let Some(file) = path("file").or(path("dev")) else { continue };
            let is_qcow2 = format_of(last) == Some("qcow2");
            let backing = if is_qcow2 { backing_of(Path::new(file)) } else { Some(&[][..]) };
            let Some(backing) = backing else { continue };
            for image in backing {
                let format = if image.is_qcow2 { "qcow2" } else { "raw" };
                let file = escaped(&image.path.to_string_lossy());
                let (kind, attribute) =
                    if image.is_device { ("block", "dev") } else { ("file", "file") };
                let start = format!(
                    "<backingStore type='{kind}'><format type='{format}'/><source {attribute}='{file}'/>"
                );
                edits.append(last, &start);
            }
            edits.append(last, "<backingStore/>");
            edits.append(last, &"</backingStore>".repeat(backing.len()));
        }
        edits.write(self.root())
    }
}

/// The format of a `<disk>` or a `<backingStore>`.
pub(crate) fn format_of<'a>(image: Node<'a, '_>) -> Option<&'a str> {
    child(image, if is_named(image, "disk") { "driver" } else { "format" })?.attribute("type")
}

fn is_appended(output: roxmltree::Node<'_, '_>) -> bool {
    output.attribute("append") == Some("on")
}
