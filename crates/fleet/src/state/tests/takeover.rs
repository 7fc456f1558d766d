//! Honest hosts, which are cut off, rebooted, removed and added at random, under leaders that die at
//! random. After each step the leader's answers must be true, and so must those of a leader that
//! hears fewer hosts. A leader that is rebuilt from the store and the same reports must give the same.

use decant_api::VmState::{Failed, Held, Incoming, Leaving, Postcopy, Running, Starting, Unknown};
use decant_api::agent::Attempt;
use decant_api::controller::{AddHost, Drain, MigrateVm, StartVm};
use decant_api::rollout::{Policy, StartRollout};
use decant_api::{MigrationId, Phase, VmOutcome, VmSpec, VmState};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::script::{Script, failed, going};
use crate::state::*;

const HOSTS: [&str; 4] = ["a", "b", "c", "d"];
const VMS: [&str; 2] = ["web", "db"];

/// A leader, and its store.
struct Leader {
    fleet: Fleet,
    store: Intent,
}

impl Leader {
    fn save(&mut self) {
        let (changes, count) = self.fleet.take_changes();
        changes.into_iter().for_each(|change| self.store.apply(change));
        self.fleet.handle_saved(count);
    }
}

struct World {
    leader: Leader,
    /// The truth about each host.
    hosts: BTreeMap<String, Report>,
    cut_off: BTreeSet<String>,
    /// The moves that the leader is ordering, and whether their destinations have been told.
    ordering: Vec<(Order, bool)>,
    /// The boots that their hosts have admitted and do not list yet, and whether the leader waits.
    booting: Vec<(Boot, bool)>,
    attempts: Vec<Attempt>,
    final_outcomes: BTreeMap<MigrationId, Option<decant_api::Failure>>,
    random: StdRng,
    now_ms: u64,
}

impl World {
    fn new(seed: u64) -> Self {
        let script = Script::new();
        let hosts = HOSTS.map(|host| (host.into(), script.report(host, None, None))).into();
        let mut fleet = Fleet::new(Intent::default(), StdRng::seed_from_u64(seed));
        // The rollout counts lost VMs. It is paused, so it never ends.
        for host in HOSTS.iter().chain(&["idle"]) {
            fleet.add_host(host, address()).unwrap();
        }
        fleet.handle_report(Report { capacity_mib: 0, ..script.report("idle", None, None) });
        fleet
            .start_rollout(
                StartRollout { hosts: vec!["idle".into()], policy: Policy::default() },
                0,
            )
            .unwrap();
        fleet.pause_rollout("it only counts").unwrap();
        let (cut_off, ordering, booting, attempts, final_outcomes, now_ms) = Default::default();
        let (leader, random) =
            (Leader { fleet, store: Intent::default() }, StdRng::seed_from_u64(seed));
        let mut this = Self {
            leader,
            hosts,
            cut_off,
            ordering,
            booting,
            attempts,
            final_outcomes,
            random,
            now_ms,
        };
        this.hosts
            .insert("idle".into(), Report { capacity_mib: 0, ..script.report("idle", None, None) });
        this.leader.save();
        this
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all.choose(&mut self.random).unwrap().clone()
    }

    fn state(&self, host: &str, vm: &str, epoch: u64) -> Option<VmState> {
        let is_it = |it: &&Vm| it.spec.name == vm && it.epoch == epoch;
        self.hosts[host].vms.iter().find(is_it).map(|it| it.state)
    }

    fn set_copy(&mut self, host: &str, spec: &VmSpec, epoch: u64, state: Option<VmState>) {
        let report = self.hosts.get_mut(host).unwrap();
        report.vms.retain(|it| it.spec.name != spec.name);
        let (spec, host) = (spec.clone(), host.into());
        report.vms.extend(state.map(|state| Vm { spec, host, epoch, state, reason: None }));
    }

    fn set(&mut self, host: &str, of: &Attempt, state: Option<VmState>, view: Migration) {
        self.set_copy(host, &of.vm, of.epoch, state);
        let views = &mut self.hosts.get_mut(host).unwrap().migrations;
        views.retain(|it| it.id != view.id);
        views.push(view);
    }

    fn phase(&self, host: &str, id: MigrationId) -> Option<Phase> {
        self.hosts[host].migrations.iter().find(|it| it.id == id).map(|it| it.phase)
    }

