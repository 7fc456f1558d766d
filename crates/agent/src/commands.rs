//! The API's commands. They block, but hold the host's lock only between their slow steps.
//!
//! Lock order: a VM's lock, then the host's.

mod cleaning;
mod disks;
mod domains;
mod obstacle;
mod power;
mod proxied;
mod rehearsal;
mod resolve;
mod seeds;
mod set_up;
mod steps;
mod stop;
mod verdicts;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use decant_api::agent::{Attempt, MemoryStats, Outgoing, Report, boot_of};
use decant_api::{
    Console, LIBVIRT, Migration, MigrationId, Problem, ProblemKind, Vm, VmSpec, VmState,
};
use decant_domain::HostFacts;
use decant_engine::{Engine, Guest};
use decant_http::FenceGate;
use decant_threads::BACKGROUND;
use decant_vmm::output::Trimmer;
use decant_vmm::{Kind, Launcher, Plan, console};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

pub use self::proxied::Answer;
use crate::config::Config;
use crate::domains::{Engines, FormerMoves, ShutDown, StartLock};
use crate::epochs::{is_impossible, now_ms};
use crate::files::{VmDir, is_full};
use crate::host::HostState;
use crate::inventory::{CopyState, Entry, Inventory, RequestError};
use crate::metrics::Totals;
use crate::moving::{Moving, from_engine, internal};
use crate::reboot_hold::{self, RebootHold};
use crate::sampler::Sampler;
use crate::steps::Steps;
use crate::strangers::{self, Doubt, Strangers};

/// How long a request waits for space on the tmpfs that is being freed. On a large host it is longer, up
/// to a limit that is within its caller's.
const FREEING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FREEING_TIMEOUT: Duration = Duration::from_secs(100);

pub struct Agent {
    pub config: Config,
    host: Mutex<HostState>,
    engine: Arc<Engine>,
    former_moves: FormerMoves,
    waiting: set_up::Waiting,
    disks: disks::Pending,
    seeds: seeds::Orders,
    verdicts: Mutex<verdicts::Listed>,
    /// Lock it last.
    engines: Mutex<Engines>,
    /// See [`Report::scanned_us`].
    scanned_us: Mutex<Option<u64>>,
    /// See [`Report::soft_reboots`]. Each one ends the agent, so it asks only once.
    soft_reboots: Option<u32>,
    /// See [`Report::cloud`].
    cloud: Mutex<Option<String>>,
    facts: Mutex<HostFacts>,
    /// Whether the last [`Libvirt::prime`](decant_domain::Libvirt::prime) succeeded.
    is_primed: AtomicBool,
    /// Commands on one VM are serialised, so a retry finds the first try done.
    vm_locks: decant_threads::KeyedLock<String>,
    /// The VMs that are being booted. A boot may wait for storage or memory before it has an entry.
    booting: Mutex<BTreeMap<String, VmSpec>>,
    strangers: Strangers,
    is_stopping: AtomicBool,
    memory_stats: Mutex<BTreeMap<String, MemoryStats>>,
    pub start_lock: StartLock,
    reboot_hold: RebootHold,
    shut_down: ShutDown,
    steps: Option<Steps>,
    pub totals: Mutex<Totals>,
    pub gate: Arc<FenceGate>,
    pub changes: watch::Sender<()>,
}

