//! A real controller, against agents that report what a test tells them to.

use std::convert::Infallible;
use std::future::ready;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::routing::{get, post};
use decant_api::agent::{Attempt, Delta, Outgoing, Report};
use decant_api::controller::{AddHost, MigrateVm};
use decant_api::events::EventKind;
use decant_api::lists::{HostQuery, HostState, MigrationQuery, VmQuery};
use decant_api::rollout::{Policy, Stage, StartRollout};
use decant_api::{Migration, Phase, ProblemKind, Stats, Vm, VmSpec, VmState};
use decant_fleet::controller::{Config, Controller};
use decant_http::{ControllerClient, Error, ErrorResponse, Json, Reply, lines, serve};
use futures_util::stream::{repeat, unfold};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

#[path = "../../threads/tests/refusal/mod.rs"]
mod refusal;

const TICK: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Agent {
    report: Mutex<Report>,
    /// Added to its term each time that it is read.
    term_step: Mutex<u64>,
    /// While a test holds this, the agent is slow to accept an incoming VM.
    launching: tokio::sync::Mutex<()>,
    refusal: Mutex<Option<&'static str>>,
    /// The boot ID in the last report that it has sent.
    reported_boot: Mutex<Option<String>>,
}

impl Agent {
    fn report(&self) -> Report {
        let mut report = self.report.lock();
        report.watermark.clock_us += 1;
        report.watermark.term = report.watermark.term.saturating_add(*self.term_step.lock());
        report.clone()
    }

    fn accept(&self, attempt: &Attempt) -> Reply<Migration> {
        if let Some(cause) = *self.refusal.lock() {
            return Err(ErrorResponse::new(ProblemKind::Internal, cause));
        }
        let view = attempt.unstarted(Stats::default());
        self.report.lock().migrations.push(view.clone());
        Ok(Json(view))
    }

    async fn serve(self: Arc<Self>) -> SocketAddr {
        type This = State<Arc<Agent>>;
        let deltas = async |State(agent): This| {
            lines(unfold((agent, Report::default()), async |(agent, last)| {
                sleep(TICK).await;
                // A stream falls silent at a reboot.
                if !last.host.is_empty() && last.boot_id != agent.report.lock().boot_id {
                    std::future::pending().await
                }
                let report = agent.report();
                *agent.reported_boot.lock() = Some(report.boot_id.clone());
                Some((Delta::between(&last, &report), (agent, report)))
            }))
        };
        let incoming = async |State(agent): This, Json(attempt): Json<Attempt>| {
            drop(agent.launching.lock().await);
            agent.accept(&attempt)
        };
        let outgoing =
            async |State(agent): This, Json(order): Json<Outgoing>| agent.accept(&order.attempt);
        let unknown =
            async || ErrorResponse::new(ProblemKind::NotFound, "this host has no migration");
        let router = Router::new()
            .route("/v2/deltas", get(deltas))
            .route("/v2/watermark", get(async |State(agent): This| Json(agent.report().watermark)))
            .route("/v2/doctor", get(async || "[]"))
            .route("/v2/incoming", post(incoming))
            .route("/v2/outgoing", post(outgoing))
            .route("/v2/migrations/{id}/postcopy", post(unknown))
            .with_state(self);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async { serve(listener, None, router).await });
        address
    }
}

