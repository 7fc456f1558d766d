//! The one owner of the agent's state. Nothing here waits for a VMM, a peer or memory to be freed.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use decant_api::agent::Attempt;
use decant_api::{MigrationEngine, MigrationId, Vm, VmState};
use decant_domain::{End, Mover};
use decant_engine::{Engine, Guest, LocalState};
use decant_libvirt::Domain;
use decant_threads::BACKGROUND;
use decant_vmm::{Kind, Process, Vmm, cgroup};
use rustix::io::Errno;
use tokio::sync::watch;

use crate::domains::DomainMove;
use crate::files::{Files, VmDir, size_mib};
use crate::inventory::{CopyState, Entry, Inventory, RequestError, footprint_mib};
use crate::moving::Moving;
use crate::sampler::Memory;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct HostState {
    pub inventory: Inventory,
    pub engine: Arc<Engine>,
    pub files: Files,
    /// The tmpfs in which libvirt's domains have their RAM files.
    pub domains_tmpfs: Option<PathBuf>,
    /// False while libvirt may have domains that have no entry.
    knows_domains: bool,
    /// The runtime of each of the inventory's entries, by VM name.
    runtimes: BTreeMap<String, VmRuntime>,
    /// Each thread that is freeing memory holds a clone.
    freeing: Arc<()>,
    changes: watch::Sender<()>,
}

/// The files, process and migration of one entry.
struct VmRuntime {
    vm_dir: VmDir,
    /// `None` before the VMM is launched, after it has died, and for a domain at rest.
    vmm: Option<Arc<dyn Vmm>>,
    /// `Some` while this copy is migrating.
    moving: Option<Arc<dyn Moving>>,
    /// `Some` while the engine moves a domain, or has left it held.
    mover: Option<Arc<dyn Mover>>,
    /// Why a domain at rest does not run.
    stop_reason: Option<&'static str>,
}

impl HostState {
    pub fn new(
        inventory: Inventory,
        engine: Engine,
        files: Files,
        changes: watch::Sender<()>,
    ) -> Self {
        let (runtimes, freeing) = Default::default();
        Self {
            inventory,
            engine: Arc::new(engine),
            files,
            domains_tmpfs: None,
            knows_domains: true,
            runtimes,
            freeing,
            changes,
        }
    }

    /// Adds an entry, which takes up room from now on but is not yet saved.
    pub fn reserve(&mut self, entry: Entry, vm_dir: VmDir) {
        let name = entry.spec.name.clone();
        self.discard(&name);
        let (vmm, moving, mover, stop_reason) = Default::default();
        self.runtimes.insert(name.clone(), VmRuntime { vm_dir, vmm, moving, mover, stop_reason });
        self.inventory.entries.insert(name, entry);
        self.evict_remnants();
        self.changes.send_replace(());
    }

    /// Failed attempts' pages may take only the room that no VM has booked. Those of a VM that is arriving
    /// again are part of its booking.
    fn evict_remnants(&self) {
        if !self.engine.has_remnants() {
            return;
        }
        let tmpfs_mib = self.domains_tmpfs.as_deref().and_then(|tmpfs| size_mib(tmpfs).ok());
        let beside_domains = |size_mib: u64| size_mib.saturating_sub(self.inventory.domains_mib());
        let room_mib = (self.inventory.free_mib())
            .min(self.space_mib().unwrap_or(0))
            .min(tmpfs_mib.map_or(u64::MAX, beside_domains));
        let is_arriving = |name: &str| {
            self.inventory.entries.get(name).is_some_and(|it| it.state == CopyState::Incoming)
        };
        if let Some(evicted) =
            self.engine.evict_remnants(room_mib.saturating_mul(1 << 20), &is_arriving)
        {
            let freeing = self.freeing.clone();
            BACKGROUND.run("free", move || drop((evicted, freeing)));
        }
    }

    /// Attaches a VMM to an entry, and starts a thread that polls the VMM until it exits.
    pub fn attach_vmm(&mut self, name: &str, vmm: Arc<dyn Vmm>) -> io::Result<()> {
        let process = Process::find(&self.runtime(name).vm_dir.path)?;
        let (vm, watched, changes) = (name.to_owned(), vmm.clone(), self.changes.clone());
        decant_threads::spawn("watch-vmm", move || {
            if let Some(process) = process {
                watch_status(&vm, &*watched, &process, &changes);
                process.reap();
            }
            changes.send_replace(());
        })?;
        self.runtime(name).vmm = Some(vmm);
        Ok(())
    }

