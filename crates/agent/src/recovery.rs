//! Crash recovery: rebuilds the host's state from the last agent's records and the living VMMs.
//! A VM counts as running only if its VMM is alive, whatever its record says.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use decant_domain::{End, Libvirt, Mover};
use decant_engine::{Engine, Guest, LocalState, Move};
use decant_threads::BACKGROUND;
use decant_vmm::{Kind, Process};
use tokio::sync::watch;

use crate::Error;
use crate::config::Config;
use crate::domains::{DomainMove, FormerMoves, former_moves};
use crate::epochs::now_ms;
use crate::files::{Files, VmDir, names_ram_file, unusable};
use crate::host::{HostState, exited};
use crate::inventory::{CopyState, Entry, Inventory};
use crate::processes::{Image, Mapping, descriptors};

const RECORD_LOST: &str = "the record of its move was lost";

/// How long a process that maps an unrecorded RAM file is given, in case it has just been killed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Reattaches to the VMMs, resumes their migrations and opens the stream port. Copies that are
/// [`CopyState::Resuming`] are left for the caller to settle.
pub fn recover(
    config: &Config,
    files: Files,
    engine: Engine,
    former_moves: &FormerMoves,
    changes: watch::Sender<()>,
) -> Result<HostState, Error> {
    let vm_dirs = files.vm_dirs().map_err(unusable(&config.state_dir))?;
    let mut epochs = files.epochs().map_err(unusable(&config.state_dir))?;
    epochs.forget_implausible(now_ms());
    let inventory =
        Inventory { capacity_mib: config.capacity_mib, entries: BTreeMap::new(), epochs };
    let mut host = HostState::new(inventory, engine, files, changes.clone());
    let libvirt = config.vmm.libvirt.as_ref();
    host.set_knows_domains(libvirt.is_none());
    libvirt.into_iter().for_each(Libvirt::remove_left_ram_files);
    let mut accounted_for = Vec::new();
    // One look serves all: every domain that has arrived needs it, and it reads each one's map.
    let mappings = LazyCell::new(|| Vec::from_iter(ram_mappings(Path::new("/proc"), |_| true)));
    let find_mapper = |ram: &Path| Some(mappings.iter().find(|it| it.1.is_of(ram))?.0.clone());
    for vm_dir in &vm_dirs {
        restore_identity(vm_dir).map_err(unusable(&vm_dir.path))?;
        vm_dir.restore_entry().map_err(unusable(&vm_dir.path))?;
        let has_vmm = Process::find(&vm_dir.path).map_err(unusable(&vm_dir.path))?.is_some();
        if has_vmm || vm_dir.ram.exists() {
            check_accounted_for(vm_dir, has_vmm, libvirt, find_mapper)?;
            accounted_for.push(vm_dir.ram.clone());
        }
    }
    for vm_dir in &vm_dirs {
        decant_engine::guard::dismiss(&vm_dir.ram).map_err(unusable(&vm_dir.ram))?;
    }
    // Only now, since the guard of an earlier release writes to that release's files.
    if libvirt.is_some() {
        decant_domain::take_over_records();
    }
    let mut entries = Vec::new();
    for (vm_dir, entry) in load_entries(vm_dirs)? {
        match entry {
            Some(entry) if entry.kind == Kind::Libvirt && libvirt.is_none() => {
                if !matches!(entry.state, CopyState::Running | CopyState::Failed(_)) {
                    return Err(Error::NoLibvirt(entry.spec.name));
                }
                host.remove(vm_dir, None)
            }
            Some(entry) => {
                let is_settled = matches!(entry.state, CopyState::Running | CopyState::Failed(_));
                let former = entry.attempt.filter(|&id| former_moves.contains(id));
                let entry = match former
                    .is_some_and(|id| !is_settled && former_moves.is_unfinished(id))
                {
                    true => {
                        Entry { state: CopyState::Held(former_moves::UNFINISHED.into()), ..entry }
                    }
                    false => entry,
                };
                host.reserve(entry.clone(), vm_dir.clone());
                vm_dir.mark_listed(&entry);
                if entry.kind != Kind::Libvirt {
                    reattach(&mut host, &entry, &vm_dir)?;
                } else if former.is_none()
                    && let Some(mover) = find_mover(libvirt, &vm_dir)?
                {
                    host.attach_mover(&entry.spec.name, mover);
                }
                entries.push((update_stale_entry(&mut host, entry), vm_dir));
            }
            None => host.remove(vm_dir, None),
        }
    }
    let moves = host.engine.recover(|id| host.guest(&host.vm_migrated_by(id)?))?;
    for (entry, vm_dir) in entries {
        let moving = moves.iter().find(|moving| Some(moving.id()) == entry.attempt);
        let name = &entry.spec.name;
        match (moving, host.mover(name)) {
            (Some(moving), Some(mover)) if entry.state.is_migrating() => {
                let is_source = entry.state == CopyState::Leaving;
                host.follow(
                    name,
                    DomainMove::follow(moving.clone(), mover, is_source, changes.clone()),
                )
            }
            _ if entry.kind == Kind::Libvirt && is_at_rest(&entry, host.mover(name).is_some()) => {
                host.detach_mover(name)
            }
            _ => finish_step(&mut host, &entry, &vm_dir, moving),
        }
    }
    host.engine.open()?;
    // This looks at other processes, which no guest in postcopy should wait for.
    check_none_is_forgotten(&host.files, &accounted_for)?;
    Ok(host)
}

