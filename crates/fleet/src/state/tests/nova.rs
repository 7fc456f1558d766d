//! Drains of compute hosts, with a Nova that says what it is told to.

use decant_api::agent::{Definitions, Report};
use decant_api::controller::Drain;
use decant_api::rollout::{Stage, StartRollout};
use decant_api::rules::{SetVmRules, VmRules};
use decant_api::{DomainSettings, Vm, VmState};

use super::rollout::handovers;
use super::script::Script;
use crate::state::{DISABLED_REASON, LiveMigration, NovaServer, NovaService};

const OURS: Option<&str> = Some(DISABLED_REASON);

/// Each agent reports, and the server's domain runs on `home`.
fn runs_on(script: &mut Script, home: &str) {
    for host in ["a", "b"] {
        let why = Some(DomainSettings::why_of_cloud("OpenStack"));
        let spec = DomainSettings { uuid: "1".into(), engine: None, why }.into_spec("instance", 4);
        let vm = Vm { spec, host: host.into(), epoch: 1, state: VmState::Running, reason: None };
        script.fleet.handle_report(Report {
            vms: Vec::from_iter((host == home).then_some(vm)),
            vmms: vec!["libvirt".into()],
            cloud: Some("it has `proxy_socket` set".into()),
            ..script.report(host, None, None)
        });
    }
}

/// Host `a` is being drained, and Nova has yet to answer.
fn draining(home: &str) -> Script {
    let mut script = Script::without_the_vm();
    script.fleet.use_nova();
    runs_on(&mut script, home);
    script.drain("a");
    script
}

fn service(host: &str, disabled: Option<&str>) -> NovaService {
    let (id, zone, disabled) = (host.into(), "nova".into(), disabled.map(Into::into));
    NovaService {
        id,
        host: format!("{host}.example"),
        zone,
        is_up: true,
        disabled,
        heartbeat: None,
    }
}

/// Gives `a`'s reason for being disabled, and returns whether each switch disables.
fn lists(script: &mut Script, disabled: Option<&str>) -> Vec<bool> {
    let services = vec![service("a", disabled), service("b", None)];
    script.fleet.handle_services(Ok(services)).iter().map(|it| it.disables).collect()
}

fn server(status: &str, task: Option<&str>) -> Vec<NovaServer> {
    let (id, host, status) = ("1".into(), "a.example".into(), status.into());
    vec![NovaServer { id, host, status, task: task.map(Into::into), is_left: false }]
}

fn surveys(script: &mut Script, servers: Vec<NovaServer>) {
    let survey = script.fleet.due_surveys().remove(0);
    script.fleet.handle_survey(&survey, Ok(servers));
}

fn asks(script: &mut Script) -> Vec<LiveMigration> {
    assert_eq!(script.step(), [], "no agent is told to move a server");
    script.fleet.take_live_migrations()
}

#[test]
fn a_host_is_drained_only_once_nova_has_recorded_the_last_move() {
    let mut script = draining("a");
    assert_eq!(script.progress("a"), Drain::Draining);
    assert_eq!(lists(&mut script, None), [true]);
    assert_eq!(asks(&mut script), []);
    lists(&mut script, OURS);
    surveys(&mut script, server("ACTIVE", None));
    let order = asks(&mut script).remove(0);
    assert_eq!(order.nova_hosts, ["a.example", "b.example"]);
    assert_eq!(asks(&mut script), []);

    runs_on(&mut script, "b");
    assert_eq!(script.progress("a"), Drain::Draining);
    let early = script.fleet.due_surveys().remove(0);
    script.fleet.finish_live_migration(&order, Ok(()));
    script.fleet.handle_survey(&early, Ok(server("ACTIVE", None)));
    assert_eq!(script.progress("a"), Drain::Draining);
    surveys(&mut script, vec![]);
    assert_eq!(script.progress("a"), Drain::Drained);
}

