//! The destination's end.

use decant_api::VmOutcome::{InDoubt, Lost, Stayed};
use serde::{Deserialize, Serialize};

use super::{CopyIs, Handover, Outcome, Verdict};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    /// No QEMU has come yet.
    Expecting,
    Receiving,
    /// The guest is whole and paused, and its source may still run.
    Held,
    /// The guest may have run.
    Resuming,
    Arrived,
    /// The guest has not run, and this agent will not resume it.
    Abandoned,
    /// QEMU has ended, and the guest may have run.
    Died,
}

/// What libvirt shows of the QEMU that it started for the migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    /// `is_defined`: the migration has left a definition here.
    Absent {
        is_defined: bool,
    },
    /// It is starting, loading or ending.
    Incoming,
    /// Finish has left it paused.
    Whole,
    HasRun,
}

/// Why the destination would stop waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum GiveUp {
    /// The controller has heard that the source's migration has failed, or never began. So libvirt
    /// will not end the source's QEMU, and has not removed its definition.
    Cancelled,
    TimedOut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Record which QEMU it is, and who owns its disks.
    Note,
    /// End a QEMU that is still incoming.
    Kill,
    /// End a QEMU that is whole.
    Discard,
    /// Put the definition back as it was before the migration.
    PutBack,
    Resume,
    /// Give the domain its autostart and checkpoints, and make those and its definition durable.
    Settle,
}

/// The stage is entered only once the action has succeeded. `give_up` must be read before `seen`.
pub fn next(
    stage: Stage,
    handover: Handover,
    seen: Seen,
    (give_up, verdict): (Option<GiveUp>, Option<Verdict>),
) -> (Option<Action>, Stage) {
    use Stage::*;
    let is_cancelled = give_up == Some(GiveUp::Cancelled);
    let is_on_source = is_cancelled || verdict == Some(Verdict::Discard { is_elsewhere: true });
    match (stage, seen) {
        (Arrived | Abandoned | Died, _) => (None, stage),
        (Expecting, Seen::Absent { .. }) if give_up.is_some() => (None, Abandoned),
        (Expecting, Seen::Absent { .. }) => (None, Expecting),
        (Expecting, _) => (Some(Action::Note), Receiving),
        (Resuming, Seen::Absent { .. }) => (None, Died),
        (Resuming, Seen::Incoming) => (None, Resuming),
        (Resuming, Seen::Whole) if handover != Handover::ByLibvirt => {
            (Some(Action::Resume), Resuming)
        }
        (Resuming, _) => (Some(Action::Settle), Arrived),
        (_, Seen::Absent { is_defined: true }) if is_on_source => {
            (Some(Action::PutBack), Abandoned)
        }
        // That definition may be the only one. A cancel would say that it is not.
        (Receiving, Seen::Absent { is_defined: true }) if give_up.is_none() => (None, Receiving),
        (_, Seen::Absent { .. }) => (None, Abandoned),
        (Receiving, Seen::Incoming) if is_cancelled => match handover {
            Handover::ByLibvirt => (None, Abandoned),
            _ => (Some(Action::Kill), Receiving),
        },
        (_, Seen::Incoming) => (None, stage),
        (Receiving, Seen::Whole) if handover == Handover::Awaited => (None, Held),
        (Held, Seen::Whole) => match verdict {
            None => (None, Held),
            Some(Verdict::Resume) => (None, Resuming),
            Some(Verdict::Discard { .. }) => (Some(Action::Discard), Held),
        },
        (Receiving | Held, _) => (None, Resuming),
    }
}

impl Stage {
    pub fn report(self, handover: Handover) -> (CopyIs, Option<Outcome>) {
        match self {
            Self::Expecting | Self::Receiving | Self::Resuming => (CopyIs::Incoming, None),
            Self::Held => (CopyIs::Held, None),
            Self::Arrived => (CopyIs::Running, Some(Outcome::Completed)),
            Self::Abandoned if handover == Handover::ByLibvirt => {
                (CopyIs::Gone, Some(Outcome::Failed(InDoubt)))
            }
            Self::Abandoned => (CopyIs::Gone, Some(Outcome::Failed(Stayed))),
            Self::Died => (CopyIs::Gone, Some(Outcome::Failed(Lost))),
        }
    }
}
