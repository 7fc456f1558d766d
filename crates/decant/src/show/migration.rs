//! Formats migrations for people.

use decant_api::{
    BrownoutMiss, FailureKind, Latency, Migration, MigrationEngine, Milestone, Phase, Postcopy,
    StallCause, Vm, VmOutcome, VmState, WarningKind,
};

use super::{table, word};
use crate::units::{bytes, micros, rate};

const PAGE_BYTES: u64 = 4096;

pub fn list(migrations: &[Migration]) -> String {
    let row = |migration: &Migration| {
        [
            migration.id.to_string(),
            migration.vm.clone(),
            migration.source.clone(),
            migration.destination.clone(),
            word(migration.phase),
            sent(migration),
            duration_us(migration).map_or("-".into(), micros),
            migration
                .stats
                .downtime_us
                .map_or("-".into(), |us| super::downtime(us, migration.stats.is_downtime_bound)),
            word(migration.engine),
        ]
    };
    table(
        ["ID", "VM", "FROM", "TO", "PHASE", "SENT", "TOOK", "DOWNTIME", "ENGINE"],
        migrations.iter().map(row),
    )
}

fn sent(Migration { stats, .. }: &Migration) -> String {
    match (stats.sent_bytes, stats.lacks_source_counts) {
        (0, _) => "-".into(),
        (sent, true) => format!("{}+", bytes(sent)),
        (sent, false) => bytes(sent),
    }
}

/// The hosts whose counts are not known in full.
fn incomplete_counts(Migration { source, destination, stats, .. }: &Migration) -> Option<String> {
    let hosts = match (stats.lacks_source_counts, stats.lacks_destination_counts) {
        (true, true) => &format!("{source} and {destination}"),
        (true, false) => source,
        (false, true) => destination,
        (false, false) => return None,
    };
    Some(format!("what {hosts} counted is missing, or may be too low"))
}

/// One line on how a migration stands or ended.
pub fn headline(migration: &Migration) -> String {
    let Migration { vm, source, destination, phase, stats, .. } = migration;
    let mut line = format!("{vm}: {source} -> {destination} {}", word(phase));
    if migration.engine == MigrationEngine::Libvirt {
        line += " (by libvirt's own migration)";
    }
    if let Some(warning) = &migration.warning {
        let host = if *phase == Phase::Completed { destination } else { source };
        line += &match warning.kind {
            // One that was saved may run again by now.
            WarningKind::GuestShutDown if !warning.message.contains("shut down") => {
                format!(": {}; it belongs to {host}", warning.message)
            }
            WarningKind::GuestShutDown => {
                format!(": {}; it is shut off on {host}", warning.message)
            }
            WarningKind::NotDefined => format!(": {}; {source} keeps its own", warning.message),
        };
    } else if let Some(failure) = &migration.failure {
        let vm_outcome = match failure.vm_outcome {
            VmOutcome::Stayed => format!("the VM stays on {source}"),
            VmOutcome::InDoubt => format!("it may have run on {destination}; see `decant vm list`"),
            VmOutcome::Lost => "the VM is dead; destroy it and start it again".into(),
        };
        line += &format!(": {}; {vm_outcome}", failure.message);
    } else if let Some(resume_error) = &migration.resume_error {
        line += &format!(": {resume_error}; the VM stays paused, and it is tried again");
    } else if let Some(stalled_s) = migration.stalled_s {
        let advice = match migration.stall_cause {
            Some(StallCause::Disks) => {
                "the guest's disk I/O does not finish; check its storage".into()
            }
            Some(StallCause::Vmm) => format!("its VMM on {source} does not answer"),
            None if *phase == Phase::PostcopyPaused => format!(
                "the guest waits for its pages. Reboot neither host: mend the link between them, \
                 its MTU, or the agent that is down. If {source} is off for good, \
                 `decant host remove {source}` ends the wait, and the VM"
            ),
            None => format!("check the link to {destination}, its MTU and its agent"),
        };
        line += &format!(": no progress for {stalled_s} s; {advice}");
    } else if let (Some(took_us), Some(downtime_us)) = (duration_us(migration), stats.downtime_us) {
        line += &format!(
            " in {}, downtime {}",
            micros(took_us),
            super::downtime(downtime_us, stats.is_downtime_bound)
        );
        if let (Some(_), Some(brownout_us)) = (stats.brownout_miss, stats.postcopy_us) {
            line += &format!("; its brownout of {} missed the goal", micros(brownout_us));
        }
    }
    line
}

