//! Bounds on what an agent may report, so that one host cannot overflow or bloat what all share.
//!
//! A report that no honest agent would make is rejected whole, and its host counts as unreachable.
//! What an honest agent may pass on from a guest, a peer or its configuration is only cut short.

use std::collections::HashSet;

use decant_api::agent::{Delta, Report};
use decant_api::seeds::{HostSeeds, SeedOrigin};
use decant_api::steps::bound_lines;
use decant_api::traits::{DomainNeeds, TraitKind, Traits};
use decant_api::{Migration, Parameters, VmSpec, VmState};
use serde_json::Value;

use crate::state::HostRecord;

/// The most VMs that a host may list, and that the registry keeps for it.
pub(in crate::state) const MAX_VMS: usize = 1024;
/// An agent keeps 512 migrations at most, and one more for each VM.
const MAX_MIGRATIONS: usize = 2048;
/// Small enough for any sum of sizes to fit in the planner's `i64`, and any size in bytes too.
const MAX_MIB: u64 = u32::MAX as u64;
const MAX_SPEC_BYTES: usize = 64 << 10;
/// Reports nest settings, and no more than 128 levels are parsed.
const MAX_SETTINGS_DEPTH: usize = 32;
const MAX_NAME_BYTES: usize = 255;
const MAX_TEXT_CHARS: usize = 1000;
const MAX_MILESTONES: usize = 16;
/// For features, VMMs and rounds.
const MAX_ITEMS: usize = 256;
/// A host's traits, with a bridge and a device for each VLAN; or the names in its domains' needs.
const MAX_TRAITS: usize = 16_384;
/// QEMU has at most 128 NUMA cells and 256 DIMMs.
const MAX_HUGE_KINDS: usize = 384;
const MAX_STREAMS: usize = 1024;

