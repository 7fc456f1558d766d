//! Removing the old disks that moves have set aside on a host.
//!
//! One goes only if its guest has run without a stop on what came of it, through moves that have all completed.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::MigrationId;

/// Asks a controller to clean a host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CleanHost {
    /// Only files that were set aside at least this long ago are removed.
    pub older_than_ms: u64,
}

/// What became of one file that was set aside, or would in a dry run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cleaned {
    /// The host that has it.
    pub host: String,
    /// The file.
    pub path: String,
    /// The space that it takes.
    pub bytes: u64,
    /// Whose disk it was, if that is known.
    pub vm: Option<String>,
    /// What became of it.
    #[serde(flatten)]
    pub outcome: CleaningOutcome,
}

/// What became of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "outcome", rename_all = "kebab-case")]
pub enum CleaningOutcome {
    /// It was removed, or would be.
    Removed,
    /// It may be wanted.
    Kept {
        /// The cause.
        why: String,
    },
    /// It was to be removed, and may still be there.
    Failed {
        /// The cause.
        why: String,
    },
}

/// A file that a host has set aside, as its agent lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SetAsideFile {
    /// The file.
    pub path: String,
    /// The space that it takes.
    pub bytes: u64,
    /// Set if it is a disk that a move has left behind.
    pub disk: Option<OldDisk>,
    /// Why the host would not remove it, whatever has become of its guest.
    pub why_kept: Option<String>,
}

/// Where an old disk came from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OldDisk {
    /// The domain's name.
    pub vm: String,
    /// The domain's UUID.
    pub uuid: String,
    /// The path that the disk has in the domain.
    pub path: String,
    /// The move that has left it behind.
    pub left_by: MigrationId,
    /// How long ago that was.
    pub age_ms: u64,
}

/// Where one disk of a running domain came from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskLineage {
    /// The disk's path.
    pub path: String,
    /// The completed moves that have brought its contents, the latest first.
    pub moves: Vec<MigrationId>,
}

impl DiskLineage {
    /// Whether this disk has all that the `old` one has, or what its guest has written over that.
    pub fn descends_from(&self, old: &OldDisk) -> bool {
        self.moves.contains(&old.left_by) && self.path == old.path
    }
}

/// Tells an agent to remove an old disk, unless it has reason to keep it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RemoveOldDisk {
    /// The file.
    pub path: String,
    /// The move that has left it behind, and that its guest is known to have come through.
    pub left_by: MigrationId,
}
