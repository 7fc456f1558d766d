//! The order in which a source stops its guest, and lets it run again.
//!
//! The agent or libvirtd may die between any two steps, or in one. So the record comes before what
//! it says to undo, and each step may be repeated. `model.rs` checks every such death.

#[cfg(test)]
mod model;

use crate::record::Pause;

/// One change to a source's record, files or QEMU.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Record(Pause),
    /// Or a reboot of this host would start a second copy.
    RemoveAutostart,
    /// Raises the [start blocker](crate::start_blocker). Any record but `Saved` lowers it.
    BlockStart,
    RaiseBar,
    /// Adds the bar as a node that is inactive from the start.
    RaiseLateBar,
    /// Fails if the guest has run since QEMU's stream sent it.
    CheckSent,
    Suspend,
    /// Ends QEMU's own stream, if one may still be running.
    AbortStream,
    LowerBar,
    /// Ends the job too.
    Resume,
    /// Lets others save or migrate the guest again.
    RemoveAnchor,
    RestoreAutostart,
}

/// The guest runs until the last, so the others add nothing to its pause.
pub const STOP: [Step; 5] = [
    Step::Record(Pause::Asked),
    Step::RemoveAutostart,
    Step::BlockStart,
    Step::RaiseBar,
    Step::Suspend,
];

/// What comes before and after QEMU's own stream, which pauses the guest whenever it sees fit.
#[derive(Clone, Copy, Debug)]
pub struct AroundStream<'a> {
    pub before: &'a [Step],
    /// Nothing is committed until these are done, so libvirt may safely resume the guest meanwhile.
    pub after: &'a [Step],
}

pub const SEND: AroundStream =
    AroundStream { before: &[Step::Record(Pause::Asked), Step::RaiseBar], after: &[] };

/// For a QEMU whose bar must [follow its stream](crate::resume_blocker::follows_stream).
pub const SEND_WITH_LATE_BAR: AroundStream = AroundStream {
    before: &[Step::Record(Pause::Asked)],
    after: &[Step::RaiseLateBar, Step::CheckSent],
};

/// Takes the place of [`STOP`] after that stream. A source that loses power before it keeps autostart.
pub const SENT: [Step; 2] = [Step::RemoveAutostart, Step::BlockStart];

/// Undoes any part of those, or of itself.
pub const RUN_AGAIN: [Step; 7] = [
    Step::Record(Pause::Asked),
    Step::AbortStream,
    Step::LowerBar,
    Step::Resume,
    Step::RemoveAnchor,
    Step::RestoreAutostart,
    Step::Record(Pause::None),
];
