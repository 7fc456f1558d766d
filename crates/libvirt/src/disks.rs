//! The files and devices behind a domain's disks.

use std::net::IpAddr;
use std::ops::Range;
use std::path::PathBuf;

use roxmltree::{Document, Node};

use crate::message::Procedure;
use crate::network_disks::NetworkImage;
use crate::writer::Edits;
use crate::xdr::{Decoder, Encoder};
use crate::xml::has_io_thread;
use crate::{Connection, Domain, DomainXml, Error};

const GET_XML_DESC: Procedure = Procedure::remote(14);
const POOL_REFRESH: Procedure = Procedure::remote(83);
const POOL_LOOKUP_BY_NAME: Procedure = Procedure::remote(84);
const POOL_GET_XML_DESC: Procedure = Procedure::remote(88);
const VOL_LOOKUP_BY_NAME: Procedure = Procedure::remote(95);
const VOL_GET_PATH: Procedure = Procedure::remote(100);
const GET_LIB_VERSION: Procedure = Procedure::remote(157);
const LIST_ALL_DOMAINS: Procedure = Procedure::remote(273);

/// These libvirts may parse only 31 levels of JSON. The first is the first to use json-c, and 12.8 is known to
/// parse more. See `journal/bug-long-chain-breaks-the-monitor.md`.
const SHALLOW_VERSIONS: Range<u64> = 10_008_000..12_008_000;

/// `query-block` takes 10 of those for an image with bitmaps. One is left for a snapshot just after the check.
const SHALLOW_DEPTH: usize = 20;

/// For any other libvirt. decant's own parser takes 128 levels.
const MAX_DEPTH: usize = 100;

/// One `<disk>`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disk {
    /// Its name in the guest, such as `vda`.
    pub target: String,
    /// libvirt's name for its device, in a running domain.
    pub alias: String,
    /// Its image's format.
    pub format: String,
    /// Whether the guest may write it.
    pub is_writable: bool,
    /// Whether other guests may write it too.
    pub is_shareable: bool,
    /// Whether it is a medium that is only read, and that a migration ejects if the destination lacks it.
    pub is_optional: bool,
    /// Whether QEMU ignores every flush (`cache='unsafe'`).
    pub ignores_flushes: bool,
    /// Whether QEMU opens it with `O_DIRECT` (`cache='none'` or `'directsync'`).
    pub bypasses_cache: bool,
    /// Whether QEMU may punch holes in its image (`discard='unmap'`).
    pub discards: bool,
    /// Whether a read from its backing files is written to its own image (`copy_on_read='on'`).
    pub copies_on_read: bool,
    /// Whether its own image has `<encryption>`.
    pub is_encrypted: bool,
    /// Whether one of its backing images has.
    pub has_encrypted_base: bool,
    /// Its own image, unless that is on the network or the drive is empty.
    pub image: Option<Source>,
    /// Its backing files, and the external data files of all its images.
    pub below: Vec<Source>,
    /// The format of each of its backing images, from the top down.
    pub backing_formats: Vec<String>,
    /// Its images that QEMU itself reaches over the network, from the top down.
    pub on_network: Vec<NetworkImage>,
    /// The addresses among its sources that lead to another server on each host, such as a socket's.
    pub local_servers: Vec<String>,
    /// The pools whose volumes QEMU itself reaches over the network, at servers that the XML does not name.
    pub direct_pools: Vec<String>,
    /// Its sources, by the numbers that libvirt gives them in a running domain, and never gives again.
    pub numbered: Vec<(u32, Source)>,
    /// Its own image's external data file.
    data_file: Option<Source>,
    /// Whether its own image has one, be that on the network.
    pub has_data_file: bool,
    /// Whether its own image is only a part of its file or device.
    pub is_slice: bool,
    /// Where its own image begins within its file or device, if it is a slice of that.
    pub offset: u64,
    /// Whose I/O thread serves it, if any does.
    pub io_thread: Option<IoThread>,
    /// Whether each of its guest's writes is known to pass through QEMU's block layer, where bitmaps and
    /// mirrors see it. A LUN's go straight to its device, and a vhost-user disk's to its backend.
    pub is_emulated: bool,
    /// How many images and filters lie on its lowest image.
    pub depth: usize,
}

/// Whose I/O thread serves a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoThread {
    /// Its own, which leaves it to QEMU's main thread while the guest is paused.
    Own,
    /// Its SCSI controller's, which never does.
    Controller,
}