impl Agent {
    pub fn new(
        config: Config,
        host: HostState,
        former_moves: FormerMoves,
        changes: watch::Sender<()>,
    ) -> Self {
        let (boot, term) = (host.files.boot.clone(), config.state_dir.join("term"));
        let steps = config.steps.as_ref().map(|commands| Steps::recover(commands, boot_of(&boot)));
        let gate = FenceGate::new(boot, term, config.term_file.clone());
        let (engine, engines) = (host.engine.clone(), Mutex::default());
        config.vmm.libvirt.iter().for_each(|libvirt| Engines::refresh(&engines, libvirt, None));
        domains::unlock_definitions(&config, &host.inventory);
        let cloud = config.vmm.libvirt.as_ref().and_then(|it| crate::cloud::of_host(it, &[]));
        let totals = Totals::new(&config.name, all_moves(&engine, &former_moves)).into();
        let (host, (waiting, vm_locks, memory_stats)) = (Mutex::new(host), Default::default());
        let facts = config.vmm.libvirt.as_ref().map(HostFacts::without_libvirt);
        Self {
            facts: facts.unwrap_or_default().into(),
            strangers: Strangers::new(&config),
            is_stopping: false.into(),
            reboot_hold: RebootHold::new(std::env::var(reboot_hold::UNIT_VARIABLE).ok()),
            shut_down: config.vmm.libvirt.as_ref().map(|_| ShutDown::recover()).unwrap_or_default(),
            start_lock: config
                .vmm
                .libvirt
                .as_ref()
                .map(|_| StartLock::recover())
                .unwrap_or_default(),
            steps,
            config,
            host,
            engine,
            former_moves,
            waiting,
            disks: Default::default(),
            seeds: Default::default(),
            verdicts: Default::default(),
            engines,
            scanned_us: Default::default(),
            soft_reboots: crate::shutdown::soft_reboots(),
            cloud: cloud.into(),
            is_primed: false.into(),
            vm_locks,
            booting: Default::default(),
            memory_stats,
            totals,
            gate,
            changes,
        }
    }

    /// Refreshes the host's state and the metrics, even while no request comes.
    pub async fn keep_refreshing(self: Arc<Self>) {
        let mut changes = self.changes.subscribe();
        let mut seconds = tokio::time::interval(Duration::from_secs(1));
        loop {
            tokio::select! {
                _ = changes.changed() => self.host.lock().refresh(),
                _ = seconds.tick() => {
                    self.totals.lock().update();
                    self.expire_marks();
                    self.end_seed_orders();
                    if self.has_abandoned_set_ups() {
                        let agent = self.clone();
                        BACKGROUND.run("end-set-up", move || agent.end_abandoned_set_ups(|_| true));
                    }
                    BACKGROUND.retry();
                }
            }
        }
    }

