//! The store against one real etcd, over mutual TLS. The lab's tests put three under real
//! controllers.

use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::pin::pin;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use decant_api::ProblemKind;
use decant_api::controller::AddHost;
use decant_api::rules::LabelHost;
use decant_fleet::controller::{Config, Controller};
use decant_fleet::state::{Change, HostIntent};
use decant_fleet::store::{EtcdConfig, LEASE, Store};
use decant_http::{ControllerClient, Error, revocation_routes, serve};
use decant_trust::{Authority, Identity, Principal};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Builder;
use tokio::time::{sleep, timeout};

struct Etcd {
    process: Child,
    config: EtcdConfig,
    dir: TempDir,
}

impl Etcd {
    fn start() -> Self {
        let dir = TempDir::new().unwrap();
        make_certs(dir.path());
        let [clients, peers] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [clients, peers] = [clients, peers].map(|free| free.local_addr().unwrap());
        let arguments = format!(
            "--listen-client-urls https://{clients} --advertise-client-urls https://{clients} \
             --listen-peer-urls http://{peers} --unsafe-no-fsync \
             --client-cert-auth --trusted-ca-file ca.pem --cert-file cert.pem --key-file key.pem"
        );
        let mut command = Command::new("etcd");
        command.args(arguments.split(' ')).current_dir(&dir).stderr(Stdio::null());
        let process = command.spawn().expect("install etcd-server");
        let endpoints = vec!["https://127.0.0.1:1".into(), format!("https://{clients}")];
        Self {
            process,
            config: EtcdConfig {
                endpoints,
                certs: Some(dir.path().into()),
                user: None,
                password_file: None,
            },
            dir,
        }
    }
}