impl IoThread {
    /// Of a `<disk>`. One with no address yet may get any controller of its bus.
    fn of(disk: Node<'_, '_>) -> Option<Self> {
        let attribute = |element, name| children(disk, element).find_map(|it| it.attribute(name));
        let index = attribute("address", "controller");
        let serves_it = |controller: Node<'_, '_>| {
            controller.attribute("type") == attribute("target", "bus")
                && (index.is_none() || controller.attribute("index") == index)
                && has_io_thread(controller)
        };
        match has_io_thread(disk) {
            true => Some(Self::Own),
            false => {
                children(disk.parent()?, "controller").any(serves_it).then_some(Self::Controller)
            }
        }
    }
}

/// Where an image is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    /// In a file.
    File(PathBuf),
    /// On a block device.
    Device(PathBuf),
    /// In a storage pool. These are the pool's name and the volume's.
    Volume(String, String),
}

impl Disk {
    /// The disks in a domain's XML.
    pub fn all_in(xml: &str) -> Result<Vec<Self>, Error> {
        let document = Document::parse(xml).map_err(|error| Error::Xml(error.to_string()))?;
        let devices = children(document.root_element(), "devices");
        Ok(devices.flat_map(|it| children(it, "disk")).map(Self::read).collect())
    }

    fn read(disk: Node<'_, '_>) -> Self {
        let attribute = |element, name| children(disk, element).find_map(|it| it.attribute(name));
        let own = children(disk, "source").next();
        // A `<mirror>` is not the disk yet, and an NVRAM's `<source>` is elsewhere.
        let chains = children(disk, "source").chain(children(disk, "backingStore"));
        let sources = chains.flat_map(|it| it.descendants()).filter(|it| it.has_tag_name("source"));
        let numbered = |source: Node<'_, '_>| {
            let index = source.attribute("index").or(source.parent()?.attribute("index"))?;
            index.parse().ok().zip(Source::read(source))
        };
        let copies_on_read = attribute("driver", "copy_on_read") == Some("on");
        Self {
            copies_on_read,
            on_network: sources.clone().filter_map(NetworkImage::read).collect(),
            local_servers: sources.clone().filter_map(local_server).collect(),
            direct_pools: (sources.clone().filter(|it| it.attribute("mode") == Some("direct")))
                .filter_map(|it| it.attribute("pool").map(String::from))
                .collect(),
            numbered: sources.clone().filter_map(numbered).collect(),
            target: attribute("target", "dev").unwrap_or_default().into(),
            alias: attribute("alias", "name").unwrap_or_default().into(),
            format: attribute("driver", "type").unwrap_or("raw").into(),
            is_writable: children(disk, "readonly").next().is_none(),
            is_shareable: children(disk, "shareable").next().is_some(),
            is_optional: is_optional(disk),
            ignores_flushes: attribute("driver", "cache") == Some("unsafe"),
            bypasses_cache: matches!(attribute("driver", "cache"), Some("none" | "directsync")),
            discards: attribute("driver", "discard") == Some("unmap"),
            is_encrypted: (own.into_iter().chain([disk]))
                .any(|it| children(it, "encryption").next().is_some()),
            has_encrypted_base: (children(disk, "backingStore").flat_map(|it| it.descendants()))
                .any(|it| it.has_tag_name("encryption")),
            image: own.and_then(Source::read),
            backing_formats: (children(disk, "backingStore").flat_map(|it| it.descendants()))
                .filter(|it| it.has_tag_name("backingStore"))
                .filter_map(|it| Some(children(it, "format").next()?.attribute("type")?.into()))
                .collect(),
            data_file: (own.into_iter().flat_map(|it| children(it, "dataStore")))
                .flat_map(|it| children(it, "source"))
                .find_map(Source::read),
            has_data_file: own.is_some_and(|it| children(it, "dataStore").next().is_some()),
            is_slice: own.is_some_and(|source| children(source, "slices").next().is_some()),
            offset: (own.into_iter().flat_map(|it| children(it, "slices")))
                .flat_map(|it| children(it, "slice"))
                .find_map(|it| it.attribute("offset")?.parse().ok())
                .unwrap_or(0),
            io_thread: IoThread::of(disk),
            is_emulated: matches!(
                disk.attribute("device"),
                None | Some("disk" | "cdrom" | "floppy")
            ) && matches!(
                disk.attribute("type"),
                None | Some("file" | "block" | "volume" | "network" | "nvme" | "vhostvdpa")
            ),
            depth: (disk.descendants().filter(|node| node.has_attribute("type")))
                .filter(|node| node.has_tag_name("backingStore"))
                .count()
                + disk.descendants().filter(|node| node.has_tag_name("throttlefilter")).count()
                + usize::from(copies_on_read),
            below: sources.filter(|it| Some(*it) != own).filter_map(Source::read).collect(),
        }
    }

