//! A real [`Fleet`], run on a simulated clock against a model of its hosts.
//!
//! A dry run uses it to find the plan and its length. The lab's simulated night adds busy guests
//! and failures.

mod agent;
#[cfg(test)]
mod drain_tests;
mod forecast;
#[cfg(test)]
mod history_tests;
mod hosts;
mod links;
#[cfg(test)]
mod network_tests;
#[cfg(test)]
mod placement_tests;
#[cfg(test)]
mod preparation_tests;
#[cfg(test)]
mod rebalance_tests;
mod seeds;
#[cfg(test)]
mod shutdown_tests;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod trial_tests;
#[cfg(test)]
mod unattended_tests;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use decant_api::agent::{MemoryStats, Report};
use decant_api::controller::StartVm;
use decant_api::preparation::{SeedCounts, StartPreparation};
use decant_api::rollout::HostLoad;
use decant_api::traits::{DomainNeeds, TraitKind};
use decant_api::{Migration, Phase, Vm, VmSpec, VmState};
use rand::{SeedableRng, rngs::StdRng};

use crate::state::{self, Fleet, Intent, Order, Repair};
use agent::{Agent, Message};
pub use forecast::{forecast, forecast_with};
use hosts::Hosts;
pub use links::{DiskCosts, Work};

/// When nothing changes, the fleet is given a step this often, or after this many short ticks.
const IDLE_STEP_MS: u64 = 5_000;
const IDLE_STEP_TICKS: u64 = 25;

const SILENCE: &str = "it is off, or cut off";

fn has_uuid(copy: &Vm, uuid: &str) -> bool {
    copy.spec.domain().is_some_and(|it| it.uuid == uuid)
}

/// A controller and its simulated hosts.
pub struct FleetSimulator<'a> {
    /// The controller. Its store never fails, and takes no time.
    pub fleet: Fleet,
    hosts: Hosts<'a>,
    /// What the controller has saved. A dry run, which loses no leader, keeps none.
    store: Option<Intent>,
    has_leader: bool,
    /// The domains that the controller has shut down.
    shut_down: Vec<Vm>,
    refused_moves: usize,
    now_ms: u64,
    stepped_ms: u64,
    slowest_step: Duration,
}

impl<'a> FleetSimulator<'a> {
    /// Each report is a host that is up. `link_rate` is in bytes a second, and `work` says what a
    /// VM's move takes at a rate.
    pub fn new(
        intent: Intent,
        reports: Vec<Report>,
        link_rate: u64,
        work: impl Fn(&VmSpec, u64) -> Work + 'a,
    ) -> Self {
        let mut this = Self {
            hosts: Hosts::new(&intent, reports, link_rate, Box::new(work)),
            fleet: Fleet::new(Intent::default(), StdRng::seed_from_u64(0)),
            store: Some(intent),
            has_leader: false,
            shut_down: Vec::new(),
            refused_moves: 0,
            now_ms: 0,
            stepped_ms: 0,
            slowest_step: Duration::ZERO,
        };
        this.elect_leader();
        this
    }

    /// The time since the start.
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// Lets the controller act, and then time pass. Returns its orders. The moves among them have
    /// been started, but the caller must do the patching.
    pub fn tick(&mut self, ms: u64) -> Vec<Order> {
        let orders = if self.has_leader { self.step(ms) } else { Vec::new() };
        let mut refusals = Vec::new();
        for order in &orders {
            refusals.push(match order {
                Order::Move(outgoing) => self.hosts.start(&outgoing.attempt).err(),
                Order::Seed(outgoing) => self.hosts.order_seed(&outgoing.order).err(),
                Order::DropSeed { host, vm } => {
                    self.hosts.drop_seed(host, vm);
                    None
                }
                Order::Repair { repair: Repair::Cancel(id), .. } => {
                    self.hosts.cancel(*id);
                    None
                }
                Order::Repair { repair: Repair::ShutDown(uuid), .. } => {
                    self.shut_down_domain(uuid);
                    None
                }
                Order::Repair { repair: Repair::Start(uuid), .. } => {
                    self.start_domain(uuid);
                    None
                }
                _ => None,
            });
        }
        let refused = orders.iter().zip(&refusals).filter(|(_, refusal)| refusal.is_some());
        self.refused_moves += refused.filter(|(order, _)| matches!(order, Order::Move(_))).count();
        self.hosts.pass(ms);
        self.now_ms += ms;
        self.deliver_reports();
        for (order, refusal) in orders.iter().zip(refusals) {
            // These repairs are not modelled. Called done, they would be ordered again at every tick.
            if !matches!(
                order,
                Order::Repair { repair: Repair::Resolve(..) | Repair::Tidy(..), .. }
            ) {
                self.fleet.finished(order, refusal);
            }
        }
        orders
    }