impl Etcd {
    /// An etcd without TLS that is set up by a file, with these further lines.
    async fn from_file(lines: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let [clients, peers] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [clients, peers] = [clients, peers].map(|free| free.local_addr().unwrap());
        let file = format!(
            "listen-client-urls: http://{clients}\nadvertise-client-urls: http://{clients}\n\
             listen-peer-urls: http://{peers}\nunsafe-no-fsync: true\nbcrypt-cost: 4\n{lines}"
        );
        fs::write(dir.path().join("etcd.yml"), file).unwrap();
        fs::write(dir.path().join("jwt.key"), "what signs the tokens").unwrap();
        let process = Self::spawn_from_file(dir.path());
        let endpoints = vec![format!("http://{clients}")];
        let config = EtcdConfig { endpoints, certs: None, user: None, password_file: None };
        let etcd = Self { process, config, dir };
        let started = async {
            let health = format!("http://{clients}/health");
            while !http().get(&health).send().await.is_ok_and(|it| it.status().is_success()) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(PATIENCE, started).await.expect("etcd does not start");
        etcd
    }

    fn spawn_from_file(dir: &Path) -> Child {
        let mut command = Command::new("etcd");
        command.args(["--config-file", "etcd.yml"]).current_dir(dir).stderr(Stdio::null());
        command.spawn().expect("install etcd-server")
    }

    /// Starts one that was set up by a file again, with an empty disk.
    fn wipe(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
        fs::remove_dir_all(self.dir.path().join("default.etcd")).unwrap();
        self.process = Self::spawn_from_file(self.dir.path());
    }

    /// How many bytes it has sent to its clients.
    async fn bytes_sent(&self) -> f64 {
        let answer = http().get(format!("{}/metrics", self.config.endpoints[0])).send().await;
        let text = answer.unwrap().text().await.unwrap();
        let metric = |line| str::strip_prefix(line, "etcd_network_client_grpc_sent_bytes_total ");
        text.lines().find_map(metric).unwrap().parse().unwrap()
    }

    async fn administer(&self, method: &str, request: Value) {
        let url = format!("{}/v3/auth/{method}", self.config.endpoints[0]);
        let answer = http().post(url).json(&request).send().await.unwrap();
        assert!(answer.status().is_success(), "{method}: {:?}", answer.text().await);
    }

    fn as_user(&self, user: &str, password_file: &str) -> EtcdConfig {
        let file = self.dir.path().join(user);
        fs::write(&file, password_file).unwrap();
        EtcdConfig { user: Some(user.into()), password_file: Some(file), ..self.config.clone() }
    }
}

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

/// One certificate serves both etcd and its client.
fn make_certs(dir: &Path) {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(DnType::CommonName, "authority");
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let params = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    fs::write(dir.join("cert.pem"), params.signed_by(&key, &authority).unwrap().pem()).unwrap();
    fs::write(dir.join("key.pem"), key.serialize_pem()).unwrap();
    fs::write(dir.join("ca.pem"), authority.pem()).unwrap();
}

fn host(name: impl ToString) -> Change {
    Change::Host(name.to_string(), Some(HostIntent::new(([0; 4], 0).into(), None)))
}

#[test]
fn a_successor_sees_all_that_was_saved_and_its_predecessor_can_save_no_more() {
    let etcd = Etcd::start();
    let [old, new] = [(); 2].map(|()| Builder::new_current_thread().enable_all().build().unwrap());
    let [old_store, new_store] = [(); 2].map(|()| Store::etcd(&etcd.config).unwrap());
    let patiently = |store| async move {
        let lead = tokio::time::timeout(Duration::from_secs(60), Store::lead(store));
        lead.await.expect("no lead was won").unwrap()
    };

    // More than fits one transaction or one page, with one key twice.
    let (first, _) = old.block_on(patiently(&old_store));
    let changes = (0..650).map(host).chain([Change::Host("649".into(), None)]);
    old.block_on(first.save(changes.collect())).unwrap();

    // While nothing drives its runtime, the first leader is frozen.
    let (second, intent) = new.block_on(patiently(&new_store));
    assert_eq!((second.term(), intent.hosts.len()), (first.term() + 1, 649));
    assert!(first.certain_for().is_zero() && second.certain_for() <= LEASE);
    assert!(old.block_on(first.save(vec![host("late")])).is_err());
    new.block_on(second.save(vec![host("new")])).unwrap();
}

const PATIENCE: Duration = Duration::from_secs(90);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_takes_over_with_every_write_and_without_reading_the_store_again() {
    let etcd = Etcd::from_file("enable-grpc-gateway: true").await;
    let [old, new] = [(); 2].map(|()| Store::etcd(&etcd.config).unwrap());
    let (leader, _) = timeout(PATIENCE, old.lead()).await.unwrap().unwrap();
    let (mut random, mut hosts) = (StdRng::seed_from_u64(1), BTreeMap::new());
    let mut draw = |count| {
        let change = |_| {
            let name = random.random_range(0..3000).to_string();
            let host = HostIntent::new(([0; 4], random.random()).into(), None);
            let host = random.random_bool(0.7).then_some(host);
            hosts.insert(name.clone(), host.clone());
            Change::Host(name, host)
        };
        Vec::from_iter((0..count).map(change))
    };
    leader.save(draw(3000)).await.unwrap();

    // Writes go on while the follower loads the store, and afterwards, with a pause that ends its watch.
    const STORE_BYTES: f64 = 100e3;
    let sent_before = etcd.bytes_sent().await;
    let follower = tokio::spawn(async move { new.lead().await });
    while etcd.bytes_sent().await < sent_before + 4.0 * STORE_BYTES {
        leader.save(draw(20)).await.unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    sleep(Duration::from_secs(3)).await;
    leader.save(draw(20)).await.unwrap();

    let sent_before = etcd.bytes_sent().await;
    drop(leader);
    let (_, intent) = timeout(PATIENCE, follower).await.unwrap().unwrap().unwrap();
    assert!(intent.hosts.into_iter().eq(hosts.into_iter().filter_map(|it| Some((it.0, it.1?)))));
    assert!(etcd.bytes_sent().await < sent_before + STORE_BYTES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_does_not_take_a_new_etcd_for_the_one_that_it_has_followed() {
    let mut etcd = Etcd::from_file("enable-grpc-gateway: true").await;
    let [first, follower, second] = [(); 3].map(|()| Store::etcd(&etcd.config).unwrap());
    let (leader, _) = timeout(PATIENCE, first.lead()).await.unwrap().unwrap();
    leader.save(vec![host("lost")]).await.unwrap();
    let mut following = pin!(follower.lead());
    assert!(timeout(Duration::from_secs(2), &mut following).await.is_err());

    // The follower is frozen until the new etcd has got past the old one's revision.
    drop(leader);
    etcd.wipe();
    let (leader, _) = timeout(PATIENCE, second.lead()).await.unwrap().unwrap();
    for name in ["a", "b", "c", "d"] {
        leader.save(vec![host(name)]).await.unwrap();
    }
    drop(leader);
    let (_, intent) = timeout(PATIENCE, following).await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(intent.hosts.keys()), ["a", "b", "c", "d"]);
}

async fn start_controller(etcd: &Etcd, certs: Option<&Path>) -> SocketAddr {
    let config = Config {
        listen: ([127, 0, 0, 1], 0).into(),
        store: None,
        etcd: Some(etcd.config.clone()),
        patch_hook: Vec::new(),
        install_hook: Vec::new(),
        check_hook: Vec::new(),
        gate_hook: Vec::new(),
        event_hook: Vec::new(),
        courier: None,
        hook_dir: Default::default(),
        openstack: None,
        certs: certs.map(Path::to_path_buf),
        plaintext: certs.is_none(),
    };
    let controller = Controller::bind(config).await.unwrap();
    let address = controller.address();
    tokio::spawn(controller.run());
    address
}

/// The leader's one host is silent, so it steps down.
#[tokio::test]
async fn a_watch_that_nobody_reads_does_not_keep_the_lease_of_a_term_that_has_ended() {
    let etcd = Etcd::start();
    let address = start_controller(&etcd, None).await;
    let [api, watcher] = [(); 2].map(|()| ControllerClient::new(address, None));
    let host = AddHost::at(([127, 0, 0, 1], 1).into());
    let watching = async {
        loop {
            match api.add_host("a", &host).await.and(watcher.watch_host("a").await) {
                Ok(watch) => return watch,
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    let _unread = timeout(PATIENCE, watching).await.unwrap();
    // Enough to fill the stream's window. The term may end first.
    for number in 0..600 {
        let labels = (0..64).map(|key| (format!("{key:063}"), Some(format!("{number:063}"))));
        match api.label_host("a", &LabelHost { labels: labels.collect() }).await {
            Ok(_) => {}
            Err(Error::Refused(problem)) if problem.kind == ProblemKind::Invalid => {
                panic!("{problem}")
            }
            Err(_) => break,
        }
    }
    let store = Store::etcd(&etcd.config).unwrap();
    timeout(PATIENCE, store.lead()).await.expect("nobody else can lead").unwrap();
}

#[tokio::test]
async fn a_follower_fetches_the_revocation_list_that_it_missed() {
    let (etcd, directory) = (Etcd::start(), TempDir::new().unwrap());
    let authority = Authority::open_or_create(directory.path().join("authority")).unwrap();
    let issue = |name: &str, principal| {
        authority.issue(&principal, directory.path().join(name)).unwrap();
        Identity::load(directory.path().join(name)).unwrap()
    };
    let [ann, thief] = ["ann", "thief"].map(|name| Principal::Operator(name.into()));
    let (operator, agent) = (issue("ann", ann), issue("a", Principal::Host("a".into())));
    issue("controller", Principal::controller());
    issue("thief", thief.clone());
    agent.accept_crl(authority.revoke(&[thief], &[]).unwrap()).unwrap();

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let host = HostIntent::new(listener.local_addr().unwrap(), None);
    let routes = revocation_routes(Some(agent.clone()));
    tokio::spawn(async { serve(listener, Some(agent), routes).await });
    let store = Store::etcd(&etcd.config).unwrap();
    let (leader, _) = timeout(PATIENCE, store.lead()).await.unwrap().unwrap();
    leader.save(vec![Change::Host("a".into(), Some(host))]).await.unwrap();

    let follower = start_controller(&etcd, Some(&directory.path().join("controller"))).await;
    let api = ControllerClient::new(follower, Some(&operator));
    let fetched = async {
        while !api.revocations().await.is_ok_and(|list| list.number == 1) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, fetched).await.expect("the follower has no list");
}

/// Why a controller cannot use etcd. A busy one may also fail to answer in time.
async fn complaint(config: &EtcdConfig) -> String {
    let answered = async {
        loop {
            let complaint = config.check().await.unwrap_err().to_string();
            if !complaint.contains("timed out") {
                return complaint;
            }
        }
    };
    timeout(PATIENCE, answered).await.unwrap()
}

#[tokio::test]
async fn an_etcd_whose_gateway_is_off_is_said_to_be_so() {
    let complaint = complaint(&Etcd::from_file("enable-grpc-gateway: false").await.config).await;
    assert!(complaint.contains("`enable-grpc-gateway: true`"), "{complaint}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_keeps_the_lead_while_its_tokens_expire_and_each_mistake_is_named() {
    let tokens = "auth-token: jwt,priv-key=jwt.key,sign-method=HS256,ttl=2s";
    let etcd = Etcd::from_file(&format!("enable-grpc-gateway: true\n{tokens}")).await;
    for name in ["root", "decant", "nobody"] {
        etcd.administer("user/add", json!({ "name": name, "password": "sesame" })).await;
        etcd.administer("role/add", json!({ "name": name })).await;
        etcd.administer("user/grant", json!({ "user": name, "role": name })).await;
    }
    let [key, range_end] = ["decant/", "decant0"].map(|it| BASE64_STANDARD.encode(it));
    let perm = json!({ "permType": "READWRITE", "key": key, "range_end": range_end });
    etcd.administer("role/grant", json!({ "name": "decant", "perm": perm })).await;
    let store = Store::etcd(&etcd.as_user("decant", "\u{feff}sesame\r\n")).unwrap();
    let (leader, _) = timeout(PATIENCE, store.lead()).await.unwrap().unwrap();

    etcd.administer("enable", json!({})).await;
    for number in 0..6 {
        leader.save(vec![host(number)]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    drop(leader);
    assert_eq!(timeout(PATIENCE, store.lead()).await.unwrap().unwrap().1.hosts.len(), 6);

    for (config, hint) in [
        (etcd.config.clone(), "set `user` and `password_file`"),
        (etcd.as_user("root", "wrong"), "invalid user ID or password"),
        (etcd.as_user("nobody", "sesame"), "the prefix `decant/`"),
        (etcd.as_user("twice", "one\ntwo"), "on one line"),
    ] {
        let complaint = complaint(&config).await;
        assert!(complaint.contains(hint), "{complaint}");
    }
}

#[tokio::test]
async fn a_running_controller_takes_up_new_certificates_for_etcd() {
    let (mut etcd, own) = (Etcd::start(), TempDir::new().unwrap());
    make_certs(own.path());
    etcd.config.certs = Some(own.path().into());
    let api = ControllerClient::new(start_controller(&etcd, None).await, None);
    for file in ["ca.pem", "cert.pem", "key.pem"] {
        fs::copy(etcd.dir.path().join(file), own.path().join(file)).unwrap();
    }
    let leads = async {
        while api.hosts().await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, leads).await.expect("it never leads");
}

#[tokio::test]
async fn a_certificate_for_etcd_needs_no_newline_at_its_end() {
    let dir = TempDir::new().unwrap();
    make_certs(dir.path());
    let file = dir.path().join("cert.pem");
    fs::write(&file, fs::read_to_string(&file).unwrap().trim_end()).unwrap();
    let (endpoints, certs) = (vec!["https://127.0.0.1:1".into()], Some(dir.path().into()));
    let complaint =
        complaint(&EtcdConfig { endpoints, certs, user: None, password_file: None }).await;
    assert!(complaint.contains("127.0.0.1:1"), "it did not try to connect: {complaint}");
}
