//! A migration that decant cannot make itself, and that the proxy passes on to libvirt.
//!
//! libvirt resumes the source if Finish seems to have failed, though only its reply may be lost. So the
//! source raises the [resume blocker](crate::resume_blocker) first, and one rule applies once libvirt's
//! job has ended:
//!
//! | this host's QEMU | the destination | so |
//! | --- | --- | --- |
//! | never sent the guest whole | | it is the VM again |
//! | sent it | has the guest | it ends |
//! | sent it | gives its agent's word that the guest never ran | it is the VM again |
//! | sent it | anything else | it is held for an operator |
//!
//! [`Passage`] and [`ArrivalStage`] make every decision, with no I/O. [`SourceCopy`] makes the calls.

mod arrival_stage;
mod late_reply;
mod machine;
mod pause_watch;
mod reception;
pub(crate) mod record;
mod source_copy;

pub use self::arrival_stage::ArrivalStage;
pub use self::late_reply::take_late_reply;
pub use self::machine::{Action, Answer, Autostart, Fate, Here, Passage, Terms, There, Verdict};
pub use self::pause_watch::{peers_of, watch_pause};
pub use self::reception::Reception;
pub use self::record::Record;
pub use self::source_copy::SourceCopy;
pub use crate::carrier::qemu::has_safe_multifd;

/// Why a step on a domain has failed. It may be tried again.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A call to libvirt failed.
    #[error(transparent)]
    Libvirt(#[from] decant_libvirt::Error),
    /// The definition or its autostart could not be changed.
    #[error(transparent)]
    Definition(#[from] decant_vmm::Error),
    /// A record or a process could not be read or written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// libvirt's job is over, and QEMU still sends.
    #[error("QEMU has yet to find that its migration has ended")]
    StillSending,
}

impl Error {
    /// Whether libvirtd has exited, and with it every call that it had yet to take up.
    pub fn has_libvirtd_exited(&self) -> bool {
        use decant_libvirt::Error::{Disconnected, Unreachable};
        match self {
            Self::Libvirt(Unreachable(..)) => true,
            Self::Libvirt(Disconnected(cause)) => cause.kind() != std::io::ErrorKind::TimedOut,
            _ => false,
        }
    }
}