/// What is wrong with a report, or with a VM in it.
#[derive(Debug, thiserror::Error)]
pub(in crate::state) enum ReportError {
    #[error("it lists more than {0} {1}")]
    TooMany(usize, &'static str),
    #[error("a name is longer than {MAX_NAME_BYTES} bytes, or has control characters")]
    BadName,
    #[error("no host has {0} MiB")]
    TooBig(u64),
    #[error("the description of VM `{0}` is longer than {MAX_SPEC_BYTES} bytes")]
    LongSpec(String),
    #[error("it calls VM `{0}` unknown, which only a controller may")]
    UnknownState(String),
    #[error("it lists VM `{0}` twice")]
    Repeated(String),
    #[error("the settings of VM `{0}` are nested more than {MAX_SETTINGS_DEPTH} deep")]
    DeepSettings(String),
    #[error("a migration needs 1 to {} streams, and a bandwidth above 0", Parameters::MAX_STREAMS)]
    BadParameters,
    #[error("it lists a migration from `{0}` to `{1}`, and is not one of two hosts in it")]
    NoParty(String, String),
    #[error("its VMs and migrations change faster than any host's can; check its agent")]
    TooFast,
}

/// Checks and trims what `host` has sent. `whole` says that it replaces the host's earlier reports.
pub(in crate::state) fn validate(
    delta: &mut Delta,
    host: &HostRecord,
    whole: bool,
    now_ms: u64,
) -> Result<(), ReportError> {
    if host.quota.is_exceeded(now_ms) {
        return Err(ReportError::TooFast);
    }
    check_counts(delta, host, whole)?;
    let Report {
        host: reporter,
        version,
        kernel,
        boot_id,
        features,
        vmms,
        vms,
        migrations,
        capacity_mib,
        memory_stats,
        unlisted,
        cloud,
        traits,
        needs,
        definitions,
        shut_down,
        free_disk,
        untidy,
        never_ran,
        doubts,
        verdicts,
        engine_refusals,
        steps,
        seeds,
        huge_pools,
        ..
    } = &mut delta.report;
    steps
        .iter_mut()
        .flat_map(|steps| &mut steps.latest)
        .for_each(|run| bound_lines(&mut run.last_lines));
    seeds.iter_mut().try_for_each(bound_seeds)?;
    huge_pools.retain(|pool| pool.nodes.len() <= 1);
    huge_pools.truncate(MAX_ITEMS);
    untidy.truncate(MAX_VMS);
    never_ran.truncate(MAX_MIGRATIONS);
    doubts.truncate(MAX_VMS);
    verdicts.truncate(MAX_VMS);
    check_names(doubts.iter().flat_map(|doubt| [&doubt.vm, &doubt.source]))?;
    engine_refusals.truncate(MAX_ITEMS);
    engine_refusals.iter_mut().for_each(|refusal| make_printable(&mut refusal.why));
    check_names(engine_refusals.iter().flat_map(|refusal| &refusal.vm))?;
    let drain_blocker = definitions.iter_mut().flat_map(|it| &mut it.drain_blocker);
    unlisted.iter_mut().chain(cloud).chain(drain_blocker).for_each(make_printable);
    if shut_down.as_ref().is_some_and(|it| it.len() > MAX_VMS) {
        return Err(ReportError::TooMany(MAX_VMS, "domains that were shut down"));
    }
    check_names(shut_down.iter().flatten().flat_map(|(uuid, name)| [uuid, name]))?;
    traits.iter_mut().for_each(bound_traits);
    needs.iter_mut().for_each(bound_needs);
    for names in definitions
        .iter_mut()
        .flat_map(|it| [&mut it.shut_off, &mut it.crashed, &mut it.transient, &mut it.suspended])
    {
        names.truncate(MAX_VMS);
        names.iter_mut().for_each(make_printable);
    }
    if free_disk.len() > MAX_ITEMS || !are_bounded(free_disk.iter().flat_map(|it| &it.directories))
    {
        free_disk.clear();
    }
    check_names(memory_stats.keys())?;
    check_names(features.iter().chain(&*vmms).chain([&*boot_id]).chain(&*version))?;
    check_names(&*kernel)?;
    *capacity_mib = MAX_MIB.min(*capacity_mib);
    let mut names = HashSet::new();
    for vm in vms {
        check_spec(&vm.spec)?;
        if !names.insert(vm.spec.name.clone()) {
            return Err(ReportError::Repeated(vm.spec.name.clone()));
        }
        if vm.state == VmState::Unknown {
            return Err(ReportError::UnknownState(vm.spec.name.clone()));
        }
        vm.reason.iter_mut().for_each(make_printable);
    }
    migrations.iter_mut().try_for_each(|view| validate_migration(view, reporter))
}

/// A host keeps the disks that it has set aside for ever, so it may have more seeds than VMs.
fn bound_seeds(HostSeeds { kept, sending, .. }: &mut HostSeeds) -> Result<(), ReportError> {
    kept.sort_by_key(|seed| seed.origin != SeedOrigin::Ahead);
    kept.truncate(2 * MAX_VMS);
    sending.truncate(MAX_VMS);
    for seed in &mut *sending {
        seed.total_bytes = seed.total_bytes.min(MAX_MIB << 20);
        seed.why.iter_mut().for_each(make_printable);
    }
    let names = sending.iter().flat_map(|seed| [&seed.vm, &seed.destination]);
    check_names(names.chain(kept.iter().map(|seed| &seed.vm)))
}

/// Traits that are out of bounds count as unknown. Cut short, they would rule the host out wrongly.
fn bound_traits(Traits(traits): &mut Traits) {
    traits.retain(|&kind, names| kind != TraitKind::Unknown && are_bounded(names.iter()));
}

/// Needs that are out of bounds count as unknown too.
fn bound_needs(needs: &mut DomainNeeds) {
    needs.traits.retain(|it| it.kind != TraitKind::Unknown && !it.vms.is_empty());
    needs.disks.iter_mut().for_each(|disk| disk.mib = disk.mib.min(MAX_MIB));
    let of_traits =
        needs.traits.iter().flat_map(|it| it.names.iter().chain(&it.vms)).chain(needs.vcpus.keys());
    if !are_bounded(of_traits.chain(needs.disks.iter().flat_map(|it| [&it.vm, &it.directory]))) {
        *needs = DomainNeeds::default();
    }
}

fn are_bounded<'a>(names: impl Iterator<Item = &'a String> + Clone) -> bool {
    names.clone().count() <= MAX_TRAITS && check_names(names).is_ok()
}