#[test]
fn a_new_leader_waits_for_its_predecessors_move_and_enables_its_service() {
    let mut script = draining("a").with_a_new_controller();
    script.fleet.use_nova();
    runs_on(&mut script, "a");
    assert!(lists(&mut script, OURS).is_empty());
    assert_eq!(asks(&mut script), []);
    surveys(&mut script, server("MIGRATING", Some("migrating")));
    assert_eq!((asks(&mut script), script.progress("a")), (vec![], Drain::Draining));
    script.now_ms += 10 * 60_000;
    assert!(script.blocker().contains("long had server 1 in `migrating`"));

    script.fleet.uncordon("a").unwrap();
    assert!(lists(&mut script, OURS).is_empty(), "the store has yet to get the uncordon");
    script.fleet.handle_saved(script.fleet.changes_made());
    assert_eq!(lists(&mut script, OURS), [false]);
    assert!(lists(&mut script, Some("")).is_empty(), "someone else has disabled it since");
}

#[test]
fn a_service_is_enabled_only_once_its_host_can_start_a_server() {
    let mut script = draining("b");
    script.fleet.uncordon("a").unwrap();
    script.fleet.handle_saved(script.fleet.changes_made());
    let locked = Report { refuses_starts: Some(true), ..script.report("a", None, None) };
    script.fleet.handle_report(locked);
    assert!(lists(&mut script, OURS).is_empty());
    runs_on(&mut script, "b");
    assert_eq!(lists(&mut script, OURS), [false]);
    script.fleet.handle_unreachable("a", "it is off");
    assert!(lists(&mut script, OURS).is_empty());
}

#[test]
fn an_empty_host_is_not_drained_while_nova_may_put_a_server_there() {
    let mut script = draining("b");
    assert_eq!(script.fleet.host("a").unwrap().drain, Some(Drain::Draining));
    assert_eq!(lists(&mut script, Some("AUTO: Connection to libvirt lost")), [true]);
    assert_eq!(script.fleet.due_surveys(), []);
    lists(&mut script, OURS);
    surveys(&mut script, server("BUILD", None));
    assert_eq!(script.progress("a"), Drain::Draining);
    surveys(&mut script, server("ACTIVE", None));
    assert!(script.blocker().contains("where it does not run"));
    surveys(&mut script, server("SHUTOFF", None));
    assert_eq!(script.progress("a"), Drain::Drained);

    assert_eq!(lists(&mut script, None), [true], "someone has enabled it");
    assert_eq!(script.progress("a"), Drain::Draining);
}

#[test]
fn one_failed_call_blocks_nothing_and_a_silent_nova_leaves_no_host_drained() {
    let mut script = draining("b");
    lists(&mut script, OURS);
    surveys(&mut script, vec![]);
    for _ in 0..2 {
        script.fleet.handle_services(Err("it timed out".into()));
        assert_eq!(script.progress("a"), Drain::Draining);
    }
    script.fleet.handle_services(Err("it timed out".into()));
    assert_eq!(script.blocker(), "it timed out");
}

#[test]
fn a_blocker_says_why_nova_has_no_use_for_a_host() {
    let (a, b) = (service("a", OURS), service("b", None));
    for (services, words) in [
        ([a.clone(), service("b", Some("bad DIMM"))], "disabled, and not by decant"),
        ([a.clone(), NovaService { is_up: false, ..b.clone() }], "compute service is down"),
        ([a.clone(), NovaService { zone: "far".into(), ..b.clone() }], "availability zone `far`"),
        ([NovaService { is_up: false, ..a.clone() }, b.clone()], "host's compute service is down"),
        ([service("x", None), b], "no compute service on a host called `a`"),
        ([a, service("a.other", None)], "may be Nova's `a.example` or `a.other.example`"),
    ] {
        let mut script = draining("a");
        assert_eq!(script.fleet.handle_services(Ok(services.into())), []);
        assert!(script.blocker().contains(words), "{}", script.blocker());
    }
}

/// Whether `a`, which has no domain and has libvirt's hook, is to refuse starts.
fn locks(script: &mut Script) -> bool {
    let report = Report { refuses_starts: Some(false), ..script.report("a", None, None) };
    script.fleet.handle_report(report);
    script.fleet.start_lock_change(&script.fleet.hosts["a"]) == Some(true)
}

