//! A rollout's dry run.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use decant_api::VmSpec;
use decant_api::agent::{Attempt, Report};
use decant_api::preparation::{PreparationGoal, StartPreparation};
use decant_api::rollout::{DryRun, Forecast, HostLoad, PlannedMove, PlannedPatch, Stage};

use super::{FleetSimulator, Work};
use crate::planner::{MOVES_OUT, Refusals};
use crate::state::{Error, Intent, Order};

/// A tick is about this fraction of one host's turn, which bounds both the error and the number of
/// plans.
const TICKS_PER_TURN: u64 = 200;
/// A plan's cost grows with the fleet. So a tick is as much longer for each so many hosts, up to
/// `MAX_STRIDE` times, and as many more moves start in it.
const HOSTS_PER_STRIDE: usize = 1000;
const MAX_STRIDE: usize = 4;
/// A year, which keeps the simulated clock from wrapping.
const MAX_PATCH_MS: u64 = 365 * 86_400_000;
/// A dry run keeps a core of the controller busy, so it must end even if its caller waits for ever.
const TIMEOUT: Duration = Duration::from_secs(600);

/// Simulates a rollout from the state that [`Fleet::at_rest`](crate::state::Fleet::at_rest) gives.
pub fn forecast(intent: Intent, reports: Vec<Report>, request: DryRun) -> Result<Forecast, Error> {
    forecast_with(intent, reports, request, Refusals::new(), |_, _| true)
}

/// The same, once hosts have refused these moves. `progress` is told, at each tick, how many hosts
/// have been patched and how many are to be. It ends the dry run by returning `false`.
pub fn forecast_with(
    intent: Intent,
    reports: Vec<Report>,
    request: DryRun,
    refusals: Refusals,
    mut progress: impl FnMut(usize, usize) -> bool,
) -> Result<Forecast, Error> {
    let DryRun { mut rollout, link_rate, patch_ms, preparation } = request;
    if link_rate < 1 << 20 || patch_ms >= rollout.policy.patch_timeout_ms.min(MAX_PATCH_MS) {
        let advice = "give a link of at least 10mbit, and a time to patch that is below the timeout and a year";
        return Err(Error::Invalid(advice.into()));
    }
    let used =
        |report: &Report| report.vms.iter().map(|vm| vm.spec.booked_mib() << 20).sum::<u64>();
    let disks = |report: &Report| {
        report.needs.iter().flat_map(|needs| &needs.disks).map(|disk| disk.mib << 20).sum::<u64>()
    };
    let most_disk_bytes = reports.iter().map(disks).max().unwrap_or(0);
    let is_prepared = preparation.is_some() || intent.hosts.values().any(|host| host.is_prepared);
    let unseeded_bytes = if is_prepared { 0 } else { most_disk_bytes };
    let drain_ms =
        (reports.iter().map(used).max().unwrap_or(0) + unseeded_bytes) / (link_rate / 1000);
    let stride = (reports.len() / HOSTS_PER_STRIDE).clamp(1, MAX_STRIDE);
    let tick_ms = (drain_ms.saturating_add(patch_ms) / TICKS_PER_TURN).max(1) * stride as u64;
    if stride > 1 {
        let moves = rollout.policy.moves_per_host.unwrap_or(MOVES_OUT);
        rollout.policy.moves_per_host = Some(moves.saturating_mul(stride));
    }

    let once = |vm: &VmSpec, _| Work { precopy_bytes: vm.booked_mib() << 20, ..Work::default() };
    let mut simulator = FleetSimulator::new(intent, reports, link_rate, once);
    simulator.fleet.refusals = refusals;
    simulator.store = None;
    if let Some(links) = rollout.policy.links_per_uplink {
        simulator.set_uplink_rate(link_rate.saturating_mul(links as u64));
    }
    // The forecast is of the time that the windows must add up to.
    simulator.fleet.check_schedule(&rollout.policy, &BTreeSet::new(), 0)?;
    // `patch_ms` stands for the hosts' steps.
    simulator.fleet.check_host_steps(&rollout.policy, &rollout.hosts)?;
    rollout.policy.host_steps = None;
    (rollout.policy.schedule, rollout.policy.patch_timeout_ms) = (None, u64::MAX);
    if let Some(terms) = preparation {
        let copying_ms = most_disk_bytes / (terms.bandwidth.min(link_rate) / 1000).max(1);
        let goal = PreparationGoal::Rollout(rollout.clone().into());
        simulator
            .prepare(StartPreparation { goal, terms }, (copying_ms / TICKS_PER_TURN).max(1))?;
    }
    let start_ms = simulator.now_ms();
    simulator.fleet.start_rollout(rollout, start_ms)?;
    let total = simulator.fleet.rollout()?.hosts.len();
    let forecast = play(simulator, tick_ms, patch_ms, |patched| progress(patched, total))?;
    Ok(Forecast { preparing_ms: preparation.map(|_| start_ms), ..forecast })
}

