//! A rollout's dry run.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use decant_api::VmSpec;
use decant_api::agent::{Attempt, Report};
use decant_api::rollout::{DryRun, Forecast, PlannedMove, PlannedPatch, Stage};

use super::{FleetSimulator, Work};
use crate::planner::Refusals;
use crate::state::{Error, Intent, Order};

/// A tick is about this fraction of one host's turn, which bounds both the error and the number of
/// plans.
const TICKS_PER_TURN: u64 = 200;
/// A year, which keeps the simulated clock from wrapping.
const MAX_PATCH_MS: u64 = 365 * 86_400_000;
/// A dry run cannot be cancelled, and its caller has gone by then.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Simulates a rollout from the state that [`Fleet::at_rest`](crate::state::Fleet::at_rest) gives.
pub fn forecast(intent: Intent, reports: Vec<Report>, request: DryRun) -> Result<Forecast, Error> {
    forecast_with(intent, reports, request, Refusals::new())
}

/// The same, once hosts have refused these moves.
pub fn forecast_with(
    intent: Intent,
    reports: Vec<Report>,
    request: DryRun,
    refusals: Refusals,
) -> Result<Forecast, Error> {
    let DryRun { mut rollout, link_rate, patch_ms } = request;
    if link_rate < 1 << 20 || patch_ms >= rollout.policy.patch_timeout_ms.min(MAX_PATCH_MS) {
        let advice = "give a link of at least 10mbit, and a time to patch that is below the timeout and a year";
        return Err(Error::Invalid(advice.into()));
    }
    let used = |report: &Report| report.vms.iter().map(|vm| vm.spec.memory_mib << 20).sum::<u64>();
    let drain_ms = reports.iter().map(used).max().unwrap_or(0) / (link_rate / 1000);
    let tick_ms = (drain_ms.saturating_add(patch_ms) / TICKS_PER_TURN).max(1);
    rollout.policy.patch_timeout_ms = u64::MAX;

    let once = |vm: &VmSpec, _| Work { precopy_bytes: vm.memory_mib << 20, ..Work::default() };
    let mut simulator = FleetSimulator::new(intent, reports, link_rate, once);
    simulator.fleet.refusals = refusals;
    simulator.fleet.start_rollout(rollout, 0)?;
    play(simulator, tick_ms, patch_ms)
}

/// Patches each host that is handed over, until nothing is left to happen.
fn play(mut simulator: FleetSimulator, tick_ms: u64, patch_ms: u64) -> Result<Forecast, Error> {
    let mut forecast = Forecast::default();
    let mut patching: VecDeque<PlannedPatch> = VecDeque::new();
    let started = Instant::now();
    while started.elapsed() < TIMEOUT {
        let now_ms = simulator.now_ms();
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
                    let back_ms = now_ms.saturating_add(patch_ms);
                    patching.push_back(PlannedPatch { host, drained_ms: now_ms, back_ms });
                }
                Order::Repair { .. } | Order::Refresh { .. } => {}
            }
        }
        let out = simulator.fleet.hosts_out();
        forecast.peak_unavailable = forecast.peak_unavailable.max(out);
        if out == 0 && !simulator.is_moving() && !simulator.fleet.needs_step() {
            forecast.blocked = simulator.fleet.rollout()?.hosts;
            forecast.blocked.retain(|member| member.stage != Stage::Patched);
            return Ok(forecast);
        }
    }
    Err(Error::Invalid("the dry run takes too long; name fewer hosts".into()))
}
