//! Fencing tokens: an agent refuses the commands of a controller that may no longer lead.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use decant_api::ProblemKind;
use decant_api::agent::{Fence, Stamp};
use decant_trust::Principal;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::{Caller, ErrorResponse};

pub(crate) const FENCE_HEADER: &str = "decant-fence";

/// Checks the [`Fence`] of each request to an agent, and counts the commands that it let in.
///
/// A command is counted before its fence is checked, and a [`Stamp`] reads the count last. So once
/// a stamp shows a later term or time and nothing busy, an earlier command has either had its
/// effect or never will.
#[derive(Debug)]
pub struct FenceGate {
    boot: String,
    /// The highest term seen, and the highest store revision (`saves`) in it.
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

    /// The stamp for a report. Take it before reading anything else for that report.
    pub fn stamp(&self) -> Stamp {
        let (clock_us, (term, saves)) = (clock_us(), *self.latest.lock());
        Stamp { clock_us, term, saves, busy: self.busy.load(SeqCst) }
    }

    fn check(&self, fence: &Fence) -> Result<(), ErrorResponse> {
        let (latest, _) = *self.latest.lock();
        let cause = if fence.term < latest {
            format!(
                "it is from term {}, and a controller of term {latest} has taken over",
                fence.term
            )
        } else if fence.boot != self.boot {
            "it was meant for this host before its reboot".into()
        } else if clock_us() > fence.until_us {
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
    let fence = fence_of(&request)?;
    if let Some(fence) = &fence {
        caller.require(|principal| matches!(principal, Principal::Controller(_)))?;
        let mut latest = gate.latest.lock();
        *latest = (fence.term, fence.saves).max(*latest);
    }
    if request.method().is_safe() {
        return Ok(next.run(request).await);
    }
    gate.busy.fetch_add(1, SeqCst);
    let response = match fence.map_or(Ok(()), |fence| gate.check(&fence)) {
        Ok(()) => Ok(next.run(request).await),
        Err(refusal) => Err(refusal),
    };
    gate.busy.fetch_sub(1, SeqCst);
    response
}

fn fence_of(request: &Request) -> Result<Option<Fence>, ErrorResponse> {
    let header = request.headers().get(FENCE_HEADER);
    header.map(|value| serde_json::from_slice(value.as_bytes())).transpose().map_err(|error| {
        ErrorResponse::new(ProblemKind::Invalid, format!("bad `{FENCE_HEADER}` header: {error}"))
    })
}

/// `CLOCK_BOOTTIME`, which unlike `Instant` can be compared across the agent's restarts.
fn clock_us() -> u64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}
