//! The source's end.

use decant_api::VmOutcome::{InDoubt, Stayed};
use serde::{Deserialize, Serialize};

use super::{CopyIs, Handover, Outcome, Verdict};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    Sending,
    /// The destination may have run the guest.
    Held,
    /// This copy is the VM, and is being put back as it was.
    Keeping,
    Kept,
    /// The VM is on the destination, and its definition is still here.
    Leaving,
    Left,
    /// QEMU has ended, and not by the migration as far as can be told. The definition stays.
    Vanished,
}

/// What libvirt shows of the QEMU that the migration began with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    /// A migration is under way, or may be about to start.
    Migrating,
    /// No migration is, and QEMU has not sent its last byte, or has run since.
    Intact,
    /// No migration is, and QEMU is paused after what may have been its last byte.
    Sent,
    /// `has_migrated`: libvirt ended it because Finish had succeeded.
    Ended { has_migrated: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Give up the disks' locks, which a refused resume may have taken from under the destination.
    Release,
    /// Lower the bar, give autostart back, and have the guest run.
    Keep,
    /// End QEMU.
    End { undefines: bool },
    /// Remove the definition, durably.
    Undefine,
}

/// The stage is entered only once the action has succeeded.
pub fn next(
    stage: Stage,
    handover: Handover,
    seen: Seen,
    verdict: Option<Verdict>,
) -> (Option<Action>, Stage) {
    use Stage::*;
    let is_elsewhere = verdict == Some(Verdict::Discard { is_elsewhere: true });
    match (stage, seen, verdict) {
        (Kept | Left | Vanished, ..) | (_, Seen::Migrating, _) => (None, stage),
        (Leaving, ..) => (Some(Action::Undefine), Left),
        (Sending, Seen::Ended { has_migrated: true }, _) => (None, Leaving),
        (Held, Seen::Ended { .. }, _) if is_elsewhere => (None, Leaving),
        (_, Seen::Ended { .. }, _) => (None, Vanished),
        (Keeping, ..) => (Some(Action::Keep), Kept),
        (Sending, Seen::Sent, _) if handover != Handover::Awaited => (Some(Action::Release), Held),
        (Held, _, Some(Verdict::Discard { .. })) => {
            (Some(Action::End { undefines: is_elsewhere }), Held)
        }
        (Held, Seen::Sent, None) => (None, Held),
        (Sending | Held, ..) => (None, Keeping),
    }
}

impl Stage {
    pub fn report(self) -> (CopyIs, Option<Outcome>) {
        match self {
            Self::Sending => (CopyIs::Leaving, None),
            Self::Held => (CopyIs::Held, Some(Outcome::Failed(InDoubt))),
            Self::Keeping => (CopyIs::Leaving, Some(Outcome::Failed(Stayed))),
            Self::Kept => (CopyIs::Running, Some(Outcome::Failed(Stayed))),
            Self::Leaving => (CopyIs::Leaving, Some(Outcome::Completed)),
            Self::Left => (CopyIs::Gone, Some(Outcome::Completed)),
            Self::Vanished => (CopyIs::Gone, Some(Outcome::Failed(InDoubt))),
        }
    }
}
