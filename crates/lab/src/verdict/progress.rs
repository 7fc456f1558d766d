//! Promise 8: every move ends, and a guest that waits for a page gets it.
//!
//! The promise names no time. So the limits here are ones that only a hang or a crawl can reach: a
//! fixed part for timeouts, and the time to send far more than is needed over the slowest link.

use std::ops::Range;

use decant_api::{Migration, Milestone};

use super::Violation;
use super::loss::longest_silence;
use super::silence::{backoffs, gaps, outages, silences};
use crate::clock::Seconds;
use crate::history::{Attempt, Harm, History};
use crate::workload::Fleet;

/// Enough for two connections to time out one after the other, and to be dialled again.
const RECOVERY: Seconds = 10.0;

/// The most that a fetched page should find queued ahead of it, however large the guest.
const QUEUED_MIB: u64 = 16;

/// Above this rate it may be the cores or TCP's windows, not the link, that limit a postcopy.
const SUSTAINED_GBIT: f64 = 1.0;

/// The migrations that an agent still has under way at `now`, and should have ended.
///
/// Silence is no excuse before the guest has resumed. After that a source that hears nothing must still
/// give up, with or without a controller. `loss::lingering` says when the destination must.
pub fn overdue(fleet: &Fleet, history: &History, now: Seconds) -> Vec<Violation> {
    let limit = longest_silence(fleet) + time_to_send(3 * memory_mib(fleet), slowest_gbit(fleet));
    let attempts = history.vms.values().flat_map(|vm| &vm.attempts);
    let violations = attempts.filter_map(|attempt| {
        let Migration { id, vm, source, destination, .. } = attempt.view();
        let is_under_way = |host: &&String| {
            let mut listed = history.reports.get(*host).into_iter().flat_map(|it| &it.migrations);
            history.is_awake(host) && listed.any(|it| it.id == *id && !it.phase.is_over())
        };
        let span = attempt.at(Milestone::Started)?..now;
        let is_overdue = |&host: &&String| {
            let mut excuses = outages(history, &[source, destination], &[Harm::Slowed, Harm::Full]);
            excuses.extend(outages(history, &[host], &[Harm::AgentDown, Harm::Frozen]));
            let mut deaf =
                outages(history, &[destination], &[Harm::AgentDown, Harm::Frozen, Harm::Crashed]);
            deaf.extend(outages(history, &[source, destination], &[Harm::Cut]));
            let has_outwaited = host == source
                && deaf.iter().any(|it| {
                    longest_gap(it.start.max(span.start)..it.end.min(now), excuses.clone()) > limit
                });
            if attempt.at(Milestone::Postcopy).is_some() {
                excuses.extend(silences(history, [source, destination], fleet.postcopy_timeout()));
            }
            has_outwaited || longest_gap(span.clone(), excuses) > limit
        };
        let host = [source, destination].into_iter().filter(is_under_way).find(is_overdue)?;
        Some(Violation::new(8, vm, format!("migration {id} does not end on {host}")))
    });
    violations.collect()
}

/// The violation, if a guest waited too long for a page while its hosts lived and pages could pass.
pub fn left_waiting(fleet: &Fleet, history: &History, name: &str) -> Option<Violation> {
    let vm = history.vms.get(name)?;
    vm.waits.iter().find_map(|wait| {
        let copy = vm.lineage().rfind(|copy| copy.runs_at(wait.start))?;
        let attempt = vm.arrival(copy)?;
        // A thread that was killed in a load seems to stay in it.
        let end = copy.exited.map_or(wait.end, |exited| exited.min(wait.end));
        let waited = longest_gap(wait.start..end, resume_errors(fleet, history, attempt));
        (waited > RECOVERY + time_to_send(QUEUED_MIB, slowest_gbit(fleet))).then(|| {
            let destination = &attempt.view().destination;
            let detail = format!("on {destination}, it was left waiting {waited:.0} s for a page");
            Violation::new(8, name, detail)
        })
    })
}

/// The violation, if a postcopy took too long while its hosts lived and pages could pass.
pub fn crawled(fleet: &Fleet, history: &History, name: &str) -> Option<Violation> {
    let limit =
        RECOVERY + time_to_send(3 * memory_mib(fleet), slowest_gbit(fleet).min(SUSTAINED_GBIT));
    history.vms.get(name)?.attempts.iter().find_map(|attempt| {
        let Migration { id, source, destination, .. } = attempt.view();
        // With random loss, TCP's rate has little to do with the link's.
        let is_lossy = |host: &String| fleet.host(host).is_some_and(|host| host.loss > 0.0);
        let postcopy = attempt.at(Milestone::Postcopy)?..attempt.completed?;
        let took = longest_gap(postcopy, resume_errors(fleet, history, attempt));
        (took > limit && !is_lossy(source) && !is_lossy(destination)).then(|| {
            let detail = format!("the postcopy of {id} crawled for {took:.0} s on a working path");
            Violation::new(8, name, detail)
        })
    })
}

/// When faults kept pages from reaching the destination at the link's rate.
fn resume_errors(fleet: &Fleet, history: &History, attempt: &Attempt) -> Vec<Range<Seconds>> {
    let hosts = [&*attempt.view().source, &*attempt.view().destination];
    let mut spans = outages(history, &hosts, &[Harm::Crashed, Harm::Slowed, Harm::Full]);
    let silences = silences(history, hosts, fleet.postcopy_timeout());
    spans.extend(backoffs(history, &hosts, &silences));
    spans.extend(silences);
    spans
}

fn memory_mib(fleet: &Fleet) -> u64 {
    fleet.vms.iter().map(|vm| vm.guest.memory_mib).sum()
}

fn slowest_gbit(fleet: &Fleet) -> f64 {
    let rates = fleet.hosts.iter().flat_map(|host| [Some(host.link_gbit), host.cap_gbit]).flatten();
    rates.fold(f64::INFINITY, f64::min)
}

fn time_to_send(mib: u64, gbit: f64) -> Seconds {
    (mib << 20) as f64 * 8.0 / (gbit * 1e9)
}

/// The longest part of `span` that no excuse covers.
fn longest_gap(span: Range<Seconds>, excuses: Vec<Range<Seconds>>) -> Seconds {
    gaps(span, excuses).into_iter().fold(0.0, f64::max)
}
