//! The fleet's gauges. Only unhealthy hosts and VMs get series of their own, so a big fleet has no
//! more series than a small one.

use std::collections::BTreeMap;

use decant_api::overview::{Condition, HostSummary, Overview};
use decant_api::preparation::{Preparation, PreparationState};
use decant_api::rollout::Rollout;
use decant_api::{Phase, VmState, word};
use decant_http::Scrape;

use crate::state::VmSnapshot;

const STATES: [&str; 5] = ["running", "blocked", "paused", "aborted", "finished"];
const STAGES: [&str; 6] = ["waiting", "draining", "patching", "returning", "patched", "failed"];

pub(super) fn show(overview: &Overview, vms: &VmSnapshot, scrape: &Scrape) {
    show_hosts(&overview.hosts, scrape);
    show_kernels(&overview.hosts, scrape);
    let vm_states = vms.iter().map(|vm| vm.state);
    scrape.count_by_kind("decant_vms", "VMs in the fleet.", ("state", VmState::ALL), vm_states);
    scrape.gauges(
        "decant_vm_unhealthy",
        "1 for each VM that is paused, held, failed or unknown, or runs twice.",
        ["vm", "host", "state"],
        overview
            .unhealthy_vms
            .iter()
            .map(|it| ([it.vm.clone(), it.host.clone(), word(it.state)], 1.0)),
    );
    let phases = overview.migrations.iter().map(|it| it.phase).filter(|phase| !phase.is_over());
    scrape.count_by_kind(
        "decant_migrations",
        "Migrations under way.",
        ("phase", Phase::UNDER_WAY),
        phases,
    );
    if let Some(rollout) = &overview.rollout {
        show_rollout(rollout, scrape);
    }
    if let Some(preparation) = &overview.preparation {
        show_preparation(preparation, scrape);
    }
}

fn show_preparation(preparation: &Preparation, scrape: &Scrape) {
    let Preparation { state, counts, total_bytes, stale_bytes, expires_ms, .. } = preparation;
    if !matches!(state, PreparationState::Copying | PreparationState::Ready) {
        return;
    }
    let series = counts.by_stage().map(|(stage, count)| ([word(stage)], count as f64));
    scrape.gauges("decant_seeds", "The seeds of the preparation under way.", ["stage"], series);
    let help = "The data of the local disks that it copies ahead.";
    scrape.gauge("decant_preparation_bytes", help, *total_bytes as f64);
    let help = "The part of that which moves would have to copy now.";
    scrape.gauge("decant_preparation_stale_bytes", help, *stale_bytes as f64);
    let help = "When its seeds are removed.";
    scrape.gauge("decant_preparation_expiry_timestamp_seconds", help, *expires_ms as f64 / 1e3);
}

fn show_hosts(hosts: &[HostSummary], scrape: &Scrape) {
    let conditions = hosts.iter().map(|host| host.condition);
    scrape.count_by_kind(
        "decant_hosts",
        "Hosts in the fleet.",
        ("condition", Condition::ALL),
        conditions,
    );
    let troubled = hosts.iter().filter(|host| host.condition.is_unhealthy());
    scrape.gauges(
        "decant_host_unhealthy",
        "1 for each host that is blocked, failed or unreachable.",
        ["host", "condition"],
        troubled.map(|it| ([it.host.clone(), word(it.condition)], 1.0)),
    );
    let bytes = |mib: fn(&HostSummary) -> u64| {
        hosts.iter().map(|host| mib(host) as f64 * f64::from(1 << 20)).sum()
    };
    scrape.gauge("decant_memory_used_bytes", "RAM taken on all hosts.", bytes(|it| it.used_mib));
    scrape.gauge(
        "decant_memory_capacity_bytes",
        "The RAM limits of all hosts together.",
        bytes(|it| it.capacity_mib),
    );
}

fn show_kernels(hosts: &[HostSummary], scrape: &Scrape) {
    let mut sums = BTreeMap::<_, [f64; 2]>::new();
    for host in hosts {
        let [hosts, vms] = sums.entry(host.kernel.as_deref().unwrap_or("unknown")).or_default();
        (*hosts, *vms) = (*hosts + 1.0, *vms + host.vms.saturating_sub(host.arriving_vms) as f64);
    }
    let series =
        |index: usize| sums.iter().map(move |(kernel, sum)| ([kernel.to_string()], sum[index]));
    scrape.gauges(
        "decant_kernel_hosts",
        "Hosts, by the kernel that they last reported.",
        ["kernel"],
        series(0),
    );
    scrape.gauges("decant_kernel_vms", "The VMs on those hosts.", ["kernel"], series(1));
}

fn show_rollout(rollout: &Rollout, scrape: &Scrape) {
    if let Some(exposure) = &rollout.exposure {
        let series = |count: usize| [([exposure.kernel.clone()], count as f64)];
        let help = "Hosts that are not known to run the latest rollout's kernel.";
        scrape.gauges("decant_exposed_hosts", help, ["kernel"], series(exposure.hosts));
        scrape.gauges(
            "decant_exposed_vms",
            "The VMs on those hosts.",
            ["kernel"],
            series(exposure.vms),
        );
    }
    let (states, state) = (("state", STATES.map(String::from)), [word(&rollout.state)]);
    scrape.count_by_kind(
        "decant_rollout_state",
        "1 for the latest rollout's state.",
        states,
        state,
    );
    let stages = rollout.hosts.iter().map(|host| word(&host.stage));
    scrape.count_by_kind(
        "decant_rollout_hosts",
        "The latest rollout's hosts.",
        ("stage", STAGES.map(String::from)),
        stages,
    );
    if let (Some(window_ms), None) = (rollout.policy.window_ms, rollout.ended_ms) {
        scrape.gauge(
            "decant_rollout_window_end_timestamp_seconds",
            "When the window of a rollout that has not ended closes.",
            rollout.started_ms.saturating_add(window_ms) as f64 / 1e3,
        );
    }
}