    /// Tells the next host of the oldest order.
    fn carry_out(&mut self) {
        let (order, is_prepared) = self.ordering.remove(0);
        let Order::Move(outgoing) = &order else { unreachable!() };
        let it = &outgoing.attempt;
        let is_of_vm = |copy: &Vm| copy.spec.name == it.vm.name;
        let can_leave =
            |copy: &Vm| is_of_vm(copy) && copy.state == Running && copy.epoch < it.epoch;
        let vm_outcome = if !is_prepared {
            if !self.cut_off.contains(&it.destination)
                && !self.hosts[&it.destination].vms.iter().any(is_of_vm)
            {
                self.set(&it.destination, it, Some(Incoming), going(it, Phase::Setup));
                return self.ordering.push((order, true));
            }
            Some(VmOutcome::Stayed)
        } else if !self.cut_off.contains(&it.source)
            && self.hosts[&it.source].vms.iter().any(can_leave)
        {
            self.set(&it.source, it, Some(Leaving), going(it, Phase::Active));
            None
        } else if self.cut_off.contains(&it.source) && self.cut_off.contains(&it.destination) {
            Some(VmOutcome::InDoubt)
        } else {
            Some(VmOutcome::Stayed)
        };
        self.report();
        self.leader.fleet.finished(&order, vm_outcome.and_then(|of_vm| failed(it, of_vm)?.failure));
    }

    /// One host takes its next step in a move, or gives it up.
    fn advance(&mut self, it: &Attempt, gives_up: bool) {
        use Phase::{Active, Completed, PostcopyActive, Setup};
        let (source, destination) = (&it.source, &it.destination);
        let end = |vm_outcome| failed(it, vm_outcome).unwrap();
        let mut completed = going(it, Completed);
        completed.stats.downtime_us = Some(1);
        let is_source = self.random.random_bool(0.5);
        let (host, state, view) = match (self.phase(source, it.id), self.phase(destination, it.id))
        {
            (Some(Active), _) if gives_up && is_source => {
                (source, Some(Running), end(VmOutcome::Stayed))
            }
            (Some(PostcopyActive), _) if gives_up && is_source => {
                (source, Some(Held), end(VmOutcome::InDoubt))
            }
            (_, Some(Setup)) if gives_up => (destination, None, end(VmOutcome::Stayed)),
            (_, Some(PostcopyActive)) if gives_up => {
                (destination, Some(Failed), end(VmOutcome::Lost))
            }
            (Some(Active), Some(Setup)) => (source, Some(Leaving), going(it, PostcopyActive)),
            (Some(PostcopyActive), Some(Setup)) => {
                (destination, Some(Postcopy), going(it, PostcopyActive))
            }
            (Some(PostcopyActive), Some(PostcopyActive)) => (destination, Some(Running), completed),
            (Some(PostcopyActive), Some(Completed)) => (source, None, completed),
            _ => return,
        };
        if self.state(host, &it.vm.name, it.epoch).is_some() {
            self.set(host, it, state, view);
        }
    }

    fn finish_boot(&mut self) {
        let (boot, is_awaited) = self.booting.remove(0);
        self.set_copy(&boot.host, &boot.spec, self.now_ms * 100, Some(Running));
        self.report();
        match self.cut_off.contains(&boot.host) {
            _ if !is_awaited => {}
            true => self.leader.fleet.booted(&boot),
            false => self.leader.fleet.booted_as(&boot, self.now_ms * 100),
        }
    }

    fn reboot(&mut self, host: &str) {
        self.leader.fleet.handle_unreachable(host, "it is off");
        for (boot, _) in self.booting.extract_if(.., |it| it.0.host == host) {
            self.leader.fleet.booted(&boot);
        }
        let report = self.hosts.get_mut(host).unwrap();
        report.boot_id.push('+');
        (report.vms, report.migrations) = Default::default();
    }

    fn destroy(&mut self, vm: &str) {
        let Ok((target, discards)) = self.leader.fleet.destroy_failed_vm(vm) else { return };
        for (host, _) in discards.iter().filter(|it| !self.cut_off.contains(&it.0)) {
            self.hosts.get_mut(host).unwrap().vms.retain(|it| it.spec.name != vm);
        }
        self.report();
        _ = self.leader.fleet.confirm_destroyed(&target);
    }

