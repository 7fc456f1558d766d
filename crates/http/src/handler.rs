//! What handlers take and return. Every refusal, a malformed request's too, carries a [`Problem`].

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::{CONTENT_TYPE, ORIGIN};
use axum::http::{StatusCode, request::Parts};
use axum::response::{IntoResponse, Response};
use decant_api::{Problem, ProblemKind};
use decant_trust::{CertError, Identity, Principal};
use futures_util::{Stream, StreamExt};
use serde::{Serialize, de::DeserializeOwned};
use tokio_rustls::rustls::pki_types::CertificateDer;

/// What most handlers return.
pub type Reply<T> = Result<Json<T>, ErrorResponse>;

/// A [`Problem`] as a response.
#[derive(Debug)]
pub struct ErrorResponse(pub Problem);

impl ErrorResponse {
    /// See [`Problem::new`].
    pub fn new(kind: ProblemKind, message: impl ToString) -> Self {
        Self(Problem::new(kind, message))
    }
}

impl<E: Into<Problem>> From<E> for ErrorResponse {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let status = match self.0.kind {
            ProblemKind::Invalid => StatusCode::BAD_REQUEST,
            ProblemKind::Forbidden => StatusCode::FORBIDDEN,
            ProblemKind::NotFound => StatusCode::NOT_FOUND,
            ProblemKind::Conflict | ProblemKind::NoRoom => StatusCode::CONFLICT,
            ProblemKind::Unavailable | ProblemKind::NotLeader => StatusCode::SERVICE_UNAVAILABLE,
            ProblemKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, Json(self.0)).into_response()
    }
}

/// Who made a request.
#[derive(Clone, Debug)]
pub enum Caller {
    /// The server was told to use plain TCP, so whoever reaches it may do anything.
    Anyone,
    /// The holder of this certificate.
    Verified(Principal),
}

/// A verified caller's certificate. It is checked against the CRL at each request, since a
/// connection outlasts a revocation by a moment.
#[derive(Clone)]
pub(crate) struct PeerCertificate {
    pub certificate: CertificateDer<'static>,
    pub identity: Identity,
}

/// The address from which a request has come. Every request has it as an extension.
#[derive(Clone, Copy, Debug)]
pub struct CallerAddress(pub std::net::IpAddr);

/// The connection on which a request came. Pings end one whose caller is frozen or cut off.
#[derive(Clone, Debug)]
pub struct CallerConnection(pub(crate) std::sync::Weak<()>);

impl CallerConnection {
    /// Whether the caller is still there.
    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }
}

impl Caller {
    /// The name on the caller's certificate. It is empty if there is none.
    pub fn name(&self) -> &str {
        match self {
            Self::Anyone => "",
            Self::Verified(principal) => principal.name(),
        }
    }

    /// Whether the caller may speak for that host.
    pub fn is_host(&self, host: &str) -> bool {
        self.require(|who| matches!(who, Principal::Host(name) if name == host)).is_ok()
    }

    /// Whether the caller may speak for a controller.
    pub fn is_controller(&self) -> bool {
        self.require(|who| matches!(who, Principal::Controller(_))).is_ok()
    }

    /// Refuses a caller whose certificate is not `allowed`.
    pub fn require(&self, allowed: impl FnOnce(&Principal) -> bool) -> Result<(), ErrorResponse> {
        match self {
            Self::Verified(principal) if !allowed(principal) => Err(ErrorResponse::new(
                ProblemKind::Forbidden,
                format!(
                    "the certificate of {principal} does not allow this request; \
                     operators command the controller, and it commands the agents"
                ),
            )),
            _ => Ok(()),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ErrorResponse> {
        // Against CSRF: a browser presents its client certificate whichever site makes the request,
        // but it does add an `Origin` header.
        if !parts.method.is_safe() && parts.headers.contains_key(ORIGIN) {
            return Err(ErrorResponse::new(
                ProblemKind::Forbidden,
                "a web page may not give commands",
            ));
        }
        if let Some(PeerCertificate { certificate, identity }) = parts.extensions.get()
            && identity.is_revoked(certificate)
        {
            let cause = format!("your certificate {}", CertError::Revoked);
            return Err(ErrorResponse::new(ProblemKind::Forbidden, cause));
        }
        let unknown = || ErrorResponse::new(ProblemKind::Forbidden, "the caller is unknown");
        parts.extensions.get().cloned().ok_or_else(unknown)
    }
}

/// A body of JSON, in either direction.
#[derive(Debug)]
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = ErrorResponse;

    async fn from_request(request: Request, state: &S) -> Result<Self, ErrorResponse> {
        let body = Bytes::from_request(request, state).await.map_err(invalid)?;
        serde_json::from_slice(&body).map(Self).map_err(invalid)
    }
}

/// A body that is empty, or `null`, is `None`.
impl<T: DeserializeOwned, S: Send + Sync> axum::extract::OptionalFromRequest<S> for Json<T> {
    type Rejection = ErrorResponse;

    async fn from_request(request: Request, state: &S) -> Result<Option<Self>, ErrorResponse> {
        let body =
            <Bytes as FromRequest<S>>::from_request(request, state).await.map_err(invalid)?;
        let body = if body.is_empty() { &b"null"[..] } else { &body };
        Ok(serde_json::from_slice::<Option<T>>(body).map_err(invalid)?.map(Self))
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

/// The variable part of a request's path.
#[derive(Debug)]
pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ErrorResponse> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(invalid)
    }
}

/// A request's query string.
#[derive(Debug)]
pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ErrorResponse> {
        axum::extract::Query::try_from_uri(&parts.uri).map(|query| Self(query.0)).map_err(invalid)
    }
}

pub(crate) fn invalid(cause: impl std::fmt::Display) -> ErrorResponse {
    ErrorResponse::new(ProblemKind::Invalid, format!("bad request: {cause}"))
}

/// The answer to a watch: each item is sent at once, as a line of JSON.
pub fn lines<T: Serialize>(items: impl Stream<Item = T> + Send + 'static) -> Response {
    let lines = items.map(|item| serde_json::to_string(&item).map(|line| line + "\n"));
    ([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}
