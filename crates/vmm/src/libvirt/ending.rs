//! Protects what the guest shares with a copy that cannot be ended as a migration ends it.
//!
//! After a destroy or a kill, libvirt gives the disks to root, and deletes a transient domain's TPM
//! state. It deletes that too when a restarted libvirtd ends an incoming migration. So such a domain first gets a definition with no devices, which has no state to delete
//! when it goes. A file says what is left to do, in case the agent dies.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, DomainXml, State, XmlView};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{DiskOwner, definition};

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
}

/// Call it while a paused copy may be ended in that way, and [`finish_all`] after. The survey does that too.
pub fn prepare(
    connection: &mut Connection,
    domain: &Domain,
    disk_owners: Vec<DiskOwner>,
) -> Result<(), Trouble> {
    let (_lock, xml) = (LOCK.lock(), connection.xml(domain, XmlView::Live)?);
    let needs_placeholder = xml.contains("<tpm ") && !connection.is_persistent(domain)?;
    if needs_placeholder || !disk_owners.is_empty() {
        let (name, uuid) = (domain.name.clone(), domain.uuid.to_string());
        // A full disk must not keep a stale copy alive.
        if let Err(error) = save(&Ending { name, uuid, disk_owners }) {
            tracing::warn!(vm = domain.name, %error, "cannot record that a copy is being ended");
        }
    }
    if needs_placeholder {
        let kind = if DomainXml::parse(&xml)?.uses_kvm() { "kvm" } else { "qemu" };
        let (name, uuid) = (domain.name.replace('&', "&amp;").replace('<', "&lt;"), domain.uuid);
        connection.define(&format!(
            "<domain type='{kind}'><name>{name}</name><uuid>{uuid}</uuid>{PLACEHOLDER}\
             <memory>1024</memory><os><type>hvm</type></os></domain>"
        ))?;
    }
    Ok(())
}

/// Whether a definition is one of [`prepare`]'s.
pub fn is_placeholder(definition: &str) -> bool {
    definition.contains(PLACEHOLDER)
}

/// For each copy that has ended, or runs: gives the disks back, and removes
/// the placeholder.
pub fn finish_all(connection: &mut Connection) {
    let _lock = LOCK.lock();
    for file in fs::read_dir(DIRECTORY).into_iter().flatten().flatten().map(|it| it.path()) {
        if file.extension().is_some_and(|it| it == "json")
            && let Err(error) = finish(connection, &file)
        {
            tracing::warn!(?file, %error, "cannot clear up after a copy that was ended");
        }
    }
}

fn finish(connection: &mut Connection, file: &Path) -> Result<(), Trouble> {
    let Ending { name, uuid, disk_owners } = serde_json::from_slice(&fs::read(file)?)?;
    let domain = Domain { name, uuid: uuid.parse()? };
    if connection.active_domains()?.contains(&domain)
        && connection.state(&domain)? != State::Running
    {
        return Ok(());
    }
    DiskOwner::restore_all(&disk_owners);
    if connection.definition(&domain)?.is_some_and(|it| is_placeholder(&it)) {
        connection.undefine(&domain)?;
        definition::sync()?;
    }
    Ok(fs::remove_file(file)?)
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
