//! Impatient operators, who know only what the controller's API tells them.

use std::collections::HashMap;

use decant_api::controller::{Drain, MigrateVm, StartVm};
use decant_api::{Goals, Postcopy, VmSpec, VmState};
use decant_http::{ControllerClient, Error};
use decant_memory::PAGE_BYTES;
use rand::RngExt;

use super::diary::PAGES;
use super::record::Fact;
use super::{GRACE, Inquest, rest};
use crate::clock::{self, Seconds};
use crate::draw::Generator;
use crate::history::Harm;
use crate::testbed::Host;

/// A held VM is left this long for the controller to settle.
const HELD_PATIENCE: Seconds = 8.0;

/// How the controller says that it is not sure of a VM's state.
const DOUBTS: [&str; 2] = ["does not answer", "may have another copy"];

impl Inquest<'_> {
    /// Keeps one VM on the move, and boots it afresh whenever it is gone.
    pub fn tend(&self, vm: &str, mut random: Generator) {
        let mut not_held = clock::now();
        while self.is_on() {
            rest(random.random_range(0.0..0.15));
            let Ok(vms) = self.testbed.runtime.block_on(self.testbed.api.vms()) else { continue };
            let state = vms.iter().find(|it| it.spec.name == vm).map(|it| it.state);
            if state != Some(VmState::Held) {
                not_held = clock::now();
            }
            match state {
                None => self.start(vm),
                Some(VmState::Failed) => self.stop(vm),
                Some(VmState::Held) if clock::now() > not_held + HELD_PATIENCE => self.stop(vm),
                Some(_) if random.random_bool(0.004) => {
                    self.record.note(clock::now(), Fact::Unwanted(vm.into()));
                    self.stop(vm);
                }
                Some(VmState::Running) => self.migrate(vm, &mut random),
                Some(_) => {}
            }
        }
    }

    fn start(&self, vm: &str) {
        let (name, vmm, (group, settings)) = (vm.into(), "diary".into(), Default::default());
        let memory_mib = (u64::from(PAGES) * PAGE_BYTES as u64) >> 20;
        let spec = VmSpec { name, memory_mib, vmm, group, settings, goals: goals(Postcopy::Auto) };
        let (start, _hosts_known) = (StartVm { spec, host: None }, self.store.read());
        self.call(format!("start {vm}"), async |api| api.start_vm(&start).await);
    }

    fn stop(&self, vm: &str) {
        let (_hosts_known, asked) = (self.store.read(), clock::now());
        if self.call(format!("stop {vm}"), async |api| api.stop_vm(vm).await).is_some() {
            self.record.note(asked, Fact::Stopped(vm.into()));
        }
    }

    fn migrate(&self, vm: &str, random: &mut Generator) {
        let postcopy =
            [Postcopy::Auto, Postcopy::Force, Postcopy::Never][random.random_range(0..3)];
        let order = MigrateVm { destination: None, goals: Some(goals(postcopy)) };
        let started =
            self.call(format!("migrate {vm}"), async |api| api.migrate_vm(vm, &order).await);
        let Some(id) = started.map(|migration| migration.id) else { return };
        let choice = random.random_range(0..4);
        rest(random.random_range(0.0..[0.9, 0.2, 0.2, 0.2][choice]));
        let asked = clock::now();
        if choice > 1 {
            self.call(format!("postcopy {id}"), async |api| api.postcopy(id).await);
        } else if choice == 0
            && self.call(format!("cancel {id}"), async |api| api.cancel(id).await).is_some()
        {
            self.record.note(asked, Fact::Cancelled(id));
        }
    }

    /// Drains one host after another, and takes the controller at its word.
    pub fn patch(&self, mut random: Generator) -> anyhow::Result<()> {
        while self.is_on() {
            rest(random.random_range(1.0..3.0));
            let (host, _cordon_kept) = (self.any_host(&mut random), self.store.read());
            let name = &host.name;
            self.call(format!("drain {name}"), async |api| api.drain(name).await);
            if let Some(since) = self.await_drained(host) {
                let off = host.power_off(Harm::SwitchedOff, None)?;
                rest(0.2);
                (off.heal)()?;
                self.record.note(since, Fact::Drained(name.clone()));
            }
            while self
                .call(format!("uncordon {name}"), async |api| api.uncordon(name).await)
                .is_none()
            {
                rest(0.1);
            }
        }
        Ok(())
    }

    fn await_drained(&self, host: &Host) -> Option<Seconds> {
        let deadline = clock::now() + 4.0;
        while clock::now() < deadline {
            let answer = self.testbed.runtime.block_on(self.testbed.api.host(&host.name));
            if answer.is_ok_and(|host| host.drain == Some(Drain::Drained)) {
                return Some(clock::now());
            }
            rest(0.005);
        }
        None
    }

    /// Notes each change in the lists of VMs and migrations.
    pub fn watch(&self) {
        let (api, mut last) = (&self.testbed.api, HashMap::new());
        while self.is_on() {
            let asked = clock::now();
            let (vms, attempts) =
                self.testbed.runtime.block_on(async { (api.vms().await, api.migrations().await) });
            let vms = vms.into_iter().flatten().map(|it| {
                let sure =
                    !it.reason.is_some_and(|reason| DOUBTS.iter().any(|it| reason.contains(it)));
                (
                    it.spec.name.clone(),
                    Fact::Listed { vm: it.spec.name, host: it.host, state: it.state, sure },
                )
            });
            let attempts = attempts.into_iter().flatten().map(|it| {
                let fate = it.failure.map(|failure| failure.fate);
                (it.id.to_string(), Fact::Attempt { id: it.id, vm: it.vm, phase: it.phase, fate })
            });
            for (subject, fact) in vms.chain(attempts) {
                if last.insert(subject, fact.clone()).as_ref() != Some(&fact) {
                    self.record.note(asked, fact);
                }
            }
            rest(0.04);
        }
    }

    fn call<T>(
        &self,
        what: String,
        call: impl AsyncFnOnce(&ControllerClient) -> Result<T, Error>,
    ) -> Option<T> {
        let asked = clock::now();
        let answer = self.testbed.runtime.block_on(call(&self.testbed.api));
        let brief = answer.as_ref().map_or_else(Error::to_string, |_| "ok".into());
        self.record.note(asked, Fact::Call(format!("{what}: {brief}")));
        answer.ok()
    }
}

fn goals(postcopy: Postcopy) -> Goals {
    Goals { postcopy, streams: 3, grace_ms: Some((GRACE * 1e3) as u64), ..Goals::default() }
}
