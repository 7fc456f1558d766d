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

    /// Whether the RAM file itself records that step of that attempt as its latest.
    pub(crate) fn is_at(&self, epoch: u64, step: Step) -> bool {
        testimony(&self.ram) == Some((epoch, step))
    }

    /// It takes no room on the tmpfs. If it fails, the record still stands.
    pub(crate) fn witness(&self, epoch: u64, step: Step) {
        if let Err(error) = testify(&self.ram, epoch, step) {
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
            if epoch > record.attempt.epoch
                && matches!(recorded, Step::Destination(step) if !step.is_over()) =>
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

fn testify(ram: &Path, epoch: u64, step: Step) -> rustix::io::Result<()> {
    let value = [&epoch.to_le_bytes()[..], &[step.byte()]].concat();
    setxattr(ram, ATTRIBUTE, &value, XattrFlags::empty())
}

fn testimony(ram: &Path) -> Option<(u64, Step)> {
    let mut value = [0; 9];
    getxattr(ram, ATTRIBUTE, &mut value).ok()?;
    let [epoch @ .., step] = value;
    Some((u64::from_le_bytes(epoch), Step::from_byte(step)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_arrival_was_completed_if_a_later_attempt_began_on_its_copy() {
        let ram = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        let attempt = serde_json::json!({
            "id": "1", "ticket": "", "epoch": 7, "source": "a", "destination": "b", "goals": {},
            "vm": { "name": "vm", "memory_mib": 1, "vmm": "any" },
        });
        let mut record = Record::new(serde_json::from_value(attempt).unwrap(), None, 0);
        record.ram = Some(ram.path().into());
        let rewound = Step::Destination(Destination::Running);
        testify(ram.path(), 7, rewound).unwrap();
        assert_eq!(catch_up(&record, rewound), rewound);
        testify(ram.path(), 8, Step::Source(Source::Precopy)).unwrap();
        assert_eq!(catch_up(&record, rewound), Step::Destination(Destination::Completed));
    }
}
