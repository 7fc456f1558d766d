//! What hosts have and domains need, so that a domain is sent only to a host where it can run.
//!
//! *Trait* is Nova's word for a quality that a host has or lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The names of some traits of one kind. Hosts and domains that are alike share one set.
pub type Names = Arc<BTreeSet<String>>;

/// A kind of trait.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum TraitKind {
    /// A feature that KVM can give a guest's CPU, by libvirt's name for it; or the CPU's vendor.
    CpuFeature,
    /// One of QEMU's machine types.
    MachineType,
    /// A bridge, or the parent of a macvtap, by the kernel's name for it.
    NetworkDevice,
    /// One of libvirt's networks that is active.
    Network,
    /// One of the agent's `directories`.
    SharedDirectory,
    /// One of the agent's `local_directories`.
    LocalDirectory,
    /// A processor that is online, by its number. A domain needs those that it is pinned to and has
    /// to itself, and is put on no host where another domain needs one of them.
    Processor,
    /// A kind that a later release has added. It rules no host out.
    #[serde(other)]
    Unknown,
}

impl TraitKind {
    /// The kinds that can rule a host out, in the order of their discriminants.
    pub const ALL: [Self; 7] = {
        use TraitKind::*;
        [
            CpuFeature,
            MachineType,
            NetworkDevice,
            Network,
            SharedDirectory,
            LocalDirectory,
            Processor,
        ]
    };

    /// One of the `needed` traits that a host with the `present` ones lacks.
    pub fn missing<'a>(self, needed: &'a Names, present: &Names) -> Option<&'a str> {
        let is_present = |name: &String| match self {
            Self::SharedDirectory | Self::LocalDirectory => {
                present.iter().any(|it| directories_overlap(it, name))
            }
            _ => present.contains(name),
        };
        needed.iter().find(|name| !is_present(name)).map(String::as_str)
    }
}

/// Hosts may list the same storage at different depths, as `/srv` and `/srv/vms`.
fn directories_overlap(one: &str, other: &str) -> bool {
    one == other || Path::new(one).starts_with(other) || Path::new(other).starts_with(one)
}

impl fmt::Display for TraitKind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::CpuFeature => "CPU feature",
            Self::MachineType => "machine type",
            Self::NetworkDevice => "bridge or network device",
            Self::Network => "active libvirt network",
            Self::SharedDirectory => "entry in `directories` for",
            Self::LocalDirectory => "entry in `local_directories` for",
            Self::Processor => "processor",
            Self::Unknown => "trait",
        })
    }
}

/// What a host has. A kind is absent if its agent cannot tell, and then rules no domain out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = BTreeMap<TraitKind, Vec<String>>)]
pub struct Traits(pub BTreeMap<TraitKind, Names>);

/// What a host's domains need of any host that they are to run on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct DomainNeeds {
    /// Each set of traits once. A domain is in at most one entry of each kind.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub traits: Vec<NeededTraits>,
    /// The disks that a move would copy.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<NeededDisk>,
    /// How many vCPUs each domain has, by its name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub vcpus: BTreeMap<String, u16>,
}

impl DomainNeeds {
    /// Notes that a domain needs these traits, if there are any.
    pub fn add(&mut self, vm: &str, kind: TraitKind, names: &Names) {
        match self.traits.iter_mut().find(|it| it.kind == kind && it.names == *names) {
            _ if names.is_empty() => {}
            Some(known) => known.vms.push(vm.into()),
            None => {
                self.traits.push(NeededTraits { kind, names: names.clone(), vms: vec![vm.into()] })
            }
        }
    }

    /// Adds all that `other` says of one domain.
    pub fn copy_from(&mut self, other: &Self, vm: &str) {
        for needed in other.traits.iter().filter(|it| it.vms.iter().any(|name| name == vm)) {
            self.add(vm, needed.kind, &needed.names);
        }
        self.disks.extend(other.disks.iter().filter(|it| it.vm == vm).cloned());
        self.vcpus.extend(other.vcpus.get(vm).map(|&vcpus| (vm.into(), vcpus)));
    }

    /// Forgets a domain.
    pub fn remove(&mut self, vm: &str) {
        self.traits.iter_mut().for_each(|it| it.vms.retain(|name| name != vm));
        self.traits.retain(|it| !it.vms.is_empty());
        self.disks.retain(|it| it.vm != vm);
        self.vcpus.remove(vm);
    }
}

/// Some traits of one kind, and the domains that need them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NeededTraits {
    /// The traits' kind.
    pub kind: TraitKind,
    /// The traits.
    #[schema(value_type = Vec<String>)]
    pub names: Names,
    /// The domains' names.
    pub vms: Vec<String>,
}

/// The space that the copies of a domain's disks would take in one directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NeededDisk {
    /// The domain's name.
    pub vm: String,
    /// One of its host's `local_directories`.
    pub directory: String,
    /// The space, rounded down.
    pub mib: u64,
}

/// The space that one file system has for disks that are copied to its host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FreeDisk {
    /// The host's `local_directories` that are on it.
    pub directories: Vec<String>,
    /// Its free space, less the margin that copies must leave.
    pub free_mib: u64,
}

impl FreeDisk {
    /// Whether a disk in `directory` would be copied to this file system.
    pub fn holds(&self, directory: &str) -> bool {
        self.directories.iter().any(|it| it == directory)
    }
}
