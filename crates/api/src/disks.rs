//! How a destination proves, before anything is started there, that it has the source's disks.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{MigrationId, VmSpec};

/// How a refusal of a VM's disks begins. No other way of moving that VM there is safe either.
pub const REFUSAL: &str = "its disks cannot go there";

/// A file or a device that a VM has open: a disk, or one of a disk's backing files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Image {
    /// The path by which the destination's VMM will open it, or the name of an image on the network.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// Set if that path comes from one of libvirt's storage pools.
    pub volume: Option<Volume>,
    /// Whether only a domain's definition names it, so that no QEMU has it open.
    #[serde(default)]
    pub only_defined: bool,
    /// Whether it is a medium that a destination may lack, by its drive's `startupPolicy`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_optional: bool,
    /// What the destination must find there.
    pub expected: Expected,
    /// The sound bitmaps that the source will store in it, each as `TARGET/NAME`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bitmaps: Vec<String>,
    /// Those that are marked as in use already, as after a crash.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub broken_bitmaps: Vec<String>,
}

impl Image {
    /// One that is in no pool, that a QEMU has open, and that has no bitmaps.
    pub fn new(path: PathBuf, expected: Expected) -> Self {
        let (bitmaps, broken_bitmaps) = Default::default();
        Self {
            path,
            volume: None,
            only_defined: false,
            is_optional: false,
            expected,
            bitmaps,
            broken_bitmaps,
        }
    }
}

/// The path of a marker beside an image.
pub fn marker_path(image: &Path, marker: u32) -> PathBuf {
    image.with_file_name(format!(".decant-{marker:08x}"))
}

/// A volume in one of libvirt's storage pools.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Volume {
    /// The pool's name.
    pub pool: String,
    /// The volume's name.
    pub name: String,
}

/// What a destination must find at an image's path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Expected {
    /// A file of this name, in the directory where the source has just made an empty file.
    Marked {
        /// The image's name, once links have been followed.
        name: String,
        /// The number in the empty file's name.
        marker: u32,
        /// A byte that the source has just locked, in a qcow2 image that the VM writes to.
        lock: Option<u64>,
        /// The file's size, unless the VM can make it grow.
        bytes: Option<u64>,
    },
    /// A file in a directory that the source cannot write to.
    Unmarked {
        /// A byte that the source has just locked, far beyond the file's end. It is the proof.
        lock: Option<u64>,
        /// The file system's type, the inode's number and its birth time, on a network file system.
        /// A replica has the same, so this will do only where the operator vouches for the storage.
        inode: Option<String>,
        /// The file's size, unless the VM can make it grow.
        bytes: Option<u64>,
    },
    /// A block device.
    Device {
        /// Its world-wide name, or those of the devices below it.
        id: String,
        /// Its size.
        bytes: u64,
        /// For each name in `id` that other devices can have too: the iSCSI targets and portals that
        /// serve it. Both hosts must have one of them.
        #[serde(default)]
        servers: BTreeMap<String, BTreeSet<String>>,
        /// The machines that the source reaches at those portals.
        #[serde(default)]
        peers: Vec<Peer>,
    },
    /// An image that QEMU itself reaches over the network.
    Served(ServedImage),
    /// The host's own copy of a file that the VM only reads, with the same contents.
    Identical {
        /// The SHA-256 of the whole file, in hexadecimal.
        sha256: String,
        /// All of a small file, in Base64, for a destination that has only a blank one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        contents: Option<String>,
    },
    /// A place that holds nobody else's data, since the disk will be copied into it.
    Vacant {
        /// The disk's format.
        format: String,
        /// The disk's size as the guest sees it.
        bytes: u64,
        /// The space that a thin copy will take. Without it, the copy takes all of `bytes`.
        #[serde(default)]
        thin_bytes: Option<u64>,
        /// How that was counted, and how to make the copy. A source of 0.4.0 does not say.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        allocation: Option<Allocation>,
        /// Whether its image is encrypted, so that only someone with the key can make the place.
        #[serde(default)]
        is_encrypted: bool,
        /// How to know the source's own file or device, which a copy onto itself would erase.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(no_recursion)]
        original: Option<Box<Expected>>,
        /// Whether that is a device which was seen to hold data, so that no blank one can be it.
        #[serde(default)]
        original_holds_data: bool,
        /// The disk's backing files, which the copy may leave out if the destination has them too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        base: Option<Base>,
        /// Whether the copy has all that the guest sees, and must not lie on a backing file that the
        /// proxy's caller has chosen.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_flat: bool,
        /// What the header at the place may name, unless both the XML and the definition list the chain.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        below: Option<Below>,
        /// Whether libvirt makes a flat copy and brings no definition, so that the destination's own must
        /// list no backing file for it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        meets_own_definition: bool,
        /// Whether the source can seed the copy by the engine's streams, and so make use of an older one.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        can_seed: bool,
        /// The completed moves that have brought the disk to the source, the latest first. The guest has outgrown
        /// what they have left behind.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        lineage: Vec<MigrationId>,
    },
}

/// How a disk's data is allocated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Allocation {
    /// The unit in which `thin_bytes` counts its data.
    pub unit_bytes: u64,
    /// Whether the disk is a slice, whose place may be larger.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_slice: bool,
    /// The options for a new qcow2 copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub qcow2: Option<Qcow2Options>,
}

