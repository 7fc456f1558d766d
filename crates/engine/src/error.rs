//! Why a migration could not start, or did not complete.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use decant_api::{FailureKind, MigrationId};
use decant_protocol::handshake::Refusal;
use decant_protocol::message::Reason;

use crate::{MAX_STREAMS, net};

/// Why a migration could not start, or did not complete.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The stream port could not be bound.
    #[error("cannot take streams on {0}: {1}; choose another `stream_port`")]
    Listen(SocketAddr, io::Error),
    /// A record could not be written or read.
    #[error("cannot keep the records of migrations: {0}; check `state_dir`")]
    Record(io::Error),
    /// Too few streams were asked for, or too many.
    #[error("a migration has 1 to {MAX_STREAMS} streams, not {0}")]
    Streams(u8),
    /// A migration with this ID exists already.
    #[error("migration {0} exists already")]
    Duplicate(MigrationId),
    /// It is too late for what was asked.
    #[error("the migration has {0}")]
    TooLate(&'static str),
    /// It is for the other host to do.
    #[error("only the source can start postcopy")]
    NotSource,
    /// The guest's memory failed.
    #[error(transparent)]
    Memory(#[from] decant_memory::Error),
    /// The VMM failed.
    #[error(transparent)]
    Vmm(#[from] decant_vmm::Error),
    /// A drain of the guest's disks has not ended.
    #[error("the guest's disk I/O did not finish in {0:.0?}; check the storage of its disks")]
    DiskHung(Duration),
    /// The same, of a VMM that has stopped for the reason given.
    #[error("the VMM did not answer for {0:.0?}: {1}")]
    VmmHung(Duration, String),
    /// The device state is too big to send.
    #[error("the VMM's device state, of {0} bytes, is too big to send")]
    StateTooBig(usize),
    /// An operator cancelled.
    #[error("cancelled by an operator")]
    Cancelled,
    /// The controller cancelled. Operators cancel at the source, and only it at the destination.
    #[error("cancelled by the controller, because the source had not started or had given up")]
    Abandoned,
    /// The handshake failed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A connection failed when it could not be replaced.
    #[error("the connection to the other host failed: {0}")]
    Connection(#[from] net::Error),
    /// The peer has been silent for too long.
    #[error("the other host was silent for {0:.0?}{cause}", cause = .1.as_ref().map_or(String::new(), |it| format!(" ({it})")))]
    Silent(Duration, Option<Box<Error>>),
    /// The peer answers pings, but pages have not got through for too long.
    #[error(
        "no page reached the destination for {0:.0?}, though small messages did; either the path \
         drops large packets (check its MTU), or a host is too busy to copy pages"
    )]
    Stalled(Duration),
    /// The source answers, but has not sent its commit.
    #[error("the source did not hand the guest over within {0:.0?} of pausing it")]
    NotCommitted(Duration),
    /// The peer answers, but the pause has gone on for too long.
    #[error("the handover had not finished after a pause of {0:.0?}")]
    PauseTooLong(Duration),
    /// The peer ended the attempt.
    #[error("the other host gave up: {}", .0.text)]
    PeerGaveUp(Reason),
    /// The peer told a step that cannot follow.
    #[error("the other host broke the handover's rules")]
    PeerConfused,
    /// The agent died during the attempt.
    #[error("the agent was restarted during the migration")]
    Restarted,
    /// Precopy cannot end.
    #[error(
        "precopy does not converge: after {rounds} rounds the pause would still be {pause:.0?}, of \
         which the guest's size and the path take {fixed:.0?}; allow postcopy, a longer pause or more throttling"
    )]
    NotConverging {
        /// Rounds tried.
        rounds: u8,
        /// The shortest downtime that was forecast after any round.
        pause: Duration,
        /// The part of that downtime which does not depend on the guest's writes.
        fixed: Duration,
    },
}

impl Error {
    /// What a peer's step means, if it ends the attempt.
    pub(crate) fn from_peer(reason: Option<Reason>) -> Self {
        reason.map_or(Self::PeerConfused, Self::PeerGaveUp)
    }

    pub(crate) fn kind(&self) -> FailureKind {
        match self {
            Self::Cancelled
            | Self::Abandoned
            | Self::PeerGaveUp(Reason { cancelled: true, .. }) => FailureKind::Cancelled,
            Self::Refused(
                Refusal::Format { .. } | Refusal::Size { .. } | Refusal::Layout { .. },
            ) => FailureKind::Incompatible,
            Self::Refused(_)
            | Self::Connection(_)
            | Self::Silent(..)
            | Self::Stalled(_)
            | Self::NotCommitted(_) => FailureKind::PeerLost,
            Self::NotConverging { .. } => FailureKind::NotConverging,
            Self::Vmm(decant_vmm::Error::Exited) => FailureKind::GuestExited,
            _ => FailureKind::Host,
        }
    }
}
