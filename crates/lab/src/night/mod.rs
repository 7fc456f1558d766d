//! A full-size patch night, simulated: the controller's real state machine and planner, against
//! modelled hosts.

mod bounds;
pub mod calibration;
mod churn;
mod draw;
mod model;
mod phases;
mod predict;
mod report;
mod scenario;
mod site;
mod spare;

use std::collections::{BTreeMap, HashMap, HashSet};

use decant_api::agent::Attempt;
use decant_api::preparation::{PreparationGoal, StartPreparation};
use decant_api::rollout::{Stage, StartRollout, State};
use decant_api::{Parameters, Phase, VmSpec, VmState};
use decant_fleet::simulator::FleetSimulator;
use decant_fleet::state::Order;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::draw::{Generator, generator};
use crate::progress::progress;
use crate::workload::Invalid;
use churn::Churn;
pub use phases::{Phases, Quantiles};
pub use predict::predict;
pub use report::Report;
pub use scenario::Settings;
use scenario::{Fault, HOUR_MS, MINUTE_MS, Scenario, TICK_MS};
pub use spare::SpareMinutes;

/// Where links drop out, each does about this often,
const BLIP_EVERY_MS: f64 = 2.0 * HOUR_MS;
/// for up to this long, which is within the default postcopy timeout.
const LONGEST_BLIP_MS: u64 = 20_000;
/// After this much silence, the engine gives a precopy up.
const PRECOPY_PATIENCE_MS: u64 = 10_000;
/// From the leader's death until the next one gives orders. A real one is held to this too.
const TAKEOVER_MS: u64 = 10_000;
/// The leader dies once the number of moves under way has reached no new high for this long.
const PEAK_MS: u64 = 10_000;
/// The spare capacity is accounted for at every so many ticks.
const ACCOUNTING_TICKS: u64 = 5;
/// While disks are copied ahead, a host waits up to this long between two seeds.
const PREPARING_TICK_MS: u64 = 5000;
const PROGRESS_MS: u64 = 10 * MINUTE_MS;
const GIVE_UP_HOURS: f64 = 24.0;

/// What is in store.
enum Event {
    Fault(Fault),
    PrecopiesFail(String),
    PostcopiesFail(String),
    LinkReturns(String),
    Boots(String),
    LeaderIsElected,
}

struct Night {
    scenario: Scenario,
    tick_ms: u64,
    simulator: FleetSimulator<'static>,
    churn: Churn,
    hosts: Vec<String>,
    random: Generator,
    agenda: BTreeMap<u64, Vec<Event>>,
    /// Hosts that are down, and from when each counts as lost.
    switched_off: HashMap<String, u64>,
    /// The VMs that must run at the end.
    alive: HashSet<String>,
    /// The most moves that have been under way, and when.
    peak: (usize, u64),
    /// When the disks had been copied ahead, and the rollout began.
    prepared_ms: u64,
    /// When the canaries had passed, which starts the clock.
    start_ms: Option<u64>,
    /// The time for which each host's link has carried the moves that left it, once the clock ran.
    sending_s: HashMap<String, f64>,
    loads: site::Loads,
    moves: usize,
    postcopy_ms: u64,
    report: Report,
}

/// Simulates a rollout over a fleet that is drawn at random.
pub fn simulate(settings: &Settings) -> Result<Report, Invalid> {
    let mut random = generator([settings.seed]);
    play(Scenario::draw(settings, &mut random)?, random, settings.seed)
}

fn play(scenario: Scenario, random: Generator, seed: u64) -> Result<Report, Invalid> {
    let Scenario { ref machines, costs, ref policy, .. } = scenario;
    let (mut simulator, loads) = site::stage(machines, costs);
    scenario.uplink_rate.inspect(|&rate| simulator.set_uplink_rate(rate as u64));
    let rollout = StartRollout { policy: policy.clone(), ..StartRollout::default() };
    if costs.is_prepared {
        let goal = PreparationGoal::Rollout(rollout.clone().into());
        simulator
            .prepare(StartPreparation { goal, terms: scenario.terms }, PREPARING_TICK_MS)
            .map_err(Invalid::new)?;
    }
    let prepared_ms = simulator.now_ms();
    simulator.fleet.start_rollout(rollout, prepared_ms).map_err(Invalid::new)?;
    let alive: HashSet<_> = loads.borrow().keys().cloned().collect();
    let vms = alive.len();
    let floor_minutes = scenario.floor_ms.map(minutes);
    let preparing_minutes = costs.is_prepared.then(|| minutes(prepared_ms));
    let report = Report { simulation: true, floor_minutes, preparing_minutes, ..Report::default() };
    let mut night = Night {
        tick_ms: scenario.tick_ms,
        simulator,
        prepared_ms,
        start_ms: None,
        sending_s: HashMap::new(),
        loads: loads.clone(),
        churn: Churn::new(
            prepared_ms,
            vms as f64 * scenario.churn / HOUR_MS,
            loads,
            generator([seed, 1]),
        ),
        hosts: machines.iter().map(|machine| machine.name.clone()).collect(),
        scenario,
        random,
        agenda: BTreeMap::new(),
        switched_off: HashMap::new(),
        alive,
        peak: (0, 0),
        moves: 0,
        postcopy_ms: 0,
        report,
    };
    while night.goes_on() {
        night.tick();
    }
    Ok(night.finish(vms))
}

