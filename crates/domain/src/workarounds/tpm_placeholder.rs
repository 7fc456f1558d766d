//! Protects what the guest shares with a copy that cannot be ended as a migration ends it.
//!
//! After a destroy or a kill, libvirt gives the disks to root, and deletes a transient domain's TPM
//! state. It deletes that too when a restarted libvirtd ends an incoming migration. So such a domain
//! first gets a definition with no devices, which has no state to delete when it goes. A file says
//! what is left to do, in case the agent dies.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, State, XmlView};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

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
    /// The QEMU whose own XML may have [replaced](replace_placeholder) the placeholder.
    #[serde(default)]
    replaced_by: Option<String>,
}

/// Call it while a paused copy may be ended in that way, and [`finish`] after.
pub fn prepare(
    connection: &mut Connection,
    domain: &Domain,
    disk_owners: Vec<DiskOwner>,
) -> Result<(), Trouble> {
    let _lock = LOCK.lock();
    let has_tpm = has_tpm(connection, domain)?;
    protect(connection, domain, has_tpm, disk_owners)
}

/// As [`prepare`], for a domain that has a TPM and is about to come.
pub fn expect_tpm(connection: &mut Connection, domain: &Domain) -> Result<(), Trouble> {
    let _lock = LOCK.lock();
    protect(connection, domain, true, Vec::new())
}

/// As [`prepare`], for a domain that awaits Finish.
///
/// Finish may define the domain at any moment, and a define would replace that. So this placeholder is
/// only a file, which libvirtd reads if it restarts.
pub fn protect_incoming(connection: &mut Connection, domain: &Domain) -> Result<(), Trouble> {
    let _lock = LOCK.lock();
    if Stamp::of(domain)? == Stamp::Absent
        && has_tpm(connection, domain)?
        && !connection.is_persistent(domain)?
    {
        record(domain, Vec::new());
        definition::create_file(domain, &placeholder(domain))?;
    }
    Ok(())
}

fn protect(
    connection: &mut Connection,
    domain: &Domain,
    has_tpm: bool,
    disk_owners: Vec<DiskOwner>,
) -> Result<(), Trouble> {
    let needs_placeholder = has_tpm && !connection.is_persistent(domain)?;
    if needs_placeholder || !disk_owners.is_empty() {
        record(domain, disk_owners);
    }
    if needs_placeholder {
        connection.define(&placeholder(domain))?;
    }
    Ok(())
}

/// Its kernel is no file, so it cannot be started and pass for a copy of the guest.
fn placeholder(Domain { name, uuid }: &Domain) -> String {
    let name = name.replace('&', "&amp;").replace('<', "&lt;");
    format!(
        "<domain type='qemu'><name>{name}</name><uuid>{uuid}</uuid>{PLACEHOLDER}\
         <memory>1024</memory><os><type>hvm</type><kernel>/dev/null/placeholder</kernel></os></domain>"
    )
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

/// As [`finish`], for every domain that is not `skipped` by name.
pub fn finish_all(connection: &mut Connection, skipped: impl Fn(&str) -> bool) {
    let _lock = LOCK.lock();
    for file in fs::read_dir(DIRECTORY).into_iter().flatten().flatten().map(|it| it.path()) {
        if file.extension().is_some_and(|it| it == "json")
            && let Err(error) = finish_one(connection, &file, &skipped)
        {
            tracing::warn!(?file, %error, "cannot clear up after a copy that was ended");
        }
    }
}

fn finish_one(
    connection: &mut Connection,
    file: &Path,
    skipped: impl Fn(&str) -> bool,
) -> Result<(), Trouble> {
    let mut ending: Ending = serde_json::from_slice(&fs::read(file)?)?;
    let domain = Domain { name: ending.name.clone(), uuid: ending.uuid.parse()? };
    let is_active = connection.active_domains()?.contains(&domain);
    if skipped(&domain.name) || is_active && connection.state(&domain)? != State::Running {
        return Ok(());
    }
    DiskOwner::restore_all(&ending.disk_owners);
    if is_active
        && connection.definition(&domain)?.is_some_and(|it| is_placeholder(&it))
        && let Err(error) = replace_placeholder(connection, &domain, &mut ending)
    {
        tracing::warn!(vm = domain.name, %error, "libvirt will remember its placeholder");
    }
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

/// Defines a running domain's own XML, since libvirt remembers its last definition after an undefine,
/// and `virsh migrate --persistent` sends that.
///
/// If the agent dies, the next must tell that definition from an operator's, which may be of the same
/// XML. The mark shows that this define was made, and the pin that none has followed it.
fn replace_placeholder(
    connection: &mut Connection,
    domain: &Domain,
    ending: &mut Ending,
) -> Result<(), Trouble> {
    let qemu = DomainQemu::find(domain)?.ok_or("its QEMU cannot be found")?.identity;
    let xml = marked(&connection.xml(domain, XmlView::Live)?, &qemu);
    ending.replaced_by = Some(qemu.clone());
    save(ending)?;
    definition::pin_next(domain)?;
    // Those syncs left time for an operator's define.
    if connection.definition(domain)?.is_some_and(|it| is_placeholder(&it)) {
        connection.define(&xml)?;
        // No define is conditional. One that came after that look has its text in the pin.
        if let Some(theirs) = definition::overwritten(domain).filter(|it| !it.contains(&qemu))
            && connection.definition(domain)?.is_some_and(|it| it.contains(&qemu))
        {
            tracing::warn!(vm = domain.name, "putting back a definition that was written by hand");
            connection.define(&theirs)?;
            definition::sync()?;
        }
    }
    Ok(())
}

/// The mark goes first, since libvirt keeps only the first element of each namespace.
fn marked(xml: &str, qemu: &str) -> String {
    let mark = format!("<decant:arrived xmlns:decant='urn:decant:arrived'>{qemu}</decant:arrived>");
    match xml.contains("\n  <metadata>") {
        true => xml.replacen("\n  <metadata>", &format!("\n  <metadata>{mark}"), 1),
        false => xml.replacen("</uuid>", &format!("</uuid><metadata>{mark}</metadata>"), 1),
    }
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

fn save(ending: &Ending) -> io::Result<()> {
    let path = PathBuf::from(format!("{DIRECTORY}/{}.json", ending.uuid));
    let draft = path.with_extension("new");
    fs::create_dir_all(DIRECTORY)?;
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec(ending)?).and_then(|()| file.sync_all())?;
    fs::rename(draft, path)?;
    Path::new(DIRECTORY).ancestors().take(3).try_for_each(|it| File::open(it)?.sync_all())
}
