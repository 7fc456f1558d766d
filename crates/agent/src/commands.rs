//! The API's commands. They block, but hold the host's lock only between their slow steps.

use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use decant_api::agent::{Attempt, Outgoing, Release, Report};
use decant_api::{Console, Migration, MigrationId, Problem, ProblemKind, Vm, VmSpec};
use decant_engine::{Engine, Guest, Move};
use decant_http::Gate;
use decant_vmm::{Launcher, Plan, console};
use tokio::sync::watch;

use crate::config::Config;
use crate::host::Host;
use crate::inventory::{Denial, Entry, Inventory, Settlement, Stage};
use crate::metrics::Totals;
use crate::store::Home;
use crate::turns::Turns;

/// How long a request waits for space on the tmpfs that is being freed.
const FREEING_TIME: Duration = Duration::from_secs(10);

pub struct Agent {
    config: Config,
    host: Mutex<Host>,
    engine: Arc<Engine>,
    turns: Turns,
    totals: Mutex<Totals>,
    pub gate: Arc<Gate>,
    pub changes: watch::Sender<()>,
}

impl Agent {
    pub fn new(config: Config, host: Host, changes: watch::Sender<()>) -> Self {
        let (engine, gate) = (host.engine.clone(), Gate::new(host.store.boot.clone()));
        let (turns, totals) = (Turns::default(), Totals::new(&config.name, engine.moves()).into());
        Self { config, host: Mutex::new(host), engine, turns, totals, gate, changes }
    }

