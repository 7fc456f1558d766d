//! Picks up where an earlier agent died. A record alone never makes a VM run: its VMM must be
//! alive.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use decant_engine::{Custody, Engine, Guest, Move};
use decant_vmm::Process;
use tokio::sync::watch;

use crate::Error;
use crate::config::Config;
use crate::epochs::now_ms;
use crate::files::{Files, Home, unusable};
use crate::host::{Host, exited};
use crate::inventory::{Entry, Inventory, Stage};

const RECORD_LOST: &str = "the record of its move was lost";

/// The host as it really is, with its migrations going again and its engine open. Copies that are
/// [`Stage::Resuming`] are left for the caller to resume.
pub fn recover(
    config: &Config,
    files: Files,
    engine: Engine,
    changes: watch::Sender<()>,
) -> Result<Host, Error> {
    let homes = files.homes().map_err(unusable(&config.state_dir))?;
    let mut epochs = files.epochs().map_err(unusable(&config.state_dir))?;
    epochs.forget_implausible(now_ms());
    let inventory =
        Inventory { capacity_mib: config.capacity_mib, entries: BTreeMap::new(), epochs };
    let mut host = Host::new(inventory, engine, files, changes);
    for home in &homes {
        check_accounted_for(home)?;
    }
    let mut entries = Vec::new();
    for home in homes {
        match home.entry().map_err(unusable(&home.directory))? {
            Some(entry) => {
                reattach(&mut host, &entry, &home)?;
                entries.push((catch_up(&mut host, entry), home));
            }
            None => host.remove(home, None),
        }
    }
    let moves = host.engine.recover(|id| host.guest(&host.subject_of(id)?))?;
    for (entry, home) in entries {
        let moving = moves.iter().find(|moving| Some(moving.id()) == entry.attempt);
        carry_on(&mut host, &entry, &home, moving);
    }
    host.engine.open();
    Ok(host)
}

fn reattach(host: &mut Host, entry: &Entry, home: &Home) -> Result<(), Error> {
    let name = &entry.spec.name;
    host.reserve(entry.clone(), home.clone());
    match entry.kind.reattach(&home.directory, &home.ram) {
        Ok(vmm) => {
            if let Some(cause) = vmm.why_unmovable() {
                tracing::error!(vm = name, cause, "a VM cannot be moved");
            }
            host.give_vmm(name, vmm).map_err(unusable(&home.directory))
        }
        Err(decant_vmm::Error::Exited) => Ok(()),
        Err(cause) => Err(Error::Reattach { vm: name.clone(), cause }),
    }
}

/// An entry from before its copy's latest attempt takes on that attempt's epoch, and names none.
fn catch_up(host: &mut Host, entry: Entry) -> Entry {
    let latest = host.guest(&entry.spec.name).and_then(|guest| guest.latest_epoch());
    let Some(epoch) = latest.filter(|&epoch| epoch > entry.epoch) else { return entry };
    tracing::warn!(vm = entry.spec.name, "a VM's entry is older than its memory");
    let entry = Entry { epoch, attempt: None, stage: Stage::Leaving, ..entry };
    host.inventory.entries.insert(entry.spec.name.clone(), entry.clone());
    entry
}

/// Finishes the step that the earlier agent may have been in the middle of.
fn carry_on(host: &mut Host, entry: &Entry, home: &Home, moving: Option<&Move>) {
    let name = &entry.spec.name;
    match (&entry.stage, moving, host.guest(name)) {
        (stage, Some(moving), _) if stage.is_migrating() => host.follow(name, moving.clone()),
        (Stage::Failed(_), ..) => host.vacate(name),
        (stage, None, Some(guest))
            if stage.is_migrating() && guest.latest_epoch() == Some(entry.epoch) =>
        {
            salvage(host, name, &guest)
        }
        // The attempt was saved, but the engine never heard of it.
        (Stage::Incoming, None, _) => host.discard(name),
        (Stage::Leaving, None, Some(_)) => host.observe(name, Stage::Running),
        (Stage::Arriving, None, Some(guest)) => {
            guest.vmm.kill();
            host.observe(name, Stage::Failed(RECORD_LOST.into()));
        }
        (_, _, None) => host.observe(name, exited(home)),
        (Stage::Held(_), Some(moving), Some(guest)) => host.engine.serve_held(moving, guest),
        (_, _, Some(_)) => {}
    }
}

/// Settles a copy whose attempt began, and has no record.
fn salvage(host: &mut Host, name: &str, guest: &Guest) {
    match guest.salvage() {
        Custody::Running => host.observe(name, Stage::Resuming),
        Custody::Held => host.observe(name, Stage::Held(RECORD_LOST.into())),
        Custody::Gone => host.discard(name),
        _ => host.observe(name, Stage::Failed(RECORD_LOST.into())),
    }
}

/// If `state_dir` was emptied or rolled back under a running VM, the host must not pass for empty.
fn check_accounted_for(home: &Home) -> Result<(), Error> {
    if Process::find(&home.directory).map_err(unusable(&home.directory))?.is_some() {
        return Ok(());
    }
    match process_mapping(&home.ram) {
        Some(pid) => Err(Error::Unrecorded { pid, ram: home.ram.clone() }),
        None => Ok(()),
    }
}

fn process_mapping(ram: &Path) -> Option<String> {
    let name = ram.file_name().filter(|_| ram.exists())?.to_str()?;
    let maps_it = |process: &fs::DirEntry| {
        fs::read_to_string(process.path().join("maps")).is_ok_and(|maps| maps.contains(name))
    };
    let process = fs::read_dir("/proc").ok()?.flatten().find(maps_it)?;
    Some(process.file_name().to_string_lossy().into())
}
