//! A host that may reboot refuses starts and gets no VM, until somebody vouches for it.

use decant_api::VmState::Running;
use decant_api::agent::Definitions;
use decant_api::controller::{AddHost, Drain};
use decant_api::rollout::{Policy, Stage, StartRollout};
use decant_api::{DomainSettings, MigrationEngine};

use super::rollout::handovers;
use super::script::Script;
use crate::state::*;

/// A report of `b`, whose agent has libvirt's hook.
fn locked(script: &Script, refuses_starts: bool, was_drained: bool) -> Report {
    let (refuses_starts, was_drained) = (Some(refuses_starts), Some(was_drained));
    Report { refuses_starts, was_drained, ..script.report("b", None, None) }
}

/// The same from a new boot, which has started a domain.
fn rebooted(script: &Script, was_drained: Option<bool>) -> Report {
    let engine = Some(MigrationEngine::Decant);
    let spec = DomainSettings { uuid: "1".into(), engine, why: None }.into_spec("cold", 1);
    let vms = vec![Vm { spec, host: "b".into(), epoch: 1, state: Running, reason: None }];
    Report { vms, was_drained, boot_id: "second".into(), ..locked(script, false, true) }
}

/// The change to `b`'s start lock that follows a report.
fn lock_change(script: &mut Script, report: Report) -> Option<bool> {
    script.fleet.handle_report(report);
    script.fleet.start_lock_change(&script.fleet.hosts["b"])
}

fn start_rollout(script: &mut Script) -> Result<(), Error> {
    let request = StartRollout { hosts: vec!["b".into()], policy: Policy::default() };
    script.fleet.start_rollout(request, script.now_ms)
}

fn handed_over(has_hook: bool) -> Script {
    let mut script = Script::new();
    script.fleet.use_hooks(Hooks { patches: has_hook, ..Hooks::default() });
    start_rollout(&mut script).unwrap();
    assert_eq!(handovers(&mut script), ["b"]);
    script
}

#[test]
fn a_host_whose_patch_may_go_on_refuses_starts_until_it_is_uncordoned() {
    for end in [Some(HookEnd::Exited(255)), Some(HookEnd::Killed), Some(HookEnd::Exited(0)), None] {
        let mut script = handed_over(end.is_some());
        for (run, end) in script.fleet.take_due_hooks().iter().zip(end) {
            script.fleet.handle_hook_end(run, end);
        }
        script.now_ms += Policy::default().patch_timeout_ms;
        script.step();
        assert!(!script.fleet.hosts["b"].is_patching());
        let report = locked(&script, true, true);
        assert_eq!(lock_change(&mut script, report.clone()), None, "{end:?}");
        assert!(script.fleet.host("b").unwrap().may_reboot.is_some());
        _ = script.fleet.patch_done("b");
        script.fleet.uncordon("b").unwrap();
        assert_eq!(lock_change(&mut script, report), Some(false));
    }
}

#[test]
fn a_host_in_mid_patch_refuses_starts_again_though_its_boot_has_started_a_domain() {
    let mut script = handed_over(true);
    let report = rebooted(&script, Some(true));
    assert_eq!(lock_change(&mut script, report), Some(true));
}

#[test]
fn a_host_that_is_upgraded_in_mid_patch_refuses_starts_and_an_old_agent_is_not_asked_in_vain() {
    for (was_drained, change) in [(Some(false), Some(true)), (None, None)] {
        let mut script = handed_over(true);
        let report = rebooted(&script, was_drained);
        assert_eq!(lock_change(&mut script, report), change);
    }
}

#[test]
fn a_vm_that_may_be_on_a_host_that_an_old_store_lacks_is_neither_failed_nor_destroyed() {
    let mut script = Script::new().with_a_new_controller();
    script.fleet.handle_old_store("a", 5);
    script.reboots("a");
    script.says("b", None, None);
    assert_eq!(script.fleet.vms()[0].state, decant_api::VmState::Unknown);
    assert!(matches!(script.fleet.destroy_vm("vm"), Err(Error::Unconfirmed(_))));
    script.fleet.confirm_hosts();
    assert_eq!(script.fleet.vms()[0].state, decant_api::VmState::Failed);
}

#[test]
fn a_drain_that_the_last_release_began_has_an_id_so_that_a_repeat_keeps_its_policy() {
    let mut script = Script::new();
    script.drain("b");
    script.fleet.amend("b", |it| it.drain_id = None);
    assert!(script.fleet.host("b").unwrap().drain_id.is_some());
}

