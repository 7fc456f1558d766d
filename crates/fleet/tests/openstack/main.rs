//! A real controller, against a mock of OpenStack.

mod cloud;

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use decant_api::controller::{AddHost, ComputeStatus, Drain, MigrateVm};
use decant_api::rollout::{Policy, StartRollout, State};
use decant_api::rules::SetVmRules;
use decant_fleet::controller::{Config, Controller};
use decant_fleet::openstack::{self, Nova};
use decant_fleet::state::{DISABLED_REASON, LiveMigration};
use decant_http::ControllerClient;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, rustls};

use cloud::{Cloud, HOSTS, PASSWORD, Shared};

struct Site {
    cloud: Shared,
    api: ControllerClient,
    directory: TempDir,
}

fn write_clouds(directory: &TempDir, url: &str, password: &str, more: &str) -> openstack::Config {
    let auth = format!("{{auth_url: '{url}', username: u, password: {password}, project_name: p}}");
    let clouds_file = directory.path().join("clouds.yaml");
    fs::write(
        &clouds_file,
        format!("clouds: {{site: {{auth: {auth}, region_name: east, {more}}}}}"),
    )
    .unwrap();
    openstack::Config { cloud: None, clouds_file, region: None }
}

impl Site {
    async fn start(prepare: impl FnOnce(&mut Cloud)) -> Self {
        Self::start_with(PASSWORD, "", prepare).await
    }

    async fn start_with(password: &str, settings: &str, prepare: impl FnOnce(&mut Cloud)) -> Self {
        let (cloud, directory) = (Cloud::start().await, tempfile::tempdir_in("/dev/shm").unwrap());
        prepare(&mut cloud.lock());
        let file = write_clouds(&directory, &cloud.lock().url, password, settings).clouds_file;
        let config = format!(
            "listen = '127.0.0.1:0'\nstore = {:?}\nplaintext = true\npatch_hook = ['true']\n\
             [openstack]\nclouds_file = {file:?}",
            directory.path().join("store")
        );
        let config =
            Config { hook_dir: directory.path().join("hooks"), ..toml::from_str(&config).unwrap() };
        let controller = Controller::bind(config).await.unwrap();
        let api = ControllerClient::new(controller.address(), None);
        tokio::spawn(controller.run());
        for name in HOSTS {
            let host = AddHost::at(cloud::serve_agent(&cloud, name).await);
            eventually(async || api.add_host(name, &host).await.is_ok()).await;
        }
        Self { cloud, api, directory }
    }

    async fn await_services(&self, status: ComputeStatus) {
        for name in HOSTS {
            let service = async || self.api.host(name).await.unwrap().compute_service;
            eventually(async || service().await.is_some_and(|it| it.status == status)).await;
        }
    }

    async fn drain(&self) {
        self.api.drain("a").await.unwrap();
    }

    async fn start_rollout(&self, check_timeout_ms: u64) {
        let mut policy = Policy { reboot: false, ..Policy::default() };
        (policy.checks.doctor, policy.checks.min_ready_ms, policy.checks.timeout_ms) =
            (false, 0, check_timeout_ms);
        self.api.start_rollout(&StartRollout { policy, ..StartRollout::default() }).await.unwrap();
    }

    async fn await_drained(&self) {
        eventually(async || self.api.host("a").await.unwrap().drain == Some(Drain::Drained)).await;
        let cloud = self.cloud.lock();
        assert!(cloud.disabled.contains_key("a") && !cloud.hosts().contains(&"a".into()));
    }

    async fn await_blocker(&self, words: &str) -> String {
        let drain = async || format!("{:?}", self.api.host("a").await.unwrap().drain);
        eventually(async || drain().await.contains(words)).await;
        drain().await
    }
}

/// A client of a cloud, with no controller. It needs the directory.
async fn client() -> (Shared, Nova, TempDir) {
    let (cloud, directory) = (Cloud::start().await, tempfile::tempdir().unwrap());
    let nova = Nova::new(write_clouds(&directory, &cloud.lock().url, PASSWORD, "")).unwrap();
    (cloud, nova, directory)
}

