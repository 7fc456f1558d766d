//! The report of a run. `docs/lab.md` explains each key.

use decant_api::{Migration, Milestone, Postcopy};
use decant_memory::PAGE_BYTES;
use serde::{Deserialize, Serialize};

use super::progress::crawled;
use super::{Ending, Readings, Violation, figures, violations};
use crate::clock::Seconds;
use crate::history::{FaultState, History, VmHistory};
use crate::testbed::Losses;
use crate::workload::{Fault, Fleet, Kind, Outcome, Vm};

const GIB: f64 = (1 << 30) as f64;

/// All that a report is made from.
pub struct Evidence {
    /// What was seen.
    pub history: History,
    /// How the drain ended.
    pub ending: Ending,
    /// The pages that were not zero on the drained hosts, at the request.
    pub stamped_pages: u64,
    /// What was used during the drain.
    pub accounts: Accounts,
    /// What the drain cost the VMs that stay.
    pub tenants_lost: Losses,
    /// The largest agent's own memory.
    pub agent_peak_mib: f64,
    /// Each VM's meters, in the fleet's order.
    pub readings: Vec<Readings>,
    /// Whether the links had no limit.
    pub unthrottled: bool,
    /// What was found on the way that the history no longer shows.
    pub violations: Vec<Violation>,
}

/// The kernel's accounts.
pub struct Accounts {
    /// Sent by each host, in the fleet's order.
    pub sent_bytes: Vec<u64>,
    /// User and system time of all agents.
    pub agents_cpu: Seconds,
}

impl Accounts {
    /// What was used since `earlier`.
    pub fn since(&self, earlier: &Self) -> Self {
        let sent = self.sent_bytes.iter().zip(&earlier.sent_bytes).map(|(now, then)| now - then);
        Self { sent_bytes: sent.collect(), agents_cpu: self.agents_cpu - earlier.agents_cpu }
    }
}

/// The report of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Report {
    pub ok: bool,
    pub violations: Vec<Violation>,
    pub problems: Vec<String>,
    pub blocked: Vec<String>,
    pub faults: Vec<FaultReport>,
    pub drain_s: Option<f64>,
    pub wire_limit_s: Option<f64>,
    pub wire_ratio: Option<f64>,
    pub link_use: Option<f64>,
    pub wire_bytes: u64,
    pub cpu_s_per_gib: Option<f64>,
    pub agent_peak_mib: f64,
    pub tenants_lost: Losses,
    pub vms: Vec<VmReport>,
}

/// What became of one fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultReport {
    pub fault: String,
    /// From the start of the drain.
    pub fired_s: Option<f64>,
    pub acted: bool,
}

/// What became of one VM.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct VmReport {
    pub name: String,
    pub host: Option<String>,
    pub moves: usize,
    pub outcome: Outcome,
    pub pages_checked: u64,
    pub wrong_pages: u64,
    pub pause_ms: Option<f64>,
    pub stall_ms: Option<f64>,
    pub worst_second: Option<f64>,
    pub fault_p50_us: Option<u64>,
    pub fault_p99_us: Option<u64>,
    pub fault_max_us: Option<u64>,
    pub lost_work_s: Option<f64>,
    pub extra_busy_s: Option<f64>,
    pub dirty_gb_s: Option<f64>,
    pub postcopy_s: Option<f64>,
    pub remote_faults: Option<u64>,
    pub delta_pages: u64,
    pub refused_deltas: u64,
    pub peak_throttle_percent: u8,
    pub rounds: Option<usize>,
    pub streams_replaced: Option<u64>,
    pub error: Option<String>,
}

