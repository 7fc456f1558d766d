//! Accepts connections and hands their requests to a router.

use std::error::Error;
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
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use crate::connect::Transport;
use crate::{Caller, PING_INTERVAL, PING_TIMEOUT, Refusal};

/// A new connection must make a request within this time,
const GREETING_TIME: Duration = Duration::from_secs(10);
/// and before it is crowded out of a lobby of this size. So silent ones cannot use up the
/// descriptors.
const GREETING_ROOM: usize = 256;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Serves HTTP/1.1 and HTTP/2 for ever. Handlers can extract the [`Caller`].
///
/// A handler runs to its end even if its caller hangs up.
pub async fn serve(listener: TcpListener, identity: Option<Identity>, router: Router) -> ! {
    let router = router.fallback(no_route).method_not_allowed_fallback(no_route);
    let mut lobby = Lobby::<oneshot::Sender<()>>::new(GREETING_ROOM);
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                let (place, crowded_out) = oneshot::channel();
                lobby.retain(|place| !place.is_closed());
                drop(lobby.enter(from.ip(), place));
                tokio::spawn(attend(socket, identity.clone(), router.clone(), crowded_out));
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

async fn attend(
    socket: TcpStream,
    identity: Option<Identity>,
    router: Router,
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
        outcome = converse(socket, identity, router, greeted.clone()) => {
            if let Err(error) = outcome {
                tracing::debug!(%error, "a connection failed");
            }
        }
    }
}

async fn converse(
    socket: TcpStream,
    identity: Option<Identity>,
    router: Router,
    greeted: Arc<AtomicBool>,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    socket.set_nodelay(true)?;
    let (stream, caller): (Box<dyn Transport>, _) = match identity {
        None => (Box::new(socket), Caller::Anyone),
        Some(identity) => {
            let stream = TlsAcceptor::from(identity.server_config()).accept(socket).await?;
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
            let principal = Principal::of(chain.first().ok_or("no certificate")?)?;
            (Box::new(stream), Caller::Verified(principal))
        }
    };
    // No API has anything for a host, so one that was broken into stays a stranger however it asks.
    let is_welcome = !matches!(caller, Caller::Verified(Principal::Host(_)));
    let service = hyper::service::service_fn(move |mut request: hyper::Request<Incoming>| {
        greeted.store(is_welcome, Ordering::Relaxed);
        request.extensions_mut().insert(caller.clone());
        let handler = router.clone().oneshot(request);
        tokio::spawn(async { handler.await.unwrap_or_else(|never| match never {}) })
    });
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new());
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT);
    http.serve_connection(TokioIo::new(stream), service).await
}
