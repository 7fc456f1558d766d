//! The operator of soak tests. It knows only what the controller's API says, and records its
//! requests.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, bail};
use decant_api::controller::{MigrateVm, StartVm};
use decant_api::lists::VmQuery;
use decant_api::{MigrationId, Parameters, Postcopy, Vm, VmSpec, VmState};
use decant_http::{ControllerClient, Error};
use parking_lot::{Mutex, RwLock};
use rand::RngExt;
use tokio::runtime::Runtime;

use super::record::{Fact, Record};
use crate::clock::{self, Seconds, sleep};
use crate::draw::Generator;

/// How long the controller gets to resolve a held VM, before the operator stops that VM.
const HELD_TIMEOUT: Seconds = 8.0;
/// How long the fleet may take to become idle, once requests and faults have ended.
const IDLE_TIMEOUT: Seconds = 40.0;

pub struct Operator<'a> {
    api: &'a ControllerClient,
    runtime: &'a Runtime,
    pub record: Record,
    /// The migrations that were seen to compress a frame.
    pub compressed: Mutex<BTreeSet<MigrationId>>,
    /// Read-locked by requests that depend on the store's contents, and write-locked by a fault
    /// that loses them.
    pub store: RwLock<()>,
    is_finished: AtomicBool,
}

impl<'a> Operator<'a> {
    pub fn new(api: &'a ControllerClient, runtime: &'a Runtime) -> Self {
        let (record, compressed, store, is_finished) = Default::default();
        Self { api, runtime, record, compressed, store, is_finished }
    }

    pub fn is_running(&self) -> bool {
        !self.is_finished.load(Relaxed)
    }

    pub fn finish(&self) {
        self.is_finished.store(true, Relaxed);
    }

    /// Keeps one VM busy: polls it at least once in each `interval`, migrates or stops it at that
    /// `share` of the polls, and boots it again whenever it is gone.
    pub fn churn(&self, spec: &VmSpec, interval: Seconds, share: f64, mut random: Generator) {
        let (vm, mut not_held) = (&spec.name, clock::now());
        while self.is_running() {
            sleep(random.random_range(0.0..interval));
            let Ok(vms) = self.ask(async |api| api.vms().await) else { continue };
            let state = vms.iter().find(|it| it.spec.name == *vm).map(|it| it.state);
            if state != Some(VmState::Held) {
                not_held = clock::now();
            }
            match state {
                None => drop(self.start(spec, None)),
                Some(VmState::Failed) => {
                    self.stop_by(vm, async |api| api.destroy_vm_if_failed(vm).await)
                }
                Some(VmState::Held) if clock::now() > not_held + HELD_TIMEOUT => self.stop(vm),
                Some(_) if !random.random_bool(share) => {}
                Some(_) if random.random_bool(0.004) => {
                    self.record.note(clock::now(), Fact::Unwanted(vm.into()));
                    self.stop(vm);
                }
                Some(VmState::Running) => self.migrate(spec, &mut random),
                Some(_) => {}
            }
        }
    }

    pub fn start(&self, spec: &VmSpec, host: Option<String>) -> Option<Vm> {
        let (start, _hosts_known) = (StartVm { spec: spec.clone(), host }, self.store.read());
        self.call(format!("start {}", spec.name), async |api| api.start_vm(&start).await)
    }

    pub fn stop(&self, vm: &str) {
        self.stop_by(vm, async |api| api.destroy_vm(vm).await);
    }

    fn stop_by(&self, vm: &str, stop: impl AsyncFnOnce(&ControllerClient) -> Result<(), Error>) {
        let (_hosts_known, asked) = (self.store.read(), clock::now());
        if self.call(format!("stop {vm}"), stop).is_some() {
            self.record.note(asked, Fact::Stopped(vm.into()));
        }
    }

    fn migrate(&self, VmSpec { name: vm, parameters, .. }: &VmSpec, random: &mut Generator) {
        let postcopy =
            [Postcopy::Auto, Postcopy::Force, Postcopy::Never][random.random_range(0..3)];
        let order = MigrateVm {
            destination: None,
            parameters: Some(Parameters { postcopy, ..*parameters }),
        };
        let started =
            self.call(format!("migrate {vm}"), async |api| api.migrate_vm(vm, &order).await);
        let Some(id) = started.map(|migration| migration.id) else { return };
        let choice = random.random_range(0..4);
        sleep(random.random_range(0.0..[0.9, 0.2, 0.2, 0.2][choice]));
        let asked = clock::now();
        if choice > 1 {
            self.call(format!("postcopy {id}"), async |api| api.postcopy(id).await);
        } else if choice == 0
            && self.call(format!("cancel {id}"), async |api| api.cancel(id).await).is_some()
        {
            self.record.note(asked, Fact::Cancelled(id));
        }
    }

