//! A VMM that copies its guest's local disks, through the [relay](crate::Relay), while the engine
//! moves its RAM.

use crate::{Error, Invitation};

/// What a move allows the copies of its disks just now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MirrorLimits {
    /// Whether the guest's writes may be slowed to the link's rate.
    pub may_slow_guest: bool,
    /// Whether a caller decides when to give up.
    pub is_supervised: bool,
    /// Whether another move is keeping this one off the link.
    pub is_preempted: bool,
}

/// How far the copies have got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MirrorFigures {
    /// The bytes that are left to copy.
    pub remaining: u64,
    /// Whether that is little enough for the guest to be paused.
    pub is_in_step: bool,
    /// Whether each of the guest's writes waits for its copy. That lasts until the move ends.
    pub blocks_writes: bool,
    /// For what part of the time the vCPUs should be stopped, since the VMM cannot make writes wait.
    pub throttle_percent: u8,
}

/// The source's end. [`Vmm::save`](crate::Vmm::save) completes the copies, and fails unless they are
/// whole. [`Vmm::resume`](crate::Vmm::resume) abandons them.
pub trait DiskMirror: Send + Sync {
    /// Starts to copy what the destination's `invitation` asks for.
    fn start(&self, invitation: &Invitation) -> Result<(), Error>;

    /// Call it several times a second, until the pause. It fails if the copies cannot become whole.
    fn poll(&self, limits: MirrorLimits) -> Result<MirrorFigures, Error>;

    /// Ends the copies, so that the guest never waits for them again. The move can then only fail.
    fn abandon(&self) -> Result<(), Error>;
}