/// The options that a qcow2 image was made with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Qcow2Options {
    /// Its `cluster_size`.
    pub cluster_bytes: u64,
    /// Its `extended_l2`.
    pub has_subclusters: bool,
    /// Its `refcount_bits`.
    pub refcount_bits: u8,
    /// Whether its `compression_type` is `zstd`.
    pub uses_zstd: bool,
}

impl Qcow2Options {
    /// The least that a write allocates.
    pub fn unit_bytes(&self) -> u64 {
        if self.has_subclusters { self.cluster_bytes / 32 } else { self.cluster_bytes }
    }
}

/// Where a disk has data: the start and the end of each range, in order. It is only a hint.
pub type Outline = Vec<[u64; 2]>;

/// An RBD image, an iSCSI LUN or an NBD export, as the source's QEMU has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServedImage {
    /// Its disk's name in the guest, such as `vda`.
    pub target: String,
    /// Whether it is that disk's own image, and not one below that.
    pub is_top: bool,
    /// Its protocol and its name on the source, such as `rbd:vms/web`.
    pub name: String,
    /// Where the destination's QEMU will look for it.
    pub there: Location,
    /// The addresses that the source has for the servers in its own XML.
    #[schema(value_type = Vec<String>)]
    pub resolved: Vec<IpAddr>,
    /// The machines that the source's QEMU is connected to for it. For RBD these are OSDs.
    pub peers: Vec<Peer>,
    /// Its size, unless the VM can make it grow.
    pub bytes: Option<u64>,
    /// Whether the source will prove in the pause that the destination's QEMU has this very image.
    #[serde(default)]
    pub is_proven: bool,
    /// Set by a source that means to copy the disk `there`, which is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub copy: Option<Box<serde_json::Value>>,
}

/// As whom QEMU asks a server for an image.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Login {
    /// The user of Ceph or CHAP.
    pub user: Option<String>,
    /// The UUID or the usage of libvirt's secret for that user.
    pub secret: Option<String>,
    /// The iSCSI initiator's name.
    pub initiator: Option<String>,
}

/// Where a domain's XML has an image on the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Location {
    /// The protocol, such as `rbd`.
    pub protocol: String,
    /// The pool and image, the target and LUN, or the export.
    pub name: String,
    /// Whom QEMU asks for it.
    pub servers: Vec<Server>,
}

impl Location {
    /// Whether both ask their servers for the same image.
    pub fn is_same_name(&self, other: &Self) -> bool {
        self.protocol == other.protocol && self.name == other.name
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.protocol, self.name)
    }
}

/// A storage server, as a domain's XML has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Server {
    /// A name or an address. Or a path: that of a socket, or of the configuration that lists Ceph's monitors.
    pub host: String,
    /// The port, if the XML has one.
    pub port: Option<u16>,
}

impl Server {
    /// The server that a socket or a configuration file leads to.
    pub fn at_path(path: &str) -> Self {
        Self { host: path.into(), port: None }
    }

    /// Whether it is known only by a path.
    pub fn is_path(&self) -> bool {
        self.host.starts_with('/')
    }

    /// Whether `list` has it, with its port or without one.
    pub fn is_among(&self, list: &[String]) -> bool {
        list.contains(&self.host) || list.contains(&self.to_string())
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.host)?;
        self.port.map_or(Ok(()), |port| write!(f, ":{port}"))
    }
}

/// The machine that a host reaches at an address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    /// The address and port.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// Set if the address is that host's own, or link-local. It tells that host from every other.
    pub local_to: Option<String>,
    /// The machine's MAC address, if no router stands before it.
    pub mac: Option<String>,
}

impl Peer {
    /// Why `other`, which another host reaches at the same address, is another machine.
    pub fn difference(&self, other: &Self) -> Option<String> {
        let differ = |one: &Option<String>, other: &Option<String>| {
            one.clone().zip(other.clone()).filter(|(one, other)| one != other)
        };
        if differ(&self.local_to, &other.local_to).is_some() {
            return Some("which is each host's own address".into());
        }
        let (own, other) = differ(&self.mac, &other.mac)?;
        Some(format!("which has the MAC address {own} here, and {other} on the source"))
    }
}

/// The backing files of a qcow2 image that is copied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Base {
    /// From the top down.
    #[schema(no_recursion)]
    pub images: Vec<Image>,
    /// The format of the first.
    pub format: String,
    /// The space that a copy without them will take.
    pub top_bytes: u64,
}

/// The image on which a copy is made. The waiting QEMU, or the domain's next start, finds it only by the
/// copy's header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Below {
    /// Its path on the destination, unless the chain has an image on the network.
    #[schema(value_type = Option<String>)]
    pub path: Option<PathBuf>,
    /// Its format.
    pub format: String,
    /// Whether the copy leaves out its data, so that a header with no backing file will not do.
    pub is_needed: bool,
}

/// Files of which each host has its own, and which a move is about to compare.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ComparedFiles {
    /// Their paths. Any that is missing, or not in `local_directories`, is passed over.
    pub paths: Vec<String>,
}

/// What a destination has found at an image's path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// Set unless it is the source's image.
    pub difference: Option<String>,
    /// Always false. The last release cannot read an answer without it.
    pub may_miss_growth: bool,
    /// Always false, for the same reason.
    pub is_unlocked: bool,
}

impl VmSpec {
    /// `false` if it has no disk that an agent knows of.
    pub fn may_have_disks(&self) -> bool {
        self.vmm == crate::LIBVIRT
            || self
                .settings
                .get("disks")
                .is_some_and(|it| it.as_array().is_none_or(|all| !all.is_empty()))
    }
}
