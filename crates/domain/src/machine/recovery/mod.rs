//! What a host does about a domain that no move has in hand: after a move, a crash or a power cut alike.
//!
//! ```text
//!   source        HERE ── pause ──▶ HANDED OVER ── QEMU has ended: rename the disks ──┬──────────────┐
//!                  ▲ ▲                │                                               ▼              ▼
//!                  │ └── taken back ──┘                       a disk stays, or    STARTABLE ──▶ SET ASIDE
//!                  │                                          there is own state      definition goes │
//!                  ├────────── word "it stayed", or an operator's: put all back, with its autostart ──┤
//!                  └────────── a migration has brought the guest back ────────────────────────────────┤
//!        released ◀─ no definition is left ◀─ word "it has left": undefine; its state is SPENT ◀──────┘
//!
//!   destination   PREPARED ── Finish ──▶ IN DOUBT ── it runs, or word "it is yours" ──▶ kept
//!                    │                    │  │ starts blocked
//!                    ▼    proof of no use │  └─ word "it is elsewhere" ──▶ STALE: set all aside
//!                 UNUSED ◀────────────────┘                                  │
//!                    └─ keep that word for the source ──▶ its state is SPENT ◀┘
//!
//!   SPENT state is renamed once no domain names it, and then removed.
//! ```
//!
//! **Only a guest's owner may start it.** A source owns its guest only in HERE. In every other stage the start
//! blocker is up, or [the mark](crate::recovery::away) that takes its place, whatever the guest's disks are.
//! So it is on a destination that [lacks some of the guest's files](Ledger::lacks_files), or that
//! [has them in doubt](Ledger::is_stranded) with no definition.
//!
//! A pass takes each [`Step`] that is due, in their order, and stops at the first that fails. A step is done
//! first, and its [`Entry`](crate::ledger::Entry) written then. So any step may be repeated, and a pass
//! needs to know nothing of the last.

#[cfg(test)]
mod model;

use crate::ledger::{Leaving, Ledger, Stage, Standing};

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
    /// Whether it is marked as away, which libvirt's hook heeds.
    pub is_marked: bool,
    /// Whether libvirtd is known to run that hook.
    pub has_hook: bool,
    /// Whether an operator has asked for the guest back.
    pub is_reclaimed: bool,
    /// Whether a migration has brought the guest back, though it does not run: it is suspended, or has stopped.
    pub has_returned: bool,
    /// Whether a file of [`Ledger::unwritten`] is still as Prepare has left it.
    pub lacks_variables: bool,
    /// Whether its TPM's state is set aside in the directory that libvirt deletes.
    pub has_exposed_state: bool,
    /// Whether one of [`Ledger::half_copies`] may still be at its path.
    pub has_half_copy: bool,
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
    /// Removes the files that a move has made, and has never copied into.
    RemoveBlanks,

    /// Notes that libvirt's own migration has brought the guest back, or that an operator has started it.
    NoteReturn,
    /// Notes an operator's word that the guest is this host's.
    Reclaim,
    /// Sets aside only the guest's state.
    LeaveToCaller,
    SetAsideDisks,
    /// Removes the definition of a domain that has left, unless someone has written it since.
    Undefine,
    /// Turns off the autostart of one that is to stay.
    KeepDefinition,
    /// Notes that an arrival in doubt has lost its definition, or is about to.
    Strand,
    /// Marks the guest as away, or as incomplete or in doubt here.
    /// With no hook to heed that, it raises the start blocker too.
    Mark,
    /// It lowers the start blocker, and so follows the mark.
    WithdrawFleeting,
    SaveDefinition,
    /// Removes the saved definition, and sets the guest's state aside.
    ClearOut,
    /// Takes a TPM's state that 0.4.0 has set aside out of libvirt's directory.
    Shelter,
    /// Gives the files their names again, and libvirt the definition.
    PutBack,
    /// Ends a departure that has completed, once no definition is left.
    Release,

    /// Notes that no agent can call Finish any more.
    NoteUnused,
    /// Keeps the word for the source that the guest never ran here.
    KeepWord,
    /// Notes that no verdict is needed.
    EndDoubt,
    /// Sets aside the copied disks of a guest that has gone on elsewhere, and its definition unless that is the
    /// host's own.
    Retire,
    NoteWritten,
    /// Notes that the guest can no longer start on an incomplete copy.
    ForgetHalfCopy,

    /// Lowers the start blocker.
    AllowStarts,
    RestoreAutostart,
    /// Removes the mark, and an operator's word.
    Unmark,
    /// Sets aside the disks that have turned up, unless any domain names them by now.
    FindMissing,
    /// Renames the spent state that no domain names, and removes all that is no spare.
    Discard,
    /// Keeps the word for the source that the guest may have run here.
    KeepRun,
}