    /// Gives a domain a VMM for one move. One that has ended is kept only if it can say how.
    pub fn attach_mover(&mut self, name: &str, mover: Arc<dyn Mover>) {
        let runtime = self.runtime(name);
        runtime.vmm = (mover.is_alive() || mover.knows_its_end()).then(|| mover.clone() as _);
        runtime.mover = Some(mover);
    }

    /// Leaves a domain to libvirt again.
    pub fn detach_mover(&mut self, name: &str) {
        let runtime = self.runtime(name);
        if runtime.mover.take().is_some() {
            runtime.vmm = None;
        }
    }

    pub fn mover(&self, name: &str) -> Option<Arc<dyn Mover>> {
        self.runtimes.get(name)?.mover.clone()
    }

    pub fn set_stop_reason(&mut self, name: &str, reason: Option<&'static str>) {
        if std::mem::replace(&mut self.runtime(name).stop_reason, reason) != reason {
            self.changes.send_replace(());
        }
    }

    pub fn knows_domains(&self) -> bool {
        self.knows_domains
    }

    pub fn set_knows_domains(&mut self, knows_domains: bool) {
        if std::mem::replace(&mut self.knows_domains, knows_domains) != knows_domains {
            self.changes.send_replace(());
        }
    }

    /// From now on the entry's state is taken from its migration.
    pub fn follow(&mut self, name: &str, moving: Arc<dyn Moving>) {
        self.runtime(name).moving = Some(moving);
        // Keep each copy's latest migration, by which a controller resolves the copy if it is held.
        let entries = self.inventory.entries.values();
        self.engine.forget_old(|id| entries.clone().any(|entry| entry.attempt == Some(id)));
        self.changes.send_replace(());
    }

    /// Saves an entry, and only then updates the inventory.
    pub fn save(&mut self, entry: Entry) -> io::Result<()> {
        self.runtime(&entry.spec.name).vm_dir.save(&entry)?;
        self.inventory.entries.insert(entry.spec.name.clone(), entry);
        self.changes.send_replace(());
        Ok(())
    }

    /// Makes sure that `attempt` is never accepted again.
    pub fn note(&mut self, attempt: &Attempt) -> io::Result<()> {
        self.inventory.epochs.note(attempt);
        self.files.save_epochs(&self.inventory.epochs)
    }

    /// Records a change of state that has happened already. If saving fails, recovery can infer it.
    pub fn observe(&mut self, name: &str, state: CopyState) {
        let Some(entry) = self.inventory.entries.get_mut(name).filter(|e| e.state != state) else {
            return;
        };
        tracing::info!(vm = name, stage = ?state, "a VM's stage changed");
        entry.state = state;
        let runtime = self.runtimes.get_mut(name).expect("an entry has a runtime");
        if let Err(error) = runtime.vm_dir.save(entry) {
            tracing::warn!(vm = name, %error, "cannot save a VM's entry");
        }
        if !entry.state.is_migrating() {
            runtime.moving = None;
        }
        if entry.has_failed() {
            self.free_memory(name);
        } else if entry.state == CopyState::Running {
            self.detach_mover(name);
        }
        self.changes.send_replace(());
    }

    /// Frees the memory of a copy that has died, in the background. Its entry and log stay.
    pub fn free_memory(&mut self, name: &str) {
        let runtime = self.runtime(name);
        (runtime.vmm, runtime.mover) = (None, None);
        let vm_dir = runtime.vm_dir.clone();
        self.free(move || vm_dir.free_memory());
    }

    /// Marks a held copy that was resumed as running, unless it has died since.
    pub fn resumed(&mut self, name: &str) {
        if self.inventory.entries.get(name).is_some_and(|entry| entry.state == CopyState::Resuming)
        {
            self.observe(name, CopyState::Running);
        }
    }

    /// Drops an entry at once, and its VMM and files in the background.
    pub fn discard(&mut self, name: &str) {
        let Some(VmRuntime { vm_dir, moving, mover, .. }) = self.runtimes.remove(name) else {
            return;
        };
        self.inventory.entries.remove(name);
        tracing::info!(vm = name, "a VM's copy is gone");
        // A move concludes its own mover.
        if let Some(mover) = mover.filter(|_| moving.is_none()) {
            BACKGROUND.run("conclude", move || DomainMove::conclude(&*mover, End::Dead));
        }
        self.remove(vm_dir, moving);
        self.changes.send_replace(());
    }

