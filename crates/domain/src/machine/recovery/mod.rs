//! What a host does about a domain that no move has in hand: after a move, a crash or a power cut alike.
//!
//! ```text
//!   source        HERE ── pause ──▶ HANDED OVER ── QEMU has ended: rename the disks ──┬──────────────┐
//!                  ▲ ▲                │ starts blocked                                ▼              ▼
//!                  │ └── taken back ──┘                       a disk stays, or    STARTABLE ──▶ SET ASIDE
//!                  │                                          there is own state      definition goes │
//!                  └────────── word "it stayed": put all back, with its autostart ────────────────────┤
//!                              word "it has left": undefine; its state is SPENT ◀─────────────────────┘
//!
//!   destination   PREPARED ── Finish ──▶ IN DOUBT ── it runs, or word "it is yours" ──▶ kept
//!                    │                    │  │ starts blocked
//!                    ▼    proof of no use │  └─ word "it is elsewhere" ──▶ STALE: set the definition aside
//!                 UNUSED ◀────────────────┘                                  │
//!                    └─ keep that word for the source ──▶ its state is SPENT ◀┘
//!
//!   SPENT state is renamed once no domain names it, and then removed.
//! ```
//!
//! A pass takes each [`Step`] that is due, in their order, and stops at the first that fails. A step is done
//! first, and its [`Entry`](crate::ledger::Entry) written then. So any step may be repeated, and a pass
//! needs to know nothing of the last.

#[cfg(test)]
mod model;

use crate::ledger::{Ledger, Stage, Standing};

/// What the host shows of a domain.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Seen {
    /// Whether libvirt lists it.
    pub is_known: bool,
    pub is_active: bool,
    pub is_running: bool,
    /// Whether its QEMU is paused or leaving, perhaps in a move whose files are all shared.
    pub is_held: bool,
    /// Whether it has another QEMU than the one that its departure has moved.
    pub has_later_qemu: bool,
    pub definition: Definition,
    /// Whether an arrival has made way for a fleeting definition, and has neither kept nor withdrawn it.
    pub is_expected: bool,
    /// Whether its start blocker is up.
    pub is_blocked: bool,
    /// Whether a file of [`Ledger::unwritten`] is still as Prepare has left it.
    pub lacks_variables: bool,
    /// Whether its departure has completed in this very boot.
    pub has_just_completed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Definition {
    #[default]
    None,
    Placeholder,
    /// It goes with the host's power.
    Fleeting,
    Lasting,
}

/// One thing for a runner to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Step {
    /// Puts a fleeting definition on the disk, if there is one.
    KeepFleeting,
    WithdrawFleeting,

    /// Notes that an operator has started the domain on the files that it had left.
    Reclaim,
    /// Sets aside only the guest's state.
    LeaveToCaller,
    SetAsideDisks,
    /// Removes the definition of a domain that has left, unless someone has written it since.
    Undefine,
    /// Turns off the autostart of one that is to stay.
    KeepDefinition,
    SaveDefinition,
    /// Removes the saved definition, and sets the guest's state aside.
    ClearOut,
    /// Gives the files their names again, and libvirt the definition.
    PutBack,

    /// Notes that no agent can call Finish any more.
    NoteUnused,
    /// Keeps the word for the source that the guest never ran here.
    KeepWord,
    /// Notes that no verdict is needed.
    EndDoubt,
    /// Sets aside the definition of a guest that has gone on elsewhere, unless it is the host's own.
    Retire,
    /// Sets aside a definition that would start its guest on other UEFI variables than its own.
    RetireUnwritten,
    NoteWritten,

    /// Lowers the start blocker.
    AllowStarts,
    RestoreAutostart,
    /// Sets aside the disks that have turned up, unless any domain names them by now.
    FindMissing,
    /// Renames the spent state that no domain names, and removes all that is no spare.
    Discard,
}

impl Step {
    pub const ALL: [Self; 20] = {
        use Step::*;
        [
            KeepFleeting,
            WithdrawFleeting,
            Reclaim,
            LeaveToCaller,
            SetAsideDisks,
            Undefine,
            KeepDefinition,
            SaveDefinition,
            ClearOut,
            PutBack,
            NoteUnused,
            KeepWord,
            EndDoubt,
            Retire,
            RetireUnwritten,
            NoteWritten,
            AllowStarts,
            RestoreAutostart,
            FindMissing,
            Discard,
        ]
    };
}

/// The first step that is due after `last`. A pass begins with `None`.
pub(crate) fn next(last: Option<Step>, ledger: &Ledger, seen: Seen) -> Option<Step> {
    Step::ALL.into_iter().find(|&step| Some(step) > last && is_due(step, ledger, seen))
}

