//! The agent's part in `decant host clean`: as the host of an old disk, and as that of its guest.

use decant_api::cleaning::{DiskLineage, RemoveOldDisk, SetAsideFile};
use decant_api::{Problem, ProblemKind};
use decant_domain::KeptAside;

use super::Agent;
use crate::domains::handle_of;
use crate::inventory::{CopyState, Entry, RequestError};
use crate::moving::internal;

impl Agent {
    pub fn list_set_aside(&self) -> Result<Vec<SetAsideFile>, Problem> {
        let Some(libvirt) = &self.config.vmm.libvirt else { return Ok(Vec::new()) };
        libvirt.list_set_aside().map_err(internal)
    }

    pub fn remove_old_disk(&self, order: &RemoveOldDisk) -> Result<(), Problem> {
        let removed = self.libvirt()?.remove_old_disk(order);
        self.changes.send_replace(());
        removed.map_err(|kept| match kept {
            KeptAside::Io(error) => internal(error),
            kept => Problem::new(ProblemKind::Conflict, kept),
        })
    }

    pub fn lineage(&self, uuid: &str) -> Result<Vec<DiskLineage>, Problem> {
        let runs =
            |entry: &&Entry| entry.spec.uuid() == Some(uuid) && entry.state == CopyState::Running;
        let spec =
            self.host.lock().inventory.entries.values().find(runs).map(|entry| entry.spec.clone());
        let domain = handle_of(&spec.ok_or_else(|| RequestError::NotRunning(uuid.into()))?)?;
        decant_domain::disk_lineages(self.libvirt()?, &domain).map_err(internal)
    }
}