/// Hosts `a`, which runs `vm`, and `b`.
async fn start() -> (ControllerClient, [Arc<Agent>; 2], TempDir) {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    // The hook runs until there is a file `go`.
    let hook =
        format!("cd {:?}; touch began; until [ -e go ]; do sleep 0.05; done", directory.path());
    let store = directory.path().join("store");
    let config = format!("listen = '127.0.0.1:0'\nstore = {store:?}\nplaintext = true");
    let config = format!("{config}\npatch_hook = ['sh', '-c', '{hook}']");
    let config = Config { hook_dir: directory.path().into(), ..toml::from_str(&config).unwrap() };
    let controller = Controller::bind(config).await.unwrap();
    let api = ControllerClient::new(controller.address(), None);
    tokio::spawn(controller.run());

    let agents = ["a", "b"].map(|host| {
        let vmms = vec!["vmm".into()];
        let mut report = Report { host: host.into(), capacity_mib: 10, vmms, ..Report::default() };
        (report.watermark.clock_us, report.parameters_version) =
            (1_000_000, decant_api::Parameters::VERSION);
        Arc::new(Agent { report: report.into(), ..Agent::default() })
    });
    let (spec, state) = (VmSpec::new("vm", 1, "vmm"), VmState::Running);
    agents[0].report.lock().vms.push(Vm { spec, host: "a".into(), epoch: 1, state, reason: None });
    for (name, agent) in ["a", "b"].into_iter().zip(&agents) {
        let host = AddHost::at(agent.clone().serve().await);
        eventually(async || api.add_host(name, &host).await.ok()).await;
    }
    (api, agents, directory)
}

async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let polling = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => sleep(TICK).await,
            }
        }
    };
    timeout(TIMEOUT, polling).await.expect("it never happened")
}

async fn migrate(api: &ControllerClient) -> Result<Migration, Error> {
    api.migrate_vm("vm", &MigrateVm { destination: None, parameters: None }).await
}

/// The terms that the controller has led in, once it has stopped listening to `b`.
async fn terms_once_b_is_unreachable(api: &ControllerClient) -> Vec<u64> {
    eventually(async || {
        api.host("b").await.ok()?.unreachable_reason.filter(|it| it.contains("claims term"))
    })
    .await;
    assert!(api.host("a").await.unwrap().reachable);
    let events = api.events().await.unwrap().into_iter();
    let term = |kind| if let EventKind::Leading { term } = kind { Some(term) } else { None };
    events.filter_map(|event| term(event.kind)).collect()
}

#[tokio::test]
#[test_fork::fork]
async fn a_controller_without_threads_refuses_a_dry_run_and_leads_on() {
    refusal::refuse_threads();
    let (api, _agents, _store) = start().await;
    let request = serde_json::json!({ "rollout": {}, "link_rate": 1000, "patch_ms": 1 });
    let refused = api.dry_run(&serde_json::from_value(request).unwrap()).await.unwrap_err();
    assert!(refused.to_string().contains("cannot start a thread"), "{refused}");
    migrate(&api).await.unwrap();
}

#[tokio::test]
async fn a_dry_run_says_that_it_does_not_know_what_a_host_that_cannot_tell_would_do() {
    let (api, _agents, _store) = start().await;
    let request = serde_json::json!({ "rollout": {}, "link_rate": 1 << 30, "patch_ms": 1 });
    let doubts = [
        api.drain_plan("a").await.unwrap().moves.remove(0).doubt,
        api.plan_move("vm", &MigrateVm::default()).await.unwrap().doubt,
        api.dry_run(&serde_json::from_value(request).unwrap()).await.unwrap().moves.remove(0).doubt,
    ];
    for doubt in doubts {
        assert!(doubt.as_ref().is_some_and(|it| it.contains("cannot tell")), "{doubt:?}");
    }
}

#[tokio::test]
async fn a_host_cannot_use_up_the_terms() {
    let (api, [_, b], _store) = start().await;
    b.report.lock().watermark.term = u64::MAX;
    assert_eq!(terms_once_b_is_unreachable(&api).await, [1]);
}

#[tokio::test]
async fn a_host_whose_term_keeps_rising_ends_only_one_term() {
    let (api, [_, b], _store) = start().await;
    *b.term_step.lock() = 10;
    assert_eq!(terms_once_b_is_unreachable(&api).await.len(), 2);
}

#[tokio::test]
async fn a_store_that_is_old_again_before_the_hosts_are_confirmed_closes_empty_hosts_once_more() {
    let (api, [a, _], _store) = start().await;
    let is_closed = async || api.host("b").await.ok().filter(|host| host.cordoned);
    a.report.lock().watermark.term = 2;
    let is_next = |kind: &_| *kind == EventKind::Leading { term: 3 };
    eventually(async || api.events().await.ok()?.into_iter().find(|it| is_next(&it.kind))).await;
    eventually(is_closed).await;
    eventually(async || api.uncordon("b").await.ok()).await;

    a.report.lock().watermark.term = 4;
    eventually(is_closed).await;

    // It may lie, so it closes no host a third time in this term.
    api.uncordon("b").await.unwrap();
    let asked = a.report.lock().watermark.clock_us;
    eventually(async || (a.report.lock().watermark.clock_us > asked + 3).then_some(())).await;
    assert!(is_closed().await.is_none());
}

