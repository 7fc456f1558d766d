//! The destination's side of the handover.

use serde::{Deserialize, Serialize};

use super::source::Step as Peer;

/// Where the destination stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    /// The VMM waits, and pages are being staged.
    Receiving,
    /// The device state is loaded, and the guest waits for the commit.
    Loaded,
    /// The commit was accepted, so the guest may have run.
    Running,
    /// The end: the guest runs and every page is final.
    Completed,
    /// The end, and binding: the guest never ran here and never will.
    Renounced,
    /// The end: the guest may have run here, and is dead.
    Lost,
    /// The end: this host cannot say what happened.
    Unknown,
}

/// What a new agent finds of the guest's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Found {
    /// It is gone, or does not answer.
    Nothing,
    /// It has never run the guest.
    Waiting,
    /// It has.
    Started,
}

/// What can happen to a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// The VMM has loaded the device state.
    Loaded,
    /// The guest has been resumed and every page is final.
    Whole,
    /// The source told its step.
    Heard(Peer),
    /// The attempt was cancelled, the guest's process ended, its memory failed, or the source has been
    /// silent for too long.
    Failed,
    /// The guest's process has ended, and there is proof that it never ran the guest.
    NeverRan,
    /// The guest's process has ended before this host resumed it, and nothing tells whether anyone else did.
    Untraced,
    /// A new agent has read the record.
    Restarted(Found),
}

/// What a destination does to its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Let it run.
    Resume,
    /// End its process. Until then its faults must go unanswered, not be let through.
    Kill,
}

impl Step {
    /// Every step, in the order in which records number them.
    pub const ALL: [Step; 7] = {
        use Step::*;
        [Receiving, Loaded, Running, Completed, Renounced, Lost, Unknown]
    };

    /// Whether the attempt has ended.
    pub fn is_over(self) -> bool {
        !matches!(self, Step::Receiving | Step::Loaded | Step::Running)
    }

    /// The step after `event`, and what to do once it is recorded.
    pub fn on(self, event: Event) -> (Step, Option<Action>) {
        use {Action::*, Step::*};
        match (self, event) {
            (Receiving, Event::Loaded) => (Loaded, None),
            (Loaded, Event::Heard(Peer::Committed)) => (Running, Some(Resume)),
            (Receiving | Loaded, Event::Heard(Peer::Precopy | Peer::Pausing)) => (self, None),
            (Receiving | Loaded, Event::Heard(_) | Event::Failed) => (Renounced, Some(Kill)),
            // A record may come from an old disk. Only the process can vouch that it never ran.
            (Receiving | Loaded, Event::Restarted(Found::Waiting)) => (Renounced, Some(Kill)),
            (Receiving | Loaded, Event::Restarted(_)) => (Unknown, Some(Kill)),

            (Running, Event::NeverRan) => (Renounced, None),
            (Running, Event::Untraced) => (Unknown, None),
            (Running, Event::Whole) => (Completed, None),
            // A source in doubt still has the pages, and serves them.
            (Running, Event::Heard(Peer::InDoubt)) => (self, None),
            (Running, Event::Heard(peer)) if peer.is_over() => (Lost, Some(Kill)),
            (Running, Event::Failed | Event::Restarted(Found::Nothing)) => (Lost, Some(Kill)),
            (Running, Event::Restarted(_)) => (Running, Some(Resume)),

            (Renounced | Lost | Unknown, Event::Restarted(_)) => (self, Some(Kill)),
            _ => (self, None),
        }
    }
}
