//! Takes the steps that [the machine](crate::machine::recovery) decides on. It decides nothing itself.

use decant_libvirt::{Connection, Domain, PauseReason, State, Status};

use super::claim::is_claimed;
use super::{aside_definition, away, stale_disks};
use crate::definition::{self, Stamp};
use crate::destination::fleeting;
use crate::guest_state::lacks_variables;
use crate::ledger::outcomes::{self, Kind, Outcome};
use crate::ledger::{self, Entry, Fate, HalfCopy, Ledger, Stage};
use crate::machine::recovery::{Definition, Seen, Step, is_idle, next};
use crate::storage::kept::parting;
use crate::workarounds::tpm_placeholder::is_placeholder;
use crate::{Libvirt, find_qemu, read_status, start_blocker};

type Trouble = Box<dyn std::error::Error + Send + Sync>;

struct Runner<'a> {
    libvirt: &'a Libvirt,
    connection: Connection,
    domain: Domain,
}

/// The caller holds the domain's lock in [`PASSES`](super::claim::PASSES).
pub(super) fn pass(libvirt: &Libvirt, domain: &Domain) -> Result<(), Trouble> {
    let mut ledger = ledger::read(domain.uuid)?;
    if is_claimed(domain.uuid) || is_idle(&ledger, glance(domain, &ledger)?) {
        return Ok(());
    }
    let mut runner = Runner { libvirt, connection: libvirt.connect()?, domain: domain.clone() };
    let (mut last, mut seen) = (None, runner.look(&ledger)?);
    while let Some(step) = next(last, &ledger, seen) {
        tracing::debug!(vm = runner.domain.name, ?step, ?seen, "a step of recovery");
        if let Some(entry) = runner.take(step, &ledger, seen)? {
            ledger::append(&runner.domain, entry)?;
        }
        ledger = ledger::read(domain.uuid)?;
        (last, seen) = (Some(step), runner.look(&ledger)?);
    }
    Ok(())
}

/// What the files show, with no call to libvirt. Any QEMU counts as a later one.
fn glance(domain: &Domain, ledger: &Ledger) -> Result<Seen, Trouble> {
    let is_away = ledger.is_away();
    let is_defined = is_away && Stamp::of(domain)? != Stamp::Absent;
    Ok(Seen {
        is_blocked: start_blocker::is_up(domain),
        is_expected: fleeting::is_expected(domain),
        has_later_qemu: is_away && find_qemu(domain)?.is_some(),
        definition: if is_defined { Definition::Lasting } else { Definition::None },
        ..look_at_mark(domain, ledger)
    })
}

fn look_at_mark(domain: &Domain, ledger: &Ledger) -> Seen {
    Seen {
        is_marked: away::is_marked(domain.uuid),
        has_hook: ledger.needs_mark() && away::is_hook_in_force(),
        is_reclaimed: away::is_reclaimed(domain.uuid),
        has_returned: ledger.is_away() && away::has_returned(domain.uuid),
        has_exposed_state: (ledger.departure.iter().flat_map(|leaving| &leaving.state))
            .any(|file| file.is_exposed(domain.uuid)),
        ..Seen::default()
    }
}

/// Takes only the first step of a pass, for a move whose QEMU has ended in its handover. That move may wait
/// long for its destination's answer. The caller holds the same lock.
pub(super) fn set_disks_aside_early(libvirt: &Libvirt, domain: &Domain) -> Result<(), Trouble> {
    let ledger = ledger::read(domain.uuid)?;
    // A caller's disks stay in place if its move completes.
    let is_due = (ledger.departure.as_ref())
        .is_some_and(|leaving| leaving.stage == Stage::HandedOver && !leaving.is_callers);
    if !is_due || !ledger.has_stale_files() || find_qemu(domain)?.is_some() {
        return Ok(());
    }
    let mut runner = Runner { libvirt, connection: libvirt.connect()?, domain: domain.clone() };
    let seen = runner.look(&ledger)?;
    if next(None, &ledger, seen) == Some(Step::SetAsideDisks)
        && let Some(entry) = runner.take(Step::SetAsideDisks, &ledger, seen)?
    {
        ledger::append(&runner.domain, entry)?;
    }
    Ok(())
}

