//! A real server and real clients, on loopback.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::routing::{delete, get};
use decant_api::ProblemKind;
use decant_api::controller::ResolveVm;
use decant_http::{Caller, ControllerClient, Error, ErrorResponse, Path, serve};
use decant_trust::{Authority, Identity, Principal};
use tempfile::{TempDir, tempdir};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

fn identity(authority: &TempDir, principal: Principal) -> Identity {
    let dir = tempdir().unwrap();
    Authority::open_or_create(authority).unwrap().issue(&principal, &dir).unwrap();
    Identity::load(&dir).unwrap()
}

async fn start(identity: Option<Identity>) -> SocketAddr {
    async fn destroy_vm(caller: Caller) -> Result<(), ErrorResponse> {
        caller.require(|principal| matches!(principal, Principal::Operator(_)))
    }
    async fn echo(Path(name): Path<String>) -> ErrorResponse {
        ErrorResponse::new(ProblemKind::Conflict, name)
    }
    let router = Router::new()
        .route("/v2/vms/{name}", delete(destroy_vm))
        .route("/v2/hosts/{name}", get(echo));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async { serve(listener, identity, router).await });
    address
}

fn refusal<T: std::fmt::Debug>(outcome: Result<T, Error>) -> (ProblemKind, String) {
    match outcome {
        Err(Error::Refused(problem)) => (problem.kind, problem.message),
        other => panic!("not refused: {other:?}"),
    }
}

#[tokio::test]
async fn the_certificate_decides() {
    let ca = tempdir().unwrap();
    let address = start(Some(identity(&ca, Principal::controller()))).await;
    let stop = async |identity: Option<Identity>| {
        ControllerClient::new(address, identity.as_ref()).destroy_vm("vm").await
    };
    stop(Some(identity(&ca, Principal::Operator("ann".into())))).await.unwrap();
    let host = identity(&ca, Principal::Host("a".into()));
    assert_eq!(refusal(stop(Some(host)).await).0, ProblemKind::Forbidden);
    assert!(matches!(stop(None).await, Err(Error::Unanswered { .. })));
}

