//! Which old disks a guest has outgrown: those that its completed moves have left behind, as long as it runs on
//! the very files and devices that the last of them has filled.
//!
//! A move that has lost its VM is in no lineage. A guest that was restored into a new file has none.

use std::io;
use std::path::{Path, PathBuf};

use decant_api::MigrationId;
use decant_api::cleaning::DiskLineage;
use decant_libvirt::{Connection, Domain, Uuid};
use decant_sabotage::Sabotage;
use decant_vmm::disks::place_id;
use decant_vmm::storage::Storage;
use serde::{Deserialize, Serialize};

use super::register::{self, Descent};
use super::{files, recordings};
use crate::Libvirt;
use crate::storage::copies::copy_targets::Target;

/// An old disk that lies further back is only set aside.
const MAX_MOVES: usize = 16;

/// What an arrival is to note of its copies. It is in the move's record, so a restarted agent has it too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heritage {
    /// The move.
    pub id: Option<MigrationId>,
    /// Each lacks that move.
    descents: Vec<Descent>,
    /// The paths of those disks whose writes are recorded for the way back.
    #[serde(default)]
    recorded: Vec<PathBuf>,
}

/// On a source: the moves that have brought the disk at `path` here.
pub(crate) fn of_disk(storage: &Storage, domain: &Domain, path: &Path) -> Vec<MigrationId> {
    let mut descents = register::read(domain.uuid).descents.into_iter();
    let own =
        descents.find(|own| own.path == path && files::find(storage, path, &own.place).is_some());
    own.map(|own| own.moves).unwrap_or_default()
}

/// Where each of a domain's disks came from that is still the file or device which its move has filled.
pub fn disk_lineages(uuid: Uuid) -> io::Result<Vec<DiskLineage>> {
    let (storage, mut descents) = (Storage::spawn()?, register::read(uuid).descents);
    descents.retain(|own| files::find(&storage, &own.path, &own.place).is_some());
    let show =
        |Descent { path, moves, .. }| DiskLineage { path: path.display().to_string(), moves };
    Ok(descents.into_iter().map(show).collect())
}

impl Heritage {
    pub fn of(libvirt: &Libvirt, targets: &[Target], may_seed: bool) -> Self {
        let descent = |Target { wanted, found, .. }: &Target| {
            let moves = wanted.lineage.iter().copied().take(MAX_MOVES - 1).collect();
            Some(Descent {
                path: wanted.path.clone(),
                place: place_id(found.as_ref()?).ok()?,
                moves,
            })
        };
        let is_recorded = |Target { wanted, found, .. }: &&Target| {
            let is_large = wanted.bytes >= libvirt.seed_min_bytes();
            found
                .is_some_and(|found| may_seed && wanted.can_seed && (is_large || found.is_device()))
        };
        let recorded =
            targets.iter().filter(is_recorded).map(|it| it.wanted.path.clone()).collect();
        Self { id: None, descents: targets.iter().filter_map(descent).collect(), recorded }
    }

    /// Has QEMU record what the source's old disks will lack. Call it between Finish and the resume. A failure
    /// only has the way back go by digests.
    pub fn before_resume(
        &self,
        libvirt: &Libvirt,
        (connection, domain): (&mut Connection, &Domain),
    ) {
        if libvirt.reuse_old_disks && !Sabotage::WayBackBitmapLate.is_on() {
            self.record(connection, domain);
        }
    }

    /// Call it once the move has completed.
    pub fn complete(&self, libvirt: &Libvirt, domain: &Domain) -> io::Result<()> {
        let Some(id) = self.id.filter(|_| !self.descents.is_empty()) else { return Ok(()) };
        let mut descents = self.descents.clone();
        descents.iter_mut().for_each(|descent| descent.moves.insert(0, id));
        register::update(domain, |register| register.descents = descents)?;
        if self.recorded.is_empty() {
            return Ok(());
        }
        let mut connection = libvirt.connect().map_err(io::Error::other)?;
        if Sabotage::WayBackBitmapLate.is_on() {
            std::thread::sleep(std::time::Duration::from_secs(1));
            self.record(&mut connection, domain);
        }
        recordings::mark_ends((&mut connection, domain), id).map_err(io::Error::other)
    }

    fn record(&self, connection: &mut Connection, domain: &Domain) {
        let paths = Vec::from_iter(self.recorded.iter().map(PathBuf::as_path));
        if let Some(id) = self.id.filter(|_| !paths.is_empty())
            && let Err(error) = recordings::begin_at_arrival((connection, domain), id, &paths)
        {
            tracing::info!(vm = domain.name, %error, "its way back will go by digests");
        }
    }
}
