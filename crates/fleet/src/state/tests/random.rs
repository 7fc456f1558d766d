//! Hosts that report anything at all, among an operator's requests. Nothing may panic or spin, and
//! every index must agree with a plain recomputation.

use decant_api::agent::{Attempt, MemoryStats};
use decant_api::controller::{AddHost, MigrateVm, StartVm};
use decant_api::rollout::{DryRun, Policy, StartRollout};
use decant_api::{
    DomainSettings, Failure, FailureKind, Mark, MigrationEngine, Milestone, VmSpec, VmState,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::script::{Script, going};
use crate::simulator::forecast;
use crate::state::*;

const HOSTS: [&str; 3] = ["a", "b", "c"];
const VMS: [&str; 3] = ["vm", "web", "db"];

struct Chaos {
    script: Script,
    random: StdRng,
    attempts: Vec<Attempt>,
    orders: Vec<Order>,
    events: EventRecorder,
}

impl Chaos {
    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all.choose(&mut self.random).unwrap().clone()
    }

    fn number(&mut self) -> u64 {
        match self.random.random_bool(0.8) {
            true => self.random.random_range(0..6),
            false => self.pick(&[1 << 20, u32::MAX.into(), 1 << 62, u64::MAX - 1, u64::MAX]),
        }
    }

    fn spec(&mut self) -> VmSpec {
        let (name, mib) = (self.pick(&VMS), self.pick(&[0, 1, 4, 4, 4, 9, u32::MAX.into()]));
        let engine =
            self.pick(&[None, Some(MigrationEngine::Decant), Some(MigrationEngine::Libvirt)]);
        match self.pick(&["", "", "1", "2"]) {
            "" => VmSpec::new(name, mib, "vmm"),
            uuid => DomainSettings { uuid: uuid.into(), engine, why: None }.into_spec(name, mib),
        }
    }

    fn failure(&mut self) -> Option<Failure> {
        use FailureKind::*;
        let kind =
            self.pick(&[Cancelled, Incompatible, NotConverging, PeerLost, GuestExited, Host]);
        let vm_outcome = self.pick(&[VmOutcome::Stayed, VmOutcome::InDoubt, VmOutcome::Lost]);
        self.random.random_bool(0.4).then(|| Failure { kind, vm_outcome, message: "no".into() })
    }

    fn view(&mut self, host: &str) -> Migration {
        use Milestone::*;
        let own = self.attempts.iter().filter(|it| it.source == host || it.destination == host);
        let own = Vec::from_iter(own.rev().take(3).cloned());
        let attempt = if own.is_empty() || self.random.random_bool(0.2) {
            let other = self.pick(&[if host == "a" { "b" } else { "a" }, "nobody"]);
            let [source, destination] = self.pick(&[[host, other], [other, host]]).map(Into::into);
            let (id, vm, epoch) = (MigrationId(self.number()), self.spec(), self.number());
            let (ticket, parameters) = Default::default();
            self.attempts.push(Attempt {
                id,
                ticket,
                vm,
                epoch,
                source,
                destination,
                parameters,
                timed_by_controller: false,
            });
            self.attempts.last().unwrap().clone()
        } else {
            self.pick(&own)
        };
        let ends = [Phase::Completed, Phase::Failed, Phase::Cancelled];
        let mut view = going(&attempt, self.pick(&[&Phase::UNDER_WAY[..], &ends].concat()));
        view.failure = self.failure();
        view.stalled_s = Some(self.number()).filter(|&it| it > 3);
        for milestone in [Started, Copying, Paused, Committed, Resumed, Ended] {
            let at_us = self.number();
            view.timeline.extend((at_us > 0).then_some(Mark { milestone, at_us }));
        }
        let it = &mut view.stats;
        let sizes = [&mut it.total_bytes, &mut it.sent_bytes, &mut it.remaining_bytes];
        let rates = [&mut it.transfer_rate, &mut it.path_rate, &mut it.dirty_rate];
        sizes.into_iter().chain(rates).for_each(|it| *it = self.number());
        view
    }

    fn report(&mut self, host: &str) -> Report {
        let mut report = self.script.report(host, None, None);
        report.vmms.push(decant_api::LIBVIRT.into());
        report.boot_id = self.pick(&["first", "first", "first", "second"]).into();
        report.capacity_mib = self.pick(&[0, 10, 10, 20, u64::MAX]);
        report.highest_epoch = self.number();
        for _ in 0..self.random.random_range(0..4) {
            let (spec, epoch) = (self.spec(), self.number());
            let any = self.pick(&VmState::ALL[..8]);
            let (state, host) = (self.pick(&[any, VmState::Running]), host.into());
            let stats = MemoryStats { nonzero_bytes: self.number(), dirty_rate: self.number() };
            report.memory_stats.insert(spec.name.clone(), stats);
            report.vms.retain(|vm| vm.spec.name != spec.name);
            report.vms.push(Vm { spec, host, epoch, state, reason: None });
        }
        report.migrations = (0..self.random.random_range(0..3)).map(|_| self.view(host)).collect();
        report.untidy = report.migrations.iter().take(1).map(|it| it.id).collect();
        report
    }

    fn act(&mut self) {
        let (host, vm, report) = (self.pick(&HOSTS), self.pick(&VMS), self.pick(&HOSTS));
        let (earlier, report) = (self.report(report), self.report(report));
        let (spec, refusal) = (self.spec(), self.failure());
        self.script.now_ms += self.pick(&[1, 100, 5000, 400_000]);
        let (fleet, now_ms) = (&mut self.script.fleet, self.script.now_ms);
        let rollout = StartRollout { hosts: Vec::new(), policy: Policy::default() };
        let address = "127.0.0.1:1".parse().unwrap();
        match self.random.random_range(0..30) {
            0 => _ = fleet.drain(host),
            1 => _ = fleet.uncordon(host),
            2 => _ = fleet.remove_host(host),
            3 | 4 => _ = fleet.add_host(host, AddHost::at(address)),
            5 => fleet.handle_unreachable(host, "cut off"),
            6 => _ = fleet.start_rollout(rollout, now_ms),
            7 => _ = fleet.patch_done(host),
            8 => _ = fleet.abort_rollout(now_ms),
            9 => _ = fleet.destroy_vm(vm).map(|target| fleet.confirm_destroyed(&target)),
            10 => _ = fleet.start_vm(StartVm { spec, host: None }).map(|it| fleet.booted(&it)),
            11 | 12 => {
                let outgoing = fleet.migrate_vm(vm, MigrateVm::default());
                self.orders.extend(outgoing.map(|it| Order::Move(it.into())));
            }
            13..17 => self.orders.drain(..).for_each(|it| fleet.finished(&it, refusal.clone())),
            17 => {
                let (intent, reports) = fleet.at_rest();
                let request =
                    DryRun { rollout, link_rate: 1 << 30, patch_ms: 9, preparation: None };
                let refusal = forecast(intent, reports, request).err().map(|it| it.to_string());
                assert!(!refusal.unwrap_or_default().contains("too long"), "the dry run spins");
            }
            18..22 if fleet.is_reachable(&report.host) => {
                fleet.handle_delta(Delta::between(&earlier, &report))
            }
            _ => {
                let host = report.host.clone();
                fleet.handle_report(report);
                if fleet.is_reachable(&host) {
                    fleet.check_all_is_retired();
                }
            }
        }
        fleet.check_indexes();
        fleet.check_all_is_settled();
        fleet.handle_saved(fleet.changes_made());
        self.orders.extend(fleet.step(now_ms));
        for order in &self.orders {
            if let Order::Move(outgoing) = order {
                self.attempts.push(outgoing.attempt.clone());
            }
        }
        fleet.check_indexes();
        _ = (fleet.vms(), fleet.hosts(), fleet.migrations(), fleet.overview(now_ms));
        _ = (fleet.rollout(), fleet.drain_plan(host, now_ms), fleet.plan_move(vm, None));
        _ = (fleet.host_of(vm), self.events.poll(fleet));
    }
}

/// For more: `DECANT_SEEDS=20000`.
#[test]
fn no_report_makes_the_controller_panic() {
    let seeds = std::env::var("DECANT_SEEDS").map_or(300, |it| it.parse().unwrap_or(300));
    let panics = |&seed: &u64| {
        let run = || {
            let (script, random) = (Script::new(), StdRng::seed_from_u64(seed));
            let (attempts, orders, events) = Default::default();
            let mut chaos = Chaos { script, random, attempts, orders, events };
            chaos.script.add("c");
            for turn in 1..=150 {
                chaos.act();
                if turn % 60 == 0 {
                    (chaos.script, chaos.orders) = (chaos.script.with_a_new_controller(), vec![]);
                }
            }
        };
        std::panic::catch_unwind(run).is_err()
    };
    // In these a source has more transfers than VMs that are leaving.
    let rare = [11_367, 15_029, 24_384];
    assert_eq!(Vec::from_iter((0..seeds).chain(rare).filter(panics)), [0; 0]);
}