fn minutes(ms: u64) -> f64 {
    ms as f64 / MINUTE_MS as f64
}

impl Night {
    fn goes_on(&self) -> bool {
        let running = self.simulator.fleet.rollout_state() == Some(&State::Running);
        running && ((self.simulator.now_ms() - self.prepared_ms) as f64) < GIVE_UP_HOURS * HOUR_MS
    }

    fn tick(&mut self) {
        let now_ms = self.simulator.now_ms();
        if self.start_ms.is_none() && self.simulator.fleet.canaries_left() == 0 {
            self.start_ms = Some(now_ms);
            for (in_ms, fault) in std::mem::take(&mut self.scenario.faults) {
                self.schedule(in_ms, Event::Fault(fault));
            }
        }
        let later = self.agenda.split_off(&(now_ms + 1));
        for event in std::mem::replace(&mut self.agenda, later).into_values().flatten() {
            self.happen(event);
        }
        let chance = self.hosts.len() as f64 * self.tick_ms as f64 / BLIP_EVERY_MS;
        if self.scenario.has_blips
            && self.start_ms.is_some()
            && self.random.random_bool(chance.min(1.0))
        {
            let host = self.hosts.choose(&mut self.random).expect("there are hosts").clone();
            let length_ms = self.random.random_range(TICK_MS..=LONGEST_BLIP_MS);
            self.cut_off(host, length_ms);
        }
        self.churn.catch_up(&mut self.simulator, &self.hosts, &mut self.alive);
        for order in self.simulator.tick(self.tick_ms) {
            match order {
                Order::Move(it) => self.count_move(&it.attempt),
                Order::Patch { host } => self.patch(host),
                _ => {}
            }
        }
        if let Some(start_ms) = self.start_ms {
            self.kill_leader_at_peak(now_ms);
            self.account(now_ms - start_ms);
        }
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Fault(Fault::HostDies) => self.kill_host(),
            Event::Fault(Fault::RackIsCut(hosts)) => {
                hosts.into_iter().for_each(|host| self.cut_off(host, MINUTE_MS))
            }
            Event::PrecopiesFail(host) => self.simulator.break_precopies(&host),
            Event::PostcopiesFail(host) => self.simulator.break_postcopies(&host),
            Event::LinkReturns(host) => {
                self.simulator.set_reachable(&host, !self.switched_off.contains_key(&host))
            }
            // Whoever patched the host keeps trying to say so.
            Event::Boots(_) if !self.simulator.has_leader() => self.schedule(self.tick_ms, event),
            Event::Boots(host) => {
                self.switched_off.remove(&host);
                self.simulator.set_reachable(&host, true);
                self.simulator.fleet.patch_done(&host).expect("it is back within the timeout");
            }
            Event::LeaderIsElected => self.simulator.elect_leader(),
        }
    }

    fn cut_off(&mut self, host: String, length_ms: u64) {
        self.simulator.set_reachable(&host, false);
        if length_ms > PRECOPY_PATIENCE_MS {
            self.schedule(PRECOPY_PATIENCE_MS, Event::PrecopiesFail(host.clone()));
        }
        self.schedule(length_ms, Event::LinkReturns(host));
        self.report.blips += 1;
    }

    /// The VMs that run on the host die, and those in postcopy from it. One in precopy to it lives.
    fn kill_host(&mut self) {
        let in_use = self.hosts.iter().filter(|host| !self.simulator.copies_on(host).is_empty());
        let host = in_use.choose(&mut self.random).expect("some host has VMs").clone();
        let copies = self.simulator.copies_on(&host).iter();
        for copy in copies.filter(|copy| copy.state != VmState::Incoming) {
            self.report.vms_died_with_hosts += usize::from(self.alive.remove(&copy.spec.name));
        }
        self.simulator.power_off(&host);
        self.schedule(PRECOPY_PATIENCE_MS, Event::PrecopiesFail(host.clone()));
        self.schedule(
            Parameters::default().postcopy_timeout_ms.expect("the default is finite"),
            Event::PostcopiesFail(host.clone()),
        );
        self.switched_off.insert(host, self.simulator.now_ms());
    }

    fn kill_leader_at_peak(&mut self, now_ms: u64) {
        let moves = self.simulator.moves().len();
        if moves > self.peak.0 {
            self.peak = (moves, now_ms);
        } else if now_ms >= self.peak.1 + PEAK_MS && std::mem::take(&mut self.scenario.kills_leader)
        {
            self.simulator.kill_leader();
            self.report.moves_at_leaders_death = Some(moves);
            self.schedule(TAKEOVER_MS, Event::LeaderIsElected);
        }
    }

    fn count_move(&mut self, Attempt { vm, source, destination, .. }: &Attempt) {
        let VmSpec { name, anti_affinity_group, .. } = vm;
        let costs = self.scenario.costs;
        let load = &self.loads.borrow()[name];
        let work = load.work(costs);
        *self.sending_s.entry(source.clone()).or_default() +=
            ((work.precopy_bytes + work.postcopy_bytes) as f64 + costs.disk_bytes(load))
                / costs.link_rate;
        let mut others =
            self.simulator.copies_on(destination).iter().filter(|it| it.spec.name != *name);
        let is_breach = anti_affinity_group.is_some()
            && others.any(|it| it.spec.anti_affinity_group == *anti_affinity_group);
        self.report.anti_affinity_breaches += usize::from(is_breach);
        self.moves += 1;
    }

    /// Takes the controller at its word: whatever is still on the host dies.
    fn patch(&mut self, host: String) {
        self.simulator.power_off(&host);
        if !(self.start_ms.is_some() && self.scenario.never_return.contains(&host)) {
            self.schedule(self.scenario.patch_ms, Event::Boots(host.clone()));
        }
        let due_ms = self.simulator.now_ms() + self.scenario.patch_ms;
        self.switched_off.insert(host, due_ms);
    }

    fn schedule(&mut self, in_ms: u64, event: Event) {
        self.agenda.entry(self.simulator.now_ms() + in_ms).or_default().push(event);
    }

    /// `clock_ms` counts from the end of the canaries.
    fn account(&mut self, clock_ms: u64) {
        let now_ms = self.simulator.now_ms();
        let out = self.simulator.fleet.hosts_out();
        self.report.most_out = self.report.most_out.max(out);
        let in_postcopy = self.simulator.moves().filter(|it| it.phase == Phase::PostcopyActive);
        self.postcopy_ms += in_postcopy.count() as u64 * self.tick_ms;
        let interval_ms = ACCOUNTING_TICKS * self.tick_ms;
        if clock_ms.is_multiple_of(interval_ms) {
            let is_lost = |host: &str| self.switched_off.get(host).is_some_and(|&it| now_ms > it);
            let capacity_mib = self.scenario.machines[0].capacity_mib;
            let spare = &mut self.report.spare_minutes;
            spare.add(minutes(interval_ms), &self.simulator, capacity_mib, is_lost);
        }
        if clock_ms.is_multiple_of(PROGRESS_MS) {
            let (minutes, moves) = (minutes(clock_ms), self.moves);
            progress(format_args!("after {minutes:.0} min and {moves} moves, {out} hosts are out"));
        }
    }

    fn finish(self, vms: usize) -> Report {
        let rollout = self.simulator.fleet.rollout().expect("it was started");
        let mut report = self.report;
        for host in &rollout.hosts {
            let is_patched = host.stage == Stage::Patched;
            report.hosts_patched += usize::from(is_patched);
            report.hosts_failed += usize::from(matches!(host.stage, Stage::Failed { .. }));
            report.hosts_left +=
                usize::from(!is_patched && !self.switched_off.contains_key(&host.name));
        }
        let mut copies = HashMap::<_, usize>::new();
        let runs = |state| matches!(state, VmState::Running | VmState::Leaving);
        for copy in self.simulator.copies().filter(|copy| runs(copy.state)) {
            *copies.entry(&copy.spec.name).or_default() += 1;
        }
        let vms_lost = self.alive.iter().filter(|name| copies.get(name) != Some(&1)).count();
        let wrongs = [vms_lost, report.hosts_left, report.anti_affinity_breaches];
        let refusals = [self.simulator.refused_moves(), self.churn.refused];
        let start_ms = self.start_ms.unwrap_or(0);
        let clock_ms = self.simulator.now_ms() - start_ms;
        let used_mib: u64 = self.scenario.machines.iter().map(site::Machine::used_mib).sum();
        let disk_bytes = (used_mib << 20) as f64 * self.scenario.costs.disk_share;
        let phases = Phases::of(&rollout.hosts, start_ms, &self.sending_s);
        Report {
            ok: rollout.state == State::Finished && wrongs == [0; 3] && refusals == [0; 2],
            minutes: phases.back.last,
            end_minutes: minutes(clock_ms),
            canary_minutes: minutes(start_ms.saturating_sub(self.prepared_ms)),
            moved_disk_share: (disk_bytes > 0.0)
                .then(|| self.simulator.moved_disk_bytes() as f64 / disk_bytes),
            phases,
            moves_per_vm: self.moves as f64 / vms as f64,
            refused_moves: self.simulator.refused_moves(),
            vms_lost,
            vms_created: self.churn.created,
            refused_creations: self.churn.refused,
            mean_in_postcopy: self.postcopy_ms as f64 / clock_ms as f64,
            slowest_step_ms: self.simulator.slowest_step().as_secs_f64() * 1e3,
            ..report
        }
    }
}
