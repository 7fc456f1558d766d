//! Callers who want to keep others out of an API, or to fill its audit trail.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::Router;
use decant_http::routes::{agent::GRANTED_DISKS, controller::DESTROY_VM};
use decant_http::{ControllerClient, RouterExt, audited, serve};
use decant_trust::{Authority, Identity, Principal};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::{TempDir, tempdir};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::{TlsConnector, client::TlsStream};

struct Api {
    authority: TempDir,
    address: SocketAddr,
    /// How many requests are in its audit trail.
    recorded: Arc<AtomicUsize>,
}

impl Api {
    async fn start() -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, recorded) = (listener.local_addr().unwrap(), Arc::<AtomicUsize>::default());
        let api = Self { authority: tempdir().unwrap(), address, recorded: recorded.clone() };
        let routes = vec![DESTROY_VM, GRANTED_DISKS];
        let router =
            routes.iter().fold(Router::new(), |it, route| it.on(route.clone(), async || ()));
        let router = audited(router, routes, move |_| _ = recorded.fetch_add(1, Relaxed));
        tokio::spawn(serve(listener, Some(api.identity(Principal::controller())), router));
        api
    }

    fn identity(&self, principal: Principal) -> Identity {
        let dir = self.authority.path().join(principal.role());
        Authority::open_or_create(&self.authority).unwrap().issue(&principal, &dir).unwrap();
        Identity::load(&dir).unwrap()
    }

    async fn connect(&self, from: Ipv4Addr) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        let socket = socket.connect(self.address).await.unwrap();
        // The server shares this thread, and accepts meanwhile.
        tokio::task::yield_now().await;
        socket
    }

    /// Opens 1,000 silent connections from `addresses` addresses.
    async fn flood(&self, addresses: u32) -> Vec<TcpStream> {
        let mut crowd = Vec::new();
        for number in 0..1000 {
            crowd.push(self.connect(Ipv4Addr::from_bits(0x7f_42_00_01 + number % addresses)).await);
        }
        crowd
    }
}

async fn handshake(socket: TcpStream, identity: &Identity) -> TlsStream<TcpStream> {
    let tls = TlsConnector::from(identity.client_config());
    tls.connect(Principal::controller().server_name(), socket).await.expect("it was kept out")
}

async fn is_answered(stream: &mut TlsStream<TcpStream>) -> bool {
    let asked = stream.write_all(b"HEAD /v2/vms/vm HTTP/1.1\r\n\r\n").await;
    asked.and(stream.read(&mut [0; 1024]).await).is_ok_and(|bytes| bytes > 0)
}

/// The operator is as far away as can be: a whole flood arrives between its connecting and its
/// handshake. It comes once with one connection, and then with many.
#[tokio::test]
async fn strangers_from_many_addresses_keep_no_operator_out() {
    for addresses in [64, 100, 1000] {
        let api = Api::start().await;
        let operator = api.identity(Principal::Operator("ann".into()));
        for connections in [1, 16] {
            let _before = api.flood(addresses).await;
            let mut sockets = Vec::new();
            for _ in 0..connections {
                sockets.push(api.connect(Ipv4Addr::LOCALHOST).await);
            }
            let _after = api.flood(addresses).await;
            for socket in sockets {
                assert!(is_answered(&mut handshake(socket, &operator).await).await);
            }
        }
    }
}

#[tokio::test]
async fn a_monitor_cannot_hold_connections_without_limit() {
    let api = Api::start().await;
    let monitor = api.identity(Principal::Monitor("monitor".into()));
    let mut held = Vec::new();
    for _ in 0..400 {
        let mut stream = handshake(api.connect(Ipv4Addr::LOCALHOST).await, &monitor).await;
        assert!(is_answered(&mut stream).await);
        held.push(stream);
    }
    let mut open = 0;
    for stream in &mut held {
        open += usize::from(is_answered(stream).await);
    }
    assert!(open <= 256 + 64, "{open} are open");
}

#[tokio::test]
async fn a_host_or_monitor_cannot_flood_the_audit_trail_and_an_operator_is_always_in_it() {
    let api = Api::start().await;
    for (caller, expected) in [
        (Principal::Host("a".into()), 20),
        (Principal::Monitor("monitor".into()), 20),
        (Principal::Operator("ann".into()), 200),
    ] {
        let client = ControllerClient::new(api.address, Some(&api.identity(caller.clone())));
        for _ in 0..200 {
            assert_eq!(client.destroy_vm("vm").await.is_ok(), caller.role() == "operator");
        }
        assert_eq!(api.recorded.swap(0, Relaxed), expected, "{caller}");
    }
}

/// The answer to a request with no body, on a connection of its own.
async fn ask(api: &Api, identity: &Identity, request: &str) -> String {
    let mut stream = handshake(api.connect(Ipv4Addr::LOCALHOST).await, identity).await;
    let request = format!("{request} HTTP/1.1\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn each_command_that_a_host_has_carried_out_is_in_the_audit_trail() {
    let api = Api::start().await;
    let host = api.identity(Principal::Host("a".into()));
    for _ in 0..50 {
        assert!(ask(&api, &host, "POST /v2/granted-disks").await.starts_with("HTTP/1.1 200"));
        assert!(ask(&api, &host, "DELETE /v2/vms/vm").await.starts_with("HTTP/1.1 403"));
    }
    assert_eq!(api.recorded.load(Relaxed), 50 + 20);
}

#[tokio::test]
async fn a_client_of_version_1_is_told_to_upgrade() {
    let api = Api::start().await;
    let answer =
        ask(&api, &api.identity(Principal::Operator("ann".into())), "DELETE /v1/vms/vm").await;
    assert!(
        answer.starts_with("HTTP/1.1 400") && answer.contains("upgrade this client"),
        "{answer}"
    );
}