    pub fn totals(&self) -> MutexGuard<'_, Totals> {
        self.totals.lock().expect("no holder panics")
    }

    /// Keeps the host up to date even while nobody asks.
    pub async fn keep_up(self: Arc<Self>) {
        let mut changes = self.changes.subscribe();
        let mut seconds = tokio::time::interval(Duration::from_secs(1));
        loop {
            tokio::select! {
                _ = changes.changed() => self.lock().refresh(),
                _ = seconds.tick() => {
                    self.lock().trim_consoles();
                    self.totals().catch_up();
                }
            }
        }
    }

    pub fn report(&self) -> Report {
        let stamp = self.gate.stamp();
        // Migrations are read next, so that no VM's state lags behind its migration's.
        let migrations = self.engine.moves().iter().map(Move::migration).collect();
        let host = self.host();
        Report {
            host: self.config.name.clone(),
            boot: host.store.boot.clone(),
            stamp,
            capacity_mib: self.config.capacity_mib,
            stream_port: self.engine.port(),
            features: self.engine.features(),
            vmms: self.config.vmm.keys().cloned().collect(),
            vms: host.vms(&self.config.name),
            migrations,
        }
    }

    pub fn console(&self, name: &str, from: u64) -> Result<Console, Problem> {
        let home = self.lock().home(name).cloned().ok_or_else(|| Denial::Unknown(name.into()))?;
        match console::read(&home.directory, from) {
            Ok(output) => Ok(Console::new(output.offset, &output.bytes)),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                Err(problem(ProblemKind::Invalid, format!("`{name}` has no serial console")))
            }
            Err(error) => Err(internal(error)),
        }
    }

    pub fn start(&self, spec: &VmSpec) -> Result<Vm, Problem> {
        let _turn = self.turns.take(&spec.name);
        let launcher = self.launcher(spec)?;
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let (host, admitted) = self.admit(|inventory, space_mib| {
            inventory.admit_boot(spec, launcher.kind(), space_mib, now_ms as u64)
        })?;
        let Some(entry) = admitted else {
            return Ok(host.inventory.entries[&spec.name].show(&self.config.name));
        };
        let running = Entry { stage: Stage::Running, ..entry.clone() };
        self.launch(host, launcher, entry, |guest| {
            guest.vmm.resume().map_err(internal)?;
            self.host().save(running.clone()).map_err(internal)
        })?;
        Ok(running.show(&self.config.name))
    }

    pub fn stop(&self, name: &str) {
        let _turn = self.turns.take(name);
        let guest = self.host().guest(name);
        if let Some(guest) = guest {
            guest.vmm.kill();
        }
        self.lock().discard(name);
    }

    pub fn release(&self, name: &str, release: Release) -> Result<(), Problem> {
        let _turn = self.turns.take(name);
        let mut host = self.host();
        let (settlement, guest) = (host.inventory.settle(name, release)?, host.guest(name));
        match (settlement, guest) {
            (Settlement::Resume, Some(guest)) => {
                let entry = host.inventory.entries[name].clone();
                host.save(Entry { stage: Stage::Resuming, ..entry }).map_err(internal)?;
                drop(host);
                guest.vmm.resume().map_err(internal)?;
                self.host().resumed(name);
            }
            (Settlement::Resume, None) => return Err(Denial::NotHeld(name.into()).into()),
            // A held copy is paused, so it does no harm until it is killed in the background.
            (Settlement::Discard, _) => host.discard(name),
            (Settlement::DoneAlready, _) => {}
        }
        Ok(())
    }

    pub fn incoming(&self, attempt: &Attempt) -> Result<Migration, Problem> {
        let name = &attempt.vm.name;
        let _turn = self.turns.take(name);
        self.check_addressee(&attempt.destination)?;
        if let Some(migration) = self.repeated(attempt)? {
            return Ok(migration);
        }
        let launcher = self.launcher(&attempt.vm)?;
        let (mut host, entry) = self.admit(|inventory, space_mib| {
            inventory.admit_incoming(attempt, launcher.kind(), space_mib)
        })?;
        host.note(attempt).map_err(internal)?;
        self.launch(host, launcher, entry.clone(), |guest| {
            self.host().save(entry).map_err(internal)?;
            let moving = self.engine.receive(attempt.clone(), guest).map_err(from_engine)?;
            Ok(self.follow(name, moving))
        })
    }

    pub fn outgoing(&self, outgoing: &Outgoing) -> Result<Migration, Problem> {
        let (attempt, name) = (&outgoing.attempt, &outgoing.attempt.vm.name);
        let _turn = self.turns.take(name);
        self.check_addressee(&attempt.source)?;
        if let Some(migration) = self.repeated(attempt)? {
            return Ok(migration);
        }
        let mut host = self.host();
        let entry = host.inventory.admit_outgoing(attempt)?;
        let guest = host.guest(name).expect("a running VM has a VMM");
        host.note(attempt).and_then(|()| host.save(entry)).map_err(internal)?;
        drop(host);
        let sent = self.engine.send(outgoing.clone(), guest);
        let moving = sent.inspect_err(|_| self.lock().observe(name, Stage::Running));
        let moving = moving.map_err(from_engine)?;
        Ok(self.follow(name, moving))
    }

    fn follow(&self, name: &str, moving: Move) -> Migration {
        self.lock().follow(name, moving.clone());
        self.totals().follow(moving.clone());
        moving.migration()
    }

    /// Applies `order` to a migration, after waiting for a command that is still starting it.
    pub fn steer(
        &self,
        id: MigrationId,
        order: impl FnOnce(&Move) -> Result<(), decant_engine::Error>,
    ) -> Result<Migration, Problem> {
        let subject = self.lock().subject_of(id);
        let _turn = subject.as_deref().map(|name| self.turns.take(name));
        let unknown = || problem(ProblemKind::NotFound, format!("this host has no migration {id}"));
        let moving = self.find(id).ok_or_else(unknown)?;
        order(&moving).map_err(from_engine)?;
        Ok(moving.migration())
    }

    /// Decides on a new copy, and returns with the lock held so that the decision still stands.
    fn admit<T>(
        &self,
        decide: impl Fn(&Inventory, u64) -> Result<T, Denial>,
    ) -> Result<(MutexGuard<'_, Host>, T), Problem> {
        let deadline = Instant::now() + FREEING_TIME;
        loop {
            let host = self.host();
            let may_wait = host.is_freeing() && Instant::now() < deadline;
            match decide(&host.inventory, host.space_mib().map_err(internal)?) {
                Err(Denial::NoSpace { .. }) if may_wait => drop(host),
                decision => return Ok((host, decision?)),
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Launches the VMM of an admitted entry and hands it to `finish`. A failure leaves nothing.
    fn launch<T>(
        &self,
        mut host: MutexGuard<'_, Host>,
        launcher: &Launcher,
        entry: Entry,
        finish: impl FnOnce(Guest) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let (home, name) = (host.store.new_home(), &entry.spec.name);
        host.reserve(entry.clone(), home.clone());
        drop(host);
        let launched = launch_in(home, launcher, &entry).and_then(|guest| {
            self.lock().house(name, guest.vmm.clone()).map_err(internal)?;
            finish(guest.clone()).inspect_err(|_| guest.vmm.kill())
        });
        launched.inspect_err(|_| self.lock().discard(name))
    }

    fn launcher(&self, spec: &VmSpec) -> Result<&Launcher, Problem> {
        let Config { name: host, vmm: vmms, .. } = &self.config;
        let unknown = || format!("it has no VMM `{}`, only {:?}", spec.vmm, vmms.keys());
        (vmms.get(&spec.vmm).ok_or_else(unknown))
            .and_then(|launcher| launcher.check(&spec.settings).map(|()| launcher))
            .map_err(|cause| {
                problem(
                    ProblemKind::Invalid,
                    format!("`{host}` cannot run `{}`: {cause}", spec.name),
                )
            })
    }

    fn check_addressee(&self, addressee: &str) -> Result<(), Problem> {
        let name = &self.config.name;
        if addressee == name {
            return Ok(());
        }
        Err(problem(ProblemKind::Invalid, format!("this host is `{name}`, not `{addressee}`")))
    }

    /// The answer to an attempt that was accepted before.
    fn repeated(&self, attempt: &Attempt) -> Result<Option<Migration>, Problem> {
        let Some(known) = self.find(attempt.id).as_ref().map(Move::migration) else {
            return Ok(None);
        };
        let Attempt { vm, epoch, source, destination, .. } = attempt;
        let is_same = (&known.vm, &known.epoch, &known.source, &known.destination)
            == (&vm.name, epoch, source, destination);
        let other = || problem(ProblemKind::Conflict, format!("{} is another attempt", known.id));
        if is_same { Ok(Some(known)) } else { Err(other()) }
    }

    fn find(&self, id: MigrationId) -> Option<Move> {
        self.engine.moves().into_iter().find(|moving| moving.id() == id)
    }

    /// The host, brought up to date.
    fn host(&self) -> MutexGuard<'_, Host> {
        let mut host = self.lock();
        host.refresh();
        host
    }

    fn lock(&self) -> MutexGuard<'_, Host> {
        self.host.lock().expect("no holder panics")
    }
}

fn launch_in(home: Home, launcher: &Launcher, entry: &Entry) -> Result<Guest, Problem> {
    let VmSpec { name, memory_mib, settings, .. } = &entry.spec;
    home.create(*memory_mib).map_err(internal)?;
    let incoming = entry.stage == Stage::Incoming;
    let plan = Plan { name, settings, ram: &home.ram, directory: &home.directory, incoming };
    Ok(Guest { vmm: launcher.launch(plan).map_err(internal)?, ram: home.ram })
}

fn from_engine(error: decant_engine::Error) -> Problem {
    use decant_engine::Error::{Duplicate, NotSource, Streams, TooLate};
    match error {
        Streams(_) | NotSource => problem(ProblemKind::Invalid, error),
        Duplicate(_) | TooLate(_) => problem(ProblemKind::Conflict, error),
        _ => internal(error),
    }
}

fn internal(cause: impl Display) -> Problem {
    problem(ProblemKind::Internal, cause)
}

fn problem(kind: ProblemKind, message: impl Display) -> Problem {
    Problem { kind, message: message.to_string() }
}