/// A browser shows its certificate for any site, and names that site in `Origin`.
#[tokio::test]
async fn a_web_page_cannot_give_a_command_with_an_operators_certificate() {
    let ca = tempdir().unwrap();
    let address = start(Some(identity(&ca, Principal::controller()))).await;
    let operator = identity(&ca, Principal::Operator("ann".into()));
    for (header, status) in [("", b"200"), ("Origin: https://example.org\r\n", b"403")] {
        let tls = tokio_rustls::TlsConnector::from(operator.client_config());
        let socket = TcpStream::connect(address).await.unwrap();
        let mut stream = tls.connect(Principal::controller().server_name(), socket).await.unwrap();
        let request = format!("DELETE /v2/vms/vm HTTP/1.1\r\n{header}\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut answer = *b"HTTP/1.1 000";
        stream.read_exact(&mut answer).await.unwrap();
        assert!(answer.ends_with(status), "{}", String::from_utf8_lossy(&answer));
    }
}

#[tokio::test]
async fn a_servers_error_message_is_cut_short() {
    let client = ControllerClient::new(start(None).await, None);
    assert_eq!(refusal(client.host(&"x".repeat(5000)).await).1.len(), 4096);
}

#[tokio::test]
async fn an_answer_or_a_line_of_a_watch_is_read_up_to_64_mib() {
    for (mib, is_read) in [(63, true), (65, false)] {
        let report = serde_json::to_string(&decant_api::agent::Report::default()).unwrap();
        let body = axum::body::Bytes::from(" ".repeat(mib << 20) + &report + "\n");
        let answer = get(move || std::future::ready(body));
        let router = Router::new().route("/v2/report", answer.clone()).route("/v2/watch", answer);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = decant_http::AgentClient::new("a", listener.local_addr().unwrap(), None);
        tokio::spawn(async { serve(listener, None, router).await });
        assert_eq!(client.report().await.is_ok(), is_read);
        assert_eq!(client.watch().await.unwrap().next().await.is_ok(), is_read);
    }
}

#[tokio::test]
async fn odd_names_and_unknown_routes_get_problems() {
    let client = ControllerClient::new(start(None).await, None);
    assert_eq!(refusal(client.host("a/b ?").await), (ProblemKind::Conflict, "a/b ?".into()));
    let release = client.resolve_vm("vm", &ResolveVm { resume: true }).await;
    assert_eq!(refusal(release).0, ProblemKind::NotFound);
}

#[tokio::test]
async fn silent_connections_are_crowded_out_and_starve_nobody() {
    let address = start(None).await;
    let mut silent = Vec::new();
    for _ in 0..300 {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    ControllerClient::new(address, None).destroy_vm("vm").await.unwrap();
    assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0);
    let newest = silent[299].try_read(&mut [0]);
    assert_eq!(newest.unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[tokio::test]
async fn only_a_host_is_crowded_out_after_it_has_asked() {
    let ca = tempdir().unwrap();
    let address = start(Some(identity(&ca, Principal::controller()))).await;
    let connect = async |principal| {
        let tls = tokio_rustls::TlsConnector::from(identity(&ca, principal).client_config());
        let socket = TcpStream::connect(address).await.unwrap();
        tls.connect(Principal::controller().server_name(), socket).await.unwrap()
    };
    let is_answered = async |stream: &mut tokio_rustls::client::TlsStream<_>| {
        let asked = stream.write_all(b"HEAD /v2/vms/vm HTTP/1.1\r\n\r\n").await;
        asked.and(stream.read(&mut [0; 1024]).await).is_ok_and(|bytes| bytes > 0)
    };
    let mut host = connect(Principal::Host("a".into())).await;
    let mut operator = connect(Principal::Operator("ann".into())).await;
    assert!(is_answered(&mut host).await && is_answered(&mut operator).await);
    let mut silent = Vec::new();
    for _ in 0..300 {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0);
    assert!(!is_answered(&mut host).await && is_answered(&mut operator).await);
}

#[tokio::test]
async fn a_host_gets_an_answer_that_takes_longer_than_it_may_idle() {
    let (ca, listener) = (tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap();
    // The answer waits until the server has given up on a later connection, which says nothing.
    let slow = async move || _ = TcpStream::connect(address).await.unwrap().read(&mut [0]).await;
    let router = Router::new().route("/v2/vms/{name}", delete(slow));
    let own = identity(&ca, Principal::controller());
    tokio::spawn(async { serve(listener, Some(own), router).await });
    let host = identity(&ca, Principal::Host("a".into()));
    ControllerClient::new(address, Some(&host)).destroy_vm("vm").await.unwrap();
}

#[tokio::test]
async fn a_server_that_vanishes_is_explained_without_a_link_to_a_library() {
    let ca = tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let operator = identity(&ca, Principal::Operator("ann".into()));
    let client = ControllerClient::new(listener.local_addr().unwrap(), Some(&operator));
    let vanish = async {
        let config = identity(&ca, Principal::controller()).server_config();
        let tls = tokio_rustls::TlsAcceptor::from(config);
        let (mut socket, _) =
            tls.accept(listener.accept().await.unwrap().0).await.unwrap().into_inner();
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        socket.shutdown().await.unwrap();
        socket
    };
    let message = tokio::join!(client.destroy_vm("vm"), vanish).0.unwrap_err().to_string();
    assert!(!message.contains("docs.rs"), "{message}");
}

/// A client that pings only while it has a request out can miss that it has one, and then waits
/// two minutes for a dead server. So it must ping always.
#[tokio::test]
async fn a_client_hangs_up_on_a_silent_server_though_it_has_no_request_out() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = ControllerClient::new(listener.local_addr().unwrap(), None);
    let accept = async {
        let mut server = listener.accept().await.unwrap().0;
        // More than the preface, so the connection is in the client's pool.
        server.read_exact(&mut [0; 64]).await.unwrap();
        server
    };
    let mut server = tokio::select! {
        biased;
        server = accept => server,
        outcome = client.destroy_vm("vm") => panic!("{outcome:?}"),
    };
    let mut heard = Vec::new();
    let hang_up = tokio::time::timeout(Duration::from_secs(60), server.read_to_end(&mut heard));
    assert!(hang_up.await.is_ok(), "the client never hung up");
}
