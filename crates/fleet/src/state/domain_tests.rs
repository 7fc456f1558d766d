//! libvirt's domains, which others start and stop, and which may have no engine to move them.

use decant_api::agent::{Attempt, Report};
use decant_api::controller::MigrateVm;
use decant_api::{DomainSettings, MigrationEngine, Vm, VmState};

use super::script::Script;

fn domain(host: &str, uuid: &str, engine: Option<MigrationEngine>, state: VmState) -> Vm {
    let why = (engine != Some(MigrationEngine::Decant)).then(|| "it has a \x1b[1mTPM".into());
    let spec = DomainSettings { uuid: uuid.into(), engine, why }.into_spec("web", 4);
    Vm { spec, host: host.into(), epoch: 1, state, reason: None }
}

fn lists(script: &mut Script, host: &str, vms: Vec<Vm>) {
    let report = Report { vms, vmms: vec!["libvirt".into()], ..script.report(host, None, None) };
    script.fleet.handle_report(report);
}

fn with_a_domain(engine: Option<MigrationEngine>) -> Script {
    let mut script = Script::without_the_vm();
    lists(&mut script, "a", vec![domain("a", "1", engine, VmState::Running)]);
    lists(&mut script, "b", Vec::new());
    script
}

fn states(script: &Script) -> Vec<VmState> {
    script.fleet.vms().iter().map(|vm| vm.state).collect()
}

#[test]
fn a_domain_that_is_shut_off_is_forgotten_and_one_that_goes_down_with_its_host_has_failed() {
    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    lists(&mut script, "a", Vec::new());
    assert_eq!(states(&script), []);

    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    script.reboots("a");
    assert_eq!(states(&script), [VmState::Failed]);
}

#[test]
fn a_domain_that_vanishes_in_a_move_has_not_been_shut_off() {
    let mut script = with_a_domain(Some(MigrationEngine::Decant));
    let order = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap();
    lists(&mut script, "a", Vec::new());
    script.fleet.finished(&super::Order::Move(order.into()), None);
    assert_eq!(states(&script), [VmState::Failed]);
}

#[test]
fn a_dry_run_says_which_engine_and_why_and_a_domain_with_none_blocks_the_drain() {
    let script = with_a_domain(Some(MigrationEngine::Libvirt));
    let planned = script.fleet.drain_plan("a", 0).unwrap().moves.remove(0);
    assert_eq!(planned.engine, MigrationEngine::Libvirt);
    assert_eq!(planned.why.unwrap(), "it has a [1mTPM");

    let mut script = with_a_domain(None);
    let refusal = script.fleet.migrate_vm("web", MigrateVm::default()).unwrap_err();
    assert!(refusal.to_string().contains("TPM"), "{refusal}");
    script.drain("a");
    assert!(script.step().is_empty() && script.blocker().contains("TPM"));
}

#[test]
fn a_held_domain_is_not_discarded_for_another_of_the_same_name() {
    for (uuid, discards) in [("1", 1), ("2", 0)] {
        let (mut script, engine) = (Script::without_the_vm(), Some(MigrationEngine::Decant));
        lists(&mut script, "a", vec![domain("a", "1", engine, VmState::Held)]);
        lists(&mut script, "b", vec![domain("b", uuid, engine, VmState::Running)]);
        assert_eq!(script.step().len(), discards);
    }
}

#[test]
fn a_move_that_libvirts_caller_ordered_is_not_cancelled_before_its_source_reports_it() {
    for (engine, cancels) in [(None, 0), (Some(MigrationEngine::Decant), 1)] {
        let (mut script, copy) =
            (with_a_domain(engine), domain("b", "1", engine, VmState::Incoming));
        let attempt = Attempt {
            id: decant_api::MigrationId(1),
            ticket: String::new(),
            vm: copy.spec.clone(),
            epoch: 2,
            source: "a".into(),
            destination: "b".into(),
            parameters: Default::default(),
        };
        let report = script.report("b", None, Some(attempt.unstarted(Default::default())));
        script.fleet.handle_report(Report { vms: vec![Vm { epoch: 2, ..copy }], ..report });
        assert_eq!(script.step().len(), cancels);
    }
}