#[tokio::test]
async fn a_hook_that_outlasts_its_term_is_heard_by_the_next() {
    let (api, [a, _], directory) = start().await;
    let policy = Policy { reboot: false, patch_timeout_ms: 120_000, ..Policy::default() };
    api.start_rollout(&StartRollout { hosts: vec!["b".into()], policy }).await.unwrap();
    eventually(async || directory.path().join("began").exists().then_some(())).await;
    a.report.lock().watermark.term = 2;
    let is_next = |kind: &_| *kind == EventKind::Leading { term: 3 };
    eventually(async || api.events().await.ok()?.into_iter().find(|it| is_next(&it.kind))).await;

    std::fs::write(directory.path().join("go"), "").unwrap();
    let stage = async || Some(api.rollout().await.ok()?.hosts.remove(0).stage);
    eventually(async || stage().await.filter(|stage| *stage == Stage::Patched)).await;
}

#[tokio::test]
async fn an_order_to_migrate_is_answered_though_its_term_ends_meanwhile() {
    let (api, [a, b], _store) = start().await;
    let launching = b.launching.lock().await;
    let end_the_term = async {
        eventually(async || api.migrations().await.ok()?.pop()).await;
        a.report.lock().watermark.term = 10;
        let is_later = |kind: &_| matches!(kind, EventKind::Leading { term } if *term > 1);
        eventually(async || api.events().await.ok()?.into_iter().find(|it| is_later(&it.kind)))
            .await;
        drop(launching);
    };
    let (answer, ()) = tokio::join!(timeout(TIMEOUT, migrate(&api)), end_the_term);
    assert!(answer.is_ok(), "it was never answered");
}

#[tokio::test]
async fn a_refusal_names_the_host_that_gave_it() {
    let (api, [_, b], _store) = start().await;
    *b.refusal.lock() = Some("No space left on device");
    assert_eq!(migrate(&api).await.unwrap_err().to_string(), "host `b`: No space left on device");
}

#[tokio::test]
async fn postcopy_during_setup_is_told_that_the_move_has_not_begun() {
    let (api, [_, b], _store) = start().await;
    let launching = b.launching.lock().await;
    let too_early = async {
        let id = eventually(async || Some(api.migrations().await.ok()?.first()?.id)).await;
        let answer = api.postcopy(id).await;
        drop(launching);
        answer
    };
    let (_, Err(Error::Refused(problem))) = tokio::join!(migrate(&api), too_early) else {
        panic!("it was not refused");
    };
    assert!(problem.message.contains("has not begun"), "{problem}");
    assert_eq!(problem.kind, ProblemKind::Conflict);
}

#[tokio::test]
async fn a_watch_ends_with_the_postcopy_time_though_the_source_reports_first() {
    let (api, [a, b], _store) = start().await;
    let id = migrate(&api).await.unwrap().id;
    a.report.lock().migrations[0].stats.downtime_us = Some(3);
    a.report.lock().migrations[0].phase = Phase::Completed;
    eventually(async || api.migrations().await.ok()?[0].phase.is_over().then_some(())).await;

    let watch = async { api.watch_migration(id).await.unwrap().next().await.unwrap() };
    let late_report = async {
        sleep(TICK * 30).await;
        let view = &mut b.report.lock().migrations[0];
        (view.phase, view.stats.postcopy_us) = (Phase::Completed, Some(7));
    };
    assert_eq!(tokio::join!(watch, late_report).0.stats.postcopy_us, Some(7));
}