/// The settings that only the engine heeds.
const NOT_FOR_STREAM: &str = "postcopy, the brownout goal; `--streams` before QEMU 11";

/// The text of `migration show`. `vm` is its VM as it stands now.
pub fn details(migration: &Migration, vm: Option<&Vm>) -> String {
    let stats = &migration.stats;
    let mut facts = vec![
        ("id", format!("{}, epoch {}", migration.id, migration.epoch)),
        ("engine", word(migration.engine)),
        ("memory", bytes(stats.total_bytes)),
        ("sent", format!("{}, and {} zero pages", bytes(stats.sent_bytes), stats.zero_pages)),
    ];
    facts.extend(match migration.engine {
        MigrationEngine::Decant => vec![
            (
                "deltas",
                format!(
                    "{} pages, which saved {}; {} refused",
                    stats.delta_pages,
                    bytes(stats.delta_saved_bytes),
                    stats.refused_deltas
                ),
            ),
            ("compression", format!("saved {}", bytes(stats.compression_saved_bytes))),
        ],
        MigrationEngine::Libvirt => vec![("not used", NOT_FOR_STREAM.into())],
    });
    facts.extend([
        ("remaining", bytes(stats.remaining_bytes)),
        ("transfer rate", rate(stats.transfer_rate)),
        ("dirty rate", rate(stats.dirty_rate)),
        (
            "streams",
            format!("{}, {} replaced", migration.parameters.streams, stats.streams_replaced),
        ),
    ]);
    facts.extend(throttle(migration).map(|throttle| ("throttle", throttle)));
    if stats.lacks_source_counts && stats.rounds.is_empty() {
        facts.retain(|(name, _)| ["id", "engine", "memory", "not used"].contains(name));
        facts.extend([
            ("sent", sent(migration)),
            ("streams", migration.parameters.streams.to_string()),
        ]);
    }
    facts.extend(stats.throttle_refusal.clone().map(|why| ("not throttled", why)));
    if stats.disk_wait_us > 0 {
        let [total, longest] = [stats.disk_wait_us, stats.longest_disk_wait_us].map(micros);
        facts.push(("disk waits", format!("{total} in all, longest {longest}")));
    }
    facts.extend(stats.switchover_reason.clone().map(|why| ("switchover", why)));
    facts.extend(
        stats.downtime_us.map(|time| ("downtime", super::downtime(time, stats.is_downtime_bound))),
    );
    facts.extend(stats.postcopy_us.map(|time| {
        ("postcopy", format!("{}, {} pages fetched on demand", micros(time), stats.remote_faults))
    }));
    facts.extend(brownout(migration).map(|brownout| ("brownout", brownout)));
    let miss = stats.brownout_miss.filter(|_| migration.phase == Phase::Completed);
    facts.extend(miss.map(|cause| ("goal missed", explain(cause).into())));
    facts.extend(stats.fault_latency.map(|Latency { p50_us, p99_us, max_us }| {
        let [p50, p99, max] = [p50_us, p99_us, max_us].map(micros);
        ("fault latency", format!("median {p50}, p99 {p99}, longest {max}"))
    }));
    facts.extend(incomplete_counts(migration).map(|hosts| ("incomplete", hosts)));
    facts.push(("the VM now", vm_location(vm)));
    facts.extend(advice(migration, vm).map(|advice| ("what to do", advice)));
    let facts: String = facts.iter().map(|(name, fact)| format!("\n{name:<15}{fact}")).collect();

    let start_us = migration.timeline.first().map_or(0, |mark| mark.at_us);
    let marks = (migration.timeline.iter())
        .map(|mark| [word(mark.milestone), micros(mark.at_us.saturating_sub(start_us))]);
    let rounds = (1..).zip(&stats.rounds).map(|(number, round): (u32, _)| {
        [
            number.to_string(),
            bytes(round.pages.saturating_mul(PAGE_BYTES)),
            micros(round.duration_us),
        ]
    });
    format!(
        "{}\n{facts}\n\n{}\n\n{}",
        headline(migration),
        table(["MILESTONE", "AT"], marks),
        table(["ROUND", "MEMORY", "TOOK"], rounds)
    )
}