async fn eventually(holds: impl AsyncFn() -> bool) {
    let polling = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(50), polling).await.expect("it never happened");
}

#[tokio::test]
async fn a_drain_outlives_its_token_and_an_uncordon_enables_the_service() {
    let site = Site::start(|cloud| cloud.is_slow = true).await;
    site.drain().await;
    eventually(async || site.cloud.lock().migrations.len() == 2).await;
    assert_eq!(site.cloud.lock().disabled["a"], DISABLED_REASON);
    assert_eq!(site.api.host("a").await.unwrap().drain, Some(Drain::Draining));
    let logins = site.cloud.lock().logins;
    site.cloud.lock().token += 1;
    site.cloud.lock().is_slow = false;
    site.await_drained().await;
    site.api.uncordon("a").await.unwrap();
    eventually(async || site.cloud.lock().disabled.is_empty()).await;
    let cloud = site.cloud.lock();
    assert_eq!((cloud.migrations.len(), cloud.logins), (2, logins + 1));
}

#[tokio::test]
async fn a_service_that_someone_disables_just_after_it_was_listed_is_not_switched() {
    for is_cordoned in [true, false] {
        let site = Site::start(|cloud| cloud.refuses_listings = true).await;
        if is_cordoned {
            site.api.cordon("c").await.unwrap();
        } else {
            site.cloud.lock().disabled.insert("c".into(), DISABLED_REASON.into());
            site.api.uncordon("c").await.unwrap();
        }
        {
            let mut it = site.cloud.lock();
            (it.refuses_listings, it.is_c_about_to_be_disabled, it.listings) = (false, true, 0);
        }
        eventually(async || site.cloud.lock().listings > 1).await;
        assert_eq!(site.cloud.lock().disabled.get("c").unwrap(), "bad DIMM");
    }
}

/// Nova's write has no condition, so the later of the two wins.
#[tokio::test]
async fn a_service_that_both_disable_at_once_is_disabled() {
    let site = Site::start(|cloud| cloud.is_next_write_overtaken = true).await;
    site.api.cordon("c").await.unwrap();
    eventually(async || !site.cloud.lock().is_next_write_overtaken).await;
    assert_eq!(site.cloud.lock().disabled["c"], decant_fleet::state::DISABLED_REASON);
}

