//! The one owner of the agent's state. Nothing here waits for a VMM, a peer or memory to be freed.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use decant_api::agent::Attempt;
use decant_api::{MigrationId, Vm, VmState};
use decant_engine::{Custody, Engine, Guest, Move};
use decant_vmm::{Process, Vmm, cgroup};
use tokio::sync::watch;

use crate::files::{Files, Home};
use crate::inventory::{Denial, Entry, Inventory, Stage, footprint_mib};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct Host {
    pub inventory: Inventory,
    pub engine: Arc<Engine>,
    pub files: Files,
    /// One for each of the inventory's entries.
    tenants: BTreeMap<String, Tenant>,
    /// Each thread that is freeing memory holds a clone.
    freeing: Arc<()>,
    changes: watch::Sender<()>,
}

/// What stands behind an entry.
struct Tenant {
    home: Home,
    /// Absent until it is launched, and once it has died.
    vmm: Option<Arc<dyn Vmm>>,
    /// Present while the engine has it.
    moving: Option<Move>,
}

impl Host {
    pub fn new(
        inventory: Inventory,
        engine: Engine,
        files: Files,
        changes: watch::Sender<()>,
    ) -> Self {
        let (tenants, freeing) = Default::default();
        Self { inventory, engine: Arc::new(engine), files, tenants, freeing, changes }
    }

    /// Adds an entry, which takes up room from now on but is not yet saved.
    pub fn reserve(&mut self, entry: Entry, home: Home) {
        let name = entry.spec.name.clone();
        self.discard(&name);
        self.tenants.insert(name.clone(), Tenant { home, vmm: None, moving: None });
        self.inventory.entries.insert(name, entry);
        self.changes.send_replace(());
    }

    /// Gives an entry its VMM, and watches that until it exits.
    pub fn give_vmm(&mut self, name: &str, vmm: Arc<dyn Vmm>) -> io::Result<()> {
        let process = Process::find(&self.tenant(name).home.directory)?;
        let (vm, watched, changes) = (name.to_owned(), vmm.clone(), self.changes.clone());
        std::thread::Builder::new().name("watch-vmm".into()).spawn(move || {
            if let Some(process) = process {
                watch_status(&vm, &*watched, &process, &changes);
                process.reap();
            }
            changes.send_replace(());
        })?;
        self.tenant(name).vmm = Some(vmm);
        Ok(())
    }

    /// From now on the entry follows what the engine says of it.
    pub fn follow(&mut self, name: &str, moving: Move) {
        self.tenant(name).moving = Some(moving);
        // Each copy keeps its latest move, by which a controller settles it if it is held.
        let entries = self.inventory.entries.values();
        self.engine.forget_old(|id| entries.clone().any(|entry| entry.attempt == Some(id)));
        self.changes.send_replace(());
    }

    /// Saves an entry, and only then takes it on.
    pub fn save(&mut self, entry: Entry) -> io::Result<()> {
        self.tenant(&entry.spec.name).home.save(&entry)?;
        self.inventory.entries.insert(entry.spec.name.clone(), entry);
        self.changes.send_replace(());
        Ok(())
    }

    /// Makes sure that `attempt` is never accepted again.
    pub fn note(&mut self, attempt: &Attempt) -> io::Result<()> {
        self.inventory.epochs.note(attempt);
        self.files.save_epochs(&self.inventory.epochs)
    }

    /// Takes on a stage that is a fact already. If it cannot be saved, a successor works it out.
    pub fn observe(&mut self, name: &str, stage: Stage) {
        let Some(entry) = self.inventory.entries.get_mut(name).filter(|e| e.stage != stage) else {
            return;
        };
        tracing::info!(vm = name, ?stage, "a VM's stage changed");
        entry.stage = stage;
        let tenant = self.tenants.get_mut(name).expect("an entry has a tenant");
        if let Err(error) = tenant.home.save(entry) {
            tracing::warn!(vm = name, %error, "cannot save a VM's entry");
        }
        if !entry.stage.is_migrating() {
            tenant.moving = None;
        }
        if entry.has_failed() {
            self.vacate(name);
        }
        self.changes.send_replace(());
    }

    /// Frees the memory of a copy that has died, in the background. Its entry and log stay.
    pub fn vacate(&mut self, name: &str) {
        let tenant = self.tenant(name);
        tenant.vmm = None;
        let home = tenant.home.clone();
        self.free(move || home.vacate());
    }

    /// A released copy runs again, unless it has died since.
    pub fn resumed(&mut self, name: &str) {
        if self.inventory.entries.get(name).is_some_and(|entry| entry.stage == Stage::Resuming) {
            self.observe(name, Stage::Running);
        }
    }

    /// Drops an entry at once, and its VMM and files in the background.
    pub fn discard(&mut self, name: &str) {
        let Some(Tenant { home, moving, .. }) = self.tenants.remove(name) else { return };
        self.inventory.entries.remove(name);
        tracing::info!(vm = name, "a VM's copy is gone");
        self.remove(home, moving);
        self.changes.send_replace(());
    }

    /// Removes a home in the background, once the engine has let go of its files.
    pub fn remove(&self, home: Home, moving: Option<Move>) {
        if let Err(error) = home.disown() {
            tracing::warn!(?home, %error, "cannot remove a VM's entry");
        }
        self.free(move || {
            while moving.as_ref().and_then(stage_of).is_some_and(|stage| stage.is_migrating()) {
                std::thread::sleep(Duration::from_millis(10));
            }
            home.vacate()?;
            home.remove_directory()
        });
    }