/// Patches each host that is handed over, until nothing is left to happen.
fn play(
    mut simulator: FleetSimulator,
    tick_ms: u64,
    patch_ms: u64,
    mut goes_on: impl FnMut(usize) -> bool,
) -> Result<Forecast, Error> {
    let mut forecast = Forecast::default();
    let mut patching: VecDeque<PlannedPatch> = VecDeque::new();
    let (started, start_ms) = (Instant::now(), simulator.now_ms());
    while started.elapsed() < TIMEOUT && goes_on(forecast.patches.len()) {
        let now_ms = simulator.now_ms() - start_ms;
        while let Some(turn) = patching.pop_front_if(|turn| turn.back_ms <= now_ms) {
            simulator.set_reachable(&turn.host, true);
            simulator.fleet.patch_done(&turn.host)?;
            forecast.duration_ms = turn.back_ms;
            forecast.patches.push(turn);
        }
        for order in simulator.tick(tick_ms) {
            match order {
                Order::Move(outgoing) => {
                    let Attempt { vm, source, destination, .. } = outgoing.attempt;
                    note_load(&mut forecast, simulator.load_of(&destination));
                    forecast.moves.push(PlannedMove {
                        at_ms: now_ms,
                        vm: vm.name,
                        source,
                        destination,
                        doubt: None,
                    });
                }
                Order::Patch { host } => {
                    simulator.power_off(&host);
                    simulator.set_kernel(&host, simulator.fleet.policy().checks.kernel.clone());
                    let back_ms = now_ms.saturating_add(patch_ms);
                    patching.push_back(PlannedPatch { host, drained_ms: now_ms, back_ms });
                }
                _ => {}
            }
        }
        let out = simulator.fleet.hosts_out();
        forecast.peak_unavailable = forecast.peak_unavailable.max(out);
        let is_judging = simulator.fleet.canaries_on_trial() > 0;
        if out == 0 && !is_judging && !simulator.is_moving() && !simulator.fleet.needs_step() {
            forecast.blocked = simulator.fleet.rollout()?.hosts;
            forecast.blocked.retain(|member| member.stage != Stage::Patched);
            return Ok(Forecast { disk_bytes: simulator.moved_disk_bytes(), ..forecast });
        }
    }
    Err(Error::Invalid("the dry run takes too long; name fewer hosts".into()))
}

/// Keeps a load if it is the highest so far, of memory or of vCPUs.
fn note_load(forecast: &mut Forecast, load: HostLoad) {
    let fill = |load: &HostLoad| load.used_mib as f64 / load.capacity_mib as f64;
    let crowding = |load: &HostLoad| f64::from(load.vcpus) / f64::from(load.processors);
    let is_counted = load.vcpus > 0 && load.processors > 0;
    if is_counted && forecast.busiest.as_ref().is_none_or(|most| crowding(&load) > crowding(most)) {
        forecast.busiest = Some(load.clone());
    }
    if forecast.fullest.as_ref().is_none_or(|most| fill(&load) > fill(most)) {
        forecast.fullest = Some(load);
    }
}
