//! A full-size patch night, simulated: the controller's real state machine and planner, against
//! modelled hosts.

mod draw;
mod model;
mod spare;

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::time::Duration;

use decant_api::VmState;
use decant_api::rollout::{Stage, StartRollout, State};
use decant_fleet::simulator::FleetSimulator;
use decant_fleet::state::Order;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::Serialize;

use crate::draw::{Generator, generator};
use crate::workload::Invalid;
pub use model::predict;
use model::{LINK_RATE, Machine};
pub use spare::SpareHours;

const PATCH_MS: u64 = 15 * 60_000;
const NEVER_RETURNS: f64 = 0.02;
/// Each host's link drops out about this often,
const BLIP_EVERY_MS: f64 = 2.0 * HOUR_MS;
/// for up to this long, which is within the default postcopy timeout.
const LONGEST_BLIP_MS: u64 = 20_000;
/// After this much silence, the engine gives a precopy up.
const PRECOPY_PATIENCE_MS: u64 = 10_000;
/// The controller answers news this much later. A real one is faster.
const TICK_MS: u64 = 1000;
/// The spare capacity is accounted for this often.
const ACCOUNTING_MS: u64 = 10_000;
const HOUR_MS: f64 = 3.6e6;
const GIVE_UP_HOURS: f64 = 24.0;

/// How a simulated night went.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Every host had its turn, and no VM was lost.
    pub ok: bool,
    /// Always true: no page was really moved.
    pub simulation: bool,
    /// Until the last host was back, or given up on.
    pub hours: f64,
    /// With perfect packing, idle guests, no failure, and each VM moved once.
    pub lower_bound_hours: f64,
    /// Where `hours` went.
    pub spare_hours: SpareHours,
    /// Moves started, failed ones too, for each VM.
    pub moves_per_vm: f64,
    /// VMs that do not run, exactly once, at the end.
    pub vms_lost: usize,
    /// Hosts that are back in service.
    pub hosts_patched: usize,
    /// Hosts that never came back.
    pub hosts_failed: usize,
    /// The most hosts out of service at once.
    pub most_out: usize,
    /// Links that dropped out.
    pub blips: usize,
    /// The longest that one step of the controller really took.
    pub slowest_step_ms: f64,
}

/// What is in store for a host.
enum Event {
    PrecopiesFail,
    LinkReturns,
    Boots,
}

struct Night {
    simulator: FleetSimulator<'static>,
    hosts: Vec<String>,
    random: Generator,
    agenda: BTreeMap<u64, Vec<(String, Event)>>,
    /// Hosts that are down, and since when.
    switched_off: HashMap<String, u64>,
    moves: usize,
    report: Report,
}

/// Simulates a rollout, with the default policy, over a fleet drawn from `seed`.
pub fn simulate(hosts: usize, link_share: f64, seed: u64) -> Result<Report, Invalid> {
    if !(0.01..=1.0).contains(&link_share) {
        return Err(Invalid::new("`--link-share` must be from 0.01 to 1"));
    }
    let (mut random, link_rate) = (generator([seed]), LINK_RATE * link_share);
    let machines = draw::machines(hosts, &mut random);
    let mut night = Night {
        simulator: model::stage(&machines, link_rate),
        hosts: machines.iter().map(|machine| machine.name.clone()).collect(),
        random,
        agenda: BTreeMap::new(),
        switched_off: HashMap::new(),
        moves: 0,
        report: Report {
            lower_bound_hours: lower_bound_hours(&machines, link_rate),
            ..Report::default()
        },
    };
    night.simulator.fleet.start_rollout(StartRollout::default(), 0).map_err(Invalid::new)?;
    while night.goes_on() {
        night.tick();
    }
    Ok(night.finish(machines.iter().map(|machine| machine.vms.len()).sum()))
}

impl Night {
    fn goes_on(&self) -> bool {
        let running = self.simulator.fleet.rollout_state() == Some(&State::Running);
        running && (self.simulator.now_ms() as f64) < GIVE_UP_HOURS * HOUR_MS
    }

    fn tick(&mut self) {
        let now_ms = self.simulator.now_ms();
        let later = self.agenda.split_off(&(now_ms + 1));
        for (host, event) in std::mem::replace(&mut self.agenda, later).into_values().flatten() {
            self.happen(&host, event);
        }
        let chance = self.hosts.len() as f64 * TICK_MS as f64 / BLIP_EVERY_MS;
        if self.random.random_bool(chance.min(1.0)) {
            self.blip();
        }
        for order in self.simulator.tick(TICK_MS) {
            match order {
                Order::Move(_) => self.moves += 1,
                Order::Patch { host } => self.patch(host),
                Order::Repair { .. } | Order::Refresh { .. } => {}
            }
        }
        self.report.most_out = self.report.most_out.max(self.simulator.fleet.hosts_out());
        if now_ms.is_multiple_of(ACCOUNTING_MS) {
            let is_overdue =
                |host: &str| self.switched_off.get(host).is_some_and(|off| now_ms > off + PATCH_MS);
            let hours = ACCOUNTING_MS as f64 / HOUR_MS;
            self.report.spare_hours.add(hours, &self.simulator, draw::CAPACITY_MIB, is_overdue);
        }
    }

