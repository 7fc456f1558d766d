//! What a host must remember of its domains' moves across a power cut: one file for each domain.
//!
//! A move [appends](append) an [`Entry`] before it does what a power cut would leave dangerous.
//! [Recovery](crate::machine::recovery) then sees to whatever the [`Ledger`] says is left, and an empty
//! ledger has no file. What only matters while the move's QEMU lives is in its [record](crate::record).

mod contents;
mod entry;
pub(crate) mod migration;
pub mod outcomes;
pub(crate) mod reserve;
mod store;

use std::io;
use std::path::{Path, PathBuf};

use decant_libvirt::{Domain, Uuid};

pub use self::contents::Asked;
pub(crate) use self::contents::{
    Arriving, Blank, Fingerprint, HalfCopy, Leaving, Ledger, LeftDisk, Place, Placeholder,
    ProofSnapshot, Stage, Standing, StateFile, StateKind,
};
pub(crate) use self::entry::{Entry, Fate};
pub(crate) use self::store::Durability;
use crate::durable::{self, entries, unless_missing};

const DIRECTORY: &str = "/var/lib/libvirt/decant/ledger";

/// It waits for no writer.
pub(crate) fn read(uuid: Uuid) -> io::Result<Ledger> {
    migration::check_done()?;
    let mut ledger: Ledger = store::read(&path_of(uuid))?;
    ledger.upgrade();
    Ok(ledger)
}

/// The one way to change a ledger. An entry that changes nothing is not written.
pub(crate) fn append(domain: &Domain, entry: Entry) -> io::Result<()> {
    migration::check_done()?;
    update(&path_of(domain.uuid), entry.durability(), &domain.name, |ledger| {
        ledger.upgrade();
        ledger.apply(entry)
    })
}

/// Makes even the entries that were not synced outlast a power cut.
pub(crate) fn sync(uuid: Uuid) -> io::Result<()> {
    [path_of(uuid), DIRECTORY.into()].into_iter().map(durable::sync).try_for_each(unless_missing)
}

/// Every domain that has a ledger, even one that cannot be read.
pub(crate) fn uuids() -> impl Iterator<Item = Uuid> {
    entries(DIRECTORY).filter_map(|path| path.file_name()?.to_str()?.parse().ok())
}

/// The ledgers that can be read.
pub(crate) fn all() -> impl Iterator<Item = (Domain, Ledger)> {
    uuids().filter_map(|uuid| {
        let ledger = read(uuid).ok()?;
        Some((Domain { name: ledger.name.clone(), uuid }, ledger))
    })
}

/// The kernel's ID of this boot.
pub(crate) fn boot() -> io::Result<String> {
    Ok(std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().into())
}

fn update(
    path: &Path,
    durability: Durability,
    name: &str,
    change: impl FnOnce(&mut Ledger),
) -> io::Result<()> {
    store::update(path, durability, |ledger: &mut Ledger| {
        let known = std::mem::take(&mut ledger.name);
        change(ledger);
        if serde_json::to_string(ledger).ok() != serde_json::to_string(&Ledger::default()).ok() {
            ledger.name = if name.is_empty() { known } else { name.into() };
        }
    })
}

fn path_of(uuid: Uuid) -> PathBuf {
    Path::new(DIRECTORY).join(uuid.to_string())
}
