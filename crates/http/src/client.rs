//! Requests and watches, as both typed clients make them.
//!
//! A client and its clones share one HTTP/2 connection. So a watch keeps it warm for commands, and
//! pings notice a silent server without any limit on how long a watch may be quiet.

use std::marker::PhantomData;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use decant_api::agent::FencingToken;
use decant_api::lists::CURSOR_HEADER;
use decant_api::{Problem, ProblemKind};
use decant_trust::{Identity, Principal};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::{Method, Request, Response, header::CONTENT_TYPE};
use hyper_util::client::legacy;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Serialize, de::DeserializeOwned};

use crate::connect::Connector;
use crate::fencing::TOKEN_HEADER;
use crate::{PING_INTERVAL, PING_TIMEOUT, SideRuntime};

/// Ends a request to a server that answers pings but not the request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-');
const MAX_ANSWER_BYTES: usize = 64 << 20;
/// Limits a server's error messages, which are logged and stored, since it may be hostile.
const MAX_MESSAGE_CHARS: usize = 4096;
/// A connection that closes this soon may have been refused for its certificate.
const CERT_REFUSAL_WINDOW: Duration = Duration::from_secs(2);

/// Why a call gave no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The server refused the request.
    #[error(transparent)]
    Refused(Problem),
    /// No answer came, or none that makes sense.
    #[error("no answer from {server}: {cause}")]
    Unanswered {
        /// Who was asked, and where.
        server: String,
        /// What went wrong.
        cause: String,
        /// Whether the request may have reached the server, and so may have been carried out.
        sent: bool,
    },
}

/// For a server that passes on the outcome of its own call.
impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused(problem) => problem,
            Error::Unanswered { .. } => Self::new(ProblemKind::Unavailable, error),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Client {
    http: legacy::Client<Connector, Full<Bytes>>,
    connector: Connector,
    token: Option<String>,
    timeout: Duration,
    runtime: SideRuntime,
}

impl Client {
    pub fn new(address: SocketAddr, server: Principal, identity: Option<&Identity>) -> Self {
        let connector = Connector { address, server, identity: identity.cloned() };
        let http = legacy::Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_idle_timeout(None)
            .http2_only(true)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_TIMEOUT)
            // hyper can miss that a connection is no longer idle, and would then never ping.
            .http2_keep_alive_while_idle(true)
            .build(connector.clone());
        Self {
            http,
            connector,
            token: None,
            timeout: REQUEST_TIMEOUT,
            runtime: SideRuntime::default(),
        }
    }

    pub fn on(self, runtime: SideRuntime) -> Self {
        Self { runtime, ..self }
    }

    pub fn allowing(self, more: Duration) -> Self {
        Self { timeout: REQUEST_TIMEOUT + more, ..self }
    }

    pub fn fenced(self, token: &FencingToken) -> Self {
        Self { token: Some(to_json(token)), ..self }
    }

    /// In both directions, `()` stands for no body. A `GET` has a query string in place of one.
    pub async fn call<T: Answer>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        T::read(self, self.send(method, path, body).await?).await
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Response<Incoming>, Error> {
        let (query, body) = match method {
            Method::GET => (to_query(body), String::new()),
            _ => (String::new(), Some(to_json(body)).filter(|it| it != "null").unwrap_or_default()),
        };
        let mut request = Request::builder();
        if let Some(token) = &self.token {
            request = request.header(TOKEN_HEADER, token);
        }
        let request = request
            .method(method)
            .uri(format!("http://{}{path}{query}", self.connector.address))
            .header(CONTENT_TYPE, "application/json")
            .body(body.into())
            .map_err(|error| self.unanswered(&error))?;
        let started = Instant::now();
        let outcome =
            tokio::time::timeout(self.timeout, self.runtime.run(self.http.request(request)))
                .await
                .map_err(|error| self.unanswered(&error))?;
        let response = match outcome {
            Ok(response) => response,
            Err(error) if error.is_connect() => return Err(self.failure(innermost(&error), false)),
            Err(error) => {
                // On the heap, or the future of every call would have room for a TLS handshake.
                let refusal = Box::pin(self.connector.refusal());
                if started.elapsed() < CERT_REFUSAL_WINDOW
                    && let Ok(Some(cause)) =
                        tokio::time::timeout(CERT_REFUSAL_WINDOW, refusal).await
                {
                    return Err(self.unanswered(&cause));
                }
                return Err(self.unanswered(&error));
            }
        };
        if response.status().is_success() {
            Ok(response)
        } else {
            let problem = Problem::read(self, response).await?;
            Err(Error::Refused(Problem { message: shorten(&problem.message), ..problem }))
        }
    }

    fn parse<T: DeserializeOwned>(&self, json: &[u8]) -> Result<T, Error> {
        serde_json::from_slice(json).map_err(|error| self.unanswered(&error))
    }

    fn unanswered(&self, error: &dyn std::error::Error) -> Error {
        self.failure(innermost(error), true)
    }

    fn failure(&self, cause: impl ToString, sent: bool) -> Error {
        let Connector { address, server, .. } = &self.connector;
        let server = match server {
            Principal::Controller(_) => format!("the controller at {address}"),
            other => format!("{other} at {address}"),
        };
        let mut cause = shorten(&cause.to_string());
        // Reword the error: rustls explains it with a link to its manual, and HTTP/2 passes on only
        // the text.
        if cause.contains("close_notify") {
            cause = "the connection was closed without warning; it may have been killed".into();
        }
        Error::Unanswered { server, cause, sent }
    }
}

fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the API's types can be written as JSON")
}

fn to_query(value: &impl Serialize) -> String {
    let query = serde_urlencoded::to_string(value).expect("the API's queries are flat");
    if query.is_empty() { query } else { format!("?{query}") }
}

/// What a response is read as: one JSON value, a [`RawBody`], a [`Page`] or a [`Watch`].
pub(crate) trait Answer: Sized {
    async fn read(client: &Client, response: Response<Incoming>) -> Result<Self, Error>;
}

impl<T: DeserializeOwned> Answer for T {
    async fn read(client: &Client, response: Response<Incoming>) -> Result<Self, Error> {
        let RawBody(bytes) = RawBody::read(client, response).await?;
        client.parse(if bytes.is_empty() { b"null" } else { &bytes })
    }
}

/// An answer's bytes, which are not parsed.
#[derive(Debug)]
pub struct RawBody(pub hyper::body::Bytes);

impl Answer for RawBody {
    async fn read(client: &Client, response: Response<Incoming>) -> Result<Self, Error> {
        let whole = Limited::new(response.into_body(), MAX_ANSWER_BYTES).collect().await;
        Ok(Self(whole.map_err(|error| client.unanswered(&*error))?.to_bytes()))
    }
}

/// One page of [a list](decant_api::lists).
#[derive(Debug)]
pub struct Page<T> {
    /// The page's entries.
    pub entries: Vec<T>,
    /// The cursor for the next page, unless this is the last.
    pub cursor: Option<String>,
}

impl<T: DeserializeOwned> Answer for Page<T> {
    async fn read(client: &Client, response: Response<Incoming>) -> Result<Self, Error> {
        let cursor = response.headers().get(CURSOR_HEADER);
        let cursor = cursor.map(|it| String::from_utf8_lossy(it.as_bytes()).into());
        Ok(Self { entries: Vec::read(client, response).await?, cursor })
    }
}

impl<T> Answer for Watch<T> {
    async fn read(client: &Client, response: Response<Incoming>) -> Result<Self, Error> {
        Ok(Self {
            client: client.clone(),
            body: response.into_body(),
            unread: Vec::new(),
            searched: 0,
            item: PhantomData,
        })
    }
}

/// Percent-encodes a parameter of a path.
pub(crate) fn escape(parameter: impl ToString) -> String {
    utf8_percent_encode(&parameter.to_string(), ESCAPED).to_string()
}

/// The cause that is worth showing: the layers round it say only that a request failed.
pub fn innermost(error: &dyn std::error::Error) -> &dyn std::error::Error {
    error.source().map_or(error, |source| innermost(source))
}

fn shorten(message: &str) -> String {
    message.chars().take(MAX_MESSAGE_CHARS).collect()
}

/// A stream of states, each newer than the last.
#[derive(Debug)]
pub struct Watch<T> {
    client: Client,
    body: Incoming,
    unread: Vec<u8>,
    /// This much of `unread` is known to have no newline.
    searched: usize,
    item: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Watch<T> {
    /// Waits for the next state. Dropping the future loses none. After an error, start another
    /// watch.
    pub async fn next(&mut self) -> Result<T, Error> {
        loop {
            if let Some(at) = self.unread[self.searched..].iter().position(|&byte| byte == b'\n') {
                let end = std::mem::take(&mut self.searched) + at;
                let item = self.client.parse(&self.unread[..end]);
                self.unread.drain(..=end);
                return item;
            }
            self.searched = self.unread.len();
            if self.unread.len() > MAX_ANSWER_BYTES {
                return Err(self.client.failure("a line of the watch is too long", true));
            }
            let frame = self.body.frame().await;
            let frame = frame.ok_or_else(|| self.client.failure("the watch ended", true))?;
            let frame = frame.map_err(|error| self.client.unanswered(&error))?;
            self.unread.extend_from_slice(&frame.into_data().unwrap_or_default());
        }
    }
}
