//! Formats rollouts and their forecasts for people.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use decant_api::rollout::{
    DryRun, Forecast, HostLoad, Member, PlannedPatch, Rollout, RolloutSummary, Stage, State, Turn,
};
use decant_fleet::export::printable;

use super::{Clock, blockers, doubts, refusals, table};
use crate::units;

pub fn headline(rollout: &Rollout) -> String {
    let state = match &rollout.state {
        State::Running => "running",
        State::Blocked => "blocked",
        State::Paused { reason } => &format!("paused ({reason})"),
        State::Aborted => "aborted",
        State::Finished => "finished",
    };
    let count =
        |wanted: fn(&Stage) -> bool| rollout.hosts.iter().filter(|it| wanted(&it.stage)).count();
    let unchanged = rollout.hosts.iter().filter(|host| host.is_kernel_unchanged).count();
    format!(
        "rollout {state}: {} of {} hosts patched, {}{} out, {} failed",
        count(|stage| *stage == Stage::Patched) - unchanged,
        rollout.hosts.len(),
        if unchanged > 0 {
            format!("{unchanged} back on the same kernel, ")
        } else {
            String::new()
        },
        count(|stage| matches!(stage, Stage::Draining | Stage::Patching | Stage::Returning)),
        count(|stage| matches!(stage, Stage::Failed { .. })),
    )
}

/// The headline, and the hosts of which there is something to tell.
pub fn status(rollout: &Rollout) -> String {
    let notable = rollout.hosts.iter().filter(|host| match &host.stage {
        Stage::Waiting { blockers } => !blockers.is_empty() || host.waits_for.is_some(),
        Stage::Patched if host.waits_for.is_some() => true,
        Stage::Patched => !(host.turn.fallbacks.is_empty() && host.turn.last_lines.is_empty()),
        _ => true,
    });
    let exposure = String::from_iter(rollout.exposure.iter().map(|sum| format!("\n{sum}")));
    headline(rollout) + &exposure + &outlook(rollout) + &members(notable) + &skipped(rollout)
}

/// A line each for what the rollout waits for, its window and its forecast.
pub fn outlook(Rollout { policy, waits_for, window, expected_end_ms, .. }: &Rollout) -> String {
    let zone = Clock::in_zone(policy.schedule.as_ref().map(|it| &*it.time_zone));
    let clock = |ms| zone.minute(ms);
    let lines = [
        waits_for.clone(),
        window.map(|it| format!("window: {} to {}", clock(it.start_ms), clock(it.end_ms))),
        expected_end_ms.map(|ms| format!("expected to finish: {}", clock(ms))),
    ];
    lines.into_iter().flatten().map(|line| format!("\n{line}")).collect()
}

fn skipped(Rollout { skipped, .. }: &Rollout) -> String {
    let blocked = skipped.iter().filter_map(|it| Some((&it.name, it.blocked_by.as_ref()?)));
    let blocked = Vec::from_iter(
        blocked.map(|(name, why)| format!("\n{name}: skipped, and not patched: {why}")),
    );
    match skipped.len() - blocked.len() {
        0 => blocked.concat(),
        count => format!("{}\nhosts skipped since they had the patch: {count}", blocked.concat()),
    }
}

pub fn stage(host: &Member) -> String {
    let Member { stage, waits_for, is_uncordoned, is_kernel_unchanged, turn, .. } = host;
    let stage = match stage {
        Stage::Waiting { blockers: none } if none.is_empty() => "waiting".into(),
        Stage::Waiting { blockers: some } => format!("blocked: {}", blockers(some, "\n    ")),
        Stage::Draining => "draining".into(),
        Stage::Patching => "drained, and handed over to be patched".into(),
        Stage::Returning => "awaited back from its patching".into(),
        Stage::Patched if *is_kernel_unchanged => "back in service, on the same kernel".into(),
        Stage::Patched => "back in service".into(),
        Stage::Failed { reason } if turn.stays_in_service => {
            return format!("not patched, and runs on with its old kernel: {reason}");
        }
        Stage::Failed { reason } if *is_uncordoned => {
            format!("failed, and has since been uncordoned: {reason}")
        }
        Stage::Failed { reason } => format!("failed, and left cordoned: {reason}"),
    };
    let stage = match turn.fallbacks.join(", and ") {
        none if none.is_empty() => stage,
        fallbacks => format!("{stage} ({fallbacks})"),
    };
    match waits_for {
        Some(why) => format!("{stage}: {why}"),
        None => stage,
    }
}

