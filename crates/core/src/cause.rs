//! Why a migration did not complete.

use std::time::Duration;

use decant_api::FailureKind;
use decant_api::agent::SourceLoss;
use decant_protocol::handshake::Refusal;
use decant_protocol::message::Reason;

/// Why a migration did not complete.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Cause {
    /// An operator cancelled.
    #[error("cancelled by an operator")]
    Cancelled,
    /// The controller cancelled. Operators cancel at the source, and only the controller at the
    /// destination.
    #[error("cancelled by the controller, because the source had not started or had given up")]
    Abandoned,
    /// The destination refused the handshake.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A connection failed when it could not be replaced.
    #[error("the connection to the other host failed: {0}")]
    Connection(String),
    /// The peer has been silent for this long. With the last connection error, if there was one.
    #[error("the other host was silent for {0:.0?}{cause}", cause = .1.as_ref().map_or(String::new(), |it| format!(" ({it})")))]
    Silent(Duration, Option<Box<Cause>>),
    /// The controller has told a committed source to stop waiting.
    #[error("the controller says that the other host has been removed, or has ended the move")]
    DestinationGone,
    /// The controller has evidence that the source's pages are gone.
    #[error("pages were missing when its source {}", match .0 {
        SourceLoss::Silent => "fell silent for the whole postcopy timeout, to the controller too",
        SourceLoss::Rebooted => "rebooted",
        SourceLoss::PagesGone => "lost its copy or its records, as in a reboot",
        SourceLoss::Removed => "was removed",
    })]
    SourceLost(SourceLoss),
    /// The peer answers pings, but no page has got through for this long.
    #[error(
        "no page reached the destination for {0:.0?}, though small messages did; either the path \
         drops large packets (check its MTU), other traffic fills the link, or a host is too busy to copy pages"
    )]
    Stalled(Duration),
    /// The hosts hear each other, but QEMU's own stream has sent nothing for this long.
    #[error(
        "libvirt's migration sent nothing for {0:.0?}; check QEMU's way to the destination, and the guest's disks"
    )]
    StreamStalled(Duration),
    /// libvirt has been setting up QEMU's own stream for this long.
    #[error(
        "libvirt did not start its migration within {0:.0?}; check the source's load and libvirtd's log, \
         and QEMU's way to the destination"
    )]
    StreamNotStarted(Duration),
    /// The source answers, but has not sent its commit.
    #[error("the source did not hand the guest over within {0:.0?} of pausing it")]
    NotCommitted(Duration),
    /// The peer answers, but the downtime has reached its hard limit.
    #[error("the handover had not finished after a pause of {0:.0?}")]
    PauseTooLong(Duration),
    /// The peer ended the attempt.
    #[error("the other host gave up: {}", .0.text)]
    PeerGaveUp(Reason),
    /// The peer told a step that cannot follow from ours.
    #[error("the other host broke the handover's rules")]
    PeerConfused,
    /// The agent died during the attempt.
    #[error("the agent was restarted during the migration")]
    Restarted,
    /// The agent stood still, and the attempt's guard has taken the guest back.
    #[error("the source's agent stood still in the pause, so the guest was resumed without it")]
    AgentStalled,
    /// A drain of the guest's disks has not ended.
    #[error("the guest's disk I/O did not finish in {0:.0?}; check the storage of its disks")]
    DiskHung(Duration),
    /// A drain has not ended because the VMM has stopped, for the reason given.
    #[error("the VMM did not answer for {0:.0?}: {1}")]
    VmmHung(Duration, String),
    /// The device state does not fit in a message.
    #[error("the VMM's device state, of {0} bytes, is too big to send")]
    StateTooBig(usize),
    /// The guest's process ended.
    #[error("the VMM has exited")]
    GuestExited,
    /// The guest's process ended, for a known reason.
    #[error("{0}")]
    GuestEnded(String),
    /// Precopy cannot meet the downtime goal, and postcopy is forbidden.
    #[error("{0}")]
    NotConverging(String),
    /// This host's memory or VMM failed.
    #[error("{0}")]
    Host(String),
}

impl Cause {
    /// The cause to give if a step that the peer told ends the attempt.
    pub(crate) fn from_peer(reason: Option<Reason>) -> Self {
        reason.map_or(Self::PeerConfused, Self::PeerGaveUp)
    }

    /// Whether a destination whose attempt ended so should keep its pages for another try. Not after an
    /// operator's cancel, nor if this host's own memory may have failed.
    pub fn invites_retry(&self) -> bool {
        !matches!(self, Self::Host(_) | Self::PeerGaveUp(Reason { cancelled: true, .. }))
    }

    /// The cause as the peer is told it.
    pub fn reason(&self) -> Reason {
        Reason { cancelled: self.kind() == FailureKind::Cancelled, text: self.to_string() }
    }

    /// The cause as programs see it.
    pub fn kind(&self) -> FailureKind {
        match self {
            Self::Cancelled
            | Self::Abandoned
            | Self::PeerGaveUp(Reason { cancelled: true, .. }) => FailureKind::Cancelled,
            Self::Refused(Refusal::Unknown | Refusal::Session)
            | Self::Connection(_)
            | Self::Silent(..)
            | Self::DestinationGone
            | Self::SourceLost(_)
            | Self::Stalled(_)
            | Self::StreamStalled(_)
            | Self::StreamNotStarted(_)
            | Self::NotCommitted(_) => FailureKind::PeerLost,
            Self::Refused(_) => FailureKind::Incompatible,
            Self::NotConverging(_) => FailureKind::NotConverging,
            Self::GuestExited | Self::GuestEnded(_) => FailureKind::GuestExited,
            _ => FailureKind::Host,
        }
    }
}
