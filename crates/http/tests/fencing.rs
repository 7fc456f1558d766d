//! Fences, as an agent's server enforces them.

use axum::Router;
use axum::routing::delete;
use decant_api::agent::FencingToken;
use decant_http::{AgentClient, FenceGate, serve};
use decant_trust::{Authority, Identity, Principal};
use tokio::net::TcpListener;

/// A disk that cannot be written must keep no command out.
const NO_DISK: &str = "/dev/null/term";

#[tokio::test]
async fn only_a_current_fence_gets_through() {
    let directory = tempfile::tempdir().unwrap();
    let start = || FenceGate::new("boot".into(), directory.path().join("term"), NO_DISK.into());
    let gate = start();
    let inside = gate.clone();
    let destroy_vm = move || async move { assert_eq!(inside.watermark().busy, 1) };
    let router = gate.guard(Router::new().route("/v2/vms/{name}", delete(destroy_vm)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = AgentClient::new("a", listener.local_addr().unwrap(), None);
    tokio::spawn(async { serve(listener, None, router).await });

    let command = async |term, boot: &str, until_us| {
        let token =
            FencingToken { term, store_revision: 10 - term, boot_id: boot.into(), until_us };
        client.fenced(&token).destroy_vm("vm").await.map_err(|error| error.to_string())
    };
    let past = gate.watermark().clock_us;
    assert!(command(1, "boot", past).await.unwrap_err().contains("too late"));
    assert!(command(1, "other", u64::MAX).await.unwrap_err().contains("reboot"));
    assert_eq!(command(1, "boot", u64::MAX).await, Ok(()));
    assert_eq!(command(2, "boot", u64::MAX).await, Ok(()));
    assert!(command(1, "boot", u64::MAX).await.unwrap_err().contains("taken over"));
    let watermark = gate.watermark();
    assert_eq!((watermark.term, watermark.store_revision, watermark.busy), (2, 8, 0));

    // The agent's successor remembers as much, unless no controller can have said it.
    assert_eq!((start().watermark().term, start().watermark().store_revision), (2, 8));
    let token = FencingToken { term: u64::MAX, store_revision: 0, boot_id: "".into(), until_us: 0 };
    client.fenced(&token).destroy_vm("vm").await.unwrap_err();
    assert_eq!(start().watermark().term, 0);
}

#[tokio::test]
async fn only_a_controllers_request_makes_a_host_busy() {
    let directory = tempfile::tempdir().unwrap();
    let identity = |principal: Principal| {
        let holder = tempfile::tempdir().unwrap();
        Authority::open_or_create(&directory).unwrap().issue(&principal, &holder).unwrap();
        Identity::load(&holder).unwrap()
    };
    let gate = FenceGate::new("boot".into(), directory.path().join("term"), NO_DISK.into());
    let (inside, (tell, counts)) = (gate.clone(), std::sync::mpsc::channel());
    let count = move || async move { tell.send(inside.watermark().busy).unwrap() };
    let router = gate.guard(Router::new().route("/v2/vms/{name}", delete(count)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, host) = (listener.local_addr().unwrap(), identity(Principal::Host("a".into())));
    tokio::spawn(async { serve(listener, Some(host), router).await });

    for (caller, busy) in [(Principal::Host("b".into()), 0), (Principal::controller(), 1)] {
        AgentClient::new("a", address, Some(&identity(caller))).destroy_vm("vm").await.unwrap();
        assert_eq!(counts.recv(), Ok(busy));
    }
}