/// The throttle: its current value, its peak and its limit.
fn throttle(Migration { parameters, stats, phase, .. }: &Migration) -> Option<String> {
    let now = format!("{}% now, ", stats.throttle_percent);
    let now = if phase.is_over() { "" } else { &now };
    let (peak, limit) = (stats.peak_throttle_percent, parameters.max_throttle_percent);
    (parameters.postcopy == Postcopy::Never)
        .then(|| format!("{now}{peak}% at most, limit {limit}%"))
}

/// The brownout: as measured, as forecast and its goal, as far as each is known.
fn brownout(Migration { parameters, stats, .. }: &Migration) -> Option<String> {
    let forecast = stats.brownout_forecast_us.map(|time| format!("forecast {}", micros(time)));
    let goal = match parameters.max_brownout_ms {
        0 => "no limit".into(),
        ms => format!("goal {}", micros(ms.saturating_mul(1000))),
    };
    let known = [stats.postcopy_us.map(micros), forecast, Some(goal)].into_iter().flatten();
    (parameters.postcopy != Postcopy::Never).then(|| known.collect::<Vec<_>>().join(", "))
}

fn explain(cause: BrownoutMiss) -> &'static str {
    match cause {
        BrownoutMiss::DirtyRate => {
            "the guest writes faster than the link can send; move it when it is quieter, or with more bandwidth"
        }
        BrownoutMiss::NoProgress => {
            "further rounds no longer shortened it; move it when it is quieter, or with more bandwidth"
        }
        BrownoutMiss::Forced => "an operator forced postcopy",
        BrownoutMiss::SlowPostcopy => {
            "postcopy itself was slow; look for a busy host, a slow or broken link, or an agent's restart"
        }
    }
}

fn vm_location(vm: Option<&Vm>) -> String {
    let Some(Vm { state, host, reason, .. }) = vm else { return "destroyed".into() };
    let reason = reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    match state {
        VmState::Unknown => format!("unknown{reason}"),
        _ => format!("{} on {host}{reason}", word(state)),
    }
}

/// What to do after a failure. This goes by the VM's state, since the controller or an operator may
/// have acted already.
fn advice(migration: &Migration, vm: Option<&Vm>) -> Option<String> {
    let Migration { vm: name, source, destination, id, .. } = migration;
    let kind = migration.failure.as_ref()?.kind;
    let Some(vm) = vm else {
        let advice = format!("if it is a libvirt domain, {}", how_to_start(migration));
        return may_have_left(migration).then_some(advice);
    };
    let again = format!("`decant vm migrate {name}`");
    Some(match (vm.state, kind) {
        (VmState::Failed, _) if vm.spec.domain().is_some() && may_have_left(migration) => {
            format!("`decant vm destroy {name} --if-failed`, and {}", how_to_start(migration))
        }
        (VmState::Failed, _) => {
            format!("`decant vm destroy {name} --if-failed`, and boot it afresh")
        }
        (VmState::Unknown, _) => "do not destroy it; bring back the hosts that may have it".into(),
        (VmState::Paused, _) if !vm.can_leave() => {
            format!("remove the cause, or `decant vm destroy {name}`")
        }
        (VmState::Held, _) if migration.has_resumed() => {
            format!(
                "it has run on {destination}, so never resume this copy; bring that host back, or else remove it, and \
             `decant vm resolve {name} --discard`"
            )
        }
        (VmState::Held, _) => format!(
            "bring {destination} back, and the controller settles it; if that host has lost power, or you have removed it, \
             `decant vm resolve {name}`, with --resume only if it surely never ran there, and otherwise --discard"
        ),
        _ if vm.host != *source || !vm.can_leave() => "nothing: it has moved on".into(),
        (_, FailureKind::Cancelled) => format!("nothing, or {again} to try again"),
        (_, FailureKind::NotConverging) => {
            format!("{again}, with --postcopy auto, or a higher --max-downtime or --max-throttle")
        }
        (_, FailureKind::Incompatible) => {
            format!("{again}, --to a host that is set up like {source}")
        }
        (_, FailureKind::PeerLost) => {
            format!("`decant doctor` checks the hosts and their ports; then {again}")
        }
        (_, FailureKind::GuestExited | FailureKind::Host) => format!(
            "`journalctl -u decant-agent -g {id}` on {source} and {destination} says more; then {again}"
        ),
    })
}