    /// Whether the controller lists the VM as running.
    pub fn is_listed(&self, vm: &VmSpec) -> bool {
        let query = VmQuery { name: Some(vm.name.clone()), ..VmQuery::default() };
        let vms = self.ask(async |api| api.vms_where(query).await).unwrap_or_default();
        vms.iter().any(|it| it.state == VmState::Running)
    }

    /// Stops the VMs that stay held, since they keep their hosts from being patched.
    pub fn discard_held(&self) {
        let mut before = Vec::new();
        while self.is_running() {
            let vms = self.ask(async |api| api.vms().await).unwrap_or_default();
            let held: Vec<_> = vms.into_iter().filter(|vm| vm.state == VmState::Held).collect();
            held.iter().filter(|vm| before.contains(*vm)).for_each(|vm| self.stop(&vm.spec.name));
            before = held;
            sleep(HELD_TIMEOUT);
        }
    }

    /// Records each change in the lists of VMs and migrations.
    pub fn watch(&self, interval: Seconds) {
        let mut last = HashMap::new();
        while self.is_running() {
            let asked = clock::now();
            let (vms, attempts) = self.ask(async |api| (api.vms().await, api.migrations().await));
            let vms = vms.into_iter().flatten().map(|it| {
                let vm = it.spec.name;
                (vm.clone(), Fact::Listed { vm, host: it.host, state: it.state })
            });
            let attempts = attempts.into_iter().flatten().map(|it| {
                if it.stats.compression_saved_bytes > 0 {
                    self.compressed.lock().insert(it.id);
                }
                let (fate, cause) = it.failure.map(|it| (it.vm_outcome, it.message)).unzip();
                let hosts = [it.source, it.destination];
                let fact =
                    Fact::Attempt { id: it.id, vm: it.vm, hosts, phase: it.phase, fate, cause };
                (it.id.to_string(), fact)
            });
            for (subject, fact) in vms.chain(attempts) {
                if last.insert(subject, fact.clone()).as_ref() != Some(&fact) {
                    self.record.note(asked, fact);
                }
            }
            sleep(interval);
        }
    }

    /// The VMs, once the controller has said for a second that every host answers and nothing moves.
    /// Nothing is expected of a host that `is_gone`.
    pub fn await_idle(&self, is_gone: impl Fn(&str) -> bool) -> Result<Vec<Vm>> {
        let (deadline, mut last_change) = (clock::now() + IDLE_TIMEOUT, clock::now());
        loop {
            match self.check_idle(&is_gone) {
                Ok(vms) if clock::now() > last_change + 1.0 => return Ok(vms),
                Err(why) if clock::now() > deadline => bail!("the fleet never became idle: {why}"),
                Err(_) => last_change = clock::now(),
                Ok(_) => {}
            }
            sleep(0.1);
        }
    }

    fn check_idle(&self, is_gone: impl Fn(&str) -> bool) -> Result<Vec<Vm>> {
        let (hosts, vms, attempts) = self.ask(async |api| {
            Ok::<_, Error>((api.hosts().await?, api.vms().await?, api.migrations().await?))
        })?;
        let is_idle =
            |vm: &Vm| matches!(vm.state, VmState::Running | VmState::Held | VmState::Failed);
        if let Some(host) = hosts.iter().find(|it| !it.reachable && !is_gone(&it.name)) {
            bail!("{host:?}");
        } else if let Some(vm) = vms.iter().find(|vm| !is_idle(vm) && !is_gone(&vm.host)) {
            bail!("{vm:?}");
        }
        let mut going = attempts.iter().filter(|it| !it.phase.is_over());
        match going.find(|it| !is_gone(&it.source) || !is_gone(&it.destination)) {
            Some(attempt) => bail!("{attempt:?}"),
            None => Ok(vms),
        }
    }

    /// Makes a request without recording it.
    pub fn ask<T>(&self, request: impl AsyncFnOnce(&ControllerClient) -> T) -> T {
        self.runtime.block_on(request(self.api))
    }

    pub fn call<T>(
        &self,
        what: String,
        call: impl AsyncFnOnce(&ControllerClient) -> Result<T, Error>,
    ) -> Option<T> {
        let asked = clock::now();
        let answer = self.ask(call);
        let brief = answer.as_ref().map_or_else(Error::to_string, |_| "ok".into());
        self.record.note(asked, Fact::Call(format!("{what}: {brief}")));
        answer.ok()
    }
}
