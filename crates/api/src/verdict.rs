//! How the destination of a domain's move learns whether it may start that domain.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Migration, MigrationId, VmOutcome};

/// A move that has left a definition on its destination, which refuses to start the domain until it
/// knows what became of the source's copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Doubt {
    /// The move.
    pub id: MigrationId,
    /// The domain's name.
    pub vm: String,
    /// The host that it was to leave.
    pub source: String,
}

/// What became of the copy that a domain's move left held on its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    /// The move.
    pub id: MigrationId,
    /// Whether the copy was resumed. Otherwise it was discarded.
    pub has_resumed: bool,
}

impl Verdict {
    /// Whether a destination in doubt must give its definition up, or may keep it. `None` while the source
    /// may yet resume its copy, or nothing tells.
    ///
    /// `sent` is the source's view of the move, and `kept` its verdict. `runs_elsewhere` is whether the
    /// guest has run on another host since. That it has not proves nothing: it may have been shut down.
    pub fn is_elsewhere(
        sent: Option<&Migration>,
        kept: Option<Self>,
        runs_elsewhere: bool,
    ) -> Option<bool> {
        match (sent, kept) {
            (_, Some(kept)) => Some(kept.has_resumed || runs_elsewhere),
            (Some(sent), None) if sent.phase.is_over() => {
                let outcome = sent.failure.as_ref().map(|failure| failure.vm_outcome);
                match outcome {
                    // It has completed, or has left the destination as it was.
                    _ if !sent.has_failed_in_handover() => Some(false),
                    _ if runs_elsewhere => Some(true),
                    Some(VmOutcome::Stayed) => Some(true),
                    Some(VmOutcome::Lost) => Some(false),
                    _ => None,
                }
            }
            _ => None,
        }
    }
}
