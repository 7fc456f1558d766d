//! Protects what the guest shares with a copy that cannot be ended as a migration ends it.
//!
//! After a destroy or a kill, libvirt gives the disks to root, and deletes a transient domain's TPM
//! state. It deletes that too when a restarted libvirtd ends an incoming migration. A *placeholder* is
//! a definition with no devices, which has no state to delete when it goes.
//!
//! For a copy that may yet run, the placeholder is only a file, which libvirtd reads if it restarts.
//! Only a copy that is about to be ended has it defined. A record says what is left to do, in case the
//! agent dies.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, State, XmlView};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::definition_probe;
use crate::definition::{self, Stamp};
use crate::{DiskOwner, DomainQemu};

const DIRECTORY: &str = "/var/lib/libvirt/decant/ending";

const PLACEHOLDER: &str = "<title>A placeholder, which decant will remove</title>";

/// Keeps [`finish_all`] from coming between a record and its placeholder.
static LOCK: Mutex<()> = Mutex::new(());

type Trouble = Box<dyn std::error::Error + Send + Sync>;

#[derive(Serialize, Deserialize)]
struct Ending {
    name: String,
    uuid: String,
    disk_owners: Vec<DiskOwner>,
    /// In a record of release 0.1: the QEMU whose own XML it may have defined in the placeholder's place.
    #[serde(default)]
    replaced_by: Option<String>,
}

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
    record_path(&domain.uuid.to_string()).exists()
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
    let (name, uuid) = (domain.name.clone(), domain.uuid.to_string());
    // A full disk must not keep a stale copy alive.
    if let Err(error) = save(&Ending { name, uuid, disk_owners, replaced_by: None }) {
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
    for file in fs::read_dir(DIRECTORY).into_iter().flatten().flatten().map(|it| it.path()) {
        if file.extension().is_some_and(|it| it == "json")
            && let Err(error) = finish_one(connection, &file, &skipped, has_arrived)
        {
            tracing::warn!(?file, %error, "cannot clear up after a copy that was ended");
        }
    }
}

fn finish_one(
    connection: &mut Connection,
    file: &Path,
    skipped: impl Fn(&str) -> bool,
    has_arrived: bool,
) -> Result<(), Trouble> {
    let ending: Ending = serde_json::from_slice(&fs::read(file)?)?;
    let domain = Domain { name: ending.name.clone(), uuid: ending.uuid.parse()? };
    let is_active = connection.active_domains()?.contains(&domain);
    if skipped(&domain.name)
        || is_active && !has_arrived && connection.state(&domain)? != State::Running
    {
        return Ok(());
    }
    DiskOwner::restore_all(&ending.disk_owners);
    if is_own_definition(connection, &domain, &ending)? {
        definition::lock(&domain)?;
        let mut undefine = || {
            if is_own_definition(connection, &domain, &ending)? {
                connection.undefine(&domain)?;
            }
            Ok::<_, Trouble>(())
        };
        let undefined = undefine();
        definition::unlock(&domain)?;
        undefined?;
        definition::sync()?;
    } else if ending.replaced_by.is_some() || Stamp::of(&domain)? == Stamp::Absent {
        // An agent may have died with that lock.
        definition::unlock(&domain)?;
    }
    definition::remove_file_if(&domain, is_placeholder)?;
    definition::unpin(&domain)?;
    Ok(fs::remove_file(file)?)
}

/// Whether the domain's definition is a placeholder, or one's replacement that nobody has made use of.
fn is_own_definition(
    connection: &mut Connection,
    domain: &Domain,
    ending: &Ending,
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

fn record_path(uuid: &str) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{uuid}.json"))
}

fn save(ending: &Ending) -> io::Result<()> {
    let path = record_path(&ending.uuid);
    let draft = path.with_extension("new");
    fs::create_dir_all(DIRECTORY)?;
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec(ending)?).and_then(|()| file.sync_all())?;
    fs::rename(draft, path)?;
    Path::new(DIRECTORY).ancestors().take(3).try_for_each(|it| File::open(it)?.sync_all())
}