    fn act(&mut self) {
        let (host, vm) = (self.pick(&HOSTS), self.pick(&VMS));
        self.now_ms += if self.random.random_bool(0.03) { 400_000 } else { 1000 };
        self.leader.fleet.note_time(self.now_ms);
        let fleet = &mut self.leader.fleet;
        match self.random.random_range(0..50) {
            0..3 => _ = self.cut_off.insert(host.into()),
            3..10 if fleet.host(host).is_ok() => _ = self.cut_off.remove(host),
            3..10 => fleet.add_host(host, address()).unwrap(),
            10 => self.reboot(host),
            11 if self.cut_off.contains(host) => {
                self.reboot(host);
                _ = self.leader.fleet.remove_host(host);
            }
            12 => _ = fleet.drain(host),
            13..16 => _ = fleet.uncordon(host),
            16..19 => self.destroy(vm),
            19..22 => {
                let boot = fleet.start_vm(StartVm { spec: VmSpec::new(vm, 4, "vmm"), host: None });
                self.booting.extend(boot.map(|boot| (boot, true)));
            }
            22..26 => {
                let outgoing = fleet.migrate_vm(vm, MigrateVm::default());
                self.take_orders(Vec::from_iter(outgoing.map(|it| Order::Move(it.into()))));
            }
            26 | 27 => {
                self.leader = self.successor(&self.cut_off.clone());
                self.ordering.clear();
                self.booting.iter_mut().for_each(|it| it.1 = false);
            }
            28..34 if !self.booting.is_empty() => self.finish_boot(),
            28..42 if !self.ordering.is_empty() => self.carry_out(),
            _ => {
                for attempt in self.attempts.clone() {
                    let gives_up = self.random.random_bool(0.1);
                    self.advance(&attempt, gives_up);
                }
            }
        }
        self.report();
        let orders = self.leader.fleet.step(self.now_ms);
        self.take_orders(orders);
        self.leader.save();
    }

    fn take_orders(&mut self, orders: Vec<Order>) {
        for order in orders {
            match &order {
                Order::Move(outgoing) => {
                    self.attempts.push(outgoing.attempt.clone());
                    self.ordering.push((order, false));
                    continue;
                }
                Order::Repair { host, repair: Repair::Resolve(vm, how) } => {
                    self.set_copy(
                        host,
                        &VmSpec::new(vm, 4, "vmm"),
                        how.epoch,
                        how.resume.then_some(Running),
                    );
                    self.report();
                }
                _ => {}
            }
            self.leader.fleet.finished(&order, None);
        }
    }

    fn report(&mut self) {
        // Twice, so that every command that was on its way has expired.
        for _ in 0..2 {
            for (name, report) in &mut self.hosts {
                report.watermark.clock_us += 10_000_000;
                report.watermark.busy = self.booting.iter().filter(|it| it.0.host == *name).count();
            }
            deliver(&mut self.leader.fleet, &self.hosts, &self.cut_off);
        }
    }

    fn successor(&mut self, cut_off: &BTreeSet<String>) -> Leader {
        let store = self.leader.store.clone();
        let mut fleet = Fleet::new(store.clone(), StdRng::seed_from_u64(self.random.random()));
        fleet.note_time(self.now_ms);
        deliver(&mut fleet, &self.hosts, cut_off);
        Leader { fleet, store }
    }

    fn check(&mut self) {
        let mut cut_off = self.cut_off.clone();
        let same = self.successor(&cut_off).fleet;
        cut_off.extend([self.pick(&HOSTS).into(), self.pick(&HOSTS).into()]);
        let deafer = self.successor(&cut_off).fleet;
        for it in self.leader.fleet.migrations().into_iter().filter(is_final) {
            self.final_outcomes.entry(it.id).or_insert(it.failure);
        }
        [&self.leader.fleet, &same, &deafer].into_iter().for_each(|it| self.check_truth(it));
        // The orders that are being carried out die with their leader.
        if self.ordering.is_empty() {
            assert_eq!(answers(&self.leader.fleet), answers(&same), "the rebuilt leader differs");
        }
    }

