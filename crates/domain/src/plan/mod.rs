//! A domain's disks in a move: each is proven to be shared or identical, is copied, or bars the move.
//!
//! ```text
//! facts (what libvirt shows) + wishes ── rules ──> DiskPlan ── examination ──> what the destination must find
//! ```
//!
//! The [rules] do no I/O. The host's [lists] say what is copied, unless the proxy's caller does.

pub(crate) mod bases;
pub(crate) mod examination;
pub(crate) mod facts;
pub(crate) mod flattening;
mod lists;
mod rules;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use decant_api::proxy::Copies;
use decant_libvirt::disks::{Disk, Source};

use crate::storage::network::plan::NetworkPlan;

/// What a move's orderer has asked for. A controller asks for the default.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Wishes<'a> {
    /// The disks that the proxy's caller has chosen to copy. Without a choice, the host's lists decide.
    pub copies: Option<&'a Copies>,
    /// What the destination is to run, if that differs from what runs here.
    pub destination_xml: Option<&'a str>,
    pub definition: Definition<'a>,
}

/// What becomes of the source's definition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Definition<'a> {
    /// The destination gets none.
    Stays,
    /// The destination gets this one, which the caller has written.
    Replaced(&'a str),
    /// The destination gets it.
    #[default]
    Goes,
}

/// Who has chosen the destination, and what is copied there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chooser {
    /// decant, by the host's `directories` and `local_directories`.
    Decant,
    /// The proxy's caller, who has the grant. Its choice of a copy's target is its word for that place.
    Caller,
}

/// Why a domain's disks are examined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A move follows. On the source its job is held.
    Move,
    /// Nothing follows, so nothing is recorded or locked for good.
    DryRun,
}

/// How the destination comes to have an image.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Handling {
    /// It has that very file or device. In a caller's plan, those are the images that are written.
    Shared,
    /// The image is only read, and it has a file with the same contents.
    Compared,
    /// Either will do. Only the destination can tell which it has.
    SharedOrCompared,
    /// The migration copies it.
    Copied {
        disk: Box<Disk>,
        /// The copy's format.
        format: String,
        /// Whether the copy leaves out what is in the disk's backing files.
        is_top_only: bool,
    },
}

/// One of a domain's images on this host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Located {
    pub target: String,
    /// Empty for a copy of a disk on the network.
    pub path: PathBuf,
    /// Where the destination will look for it.
    pub there: Source,
    pub handling: Handling,
}

impl Located {
    pub fn is_copied(&self) -> bool {
        matches!(self.handling, Handling::Copied { .. })
    }
}

/// A file or device that a domain's definition names, and the running domain does not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Defined {
    pub source: Source,
    pub path: PathBuf,
    pub handling: Handling,
    /// Whether its header may name a backing file that the definition does not.
    pub is_open_ended: bool,
}

/// The images that a move of a domain has to account for. It is whole even if it has a refusal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct DiskPlan {
    pub chooser: Chooser,
    /// Disk by disk, from the top down.
    pub images: Vec<Located>,
    /// What only its next start would open.
    pub defined: Vec<Defined>,
    pub network: NetworkPlan,
    /// Why the domain cannot be moved safely in any way.
    pub refusal: Option<String>,
}

impl DiskPlan {
    pub fn new(chooser: Chooser) -> Self {
        let (images, defined, network, refusal) = Default::default();
        Self { chooser, images, defined, network, refusal }
    }

    /// The disks that the move copies, such as `vda`.
    pub fn copied(&self) -> impl Iterator<Item = &str> {
        self.images.iter().filter(|image| image.is_copied()).map(|image| image.target.as_str())
    }

    /// Keeps the first refusal.
    fn require(&mut self, check: Result<(), String>) {
        self.refusal = self.refusal.take().or(check.err());
    }
}

pub(crate) fn is_device(source: &Source, path: &Path) -> bool {
    matches!(source, Source::Device(_)) || path.starts_with("/dev")
}