impl Report {
    /// Judges a run.
    pub fn new(fleet: &Fleet, evidence: Evidence) -> Self {
        let Evidence { history, ending, accounts, .. } = &evidence;
        let started = history.drain_started.expect("the drain was asked for");
        let mut violations = violations(fleet, history);
        violations.extend(fleet.vms.iter().filter_map(|vm| crawled(fleet, history, &vm.name)));
        let found_earlier = evidence.violations.iter().filter(|it| !violations.contains(it));
        violations.extend(found_earlier.cloned().collect::<Vec<_>>());
        let vms = fleet.vms.iter().zip(&evidence.readings);
        let vms: Vec<_> =
            vms.map(|(vm, readings)| VmReport::new(vm, readings, &evidence, started)).collect();
        let faults = fleet.faults.iter().zip(&history.faults);
        let faults: Vec<_> =
            faults.map(|(fault, state)| FaultReport::new(fault, state, started)).collect();
        let problems = problems(fleet, &evidence, &vms);

        let stamped_bytes = evidence.stamped_pages * PAGE_BYTES as u64;
        let bytes = (stamped_bytes > 0).then_some(stamped_bytes as f64);
        let emptied = history.drained.values().copied().fold(started, f64::max);
        let drain_s = (*ending == Ending::Drained).then_some(emptied - started);
        let rate = wire_rate(fleet).filter(|_| !evidence.unthrottled);
        let wire_limit_s = bytes.zip(rate).map(|(bytes, rate)| bytes / rate);
        // A VM that died took no time to move, and would flatter the ratio.
        let fair_drain_s = drain_s.filter(|_| vms.iter().all(|vm| vm.outcome != Outcome::Failed));
        let (wire_bytes, sources_rate) = sources(fleet, history, accounts);
        let capacity = drain_s.filter(|_| !evidence.unthrottled).map(|time| time * sources_rate);
        let all_acted = faults.iter().all(|fault| fault.acted);
        Self {
            ok: violations.is_empty() && problems.is_empty() && all_acted,
            blocked: ending.blockers().iter().map(|it| it.reason.clone()).collect(),
            drain_s: drain_s.map(round),
            wire_limit_s: wire_limit_s.map(round),
            wire_ratio: fair_drain_s.zip(wire_limit_s).map(|(drain, limit)| round(drain / limit)),
            link_use: capacity.filter(|&it| it > 0.0).map(|it| round(wire_bytes as f64 / it)),
            wire_bytes,
            cpu_s_per_gib: bytes.map(|bytes| round(accounts.agents_cpu / (bytes / GIB))),
            agent_peak_mib: round(evidence.agent_peak_mib),
            tenants_lost: evidence.tenants_lost,
            violations,
            problems,
            faults,
            vms,
        }
    }
}

impl FaultReport {
    fn new(fault: &Fault, state: &FaultState, drain_started: Seconds) -> Self {
        let fired_s = state.fired.map(|fired| round(fired - drain_started));
        Self { fault: fault.to_string(), fired_s, acted: state.acted }
    }
}

impl VmReport {
    fn new(spec: &Vm, readings: &Readings, evidence: &Evidence, drain_started: Seconds) -> Self {
        let (vm, meters) = (&evidence.history.vms[&spec.name], &readings.meters);
        let (running, moves) = (vm.running(), vm.lineage().count().saturating_sub(1));
        let sent = vm
            .attempts
            .iter()
            .rev()
            .find_map(|attempt| attempt.source.as_ref())
            .map(|it| &it.stats);
        let resumed = vm.attempts.iter().filter(|attempt| attempt.at(Milestone::Resumed).is_some());
        let received =
            resumed.filter_map(|attempt| attempt.destination.as_ref()).map(|it| &it.stats);
        Self {
            name: spec.name.clone(),
            host: running.map(|copy| copy.hello.host.clone()),
            moves,
            outcome: match (running, moves) {
                (None, _) => Outcome::Failed,
                (Some(_), 0) => Outcome::Stayed,
                (Some(_), _) => Outcome::Moved,
            },
            pages_checked: running.and_then(|copy| copy.pages_checked()).unwrap_or(0),
            wrong_pages: meters.failed_checks(),
            pause_ms: figures::longest_pause(vm).map(|pause| round(pause * 1e3)),
            stall_ms: running
                .and(figures::longest_stall(vm, readings, drain_started))
                .map(|stall| round(stall * 1e3)),
            worst_second: running
                .and(figures::worst_second(&spec.guest, vm, readings, drain_started))
                .map(round),
            fault_p50_us: meters.fault_us(0.5),
            fault_p99_us: meters.fault_us(0.99),
            fault_max_us: meters.fault_us(1.0),
            lost_work_s: running
                .and(figures::lost_work(&spec.guest, vm, readings, drain_started))
                .map(round),
            extra_busy_s: running
                .and(figures::extra_busy(&spec.guest, vm, readings, drain_started))
                .map(round),
            dirty_gb_s: figures::dirty_rate(vm, readings).map(|rate| round(rate / 1e9)),
            postcopy_s: running
                .and(received.clone().map(|it| it.postcopy_us.unwrap_or(0)).reduce(|a, b| a + b))
                .map(|us| round(us as f64 / 1e6)),
            delta_pages: vm
                .attempts
                .iter()
                .flat_map(|it| &it.source)
                .map(|it| it.stats.delta_pages)
                .sum(),
            peak_throttle_percent: (vm.attempts.iter().flat_map(|it| &it.source))
                .fold(0, |peak, it| it.stats.peak_throttle_percent.max(peak)),
            refused_deltas: vm
                .attempts
                .iter()
                .flat_map(|it| &it.destination)
                .map(|it| it.stats.refused_deltas)
                .sum(),
            remote_faults: received.map(|it| it.remote_faults).reduce(|a, b| a + b),
            rounds: sent.map(|it| it.rounds.len()),
            streams_replaced: sent.map(|it| it.streams_replaced),
            error: error(&spec.name, vm, &evidence.ending),
        }
    }
}