    /// Starts a preparation, and lets time pass until no seed is left to copy.
    pub fn prepare(&mut self, request: StartPreparation, tick_ms: u64) -> Result<(), state::Error> {
        self.fleet.note_time(self.now_ms);
        self.fleet.prepare(request)?;
        let is_copying = |counts: SeedCounts| counts.copying + counts.queued > 0;
        while is_copying(self.fleet.preparation()?.counts) {
            self.tick(tick_ms);
        }
        Ok(())
    }

    fn shut_down_domain(&mut self, uuid: &str) {
        let Some(copy) = self.copies().find(|it| has_uuid(it, uuid)).cloned() else { return };
        self.hosts.agent(&copy.host).remove(&copy.spec.name);
        self.shut_down.push(copy);
    }

    fn start_domain(&mut self, uuid: &str) {
        for copy in self.shut_down.extract_if(.., |it| has_uuid(it, uuid)) {
            let host = copy.host.clone();
            self.hosts.agent(&host).add(
                Vm { epoch: self.now_ms, ..copy },
                None,
                &DomainNeeds::default(),
            );
        }
    }

    /// Plans at most once. A handover needs no plan, only saves and fresh reports. Those take no
    /// time here, and nor do checks, which pass.
    fn step(&mut self, tick_ms: u64) -> Vec<Order> {
        let idle_step_ms = IDLE_STEP_MS.min(tick_ms * IDLE_STEP_TICKS);
        if !self.fleet.needs_step() && self.now_ms < self.stepped_ms + idle_step_ms {
            return Vec::new();
        }
        let started = Instant::now();
        let mut orders = self.fleet.step(self.now_ms);
        (self.stepped_ms, self.slowest_step) =
            (self.now_ms, self.slowest_step.max(started.elapsed()));
        loop {
            let refreshes = orders
                .extract_if(.., |it| matches!(it, Order::Refresh { .. } | Order::Check { .. }));
            let refreshed = refreshes.map(|order| self.fleet.finished(&order, None)).count();
            let (changes, count) = self.fleet.take_changes();
            if refreshed == 0 && changes.is_empty() {
                return orders;
            }
            if let Some(store) = &mut self.store {
                changes.into_iter().for_each(|change| store.apply(change));
            }
            self.fleet.handle_saved(count);
            orders.extend(self.fleet.advance_rollout(self.now_ms));
        }
    }

    /// The controller dies, with all that it has not saved. Moves go on. Until
    /// [the next is elected](Self::elect_leader), nothing may be asked of [`Self::fleet`].
    pub fn kill_leader(&mut self) {
        self.has_leader = false;
    }

    /// A new controller reads the store, and hears every host or fails to.
    pub fn elect_leader(&mut self) {
        let intent = self.store.clone().expect("only a dry run has no store");
        let mut silent = BTreeSet::from_iter(intent.hosts.keys().cloned());
        (self.fleet, self.has_leader) =
            (Fleet::new(intent, StdRng::seed_from_u64(self.now_ms)), true);
        self.fleet.note_time(self.now_ms);
        for agent in &mut self.hosts.agents {
            agent.reconnect();
            if agent.is_reachable {
                silent.remove(&agent.report.host);
            }
        }
        silent.iter().for_each(|name| self.fleet.handle_unreachable(name, SILENCE));
        self.deliver_reports();
    }

    /// Whether a controller leads.
    pub fn has_leader(&self) -> bool {
        self.has_leader
    }

    /// Boots a VM where the controller puts it. As with `host-model`, it then needs every feature of
    /// that host's CPU.
    pub fn start_vm(&mut self, spec: VmSpec, stats: MemoryStats) -> Result<(), state::Error> {
        let boot = self.fleet.start_vm(StartVm { spec, host: None })?;
        let (agent, mut needs) = (self.hosts.agent(&boot.host), DomainNeeds::default());
        let cpu = agent.report.traits.iter().filter_map(|it| it.0.get(&TraitKind::CpuFeature));
        cpu.for_each(|features| needs.add(&boot.spec.name, TraitKind::CpuFeature, features));
        let (spec, host) = (boot.spec.clone(), boot.host.clone());
        let copy = Vm { spec, host, epoch: self.now_ms, state: VmState::Running, reason: None };
        agent.add(copy, Some(stats), &needs);
        self.deliver_reports();
        self.fleet.booted(&boot);
        Ok(())
    }

