//! Protects what the guest shares with a copy that cannot be ended as a migration ends it.
//!
//! After a destroy or a kill, libvirt gives the disks to root, and deletes a transient domain's TPM
//! state. It deletes that too when a restarted libvirtd ends an incoming migration. A *placeholder* is
//! a definition with no devices, which has no state to delete when it goes.
//!
//! For a copy that may yet run, the placeholder is only a file, which libvirtd reads if it restarts.
//! Only a copy that is about to be ended has it defined. The ledger says what is left to do, in case the
//! agent dies.

use std::path::Path;

use decant_libvirt::{Connection, Domain, State, XmlView};
use parking_lot::Mutex;

use super::definition_probe;
use crate::definition::{self, Stamp};
use crate::ledger::{self, Entry, Placeholder};
use crate::{DiskOwner, DomainQemu};

const PLACEHOLDER: &str = "<title>A placeholder, which decant will remove</title>";

/// Keeps [`finish_all`] from coming between a record and its placeholder.
static LOCK: Mutex<()> = Mutex::new(());

type Trouble = Box<dyn std::error::Error + Send + Sync>;

/// Call it just before a paused copy is ended in that way, and [`finish`] after.
pub fn prepare(
    connection: &mut Connection,
    domain: &Domain,
    disk_owners: Vec<DiskOwner>,
) -> Result<(), Trouble> {
    let _lock = LOCK.lock();
    let needs_placeholder = has_tpm(connection, domain)? && !connection.is_persistent(domain)?;
    if needs_placeholder || !disk_owners.is_empty() {
        record(domain, disk_owners);
    }
    if needs_placeholder {
        definition_probe::check(connection, domain, &placeholder(domain))?;
        connection.define(&placeholder(domain))?;
    }
    Ok(())
}

/// Writes the file, for a domain that has a TPM and is about to come.
pub fn expect_tpm(connection: &mut Connection, domain: &Domain) -> Result<(), Trouble> {
    let _lock = LOCK.lock();
    if Stamp::of(domain)? == Stamp::Absent && !connection.is_persistent(domain)? {
        // This has libvirtd make the directory.
        if !Path::new(definition::DEFINITION_DIR).exists() {
            definition_probe::check(connection, domain, &placeholder(domain))?;
        }
        record(domain, Vec::new());
        definition::create_file(domain, &placeholder(domain))?;
    }
    Ok(())
}

/// As [`expect_tpm`], for any domain that someone else has prepared.
pub fn protect_incoming(connection: &mut Connection, domain: &Domain) -> Result<(), Trouble> {
    if has_tpm(connection, domain)? { expect_tpm(connection, domain) } else { Ok(()) }
}

/// Whether [`finish`] has anything to do for the domain.
pub fn is_recorded(domain: &Domain) -> bool {
    ledger::read(domain.uuid).is_ok_and(|ledger| ledger.ending.is_some())
}

/// Removes the file after Finish. It fails if a restarted libvirtd has read it: libvirt remembers a
/// running domain's last definition even after an undefine, and `virsh migrate --persistent` sends that.
pub fn withdraw(connection: &mut Connection, domain: &Domain) -> Result<(), Trouble> {
    let mut is_known = || -> Result<bool, Trouble> {
        Ok(connection.definition(domain)?.is_some_and(|it| is_placeholder(&it)))
    };
    if is_recorded(domain) {
        if !is_known()? {
            definition::remove_file_if(domain, is_placeholder)?;
        }
        if is_known()? {
            return Err("libvirtd was restarted during the handover".into());
        }
    }
    Ok(())
}

fn placeholder(domain: &Domain) -> String {
    definition::unstartable(domain, PLACEHOLDER)
}

fn record(domain: &Domain, disk_owners: Vec<DiskOwner>) {
    let ending = Some(Placeholder { disk_owners, replaced_by: None });
    // A full disk must not keep a stale copy alive.
    if let Err(error) = ledger::append(domain, Entry::Ending(ending)) {
        tracing::warn!(vm = domain.name, %error, "cannot record that a copy is being ended");
    }
}

/// Whether an active domain has a TPM.
pub fn has_tpm(connection: &mut Connection, domain: &Domain) -> Result<bool, Trouble> {
    Ok(connection.xml(domain, XmlView::Live)?.contains("<tpm "))
}

/// Whether a definition is one of [`prepare`]'s.
pub fn is_placeholder(definition: &str) -> bool {
    definition.contains(PLACEHOLDER)
}

/// If the copy has ended, or runs: gives the disks back, and removes the placeholder.
pub fn finish(connection: &mut Connection, domain: &Domain) {
    finish_all(connection, |name| name != domain.name);
}

/// As [`finish`], for a copy that is now the domain itself, even if it is paused.
pub fn finish_arrived(connection: &mut Connection, domain: &Domain) {
    finish_each(connection, |name| name != domain.name, true);
}

/// As [`finish`], for every domain that is not `skipped` by name.
pub fn finish_all(connection: &mut Connection, skipped: impl Fn(&str) -> bool) {
    finish_each(connection, skipped, false);
}

fn finish_each(connection: &mut Connection, skipped: impl Fn(&str) -> bool, has_arrived: bool) {
    let _lock = LOCK.lock();
    for (domain, ledger) in ledger::all() {
        if let Some(ending) = ledger.ending
            && let Err(error) = finish_one(connection, (&domain, &ending), &skipped, has_arrived)
        {
            tracing::warn!(vm = domain.name, %error, "cannot clear up after a copy that was ended");
        }
    }
}

fn finish_one(
    connection: &mut Connection,
    (domain, ending): (&Domain, &Placeholder),
    skipped: impl Fn(&str) -> bool,
    has_arrived: bool,
) -> Result<(), Trouble> {
    let is_active = connection.active_domains()?.contains(domain);
    if skipped(&domain.name)
        || is_active && !has_arrived && connection.state(domain)? != State::Running
    {
        return Ok(());
    }
    DiskOwner::restore_all(&ending.disk_owners);
    if is_own_definition(connection, domain, ending)? {
        definition::lock(domain)?;
        let mut undefine = || {
            if is_own_definition(connection, domain, ending)? {
                connection.undefine(domain)?;
            }
            Ok::<_, Trouble>(())
        };
        let undefined = undefine();
        definition::unlock(domain)?;
        undefined?;
        definition::sync()?;
    } else if ending.replaced_by.is_some() || Stamp::of(domain)? == Stamp::Absent {
        // An agent may have died with that lock.
        definition::unlock(domain)?;
    }
    definition::remove_file_if(domain, is_placeholder)?;
    definition::unpin(domain)?;
    Ok(ledger::append(domain, Entry::Ending(None))?)
}

/// Whether the domain's definition is a placeholder, or one's replacement that nobody has made use of.
fn is_own_definition(
    connection: &mut Connection,
    domain: &Domain,
    ending: &Placeholder,
) -> Result<bool, Trouble> {
    let Some(xml) = connection.definition(domain)? else { return Ok(false) };
    if is_placeholder(&xml) {
        return Ok(true);
    }
    let Some(qemu) = &ending.replaced_by else { return Ok(false) };
    Ok(xml.contains(qemu)
        && definition::is_pinned(domain)
        && !connection.autostart(domain)?
        && DomainQemu::find(domain)?.is_none_or(|it| it.identity == *qemu))
}
