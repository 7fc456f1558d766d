//! How a destination proves, before anything is started there, that it has the source's disks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::VmSpec;

/// How a refusal of a VM's disks begins. No other way of moving that VM there is safe either.
pub const REFUSAL: &str = "its disks cannot go there";

/// A file or a device that a VM has open: a disk, or one of a disk's backing files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Image {
    /// The path by which the destination's VMM will open it.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// Set if that path comes from one of libvirt's storage pools.
    pub volume: Option<Volume>,
    /// Whether only a domain's definition names it, so that no QEMU has it open.
    #[serde(default)]
    pub only_defined: bool,
    /// What the destination must find there.
    pub expected: Expected,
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
    },
    /// The host's own copy of a file that the VM only reads, with the same contents.
    Identical {
        /// The SHA-256 of the whole file, in hexadecimal.
        sha256: String,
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
        /// Whether its image is encrypted, so that only someone with the key can make the place.
        #[serde(default)]
        is_encrypted: bool,
    },
}

/// What a destination has found at an image's path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// Set unless it is the source's image.
    pub difference: Option<String>,
    /// Whether this host's kernel may keep an old size for it.
    pub may_miss_growth: bool,
    /// Whether it is a qcow2 file that the VM writes to, and whose locks do not reach this host.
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
