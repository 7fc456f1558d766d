//! The audit trail: who asked for what, and what the answer was.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use decant_api::events::Command;
use decant_api::{Problem, ProblemKind};
use decant_trust::Principal;
use parking_lot::Mutex;
use serde_json::Value;

use crate::routes::Route;
use crate::routes::limits::{Admitted, Limiter};
use crate::{Caller, ErrorResponse};

/// The log target of the trail's lines.
pub const AUDIT: &str = "audit";
/// Fields that are left out of the log. A ticket lets its holder take a VM, and settings or a
/// domain's XML may hold anything.
const SECRETS: [&str; 7] =
    ["ticket", "settings", "offer", "xml", "definition", "checkpoints", "contents"];
const MAX_CHARS: usize = 1000;
/// A host's larger body is not parsed for the log, since that could keep the server's threads busy.
const MAX_HOSTS_BODY_BYTES: usize = 64 << 10;
/// Only this many of a host's, monitor's or viewer's refused requests are recorded in a period, so
/// that it can neither fill a disk nor push operators' commands out of the events.
const MAX_REFUSALS: u32 = 20;
/// Each request that is carried out is recorded, so a host gets no more than this many in a period.
const MAX_CARRIED_OUT: u32 = 10_000;
const PERIOD: Duration = Duration::from_secs(3600);

pub(crate) const UNRECORDED: &str = "the command was not carried out, since it cannot be recorded: \
    this daemon's log and its audit spool are both full, closed or stuck";

static LOST_LINES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static IS_LINE_LOST: Cell<bool> = const { Cell::new(false) };
}

/// For the log's writer, which `tracing` lets return no error: the trail's line that this thread is
/// logging could not be written.
pub fn note_lost_audit_line() {
    IS_LINE_LOST.set(true);
    LOST_LINES.fetch_add(1, Relaxed);
}

/// How many of the trail's lines this process has failed to write.
pub fn lost_audit_lines() -> u64 {
    LOST_LINES.load(Relaxed)
}

/// A request's first line in the trail. Each command has an `Arc` of it among its extensions.
#[derive(Debug)]
pub struct AuditEntry {
    who: String,
    request: String,
    body: Option<String>,
    is_written: OnceLock<bool>,
}

impl AuditEntry {
    /// Writes the line, unless that is done. A handler of hosts' commands must call this before it changes
    /// anything, and stop if it fails.
    pub fn write(&self) -> Result<(), Problem> {
        let Self { who, request, body, is_written } = self;
        let is_written = is_written.get_or_init(|| {
            IS_LINE_LOST.set(false);
            let body = body.as_ref().map(tracing::field::display);
            tracing::info!(target: AUDIT, who, request, body, "audit: asked");
            !IS_LINE_LOST.get()
        });
        is_written.then_some(()).ok_or_else(|| Problem::new(ProblemKind::Unavailable, UNRECORDED))
    }
}

/// What has become of a caller's requests in its period.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Tally {
    carried_out: u32,
    refused: u32,
}

/// For each host, monitor or viewer, when its period began, and its tally since.
#[derive(Default)]
struct Tallies(Mutex<HashMap<Principal, (Instant, Tally)>>);

impl Tallies {
    /// Gives the tally after `change`. That of an operator or a controller stays empty.
    fn update(&self, caller: Option<&Principal>, change: impl FnOnce(&mut Tally)) -> Tally {
        let Some(principal @ (Principal::Host(_) | Principal::Monitor(_) | Principal::Viewer(_))) =
            caller
        else {
            return Tally::default();
        };
        let (mut all, fresh) = (self.0.lock(), (Instant::now(), Tally::default()));
        let period = all.entry(principal.clone()).or_insert(fresh);
        if period.0.elapsed() > PERIOD {
            *period = fresh;
        }
        change(&mut period.1);
        period.1
    }
}

/// Holds every request to the limits of its route, which must be among `routes`. Logs each that may
/// change something, and tells `answered` of it.
///
/// It is logged before it is carried out as well as after, so that a crash in between hides
/// nothing. If it cannot be logged, it is refused.
pub fn audited(
    router: Router,
    routes: Vec<Route>,
    answered: impl Fn(Command) + Clone + Send + Sync + 'static,
) -> Router {
    let shared = Arc::new((Limiter::new(routes), Tallies::default()));
    router
        .layer(from_fn(move |request, next| audit(request, next, shared.clone(), answered.clone())))
}

