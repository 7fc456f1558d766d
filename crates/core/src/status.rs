//! What one side says of a migration. Each machine's `status` derives all of it from its state.

use std::time::Duration;

use decant_api::{FailureKind, Phase, StallCause, VmOutcome};

use crate::Cause;
use crate::recovery::Step;
use crate::timeout::STALL;

/// What one side says of a migration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The step of the handover that the peer may be told.
    pub step: Step,
    /// How far the migration has come.
    pub phase: Phase,
    /// The state of this host's copy of the VM.
    pub local: LocalState,
    /// What became of the VM and why, if the migration has ended badly.
    pub failure: Option<(VmOutcome, Cause)>,
    /// Whether the commit has been made, or may have been. It is then too late to cancel.
    pub is_committed: bool,
    /// Whether the destination may yet fetch pages from a source that has given up on it.
    pub is_held_copy_needed: bool,
    /// Set while the migration makes no progress.
    pub stall: Option<Stall>,
    /// From the request to pause until the source heard that the guest runs again.
    pub downtime: Option<Duration>,
    /// From then until the last page had arrived.
    pub postcopy: Option<Duration>,
}

/// The state of this host's copy of a VM, and whether the engine or the agent is in charge of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LocalState {
    /// The engine is moving the guest away.
    Leaving,
    /// The engine is receiving the guest, which has not run here.
    Incoming,
    /// The guest runs here, while the engine fetches its last pages or restores its huge mappings.
    Postcopy,
    /// The guest runs here, and the agent is in charge again.
    Running,
    /// The agent keeps the copy paused, because the guest may have run elsewhere.
    Held,
    /// The VM lives elsewhere.
    Gone,
    /// The VM died here.
    Dead,
}

/// A wait without progress that has lasted [`STALL`] or longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    /// How long it has lasted, in whole seconds.
    pub seconds: u64,
    /// `None` if the peer is silent or pages are not getting through.
    pub cause: Option<StallCause>,
}

/// The answer to a cancellation that comes after the commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the migration has been committed, and can only go forward")]
pub struct TooLate;

impl Stall {
    pub(crate) fn after(length: Duration, cause: Option<StallCause>) -> Option<Self> {
        (length >= STALL).then_some(Self { seconds: length.as_secs(), cause })
    }
}

/// The phase of a migration that has ended.
pub(crate) fn final_phase(failure: Option<&(VmOutcome, Cause)>) -> Phase {
    match failure {
        None => Phase::Completed,
        Some((VmOutcome::Stayed, cause)) if cause.kind() == FailureKind::Cancelled => {
            Phase::Cancelled
        }
        Some(_) => Phase::Failed,
    }
}
