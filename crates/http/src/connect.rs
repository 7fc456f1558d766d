//! Opens a client's connections: to an address, but verified by role and name.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use decant_trust::{CertError, Identity, Principal};
use futures_util::{future::BoxFuture, task::AtomicWaker};
use hyper::Uri;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client::TlsStream, rustls};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A socket, with or without TLS.
pub(crate) trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

impl Connection for Box<dyn Transport> {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Connector {
    pub address: SocketAddr,
    pub server: Principal,
    pub identity: Option<Identity>,
}

impl Connector {
    async fn connect(self) -> io::Result<Box<dyn Transport>> {
        let socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        let Some(identity) = self.identity else { return Ok(Box::new(socket)) };
        let stream = secure(socket, &self.server, &identity).await?;
        Ok(Box::new(Revocable::new(stream, &identity)))
    }

    /// Why the server refuses our certificate, if it does. In TLS 1.3 it says so only after our
    /// side of the handshake is over, and the HTTP client takes that for a closed connection.
    pub async fn refusal(&self) -> Option<io::Error> {
        let outcome = certificate_expiry(self.address, &self.server, self.identity.as_ref()?).await;
        outcome.err().filter(|error| error.kind() == io::ErrorKind::PermissionDenied)
    }
}

/// A connection that fails once its server's certificate is revoked.
struct Revocable {
    stream: TlsStream<TcpStream>,
    revoked: Arc<Revoked>,
}

#[derive(Default)]
struct Revoked {
    flag: AtomicBool,
    reader: AtomicWaker,
}

impl Revocable {
    fn new(stream: TlsStream<TcpStream>, identity: &Identity) -> Self {
        let chain = stream.get_ref().1.peer_certificates().expect("the server has been verified");
        let revoked = Arc::<Revoked>::default();
        identity.on_revocation(chain[0].clone(), &revoked, |revoked| {
            revoked.flag.store(true, SeqCst);
            revoked.reader.wake();
        });
        Self { stream, revoked }
    }
}

impl AsyncRead for Revocable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.revoked.reader.register(context.waker());
        if self.revoked.flag.load(SeqCst) {
            return Poll::Ready(Err(io::Error::other(format!(
                "its certificate {}",
                CertError::Revoked
            ))));
        }
        Pin::new(&mut self.stream).poll_read(context, into)
    }
}

impl AsyncWrite for Revocable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// When the certificate of the `server` at `address` expires. Fails too if it refuses ours.
pub async fn certificate_expiry(
    address: SocketAddr,
    server: &Principal,
    identity: &Identity,
) -> io::Result<SystemTime> {
    let certificate = server_certificate(address, server, identity).await?;
    identity.expiry_of(&certificate).map_err(io::Error::other)
}

/// The verified certificate of the `server` at `address`. Fails too if it refuses ours.
pub async fn server_certificate(
    address: SocketAddr,
    server: &Principal,
    identity: &Identity,
) -> io::Result<rustls::pki_types::CertificateDer<'static>> {
    let connecting = async {
        let mut stream = secure(TcpStream::connect(address).await?, server, identity).await?;
        // In TLS 1.3 a server refuses a client after the client's side of the handshake is over, so
        // read its alert, if any.
        let _ = stream.shutdown().await;
        match stream.read_u8().await {
            Err(error) if tls_cause(&error).is_some() => Err(explain(error)),
            _ => Ok(stream),
        }
    };
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await??;
    let chain = stream.get_ref().1.peer_certificates().expect("the server has been verified");
    Ok(chain[0].clone())
}

/// Fails unless something listens at `address`.
pub async fn probe_port(address: SocketAddr) -> io::Result<()> {
    tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await?.map(drop)
}

async fn secure(
    socket: TcpStream,
    server: &Principal,
    identity: &Identity,
) -> io::Result<TlsStream<TcpStream>> {
    // Check our own certificate first: the server would refuse it with no useful message.
    identity.expiry().map_err(|error| io::Error::other(error.to_string()))?;
    let tls = TlsConnector::from(identity.client_config());
    tls.connect(server.server_name(), socket).await.map_err(explain)
}

fn tls_cause(error: &io::Error) -> Option<&rustls::Error> {
    error.get_ref()?.downcast_ref()
}

fn explain(error: io::Error) -> io::Error {
    let Some(cause) = tls_cause(&error) else { return error };
    match (CertError::of(cause), cause) {
        (Some(cause), _) => io::Error::other(format!("its certificate {cause}")),
        (None, rustls::Error::InvalidMessage(_)) => {
            io::Error::other("it does not speak TLS; if it has `plaintext = true`, so must callers")
        }
        (None, rustls::Error::AlertReceived(alert)) => {
            let cause = match alert {
                rustls::AlertDescription::CertificateRevoked => {
                    format!("it says that our certificate {}", CertError::Revoked)
                }
                _ => format!(
                    "it does not trust our certificate ({alert:?}); check its `ca.pem` and its clock"
                ),
            };
            io::Error::new(io::ErrorKind::PermissionDenied, cause)
        }
        (None, _) => error,
    }
}

impl tower::Service<Uri> for Connector {
    type Response = TokioIo<Box<dyn Transport>>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let connecting = tokio::time::timeout(CONNECT_TIMEOUT, self.clone().connect());
        Box::pin(async { connecting.await?.map(TokioIo::new) })
    }
}
