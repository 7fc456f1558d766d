//! Fences, as an agent's server enforces them.

use axum::Router;
use axum::routing::delete;
use decant_api::agent::FencingToken;
use decant_http::{AgentClient, FenceGate, serve};
use tokio::net::TcpListener;

#[tokio::test]
async fn only_a_current_fence_gets_through() {
    let gate = FenceGate::new("boot".into());
    let inside = gate.clone();
    let destroy_vm = move || async move { assert_eq!(inside.watermark().busy, 1) };
    let router = gate.guard(Router::new().route("/v1/vms/{name}", delete(destroy_vm)));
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
}
