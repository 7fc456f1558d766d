//! A VMM that sends its guest's RAM by itself, so that the engine only runs the handover.

use std::time::Duration;

use crate::Error;

/// What a source needs in order to reach a destination's VMM.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Invitation {
    /// libvirt's notes to the source's libvirt.
    pub cookie: String,
}

/// What a VMM says of its stream, in bytes and bytes a second. Copied disks count too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamFigures {
    /// What has been sent.
    pub sent: u64,
    /// What is left to send.
    pub remaining: u64,
    /// The size of the guest.
    pub total: u64,
    /// Pages that were sent as zero markers.
    pub zero_pages: u64,
    /// How fast it sends.
    pub transfer_rate: u64,
    /// How fast the guest dirties pages.
    pub dirty_rate: u64,
    /// The auto-converge throttle.
    pub throttle_percent: u8,
}

/// A stream that has ended well.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    /// The last figures.
    pub figures: StreamFigures,
    /// For how long the guest has been paused by now.
    pub paused_for: Duration,
}

/// The source's end of a VMM's own stream.
pub trait StreamSender: Send + Sync {
    /// Sends all of the guest to the VMM at `address`, pausing it at a moment of the VMM's choice.
    /// [`Vmm::pause`](crate::Vmm::pause) and `save` follow, as for any VMM.
    ///
    /// It takes as long as that does, unless [`Vmm::resume`](crate::Vmm::resume) ends it.
    fn send(&self, invitation: &Invitation) -> Result<Sent, Error>;

    /// The figures so far, if the VMM gives any now. It fails if the stream must not go on.
    fn poll(&self) -> Result<Option<StreamFigures>, Error>;
}
