//! What a destination asks of its runner.

use decant_api::Milestone;
use decant_protocol::handover::destination::Step;
use decant_protocol::message::ToSource;

/// Names one connection to a destination. No two of one migration are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// What a destination asks of its runner. Calls to the VMM run in the background, since they may wait
/// for a page, and their results come back as events.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Write the step to the marker and to the record.
    Record(Step),
    /// Put a milestone on the timeline.
    Mark(Milestone),
    /// Show the status, before the actions that follow. The runner also does so when it is idle.
    Publish,
    /// Store the status for a later agent.
    Save,
    /// Note that the source knows the outcome, so that the record need not be kept for it.
    Acknowledge,

    /// Ask the VMM whether the guest has run. Answer with `Input::Probed`.
    ProbeGuest,
    /// Load this device state. Answer with `Input::Loaded` or `Input::Failed`.
    LoadGuest(Vec<u8>),
    /// Let the guest run. Answer with `Input::Resumed` or `Input::Failed`.
    ResumeGuest,
    /// Have this host remember the VM through a reboot. Answer with `Input::Defined` or `Input::Failed`.
    DefineGuest,
    /// End the guest's process. Answer with `Input::Killed`; or, if the guest had shut itself down
    /// here, define it and answer with `Input::ShutDown`.
    KillGuest,
    /// Give the guest its huge mappings back. Answer with `Input::Restored`.
    RestoreGuest,

    /// Every page is final: stop trapping the guest's faults. Answer with `Input::Revealed` or
    /// `Input::Failed`.
    RevealPages,
    /// Wake every thread that waits for a page, so that it faults and its page is fetched again.
    RepeatFaults,
    /// Place no more pages, answer no more faults, and take no more connections.
    ClosePages,

    /// Send a message on a connection.
    Send(ConnectionId, ToSource),
}