    /// Whether the guest's writes go to that one of its [sources](Self::sources).
    pub fn writes_to(&self, source: &Source) -> bool {
        self.is_writable && self.image.iter().chain(&self.data_file).any(|it| it == source)
    }

    /// Its image, and then those below.
    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        self.image.iter().chain(&self.below)
    }
}

impl DomainXml<'_> {
    /// Its disks.
    pub fn disks(&self) -> Vec<Disk> {
        self.all("devices/disk").map(Disk::read).collect()
    }

    /// The XML with an empty drive for each optional medium that is among `files`.
    pub fn with_ejected(&self, files: &[PathBuf]) -> String {
        let mut edits = Edits::default();
        for disk in self.all("devices/disk").filter(|disk| is_optional(*disk)) {
            for source in children(disk, "source") {
                if matches!(Source::read(source), Some(Source::File(file)) if files.contains(&file))
                {
                    edits.remove_attribute(source, "file");
                    edits.remove(children(disk, "backingStore"));
                }
            }
        }
        edits.write(self.root())
    }
}

/// libvirt would also leave out a whole disk, but only as a domain boots.
fn is_optional(disk: Node<'_, '_>) -> bool {
    let policy = children(disk, "source").find_map(|source| source.attribute("startupPolicy"));
    matches!(disk.attribute("device"), Some("cdrom" | "floppy"))
        && matches!(policy, Some("optional" | "requisite"))
        && children(disk, "readonly").next().is_some()
}

impl Source {
    fn read(source: Node<'_, '_>) -> Option<Self> {
        let path = |name| source.attribute(name).filter(|it| !it.is_empty()).map(PathBuf::from);
        // With `direct`, QEMU itself speaks iSCSI.
        let volume = (source.attribute("pool").zip(source.attribute("volume")))
            .filter(|_| source.attribute("mode") != Some("direct"));
        (volume.map(|(pool, name)| Self::Volume(pool.into(), name.into())))
            .or(path("file").map(Self::File))
            .or(path("dev").map(Self::Device))
    }
}

impl Connection {
    /// A domain's disks, as they are now or in its definition.
    ///
    /// The XML for a migration would leave out the backing files that libvirt found in headers.
    pub fn disks(&mut self, domain: &Domain, of_definition: bool) -> Result<Vec<Disk>, Error> {
        Disk::all_in(&self.machine_xml(domain, of_definition)?)
    }

    /// A domain's XML, [without its owner's notes](without_notes).
    pub fn machine_xml(&mut self, domain: &Domain, of_definition: bool) -> Result<String, Error> {
        const INACTIVE: u32 = 2;
        let flags = if of_definition { INACTIVE } else { 0 };
        let reply = self.call(GET_XML_DESC, domain.encode().u32(flags))?;
        Ok(without_notes(Decoder::new(&reply).string()?))
    }

    /// Every domain, whether or not it has a QEMU.
    pub fn all_domains(&mut self) -> Result<Vec<Domain>, Error> {
        let reply = self.call(LIST_ALL_DOMAINS, Encoder::default().u32(1).u32(0))?;
        Ok(Decoder::new(&reply).array(Domain::decode)?)
    }

    /// An image's path on this host. A volume on the network has none.
    pub fn path_of(&mut self, source: &Source) -> Result<Option<PathBuf>, Error> {
        let (pool, name) = match source {
            Source::File(path) | Source::Device(path) => return Ok(Some(path.clone())),
            Source::Volume(pool, name) => (pool, name),
        };
        // Each reply is a handle, encoded as the next call takes it.
        let pool = self.call(POOL_LOOKUP_BY_NAME, Encoder::default().bytes(pool))?;
        let volume = self.call(VOL_LOOKUP_BY_NAME, Encoder::default().fixed(&pool).bytes(name))?;
        let path = self.call(VOL_GET_PATH, Encoder::default().fixed(&volume))?;
        Ok(Some(PathBuf::from(Decoder::new(&path).string()?)).filter(|it| it.is_absolute()))
    }

    /// The directory of a pool whose volumes are files.
    pub fn pool_directory(&mut self, pool: &str) -> Result<Option<PathBuf>, Error> {
        let pool = self.call(POOL_LOOKUP_BY_NAME, Encoder::default().bytes(pool))?;
        let reply = self.call(POOL_GET_XML_DESC, Encoder::default().fixed(&pool).u32(0))?;
        let xml = Decoder::new(&reply).string()?;
        let document = Document::parse(&xml).map_err(|error| Error::Xml(error.to_string()))?;
        let pool = document.root_element();
        let path = children(pool, "target").flat_map(|it| children(it, "path")).next();
        let has_files = matches!(pool.attribute("type"), Some("dir" | "fs"));
        Ok(path.and_then(|it| it.text()).filter(|_| has_files).map(PathBuf::from))
    }