/// Finds the VMM of a VM at rest whose directory is gone, as the one process that maps its RAM file.
/// One that was moving may be paused, and nothing could resume it.
fn restore_identity(vm_dir: &VmDir) -> io::Result<()> {
    let is_at_rest = |it: Entry| it.kind != Kind::Libvirt && it.state == CopyState::Running;
    if !vm_dir.has_lost_entry()
        || !vm_dir.entry_on_ram_file().is_some_and(is_at_rest)
        || Process::find(&vm_dir.path)?.is_some()
    {
        return Ok(());
    }
    let mappings = ram_mappings(Path::new("/proc"), leads_session);
    let mut pids =
        BTreeSet::from_iter(mappings.filter(|(_, it)| it.is_of(&vm_dir.ram)).map(|it| it.0));
    let sole = pids.pop_first().filter(|_| pids.is_empty()).and_then(|pid| pid.parse().ok());
    match sole.map(Process::adopt).transpose()?.flatten() {
        Some(vmm) => fs::create_dir_all(&vm_dir.path).and_then(|()| vmm.record_in(&vm_dir.path)),
        None => Ok(()),
    }
}

/// Gives each copy's entry, or `None` for one that is to be removed.
///
/// An old `state_dir` that was put back over the present one has entries of copies that are gone. Of
/// those with one name, the true one has a live VMM, or else its RAM file, or else the highest epoch.
fn load_entries(vm_dirs: Vec<VmDir>) -> Result<Vec<(VmDir, Option<Entry>)>, Error> {
    let mut copies = Vec::new();
    for vm_dir in vm_dirs {
        let vmm = Process::find(&vm_dir.path).map_err(unusable(&vm_dir.path))?;
        let (is_alive, has_ram) = (vmm.is_some_and(|it| it.is_alive()), vm_dir.ram.exists());
        let entry = match vm_dir.entry() {
            Err(error) if error.kind() == io::ErrorKind::InvalidData && !is_alive && !has_ram => {
                None
            }
            entry => entry.map_err(unusable(&vm_dir.path))?,
        };
        let epoch = entry.as_ref().map(|entry| entry.epoch);
        copies.push(((is_alive, has_ram, epoch), vm_dir, entry));
    }
    copies.sort_by_key(|(rank, ..)| Reverse(*rank));
    let mut names = BTreeSet::new();
    let judge = |((is_alive, ..), vm_dir, entry): ((bool, _, _), VmDir, Option<Entry>)| match entry
    {
        Some(entry) if names.insert(entry.spec.name.clone()) => Ok((vm_dir, Some(entry))),
        Some(entry) if is_alive => Err(Error::Twice { vm: entry.spec.name, path: vm_dir.path }),
        _ => Ok((vm_dir, None)),
    };
    copies.into_iter().map(judge).collect()
}