fn may_have_left(migration: &Migration) -> bool {
    migration.failure.as_ref().is_some_and(|failure| failure.vm_outcome != VmOutcome::Stayed)
}

/// Where a lost domain's files are, and how to start it on them.
fn how_to_start(migration: &Migration) -> String {
    let Migration { vm, source, destination, .. } = migration;
    let since = if migration.has_resumed() { "it has run there" } else { "it may have run there" };
    format!(
        "start it on {destination} if you can: {since}, and then that host has its newest local disks, UEFI variables \
         and TPM state. {source} keeps them as of the pause, named `*.decant-old-*` (`decant doctor` there lists them), and \
         refuses to start it. To go back to those, run `decant vm resolve {vm} --resume --local` on {source}. See docs/lost-guests.md"
    )
}

fn duration_us(migration: &Migration) -> Option<u64> {
    let at = |wanted| migration.timeline.iter().find(|mark| mark.milestone == wanted);
    at(Milestone::Ended)?.at_us.checked_sub(at(Milestone::Started)?.at_us)
}

#[cfg(test)]
mod tests {
    use decant_api::agent::Attempt;
    use decant_api::{MigrationId, VmSpec};

    use super::*;

    fn unstarted() -> Migration {
        let (ticket, source, destination, parameters, timed_by_controller) = Default::default();
        let (id, vm, epoch) = (MigrationId(1), VmSpec::new("vm", 1, "vmm"), 1);
        let attempt =
            Attempt { id, ticket, vm, epoch, source, destination, parameters, timed_by_controller };
        attempt.unstarted(Default::default())
    }

    #[test]
    fn a_domain_that_was_lost_on_its_destination_is_to_be_started_there() {
        let (kind, vm_outcome) = (FailureKind::GuestExited, decant_api::VmOutcome::Lost);
        let failure = Some(decant_api::Failure { kind, vm_outcome, message: String::new() });
        let migration = Migration { destination: "b".into(), failure, ..unstarted() };
        let domain = decant_api::DomainSettings { uuid: String::new(), engine: None, why: None };
        let spec = domain.into_spec("vm", 1);
        let on = |host: &str| Vm {
            spec: spec.clone(),
            host: host.into(),
            epoch: 1,
            state: VmState::Failed,
            reason: None,
        };
        for vm in [Some(on("a")), Some(on("b")), None] {
            let advice = advice(&migration, vm.as_ref()).unwrap();
            assert!(
                advice.contains("start it on b") && advice.contains("--resume --local"),
                "{advice}"
            );
        }
    }

    #[test]
    fn figures_that_a_source_has_forgotten_are_not_shown_as_zero() {
        let mut migration = Migration { phase: Phase::Completed, ..unstarted() };
        (migration.stats.total_bytes, migration.stats.lacks_source_counts) = (1 << 30, true);
        assert!(details(&migration, None).contains("counted is missing"));
        for text in [details(&migration, None), list(&[migration])] {
            assert!(!text.contains(&bytes(0)) && !text.contains("rate"), "{text}");
        }
    }

    #[test]
    fn a_postcopy_that_gets_no_page_names_the_mtu() {
        let mut migration = unstarted();
        (migration.phase, migration.stalled_s) = (Phase::PostcopyPaused, Some(5));
        assert!(headline(&migration).contains("MTU"), "{}", headline(&migration));
    }
}
