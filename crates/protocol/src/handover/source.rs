//! The source's side of the handover.

use decant_sabotage::Sabotage;
use serde::{Deserialize, Serialize};

use super::destination::Step as Peer;

/// Where the source stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    /// The guest runs here.
    Precopy,
    /// The guest is paused, and any failure resumes it.
    Pausing,
    /// The point of no return: no timeout or error resumes the guest.
    Committed,
    /// The end: the destination has it all.
    Completed,
    /// The end: the guest runs on here.
    Stayed,
    /// The end: it may have run there, so the copy here stays paused.
    InDoubt,
    /// The end: the guest is dead.
    Lost,
}

/// What can happen to a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// Precopy has done what it can.
    Switchover,
    /// The destination has loaded the state, and has every page if postcopy is forbidden.
    Ready,
    /// The destination told its step.
    Heard(Peer),
    /// The session broke.
    Disconnected,
    /// An operator cancelled, or something failed here.
    Abort,
    /// The destination has been silent for too long.
    TimedOut,
    /// The guest's process ended.
    GuestExited,
    /// A new agent has read the record, and found the guest's process or not.
    Restarted {
        /// Whether the process is there.
        guest: bool,
    },
}

/// What a source does to its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Pause it, and send its device state.
    Pause,
    /// Let it run.
    Resume,
    /// End its process.
    Kill,
}

impl Step {
    /// Every step, in the order in which records number them.
    pub const ALL: [Step; 7] = {
        use Step::*;
        [Precopy, Pausing, Committed, Completed, Stayed, InDoubt, Lost]
    };

    /// Whether the attempt has ended.
    pub fn is_over(self) -> bool {
        !matches!(self, Step::Precopy | Step::Pausing | Step::Committed)
    }

    /// The step after `event`, and what to do once it is recorded.
    pub fn on(self, event: Event) -> (Step, Option<Action>) {
        use {Action::*, Event::*, Step::*};
        match (self, event) {
            // Without the process the record has no witness: it may come from an old disk.
            (Precopy | Pausing | Committed, Restarted { guest: false }) => (InDoubt, None),

            (Precopy, Switchover) => (Pausing, Some(Pause)),
            (Pausing, Ready) if Sabotage::SourceResumed.is_on() => (Committed, Some(Resume)),
            (Pausing, Ready) => (Committed, None),
            (Precopy | Pausing | Stayed, GuestExited) => (Lost, None),
            (Precopy | Pausing, Heard(Peer::Receiving)) | (Pausing, Heard(Peer::Loaded)) => {
                (self, None)
            }
            (Precopy | Pausing, Heard(_) | Abort | TimedOut | Restarted { .. }) => {
                (Stayed, Some(Resume))
            }
            // Precopy can wait for a new session. A paused guest should not.
            (Pausing, Disconnected) => (Stayed, Some(Resume)),

            (Committed, Heard(Peer::Completed)) => (Completed, Some(Kill)),
            (Committed, Heard(Peer::Renounced)) => (Stayed, Some(Resume)),
            (Committed, Heard(Peer::Lost)) => (Lost, Some(Kill)),
            (Committed, Heard(Peer::Unknown) | TimedOut) => (InDoubt, None),

            (Stayed, Restarted { guest: true }) => (Stayed, Some(Resume)),
            (Completed | Lost, Restarted { guest: true }) => (self, Some(Kill)),
            _ => (self, None),
        }
    }
}
