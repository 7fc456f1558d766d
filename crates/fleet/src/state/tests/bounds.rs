//! The figures that docs/security.md gives for what one host can make the controller keep.

use decant_api::agent::Attempt;
use decant_api::{VmSpec, VmState};

use super::script::{Script, failed, going, spec};
use crate::state::hosts::quota::WriteQuota;
use crate::state::*;

fn vms(count: usize, spec: impl Fn(&str) -> VmSpec) -> Vec<Vm> {
    let vm = |number| {
        let spec = spec(&format!("vm{number}"));
        Vm { spec, host: "b".into(), epoch: 1, state: VmState::Running, reason: None }
    };
    (0..count).map(vm).collect()
}

fn small(name: &str) -> VmSpec {
    VmSpec::new(name, 1, "vmm")
}

/// A move from `a` to `b` that nobody ordered.
fn invented(id: u64) -> Attempt {
    let (source, destination, (ticket, parameters)) = ("a".into(), "b".into(), Default::default());
    Attempt {
        id: MigrationId(id),
        ticket,
        vm: spec(),
        epoch: 1,
        source,
        destination,
        parameters,
        timed_by_controller: false,
    }
}

fn after_report(vms: Vec<Vm>, migrations: Vec<Migration>) -> Script {
    let mut script = Script::new();
    script.fleet.handle_report(Report { vms, migrations, ..script.report("b", None, None) });
    script
}

#[test]
fn a_report_is_taken_at_each_limit_and_rejected_just_beyond() {
    for excess in [0, 1] {
        let moves = (0..2048 + excess as u64).map(|id| going(&invented(id), Phase::Active));
        let huge = |name: &str| VmSpec::new(name, u64::from(u32::MAX) + excess as u64, "vmm");
        let settings = serde_json::Value::from("x".repeat((64 << 10) - 2 + excess));
        let long = |name: &str| VmSpec { settings: settings.clone(), ..small(name) };
        for (vms, migrations) in [
            (vms(1024 + excess, small), Vec::new()),
            (Vec::new(), moves.collect()),
            (vms(1, huge), Vec::new()),
            (vms(1, long), Vec::new()),
        ] {
            assert_eq!(after_report(vms, migrations).fleet.is_reachable("b"), excess == 0);
        }
    }
}

#[test]
fn a_text_is_cut_to_1000_characters() {
    let mut vms = vms(1, small);
    vms[0].reason = Some("é".repeat(1001));
    let listed = after_report(vms, Vec::new()).fleet.vms().pop().unwrap();
    assert_eq!(listed.reason, Some("é".repeat(1000)));
}

#[test]
fn a_host_has_32_repairs_under_way_at_most() {
    let orphans = (0..100).map(|id| going(&invented(id), Phase::Active)).collect();
    assert_eq!(after_report(Vec::new(), orphans).step().len(), 32);
}

#[test]
fn lists_have_1_mib_of_a_hosts_settings_and_the_details_of_128_of_its_moves() {
    let long = |name: &str| VmSpec { settings: "x".repeat((32 << 10) - 2).into(), ..small(name) };
    let stream_addresses = vec!["127.0.0.1:1".parse().unwrap()];
    let detailed = |id| Migration {
        stream_addresses: stream_addresses.clone(),
        ..going(&invented(id), Phase::Active)
    };
    let fleet = after_report(vms(100, long), (0..200).map(detailed).collect()).fleet;
    assert_eq!(fleet.vms().iter().filter(|vm| !vm.spec.settings.is_null()).count(), 33);
    assert_eq!(fleet.migrations().iter().filter(|it| !it.stream_addresses.is_empty()).count(), 128);
}

#[test]
fn the_store_keeps_1024_vms_of_a_host_and_1000_outcomes_that_no_host_lists() {
    let mut script = Script::new();
    for round in 0..6 {
        let vms = vms(500, |name| small(&format!("{name}-{round}")));
        let ids = round * 500..(round + 1) * 500;
        let migrations = ids.filter_map(|id| failed(&invented(id), VmOutcome::Stayed)).collect();
        script.fleet.handle_report(Report { vms, migrations, ..script.report("b", None, None) });
        script.now_ms += 60_000;
        script.step();
    }
    script.fleet.handle_report(script.report("b", None, None));
    assert_eq!(script.fleet.registry.values().filter(|vm| vm.host == "b").count(), 1024);
    assert_eq!(script.with_a_new_controller().fleet.moves.inherited().len(), 1000);
}

#[test]
fn a_host_may_write_1_mib_at_once_and_then_32_kb_a_second() {
    let mut quota = WriteQuota::default();
    quota.charge(0, 0, &[&"x".repeat(1 << 20)]);
    assert!(!quota.is_exceeded(0));
    quota.charge(0, 0, &[&"x".repeat(32_000)]);
    assert!(quota.is_exceeded(999) && !quota.is_exceeded(1000));
}

#[test]
fn an_outcome_is_kept_for_1000_moves_after_it_was_forgotten_under_any_leader() {
    let mut script = Script::new();
    let lists = |script: &mut Script, ids: std::ops::Range<u64>| {
        let migrations = ids.filter_map(|id| failed(&invented(id), VmOutcome::Stayed)).collect();
        script.fleet.handle_report(Report { migrations, ..script.report("b", None, None) });
        script.says("a", None, None);
        script.now_ms += 600_000;
        script.step();
    };
    [0..1, 0..1005, 0..1, 0..0].into_iter().for_each(|ids| lists(&mut script, ids));
    for (ids, is_kept) in [(2000..2999, true), (3000..3001, false)] {
        script = script.with_a_new_controller();
        [ids, 0..0].into_iter().for_each(|ids| lists(&mut script, ids));
        assert_eq!(script.fleet.migration(MigrationId(0)).is_ok(), is_kept);
    }
}