    /// Deletes a copy's files in the background, once the engine has finished with them.
    pub fn remove(&self, vm_dir: VmDir, moving: Option<Arc<dyn Moving>>) {
        if let Err(error) = vm_dir.remove_entry() {
            tracing::warn!(home = ?vm_dir, %error, "cannot remove a VM's entry");
        }
        self.free(move || {
            while moving.as_deref().and_then(state_of).is_some_and(|state| state.is_migrating()) {
                std::thread::sleep(Duration::from_millis(10));
            }
            vm_dir.free_memory()?;
            vm_dir.remove_directory()
        });
    }

    /// Updates each entry from its migration, notices VMMs that have exited, and frees the room that is booked.
    pub fn refresh(&mut self) {
        let updates: Vec<_> = (self.runtimes.iter())
            .filter_map(|(name, runtime)| match (&runtime.moving, &runtime.vmm) {
                (Some(moving), _) => Some((name.clone(), state_of(&**moving))),
                (None, Some(vmm)) if !vmm.is_alive() && !self.is_being_set_up(name) => {
                    Some((name.clone(), Some(exited(&runtime.vm_dir))))
                }
                (None, _) => None,
            })
            .collect();
        for (name, state) in updates {
            match state {
                Some(state) => self.observe(&name, state),
                None => self.discard(&name),
            }
        }
        // A domain may have grown, or a move have left a remnant in room that another has booked meanwhile.
        self.evict_remnants();
    }

    /// The directory of each VMM.
    pub fn directories(&self) -> Vec<PathBuf> {
        self.runtimes.values().map(|runtime| runtime.vm_dir.path.clone()).collect()
    }

    pub fn vm_dir(&self, name: &str) -> Option<&VmDir> {
        self.runtimes.get(name).map(|runtime| &runtime.vm_dir)
    }

    pub fn vms(&self, host: &str) -> Vec<Vm> {
        self.inventory.entries.keys().map(|name| self.vm(name, host)).collect()
    }

    /// An entry as the API shows it, together with what its VMM says.
    pub fn vm(&self, name: &str, host: &str) -> Vm {
        let vm = self.inventory.entries[name].show(host);
        match (vm.state, self.stop_reason(name)) {
            (VmState::Running, reason @ Some(_)) => Vm { state: VmState::Paused, reason, ..vm },
            (VmState::Running, None) if vm.spec.is_paused() => {
                let reason = Some("it is paused in libvirt, and stays so when it moves".into());
                Vm { state: VmState::Paused, reason, ..vm }
            }
            (_, reason) => {
                let unmovable = || self.check_attached(name).err().map(|it| it.to_string());
                Vm { reason: vm.reason.or(reason).or_else(unmovable), ..vm }
            }
        }
    }

    /// Why a VM's VMM has stopped the guest, if it has.
    pub fn stop_reason(&self, name: &str) -> Option<String> {
        let runtime = self.runtimes.get(name)?;
        runtime.vmm.as_ref().map_or(runtime.stop_reason.map(String::from), |vmm| vmm.stop_reason())
    }

    /// Fails if the agent could not attach to a VM's memory.
    pub fn check_attached(&self, name: &str) -> Result<(), RequestError> {
        let vmm = self.runtimes.get(name).and_then(|runtime| runtime.vmm.as_ref());
        match vmm.and_then(|vmm| vmm.why_unmovable()) {
            Some(cause) => Err(RequestError::Unmovable { vm: name.into(), cause: cause.into() }),
            None => Ok(()),
        }
    }

    pub fn guest(&self, name: &str) -> Option<Guest> {
        let runtime = self.runtimes.get(name)?;
        Some(Guest { vmm: runtime.vmm.clone()?, ram: runtime.vm_dir.ram.clone() })
    }

    /// Whether a reboot would end a VM. `None` while libvirt may have one that is not listed.
    pub fn has_guests(&self) -> Option<bool> {
        let has_guests = self.inventory.entries.values().any(|entry| !entry.has_failed());
        (has_guests || self.knows_domains()).then_some(has_guests)
    }

    /// The name and memory of each guest that has all its pages here, and that the engine may read.
    pub fn running_guests(&self) -> Vec<(String, Memory)> {
        let memory = |name: &String, entry: &Entry| match (&entry.state, entry.kind) {
            (CopyState::Running, Kind::Libvirt) => {
                let settings = entry.spec.domain()?;
                let domain = Domain { name: name.clone(), uuid: settings.uuid.parse().ok()? };
                let memory = Memory::Domain { domain, bytes: entry.spec.memory_mib << 20 };
                (settings.engine == Some(MigrationEngine::Decant)).then_some(memory)
            }
            (CopyState::Leaving, Kind::Libvirt) => Some(Memory::LeavingDomain),
            (CopyState::Running | CopyState::Leaving, _) => {
                Some(Memory::File(self.runtimes[name].vm_dir.ram.clone()))
            }
            _ => None,
        };
        let entries = self.inventory.entries.iter();
        entries.filter_map(|(name, entry)| Some((name.clone(), memory(name, entry)?))).collect()
    }

