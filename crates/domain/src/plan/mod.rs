//! A domain's disks in a move: each is proven to be shared or identical, is copied, or bars the move.

pub(crate) mod bases;
mod caller;
pub(crate) mod examination;
pub(crate) mod flattening;
mod listed;
pub(crate) mod premises;
pub(crate) mod purpose;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use decant_api::disks::Image;
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain, Error, Parameter};
use serde_json::{Value, json};

pub use self::caller::Definition;
pub(crate) use self::caller::Order;
use crate::storage::network::plan::NetworkPlan;

/// Who has chosen the destination, and what is copied there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chooser {
    /// decant, by the host's `directories` and `local_directories`.
    Decant,
    /// The proxy's caller, who has the grant. Its choice of a copy's target is its word for that place.
    Caller,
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

/// The images that a move of a domain has to account for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskPlan {
    pub(crate) chooser: Chooser,
    pub(crate) images: Vec<Located>,
    /// What only its next start would open.
    pub(crate) defined: Vec<Defined>,
    pub(crate) network: NetworkPlan,
    /// The size of each disk as the guest sees it, by its target, once they have been measured.
    sizes: BTreeMap<String, u64>,
    /// Why the domain cannot be moved safely in any way.
    pub refusal: Option<String>,
}

impl DiskPlan {
    #[cfg(test)]
    pub(crate) fn of_images(images: Vec<Located>) -> Self {
        let (defined, network, sizes) = Default::default();
        Self { chooser: Chooser::Caller, images, defined, network, sizes, refusal: None }
    }

    /// The disks that libvirt's own migration must copy, such as `vda`.
    pub fn copied(&self) -> impl Iterator<Item = &str> {
        self.images.iter().filter(|it| it.is_copied()).map(|it| it.target.as_str())
    }

    /// Fails if one of the domain's `disks` is used in a way that rules out its handling, whoever chose that.
    fn check_modes(&self, disks: &[Disk]) -> Result<(), String> {
        let remedy = match self.chooser {
            Chooser::Decant => "use one in `directories`, and not in `local_directories`",
            Chooser::Caller => "put it on shared storage, and leave it out of `--migrate-disks`",
        };
        for disk @ Disk { target, .. } in disks {
            let is_copied = self.copied().any(|it| it == target);
            if disk.is_writable && disk.ignores_flushes && !is_copied {
                return Err(format!(
                    "its disk {target} has `cache='unsafe'`, so nothing can make sure that the \
                     guest's writes have left this host; restart it with another cache mode"
                ));
            } else if disk.is_shareable && is_copied {
                return Err(format!(
                    "its disk {target} is `<shareable/>`, so a copy would part it from the other \
                     domains that have it; {remedy}"
                ));
            } else if disk.has_encrypted_base
                && !disk.is_encrypted
                && is_copied
                && self.chooser == Chooser::Decant
            {
                return Err(format!(
                    "its disk {target} is not encrypted, so a copy would have the data of its \
                     encrypted backing file in the clear; {remedy}"
                ));
            }
        }
        // A disk on the network has no path.
        let files = self.images.iter().filter(|it| it.path.is_absolute());
        let has_twin =
            |one: &&Located| files.clone().any(|it| it.path == one.path && it.target != one.target);
        files.clone().filter(|it| it.is_copied()).find(has_twin).map_or(Ok(()), |it| {
            let path = it.path.display();
            Err(format!(
                "two of its disks are in {path}, and a copy makes a file for each; {remedy}"
            ))
        })
    }

    /// The parameters with which the source's Begin and Perform copy them. Prepare needs only
    /// `migrate_disks`, and an older libvirt there would refuse the rest.
    pub fn copy_parameters(
        &self,
        libvirt: &mut Connection,
    ) -> Result<Vec<(&'static str, Parameter)>, Error> {
        let mut names = vec!["migrate_disks"];
        if self.copied().next().is_some() && libvirt.can_detect_zeroes()? {
            names.push("migrate_disks_detect_zeroes");
        }
        let each = |name| self.copied().map(move |disk| (name, disk.into()));
        Ok(names.into_iter().flat_map(each).collect())
    }

    /// Adds the disks' sizes, which the XML lacks. A waiting QEMU keeps those that it started with.
    pub fn measured(mut self, libvirt: &mut Connection, domain: &Domain) -> Result<Self, Error> {
        for disk in libvirt.disks(domain, false)? {
            if disk.image.is_some() || !disk.on_network.is_empty() || !disk.direct_pools.is_empty()
            {
                let bytes = libvirt.capacity(domain, &disk.target)?;
                self.sizes.insert(disk.target, bytes);
            }
        }
        Ok(self)
    }

    /// The shared images that have persistent bitmaps. It asks QEMU, since bitmaps outlive libvirt's
    /// record of their checkpoints.
    pub fn with_bitmaps(
        &self,
        libvirt: &mut Connection,
        domain: &Domain,
    ) -> Result<Vec<PathBuf>, Error> {
        let shared = self.images.iter().filter(|it| it.handling == Handling::Shared);
        if shared.clone().next().is_none() {
            return Ok(Vec::new());
        }
        let nodes = libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
        let has_bitmaps = |node: &&Value| {
            let mut bitmaps = node["dirty-bitmaps"].as_array().into_iter().flatten();
            node["ro"] == false && bitmaps.any(|it| it["persistent"] == true)
        };
        let nodes = Vec::from_iter(nodes.as_array().into_iter().flatten().filter(has_bitmaps));
        let is_of = |node: &Value, image: &Located| node["file"].as_str() == image.path.to_str();
        // QEMU does not name every node by its path. Such a one could be of any image.
        let may_be_of = |node: &Value, image: &Located| {
            is_of(node, image) || !self.images.iter().any(|other| is_of(node, other))
        };
        let found = shared.filter(|image| nodes.iter().any(|node| may_be_of(node, image)));
        Ok(found.map(|it| it.path.clone()).collect())
    }

    /// Gives the marked `images` the paths that a caller's XML for the destination has for them.
    pub fn redirect(&self, images: &mut [Image], xml: &str) -> Result<(), Error> {
        let disks = Disk::all_in(xml)?;
        crate::storage::network::source::redirect(images.iter_mut(), &disks);
        for disk in disks {
            let own = self.images.iter().zip(&mut *images).filter(|it| it.0.target == disk.target);
            for ((_, image), source) in own.zip(disk.sources()) {
                if let Source::File(path) | Source::Device(path) = source {
                    image.path = path.clone();
                }
            }
        }
        Ok(())
    }
}

/// Fails unless a copy of the disk, as the XML for the destination has it, would land in its image alone,
/// with any header at the start of that. Only that image is proven not to hold anyone's data.
fn check_copy_is_confined(
    Disk { target, format, has_data_file, offset, .. }: &Disk,
) -> Result<(), String> {
    let obstacle = match (has_data_file, offset) {
        (true, _) => "has a `<dataStore>`, which a copy would overwrite",
        (_, 1..) if format != "raw" => "is a slice that holds an image which is not raw",
        _ => return Ok(()),
    };
    Err(format!(
        "its disk {target} cannot be copied, since it {obstacle}; put all its files on shared storage, \
         or make one plain image of it with `virsh blockcopy`"
    ))
}

pub(crate) fn is_device(source: &Source, path: &Path) -> bool {
    matches!(source, Source::Device(_)) || path.starts_with("/dev")
}
