//! Why a migration could not start, or did not complete.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use decant_api::{MigrationId, Parameters};
use decant_core::Cause;
use decant_protocol::cast::floor;
use decant_protocol::handshake::Refusal;

use crate::net;

/// Why a migration could not start, or did not complete.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The stream port could not be bound.
    #[error("cannot take streams on {0}: {1}; choose another `stream_port`")]
    Listen(SocketAddr, io::Error),
    /// The operator named a CPU that is not to be had.
    #[error("this host has no CPU {0} that the agent may use; correct `cpus`")]
    Cpu(usize),
    /// A record could not be written or read.
    #[error("cannot keep the records of migrations: {0}; check `state_dir`")]
    Record(io::Error),
    /// The host has no thread to give.
    #[error(transparent)]
    NoThread(#[from] decant_threads::NoThread),
    /// The process that resumes the guest if the agent fails could not start.
    #[error("cannot start the process that guards the guest's pause: {0}")]
    Guard(io::Error),
    /// Too few streams were asked for, or too many.
    #[error("a migration has 1 to {max} streams, not {0}", max = Parameters::MAX_STREAMS)]
    Streams(u8),
    /// A migration with this ID exists already.
    #[error("migration {0} exists already")]
    Duplicate(MigrationId),
    /// It is too late to cancel.
    #[error(transparent)]
    TooLate(#[from] decant_core::TooLate),
    /// The request can only be made of the source.
    #[error("only the source can start postcopy")]
    NotSource,
    /// The guest's memory failed.
    #[error(transparent)]
    Memory(#[from] decant_memory::Error),
    /// The VMM's own dirty log cannot be relied on.
    #[error(
        "{0}; the guest stays, and its next move does without that log, or goes by QEMU's stream"
    )]
    Doubt(decant_memory::Doubt),
    /// The destination has not compared its sample of pages.
    #[error("the destination has not answered the check of a sample of pages")]
    NoSample,
    /// A read of the guest's memory failed, for this reason.
    #[error("{0}")]
    Unreadable(String),
    /// The VMM failed.
    #[error(transparent)]
    Vmm(#[from] decant_vmm::Error),
    /// A recovered source could not open its guest's memory.
    #[error("this host cannot read the guest's pages; see its log")]
    NoPages,
    /// The paused guest's pages no longer go with its saved state.
    #[error("someone resumed the guest on the source during the handover")]
    RanSincePause,
    /// The migration ended while a thread was working for it.
    #[error("the migration has ended")]
    Ended,
    /// A mirror's write that the relay had answered has not reached the copy, for this reason.
    #[error("a copy failed: {0}; check the link, and the destination's storage and its space")]
    CopyFailed(String),
    /// The handshake failed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A connection failed when it could not be replaced.
    #[error("the connection to the other host failed: {0}")]
    Connection(#[from] net::Error),
    /// Precopy does not converge, and postcopy is forbidden.
    #[error(
        "precopy does not converge: after {rounds} rounds the downtime would still be {:?}, of \
         which the guest's size and the path take {:?}; allow a longer downtime, more throttling, or postcopy if the VM can have it",
        rounded_up(*.downtime),
        rounded_up(*.fixed)
    )]
    NotConverging {
        /// Rounds tried.
        rounds: u8,
        /// The shortest downtime that was forecast after any round.
        downtime: Duration,
        /// The part of that downtime which does not depend on the guest's writes.
        fixed: Duration,
    },
    /// Postcopy is forbidden, and the last scan of the guest's memory would outlast the downtime limit.
    #[error(
        "precopy does not converge: the guest's size and the path alone make the downtime at least {:?}, \
         and its limit is {limit:?}; allow postcopy, or a downtime of {:?} or more",
        rounded_up(*.least),
        rounded_up(3 * *.least)
    )]
    TooBig {
        /// A lower bound on the downtime.
        least: Duration,
        /// The limit.
        limit: Duration,
    },
    /// QEMU's own stream has sent the guest this many times over.
    #[error(
        "libvirt's migration does not converge: it has sent the guest {0} times over; allow a longer downtime or more throttling"
    )]
    EndlessStream(u64),
    /// Postcopy was asked of a migration that QEMU's own stream carries.
    #[error("libvirt's own migration carries this VM, and decant does not use its postcopy")]
    NoPostcopy,
    /// Postcopy was asked of a guest that cannot have it, for this reason.
    #[error("this VM must finish in precopy, since {0}")]
    PostcopyBarred(&'static str),
    /// The forecast met the downtime goal, but acknowledgements did not.
    #[error(
        "after {0} rounds, pages still take longer to be acknowledged than the downtime allows; \
         check the path and the destination's load, or allow postcopy"
    )]
    Straggling(u8),
    /// The forecast met the downtime goal, but only on a link with no queue.
    #[error(
        "after {0} rounds, other traffic still keeps a longer queue on the path than the downtime allows; \
         allow postcopy or a longer downtime, or try again when the link is less busy"
    )]
    LinkBusy(u8),
}

/// To the ms. A downtime that just misses its goal must not read as one that meets it.
fn rounded_up(time: Duration) -> Duration {
    Duration::from_millis(floor((time.as_secs_f64() * 1e3).ceil()))
}

impl Error {
    /// Whether this host was out of memory or of descriptors, which says nothing of the guest.
    pub(crate) fn is_shortage(&self) -> bool {
        use rustix::io::Errno;
        let Self::Memory(decant_memory::Error::System { cause, .. }) = self else { return false };
        matches!(Errno::from_io_error(cause), Some(Errno::NOMEM | Errno::MFILE | Errno::NFILE))
    }
}

impl From<Error> for Cause {
    fn from(error: Error) -> Self {
        match error {
            Error::Vmm(decant_vmm::Error::Exited) | Error::Memory(decant_memory::Error::Exited) => {
                Self::GuestExited
            }
            // A userfaultfd says this once its process has no memory left.
            Error::Memory(decant_memory::Error::System { cause, .. })
                if cause.raw_os_error() == Some(rustix::io::Errno::SRCH.raw_os_error()) =>
            {
                Self::GuestExited
            }
            Error::Refused(refusal) => Self::Refused(refusal),
            Error::Connection(error) => Self::Connection(error.to_string()),
            Error::NotConverging { .. }
            | Error::TooBig { .. }
            | Error::Straggling(_)
            | Error::LinkBusy(_)
            | Error::EndlessStream(_) => Self::NotConverging(error.to_string()),
            _ => Self::Host(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_that_is_gone_is_an_exit() {
        let (action, cause) = ("protect pages", rustix::io::Errno::SRCH.into());
        let error = Error::Memory(decant_memory::Error::System { action, cause });
        assert_eq!(Cause::from(error), Cause::GuestExited);
    }

    #[test]
    fn a_downtime_that_just_misses_its_goal_is_not_rounded_down_to_it() {
        for (us, shown) in [(50_300, "be 51ms,"), (1_400_200, "be 1.401s,")] {
            let (downtime, fixed) = (Duration::from_micros(us), Duration::ZERO);
            let message = Error::NotConverging { rounds: 9, downtime, fixed }.to_string();
            assert!(message.contains(shown), "{message}");
        }
    }
}
