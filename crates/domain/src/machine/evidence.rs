//! Whether anyone has used an arrived guest that decant has not resumed.

use super::Ledger;

/// What the host shows of an arriving QEMU's past. `None` is a witness that has nothing to say.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Evidence {
    /// Whether the migration's job is still open, which keeps every other call out.
    pub is_incoming: bool,
    /// Whether another long job is, such as a save.
    pub is_being_taken: bool,
    /// Whether libvirt's events show a resume or a start. `None` if the subscription was lost.
    pub events: Option<bool>,
    /// Whether those events have no gap, without which they cannot show that there was none.
    pub has_all_events: bool,
    /// Whether libvirtd's status file has the word that any resume uses up.
    pub has_seal: Option<bool>,
    /// `None` while QEMU lives.
    pub ending: Option<Ending>,
    /// Whether the domain has, or is about to have, a later QEMU. `None` also if one has come and gone, which
    /// may have failed before it ran the guest.
    pub is_restarted: Option<bool>,
    /// Whether QEMU has ended under a start blocker. The last release raised none.
    pub are_starts_blocked: bool,
    /// Whether QEMU has ended, and has left a definition that no blocker guards. A start may follow any look.
    pub is_startable: bool,
}

/// Why libvirt has ended a QEMU after Finish had begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Ending {
    /// libvirt has given up the incoming migration, so Finish never took effect.
    Aborted,
    /// The whole guest is in a file.
    Saved,
    /// The whole guest is on another host.
    Migrated,
    /// It was destroyed, has crashed, or nothing tells.
    Other,
}

/// Whether the guest has run on this host, or has been saved or migrated from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Use {
    /// Only this lets the source resume its copy.
    Never,
    Seen,
    /// Someone has tried to resume it, and QEMU may have refused.
    Tried,
    Unknown,
}

impl Evidence {
    /// Whether the events can prove that nobody has resumed the guest.
    pub(super) fn is_watched(self) -> bool {
        self.events.is_some() && self.has_all_events
    }

    pub(super) fn seal(self, ledger: Ledger) -> Option<bool> {
        self.has_seal.filter(|_| ledger.is_sealed)
    }

    pub(super) fn verdict(self, ledger: Ledger) -> Use {
        match self {
            _ if !ledger.has_finish_begun => Use::Never,
            Self { events: Some(true), .. }
            | Self { is_restarted: Some(true), .. }
            | Self { ending: Some(Ending::Saved | Ending::Migrated), .. } => Use::Seen,
            Self { is_restarted: None, are_starts_blocked: false, .. }
            | Self { is_startable: true, .. } => Use::Unknown,
            Self { is_incoming: true, .. } => Use::Never,
            Self { ending: None, .. } if self.seal(ledger) == Some(false) => Use::Tried,
            Self { ending: Some(Ending::Aborted), .. } => Use::Never,
            _ if self.is_watched() => Use::Never,
            // A libvirtd that has died in a resume has left the seal intact.
            _ => Use::Unknown,
        }
    }
}