    /// Takes on what the engine has done, and notices VMMs that have exited.
    pub fn refresh(&mut self) {
        let news: Vec<_> = (self.tenants.iter())
            .filter_map(|(name, tenant)| match (&tenant.moving, &tenant.vmm) {
                (Some(moving), _) => Some((name.clone(), stage_of(moving))),
                (None, Some(vmm)) if !vmm.is_alive() && !self.is_being_set_up(name) => {
                    Some((name.clone(), Some(exited(&tenant.home))))
                }
                (None, _) => None,
            })
            .collect();
        for (name, stage) in news {
            match stage {
                Some(stage) => self.observe(&name, stage),
                None => self.discard(&name),
            }
        }
    }

    /// The directory of each VMM.
    pub fn directories(&self) -> Vec<PathBuf> {
        self.tenants.values().map(|tenant| tenant.home.directory.clone()).collect()
    }

    pub fn home(&self, name: &str) -> Option<&Home> {
        self.tenants.get(name).map(|tenant| &tenant.home)
    }

    pub fn vms(&self, host: &str) -> Vec<Vm> {
        self.inventory.entries.keys().map(|name| self.vm(name, host)).collect()
    }

    /// An entry as the API shows it, together with what its VMM says.
    pub fn vm(&self, name: &str, host: &str) -> Vm {
        let vm = self.inventory.entries[name].show(host);
        match (vm.state, self.stop_reason(name)) {
            (VmState::Running, reason @ Some(_)) => Vm { state: VmState::Paused, reason, ..vm },
            (_, reason) => {
                let unmovable = || self.check_attached(name).err().map(|it| it.to_string());
                Vm { reason: vm.reason.or(reason).or_else(unmovable), ..vm }
            }
        }
    }

    /// Why a VM's VMM has stopped the guest, if it has.
    pub fn stop_reason(&self, name: &str) -> Option<String> {
        self.tenants.get(name)?.vmm.as_ref()?.stop_reason()
    }

    /// Fails if a VM's memory is out of the agent's reach.
    pub fn check_attached(&self, name: &str) -> Result<(), Denial> {
        let vmm = self.tenants.get(name).and_then(|tenant| tenant.vmm.as_ref());
        match vmm.and_then(|vmm| vmm.why_unmovable()) {
            Some(cause) => Err(Denial::Unmovable { vm: name.into(), cause: cause.into() }),
            None => Ok(()),
        }
    }

    pub fn guest(&self, name: &str) -> Option<Guest> {
        let tenant = self.tenants.get(name)?;
        Some(Guest { vmm: tenant.vmm.clone()?, ram: tenant.home.ram.clone() })
    }

    /// The name and RAM file of each guest that has all its pages here.
    pub fn running_guests(&self) -> Vec<(String, PathBuf)> {
        let running = (self.inventory.entries.iter())
            .filter(|(_, entry)| matches!(entry.stage, Stage::Running | Stage::Leaving));
        running.map(|(name, _)| (name.clone(), self.tenants[name].home.ram.clone())).collect()
    }

    /// The VM that the engine has for the attempt `id`.
    pub fn subject_of(&self, id: MigrationId) -> Option<String> {
        let mut moving = self.inventory.entries.values().filter(|it| it.stage.is_migrating());
        Some(moving.find(|entry| entry.attempt == Some(id))?.spec.name.clone())
    }

    /// What the tmpfs can spare once every RAM file on it is fully grown.
    pub fn space_mib(&self) -> io::Result<u64> {
        let living = self.inventory.entries.iter().filter(|(_, entry)| !entry.has_failed());
        let growth = living.map(|(name, entry)| {
            let allocated = self.tenants[name].home.allocated_mib();
            footprint_mib(entry.spec.memory_mib).saturating_sub(allocated)
        });
        // In this order, a file that grows meanwhile counts twice rather than not at all.
        let growth = growth.sum();
        Ok(self.files.free_mib()?.saturating_sub(growth))
    }

    pub fn is_freeing(&self) -> bool {
        Arc::strong_count(&self.freeing) > 1
    }

    /// A command is still at work on it, and it is for that or the engine to judge a VMM's exit.
    fn is_being_set_up(&self, name: &str) -> bool {
        let stage = &self.inventory.entries[name].stage;
        *stage == Stage::Booting || stage.is_migrating()
    }

    fn free(&self, work: impl FnOnce() -> io::Result<()> + Send + 'static) {
        let freeing = self.freeing.clone();
        tokio::task::spawn_blocking(move || {
            if let Err(error) = work() {
                tracing::warn!(%error, "cannot remove a VM's files");
            }
            drop(freeing);
        });
    }

    fn tenant(&mut self, name: &str) -> &mut Tenant {
        self.tenants.get_mut(name).expect("an entry has a tenant")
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

/// The stage of a copy whose VMM has ended by itself.
pub fn exited(home: &Home) -> Stage {
    Stage::Failed(match Process::last_words(&home.directory) {
        _ if cgroup::was_oom_killed(&home.directory) => {
            "the kernel killed its VMM for lack of memory, in the host or within the VMM's \
             `cgroup.overhead_mib`"
                .into()
        }
        Some(words) => format!("its VMM exited, after saying: {words}"),
        None => "its VMM exited".into(),
    })
}

/// What the engine says of a copy. `None` means that the VM lives elsewhere.
fn stage_of(moving: &Move) -> Option<Stage> {
    let reason =
        || moving.migration().failure.map_or_else(|| "its move failed".into(), |f| f.message);
    match moving.custody() {
        Custody::Leaving => Some(Stage::Leaving),
        Custody::Incoming => Some(Stage::Incoming),
        Custody::Arriving => Some(Stage::Arriving),
        Custody::Running => Some(Stage::Running),
        Custody::Held => Some(Stage::Held(reason())),
        Custody::Dead => Some(Stage::Failed(reason())),
        Custody::Gone => None,
    }
}
