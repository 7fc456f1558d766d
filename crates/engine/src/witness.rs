//! The latest step, written on the RAM file itself.
//!
//! Records can be put back to older ones while a guest lives, by restoring a backup for instance.
//! A source would then resume a guest that it had handed over. This cannot be older than the guest.

use std::path::Path;

use decant_protocol::handover::destination::Step as Destination;
use decant_protocol::handover::source::Step as Source;
use rustix::fs::{XattrFlags, getxattr, setxattr};

use crate::record::{Record, Step};
use crate::{Custody, Guest};

const ATTRIBUTE: &str = "trusted.decant.step";

impl Guest {
    /// The epoch of the latest attempt that began on this copy, whatever any record says.
    pub fn latest_epoch(&self) -> Option<u64> {
        testimony(&self.ram).map(|(epoch, _)| epoch)
    }

    /// Ends that attempt when its record is lost, and the peer with it. A guest that this leaves
    /// [`Custody::Running`] may be paused, and is for the caller to resume.
    pub fn salvage(&self) -> Custody {
        let custody = match testimony(&self.ram).map(|(_, step)| step) {
            Some(Step::Source(Source::Precopy | Source::Pausing | Source::Stayed)) => {
                Custody::Running
            }
            Some(Step::Source(Source::Committed | Source::InDoubt)) | None => Custody::Held,
            Some(Step::Source(Source::Completed)) => Custody::Gone,
            Some(Step::Source(Source::Lost)) => Custody::Dead,
            Some(Step::Destination(Destination::Completed)) => Custody::Running,
            Some(Step::Destination(Destination::Running | Destination::Lost)) => Custody::Dead,
            Some(Step::Destination(_)) => Custody::Gone,
        };
        match custody {
            Custody::Running | Custody::Held => self.restore(),
            _ => self.vmm.kill(),
        }
        custody
    }

    /// It takes no room on the tmpfs. If it fails, the record still stands.
    pub(crate) fn witness(&self, epoch: u64, step: Step) {
        let value = [&epoch.to_le_bytes()[..], &[step.byte()]].concat();
        if let Err(error) = setxattr(&self.ram, ATTRIBUTE, &value, XattrFlags::empty()) {
            tracing::warn!(%error, "cannot note the handover's step on the RAM file");
        }
    }
}

/// The step of a recorded attempt, which has come at least as far as its record says.
pub fn catch_up(record: &Record, recorded: Step) -> Step {
    let Some(ram) = &record.ram else { return recorded };
    match testimony(ram) {
        Some((epoch, step)) if epoch == record.attempt.epoch && step.byte() > recorded.byte() => {
            step
        }
        // A later attempt began on this copy, so it had arrived.
        Some((epoch, _))
            if epoch > record.attempt.epoch && matches!(recorded, Step::Destination(_)) =>
        {
            Step::Destination(Destination::Completed)
        }
        // The attempt has ended since, and the guest may have arrived whole and moved on.
        None if recorded == Step::Destination(Destination::Running) && !ram.exists() => {
            Step::Destination(Destination::Unknown)
        }
        _ => recorded,
    }
}

fn testimony(ram: &Path) -> Option<(u64, Step)> {
    let mut value = [0; 9];
    getxattr(ram, ATTRIBUTE, &mut value).ok()?;
    let [epoch @ .., step] = value;
    Some((u64::from_le_bytes(epoch), Step::from_byte(step)?))
}