impl Runner<'_> {
    fn look(&mut self, ledger: &Ledger) -> Result<Seen, Trouble> {
        let Self { connection, domain, .. } = self;
        let own = &connection.find_by_uuid(domain.uuid)?;
        let mut seen = Seen {
            is_known: own.is_some(),
            is_expected: fleeting::is_expected(domain),
            ..look_at_mark(domain, ledger)
        };
        if let Some(own) = own {
            domain.name.clone_from(&own.name);
            seen.is_active = connection.is_active(domain)?;
            seen.is_running = seen.is_active && connection.state(domain)? == State::Running;
            seen.is_held = read_status(domain)
                .is_ok_and(|status| status.paused_for.is_some() || status.is_outgoing());
        }
        // The files of that name are a namesake's, if there is one.
        if seen.is_known || connection.find_by_name(&domain.name)?.is_none() {
            seen.is_blocked = start_blocker::is_up(domain);
            let xml = own.as_ref().map(|_| connection.definition(domain)).transpose()?.flatten();
            seen.definition = match xml {
                Some(xml) if is_placeholder(&xml) => Definition::Placeholder,
                _ if seen.is_known && fleeting::is_fleeting(domain) => Definition::Fleeting,
                None if Stamp::of(domain)? == Stamp::Absent => Definition::None,
                _ => Definition::Lasting,
            };
        }
        seen.lacks_variables = lacks_variables(&ledger.unwritten)?;
        seen.has_half_copy = ledger.half_copies.iter().any(HalfCopy::may_be_there);
        if let Some(leaving) = &ledger.departure {
            let now = find_qemu(domain)?.and_then(|qemu| qemu.identity().ok());
            seen.has_later_qemu = match &leaving.qemu {
                Some(then) => seen.is_active && now.is_some_and(|now| *then != now),
                // An earlier release named none.
                None => seen.is_running,
            };
            let is_suspended = |status: Status| {
                status.paused_for == Some(PauseReason::User) && status.job.is_none()
            };
            // One that was started paused is no return, and has never run.
            seen.has_returned |= seen.has_later_qemu
                && away::was_brought(domain.uuid)
                && read_status(domain).is_ok_and(is_suspended);
            seen.has_just_completed = leaving.completed_in == Some(ledger::boot()?);
        }
        Ok(seen)
    }

    fn take(&mut self, step: Step, ledger: &Ledger, seen: Seen) -> Result<Option<Entry>, Trouble> {
        let Self { libvirt, connection, domain } = self;
        let leaving = ledger.departure.clone().unwrap_or_default();
        let arrival = || ledger.arrival.as_ref().expect("such a step is due only for an arrival");
        let set_state_aside =
            || leaving.state.iter().try_for_each(|file| file.set_aside(libvirt, domain.uuid));
        Ok(Some(match step {
            Step::KeepFleeting if seen.is_known => {
                return Ok(fleeting::make_lasting(domain).map(|()| None)?);
            }
            Step::KeepFleeting => return Ok(fleeting::forget_unknown(domain.uuid).map(|()| None)?),
            Step::WithdrawFleeting => {
                return Ok(fleeting::withdraw(connection, domain).map(|()| None)?);
            }

            Step::NoteReturn => {
                tracing::warn!(vm = domain.name, "it had left this host, and runs here again");
                Entry::Returned
            }
            Step::Reclaim => {
                tracing::warn!(vm = domain.name, "an operator has given it back to this host");
                // A call that waits for the move's end must never hear of a success now.
                if let Some((id, asked)) = leaving.id.zip(leaving.asked.as_ref()) {
                    let peer = Some(asked.destination.clone());
                    outcomes::keep(Outcome { id, peer, kind: Kind::Resumed, vm: None })?;
                }
                Entry::Reclaimed
            }
            Step::Mark => {
                away::mark(domain.uuid)?;
                if seen.is_known && !seen.has_hook {
                    start_blocker::raise_synced(domain)?;
                }
                return Ok(None);
            }
            Step::Release => Entry::Released,
            Step::Unmark => {
                // A departure that came back at a power cut would bar a guest that is this host's.
                ledger::sync(domain.uuid)?;
                return Ok(away::unmark(domain.uuid).map(|()| None)?);
            }
            Step::Undefine => {
                let is_gone = definition::undefine_inactive(connection, domain, leaving.stamp)?;
                Entry::DefinitionSettled { is_gone }
            }
            Step::KeepDefinition => {
                if !seen.is_active && definition::is_unchanged(domain, leaving.stamp)? {
                    definition::set_autostart(connection, domain, false)?;
                }
                Entry::DefinitionSettled { is_gone: false }
            }
            Step::LeaveToCaller => {
                definition::sync()?;
                set_state_aside().map(|()| Entry::LeftToCaller)?
            }
            Step::SetAsideDisks => {
                let set_aside = |disk| stale_disks::set_aside(libvirt, disk, Some(domain.uuid));
                let fates = leaving.disks.iter().map(set_aside).collect::<Result<_, _>>()?;
                for disk in &leaving.disks {
                    if let Err(error) = parting::note_left(libvirt, domain, disk) {
                        tracing::info!(path = ?disk.at.path, %error, "an old disk is no seed");
                    }
                }
                Entry::DisksSetAside(fates)
            }
            Step::SaveDefinition => {
                Entry::DefinitionSaved(aside_definition::save(connection, domain)?)
            }
            Step::ClearOut => {
                if let Some((saved, _)) = leaving.saved.as_ref().filter(|_| seen.is_known) {
                    aside_definition::remove(connection, domain, saved)?;
                }
                set_state_aside().map(|()| Entry::ClearedOut)?
            }
            Step::Shelter => {
                let names = leaving.state.iter().map(|file| file.shelter(domain.uuid));
                Entry::Sheltered(names.collect::<Result<_, _>>()?)
            }
            Step::PutBack => {
                leaving.state.iter().try_for_each(|file| file.put_back(libvirt, domain.uuid))?;
                let are_back =
                    leaving.disks.iter().map(stale_disks::put_back).collect::<Result<_, _>>()?;
                // An operator may have seen to it.
                if let Some((saved, checkpoints)) =
                    leaving.saved.as_ref().filter(|(saved, _)| saved.exists())
                {
                    aside_definition::put_back(connection, domain, (saved, checkpoints))?;
                }
                Entry::PutBack(are_back)
            }

            Step::NoteUnused => Entry::Unused,
            Step::Strand => Entry::Stranded,
            Step::KeepWord => {
                let kind =
                    if arrival().brings_files { Kind::NeverRanOnFiles } else { Kind::NeverRan };
                outcomes::keep(Outcome {
                    id: arrival().id,
                    peer: Some(arrival().source.clone()),
                    kind,
                    vm: None,
                })?;
                Entry::Withdrawn
            }
            Step::EndDoubt if seen.is_running => Entry::Kept,
            Step::EndDoubt => Entry::DoubtEnded,
            Step::Retire => {
                if !arrival().is_hosts_own {
                    let title = "Its guest runs on another host; see `decant doctor`";
                    aside_definition::retire(connection, domain, title)?;
                    for copy in &ledger.copies {
                        stale_disks::set_aside(libvirt, &copy.clone().into(), Some(domain.uuid))?;
                    }
                }
                Entry::Withdrawn
            }
            Step::NoteWritten => Entry::VariablesSettled,
            Step::ForgetHalfCopy => Entry::HalfCopied(Vec::new()),
            Step::RemoveBlanks => {
                let mut left = Vec::new();
                for blank in &ledger.blanks {
                    left.extend((!blank.remove(libvirt, domain.uuid)?).then(|| blank.clone()));
                }
                Entry::Blanks(left)
            }
            Step::KeepRun => {
                ledger.named_run().into_iter().try_for_each(outcomes::keep)?;
                Entry::RunKept
            }

            Step::AllowStarts => {
                start_blocker::lower(&domain.name);
                start_blocker::clear_flag(connection, domain);
                // A blocker that came back at a power cut would bar the domain's autostart.
                return Ok(start_blocker::sync().map(|()| None)?);
            }
            Step::RestoreAutostart => {
                leaving
                    .autostart
                    .then(|| definition::set_autostart(connection, domain, true))
                    .transpose()?;
                Entry::DefinitionSettled { is_gone: false }
            }
            Step::FindMissing => {
                let fates = leaving.disks.iter().map(|disk| match disk.is_missing {
                    true => stale_disks::set_aside(libvirt, disk, None),
                    false => Ok(Fate::Harmless),
                });
                Entry::DisksSetAside(fates.collect::<Result<_, _>>()?)
            }
            Step::Discard => {
                for file in &ledger.spent {
                    (!file.is_superseded)
                        .then(|| file.set_aside(libvirt, domain.uuid))
                        .transpose()?;
                    (!file.is_spare).then(|| file.discard(domain.uuid)).transpose()?;
                }
                Entry::Discarded
            }
        }))
    }
}
