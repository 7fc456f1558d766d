//! Which old disks `host clean` may remove. A guest has outgrown those that its completed moves have left behind, as long as one run of
//! it, handed from QEMU to QEMU, has held the disk ever since.
//!
//! A disk that no QEMU holds can be restored from a backup, and nothing in the file tells that from the guest's
//! own writes. So a lineage ends as soon as its QEMU lets go: at a stop, an unplug, or a revert to a snapshot,
//! for which libvirt starts a new QEMU. A move that has lost its VM is in no lineage.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use decant_api::MigrationId;
use decant_api::cleaning::DiskLineage;
use decant_libvirt::{Connection, Domain};
use decant_vmm::disks::place_id;
use decant_vmm::storage::Storage;
use serde::{Deserialize, Serialize};

use super::files;
use super::register::{self, Descent, Tenure};
use crate::storage::copies::copy_targets::Target;
use crate::{Libvirt, find_qemu};

/// An old disk that lies further back is only set aside.
const MAX_MOVES: usize = 16;

/// What an arrival is to note of its copies. It is in the move's record, so a restarted agent has it too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heritage {
    /// The move.
    pub id: Option<MigrationId>,
    /// Each lacks that move.
    descents: Vec<Descent>,
}

/// The images that a domain's QEMU has open, each by its path.
fn tenures(connection: &mut Connection, domain: &Domain) -> io::Result<BTreeMap<PathBuf, Tenure>> {
    let disks = connection.disks(domain, false).map_err(io::Error::other)?;
    // Asked second, so that the numbers cannot be those of a later QEMU.
    let qemu = find_qemu(domain)?.ok_or_else(|| io::Error::other("it has no QEMU"))?.identity()?;
    let tenure = |(image, source)| {
        Some((connection.path_of(&source).ok()??, Tenure { qemu: qemu.clone(), image }))
    };
    Ok(disks.into_iter().flat_map(|disk| disk.numbered).filter_map(tenure).collect())
}

/// The moves that have brought each disk here whose lineage is unbroken, by its path.
pub(crate) fn of_domain(
    storage: &Storage,
    (connection, domain): (&mut Connection, &Domain),
) -> io::Result<BTreeMap<PathBuf, Vec<MigrationId>>> {
    let mut descents = register::read(domain.uuid).descents;
    descents.retain(|own| files::find(storage, &own.path, &own.place).is_some());
    if !descents.is_empty() {
        let now = tenures(connection, domain)?;
        descents.retain(|own| now.get(&own.path) == Some(&own.tenure));
    }
    Ok(descents.into_iter().map(|own| (own.path, own.moves)).collect())
}

/// Where each of a running domain's disks came from that its guest has held ever since.
pub fn disk_lineages(libvirt: &Libvirt, domain: &Domain) -> io::Result<Vec<DiskLineage>> {
    let mut connection = libvirt.connect().map_err(io::Error::other)?;
    let lineages = of_domain(&Storage::spawn()?, (&mut connection, domain))?;
    let show =
        |(path, moves): (PathBuf, _)| DiskLineage { path: path.display().to_string(), moves };
    Ok(lineages.into_iter().map(show).collect())
}

impl Heritage {
    /// Call it after Prepare, while the `targets` have their real names. Without an answer from libvirt they
    /// have no lineage.
    pub fn of((connection, domain): (&mut Connection, &Domain), targets: &[Target]) -> Self {
        let tenures = tenures(connection, domain).unwrap_or_default();
        let descent = |Target { wanted, found, .. }: &Target| {
            let moves = wanted.lineage.iter().copied().take(MAX_MOVES - 1).collect();
            Some(Descent {
                path: wanted.path.clone(),
                place: place_id(found.as_ref()?).ok()?,
                tenure: tenures.get(&wanted.path)?.clone(),
                moves,
            })
        };
        Self { id: None, descents: targets.iter().filter_map(descent).collect() }
    }

    /// Call it once the move has completed.
    pub fn complete(&self, domain: &Domain) -> io::Result<()> {
        let Some(id) = self.id.filter(|_| !self.descents.is_empty()) else { return Ok(()) };
        let mut descents = self.descents.clone();
        descents.iter_mut().for_each(|descent| descent.moves.insert(0, id));
        register::update(domain, |register| register.descents = descents)
    }
}
