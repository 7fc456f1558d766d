//! Accepts connections and hands their requests to a router.

use std::convert::Infallible;
use std::error::Error;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::http::{Method, Uri};
use decant_trust::{Identity, PendingHandshakes, Principal};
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
use crate::{Caller, ErrorResponse, PING_INTERVAL, PING_TIMEOUT};

/// A new connection is *pending* until its first request, which must come within this time.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this many pending connections one is evicted, so idle ones cannot use up the descriptors.
const MAX_PENDING: usize = 256;
/// Monitors' connections beyond this many stay pending.
const MAX_MONITOR_CONNECTIONS: usize = 64;
/// The same for viewers, who so cannot crowd monitors out.
const MAX_VIEWER_CONNECTIONS: usize = 256;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// A revoked caller's connection lasts this much longer, to carry the answers that are on their way.
/// An operator may just have revoked their own certificate.
const REVOKED_LINGER: Duration = Duration::from_millis(500);

/// What all connections share.
pub struct Server {
    identity: Option<Identity>,
    router: Router,
    pending: Mutex<PendingHandshakes<oneshot::Sender<()>>>,
    monitors: Semaphore,
    viewers: Semaphore,
}

impl Server {
    /// For a caller that accepts connections itself. [`serve`] does all.
    pub fn new(identity: Option<Identity>, router: Router) -> Arc<Self> {
        let (pending, monitors) =
            (PendingHandshakes::new(MAX_PENDING).into(), Semaphore::new(MAX_MONITOR_CONNECTIONS));
        let viewers = Semaphore::new(MAX_VIEWER_CONNECTIONS);
        Arc::new(Self { identity, router, pending, monitors, viewers })
    }

    /// Takes in a new connection, which is served for as long as the future is polled.
    pub fn admit(
        self: &Arc<Self>,
        socket: TcpStream,
        from: IpAddr,
    ) -> impl Future<Output = ()> + use<> {
        // Dropping the sender evicts the connection.
        let (handle, evicted) = oneshot::channel();
        let mut pending = self.pending.lock();
        pending.retain(|handle| !handle.is_closed());
        drop(pending.enter(from, handle));
        serve_unless_evicted(self.clone(), socket, from, evicted)
    }
}

/// Serves HTTP/1.1 and HTTP/2 for ever. Handlers can extract the [`Caller`].
///
/// A handler runs to its end even if its caller hangs up.
pub async fn serve(listener: TcpListener, identity: Option<Identity>, router: Router) -> ! {
    let router = router.fallback(no_route).method_not_allowed_fallback(no_route);
    let server = Server::new(identity, router);
    tokio::select! {
        never = accept(listener, &server) => never,
        never = keep_reloading(server.identity.as_ref()) => never,
    }
}

async fn accept(listener: TcpListener, server: &Arc<Server>) -> ! {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => drop(tokio::spawn(server.admit(socket, from.ip()))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn no_route(method: Method, uri: Uri) -> ErrorResponse {
    crate::routes::not_found(&method, &uri)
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

async fn serve_unless_evicted(
    server: Arc<Server>,
    socket: TcpStream,
    from: IpAddr,
    mut evicted: oneshot::Receiver<()>,
) {
    // Each request that is being served holds a clone.
    let requests = Arc::new(());
    let is_established = Arc::new(AtomicBool::new(false));
    let timed_out_or_evicted = async {
        // A host's request may wait for libvirt's Prepare, or for a whole disk to be read. Its answer
        // then gets one more period in which to go out.
        let mut was_serving = false;
        while tokio::time::timeout(FIRST_REQUEST_TIMEOUT, &mut evicted).await.is_err()
            && !is_established.load(Ordering::Relaxed)
        {
            let is_serving = Arc::strong_count(&requests) > 1;
            if !is_serving && !was_serving {
                break;
            }
            was_serving = is_serving;
        }
        if is_established.load(Ordering::Relaxed) {
            std::future::pending().await
        }
    };
    tokio::select! {
        () = timed_out_or_evicted => {}
        outcome = serve_connection(&server, socket, from, is_established.clone(), Arc::downgrade(&requests)) => {
            if let Err(error) = outcome {
                tracing::debug!(%error, "a connection failed");
            }
        }
    }
}

async fn serve_connection(
    server: &Server,
    socket: TcpStream,
    from: IpAddr,
    is_established: Arc<AtomicBool>,
    requests: Weak<()>,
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
    let (may_establish, _permit) = match &caller {
        // A host has one request to make, so its connections stay pending, and can be evicted.
        Caller::Verified(Principal::Host(_)) => (false, None),
        Caller::Verified(Principal::Monitor(_)) => {
            let permit = server.monitors.try_acquire().ok();
            (permit.is_some(), permit)
        }
        Caller::Verified(Principal::Viewer(_)) => {
            let permit = server.viewers.try_acquire().ok();
            (permit.is_some(), permit)
        }
        Caller::Verified(_) | Caller::Anyone => (true, None),
    };
    if let (true, Caller::Verified(principal)) = (may_establish, &caller) {
        server.pending.lock().authenticated(from, principal);
    }
    let (router, open) = (server.router.clone(), Arc::new(()));
    let connection = crate::CallerConnection(Arc::downgrade(&open));
    let service = hyper::service::service_fn(move |mut request: hyper::Request<Incoming>| {
        is_established.store(may_establish, Ordering::Relaxed);
        request.extensions_mut().insert(caller.clone());
        request.extensions_mut().insert(crate::CallerAddress(from));
        request.extensions_mut().insert(connection.clone());
        if let Some(peer) = &peer {
            request.extensions_mut().insert(peer.clone());
        }
        let (handler, is_served) = (router.clone().oneshot(request), requests.upgrade());
        tokio::spawn(async move {
            let _is_served = is_served;
            handler.await.unwrap_or_else(|never| match never {})
        })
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
