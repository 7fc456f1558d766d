//! What a source asks of its runner.

use decant_api::Milestone;
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::Lane;
use decant_protocol::message::ToDestination;
use decant_protocol::{PageSet, StreamId};

/// What a source asks of its runner. None may keep the runner waiting: calls to the VMM and dials run
/// in the background, and their results come back as events.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Write the step to the marker and to the record. If the marker [may not](crate::recovery::may_commit)
    /// become `Committed`, write nothing, and give `Input::CommitRefused` before any other action.
    Record(Step),
    /// Put a milestone on the timeline.
    Mark(Milestone),
    /// Show the status, before the actions that follow. The runner also does so when it is idle.
    Publish,
    /// Store the status for a later agent.
    Save,

    /// Pause the guest and save its device state. Answer with `Input::Paused`.
    PauseGuest,
    /// Let the guest run. Answer with `Input::Resumed`.
    ResumeGuest,
    /// Wait for precopy's scans to stop, then end dirty tracking. From then on the last scan must call
    /// every page dirty. Answer with `Input::Restored`.
    RestoreGuest,
    /// The destination has the VM, and could not define it, for this reason. Keep this host's definition.
    KeepDefinition(String),
    /// End the guest's process.
    KillGuest,
    /// Let the guest run at full speed for now (`true`), or throttle it again as precopy asks.
    LiftThrottle(bool),
    /// Let the guest run at full speed for the rest of the migration.
    EndThrottle,

    /// Wait for a turn on the link, then run precopy's rounds.
    StartPrecopy,
    /// The guest is paused, so its pages are final. Answer fetches from now on.
    FreezePages,
    /// Run the last dirty scan, and send every page that it leaves missing.
    PushMissing,
    /// Send no page that is read from now on.
    ClosePages,
    /// Whether a guest waits for this migration's pages, so that they go first on the link.
    SetUrgent(bool),

    /// Open the control connection of a new session, and read the destination's step.
    OpenSession,
    /// Start the session's workers, once those of earlier sessions have stopped. With the pages that
    /// are final on the destination, owe all others. Without, send again what was in flight.
    StartWorkers(Option<PageSet>),
    /// Stop the session's workers, and close all its connections.
    CloseSession,
    /// Open another connection for the session.
    Dial(StreamId, Lane),
    /// Send a message on a connection.
    Send(StreamId, ToDestination),
    /// Send again, on other connections, the batches that are in flight on this one.
    Retransmit(StreamId),
    /// Close a connection.
    Close(StreamId),
    /// The move has no more use for this stream. If the destination can keep it too, send `Release` on it
    /// and keep it for another move.
    Release(StreamId),
    /// Try once to open a session only to send this message.
    SendOutcome(ToDestination),
}