    /// Frees the VMMs' old output for as long as the agent exists.
    pub fn keep_trimming(this: &Weak<Self>) {
        let mut trimmer = Trimmer::default();
        while let Some(directories) = this.upgrade().map(|agent| agent.host.lock().directories()) {
            trimmer.trim(&directories);
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    /// Samples the guests' memory for as long as the agent exists.
    pub fn keep_sampling(this: &Weak<Self>) {
        let mut sampler = Sampler::default();
        while let Some(agent) = this.upgrade() {
            let guests = agent.host.lock().running_guests();
            let stats = sampler.sample(guests);
            *agent.memory_stats.lock() = stats;
            drop(agent);
            std::thread::sleep(sampler.next_wait());
        }
    }

    /// Looks for guests that have no entry, for as long as the agent exists.
    pub fn keep_looking(this: &Weak<Self>) {
        let mut connection = None;
        while let Some(agent) = this.upgrade() {
            agent.strangers.look(&mut connection);
            drop(agent);
            std::thread::sleep(strangers::INTERVAL);
        }
    }

    pub fn report(&self) -> Report {
        let mut watermark = self.gate.watermark();
        let (scanned_us, refuses_starts) =
            (*self.scanned_us.lock(), self.start_lock.refuses_starts());
        let was_drained = self.start_lock.was_drained();
        // Migrations are read next, so that no VM's state lags behind its migration's.
        let migrations = self.moves().iter().map(|it| it.migration()).collect();
        let booting = self.booting.lock().clone();
        let host = self.fresh_host();
        let mut vms = host.vms(&self.config.name);
        let unadmitted =
            booting.into_values().filter(|it| !host.inventory.entries.contains_key(&it.name));
        vms.extend(unadmitted.map(|spec| {
            let (host, state) = (self.config.name.clone(), VmState::Starting);
            Vm { spec, host, epoch: 0, state, reason: None }
        }));
        let is_listed = |name: &str| {
            let entry = host.inventory.entries.get(name);
            entry.is_some_and(|entry| entry.kind == Kind::Libvirt && !entry.has_failed())
        };
        let doubt = self.strangers.doubt(is_listed, Instant::now());
        let has_unscanned_domains =
            scanned_us.is_none() && !self.strangers.unlisted_domains(is_listed).is_empty();
        // A host that may have unlisted guests must not be taken for empty, by any release.
        watermark.busy += usize::from(!host.knows_domains() || doubt.is_some());
        watermark.busy +=
            usize::from(host.has_guests() == Some(false) && self.reboot_hold.may_hold());
        let engine_refusals = self.engines.lock().refusals();
        let mut facts = self.facts.lock().clone();
        if let Some(why) = self.strangers.drain_blocker().filter(|_| host.knows_domains()) {
            let definitions = facts.definitions.get_or_insert_default();
            (definitions.drain_blocker, definitions.suspended) = (Some(why), Vec::new());
        }
        let listed = self.verdicts.lock().clone();
        let untidy = listed.untidy(&host.inventory).map(|open| open.id).collect();
        let verdicts::Listed { doubts, verdicts, never_ran, .. } = listed;
        Report {
            host: self.config.name.clone(),
            version: Some(env!("CARGO_PKG_VERSION").into()),
            kernel: Some(rustix::system::uname().release().to_string_lossy().into()),
            boot_id: host.files.boot.clone(),
            soft_reboots: self.soft_reboots,
            watermark,
            capacity_mib: self.config.capacity_mib,
            memory_pools: crate::memory_pools::read(self.config.capacity_mib),
            huge_pools: crate::huge_pools::read(&host.inventory.huge_pages()),
            stream_port: self.engine.port(),
            highest_epoch: host.inventory.epochs.highest(now_ms()),
            features: self.engine.features(),
            parameters_version: decant_api::Parameters::VERSION,
            verifies_disks: true,
            can_fall_back: true,
            engine_refusals,
            refuses_starts,
            was_drained,
            shut_down: self.shut_down.list(),
            is_shutdown_scheduled: crate::shutdown::is_scheduled(),
            steps: self.steps.as_ref().map(Steps::show),
            cloud: self.cloud.lock().clone(),
            traits: Some(facts.traits),
            needs: facts.needs,
            definitions: facts.definitions,
            qemu_version: facts.qemu_version,
            free_disk: facts.free_disk,
            seeds: self.report_seeds(),
            vmms: self.config.vmm.names(),
            vms,
            unlisted: if let Some(Doubt::Lasting(why)) = doubt { Some(why) } else { None },
            scanned_us,
            has_unscanned_domains,
            migrations,
            never_ran,
            doubts,
            verdicts,
            untidy,
            memory_stats: self.memory_stats.lock().clone(),
        }
    }

    pub fn console(&self, name: &str, from: u64) -> Result<Console, Problem> {
        let vm_dir = self
            .host
            .lock()
            .vm_dir(name)
            .cloned()
            .ok_or_else(|| RequestError::Unknown(name.into()))?;
        match console::read(&vm_dir.path, from) {
            Ok(output) => Ok(Console::new(output.offset, &output.bytes)),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                Err(Problem::new(ProblemKind::Invalid, format!("`{name}` has no serial console")))
            }
            Err(error) => Err(internal(error)),
        }
    }

    pub fn start(&self, spec: &VmSpec) -> Result<Vm, Problem> {
        let _vm_lock = self.vm_locks.lock(&spec.name);
        self.booting.lock().insert(spec.name.clone(), spec.clone());
        let booted = self.boot(spec);
        self.booting.lock().remove(&spec.name);
        booted
    }

    fn boot(&self, spec: &VmSpec) -> Result<Vm, Problem> {
        self.check_not_on_trial()?;
        let launcher = self.launcher(spec)?;
        let (host, admitted) = self.admit(|inventory, space_mib| {
            inventory.admit_boot(spec, launcher.kind(), space_mib, now_ms())
        })?;
        let Some(entry) = admitted else {
            return Ok(host.vm(&spec.name, &self.config.name));
        };
        let running = Entry { state: CopyState::Running, ..entry.clone() };
        self.launch(host, launcher, entry, |guest| {
            guest.vmm.resume().map_err(internal)?;
            self.fresh_host().save(running.clone()).map_err(internal)
        })?;
        Ok(running.show(&self.config.name))
    }

    pub fn destroy(&self, name: &str) -> Result<(), Problem> {
        let entry = self.fresh_host().inventory.entries.get(name).cloned();
        if let Some(domain) = entry.filter(|it| it.kind == Kind::Libvirt && !it.has_failed()) {
            self.destroy_domain(&domain.spec)?;
        }
        let kill = || {
            let guest = self.fresh_host().guest(name);
            guest.inspect(|guest| guest.vmm.kill());
        };
        // Kill before taking the VM's lock too, since its holder may be waiting for the VMM.
        kill();
        let _vm_lock = self.vm_locks.lock(name);
        kill();
        self.host.lock().discard(name);
        Ok(())
    }

    pub fn incoming(&self, attempt: &Attempt) -> Result<Migration, Problem> {
        let name = &attempt.vm.name;
        let _vm_lock = self.vm_locks.lock(name);
        if let Some(migration) = self.check_incoming(attempt)? {
            return Ok(migration);
        }
        if attempt.vm.vmm == LIBVIRT {
            return Err(Problem::new(ProblemKind::Invalid, "a domain needs its source's offer"));
        }
        let proven = self.take_proven(attempt)?;
        let launcher = self.launcher(&attempt.vm)?;
        let (mut host, entry) = self.admit(|inventory, space_mib| {
            inventory.admit_incoming(attempt, launcher.kind(), space_mib)
        })?;
        host.note(attempt).map_err(internal)?;
        self.launch(host, launcher, entry.clone(), |guest| {
            if let Some(proven) = proven {
                proven.check_opened_by(guest.vmm.attachment().pid).map_err(disks::refusal)?;
            }
            self.fresh_host().save(entry).map_err(internal)?;
            let moving = self.engine.receive(attempt.clone(), guest).map_err(from_engine)?;
            Ok(self.follow(name, Arc::new(moving)))
        })
    }

    pub fn outgoing(&self, outgoing: &Outgoing) -> Result<Migration, Problem> {
        let (attempt, name) = (&outgoing.attempt, &outgoing.attempt.vm.name);
        let _vm_lock = self.vm_locks.lock(name);
        self.check_host_name(&attempt.source)?;
        if let Some(migration) = self.repeated(attempt)? {
            return Ok(migration);
        }
        self.check_not_stopping()?;
        if attempt.vm.vmm == LIBVIRT {
            return self.outgoing_domain(outgoing);
        }
        // Again, now that the destination has opened them.
        self.check_not_swapped(&attempt.vm)?;
        let mut host = self.fresh_host();
        let entry = Self::admit_outgoing(&host, attempt)?;
        let guest = host.guest(name).ok_or_else(|| RequestError::NotRunning(name.clone()))?;
        host.note(attempt).and_then(|()| host.save(entry)).map_err(internal)?;
        drop(host);
        let moving = self.engine.send(outgoing.clone(), guest).map_err(|error| {
            self.host.lock().observe(name, CopyState::Running);
            from_engine(error)
        })?;
        Ok(self.follow(name, Arc::new(moving)))
    }

    /// Gives the migration of an attempt that was accepted before.
    fn check_incoming(&self, attempt: &Attempt) -> Result<Option<Migration>, Problem> {
        self.check_host_name(&attempt.destination)?;
        let (vm, epoch) = (attempt.vm.name.clone(), attempt.epoch);
        match self.repeated(attempt)? {
            None if is_impossible(epoch, now_ms()) => {
                Err(RequestError::ImpossibleEpoch { vm, epoch }.into())
            }
            None => self.check_not_stopping().and(self.check_not_on_trial()).map(|()| None),
            repeated => Ok(repeated),
        }
    }

    fn admit_outgoing(host: &HostState, attempt: &Attempt) -> Result<Entry, RequestError> {
        let (entry, vm) = (host.inventory.admit_outgoing(attempt)?, attempt.vm.name.clone());
        match host.stop_reason(&vm) {
            Some(reason) => Err(RequestError::Paused { vm, reason }),
            None => host.check_attached(&vm).map(|()| entry),
        }
    }

    fn follow(&self, name: &str, moving: Arc<dyn Moving>) -> Migration {
        self.host.lock().follow(name, moving.clone());
        self.totals.lock().follow(moving.clone());
        moving.migration()
    }

    /// Applies `order` to a migration, after waiting for a command that is still starting it.
    pub fn steer(
        &self,
        id: MigrationId,
        order: impl FnOnce(&dyn Moving) -> Result<(), Problem>,
    ) -> Result<Migration, Problem> {
        let subject = self.host.lock().vm_migrated_by(id);
        let _vm_lock = subject.as_deref().map(|name| self.vm_locks.lock(name));
        let unknown =
            || Problem::new(ProblemKind::NotFound, format!("this host has no migration {id}"));
        let moving = self.find(id).ok_or_else(unknown)?;
        order(&*moving)?;
        Ok(moving.migration())
    }

    /// See [`decant_engine::Move::on_source_lost`].
    pub fn source_lost(
        &self,
        id: MigrationId,
        evidence: decant_api::agent::SourceLoss,
    ) -> Result<Migration, Problem> {
        self.steer(id, |_| {
            self.engine
                .moves()
                .iter()
                .filter(|it| it.id() == id)
                .for_each(|it| it.on_source_lost(evidence));
            Ok(())
        })
    }

    /// See [`decant_engine::Move::stop_waiting`].
    pub fn stop_waiting(&self, id: MigrationId) -> Result<Migration, Problem> {
        self.steer(id, |_| {
            self.engine.moves().iter().filter(|it| it.id() == id).for_each(|it| it.stop_waiting());
            Ok(())
        })
    }

    /// Adds to an internal error which of the agent's directories are full. The error itself may come
    /// from the engine or a VMM, and seldom says.
    pub fn diagnose(&self, mut problem: Problem) -> Problem {
        let Config { state_dir, memory_dir, .. } = &self.config;
        for (setting, path) in [("state_dir", state_dir), ("memory_dir", memory_dir)] {
            if problem.kind == ProblemKind::Internal && is_full(path) {
                let path = path.display();
                problem.message += &format!("; `{setting}` ({path}) is full, so free some space");
            }
        }
        problem
    }

    /// Admits a new copy, and returns with the host's lock held so that the decision stands.
    fn admit<T>(
        &self,
        decide: impl Fn(&Inventory, u64) -> Result<T, RequestError>,
    ) -> Result<(MutexGuard<'_, HostState>, T), Problem> {
        let timeout = FREEING_TIMEOUT + decant_vmm::Process::time_to_free(self.config.capacity_mib);
        let deadline = Instant::now() + timeout.min(MAX_FREEING_TIMEOUT);
        loop {
            let host = self.fresh_host();
            let may_wait = host.is_freeing() && Instant::now() < deadline;
            match decide(&host.inventory, host.space_mib().map_err(internal)?) {
                Err(RequestError::NoSpace { .. }) if may_wait => drop(host),
                decision => return Ok((host, decision?)),
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Launches the VMM of an admitted entry and hands it to `finish`. A failure leaves nothing.
    fn launch<T>(
        &self,
        mut host: MutexGuard<'_, HostState>,
        launcher: &Launcher,
        entry: Entry,
        finish: impl FnOnce(Guest) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let (vm_dir, name) = (host.files.new_vm_dir(), &entry.spec.name);
        host.reserve(entry.clone(), vm_dir.clone());
        drop(host);
        let launched = self.launch_in(vm_dir, launcher, &entry).and_then(|guest| {
            self.host.lock().attach_vmm(name, guest.vmm.clone()).map_err(internal)?;
            finish(guest.clone()).inspect_err(|_| guest.vmm.kill())
        });
        launched.inspect_err(|_| self.host.lock().discard(name))
    }

    fn launch_in(
        &self,
        vm_dir: VmDir,
        launcher: &Launcher,
        entry: &Entry,
    ) -> Result<Guest, Problem> {
        let VmSpec { name, memory_mib, settings, .. } = &entry.spec;
        vm_dir.create(*memory_mib).map_err(internal)?;
        let migration = entry.attempt.map(|id| id.to_string());
        let (ram, directory, migration) = (&*vm_dir.ram, &*vm_dir.path, migration.as_deref());
        let (epoch, cgroups) = (entry.epoch, self.config.cgroup.as_ref());
        let plan = Plan { name, settings, ram, directory, migration, epoch, cgroups };
        Ok(Guest { vmm: launcher.launch(plan).map_err(internal)?, ram: vm_dir.ram })
    }

    fn launcher(&self, spec: &VmSpec) -> Result<&Launcher, Problem> {
        let Config { name: host, vmm: vmms, .. } = &self.config;
        let unknown = || match spec.vmm.as_str() {
            LIBVIRT => "domains are started with `virsh start`".into(),
            vmm => format!("it has no VMM `{vmm}`, only {:?}", vmms.names()),
        };
        (vmms.launchers.get(&spec.vmm).ok_or_else(unknown))
            .and_then(|launcher| launcher.check(&spec.settings).map(|()| launcher))
            .map_err(|cause| {
                Problem::new(
                    ProblemKind::Invalid,
                    format!("`{host}` cannot run `{}`: {cause}", spec.name),
                )
            })
    }

    fn check_host_name(&self, wanted: &str) -> Result<(), Problem> {
        let name = &self.config.name;
        if wanted == name {
            return Ok(());
        }
        Err(Problem::new(ProblemKind::Invalid, format!("this host is `{name}`, not `{wanted}`")))
    }

    /// Makes a retry idempotent: gives the migration of an attempt that was accepted before.
    fn repeated(&self, attempt: &Attempt) -> Result<Option<Migration>, Problem> {
        let Some(known) = self.find(attempt.id).map(|it| it.migration()) else {
            return Ok(None);
        };
        let Attempt { vm, epoch, source, destination, .. } = attempt;
        let is_same = (&known.vm, &known.epoch, &known.source, &known.destination)
            == (&vm.name, epoch, source, destination);
        let other =
            || Problem::new(ProblemKind::Conflict, format!("{} is another attempt", known.id));
        if is_same { Ok(Some(known)) } else { Err(other()) }
    }

    fn find(&self, id: MigrationId) -> Option<Arc<dyn Moving>> {
        self.moves().into_iter().find(|moving| moving.id() == id)
    }

    fn moves(&self) -> Vec<Arc<dyn Moving>> {
        all_moves(&self.engine, &self.former_moves)
    }

    /// Locks the host's state, and updates it with what the engine and the VMMs have done.
    fn fresh_host(&self) -> MutexGuard<'_, HostState> {
        let mut host = self.host.lock();
        host.refresh();
        host
    }
}

fn all_moves(engine: &Engine, former_moves: &FormerMoves) -> Vec<Arc<dyn Moving>> {
    let of_engine = engine.moves().into_iter().map(|it| Arc::new(it) as _);
    of_engine.chain(former_moves.all().map(|it| it as _)).collect()
}
