//! Decides which of a host's old disks their guests have outgrown.
//!
//! That a domain of the same UUID runs proves nothing: it may have been made anew, or restored from a
//! backup. So its host must show that the guest has held its disk ever since it left the old one.

use decant_api::cleaning::{CleanHost, DiskLineage, OldDisk, SetAsideFile};
use decant_api::{VmState, word};

use crate::state::Fleet;

/// Why an old disk stays.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Keep {
    /// Its own host has this reason.
    #[error("{0}")]
    ByHost(String),
    /// Its host knows of no move that has left it.
    #[error(
        "it is not known as a disk that a move has left; remove it by hand once nobody needs it"
    )]
    Unknown,
    /// The operator has asked for older ones only.
    #[error("it was set aside too lately")]
    Young,
    /// No host lists the guest.
    #[error("its guest runs on no host that is listed, so this may be its only copy")]
    NoGuest,
    /// The guest has two copies.
    #[error("its guest is moving, or has more than one copy")]
    SeveralCopies,
    /// The guest does not run.
    #[error("its guest is {state} on host `{host}`")]
    NotRunning {
        /// The guest's state.
        state: String,
        /// Its host.
        host: String,
    },
    /// The guest's host has not said where its disks came from.
    #[error("the host of its guest cannot vouch for it: {0}")]
    Unvouched(String),
    /// The guest runs on another disk, or its disk may have been restored.
    #[error(
        "its guest, on host `{0}`, is not known to have run without a stop on what came of it, so this may be the newest copy; remove it by hand once nobody needs it"
    )]
    Unrelated(String),
}

impl Fleet {
    /// The disk that a file was, and the host that must then [vouch](check_lineage) for its guest.
    pub fn voucher_for<'f>(
        &self,
        file: &'f SetAsideFile,
        request: CleanHost,
    ) -> Result<(&'f OldDisk, String), Keep> {
        let disk = match file {
            SetAsideFile { why_kept: Some(why), .. } => return Err(Keep::ByHost(why.clone())),
            SetAsideFile { disk: None, .. } => return Err(Keep::Unknown),
            SetAsideFile { disk: Some(disk), .. } => disk,
        };
        let copies = self.copies_of(&disk.vm).filter(|copy| copy.spec.uuid() == Some(&disk.uuid));
        match Vec::from_iter(copies.filter(|copy| copy.state != VmState::Failed))[..] {
            _ if disk.age_ms < request.older_than_ms => Err(Keep::Young),
            [] => Err(Keep::NoGuest),
            [copy] if !self.is_reachable(&copy.host) => {
                Err(Keep::Unvouched(format!("host `{}` does not answer", copy.host)))
            }
            [copy] if copy.state == VmState::Running => Ok((disk, copy.host.clone())),
            [copy] => Err(Keep::NotRunning { state: word(copy.state), host: copy.host.clone() }),
            _ => Err(Keep::SeveralCopies),
        }
    }
}

/// Checks that one of the disks which a guest has on `host` has come from its `old` one.
pub fn check_lineage(old: &OldDisk, host: &str, disks: &[DiskLineage]) -> Result<(), Keep> {
    match disks.iter().any(|disk| disk.descends_from(old)) {
        true => Ok(()),
        false => Err(Keep::Unrelated(host.into())),
    }
}