/// Why its last migration failed, or why it had none.
fn error(name: &str, vm: &VmHistory, ending: &Ending) -> Option<String> {
    let last = vm.attempts.last().filter(|attempt| attempt.completed.is_none());
    let failure = last.and_then(|attempt| attempt.views().find_map(|view| view.failure.as_ref()));
    let blocker = ending.blockers().iter().find(|it| it.vm.as_deref() == Some(name));
    failure.map(|it| &it.message).or(blocker.map(|it| &it.reason)).cloned()
}

/// What fails a run besides broken promises and faults that missed.
fn problems(fleet: &Fleet, evidence: &Evidence, vms: &[VmReport]) -> Vec<String> {
    let mut problems = evidence.history.mishaps.clone();
    problems.dedup();
    match evidence.ending {
        Ending::Unfinished if problems.is_empty() => {
            problems.push(format!("the drain was not done within {} s", fleet.deadline_s));
        }
        Ending::Blocked { explained: false, .. } => {
            problems.push("the drain is blocked, and no fault or mismatch explains it".into());
        }
        _ => {}
    }
    for attempt in evidence.history.vms.values().flat_map(|vm| &vm.attempts) {
        let Migration { vm, parameters, .. } = attempt.view();
        // An operator's order overrides that.
        let ordered =
            fleet.faults.iter().any(|it| it.kind == Kind::Hurry && it.vm.as_ref() == Some(vm));
        if parameters.postcopy == Postcopy::Never
            && !ordered
            && attempt.at(Milestone::Postcopy).is_some()
        {
            problems.push(format!("{vm} resumed with pages missing, which it forbids"));
        }
    }
    for (spec, VmReport { name, outcome, .. }) in fleet.vms.iter().zip(vms) {
        let unmet = spec.expect.filter(|expected| expected != outcome);
        problems
            .extend(unmet.map(|expected| format!("{name} {outcome}, but should have {expected}")));
    }
    problems
}

/// The lesser of the sources' and the destinations' total rate, in bytes a second.
fn wire_rate(fleet: &Fleet) -> Option<f64> {
    let sources = fleet.hosts.iter().filter(|host| fleet.drains(&host.name));
    let out: f64 =
        sources.map(|host| host.link_gbit.min(host.cap_gbit.unwrap_or(f64::INFINITY))).sum();
    let gbit = out.min(fleet.destinations().map(|host| host.link_gbit).sum());
    (gbit > 0.0).then_some(gbit * 1e9 / 8.0)
}

/// The bytes that the sources sent, and the bytes a second that their links can carry.
fn sources(fleet: &Fleet, history: &History, accounts: &Accounts) -> (u64, f64) {
    let is_source = |host: &str| {
        let mut attempts = history.vms.values().flat_map(|vm| &vm.attempts);
        fleet.drains(host) || attempts.any(|attempt| attempt.view().source == host)
    };
    let sent = fleet.hosts.iter().zip(&accounts.sent_bytes);
    let sent = sent.filter(|(host, _)| is_source(&host.name));
    let gbit: f64 = sent.clone().map(|(host, _)| host.link_gbit).sum();
    (sent.map(|(_, bytes)| bytes).sum(), gbit * 1e9 / 8.0)
}

fn round(figure: f64) -> f64 {
    (figure * 1e4).round() / 1e4
}