impl Step {
    pub const ALL: [Self; 28] = {
        use Step::*;
        [
            KeepFleeting,
            RemoveBlanks,
            NoteReturn,
            Reclaim,
            LeaveToCaller,
            SetAsideDisks,
            Undefine,
            KeepDefinition,
            Strand,
            Mark,
            WithdrawFleeting,
            SaveDefinition,
            ClearOut,
            Shelter,
            PutBack,
            Release,
            NoteUnused,
            KeepWord,
            EndDoubt,
            Retire,
            NoteWritten,
            ForgetHalfCopy,
            AllowStarts,
            RestoreAutostart,
            Unmark,
            FindMissing,
            Discard,
            KeepRun,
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
    let is_complete = ledger.departure.as_ref().is_some_and(Leaving::is_complete);
    let is_guarded = match ledger.is_away() {
        true => seen.is_marked && seen.has_hook && !seen.has_later_qemu && !seen.has_returned,
        false => !seen.is_marked,
    };
    (waits && is_guarded && !seen.is_reclaimed)
        && !(is_complete && seen.definition != Definition::Lasting)
        && !(ledger.blocks_starts() || ledger.arrival.is_some() || has_spent_state(ledger))
        && !(ledger.lacks_files() || ledger.run.is_some())
        && !(seen.is_blocked || seen.is_expected || seen.has_exposed_state)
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
    let is_to_be_withdrawn = seen.is_expected && !seen.is_active && is_fleeting;
    let is_away = ledger.is_away() && has_left != Some(false);
    let is_released = leaving.is_some_and(Leaving::is_complete) && !exists;
    let has_stale_disks = stage == Some(Stage::HandedOver) && ledger.has_stale_files();
    let lacks_files = seen.lacks_variables || ledger.has_stale_copy() || !ledger.blanks.is_empty();
    // Without the hook the blocker must stay, though it bars an undefine and the guest's return too.
    let needs_blocker = ledger.needs_mark() && exists && !seen.has_hook;

    match step {
        KeepFleeting => seen.is_expected && (seen.is_active || !is_fleeting),
        WithdrawFleeting => is_to_be_withdrawn,
        RemoveBlanks => !ledger.blanks.is_empty() && !seen.is_active,

        // A QEMU that has got past the blocker proves nothing, since the guest may run elsewhere too. Nor does
        // one that waits for a migration. But an operator who has removed the blocker in order to start one has
        // chosen these files, as the hook offers.
        NoteReturn => {
            let is_back = seen.has_later_qemu && (seen.is_running || has_stale_disks)
                // A move of decant's may yet give its guest back, and says so itself if it keeps that.
                || seen.has_returned && standing.is_none();
            is_away && is_back && !seen.is_blocked
        }
        Reclaim => {
            (is_away || lacks_files)
                && seen.is_reclaimed
                && !seen.is_active
                && ledger.doubt().is_none()
        }
        Undefine => word == Some(true) && is_at_rest && !keeps_definition,
        KeepDefinition => word == Some(true) && is_at_rest && keeps_definition,
        // A definition that stays against the caller's wish would start the guest on them.
        LeaveToCaller => {
            let is_as_wished = keeps_definition || seen.definition != Definition::Lasting;
            has_stale_disks && is_abandoned && seen.has_just_completed && is_as_wished
        }
        SetAsideDisks => has_stale_disks && is_abandoned,
        // Once this host may have run the guest, its source starts it only at an operator's word.
        Strand => ledger.doubt().is_some_and(|doubt| {
            (!exists || is_to_be_withdrawn)
                && doubt.brings_files
                && !doubt.may_have_run
                && !doubt.is_stranded
        }),
        Mark => {
            (is_away && !is_released || lacks_files || ledger.is_stranded())
                && (!seen.is_marked || needs_blocker && !seen.is_blocked)
        }
        SaveDefinition => stage == Some(Stage::Startable) && is_abandoned && seen.is_known,
        ClearOut => stage == Some(Stage::Startable) && is_abandoned,
        Shelter => seen.has_exposed_state,
        PutBack => leaving.is_some_and(|leaving| {
            has_left == Some(false) && (leaving.stage != Stage::Here || !leaving.disks.is_empty())
        }),
        Release => is_released,

        // Only the agent that has called Prepare can call Finish, and only while it has the move in hand.
        NoteUnused => standing == Some(Standing::Prepared),
        KeepWord => standing == Some(Standing::Unused),
        EndDoubt => ledger.doubt().is_some_and(|doubt| match doubt.stage {
            _ if seen.is_running => true,
            Standing::Stale => false,
            // An operator has removed the blocker, or has defined the domain again.
            _ if exists => !seen.is_blocked && !doubt.is_stranded,
            // After a power cut they may be the guest's newest, or stale. Only a verdict tells.
            _ => !doubt.brings_files,
        }),
        Retire => standing == Some(Standing::Stale) && !seen.is_active,
        // A guest that runs all the same has come by libvirt's own migration.
        NoteWritten => !ledger.unwritten.is_empty() && (!seen.lacks_variables || seen.is_running),
        ForgetHalfCopy => {
            let is_harmless = seen.is_running || !exists && !seen.has_half_copy;
            ledger.is_half_copied && standing.is_none() && is_harmless
        }

        // With no domain there is nothing to start, and the name is free for another.
        AllowStarts => {
            let is_needed = exists && ledger.blocks_starts() || needs_blocker;
            seen.is_blocked
                && !seen.is_held
                && !is_needed
                && (seen.is_marked || !ledger.needs_mark())
        }
        RestoreAutostart => leaving.is_some_and(|leaving| {
            let is_owed = leaving.id.is_some() || leaving.autostart;
            has_left == Some(false) && leaving.stage == Stage::Here && is_owed
        }),
        Unmark => (seen.is_marked || seen.is_reclaimed) && !ledger.needs_mark(),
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
        KeepRun => ledger.run.is_some(),
    }
}

fn has_spent_state(ledger: &Ledger) -> bool {
    ledger.spent.iter().any(|file| !(file.is_spare && file.is_superseded))
}
