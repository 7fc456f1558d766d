//! Fencing tokens: an agent refuses the commands of a controller that may no longer lead.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use decant_api::ProblemKind;
use decant_api::agent::{FencingToken, Watermark};
use decant_trust::Principal;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::{Caller, ErrorResponse};

pub(crate) const TOKEN_HEADER: &str = "decant-fence";

/// Checks the [`FencingToken`] of each request to an agent, and counts the commands that it let in.
///
/// A command is counted before its token is checked, and a [`Watermark`] reads the count last. So
/// once a watermark shows a later term or time and nothing busy, an earlier command has either had
/// its effect or never will.
#[derive(Debug)]
pub struct FenceGate {
    boot: String,
    /// The highest term seen, and the highest store revision in it.
    latest: Mutex<(u64, u64)>,
    busy: AtomicUsize,
}

impl FenceGate {
    /// `boot` is the boot ID in the agent's reports.
    pub fn new(boot: String) -> Arc<Self> {
        Arc::new(Self { boot, latest: Mutex::default(), busy: AtomicUsize::new(0) })
    }

    /// Applies the check to all of a router's routes.
    pub fn guard(self: &Arc<Self>, router: Router) -> Router {
        router.layer(from_fn_with_state(self.clone(), admit))
    }

    /// The watermark for a report. Take it before reading anything else for that report.
    pub fn watermark(&self) -> Watermark {
        let (clock_us, (term, store_revision)) = (clock_us(), *self.latest.lock());
        Watermark { clock_us, term, store_revision, busy: self.busy.load(SeqCst) }
    }

    fn check(&self, token: &FencingToken) -> Result<(), ErrorResponse> {
        let (latest, _) = *self.latest.lock();
        let cause = if token.term < latest {
            format!(
                "it is from term {}, and a controller of term {latest} has taken over",
                token.term
            )
        } else if token.boot_id != self.boot {
            "it was meant for this host before its reboot".into()
        } else if clock_us() > token.until_us {
            "it came too late to be sure that its controller still leads".into()
        } else {
            return Ok(());
        };
        Err(ErrorResponse::new(
            ProblemKind::Unavailable,
            format!("the command was refused: {cause}"),
        ))
    }
}

async fn admit(
    State(gate): State<Arc<FenceGate>>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let token = token_of(&request)?;
    if let Some(token) = &token {
        caller.require(|principal| matches!(principal, Principal::Controller(_)))?;
        let mut latest = gate.latest.lock();
        *latest = (token.term, token.store_revision).max(*latest);
    }
    if request.method().is_safe() {
        return Ok(next.run(request).await);
    }
    gate.busy.fetch_add(1, SeqCst);
    let response = match token.map_or(Ok(()), |token| gate.check(&token)) {
        Ok(()) => Ok(next.run(request).await),
        Err(refusal) => Err(refusal),
    };
    gate.busy.fetch_sub(1, SeqCst);
    response
}

fn token_of(request: &Request) -> Result<Option<FencingToken>, ErrorResponse> {
    let header = request.headers().get(TOKEN_HEADER);
    header.map(|value| serde_json::from_slice(value.as_bytes())).transpose().map_err(|error| {
        ErrorResponse::new(ProblemKind::Invalid, format!("bad `{TOKEN_HEADER}` header: {error}"))
    })
}

/// `CLOCK_BOOTTIME`, which unlike `Instant` can be compared across the agent's restarts.
fn clock_us() -> u64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}