    fn happen(&mut self, host: &str, event: Event) {
        match event {
            Event::PrecopiesFail => self.simulator.break_precopies(host),
            Event::LinkReturns => {
                self.simulator.set_reachable(host, !self.switched_off.contains_key(host))
            }
            Event::Boots => {
                self.switched_off.remove(host);
                self.simulator.set_reachable(host, true);
                self.simulator.fleet.patch_done(host).expect("it is back within the timeout");
            }
        }
    }

    fn blip(&mut self) {
        let host = self.hosts.choose(&mut self.random).expect("there are hosts").clone();
        let length_ms = self.random.random_range(TICK_MS..=LONGEST_BLIP_MS);
        self.simulator.set_reachable(&host, false);
        if length_ms > PRECOPY_PATIENCE_MS {
            self.schedule(PRECOPY_PATIENCE_MS, &host, Event::PrecopiesFail);
        }
        self.schedule(length_ms, &host, Event::LinkReturns);
        self.report.blips += 1;
    }

    /// Takes the controller at its word: whatever is still on the host dies.
    fn patch(&mut self, host: String) {
        self.simulator.power_off(&host);
        if !self.random.random_bool(NEVER_RETURNS) {
            self.schedule(PATCH_MS, &host, Event::Boots);
        }
        self.switched_off.insert(host, self.simulator.now_ms());
    }

    fn schedule(&mut self, in_ms: u64, host: &str, event: Event) {
        self.agenda.entry(self.simulator.now_ms() + in_ms).or_default().push((host.into(), event));
    }

    fn finish(self, vms: usize) -> Report {
        let rollout = self.simulator.fleet.rollout().expect("it was started");
        let count = |wanted: fn(&Stage) -> bool| {
            rollout.hosts.iter().filter(|it| wanted(&it.stage)).count()
        };
        let mut copies = BTreeMap::<_, usize>::new();
        let runs = |state| matches!(state, VmState::Running | VmState::Leaving);
        for copy in self.simulator.copies().filter(|copy| runs(copy.state)) {
            *copies.entry(&copy.spec.name).or_default() += 1;
        }
        let vms_lost = vms - copies.values().filter(|&&count| count == 1).count();
        Report {
            ok: rollout.state == State::Finished && vms_lost == 0,
            simulation: true,
            hours: self.simulator.now_ms() as f64 / HOUR_MS,
            moves_per_vm: self.moves as f64 / vms as f64,
            vms_lost,
            hosts_patched: count(|stage| *stage == Stage::Patched),
            hosts_failed: count(|stage| matches!(stage, Stage::Failed { .. })),
            slowest_step_ms: self
                .simulator
                .slowest_step()
                .div_duration_f64(Duration::from_millis(1)),
            ..self.report
        }
    }
}

/// A host's capacity is lost to the fleet while it patches, and what its VMs take is needed twice
/// while they cross.
///
/// Both come out of the spare capacity, so the night is at least their sum, in byte-seconds, over
/// that. A draining host takes no VMs, so the room that its departed VMs leave is idle too: on
/// average, it is out by half.
fn lower_bound_hours(machines: &[Machine], link_rate: f64) -> f64 {
    let used = |it: &Machine| it.vms.iter().map(|vm| (vm.1 << 20) as f64).sum::<f64>();
    let capacity = |it: &Machine| (it.capacity_mib << 20) as f64;
    let spare: f64 = machines.iter().map(|it| capacity(it) - used(it)).sum();
    let cost =
        |it: &Machine| capacity(it) * PATCH_MS as f64 / 1e3 + used(it) / 2.0 * used(it) / link_rate;
    machines.iter().map(cost).sum::<f64>() / spare / 3600.0
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { hours, lower_bound_hours, moves_per_vm, vms_lost, blips, .. } = self;
        let Self { hosts_patched, hosts_failed, most_out, slowest_step_ms, .. } = self;
        writeln!(
            f,
            "This is a simulation: the real controller, with modelled hosts and migrations."
        )?;
        writeln!(f, "night         {hours:.2} h (lower bound {lower_bound_hours:.2} h)")?;
        writeln!(
            f,
            "hosts         {hosts_patched} patched, {hosts_failed} never returned, at most {most_out} out"
        )?;
        writeln!(f, "spare room    {}", self.spare_hours)?;
        writeln!(f, "moves a VM    {moves_per_vm:.3}")?;
        writeln!(f, "VMs lost      {vms_lost}, through {blips} link blips")?;
        writeln!(f, "slowest step  {slowest_step_ms:.1} ms")?;
        write!(f, "{}", if self.ok { "ok" } else { "NOT OK" })
    }
}
