//! Accepts connections and hands their requests to a router.

use std::convert::Infallible;
use std::error::Error;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::{Method, Uri};
use decant_api::ProblemKind;
use decant_trust::{Identity, Lobby, Principal};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use crate::connect::Transport;
use crate::handler::PeerCertificate;
use crate::{Caller, PING_INTERVAL, PING_TIMEOUT, Refusal};

/// A new connection must make a request within this time,
const GREETING_TIME: Duration = Duration::from_secs(10);
/// and before it is crowded out of a lobby of this size. So silent ones cannot use up the
/// descriptors.
const GREETING_ROOM: usize = 256;
/// Monitors' connections beyond this many stay in the lobby.
const MONITOR_ROOM: usize = 64;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// A revoked caller's connection lasts this much longer, to carry the answers that are on their way.
/// An operator may just have revoked their own certificate.
const REVOKED_LINGER: Duration = Duration::from_millis(500);

/// What all connections share.
struct Server {
    identity: Option<Identity>,
    router: Router,
    lobby: Mutex<Lobby<oneshot::Sender<()>>>,
    monitors: Semaphore,
}

/// Serves HTTP/1.1 and HTTP/2 for ever. Handlers can extract the [`Caller`].
///
/// A handler runs to its end even if its caller hangs up.
pub async fn serve(listener: TcpListener, identity: Option<Identity>, router: Router) -> ! {
    let router = router.fallback(no_route).method_not_allowed_fallback(no_route);
    let (lobby, monitors) = (Lobby::new(GREETING_ROOM).into(), Semaphore::new(MONITOR_ROOM));
    let server = Arc::new(Server { identity, router, lobby, monitors });
    tokio::select! {
        never = accept(listener, &server) => never,
        never = keep_reloading(server.identity.as_ref()) => never,
    }
}

async fn accept(listener: TcpListener, server: &Arc<Server>) -> ! {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                let (place, crowded_out) = oneshot::channel();
                let mut lobby = server.lobby.lock();
                lobby.retain(|place| !place.is_closed());
                drop(lobby.enter(from.ip(), place));
                tokio::spawn(attend(server.clone(), socket, from.ip(), crowded_out));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn no_route(method: Method, uri: Uri) -> Refusal {
    Refusal::new(ProblemKind::NotFound, format!("the API has no `{method} {}`", uri.path()))
}

async fn keep_reloading(identity: Option<&Identity>) -> ! {
    let Some(identity) = identity else { match std::future::pending::<Infallible>().await {} };
    let mut is_failing = false;
    loop {
        let failure = identity.reload().err();
        if let Some(error) = failure.as_ref().filter(|_| !is_failing) {
            tracing::warn!(%error, "a restart would lose the revocation list");
        }
        is_failing = failure.is_some();
        tokio::time::sleep(RELOAD_INTERVAL).await;
    }
}

async fn attend(
    server: Arc<Server>,
    socket: TcpStream,
    from: IpAddr,
    crowded_out: oneshot::Receiver<()>,
) {
    let greeted = Arc::new(AtomicBool::new(false));
    let stayed_silent = async {
        let _ = tokio::time::timeout(GREETING_TIME, crowded_out).await;
        if greeted.load(Ordering::Relaxed) {
            std::future::pending().await
        }
    };
    tokio::select! {
        () = stayed_silent => {}
        outcome = converse(&server, socket, from, greeted.clone()) => {
            if let Err(error) = outcome {
                tracing::debug!(%error, "a connection failed");
            }
        }
    }
}

async fn converse(
    server: &Server,
    socket: TcpStream,
    from: IpAddr,
    greeted: Arc<AtomicBool>,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    socket.set_nodelay(true)?;
    let revoked = Arc::new(Notify::new());
    let (stream, caller, peer): (Box<dyn Transport>, _, _) = match server.identity.clone() {
        None => (Box::new(socket), Caller::Anyone, None),
        Some(identity) => {
            let stream = TlsAcceptor::from(identity.server_config()).accept(socket).await?;
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
            let certificate = chain.first().ok_or("no certificate")?.clone();
            let caller = Caller::Verified(Principal::of(&certificate)?);
            identity.on_revocation(certificate.clone(), &revoked, Notify::notify_one);
            (Box::new(stream), caller, Some(PeerCertificate { certificate, identity }))
        }
    };
    let (may_leave_lobby, _permit) = match &caller {
        // No API has anything for a host, so one that was broken into stays a stranger however it asks.
        Caller::Verified(Principal::Host(_)) => (false, None),
        Caller::Verified(Principal::Monitor(_)) => {
            let permit = server.monitors.try_acquire().ok();
            (permit.is_some(), permit)
        }
        Caller::Verified(_) | Caller::Anyone => (true, None),
    };
    if let (true, Caller::Verified(principal)) = (may_leave_lobby, &caller) {
        server.lobby.lock().authenticated(from, principal);
    }
    let router = server.router.clone();
    let service = hyper::service::service_fn(move |mut request: hyper::Request<Incoming>| {
        greeted.store(may_leave_lobby, Ordering::Relaxed);
        request.extensions_mut().insert(caller.clone());
        if let Some(peer) = &peer {
            request.extensions_mut().insert(peer.clone());
        }
        let handler = router.clone().oneshot(request);
        tokio::spawn(async { handler.await.unwrap_or_else(|never| match never {}) })
    });
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new());
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT);
    let closing = async {
        revoked.notified().await;
        tokio::time::sleep(REVOKED_LINGER).await;
    };
    tokio::select! {
        outcome = http.serve_connection(TokioIo::new(stream), service) => outcome,
        () = closing => Err("the caller's certificate was revoked".into()),
    }
}