    /// Has libvirt look again at which volumes a pool has.
    pub fn refresh_pool(&mut self, pool: &str) -> Result<(), Error> {
        let pool = self.call(POOL_LOOKUP_BY_NAME, Encoder::default().bytes(pool))?;
        self.call(POOL_REFRESH, Encoder::default().fixed(&pool).u32(0)).map(drop)
    }

    /// Whether a migration takes `migrate_disks_detect_zeroes`, which came in libvirt 10.9.
    pub fn can_detect_zeroes(&mut self) -> Result<bool, Error> {
        Ok(self.library_version()? >= 10_009_000)
    }

    /// Whether Prepare makes a slice of a larger device for a plain raw disk, which came in libvirt 10.0.
    pub fn can_slice_devices(&mut self) -> Result<bool, Error> {
        Ok(self.library_version()? >= 10_000_000)
    }

    /// Why QEMU must not be asked about that domain's disks, if so. Its reply nests one level for each image
    /// of a chain, and libvirt closes a domain's monitor for good at a reply that is too deep for it.
    pub fn why_chain_too_long(&mut self, domain: &Domain) -> Result<Option<String>, Error> {
        let deepest = self.disks(domain, false)?.into_iter().max_by_key(|disk| disk.depth);
        let Some(Disk { target, depth, .. }) = deepest.filter(|disk| disk.depth > SHALLOW_DEPTH)
        else {
            return Ok(None);
        };
        let is_shallow = SHALLOW_VERSIONS.contains(&self.library_version()?);
        let limit = if is_shallow { SHALLOW_DEPTH } else { MAX_DEPTH };
        Ok((depth > limit).then(|| {
            format!(
                "its disk {target} has a chain of {depth} backing images and filters, and this \
                 libvirt can lose a domain's monitor at more than {limit}; shorten it with \
                 `virsh blockcommit` or `blockpull`"
            )
        }))
    }

    fn library_version(&mut self) -> Result<u64, Error> {
        Ok(Decoder::new(&self.call(GET_LIB_VERSION, Encoder::default())?).u64()?)
    }
}

/// An XML that libvirt has written, without its owner's notes. libvirt takes and gives back notes that no
/// strict parser reads, such as metadata with an undeclared prefix.
pub fn without_notes(mut xml: String) -> String {
    // libvirt escapes every `<` outside the metadata, so that goes first.
    for note in ["metadata", "description", "title"] {
        let end_tag = format!("</{note}>");
        if let Some(start) = xml.find(&format!("\n  <{note}"))
            && let Some(length) = xml[start..].rfind(&end_tag)
        {
            xml.drain(start..start + length + end_tag.len());
        }
    }
    // A name or a path may hold a control character too.
    xml.replace(|it: char| it.is_ascii_control() && !"\t\n\r".contains(it), "\u{fffd}")
}

/// The address in a `<source>` that is no file, if each host would find something of its own there.
fn local_server(source: Node<'_, '_>) -> Option<String> {
    match source.parent()?.attribute("type") {
        Some("vhostuser") => return source.attribute("path").map(String::from),
        Some("dir") => return source.attribute("dir").map(String::from),
        Some("nvme") => return Some("nvme".into()),
        _ => {}
    }
    // Any host's daemon of these only tells where in its cluster a volume is.
    if matches!(source.attribute("protocol")?, "gluster" | "sheepdog") {
        return None;
    }
    let address = |host: Node<'_, '_>| match (host.attribute("socket"), host.attribute("name")) {
        (Some(socket), _) => Some(socket.to_owned()),
        (None, Some(name)) if is_loopback(name) => Some(match host.attribute("port") {
            Some(port) => format!("{name}:{port}"),
            None => name.into(),
        }),
        _ => None,
    };
    // One monitor of Ceph's that all hosts reach names the cluster.
    children(source, "host").map(address).collect::<Option<Vec<_>>>()?.into_iter().next()
}

/// Whether that name or address leads each host to itself.
fn is_loopback(host: &str) -> bool {
    match host.trim_matches(['[', ']']).parse::<IpAddr>().map(|it| it.to_canonical()) {
        Ok(address) => address.is_loopback() || address.is_unspecified(),
        Err(_) => {
            const NAMES: [&str; 5] =
                ["localhost", "localhost4", "localhost6", "ip6-localhost", "ip6-loopback"];
            host.to_ascii_lowercase().split('.').any(|label| NAMES.contains(&label))
        }
    }
}

fn children<'a, 'input>(
    node: Node<'a, 'input>,
    name: &'static str,
) -> impl Iterator<Item = Node<'a, 'input>> + Clone {
    node.children().filter(move |it| it.has_tag_name(name))
}