    /// The VM that the migration `id` is moving.
    pub fn vm_migrated_by(&self, id: MigrationId) -> Option<String> {
        let mut moving = self.inventory.entries.values().filter(|it| it.state.is_migrating());
        Some(moving.find(|entry| entry.attempt == Some(id))?.spec.name.clone())
    }

    /// What the tmpfs can spare once every RAM file on it is fully grown, and failed attempts' have made way.
    pub fn space_mib(&self) -> io::Result<u64> {
        let living = self.inventory.entries.iter();
        let living = living.filter(|(_, entry)| !entry.has_failed() && entry.kind != Kind::Libvirt);
        let growth = living.map(|(name, entry)| {
            let allocated = self.runtimes[name].vm_dir.allocated_mib();
            footprint_mib(entry.spec.memory_mib).saturating_sub(allocated)
        });
        // Read the growth before the free space, so that a file that grows meanwhile counts twice
        // rather than not at all.
        let growth = growth.sum();
        let free_mib = self.files.free_mib()?;
        Ok(free_mib.saturating_add(self.engine.remnant_file_bytes() >> 20).saturating_sub(growth))
    }

    pub fn is_freeing(&self) -> bool {
        Arc::strong_count(&self.freeing) > 1
    }

    /// Whether a command or the engine is still setting the copy up, and will handle its VMM's exit.
    fn is_being_set_up(&self, name: &str) -> bool {
        let state = &self.inventory.entries[name].state;
        *state == CopyState::Booting || state.is_migrating()
    }

    fn free(&self, work: impl Fn() -> io::Result<()> + Send + 'static) {
        let freeing = self.freeing.clone();
        BACKGROUND.run("free", move || {
            let mut outcome = work();
            drop(freeing);
            while let Err(error) = outcome {
                tracing::warn!(%error, "cannot remove a VM's files");
                // A shortage passes, and the guest's RAM must not stay taken.
                let errno = Errno::from_io_error(&error);
                if !matches!(errno, Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM)) {
                    return;
                }
                std::thread::sleep(POLL_INTERVAL);
                outcome = work();
            }
        });
    }

    fn runtime(&mut self, name: &str) -> &mut VmRuntime {
        self.runtimes.get_mut(name).expect("an entry has a runtime")
    }
}

/// Polls a VMM until its process exits. It has a thread of its own, since the VMM may not answer.
fn watch_status(vm: &str, vmm: &dyn Vmm, process: &Process, changes: &watch::Sender<()>) {
    let mut announced = None;
    loop {
        vmm.poll_status();
        let reason = vmm.stop_reason();
        if reason != announced {
            match &reason {
                Some(reason) => tracing::warn!(vm, reason, "a guest has stopped"),
                None => tracing::info!(vm, "a guest runs again"),
            }
            announced = reason;
            changes.send_replace(());
        }
        if process.exits_within(POLL_INTERVAL) {
            return;
        }
    }
}

/// The state of a copy whose VMM has ended by itself.
pub fn exited(vm_dir: &VmDir) -> CopyState {
    CopyState::Failed(match Process::last_words(&vm_dir.path) {
        _ if cgroup::was_oom_killed(&vm_dir.path) => {
            "the kernel killed its VMM for lack of memory, in the host or within the VMM's \
             `cgroup.overhead_mib`"
                .into()
        }
        Some(words) => format!("its VMM exited, after saying: {words}"),
        None => "its VMM exited".into(),
    })
}

/// A copy's state according to its migration. `None` means that the VM lives elsewhere.
fn state_of(moving: &dyn Moving) -> Option<CopyState> {
    let waits = || "it has arrived, and waits for word that its source's copy has ended".into();
    let reason = || moving.migration().failure.map_or_else(waits, |failure| failure.message);
    match moving.local_state() {
        LocalState::Leaving => Some(CopyState::Leaving),
        LocalState::Incoming => Some(CopyState::Incoming),
        LocalState::Postcopy => Some(CopyState::Postcopy),
        LocalState::Running => Some(CopyState::Running),
        LocalState::Held => Some(CopyState::Held(reason())),
        LocalState::Dead => Some(CopyState::Failed(reason())),
        LocalState::Gone => None,
    }
}