#[test]
fn libvirt_refuses_no_start_while_nova_may_be_rebooting_a_server() {
    let mut script = draining("a");
    lists(&mut script, OURS);
    surveys(&mut script, server("SHUTOFF", None));
    assert!(!locks(&mut script), "that list is from before the domain ended");
    surveys(&mut script, server("HARD_REBOOT", Some("reboot_started_hard")));
    assert!(!locks(&mut script));
    surveys(&mut script, server("SHUTOFF", None));
    assert!(locks(&mut script));
}

fn parked_servers() -> [(Vec<NovaServer>, &'static str); 2] {
    let resized =
        NovaServer { host: "b.example".into(), ..server("VERIFY_RESIZE", None).remove(0) };
    [(server("SUSPENDED", None), "server resume 1"), (vec![resized], "resize confirm 1")]
}

#[test]
fn a_suspended_server_or_an_unconfirmed_resize_blocks_the_drain_and_may_still_start() {
    for (servers, advice) in parked_servers() {
        let mut script = draining("b");
        lists(&mut script, OURS);
        surveys(&mut script, servers);
        assert!(script.blocker().contains(advice), "{}", script.blocker());
        assert!(!locks(&mut script));
        surveys(&mut script, vec![]);
        assert!(locks(&mut script));
    }
}

/// The agent of `a`, which is empty, has found server `1` suspended.
fn finds_suspended(script: &mut Script) {
    let (drain_blocker, suspended) = (Some("the agent's word".into()), vec!["1".into()]);
    let definitions = Definitions { drain_blocker, suspended, ..Definitions::default() };
    let (vmms, cloud) = (vec!["libvirt".into()], Some("it has `proxy_socket` set".into()));
    let report = script.report("a", None, None);
    script.fleet.handle_report(Report {
        definitions: Some(definitions),
        refuses_starts: Some(false),
        vmms,
        cloud,
        ..report
    });
}

fn suspended(is_left: bool) -> Vec<NovaServer> {
    vec![NovaServer { is_left, ..server("SUSPENDED", None).remove(0) }]
}

#[test]
fn a_suspended_server_is_left_on_a_drained_host_only_while_it_is_locked_for_that() {
    let mut script = draining("b");
    finds_suspended(&mut script);
    for (servers, is_left) in [(suspended(false), false), (suspended(true), true), (vec![], false)]
    {
        lists(&mut script, OURS);
        surveys(&mut script, servers);
        assert_eq!(
            script.fleet.start_lock_change(&script.fleet.hosts["a"]),
            is_left.then_some(true)
        );
        assert_eq!(script.fleet.refuse_starts_on("a").locked_servers.len(), usize::from(is_left));
    }
}

#[test]
fn a_dry_run_goes_by_novas_fresh_list_and_not_by_the_last_survey() {
    let mut script = draining("b");
    finds_suspended(&mut script);
    lists(&mut script, OURS);
    surveys(&mut script, suspended(false));
    for (servers, expected) in [(suspended(true), vec![]), (vec![], vec!["the agent's word"])] {
        let mut blockers = script.fleet.drain_plan("a", 0).unwrap().blockers;
        script.fleet.add_parked("a", &servers, &mut blockers);
        assert_eq!(Vec::from_iter(blockers.iter().map(|blocker| &*blocker.reason)), expected);
    }
}

#[test]
fn a_dry_run_and_a_rollout_get_past_a_suspended_server_that_is_locked() {
    let mut script = draining("b");
    script.fleet.uncordon("a").unwrap();
    finds_suspended(&mut script);
    lists(&mut script, None);
    assert_eq!(script.fleet.due_surveys(), [], "nothing depends on its lock yet");
    for is_left in [false, true] {
        let mut blockers = script.fleet.drain_plan("a", 0).unwrap().blockers;
        script.fleet.add_parked("a", &suspended(is_left), &mut blockers);
        assert_eq!(blockers.len(), usize::from(!is_left), "{blockers:?}");
    }
    let request = StartRollout { hosts: vec!["a".into()], ..StartRollout::default() };
    script.fleet.start_rollout(request, 0).unwrap();
    for is_left in [false, true] {
        script.step();
        lists(&mut script, None);
        surveys(&mut script, suspended(is_left));
        script.step();
        let stage = script.fleet.rollout().unwrap().hosts.remove(0).stage;
        assert_eq!(stage == Stage::Draining, is_left, "{stage:?}");
    }
}

#[test]
fn a_rollout_gives_a_host_no_further_turn_until_its_parked_server_is_gone() {
    for (servers, advice) in parked_servers() {
        let mut script = draining("b");
        script.fleet.uncordon("a").unwrap();
        let request = StartRollout { hosts: vec!["a".into()], ..StartRollout::default() };
        script.fleet.start_rollout(request, 0).unwrap();
        script.step();
        lists(&mut script, OURS);
        surveys(&mut script, servers);
        for _ in 0..3 {
            script.now_ms += 60_000;
            script.step();
        }
        lists(&mut script, None);
        script.step();
        let stage = |script: &Script| script.fleet.rollout().unwrap().hosts.remove(0).stage;
        assert!(
            matches!(stage(&script), Stage::Waiting { blockers } if blockers[0].reason.contains(advice))
        );
        surveys(&mut script, vec![]);
        script.step();
        assert_eq!(stage(&script), Stage::Draining);
    }
}

#[test]
fn a_compute_host_that_only_nova_knows_for_one_is_not_drained_while_nova_leaves_it_out() {
    let mut script = Script::without_the_vm();
    script.fleet.use_nova();
    script.drain("a");
    (0..3).for_each(|_| _ = script.fleet.handle_services(Err("it timed out".into())));
    assert_eq!(script.blocker(), "it timed out");
    lists(&mut script, None);

    let mut script = script.with_a_new_controller();
    script.fleet.use_nova();
    ["a", "b"].into_iter().for_each(|host| script.says(host, None, None));
    script.fleet.handle_services(Ok(vec![]));
    assert!(script.blocker().contains("its cell must be up"));
}

/// Host `a` has been patched, and has rebooted.
fn returning() -> Script {
    let mut script = draining("b");
    script.fleet.uncordon("a").unwrap();
    let request = StartRollout { hosts: vec!["a".into()], ..StartRollout::default() };
    script.fleet.start_rollout(request, 0).unwrap();
    script.step();
    lists(&mut script, OURS);
    surveys(&mut script, vec![]);
    assert_eq!(handovers(&mut script), ["a"]);
    script.reboots("a");
    script.fleet.patch_done("a").unwrap();
    script
}

fn stage_after(script: &mut Script, heartbeat: &str, disabled: Option<&str>) -> Stage {
    let a = NovaService { heartbeat: Some(heartbeat.into()), ..service("a", disabled) };
    script.fleet.handle_services(Ok(vec![a, service("b", None)]));
    script.now_ms += 10_000;
    script.step();
    script.fleet.rollout().unwrap().hosts.remove(0).stage
}

#[test]
fn a_patched_host_returns_only_once_its_compute_service_has_reported_again() {
    let script = &mut returning();
    assert!((0..6).all(|_| stage_after(script, "before the reboot", OURS) == Stage::Returning));
    assert_eq!(stage_after(script, "since", OURS), Stage::Patched);
}

#[test]
fn disabling_a_dead_service_does_not_pass_for_its_heartbeat() {
    let script = &mut returning();
    for (written, reason) in [("as it died", Some("AUTO: no libvirt")), ("by decant", OURS)] {
        assert!((0..3).all(|_| stage_after(script, written, reason) == Stage::Returning));
    }
    assert_eq!(stage_after(script, "by the service", OURS), Stage::Patched);
}

#[test]
fn the_service_of_another_host_with_the_same_short_name_is_left_alone() {
    let mut script = draining("a");
    script.add("a.other.example");
    let services = vec![service("a.other", None), service("b", None)];
    assert_eq!(script.fleet.handle_services(Ok(services)), []);
    assert!(script.blocker().contains("no compute service on a host called `a`"));
}

#[test]
fn a_rebalance_is_not_foretold_while_nova_may_be_at_an_earlier_leaders_move() {
    let mut script = draining("b");
    lists(&mut script, OURS);
    let spread = serde_json::from_str(r#"{"goal": "spread"}"#).unwrap();
    for may_have_any in [true, false] {
        script.fleet.note_earlier_live_migrations(may_have_any);
        let plan = script.fleet.rebalance_plan(&spread, &Default::default());
        assert_eq!(plan.is_err(), may_have_any);
    }
}

#[test]
fn a_server_gets_no_lasting_parameters_and_one_that_has_some_is_not_moved_without_them() {
    let mut script = draining("a");
    let request = SetVmRules { parameters: Some(Default::default()), ..SetVmRules::default() };
    assert!(script.fleet.set_vm_rules("instance", request).is_err());

    let rules = VmRules { parameters: Some(Default::default()), ..VmRules::default() };
    script.fleet.rules = std::sync::Arc::new([("1".into(), rules)].into());
    lists(&mut script, OURS);
    surveys(&mut script, server("ACTIVE", None));
    assert_eq!(asks(&mut script), []);
    assert!(script.blocker().contains("vm unset --parameters"));
}

#[test]
fn a_rebalance_under_a_leader_that_nova_has_not_answered_waits_and_then_names_the_server() {
    let mut script = draining("a");
    let order = script.fleet.order_move("instance", "a", "b", None);
    let mut end = super::script::going(&order.attempt, decant_api::Phase::Completed);
    end.stats.downtime_us = Some(1);
    script.says("a", None, Some(end));
    runs_on(&mut script, "b");
    script.fleet.finished(&crate::state::Order::Move(order.into()), None);
    script.fleet.tell(crate::state::EventRecorder::default().poll(&script.fleet), 1);
    script.fleet.uncordon("a").unwrap();

    let back = serde_json::from_str(r#"{ "goal": "back", "host": "a" }"#).unwrap();
    script.fleet.start_rebalance(&back).unwrap();
    let mut fail = || {
        script.fleet.handle_services(Err("no answer".into()));
        script.step();
        script.fleet.rebalance().unwrap()
    };
    assert_eq!(fail().ended_ms, None);
    let end = (0..20).map(|_| fail()).find(|it| it.ended_ms.is_some()).unwrap();
    assert_eq!(end.stranded.count, 1);
}

#[test]
fn a_server_that_ends_in_its_move_counts_against_a_rollout_unless_its_tenant_has_deleted_it() {
    use crate::state::NotMoved::{Deleted, Destination};
    for (answer, failures) in [(Some(Deleted), 0), (Some(Destination("no".into())), 1), (None, 1)] {
        let mut script = draining("a");
        let hosts = vec!["a".into()];
        script.fleet.start_rollout(StartRollout { hosts, ..Default::default() }, 0).unwrap();
        lists(&mut script, OURS);
        surveys(&mut script, server("ACTIVE", None));
        let order = asks(&mut script).remove(0);
        let attempt = decant_api::agent::Attempt { vm: order.vm.clone(), ..Script::draining().1 };
        let mut end = super::script::failed(&attempt, decant_api::VmOutcome::Lost).unwrap();
        end.failure.as_mut().unwrap().kind = decant_api::FailureKind::GuestExited;
        for view in [super::script::going(&attempt, decant_api::Phase::Active), end] {
            ["a", "b"].into_iter().for_each(|host| script.says(host, None, Some(view.clone())));
        }
        match answer {
            Some(answer) => script.fleet.finish_live_migration(&order, Err(answer)),
            None => script = script.with_a_new_controller().with_a_new_controller(),
        }
        assert_eq!(script.fleet.rollout.as_ref().unwrap().failures, failures);
    }
}