#[tokio::test]
async fn a_watch_ends_with_the_downtime_though_the_destination_reports_first() {
    let (api, [a, b], _store) = start().await;
    let id = migrate(&api).await.unwrap().id;
    a.report.lock().migrations[0].phase = Phase::PostcopyActive;
    b.report.lock().migrations[0].phase = Phase::Completed;
    eventually(async || api.migrations().await.ok()?[0].phase.is_over().then_some(())).await;

    let watch = async { api.watch_migration(id).await.unwrap().next().await.unwrap() };
    let late_report = async {
        sleep(TICK * 30).await;
        let view = &mut a.report.lock().migrations[0];
        (view.phase, view.stats.downtime_us) = (Phase::Completed, Some(7));
    };
    assert_eq!(tokio::join!(watch, late_report).0.stats.downtime_us, Some(7));
}

/// In a process of its own, all of whose threads count.
#[tokio::test]
#[test_fork::fork]
async fn a_host_that_reports_without_a_break_gets_a_small_share_of_the_controller() {
    let (api, _agents, _store) = start().await;
    let report = Report { host: "c".into(), features: vec!["x".into(); 256], ..Report::default() };
    let report = Report { parameters_version: decant_api::Parameters::VERSION, ..report };
    let delta = Delta::between(&report, &report);
    let reports = (serde_json::to_string(&delta).unwrap() + "\n").repeat(10).leak();
    let endless = || Body::from_stream(repeat(Ok::<_, Infallible>(&*reports)));
    let router = Router::new()
        .route("/v2/deltas", get(move || ready(endless())))
        .route("/v2/watermark", get(async || Json(Report::default().watermark)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let host = AddHost::at(listener.local_addr().unwrap());
    tokio::spawn(async { serve(listener, None, router).await });

    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (started, cpu_before) = (Instant::now(), cpu_time());
    assert!(api.add_host("c", &host).await.unwrap().reachable);
    sleep(Duration::from_secs(4)).await;
    migrate(&api).await.unwrap();
    let (used, elapsed) = (cpu_time() - cpu_before, started.elapsed());
    assert!(used < elapsed / 2, "{used:?} of {elapsed:?}");
}

#[tokio::test]
async fn a_vm_can_move_back_as_soon_as_its_move_is_completed() {
    let (api, [a, b], _store) = start().await;
    let id = migrate(&api).await.unwrap().id;
    let leaving = {
        let copy = &mut a.report.lock().vms[0];
        (copy.state, copy.epoch) = (VmState::Leaving, 2);
        copy.clone()
    };
    a.report.lock().migrations[0].phase = Phase::PostcopyActive;
    b.report.lock().vms.push(Vm { host: "b".into(), state: VmState::Postcopy, ..leaving });
    b.report.lock().migrations[0].phase = Phase::Completed;
    eventually(async || api.migration(id).await.ok()?.phase.is_over().then_some(())).await;

    let late_reports = async {
        sleep(TICK * 20).await;
        b.report.lock().vms[0].state = VmState::Running;
        sleep(TICK * 20).await;
        let mut report = a.report.lock();
        report.vms.clear();
        report.migrations[0].phase = Phase::Completed;
    };
    assert_eq!(tokio::join!(migrate(&api), late_reports).0.unwrap().destination, "a");
}

#[tokio::test]
async fn an_agent_from_before_the_last_release_is_refused_with_the_reason() {
    let (api, [_, b], _directory) = start().await;
    b.report.lock().version = Some("0.2.0".into());
    let is_refused = async |host| {
        let reason = api.host(host).await.ok()?.unreachable_reason?;
        reason.contains("older than 0.3.0").then_some(())
    };
    eventually(async || is_refused("b").await).await;
    assert!(migrate(&api).await.is_err());

    // The first agents have no `/v2`.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let host = AddHost::at(listener.local_addr().unwrap());
    tokio::spawn(async { serve(listener, None, Router::new()).await });
    api.add_host("c", &host).await.unwrap();
    eventually(async || is_refused("c").await).await;
}

#[tokio::test]
async fn a_host_whose_stream_fell_silent_at_a_reboot_is_heard_again_before_its_hook() {
    let (api, [_, b], directory) = start().await;
    {
        let mut report = b.report.lock();
        (report.boot_id, report.watermark.clock_us) = ("second".into(), 0);
    }
    let rollout = StartRollout { hosts: vec!["b".into()], policy: Policy::default() };
    api.start_rollout(&rollout).await.unwrap();
    eventually(async || directory.path().join("began").exists().then_some(())).await;
    let reported_boot = b.reported_boot.lock().clone();
    std::fs::write(directory.path().join("go"), "").unwrap();
    let stage = async || api.rollout().await.unwrap().hosts.remove(0).stage;
    let stage = eventually(async || Some(stage().await).filter(|it| *it != Stage::Patching)).await;
    assert_eq!((reported_boot.as_deref(), stage), (Some("second"), Stage::Returning));
}

#[tokio::test]
async fn the_pages_of_a_list_show_one_moment_and_a_cursor_serves_no_other_list() {
    let (api, [a, b], _store) = start().await;
    let vm = a.report.lock().vms[0].clone();
    let on_b = |name| Vm { spec: VmSpec::new(name, 1, "vmm"), host: "b".into(), ..vm.clone() };
    b.report.lock().vms.extend(["x", "db", "web"].map(on_b));
    let before = eventually(async || api.vms().await.ok().filter(|all| all.len() == 4)).await;

    let mut query = VmQuery { limit: NonZeroUsize::new(3), ..VmQuery::default() };
    let first = api.page_of_vms(&query).await.unwrap();
    b.report.lock().vms[0].state = VmState::Paused;
    b.report.lock().vms.push(on_b("api"));
    eventually(async || api.vms().await.ok().filter(|all| all.len() == 5)).await;

    for (cursor, kind) in
        [(first.cursor.clone(), ProblemKind::Conflict), (Some("a&b".into()), ProblemKind::Invalid)]
    {
        let answer = api.page_of_hosts(&HostQuery { cursor, ..HostQuery::default() }).await;
        assert!(matches!(&answer, Err(Error::Refused(it)) if it.kind == kind), "{answer:?}");
    }
    query.cursor = first.cursor;
    let last = api.page_of_vms(&query).await.unwrap();
    assert_eq!(([first.entries, last.entries].concat(), last.cursor), (before, None));
}

#[tokio::test]
async fn lists_are_filtered_by_the_controller() {
    let (api, _agents, _store) = start().await;
    migrate(&api).await.unwrap();
    api.cordon("a").await.unwrap();
    let some = |text: &str| Some(text.to_owned());
    for (query, count) in [
        (VmQuery { host: some("a"), name: some("vm"), ..VmQuery::default() }, 1),
        (VmQuery { host: some("b"), ..VmQuery::default() }, 0),
        (VmQuery { name: some("vm&host=a"), ..VmQuery::default() }, 0),
        (VmQuery { state: Some(VmState::Failed), ..VmQuery::default() }, 0),
    ] {
        assert_eq!(api.vms_where(query.clone()).await.unwrap().len(), count, "{query:?}");
    }
    for (query, count) in [
        (HostQuery { state: Some(HostState::Cordoned), ..HostQuery::default() }, 1),
        (HostQuery { state: Some(HostState::Unreachable), ..HostQuery::default() }, 0),
        (HostQuery { rack: some("r1"), ..HostQuery::default() }, 0),
        (HostQuery { limit: NonZeroUsize::new(1), ..HostQuery::default() }, 1),
    ] {
        assert_eq!(api.hosts_where(query.clone()).await.unwrap().len(), count, "{query:?}");
    }
    for (query, count) in [
        (MigrationQuery { vm: some("vm"), host: some("b"), ..MigrationQuery::default() }, 1),
        (MigrationQuery { vm: some("db"), ..MigrationQuery::default() }, 0),
        (MigrationQuery { host: some("c"), ..MigrationQuery::default() }, 0),
        (MigrationQuery { phase: Some(Phase::Failed), ..MigrationQuery::default() }, 0),
    ] {
        assert_eq!(api.migrations_where(query.clone()).await.unwrap().len(), count, "{query:?}");
    }
}