pub fn list(rollouts: &[RolloutSummary]) -> String {
    let (clock, or_dash) =
        (Clock::in_zone(None), |text: Option<String>| text.unwrap_or("-".into()));
    let row = |rollout: &RolloutSummary| {
        [
            rollout.id.to_string(),
            decant_api::word(&rollout.state),
            clock.minute(rollout.started_ms),
            or_dash(rollout.ended_ms.map(|ms| clock.minute(ms))),
            rollout.patched.to_string(),
            rollout.failed.to_string(),
            rollout.left.to_string(),
            or_dash(rollout.kernel.clone()),
            super::labels(&rollout.selector),
            or_dash(rollout.retry_of.map(|id| id.to_string())),
        ]
    };
    table(
        [
            "ID", "STATE", "STARTED", "ENDED", "PATCHED", "FAILED", "LEFT", "KERNEL", "SELECTOR",
            "RETRY-OF",
        ],
        rollouts.iter().map(row),
    )
}

/// The fullest host of a forecast, and the one with most vCPUs for its processors.
fn loads(Forecast { fullest, busiest, .. }: &Forecast) -> String {
    let fullest = fullest.iter().map(|HostLoad { host, vms, used_mib, capacity_mib, .. }| {
        let percent = (used_mib * 100).div_ceil((*capacity_mib).max(1));
        format!("\nThe fullest host would be {host}, with {percent}% of its memory in use, by {vms} of the VMs.")
    });
    let busiest = busiest.iter().map(|HostLoad { host, vcpus, processors, .. }| {
        let ratio = f64::from(*vcpus) / f64::from(*processors);
        format!(" The most vCPUs for each processor would be {ratio:.2}, on {host}.")
    });
    fullest.chain(busiest).collect()
}

pub fn forecast(forecast: &Forecast, request: &DryRun) -> String {
    let time = |ms| units::time(Duration::from_millis(ms));
    let mut sent_to = BTreeMap::<_, Vec<_>>::new();
    for planned in &forecast.moves {
        sent_to.entry(&planned.source).or_default().push(&*planned.destination);
    }
    let row = |PlannedPatch { host, drained_ms, back_ms }: &PlannedPatch| {
        let moves = sent_to.get(host).map_or(&[][..], Vec::as_slice);
        let destinations = BTreeSet::from_iter(moves.iter().copied());
        let destinations = Vec::from_iter(destinations).join(" ");
        [host.clone(), time(*drained_ms), time(*back_ms), moves.len().to_string(), destinations]
    };
    format!(
        "{}\n\nIt should take about {}. Hosts: {}. Moves: {}. Most hosts out at once: {}.{}{}\n\
         This assumes {} links, {} to patch, and that each VM's memory crosses once.{}{}{}{}",
        table(["HOST", "DRAINED", "BACK", "MOVES", "TO"], forecast.patches.iter().map(row)),
        time(forecast.duration_ms),
        forecast.patches.len(),
        forecast.moves.len(),
        forecast.peak_unavailable,
        loads(forecast),
        disks(forecast),
        units::rate(request.link_rate),
        time(request.patch_ms),
        super::untried(forecast.moves.len()),
        doubts(forecast.moves.iter().map(|it| (&*it.vm, &it.doubt))),
        refusals(&forecast.refusals),
        members(forecast.blocked.iter()),
    )
}

fn disks(&Forecast { disk_bytes, preparing_ms, .. }: &Forecast) -> String {
    let (bytes, time) = (units::bytes(disk_bytes), |ms| units::time(Duration::from_millis(ms)));
    match preparing_ms {
        Some(ms) => format!(
            "\nBefore that, copying local disks ahead takes about {}. The moves then copy {bytes} of them, and what guests have written since.",
            time(ms)
        ),
        None => super::preparation::unseeded(disk_bytes),
    }
}

fn members<'a>(hosts: impl Iterator<Item = &'a Member>) -> String {
    hosts.map(|host| format!("\n{}: {}{}", host.name, stage(host), quote(&host.turn))).collect()
}

/// A step's or a hook's last lines, to follow a line about its host.
pub fn quote(turn: &Turn) -> String {
    turn.last_lines.iter().map(|line| format!("\n    | {}", printable(line))).collect()
}