#[tokio::test]
async fn a_spread_asks_nova_and_goes_round_a_host_that_its_scheduler_refuses() {
    let site = Site::start(|cloud| cloud.invalid_hosts = vec!["b"]).await;
    site.api
        .start_rebalance(&serde_json::from_str(r#"{ "goal": "spread" }"#).unwrap())
        .await
        .unwrap();
    eventually(async || site.api.rebalance().await.unwrap().ended_ms.is_some()).await;
    let mut hosts = site.cloud.lock().hosts();
    hosts.sort();
    assert_eq!(hosts, ["a", "c"]);
}

#[tokio::test]
async fn a_rebalance_waits_for_a_move_that_nova_has_accepted_from_this_leader_or_an_earlier_one() {
    for is_earlier in [false, true] {
        let site = Site::start(|cloud| {
            cloud.is_slow = true;
            cloud.servers.get_mut("2").unwrap().moving_to = is_earlier.then(|| "c".into());
        })
        .await;
        if !is_earlier {
            let spread = serde_json::from_str(r#"{ "goal": "spread" }"#).unwrap();
            site.api.start_rebalance(&spread).await.unwrap();
            eventually(async || !site.cloud.lock().migrations.is_empty()).await;
        }
        site.await_services(ComputeStatus::Enabled).await;
        let back = serde_json::from_str(r#"{ "goal": "back", "ago_ms": 600000 }"#).unwrap();
        site.api.start_rebalance(&back).await.unwrap();
        // It would end at the controller's next step.
        sleep(Duration::from_secs(1)).await;
        assert_eq!(site.api.rebalance().await.unwrap().ended_ms, None);
        site.cloud.lock().is_slow = false;
        eventually(async || site.api.rebalance().await.unwrap().ended_ms.is_some()).await;
    }
}

#[tokio::test]
async fn a_rollout_enables_every_service_but_one_that_someone_else_had_disabled() {
    let site = Site::start(|cloud| _ = cloud.disabled.insert("c".into(), "bad DIMM".into())).await;
    site.start_rollout(20_000).await;
    eventually(async || site.api.rollout().await.unwrap().state == State::Finished).await;
    eventually(async || site.cloud.lock().disabled.len() == 1).await;
    let cloud = site.cloud.lock();
    assert_eq!(cloud.disabled["c"], "bad DIMM");
    assert!(cloud.migrations.len() >= 2 && cloud.migrations.iter().all(|it| it.1 != "c"));
}

#[tokio::test]
async fn a_patched_host_whose_service_is_down_fails_and_stays_disabled() {
    let site = Site::start(|cloud| cloud.down = Some("b")).await;
    site.start_rollout(1000).await;
    let rollout = async || format!("{:?}", site.api.rollout().await.unwrap());
    eventually(async || rollout().await.contains("failed its checks: its compute service is down"))
        .await;
    assert_eq!(site.cloud.lock().disabled["b"], DISABLED_REASON);
}

#[tokio::test]
async fn each_destination_that_the_scheduler_refuses_is_tried_once_and_then_named() {
    let site = Site::start(|cloud| cloud.invalid_hosts = vec!["b", "c"]).await;
    site.await_services(ComputeStatus::Enabled).await;
    site.drain().await;
    let blockers =
        site.await_blocker("its scheduler refuses the host; search Nova's logs for req-7").await;
    assert!(blockers.contains("`b.example`") && blockers.contains("`c.example`"), "{blockers}");
    assert_eq!(site.cloud.lock().migrations.len(), 4);
    site.cloud.lock().invalid_hosts.pop();
    site.drain().await;
    site.await_drained().await;
    assert_eq!(site.cloud.lock().hosts(), ["c", "c"]);
}

#[tokio::test]
async fn a_request_that_times_out_is_not_made_twice() {
    let site =
        Site::start_with(PASSWORD, "api_timeout: 2", |cloud| cloud.loses_replies = true).await;
    site.drain().await;
    site.await_drained().await;
    assert_eq!(site.cloud.lock().migrations.len(), 2);
}

#[tokio::test]
async fn nothing_moves_while_the_service_cannot_be_disabled() {
    let site = Site::start(|cloud| cloud.forbids_switches = true).await;
    site.drain().await;
    site.await_blocker("allow it. (give decant's user the `admin` role)").await;
    assert_eq!(site.cloud.lock().migrations, []);
    site.cloud.lock().forbids_switches = false;
    site.await_drained().await;
}

#[tokio::test]
async fn a_wrong_password_is_sent_once_never_shown_and_mended_with_no_restart() {
    let site = Site::start_with("mistyped", "", |_| ()).await;
    site.drain().await;
    assert!(!site.await_blocker("Keystone refuses the credentials").await.contains("mistyped"));
    site.await_services(ComputeStatus::Unknown).await;
    assert_eq!(site.cloud.lock().logins, 1);
    write_clouds(&site.directory, &site.cloud.lock().url, PASSWORD, "");
    site.await_drained().await;
}

#[tokio::test]
async fn dry_runs_change_nothing_and_say_what_nova_would_refuse_and_what_is_unknown() {
    let site = Site::start(|_| ()).await;
    site.await_services(ComputeStatus::Enabled).await;
    let request = serde_json::json!({ "rollout": {}, "link_rate": 1 << 30, "patch_ms": 1000 });
    let request = serde_json::from_value(request).unwrap();
    let forecast = site.api.dry_run(&request).await.unwrap();
    assert_eq!((forecast.patches.len(), forecast.moves.len()), (3, 2));
    assert!(forecast.moves.iter().all(|it| it.doubt.is_some()));

    site.cloud.lock().servers.get_mut("2").unwrap().status = "ERROR";
    assert_eq!(site.api.dry_run(&request).await.unwrap().blocked.len(), 1);
    let plan = site.api.drain_plan("a").await.unwrap();
    let ([planned], [blocker]) = (&plan.moves[..], &plan.blockers[..]) else { panic!("{plan:?}") };
    assert!(planned.doubt.as_ref().unwrap().contains("Nova has no dry run"));
    assert!(blocker.reason.contains("no server that is ERROR"), "{blocker:?}");

    let direct = MigrateVm { destination: None, parameters: None };
    let refusal = site.api.migrate_vm("instance-1", &direct).await.unwrap_err();
    assert!(refusal.to_string().contains("have OpenStack move it"), "{refusal}");
    let cloud = site.cloud.lock();
    assert!(cloud.migrations.is_empty() && cloud.disabled.is_empty());
}

#[tokio::test]
async fn a_source_is_busy_until_its_migration_is_completed_though_the_server_has_no_task() {
    let (cloud, nova, _directory) = client().await;
    cloud.lock().servers.values_mut().for_each(|it| it.host = "b".into());
    assert_eq!(nova.servers_at("a.example", &[]).await.unwrap(), []);
    cloud.lock().is_tidying = true;
    assert!(nova.servers_at("a.example", &[]).await.unwrap()[0].task.is_some());
}

#[tokio::test]
async fn the_source_of_an_unconfirmed_resize_has_its_server_however_old_the_resize_is() {
    let (cloud, nova, _directory) = client().await;
    cloud.lock().has_resize = true;
    cloud.lock().servers.values_mut().for_each(|it| it.host = "b".into());
    cloud.lock().servers.get_mut("1").unwrap().status = "VERIFY_RESIZE";
    let servers = nova.servers_at("a.example", &[]).await.unwrap();
    assert!(servers[0].why_parked("a.example").unwrap().contains("resize confirm 1"));
}

#[tokio::test]
async fn a_cell_that_is_down_for_any_time_does_not_pass_for_an_empty_host() {
    let (cloud, nova, _directory) = client().await;
    for calls in 1..10 {
        cloud.lock().cell_outage = calls;
        let servers = nova.servers_at("a.example", &[]).await;
        assert!(servers.as_ref().map_or(true, |it| it.len() == 2), "{calls}: {servers:?}");
    }
}

#[tokio::test]
async fn a_drain_waits_only_for_the_servers_that_were_being_placed_when_it_began() {
    let unplaced = || cloud::Server { host: String::new(), status: "BUILD", moving_to: None };
    let site = Site::start(|cloud| cloud.servers = [("early".into(), unplaced())].into()).await;
    site.drain().await;
    eventually(async || site.cloud.lock().disabled.contains_key("a")).await;
    let listings = site.cloud.lock().listings;
    eventually(async || site.cloud.lock().listings > listings + 2).await;
    assert_eq!(site.api.host("a").await.unwrap().drain, Some(Drain::Draining));
    site.cloud.lock().servers.insert("late".into(), unplaced());
    site.cloud.lock().servers.get_mut("early").unwrap().host = "b".into();
    site.await_drained().await;
}

#[tokio::test]
async fn a_server_that_is_never_placed_is_awaited_only_for_a_time_and_old_records_are_not_listed() {
    let (cloud, nova, _directory) = client().await;
    let stuck = cloud::Server { host: String::new(), status: "BUILD", moving_to: None };
    cloud.lock().servers = [("stuck".into(), stuck)].into();
    let expected = nova.servers_being_placed().await.unwrap();
    assert_eq!(nova.servers_at("c.example", &expected).await.unwrap().len(), 1);
    cloud.lock().are_records_old = true;
    assert_eq!(nova.servers_at("c.example", &expected).await.unwrap(), []);
    cloud.lock().listed_servers = 0;
    assert!(nova.servers_being_placed().await.unwrap().is_empty());
    assert_eq!(cloud.lock().listed_servers, 0);
}

#[tokio::test]
async fn a_migration_whose_record_names_no_destination_yet_may_be_bound_for_any_host() {
    let (cloud, nova, _directory) = client().await;
    cloud.lock().is_slow = true;
    cloud.lock().servers.get_mut("2").unwrap().moving_to = Some("b".into());
    cloud.lock().is_scheduling = true;
    let expected = nova.servers_being_placed().await.unwrap();
    assert_eq!(nova.servers_at("c.example", &expected).await.unwrap().len(), 1);
    cloud.lock().is_scheduling = false;
    assert_eq!(nova.servers_at("c.example", &expected).await.unwrap(), []);
}

fn move_to_b() -> LiveMigration {
    LiveMigration {
        vm: decant_api::VmSpec::new("instance-1", 1, "libvirt"),
        server: "1".into(),
        peers: vec!["2".into()],
        hosts: ["a", "b"].map(String::from),
        nova_hosts: ["a.example", "b.example"].map(String::from),
    }
}

#[tokio::test]
async fn a_server_waits_for_a_move_in_its_group_that_this_leader_did_not_ask_for() {
    let site = Site::start(|cloud| {
        cloud.is_slow = true;
        let peer = cloud.servers.get_mut("2").unwrap();
        (peer.host, peer.moving_to) = ("b".into(), Some("c".into()));
    })
    .await;
    let rule = SetVmRules { anti_affinity_group: Some("db".into()), ..SetVmRules::default() };
    for name in ["instance-1", "instance-2"] {
        site.api.set_vm_rules(name, &rule).await.unwrap();
    }
    site.drain().await;
    site.await_blocker("of its anti-affinity group, may be on its way").await;
    assert_eq!(site.cloud.lock().migrations, []);
}

#[tokio::test]
async fn a_move_is_asked_for_with_a_new_token() {
    let (cloud, nova, _directory) = client().await;
    nova.services().await.unwrap();
    sleep(Duration::from_secs(3)).await;
    nova.live_migrate(&move_to_b()).await.unwrap();
    assert_eq!(cloud.lock().logins, 2);
}

#[tokio::test]
async fn a_move_that_fails_in_libvirt_is_told_with_its_request_and_the_log_that_has_the_cause() {
    let (cloud, nova, _directory) = client().await;
    cloud.lock().invalid_hosts = vec!["b"];
    cloud.lock().fails_in_libvirt = true;
    let cause = nova.live_migrate(&move_to_b()).await.unwrap_err().to_string();
    assert!(cause.contains("nova-compute on `a.example` for req-7"), "{cause}");
}

#[tokio::test]
async fn only_a_keystone_that_cacert_vouches_for_gets_the_password() {
    let (cloud, directory) = (Cloud::start().await, tempfile::tempdir().unwrap());
    let [own, other] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let key = own.signing_key.serialize_der().try_into().unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let config = rustls::ServerConfig::builder_with_provider(provider);
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let acceptor = TlsAcceptor::from(Arc::new(
        config.with_single_cert(vec![own.cert.der().clone()], key).unwrap(),
    ));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let behind = std::mem::replace(&mut cloud.lock().url, url.clone()).replace("http://", "");
    tokio::spawn(async move {
        loop {
            if let Ok(mut front) = acceptor.accept(listener.accept().await.unwrap().0).await {
                let mut back = TcpStream::connect(&behind).await.unwrap();
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut front, &mut back).await },
                );
            }
        }
    });

    fs::write(directory.path().join("ca.pem"), other.cert.pem()).unwrap();
    let nova = Nova::new(write_clouds(&directory, &url, PASSWORD, "cacert: ca.pem")).unwrap();
    let error = nova.services().await.unwrap_err().to_string();
    assert!(error.contains("certificate") && cloud.lock().logins == 0, "{error}");
    fs::write(directory.path().join("ca.pem"), own.cert.pem()).unwrap();
    assert_eq!(nova.services().await.unwrap().len(), 3);
}

#[tokio::test]
async fn only_a_lock_with_decants_reason_leaves_a_suspended_server_on_its_host() {
    let (cloud, nova, _directory) = client().await;
    cloud.lock().servers.values_mut().for_each(|server| server.status = "SUSPENDED");
    for (reason, is_left) in [(None, false), (Some("do not delete"), false), (Some("decant"), true)]
    {
        cloud.lock().locked_reason = reason;
        let servers = nova.servers_at("a.example", &[]).await.unwrap();
        assert!(!servers.is_empty());
        for server in servers {
            assert_eq!(server.why_parked("a.example").is_none(), is_left, "{reason:?}");
        }
    }
}