    /// Has a domain's owner shut it off. It must not be moving.
    pub fn shut_off(&mut self, host: &str, vm: &str) {
        self.hosts.agent(host).remove(vm);
        self.deliver_reports();
    }

    /// Cuts a host off from the controller and its peers, or reconnects it. Its migrations stand
    /// still meanwhile.
    pub fn set_reachable(&mut self, host: &str, reachable: bool) {
        let agent = self.hosts.agent(host);
        agent.is_reachable = reachable;
        agent.reconnect();
        if !reachable {
            self.fleet.handle_unreachable(host, SILENCE);
        }
        self.deliver_reports();
    }

    /// Gives a host's link another rate. The controller is not told.
    pub fn set_link_rate(&mut self, host: &str, rate: u64) {
        let index = self.hosts.index(host);
        self.hosts.links.rates[index] = rate;
    }

    /// Limits what each rack can send to the others, and receive from them. The controller is not told.
    pub fn set_uplink_rate(&mut self, rate: u64) {
        self.hosts.links.uplink_rate = Some(rate);
    }

    /// Says what copying local disks costs. By default they cross the link once, and seeds are never stale.
    pub fn set_disk_costs(&mut self, costs: DiskCosts) {
        self.hosts.disk_costs = costs;
    }

    /// The data of local disks that moves have had to send, since no seed had it.
    pub fn moved_disk_bytes(&self) -> u64 {
        self.hosts.moved_disk_bytes
    }

    /// Fails a host's migrations that are still in precopy.
    pub fn break_precopies(&mut self, host: &str) {
        self.hosts.break_moves(host, Phase::Active);
    }

    /// Fails a host's migrations that are in postcopy. Their VMs die.
    pub fn break_postcopies(&mut self, host: &str) {
        self.hosts.break_moves(host, Phase::PostcopyActive);
    }

    /// Switches a host off until it is made reachable again, freshly booted. Its VMs die.
    pub fn power_off(&mut self, host: &str) {
        self.set_reachable(host, false);
        self.hosts.agent(host).reboot();
    }

    /// Gives a host that is switched off the kernel that it will boot.
    pub fn set_kernel(&mut self, host: &str, kernel: Option<String>) {
        self.hosts.agent(host).report.kernel = kernel;
    }

    /// The longest wall-clock time that a step of the controller has taken.
    pub fn slowest_step(&self) -> Duration {
        self.slowest_step
    }

    /// Whether any migration is under way.
    pub fn is_moving(&self) -> bool {
        self.moves().len() > 0
    }

    /// The migrations under way.
    pub fn moves(&self) -> impl ExactSizeIterator<Item = &Migration> {
        self.hosts.moves()
    }

    /// How many moves were ordered to a host where the VM cannot run.
    pub fn refused_moves(&self) -> usize {
        self.refused_moves
    }

    /// Every copy on every host, whatever the controller believes.
    pub fn copies(&self) -> impl Iterator<Item = &Vm> {
        self.hosts.agents.iter().flat_map(|agent| &agent.report.vms)
    }

    /// The same of one host.
    pub fn copies_on(&self, host: &str) -> &[Vm] {
        &self.hosts.agents[self.hosts.index(host)].report.vms
    }

    /// What a host carries, with the VMs that are on their way to it.
    pub fn load_of(&self, host: &str) -> HostLoad {
        let Report { vms, capacity_mib, needs, traits, .. } =
            &self.hosts.agents[self.hosts.index(host)].report;
        let processors = traits.as_ref().and_then(|traits| traits.0.get(&TraitKind::Processor));
        HostLoad {
            host: host.into(),
            vms: vms.len(),
            used_mib: vms.iter().map(|vm| vm.spec.booked_mib()).sum(),
            capacity_mib: *capacity_mib,
            vcpus: needs
                .iter()
                .flat_map(|needs| needs.vcpus.values())
                .copied()
                .map(u32::from)
                .sum(),
            processors: processors.map_or(0, |all| all.len() as u32),
        }
    }

    fn deliver_reports(&mut self) {
        let agents = self.hosts.agents.iter_mut().filter(|_| self.has_leader);
        for message in agents.filter_map(Agent::take_message) {
            match message {
                Message::Whole(report) => self.fleet.handle_report(report),
                Message::Delta(delta) => self.fleet.handle_delta(delta),
            }
        }
    }
}