/// Checks an operator's VM, which its host must be able to report, and a drain to move.
pub(in crate::state) fn check_new_spec(spec: &VmSpec) -> Result<(), ReportError> {
    if depth(&spec.settings) > MAX_SETTINGS_DEPTH {
        return Err(ReportError::DeepSettings(spec.name.clone()));
    }
    check_parameters(&spec.parameters).and(check_spec(spec))
}

pub(in crate::state) fn check_parameters(it: &Parameters) -> Result<(), ReportError> {
    let is_sound = (1..=Parameters::MAX_STREAMS).contains(&it.streams) && it.bandwidth != Some(0);
    if is_sound { Ok(()) } else { Err(ReportError::BadParameters) }
}

fn depth(value: &Value) -> usize {
    match value {
        Value::Array(items) => 1 + items.iter().map(depth).max().unwrap_or(0),
        Value::Object(fields) => 1 + fields.values().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}

fn check_spec(spec: &VmSpec) -> Result<(), ReportError> {
    check_names(spec.uuid().map(String::from).as_ref())?;
    check_names([&spec.name, &spec.vmm].into_iter().chain(&spec.anti_affinity_group))?;
    if spec.memory_layout().huge.len() > MAX_HUGE_KINDS {
        Err(ReportError::TooMany(MAX_HUGE_KINDS, "kinds of huge pages for one VM"))
    } else if spec.memory_mib > MAX_MIB {
        Err(ReportError::TooBig(spec.memory_mib))
    } else if !spec.settings.is_null() && spec.settings.to_string().len() > MAX_SPEC_BYTES {
        Err(ReportError::LongSpec(spec.name.clone()))
    } else {
        Ok(())
    }
}

/// Makes text from a host safe for logs, terminals and the store.
pub(crate) fn make_printable(text: &mut String) {
    let blank = |it: char| if it.is_control() { ' ' } else { it };
    *text = text.chars().take(MAX_TEXT_CHARS).map(blank).collect();
}

fn check_counts(delta: &Delta, host: &HostRecord, whole: bool) -> Result<(), ReportError> {
    let Delta { report, vms_gone, migrations_gone, .. } = delta;
    let check = |count, most, what| {
        if count > most { Err(ReportError::TooMany(most, what)) } else { Ok(()) }
    };
    check(report.features.len().max(report.vmms.len()), MAX_ITEMS, "features or VMMs")?;
    check(report.vms.len().max(vms_gone.len()).max(report.memory_stats.len()), MAX_VMS, "VMs")?;
    check(report.migrations.len().max(migrations_gone.len()), MAX_MIGRATIONS, "migrations")?;
    if whole {
        return Ok(());
    }
    let vms_kept = host.copies().iter().map(|copy| &copy.spec.name).filter(|&name| {
        !vms_gone.contains(name) && report.vms.iter().all(|it| it.spec.name != *name)
    });
    check(vms_kept.count() + report.vms.len(), MAX_VMS, "VMs")?;
    let added = report.migrations.iter().filter(|view| !host.listed.contains(&view.id));
    check(host.listed.len() + added.count(), MAX_MIGRATIONS, "migrations")
}

fn validate_migration(view: &mut Migration, reporter: &String) -> Result<(), ReportError> {
    check_names([&view.vm, &view.source, &view.destination])?;
    if (view.source == *reporter) == (view.destination == *reporter) {
        return Err(ReportError::NoParty(view.source.clone(), view.destination.clone()));
    }
    let message = view.failure.as_mut().map(|failure| &mut failure.message);
    let texts =
        message.into_iter().chain(&mut view.resume_error).chain(&mut view.stats.switchover_reason);
    texts.chain(&mut view.stats.throttle_refusal).for_each(make_printable);
    view.warning.iter_mut().for_each(|warning| make_printable(&mut warning.message));
    view.timeline.truncate(MAX_MILESTONES);
    view.stats.rounds.truncate(MAX_ITEMS);
    view.stream_addresses.truncate(MAX_STREAMS);
    Ok(())
}

pub(in crate::state) fn check_names<'a>(
    names: impl IntoIterator<Item = &'a String>,
) -> Result<(), ReportError> {
    let is_bad = |name: &String| name.len() > MAX_NAME_BYTES || name.contains(char::is_control);
    if names.into_iter().any(is_bad) { Err(ReportError::BadName) } else { Ok(()) }
}