    fn check_truth(&self, fleet: &Fleet) {
        assert!(
            fleet.hosts().iter().all(|it| it.used_mib <= it.capacity_mib),
            "a host is overfull"
        );
        let listed = fleet.vms();
        for name in VMS {
            let is_in_precopy = |it: &Vm| {
                let mut views = self.hosts[&it.host].migrations.iter();
                views.any(|view| {
                    (&*view.vm, view.epoch, view.phase) == (name, it.epoch, Phase::Active)
                })
            };
            let copies =
                self.hosts.values().flat_map(|it| &it.vms).filter(|it| it.spec.name == name);
            let running =
                copies.filter(|it| matches!(it.state, Running | Postcopy) || is_in_precopy(it));
            let booting =
                self.booting.iter().filter(|it| it.0.spec.name == name).map(|it| &it.0.host);
            let hosts = Vec::from_iter(running.map(|it| &it.host).chain(booting));
            assert!(hosts.len() < 2, "`{name}` runs on {hosts:?}");
            let Some(&host) = hosts.first() else { continue };
            let row = listed.iter().find(|it| it.spec.name == name).expect("a live VM is listed");
            let is_true = match row.state {
                Failed => false,
                Unknown => row.reason.as_ref().unwrap().contains(&format!("`{host}`")),
                Running | Starting if row.host != *host => {
                    // That was its last word, and no leader has heard of a later one.
                    let is_later = |it: &Migration| {
                        it.vm == name && it.epoch > row.epoch && it.phase == Phase::Completed
                    };
                    !fleet.is_reachable(&row.host) && !fleet.migrations().iter().any(is_later)
                }
                _ => true,
            };
            assert!(is_true, "it runs on `{host}`, and is listed as {row:?}");
        }
        for (&id, failure) in &self.final_outcomes {
            assert_eq!(
                fleet.migration(id).ok().filter(is_final).map(|it| it.failure).as_ref(),
                Some(failure)
            );
        }
        let lost =
            self.final_outcomes.values().flatten().filter(|it| it.vm_outcome == VmOutcome::Lost);
        assert!(fleet.rollout().unwrap().failures >= lost.count(), "a lost VM was not counted");
    }
}

fn address() -> AddHost {
    AddHost::at(([127, 0, 0, 1], 1).into())
}

fn deliver(fleet: &mut Fleet, hosts: &BTreeMap<String, Report>, cut_off: &BTreeSet<String>) {
    cut_off.iter().for_each(|name| fleet.handle_unreachable(name, "cut off"));
    let reports = hosts.values().filter(|it| !cut_off.contains(&it.host));
    reports.for_each(|report| fleet.handle_report(report.clone()));
}

fn is_final(it: &Migration) -> bool {
    it.phase.is_over() && it.failure.as_ref().is_none_or(|it| it.vm_outcome != VmOutcome::InDoubt)
}

fn answers(fleet: &Fleet) -> Vec<String> {
    let of_vm =
        |it: Vm| format!("{} is {:?} on {}: {:?}", it.spec.name, it.state, it.host, it.reason);
    let of_move = |it: Migration| {
        let (cause, vm_outcome) =
            it.failure.as_ref().map(|it| (&it.message, it.vm_outcome)).unzip();
        format!(
            "{} is {:?}, {vm_outcome:?}: {:?}",
            it.id,
            it.phase,
            cause.filter(|_| is_final(&it))
        )
    };
    let of_hosts = fleet.hosts().into_iter().map(|it| {
        let is_drained = it.drain == Some(Drain::Drained);
        format!("{} has {} VMs in {} MiB; drained: {is_drained}", it.name, it.vms, it.used_mib)
    });
    let failures = format!("{} failures", fleet.rollout().unwrap().failures);
    let of_moves = fleet.migrations().into_iter().map(of_move);
    fleet.vms().into_iter().map(of_vm).chain(of_moves).chain(of_hosts).chain([failures]).collect()
}

/// For more: `DECANT_SEEDS=20000`.
#[test]
fn a_leader_that_is_rebuilt_from_the_store_gives_the_same_true_answers() {
    let seeds = std::env::var("DECANT_SEEDS").map_or(300, |it| it.parse().unwrap_or(300));
    let fails = |&seed: &u64| {
        let run = || {
            let mut world = World::new(seed);
            for _ in 0..200 {
                world.act();
                world.check();
            }
        };
        std::panic::catch_unwind(run).is_err()
    };
    assert_eq!(Vec::from_iter((0..seeds).filter(fails)), [0; 0]);
}