fn reattach(host: &mut HostState, entry: &Entry, vm_dir: &VmDir) -> Result<(), Error> {
    let name = &entry.spec.name;
    match entry.kind.reattach(&vm_dir.path, &vm_dir.ram) {
        Ok(vmm) => {
            if let Some(cause) = vmm.why_unmovable() {
                tracing::error!(vm = name, cause, "a VM cannot be moved");
            }
            host.attach_vmm(name, vmm).map_err(unusable(&vm_dir.path))
        }
        Err(decant_vmm::Error::Exited) => Ok(()),
        Err(cause) => Err(Error::Reattach { vm: name.clone(), cause }),
    }
}

fn find_mover(libvirt: Option<&Libvirt>, vm_dir: &VmDir) -> Result<Option<Arc<dyn Mover>>, Error> {
    let found = libvirt.map_or(Ok(None), |libvirt| libvirt.recover(&vm_dir.ram));
    found.map_err(|cause| Error::Reattach { vm: vm_dir.ram.display().to_string(), cause })
}

/// Whether a domain's entry can be left to [discovery](crate::discovery).
fn is_at_rest(entry: &Entry, has_mover: bool) -> bool {
    match entry.state {
        CopyState::Running | CopyState::Booting => true,
        CopyState::Held(_) | CopyState::Resuming => !has_mover,
        _ => false,
    }
}

/// If the RAM file shows a later attempt than the entry does, `state_dir` was rolled back. The
/// entry then gets that attempt's epoch, and no attempt ID.
fn update_stale_entry(host: &mut HostState, entry: Entry) -> Entry {
    let latest = host.guest(&entry.spec.name).and_then(|guest| guest.latest_epoch());
    let Some(epoch) = latest.filter(|&epoch| epoch > entry.epoch) else { return entry };
    tracing::warn!(vm = entry.spec.name, "a VM's entry is older than its memory");
    let entry = Entry { epoch, attempt: None, state: CopyState::Leaving, ..entry };
    host.inventory.entries.insert(entry.spec.name.clone(), entry.clone());
    entry
}

/// Finishes the step that the earlier agent may have been in the middle of.
fn finish_step(host: &mut HostState, entry: &Entry, vm_dir: &VmDir, moving: Option<&Move>) {
    let name = &entry.spec.name;
    match (&entry.state, moving, host.guest(name)) {
        (state, Some(moving), _) if state.is_migrating() => {
            host.follow(name, Arc::new(moving.clone()))
        }
        (CopyState::Failed(_), ..) => host.free_memory(name),
        (state, None, Some(guest))
            if state.is_migrating() && guest.latest_epoch() == Some(entry.epoch) =>
        {
            salvage(host, name, &guest)
        }
        // The attempt was saved, but the engine never heard of it.
        (CopyState::Incoming, None, _) => host.discard(name),
        (CopyState::Leaving, None, Some(_)) => host.observe(name, CopyState::Running),
        (CopyState::Leaving, None, None) if entry.kind == Kind::Libvirt => {
            host.observe(name, CopyState::Running)
        }
        (CopyState::Postcopy, None, Some(guest)) => {
            guest.vmm.kill();
            host.observe(name, CopyState::Failed(RECORD_LOST.into()));
        }
        (_, _, None) => host.observe(name, exited(vm_dir)),
        (CopyState::Held(_), Some(moving), Some(guest)) => host.engine.serve_held(moving, guest),
        (_, _, Some(_)) => {}
    }
}

/// Settles a copy whose attempt began, and has no record.
fn salvage(host: &mut HostState, name: &str, guest: &Guest) {
    match guest.salvage() {
        LocalState::Running => host.observe(name, CopyState::Resuming),
        LocalState::Held => host.observe(name, CopyState::Held(RECORD_LOST.into())),
        LocalState::Gone => host.discard(name),
        _ => {
            // A domain that was handed over is ended only by its mover.
            if let Some(mover) = host.mover(name) {
                BACKGROUND.run("conclude", move || DomainMove::conclude(&*mover, End::Dead));
            }
            host.observe(name, CopyState::Failed(RECORD_LOST.into()))
        }
    }
}

