//! The store against one real etcd, over mutual TLS. The lab's tests put three under real
//! controllers.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use decant_fleet::state::{Change, HostIntent};
use decant_fleet::store::{EtcdConfig, LEASE, Store};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;
use tokio::runtime::Builder;

struct Etcd {
    process: Child,
    config: EtcdConfig,
    _dir: TempDir,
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
            config: EtcdConfig { endpoints, certs: Some(dir.path().into()) },
            _dir: dir,
        }
    }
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
        let lead = tokio::time::timeout(Duration::from_secs(60), Store::lead(store, 0));
        lead.await.expect("no lead was won").unwrap()
    };

    // More than fits one transaction or one page, with one key twice.
    let (first, _) = old.block_on(patiently(&old_store));
    let changes = (0..250).map(host).chain([Change::Host("249".into(), None)]);
    old.block_on(first.save(changes.collect())).unwrap();

    // While nothing drives its runtime, the first leader is frozen.
    let (second, intent) = new.block_on(patiently(&new_store));
    assert_eq!((second.term(), intent.hosts.len()), (first.term() + 1, 249));
    assert!(first.certain_for().is_zero() && second.certain_for() <= LEASE);
    assert!(old.block_on(first.save(vec![host("late")])).is_err());
    new.block_on(second.save(vec![host("new")])).unwrap();
}
