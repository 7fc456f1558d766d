//! Decides whether anyone has used an arrived guest that decant has not resumed.

use super::ending::Ending;

/// What an agent can find out about its QEMU. `None` is a witness that has nothing to say.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    pub has_finish_begun: bool,
    /// Whether the migration's job is still open, which keeps every other call out.
    pub is_incoming: bool,
    /// Whether libvirt's events show a resume or a start. Only those with no gap can show that there was none.
    pub events: Option<bool>,
    /// Whether [the seal](super::seal) is intact.
    pub seal: Option<bool>,
    /// `None` while QEMU lives.
    pub ending: Option<Ending>,
    /// Whether the domain has, or is about to have, a later QEMU.
    pub is_restarted: bool,
}

/// Whether the guest has run on this host, or has been saved or migrated from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Use {
    /// Only this lets the source resume its copy.
    Never,
    Seen,
    Unknown,
}

impl Evidence {
    pub fn verdict(self) -> Use {
        match self {
            Self { has_finish_begun: false, .. } => Use::Never,
            Self { events: Some(true), .. }
            | Self { is_restarted: true, .. }
            | Self { ending: Some(Ending::Saved | Ending::Migrated), .. } => Use::Seen,
            Self { is_incoming: true, .. } => Use::Never,
            Self { seal: Some(false), ending: None, .. } => Use::Seen,
            Self { events: Some(false), .. } | Self { ending: Some(Ending::Aborted), .. } => {
                Use::Never
            }
            // A libvirtd that has died in a resume has left the seal intact.
            _ => Use::Unknown,
        }
    }
}