/// If `state_dir` was emptied or rolled back under a running VM, the agent must not report an
/// empty host, so it refuses to start. `find_mapper` gives the pid of a process that maps a RAM file.
fn check_accounted_for(
    vm_dir: &VmDir,
    has_vmm: bool,
    libvirt: Option<&Libvirt>,
    find_mapper: impl Fn(&Path) -> Option<String>,
) -> Result<(), Error> {
    // Any other domain is found again. This one would be taken for whole, and lacks pages.
    if vm_dir.is_incomplete()
        && (!vm_dir.path.exists() || vm_dir.has_lost_entry())
        && let Some(mover) = find_mover(libvirt, vm_dir)?.filter(|mover| mover.is_alive())
    {
        let pid = mover.attachment().pid.to_string();
        return Err(Error::Unrecorded { pid, ram: vm_dir.ram.clone() });
    }
    if has_vmm && !vm_dir.has_lost_entry() {
        return Ok(());
    }
    match find_mapper(&vm_dir.ram) {
        Some(pid) => Err(Error::Unrecorded { pid, ram: vm_dir.ram.clone() }),
        None => Ok(()),
    }
}

/// The same if `memory_dir` was emptied or changed too, so that only the VMM still has the RAM file.
fn check_none_is_forgotten(files: &Files, accounted_for: &[PathBuf]) -> Result<(), Error> {
    // A VMM leads a session.
    let mappings = ram_mappings(Path::new("/proc"), leads_session);
    let unknown = mappings.filter(|(_, it)| !accounted_for.iter().any(|ram| it.is_of(ram)));
    for (pid, Mapping { link, ram }) in unknown {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while files.owner().owns(&link) {
            if Instant::now() > deadline {
                return Err(Error::Unrecorded { pid, ram: ram.into() });
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    Ok(())
}

fn leads_session(process: &Path) -> bool {
    let stat = fs::read(process.join("stat")).unwrap_or_default();
    let stat = String::from_utf8_lossy(&stat);
    let session = stat.rsplit_once(") ").and_then(|(_, fields)| fields.split(' ').nth(3));
    session.is_some_and(|session| process.ends_with(session))
}

/// The RAM files that processes map, each with the pid. Only one that holds a userfaultfd, as every VMM
/// does, or a RAM file is asked. For one that is stuck its descriptors must do.
fn ram_mappings(
    proc: &Path,
    is_wanted: fn(&Path) -> bool,
) -> impl Iterator<Item = (String, Mapping)> {
    let processes = fs::read_dir(proc).into_iter().flatten().flatten();
    processes.filter(move |it| is_wanted(&it.path())).flat_map(|process| {
        let (pid, process) = (process.file_name().to_string_lossy().into_owned(), process.path());
        let may_be_vmm = descriptors(&process)
            .any(|(_, to)| to == "anon_inode:[userfaultfd]" || names_ram_file(&to));
        let mappings = match may_be_vmm.then(|| Image::of(&process)) {
            None => Vec::new(),
            Some(Some(image)) => image.ram_mappings(&process),
            Some(None) => {
                let open = descriptors(&process).filter(|(_, to)| names_ram_file(to));
                open.map(|(link, ram)| Mapping { link, ram }).collect()
            }
        };
        mappings.into_iter().map(move |mapping| (pid.clone(), mapping))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn h15_the_map_of_a_process_that_cannot_be_a_vmm_is_not_read() {
        let (proc, ram) = (tempfile::tempdir().unwrap(), "/memory/0123456789abcdef.ram (deleted)");
        for (pid, held) in [("7", "anon_inode:[userfaultfd]"), ("8", ram), ("9", "/nfs/file")] {
            let process = proc.path().join(pid);
            fs::create_dir_all(process.join("fd")).unwrap();
            std::os::unix::fs::symlink(held, process.join("fd/3")).unwrap();
            fs::write(process.join("maps"), format!("7f00-7f80 rw-s 0 0:9 5 {ram}")).unwrap();
        }
        let read: BTreeSet<_> = ram_mappings(proc.path(), |_| true).map(|it| it.0).collect();
        assert_eq!(read, ["7", "8"].map(String::from).into());
    }
}
