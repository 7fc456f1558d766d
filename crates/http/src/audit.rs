//! The audit trail: who asked for what, and what the answer was.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use decant_api::events::Command;
use decant_trust::Principal;
use parking_lot::Mutex;
use serde_json::Value;

use crate::handler::invalid;
use crate::{Caller, ErrorResponse};

/// The log target of the trail's lines.
pub const AUDIT: &str = "audit";
/// Fields that are left out of the log. A ticket lets its holder take a VM, and settings or a
/// domain's XML may hold anything.
const SECRETS: [&str; 3] = ["ticket", "settings", "offer"];
const MAX_CHARS: usize = 1000;
/// Hosts and monitors may change nothing. Only this many of each one's tries are recorded in a
/// period, so that it can neither fill a disk nor push operators' commands out of the events.
const MAX_REFUSALS: u32 = 20;
const PERIOD: Duration = Duration::from_secs(3600);

/// For each host or monitor, when its period began and how many tries it has made since.
#[derive(Clone, Default)]
struct Refusals(Arc<Mutex<HashMap<Principal, (Instant, u32)>>>);

impl Refusals {
    /// Counts a try, and gives its number in the period.
    fn count(&self, principal: &Principal) -> u32 {
        let (mut all, fresh) = (self.0.lock(), (Instant::now(), 0));
        let period = all.entry(principal.clone()).or_insert(fresh);
        if period.0.elapsed() > PERIOD {
            *period = fresh;
        }
        period.1 = period.1.saturating_add(1);
        period.1
    }
}

/// Logs every request that may change something, and tells `answered` of it.
///
/// It is logged before it is carried out as well as after, so that a crash in between hides
/// nothing.
pub fn audited(
    router: Router,
    answered: impl Fn(Command) + Clone + Send + Sync + 'static,
) -> Router {
    let refusals = Refusals::default();
    router.layer(from_fn(move |request, next| {
        audit(request, next, refusals.clone(), answered.clone())
    }))
}

async fn audit(
    request: Request,
    next: Next,
    refusals: Refusals,
    answered: impl Fn(Command),
) -> Response {
    if request.method().is_safe() {
        return next.run(request).await;
    }
    let principal = match request.extensions().get() {
        Some(Caller::Verified(principal)) => Some(principal),
        _ => None,
    };
    let who = principal.map_or("anyone".into(), |it| format!("{}.{}", it.name(), it.role()));
    let asked = shorten(&format!("{} {}", request.method(), request.uri().path()));
    let (body, request) = match principal {
        // Hosts and monitors will be refused, so their bodies are not read into memory.
        Some(it @ (Principal::Host(_) | Principal::Monitor(_))) => {
            let tries = refusals.count(it);
            if tries == MAX_REFUSALS + 1 {
                tracing::warn!(target: AUDIT, who, "audit: leaving out this caller's further refusals for up to an hour");
            }
            if tries > MAX_REFUSALS {
                return next.run(request).await;
            }
            (None, Ok(request))
        }
        _ => read_body(request).await,
    };
    let shown = body.as_ref().map(tracing::field::display);
    tracing::info!(target: AUDIT, who, request = asked, body = shown, "audit: asked");

    let response = match request {
        Ok(request) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    };
    let status = response.status().as_u16();
    tracing::info!(target: AUDIT, who, request = asked, status, "audit: answered");
    answered(Command { who, request: asked, body, status });
    response
}

/// Describes a request's body, and gives the request back whole.
async fn read_body(request: Request) -> (Option<String>, Result<Request, ErrorResponse>) {
    let (parts, body) = request.into_parts();
    match Bytes::from_request(Request::new(body), &()).await {
        Ok(bytes) => (describe(&bytes), Ok(Request::from_parts(parts, bytes.into()))),
        Err(error) => (None, Err(invalid(error))),
    }
}

/// A body without its secrets, serialised again so that it cannot break a line of the log.
fn describe(body: &[u8]) -> Option<String> {
    let mut json = serde_json::from_slice(body).ok()?;
    remove_secrets(&mut json);
    Some(shorten(&json.to_string()))
}

fn remove_secrets(json: &mut Value) {
    if let Value::Object(fields) = json {
        fields.retain(|name, _| !SECRETS.contains(&name.as_str()));
        fields.values_mut().for_each(remove_secrets);
    }
}

fn shorten(text: &str) -> String {
    text.chars().filter(|it| !it.is_control()).take(MAX_CHARS).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_are_counted_anew_after_an_hour() {
        let (refusals, host) = (Refusals::default(), Principal::Host("a".into()));
        for (seconds, number) in [(3000, 21), (3601, 1)] {
            let began = Instant::now() - Duration::from_secs(seconds);
            refusals.0.lock().insert(host.clone(), (began, 20));
            assert_eq!(refusals.count(&host), number);
        }
    }

    #[test]
    fn a_body_loses_its_secrets_its_line_breaks_and_its_tail() {
        let body = br#"{"attempt": {"ticket": "t", "vm": {"name": "a\nb", "settings": [1]}}}"#;
        assert_eq!(describe(body).unwrap(), r#"{"attempt":{"vm":{"name":"a\nb"}}}"#);
        assert_eq!(describe(format!("{:?}", [0; 5000]).as_bytes()).unwrap().len(), MAX_CHARS);
        assert_eq!(describe(b"no\nJSON"), None);
    }
}