/// Whether no step can be due, whatever libvirt would show. `seen` need only have what the files show.
pub(crate) fn is_idle(ledger: &Ledger, seen: Seen) -> bool {
    let waits = ledger.departure.as_ref().is_none_or(|leaving| match leaving.has_left {
        Some(false) => false,
        Some(true) if leaving.id.is_some() => false,
        _ => !leaving.disks.iter().any(|disk| disk.is_missing),
    });
    waits
        && !(ledger.blocks_starts() || ledger.arrival.is_some() || has_spent_state(ledger))
        && !(seen.is_blocked || seen.is_expected)
}

fn is_due(step: Step, ledger: &Ledger, seen: Seen) -> bool {
    use Step::*;
    let leaving = ledger.departure.as_ref();
    let stage = leaving.map(|leaving| leaving.stage);
    let has_left = leaving.and_then(|leaving| leaving.has_left);
    let word = has_left.filter(|_| leaving.is_some_and(|leaving| leaving.id.is_some()));
    let keeps_definition = leaving.is_some_and(|leaving| leaving.keeps_definition);
    let is_abandoned = !seen.is_active && has_left != Some(false);
    // The move's own QEMU may be ending, or a later move's starting.
    let is_at_rest = !seen.is_active || seen.is_running;
    let standing = ledger.arrival.as_ref().map(|arrival| arrival.stage);
    let exists = seen.is_known || seen.definition != Definition::None;
    let is_fleeting = seen.definition == Definition::Fleeting;

    match step {
        KeepFleeting => seen.is_expected && (seen.is_active || !is_fleeting),
        WithdrawFleeting => seen.is_expected && !seen.is_active && is_fleeting,

        // Another QEMU proves nothing, since the guest may run elsewhere too. But an operator who has
        // removed the blocker in order to start one has chosen these files, as the hook offers.
        Reclaim => stage == Some(Stage::HandedOver) && seen.has_later_qemu && !seen.is_blocked,
        Undefine => word == Some(true) && is_at_rest && !keeps_definition,
        KeepDefinition => word == Some(true) && is_at_rest && keeps_definition,
        // A definition that stays against the caller's wish would start the guest on them.
        LeaveToCaller => {
            let is_as_wished = keeps_definition || seen.definition != Definition::Lasting;
            stage == Some(Stage::HandedOver)
                && is_abandoned
                && seen.has_just_completed
                && is_as_wished
        }
        SetAsideDisks => stage == Some(Stage::HandedOver) && is_abandoned,
        SaveDefinition => stage == Some(Stage::Startable) && is_abandoned && seen.is_known,
        ClearOut => stage == Some(Stage::Startable) && is_abandoned,
        PutBack => leaving.is_some_and(|leaving| {
            has_left == Some(false) && (leaving.stage != Stage::Here || !leaving.disks.is_empty())
        }),

        // Only the agent that has called Prepare can call Finish, and only while it has the move in hand.
        NoteUnused => standing == Some(Standing::Prepared),
        KeepWord => standing == Some(Standing::Unused),
        EndDoubt => ledger.doubt().is_some_and(|doubt| match doubt.stage {
            _ if seen.is_running => true,
            Standing::Stale => false,
            // An operator has removed the blocker, or has defined the domain again.
            _ if exists => !seen.is_blocked,
            // After a power cut these may be the guest's newest, and libvirt would make blank ones in their
            // place. Only a verdict may remove them.
            _ => doubt.state.is_empty(),
        }),
        Retire => standing == Some(Standing::Stale) && !seen.is_active,
        // A QEMU may yet write them.
        RetireUnwritten => seen.lacks_variables && seen.is_known && !seen.is_active,
        NoteWritten => !(ledger.unwritten.is_empty() || seen.lacks_variables && seen.is_known),

        // With no domain there is nothing to start, and the name is free for another.
        AllowStarts => seen.is_blocked && !seen.is_held && !(exists && ledger.blocks_starts()),
        RestoreAutostart => word == Some(false) && stage == Some(Stage::Here),
        FindMissing => leaving.is_some_and(|leaving| {
            stage == Some(Stage::SetAside)
                && has_left != Some(false)
                && leaving.disks.iter().any(|disk| disk.is_missing)
        }),
        // libvirt may still be ending the move's QEMU, or has a definition that is about to go.
        Discard => {
            let is_lasting = seen.definition == Definition::Lasting && standing.is_none();
            has_spent_state(ledger) && (!seen.is_known || seen.is_running || is_lasting)
        }
    }
}

fn has_spent_state(ledger: &Ledger) -> bool {
    ledger.spent.iter().any(|file| !(file.is_spare && file.is_superseded))
}