#[test]
fn an_old_store_lifts_no_start_lock_and_allows_no_second_hook() {
    let mut script = Script::new().with_a_new_controller();
    script.fleet.handle_old_store("a", 5);
    let report = locked(&script, true, true);
    assert_eq!(lock_change(&mut script, report.clone()), None);
    script.fleet.confirm_hosts();
    assert!(matches!(start_rollout(&mut script), Err(Error::MayReboot(..))));
    script.fleet.uncordon("b").unwrap();
    assert_eq!(lock_change(&mut script, report), Some(false));
    start_rollout(&mut script).unwrap();
}

#[test]
fn after_an_old_store_a_host_with_domains_is_open_only_if_it_says_that_it_was_not_drained() {
    for was_drained in [Some(true), None, Some(false)] {
        let mut script = Script::new().with_a_new_controller();
        script.fleet.handle_old_store("a", 5);
        script.says("a", Some((Running, 1)), None);
        script.fleet.handle_report(rebooted(&script, was_drained));
        assert_eq!(script.fleet.plan_move("vm", None).is_ok(), was_drained == Some(false));
    }
}

#[test]
fn a_host_is_drained_only_once_its_agent_has_recorded_that() {
    let mut script = Script::new();
    script.drain("b");
    let report = Report { refuses_starts: None, ..locked(&script, false, false) };
    assert_eq!(lock_change(&mut script, report.clone()), Some(true));
    assert_eq!(script.progress("b"), Drain::Draining);
    script.fleet.handle_report(Report { was_drained: Some(true), ..report });
    assert_eq!(script.progress("b"), Drain::Drained);
}

#[test]
fn a_domain_that_a_refused_start_would_harm_blocks_a_drain_and_its_dry_run() {
    let mut script = Script::new();
    script.drain("b");
    let drain_blocker = Some("it is suspended".into());
    let definitions = Some(Definitions { drain_blocker, ..Definitions::default() });
    let report = Report { definitions, ..locked(&script, false, false) };
    assert_eq!(lock_change(&mut script, report), None);
    let blockers = script.fleet.drain_plan("b", 0).unwrap().blockers;
    assert_eq!(blockers[0].reason, "it is suspended");
    assert_eq!(script.progress("b"), Drain::Blocked { blockers });
}

#[test]
fn a_host_that_failed_its_patch_in_a_store_of_39a7c91_is_not_skipped_as_patched() {
    let stored = serde_json::json!({
        "address": "192.0.2.1:7401", "rack": null, "cordoned": true, "drain": false,
        "turn": { "failed": { "reason": "the patch hook ended with exit status: 1" } },
    });
    let mut script = Script::new();
    script.fleet.amend("b", |it| *it = serde_json::from_value(stored).unwrap());
    let mut script = script.with_a_new_controller();
    let kernel = Some("6.1".to_owned());
    script.fleet.handle_report(Report { kernel: kernel.clone(), ..script.report("b", None, None) });
    let mut policy = Policy::default();
    (policy.checks.kernel, policy.checks.skip_patched) = (kernel, true);
    script.fleet.start_rollout(StartRollout { hosts: vec!["b".into()], policy }, 0).unwrap();
    assert_eq!(script.fleet.rollout().unwrap().skipped, []);
}

#[test]
fn a_silent_host_whose_hook_may_go_on_is_removed_only_on_the_operators_word() {
    let mut script = handed_over(true);
    let run = script.fleet.take_due_hooks().remove(0);
    script.fleet.handle_hook_end(&run, HookEnd::Exited(255));
    script.fleet.handle_unreachable("b", "it is cut off");
    assert_eq!(script.fleet.remove_host("b"), Err(Error::UnfinishedHook("b".into())));
    script.fleet.patch_done("b").unwrap();
    script.fleet.remove_host("b").unwrap();
}

#[test]
fn a_host_that_is_removed_after_its_patch_still_counts_as_patched() {
    let mut script = handed_over(false);
    script.reboots("b");
    script.fleet.patch_done("b").unwrap();
    script.step();
    script.fleet.remove_host("b").unwrap();
    let rollout = script.fleet.rollout().unwrap();
    assert_eq!((&rollout.hosts[0].stage, rollout.skipped), (&Stage::Patched, vec![]));
}

#[test]
fn a_host_that_is_added_after_a_lost_store_keeps_its_list_of_domains_to_start() {
    let mut script = Script::new();
    script.fleet.handle_old_store("a", 5);
    script.fleet.add_host("c", AddHost::at(([192, 0, 2, 1], 7401).into())).unwrap();
    let shut_down = Some([("1".into(), "web".into())].into());
    script.fleet.handle_report(Report { shut_down, ..script.report("c", None, None) });
    script.step();
    assert_eq!(script.fleet.host("c").unwrap().to_restart, ["web"]);
}
