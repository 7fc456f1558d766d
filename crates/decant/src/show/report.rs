//! Formats the report for people.

use std::collections::BTreeMap;
use std::time::Duration;

use decant_api::report::{MoveTotals, NightReport, PastMove, ReportedHost};
use decant_fleet::export::printable;

use super::rollout::quote;
use super::{Clock, table, word};
use crate::units;

const DATE_AND_TIME: &str = "%F %T";

/// The totals, and the hosts that failed or were left unpatched.
pub fn summary(report: &NightReport) -> String {
    let clock = Clock::in_zone(report.time_zone.as_deref());
    let [since, until] = [report.since_ms, report.until_ms].map(|it| it.map(|ms| clock.minute(ms)));
    let mut lines = vec![format!(
        "From {} until {}",
        since.as_deref().unwrap_or("the first move that is kept"),
        until.as_deref().unwrap_or("now")
    )];
    lines.extend(gap(report));
    let mut stages = BTreeMap::<_, usize>::new();
    report.hosts.iter().for_each(|host| *stages.entry(stage_of(host)).or_default() += 1);
    if let Some(state) = report.rollout.as_ref().filter(|_| !stages.is_empty()) {
        let counts = Vec::from_iter(stages.iter().map(|(stage, count)| format!("{count} {stage}")));
        lines.push(format!("Rollout {}. Hosts: {}", word(state), counts.join(", ")));
    }
    lines.extend(report.exposure.iter().map(|sum| format!("Now {sum}")));
    lines.extend(totals(&report.totals));
    lines.extend(report.hosts.iter().filter_map(|host| {
        let ReportedHost { name, reason, turn, .. } = host;
        let fallbacks = turn.fallbacks.iter().filter(|_| !turn.stays_in_service);
        let remarks = Vec::from_iter(reason.iter().chain(fallbacks).map(String::as_str)).join("; ");
        let line = printable(&format!("Host {name}, {}: {remarks}", stage_of(host)));
        (!remarks.is_empty() || !turn.last_lines.is_empty()).then(|| line + &quote(turn))
    }));
    let stricken = report.hosts.iter().filter(|host| !host.turn.vms_at_failure.is_empty());
    lines.extend(stricken.map(|ReportedHost { name, turn, .. }| {
        let vms = turn.vms_at_failure.join(", ");
        printable(&format!("VMs that were on host {name} when it failed: {vms}"))
    }));
    lines.join("\n")
}

fn stage_of(host: &ReportedHost) -> &str {
    if host.is_kernel_unchanged { "back on the same kernel" } else { &host.stage }
}

/// A warning, if the report lacks moves.
pub fn gap(report: &NightReport) -> Option<String> {
    let until = Clock::in_zone(report.time_zone.as_deref()).minute(report.dropped_until_ms?);
    Some(format!("INCOMPLETE: the store has dropped or lost moves that ended until {until}"))
}

/// The summary, the moves that did not complete, each host, and each VM's moves.
pub fn whole(report: &NightReport, moves: &[PastMove]) -> String {
    let clock = Clock::in_zone(report.time_zone.as_deref());
    let mut moves = Vec::from_iter(moves);
    moves.sort_by_key(|it| &it.summary.vm);
    let failures = moves.iter().filter_map(|PastMove { summary: it, .. }| {
        let (outcome, cause) = (it.outcome()?, &it.failure.as_ref()?.message);
        let line = format!("VM {}, {} to {}, {outcome}: {cause}", it.vm, it.source, it.destination);
        Some(format!("\n{}", printable(&line)))
    });
    let mut parts = vec![summary(report) + &String::from_iter(failures)];
    parts.extend((!report.hosts.is_empty()).then(|| host_table(&report.hosts, &clock)));
    parts.extend((!moves.is_empty()).then(|| move_table(&moves, &clock)));
    parts.join("\n\n")
}

fn totals(totals: &MoveTotals) -> impl Iterator<Item = String> {
    let MoveTotals { completed, by_libvirt, cancelled, stayed, in_doubt, lost, .. } = totals;
    let moves = format!(
        "Moves: {completed} completed ({by_libvirt} by libvirt), {cancelled} cancelled, \
         {stayed} failed and stayed, {in_doubt} in doubt, {lost} lost"
    );
    let downtime = || {
        let [median, p99, longest] =
            [totals.median_downtime_us?, totals.p99_downtime_us?, totals.longest_downtime_us?]
                .map(units::micros);
        let bounds = match totals.downtime_bounds {
            0 => String::new(),
            count => format!("; {count} not measured, and counted at their upper bounds"),
        };
        Some(format!("Downtime: median {median}, 99th percentile {p99}, longest {longest}{bounds}"))
    };
    [moves].into_iter().chain(downtime())
}

fn host_table(hosts: &[ReportedHost], clock: &Clock) -> String {
    let row = |host: &ReportedHost| {
        let (ReportedHost { name, turn, kernel, shut_off, .. }, stage) = (host, stage_of(host));
        [
            Some(name.clone()),
            Some(if turn.is_canary { format!("{stage}, canary") } else { stage.into() }),
            turn.out_ms.map(|ms| clock.show(ms, DATE_AND_TIME)),
            between(turn.out_ms, turn.drained_ms),
            between(turn.handed_over_ms, turn.back_ms),
            turn.back_ms.map(|ms| clock.show(ms, DATE_AND_TIME)),
            turn.kernel_before.clone(),
            turn.kernel_after.clone().or(kernel.clone()),
            Some(shut_off.join(", ")),
        ]
        .map(cell)
    };
    let head =
        ["HOST", "STAGE", "OUT", "DRAIN", "PATCH", "BACK", "KERNEL BEFORE", "KERNEL", "SHUT OFF"];
    table(head, hosts.iter().map(row))
}

fn move_table(moves: &[&PastMove], clock: &Clock) -> String {
    let row = |&&PastMove {
                   summary: ref it,
                   started_ms,
                   ended_ms,
                   downtime_us,
                   is_downtime_bound,
               }: &&PastMove| {
        [
            Some(it.vm.clone()),
            Some(it.source.clone()),
            Some(it.destination.clone()),
            Some(clock.show(started_ms, DATE_AND_TIME)),
            between(Some(started_ms), Some(ended_ms)),
            Some(word(it.engine)),
            downtime_us.map(|us| super::downtime(us, is_downtime_bound)),
            it.outcome().map(String::from),
        ]
        .map(cell)
    };
    let head = ["VM", "FROM", "TO", "STARTED", "TOOK", "ENGINE", "DOWNTIME", "OUTCOME"];
    table(head, moves.iter().map(row))
}

fn between(from_ms: Option<u64>, to_ms: Option<u64>) -> Option<String> {
    Some(units::time(Duration::from_millis(to_ms?.saturating_sub(from_ms?))))
}

fn cell(text: Option<String>) -> String {
    printable(text.as_deref().unwrap_or("-"))
}