async fn audit(
    request: Request,
    next: Next,
    shared: Arc<(Limiter, Tallies)>,
    answered: impl Fn(Command),
) -> Response {
    let (limiter, tallies) = &*shared;
    if request.method().is_safe() {
        return answer(limiter.admit(request).await, next).await;
    }
    let principal = match request.extensions().get() {
        Some(Caller::Verified(principal)) => Some(principal.clone()),
        _ => None,
    };
    let principal = principal.as_ref();
    let who = principal.map_or("anyone".into(), |it| format!("{}.{}", it.name(), it.role()));
    let asked = shorten(&format!("{} {}", request.method(), request.uri().path()));
    let before = tallies.update(principal, |_| ());
    let admitted = match before.carried_out < MAX_CARRIED_OUT {
        true => limiter.admit(request).await,
        false => Err(ErrorResponse::new(
            ProblemKind::Unavailable,
            format!("this caller has given {MAX_CARRIED_OUT} commands within an hour"),
        )),
    };
    let is_host = matches!(principal, Some(Principal::Host(_)));
    let body = admitted.as_ref().ok().and_then(|it| match it.body.len() {
        bytes if is_host && bytes > MAX_HOSTS_BODY_BYTES => Some(format!("({bytes} bytes)")),
        _ => describe(&it.body),
    });
    let entry = Arc::new(AuditEntry { who, request: asked, body, is_written: OnceLock::new() });
    let mut admitted = admitted.map(|mut it| {
        it.request.extensions_mut().insert(entry.clone());
        it
    });
    // Beyond its share of refusals, a caller's request is recorded only once its handler has accepted it.
    let is_logged_first = before.refused < MAX_REFUSALS;
    if is_logged_first && let Err(problem) = entry.write() {
        admitted = admitted.and(Err(problem.into()));
    }

    let response = answer(admitted, next).await;
    let was_accepted = !is_logged_first && entry.is_written.get().is_some();
    let is_refused = !(response.status().is_success() || was_accepted);
    let after = tallies.update(principal, |it| match is_refused {
        true => it.refused = it.refused.saturating_add(1),
        false => it.carried_out += 1,
    });
    let (who, request) = (entry.who.clone(), entry.request.clone());
    if is_refused && after.refused == MAX_REFUSALS + 1 {
        tracing::warn!(target: AUDIT, who, "audit: leaving out this caller's further refusals for up to an hour");
    }
    if is_logged_first || !is_refused {
        _ = entry.write();
        let status = response.status().as_u16();
        tracing::info!(target: AUDIT, who, request, status, "audit: answered");
        answered(Command { who, request, body: entry.body.clone(), status });
    }
    response
}

async fn answer(admitted: Result<Admitted, ErrorResponse>, next: Next) -> Response {
    match admitted {
        Ok(Admitted { request, permit: _permit, .. }) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    }
}

/// A body without its secrets, serialised again so that it cannot break a line of the log.
fn describe(body: &[u8]) -> Option<String> {
    let mut json = serde_json::from_slice(body).ok()?;
    remove_secrets(&mut json);
    Some(shorten(&json.to_string()))
}

fn remove_secrets(json: &mut Value) {
    match json {
        Value::Object(fields) => {
            fields.retain(|name, _| !SECRETS.contains(&name.as_str()));
            fields.values_mut().for_each(remove_secrets);
        }
        Value::Array(items) => items.iter_mut().for_each(remove_secrets),
        _ => {}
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
        let (tallies, host) = (Tallies::default(), Principal::Host("a".into()));
        for (seconds, number) in [(3000, 21), (3601, 1)] {
            let began = Instant::now() - Duration::from_secs(seconds);
            tallies.0.lock().insert(host.clone(), (began, Tally { refused: 20, carried_out: 0 }));
            assert_eq!(tallies.update(Some(&host), |it| it.refused += 1).refused, number);
        }
    }

    #[tokio::test]
    async fn beyond_its_refusals_a_hosts_command_is_recorded_once_accepted_though_it_then_fails() {
        use tower::ServiceExt;

        use crate::routes::{RouterExt, agent};

        let handler = async |entry: axum::Extension<Arc<AuditEntry>>, body: String| {
            if body == "1" {
                entry.write().unwrap();
            }
            ErrorResponse::new(ProblemKind::Internal, "it has failed")
        };
        let (recorded, bodies) = std::sync::mpsc::channel();
        let router = Router::new().on(agent::GRANTED_DISKS, handler);
        let router = audited(router, agent::all(), move |it| recorded.send(it.body).unwrap());
        for body in ["0"; 30].into_iter().chain(["1"]) {
            let host = Caller::Verified(Principal::Host("a".into()));
            let request = Request::post("/v2/granted-disks").extension(host);
            router.clone().oneshot(request.body(body.to_owned()).unwrap()).await.unwrap();
        }
        assert_eq!(String::from_iter(bodies.try_iter().flatten()), "0".repeat(20) + "1");
    }

    #[test]
    fn a_body_loses_its_secrets_its_line_breaks_and_its_tail() {
        let body = br#"{"attempt": {"ticket": "t", "vm": {"name": "a\nb", "settings": [1]}}}"#;
        assert_eq!(describe(body).unwrap(), r#"{"attempt":{"vm":{"name":"a\nb"}}}"#);
        assert_eq!(describe(format!("{:?}", [0; 5000]).as_bytes()).unwrap().len(), MAX_CHARS);
        assert_eq!(describe(br#"[{"xml": "<domain/>"}]"#).unwrap(), "[{}]");
        assert_eq!(describe(b"no\nJSON"), None);
    }
}
