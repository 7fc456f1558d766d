//! Promise 8: every move ends, and a guest that waits for a page gets it.
//!
//! The promise names no time. So the limits here are ones that only a hang can reach: a fixed part
//! for timeouts, and the time to send all the fleet's memory three times over its slowest link.

use std::ops::Range;

use decant_api::{Migration, Milestone};

use super::Violation;
use super::loss::KILLING;
use super::silence::silences;
use crate::clock::Seconds;
use crate::history::{Harm, History};
use crate::workload::Fleet;

/// Enough for two connections to time out one after the other, and to be dialled again.
const RECOVERY: Seconds = 10.0;

/// The migrations that an agent still has under way at `now`, and should have ended.
///
/// Silence is no excuse, since it ends a move after the grace.
pub fn overdue(fleet: &Fleet, history: &History, now: Seconds) -> Vec<Violation> {
    let limit = fleet.grace_ms as f64 / 1e3 + KILLING + time_to_send(fleet);
    let attempts = history.vms.values().flat_map(|vm| &vm.attempts);
    let violations = attempts.filter_map(|attempt| {
        let Migration { id, vm, source, destination, .. } = attempt.view();
        let is_under_way = |host: &&String| {
            let mut listed = history.reports.get(*host).into_iter().flat_map(|it| &it.migrations);
            history.is_awake(host) && listed.any(|it| it.id == *id && !it.phase.is_over())
        };
        let host = [source, destination].into_iter().find(is_under_way)?;
        let mut excuses = outages(history, &[source, destination], &[Harm::Slowed, Harm::Full]);
        excuses.extend(outages(history, &[host], &[Harm::AgentDown, Harm::Frozen]));
        let span = attempt.at(Milestone::Started)?..now;
        (longest_gap(span, excuses) > limit)
            .then(|| Violation::new(8, vm, format!("migration {id} does not end on {host}")))
    });
    violations.collect()
}

/// What is wrong with how long a guest waited for a page, while its hosts lived and pages could pass.
pub fn left_waiting(fleet: &Fleet, history: &History, name: &str) -> Option<Violation> {
    let vm = history.vms.get(name)?;
    vm.waits.iter().find_map(|wait| {
        let copy = vm.lineage().rfind(|copy| copy.runs_at(wait.start))?;
        let Migration { source, destination, .. } = vm.arrival(copy)?.view();
        let harms = [Harm::Crashed, Harm::Slowed, Harm::Full];
        let mut excuses = outages(history, &[source, destination], &harms);
        excuses.extend(silences(history, [source, destination]));
        // A thread that was killed in a load seems to stay in it.
        let end = copy.exited.map_or(wait.end, |exited| exited.min(wait.end));
        let waited = longest_gap(wait.start..end, excuses);
        (waited > RECOVERY + time_to_send(fleet)).then(|| {
            let detail = format!("on {destination}, it was left waiting {waited:.0} s for a page");
            Violation::new(8, name, detail)
        })
    })
}

fn time_to_send(fleet: &Fleet) -> Seconds {
    let mib: u64 = fleet.vms.iter().map(|vm| vm.guest.memory_mib).sum();
    let rates = fleet.hosts.iter().flat_map(|host| [Some(host.link_gbit), host.cap_gbit]).flatten();
    3.0 * (mib << 20) as f64 * 8.0 / (rates.fold(f64::INFINITY, f64::min) * 1e9)
}

fn outages(history: &History, hosts: &[&String], harms: &[Harm]) -> Vec<Range<Seconds>> {
    let outages = history.outages.iter();
    let matching = outages.filter(|it| hosts.contains(&&it.host) && harms.contains(&it.harm));
    matching.map(|outage| outage.from..outage.until).collect()
}

/// The longest part of `span` that no excuse covers.
fn longest_gap(span: Range<Seconds>, mut excuses: Vec<Range<Seconds>>) -> Seconds {
    excuses.sort_by(|a, b| a.start.total_cmp(&b.start));
    let (mut since, mut longest) = (span.start, 0.0f64);
    for excuse in excuses {
        longest = longest.max(excuse.start.min(span.end) - since);
        since = since.max(excuse.end);
    }
    longest.max(span.end - since)
}
